//! Fires a fleet's list of faults. Each has a thread that waits for its event, injects it, and heals it.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Result, bail};
use decant_api::{Migration, MigrationId, Milestone};
use decant_memory::PAGE_BYTES;
use parking_lot::Mutex;
use rustix::process::Signal;

use super::inject::{Snapshot, inject, on_link};
use crate::clock::{self, Seconds};
use crate::guest::Step;
use crate::guest::wire::Event;
use crate::history::{Attempt, FaultState, Harm, History, VmHistory};
use crate::progress::progress;
use crate::testbed::{Flows, Host, Injected, Records, Testbed};
use crate::workload::{Channel, Connection, Fault, Kind, Target, Trigger};

/// How long the agents may take to report a migration that has already reached a guest's handover.
const REPORT_DELAY: Seconds = 1.0;
/// How long a migration that has begun to copy may take to report its first connections.
const FIRST_DIALS: Seconds = 10.0;
/// A connection stays on its detour this long after the flip, in case the packet is sent again.
const RETRANSMISSION: Seconds = 0.3;

/// The threads of a run's faults.
pub struct Faults {
    testbed: Arc<Testbed>,
    threads: Vec<JoinHandle<()>>,
}

impl Faults {
    /// From now on, each fault fires when its time comes.
    pub fn arm(testbed: &Arc<Testbed>) -> Self {
        let count = testbed.fleet.faults.len();
        // A device can take seconds to make on a busy machine, in which a move could end.
        for fault in &testbed.fleet.faults {
            if let (Kind::Slow(gbit), Target::Connection(_)) = (fault.kind, &fault.target)
                && let Some(vm) = fault.vm.as_ref().and_then(|vm| testbed.fleet.vm(vm))
            {
                // If this fails the fault tries again, and says why.
                _ = testbed.host(&vm.host).with_link(|link| link.prepare_slow_stream(gbit));
            }
        }
        testbed.log.write(|history| {
            history.faults = vec![FaultState::default(); count];
            let holding = testbed.fleet.faults.iter().enumerate();
            let holding = holding.filter(|(_, it)| it.after_s == 0.0 || it.kind == Kind::Withhold);
            history.holds =
                holding.filter_map(|(index, fault)| Some((index, fault.step()?))).collect();
        });
        let stand_ins = Arc::new(Mutex::default());
        let spawn = |index| {
            let (testbed, stand_ins) = (testbed.clone(), stand_ins.clone());
            thread::spawn(move || {
                let fault = &testbed.fleet.faults[index];
                let result = Runner { testbed: &testbed, fault, index, stand_ins }.act();
                testbed.log.write(|history| {
                    let state = &mut history.faults[index];
                    (state.pending, state.finished) = (false, Some(clock::now()));
                    let mishap = result.err().map(|error| format!("the {fault} failed: {error:#}"));
                    history.mishaps.extend(mishap);
                });
            })
        };
        Self { testbed: testbed.clone(), threads: (0..count).map(spawn).collect() }
    }

    /// Calls off the faults that have not fired, and heals now those that were to heal later.
    pub fn disarm(self) {
        self.testbed.log.write(|history| {
            history.disarmed = true;
            history.holds.clear();
        });
        for thread in self.threads {
            thread.join().expect("a fault does not panic");
        }
    }
}

struct Runner<'a> {
    testbed: &'a Testbed,
    fault: &'a Fault,
    index: usize,
    /// The streams that any fault has taken in place of its own.
    stand_ins: Arc<Mutex<BTreeSet<SocketAddr>>>,
}

