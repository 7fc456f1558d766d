//! Dumps of real memory, from which guests with `contents` take their data. See `docs/corpus.md`.
//!
//! Before guests boot, [`load`] copies the non-zero pages of each dump to the lab's tmpfs. All the
//! guests share that copy, so none of them waits for a disk while it is being measured.

mod cache;
mod dump;

use std::collections::BTreeSet;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, anyhow};
use xxhash_rust::xxh3::xxh3_64;

pub use dump::{Dump, RUN_PAGES};

use crate::threads::side_by_side;
use crate::workload::Contents;

/// The recipe that makes a disk, and no dump of memory.
const DISK: &str = "disk";

/// Makes these dumps ready for [`open`], side by side, and first builds any that the cache lacks.
/// `lab` is the lab's working directory. A build needs the machine's own network.
pub fn load<'a>(lab: &Path, wanted: impl IntoIterator<Item = &'a Contents>) -> Result<()> {
    let wanted: BTreeSet<_> = wanted.into_iter().filter(|it| !loaded(lab, it).exists()).collect();
    cache::build_missing(wanted.iter().filter_map(|contents| match contents {
        Contents::Corpus(name) => Some(name.as_str()),
        Contents::Random | Contents::File(_) => None,
    }))?;
    side_by_side(wanted, |contents| {
        let to = loaded(lab, contents);
        match contents {
            Contents::Random => Ok(()),
            Contents::Corpus(name) => decompress(&cache::path(name), &to),
            Contents::File(path) => Dump::create(&to, File::open(path)?),
        }
        .with_context(|| format!("loading the dump `{contents}`"))
    })
    .map(drop)
}

/// Returns the image of a real server's disk, under zstd, and first builds it if the cache lacks it.
pub fn disk() -> Result<PathBuf> {
    cache::build_missing([DISK].into_iter()).map(|()| cache::path(DISK))
}

/// The dump that [`load`] made ready, or `None` for random contents.
pub fn open(lab: &Path, contents: &Contents) -> std::io::Result<Option<Dump>> {
    (*contents != Contents::Random).then(|| Dump::open(&loaded(lab, contents))).transpose()
}

fn loaded(lab: &Path, contents: &Contents) -> PathBuf {
    lab.join(format!("{:016x}.dump", xxh3_64(contents.to_string().as_bytes())))
}

fn decompress(from: &Path, to: &Path) -> Result<()> {
    let zstd = Command::new("zstd").arg("-dc").arg(from).stdout(Stdio::piped()).spawn();
    let mut zstd = zstd.context("cannot run zstd: run `make corpus`")?;
    let created = Dump::create(to, zstd.stdout.take().expect("it is piped"));
    let status = zstd.wait()?;
    let whole =
        if status.success() { created } else { created.and(Err(anyhow!("zstd: {status}"))) };
    whole.with_context(|| format!("cannot unpack {}; if it is damaged, delete it", from.display()))
}
