//! The huge pages that this host has for its guests, by size and NUMA node.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use decant_api::memory::HugePages;

/// The pools as they are now, less what other programs have taken, such as OVS-DPDK. `booked` are the
/// guests' pages. What the kernel may add on demand is a pool on no node.
pub fn read(booked: &[HugePages]) -> Vec<HugePages> {
    read_in(Path::new("/sys"), booked)
}

fn read_in(sys: &Path, booked: &[HugePages]) -> Vec<HugePages> {
    let mut pools = Vec::new();
    for (page_kib, whole) in numbered(&sys.join("kernel/mm/hugepages"), "hugepages-", "kB") {
        let page_kib = page_kib as u64;
        let mib = |directory: &Path, file: &str| {
            let text = fs::read_to_string(directory.join(file)).unwrap_or_default();
            text.trim().parse::<u64>().unwrap_or(0).saturating_mul(page_kib) >> 10
        };
        let on_demand_mib = mib(&whole, "nr_overcommit_hugepages");
        let on_demand_mib = on_demand_mib.saturating_sub(mib(&whole, "surplus_hugepages"));
        pools.push(HugePages { page_kib, nodes: BTreeSet::new(), mib: on_demand_mib });
        if mib(&whole, "nr_hugepages") == 0 {
            continue;
        }
        let own = |(node, path): (usize, PathBuf)| {
            (BTreeSet::from([node]), path.join(format!("hugepages/hugepages-{page_kib}kB")))
        };
        let mut nodes = Vec::from_iter(
            numbered(&sys.join("devices/system/node"), "node", "").into_iter().map(own),
        );
        if nodes.is_empty() {
            nodes.push((BTreeSet::new(), whole));
        }
        let booked = || booked.iter().filter(|pages| pages.page_kib == page_kib);
        // What is in use on each node, beyond the guests that are bound to it.
        let excess_mib = |(node, directory): &(BTreeSet<usize>, PathBuf)| {
            let bound_mib: u64 =
                booked().filter(|pages| pages.nodes == *node).map(|it| it.mib).sum();
            let used_mib =
                mib(directory, "nr_hugepages").saturating_sub(mib(directory, "free_hugepages"));
            used_mib.saturating_sub(bound_mib)
        };
        let excesses = Vec::from_iter(nodes.iter().map(excess_mib));
        let all_excess_mib: u64 = excesses.iter().sum();
        let is_unbound = |pages: &&HugePages| nodes.iter().all(|(node, _)| pages.nodes != *node);
        let foreign_mib =
            all_excess_mib.saturating_sub(booked().filter(is_unbound).map(|it| it.mib).sum());
        // Nothing tells where the other guests' pages are, so they count on each node in proportion.
        for ((nodes, directory), excess_mib) in nodes.into_iter().zip(excesses) {
            let foreign_mib = (foreign_mib * excess_mib).checked_div(all_excess_mib).unwrap_or(0);
            pools.push(HugePages {
                page_kib,
                nodes,
                mib: mib(&directory, "nr_hugepages").saturating_sub(foreign_mib),
            });
        }
    }
    pools.retain(|pool| pool.mib > 0);
    pools
}

/// The entries of a directory whose names are a number between those two, in order.
fn numbered(directory: &Path, prefix: &str, suffix: &str) -> Vec<(usize, PathBuf)> {
    let parse = |entry: fs::DirEntry| {
        let number =
            entry.file_name().to_str()?.strip_prefix(prefix)?.strip_suffix(suffix)?.parse().ok()?;
        Some((number, entry.path()))
    };
    let mut entries =
        Vec::from_iter(fs::read_dir(directory).into_iter().flatten().flatten().filter_map(parse));
    entries.sort();
    entries
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_other_programs_have_taken_is_no_room_for_guests() {
        let sys = tempfile::tempdir().unwrap();
        for (directory, files) in [
            ("kernel/mm/hugepages/hugepages-2048kB", [("nr", 0), ("nr_overcommit", 50)]),
            ("kernel/mm/hugepages/hugepages-1048576kB", [("nr", 16), ("free", 7)]),
            ("devices/system/node/node0/hugepages/hugepages-1048576kB", [("nr", 8), ("free", 2)]),
            ("devices/system/node/node1/hugepages/hugepages-1048576kB", [("nr", 8), ("free", 5)]),
        ] {
            let directory = sys.path().join(directory);
            fs::create_dir_all(&directory).unwrap();
            for (name, count) in files {
                fs::write(directory.join(format!("{name}_hugepages")), format!("{count}\n"))
                    .unwrap();
            }
        }
        let giant = |nodes: &[usize], gib: u64| HugePages {
            page_kib: 1 << 20,
            nodes: nodes.iter().copied().collect(),
            mib: gib << 10,
        };
        let on_demand = HugePages { page_kib: 2048, nodes: BTreeSet::new(), mib: 100 };
        let pools = |booked: &[HugePages]| read_in(sys.path(), booked);
        assert_eq!(
            pools(&[giant(&[0], 4), giant(&[1], 3)]),
            [on_demand.clone(), giant(&[0], 6), giant(&[1], 8)]
        );
        assert_eq!(
            pools(&[giant(&[0], 4), giant(&[], 5)]),
            [on_demand, giant(&[0], 8), giant(&[1], 8)]
        );
    }
}
