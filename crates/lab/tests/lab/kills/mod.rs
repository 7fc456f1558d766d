//! Each process of a domain's move is killed at each of libvirt's calls, for each carrier.
//!
//! No operator helps. The guest must go on from where it was, on one host, which alone has its
//! definition and autostart. Only the death of the QEMU that has the guest's newest state may end it.

mod endings;
mod leases;
mod mirror;
mod network_disks;
mod owners;
mod paused;
mod relay;
mod seed;
mod variables;
mod versions;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::mpsc::Receiver;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use decant_api::{MigrationEngine, Postcopy, VmOutcome, VmState};
use decant_hold::Point;
use decant_lab::libvirt::Rig;
use decant_lab::libvirt::strikes::Side::{self, Destination, Source};
use decant_lab::testbed::{Injected, Libvirtd, Options};
use relay::Call::{Qmp, Remote};
use relay::Moment::{self, After, At, Before};
use relay::{Call, Relay, Release};
use rustix::process::{Pid, Signal, kill_process};

use crate::qemu::in_sandbox;

const RESUME: Call = Remote(28);
const SET_AUTOSTART: Call = Remote(29);
const SUSPEND: Call = Remote(34);
const BEGIN: Call = Remote(302);
const PREPARE: Call = Remote(303);
const PERFORM: Call = Remote(305);
const FINISH: Call = Remote(306);
const CONFIRM: Call = Remote(307);
/// A destination's first call after its definition and autostart are on the disk. It runs beside the source's Confirm.
const ANNOUNCE: Call = Qmp("announce-self");

const STEP_TIMEOUT: Duration = Duration::from_secs(120);

/// How far a move has got.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Stage {
    Uncommitted,
    /// Both QEMUs have the guest's newest state.
    Committed,
    /// The guest may have run on the destination.
    Resumed,
}

type Step = (Side, Moment, Stage);

fn steps(carrier: MigrationEngine) -> [Step; 10] {
    use Stage::{Committed, Resumed, Uncommitted};
    let [stopping, stopped] = match carrier {
        MigrationEngine::Decant => [After(SUSPEND), After(Qmp("xen-save-devices-state"))],
        MigrationEngine::Libvirt => [Before(PERFORM), After(PERFORM)],
    };
    [
        (Source, After(BEGIN), Uncommitted),
        (Destination, After(PREPARE), Uncommitted),
        (Source, After(Qmp("blockdev-add")), Uncommitted),
        (Source, stopping, Uncommitted),
        (Source, stopped, Uncommitted),
        (Destination, Before(FINISH), Committed),
        (Destination, After(FINISH), Committed),
        (Destination, After(RESUME), Resumed),
        (Destination, After(ANNOUNCE), Resumed),
        (Source, Before(CONFIRM), Resumed),
    ]
}

/// Where a destination lends a domain its autostart, and where it makes that last.
const AUTOSTART_STEPS: [Step; 2] = [
    (Destination, After(SET_AUTOSTART), Stage::Committed),
    (Destination, At(Point::Settling), Stage::Resumed),
];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Victim {
    Agent(Side),
    Libvirtd(Side),
    Qemu(Side),
    Guard,
    Controller,
}

impl Victim {
    fn may_take_the_guest(self, stage: Stage) -> bool {
        [(Self::Qemu(Source), Stage::Uncommitted), (Self::Qemu(Destination), Stage::Resumed)]
            .contains(&(self, stage))
    }

    /// Whether the guest must run before this process is back.
    fn is_dispensable(self, stage: Stage) -> bool {
        match self {
            Self::Agent(Destination) => stage != Stage::Committed,
            Self::Libvirtd(Destination) => stage == Stage::Resumed,
            Self::Libvirtd(Source) => stage != Stage::Uncommitted,
            Self::Qemu(_) => !self.may_take_the_guest(stage),
            Self::Agent(Source) | Self::Guard | Self::Controller => true,
        }
    }
}

/// A guest that checks its RAM and its disk, and counts on a console that both hosts append to.
struct Guest {
    name: String,
    home: &'static str,
    console: PathBuf,
    /// Its image, if that is on its host's own storage.
    local_disk: Option<String>,
}

impl Guest {
    fn build() -> Result<()> {
        let source =
            Path::new(env!("CARGO_MANIFEST_DIR")).join("../../checks/findings/libvirt/lib");
        let options = "-m32 -O1 -ffreestanding -fno-pic -fno-stack-protector -nostdlib -static \
                       -Wl,-N,-Ttext=0x100000,--build-id=none -o";
        let built = (Command::new("gcc").args(options.split(' ')))
            .args([Libvirtd::shared_directory().join("guest"), source.join("guest.c")])
            .output()?;
        ensure!(built.status.success(), "{}", String::from_utf8_lossy(&built.stderr));
        Ok(())
    }

