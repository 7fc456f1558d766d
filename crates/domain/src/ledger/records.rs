//! Notes on a domain's files that outlast a reboot. Each is a list, in a file `UUID.STATE`.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use decant_libvirt::Uuid;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::storage::files::own_files::sync_directory;

const DIRECTORY: &str = "/var/lib/libvirt/decant/departures";

pub(crate) fn write(path: &Path, files: &[impl Serialize]) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o755).create(path.parent().unwrap_or(path))?;
    let mut file = File::create(path)?;
    let written = file.write_all(&serde_json::to_vec(files)?).and_then(|()| file.sync_all());
    written.and_then(|()| sync_directory(path)).inspect_err(|_| _ = fs::remove_file(path))
}

/// A damaged record names no file, so none is touched.
pub(crate) fn read<T: DeserializeOwned>(path: &Path) -> io::Result<Vec<T>> {
    Ok(serde_json::from_slice(&fs::read(path)?).unwrap_or_else(|error| {
        tracing::warn!(?path, %error, "ignoring a damaged record of copied disks");
        Vec::new()
    }))
}

pub(crate) fn record(uuid: Uuid, state: &str) -> PathBuf {
    Path::new(DIRECTORY).join(format!("{uuid}.{state}"))
}

pub(crate) fn find(uuid: Uuid, state: &str) -> Option<PathBuf> {
    Some(record(uuid, state)).filter(|it| it.exists())
}

pub(crate) fn all_records(state: &str) -> impl Iterator<Item = (Uuid, PathBuf)> {
    let entries = fs::read_dir(DIRECTORY).into_iter().flatten().flatten();
    let paths =
        entries.map(|it| it.path()).filter(move |it| it.extension() == Some(state.as_ref()));
    paths.filter_map(|it| Some((it.file_stem()?.to_str()?.parse().ok()?, it)))
}
