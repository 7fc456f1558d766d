//! What a move does to a guest whose storage is slow, hangs, or minds being interrupted.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use decant_vmm::{Error, Vmm};
use fuser::BackgroundSession;
use serde_json::json;

use crate::fuse::{self, Hang, Storage};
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
    boot_with(work, json!({ "cache": cache }))
}

fn boot_with(work: &str, mut disk: serde_json::Value) -> Booted {
    let (mut guest, home) = (Guest::new(work), Home::new());
    let (mounted, storage) = fuse::mount(guest.storage());
    disk["path"] = json!(guest.disk());
    guest.settings["disks"] = json!([disk]);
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

#[test]
fn a_hung_flush_is_waited_for_before_the_pause_while_qemu_runs_on() {
    let Booted { vmm, storage, .. } = &boot_on_fuse("write", "none");
    assert_waits(vmm, storage.flushes.hang(), |vmm| vmm.check_before_pause());
}

#[test]
fn a_hung_request_to_linux_aio_is_waited_for_without_a_drain() {
    let Booted { vmm, storage, .. } = &boot_with("read", json!({ "aio": "native" }));
    assert_waits(vmm, storage.reads.hang(), |vmm| vmm.await_device_writes());
}

#[test]
#[should_panic(expected = "the pause waits for the storage")]
fn known_issue_h2_a_request_that_begins_to_hang_after_the_check_freezes_the_guest() {
    let Booted { vmm, storage, .. } = &boot_on_fuse("write", "none");
    vmm.check_before_pause().unwrap();
    let (_hang, (done, paused), source) = (storage.flushes.hang(), mpsc::channel(), vmm.clone());
    std::thread::spawn(move || done.send(source.pause()));
    assert!(paused.recv_timeout(Duration::from_secs(2)).is_ok(), "the pause waits for the storage");
}

fn assert_waits(vmm: &Arc<dyn Vmm>, hang: Hang, wait: fn(&dyn Vmm) -> Result<(), Error>) {
    let ((done, waited), waiter) = (mpsc::channel(), vmm.clone());
    std::thread::spawn(move || done.send(wait(&*waiter)));
    assert!(waited.recv_timeout(Duration::from_secs(1)).is_err(), "it was not waited for");
    // QEMU's main loop, which serves the guest's devices too, has to answer this.
    drop(vmm.throttle(1).unwrap());
    assert!(waited.try_recv().is_err());
    drop(hang);
    waited.recv().unwrap().unwrap();
}

/// A thread that waits for FUSE cannot be killed, and would keep the agent's locks and ports.
#[test]
fn only_a_child_process_touches_the_storage() {
    let (mut guest, home) = (Guest::new("read"), Home::new());
    let (mounted, storage) = fuse::mount(guest.storage());
    guest.settings["disks"] = json!([{ "path": guest.disk() }]);
    let vmm = guest.launch(&home, false, &[]).unwrap();
    let own = rustix::thread::gettid().as_raw_nonzero().get() as u32;
    let callers = storage.callers.lock().clone();
    assert!(!callers.is_empty() && !callers.contains(&own));
    drop((vmm, home, mounted));
}
