//! The checker's input.

use std::ops::Range;

use decant_api::Vm;

use super::incarnation::Incarnation;
use crate::clock::Seconds;
use crate::operator::record::{Fact, Facts};
use crate::soak::trace::Trace;

pub struct Evidence<'a> {
    pub traces: &'a [Trace],
    pub facts: &'a Facts,
    /// The controller's list of VMs, once every fault had healed and the fleet was idle.
    pub listed: &'a [Vm],
    /// When the fleet became idle.
    pub idle_at: Seconds,
    pub postcopy_timeout: Seconds,
}

impl Evidence<'_> {
    /// Oldest first.
    pub fn incarnations(&self) -> Vec<Incarnation<'_>> {
        Incarnation::all(self.traces)
    }

    /// Whether traces that a host wrote during `span` were lost with its disk.
    pub(super) fn was_erased(&self, host: &String, span: &Range<Seconds>) -> bool {
        let erases = |fact: &Fact| matches!(fact, Fact::Erased(name) if name == host);
        self.facts.iter().any(|(when, fact)| erases(fact) && overlap(when, span))
    }

    /// How long a guest may have been frozen, or waiting for a page, before its end. A source has
    /// 6 s past the postcopy timeout to be heard, and the kill may take 3 s.
    pub fn slack(&self) -> Seconds {
        self.postcopy_timeout + 9.0
    }
}

pub fn overlap(a: &Range<Seconds>, b: &Range<Seconds>) -> bool {
    a.start <= b.end && b.start <= a.end
}
