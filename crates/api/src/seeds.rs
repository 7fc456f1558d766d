//! Seeds: copies of a domain's local disks that another host keeps, so that a move there sends only
//! what differs.
//!
//! A seed is never a disk. One that is lost or stale costs only time.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{MigrationId, VmSpec};

/// An order to copy a domain's local disks ahead of its move, and to keep the copy fresh. The
/// destination is told first, then the source.
///
/// Repeating an order renews `keep_s` and `bandwidth`. One with another `id` replaces the VM's last,
/// and goes on from what that has copied. An agent forgets its orders as it restarts, and keeps its seeds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SeedOrder {
    /// The order's ID.
    pub id: MigrationId,
    /// A secret, 32 hexadecimal digits, that every connection of this order must show.
    pub ticket: String,
    /// The domain.
    pub vm: VmSpec,
    /// The host that runs it.
    pub source: String,
    /// The host that is to keep the seed.
    pub destination: String,
    /// The most bytes a second that the source may send for this order and its others together. The latest
    /// order's counts.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub bandwidth: Option<u64>,
    /// For how many seconds the order holds. The seed is removed then.
    pub keep_s: u64,
}

/// The limits on which a controller has disks [copied ahead](crate::preparation).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Terms {
    /// The most bytes a second that a host sends for seeds. While a rollout has hosts out, as many seeds
    /// may go at full speed, unless it limits the racks' uplinks.
    pub bandwidth: u64,
    /// The seeds are removed so long after the request, unless a rollout is using them.
    pub keep_ms: u64,
}

impl Default for Terms {
    fn default() -> Self {
        Self { bandwidth: 625_000_000, keep_ms: 24 * 3_600_000 }
    }
}

/// Tells the source to start.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct OutgoingSeed {
    /// What the destination was told to expect.
    pub order: SeedOrder,
    /// The address at which the destination accepts migration connections.
    #[schema(value_type = String)]
    pub address: SocketAddr,
}

/// What a host has to do with seeds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct HostSeeds {
    /// The seeds that it keeps or awaits, of domains that run elsewhere. A domain has at most one.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub kept: Vec<KeptSeed>,
    /// Its orders to send seeds. A domain has at most one.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub sending: Vec<SentSeed>,
    /// The space that its files take which were set aside, whether or not they are seeds.
    pub set_aside_bytes: u64,
}

/// A seed of all of a domain's local disks, on the host that keeps it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct KeptSeed {
    /// The domain's name.
    pub vm: String,
    /// Where the seed came from.
    pub origin: SeedOrigin,
    /// The order under which this host takes more of it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub order: Option<MigrationId>,
    /// The space that it takes or has booked, rounded down. The host's `free_disk` is without that,
    /// and the domain's move here needs so much less.
    pub bytes: u64,
    /// When it is removed, by the host's time of day. A file that was set aside never is.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expires_ms: Option<u64>,
}

/// Where a seed came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum SeedOrigin {
    /// A [`SeedOrder`].
    Ahead,
    /// A move to this host that failed.
    FailedMove,
    /// The domain has left this host, and these are its old disks.
    LeftBehind,
    /// An origin that a later release has added.
    #[serde(other)]
    Unknown,
}

/// How far a source is with a [`SeedOrder`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SentSeed {
    /// The order's ID.
    pub id: MigrationId,
    /// The domain's name.
    pub vm: String,
    /// The host that keeps the seed.
    pub destination: String,
    /// What the source is doing.
    pub state: SeedState,
    /// The data of the domain's local disks. 0 until they have been looked at.
    pub total_bytes: u64,
    /// The part of that which a move would have to copy or compare now.
    pub stale_bytes: u64,
    /// What has gone over the link for this order.
    pub sent_bytes: u64,
    /// Why it is `waiting` or `refused`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub why: Option<String>,
}

/// What a source is doing about a [`SeedOrder`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum SeedState {
    /// It goes through all of the disks.
    Copying,
    /// It has done so, and now sends what the guest writes, from time to time.
    Fresh,
    /// Something is in the way that may pass, as a backup or a cut. The source tries again by itself.
    Waiting,
    /// The source has given up, as when the destination has no room. A move still works.
    Refused,
    /// A state that a later release has added.
    #[serde(other)]
    Unknown,
}
