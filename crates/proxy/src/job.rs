//! The migrations that the proxy is serving. Any session may ask about them, or steer them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use decant_api::MigrationId;
use decant_api::proxy::{
    Copies, Order, Outcome, Progress, Request, STAYED, Steer, Update, Whereabouts,
};
use decant_libvirt::Uuid;
use parking_lot::{Condvar, Mutex};

use crate::agent::{Agent, Answers, RECONNECT_INTERVAL};

/// At most one job for each domain.
pub struct Jobs {
    pub agent: Agent,
    open: Mutex<BTreeMap<Uuid, Arc<Job>>>,
    /// Each domain's latest move, while a session keeps that job.
    latest: Mutex<BTreeMap<Uuid, Weak<Job>>>,
    /// The engine's latest completed moves, newest first. libvirt's own record of each has only zeros.
    completed: Mutex<VecDeque<(Uuid, Status)>>,
}

/// One Perform call, from when libvirtd allowed it until it is answered.
pub struct Job {
    pub id: MigrationId,
    pub allows_postcopy: bool,
    agent: Agent,
    started: Instant,
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    /// `None` until the engine has begun.
    progress: Option<Progress>,
    outcome: Option<Outcome>,
    /// Whether it is to be cancelled as soon as the engine has begun.
    is_abandoned: bool,
    /// Whether the job's caller has had it switch to postcopy.
    was_switched: bool,
    /// Whether QEMU's stream has been told to end, with as long a pause as that takes.
    is_forced: bool,
    /// Whether the job's caller has polled it, and is expected to again.
    is_polled: bool,
    /// See [`Job::retire`].
    is_past: bool,
    /// Whether that caller has been sent the answer to its Perform call.
    is_answered: bool,
    /// See [`Jobs::spare`].
    is_spare: bool,
    /// Whether a poll of that caller's has been told of the job's end.
    is_told: bool,
    /// Whether the call is known to copy no disk.
    shares_disks: bool,
}

/// A job at one moment.
#[derive(Clone, Debug, Default)]
pub struct Status {
    pub elapsed: Duration,
    /// Whether the engine has begun. Until then the progress is all zeros.
    pub has_begun: bool,
    /// Whether the call may have asked for copies of disks.
    pub copies_disks: bool,
    pub progress: Progress,
    pub outcome: Option<Outcome>,
}

impl Jobs {
    pub fn new(agent: Agent) -> Self {
        Self {
            agent,
            open: Mutex::default(),
            latest: Mutex::default(),
            completed: Mutex::default(),
        }
    }

    pub fn find(&self, domain: Uuid) -> Option<Arc<Job>> {
        self.open.lock().get(&domain).cloned()
    }

    /// Whether no caller has begun another move of the domain since this one.
    pub fn is_latest(&self, domain: Uuid, job: &Job) -> bool {
        self.latest.lock().get(&domain).and_then(Weak::upgrade).is_some_and(|it| it.id == job.id)
    }

    fn set_latest(&self, domain: Uuid, job: &Arc<Job>) {
        let mut latest = self.latest.lock();
        latest.retain(|_, it| it.strong_count() > 0);
        latest.insert(domain, Arc::downgrade(job));
    }

    /// `None` if the domain has a job already.
    pub fn open(&self, domain: Uuid, allows_postcopy: bool) -> Option<Arc<Job>> {
        self.add(domain, MigrationId(rand::random()), allows_postcopy, State::default())
    }

    /// Opens a job that a proxy has died in the middle of.
    pub fn reopen(&self, domain: Uuid, id: MigrationId) -> Option<Arc<Job>> {
        let state =
            State { progress: Some(Progress::default()), is_polled: true, ..State::default() };
        self.add(domain, id, false, state)
    }

    /// A completed move, which answers its caller's last poll only if libvirtd cannot. No other session sees it.
    pub fn spare(&self, domain: Uuid, id: MigrationId) -> Arc<Job> {
        let (progress, outcome) = (Some(Progress::default()), Some(Outcome::Completed));
        let state =
            State { progress, outcome, is_polled: true, is_spare: true, ..State::default() };
        let job = self.job(id, false, state);
        self.set_latest(domain, &job);
        job
    }

    fn job(&self, id: MigrationId, allows_postcopy: bool, state: State) -> Arc<Job> {
        let (agent, started) = (self.agent.clone(), Instant::now());
        let (state, changed) = (state.into(), Condvar::new());
        Arc::new(Job { id, allows_postcopy, agent, started, state, changed })
    }

    fn add(
        &self,
        domain: Uuid,
        id: MigrationId,
        allows_postcopy: bool,
        state: State,
    ) -> Option<Arc<Job>> {
        let job = self.job(id, allows_postcopy, state);
        let mut open = self.open.lock();
        (!open.contains_key(&domain)).then(|| {
            self.set_latest(domain, &job);
            open.entry(domain).or_insert(job).clone()
        })
    }

    pub fn close(&self, domain: Uuid) {
        const KEPT: usize = 1024;
        let job = self.open.lock().remove(&domain);
        let status = job.filter(|job| job.has_completed()).map(|job| job.status());
        let mut completed = self.completed.lock();
        completed.retain(|it| it.0 != domain);
        if let Some(status) = status.filter(|it| !it.progress.is_streamed) {
            completed.push_front((domain, status));
            completed.truncate(KEPT);
        }
    }

    /// The domain's latest job, if the engine has completed that.
    pub fn last_completed(&self, domain: Uuid) -> Option<Status> {
        self.completed.lock().iter().find(|it| it.0 == domain).map(|it| it.1.clone())
    }
}

