//! A VMM that judges nothing. It follows its [script](super::script), and keeps a [diary](super::diary).

use std::convert::Infallible;
use std::fs::{self, File};
use std::os::fd::AsFd;
use std::os::unix::net::UnixDatagram;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;

use anyhow::Result;
use decant_memory::{Mapping, PAGE_BYTES, create_userfaultfd};
use decant_vmm::attach::{Launch, Machine, VCPU_THREAD, serve};
use parking_lot::{Condvar, Mutex};
use serde::{Deserialize, Serialize};

use super::diary::{Cover, Deed, Entry, Pen, Pulse};
use super::rest;
use super::script::{Progress, Script, THREADS};
use crate::clock::{self, Seconds};
use crate::sandbox::DIRECTORY;

/// How often it says that it exists.
pub const PULSE: Seconds = 1.0;

/// A VM's `settings`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Habits {
    /// Whether it begins by writing every page.
    pub fills: bool,
    /// A thread takes so many steps, and then sleeps for a beat.
    pub steps: u64,
    pub beat: Seconds,
    /// How often a thread writes down its progress. Each note covers all its reads since boot.
    pub note_every: Seconds,
    /// The longest that it lingers at a step of the handover, for a fault to land.
    pub dawdle: Seconds,
}

/// Where guests name their host as they reach a step of the handover.
pub fn cues() -> PathBuf {
    Path::new(DIRECTORY).join("cues")
}

struct Guest {
    host: String,
    home: PathBuf,
    habits: Habits,
    ram: Mapping,
    pen: Pen,
    state: Mutex<State>,
    running: Mutex<bool>,
    resumed: Condvar,
    /// Each is locked while its thread is at work.
    threads: [Mutex<Progress>; THREADS],
}

/// Its device state, but for its threads' progress.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct State {
    script: Script,
    turn: u64,
}

/// Runs until it is killed.
pub fn keep_diary(host: String, book: &Path) -> Result<Infallible> {
    let launch = Launch::from_env()?;
    let habits: Habits = serde_json::from_value(launch.settings.clone())?;
    let ram = Mapping::new(&File::options().read(true).write(true).open(&launch.ram)?)?;
    let pages = (ram.size() / PAGE_BYTES) as u64;
    let script = Script { seed: rand::random(), pages, fills: habits.fills };
    let guest = Arc::new(Guest {
        host: host.clone(),
        home: launch.socket.with_file_name(""),
        habits,
        ram,
        pen: Pen::open(book)?,
        state: State { script, turn: 0 }.into(),
        running: false.into(),
        resumed: Condvar::new(),
        threads: Default::default(),
    });
    guest.pen.write(Entry::Cover(Cover { vm: launch.name.clone(), host, clock: clock::name()? }));
    for index in 0..THREADS {
        let guest = guest.clone();
        thread::Builder::new().name(VCPU_THREAD.into()).spawn(move || guest.run(index))?;
    }
    let (pulsing, path) = (guest.clone(), launch.ram.display().to_string());
    thread::spawn(move || {
        loop {
            rest(PULSE);
            pulsing.pen.write(Entry::Pulse(feel(&path)));
        }
    });
    Ok(serve(&launch, guest.ram.address(), create_userfaultfd()?.as_fd(), &*guest)?)
}

impl Guest {
    fn run(&self, thread: usize) {
        let mut noted = 0.0;
        loop {
            self.resumed.wait_while(&mut self.running.lock(), |running| !*running);
            let (mut progress, script) = (self.threads[thread].lock(), self.state.lock().script);
            for _ in (0..self.habits.steps).take_while(|_| *self.running.lock()) {
                let (page, new) = script.step(thread, progress.steps);
                *progress = progress.after(self.visit(page, new));
                if clock::now() >= noted + self.habits.note_every {
                    self.note(Deed::Worked(thread, *progress));
                    noted = clock::now();
                }
            }
            drop(progress);
            rest(self.habits.beat);
        }
    }

    /// Returns the value that the page held, unless it was torn.
    fn visit(&self, page: u64, new: Option<u64>) -> Option<u64> {
        let (offset, mut bytes) = (page as usize * PAGE_BYTES, [0; PAGE_BYTES]);
        self.ram.read(offset, &mut bytes);
        let value = u64::from_le_bytes(*bytes.first_chunk().expect("a page has a first word"));
        new.inspect(|&new| self.ram.write(offset, &contents(new)));
        (bytes == contents(value)).then_some(value)
    }

    fn note(&self, deed: Deed) {
        self.pen.write(Entry::Deed(deed));
    }

    /// Invites a fault, and is slow enough for it to land.
    fn dawdle(&self) {
        let cue = UnixDatagram::unbound().and_then(|it| it.set_nonblocking(true).map(|()| it));
        _ = cue.and_then(|cue| cue.send_to(self.host.as_bytes(), cues()));
        rest(rand::random_range(0.0..=self.habits.dawdle));
    }
}

impl Machine for &Guest {
    fn pause(&mut self) {
        *self.running.lock() = false;
        self.threads.iter().for_each(|thread| drop(thread.lock()));
        self.note(Deed::Paused);
        self.dawdle();
    }

    fn save(&mut self) -> Result<Vec<u8>, String> {
        let progress = self.threads.each_ref().map(|thread| *thread.lock());
        serde_json::to_vec(&(*self.state.lock(), progress)).map_err(|error| error.to_string())
    }

    fn load(&mut self, state: &[u8]) -> Result<(), String> {
        let load = || -> Result<_> {
            let (state, progress): (_, [_; THREADS]) = serde_json::from_slice(state)?;
            *self.state.lock() = state;
            self.threads.iter().zip(progress).for_each(|(thread, it)| *thread.lock() = it);
            let mut entry: serde_json::Value =
                serde_json::from_slice(&fs::read(self.home.join("entry"))?)?;
            Ok(serde_json::from_value(entry["attempt"].take())?)
        };
        self.note(Deed::Loaded(load().map_err(|error| error.to_string())?));
        // The source may commit from now on, however soon this host loses power.
        self.pen.blot();
        self.dawdle();
        Ok(())
    }

    fn resume(&mut self) {
        self.dawdle();
        self.state.lock().turn += 1;
        let State { script, turn } = *self.state.lock();
        self.note(Deed::Resumed { script, turn });
        // No copy may run unrecorded, however soon its host loses power.
        self.pen.blot();
        *self.running.lock() = true;
        self.resumed.notify_all();
    }
}

fn feel(ram: &str) -> Pulse {
    let maps = fs::read_to_string("/proc/self/smaps").expect("a process may read its maps");
    let ram = maps.split_once(ram).expect("it maps its RAM").1;
    let field = |key| ram.lines().find_map(|line| line.strip_prefix(key)).unwrap_or("").trim();
    if field("VmFlags:").split(' ').any(|flag| ["uw", "um", "ui"].contains(&flag)) {
        Pulse::Watched
    } else if field("ShmemPmdMapped:") != field("Rss:") {
        Pulse::Small
    } else {
        Pulse::Free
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
