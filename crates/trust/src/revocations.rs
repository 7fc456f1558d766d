//! The revocation list in force, applied to new handshakes and to connections that are open.

use std::any::Any;
use std::fmt;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{CertificateError, DigitallySignedStruct, DistinguishedName, Error, SignatureScheme};

use crate::Crl;

/// Shared by an identity's successive credentials, so that a renewal loses no revocation.
#[derive(Default)]
pub struct Revocations {
    crl: Mutex<Option<Arc<Crl>>>,
    connections: Mutex<Vec<OpenConnection>>,
}

pub struct OpenConnection {
    pub peer: CertificateDer<'static>,
    /// The connection is forgotten when this has been dropped.
    pub owner: Weak<dyn Any + Send + Sync>,
    pub on_revoked: Box<dyn FnOnce() + Send>,
}

impl Revocations {
    pub fn crl(&self) -> Option<Arc<Crl>> {
        self.crl.lock().clone()
    }

    pub fn is_revoked(&self, certificate: &CertificateDer<'_>) -> bool {
        self.crl().is_some_and(|crl| crl.revokes(certificate))
    }

    pub fn replace(&self, crl: Option<Crl>) {
        *self.crl.lock() = crl.map(Arc::new);
        let revoked: Vec<_> =
            self.connections.lock().extract_if(.., |it| self.is_revoked(&it.peer)).collect();
        revoked.into_iter().for_each(|it| (it.on_revoked)());
    }

    pub fn track(&self, connection: OpenConnection) {
        let mut connections = self.connections.lock();
        // The list may have changed since the handshake.
        if self.is_revoked(&connection.peer) {
            drop(connections);
            return (connection.on_revoked)();
        }
        // Only when the list is full, so that a leader's thousands of dials do not each go through it.
        if connections.len() == connections.capacity() {
            connections.retain(|it| it.owner.strong_count() > 0);
            let open = connections.len();
            connections.reserve(open);
        }
        connections.push(connection);
    }

    fn check(&self, certificate: &CertificateDer<'_>) -> Result<(), Error> {
        if self.is_revoked(certificate) { Err(CertificateError::Revoked.into()) } else { Ok(()) }
    }
}

impl fmt::Debug for Revocations {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Revocations").field(&self.crl().map(|crl| crl.number())).finish()
    }
}

/// One of rustls's verifiers, followed by a look at the list.
///
/// rustls can check a CRL itself, but picks it by the issuer's name. An authority and its successor
/// have one name, so either's list would fail every certificate of the other.
#[derive(Debug)]
pub struct Unrevoked<V: ?Sized> {
    pub verifier: Arc<V>,
    pub revocations: Arc<Revocations>,
}

/// The methods that both kinds of verifier have, and that revocation leaves alone.
macro_rules! delegate_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            self.verifier.verify_tls12_signature(message, certificate, signature)
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            self.verifier.verify_tls13_signature(message, certificate, signature)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            self.verifier.supported_verify_schemes()
        }
    };
}

impl ClientCertVerifier for Unrevoked<dyn ClientCertVerifier> {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.verifier.root_hint_subjects()
    }

    fn verify_client_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        let verified = self.verifier.verify_client_cert(certificate, intermediates, now)?;
        self.revocations.check(certificate).map(|()| verified)
    }

    delegate_signatures!();
}

impl ServerCertVerifier for Unrevoked<dyn ServerCertVerifier> {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let verified =
            self.verifier.verify_server_cert(certificate, intermediates, name, ocsp, now)?;
        self.revocations.check(certificate).map(|()| verified)
    }

    delegate_signatures!();
}
