//! TLS 1.3's records (RFC 8446, section 5), under the keys that rustls has agreed. No I/O.
//!
//! ```text
//! 23 | 3, 3 | length u16 | encrypted: contents, their type, any zeros | tag
//! ```
//!
//! rustls would copy every page four more times, and make a connection's reader and writer share a
//! lock. It hands over its keys for kernel TLS, which does just what this does.

use aws_lc_rs::hkdf::{self, KeyType, Prk};
use decant_protocol::cast::narrow;
use decant_trust::CertError;
use rustls::crypto::cipher::{self, Iv};
use rustls::{AlertDescription, ConnectionTrafficSecrets};

use super::cipher::{Cipher, Nonce, TAG_BYTES};

pub const HEADER_BYTES: usize = 5;

/// The most that one record carries.
pub const CONTENT_BYTES: usize = 16 << 10;

/// The longest record that a peer may send.
pub const MAX_BYTES: usize = HEADER_BYTES + CONTENT_BYTES + 256;

const TAIL_BYTES: usize = 1 + TAG_BYTES;
const ALERT: u8 = 21;
const HANDSHAKE: u8 = 22;
const DATA: u8 = 23;

/// The handshake message `KeyUpdate`, which asks for none in return.
const KEY_UPDATE: [u8; 5] = [24, 0, 0, 1, 0];

/// As many records as AES-GCM should protect with one key: 256 GiB of pages.
const KEY_RECORDS: u64 = 1 << 24;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("the peer does not speak TLS; do both hosts agree on TLS or plain TCP?")]
    NotTls,
    #[error("a TLS record was damaged or forged")]
    Forged,
    #[error("the peer ended TLS with the alert {0:?}")]
    Alert(AlertDescription),
    #[error("the peer says that this host's certificate {}", CertError::Revoked)]
    Revoked,
    #[error("the peer sent a TLS message that has no place after the handshake")]
    Unexpected,
    /// The key has reached [`KEY_RECORDS`], and was not [updated](Key::update).
    #[error("the TLS key has reached its limit of records")]
    WornOut,
}

/// The AES-GCM key and record counter of one direction of a connection.
pub struct Key {
    cipher: Cipher,
    iv: Iv,
    sequence: u64,
    /// The traffic secret, from which the next key is derived.
    secret: Option<Prk>,
}

/// What goes before and after a record's encrypted contents.
#[repr(C)]
pub struct Wrapping {
    pub header: [u8; HEADER_BYTES],
    pub tail: [u8; TAIL_BYTES],
}

/// The length of the record that starts with `header`, header and all.
pub fn length(header: [u8; HEADER_BYTES]) -> Result<usize, Error> {
    let length = HEADER_BYTES + usize::from(u16::from_be_bytes([header[3], header[4]]));
    if header[1] == 3 && length <= MAX_BYTES { Ok(length) } else { Err(Error::NotTls) }
}

/// The fewest bytes of records that can carry so many bytes of contents.
pub const fn sealed_bytes(contents: usize) -> usize {
    contents + contents.div_ceil(CONTENT_BYTES) * (HEADER_BYTES + TAIL_BYTES)
}

/// The buffer size needed to decrypt `record`, which is a little more than its contents.
pub fn opened_bytes(record: &[u8]) -> usize {
    record.len().saturating_sub(HEADER_BYTES + TAG_BYTES)
}

impl Key {
    pub fn new((sequence, secrets): (u64, ConnectionTrafficSecrets)) -> Self {
        let (ConnectionTrafficSecrets::Aes128Gcm { key, iv }
        | ConnectionTrafficSecrets::Aes256Gcm { key, iv }) = secrets
        else {
            unreachable!("only AES-GCM is offered")
        };
        Self { cipher: Cipher::new(key.as_ref()), iv, sequence, secret: None }
    }

    /// Gives the key the traffic secret that it came from, so that it can be updated.
    pub fn with_secret(self, secret: &[u8]) -> Self {
        Self { secret: Some(Prk::new_less_safe(self.hash(), secret)), ..self }
    }

    /// Whether half of the key's records are used. The other half is enough for any frame.
    pub fn needs_update(&self) -> bool {
        self.sequence >= KEY_RECORDS / 2
    }

