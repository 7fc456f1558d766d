//! A guest that does only what a test tells it to.

use std::fs::File;
use std::os::fd::{AsFd, AsRawFd, OwnedFd, RawFd};
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use decant_engine::Guest;
use decant_memory::{Mapping, PAGE_BYTES, WriteLog, create_userfaultfd};
use decant_protocol::{Page, Span};
use decant_vmm::{Attachment, Error, RamLayout, Region, Relay, Service, Throttle, Vmm};
use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, MemfdFlags, fallocate, memfd_create};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, getpid, pidfd_getfd, pidfd_open};

/// Eight chunks and a bit.
pub const PAGES: u32 = 4200;

type Hook = Box<dyn Fn(&Puppet) -> Result<(), Error> + Send>;

/// A puppet's process, userfaultfd, file and regions.
pub type Handle = (i32, RawFd, PathBuf, Vec<Region>);

/// What a region is made of.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Backing {
    Anonymous,
    Memfd,
    Hugetlb,
    PrivateHugetlb,
    /// A shared file in this directory.
    InDirectory(&'static Path),
}

pub struct Puppet {
    pub path: PathBuf,
    pub pages: u32,
    /// One for each region, or the file's.
    ram: Vec<(Mapping, Option<File>)>,
    pub regions: Vec<Region>,
    pid: i32,
    userfaultfd: OwnedFd,
    process: OwnedFd,
    running: AtomicBool,
    has_run: AtomicBool,
    killed: AtomicBool,
    /// Its last deed before it pauses.
    pub on_pause: Mutex<Option<Hook>>,
    /// What loading its device state does.
    pub on_load: Mutex<Option<Hook>>,
    /// What resuming does first.
    pub on_resume: Mutex<Option<Hook>>,
    /// What it says of its exit.
    pub why_ended: Mutex<Option<String>>,
    /// While this is set, it cannot resume.
    pub disk_locked: AtomicBool,
    /// Whether it can prove, once dead, that it never ran, as a libvirt domain can.
    pub keeps_proof: AtomicBool,
    /// Whether someone else has resumed it since its pause.
    pub was_resumed: AtomicBool,
    /// Whether someone has paused it to force its move through.
    pub is_suspended: AtomicBool,
    /// What it does each time that pages have been protected, before they are read.
    pub on_protect: Mutex<Option<Hook>>,
    /// Its VMM's own dirty log.
    pub log: Mutex<Option<Arc<dyn WriteLog>>>,
    /// The relay of its latest move away.
    pub relay: Mutex<Option<Arc<dyn Relay>>>,
}

impl Puppet {
    pub fn new(path: &Path) -> Arc<Self> {
        Self::with_pages(path, PAGES)
    }

    pub fn with_pages(path: &Path, pages: u32) -> Arc<Self> {
        let file = File::create_new(path).unwrap();
        file.set_len(u64::from(pages) * PAGE_BYTES as u64).unwrap();
        Self::with_ram(path, vec![(Mapping::new(&file).unwrap(), Some(file))], Vec::new())
    }

    /// A guest whose VMM has allocated its RAM, in regions of so many pages.
    pub fn with_regions(path: &Path, layout: &[(&str, Backing, u32)]) -> Arc<Self> {
        File::create_new(path).unwrap();
        let ram: Vec<_> = layout.iter().map(|&(_, backing, pages)| backing.map(pages)).collect();
        let regions = layout.iter().zip(&ram).map(|(&(name, ..), (mapping, _))| Region {
            name: name.into(),
            address: mapping.address(),
            bytes: mapping.size() as u64,
        });
        let regions = regions.collect();
        Self::with_ram(path, ram, regions)
    }

    /// How another process can find it.
    pub fn handle(&self) -> Handle {
        (self.pid, self.userfaultfd.as_raw_fd(), self.path.clone(), self.regions.clone())
    }

    /// Stands for a guest of another process. Only the engine can reach its memory.
    pub fn remote((pid, userfaultfd, path, regions): Handle) -> Arc<Self> {
        let process = pidfd_open(Pid::from_raw(pid).unwrap(), PidfdFlags::empty()).unwrap();
        let userfaultfd = pidfd_getfd(&process, userfaultfd, PidfdGetfdFlags::empty()).unwrap();
        let blank = Arc::into_inner(Self::with_ram(&path, Vec::new(), regions)).unwrap();
        Arc::new(Self { pid, process, userfaultfd, ..blank })
    }

