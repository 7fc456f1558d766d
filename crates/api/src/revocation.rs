//! Revoked certificates.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A certificate revocation list. A daemon that is given one answers with the one that it then
/// enforces, since an older list never replaces a newer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RevocationList {
    /// The CRL's number, or 0 if there is no list. Only the number in `pem` is believed.
    #[serde(default)]
    pub number: u64,
    /// An X.509 CRL that the fleet's authority signed; empty if there is no list.
    pub pem: String,
}
