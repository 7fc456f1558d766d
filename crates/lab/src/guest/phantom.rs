//! The guest's [phantom pages](decant_memory::phantom), which follow its real ones.
//!
//! Only the copy that booted writes to them, so its versions are what every later copy should hold.

use std::fs::{self, File};
use std::os::fd::BorrowedFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use decant_memory::phantom::{Versions, Writer};
use decant_protocol::Span;
use decant_vmm::attach::Launch;
use parking_lot::Mutex;
use rand::RngExt;

use super::wire::Event;
use super::worker::Shared;
use crate::workload::Guest;
use crate::{clock, draw};

const INTERVAL: Duration = Duration::from_millis(2);

/// After a delay, the writer catches up on no more than this many seconds.
const MAX_LAG: f64 = 0.01;

/// Where the agents of the lab that works in `lab` find the versions.
pub fn directory(lab: &Path) -> PathBuf {
    lab.join("phantoms")
}

pub struct Phantom {
    own: Versions,
    booted: PathBuf,
    /// Held over each run of writes.
    writing: Mutex<()>,
}

impl Phantom {
    /// Call it before the guest attaches. `None` if it has no phantom pages.
    pub fn start(
        lab: &Path,
        launch: &Launch,
        guest: &Guest,
        shared: &Arc<Shared>,
        userfaultfd: BorrowedFd,
    ) -> Result<Option<Arc<Self>>> {
        let Some(settings) = guest.phantom else { return Ok(None) };
        let end = guest.pages() + guest.phantom_pages();
        let pages = Span::new(guest.pages().try_into()?, end.try_into()?);
        fs::create_dir_all(directory(lab))?;
        let path = Versions::path(&directory(lab), &File::open(&launch.ram)?)?;
        let own = Versions::create(&path, pages, (!launch.incoming).into())?;
        let booted = super::directory(lab, &launch.name).join("versions");
        let this = Arc::new(Self { own, booted, writing: Mutex::default() });
        if !launch.incoming {
            fs::hard_link(&path, &this.booted)?;
            let writer = Writer::new(Versions::open(&path)?, userfaultfd, shared.memory.address())?;
            let (this, shared, seed) = (this.clone(), shared.clone(), guest.seed as u64);
            thread::spawn(move || this.write(&writer, &shared, settings.rate, seed));
        }
        Ok(Some(this))
    }

    /// Writes `rate` pages a second, each equally likely, while the guest runs.
    fn write(&self, writer: &Writer, shared: &Shared, rate: f64, seed: u64) {
        let (mut random, mut last, mut due) = (draw::generator([seed, 3]), clock::now(), 0.0);
        loop {
            thread::sleep(INTERVAL);
            let now = clock::now();
            due += rate * (now - std::mem::replace(&mut last, now)).min(MAX_LAG);
            let _writing = self.writing.lock();
            if shared.running.load(SeqCst) {
                (0..due as u64)
                    .for_each(|_| writer.write(random.random_range(self.own.pages().pages())));
            }
            due = due.fract();
        }
    }

    /// Once the guest no longer runs, waits for its last write.
    pub fn await_writes(&self) {
        drop(self.writing.lock());
    }

    /// Checks every page's version, and that none arrived garbled. Returns how many there are.
    pub fn check(&self, shared: &Shared) -> u64 {
        let _writing = self.writing.lock();
        let right = Versions::open(&self.booted).expect("the copy that booted has linked them");
        let pages = self.own.pages();
        let stale = pages.pages().filter(|&page| self.own.get(page) != right.get(page)).count();
        let garbled = self.own.garbled();
        (0..stale as u64 + garbled).for_each(|_| shared.memory.meters.count_failed_check());
        if stale > 0 || garbled > 0 {
            shared.uplink.tell(Event::HoldsWrongPage(format!(
                "{stale} phantom pages are stale or missing, and {garbled} arrived garbled"
            )));
        }
        pages.len().into()
    }
}
