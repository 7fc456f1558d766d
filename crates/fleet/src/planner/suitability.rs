//! Which hosts suit a VM, and by which rule the others do not.

use decant_api::agent::MemoryPools;
use decant_api::memory::Shortage;
use decant_api::traits::TraitKind;

use super::capacity::{CapacityTable, Class, Fit, VmToPlace};
use super::occupancy::Vm;
use super::snapshot::{Compatibility, Host, NovaHost, Service, Trust};

/// Whether to consider hosts that have failed this VM before, whose stream features differ from
/// its source's and are untried, or whose QEMU is older than its source's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Strictness {
    KnownGood,
    Any,
}

/// Why a host cannot take a VM, apart from its capacity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum Unsuitable<'a> {
    #[error("does not answer (`decant host list` says why)")]
    Unreachable,
    #[error("is cordoned (`decant host uncordon` opens it)")]
    Cordoned,
    #[error(
        "has a kernel that no guest has proven (roll it out again, or vouch for it by `decant host uncordon`)"
    )]
    Unproven,
    #[error("is a canary, and gets only a few VMs while it is judged")]
    Canary,
    #[error(
        "keeps a copy of it that has run beside another, and may have its newest data (if that copy is \
         the wrong one, undefine it there and remove its disks)"
    )]
    Forked,
    #[error("has `{0}` pinned to processor {1} already")]
    PinnedProcessor(&'a str, &'a str),
    #[error(
        "would have {vcpus} vCPUs on {processors} processors, which is over `--max-vcpu-ratio`"
    )]
    TooManyVcpus { vcpus: u32, processors: u32 },
    #[error("has a shutdown scheduled (`shutdown -c` there cancels it)")]
    GoingDown,
    #[error("is a cloud's, which would not know of the VM: {0}")]
    Cloud(&'a str),
    #[error("cannot take Nova's servers: {0}")]
    NotForNova(&'a str),
    #[error("is in availability zone `{0}`, and the server in `{1}`")]
    OtherZone(&'a str, &'a str),
    #[error("has no {0} `{1}`")]
    NoTrait(TraitKind, &'a str),
    #[error("has {free_mib} MiB of disk to spare in `{directory}`, not {mib} MiB")]
    NoDisk { directory: &'a str, free_mib: u64, mib: u64 },
    #[error("has room for {free_mib} MiB outside its pool of huge pages, not {mib} MiB")]
    NoOrdinaryMemory { free_mib: u64, mib: u64 },
    #[error("has room for {free_mib} MiB in its pool of huge pages, not {mib} MiB")]
    NoHugePages { free_mib: u64, mib: u64 },
    #[error("{0}")]
    NoSuchPages(Shortage),
    #[error("is in {}, and the VM in {} (`decant host list` shows pools)", pool(*.0), pool(*.1))]
    OtherPool(Option<&'a str>, Option<&'a str>),
    #[error("has no label `{0}={1}`, which the VM's host selector asks for")]
    NoLabel(&'a str, &'a str),
    #[error("has a copy of it already")]
    HasCopy,
    #[error("has no VMM called `{0}` (its agent needs a `[vmm.{0}]` table)")]
    NoVmm(&'a str),
    #[error("has `{0}`, which is in the same anti-affinity group, `{1}`")]
    SameGroup(&'a str, &'a str),
    #[error("would not get it: {0}")]
    Refused(&'a str),
    #[error("is incompatible: {0}")]
    Incompatible(&'a str),
    #[error("will be tried again after this failure: {0}")]
    BackingOff(&'a str),
    #[error("is not proven")]
    NotKnownGood,
}

fn pool(name: Option<&str>) -> String {
    name.map_or_else(|| "no pool".into(), |name| format!("pool `{name}`"))
}

impl<'a> CapacityTable<'a> {
    /// The open hosts that suit a VM and have at least `free_mib`: class by class, and each class
    /// in the order of `fit`.
    pub(super) fn candidates(
        &self,
        subject: VmToPlace<'a>,
        free_mib: i64,
        fit: Fit,
        strictness: Strictness,
    ) -> impl Iterator<Item = usize> {
        self.candidates_by_class(subject, free_mib, fit, strictness).flatten()
    }

    pub(super) fn candidates_by_class(
        &self,
        subject: VmToPlace<'a>,
        free_mib: i64,
        fit: Fit,
        strictness: Strictness,
    ) -> impl Iterator<Item = impl Iterator<Item = usize>> {
        let suits = move |(index, class): &(usize, &Class<'a>)| {
            class.free_mib >= free_mib
                && !self.withheld.contains(index)
                && self.check_class(subject, class.example, strictness).is_ok()
        };
        self.classes.iter().enumerate().filter(suits).map(move |(_, class)| {
            let hosts = class.with_room(free_mib, fit);
            hosts.filter(move |&host| self.check_host(subject, host, strictness).is_ok())
        })
    }

    /// The open hosts of each class with the most free memory, whether or not they suit any VM.
    pub(super) fn roomiest(&self, of_each: usize) -> impl Iterator<Item = usize> {
        self.classes.iter().flat_map(move |it| it.with_room(i64::MIN, Fit::Roomiest).take(of_each))
    }

    pub(super) fn check_host(
        &self,
        subject: VmToPlace<'a>,
        to: usize,
        strictness: Strictness,
    ) -> Result<(), Unsuitable<'a>> {
        let (host, vm) = (&self.snapshot.hosts[to], subject.vm);
        let lacks = |(key, value): &(&String, &String)| host.labels.get(*key) != Some(value);
        if !host.reachable {
            return Err(Unsuitable::Unreachable);
        } else if host.service != Service::Open {
            return Err(Unsuitable::Cordoned);
        } else if host.trust == Trust::Canary
            && !(subject.is_for_canary || subject.is_destination_named)
        {
            return Err(Unsuitable::Canary);
        } else if host.trust == Trust::Unproven && !subject.is_destination_named {
            return Err(Unsuitable::Unproven);
        } else if host.report.is_shutdown_scheduled {
            return Err(Unsuitable::GoingDown);
        } else if let Some(cloud) = host.report.cloud.as_ref().filter(|_| !vm.is_novas) {
            return Err(Unsuitable::Cloud(cloud));
        } else if !host.report.vmms.contains(&vm.vmm) {
            return Err(Unsuitable::NoVmm(&vm.vmm));
        } else if let Some((key, value)) = vm.host_selector.iter().find(lacks) {
            return Err(Unsuitable::NoLabel(key, value));
        }
        let mut reserved_in = self.capacity(to).reserved_in.iter().copied();
        let stays = |it: &Vm| !(self.is_sequence && self.is_reserved(it));
        match host.occupancy.clash(vm, stays).or_else(|| reserved_in.find(|it| vm.clashes_with(it)))
        {
            Some(Vm { name, group: Some(group), .. }) if *name != vm.name => {
                return Err(Unsuitable::SameGroup(name, group));
            }
            Some(_) => return Err(Unsuitable::HasCopy),
            None => {}
        }
        if host.forked_domains.contains(&vm.name) {
            return Err(Unsuitable::Forked);
        }
        self.check_class(subject, host, strictness)?;
        let is_checked_apart =
            |kind: &TraitKind| matches!(kind, TraitKind::CpuFeature | TraitKind::Processor);
        let mut kinds = TraitKind::ALL.into_iter().filter(|kind| !is_checked_apart(kind));
        kinds.try_for_each(|kind| self.check_traits(kind, vm, host))?;
        self.check_memory_pool(subject, to)?;
        if !subject.is_destination_named {
            self.check_disks(vm, to)?;
            self.check_pins(vm, to)?;
            self.check_vcpus(vm, to)?;
        }
        if let Some(source) = subject.source {
            self.check_pair(vm, &self.snapshot.hosts[source], host, strictness)?;
        }
        for failed in self.snapshot.failed_moves(vm).iter().filter(|_| !subject.is_requested) {
            let applies = failed.destination.as_ref().is_none_or(|name| name == host.name);
            let is_resumable = failed.is_resumable && self.is_open(failed.destination.as_deref());
            if (applies || is_resumable) && failed.until_ms > self.snapshot.now_ms {
                return Err(Unsuitable::BackingOff(&failed.reason));
            } else if applies != is_resumable && strictness == Strictness::KnownGood {
                return Err(Unsuitable::NotKnownGood);
            }
        }
        Ok(())
    }

    fn is_open(&self, name: Option<&str>) -> bool {
        let host =
            name.and_then(|name| self.snapshot.find(name)).map(|it| &self.snapshot.hosts[it]);
        host.is_some_and(Host::is_open)
    }

    /// Checks what all hosts of a class have in common.
    fn check_class(
        &self,
        subject: VmToPlace<'a>,
        host: &Host<'a>,
        strictness: Strictness,
    ) -> Result<(), Unsuitable<'a>> {
        let Some(source) = subject.source.map(|it| &self.snapshot.hosts[it]) else { return Ok(()) };
        if host.pool() != source.pool() && !subject.is_destination_named {
            return Err(Unsuitable::OtherPool(host.pool(), source.pool()));
        }
        self.check_traits(TraitKind::CpuFeature, subject.vm, host)?;
        self.check_features(&source.report.features, &host.report.features, strictness)
    }

    fn check_traits(&self, kind: TraitKind, vm: &'a Vm, host: &Host) -> Result<(), Unsuitable<'a>> {
        let missing = self.missing(kind, vm.needs[kind as usize].as_ref(), host);
        missing.map_or(Ok(()), |name| Err(Unsuitable::NoTrait(kind, name)))
    }

    /// Checks that a VM fits in its own kind of memory. Unlike the host's capacity, this never counts on
    /// room that is still to be vacated, except in a sequence.
    fn check_memory_pool(&self, subject: VmToPlace<'a>, to: usize) -> Result<(), Unsuitable<'a>> {
        let (host, vm) = (&self.snapshot.hosts[to], subject.vm);
        let has_any = |pools: &MemoryPools| pools.huge_mib > 0 || vm.huge_mib() > 0;
        let Some(pools) = host.report.memory_pools.filter(has_any) else { return Ok(()) };
        let staying = host.vms().iter().filter(|vm| !(self.is_sequence && self.is_reserved(vm)));
        let others = staying.chain(self.capacity(to).reserved_in.iter().copied());
        let ordinary_of = |vm: &Vm| vm.mib().unsigned_abs() - vm.huge_mib();
        let huge_mib = pools.huge_mib.saturating_sub(others.clone().map(Vm::huge_mib).sum());
        let ordinary_mib = pools.ordinary_mib.saturating_sub(others.clone().map(ordinary_of).sum());
        // An agent that reports no pools does not say which kind its domains have.
        let may_be_huge = vm.uuid.is_some()
            && subject
                .source
                .is_some_and(|source| self.snapshot.hosts[source].report.memory_pools.is_none());
        let mib = ordinary_of(vm);
        if mib > ordinary_mib && !(may_be_huge && mib <= huge_mib) {
            return Err(Unsuitable::NoOrdinaryMemory { free_mib: ordinary_mib, mib });
        }
        match (&vm.huge_pages[..], &host.report.huge_pools[..]) {
            // A hook of libvirt's may grow the pool, and QEMU does not start without its pages.
            _ if subject.is_destination_named => Ok(()),
            (wanted @ [_, ..], by_node @ [_, ..]) => {
                let shortage =
                    Shortage::find(by_node, others.flat_map(|it| &it.huge_pages), wanted);
                shortage.map_or(Ok(()), |shortage| Err(Unsuitable::NoSuchPages(shortage)))
            }
            _ if vm.huge_mib() <= huge_mib => Ok(()),
            _ => Err(Unsuitable::NoHugePages { free_mib: huge_mib, mib: vm.huge_mib() }),
        }
    }

    /// Checks that the processors which a VM has to itself exist, and are no other VM's.
    fn check_pins(&self, vm: &'a Vm, to: usize) -> Result<(), Unsuitable<'a>> {
        let (Some(pins), host) = (vm.pinned_processors(), &self.snapshot.hosts[to]) else {
            return Ok(());
        };
        self.check_traits(TraitKind::Processor, vm, host)?;
        let staying =
            host.vms().iter().filter(|other| !(self.is_sequence && self.is_reserved(other)));
        let inbound = self.capacity(to).moving_in.iter().chain(&self.capacity(to).reserved_in);
        let clash = |other: &'a Vm| {
            let processor = pins.intersection(other.pinned_processors()?).next()?;
            Some(Unsuitable::PinnedProcessor(&other.name, processor))
        };
        staying.chain(inbound.copied()).find_map(clash).map_or(Ok(()), Err)
    }

    fn check_vcpus(&self, vm: &Vm, to: usize) -> Result<(), Unsuitable<'a>> {
        let ceiling = self.vcpu_ceilings.get(self.capacity(to).class).copied().flatten();
        let Some(percent) = ceiling.into_iter().chain(self.snapshot.limits.max_vcpu_percent).min()
        else {
            return Ok(());
        };
        match self.vcpus_with(vm, to) {
            Some((vcpus, processors))
                if u64::from(vcpus) * 100 > u64::from(processors) * u64::from(percent) =>
            {
                Err(Unsuitable::TooManyVcpus { vcpus, processors })
            }
            _ => Ok(()),
        }
    }

    /// The vCPUs that a host would have with `vm`, and its processors. `None` unless both are known.
    pub(super) fn vcpus_with(&self, vm: &Vm, to: usize) -> Option<(u32, u32)> {
        let (host, capacity) = (&self.snapshot.hosts[to], self.capacity(to));
        let processors = host.processors().filter(|_| vm.vcpus > 0)?;
        // A host tells an arrival's vCPUs only once it has scanned that.
        let is_untold =
            |other: &&&Vm| host.occupancy.find(other.key).is_none_or(|copy| copy.vcpus == 0);
        let inbound = capacity.moving_in.iter().filter(is_untold).chain(&capacity.reserved_in);
        let more: u32 = inbound.chain([&vm]).map(|other| u32::from(other.vcpus)).sum();
        Some((host.occupancy.vcpus + more, processors))
    }

    /// Checks that the two hosts have a way to move the VM between them.
    fn check_pair(
        &self,
        vm: &Vm,
        source: &Host<'a>,
        host: &Host<'a>,
        strictness: Strictness,
    ) -> Result<(), Unsuitable<'a>> {
        match source.nova.filter(|_| vm.is_novas).map(|from| (from, host.nova)) {
            Some((_, None)) => return Err(Unsuitable::NotForNova("it is no compute host")),
            Some((_, Some(NovaHost { refusal: Some(why), .. }))) => {
                return Err(Unsuitable::NotForNova(why));
            }
            Some((from, Some(to))) if from.zone != to.zone => {
                return Err(Unsuitable::OtherZone(to.zone, from.zone));
            }
            _ => {}
        }
        let (from, to) = (source.report, host.report);
        if let Some(refusal) = self.snapshot.refusal(vm, host.name).filter(|it| !it.is_of_engine) {
            return Err(Unsuitable::Refused(&refusal.reason));
        }
        let applies = |known: &&Compatibility| {
            known.only.as_ref().is_some_and(|only| *only == [source.name, host.name])
                && (&known.from, &known.to) == (&from.features, &to.features)
        };
        let mut known = self.snapshot.compatibility.iter().filter(applies);
        if let Some(refusal) = known.find_map(|known| known.refusal.as_deref()) {
            return Err(Unsuitable::Incompatible(refusal));
        }
        // A machine type is meant to move to an older QEMU that has it, but that is tested less.
        let is_backward = from.qemu_version.zip(to.qemu_version).is_some_and(|it| it.0 > it.1);
        if is_backward && vm.engine.is_some() && strictness == Strictness::KnownGood {
            return Err(Unsuitable::NotKnownGood);
        }
        Ok(())
    }

    /// Checks that two hosts' stream features are compatible. Different sets may be, as those of
    /// two releases are, and only a handshake can tell.
    fn check_features(
        &self,
        from: &[String],
        to: &[String],
        strictness: Strictness,
    ) -> Result<(), Unsuitable<'a>> {
        if from == to {
            return Ok(());
        }
        let mut general = self.snapshot.compatibility.iter().filter(|known| known.only.is_none());
        match general.find(|known| known.from == from && known.to == to) {
            Some(known) => {
                known.refusal.as_deref().map_or(Ok(()), |r| Err(Unsuitable::Incompatible(r)))
            }
            None if strictness == Strictness::KnownGood => Err(Unsuitable::NotKnownGood),
            None => Ok(()),
        }
    }
}
