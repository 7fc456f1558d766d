//! Watches a guest for as long as a move holds its job, on a thread and a connection of its own. So the
//! job ends in time, whatever the rest of the move is waiting for.

use std::net::Shutdown;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use decant_libvirt::{Connection, Domain, Error};
use parking_lot::Mutex;
use serde_json::json;

use super::log::Log;
use super::{AtPowerOff, Reason, RunState, Seen, Verdict, decide};
use crate::{Libvirt, suspension};

const INTERVAL: Duration = Duration::from_millis(20);

/// What QEMU calls the trace point of `migrate_cancel`, from 10.0 on and before.
const CANCEL_TRACES: [&str; 2] = ["migration_cancel", "migrate_fd_cancel"];

pub struct Watch {
    domain: Domain,
    witness: Mutex<Witness>,
    /// The witness's connection. Shutting it down ends the thread.
    socket: UnixStream,
    /// The job's connection, for as long as the watch may end the job by hanging up.
    job: Mutex<Option<UnixStream>>,
    reason: OnceLock<Reason>,
    ignores_aborts: AtomicBool,
    /// Whether a `STOP` is the move's own, so that QEMU is not asked for its cause.
    expects_stop: AtomicBool,
}

struct Witness {
    connection: Connection,
    run_state: RunState,
    /// Whether QEMU must be asked for its status.
    is_stale: bool,
    /// `None` for a job that is not there to be aborted.
    log: Option<Log>,
    has_logged_cancel: bool,
    is_aborted: bool,
}

impl Watch {
    /// For a job that has just been opened on a leaving domain.
    ///
    /// libvirt shows no client that a job has been aborted. All that it does is send `migrate_cancel`, to
    /// a QEMU with nothing to cancel. So QEMU is told to log that command.
    pub fn of_source(
        libvirt: &Libvirt,
        domain: &Domain,
        job: &Connection,
    ) -> Result<Arc<Self>, Error> {
        let (mut connection, log) = (libvirt.connect()?, Log::from_start(domain).skip_to_end());
        let trace = json!({ "name": "migrat*_cancel", "enable": true, "ignore-unavailable": true });
        match connection.qmp(domain, "trace-event-set-state", trace) {
            Err(Error::Monitor(why)) => {
                tracing::warn!(why, "an abort of its job would not be seen")
            }
            traced => drop(traced?),
        }
        Self::start(connection, domain, job, Some(log))
    }

    /// For the job of a domain in postcopy, whose QEMU answers nothing while it waits for a page.
    pub fn of_destination(
        libvirt: &Libvirt,
        domain: &Domain,
        job: &Connection,
    ) -> Result<Arc<Self>, Error> {
        let mut connection = libvirt.connect()?;
        connection.set_timeout(None)?;
        Self::start(connection, domain, job, None)
    }

    fn start(
        mut connection: Connection,
        domain: &Domain,
        job: &Connection,
        log: Option<Log>,
    ) -> Result<Arc<Self>, Error> {
        connection
            .subscribe_to_qemu(domain, &["STOP", "GUEST_PANICKED", "SHUTDOWN", "WATCHDOG"])?;
        let socket_of = |connection: &Connection| {
            let descriptor = connection.as_fd().try_clone_to_owned();
            descriptor.map(UnixStream::from).map_err(Error::Disconnected)
        };
        let this = Arc::new(Self {
            domain: domain.clone(),
            socket: socket_of(&connection)?,
            job: Some(socket_of(job)?).into(),
            witness: Mutex::new(Witness {
                connection,
                run_state: RunState::Sound,
                is_stale: true,
                log,
                has_logged_cancel: false,
                is_aborted: false,
            }),
            reason: OnceLock::new(),
            ignores_aborts: false.into(),
            expects_stop: false.into(),
        });
        let (watch, thread) =
            (this.clone(), std::thread::Builder::new().name("watch-guest".into()));
        thread.spawn(move || watch.run()).map_err(Error::Disconnected)?;
        Ok(this)
    }

    fn run(&self) {
        while self.reason().is_none() {
            if let Err(Error::Disconnected(_)) = self.update(&mut self.witness.lock()) {
                return;
            }
            std::thread::sleep(INTERVAL);
        }
    }

