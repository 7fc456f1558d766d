//! The non-zero pages of a dump, in a file that guests map.

use std::fs::File;
use std::io::{self, BufReader, BufWriter, Read, Write};
use std::path::Path;

use anyhow::Result;
use decant_memory::{Mapping, PAGE_BYTES};
use rand::RngExt;

use crate::draw::Generator;
use crate::workload::Invalid;

/// A guest starts with runs of this many consecutive pages of a dump, which keeps what neighbouring
/// pages of real memory have in common.
pub const RUN_PAGES: u64 = 512;

const BUFFER_BYTES: usize = 1 << 20;

/// The non-zero pages of a dump, numbered from 0.
pub struct Dump(Mapping);

impl Dump {
    /// Writes the non-zero pages of `memory` to `path`. A last part of a page is padded with zeros.
    pub fn create(path: &Path, memory: impl Read) -> Result<()> {
        let file = File::create(path)?;
        // The lab's tmpfs gives huge pages only within a file's size.
        file.set_len(1 << 40)?;
        let mut memory = BufReader::with_capacity(BUFFER_BYTES, memory);
        let mut output = BufWriter::with_capacity(BUFFER_BYTES, &file);
        let (mut page, mut pages) = (Vec::with_capacity(PAGE_BYTES), 0);
        while memory.by_ref().take(PAGE_BYTES as u64).read_to_end(&mut page)? > 0 {
            page.resize(PAGE_BYTES, 0);
            if page != [0; PAGE_BYTES] {
                output.write_all(&page)?;
                pages += 1;
            }
            page.clear();
        }
        output.flush()?;
        file.set_len(pages * PAGE_BYTES as u64)?;
        if pages < RUN_PAGES {
            let problem = format!("it has {pages} non-zero pages, and needs {RUN_PAGES} or more");
            return Err(Invalid::new(problem).into());
        }
        Ok(())
    }

    /// Maps what [`Dump::create`] wrote.
    pub fn open(path: &Path) -> io::Result<Self> {
        Mapping::new(&File::options().read(true).write(true).open(path)?).map(Self)
    }

    /// Maps all of it now, so that no operation has to wait for that.
    pub fn prefault(&self) -> io::Result<()> {
        self.0.populate(0..self.0.size())
    }

    /// Draws the first of that many consecutive pages, which are at most [`RUN_PAGES`].
    pub fn draw(&self, pages: u64, random: &mut Generator) -> u64 {
        random.random_range(0..=(self.0.size() / PAGE_BYTES) as u64 - pages)
    }

    /// The same, but `None` for `noise_share` of the draws, whose pages are to be random.
    pub fn draw_unless_noise(
        &self,
        pages: u64,
        noise_share: f64,
        random: &mut Generator,
    ) -> Option<u64> {
        let is_noise = noise_share > 0.0 && random.random_bool(noise_share);
        (!is_noise).then(|| self.draw(pages, random))
    }

    /// Copies bytes out, from `offset` within `page` on.
    pub fn read(&self, page: u64, offset: usize, into: &mut [u8]) {
        self.0.read(page as usize * PAGE_BYTES + offset, into);
    }
}