    fn with_ram(path: &Path, ram: Vec<(Mapping, Option<File>)>, regions: Vec<Region>) -> Arc<Self> {
        Arc::new(Self {
            pid: getpid().as_raw_pid(),
            path: path.into(),
            pages: ram.iter().map(|(mapping, _)| (mapping.size() / PAGE_BYTES) as u32).sum(),
            ram,
            regions,
            userfaultfd: create_userfaultfd().expect("these tests need root"),
            process: pidfd_open(getpid(), PidfdFlags::empty()).unwrap(),
            running: false.into(),
            has_run: false.into(),
            killed: false.into(),
            on_pause: None.into(),
            on_load: None.into(),
            why_ended: None.into(),
            on_resume: None.into(),
            disk_locked: false.into(),
            keeps_proof: false.into(),
            was_resumed: false.into(),
            is_suspended: false.into(),
            on_protect: None.into(),
            log: None.into(),
            relay: None.into(),
        })
    }

    pub fn guest(self: &Arc<Self>) -> Guest {
        Guest { vmm: self.clone(), ram: self.path.clone() }
    }

    /// The region that holds `page`, and its offset there.
    fn locate(&self, page: Page) -> (&Mapping, Option<&File>, usize) {
        let mut offset = page as usize * PAGE_BYTES;
        for (mapping, file) in &self.ram {
            match offset.checked_sub(mapping.size()) {
                Some(rest) => offset = rest,
                None => return (mapping, file.as_ref(), offset),
            }
        }
        panic!("page {page} is outside the guest")
    }

    pub fn address_of(&self, page: Page) -> u64 {
        let (mapping, _, start) = self.locate(page);
        mapping.address() + start as u64
    }

    pub fn store(&self, page: Page, offset: usize, bytes: &[u8]) {
        let (mapping, _, start) = self.locate(page);
        mapping.write(start + offset, bytes);
    }

    pub fn write(&self, page: Page, byte: u8) {
        self.store(page, 0, &[byte; PAGE_BYTES]);
    }

    /// Frees pages of one region as QEMU's balloon does.
    pub fn discard(&self, span: Span) {
        let ((mapping, file, start), len) = (self.locate(span.start), span.bytes().len());
        let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        match file {
            Some(file) => fallocate(file, punch, start as u64, len as u64).unwrap(),
            None => mapping.discard(start..start + len).unwrap(),
        }
    }

    /// How many pages of its shared files have memory.
    pub fn allocated_pages(&self) -> u32 {
        let files = self.ram.iter().filter_map(|(_, file)| file.as_ref());
        files.map(|file| file.metadata().unwrap().blocks() as u32 / 8).sum()
    }

    /// Fills a page with bytes that do not compress.
    pub fn write_noise(&self, page: Page) {
        let mut noise = [0; PAGE_BYTES];
        rand::fill(&mut noise);
        self.store(page, 0, &noise);
    }

    /// Writes one byte of a page.
    pub fn poke(&self, page: Page, offset: usize, byte: u8) {
        self.store(page, offset, &[byte]);
    }

    /// Like any guest, it waits if the page is not there.
    pub fn contents(&self, page: Page) -> [u8; PAGE_BYTES] {
        let mut contents = [0; PAGE_BYTES];
        let (mapping, _, start) = self.locate(page);
        mapping.read(start, &mut contents);
        contents
    }

    /// The byte that a page is full of.
    pub fn read(&self, page: Page) -> u8 {
        let contents = self.contents(page);
        assert!(contents.iter().all(|&byte| byte == contents[0]), "page {page} is torn");
        contents[0]
    }

    /// Where a test listens, if the puppet is to have that service.
    pub fn socket_of(&self, service: Service) -> PathBuf {
        self.path.with_extension(format!("{service:?}"))
    }

    pub fn is_running(&self) -> bool {
        self.running.load(SeqCst)
    }

