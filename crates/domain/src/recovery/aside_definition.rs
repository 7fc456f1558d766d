//! Takes away a definition that would start its guest on stale files, and keeps it for an operator.

use std::path::{Path, PathBuf};
use std::{fs, io};

use decant_libvirt::{Connection, Domain};

use crate::definition::{self, Stamp, file_of};
use crate::ledger::reserve::with_room;
use crate::storage::files::own_files::OwnFiles;

/// Saves the domain's definition, if it has one, and its checkpoints, which libvirt removes with that.
/// Gives their paths.
pub(crate) fn save(
    libvirt: &mut Connection,
    domain: &Domain,
) -> io::Result<Option<(PathBuf, Vec<PathBuf>)>> {
    let Some(xml) = libvirt.definition(domain).map_err(io::Error::other)? else { return Ok(None) };
    let save = |kind: &str, xml: &str| {
        let file = format!("{}{kind}.xml", domain.name);
        with_room(|| OwnFiles::of_host().save_contents(file.as_ref(), xml.as_bytes()))
    };
    let checkpoints = libvirt.checkpoints(domain).map_err(io::Error::other)?;
    let checkpoints = (checkpoints.iter().enumerate())
        .map(|(index, xml)| save(&format!(".checkpoint-{index:04}"), xml))
        .collect::<io::Result<_>>()?;
    Ok(Some((save("", &xml)?, checkpoints)))
}

/// Removes a definition that is `saved`. libvirt keeps one that has snapshots.
pub(crate) fn remove(libvirt: &mut Connection, domain: &Domain, saved: &Path) -> io::Result<()> {
    tracing::warn!(path = ?saved, "setting aside a definition that names a stale file");
    Stamp::of(domain)
        .and_then(|stamp| definition::undefine_inactive(libvirt, domain, Some(stamp)))
        .map(drop)
        .map_err(io::Error::other)
}

/// Saves and removes the definition of a domain that must not start. One that libvirt keeps gets `title`.
pub(crate) fn retire(libvirt: &mut Connection, domain: &Domain, title: &str) -> io::Result<()> {
    let Some((saved, _)) = save(libvirt, domain)? else { return Ok(()) };
    // libvirt keeps one that has snapshots.
    let unstartable = definition::unstartable(domain, &format!("<title>{title}</title>"));
    libvirt.define(&unstartable).map_err(io::Error::other)?;
    definition::sync().map_err(io::Error::other)?;
    remove(libvirt, domain, &saved)
}

/// Gives libvirt what [`save`] has kept, but for what an operator has seen to. It may be repeated.
pub(crate) fn put_back(
    libvirt: &mut Connection,
    domain: &Domain,
    (saved, checkpoints): (&Path, &[PathBuf]),
) -> io::Result<()> {
    // An undefine that was cut short has removed only the file.
    if !(libvirt.is_persistent(domain).map_err(io::Error::other)? && file_of(domain).exists()) {
        libvirt.define(&fs::read_to_string(saved)?).map_err(io::Error::other)?;
        definition::sync().map_err(io::Error::other)?;
    }
    let checkpoints = checkpoints.iter().filter(|it| it.exists()).map(fs::read_to_string);
    let checkpoints = checkpoints.collect::<io::Result<Vec<_>>>()?;
    definition::restore_checkpoints(libvirt, domain, &checkpoints).map_err(io::Error::other)
}
