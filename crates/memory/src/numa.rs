//! Where a VMM's own threads would put its guest's pages, so that the agent can put them there too.
//!
//! tmpfs keeps a policy with its file, but hugetlbfs does not, and a cpuset binds only its own processes.

use std::{fs, io};

use crate::procfs;

/// Not in the `libc` crate.
const MPOL_PREFERRED_MANY: i32 = 5;

/// The arguments of `mbind`.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Policy {
    pub mode: i32,
    /// A bit for each node.
    pub nodes: [u64; 16],
}

/// The memory policies of one process.
pub(crate) struct Placement {
    numa_maps: String,
    /// The nodes of its cpuset, unless they are this process's too.
    cpuset: Option<String>,
}

impl Placement {
    /// `None` on a machine with one node.
    pub fn of(pid: &str) -> io::Result<Option<Self>> {
        let online = fs::read_to_string("/sys/devices/system/node/online").unwrap_or_default();
        if !online.contains(['-', ',']) {
            return Ok(None);
        }
        let read = |pid, file| {
            fs::read(format!("/proc/{pid}/{file}"))
                .map(|it| String::from_utf8_lossy(&it).into_owned())
        };
        let allowed = |pid| {
            read(pid, "status").map(|it| procfs::field(&it, "Mems_allowed_list").map(String::from))
        };
        let own = allowed("self")?;
        let cpuset = allowed(pid)?.filter(|it| Some(it) != own.as_ref());
        Ok(Some(Self { numa_maps: read(pid, "numa_maps")?, cpuset }))
    }

    /// For the mapping that starts at `address`. `None` if any node will do.
    pub fn policy_at(&self, address: u64) -> Option<Policy> {
        let start = format!("{address:08x} ");
        let line = self.numa_maps.lines().find_map(|line| line.strip_prefix(&start))?;
        // Such as `bind=static:0-1 file=/ram`.
        let (name, nodes) = line.split(" file=").next()?.split_once(':').unwrap_or_default();
        let (mode, nodes) = match name.split('=').next()? {
            "bind" => (libc::MPOL_BIND, nodes),
            "interleave" => (libc::MPOL_INTERLEAVE, nodes),
            "prefer" => (libc::MPOL_PREFERRED, nodes),
            "prefer (many)" => (MPOL_PREFERRED_MANY, nodes),
            _ => (libc::MPOL_BIND, self.cpuset.as_deref()?),
        };
        Some(Policy { mode, nodes: mask(nodes)? })
    }
}

/// Of a list such as `0-1,3`.
fn mask(list: &str) -> Option<[u64; 16]> {
    let mut mask = [0; _];
    for range in list.split(',') {
        let (first, last) = range.split_once('-').unwrap_or((range, range));
        for node in first.parse::<usize>().ok()?..=last.parse().ok()? {
            *mask.get_mut(node / 64)? |= 1 << (node % 64);
        }
    }
    Some(mask)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mappings_own_policy_comes_before_the_cpuset() {
        let policy = |words: &str, cpuset: Option<&str>| {
            let numa_maps =
                format!("00400000 bind:7 file=/qemu\n7f0000000000 {words} file=/a:b huge\n");
            let placement = Placement { numa_maps, cpuset: cpuset.map(String::from) };
            placement.policy_at(0x7f00_0000_0000).map(|it| (it.mode, it.nodes[0]))
        };
        assert_eq!(policy("bind=static:0-1,3", Some("0")), Some((libc::MPOL_BIND, 0b1011)));
        assert_eq!(policy("prefer (many):1-2", None), Some((MPOL_PREFERRED_MANY, 0b110)));
        assert_eq!(policy("interleave:0-1", None), Some((libc::MPOL_INTERLEAVE, 0b11)));
        assert_eq!(policy("default", Some("1")), Some((libc::MPOL_BIND, 0b10)));
        assert_eq!(policy("default", None), None);
    }
}
