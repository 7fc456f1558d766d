//! The guest's memory, and the operations on it.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use decant_memory::{HUGE_PAGE_BYTES, Mapping, PAGE_BYTES};
use parking_lot::RwLock;
use rand::RngExt;
use rustix::fs::{FallocateFlags, SeekFrom};

use super::ledger::{Entry, Ledger};
use super::page::{LINE_BYTES, LINES, Page, Stamp};
use super::wire::Event;
use super::{Meters, Uplink};
use crate::clock::{self, Seconds};
use crate::corpus::{Dump, RUN_PAGES};
use crate::draw::{self, Generator};
use crate::workload::Guest;

const CHUNK_PAGES: u64 = (HUGE_PAGE_BYTES / PAGE_BYTES) as u64;
const _: () = assert!(CHUNK_PAGES == RUN_PAGES, "the fill draws one run of a dump for each chunk");
/// Pages this far apart share a lock. Only one copy runs at a time, so the locks can be its own.
const MAX_LOCKS: u64 = 32 * CHUNK_PAGES;
const MAX_FLAWS_TOLD: u64 = 8;
/// The bit of a page's version that a toggle inverts, so that the next toggle restores the stamp.
const TOGGLED: u32 = 1 << 31;

/// What an operation does after checking its page.
#[derive(Clone, Copy, PartialEq)]
pub enum Operation {
    Read,
    Write {
        lines: usize,
    },
    Zero,
    /// Inverts the same lines each time, so that two in a row restore every byte of the page.
    Toggle {
        lines: usize,
    },
    /// Stores the bytes that the page already holds.
    Rewrite,
}

pub struct Memory {
    guest: Guest,
    file: File,
    ram: Mapping,
    /// The memory dump that fills pages, unless their data is random.
    dump: Option<Dump>,
    locks: Vec<RwLock<()>>,
    pub ledger: Ledger,
    pub meters: Meters,
    uplink: Arc<Uplink>,
    seen: Flaws,
}

/// Counts one kind of wrong page. The first few of each kind are reported, so that one kind cannot
/// hide the other.
struct Flaws {
    event: fn(String) -> Event,
    count: AtomicU64,
}

impl Flaws {
    fn new(event: fn(String) -> Event) -> Self {
        Self { event, count: 0.into() }
    }
}

impl Memory {
    pub fn new(
        guest: &Guest,
        file: File,
        (ledger, meters): (Ledger, Meters),
        dump: Option<Dump>,
        uplink: Arc<Uplink>,
    ) -> io::Result<Self> {
        let locks = (0..guest.pages().min(MAX_LOCKS)).map(|_| RwLock::new(())).collect();
        let ram = Mapping::new(&file)?;
        let seen = Flaws::new(Event::SawWrongPage);
        Ok(Self { guest: guest.clone(), file, ram, dump, locks, ledger, meters, uplink, seen })
    }

    pub fn address(&self) -> u64 {
        self.ram.address()
    }

    /// Maps the measuring equipment now, so that no operation has to wait for that.
    pub fn prefault(&self) -> io::Result<()> {
        self.ledger.prefault()?;
        self.meters.prefault()?;
        self.dump.iter().try_for_each(Dump::prefault)
    }

    /// Whether the initial fill writes this page.
    pub fn starts_stamped(&self, number: u64) -> bool {
        let draw = draw::hash([self.seed(), number / self.guest.zero_run, 0]);
        (draw >> 11) as f64 / (1u64 << 53) as f64 >= self.guest.zero_share
    }

    pub fn fill(&self) {
        self.in_parallel(|chunk, page| {
            let mut random = draw::generator([self.seed(), chunk.start, 1]);
            let written_ms = wrapping_ms(clock::now());
            let run = self.draw_dump_pages(RUN_PAGES, &mut random);
            for (number, from) in chunk.zip((0..).map(|place| run.map(|first| first + place))) {
                if !self.starts_stamped(number) {
                    if self.guest.zero_touched {
                        self.touch(number);
                    }
                    continue;
                }
                self.put_data(page, 0..PAGE_BYTES, from, &mut random);
                let checksum = page.stamp(Stamp::of(self.seed(), number), 1);
                self.ram.write(offset(number), &page.bytes);
                self.ledger.set(number, Entry { version: 1, checksum, written_ms });
            }
        });
    }

