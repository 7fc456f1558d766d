//! Draws the fleets whose nights are simulated. A GB is 10^9 bytes.

use decant_api::traits::Names;
use decant_api::{DomainSettings, MigrationEngine, VmSpec};
use rand::RngExt;
use rand::distr::weighted::WeightedIndex;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};

use super::model::{DOMAIN_SETUP_MS, Load, Writer};
use super::site::Machine;
use crate::draw::Generator;

const VMS_PER_HOST: usize = 12;
/// A host's VMs take this much, give or take [`UNEVENNESS_GB`].
const USED_GB: u64 = 512;
const UNEVENNESS_GB: u64 = 16;
const BIG_GB: u64 = 256;
const BIG_SHARE: f64 = 0.03;
const OTHER_SIZES_GB: [u64; 6] = [4, 8, 16, 32, 64, 128];
/// The most that a big VM dirties. Smaller ones are in proportion.
const BIG_DIRTY_RATE: f64 = 2e9;
pub const MIB_PER_GB: u64 = 954;

const ZONE_VMS_PER_HOST: usize = 40;
const ZONE_CAPACITY_GB: u64 = 1000;
/// How often each of [`OTHER_SIZES_GB`] is drawn in a zone. With the big VMs, 40 then fill a host.
const ZONE_SIZE_WEIGHTS: [u32; 6] = [30, 25, 20, 13, 8, 4];
pub const HOSTS_PER_RACK: usize = 40;
/// How many CPU features each generation has. Each has all those of the one before.
const GENERATIONS: [usize; 3] = [80, 95, 110];
const GROUPED_SHARE: f64 = 0.1;
const GROUP_SIZE: usize = 3;

/// Like hosts of twelve domains, with no racks, and with this share of their memory spare.
pub fn machines(hosts: usize, spare: f64, random: &mut Generator) -> Vec<Machine> {
    let capacity_gb = (USED_GB as f64 / (1.0 - spare)).round() as u64;
    let has_big = hosts_with_big_vms(hosts, random);
    let machine = |(host, big): (usize, bool)| Machine {
        name: format!("h{host}"),
        capacity_mib: capacity_gb * MIB_PER_GB,
        vms: (sizes(big, random).into_iter().enumerate())
            .map(|(index, gb)| domain(&format!("h{host}-{index}"), gb, random))
            .collect(),
        ..Machine::default()
    };
    has_big.into_iter().enumerate().map(machine).collect()
}

/// Hosts of 40 domains, in racks, with this share of their memory spare. They are named in the order
/// of their racks, and a third of them are of each CPU generation, the oldest first.
pub fn zone(hosts: usize, spare: f64, random: &mut Generator) -> Vec<Machine> {
    let cpus =
        GENERATIONS.map(|count| Names::new((0..count).map(|it| format!("feature-{it}")).collect()));
    let used_gb = (ZONE_CAPACITY_GB as f64 * (1.0 - spare)).round() as u64;
    let has_big = hosts_with_big_vms(hosts, random);
    let machine = |(host, big): (usize, bool)| Machine {
        name: format!("h{host:05}"),
        capacity_mib: ZONE_CAPACITY_GB * MIB_PER_GB,
        rack: Some(format!("r{:04}", host / HOSTS_PER_RACK)),
        cpu: cpus[host * cpus.len() / hosts].clone(),
        vms: (zone_sizes(big, used_gb, random).into_iter().enumerate())
            .map(|(index, gb)| domain(&format!("h{host}-{index}"), gb, random))
            .collect(),
    };
    let mut machines = Vec::from_iter(has_big.into_iter().enumerate().map(machine));
    machines.chunk_by_mut(|one, other| one.cpu == other.cpu).for_each(|it| form_groups(it, random));
    machines
}

pub fn domain(name: &str, gb: u64, random: &mut Generator) -> (VmSpec, Load) {
    let settings =
        DomainSettings { uuid: name.into(), engine: Some(MigrationEngine::Decant), why: None };
    (settings.into_spec(name, gb * MIB_PER_GB), load(gb, random))
}

/// Puts some VMs into anti-affinity groups. A group is of one generation, so that its VMs compete
/// for the same hosts.
fn form_groups(machines: &mut [Machine], random: &mut Generator) {
    let vms = (machines.len() * ZONE_VMS_PER_HOST) as f64;
    for number in 0..(vms * GROUPED_SHARE / GROUP_SIZE as f64).round() as usize {
        let group = format!("{}-g{number}", machines[0].name);
        for host in rand::seq::index::sample(random, machines.len(), GROUP_SIZE) {
            let free =
                machines[host].vms.iter_mut().filter(|it| it.0.anti_affinity_group.is_none());
            free.choose(random).expect("few VMs are in groups").0.anti_affinity_group =
                Some(group.clone());
        }
    }
}

fn hosts_with_big_vms(hosts: usize, random: &mut Generator) -> Vec<bool> {
    let big_vms = ((hosts * VMS_PER_HOST) as f64 * BIG_SHARE).round() as usize;
    let mut has_big: Vec<bool> = (0..hosts).map(|host| host < big_vms).collect();
    has_big.shuffle(random);
    has_big
}

fn zone_sizes(has_big: bool, used_gb: u64, random: &mut Generator) -> [u64; ZONE_VMS_PER_HOST] {
    let weights = WeightedIndex::new(ZONE_SIZE_WEIGHTS).expect("the weights are positive");
    sizes_near(has_big, used_gb, || OTHER_SIZES_GB[random.sample(&weights)])
}

fn sizes(has_big: bool, random: &mut Generator) -> [u64; VMS_PER_HOST] {
    sizes_near(has_big, USED_GB, || *OTHER_SIZES_GB.choose(random).expect("there are sizes"))
}

fn sizes_near<const N: usize>(
    has_big: bool,
    used_gb: u64,
    mut draw: impl FnMut() -> u64,
) -> [u64; N] {
    loop {
        let sizes = std::array::from_fn(|index| match index {
            0 if has_big => BIG_GB,
            _ => draw(),
        });
        if sizes.iter().sum::<u64>().abs_diff(used_gb) <= UNEVENNESS_GB {
            return sizes;
        }
    }
}

/// No page is zero, and the writes fall on anything from a twentieth of memory to all of it.
fn load(gb: u64, random: &mut Generator) -> Load {
    let bytes = ((gb * MIB_PER_GB) << 20) as f64;
    let writer = Writer {
        set_bytes: bytes * random.random_range(0.05..1.0),
        bytes_per_second: BIG_DIRTY_RATE * gb as f64 / BIG_GB as f64 * random.random::<f64>(),
    };
    Load { bytes, writers: vec![writer], setup_ms: DOMAIN_SETUP_MS }
}
