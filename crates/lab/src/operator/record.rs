//! What the operator asked and was told, and which faults were injected.

use std::ops::Range;

use decant_api::{MigrationId, Phase, VmOutcome, VmState};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::clock::{self, Seconds};

/// One thing that happened.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Fact {
    /// A request, and its answer in brief. This is only for whoever reads the record.
    Call(String),
    /// The controller's status of a migration changed.
    Attempt {
        id: MigrationId,
        vm: String,
        /// Its source and its destination.
        hosts: [String; 2],
        phase: Phase,
        fate: Option<VmOutcome>,
        #[serde(default)]
        cause: Option<String>,
    },
    /// The controller's status of a VM changed.
    Listed {
        vm: String,
        host: String,
        state: VmState,
    },
    Cancelled(MigrationId),
    /// The operator asked to stop a healthy VM.
    Unwanted(String),
    Stopped(String),
    /// A host was called drained, and had not been uncordoned yet.
    Drained(String),
    /// Any fault. It excuses no lost VM; only `Absent` and `Crashed` do.
    Fault(String),
    /// A host was silent past the postcopy timeout, or its records were put back to older ones.
    Absent(String),
    /// A host lost its power.
    Crashed(String),
    /// What a host's guests wrote in this time was lost with its disk.
    Erased(String),
    /// The controller's store was emptied, or put back to an older copy.
    StoreLost,
}

/// Facts, each with the time that it took.
pub type Facts = [(Range<Seconds>, Fact)];

/// Collects [`Facts`] from many threads.
#[derive(Default)]
pub struct Record(Mutex<Vec<(Range<Seconds>, Fact)>>);

impl Record {
    /// Notes what lasted from `since` until now.
    pub fn note(&self, since: Seconds, fact: Fact) {
        self.note_span(since..clock::now(), fact);
    }

    pub fn note_span(&self, when: Range<Seconds>, fact: Fact) {
        self.0.lock().push((when, fact));
    }

    /// In the order in which they began.
    pub fn facts(&self) -> Vec<(Range<Seconds>, Fact)> {
        let mut facts = self.0.lock().clone();
        facts.sort_by(|a, b| a.0.start.total_cmp(&b.0.start));
        facts
    }
}
