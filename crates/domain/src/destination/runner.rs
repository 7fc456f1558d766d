//! Makes the calls that [the machine](crate::machine::destination) decides on. It decides nothing itself.

use std::ops::ControlFlow::{Break, Continue};
use std::sync::atomic::Ordering::Relaxed;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use decant_hold::Point;
use decant_libvirt::Error::{Disconnected, Unreachable};
use decant_libvirt::{Connection, Status, flags, perform_cookie, with_definition};
use decant_vmm::Error;
use decant_vmm::storage::Storage;
use parking_lot::MutexGuard;
use rustix::process::{Signal, pidfd_send_signal};
use serde_json::json;

use super::autostart::{self, Origin};
use super::{Arrival, Carrier, Waiting, added_disks, ending, fleeting, seal};
use crate::carrier::backends;
use crate::carrier::protection::Protection;
use crate::carrier::{emulator, flash};
use crate::definition::{self, Stamp, file_of};
use crate::guest_events::arrival::before_resume;
use crate::ledger;
use crate::machine::destination::{Answer, Call, Facts, Goal, Outcome, Step, next};
use crate::machine::{Ending, Entry, Evidence, Fault};
use crate::record::{Record, Side};
use crate::recovery::are_starts_blocked;
use crate::storage::images::activation;
use crate::workarounds::{interrupts, tpm_placeholder};
use crate::{DomainQemu, read_status, start_blocker};

type Trouble = Box<dyn std::error::Error>;

/// How long a guest that has never run here waits for libvirt to let it.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(3);

/// How long a QEMU that has had a signal is given to close its images, as by libvirt.
const GRACE: Duration = Duration::from_secs(5);

/// One attempt at a goal, with what its calls leave for each other.
struct Runner<'a> {
    arrival: &'a Arrival,
    connection: Option<Connection>,
    /// libvirt ends the QEMU once this is dropped, so it is kept until the attempt is over.
    waiting: Option<Waiting>,
    /// Finish's flags and cookie.
    finish: (u32, String),
    lifted: Option<MutexGuard<'a, Protection>>,
    storage: Option<Storage>,
    /// The first failure since Finish, or since the connection was opened.
    trouble: Option<String>,
    /// Why the domain has no definition here.
    refusal: Option<String>,
}

impl Arrival {
    /// Makes one attempt. For [`Goal::Define`] it says why, if the source must keep its definition.
    pub(super) fn attempt(&self, goal: Goal) -> Result<Option<String>, Error> {
        let mut runner = Runner {
            arrival: self,
            connection: None,
            // A load that hangs has this lock, and must not hold up a kill.
            waiting: if goal == Goal::Resume { self.waiting.lock().take() } else { None },
            finish: Default::default(),
            lifted: None,
            storage: None,
            trouble: None,
            refusal: None,
        };
        let outcome = runner.run(goal);
        self.is_loading.store(false, Relaxed);
        let why = runner.why();
        match (outcome, goal) {
            (Outcome::Done, _) => Ok(runner.refusal),
            (Outcome::MovedOn, _) => Ok(Some(
                "someone migrated it on from the destination before it had its autostart and \
                 checkpoints there"
                    .into(),
            )),
            (Outcome::Offered, _) => {
                tracing::warn!(
                    vm = self.copy.domain.name,
                    why,
                    "offering the VM back to its source"
                );
                Err(Error::Refused(why))
            }
            (Outcome::Exited, _) => Err(Error::Exited),
            (Outcome::Retry, Goal::Resume) => Err(self.copy.blame("resume", why)),
            (Outcome::Retry, Goal::Define) => Err(Error::failed("be defined", why)),
            (Outcome::Retry, _) => Err(Error::failed("be handed back", why)),
        }
    }

