//! What to make of QEMU's mirror jobs: when the guest may be paused, whether the copies have ended
//! whole, and how to clear up. It does no I/O, and `model.rs` checks it against every fault.
//!
//! A job that is told to complete copies what is dirty, flushes its target, and ends with no error.
//! That makes a whole copy only if the guest was paused by then. So a job counts only if it was seen
//! *ready* after the pause, and then ended with no error.

use std::time::Duration;

use decant_sabotage::Sabotage;
use decant_vmm::MirrorLimits;

/// Ready jobs that have at most this much left in all have caught up.
const CAUGHT_UP_BYTES: u64 = 1 << 20;

/// A busy guest's mirror catches up only now and then. It is in step for this long after that.
const IN_STEP_TIME: Duration = Duration::from_millis(250);

/// Over each such time the backlog must shrink by this share of what is copied, or the guest is
/// outpacing the mirror.
const WINDOW: Duration = Duration::from_secs(3);
const COPIED_PER_GAIN: u64 = 8;

/// A mirror that cannot slow the guest fails after this many such windows, with no new low between.
const MAX_OUTPACED_WINDOWS: u8 = 10;

/// Where writes cannot be blocked, each such window halves the speed of the vCPUs, at most so many times. Each
/// [`WINDOW`] for which the mirror stays in step doubles it.
const MAX_HALVINGS: u8 = 6;

/// So does a window in which the guest writes less than this share of what is copied.
const COPIED_PER_CALM_WRITE: u64 = 4;

/// How long a backlog may stand still, while the guest's writes or a drain may be waiting for it.
const STALL_TIMEOUT: Duration = Duration::from_secs(15);

/// The same before that, when the destination may be zeroing or flushing a whole disk.
pub const BULK_STALL_TIMEOUT: Duration = Duration::from_secs(120);

/// A longer gap between two reports means that this host was frozen, which is not the copy's fault.
pub const MAX_GAP: Duration = Duration::from_secs(1);

/// What QEMU says of one disk's job.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Job {
    pub state: JobState,
    /// The bytes that it has dealt with, zeros included.
    pub copied: u64,
    pub backlog: u64,
    /// Whether it is paused, with no request in flight.
    pub is_held: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum JobState {
    Copying,
    /// It has had no backlog at some moment, and can be completed.
    Ready,
    /// It is ready, and each write of the guest's waits for its copy.
    Synchronous,
    /// It has met this error, and copies nothing more, but is there until it is aborted.
    Halted(String),
    /// It is over, with this error if any, and stays listed until it is dismissed.
    Concluded(Option<String>),
}

/// What to ask of QEMU for a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Command {
    /// From now on, each write of the guest's waits for its copy.
    BlockWrites,
    Complete,
    Abort,
    Dismiss,
    DeleteNode,
}

/// Why the copies will not be whole. The guest stays on its source.
#[derive(Clone, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum Failure {
    #[error(
        "a copy failed: {0}; check the link, the source's disk, and the destination's storage and \
         its space"
    )]
    Job(String),
    #[error("a copy was ended before the guest had been handed over")]
    Interrupted,
    #[error("nothing was copied for {0:?}; check the link and both hosts' storage")]
    Stalled(Duration),
    #[error(
        "the guest writes to them faster than they are copied; allow more throttling or more \
         bandwidth, or say `virsh suspend` during the move, and `resume` after it"
    )]
    Outpaced,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Phase {
    #[default]
    Running,
    Paused,
    Completing,
    Whole,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Writes {
    #[default]
    Free,
    Blocked,
    Unblockable,
}

/// The mirror of all of a domain's local disks, once their jobs have been started.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Machine {
    phase: Phase,
    writes: Writes,
    failure: Option<Failure>,
    /// For how much longer the mirror counts as in step.
    in_step_for: Duration,
    copied: u64,
    stalled_for: Duration,
    window: Window,
    outpaced_windows: u8,
    /// At the end of any window since the mirror last caught up.
    lowest_backlog: Option<u64>,
    /// Of the vCPUs' speed, and for how long the mirror has been in step at that speed.
    halvings: u8,
    calm_for: Duration,
}

