//! QEMU's vCPU threads are stopped and continued, which must mean nothing to its guest's run state.

use std::time::Duration;

use crate::support::{Guest, Home};

#[test]
fn a_throttled_qemu_keeps_its_disk_working_and_its_paused_guest_paused() {
    let (guest, home) = (Guest::reader(), Home::new());
    let vmm = guest.boot(&home, &[]);
    let throttle = vmm.throttle(50).unwrap();
    home.await_progress();
    vmm.await_device_writes().unwrap();

    vmm.pause().unwrap();
    let ram = std::fs::read(home.ram()).unwrap();
    std::thread::sleep(Duration::from_millis(300));
    drop(throttle);
    std::thread::sleep(Duration::from_millis(300));
    assert!(std::fs::read(home.ram()).unwrap() == ram, "the paused guest has run");

    vmm.resume().unwrap();
    home.await_progress();
}

#[test]
fn a_throttled_guest_is_handed_over_like_any_other() {
    let (guest, old, new) = (Guest::reader(), Home::new(), Home::new());
    let (source, destination) = (guest.boot(&old, &[]), guest.launch(&new, true, &[]).unwrap());
    drop(source.throttle(90).unwrap());
    source.pause().unwrap();
    new.copy_ram_from(&old);
    destination.load(&source.save().unwrap()).unwrap();
    destination.resume().unwrap();
    new.await_progress();
    destination.poll_status();
    assert_eq!(destination.stop_reason(), None);
}