impl Job {
    /// Has the agent make the move, and follows it to its end.
    pub fn run(&self, order: Order, on_progress: impl FnMut(&Progress)) -> Outcome {
        self.state.lock().shares_disks = order.copies == Copies::None;
        match self.agent.ask(&Request::Start(self.id, order.into())) {
            Ok(answers) => self.follow(Some(answers), on_progress),
            Err(error) => self.end(Outcome::Failed(format!(
                "decant's agent does not answer ({error}); start it; {STAYED}"
            ))),
        }
    }

    /// Follows the move to its end.
    pub fn follow(
        &self,
        mut answers: Option<Answers>,
        mut on_progress: impl FnMut(&Progress),
    ) -> Outcome {
        // An agent that has a record of the move sends its progress before its end.
        let mut is_recorded = false;
        loop {
            match answers.as_mut().map(|it| it.read()) {
                Some(Ok(Update::Ended(outcome))) => {
                    if !is_recorded && let Some(progress) = &mut self.state.lock().progress {
                        progress.whereabouts = Whereabouts::Unknown;
                    }
                    return self.end(outcome);
                }
                Some(Ok(Update::Progress(progress))) => {
                    is_recorded = true;
                    let mut state = self.state.lock();
                    let is_cancelled =
                        state.progress.replace(progress).is_none() && state.is_abandoned;
                    drop(state);
                    self.changed.notify_all();
                    if is_cancelled {
                        _ = self.agent.steer(self.id, Steer::Cancel);
                    }
                    on_progress(&progress);
                }
                // The agent may have committed just before it died, and only the next one can say.
                // A caller that was told of a failure would take the guest for the source's.
                _ => {
                    is_recorded = false;
                    std::thread::sleep(RECONNECT_INTERVAL);
                    answers = self.agent.ask(&Request::Follow(self.id)).ok();
                    // No agent may have heard the cancel, and QEMU's stream goes on without one.
                    let is_abandoned = self.state.lock().is_abandoned;
                    if is_abandoned && answers.is_some() {
                        _ = self.agent.steer(self.id, Steer::Cancel);
                    }
                }
            }
        }
    }

    /// Waits until the engine has begun, and passes `steer` on.
    pub fn steer(&self, steer: Steer) -> Result<(), String> {
        match steer {
            _ if self.await_begin() => self.agent.steer(self.id, steer),
            Steer::StartPostcopy => Err("the migration has not begun".into()),
            // The move was refused, so there is nothing to cancel or to limit.
            _ => Ok(()),
        }
    }

    /// Returns whether the engine has begun, once it has, or the move was refused.
    fn await_begin(&self) -> bool {
        let mut state = self.state.lock();
        self.changed
            .wait_while(&mut state, |state| state.progress.is_none() && state.outcome.is_none());
        state.progress.is_some()
    }

    pub fn status(&self) -> Status {
        let state = self.state.lock();
        Status {
            elapsed: self.started.elapsed(),
            has_begun: state.progress.is_some(),
            copies_disks: !state.shares_disks,
            progress: state.progress.unwrap_or_default(),
            outcome: state.outcome.clone(),
        }
    }

    /// Notes that a poll has been told of the job's end.
    pub fn on_told(&self) {
        self.state.lock().is_told = true;
    }

    pub fn is_told(&self) -> bool {
        self.state.lock().is_told
    }

    /// Cancels the job, without waiting for the engine to begin. Says whether the guest is sure to stay.
    pub fn abandon(&self) -> bool {
        let mut state = self.state.lock();
        state.is_abandoned = true;
        let (has_begun, has_ended) = (state.progress.is_some(), state.outcome.is_some());
        drop(state);
        !has_begun || !has_ended && self.agent.steer(self.id, Steer::Cancel).is_ok()
    }

    /// Once this returns, the move is cancelled or committed, or its agent has died. The next agent
    /// then cancels it, if it still can.
    pub fn cancel(&self) {
        if self.await_begin() && !self.agent.cancel_patiently(self.id) {
            self.state.lock().is_abandoned = true;
        }
    }

    pub fn on_switched(&self) {
        self.state.lock().was_switched = true;
    }

    pub fn set_forced(&self, is_forced: bool) {
        self.state.lock().is_forced = is_forced;
    }

    pub fn is_forced(&self) -> bool {
        self.state.lock().is_forced
    }

    pub fn has_completed(&self) -> bool {
        self.state.lock().outcome == Some(Outcome::Completed)
    }

    pub fn was_switched(&self) -> bool {
        self.state.lock().was_switched
    }

    /// Notes whether the job's caller follows it by polling.
    pub fn set_polled(&self, is_polled: bool) {
        self.state.lock().is_polled = is_polled;
    }

    pub fn is_polled(&self) -> bool {
        self.state.lock().is_polled
    }

    /// Notes that the Perform call has been answered.
    pub fn on_answered(&self) {
        self.state.lock().is_answered = true;
        self.changed.notify_all();
    }

    /// Notes that the Perform call is about to be answered, after which the domain may move again.
    pub fn retire(&self) {
        self.state.lock().is_past = true;
    }

    /// Whether a poll may by now be of something later than this job.
    pub fn is_past(&self) -> bool {
        let state = self.state.lock();
        state.is_past || state.is_spare
    }

    pub fn await_answer(&self) {
        self.changed.wait_while(&mut self.state.lock(), |it| !it.is_answered);
    }

    fn end(&self, outcome: Outcome) -> Outcome {
        self.state.lock().outcome = Some(outcome.clone());
        self.changed.notify_all();
        outcome
    }
}
