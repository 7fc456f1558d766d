//! A part of `decant-lab openstack faults`: does Nova keep a block-migrated server's newest disk?
//!
//! For each fault, one server is held at each step of its move, and the fault strikes them all. Nova then
//! cleans up or rolls back. The host in its record must have the last write that the guest has confirmed.

use std::fmt;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use decant_hold::{Holds, Point};
use serde::Serialize;

use super::cloud::{Cloud, INITRD_IMAGE, KERNEL_IMAGE, LOCAL_DISKS, Mover, POSTCOPY};
use super::node::COMPUTES;
use super::server::{Move, await_built, record_of};
use crate::clock::{self, Seconds};
use crate::history::Harm;
use crate::libvirt::side_by_side;
use crate::progress::progress;

const SOURCE: &str = COMPUTES[0];
const DESTINATION: &str = COMPUTES[1];

const INSTANCES: &str = "/var/lib/nova/instances";

const STEPS: [Point; 6] = [
    Point::SetUp,
    Point::Precopy,
    Point::BeforeCommit,
    Point::BeforeResume,
    Point::Postcopy,
    Point::BeforeConfirm,
];

/// Longer than a controller takes to discard the copy of a guest that has moved.
const CUT: Seconds = 25.0;

const AGENT_OUTAGE: Seconds = 8.0;

/// Nova never ends a migration whose nova-compute has died.
const SETTLING_TIME: Seconds = 90.0;

/// Nova's rollback on the destination is a message that nobody waits for.
const CLEANING_TIME: Seconds = 10.0;

const PATIENCE: Duration = Duration::from_secs(240);

/// What strikes the moves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
pub enum Fault {
    /// The link between the hosts is cut, and decant's controller reaches both
    Cut,
    /// The guest's machine is powered off from inside
    GuestOff,
    /// The source's QEMU is killed
    SourceQemu,
    /// The destination's QEMU is killed
    DestinationQemu,
    /// The source's agent is killed
    SourceAgent,
    /// The destination's agent is killed
    DestinationAgent,
    /// The destination loses power, and boots again
    DestinationHost,
    /// The source loses power, and with it the nova-compute that follows the move
    SourceHost,
}

/// Which host has the guest's last confirmed write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
enum Newest {
    RecordedHost,
    OtherHost,
    Nowhere,
}

/// One server's fault, and what came of it.
#[derive(Debug, Serialize)]
pub struct Trial {
    fault: Fault,
    step: String,
    /// Whether that step follows the commit.
    is_committed: bool,
    /// The migration's status in Nova.
    migration: String,
    /// The server's.
    status: String,
    /// The side that Nova's record names.
    host: &'static str,
    /// Each QEMU that is left: its side, and its state.
    copies: Vec<(&'static str, String)>,
    confirmed: u64,
    newest: Newest,
}

/// A server with no network, whose guest writes a growing number to its disk, and prints it once flushed.
struct Writer<'a> {
    cloud: &'a Cloud,
    id: String,
    domain: String,
    step: Point,
}

/// Gets a cloud ready for [`strike`].
pub fn prepare(cloud: &Cloud) -> Result<()> {
    cloud.configure([Mover::Decant; 2], &format!("{POSTCOPY}\n{LOCAL_DISKS}"))?;
    let image = format!(
        "image create --file /run/blank-disk --property kernel_id={KERNEL_IMAGE} \
         --property ramdisk_id={INITRD_IMAGE} --property hw_machine_type=q35 --property \
         os_command_line='console=ttyS0 quiet panic=-1 maxcpus=1 work=serve checked_mib=32' writer"
    );
    cloud.openstack(&image).map(drop)
}

