//! Splits a host's capacity into ordinary memory and huge pages.

use decant_api::agent::MemoryPools;

/// The host's pools as they are now, since the pool of huge pages can be resized at any time.
pub fn read(capacity_mib: u64) -> Option<MemoryPools> {
    split(&std::fs::read_to_string("/proc/meminfo").ok()?, capacity_mib)
}

/// The pool comes off the capacity, unless that is so low that it leaves the pool out already. So the
/// host keeps what its capacity leaves it, up to a tenth of its RAM.
fn split(meminfo: &str, capacity_mib: u64) -> Option<MemoryPools> {
    let mib = |key: &str| {
        let rest = meminfo.lines().find_map(|line| line.strip_prefix(key))?;
        Some(rest.split_whitespace().next()?.parse::<u64>().ok()? >> 10)
    };
    let (total_mib, huge_mib) = (mib("MemTotal:")?, mib("Hugetlb:").unwrap_or(0));
    let usable_mib = capacity_mib.max(total_mib * 9 / 10);
    Some(MemoryPools {
        ordinary_mib: usable_mib.saturating_sub(huge_mib).min(capacity_mib),
        huge_mib,
    })
}

#[cfg(test)]
mod tests {
    #[test]
    fn huge_pages_are_no_ordinary_room() {
        for (capacity_mib, huge_mib, ordinary_mib) in
            [(900, 0, 900), (900, 600, 300), (970, 600, 370), (250, 600, 250), (900, 950, 0)]
        {
            let meminfo = format!("MemTotal:   1024000 kB\nHugetlb:  {} kB\n", huge_mib << 10);
            let pools = super::split(&meminfo, capacity_mib).unwrap();
            assert_eq!((pools.ordinary_mib, pools.huge_mib), (ordinary_mib, huge_mib));
        }
    }
}
