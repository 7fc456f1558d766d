//! The proof of a VM's disks: its source marks them, and its destination shows that it has the same ones.
//! A domain's are marked in [its set-up](super::set_up).

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use decant_api::agent::{Attempt, IncomingDisks};
use decant_api::disks::{ComparedFiles, Image};
use decant_api::{LIBVIRT, MigrationId, Problem, ProblemKind, VmSpec};
use decant_domain::{ArrivingDisks, Chooser, DiskError};
use decant_http::CallerConnection;
use decant_vmm::disks::{Marks, Proven, check_descriptors};
use parking_lot::Mutex;

use super::Agent;
use crate::domains::handle_of;
use crate::inventory::RequestError;
use crate::moving::internal;

/// How long after its disks were verified a VM may still be announced.
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(300);

/// Each takes two threads. The proof reads any others.
const MAX_HASHED_AHEAD: usize = 16;

/// What is kept between this step and the rest of a move. Take no other lock under these.
#[derive(Default)]
pub struct Pending {
    /// By the VM's name.
    marked: Mutex<BTreeMap<String, Marked>>,
    /// By the VM's name, until it is announced.
    verified: Mutex<BTreeMap<String, Verified>>,
    /// The marks of dry runs, and when they were made. A move's own are not disturbed.
    pub rehearsed: Mutex<BTreeMap<MigrationId, (Instant, Marks)>>,
}

/// What a destination has proven for a VM's latest attempt.
struct Verified {
    attempt: MigrationId,
    at: Instant,
    proof: Proof,
}

enum Proof {
    /// Of a VM that decant launches.
    Launched(Proven),
    /// A controller of 0.3.0 sends these ahead. They are proven as the domain is admitted.
    Domain(Vec<Image>),
}

/// A VM's disks, as they were marked for its latest attempt.
struct Marked {
    attempt: MigrationId,
    _marks: Marks,
    /// When the destination has had all the time that it may take to prepare.
    deadline: Instant,
}

impl Agent {
    pub fn hash_outgoing(&self, vm: &VmSpec) -> Result<Vec<String>, Problem> {
        let (domain, carrier) = (handle_of(vm)?, vm.engine().unwrap_or_default());
        let paths = self.libvirt()?.hash_compared(&domain, carrier).map_err(conflict)?;
        Ok(paths.iter().filter_map(|path| Some(path.to_str()?.into())).collect())
    }

    pub fn hash_incoming(&self, ComparedFiles { paths }: &ComparedFiles) -> Result<(), Problem> {
        let paths = paths.iter().take(MAX_HASHED_AHEAD).map(PathBuf::from).collect();
        self.libvirt()?.hash_ahead(paths).map(drop).map_err(internal)
    }

    pub fn mark_disks(
        &self,
        attempt: &Attempt,
        controller: CallerConnection,
    ) -> Result<Vec<Image>, Problem> {
        let (vm, name) = (&attempt.vm, &attempt.vm.name);
        if vm.vmm == LIBVIRT {
            return Ok(self.offer(attempt, controller, true)?.images.unwrap_or_default());
        }
        let _vm_lock = self.vm_locks.lock(name);
        self.check_host_name(&attempt.source)?;
        Self::admit_outgoing(&self.fresh_host(), attempt)?;
        let (marks, images) = self.mark(vm)?;
        let deadline = Instant::now() + 2 * ANNOUNCEMENT_TIMEOUT;
        let marked = Marked { attempt: attempt.id, _marks: marks, deadline };
        self.disks.marked.lock().insert(name.clone(), marked);
        Ok(images)
    }

    /// Marks the images of a VM that decant has launched.
    pub(super) fn mark(&self, vm: &VmSpec) -> Result<(Marks, Vec<Image>), Problem> {
        let name = &vm.name;
        let (host, gone) = (self.host.lock(), || RequestError::NotRunning(name.clone()));
        let vmm = host.guest(name).ok_or_else(gone)?.vmm;
        let paths = host.inventory.entries[name].kind.images(&vm.settings).map_err(refusal)?;
        drop(host);
        let marks = Marks::new(vmm.attachment().pid).map_err(internal)?;
        let mark = |path: PathBuf| Ok(Image::new(path.clone(), marks.add(&path)?));
        let images = paths.into_iter().map(mark).collect::<Result<_, String>>().map_err(refusal)?;
        self.check_not_swapped(vm).map(|()| (marks, images))
    }

