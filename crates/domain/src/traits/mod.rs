//! What this host has and its domains need, by which the controller places them.
//!
//! The destination's agent and libvirt have the last word on every move. So where something cannot
//! be told it is left out, and no host is ruled out for it.

mod networks;
mod outlook;
mod storage;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use decant_api::agent::Definitions;
use decant_api::memory::MemoryLayout;
use decant_api::traits::{DomainNeeds, FreeDisk, Names, TraitKind, Traits};
use decant_libvirt::capabilities::{Emulator, GuestCpu};
use decant_libvirt::disks::Disk;
use decant_libvirt::processors::parse_set;
use decant_libvirt::{Connection, Domain, DomainXml};

pub use self::networks::has_operators_hook;
use self::storage::{Gauge, LocalDisk};
use crate::Libvirt;

/// QEMU may be upgraded under a running libvirtd, so that is asked again after this long.
const CAPABILITIES_LIFETIME: Duration = Duration::from_secs(30);

/// The size of huge page that a domain gets if it names none. It is fixed at the host's boot.
static DEFAULT_HUGE_PAGE_KIB: LazyLock<u64> = LazyLock::new(|| {
    let meminfo = fs::read_to_string("/proc/meminfo").unwrap_or_default();
    let size = meminfo.lines().find_map(|line| line.strip_prefix("Hugepagesize:"));
    size.and_then(|size| size.split_whitespace().next()?.parse().ok()).unwrap_or(2048)
});

/// The part of an agent's report by which domains are placed.
#[derive(Clone, Debug, Default)]
pub struct HostFacts {
    /// What the host has.
    pub traits: Traits,
    /// What its domains need, once they have been scanned.
    pub needs: Option<DomainNeeds>,
    /// Which of them are shut off or transient, if libvirt has said.
    pub definitions: Option<Definitions>,
    /// The version of its QEMU.
    pub qemu_version: Option<[u16; 3]>,
    /// The space for disks that are copied to it.
    pub free_disk: Vec<FreeDisk>,
}

impl HostFacts {
    /// What can be told before libvirt has answered.
    pub fn without_libvirt(settings: &Libvirt) -> Self {
        Self { traits: traits_of_host(settings, &Capabilities::default()), ..Self::default() }
    }
}

/// What a domain's XML asks of its host.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Demands {
    /// How its RAM differs from ordinary memory.
    pub memory: MemoryLayout,
    cpu: Option<GuestCpu>,
    vcpus: u16,
    pinned_processors: BTreeSet<usize>,
    emulator: String,
    machine_type: String,
    network_devices: BTreeSet<String>,
    networks: BTreeSet<String>,
    disks: Vec<Disk>,
    /// The directories that it has by virtiofs.
    shares: Vec<PathBuf>,
}

impl Demands {
    pub(crate) fn of(xml: &DomainXml) -> Self {
        let devices = xml.network_devices().filter(|it| !networks::is_guest_port(it));
        Self {
            memory: xml.memory_layout(*DEFAULT_HUGE_PAGE_KIB),
            cpu: xml.guest_cpu(),
            vcpus: xml.online_vcpus(),
            pinned_processors: xml.pinned_processors(),
            emulator: xml.emulator().unwrap_or_default(),
            machine_type: xml.machine().unwrap_or_default().into(),
            network_devices: devices.map(String::from).collect(),
            networks: xml.libvirt_networks().map(String::from).collect(),
            disks: xml.disks(),
            shares: xml.served_directories().map(PathBuf::from).collect(),
        }
    }
}

/// What libvirt has said of the host's QEMU.
#[derive(Default)]
struct Capabilities {
    emulator: Option<Emulator>,
    qemu_version: Option<[u16; 3]>,
    cpu: Option<Names>,
    /// The features of each `<cpu>` that a domain has had since.
    guest_cpus: BTreeMap<String, Names>,
}

impl Capabilities {
    fn read(libvirt: &mut Connection) -> Self {
        // A libvirt may have no driver for them.
        _ = libvirt.wake_networks();
        let host_model = libvirt.host_model().ok().flatten();
        let mut cpu = host_model.and_then(|it| libvirt.cpu_features(&it).ok());
        cpu.iter_mut().for_each(|features| features.retain(|it| is_comparable(it)));
        Self {
            emulator: libvirt.emulator().ok().flatten(),
            qemu_version: libvirt.qemu_version().ok(),
            cpu: cpu.map(Names::new),
            guest_cpus: BTreeMap::new(),
        }
    }

