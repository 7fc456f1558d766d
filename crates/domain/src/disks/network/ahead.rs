//! Compares blocks of each network image before a call is passed on, since no agent has a turn in its pause.
//!
//! The source reads through its QEMU, and the destination by the name and address that its QEMU will use.
//! They take turns, while the guest writes. So a block counts as different only if one host always reads
//! the same there, and the other never reads that. An image that either cannot read so is not compared.

use std::collections::BTreeSet;

use decant_api::disks::{Expected, Finding, Image, Location, Probe, ServedImage};
use decant_libvirt::disks::Disk;
use decant_libvirt::network_disks::NetworkImage;
use decant_libvirt::{Connection, Domain};
use xxhash_rust::xxh3::xxh3_64;

use super::samples::{MAX_COUNT, WRITTEN_BYTES, hash_running, is_compared, other_data};
use super::servers::provable;
use crate::disks::text;
use crate::{Libvirt, find_qemu};

/// How often each host reads a block that differs. On one disk, the guest would have had to write the same
/// back between each two of them.
const TURNS: usize = 5;

/// Nothing smaller is hashed for another host, which could guess it byte by byte.
const SECTOR_BYTES: u64 = 512;

/// On the source: fails if the destination, which has these `disks` in its XML, reads other data from one of
/// the proven `images`.
pub(crate) fn compare_ahead(
    libvirt: &mut Connection,
    domain: &Domain,
    (images, disks): (&[Image], &[Disk]),
    mut examine: impl FnMut(Vec<Image>) -> Result<Vec<Finding>, String>,
) -> Result<(), String> {
    for image in images.iter().filter(|it| !it.expected.is_copy_to_network()) {
        let Expected::Served(served) = &image.expected else { continue };
        let mut own = libvirt.disks(domain, false).map_err(text)?;
        // The storage's own client may decrypt an image for QEMU, or keep what the guest has written.
        own.retain(|it| {
            is_compared(it) && !it.is_encrypted && !it.has_encrypted_base && !it.ignores_flushes
        });
        let Some(own) = find(&own, served) else { continue };
        let qemu = find_qemu(domain).map_err(text)?.ok_or("its QEMU has exited")?;
        let login = &find(disks, served).unwrap_or(own).login;
        let (mut blocks, mut turns) = (Vec::new(), Vec::new());
        while turns.is_empty() || differs(&turns) {
            if turns.len() == TURNS {
                return Err(other_data(&served.name, "on the destination"));
            }
            let here = hash_running(libvirt, (domain, &qemu), own, &mut blocks);
            let Ok(here) = here.inspect_err(|it| warn_unread(&own.location, it)) else { break };
            let probe = Some(Probe { login: login.clone(), blocks: blocks.clone() }.into());
            let expected = Expected::Served(ServedImage { probe, ..served.clone() });
            let finding = examine(vec![Image { expected, ..image.clone() }])?.pop();
            let Finding { difference, hashes, .. } = finding.unwrap_or_default();
            difference.map_or(Ok(()), Err)?;
            turns.push([here, hashes]);
        }
    }
    Ok(())
}

fn find<'a>(disks: &'a [Disk], served: &ServedImage) -> Option<&'a NetworkImage> {
    let mut images = disks.iter().filter(|it| it.target == served.target).flat_map(provable);
    images.find(|it| it.is_top == served.is_top && it.location.to_string() == served.name)
}

/// Each turn has the hashes of the blocks as the source has read them, and then the destination.
fn differs(turns: &[[Vec<u64>; 2]]) -> bool {
    let count = turns.iter().flatten().map(Vec::len).min().unwrap_or(0);
    (0..count).any(|block| {
        let [here, there] =
            [0, 1].map(|host| BTreeSet::from_iter(turns.iter().map(|it| it[host][block])));
        here.is_disjoint(&there) && (here.len() == 1 || there.len() == 1)
    })
}

impl Libvirt {
    /// On the destination: the hash of each of those blocks, or none if they cannot be read.
    pub(crate) fn probe(&self, location: &Location, Probe { login, blocks }: &Probe) -> Vec<u64> {
        let is_fit = |&(offset, length): &(u64, u32)| {
            (offset | u64::from(length)) % SECTOR_BYTES == 0
                && (1..=WRITTEN_BYTES).contains(&length)
        };
        let blocks = Vec::from_iter(blocks.iter().copied().take(MAX_COUNT).take_while(is_fit));
        let read = self.medium(location, login).and_then(|it| it.read(&blocks));
        let read = read.inspect_err(|it| warn_unread(location, it)).unwrap_or_default();
        read.iter().map(|it| xxh3_64(it)).collect()
    }
}

fn warn_unread(image: &Location, error: &dyn std::fmt::Display) {
    tracing::warn!(%image, %error, "cannot compare its blocks with the other host's");
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_guests_own_writes_are_no_difference() {
        for (here, there, is_other) in [
            ([1, 1, 1], [1, 1, 1], false),
            ([1, 2, 2], [2, 2, 2], false),
            ([1, 3, 5], [2, 4, 6], false),
            ([1, 1, 1], [2, 2, 2], true),
            ([2, 3, 4], [1, 1, 1], true),
            ([1, 1, 1], [2, 3, 4], true),
        ] {
            let turns = [0, 1, 2].map(|it| [vec![0, here[it]], vec![0, there[it]]]);
            assert_eq!(differs(&turns), is_other, "{here:?} {there:?}");
        }
        assert!(!differs(&[[vec![1], Vec::new()]]));
    }
}
