//! Keeps the moves between racks within what their uplinks carry.
//!
//! A source fills its link however many moves it has. So a rack sends one link's worth for each of
//! its hosts that has a move to another rack, and receives each source's link in proportion to the
//! moves that it gets from that source.

use rustc_hash::FxHashMap;

/// Sums of shares are not exact.
const TOLERANCE: f64 = 1e-6;

/// The load on each rack's uplink, in hosts' links. Racks go by their numbers.
#[derive(Debug)]
pub(super) struct Uplinks {
    limit: usize,
    sending: Vec<usize>,
    receiving: Vec<f64>,
    /// Where each source's moves that leave its rack go.
    targets: FxHashMap<usize, Vec<Option<usize>>>,
}

/// A move: its source, and the racks of its two hosts.
#[derive(Clone, Copy, Debug)]
pub(super) struct Crossing {
    pub source: usize,
    pub from: Option<usize>,
    pub to: Option<usize>,
}

impl Uplinks {
    pub fn new(racks: usize, limit: usize) -> Self {
        Self {
            limit,
            sending: vec![0; racks],
            receiving: vec![0.0; racks],
            targets: FxHashMap::default(),
        }
    }

    pub fn have_room_for(&self, Crossing { source, from, to }: Crossing) -> bool {
        let targets = self.targets.get(&source).map_or(&[][..], Vec::as_slice);
        let share = 1.0 / (targets.len() + 1) as f64;
        let can_send = !targets.is_empty() || from.is_none_or(|it| self.sending[it] < self.limit);
        let can_receive = targets.contains(&to)
            || to.is_none_or(|it| self.receiving[it] + share <= self.limit as f64 + TOLERANCE);
        from == to || can_send && can_receive
    }

    pub fn add(&mut self, Crossing { source, from, to }: Crossing) {
        if from == to {
            return;
        }
        let targets = self.targets.entry(source).or_default();
        if let Some(rack) = from.filter(|_| targets.is_empty()) {
            self.sending[rack] += 1;
        }
        let mut share_out = |targets: &[Option<usize>], links: f64| {
            for &rack in targets.iter().flatten() {
                self.receiving[rack] += links / targets.len() as f64;
            }
        };
        share_out(targets, -1.0);
        targets.push(to);
        share_out(targets, 1.0);
    }
}
