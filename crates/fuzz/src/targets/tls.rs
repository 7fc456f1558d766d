//! The engine's TLS 1.3 record layer against rustls's, under the same key.
//!
//! The peer holds the key, so it chooses all that is encrypted: contents, content type and padding.
//! The network may then change or resize the record.

use rustls::crypto::aws_lc_rs::cipher_suite::TLS13_AES_256_GCM_SHA384;
use rustls::crypto::cipher::{InboundOpaqueMessage, OutboundPlainMessage, Tls13AeadAlgorithm};
use rustls::{AlertDescription, ConnectionTrafficSecrets, ContentType, ProtocolVersion};
use zerocopy::little_endian::U16;
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes, KnownLayout};

use self::records::{CONTENT_BYTES, Error, HEADER_BYTES, Key};

// Two private modules of the engine, which depend on nothing else in it.
#[path = "../../../engine/src/net/records.rs"]
#[allow(dead_code, reason = "a key with no traffic secret is never updated")]
mod records;

#[path = "../../../engine/src/net/cipher.rs"]
mod cipher;

const KEY: [u8; 32] = [7; 32];
const IV: [u8; 12] = [9; 12];

/// The start of an input. The rest is the plaintext of a record, which ends with its content type.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Choices {
    /// The first record's sequence number.
    sequence: U16,
    /// Zeros to add to the plaintext.
    padding: U16,
    /// Bits to flip in one byte of the record, and which byte.
    flipped_bits: u8,
    flipped_byte: U16,
    /// Bytes to take off the record's end. Its header is corrected.
    cut: u8,
}

pub fn seeds() -> Vec<Vec<u8>> {
    let seed = |padding: usize, contents: &[u8]| {
        let choices = Choices { padding: (padding as u16).into(), ..Choices::new_zeroed() };
        [choices.as_bytes(), contents, &[ContentType::ApplicationData.into()]].concat()
    };
    vec![seed(0, b""), seed(3, b"\x02\x2c"), seed(CONTENT_BYTES - 6, b"a page")]
}

pub fn feed(input: &[u8]) -> Option<()> {
    let (choices, plaintext) = Choices::ref_from_prefix(input).ok()?;
    let padding = usize::from(choices.padding.get()) % records::MAX_BYTES;
    let padded = [plaintext, &vec![0; padding]].concat();
    let (&last_byte, before_last) = padded.split_last()?;
    let first = u64::from(choices.sequence.get());
    let [mut sender, mut receiver] = [(); 2].map(|()| {
        Key::new((first, ConnectionTrafficSecrets::Aes256Gcm { key: KEY.into(), iv: IV.into() }))
    });

    // Twice, to see each key count its records.
    for sequence in first..first + 2 {
        let contents = &plaintext[..plaintext.len().min(CONTENT_BYTES)];
        let expected = rustls_seal(sequence, contents, ContentType::ApplicationData);
        assert_eq!(seal(&mut sender, contents.to_vec()), expected);

        let mut record = rustls_seal(sequence, before_last, last_byte.into());
        damage(&mut record, choices);
        let length = records::length(*record.first_chunk()?).ok()?;
        assert!(length <= records::MAX_BYTES, "it would not fit the reader's buffer");
        open_with_both(&mut receiver, sequence, record.get(..length)?)?;
    }
    Some(())
}

fn damage(record: &mut Vec<u8>, choices: &Choices) {
    let length = (record.len() - HEADER_BYTES).saturating_sub(choices.cut.into());
    record.truncate(HEADER_BYTES + length);
    record[3..HEADER_BYTES].copy_from_slice(&(length as u16).to_be_bytes());
    let index = usize::from(choices.flipped_byte.get()) % record.len();
    record[index] ^= choices.flipped_bits;
}

fn seal(key: &mut Key, mut contents: Vec<u8>) -> Vec<u8> {
    contents.push(0);
    let wrapping = key.seal(&mut contents).expect("the key is far from worn out");
    contents.pop();
    [&wrapping.header, &contents[..], &wrapping.tail].concat()
}

/// `None` means that the connection would end.
fn open_with_both(key: &mut Key, sequence: u64, record: &[u8]) -> Option<()> {
    let mut room = vec![0; records::opened_bytes(record)];
    let ours = key.open(record, &mut room).map(|length| room[..length].to_vec());
    let expected = match rustls_open(sequence, record) {
        Ok((ContentType::ApplicationData, contents)) => Ok(contents),
        Ok((ContentType::Alert, alert)) if alert.len() == 2 => Err(match alert[1].into() {
            AlertDescription::CertificateRevoked => Error::Revoked,
            other => Error::Alert(other),
        }),
        Err(rustls::Error::DecryptError) => Err(Error::Forged),
        Err(rustls::Error::PeerSentOversizedRecord) => Err(Error::NotTls),
        Ok(_) | Err(_) => Err(Error::Unexpected),
    };
    assert_eq!(ours, expected);
    ours.ok().map(drop)
}

/// rustls has no way to make a 128-bit key from outside. The record layer is the same for both sizes.
fn aes_gcm() -> &'static dyn Tls13AeadAlgorithm {
    TLS13_AES_256_GCM_SHA384.tls13().expect("it is a suite of TLS 1.3").aead_alg
}

fn rustls_seal(sequence: u64, contents: &[u8], typ: ContentType) -> Vec<u8> {
    let message =
        OutboundPlainMessage { typ, version: ProtocolVersion::TLSv1_3, payload: contents.into() };
    let sealed = aes_gcm().encrypter(KEY.into(), IV.into()).encrypt(message, sequence);
    sealed.expect("rustls can encrypt anything").encode()
}

fn rustls_open(sequence: u64, record: &[u8]) -> Result<(ContentType, Vec<u8>), rustls::Error> {
    // RFC 8446 authenticates the header as it came. rustls's cipher assumes the usual one.
    let [23, 3, 3, _, _, body @ ..] = record else { return Err(rustls::Error::DecryptError) };
    let mut body = body.to_vec();
    let message = InboundOpaqueMessage::new(
        ContentType::ApplicationData,
        ProtocolVersion::TLSv1_2,
        &mut body,
    );
    let opened = aes_gcm().decrypter(KEY.into(), IV.into()).decrypt(message, sequence)?;
    Ok((opened.typ, opened.payload.to_vec()))
}
