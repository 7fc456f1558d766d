//! Checks a VMM's own dirty log against the pages themselves, before the commit.
//!
//! Once the last batch of precopy has been acknowledged, the destination's copies no longer change. It gives
//! the checksums of a random sample of them while the guest still runs. In the pause the source reads the same
//! pages. One that differs must be dirty by the log: the last scan would otherwise call it clean.

use std::time::{Duration, Instant};

use decant_core::timeout::TICK;
use decant_memory::Doubt;
use decant_protocol::message::ToDestination;
use decant_protocol::{CHUNK_PAGES, Page, PageSet, Span};
use parking_lot::{Condvar, Mutex};

use super::connections::Machine;
use super::dirty_log::DirtyLog;
use crate::Error;

/// They take about a millisecond of the pause. A log that misses one page in 200 passes once in 170 moves.
const SAMPLED_PAGES: usize = 1024;

/// The question or its answer may have been lost with a connection.
const REPEAT_INTERVAL: Duration = Duration::from_millis(500);

const TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Audit {
    sample: Mutex<Sample>,
    answered: Condvar,
}

#[derive(Default)]
struct Sample {
    /// In order. Empty if page tables track the guest, or nothing has been sent.
    pages: Vec<Page>,
    /// The destination's checksums.
    theirs: Option<Vec<u32>>,
}

impl Audit {
    /// Draws the sample from the pages that are not `unsent`, and asks the destination for it.
    pub fn ask(&self, log: &DirtyLog, unsent: &PageSet, machine: &Machine) {
        let armed = unsent.bounds().split(CHUNK_PAGES).filter(|&chunk| log.is_armed(chunk));
        let armed = Vec::from_iter(armed);
        let draw = || {
            let chunk = armed.get(rand::random_range(0..armed.len().max(1)))?;
            Some(rand::random_range(chunk.pages()))
        };
        let drawn = std::iter::from_fn(draw).take(16 * SAMPLED_PAGES);
        let sent = drawn.filter(|&page| unsent.count(Span::page(page)) == 0);
        let mut pages = Vec::from_iter(sent.take(SAMPLED_PAGES));
        pages.sort_unstable();
        pages.dedup();
        self.sample.lock().pages = pages;
        self.repeat_question(machine);
    }

    fn repeat_question(&self, machine: &Machine) {
        let (pages, control) = (self.sample.lock().pages.clone(), machine.lock().control());
        if let Some(control) = control.filter(|_| !pages.is_empty()) {
            control.tell(&ToDestination::Sample(pages));
        }
    }

    pub fn on_answer(&self, checksums: Vec<u32>) {
        let mut sample = self.sample.lock();
        if checksums.len() == sample.pages.len() {
            sample.theirs = Some(checksums);
            self.answered.notify_all();
        }
    }

    pub fn await_answer(
        &self,
        machine: &Machine,
        is_ended: impl Fn() -> bool,
    ) -> Result<(), Error> {
        let (began, mut asked) = (Instant::now(), Instant::now());
        let is_waiting = |sample: &mut Sample| !sample.pages.is_empty() && sample.theirs.is_none();
        while self.answered.wait_while_for(&mut self.sample.lock(), is_waiting, TICK).timed_out() {
            if is_ended() {
                return Err(Error::Ended);
            } else if began.elapsed() > TIMEOUT {
                return Err(Error::NoSample);
            } else if asked.elapsed() > REPEAT_INTERVAL {
                self.repeat_question(machine);
                asked = Instant::now();
            }
        }
        Ok(())
    }

    /// Call it once the guest is paused and saved.
    pub fn check(&self, log: &DirtyLog) -> Result<(), Error> {
        let Sample { pages, theirs } = std::mem::take(&mut *self.sample.lock());
        if pages.is_empty() {
            return Ok(());
        }
        let (theirs, ours) = (theirs.ok_or(Error::NoSample)?, log.checksums(&pages)?);
        let mut missed = 0;
        for (index, &page) in pages.iter().enumerate() {
            if ours[index] != theirs[index] {
                let dirty = log.dirty(Span::around(page, CHUNK_PAGES).within(log.all()))?;
                missed += usize::from(!dirty.iter().any(|span| span.pages().contains(&page)));
            }
        }
        match missed {
            0 => Ok(()),
            _ => Err(log.distrust(Doubt::Missed { missed, sampled: pages.len() })),
        }
    }
}
