//! The order in which a disk's copy is seeded. It does no I/O, and `model.rs` checks it against a guest
//! that writes and discards between any two steps.
//!
//! ```text
//! first pass     Record(a) ─ Map ─────────────────── Flush ─ Send
//! later passes   Record(b) ─ List(a) ─ Drop(a) ───── Flush ─ Send      while they are large, and shrink
//!
//! into a move    StartMirror ─ Look ─ Hold ─ Look ─ List(b) ─ Drop(b) ─ Flush ─ Send ─ Rest ─ Look ─ Release
//! or for later   Keep(b) ─ Drop(b)
//! ```
//!
//! No write is lost, for four reasons:
//!
//! 1. From before the first read, a bitmap or the mirror records each write. The next one starts before the
//!    last is listed.
//! 2. A block is read only after it was listed. A torn or stale read means a later write, which the next
//!    list has.
//! 3. The copy has one writer at a time. The mirror is held until the last pass has been flushed, or that
//!    pass could put older data over the mirror's.
//! 4. The source's image is flushed between a list and its reads. Its qcow2 tables can then be stale only for
//!    what the guest has written or discarded since.
//!
//! QEMU's exports [come and go](crate::storage::nbd_server) only before the mirror starts, or while it is held.

use std::collections::VecDeque;
use std::time::Duration;

use decant_sabotage::Sabotage;

/// After a pass of no more than this, the rest is left to the mirror.
pub(super) const SMALL_PASS_BYTES: u64 = 32 << 20;

/// Another pass follows only one that had at most this share of the one before, in percent. The mirror can
/// slow a guest that keeps up with the passes.
const SHRUNK_PERCENT: u64 = 70;

/// How long the mirror may take to start, or to be held. The guest waits for neither.
const MIRROR_TIMEOUT: Duration = Duration::from_secs(120);

/// One of the two bitmaps of each disk, which take turns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Slot {
    A,
    B,
}

/// What to do next, for all the disks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Step {
    /// Add a bitmap, which records from now on.
    Record(Slot),
    /// List what the copy lacks at the start.
    Map,
    /// List what the bitmap has recorded up to now.
    List(Slot),
    Drop(Slot),
    /// Have QEMU write its images' tables out, and forget what has been read of them.
    Flush,
    /// Send what is listed, and wait until the destination has flushed it.
    Send,
    /// Start a mirror that copies only later writes.
    StartMirror,
    /// Ask QEMU about the mirror.
    Look(Awaited),
    Hold,
    /// Stop QEMU's NBD server.
    Rest,
    Release,
    /// Leave the caller a bitmap that has all of this one's, and records on.
    Keep(Slot),
}

/// What a [`Step::Look`] is repeated for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Awaited {
    Recording,
    Held,
    StillHeld,
}

/// What a step has found.
#[derive(Clone, Copy, Debug)]
pub(super) enum Answer {
    Done,
    /// The bytes that the extents cover.
    Listed(u64),
    /// With the time since the last look.
    Mirror(MirrorSigns, Duration),
}

/// What QEMU says of all the mirror's jobs, none of which has ended.
#[derive(Clone, Copy, Debug)]
pub(crate) struct MirrorSigns {
    /// Whether each is ready or has copied something. Some QEMUs record no write before that.
    pub is_recording: bool,
    /// Whether each is paused, with no request in flight.
    pub is_held: bool,
    pub copied_bytes: u64,
}

/// Why the mirror cannot take over.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Failure {
    #[error("nothing was copied for {MIRROR_TIMEOUT:?}; check the link and both hosts' storage")]
    Stalled,
    #[error("someone resumed a copy's block job while it was held")]
    Resumed,
}

/// A rule that is broken on purpose, for the model and the lab to catch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Bug {
    BitmapLate,
    BitmapGap,
    ReadBeforeFreeze,
    MirrorNotHeld,
    TablesUnflushed,
    LastPassSkipped,
}

impl Bug {
    pub fn armed() -> Option<Self> {
        let all = [
            (Sabotage::SeedBitmapLate, Self::BitmapLate),
            (Sabotage::SeedBitmapGap, Self::BitmapGap),
            (Sabotage::SeedReadBeforeFreeze, Self::ReadBeforeFreeze),
            (Sabotage::MirrorNotHeld, Self::MirrorNotHeld),
            (Sabotage::SeedTablesUnflushed, Self::TablesUnflushed),
            (Sabotage::SeedLastPassSkipped, Self::LastPassSkipped),
        ];
        all.into_iter().find(|(sabotage, _)| sabotage.is_on()).map(|(_, bug)| bug)
    }
}

/// One seeding of a domain's disks. Carry out each [step](Self::step), and give its [answer](Self::answer).
/// A step that fails ends the seeding.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Machine {
    ends_in_mirror: bool,
    bug: Option<Bug>,
    steps: VecDeque<Step>,
    /// The bitmap that records once those steps are done. `None` if they are the last.
    recording: Option<Slot>,
    /// What the latest pass has listed, and the one before it.
    listed: [Option<u64>; 2],
    /// What the mirror had copied when it was held.
    copied_bytes: u64,
    waited: Duration,
}

impl Machine {
    pub fn new(ends_in_mirror: bool, bug: Option<Bug>) -> Self {
        let steps = match bug {
            Some(Bug::BitmapLate) => [Step::Map, Step::Flush, Step::Send, Step::Record(Slot::A)],
            _ => [Step::Record(Slot::A), Step::Map, Step::Flush, Step::Send],
        };
        let mut this = Self {
            ends_in_mirror,
            bug,
            steps: VecDeque::new(),
            recording: Some(Slot::A),
            listed: [None; 2],
            copied_bytes: 0,
            waited: Duration::ZERO,
        };
        this.plan(steps.into());
        this
    }

