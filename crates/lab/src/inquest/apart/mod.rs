//! An inquest on machines that share nothing but a network. `docs/apart.md` says how to run one.
//!
//! ```text
//! apart run: operators, rollouts ── controllers ── agent ── guests ─┐  apart host,
//!            recorder ───────────── UDP ────────── witness ── book ─┘  on each machine
//! ```
//!
//! Faults come from outside, by any means. The `recorder` learns of them as silences and restarts, and
//! copies each host's book as it grows. It also bounds each host's clock against its own (`clocks`).

mod clocks;
mod host;
mod linux;
mod recorder;
mod rollouts;
mod run;
mod summary;
mod witness;

use std::fs;
use std::net::SocketAddr;
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use decant_api::Vm;
use decant_http::ControllerClient;
use decant_trust::Identity;
use serde::{Deserialize, Serialize};

pub use self::host::Machine;
pub use self::run::Plan;
pub use self::summary::Summary;
use super::diary::Diary;
use super::record::Fact;
use crate::clock::Seconds;

/// How to reach the fleet.
#[derive(clap::Args)]
struct Access {
    /// The controllers, with commas between
    #[arg(long, required = true, value_delimiter = ',', value_name = "ADDRESS")]
    controller: Vec<SocketAddr>,
    /// A directory that `decant certs` made
    #[arg(long, value_name = "DIRECTORY")]
    certs: PathBuf,
}

impl Access {
    fn connect(&self) -> Result<ControllerClient> {
        let operator = Identity::load(self.certs.join("operator"))?;
        Ok(ControllerClient::any_of(&self.controller, Some(&operator)))
    }
}

/// All that the judge needs but the books, which lie beside it. Its times are the recorder's.
#[derive(Serialize, Deserialize)]
struct Dossier {
    seed: u64,
    grace: Seconds,
    facts: Vec<(Range<Seconds>, Fact)>,
    clocks: clocks::Clocks,
    rollouts: Vec<rollouts::Outcome>,
    consoles: Vec<linux::Boot>,
    listed: Vec<Vm>,
    rested: Seconds,
    /// What went wrong with the run itself.
    problems: Vec<String>,
}

const DOSSIER: &str = "dossier.json";
const BOOK: &str = "book";

/// Judges the records that a run left in a directory, and writes their story there.
pub fn judge(record: &Path) -> Result<Summary> {
    let dossier = fs::read(record.join(DOSSIER));
    let dossier = dossier.with_context(|| format!("{} holds no whole run", record.display()))?;
    let dossier: Dossier = serde_json::from_slice(&dossier)?;
    let mut diaries = Vec::new();
    for file in fs::read_dir(record)? {
        let path = file?.path();
        if path.extension() == Some(BOOK.as_ref()) {
            diaries.extend(Diary::read(&path)?);
        }
    }
    diaries.iter_mut().try_for_each(|diary| dossier.clocks.translate(diary))?;
    Summary::new(&dossier, &diaries, &record.join("story.txt"))
}