    /// Changes to the next key, and gives the record that tells the peer so. A relayed stream cannot
    /// go on over another connection, and may be a disk of any size.
    pub fn update(&mut self) -> Result<Vec<u8>, Error> {
        let mut message = [&KEY_UPDATE[..], &[0]].concat();
        let Wrapping { header, tail } = self.seal_as(HANDSHAKE, &mut message)?;
        *self = self.next().ok_or(Error::WornOut)?;
        Ok([&header[..], &message[..KEY_UPDATE.len()], &tail].concat())
    }

    /// RFC 8446, sections 7.2 and 7.3.
    fn next(&self) -> Option<Self> {
        let secret: Prk = expand(self.secret.as_ref()?, "traffic upd", self.hash());
        let cipher = match self.cipher.key_bytes() {
            16 => Cipher::new(&expand_bytes::<16>(&secret, "key")),
            _ => Cipher::new(&expand_bytes::<32>(&secret, "key")),
        };
        let iv: Nonce = expand_bytes(&secret, "iv");
        Some(Self { cipher, iv: iv.into(), sequence: 0, secret: Some(secret) })
    }

    /// The hash of the one cipher suite that has the key's cipher.
    fn hash(&self) -> hkdf::Algorithm {
        if self.cipher.key_bytes() == 16 { hkdf::HKDF_SHA256 } else { hkdf::HKDF_SHA384 }
    }

    /// Encrypts up to [`CONTENT_BYTES`] in place: all of `room` but its last byte. That one holds the
    /// record's type for a moment, and is then as it was.
    pub fn seal(&mut self, room: &mut [u8]) -> Result<Wrapping, Error> {
        self.seal_as(DATA, room)
    }

    fn seal_as(&mut self, kind: u8, room: &mut [u8]) -> Result<Wrapping, Error> {
        let end = room.len() - 1;
        assert!(end <= CONTENT_BYTES);
        let [high, low] = u16::to_be_bytes(narrow(end + TAIL_BYTES));
        let (header, mut tail) = ([DATA, 3, 3, high, low], [kind; TAIL_BYTES]);
        let nonce = self.next_nonce()?;
        std::mem::swap(&mut room[end], &mut tail[0]);
        tail[1..].copy_from_slice(&self.cipher.seal(nonce, &header, room));
        std::mem::swap(&mut room[end], &mut tail[0]);
        Ok(Wrapping { header, tail })
    }

    /// Decrypts `record` to the start of `into`, and returns the length of its contents.
    pub fn open(&mut self, record: &[u8], into: &mut [u8]) -> Result<usize, Error> {
        let (header, body) = record.split_at(HEADER_BYTES);
        let (hidden, &tag) = body.split_last_chunk::<TAG_BYTES>().ok_or(Error::Forged)?;
        let (nonce, opened) = (self.next_nonce()?, &mut into[..hidden.len()]);
        if !self.cipher.open(nonce, header, hidden, tag, opened) {
            return Err(Error::Forged);
        }
        self.unwrap(opened)
    }

    /// The same for the record that is `room[start..]`, which goes to the beginning of `room`. `start` is
    /// at least [`MAX_BYTES`].
    pub fn open_within(&mut self, room: &mut [u8], start: usize) -> Result<usize, Error> {
        let header: [u8; HEADER_BYTES] = *room[start..].first_chunk().expect("it is a record");
        let (hidden, &tag) =
            room[start + HEADER_BYTES..].split_last_chunk().ok_or(Error::Forged)?;
        let (start, len, nonce) = (start + HEADER_BYTES, hidden.len(), self.next_nonce()?);
        if !self.cipher.open_within(nonce, &header, &mut room[..start + len], start, tag) {
            return Err(Error::Forged);
        }
        self.unwrap(&room[..len])
    }

    /// The length of a decrypted record's contents, without their type and padding.
    fn unwrap(&mut self, opened: &[u8]) -> Result<usize, Error> {
        if opened.len() > CONTENT_BYTES + 1 {
            return Err(Error::NotTls);
        }
        let end = opened.iter().rposition(|&byte| byte != 0).ok_or(Error::Unexpected)?;
        match (opened[end], &opened[..end]) {
            (DATA, _) => Ok(end),
            (HANDSHAKE, message) if message == KEY_UPDATE => {
                *self = self.next().ok_or(Error::Unexpected)?;
                Ok(0)
            }
            (ALERT, &[_level, description]) => Err(match description.into() {
                AlertDescription::CertificateRevoked => Error::Revoked,
                other => Error::Alert(other),
            }),
            _ => Err(Error::Unexpected),
        }
    }

