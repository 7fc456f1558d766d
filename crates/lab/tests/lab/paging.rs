//! Guests move on Debian's own kernel, while that kernel migrates, swaps and compacts their pages.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;
use std::{fs, thread};

use decant_api::controller::MigrateVm;
use decant_api::{Parameters, Phase, Postcopy};
use decant_lab::guest::wire::Event;
use decant_lab::progress::progress;
use decant_lab::testbed::{Testbed, kib};
use decant_lab::verdict::violations;
use decant_memory::{HUGE_PAGE_BYTES, Kernel};
use decant_nested::kernel::{self, Cgroup, Migrator};

use crate::support::{PATIENCE, attempt_within, fleet, options, sandboxed, two_hosts};

/// How hard the kernel is driven.
struct Pressure {
    /// Multiplies the guest, its rate of access, the link and each step of swapping.
    scale: u32,
    /// Whether the kernel rests for as long as it has worked, so that the hosts get a share of the
    /// machine however slow it is.
    rests: bool,
    /// This only turns a hang into a failure.
    seconds_a_move: f64,
}

const MODERATE: Pressure = Pressure { scale: 1, rests: true, seconds_a_move: PATIENCE };
const RELENTLESS: Pressure = Pressure { scale: 2, rests: false, seconds_a_move: 400.0 };

/// With full preemption, the kernel can be interrupted half way through a page's migration.
const KERNEL_ARGS: &str = "preempt=full";

type Counts = BTreeMap<String, u64>;

#[test]
fn huge_pages_survive_migration_swap_and_compaction() {
    with_huge_pages(&MODERATE);
}

#[test]
fn small_pages_survive_migration_swap_and_compaction() {
    with_small_pages(&MODERATE);
}

#[test]
#[ignore = "it takes seven minutes; `make paging` runs it"]
fn huge_pages_survive_paging_without_a_break() {
    with_huge_pages(&RELENTLESS);
}

#[test]
#[ignore = "it takes seven minutes; `make paging` runs it"]
fn small_pages_survive_paging_without_a_break() {
    with_small_pages(&RELENTLESS);
}

#[test]
#[ignore = "it takes minutes; `make paging` runs it"]
fn compared_chunks_survive_paging_without_a_break() {
    in_nested_machine(|| {
        let [counts] = move_to_and_fro(&RELENTLESS, [Postcopy::Auto]);
        assert!(counts["thp_file_alloc"] > 0 && counts["thp_migration_success"] > 0);
        println!("compared_bytes {}", counts["compared_bytes"]);
        assert_eq!(counts["compared_bytes"] > 0, Kernel::probe().unwrap().pagemap_scan);
    });
}

fn with_huge_pages(pressure: &Pressure) {
    in_nested_machine(|| {
        for counts in move_to_and_fro(pressure, [Postcopy::Never, Postcopy::Force]) {
            assert!(counts["thp_file_alloc"] > 0 && counts["thp_migration_success"] > 0);
        }
    });
}

fn with_small_pages(pressure: &Pressure) {
    in_nested_machine(|| {
        kernel::deny_huge_pages().unwrap();
        for counts in move_to_and_fro(pressure, [Postcopy::Never, Postcopy::Force]) {
            assert_eq!(counts["thp_file_alloc"], 0);
        }
    });
}

/// Half of the guest's pages are rewritten. The rest are only read, so that nothing would mend a
/// wrong one. A pass over them takes two seconds on the link, so that many are fetched.
fn fleet_file(scale: u32) -> String {
    let (memory_mib, rate) = (16 * scale, 400 * scale);
    let guest = format!(
        "guest = {{ memory_mib = {memory_mib}, zero_share = 0.2, group = [
            {{ threads = 2, rate = {rate}, write = 0.9, zero = 0.1, region = [0, 0.5] }},
            {{ threads = 2, rate = {rate} }},
        ] }}"
    );
    two_hosts(0.05 * f64::from(scale), &guest)
}

fn in_nested_machine(test: impl FnOnce()) {
    decant_nested::test(KERNEL_ARGS, || sandboxed(test));
}

/// Returns what the kernel did during the moves in each of the `modes`.
fn move_to_and_fro<const N: usize>(pressure: &Pressure, modes: [Postcopy; N]) -> [Counts; N] {
    progress("starting the hosts");
    let testbed = Testbed::start(fleet(&fleet_file(pressure.scale)), options()).unwrap();
    let hosts = Cgroup::create("hosts").unwrap();
    for host in &testbed.hosts {
        hosts.add(host.agent.pid().unwrap() as i32).unwrap();
    }
    progress("booting the guest");
    testbed.boot().unwrap();

    modes.map(|postcopy| {
        let mut counts = Counts::new();
        for host in ["b", "a"].repeat(2) {
            let parameters =
                Parameters { postcopy, streams: 2, max_downtime_ms: 8000, ..Parameters::default() };
            let order = MigrateVm { destination: Some(host.into()), parameters: Some(parameters) };
            let migrate = || attempt_within(pressure.seconds_a_move, &testbed, &order);
            let migration = while_paging(pressure, &hosts, &mut counts, migrate);
            *counts.entry("remote_faults".into()).or_default() += migration.stats.remote_faults;
            *counts.entry("compared_bytes".into()).or_default() += migration.stats.compared_bytes;
            // The pages come first, so that a timeout can be told from a wrong page.
            check_every_page(&testbed);
            assert_eq!(migration.phase, Phase::Completed, "{:?}", migration.failure);
            progress(format_args!("moved to {host} with postcopy {postcopy:?}"));
        }
        if postcopy != Postcopy::Auto {
            assert_eq!(counts["remote_faults"] > 0, postcopy == Postcopy::Force);
        }
        for counter in [
            "ram_pages_migrated",
            "ram_kib_swapped",
            "pgmigrate_success",
            "pswpout",
            "pswpin",
            "compact_isolated",
        ] {
            println!("postcopy {postcopy:?}: {counter} {}", counts[counter]);
            assert!(counts[counter] > 0, "{counter} stood still during the moves");
        }
        counts
    })
}

