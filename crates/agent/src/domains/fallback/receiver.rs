//! Carries out [the destination's steps](super::handover::destination).

use std::sync::Arc;
use std::time::{Duration, Instant};

use decant_api::{FailureKind, prepare_timeout};
use decant_domain::definition::{self, Stamp};
use decant_domain::{
    ArrivingDisks, DiskError, DiskOwner, DomainQemu, Libvirt, Reservation, awaits_finish,
    workarounds::interrupts, workarounds::tpm_placeholder,
};
use decant_libvirt::PauseReason::{IoError, Migration, StartingUp};
use decant_libvirt::files::LOG_DIRECTORY;
use decant_libvirt::{Connection, Domain, DomainXml, Lifecycle, State, XmlView};
use decant_threads::Reserved;
use serde_json::json;

use super::domain_log;
use super::handover::Handover;
use super::handover::destination::{Action, GiveUp, Seen, Stage, next};
use super::status::{self, Cause, Fallback};
use super::watcher::{self, Local, Trouble};
use crate::moving::Moving;

/// How much longer than its source a destination waits for Prepare, and for a cancel after its QEMU.
const MARGIN: Duration = Duration::from_secs(15);

/// This host's own definition of the domain, before Finish. It may hold passwords, so it is in
/// no record.
pub struct Before {
    stamp: Stamp,
    xml: Option<String>,
}

impl Before {
    /// Also refuses a domain that this host must not take, and protects the state of its TPM.
    pub fn check(
        connection: &mut Connection,
        domain: &Domain,
        has_tpm: bool,
    ) -> Result<Self, Trouble> {
        let active = connection.active_domains()?;
        if let Some(Domain { name, uuid }) = active.iter().find(|it| it.uuid == domain.uuid) {
            return Err(format!("`{name}` runs here with the same UUID, {uuid}").into());
        }
        definition::check_no_managed_save(domain)?;
        if has_tpm {
            tpm_placeholder::expect_tpm(connection, domain)?;
        }
        Self::read(connection, domain)
    }

    fn read(connection: &mut Connection, domain: &Domain) -> Result<Self, Trouble> {
        let stamp = Stamp::of(domain)?;
        let xml = connection.definition(domain)?.filter(|it| !tpm_placeholder::is_placeholder(it));
        Ok(Self { stamp, xml })
    }
}

/// A later agent has no `before`, and so leaves every definition alone. Nor has it what was `proven`.
pub fn spawn(
    thread: Reserved,
    libvirt: &Libvirt,
    fallback: Arc<Fallback>,
    reservation: Reservation,
    before: Option<Before>,
    disks: Option<ArrivingDisks>,
) {
    let (is_recovered, memory_mib) =
        (before.is_none(), fallback.migration().stats.total_bytes >> 20);
    let deadline = Instant::now() + prepare_timeout(memory_mib) + MARGIN;
    let mut receiver = Receiver {
        fallback: fallback.clone(),
        _reservation: reservation,
        before,
        disks,
        is_on_other_file: false,
        finished: None,
        deadline,
        qemu: None,
        is_blind: is_recovered,
    };
    watcher::spawn(thread, libvirt, fallback, is_recovered, move |local| receiver.step(local));
}

struct Receiver {
    fallback: Arc<Fallback>,
    _reservation: Reservation,
    before: Option<Before>,
    disks: Option<ArrivingDisks>,
    /// Whether a proven path has been seen to give QEMU another file.
    is_on_other_file: bool,
    /// The definition as Finish has left it.
    finished: Option<Stamp>,
    /// When to stop waiting while there is no QEMU.
    deadline: Instant,
    qemu: Option<DomainQemu>,
    /// Whether this is a later agent, which has yet to see the migration's QEMU.
    is_blind: bool,
}

