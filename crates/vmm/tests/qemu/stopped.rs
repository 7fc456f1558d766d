//! Guests that QEMU has stopped by itself.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use decant_vmm::{Kind, Vmm};
use rustix::mount::{MountFlags, mount};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use crate::support::{Guest, Home, wait_until};

fn await_stop(vmm: &dyn Vmm, cause: &str) {
    wait_until(cause, || {
        vmm.poll_status();
        vmm.stop_reason().is_some_and(|reason| reason.contains(cause))
    });
}

#[test]
fn retrying_a_disk_error_never_resumes_a_copy_that_a_migration_has_paused() {
    let (mut guest, old, new) = (Guest::new("write"), Home::new(), Home::new());
    mount("full", guest.storage(), "tmpfs", MountFlags::empty(), c"size=1M").unwrap();
    let filler = guest.storage().join("filler");
    fs::write(&filler, vec![1; 1 << 20]).unwrap();
    File::create(guest.disk()).unwrap().set_len(1 << 20).unwrap();
    guest.settings["disks"] = json!([{ "path": guest.disk(), "cache": "writeback" }]);
    let source = guest.boot(&old, &[]);
    let destination = guest.launch(&new, true, &[]).unwrap();
    await_stop(&*source, "disk 0 is full");

    // The poll's retry has to fail first, for the guest to be saved in `io-error`.
    std::thread::sleep(Duration::from_millis(500));
    source.pause().unwrap();
    new.copy_ram_from(&old);
    destination.load(&source.save().unwrap()).unwrap();
    fs::remove_file(filler).unwrap();
    // As after a restart of the source's agent.
    drop(source);
    let source = Kind::Qemu.reattach(old.path(), &old.ram()).unwrap();
    for _ in 0..20 {
        source.poll_status();
        destination.poll_status();
        std::thread::sleep(Duration::from_millis(50));
    }
    assert_eq!(guest.disk().metadata().unwrap().blocks(), 0);
    assert_eq!((old.passes(), new.passes()), (0, 0));

    // The failed write travels with the guest, which never sees the error.
    destination.resume().unwrap();
    new.await_progress();
    assert!(!new.console().contains("lab: FAIL"));
    assert_eq!(destination.stop_reason(), None);
}

#[test]
fn a_frozen_qemu_is_reported_and_is_not_asked_to_pause() {
    let (guest, home) = (Guest::reader(), Home::new());
    let vmm = guest.boot(&home, &[]);
    let pid = Pid::from_raw(vmm.attachment().pid).unwrap();
    kill_process(pid, Signal::STOP).unwrap();
    await_stop(&*vmm, "stopped by a signal");
    let error = vmm.pause().unwrap_err().to_string();
    assert!(error.contains("stopped by a signal"), "{error}");
    kill_process(pid, Signal::CONT).unwrap();
    home.await_progress();
    vmm.poll_status();
    assert_eq!(vmm.stop_reason(), None);
}

#[test]
fn a_guest_that_has_powered_off_is_neither_saved_nor_resumed() {
    let (guest, home) = (Guest::new("halt"), Home::new());
    let vmm = guest.boot(&home, &["-no-shutdown"]);
    await_stop(&*vmm, "powered itself off");
    let error = vmm.pause().unwrap_err().to_string();
    assert!(error.contains("powered itself off"), "{error}");
    // As the engine does after a pause that failed. It would repeat a refusal for ever.
    vmm.resume().unwrap();
    vmm.poll_status();
    // The next agent knows at once.
    let vmm = Kind::Qemu.reattach(home.path(), &home.ram()).unwrap();
    assert!(vmm.stop_reason().unwrap().contains("powered itself off"));
}
