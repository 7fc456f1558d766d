//! Reads and writes a block node through the QEMU that has it open, by an NBD export. QEMU's monitor gives
//! out no data.
//! See the NBD project's `doc/proto.md`.

use std::io::{self, BufReader, Read, Write};
use std::ops::Range;
use std::os::unix::net::UnixStream;

use parking_lot::{Condvar, Mutex};

const FIXED_NEWSTYLE_WITHOUT_ZEROES: u32 = 3;
const OPT_EXPORT_NAME: u32 = 1;
const OPT_STRUCTURED_REPLY: u32 = 8;
const OPT_SET_META_CONTEXT: u32 = 10;
const REP_ACK: u64 = 1;
const REP_META_CONTEXT: u64 = 4;
const REQUEST_MAGIC: u32 = 0x2560_9513;
const CMD_READ: u32 = 0;
/// With the flag that asks for the data in one chunk.
const CMD_READ_WHOLE: u32 = 4 << 16 | CMD_READ;
const CMD_WRITE: u32 = 1;
const CMD_FLUSH: u32 = 3;
const CMD_WRITE_ZEROES: u32 = 6;
const CMD_BLOCK_STATUS: u32 = 7;
const SIMPLE_REPLY_MAGIC: u64 = 0x6744_6698;
const REPLY_NONE: u64 = 0;
const REPLY_DATA: u64 = 1;
const REPLY_BLOCK_STATUS: u64 = 5;

/// How much one request for a status covers. The guest's own requests may wait for it.
const STATUS_BYTES: u64 = 1 << 30;

/// How much one request reads. The reply fits in QEMU's socket, or a drain of its disks would wait for an
/// agent that stands still, and the guest with it.
const READ_BYTES: usize = 128 << 10;

/// How much one request zeroes. Some storage must write all of it.
const ZERO_BYTES: u64 = 256 << 20;

/// A guest that has taken QEMU over chooses every length.
const MAX_REPLY_BYTES: u64 = 2 << 20;

/// What [`Client::extents`] tells of.
#[derive(Clone, Copy)]
pub(crate) enum Context<'a> {
    /// What reads as zeros.
    Zeros,
    /// What the top image has, and does not leave to those below. The export needs `allocation-depth`.
    Top,
    /// What is dirty in this bitmap of the export's.
    Dirty(&'a str),
}

/// Connections to one export, which are made as they are needed. Many threads use it at once.
pub(crate) struct Pool {
    connect: Box<dyn Fn() -> io::Result<Client> + Send + Sync>,
    /// One for each connection that is not in use, whether or not it has been made.
    idle: Mutex<Vec<Option<Client>>>,
    returned: Condvar,
}

impl Pool {
    pub fn new(
        connections: usize,
        connect: impl Fn() -> io::Result<Client> + Send + Sync + 'static,
    ) -> Self {
        let idle = Mutex::new((0..connections).map(|_| None).collect());
        Self { connect: Box::new(connect), idle, returned: Condvar::new() }
    }

    /// A connection on which `work` fails is closed.
    pub fn lend<T>(&self, work: impl FnOnce(&mut Client) -> io::Result<T>) -> io::Result<T> {
        let mut idle = self.idle.lock();
        self.returned.wait_while(&mut idle, |idle| idle.is_empty());
        let client = idle.pop().flatten();
        drop(idle);
        let (client, outcome) = match client.map_or_else(&self.connect, Ok) {
            Ok(mut client) => {
                let outcome = work(&mut client);
                (outcome.is_ok().then_some(client), outcome)
            }
            Err(error) => (None, Err(error)),
        };
        self.idle.lock().push(client);
        self.returned.notify_one();
        outcome.map_err(|error| match error.kind() {
            io::ErrorKind::WouldBlock => io::Error::other("its QEMU does not answer"),
            _ => error,
        })
    }

    /// Closes the connections that are not in use.
    pub fn hang_up(&self) {
        self.idle.lock().fill_with(|| None);
    }
}

