//! The kinds that only the nested machine can run: pages of 1 GiB, and a guest that runs a guest.
//!
//! Their guest, `guests/inner`, has no operating system, since it runs under two emulators or three.

use std::fs;

use anyhow::{Context, Result, ensure};
use decant_api::controller::MigrateVm;
use decant_api::{MigrationEngine, MigrationId, Milestone, Parameters, Phase, Postcopy, VmOutcome};
use decant_hold::Point;

use super::Outcome;
use super::comparison::{Compared, move_and_compare};
use crate::libvirt::domain::{Domain, Kind};
use crate::libvirt::rig::Rig;
use crate::progress::progress;
use crate::qemu::{parameters, reached};

/// What the nested machine's kernel needs for a kind. One page is for each host.
pub fn kernel_args(kind: Kind) -> &'static str {
    if kind == Kind::Gigantic { "default_hugepagesz=1G hugepagesz=1G hugepages=2" } else { "" }
}

/// One such domain, from its start until its verdict.
pub struct Bare<'a> {
    pub rig: &'a Rig,
    pub domain: &'a Domain,
    pub outcome: &'a mut Outcome,
}

impl Bare<'_> {
    /// Its source's agent is killed in its first move. Then it moves there, back, and there to be compared.
    pub fn move_and_check(&mut self) -> Result<()> {
        let (rig, Domain { name, kind, .. }) = (self.rig, self.domain);
        fs::copy(rig.images.join("inner.elf"), self.domain.file("kernel"))?;
        fs::write(self.domain.file("xml"), self.xml())?;
        rig.virsh("a", &format!("define {}", self.domain.file("xml").display()))?;
        rig.virsh("a", &format!("start {name}"))?;
        self.await_laps()?;
        rig.testbed.start_agents()?;
        self.expect_on("a")?;
        self.kill_source_in_precopy()?;

        let has_postcopy = !kind.has_no_postcopy();
        let postcopy = if has_postcopy { Postcopy::Never } else { Postcopy::Auto };
        self.follow(self.send("b", postcopy)?, "b", false)?;
        let back = match has_postcopy {
            true => rig.send_in_postcopy(name, "a")?,
            false => self.send("a", Postcopy::Force)?,
        };
        self.follow(back, "a", has_postcopy)?;
        let Compared { migration, pages, wrong_pages } = move_and_compare(rig, name, "a", "b")?;
        (self.outcome.pages_compared, self.outcome.wrong_pages) = (pages, wrong_pages);
        ensure!(wrong_pages == 0, "{wrong_pages} of its {pages} pages differ from its source's");
        self.follow(migration.id, "b", false)?;
        rig.virsh("b", &format!("destroy {name}")).map(drop)
    }

    /// Whatever it allows, an emulated host needs a long pause to finish in precopy.
    fn send(&self, to: &str, postcopy: Postcopy) -> Result<MigrationId> {
        let parameters = Some(Parameters { postcopy, ..parameters(Postcopy::Never) });
        self.rig
            .testbed
            .order_move(&self.domain.name, &MigrateVm { destination: Some(to.into()), parameters })
    }

    fn xml(&self) -> String {
        let Domain { name, kind, .. } = self.domain;
        let [kernel, console] = ["kernel", "console"].map(|it| self.domain.file(it));
        let (memory_mib, backing, cmdline) = match kind {
            Kind::Gigantic => (1024, "<hugepages><page size='1' unit='GiB'/></hugepages>", "alone"),
            _ => (64, "<source type='anonymous'/>", "nest"),
        };
        // QEMU's emulator corrupts a vCPU that runs on the nested machine's CPU 0.
        format!(
            "<domain type='kvm'>
               <name>{name}</name>
               <memory unit='MiB'>{memory_mib}</memory>
               <memoryBacking>{backing}</memoryBacking>
               <vcpu>1</vcpu>
               <cputune><vcpupin vcpu='0' cpuset='1-3'/></cputune>
               <os><type arch='x86_64' machine='q35'>hvm</type><kernel>{}</kernel><cmdline>{cmdline}</cmdline></os>
               <features><acpi/></features>
               <cpu mode='host-passthrough'/>
               <on_reboot>destroy</on_reboot>
               <devices>
                 <controller type='usb' model='none'/>
                 <serial type='pty'><log file='{}' append='on'/></serial>
               </devices>
             </domain>",
            kernel.display(),
            console.display()
        )
    }

    /// Waits until the guest has checked its pages from first to last.
    fn await_laps(&mut self) -> Result<()> {
        let count = |word| {
            let console = fs::read_to_string(self.domain.file("console"))?;
            anyhow::Ok(console.matches(word).count() as u64)
        };
        let laps = || Ok(count("tick")? + count("FAIL")?);
        let enough = laps()? + 2;
        let has_lapped =
            || laps().and_then(|laps| (laps >= enough).then_some(laps).context("it is slow"));
        let (checks, failures) = (self.rig.retry("its guest's laps", has_lapped)?, count("FAIL")?);
        (self.outcome.guest_checks, self.outcome.guest_check_failures) = (checks, failures);
        ensure!(failures == 0, "its guest has found a wrong page");
        Ok(())
    }

    fn expect_on(&mut self, host: &str) -> Result<()> {
        let found = self.rig.settle(&self.domain.name)?;
        ensure!(found == Some(host), "it is on {found:?}, not on {host}");
        self.await_laps()
    }

    fn kill_source_in_precopy(&mut self) -> Result<()> {
        let (rig, name) = (self.rig, &self.domain.name);
        let holds = rig.testbed.holds()?;
        holds.hold(name, Point::Precopy)?;
        // A release build has no hold, so its move is slow instead.
        let parameters = Some(Parameters { bandwidth: Some(1 << 20), ..Parameters::default() });
        let id = rig
            .testbed
            .order_move(name, &MigrateVm { destination: Some("b".into()), parameters })?;
        let migration = rig.retry("its first pages", || {
            let migration = rig.testbed.runtime.block_on(rig.testbed.api.migration(id))?;
            ensure!(migration.stats.sent_bytes > 0 || migration.phase.is_over(), "{migration:?}");
            Ok(migration)
        })?;
        ensure!(!migration.phase.is_over(), "a move failed: {:?}", migration.failure);
        let killed = rig.testbed.host("a").kill_agent()?;
        holds.release(name, Point::Precopy)?;
        self.await_laps()?;
        (killed.heal)()?;
        let failure = rig.await_end(id)?.failure;
        ensure!(
            failure.as_ref().is_some_and(|it| it.vm_outcome == VmOutcome::Stayed),
            "{failure:?}"
        );
        self.expect_on("a")
    }

    fn follow(&mut self, id: MigrationId, to: &str, in_postcopy: bool) -> Result<()> {
        let migration = self.rig.await_end(id)?;
        ensure!(migration.phase == Phase::Completed, "a move failed: {:?}", migration.failure);
        (self.outcome.moves, self.outcome.carrier) =
            (self.outcome.moves + 1, Some(migration.engine));
        ensure!(migration.engine == MigrationEngine::Decant, "it went by {:?}", migration.engine);
        self.expect_on(to)?;
        let migration = self.rig.await_end(id)?;
        let was_in_postcopy = reached(&migration, Milestone::Postcopy).is_some();
        ensure!(was_in_postcopy == in_postcopy, "it was in postcopy: {was_in_postcopy}");
        let pause_ms = migration.stats.downtime_us.unwrap_or_default() / 1000;
        let rounds = Vec::from_iter(migration.stats.rounds.iter().map(|round| round.pages).take(6));
        progress(format_args!(
            "{} to {to}: paused {pause_ms} ms, after rounds of {rounds:?}",
            self.domain.name
        ));
        Ok(())
    }
}
