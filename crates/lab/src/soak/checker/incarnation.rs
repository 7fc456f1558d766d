//! One boot of a VM, and the checks that need no clock.

use std::collections::BTreeMap;

use crate::clock::Seconds;
use crate::soak::script::{Script, THREADS};
use crate::soak::trace::Trace;

/// The copies of a VM that ran, from one boot until its end.
pub struct Incarnation<'a> {
    pub script: Script,
    /// In the order of their first turns. There is at least one.
    pub copies: Vec<&'a Trace>,
}

impl<'a> Incarnation<'a> {
    pub(super) fn all(traces: &'a [Trace]) -> Vec<Self> {
        let mut ran: Vec<_> =
            traces.iter().filter_map(|copy| Some((copy.turns().next()?, copy))).collect();
        ran.sort_by_key(|(first_turn, _)| *first_turn);
        let incarnation = |ran: &[((Script, u64), &'a Trace)]| Self {
            script: ran[0].0.0,
            copies: ran.iter().map(|(_, copy)| *copy).collect(),
        };
        let mut incarnations: Vec<_> =
            ran.chunk_by(|a, b| a.0.0 == b.0.0).map(incarnation).collect();
        incarnations.sort_by(|a, b| a.copies[0].born.total_cmp(&b.copies[0].born));
        incarnations
    }

    pub fn vm(&self) -> &'a String {
        &self.copies[0].header.vm
    }

    pub fn last(&self) -> &'a Trace {
        self.copies[self.copies.len() - 1]
    }

    /// How many page reads its copies made.
    pub fn reads(&self) -> u64 {
        let last = |thread| self.copies.iter().rev().find_map(|it| it.work(thread).next_back());
        (0..THREADS).filter_map(last).map(|(_, progress)| progress.steps).sum()
    }

    /// The downtimes: from each copy's pause until the next copy ran.
    pub fn pauses(&self) -> impl Iterator<Item = Seconds> {
        let pause = |pair: &[&Trace]| Some(pair[1].moments().next()? - pair[0].events.last()?.0);
        self.copies.windows(2).filter_map(pause)
    }

    /// Promises 1 and 2: every read gives the last write, on whichever host that was.
    pub(super) fn wrong_page(&self) -> Option<String> {
        (0..THREADS).find_map(|thread| {
            let work = |copy: &&'a Trace| {
                let copy = *copy;
                copy.work(thread).map(move |(at, progress)| (progress, at, copy))
            };
            let mut notes: Vec<_> = self.copies.iter().flat_map(work).collect();
            notes.sort_by_key(|(progress, ..)| progress.steps);
            let (mut replay, mut right) = (self.script.replay(thread).peekable(), 0);
            notes.into_iter().find_map(|(progress, at, copy)| {
                while replay.next_if(|due| due.steps < progress.steps).is_some() {}
                let steps = std::mem::replace(&mut right, progress.steps)..progress.steps;
                (replay.peek() != Some(&progress)).then(|| {
                    let (page, _) = self.script.step(thread, steps.start);
                    format!(
                        "promises 1 or 2: by {at:.3} {copy} had read a wrong page, in steps \
                         {steps:?} of thread {thread}, of which the first reads page {page}"
                    )
                })
            })
        })
    }

    /// Promise 6: no two copies go on from one pause, and none comes back once a later one has run.
    pub(super) fn fork(&self) -> Option<String> {
        let mut taken = BTreeMap::new();
        self.copies.iter().find_map(|&copy| {
            copy.turns().find_map(|(_, turn)| {
                let other_copy = taken.range(turn..).next().map(|(_, other_copy)| *other_copy);
                taken.insert(turn, copy);
                other_copy.map(|other_copy: &Trace| {
                    format!("promise 6: {copy} forks from {other_copy} at turn {turn}")
                })
            })
        })
    }
}
