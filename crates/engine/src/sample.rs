//! The checksums by which both hosts compare [a sample of pages](decant_protocol::message::PAGE_SAMPLE).

use decant_memory::{Error, Ram};
use decant_protocol::{PAGE_BYTES, Page, Span, frame};

/// So many pages stay in the cache from their read to their checksums.
const PAGES_PER_READ: usize = 32;

/// The CRC-32C of each page. It fills no hole.
pub fn checksums(ram: &Ram, pages: &[Page]) -> Result<Vec<u32>, Error> {
    let (mut checksums, mut buffer) = (Vec::new(), vec![0; PAGES_PER_READ * PAGE_BYTES]);
    for pages in pages.chunks(PAGES_PER_READ) {
        let contents = &mut buffer[..pages.len() * PAGE_BYTES];
        ram.read_sparse(&Vec::from_iter(pages.iter().copied().map(Span::page)), contents)?;
        checksums.extend(contents.chunks(PAGE_BYTES).map(frame::checksum));
    }
    Ok(checksums)
}
