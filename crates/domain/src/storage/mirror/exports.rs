//! The destination's end of the mirror: Prepare has QEMU export the copies by NBD, at a socket that
//! only the relay reaches, and Finish ends that.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::time::Duration;

use decant_libvirt::disks::Disk;
use decant_libvirt::{Begun, Connection, Domain, Error, flags, with_copied_disks};
use decant_vmm::blocks::BlockFlows;
use decant_vmm::{Invitation, Process, Service};

use super::{Awaited, AwaitedCopy, AwaitedSeed, Older, chain_of};
use crate::carrier::sockets::{self, Sockets};
use crate::storage::images::qcow2::Header;
use crate::storage::proven_files::ProvenFiles;
use crate::storage::seed::destination::{Seedbed, Seeded};

/// A disk that is to be copied here.
#[derive(Clone)]
pub(crate) struct Export {
    /// Its name in the guest, such as `vda`.
    pub target: String,
    /// Its size as the guest sees it.
    pub bytes: u64,
    /// Whether its place is an overlay that has nothing of its own.
    pub is_empty_overlay: bool,
    /// Its place.
    pub path: PathBuf,
    /// Whether it is raw, and its source's file has all its space.
    pub is_preallocated: bool,
    /// Whether its source can seed it.
    pub can_seed: bool,
    /// Set if its place is not blank, and holds an older copy of it.
    pub older: Option<Older>,
}

/// The copies that a prepared QEMU awaits, in the order of their targets.
pub(crate) struct Exported(Vec<(Export, Disk, Option<String>)>);

impl Export {
    /// Call it after Prepare, which may have made the image.
    fn can_hold_bitmaps(&self) -> bool {
        self.header().is_some_and(|start| Header(&start).is_version_3())
    }

    fn cluster_bytes(&self, format: &str) -> Option<u64> {
        match format {
            "raw" => Some(1),
            "qcow2" => Header(&self.header()?).cluster_bytes(),
            _ => None,
        }
    }

    fn header(&self) -> Option<[u8; 24]> {
        let mut start = [0; 24];
        File::open(&self.path).ok()?.read_exact(&mut start).ok().map(|()| start)
    }
}

/// Calls Prepare for the engine. QEMU will listen for its devices' state at `state`, and for the `disks`
/// at `sockets`. If there are any, it says how QEMU has opened them.
pub fn prepare(
    job: &mut Connection,
    (domain, begun): (&Domain, &Begun),
    (state, sockets): (&Path, &Sockets),
    disks: &[Export],
    timeout: Duration,
) -> Result<Option<Exported>, Error> {
    let uri = sockets::uri(state);
    if disks.is_empty() {
        return job.prepare(begun, &uri, flags::LIVE, timeout).map(|()| None);
    }
    let mut parameters = sockets.parameters();
    parameters.extend([
        ("destination_xml", begun.xml.as_str().into()),
        ("migrate_uri", uri.as_str().into()),
    ]);
    parameters.extend(disks.iter().map(|it| ("migrate_disks", it.target.as_str().into())));
    let cookie = with_copied_disks(&begun.cookie, disks.iter().map(|it| (&*it.target, it.bytes)))?;
    job.prepare_with(&parameters, &cookie, flags::LIVE | flags::NON_SHARED_DISK, timeout)?;

    // The move fails unless every file that QEMU has open is then found to be a proven one.
    let mut exported = Vec::new();
    for disk in job.disks(domain, false)? {
        let Some(export) = disks.iter().find(|it| it.target == disk.target) else { continue };
        // libvirt keeps the monitor to itself until Finish, but names each node by its source's number.
        let node = disk
            .numbered
            .first()
            .filter(|_| disk.format == "qcow2" && export.can_hold_bitmaps())
            .map(|(index, _)| format!("libvirt-{index}-format"));
        exported.push((export.clone(), disk, node));
    }
    exported.sort_by_key(|(export, ..)| export.target.clone());
    Ok(Some(Exported(exported)))
}

impl Exported {
    /// The copies that QEMU has opened on no backing image.
    pub fn flat(&self) -> Vec<&Disk> {
        let disks = self.0.iter().map(|(_, disk, _)| disk);
        disks.filter(|disk| disk.image.is_some() && disk.backing_formats.is_empty()).collect()
    }

    /// Gives the invitation that tells the host `source` what to copy, and where it may seed the copies.
    /// Call it once QEMU is known to have the `proven` files open. The domain's next start may get any of
    /// the `defined` disks.
    pub fn invite(
        self,
        (flows, source): (&dyn BlockFlows, &str),
        (qemu, sockets): (&Process, &Sockets),
        (proven, defined): (&ProvenFiles, &[Disk]),
    ) -> io::Result<(Invitation, Option<Seedbed>)> {
        let copies = Vec::from_iter(self.0.iter().map(|(export, disk, _)| {
            let is_plain = !disk.is_encrypted && disk.offset == 0 && !disk.has_data_file;
            let image = proven.images.iter().find(|image| is_plain && image.path == export.path);
            let image = image.map(|image| {
                let copy = proven.copies.iter().find(|copy| copy.id == image.id);
                (copy.map_or(&*image.path, |copy| &copy.partial), image.id, &*disk.format)
            });
            Seeded {
                alias: &disk.alias,
                bytes: export.bytes,
                is_preallocated: export.is_preallocated,
                image,
            }
        }));
        let open = || Seedbed::open((flows, source), (qemu, sockets.path(Service::Nbd)), &copies);
        let seedbed = self.0.iter().all(|(export, ..)| export.can_seed).then(open).transpose()?;
        let (mut awaited, mut ticket) = (Awaited::new(), seedbed.as_ref().map(Seedbed::ticket));
        for (export, disk, node) in self.0 {
            let cluster_bytes = export.cluster_bytes(&disk.format);
            let Export { target, path, is_empty_overlay, older, .. } = export;
            let base = chain_of(&disk).filter(|_| is_empty_overlay && older.is_none());
            let mut listed = defined.iter().filter(|other| other.target == target).chain([&disk]);
            let lists_base = listed.any(|own| !own.backing_formats.is_empty());
            // A flat seed lacks the disk's zeros, and no comparison would show that in both XMLs' terms.
            let older = older.filter(|_| is_empty_overlay || !lists_base);
            let is_alone = !is_empty_overlay
                && !lists_base
                && disk.below.is_empty()
                && disk.on_network.is_empty();
            // A blank image that is encrypted reads as noise. So may a volume that libvirt has just made, or the
            // rest of a thin volume's chunk once part of that is written.
            let is_device = fs::metadata(path).is_ok_and(|place| !place.is_file());
            let is_zeros = is_alone
                && !is_device
                && !disk.is_encrypted
                && ["raw", "qcow2"].contains(&&*disk.format);
            let seed = AwaitedSeed { ticket: ticket.take(), is_zeros, older };
            awaited.insert(
                target,
                AwaitedCopy { base, node, cluster_bytes, seed: seedbed.is_some().then_some(seed) },
            );
        }
        let cookie = serde_json::to_string(&awaited).expect("its keys and paths are text");
        Ok((Invitation { cookie }, seedbed))
    }
}