    fn boot(rig: &Rig, name: String, carrier: MigrationEngine) -> Result<Self> {
        let file = format!("{}/{name}.qcow2", Libvirtd::shared_directory().display());
        rig.run("a", &format!("qemu-img create -f qcow2 {file} 16M"))?;
        let disk = format!("<driver type='qcow2' cache='none'/><source file='{file}'/>");
        Self::boot_on(rig, name, carrier, ("file", &disk))
    }

    /// With a disk of that type, driver and source.
    fn boot_on(
        rig: &Rig,
        name: String,
        carrier: MigrationEngine,
        disk: (&str, &str),
    ) -> Result<Self> {
        Self::boot_with(rig, name, carrier, disk, "")
    }

    /// With these `devices` too.
    fn boot_with(
        rig: &Rig,
        name: String,
        carrier: MigrationEngine,
        (kind, disk): (&str, &str),
        devices: &str,
    ) -> Result<Self> {
        let shared = Libvirtd::shared_directory().display().to_string();
        let mark = match carrier {
            MigrationEngine::Decant => "",
            MigrationEngine::Libvirt => "<d:engine xmlns:d='urn:decant:engine'>libvirt</d:engine>",
        };
        let xml = format!(
            "<domain type='qemu'><name>{name}</name><metadata>{mark}</metadata>
             <memory unit='MiB'>64</memory><features><acpi/></features>
             <os><type arch='x86_64' machine='q35'>hvm</type>
               <kernel>{shared}/guest</kernel><cmdline>D16</cmdline></os>
             <devices><emulator>/usr/bin/qemu-system-x86_64</emulator>
               <disk type='{kind}'>{disk}
                 <target dev='vda' bus='virtio'/><address type='pci' slot='16'/></disk>
               {devices}
               <serial type='pty'><log file='{shared}/{name}.console' append='on'/></serial>
             </devices></domain>"
        );
        fs::write(format!("{shared}/{name}.xml"), xml)?;
        rig.virsh("a", &format!("define {shared}/{name}.xml"))?;
        rig.virsh("a", &format!("autostart {name}"))?;
        rig.virsh("a", &format!("start {name}"))?;
        let guest = Self {
            console: format!("{shared}/{name}.console").into(),
            name,
            home: "a",
            local_disk: None,
        };
        guest.await_tick(rig)?;
        rig.settle(&guest.name)?;
        Ok(guest)
    }

    /// A second copy, or an older one, would repeat a number.
    fn ticks(&self) -> Result<usize> {
        let console = fs::read_to_string(&self.console)?;
        let lines =
            console.split_inclusive('\n').filter(|it| it.ends_with('\n') && *it != "ready\n");
        for (number, line) in lines.clone().enumerate() {
            ensure!(
                line == format!("tick {number}\n"),
                "the guest says {line:?} for tick {number}"
            );
        }
        Ok(lines.count())
    }

    fn await_tick(&self, rig: &Rig) -> Result<()> {
        let before = self.ticks()?;
        rig.retry("the guest to run", || {
            ensure!(self.ticks().ok() != Some(before), "it is frozen");
            Ok(())
        })
    }

    /// Returns once the controller knows. An order fails if its agent has seen a pause or a resume since.
    fn suspend(&self, rig: &Rig) -> Result<()> {
        rig.virsh(self.home, &format!("suspend {}", self.name))?;
        rig.settle_as(&self.name, VmState::Paused)?.context("the guest is dead").map(drop)
    }

    /// The hosts on which `virsh list` has it, with that filter.
    fn hosts_with(&self, rig: &Rig, filter: &str) -> Result<Vec<&'static str>> {
        let mut hosts = Vec::new();
        for &host in rig.hosts() {
            let names = rig.virsh(host, &format!("list --all --name {filter}"))?;
            hosts.extend(names.lines().any(|it| it.trim() == self.name).then_some(host));
        }
        Ok(hosts)
    }

    fn check_at_rest(&self, rig: &Rig) -> Result<()> {
        let Self { name, home, .. } = self;
        rig.retry("the move to be cleared up", || {
            for filter in ["", "--persistent", "--autostart"] {
                let hosts = self.hosts_with(rig, filter)?;
                ensure!(hosts == [*home], "it runs on {home}, and {hosts:?} list it {filter}");
            }
            let job = rig.virsh(home, &format!("domjobinfo {name}"))?;
            ensure!(job.contains("None"), "a job is left: {job}");
            self.local_disk.iter().try_for_each(|_| self.check_no_mirror(rig))
        })?;
        // A resume blocker that was left would refuse this.
        self.suspend(rig)?;
        self.local_disk
            .iter()
            .try_for_each(|disk| self.check_image(rig, home, disk, self.ticks()?))?;
        rig.virsh(home, &format!("resume {name}"))?;
        self.await_tick(rig)?;
        self.ticks().and(rig.settle(name)).map(drop)
    }
}