impl Context<'_> {
    fn name(self) -> String {
        match self {
            Self::Zeros => "base:allocation".into(),
            Self::Top => "qemu:allocation-depth".into(),
            Self::Dirty(bitmap) => format!("qemu:dirty-bitmap:{bitmap}"),
        }
    }

    fn holds(self, flags: u64) -> bool {
        match self {
            Self::Zeros => flags & 2 != 0,
            Self::Top => flags == 1,
            Self::Dirty(_) => flags & 1 != 0,
        }
    }
}

/// A connection to one export.
pub(crate) struct Client {
    socket: BufReader<UnixStream>,
    /// The export's size.
    pub bytes: u64,
}

impl Client {
    /// It can ask only for the extents of that `context`.
    pub fn open(
        socket: UnixStream,
        export: &str,
        context: Option<Context<'_>>,
    ) -> io::Result<Self> {
        let mut this = Self { socket: BufReader::new(socket), bytes: 0 };
        this.take("NBDMAGICIHAVEOPT".len() as u64 + 2)?;
        this.send(&[&FIXED_NEWSTYLE_WITHOUT_ZEROES.to_be_bytes()])?;
        this.agree(OPT_STRUCTURED_REPLY, &[])?;
        if let Some(context) = context {
            let query = counted(context.name().as_bytes());
            let queries = [counted(export.as_bytes()), 1u32.to_be_bytes().into(), query];
            this.agree(OPT_SET_META_CONTEXT, &queries.concat())?;
        }
        this.send_option(OPT_EXPORT_NAME, export.as_bytes())?;
        this.bytes = this.number(8)?;
        this.number(2).map(|_flags| this)
    }

    /// The data at each offset and length. The requests are in flight together.
    pub fn read(&mut self, ranges: &[(u64, u32)]) -> io::Result<Vec<Vec<u8>>> {
        (0..).zip(ranges).try_for_each(|(id, range)| self.request(CMD_READ_WHOLE, id, *range))?;
        let mut all = vec![Vec::new(); ranges.len()];
        for _ in ranges {
            let (id, offset_and_data) = self.reply(REPLY_DATA)?;
            let place = all.get_mut(id as usize).zip(offset_and_data.get(8..));
            place.map(|(place, data)| *place = data.into()).ok_or(io::ErrorKind::InvalidData)?;
        }
        Ok(all)
    }

    pub fn read_into(&mut self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        for (part, offset) in into.chunks_mut(READ_BYTES).zip((offset..).step_by(READ_BYTES)) {
            self.request(CMD_READ_WHOLE, 0, (offset, part.len() as u32))?;
            let (_, length) = self.reply_header(REPLY_DATA)?;
            if length != 8 + part.len() as u64 || self.number(8)? != offset {
                return Err(io::ErrorKind::InvalidData.into());
            }
            self.socket.read_exact(part)?;
        }
        Ok(())
    }

    pub fn write(&mut self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.request(CMD_WRITE, 0, (offset, data.len() as u32))?;
        self.socket.get_mut().write_all(data)?;
        self.reply(REPLY_NONE).map(drop)
    }

    pub fn zero(&mut self, range: Range<u64>) -> io::Result<()> {
        range.clone().step_by(ZERO_BYTES as usize).try_for_each(|offset| {
            self.request(
                CMD_WRITE_ZEROES,
                0,
                (offset, (range.end - offset).min(ZERO_BYTES) as u32),
            )?;
            self.reply(REPLY_NONE).map(drop)
        })
    }

    /// It covers the writes on all the export's connections, and the guest's own.
    pub fn flush(&mut self) -> io::Result<()> {
        self.request(CMD_FLUSH, 0, (0, 0))?;
        self.reply(REPLY_NONE).map(drop)
    }