/// The figures at a window's start, and its age.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Window {
    copied: u64,
    backlog: u64,
    age: Duration,
}

impl Machine {
    /// The guest has stopped, with no request in flight. Only later reports may follow.
    pub fn on_paused(&mut self) {
        if self.phase == Phase::Running {
            self.phase = Phase::Paused;
        }
    }

    /// Takes QEMU's report of each disk's job, `gap` after the last. Gives what to ask for every disk.
    /// A failure is final.
    pub fn on_jobs(
        &mut self,
        jobs: &[Option<Job>],
        gap: Duration,
        limits: MirrorLimits,
    ) -> Result<Option<Command>, Failure> {
        self.failure.clone().map_or(Ok(()), Err)?;
        if self.is_whole() {
            return Ok(None);
        }
        self.decide(jobs, gap, limits).inspect_err(|it| self.failure = Some(it.clone()))
    }

    /// QEMU has refused [`Command::BlockWrites`], or must not be given it.
    pub fn on_unblockable(&mut self) {
        self.writes = Writes::Unblockable;
    }

    /// Whether little enough is left to copy for the guest to be paused.
    pub fn is_in_step(&self) -> bool {
        self.failure.is_none() && !self.in_step_for.is_zero()
    }

    /// Whether each of the guest's writes waits for its copy.
    pub fn blocks_writes(&self) -> bool {
        self.writes == Writes::Blocked
    }

    /// For what part of the time the vCPUs should be stopped.
    pub fn throttle_percent(&self) -> u8 {
        100 - (100 >> self.halvings)
    }

    /// Whether the destination has all that the guest has written, and has flushed it.
    pub fn is_whole(&self) -> bool {
        self.phase == Phase::Whole
    }

    fn decide(
        &mut self,
        jobs: &[Option<Job>],
        gap: Duration,
        limits: MirrorLimits,
    ) -> Result<Option<Command>, Failure> {
        let jobs: Option<Vec<_>> = jobs.iter().map(Option::as_ref).collect();
        let (jobs, mut ready, mut completed) = (jobs.ok_or(Failure::Interrupted)?, 0, 0);
        for job in &jobs {
            match &job.state {
                JobState::Copying => {}
                JobState::Ready | JobState::Synchronous => ready += 1,
                JobState::Halted(error) | JobState::Concluded(Some(error)) => {
                    return Err(Failure::Job(error.clone()));
                }
                JobState::Concluded(None) if self.phase == Phase::Completing => completed += 1,
                JobState::Concluded(None) => return Err(Failure::Interrupted),
            }
        }
        if self.is_in_step() && Sabotage::MirrorEndsEarly.is_on() {
            self.on_paused();
        }
        let is_ready = ready == jobs.len();
        match self.phase {
            Phase::Running => return self.watch(&jobs, is_ready, gap, limits),
            Phase::Paused if is_ready => {
                self.phase = Phase::Completing;
                return Ok(Some(Command::Complete));
            }
            Phase::Paused => return Err(Failure::Interrupted),
            _ if completed == jobs.len() => self.phase = Phase::Whole,
            _ => self.check_progress(&jobs, gap, STALL_TIMEOUT)?,
        }
        Ok(None)
    }

    fn watch(
        &mut self,
        jobs: &[&Job],
        is_ready: bool,
        gap: Duration,
        limits: MirrorLimits,
    ) -> Result<Option<Command>, Failure> {
        let lagging = jobs.iter().filter(|it| it.state != JobState::Synchronous);
        let backlog = lagging.map(|it| it.backlog).sum();
        let now = Window { copied: copied_by(jobs), backlog, age: Duration::ZERO };
        if is_ready && backlog <= CAUGHT_UP_BYTES {
            (self.in_step_for, self.window) = (IN_STEP_TIME, now);
            (self.outpaced_windows, self.lowest_backlog) = (0, None);
        } else {
            self.in_step_for = self.in_step_for.saturating_sub(gap);
            self.window.age += gap;
        }
        self.ease_throttle(gap);
        if is_ready && jobs.iter().all(|it| it.backlog == 0) {
            self.stalled_for = Duration::ZERO;
        } else if is_ready || self.writes == Writes::Blocked {
            self.check_progress(jobs, gap, STALL_TIMEOUT)?;
        } else {
            self.check_progress(jobs, gap, BULK_STALL_TIMEOUT)?;
        }
        if self.window.age < WINDOW {
            return Ok(None);
        }
        self.end_window(now, limits)
    }