struct Table {
    rig: Rig,
    relays: Vec<Relay>,
    carrier: MigrationEngine,
    victim: Victim,
    has_local_disk: bool,
}

impl Table {
    fn start(carrier: MigrationEngine, victim: Victim, options: Options) -> Result<Self> {
        let socket = toml::toml!(socket = (relay::SOCKET));
        let rig = Rig::start_with(2, 10.0, options, |table| table.extend(socket))?;
        let relays = rig.testbed.hosts.iter().map(|host| host.enter(|| Ok(Relay::start()?)));
        let relays = relays.collect::<Result<_>>()?;
        rig.testbed.start_agents()?;
        Guest::build()?;
        Ok(Self { rig, relays, carrier, victim, has_local_disk: false })
    }

    fn run(&self) -> Result<()> {
        let boot = |name: String| match self.has_local_disk {
            true => Guest::boot_local(&self.rig, &name, "", ""),
            false => Guest::boot(&self.rig, name, self.carrier),
        };
        self.run_with(boot, |_| Ok(()))
    }

    /// `check` sees each guest that has outlived a trial.
    fn run_with(
        &self,
        boot: impl Fn(String) -> Result<Guest>,
        check: impl Fn(&Guest) -> Result<()>,
    ) -> Result<()> {
        let (mut survivor, mut kills) = (None, 0);
        let steps = if self.has_local_disk { mirror::steps() } else { steps(self.carrier) };
        for (number, step) in steps.into_iter().chain(AUTOSTART_STEPS).enumerate() {
            let guest = survivor.map_or_else(|| boot(format!("web{number}")), Ok)?;
            survivor = self.trial(guest, step, &mut kills).with_context(|| format!("{step:?}"))?;
            survivor.iter().try_for_each(&check).with_context(|| format!("{step:?}"))?;
        }
        // The engine's guard comes and goes with the pause, and a destination's QEMU with Prepare.
        let least = match self.victim {
            Victim::Guard => 2,
            Victim::Qemu(Destination) => 11,
            _ => 12,
        };
        ensure!(kills >= least, "only {kills} kills found their process");
        Ok(())
    }

    /// Returns the guest, unless it has died.
    fn trial(&self, mut guest: Guest, step: Step, kills: &mut u32) -> Result<Option<Guest>> {
        let (Self { rig, victim, .. }, (side, moment, stage)) = (self, step);
        let (from, to) = (guest.home, if guest.home == "a" { "b" } else { "a" });
        let host = |side| if side == Source { from } else { to };
        let held = self.relays[usize::from(host(side) == "b")].hold_for(moment, &guest.name);
        let (name, holds) = (guest.name.clone(), rig.testbed.holds()?);
        let point = match moment {
            At(point) => Some(point),
            After(ANNOUNCE) => Some(Point::BeforeConfirm),
            _ => None,
        };
        point.iter().try_for_each(|&point| holds.hold(&name, point))?;
        std::thread::scope(|scope| {
            // The order is answered only after the first steps, or not at all.
            scope.spawn(|| self.order(&name, to));
            let release = match moment {
                At(point) => holds.await_held(&name, point, STEP_TIMEOUT).map(|()| None)?,
                _ => Some(self.await_held(&held, &name)?),
            };
            let killed = self.kill(&name, host)?;
            *kills += u32::from(killed.acted);
            point.iter().try_for_each(|&point| holds.release(&name, point))?;
            release.iter().try_for_each(|it| it.send(*victim != Victim::Agent(side)))?;
            if victim.is_dispensable(stage) {
                guest.await_tick(rig)?;
            }
            (killed.heal)()
        })?;
        let home = rig.settle(&name)?;
        let last = self.last_move(&name)?;
        let outcome = last.failure.as_ref().map(|it| it.vm_outcome);
        println!("{step:?}: it runs on {home:?}, and {:?}", last.failure);
        ensure!(last.engine == self.carrier && last.source == from, "{last:?}");
        let Some(home) = home else {
            ensure!(victim.may_take_the_guest(stage), "the guest is dead: {last:?}");
            ensure!(!guest.hosts_with(rig, "--persistent")?.is_empty(), "its definition is lost");
            return guest.ticks().map(|_| None);
        };
        // A guest that has run for less than a tick leaves no sign of that on its console.
        ensure!(stage != Stage::Resumed || home == to, "an older copy runs on {home}");
        let truth = (home == from).then_some(VmOutcome::Stayed);
        ensure!(outcome == truth, "it runs on {home}, after {last:?}");
        guest.home = home;
        guest.check_at_rest(rig)?;
        Ok(Some(guest))
    }

