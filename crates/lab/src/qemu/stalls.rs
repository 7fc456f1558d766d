//! `decant-lab bench stalls`: how long a huge KVM guest stands still, outside any pause.
//!
//! Starting and stopping write tracking costs as much for a hole as for data, so a sparse guest
//! stands in for a full one that the machine has no room for. The vCPUs time their own stalls.

use std::fmt;

use anyhow::{Result, ensure};
use decant_api::{Parameters, Phase, VmState};
use serde::Serialize;

use super::Rig;
use super::metal::{self, Mailbox, Work};
use crate::clock::{self, Seconds};
use crate::testbed::Options;

const WORK: Work = Work::new(256, 128, 0.1);

/// Bytes a second. At this rate a move is still in its first round when it is cancelled.
const BANDWIDTH: u64 = 1 << 20;

/// For how long the guest is watched after each step.
const WATCH: Seconds = 1.0;

/// The longest stall of any vCPU in each step of each repeat, in milliseconds.
#[derive(Debug, Default, Serialize)]
pub struct Report {
    /// With no move under way: the machine's own noise.
    pub undisturbed_ms: Vec<f64>,
    /// From the request until pages have been flowing for a second.
    pub tracking_ms: Vec<f64>,
    /// From the cancel until a second after the VM is `running` again.
    pub cancel_ms: Vec<f64>,
    /// How many page checks failed in the guest.
    pub wrong_pages: u64,
}

/// Starts and cancels `repeats` moves of a VM of `memory_gib`. Call it in a sandbox.
pub fn measure(memory_gib: u64, repeats: u64, options: Options) -> Result<Report> {
    let rig = Rig::start(&[("a", &[]), ("b", &[])], 25.0, options)?;
    let mailbox = metal::boot_sparse(&rig, memory_gib << 10, WORK)?;
    let mut report = Report::default();
    watch(&mailbox)?;
    for _ in 0..repeats {
        report.undisturbed_ms.push(watch(&mailbox)?);

        let id =
            rig.send_with("b", Parameters { bandwidth: Some(BANDWIDTH), ..Parameters::default() })?;
        rig.until(id, |it| it.phase == Phase::Active && it.stats.sent_bytes > 0)?;
        report.tracking_ms.push(watch(&mailbox)?);

        rig.testbed.insist(async |api| api.cancel(id).await)?;
        ensure!(rig.settle()? == (VmState::Running, "a".into()), "the VM did not stay");
        report.cancel_ms.push(watch(&mailbox)?);
    }
    report.wrong_pages = mailbox.sweep()?;
    Ok(report)
}

fn watch(mailbox: &Mailbox) -> Result<f64> {
    clock::sleep_until(clock::now() + WATCH);
    Ok(mailbox.take_longest_stall()? * 1e3)
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "The longest stall of any vCPU, in ms:")?;
        writeln!(f, "  undisturbed         {:.1?}", self.undisturbed_ms)?;
        writeln!(f, "  as tracking starts  {:.1?}", self.tracking_ms)?;
        writeln!(f, "  after a cancel      {:.1?}", self.cancel_ms)?;
        write!(f, "{} wrong pages", self.wrong_pages)
    }
}
