//! Which of a domain's RAM comes from its host's huge pages, and which takes no memory at all.

use std::collections::{BTreeMap, BTreeSet};

use decant_api::memory::{HugePages, MemoryLayout};
use roxmltree::Node;

use crate::DomainXml;
use crate::processors::parse_set;
use crate::xml::{child, text_of};

/// A page of this size is not huge.
const SMALL_PAGE_KIB: u64 = 4;

/// A cell, a DIMM or a virtio-mem. Sizes are in KiB, as libvirt writes them.
struct Part {
    kib: u64,
    /// The guest's NUMA cell.
    cell: usize,
    /// What a device names for itself.
    page_kib: Option<u64>,
    nodes: Option<BTreeSet<usize>>,
}

fn number_in(parent: Option<Node>, name: &str) -> Option<u64> {
    text_of(child(parent?, name)?).trim().parse().ok()
}

impl DomainXml<'_> {
    /// False if any of the RAM is ordinary.
    pub fn has_only_huge_pages(&self) -> bool {
        const ANY_HUGE_PAGE_KIB: u64 = 2048;
        self.memory_mib().is_ok_and(|mib| self.memory_layout(ANY_HUGE_PAGE_KIB).is_all_huge(mib))
    }

    /// `default_page_kib` is the size of the host's huge pages, for a domain that names none.
    pub fn memory_layout(&self, default_page_kib: u64) -> MemoryLayout {
        let (mut parts, mut device_kib, mut unplugged_kib) = (Vec::new(), 0, 0);
        for device in self.all("devices/memory") {
            let (source, target) = (child(device, "source"), child(device, "target"));
            let size_kib = number_in(target, "size").unwrap_or(0);
            device_kib += size_kib;
            let kib = match device.attribute("model") {
                Some("dimm") => size_kib,
                // The guest may have yet to give back what is no longer requested.
                Some("virtio-mem") => (number_in(target, "requested")
                    .max(number_in(target, "current")))
                .map_or(size_kib, |kib| kib.min(size_kib)),
                _ => continue,
            };
            unplugged_kib += size_kib - kib;
            parts.push(Part {
                kib,
                cell: number_in(target, "node").unwrap_or(0) as usize,
                page_kib: number_in(source, "pagesize"),
                nodes: source
                    .and_then(|it| child(it, "nodemask"))
                    .map(|it| parse_set(&text_of(it))),
            });
        }
        let number = |cell: Node, name| cell.attribute(name)?.parse::<u64>().ok();
        let cells = self.all("cpu/numa/cell").zip(0..).map(|(cell, index)| {
            (number(cell, "id").unwrap_or(index) as usize, number(cell, "memory").unwrap_or(0))
        });
        let mut cells = Vec::from_iter(cells);
        if cells.is_empty() {
            cells.push((0, (self.memory_mib().unwrap_or(0) << 10).saturating_sub(device_kib)));
        }
        parts.extend(cells.into_iter().map(|(cell, kib)| Part {
            kib,
            cell,
            page_kib: None,
            nodes: None,
        }));

        let mut huge_kib = BTreeMap::<_, u64>::new();
        for Part { kib, cell, page_kib, nodes } in parts {
            let page_kib = page_kib.or_else(|| self.page_kib_of(cell, default_page_kib));
            if let Some(page_kib) = page_kib.filter(|&it| it > SMALL_PAGE_KIB && kib > 0) {
                let nodes = nodes.unwrap_or_else(|| self.host_nodes_of(cell));
                *huge_kib.entry((page_kib, nodes)).or_default() += kib;
            }
        }
        let pages = |((page_kib, nodes), kib): (_, u64)| HugePages {
            page_kib,
            nodes,
            mib: kib.div_ceil(1024),
        };
        MemoryLayout {
            huge: huge_kib.into_iter().map(pages).collect(),
            unplugged_mib: unplugged_kib >> 10,
        }
    }

    /// A `<page>` that names the cell comes before one that names none.
    fn page_kib_of(&self, cell: usize, default_kib: u64) -> Option<u64> {
        let pages = || self.all("memoryBacking/hugepages/page");
        let names_cell = |page: &Node| {
            page.attribute("nodeset").is_some_and(|set| parse_set(set).contains(&cell))
        };
        match pages()
            .find(names_cell)
            .or_else(|| pages().find(|page| !page.has_attribute("nodeset")))
        {
            Some(page) => page.attribute("size")?.parse().ok(),
            None => (self.has("memoryBacking/hugepages") && pages().next().is_none())
                .then_some(default_kib),
        }
    }

    /// The nodes that a cell is bound to. A preference or an interleaving falls back to the others.
    fn host_nodes_of(&self, cell: usize) -> BTreeSet<usize> {
        let is_own =
            |policy: &Node| policy.attribute("cellid").and_then(|id| id.parse().ok()) == Some(cell);
        let policy = self
            .all("numatune/memnode")
            .find(is_own)
            .or_else(|| self.all("numatune/memory").next());
        let binds = |policy: &Node| {
            matches!(policy.attribute("mode"), None | Some("strict" | "restrictive"))
                && policy.attribute("placement") != Some("auto")
        };
        policy
            .filter(binds)
            .and_then(|policy| policy.attribute("nodeset"))
            .map(parse_set)
            .unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of a domain with three cells of 1 GiB: the page size in MiB, the nodes and the MiB of each part.
    fn layout(backing: &str, rest: &str) -> (Vec<(u64, Vec<usize>, u64)>, u64) {
        let cells = "<cell memory='1048576'/>".repeat(3);
        let xml = format!(
            "<domain><memoryBacking>{backing}</memoryBacking><cpu><numa>{cells}</numa></cpu>{rest}</domain>"
        );
        let MemoryLayout { huge, unplugged_mib } =
            DomainXml::parse(&xml).unwrap().memory_layout(2048);
        let part = |it: HugePages| (it.page_kib >> 10, Vec::from_iter(it.nodes), it.mib);
        (huge.into_iter().map(part).collect(), unplugged_mib)
    }

    #[test]
    fn each_cell_has_its_own_size_of_page_and_nodes() {
        assert_eq!(layout("", "").0, []);
        assert_eq!(layout("<hugepages/>", "").0, [(2, vec![], 3072)]);
        let some = "<hugepages><page size='2048' nodeset='0,2'/></hugepages>";
        assert_eq!(
            layout(some, "<numatune><memory mode='preferred' nodeset='1'/></numatune>").0,
            [(2, vec![], 2048)]
        );
        let mixed = "<hugepages><page size='2048'/><page size='1048576' nodeset='1'/></hugepages>";
        let bound = "<numatune><memory mode='strict' nodeset='0-1'/><memnode cellid='1' mode='strict' nodeset='1'/></numatune>";
        assert_eq!(layout(mixed, bound).0, [(2, vec![0, 1], 2048), (1024, vec![1], 1024)]);
    }

    #[test]
    fn a_domain_without_cells_is_one() {
        let xml = "<domain><memory unit='KiB'>524288</memory><memoryBacking><hugepages/></memoryBacking></domain>";
        let expected = HugePages { page_kib: 2048, nodes: BTreeSet::new(), mib: 512 };
        assert_eq!(DomainXml::parse(xml).unwrap().memory_layout(2048).huge, [expected]);
    }

    #[test]
    fn a_device_has_its_own_pages_and_takes_only_what_is_plugged() {
        let devices = "<devices>
            <memory model='dimm'><source><pagesize>4</pagesize></source><target><size>524288</size></target></memory>
            <memory model='dimm'><source><nodemask>1</nodemask></source><target><size>524288</size></target></memory>
            <memory model='virtio-mem'><target><size>4194304</size><requested>0</requested><current>1048576</current></target></memory>
            </devices>";
        assert_eq!(layout("", devices), (vec![], 3072));
        assert_eq!(
            layout("<hugepages/>", devices),
            (vec![(2, vec![], 4096), (2, vec![1], 512)], 3072)
        );
    }
}