    /// Loads one byte of a page, under no lock. This is where a thread waits for a missing page.
    pub fn touch(&self, number: u64) {
        let mut byte = [0];
        self.ram.read(offset(number), &mut byte);
        std::hint::black_box(byte);
    }

    /// Checks a page and operates on it, with `page` for scratch. Returns the checksum that it had.
    pub fn operate(
        &self,
        number: u64,
        operation: Operation,
        page: &mut Page,
        random: &mut Generator,
    ) -> u64 {
        let lock = self.lock(number);
        let _shared = (operation == Operation::Read).then(|| lock.read());
        let _exclusive = (operation != Operation::Read).then(|| lock.write());
        let found = self.ledger.get(number);
        // A write would stamp a wrong page afresh, and so hide it from the final check.
        if !self.verify(number, page, &self.seen) {
            return found.checksum;
        }
        let next = found.version.wrapping_add(1);
        let (version, checksum) = match operation {
            Operation::Read => return found.checksum,
            Operation::Write { lines } => {
                let changed = wrapping_lines(random.random_range(0..LINES), lines);
                let from = self.draw_dump_pages(1, random);
                changed.iter().for_each(|bytes| self.put_data(page, bytes.clone(), from, random));
                (next, self.store(number, next, page, changed))
            }
            Operation::Zero => {
                self.ram.zero(offset(number)..offset(number + 1));
                (next, 0)
            }
            Operation::Toggle { lines } => {
                let first = draw::hash([self.seed(), number, 2]) as usize % LINES;
                let (changed, version) = (wrapping_lines(first, lines), found.version ^ TOGGLED);
                changed
                    .iter()
                    .for_each(|bytes| page.invert(bytes.clone(), self.guest.data_words()));
                (version, self.store(number, version, page, changed))
            }
            Operation::Rewrite => {
                self.ram.write(offset(number), &page.bytes);
                (found.version, found.checksum)
            }
        };
        let written_ms = wrapping_ms(clock::now());
        self.ledger.set(number, Entry { version, checksum, written_ms });
        found.checksum
    }

    /// Reads every page through the guest's own mapping while it runs on. Returns how many.
    pub fn check(&self) -> u64 {
        let (checked, held) = (AtomicU64::new(0), Flaws::new(Event::HoldsWrongPage));
        self.in_parallel(|chunk, page| {
            let _locks: Vec<_> = chunk.clone().map(|number| self.lock(number).read()).collect();
            let bytes = offset(chunk.start) as u64..offset(chunk.end) as u64;
            let was_hole = chunk.clone().all(|number| self.ledger.get(number).is_zero())
                && self.is_hole(&bytes);
            let right = chunk.clone().filter(|&at| self.verify(at, page, &held));
            // Reading a hole allocates it, and a mostly empty guest may be larger than the machine.
            if right.count() == chunk.clone().count() && was_hole {
                let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
                rustix::fs::fallocate(&self.file, punch, bytes.start, bytes.end - bytes.start)
                    .expect("tmpfs can punch holes");
            }
            checked.fetch_add(chunk.end - chunk.start, Relaxed);
        });
        checked.into_inner()
    }

    /// The first of that many consecutive pages of the dump, unless they are to be random.
    fn draw_dump_pages(&self, pages: u64, random: &mut Generator) -> Option<u64> {
        self.dump.as_ref()?.draw_unless_noise(pages, self.guest.noise_share, random)
    }

