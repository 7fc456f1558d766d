//! What every page should hold.
//!
//! The ledger is a file of the lab's that each copy of a guest maps. It is no part of the VM, so
//! nothing that goes wrong in a migration can touch it. It holds no locks: a killed guest wedges nobody.

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;

use decant_memory::Mapping;

/// One page's entry.
#[derive(Clone, Copy, Debug)]
pub struct Entry {
    pub version: u32,
    /// 0 if the page is zero.
    pub checksum: u64,
    /// When it was last written, in wrapping milliseconds.
    pub written_ms: u32,
}

impl Entry {
    pub fn is_zero(self) -> bool {
        self.checksum == 0
    }
}

/// A guest's ledger. An entry is consistent only under its page's lock.
pub struct Ledger(Mapping);

impl Ledger {
    /// Opens the ledger in a guest's directory. A new one says that every page is zero.
    pub fn open(directory: &Path, pages: u64) -> io::Result<Self> {
        map_words(&directory.join("ledger"), pages * 2).map(Self)
    }

    /// Maps all of it now, so that no operation has to wait for that.
    pub(super) fn prefault(&self) -> io::Result<()> {
        self.0.populate(0..self.0.size())
    }

    pub(super) fn get(&self, page: u64) -> Entry {
        let [checksum, rest] = self.0.words().as_chunks().0[page as usize].each_ref();
        let (checksum, rest) = (checksum.load(Relaxed), rest.load(Relaxed));
        Entry { checksum, version: rest as u32, written_ms: (rest >> 32) as u32 }
    }

    pub(super) fn set(&self, page: u64, entry: Entry) {
        let [checksum, rest] = self.0.words().as_chunks().0[page as usize].each_ref();
        checksum.store(entry.checksum, Relaxed);
        rest.store(u64::from(entry.written_ms) << 32 | u64::from(entry.version), Relaxed);
    }

    /// How many pages are not zero now.
    pub fn stamped_pages(&self) -> u64 {
        let checksums = self.0.words().iter().step_by(2);
        checksums.filter(|checksum| checksum.load(Relaxed) != 0).count() as u64
    }
}

/// Maps a file of that many words, which are zero if it is new.
pub(super) fn map_words(path: &Path, words: u64) -> io::Result<Mapping> {
    let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
    file.set_len(words * 8)?;
    Mapping::new(&file)
}
