//! Feeds a waiting QEMU all of a domain but its RAM, as a [stream](super::device_stream) of its own kind.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use decant_libvirt::Domain;
use decant_libvirt::files::LOG_DIRECTORY;
use decant_vmm::Process;
use decant_vmm::socket::Socket;

use crate::carrier::device_stream;

/// Loading may wait for pages.
const LOAD_TIMEOUT: Duration = Duration::from_secs(30);

/// How much of QEMU's log a refusal quotes.
const MAX_QUOTED_BYTES: u64 = 600;

/// The connection on which a QEMU has loaded the stream's head, and waits for its tail.
pub struct Loader {
    socket: Socket,
    log: PathBuf,
}

impl Loader {
    /// Fails if QEMU refuses the head, as it does when its machine type or a ROM's size differs. So a
    /// move that is bound to fail in that way fails before its precopy.
    pub fn open(domain: &Domain, path: &Path, qemu: &Process, head: &[u8]) -> io::Result<Self> {
        let socket = Socket::connect(path);
        _ = fs::remove_file(path);
        let socket = socket?;
        // Every domain's QEMU has the same user, and could have replaced the socket.
        if socket.peer()? != qemu.pid() {
            return Err(io::Error::other("another process listens on its socket"));
        }
        let log = Path::new(LOG_DIRECTORY).join(format!("{}.log", domain.name));
        let mut this = Self { socket, log };
        this.load(head).map(|()| this)
    }

    /// Writes the next part of the stream, and waits for QEMU to load it. The error is
    /// [`io::ErrorKind::InvalidData`] only if QEMU has said that its migration has failed.
    pub fn load(&mut self, part: &[u8]) -> io::Result<()> {
        let logged_bytes = self.log.metadata().map_or(0, |it| it.len());
        self.socket.allow(LOAD_TIMEOUT);
        let loaded = self.socket.write_all(part);
        let error = match loaded.and_then(|()| device_stream::has_loaded(&mut self.socket)) {
            Ok(true) => return Ok(()),
            Ok(false) => io::Error::new(io::ErrorKind::InvalidData, "QEMU refused it"),
            Err(error) => error,
        };
        // An older QEMU says only in its log which block or device disagreed. Nothing is decided by it.
        let (kind, words) = (error.kind(), self.read_log_from(logged_bytes));
        Err(words.map_or(error, |words| io::Error::new(kind, words)))
    }

    fn read_log_from(&self, offset: u64) -> Option<String> {
        let (mut log, mut bytes) = (File::open(&self.log).ok()?, Vec::new());
        log.seek(SeekFrom::Start(offset)).ok()?;
        log.take(MAX_QUOTED_BYTES).read_to_end(&mut bytes).ok()?;
        let text = String::from_utf8_lossy(&bytes);
        // Each line begins with the time and QEMU's name.
        let lines = text.lines().filter_map(|line| Some(line.split_once(": ")?.1));
        let words = Vec::from_iter(lines).join("; ");
        (!words.is_empty()).then(|| format!("QEMU says: {words}"))
    }
}
