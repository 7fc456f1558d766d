//! The QEMU adapter, with a real QEMU running Linux. `scripts/install-qemu` installs it.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use decant_memory::{GuestView, PAGE_BYTES, Ram, Tracker};
use decant_vmm::{Error, Installation, Kind, Launcher, Plan, Process, Vmm, console};
use serde_json::{Value, json};
use tempfile::{NamedTempFile, TempDir};

const RAM_BYTES: u64 = 256 << 20;

/// A Linux guest that reads its disk over and over, with direct I/O.
struct Reader {
    settings: Value,
    disk: NamedTempFile,
}

impl Reader {
    fn new() -> Self {
        let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
        let sources = root.join("guests");
        let make = Command::new("flock").arg(&sources).args(["make", "-sC"]).arg(&sources).status();
        assert!(make.unwrap().success());
        let disk = NamedTempFile::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let words: Vec<_> = (1..=8_u64 << 20).flat_map(u64::to_le_bytes).collect();
        fs::write(&disk, words).unwrap();
        let settings = json!({
            "accel": "tcg",
            "kernel": root.join("target/guests/linux.kernel"),
            "initrd": root.join("target/guests/linux.initrd"),
            "cmdline": "console=ttyS0 quiet work=read",
            "disks": [{ "path": disk.path() }],
        });
        Self { settings, disk }
    }

    fn launch(&self, home: &Home, incoming: bool, args: &[&str]) -> Result<Arc<dyn Vmm>, Error> {
        let args = args.iter().map(|it| it.to_string()).collect();
        let host = Installation { args, directories: vec!["/".into()], ..Installation::default() };
        let (ram, directory, settings) = (&home.ram(), home.0.path(), &self.settings);
        Launcher::Qemu(host).launch(Plan { name: "vm", settings, ram, directory, incoming })
    }

    fn boot(&self, home: &Home, args: &[&str]) -> Arc<dyn Vmm> {
        let vmm = self.launch(home, false, args).unwrap();
        vmm.resume().unwrap();
        wait_until("the guest has booted", || home.console().contains("lab: ready"));
        vmm
    }

    /// Whether another QEMU would be kept from writing to the disk.
    fn is_locked(&self) -> bool {
        let error = self.launch(&Home::new(), false, &[]).err();
        let disk = self.disk.path().to_str().unwrap();
        error.inspect(|error| assert!(error.to_string().contains(disk), "{error}")).is_some()
    }
}

struct Home(TempDir);

impl Home {
    fn new() -> Self {
        let home = Self(tempfile::tempdir_in("/dev/shm").unwrap());
        File::create(home.ram()).unwrap().set_len(RAM_BYTES).unwrap();
        home
    }

    fn ram(&self) -> PathBuf {
        self.0.path().join("ram")
    }

    fn console(&self) -> String {
        String::from_utf8_lossy(&console::read(self.0.path(), 0).unwrap().bytes).into()
    }

    /// Stands in for the engine.
    fn copy_ram_from(&self, other: &Home) {
        let mut ram = File::options().write(true).open(self.ram()).unwrap();
        std::io::copy(&mut File::open(other.ram()).unwrap(), &mut ram).unwrap();
    }

    fn await_progress(&self) {
        let passes = || self.console().matches("lab: pass").count();
        let before = passes();
        wait_until("the guest has read its disk again", || passes() > before + 1);
    }
}

impl Drop for Home {
    fn drop(&mut self) {
        if let Some(process) = Process::find(self.0.path()).unwrap() {
            process.kill();
            process.reap();
        }
    }
}