    fn ease_throttle(&mut self, gap: Duration) {
        let is_calm = self.halvings > 0 && self.is_in_step();
        self.calm_for = if is_calm { self.calm_for + gap } else { Duration::ZERO };
        if self.calm_for >= WINDOW {
            (self.halvings, self.calm_for) = (self.halvings - 1, Duration::ZERO);
        }
    }

    fn end_window(
        &mut self,
        now: Window,
        limits: MirrorLimits,
    ) -> Result<Option<Command>, Failure> {
        let before = std::mem::replace(&mut self.window, now);
        // A job has no backlog until it has found out what to copy.
        if before.copied == 0 {
            return Ok(None);
        }
        if self.lowest_backlog.is_none_or(|lowest| now.backlog < lowest) {
            (self.lowest_backlog, self.outpaced_windows) = (Some(now.backlog), 0);
        }
        let gain = before.backlog.saturating_sub(now.backlog);
        let copied = now.copied.saturating_sub(before.copied);
        if gain > copied - copied / COPIED_PER_CALM_WRITE {
            self.halvings = self.halvings.saturating_sub(1);
        }
        if gain >= copied / COPIED_PER_GAIN || limits.is_preempted {
            return Ok(None);
        }
        match self.writes {
            Writes::Free if limits.may_slow_guest => {
                self.writes = Writes::Blocked;
                return Ok(Some(Command::BlockWrites));
            }
            // The backlog can no longer grow.
            Writes::Blocked => {}
            Writes::Unblockable if limits.may_slow_guest && self.halvings < MAX_HALVINGS => {
                self.halvings += 1;
            }
            _ if limits.is_supervised => {}
            _ => self.outpaced_windows += 1,
        }
        if self.outpaced_windows < MAX_OUTPACED_WINDOWS { Ok(None) } else { Err(Failure::Outpaced) }
    }

    fn check_progress(
        &mut self,
        jobs: &[&Job],
        gap: Duration,
        timeout: Duration,
    ) -> Result<(), Failure> {
        let before = std::mem::replace(&mut self.copied, copied_by(jobs));
        self.stalled_for =
            if before == self.copied { self.stalled_for + gap } else { Duration::ZERO };
        if self.stalled_for < timeout { Ok(()) } else { Err(Failure::Stalled(timeout)) }
    }
}

fn copied_by(jobs: &[&Job]) -> u64 {
    jobs.iter().map(|it| it.copied).sum()
}