    /// Fills whole lines of `page` with the same lines of the dump's page `from`, or at random.
    fn put_data(
        &self,
        page: &mut Page,
        bytes: Range<usize>,
        from: Option<u64>,
        random: &mut Generator,
    ) {
        match self.dump.as_ref().zip(from) {
            Some((dump, from)) => dump.read(from, bytes.start, &mut page.bytes[bytes]),
            None => page.scribble(bytes, self.guest.data_words(), random),
        }
    }

    fn is_hole(&self, bytes: &Range<u64>) -> bool {
        let data = rustix::fs::seek(&self.file, SeekFrom::Data(bytes.start));
        !data.is_ok_and(|data| data < bytes.end)
    }

    /// Copies a locked page out, and returns whether it is right.
    fn verify(&self, number: u64, page: &mut Page, flaws: &Flaws) -> bool {
        self.ram.read(offset(number), &mut page.bytes);
        let entry = self.ledger.get(number);
        let Err(flaw) = page.verify(Stamp::of(self.seed(), number), entry) else { return true };
        self.meters.count_failed_check();
        if flaws.count.fetch_add(1, Relaxed) < MAX_FLAWS_TOLD {
            let (version, zero) = (entry.version, if entry.is_zero() { ", zero" } else { "" });
            self.uplink
                .tell((flaws.event)(format!("page {number} {flaw}, not version {version}{zero}")));
        }
        false
    }

    /// Stamps `page`, which is a copy of that page, and stores only the stamp and what has changed.
    fn store(&self, number: u64, version: u32, page: &mut Page, changed: [Range<usize>; 2]) -> u64 {
        let stamp = Stamp::of(self.seed(), number);
        let checksum = page.stamp(stamp, version);
        for bytes in changed.into_iter().chain([stamp.bytes()]) {
            self.ram.write(offset(number) + bytes.start, &page.bytes[bytes]);
        }
        checksum
    }

    /// Shares out the huge pages among threads: one for each 64 MiB, as far as there are cores.
    fn in_parallel(&self, work: impl Fn(Range<u64>, &mut Page) + Sync) {
        let (pages, next) = (self.guest.pages(), AtomicU64::new(0));
        let take_chunks = || {
            let mut page = Page::zeroed();
            let starts = std::iter::repeat_with(|| next.fetch_add(CHUNK_PAGES, Relaxed));
            for start in starts.take_while(|&start| start < pages) {
                work(start..pages.min(start + CHUNK_PAGES), &mut page);
            }
        };
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        std::thread::scope(|scope| {
            for _ in 1..cores.min(self.guest.memory_mib as usize / 64) {
                scope.spawn(take_chunks);
            }
            take_chunks();
        });
    }

    fn lock(&self, number: u64) -> &RwLock<()> {
        &self.locks[(number % MAX_LOCKS) as usize]
    }

    fn seed(&self) -> u64 {
        self.guest.seed as u64
    }
}

/// A moment as the ledger keeps it.
pub fn wrapping_ms(moment: Seconds) -> u32 {
    (moment * 1e3) as u64 as u32
}

fn offset(page: u64) -> usize {
    page as usize * PAGE_BYTES
}

