//! Debian's kernel, running stressapptest, checksummed disk traffic and a TCP server.
//!
//! The guest reports on its serial console. The lab is the server's one client: it sends random
//! bytes and expects them back, over a connection that must never break.

use std::fs::File;
use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpStream};
use std::path::Path;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use serde_json::json;

use super::{BRIDGE, PATIENCE, Rig, VM, poll};

/// The size of its disk.
pub const DISK_BYTES: u64 = 256 << 20;

/// The running guest.
pub struct Linux<'a> {
    /// Returns what the console has said since the last call.
    read_console: Box<dyn FnMut() -> Result<String> + Send + 'a>,
    console: String,
    hang_up: mpsc::Sender<()>,
    client: Option<JoinHandle<Result<u64>>>,
}

/// What a guest's checks came to.
#[derive(Debug, Default)]
pub struct Tally {
    /// How many were made.
    pub checks: u64,
    /// What went wrong.
    pub failures: Vec<String>,
}

impl<'a> Linux<'a> {
    /// Returns once all its checks are running.
    pub fn boot(rig: &'a Rig, memory_mib: u64) -> Result<Self> {
        let disk = Path::new(crate::sandbox::DIRECTORY).join("disk");
        make_disk(&disk)?;
        let settings = json!({
            "vcpus": 2,
            "accel": "tcg",
            "kernel": rig.images.join("linux.kernel"),
            "initrd": rig.images.join("linux.initrd"),
            "cmdline": cmdline(address(0), memory_mib * 3 / 4 - 128),
            "disks": [{ "path": disk, "cache": "none" }],
            "nics": [{ "bridge": BRIDGE, "mac": "52:54:00:00:00:01" }],
            "args": ["-no-reboot"],
        });
        rig.boot(memory_mib, settings)?;
        let mut read_to = 0;
        Self::watch(address(0), move || {
            let more = rig.testbed.insist(async |api| api.console(VM, read_to).await)?;
            read_to = more.next;
            Ok(more.text)
        })
    }

    /// Waits for a guest that something else has started, and connects to it.
    pub fn watch(
        address: Ipv4Addr,
        read_console: impl FnMut() -> Result<String> + Send + 'a,
    ) -> Result<Self> {
        let ((hang_up, hung_up), read_console) = (mpsc::channel(), Box::new(read_console));
        let mut guest = Self { read_console, console: String::new(), hang_up, client: None };
        guest.await_console("the guest to boot", |console| console.contains("lab: ready"))?;
        let server = poll("the guest's server", || Ok(TcpStream::connect((address, 7)).ok()))?;
        guest.client = Some(thread::spawn(move || converse(server, &hung_up)));
        Ok(guest)
    }

    /// Waits until it has checked another file, wherever it is now.
    pub fn await_progress(&mut self) -> Result<()> {
        self.await_console("its console", |_| true)?;
        let lines = self.console.matches("lab:").count();
        self.await_console("the guest to go on", |console| console.matches("lab:").count() > lines)
    }

    /// Hangs up, which makes the guest check all its memory once more and give its verdict.
    pub fn finish(mut self) -> Result<Tally> {
        let _ = self.hang_up.send(());
        let client = self.client.take().context("the connection to the guest broke")?;
        let echoes = client.join().expect("the client does not panic");
        let echoes = echoes.context("the connection to the guest broke")?;
        self.await_console("the guest's verdict", |console| console.contains("lab: done"))?;
        let mut tally = judge(&self.console);
        tally.checks += echoes;
        Ok(tally)
    }

    fn await_console(&mut self, what: &str, holds: impl Fn(&str) -> bool) -> Result<()> {
        let waited = poll(what, || {
            self.console += &(self.read_console)()?;
            ensure!(!self.console.contains("Kernel panic"), "the guest has crashed");
            // The guest ends its checks once the client has hung up, so nothing more would come.
            if let Some(client) = self.client.take_if(|client| client.is_finished()) {
                let echoes = client.join().expect("the client does not panic");
                echoes.context("the connection to the guest broke")?;
            }
            Ok(holds(&self.console).then_some(()))
        });
        let end = &self.console
            [self.console.ceil_char_boundary(self.console.len().saturating_sub(2000))..];
        waited.with_context(|| format!("the console ends with:\n{end}\n"))
    }
}

/// The address of a rig's `number`th guest.
pub fn address(number: u8) -> Ipv4Addr {
    Ipv4Addr::new(10, 232, 0, 2 + number)
}

/// The kernel's command line for a guest that checks its disk, and that much of its memory.
/// `guests/linux/init` says why it boots on one CPU.
pub fn cmdline(address: Ipv4Addr, checked_mib: u64) -> String {
    format!(
        "console=ttyS0 quiet panic=-1 maxcpus=1 work=check address={address}/24 \
         checked_mib={checked_mib}"
    )
}

/// Reads a console that is logged in a file, for [`Linux::watch`].
pub fn follow(mut log: File) -> impl FnMut() -> Result<String> {
    move || {
        let mut more = Vec::new();
        log.read_to_end(&mut more)?;
        Ok(String::from_utf8_lossy(&more).into())
    }
}

/// Disk checks are numbered, so output that was lost or repeated in a move counts as a failure.
fn judge(console: &str) -> Tally {
    let verdicts =
        console.lines().filter(|line| line.contains("lab: pass") || line.contains("lab: FAIL"));
    let verdicts: Vec<_> = verdicts.map(str::trim).collect();
    let turns =
        (8..).map(|turn| format!("lab: pass {turn}")).take(verdicts.len().saturating_sub(1));
    let expected = turns.chain(["lab: pass memory".into()]);
    let wrong = verdicts.iter().zip(expected).filter(|(seen, expected)| *seen != expected);
    let mut failures: Vec<_> =
        wrong.map(|(seen, expected)| format!("`{seen}` for `{expected}`")).collect();
    failures.extend(complaints(console).map(String::from));
    Tally { checks: verdicts.len() as u64, failures }
}

/// The lines in which the kernel or a program says that something is wrong.
pub(crate) fn complaints(console: &str) -> impl Iterator<Item = &str> {
    let signs = ["Error", "BUG", "Oops", "segfault", "error", "panic"];
    console
        .lines()
        .filter(move |line| !line.contains("Stats:") && signs.iter().any(|it| line.contains(it)))
}

/// Returns how many echoes came back right before `hung_up` ended it.
fn converse(mut server: TcpStream, hung_up: &mpsc::Receiver<()>) -> Result<u64> {
    server.set_read_timeout(Some(Duration::from_secs_f64(PATIENCE)))?;
    let (mut sent, mut echo, mut echoes) = ([0; 4096], [0; 4096], 0);
    loop {
        let is_last =
            hung_up.recv_timeout(Duration::from_millis(10)) != Err(RecvTimeoutError::Timeout);
        rand::rng().fill_bytes(&mut sent);
        server.write_all(&sent)?;
        server.read_exact(&mut echo)?;
        ensure!(sent == echo, "echo {echoes} came back changed");
        echoes += 1;
        if is_last {
            return Ok(echoes);
        }
    }
}

/// A file on a real disk, for real direct I/O. Its only name is a mount that ends with the sandbox.
pub fn make_disk(path: &Path) -> Result<()> {
    let file = tempfile::NamedTempFile::new_in("/var/tmp")?;
    file.as_file().set_len(DISK_BYTES)?;
    File::create(path)?;
    Ok(rustix::mount::mount_bind(file.path(), path)?)
}
