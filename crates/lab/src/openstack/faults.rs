//! `decant-lab openstack faults`: what Nova makes of an abort, a fallback, and a death in mid-move.
//!
//! Stock libvirt meets the same deaths, and sets the bar.

use std::fmt;

use anyhow::{Context, Result, ensure};
use decant_api::Phase;
use serde::Serialize;

use super::cloud::{Cloud, LOCAL_DISKS, Mover, POSTCOPY};
use super::losses::{self, Fault, Trial};
use super::server::{Move, Record, Server};
use crate::clock::{self, Seconds};
use crate::libvirt::side_by_side;
use crate::progress::progress;
use crate::qemu::linux::Tally;
use crate::testbed::{Heal, Options};

const LINK_GBIT: f64 = 10.0;

/// One round takes over a minute at this rate, since nothing is compressed.
const CRAWL_GBIT: f64 = 0.04;

/// How long an agent stays dead: many of Nova's polls.
const AGENT_OUTAGE: Seconds = 8.0;

/// How long Nova and libvirt get to clear up. Some records they never put right.
const SETTLING_TIME: Seconds = 45.0;

const SERVERS_AT_ONCE: usize = 4;

/// A part of the run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Part {
    /// With Nova's defaults: a move, an abort, and a force-complete, which pauses
    Steering,
    /// Deaths under decant, and under stock libvirt
    Kills,
    /// A block migration that is aborted, and one that completes
    Block,
    /// Block migrations under `--faults`, at each step. It needs a debug build of `decant`
    Losses,
}

/// What is killed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
pub enum Victim {
    /// The source's agent
    SourceAgent,
    /// The destination's agent
    DestinationAgent,
    /// The source's proxy
    Proxy,
    /// The source's nova-compute, under either mover
    NovaCompute,
    /// The source's libvirtd, under its own migration. It sets the bar, so it is always killed
    #[value(skip)]
    Libvirtd,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
enum Stage {
    Precopy,
    Postcopy,
}

/// How good Nova's record of a server is, from the worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
enum Accuracy {
    /// It names a host where the guest does not run.
    WrongHost,
    /// It names the right host, but an operator has to reset its state.
    NeedsReset,
    Right,
}

/// One death, and what came of it.
#[derive(Debug, Serialize)]
struct Kill {
    mover: Mover,
    victim: Victim,
    stage: Stage,
    /// The migration's status in Nova.
    migration: String,
    /// Nova's record, with `source` or `destination` for the host.
    record: Record,
    accuracy: Accuracy,
    /// Each QEMU that is left: its side, and its state.
    copies: Vec<(&'static str, String)>,
}

/// How the run went.
#[derive(Debug, Default, Serialize)]
pub struct Summary {
    /// Whether all went as it must.
    pub ok: bool,
    /// The steps other than kills that went as they must.
    passed: Vec<&'static str>,
    kills: Vec<Kill>,
    trials: Vec<Trial>,
    guest_checks: u64,
    errors: Vec<String>,
}

/// A run under way.
struct Run<'a> {
    cloud: &'a Cloud,
    summary: Summary,
    servers_created: u8,
}

/// Starts a cloud, and goes through `parts`.
pub fn run(
    parts: &[Part],
    (victims, faults): (&[Victim], &[Fault]),
    options: Options,
) -> Result<Summary> {
    let cloud = Cloud::start(LINK_GBIT, Options { compression: false, ..options })?;
    let mut run = Run { cloud: &cloud, summary: Summary::default(), servers_created: 0 };
    for part in parts {
        let outcome = match part {
            Part::Steering => run.steer(),
            Part::Kills => run.kill_each(victims),
            Part::Block => run.migrate_blocks(),
            Part::Losses => run.strike_each(faults),
        };
        run.note(format_args!("{part:?}"), outcome.and(cloud.delete_servers()));
    }

    let mut summary = run.summary;
    summary.errors.extend(summary.kills.iter().filter_map(|it| it.violation(&summary.kills)));
    let wrong = summary.trials.iter().filter(|trial| !trial.is_right());
    summary.errors.extend(wrong.map(|trial| format!("wrong: {trial}")));
    summary.errors.extend(cloud.rig.testbed.log.read().mishaps.clone());
    summary.ok = summary.errors.is_empty();
    Ok(summary)
}

impl<'a> Run<'a> {
    fn steer(&mut self) -> Result<()> {
        self.cloud.configure([Mover::Decant; 2], "")?;
        let mut server = self.create_servers(1)?.remove(0);

        let (it, heal) = self.crawl(&server)?;
        it.order("abort")?;
        it.expect_end("cancelled")?;
        heal()?;
        server.expect_on(it.from)?;
        self.pass("an abort", &it, Some(Phase::Cancelled))?;

        let (it, heal) = self.crawl(&server)?;
        it.order("force complete")?;
        self.cloud.retry("the pause", || {
            let copies = server.copies()?;
            ensure!(copies.contains(&(it.from, "paused".into())), "libvirt has {copies:?}");
            Ok(())
        })?;
        heal()?;
        it.expect_end("completed")?;
        server.expect_on(it.to)?;
        self.pass("a force-complete without postcopy", &it, Some(Phase::Completed))?;

        let it = server.migrate()?;
        it.expect_end("completed")?;
        server.expect_on(it.to)?;
        self.add(server.finish()?)?;
        self.pass("a move with no setting but `connection_uri`", &it, Some(Phase::Completed))
    }

