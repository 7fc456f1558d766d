//! The TLS handshake, by rustls. After it, [`records`](super::records) encrypts with the agreed
//! keys.

use std::io::{self, IoSlice};
use std::sync::Arc;

use aws_lc_rs::hmac;
use decant_trust::CertError;
use rustls::pki_types::CertificateDer;

use super::reader::{Intake, SocketReader};
use super::records::Key;
use super::socket::{Socket, Wait};

/// The most bytes to read from the socket at once, so that they are still in the CPU's cache when
/// decrypted.
const INTAKE_BYTES: usize = 128 << 10;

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
    mut tls: rustls::Connection,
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
    let secrets = tls.dangerous_extract_secrets().map_err(io::Error::other)?;
    let reader = SocketReader::decrypting(intake, Key::new(secrets.rx));
    Ok(Agreed { sending_key: Key::new(secrets.tx), reader, peer, binding })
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
