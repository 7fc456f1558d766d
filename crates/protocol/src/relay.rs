//! The relay, which carries a VMM's own byte streams beside a migration's other connections.
//!
//! Each stream has a connection of its own, whose [`Lane`](crate::handshake::Lane) names a
//! [`Service`]. Frames of [`Kind::Relayed`](crate::frame::Kind::Relayed) then go both ways, and an
//! empty one says that the sender's VMM has closed the stream.

use serde::{Deserialize, Serialize};

/// The longest body of a relayed frame.
pub const MAX_BODY_BYTES: usize = 256 << 10;

/// What a relayed stream leads to. Only the destination knows which socket that is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Service {
    /// QEMU's own migration stream, or one of its multifd channels.
    Migration,
    /// The NBD server that takes the copies of local disks.
    Nbd,
}
