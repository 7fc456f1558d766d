//! The source's end of [the relay](crate::relay): it dials for each stream, and sends by the move's flow.

use std::io;
use std::os::unix::net::{UnixListener, UnixStream};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use decant_core::Carrier;
use decant_hold::Point;
use decant_protocol::cast::{floor, narrow};
use decant_protocol::frame::HEADER_BYTES;
use decant_protocol::handshake::Lane;
use decant_protocol::relay::{MAX_BODY_BYTES, Service};
use decant_threads::Reserved;
use decant_vmm::blocks::{DiskReader, FlowError, Outflow, Route, Ticket};
use nix::sys::socket::{getsockopt, sockopt};

use super::blocks::Outgoing;
use super::dialer::Dialer;
use crate::Error;
use crate::net::{self, Connection, Sender};
use crate::relay::Pacing;

/// Shorter frames would cost more in system calls than they save other moves in latency.
const MIN_FRAME_BYTES: usize = 32 << 10;

/// A test holds QEMU's own stream once this much has arrived, which is more than its set-up.
const HELD_AFTER_BYTES: u64 = 256 << 10;

const SETTLE_POLL: Duration = Duration::from_micros(500);

const DIAL_TIMEOUT: Duration = Duration::from_secs(20);
const DIAL_INTERVAL: Duration = Duration::from_millis(100);

/// A VMM may keep this for longer than its move, whose flow must not stay open for that.
#[derive(Clone)]
pub struct Relay {
    pub dialer: Weak<Dialer>,
    pub vmm_pid: i32,
}

/// Paces one stream by the link's scheduler.
struct Scheduled {
    dialer: Arc<Dialer>,
    /// The bytes that TCP had delivered when the scheduler was last told.
    delivered: u64,
}

impl Relay {
    fn open_dialer(&self) -> Result<Arc<Dialer>, Error> {
        self.dialer.upgrade().filter(|dialer| !dialer.relayed.is_closed()).ok_or(Error::Ended)
    }

    fn carry(&self, service: Service, local: UnixStream) -> Result<(), Error> {
        let dialer = self.open_dialer()?;
        let _span = dialer.this.span().entered();
        let reserve = |name| dialer.host.cpus.confine(|| Reserved::new(name));
        let (sending, receiving) = (reserve("relay-send")?, reserve("relay-receive")?);
        let connection = dial(&dialer, service)?;
        let relay = self.clone();
        let cache = (service == Service::Nbd)
            .then(|| dialer.caches.add(&local, move |why| relay.on_write_lost(why)));
        let cache = cache.transpose().map_err(broken)?.flatten();
        let (stream, receiver) = dialer.relayed.add(local, connection).map_err(broken)?;
        let (delivered, outgoing) = (stream.sender.traffic().delivered, stream.clone());
        let pacing = Scheduled { dialer, delivered };
        if let Some((requests, replies)) = cache {
            sending.run(move || outgoing.send_all(requests, pacing));
            receiving.run(move || stream.receive_all(receiver, replies, |_| {}));
        } else {
            sending.run(move || outgoing.send_all(&outgoing.local, pacing));
            receiving.run(move || stream.receive_all(receiver, &stream.local, |_| {}));
        }
        Ok(())
    }

    /// Closes the relay, so that the VMM cannot connect again and have a flush succeed. A VMM that has
    /// itself ended the stream may have exited, and is left to tell its own reason.
    fn on_write_lost(&self, why: Option<String>) {
        if let Ok(dialer) = self.open_dialer() {
            why.into_iter().for_each(|why| dialer.this.abandon_for(Error::CopyFailed(why).into()));
            dialer.relayed.close();
        }
    }

    /// Other guests' VMMs may have the same user as this one's. libvirtd connects on a VMM's behalf.
    fn admits(&self, caller: &UnixStream) -> bool {
        let own_user = rustix::process::geteuid().as_raw();
        let credentials = getsockopt(caller, sockopt::PeerCredentials);
        credentials.is_ok_and(|it| it.pid() == self.vmm_pid || it.uid() == own_user)
    }

    fn listen(&self, service: Service, listener: UnixListener) -> Result<(), Error> {
        let (dialer, relay) = (self.open_dialer()?, self.clone());
        let listener = dialer.relayed.add_listener(listener).map_err(broken)?;
        decant_threads::spawn("relay-accept", move || {
            // One at a time, since QEMU 7.2 takes its first connection for the main channel.
            let mut callers =
                listener.incoming().filter(|it| it.iter().all(|caller| relay.admits(caller)));
            let ended = callers.try_for_each(|it| relay.carry(service, it.map_err(broken)?));
            if let (Err(error), Ok(dialer)) = (ended, relay.open_dialer()) {
                dialer.this.abandon_for(error.into());
            }
        })?;
        Ok(())
    }
}

