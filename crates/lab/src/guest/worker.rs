//! The guest's threads.
//!
//! A thread holds the lock on its [`Progress`] while it works and not while it sleeps. So a pause
//! only has to clear `running` and take each lock: it waits for no sleeper to wake.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::thread::{self, Thread};

use decant_vmm::attach::VCPU_THREAD;
use nix::sys::resource::{UsageWho, getrusage};
use parking_lot::{Mutex, MutexGuard};
use rand::RngExt;
use serde::{Deserialize, Serialize};

use super::memory::{Memory, Operation, wrapping_ms};
use super::meters::Counter;
use super::page::{LINE_BYTES, Page};
use super::picker::{Cursor, Picker};
use super::wire::Event;
use super::{Schedule, Uplink};
use crate::clock::{self, Seconds};
use crate::draw;
use crate::workload::{Group, Guest, Since};

const BATCH: Seconds = 1e-3;
const LATE: Seconds = 10e-3;
const OVERDUE: Seconds = 100e-3;
/// No load that was quicker than this can have slept.
const MAY_HAVE_BLOCKED: Seconds = 3e-6;

/// What all threads of one copy share.
pub struct Shared {
    pub memory: Memory,
    pub uplink: Arc<Uplink>,
    pub running: AtomicBool,
    /// Whether the lab has yet to hear of an access in this turn.
    pub first_access_due: AtomicBool,
    /// For a copy that came from another host: when it was launched and when it first ran.
    pub migration: OnceLock<(Seconds, Seconds)>,
}

/// All that a thread needs to carry on in another process.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Progress {
    cursor: Cursor,
    /// The moment that the thread's schedule counts from, once that has come.
    pub origin: Option<Seconds>,
    /// How many of the thread's operations are done or dropped.
    operations: u64,
    pub last_access: Seconds,
}

/// The machine's handle on one thread.
pub struct Worker {
    pub since: Since,
    progress: Arc<Mutex<Progress>>,
    thread: Thread,
}

enum Job {
    /// Reads one page at a fixed interval, so that every pause shows.
    Heartbeat {
        page: u64,
        interval: Seconds,
    },
    Group(Box<Member>),
}

/// One thread's part in a group.
struct Member {
    group: Group,
    picker: Picker,
    /// The thread's index in its group, and among all groups' threads.
    index: usize,
    meter: usize,
}

impl Worker {
    /// Starts the heartbeat and every group's threads. They wait until `running` is set.
    pub fn spawn_all(shared: &Arc<Shared>, guest: &Guest, heartbeat: Option<Seconds>) -> Vec<Self> {
        let page = (0..guest.pages()).find(|&page| shared.memory.starts_stamped(page));
        let job = heartbeat.map(|interval| Job::Heartbeat { page: page.unwrap_or(0), interval });
        let cursor = Picker::new(guest, &Group::at_rate(0.0)).cursor(0, 0);
        let mut workers =
            Vec::from_iter(job.map(|job| Self::spawn(shared, job, Since::Boot, cursor)));
        let first = workers.len();
        for (group, number) in guest.groups.iter().zip(0..) {
            for index in 0..group.threads {
                let picker = Picker::new(guest, group);
                let seed = draw::hash([guest.seed as u64, number, index as u64]);
                let cursor = picker.cursor(seed, index);
                let member =
                    Member { group: group.clone(), picker, index, meter: workers.len() - first };
                workers.push(Self::spawn(shared, Job::Group(member.into()), group.since, cursor));
            }
        }
        workers
    }

    fn spawn(shared: &Arc<Shared>, job: Job, since: Since, cursor: Cursor) -> Self {
        let progress = Progress { cursor, origin: None, operations: 0, last_access: 0.0 };
        let progress = Arc::new(Mutex::new(progress));
        let (shared, own_progress) = (shared.clone(), progress.clone());
        let meter = match &job {
            Job::Heartbeat { .. } => shared.memory.meters.heartbeat(),
            Job::Group(member) => member.meter,
        };
        let handle = thread::Builder::new().name(VCPU_THREAD.into()).spawn(move || {
            let mut core = Core { shared: &shared, meter, page: Page::zeroed(), sleeps: 0 };
            loop {
                let wake = core.work(&job, &mut own_progress.lock());
                thread::park_timeout(clock::until(wake));
            }
        });
        Self { since, progress, thread: handle.expect("a thread can be started").thread().clone() }
    }

    /// Waits until the thread is between operations, if `running` is clear.
    pub fn progress(&self) -> MutexGuard<'_, Progress> {
        self.progress.lock()
    }

    pub fn wake(&self) {
        self.thread.unpark();
    }
}

/// What a thread needs that stays behind when the guest moves.
struct Core<'a> {
    shared: &'a Shared,
    /// The thread's number among the meters.
    meter: usize,
    page: Page,
    /// The thread's count of voluntary context switches, when it was last read.
    sleeps: i64,
}