fn wait_until(what: &str, condition: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(180);
    while !condition() {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn the_disks_lock_is_taken_back_after_an_abort_and_handed_over_with_the_guest() {
    let (guest, old, aborted, new) = (Reader::new(), Home::new(), Home::new(), Home::new());
    let source = guest.boot(&old, &[]);
    let hand_over = |to: &Home| {
        let destination = guest.launch(to, true, &[]).unwrap();
        assert!(guest.is_locked());
        source.pause().unwrap();
        let state = source.save().unwrap();
        to.copy_ram_from(&old);
        destination.load(&state).unwrap();
        assert!(!destination.has_run().unwrap());
        destination
    };

    // The abort needs no help from the destination.
    let stale = hand_over(&aborted);
    source.resume().unwrap();
    assert!(stale.resume().unwrap_err().to_string().contains("lock"));
    old.await_progress();

    hand_over(&new).resume().unwrap();
    assert!(source.resume().unwrap_err().to_string().contains("lock"));
    assert!(new.console().starts_with(&old.console()));
    new.await_progress();
}

#[test]
fn state_that_does_not_load_leaves_the_source_fit_to_run() {
    let (guest, old, new) = (Reader::new(), Home::new(), Home::new());
    let source = guest.boot(&old, &["-device virtio-rng-pci"]);
    let destination = guest.launch(&new, true, &[]).unwrap();
    source.pause().unwrap();
    let state = source.save().unwrap();
    new.copy_ram_from(&old);
    let error = destination.load(&state).unwrap_err().to_string();
    assert!(error.contains("virtio-rng"), "{error}");

    // As a restarted agent would.
    drop(source);
    Kind::Qemu.reattach(old.0.path(), &old.ram()).unwrap().resume().unwrap();
    old.await_progress();
    assert!(guest.is_locked());
}

/// Precopy in small: a copy of a guest's RAM that is kept up to date by write tracking alone.
struct Mirror {
    vmm: Arc<dyn Vmm>,
    ram: Ram,
    tracker: Tracker,
    bytes: Vec<u8>,
}

impl Mirror {
    fn new(vmm: Arc<dyn Vmm>, home: &Home) -> Self {
        let (ram, at) = (Ram::open(&home.ram()).unwrap(), vmm.attachment());
        let view = GuestView::new(at.process, at.userfaultfd, at.address, &ram).unwrap();
        let tracker = Tracker::new(Arc::new(view), at.pid).unwrap();
        tracker.arm(ram.all()).unwrap();
        vmm.await_device_writes().unwrap();
        let mut bytes = vec![0; RAM_BYTES as usize];
        ram.read(ram.all(), &mut bytes);
        Self { vmm, ram, tracker, bytes }
    }

    fn round(&mut self, awaits_devices: bool) {
        let written = self.tracker.take_written(self.ram.all()).unwrap();
        if awaits_devices {
            self.vmm.await_device_writes().unwrap();
        }
        for span in written {
            self.ram.read(span, &mut self.bytes[span.bytes()]);
        }
    }

    /// A few rounds, and a last one in a pause. Returns how many pages are then wrong.
    fn migrate(&mut self, awaits_devices: bool) -> usize {
        for _ in 0..10 {
            std::thread::sleep(Duration::from_millis(1));
            self.round(awaits_devices);
        }
        self.vmm.pause().unwrap();
        self.round(false);
        let mut page = [0; PAGE_BYTES];
        let wrong = self.ram.all().split(1).filter(|span| {
            self.ram.read(*span, &mut page);
            page != self.bytes[span.bytes()]
        });
        let wrong = wrong.count();
        self.vmm.resume().unwrap();
        wrong
    }
}

#[test]
fn direct_reads_escape_tracking_unless_they_are_waited_for() {
    let (guest, home) = (Reader::new(), Home::new());
    let mut mirror = Mirror::new(guest.boot(&home, &[]), &home);
    for _ in 0..100 {
        assert_eq!(mirror.migrate(true), 0);
    }
    let escape =
        (1..=1000).find_map(|tries| Some((tries, mirror.migrate(false))).filter(|it| it.1 > 0));
    let (tries, pages) = escape.expect("no read escaped, so the above has proved nothing");
    println!("without waiting, try {tries} left {pages} pages wrong");
}
