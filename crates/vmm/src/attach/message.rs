//! The attach protocol's messages. Numbers are little-endian.
//!
//! ```text
//! 0      4        8
//! | kind | length | body ...
//! ```

use std::io::{self, Read};

/// The version of the protocol that this crate speaks.
pub const VERSION: u32 = 1;

/// The most device state that a VMM may save.
pub const MAX_STATE_BYTES: usize = 64 << 20;

/// The longest reason for a refusal.
const MAX_REASON_BYTES: usize = 4096;

const HEADER_BYTES: usize = 8;

const ATTACH: u32 = 1;
const PAUSE: u32 = 2;
const SAVE: u32 = 3;
const LOAD: u32 = 4;
const RESUME: u32 = 5;
const HAS_RUN: u32 = 6;
const ATTACHED: u32 = 101;
const DONE: u32 = 102;
const STATE: u32 = 103;
const ANSWER: u32 = 104;
const REFUSED: u32 = 105;

/// A request from the agent, or the VMM's one reply to it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Message {
    /// Asks for the VMM's memory, and gives the agent's version.
    Attach(u32),
    /// Stops the guest.
    Pause,
    /// Asks for the device state.
    Save,
    /// Loads this device state.
    Load(Vec<u8>),
    /// Lets the guest run.
    Resume,
    /// Asks whether the guest has ever run in this process.
    HasRun,
    /// The address at which the VMM maps the RAM. The userfaultfd comes with this message, by
    /// `SCM_RIGHTS`.
    Attached(u64),
    /// The request was carried out.
    Done,
    /// The device state.
    State(Vec<u8>),
    /// The answer to `HasRun`.
    Answer(bool),
    /// Why the request was not carried out.
    Refused(String),
}

/// Bytes that are not a valid message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a malformed message of kind {kind} and {length} bytes")]
pub struct Malformed {
    kind: u32,
    length: usize,
}

impl Message {
    /// The message's bytes, header included.
    pub fn encode(&self) -> Vec<u8> {
        let frame = |kind: u32, body: &[u8]| {
            let length = u32::try_from(body.len()).unwrap_or(u32::MAX);
            [&kind.to_le_bytes(), &length.to_le_bytes(), body].concat()
        };
        match self {
            Self::Attach(version) => frame(ATTACH, &version.to_le_bytes()),
            Self::Pause => frame(PAUSE, &[]),
            Self::Save => frame(SAVE, &[]),
            Self::Load(state) => frame(LOAD, state),
            Self::Resume => frame(RESUME, &[]),
            Self::HasRun => frame(HAS_RUN, &[]),
            Self::Attached(address) => frame(ATTACHED, &address.to_le_bytes()),
            Self::Done => frame(DONE, &[]),
            Self::State(state) => frame(STATE, state),
            Self::Answer(yes) => frame(ANSWER, &[u8::from(*yes)]),
            Self::Refused(reason) => {
                frame(REFUSED, &reason.as_bytes()[..reason.floor_char_boundary(MAX_REASON_BYTES)])
            }
        }
    }

    /// Reads one message, and not a byte more.
    pub fn read(from: &mut impl Read) -> io::Result<Self> {
        let mut header = [0; HEADER_BYTES];
        from.read_exact(&mut header)?;
        let (kind, length) = parse_header(header).map_err(io::Error::other)?;
        // The buffer grows only as the body really comes, whatever length the header claims.
        let mut body = Vec::new();
        if from.take(length as u64).read_to_end(&mut body)? < length {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        parse_body(kind, body).map_err(io::Error::other)
    }
}

/// Checks the length against the kind, before anything is allocated for it.
fn parse_header(header: [u8; HEADER_BYTES]) -> Result<(u32, usize), Malformed> {
    let header = u64::from_le_bytes(header);
    let (kind, length) = (header as u32, (header >> 32) as usize);
    let fits = match kind {
        PAUSE | SAVE | RESUME | HAS_RUN | DONE => length == 0,
        ANSWER => length == 1,
        ATTACH => length == 4,
        ATTACHED => length == 8,
        REFUSED => length <= MAX_REASON_BYTES,
        LOAD | STATE => length <= MAX_STATE_BYTES,
        _ => false,
    };
    if fits { Ok((kind, length)) } else { Err(Malformed { kind, length }) }
}

fn parse_body(kind: u32, body: Vec<u8>) -> Result<Message, Malformed> {
    let malformed = Malformed { kind, length: body.len() };
    Ok(match kind {
        ATTACH => Message::Attach(u32::from_le_bytes(body.try_into().or(Err(malformed))?)),
        PAUSE => Message::Pause,
        SAVE => Message::Save,
        LOAD => Message::Load(body),
        RESUME => Message::Resume,
        HAS_RUN => Message::HasRun,
        ATTACHED => Message::Attached(u64::from_le_bytes(body.try_into().or(Err(malformed))?)),
        DONE => Message::Done,
        STATE => Message::State(body),
        ANSWER if body == [0] || body == [1] => Message::Answer(body == [1]),
        REFUSED => Message::Refused(String::from_utf8(body).or(Err(malformed))?),
        _ => return Err(malformed),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_bytes_are_as_documented() {
        let golden: [(Message, &[u8]); 11] = [
            (Message::Attach(1), b"\x01\0\0\0\x04\0\0\0\x01\0\0\0"),
            (Message::Pause, b"\x02\0\0\0\0\0\0\0"),
            (Message::Save, b"\x03\0\0\0\0\0\0\0"),
            (Message::Load(b"ab".into()), b"\x04\0\0\0\x02\0\0\0ab"),
            (Message::Resume, b"\x05\0\0\0\0\0\0\0"),
            (Message::HasRun, b"\x06\0\0\0\0\0\0\0"),
            (Message::Attached(0x1000), b"\x65\0\0\0\x08\0\0\0\0\x10\0\0\0\0\0\0"),
            (Message::Done, b"\x66\0\0\0\0\0\0\0"),
            (Message::State(b"ab".into()), b"\x67\0\0\0\x02\0\0\0ab"),
            (Message::Answer(true), b"\x68\0\0\0\x01\0\0\0\x01"),
            (Message::Refused("no".into()), b"\x69\0\0\0\x02\0\0\0no"),
        ];
        for (message, bytes) in golden {
            assert_eq!(message.encode(), bytes);
            assert!(Message::read(&mut &bytes[..bytes.len() - 1]).is_err());
            assert_eq!(Message::read(&mut { bytes }).unwrap(), message);
        }
    }

    #[test]
    fn malformed_messages_are_refused() {
        let too_long = b"\x04\0\0\0\x01\0\0\x04";
        let unknown = b"\x07\0\0\0\0\0\0\0";
        let neither_yes_nor_no = b"\x68\0\0\0\x01\0\0\0\x02";
        for bytes in [&too_long[..], unknown, neither_yes_nor_no] {
            let error = Message::read(&mut { bytes }).unwrap_err();
            assert!(error.to_string().contains("malformed"), "{bytes:?}: {error}");
        }
    }
}
