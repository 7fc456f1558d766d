//! The fleet's certificate revocation list: a standard X.509 CRL, numbered and signed.
//!
//! A serial number is a hash of the certificate's key, so it is unique even among authorities. One
//! list, signed by any trusted authority, therefore speaks for all of them.

use std::collections::BTreeMap;
use std::path::Path;

use rustls::pki_types::{CertificateDer, CertificateRevocationListDer, pem::PemObject};
use time::OffsetDateTime;
use webpki::{ALL_VERIFICATION_ALGS, EndEntityCert};

use crate::Error;

/// A certificate's serial number, as DER encodes it.
pub type Serial = Vec<u8>;

/// A parsed CRL. Its signature is checked by an [`Identity`](crate::Identity), not here.
#[derive(Clone, Debug)]
pub struct Crl {
    pem: String,
    number: u64,
    /// When each certificate was revoked.
    pub(crate) revoked: BTreeMap<Serial, OffsetDateTime>,
    signed: Vec<u8>,
    signature: Vec<u8>,
}

/// Why a list is refused. Each message goes on from "the revocation list".
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CrlError {
    /// The list cannot be parsed.
    #[error("is not a numbered X.509 CRL in PEM; use the `crl.pem` that `decant certs` made")]
    Corrupt,
    /// No trusted authority signed the list, or it was changed since.
    #[error("is not signed by an authority in `ca.pem`; it is damaged, or another fleet's")]
    Foreign,
    /// The list would make a revoked certificate valid again.
    #[error(
        "lacks a certificate that list {0} revokes; \
         `decant certs publish-revocations --dir DIR` merges the two"
    )]
    Incomplete(u64),
}

impl Crl {
    /// Reads a list in PEM.
    pub fn parse(pem: &str) -> Result<Self, CrlError> {
        let der = CertificateRevocationListDer::from_pem_slice(pem.as_bytes());
        let der = der.or(Err(CrlError::Corrupt))?;
        let Ok(([], list)) = x509_parser::parse_x509_crl(&der) else {
            return Err(CrlError::Corrupt);
        };
        let number =
            list.crl_number().and_then(|it| it.try_into().ok()).ok_or(CrlError::Corrupt)?;
        let entries = list.iter_revoked_certificates();
        let revoked = entries.map(|it| (it.raw_serial().into(), it.revocation_date.to_datetime()));
        Ok(Self {
            // Encode the PEM afresh, so that no text round it is stored or passed on.
            pem: to_pem("X509 CRL", &der),
            number,
            revoked: revoked.collect(),
            signed: list.tbs_cert_list.as_ref().into(),
            signature: list.signature_value.data.to_vec(),
        })
    }

    /// The list in a file, if there is such a file.
    pub(crate) fn read(path: &Path) -> Result<Option<Self>, Error> {
        match std::fs::read(path) {
            Ok(bytes) => Self::parse(&String::from_utf8_lossy(&bytes))
                .map(Some)
                .map_err(|cause| Error::CrlFile { path: path.into(), cause }),
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(None),
            Err(error) => Err(Error::unusable(path, error)),
        }
    }

    /// The list as it is stored and sent.
    pub fn pem(&self) -> &str {
        &self.pem
    }

    /// Each new list has a higher number. The first has 1.
    pub fn number(&self) -> u64 {
        self.number
    }

    /// How many certificates the list revokes.
    pub fn count(&self) -> usize {
        self.revoked.len()
    }

    /// Whether this list revokes every certificate that `other` does.
    pub(crate) fn includes(&self, other: &Self) -> bool {
        other.revoked.keys().all(|serial| self.revoked.contains_key(serial))
    }

    pub(crate) fn revokes(&self, certificate: &CertificateDer<'_>) -> bool {
        serial(certificate).is_some_and(|serial| self.revoked.contains_key(&serial))
    }

    /// The authority's key usage is not checked: the first release's did not name CRL signing.
    pub(crate) fn is_signed_by(&self, authorities: &[CertificateDer<'_>]) -> bool {
        let mut keys = authorities.iter().filter_map(|it| EndEntityCert::try_from(it).ok());
        keys.any(|key| {
            let verifies = |&it| key.verify_signature(it, &self.signed, &self.signature).is_ok();
            ALL_VERIFICATION_ALGS.iter().any(verifies)
        })
    }
}

pub fn serial(certificate: &CertificateDer<'_>) -> Option<Serial> {
    Some(EndEntityCert::try_from(certificate).ok()?.serial().into())
}

pub fn to_pem(label: &str, der: &[u8]) -> String {
    let unix = pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF);
    pem::encode_config(&pem::Pem::new(label, der), unix)
}
