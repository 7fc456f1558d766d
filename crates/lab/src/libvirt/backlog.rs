//! A TCP stream that the guest echoes late, so that a move finds a MiB of it waiting in guest RAM.
//!
//! The network card's back end wrote those pages, and no vCPU did. The prompt echo of the guest's
//! other connection has checked its bytes long before a move could lose them.

use std::io::{Read, Write};
use std::net::{Ipv4Addr, Shutdown, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::Rng;

use crate::draw::generator;
use crate::qemu::{PATIENCE, poll};

/// The guest serves one stream for each of its card's queues, from this port on.
const FIRST_PORT: u16 = 8;

/// The lab reads one piece in each interval, and the guest's buffers hold the rest.
const PIECE_BYTES: usize = 32 << 10;
const INTERVAL: Duration = Duration::from_millis(500);

/// The lab's end of the stream.
pub struct Backlog {
    shared: Arc<Shared>,
    /// Each returns how many pieces it has handled.
    threads: [JoinHandle<Result<u64>>; 2],
}

struct Shared {
    stream: TcpStream,
    queue: u16,
    is_ending: AtomicBool,
    wrong: AtomicU64,
}

impl Backlog {
    /// Connects to the guest's server for one of its queues.
    pub fn start(guest: Ipv4Addr, queue: u16) -> Result<Self> {
        let connect = || Ok(TcpStream::connect((guest, FIRST_PORT + queue)).ok());
        let stream = poll("the guest's late echo", connect)?;
        // Or the backlog would wait here.
        rustix::net::sockopt::set_socket_recv_buffer_size(&stream, 2 * PIECE_BYTES)?;
        rustix::net::sockopt::set_socket_send_buffer_size(&stream, 4 * PIECE_BYTES)?;
        stream.set_read_timeout(Some(Duration::from_secs_f64(PATIENCE)))?;
        stream.set_write_timeout(Some(Duration::from_secs_f64(PATIENCE)))?;
        let shared = Arc::new(Shared { stream, queue, is_ending: false.into(), wrong: 0.into() });
        let threads = [Shared::send, Shared::check].map(|work| {
            let shared = shared.clone();
            thread::spawn(move || work(&shared))
        });
        Ok(Self { shared, threads })
    }

    /// What has come back wrong so far.
    pub fn failure(&self) -> Option<String> {
        self.shared.failure()
    }

    /// Reads all that waits. Returns how many pieces were checked, and what came back wrong.
    pub fn finish(self) -> Result<(u64, Option<String>)> {
        self.shared.is_ending.store(true, SeqCst);
        let [sent, checked] = self.threads.map(|thread| {
            thread.join().expect("it does not panic").context("the late echo's connection broke")
        });
        let (sent, checked) = (sent?, checked?);
        ensure!(sent == checked, "{checked} of the late echo's {sent} pieces came back");
        Ok((checked, self.shared.failure()))
    }
}

impl Shared {
    fn piece(&self, number: u64) -> Vec<u8> {
        let mut piece = vec![0; PIECE_BYTES];
        generator([self.queue.into(), number]).fill_bytes(&mut piece);
        piece
    }

    fn send(&self) -> Result<u64> {
        let mut sent = 0;
        while !self.is_ending.load(SeqCst) {
            (&self.stream).write_all(&self.piece(sent))?;
            sent += 1;
        }
        self.stream.shutdown(Shutdown::Write)?;
        Ok(sent)
    }

    fn check(&self) -> Result<u64> {
        let (mut checked, mut echo) = (0, Vec::new());
        while (&self.stream).take(PIECE_BYTES as u64).read_to_end(&mut echo)? > 0 {
            self.wrong.fetch_add((std::mem::take(&mut echo) != self.piece(checked)).into(), SeqCst);
            checked += 1;
            if !self.is_ending.load(SeqCst) {
                thread::sleep(INTERVAL);
            }
        }
        Ok(checked)
    }

    fn failure(&self) -> Option<String> {
        let wrong = self.wrong.load(SeqCst);
        (wrong > 0).then(|| format!("{wrong} pieces that waited in its RAM came back changed"))
    }
}
