//! The flow of disk blocks between two agents, which seeds a disk's copy. The engine implements
//! [`BlockFlows`], and knows nothing of image formats: every offset is the guest's.
//!
//! ```text
//! destination   expect(writers) ─> Intake ─ ticket ─┐                           close
//! source                           open(readers) <──┘─> Outflow ─ pass ─ pass ─ drop
//! ```
//!
//! A flow needs no VMM and no move. It is kept only in memory, so it ends with either agent.

use std::io;
use std::net::IpAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

pub use decant_protocol::blocks::{BLOCK_BYTES, FEATURE};
use serde::{Deserialize, Serialize};

/// The most disks of one flow.
pub const MAX_DISKS: usize = 256;

/// A disk as its guest sees it. Many threads call it at once.
///
/// Each offset, length and buffer address is a multiple of [`BLOCK_BYTES`], as `O_DIRECT` needs, except
/// that a range stops at the disk's end.
pub trait DiskReader: Send + Sync {
    /// The disk's size, which is the same on both hosts and does not change.
    fn bytes(&self) -> u64;

    /// Fills all of `into`.
    fn read(&self, offset: u64, into: &mut [u8]) -> io::Result<()>;

    /// Fills each part from its offset. A reader may share work among them.
    fn read_parts(&self, parts: &mut [(u64, &mut [u8])]) -> io::Result<()> {
        parts.iter_mut().try_for_each(|(offset, into)| self.read(*offset, into))
    }
}

/// A disk's copy. Calls that run at once never overlap, but may share a qcow2 cluster. Only a pass
/// [by digests](Manner::ByDigests) reads it. Any error ends the flow for good.
pub trait DiskWriter: DiskReader {
    /// Writes all of `data`.
    fn write(&self, offset: u64, data: &[u8]) -> io::Result<()>;

    /// Makes a range read as zeros, whatever it or a backing image held.
    fn zero(&self, range: Range<u64>) -> io::Result<()>;

    /// Makes all earlier writes durable, with the image's own tables. No other call runs meanwhile.
    fn flush(&self) -> io::Result<()>;
}

/// What a source needs to reach an [`Intake`]. It is a secret of the two agents.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    /// Names the flow.
    pub id: u64,
    /// Proves that the caller was given this ticket.
    pub secret: String,
    /// The destination's stream port.
    pub port: u16,
}

impl std::fmt::Debug for Ticket {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Ticket").field("id", &self.id).finish_non_exhaustive()
    }
}

/// Where a flow leads, and how it shares the link.
#[derive(Clone, Debug)]
pub struct Route {
    /// The destination's name, which its certificate must have.
    pub host: String,
    /// The address at which that host takes streams.
    pub address: IpAddr,
    /// From that host's [`Intake`].
    pub ticket: Ticket,
    /// The most connections that carry blocks.
    pub streams: u8,
    /// A limit on the bytes a second.
    pub bandwidth: Option<u64>,
    /// Whether it is a copy ahead, which gets only what moves leave of both hosts' links, and of the cores.
    pub is_background: bool,
}

/// Part of one disk. It need not be aligned, and may overlap others, in any order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Extent {
    /// The disk's place in the list that both ends were given.
    pub disk: usize,
    /// The guest's offsets. Every block that they touch is sent.
    pub range: Range<u64>,
    /// Whether the range is known to hold zeros. Its whole blocks are then not read, unless another
    /// extent has them too.
    pub is_zero: bool,
}

/// What a pass may assume of the copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Manner {
    /// The copy reads as zeros in all the extents, so zeros are left out.
    OntoZeros,
    /// The copy may hold anything, so zeros go as markers.
    Overwrite,
    /// The copy may hold anything, and much of it is likely to be right. Both hosts read and hash each
    /// block, and only those that differ go. Extents that are known to be zeros go as markers.
    ByDigests,
}

