//! The destination's side of link sharing: it measures the total receive rate, and advises each
//! source. It reads no clock.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use decant_protocol::cast::floor;
use decant_protocol::message::{Advice, Demand, FairShare};

use super::BRIEF;

/// A source's demand counts for this long after its last ping.
const LEASE: Duration = Duration::from_millis(500);
const HANDOVER_LEASE: Duration = Duration::from_millis(100);

/// The time constant of the receive rate's moving average. It is long enough to hide a shaper's
/// burst.
const SMOOTHING: Duration = Duration::from_millis(250);

/// The link counts as full from this share of the peak rate. Sources that all send at their minimum
/// rates stay under it.
const FULL: f64 = 0.9;

/// The peak rate is forgotten after this long with no ping.
const MEMORY: Duration = Duration::from_secs(60);

/// It is also forgotten when a source is starved though the link has not been full for this long: the link
/// has slowed, or the peak was a burst's.
const MAX_SHORTFALL: Duration = Duration::from_millis(250);

#[derive(Debug)]
pub struct Inflow {
    /// Each source's latest demand and its expiry, by host name.
    sources: BTreeMap<String, (Demand, Instant)>,
    /// When each guest that is in postcopy here began to wait.
    arrivals: Vec<Instant>,
    /// Bytes a second from all sources, as a moving average; `peak_rate` is its highest value.
    rate: f64,
    peak_rate: f64,
    /// The time for which the link has not been full, less the time for which it has.
    shortfall: Duration,
    measured_at: Instant,
}

impl Inflow {
    pub fn new(now: Instant) -> Self {
        let (sources, arrivals) = Default::default();
        Self {
            sources,
            arrivals,
            rate: 0.0,
            peak_rate: 0.0,
            shortfall: Duration::ZERO,
            measured_at: now,
        }
    }

    pub fn begin_arrival(&mut self, now: Instant) {
        self.arrivals.push(now);
    }

    pub fn end_arrival(&mut self, began: Instant) {
        let index = self.arrivals.iter().position(|&it| it == began);
        self.arrivals.swap_remove(index.expect("it had begun"));
    }

    /// Whether a guest here is in a postcopy that has not turned out brief.
    pub fn has_arrivals(&self, now: Instant) -> bool {
        self.arrivals.iter().any(|&began| now >= began + BRIEF)
    }

    /// Counts the `bytes` that all sources together have delivered since the last call.
    pub fn on_received(&mut self, bytes: usize, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.measured_at, now);
        // An exponential moving average that spreads the bytes over `elapsed`, however long that
        // was.
        self.rate = (self.rate * SMOOTHING.as_secs_f64() + bytes as f64)
            / (SMOOTHING + elapsed).as_secs_f64();
        self.peak_rate = if elapsed < MEMORY { self.peak_rate.max(self.rate) } else { 0.0 };
        self.forget_stale_peak(elapsed);
    }

    /// Not while a guest waits for pages, since the peak keeps its source's rate from collapsing.
    fn forget_stale_peak(&mut self, elapsed: Duration) {
        let is_starved = self.arrivals.is_empty()
            && self.sources.values().any(|&(demand, _)| demand == Demand::ShortQueues);
        self.shortfall = match is_starved {
            true if self.is_full() => self.shortfall.saturating_sub(elapsed),
            true if elapsed < LEASE => self.shortfall + elapsed,
            _ => Duration::ZERO,
        };
        if self.shortfall >= MAX_SHORTFALL {
            (self.peak_rate, self.shortfall) = (self.rate, Duration::ZERO);
        }
    }

    fn is_full(&self) -> bool {
        self.rate >= FULL * self.peak_rate
    }

    pub fn on_ping(&mut self, source: &str, demand: Demand, now: Instant) -> Advice {
        self.sources.retain(|name, (_, until)| name != source && now < *until);
        let others = || self.sources.values().map(|&(demand, _)| demand);
        let advice = Advice {
            needs_short_queues: self.has_arrivals(now)
                || others().any(|it| it == Demand::ShortQueues),
            must_yield: others().any(|it| it == Demand::Handover),
            share: (!self.sources.is_empty()).then(|| FairShare {
                rate: floor(self.peak_rate) / (self.sources.len() as u64 + 1),
                is_full: self.is_full(),
            }),
        };
        if demand != Demand::Idle {
            let lease = if demand == Demand::Handover { HANDOVER_LEASE } else { LEASE };
            self.sources.insert(source.into(), (demand, now + lease));
        }
        advice
    }
}
