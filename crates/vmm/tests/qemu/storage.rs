//! What a move does to a guest whose storage is slow, hangs, or minds being interrupted.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use decant_vmm::Vmm;
use fuser::BackgroundSession;
use serde_json::json;

use crate::fuse::{self, Storage};
use crate::support::{Guest, Home};

/// In the order in which they must be dropped.
struct Booted {
    vmm: Arc<dyn Vmm>,
    home: Home,
    storage: Storage,
    _mounted: BackgroundSession,
    _guest: Guest,
}

fn boot_on_fuse(work: &str, cache: &str) -> Booted {
    let (mut guest, home) = (Guest::new(work), Home::new());
    let (mounted, storage) = fuse::mount(guest.storage());
    guest.settings["disks"] = json!([{ "path": guest.disk(), "cache": cache }]);
    Booted { vmm: guest.boot(&home, &[]), home, storage, _mounted: mounted, _guest: guest }
}

#[test]
fn the_throttle_interrupts_no_write_and_no_flush() {
    let Booted { vmm, home, storage, .. } = &boot_on_fuse("write", "writeback");
    let _throttle = vmm.throttle(60).unwrap();
    let passes = home.passes();
    crate::support::wait_until("the guest has flushed its disk 20 times", || {
        assert_eq!(storage.interrupted.lock().len(), 0, "requests were interrupted");
        home.passes() > passes + 20
    });
    assert!(!home.console().contains("lab: FAIL"));
    vmm.await_device_writes().unwrap();
    vmm.pause().unwrap();
}

#[test]
fn a_flush_is_not_waited_for() {
    for cache in ["writeback", "none"] {
        let Booted { vmm, storage, .. } = &boot_on_fuse("write", cache);
        let _hang = storage.flushes.hang();
        vmm.await_device_writes().unwrap();
    }
}

#[test]
fn a_hung_read_is_waited_for_while_qemu_runs_on() {
    let Booted { vmm, storage, .. } = &boot_on_fuse("read", "none");
    let (hang, (done, waited)) = (storage.reads.hang(), mpsc::channel());
    let waiter = vmm.clone();
    std::thread::spawn(move || done.send(waiter.await_device_writes()));
    assert!(waited.recv_timeout(Duration::from_secs(1)).is_err(), "the read was not waited for");
    // QEMU's main loop, which serves the guest's devices too, has to answer this.
    vmm.resume().unwrap();
    assert!(waited.try_recv().is_err());
    drop(hang);
    waited.recv().unwrap().unwrap();
}
