//! `decant-lab libvirt faults`: domains move while things go wrong, and the promises must hold.
//!
//! | promise | seen by |
//! | --- | --- |
//! | Every page is right | stressapptest, checksummed files and the TCP echo, in the guest's verdict |
//! | One copy runs | The console, which all copies share, and whose numbered lines may not repeat |
//! | The VM lives | It settles on one host and goes on, unless `virsh destroy` ended a copy that it needed |
//! | The status is true, and every move ends | The controller's account, against libvirt's |

use std::sync::atomic::{AtomicBool, Ordering};
use std::{fmt, thread};

use anyhow::{Context, Result, ensure};
use decant_api::{Migration, Milestone, Phase, VmOutcome};
use serde::Serialize;

use super::domain::Domain;
use super::guest::Guest;
use super::rig::Rig;
use super::strikes::{Action, Route, Side, Strike, Trial};
use crate::clock::{self, sleep};
use crate::progress::progress;
use crate::qemu::{PATIENCE, reached};
use crate::threads::side_by_side;

/// A guest gives its verdict on its memory only at its end, so none moves more often than this.
const MOVES_A_GUEST: u64 = 20;

/// How the moves went.
#[derive(Debug, Default, Serialize)]
pub struct Summary {
    /// Whether no promise was broken.
    pub ok: bool,
    /// Moves that were asked for.
    pub moves: u64,
    /// Those that completed.
    pub completed: u64,
    /// Those in which the guest resumed with pages missing.
    pub postcopy_moves: u64,
    /// Domains that `virsh destroy` ended.
    pub destroyed: u64,
    /// Kills and cuts that found something to act on, and `virsh` commands.
    pub faults_fired: u64,
    /// Files and echoes compared, and stressapptest's verdicts.
    pub guest_checks: u64,
    /// Why moves failed, as decant told it.
    pub failures: Vec<String>,
    /// What went wrong.
    pub violations: Vec<String>,
}

/// Runs the trials on a rig of three hosts. It takes the next domain whenever it needs one.
pub fn run(rig: &Rig, trials: &[Trial], domains: Vec<Domain>) -> Summary {
    let mut summary = Summary::default();
    let outcome = summary.run(rig, trials, domains.into_iter());
    summary.violations.extend(outcome.err().map(|error| format!("{error:#}")));
    summary.ok = summary.violations.is_empty();
    summary
}

impl Summary {
    fn run(
        &mut self,
        rig: &Rig,
        trials: &[Trial],
        mut domains: impl Iterator<Item = Domain>,
    ) -> Result<()> {
        let mut boot = || Guest::boot(rig, "a", domains.next().context("out of domains")?);
        let (mut guest, mut age) = (boot()?, 0);
        rig.testbed.start_agents()?;
        guest.expect_on("a")?;
        for trial in trials {
            // A guest that may be destroyed would take the evidence of earlier moves with it.
            if age == MOVES_A_GUEST || age > 0 && trial.has(Action::Destroy) {
                self.retire(guest)?;
                (guest, age) = (boot()?, 0);
                guest.expect_on("a")?;
            }
            (self.moves, age) = (self.moves + 1, age + 1);
            let strikes: Vec<_> = trial.strikes.iter().map(Strike::to_string).collect();
            let (name, strikes) = (&guest.domain.name, strikes.join(", and "));
            let title =
                format!("move {} of {name}, postcopy {:?}: {strikes}", self.moves, trial.postcopy);
            progress(&title);
            let outcome = self.attempt(rig, &mut guest, trial).context(title);
            let violation = outcome.as_ref().err().map(|error| format!("{error:#}"));
            self.violations
                .extend(violation.inspect(|it| progress(format_args!("  BROKEN: {it}"))));
            if !outcome.unwrap_or(false) {
                guest.bury()?;
                (guest, age) = (boot()?, 0);
                guest.expect_on("a")?;
            }
        }
        self.retire(guest)
    }

    fn retire(&mut self, guest: Guest) -> Result<()> {
        let tally = guest.finish()?;
        self.guest_checks += tally.checks;
        self.violations.extend(tally.failures);
        Ok(())
    }