    /// Fails if a path of a VM that decant has launched leads to another of that VM's images.
    pub(super) fn check_not_swapped(&self, vm: &VmSpec) -> Result<(), Problem> {
        let host = self.host.lock();
        let Some(guest) = host.guest(&vm.name) else { return Ok(()) };
        let paths = host.inventory.entries[&vm.name].kind.images(&vm.settings).map_err(refusal)?;
        drop(host);
        if paths.len() < 2 {
            return Ok(());
        }
        let descriptors = guest.vmm.image_descriptors().map_err(internal)?;
        let images = Vec::from_iter(paths.into_iter().zip(descriptors));
        check_descriptors(guest.vmm.attachment().pid, &images).map_err(refusal)
    }

    pub fn unmark_disks(&self, id: MigrationId) {
        self.disks.rehearsed.lock().remove(&id);
        self.disks.marked.lock().retain(|_, marked| marked.attempt != id);
        self.withdraw_offer(id);
    }

    pub fn verify_disks(&self, incoming: &IncomingDisks) -> Result<(), Problem> {
        let IncomingDisks { attempt, images } = incoming;
        self.check_incoming(attempt)?;
        let vm = &attempt.vm;
        let proof = if vm.vmm == LIBVIRT {
            Proof::Domain(images.clone())
        } else {
            Proof::Launched(self.launcher(vm)?.verify_disks(&vm.settings, images).map_err(refusal)?)
        };
        let verified = Verified { attempt: attempt.id, at: Instant::now(), proof };
        let _earlier = self.disks.verified.lock().insert(vm.name.clone(), verified);
        Ok(())
    }

    /// It also drops what is left of the VM's earlier attempts.
    fn take_proof(&self, attempt: &Attempt) -> Option<Proof> {
        let verified = self.disks.verified.lock().remove(&attempt.vm.name);
        verified.filter(|it| it.attempt == attempt.id).map(|it| it.proof)
    }

    /// The proven images of a VM that decant is to launch, unless it has none.
    pub(super) fn take_proven(&self, attempt: &Attempt) -> Result<Option<Proven>, Problem> {
        if let Some(Proof::Launched(proven)) = self.take_proof(attempt) {
            return Ok(Some(proven));
        }
        // Settings that cannot be read are refused at the launch.
        let images = self.launcher(&attempt.vm)?.kind().images(&attempt.vm.settings);
        match images.is_ok_and(|it| !it.is_empty()) {
            true => Err(conflict(DiskError::Unproven)),
            false => Ok(None),
        }
    }

    /// Proves an arriving domain's `images`, and claims the places of its copies.
    pub(super) fn take_disks(
        &self,
        attempt: &Attempt,
        images: &[Image],
        chooser: Chooser,
    ) -> Result<ArrivingDisks, Problem> {
        let images = match self.take_proof(attempt) {
            Some(Proof::Domain(sent_ahead)) if images.is_empty() => sent_ahead,
            _ => images.to_vec(),
        };
        self.libvirt()?.verify_disks(&handle_of(&attempt.vm)?, &images, chooser).map_err(conflict)
    }

    /// Removes the marks of dry runs, and gives up what was proven, if their controller never came back.
    pub(super) fn expire_marks(&self) {
        self.disks.verified.lock().retain(|_, it| it.at.elapsed() < ANNOUNCEMENT_TIMEOUT);
        self.disks.rehearsed.lock().retain(|_, (at, _)| at.elapsed() < ANNOUNCEMENT_TIMEOUT);
        // Their helpers would keep the files of a VM that has ended, and so their mounts busy.
        let names = Vec::from_iter(self.disks.marked.lock().keys().cloned());
        let has_ended = |name: &String| !self.host.lock().inventory.entries.contains_key(name);
        let (ended, now) = (Vec::from_iter(names.into_iter().filter(has_ended)), Instant::now());
        let is_wanted =
            |name: &String, marked: &mut Marked| now < marked.deadline && !ended.contains(name);
        self.disks.marked.lock().retain(is_wanted);
    }
}

pub(super) fn refusal(reason: String) -> Problem {
    conflict(reason.into())
}

pub(super) fn conflict(error: DiskError) -> Problem {
    Problem::new(ProblemKind::Conflict, error.to_string())
}
