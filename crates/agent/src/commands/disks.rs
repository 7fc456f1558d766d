//! The first step of a move: the source marks the VM's disks, and the destination proves that it has
//! the same ones.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use decant_api::agent::{Attempt, IncomingDisks};
use decant_api::disks::Image;
use decant_api::{LIBVIRT, MigrationId, Problem, ProblemKind, VmSpec, prepare_timeout};
use decant_domain::{ArrivingDisks, Chooser, DiskError, Premises, Purpose};
use decant_vmm::disks::{Marks, Proven, check_descriptors};
use parking_lot::Mutex;

use super::Agent;
use crate::domains::handle_of;
use crate::inventory::RequestError;
use crate::moving::internal;

/// How long after its disks were verified a VM may still be announced.
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(300);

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
    Domain(Box<ArrivingDisks>),
}

/// A VM's disks, as they were marked for its latest attempt.
struct Marked {
    attempt: MigrationId,
    /// Until the destination has looked.
    marks: Option<Marks>,
    /// Of a domain, whose disks can change.
    premises: Option<Premises>,
    /// When the destination has had all the time that it may take to prepare.
    deadline: Instant,
}

impl Agent {
    pub fn mark_disks(&self, attempt: &Attempt) -> Result<Vec<Image>, Problem> {
        let (vm, name) = (&attempt.vm, &attempt.vm.name);
        let _vm_lock = self.vm_locks.lock(name);
        self.check_host_name(&attempt.source)?;
        Self::admit_outgoing(&self.fresh_host(), attempt)?;
        let (premises, marks, images) = self.mark(vm, Purpose::Move)?;
        let deadline = Instant::now() + 2 * ANNOUNCEMENT_TIMEOUT + prepare_timeout(vm.memory_mib);
        let marked = Marked { attempt: attempt.id, marks: Some(marks), premises, deadline };
        self.disks.marked.lock().insert(name.clone(), marked);
        Ok(images)
    }

    pub(super) fn mark(
        &self,
        vm: &VmSpec,
        purpose: Purpose,
    ) -> Result<(Option<Premises>, Marks, Vec<Image>), Problem> {
        let name = &vm.name;
        Ok(if vm.vmm == LIBVIRT {
            let (premises, marks, images) = self
                .libvirt()?
                .mark_disks(&handle_of(vm)?, vm.engine(), purpose)
                .map_err(refusal)?;
            (Some(premises), marks, images)
        } else {
            let (host, gone) = (self.host.lock(), || RequestError::NotRunning(name.clone()));
            let vmm = host.guest(name).ok_or_else(gone)?.vmm;
            let paths = host.inventory.entries[name].kind.images(&vm.settings).map_err(refusal)?;
            drop(host);
            let marks = Marks::new(vmm.attachment().pid).map_err(internal)?;
            let mark = |path: PathBuf| Ok(Image::new(path.clone(), marks.add(&path)?));
            let images =
                paths.into_iter().map(mark).collect::<Result<_, String>>().map_err(refusal)?;
            self.check_not_swapped(vm)?;
            (None, marks, images)
        })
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
        let mut marked = self.disks.marked.lock();
        marked.values_mut().filter(|it| it.attempt == id).for_each(|it| it.marks = None);
    }

    pub fn verify_disks(&self, incoming: &IncomingDisks) -> Result<(), Problem> {
        let IncomingDisks { attempt, images } = incoming;
        self.check_incoming(attempt)?;
        let vm = &attempt.vm;
        // Before the same places are claimed again.
        drop(self.take_proof(attempt));
        let proof = if vm.vmm == LIBVIRT {
            Proof::Domain(self.verify_domain(vm, images, Chooser::Decant)?.into())
        } else {
            Proof::Launched(self.launcher(vm)?.verify_disks(&vm.settings, images).map_err(refusal)?)
        };
        let verified = Verified { attempt: attempt.id, at: Instant::now(), proof };
        let _earlier = self.disks.verified.lock().insert(vm.name.clone(), verified);
        Ok(())
    }

    fn verify_domain(
        &self,
        vm: &VmSpec,
        images: &[Image],
        chooser: Chooser,
    ) -> Result<ArrivingDisks, Problem> {
        self.libvirt()?.verify_disks(&handle_of(vm)?, images, chooser).map_err(conflict)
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

    /// An arriving domain's disks, as a controller has had them verified, or else by these `images`.
    pub(super) fn take_disks(
        &self,
        attempt: &Attempt,
        images: &[Image],
        chooser: Chooser,
    ) -> Result<ArrivingDisks, Problem> {
        match self.take_proof(attempt).filter(|_| images.is_empty()) {
            Some(Proof::Domain(disks)) => Ok(*disks),
            _ => self.verify_domain(&attempt.vm, images, chooser),
        }
    }

    /// Removes the marks of dry runs, and gives up what was proven, if their controller never came back.
    pub(super) fn expire_marks(&self) {
        let is_old = |_: &String, it: &mut Verified| it.at.elapsed() > ANNOUNCEMENT_TIMEOUT;
        let old = Vec::from_iter(self.disks.verified.lock().extract_if(.., is_old));
        if !old.is_empty() {
            // Dropping them asks libvirt.
            decant_threads::BACKGROUND.run("release-disks", move || drop(old));
        }
        self.disks.rehearsed.lock().retain(|_, (at, _)| at.elapsed() < ANNOUNCEMENT_TIMEOUT);
        // Their helpers would keep the files of a VM that has ended, and so their mounts busy.
        let names = Vec::from_iter(self.disks.marked.lock().keys().cloned());
        let has_ended = |name: &String| !self.host.lock().inventory.entries.contains_key(name);
        let (ended, now) = (Vec::from_iter(names.into_iter().filter(has_ended)), Instant::now());
        let is_wanted =
            |name: &String, marked: &mut Marked| now < marked.deadline && !ended.contains(name);
        self.disks.marked.lock().retain(is_wanted);
    }

    /// What was found of a domain's disks when they were marked for that attempt.
    pub(super) fn take_premises(&self, attempt: &Attempt) -> Result<Premises, Problem> {
        let marked = self.disks.marked.lock().remove(&attempt.vm.name);
        let marked = marked.filter(|marked| marked.attempt == attempt.id);
        marked.and_then(|marked| marked.premises).ok_or_else(|| conflict(DiskError::Unproven))
    }
}

pub(super) fn refusal(reason: String) -> Problem {
    conflict(reason.into())
}

pub(super) fn conflict(error: DiskError) -> Problem {
    Problem::new(ProblemKind::Conflict, error.to_string())
}
