//! The thread that runs a `Destination`: it passes the time in, and carries out the actions. It never
//! waits for the VMM, which may itself be waiting for a page.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::thread::JoinHandle;
use std::time::Instant;

use decant_api::{Phase, VmOutcome};
use decant_core::destination::{Action, Input};
use decant_core::recovery::Step;
use decant_core::timeout::TICK;
use decant_core::{Carrier, Cause, Status};
use decant_hold::Point;
use decant_memory::Ram;
use decant_protocol::PageSet;
use decant_protocol::handover::destination::Found;
use decant_protocol::message::ToSource;
use decant_threads::{NoThread, Queue, Reserved};

use super::arrival::{self, Arrival};
use super::connection::Expected;
use super::listener::Arrivals;
use super::load::Load;
use super::machine::Machine;
use super::memory::{GuestMemory, finals_path};
use super::relay::Relay;
use super::stage::Stage;
use crate::host::Host;
use crate::link::{ArrivalGuard, Link, Membership};
use crate::remnants::Remnants;
use crate::{Error, Guest, Move, priority};

/// What a move must have before it begins. After its commit it needs no other thread but one for each
/// new connection.
pub struct Threads {
    runner: Reserved,
    queue: Queue,
    arrival: arrival::Threads,
}

impl Threads {
    pub fn reserve() -> Result<Self, NoThread> {
        let (runner, queue) = (Reserved::new("destination")?, Queue::with_spare()?);
        Ok(Self { runner, queue, arrival: arrival::Threads::reserve()? })
    }
}

pub struct Runner {
    queue: Queue,
    /// Started early: a busy agent can take 20 ms to start a thread, and the guest is paused by then.
    load_thread: Option<Reserved>,
    resume_thread: Option<Reserved>,
    link: Link,
    remnants: Arc<Remnants>,
    /// The RAM that an earlier agent was filling, if the guest has not run.
    abandoned_ram: Option<Ram>,
    is_open: Arc<AtomicBool>,
    /// Such a VMM takes all its memory as it starts, so a retry would need the VM's size twice.
    is_preallocated: bool,
    /// The host's count, and what it was at the last reading.
    dropped_callers: (Arc<AtomicUsize>, usize),
    arrivals: Arrivals,
    this: Move,
    machine: Arc<Machine>,
    guest: Option<Guest>,
    /// `None` once no more pages are taken.
    arrival: Option<Arc<Arrival>>,
    /// `None` in a later agent, if the guest may have run.
    relay: Option<Arc<Relay>>,
    threads: Vec<JoinHandle<()>>,
    /// From the handover on, whoever sends to this host should keep its queue short.
    low_latency: Option<ArrivalGuard>,
    /// `None` once no more pages are taken.
    membership: Option<Membership>,
    published: Option<Status>,
}

impl Runner {
    pub fn spawn(
        reserved: Threads,
        host: &Host,
        arrivals: &Arrivals,
        this: Move,
        machine: Arc<Machine>,
        guest: Option<Guest>,
        stage: Option<Stage<GuestMemory>>,
    ) {
        let _span = this.span().entered();
        let start = |(stage, guest)| {
            Arrival::start(reserved.arrival, this.clone(), machine.clone(), guest, stage)
        };
        let (arrival, threads) = stage.zip(guest.clone()).map(start).unzip();
        let waiting = guest.as_ref().filter(|_| !this.has_begun_handover());
        let relay = waiting.map(|guest| Relay::new(guest.vmm.clone()));
        if arrival.is_some() || this.carrier() == Carrier::Qemu {
            let invitation = guest.as_ref().and_then(|guest| guest.vmm.invitation());
            let (machine, arrival, relay) = (machine.clone(), arrival.clone(), relay.clone());
            let expected = Expected { this: this.clone(), machine, arrival, invitation, relay };
            arrivals.lock().insert(this.id(), expected);
        }
        let abandoned_ram = waiting.filter(|_| arrival.is_none()).and_then(|it| it.open_ram().ok());
        let runner = Self {
            remnants: host.remnants.clone(),
            abandoned_ram,
            queue: reserved.queue,
            load_thread: None,
            resume_thread: None,
            link: host.link.clone(),
            is_open: host.is_open.clone(),
            is_preallocated: waiting.is_some_and(|guest| guest.vmm.is_preallocated()),
            dropped_callers: (host.dropped_callers.clone(), host.dropped_callers.load(Relaxed)),
            arrivals: arrivals.clone(),
            membership: Some(host.link.join(this.id())),
            this,
            machine,
            guest,
            arrival,
            relay,
            threads: threads.unwrap_or_default(),
            low_latency: None,
            published: None,
        };
        reserved.runner.run(move || runner.run());
    }