impl Receiver {
    fn step(&mut self, local: &mut Local) -> Result<bool, Trouble> {
        let status::Stage::Destination(stage) = self.fallback.stage() else { unreachable!() };
        let give_up = match self.fallback.abort_cause() {
            Some(_) => Some(GiveUp::Cancelled),
            None => (Instant::now() > self.deadline).then_some(GiveUp::TimedOut),
        };
        let (notes, seen) = (self.fallback.notes(), self.look(local)?);
        if !matches!(seen, Seen::Absent { .. }) {
            self.deadline = Instant::now() + MARGIN;
            // A QEMU that has ended, and that libvirt still shows, proves nothing.
            if self.qemu.is_some() {
                (self.is_blind, local.has_missed_events) = (false, false);
            }
        }
        self.follow_definition(local, seen)?;
        let (action, then) = next(stage, notes.handover, seen, (give_up, notes.verdict));
        action.map(|action| self.act(local, action)).transpose()?;
        if then == Stage::Abandoned {
            DiskOwner::restore_all(&notes.disk_owners);
            let may_have_run = self.is_blind
                || local.connection.history().contains(&Lifecycle::Resumed)
                || local.has_missed_events && !domain_log::says_ended_by_restart(&local.domain);
            self.fallback.note(|notes| notes.has_ended_unseen = may_have_run)?;
        }
        if then != stage {
            self.fallback.enter(status::Stage::Destination(then), self.cause(stage))?;
        }
        Ok(then != stage)
    }

    /// Tells the definition that Finish writes from any that someone else writes before or after it.
    fn follow_definition(&mut self, local: &mut Local, seen: Seen) -> Result<(), Trouble> {
        let (Some(before), None) = (&mut self.before, self.finished) else { return Ok(()) };
        let stamp = Stamp::of(&local.domain)?;
        if seen == Seen::Whole {
            self.finished = Some(stamp);
            if stamp != before.stamp {
                definition::mark_as_arrived(&local.domain, stamp);
            }
        } else if stamp != before.stamp && seen == Seen::Incoming {
            let now = Before::read(&mut local.connection, &local.domain)?;
            if awaits_finish(&local.domain) {
                *before = now;
            }
        }
        Ok(())
    }

    fn look(&mut self, local: &mut Local) -> Result<Seen, Trouble> {
        let is_paused = |state| matches!(state, Some(State::Paused(reason)) if reason != IoError);
        let is_incoming = |state| matches!(state, Some(State::Paused(StartingUp | Migration)));
        let mut state = local.state()?;
        if is_paused(state) && !is_incoming(state) {
            // Finish shows its outcome before its job ends, and a restart of libvirtd would undo it.
            state = local.run_state().and_then(|_| local.state())?;
        }
        let known = self.fallback.notes().qemu;
        self.qemu = DomainQemu::find(&local.domain)?;
        let is_ours = match (&self.qemu, &known) {
            (Some(qemu), Some(known)) => qemu.identity == *known,
            (Some(qemu), None) => qemu.is_incoming,
            (None, _) => false,
        };
        // libvirt has yet to clean up after it.
        let is_ending = known.is_some() && self.qemu.is_none();
        Ok(match state {
            None | Some(State::ShutOff { .. }) => {
                let now = Stamp::of(&local.domain)?;
                let is_new =
                    now != Stamp::Absent && self.before.as_ref().is_some_and(|it| it.stamp != now);
                Seen::Absent { is_defined: is_new && self.finished.is_none_or(|it| it == now) }
            }
            _ if is_ending => Seen::Incoming,
            _ if !is_ours => Seen::Absent { is_defined: false },
            // A QEMU that libvirt is ending shows as halted, and so does a guest that has powered off.
            Some(State::Halted) if !self.may_have_run() => Seen::Incoming,
            _ if is_incoming(state) => Seen::Incoming,
            _ if is_paused(state) => Seen::Whole,
            _ => Seen::HasRun,
        })
    }

    fn may_have_run(&self) -> bool {
        self.fallback.stage() == status::Stage::Destination(Stage::Resuming)
    }

