//! The guest, the path, the parameters and the faults of one run.

use std::time::Duration;

use decant_api::{Parameters, Postcopy};
use decant_core::Carrier;
use rand::{Rng, RngExt};

use crate::event::ms;
use crate::faults::{self, Fault, pick};

#[derive(Clone, Debug)]
pub struct Scenario {
    pub carrier: Carrier,
    pub parameters: Parameters,
    pub pages: u32,
    /// The guest's last so many pages are zero, until it writes them.
    pub zero_pages: u32,
    pub batch_pages: u32,
    pub rounds: u8,
    /// The longest time between two accesses by the guest. It is idle once it has moved if not `is_busy`.
    pub access_gap: Duration,
    pub is_busy: bool,
    /// Whether loading the device state reads a page.
    pub load_faults: bool,
    pub latency: Duration,
    pub frame_time: Duration,
    pub ping_interval: Duration,
    /// The longest that a healthy VMM takes for a call.
    pub vmm_time: Duration,
    /// Whether these need more than one small packet.
    pub is_state_large: bool,
    pub is_bitmap_large: bool,
    pub formats_match: bool,
    /// As under libvirt: a VMM that has yet to run its guest dies with the agent, and can prove that it
    /// never ran. And the source's RAM dies with its VMM.
    pub is_domain: bool,
    /// Whether the kernel has `TCP_RTO_MAX_MS`.
    pub is_rto_capped: bool,
    /// If not, the move is a proxy's, or the controller is of 39a7c91 and only resolves held copies.
    pub is_timed_by_controller: bool,
    pub faults: Vec<Fault>,
    /// The streams that an earlier move between the two hosts has left.
    pub kept_streams: Vec<KeptStream>,
    /// What a failed attempt has left of each page on the destination.
    pub remnant: Option<Vec<u32>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeptStream {
    Sound,
    /// No packet passes on it any more, and neither host knows.
    Dead,
    /// A frame of the earlier move follows this one's greeting, as if one of its threads still wrote there.
    Haunted,
}

impl Scenario {
    pub fn draw(rng: &mut impl Rng) -> Self {
        Self::draw_with(rng, true)
    }

    /// Whether the hosts have agreed on clean lists in later sessions, which 0.3.0 lacks.
    pub fn has_late_clean_lists(&self) -> bool {
        !self.pages.is_multiple_of(3)
    }

    /// Unless it `has_controller`, none keeps the time, and no fault is aimed at one or at the way to it.
    pub fn draw_with(rng: &mut impl Rng, has_controller: bool) -> Self {
        let postcopy_timeouts =
            [Some(0), Some(2_000), Some(5_000), Some(12_000), Some(30_000), Some(30_000), None];
        let mut this = Self {
            carrier: Carrier::Engine,
            parameters: Parameters {
                postcopy: pick(rng, &[Postcopy::Auto, Postcopy::Auto, Postcopy::Never]),
                max_downtime_ms: pick(rng, &[50, 50, 2000]),
                postcopy_timeout_ms: pick(rng, &postcopy_timeouts),
                streams: if rng.random_bool(0.03) { 64 } else { pick(rng, &[1, 1, 2, 3, 6, 16]) },
                ..Parameters::default()
            },
            pages: rng.random_range(4..=48),
            zero_pages: 0,
            batch_pages: rng.random_range(2..=6),
            rounds: rng.random_range(1..=3),
            access_gap: ms(pick(rng, &[4, 20, 100])),
            is_busy: rng.random_bool(0.75),
            load_faults: rng.random(),
            latency: Duration::from_micros(pick(rng, &[50, 500, 5_000, 25_000])),
            frame_time: ms(pick(rng, &[1, 8, 30])),
            ping_interval: ms(pick(rng, &[20, 100])),
            vmm_time: ms(pick(rng, &[1, 10, 150])),
            is_state_large: rng.random(),
            is_bitmap_large: rng.random(),
            formats_match: rng.random_bool(0.99),
            is_domain: rng.random_bool(0.3),
            is_rto_capped: rng.random_bool(0.8),
            is_timed_by_controller: has_controller && rng.random_bool(0.6),
            faults: Vec::new(),
            kept_streams: Vec::new(),
            remnant: None,
        };
        this.faults =
            faults::draw(rng, this.parameters.postcopy_timeout_ms.map(ms), has_controller);
        this.zero_pages = this.pages * pick(rng, &[0, 1, 2, 3]) / 4;
        this
    }

    /// The same faults, for a domain that QEMU's own stream carries.
    pub fn streamed(self) -> Self {
        let parameters = self.parameters.for_stream();
        Self { carrier: Carrier::Qemu, parameters, is_domain: true, ..self }
    }

    /// The same, for a move that follows another between its hosts.
    pub fn with_kept_streams(self, rng: &mut impl Rng) -> Self {
        use KeptStream::{Dead, Haunted, Sound};
        let count = rng.random_range(1..=self.parameters.streams.max(1));
        let kinds = pick(rng, &[&[Sound][..], &[Sound, Sound, Dead, Haunted], &[Dead]]);
        Self { kept_streams: (0..count).map(|_| pick(rng, kinds)).collect(), ..self }
    }

    /// The same, for a retry. The guest has since changed some of the pages that the failed attempt brought.
    pub fn with_remnant(self, rng: &mut impl Rng) -> Self {
        let stale = pick(rng, &[0.0, 0.2, 1.0]);
        let left = |page| if rng.random_bool(stale) { u32::MAX } else { page };
        Self { remnant: Some(self.first_ram().into_iter().map(left).collect()), ..self }
    }

    /// The guest's RAM when the move begins.
    pub fn first_ram(&self) -> Vec<u32> {
        (0..self.pages).map(|page| u32::from(page < self.pages - self.zero_pages)).collect()
    }
}
