//! A certificate directory, followed through its renewals.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use parking_lot::Mutex;
use rustls::pki_types::CertificateDer;
use rustls::{ClientConfig, ServerConfig};
use xxhash_rust::xxh3::xxh3_64;

use crate::credentials::Credentials;
use crate::{CA, CERT, Error, Flaw, KEY, Principal};

/// A certificate with its key, and the authorities that peers must come from. Cheap to clone.
///
/// Ask it for settings anew for each connection: if the files have been renewed, it takes them up. Connections that
/// are open carry on as they are.
#[derive(Clone, Debug)]
pub struct Identity(Arc<Directory>);

#[derive(Debug)]
struct Directory {
    path: PathBuf,
    principal: Principal,
    /// The files as last seen, and the last that were any good.
    latest: Mutex<(Fingerprint, Arc<Credentials>)>,
}

type Fingerprint = [Option<u64>; 3];

impl Identity {
    /// Loads `ca.pem`, `cert.pem` and `key.pem` from a directory. They may have expired: see [`Self::expiry`].
    pub fn load(dir: impl AsRef<Path>) -> Result<Self, Error> {
        let path = dir.as_ref().to_owned();
        let (seen, credentials) = (fingerprint(&path), Credentials::load(&path)?);
        let principal = credentials.principal.clone();
        Ok(Self(Directory { path, principal, latest: (seen, credentials.into()).into() }.into()))
    }

    /// Whom the certificate names.
    pub fn principal(&self) -> &Principal {
        &self.0.principal
    }

    /// Fails unless it names `wanted`.
    pub fn require(self, wanted: &Principal) -> Result<Self, Error> {
        let (dir, found) = (self.0.path.clone(), self.principal().clone());
        (found == *wanted).then_some(self).ok_or(Error::Holder {
            dir,
            found,
            wanted: wanted.clone(),
        })
    }

    /// When its own certificate expires, or why peers would refuse it now.
    pub fn expiry(&self) -> Result<SystemTime, Error> {
        self.0.judge(&self.current())
    }

    /// The same for a peer's certificate.
    pub fn expiry_of(&self, certificate: &CertificateDer<'_>) -> Result<SystemTime, Flaw> {
        self.current().judge(certificate)
    }

    /// Settings that admit any client of a trusted authority. The server must then check its [`Principal`].
    pub fn server_config(&self) -> Arc<ServerConfig> {
        self.current().server.clone()
    }

    /// Settings for connecting to a [`Principal::server_name`].
    pub fn client_config(&self) -> Arc<ClientConfig> {
        self.current().client.clone()
    }

    fn current(&self) -> Arc<Credentials> {
        let (seen, credentials) = &mut *self.0.latest.lock();
        let now = fingerprint(&self.0.path);
        if std::mem::replace(seen, now) != now {
            match self.0.renewal() {
                Ok(renewed) => {
                    tracing::info!(dir = %self.0.path.display(), "took up a new certificate");
                    *credentials = renewed.into();
                }
                // The files may be half copied. They are tried again when they next change.
                Err(error) => tracing::warn!(%error, "keeping the certificate in use"),
            }
        }
        credentials.clone()
    }
}

impl Directory {
    fn renewal(&self) -> Result<Credentials, Error> {
        let renewed = Credentials::load(&self.path)?;
        if renewed.principal != self.principal {
            let (found, wanted) = (renewed.principal, self.principal.clone());
            return Err(Error::Holder { dir: self.path.clone(), found, wanted });
        }
        self.judge(&renewed).map(|_| renewed)
    }

    fn judge(&self, credentials: &Credentials) -> Result<SystemTime, Error> {
        let verdict = credentials.judge(&credentials.certificate);
        verdict.map_err(|flaw| Error::Flawed { dir: self.path.clone(), flaw })
    }
}

/// Of the contents, since a copy may keep its dates, and a file may become readable without changing.
fn fingerprint(dir: &Path) -> Fingerprint {
    [CA, CERT, KEY].map(|name| fs::read(dir.join(name)).ok().map(|bytes| xxh3_64(&bytes)))
}
