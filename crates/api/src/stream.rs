//! How QEMU's own stream is to carry a domain.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Every agent lists this among its features. A controller of 0.3.0 asks for it before such a move.
pub const STREAM_FEATURE: &str = "qemu-stream";

/// What both hosts give libvirt's migration calls.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Stream {
    /// libvirt's `VIR_MIGRATE_*` flags for disk copies, multifd and the like. Those that say
    /// what becomes of the domain, such as `PERSIST_DEST`, are not passed on.
    pub flags: u32,
    /// libvirt's typed parameters, by name. A name may be repeated.
    #[serde(rename = "typed_parameters")]
    pub parameters: Vec<(String, StreamValue)>,
    /// A source of 0.3.0 with `fallback_migrate_uri` sets this, and is refused.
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
