//! A certificate directory, reloaded when its files change.

use std::any::Any;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use parking_lot::Mutex;
use rustls::pki_types::{CertificateDer, pem::PemObject};
use rustls::{ClientConfig, ServerConfig};
use xxhash_rust::xxh3::xxh3_64;

use crate::credentials::{Credentials, next_key_for};
use crate::revocations::{OpenConnection, Revocations};
use crate::{
    CA, CERT, CRL, CertError, Crl, CrlError, Error, KEY, PUBLIC, Principal, SAVED_CRL, renewal,
    write_durably,
};

/// A certificate with its key, and the authorities that peers must come from. Cheap to clone.
///
/// Get a fresh TLS configuration for each connection, since that reloads renewed files. Open
/// connections are not affected, unless they use [`Self::on_revocation`].
#[derive(Clone, Debug)]
pub struct Identity(Arc<Directory>);

#[derive(Debug)]
struct Directory {
    path: PathBuf,
    principal: Principal,
    revocations: Arc<Revocations>,
    latest: Mutex<Latest>,
    /// Held for each step of a renewal, which waits for the disk.
    renewing: Mutex<()>,
}

#[derive(Debug)]
struct Latest {
    /// The certificate's files as last seen, and the last valid credentials in them.
    seen: Fingerprint<3>,
    credentials: Arc<Credentials>,
    /// The revocation lists' files as last seen.
    crls_seen: Fingerprint<2>,
}

type Fingerprint<const FILES: usize> = [Option<u64>; FILES];

impl Identity {
    /// Loads `ca.pem`, `cert.pem` and `key.pem` from a directory, and any revocation list. The certificate may have
    /// expired or been revoked: see [`Self::expiry`].
    pub fn load(dir: impl AsRef<Path>) -> Result<Self, Error> {
        // AWS-LC's destructors shut its generator down, and a handshake that began just then would abort.
        decant_memory::skip_destructors_at_exit();
        let path = dir.as_ref().to_owned();
        let (seen, revocations) = (fingerprint(&path, [CA, CERT, KEY]), Arc::default());
        let credentials = Arc::new(Credentials::load(&path, &revocations)?);
        let principal = credentials.principal.clone();
        let latest = Latest { seen, credentials, crls_seen: [None; 2] }.into();
        let this = Self(
            Directory { path, principal, revocations, latest, renewing: Mutex::new(()) }.into(),
        );
        this.refresh();
        Ok(this)
    }

    /// Whom the certificate names.
    pub fn principal(&self) -> &Principal {
        &self.0.principal
    }

    /// Fails unless the certificate names `wanted`.
    pub fn require(self, wanted: &Principal) -> Result<Self, Error> {
        let (dir, found) = (self.0.path.clone(), self.principal().clone());
        (found == *wanted).then_some(self).ok_or(Error::Holder {
            dir,
            found,
            wanted: wanted.clone(),
        })
    }

    /// When our own certificate expires, or why peers would refuse it now.
    pub fn expiry(&self) -> Result<SystemTime, Error> {
        self.0.verify(&self.current())
    }

    /// When a peer's certificate expires, or why we would refuse it now.
    pub fn expiry_of(&self, certificate: &CertificateDer<'_>) -> Result<SystemTime, CertError> {
        self.current().verify(certificate)
    }

    /// Settings that admit any client of a trusted authority. The server must then check its [`Principal`].
    pub fn server_config(&self) -> Arc<ServerConfig> {
        self.current().server.clone()
    }

    /// Settings for connecting to a [`Principal::server_name`].
    pub fn client_config(&self) -> Arc<ClientConfig> {
        self.current().client.clone()
    }

    /// As [`Self::server_config`], but a revoked client passes too. The caller must ask [`Self::is_revoked`].
    pub fn lenient_server_config(&self) -> Arc<ServerConfig> {
        self.current().lenient_server.clone()
    }

    /// As [`Self::client_config`], but a revoked server passes too. The caller must ask [`Self::is_revoked`].
    pub fn lenient_client_config(&self) -> Arc<ClientConfig> {
        self.current().lenient_client.clone()
    }

    /// The revocation list in force.
    pub fn crl(&self) -> Option<Arc<Crl>> {
        self.0.revocations.crl()
    }

    /// Whether a trusted authority signed `crl`.
    pub fn trusts(&self, crl: &Crl) -> bool {
        crl.is_signed_by(&self.current().authorities)
    }

    /// Whether the list in force names a certificate.
    pub fn is_revoked(&self, certificate: &CertificateDer<'_>) -> bool {
        self.0.revocations.is_revoked(certificate)
    }

    /// Enforces `crl` unless the list in force is as new, and then saves the one in force. If only
    /// the saving fails, the list is enforced all the same.
    pub fn accept_crl(&self, crl: Crl) -> Result<(), Error> {
        self.refresh();
        let latest = self.0.latest.lock();
        self.0.enforce(crl, &latest.credentials)?;
        self.0.save_crl()
    }

    /// Reloads files that have changed, and saves a new revocation list among them. Daemons call
    /// this every second, so that a list takes effect without waiting for a new connection.
    pub fn reload(&self) -> Result<(), Error> {
        self.refresh();
        let _latest = self.0.latest.lock();
        self.0.save_crl()
    }

    /// Makes a key for the next certificate, and gives its public half. The one in use stays so.
    pub fn begin_renewal(&self) -> Result<Vec<u8>, Error> {
        let _renewing = self.0.renewing.lock();
        renewal::begin(&self.0.path)
    }