/// A flow's counts, over all its passes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// The bytes that the passes so far have to read, in whole blocks.
    pub total_bytes: u64,
    /// How many of those the destination has written, or did not need.
    pub done_bytes: u64,
    /// How many of those it had already, by their digests.
    pub matched_bytes: u64,
    /// The bytes of the frames both ways, after compression, with the digests but no pings.
    pub wire_bytes: u64,
    /// How many times a pass has dialled again after a broken connection.
    pub reconnections: u32,
}

/// Why a flow could not start, or a pass did not complete.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FlowError {
    /// See [`Outflow::cancel`].
    #[error("the copy was cancelled")]
    Cancelled,
    /// A [`DiskReader`] failed, or hangs.
    #[error("cannot read a disk: {0}")]
    Read(String),
    /// A [`DiskWriter`] has no space left.
    #[error("the destination has no space for a disk's copy: {0}")]
    Full(String),
    /// A [`DiskWriter`] failed otherwise, or hangs.
    #[error("the destination cannot write a disk's copy: {0}")]
    Write(String),
    /// The destination has no such [`Intake`], or its disks have other sizes.
    #[error("the destination refuses the disks' blocks: {0}")]
    Refused(String),
    /// No connection could be kept up.
    #[error("the connection to the other host failed: {0}")]
    Connection(String),
    /// The request is out of bounds, or this host has no thread or descriptor to give.
    #[error("{0}")]
    Host(String),
}

/// Gives the answer to a peer's question. Several may run at once, and each may take minutes.
pub type Handler = Arc<dyn Fn(&[u8]) -> Vec<u8> + Send + Sync>;

/// Starts either end of a flow.
pub trait BlockFlows: Send + Sync {
    /// On the destination: takes blocks from the host `source`, for these copies.
    fn expect(
        &self,
        source: &str,
        disks: Vec<Arc<dyn DiskWriter>>,
    ) -> Result<Arc<dyn Intake>, FlowError>;

    /// On the source. It takes its place in the link's queue, and dials only for a pass.
    fn open(
        &self,
        route: Route,
        disks: Vec<Arc<dyn DiskReader>>,
    ) -> Result<Arc<dyn Outflow>, FlowError>;

    /// Has `handler` answer the questions of the host `source`, until the result is dropped or another takes
    /// its `id`. Agents may reach each other only at the stream port, and must agree on a copy ahead.
    /// Dropping it waits for no handler.
    fn answer(&self, source: &str, id: u64, secret: &str, handler: Handler)
    -> Box<dyn Send + Sync>;

    /// Asks the handler that the route's ticket names, on a connection of its own. It tries once. A question
    /// and an answer each have at most 1 MiB.
    fn ask(&self, route: &Route, question: &[u8], timeout: Duration) -> Result<Vec<u8>, FlowError>;
}

/// The destination's end of a flow. Dropping it closes it.
pub trait Intake: Send + Sync {
    /// What to give the source.
    fn ticket(&self) -> Ticket;

    /// For how long the source has not been heard. A source speaks only during a pass.
    fn silence(&self) -> Duration;

    /// Once this returns no writer is in a call, or will be again, and the flow has dropped them all.
    fn close(&self);
}

/// The source's end of a flow.
pub trait Outflow: Send + Sync {
    /// Sends the extents, and returns once the destination has written all of them and flushed every
    /// disk. Each block is read after this call begins. Passes run one at a time. One with no
    /// extents does nothing, if the pass before it succeeded.
    ///
    /// After a success, nothing more is written until the next pass. After an error, blocks may still
    /// land, but none once the next pass has begun to write, or [`Intake::close`] has returned. A broken
    /// connection is dialled again, and only what was not acknowledged goes again.
    fn pass(&self, extents: &[Extent], manner: Manner) -> Result<(), FlowError>;

    /// It never blocks.
    fn progress(&self) -> Progress;

    /// Changes [`Route::bandwidth`].
    fn set_bandwidth(&self, bandwidth: Option<u64>);

    /// Ends the pass under way, and fails every later one. It never blocks.
    fn cancel(&self);
}
