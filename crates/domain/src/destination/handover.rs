//! Finish and the resume, and the proof on which a guest is given back.
//!
//! From Finish on anyone can resume, change, save or migrate the guest, and the agent may be dead. So the
//! domain is made right before that, and a guest goes back to its source only on proof that it never ran
//! here: libvirt's events with no gap, or else [the seal](super::seal). `model.rs` checks that, and
//! `journal/finish-is-the-handover.md` has the options.

use std::sync::atomic::Ordering;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use decant_libvirt::Error::{Disconnected, Unreachable};
use decant_libvirt::{Connection, DomainXml, Flash, PauseReason, State, flags};
use decant_libvirt::{perform_cookie, with_definition};
use decant_vmm::storage::Storage;
use decant_vmm::{Error, Vmm};

use super::evidence::{Evidence, Use};
use super::{Arrival, Carrier, Waiting, ending, fleeting, seal};
use crate::carrier::flash;
use crate::carrier::protection::Protection;
use crate::disks::activation;
use crate::guest_events::arrival;
use crate::record::Record;
use crate::survey::{has_long_job, is_incoming};
use crate::workarounds::{interrupts, tpm_placeholder};
use crate::{DomainQemu, doubt, read_status, start_blocker};

type Trouble = Box<dyn std::error::Error>;

/// How long a guest that has never run here waits for libvirt to let it.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(3);

impl Arrival {
    /// [`Vmm::resume`], which is repeated until it succeeds or QEMU has ended.
    pub(super) fn take_over(&self) -> Result<(), Error> {
        let failed = |error| self.copy.blame("resume", error);
        let (domain, was_asked) = (&self.copy.domain, self.may_have_run());
        self.copy.process()?;
        if was_asked && (self.copy.stays_paused() || self.copy.record().has_resumed) {
            return Ok(());
        }
        // An earlier agent has resumed it, and a change that waits for that agent's job must not get in.
        if was_asked {
            let mut connection = self.copy.libvirt.connect().map_err(failed)?;
            if connection.state(domain).map_err(failed)? == State::Running {
                return self.on_running(&mut connection);
            }
            if self.evidence().verdict() == Use::Seen {
                return self.note_resumed();
            }
        }
        let _lifted = Protection::lift(&self.protection, &self.copy);
        let mut connection =
            if was_asked { self.copy.libvirt.connect().map_err(failed)? } else { self.admit()? };
        self.copy.process()?;
        if self.copy.stays_paused() || self.copy.record().has_resumed {
            return Ok(());
        }
        let Err(error) = self.copy.resume(&mut connection) else {
            return self.on_running(&mut connection);
        };
        // A resume that QEMU refuses breaks the seal too.
        if seal::is_intact(domain).is_some() {
            self.copy.change(|record| Record { is_sealed: false, ..record })?;
        }
        match connection.state(domain) {
            Ok(State::Running | State::Asleep | State::Crashed) => self.on_running(&mut connection),
            // A disk is locked, most likely, and perhaps by a source that someone has resumed.
            Ok(State::Paused(PauseReason::User))
                if !was_asked && self.is_alive() && !error.is_timeout() =>
            {
                self.set_may_have_run(false)?;
                if self.refused_since.get_or_init(Instant::now).elapsed() > REFUSAL_TIMEOUT {
                    return Err(self.give_back(error.into()));
                }
                Err(failed(error))
            }
            _ => Err(failed(error)),
        }
    }

    /// Brings the guest to where it may run here, and records that.
    fn admit(&self) -> Result<Connection, Error> {
        self.is_loading.store(true, Ordering::Relaxed);
        // It takes a millisecond to start, and the guest is paused.
        let helper = std::thread::Builder::new().name("start-helper".into()).spawn(Storage::spawn);
        // libvirt ends the QEMU once this is dropped, which `give_back` would take for a Finish.
        let mut waiting = self.waiting.lock().take();
        let admitted = waiting
            .as_mut()
            .map_or_else(|| self.rejoin(), |it| self.finish(it))
            .and_then(|mut it| {
                let state = it.state(&self.copy.domain)?;
                // Before Finish the guest cannot have run, whatever libvirt calls the domain.
                let has_run = self.copy.record().log_at_finish.is_some()
                    && matches!(
                        state,
                        State::Running
                            | State::Asleep
                            | State::Crashed
                            | State::Paused(PauseReason::IoError)
                    );
                if has_run || self.evidence().verdict() == Use::Seen {
                    self.set_may_have_run(true)?;
                    // Someone else has resumed the guest, which nothing may now hold up.
                    _ = arrival::before_resume(&self.copy, &mut it);
                    if state == State::Running {
                        self.on_running(&mut it)
                    } else {
                        self.note_resumed()
                    }?;
                } else if state == State::Paused(PauseReason::User) {
                    if let Some((why, at)) = &*self.failed_check.lock()
                        && at.elapsed() < REFUSAL_TIMEOUT
                    {
                        return Err(why.as_str().into());
                    }
                    self.check(&mut it, helper.ok()).inspect_err(|why| {
                        if !it.is_closed() {
                            *self.failed_check.lock() = Some((why.to_string(), Instant::now()));
                        }
                    })?;
                } else {
                    return Err("libvirt did not finish the migration".into());
                }
                Ok(it)
            });
        let admitted = admitted.map_err(|why| self.give_back(why));
        self.is_loading.store(false, Ordering::Relaxed);
        let connection = admitted?;
        self.set_may_have_run(true).map(|()| connection)
    }