impl decant_vmm::Relay for Relay {
    fn connect(&self, service: Service, stream: UnixStream) -> Result<(), decant_vmm::Error> {
        self.carry(service, stream).map_err(unreached)
    }

    fn serve(&self, service: Service, listener: UnixListener) -> Result<(), decant_vmm::Error> {
        self.listen(service, listener).map_err(unreached)
    }

    fn rate(&self) -> Option<u64> {
        let dialer = self.dialer.upgrade()?;
        dialer.this.parameters().bandwidth.into_iter().chain(dialer.flow.rate().map(floor)).min()
    }

    fn answer_writes_early(&self, cluster_bytes: Option<u64>) {
        self.dialer.upgrade().inspect(|dialer| dialer.caches.enable(cluster_bytes));
    }

    fn settle(&self) -> Result<(), decant_vmm::Error> {
        while self.open_dialer().and_then(|it| it.unanswered_writes()).map_err(unreached)?.is_some()
        {
            std::thread::sleep(SETTLE_POLL);
        }
        // A write that was lost has closed the relay.
        self.open_dialer().map(drop).map_err(unreached)
    }

    fn open_blocks(
        &self,
        ticket: Ticket,
        disks: Vec<Arc<dyn DiskReader>>,
    ) -> Result<Arc<dyn Outflow>, FlowError> {
        let dialer = self.open_dialer().map_err(|_| FlowError::Cancelled)?;
        let (this, parameters) = (&dialer.this, dialer.this.parameters());
        let route = Route {
            host: this.attempt().destination.clone(),
            address: dialer.address.ip(),
            ticket,
            streams: parameters.streams,
            bandwidth: parameters.bandwidth,
            is_background: false,
        };
        Ok(Arc::new(Outgoing::open(&dialer.host, route, disks, Some(&dialer))?))
    }

    fn close(&self) {
        self.dialer.upgrade().inspect(|dialer| dialer.relayed.close());
    }
}

/// Dials again after a failure, since a link that the move's other streams fill may drop a SYN.
fn dial(dialer: &Dialer, service: Service) -> Result<Connection, Error> {
    let deadline = Instant::now() + DIAL_TIMEOUT;
    loop {
        // A relayed stream belongs to no session.
        match dialer.dial(0, Lane::Relay(service)) {
            Err(Error::Connection(_))
                if Instant::now() < deadline && !dialer.relayed.is_closed() =>
            {
                std::thread::sleep(DIAL_INTERVAL);
            }
            outcome => return outcome.map(|(connection, _)| connection),
        }
    }
}

fn broken(error: io::Error) -> Error {
    net::Error::from(error).into()
}

fn unreached(error: Error) -> decant_vmm::Error {
    decant_vmm::Error::failed("reach its destination", error)
}

// A full socket is not reported as a backlog: a slow disk at the destination fills it too, and would
// then keep other moves off an idle link. The session reports what waits in the qdisc.
impl Pacing for Scheduled {
    fn frame_bytes(&self) -> usize {
        self.dialer.flow.frame_bytes().clamp(MIN_FRAME_BYTES, MAX_BODY_BYTES)
    }

    fn await_turn(&mut self, sender: &Sender, bytes: usize) {
        let delivered = sender.traffic().delivered;
        match delivered.saturating_sub(std::mem::replace(&mut self.delivered, delivered)) {
            0 => {}
            acknowledged => self.dialer.on_acknowledged(narrow(acknowledged)),
        }
        // QEMU counts the bytes of its own stream.
        if self.dialer.this.carrier() == Carrier::Engine {
            self.dialer.this.count_disk_bytes(bytes);
        } else if self.dialer.acknowledged_bytes() > HELD_AFTER_BYTES {
            Point::Precopy.wait(&self.dialer.this.attempt().vm.name, || sender.is_closed());
        }
        // QEMU takes what it has written for sent, so whatever waits here lengthens its pause.
        sender.limit_unsent(self.frame_bytes().next_multiple_of(MIN_FRAME_BYTES));
        self.dialer.flow.await_relayed_turn(HEADER_BYTES + bytes, || sender.is_closed());
    }
}
