//! Reads from a disk that land in RAM where write tracking does not see them.

use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::Duration;
use std::{env, thread};

use decant_memory::{GuestView, PAGE_BYTES, Ram, Tracker};
use decant_vmm::{RamLayout, Vmm};
use serde_json::json;

use crate::fuse;
use crate::support::{Guest, Home, RAM_BYTES};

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
        let RamLayout::File { address } = at.ram else { panic!("its RAM is one file") };
        let view = GuestView::new(at.process, at.userfaultfd, address, &ram).unwrap();
        let tracker = Tracker::new(Arc::new(view), at.pid).unwrap();
        tracker.arm(ram.all()).unwrap();
        vmm.await_device_writes().unwrap();
        let mut bytes = vec![0; RAM_BYTES as usize];
        ram.read(ram.all(), &mut bytes).unwrap();
        Self { vmm, ram, tracker, bytes }
    }

    fn round(&mut self, awaits_devices: bool) {
        let written = self.tracker.take_dirty(self.ram.all()).unwrap();
        if awaits_devices {
            self.vmm.await_device_writes().unwrap();
        }
        for span in written {
            self.ram.read(span, &mut self.bytes[span.bytes()]).unwrap();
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
            self.ram.read(*span, &mut page).unwrap();
            page != self.bytes[span.bytes()]
        });
        let wrong = wrong.count();
        self.vmm.resume().unwrap();
        wrong
    }
}

fn assert_reads_escape_only_without_waiting(guest: &Guest, moves: usize) {
    let home = Home::new();
    let mut mirror = Mirror::new(guest.boot(&home, &[]), &home);
    for _ in 0..moves {
        assert_eq!(mirror.migrate(true), 0);
    }
    let escape =
        (1..=1000).find_map(|tries| Some((tries, mirror.migrate(false))).filter(|it| it.1 > 0));
    let (tries, pages) = escape.expect("no read escaped, so the above has proved nothing");
    println!("without waiting, try {tries} left {pages} pages wrong");
}

#[test]
fn direct_reads_escape_tracking_unless_they_are_waited_for() {
    assert_reads_escape_only_without_waiting(&Guest::reader(), 100);
}

#[test]
fn reads_by_linux_aio_escape_tracking_unless_they_are_drained() {
    let mut guest = Guest::reader();
    guest.settings["disks"][0]["aio"] = "native".into();
    assert_reads_escape_only_without_waiting(&guest, 100);
}

#[test]
fn writeback_reads_are_waited_for_since_fuse_may_make_them_direct() {
    let mut guest = Guest::new("read");
    let _mounted = fuse::mount(guest.storage());
    guest.settings["disks"] = json!([{ "path": guest.disk(), "cache": "writeback" }]);
    assert_reads_escape_only_without_waiting(&guest, 50);
}

/// A newer QEMU may read into guest RAM in other ways.
#[test]
fn the_other_tests_of_tracking_pass_under_the_qemu_of_backports() {
    let mut tests = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/with-debian"));
    tests.arg("trixie-backports").arg(env::current_exe().unwrap());
    tests.args(["tracking::", "--skip", thread::current().name().unwrap()]);
    let output = tests.stderr(Stdio::inherit()).output().unwrap();
    let report = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && !report.contains("ok. 0 passed"), "{report}");
}
