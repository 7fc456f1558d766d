//! What a guest does at each step. It follows from the seed, so the checker can work out every
//! read.

use serde::{Deserialize, Serialize};

use crate::draw::hash;

/// Each page belongs to one thread, so its reads and writes have one order.
pub const THREADS: usize = 2;
/// One step in this many is a write. The others read the thread's pages in turn.
const WRITE_EVERY: u64 = 4;

/// All that one boot of a VM will do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Script {
    /// Drawn at boot, so it also tells one incarnation of a VM from the next.
    pub seed: u64,
    pub pages: u64,
    /// Whether the guest begins by writing every page.
    pub fills: bool,
}

/// How far one thread has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    pub steps: u64,
    /// A hash of all that the thread has read since boot, on any host.
    pub digest: u64,
}

impl Script {
    /// The page that a thread reads at a step, and the value that it then writes there.
    pub fn step(&self, thread: usize, number: u64) -> (u64, Option<u64>) {
        let page = |index: u64| index * THREADS as u64 + thread as u64;
        let draw = |what| hash([self.seed, thread as u64, number, what]);
        let Some(number) = number.checked_sub(self.filling()) else {
            return (page(number), Some(draw(0)));
        };
        if number % WRITE_EVERY < WRITE_EVERY - 1 {
            return (page((number - number / WRITE_EVERY) % self.share()), None);
        }
        // Half the writes go to one hot stretch, and a tenth are of zeros.
        let reach = if draw(1) % 2 == 0 { self.share() } else { self.share() / 16 };
        (page(draw(2) % reach), Some(if draw(3) % 10 == 0 { 0 } else { draw(0) }))
    }

    /// How many steps a thread needs, starting at `step`, to read all its pages.
    pub fn sweep_from(&self, step: u64) -> u64 {
        self.filling().saturating_sub(step) + self.share().div_ceil(WRITE_EVERY - 1) * WRITE_EVERY
    }

    /// What a thread's progress is after each step, if no page is ever wrong.
    pub fn replay(self, thread: usize) -> impl Iterator<Item = Progress> {
        let mut memory = vec![0; self.pages as usize];
        std::iter::successors(Some(Progress::default()), move |progress| {
            let (page, new) = self.step(thread, progress.steps);
            let value = memory[page as usize];
            memory[page as usize] = new.unwrap_or(value);
            Some(progress.after(Some(value)))
        })
    }

    fn share(&self) -> u64 {
        self.pages / THREADS as u64
    }

    fn filling(&self) -> u64 {
        if self.fills { self.share() } else { 0 }
    }
}

impl Progress {
    /// The progress after one more step, which read that value. `None` is a torn page.
    pub fn after(self, read: Option<u64>) -> Self {
        let digest = hash([self.digest, read.is_some().into(), read.unwrap_or(0)]);
        Self { steps: self.steps + 1, digest }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_sweep_from_any_step_reads_every_page() {
        for (fills, from) in [false, true].into_iter().flat_map(|it| (0..300).map(move |n| (it, n)))
        {
            let script = Script { seed: 1, pages: 256, fills };
            let steps = |thread| {
                (from..from + script.sweep_from(from)).map(move |it| script.step(thread, it))
            };
            let reads = (0..THREADS).flat_map(steps).filter(|(_, new)| new.is_none());
            assert_eq!(reads.map(|(page, _)| page).collect::<BTreeSet<_>>().len(), 256);
        }
    }
}
