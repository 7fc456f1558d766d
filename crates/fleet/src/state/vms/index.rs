//! Finds VMs by name, and the few that need a look, so that nothing walks every VM of the fleet.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use decant_api::{Vm, VmState};
use indexmap::IndexSet;

use super::names::is_alive;
use super::registry::is_entry_of;
use super::vanished::has_vanished;
use crate::state::{Fleet, HostRecord};

/// Follows from the hosts' copies and the registry. Whatever changes those keeps it up to date.
#[derive(Debug, Default, PartialEq)]
pub(in crate::state) struct VmIndex {
    /// The hosts that report a copy of each name, sorted.
    pub holders: HashMap<String, Vec<String>>,
    /// The names that are not at rest. A name is at rest if it has one copy, which runs, and the
    /// registry knows of no other.
    pub restless: IndexSet<String>,
    /// The registry's keys that may be more than a name, as those of namesakes are.
    pub qualified_keys: BTreeSet<String>,
    /// How many of the registry's entries name each host.
    pub entry_counts: HashMap<String, usize>,
    /// How many of those may be alive, and their memory in MiB.
    pub live_entries: HashMap<String, (usize, u64)>,
}

impl VmIndex {
    /// The index before any host has reported.
    pub fn of(registry: &BTreeMap<String, Vm>) -> Self {
        let mut index = Self {
            holders: HashMap::with_capacity(registry.len()),
            restless: registry.values().map(|vm| vm.spec.name.clone()).collect(),
            ..Self::default()
        };
        registry.iter().for_each(|(key, entry)| index.count_in(key, entry));
        index
    }

    pub fn count_in(&mut self, key: &str, entry: &Vm) {
        self.qualified_keys.extend(key.contains('/').then(|| key.into()));
        *self.entry_counts.entry(entry.host.clone()).or_default() += 1;
        if takes_room(entry) {
            let (count, mib) = self.live_entries.entry(entry.host.clone()).or_default();
            (*count, *mib) = (*count + 1, *mib + entry.spec.memory_mib);
        }
    }

    pub fn count_out(&mut self, key: &str, entry: &Vm) {
        self.qualified_keys.remove(key);
        match self.entry_counts.get_mut(&entry.host).expect("it was counted in") {
            1 => drop(self.entry_counts.remove(&entry.host)),
            count => *count -= 1,
        }
        match self.live_entries.get_mut(&entry.host).filter(|_| takes_room(entry)) {
            Some((1, _)) => drop(self.live_entries.remove(&entry.host)),
            Some((count, mib)) => (*count, *mib) = (*count - 1, *mib - entry.spec.memory_mib),
            None => {}
        }
    }
}

fn takes_room(entry: &Vm) -> bool {
    is_alive(entry) && !has_vanished(entry)
}

impl Fleet {
    /// Call this once a host's copy of `name` has come, changed or gone.
    pub(in crate::state) fn reindex_copy(&mut self, name: &str, host: &str) {
        let has_copy = self.hosts.get(host).is_some_and(|it| it.copy(name).is_some());
        let holders =
            self.index.holders.entry(name.into()).or_insert_with(|| Vec::with_capacity(1));
        match (holders.binary_search_by(|it| it.as_str().cmp(host)), has_copy) {
            (Ok(at), false) => drop(holders.remove(at)),
            (Err(at), true) => holders.insert(at, host.into()),
            _ => {}
        }
        if holders.is_empty() {
            self.index.holders.remove(name);
        }
        self.reindex_name(name);
    }

    /// Call this once the registry's entries of `name` have changed.
    pub(super) fn reindex_name(&mut self, name: &str) {
        let is_restless = {
            let (mut copies, mut entries) = (self.copies_of(name), self.entries_of(name));
            match (copies.next(), copies.next()) {
                (None, _) => entries.next().is_some(),
                (Some(copy), None) if copy.state == VmState::Running => {
                    entries.any(|(_, it)| it.host != copy.host || !is_entry_of(it, &copy.spec))
                }
                _ => true,
            }
        };
        match is_restless {
            true => self.index.restless.insert(name.into()),
            false => self.index.restless.swap_remove(name),
        };
    }

    /// The copies that hosts report of a name, by host.
    pub(in crate::state) fn copies_of(&self, name: &str) -> impl Iterator<Item = &Vm> + use<'_> {
        let holders = self.index.holders.get_key_value(name).into_iter();
        holders
            .flat_map(|(name, hosts)| hosts.iter().filter_map(|it| self.hosts.get(it)?.copy(name)))
    }

    /// The hosts that report or expect a copy of a name.
    pub(in crate::state) fn hosts_of(
        &self,
        name: &str,
    ) -> impl Iterator<Item = (&String, &HostRecord)> {
        let holders = self.index.holders.get(name).map_or(&[][..], Vec::as_slice);
        self.hosts.iter().filter(move |(host, record)| {
            holders.contains(host) || record.expected.iter().any(|spec| spec.name == name)
        })
    }

    pub(super) fn restless_names(&self) -> impl Iterator<Item = &str> {
        self.index.restless.iter().map(String::as_str)
    }

    /// Every copy that does not run, or that shares its name with another.
    pub(in crate::state) fn restless_copies(&self) -> impl Iterator<Item = &Vm> {
        self.restless_names().flat_map(|name| self.copies_of(name))
    }

    /// The restless names, and those of boots and of all copies on the hosts that are `suspect`.
    pub(in crate::state) fn suspect_names(
        &self,
        suspect: impl Fn(&HostRecord) -> bool,
    ) -> BTreeSet<&str> {
        let copies = self.hosts.values().filter(|host| suspect(host)).flat_map(HostRecord::copies);
        let booting = self.boots.keys().map(String::as_str);
        self.restless_names().chain(booting).chain(copies.map(|copy| &*copy.spec.name)).collect()
    }
}
