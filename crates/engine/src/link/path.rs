//! What is known of the way to one destination, and how much may be on it.

use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use super::meter::Meter;

/// The least window: enough small frames that some are read while others are sent and placed.
const LEAST_WINDOW_BYTES: usize = 1 << 20;

/// How much more than the path holds is kept in flight. It covers the hosts' own work on each frame,
/// which depends on their processors, so it is steered: up until a queue forms, and down again.
const SLACK: RangeInclusive<Duration> = Duration::from_millis(2)..=Duration::from_millis(12);
const FIRST_SLACK: Duration = Duration::from_millis(6);

/// The queue that keeps the link busy when a thread is late.
const WANTED_QUEUE: Duration = Duration::from_millis(2);

/// The same for a narrow window.
const NARROW_QUEUE: Duration = Duration::from_micros(400);

/// The rate, in bytes a second, from which frames are as long as they get.
const FAST: f64 = 3e9;

/// A queue this long is not a thread that woke late.
const SATURATED: Duration = Duration::from_micros(500);

/// Pings without a queue that show room on the network. A full one's queue can be empty for a moment.
const CLEAR_PINGS: u8 = 3;

/// What a ping found.
#[derive(Clone, Copy, Debug, Default)]
pub struct Ping {
    pub round_trip: Duration,
    /// How long bulk frames wait to get into the kernel. Pings and faults go past that queue.
    pub backlog: Duration,
    /// Whether a guest is arriving at the destination.
    pub has_arrivals: bool,
}

#[derive(Debug)]
pub struct Path {
    in_flight: usize,
    /// Whether the last frame filled the window. If so, an empty path is not for want of frames.
    was_full: bool,
    rate: Meter,
    slack: Duration,
    /// The quickest that a frame was acknowledged.
    latency: Option<Duration>,
    /// The quickest ping, of those that none of this host's own traffic can have delayed.
    idle_trip: Option<Duration>,
    /// The last few pings, the latest first.
    trips: [Duration; 8],
    backlog: Duration,
    /// Whether its window, and not pacing, keeps its queue short.
    pub narrow: bool,
    /// How many more pings must meet no queue before it is clear.
    doubt: u8,
}

impl Path {
    pub fn new(now: Instant) -> Self {
        Self {
            in_flight: 0,
            was_full: false,
            rate: Meter::new(now),
            slack: FIRST_SLACK,
            latency: None,
            idle_trip: None,
            trips: Default::default(),
            backlog: Duration::ZERO,
            narrow: false,
            doubt: 0,
        }
    }

    /// The bytes in flight beyond those that keep it busy.
    pub fn queued_bytes(&self) -> f64 {
        let held = self.rate() * self.latency.unwrap_or_default().as_secs_f64();
        (self.in_flight as f64 - held).max(0.0)
    }

    pub fn is_idle(&self) -> bool {
        self.in_flight == 0
    }

    /// Bytes a second, as far as is known.
    pub fn rate(&self) -> f64 {
        self.rate.best().unwrap_or(0.0)
    }

    /// It is about to get the whole link, which has been carrying `rate`.
    pub fn inherit(&mut self, rate: f64) {
        self.rate.suggest(rate);
    }

    /// The window is twice what the path was seen to hold, so it grows until the rate stops growing.
    pub fn is_full(&self) -> bool {
        let time = 2 * self.latency.unwrap_or_default() + self.slack;
        let window = self.rate() * time.as_secs_f64();
        // On a slow path even the least window is a long queue, so it shrinks with the slack.
        let share = if self.narrow { self.slack.div_duration_f64(*SLACK.end()) } else { 1.0 };
        self.in_flight as f64 >= window.max(LEAST_WINDOW_BYTES as f64 * share.max(0.125))
    }

    /// Whether the network plainly has room.
    pub fn is_clear(&self) -> bool {
        self.doubt == 0
    }

    /// Whether frames come faster than they can leave.
    pub fn is_saturated(&self) -> bool {
        self.backlog + self.trips[0].saturating_sub(self.idle_trip()) >= SATURATED
    }

    /// Whether the last two pings met a queue on the network.
    pub fn has_queue(&self) -> bool {
        self.recent_queue() >= SATURATED
    }

    fn recent_queue(&self) -> Duration {
        self.trips[0].min(self.trips[1]).saturating_sub(self.idle_trip())
    }

    /// How long a rate must be watched to be believed.
    pub fn interval(&self) -> Duration {
        (2 * self.latency.unwrap_or_default()).max(Duration::from_millis(5))
    }

    pub fn idle_trip(&self) -> Duration {
        self.idle_trip.unwrap_or_default()
    }

    /// The standing queue. A thread that wakes late delays one ping, and a queue delays them all.
    pub fn queue(&self) -> Duration {
        self.trips.into_iter().min().unwrap_or_default().saturating_sub(self.idle_trip())
    }

    /// It is `unloaded` if none of this host's traffic can have delayed the ping.
    pub fn pinged(&mut self, ping: Ping, unloaded: bool) {
        let Ping { round_trip, backlog, .. } = ping;
        self.trips.rotate_right(1);
        (self.trips[0], self.backlog) = (round_trip, backlog);
        if unloaded || self.idle_trip.is_some() {
            self.idle_trip = Some(self.idle_trip.map_or(round_trip, |least| least.min(round_trip)));
        }
        self.doubt = if self.is_saturated() { CLEAR_PINGS } else { self.doubt.saturating_sub(1) };
        self.steer_slack();
    }

    fn steer_slack(&mut self) {
        let (queue, wanted, least) = if self.narrow {
            // A slower path has shorter frames, which take the hosts less time.
            let least = SLACK.start().mul_f64((self.rate() / FAST).min(1.0));
            (self.recent_queue(), NARROW_QUEUE, least)
        } else {
            (self.recent_queue() + self.backlog, WANTED_QUEUE, *SLACK.start())
        };
        let slack = (self.slack + wanted / 4).saturating_sub(queue / 4);
        self.slack = slack.clamp(least, *SLACK.end());
    }

    /// Pacing has ended. It kept the queue empty, which was no sign that the network has room.
    pub fn unpace(&mut self) {
        (self.slack, self.doubt) = (self.slack.min(FIRST_SLACK), CLEAR_PINGS);
    }

    /// The queue has been acted on, and only new pings can show that it is still there.
    pub fn forget_queue(&mut self) {
        self.trips = Default::default();
    }

    pub fn sent(&mut self, bytes: usize) {
        if self.is_idle() && !self.was_full {
            self.rate.spoil();
        }
        self.in_flight += bytes;
        self.was_full = self.is_full();
    }

    /// Bytes are no longer in flight.
    pub fn release(&mut self, bytes: usize) {
        self.in_flight -= bytes;
    }

    pub fn delivered(&mut self, bytes: usize, latency: Duration, now: Instant) {
        self.latency = Some(self.latency.map_or(latency, |least| least.min(latency)));
        // At first a rough rate will do, to open the window.
        let interval = if self.rate.is_warm() { self.interval() } else { self.interval() / 5 };
        self.rate.count(bytes, interval, now);
    }
}