    /// Makes the loaded QEMU an ordinary, paused domain, which has its definition.
    fn finish(&self, Waiting { job, carrier, .. }: &mut Waiting) -> Result<Connection, Trouble> {
        let domain = &self.copy.domain;
        self.copy.record().proven.iter().try_for_each(|it| it.before_finish())?;
        let (mut flags, cookie) = match carrier {
            // Only with this cookie does Finish end the exports of mirrored disks.
            Carrier::Engine(_) => {
                let cookie = |_| perform_cookie(&domain.name, &domain.uuid.to_string(), None);
                (flags::LIVE, self.invitation.as_ref().map(cookie))
            }
            Carrier::Stream { flags, cookie, .. } => {
                (*flags, cookie.take().map(String::from_utf8).transpose()?)
            }
        };
        let mut cookie = cookie.unwrap_or_default();
        if let Some(definition) = self.definer.before_finish(job)? {
            cookie = with_definition(&cookie, domain, definition)?;
            flags |= flags::PERSIST_DEST;
        }
        // If this agent dies, libvirt must not end the QEMU as `virsh destroy` would.
        if let Err(error @ Disconnected(_)) = job.keep_open(domain, &[]) {
            // Finish cannot be sent, so the record must not say that it may have been.
            return Err(error.into());
        }
        let log_at_finish = Some(ending::log_offset(domain));
        self.copy.change(|record| Record { log_at_finish, ..record })?;
        let finished = job.finish_with(domain, flags | flags::PAUSED, cookie.as_bytes());
        job.hang_up();
        if !matches!(finished, Err(Disconnected(_))) {
            fleeting::expect_no_more(domain);
        }
        match finished {
            // Perhaps only the reply is lost. To give the guest back now would spoil its bitmaps.
            Ok(()) | Err(Disconnected(_)) => Ok(self.copy.libvirt.connect()?),
            Err(error) => Err(error.into()),
        }
    }

    /// Follows libvirt's events again after a gap. They vouch for the guest only if the seal covers that gap.
    fn rejoin(&self) -> Result<Connection, Trouble> {
        let (domain, mut connection) = (&self.copy.domain, self.copy.libvirt.connect()?);
        if self.copy.was_resumed().is_none() {
            self.has_all_events.store(false, Ordering::Relaxed);
            self.copy.follow_events();
        }
        // A command for the monitor waits for a resume that is under way, as it would for an incoming migration.
        if !is_incoming(domain) {
            connection.qmp(domain, "query-status", serde_json::json!({}))?;
        }
        if self.evidence().seal == Some(true) {
            self.has_all_events.store(true, Ordering::Relaxed);
        }
        Ok(connection)
    }

    /// Fails unless a guest that has yet to run may do so here.
    fn check(
        &self,
        connection: &mut Connection,
        helper: Option<JoinHandle<std::io::Result<Storage>>>,
    ) -> Result<(), Trouble> {
        let domain = &self.copy.domain;
        tpm_placeholder::withdraw(connection, domain).map_err(|it| it as Trouble)?;
        if self.copy.is_streamed() {
            let qemu = DomainQemu::find(domain)?.ok_or(Error::Exited)?;
            qemu.refresh_disk_sizes(connection, domain)?;
        }
        let pid = self.copy.process()?.pid();
        if let Some(proven) = self.copy.record().proven {
            let started = helper.filter(JoinHandle::is_finished).and_then(|it| it.join().ok());
            proven.before_resume(started.unwrap_or_else(Storage::spawn)?, pid)?;
            proven.check_nodes(connection, domain, pid)?;
        }
        if self.copy.stays_paused() {
            self.copy.activate(connection)?;
        } else {
            activation::forestall_abort(connection, domain)?;
        }
        arrival::before_resume(&self.copy, connection)?;
        flash::store(connection, &self.copy, &self.flash()?)
    }

    pub(super) fn flash(&self) -> Result<Vec<Flash>, decant_libvirt::Error> {
        let xml = self.definer.belongings.prepared_xml.as_deref().map(DomainXml::parse);
        Ok(xml.transpose()?.map(|it| it.writable_flash()).unwrap_or_default())
    }

