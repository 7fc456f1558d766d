//! Phantom pages, with which a test moves a guest that is larger than its machine.
//!
//! They are the holes at the end of a RAM file, and read as full: a page's bytes follow from its number
//! and its version. A destination checks every byte that it is given, and keeps only the version. A test's
//! guest keeps the versions of its RAM file in a file of their own, in the directory that [`VARIABLE`] names.
//!
//! Only a debug build of the agent looks for that file. In a release build it compiles to nothing.

use std::fs::File;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io;
use std::os::fd::BorrowedFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use decant_protocol::cast::narrow;
use decant_protocol::{PAGE_BYTES, Page, Span};

use crate::userfault::Userfault;
use crate::{Mapping, region};

/// The environment variable that a debug build reads.
// Unset by default: it gains nothing but a measurement. `decant-lab` sets it. See journal/full-size.md.
pub const VARIABLE: &str = "DECANT_PHANTOMS";

/// The words of a file of versions: the first phantom page, the end of the last, the count of pages that
/// arrived garbled, and then the versions.
const START: usize = 0;
const END: usize = 1;
const GARBLED: usize = 2;
const VERSIONS: usize = 3;

const VERSIONS_PER_WORD: u32 = u64::BITS / u16::BITS;
const PAGE_WORDS: usize = PAGE_BYTES / size_of::<u64>();

/// Each page is a stretch of this, under a mask of its own.
static NOISE: LazyLock<Vec<u64>> = LazyLock::new(|| (0..8 * PAGE_WORDS as u64).map(mix).collect());

/// The versions of one RAM file's phantom pages. A page of version 0 has not arrived, and holds zeros.
#[derive(Debug)]
pub struct Versions {
    mapping: Mapping,
    pages: Span,
}

/// Changes phantom pages for a guest, so that the kernel's dirty tracking sees it.
#[derive(Debug)]
pub struct Writer {
    versions: Versions,
    userfault: Userfault,
    address: u64,
}

/// An agent's access to a RAM file's phantom pages, if it has any.
#[derive(Debug)]
pub(crate) struct Phantoms(Option<Versions>);

impl Versions {
    /// Where in `directory` the versions of `ram` are.
    pub fn path(directory: &Path, ram: &File) -> io::Result<PathBuf> {
        let metadata = ram.metadata()?;
        Ok(directory.join(format!("{}-{}", metadata.dev(), metadata.ino())))
    }

    /// Makes a new file, in which each of `pages` has this `version`.
    pub fn create(path: &Path, pages: Span, version: u16) -> io::Result<Self> {
        let file = File::create_new(path)?;
        file.set_len(8 * (VERSIONS as u64 + u64::from(pages.len().div_ceil(VERSIONS_PER_WORD))))?;
        let mapping = Mapping::new(&file)?;
        let words = mapping.words();
        words[START].store(pages.start.into(), SeqCst);
        words[END].store(pages.end.into(), SeqCst);
        if version != 0 {
            let four = u64::from(version) * 0x0001_0001_0001_0001;
            words[VERSIONS..].iter().for_each(|word| word.store(four, SeqCst));
        }
        Ok(Self { mapping, pages })
    }

    /// Opens such a file.
    pub fn open(path: &Path) -> io::Result<Self> {
        let mapping = Mapping::new(&File::options().read(true).write(true).open(path)?)?;
        let [start, end] = [START, END].map(|word| narrow(mapping.words()[word].load(SeqCst)));
        Ok(Self { mapping, pages: Span::new(start, end) })
    }

    /// The phantom pages.
    pub fn pages(&self) -> Span {
        self.pages
    }

    /// The version of one of them.
    pub fn get(&self, page: Page) -> u16 {
        let (word, shift) = self.place(page);
        narrow(word.load(SeqCst) >> shift & u64::from(u16::MAX))
    }

    /// How many pages have arrived with bytes that no version of theirs has.
    pub fn garbled(&self) -> u64 {
        self.mapping.words()[GARBLED].load(SeqCst)
    }

    fn set(&self, page: Page, version: u16) {
        let (word, shift) = self.place(page);
        let others = !(u64::from(u16::MAX) << shift);
        word.update(SeqCst, SeqCst, |four| four & others | u64::from(version) << shift);
    }

    fn place(&self, page: Page) -> (&AtomicU64, u32) {
        let index = page - self.pages.start;
        let word = &self.mapping.words()[VERSIONS + (index / VERSIONS_PER_WORD) as usize];
        (word, index % VERSIONS_PER_WORD * u16::BITS)
    }
}

impl Writer {
    /// For a guest that has mapped its RAM at `address`, and created `userfaultfd`.
    pub fn new(versions: Versions, userfaultfd: BorrowedFd, address: u64) -> io::Result<Self> {
        Ok(Self {
            versions,
            userfault: Userfault::new(userfaultfd.try_clone_to_owned()?)?,
            address,
        })
    }

