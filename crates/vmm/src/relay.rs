//! Byte streams between a source's VMM and a destination's, which the engine carries.

use std::os::unix::net::{UnixListener, UnixStream};
use std::sync::Arc;

pub use decant_protocol::relay::Service;

use crate::Error;
use crate::blocks::{DiskReader, FlowError, Outflow, Ticket};

/// The source's end of one move's relay. Its streams have the move's TLS, ticket and share of the link.
///
/// A stream whose connection breaks is closed at both ends. All are closed when the move ends, and
/// before either host resumes the guest.
pub trait Relay: Send + Sync {
    /// Carries `stream` to and from the destination's `service`. Returns once that has taken it.
    fn connect(&self, service: Service, stream: UnixStream) -> Result<(), Error>;

    /// Connects each caller of `listener` in turn, if that is the VMM or has the agent's own user. One
    /// that cannot be connected fails the move.
    fn serve(&self, service: Service, listener: UnixListener) -> Result<(), Error>;

    /// What the link gives the move just now, in bytes a second, if that is known.
    fn rate(&self) -> Option<u64>;

    /// From now on, each new stream of [`Service::Nbd`] has its writes answered before the destination has
    /// them, as by a write-back cache. A flush on that stream waits for them. If one is lost, this relay closes,
    /// and the move fails.
    ///
    /// A zero write is also kept apart from other writes to its clusters. `cluster_bytes` is the largest of the
    /// copies' clusters, if all are known.
    fn answer_writes_early(&self, cluster_bytes: Option<u64>);

    /// Returns once the destination has answered all those writes. Call it while the VMM sends no more, before
    /// anything else writes to the copies.
    fn settle(&self) -> Result<(), Error>;

    /// Opens a flow of disk blocks to the move's destination. It has the move's place in the link's queue and
    /// its bandwidth limit, counts as the move's bytes, and is cancelled when this relay closes.
    fn open_blocks(
        &self,
        ticket: Ticket,
        disks: Vec<Arc<dyn DiskReader>>,
    ) -> Result<Arc<dyn Outflow>, FlowError>;

    /// Closes every stream and listener, and takes no more.
    fn close(&self);
}
