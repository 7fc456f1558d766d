//! Local disks: the space that their copies take, and the bytes that a seed spares a move.

use decant_api::seeds::{KeptSeed, SeedOrigin, SentSeed};
use decant_api::traits::FreeDisk;
use rustc_hash::FxHashMap;

use super::capacity::{CapacityTable, VmToPlace};
use super::occupancy::{Key, Vm};
use super::snapshot::Host;
use super::suitability::{Strictness, Unsuitable};

impl Vm {
    /// The data of the disks that a move copies.
    pub fn disk_bytes(&self) -> u64 {
        self.disks.iter().map(|disk| disk.mib << 20).sum()
    }
}

impl<'a> Host<'a> {
    fn kept_seed(&self, vm: &Vm) -> Option<&'a KeptSeed> {
        self.report.seeds.as_ref()?.kept.iter().find(|seed| seed.vm == vm.name)
    }

    fn sent_seed(&self, vm: &Vm) -> Option<&'a SentSeed> {
        self.report.seeds.as_ref()?.sending.iter().find(|seed| seed.vm == vm.name)
    }

    /// What a VM's disks need of one of the host's file systems, beyond what its seed has there.
    fn space_for(&self, vm: &Vm, space: &FreeDisk) -> u64 {
        let disks = vm.disks.iter().filter(|disk| space.holds(&disk.directory));
        let mib: u64 = disks.map(|disk| disk.mib).sum();
        // A seed's report does not say where it lies, so it counts for each disk in proportion.
        // What a failed move has left gives way to any copy, so it is free space already.
        let kept = self.kept_seed(vm).filter(|seed| seed.origin != SeedOrigin::FailedMove);
        let kept_bytes = u128::from(kept.map_or(0, |seed| seed.bytes));
        let kept_mib = (kept_bytes * u128::from(mib)).div_ceil(vm.disk_bytes().max(1).into());
        mib.saturating_sub(u64::try_from(kept_mib).unwrap_or(u64::MAX))
    }

    /// Counts the disks of a VM that is to come here against the host's free space.
    pub(super) fn take_space_for(&mut self, vm: &Vm) {
        for index in 0..self.free_disk.len() {
            let mib = self.space_for(vm, &self.free_disk[index]);
            if mib > 0 {
                let space = &mut self.free_disk.to_mut()[index];
                space.free_mib = space.free_mib.saturating_sub(mib);
            }
        }
    }
}

impl<'a> CapacityTable<'a> {
    /// Checks that a VM's disks fit beside those that are reserved or on their way. One on its way
    /// counts in full, though part of it is written, so a VM may have to wait until that has arrived.
    pub(super) fn check_disks(&self, vm: &'a Vm, to: usize) -> Result<(), Unsuitable<'a>> {
        let (host, capacity) = (&self.snapshot.hosts[to], self.capacity(to));
        for directory in vm.disks.iter().map(|disk| &*disk.directory) {
            let Some(space) = host.free_disk.iter().find(|it| it.holds(directory)) else {
                continue;
            };
            let inbound = capacity.moving_in.iter().chain(&capacity.reserved_in);
            let inbound_mib = inbound.map(|other| host.space_for(other, space)).sum();
            let (free_mib, mib) =
                (space.free_mib.saturating_sub(inbound_mib), host.space_for(vm, space));
            if free_mib < mib {
                return Err(Unsuitable::NoDisk { directory, free_mib, mib });
            }
        }
        Ok(())
    }

    /// The bytes of a VM's disks that a move would have to send.
    pub(super) fn unseeded_bytes(&self, vm: &Vm, source: usize, destination: usize) -> u64 {
        let (hosts, bytes) = (&self.snapshot.hosts, vm.disk_bytes());
        let Some(kept) = hosts[destination].kept_seed(vm) else { return bytes };
        match hosts[source].sent_seed(vm).filter(|it| it.destination == hosts[destination].name) {
            Some(sent) if sent.total_bytes > 0 => sent.stale_bytes.min(bytes),
            _ => bytes.saturating_sub(kept.bytes),
        }
    }

    /// The hosts that keep a seed of a VM, suit it, and have room for it.
    pub(super) fn hosts_with_seed(&self, subject: VmToPlace<'a>) -> impl Iterator<Item = usize> {
        let keepers = (!subject.vm.disks.is_empty())
            .then(|| self.keepers.get_or_init(|| self.find_keepers()).get(&subject.vm.key));
        keepers.flatten().into_iter().flatten().copied().filter(move |&host| {
            self.is_offered(host)
                && self.capacity(host).free_mib >= subject.vm.mib()
                && self.check_host(subject, host, Strictness::KnownGood).is_ok()
        })
    }

    /// The one of those to which a move would send the least.
    pub(super) fn best_seed(&self, subject: VmToPlace<'a>) -> Option<usize> {
        let source = subject.source?;
        let hosts = self.hosts_with_seed(subject);
        hosts.min_by_key(|&host| self.unseeded_bytes(subject.vm, source, host))
    }

    /// Reserves that host, if there is one.
    pub(super) fn go_to_seed(&mut self, subject: VmToPlace<'a>) -> bool {
        self.best_seed(subject).inspect(|&host| self.reserve_move(subject, host)).is_some()
    }

    fn find_keepers(&self) -> FxHashMap<Key, Vec<usize>> {
        let mut keepers = FxHashMap::<_, Vec<_>>::default();
        for (index, host) in self.snapshot.hosts.iter().enumerate() {
            for seed in host.report.seeds.iter().flat_map(|seeds| &seeds.kept) {
                keepers.entry(Key::of(&seed.vm)).or_default().push(index);
            }
        }
        keepers
    }
}