    /// The verdict on all that has happened before this call.
    pub fn look(&self) -> Result<Verdict, Error> {
        if let Some(reason) = self.reason() {
            return Ok(Verdict::GiveWay(reason));
        }
        let mut witness = self.witness.lock();
        witness.connection.catch_up(&self.domain)?;
        self.update(&mut witness)?;
        let at_power_off = AtPowerOff::read(&self.domain)?;
        Ok(self.reason().map_or_else(|| self.judge(&witness, at_power_off), Verdict::GiveWay))
    }

    /// Why the move must give way, once that is known. It is final, and never blocks.
    pub fn reason(&self) -> Option<Reason> {
        self.reason.get().copied()
    }

    /// Whether the guest has stopped for libvirt to act, and so must be neither resumed nor suspended.
    /// Only if libvirt blames a stop on the job does this wait for anything.
    pub fn has_stopped_itself(&self) -> bool {
        self.expects_stop.store(false, Ordering::Relaxed);
        if suspension::is_paused_under_job(&self.domain) {
            _ = self.look();
        }
        self.reason().is_some_and(Reason::is_guests)
    }

    /// Spares the pause a question to QEMU, until [`Self::has_stopped_itself`]. Call it before the last look
    /// that finds the guest running. A panic, a power-off and a watchdog each have an event of their own. KVM's
    /// internal error has none, but a guest that meets one in that instant meets it again on its destination.
    pub fn expect_stop(&self) {
        self.expects_stop.store(true, Ordering::Relaxed);
    }

    /// From now on the move ends its job itself, since it has things to undo first.
    pub fn spare_job(&self) {
        self.job.lock().take();
    }

    /// For the time of Perform, which heeds an abort by itself, and sends `migrate_cancel` at any failure.
    pub fn ignore_aborts(&self, ignores: bool) {
        self.ignores_aborts.store(ignores, Ordering::Relaxed);
    }

    pub fn stop(&self) {
        self.spare_job();
        _ = self.socket.shutdown(Shutdown::Both);
    }

    /// Takes in what has arrived, and gives way if that is due.
    fn update(&self, witness: &mut Witness) -> Result<(), Error> {
        witness.listen()?;
        if !self.ignores_aborts.load(Ordering::Relaxed) {
            witness.read_log();
        }
        if witness.has_logged_cancel || !self.expects_stop.load(Ordering::Relaxed) {
            witness.ask_if_stale(&self.domain)?;
        }
        if witness.run_state != RunState::Sound || witness.is_aborted {
            self.judge(witness, AtPowerOff::read(&self.domain)?);
        }
        Ok(())
    }

    fn judge(&self, witness: &Witness, at_power_off: AtPowerOff) -> Verdict {
        let Witness { run_state, is_aborted, .. } = *witness;
        let verdict = decide(Seen { run_state, at_power_off, is_aborted });
        if let Verdict::GiveWay(reason) = verdict
            && self.reason.set(reason).is_ok()
        {
            tracing::info!(vm = self.domain.name, ?reason, "the move's job gives way");
            // Unlike a cancelled Confirm, this resumes nothing.
            if let Some(job) = self.job.lock().take() {
                _ = job.shutdown(Shutdown::Both);
            }
        }
        verdict
    }
}

impl Witness {
    fn listen(&mut self) -> Result<(), Error> {
        while self.connection.wait_for_event(Duration::ZERO)? {}
        for event in self.connection.take_qemu_events() {
            self.run_state = RunState::of_event(&event).unwrap_or(self.run_state);
            self.is_stale |= event.name == "STOP";
        }
        Ok(())
    }

    fn read_log(&mut self) {
        let is_cancel = |line: &String| CANCEL_TRACES.iter().any(|name| line.ends_with(name));
        if self.log.as_mut().is_some_and(|log| log.new_lines().iter().any(is_cancel)) {
            (self.has_logged_cancel, self.is_stale) = (true, true);
        }
    }

    fn ask_if_stale(&mut self, domain: &Domain) -> Result<(), Error> {
        if self.is_stale && self.run_state == RunState::Sound {
            self.run_state = RunState::query(&mut self.connection, domain)?;
            // A QEMU that is exiting logs a cancel too, but answers no more.
            (self.is_aborted, self.is_stale) = (self.has_logged_cancel, false);
        }
        Ok(())
    }
}
