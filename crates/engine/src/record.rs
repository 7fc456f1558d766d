//! What an agent's successor needs to know about an attempt.
//!
//! `ID.step` is one byte, and is all that safety rests on. It is overwritten in place, which is
//! atomic, takes microseconds and needs no room. `ID.json` has the attempt, and its story as last
//! saved. Both are on a tmpfs: they outlive the agent, and vanish with the guests at a reboot.
//! Against their being put back to older ones, there is the [`witness`](crate::witness).

use std::fs::{self, File};
use std::io::{self, Write};
use std::net::SocketAddr;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use decant_api::agent::Attempt;
use decant_api::{Figures, Migration};
use decant_protocol::handover::{destination, source};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// Where this host stands in the handover.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Source(source::Step),
    Destination(destination::Step),
}

impl Step {
    const DESTINATION: u8 = 0x10;

    /// On either side, a later step has a higher one.
    pub fn byte(self) -> u8 {
        match self {
            Self::Source(step) => step as u8,
            Self::Destination(step) => step as u8 | Self::DESTINATION,
        }
    }

    pub fn from_byte(byte: u8) -> Option<Self> {
        let sources = source::Step::ALL.map(Self::Source);
        let destinations = destination::Step::ALL.map(Self::Destination);
        sources.into_iter().chain(destinations).find(|step| step.byte() == byte)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    pub attempt: Attempt,
    /// Where the destination takes streams, if this host is the source.
    pub address: Option<SocketAddr>,
    /// The copy's RAM file, which is there for as long as the attempt goes on.
    pub ram: Option<PathBuf>,
    pub migration: Migration,
    /// Whether the source has said that it knows the outcome.
    pub acknowledged: bool,
}

impl Record {
    pub fn new(attempt: Attempt, address: Option<SocketAddr>, total_bytes: u64) -> Self {
        let figures = Figures { total_bytes, remaining_bytes: total_bytes, ..Figures::default() };
        let migration = attempt.unstarted(figures);
        Self { attempt, address, ram: None, migration, acknowledged: false }
    }
}

/// The two files of one attempt.
#[derive(Debug)]
pub struct Files {
    json: PathBuf,
    /// Open until the attempt ends, so that recording a step needs nothing that could run out.
    step: Mutex<Option<File>>,
}

impl Files {
    fn open(path: &Path) -> io::Result<Self> {
        let step = private(&path.with_extension("step"), false)?;
        Ok(Self { json: path.with_extension("json"), step: Some(step).into() })
    }

    pub fn write_step(&self, step: Step) -> io::Result<()> {
        self.step.lock().as_ref().expect("no step follows the end").write_all_at(&[step.byte()], 0)
    }

    /// There will be no more steps.
    pub fn seal(&self) {
        self.step.lock().take();
    }

    pub fn write_story(&self, record: &Record) -> io::Result<()> {
        let draft = self.json.with_extension("draft");
        private(&draft, true)?.write_all(&serde_json::to_vec(record)?)?;
        fs::rename(draft, &self.json)
    }

    pub fn remove(&self) {
        for extension in ["json", "draft", "step"] {
            _ = fs::remove_file(self.json.with_extension(extension));
        }
    }

    fn load(&self) -> io::Result<(Record, Step)> {
        let record = serde_json::from_slice(&fs::read(&self.json)?)?;
        let step = fs::read(self.json.with_extension("step"))?
            .first()
            .and_then(|&byte| Step::from_byte(byte));
        Ok((record, step.ok_or(io::ErrorKind::InvalidData)?))
    }
}

pub fn create(directory: &Path, record: &Record, step: Step) -> io::Result<Files> {
    let files = Files::open(&directory.join(record.attempt.id.to_string()))?;
    let written = files.write_step(step).and_then(|()| files.write_story(record));
    written.inspect_err(|_| files.remove()).map(|()| files)
}

/// Every whole record. Half-made ones are removed: their attempts never began.
pub fn load_all(directory: &Path) -> io::Result<Vec<(Record, Step, Files)>> {
    let mut records = Vec::new();
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        if path.extension().is_some_and(|extension| extension == "step") {
            let files = Files::open(&path)?;
            match files.load() {
                Ok((record, step)) => records.push((record, step, files)),
                Err(error) if error.kind() == io::ErrorKind::NotFound => files.remove(),
                Err(error) => tracing::error!(?path, %error, "ignoring a damaged record"),
            }
        }
    }
    Ok(records)
}

/// Only for the agent's eyes, since the story holds the ticket.
fn private(path: &Path, truncate: bool) -> io::Result<File> {
    File::options().write(true).create(true).truncate(truncate).mode(0o600).open(path)
}
