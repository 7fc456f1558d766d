//! Takes the destination through the handover.

use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use decant_api::{Milestone, Phase, VmOutcome};
use decant_protocol::handover::destination::{Action, Event, Found, Step};
use decant_protocol::handover::source::Step as Peer;
use decant_protocol::message::Reason;

use super::arrival::Arrival;
use super::memory::{GuestMemory, finals_path};
use super::session::Session;
use super::stage::Stage;
use crate::link::ArrivalGuard;
use crate::silence::{self, Silence, TICK};
use crate::{Custody, Error, Guest, Host, Move, record};

/// What the destination's other threads tell the driver.
pub enum Input {
    /// The source told its step.
    Heard(Peer, Option<Reason>),
    /// The source sent the device state.
    State(Vec<u8>),
    /// The VMM has loaded it.
    Loaded,
    /// The VMM has resumed the guest.
    Resumed,
    /// Every page is final.
    Whole,
    /// A page has waited this long for room on the tmpfs.
    Full(Duration),
    /// The memory or the VMM failed.
    Failed(Error),
}

pub type Inbox = crossbeam_channel::Sender<Input>;

pub struct Driver {
    host: Arc<Host>,
    this: Move,
    step: Step,
    guest: Option<Guest>,
    arrival: Option<Arc<Arrival>>,
    workers: Vec<JoinHandle<()>>,
    inbox: Inbox,
    inputs: crossbeam_channel::Receiver<Input>,
    silence: Silence,
    heard_at: Option<Instant>,
    is_stalled: bool,
    /// From the handover on, whoever sends to this host should keep its queue short.
    low_latency: Option<ArrivalGuard>,
    released: bool,
    resumed_at: Option<Instant>,
    /// Why the attempt ended.
    cause: Error,
}

impl Driver {
    pub fn new(
        host: &Arc<Host>,
        this: Move,
        step: Step,
        guest: Option<Guest>,
        stage: Option<Stage<GuestMemory>>,
    ) -> Self {
        let (inbox, inputs) = crossbeam_channel::unbounded();
        let started = stage
            .map(|stage| Arrival::start(this.clone(), stage, host.link.clone(), inbox.clone()));
        let (arrival, workers) = started.unzip();
        if let Some(arrival) = &arrival {
            host.arrivals.lock().insert(this.id(), arrival.clone());
        }
        Self {
            host: host.clone(),
            this,
            step,
            guest,
            arrival,
            workers: workers.unwrap_or_default(),
            inbox,
            inputs,
            silence: Silence::new(),
            heard_at: None,
            is_stalled: false,
            low_latency: (step == Step::Running).then(|| host.link.arrival()),
            released: false,
            resumed_at: None,
            cause: Error::Restarted,
        }
    }

    /// Carries on from a record. `failure` is why the guest's memory could not be taken over.
    pub fn restart(mut self, failure: Option<Error>) {
        if self.step.is_over() && self.guest.is_none() {
            return self.conclude();
        }
        if matches!(self.step, Step::Running | Step::Completed) {
            self.this.set_custody(Custody::Arriving);
        }
        crate::spawn("destination", move || {
            match failure {
                Some(error) => self.suffer(Event::Failed, error),
                None => self.apply(Event::Restarted(self.find_guest())),
            }
            self.run();
        });
    }

    fn find_guest(&self) -> Found {
        match &self.guest {
            None => Found::Nothing,
            // It is not asked, since it may be waiting for a page.
            Some(_) if !matches!(self.step, Step::Receiving | Step::Loaded) => Found::Started,
            Some(guest) => match guest.vmm.has_run() {
                Ok(false) => Found::Waiting,
                Ok(true) => Found::Started,
                Err(_) => Found::Nothing,
            },
        }
    }

    pub fn run(mut self) {
        while !self.step.is_over() {
            if let Ok(input) = self.inputs.recv_timeout(TICK) {
                self.receive(input);
            }
            self.advance();
            self.check();
        }
        self.finish();
    }