impl<'a> Runner<'a> {
    fn act(&self) -> Result<()> {
        let mut records = Vec::new();
        if self.fault.kind == Kind::Rollback && self.await_event(Trigger::Copy).is_some() {
            records = self.testbed.hosts.iter().map(|host| (host, host.records())).collect();
        }
        let Some(raised) = self.await_event(self.fault.when) else { return Ok(()) };
        self.update(|state| state.pending = true);
        let migration = self.migration(raised);
        if !self.sleep_until(raised + self.fault.after_s) {
            return Ok(());
        }
        if self.fault.when == Trigger::Copy {
            migration.iter().for_each(|migration| self.await_connections(migration.id));
        }
        let fired = clock::now();
        self.update(|state| state.fired = Some(fired));
        // A delayed cancel is for the VM's current migration, which may be newer than the event's.
        let is_late_cancel = self.fault.kind == Kind::Cancel && self.fault.after_s > 0.0;
        let migration = if is_late_cancel { self.migration(fired) } else { migration };
        let injected = match self.target(migration.as_ref()) {
            Some((host, flows)) => {
                let records = records.iter().find(|(of, _)| of.name == host.name);
                match flows {
                    Some(flows) if self.fault.kind == Kind::Withhold => {
                        let peer = migration.as_ref().expect("connections have a migration");
                        self.withhold(host, self.testbed.host(&peer.destination), &flows)
                            .map(Injected::once)
                    }
                    Some(flows) => self.inject_on_live_flows(host, &flows, migration.as_ref()),
                    None => {
                        self.inject_on_host(host, migration.as_ref(), records.map(|(_, it)| it))
                    }
                }
            }
            None => Ok(Injected::once(false)),
        };
        self.release_guest();
        let injected = injected?;
        self.update(|state| state.acted = injected.acted);
        progress(format_args!(
            "fault: {}{}",
            self.fault,
            if injected.acted { "" } else { " (missed)" }
        ));
        if let Some(for_s) = self.fault.for_s {
            self.sleep_until(fired + for_s);
            (injected.heal)()?;
        }
        Ok(())
    }

    /// Returns when the event first happened, unless the run ends first.
    fn await_event(&self, trigger: Trigger) -> Option<Seconds> {
        self.testbed.log.wait_for(f64::INFINITY, |history| {
            let vm = self.vm(history);
            let attempts = vm.iter().flat_map(|vm| &vm.attempts);
            let first = |milestone| attempts.clone().find_map(|attempt| attempt.at(milestone));
            let raised = match trigger {
                Trigger::Drain => history.drain_started,
                Trigger::Setup => first(Milestone::Started),
                Trigger::Copy => first(Milestone::Copying),
                Trigger::Throttle => attempts.clone().find_map(|attempt| attempt.throttled),
                Trigger::Postcopy => first(Milestone::Postcopy),
                Trigger::Completed => attempts.clone().find_map(|attempt| attempt.completed),
                Trigger::Step(step) => vm
                    .iter()
                    .flat_map(|vm| &vm.copies)
                    .find_map(|copy| copy.told(&Event::Reached(step))),
            };
            if history.disarmed { Some(None) } else { raised.map(Some) }
        })?
    }

    /// The migration that was the VM's latest at that moment.
    fn migration(&self, moment: Seconds) -> Option<Migration> {
        let latest = |history: &History| {
            let begun = |attempt: &&Attempt| attempt.at(Milestone::Started) <= Some(moment);
            self.vm(history)?.attempts.iter().rfind(begun).cloned()
        };
        if matches!(self.fault.when, Trigger::Step(_)) {
            self.testbed.log.wait_until(clock::now() + REPORT_DELAY, |history| {
                let open =
                    |attempt: Attempt| attempt.at(Milestone::Ended).is_none_or(|at| at > moment);
                latest(history).is_some_and(open)
            });
        }
        latest(&self.testbed.log.read()).map(|attempt| attempt.view().clone())
    }

    /// A source reports that it copies as soon as it has its turn, which may be before its dials have ended.
    fn await_connections(&self, id: MigrationId) {
        let named = match &self.fault.target {
            Target::Connection(it) => std::slice::from_ref(it),
            Target::AllBut(spared) => &spared[..],
            _ => return,
        };
        self.testbed.log.wait_until(clock::now() + FIRST_DIALS, |history| {
            let Some(attempt) = self.attempt(history, id) else { return true };
            history.disarmed
                || is_past_precopy(attempt)
                || named.iter().all(|connection| port(attempt, connection).is_some())
        });
    }

    /// The host to act on and, unless the target is the whole host, which of its connections.
    fn target(&self, migration: Option<&Migration>) -> Option<(&'a Host, Option<Flows>)> {
        let port = |connection: &Connection| {
            port(self.attempt(&self.testbed.log.read(), migration?.id)?, connection)
        };
        let (host, flows) = match &self.fault.target {
            Target::Host(name) => (name, None),
            Target::Source => (&migration?.source, None),
            Target::Destination => (&migration?.destination, None),
            Target::Connection(it) => (&migration?.source, Some(Flows::One(port(it)?))),
            Target::AllBut(spared) => {
                let peer = self.testbed.host(&migration?.destination).address.ip();
                let ports = spared.iter().map(port).collect::<Option<_>>()?;
                (&migration?.source, Some(Flows::AllBut(peer, ports)))
            }
        };
        Some((self.testbed.host(host), flows))
    }

