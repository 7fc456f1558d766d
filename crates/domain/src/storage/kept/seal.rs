//! What shows that nobody has changed a seed's file: its change time, which no program can set.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(super) enum Seal {
    File {
        bytes: u64,
        changed: (i64, i64),
    },
    /// Found only in a register of 0.4.0. It proves nothing.
    Device {},
}

impl Seal {
    /// Syncs the file first.
    pub fn of(path: &Path) -> io::Result<Self> {
        File::open(path)?.sync_all()?;
        Self::at_a_glance(path)
    }

    /// Opens nothing.
    pub fn at_a_glance(path: &Path) -> io::Result<Self> {
        let file = fs::metadata(path)?;
        Ok(Self::File { bytes: file.len(), changed: (file.ctime(), file.ctime_nsec()) })
    }
}
