//! Remembers where a domain has run twice at once.
//!
//! Nobody but an operator knows which of two such copies is right, and the alarm ends once either is shut
//! off. A move of the other to that host would then replace its definition, and set its disks aside. So a
//! host takes no copy of such a domain for as long as it has one of its own, running or only defined.

use std::collections::BTreeMap;

use decant_api::VmState;

use super::rivals::{Certainty, REPORT_AGE_US};
use crate::state::{Fleet, HostRecord};

/// By host and name: the host's clock when it was first seen to lack a forked domain.
#[derive(Debug, Default)]
pub(in crate::state) struct Absences(BTreeMap<(String, String), u64>);

impl Fleet {
    pub(in crate::state) fn note_forks(&mut self) {
        let is_twin = |copy: &&decant_api::Vm| {
            copy.state == VmState::Running
                && self.count_running_rivals(copy) > 1
                && self.certainty_of_rivals(copy) == Certainty::Sure
        };
        let twins = self.restless_copies().filter(is_twin);
        for (host, name) in
            Vec::from_iter(twins.map(|copy| (copy.host.clone(), copy.spec.name.clone())))
        {
            self.amend(&host, |intent| _ = intent.forked_domains.insert(name));
        }
        self.forget_ended_forks();
    }

    /// A host may say that a domain has stopped before it lists the definition, so it must scan again first.
    fn forget_ended_forks(&mut self) {
        let earlier = std::mem::take(&mut self.absences.0);
        let mut ended = Vec::new();
        for (host, record) in &self.hosts {
            for name in record.intent.forked_domains.iter().filter(|name| record.lacks(name)) {
                let key = (host.clone(), name.clone());
                let since_us = earlier.get(&key).copied().unwrap_or(record.clock_us());
                let scanned_us = record.report.as_ref().and_then(|report| report.scanned_us);
                if scanned_us > Some(since_us.saturating_add(REPORT_AGE_US)) {
                    ended.push(key);
                } else {
                    self.absences.0.insert(key, since_us.min(record.clock_us()));
                }
            }
        }
        for (host, name) in ended {
            self.amend(&host, |intent| _ = intent.forked_domains.remove(&name));
        }
    }
}

impl HostRecord {
    /// Whether the host says that it has neither a copy of a domain nor its definition.
    fn lacks(&self, name: &String) -> bool {
        let definitions = self.report.as_ref().and_then(|report| report.definitions.as_ref());
        self.live_copy(name).is_none()
            && definitions.is_some_and(|definitions| !definitions.shut_off.contains(name))
    }
}