    fn receive(&mut self, input: Input) {
        match input {
            Input::Heard(Peer::Committed, _) if !self.this.try_commit() => {}
            // A guest that has all its pages no longer needs the source, whatever becomes of it.
            Input::Heard(..) if self.step == Step::Running && self.is_whole() => {}
            Input::Heard(peer, reason) => self.suffer(Event::Heard(peer), Error::from_peer(reason)),
            Input::State(state) if self.step == Step::Receiving => {
                self.low_latency = Some(self.host.link.arrival());
                self.ask_vmm("load", Input::Loaded, move |guest| Ok(guest.vmm.load(&state)?));
            }
            Input::Loaded => self.apply(Event::Loaded),
            Input::Resumed => {
                self.resumed_at = Some(Instant::now());
                self.tell();
                self.this.mark(Milestone::Resumed);
                if !self.is_whole() {
                    self.this.mark(Milestone::Postcopy);
                    self.this.save();
                }
            }
            // Giving up would now kill the VM, so room is waited for like a silent source.
            Input::Full(waited)
                if self.step == Step::Running
                    && silence::limit(&self.this.attempt().parameters, true)
                        .is_none_or(|limit| waited < limit) => {}
            Input::Full(_) => self.suffer(Event::Failed, decant_memory::Error::Full.into()),
            Input::Failed(error) if self.is_guest_alive() => self.suffer(Event::Failed, error),
            Input::Failed(_) | Input::State(_) | Input::Whole => {}
        }
    }

    fn advance(&mut self) {
        let Some(arrival) = self.arrival.clone().filter(|_| !self.step.is_over()) else { return };
        if self.is_whole() && !std::mem::replace(&mut self.released, true) {
            // Every page is right, so the guest may see them all, without their being published.
            let GuestMemory { ram, view, .. } = arrival.stage.memory();
            if let Err(error) = ram.check().and_then(|()| view.reveal_all()) {
                return self.suffer(Event::Failed, error.into());
            }
            arrival.waits.lock().end_where(|_| true, Instant::now());
        }
        let latency = arrival.waits.lock().latency();
        self.this.stats(|stats| stats.fault_latency = latency);
        if let Some(resumed_at) = self.resumed_at.filter(|_| self.released) {
            let postcopy = resumed_at.elapsed().as_micros() as u64;
            self.this.stats(|stats| stats.postcopy_us = Some(postcopy));
            return self.apply(Event::Whole);
        }
        let connected = self.session().is_some_and(|session| session.is_connected());
        self.this.set_phase(match (self.step, connected) {
            (Step::Running, true) if !self.is_stalled => Phase::PostcopyActive,
            (Step::Running, _) => Phase::PostcopyPaused,
            _ if self.low_latency.is_some() => Phase::Handover,
            (_, true) => Phase::Active,
            (_, false) => Phase::Setup,
        });
    }

    /// Looks for what no thread reports: requests, the guest's death, and the passing of time.
    fn check(&mut self) {
        let (session, committed) = (self.session(), self.step == Step::Running);
        if let Some(session) = &session {
            session.check_urgent();
        }
        let heard = self.arrival.as_ref().is_some_and(|arrival| arrival.activity.take());
        let has_pages = self.arrival.as_ref().is_some_and(|arrival| arrival.page_activity.take());
        let are_pings_progress = match self.step {
            // A source that is in doubt pings for ever, and will never send its commit again.
            Step::Loaded => false,
            // A source of the first release may leave one postcopy waiting until another has ended.
            Step::Running => session.is_some_and(|session| !session.can_fail_over),
            _ => true,
        };
        let progress = has_pages || (heard && are_pings_progress) || (committed && self.is_whole());
        let silence = self.silence.update(progress);
        self.is_stalled = self.this.show_silence(silence);
        if heard {
            self.heard_at = Some(Instant::now());
        }
        if silence::limit(&self.this.attempt().parameters, committed).is_some_and(|it| silence > it)
        {
            let cause = match self.heard_at.is_some_and(|at| at.elapsed() < silence / 2) {
                true if self.step == Step::Loaded => Error::NotCommitted(silence),
                true => Error::Stalled(silence),
                false => Error::Silent(silence, None),
            };
            self.suffer(Event::Failed, cause);
        }
        if self.this.is_cancelled() {
            self.suffer(Event::Cancel, Error::Abandoned);
        }
        if !self.is_guest_alive() {
            self.suffer(Event::Failed, decant_vmm::Error::Exited.into());
        }
    }