    /// `None` once the seeding is complete.
    pub fn step(&self) -> Option<Step> {
        self.steps.front().copied()
    }

    pub fn answer(&mut self, answer: Answer) -> Result<(), Failure> {
        match (self.step(), answer) {
            (Some(Step::Look(awaited)), Answer::Mirror(signs, gap)) => {
                if !self.has_come(awaited, signs)? {
                    self.waited += gap;
                    return (self.waited < MIRROR_TIMEOUT).then_some(()).ok_or(Failure::Stalled);
                }
                self.waited = Duration::ZERO;
            }
            (Some(Step::Look(_)), _) => unreachable!("a look gives the mirror's signs"),
            (_, Answer::Listed(bytes)) => {
                self.listed = [Some(bytes), self.listed[0]];
                if bytes == 0 {
                    self.steps.retain(|step| !matches!(step, Step::Flush | Step::Send));
                }
            }
            _ => {}
        }
        self.steps.pop_front();
        if self.steps.is_empty()
            && let Some(slot) = self.recording.take()
        {
            self.plan_after_pass(slot);
        }
        Ok(())
    }

    fn has_come(&mut self, awaited: Awaited, signs: MirrorSigns) -> Result<bool, Failure> {
        match awaited {
            Awaited::Recording => Ok(signs.is_recording),
            Awaited::Held => {
                self.copied_bytes = signs.copied_bytes;
                Ok(signs.is_held)
            }
            Awaited::StillHeld if signs.is_held && signs.copied_bytes == self.copied_bytes => {
                Ok(true)
            }
            Awaited::StillHeld => Err(Failure::Resumed),
        }
    }

    fn plan_after_pass(&mut self, last: Slot) {
        let [latest, before] = self.listed;
        let latest = latest.unwrap_or(0);
        let has_shrunk = before.is_none_or(|before| latest / SHRUNK_PERCENT <= before / 100);
        if latest > SMALL_PASS_BYTES && has_shrunk {
            let next = if last == Slot::A { Slot::B } else { Slot::A };
            self.recording = Some(next);
            self.plan(self.pass(&[Step::Record(next)], last));
        } else if self.ends_in_mirror {
            let [recording, held, still_held] =
                [Awaited::Recording, Awaited::Held, Awaited::StillHeld].map(Step::Look);
            let pass = self.pass(&[Step::StartMirror, recording, Step::Hold, held], last);
            self.plan([pass, vec![Step::Rest, still_held, Step::Release]].concat());
        } else {
            self.plan(vec![Step::Keep(last), Step::Drop(last)]);
        }
    }

    /// The steps of a pass over what `slot` has recorded, once the steps of its `successor` have taken over.
    fn pass(&self, successor: &[Step], slot: Slot) -> Vec<Step> {
        let (list, send) = ([Step::List(slot), Step::Drop(slot)], [Step::Flush, Step::Send]);
        let parts: [&[Step]; 3] = match self.bug {
            Some(Bug::BitmapGap) => [&list, successor, &send],
            Some(Bug::ReadBeforeFreeze) => [&list, &send, successor],
            Some(Bug::LastPassSkipped) if self.recording.is_none() => [successor, &list, &[]],
            _ => [successor, &list, &send],
        };
        parts.concat()
    }

    fn plan(&mut self, mut steps: Vec<Step>) {
        steps.retain(|step| match step {
            Step::Flush => self.bug != Some(Bug::TablesUnflushed),
            Step::Hold | Step::Release | Step::Look(Awaited::Held | Awaited::StillHeld) => {
                self.bug != Some(Bug::MirrorNotHeld)
            }
            _ => true,
        });
        self.steps = steps.into();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HELD: MirrorSigns = MirrorSigns { is_recording: true, is_held: true, copied_bytes: 0 };

    /// Runs it up to the first look, with passes that list so many MiB. Gives how many it has made.
    fn run_to_mirror(machine: &mut Machine, mib: &[u64]) -> usize {
        let mut passes = 0;
        loop {
            match machine.step().unwrap() {
                Step::Look(_) => return passes,
                Step::Map | Step::List(_) => {
                    machine.answer(Answer::Listed(mib[passes] << 20)).unwrap();
                    passes += 1;
                }
                _ => machine.answer(Answer::Done).unwrap(),
            }
        }
    }

    #[test]
    fn passes_go_on_only_while_they_are_large_and_shrink() {
        let passes = |mib: &[u64]| run_to_mirror(&mut Machine::new(true, None), mib);
        assert_eq!(passes(&[16]), 1);
        assert_eq!(passes(&[16_000, 500, 20]), 3);
        assert_eq!(passes(&[16_000, 2000, 1900]), 3);
        assert_eq!(passes(&[100, 4000]), 2);
    }

    #[test]
    fn a_mirror_that_never_starts_or_is_resumed_fails_the_seeding() {
        let mut machine = Machine::new(true, None);
        run_to_mirror(&mut machine, &[1]);
        let unstarted = MirrorSigns { is_recording: false, ..HELD };
        let stalled = machine.clone().answer(Answer::Mirror(unstarted, MIRROR_TIMEOUT));
        assert_eq!(stalled, Err(Failure::Stalled));
        while machine.step() != Some(Step::Look(Awaited::StillHeld)) {
            machine.answer(Answer::Mirror(HELD, Duration::ZERO)).unwrap();
        }
        let resumed = Answer::Mirror(MirrorSigns { copied_bytes: 1, ..HELD }, Duration::ZERO);
        assert_eq!(machine.answer(resumed), Err(Failure::Resumed));
    }
}
