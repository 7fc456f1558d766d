//! Draws the fleet whose night is simulated. A GB is 10^9 bytes.

use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};

use super::model::{Load, Machine, Writer};
use crate::draw::Generator;

const VMS_PER_HOST: usize = 12;
/// A host's VMs take this much, give or take [`UNEVENNESS_GB`]. A tenth of its capacity is spare.
const USED_GB: u64 = 512;
const UNEVENNESS_GB: u64 = 16;
const CAPACITY_GB: u64 = 569;
const BIG_GB: u64 = 256;
const BIG_SHARE: f64 = 0.03;
const OTHER_SIZES_GB: [u64; 6] = [4, 8, 16, 32, 64, 128];
/// The most that a big VM dirties. Smaller ones are in proportion.
const BIG_DIRTY_RATE: f64 = 2e9;
const MIB_PER_GB: u64 = 954;
pub const CAPACITY_MIB: u64 = CAPACITY_GB * MIB_PER_GB;

pub fn machines(hosts: usize, random: &mut Generator) -> Vec<Machine> {
    let big_vms = ((hosts * VMS_PER_HOST) as f64 * BIG_SHARE).round() as usize;
    let mut has_big: Vec<bool> = (0..hosts).map(|host| host < big_vms).collect();
    has_big.shuffle(random);
    let machine = |(host, big): (usize, bool)| Machine {
        name: format!("h{host}"),
        capacity_mib: CAPACITY_MIB,
        vms: (sizes(big, random).into_iter().enumerate())
            .map(|(index, gb)| (format!("h{host}-{index}"), gb * MIB_PER_GB, load(gb, random)))
            .collect(),
    };
    has_big.into_iter().enumerate().map(machine).collect()
}

fn sizes(has_big: bool, random: &mut Generator) -> [u64; VMS_PER_HOST] {
    loop {
        let sizes = std::array::from_fn(|index| match index {
            0 if has_big => BIG_GB,
            _ => *OTHER_SIZES_GB.choose(random).expect("there are sizes"),
        });
        if sizes.iter().sum::<u64>().abs_diff(USED_GB) <= UNEVENNESS_GB {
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
    Load { bytes, writers: vec![writer] }
}