    /// The parts of a `range` of which the connection's `context` holds, in order. It stops once it has
    /// `enough` of them.
    pub fn extents(
        &mut self,
        context: Context<'_>,
        range: Range<u64>,
        enough: usize,
    ) -> io::Result<Vec<Range<u64>>> {
        let (mut extents, mut at) = (Vec::<Range<u64>>::new(), range.start);
        while at < range.end && extents.len() < enough {
            let asked_at = at;
            self.request(CMD_BLOCK_STATUS, 0, (at, (range.end - at).min(STATUS_BYTES) as u32))?;
            let (_, context_and_extents) = self.reply(REPLY_BLOCK_STATUS)?;
            for extent in context_and_extents.get(4..).unwrap_or_default().chunks_exact(8) {
                let end = range.end.min(at + number_in(&extent[..4]));
                match extents.last_mut() {
                    _ if end == at || !context.holds(number_in(&extent[4..])) => {}
                    Some(last) if last.end == at => last.end = end,
                    _ => extents.push(at..end),
                }
                at = end;
            }
            if at == asked_at {
                return Err(io::ErrorKind::InvalidData.into());
            }
        }
        extents.truncate(enough);
        Ok(extents)
    }

    fn send_option(&mut self, option: u32, data: &[u8]) -> io::Result<()> {
        self.send(&[b"IHAVEOPT", &option.to_be_bytes(), &counted(data)])
    }

    fn agree(&mut self, option: u32, data: &[u8]) -> io::Result<()> {
        self.send_option(option, data)?;
        // At most one context comes before the acknowledgement.
        for _ in 0..2 {
            let (_magic_and_option, kind) = (self.take(12)?, self.number(4)?);
            self.number(4).and_then(|length| self.take(length))?;
            match kind {
                REP_ACK => return Ok(()),
                REP_META_CONTEXT => {}
                _ => break,
            }
        }
        Err(io::Error::other(format!("QEMU has refused NBD's option {option}")))
    }

    fn request(&mut self, command: u32, id: u64, (offset, length): (u64, u32)) -> io::Result<()> {
        let [magic, command, length] = [REQUEST_MAGIC, command, length].map(u32::to_be_bytes);
        self.send(&[&magic, &command, &id.to_be_bytes(), &offset.to_be_bytes(), &length])
    }

    /// The next reply's request and payload.
    fn reply(&mut self, expected: u64) -> io::Result<(u64, Vec<u8>)> {
        let (id, length) = self.reply_header(expected)?;
        Ok((id, self.take(length)?))
    }

    /// The next reply's request, and its payload's length. Any other kind than the `expected` one is an error's.
    fn reply_header(&mut self, expected: u64) -> io::Result<(u64, u64)> {
        let (magic, flags_and_kind, id) = (self.number(4)?, self.number(4)?, self.number(8)?);
        let errno = if magic == SIMPLE_REPLY_MAGIC {
            if (expected, flags_and_kind) == (REPLY_NONE, 0) {
                return Ok((id, 0));
            }
            flags_and_kind
        } else {
            let length = self.number(4)?;
            if flags_and_kind & 0xffff == expected {
                return Ok((id, length));
            }
            self.take(length)?.get(..4).map_or(0, number_in)
        };
        // NBD's numbers for errors are Linux's.
        let kind = io::Error::from_raw_os_error(errno as i32).kind();
        let kind = if kind == io::ErrorKind::StorageFull { kind } else { io::ErrorKind::Other };
        Err(io::Error::new(kind, "the storage has answered with an error"))
    }

    fn send(&mut self, parts: &[&[u8]]) -> io::Result<()> {
        self.socket.get_mut().write_all(&parts.concat())
    }

    fn number(&mut self, length: u64) -> io::Result<u64> {
        self.take(length).map(|it| number_in(&it))
    }

    fn take(&mut self, length: u64) -> io::Result<Vec<u8>> {
        if length > MAX_REPLY_BYTES {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let mut bytes = vec![0; length as usize];
        self.socket.read_exact(&mut bytes).map(|()| bytes)
    }
}

fn counted(bytes: &[u8]) -> Vec<u8> {
    [&(bytes.len() as u32).to_be_bytes(), bytes].concat()
}

fn number_in(bytes: &[u8]) -> u64 {
    bytes.iter().fold(0, |sum, byte| sum << 8 | u64::from(*byte))
}
