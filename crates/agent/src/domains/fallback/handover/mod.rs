//! Which copy may run, around libvirt's own migration. No I/O.
//!
//! Left to itself, libvirt resumes the destination in Finish, and the source if Finish seems to have
//! failed. One lost reply then runs both. So the domain arrives paused, and its agent resumes it only
//! when the source's copy cannot run: see [`Handover`]. That agent records first that the guest may
//! run, so without that record it can vouch that it never did.
//!
//! Each end is a stage, which is recorded, and a function from what libvirt shows to the next step.
//! Every action may be repeated, so a later agent goes on from the record.

pub mod destination;
pub mod source;
#[cfg(test)]
mod tests;

use decant_api::VmOutcome;
use serde::{Deserialize, Serialize};

/// What lets the destination resume the guest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Handover {
    /// The source's QEMU has the [bar](decant_domain::resume_blocker) up, so the destination resumes the
    /// guest as soon as it has it. After a failure the source waits for the destination's word.
    Barred,
    /// The source's QEMU is too old for the bar, and libvirt may resume it for as long as it lives.
    /// The destination waits for word that it has ended.
    Awaited,
    /// libvirt resumes the guest. Only a migration that an earlier release began is of this kind.
    #[default]
    ByLibvirt,
}

/// What the controller or an operator has decided about a held copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Verdict {
    Resume,
    /// `is_elsewhere`: another host has the whole VM, so this definition is not the only one.
    Discard {
        is_elsewhere: bool,
    },
}

/// What has become of this host's copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum CopyIs {
    Leaving,
    Incoming,
    Running,
    Held,
    Gone,
}

/// What one end says of the migration. Once it has said that it is over, it says nothing else.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Completed,
    Failed(VmOutcome),
}