    /// Offers the source a guest that has provably never run here. For any other the resume is only tried
    /// again. A QEMU that has not got through Finish can never run, and is ended at once.
    fn give_back(&self, why: Trouble) -> Error {
        let domain = &self.copy.domain;
        // One look decides: a libvirtd that is starting drops the job, and then ends the QEMU.
        let is_incoming = is_incoming(domain);
        if self.copy.is_alive() && !is_incoming {
            let is_being_taken = read_status(domain).is_ok_and(|it| has_long_job(&it));
            if is_being_taken || self.may_have_run() || self.evidence().verdict() != Use::Never {
                return Error::failed("resume", why);
            }
            tracing::warn!(vm = domain.name, %why, "offering the VM back to its source");
            return Error::Refused(why.to_string());
        }
        if let Some(Disconnected(_) | Unreachable(..)) = why.downcast_ref() {
            self.note_never_finished(is_incoming);
            // Finish may have opened the images, whose bitmaps a kill would leave marked as in use.
            self.copy.ask_to_exit();
        } else {
            self.note_never_finished(is_incoming && self.evidence().events.is_none());
        }
        let why = self.why_given_back.get_or_init(|| why.to_string());
        tracing::warn!(vm = domain.name, why, "giving the VM back to its source");
        self.kill();
        Error::Exited
    }

    /// With no events, nothing would tell later that this QEMU was ended before Finish had let anyone at it.
    fn note_never_finished(&self, is_so: bool) {
        if is_so {
            _ = self.copy.change(|record| Record { log_at_finish: None, ..record });
        }
    }

    fn on_running(&self, connection: &mut Connection) -> Result<(), Error> {
        // libvirt takes a guest that has arrived asleep for running. QEMU refuses this for any other.
        if self.copy.is_streamed() {
            _ = connection.qmp(&self.copy.domain, "system_wakeup", serde_json::json!({}));
        }
        interrupts::repeat(connection, &self.copy.domain)
            .map_err(|it| self.copy.blame("resume", it))?;
        self.note_resumed()
    }

    fn note_resumed(&self) -> Result<(), Error> {
        self.allow_starts();
        self.copy.change(|record| Record { has_resumed: true, ..record })
    }

    /// The guest is this host's, whatever becomes of the move.
    pub(super) fn allow_starts(&self) {
        doubt::forget(&self.copy.domain);
        start_blocker::lower(&self.copy.domain);
    }

    fn evidence(&self) -> Evidence {
        let (domain, record) = (&self.copy.domain, self.copy.record());
        let events = if self.was_taken_whole() { None } else { self.copy.was_resumed() };
        Evidence {
            has_finish_begun: record.log_at_finish.is_some(),
            is_incoming: is_incoming(domain),
            events: events.filter(|it| *it || self.has_all_events.load(Ordering::Relaxed)),
            seal: seal::is_intact(domain).filter(|_| record.is_sealed),
            ending: self.ending(),
            is_restarted: self.is_restarted(),
        }
    }

    /// Whether libvirt has begun to start the domain again, since the move's QEMU ended.
    fn is_restarted(&self) -> bool {
        let (domain, identity) = (&self.copy.domain, self.copy.record().process);
        let own = format!(" pid='{}'", identity.split(' ').next().unwrap_or_default());
        // libvirt removes the status file only once a domain is no longer active.
        !self.copy.is_alive()
            && !read_status(domain).is_ok_and(|it| it.contains(&own))
            && self.copy.ask("be found", Connection::is_active).unwrap_or(false)
    }

    /// As [`Self::settle_use`], having first taken back the definition of a guest that nobody has used, so
    /// that nothing starts it here as the source resumes it. If libvirtd is away, that is left for later.
    pub(super) fn withdraw_unused(&self) -> Result<(), Error> {
        let withdrawn = self.copy.await_cleanup().and_then(|()| match self.evidence().verdict() {
            Use::Seen | Use::Unknown => Ok(()),
            Use::Never => self.definer.withdraw(&mut self.copy.connect("be handed back")?),
        });
        self.settle_use().and(withdrawn)
    }

    /// Once a QEMU that decant has not resumed has ended: records whether anyone else has used its guest.
    /// If nothing tells, the record stays as it is, and the move is in doubt.
    pub(super) fn settle_use(&self) -> Result<(), Error> {
        if self.may_have_run() || self.ending().is_none() {
            return Ok(());
        }
        let evidence = self.evidence();
        match evidence.verdict() {
            Use::Never => self.copy.change(|record| Record { log_at_finish: None, ..record }),
            Use::Seen => self.set_may_have_run(true).and_then(|()| self.note_resumed()),
            Use::Unknown => {
                tracing::warn!(?evidence, "nothing tells whether the guest has run here");
                Ok(())
            }
        }
    }
}
