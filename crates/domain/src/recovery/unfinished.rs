//! A destination's lasting word that a guest never ran here.
//!
//! A source that loses power in the pause sets the guest's files aside, and puts them back only on that
//! word. So each arrival of a domain with files of its own has a note, which goes before Finish. Only the
//! agent that wrote it can call Finish, so any note of an earlier agent's is proof.

use std::os::unix::fs::{DirBuilderExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::{fs, io};

use decant_api::MigrationId;
use decant_api::agent::{Attempt, IncomingDomain};
use decant_libvirt::{Domain, DomainXml, Uuid};

use crate::ArrivingDisks;
use crate::guest_state::state_copies::files_of;
use crate::storage::files::own_files::sync_directory;

/// Has a link for each domain, whose target is its latest move, the agent that took that, and its source.
const DIRECTORY: &str = "/var/lib/libvirt/decant/unfinished";

static THIS_AGENT: LazyLock<String> = LazyLock::new(|| rand::random::<u64>().to_string());

/// Call it before the move's source is answered.
pub fn note(
    &Domain { uuid, .. }: &Domain,
    incoming: &IncomingDomain,
    disks: &ArrivingDisks,
) -> io::Result<()> {
    let xml = DomainXml::parse(&incoming.offer.xml).map_err(io::Error::other)?;
    if files_of(&xml).is_empty() && disks.local.copied.is_empty() {
        return Ok(());
    }
    fs::DirBuilder::new().recursive(true).mode(0o755).create(DIRECTORY)?;
    forget(uuid)?;
    let Attempt { id, source, .. } = &incoming.attempt;
    symlink(format!("{id} {} {source}", *THIS_AGENT), link(uuid))?;
    link(uuid).ancestors().take(3).try_for_each(sync_directory)
}

/// Call it before Finish, and only go on if it succeeds.
pub(crate) fn forget(uuid: Uuid) -> io::Result<()> {
    match link(uuid).symlink_metadata() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        _ => fs::remove_file(link(uuid)).and_then(|()| sync_directory(&link(uuid))),
    }
}

/// The moves that an earlier agent took, and never brought to Finish, each with its source.
pub fn list() -> Vec<(MigrationId, String)> {
    let read = |link: fs::DirEntry| {
        let target = fs::read_link(link.path()).ok()?;
        let (id, rest) = target.to_str()?.split_once(' ')?;
        let (_, source) = rest.split_once(' ').filter(|it| it.0 != *THIS_AGENT)?;
        Some((id.to_owned().try_into().ok()?, source.into()))
    };
    fs::read_dir(DIRECTORY).into_iter().flatten().flatten().filter_map(read).collect()
}

fn link(uuid: Uuid) -> PathBuf {
    Path::new(DIRECTORY).join(uuid.to_string())
}
