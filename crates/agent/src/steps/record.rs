//! The record of a host's latest step, and the process that runs that step.
//!
//! ```text
//! Due -> Started -> Ended
//! ```
//!
//! The agent writes `Due`, and starts a runner. The runner writes the rest, each before it goes on. Both
//! write only under one lock, and a runner acts only on `Due`. So a step begins once, however many
//! runners are started. The step holds that lock too, so `Started` with a free lock means that it is dead.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::process::Command;

use decant_api::steps::{Step, StepEnd, StepOrder, last_lines};
use decant_api::word;
use serde::{Deserialize, Serialize};

/// How many orders before the latest are remembered. A boot has a few, and an order is good in only one.
const EARLIER_IDS: usize = 64;

#[derive(Debug, Serialize, Deserialize)]
pub struct Record {
    pub order: StepOrder,
    command: Vec<String>,
    pub state: State,
    /// See [`HostSteps::is_on_trial`](decant_api::steps::HostSteps::is_on_trial).
    pub is_on_trial: bool,
    pub earlier_ids: Vec<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum State {
    Due,
    Started,
    Ended(StepEnd),
}

impl Record {
    /// The record that takes the place of `last`.
    pub fn due(
        order: StepOrder,
        command: Vec<String>,
        last: Option<Self>,
        is_on_trial: bool,
    ) -> Self {
        let earlier = last.into_iter().flat_map(|last| [vec![last.order.id], last.earlier_ids]);
        Self {
            is_on_trial: is_on_trial || order.step.reboots(),
            earlier_ids: earlier.flatten().filter(|id| *id != order.id).take(EARLIER_IDS).collect(),
            state: State::Due,
            order,
            command,
        }
    }
}

/// The directory of the record, the lock and the steps' output.
#[derive(Clone, Debug)]
pub struct Records(pub PathBuf);

impl Records {
    pub fn read(&self) -> io::Result<Option<Record>> {
        match fs::read(self.0.join("latest.json")) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            json => Ok(Some(serde_json::from_slice(&json?)?)),
        }
    }

    pub fn write(&self, record: &Record) -> io::Result<()> {
        let draft = self.0.join("latest.new");
        let mut file = File::create(&draft)?;
        file.write_all(&serde_json::to_vec(record)?)?;
        file.sync_all()?;
        fs::rename(draft, self.0.join("latest.json"))?;
        self.0.ancestors().take(2).try_for_each(|directory| File::open(directory)?.sync_all())
    }

    /// Gives `None` while a runner or its step lives.
    pub fn try_lock(&self) -> io::Result<Option<Lock>> {
        let file = self.lock_file()?;
        match file.try_lock() {
            Ok(()) => Ok(Some(Lock(file))),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(error),
        }
    }

    fn lock_file(&self) -> io::Result<File> {
        fs::create_dir_all(&self.0)?;
        File::options().read(true).append(true).create(true).open(self.0.join("lock"))
    }

    pub fn last_lines(&self, step: Step) -> Vec<String> {
        File::open(self.log(step)).and_then(last_lines).unwrap_or_default()
    }

    fn log(&self, step: Step) -> PathBuf {
        self.0.join(word(step)).with_extension("log")
    }
}

/// Closing the file would not do, since a child may still have it.
pub struct Lock(File);

impl Drop for Lock {
    fn drop(&mut self) {
        _ = self.0.unlock();
    }
}

/// The whole life of a step's runner, which does nothing unless the order `id` is due in `records`.
pub fn run_step(records: &Path, id: u64) -> io::Result<()> {
    let records = Records(records.into());
    let lock = Lock(records.lock_file()?);
    lock.0.lock()?;
    let is_due = |record: &Record| record.order.id == id && record.state == State::Due;
    let Some(mut record) = records.read()?.filter(is_due) else { return Ok(()) };
    let mut log = File::create(records.log(record.order.step))?;
    record.state = State::Started;
    records.write(&record)?;
    let end = run(&record, &lock, &log).unwrap_or_else(|error| {
        _ = writeln!(log, "cannot run the step under `timeout`: {error}");
        StepEnd::Exited(126)
    });
    record.is_on_trial &= (record.order.step, end) != (Step::Confirm, StepEnd::Exited(0));
    record.state = State::Ended(end);
    records.write(&record)
}

fn run(Record { order, command, .. }: &Record, lock: &Lock, log: &File) -> io::Result<StepEnd> {
    // A limit of 0 would be none.
    let limit_s = format!("{:.3}", order.timeout_ms.max(1) as f64 / 1e3);
    let status = Command::new("timeout")
        .args(["-s", "KILL", &limit_s])
        .args(command)
        .env("DECANT_KERNEL", order.kernel.as_deref().unwrap_or_default())
        .env("DECANT_REBOOT", word(order.reboot))
        .env("DECANT_TRIAL_SECONDS", order.trial_ms.div_ceil(1000).max(1).to_string())
        .current_dir("/")
        // The lock's file is empty. As the step's input, it stays locked if only the runner is killed.
        .stdin(lock.0.try_clone()?)
        .stdout(log.try_clone()?)
        .stderr(log.try_clone()?)
        .status()?;
    Ok(match status.code().and_then(|code| u8::try_from(code).ok()) {
        // How a shell tells of a signal.
        None | Some(129..=192) => StepEnd::Killed,
        Some(code) => StepEnd::Exited(code),
    })
}