    /// On a busy machine a source can replace a stream before a fault that was due with its first page is in place.
    fn inject_on_live_flows(
        &self,
        host: &'a Host,
        flows: &Flows,
        migration: Option<&Migration>,
    ) -> Result<Injected<'a>> {
        let Fault { kind, when, after_s, ref target, .. } = *self.fault;
        let may_move = (when, after_s) == (Trigger::Copy, 0.0)
            && matches!(kind, Kind::Cut | Kind::Slow(_))
            && matches!(target, Target::Connection(Connection::Stream(_)));
        let mut injected = self.inject_on_flows(host, flows)?;
        while may_move
            && !injected.acted
            && let Some(port) = migration.and_then(|it| self.take_stand_in(it.id))
        {
            injected = self.inject_on_flows(host, &Flows::One(port))?;
        }
        Ok(injected)
    }

    /// The port of the newest stream that no fault names or has taken, so long as precopy lasts.
    fn take_stand_in(&self, id: MigrationId) -> Option<u16> {
        let history = self.testbed.log.read();
        let attempt = self.attempt(&history, id).filter(|it| !is_past_precopy(it))?;
        let is_named = |index| {
            let mut targets = self.testbed.fleet.faults.iter().map(|it| &it.target);
            targets.any(|it| *it == Target::Connection(Connection::Stream(index)))
        };
        let mut streams = attempt.source.as_ref()?.stream_addresses.iter().enumerate();
        let free =
            streams.rfind(|&(index, &it)| !is_named(index) && self.stand_ins.lock().insert(it));
        free.map(|(_, address)| address.port())
    }

    /// A fault on some connections is no outage of their host, and so excuses no lost VM.
    fn inject_on_flows(&self, host: &'a Host, flows: &Flows) -> Result<Injected<'a>> {
        let Fault { kind, direction, .. } = *self.fault;
        match (kind, flows) {
            (Kind::Reset, &Flows::One(port)) => {
                return host.with_link(|link| link.reset(Some(port))).map(Injected::once);
            }
            (Kind::Corrupt, &Flows::One(port)) => {
                return self.corrupt(host, Some(port)).map(Injected::once);
            }
            _ => {}
        }
        let mut is_open = false;
        let injected = on_link(host, |link| {
            let heal = match (kind, flows) {
                (Kind::Cut, _) => link.cut_flows(flows, direction),
                (Kind::DropLarge, _) => link.drop_large_on(flows, direction),
                (Kind::Slow(gbit), &Flows::One(port)) => link.slow(Some(port), gbit),
                _ => bail!("that kind cannot act on those connections"),
            }?;
            // Ahead of other faults' tools, or the source could have replaced a stream for this very fault.
            for &port in flows.ports() {
                is_open = is_open || link.is_open(port)?;
            }
            Ok(heal)
        })?;
        if is_open {
            return Ok(injected);
        }
        // With no connection left to spare, it would be a silence that the checker knows nothing of.
        (injected.heal)().map(|()| Injected::once(false))
    }

    /// Returns whether the connections held a page's worth of data at the pause.
    fn withhold(&self, source: &Host, destination: &Host, flows: &Flows) -> Result<bool> {
        let heal = source.with_link(|link| link.cut_flows(flows, self.fault.direction))?;
        let is_paused = self.await_event(Trigger::Step(Step::Pause)).is_some();
        let unacknowledged = || source.with_link(|link| link.unacknowledged_bytes(flows));
        let withheld = unacknowledged()?;
        source.with_link(|_| heal())?;
        let unread = || destination.with_link(|link| link.unread_bytes(flows));
        while unacknowledged()? + unread()? > 0 && self.sleep_until(clock::now() + 0.02) {}
        Ok(is_paused && withheld >= PAGE_BYTES)
    }

    fn inject_on_host(
        &self,
        host: &'a Host,
        migration: Option<&Migration>,
        records: Option<&Records>,
    ) -> Result<Injected<'a>> {
        let (testbed, kind) = (self.testbed, self.fault.kind);
        let order = || migration.is_some_and(|it| self.order(it.id));
        // The checker is told of faults on the link here. The host tells it of the others.
        let harm = match kind {
            Kind::GuestExit => return self.kill_guest(host).map(Injected::once),
            Kind::Corrupt => return self.corrupt(host, None).map(Injected::once),
            Kind::Hurry => return Ok(Injected::once(order())),
            Kind::Cancel => {
                let source = migration.map(|it| it.source.clone());
                let heal = move || source.map_or(Ok(()), |it| repeat_drain(testbed, &it));
                return Ok(Injected { acted: order(), heal: Box::new(heal) });
            }
            Kind::Reset => Harm::Reset,
            Kind::Cut => Harm::Cut,
            Kind::Slow(_) => Harm::Slowed,
            Kind::NoConnect => Harm::NoConnect,
            Kind::DropLarge => Harm::DropLarge,
            _ => return inject(testbed, kind, host, Snapshot { records, store: &[] }),
        };
        let end_outage = host.suffer(harm);
        let Injected { acted, heal } = inject(testbed, kind, host, Snapshot::default())?;
        if kind == Kind::Reset {
            return end_outage().map(|()| Injected::once(acted));
        }
        Ok(Injected { acted, heal: Box::new(move || heal().and_then(|()| end_outage())) })
    }

    fn kill_guest(&self, host: &Host) -> Result<bool> {
        let victim = self.vm(&self.testbed.log.read()).and_then(|vm| {
            let copy = vm.copies.iter().rfind(|copy| copy.hello.host == host.name)?;
            copy.exited.is_none().then(|| copy.hello.clone())
        });
        let Some(victim) = victim else { return Ok(false) };
        let heal = host.suffer(Harm::GuestKilled(victim.vm.clone()));
        let killed = victim.signal(Signal::KILL);
        heal().map(|()| killed)
    }

    /// Flips a bit, and returns whether enough was sent for that before the run ended.
    fn corrupt(&self, host: &Host, stream: Option<u16>) -> Result<bool> {
        let (flip, heal) = host.with_link(|link| link.corrupt(stream))?;
        self.release_guest();
        // Waiting for bytes that may never come must not keep a blocked drain from ending.
        self.update(|state| state.pending = false);
        while !flip.is_done() && self.sleep_until(clock::now() + 0.005) {}
        self.sleep_until(clock::now() + RETRANSMISSION);
        heal().map(|()| flip.is_done())
    }

    /// Gives an operator's order, and returns whether it was taken.
    fn order(&self, id: MigrationId) -> bool {
        let (api, kind) = (self.testbed.api.clone(), self.fault.kind);
        let order = self.testbed.runtime.spawn(async move {
            if kind == Kind::Cancel { api.cancel(id).await } else { api.postcopy(id).await }
        });
        // An agent that is waiting for a held guest may answer only once the guest goes on.
        thread::sleep(Duration::from_millis(20));
        self.release_guest();
        matches!(self.testbed.runtime.block_on(order), Ok(Ok(_)))
    }

    fn release_guest(&self) {
        self.testbed.log.write(|history| history.holds.remove(&self.index));
    }

    /// Returns false if the run ends first.
    fn sleep_until(&self, moment: Seconds) -> bool {
        !self.testbed.log.wait_until(moment, |history| history.disarmed)
    }

    fn update(&self, change: impl FnOnce(&mut FaultState)) {
        self.testbed.log.write(|history| change(&mut history.faults[self.index]));
    }

    fn vm<'h>(&self, history: &'h History) -> Option<&'h VmHistory> {
        history.vms.get(self.fault.vm.as_ref()?)
    }

    fn attempt<'h>(&self, history: &'h History, id: MigrationId) -> Option<&'h Attempt> {
        self.vm(history)?.attempts.iter().find(|attempt| attempt.id() == id)
    }
}

fn is_past_precopy(attempt: &Attempt) -> bool {
    attempt.at(Milestone::Paused).or(attempt.at(Milestone::Ended)).is_some()
}

/// The source's port of a connection, if it has reported one.
fn port(attempt: &Attempt, connection: &Connection) -> Option<u16> {
    let Migration { stream_addresses: streams, channels, .. } = attempt.source.as_ref()?;
    let address = match *connection {
        Connection::Stream(index) => streams.get(index).copied(),
        Connection::Channel(Channel::Urgent) => channels.urgent,
        Connection::Channel(Channel::Control) => channels.control,
    };
    Some(address?.port())
}

/// Repeats a drain after a cancel. A rollout has no such command, and retries by itself.
fn repeat_drain(testbed: &Testbed, host: &str) -> Result<()> {
    let is_draining = {
        let history = testbed.log.read();
        !history.disarmed && !history.drained.contains_key(host)
    };
    if is_draining && testbed.fleet.drains(host) && !testbed.fleet.is_rollout() {
        progress(format_args!("repeating the drain of {host}"));
        testbed.insist(async |api| api.drain(host).await)?;
    }
    Ok(())
}
