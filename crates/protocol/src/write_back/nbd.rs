//! As much of NBD as it takes to follow a client and its server. See the NBD project's `doc/proto.md`.
//!
//! Every message but the client's first begins with a magic number, which gives the length of its header.

use std::ops::Range;

use crate::malformed::Malformed;

/// The length of that number, and of the client's first message, its flags.
pub const MAGIC_BYTES: usize = 4;

/// NBD's limit on a payload, with room for a chunk's offset.
const MAX_PAYLOAD_BYTES: u64 = (32 << 20) + 8;

const OPTION: u64 = 0x4948_4156;
const REQUEST: u64 = 0x2560_9513;
const EXTENDED_REQUEST: u64 = 0x21e4_1c71;
const GREETING: u64 = 0x4e42_444d;
const OPTION_REPLY: u64 = 0x0003_e889;
const SIMPLE_REPLY: u64 = 0x6744_6698;
const STRUCTURED_REPLY: u64 = 0x668e_33ef;
const EXTENDED_REPLY: u64 = 0x6e8a_278c;

/// Where a request and each kind of reply have their cookie.
const COOKIE: Range<usize> = 8..16;

const FLAG_FUA: u64 = 1;
const FLAG_FAST_ZERO: u64 = 1 << 4;
const FLAG_PAYLOAD: u64 = 1 << 5;
const EXPORT_TAKES_FLUSH: u64 = 1 << 2;

/// What a request needs of a cache.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Command {
    /// It writes, zeroes or discards its range, and may be answered early.
    Change,
    /// It only reads its range, or its answer may be a refusal that the client expects.
    Other,
    /// A flush, a write with FUA, a disconnection, or a command that is not known here.
    Barrier,
}

/// What a request does to its range.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect {
    /// It changes nothing.
    None,
    /// It writes its payload.
    Writes,
    /// It zeroes or discards.
    Clears,
}

/// A request's header.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Request {
    /// The client's name for it.
    pub cookie: u64,
    /// See [`Command`].
    pub command: Command,
    /// See [`Effect`].
    pub effect: Effect,
    /// The offsets that it concerns.
    pub range: Range<u64>,
    /// Whether it has an extended header, and so needs such a reply.
    pub is_extended: bool,
}

/// A whole message from the server.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FromServer {
    /// Part of the handshake.
    Negotiation,
    /// The part that describes the export. A client of one that takes no flush sends none.
    Export {
        /// Whether it takes one.
        takes_flush: bool,
    },
    /// A reply to a request, or one chunk of it.
    Reply(Reply),
}

/// See [`FromServer::Reply`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reply {
    /// The request's cookie.
    pub cookie: u64,
    /// Whether no other chunk follows.
    pub is_last: bool,
    /// NBD's numbers for errors are Linux's.
    pub error: Option<u32>,
}

fn number(bytes: &[u8]) -> u64 {
    bytes.iter().fold(0, |all, &byte| all << 8 | u64::from(byte))
}

fn payload(length: &[u8]) -> Result<usize, Malformed> {
    let bytes = Some(number(length)).filter(|&bytes| bytes <= MAX_PAYLOAD_BYTES);
    bytes.map(crate::cast::narrow).ok_or(Malformed::Invalid("its NBD payload is too long"))
}

/// The length of the header that begins with `magic`, from either side.
pub fn header_bytes(magic: [u8; MAGIC_BYTES]) -> Result<usize, Malformed> {
    match number(&magic) {
        OPTION | SIMPLE_REPLY => Ok(16),
        GREETING => Ok(18),
        OPTION_REPLY | STRUCTURED_REPLY => Ok(20),
        REQUEST => Ok(28),
        EXTENDED_REQUEST | EXTENDED_REPLY => Ok(32),
        _ => Err(Malformed::Invalid("it is no NBD message")),
    }
}

