//! One session's bulk streams: sending on them, and replacing those that break or stall.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use decant_protocol::frame::{Header, Kind};
use decant_protocol::message::ToDestination;
use decant_protocol::pages::Builder;
use decant_protocol::{BatchId, Round, StreamId};
use parking_lot::Mutex;

use super::outbox::{Job, Outbox};
use super::session::{Dialer, HEARTBEAT, REDIAL};
use crate::Error;
use crate::net::{self, Sender};

/// Failures to replace a stream after which the whole session is given up.
const REDIALS: u32 = 3;

/// One bulk connection.
pub struct Stream {
    pub id: StreamId,
    sender: Sender,
    /// The round that it told the destination it starts in.
    first_round: Round,
    retired: AtomicBool,
}

impl Stream {
    pub fn is_retired(&self) -> bool {
        self.retired.load(Ordering::Relaxed)
    }

    fn retire(&self) {
        self.retired.store(true, Ordering::Relaxed);
        self.sender.close();
    }
}

pub struct Streams<'a> {
    dialer: &'a Dialer,
    outbox: &'a Outbox,
    control: Sender,
    /// `None` once the session is over.
    live: Mutex<Option<BTreeMap<StreamId, Arc<Stream>>>>,
    watchdog: Mutex<Watchdog>,
}

impl<'a> Streams<'a> {
    pub fn new(dialer: &'a Dialer, outbox: &'a Outbox, control: Sender) -> Self {
        Self {
            dialer,
            outbox,
            control,
            live: Some(BTreeMap::new()).into(),
            watchdog: Mutex::default(),
        }
    }

    /// Opens as many streams as were asked for, side by side.
    pub fn dial_all(&self) -> Result<Vec<Arc<Stream>>, Error> {
        let count = self.dialer.this.attempt().goals.streams;
        thread::scope(|scope| {
            let dials: Vec<_> = (0..count).map(|_| scope.spawn(|| self.dial())).collect();
            dials.into_iter().map(|dial| dial.join().expect("dialling panicked")).collect()
        })
    }

    fn dial(&self) -> Result<Arc<Stream>, Error> {
        let first_round = self.outbox.round();
        let (id, sender) = self.dialer.dial_stream(first_round)?;
        let stream = Arc::new(Stream { id, sender, first_round, retired: false.into() });
        match &mut *self.live.lock() {
            Some(live) => drop(live.insert(id, stream.clone())),
            None => stream.retire(),
        }
        Ok(stream)
    }

    /// Sends on `stream`, and on its replacements, for as long as the session lasts.
    pub fn run(&self, stream: Arc<Stream>) {
        let mut next = Some(stream);
        while let Some(stream) = next {
            let outcome = self.send(&stream);
            self.retire(stream.id);
            self.outbox.write_off(stream.id);
            if self.is_over() {
                break;
            }
            tracing::info!(
                stream = stream.id.0,
                error = outcome.err().map(|it| it.to_string()),
                "replacing a stream"
            );
            self.control.tell(&ToDestination::Retire(stream.id));
            self.dialer.this.figures(|figures| figures.streams_replaced += 1);
            next = self.redial();
        }
    }

    fn redial(&self) -> Option<Arc<Stream>> {
        for _ in 0..REDIALS {
            match self.dial() {
                Ok(stream) => return Some(stream),
                Err(_) if self.is_over() => return None,
                Err(_) => thread::sleep(REDIAL),
            }
        }
        self.control.close();
        None
    }

    pub fn is_over(&self) -> bool {
        self.live.lock().is_none() || self.outbox.is_closed()
    }

    fn send(&self, stream: &Stream) -> Result<(), net::Error> {
        let (mut builder, mut fenced) = (Builder::default(), stream.first_round);
        while let Some(Job { kind, id, batch }) = self.outbox.next(stream, &mut fenced) {
            self.outbox.read(&batch, &mut builder);
            let zero_pages = builder.zero_pages();
            let body = if kind == Kind::Fence { &[] } else { builder.finish() };
            self.dialer.host.link.admit(body.len());
            let header =
                Header { kind, label: stream.sender.label(), round: batch.round, batch: id };
            let sent = stream.sender.frame(header, body)?;
            self.dialer.this.figures(|figures| {
                figures.sent_bytes += sent as u64;
                figures.zero_pages += u64::from(zero_pages);
            });
        }
        Ok(())
    }

    /// Makes a stream stop. Its thread then replaces it.
    pub fn retire(&self, id: StreamId) {
        if let Some(stream) = self.live.lock().as_mut().and_then(|live| live.remove(&id)) {
            stream.retire();
        }
        self.outbox.nudge();
    }

    /// Call at every heartbeat.
    pub fn retire_stalled(&self) {
        let oldest = self.outbox.oldest_in_flight();
        let stalled = self.watchdog.lock().is_stalled(oldest.map(|(batch, _)| batch));
        if let Some((_, stream)) = oldest.filter(|_| stalled) {
            self.retire(stream);
        }
    }

    /// Makes every stream stop for good.
    pub fn close(&self) {
        self.live.lock().take().into_iter().flatten().for_each(|(_, stream)| stream.retire());
        self.outbox.nudge();
    }
}

/// Notices a batch that stays the oldest in flight for too long.
struct Watchdog {
    oldest: Option<BatchId>,
    waited: Duration,
    patience: Duration,
}

impl Watchdog {
    /// Above TCP's shortest retransmission timeout, so that one lost packet retires nothing.
    const LEAST_PATIENCE: Duration = Duration::from_millis(300);
    const MOST_PATIENCE: Duration = Duration::from_secs(20);

    fn is_stalled(&mut self, oldest: Option<BatchId>) -> bool {
        if oldest.is_none() || oldest != self.oldest {
            (self.oldest, self.waited) = (oldest, Duration::ZERO);
            self.patience = self.patience.mul_f64(0.95).max(Self::LEAST_PATIENCE);
            return false;
        }
        self.waited += HEARTBEAT;
        if self.waited < self.patience {
            return false;
        }
        // If the whole link is slow, retiring streams at this pace would let nothing through.
        (self.waited, self.patience) =
            (Duration::ZERO, (2 * self.patience).min(Self::MOST_PATIENCE));
        true
    }
}

impl Default for Watchdog {
    fn default() -> Self {
        Self { oldest: None, waited: Duration::ZERO, patience: Self::LEAST_PATIENCE }
    }
}
