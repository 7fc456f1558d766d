//! Operators' rules for where VMs may go. The planner applies them.

use std::collections::BTreeMap;
use std::sync::Arc;

use decant_api::rules::{LabelHost, Labels, SetVmRules, VmRules};
use decant_api::{Parameters, VmSpec};

use super::names::is_alive;
use decant_api::Vm;

use crate::state::HostRecord;
use crate::state::hosts::compute_host::{KEEPS_NO_PARAMETERS, is_novas};
use crate::state::hosts::validation::{check_names, check_parameters};
use crate::state::intent::set_or_remove;
use crate::state::{Change, Error, Fleet};

/// Kubernetes's limits on the name of a label with its prefix, and on a value.
const MAX_KEY_BYTES: usize = 317;
const MAX_VALUE_BYTES: usize = 63;
const MAX_LABELS: usize = 64;

impl Fleet {
    /// Sets or removes some of a host's labels. No VM moves because of that.
    pub fn label_host(&mut self, name: &str, request: LabelHost) -> Result<(), Error> {
        let mut labels = self.known(name)?.intent.labels.clone();
        for (key, value) in request.labels {
            match value {
                Some(value) => labels.insert(key, value),
                None => labels.remove(&key),
            };
        }
        check_labels(&labels)?;
        self.amend(name, |intent| intent.labels = labels);
        Ok(())
    }

    /// Changes a VM's rules. They bind the moves that start from now on, and cause none.
    pub fn set_vm_rules(&mut self, vm: &str, request: SetVmRules) -> Result<VmRules, Error> {
        let SetVmRules {
            pinned,
            anti_affinity_group,
            host_selector,
            parameters,
            change_parameters,
            unset_parameters,
        } = request;
        let mut rules = self.find_rules(vm)?;
        let sets_parameters = parameters.is_some() || change_parameters.is_some();
        if sets_parameters && self.select(vm, is_alive).is_ok_and(|(_, it)| is_novas(&it.spec)) {
            return Err(Error::Invalid(format!("`{vm}` is a server: {KEEPS_NO_PARAMETERS}")));
        }
        rules.pinned = pinned.unwrap_or(rules.pinned);
        rules.anti_affinity_group =
            anti_affinity_group.or(rules.anti_affinity_group).filter(|it| !it.is_empty());
        rules.host_selector = host_selector.unwrap_or(rules.host_selector);
        rules.parameters = parameters.or(rules.parameters.filter(|_| !unset_parameters));
        if let Some(changes) = change_parameters {
            let old = rules.parameters.map_or_else(|| self.own_parameters(vm, &rules), Ok)?;
            rules.parameters = Some(changes.over(old));
        }
        self.import_vm_rules(rules)
    }

    /// Replaces all the rules of a VM, which need not be listed: its host may be yet to be added.
    pub fn import_vm_rules(&mut self, rules: VmRules) -> Result<VmRules, Error> {
        check_names([&rules.vm].into_iter().chain(&rules.uuid))
            .map_err(|error| Error::Invalid(error.to_string()))?;
        check_labels(&rules.host_selector)?;
        let mut groups = rules.anti_affinity_group.iter();
        groups.try_for_each(|it| check_word("an anti-affinity group", it, MAX_VALUE_BYTES))?;
        let checked = rules.parameters.iter().try_for_each(check_parameters);
        checked.map_err(|error| Error::Invalid(error.to_string()))?;

        let key = rules.uuid.clone().unwrap_or_else(|| rules.vm.clone());
        self.store_rules(key, &rules.vm, Some(rules.clone()).filter(|it| !it.is_empty()));
        Ok(rules)
    }

    /// The rules of every VM that has any, by its name. Those of a domain outlast its shutdown.
    pub fn vm_rules(&self) -> Vec<VmRules> {
        let mut all = Vec::from_iter(self.rules.values().cloned());
        all.sort_by(|one, other| one.vm.cmp(&other.vm));
        all
    }

    pub(in crate::state) fn rules_of(&self, spec: &VmSpec) -> Option<&VmRules> {
        self.rules.get(key_of(spec))
    }

    /// A later VM of the same name must not inherit a destroyed one's rules. A domain that is
    /// destroyed keeps its definition, and so its rules.
    pub(in crate::state) fn forget_rules(&mut self, spec: &VmSpec) {
        if spec.uuid().is_none() && !self.is_listed(&spec.name) {
            self.store_rules(spec.name.clone(), &spec.name, None);
        }
    }