    /// Keeps the state of a TPM that the source's guest may share, and then sends QEMU a signal.
    fn signal(&self, signal: Signal) {
        let (domain, Ok(qemu)) = (&self.copy.domain, self.copy.process()) else { return };
        let is_at_risk = !self.ledger().may_have_run && tpm_placeholder::is_recorded(domain);
        if signal == Signal::KILL && is_at_risk {
            let connection = self.copy.libvirt.connect().map_err(Into::into);
            let kept =
                connection.and_then(|mut to| tpm_placeholder::prepare(&mut to, domain, Vec::new()));
            if let Err(error) = kept {
                tracing::warn!(vm = domain.name, %error, "cannot protect its TPM's state");
            }
        }
        _ = pidfd_send_signal(qemu, signal);
    }

    fn record(&self, entry: Entry) -> Result<(), Error> {
        let domain = &self.copy.domain;
        let stamp = (entry == Entry::MayHaveRun).then(|| Stamp::of(domain)).transpose()?;
        self.copy.change(|record| {
            let ledger = record.ledger().with(entry);
            let offset = || record.log_at_finish.unwrap_or_else(|| ending::log_offset(domain));
            Record {
                log_at_finish: ledger.has_finish_begun.then(offset),
                side: Side::Destination { may_have_run: ledger.may_have_run },
                stamp_to_replace: stamp.or(record.stamp_to_replace).filter(|_| ledger.may_have_run),
                has_resumed: ledger.has_resumed,
                is_sealed: ledger.is_sealed,
                is_settled: ledger.is_settled,
                ..record
            }
        })
    }

    fn look(&self) -> Evidence {
        let (domain, Record { process: identity, log_at_finish, .. }) =
            (&self.copy.domain, self.copy.record());
        let events = if self.was_taken_whole() { None } else { self.copy.was_resumed() };
        // Before the status file, which is then known to be from after that end.
        let ending = self.ending();
        // One reading decides: a libvirtd that is starting drops the job, and then ends the QEMU.
        let status = read_status(domain).ok();
        let own_pid = identity.split(' ').next().and_then(|pid| pid.parse().ok());
        let status = status.as_ref();
        let is_incoming = status.is_some_and(Status::is_incoming);
        let are_starts_blocked = are_starts_blocked(domain);
        Evidence {
            is_incoming,
            is_being_taken: status.is_some_and(|status| status.job.is_some()),
            events,
            has_all_events: self.has_all_events.load(Relaxed),
            has_seal: status.map(seal::is_in),
            ending,
            // libvirt removes the status file only once a domain is no longer active.
            is_restarted: match self.copy.is_alive()
                || status.is_some_and(|status| status.pid == own_pid)
            {
                true => Some(false),
                false => {
                    self.copy.ask("be found", Connection::is_active).ok().filter(|&is_active| {
                        is_active
                            || !log_at_finish
                                .is_some_and(|offset| ending::has_start(domain, offset))
                    })
                }
            },
            are_starts_blocked: ending.is_some() && are_starts_blocked,
            // A Finish that is under way may yet write a definition.
            is_startable: ending.is_some()
                && !are_starts_blocked
                && (is_incoming || file_of(domain).exists()),
        }
    }
}