    /// Applies an event which, if it ends the attempt, does so for `cause`.
    fn suffer(&mut self, event: Event, cause: Error) {
        if self.step.on(event).0 != self.step {
            self.cause = cause;
            self.apply(event);
        }
    }

    /// Records, acts, and tells, in that order. An outcome is told by `finish`.
    fn apply(&mut self, event: Event) {
        let (step, action) = self.step.on(event);
        self.step = step;
        self.this.record(record::Step::Destination(step), self.guest.as_ref());
        match (action, &self.guest) {
            (Some(Action::Resume), Some(_)) => {
                let this = self.this.clone();
                self.ask_vmm("resume", Input::Resumed, move |guest| guest.resume(&this));
                self.this.mark(Milestone::Committed);
                self.this.set_custody(Custody::Arriving);
            }
            (Some(Action::Kill), Some(guest)) => guest.vmm.kill(),
            _ if !step.is_over() => self.tell(),
            _ => {}
        }
    }

    /// Calls the VMM on another thread, because it may wait for a page that never comes.
    fn ask_vmm(
        &self,
        name: &str,
        done: Input,
        call: impl FnOnce(&Guest) -> Result<(), Error> + Send + 'static,
    ) {
        let (guest, inbox) =
            (self.guest.clone().expect("a live attempt has a guest"), self.inbox.clone());
        crate::spawn(name, move || {
            _ = inbox.send(call(&guest).map_or_else(Input::Failed, |()| done))
        });
    }

    fn tell(&self) {
        self.this.publish(record::Step::Destination(self.step));
        if let Some(session) = self.session() {
            session.tell_step();
        }
    }

    fn session(&self) -> Option<Arc<Session>> {
        self.arrival.as_ref()?.session.lock().clone()
    }

    fn finish(mut self) {
        self.low_latency = None;
        if let Some(arrival) = &self.arrival {
            arrival.close();
        }
        self.conclude();
        self.host.arrivals.lock().remove(&self.this.id());
        for worker in self.workers.drain(..) {
            worker.join().expect("a worker thread panicked");
        }
        if let Some(guest) = self.guest.as_ref().filter(|_| self.step == Step::Completed) {
            guest.collapse();
            _ = std::fs::remove_file(finals_path(guest));
            self.this.set_custody(Custody::Running);
        }
        if let Some(session) = self.session() {
            drop(self);
            session.linger(silence::BEFORE_COMMIT);
        }
    }

    /// Makes the outcome known.
    fn conclude(&self) {
        let (vm_outcome, custody) = match self.step {
            Step::Completed if self.guest.is_some() => (None, Custody::Arriving),
            Step::Completed => (None, Custody::Dead),
            Step::Renounced => (Some(VmOutcome::Stayed), Custody::Gone),
            Step::Unknown => (Some(VmOutcome::InDoubt), Custody::Gone),
            Step::Lost => (Some(VmOutcome::Lost), Custody::Dead),
            Step::Receiving | Step::Loaded | Step::Running => unreachable!("it is over"),
        };
        self.this.end(vm_outcome.map(|vm_outcome| (vm_outcome, &self.cause)), custody);
        self.tell();
        self.this.save();
    }

    fn is_whole(&self) -> bool {
        self.arrival.as_ref().is_some_and(|arrival| arrival.stage.is_whole())
    }

    fn is_guest_alive(&self) -> bool {
        self.guest.as_ref().is_some_and(|guest| guest.vmm.is_alive())
    }
}