impl Core<'_> {
    /// Does what is due, and returns when to come back.
    fn work(&mut self, job: &Job, progress: &mut Progress) -> Seconds {
        let Some(origin) = progress.origin.filter(|_| self.is_running()) else {
            return f64::INFINITY;
        };
        if self.shared.migration.get().is_some() {
            self.has_slept();
        }
        match job {
            Job::Heartbeat { page, interval } => {
                let now = self.operate(*page, Operation::Read, progress);
                self.shared.memory.meters.count_beat(now);
                now + interval - (now - origin) % interval
            }
            Job::Group(member) if member.group.rate > 0.0 => {
                self.keep_pace(member, &Schedule::new(&member.group, origin), progress)
            }
            Job::Group(member) => {
                self.race(member, &Schedule::new(&member.group, origin), progress)
            }
        }
    }

    fn keep_pace(
        &mut self,
        member: &Member,
        schedule: &Schedule,
        progress: &mut Progress,
    ) -> Seconds {
        let meters = &self.shared.memory.meters;
        let threads = member.group.threads as f64;
        let (rate, stagger) = (member.group.rate / threads, member.index as f64 / threads);
        let batch_start = clock::now();
        let mut now = batch_start;
        while self.is_running() {
            let due = schedule.moment_of((progress.operations as f64 + stagger) / rate);
            if due > now {
                return due.max(batch_start + BATCH);
            }
            if now - due > OVERDUE {
                let overdue = (schedule.worked_by(now - OVERDUE) * rate - stagger).ceil() as u64;
                let dropped = overdue.saturating_sub(progress.operations).max(1);
                meters.count(member.meter, Counter::Lost, dropped);
                progress.operations += dropped;
                continue;
            }
            let began = now;
            now = self.step(member, schedule.age(now), progress);
            meters.count(member.meter, Counter::BusyNs, ((now - began) * 1e9).round() as u64);
            meters.count(member.meter, Counter::Lost, u64::from(now - due > LATE));
        }
        f64::INFINITY
    }

    fn race(&mut self, member: &Member, schedule: &Schedule, progress: &mut Progress) -> Seconds {
        let mut now = clock::now();
        while self.is_running() {
            let on = schedule.next_on(now);
            if on > now {
                return on;
            }
            now = self.step(member, schedule.age(now), progress);
        }
        f64::INFINITY
    }

    /// Draws one operation and carries it out. Returns when it finished.
    fn step(&mut self, member: &Member, age: Seconds, progress: &mut Progress) -> Seconds {
        let (group, meters) = (&member.group, &self.shared.memory.meters);
        let page = member.picker.next(&mut progress.cursor, age);
        let (lines, zero_end) = (group.write_bytes / LINE_BYTES, group.write + group.zero);
        let operation = match progress.cursor.random.random::<f64>() {
            draw if draw < group.write => Operation::Write { lines },
            draw if draw < zero_end => Operation::Zero,
            draw if draw < zero_end + group.toggle => Operation::Toggle { lines },
            draw if draw < zero_end + group.toggle + group.rewrite => Operation::Rewrite,
            _ => Operation::Read,
        };
        let finished = self.operate(page, operation, progress);
        progress.operations += 1;
        meters.count(member.meter, Counter::Done, 1);
        meters.count(member.meter, Counter::Written, u64::from(operation != Operation::Read));
        finished
    }

    fn operate(&mut self, page: u64, operation: Operation, progress: &mut Progress) -> Seconds {
        let Shared { memory, uplink, first_access_due, .. } = self.shared;
        memory.meters.count(self.meter, Counter::LoadEdges, 1);
        if self.was_written_in_migration(page) {
            self.time_load(page);
        } else {
            memory.touch(page);
        }
        memory.meters.count(self.meter, Counter::LoadEdges, 1);
        if first_access_due.load(SeqCst) && first_access_due.swap(false, SeqCst) {
            uplink.tell(Event::Accessed);
        }
        let cursor = &mut progress.cursor;
        cursor.found = memory.operate(page, operation, &mut self.page, &mut cursor.random);
        progress.last_access = clock::now();
        progress.last_access
    }

    /// Faults on other pages are served from the destination's own memory, and would flatter.
    fn was_written_in_migration(&self, page: u64) -> bool {
        self.shared.migration.get().is_some_and(|&(launched, resumed)| {
            let since_launch = |ms: u32| ms.wrapping_sub(wrapping_ms(launched));
            let written_ms = self.shared.memory.ledger.get(page).written_ms;
            since_launch(written_ms) <= since_launch(wrapping_ms(resumed))
        })
    }

    fn time_load(&mut self, page: u64) {
        let before = clock::now();
        self.shared.memory.touch(page);
        let took = clock::now() - before;
        if took > MAY_HAVE_BLOCKED && self.has_slept() {
            self.shared.memory.meters.count_fault((took * 1e6).ceil() as u64);
        }
    }

    /// Tells a load that blocked from one that was slow for an interrupt or a turn of the scheduler.
    fn has_slept(&mut self) -> bool {
        let usage = getrusage(UsageWho::RUSAGE_THREAD).expect("a thread may ask about itself");
        let sleeps = usage.voluntary_context_switches();
        std::mem::replace(&mut self.sleeps, sleeps) != sleeps
    }

    fn is_running(&self) -> bool {
        self.shared.running.load(SeqCst)
    }
}