/// Reads a client's whole header. Gives the request, unless it is an option, and its payload's length.
pub fn from_client(header: &[u8]) -> Result<(Option<Request>, usize), Malformed> {
    let is_extended = match number(&header[..MAGIC_BYTES]) {
        OPTION => return Ok((None, payload(&header[12..])?)),
        REQUEST => false,
        EXTENDED_REQUEST => true,
        _ => return Err(Malformed::Invalid("no NBD client sends it")),
    };
    let [flags, kind, cookie, start] = [4..6, 6..8, COOKIE, 16..24].map(|at| number(&header[at]));
    let length = &header[24..];
    let command = match kind {
        _ if flags & FLAG_FUA != 0 => Command::Barrier,
        // WRITE, TRIM, WRITE_ZEROES
        1 | 4 | 6 if flags & FLAG_FAST_ZERO == 0 => Command::Change,
        // READ, CACHE, WRITE_ZEROES, BLOCK_STATUS
        0 | 5..=7 if flags & FLAG_PAYLOAD == 0 => Command::Other,
        _ => Command::Barrier,
    };
    let has_payload = kind == 1 || is_extended && flags & FLAG_PAYLOAD != 0;
    let range = start..start.saturating_add(number(length));
    let effect = match kind {
        _ if range.is_empty() => Effect::None,
        1 => Effect::Writes,
        4 | 6 => Effect::Clears,
        _ => Effect::None,
    };
    let request = Request { cookie, command, effect, range, is_extended };
    Ok((Some(request), if has_payload { payload(length)? } else { 0 }))
}

/// The length of the server's message that `bytes` begin with, once they hold its header.
///
/// A simple reply is taken to have no payload. One to a read has, but QEMU asks for structured replies.
pub fn length_from_server(bytes: &[u8]) -> Result<Option<usize>, Malformed> {
    let Some(&magic) = bytes.first_chunk() else { return Ok(None) };
    let Some(header) = bytes.get(..header_bytes(magic)?) else { return Ok(None) };
    let payload = match number(&magic) {
        GREETING | SIMPLE_REPLY => 0,
        OPTION_REPLY | STRUCTURED_REPLY => payload(&header[16..])?,
        EXTENDED_REPLY => payload(&header[24..])?,
        _ => return Err(Malformed::Invalid("no NBD server sends it")),
    };
    Ok(Some(header.len() + payload))
}

/// Reads a message of that length.
pub fn from_server(message: &[u8]) -> FromServer {
    let field = |at: Range<usize>| message.get(at).map_or(0, number);
    let reply = |is_last, error: Option<u64>| {
        let error = error.map(crate::cast::narrow);
        FromServer::Reply(Reply { cookie: field(COOKIE), is_last, error })
    };
    // A chunk's type has its top bit set if its payload begins with an error.
    let chunk = |payload: usize| {
        reply(field(4..6) & 1 != 0, (field(6..8) >> 15 != 0).then(|| field(payload..payload + 4)))
    };
    match field(0..MAGIC_BYTES) {
        SIMPLE_REPLY => reply(true, Some(field(4..8)).filter(|&error| error != 0)),
        STRUCTURED_REPLY => chunk(20),
        EXTENDED_REPLY => chunk(32),
        // REP_INFO with INFO_EXPORT: the export's size, and its flags.
        OPTION_REPLY if field(12..16) == 3 && message.len() == 32 && field(20..22) == 0 => {
            FromServer::Export { takes_flush: field(30..32) & EXPORT_TAKES_FLUSH != 0 }
        }
        _ => FromServer::Negotiation,
    }
}

/// Renames a request or a reply.
pub fn set_cookie(message: &mut [u8], cookie: u64) {
    message[COOKIE].copy_from_slice(&cookie.to_be_bytes());
}

impl Request {
    /// Appends the reply that says that it has succeeded.
    pub fn answer(&self, replies: &mut Vec<u8>) {
        if self.is_extended {
            // The last chunk, of no type, at the request's offset, with no payload.
            let words = [EXTENDED_REPLY << 32 | 1 << 16, self.cookie, self.range.start, 0];
            replies.extend(words.into_iter().flat_map(u64::to_be_bytes));
        } else {
            replies
                .extend([SIMPLE_REPLY << 32, self.cookie].into_iter().flat_map(u64::to_be_bytes));
        }
    }
}
