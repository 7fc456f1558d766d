//! A source and a destination, and the means to wait for them.

use std::io::Write;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Once};
use std::time::{Duration, Instant};

use decant_api::agent::{Attempt, Outgoing};
use decant_api::{Migration, MigrationId, Parameters, Phase, Postcopy};
use decant_engine::{Engine, LocalState, Move, Settings, ZeroPages};
use decant_protocol::Page;
use decant_vmm::Vmm;
use tempfile::TempDir;

use crate::guest::{Backing, Puppet};
use crate::wiretap::{self, Fate, Frame, Tap};

/// The guest starts with this in the first `FILLED` pages, and holes after them.
pub const INITIAL: u8 = 0xaa;
pub const FILLED: u32 = 3000;

/// The shortest grace that leaves precopy its whole timeout, which a busy machine can need.
pub const SHORT_POSTCOPY_TIMEOUT_MS: u64 = 10_000;

pub struct Pair {
    pub old: Arc<Puppet>,
    pub new: Arc<Puppet>,
    pub attempt: Attempt,
    pub source: Engine,
    pub destination: Engine,
    _home: TempDir,
}

/// Both ends of an attempt.
pub struct Moves {
    pub out: Move,
    pub into: Move,
}

impl Pair {
    pub fn new(postcopy: Postcopy) -> Self {
        Self::with_settings(postcopy, |_| {}, |_| {})
    }

    /// A pair whose guest has that many pages, all of them holes.
    pub fn with_pages(postcopy: Postcopy, pages: u32) -> Self {
        let mut pair = Self::new(postcopy);
        for guest in [&mut pair.old, &mut pair.new] {
            *guest = Puppet::with_pages(&guest.path.with_extension("sized"), pages);
        }
        pair.old.resume().unwrap();
        pair
    }

    /// A pair whose guests have these regions, all of them holes.
    pub fn with_regions(
        postcopy: Postcopy,
        source: &[(&str, Backing, u32)],
        destination: &[(&str, Backing, u32)],
    ) -> Self {
        let mut pair = Self::new(postcopy);
        for (guest, layout) in [(&mut pair.old, source), (&mut pair.new, destination)] {
            *guest = Puppet::with_regions(&guest.path.with_extension("regions"), layout);
        }
        pair.old.resume().unwrap();
        pair
    }

    pub fn with_destination(postcopy: Postcopy, zero_pages: ZeroPages) -> Self {
        Self::with_settings(postcopy, |_| {}, |settings| settings.zero_pages = zero_pages)
    }

    pub fn with_settings(
        postcopy: Postcopy,
        source: impl Fn(&mut Settings),
        destination: impl Fn(&mut Settings),
    ) -> Self {
        static ONCE: Once = Once::new();
        ONCE.call_once(|| {
            abort_if_an_engine_panics();
            abort_if_the_test_hangs();
        });
        let home = tempfile::tempdir_in("/dev/shm").unwrap();
        let engine = |name: &str, adjust: &dyn Fn(&mut Settings)| {
            let (listen, records) = (loopback(0), home.path().join(name));
            let on_change = Arc::new(|| {});
            let mut settings = Settings {
                listen,
                identity: None,
                bandwidth: None,
                zero_pages: ZeroPages::Markers,
                compression: true,
                cpus: Vec::new(),
                records,
                on_change,
            };
            adjust(&mut settings);
            Engine::start(settings).inspect(|engine| engine.open().unwrap()).unwrap()
        };
        let old = Puppet::new(&home.path().join("old"));
        old.resume().unwrap();
        (0..FILLED).for_each(|page| old.write(page, INITIAL));
        let vm = serde_json::json!({ "name": "vm", "memory_mib": 17, "vmm": "puppet" });
        let attempt = Attempt {
            id: MigrationId(1),
            ticket: "0123456789abcdef0123456789abcdef".into(),
            vm: serde_json::from_value(vm).unwrap(),
            epoch: 7,
            source: "a".into(),
            destination: "b".into(),
            // A busy machine's scans and round trips alone can take more than the default pause.
            parameters: Parameters {
                postcopy,
                streams: 4,
                max_downtime_ms: 5000,
                ..Parameters::default()
            },
            timed_by_controller: false,
        };
        Self {
            old,
            new: Puppet::new(&home.path().join("new")),
            attempt,
            source: engine("a", &source),
            destination: engine("b", &destination),
            _home: home,
        }
    }

    pub fn start(&self, tap: impl Fn(&mut Frame) -> Fate + Send + Sync + 'static) -> Moves {
        let into = self.receive();
        Moves { out: self.send(self.tapped(tap)), into }
    }

    /// The same, and `back` sees what the destination sends.
    pub fn start_with(&self, tap: impl Tap, back: impl Tap) -> Moves {
        let into = self.receive();
        Moves { out: self.send(wiretap::start(loopback(self.destination.port()), tap, back)), into }
    }

    /// The address that leads through `tap` to the destination.
    pub fn tapped(&self, tap: impl Fn(&mut Frame) -> Fate + Send + Sync + 'static) -> SocketAddr {
        wiretap::start(loopback(self.destination.port()), tap, wiretap::pass)
    }

