use decant_api::Goals;

use super::*;

const PLENTY: u64 = 1 << 30;

fn spec(name: &str, memory_mib: u64) -> VmSpec {
    let (settings, goals) = (serde_json::Value::Null, Goals::default());
    VmSpec { name: name.into(), memory_mib, vmm: "any".into(), group: None, settings, goals }
}

fn attempt(id: u64, epoch: u64) -> Attempt {
    let (ticket, source, destination, goals) = Default::default();
    Attempt { id: MigrationId(id), ticket, vm: spec("vm", 60), epoch, source, destination, goals }
}

fn empty() -> Inventory {
    Inventory { capacity_mib: 100, entries: BTreeMap::new(), epochs: Epochs::default() }
}

/// A host with `vm`, at epoch 5.
fn holding(stage: Stage) -> Inventory {
    let entry = Entry { spec: spec("vm", 60), kind: Kind::Process, epoch: 5, attempt: None, stage };
    Inventory { entries: [("vm".into(), entry)].into(), ..empty() }
}

fn boot(host: &Inventory, spec: VmSpec, space_mib: u64) -> Result<Option<Entry>, Denial> {
    host.admit_boot(&spec, Kind::Process, space_mib, 1)
}

fn incoming(host: &Inventory, id: u64, epoch: u64) -> Result<Entry, Denial> {
    host.admit_incoming(&attempt(id, epoch), Kind::Process, PLENTY)
}

#[test]
fn every_copy_but_a_failed_one_takes_capacity() {
    for stage in [Stage::Booting, Stage::Incoming, Stage::Leaving, Stage::Held(String::new())] {
        let host = holding(stage);
        assert!(boot(&host, spec("new", 40), PLENTY).is_ok());
        let denial = Denial::NoCapacity { needed: 41, free: 40 };
        assert_eq!(boot(&host, spec("new", 41), PLENTY), Err(denial));
    }
    assert!(boot(&holding(Stage::Failed(String::new())), spec("new", 100), PLENTY).is_ok());
}

#[test]
fn the_tmpfs_must_hold_the_ram_and_its_bitmap() {
    assert!(boot(&empty(), spec("new", 9), 12).is_ok());
    assert_eq!(boot(&empty(), spec("new", 9), 11), Err(Denial::NoSpace { needed: 12, free: 11 }));
}

#[test]
fn nonsense_is_denied() {
    for name in ["", "../x", "a b", &"x".repeat(64)] {
        assert_eq!(boot(&empty(), spec(name, 1), PLENTY), Err(Denial::BadName(name.into())));
    }
    assert_eq!(boot(&empty(), spec("vm", 0), PLENTY), Err(Denial::NoMemory));
    assert!(matches!(boot(&empty(), spec("vm", u64::MAX), PLENTY), Err(Denial::NoCapacity { .. })));
}

#[test]
fn only_the_same_running_vm_makes_a_boot_a_repeat() {
    let taken = Err(Denial::Taken("vm".into()));
    assert_eq!(boot(&holding(Stage::Running), spec("vm", 60), 0), Ok(None));
    assert_eq!(boot(&holding(Stage::Running), spec("vm", 30), PLENTY), taken);
    assert_eq!(boot(&holding(Stage::Failed(String::new())), spec("vm", 60), PLENTY), taken);
}

#[test]
fn stale_and_replayed_attempts_are_denied_after_the_vm_has_left() {
    let mut host = empty();
    host.epochs.note(&attempt(1, 6));
    host.epochs.note(&attempt(2, 7));
    for (id, epoch) in [(1, 6), (2, 7), (3, 6)] {
        assert!(matches!(incoming(&host, id, epoch), Err(Denial::Stale { known: 7, .. })));
    }
    assert!(incoming(&host, 3, 7).is_ok(), "the source may never have heard of attempt 2");
    assert_eq!(boot(&host, spec("vm", 1), PLENTY).unwrap().unwrap().epoch, 7);
}

#[test]
fn the_vm_seen_longest_ago_is_forgotten_first() {
    let mut epochs = Epochs::default();
    for number in (0..=1024).rev() {
        epochs.note(&Attempt { vm: spec(&number.to_string(), 1), ..attempt(number, 3) });
    }
    assert_eq!([epochs.of("1024"), epochs.of("1023"), epochs.of("0")], [0, 3, 3]);
}

#[test]
fn an_incoming_vm_replaces_only_a_dead_copy() {
    assert!(incoming(&holding(Stage::Failed(String::new())), 1, 6).is_ok());
    assert!(incoming(&holding(Stage::Failed(String::new())), 1, 4).is_err());
    assert_eq!(incoming(&holding(Stage::Leaving), 1, 6), Err(Denial::Busy("vm".into())));
    for stage in [Stage::Running, Stage::Held(String::new())] {
        assert_eq!(incoming(&holding(stage), 1, 6), Err(Denial::Taken("vm".into())));
    }
}

#[test]
fn only_a_running_vm_leaves_and_only_with_a_higher_epoch() {
    let host = holding(Stage::Running);
    let entry = host.admit_outgoing(&attempt(1, 6)).unwrap();
    assert_eq!((entry.stage, entry.epoch), (Stage::Leaving, 6));
    assert!(matches!(host.admit_outgoing(&attempt(1, 5)), Err(Denial::Stale { .. })));
    let other = Attempt { vm: spec("vm", 61), ..attempt(1, 6) };
    assert_eq!(host.admit_outgoing(&other), Err(Denial::Different("vm".into())));
    for stage in [Stage::Leaving, Stage::Arriving, Stage::Held(String::new()), Stage::Resuming] {
        assert!(holding(stage).admit_outgoing(&attempt(1, 6)).is_err());
    }
}

#[test]
fn a_release_touches_only_the_held_copy_that_it_names() {
    let settle = |stage, epoch, resume| holding(stage).settle("vm", Release { epoch, resume }).ok();
    let held = || Stage::Held(String::new());
    assert_eq!(settle(held(), 5, true), Some(Settlement::Resume));
    assert_eq!(settle(held(), 5, false), Some(Settlement::Discard));
    assert_eq!(settle(held(), 4, false), None);
    assert_eq!(settle(Stage::Running, 5, true), Some(Settlement::DoneAlready));
    assert_eq!(settle(Stage::Leaving, 5, true), None);
    for stage in [Stage::Running, Stage::Resuming, Stage::Leaving] {
        assert_eq!(settle(stage, 5, false), None);
    }
}
