//! The interface to a virtual machine monitor (VMM): pause, device state and resume. Nothing here
//! knows about pages.

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

pub mod attach;
pub mod blocks;
pub mod cgroup;
pub mod console;
pub mod disks;
mod launcher;
mod mirror;
pub mod output;
mod process;
pub mod qemu;
mod relay;
mod sandbox;
pub mod socket;
pub mod storage;
mod stream;
mod threads;
mod throttle;
mod whereabouts;

use std::os::fd::BorrowedFd;
use std::os::unix::net::UnixStream;
use std::sync::Arc;

pub use decant_memory::Region;
pub use launcher::{Kind, Launcher, Plan};
pub use mirror::{DiskMirror, MirrorFigures, MirrorLimits};
pub use process::Process;
pub use qemu::{Installation, Monitor, is_tested_qemu};
pub use relay::{Relay, Service};
pub use stream::{Invitation, Sent, StreamFigures, StreamSender};
pub use throttle::Throttle;
pub use whereabouts::{
    FindDomain, SAMPLE_SOCKET, SEED_SOCKET, Whereabouts, closed_socket, job_label,
};

/// Why a VMM did not do as asked.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// The VMM's process has ended.
    #[error("the VMM has exited")]
    Exited,
    /// The VMM is alive, and refused or failed.
    #[error("the VMM could not {action}: {reason}")]
    Failed {
        /// What was asked.
        action: &'static str,
        /// What went wrong.
        reason: String,
    },
    /// A destination's VMM has never run the guest, and cannot for now. Its source may take it back.
    #[error("{0}")]
    Refused(String),
    /// This way to move cannot carry the guest. Nothing is known against another.
    #[error("the VMM could not {action}: {reason}")]
    CannotCarry {
        /// What was asked.
        action: &'static str,
        /// What this way lacks.
        reason: String,
    },
    /// This host's libvirt runs an arriving domain in a way that the engine is not known to move.
    #[error("as this host runs it, {0}")]
    Untested(String),
}

impl Error {
    /// The VMM is alive, and could not do `action`.
    pub fn failed(action: &'static str, reason: impl ToString) -> Self {
        Self::Failed { action, reason: reason.to_string() }
    }

    /// As [`Self::failed`], if another way to move the guest may be tried.
    pub fn cannot_carry(action: &'static str, reason: impl ToString) -> Self {
        Self::CannotCarry { action, reason: reason.to_string() }
    }
}

/// Why a source must give its move up, though its guest lives.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Interruption {
    /// Someone has aborted the move through the VMM's own manager.
    Abort,
    /// The guest has stopped itself, for that manager to act. The text says how.
    Guest(String),
}

/// What a destination's VMM that has been killed can tell of its guest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PostMortem {
    /// There is proof that it never ran there, so its source may resume it.
    NeverRan,
    /// [`Vmm::resume`] has not let it run, and nothing tells whether someone else has.
    Untraced,
    /// It was that host's.
    MayHaveRun,
}

/// Where a VMM keeps its guest's RAM.
#[derive(Clone, Copy, Debug)]
pub struct Attachment<'a> {
    /// The VMM's process.
    pub pid: i32,
    /// A pidfd of that process.
    pub process: BorrowedFd<'a>,
    /// A copy of the VMM's userfaultfd. The VMM holds its own for life and never uses it.
    pub userfaultfd: BorrowedFd<'a>,
    /// How the VMM maps RAM.
    pub ram: RamLayout<'a>,
}

/// How a VMM maps its guest's RAM.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RamLayout<'a> {
    /// The agent made one file for it.
    File {
        /// Where the VMM maps the whole file, shared.
        address: u64,
    },
    /// The VMM allocated it. Both ends of a move must list the same names and sizes, in one order.
    Regions(&'a [Region]),
    /// The VMM sends or receives it by a [stream](StreamSender) of its own, and the engine keeps out.
    Streamed,
}

/// A launched VMM. It outlives the agent, and a later agent can attach to it again.
///
/// Every call returns in bounded time, and `kill`, `is_alive` and `stop_reason` never wait behind
/// another call.
pub trait Vmm: Send + Sync {
    /// The VMM's process, userfaultfd and RAM mapping.
    fn attachment(&self) -> Attachment<'_>;

    /// Stops the guest. On return nothing writes to its RAM, devices included.
    fn pause(&self) -> Result<(), Error>;

    /// The paused guest's state apart from RAM. It must not write to RAM after it returns.
    fn save(&self) -> Result<Vec<u8>, Error>;

    /// Loads what `save` returned into a VMM that waits for it. It may touch RAM.
    fn load(&self, state: &[u8]) -> Result<(), Error>;

    /// Lets the guest run, after `pause`, `save` or `load`. Does nothing if it runs.
    fn resume(&self) -> Result<(), Error>;

    /// After a `resume` whose answer was lost: whether the guest was resumed. If not, it stays paused
    /// until the next. A VMM that cannot tell is paused again.
    fn settle_resume(&self) -> Result<bool, Error> {
        self.await_turn().and_then(|()| self.pause()).map(|()| false)
    }

    /// On a source whose RAM is [streamed](RamLayout::Streamed): what sends it.
    fn stream_sender(&self) -> Option<&dyn StreamSender> {
        None
    }

    /// On a source whose local disks are copied beside the engine: what copies them.
    fn disk_mirror(&self) -> Option<&dyn DiskMirror> {
        None
    }

