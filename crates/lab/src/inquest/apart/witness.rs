//! Tells whoever asks what a host's clock reads and what is in its book. It can be asked nothing else.
//!
//! Each question and answer is one datagram, so a silence ends the moment that the network lets it.

use std::convert::Infallible;
use std::fs::{self, File};
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use super::BOOK;
use crate::clock::{self, Seconds};

/// With its quotes escaped, this much of a book fits in an ordinary packet.
const EXCERPT_BYTES: usize = 1000;
pub const DATAGRAM_BYTES: usize = 4096;

/// A place in a book. Each disk has one book, with a name of its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Bookmark {
    pub book: u64,
    pub offset: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Question {
    /// By the asker's clock.
    pub asked: Seconds,
    pub from: Bookmark,
}

#[derive(Serialize, Deserialize)]
pub struct Answer {
    pub asked: Seconds,
    /// Drawn each time that the host gets its power.
    pub power: u64,
    pub clock: u64,
    pub read: Seconds,
    /// Where it was asked, or the start if that was another book.
    pub from: Bookmark,
    /// Whole lines, which are safe on its disk.
    pub lines: String,
}

pub struct Witness {
    socket: UdpSocket,
    name: u64,
    book: File,
    pub path: PathBuf,
}

impl Witness {
    /// Opens the book on a disk, or begins one. No guest may be writing to it.
    pub fn new(address: SocketAddr, disk: &Path) -> Result<Self> {
        let socket = UdpSocket::bind(address).with_context(|| format!("listening on {address}"))?;
        let name_of = |file: fs::DirEntry| {
            file.file_name().to_str()?.strip_suffix(BOOK)?.strip_suffix('.')?.parse().ok()
        };
        let name = fs::read_dir(disk)?.flatten().find_map(name_of).unwrap_or_else(rand::random);
        let path = disk.join(format!("{name}.{BOOK}"));
        let book = File::options().create(true).read(true).append(true).open(&path)?;
        // A loss of power may have torn the last line.
        book.set_len(whole_lines(&fs::read(&path)?).len() as u64)?;
        File::open(disk)?.sync_all()?;
        Ok(Self { socket, name, book, path })
    }

    pub fn serve(&self) -> Result<Infallible> {
        let (power, clock) = (rand::random(), clock::name()?);
        let mut datagram = [0; DATAGRAM_BYTES];
        loop {
            let (length, asker) = self.socket.recv_from(&mut datagram)?;
            let Ok(Question { asked, from }) = serde_json::from_slice(&datagram[..length]) else {
                continue;
            };
            let start = Bookmark { book: self.name, offset: 0 };
            let from = if from.book == self.name { from } else { start };
            let lines = self.excerpt(from.offset).unwrap_or_default();
            let answer = Answer { asked, power, clock, read: clock::now(), from, lines };
            _ = self.socket.send_to(&serde_json::to_vec(&answer)?, asker);
        }
    }

    fn excerpt(&self, offset: u64) -> io::Result<String> {
        let mut bytes = [0; EXCERPT_BYTES];
        let length = self.book.read_at(&mut bytes, offset)?;
        if length > 0 {
            self.book.sync_data()?;
        }
        Ok(String::from_utf8_lossy(whole_lines(&bytes[..length])).into())
    }
}

fn whole_lines(bytes: &[u8]) -> &[u8] {
    &bytes[..bytes.iter().rposition(|&byte| byte == b'\n').map_or(0, |last| last + 1)]
}
