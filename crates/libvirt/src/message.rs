//! One message of libvirt's RPC: seven big-endian words, then a body in XDR.
//!
//! ```text
//! length (of all) | program | version | procedure | kind | serial | status | body
//! ```

use std::io::{self, Read, Write};

use crate::xdr::{Decoder, Encoder};

const HEADER_BYTES: usize = 28;
/// libvirt's `VIR_NET_MESSAGE_MAX`, and the length itself.
const MAX_BYTES: usize = (32 << 20) + 4;
/// The protocol version of both the remote and the QEMU program.
const VERSION: u32 = 1;

/// An RPC procedure.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Procedure {
    /// The set of procedures that it belongs to.
    pub program: u32,
    /// The procedure's number in its program.
    pub number: u32,
}

impl Procedure {
    /// One of `remote_protocol.x`.
    pub const fn remote(number: u32) -> Self {
        Self { program: 0x2000_8086, number }
    }

    /// One of `qemu_protocol.x`.
    pub const fn qemu(number: u32) -> Self {
        Self { program: 0x2000_8087, number }
    }
}

/// A call, a reply or an event.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Message {
    /// What is called, or which event it is.
    pub procedure: Procedure,
    /// [`Self::CALL`], [`Self::REPLY`], [`Self::EVENT`], or a kind that decant has no use for.
    pub kind: u32,
    /// Pairs a reply with its call.
    pub serial: u32,
    /// Not zero in a reply whose body is an error.
    pub status: u32,
    /// Arguments, results or an error.
    pub body: Vec<u8>,
}

impl Message {
    /// From a client.
    pub const CALL: u32 = 0;
    /// Answers a call.
    pub const REPLY: u32 = 1;
    /// From the server, unasked.
    pub const EVENT: u32 = 2;
    /// From a client. The body starts with a count, and that many descriptors follow the message.
    pub const CALL_WITH_DESCRIPTORS: u32 = 4;

    /// Reads one message and not a byte more, since a descriptor may follow it.
    pub fn read(mut from: impl Read) -> io::Result<Self> {
        let mut header = [0; HEADER_BYTES];
        from.read_exact(&mut header)?;
        let mut words = Decoder::new(&header);
        let [length, program, version, number, kind, serial, status] =
            [(); 7].map(|()| words.u32().expect("a header has seven words"));
        let length = length as usize;
        if !(HEADER_BYTES..=MAX_BYTES).contains(&length) || version != VERSION {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "it is not libvirt's RPC"));
        }
        // The buffer grows with what arrives, and not with what the header claims.
        let (mut body, wanted) = (Vec::new(), length - HEADER_BYTES);
        if from.take(wanted as u64).read_to_end(&mut body)? < wanted {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        Ok(Self { procedure: Procedure { program, number }, kind, serial, status, body })
    }

    /// Writes the whole message.
    pub fn write(&self, mut to: impl Write) -> io::Result<()> {
        let Self { procedure: Procedure { program, number }, kind, serial, status, .. } = *self;
        let length = HEADER_BYTES + self.body.len();
        if length > MAX_BYTES {
            return Err(io::Error::new(io::ErrorKind::InvalidInput, "the message is too long"));
        }
        let words = [length as u32, program, VERSION, number, kind, serial, status];
        let header = words.into_iter().fold(Encoder::default(), Encoder::u32).finish();
        to.write_all(&[header.as_slice(), &self.body].concat())
    }
}
