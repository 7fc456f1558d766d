//! A modelled agent: what its host holds, and what it has yet to report of that.

use std::collections::BTreeSet;
use std::mem::take;

use decant_api::agent::{Delta, MemoryStats, Report};
use decant_api::seeds::HostSeeds;
use decant_api::traits::{DomainNeeds, FreeDisk, NeededDisk, Traits};
use decant_api::{Migration, MigrationId, Vm, VmState};

/// What an agent sends to its controller.
pub(super) enum Message {
    Whole(Report),
    Delta(Delta),
}

pub(super) struct Agent {
    /// The truth about the host.
    pub report: Report,
    pub is_reachable: bool,
    /// The controller has had no report on this connection.
    is_new_connection: bool,
    changed_vms: BTreeSet<String>,
    changed_moves: BTreeSet<MigrationId>,
    /// A VM has come or gone, so the needs and the memory statistics have changed.
    has_other_vms: bool,
    has_other_seeds: bool,
    /// The moves whose end has been reported, and that the next delta drops.
    forgotten: Vec<MigrationId>,
}

impl Agent {
    pub fn new(mut report: Report) -> Self {
        // A modelled agent always knows its domains, and makes no scans.
        report.scanned_us = None;
        let (changed_vms, changed_moves, has_other_vms, forgotten) = Default::default();
        let (is_reachable, is_new_connection) = (true, true);
        Self {
            report,
            is_reachable,
            is_new_connection,
            changed_vms,
            changed_moves,
            has_other_vms,
            has_other_seeds: false,
            forgotten,
        }
    }

    /// The next message is a whole report.
    pub fn reconnect(&mut self) {
        self.is_new_connection = true;
    }

    pub fn needs_of(&self, vm: &str) -> DomainNeeds {
        let mut needs = DomainNeeds::default();
        self.report.needs.iter().for_each(|all| needs.copy_from(all, vm));
        needs
    }

    /// Why libvirt would not start a domain here, if it would not.
    pub fn refusal(&self, needs: &DomainNeeds) -> Option<String> {
        let Traits(traits) = self.report.traits.as_ref()?;
        needs.traits.iter().find_map(|needed| {
            let name = needed.kind.missing(&needed.names, traits.get(&needed.kind)?)?;
            Some(format!("it has no {} `{name}`", needed.kind))
        })
    }

    pub fn disks_of(&self, vm: &str) -> impl Iterator<Item = &NeededDisk> {
        self.report.needs.iter().flat_map(|needs| &needs.disks).filter(move |disk| disk.vm == vm)
    }

    /// The host's seeds, to be changed.
    pub fn seeds(&mut self) -> &mut HostSeeds {
        self.has_other_seeds = true;
        self.report.seeds.get_or_insert_default()
    }

    /// Takes the space for a domain's disks, unless a seed has it. Fails if there is too little.
    pub fn book_space(&mut self, vm: &str, needs: &DomainNeeds) -> Result<(), String> {
        let needed = |space: &FreeDisk| -> u64 {
            needs.disks.iter().filter(|disk| space.holds(&disk.directory)).map(|it| it.mib).sum()
        };
        if self.kept_seed(vm).is_some() {
            return Ok(());
        } else if self.report.free_disk.iter().any(|space| space.free_mib < needed(space)) {
            return Err("it has too little space for the disks".into());
        }
        self.report.free_disk.iter_mut().for_each(|space| space.free_mib -= needed(space));
        Ok(())
    }

    /// A domain's seed has become its disks.
    pub fn take_up_seed(&mut self, vm: &str) {
        self.report.seeds.iter_mut().for_each(|seeds| seeds.kept.retain(|seed| seed.vm != vm));
    }

