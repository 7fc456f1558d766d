//! What the two agents of a copy ahead say to each other, as JSON. Each pass begins and ends with a question.

use std::collections::BTreeMap;
use std::path::PathBuf;

use decant_api::disks::{Image, Outline};
use decant_vmm::blocks::Ticket;
use serde::{Deserialize, Serialize};

use super::register::Version;

#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(super) enum Question {
    Open(Vec<OfferedDisk>),
    /// With a `version`, the pass has flushed all that the source's recording of that version lacks.
    Close {
        flow: u64,
        version: Option<Version>,
        /// Whether a comparison stands behind that version. 0.4.0 makes none, and does not say.
        #[serde(default)]
        is_compared: bool,
    },
}

/// One disk, as a move would offer it.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct OfferedDisk {
    pub image: Image,
    /// The formats of its backing files, from the top down.
    pub backing_formats: Vec<String>,
    pub outline: Outline,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(super) enum Answer {
    /// The flow has the disks that the destination takes, in the order of their paths.
    Opened {
        ticket: Ticket,
        disks: BTreeMap<PathBuf, Holding>,
        /// Whether the pass watches the seeds' bases too. 0.4.0 does not, and does not say.
        #[serde(default)]
        watches_bases: bool,
    },
    Closed,
    /// Something is in the way that may pass.
    Busy(String),
    Refused(String),
}

/// What a seed holds as a pass begins.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(super) enum Holding {
    Zeros,
    /// It is a new overlay on the disk's base, laid out by the outline.
    Base,
    Older(Option<Version>),
}
