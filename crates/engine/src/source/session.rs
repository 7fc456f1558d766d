//! One session's sockets and threads. The runner polls every socket but the urgent connection, which has
//! a reader of its own so that a page fault waits for nothing else.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, TryRecvError};
use decant_core::{Cause, timeout};
use decant_protocol::handshake::Lane;
use decant_protocol::message::{KEPT_STREAMS, LATE_CLEAN_LISTS, RESERVATIONS, ToDestination};
use decant_protocol::{PageSet, StreamId};
use decant_threads::{Queue, Reserved};

use super::connections::Machine;
use super::dialer::{Dialer, Opening};
use super::outbox::Outbox;
use super::replies::Replies;
use super::worker::Workers;
use crate::moves::Cancel;
use crate::net::{Connection, FarEnd, WeakSender};
use crate::priority;

/// How often the link is told what the sockets hold.
pub const QUEUE_READINGS: Duration = Duration::from_millis(2);

/// One connection's turn ends after this many messages, so that a flood stops no timer.
pub const MESSAGES_PER_TURN: usize = 256;

/// Work on a thread that may outlive it.
pub struct Job(Receiver<()>);

impl Job {
    /// Gives the work too, for a thread to run.
    fn new(work: impl FnOnce() + Send) -> (Self, impl FnOnce() + Send) {
        let (running, job) = crossbeam_channel::bounded(0);
        (Self(job), move || {
            work();
            drop(running);
        })
    }

    pub fn is_finished(&self) -> bool {
        self.0.try_recv() == Err(TryRecvError::Disconnected)
    }

    fn wait(self) {
        _ = self.0.recv();
    }
}

pub struct Session {
    /// What its connections name in their `Hello`.
    pub number: u64,
    workers: Arc<Workers>,
    jobs: Vec<Job>,
    /// Of every connection but the urgent one.
    replies: BTreeMap<StreamId, Replies>,
    /// The connections that may have messages.
    unread: BTreeSet<StreamId>,
    /// The control connection that the status shows.
    control: StreamId,
    next_reading: Instant,
    /// Where its streams lead, if the destination keeps streams.
    far_end: Option<FarEnd>,
    /// How long a kept stream has to join it.
    pub rejoin_timeout: Duration,
}

impl Session {
    pub fn open(
        machine: Arc<Machine>,
        dialer: Arc<Dialer>,
        outbox: Option<Arc<Outbox>>,
        control: StreamId,
        opening: Opening,
    ) -> Self {
        let mut this = Self {
            number: opening.session,
            far_end: (opening.features.contains(KEPT_STREAMS))
                .then(|| dialer.far_end(&opening.control)),
            rejoin_timeout: timeout::REJOIN.max(4 * opening.setup).min(timeout::CONNECTION),
            workers: Workers::new(machine, dialer, outbox, opening.features).into(),
            jobs: Vec::new(),
            replies: BTreeMap::new(),
            unread: BTreeSet::new(),
            control,
            next_reading: Instant::now(),
        };
        this.add(control, Lane::Control, opening.control);
        this
    }

    pub fn has_feature(&self, feature: &str) -> bool {
        self.workers.features.contains(feature)
    }

    pub fn control(&self) -> Option<WeakSender> {
        self.workers.machine.lock().control().map(|control| control.downgrade())
    }

    pub fn add(&mut self, id: StreamId, lane: Lane, connection: Connection) {
        let (Workers { machine, dialer, .. }, is_urgent) = (&*self.workers, lane == Lane::Urgent);
        let connection = connection.non_blocking();
        if let Err(error) = connection.sender.watch(&machine.poller, id.0, !is_urgent) {
            return machine.on_broken(id, error);
        }
        machine.lock().add(id, connection.sender.clone());
        if machine.lock().source.pool().is_some_and(|pool| pool.is_replacement(id)) {
            tracing::info!(?lane, "opened a replacement connection");
            dialer.this.stats(|stats| stats.streams_replaced += 1);
        }
        let connection = if is_urgent { connection.eager() } else { connection };
        let mut replies = Replies::new(self.workers.clone(), id, lane, connection);
        if is_urgent {
            let machine = machine.clone();
            self.jobs.retain(|job| !job.is_finished());
            // It inherits the runner's priority.
            let thread = match Reserved::new("urgent") {
                Ok(thread) => thread,
                Err(error) => {
                    // After the commit, fetches go on the control connection until the next dial.
                    machine.abandon(Cause::Host(error.to_string()));
                    return machine.on_broken(id, io::Error::from(error).into());
                }
            };
            let (job, work) = Job::new(move || {
                let Err(error) = replies.receive_all();
                machine.on_broken(id, error);
            });
            self.jobs.push(job);
            thread.run(work);
        } else {
            self.replies.insert(id, replies);
            // The handshake may have read ahead.
            self.unread.insert(id);
        }
    }

