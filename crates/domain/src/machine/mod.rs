//! The decisions of a domain's move, as functions of values. Nothing here does I/O.
//!
//! Each side has one `next`, from its [`Ledger`], what the host shows and the last call's answer to the next
//! call. A runner makes that call, and so does the simulator, against a fake libvirtd.

pub(crate) mod destination;
mod evidence;
#[cfg(test)]
mod evidence_model;
mod ledger;
pub(crate) mod recovery;
#[cfg(test)]
mod simulator;
pub(crate) mod source;

pub(crate) use self::evidence::{Ending, Evidence};
pub(crate) use self::ledger::{Entry, Ledger};

/// Why a call has failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fault {
    /// libvirtd is away, or the connection broke or timed out. The call may yet take effect.
    Lost,
    /// libvirt gave up waiting for the domain's job, which someone else has.
    Busy,
    /// Any other. The call is over.
    Refused,
}

#[cfg(not(test))]
fn is_planted(bug: decant_sabotage::Sabotage) -> bool {
    bug.is_on()
}

#[cfg(test)]
use self::simulator::is_planted;