/// The bytes of consecutive lines: up to the page's end, and then from its start.
fn wrapping_lines(first: usize, lines: usize) -> [Range<usize>; 2] {
    let (start, end) = (first * LINE_BYTES, (first + lines) * LINE_BYTES);
    [start..end.min(PAGE_BYTES), 0..end.saturating_sub(PAGE_BYTES)]
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;
    use std::os::unix::net::UnixStream;

    use super::*;

    fn filled(guest: &Guest, dump: Option<Dump>) -> (Memory, UnixStream) {
        let directory = tempfile::tempdir().unwrap();
        let (file, (socket, lab)) = (tempfile::tempfile().unwrap(), UnixStream::pair().unwrap());
        file.set_len(guest.memory_mib << 20).unwrap();
        let ledger = Ledger::open(directory.path(), guest.pages()).unwrap();
        let equipment = (ledger, Meters::open(directory.path(), guest).unwrap());
        let memory =
            Memory::new(guest, file, equipment, dump, Uplink(socket.into()).into()).unwrap();
        memory.fill();
        (memory, lab)
    }

    /// Every word of its line `l` of page `p` is `p << 32 | l + 1`. Every third page of its file is zero.
    fn numbered_dump(pages: u64) -> Dump {
        let page =
            |page: u64| (0..512).flat_map(move |word| (page << 32 | (word / 8 + 1)).to_le_bytes());
        let padding = |page| vec![0; page as usize % 2 * PAGE_BYTES];
        let bytes: Vec<_> = (0..pages).flat_map(|it| page(it).chain(padding(it))).collect();
        let file = tempfile::NamedTempFile::new().unwrap();
        Dump::create(file.path(), &bytes[..]).unwrap();
        Dump::open(file.path()).unwrap()
    }

    /// The page of that dump that each line came from, the stamp left out.
    fn origins(memory: &Memory, number: u64) -> Vec<u64> {
        let (mut page, stamp) = (Page::zeroed(), Stamp::of(memory.seed(), number).bytes());
        memory.ram.read(offset(number), &mut page.bytes);
        let lines = page.bytes.as_chunks::<LINE_BYTES>().0.iter().enumerate();
        let origin = |(index, line): (usize, &[u8; LINE_BYTES])| {
            let word = u64::from_le_bytes(*line.first_chunk().unwrap());
            assert_eq!((word as u32 as usize, &line[..]), (index + 1, &line[..8].repeat(8)[..]));
            word >> 32
        };
        lines.filter(|(index, _)| !stamp.contains(&(index * LINE_BYTES))).map(origin).collect()
    }

    #[test]
    fn runs_start_as_consecutive_pages_of_a_dump_and_a_write_takes_lines_of_one_other() {
        let (memory, _lab) = filled(&Guest::idle(7), Some(numbered_dump(2000)));
        let run_start = |number| origins(&memory, number / RUN_PAGES * RUN_PAGES)[0];
        for number in 0..memory.guest.pages() {
            assert_eq!(
                origins(&memory, number),
                [run_start(number) + number % RUN_PAGES; LINES - 1]
            );
        }
        assert_ne!(run_start(0), run_start(RUN_PAGES));

        let (mut page, mut random) = (Page::zeroed(), draw::generator([1]));
        for number in 0..20 {
            let old = origins(&memory, number)[0];
            memory.operate(number, Operation::Write { lines: 40 }, &mut page, &mut random);
            let new: Vec<_> =
                origins(&memory, number).into_iter().filter(|&it| it != old).collect();
            assert!(new == [new[0]; 40] || new == [new[0]; 39], "{new:?}");
        }
        assert_eq!((memory.check(), memory.meters.failed_checks()), (memory.guest.pages(), 0));
        memory.ram.write(offset(600) + 100, &[0xff]);
        assert_eq!((memory.check(), memory.meters.failed_checks()), (memory.guest.pages(), 1));
    }

    #[test]
    fn two_toggles_restore_a_page_and_a_rewrite_keeps_it_and_a_missed_toggle_is_seen() {
        let (memory, _lab) = filled(&Guest::idle(1), None);
        let after = |operation| {
            let mut page = Page::zeroed();
            memory.operate(0, operation, &mut page, &mut draw::generator([1]));
            memory.file.read_exact_at(&mut page.bytes, 0).unwrap();
            page.bytes
        };
        let first = after(Operation::Read);
        for lines in [1, 16, 64] {
            let toggled = after(Operation::Toggle { lines });
            assert!(toggled != first && after(Operation::Rewrite) == toggled);
            assert!(after(Operation::Toggle { lines }) == first);
        }
        let toggled = after(Operation::Toggle { lines: 1 });
        after(Operation::Toggle { lines: 1 });
        assert_eq!(memory.meters.failed_checks(), 0);
        memory.file.write_all_at(&toggled, 0).unwrap();
        after(Operation::Read);
        assert_eq!(memory.meters.failed_checks(), 1);
    }
}
