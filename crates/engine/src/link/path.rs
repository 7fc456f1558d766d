//! The way to one destination: its estimator, and its controller and pacer while a guest waits.

use std::time::{Duration, Instant};

use super::controller::Controller;
use super::estimator::Estimator;
use super::pacer::Pacer;

/// The host's own link is saturated when this much data, at a path's rate, waits in the qdisc. TCP Small
/// Queues lets a millisecond or more wait there.
const QDISC_QUEUE: Duration = Duration::from_micros(400);
const MIN_QDISC_BYTES: f64 = 65_536.0;

/// How long the qdisc is watched before a path is judged, in time and in RTTs. It must outlast a
/// hiccup of the destination's, which fills the sockets just as a slow path does.
const JUDGING_TIME: Duration = Duration::from_millis(60);
const JUDGING_RTTS: u32 = 10;

/// The longest that pacing keeps a frame back. A cut or a stalled host makes rates and RTTs absurd,
/// and nothing corrects them until frames flow again.
const MAX_WAIT: Duration = Duration::from_millis(100);

/// What a migration's sockets hold, as `SO_MEMINFO` counts it.
#[derive(Clone, Copy, Debug, Default)]
pub struct SocketQueues {
    /// Bytes that TCP has sent, and that wait in this host's qdisc or NIC.
    pub qdisc: usize,
    /// All bytes that were written and that TCP has had no acknowledgement for.
    pub unacknowledged: usize,
}

#[derive(Debug)]
pub struct Path {
    pub estimator: Estimator,
    controller: Option<Controller>,
    pacer: Pacer,
    /// Whether the bottleneck is this host's own link, which is assumed until it is seen not to be.
    pub fills_link: bool,
    /// Since when the qdisc has been watched, and how many more readings found a queue than none.
    qdisc_votes: Option<(Instant, i32)>,
    /// Bytes in its sockets, which drain before pacing starts.
    pub unacknowledged: usize,
    /// Where its last frame started, in the bytes that start-time fair queueing counts.
    pub start_tag: u64,
    pub last_used: Instant,
}

impl Path {
    pub fn new(now: Instant) -> Self {
        Self {
            estimator: Estimator::new(now),
            controller: None,
            pacer: Pacer::new(Duration::ZERO, now),
            fills_link: true,
            qdisc_votes: None,
            unacknowledged: 0,
            start_tag: 0,
            last_used: now,
        }
    }

    /// Bytes a second. `None` is plain TCP.
    pub fn pacing_rate(&self) -> Option<f64> {
        Some(self.controller.as_ref()?.gain()? * self.estimator.capacity()?)
    }

    /// When the next frame may go, if frames are paced.
    pub fn next_frame(&self) -> Option<Instant> {
        self.pacing_rate().map(|_| self.pacer.next())
    }

    pub fn has_waiting_guest(&self) -> bool {
        self.controller.is_some()
    }

    pub fn set_waiting_guest(&mut self, is_waiting: bool, now: Instant) {
        if is_waiting != self.has_waiting_guest() {
            let was_paced = self.pacing_rate().is_some();
            self.controller = is_waiting.then(|| Controller::new(&self.estimator, now));
            self.drain(was_paced, now);
        }
    }

    pub fn on_sent(&mut self, bytes: usize, now: Instant) {
        if let (Some(rate), Some(controller)) = (self.pacing_rate(), &self.controller) {
            self.pacer.burst = 2 * controller.tolerance();
            self.pacer.on_sent(bytes, rate, now);
            self.pacer.open_by(now + MAX_WAIT);
        }
    }

    pub fn on_sent_urgently(&mut self, bytes: usize, now: Instant) {
        self.estimator.on_sent_urgently(bytes);
        if let Some(rate) = self.pacing_rate() {
            self.pacer.on_sent_urgently(bytes, rate, now);
        }
    }

    pub fn on_ack(&mut self, bytes: usize, now: Instant) {
        let Some(sample) = self.estimator.on_ack(bytes, now) else { return };
        let was_paced = self.pacing_rate().is_some();
        match &mut self.controller {
            Some(controller) => controller.on_sample(sample, &mut self.estimator, now),
            None if sample.is_app_limited => {}
            None => self.estimator.record(sample),
        }
        self.drain(was_paced, now);
    }

    pub fn on_rtt(&mut self, rtt: Duration, now: Instant) {
        self.estimator.on_rtt(rtt);
        if let Some(queue) = self.controller.as_mut().and_then(|it| it.on_rtt(rtt, now)) {
            self.pacer.pause(queue.min(MAX_WAIT), now);
        }
    }

    /// Whether this much data in the qdisc means that the host's link is saturated.
    pub fn is_queue(&self, bytes: usize) -> bool {
        bytes as f64 >= MIN_QDISC_BYTES.max(self.estimator.rate() * QDISC_QUEUE.as_secs_f64())
    }

    /// Takes a reading of the qdisc while the sockets are full. Gives whether it has mostly had a
    /// queue, once it has been watched for long enough.
    pub fn on_qdisc(&mut self, is_queue: bool, now: Instant) -> Option<bool> {
        let (since, votes) = self.qdisc_votes.get_or_insert((now, 0));
        *votes += if is_queue { 1 } else { -1 };
        let is_due = now - *since >= JUDGING_TIME.max(JUDGING_RTTS * self.estimator.min_rtt());
        self.qdisc_votes.take_if(|_| is_due).map(|(_, votes)| votes >= 0)
    }

    /// Pacing may have started or stopped. If it has started, it first lets TCP's queue drain.
    fn drain(&mut self, was_paced: bool, now: Instant) {
        if was_paced == self.pacing_rate().is_some() {
            return;
        }
        self.pacer = Pacer::new(Duration::ZERO, now);
        if let Some(rate) = self.pacing_rate() {
            let backlog = Duration::from_secs_f64(self.unacknowledged as f64 / rate);
            self.pacer.pause(backlog.saturating_sub(self.estimator.min_rtt()).min(MAX_WAIT), now);
        }
        self.estimator.restart_sample(now);
    }
}
