//! The guest as a libvirt domain, which either decant or `virsh migrate --live --parallel` moves.

use std::ops::Range;
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use anyhow::{Context, Result, bail, ensure};
use decant_api::controller::MigrateVm;
use decant_api::{MigrationId, Milestone, Phase};

use super::contender::{Contender, Events, fill, tune_tcp};
use super::qemus::{Printed, Qemus};
use super::{Mover, Trial};
use crate::clock::{self, Seconds};
use crate::libvirt::{MetalDomain, Rig};
use crate::qemu::metal::{Mailbox, VCPUS};
use crate::qemu::reached;
use crate::run::Reserve;
use crate::testbed::kib;

const NAME: &str = "metal";
const METAL: MetalDomain = MetalDomain { name: NAME, vcpus: VCPUS };

pub struct Domain {
    rig: Arc<Rig>,
    mover: Mover,
    reserve: Option<Reserve>,
    destination_events: Option<Printed>,
    qemus: Arc<Qemus>,
    under_way: Option<Move>,
}

enum Move {
    Decant(MigrationId),
    /// Gives the time at which `virsh` returned.
    Virsh(JoinHandle<Result<Seconds>>),
}

impl Domain {
    /// Starts it with `virsh`, and only then the agents. Also returns the source's events.
    pub fn boot(rig: Arc<Rig>, trial: &Trial) -> Result<(Self, Mailbox, Printed)> {
        let (source_events, destination_events) =
            (Printed::on(&rig, "a")?, Printed::on(&rig, "b")?);
        let mailbox = METAL.start(&rig, "a", trial.work.memory_mib)?;
        // Either mover would otherwise wait while the destination's libvirtd probes QEMU, once ever.
        rig.virsh("b", "domcapabilities")?;
        fill(&mailbox, trial)?;
        if let Mover::Multifd(limit_ms) = trial.mover {
            rig.testbed.hosts.iter().try_for_each(|host| host.enter(|| Ok(tune_tcp()?)))?;
            rig.virsh("a", &format!("migrate-setmaxdowntime {NAME} {limit_ms}"))?;
        } else {
            rig.testbed.start_agents()?;
            rig.retry("decant to list it", || rig.settle(NAME)?.context("it is not there"))?;
        }
        let reserve = Reserve::of(trial.work.memory_mib << 20, 0)?;
        let (qemus, destination_events) = (Qemus::watch(rig.clone())?, Some(destination_events));
        let domain =
            Self { rig, mover: trial.mover, reserve, destination_events, qemus, under_way: None };
        Ok((domain, mailbox, source_events))
    }
}

impl Contender for Domain {
    fn start(&mut self) -> Result<Box<dyn Events>> {
        if let Some(reserve) = self.reserve.take() {
            self.qemus.clone().feed(reserve);
        }
        let rig = self.rig.clone();
        self.under_way = Some(if self.mover == Mover::Decant {
            let request = MigrateVm { destination: Some("b".into()), parameters: None };
            Move::Decant(rig.testbed.insist(async |api| api.migrate_vm(NAME, &request).await)?.id)
        } else {
            let how =
                "--live --p2p --persistent --undefinesource --parallel --parallel-connections 16";
            let command = format!("migrate {how} {NAME} qemu+tcp://b/system");
            Move::Virsh(thread::spawn(move || rig.virsh("a", &command).map(|_| clock::now())))
        });
        Ok(Box::new(self.destination_events.take().expect("it starts once")))
    }

    fn finish(&mut self) -> Result<(Range<Seconds>, Mailbox)> {
        let copying = match self.under_way.take().expect("it was started") {
            Move::Decant(id) => {
                let migration = self.rig.await_end(id)?;
                ensure!(migration.phase == Phase::Completed, "{:?}", migration.failure);
                let at =
                    |milestone| reached(&migration, milestone).context("a milestone is missing");
                at(Milestone::Copying)?..at(Milestone::Ended)?
            }
            Move::Virsh(virsh) => {
                let end = virsh.join().expect("it does not panic")?;
                let job =
                    self.rig.virsh("b", &format!("domjobinfo {NAME} --completed --rawstats"))?;
                let bytes_and_rate = ["memory_processed", "memory_bps"].map(|key| kib(&job, key));
                let [Some(bytes), Some(rate)] = bytes_and_rate else { bail!("libvirt says {job}") };
                end - bytes as f64 / rate as f64..end
            }
        };
        Ok((copying, METAL.mailbox(&self.rig, "b")?))
    }

    fn cpu(&self) -> Seconds {
        self.qemus.movers_cpu()
    }
}
