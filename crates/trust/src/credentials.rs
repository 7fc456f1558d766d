//! What a certificate directory holds at one moment, as settings for mutual TLS.

use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rustls::client::{WebPkiServerVerifier, danger::ServerCertVerifier};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime, pem, pem::PemObject};
use rustls::server::{WebPkiClientVerifier, danger::ClientCertVerifier};
use rustls::sign::CertifiedKey;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use rustls::{client::Resumption, version::TLS13};

use crate::revocations::{Revocations, Unrevoked};
use crate::{CA, CERT, CertError, Error, KEY, NEXT_KEY, Principal};

/// The last second that a certificate can name, in the year 9999.
const END_OF_TIME: Duration = Duration::from_secs(253_402_300_799);

#[derive(Debug)]
pub struct Credentials {
    pub principal: Principal,
    pub certificate: CertificateDer<'static>,
    pub authorities: Vec<CertificateDer<'static>>,
    pub server: Arc<ServerConfig>,
    pub client: Arc<ClientConfig>,
    /// The same, but they ignore the revocation list.
    pub lenient_server: Arc<ServerConfig>,
    pub lenient_client: Arc<ClientConfig>,
    verifier: Arc<dyn ClientCertVerifier>,
    /// From when `certificate` was first found valid until it expires.
    pub validity: OnceLock<Range<SystemTime>>,
}

impl Credentials {
    pub fn load(dir: &Path, revocations: &Arc<Revocations>) -> Result<Self, Error> {
        let authorities = certificates(&dir.join(CA))?;
        let certificate = read(&dir.join(CERT))?;
        let key = key_for(&certificate, dir)?;
        Self::new(Principal::of(&certificate)?, authorities, certificate, key, revocations)
            .map_err(|cause| Error::unusable(dir, cause))
    }

    fn new(
        principal: Principal,
        authorities: Vec<CertificateDer<'static>>,
        certificate: CertificateDer<'static>,
        key: PrivateKeyDer<'static>,
        revocations: &Arc<Revocations>,
    ) -> Result<Self, rustls::Error> {
        let mut roots = RootCertStore::empty();
        authorities.iter().try_for_each(|authority| roots.add(authority.clone()))?;
        let (roots, provider) = (Arc::new(roots), Arc::new(provider()));

        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone())
            .build()
            .expect("there is a root, and no revocation list to parse");
        let server = |verifier| -> Result<_, rustls::Error> {
            let mut server = ServerConfig::builder_with_provider(provider.clone())
                .with_protocol_versions(&[&TLS13])?
                .with_client_cert_verifier(verifier)
                .with_single_cert(vec![certificate.clone()], key.clone_key())?;
            // Without resumption, every connection shows a certificate that is valid now.
            server.send_tls13_tickets = 0;
            // The engine's own record layer encrypts in place, with the keys from rustls's handshake.
            server.enable_secret_extraction = true;
            Ok(Arc::new(server))
        };
        let lenient_server = server(verifier.clone())?;
        let verifier: Arc<dyn ClientCertVerifier> =
            Arc::new(Unrevoked { verifier, revocations: revocations.clone() });
        let server = server(verifier.clone())?;

        let of_servers: Arc<dyn ServerCertVerifier> =
            WebPkiServerVerifier::builder_with_provider(roots, provider.clone())
                .build()
                .expect("there is a root, and no revocation list to parse");
        let client = |verifier| -> Result<_, rustls::Error> {
            let mut client = ClientConfig::builder_with_provider(provider.clone())
                .with_protocol_versions(&[&TLS13])?
                .dangerous()
                .with_custom_certificate_verifier(verifier)
                .with_client_auth_cert(vec![certificate.clone()], key.clone_key())?;
            client.resumption = Resumption::disabled();
            client.enable_secret_extraction = true;
            Ok(Arc::new(client))
        };
        let lenient_client = client(of_servers.clone())?;
        let client =
            client(Arc::new(Unrevoked { verifier: of_servers, revocations: revocations.clone() }))?;

