//! Turns precopy's counters into the transfer rate and the dirty rate.

use std::time::Duration;

use decant_protocol::PAGE_BYTES;

use super::{PrecopyStats, Traffic};

/// The shortest window over which a rate is reliable.
const WINDOW: Duration = Duration::from_millis(20);

/// The CPU time to read a page, even if none of it is sent, as the equivalent in bytes on the wire.
const PAGE_OVERHEAD: f64 = 256.0;

/// The rates in the latest window.
#[derive(Clone, Copy, Debug, Default)]
pub struct Rates {
    /// Pages a second that were acknowledged.
    pub transfer: f64,
    /// Pages a second that were dirtied after they were sent.
    pub dirty: f64,
    /// The cost of the pages acknowledged in a second. See [`cost`].
    pub throughput: f64,
    /// Whether the window is reliable: long enough, steady, and with no yielding of the link.
    pub fair: bool,
}

pub struct Meter {
    pub rates: Rates,
    /// The cost of a page that goes for the first time, as last measured.
    pub first_cost: f64,
    /// The cost of a page that goes again, as last measured. Zero until one has.
    pub resend_cost: f64,
    /// The most pages a second in any fair window.
    pub peak_transfer: f64,
    /// The length of all fair windows.
    pub fair_time: Duration,
    /// The cost acknowledged in the first round's fair windows, and their total length in seconds.
    first_round: (f64, f64),
    /// Where the current window starts.
    base: PrecopyStats,
}

/// The cost of a page that takes `bytes` on the wire: those bytes, and the overhead of reading it.
pub fn cost(bytes: f64) -> f64 {
    bytes + PAGE_OVERHEAD
}

impl Meter {
    pub fn new(missing: u64) -> Self {
        Self {
            rates: Rates::default(),
            first_cost: cost(PAGE_BYTES as f64),
            resend_cost: 0.0,
            peak_transfer: 0.0,
            fair_time: Duration::ZERO,
            first_round: (0.0, 0.0),
            base: PrecopyStats { missing, ..PrecopyStats::default() },
        }
    }

    /// The mean throughput of the first round. Later rounds may be too short to fill the link.
    pub fn link(&self) -> f64 {
        let (cost, seconds) = self.first_round;
        if seconds > 0.0 { cost / seconds } else { self.rates.throughput }
    }

    /// The wire bytes of a whole page, as last measured.
    pub fn whole_page_bytes(&self) -> f64 {
        self.first_cost - PAGE_OVERHEAD
    }

    pub fn update(&mut self, now: &PrecopyStats) {
        self.base.yielded |= now.yielded;
        let base = self.base;
        let time = now.elapsed - base.elapsed;
        let believable = time >= WINDOW;
        // Accept a short first window: a small guest may finish within it, and a rough rate beats
        // none.
        if !(believable || base.elapsed.is_zero()) {
            return;
        }
        let (first, resent) = (now.first - base.first, now.resent - base.resent);
        self.first_cost = mean_cost(first).unwrap_or(self.first_cost);
        self.resend_cost = mean_cost(resent).unwrap_or(self.resend_cost);

        let seconds = time.as_secs_f64();
        let stale = (now.sent - base.sent + now.missing).saturating_sub(base.missing);
        let transfer = (now.delivered - base.delivered) as f64 / seconds;
        let throughput = transfer * mean_cost(first + resent).unwrap_or(self.first_cost);
        // A window in which the link fails or recovers says little about the guest.
        let is_near = |now: f64, before: f64| now < 2.0 * before && before < 2.0 * now;
        let is_steady =
            is_near(throughput, self.rates.throughput) || is_near(transfer, self.rates.transfer);
        let fair = believable && is_steady && !base.yielded;
        self.rates = Rates { transfer, dirty: stale as f64 / seconds, throughput, fair };
        if fair {
            self.fair_time += time;
            self.peak_transfer = self.peak_transfer.max(transfer);
            if resent.pages == 0 {
                self.first_round.0 += throughput * seconds;
                self.first_round.1 += seconds;
            }
        }
        if believable {
            self.base = PrecopyStats { yielded: false, ..*now };
        }
    }
}

fn mean_cost(traffic: Traffic) -> Option<f64> {
    (traffic.pages > 0).then(|| cost(traffic.bytes as f64 / traffic.pages as f64))
}
