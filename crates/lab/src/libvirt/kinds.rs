//! `decant-lab libvirt kinds`: each kind of domain moves there in precopy and back in postcopy.

use std::fmt;

use anyhow::{Result, ensure};
use decant_api::{MigrationEngine, Milestone, Phase, Postcopy};
use serde::Serialize;

use super::domain::{Domain, Kind};
use super::guest::{Guest, side_by_side};
use super::rig::Rig;
use crate::progress::progress;
use crate::qemu::reached;
use crate::testbed::Options;

/// Each keeps its vCPUs busy.
const AT_ONCE: usize = 6;

/// Slow enough for a postcopy to last.
const GBIT: f64 = 0.5;

/// How it went.
#[derive(Debug, Default, Serialize)]
pub struct Report {
    /// Whether every kind moved by its carrier, and no check failed.
    pub ok: bool,
    /// Each kind that was run.
    pub kinds: Vec<Outcome>,
}

/// How one kind fared.
#[derive(Debug, Default, Serialize)]
pub struct Outcome {
    /// As `--only` and `--domains` take it.
    pub name: String,
    /// What carried its last move, if it made any.
    pub carrier: Option<MigrationEngine>,
    /// Moves that completed.
    pub moves: u64,
    /// Files, echoes and uses of a device, and stressapptest's verdict.
    pub guest_checks: u64,
    /// Checks that failed.
    pub guest_check_failures: u64,
    /// What went wrong.
    pub errors: Vec<String>,
}

/// Runs them a few at a time, on two hosts.
pub fn run(kinds: &[Kind], options: Options) -> Result<Report> {
    let domains = (0..).zip(kinds).map(|(number, &kind)| Domain::typical(number, kind));
    let domains = Vec::from_iter(domains);
    let rig = Rig::start_for(2, GBIT, &domains, options)?;
    let mut report = Report::default();
    for (index, few) in domains.chunks(AT_ONCE).enumerate() {
        progress(format_args!(
            "starting {}",
            Vec::from_iter(few.iter().map(|it| &*it.name)).join(", ")
        ));
        let guests = side_by_side(few, |domain| Ok(Guest::boot(&rig, "a", domain.clone())))?;
        if index == 0 {
            rig.testbed.start_agents()?;
        }
        let outcomes = side_by_side(few.iter().zip(guests), |(domain, guest)| {
            let mut outcome = Outcome { name: domain.kind.name(), ..Outcome::default() };
            let ended = guest.and_then(|guest| outcome.move_and_check(&rig, guest));
            outcome.errors.extend(ended.err().map(|error| format!("{error:#}")));
            Ok(outcome)
        });
        report.kinds.extend(outcomes?);
    }
    let mishaps = rig.testbed.log.read().mishaps.clone();
    ensure!(mishaps.is_empty(), "{mishaps:?}");
    report.ok = !kinds.is_empty() && report.kinds.iter().all(|it| it.errors.is_empty());
    Ok(report)
}

impl Outcome {
    fn move_and_check(&mut self, rig: &Rig, mut guest: Guest) -> Result<()> {
        if let Err(error) = self.there_and_back(rig, &mut guest) {
            let failures = guest.failures_so_far()?;
            self.guest_check_failures = failures.len() as u64;
            self.errors.extend(failures);
            return guest.bury().and(Err(error));
        }
        let tally = guest.finish()?;
        (self.guest_checks, self.guest_check_failures) =
            (tally.checks, tally.failures.len() as u64);
        self.errors.extend(tally.failures);
        Ok(())
    }

    fn there_and_back(&mut self, rig: &Rig, guest: &mut Guest) -> Result<()> {
        let (name, carrier) = (guest.domain.name.clone(), guest.domain.kind.engine());
        guest.expect_on("a")?;
        for (to, in_postcopy) in [("b", false), ("a", carrier == MigrationEngine::Decant)] {
            let migration = rig.await_end(match in_postcopy {
                // The rate holds for its disks too, which have no postcopy.
                true if guest.domain.kind.has_local_disk() => {
                    rig.send_in_postcopy_at(&name, to, 8 << 20)?
                }
                true => rig.send_in_postcopy(&name, to)?,
                false => rig.send(&name, to, Postcopy::Never)?,
            })?;
            ensure!(migration.phase == Phase::Completed, "a move failed: {:?}", migration.failure);
            (self.moves, self.carrier) = (self.moves + 1, Some(migration.engine));
            ensure!(migration.engine == carrier, "it went by {:?}", migration.engine);
            guest.expect_on(to)?;
            guest.expect_huge_mappings()?;
            let migration = rig.await_end(migration.id)?;
            let was_in_postcopy = reached(&migration, Milestone::Postcopy).is_some();
            ensure!(was_in_postcopy == in_postcopy, "it was in postcopy: {was_in_postcopy}");
            progress(format_args!(
                "{name} to {to}: paused {} ms, {} remote faults",
                migration.stats.downtime_us.unwrap_or_default() / 1000,
                migration.stats.remote_faults
            ));
        }
        Ok(())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for Outcome { name, moves, guest_checks, guest_check_failures, errors, .. } in &self.kinds {
            writeln!(
                f,
                "{name}: {moves} moves, {guest_check_failures} of {guest_checks} checks failed"
            )?;
            errors.iter().try_for_each(|error| writeln!(f, "    {error}"))?;
        }
        write!(f, "{}", if self.ok { "ok" } else { "FAILED" })
    }
}