    /// Waits until a relay holds a call of that domain's move.
    fn await_held(&self, held: &Receiver<Release>, name: &str) -> Result<Release> {
        let release = held.recv_timeout(STEP_TIMEOUT);
        release.with_context(|| format!("it never came: {:?}", self.last_move(name)))
    }

    fn last_move(&self, name: &str) -> Result<decant_api::Migration> {
        let moves = self.rig.testbed.insist(async |api| api.migrations().await)?;
        let last = moves.into_iter().filter(|it| it.vm == name).max_by_key(|it| it.epoch);
        last.context("the move is not listed")
    }

    /// Asks until the controller has taken the order, whatever comes of that.
    fn order(&self, name: &str, to: &str) {
        let testbed = &self.rig.testbed;
        let parameters = decant_api::Parameters { postcopy: Postcopy::Never, ..Default::default() };
        let request = decant_api::controller::MigrateVm {
            destination: Some(to.into()),
            parameters: Some(parameters),
        };
        let count = || testbed.insist(async |api| api.migrations().await).map(|it| it.len());
        let before = count().ok();
        let taken = self.rig.retry("the order to be taken", || {
            let answer = testbed.runtime.block_on(testbed.api.migrate_vm(name, &request));
            ensure!(answer.is_ok() || count().ok() != before, "{answer:?}");
            Ok(())
        });
        taken.unwrap_or_else(|why| println!("{why:#}"));
    }

    fn kill(&self, name: &str, host: impl Fn(Side) -> &'static str) -> Result<Injected<'_>> {
        let testbed = &self.rig.testbed;
        let kill_those = |side, file: &str, mark: &str| {
            let is_meant = |pid: &Pid| {
                fs::read_to_string(format!("/proc/{pid}/{file}")).is_ok_and(|it| it.contains(mark))
            };
            let meant = testbed.host(host(side)).processes()?.into_iter().filter(is_meant);
            let killed = Vec::from_iter(meant.filter(|&it| kill_process(it, Signal::KILL).is_ok()));
            // A signal takes a while, and the move must not go past the step that it is aimed at.
            let is_alive = |pid: &Pid| fs::read_link(format!("/proc/{pid}/exe")).is_ok();
            crate::support::eventually("them to die", || !killed.iter().any(is_alive));
            Ok(Injected::once(!killed.is_empty()))
        };
        match self.victim {
            Victim::Agent(side) => testbed.host(host(side)).kill_agent(),
            Victim::Libvirtd(side) => testbed.host(host(side)).kill_libvirtd(),
            Victim::Qemu(side) => kill_those(side, "cmdline", &format!("guest={name},")),
            Victim::Guard => kill_those(Source, "comm", "decant-guard"),
            Victim::Controller => Ok(Injected {
                acted: testbed.control.kill_controllers()?,
                heal: Box::new(|| testbed.control.start_controllers()),
            }),
        }
    }
}

macro_rules! tests {
    ($($name:ident: $victim:expr,)*) => {
        tests!(with_a_local_disk, Decant, true, $($name: $victim,)*);
        tests!(by_the_engine, Decant, false, $($name: $victim,)*);
        tests!(by_qemus_stream, Libvirt, false, $($name: $victim,)*);
    };
    ($module:ident, $carrier:ident, $has_local_disk:literal, $($name:ident: $victim:expr,)*) => {
        mod $module {
            use super::*;
            $(#[test]
            fn $name() {
                in_sandbox(|options| {
                    let table = Table::start(MigrationEngine::$carrier, $victim, options)?;
                    Table { has_local_disk: $has_local_disk, ..table }.run()
                });
            })*
        }
    };
}

tests! {
    a_domain_outlives_its_sources_agent: Victim::Agent(Source),
    a_domain_outlives_its_destinations_agent: Victim::Agent(Destination),
    a_domain_outlives_its_sources_libvirtd: Victim::Libvirtd(Source),
    a_domain_outlives_its_destinations_libvirtd: Victim::Libvirtd(Destination),
    a_domain_outlives_its_sources_qemu_after_the_commit: Victim::Qemu(Source),
    a_domain_outlives_its_destinations_qemu_until_the_resume: Victim::Qemu(Destination),
    a_domain_outlives_its_guard: Victim::Guard,
    a_domain_outlives_the_controller: Victim::Controller,
}
