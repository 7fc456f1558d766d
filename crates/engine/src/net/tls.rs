//! The TLS handshake, by rustls. After it, [`records`](super::records) encrypts with the agreed
//! keys.

use std::io::{self, IoSlice};
use std::sync::{Arc, OnceLock};

use aws_lc_rs::hmac;
use decant_trust::CertError;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, ServerConfig};

use super::reader::{Intake, SocketReader};
use super::records::Key;
use super::socket::{Socket, Wait};

/// The most bytes to read ahead from the socket. A long body does not pass through there.
const INTAKE_BYTES: usize = 20 << 10;

/// A TLS handshake that has yet to run.
pub struct Handshake {
    tls: rustls::Connection,
    secrets: Arc<TrafficSecrets>,
}

/// The client's and the server's first traffic secret. rustls tells them only to a key log.
#[derive(Default)]
struct TrafficSecrets([OnceLock<Vec<u8>>; 2]);

impl Handshake {
    pub fn of_client(config: &ClientConfig, server: ServerName<'static>) -> io::Result<Self> {
        let (mut config, secrets) = (config.clone(), Arc::new(TrafficSecrets::default()));
        config.key_log = secrets.clone();
        let tls = rustls::ClientConnection::new(config.into(), server);
        Ok(Self { tls: tls.map_err(io::Error::other)?.into(), secrets })
    }

    pub fn of_server(config: &ServerConfig) -> io::Result<Self> {
        let (mut config, secrets) = (config.clone(), Arc::new(TrafficSecrets::default()));
        config.key_log = secrets.clone();
        let tls = rustls::ServerConnection::new(config.into());
        Ok(Self { tls: tls.map_err(io::Error::other)?.into(), secrets })
    }
}

impl rustls::KeyLog for TrafficSecrets {
    fn log(&self, label: &str, _client_random: &[u8], secret: &[u8]) {
        let labels = ["CLIENT_TRAFFIC_SECRET_0", "SERVER_TRAFFIC_SECRET_0"];
        if let Some(side) = labels.iter().position(|&it| it == label) {
            _ = self.0[side].set(secret.into());
        }
    }
}

impl std::fmt::Debug for TrafficSecrets {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("TrafficSecrets").finish_non_exhaustive()
    }
}

/// The result of a TLS handshake.
pub struct Agreed {
    pub sending_key: Key,
    pub reader: SocketReader,
    pub peer: Option<CertificateDer<'static>>,
    pub binding: Binding,
}

/// What the two ends of one TLS connection share, and no other connection has (RFC 9266).
#[derive(Clone, Copy, Default)]
pub struct Binding([u8; 32]);

impl Binding {
    /// Shows that this connection's `role` knows `ticket`, and is of no use on another connection.
    pub fn proof(self, role: &str, ticket: &str) -> String {
        let key = hmac::Key::new(hmac::HMAC_SHA256, ticket.as_bytes());
        let tag = hmac::sign(&key, &[&self.0, role.as_bytes()].concat());
        tag.as_ref().iter().map(|byte| format!("{byte:02x}")).collect()
    }
}

pub fn shake_hands(
    socket: &Arc<Socket>,
    Handshake { mut tls, secrets }: Handshake,
    wait: Wait,
) -> io::Result<Agreed> {
    let mut intake = Intake::new(socket.clone(), INTAKE_BYTES);
    send_flight(socket, &mut tls, wait)?;
    while tls.is_handshaking() {
        // Give rustls one record at a time, so that it consumes nothing that follows the handshake.
        let mut record = intake.record(1, wait)?;
        while !record.is_empty() && tls.read_tls(&mut record)? > 0 {}
        let outcome = tls.process_new_packets().map_err(|error| match CertError::of(&error) {
            Some(cert_error @ CertError::Revoked) => {
                io::Error::other(format!("its certificate {cert_error}"))
            }
            _ => io::Error::other(error),
        });
        // After a failure, this is the alert that tells the peer why.
        outcome.and(send_flight(socket, &mut tls, wait))?;
    }
    let peer = tls.peer_certificates().and_then(|chain| chain.first().cloned());
    let binding = tls.export_keying_material([0; 32], b"EXPORTER-Channel-Binding", None);
    let binding = Binding(binding.map_err(io::Error::other)?);
    let [client, server] = secrets.0.each_ref().map(|it| it.get().expect("the handshake is over"));
    let (ours, theirs) = match tls {
        rustls::Connection::Client(_) => (client, server),
        rustls::Connection::Server(_) => (server, client),
    };
    let keys = tls.dangerous_extract_secrets().map_err(io::Error::other)?;
    let reader = SocketReader::decrypting(intake, Key::new(keys.rx).with_secret(theirs));
    Ok(Agreed { sending_key: Key::new(keys.tx).with_secret(ours), reader, peer, binding })
}

fn send_flight(socket: &Socket, tls: &mut rustls::Connection, wait: Wait) -> io::Result<()> {
    let mut flight = Vec::new();
    while tls.wants_write() {
        tls.write_tls(&mut flight)?;
    }
    while !flight.is_empty() {
        flight.drain(..socket.write(&[IoSlice::new(&flight)], wait)?);
    }
    Ok(())
}
