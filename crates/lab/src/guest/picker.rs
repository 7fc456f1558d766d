//! Which page a thread touches next.

use std::ops::Range;

use rand::RngExt;
use rand_distr::Zipf;
use serde::{Deserialize, Serialize};

use crate::clock::Seconds;
use crate::draw::{self, Generator};
use crate::workload::{Group, Guest, Pattern};

/// How far a thread has come. It travels in the device state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Cursor {
    pub random: Generator,
    /// What the last page that it touched had for a checksum.
    pub found: u64,
    seed: u64,
    picks: u64,
    /// The next position of a sequential thread.
    position: u64,
    /// The next entry of the region in the present run, in address order, and how many are left.
    run: (u64, u64),
}

/// A group's way of picking.
pub struct Picker {
    group: Group,
    region: Range<u64>,
    window: u64,
    scatter_key: u64,
    zipf: Zipf<f64>,
}

impl Picker {
    pub fn new(guest: &Guest, group: &Group) -> Self {
        let region = group.region(guest.pages());
        let pages = region.end - region.start;
        let window = if group.window == 0 { pages } else { group.window.min(pages) };
        Self {
            group: group.clone(),
            scatter_key: draw::hash([guest.seed as u64, region.start, region.end]),
            zipf: Zipf::new(window as f64, group.skew).expect("the group was validated"),
            region,
            window,
        }
    }

    /// Where the group's `thread` starts.
    pub fn cursor(&self, seed: u64, thread: usize) -> Cursor {
        let position = thread as u64 * self.window / self.group.threads as u64;
        Cursor { random: draw::generator([seed]), found: 0, seed, picks: 0, position, run: (0, 0) }
    }

    /// The next page, `age` after the group started.
    pub fn next(&self, cursor: &mut Cursor, age: Seconds) -> u64 {
        let pages = self.region.end - self.region.start;
        let (entry, left) = match cursor.run {
            (_, 0) => {
                let entry = (self.window_start(age, pages) + self.pick(cursor)) % pages;
                (
                    if self.group.scatter { self.scatter(entry, pages) } else { entry },
                    self.group.run,
                )
            }
            run => run,
        };
        cursor.run = ((entry + 1) % pages, left - 1);
        self.region.start + entry
    }

    fn pick(&self, cursor: &mut Cursor) -> u64 {
        let position = match self.group.pattern {
            Pattern::Uniform => cursor.random.random_range(0..self.window),
            Pattern::Zipf => (cursor.random.sample(self.zipf) as u64).clamp(1, self.window) - 1,
            Pattern::Chase => draw::hash([cursor.seed, cursor.picks, cursor.found]) % self.window,
            Pattern::Sequential => {
                let stride = self.group.stride.rem_euclid(self.window as i64) as u64;
                let next = (cursor.position + stride) % self.window;
                std::mem::replace(&mut cursor.position, next)
            }
        };
        cursor.picks += 1;
        position
    }

    fn window_start(&self, age: Seconds, pages: u64) -> u64 {
        if self.group.move_every_s == 0.0 {
            return 0;
        }
        let moves = (age / self.group.move_every_s) as u64;
        let step = (self.group.move_by * self.window as f64) as u64;
        (u128::from(moves) * u128::from(step) % u128::from(pages)) as u64
    }

    /// A permutation that needs no table: a Feistel network, applied until the result is in range.
    fn scatter(&self, mut entry: u64, pages: u64) -> u64 {
        let half = pages.ilog2() / 2 + 1;
        let mask = (1 << half) - 1;
        loop {
            let (mut left, mut right) = (entry >> half, entry & mask);
            for round in 0..4 {
                (left, right) =
                    (right, left ^ draw::hash([self.scatter_key ^ round, right]) & mask);
            }
            entry = left << half | right;
            if entry < pages {
                return entry;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first picks of a group's last thread, in a guest of 256 pages.
    fn picks(keys: &str, age: Seconds, count: usize) -> Vec<u64> {
        let group: Group = toml::from_str(&format!("rate = 1\n{keys}")).unwrap();
        let picker = Picker::new(&Guest::idle(1), &group);
        let mut cursor = picker.cursor(7, group.threads - 1);
        (0..count).map(|_| picker.next(&mut cursor, age)).collect()
    }

    #[test]
    fn sequential_threads_start_apart_and_stride_round_the_window() {
        let keys = "pattern = 'sequential'\nthreads = 2\nwindow = 10\nregion = [0.5, 1]";
        assert_eq!(picks(&format!("{keys}\nstride = -3"), 0.0, 4), [133, 130, 137, 134]);
    }

    #[test]
    fn the_window_moves_and_runs_wrap_inside_the_region() {
        let keys = "pattern = 'sequential'\nregion = [0, 0.125]\nwindow = 4\nrun = 3";
        let keys = format!("{keys}\nmove_every_s = 2\nmove_by = 2.6");
        assert_eq!(picks(&keys, 1.9, 4), [0, 1, 2, 1]);
        assert_eq!(picks(&keys, 6.0, 6), [30, 31, 0, 31, 0, 1]);
    }

    #[test]
    fn scatter_lists_every_page_of_the_region_once() {
        let mut pages =
            picks("pattern = 'sequential'\nscatter = true\nregion = [0.1, 0.8]", 0., 179);
        assert!(!pages.is_sorted());
        pages.sort();
        assert_eq!(pages, (25..204).collect::<Vec<_>>());
    }

    #[test]
    fn zipf_follows_its_weights() {
        let pages = picks("pattern = 'zipf'\nwindow = 3\nskew = 2", 0.0, 49_000);
        for (page, expected) in [(0, 36_000), (1, 9000), (2, 4000)] {
            let count = pages.iter().filter(|&&picked| picked == page).count();
            assert!(count.abs_diff(expected) < 400, "page {page}: {count}");
        }
    }
}
