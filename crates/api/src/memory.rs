//! The kinds of memory that a domain takes of its host, and whether a host's huge pages have room for them.

use std::collections::BTreeSet;
use std::fmt;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// How a domain's RAM differs from so many MiB of ordinary memory.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct MemoryLayout {
    /// The part that is huge pages.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub huge: Vec<HugePages>,
    /// The part that a virtio-mem could be given, and has not been. It takes no memory.
    #[serde(skip_serializing_if = "crate::controller::is_default")]
    pub unplugged_mib: u64,
}

impl MemoryLayout {
    /// Whether a domain with so much RAM has no ordinary memory.
    pub fn is_all_huge(&self, memory_mib: u64) -> bool {
        let huge_mib = self.huge.iter().map(|pages| pages.mib).fold(0, u64::saturating_add);
        huge_mib > 0 && huge_mib >= memory_mib.saturating_sub(self.unplugged_mib)
    }
}

/// So much memory in huge pages of one size.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HugePages {
    /// The size of a page.
    pub page_kib: u64,
    /// The host's NUMA nodes that they may be on. None stands for any.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub nodes: BTreeSet<usize>,
    /// Their memory.
    pub mib: u64,
}

impl HugePages {
    fn is_within(&self, other: &Self) -> bool {
        self.page_kib == other.page_kib
            && (other.nodes.is_empty()
                || !self.nodes.is_empty() && self.nodes.is_subset(&other.nodes))
    }

    fn meets(&self, other: &Self) -> bool {
        self.page_kib == other.page_kib
            && (self.nodes.is_empty()
                || other.nodes.is_empty()
                || !self.nodes.is_disjoint(&other.nodes))
    }
}

/// A host has too few huge pages of one size, on some nodes or on all.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shortage {
    page_kib: u64,
    /// The first of those nodes, and how many there are.
    nodes: Option<(usize, usize)>,
    free_mib: u64,
    needed_mib: u64,
}

impl Shortage {
    /// Checks that `pools` have room for the `wanted` pages, beside those that are `taken`.
    ///
    /// Pages that are bound to some nodes must fit there, together with all that are bound to those or fewer.
    /// Unbound ones are taken to lie where they are in nobody's way.
    pub fn find<'a>(
        pools: &[HugePages],
        taken: impl Iterator<Item = &'a HugePages> + Clone,
        wanted: &'a [HugePages],
    ) -> Option<Self> {
        let sum = |pages: &mut dyn Iterator<Item = &HugePages>| {
            pages.map(|pages| pages.mib).fold(0, u64::saturating_add)
        };
        let anywhere = wanted.iter().map(|pages| HugePages { nodes: BTreeSet::new(), ..*pages });
        let anywhere = Vec::from_iter(anywhere);
        let bounds = wanted.iter().chain(taken.clone()).cloned().chain(anywhere);
        bounds.into_iter().find_map(|bound| {
            let needed_mib = sum(&mut wanted.iter().filter(|pages| pages.is_within(&bound)));
            let taken_mib = sum(&mut taken.clone().filter(|pages| pages.is_within(&bound)));
            let free_mib =
                sum(&mut pools.iter().filter(|pool| pool.meets(&bound))).saturating_sub(taken_mib);
            let nodes = bound.nodes.first().map(|&first| (first, bound.nodes.len()));
            (needed_mib > free_mib).then_some(Self {
                page_kib: bound.page_kib,
                nodes,
                free_mib,
                needed_mib,
            })
        })
    }
}

/// It follows a host's name.
impl fmt::Display for Shortage {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { page_kib, nodes, free_mib, needed_mib } = *self;
        let size = match page_kib {
            ..1024 => format!("{page_kib} KiB"),
            1024..0x10_0000 => format!("{} MiB", page_kib >> 10),
            _ => format!("{} GiB", page_kib >> 20),
        };
        let place = match nodes {
            None => String::new(),
            Some((node, 1)) => format!(" on NUMA node {node}"),
            Some((node, count)) => format!(" on {count} NUMA nodes from {node}"),
        };
        write!(
            f,
            "has room for {free_mib} MiB in huge pages of {size}{place}, not {needed_mib} MiB"
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pages(page_mib: u64, nodes: &[usize], mib: u64) -> HugePages {
        HugePages { page_kib: page_mib << 10, nodes: nodes.iter().copied().collect(), mib }
    }

    #[test]
    fn each_size_and_node_is_counted_apart() {
        let pools = [pages(2, &[0], 100), pages(2, &[1], 100), pages(1024, &[1], 2048)];
        let taken = [pages(2, &[0], 60), pages(2, &[], 90)];
        let find = |wanted: &[HugePages]| {
            Shortage::find(&pools, taken.iter(), wanted).map(|shortage| shortage.to_string())
        };
        assert_eq!(find(&[pages(2, &[0], 40), pages(1024, &[], 2048)]), None);
        for (wanted, why) in [
            (vec![pages(2, &[0], 42)], "40 MiB in huge pages of 2 MiB on NUMA node 0, not 42 MiB"),
            (vec![pages(2, &[1], 52)], "50 MiB in huge pages of 2 MiB, not 52 MiB"),
            (
                vec![pages(2, &[0], 30), pages(2, &[1], 30)],
                "50 MiB in huge pages of 2 MiB, not 60 MiB",
            ),
            (
                vec![pages(1024, &[0], 1024)],
                "0 MiB in huge pages of 1 GiB on NUMA node 0, not 1024 MiB",
            ),
            (
                vec![pages(1024, &[0, 1], 3072)],
                "2048 MiB in huge pages of 1 GiB on 2 NUMA nodes from 0, not 3072 MiB",
            ),
        ] {
            assert_eq!(find(&wanted), Some(format!("has room for {why}")));
        }
    }
}
