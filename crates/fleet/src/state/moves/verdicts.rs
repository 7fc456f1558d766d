//! Tells a destination that is in doubt about a domain what became of its source's copy.

use decant_api::agent::{Doubt, Tidy, Verdict};
use decant_api::{MigrationId, Vm, VmState};

use super::repairs::Repair;
use crate::state::{Error, Fleet};

impl Fleet {
    /// The verdicts that are known, each with the host that waits for it.
    pub(super) fn due_verdicts(&self) -> impl Iterator<Item = (&String, Repair)> {
        self.doubts().filter_map(|(host, doubt)| {
            let tidy = Tidy { is_elsewhere: self.is_elsewhere(host, doubt)? };
            Some((host, Repair::Tidy(doubt.id, tidy)))
        })
    }

    /// As `due_verdicts`, for one VM and the hosts that can hear them.
    pub fn verdicts_on(&self, vm: &str) -> Vec<(String, MigrationId, Tidy)> {
        let due = self.doubts().filter(|(host, doubt)| doubt.vm == vm && self.is_reachable(host));
        due.filter_map(|(host, doubt)| {
            Some((host.clone(), doubt.id, Tidy { is_elsewhere: self.is_elsewhere(host, doubt)? }))
        })
        .collect()
    }

    /// The host to which an operator's verdict on `NAME` or `NAME@HOST` goes if no copy is held, as when the
    /// source is gone for good. `None` if no host is in doubt.
    pub fn resolve_doubt(
        &self,
        words: &str,
        resume: bool,
    ) -> Result<Option<(String, MigrationId, Tidy)>, Error> {
        let is_meant = |(host, doubt): &(&String, &Doubt)| {
            let is_held = self.copies_of(&doubt.vm).any(|copy| copy.state == VmState::Held);
            !is_held && (words == doubt.vm || words == format!("{}@{host}", doubt.vm))
        };
        let meant = Vec::from_iter(self.doubts().filter(is_meant));
        let (host, Doubt { id, vm, source }) = match meant[..] {
            [] => return Ok(None),
            [only] => only,
            _ => {
                let hosts = meant.iter().map(|(host, _)| (*host).clone()).collect();
                return Err(Error::Ambiguous { vm: words.into(), hosts });
            }
        };
        self.check_hosts_confirmed()?;
        // A silent source may have a held copy, which the operator has yet to see to.
        if self.hosts.contains_key(source) && !self.is_reachable(source) {
            return Err(Error::Silent { hosts: vec![source.clone()], vm: vm.clone() });
        }
        if !resume {
            self.check_not_hidden(vm)?;
        }
        let is_rival = |copy: &&Vm| copy.host != *host && copy.state != VmState::Failed;
        match self.copies_of(vm).find(is_rival).filter(|_| !resume) {
            Some(rival) => Err(Error::SecondCopy { vm: vm.clone(), host: rival.host.clone() }),
            None => Ok(Some((host.clone(), *id, Tidy { is_elsewhere: resume }))),
        }
    }

    /// The source that waits to hear that the guest of a move in doubt has stayed, if an operator's word may
    /// give it back its files: no copy of that guest is alive. Call it before the destination is told.
    pub fn source_to_take_back(&self, id: MigrationId) -> Option<String> {
        let (_, Doubt { vm, source, .. }) = self.doubts().find(|(_, doubt)| doubt.id == id)?;
        let waits = self.hosts.get(source)?.report.as_ref()?.untidy.contains(&id);
        let is_dead = self.copies_of(vm).all(|copy| copy.state == VmState::Failed);
        (waits && is_dead && self.check_not_hidden(vm).is_ok()).then(|| source.clone())
    }

    fn doubts(&self) -> impl Iterator<Item = (&String, &Doubt)> {
        self.hosts.iter().flat_map(|(host, record)| {
            record.report.iter().flat_map(|report| &report.doubts).map(move |doubt| (host, doubt))
        })
    }

    fn is_elsewhere(&self, host: &str, Doubt { id, vm, source }: &Doubt) -> Option<bool> {
        let record = self.moves.get(*id).filter(|record| record.attempt.destination == host);
        let report = self.hosts.get(source).and_then(|source| source.report.as_ref());
        let kept = report.and_then(|report| report.verdicts.iter().find(|kept| kept.id == *id));
        let has_run_since = |copy: &Vm| {
            // A third host's report may be from before the move.
            let is_later = record.is_some_and(|record| copy.epoch > record.attempt.epoch);
            matches!(copy.state, VmState::Running | VmState::Paused)
                && copy.host != host
                && (copy.host == *source || is_later)
        };
        let sent = record.and_then(|record| record.source.as_ref());
        Verdict::is_elsewhere(sent, kept.copied(), self.copies_of(vm).any(has_run_since))
    }
}
