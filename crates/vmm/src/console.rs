//! A VM's serial console: a file beside its VMM, to which the VMM appends.
//!
//! An offset counts from the VM's boot and means the same on every host, so a reader can follow
//! the VM. Only the end is kept: the rest of the file is a hole.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use crate::output::{CONSOLE, KEPT_BYTES};

/// A stretch of a console's output.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Output {
    /// How much came before it.
    pub offset: u64,
    /// What the guest wrote.
    pub bytes: Vec<u8>,
}

/// What is kept of the output from the offset `from` on. `NotFound` if the VMM has no console.
pub fn read(directory: &Path, from: u64) -> io::Result<Output> {
    let file = File::open(path(directory))?;
    let end = file.metadata()?.len();
    let offset = from.max(end.saturating_sub(KEPT_BYTES));
    let mut bytes = vec![0; end.saturating_sub(offset) as usize];
    file.read_exact_at(&mut bytes, offset)?;
    Ok(Output { offset, bytes })
}

/// Carries on a console from another host.
pub(crate) fn restore(directory: &Path, output: &Output) -> io::Result<()> {
    File::options().write(true).open(path(directory))?.write_all_at(&output.bytes, output.offset)
}

pub(crate) fn path(directory: &Path) -> PathBuf {
    directory.join(CONSOLE)
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::unix::fs::MetadataExt;

    use super::*;

    #[test]
    fn the_end_moves_to_another_host_and_keeps_its_offsets() {
        let [old, new] = [(); 2].map(|()| tempfile::tempdir_in("/dev/shm").unwrap());
        let append = |to: &Path, bytes: &[u8]| {
            let mut file = File::options().create(true).append(true).open(path(to)).unwrap();
            file.write_all(bytes).unwrap();
        };
        append(old.path(), &vec![b'a'; 8 << 20]);
        crate::output::trim(old.path());
        assert!(path(old.path()).metadata().unwrap().blocks() * 512 <= 2 << 20);

        append(new.path(), b"");
        restore(new.path(), &read(old.path(), 0).unwrap()).unwrap();
        append(new.path(), b"b");
        let offset = (8 << 20) - 1;
        assert_eq!(read(new.path(), offset).unwrap(), Output { offset, bytes: b"ab".into() });
        assert!(!read(new.path(), 0).unwrap().bytes.contains(&0));
    }
}
