//! Keeps the entries of libvirt's domains true, as others start, stop, change and move them.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use decant_domain::{Activity, Found};
use decant_vmm::Kind;

use crate::epochs::now_ms;
use crate::host::HostState;
use crate::inventory::{CopyState, Entry};

/// The entries as they were when a scan began. A scan says nothing of one that has changed since.
pub struct Baseline {
    entries: BTreeMap<String, Entry>,
    /// The domains that a move has in hand.
    pub moving: Vec<String>,
    /// The domains that this scan leaves to the next full one, as they were last found.
    pub passed_over: Vec<Found>,
}

/// The domains on which the last scan was not the last word.
pub struct Unsettled(BTreeSet<String>);

impl Unsettled {
    /// Adds the domains that have `changed`, and says whether a scan would now learn anything.
    pub fn needs_scan(&mut self, changed: BTreeSet<String>, moving: &[String]) -> bool {
        self.0.extend(changed.into_iter().chain(moving.iter().cloned()));
        self.0.iter().any(|name| !moving.contains(name))
    }
}

impl Baseline {
    pub fn take(host: &HostState) -> Self {
        let entries = host.inventory.entries.clone();
        let is_moving = |(name, entry): &(&String, &Entry)| {
            let is_migrating = entry.state.is_migrating() && entry.attempt.is_some();
            entry.kind == Kind::Libvirt && (is_migrating || host.mover(name).is_some())
        };
        let moving = entries.iter().filter(is_moving).map(|(name, _)| name.clone()).collect();
        Self { entries, moving, passed_over: Vec::new() }
    }

    /// Passes over the domains that were `found` fit to move, and of which nothing has been heard since.
    /// A look at one costs libvirtd a dozen calls.
    pub fn pass_over(&mut self, mut found: Vec<Found>, unsettled: &Unsettled) {
        found.retain(|Found { name, activity, settings, .. }| {
            (*activity == Activity::Running && settings.engine.is_some())
                && self.entries.get(name).is_some_and(|it| it.state == CopyState::Running)
                && !(unsettled.0.contains(name) || self.is_moving(name))
        });
        self.passed_over = found;
    }

    /// Whether the scan does not look at that domain.
    pub fn skips(&self, name: &str) -> bool {
        self.is_moving(name) || self.passed_over.iter().any(|it| it.name == name)
    }

    pub fn is_moving(&self, name: &str) -> bool {
        self.moving.iter().any(|it| it == name)
    }

    /// Brings the entries up to date with a scan. Fails unless every domain is now accounted for.
    pub fn reconcile(&self, host: &mut HostState, found: &[Found]) -> Result<Unsettled, String> {
        let now = Self::take(host);
        let is_settled = |name: &str| {
            self.entries.get(name) == now.entries.get(name)
                && !self.is_moving(name)
                && !now.is_moving(name)
        };
        let is_seen = |name: &str| is_settled(name) && !self.skips(name);
        for (name, entry) in &self.entries {
            let is_gone = entry.kind == Kind::Libvirt && found.iter().all(|it| it.name != *name);
            if is_gone && is_seen(name) && !entry.has_failed() {
                host.discard(name);
            }
        }
        let names = self.entries.keys().chain(now.entries.keys());
        let mut outcome = Ok(Unsettled(names.filter(|name| !is_settled(name)).cloned().collect()));
        for domain in found.iter().filter(|it| is_seen(&it.name)) {
            if let Err(error) = record(host, domain) {
                outcome = Err(format!("cannot list the domain `{}`: {error}", domain.name));
            }
        }
        outcome
    }
}

fn record(host: &mut HostState, found: &Found) -> io::Result<()> {
    let Found { name, memory_mib, settings, activity, .. } = found;
    let spec =
        settings.clone().into_spec(name, *memory_mib).with_memory_layout(&found.demands.memory);
    let spec = spec.with_pause(*activity == Activity::Paused).with_veto(found.veto.as_ref());
    let state = match activity {
        Activity::Starting => CopyState::Booting,
        Activity::Incoming => CopyState::Incoming,
        Activity::Running | Activity::Paused | Activity::Stopped(_) => CopyState::Running,
    };
    let known = host.inventory.entries.get(name).filter(|entry| !entry.has_failed()).cloned();
    let is_same = |entry: &Entry| entry.spec.domain().is_some_and(|it| it.uuid == settings.uuid);
    let entry = match known {
        Some(entry) if entry.kind != Kind::Libvirt => {
            return Err(io::Error::other("one of decant's own VMs has that name"));
        }
        // libvirt's own migration left it paused, and nobody has resumed it.
        Some(Entry { state: CopyState::Held(_), .. }) if *activity != Activity::Running => {
            return Ok(());
        }
        Some(entry) if is_same(&entry) => {
            let attempt = entry.attempt.filter(|_| state == CopyState::Running);
            Entry { spec, state, attempt, ..entry }
        }
        _ => {
            tracing::info!(vm = name, why = settings.why, "found a domain");
            let epoch = now_ms().max(host.inventory.epochs.of(name));
            let entry = Entry { spec, kind: Kind::Libvirt, epoch, attempt: None, state };
            let vm_dir = host.files.new_vm_dir();
            vm_dir.create(0)?;
            host.reserve(entry.clone(), vm_dir);
            host.save(entry.clone())?;
            entry
        }
    };
    host.set_stop_reason(
        name,
        if let Activity::Stopped(reason) = activity { Some(reason) } else { None },
    );
    if host.inventory.entries[name] == entry { Ok(()) } else { host.save(entry) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_moving_domains_event_brings_a_scan_once_its_move_has_ended_and_any_others_at_once() {
        let (moving, event) = (["web".to_owned()], |name: &str| BTreeSet::from([name.into()]));
        let mut unsettled = Unsettled(BTreeSet::new());
        assert!(!unsettled.needs_scan(BTreeSet::new(), &[]));
        assert!(!unsettled.needs_scan(event("web"), &moving));
        assert!(unsettled.needs_scan(BTreeSet::new(), &[]));
        assert!(unsettled.needs_scan(event("db"), &moving));
    }
}
