//! Linux on a stock QEMU, among the guests. It keeps no diary: it checks its own memory, and is judged by its console.

use std::path::Path;

use decant_api::{Parameters, VmSpec};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::Dossier;
use crate::clock::{self, Seconds};
use crate::inquest::judge::overlap;
use crate::inquest::operators::Operators;
use crate::inquest::record::Fact;
use crate::inquest::rest;
use crate::qemu::linux::complaints;

pub const VM: &str = "linux";
/// For it to boot and check all its memory, under emulation.
const PATIENCE: Seconds = 60.0;

/// What one boot of it printed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Boot {
    console: String,
    first_seen: Seconds,
    last_grew: Seconds,
    /// Whether its console ever told two stories.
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

/// Adds what its console shows now.
pub fn read_console(operators: &Operators, boots: &mut Vec<Boot>) {
    let Ok(console) = operators.ask(async |api| api.console(VM, 0).await) else { return };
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

/// Waits until it has checked all its memory in a pass that began after now, unless it is dead.
pub fn await_pass(operators: &Operators, boots: &mut Vec<Boot>) {
    let passes = |boots: &[Boot]| boots.iter().map(Boot::passes).sum::<usize>();
    read_console(operators, boots);
    let (wanted, deadline) = (passes(boots) + 2, clock::now() + PATIENCE);
    while passes(boots) < wanted && clock::now() < deadline {
        rest(0.5);
        read_console(operators, boots);
    }
}

/// Its first line is drawn at boot.
fn name(console: &str) -> Option<&str> {
    Some(console.split_once("lab: boot ")?.1.split_once('\n')?.0)
}

impl Boot {
    /// How often it has checked all its memory.
    pub fn passes(&self) -> usize {
        self.console.matches("lab: pass").count()
    }
}

/// Whether a fact is about it, and so nothing that diaries could bear out.
pub fn is_subject(fact: &Fact) -> bool {
    matches!(fact, Fact::Attempt { vm, .. } | Fact::Listed { vm, .. } if vm == VM)
}

pub fn breaches(dossier: &Dossier, slack: Seconds) -> Vec<String> {
    let mut breaches = Vec::new();
    for (index, boot) in dossier.consoles.iter().enumerate() {
        let mut note = |what: &str| breaches.push(format!("boot {index} of {VM}: {what}"));
        let failures = boot.console.lines().filter(|line| line.contains("lab: FAIL"));
        failures.chain(complaints(&boot.console)).for_each(&mut note);
        if boot.forked {
            note("promise 6: its console went two ways");
        }
        let next = dossier.consoles.get(index + 1).map_or(dossier.rested, |it| it.first_seen);
        if boot.last_grew < dossier.rested && !is_excused(dossier, boot.last_grew - slack..next) {
            note(&format!("it was lost after {:.3} for no good reason", boot.last_grew));
        }
    }
    breaches
}

/// Whether, in that time, it was stopped on purpose, or a host that had it or was getting it was lost.
fn is_excused(dossier: &Dossier, span: std::ops::Range<Seconds>) -> bool {
    let about_it = || dossier.facts.iter().filter(|(_, fact)| is_subject(fact));
    let before = about_it().rfind(|(when, _)| when.end < span.start);
    let during = about_it().filter(|(when, _)| overlap(when, &span));
    let hosts = before.into_iter().chain(during).flat_map(|(_, fact)| match fact {
        Fact::Attempt { hosts, .. } => &hosts[..],
        Fact::Listed { host, .. } => std::slice::from_ref(host),
        _ => &[],
    });
    let hosts: Vec<_> = hosts.collect();
    dossier.facts.iter().filter(|(when, _)| overlap(when, &span)).any(|(_, fact)| match fact {
        Fact::Unwanted(vm) => vm == VM,
        Fact::Crashed(host) | Fact::Absent(host) => hosts.contains(&host),
        _ => false,
    })
}
