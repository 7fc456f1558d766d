//! The commands, as they are for libvirt's domains.

use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use decant_api::agent::{Attempt, IncomingDomain};
use decant_api::{Migration, Problem, ProblemKind, VmSpec};
use decant_domain::{Arrival, Chooser, Found, Libvirt, Mover, Survey, definition, suspended};
use decant_engine::{Guest, Move};
use decant_vmm::Kind;

use super::Agent;
use super::obstacle::{CannotCarry, StartError};
use crate::config::Config;
use crate::discovery::{Baseline, Unsettled};
use crate::domains::{DomainMove, Engines, handle_of};
use crate::inventory::{CopyState, Entry, Inventory, RequestError};
use crate::moving::{from_engine, internal};

/// Events bring nearly every change at once, and scans at this interval find the rest.
const IDLE_INTERVAL: Duration = Duration::from_secs(5);
/// The interval while libvirtd is away. The end of a move is noticed within it too.
const BUSY_INTERVAL: Duration = Duration::from_millis(200);

/// What a scan has found, and on which domains that was not the last word.
type Scan = (Vec<Found>, Unsettled);

/// Who has chosen this host for an arriving domain.
#[derive(Clone, Copy)]
pub(super) enum Placer {
    Controller,
    /// The proxy's, which may overcommit a host, and knows nothing of drains.
    Caller {
        /// The address from which the source's agent has called.
        source: std::net::IpAddr,
    },
}

impl Agent {
    /// Follows the host's domains for as long as the agent exists.
    pub fn keep_surveying(this: &Weak<Self>) {
        let (mut survey, mut trouble) = (None, None);
        let mut grants = crate::grant::Sweeper::default();
        let (mut last, mut next_full) = (None, None);
        while let Some(agent) = this.upgrade() {
            let Some(libvirt) = &agent.config.vmm.libvirt else { return };
            let began_us = agent.gate.watermark().clock_us;
            let is_full = last.is_none();
            next_full.take_if(|_| is_full);
            let outcome = agent.survey(libvirt, &mut survey, last.take());
            if outcome.is_ok() && is_full {
                *agent.scanned_us.lock() = Some(began_us);
            }
            agent.host.lock().set_knows_domains(outcome.is_ok());
            if outcome.is_ok() {
                agent.resume_autostarts();
            }
            let confinement = survey.as_mut().and_then(|it: &mut Survey| it.confinement().ok()?);
            agent.start_lock.refresh();
            Engines::refresh(&agent.engines, libvirt, confinement);
            if outcome.is_ok() {
                libvirt.tidy_all(|name| is_in_hand(&agent.host.lock().inventory, name));
                if let Err(error) = grants.sweep(libvirt, Instant::now()) {
                    tracing::warn!(%error, "cannot remove the grants that other hosts have left");
                }
            }
            agent.list_verdicts();
            drop(agent);
            if outcome.as_ref().err() != trouble.as_ref() {
                trouble = outcome.as_ref().err().cloned();
                trouble
                    .iter()
                    .for_each(|cause| tracing::warn!(cause, "this host cannot be drained"));
            }
            match (&mut survey, outcome) {
                (Some(survey), Ok((found, mut unsettled))) if !survey.owes_facts() => {
                    let until = *next_full.get_or_insert_with(|| Instant::now() + IDLE_INTERVAL);
                    let is_partial = Self::await_change(this, survey, &mut unsettled, until);
                    last = is_partial.then_some((found, unsettled));
                }
                (Some(survey), _) => drop(survey.wait(BUSY_INTERVAL)),
                (None, _) => std::thread::sleep(BUSY_INTERVAL),
            }
        }
    }

    /// Returns when the next scan is due, and says whether that is only for the `unsettled` domains.
    fn await_change(
        this: &Weak<Self>,
        survey: &mut Survey,
        unsettled: &mut Unsettled,
        until: Instant,
    ) -> bool {
        while Instant::now() < until
            && let Ok(changed) = survey.wait(BUSY_INTERVAL)
            && let Some(agent) = this.upgrade()
        {
            let moving = Baseline::take(&agent.host.lock()).moving;
            if unsettled.needs_scan(changed, &moving) {
                return true;
            }
        }
        false
    }