    /// On the destination of either: what its source needs to know. A later agent has none.
    fn invitation(&self) -> Option<Invitation> {
        None
    }

    /// On either host: how many connections that stream carries pages on.
    fn stream_connections(&self) -> u8 {
        1
    }

    /// On a source, before precopy: gives the VMM its move's relay.
    fn use_relay(&self, _relay: Arc<dyn Relay>) {}

    /// On a destination: connects to the socket at which the VMM takes a relayed stream.
    fn open_service(&self, service: Service) -> Result<UnixStream, Error> {
        Err(Error::failed("take a stream", format!("it has no socket for {service:?}")))
    }

    /// Once an arrived guest needs its source no more: has this host remember the VM through a
    /// reboot. Gives the reason if that is refused for good. It may be repeated, also after the VMM's end.
    fn define(&self) -> Result<Option<String>, Error> {
        Ok(None)
    }

    /// On a source: the destination could not [define](Self::define) the VM, so this host must go on
    /// remembering it.
    fn keep_definition(&self) -> Result<(), Error> {
        Ok(())
    }

    /// Whether the process has ended, or is ending, by no fault: the guest has powered itself off, say,
    /// or [was destroyed](Self::was_destroyed).
    fn has_shut_down(&self) -> bool {
        false
    }

    /// Once it [has shut down](Self::has_shut_down): whether its owner has pulled the plug.
    fn was_destroyed(&self) -> bool {
        false
    }

    /// On a source, before the commit: why the move must end. It is final, and never blocks.
    fn interruption(&self) -> Option<Interruption> {
        None
    }

    /// For a process that has not begun the move: asks whether the guest has stopped itself, so that the
    /// VMM's manager needs the move [to let go](Whereabouts::disconnect).
    fn awaits_its_manager(&self) -> Result<bool, Error> {
        Ok(false)
    }

    /// Why the adapter has ended the process, if it has. It never blocks.
    fn why_ended(&self) -> Option<String> {
        None
    }

    /// How another process can resume the guest, if one can.
    fn whereabouts(&self) -> Option<Whereabouts> {
        None
    }

    /// Waits until the VMM serves this process, and so no other. A request that is left in its queue
    /// instead could take effect at any later time, even once this process is dead.
    fn await_turn(&self) -> Result<(), Error> {
        Ok(())
    }

    /// Whether the guest has ever run in this process.
    fn has_run(&self) -> Result<bool, Error>;

    /// After [`Self::kill`] on a destination: whether its guest has run. It is binding, and never blocks.
    fn post_mortem(&self) -> PostMortem {
        PostMortem::MayHaveRun
    }

    /// On a source whose guest stays: does what must not wait for [a turn](Self::await_turn).
    fn prepare_resume(&self) -> Result<(), Error> {
        Ok(())
    }

    /// Whether someone has paused the guest in precopy, to force its move through. It never blocks.
    fn is_suspended(&self) -> bool {
        false
    }

    /// Whether someone else has let the guest run since `save`. Its pages must then not be sent.
    /// It never blocks.
    fn has_run_since_pause(&self) -> bool {
        false
    }

    /// Waits for the DMA to guest RAM that is now in flight, which dirty tracking cannot see.
    fn await_device_writes(&self) -> Result<(), Error>;

    /// The descriptor by which it has each image open, in the order of [`Kind::images`]. None if it
    /// cannot tell.
    fn image_descriptors(&self) -> Result<Vec<std::os::fd::RawFd>, Error> {
        Ok(Vec::new())
    }

    /// Fails if a pause would last: a disk request hangs, or the disks could not be locked again.
    /// The guest runs on meanwhile.
    fn check_before_pause(&self) -> Result<(), Error> {
        Ok(())
    }

    /// `false` if [`await_device_writes`](Self::await_device_writes) is known to have nothing to
    /// wait for. It never blocks.
    fn has_untracked_writes(&self) -> bool {
        true
    }

    /// Why the guest must have all its pages before it runs on its destination, if it must. It never blocks.
    fn why_no_postcopy(&self) -> Option<&'static str> {
        None
    }

    /// On a source: the VMM's own dirty log, if that is to track the guest.
    fn write_log(&self) -> Option<Arc<dyn decant_memory::WriteLog>> {
        None
    }

    /// Whether all the guest's RAM must have memory, even what it has never used.
    fn is_preallocated(&self) -> bool {
        false
    }

    /// Auto-converge: keeps the guest's vCPUs stopped for `percent` of the time, until the result
    /// is dropped.
    fn throttle(&self, percent: u8) -> Result<Throttle, Error>;

    /// Finds out whether the VMM has stopped the guest by itself, and retries failed disk I/O.
    /// Call it every second or so. It never resumes a guest that `pause` or `load` left paused.
    fn poll_status(&self) {}

    /// Why the VMM had stopped the guest by itself, at the last `poll_status`.
    fn stop_reason(&self) -> Option<String> {
        None
    }

    /// Why the agent could not attach to the VMM's memory, if it could not. No migration may then
    /// begin.
    fn why_unmovable(&self) -> Option<&str> {
        None
    }

    /// Ends the process, and returns once no thread of the guest can run again.
    fn kill(&self);

    /// Whether the VMM's process still exists.
    fn is_alive(&self) -> bool;
}
