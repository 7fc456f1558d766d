use std::path::Path;

use decant_api::Postcopy;

use super::*;
use crate::guest::Step;

/// A valid file, with a mark in each table for a test to add keys at.
const FILE: &str = "
drain = ['a']
#top
[[host]]
name = 'a'
capacity_mib = 64
[[host]]
capacity_mib = 64
name = 'b' #host
[[vm]]
name = 'one'
host = 'a'
#vm
[vm.guest]
memory_mib = 8
#guest
[[vm.guest.group]]
rate = 10 #group
#fault
";

fn parse(table: &str, keys: &str) -> Result<Fleet, Invalid> {
    let heading = if table == "fault" { "[[fault]]\n" } else { "\n" };
    let keys = format!("{heading}{}", keys.replace("; ", "\n"));
    Fleet::parse(&FILE.replace(&format!("#{table}"), &keys), Path::new("."))
}

#[test]
fn defaults_are_as_documented() {
    let fleet = parse("top", "").unwrap();
    let times = [fleet.patch_s, fleet.warmup_s, fleet.settle_s, fleet.deadline_s];
    assert_eq!((times, fleet.streams), ([0.0, 5.0, 2.0, 600.0], 16));
    let Host { link_gbit, delay_ms, mismatched, .. } = fleet.hosts[0];
    assert_eq!((link_gbit, delay_ms, mismatched), (25.0, 0.0, false));
    assert_eq!((fleet.vms[0].postcopy, fleet.vms[0].expect), (Postcopy::Auto, None));
    assert_eq!(parse("host", "jitter_ms = 0; loss = 0; cores = 0").unwrap(), fleet);
    let guest =
        "seed = 1; zero_share = 0; zero_touched = false; zero_run = 512; contents = 'random'";
    assert_eq!(fleet.vms[0].guest.data_words(), 8);
    assert_eq!(parse("guest", guest).unwrap(), fleet);
    let group = "region = [0, 1]; scatter = false; window = 0; move_every_s = 0; move_by = 1; \
                 pattern = 'uniform'; skew = 1; stride = 1; run = 1; threads = 1; write = 0; \
                 zero = 0; toggle = 0; rewrite = 0; write_bytes = 4096; \
                 since = 'boot'; start_s = 0; stop_s = 0";
    assert_eq!(parse("group", group).unwrap(), fleet);
}

#[test]
fn a_vm_can_be_many_and_replace_its_guests_size_and_seed() {
    let fleet = parse("vm", "count = 2; seed = -1; memory_mib = 3").unwrap();
    let vms: Vec<_> =
        fleet.vms.iter().map(|vm| (&*vm.name, vm.guest.seed, vm.guest.memory_mib)).collect();
    assert_eq!(vms, [("one-0", -1, 3), ("one-1", 0, 3)]);
}

#[test]
fn a_guest_file_is_found_beside_the_fleet_file_and_is_no_fleet_itself() {
    let directory = tempfile::tempdir().unwrap();
    let (guest, fleet) = (directory.path().join("guest.toml"), directory.path().join("fleet.toml"));
    std::fs::write(&guest, "memory_mib = 5").unwrap();
    std::fs::write(&fleet, format!("{}guest = 'guest.toml'", FILE.split_once("#vm").unwrap().0))
        .unwrap();
    assert_eq!(Fleet::read(&fleet).unwrap().vms[0].guest, Guest::idle(5));
    assert!(Fleet::read(&guest).unwrap_err().to_string().contains("not a fleet file"));
}

#[test]
fn a_dump_is_found_beside_the_file_that_names_it() {
    let directory = tempfile::tempdir().unwrap();
    let inner = directory.path().join("inner");
    std::fs::create_dir(&inner).unwrap();
    std::fs::write(inner.join("guest.toml"), "memory_mib = 5\ncontents = './redis'").unwrap();
    std::fs::write(inner.join("redis"), "").unwrap();
    for guest in ["'inner/guest.toml'", "{ memory_mib = 5, contents = 'inner/redis' }"] {
        let file = format!("{}guest = {guest}", FILE.split_once("#vm").unwrap().0);
        let fleet = Fleet::parse(&file, directory.path()).unwrap();
        assert_eq!(fleet.vms[0].guest.contents, Contents::File(inner.join("redis")));
    }
}

