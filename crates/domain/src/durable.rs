//! The one way in which this crate writes a file that must outlast a power cut.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::Path;

use rustix::fs::{CWD, RenameFlags, renameat_with};
use xxhash_rust::xxh3::xxh3_64;

/// The mode of a file that may hold passwords or keys, as a definition does.
pub(crate) const PRIVATE: u32 = 0o600;
pub(crate) const PUBLIC: u32 = 0o644;

/// Writes a file whole or not at all, in place of any other. It makes any missing directory.
pub(crate) fn replace(path: &Path, contents: &[u8], mode: u32) -> io::Result<()> {
    write(path, contents, mode, |draft| fs::rename(draft, path).and_then(|()| sync_parent(path)))
}

/// As [`replace`], but fails if the file exists.
pub(crate) fn create(path: &Path, contents: &[u8], mode: u32) -> io::Result<()> {
    write(path, contents, mode, |draft| rename(draft, path))
}

fn write(
    path: &Path,
    contents: &[u8],
    mode: u32,
    give_name: impl FnOnce(&Path) -> io::Result<()>,
) -> io::Result<()> {
    path.parent().into_iter().try_for_each(make_directory)?;
    // The file's own name may leave no room for an ending. A crash leaves one draft at most.
    let draft = format!(".decant-draft-{:016x}", xxh3_64(path.as_os_str().as_bytes()));
    let draft = path.with_file_name(draft);
    _ = fs::remove_file(&draft);
    let mut file = File::options().write(true).create_new(true).mode(mode).open(&draft)?;
    let written = file.write_all(contents).and_then(|()| file.sync_all());
    written.and_then(|()| give_name(&draft)).inspect_err(|_| _ = fs::remove_file(&draft))
}

/// QEMU reads files in some of these directories.
pub(crate) fn make_directory(path: &Path) -> io::Result<()> {
    if path.is_dir() {
        return Ok(());
    }
    path.parent().into_iter().try_for_each(make_directory)?;
    DirBuilder::new().recursive(true).mode(0o755).create(path).and_then(|()| sync_parent(path))
}

/// Renames a file for good, and replaces none.
pub(crate) fn rename(from: &Path, to: &Path) -> io::Result<()> {
    match renameat_with(CWD, from, CWD, to, RenameFlags::NOREPLACE) {
        // Some file systems take no flags, as ZFS before 2.2.
        Err(rustix::io::Errno::INVAL) if !to.try_exists()? => fs::rename(from, to)?,
        Err(rustix::io::Errno::INVAL) => return Err(io::ErrorKind::AlreadyExists.into()),
        renamed => renamed?,
    }
    sync_parent(to)
}

/// Makes it last that the file has this name, or has gone.
pub(crate) fn sync_parent(file: &Path) -> io::Result<()> {
    sync(file.parent().unwrap_or(file))
}

/// Syncs a file or a directory that someone else has written.
pub(crate) fn sync(path: impl AsRef<Path>) -> io::Result<()> {
    File::open(path)?.sync_all()
}

/// Takes it for success that there is no such file. None has a name that is too long.
pub(crate) fn unless_missing(outcome: io::Result<()>) -> io::Result<()> {
    use io::ErrorKind::{InvalidFilename, NotFound};
    match outcome {
        Err(error) if matches!(error.kind(), NotFound | InvalidFilename) => Ok(()),
        outcome => outcome,
    }
}

/// A directory that cannot be read has none.
pub(crate) fn entries(directory: impl AsRef<Path>) -> impl Iterator<Item = std::path::PathBuf> {
    fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_replace_overwrites() {
        let home = tempfile::tempdir().unwrap();
        let path = home.path().join("new/directory").join("x".repeat(255));
        create(&path, b"data", PRIVATE).unwrap();
        let refusal = create(&path, b"other", PRIVATE).unwrap_err();
        assert_eq!(refusal.kind(), io::ErrorKind::AlreadyExists);
        assert_eq!(fs::read(&path).unwrap(), b"data");
        assert_eq!(entries(path.parent().unwrap()).count(), 1);
        replace(&path, b"other", PRIVATE).unwrap();
        assert_eq!(fs::read(&path).unwrap(), b"other");
    }
}
