//! A move whose copies are [seeded](crate::storage::seed), until the mirror takes over.

use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use decant_vmm::blocks::{Outflow, Progress};
use decant_vmm::{MirrorFigures, MirrorLimits};

use super::buffer::Buffer;
use super::jobs::{Manner, Starter, explain};
use super::machine::{BULK_STALL_TIMEOUT, Failure, JobState, MAX_GAP};
use crate::storage::seed::error::SeedError;
use crate::storage::seed::machine::MirrorSigns;
use crate::storage::seed::source::{End, Holds, Seeding, Successor};
use crate::storage::seed::tap::Node;

/// The thread that seeds, and what has been seen of its flow. Dropping it cancels that.
pub(super) struct Seeder {
    flow: Arc<dyn Outflow>,
    thread: Option<JoinHandle<Result<Starter, SeedError>>>,
    progress: Progress,
    stalled_for: Duration,
    looked_at: Instant,
}

pub(super) enum Outcome {
    Seeding(MirrorFigures),
    /// The mirror's jobs run, and have only later writes to copy.
    Seeded(Box<Starter>),
}

impl Seeder {
    pub fn start(
        seeding: Seeding,
        flow: Arc<dyn Outflow>,
        holds: Vec<Holds>,
        mut starter: Starter,
    ) -> Result<Self, SeedError> {
        let own = flow.clone();
        let seed = move || seeding.run(&*own, &holds, End::Mirror(&mut starter)).map(|()| starter);
        let thread = Some(decant_threads::spawn("seed", seed).map_err(std::io::Error::from)?);
        let (progress, stalled_for) = Default::default();
        Ok(Self { flow, thread, progress, stalled_for, looked_at: Instant::now() })
    }

    pub fn poll(&mut self, limits: MirrorLimits) -> Result<Outcome, SeedError> {
        if let Some(thread) = self.thread.take_if(|thread| thread.is_finished()) {
            let starter = thread.join().expect("a panic ends the agent")?;
            return Ok(Outcome::Seeded(starter.into()));
        }
        let progress = self.flow.progress();
        let remaining = progress.total_bytes.saturating_sub(progress.done_bytes);
        let gap = std::mem::replace(&mut self.looked_at, Instant::now()).elapsed().min(MAX_GAP);
        let is_stalled = std::mem::replace(&mut self.progress, progress) == progress
            && remaining > 0
            && !limits.is_preempted;
        self.stalled_for = if is_stalled { self.stalled_for + gap } else { Duration::ZERO };
        match self.thread {
            None => Err(SeedError::Ended),
            Some(_) if self.stalled_for >= BULK_STALL_TIMEOUT => {
                Err(SeedError::Mirror(Failure::Stalled(BULK_STALL_TIMEOUT).to_string()))
            }
            Some(_) => Ok(Outcome::Seeding(MirrorFigures { remaining, ..Default::default() })),
        }
    }
}

impl Drop for Seeder {
    fn drop(&mut self) {
        self.flow.cancel();
    }
}

impl Successor for Starter {
    fn rate(&self) -> Option<u64> {
        Starter::rate(self)
    }

    fn start(&mut self, nodes: &[Node], buffers: &[Buffer]) -> Result<(), SeedError> {
        let source = |(node, &buffer): (&Node, _)| (node.name.clone(), Manner::SEEDED, buffer);
        let sources = Vec::from_iter(nodes.iter().zip(buffers).map(source));
        self.start_jobs(&sources).map_err(SeedError::Mirror)
    }

    fn look(&mut self) -> Result<MirrorSigns, SeedError> {
        let (count, failed) = (self.count(), |why: Failure| SeedError::Mirror(why.to_string()));
        let jobs = self.jobs().query(count).map_err(|error| SeedError::Mirror(explain(&error)))?;
        let mut signs = MirrorSigns { is_recording: true, is_held: true, copied_bytes: 0 };
        for job in jobs {
            let job = job.ok_or(Failure::Interrupted).map_err(failed)?;
            match job.state {
                JobState::Halted(error) | JobState::Concluded(Some(error)) => {
                    return Err(failed(Failure::Job(error)));
                }
                JobState::Concluded(None) => return Err(failed(Failure::Interrupted)),
                _ => {}
            }
            signs.is_recording &= job.state != JobState::Copying || job.copied > 0;
            signs.is_held &= job.is_held;
            signs.copied_bytes += job.copied;
        }
        // A job that is held has no request in flight, but the relay has answered some that still are.
        if signs.is_held {
            self.relay.settle().map_err(|error| SeedError::Mirror(error.to_string()))?;
        }
        Ok(signs)
    }

    fn set_held(&mut self, is_held: bool) -> Result<(), SeedError> {
        let outcome = (0..self.count()).try_for_each(|index| self.jobs().set_held(index, is_held));
        // QEMU refuses if a job has just failed, and a look says why it has.
        outcome.or_else(|error| self.look().and(Err(SeedError::Mirror(explain(&error)))))
    }
}