    /// With the `last` scan, it looks only at what may have changed since.
    fn survey(
        &self,
        libvirt: &Libvirt,
        kept: &mut Option<Survey>,
        last: Option<Scan>,
    ) -> Result<Scan, String> {
        let is_new = kept.is_none();
        let survey = kept.take().map_or_else(|| Survey::open(libvirt), Ok);
        let mut survey = survey.map_err(|error| error.to_string())?;
        if is_new {
            self.stop_former_moves(libvirt)?;
        }
        let mut baseline = Baseline::take(&self.fresh_host());
        if let Some((found, unsettled)) = last {
            baseline.pass_over(found, &unsettled);
        }
        // A move may begin meanwhile.
        let is_moving_now = |name: &str| Baseline::take(&self.host.lock()).is_moving(name);
        survey.clear_up(|name| baseline.is_moving(name) || is_moving_now(name));
        let mut found = survey.scan(|name| baseline.skips(name)).map_err(|it| it.to_string())?;
        found.extend_from_slice(&baseline.passed_over);
        let facts = survey.facts(&found, &baseline.moving);
        *self.facts.lock() = facts;
        *kept = Some(survey);
        *self.cloud.lock() = crate::cloud::of_host(libvirt, &found);
        if is_new {
            self.prime(libvirt);
        }
        let unsettled = baseline.reconcile(&mut self.fresh_host(), &found)?;
        Ok((found, unsettled))
    }

    /// A guest that libvirt is still sending for release 0.1 must not be listed as running.
    fn stop_former_moves(&self, libvirt: &Libvirt) -> Result<(), String> {
        let entries = self.host.lock().inventory.entries.clone();
        let held = entries.into_values().filter(|it| matches!(it.state, CopyState::Held(_)));
        let mut moves = held.filter_map(|it| self.former_moves.unfinished(it.attempt?));
        moves.try_for_each(|it| it.stop(libvirt)).map_err(|error| error.to_string())
    }

    /// A failure is no reason to refuse a domain: the hang is rare, and sanlock has no virtlockd.
    fn prime(&self, libvirt: &Libvirt) {
        let outcome = libvirt.prime();
        self.is_primed.store(outcome.is_ok(), Ordering::Relaxed);
        if let Err(error) = outcome {
            tracing::info!(%error, "libvirtd has not reached virtlockd");
        }
    }

    /// Fails unless the host reports each of its domains, which a boot in mid-patch may have started, and
    /// moves none or was drained before. libvirt lists one that is starting before it asks the hook.
    ///
    /// Each suspended server must be one that Nova `will_not_resume`.
    pub fn refuse_starts(&self, will_not_resume: impl Fn(&String) -> bool) -> Result<(), Problem> {
        let mut connection = self.libvirt()?.connect().map_err(internal)?;
        let was_drained = self.start_lock.was_drained() == Some(true);
        let is_at_rest = |it: &Entry| it.has_failed() || it.state == CopyState::Running;
        self.start_lock.take(|| {
            let active = connection.active_domains().map_err(internal)?;
            let entries = self.host.lock().inventory.entries.clone();
            let is_reported = |name| entries.get(name).is_some_and(|it| !it.has_failed());
            if !(active.iter().all(|it| is_reported(&it.name))
                && (was_drained || entries.values().all(is_at_rest)))
            {
                return Err(Problem::new(ProblemKind::Conflict, "it is not empty"));
            }
            let inactive = connection.inactive_domains().map_err(internal)?;
            let mut servers = suspended::servers(&mut connection, &inactive).map_err(internal)?;
            servers.retain(|id| !will_not_resume(id));
            let blocker = suspended::drain_blocker(&servers);
            self.strangers.look_at_storage_clients();
            let blocker = blocker.or_else(|| self.strangers.drain_blocker());
            blocker.map_or(Ok(()), |why| Err(Problem::new(ProblemKind::Conflict, why)))
        })
    }

    /// Prepares for a domain, by whichever carrier its offer names.
    pub fn incoming_domain(&self, incoming: &IncomingDomain) -> Result<Migration, Problem> {
        let prepared = self.prepare_domain(incoming, Chooser::Decant, Placer::Controller);
        prepared.map_err(StartError::into_problem)
    }

    /// The same. `chooser` has said where the domain's disks are.
    pub(super) fn prepare_domain(
        &self,
        incoming: &IncomingDomain,
        chooser: Chooser,
        placer: Placer,
    ) -> Result<Migration, StartError> {
        let IncomingDomain { attempt, offer, images } = incoming;
        let name = &attempt.vm.name;
        let _vm_lock = self.vm_locks.lock(name);
        if let Some(migration) = self.check_incoming(attempt)? {
            return Ok(migration);
        }
        let (libvirt, domain) = (self.libvirt()?, handle_of(&attempt.vm)?);
        // Another host offers the guest, which is the verdict on any earlier move to this one.
        self.settle_doubt(|doubt| doubt.domain.uuid == domain.uuid, true)?;
        let disks = self.take_disks(attempt, images, chooser)?;
        let source = if let Placer::Caller { source } = placer { Some(source) } else { None };
        let size_mib = match offer.stream {
            // libvirt allocates that RAM as the domain's XML says.
            Some(_) => None,
            None => {
                libvirt.check_destination().map_err(StartError::cannot_carry)?;
                Some(crate::files::size_mib(&libvirt.memory_backing_dir).map_err(internal)?)
            }
        };
        self.receive_domain(attempt, placer, size_mib, |file| {
            let disks = (disks, &*self.engine as _);
            let arrival =
                Arrival::prepare(libvirt, (attempt, source), (&domain, offer), disks, file);
            // An earlier try under this ID may be listed as one whose guest never ran.
            self.list_verdicts();
            if let Err(refusal @ decant_vmm::Error::Untested(_)) = &arrival {
                self.engines.lock().note_refusal(name, refusal);
            }
            let arrival: Arc<dyn Mover> = arrival.map_err(StartError::of_carrier)?;
            self.host.lock().attach_mover(name, arrival.clone());
            let guest = Guest { vmm: arrival.clone(), ram: file.into() };
            let moving = self.engine.receive(attempt.clone(), guest).map_err(from_engine)?;
            Ok(self.follow_domain(name, moving, arrival, false))
        })
    }