    pub fn add(&mut self, copy: Vm, stats: Option<MemoryStats>, needs: &DomainNeeds) {
        let (report, name) = (&mut self.report, copy.spec.name.clone());
        report.memory_stats.extend(stats.map(|stats| (name.clone(), stats)));
        report.vms.push(copy);
        let used_mib: u64 = report.vms.iter().map(|vm| vm.spec.booked_mib()).sum();
        assert!(used_mib <= report.capacity_mib, "the planner overfilled host `{}`", report.host);
        report.needs.get_or_insert_default().copy_from(needs, &name);
        self.changed_vms.insert(name);
        self.has_other_vms = true;
    }

    pub fn set_state(&mut self, vm: &str, state: VmState, epoch: u64) {
        if let Some(copy) = self.report.vms.iter_mut().find(|copy| copy.spec.name == vm) {
            (copy.state, copy.epoch) = (state, epoch);
            self.changed_vms.insert(vm.into());
        }
    }

    /// The disks of a VM that has left are set aside, so their space stays taken.
    pub fn remove(&mut self, vm: &str) {
        self.report.vms.retain(|copy| copy.spec.name != vm);
        self.report.memory_stats.remove(vm);
        self.report.seeds.iter_mut().for_each(|seeds| seeds.sending.retain(|seed| seed.vm != vm));
        self.report.needs.iter_mut().for_each(|needs| needs.remove(vm));
        self.changed_vms.insert(vm.into());
        self.has_other_vms = true;
    }

    pub fn list(&mut self, migration: &Migration) {
        self.report.migrations.retain(|other| other.id != migration.id);
        self.report.migrations.push(migration.clone());
        self.changed_moves.insert(migration.id);
    }

    /// The host loses its VMs and its records, and keeps its seeds.
    pub fn reboot(&mut self) {
        let report = &mut self.report;
        report.boot_id.insert(0, '+');
        (report.migrations, report.vms, report.memory_stats, report.needs) = Default::default();
        if let Some(HostSeeds { kept, sending, .. }) = &mut report.seeds {
            sending.clear();
            kept.iter_mut().for_each(|seed| seed.order = None);
        }
        self.reconnect();
    }

    /// What the controller has yet to hear, if it can. A migration's end is reported once.
    pub fn take_message(&mut self) -> Option<Message> {
        let has_news =
            self.has_other_seeds || !(self.changed_vms.is_empty() && self.changed_moves.is_empty());
        if !(self.is_reachable && (has_news || self.is_new_connection)) {
            return None;
        }
        let delta = self.take_delta();
        self.has_other_seeds = false;
        let message = match take(&mut self.is_new_connection) {
            true => Message::Whole(self.report.clone()),
            false => Message::Delta(delta),
        };
        let ended = self.report.migrations.extract_if(.., |it| it.phase.is_over());
        self.forgotten = ended.map(|it| it.id).collect();
        Some(message)
    }

    /// Unlike [`Delta::between`], this keeps no second copy of the report, and compares nothing.
    fn take_delta(&mut self) -> Delta {
        let (mut vms_gone, changed_moves) =
            (take(&mut self.changed_vms), take(&mut self.changed_moves));
        let own = &mut self.report;
        let lists =
            (take(&mut own.vms), take(&mut own.migrations), own.traits.take(), own.needs.take());
        let stats = take(&mut own.memory_stats);
        let (mut report, has_other_vms) = (own.clone(), take(&mut self.has_other_vms));
        if has_other_vms {
            report.memory_stats = stats.clone();
        }
        own.memory_stats = stats;
        (own.vms, own.migrations, own.traits, own.needs) = lists;
        report.vms.extend(own.vms.iter().filter(|it| vms_gone.remove(&it.spec.name)).cloned());
        report
            .migrations
            .extend(own.migrations.iter().filter(|it| changed_moves.contains(&it.id)).cloned());
        report.needs = own.needs.as_ref().filter(|_| has_other_vms).cloned();
        Delta {
            report,
            vms_gone: Vec::from_iter(vms_gone),
            migrations_gone: take(&mut self.forgotten),
            keeps_memory_stats: !has_other_vms,
        }
    }
}
