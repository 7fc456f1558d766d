//! A domain that someone has paused moves, and no death makes it run.

use anyhow::{Context, Result, ensure};
use decant_api::{MigrationEngine, VmState};
use decant_lab::libvirt::Rig;
use decant_lab::libvirt::strikes::Side::{Destination, Source};
use decant_lab::testbed::Options;

use super::{After, Guest, Libvirtd, RESUME, Stage, Table, Victim, in_sandbox, steps};

struct Paused {
    guest: Guest,
    ticks: usize,
}

impl Paused {
    fn boot(Table { rig, carrier, .. }: &Table) -> Result<Self> {
        let guest = Guest::boot(rig, "web".into(), *carrier)?;
        guest.suspend(rig)?;
        Ok(Self { ticks: guest.ticks()?, guest })
    }

    fn other_host(&self) -> &'static str {
        if self.guest.home == "a" { "b" } else { "a" }
    }

    /// Waits until it has come to rest, as it was.
    fn follow(&mut self, rig: &Rig) -> Result<&'static str> {
        let home = rig.settle_as("web", VmState::Paused)?.context("the guest is dead")?;
        self.guest.home = home;
        let disk = Libvirtd::shared_directory().join("web.qcow2");
        rig.retry("the move to be cleared up", || {
            ensure!(self.guest.hosts_with(rig, "--autostart")? == [home]);
            ensure!(rig.virsh(home, "domjobinfo web")?.contains("None"), "a job is left");
            let opened = rig.run(home, &format!("qemu-img info {}", disk.display()));
            ensure!(opened.is_err(), "its disk has no lock");
            Ok(())
        })?;
        ensure!(self.guest.ticks()? == self.ticks, "the guest has run");
        Ok(home)
    }

    fn resume(self, rig: &Rig) -> Result<()> {
        rig.virsh(self.guest.home, "resume web")?;
        self.guest.check_at_rest(rig)
    }
}

pub(super) fn moves_there_and_back(carrier: MigrationEngine, options: Options) -> Result<()> {
    let table = Table::start(carrier, Victim::Controller, options)?;
    let mut paused = Paused::boot(&table)?;
    for to in ["b", "a"] {
        let from = paused.guest.home;
        for command in [["host", "drain", from], ["host", "uncordon", from]] {
            let output = table.rig.testbed.cli()?.args(command).output()?;
            ensure!(output.status.success(), "{output:?}");
        }
        ensure!(paused.follow(&table.rig)? == to);
    }
    let moves = table.rig.testbed.insist(async |api| api.migrations().await)?;
    ensure!(moves.iter().map(|it| it.engine).eq([carrier; 2]), "{moves:?}");
    paused.resume(&table.rig)
}

pub(super) fn outlives(victim: Victim, options: Options) -> Result<()> {
    let table = Table::start(MigrationEngine::Decant, victim, options)?;
    let mut paused = Paused::boot(&table)?;
    let steps = steps(table.carrier).into_iter().filter(|it| !matches!(it.1, After(RESUME)));
    for step @ (side, moment, stage) in steps {
        let (from, to) = (paused.guest.home, paused.other_host());
        let host = |side| if side == Source { from } else { to };
        let held = table.relays[usize::from(host(side) == "b")].hold(moment);
        std::thread::scope(|scope| {
            scope.spawn(|| table.order("web", to));
            let release = table.await_held(&held, "web")?;
            let killed = table.kill("web", host)?;
            release.send(victim != Victim::Agent(side))?;
            (killed.heal)()
        })?;
        let home = paused.follow(&table.rig).with_context(|| format!("{step:?}"))?;
        ensure!(stage != Stage::Resumed || home == to, "it is on {home} after {step:?}");
    }
    paused.resume(&table.rig)
}

#[test]
fn a_paused_domain_is_drained_by_the_engine() {
    in_sandbox(|options| moves_there_and_back(MigrationEngine::Decant, options));
}

#[test]
fn a_paused_domain_is_drained_by_qemus_stream() {
    in_sandbox(|options| moves_there_and_back(MigrationEngine::Libvirt, options));
}

#[test]
fn it_stays_paused_whenever_its_sources_agent_dies() {
    in_sandbox(|options| outlives(Victim::Agent(Source), options));
}

#[test]
fn it_stays_paused_whenever_its_destinations_agent_dies() {
    in_sandbox(|options| outlives(Victim::Agent(Destination), options));
}

#[test]
fn it_stays_paused_whenever_its_sources_libvirtd_dies() {
    in_sandbox(|options| outlives(Victim::Libvirtd(Source), options));
}

#[test]
fn it_stays_paused_whenever_its_destinations_libvirtd_dies() {
    in_sandbox(|options| outlives(Victim::Libvirtd(Destination), options));
}
