//! One socket's sending side: CUBIC with HyStart, TSO, TCP Small Queues, and recovery by SACK.

use std::collections::VecDeque;

pub const MSS: usize = 1448;
pub const MIN_RTO: f64 = 0.2;
const INITIAL_WINDOW: f64 = 10.0 * MSS as f64;

/// Linux's default limit on a send buffer.
const MAX_WINDOW: f64 = (4 << 20) as f64;
const MAX_QDISC_BYTES: f64 = (1 << 20) as f64;

const HYSTART_SAMPLES: u32 = 8;

/// From RFC 9438.
const BETA: f64 = 0.7;
const C: f64 = 0.4 * MSS as f64;
const RENO_GROWTH: f64 = 3.0 * (1.0 - BETA) / (1.0 + BETA) * MSS as f64;

/// Part of one frame.
#[derive(Clone, Copy, Debug)]
pub struct Segment {
    frame: usize,
    pub bytes: usize,
    sent_at: f64,
}

#[derive(Debug)]
pub struct Tcp {
    largest_segment: f64,
    /// The size of each frame that has not been delivered, and how much of it is missing.
    frames: VecDeque<(usize, usize)>,
    delivered_frames: usize,
    /// Retransmissions come first.
    to_send: VecDeque<Segment>,
    pub unsent: usize,
    pub in_flight: usize,
    pub in_qdisc: usize,
    window: f64,
    threshold: f64,
    /// The window before the last loss, when that was, and how long CUBIC takes to regain it.
    plateau: (f64, f64, f64),
    last_window_limited: f64,
    last_sent: f64,
    smoothed_rtt: f64,
    min_rtt: f64,
    /// How many RTTs in a row have been long enough to end slow start.
    slow_rtts: u32,
}

impl Tcp {
    pub fn new(rtt: f64, largest_segment: f64) -> Self {
        Self {
            largest_segment,
            frames: VecDeque::new(),
            delivered_frames: 0,
            to_send: VecDeque::new(),
            unsent: 0,
            in_flight: 0,
            in_qdisc: 0,
            window: INITIAL_WINDOW,
            threshold: MAX_WINDOW,
            plateau: (0.0, 0.0, 0.0),
            last_window_limited: 0.0,
            last_sent: 0.0,
            smoothed_rtt: rtt,
            min_rtt: f64::INFINITY,
            slow_rtts: 0,
        }
    }

    pub fn write(&mut self, bytes: usize) {
        let frame = self.delivered_frames + self.frames.len();
        self.frames.push_back((bytes, bytes));
        self.to_send.push_back(Segment { frame, bytes, sent_at: 0.0 });
        self.unsent += bytes;
    }

    /// The next segment for the qdisc, if one may go.
    pub fn transmit(&mut self, now: f64) -> Option<Segment> {
        let next = self.to_send.front_mut()?;
        if self.in_flight == 0 && now - self.last_sent > MIN_RTO + self.smoothed_rtt {
            self.threshold = self.threshold.max(0.75 * self.window);
            self.window = self.window.min(INITIAL_WINDOW);
        }
        if self.in_flight as f64 >= self.window {
            self.last_window_limited = now;
            return None;
        }
        // Linux sizes both segments and a socket's share of the qdisc to about a millisecond.
        let gain = if self.window < self.threshold / 2.0 { 2.0 } else { 1.2 };
        let millisecond = 1e-3 * gain * self.window / self.smoothed_rtt;
        let size = millisecond.min(self.window / 2.0).clamp(2.0 * MSS as f64, self.largest_segment);
        if self.in_qdisc as f64 >= millisecond.min(MAX_QDISC_BYTES).max(2.0 * size) {
            return None;
        }
        let segment = Segment { bytes: next.bytes.min(size as usize), sent_at: now, ..*next };
        next.bytes -= segment.bytes;
        self.to_send.pop_front_if(|it| it.bytes == 0);
        self.unsent -= segment.bytes;
        self.in_flight += segment.bytes;
        self.in_qdisc += segment.bytes;
        self.last_sent = now;
        Some(segment)
    }

    /// The sender learns that all of a segment arrived but for `lost` bytes.
    pub fn on_feedback(&mut self, segment: Segment, lost: usize, now: f64) {
        self.in_flight -= segment.bytes;
        self.frames[segment.frame - self.delivered_frames].1 -= segment.bytes - lost;
        let is_recovering = segment.sent_at < self.plateau.1;
        if lost > 0 {
            self.to_send.push_front(Segment { bytes: lost, ..segment });
            self.unsent += lost;
            if !is_recovering {
                self.plateau = (self.window, now, (self.window * (1.0 - BETA) / C).cbrt());
                self.window = (BETA * self.window).max(2.0 * MSS as f64);
                self.threshold = self.window;
            }
            return;
        }
        let rtt = now - segment.sent_at;
        self.smoothed_rtt += (rtt - self.smoothed_rtt) / 8.0;
        self.min_rtt = self.min_rtt.min(rtt);
        let is_slow = rtt > self.min_rtt + (self.min_rtt / 8.0).clamp(0.004, 0.016);
        self.slow_rtts = if is_slow { self.slow_rtts + 1 } else { 0 };
        if !is_recovering && self.last_window_limited >= segment.sent_at {
            self.grow(segment.bytes as f64, now);
        }
    }

    /// Gives the size of the next frame, if all of it has arrived.
    pub fn take_delivered(&mut self) -> Option<usize> {
        let (bytes, _) = self.frames.pop_front_if(|(_, missing)| *missing == 0)?;
        self.delivered_frames += 1;
        Some(bytes)
    }

    fn grow(&mut self, acknowledged: f64, now: f64) {
        if self.window < self.threshold {
            self.window += acknowledged;
            if self.slow_rtts >= HYSTART_SAMPLES {
                (self.threshold, self.plateau) = (self.window, (self.window, now, 0.0));
            }
        } else {
            let (plateau, since, time) = self.plateau;
            let cubic = plateau + C * (now - since - time).powi(3);
            let growth = (cubic - self.window).min(self.window / 2.0).max(RENO_GROWTH);
            self.window += growth * acknowledged / self.window;
        }
        self.window = self.window.min(MAX_WINDOW);
    }
}