    /// Only features that this host lists too, so that no host like it is ruled out.
    fn features_of(&mut self, libvirt: &mut Connection, cpu: &GuestCpu) -> Option<Names> {
        let own = self.cpu.as_ref()?;
        let xml = match cpu {
            GuestCpu::Passthrough(disabled) if disabled.is_empty() => return Some(own.clone()),
            GuestCpu::Passthrough(disabled) => return Some(Names::new(&**own - disabled)),
            GuestCpu::Described(xml) => xml,
        };
        let expand = || Names::new(&libvirt.cpu_features(xml).unwrap_or_default() & own);
        Some(self.guest_cpus.entry(xml.clone()).or_insert_with(expand).clone())
    }

    /// Hosts list only what their default QEMU has, which says nothing of a domain that runs another.
    fn apply_to(&self, domain: &Demands) -> bool {
        self.emulator.as_ref().is_some_and(|it| {
            fs::canonicalize(&it.path).ok() == fs::canonicalize(&domain.emulator).ok()
                && it.machine_types.contains(&domain.machine_type)
        })
    }
}

/// Releases of libvirt and QEMU differ in whether they list these of one and the same CPU: the
/// details of VMX, and the bits that follow from a guest's topology.
fn is_comparable(feature: &str) -> bool {
    !(feature.starts_with("vmx-") || ["ht", "cmp_legacy", "topoext"].contains(&feature))
}

/// Gathers [`HostFacts`], scan after scan.
#[derive(Default)]
pub(crate) struct FactFinder {
    capabilities: Capabilities,
    /// When libvirt was last asked for those.
    asked: Option<Instant>,
    has_looked: bool,
    gauge: Gauge,
    last_needs: DomainNeeds,
}

impl FactFinder {
    pub fn has_asked(&self) -> bool {
        self.asked.is_some()
    }

    /// `moving` are the domains that the scan has skipped, since a move has them in hand.
    pub fn look<'a>(
        &mut self,
        settings: &Libvirt,
        libvirt: &mut Connection,
        domains: impl ExactSizeIterator<Item = (&'a str, &'a Demands)>,
        moving: &[String],
    ) -> HostFacts {
        // libvirt may take seconds to probe a new QEMU. That need not keep an empty host from saying so.
        let may_wait = std::mem::replace(&mut self.has_looked, true) || domains.len() > 0;
        if may_wait && self.asked.is_none_or(|at| at.elapsed() > CAPABILITIES_LIFETIME) {
            (self.capabilities, self.asked) = (Capabilities::read(libvirt), Some(Instant::now()));
        }
        let capabilities = &mut self.capabilities;
        let (mut needs, mut copied) = (DomainNeeds::default(), Vec::new());
        let domains = Vec::from_iter(domains);
        let mut pins = BTreeMap::<usize, usize>::new();
        for &processor in domains.iter().flat_map(|(_, demands)| &demands.pinned_processors) {
            *pins.entry(processor).or_default() += 1;
        }
        for (vm, demands) in domains {
            needs.vcpus.insert(vm.into(), demands.vcpus);
            // Domains that share a processor here may do so anywhere.
            let own = demands.pinned_processors.iter().filter(|processor| pins[processor] == 1);
            needs.add(vm, TraitKind::Processor, &Names::new(own.map(usize::to_string).collect()));
            if capabilities.apply_to(demands) {
                let cpu = demands.cpu.as_ref().and_then(|it| capabilities.features_of(libvirt, it));
                needs.add(vm, TraitKind::CpuFeature, &cpu.unwrap_or_default());
                let machine_type = Names::new([demands.machine_type.clone()].into());
                needs.add(vm, TraitKind::MachineType, &machine_type);
            }
            needs.add(vm, TraitKind::NetworkDevice, &demands.network_devices.clone().into());
            needs.add(vm, TraitKind::Network, &demands.networks.clone().into());
            copied.extend(add_directories(&mut needs, settings, libvirt, vm, demands));
        }
        let measured = self.gauge.measure(&settings.local_directories, copied);
        let (free_disk, disks) = measured.unwrap_or_default();
        needs.disks = disks;
        for vm in moving {
            if self.last_needs.vcpus.contains_key(vm)
                || self.last_needs.traits.iter().any(|it| it.vms.contains(vm))
            {
                needs.copy_from(&self.last_needs, vm);
            } else if let Some(cpu) = &capabilities.cpu {
                // An arrival may be ordered on before the next scan. Until then, assume the worst.
                needs.add(vm, TraitKind::CpuFeature, cpu);
            }
        }
        self.last_needs = needs.clone();
        let traits = traits_of_host(settings, capabilities);
        HostFacts {
            traits,
            needs: Some(needs),
            definitions: definitions(libvirt),
            qemu_version: capabilities.qemu_version,
            free_disk,
        }
    }
}

