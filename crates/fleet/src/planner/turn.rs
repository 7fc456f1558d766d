//! One host's part of an [itinerary](super::itinerary). The store keeps it.

use serde::{Deserialize, Serialize};

/// When a host is to be emptied, and how.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Turn {
    /// The host's place in the order. Those that it waits for come before it.
    pub rank: u32,
    /// A leg that makes room comes before the one that needs it.
    pub legs: Vec<Leg>,
}

/// One planned move.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leg {
    /// The VM.
    pub vm: String,
    /// The host that it will be on: the turn's own, unless it makes room for another VM.
    pub source: String,
    /// The host that it goes to.
    pub destination: String,
    /// The destination will have yet to be patched, so the VM moves again.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_interim: bool,
}

impl Turn {
    pub(super) fn sources<'t>(&'t self, host: &'t str) -> impl Iterator<Item = &'t str> {
        self.legs.iter().map(|leg| &*leg.source).filter(move |it| *it != host).chain([host])
    }

    /// Most legs in a row have one destination, which comes once.
    pub(super) fn destinations(&self) -> impl Iterator<Item = &str> {
        let runs = self.legs.chunk_by(|one, next| one.destination == next.destination);
        runs.map(|legs| &*legs[0].destination)
    }
}
