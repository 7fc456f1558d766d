//! A certificate directory, loaded as settings for mutual TLS.

use std::path::Path;
use std::sync::Arc;

use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig, client::Resumption, version::TLS13};

use crate::{CA, CERT, Error, KEY, Principal};

/// A certificate with its key, and the authority that peers must come from. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Identity {
    principal: Principal,
    server: Arc<ServerConfig>,
    client: Arc<ClientConfig>,
}

impl Identity {
    /// Loads `ca.pem`, `cert.pem` and `key.pem` from a directory.
    pub fn load(dir: impl AsRef<Path>) -> Result<Self, Error> {
        let dir = dir.as_ref();
        let certificate = read(&dir.join(CERT))?;
        let principal = Principal::of(&certificate)?;
        Self::new(principal, read(&dir.join(CA))?, certificate, read(&dir.join(KEY))?)
            .map_err(|cause| Error::unusable(dir, cause))
    }

    fn new(
        principal: Principal,
        authority: CertificateDer<'static>,
        certificate: CertificateDer<'static>,
        key: PrivateKeyDer<'static>,
    ) -> Result<Self, rustls::Error> {
        let mut roots = RootCertStore::empty();
        roots.add(authority)?;
        let (roots, provider) = (Arc::new(roots), Arc::new(provider()));

        let clients = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone())
            .build()
            .expect("there is a root, and no revocation list to parse");
        let mut server = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(clients)
            .with_single_cert(vec![certificate.clone()], key.clone_key())?;
        // Without resumption, every connection shows a certificate that is valid now.
        server.send_tls13_tickets = 0;

        let mut client = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(roots)
            .with_client_auth_cert(vec![certificate], key)?;
        client.resumption = Resumption::disabled();

        Ok(Self { principal, server: Arc::new(server), client: Arc::new(client) })
    }

    /// Whom the certificate names.
    pub fn principal(&self) -> &Principal {
        &self.principal
    }

    /// Settings that admit any client of the same authority. The server must then check its [`Principal`].
    pub fn server_config(&self) -> Arc<ServerConfig> {
        self.server.clone()
    }

    /// Settings for connecting to a [`Principal::server_name`].
    pub fn client_config(&self) -> Arc<ClientConfig> {
        self.client.clone()
    }
}

/// Every page of a guest passes through the cipher, so the cheapest comes first.
fn provider() -> CryptoProvider {
    use aws_lc_rs::cipher_suite::{TLS13_AES_128_GCM_SHA256, TLS13_AES_256_GCM_SHA384};
    let cipher_suites = vec![TLS13_AES_128_GCM_SHA256, TLS13_AES_256_GCM_SHA384];
    CryptoProvider { cipher_suites, ..aws_lc_rs::default_provider() }
}

fn read<T: PemObject>(path: &Path) -> Result<T, Error> {
    T::from_pem_file(path).map_err(|cause| Error::unusable(path, cause))
}