    /// Makes this the next attempt at the same guest, with a new VMM on the destination.
    pub fn retry(&mut self) {
        self.attempt.id.0 += 1;
        self.attempt.epoch += 1;
        self.attempt.ticket = format!("{:032x}", self.attempt.id.0);
        self.new = Puppet::new(&self.new.path.with_file_name(format!("new{}", self.attempt.id.0)));
    }

    /// Makes this a move of another guest between the same hosts. Its pages are full of `byte`.
    pub fn next_guest(&mut self, byte: u8) {
        self.retry();
        self.attempt.vm.name = format!("vm{}", self.attempt.id.0);
        self.old = Puppet::new(&self.old.path.with_file_name(&self.attempt.vm.name));
        self.old.resume().unwrap();
        (0..FILLED).for_each(|page| self.old.write(page, byte));
    }

    /// A second engine on the source's records, as after a restart of its agent.
    pub fn restarted_source(&self) -> Engine {
        Self::engine_on(self.old.path.with_file_name("a"))
    }

    pub fn engine_on(records: PathBuf) -> Engine {
        let successor = Engine::start(Settings {
            listen: loopback(0),
            identity: None,
            bandwidth: None,
            zero_pages: ZeroPages::Markers,
            compression: true,
            cpus: Vec::new(),
            records,
            on_change: Arc::new(|| {}),
        });
        successor.unwrap()
    }

    pub fn receive(&self) -> Move {
        self.destination.receive(self.attempt.clone(), self.new.guest()).unwrap()
    }

    pub fn send(&self, address: SocketAddr) -> Move {
        let outgoing = Outgoing { attempt: self.attempt.clone(), address };
        self.source.send(outgoing, self.old.guest()).unwrap()
    }

    /// Waits for the move to complete, and gives the source's story and the destination's.
    pub fn moved(&self, moves: &Moves) -> (Migration, Migration) {
        until("the source is done", || moves.out.migration().phase.is_over());
        assert_eq!(moves.out.migration().failure, None);
        until("the guest is handed back", || moves.into.local_state() == LocalState::Running);
        until("the old copy is killed", || !self.old.is_alive());
        assert!(self.new.is_running());
        assert_eq!(moves.into.migration().phase, Phase::Completed);
        (moves.out.migration(), moves.into.migration())
    }

    /// Waits for the move to fail harmlessly, and gives the source's account of why.
    pub fn stayed(&self, moves: &Moves) -> decant_api::Failure {
        until("the guest is handed back", || moves.out.local_state() == LocalState::Running);
        assert!(self.old.is_running() && !self.new.has_run().unwrap());
        let failure = moves.out.migration().failure.unwrap();
        assert_eq!(failure.vm_outcome, decant_api::VmOutcome::Stayed);
        failure
    }

    /// Compares every page of the two copies.
    #[track_caller]
    pub fn assert_differs_in(&self, expected: &[Page]) {
        let differs = |&page: &Page| self.old.contents(page) != self.new.contents(page);
        assert_eq!((0..self.old.pages).filter(differs).collect::<Vec<_>>(), expected);
    }
}

/// As in an agent. Otherwise only the thread would end, and the test might pass without it.
fn abort_if_an_engine_panics() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        if panic.location().is_some_and(|at| !at.file().contains("tests/")) {
            _ = writeln!(std::io::stderr(), "an engine {panic}");
            std::process::abort();
        }
    }));
}

/// A test that reads a page which never comes would wait for ever.
fn abort_if_the_test_hangs() {
    std::thread::spawn(|| {
        std::thread::sleep(Duration::from_secs(300));
        _ = writeln!(std::io::stderr(), "the test has not ended after five minutes");
        std::process::abort();
    });
}

pub fn loopback(port: u16) -> SocketAddr {
    ([127, 0, 0, 1], port).into()
}

/// Waits for something that must happen. The limit only turns a hang into a failure.
pub fn until(what: &str, mut happened: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !happened() {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(1));
    }
}

/// For a test that must itself act within one of the engine's timeouts. `prepare` gives the moment at
/// which that timeout started, and is repeated if a busy machine has left the test under half a second.
/// It must assert nothing about the outcome, so that no failure is ever tried again.
pub fn in_time<T>(timeout: Duration, mut prepare: impl FnMut() -> (Instant, T)) -> T {
    let mut prepared = None;
    until("the test itself is on time", || {
        let (began, result) = prepare();
        prepared = (began.elapsed() + Duration::from_millis(500) < timeout).then_some(result);
        prepared.is_some()
    });
    prepared.unwrap()
}

/// Something that happens once, which threads can wait for.
#[derive(Clone, Default)]
pub struct Flag(Arc<AtomicBool>);

impl Flag {
    /// Says whether this call was the first.
    pub fn raise(&self) -> bool {
        !self.0.swap(true, SeqCst)
    }

    pub fn is_raised(&self) -> bool {
        self.0.load(SeqCst)
    }

    pub fn wait(&self, what: &str) {
        until(what, || self.is_raised());
    }
}