    fn migrate_blocks(&mut self) -> Result<()> {
        self.cloud.configure([Mover::Decant; 2], &format!("{POSTCOPY}\n{LOCAL_DISKS}"))?;
        let mut server = self.create_servers(1)?.remove(0);
        let (it, heal) = self.crawl(&server)?;
        it.order("abort")?;
        it.expect_end("cancelled")?;
        heal()?;
        server.expect_on(it.from)?;
        self.pass("an abort of a block migration", &it, Some(Phase::Cancelled))?;

        let it = server.migrate()?;
        it.expect_end("completed")?;
        server.expect_on(it.to)?;
        self.add(server.finish()?)?;
        self.pass("a block migration", &it, Some(Phase::Completed))
    }

    fn strike_each(&mut self, faults: &[Fault]) -> Result<()> {
        losses::prepare(self.cloud)?;
        for &fault in faults {
            let trials = losses::strike(self.cloud, fault);
            let outcome = trials.map(|trials| self.summary.trials.extend(trials));
            self.note(format_args!("{fault:?}"), outcome);
            self.cloud.delete_servers()?;
        }
        Ok(())
    }

    fn kill_each(&mut self, victims: &[Victim]) -> Result<()> {
        let mut of_stock = vec![Victim::Libvirtd];
        of_stock.extend(victims.iter().filter(|it| **it == Victim::NovaCompute));
        for (mover, victims) in [(Mover::Decant, victims), (Mover::Libvirt, &of_stock)] {
            self.cloud.configure([mover; 2], POSTCOPY)?;
            let stages = |&victim| [(victim, Stage::Precopy), (victim, Stage::Postcopy)];
            let trials: Vec<_> = victims.iter().flat_map(stages).collect();
            // One server for each: after an `error`, its port's stale binding blocks another move.
            for trials in trials.chunks(SERVERS_AT_ONCE) {
                for (&(victim, stage), server) in
                    trials.iter().zip(self.create_servers(trials.len())?)
                {
                    let outcome = self.kill(server, mover, victim, stage);
                    self.note(format_args!("{mover:?}, {victim:?} killed in {stage:?}"), outcome);
                }
                self.cloud.delete_servers()?;
            }
        }
        Ok(())
    }

    fn kill(
        &mut self,
        server: Server<'a>,
        mover: Mover,
        victim: Victim,
        stage: Stage,
    ) -> Result<()> {
        let (it, heal) = self.crawl(&server)?;
        let killed = it.expect_mover(mover).and_then(|()| self.strike(&it, victim, stage));
        heal().and(killed)?;

        let deadline = clock::now() + SETTLING_TIME;
        while clock::now() < deadline
            && !(it.is_over()? && server.record()?.task.is_none() && server.copies()?.len() < 2)
        {
            clock::sleep(0.5);
        }
        self.cloud.await_computes()?;
        let (record, copies) = (server.record()?, server.copies()?);
        let runs_on = copies.iter().find(|(_, state)| state == "running").map(|it| it.0);
        let accuracy = match (&*record.status, &record.task) {
            _ if runs_on != Some(&record.host) => Accuracy::WrongHost,
            ("ACTIVE", None) => Accuracy::Right,
            _ => Accuracy::NeedsReset,
        };
        let side = |host: &str| if host == it.from { "source" } else { "destination" };
        let record = Record { host: side(&record.host).into(), ..record };
        let copies = copies.into_iter().map(|(host, state)| (side(host), state)).collect();
        let kill = Kill { mover, victim, stage, migration: it.status()?, record, accuracy, copies };
        progress(&kill);
        self.summary.kills.push(kill);

        let host = match runs_on {
            // Stock libvirt only sets the bar.
            _ if mover == Mover::Libvirt => return Ok(()),
            host => host.context("the guest runs nowhere")?,
        };
        if accuracy == Accuracy::WrongHost {
            server.bind_port(host)?;
        }
        self.add(server.finish()?)
    }

