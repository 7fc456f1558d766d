//! Which VM a name means. libvirt keeps names unique only within a host, so domains are told apart
//! by their UUIDs, and an operator chooses among namesakes with `NAME@HOST`.

use std::borrow::Cow;

use decant_api::{LIBVIRT, Vm, VmSpec, VmState};

use super::vanished::has_vanished;
use crate::state::{Error, Fleet};

/// The VM that a request is about.
#[derive(Clone, Debug, PartialEq)]
pub struct Target {
    pub(in crate::state) spec: VmSpec,
    /// Set if only these hosts' copies are meant. Any other may be the one that must live.
    only_on: Option<Vec<String>>,
    /// The hosts that had a live copy when a destroy began.
    pub(in crate::state) lived_on: Vec<String>,
}

impl Target {
    /// The VM's name, as its agents know it.
    pub fn name(&self) -> &str {
        &self.spec.name
    }

    pub(in crate::state) fn includes(&self, spec: &VmSpec, host: &str) -> bool {
        is_same_vm(spec, &self.spec) && self.is_on(host)
    }

    pub(in crate::state) fn is_on(&self, host: &str) -> bool {
        self.only_on.as_ref().is_none_or(|only| only.iter().any(|it| it == host))
    }
}

/// What all copies of one VM share.
pub(in crate::state) fn identity(spec: &VmSpec) -> (&str, bool, Option<&str>) {
    (&spec.name, spec.vmm == LIBVIRT, spec.uuid())
}

pub(in crate::state) fn is_same_vm(a: &VmSpec, b: &VmSpec) -> bool {
    a.name == b.name && identity(a) == identity(b)
}

pub(in crate::state) fn is_alive(vm: &Vm) -> bool {
    vm.state != VmState::Failed
}

impl Fleet {
    /// Finds the VM that `NAME` or `NAME@HOST` means, as it is listed. Of namesakes, those that do
    /// not `suit` the request are passed over, unless that leaves none.
    pub(in crate::state) fn select(
        &self,
        words: &str,
        suits: impl Fn(&Vm) -> bool,
    ) -> Result<(Target, Vm), Error> {
        let (name, host) = self.name_and_host(words);
        let listed = self.best_copies([name]);
        let mut meant: Vec<&Vm> = listed.iter().map(Cow::as_ref).collect();
        meant.retain(|vm| host.is_none_or(|host| vm.host == host));
        if meant.iter().any(|vm| suits(vm)) {
            meant.retain(|vm| suits(vm));
        }
        let vm = match meant[..] {
            [] => return Err(Error::NoSuchVm(words.into())),
            [vm] => vm,
            // A host has one copy of a name, so any other there is dead.
            _ if host.is_some() => {
                meant.iter().max_by_key(|vm| is_alive(vm)).expect("there are some")
            }
            _ => {
                let hosts = meant.iter().map(|vm| vm.host.clone()).collect();
                return Err(Error::Ambiguous { vm: name.into(), hosts });
            }
        };
        let (mut hosts, runs_twice) = (vec![vm.host.clone()], runs_twice(&listed, vm));
        // The two copies of a move are one VM, whichever host is named.
        for it in self.moves.open().filter(|it| it.attempt.vm == name && it.involves(&vm.host)) {
            if !runs_twice && !self.merged(it).phase.is_over() {
                hosts.extend([it.attempt.source.clone(), it.attempt.destination.clone()]);
            }
        }
        let only_on = (runs_twice || host.is_some()).then_some(hosts);
        Ok((Target { spec: vm.spec.clone(), only_on, lived_on: Vec::new() }, vm.clone()))
    }

    /// Finds the held copy that `NAME` or `NAME@HOST` means, listed or not. libvirt's own migration
    /// can leave one on each of its hosts, and only the operator knows which must go.
    pub(in crate::state) fn select_held(&self, words: &str) -> Result<&Vm, Error> {
        let (name, host) = self.name_and_host(words);
        let is_meant = |it: &&Vm| it.state == VmState::Held && host.is_none_or(|on| it.host == on);
        let held: Vec<_> = self.copies_of(name).filter(is_meant).collect();
        let is_latest =
            |it: &&Vm| !held.iter().any(|to| is_same_vm(&it.spec, &to.spec) && to.epoch > it.epoch);
        match &held.iter().copied().filter(is_latest).collect::<Vec<_>>()[..] {
            [] if self.is_listed(name) => Err(Error::NotHeld(words.into())),
            [] => Err(Error::NoSuchVm(words.into())),
            [copy] => Ok(copy),
            all => {
                let hosts = all.iter().map(|it| it.host.clone()).collect();
                Err(Error::Ambiguous { vm: name.into(), hosts })
            }
        }
    }

    fn name_and_host<'a>(&self, words: &'a str) -> (&'a str, Option<&'a str>) {
        match words.rsplit_once('@') {
            Some((name, host)) if !self.is_listed(words) => (name, Some(host)),
            _ => (words, None),
        }
    }

    pub(in crate::state) fn is_listed(&self, name: &str) -> bool {
        self.entries_of(name).any(|(_, it)| !has_vanished(it))
            || self.copies_of(name).next().is_some()
    }

    /// The copies that hosts report of a VM.
    pub(in crate::state) fn copies_in<'a>(
        &'a self,
        target: &'a Target,
    ) -> impl Iterator<Item = &'a Vm> {
        self.copies_of(target.name()).filter(|copy| target.includes(&copy.spec, &copy.host))
    }
}

/// The VMs of one name in a `list` that is sorted by name.
pub(in crate::state) fn namesakes<'a, 'b>(
    list: &'a [Cow<'b, Vm>],
    name: &str,
) -> &'a [Cow<'b, Vm>] {
    let rest = &list[list.partition_point(|vm| *vm.spec.name < *name)..];
    &rest[..rest.partition_point(|vm| vm.spec.name == name)]
}

/// Whether a sorted `list` has a VM more than once, as it does only if that runs on a second host.
pub(in crate::state) fn runs_twice(list: &[Cow<Vm>], vm: &Vm) -> bool {
    let (all, same) =
        (namesakes(list, &vm.spec.name), |it: &&Cow<Vm>| is_same_vm(&it.spec, &vm.spec));
    all.len() > 1 && all.iter().filter(same).count() > 1
}

/// A message names at most so many hosts of a longer list.
pub(super) const MAX_NAMED: usize = 10;

/// Lists hosts for a message, as in "host `a` or `b`".
pub(in crate::state) fn either<'a>(hosts: impl IntoIterator<Item = &'a String>) -> String {
    let mut hosts = hosts.into_iter();
    let mut names = Vec::from_iter(hosts.by_ref().take(MAX_NAMED).map(|host| format!("`{host}`")));
    names.extend(Some(hosts.count()).filter(|&rest| rest > 0).map(|rest| format!("{rest} more")));
    format!("host {}", names.join(" or "))
}
