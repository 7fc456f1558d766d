//! Who moves the domain, and how an operator would have them do it.

use std::ops::Range;
use std::thread;

use anyhow::{Result, bail, ensure};
use decant_api::controller::{Drain, MigrateVm};
use serde::{Deserialize, Serialize};

use super::case::{Case, Contents, Plan};
use crate::clock::{self, Seconds};
use crate::libvirt::Rig;
use crate::progress::progress;
use crate::testbed::Libvirtd;

/// How long a move may take.
const PATIENCE: Seconds = 600.0;

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, clap::ValueEnum,
)]
#[serde(rename_all = "kebab-case")]
pub enum Mover {
    /// `decant host drain`
    Decant,
    /// `virsh migrate --tls`, with the best options for the case
    Virsh,
    /// `virsh migrate` through `decant proxy`, with Nova's options
    Proxy,
}

impl Mover {
    pub fn has(self, case: Case) -> bool {
        self == Self::Decant || case != Case::Comparison
    }
}

/// One move of one domain.
#[derive(Clone, Copy)]
pub struct Journey<'a> {
    pub rig: &'a Rig,
    pub mover: Mover,
    pub plan: Plan,
    pub domain: &'a str,
    pub from: &'static str,
    pub to: &'static str,
}

impl Journey<'_> {
    /// Returns the time from the request until the source may be switched off.
    pub fn make(self) -> Result<Range<Seconds>> {
        let started = clock::now();
        if self.mover != Mover::Decant {
            return self.migrate().map(|()| started..clock::now());
        }
        let (testbed, from) = (&self.rig.testbed, self.from);
        testbed.insist(async |api| api.drain(from).await)?;
        let drained = async {
            let mut states = testbed.api.watch_host(from).await?;
            loop {
                match states.next().await?.drain {
                    Some(Drain::Drained) => return Ok(clock::now()),
                    Some(Drain::Blocked { blockers }) => bail!("it is blocked: {blockers:?}"),
                    _ => {}
                }
            }
        };
        let limited =
            async { tokio::time::timeout(clock::until(started + PATIENCE), drained).await };
        let ended = testbed.runtime.block_on(limited)??;
        testbed.insist(async |api| api.uncordon(from).await)?;
        Ok(started..ended)
    }

    /// Starts the move, and cancels it once the source has sent so many bytes.
    pub fn cancel_after(self, bytes: u64) -> Result<()> {
        let (rig, domain) = (self.rig, self.domain);
        let enough = self.sent_bytes(self.from)? + bytes;
        let wait = |has_ended: &dyn Fn() -> Result<bool>| self.await_sent(enough, has_ended);
        if self.mover == Mover::Decant {
            let testbed = &rig.testbed;
            let order = MigrateVm { destination: Some(self.to.into()), parameters: None };
            let id = testbed.order_move(domain, &order)?;
            wait(&|| Ok(testbed.insist(async |api| api.migration(id).await)?.phase.is_over()))?;
            testbed.insist(async |api| api.cancel(id).await)?;
            rig.await_end(id)?;
            ensure!(rig.settle(domain)? == Some(self.from), "the cancel came too late");
            return Ok(());
        }
        thread::scope(|scope| {
            let command = scope.spawn(|| self.migrate());
            wait(&|| Ok(command.is_finished()))?;
            self.virsh(&format!("domjobabort {domain}"))?;
            let outcome = command.join().expect("it does not panic");
            ensure!(outcome.is_err(), "the cancel came too late");
            Ok(())
        })
    }

    /// Copies the disk ahead, if this mover can.
    pub fn prepare(self) -> Result<()> {
        let help = self.rig.testbed.cli()?.args(["host", "drain", "--help"]).output()?.stdout;
        if self.mover != Mover::Decant || !String::from_utf8_lossy(&help).contains("--prepare") {
            progress("this mover cannot copy ahead");
            return Ok(());
        }
        let mut cli = self.rig.testbed.cli()?;
        cli.args(["host", "drain", self.from, "--prepare"]).stdout(std::io::stderr());
        cli.arg(format!("--bandwidth={}mbit", (self.plan.link_gbit * 1e3).round()));
        let status = cli.status()?;
        ensure!(status.success(), "`decant host drain --prepare` ended with {status}");
        Ok(())
    }

    /// Waits until the source's count of [sent bytes](Self::sent_bytes) is `enough`.
    pub fn await_sent(self, enough: u64, has_ended: &dyn Fn() -> Result<bool>) -> Result<()> {
        while self.sent_bytes(self.from)? < enough {
            ensure!(!has_ended()?, "the copy ended before it had sent the disk");
            clock::sleep(0.005);
        }
        Ok(())
    }

    /// What a host's link has carried from it so far.
    pub fn sent_bytes(self, host: &str) -> Result<u64> {
        self.rig.testbed.host(host).with_link(|link| link.sent_bytes())
    }

    fn migrate(self) -> Result<()> {
        let Self { plan, domain, to, .. } = self;
        let copy = if plan.contents == Contents::Overlay { "inc" } else { "all" };
        let mut options = format!("--copy-storage-{copy} --migrate-disks vda");
        if self.mover == Mover::Proxy {
            options += " --auto-converge";
        } else {
            options += " --tls";
            if plan.contents == Contents::Preallocated {
                options += " --migrate-disks-detect-zeroes vda";
            }
            options += virsh_pacing(plan.writes);
        }
        let manner = "--live --p2p --persistent --undefinesource";
        self.virsh(&format!("migrate {manner} {options} {domain} qemu+tcp://{to}/system"))
    }

    fn virsh(self, arguments: &str) -> Result<()> {
        let socket = match self.mover {
            Mover::Proxy => Libvirtd::PROXY_SOCKET,
            _ => "/run/libvirt/libvirt-sock",
        };
        let connect = format!("--connect qemu+unix:///system?socket={socket}");
        self.rig.virsh(self.from, &format!("{connect} {arguments}")).map(drop)
    }
}

/// The option without which virsh's mirror never catches up with so many writes a second, if it needs one.
pub fn virsh_pacing(writes: u32) -> &'static str {
    if writes > 1000 { " --copy-storage-synchronous-writes" } else { "" }
}
