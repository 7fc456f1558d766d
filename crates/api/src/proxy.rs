//! What a host's proxy and its agent say to each other, in lines of JSON on a Unix socket.
//!
//! A connection carries one [`Request`]. The proxy outlives upgrades of the agent, so these types may
//! only gain fields that have defaults. A request that the agent does not know is answered by one
//! `Err(String)`.

use serde::{Deserialize, Serialize};

use crate::MigrationId;
use crate::stream::Stream;

/// Ends the error of a migration that has changed nothing.
pub const STAYED: &str = "the guest has stayed on the source";

/// The file by which the proxy tells that a move's own caller has suspended the guest, and so only forces
/// the move through. It must be there before libvirtd has the call, whether or not the agent is up.
pub fn forced_marker(uuid: impl std::fmt::Display) -> std::path::PathBuf {
    format!("/run/libvirt/decant-forced-{uuid}").into()
}

/// What the proxy writes to the [`forced_marker`]. For a cloud's guest the agent makes an empty one.
pub const FORCED_BY_CALLER: &str = "caller";

/// From the proxy, or from root.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Request {
    /// Starts a migration, and then follows it.
    Start(MigrationId, Box<Order>),
    /// Is answered by [`Update`]s. If the proxy hangs up before the commit, the migration is cancelled.
    Follow(MigrationId),
    /// Is answered by one `Result<(), String>`.
    Steer(MigrationId, Steer),
    /// Cancels any move of the domain with this UUID, which an earlier proxy may have begun. Is answered
    /// by one `Result<(), String>`.
    Abort(String),
    /// Has the agent take a caller over when this connection ends. Is answered by one byte, after which
    /// the proxy sends that caller's socket and its notes.
    StandBy,
    /// Resumes or discards a held copy, on an operator's word. Is answered by one `Result<(), Problem>`.
    Resolve {
        /// The domain's name.
        vm: String,
        /// See [`crate::agent::Resolve::resume`].
        resume: bool,
    },
}

/// A migration that libvirt's caller has asked for, and that libvirt would allow it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Order {
    /// The domain's UUID.
    pub uuid: String,
    /// The destination's libvirtd.
    pub uri: String,
    /// The name or address of the destination, on the network that is to carry the memory.
    pub host: String,
    /// What the destination is to run, if that differs from what runs here.
    pub destination_xml: Option<String>,
    /// What the destination is to call the domain. Any name but its own is refused.
    #[serde(default)]
    pub destination_name: Option<String>,
    /// Whether the guest is to stay paused on the destination.
    #[serde(default)]
    pub arrives_paused: bool,
    /// Whether the destination gets a definition.
    pub persists: bool,
    /// That definition, if it differs from the source's.
    pub persistent_xml: Option<String>,
    /// Whether the source loses its definition.
    pub undefines_source: bool,
    /// Whether the guest may resume with pages missing.
    pub allows_postcopy: bool,
    /// Whether the guest may be throttled.
    pub allows_throttling: bool,
    /// Whether the memory must be encrypted.
    pub needs_tls: bool,
    /// A limit in bytes a second.
    pub bandwidth: Option<u64>,
    /// The disks to copy. The engine copies none.
    #[serde(default)]
    pub copies: Copies,
    /// How QEMU's own stream is to carry a domain that the engine does not, if it may. Its `migrate_uri`
    /// is empty unless the caller gave one.
    #[serde(default)]
    pub stream: Option<Stream>,
}

/// The disks that libvirt copies, by their targets. An empty list stands for libvirt's choice.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Copies {
    /// No disk.
    #[default]
    None,
    /// All that the guest sees of these.
    Whole(Vec<String>),
    /// These, without their backing files.
    Top(Vec<String>),
}

/// A change to a migration under way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Steer {
    /// Fails after the commit.
    Cancel,
    /// Switches over now.
    StartPostcopy,
    /// In milliseconds.
    MaxDowntime(u64),
    /// In bytes a second.
    Bandwidth(Option<u64>),
}

/// From the agent.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Update {
    /// The migration is under way.
    Progress(Progress),
    /// It has ended, and libvirt has the domain back. No update follows.
    Ended(Outcome),
}

/// How a migration ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Outcome {
    /// The destination holds every page, and the source's QEMU is gone.
    Completed,
    /// It was cancelled before the commit.
    Cancelled,
    /// Why it failed, and what became of the guest.
    #[serde(alias = "declined")]
    Failed(String),
}

/// The part of a migration's status that libvirt's callers can ask for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Progress {
    /// The size of the guest's RAM.
    pub total_bytes: u64,
    /// Bytes of RAM sent.
    pub sent_bytes: u64,
    /// Bytes of RAM still to send.
    pub remaining_bytes: u64,
    /// Of the disks that the engine copies.
    pub disks: DiskProgress,
    /// Pages sent as zero markers.
    pub zero_pages: u64,
    /// Bytes a second that reach the destination.
    pub transfer_rate: u64,
    /// Bytes a second that the guest dirties.
    pub dirty_rate: u64,
    /// The percentage of time for which the vCPUs are being stopped.
    pub throttle_percent: u8,
    /// The round of precopy, from 1. It is 0 before precopy.
    pub round: u32,
    /// Whether the guest has run on the destination with pages missing.
    pub is_postcopy: bool,
    /// Known once the guest runs on the destination.
    pub downtime_ms: Option<u64>,
    /// Whether QEMU's own stream carries the guest, so that libvirt has figures and events of its own.
    pub is_streamed: bool,
    /// Whether the migration has ended, and left the source's copy paused. libvirt's job then stays open.
    pub is_held: bool,
    /// Of a migration that has failed.
    pub whereabouts: Whereabouts,
}

/// Which host has all that the guest of a failed migration has written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Whereabouts {
    /// The guest never ran on the destination, or an operator has resumed the source's copy.
    #[default]
    Source,
    /// The guest ran on the destination, and has ended there.
    Destination,
    /// Nothing shows which. The guest may even run on the destination.
    Unknown,
}

/// How far the copies of a domain's disks have got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskProgress {
    /// Bytes sent.
    pub sent_bytes: u64,
    /// Bytes still to send.
    pub remaining_bytes: u64,
}
