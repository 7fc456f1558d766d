//! Questions each host's witness without a break. Copies its book, sounds its clock, and notes its faults.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;

use super::BOOK;
use super::clocks::{Clocks, Sounding};
use super::witness::{Answer, Bookmark, DATAGRAM_BYTES, Question};
use crate::clock::{self, Seconds};
use crate::inquest::record::{Fact, Record};

const INTERVAL: Seconds = 0.1;
/// A silence this long is no mere run of lost packets.
const FAULT: Seconds = 1.0;

pub struct Recorder<'a> {
    directory: &'a Path,
    record: &'a Record,
    grace: Seconds,
    pub clocks: Mutex<Clocks>,
    /// When each host last answered.
    heard: Mutex<BTreeMap<String, Seconds>>,
    stopped: AtomicBool,
}

/// What is known of one host.
#[derive(Default)]
struct Trail<'a> {
    host: &'a str,
    /// When the last question that it answered was asked, so it was sound until then.
    asked: Seconds,
    power: Option<u64>,
    copied: Bookmark,
    /// All that its guests wrote before this has been copied.
    complete_until: Seconds,
}

impl<'a> Recorder<'a> {
    pub fn new(directory: &'a Path, record: &'a Record, grace: Seconds) -> Self {
        let (clocks, heard, stopped) = Default::default();
        Self { directory, record, grace, clocks, heard, stopped }
    }

    /// Whether a host has been silent for so long that nothing more is expected of it.
    pub fn is_gone(&self, host: &str) -> bool {
        self.heard.lock().get(host).is_some_and(|heard| clock::now() > heard + 2.0 * self.grace)
    }

    pub fn stop(&self) {
        self.stopped.store(true, Relaxed);
    }

    /// Follows one host until it is stopped.
    pub fn follow(&self, host: &str, address: SocketAddr) -> Result<()> {
        let socket = match address {
            SocketAddr::V4(_) => UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?,
            SocketAddr::V6(_) => UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0))?,
        };
        let mut trail = Trail { host, ..Trail::default() };
        while !self.stopped.load(Relaxed) {
            let question = Question { asked: clock::now(), from: trail.copied };
            _ = socket.send_to(&serde_json::to_vec(&question)?, address);
            while let Some(answer) = receive(&socket, question.asked + INTERVAL) {
                self.hear(&mut trail, &answer);
                if self.copy(&mut trail, &answer)? {
                    break;
                }
            }
        }
        if self.is_gone(host) {
            self.record.note(trail.asked, Fact::Fault(format!("Gone {host}")));
            self.record.note(trail.asked, Fact::Crashed(host.into()));
            self.record.note(trail.complete_until, Fact::Erased(host.into()));
        }
        Ok(())
    }

    fn hear(&self, trail: &mut Trail, &Answer { asked, power, clock, read, .. }: &Answer) {
        let (host, now) = (trail.host, clock::now());
        self.clocks.lock().note(clock, Sounding { read, between: asked..now });
        if asked < trail.asked {
            return;
        }
        let (since, heard) = (trail.asked, self.heard.lock().insert(host.into(), now));
        let silence = now - heard.unwrap_or(now);
        trail.asked = asked;
        if trail.power.replace(power).is_some_and(|before| before != power) {
            self.record.note(since, Fact::Fault(format!("Restarted {host}")));
            self.record.note(since, Fact::Crashed(host.into()));
        } else if silence > FAULT {
            self.record.note(since, Fact::Fault(format!("Silent {host}")));
            // As in the rest of the lab, the last second of the grace is not owed.
            if silence > self.grace - 1.0 {
                self.record.note(since, Fact::Absent(host.into()));
            }
        }
    }

    /// Returns whether to ask for more at once.
    fn copy(&self, trail: &mut Trail, answer: &Answer) -> Result<bool> {
        if answer.from.book != trail.copied.book && trail.power == Some(answer.power) {
            if trail.copied != Bookmark::default() {
                self.record.note(trail.complete_until, Fact::Erased(trail.host.into()));
            }
            trail.copied = Bookmark { book: answer.from.book, offset: 0 };
        }
        if answer.from != trail.copied {
            return Ok(false);
        } else if answer.lines.is_empty() {
            trail.complete_until = answer.asked;
            return Ok(false);
        }
        let path = self.directory.join(format!("{}.{}.{BOOK}", trail.host, trail.copied.book));
        File::options().create(true).append(true).open(path)?.write_all(answer.lines.as_bytes())?;
        trail.copied.offset += answer.lines.len() as u64;
        Ok(true)
    }
}

fn receive(socket: &UdpSocket, deadline: Seconds) -> Option<Answer> {
    let mut datagram = [0; DATAGRAM_BYTES];
    let patience = Some(clock::until(deadline)).filter(|left| *left > Duration::ZERO)?;
    socket.set_read_timeout(Some(patience)).ok()?;
    let length = socket.recv(&mut datagram).ok()?;
    serde_json::from_slice(&datagram[..length]).ok()
}
