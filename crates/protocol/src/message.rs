//! The control messages between the two hosts, encoded with `postcard`.
//!
//! Each side sends its [handover step](crate::handover) whenever that changes, and on every new
//! connection. So a lost or repeated message needs no handling of its own.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::frame::{Kind, Malformed};
use crate::handover::{destination, source};
use crate::{BatchId, Page, PageSet, Span, StreamId};

/// The longest device state that fits in a message.
pub const MAX_STATE_BYTES: usize = Kind::Message.max_bytes() - 16;

/// The feature that lets one frame answer several [`ToSource::Fetch`]es.
pub const JOINT_ANSWERS: &str = "joint-answers";

/// The feature that lets any connection of a session do the work of any other.
pub const FAILOVER: &str = "failover";

/// The feature that lets a destination share its link among its sources, by [`Advice`].
pub const SHARING: &str = "sharing";

/// The feature that lets one migration have a link to itself, by [`Claim`] and [`Grant`].
pub const RESERVATIONS: &str = "reservations";

/// The feature by which a destination tells its [idle cores](ToSource::IdleCores).
pub const IDLE_CORES: &str = "idle-cores";

/// The feature by which a source asks for a guest that its destination cannot resume.
pub const GIVE_BACK: &str = "give-back";

/// The feature that lets a bulk stream [outlive its move](ToDestination::Release), and join another.
pub const KEPT_STREAMS: &str = "kept-streams";

/// The feature by which a destination takes clean lists in any session, even after its agent has restarted.
pub const LATE_CLEAN_LISTS: &str = "late-clean-lists";

/// The feature by which a destination tells what it [holds](ToSource::Holds) from a failed attempt.
pub const REMNANTS: &str = "remnants";

/// The feature by which a source has [a sample of pages](ToDestination::Sample) compared before its commit.
pub const PAGE_SAMPLE: &str = "page-sample";

/// The most pages that a [`ToDestination::Sample`] may have.
pub const MAX_SAMPLE_PAGES: usize = 16 << 10;

/// From the source, on the control connection.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ToDestination {
    /// Asks for a `Pong`. It is a keepalive, and measures the RTT.
    Ping,
    /// The source's step, and why if it has given up. `Committed` is the commit. A source whose copy
    /// is held says `Pausing` with a reason, which ends only an arrival that has no commit.
    Step(source::Step, Option<Reason>),
    /// These pages are not holes, so the destination should allocate their memory ahead of the
    /// streams.
    Allocate(Vec<Span>),
    /// The source has stopped using this stream, so its connection can be closed.
    Retire(StreamId),
    /// The guest is paused, and this is its device state.
    State(#[serde(with = "serde_bytes")] Vec<u8>),
    /// The connection that carries this is now the control connection.
    MoveControl,
    /// The source's demand from now on. Each later `Ping` renews it, and gets a
    /// `PongWith`.
    Demand(Demand),
    /// With [`RESERVATIONS`]: this migration's claim from now on. Each later `Ping` renews it.
    Claim(Claim),
    /// With [`KEPT_STREAMS`]: this is the move's last frame on the bulk stream that carries it. Only the
    /// greeting of another move may follow.
    Release,
    /// With [`PAGE_SAMPLE`]: asks for the [checksums](ToSource::Checksums) of these pages, as they are staged.
    Sample(Vec<Page>),
}

impl ToDestination {
    /// A message that says nothing, and is longer than a jumbo frame. Every release takes it.
    pub fn padding() -> Self {
        // Each of these takes ten bytes.
        Self::Allocate(vec![Span::new(Page::MAX, Page::MAX); 1000])
    }
}

