use decant_api::Parameters;

use super::*;

const PLENTY: u64 = 1 << 30;

fn spec(name: &str, memory_mib: u64) -> VmSpec {
    let (settings, parameters) = (serde_json::Value::Null, Parameters::default());
    VmSpec {
        name: name.into(),
        memory_mib,
        vmm: "any".into(),
        anti_affinity_group: None,
        settings,
        parameters,
    }
}

fn attempt(id: u64, epoch: u64) -> Attempt {
    let (ticket, source, destination, parameters) = Default::default();
    Attempt {
        id: MigrationId(id),
        ticket,
        vm: spec("vm", 60),
        epoch,
        source,
        destination,
        parameters,
        timed_by_controller: false,
    }
}

fn empty() -> Inventory {
    Inventory { capacity_mib: 100, entries: BTreeMap::new(), epochs: Epochs::default() }
}

/// A host with `vm`, at epoch 5.
fn holding(state: CopyState) -> Inventory {
    let entry = Entry { spec: spec("vm", 60), kind: Kind::Process, epoch: 5, attempt: None, state };
    Inventory { entries: [("vm".into(), entry)].into(), ..empty() }
}

fn boot(host: &Inventory, spec: VmSpec, space_mib: u64) -> Result<Option<Entry>, RequestError> {
    host.admit_boot(&spec, Kind::Process, space_mib, 1)
}

fn incoming(host: &Inventory, id: u64, epoch: u64) -> Result<Entry, RequestError> {
    host.admit_incoming(&attempt(id, epoch), Kind::Process, PLENTY)
}

#[test]
fn every_copy_but_a_failed_one_takes_capacity() {
    for state in [
        CopyState::Booting,
        CopyState::Incoming,
        CopyState::Leaving,
        CopyState::Held(String::new()),
    ] {
        let host = holding(state);
        assert!(boot(&host, spec("new", 40), PLENTY).is_ok());
        let error = RequestError::NoCapacity { needed: 41, free: 40 };
        assert_eq!(boot(&host, spec("new", 41), PLENTY), Err(error));
    }
    assert!(boot(&holding(CopyState::Failed(String::new())), spec("new", 100), PLENTY).is_ok());
}

#[test]
fn a_domain_books_its_own_huge_pages_and_none_of_its_unplugged_memory() {
    let pages = |node, mib| HugePages { page_kib: 2048, nodes: [node].into(), mib };
    let domain = |node| {
        let settings = decant_api::DomainSettings { uuid: "1".into(), engine: None, why: None };
        let layout =
            decant_api::memory::MemoryLayout { huge: vec![pages(node, 40)], unplugged_mib: 160 };
        settings.into_spec("vm", 200).with_memory_layout(&layout)
    };
    let mut host = empty();
    let entry =
        host.admit_incoming(&Attempt { vm: domain(0), ..attempt(1, 1) }, Kind::Libvirt, PLENTY);
    host.entries.insert("vm".into(), entry.unwrap());
    assert_eq!(host.free_mib(), 60);
    let pools = [pages(0, 60), pages(1, 60)];
    assert_eq!(host.check_huge_pages(&domain(1), &pools), Ok(()));
    let refusal = host.check_huge_pages(&domain(0), &pools).unwrap_err().to_string();
    assert_eq!(
        refusal,
        "this host has room for 20 MiB in huge pages of 2 MiB on NUMA node 0, not 40 MiB"
    );
}

#[test]
fn the_tmpfs_must_hold_the_ram_and_its_bitmap() {
    assert!(boot(&empty(), spec("new", 9), 12).is_ok());
    assert_eq!(
        boot(&empty(), spec("new", 9), 11),
        Err(RequestError::NoSpace { needed: 12, free: 11 })
    );
}

#[test]
fn nonsense_is_denied() {
    for name in ["", "../x", "a b", &"x".repeat(64)] {
        assert_eq!(boot(&empty(), spec(name, 1), PLENTY), Err(RequestError::BadName(name.into())));
    }
    assert_eq!(boot(&empty(), spec("vm", 0), PLENTY), Err(RequestError::NoMemory));
    assert!(matches!(
        boot(&empty(), spec("vm", u64::MAX), PLENTY),
        Err(RequestError::NoCapacity { .. })
    ));
}

#[test]
fn only_the_same_running_vm_makes_a_boot_a_repeat() {
    let taken = Err(RequestError::Taken("vm".into()));
    assert_eq!(boot(&holding(CopyState::Running), spec("vm", 60), 0), Ok(None));
    assert_eq!(boot(&holding(CopyState::Running), spec("vm", 30), PLENTY), taken);
    assert_eq!(boot(&holding(CopyState::Failed(String::new())), spec("vm", 60), PLENTY), taken);
}

