//! A soak test on one machine: six VMs are moved, stopped and drained at random, under bursts of faults.

use std::path::{Path, PathBuf};
use std::{fs, thread};

use anyhow::Result;
use decant_api::Parameters;
use decant_api::controller::Drain;
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::checker::Evidence;
use super::guest::{Settings, handover_socket, parameters, spec};
use super::report::{self, Report};
use super::trace::Trace;
use crate::clock::{self, Seconds, sleep};
use crate::draw::{Generator, generator};
use crate::faults::Bursts;
use crate::history::Harm;
use crate::operator::Operator;
use crate::operator::record::Fact;
use crate::sandbox::DIRECTORY;
use crate::testbed::{Host, Options, Testbed};
use crate::workload::Fleet;

const VMS: u64 = 6;
const MEMORY_MIB: u64 = 12;
/// Every read is traced as it is made.
pub(super) const SETTINGS: Settings = Settings {
    fills: false,
    compressible: false,
    steps: 4,
    interval: 0.002,
    trace_every: 0.0,
    handover_delay: 0.02,
};
const POSTCOPY_TIMEOUT: Seconds = 5.0;
/// Enough time for every guest to read all its pages.
const SWEEP: Seconds = 5.0;

const FLEET: &str = "drain = ['a']
host = [
    { name = 'a', capacity_mib = 64, link_gbit = 0.3 },
    { name = 'b', capacity_mib = 64, link_gbit = 0.3 },
    { name = 'c', capacity_mib = 64, link_gbit = 0.2 },
    { name = 'd', capacity_mib = 64, link_gbit = 0.5 },
]";

/// The trace file that all the guests of a testbed share.
pub fn trace_file() -> PathBuf {
    Path::new(DIRECTORY).join("traces")
}

/// Runs the test for `length`. Call it once, in a sandbox. The timeline is written beside the logs.
pub fn run(seed: u64, length: Seconds, compressible: bool, options: Options) -> Result<Report> {
    let testbed = &*Testbed::start(Fleet::parse(FLEET, Path::new("."))?, options)?;
    let operator = &Operator::new(&testbed.api, &testbed.runtime);
    let bursts = Bursts {
        testbed,
        operator,
        postcopy_timeout: POSTCOPY_TIMEOUT,
        controller: Default::default(),
    };
    let settings = Settings { compressible, ..SETTINGS };
    thread::scope(|scope| {
        for index in 0..VMS {
            let parameters = Parameters { streams: 3, ..parameters(POSTCOPY_TIMEOUT) };
            let spec = spec(format!("vm{index}"), MEMORY_MIB, settings, parameters);
            scope.spawn(move || operator.churn(&spec, 0.15, 1.0, generator([seed, index])));
        }
        scope.spawn(|| operator.watch(0.04));
        scope.spawn(|| {
            sleep(length);
            operator.finish();
        });
        let patching = scope.spawn(|| patch(testbed, operator, generator([seed, VMS])));
        bursts
            .run(&handover_socket(), generator([seed]))
            .and(patching.join().expect("the patching panicked"))
    })?;
    let idle = operator.await_idle(|_| false);
    let idle_at = clock::now();
    sleep(SWEEP);

    let (traces, facts) = (&Trace::read(&trace_file())?, &operator.record.facts());
    let listed = idle.as_deref().unwrap_or_default();
    let evidence = Evidence { traces, facts, listed, idle_at, postcopy_timeout: POSTCOPY_TIMEOUT };
    let mut report = Report::new(seed, &evidence);
    report.compressed_moves = operator.compressed.lock().len();
    report.violations.extend(idle.as_ref().err().map(ToString::to_string));
    report.violations.extend(testbed.log.read().mishaps.iter().cloned());
    fs::write(testbed.options.logs.join("_timeline.txt"), report::timeline(&evidence))?;
    Ok(report)
}

/// Drains one host after another, and switches each off as soon as the controller calls it drained.
fn patch(testbed: &Testbed, operator: &Operator, mut random: Generator) -> Result<()> {
    while operator.is_running() {
        sleep(random.random_range(1.0..3.0));
        let (host, _cordon_kept) =
            (testbed.hosts.choose(&mut random).expect("there are hosts"), operator.store.read());
        let name = &host.name;
        operator.call(format!("drain {name}"), async |api| api.drain(name).await);
        if let Some(since) = await_drained(operator, host) {
            let off = host.power_off(Harm::SwitchedOff, None)?;
            sleep(0.2);
            (off.heal)()?;
            operator.record.note(since, Fact::Drained(name.clone()));
        }
        while operator
            .call(format!("uncordon {name}"), async |api| api.uncordon(name).await)
            .is_none()
        {
            sleep(0.1);
        }
    }
    Ok(())
}

fn await_drained(operator: &Operator, host: &Host) -> Option<Seconds> {
    let deadline = clock::now() + 4.0;
    while clock::now() < deadline {
        let answer = operator.ask(async |api| api.host(&host.name).await);
        if answer.is_ok_and(|host| host.drain == Some(Drain::Drained)) {
            return Some(clock::now());
        }
        sleep(0.005);
    }
    None
}