fn definitions(libvirt: &mut Connection) -> Option<Definitions> {
    let names = |domains: Vec<Domain>| {
        Vec::from_iter(BTreeSet::from_iter(domains.into_iter().map(|it| it.name)))
    };
    let inactive = libvirt.inactive_domains().ok()?;
    let suspended = crate::suspended::servers(libvirt, &inactive).ok()?;
    let crashed = inactive.iter().filter(|domain| libvirt.has_crashed(domain).unwrap_or(false));
    let crashed = names(crashed.cloned().collect());
    let mut shut_off = names(inactive);
    shut_off.retain(|it| it != crate::workarounds::definition_probe::NAME);
    Some(Definitions {
        shut_off,
        crashed,
        transient: names(libvirt.transient_domains().ok()?),
        drain_blocker: crate::suspended::drain_blocker(&suspended),
        suspended,
    })
}

fn traits_of_host(settings: &Libvirt, capabilities: &Capabilities) -> Traits {
    let name = |directory: &PathBuf| directory.display().to_string();
    let shared = settings.directories.iter().filter(|it| !storage::is_absent(it));
    let directories = [
        (TraitKind::SharedDirectory, shared.map(name).collect()),
        (TraitKind::LocalDirectory, settings.local_directories.iter().map(name).collect()),
    ];
    let machine_types =
        capabilities.emulator.iter().map(|it| (TraitKind::MachineType, it.machine_types.clone()));
    let online = fs::read_to_string("/sys/devices/system/cpu/online").ok();
    let processors = online
        .map(|set| (TraitKind::Processor, parse_set(&set).iter().map(usize::to_string).collect()));
    let sets = networks::of_host()
        .into_iter()
        .flatten()
        .chain(directories)
        .chain(machine_types)
        .chain(processors);
    let cpu = capabilities.cpu.clone().map(|features| (TraitKind::CpuFeature, features));
    Traits(sets.map(|(kind, names)| (kind, names.into())).chain(cpu).collect())
}

/// Notes the directories that a domain's images are in, and returns the disks that a move copies.
fn add_directories(
    needs: &mut DomainNeeds,
    settings: &Libvirt,
    libvirt: &mut Connection,
    vm: &str,
    Demands { disks, shares, .. }: &Demands,
) -> Vec<LocalDisk> {
    let holder = |directories: &[PathBuf], path: &Path| {
        Some(directories.iter().filter(|it| path.starts_with(it)).max()?.display().to_string())
    };
    let (mut shared, mut local, mut copied) = (BTreeSet::new(), BTreeSet::new(), Vec::new());
    for (disk, source) in disks.iter().flat_map(|disk| disk.sources().map(move |it| (disk, it))) {
        let Ok(Some(path)) = libvirt.path_of(source) else { continue };
        shared.extend(holder(&settings.directories, &path));
        let Some(directory) = holder(&settings.local_directories, &path) else { continue };
        local.insert(directory.clone());
        if disk.writes_to(source) {
            copied.push(LocalDisk { vm: vm.into(), directory, path });
        }
    }
    shared.extend(shares.iter().filter_map(|share| holder(&settings.directories, share)));
    needs.add(vm, TraitKind::SharedDirectory, &shared.into());
    needs.add(vm, TraitKind::LocalDirectory, &local.into());
    copied
}
