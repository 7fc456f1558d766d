//! A client that pings a guest and talks to it over TCP, and notes when each answer came.

use std::io::{ErrorKind, Read, Write};
use std::net::{Ipv4Addr, TcpStream, UdpSocket};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rustix::net::{AddressFamily, SocketType, ipproto};

use crate::clock::{self, Seconds};
use crate::qemu::PATIENCE;

/// Between two pings, and from an echo to the next request.
const INTERVAL: Seconds = 0.004;
/// Where `guests/linux/init` echoes for an idle guest.
const PORT: u16 = 77;
/// An ICMP echo request with its checksum, and nothing else.
const PING: [u8; 8] = [8, 0, 0xf7, 0xff, 0, 0, 0, 0];

/// Runs until it is finished or dropped.
pub struct Client {
    answers: Arc<Answers>,
    threads: Vec<JoinHandle<Result<()>>>,
}

#[derive(Default)]
struct Answers {
    pings: Mutex<Vec<Seconds>>,
    echoes: Mutex<Vec<Seconds>>,
    is_over: AtomicBool,
}

/// The longest time without an answer.
#[derive(Clone, Copy)]
pub struct Outage {
    pub ping: Seconds,
    pub tcp: Seconds,
}

impl Client {
    pub fn start(guest: Ipv4Addr) -> Result<Self> {
        let icmp = rustix::net::socket(AddressFamily::INET, SocketType::RAW, Some(ipproto::ICMP))?;
        let icmp = UdpSocket::from(icmp);
        icmp.connect((guest, 0))?;
        let tcp = TcpStream::connect((guest, PORT)).context("connecting to the guest")?;
        let answers = Arc::<Answers>::default();
        let (pinger, talker) = (answers.clone(), answers.clone());
        let threads = vec![
            thread::spawn(move || pinger.ping(&icmp)),
            thread::spawn(move || talker.talk(tcp)),
        ];
        Ok(Self { answers, threads })
    }

    /// Waits until both kinds of answer have come after `span`, so that a gap at its end counts whole.
    pub fn outage(&self, span: &Range<Seconds>) -> Result<Outage> {
        let gap = |answers: &Mutex<Vec<Seconds>>| loop {
            if let Some(gap) = longest_gap(&answers.lock(), span) {
                return Ok(gap);
            }
            let is_alive = self.threads.iter().all(|it| !it.is_finished());
            ensure!(is_alive && clock::now() < span.end + PATIENCE, "the guest no longer answers");
            clock::sleep(INTERVAL);
        };
        Ok(Outage { ping: gap(&self.answers.pings)?, tcp: gap(&self.answers.echoes)? })
    }

    /// Fails if the connection broke, or an echo came back changed.
    pub fn finish(mut self) -> Result<()> {
        self.answers.is_over.store(true, Ordering::Relaxed);
        self.threads.drain(..).try_for_each(|it| it.join().expect("a client does not panic"))
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        self.answers.is_over.store(true, Ordering::Relaxed);
    }
}

impl Answers {
    fn ping(&self, socket: &UdpSocket) -> Result<()> {
        let mut due = clock::now();
        while !self.is_over.load(Ordering::Relaxed) {
            if clock::now() >= due {
                socket.send(&PING)?;
                due = clock::now() + INTERVAL;
            }
            socket.set_read_timeout(Some(clock::until(due).max(Duration::from_micros(1))))?;
            match socket.recv(&mut [0; 64]) {
                Ok(_) => self.pings.lock().push(clock::now()),
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    fn talk(&self, mut server: TcpStream) -> Result<()> {
        server.set_nodelay(true)?;
        server.set_read_timeout(Some(Duration::from_secs_f64(PATIENCE)))?;
        for number in (0_u64..).take_while(|_| !self.is_over.load(Ordering::Relaxed)) {
            let mut echo = [0; 8];
            server.write_all(&number.to_le_bytes())?;
            server.read_exact(&mut echo)?;
            ensure!(echo == number.to_le_bytes(), "echo {number} came back changed");
            self.echoes.lock().push(clock::now());
            clock::sleep(INTERVAL);
        }
        Ok(())
    }
}

/// Of the gaps that overlap `span`. `None` until an answer has come after it.
fn longest_gap(answers: &[Seconds], span: &Range<Seconds>) -> Option<Seconds> {
    let first = answers.partition_point(|&at| at <= span.start).saturating_sub(1);
    let last = answers.partition_point(|&at| at < span.end);
    answers.get(first..=last)?.windows(2).map(|pair| pair[1] - pair[0]).reduce(f64::max)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gap_that_reaches_out_of_a_span_counts_whole() {
        let answers = [0.0, 9.0, 10.0, 11.0, 15.0, 16.0];
        let spans = [8.0..10.0, 9.0..11.0, 10.0..12.0, 12.0..13.0, 15.0..17.0];
        let gaps = spans.map(|span| longest_gap(&answers, &span));
        assert_eq!(gaps, [Some(9.0), Some(1.0), Some(4.0), Some(4.0), None]);
    }
}