    /// Brings a move to its `stage`, kills the victim, and starts it again.
    fn strike(&self, it: &Move<'_>, victim: Victim, stage: Stage) -> Result<()> {
        if stage == Stage::Postcopy {
            it.order("force complete")?;
            it.await_postcopy()?;
        }
        let (cloud, source) = (self.cloud, self.cloud.node(it.from));
        let kill_agent = |host| {
            let killed = cloud.node(host).host.kill_agent()?;
            clock::sleep(AGENT_OUTAGE);
            (killed.heal)()
        };
        match victim {
            Victim::SourceAgent => kill_agent(it.from),
            Victim::DestinationAgent => kill_agent(it.to),
            Victim::Proxy => source.restart_proxy(),
            Victim::NovaCompute => cloud.restart_compute(it.from),
            Victim::Libvirtd => source.restart_libvirtd(),
        }
    }

    /// Starts a move on a slow link, and returns once Nova shows its progress.
    fn crawl(&self, server: &Server<'a>) -> Result<(Move<'a>, Heal<'a>)> {
        let host = self.cloud.node(server.host).host;
        let heal = host.with_link(|link| link.slow(None, CRAWL_GBIT))?;
        match server.migrate().and_then(|it| it.await_progress().map(|()| it)) {
            Ok(it) => Ok((it, heal)),
            Err(error) => heal().and(Err(error)),
        }
    }

    fn create_servers(&mut self, count: usize) -> Result<Vec<Server<'a>>> {
        let (cloud, first) = (self.cloud, self.servers_created);
        self.servers_created += u8::try_from(count)?;
        side_by_side(first..self.servers_created, |number| Server::create(cloud, number, "a"))
    }

    fn add(&mut self, tally: Tally) -> Result<()> {
        self.summary.guest_checks += tally.checks;
        ensure!(tally.failures.is_empty(), "the guest's checks failed: {:?}", tally.failures);
        Ok(())
    }

    /// `phase` is how decant must say that the move ended, if it made the move.
    fn pass(&mut self, step: &'static str, it: &Move<'_>, phase: Option<Phase>) -> Result<()> {
        let migration = it.by_decant();
        ensure!(migration.as_ref().map(|it| it.phase) == phase, "after {step}: {migration:?}");
        progress(format_args!("{step}: ok"));
        self.summary.passed.push(step);
        Ok(())
    }

    fn note(&mut self, what: impl fmt::Display, outcome: Result<()>) {
        if let Err(error) = outcome.with_context(|| what.to_string()) {
            progress(format_args!("FAILED: {error:#}"));
            self.summary.errors.push(format!("{error:#}"));
        }
    }
}

impl Kill {
    /// Under decant exactly one copy must be left, running, and Nova's record must be no worse than
    /// when stock libvirtd dies at the same stage.
    fn violation(&self, all: &[Self]) -> Option<String> {
        let stock = all.iter().find(|it| it.victim == Victim::Libvirtd && it.stage == self.stage);
        let is_kept = matches!(&self.copies[..], [(_, state)] if state == "running")
            && stock.is_some_and(|stock| self.accuracy >= stock.accuracy);
        (self.mover == Mover::Decant && !is_kept).then(|| format!("below the bar: {self}"))
    }
}

impl fmt::Display for Kill {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { mover, victim, stage, migration, record, accuracy, copies } = self;
        let Record { status, host, .. } = record;
        write!(
            f,
            "{mover:?}, {victim:?} killed in {stage:?}: Nova says {migration}, {status} on the {host} \
             ({accuracy:?}); libvirt has {copies:?}"
        )
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.passed.iter().try_for_each(|step| writeln!(f, "{step}: ok"))?;
        self.kills.iter().try_for_each(|kill| writeln!(f, "{kill}"))?;
        self.trials.iter().try_for_each(|trial| writeln!(f, "{trial}"))?;
        self.errors.iter().try_for_each(|error| writeln!(f, "{error}"))?;
        let verdict = if self.ok { "ok" } else { "FAILED" };
        let kills = self.kills.len() + self.trials.len();
        write!(f, "{verdict}: {kills} faults, {} guest checks", self.guest_checks)
    }
}
