//! How QEMU's own stream is to carry a domain.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The stream feature of an agent that can be either end of such a move.
pub const STREAM_FEATURE: &str = "qemu-stream";

/// What both hosts give libvirt's migration calls.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Stream {
    /// libvirt's `VIR_MIGRATE_*` flags for disk copies, TLS, multifd and the like. Those that say
    /// what becomes of the domain, such as `PERSIST_DEST`, are not passed on.
    pub flags: u32,
    /// libvirt's typed parameters, by name. A name may be repeated.
    // Version 1 of the API would rename a key `parameters`.
    #[serde(rename = "typed_parameters")]
    pub parameters: Vec<(String, StreamValue)>,
    /// Where the source's QEMU connects, unless the agents relay its stream. `{address}` stands for the
    /// destination's address. With no port, the destination's libvirt chooses one.
    pub migrate_uri: Option<String>,
    /// QEMU's downtime limit. Without one, the domain keeps its own.
    pub max_downtime_ms: Option<u64>,
    /// QEMU's limit on auto-converge. Without one, the domain keeps its own.
    pub max_throttle_percent: Option<u8>,
    /// The shared images that have persistent bitmaps, as checkpoints leave them.
    #[schema(value_type = Vec<String>)]
    pub images_with_bitmaps: Vec<std::path::PathBuf>,
}

/// Whether a parameter of a call that asks for multifd means nothing without that.
pub fn needs_multifd(name: &str) -> bool {
    name.starts_with("parallel.") || name.starts_with("compression")
}

/// The value of one of libvirt's typed parameters.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum StreamValue {
    /// A string.
    Text(String),
    /// An `int`.
    Int(i32),
    /// An `unsigned long long`.
    Number(u64),
}
