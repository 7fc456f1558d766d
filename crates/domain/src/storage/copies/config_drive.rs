//! Brings a small disk that the guest only reads, such as a cloud's config drive.
//!
//! No migration copies such a disk, since the waiting QEMU opens it only to read. Nova leaves a blank file
//! in its place. So the source sends the contents with their proof, and the destination fills that file.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use base64::prelude::{BASE64_STANDARD, Engine};
use decant_libvirt::Connection;
use decant_vmm::disks::find_image;
use decant_vmm::storage::Storage;
use rustix::fs::OFlags;

use crate::inventory::users::users;
use crate::plan::DiskPlan;

/// As text, it must fit in one request.
const MAX_BYTES: u64 = 1400 << 10;

impl DiskPlan {
    /// On the source: the file at `path` in Base64, if it is all of such a disk.
    pub(crate) fn contents_to_send(
        &self,
        storage: &Storage,
        path: &Path,
    ) -> io::Result<Option<String>> {
        let is_alone = |target| self.images.iter().filter(|it| it.target == target).count() == 1;
        let is_whole = self.images.iter().any(|it| it.path == path && is_alone(&*it.target));
        if !is_whole {
            return Ok(None);
        }
        let ((file, stat), mut contents) = (find_image(storage, path)?, Vec::new());
        if stat.bytes > MAX_BYTES {
            return Ok(None);
        }
        storage
            .copy(storage.open(file, OFlags::RDONLY)?, stat.bytes)?
            .read_to_end(&mut contents)?;
        Ok(Some(BASE64_STANDARD.encode(contents)))
    }
}

/// On the destination: writes them to the file at `path`, unless a domain names that or it is not blank.
/// The proof that follows refuses any file that is left as it was.
pub(crate) fn fill(
    storage: &Storage,
    libvirt: &mut Connection,
    path: &Path,
    contents: &str,
) -> io::Result<()> {
    let (file, stat) = find_image(storage, path)?;
    if stat.is_device() || !users(libvirt, path, Some(&stat), false)?.is_empty() {
        return Ok(());
    }
    let contents = BASE64_STANDARD.decode(contents).map_err(io::Error::other)?;
    fill_if_blank(&storage.real_path(file)?, &contents)
}

fn fill_if_blank(path: &Path, contents: &[u8]) -> io::Result<()> {
    let file = File::options().read(true).write(true).custom_flags(libc::O_NOFOLLOW).open(path)?;
    let mut old = Vec::new();
    (&file).take(contents.len() as u64 + 1).read_to_end(&mut old)?;
    if old.len() == contents.len() && old.iter().all(|it| *it == 0) {
        file.write_all_at(contents, 0).and_then(|()| file.sync_all())?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_blank_file_of_the_same_size_is_filled() {
        let file = tempfile::NamedTempFile::new().unwrap();
        for (old, new) in [("\0\0", "ab"), ("\0x", "\0x"), ("\0", "\0"), ("\0\0\0x", "\0\0\0x")] {
            std::fs::write(&file, old).unwrap();
            fill_if_blank(file.path(), b"ab").unwrap();
            assert_eq!(std::fs::read_to_string(&file).unwrap(), new);
        }
    }
}
