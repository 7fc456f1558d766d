//! The one set-up of a domain's move, which its source leads.
//!
//! ```text
//! source        job ─ describe ─ track ──┐                ┌─ send
//!                           offer, images │                │ consent
//! destination                             └─ admit ─ Prepare
//! ```
//!
//! A destination takes an offer only on a grant. The proxy's source leaves one in its libvirtd, and calls it.
//! Otherwise the controller carries the offer, and the set-up waits here meanwhile. A dry run makes the same
//! description, and the same admission.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use decant_api::agent::{Attempt, Offered, Outgoing};
use decant_api::{Migration, MigrationId, Problem, ProblemKind, VmSpec, prepare_timeout};
use decant_domain::{Asked, Departure, Description, End, Mover, Orderer, Request};
use decant_engine::Guest;
use decant_http::CallerConnection;
use decant_libvirt::Domain;
use parking_lot::Mutex;

use super::Agent;
use super::obstacle::StartError;
use crate::domains::handle_of;
use crate::inventory::CopyState;
use crate::moving::{from_engine, internal};

/// How long a controller may take over the offer, besides Prepare.
const CARRY_TIMEOUT: Duration = Duration::from_secs(300);

/// A controller of 0.3.0 removes the marks whether or not the destination has consented. If it has, the
/// order to send comes within this time, or its fencing token has expired.
const ORDER_TIMEOUT: Duration = Duration::from_secs(10);

/// A move that only lacks its destination's consent. Dropping it ends libvirt's job, and the guest stays.
pub(super) struct SetUp {
    pub description: Description,
    domain: Domain,
    /// `None` once the engine has it.
    departure: Option<Arc<Departure>>,
    /// The stand-in for the copy's RAM file.
    file: PathBuf,
}

/// The set-ups whose offers a controller is carrying, by their VMs' names. Remove one only under its VM's lock.
#[derive(Default)]
pub(super) struct Waiting(Mutex<BTreeMap<String, Carried>>);

struct Carried {
    attempt: MigrationId,
    set_up: SetUp,
    /// No job outlives the controller that it was opened for.
    controller: CallerConnection,
    deadline: Instant,
    /// How long the set-up outlasts its marks.
    grace: Duration,
}

impl Drop for SetUp {
    fn drop(&mut self) {
        // The job must be over before the orderer hears, and another thread may drop the departure last.
        self.departure.take().inspect(|departure| _ = departure.conclude(End::Runs));
    }
}

impl Carried {
    fn is_abandoned(&self) -> bool {
        !self.controller.is_open() || Instant::now() >= self.deadline
    }
}

impl Agent {
    /// Opens libvirt's job, and describes the domain under it. The caller has the VM's lock.
    pub(super) fn set_up(
        &self,
        attempt: &Attempt,
        request: Request<'_>,
    ) -> Result<SetUp, StartError> {
        self.check_not_stopping()?;
        let file = {
            let host = self.fresh_host();
            Self::admit_outgoing(&host, attempt)?;
            host.vm_dir(&attempt.vm.name).expect("an entry has a directory").ram.clone()
        };
        let (departure, description) =
            Departure::open(self.libvirt()?, request, &file).map_err(StartError::of_carrier)?;
        self.pause_seeding(&attempt.vm.name);
        let (domain, departure) = (request.domain.clone(), Some(departure));
        Ok(SetUp { description, domain, departure, file })
    }

    /// Starts a move to which the destination has consented. `asked` is set for the proxy's caller.
    pub(super) fn send_domain(
        &self,
        mut set_up: SetUp,
        outgoing: Outgoing,
        asked: Option<Asked>,
    ) -> Result<Migration, Problem> {
        let departure = set_up.departure.clone().expect("only this takes it");
        let (attempt, is_callers) = (&outgoing.attempt, asked.is_some());
        departure.check_set_up().map_err(|error| Problem::new(ProblemKind::Conflict, error))?;
        departure.enter(attempt.id, asked).map_err(internal)?;

        let name = &set_up.domain.name;
        let mut host = self.fresh_host();
        let entry = Self::admit_outgoing(&host, attempt)?;
        host.note(attempt).and_then(|()| host.save(entry)).map_err(internal)?;
        host.attach_mover(name, departure.clone());
        drop(host);
        let guest = Guest { vmm: departure.clone(), ram: set_up.file.clone() };
        let moving = match is_callers {
            true => self.engine.send_supervised(outgoing, guest),
            false => self.engine.send(outgoing, guest),
        };
        let moving = moving.inspect_err(|_| self.host.lock().observe(name, CopyState::Running));
        let migration = self.follow_domain(name, moving.map_err(from_engine)?, departure, true);
        set_up.departure = None;
        Ok(migration)
    }

