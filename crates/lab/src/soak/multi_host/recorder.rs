//! Polls each host's trace server: copies its trace file, samples its clock, and records its
//! silences and restarts as faults.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;

use super::clocks::{ClockSample, Clocks};
use super::trace_server::{DATAGRAM_BYTES, Position, Request, Response, TRACE_EXTENSION};
use crate::clock::{self, Seconds};
use crate::operator::record::{Fact, Record};

const MIN_INTERVAL: Seconds = 0.1;
/// The most polls in a second, of all hosts together. A big fleet's hosts are polled less often.
const MAX_RATE: f64 = 10_000.0;
/// A silence this long is a fault, and not just a few lost packets.
const MIN_SILENCE: Seconds = 1.0;

pub struct Recorder<'a> {
    directory: &'a Path,
    record: &'a Record,
    postcopy_timeout: Seconds,
    /// How often each host is polled.
    interval: Seconds,
    pub clocks: Mutex<Clocks>,
    /// When each host last answered.
    heard: Mutex<BTreeMap<String, Seconds>>,
    stopped: AtomicBool,
}

/// What is known of one host.
#[derive(Default)]
struct HostState<'a> {
    host: &'a str,
    /// When the last answered request was sent. The host was up until then.
    asked: Seconds,
    boot_id: Option<u64>,
    copied: Position,
    /// All that its guests wrote before this has been copied.
    complete_until: Seconds,
}

impl<'a> Recorder<'a> {
    pub fn new(
        directory: &'a Path,
        record: &'a Record,
        postcopy_timeout: Seconds,
        hosts: usize,
    ) -> Self {
        let interval = MIN_INTERVAL.max(hosts as f64 / MAX_RATE);
        let (clocks, heard, stopped) = Default::default();
        Self { directory, record, postcopy_timeout, interval, clocks, heard, stopped }
    }

    /// Whether a host has been silent for twice the postcopy timeout, and so counts as dead.
    pub fn is_gone(&self, host: &str) -> bool {
        self.heard
            .lock()
            .get(host)
            .is_some_and(|heard| clock::now() > heard + 2.0 * self.postcopy_timeout)
    }

    /// Waits until each host that is silent now has answered, or is gone.
    pub fn wait_for_silent_hosts(&self) {
        let (heard, since) = (self.heard.lock().clone(), clock::now() - self.min_silence());
        for host in heard.keys() {
            while self.heard.lock()[host] < since && !self.is_gone(host) {
                clock::sleep(self.interval);
            }
        }
    }

    fn min_silence(&self) -> Seconds {
        MIN_SILENCE.max(4.0 * self.interval)
    }

    pub fn stop(&self) {
        self.stopped.store(true, Relaxed);
    }

    /// Polls one host until [`Self::stop`] is called.
    pub fn follow(&self, host: &str, address: SocketAddr) -> Result<()> {
        let socket = match address {
            SocketAddr::V4(_) => UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?,
            SocketAddr::V6(_) => UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0))?,
        };
        let mut state = HostState { host, ..HostState::default() };
        // Spreads the hosts' polls over the interval.
        clock::sleep(rand::random_range(0.0..self.interval));
        while !self.stopped.load(Relaxed) {
            let request = Request { asked: clock::now(), from: state.copied };
            _ = socket.send_to(&serde_json::to_vec(&request)?, address);
            while let Some(response) = receive(&socket, request.asked + self.interval) {
                self.hear(&mut state, &response);
                if self.copy(&mut state, &response)? {
                    break;
                }
            }
        }
        if self.is_gone(host) {
            self.record.note(state.asked, Fact::Fault(format!("Gone {host}")));
            self.record.note(state.asked, Fact::Crashed(host.into()));
            self.record.note(state.complete_until, Fact::Erased(host.into()));
        }
        Ok(())
    }

    fn hear(
        &self,
        state: &mut HostState,
        &Response { asked, boot_id, clock, read, .. }: &Response,
    ) {
        let (host, now) = (state.host, clock::now());
        self.clocks.lock().note(clock, ClockSample { read, between: asked..now });
        if asked < state.asked {
            return;
        }
        let (since, heard) = (state.asked, self.heard.lock().insert(host.into(), now));
        let silence = now - heard.unwrap_or(now);
        state.asked = asked;
        if state.boot_id.replace(boot_id).is_some_and(|before| before != boot_id) {
            self.record.note(since, Fact::Fault(format!("Restarted {host}")));
            self.record.note(since, Fact::Crashed(host.into()));
        } else if silence > self.min_silence() {
            self.record.note(since, Fact::Fault(format!("Silent {host}")));
            // The recorder only samples a silence, so one within 1 s of the postcopy timeout may be past it.
            if silence > self.postcopy_timeout - 1.0 {
                self.record.note(since, Fact::Absent(host.into()));
            }
        }
    }

    /// Appends a response's lines to our copy of the file. Returns whether to ask for more at once.
    fn copy(&self, state: &mut HostState, response: &Response) -> Result<bool> {
        if response.from.trace_file != state.copied.trace_file
            && state.boot_id == Some(response.boot_id)
        {
            if state.copied != Position::default() {
                self.record.note(state.complete_until, Fact::Erased(state.host.into()));
            }
            state.copied = Position { trace_file: response.from.trace_file, offset: 0 };
        }
        if response.from != state.copied {
            return Ok(false);
        } else if response.is_end {
            state.complete_until = response.asked;
        }
        if response.lines.is_empty() {
            return Ok(false);
        }
        let path = self
            .directory
            .join(format!("{}.{}.{TRACE_EXTENSION}", state.host, state.copied.trace_file));
        File::options()
            .create(true)
            .append(true)
            .open(path)?
            .write_all(response.lines.as_bytes())?;
        state.copied.offset += response.lines.len() as u64;
        Ok(!response.is_end)
    }
}

fn receive(socket: &UdpSocket, deadline: Seconds) -> Option<Response> {
    let mut datagram = [0; DATAGRAM_BYTES];
    let timeout = Some(clock::until(deadline)).filter(|left| *left > Duration::ZERO)?;
    socket.set_read_timeout(Some(timeout)).ok()?;
    let length = socket.recv(&mut datagram).ok()?;
    serde_json::from_slice(&datagram[..length]).ok()
}