    fn next_nonce(&mut self) -> Result<Nonce, Error> {
        if self.sequence >= KEY_RECORDS {
            return Err(Error::WornOut);
        }
        let nonce = cipher::Nonce::new(&self.iv, self.sequence);
        self.sequence += 1;
        Ok(nonce.0)
    }
}

/// TLS's `HKDF-Expand-Label`, with no context.
fn expand<L: KeyType, T>(secret: &Prk, label: &str, length: L) -> T
where
    T: for<'a> From<hkdf::Okm<'a, L>>,
{
    let label = format!("tls13 {label}");
    let bytes = u16::to_be_bytes(narrow(length.len()));
    let info = [&bytes[..], &[narrow(label.len())], label.as_bytes(), &[0]];
    secret.expand(&info, length).expect("a key is short").into()
}

fn expand_bytes<const N: usize>(secret: &Prk, label: &str) -> [u8; N] {
    let Bytes(bytes) = expand(secret, label, Bytes([0; N]));
    bytes
}

struct Bytes<const N: usize>([u8; N]);

impl<const N: usize> KeyType for Bytes<N> {
    fn len(&self) -> usize {
        N
    }
}

impl<const N: usize> From<hkdf::Okm<'_, Self>> for Bytes<N> {
    fn from(material: hkdf::Okm<'_, Self>) -> Self {
        let mut this = Self([0; N]);
        material.fill(&mut this.0).expect("it has that length");
        this
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn key(sequence: u64) -> Key {
        let (key, iv) = ([7; 32].into(), [9; 12].into());
        Key::new((sequence, ConnectionTrafficSecrets::Aes256Gcm { key, iv }))
    }

    fn seal(key: &mut Key, contents: &[u8]) -> Result<Vec<u8>, Error> {
        let mut room = [contents, &[0xee]].concat();
        let wrapping = key.seal(&mut room)?;
        assert_eq!(room.pop(), Some(0xee));
        Ok([&wrapping.header, &room[..], &wrapping.tail].concat())
    }

    fn open(key: &mut Key, record: &[u8]) -> Result<Vec<u8>, Error> {
        let mut contents = vec![0; opened_bytes(record)];
        key.open(record, &mut contents).map(|len| contents[..len].to_vec())
    }

    #[test]
    fn opens_a_record_once_and_in_its_turn() {
        let (mut sender, mut receiver) = (key(0), key(0));
        let [first, second] = [b"one\0", b"two\0"].map(|it| seal(&mut sender, it).unwrap());
        assert_eq!(open(&mut key(0), &second), Err(Error::Forged));
        assert_eq!(open(&mut receiver, &first).unwrap(), b"one\0");
        assert_eq!(open(&mut receiver, &first), Err(Error::Forged));
    }

    #[test]
    fn every_flipped_bit_and_every_shortening_is_caught() {
        let record = seal(&mut key(0), b"a page").unwrap();
        for bit in 0..record.len() * 8 {
            let mut damaged = record.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(open(&mut key(0), &damaged), Err(Error::Forged), "bit {bit}");
        }
        for len in HEADER_BYTES..record.len() {
            assert_eq!(open(&mut key(0), &record[..len]), Err(Error::Forged), "{len} bytes");
        }
    }

    #[test]
    fn a_key_that_is_updated_outlasts_its_limit_and_refuses_the_old_key() {
        let [mut sender, mut receiver] =
            [(); 2].map(|()| key(KEY_RECORDS - 1).with_secret(&[3; 48]));
        assert!(sender.needs_update());
        assert_eq!(open(&mut receiver, &sender.update().unwrap()).unwrap(), b"");
        assert!(!sender.needs_update());
        assert_eq!(open(&mut receiver, &seal(&mut sender, b"more").unwrap()).unwrap(), b"more");
        assert_eq!(open(&mut receiver, &seal(&mut key(1), b"old").unwrap()), Err(Error::Forged));
    }

    #[test]
    fn a_key_wears_out() {
        let mut key = key(KEY_RECORDS - 1);
        assert!(seal(&mut key, b"last").is_ok());
        assert_eq!(seal(&mut key, b"more"), Err(Error::WornOut));
    }
}