/// Has the fault strike a move at each step. It leaves the servers for its caller to delete.
pub fn strike(cloud: &Cloud, fault: Fault) -> Result<Vec<Trial>> {
    let holds = cloud.rig.testbed.holds()?;
    let writers = side_by_side(STEPS, |step| Writer::create(cloud, step))?;
    let moves = side_by_side(&writers, |writer| writer.migrate(&holds))?;
    // The pause times out, so this move goes on to its step last.
    for writer in writers.iter().filter(|writer| matches!(writer.step, Point::BeforeCommit)) {
        holds.release(&writer.domain, Point::BeforePause)?;
        holds.await_held(&writer.domain, writer.step, PATIENCE)?;
    }
    let release =
        || writers.iter().try_for_each(|writer| holds.release(&writer.domain, writer.step));
    inject(cloud, fault, &writers, || Ok(release()?))?;

    let deadline = clock::now() + SETTLING_TIME;
    for (writer, moving) in writers.iter().zip(&moves) {
        while clock::now() < deadline
            && !(moving.is_over()? && record_of(cloud, &writer.id)?.task.is_none())
        {
            clock::sleep(0.5);
        }
    }
    clock::sleep(CLEANING_TIME);
    let judge = |(writer, moving): (&Writer<'_>, _)| {
        writer.judge(fault, moving).inspect(|trial| progress(trial))
    };
    writers.iter().zip(&moves).map(judge).collect()
}

