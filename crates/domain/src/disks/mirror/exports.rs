//! The destination's end of the mirror: Prepare has QEMU export the copies by NBD, at a socket that
//! only the relay reaches, and Finish ends that.

use std::path::Path;
use std::time::Duration;

use decant_libvirt::{Begun, Connection, Domain, Error, flags, with_copied_disks};
use decant_vmm::Invitation;

use super::Awaited;
use crate::carrier::sockets::Sockets;
use crate::disks::bases::chain_of;

/// A disk that is to be copied here.
pub(crate) struct Export {
    /// Its name in the guest, such as `vda`.
    pub target: String,
    /// Its size as the guest sees it.
    pub bytes: u64,
    /// Whether its place is an overlay that has nothing of its own.
    pub is_empty_overlay: bool,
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
    let uri = format!("unix://{}", state.display());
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
    let base_of = |disk: &Export| {
        chain_of(opened.iter().find(|it| it.target == disk.target && disk.is_empty_overlay)?)
    };
    let awaited = Awaited::from_iter(disks.iter().map(|it| (it.target.clone(), base_of(it))));
    let cookie = serde_json::to_string(&awaited).expect("its keys and paths are text");
    Ok(Some(Invitation { cookie, ..Invitation::default() }))
}