impl Runner<'_> {
    fn run(&mut self, goal: Goal) -> Outcome {
        let Arrival { copy, deciding, refused_since, .. } = self.arrival;
        let (mut step, mut answer) = (Step::Start, Answer::Done);
        loop {
            let lock = deciding.lock();
            let facts = Facts {
                ledger: self.arrival.ledger(),
                is_alive: copy.is_alive(),
                has_moved_on: self.arrival.ending() == Some(Ending::Migrated),
                has_job: self.waiting.is_some(),
                is_refusal_overdue: refused_since
                    .get()
                    .is_some_and(|since| since.elapsed() > REFUSAL_TIMEOUT),
            };
            step = match next(goal, step, answer, facts) {
                Continue(step) => step,
                Break(outcome) => return outcome,
            };
            let _lock = matches!(step.call(), Call::Record(_)).then_some(lock);
            answer = self.make(step.call()).unwrap_or_else(|trouble| self.note(trouble));
            tracing::debug!(vm = copy.domain.name, ?goal, ?step, ?answer, "a destination's step");
        }
    }

    fn note(&mut self, trouble: Trouble) -> Answer {
        self.trouble.get_or_insert_with(|| match trouble.downcast_ref() {
            Some(Error::Failed { reason, .. }) => reason.to_string(),
            _ => trouble.to_string(),
        });
        Answer::Failed(match trouble.downcast_ref::<decant_libvirt::Error>() {
            Some(Disconnected(_) | Unreachable(..)) => Fault::Lost,
            Some(error) if error.is_timeout() => Fault::Busy,
            _ => Fault::Refused,
        })
    }

    fn why(&self) -> String {
        self.trouble.clone().unwrap_or_else(|| "libvirt did not finish the migration".into())
    }

    fn connection(&mut self) -> Result<&mut Connection, decant_libvirt::Error> {
        let kept =
            self.connection.take().map_or_else(|| self.arrival.copy.libvirt.connect(), Ok)?;
        Ok(self.connection.insert(kept))
    }

    fn job(&mut self) -> &mut Waiting {
        self.waiting.as_mut().expect("the machine calls Finish only with the job")
    }

    fn make(&mut self, call: Call) -> Result<Answer, Trouble> {
        let arrival = self.arrival;
        let Arrival { copy, definer, protection, .. } = arrival;
        let domain = &copy.domain;
        match call {
            Call::Record(entry) => {
                arrival.record(entry)?;
                if entry == Entry::HasNotRun {
                    arrival.refused_since.get_or_init(Instant::now);
                }
            }
            Call::Connect => {
                let started = arrival.helpers.lock().take().filter(JoinHandle::is_finished);
                let (storage, connection) =
                    started.and_then(|thread| thread.join().ok()).unwrap_or_default();
                self.connection = connection.filter(|connection| !connection.is_closed());
                (self.storage, self.trouble) = (storage, None);
                self.connection()?;
            }
            Call::GetState => return Ok(Answer::State(self.connection()?.state(domain)?)),
            Call::Look => return Ok(Answer::Evidence(arrival.look())),
            Call::ReadJob => {
                let is_incoming = read_status(domain).is_ok_and(|status| status.is_incoming());
                return Ok(Answer::IsIncoming(is_incoming && are_starts_blocked(domain)));
            }
            Call::FollowEvents if copy.was_resumed().is_some() => {}
            Call::FollowEvents => {
                arrival.has_all_events.store(false, Relaxed);
                copy.follow_events();
            }
            Call::CloseGap => arrival.has_all_events.store(true, Relaxed),
            Call::AwaitMonitor => {
                drop(self.connection()?.qmp(domain, "query-status", json!({}))?)
            }
            Call::AskDisks => {
                return Ok(Answer::AreActive(activation::are_active(self.connection()?, domain)?));
            }
            Call::Remember { may_run } => ledger::append(domain, ledger::Entry::MayRun(may_run))?,
            Call::LiftProtection => {
                self.lifted = Some(Protection::lift(protection, copy));
                arrival.is_loading.store(!arrival.ledger().may_have_run, Relaxed);
            }
            Call::ReadyFinish => self.ready_finish()?,
            // If this agent dies, libvirt must not end the QEMU as `virsh destroy` would.
            Call::KeepJob => self.job().job.keep_open(domain, &[])?,
            Call::Finish => {
                self.trouble = None;
                let (flags, cookie) = std::mem::take(&mut self.finish);
                let job = &mut self.job().job;
                let finished = job.finish_with(domain, flags | flags::PAUSED, cookie.as_bytes());
                job.hang_up();
                if !matches!(finished, Err(Disconnected(_))) {
                    fleeting::expect_no_more(domain);
                }
                finished?;
            }
            Call::Check => self.check_or_recall()?,
            Call::CarryEvents => before_resume(copy, self.connection()?)?,
            Call::Resume => copy.resume(self.connection()?)?,
            Call::Wake => {
                // libvirt takes a guest that has arrived asleep for running. QEMU refuses this for any other.
                if copy.is_streamed() {
                    _ = self.connection()?.qmp(domain, "system_wakeup", json!({}));
                }
                interrupts::repeat(self.connection()?, domain)?;
            }
            Call::AllowStarts => {
                // Recovery makes that entry too, for a guest that runs.
                _ = ledger::append(domain, ledger::Entry::Kept);
                // Recovery marks a guest that was saved before its variables were written.
                if copy.is_alive() || !ledger::read(domain.uuid)?.lacks_files() {
                    start_blocker::lower(&domain.name);
                }
            }
            Call::Signal { is_gentle } => {
                let why = arrival.why_given_back.get_or_init(|| self.why());
                tracing::warn!(vm = domain.name, why, "giving the VM back to its source");
                arrival.signal(if is_gentle { Signal::TERM } else { Signal::KILL });
            }
            Call::Kill { is_signalled } => {
                if let Some(qemu) = copy.process().ok().filter(|_| is_signalled) {
                    qemu.exits_within(GRACE);
                }
                arrival.signal(Signal::KILL);
                copy.kill();
            }
            Call::AwaitCleanup => {
                self.connection = None;
                copy.await_cleanup()?;
            }
            Call::EndJobs => {
                Protection::end(protection, copy)?;
                arrival.waiting.lock().take();
            }
            Call::ConcludeDisks { keeps } => {
                copy.record()
                    .proven
                    .iter()
                    .for_each(|files| files.conclude((&copy.libvirt, domain), keeps));
                let disks = arrival.disks.lock().take();
                drop(disks);
            }
            Call::Withdraw => definer.withdraw(self.connection()?)?,
            Call::Keep => {
                definer.keep(self.connection()?, || Ok(()))?;
                self.give_checkpoints()?;
            }
            Call::Settle => self.settle()?,
            Call::ForgetNotes => _ = ledger::append(domain, ledger::Entry::Unused),
            Call::HandBack { runs } => self.hand_back(runs)?,
        }
        Ok(Answer::Done)
    }

    fn ready_finish(&mut self) -> Result<(), Trouble> {
        let Arrival { copy, definer, invitation, .. } = self.arrival;
        let domain = &copy.domain;
        let variables = copy.record().proven.unwrap_or_default().state.variables;
        ledger::append(domain, ledger::Entry::Finishing(variables))?;
        copy.record().proven.iter().try_for_each(|files| files.before_finish())?;
        let Waiting { job, carrier, .. } = self.job();
        let (mut flags, cookie) = match carrier {
            // Only with this cookie does Finish end the exports of mirrored disks.
            Carrier::Engine(_) => {
                let cookie = |_| perform_cookie(&domain.name, &domain.uuid.to_string(), None);
                (flags::LIVE, invitation.as_ref().map(cookie))
            }
            Carrier::Stream { flags, cookie, .. } => {
                (*flags, cookie.take().map(String::from_utf8).transpose()?)
            }
        };
        let mut cookie = cookie.unwrap_or_default();
        if let Some(definition) = definer.before_finish(job)? {
            cookie = with_definition(&cookie, domain, definition)?;
            flags |= flags::PERSIST_DEST;
        }
        self.finish = (flags, cookie);
        Ok(())
    }

    /// A check can be slow, so its refusal stands while the source asks for the guest.
    fn check_or_recall(&mut self) -> Result<(), Trouble> {
        let failed_check = &self.arrival.failed_check;
        if let Some((why, at)) = &*failed_check.lock()
            && at.elapsed() < REFUSAL_TIMEOUT
        {
            return Err(why.as_str().into());
        }
        self.check().inspect_err(|why| {
            if self.connection.as_ref().is_some_and(|connection| !connection.is_closed()) {
                *failed_check.lock() = Some((why.to_string(), Instant::now()));
            }
        })
    }

    fn check(&mut self) -> Result<(), Trouble> {
        let (arrival, storage) = (self.arrival, self.storage.take());
        let (copy, connection) = (&arrival.copy, self.connection()?);
        let domain = &copy.domain;
        tpm_placeholder::withdraw(connection, domain).map_err(|error| error as Trouble)?;
        if copy.is_streamed() {
            let qemu = DomainQemu::find(domain)?.ok_or(Error::Exited)?;
            qemu.refresh_disk_sizes(connection, domain)?;
        }
        let pid = copy.process()?.pid();
        if let Some(mut proven) = copy.record().proven {
            // Only a refusal is worth the calls that tell what a tenant has added.
            if let Err(refusal) =
                proven.before_resume(storage.map_or_else(Storage::spawn, Ok)?, pid)
            {
                let prepared = arrival.definer.belongings.prepared_xml.as_deref();
                let added =
                    prepared.and_then(|xml| added_disks::since(xml, connection, domain).ok());
                proven.others.extend(added.filter(|files| !files.is_empty()).ok_or(refusal)?);
                proven.before_resume(Storage::spawn()?, pid)?;
            }
            proven.check_nodes(connection, domain, pid)?;
        }
        if let Some(xml) = &arrival.definer.belongings.prepared_xml {
            backends::await_connected(connection, domain, xml)?;
        }
        if copy.stays_paused() {
            copy.activate(connection)?;
        } else if emulator::known_major_version(copy.process()?) < Some(10) {
            activation::forestall_abort(connection, domain)?;
        }
        before_resume(copy, connection)?;
        flash::store(connection, copy, &arrival.flash()?)?;
        if copy.autostart && connection.is_persistent(domain)? {
            let origin =
                copy.record().autostart_origin.unwrap_or_else(|| autostart::origin(domain));
            copy.change(|record| Record { autostart_origin: Some(origin), ..record })?;
            if origin == Origin::Move {
                autostart::lend(connection, domain)
                    .map_err(|error| format!("its autostart cannot be set: {error}"))?;
                // Those calls do not need QEMU, and one that was killed during them may have yet to exit.
                connection.qmp(domain, "query-status", json!({}))?;
            }
        }
        Ok(())
    }

    /// Autostart outlasts a boot only from now on, or a reboot in postcopy could boot a second copy.
    fn settle(&mut self) -> Result<(), Trouble> {
        let Arrival { copy, definer, protection, .. } = self.arrival;
        let end_job = || Protection::end(protection, copy);
        let refusal = definer.keep(self.connection()?, end_job)?;
        // A blocker that came back at a power cut would bar the domain's autostart.
        _ = start_blocker::sync();
        Point::Settling.wait(&copy.domain.name, || false);
        let has_autostart = copy.record().autostart_origin.is_some();
        if refusal.is_none() && has_autostart {
            autostart::make_lasting(&copy.domain)?;
            definition::sync()?;
        }
        end_job()?;
        // Someone else, or an earlier release, has resumed the guest.
        if refusal.is_none() && !has_autostart {
            copy.set_autostart(true)?;
        }
        self.refusal = refusal.or(self.give_checkpoints()?);
        Ok(())
    }

    fn give_checkpoints(&mut self) -> Result<Option<String>, Trouble> {
        let Arrival { copy, definer, .. } = self.arrival;
        let checkpoints = &definer.belongings.checkpoints;
        Ok(definition::give_checkpoints(self.connection()?, &copy.domain, checkpoints)?)
    }

    fn hand_back(&mut self, runs: bool) -> Result<(), Trouble> {
        let Arrival { copy, definer, .. } = self.arrival;
        let (domain, connection) = (&copy.domain, self.connection()?);
        autostart::take_back(connection, domain)?;
        definer.release();
        copy.libvirt.tidy(domain);
        // Recovery leaves the blocker of a paused QEMU up, and a guest may arrive so.
        let ledger = ledger::read(domain.uuid)?;
        if !(ledger.blocks_starts() || ledger.lacks_files()) {
            start_blocker::lower(&domain.name);
            start_blocker::clear_flag(connection, domain);
        }
        if runs {
            // QEMU did that at the load, but the guest may have been resumed much later.
            copy.announce(connection);
            tpm_placeholder::finish_arrived(connection, domain);
        } else {
            tpm_placeholder::finish(connection, domain);
        }
        Ok(())
    }
}