/// Strikes, lets the moves go on by `release`, and heals.
fn inject(
    cloud: &Cloud,
    fault: Fault,
    writers: &[Writer<'_>],
    release: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let is_source = matches!(fault, Fault::SourceQemu | Fault::SourceAgent | Fault::SourceHost);
    let name = if is_source { SOURCE } else { DESTINATION };
    let node = cloud.node(name);
    match fault {
        Fault::Cut => {
            let source = cloud.node(SOURCE).host.address.ip();
            node.sh(&format!("ip route add blackhole {source}"))?;
            release()?;
            clock::sleep(CUT);
            node.sh(&format!("ip route delete blackhole {source}")).map(drop)
        }
        Fault::GuestOff => side_by_side(writers, Writer::power_off).and_then(|_| release()),
        Fault::SourceQemu | Fault::DestinationQemu => {
            for Writer { domain, .. } in writers {
                node.sh(&format!("kill -9 $(cat /run/libvirt/qemu/{domain}.pid)"))?;
            }
            release()
        }
        Fault::SourceAgent | Fault::DestinationAgent => {
            let killed = node.host.kill_agent()?;
            release()?;
            clock::sleep(AGENT_OUTAGE);
            (killed.heal)()
        }
        Fault::SourceHost | Fault::DestinationHost => {
            let off = node.host.power_off(Harm::Crashed, None)?;
            release().and_then(|()| (off.heal)())?;
            cloud.rig.await_libvirtd(name)?;
            node.restart_proxy()?;
            cloud.restart_compute(name)?;
            cloud.await_computes()
        }
    }
}

impl<'a> Writer<'a> {
    fn create(cloud: &'a Cloud, step: Point) -> Result<Self> {
        let id = cloud.openstack(&format!(
            "server create -f value -c id --flavor small --image writer --nic none --host {SOURCE} {step:?}"
        ))?;
        let this = Self { cloud, domain: await_built(cloud, &id)?, id, step };
        this.keep_console(SOURCE)?;
        this.await_write().map(|()| this)
    }

    /// Returns once the move waits at its step, or just before the pause if that step is in the pause.
    fn migrate(&self, holds: &Holds) -> Result<Move<'a>> {
        let Self { cloud, id, domain, step } = self;
        let first = match step {
            Point::BeforeCommit => Point::BeforePause,
            Point::Postcopy => Point::Precopy,
            _ => *step,
        };
        holds.hold(domain, first).and_then(|()| holds.hold(domain, *step))?;
        let moving = Move::start(cloud, id, domain, SOURCE)?;
        holds.await_held(domain, first, PATIENCE)?;
        self.keep_console(DESTINATION)?;
        if matches!(step, Point::Postcopy) {
            moving.order("force complete")?;
            holds.await_held(domain, *step, PATIENCE)?;
            holds.release(domain, first)?;
        }
        if matches!(step, Point::Postcopy | Point::BeforeConfirm) {
            self.await_write()?;
        }
        Ok(moving)
    }

    /// Gives the console's log a name that Nova does not delete.
    fn keep_console(&self, host: &str) -> Result<()> {
        let id = &self.id;
        self.cloud
            .node(host)
            .sh(&format!("ln {INSTANCES}/{id}/console.log /var/lib/nova/{id}.log"))
            .map(drop)
    }

    /// The last number that the guest has flushed, on either host.
    fn confirmed(&self) -> Result<u64> {
        let mut last = 0;
        for host in COMPUTES {
            let log =
                self.cloud.node(host).sh(&format!("cat /var/lib/nova/{}.log || true", self.id))?;
            let numbers =
                log.lines().filter_map(|line| line.trim().strip_prefix("lab: pass ")?.parse().ok());
            last = numbers.fold(last, u64::max);
        }
        Ok(last)
    }

    fn await_write(&self) -> Result<()> {
        let before = self.confirmed()?;
        self.cloud.retry(&format!("{} to write", self.domain), || {
            ensure!(self.confirmed()? > before + 1, "it has got to {before}");
            Ok(())
        })
    }

    /// The number on the server's disk on that host, if it has one.
    fn stored(&self, host: &str) -> Result<Option<u64>> {
        let id = &self.id;
        let text = self.cloud.node(host).sh(&format!(
            "qemu-img dd -U -O raw bs=512 count=1 if={INSTANCES}/{id}/disk of=/var/tmp/{id} || exit 0
             head -n 1 /var/tmp/{id}"
        ))?;
        Ok(text.parse().ok())
    }

    /// Writes to the ACPI register, as the guest would.
    fn power_off(&self) -> Result<()> {
        let has_arrived = matches!(self.step, Point::Postcopy | Point::BeforeConfirm);
        let node = self.cloud.node(if has_arrived { DESTINATION } else { SOURCE });
        let order = format!("virsh qemu-monitor-command {} --hmp 'o /h 0x604 0x2000'", self.domain);
        // A guest that is paused in the handover can do no such thing.
        match self.step {
            Point::BeforeCommit | Point::BeforeResume => Ok(()),
            _ => node.sh(&order).map(drop),
        }
    }

    fn judge(&self, fault: Fault, moving: &Move<'_>) -> Result<Trial> {
        let (record, confirmed) = (record_of(self.cloud, &self.id)?, self.confirmed()?);
        let recorded = COMPUTES.iter().position(|host| *host == record.host).context("no host")?;
        let newest = if self.stored(COMPUTES[recorded])? >= Some(confirmed) {
            Newest::RecordedHost
        } else if self.stored(COMPUTES[1 - recorded])? >= Some(confirmed) {
            Newest::OtherHost
        } else {
            Newest::Nowhere
        };
        let side = |host: &str| if host == SOURCE { "source" } else { "destination" };
        let copies = self.cloud.rig.copies(&self.domain)?;
        Ok(Trial {
            fault,
            step: format!("{:?}", self.step),
            is_committed: matches!(
                self.step,
                Point::BeforeResume | Point::Postcopy | Point::BeforeConfirm
            ),
            migration: moving.status()?,
            status: record.status,
            host: side(&record.host),
            copies: copies.into_iter().map(|(host, state)| (side(host), state)).collect(),
            confirmed,
            newest,
        })
    }
}

impl Trial {
    /// Nova's record must name the newest disk, and no copy may run elsewhere. A fault that ends no QEMU must
    /// leave the guest running. If the source's nova-compute has died after the commit, nobody writes a record, so then the
    /// newest disk need only be kept.
    pub fn is_right(&self) -> bool {
        let must_run =
            matches!(self.fault, Fault::Cut | Fault::SourceAgent | Fault::DestinationAgent);
        let is_in_place = match &self.copies[..] {
            [] => !must_run,
            [(host, state)] => *host == self.host && (state == "running" || !must_run),
            _ => false,
        };
        match self.fault {
            Fault::SourceHost if self.is_committed => self.newest != Newest::Nowhere,
            _ => self.newest == Newest::RecordedHost && is_in_place,
        }
    }
}

impl fmt::Display for Trial {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { fault, step, migration, status, host, copies, confirmed, newest, .. } = self;
        write!(
            f,
            "{fault:?} at {step}: Nova says {migration}, {status} on the {host}; write {confirmed} \
             is on {newest:?}; libvirt has {copies:?}"
        )
    }
}
