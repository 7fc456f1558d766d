//! Reads a block node through the QEMU that has it open, by an NBD export. QEMU's monitor gives out no data.
//! See the NBD project's `doc/proto.md`.

use std::io::{self, BufReader, Read, Write};
use std::os::unix::net::UnixStream;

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
const CMD_BLOCK_STATUS: u32 = 7;
const REPLY_DATA: u64 = 1;
const REPLY_BLOCK_STATUS: u64 = 5;

/// How much of a bitmap one request asks for.
const STATUS_BYTES: u64 = 1 << 31;

/// A guest that has taken QEMU over chooses every length.
const MAX_REPLY_BYTES: u64 = 1 << 20;

/// A connection to one export.
pub(super) struct Client {
    socket: BufReader<UnixStream>,
    /// The export's size.
    pub bytes: u64,
}

impl Client {
    /// The export must have that `bitmap`, if one is named.
    pub fn open(socket: UnixStream, export: &str, bitmap: Option<&str>) -> io::Result<Self> {
        let mut this = Self { socket: BufReader::new(socket), bytes: 0 };
        this.take("NBDMAGICIHAVEOPT".len() as u64 + 2)?;
        this.send(&[&FIXED_NEWSTYLE_WITHOUT_ZEROES.to_be_bytes()])?;
        this.agree(OPT_STRUCTURED_REPLY, &[])?;
        if let Some(bitmap) = bitmap {
            let query = counted(format!("qemu:dirty-bitmap:{bitmap}").as_bytes());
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

    /// Where the bitmap's first dirty extents begin, up to `limit` of them.
    pub fn dirty_offsets(&mut self, limit: usize) -> io::Result<Vec<u64>> {
        let (mut offsets, mut at) = (Vec::new(), 0);
        while at < self.bytes && offsets.len() < limit {
            let end = self.bytes.min(at + STATUS_BYTES);
            self.request(CMD_BLOCK_STATUS, 0, (at, (end - at) as u32))?;
            let (_, context_and_extents) = self.reply(REPLY_BLOCK_STATUS)?;
            for extent in context_and_extents.get(4..).unwrap_or_default().chunks_exact(8) {
                offsets.extend((extent[7] & 1 != 0).then_some(at));
                at += number_in(&extent[..4]);
            }
            at = end;
        }
        offsets.truncate(limit);
        Ok(offsets)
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

    /// The next reply's request and payload. Any other kind than the `expected` one is an error's.
    fn reply(&mut self, expected: u64) -> io::Result<(u64, Vec<u8>)> {
        let (_magic_and_flags, kind, id) = (self.take(6)?, self.number(2)?, self.number(8)?);
        let payload = self.number(4).and_then(|length| self.take(length))?;
        match kind == expected {
            true => Ok((id, payload)),
            false => Err(io::Error::other("the storage has answered with an error")),
        }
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
