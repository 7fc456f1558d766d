//! The congestion window of a session: how many bytes all its connections together may have in flight.
//!
//! TCP limits each connection, but each socket still takes two or three frames. On a slow link sixteen of
//! them hold seconds of it, so that batches time out, and their retransmissions slow it further. The window
//! grows by what is acknowledged, so it doubles in each round trip, and is soon more than the sockets take.
//! On a slow path it is only what was acknowledged in the last 50 ms and two RTTs. See journal/congestion-window.md.

use std::time::Duration;

use decant_protocol::PAGE_BYTES;
use decant_protocol::cast::{floor, narrow};

/// Shorter frames cost more in system calls than they save in page-fault latency, unless the link is slow.
pub const SHORT_FRAME_BYTES: usize = 32 << 10;

/// The window holds this many frames before they grow beyond short ones, and a quarter as many before that.
const FRAMES: usize = 16;

/// The window starts with this, and falls below it only on a congested path.
const FIRST_BYTES: f64 = (FRAMES / 4 * SHORT_FRAME_BYTES) as f64;

/// What an acknowledgement adds fades with this time constant, plus two RTTs.
const FADING: Duration = Duration::from_millis(50);

/// See the module.
#[derive(Clone, Copy)]
pub struct Window {
    earned_bytes: f64,
}

impl Default for Window {
    fn default() -> Self {
        Self { earned_bytes: FIRST_BYTES }
    }
}

impl Window {
    pub(super) fn bytes(self) -> usize {
        PAGE_BYTES + narrow::<usize, _>(floor(self.earned_bytes))
    }

    /// Two batches may always be in flight, so that the link does not idle while one is acknowledged.
    pub(super) fn has_room(self, batches: usize, bytes: usize) -> bool {
        batches < 2 || bytes < self.bytes()
    }

    /// The size for a frame, if the path's rate calls for `wanted` bytes. That rate may be an earlier
    /// move's, and such a frame could take many seconds now.
    pub fn frame_bytes(self, wanted: usize) -> usize {
        let least = (self.bytes() / (FRAMES / 4)).clamp(PAGE_BYTES, SHORT_FRAME_BYTES);
        wanted.min(self.bytes() / FRAMES).max(least)
    }

    pub(super) fn on_ack(&mut self, bytes: usize) {
        self.earned_bytes += bytes as f64;
    }

    /// Batches have waited for the network for so much more `time`. An idle session keeps its window.
    pub(super) fn on_waited(&mut self, time: Duration, rtt: Duration, is_congested: bool) {
        let least = if is_congested { 0.0 } else { FIRST_BYTES.min(self.earned_bytes) };
        self.earned_bytes =
            least.max(self.earned_bytes * (-time.div_duration_f64(FADING + 2 * rtt)).exp());
    }
}