    /// The rules, if only empty ones, of a listed VM; or else of a domain that is shut off, by its
    /// name or its UUID.
    fn find_rules(&self, words: &str) -> Result<VmRules, Error> {
        let spec = match self.select(words, is_alive) {
            Ok((_, vm)) => vm.spec,
            Err(error @ Error::NoSuchVm(_)) => {
                let mut named = self.rules.values().filter(|it| it.vm == words);
                let found = self.rules.get(words).or_else(|| named.next()).ok_or(error)?;
                if let Some(other) = named.find(|it| *it != found) {
                    let uuids =
                        Vec::from_iter([found, other].into_iter().filter_map(|it| it.uuid.clone()));
                    return Err(Error::AmbiguousRules { vm: words.into(), uuids });
                }
                // The domain may run under another name by now.
                let mut copies = self.hosts.values().flat_map(|host| host.live_copies());
                match copies
                    .find(|it| found.uuid.is_some() && it.spec.uuid() == found.uuid.as_deref())
                {
                    Some(renamed) => renamed.spec.clone(),
                    None => return Ok(found.clone()),
                }
            }
            Err(error) => return Err(error),
        };
        let rules = self.rules_of(&spec).cloned().unwrap_or_default();
        Ok(VmRules { uuid: spec.uuid().map(String::from), vm: spec.name, ..rules })
    }

    /// The parameters that a VM was booted with. Only its host knows them, and a domain has none.
    fn own_parameters(&self, words: &str, rules: &VmRules) -> Result<Parameters, Error> {
        if rules.uuid.is_some() {
            return Ok(Parameters::default());
        }
        let host = self.select(words, is_alive)?.1.host;
        let copy =
            self.hosts.get(&host).filter(|it| it.reachable).and_then(|it| it.copy(&rules.vm));
        copy.map(|it| it.spec.parameters).ok_or(Error::Unreachable(host))
    }

    fn store_rules(&mut self, key: String, vm: &str, rules: Option<VmRules>) {
        if self.rules.get(&key) == rules.as_ref() {
            return;
        }
        self.changes.record(Change::Rules(key.clone(), rules.clone().map(Box::new)));
        // Imported rules may have a name that their domain has since given up.
        let is_meant = |copy: &&Vm| key_of(&copy.spec) == key;
        let named = self.copies_of(vm).find(is_meant);
        let mut copies = self.hosts.values().flat_map(HostRecord::copies);
        let current = named.or_else(|| copies.find(is_meant));
        let vm = current.map_or(vm, |copy| &copy.spec.name).to_owned();
        set_or_remove(Arc::make_mut(&mut self.rules), key, rules);
        for host in Vec::from_iter(self.hosts_of(&vm).map(|(name, _)| name.clone())) {
            self.refresh_occupants(&host, &[&vm]);
        }
        self.needs_step = true;
    }
}

/// Gives a VM that is to be shown the group and the parameters that are in force.
pub(in crate::state) fn show_rules(all: &BTreeMap<String, VmRules>, spec: &mut VmSpec) {
    if let Some(rules) = all.get(key_of(spec)) {
        spec.anti_affinity_group =
            rules.anti_affinity_group.clone().or(spec.anti_affinity_group.take());
        spec.parameters = rules.parameters.unwrap_or(spec.parameters);
    }
}

/// See [`Intent::rules`](crate::state::Intent::rules).
pub(in crate::state) fn key_of(spec: &VmSpec) -> &str {
    spec.uuid().unwrap_or(&spec.name)
}

pub(in crate::state) fn check_labels(labels: &Labels) -> Result<(), Error> {
    if labels.len() > MAX_LABELS {
        return Err(Error::Invalid(format!("there may be {MAX_LABELS} labels at most")));
    }
    labels.iter().try_for_each(|(key, value)| {
        check_word("a label's key", key, MAX_KEY_BYTES)?;
        check_word("a label's value", value, MAX_VALUE_BYTES)
    })
}

fn check_word(what: &str, word: &str, max_bytes: usize) -> Result<(), Error> {
    let is_plain = |it: char| it.is_ascii_alphanumeric();
    let is_valid = word.len() <= max_bytes
        && word.starts_with(is_plain)
        && word.ends_with(is_plain)
        && word.chars().all(|it| is_plain(it) || "-_./".contains(it));
    is_valid.then_some(()).ok_or_else(|| {
        Error::Invalid(format!(
            "{word:?} cannot be {what}: use 1 to {max_bytes} ASCII letters, digits, `-`, `_`, `.` \
             and `/`, with a letter or digit at each end"
        ))
    })
}