    fn run(&self, hook: &Mutex<Option<Hook>>) -> Result<(), Error> {
        hook.lock().take().map_or(Ok(()), |hook| hook(self))
    }
}

impl Backing {
    /// Also gives the file, if the mapping is shared.
    fn map(self, pages: u32) -> (Mapping, Option<File>) {
        let bytes = pages as usize * PAGE_BYTES;
        let flags = match self {
            Self::Anonymous => return (Mapping::anonymous(bytes).unwrap(), None),
            Self::InDirectory(directory) => {
                let file = tempfile::tempfile_in(directory).unwrap();
                file.set_len(bytes as u64).unwrap();
                return (Mapping::new(&file).unwrap(), Some(file));
            }
            Self::Memfd => MemfdFlags::empty(),
            Self::Hugetlb | Self::PrivateHugetlb => MemfdFlags::HUGETLB,
        };
        let file = File::from(memfd_create("ram", flags | MemfdFlags::CLOEXEC).unwrap());
        file.set_len(bytes as u64).unwrap();
        match self {
            Self::PrivateHugetlb => (Mapping::private(&file).unwrap(), None),
            _ => (Mapping::new(&file).unwrap(), Some(file)),
        }
    }
}

impl Vmm for Puppet {
    fn attachment(&self) -> Attachment<'_> {
        Attachment {
            pid: self.pid,
            process: self.process.as_fd(),
            userfaultfd: self.userfaultfd.as_fd(),
            ram: match &self.regions[..] {
                [] => RamLayout::File { address: self.ram[0].0.address() },
                regions => RamLayout::Regions(regions),
            },
        }
    }

    fn pause(&self) -> Result<(), Error> {
        self.run(&self.on_pause)?;
        self.running.store(false, SeqCst);
        Ok(())
    }

    fn save(&self) -> Result<Vec<u8>, Error> {
        Ok(b"registers".to_vec())
    }

    fn load(&self, state: &[u8]) -> Result<(), Error> {
        assert_eq!(state, b"registers");
        self.run(&self.on_load)
    }

    fn resume(&self) -> Result<(), Error> {
        if !self.is_alive() {
            return Err(Error::Exited);
        }
        if self.disk_locked.load(SeqCst) {
            return Err(Error::Failed { action: "resume", reason: "the disk is locked".into() });
        }
        self.run(&self.on_resume)?;
        self.has_run.store(true, SeqCst);
        self.running.store(true, SeqCst);
        Ok(())
    }

    fn use_relay(&self, relay: Arc<dyn Relay>) {
        *self.relay.lock() = Some(relay);
    }

    fn open_service(&self, service: Service) -> Result<UnixStream, Error> {
        UnixStream::connect(self.socket_of(service)).map_err(|it| Error::failed("be reached", it))
    }

    fn has_run(&self) -> Result<bool, Error> {
        Ok(self.has_run.load(SeqCst))
    }

    fn post_mortem(&self) -> decant_vmm::PostMortem {
        match self.keeps_proof.load(SeqCst) && !self.is_alive() && !self.has_run.load(SeqCst) {
            true => decant_vmm::PostMortem::NeverRan,
            false => decant_vmm::PostMortem::MayHaveRun,
        }
    }

    fn is_suspended(&self) -> bool {
        self.is_suspended.load(SeqCst)
    }

    fn has_run_since_pause(&self) -> bool {
        self.was_resumed.load(SeqCst)
    }

    fn await_device_writes(&self) -> Result<(), Error> {
        self.on_protect.lock().as_ref().map_or(Ok(()), |hook| hook(self))
    }

    fn write_log(&self) -> Option<Arc<dyn WriteLog>> {
        self.log.lock().clone()
    }

    fn throttle(&self, _: u8) -> Result<Throttle, Error> {
        Err(Error::Failed { action: "be throttled", reason: "it is the test's own process".into() })
    }

    fn kill(&self) {
        self.killed.store(true, SeqCst);
        self.running.store(false, SeqCst);
    }

    fn why_ended(&self) -> Option<String> {
        self.why_ended.lock().clone()
    }

    fn is_alive(&self) -> bool {
        !self.killed.load(SeqCst)
    }
}