    fn run(mut self) {
        // It keeps the timeouts, and takes a long wait for a processor for a freeze of its host.
        priority::raise();
        if !self.this.has_begun_handover() {
            [self.load_thread, self.resume_thread] =
                ["load", "resume"].map(|it| Reserved::new(it).ok());
        }
        let mut next_readings = Instant::now();
        while !self.act() {
            self.machine.wait(next_readings);
            if Instant::now() >= next_readings {
                self.take_readings();
                self.queue.retry();
                next_readings = Instant::now() + TICK;
            }
        }
    }

    /// Carries out every action, then shows the status. Says whether the attempt is finished.
    fn act(&mut self) -> bool {
        loop {
            let (action, status, is_finished) =
                self.machine.with(|it| (it.poll_action(), it.status(), it.is_finished()));
            let Some(action) = action else {
                self.publish(status);
                return is_finished;
            };
            self.carry_out(action);
        }
    }

    fn carry_out(&mut self, action: Action) {
        match action {
            Action::Record(step) => self.this.record(Step::Destination(step), self.guest.as_ref()),
            Action::Mark(milestone) => self.this.mark(milestone),
            Action::Publish => self.publish(self.machine.with(|it| it.status())),
            Action::Save => self.this.save(),
            Action::Acknowledge => self.this.acknowledge(),

            Action::ProbeGuest => self.call_vmm("probe", |guest| {
                Ok(Input::Probed(match guest.vmm.has_run() {
                    Ok(false) => Found::Waiting,
                    Ok(true) => Found::Started,
                    Err(_) => Found::Nothing,
                }))
            }),
            Action::LoadGuest(state) => {
                self.arrival.iter().for_each(|arrival| arrival.on_paused());
                let progress = self.begin_load();
                let this = self.this.clone();
                let load = self.answering(move |guest| {
                    guest.vmm.load(&state)?;
                    Point::BeforeCommit.wait(&this.attempt().vm.name, || !guest.vmm.is_alive());
                    let stands = progress.lock().succeeds();
                    Ok(if stands { Input::Loaded } else { Input::Failed(Cause::GuestExited) })
                });
                // Not on the spare thread, where it could hold up the kill. Nothing is committed yet.
                let thread = Reserved::or_new(self.load_thread.take(), "load");
                if let Err(error) = thread.map(|thread| thread.run(load)) {
                    self.machine.handle(Input::Failed(Error::from(error).into()));
                }
            }
            Action::ResumeGuest => {
                // The source must not write to the disks of a guest that runs here.
                self.relay.iter().for_each(|relay| relay.close());
                let this = self.this.clone();
                let progress = self.begin_load();
                let resume = self.answering(move |guest| {
                    Point::BeforeResume.wait(&this.attempt().vm.name, || !guest.vmm.is_alive());
                    let resumed = this.resume(guest);
                    // An exit that it does not report is found with the next readings.
                    *progress.lock() = Load::Idle;
                    match resumed {
                        Err(Error::Vmm(decant_vmm::Error::Refused(why))) => {
                            Ok(Input::Refused(Cause::GuestEnded(why)))
                        }
                        resumed => resumed.map(|()| Input::Resumed),
                    }
                });
                match self.resume_thread.take() {
                    Some(thread) => drop(thread.run(resume)),
                    None => self.queue.run("resume", resume),
                }
            }
            Action::DefineGuest => {
                let this = self.this.clone();
                self.call_vmm("define", move |guest| {
                    this.define(guest, || guest.vmm.is_alive()).map(Input::Defined)
                });
            }
            Action::KillGuest => {
                let this = self.this.clone();
                self.call_vmm("kill", move |guest| {
                    guest.vmm.kill();
                    let never_ran = match guest.vmm.post_mortem() {
                        decant_vmm::PostMortem::Untraced => return Ok(Input::Untraced),
                        found => found == decant_vmm::PostMortem::NeverRan,
                    };
                    if !never_ran && guest.vmm.has_shut_down() {
                        this.note_shutdown(guest);
                        return this.define(guest, || true).map(Input::ShutDown);
                    }
                    Ok(Input::Killed { never_ran })
                });
            }
            Action::RestoreGuest => {
                let threads = std::mem::take(&mut self.threads);
                self.call_vmm("restore", |guest| {
                    threads.into_iter().for_each(|it| it.join().expect("a fault thread panicked"));
                    guest.collapse();
                    _ = std::fs::remove_file(finals_path(guest));
                    Ok(Input::Restored)
                });
            }

            Action::RevealPages => self.arrival().reveal_all(),
            Action::RepeatFaults => self.arrival.iter().for_each(|it| it.repeat_faults()),
            Action::ClosePages => {
                self.membership = None;
                self.relay.iter().for_each(|relay| relay.close());
                self.update_stats();
                self.arrival.iter().for_each(|arrival| arrival.close());
                self.leave_remnant();
            }
            Action::Send(id, message) => {
                if message == ToSource::UrgentStalled {
                    tracing::warn!("the urgent connection has stalled");
                }
                self.machine.send(id, &message);
            }
        }
    }

