//! One Linux VM on a stock QEMU. It writes no trace: it checks its own memory, and the checker
//! reads its console.

use std::ops::Range;
use std::path::Path;

use decant_api::{Parameters, VmSpec};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::clock::{self, Seconds, sleep};
use crate::operator::Operator;
use crate::operator::record::{Fact, Facts};
use crate::qemu::linux::complaints;
use crate::soak::checker::overlap;

pub const VM: &str = "linux";
/// Enough for Linux to boot and check all its memory, under emulation.
const TIMEOUT: Seconds = 60.0;

/// The console of one boot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Boot {
    console: String,
    first_seen: Seconds,
    last_grew: Seconds,
    /// Whether two readings of the console ever diverged, which takes two running copies.
    forked: bool,
}

pub fn spec(images: &Path, parameters: Parameters) -> VmSpec {
    let settings = json!({
        "accel": "tcg",
        "kernel": images.join("linux.kernel"),
        "initrd": images.join("linux.initrd"),
        "cmdline": "console=ttyS0 quiet work=memory checked_mib=96",
    });
    VmSpec {
        name: VM.into(),
        memory_mib: 256,
        vmm: "qemu".into(),
        anti_affinity_group: None,
        settings,
        parameters,
    }
}

/// Adds what the console shows now.
pub fn read_console(operator: &Operator, boots: &mut Vec<Boot>) {
    let Ok(console) = operator.ask(async |api| api.console(VM, 0).await) else { return };
    let (text, now) = (console.text, clock::now());
    let Some(name) = name(&text) else { return };
    match boots.iter_mut().find(|boot| self::name(&boot.console) == Some(name)) {
        None => boots.push(Boot { console: text, first_seen: now, last_grew: now, forked: false }),
        Some(boot) if boot.console.starts_with(&text) => {}
        Some(boot) => {
            boot.forked |= !text.starts_with(&boot.console);
            (boot.console, boot.last_grew) = (text, now);
        }
    }
}

/// Waits for a full memory check that begins after now, or for the timeout.
pub fn await_pass(operator: &Operator, boots: &mut Vec<Boot>) {
    let passes = |boots: &[Boot]| boots.iter().map(Boot::passes).sum::<usize>();
    read_console(operator, boots);
    let (wanted, deadline) = (passes(boots) + 2, clock::now() + TIMEOUT);
    while passes(boots) < wanted && clock::now() < deadline {
        sleep(0.5);
        read_console(operator, boots);
    }
}

/// The boot's random id, from the console's first line.
fn name(console: &str) -> Option<&str> {
    Some(console.split_once("lab: boot ")?.1.split_once('\n')?.0)
}

impl Boot {
    /// How many memory checks this boot has completed.
    pub fn passes(&self) -> usize {
        self.console.matches("lab: pass").count()
    }
}

/// Whether a fact is about the Linux VM, for which there are no traces to compare with.
pub fn is_subject(fact: &Fact) -> bool {
    matches!(fact, Fact::Attempt { vm, .. } | Fact::Listed { vm, .. } if vm == VM)
}

pub fn violations(boots: &[Boot], facts: &Facts, idle_at: Seconds, slack: Seconds) -> Vec<String> {
    let mut violations = Vec::new();
    for (index, boot) in boots.iter().enumerate() {
        let mut note = |what: &str| violations.push(format!("boot {index} of {VM}: {what}"));
        let failures = boot.console.lines().filter(|line| line.contains("lab: FAIL"));
        failures.chain(complaints(&boot.console)).for_each(&mut note);
        if boot.forked {
            note("promise 6: its console went two ways");
        }
        let next = boots.get(index + 1).map_or(idle_at, |it| it.first_seen);
        if boot.last_grew < idle_at && !is_excused(facts, boot.last_grew - slack..next) {
            note(&format!("it was lost after {:.3} for no good reason", boot.last_grew));
        }
    }
    violations
}

/// Whether, during `span`, the VM was stopped on purpose, or its host or its destination was lost.
fn is_excused(facts: &Facts, span: Range<Seconds>) -> bool {
    let about_it = || facts.iter().filter(|(_, fact)| is_subject(fact));
    let before = about_it().rfind(|(when, _)| when.end < span.start);
    let during = about_it().filter(|(when, _)| overlap(when, &span));
    let hosts = before.into_iter().chain(during).flat_map(|(_, fact)| match fact {
        Fact::Attempt { hosts, .. } => &hosts[..],
        Fact::Listed { host, .. } => std::slice::from_ref(host),
        _ => &[],
    });
    let hosts: Vec<_> = hosts.collect();
    facts.iter().filter(|(when, _)| overlap(when, &span)).any(|(_, fact)| match fact {
        Fact::Unwanted(vm) => vm == VM,
        Fact::Crashed(host) | Fact::Absent(host) => hosts.contains(&host),
        _ => false,
    })
}