    /// Returns whether the guest lives.
    fn attempt(&mut self, rig: &Rig, guest: &mut Guest, trial: &Trial) -> Result<bool> {
        let (name, route) = (guest.domain.name.clone(), route_from(rig, guest.host));
        let earlier = moves_of(rig, &name)?;
        let effects = move_under_fire(rig, &name, route, trial)?;
        rig.hosts().iter().try_for_each(|host| rig.await_libvirtd(host))?;
        let is_alive = guest.follow()?;

        let outcomes = || trial.strikes.iter().zip(&effects);
        let is_command = |strike: &Strike| !matches!(strike.action, Action::Fault(_));
        self.faults_fired +=
            outcomes().filter(|(it, acted)| **acted || is_command(it)).count() as u64;
        let took_effect = |action| outcomes().any(|(it, acted)| it.action == action && *acted);
        let mut moves = moves_of(rig, &name)?;
        moves.retain(|it| earlier.iter().all(|old| old.id != it.id));
        let has_completed = moves.iter().any(|it| it.phase == Phase::Completed);
        let failures: Vec<_> = moves.iter().filter_map(|it| it.failure.as_ref()).collect();
        progress(format_args!("  completed: {has_completed}, alive: {is_alive}; {failures:?}"));
        self.failures.extend(failures.iter().map(|it| it.message.clone()));
        self.completed += u64::from(has_completed);
        self.postcopy_moves +=
            u64::from(moves.iter().any(|it| reached(it, Milestone::Postcopy).is_some()));

        if !is_alive {
            self.destroyed += 1;
            // Destroying a copy that the status does not call the VM excuses nothing. Whether `virsh`
            // succeeded is no guide, since libvirtd may die between killing QEMU and answering.
            let is_lost = failures.iter().any(|it| it.vm_outcome == VmOutcome::Lost);
            let was_the_vm = |side| match side {
                Side::Source => !has_completed,
                Side::Destination => has_completed || is_lost,
            };
            let is_excused =
                trial.strikes.iter().any(|it| it.action == Action::Destroy && was_the_vm(it.side));
            ensure!(is_excused, "the domain is dead: {failures:?}; {}", guest.last_words());
            return Ok(false);
        }
        let has_stayed = failures.iter().all(|it| it.vm_outcome == VmOutcome::Stayed);
        ensure!(has_stayed, "the domain runs on {}, and the status is {failures:?}", guest.host);
        let claimed = if has_completed { route.destination } else { route.source };
        let is_elsewhere = guest.host == route.third && trial.has(Action::Migrate);
        ensure!(
            guest.host == claimed || is_elsewhere,
            "the domain runs on {}, not {claimed}",
            guest.host
        );
        ensure!(is_elsewhere || !took_effect(Action::Migrate), "`virsh migrate` was undone");
        Ok(true)
    }
}

/// Asks for the move, and fires each strike at its step, or at the end if that comes first.
/// Returns whether each had an effect.
fn move_under_fire(rig: &Rig, name: &str, route: Route, trial: &Trial) -> Result<Vec<bool>> {
    let (log, is_over) = (&rig.testbed.log, AtomicBool::new(false));
    let earlier = log.read().vms.get(name).map_or(0, |vm| vm.attempts.len());
    let aim = |strike: &Strike| {
        if let Some(step) = strike.step {
            log.wait_until(clock::now() + PATIENCE, |history| {
                let mut attempts =
                    history.vms.get(name).into_iter().flat_map(|vm| &vm.attempts[earlier..]);
                attempts.any(|it| it.at(step).is_some()) || is_over.load(Ordering::Relaxed)
            });
        }
        sleep(strike.delay);
        strike.fire(rig, name, route)
    };
    thread::scope(|scope| {
        let strikes = scope.spawn(|| side_by_side(&trial.strikes, aim));
        // A strike may well cause a refusal. The domain must then be where it was.
        let ended = match rig.send(name, route.destination, trial.postcopy) {
            Ok(id) => rig.await_end(id).map(drop),
            Err(refusal) => {
                progress(format_args!("  refused: {refusal:#}"));
                Ok(())
            }
        };
        log.write(|_| is_over.store(true, Ordering::Relaxed));
        ended.and(strikes.join().expect("a strike does not panic"))
    })
}

fn route_from(rig: &Rig, source: &'static str) -> Route {
    let mut others = rig.hosts().iter().cycle().skip_while(|host| **host != source).skip(1);
    let mut next = || *others.next().expect("it is a cycle");
    Route { source, destination: next(), third: next() }
}

fn moves_of(rig: &Rig, name: &str) -> Result<Vec<Migration>> {
    let moves = rig.testbed.insist(async |api| api.migrations().await)?;
    Ok(moves.into_iter().filter(|migration| migration.vm == name).collect())
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            moves, completed, postcopy_moves, destroyed, faults_fired, guest_checks, ..
        } = self;
        self.violations.iter().try_for_each(|violation| writeln!(f, "{violation}"))?;
        write!(
            f,
            "{}: {moves} moves under {faults_fired} faults; {completed} completed, {postcopy_moves} through postcopy, \
             {destroyed} domains were destroyed by virsh, and the guests made {guest_checks} checks",
            if self.ok { "ok" } else { "FAILED" }
        )
    }
}
