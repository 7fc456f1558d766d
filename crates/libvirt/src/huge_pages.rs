//! Whether a domain's RAM comes from its host's pool of huge pages.

use crate::DomainXml;
use crate::processors::parse_set;
use crate::xml::text_of;

impl DomainXml<'_> {
    /// False if any of the RAM is ordinary: that of a NUMA cell which no `<page>` names, or of a DIMM
    /// that asks for small pages.
    pub fn has_only_huge_pages(&self) -> bool {
        let pages = self.all("memoryBacking/hugepages/page");
        let nodesets = Vec::from_iter(pages.map(|page| page.attribute("nodeset")));
        let is_huge = |cell: usize| {
            nodesets.is_empty()
                || nodesets.iter().any(|set| set.is_none_or(|set| parse_set(set).contains(&cell)))
        };
        let mut page_sizes_kib = self.all("devices/memory/source/pagesize").map(text_of);
        self.has("memoryBacking/hugepages")
            && (0..self.all("cpu/numa/cell").count()).all(is_huge)
            && page_sizes_kib.all(|kib| kib != "4")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_cell_must_have_huge_pages() {
        for (backing, expected) in [
            ("", false),
            ("<hugepages/>", true),
            ("<hugepages><page size='2048'/></hugepages>", true),
            ("<hugepages><page nodeset='0-1'/><page nodeset='2'/></hugepages>", true),
            ("<hugepages><page nodeset='0,2'/></hugepages>", false),
        ] {
            let cells = "<cpu><numa><cell/><cell/><cell/></numa></cpu>";
            let xml = format!("<domain><memoryBacking>{backing}</memoryBacking>{cells}</domain>");
            assert_eq!(
                DomainXml::parse(&xml).unwrap().has_only_huge_pages(),
                expected,
                "{backing}"
            );
        }
    }
}