    /// Sets a controller's move up, unless that is done, and gives what the destination is to hear.
    /// A controller of 0.3.0 `marks_first`, and asks again for the offer.
    pub fn offer(
        &self,
        attempt: &Attempt,
        controller: CallerConnection,
        marks_first: bool,
    ) -> Result<Offered, Problem> {
        let name = &attempt.vm.name;
        let _vm_lock = self.vm_locks.lock(name);
        self.check_host_name(&attempt.source)?;
        let carried = match self.take_carried(attempt) {
            Some(carried) => Carried { controller, ..carried },
            None => {
                let domain = handle_of(&attempt.vm)?;
                let request = controllers_request(&attempt.vm, &domain, &attempt.parameters)?;
                Carried {
                    attempt: attempt.id,
                    set_up: self.set_up(attempt, request).map_err(StartError::into_problem)?,
                    controller,
                    deadline: Instant::now()
                        + CARRY_TIMEOUT
                        + prepare_timeout(attempt.vm.memory_mib),
                    grace: if marks_first { ORDER_TIMEOUT } else { Duration::ZERO },
                }
            }
        };
        let Description { offer, images, .. } = &carried.set_up.description;
        let offered = Offered { offer: offer.clone(), images: Some(images.clone()) };
        self.waiting.0.lock().insert(name.clone(), carried);
        Ok(offered)
    }

    /// Sends a domain away as it was offered. The caller has the VM's lock.
    pub(super) fn outgoing_domain(&self, outgoing: &Outgoing) -> Result<Migration, Problem> {
        let forgotten =
            || Problem::new(ProblemKind::Conflict, "this agent made no offer for the move");
        let carried = self.take_carried(&outgoing.attempt).ok_or_else(forgotten)?;
        self.send_domain(carried.set_up, outgoing.clone(), None)
    }

    /// It also ends the set-up of an earlier attempt. A deposed controller's attempt cannot end a later
    /// one's, since its command is fenced.
    fn take_carried(&self, attempt: &Attempt) -> Option<Carried> {
        let carried = self.waiting.0.lock().remove(&attempt.vm.name);
        carried.filter(|carried| carried.attempt == attempt.id)
    }

    /// The controller has no more use for that attempt's offer.
    pub(super) fn withdraw_offer(&self, id: MigrationId) {
        for carried in self.waiting.0.lock().values_mut().filter(|carried| carried.attempt == id) {
            carried.deadline = Instant::now() + carried.grace;
        }
        self.end_abandoned_set_ups(|carried| carried == id);
    }

    pub(super) fn has_abandoned_set_ups(&self) -> bool {
        self.waiting.0.lock().values().any(Carried::is_abandoned)
    }

    /// Of the attempts that are `chosen`. It calls libvirt.
    pub(super) fn end_abandoned_set_ups(&self, is_chosen: impl Fn(MigrationId) -> bool) {
        let is_over = |carried: &Carried| is_chosen(carried.attempt) && carried.is_abandoned();
        let waiting = self.waiting.0.lock();
        let names =
            waiting.iter().filter(|(_, carried)| is_over(carried)).map(|(name, _)| name.clone());
        let names = Vec::from_iter(names);
        drop(waiting);
        for name in names {
            let _vm_lock = self.vm_locks.lock(&name);
            let mut waiting = self.waiting.0.lock();
            let ended = waiting.get(&name).is_some_and(is_over).then(|| waiting.remove(&name));
            drop(waiting);
            drop(ended);
        }
    }
}

/// What a controller asks for, by the carrier that it has chosen for the VM.
pub(super) fn controllers_request<'a>(
    vm: &VmSpec,
    domain: &'a Domain,
    parameters: &'a decant_api::Parameters,
) -> Result<Request<'a>, Problem> {
    let immovable = || Problem::new(ProblemKind::Invalid, vm.why_not_decant().unwrap_or_default());
    let carrier = vm.engine().ok_or_else(immovable)?;
    Ok(Request { domain, carrier, orderer: Orderer::Controller(parameters) })
}