#[test]
fn the_corpus_is_what_has_a_recipe() {
    let recipes = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../guests/corpus/recipes");
    // That one makes no dump.
    let dumps = recipes.read_dir().unwrap().flatten().filter(|recipe| recipe.file_name() != "disk");
    assert_eq!(dumps.count(), CORPUS.len());
    assert!(CORPUS.iter().all(|name| recipes.join(name).is_file()));
}

#[test]
fn a_fault_names_its_event_and_target() {
    let keys = "kind = 'slow'; gbit = 1; when = 'pause'; vm = 'one'; stream = 15; for_s = 2";
    let fault = Fault {
        kind: Kind::Slow(1.0),
        target: Target::Connection(Connection::Stream(15)),
        direction: None,
        when: Trigger::Step(Step::Pause),
        vm: Some("one".into()),
        after_s: 0.0,
        for_s: Some(2.0),
    };
    assert_eq!(parse("fault", keys).unwrap().faults, [fault]);
}

#[test]
fn a_fault_can_spare_some_connections_and_one_direction() {
    let keys =
        "kind = 'cut'; when = 'copy'; vm = 'one'; except = ['urgent', 3]; direction = 'to-source'";
    let Fault { target, direction, .. } = parse("fault", keys).unwrap().faults.remove(0);
    let spared = vec![Connection::Channel(Channel::Urgent), Connection::Stream(3)];
    assert_eq!((target, direction), (Target::AllBut(spared), Some(Direction::ToSource)));
}

