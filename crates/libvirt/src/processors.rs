//! A domain's vCPUs, and the host's processors that they are pinned to.

use std::collections::BTreeSet;

use crate::DomainXml;
use crate::xml::text_of;

/// Linux supports no more processors, or NUMA nodes.
const MAX_NUMBER: usize = 8191;

/// The numbers of a set that libvirt or Linux has written as ranges, such as `0-3,^2,5`.
pub fn parse_set(text: &str) -> BTreeSet<usize> {
    let mut set = BTreeSet::new();
    for range in text.split(',').map(str::trim) {
        let (first, last) = range.split_once('-').unwrap_or((range, range));
        if let Some(Ok(excluded)) = range.strip_prefix('^').map(str::parse) {
            set.remove(&excluded);
        } else if let (Ok(first), Ok(last)) = (first.parse(), last.parse()) {
            set.extend(first..=MAX_NUMBER.min(last));
        }
    }
    set
}

impl DomainXml<'_> {
    /// How many vCPUs are plugged in.
    pub fn online_vcpus(&self) -> u16 {
        let count = |vcpu: roxmltree::Node| {
            vcpu.attribute("current").map_or_else(|| text_of(vcpu), String::from).parse().ok()
        };
        self.all("vcpu").find_map(count).unwrap_or(1)
    }

    /// The processors that are set aside for the vCPUs. A set that has more processors than there are
    /// vCPUs is a pool, which other domains are meant to share.
    pub fn pinned_processors(&self) -> BTreeSet<usize> {
        let sets = |path| {
            Vec::from_iter(self.all(path).filter_map(|it| it.attribute("cpuset")).map(parse_set))
        };
        let mut pins = sets("cputune/vcpupin");
        if pins.is_empty() {
            pins = sets("vcpu");
        }
        pins.iter()
            .filter(|set| set.len() <= self.online_vcpus().into())
            .flatten()
            .copied()
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_sets_that_are_no_pools_are_pins() {
        let pins = |sets: &[&str]| {
            let pins =
                String::from_iter(sets.iter().map(|set| format!("<vcpupin cpuset='{set}'/>")));
            format!("<vcpu current='2'>8</vcpu><cputune>{pins}</cputune>")
        };
        for (inner, expected) in [
            ("<vcpu>2</vcpu>".to_owned(), &[][..]),
            ("<vcpu cpuset='4-6,^5'>2</vcpu>".into(), &[4, 6]),
            ("<vcpu cpuset='0-99999999999'>2</vcpu>".into(), &[]),
            (pins(&["3", "7"]), &[3, 7]),
            (pins(&["3", "4-15"]), &[3]),
        ] {
            let text = format!("<domain>{inner}</domain>");
            let xml = DomainXml::parse(&text).unwrap();
            assert_eq!(xml.online_vcpus(), 2);
            assert_eq!(Vec::from_iter(xml.pinned_processors()), expected, "{inner}");
        }
    }
}