        Ok(Self {
            principal,
            certificate,
            authorities,
            server,
            client,
            lenient_server,
            lenient_client,
            verifier,
            validity: OnceLock::new(),
        })
    }

    /// Verifies a certificate as a handshake would now, and says when it expires.
    pub fn verify(&self, certificate: &CertificateDer<'_>) -> Result<SystemTime, CertError> {
        let at = |time| {
            let result = self.verifier.verify_client_cert(certificate, &[], time);
            result.map_err(|error| CertError::of(&error).unwrap_or(CertError::Foreign))
        };
        at(UnixTime::now())?;
        // rustls gives `notAfter` only in its error for an expired certificate, so verify in the future.
        match at(UnixTime::since_unix_epoch(END_OF_TIME)) {
            Err(CertError::Expired(date)) => Ok(date),
            _ => Ok(UNIX_EPOCH + END_OF_TIME),
        }
    }
}

/// The key for a certificate: `key.pem`, unless a renewal has stopped after its commit.
fn key_for(
    certificate: &CertificateDer<'static>,
    dir: &Path,
) -> Result<PrivateKeyDer<'static>, Error> {
    next_key_for(certificate, dir).map_or_else(|| read(&dir.join(KEY)), Ok)
}

/// Whether a directory has the key for a certificate.
pub fn has_key_for(certificate: &CertificateDer<'static>, dir: &Path) -> bool {
    key_for(certificate, dir).is_ok_and(|key| fits(certificate, &key))
}

/// The key of a renewal, if that certificate is for it.
pub fn next_key_for(
    certificate: &CertificateDer<'static>,
    dir: &Path,
) -> Option<PrivateKeyDer<'static>> {
    read(&dir.join(NEXT_KEY)).ok().filter(|key| fits(certificate, key))
}

/// Whether `key` is the private half of a certificate's.
fn fits(certificate: &CertificateDer<'static>, key: &PrivateKeyDer<'static>) -> bool {
    CertifiedKey::from_der(vec![certificate.clone()], key.clone_key(), &provider()).is_ok()
}

/// Whether a certificate is that authority's, and valid now.
pub fn is_signed_by(authority: &CertificateDer<'static>, certificate: &CertificateDer<'_>) -> bool {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates([authority.clone()]);
    let verifier = WebPkiClientVerifier::builder_with_provider(roots.into(), provider().into());
    verifier.build().is_ok_and(|verifier| {
        verifier.verify_client_cert(certificate, &[], UnixTime::now()).is_ok()
    })
}

/// A positive number with no leading zero, as DER wants it.
pub fn random_serial() -> Vec<u8> {
    let mut serial = vec![1; 20];
    provider().secure_random.fill(&mut serial[1..]).expect("the kernel gives random bytes");
    serial
}

/// Every page of a guest passes through the cipher, so the cheapest comes first.
fn provider() -> CryptoProvider {
    use aws_lc_rs::cipher_suite::{TLS13_AES_128_GCM_SHA256, TLS13_AES_256_GCM_SHA384};
    let cipher_suites = vec![TLS13_AES_128_GCM_SHA256, TLS13_AES_256_GCM_SHA384];
    CryptoProvider { cipher_suites, ..aws_lc_rs::default_provider() }
}

/// The certificates in a file, at least one. `ca.pem` has several during a CA rotation.
pub fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, Error> {
    let all = CertificateDer::pem_file_iter(path).and_then(Iterator::collect::<Result<Vec<_>, _>>);
    all.and_then(|all| if all.is_empty() { Err(pem::Error::NoItemsFound) } else { Ok(all) })
        .map_err(|cause| Error::unusable(path, cause))
}

pub fn read<T: PemObject>(path: &Path) -> Result<T, Error> {
    T::from_pem_file(path).map_err(|cause| Error::unusable(path, cause))
}
