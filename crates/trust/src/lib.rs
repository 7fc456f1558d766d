//! Mutual TLS for a fleet: its certificate authority, identities and revocation.
//!
//! One [`Authority`] signs every certificate of a fleet. A certificate names a [`Principal`], a role and a name, and
//! that is what both ends of a connection verify: addresses prove nothing.

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

mod authority;
mod cert_error;
mod credentials;
mod crl;
mod identity;
mod pending_handshakes;
mod principal;
mod renewal;
mod revocations;

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

pub use authority::Authority;
pub use cert_error::CertError;
pub use crl::{Crl, CrlError};
pub use identity::Identity;
pub use pending_handshakes::PendingHandshakes;
pub use principal::Principal;

const CA: &str = "ca.pem";
const CERT: &str = "cert.pem";
const KEY: &str = "key.pem";
/// The key of a renewal that is under way.
const NEXT_KEY: &str = "key-next.pem";
const PUBLIC: u32 = 0o644;
const SECRET: u32 = 0o600;
/// The revocation list as `decant certs` wrote it.
const CRL: &str = "crl.pem";
/// The newest list that a daemon has seen. It is a file of its own, so that copying an old
/// directory over the daemon's cannot put an older list in its place.
const SAVED_CRL: &str = "crl-saved.pem";

/// Why a certificate could not be made, loaded or understood.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A file is missing, or does not hold what it should.
    #[error(
        "cannot use {path}: {cause}; give a directory that `decant certs` made, and that this user may read"
    )]
    Unusable {
        /// The file or its directory.
        path: PathBuf,
        /// What is wrong with the file.
        cause: String,
    },
    /// Peers would refuse the certificate.
    #[error("the certificate in {dir} {cause}")]
    Invalid {
        /// The certificate's directory.
        dir: PathBuf,
        /// What is wrong with the certificate.
        cause: CertError,
    },
    /// The certificate is someone else's.
    #[error("the certificate in {dir} is that of {found}; put the one for {wanted} there")]
    Holder {
        /// The certificate's directory.
        dir: PathBuf,
        /// Whom the certificate names.
        found: Principal,
        /// Whom it should name.
        wanted: Principal,
    },
    /// An earlier authority is still needed.
    #[error(
        "the certificate in {0} is not a valid one of the newest authority; \
         run `decant certs renew --dir DIR`, and copy the files out, before you retire the old"
    )]
    NotRenewed(PathBuf),
    /// A revocation list that was offered is invalid.
    #[error("the revocation list {0}")]
    Crl(#[from] CrlError),
    /// A revocation list in a file is invalid.
    #[error("the revocation list in {path} {cause}")]
    CrlFile {
        /// The file.
        path: PathBuf,
        /// What is wrong with the list.
        cause: CrlError,
    },
    /// A certificate that was offered is not for the key of the latest renewal.
    #[error("the certificate is not for the key that this daemon has made last; renew it again")]
    NotAskedFor,
    /// Peers would refuse a certificate that was offered.
    #[error("the new certificate {0}")]
    Refused(CertError),
    /// There is no list to publish.
    #[error(
        "no certificate has been revoked; `decant certs revoke --dir DIR` makes the first list"
    )]
    NothingRevoked,
    /// A file could not be written.
    #[error("cannot write {path}: {cause}; choose a directory that this user may write to")]
    Write {
        /// The file.
        path: PathBuf,
        /// The underlying error.
        cause: std::io::Error,
    },
    /// A certificate cannot hold this name.
    #[error("`{0}` cannot be a name: use letters, digits, `_`, and `-` or `.` between them")]
    BadName(String),
    /// The certificate was not made by [`Authority::issue`].
    #[error("the certificate names no operator, controller or host; make it with `decant certs`")]
    NoPrincipal,
    /// Making a key or a signature failed.
    #[error("cannot make a certificate: {0}")]
    Signing(#[from] rcgen::Error),
}

impl Error {
    fn unusable(path: &Path, cause: impl ToString) -> Self {
        Self::Unusable { path: path.into(), cause: cause.to_string() }
    }
}

/// Replaces a file whole or not at all, even if the power fails.
fn write_durably(dir: &Path, name: &str, text: &str, mode: u32) -> Result<(), Error> {
    let (path, draft) = (dir.join(name), dir.join(format!(".{name}.draft")));
    let replace = || {
        let mut file =
            File::options().write(true).create(true).truncate(true).mode(mode).open(&draft)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        fs::rename(&draft, &path)?;
        File::open(dir)?.sync_all()
    };
    replace().map_err(|cause| Error::Write { path, cause })
}
