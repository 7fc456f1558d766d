//! Device state and the disks' locks, as they pass from one QEMU to another.

use decant_vmm::Kind;

use crate::support::{Guest, Home};

#[test]
fn the_disks_lock_is_taken_back_after_an_abort_and_handed_over_with_the_guest() {
    let (guest, old, aborted, new) = (Guest::reader(), Home::new(), Home::new(), Home::new());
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
    let (guest, old, new) = (Guest::reader(), Home::new(), Home::new());
    let source = guest.boot(&old, &["-device virtio-rng-pci"]);
    let destination = guest.launch(&new, true, &[]).unwrap();
    source.pause().unwrap();
    let state = source.save().unwrap();
    new.copy_ram_from(&old);
    let error = destination.load(&state).unwrap_err().to_string();
    assert!(error.contains("virtio-rng"), "{error}");

    // As a restarted agent would.
    drop(source);
    Kind::Qemu.reattach(old.path(), &old.ram()).unwrap().resume().unwrap();
    old.await_progress();
    assert!(guest.is_locked());
}
