//! Tells a file's holes from its data on a kernel without [`cachestat`](crate::cachestat).
//!
//! # The hazard
//!
//! `lseek` and `mincore` call a page a hole while the kernel migrates it, so they give only a
//! [`guess`]. A read waits for the migration, and fills no hole. So a page is [`proven`] a hole only
//! once it has been read, and held zeros.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use decant_protocol::cast::narrow;
use decant_protocol::{CHUNK_PAGES, PAGE_BYTES, Page, Span};
use rustix::fs::{SeekFrom, seek};
use rustix::io::Errno;

use crate::Mapping;

/// How many pages one call reads. They stay in the core's cache until they are compared.
const READ_PAGES: u32 = 16;

/// The ranges of `span` that seem to be data, in order. `mapping` is of all of `file`.
///
/// `SEEK_HOLE` would find their ends, but it takes no limit, and may walk the whole file.
pub(crate) fn guess(file: &File, mapping: &Mapping, span: Span) -> io::Result<Vec<Span>> {
    let (mut found, mut next) = (Vec::new(), span.start);
    let (mut window, mut resident) = (Span::new(0, 0), Vec::new());
    while next < span.end
        && let Some(start) = next_data(file, next)?.filter(|&page| page < span.end)
    {
        if start >= window.end {
            window = Span::around(start, CHUNK_PAGES).within(span);
            resident = mapping.resident(window.bytes())?;
        }
        // A page in swap is data to `lseek` alone.
        let is_absent = |page: &Page| !resident[(page - window.start) as usize];
        next = (start + 1..window.end).find(is_absent).unwrap_or(window.end);
        append(&mut found, Span::new(start, next));
    }
    Ok(found)
}

/// The `guessed` ranges of `span`, and every other page of it that does not hold zeros.
pub(crate) fn proven(file: &File, span: Span, guessed: Vec<Span>) -> io::Result<Vec<Span>> {
    let mut buffer = vec![0; READ_PAGES.min(span.len()) as usize * PAGE_BYTES];
    let mut data = guessed.clone();
    for hole in span.without(guessed).flat_map(|hole| hole.split(READ_PAGES)) {
        let contents = &mut buffer[..hole.bytes().len()];
        file.read_exact_at(contents, hole.bytes().start as u64)?;
        let pages = hole.split(1).zip(contents.chunks(PAGE_BYTES));
        data.extend(pages.filter(|(_, it)| **it != [0; PAGE_BYTES]).map(|(page, _)| page));
    }
    data.sort_by_key(|span| span.start);
    let mut joined = Vec::new();
    data.into_iter().for_each(|span| append(&mut joined, span));
    Ok(joined)
}

fn next_data(file: &File, from: Page) -> io::Result<Option<Page>> {
    match seek(file, SeekFrom::Data(Span::page(from).bytes().start as u64)) {
        Ok(offset) => Ok(Some(narrow((offset / PAGE_BYTES as u64).min(Page::MAX.into())))),
        Err(Errno::NXIO) => Ok(None),
        Err(error) => Err(error.into()),
    }
}

fn append(spans: &mut Vec<Span>, span: Span) {
    match spans.last_mut() {
        Some(last) if last.end == span.start => last.end = span.end,
        _ => spans.push(span),
    }
}

#[cfg(test)]
mod tests {
    use rustix::fs::{MemfdFlags, memfd_create};

    use super::*;

    #[test]
    fn data_that_the_guess_missed_is_found_and_no_hole_is_filled() {
        let (file, all) =
            (File::from(memfd_create("ram", MemfdFlags::CLOEXEC).unwrap()), Span::new(0, 4096));
        file.set_len(all.bytes().end as u64).unwrap();
        let (mapping, data) =
            (Mapping::new(&file).unwrap(), [Span::new(512, 1536), Span::new(3584, 4096)]);
        data.iter().for_each(|it| mapping.write(it.bytes().start, &vec![1; it.bytes().len()]));
        for guessed in [vec![], vec![Span::new(600, 700)], data.to_vec()] {
            assert_eq!(proven(&file, all, guessed).unwrap(), data);
        }
        assert_eq!(guess(&file, &mapping, all).unwrap(), data);
        assert_eq!(guess(&file, &mapping, Span::new(7, 1030)).unwrap(), [Span::new(512, 1030)]);
    }
}
