//! The first step of a move: the source marks the VM's disks, and the destination proves that it has
//! the same ones.

use std::collections::{BTreeMap, VecDeque};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use decant_api::agent::{Attempt, IncomingDisks, IncomingDomain};
use decant_api::disks::{Image, REFUSAL};
use decant_api::{LIBVIRT, MigrationId, Problem, ProblemKind, VmSpec};
use decant_domain::{DiskPlan, Libvirt, Purpose, check_not_swapped};
use decant_libvirt::disks::Disk;
use decant_vmm::disks::{Marks, Proven, check_descriptors};
use parking_lot::Mutex;

use super::Agent;
use crate::domains::handle_of;
use crate::files;
use crate::inventory::RequestError;
use crate::moving::internal;

/// How long after its disks were verified a domain may still be announced.
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(300);

/// Why a domain is refused if this step was left out.
const UNPROVEN: &str = "nothing has proven that both hosts have the same ones; try again if an agent \
                        has just restarted, or upgrade decant on both hosts and the controllers";

/// How many proofs are remembered to have been made.
const HISTORY: usize = 256;

const FORGOTTEN: &str = "their proof is no longer held, as after a restart of the agent; try again";

/// What is kept between this step and the rest of a move. Take no other lock under these.
#[derive(Default)]
pub struct Pending {
    /// By the VM's name.
    marked: Mutex<BTreeMap<String, Marked>>,
    /// For which attempt each VM's disks were verified, by name. Its settings may have gained backing files.
    completed: Mutex<BTreeMap<String, (MigrationId, VmSpec)>>,
    /// The files that were proven for each attempt, and when, until its VMM is launched.
    proven: Mutex<BTreeMap<MigrationId, (Instant, Proven)>>,
    /// When the disks of each domain that is not announced yet were verified, by its UUID.
    verified: Mutex<BTreeMap<String, Instant>>,
    /// Held while the list of [`Agent::past_proofs`] is changed.
    history: Mutex<()>,
    /// The marks of dry runs, and when they were made. A move's own are not disturbed.
    pub rehearsed: Mutex<BTreeMap<MigrationId, (Instant, Marks)>>,
}

/// A VM's disks, as they were marked for its latest attempt.
struct Marked {
    attempt: MigrationId,
    /// Until the destination has looked.
    marks: Option<Marks>,
    /// Of a domain, whose disks can change.
    plan: Option<DiskPlan>,
}

impl Agent {
    pub fn mark_disks(&self, attempt: &Attempt) -> Result<Vec<Image>, Problem> {
        let (vm, name) = (&attempt.vm, &attempt.vm.name);
        let _vm_lock = self.vm_locks.lock(name);
        self.check_host_name(&attempt.source)?;
        Self::admit_outgoing(&self.fresh_host(), attempt)?;
        let (plan, marks, images) = self.mark(vm, Purpose::Move)?;
        let entries = self.host.lock().inventory.entries.clone();
        let mut marked = self.disks.marked.lock();
        marked.retain(|name, _| entries.contains_key(name));
        marked.insert(name.clone(), Marked { attempt: attempt.id, marks: Some(marks), plan });
        Ok(images)
    }