    /// Lets go of the guest's RAM. If the attempt has failed, that may serve a retry.
    fn leave_remnant(&mut self) {
        let (arrival, abandoned_ram) = (self.arrival.take(), self.abandoned_ram.take());
        let (attempt, failure) = (self.this.attempt(), self.machine.with(|it| it.status().failure));
        let may_retry = failure
            .is_some_and(|(outcome, cause)| outcome == VmOutcome::Stayed && cause.invites_retry());
        let Some(guest) = self.guest.as_ref().filter(|_| may_retry && !self.is_preallocated) else {
            return self.remnants.forget(&attempt.vm.name);
        };
        let (ram, chunks) = match (arrival, abandoned_ram) {
            (Some(arrival), _) => {
                (arrival.stage.memory().ram.clone(), arrival.stage.filled_chunks())
            }
            (None, Some(ram)) => {
                let chunks =
                    PageSet::of(ram.all().end, ram.likely_data_in(ram.all()).unwrap_or_default());
                (ram.into(), chunks)
            }
            (None, None) => return,
        };
        self.remnants.keep(attempt, guest.regions(), ram, chunks);
    }

    /// Leaves the VMM's exit for its next call to report.
    fn begin_load(&self) -> Arc<parking_lot::Mutex<Load>> {
        let progress = self.arrival.as_ref().map(|it| it.load.clone()).unwrap_or_default();
        *progress.lock() = Load::Pending;
        progress
    }

    /// Looks for what no thread reports.
    fn take_readings(&mut self) {
        let is_alive = self.guest.as_ref().is_some_and(|guest| guest.vmm.is_alive());
        self.arrival.iter().for_each(|arrival| arrival.report_if_whole());
        self.machine.read_traffic();
        if !is_alive {
            let cause = self.guest.as_ref().map_or(Cause::GuestExited, Guest::cause_of_exit);
            self.machine.with(|it| it.handle(Input::Failed(cause), Instant::now()));
        }
        let dropped = self.dropped_callers.0.load(Relaxed);
        if std::mem::replace(&mut self.dropped_callers.1, dropped) != dropped {
            self.machine.with(|destination| destination.on_caller_dropped());
        }
        // While a restarted agent is still recovering its other VMs, no source can be heard.
        if self.is_open.load(Relaxed) {
            self.machine.with(|destination| destination.on_tick(Instant::now()));
        }
        self.update_stats();
    }

    fn update_stats(&self) {
        if let Some(arrival) = &self.arrival {
            let latency = arrival.waits.lock().latency();
            let (ram, bytes) = (&arrival.stage.memory().ram, arrival.stage.first_round_bytes());
            let is_retainable = !self.is_preallocated && self.remnants.would_keep(ram, bytes);
            self.this.stats(|stats| {
                stats.fault_latency = latency;
                stats.retainable_bytes = if is_retainable { bytes } else { 0 };
            });
        }
    }

    fn publish(&mut self, status: Status) {
        if self.published.as_ref() == Some(&status) {
            return;
        }
        match status.phase {
            Phase::Handover | Phase::PostcopyActive | Phase::PostcopyPaused => {
                self.low_latency.get_or_insert_with(|| self.link.arrival());
            }
            _ => self.low_latency = None,
        }
        self.this.publish(&status);
        // From now on the listener tells the outcome from the record.
        if status.phase.is_over() {
            self.arrivals.lock().remove(&self.this.id());
        }
        self.published = Some(status);
    }

    fn call_vmm(
        &self,
        name: &str,
        call: impl FnOnce(&Guest) -> Result<Input, Error> + Send + 'static,
    ) {
        let call = self.answering(call);
        self.queue.run(name, || {
            priority::reset();
            call()
        });
    }

    /// Passes the outcome of `call` to the machine. Its thread inherits the runner's priority, which only the
    /// calls in the guest's pause should keep.
    fn answering<C>(&self, call: C) -> impl FnOnce() + use<C>
    where
        C: FnOnce(&Guest) -> Result<Input, Error>,
    {
        let guest = self.guest.clone().expect("the machine asks nothing of a guest that is absent");
        let machine = self.machine.clone();
        move || {
            let answer = call(&guest).unwrap_or_else(|error| Input::Failed(guest.cause_of(error)));
            machine.handle(answer);
        }
    }

    fn arrival(&self) -> &Arrival {
        self.arrival.as_ref().expect("an attempt that is not over takes pages")
    }
}
