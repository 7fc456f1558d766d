//! The soak tests' VMM. It checks nothing: it follows a [script](super::script), and writes a
//! [trace](super::trace).

use std::convert::Infallible;
use std::fs::{self, File};
use std::os::fd::AsFd;
use std::os::unix::net::UnixDatagram;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;

use anyhow::Result;
use decant_api::{Parameters, VmSpec};
use decant_memory::{Mapping, PAGE_BYTES, create_userfaultfd};
use decant_vmm::attach::{Launch, Machine, VCPU_THREAD, serve};
use parking_lot::{Condvar, Mutex};
use serde::{Deserialize, Serialize};

use super::script::{Progress, Script, THREADS};
use super::trace::{Entry, Event, Header, RamState, TraceWriter};
use crate::clock::{self, Seconds, sleep};
use crate::sandbox::DIRECTORY;

/// How often a guest traces that its process exists.
pub const HEARTBEAT_INTERVAL: Seconds = 1.0;

/// A VM's `settings`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Settings {
    /// Whether the guest begins by writing every page.
    pub fills: bool,
    /// Whether most of its pages compress. Otherwise none does.
    #[serde(default)]
    pub compressible: bool,
    /// A thread takes this many steps, and then sleeps for `interval`.
    pub steps: u64,
    pub interval: Seconds,
    /// How often a thread traces its progress. Each entry's digest covers all its reads since boot.
    pub trace_every: Seconds,
    /// The longest random delay at each step of the handover, which gives faults time to hit it.
    pub handover_delay: Seconds,
}

/// A VM that runs this VMM.
pub fn spec(name: String, memory_mib: u64, settings: Settings, parameters: Parameters) -> VmSpec {
    let settings = serde_json::to_value(settings).expect("it is plain data");
    VmSpec {
        name,
        memory_mib,
        vmm: "trace".into(),
        anti_affinity_group: None,
        settings,
        parameters,
    }
}

pub fn parameters(postcopy_timeout: Seconds) -> Parameters {
    Parameters {
        postcopy_timeout_ms: Some((postcopy_timeout * 1e3) as u64),
        ..Parameters::default()
    }
}

/// The socket to which guests send their host's name at each step of a handover.
pub fn handover_socket() -> PathBuf {
    Path::new(DIRECTORY).join("handovers")
}

struct Guest {
    host: String,
    home: PathBuf,
    settings: Settings,
    ram: Mapping,
    trace: TraceWriter,
    state: Mutex<State>,
    running: Mutex<bool>,
    resumed: Condvar,
    /// Each is locked while its thread is at work.
    threads: [Mutex<Progress>; THREADS],
}

/// The device state, apart from the threads' progress.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct State {
    script: Script,
    turn: u64,
}

/// Runs until it is killed.
pub fn trace_guest(host: String, trace_file: &Path) -> Result<Infallible> {
    let launch = Launch::from_env()?;
    let settings: Settings = serde_json::from_value(launch.settings.clone())?;
    let ram = Mapping::new(&File::options().read(true).write(true).open(&launch.ram)?)?;
    let pages = (ram.size() / PAGE_BYTES) as u64;
    let script = Script { seed: rand::random(), pages, fills: settings.fills };
    let guest = Arc::new(Guest {
        host: host.clone(),
        home: launch.socket.with_file_name(""),
        settings,
        ram,
        trace: TraceWriter::open(trace_file)?,
        state: State { script, turn: 0 }.into(),
        running: false.into(),
        resumed: Condvar::new(),
        threads: Default::default(),
    });
    guest.trace.write(Entry::Header(Header {
        vm: launch.name.clone(),
        host,
        clock: clock::name()?,
    }));
    for index in 0..THREADS {
        let guest = guest.clone();
        thread::Builder::new().name(VCPU_THREAD.into()).spawn(move || guest.run(index))?;
    }
    let (reporter, path) = (guest.clone(), launch.ram.display().to_string());
    thread::spawn(move || {
        loop {
            sleep(HEARTBEAT_INTERVAL);
            reporter.trace.write(Entry::Heartbeat(ram_state(&path)));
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
            for _ in (0..self.settings.steps).take_while(|_| *self.running.lock()) {
                let (page, new) = script.step(thread, progress.steps);
                *progress = progress.after(self.visit(page, new));
                if clock::now() >= noted + self.settings.trace_every {
                    self.note(Event::Worked(thread, *progress));
                    noted = clock::now();
                }
            }
            drop(progress);
            sleep(self.settings.interval);
        }
    }

    /// Returns the value that the page held, unless it was torn.
    fn visit(&self, page: u64, new: Option<u64>) -> Option<u64> {
        let (offset, mut bytes) = (page as usize * PAGE_BYTES, [0; PAGE_BYTES]);
        self.ram.read(offset, &mut bytes);
        let value = u64::from_le_bytes(*bytes.first_chunk().expect("a page has a first word"));
        let contents = |value| contents(value, self.settings.compressible);
        new.inspect(|&new| self.ram.write(offset, &contents(new)));
        (bytes == contents(value)).then_some(value)
    }

    fn note(&self, event: Event) {
        self.trace.write(Entry::Event(event));
    }

    /// Tells the fault plan of the handover, and waits a little so that a fault can hit it.
    fn invite_fault(&self) {
        let socket = UnixDatagram::unbound().and_then(|it| it.set_nonblocking(true).map(|()| it));
        _ = socket.and_then(|socket| socket.send_to(self.host.as_bytes(), handover_socket()));
        sleep(rand::random_range(0.0..=self.settings.handover_delay));
    }
}

impl Machine for &Guest {
    fn pause(&mut self) {
        *self.running.lock() = false;
        self.threads.iter().for_each(|thread| drop(thread.lock()));
        self.note(Event::Paused);
        self.invite_fault();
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
        self.note(Event::Loaded(load().map_err(|error| error.to_string())?));
        // The source may commit from now on, however soon this host loses power.
        self.trace.sync();
        self.invite_fault();
        Ok(())
    }

    fn resume(&mut self) {
        self.invite_fault();
        self.state.lock().turn += 1;
        let State { script, turn } = *self.state.lock();
        self.note(Event::Resumed { script, turn });
        // No copy may run unrecorded, however soon its host loses power.
        self.trace.sync();
        *self.running.lock() = true;
        self.resumed.notify_all();
    }
}

fn ram_state(ram: &str) -> RamState {
    let maps = fs::read_to_string("/proc/self/smaps").expect("a process may read its maps");
    let ram = maps.split_once(ram).expect("it maps its RAM").1;
    let field = |key| ram.lines().find_map(|line| line.strip_prefix(key)).unwrap_or("").trim();
    if field("VmFlags:").split(' ').any(|flag| ["uw", "um", "ui"].contains(&flag)) {
        RamState::Registered
    } else if field("ShmemPmdMapped:") != field("Rss:") {
        RamState::SmallPages
    } else {
        RamState::Untracked
    }
}

/// A page that starts with `value`, and whose every word depends on it. Zero gives a page of zeros.
/// If it is `compressible`, each word comes up to 16 times in a row.
fn contents(value: u64, compressible: bool) -> [u8; PAGE_BYTES] {
    let repeats = if compressible { 1 << (value % 5) } else { 1 };
    let (mut bytes, mut word) = ([0; PAGE_BYTES], value);
    for run in bytes.as_chunks_mut().0.chunks_mut(repeats) {
        run.fill(word.to_le_bytes());
        word = word.wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29);
    }
    bytes
}