    /// Takes up a certificate for that key, if it is this holder's and peers would accept it now.
    pub fn complete_renewal(&self, pem: &str) -> Result<(), Error> {
        let (_renewing, dir) = (self.0.renewing.lock(), &self.0.path);
        let certificate =
            CertificateDer::from_pem_slice(pem.as_bytes()).or(Err(Error::NotAskedFor))?;
        next_key_for(&certificate, dir).ok_or(Error::NotAskedFor)?;
        let (found, wanted) = (Principal::of(&certificate)?, self.principal().clone());
        if found != wanted {
            return Err(Error::Holder { dir: dir.clone(), found, wanted });
        }
        self.expiry_of(&certificate).map_err(Error::Refused)?;
        renewal::commit(dir, pem)?;
        renewal::finish(dir).map(|()| self.refresh())
    }

    /// What is wrong with the revocation lists in the directory. A bad one is otherwise ignored.
    pub fn check_crl_files(&self) -> Result<(), Error> {
        let latest = self.0.latest.lock();
        [SAVED_CRL, CRL].into_iter().try_for_each(|name| self.0.read_crl(name, &latest.credentials))
    }

    /// Calls `on_revoked` if `peer` is revoked while `connection` lives. The callback must not block.
    pub fn on_revocation<T: Any + Send + Sync>(
        &self,
        peer: CertificateDer<'static>,
        connection: &Arc<T>,
        on_revoked: impl FnOnce(&T) + Send + 'static,
    ) {
        let (owner, connection) = (Arc::downgrade(connection), Arc::downgrade(connection));
        let on_revoked = Box::new(move || _ = connection.upgrade().map(|it| on_revoked(&it)));
        self.0.revocations.track(OpenConnection { peer, owner, on_revoked });
    }

    fn current(&self) -> Arc<Credentials> {
        self.refresh();
        self.0.latest.lock().credentials.clone()
    }

    fn refresh(&self) {
        // The files are read before the lock is taken, since every new connection needs it.
        let now = fingerprint(&self.0.path, [CA, CERT, KEY]);
        let crls_now = fingerprint(&self.0.path, [SAVED_CRL, CRL]);
        let (this, Latest { seen, credentials, crls_seen }) = (&self.0, &mut *self.0.latest.lock());
        let is_renewed = std::mem::replace(seen, now) != now;
        if is_renewed {
            match this.renewal() {
                Ok(renewed) => {
                    tracing::info!(dir = %this.path.display(), "took up a new certificate");
                    *credentials = renewed.into();
                }
                // The files may be half copied. They are tried again when they next change.
                Err(error) => tracing::warn!(%error, "keeping the certificate in use"),
            }
            // A retired authority's key may be stolen, so its list must not outrank its successor's.
            if self.crl().is_some_and(|crl| !crl.is_signed_by(&credentials.authorities)) {
                this.revocations.replace(None);
            }
        }
        if std::mem::replace(crls_seen, crls_now) != crls_now || is_renewed {
            for name in [SAVED_CRL, CRL] {
                if let Err(error) = this.read_crl(name, credentials) {
                    tracing::warn!(%error, "keeping the revocation list in use");
                }
            }
        }
    }
}

impl Directory {
    fn read_crl(&self, name: &str, credentials: &Credentials) -> Result<(), Error> {
        let path = self.path.join(name);
        let Some(crl) = Crl::read(&path)? else { return Ok(()) };
        match self.enforce(crl, credentials) {
            // The saved list was good when it was saved, so its authority has been retired since.
            Err(CrlError::Foreign) if name == SAVED_CRL => Ok(()),
            outcome => outcome.map_err(|cause| Error::CrlFile { path, cause }),
        }
    }

    fn enforce(&self, crl: Crl, credentials: &Credentials) -> Result<(), CrlError> {
        if !crl.is_signed_by(&credentials.authorities) {
            return Err(CrlError::Foreign);
        }
        match self.revocations.crl() {
            Some(ours) if ours.number() >= crl.number() => {}
            Some(ours) if !crl.includes(&ours) => return Err(CrlError::Incomplete(ours.number())),
            _ => {
                tracing::info!(number = crl.number(), "took up a revocation list");
                self.revocations.replace(Some(crl));
            }
        }
        Ok(())
    }

    fn save_crl(&self) -> Result<(), Error> {
        let Some(crl) = self.revocations.crl() else { return Ok(()) };
        if fs::read(self.path.join(SAVED_CRL)).is_ok_and(|saved| saved == crl.pem().as_bytes()) {
            return Ok(());
        }
        write_durably(&self.path, SAVED_CRL, crl.pem(), PUBLIC)
    }

    fn renewal(&self) -> Result<Credentials, Error> {
        let renewed = Credentials::load(&self.path, &self.revocations)?;
        if renewed.principal != self.principal {
            let (found, wanted) = (renewed.principal, self.principal.clone());
            return Err(Error::Holder { dir: self.path.clone(), found, wanted });
        }
        self.verify(&renewed).map(|_| renewed)
    }

    fn verify(&self, credentials: &Credentials) -> Result<SystemTime, Error> {
        // Each dial asks, and checking the signature again would cost as much as checking the peer's.
        let (Credentials { certificate, validity, .. }, now) = (credentials, SystemTime::now());
        if let Some(known) = validity.get().filter(|it| it.contains(&now))
            && !self.revocations.is_revoked(certificate)
        {
            return Ok(known.end);
        }
        let result = credentials.verify(certificate).inspect(|&end| _ = validity.set(now..end));
        result.map_err(|cause| Error::Invalid { dir: self.path.clone(), cause })
    }
}

/// Hashes the files' contents. Their mtimes will not do: a copy may keep them, and a file may become
/// readable without changing.
fn fingerprint<const FILES: usize>(dir: &Path, names: [&str; FILES]) -> Fingerprint<FILES> {
    names.map(|name| fs::read(dir.join(name)).ok().map(|bytes| xxh3_64(&bytes)))
}
