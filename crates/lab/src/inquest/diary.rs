//! What guests write down. All those of a host append to one book, a line at a time.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, Write};
use std::path::Path;

use anyhow::{Context, Result};
use decant_api::MigrationId;
use serde::{Deserialize, Serialize};

use super::script::{Progress, Script};
use crate::clock::{self, Seconds};

/// One process.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cover {
    pub vm: String,
    pub host: String,
    /// The clock that its times are by.
    pub clock: u64,
}

/// Something that it did.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Deed {
    Loaded(MigrationId),
    /// Each run of a VM takes the next turn, wherever it is. So two copies that go on from one pause take the same.
    Resumed {
        script: Script,
        turn: u64,
    },
    Paused,
    /// A thread has come so far.
    Worked(usize, Progress),
}

/// How its RAM is mapped.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Pulse {
    Free,
    /// It is registered with its userfaultfd.
    Watched,
    /// Some of it is in small pages.
    Small,
}

/// A line, after its writer and the time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Entry {
    Cover(Cover),
    /// The process exists, whether or not it runs.
    Pulse(Pulse),
    #[serde(untagged)]
    Deed(Deed),
}

/// One process's handle on a book.
pub struct Pen {
    book: File,
    writer: u64,
}

impl Pen {
    pub fn open(book: &Path) -> io::Result<Self> {
        Ok(Self {
            book: File::options().create(true).append(true).open(book)?,
            writer: rand::random(),
        })
    }

    /// In one call, so that lines do not mix.
    pub fn write(&self, entry: Entry) {
        let line = serde_json::to_string(&(self.writer, clock::now(), entry));
        let line = line.expect("it is plain data") + "\n";
        (&self.book).write_all(line.as_bytes()).expect("the book has room");
    }

    /// Returns once the book would outlast a loss of power.
    pub fn blot(&self) {
        self.book.sync_data().expect("the book's disk works");
    }
}

/// All that one process wrote down.
#[derive(Clone, Debug)]
pub struct Diary {
    pub cover: Cover,
    pub born: Seconds,
    pub deeds: Vec<(Seconds, Deed)>,
    /// The last.
    pub pulse: Option<(Seconds, Pulse)>,
    /// By how much its times may be off, on the clock of whoever judges it.
    pub doubt: Seconds,
}

impl Diary {
    /// The diaries in a book, whose last line may be unfinished.
    pub fn read(book: &Path) -> Result<Vec<Self>> {
        let (text, mut diaries) = (std::fs::read_to_string(book)?, HashMap::new());
        for line in text.split_inclusive('\n').filter(|line| line.ends_with('\n')) {
            let flaw = || format!("{} has a line that makes no sense: {line}", book.display());
            let (writer, at, entry): (u64, _, _) = serde_json::from_str(line).with_context(flaw)?;
            let known = diaries.get_mut(&writer);
            match entry {
                Entry::Cover(cover) => {
                    let diary =
                        Self { cover, born: at, deeds: Vec::new(), pulse: None, doubt: 0.0 };
                    diaries.insert(writer, diary);
                }
                Entry::Pulse(pulse) => known.with_context(flaw)?.pulse = Some((at, pulse)),
                Entry::Deed(deed) => known.with_context(flaw)?.deeds.push((at, deed)),
            }
        }
        Ok(diaries.into_values().collect())
    }

    /// Every time that it has, to put them on another clock.
    pub fn times(&mut self) -> impl Iterator<Item = &mut Seconds> {
        let deeds = self.deeds.iter_mut().map(|(at, _)| at);
        deeds.chain([&mut self.born]).chain(self.pulse.iter_mut().map(|(at, _)| at))
    }

    /// The attempt that brought it, unless it booted or never got its state.
    pub fn attempt(&self) -> Option<MigrationId> {
        match self.deeds.first()?.1 {
            Deed::Loaded(id) => Some(id),
            _ => None,
        }
    }

    /// What it followed, and the turn that it took, each time that it was resumed.
    pub fn turns(&self) -> impl Iterator<Item = (Script, u64)> {
        self.deeds.iter().filter_map(|(_, deed)| match *deed {
            Deed::Resumed { script, turn } => Some((script, turn)),
            _ => None,
        })
    }

    /// How far a thread had come, and when.
    pub fn work(&self, thread: usize) -> impl DoubleEndedIterator<Item = (Seconds, Progress)> {
        self.deeds.iter().filter_map(move |&(at, deed)| match deed {
            Deed::Worked(by, progress) if by == thread => Some((at, progress)),
            _ => None,
        })
    }

    /// Every moment at which it is known to have run.
    pub fn moments(&self) -> impl DoubleEndedIterator<Item = Seconds> {
        let ran = |(_, deed): &&(_, Deed)| matches!(deed, Deed::Resumed { .. } | Deed::Worked(..));
        self.deeds.iter().filter(ran).map(|(at, _)| *at)
    }

    /// Whether that is beyond doubt.
    pub fn ran_after(&self, moment: Seconds) -> bool {
        self.moments().next_back().is_some_and(|last| last - self.doubt > moment)
    }
}

impl std::fmt::Display for Diary {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} on {} (born at {:.3})", self.cover.vm, self.cover.host, self.born)
    }
}
