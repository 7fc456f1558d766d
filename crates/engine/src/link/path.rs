//! The way to one destination.

use std::time::{Duration, Instant};

use super::estimator::Estimator;

/// The host's own link is saturated when this much of a path's data waits in the qdisc. TCP Small
/// Queues lets a millisecond or more wait there.
const QDISC_QUEUE: Duration = Duration::from_micros(400);
const MIN_QDISC_BYTES: f64 = 65_536.0;

/// How long the qdisc is watched before a path is judged, in time and in RTTs.
const JUDGING_TIME: Duration = Duration::from_millis(20);
const JUDGING_RTTS: u32 = 10;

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
    /// Whether the bottleneck is this host's own link, which is assumed until it is seen not to be.
    pub fills_link: bool,
    /// Since when the qdisc has been watched, and how many more readings found a queue than none.
    qdisc_votes: Option<(Instant, i32)>,
    /// Bytes in its sockets.
    pub unacknowledged: usize,
    pub last_used: Instant,
}

impl Path {
    pub fn new(now: Instant) -> Self {
        Self {
            estimator: Estimator::new(now),
            fills_link: true,
            qdisc_votes: None,
            unacknowledged: 0,
            last_used: now,
        }
    }

    pub fn on_sent_urgently(&mut self, bytes: usize) {
        self.estimator.on_sent_urgently(bytes);
    }

    pub fn on_ack(&mut self, bytes: usize, now: Instant) {
        if let Some(sample) = self.estimator.on_ack(bytes, now).filter(|it| !it.is_app_limited) {
            self.estimator.record(sample.rate);
        }
    }

    /// Takes a reading of the qdisc while the sockets are full. Gives whether it has mostly had a
    /// queue, once it has been watched for long enough.
    pub fn on_qdisc(&mut self, bytes: usize, now: Instant) -> Option<bool> {
        let least = MIN_QDISC_BYTES.max(self.estimator.rate() * QDISC_QUEUE.as_secs_f64());
        let (since, votes) = self.qdisc_votes.get_or_insert((now, 0));
        *votes += if bytes as f64 >= least { 1 } else { -1 };
        let is_due = now - *since >= JUDGING_TIME.max(JUDGING_RTTS * self.estimator.min_rtt());
        self.qdisc_votes.take_if(|_| is_due).map(|(_, votes)| votes >= 0)
    }
}
