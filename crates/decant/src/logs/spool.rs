//! A file that keeps the audit trail's lines while the log takes none, and gives them to the log afterwards.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, fallocate};

/// About 5,000 commands.
const CAPACITY: u64 = 2 << 20;

#[derive(Clone)]
pub struct Spool(Arc<Shared>);

struct Shared {
    path: PathBuf,
    /// Lets the log's thread pass over an empty spool, whose disk may hang.
    has_lines: AtomicBool,
    /// How many of the file's bytes the log has had. It is locked while the file is in use.
    replayed: Mutex<usize>,
}

impl Spool {
    pub fn at(path: PathBuf) -> Self {
        Self(Arc::new(Shared { path, has_lines: false.into(), replayed: Mutex::new(0) }))
    }

    /// Finds the lines that an earlier daemon has left.
    pub fn recover(&self) {
        self.0.has_lines.fetch_or(fs::metadata(&self.0.path).is_ok_and(|it| it.len() > 0), SeqCst);
    }

    /// Allocates the file's blocks, so that it takes lines on a full disk too.
    pub fn reserve(&self) -> io::Result<()> {
        // A thread that waits for a frozen file system keeps its process from exiting.
        if !fs::metadata(&self.0.path).is_ok_and(|it| it.blocks() * 512 >= CAPACITY) {
            self.0.path.parent().map_or(Ok(()), fs::create_dir_all)?;
            allocate(&self.open()?);
        }
        Ok(())
    }

    /// Copies the lines that the log has not had. The spool takes further ones while `log` blocks.
    pub fn replay(&self, log: &mut impl Write) -> io::Result<()> {
        if !self.0.has_lines.load(SeqCst) {
            return Ok(());
        }
        let replayed = self.0.replayed.lock();
        let (lines, from) = (fs::read(&self.0.path)?, *replayed);
        drop(replayed);
        log.write_all(lines.get(from..).unwrap_or(&lines))?;

        let (mut replayed, file) = (self.0.replayed.lock(), self.open()?);
        *replayed = lines.len();
        if file.metadata()?.len() == lines.len() as u64 {
            file.set_len(0)?;
            allocate(&file);
            *replayed = 0;
            self.0.has_lines.store(false, SeqCst);
        }
        Ok(())
    }

    fn open(&self) -> io::Result<File> {
        File::options().create(true).append(true).mode(0o600).open(&self.0.path)
    }
}

/// Where that fails, the spool still serves while its disk has room.
fn allocate(file: &File) {
    _ = fallocate(file, FallocateFlags::KEEP_SIZE, 0, CAPACITY);
}

impl Write for Spool {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let (_in_use, mut file) = (self.0.replayed.lock(), self.open()?);
        if file.metadata()?.len() + line.len() as u64 > CAPACITY {
            return Err(io::ErrorKind::StorageFull.into());
        }
        file.write_all(line)?;
        self.0.has_lines.store(true, SeqCst);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