fn check_every_page(testbed: &Testbed) {
    testbed.check_pages();
    let history = testbed.log.read();
    assert_eq!(violations(&testbed.fleet, &history), []);
    let checked = Event::Checked { pages: testbed.fleet.vms[0].guest.pages() };
    assert!(history.running("vm").unwrap().told(&checked).is_some());
}

/// Runs `work` while the kernel moves the hosts' pages about, and adds what it did to `counts`.
/// `vmstat` counts the agents' own pages too, so guest RAM has two counts of its own.
fn while_paging<T: Send>(
    pressure: &Pressure,
    hosts: &Cgroup,
    counts: &mut Counts,
    work: impl FnOnce() -> T + Send,
) -> T {
    let (before, done) = (kernel::vmstat().unwrap(), AtomicBool::new(false));
    let (result, migrated, swapped) = thread::scope(|scope| {
        let migrated = scope.spawn(|| migrate_until(pressure, hosts, &done));
        let swapped = scope.spawn(|| swap_and_compact_until(pressure, hosts, &done));
        // On a thread, so that the other two are stopped even if it panics.
        let result = scope.spawn(work).join();
        done.store(true, Relaxed);
        (result.unwrap(), migrated.join().unwrap(), swapped.join().unwrap())
    });
    let after = kernel::vmstat().unwrap();
    let risen = after.iter().map(|(name, count)| (&**name, count.saturating_sub(before[name])));
    let of_ram = [("ram_pages_migrated", migrated), ("ram_kib_swapped", swapped)];
    for (name, count) in risen.chain(of_ram) {
        *counts.entry(name.into()).or_default() += count;
    }
    result
}

/// Migrates RAM through every mapping of it, the agents' too, since only they map staged pages.
fn migrate_until(pressure: &Pressure, hosts: &Cgroup, done: &AtomicBool) -> u64 {
    let (mut migrator, mut migrated) = (Migrator::start().unwrap(), 0);
    while !done.load(Relaxed) {
        for (pid, maps) in proc_files(hosts, "maps") {
            for line in maps.lines().filter(|line| line.ends_with(".ram")) {
                let mut bounds = line.split(['-', ' ']).map(|it| u64::from_str_radix(it, 16));
                let [start, end] = [(); 2].map(|()| bounds.next().unwrap().unwrap());
                let chunks = (start..end).step_by(HUGE_PAGE_BYTES);
                for address in chunks.take_while(|_| !done.load(Relaxed)) {
                    migrated += pressure.apply(|| migrator.migrate(pid, address).unwrap());
                }
            }
        }
    }
    migrated
}

fn swap_and_compact_until(pressure: &Pressure, hosts: &Cgroup, done: &AtomicBool) -> u64 {
    let mut swapped = 0;
    while !done.load(Relaxed) {
        swapped += pressure.apply(|| {
            let before = ram_kib_in_swap(hosts);
            hosts.swap_out(4 * u64::from(pressure.scale)).unwrap();
            ram_kib_in_swap(hosts).saturating_sub(before)
        });
        pressure.apply(|| kernel::compact().unwrap());
    }
    swapped
}

impl Pressure {
    fn apply<T>(&self, work: impl FnOnce() -> T) -> T {
        let started = Instant::now();
        let result = work();
        if self.rests {
            thread::sleep(started.elapsed());
        }
        result
    }
}

/// The most that any one mapping of RAM has there.
fn ram_kib_in_swap(hosts: &Cgroup) -> u64 {
    let in_swap = |(_, smaps): (_, String)| {
        smaps.split(".ram\n").skip(1).filter_map(|mapping| kib(mapping, "Swap")).max()
    };
    proc_files(hosts, "smaps").filter_map(in_swap).max().unwrap_or(0)
}

/// That file of each process that has not exited meanwhile.
fn proc_files(hosts: &Cgroup, name: &str) -> impl Iterator<Item = (i32, String)> {
    let read = move |pid| Some((pid, fs::read_to_string(format!("/proc/{pid}/{name}")).ok()?));
    hosts.pids().unwrap().into_iter().filter_map(read)
}
