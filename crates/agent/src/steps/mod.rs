//! Runs the [steps](decant_api::steps) by which this host patches itself.
//!
//! A step belongs to no agent and no controller. It runs in a unit of its own, and [`record`] sees to it
//! that each order is carried out once. So a controller may repeat an order until it hears of the run.

mod config;
mod record;

use std::io;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use decant_api::steps::{HostSteps, Step, StepEnd, StepOrder, StepRun, is_plain_release};
use decant_api::{Problem, ProblemKind, word};
use decant_threads::BACKGROUND;
use parking_lot::Mutex;

use crate::moving::internal;
pub use config::{StepCommands, UnfitProgram};
pub use record::run_step;
use record::{Record, Records, State};

pub struct Steps {
    records: Records,
    boot: String,
    /// This program. Its path changes once an upgrade has replaced it.
    runner: PathBuf,
    /// What the record last said, so that a report waits for no disk.
    shown: Mutex<HostSteps>,
    /// Whether a runner may yet change the record. It is held while the record is read or written.
    is_unsettled: Mutex<bool>,
    /// Set while an order to reboot is being looked at.
    is_closing: AtomicBool,
}

impl Steps {
    /// Takes over whatever step an earlier agent has begun.
    pub fn recover(commands: &StepCommands, boot: &str) -> Self {
        let can_kexec = commands.of(Step::Kexec).is_some();
        let this = Self {
            records: Records(commands.records.clone()),
            boot: boot.into(),
            runner: std::env::current_exe().unwrap_or_else(|_| "decant".into()),
            // That stands if the record cannot be read.
            shown: HostSteps { can_kexec, is_on_trial: true, latest: None }.into(),
            is_unsettled: true.into(),
            is_closing: false.into(),
        };
        this.refresh();
        this
    }

    /// See [`Report::steps`](decant_api::agent::Report::steps).
    pub fn show(&self) -> HostSteps {
        self.shown.lock().clone()
    }

    /// Fails if the host may reboot at any moment.
    pub fn check_open(&self) -> Result<(), Problem> {
        let why = "a rollout has had this host reboot, and has not confirmed its kernel yet";
        match self.is_closing.load(SeqCst) || self.shown.lock().is_on_trial {
            true => Err(Problem::new(ProblemKind::Conflict, why)),
            false => Ok(()),
        }
    }

    /// Looks at a step that has not ended. Returns whether there is news.
    pub fn refresh(&self) -> bool {
        let (mut is_unsettled, before) = (self.is_unsettled.lock(), self.show());
        if *is_unsettled {
            *is_unsettled = self.look().unwrap_or_else(|error| {
                tracing::warn!(%error, path = ?self.records.0, "cannot read the latest step's record");
                error.kind() != io::ErrorKind::InvalidData
            });
        }
        before != self.show()
    }

    /// Returns whether the record may yet change.
    fn look(&self) -> io::Result<bool> {
        let mut record = self.records.read()?;
        let mut is_dead = false;
        if record.as_ref().is_some_and(|record| record.state == State::Started)
            && let Some(_lock) = self.records.try_lock()?
        {
            (record, is_dead) = (self.records.read()?, true);
        }
        let Some(Record { order, state, is_on_trial, .. }) = record else {
            self.shown.lock().is_on_trial = false;
            return Ok(false);
        };
        let is_of_this_boot = order.boot == self.boot;
        let end = match state {
            State::Ended(end) => Some(end),
            _ if !is_of_this_boot => Some(StepEnd::Interrupted),
            _ => is_dead.then_some(StepEnd::Killed),
        };
        let latest = (state != State::Due).then(|| {
            let last_lines = self.records.last_lines(order.step);
            StepRun { id: order.id, step: order.step, end, last_lines }
        });
        let mut shown = self.shown.lock();
        (shown.is_on_trial, shown.latest) = (is_on_trial, latest);
        Ok(end.is_none())
    }

    /// Begins a step, unless it has begun. One that reboots needs `check_empty` to pass, once the host
    /// admits no further VM.
    pub fn order(
        &self,
        commands: &StepCommands,
        order: &StepOrder,
        check_empty: impl FnOnce() -> Result<(), Problem>,
    ) -> Result<(), Problem> {
        let conflict = |why: &str| Problem::new(ProblemKind::Conflict, why);
        let invalid = |why: String| Problem::new(ProblemKind::Invalid, why);
        if order.kernel.as_deref().is_some_and(|release| !is_plain_release(release)) {
            return Err(invalid("give the kernel as `uname -r` prints it".into()));
        }
        let command = (commands.of(order.step))
            .ok_or_else(|| invalid(format!("its [steps] has no `{}`", word(order.step))))?;
        commands.check().map_err(|unfit| invalid(unfit.to_string()))?;

        let mut is_unsettled = self.is_unsettled.lock();
        let lock = self.records.try_lock().map_err(internal)?;
        let last = match self.records.read() {
            // The host is then on trial, which only this step ends.
            Err(error) if error.kind() == io::ErrorKind::InvalidData && !order.step.reboots() => {
                None
            }
            last => last.map_err(internal)?,
        };
        let has_begun = |last: &Record| {
            last.earlier_ids.contains(&order.id)
                || last.order.id == order.id && (last.state != State::Due || lock.is_none())
        };
        if last.as_ref().is_some_and(has_begun) {
            return Ok(());
        } else if order.boot != self.boot {
            return Err(conflict("the step was meant for it before its reboot"));
        } else if lock.is_none() {
            return Err(conflict("another of its steps is still running"));
        }

        self.is_closing.store(order.step.reboots(), SeqCst);
        let record = Record::due(order.clone(), command.into(), last, self.show().is_on_trial);
        let checked = if order.step.reboots() { check_empty() } else { Ok(()) };
        let recorded = checked.and_then(|()| self.records.write(&record).map_err(internal));
        self.shown.lock().is_on_trial |= recorded.is_ok() && record.is_on_trial;
        self.is_closing.store(false, SeqCst);
        *is_unsettled = true;
        drop(lock);
        recorded?;
        tracing::info!(step = word(order.step), kernel = order.kernel, "running a step");
        self.start_runner(order).map_err(internal)
    }

    fn start_runner(&self, order: &StepOrder) -> io::Result<()> {
        let is_unit = std::env::var("SYSTEMD_EXEC_PID") == Ok(std::process::id().to_string());
        let mut command =
            Command::new(if is_unit { "systemd-run".as_ref() } else { &*self.runner });
        if is_unit {
            let unit = format!("decant-{}-{:08x}", word(order.step), rand::random::<u32>());
            command.args(["--quiet", "--collect", "--service-type=exec", "--unit", &unit]);
            command.arg(&self.runner);
        }
        command.arg("run-step").arg(&self.records.0).arg(order.id.to_string());
        command.stdin(Stdio::null()).stdout(Stdio::null()).process_group(0);
        if !is_unit {
            let mut runner = command.spawn()?;
            BACKGROUND.run("step", move || _ = runner.wait());
            return Ok(());
        }
        let output = command.output()?;
        let said = String::from_utf8_lossy(&output.stderr);
        let failure = || io::Error::other(format!("systemd-run failed: {}", said.trim()));
        output.status.success().then_some(()).ok_or_else(failure)
    }
}
