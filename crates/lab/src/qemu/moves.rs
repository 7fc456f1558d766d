//! `decant-lab qemu`: one VM moves to and fro, every other time with postcopy forced.

use std::fmt;

use anyhow::{Result, ensure};
use decant_api::{Migration, Milestone, Phase, Postcopy, VmState};
use serde::Serialize;

use super::Rig;
use super::linux::{Linux, Tally};
use super::metal::{self, Mailbox, Work};
use crate::clock::{self, Seconds};
use crate::progress::progress;
use crate::testbed::Testbed;

/// What runs in the VM.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Guest {
    /// Debian's kernel under emulation, checking memory, disk and network
    Linux,
    /// A page writer under KVM, rewriting a quarter of its memory at 2 GB/s
    Metal,
}

impl Guest {
    /// The rate of its links. An emulated guest needs a slow one to meet many missing pages.
    pub fn gbit(self) -> f64 {
        match self {
            Self::Linux => 2.0,
            Self::Metal => 25.0,
        }
    }
}

/// How the moves went.
#[derive(Debug, Default, Serialize)]
pub struct Report {
    /// Whether every move completed and every check passed.
    pub ok: bool,
    /// Moves that completed.
    pub moves: u64,
    /// Those in which the guest resumed with pages missing.
    pub postcopy_moves: u64,
    /// Pages fetched on demand.
    pub remote_faults: u64,
    /// Linux: files and echoes compared, and stressapptest's verdict. Metal: pages swept.
    pub guest_checks: u64,
    /// Checks that failed.
    pub guest_check_failures: u64,
    /// Each pause, as the source measured it.
    pub pauses_ms: Vec<f64>,
    /// Metal: how fast the guest wrote from the start of each move until its pause.
    pub dirty_gb_s: Vec<f64>,
    /// What went wrong.
    pub errors: Vec<String>,
}

/// Boots a guest on the rig's host `a`, and moves it between there and `b`.
pub fn to_and_fro(rig: &Rig, guest: Guest, memory_mib: u64, moves: u64) -> Report {
    progress(format_args!("booting {memory_mib} MiB of {guest:?}"));
    let mut report = Report::default();
    let outcome = match guest {
        Guest::Linux => report.move_linux(rig, memory_mib, moves),
        Guest::Metal => report.move_metal(rig, memory_mib, moves),
    };
    report.conclude(outcome, &rig.testbed)
}

impl Report {
    /// Counts a completed move.
    pub(crate) fn count(&mut self, migration: &Migration) {
        let Migration { vm, destination, parameters, stats, .. } = migration;
        let pause_ms = stats.downtime_us.map_or(f64::NAN, |us| us as f64 / 1e3);
        self.moves += 1;
        self.postcopy_moves += u64::from(reached(migration, Milestone::Postcopy).is_some());
        self.remote_faults += stats.remote_faults;
        self.pauses_ms.push(pause_ms);
        progress(format_args!(
            "move {}, {vm} to {destination}, postcopy {:?}: paused {pause_ms:.1} ms, {} remote faults",
            self.moves, parameters.postcopy, stats.remote_faults
        ));
    }

    /// Adds a Linux guest's verdict.
    pub(crate) fn add(&mut self, tally: Tally) {
        self.guest_checks += tally.checks;
        self.guest_check_failures += tally.failures.len() as u64;
        self.errors.extend(tally.failures);
    }

    /// Says whether all went well.
    pub(crate) fn conclude(mut self, outcome: Result<()>, testbed: &Testbed) -> Self {
        self.errors.extend(outcome.err().map(|error| format!("{error:#}")));
        self.errors.extend(testbed.log.read().mishaps.clone());
        self.ok = self.errors.is_empty() && self.guest_check_failures == 0;
        self
    }

    fn move_linux(&mut self, rig: &Rig, memory_mib: u64, moves: u64) -> Result<()> {
        let mut linux = Linux::boot(rig, memory_mib)?;
        for _ in 0..moves {
            self.move_once(rig)?;
            linux.await_progress()?;
        }
        self.add(linux.finish()?);
        Ok(())
    }

    fn move_metal(&mut self, rig: &Rig, memory_mib: u64, moves: u64) -> Result<()> {
        let work = Work::new(memory_mib, memory_mib / 4, 2.0);
        let mut mailbox = metal::boot(rig, work)?;
        for _ in 0..moves {
            let (started, before) = (clock::now(), mailbox.written_gb()?);
            let versions = mailbox.kvm_versions()?;
            let migration = self.move_once(rig)?;
            let precopy = reached(&migration, Milestone::Paused).unwrap_or(f64::NAN) - started;
            self.dirty_gb_s.push((mailbox.written_gb()? - before) / precopy);
            mailbox = Mailbox::on(rig, &migration.destination)?;
            self.guest_check_failures = mailbox.sweep()?;
            self.guest_checks += work.pages();
            let raised = mailbox.kvm_versions()?.iter().zip(&versions).all(|(new, old)| new > old);
            ensure!(raised, "KVM has stopped writing to the guest's kvmclock or steal time");
        }
        Ok(())
    }

    /// Forced and unforced moves both go in both directions.
    fn move_once(&mut self, rig: &Rig) -> Result<Migration> {
        let to = ["b", "a"][self.moves as usize % 2];
        let postcopy = [Postcopy::Force, Postcopy::Auto][self.moves.div_ceil(2) as usize % 2];
        let id = rig.send(to, postcopy)?;
        rig.until(id, |migration| migration.phase == Phase::Completed)?;
        ensure!(rig.settle()? == (VmState::Running, to.into()), "the VM does not run on {to}");
        let migration = rig.until(id, |_| true)?;
        self.count(&migration);
        Ok(migration)
    }
}

/// When a migration reached a milestone, on the lab's clock.
pub fn reached(migration: &Migration, milestone: Milestone) -> Option<Seconds> {
    let mark = migration.timeline.iter().find(|mark| mark.milestone == milestone)?;
    Some(clock::from_unix_us(mark.at_us))
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            moves, postcopy_moves, remote_faults, guest_checks, guest_check_failures, ..
        } = self;
        self.errors.iter().try_for_each(|error| writeln!(f, "{error}"))?;
        write!(
            f,
            "{}: {moves} moves, {postcopy_moves} through postcopy, with {remote_faults} remote faults; \
             {guest_check_failures} of {guest_checks} checks failed",
            if self.ok { "ok" } else { "FAILED" }
        )
    }
}
