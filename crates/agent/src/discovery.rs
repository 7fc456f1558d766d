//! Keeps the entries of libvirt's domains true, as others start, stop, change and move them.

use std::collections::BTreeMap;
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
}

impl Baseline {
    pub fn take(host: &HostState) -> Self {
        let entries = host.inventory.entries.clone();
        let is_moving = |(name, entry): &(&String, &Entry)| {
            let is_migrating = entry.state.is_migrating() && entry.attempt.is_some();
            entry.kind == Kind::Libvirt && (is_migrating || host.mover(name).is_some())
        };
        let moving = entries.iter().filter(is_moving).map(|(name, _)| name.clone()).collect();
        Self { entries, moving }
    }

    pub fn is_moving(&self, name: &str) -> bool {
        self.moving.iter().any(|it| it == name)
    }

    /// Brings the entries up to date with a scan. Fails unless every domain is now accounted for.
    /// Says whether the scan was the last word on all of them.
    pub fn reconcile(&self, host: &mut HostState, found: &[Found]) -> Result<bool, String> {
        let now = Self::take(host);
        let is_settled = |name: &str| {
            self.entries.get(name) == now.entries.get(name)
                && !self.is_moving(name)
                && !now.is_moving(name)
        };
        for (name, entry) in &self.entries {
            let is_gone = entry.kind == Kind::Libvirt && found.iter().all(|it| it.name != *name);
            if is_gone && is_settled(name) && !entry.has_failed() {
                host.discard(name);
            }
        }
        let is_final = self.entries.keys().chain(now.entries.keys()).all(|name| is_settled(name));
        let mut outcome = Ok(is_final);
        for domain in found.iter().filter(|it| is_settled(&it.name)) {
            if let Err(error) = record(host, domain) {
                outcome = Err(format!("cannot list the domain `{}`: {error}", domain.name));
            }
        }
        outcome
    }
}

fn record(host: &mut HostState, found: &Found) -> io::Result<()> {
    let Found { name, memory_mib, settings, activity, .. } = found;
    let spec = settings.clone().into_spec(name, *memory_mib);
    let spec = spec.with_pause(*activity == Activity::Paused);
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
