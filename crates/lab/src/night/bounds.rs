//! How short a night could be.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashSet};

use super::model::Costs;
use super::site::Machine;

/// The night of a planner that packs perfectly, moves each VM once, and has no rules to keep.
///
/// All the spare memory starts as empty hosts. Each host in turn holds one of those while it drains
/// at the full rate of its link and is patched, and one that never returns holds it for good. The
/// night ends when the last host is due back. It is `None` if the spare hosts run out.
pub fn floor_ms(
    machines: &[Machine],
    costs: Costs,
    patch_ms: u64,
    never_return: &HashSet<String>,
) -> Option<u64> {
    let spare_mib: u64 = machines.iter().map(|it| it.capacity_mib - it.used_mib()).sum();
    let spare_hosts = spare_mib / machines.first()?.capacity_mib;
    let (mut free_at, mut end_ms) = (BinaryHeap::from(vec![Reverse(0); spare_hosts as usize]), 0);
    for machine in machines {
        let back_ms = free_at.pop()?.0 + (machine.drain_s(costs) * 1e3) as u64 + patch_ms;
        end_ms = back_ms.max(end_ms);
        if !never_return.contains(&machine.name) {
            free_at.push(Reverse(back_ms));
        }
    }
    Some(end_ms)
}

#[cfg(test)]
mod tests {
    use decant_api::VmSpec;

    use super::super::model::Load;
    use super::*;

    #[test]
    fn the_floor_counts_whole_turns_and_a_host_that_never_returns_takes_its_place_along() {
        let empty_guest = Load { bytes: 0.0, writers: Vec::new(), setup_ms: 0 };
        let machine = |number: u8| Machine {
            name: number.to_string(),
            capacity_mib: 10,
            vms: vec![(VmSpec::new("", 7, ""), empty_guest.clone())],
            ..Machine::default()
        };
        // 21 MiB are spare, which is two hosts.
        let machines = Vec::from_iter((0..7).map(machine));
        let floor = |lost: &[&str]| {
            floor_ms(&machines, Costs::plain(1.0), 1, &lost.iter().map(|&it| it.into()).collect())
        };
        assert_eq!([floor(&[]), floor(&["0"]), floor(&["0", "1"])], [Some(4), Some(6), None]);
    }
}
