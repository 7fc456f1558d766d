//! A VMM that judges nothing, and writes down all that it does: every read and every write.

use std::convert::Infallible;
use std::fs::{self, File};
use std::io::Write;
use std::os::fd::AsFd;
use std::os::unix::net::UnixDatagram;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use decant_api::MigrationId;
use decant_memory::{Mapping, PAGE_BYTES, create_userfaultfd};
use decant_vmm::attach::{Launch, Machine, serve};
use parking_lot::{Condvar, Mutex, RwLock};
use rand::RngExt;
use serde::{Deserialize, Serialize};

use crate::clock::{self, Seconds};
use crate::sandbox::DIRECTORY;

/// The size of every guest.
pub const PAGES: u32 = 3072;
/// Each page belongs to one thread, so its reads and writes have one order.
const THREADS: u32 = 2;

/// One process.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Cover {
    pub vm: String,
    pub host: String,
    pub pid: u32,
    pub born: Seconds,
    pub ram: PathBuf,
}

/// Something that it did.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Deed {
    Loaded(MigrationId),
    Resumed,
    Paused,
    /// A page, the value that it held unless it was torn, and the value that it holds now.
    Used(u32, Option<u64>, u64),
}

/// All that one process wrote down.
#[derive(Debug)]
pub struct Diary {
    pub cover: Cover,
    pub deeds: Vec<(Seconds, Deed)>,
}

pub fn directory() -> PathBuf {
    Path::new(DIRECTORY).join("diaries")
}

/// Where guests name their host as they reach a step of the handover.
pub fn cues() -> PathBuf {
    Path::new(DIRECTORY).join("cues")
}

impl Diary {
    /// Every diary, oldest first.
    pub fn read_all() -> Result<Vec<Self>> {
        let mut diaries = Vec::new();
        for file in fs::read_dir(directory())? {
            let text = fs::read_to_string(file?.path())?;
            let mut lines = text.split_inclusive('\n').filter(|line| line.ends_with('\n'));
            if let Some(cover) = lines.next() {
                let deeds = lines.map(serde_json::from_str).collect::<Result<_, _>>()?;
                diaries.push(Self { cover: serde_json::from_str(cover)?, deeds });
            }
        }
        diaries.sort_by(|a, b| a.cover.born.total_cmp(&b.cover.born));
        Ok(diaries)
    }

    /// The attempt that brought it, unless it booted or never got its state.
    pub fn attempt(&self) -> Option<MigrationId> {
        match self.deeds.first()?.1 {
            Deed::Loaded(id) => Some(id),
            _ => None,
        }
    }

    /// Every moment at which it is known to have run.
    pub fn moments(&self) -> impl DoubleEndedIterator<Item = Seconds> {
        let ran = |(_, deed): &&(_, Deed)| matches!(deed, Deed::Resumed | Deed::Used(..));
        self.deeds.iter().filter(ran).map(|(at, _)| *at)
    }

    pub fn ran_after(&self, moment: Seconds) -> bool {
        self.moments().next_back().is_some_and(|last| last > moment)
    }
}

struct Guest {
    host: String,
    home: PathBuf,
    ram: Mapping,
    diary: File,
    running: Mutex<bool>,
    resumed: Condvar,
    /// Shared by the threads that are at work.
    work: RwLock<()>,
}

/// Runs until it is killed.
pub fn keep(host: String) -> Result<Infallible> {
    let (launch, pid) = (Launch::from_env()?, std::process::id());
    let guest = Arc::new(Guest {
        host: host.clone(),
        home: launch.socket.with_file_name(""),
        ram: Mapping::new(&File::options().read(true).write(true).open(&launch.ram)?)?,
        diary: File::options()
            .create_new(true)
            .append(true)
            .open(directory().join(pid.to_string()))?,
        running: false.into(),
        resumed: Condvar::new(),
        work: ().into(),
    });
    guest.write(&Cover {
        vm: launch.name.clone(),
        host,
        pid,
        born: clock::now(),
        ram: launch.ram.clone(),
    });
    for index in 0..THREADS {
        let guest = guest.clone();
        thread::spawn(move || guest.run(index));
    }
    Ok(serve(&launch, guest.ram.address(), create_userfaultfd()?.as_fd(), &*guest)?)
}

impl Guest {
    /// Reads its pages in turn, and between those, rewrites some: half of them in one hot stretch.
    fn run(&self, index: u32) {
        let mut random = rand::rng();
        let mut sweep = (index..PAGES).step_by(THREADS as usize).cycle();
        loop {
            let mut running = self.running.lock();
            self.resumed.wait_while(&mut running, |running| !*running);
            let working = self.work.read();
            drop(running);
            sweep.by_ref().take(3).for_each(|page| self.visit(page, None));
            let reach = if random.random() { PAGES } else { PAGES / 16 };
            let page = random.random_range(0..reach / THREADS) * THREADS + index;
            self.visit(page, Some(if random.random_bool(0.1) { 0 } else { random.random() }));
            drop(working);
            thread::sleep(Duration::from_millis(2));
        }
    }

    fn visit(&self, page: u32, new: Option<u64>) {
        let (offset, mut bytes) = (page as usize * PAGE_BYTES, [0; PAGE_BYTES]);
        self.ram.read(offset, &mut bytes);
        let value = u64::from_le_bytes(*bytes.first_chunk().expect("a page has a first word"));
        new.inspect(|&new| self.ram.write(offset, &contents(new)));
        self.note(Deed::Used(
            page,
            (bytes == contents(value)).then_some(value),
            new.unwrap_or(value),
        ));
    }

    fn note(&self, deed: Deed) {
        self.write(&(clock::now(), deed));
    }

    /// In one call, so that threads' lines do not mix.
    fn write(&self, line: &impl Serialize) {
        let line = serde_json::to_string(line).expect("it is plain data") + "\n";
        (&self.diary).write_all(line.as_bytes()).expect("the diary has room");
    }

    /// Invites a fault, and is slow enough for it to land.
    fn dawdle(&self) {
        let cue = UnixDatagram::unbound().and_then(|it| it.set_nonblocking(true).map(|()| it));
        _ = cue.and_then(|cue| cue.send_to(self.host.as_bytes(), cues()));
        thread::sleep(Duration::from_millis(rand::random_range(0..20)));
    }
}

impl Machine for &Guest {
    fn pause(&mut self) {
        *self.running.lock() = false;
        drop(self.work.write());
        self.note(Deed::Paused);
        self.dawdle();
    }

    fn save(&mut self) -> Result<Vec<u8>, String> {
        Ok(Vec::new())
    }

    fn load(&mut self, _: &[u8]) -> Result<(), String> {
        let attempt = || -> Result<_> {
            let mut entry: serde_json::Value =
                serde_json::from_slice(&fs::read(self.home.join("entry"))?)?;
            Ok(serde_json::from_value(entry["attempt"].take())?)
        };
        self.note(Deed::Loaded(attempt().map_err(|error| error.to_string())?));
        self.dawdle();
        Ok(())
    }

    fn resume(&mut self) {
        self.dawdle();
        self.note(Deed::Resumed);
        *self.running.lock() = true;
        self.resumed.notify_all();
    }
}

/// A page that starts with `value` and does not compress. Zero gives a page of zeros.
fn contents(value: u64) -> [u8; PAGE_BYTES] {
    let (mut bytes, mut word) = ([0; PAGE_BYTES], value);
    for place in bytes.as_chunks_mut().0 {
        *place = word.to_le_bytes();
        word = word.wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29);
    }
    bytes
}
