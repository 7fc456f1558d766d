//! The renewal of a daemon's certificate, for a key that never leaves its machine.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The public half of a key that a daemon has made for its next certificate.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NextKey {
    /// An uncompressed point of P-256.
    pub public_key: Vec<u8>,
}

/// The authority's certificate for that key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NextCertificate {
    /// The certificate, in PEM.
    pub pem: String,
}