    /// Admits and saves the entry, and hands its file to `start`. A failure leaves nothing.
    /// `size_mib` is what the domains' RAM may take in all, if this one's goes in the tmpfs.
    fn receive_domain(
        &self,
        attempt: &Attempt,
        placer: Placer,
        size_mib: Option<u64>,
        start: impl FnOnce(&std::path::Path) -> Result<Migration, StartError>,
    ) -> Result<Migration, StartError> {
        // Otherwise the survey has seen to it.
        if !self.host.lock().knows_domains() || !self.is_primed.load(Ordering::Relaxed) {
            self.prime(self.libvirt()?);
        }
        let mut host = self.fresh_host();
        let space_mib = size_mib.map(|it| it.saturating_sub(host.inventory.domains_mib()));
        let entry = match (placer, space_mib) {
            (Placer::Caller { .. }, None) => host.inventory.admit_placed(attempt, Kind::Libvirt),
            _ => {
                host.inventory.admit_incoming(attempt, Kind::Libvirt, space_mib.unwrap_or(u64::MAX))
            }
        };
        let entry = entry.map_err(|error| match error {
            // A cloud may overcommit its hosts, and only the engine needs the tmpfs.
            RequestError::NoCapacity { .. } | RequestError::NoSpace { .. } => {
                StartError::CannotCarry(CannotCarry(error.into()))
            }
            _ => error.into(),
        })?;
        // A caller may have chosen other nodes, and a hook may grow the pools.
        if !matches!(placer, Placer::Caller { .. }) && !decant_domain::has_operators_hook() {
            let pools = crate::huge_pools::read(&host.inventory.huge_pages());
            host.inventory.check_huge_pages(&attempt.vm, &pools)?;
        }
        host.note(attempt).map_err(internal)?;
        let vm_dir = host.files.new_vm_dir();
        host.reserve(entry.clone(), vm_dir.clone());
        let saved = vm_dir.create(0).and_then(|()| host.save(entry)).map_err(internal);
        drop(host);
        let opened = match placer {
            // It sends none to a drained host, and its word that this one is open may come later.
            Placer::Controller => {
                self.start_lock.release();
                Ok(())
            }
            // After the entry, so that a drain either sees that or is seen here.
            Placer::Caller { .. } => self.start_lock.check_open(),
        };
        let started = opened.and(saved).map_err(StartError::from).and_then(|()| start(&vm_dir.ram));
        started.inspect_err(|_| self.host.lock().discard(&attempt.vm.name))
    }

    pub(super) fn follow_domain(
        &self,
        name: &str,
        moving: Move,
        mover: Arc<dyn Mover>,
        is_source: bool,
    ) -> Migration {
        self.follow(name, DomainMove::follow(moving, mover, is_source, self.changes.clone()))
    }

    /// As `virsh destroy`.
    pub(super) fn destroy_domain(&self, spec: &VmSpec) -> Result<(), Problem> {
        let (domain, mut connection) =
            (handle_of(spec)?, self.libvirt()?.connect().map_err(internal)?);
        let Err(error) = connection.destroy(&domain) else { return Ok(()) };
        match connection.active_domains() {
            Ok(active) if !active.contains(&domain) => Ok(()),
            _ => Err(internal(error)),
        }
    }

    pub(super) fn libvirt(&self) -> Result<&Libvirt, Problem> {
        self.config.vmm.libvirt.as_ref().ok_or_else(no_libvirt)
    }
}

/// A move that is still under way unlocks its own.
pub(super) fn unlock_definitions(config: &Config, inventory: &Inventory) {
    if config.vmm.libvirt.is_some() {
        definition::unlock_all(|name| is_in_hand(inventory, name));
    }
}

/// Whether a move or a held copy has yet to see to the domain's definition.
pub(super) fn is_in_hand(inventory: &Inventory, name: &str) -> bool {
    inventory.entries.get(name).is_some_and(|it| it.state != CopyState::Running && !it.has_failed())
}

fn no_libvirt() -> Problem {
    Problem::new(ProblemKind::Invalid, "this host's agent has no `[vmm.libvirt]` table")
}
