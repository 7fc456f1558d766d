//! What can be wrong with a certificate, in an operator's words.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use humantime::format_rfc3339_seconds as date;
use rustls::{CertificateError, pki_types::UnixTime};

use crate::Principal;

/// Why a handshake refuses a certificate. Each message goes on from "the certificate".
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CertError {
    /// The certificate expired at this time.
    #[error("expired at {}; make a new one with `decant certs renew --dir DIR`", date(*.0))]
    Expired(SystemTime),
    /// The certificate is not valid before this time.
    #[error("is not valid before {}; set the clocks right", date(*.0))]
    Early(SystemTime),
    /// No trusted authority signed the certificate.
    #[error("is from another authority; make all of a fleet's in one `decant certs` directory")]
    Foreign,
    /// The certificate is on the revocation list.
    #[error("was revoked; replace it with the fresh one that `decant certs revoke --dir DIR` made")]
    Revoked,
    /// The certificate names another principal.
    #[error("is that of {0}; check the address, and which directory was copied where")]
    Misnamed(Principal),
}

impl CertError {
    /// What a failed handshake found wrong with the peer's certificate, if that is why it failed.
    pub fn of(error: &rustls::Error) -> Option<Self> {
        let rustls::Error::InvalidCertificate(error) = error else { return None };
        let moment = |time: &UnixTime| UNIX_EPOCH + Duration::from_secs(time.as_secs());
        match error {
            CertificateError::ExpiredContext { not_after, .. } => {
                Some(Self::Expired(moment(not_after)))
            }
            CertificateError::NotValidYetContext { not_before, .. } => {
                Some(Self::Early(moment(not_before)))
            }
            CertificateError::NotValidForNameContext { presented, .. } => {
                let names = presented.iter().flat_map(|name| name.split('"'));
                names.filter_map(Principal::from_dns_name).map(Self::Misnamed).next()
            }
            CertificateError::UnknownIssuer | CertificateError::BadSignature => Some(Self::Foreign),
            CertificateError::Revoked => Some(Self::Revoked),
            _ => None,
        }
    }
}
