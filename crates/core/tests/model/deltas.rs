//! The engine's `deltas`, and their part of its `stage`.
//!
//! A page is a byte, and each of its bits is a block. Names and digests are the byte itself, so they
//! never collide. Tags do, as a [fault](crate::faults::Fault::MissBlocks).

use std::collections::BTreeMap;

use decant_protocol::Page;
use decant_protocol::Round;
use decant_protocol::backlog::Batch;

use crate::promises::Rare;
use crate::scenario::{Bug, Scenario};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Delta {
    pub page: Page,
    base: u8,
    /// The blocks that it carries.
    pub changed: u8,
    /// The copy that was read, which gives both those blocks and the digest.
    copy: u8,
}

/// The copy of each page that was last sent.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Bases(BTreeMap<Page, u8>);

impl Bases {
    /// Gives the delta to send in place of `copy`, if there is a base.
    pub fn encode(&mut self, batch: &Batch, page: Page, copy: u8) -> Option<Delta> {
        let base = self.0.remove(&page).filter(|_| !batch.is_retransmission && copy != 0);
        if batch.round != Round::FINAL && copy != 0 {
            self.0.insert(page, copy);
        }
        base.map(|base| Delta { page, base, changed: base ^ copy, copy })
    }
}

impl Delta {
    /// The patched page, or why it is refused.
    pub fn patch(self, scenario: &Scenario, held: u8) -> Result<u8, Rare> {
        let patched = held & !self.changed | self.copy & self.changed;
        match scenario.bug {
            Some(Bug::DeltaOnWrongBase) => Ok(patched),
            _ if held != self.base => Err(Rare::DeltaOnOtherBase),
            Some(Bug::PatchedPageUnchecked) => Ok(patched),
            _ if patched != self.copy => Err(Rare::DeltaFailedDigest),
            _ => Ok(patched),
        }
    }
}
