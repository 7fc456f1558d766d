//! What an examination of a leaving domain has found, and so what its destination's proof rests on.
//!
//! A controller has the destination prepare before the source opens libvirt's job, and a tenant may do
//! anything in between. So the source repeats the whole examination under the job, and goes on only if
//! it finds the same. Everything is compared but for what [`lasting`] leaves out by name.
//! `journal/lock-first-then-look.md` lists what a move relies on, and what holds each.

use std::fmt;

use decant_api::MigrationEngine;
use decant_api::disks::{Expected, Image};
use decant_libvirt::disks::Disk;
use decant_libvirt::{Connection, Domain};
use decant_vmm::Process;
use decant_vmm::disks::Hashed;

use super::purpose::Purpose;
use crate::plan::DiskPlan;
use crate::recovery::left_behind::Original;
use crate::storage::text;
use crate::{Libvirt, find_qemu};

/// The outcome of one examination. Only a [`Departure`](crate::Departure) can rely on it.
pub struct Premises {
    pub(crate) carrier: Option<MigrationEngine>,
    pub(crate) subject: Subject,
    pub(crate) plan: DiskPlan,
    /// What the destination is to find.
    pub(crate) images: Vec<Image>,
    /// The files of which the destination has only a copy.
    pub(crate) hashed: Vec<Hashed>,
    /// The files that the move would leave behind.
    pub(crate) originals: Vec<Original>,
}

/// Whose disks are examined. It is noted before all else.
#[derive(PartialEq)]
pub(crate) struct Subject {
    /// See [`Process::identity`].
    qemu: String,
    /// libvirt numbers each image that it opens, so one that was closed and opened again shows here.
    disks: Vec<Disk>,
}

/// Why a destination's proof no longer holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Change {
    Restarted,
    Disks,
}

impl fmt::Display for Change {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Restarted => "the domain was restarted while its move was being set up",
            Self::Disks => "they were changed while the destination was being prepared",
        })
    }
}

impl Subject {
    pub fn find(libvirt: &mut Connection, domain: &Domain) -> Result<Self, String> {
        let qemu = find_qemu(domain).map_err(text)?.ok_or("it has no QEMU")?;
        let qemu = qemu.identity().map_err(text)?;
        Ok(Self { qemu, disks: libvirt.disks(domain, false).map_err(text)? })
    }
}

impl Premises {
    /// What the move does with each of the domain's disks.
    pub fn plan(&self) -> &DiskPlan {
        &self.plan
    }

    /// Fails unless the whole examination was of that QEMU, which must have been there before it began.
    pub(crate) fn check_qemu(&self, qemu: &Process) -> Result<(), String> {
        let is_same = qemu.identity().is_ok_and(|identity| identity == self.subject.qemu);
        if is_same && qemu.is_alive() { Ok(()) } else { Err(text(Change::Restarted)) }
    }

    /// Repeats the examination, and fails if anything has changed. Call it under the move's job.
    pub(crate) fn confirm(mut self, host: &Libvirt, domain: &Domain) -> Result<Self, String> {
        self.hashed.iter().try_for_each(Hashed::confirm)?;
        let hashed = Some(std::mem::take(&mut self.hashed));
        let (now, ..) = host.examine(domain, self.carrier, Purpose::Recheck, hashed)?;
        self.change_to(&now).map_or(Ok(now), |change| Err(text(change)))
    }

    fn change_to(&self, now: &Self) -> Option<Change> {
        if self.subject.qemu != now.subject.qemu {
            return Some(Change::Restarted);
        }
        let is_same = self.subject == now.subject
            && self.plan == now.plan
            && lasting(&self.images) == lasting(&now.images);
        (!is_same).then_some(Change::Disks)
    }
}

/// The images, without what differs between two looks at a running domain that nobody has changed: new
/// markers, the space that the guest has filled, and connections, which the move watches by itself.
fn lasting(images: &[Image]) -> Vec<Image> {
    let mut images = images.to_vec();
    for Image { expected, .. } in &mut images {
        match expected {
            Expected::Marked { .. } | Expected::Unmarked { .. } => {
                *expected = Expected::Unmarked { lock: None, inode: None, bytes: None };
            }
            Expected::Device { servers, peers, .. } => (*servers, *peers) = Default::default(),
            Expected::Served(served) => (served.resolved, served.peers) = Default::default(),
            Expected::Identical { .. } => {}
            Expected::Vacant { thin_bytes, original, original_holds_data, base, .. } => {
                (*thin_bytes, *original, *original_holds_data) = Default::default();
                if let Some(base) = base {
                    (base.images, base.top_bytes) = (lasting(&base.images), 0);
                }
            }
        }
    }
    images
}

#[cfg(test)]
mod tests {
    use super::*;

    fn premises(qemu: &str, index: u32, (marker, sha256): (u32, &str)) -> Premises {
        let disk = format!("<disk><source file='/top' index='{index}'/><target dev='vda'/></disk>");
        let disks = Disk::all_in(&format!("<domain><devices>{disk}</devices></domain>")).unwrap();
        let top = Expected::Marked { name: "top".into(), marker, lock: None, bytes: None };
        let base = Expected::Identical { sha256: sha256.into(), contents: None };
        Premises {
            carrier: None,
            subject: Subject { qemu: qemu.into(), disks },
            plan: DiskPlan::of_images(Vec::new()),
            images: vec![Image::new("/top".into(), top), Image::new("/base".into(), base)],
            hashed: Vec::new(),
            originals: Vec::new(),
        }
    }

    #[test]
    fn only_markers_may_differ() {
        let change = |now| premises("one", 1, (1, "old")).change_to(&now);
        assert_eq!(change(premises("one", 1, (2, "old"))), None);
        assert_eq!(change(premises("two", 1, (1, "old"))), Some(Change::Restarted));
        assert_eq!(change(premises("one", 2, (1, "old"))), Some(Change::Disks));
        assert_eq!(change(premises("one", 1, (1, "new"))), Some(Change::Disks));
    }
}