    /// Gives `page` its next version, and lifts its write protection as a store would.
    pub fn write(&self, page: Page) {
        self.versions.set(page, self.versions.get(page).checked_add(1).unwrap_or(1));
        // It fails while nobody tracks the guest's writes.
        _ = self.userfault.lift_protection(region::addresses(self.address, Span::page(page)));
    }
}

impl Phantoms {
    pub fn of(ram: &File) -> Self {
        let directory = cfg!(debug_assertions).then(|| std::env::var_os(VARIABLE)).flatten();
        let open = |directory: PathBuf| Versions::open(&Versions::path(&directory, ram).ok()?).ok();
        Self(directory.and_then(|directory| open(directory.into())))
    }

    #[inline]
    fn versions(&self) -> Option<&Versions> {
        if cfg!(debug_assertions) { self.0.as_ref() } else { None }
    }

    /// The real pages of `span`, and the phantom ones that follow them.
    #[inline]
    pub fn cut(&self, span: Span) -> (Span, Span) {
        let first = self.versions().map_or(span.end, |versions| versions.pages.start);
        let middle = first.clamp(span.start, span.end);
        (Span::new(span.start, middle), Span::new(middle, span.end))
    }

    /// Reads the phantom pages of `span`. Gives the real ones, and their part of the buffer.
    #[inline]
    pub fn read<'a>(&self, span: Span, into: &'a mut [u8]) -> (Span, &'a mut [u8]) {
        let Some(versions) = self.versions() else { return (span, into) };
        let (real, phantom) = self.cut(span);
        let (into, rest) = into.split_at_mut(real.bytes().len());
        for (page, into) in phantom.pages().zip(rest.as_chunks_mut().0) {
            make(page, versions.get(page), into);
        }
        (real, into)
    }

    /// Checks and stores the phantom pages of `span`. Gives the real ones, and their contents.
    #[inline]
    pub fn write<'a>(&self, span: Span, from: &'a [u8]) -> (Span, &'a [u8]) {
        let Some(versions) = self.versions() else { return (span, from) };
        let (real, phantom) = self.cut(span);
        let (from, rest) = from.split_at(real.bytes().len());
        let mut right = [0; PAGE_BYTES];
        for (page, contents) in phantom.pages().zip(rest.as_chunks::<PAGE_BYTES>().0) {
            let version = u16::from_le_bytes([contents[0], contents[1]]);
            make(page, version, &mut right);
            if *contents != right {
                versions.mapping.words()[GARBLED].fetch_add(1, SeqCst);
            }
            versions.set(page, version);
        }
        (real, from)
    }

    /// Stores zeros in the phantom pages of `span`. Gives the real ones.
    #[inline]
    pub fn zero(&self, span: Span) -> Span {
        let (real, phantom) = self.cut(span);
        if let Some(versions) = self.versions() {
            phantom.pages().for_each(|page| versions.set(page, 0));
        }
        real
    }
}

/// The bytes of a page. They begin with its version, and every block differs from one version to the next.
fn make(page: Page, version: u16, into: &mut [u8; PAGE_BYTES]) {
    if version == 0 {
        return into.fill(0);
    }
    let stamp = u64::from(page) << u16::BITS | u64::from(version);
    let mask = mix(stamp);
    let noise = &NOISE[narrow::<usize, _>(mask % (7 * PAGE_WORDS as u64))..][..PAGE_WORDS];
    let words = into.as_chunks_mut().0;
    words.iter_mut().zip(noise).for_each(|(word, noise)| *word = (noise ^ mask).to_le_bytes());
    words[0] = stamp.to_le_bytes();
}

fn mix(number: u64) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(number)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_destination_keeps_each_version_and_counts_a_torn_or_misplaced_page() {
        let (directory, pages) = (tempfile::tempdir().unwrap(), Span::new(2, 9));
        let [source, destination] = [1, 0].map(|version| {
            let path = directory.path().join(version.to_string());
            Phantoms(Some(Versions::create(&path, pages, version).unwrap()))
        });
        let (sent, arrived) = (source.versions().unwrap(), destination.versions().unwrap());
        sent.set(5, 300);
        let mut bytes = vec![0; Span::new(1, 9).bytes().len()];
        assert_eq!(source.read(Span::new(1, 9), &mut bytes).0, Span::page(1));
        assert_eq!(destination.write(Span::new(1, 9), &bytes).0, Span::page(1));
        assert!(pages.pages().all(|page| sent.get(page) == arrived.get(page)));
        assert_eq!(arrived.garbled(), 0);

        destination.write(Span::page(3), &bytes[Span::page(1).bytes()]);
        bytes[2 * PAGE_BYTES - 1] ^= 1;
        destination.write(Span::page(2), &bytes[Span::page(1).bytes()]);
        assert_eq!(arrived.garbled(), 2);
    }
}
