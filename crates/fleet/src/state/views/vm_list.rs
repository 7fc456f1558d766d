//! The list of VMs. A snapshot of it shares the hosts' copies, so it is cheap to take. Sorting it
//! and reading it then need no lock on the fleet.

use std::borrow::Cow;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;

use decant_api::rules::VmRules;
use decant_api::{Vm, VmSpec, VmState};

use crate::state::Fleet;
use crate::state::vms::names::{is_alive, namesakes};
use crate::state::vms::rules::show_rules;

/// An answer has about so much of one host's VMs' settings, since a client reads 64 MiB at most.
const SETTINGS_BYTES: usize = 1 << 20;

/// The authoritative copy of every VM at one moment, and any second copy that runs.
#[derive(Debug)]
pub struct VmSnapshot {
    /// First the VMs that took some working out, and then each host's copies.
    groups: Vec<Arc<Vec<Vm>>>,
    /// The names for which only the first group counts.
    worked_out: HashSet<String>,
    rules: Arc<BTreeMap<String, VmRules>>,
}

/// Some of a snapshot's VMs, sorted by name.
#[derive(Debug)]
pub struct VmList {
    groups: Vec<Arc<Vec<Vm>>>,
    rows: Vec<Row>,
    rules: Arc<BTreeMap<String, VmRules>>,
}

/// A group, and a VM in it.
type Row = (usize, usize);

impl Fleet {
    /// A snapshot of the VMs. It costs little for each host, and nothing for a VM at rest.
    pub fn vm_snapshot(&self) -> VmSnapshot {
        let names = self.suspect_names(|host| !host.reachable);
        let mut vms = self.annotated(&names);
        let mut listed: HashSet<_> = vms.iter().map(|vm| vm.spec.name.clone()).collect();
        // A VM that is ordered takes its name before any host reports it.
        for (name, host) in &self.hosts {
            for spec in &host.expected {
                if self.copies_of(&spec.name).next().is_none() && listed.insert(spec.name.clone()) {
                    let reason = Some(format!("host `{name}` has not reported it yet"));
                    let (spec, host, state) = (spec.clone(), name.clone(), VmState::Starting);
                    vms.push(Vm { spec, host, epoch: 0, state, reason });
                }
            }
        }
        let copies = self.hosts.values().map(|host| host.shared_copies());
        VmSnapshot {
            groups: [vms.into()].into_iter().chain(copies).collect(),
            worked_out: listed,
            rules: self.rules.clone(),
        }
    }

    /// A [snapshot](Self::vm_snapshot), and how many changes must be saved before it is shown, so that no
    /// later leader lists a failed VM as running.
    pub fn vm_snapshot_to_save(&mut self) -> (VmSnapshot, u64) {
        self.register_losses();
        (self.vm_snapshot(), self.changes.last_death)
    }

    /// The whole of a [snapshot](Self::vm_snapshot), sorted by name.
    pub fn vms(&self) -> Vec<Vm> {
        let list = self.vm_snapshot().select(|_| true);
        list.page(0..list.count())
    }

    /// The best copies of these names, each with a note of what is amiss.
    pub(in crate::state) fn annotated<'a>(
        &self,
        names: impl IntoIterator<Item = &'a &'a str>,
    ) -> Vec<Vm> {
        let best = self.best_copies(names.into_iter().copied());
        let annotate = |vm: &Cow<Vm>| {
            let Vm { spec: VmSpec { name, .. }, host, .. } = vm.as_ref();
            let silent = !self.is_reachable(host) && is_alive(vm);
            let doubt =
                silent.then(|| format!("host `{host}` does not answer; this was its last word"));
            let clash = (namesakes(&best, name).len() > 1)
                .then(|| format!("another VM has this name; call this one `{name}@{host}`"));
            Vm { reason: vm.reason.clone().or(doubt).or(clash), ..vm.as_ref().clone() }
        };
        best.iter().map(annotate).collect()
    }
}

impl VmSnapshot {
    /// An upper bound on the number of VMs, which is quick to find.
    pub fn count_at_most(&self) -> usize {
        self.groups.iter().map(|vms| vms.len()).sum()
    }

    /// The VMs, in no order.
    pub fn iter(&self) -> impl Iterator<Item = &Vm> {
        self.rows().map(|(_, vm)| vm)
    }

    /// Sorts the VMs that are `wanted`.
    pub fn select(self, wanted: impl Fn(&Vm) -> bool) -> VmList {
        let rows = self.rows().filter(|(_, vm)| wanted(vm));
        let mut rows: Vec<_> = rows.map(|(row, vm)| (&*vm.spec.name, row)).collect();
        rows.sort_unstable();
        VmList {
            rows: rows.iter().map(|&(_, row)| row).collect(),
            groups: self.groups,
            rules: self.rules,
        }
    }

    fn rows(&self) -> impl Iterator<Item = (Row, &Vm)> {
        let all = self.groups.iter().enumerate().flat_map(|(group, vms)| {
            vms.iter().enumerate().map(move |(index, vm)| ((group, index), vm))
        });
        all.filter(|((group, _), vm)| *group == 0 || !self.worked_out.contains(&vm.spec.name))
    }
}

impl VmList {
    /// How many VMs it has.
    pub fn count(&self) -> usize {
        self.rows.len()
    }

    /// The VMs at these places in the list.
    pub fn page(&self, places: Range<usize>) -> Vec<Vm> {
        let mut settings_bytes: HashMap<&str, usize> = HashMap::new();
        let show = |&(group, index): &Row| {
            let vm = &self.groups[group][index];
            let (bytes, mut vm) = (settings_bytes.entry(&vm.host).or_default(), vm.clone());
            show_rules(&self.rules, &mut vm.spec);
            if *bytes > SETTINGS_BYTES {
                vm.spec.settings = serde_json::Value::Null;
            } else if !vm.spec.settings.is_null() {
                *bytes += vm.spec.settings.to_string().len();
            }
            vm
        };
        self.rows[places].iter().map(show).collect()
    }
}
