//! What is known of the way to one destination, and how much may be on it.

use std::time::{Duration, Instant};

use super::meter::Meter;

/// The least window: a few frames, so that one can be read while others are sent and placed.
const LEAST_WINDOW_BYTES: usize = 1 << 20;

/// How much more than the path holds is kept in flight, to ride out a thread that is late.
const SLACK: Duration = Duration::from_millis(3);

#[derive(Debug)]
pub struct Path {
    in_flight: usize,
    /// Whether the last frame filled the window. If so, an empty path is not for want of frames.
    was_full: bool,
    rate: Meter,
    /// The quickest that a frame was acknowledged.
    latency: Option<Duration>,
    /// The quickest ping, of those that none of this host's own traffic can have delayed.
    idle_trip: Option<Duration>,
    /// The last few pings, the latest first.
    trips: [Duration; 3],
}

impl Path {
    pub fn new(now: Instant) -> Self {
        Self {
            in_flight: 0,
            was_full: false,
            rate: Meter::new(now),
            latency: None,
            idle_trip: None,
            trips: Default::default(),
        }
    }

    pub fn is_idle(&self) -> bool {
        self.in_flight == 0
    }

    /// The window is twice what the path was seen to hold, so it grows until the rate stops growing.
    pub fn is_full(&self) -> bool {
        let time = 2 * self.latency.unwrap_or_default() + SLACK;
        let window = self.rate.best().unwrap_or(0.0) * time.as_secs_f64();
        self.in_flight >= LEAST_WINDOW_BYTES.max(window as usize)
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

    /// The queue that the latest ping met.
    pub fn latest_queue(&self) -> Duration {
        self.trips[0].saturating_sub(self.idle_trip())
    }

    pub fn pinged(&mut self, round_trip: Duration, unloaded: bool) {
        self.trips.rotate_right(1);
        self.trips[0] = round_trip;
        if unloaded || self.idle_trip.is_some() {
            self.idle_trip = Some(self.idle_trip.map_or(round_trip, |least| least.min(round_trip)));
        }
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
        self.rate.count(bytes, self.interval(), now);
    }
}
