//! The bitmap of an arriving guest's final pages, which is like QEMU's `receivedmap`.
//!
//! The bits are a file beside the RAM, so that they outlive the agent. Page tables cannot stand in
//! for them: the kernel may unmap a page that the guest has written, and fetching it again would
//! undo the write.

use std::fs::File;
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::atomic::Ordering;

use decant_protocol::{PageSet, Span};

use crate::{Error, Mapping};

/// One bit a page. A bit is set after its page is completely written and before it is published,
/// and stays set.
#[derive(Debug)]
pub struct FinalBits {
    mapping: Mapping,
}

impl FinalBits {
    /// Makes the file, with no page final.
    pub fn create(path: &Path, pages: u32) -> Result<Self, Error> {
        let create = || {
            let mut options = File::options();
            let file = options
                .read(true)
                .write(true)
                .create(true)
                .truncate(true)
                .mode(0o600)
                .open(path)?;
            // Allocate the file now, since a store into a full tmpfs would kill the agent with
            // `SIGBUS`.
            rustix::fs::fallocate(
                &file,
                rustix::fs::FallocateFlags::empty(),
                0,
                file_bytes(pages),
            )?;
            Self::map(&file, pages)
        };
        create().map_err(Error::trying("create the record of final pages"))
    }

    /// Opens what an earlier agent left.
    pub fn open(path: &Path, pages: u32) -> Result<Self, Error> {
        let file = File::options().read(true).write(true).open(path);
        file.and_then(|file| Self::map(&file, pages))
            .map_err(Error::trying("open the record of final pages"))
    }

    fn map(file: &File, pages: u32) -> io::Result<Self> {
        if file.metadata()?.len() != file_bytes(pages) {
            return Err(io::Error::other("it has the wrong size"));
        }
        Ok(Self { mapping: Mapping::new(file)? })
    }

    /// Marks pages final.
    pub fn set(&self, span: Span) {
        for (word, mask) in PageSet::masks(span) {
            self.mapping.words()[word].fetch_or(mask, Ordering::Release);
        }
    }

    /// The ranges of `span` that are final, in order.
    pub fn runs(&self, span: Span) -> Vec<Span> {
        let base = Span::around(span.start, PageSet::WORD_PAGES).start;
        let load =
            |(word, mask): (usize, u64)| self.mapping.words()[word].load(Ordering::Acquire) & mask;
        let words = PageSet::masks(span).map(load).collect();
        let finals = PageSet::from_words(span.end - base, words).expect("masked to the span");
        finals
            .runs(finals.bounds())
            .map(|run| Span::new(base + run.start, base + run.end))
            .collect()
    }

    /// A copy of the bitmap.
    pub fn words(&self) -> Vec<u64> {
        self.mapping.words().iter().map(|word| word.load(Ordering::Acquire)).collect()
    }
}

fn file_bytes(pages: u32) -> u64 {
    u64::from(pages.div_ceil(PageSet::WORD_PAGES)) * size_of::<u64>() as u64
}
