//! The destination's end of the mirror: Prepare has QEMU export the copies by NBD, at a socket that
//! only the relay reaches, and Finish ends that.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::time::Duration;

use decant_libvirt::{Begun, Connection, Domain, Error, flags, with_copied_disks};
use decant_vmm::Invitation;

use super::{Awaited, AwaitedCopy, chain_of};
use crate::carrier::sockets::{self, Sockets};
use crate::storage::images::qcow2::Header;

/// A disk that is to be copied here.
pub(crate) struct Export {
    /// Its name in the guest, such as `vda`.
    pub target: String,
    /// Its size as the guest sees it.
    pub bytes: u64,
    /// Whether its place is an overlay that has nothing of its own.
    pub is_empty_overlay: bool,
    /// Its place, if that is qcow2.
    pub qcow2: Option<PathBuf>,
}

impl Export {
    /// Call it after Prepare, which may have made the image.
    fn can_hold_bitmaps(&self) -> bool {
        let mut start = [0; 8];
        let read = |path| File::open(path).and_then(|mut it| it.read_exact(&mut start)).is_ok();
        self.qcow2.as_ref().is_some_and(read) && Header(&start).is_version_3()
    }
}

/// Calls Prepare for the engine. QEMU will listen for its devices' state at `state`, and for the `disks`
/// at `sockets`. If there are any, it gives the invitation that tells the source what to copy.
pub fn prepare(
    job: &mut Connection,
    (domain, begun): (&Domain, &Begun),
    (state, sockets): (&Path, &Sockets),
    disks: &[Export],
    timeout: Duration,
) -> Result<Option<Invitation>, Error> {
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
    let opened = job.disks(domain, false)?;
    let mut awaited = Awaited::new();
    for disk in opened {
        let Some(export) = disks.iter().find(|it| it.target == disk.target) else { continue };
        let base = chain_of(&disk).filter(|_| export.is_empty_overlay);
        // libvirt keeps the monitor to itself until Finish, but names each node by its source's number.
        let node = disk
            .numbered
            .first()
            .filter(|_| export.can_hold_bitmaps())
            .map(|(index, _)| format!("libvirt-{index}-format"));
        awaited.insert(disk.target, AwaitedCopy { base, node });
    }
    let cookie = serde_json::to_string(&awaited).expect("its keys and paths are text");
    Ok(Some(Invitation { cookie }))
}
