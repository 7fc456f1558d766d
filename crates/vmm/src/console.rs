//! A VM's serial console: a file beside its VMM, to which the VMM appends.
//!
//! An offset counts from the VM's boot and means the same on every host, so a reader can follow
//! the VM. Only the end is kept: the rest of the file is a hole.
//!
//! What the guest wrote on earlier hosts is in a second file, which the VMM cannot reach. The agent
//! never writes to the VMM's own file, since the VMM could hold its lock.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use crate::output::{CONSOLE, KEPT_BYTES};

/// The file with the output from earlier hosts, which ends where the VMM's own file begins. Absent
/// on the host where the VM booted.
const EARLIER: &str = "console-earlier";

/// Part of a console's output.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Output {
    /// The offset of these bytes since the VM's boot.
    pub offset: u64,
    /// What the guest wrote.
    pub bytes: Vec<u8>,
}

/// What is kept of the output from the offset `from` on. `NotFound` if the VMM has no console.
pub fn read(directory: &Path, from: u64) -> io::Result<Output> {
    let (file, earlier) = (File::open(path(directory))?, File::open(directory.join(EARLIER)).ok());
    let start = earlier.as_ref().map(File::metadata).transpose()?.map_or(0, |it| it.len());
    let end = start + file.metadata()?.len();
    let offset = from.max(end.saturating_sub(KEPT_BYTES));
    let mut bytes = vec![0; end.saturating_sub(offset) as usize];
    let (old, new) = bytes.split_at_mut(start.saturating_sub(offset) as usize);
    earlier.map_or(Ok(()), |earlier| earlier.read_exact_at(old, offset))?;
    file.read_exact_at(new, offset.saturating_sub(start))?;
    Ok(Output { offset, bytes })
}

/// Continues a console from the output that another host sent.
pub(crate) fn restore(directory: &Path, output: &Output) -> io::Result<()> {
    let draft = directory.join(EARLIER).with_added_extension("new");
    let kept = &output.bytes[output.bytes.len().saturating_sub(KEPT_BYTES as usize)..];
    let offset = output.offset.saturating_add((output.bytes.len() - kept.len()) as u64);
    File::create(&draft)?.write_all_at(kept, offset)?;
    fs::rename(draft, directory.join(EARLIER))
}

pub(crate) fn path(directory: &Path) -> PathBuf {
    directory.join(CONSOLE)
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::unix::fs::MetadataExt;
    use std::time::{Duration, Instant};

    use super::*;

    #[test]
    fn the_end_moves_to_another_host_and_keeps_its_offsets() {
        let [old, new] = [(); 2].map(|()| tempfile::tempdir_in("/dev/shm").unwrap());
        let append = |to: &Path, bytes: &[u8]| {
            let mut file = File::options().create(true).append(true).open(path(to)).unwrap();
            file.write_all(bytes).unwrap();
        };
        append(old.path(), &vec![b'a'; 8 << 20]);
        crate::output::Trimmer::default().trim(&[old.path().into()]);
        let deadline = Instant::now() + Duration::from_secs(60);
        while path(old.path()).metadata().unwrap().blocks() * 512 > 2 << 20 {
            assert!(Instant::now() < deadline, "the console was not trimmed");
            std::thread::sleep(Duration::from_millis(1));
        }

        append(new.path(), b"");
        restore(new.path(), &read(old.path(), 0).unwrap()).unwrap();
        append(new.path(), b"b");
        let offset = (8 << 20) - 1;
        assert_eq!(read(new.path(), offset).unwrap(), Output { offset, bytes: b"ab".into() });
        assert!(!read(new.path(), 0).unwrap().bytes.contains(&0));
    }
}
