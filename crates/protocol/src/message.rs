//! What the two hosts say to each other apart from pages, encoded with `postcard`.
//!
//! Each side tells its [step](crate::handover) whenever it changes and on every new connection, so
//! a lost or repeated message needs no handling of its own.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::frame::{Kind, Malformed};
use crate::handover::{destination, source};
use crate::{BatchId, Page, Span, StreamId};

/// The longest device state that fits in a message.
pub const MAX_STATE_BYTES: usize = Kind::Message.max_bytes() - 16;

/// The feature that lets one frame answer several [`Fetch`]es.
pub const JOINT_ANSWERS: &str = "joint-answers";

/// The feature that lets any connection of a session do the work of any other.
pub const FAILOVER: &str = "failover";

/// The feature that lets a destination share its link among its sources, by [`Advice`].
pub const SHARING: &str = "sharing";

/// From the source, on the control connection.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToDestination {
    /// Asks for a `Pong`. It shows that the source lives, and measures the path's queue.
    Ping,
    /// The source's step, and why if it has given up. `Committed` is the commit.
    Step(source::Step, Option<Reason>),
    /// These pages hold data, so their memory is worth allocating ahead of the streams.
    Allocate(Vec<Span>),
    /// This stream has been given up, so its connection can be closed.
    Retire(StreamId),
    /// The guest is paused, and this is its device state.
    State(#[serde(with = "serde_bytes")] Vec<u8>),
    /// With [`FAILOVER`]: the connection that carries this is now the control connection.
    MoveControl,
    /// With [`SHARING`]: each `Ping` from now on stands for this demand, and gets a `PongWith`.
    Demand(Demand),
}

/// From the destination, on the control connection.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToSource {
    /// Answers a `Ping`.
    Pong {
        /// Whether any guest on the destination is waiting for pages, so that queues must be short.
        has_arrivals: bool,
    },
    /// The destination's step, and why if it has given up.
    Step(destination::Step, Option<Reason>),
    /// Every page of this batch has been placed, or was superseded.
    Ack(BatchId),
    /// This stream has broken.
    StreamLost(StreamId),
    /// The bitmap of final pages. It follows the first `Step` of each control connection if that
    /// is `Loaded` or `Running`.
    Finals(Vec<u64>),
    /// With [`FAILOVER`]: a [`Fetch`], which is answered on the connection that carries it.
    Fetch(Page),
    /// With [`FAILOVER`]: the urgent connection has stopped answering, and should be replaced.
    UrgentStalled,
    /// With [deltas](crate::delta): as `Ack`, but the deltas for these pages were refused.
    PartialAck(BatchId, Vec<Page>),
    /// With [`SHARING`]: answers a `Ping` that follows a `Demand`.
    PongWith(Advice),
}

/// What a source wants of the destination's link, for all its migrations there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Demand {
    /// Nothing, for now.
    Idle,
    /// Whatever TCP gets.
    Bulk,
    /// That all sources keep to their shares. Its guest is in a long postcopy, or it is starved.
    ShortQueues,
    /// That other sources' precopy stops. Its guest is about to be paused, or in a brief postcopy.
    Handover,
}

/// How a source should use the destination's link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Advice {
    /// A guest there is in a long postcopy, or another source is starved.
    pub needs_short_queues: bool,
    /// Another source is handing a guest over.
    pub must_yield: bool,
    /// If there are other sources.
    pub share: Option<FairShare>,
}

/// One source's part of a destination's link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FairShare {
    /// The most bytes a second that have come in, over the number of sources.
    pub rate: u64,
    /// Nearly that most is coming in now.
    pub is_full: bool,
}

impl Advice {
    /// All that a plain `Pong` says.
    pub fn of_pong(has_arrivals: bool) -> Self {
        Self { needs_short_queues: has_arrivals, ..Self::default() }
    }
}

/// All that the destination sends on the urgent connection, without [`FAILOVER`]. The answer is a
/// frame of final pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fetch(pub Page);

/// Why a host gave up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reason {
    /// Whether an operator asked it to.
    pub cancelled: bool,
    /// For people.
    #[serde(deserialize_with = "crate::text::deserialize")]
    pub text: String,
}

/// The body of a frame that holds `message`.
pub fn encode(message: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(message).expect("messages are plain data")
}

/// The message that `body` holds.
pub fn decode<T: DeserializeOwned>(body: &[u8]) -> Result<T, Malformed> {
    match postcard::take_from_bytes(body) {
        Ok((message, [])) => Ok(message),
        _ => Err(Malformed::Invalid("it is no known message")),
    }
}
