//! What a move does with network disks, besides proving those that the running domain shares.

use decant_api::disks::{Location, ServedImage};
use decant_libvirt::disks::Disk;
use decant_libvirt::network_disks::NetworkImage;
use decant_libvirt::{Connection, Domain};

use super::servers::{has_proof, is_ceph, resolve};
use crate::Libvirt;
use crate::disks::inventory::Inventory;
use crate::disks::text;

/// The part of a move's plan that the running domain's XML does not tell.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct NetworkPlan {
    pub copies: Vec<NetworkCopy>,
    /// The disks of the definition that goes along, with the network images that only it names.
    pub defined: Vec<Disk>,
}

/// A disk that the proxy's caller has copied to the network.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct NetworkCopy {
    pub own: Disk,
    /// The disk in the XML for the destination.
    pub theirs: Disk,
    /// That one's own image.
    pub place: NetworkImage,
}

impl NetworkPlan {
    /// Adds the copy of a disk whose place on the destination is no file or device. Fails unless the
    /// destination can read that place, to see that it is blank.
    pub fn add_copy(&mut self, own: &Disk, theirs: &Disk) -> Result<(), String> {
        if let Some(place) = top(theirs).filter(|it| has_proof(it)).cloned() {
            self.copies.push(NetworkCopy { own: own.clone(), theirs: theirs.clone(), place });
        } else if !is_empty_drive(theirs) {
            return Err(format!(
                "its disk {} would be copied to a place that decant cannot read, and that may hold \
                 data or be the disk itself; copy it to a file, a device, RBD, iSCSI or NBD, or if \
                 it is shared, name the other disks in `--migrate-disks`",
                own.target
            ));
        }
        Ok(())
    }

    /// Fails if another of the domain's `disks` has the place of a copy too.
    pub fn check_no_twin(&self, disks: &[Disk]) -> Result<(), String> {
        for NetworkCopy { own, place, .. } in &self.copies {
            let has_it = |it: &&Disk| it.target != own.target && names(it, &place.location);
            if let Some(Disk { target, .. }) = disks.iter().find(has_it) {
                return Err(format!(
                    "{} would be copied to {}, which {target} has too; give each its own image",
                    own.target, place.location
                ));
            }
        }
        Ok(())
    }

    /// Adds what the `defined` disks have on the network, and the `live` ones lack.
    pub fn add_defined(&mut self, live: &[Disk], defined: &[Disk]) {
        let images = || live.iter().flat_map(|it| &it.on_network);
        for mut disk in defined.iter().cloned() {
            disk.on_network.retain(|image| images().all(|it| it.location != image.location));
            disk.direct_pools.retain(|pool| live.iter().all(|it| !it.direct_pools.contains(pool)));
            if !disk.on_network.is_empty() || !disk.direct_pools.is_empty() {
                self.defined.push(disk);
            }
        }
    }
}

/// Fails if the image is the place of a copy, and another domain of this host names it.
pub(crate) fn check_place_is_free(
    libvirt: &mut Connection,
    domain: &Domain,
    image: &ServedImage,
) -> Result<(), String> {
    if image.copy.is_some() { check_no_user(libvirt, domain, &image.there) } else { Ok(()) }
}

/// Fails if another domain of this host names that place. Its disk may well be blank still.
pub(crate) fn check_no_user(
    libvirt: &mut Connection,
    domain: &Domain,
    place: &Location,
) -> Result<(), String> {
    let others = Inventory::of_host(libvirt, |it| it.uuid != domain.uuid).map_err(text)?;
    let user = others.iter().find(|other| other.disks.iter().any(|it| names(it, place)));
    user.map_or(Ok(()), |Inventory { domain, .. }| {
        Err(format!(
            "nothing may be copied to {place}: the domain `{}` uses it; name another image",
            domain.name
        ))
    })
}

/// Whether one of a disk's images may be at that place. A configuration of Ceph's may list any monitor.
fn names(disk: &Disk, place: &Location) -> bool {
    let is_configured = |it: &Location| is_ceph(it) && it.servers.iter().all(|it| it.is_path());
    let same_names = disk.on_network.iter().filter(|it| it.location.is_same_name(place));
    same_names.map(|it| &it.location).any(|image| {
        let addresses = resolve(image);
        is_configured(image)
            || is_configured(place)
            || image.servers.iter().any(|it| place.servers.contains(it))
            || resolve(place).iter().any(|it| addresses.contains(it))
    })
}

/// A disk's own image, if that is on the network.
pub(crate) fn top(disk: &Disk) -> Option<&NetworkImage> {
    disk.on_network.iter().find(|it| it.is_top)
}

