//! What can be scheduled, and what travels on a connection.

use std::time::Duration;

use decant_protocol::handshake::{Lane, Refusal};
use decant_protocol::message::{ToDestination, ToSource};
use decant_protocol::pages::Run;
use decant_protocol::{BatchId, Round};

/// The time since the start of the run.
pub type Time = Duration;

pub const fn ms(ms: u64) -> Duration {
    Duration::from_millis(ms)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    Source,
    Destination,
}

impl Side {
    pub fn other(self) -> Self {
        if self == Self::Source { Self::Destination } else { Self::Source }
    }
}

/// One TCP connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Socket(pub usize);

#[derive(Clone, Debug)]
pub enum Packet {
    Hello {
        session: u64,
        lane: Lane,
    },
    Reply(Result<(), Refusal>),
    ToDestination(ToDestination),
    ToSource(ToSource),
    Pages(Frame),
    /// Pages with the label of another move.
    Foreign(Frame),
    /// A FIN or an RST.
    Closed,
}

/// A page's contents are one number, which each write raises. A zero page's is 0.
#[derive(Clone, Debug)]
pub struct Frame {
    pub round: Round,
    /// The default for the answer to a fetch.
    pub batch: BatchId,
    pub runs: Vec<(Run, Vec<u32>)>,
}

impl Frame {
    /// Whether it has any page's contents. A frame of zero pages, or a clean list, fits in one packet.
    pub fn is_large(&self) -> bool {
        self.runs.iter().any(|(_, contents)| !contents.is_empty())
    }

    /// Its size on the wire.
    pub fn bytes(&self) -> usize {
        if self.is_large() { decant_core::LARGE_FRAME_BYTES } else { 52 }
    }
}

/// A call to a VMM. It takes effect even if the agent that made it has died.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Call {
    Pause,
    Resume,
    Load,
    Probe,
    Restore,
    Kill,
}

/// What an agent is told. A frozen agent is told later, and a dead one never.
#[derive(Clone, Debug)]
pub enum Wakeup {
    Timer,
    Packet(Socket, Packet),
    DialTimeout(Socket),
    /// The VMM has carried out a call.
    Done(Call),
    /// The migration's turn on the link has come.
    Dequeued,
    /// QEMU's own stream has ended, and with all of the guest sent if this says so.
    Streamed(bool),
    /// The guest waits for a page.
    PageFault,
    Cancel,
    ForcePostcopy,
    /// The controller's orders to a source and to a destination that wait in vain.
    StopWaiting,
    SourceLost(decant_api::agent::SourceLoss),
}

#[derive(Clone, Debug)]
pub enum Event {
    /// The first packet on its way to this side is sent, or sent again.
    Transmit(Socket, Side),
    /// For the agent with this number. Each restart raises the number.
    Agent(Side, u32, Wakeup),
    /// A call by that agent has its turn in the VMM.
    Vmm(Side, u32, Call),
    /// QEMU's own stream ends, unless it has been aborted.
    StreamEnds,
    /// The guest touches a page.
    Access,
    /// The fault with this index in the scenario strikes.
    Fault(usize),
    Restart(Side),
    Thaw(Side),
    /// The checker and the controller look at both hosts.
    Watch,
}
