//! The guests' traces. All the guests of a host append JSON lines to one trace file.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, Write};
use std::path::Path;

use anyhow::{Context, Result};
use decant_api::MigrationId;
use serde::{Deserialize, Serialize};

use super::script::{Progress, Script};
use crate::clock::{self, Seconds};

/// A trace's first line, which identifies one guest process.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Header {
    pub vm: String,
    pub host: String,
    /// The name of the clock that its times are on.
    pub clock: u64,
}

/// Something that the process did.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Event {
    Loaded(MigrationId),
    /// Each resume of a VM, on any host, takes the next turn. So two copies that resume from one
    /// pause have the same turn.
    Resumed {
        script: Script,
        turn: u64,
    },
    Paused,
    /// The progress of the thread with that index.
    Worked(usize, Progress),
}

/// How the guest's RAM is mapped.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum RamState {
    Untracked,
    /// RAM is still registered with the userfaultfd.
    Registered,
    /// Some of RAM is mapped with small pages.
    SmallPages,
}

/// A line of a trace file, after the writer's id and the time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Entry {
    Header(Header),
    /// The process exists, whether it is running or paused.
    Heartbeat(RamState),
    #[serde(untagged)]
    Event(Event),
}

/// Appends one process's lines to a trace file.
pub struct TraceWriter {
    trace_file: File,
    writer: u64,
}

impl TraceWriter {
    pub fn open(trace_file: &Path) -> io::Result<Self> {
        Ok(Self {
            trace_file: File::options().create(true).append(true).open(trace_file)?,
            writer: rand::random(),
        })
    }

    /// Uses one `write`, so that the lines of two processes do not mix.
    pub fn write(&self, entry: Entry) {
        let line = serde_json::to_string(&(self.writer, clock::now(), entry));
        let line = line.expect("it is plain data") + "\n";
        (&self.trace_file).write_all(line.as_bytes()).expect("the trace file has room");
    }

    /// Returns once the trace file would survive a power loss.
    pub fn sync(&self) {
        self.trace_file.sync_data().expect("the trace file's disk works");
    }
}

/// All the lines of one process.
#[derive(Clone, Debug)]
pub struct Trace {
    pub header: Header,
    pub born: Seconds,
    pub events: Vec<(Seconds, Event)>,
    /// The last heartbeat.
    pub heartbeat: Option<(Seconds, RamState)>,
    /// The most by which its times may be off, on the checker's clock.
    pub clock_error: Seconds,
}

impl Trace {
    /// Reads the traces in a file, whose last line may be unfinished.
    pub fn read(trace_file: &Path) -> Result<Vec<Self>> {
        let (text, mut traces) = (std::fs::read_to_string(trace_file)?, HashMap::new());
        for line in text.split_inclusive('\n').filter(|line| line.ends_with('\n')) {
            let problem =
                || format!("{} has a line that makes no sense: {line}", trace_file.display());
            let (writer, at, entry): (u64, _, _) =
                serde_json::from_str(line).with_context(problem)?;
            let known = traces.get_mut(&writer);
            match entry {
                Entry::Header(header) => {
                    let trace = Self {
                        header,
                        born: at,
                        events: Vec::new(),
                        heartbeat: None,
                        clock_error: 0.0,
                    };
                    traces.insert(writer, trace);
                }
                Entry::Heartbeat(heartbeat) => {
                    known.with_context(problem)?.heartbeat = Some((at, heartbeat))
                }
                Entry::Event(event) => known.with_context(problem)?.events.push((at, event)),
            }
        }
        Ok(traces.into_values().collect())
    }

    /// Every timestamp, for converting them to another clock.
    pub fn times(&mut self) -> impl Iterator<Item = &mut Seconds> {
        let events = self.events.iter_mut().map(|(at, _)| at);
        events.chain([&mut self.born]).chain(self.heartbeat.iter_mut().map(|(at, _)| at))
    }

    /// The migration that this copy received. `None` if it booted here, or never loaded a state.
    pub fn attempt(&self) -> Option<MigrationId> {
        match self.events.first()?.1 {
            Event::Loaded(id) => Some(id),
            _ => None,
        }
    }

    /// The script and the turn of each resume.
    pub fn turns(&self) -> impl Iterator<Item = (Script, u64)> {
        self.events.iter().filter_map(|(_, event)| match *event {
            Event::Resumed { script, turn } => Some((script, turn)),
            _ => None,
        })
    }

    /// A thread's progress reports, with their times.
    pub fn work(&self, thread: usize) -> impl DoubleEndedIterator<Item = (Seconds, Progress)> {
        self.events.iter().filter_map(move |&(at, event)| match event {
            Event::Worked(by, progress) if by == thread => Some((at, progress)),
            _ => None,
        })
    }

    /// Every time at which this copy is known to have run.
    pub fn moments(&self) -> impl DoubleEndedIterator<Item = Seconds> {
        let ran =
            |(_, event): &&(_, Event)| matches!(event, Event::Resumed { .. } | Event::Worked(..));
        self.events.iter().filter(ran).map(|(at, _)| *at)
    }

    /// Whether this copy ran after `moment`, even allowing for the clock error.
    pub fn ran_after(&self, moment: Seconds) -> bool {
        self.moments().next_back().is_some_and(|last| last - self.clock_error > moment)
    }
}

impl std::fmt::Display for Trace {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} on {} (born at {:.3})", self.header.vm, self.header.host, self.born)
    }
}
