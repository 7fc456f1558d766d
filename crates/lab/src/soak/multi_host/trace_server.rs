//! A read-only UDP server for a host's clock and its trace file.
//!
//! Each request and response is one datagram. Unlike TCP there is no backoff, so a silence ends as
//! soon as the network heals.

use std::convert::Infallible;
use std::fs::{self, File};
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::clock::{self, Seconds};

/// With its quotes escaped, this much of a trace file fits in a 1,500-byte packet.
const CHUNK_BYTES: usize = 1000;
pub const TRACE_EXTENSION: &str = "trace";
pub const DATAGRAM_BYTES: usize = 4096;

/// An offset in a trace file. Each disk has one such file, with a random id.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Position {
    pub trace_file: u64,
    pub offset: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Request {
    /// When it was sent, on the client's clock.
    pub asked: Seconds,
    pub from: Position,
}

#[derive(Serialize, Deserialize)]
pub struct Response {
    pub asked: Seconds,
    /// Random, and new each time that `soak host` starts.
    pub boot_id: u64,
    pub clock: u64,
    pub read: Seconds,
    /// The requested position, or the file's start if the request named another file.
    pub from: Position,
    /// Whole lines, already synced to the host's disk.
    pub lines: String,
    /// Whether the file had no further line.
    pub is_end: bool,
}

pub struct TraceServer {
    socket: UdpSocket,
    name: u64,
    trace_file: File,
    pub path: PathBuf,
}

impl TraceServer {
    /// Opens or creates the trace file on a disk. No guest may be writing to it.
    pub fn new(address: SocketAddr, disk: &Path) -> Result<Self> {
        let socket = UdpSocket::bind(address).with_context(|| format!("listening on {address}"))?;
        let name_of = |file: fs::DirEntry| {
            file.file_name()
                .to_str()?
                .strip_suffix(TRACE_EXTENSION)?
                .strip_suffix('.')?
                .parse()
                .ok()
        };
        let name = fs::read_dir(disk)?.flatten().find_map(name_of).unwrap_or_else(rand::random);
        let path = disk.join(format!("{name}.{TRACE_EXTENSION}"));
        let trace_file = File::options().create(true).read(true).append(true).open(&path)?;
        // A loss of power may have torn the last line.
        trace_file.set_len(whole_lines(&fs::read(&path)?).len() as u64)?;
        File::open(disk)?.sync_all()?;
        Ok(Self { socket, name, trace_file, path })
    }

    pub fn serve(&self) -> Result<Infallible> {
        let (boot_id, clock) = (rand::random(), clock::name()?);
        let mut datagram = [0; DATAGRAM_BYTES];
        loop {
            let (length, client) = self.socket.recv_from(&mut datagram)?;
            let Ok(Request { asked, from }) = serde_json::from_slice(&datagram[..length]) else {
                continue;
            };
            let start = Position { trace_file: self.name, offset: 0 };
            let from = if from.trace_file == self.name { from } else { start };
            let (lines, is_end) = self.read_chunk(from.offset).unwrap_or_default();
            let answer =
                Response { asked, boot_id, clock, read: clock::now(), from, lines, is_end };
            _ = self.socket.send_to(&serde_json::to_vec(&answer)?, client);
        }
    }

    /// Some lines, and whether they are the last.
    fn read_chunk(&self, offset: u64) -> io::Result<(String, bool)> {
        let mut bytes = [0; CHUNK_BYTES];
        let length = self.trace_file.read_at(&mut bytes, offset)?;
        if length > 0 {
            self.trace_file.sync_data()?;
        }
        Ok((String::from_utf8_lossy(whole_lines(&bytes[..length])).into(), length < CHUNK_BYTES))
    }
}

fn whole_lines(bytes: &[u8]) -> &[u8] {
    &bytes[..bytes.iter().rposition(|&byte| byte == b'\n').map_or(0, |last| last + 1)]
}
