//! A second opinion on the promises. It shares the testbed with the rest of the lab, but neither
//! its guest, its history nor its verdict.
//!
//! One fleet lives through the whole inquest. `operators` move, cancel, stop, boot and drain without
//! a break, the `nemesis` strikes, each `guest` keeps a `diary`, and the `judge` reads it all.
//! The same guest, operators and judge also work on machines that are [`apart`].

pub mod apart;
mod diary;
mod guest;
mod judge;
mod nemesis;
mod operators;
mod record;
mod report;
mod script;

use std::path::{Path, PathBuf};
use std::{fs, thread};

use anyhow::Result;
use decant_api::controller::Drain;
use decant_api::{Parameters, VmSpec};
use parking_lot::Mutex;
use rand::RngExt;
use rand::seq::IndexedRandom;

use self::diary::Diary;
use self::guest::Habits;
pub use self::guest::keep_diary;
use self::judge::Evidence;
use self::operators::Operators;
use self::record::Fact;
pub use self::report::Report;
use crate::clock::{self, Seconds};
use crate::draw::{Generator, generator};
use crate::history::Harm;
use crate::sandbox::DIRECTORY;
use crate::testbed::{Host, Options, Testbed};
use crate::workload::Fleet;

const VMS: u64 = 6;
const MEMORY_MIB: u64 = 12;
/// Every read is written down as it is made.
const HABITS: Habits =
    Habits { fills: false, steps: 4, beat: 0.002, note_every: 0.0, dawdle: 0.02 };
const GRACE: Seconds = 5.0;
/// For every guest to read all its pages.
const SWEEP: Seconds = 5.0;

const FLEET: &str = "drain = ['a']
host = [
    { name = 'a', capacity_mib = 64, link_gbit = 0.3 },
    { name = 'b', capacity_mib = 64, link_gbit = 0.3 },
    { name = 'c', capacity_mib = 64, link_gbit = 0.2 },
    { name = 'd', capacity_mib = 64, link_gbit = 0.5 },
]";

struct Inquest<'a> {
    testbed: &'a Testbed,
    operators: Operators<'a>,
    /// Held by the fault that has the controller.
    controller: Mutex<()>,
}

/// Where a testbed's guests keep their diaries.
pub fn book() -> PathBuf {
    Path::new(DIRECTORY).join("diaries")
}

/// Tries a fleet for so long. Call it once, in a sandbox. The record goes beside the logs.
pub fn run(seed: u64, length: Seconds, options: Options) -> Result<Report> {
    let testbed = &*Testbed::start(Fleet::parse(FLEET, Path::new("."))?, options)?;
    let operators = Operators::new(&testbed.api, &testbed.runtime);
    let inquest = &Inquest { testbed, operators, controller: Mutex::default() };
    let operators = &inquest.operators;
    thread::scope(|scope| {
        for index in 0..VMS {
            let parameters = Parameters { streams: 3, ..parameters(GRACE) };
            let spec = spec(format!("vm{index}"), MEMORY_MIB, HABITS, parameters);
            scope.spawn(move || operators.tend(&spec, 0.15, 1.0, generator([seed, index])));
        }
        scope.spawn(|| operators.watch(0.04));
        scope.spawn(|| {
            rest(length);
            operators.dismiss();
        });
        let patching = scope.spawn(|| inquest.patch(generator([seed, VMS])));
        inquest.strike(generator([seed])).and(patching.join().expect("the patching panicked"))
    })?;
    let at_rest = operators.await_rest(|_| false);
    let rested = clock::now();
    rest(SWEEP);

    let (diaries, facts) = (&Diary::read(&book())?, &operators.record.facts());
    let listed = at_rest.as_deref().unwrap_or_default();
    let evidence = Evidence { diaries, facts, listed, rested, grace: GRACE };
    let mut report = Report::new(seed, &evidence);
    report.breaches.extend(at_rest.as_ref().err().map(ToString::to_string));
    report.breaches.extend(testbed.log.read().mishaps.iter().cloned());
    fs::write(testbed.options.logs.join("_record.txt"), report::story(&evidence))?;
    Ok(report)
}

impl Inquest<'_> {
    fn any_host(&self, random: &mut Generator) -> &Host {
        self.testbed.hosts.choose(random).expect("there are hosts")
    }

    /// Drains one host after another, and takes the controller at its word.
    fn patch(&self, mut random: Generator) -> Result<()> {
        let operators = &self.operators;
        while operators.is_on() {
            rest(random.random_range(1.0..3.0));
            let (host, _cordon_kept) = (self.any_host(&mut random), operators.store.read());
            let name = &host.name;
            operators.call(format!("drain {name}"), async |api| api.drain(name).await);
            if let Some(since) = self.await_drained(host) {
                let off = host.power_off(Harm::SwitchedOff, None)?;
                rest(0.2);
                (off.heal)()?;
                operators.record.note(since, Fact::Drained(name.clone()));
            }
            while operators
                .call(format!("uncordon {name}"), async |api| api.uncordon(name).await)
                .is_none()
            {
                rest(0.1);
            }
        }
        Ok(())
    }

    fn await_drained(&self, host: &Host) -> Option<Seconds> {
        let deadline = clock::now() + 4.0;
        while clock::now() < deadline {
            let answer = self.operators.ask(async |api| api.host(&host.name).await);
            if answer.is_ok_and(|host| host.drain == Some(Drain::Drained)) {
                return Some(clock::now());
            }
            rest(0.005);
        }
        None
    }
}

/// A VM that keeps a diary.
fn spec(name: String, memory_mib: u64, habits: Habits, parameters: Parameters) -> VmSpec {
    let settings = serde_json::to_value(habits).expect("it is plain data");
    VmSpec {
        name,
        memory_mib,
        vmm: "diary".into(),
        anti_affinity_group: None,
        settings,
        parameters,
    }
}

fn parameters(grace: Seconds) -> Parameters {
    Parameters { postcopy_timeout_ms: Some((grace * 1e3) as u64), ..Parameters::default() }
}

fn rest(length: Seconds) {
    clock::sleep_until(clock::now() + length);
}