/// The next step in removing a disk's job and node. It needs no memory, so an agent, its guard and
/// its successor can each take over from the others. [`Command::DeleteNode`] is the last.
pub fn next_in_clearing(job: Option<&Job>) -> Command {
    match job.map(|it| &it.state) {
        None => Command::DeleteNode,
        Some(JobState::Concluded(_)) => Command::Dismiss,
        Some(_) => Command::Abort,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;
    const TICK: Duration = Duration::from_millis(100);
    const THROTTLING: MirrorLimits =
        MirrorLimits { may_slow_guest: true, is_supervised: false, is_preempted: false };
    const NO_THROTTLING: MirrorLimits = MirrorLimits { may_slow_guest: false, ..THROTTLING };

    /// Copies 1,000 MiB at `link` MiB a tick, while the guest rewrites half of them at `writes`. Gives
    /// whether its writes were blocked once the mirror is in step, or `None` after an hour.
    fn copy(
        (link, writes): (u64, u64),
        limits: MirrorLimits,
        can_block: bool,
    ) -> Result<Option<bool>, Failure> {
        let (mut machine, mut is_blocked) = (Machine::default(), false);
        let mut job =
            Job { state: JobState::Copying, copied: 0, backlog: 1000 * MIB, is_held: false };
        for _ in 0..36_000 {
            if !is_blocked {
                let written = writes * MIB * u64::from(100 - machine.throttle_percent()) / 100;
                job.backlog = job.backlog.max((job.backlog + written).min(500 * MIB));
            }
            let step = job.backlog.min(link * MIB);
            (job.copied, job.backlog) = (job.copied + step, job.backlog - step);
            if job.backlog == 0 {
                job.state = JobState::Ready;
            }
            match machine.on_jobs(&[Some(job.clone())], TICK, limits)? {
                Some(Command::BlockWrites) if can_block => is_blocked = true,
                Some(Command::BlockWrites) => machine.on_unblockable(),
                other => assert_eq!(other, None),
            }
            assert_eq!(machine.blocks_writes(), is_blocked);
            if machine.is_in_step() {
                return Ok(Some(is_blocked));
            }
        }
        Ok(None)
    }

    #[test]
    fn only_a_guest_that_outpaces_the_link_is_slowed() {
        assert_eq!(copy((2, 1), THROTTLING, true), Ok(Some(false)));
        assert_eq!(copy((2, 3), THROTTLING, true), Ok(Some(true)));
    }

    #[test]
    fn sk11_a_fast_writer_whose_writes_cannot_be_blocked_is_throttled() {
        assert_eq!(copy((2, 3), THROTTLING, false), Ok(Some(false)));
        assert_eq!(copy((2, 60), THROTTLING, false), Ok(Some(false)));
    }

    #[test]
    fn the_throttle_eases_while_the_mirror_stays_in_step() {
        let mut machine = Machine { halvings: 2, ..Machine::default() };
        let job = [Some(Job { state: JobState::Ready, copied: MIB, backlog: 0, is_held: false })];
        let percents = [(); 3].map(|()| {
            machine.on_jobs(&job, WINDOW, THROTTLING).unwrap();
            machine.throttle_percent()
        });
        assert_eq!(percents, [50, 0, 0]);
    }

    #[test]
    fn the_throttle_eases_in_the_bulk_copy_once_the_guest_writes_little() {
        let percents = |gain| {
            let mut machine = Machine { halvings: 2, ..Machine::default() };
            [1, 2, 3].map(|windows| {
                let (copied, backlog) = (windows * 8 * MIB, (99 - windows * gain) * MIB);
                let job = Job { state: JobState::Copying, copied, backlog, is_held: false };
                machine.on_jobs(&[Some(job)], WINDOW, THROTTLING).unwrap();
                machine.throttle_percent()
            })
        };
        assert_eq!([percents(8), percents(4)], [[75, 50, 0], [75; 3]]);
    }

    #[test]
    fn a_fast_writer_that_cannot_be_slowed_fails_its_move_unless_a_caller_decides() {
        assert_eq!(copy((2, 300), THROTTLING, false), Err(Failure::Outpaced));
        assert_eq!(copy((2, 3), NO_THROTTLING, true), Err(Failure::Outpaced));
        let supervised = MirrorLimits { is_supervised: true, ..NO_THROTTLING };
        assert_eq!(copy((2, 3), supervised, true), Ok(None));
    }

    #[test]
    fn a_guest_is_not_blamed_while_another_move_has_the_link() {
        assert_eq!(copy((1, 3), MirrorLimits { is_preempted: true, ..THROTTLING }, true), Ok(None));
    }

    #[test]
    fn a_copy_that_stands_still_fails() {
        assert_eq!(copy((0, 0), THROTTLING, true), Err(Failure::Stalled(BULK_STALL_TIMEOUT)));
    }

    #[test]
    fn a_ready_job_is_out_of_step_once_it_falls_behind_and_an_idle_one_never_stalls() {
        let mut machine = Machine::default();
        let mut report = |backlog, gap| {
            let job = Job { state: JobState::Ready, copied: MIB, backlog, is_held: false };
            machine.on_jobs(&[Some(job)], gap, THROTTLING).map(|_| machine.is_in_step())
        };
        assert_eq!([report(0, TICK), report(0, BULK_STALL_TIMEOUT)], [Ok(true), Ok(true)]);
        assert_eq!(report(9 * MIB, IN_STEP_TIME), Ok(false));
        assert_eq!(report(9 * MIB, STALL_TIMEOUT), Err(Failure::Stalled(STALL_TIMEOUT)));
    }
}