#[test]
fn every_mistake_is_named() {
    let mistakes = [
        ("top", "colour = 1", "colour"),
        ("top", "streams = 0", "streams"),
        ("top", "streams = 65", "streams"),
        ("top", "patch_s = -1", "patch_s"),
        ("top", "warmup_s = nan", "warmup_s"),
        ("top", "settle_s = inf", "settle_s"),
        ("top", "deadline_s = 0", "deadline_s"),
        ("host", "link_gbit = 0", "link_gbit"),
        ("host", "delay_ms = -1", "delay_ms"),
        ("host", "jitter_ms = -1", "jitter_ms"),
        ("host", "loss = 1.5", "loss"),
        ("host", "cores = -1", "cores"),
        ("host", "[[host]]; name = 'b'; capacity_mib = 1", "more than one host"),
        ("host", "[[host]]; name = 'source'; capacity_mib = 1", "reserved"),
        ("host", "[[host]]; name = 'c'", "capacity_mib"),
        ("host", "[[vm]]; name = 'x'; host = 'c'; guest.memory_mib = 1", "no host is named `c`"),
        ("host", "[[vm]]; name = 'one'; host = 'b'; guest.memory_mib = 1", "more than one VM"),
        ("host", "[[vm]]; name = 'x'; host = 'b'; guest = 'absent.toml'", "absent.toml"),
        ("host", "[[vm]]; name = '../x'; host = 'b'; guest.memory_mib = 1", "letters"),
        ("vm", "count = 0", "count"),
        ("vm", "count = 9", "no room"),
        ("vm", "memory_mib = 0", "memory_mib"),
        ("vm", "memory_mib = 1.5", "memory_mib"),
        ("vm", "postcopy = 'maybe'", "maybe"),
        ("vm", "expect = 'gone'", "gone"),
        ("guest", "colour = 1", "colour"),
        ("guest", "zero_share = 1.1", "zero_share"),
        ("guest", "zero_run = 0", "zero_run"),
        ("guest", "entropy = -0.1", "entropy"),
        ("guest", "entropy = 1; contents = 'redis'", "only for random"),
        ("guest", "contents = 'radis'", "pgshop, redis"),
        ("guest", "contents = ''", "no file"),
        ("guest", "[[vm.guest.group]]", "rate"),
        ("guest", "[[vm.guest.group]]; rate = -1", "rate"),
        ("group", "colour = 1", "colour"),
        ("group", "region = [0, 0.5, 1]", "region"),
        ("group", "region = [0, 2]", "region"),
        ("group", "region = [0.5, 0.5001]", "region"),
        ("group", "window = -1", "window"),
        ("group", "move_every_s = -1", "move_every_s"),
        ("group", "move_by = 0", "move_by"),
        ("group", "pattern = 'spiral'", "spiral"),
        ("group", "skew = 0", "skew"),
        ("group", "stride = 0", "stride"),
        ("group", "run = 0", "run"),
        ("group", "threads = 0", "threads"),
        ("group", "write = 0.7; zero = 0.4", "more than 1"),
        ("group", "write = 0.5; toggle = 0.3; rewrite = 0.3", "more than 1"),
        ("group", "toggle = -1", "toggle"),
        ("group", "rewrite = -1", "rewrite"),
        ("group", "write_bytes = 100", "write_bytes"),
        ("group", "write_bytes = 4160", "write_bytes"),
        ("group", "start_s = -1", "start_s"),
        ("group", "on_s = 1", "both"),
        ("group", "on_s = 0; off_s = 1", "on_s"),
        ("fault", "kind = 'flood'; host = 'a'", "flood"),
        ("fault", "kind = 'cut'", "exactly one"),
        ("fault", "kind = 'cut'; host = 'a'; stream = 0", "exactly one"),
        ("fault", "kind = 'cut'; host = 'c'", "no host is named `c`"),
        ("fault", "kind = 'cut'; host = 'source'", "name a host"),
        ("fault", "kind = 'cut'; host = 'a'; when = 'copy'", "`vm` is required"),
        ("fault", "kind = 'cut'; host = 'a'; vm = 'two'", "no VM is named `two`"),
        ("fault", "kind = 'cut'; host = 'a'; gbit = 1", "only for"),
        ("fault", "kind = 'cut'; stream = 16; when = 'copy'; vm = 'one'", "below 16"),
        ("fault", "kind = 'freeze'; stream = 0; when = 'copy'; vm = 'one'", "needs a `host`"),
        ("fault", "kind = 'no-connect'; channel = 'urgent'; when = 'copy'; vm = 'one'", "`host`"),
        ("fault", "kind = 'reset'; except = [0]; when = 'copy'; vm = 'one'", "only for"),
        ("fault", "kind = 'cut'; except = []; when = 'copy'; vm = 'one'", "must spare"),
        ("fault", "kind = 'cut'; except = [16]; when = 'copy'; vm = 'one'", "below 16"),
        ("fault", "kind = 'cut'; except = ['bulk']", "a stream's number"),
        ("fault", "kind = 'cut'; except = [0]; stream = 1", "exactly one"),
        ("fault", "kind = 'cut'; host = 'a'; direction = 'to-source'", "not for a `host`"),
        ("fault", "kind = 'cancel'; vm = 'one'; direction = 'to-source'", "only for"),
        ("fault", "kind = 'cut'; channel = 'bulk'; when = 'copy'; vm = 'one'", "bulk"),
        ("fault", "kind = 'cut'; channel = 'urgent'; stream = 0", "exactly one"),
        ("fault", "kind = 'cut'; channel = 'control'", "name a host"),
        ("fault", "kind = 'withhold'; host = 'a'; when = 'copy'; vm = 'one'", "not a `host`"),
        ("fault", "kind = 'withhold'; stream = 0; when = 'pause'; vm = 'one'", "needs `when"),
        ("fault", "kind = 'cancel'", "needs `vm`"),
        ("fault", "kind = 'cancel'; vm = 'one'; host = 'a'", "takes no `host`"),
        ("fault", "kind = 'slow'; host = 'a'", "needs `gbit`"),
        ("fault", "kind = 'reset'; host = 'a'; for_s = 1", "no `for_s`"),
        ("fault", "kind = 'agent-crash'; host = 'a'", "for_s"),
    ];
    for (table, keys, complaint) in mistakes {
        let error = parse(table, keys).expect_err(keys).to_string();
        assert!(error.contains(complaint), "`{keys}` gave `{error}`");
    }
}
