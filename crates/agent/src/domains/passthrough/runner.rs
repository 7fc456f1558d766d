//! Carries out one [`Passage`]'s decisions, on a thread of its own.

use std::sync::Arc;
use std::time::{Duration, Instant};

use decant_api::agent::{Arrival, GrantedArrival};
use decant_domain::passthrough::{
    Action, Answer, Error, Here, Passage, Record, SourceCopy, There, take_late_reply, watch_pause,
};
use decant_http::AgentClient;
use parking_lot::MutexGuard;

use super::{CALL_DELAY, HELD, OpenPassage, POLL_INTERVAL, Passages, ended};
use crate::grant;
use crate::peers::PeerError;

/// The interval while a copy is held, or its destination is away.
const IDLE_INTERVAL: Duration = Duration::from_secs(2);

const STALE: &str = "the destination's copy stays paused, since the guest may have run on here after \
                     it was sent; `virsh destroy` it there, or `virsh resume` it if you know better";
const NO_AUTOSTART: &str = "the domain has ended here, and may run elsewhere, so its autostart is off \
                            until it is started here, or until `decant vm resolve --resume --local`";

#[derive(Debug, thiserror::Error)]
enum StepError {
    #[error(transparent)]
    Source(#[from] Error),
    #[error(transparent)]
    Destination(#[from] PeerError),
}

struct Runner {
    passages: Arc<Passages>,
    open: Arc<OpenPassage>,
    copy: Option<SourceCopy>,
    began: Instant,
    last_woken: Instant,
    /// Whether libvirt's job was seen to have sent anything.
    has_reached_qemu: bool,
    /// The last warning, which is not repeated.
    warned: String,
}

/// `copy` has followed the domain's events since before the call. A later agent has none.
pub fn spawn(passages: &Arc<Passages>, open: Arc<OpenPassage>, copy: Option<SourceCopy>) {
    if open.record.copies_disks {
        let (libvirt, open) = (passages.libvirt.clone(), open.clone());
        decant_threads::BACKGROUND.run("late-reply", move || {
            if let Err(error) = take_late_reply(&libvirt, &open.record, || open.passage().is_over())
            {
                tracing::debug!(vm = open.record.name, %error, "has not taken QEMU's monitor");
            }
        });
    }
    let watched = open.clone();
    decant_threads::BACKGROUND
        .run("pause-watch", move || watch_pause(&watched.record, || watched.passage().is_over()));
    let (passages, began) = (passages.clone(), Instant::now());
    let mut runner = Runner {
        passages,
        open,
        copy,
        began,
        last_woken: began,
        has_reached_qemu: false,
        warned: String::new(),
    };
    decant_threads::BACKGROUND.run("passage", move || runner.run());
}

impl Runner {
    fn run(&mut self) {
        self.await_reply();
        let open = self.open.clone();
        loop {
            self.wake_failed_migration();
            let outcome = self.with_copy(Self::step);
            if let Err(error) = &outcome {
                self.warn(&format!("libvirt's migration waits: {error}"));
            }
            let mut status = open.status.lock();
            status.stuck_since =
                outcome.is_err().then(|| status.stuck_since.unwrap_or_else(Instant::now));
            if status.stuck_since.is_some_and(|it| it.elapsed() > Passage::PATIENCE) {
                status.passage.on_stuck();
            }
            open.changed.notify_all();
            let interval = match outcome {
                _ if status.passage.is_over() => return,
                Ok(Action::End) => continue,
                _ if status.passage.needs_agent() => POLL_INTERVAL,
                _ => IDLE_INTERVAL,
            };
            open.changed.wait_for(&mut status, interval);
        }
    }

    /// Meanwhile it notes that the job has opened, so that a lost reply leaves no call to be waited for.
    fn await_reply(&mut self) {
        let open = self.open.clone();
        let mut status = open.status.lock();
        while status.is_call_open && !self.has_reached_qemu {
            drop(status);
            self.wake_failed_migration();
            let sent = self.with_copy(|_, copy| Ok(copy.sent_bytes()?));
            status = open.status.lock();
            if let Ok(Some(bytes)) = sent {
                self.has_reached_qemu = bytes > 0;
                status.passage.on_look(Here::Migrating, self.began.elapsed());
            }
            open.changed.wait_while_for(&mut status, |it| it.is_call_open, POLL_INTERVAL);
        }
        while open
            .changed
            .wait_while_for(&mut status, |it| it.is_call_open, POLL_INTERVAL)
            .timed_out()
        {
            MutexGuard::unlocked(&mut status, || {
                self.abort_if_suspended();
                self.wake_failed_migration();
            });
        }
        open.changed.wait_while_for(&mut status, |it| it.passage.reply().is_none(), CALL_DELAY);
    }

    /// See [`Passage::on_suspended`].
    fn abort_if_suspended(&mut self) {
        if let Some(copy) = &mut self.copy
            && copy.is_suspended().unwrap_or(false)
        {
            self.open.status.lock().passage.on_suspended();
            copy.abort();
        }
    }

    /// See [`SourceCopy::wake_failed_migration`]. libvirt refuses it if the job has just ended, and the next step
    /// meets any other failure.
    fn wake_failed_migration(&mut self) {
        if let Some(copy) = &mut self.copy
            && self.last_woken.elapsed() >= IDLE_INTERVAL
        {
            _ = copy.wake_failed_migration();
            self.last_woken = Instant::now();
        }
    }

    /// Connects again if need be, and tells the passage of any gap in its events.
    fn with_copy<T>(
        &mut self,
        work: impl FnOnce(&mut Self, &mut SourceCopy) -> Result<T, StepError>,
    ) -> Result<T, StepError> {
        let connect = || SourceCopy::open(&self.passages.libvirt, &self.open.record);
        let outcome =
            self.copy.take().map_or_else(connect, Ok).map_err(Into::into).and_then(|mut copy| {
                let outcome = work(self, &mut copy);
                self.take_events(&mut copy);
                self.copy = Some(copy).filter(|it| outcome.is_ok() || !it.is_closed());
                outcome
            });
        if self.copy.is_none() {
            let has_exited =
                matches!(&outcome, Err(StepError::Source(it)) if it.has_libvirtd_exited());
            self.open.status.lock().passage.on_gap(has_exited);
        }
        outcome
    }

    fn take_events(&self, copy: &mut SourceCopy) {
        let mut status = self.open.status.lock();
        copy.take_events().into_iter().for_each(|event| status.passage.on_event(event));
    }

    fn step(&mut self, copy: &mut SourceCopy) -> Result<Action, StepError> {
        let open = self.open.clone();
        let record = &open.record;
        let (mut here, mut there) = (self.look(copy)?, There::Silent);
        if open.passage().must_ask(here) {
            // Asking may take long.
            there = self.ask_destination();
            here = self.look(copy)?;
        }
        if open.passage().owes_autostart() {
            let autostart = copy.autostart()?;
            open.status.lock().passage.on_autostart(autostart);
        }
        let mut decision = open.status.lock().passage.decide(here, there, self.began.elapsed());
        if there == There::Waits && matches!(decision.0, Action::Wait | Action::Hold) {
            self.warn(STALE);
        }
        if decision.0 != Action::Keep && open.passage().has_ended_here(here, there) {
            copy.put_back_disks()?;
        }
        match decision.0 {
            Action::Wait
                if here == Here::Ended && !matches!(there, There::Waits | There::Arriving) =>
            {
                self.warn(NO_AUTOSTART)
            }
            Action::Wait | Action::Forget => {}
            Action::Hold => self.hold(there)?,
            Action::End => copy.end(matches!(there, There::Runs | There::Waits))?,
            Action::Keep => {
                copy.keep(here, open.passage().owes_autostart())?;
                if decision.1 == Some(Answer::Suspended) {
                    copy.suspend_again()?;
                }
                self.release_destination(here);
            }
            Action::HandOver => {
                self.hand_over(false)?;
                let is_replaced = self.is_definition_replaced().unwrap_or_else(|error| {
                    self.warn(&format!("its definition stays here for now: {error}"));
                    decision.0 = Action::Wait;
                    false
                });
                // The destination is not asked about a move that libvirt has confirmed.
                let is_spare =
                    matches!(there, There::Runs | There::Waits) || !open.passage().must_ask(here);
                copy.retire_definition(is_replaced, is_spare)?;
            }
        }
        if let Some(fate) = open.passage().fate((here, there), decision) {
            ended::note(record, &self.passages.host, fate);
        }
        if matches!(decision.0, Action::Keep | Action::HandOver | Action::Forget) {
            if record.uri.is_some() && decision.1 == Some(Answer::Moved) {
                self.passages.completed.set(record.id, true);
            }
            self.if_latest(Record::remove);
        }
        open.status.lock().passage.on_done(decision);
        Ok(decision.0)
    }

    fn look(&self, copy: &mut SourceCopy) -> Result<Here, Error> {
        let here = copy.look()?;
        if matches!(here, Here::Ended | Here::Migrated) && self.open.passage().awaits_exit() {
            copy.await_exit()?;
            self.take_events(copy);
            self.open.status.lock().passage.on_gap(false);
        }
        self.take_events(copy);
        self.if_latest(|_| copy.guard_disks(here).map(|()| here)).unwrap_or(Ok(Here::Replaced))
    }

    /// Does `work` unless a later passage has the domain, and keeps one from beginning meanwhile.
    fn if_latest<T>(&self, work: impl FnOnce(&Record) -> T) -> Option<T> {
        let (all, record) = (self.passages.all.lock(), &self.open.record);
        Arc::ptr_eq(&all[&record.name], &self.open).then(|| work(record))
    }

    fn hold(&mut self, there: There) -> Result<(), Error> {
        if self.open.passage().answer() != Some(Answer::Held) {
            self.if_latest(|it| Record { was_never_held: false, ..it.clone() }.save())
                .transpose()?;
            let Record { name: vm, destination, .. } = &self.open.record;
            tracing::warn!(vm, destination, ?there, "{HELD}");
        }
        Ok(())
    }

    fn ask_destination(&self) -> There {
        let Record { id, uuid, uri, host, destination, .. } = &self.open.record;
        let peers = &self.passages.peers;
        let ask_agent =
            || peers.ask(destination, host, None, async |peer| peer.domain_state(uuid).await);
        let state = match uri {
            Some(uri) => peers.virsh.state(uri, uuid).ok(),
            None => ask_agent().ok().map(|it| it.state),
        };
        match state.map_or(There::Silent, |it| read_state(it.as_deref())) {
            without_qemu @ (There::Absent | There::Stopped) => match ask_agent() {
                Ok(word) if word.never_ran == Some(*id) => There::NeverRan,
                Ok(_) if matches!(peers.arrival(destination, host, *id), Ok(Arrival::NeverRan)) => {
                    There::EndedUnused
                }
                _ => without_qemu,
            },
            there => there,
        }
    }

    /// Whether the caller wants this host's definition gone, and the destination has synced any of its own.
    fn is_definition_replaced(&self) -> Result<bool, PeerError> {
        let Record { uuid, host, destination, undefines, persists, .. } = &self.open.record;
        let ask = async |peer: AgentClient| peer.domain_state(uuid).await;
        Ok(*undefines
            && (!persists || self.passages.peers.ask(destination, host, None, ask)?.is_defined))
    }

    /// Has the destination stop waiting for a guest that has stayed, and discard any paused copy.
    fn release_destination(&mut self, here: Here) {
        if here.is_resumable()
            && let Err(error) = self.hand_over(true)
        {
            self.warn(&format!(
                "a paused copy may be left on the destination; destroy it: {error}"
            ));
        }
    }

    /// Gives the destination what libvirt does not, or tells it that its copy has lost.
    fn hand_over(&self, discards: bool) -> Result<(), PeerError> {
        let record = &self.open.record;
        // A destination whose QEMU was never reached may still expect one.
        let may_expect = discards && record.uri.is_some() && !self.has_reached_qemu;
        if !record.needs_hand_over() && !may_expect {
            return Ok(());
        }
        let Record { uuid, checkpoints, unlocked_files, arrives_paused, .. } = record.clone();
        let request = GrantedArrival {
            ticket: grant::new_ticket(),
            uuid,
            checkpoints,
            arrives_paused,
            resumes: arrives_paused && record.was_running && !record.stays_paused,
            discards,
            unlocked_files,
        };
        let ask = async |peer: AgentClient| peer.granted_arrival(&request).await;
        let grant = record.uri.as_deref().zip(Some(request.ticket.as_str()));
        self.passages.peers.ask(&record.destination, &record.host, grant, ask)
    }

    fn warn(&mut self, warning: &str) {
        if self.warned != warning {
            tracing::warn!(vm = self.open.record.name, "{warning}");
            self.warned = warning.into();
        }
    }
}

/// Reads what `virsh domstate --reason` says on the destination.
fn read_state(state: Option<&str>) -> There {
    match state {
        None | Some("shut off (failed)") => There::Absent,
        Some(state) if state.starts_with("shut off") => There::Stopped,
        Some(state) if state.contains("post-copy") => There::Arriving,
        Some("paused (user)") => There::Waits,
        Some(state) if state.starts_with("running") || state == "paused (I/O error)" => There::Runs,
        Some(_) => There::Arriving,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_guest_with_all_its_pages_has_arrived() {
        for (state, there) in [
            (None, There::Absent),
            (Some("shut off (failed)"), There::Absent),
            (Some("shut off (shutdown)"), There::Stopped),
            (Some("running (migrated)"), There::Runs),
            (Some("paused (I/O error)"), There::Runs),
            (Some("paused (user)"), There::Waits),
            (Some("paused (migrating)"), There::Arriving),
            (Some("running (post-copy)"), There::Arriving),
            (Some("running (post-copy failed)"), There::Arriving),
        ] {
            assert_eq!(read_state(state), there, "{state:?}");
        }
    }
}