#[test]
fn stale_and_replayed_attempts_are_denied_after_the_vm_has_left() {
    let mut host = empty();
    host.epochs.note(&attempt(1, 6));
    host.epochs.note(&attempt(2, 7));
    for (id, epoch) in [(1, 6), (2, 7), (3, 6)] {
        assert!(matches!(incoming(&host, id, epoch), Err(RequestError::Stale { known: 7, .. })));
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
    assert!(incoming(&holding(CopyState::Failed(String::new())), 1, 6).is_ok());
    assert!(incoming(&holding(CopyState::Failed(String::new())), 1, 4).is_err());
    assert_eq!(incoming(&holding(CopyState::Leaving), 1, 6), Err(RequestError::Busy("vm".into())));
    for state in [CopyState::Running, CopyState::Held(String::new())] {
        assert_eq!(incoming(&holding(state), 1, 6), Err(RequestError::Taken("vm".into())));
    }
}

#[test]
fn only_a_running_vm_leaves_and_only_with_a_higher_epoch() {
    let host = holding(CopyState::Running);
    let entry = host.admit_outgoing(&attempt(1, 6)).unwrap();
    assert_eq!((entry.state, entry.epoch), (CopyState::Leaving, 6));
    assert!(matches!(host.admit_outgoing(&attempt(1, 5)), Err(RequestError::Stale { .. })));
    let other = Attempt { vm: spec("vm", 61), ..attempt(1, 6) };
    assert_eq!(host.admit_outgoing(&other), Err(RequestError::Different("vm".into())));
    for state in [
        CopyState::Leaving,
        CopyState::Postcopy,
        CopyState::Held(String::new()),
        CopyState::Resuming,
    ] {
        assert!(holding(state).admit_outgoing(&attempt(1, 6)).is_err());
    }
}

#[test]
fn a_release_touches_only_the_held_copy_that_it_names() {
    let resolution_of = |state, epoch, resume| {
        holding(state).resolution_of("vm", Resolve { epoch, resume, is_elsewhere: false }).ok()
    };
    let held = || CopyState::Held(String::new());
    assert_eq!(resolution_of(held(), 5, true), Some(Resolution::Resume));
    assert_eq!(resolution_of(held(), 5, false), Some(Resolution::Discard));
    assert_eq!(resolution_of(held(), 4, false), None);
    assert_eq!(resolution_of(CopyState::Running, 5, true), Some(Resolution::DoneAlready));
    assert_eq!(resolution_of(CopyState::Leaving, 5, true), None);
    assert_eq!(resolution_of(CopyState::Resuming, 5, false), Some(Resolution::DiscardIfPaused));
    for state in [CopyState::Running, CopyState::Leaving] {
        assert_eq!(resolution_of(state, 5, false), None);
    }
}

#[test]
fn an_entry_of_the_first_release_loads_and_is_written_back_unchanged() {
    let held = (serde_json::json!({ "held": "why" }), CopyState::Held("why".into()));
    for (stage, state) in [held, ("arriving".into(), CopyState::Postcopy)] {
        let old = serde_json::json!({
            "spec": {
                "name": "web", "memory_mib": 128, "vmm": "lab", "group": "front", "settings": null,
                "goals": { "postcopy": "force", "max_pause_ms": 70, "grace_ms": 9000, "streams": 8 },
            },
            "kind": "process", "epoch": 7, "attempt": "961b9ada98194efe", "stage": stage,
        });
        let entry: Entry = serde_json::from_value(old.clone()).unwrap();
        assert_eq!(entry.state, state);
        assert_eq!(serde_json::to_value(entry).unwrap(), old);
    }
}

#[test]
fn a_vm_leaves_by_an_attempt_that_lacks_the_parameters_which_its_destination_does_not_know() {
    let mut host = holding(CopyState::Running);
    host.entries.get_mut("vm").unwrap().spec.parameters.max_brownout_ms = 7;
    let leaving = host.admit_outgoing(&attempt(1, 6)).unwrap();
    assert_eq!(leaving.spec.parameters.max_brownout_ms, 7);
}

#[test]
fn a_domain_that_has_just_become_a_clouds_leaves_for_the_proxy_and_for_no_controller() {
    let domain = |why: Option<&str>, mib| {
        let engine = why.is_none().then_some(decant_api::MigrationEngine::Decant);
        let why = why.map(DomainSettings::why_of_cloud);
        DomainSettings { uuid: "u".into(), engine, why }.into_spec("vm", mib)
    };
    let mut host = holding(CopyState::Running);
    host.entries.get_mut("vm").unwrap().spec = domain(Some("OpenStack"), 60);
    let refusal = |mib, timed_by_controller| {
        let attempt = Attempt { vm: domain(None, mib), timed_by_controller, ..attempt(1, 6) };
        host.admit_outgoing(&attempt).err()
    };
    assert_eq!(refusal(60, false), None);
    assert_eq!(refusal(60, true), Some(RequestError::Different("vm".into())));
    assert_eq!(refusal(30, false), Some(RequestError::Different("vm".into())));
}

#[test]
fn a_domain_that_only_seems_busy_since_its_order_may_leave() {
    let engine = Some(decant_api::MigrationEngine::Decant);
    let ordered = DomainSettings { uuid: "u".into(), engine, why: None };
    let why = Some(DomainSettings::why_for_now("a call does not return"));
    let mut host = holding(CopyState::Running);
    host.entries.get_mut("vm").unwrap().spec =
        DomainSettings { engine: None, why, ..ordered.clone() }.into_spec("vm", 60);
    let vm = ordered.into_spec("vm", 60);
    let admitted = host.admit_outgoing(&Attempt { vm, timed_by_controller: true, ..attempt(1, 6) });
    assert_eq!(admitted.map(|it| it.state), Ok(CopyState::Leaving));
}
