//! A real rollout over many small hosts, while the leader, a member of etcd and some agents are killed.

mod gauges;

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{fmt, thread};

use anyhow::Result;
use decant_api::{Parameters, Postcopy};
use rand::RngExt;
use serde::Serialize;

use crate::clock::{self, Seconds};
use crate::draw::{Generator, generator};
use crate::history::History;
use crate::operator::Drainer;
use crate::progress::progress;
use crate::testbed::{Options, Store, Testbed};
use crate::verdict::{self, Ending, Violation};
use crate::workload::{Fleet, Group, Guest, Host, Vm};
use crate::{faults, run};
use gauges::Gauges;
pub(crate) use gauges::quantile;

/// A host's VMs. With a tenth of it spare, the biggest fits nowhere until room is made or a host is patched.
const SIZES_MIB: [u64; 12] = [8, 4, 4, 4, 2, 2, 2, 2, 2, 2, 2, 2];
const CAPACITY_MIB: u64 = 40;
/// Thousands of guests must leave the machine to the agents. For that, they have no heartbeat either.
const OPERATIONS_A_SECOND: f64 = 4.0;
const PATCH: Seconds = 3.0;
const DEADLINE: Seconds = 600.0;

/// How a rollout went. Times are reported, but are no part of `ok`. `docs/nights.md` explains each key.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct Report {
    pub ok: bool,
    pub violations: Vec<Violation>,
    pub problems: Vec<String>,
    pub hosts: usize,
    pub vms: usize,
    pub rollout_s: Seconds,
    pub moves_per_vm: f64,
    pub failed_moves: usize,
    pub pages_checked: u64,
    pub killed: Vec<String>,
    pub takeover_s: Seconds,
    #[serde(flatten)]
    pub gauges: Gauges,
}

/// Patches `hosts` hosts of twelve guests each. Call it once, in a sandbox.
pub fn run(hosts: usize, seed: u64, options: Options) -> Result<Report> {
    let mut random = generator([seed]);
    progress(format_args!("starting {hosts} hosts and {} VMs", hosts * SIZES_MIB.len()));
    let options = Options { store: Store::Etcd, heartbeat_us: None, ..options };
    let testbed = &*Testbed::start(fleet(hosts, &mut random), options)?;
    testbed.boot()?;

    progress("starting the rollout");
    let mut drainer = Drainer::new(testbed)?;
    let (started, over) = (clock::now(), AtomicBool::new(false));
    let (ending, rollout_s, fired, gauges) = thread::scope(|scope| {
        let gauges = scope.spawn(|| Gauges::read(testbed, &over));
        let fired = scope.spawn(|| faults::rollout::run(testbed, random, &over));
        let ending = drainer.drive(|| Ok(false));
        let rollout_s = clock::now() - started;
        over.store(true, Relaxed);
        let panicked = "a thread of the lab panicked";
        (ending, rollout_s, fired.join().expect(panicked), gauges.join().expect(panicked))
    });
    let (ending, fired) = (ending?, fired?);

    progress("checking every page");
    let mut violations = run::settle(testbed, clock::now() + 60.0)?;
    testbed.check_pages();
    let mut problems = leftovers(testbed)?;
    let history = testbed.log.read().clone();
    violations.extend(verdict::violations(&testbed.fleet, &history));
    problems.extend(history.mishaps.iter().cloned());
    problems
        .extend((ending != Ending::Drained).then(|| format!("the rollout ended as {ending:?}")));
    problems.extend(fired.missed);
    let pages_checked = pages_checked(&history);
    if pages_checked != testbed.fleet.vms.iter().map(|vm| vm.guest.pages()).sum::<u64>() {
        problems.push("not every page was checked".into());
    }

    let attempts = || history.vms.values().flat_map(|vm| &vm.attempts);
    let vms = testbed.fleet.vms.len();
    Ok(Report {
        ok: violations.is_empty() && problems.is_empty(),
        violations,
        problems,
        hosts,
        vms,
        rollout_s,
        moves_per_vm: attempts().count() as f64 / vms as f64,
        failed_moves: attempts().filter(|attempt| attempt.completed.is_none()).count(),
        pages_checked,
        killed: fired.killed,
        takeover_s: fired.takeover.end - fired.takeover.start,
        gauges: gauges.sum_up(&testbed.control, fired.takeover),
    })
}

fn fleet(hosts: usize, random: &mut Generator) -> Fleet {
    let names: Vec<_> = (0..hosts).map(|index| format!("h{index}")).collect();
    let mut vms = Vec::new();
    for host in &names {
        for (index, memory_mib) in SIZES_MIB.into_iter().enumerate() {
            let rate = OPERATIONS_A_SECOND * random.random_range(0.2..1.8);
            let groups = vec![Group { write: 0.8, zero: 0.1, ..Group::at_rate(rate) }];
            let guest = Guest { seed: random.random(), groups, ..Guest::idle(memory_mib) };
            let postcopy = if random.random_bool(0.25) { Postcopy::Force } else { Postcopy::Auto };
            vms.push(Vm {
                max_brownout_ms: Parameters::default().max_brownout_ms,
                name: format!("{host}-{index}"),
                host: host.clone(),
                guest,
                postcopy,
                expect: None,
            });
        }
    }
    let host = |name: &String| Host { link_gbit: 0.2, ..Host::new(name, CAPACITY_MIB) };
    Fleet {
        hosts: names.iter().map(host).collect(),
        drain: names,
        patch_s: PATCH,
        streams: 2,
        warmup_s: 0.0,
        settle_s: 0.0,
        deadline_s: DEADLINE,
        postcopy_timeout_ms: 30_000,
        vms,
        faults: Vec::new(),
    }
}

/// Cordons and reservations that outlived the rollout.
fn leftovers(testbed: &Testbed) -> Result<Vec<String>> {
    let hosts = testbed.insist(async |api| api.hosts().await)?;
    let cordoned = hosts.iter().filter(|host| host.cordoned);
    let mut leftovers: Vec<_> =
        cordoned.map(|host| format!("{} is still cordoned", host.name)).collect();
    let counted: u64 = hosts.iter().map(|host| host.used_mib).sum();
    let real: u64 = testbed.fleet.vms.iter().map(|vm| vm.guest.memory_mib).sum();
    leftovers.extend((counted != real).then(|| format!("{counted} MiB count as used, not {real}")));
    Ok(leftovers)
}

fn pages_checked(history: &History) -> u64 {
    history.vms.values().filter_map(|vm| vm.running()?.pages_checked()).sum()
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { hosts, vms, rollout_s, moves_per_vm, failed_moves, takeover_s, .. } = self;
        writeln!(f, "rollout     {hosts} hosts and {vms} VMs in {rollout_s:.1} s")?;
        writeln!(f, "moves       {moves_per_vm:.3} a VM, of which {failed_moves} in all failed")?;
        writeln!(f, "killed      {}", self.killed.join(", "))?;
        writeln!(f, "takeover    {takeover_s:.1} s without a leader")?;
        write!(f, "{}", self.gauges)?;
        self.violations.iter().try_for_each(|violation| writeln!(f, "violation   {violation}"))?;
        self.problems.iter().try_for_each(|problem| writeln!(f, "problem     {problem}"))?;
        write!(f, "{}: {} pages checked", if self.ok { "ok" } else { "NOT OK" }, self.pages_checked)
    }
}
