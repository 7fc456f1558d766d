//! A guest that does only what a test tells it to.

use std::fs::File;
use std::os::fd::{AsFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use decant_engine::Guest;
use decant_memory::{Mapping, PAGE_BYTES, create_userfaultfd};
use decant_protocol::Page;
use decant_vmm::{Attachment, Error, Throttle, Vmm};
use parking_lot::Mutex;
use rustix::process::{PidfdFlags, getpid, pidfd_open};

/// Eight chunks and a bit.
pub const PAGES: u32 = 4200;

type Hook = Box<dyn Fn(&Puppet) -> Result<(), Error> + Send>;

pub struct Puppet {
    pub path: PathBuf,
    pub pages: u32,
    ram: Mapping,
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
    /// While this is set, it cannot resume.
    pub disk_locked: AtomicBool,
    /// What it does each time that pages have been protected, before they are read.
    pub on_protect: Mutex<Option<Hook>>,
}

impl Puppet {
    pub fn new(path: &Path) -> Arc<Self> {
        Self::with_pages(path, PAGES)
    }

    pub fn with_pages(path: &Path, pages: u32) -> Arc<Self> {
        let file = File::create_new(path).unwrap();
        file.set_len(u64::from(pages) * PAGE_BYTES as u64).unwrap();
        Arc::new(Self {
            path: path.into(),
            pages,
            ram: Mapping::new(&file).unwrap(),
            userfaultfd: create_userfaultfd().expect("these tests need root"),
            process: pidfd_open(getpid(), PidfdFlags::empty()).unwrap(),
            running: false.into(),
            has_run: false.into(),
            killed: false.into(),
            on_pause: None.into(),
            on_load: None.into(),
            on_resume: None.into(),
            disk_locked: false.into(),
            on_protect: None.into(),
        })
    }

    pub fn guest(self: &Arc<Self>) -> Guest {
        Guest { vmm: self.clone(), ram: self.path.clone() }
    }

    pub fn write(&self, page: Page, byte: u8) {
        self.ram.write(page as usize * PAGE_BYTES, &[byte; PAGE_BYTES]);
    }

    /// Fills a page with bytes that do not compress.
    pub fn write_noise(&self, page: Page) {
        let mut noise = [0; PAGE_BYTES];
        rand::fill(&mut noise);
        self.ram.write(page as usize * PAGE_BYTES, &noise);
    }

    /// Writes one byte of a page.
    pub fn poke(&self, page: Page, offset: usize, byte: u8) {
        self.ram.write(page as usize * PAGE_BYTES + offset, &[byte]);
    }

    /// Like any guest, it waits if the page is not there.
    pub fn contents(&self, page: Page) -> [u8; PAGE_BYTES] {
        let mut contents = [0; PAGE_BYTES];
        self.ram.read(page as usize * PAGE_BYTES, &mut contents);
        contents
    }

    /// The byte that a page is full of.
    pub fn read(&self, page: Page) -> u8 {
        let contents = self.contents(page);
        assert!(contents.iter().all(|&byte| byte == contents[0]), "page {page} is torn");
        contents[0]
    }

    pub fn is_running(&self) -> bool {
        self.running.load(SeqCst)
    }

    fn run(&self, hook: &Mutex<Option<Hook>>) -> Result<(), Error> {
        hook.lock().take().map_or(Ok(()), |hook| hook(self))
    }
}

impl Vmm for Puppet {
    fn attachment(&self) -> Attachment<'_> {
        Attachment {
            pid: getpid().as_raw_pid(),
            process: self.process.as_fd(),
            userfaultfd: self.userfaultfd.as_fd(),
            address: self.ram.address(),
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

    fn has_run(&self) -> Result<bool, Error> {
        Ok(self.has_run.load(SeqCst))
    }

    fn await_device_writes(&self) -> Result<(), Error> {
        self.on_protect.lock().as_ref().map_or(Ok(()), |hook| hook(self))
    }

    fn throttle(&self, _: u8) -> Result<Throttle, Error> {
        Err(Error::Failed { action: "be throttled", reason: "it is the test's own process".into() })
    }

    fn kill(&self) {
        self.killed.store(true, SeqCst);
        self.running.store(false, SeqCst);
    }

    fn is_alive(&self) -> bool {
        !self.killed.load(SeqCst)
    }
}
