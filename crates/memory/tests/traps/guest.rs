//! A guest inside the test's own process, on a huge-page tmpfs that only the test's thread sees.

use std::ffi::CString;
use std::fs::{self, File};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use decant_memory::{GuestView, HUGE_PAGE_BYTES, Mapping, PAGE_BYTES, Ram, Tracker};
use decant_protocol::{CHUNK_PAGES, Page, Span};
use nix::sched::{CloneFlags, unshare};
use rustix::mount::{self, MountFlags, MountPropagationFlags, UnmountFlags};
use rustix::process::{PidfdFlags, getpid, pidfd_open};
use tempfile::TempDir;

pub const CHUNKS: u32 = 4;
pub const ALL: Span = Span::new(0, CHUNKS * CHUNK_PAGES);

pub fn chunk(index: u32) -> Span {
    Span::around(index * CHUNK_PAGES, CHUNK_PAGES)
}

pub struct Tmpfs(TempDir);

impl Tmpfs {
    pub fn mount(options: &str) -> Self {
        let (place, options) = (tempfile::tempdir().unwrap(), CString::new(options).unwrap());
        unshare(CloneFlags::CLONE_NEWNS).expect("these tests need root");
        let private = MountPropagationFlags::PRIVATE | MountPropagationFlags::REC;
        mount::mount_change("/", private).unwrap();
        mount::mount("test", place.path(), "tmpfs", MountFlags::empty(), &*options).unwrap();
        Self(place)
    }

    pub fn path(&self) -> &Path {
        self.0.path()
    }
}

impl Drop for Tmpfs {
    fn drop(&mut self) {
        mount::unmount(self.path(), UnmountFlags::DETACH).unwrap();
    }
}

pub struct Guest {
    mapping: Arc<Mapping>,
    userfaultfd: OwnedFd,
    /// The agent's way in.
    pub ram: Ram,
    pub tmpfs: Tmpfs,
}

/// A thread that has faulted.
#[derive(Debug)]
pub struct Waiter(JoinHandle<u8>);

impl Guest {
    pub fn new() -> Self {
        Self::with_room_for(CHUNKS)
    }

    pub fn with_room_for(chunks: u32) -> Self {
        let tmpfs =
            Tmpfs::mount(&format!("huge=always,size={}", chunks as usize * HUGE_PAGE_BYTES));
        let file = File::create_new(ram_path(&tmpfs)).unwrap();
        file.set_len(ALL.bytes().len() as u64).unwrap();
        Self {
            mapping: Arc::new(Mapping::new(&file).unwrap()),
            userfaultfd: decant_memory::create_userfaultfd().unwrap(),
            ram: Ram::open(&ram_path(&tmpfs)).unwrap(),
            tmpfs,
        }
    }

    pub fn file(&self) -> File {
        File::options().read(true).write(true).open(ram_path(&self.tmpfs)).unwrap()
    }

    pub fn address(&self) -> u64 {
        self.mapping.address()
    }

    /// Attaches as a new agent would.
    pub fn view(&self) -> GuestView {
        self.view_as(&self.ram)
    }

    /// A view that ends after this many chunks.
    pub fn view_of_first(&self, chunks: u32) -> GuestView {
        let file = tempfile::NamedTempFile::new().unwrap();
        file.as_file().set_len(u64::from(chunks) * HUGE_PAGE_BYTES as u64).unwrap();
        self.view_as(&Ram::open(file.path()).unwrap())
    }

    fn view_as(&self, ram: &Ram) -> GuestView {
        let process = pidfd_open(getpid(), PidfdFlags::empty()).unwrap();
        let (userfaultfd, address) = (self.userfaultfd.as_fd(), self.mapping.address());
        GuestView::new(process.as_fd(), userfaultfd, address, ram).unwrap()
    }

    pub fn hidden(&self) -> GuestView {
        let view = self.view();
        view.hide_all(&self.ram).unwrap();
        view
    }

    pub fn unarmed(&self) -> Tracker {
        Tracker::new(Arc::new(self.view()), getpid().as_raw_pid()).unwrap()
    }

    pub fn tracked(&self) -> Tracker {
        let tracker = self.unarmed();
        tracker.arm(ALL).unwrap();
        tracker
    }

    /// Stages pages as the agent does.
    pub fn stage(&self, span: Span, byte: u8) {
        self.ram.allocate(span).unwrap();
        self.ram.write(span, &vec![byte; span.bytes().len()]).unwrap();
    }

    pub fn write(&self, page: Page, byte: u8) {
        self.mapping.write(page as usize * PAGE_BYTES, &[byte]);
    }

    /// Drops the guest's page table entries, and leaves the pages in the file.
    pub fn unmap(&self, span: Span) {
        self.mapping.discard(span.bytes()).unwrap();
    }

    /// Whether a thread can write all of `span`, slowly. The limit only turns a hang into a failure.
    pub fn writes_end(&self, span: Span) -> bool {
        let (mapping, (done, ended)) = (self.mapping.clone(), std::sync::mpsc::channel());
        thread::spawn(move || {
            for page in span.split(1) {
                mapping.write(page.bytes().start, &[1]);
                thread::sleep(Duration::from_micros(100));
            }
            done.send(())
        });
        ended.recv_timeout(Duration::from_secs(60)).is_ok()
    }

    /// Reads a page on a thread of its own, which either gets a byte or faults.
    pub fn read(&self, view: &GuestView, page: Page) -> Result<u8, Waiter> {
        let mapping = self.mapping.clone();
        let reader = Waiter(thread::spawn(move || {
            let mut byte = [0];
            mapping.read(page as usize * PAGE_BYTES, &mut byte);
            byte[0]
        }));
        reader.outcome(view, page)
    }

    pub fn allocated_chunks(&self) -> u32 {
        (fs::metadata(ram_path(&self.tmpfs)).unwrap().blocks() * 512 / HUGE_PAGE_BYTES as u64)
            as u32
    }

    /// How many chunks the guest reaches through a huge mapping.
    pub fn huge_chunks(&self) -> u32 {
        self.chunks_in_smaps("ShmemPmdMapped:")
    }

    pub fn swapped_chunks(&self) -> u32 {
        self.chunks_in_smaps("Swap:")
    }

    fn chunks_in_smaps(&self, field: &str) -> u32 {
        let maps = fs::read_to_string("/proc/self/smaps").unwrap();
        let start = format!("{:x}-", self.mapping.address());
        let mut ours = maps.lines().skip_while(|line| !line.starts_with(&start));
        let size = ours.find_map(|line| line.strip_prefix(field)).unwrap();
        let kib: usize = size.trim_end_matches("kB").trim().parse().unwrap();
        (kib * 1024 / HUGE_PAGE_BYTES) as u32
    }
}

impl Waiter {
    /// What it read, unless it faults on `page` first. The limit only turns a hang into a failure.
    pub fn outcome(self, view: &GuestView, page: Page) -> Result<u8, Self> {
        let deadline = Instant::now() + Duration::from_secs(60);
        while !self.0.is_finished() {
            assert!(Instant::now() < deadline, "the thread neither faults nor goes on");
            if view.faults(Duration::from_millis(1)).unwrap().contains(&page) {
                return Err(self);
            }
        }
        Ok(self.0.join().unwrap())
    }
}

fn ram_path(tmpfs: &Tmpfs) -> PathBuf {
    tmpfs.path().join("ram")
}