    fn act(&mut self, local: &mut Local, action: Action) -> Result<(), Trouble> {
        let domain = &self.fallback.domain;
        match action {
            Action::Note => {
                // A controller may have dropped the offer's word of a TPM.
                if awaits_finish(domain) {
                    tpm_placeholder::protect_incoming(&mut local.connection, domain)?;
                }
                let xml = local.connection.xml(domain, XmlView::Live)?;
                // libvirt will say why a disk is missing.
                let owners = DiskOwner::of_all(&DomainXml::parse(&xml)?).unwrap_or_default();
                let qemu = self.qemu.as_ref().map(|it| it.identity.clone());
                self.fallback.note(|notes| (notes.qemu, notes.disk_owners) = (qemu, owners))?;
            }
            Action::Kill => self.qemu.iter().for_each(DomainQemu::kill),
            Action::Discard => local.end_copy(false)?,
            Action::PutBack => match self.before.as_ref().and_then(|it| it.xml.as_ref()) {
                Some(xml) => local.connection.define(xml).map(|()| definition::sync())??,
                None => drop(definition::undefine_inactive(&mut local.connection, domain, None)?),
            },
            Action::Resume => {
                if let Some(qemu) = &self.qemu {
                    qemu.refresh_disk_sizes(&mut local.connection, domain).inspect_err(
                        |error| {
                            let why = format!("its disks' sizes cannot be refreshed: {error}");
                            self.fallback.update(|it| it.resume_error = Some(why));
                        },
                    )?;
                }
                self.check_disks(local)?;
                local.resume(&self.fallback)?;
            }
            Action::Settle => {
                // libvirt shows a guest as running before QEMU has started its devices.
                _ = local.run_state();
                let (notes, connection) = (self.fallback.notes(), &mut local.connection);
                interrupts::repeat(connection, domain)?;
                tpm_placeholder::finish(connection, domain);
                if notes.handover != Handover::ByLibvirt {
                    // QEMU announced the guest's addresses while it was paused. Times are in ms.
                    let rounds = json!({ "initial": 50, "step": 100, "max": 550, "rounds": 5 });
                    _ = connection.qmp(domain, "announce-self", rounds);
                    definition::restore_checkpoints(connection, domain, &notes.checkpoints)?;
                    definition::set_autostart(connection, domain, notes.autostart)?;
                }
                definition::sync()?;
            }
        }
        Ok(())
    }

    /// libvirt may have ended the source's copy by now, so only the sight of another file holds the guest.
    fn check_disks(&mut self, local: &mut Local) -> Result<(), Trouble> {
        let Some(disks) = &mut self.disks else { return Ok(()) };
        let qemu = self.qemu.as_ref().ok_or("its QEMU cannot be found")?;
        match qemu.check_disks(&mut local.connection, disks) {
            Ok(()) => {}
            Err(error @ DiskError::Refused(_)) => {
                let why = format!("{error}; the guest stays paused, so do not resume it");
                self.fallback.update(|it| it.resume_error = Some(why.clone()));
                self.is_on_other_file = true;
                return Err(why.into());
            }
            // A guest that is held already stays so.
            Err(error) if self.is_on_other_file => return Err(error.into()),
            Err(error) => {
                tracing::warn!(vm = local.domain.name, %error, "cannot check its disks again");
            }
        }
        Ok(())
    }

    /// Why the migration would have failed, if it ends after this stage.
    fn cause(&self, stage: Stage) -> Cause {
        match (stage, self.fallback.abort_cause()) {
            (Stage::Resuming, _) => (FailureKind::GuestExited, "the arrived domain ended".into()),
            (_, Some(cause)) => cause,
            (Stage::Expecting, None) => (FailureKind::PeerLost, "no domain came".into()),
            _ => {
                let log = format!("{LOG_DIRECTORY}/{}.log", self.fallback.domain.name);
                (
                    FailureKind::GuestExited,
                    format!("the arriving domain ended before it ran; see {log}"),
                )
            }
        }
    }
}
