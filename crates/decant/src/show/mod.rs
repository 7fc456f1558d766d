//! What people and scripts are shown. Results go to standard output, progress to standard error.

pub mod migration;
pub mod preparation;
pub mod progress;
pub mod report;
pub mod rollout;
pub mod versions;

use std::collections::BTreeMap;
use std::io::Write;

use comfy_table::{Table, presets::NOTHING};
use decant_api::MigrationEngine;
use decant_api::controller::{Blocker, Host, ProposedMove, Refusal};
pub use decant_api::word;
use jiff::Timestamp;
use jiff::tz::TimeZone;
use serde::Serialize;

use crate::{Error, units};

#[derive(Clone, Copy)]
pub struct Output {
    pub json: bool,
}

impl Output {
    /// Prints a command's one result: as JSON, or as `text` puts it.
    pub fn result<T: Serialize>(self, value: &T, text: impl FnOnce(&T) -> String) {
        let text = if self.json {
            serde_json::to_string_pretty(value).expect("results can be written as JSON")
        } else {
            text(value)
        };
        if let Err(error) = print(format!("{text}\n").as_bytes()) {
            note(format!("decant: {error}"));
            std::process::exit(1);
        }
    }

    /// Prints the result of a command that has nothing to tell but that it worked.
    pub fn done(self, text: String) {
        self.result(&serde_json::Map::new(), |_| text);
    }
}

/// Writes to standard output, and says whether anyone still reads it. A reader that has seen enough,
/// such as `head`, is no error.
pub fn print(text: &[u8]) -> Result<bool, crate::Error> {
    let mut stdout = std::io::stdout();
    match stdout.write_all(text).and_then(|()| stdout.flush()) {
        Ok(()) => Ok(true),
        Err(error) if error.kind() == std::io::ErrorKind::BrokenPipe => Ok(false),
        Err(error) => {
            Err(crate::Error::Failed(format!("cannot write to standard output: {error}")))
        }
    }
}

/// Shows times that are given in milliseconds since 1970.
pub struct Clock(TimeZone);

impl Clock {
    /// In the time zone of this name, or else in UTC.
    pub fn in_zone(name: Option<&str>) -> Self {
        Self(name.and_then(|it| TimeZone::get(it).ok()).unwrap_or(TimeZone::UTC))
    }

    pub fn show(&self, ms: u64, format: &str) -> String {
        let instant = Timestamp::from_millisecond(ms as i64).unwrap_or(Timestamp::MAX);
        instant.to_zoned_datetime(self.0.clone()).strftime(format).to_string()
    }

    pub fn minute(&self, ms: u64) -> String {
        self.show(ms, "%a %F %H:%M %Z")
    }
}

/// Prints a line on standard error. `eprintln!` would panic if nobody can read it.
pub fn note(line: impl std::fmt::Display) {
    _ = writeln!(std::io::stderr(), "{line}");
}

pub fn table<const N: usize>(
    head: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let mut table = Table::new();
    table.load_preset(NOTHING).set_header(head).add_rows(rows);
    for column in table.column_iter_mut() {
        column.set_padding((0, 3));
    }
    table.trim_fmt()
}

pub fn planned(moves: &[ProposedMove]) -> String {
    let row = |it: &ProposedMove| {
        let engine = engine(it.engine, it.why.as_deref());
        [
            it.vm.clone(),
            units::mib(it.memory_mib),
            it.source.clone(),
            it.destination.clone(),
            engine,
        ]
    };
    table(["VM", "MEMORY", "FROM", "TO", "ENGINE"], moves.iter().map(row))
        + untried(moves.len())
        + &doubts(moves.iter().map(|it| (&*it.vm, &it.doubt)))
}

/// What a dry run of any move leaves out, since it would act: libvirt's hooks run, and take resources.
pub fn untried(moves: usize) -> &'static str {
    match moves {
        0 => "",
        _ => {
            "\nNot tried: starting each guest's VMM on its destination. A VM for which that goes wrong stays."
        }
    }
}

/// A downtime, or all that is known of one that was not measured.
pub fn downtime(us: u64, is_bound: bool) -> String {
    if is_bound {
        format!("at most {} (not measured)", units::micros(us))
    } else {
        units::micros(us)
    }
}

/// A line for each reason for which it is not known whether these VMs' moves would work.
pub fn doubts<'a>(moves: impl Iterator<Item = (&'a str, &'a Option<String>)>) -> String {
    let mut by_doubt = BTreeMap::<_, Vec<_>>::new();
    for (vm, doubt) in moves {
        doubt.iter().for_each(|doubt| by_doubt.entry(doubt).or_default().push(vm));
    }
    let line = |(doubt, vms): (_, Vec<_>)| {
        let vms = match vms.split_at_checked(10) {
            Some((some, rest @ [_, ..])) => format!("{} and {} more", some.join(", "), rest.len()),
            _ => vms.join(", "),
        };
        format!("\nIt is not known whether {vms} would be let move: {doubt}")
    };
    by_doubt.into_iter().map(line).collect()
}

/// Fails a dry run that could not ask the hosts of every move.
pub fn check_undoubted<'a>(doubts: impl Iterator<Item = &'a Option<String>>) -> Result<(), Error> {
    match doubts.flatten().count() {
        0 => Ok(()),
        count => Err(Error::Unreachable(format!("{count} of the moves could not be checked"))),
    }
}

pub fn refusal(Refusal { vm, destination, reason, is_of_engine }: &Refusal) -> String {
    let to = destination.as_ref().map_or("anywhere".into(), |host| format!("to {host}"));
    let by = if *is_of_engine { " by decant's engine" } else { "" };
    format!("`{vm}` cannot go {to}{by}: {reason}")
}

/// A line for each move that a plan has had to avoid.
pub fn refusals(refusals: &[Refusal]) -> String {
    refusals.iter().map(|it| format!("\n{}", refusal(it))).collect()
}

/// Which engine would move a VM, and why if that is not decant's.
pub fn engine(engine: MigrationEngine, why: Option<&str>) -> String {
    why.map_or_else(|| word(engine), |why| format!("{}, because {why}", word(engine)))
}

pub fn blockers(blockers: &[Blocker], separator: &str) -> String {
    let line = |Blocker { vm, reason }: &Blocker| match vm {
        Some(vm) => format!("{vm} cannot leave: {reason}"),
        None => reason.clone(),
    };
    blockers.iter().map(line).collect::<Vec<_>>().join(separator)
}

/// Why a host is unreachable, and where to look next.
pub fn unreachable_reason(Host { name, unreachable_reason, .. }: &Host) -> String {
    let cause = unreachable_reason.as_deref().unwrap_or("its agent does not answer");
    format!("{cause}; `sudo decant doctor` on {name} checks its agent")
}

/// What to do about a host whose `capacity_mib` has been raised.
pub fn unbelieved_room(Host { name, address, claimed_mib, .. }: &Host) -> Option<String> {
    let claimed = crate::units::mib((*claimed_mib)?);
    Some(format!(
        "it now claims {claimed}; if that is true, say `decant host add {name} {address}`"
    ))
}

/// Labels as kubectl shows them, or a dash.
pub fn labels(labels: &decant_api::rules::Labels) -> String {
    let pairs = Vec::from_iter(labels.iter().map(|(key, value)| format!("{key}={value}")));
    if pairs.is_empty() { "-".into() } else { pairs.join(",") }
}