    /// Starts the workers once the `earlier` sessions' jobs have ended, so that nothing those sent
    /// or heard is taken for this session's. With `finals`, they owe every other page.
    pub fn start_workers(&mut self, queue: &Queue, earlier: Vec<Job>, finals: Option<PageSet>) {
        let workers = self.workers.clone();
        let (job, work) = Job::new(move || {
            priority::reset();
            earlier.into_iter().for_each(Job::wait);
            workers.dialer.flow.on_session_opened();
            workers.outbox().retransmit(|_| true);
            // Finding the holes can take seconds, in which pings and fetches are already answered.
            let takes_clean_lists = workers.features.contains(LATE_CLEAN_LISTS);
            finals
                .iter()
                .for_each(|finals| workers.outbox().resume_from(finals, takes_clean_lists));
            workers.run();
        });
        self.jobs.push(job);
        queue.run("worker", work);
    }

    pub fn send(&mut self, id: StreamId, message: &ToDestination) {
        let Workers { machine, dialer, features, .. } = &*self.workers;
        let Some(sender) = ({ machine.lock().sender(id) }) else { return };
        match message {
            ToDestination::Ping => {
                if let Some(demand) = dialer.flow.poll_demand() {
                    sender.tell(&ToDestination::Demand(demand));
                }
                // On a stalled stream a claim could arrive after a later one.
                if id == self.control
                    && let Some(claim) =
                        dialer.flow.poll_claim(dialer.this.attempt().parameters.max_downtime_ms)
                    && features.contains(RESERVATIONS)
                {
                    sender.tell(&ToDestination::Claim(claim));
                }
            }
            ToDestination::MoveControl if std::mem::replace(&mut self.control, id) != id => {
                if let Ok(address) = sender.local_address() {
                    dialer.this.add_connection(Lane::Control, address);
                }
            }
            _ => {}
        }
        sender.tell(message);
    }

    pub fn close(&mut self, id: StreamId) {
        self.replies.remove(&id);
        let sender = self.workers.machine.lock().remove(id);
        sender.inspect(|sender| sender.close());
    }

    /// A stream that an earlier move left, to stand in for the dial of stream `id`. A replacement is always
    /// new, since what ended one stream may have ended those too.
    pub fn take_kept(&self, id: StreamId, lane: Lane) -> Option<Connection> {
        let Workers { machine, dialer, .. } = &*self.workers;
        let is_first = machine.lock().source.pool().is_some_and(|pool| !pool.is_replacement(id));
        dialer.take_kept(self.far_end.as_ref().filter(|_| is_first && lane == Lane::Bulk(id))?)
    }

    /// Leaves a stream to the host's next move, if the destination keeps streams.
    pub fn release(&mut self, id: StreamId) {
        if self.far_end.is_some()
            && let Some(replies) = self.replies.remove(&id)
        {
            self.workers.machine.lock().remove(id);
            self.workers.dialer.release(replies.into_connection());
        }
    }

    /// Closes every connection. Gives the jobs, which end soon.
    pub fn stop(self) -> Vec<Job> {
        self.workers.stop();
        let senders = self.workers.machine.lock().remove_all();
        senders.iter().for_each(|sender| sender.close());
        self.workers.dialer.flow.on_session_closed();
        self.jobs
    }

    /// Waits up to `timeout` for the sockets, then writes and reads what can be.
    pub fn poll(&mut self, timeout: Duration) {
        let (machine, now) = (&self.workers.machine, Instant::now());
        if machine.lock().can_serve_worker(now) {
            self.workers.wake_if_asleep();
        }
        if now >= self.next_reading {
            self.workers.read_socket_queues();
            self.next_reading = now + QUEUE_READINGS;
        }
        let timeout = if self.unread.is_empty() { timeout } else { Duration::ZERO };
        for event in machine.poller.wait(timeout) {
            let id = StreamId(event.token);
            self.unread.extend(event.is_readable.then_some(id));
            let sender = event.is_writable.then(|| machine.lock().sender(id)).flatten();
            if sender.is_some_and(|sender| sender.flush()) {
                machine.lock().on_room(id);
                self.workers.wake_if_compressing();
            }
        }
        self.unread.retain(|&id| {
            let Some(replies) = self.replies.get_mut(&id) else { return false };
            match (0..MESSAGES_PER_TURN).try_for_each(|_| replies.receive()) {
                Ok(()) => return true,
                Err(error) if error.would_block() => {}
                Err(error) => {
                    self.replies.remove(&id);
                    machine.on_broken(id, error);
                }
            }
            false
        });
    }
}