pub(crate) fn is_empty_drive(disk: &Disk) -> bool {
    disk.image.is_none()
        && disk.on_network.is_empty()
        && disk.direct_pools.is_empty()
        && disk.local_servers.is_empty()
}

impl Libvirt {
    /// For a disk that is not copied: fails if the XML for the destination changes what no proof looks at.
    pub(crate) fn check_same_place(&self, own: &Disk, sent: &[Disk]) -> Result<(), String> {
        let Some(theirs) = sent.iter().find(|it| it.target == own.target) else { return Ok(()) };
        let is_vouched = |disk| top(disk).map(|it| self.vouches_for(&it.location));
        let change = if own.offset != theirs.offset {
            "another slice"
        } else if (is_vouched(own), is_vouched(theirs)) == (Some(false), Some(true))
            && !self.means_same_image(own, theirs)
        {
            "a server in `vouched_servers`, where its own is not"
        } else {
            return Ok(());
        };
        Err(format!(
            "the XML for the destination gives {} {change}; keep its source, or have it copied",
            own.target
        ))
    }

    /// Whether the XML for the destination means the very image on the network that the disk has here.
    ///
    /// Neither answer is taken on trust. Such a disk must pass the proof, and any other place be blank.
    pub(crate) fn means_same_image(&self, own: &Disk, theirs: &Disk) -> bool {
        let Some((here, there)) = top(own).zip(top(theirs)) else { return false };
        let (here, there) = (&here.location, &there.location);
        let has_same_server = || {
            let is_local = !own.local_servers.is_empty() || !theirs.local_servers.is_empty();
            let overlap = |ours: Vec<_>| resolve(there).iter().any(|it| ours.contains(it));
            !is_local && (here.servers == there.servers || overlap(resolve(here)))
        };
        here.is_same_name(there)
            && own.offset == theirs.offset
            && (self.vouches_for(here) && self.vouches_for(there) && here.servers == there.servers
                || has_same_server())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn disk(protocol: &str, name: &str, host: &str) -> Disk {
        let source = format!("<source protocol='{protocol}' name='{name}'><host {host}/></source>");
        let xml = format!("<domain><devices><disk>{source}</disk></devices></domain>");
        Disk::all_in(&xml).unwrap().remove(0)
    }

    #[test]
    fn another_name_or_another_server_is_a_place_to_copy_to() {
        let vouched_servers = vec!["192.0.2.*".into(), "/run/both".into()];
        let host = Libvirt { vouched_servers, ..Libvirt::default() };
        let (san, other) = ("name='192.0.2.1'", "name='192.0.2.2'");
        for protocol in ["nbd", "rbd", "iscsi"] {
            for (here, name, there, is_same) in [
                (san, "a", san, true),
                (san, "a", "name='::ffff:192.0.2.1'", true),
                (san, "b", san, false),
                (san, "a", other, false),
                ("name='127.0.0.1'", "a", "name='127.0.0.1'", false),
                ("socket='/run/own'", "a", "socket='/run/own'", false),
                ("socket='/run/both'", "a", "socket='/run/both'", true),
            ] {
                let (own, theirs) = (disk(protocol, "a", here), disk(protocol, name, there));
                assert_eq!(host.means_same_image(&own, &theirs), is_same, "{theirs:?}");
            }
        }
    }

    #[test]
    fn a_copy_to_the_network_is_planned_or_refused() {
        for (protocol, copies) in [("nbd", 1), ("rbd", 1), ("iscsi", 1), ("gluster", 0)] {
            let (mut plan, disk) = (NetworkPlan::default(), disk(protocol, "a", "name='san'"));
            assert_eq!(plan.add_copy(&disk, &disk).is_ok(), copies == 1);
            assert_eq!(plan.copies.len(), copies);
        }
    }

    #[test]
    fn another_slice_or_a_vouched_stranger_is_not_the_same_disk() {
        let host = Libvirt { vouched_servers: vec!["192.0.2.2".into()], ..Libvirt::default() };
        let [own, stranger] =
            ["name='192.0.2.1'", "name='192.0.2.2'"].map(|it| disk("nbd", "a", it));
        let mut slice = own.clone();
        slice.offset = 512;
        for theirs in [slice, stranger] {
            assert!(!host.means_same_image(&own, &theirs));
            host.check_same_place(&own, &[theirs]).unwrap_err();
        }
    }

    #[test]
    fn an_image_that_only_the_definition_has_is_planned() {
        let [a, b] = ["name='a'", "name='b'"].map(|it| disk("nbd", "web", it));
        let mut plan = NetworkPlan::default();
        plan.add_defined(std::slice::from_ref(&a), &[a.clone(), b.clone()]);
        assert_eq!(plan.defined, [b]);
    }
}