/// From the destination, on the control connection.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ToSource {
    /// Answers a `Ping`.
    Pong {
        /// Whether any guest on the destination is in postcopy, so that network queues must be kept
        /// short.
        has_arrivals: bool,
    },
    /// The destination's step, and why if it has given up.
    Step(destination::Step, Option<Reason>),
    /// Every page of this batch has been stored, or was older than the copy held.
    Ack(BatchId),
    /// This stream has broken.
    StreamLost(StreamId),
    /// The bitmap of final pages. It follows the first `Step` of each control connection if that
    /// is `Loaded` or `Running`.
    Finals(Vec<u64>),
    /// The guest has faulted on this page. A frame of final pages answers it, on the same connection.
    Fetch(Page),
    /// The urgent connection has stopped answering, and should be replaced.
    UrgentStalled,
    /// With [deltas](crate::delta): as `Ack`, but the deltas for these pages were refused.
    PartialAck(BatchId, Vec<Page>),
    /// Answers a `Ping` that follows a `Demand`.
    PongWith(Advice),
    /// Where QEMU's own stream is to go, if that carries the guest. It follows the first `Step` of each
    /// control connection if that is `Receiving`.
    Invitation {
        /// The notes of the destination's libvirt for the source's.
        cookie: String,
        /// Always `None`, since the relay carries the stream.
        port: Option<u16>,
    },
    /// With [`RESERVATIONS`]: as `PongWith`, while the destination's link is offered or reserved.
    PongWithGrant(Advice, Grant),
    /// With [`IDLE_CORES`]: how many of the destination's cores have been idle lately, in hundredths. It
    /// follows a pong every 50 ms, once Zstandard has been used.
    IdleCores(u32),
    /// With [`REMNANTS`] and [deltas](crate::delta): a failed attempt has left copies of these pages. So
    /// each may first go as a delta with no blocks, which is refused unless its digest fits.
    Holds(Vec<Span>),
    /// Answers a [`ToDestination::Sample`], on its connection, with the CRC-32C of each page.
    Checksums(Vec<u32>),
}

/// One migration's part in reserving a host's link for a pause.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Claim {
    /// It shares the link, or has yet to stop.
    #[default]
    Sending,
    /// It has stopped for another migration, and its sockets are empty.
    Stopped,
    /// It wants the link to itself. If it was told to stop, it has.
    Wanted,
    /// It takes the link, which both its hosts have offered.
    Reserved,
}

/// A host's answer to a [`Claim`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Grant {
    /// Another migration has the link, so this one should suspend precopy.
    Stop,
    /// This migration may take the link.
    Offered,
    /// It has the link, and some other has yet to stop.
    Clearing,
    /// It has the link to itself.
    Clear,
}

/// What a source wants of the destination's link, for all its migrations there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Demand {
    /// The source has nothing to send.
    Idle,
    /// Bulk transfer, at whatever rate TCP gets.
    Bulk,
    /// All sources should keep to their fair shares: this one's guest is in a long postcopy, or its
    /// streams are starved.
    ShortQueues,
    /// Other sources should suspend precopy: this one's guest is about to be paused, or is in a
    /// brief postcopy.
    Handover,
}

/// How a source should use the destination's link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Advice {
    /// A guest on the destination is in a long postcopy, or another source is starved.
    pub needs_short_queues: bool,
    /// Another source is at its switchover, so this one should suspend precopy.
    pub must_yield: bool,
    /// This source's share, if there are other sources.
    pub share: Option<FairShare>,
}

/// One source's part of a destination's link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FairShare {
    /// The destination's peak receive rate in bytes a second, divided by the number of sources.
    pub rate: u64,
    /// The destination is receiving at nearly its peak rate now.
    pub is_full: bool,
}

impl Advice {
    /// The advice that a plain `Pong` implies.
    pub fn of_pong(has_arrivals: bool) -> Self {
        Self { needs_short_queues: has_arrivals, ..Self::default() }
    }
}

/// Why a host gave up.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Reason {
    /// Whether an operator cancelled the migration.
    pub cancelled: bool,
    /// The cause, as text for operators.
    #[serde(deserialize_with = "crate::text::deserialize")]
    pub text: String,
}

/// The body of a frame that holds `message`.
pub fn encode(message: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(message).expect("messages are plain data")
}

/// Whether `body` claims to be a [`ToDestination::State`], which decodes to no more than its length.
pub fn is_state(body: &[u8]) -> bool {
    body.first() == encode(&ToDestination::State(Vec::new())).first()
}

/// The longest body of a [`ToSource::Finals`] for a guest of so many pages.
pub fn max_finals_bytes(pages: u32) -> usize {
    // A varint of 64 bits takes up to ten bytes.
    16 + 10 * pages.div_ceil(PageSet::WORD_PAGES) as usize
}

/// The message that `body` holds.
pub fn decode<T: DeserializeOwned>(body: &[u8]) -> Result<T, Malformed> {
    match postcard::take_from_bytes(body) {
        Ok((message, [])) => Ok(message),
        _ => Err(Malformed::Invalid("its message cannot be decoded")),
    }
}
