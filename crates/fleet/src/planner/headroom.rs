//! Keeps a rollout from taking the memory that new VMs will need.

use super::capacity::{CapacityTable, Fit};

/// Bounds the work, where the headroom is vast or the VMs are tiny.
const MAX_PIECES: i64 = 1024;

impl CapacityTable<'_> {
    /// Calls `admit` with the headroom taken from the hosts' free memory.
    pub(super) fn leaving_headroom(&mut self, admit: impl FnOnce(&mut Self)) {
        let pieces = self.hold_headroom();
        admit(self);
        pieces.into_iter().for_each(|(host, mib)| self.take_capacity(host, -mib));
    }

    /// Holds pieces of the size of the biggest VM, and ever smaller ones where hosts have no more of
    /// those. The generations take turns to give one, so that none has a longer night than the others.
    fn hold_headroom(&mut self) -> Vec<(usize, i64)> {
        let free_mib = self.classes.iter().map(|class| class.free_mib).sum();
        let headroom_mib = i64::try_from(self.snapshot.limits.headroom_mib).unwrap_or(i64::MAX);
        let mut left_mib = headroom_mib.min(free_mib);
        let sizes = self.snapshot.hosts.iter().map(|host| host.occupancy.biggest_mib);
        let smallest_mib = (left_mib / MAX_PIECES).max(1);
        let biggest_mib = sizes.max().unwrap_or(0).max(smallest_mib);
        let mut generations = Vec::new();
        for generation in (0..self.classes.len()).map(|class| self.generation(class)) {
            if !generations.contains(&generation) {
                generations.push(generation);
            }
        }
        let (mut pieces, mut piece_mib) = (Vec::new(), biggest_mib);
        while left_mib > 0 && piece_mib >= smallest_mib {
            let before = pieces.len();
            for &generation in &generations {
                let mib = piece_mib.min(left_mib);
                let tightest = (0..self.classes.len())
                    .filter(|&class| self.generation(class) == generation)
                    .filter_map(|class| self.classes[class].with_room(mib, Fit::Tightest).next())
                    .min_by_key(|&host| self.capacity(host).free_mib);
                if let Some(host) = tightest.filter(|_| mib > 0) {
                    self.take_capacity(host, mib);
                    pieces.push((host, mib));
                    left_mib -= mib;
                }
            }
            if pieces.len() == before {
                piece_mib /= 2;
            }
        }
        pieces
    }
}