    pub(super) fn mark(
        &self,
        vm: &VmSpec,
        purpose: Purpose,
    ) -> Result<(Option<DiskPlan>, Marks, Vec<Image>), Problem> {
        let name = &vm.name;
        Ok(if vm.vmm == LIBVIRT {
            let (plan, marks, images) =
                self.libvirt()?.mark_disks(&handle_of(vm)?, purpose).map_err(refusal)?;
            (Some(plan), marks, images)
        } else {
            let (host, gone) = (self.host.lock(), || RequestError::NotRunning(name.clone()));
            let vmm = host.guest(name).ok_or_else(gone)?.vmm;
            let paths = host.inventory.entries[name].kind.images(&vm.settings).map_err(refusal)?;
            drop(host);
            let unlisted = vmm.unlisted_images().map_err(internal)?;
            let all = (paths.into_iter().map(|path| (path, None)))
                .chain(unlisted.into_iter().map(|(path, place)| (path, Some(place))));
            let marks = Marks::new(vmm.attachment().pid).map_err(internal)?;
            let mark = |(path, unlisted): (PathBuf, _)| {
                Ok(Image {
                    expected: marks.add(&path)?,
                    path,
                    volume: None,
                    unlisted,
                    only_defined: false,
                })
            };
            let images = all.map(mark).collect::<Result<_, String>>().map_err(refusal)?;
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
        let settings = decant_vmm::with_backing(&attempt.vm.settings, images);
        let vm = VmSpec { settings, ..attempt.vm.clone() };
        if let Some(proven) = self.verify_images(&vm, images)? {
            self.note_proof(attempt)?;
            let _earlier = self.disks.proven.lock().insert(attempt.id, (Instant::now(), proven));
        }
        self.disks.completed.lock().insert(vm.name.clone(), (attempt.id, vm));
        Ok(())
    }

    /// The IDs and epochs of the latest attempts whose disks were proven here, by any agent since the boot.
    fn past_proofs(&self) -> Result<VecDeque<(MigrationId, u64)>, Problem> {
        let read = files::read_unless_damaged(&self.config.state_dir.join("proven"));
        read.map(Option::unwrap_or_default).map_err(internal)
    }

    fn note_proof(&self, attempt: &Attempt) -> Result<(), Problem> {
        let (_lock, mut all) = (self.disks.history.lock(), self.past_proofs()?);
        all.push_front((attempt.id, attempt.epoch));
        all.truncate(HISTORY);
        files::write(&self.config.state_dir.join("proven"), &all).map_err(internal)
    }

    pub fn unlocked_files(&self, incoming: &IncomingDisks) -> Result<Vec<String>, Problem> {
        self.check_incoming(&incoming.attempt)?;
        let paths = self.libvirt()?.find_unlocked_files(&incoming.images).map_err(refusal)?;
        Ok(paths.iter().map(|it| it.to_string_lossy().into()).collect())
    }

    pub(super) fn take_proven(&self, attempt: &Attempt) -> Option<Proven> {
        self.disks.proven.lock().remove(&attempt.id).map(|it| it.1)
    }

    /// The attempt, with the backing files that were verified for it. If none were, as with a source or
    /// a controller of an earlier release, this host has to make sure of the disks by itself.
    pub(super) fn with_verified_disks(
        &self,
        attempt: &Attempt,
    ) -> Result<(Attempt, Option<Proven>), Problem> {
        let mut proven = self.take_proven(attempt);
        let completed = self.disks.completed.lock().remove(&attempt.vm.name);
        // A proof counts only while its files are held.
        if let Some((_, vm)) = completed.filter(|(id, _)| *id == attempt.id && proven.is_some()) {
            return Ok((Attempt { vm, ..attempt.clone() }, proven));
        }
        if attempt.vm.may_have_disks() {
            // No peer is old then, so what follows would be a weaker proof for no reason.
            if self.past_proofs()?.contains(&(attempt.id, attempt.epoch)) {
                return Err(refusal(FORGOTTEN.into()));
            }
            let launcher = self.launcher(&attempt.vm)?;
            let host = self.fresh_host();
            let live = host.inventory.entries.values().filter(|it| !it.has_failed());
            let others = live.filter(|it| it.spec.name != attempt.vm.name);
            let in_use =
                others.flat_map(|it| it.kind.images(&it.spec.settings).unwrap_or_default());
            let in_use = Vec::from_iter(in_use);
            drop(host);
            proven = launcher
                .verify_unmarked_disks(&attempt.vm.name, &attempt.vm.settings, &in_use)
                .map_err(refusal)?;
        }
        Ok((attempt.clone(), proven))
    }

    /// Fails if a domain has a file or a device for a disk, and nobody has had it verified.
    pub(super) fn check_verified(&self, incoming: &IncomingDomain) -> Result<(), Problem> {
        let IncomingDomain { attempt, offer, images } = incoming;
        let completed = self.disks.completed.lock().get(&attempt.vm.name).map(|it| it.0);
        let disks = Disk::all_in(&offer.xml).map_err(internal)?;
        let has_images = disks.iter().any(|it| it.sources().next().is_some());
        match has_images && images.is_empty() && completed != Some(attempt.id) {
            true => Err(refusal(UNPROVEN.into())),
            false => Ok(()),
        }
    }

    pub(super) fn verify_images(
        &self,
        vm: &VmSpec,
        images: &[Image],
    ) -> Result<Option<Proven>, Problem> {
        self.disks.verified.lock().extend(vm.domain().map(|it| (it.uuid, Instant::now())));
        match vm.vmm == LIBVIRT {
            _ if images.is_empty() => Ok(None),
            true => self.libvirt()?.verify_disks(&handle_of(vm)?, images, Purpose::Move).map(Some),
            false => self.launcher(vm)?.verify_disks(&vm.settings, images).map(Some),
        }
        .map_err(refusal)
    }

    /// Call it once an arriving domain has its entry.
    pub(super) fn note_announced(&self, vm: &VmSpec) {
        self.disks.completed.lock().remove(&vm.name);
        vm.domain().and_then(|it| self.disks.verified.lock().remove(&it.uuid));
    }

    /// Removes the marks of dry runs, and closes the proven files, if their controller never came back.
    pub(super) fn expire_marks(&self) {
        self.disks.proven.lock().retain(|_, (at, _)| at.elapsed() < ANNOUNCEMENT_TIMEOUT);
        self.disks.rehearsed.lock().retain(|_, (at, _)| at.elapsed() < ANNOUNCEMENT_TIMEOUT);
    }

    pub(super) fn seal_places(&self, libvirt: &Libvirt) {
        let is_here = |uuid: &str| {
            let mut verified = self.disks.verified.lock();
            verified.retain(|_, at| at.elapsed() < ANNOUNCEMENT_TIMEOUT);
            let is_expected = verified.contains_key(uuid);
            drop(verified);
            let host = self.host.lock();
            let entries = host.inventory.entries.values().filter(|it| !it.has_failed());
            let mut domains = entries.filter_map(|it| it.spec.domain());
            is_expected || domains.any(|it| it.uuid == uuid)
        };
        if let Err(error) = libvirt.seal_places(is_here) {
            tracing::warn!(%error, "cannot record what domains have left on local storage");
        }
    }

    /// Fails if a domain has other disks or sizes by now than those that its destination has seen.
    /// Gives the disks that it has found unchanged.
    pub(super) fn check_disks_unchanged(&self, attempt: &Attempt) -> Result<Vec<Disk>, Problem> {
        let marked = self.disks.marked.lock().remove(&attempt.vm.name);
        let marked = marked.filter(|it| it.attempt == attempt.id).and_then(|it| it.plan);
        let marked = marked.ok_or_else(|| refusal(UNPROVEN.into()))?;
        let (libvirt, domain) = (self.libvirt()?, handle_of(&attempt.vm)?);
        let mut connection = libvirt.connect().map_err(internal)?;
        // Before the plan, so that they hold no change that the comparison has missed.
        let disks = connection.disks(&domain, false).map_err(internal)?;
        let now = libvirt.plan_disks(&mut connection, &domain);
        match now.and_then(|it| it.measured(&mut connection, &domain)).map_err(internal)? {
            DiskPlan { refusal: Some(reason), .. } => Err(refusal(reason)),
            now if now != marked => {
                Err(refusal("they were changed while the destination was being prepared".into()))
            }
            _ => check_not_swapped(&mut connection, &domain).map(|()| disks).map_err(refusal),
        }
    }
}

pub(super) fn refusal(reason: String) -> Problem {
    Problem::new(ProblemKind::Conflict, format!("{REFUSAL}: {reason}"))
}
