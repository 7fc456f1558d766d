//! What a move does with network disks, besides proving those that the running domain shares.

use decant_libvirt::disks::Disk;
use decant_libvirt::network_disks::NetworkImage;

use super::servers::resolve;
use crate::Libvirt;

/// The part of a move's plan that the running domain's XML does not tell.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct NetworkPlan {
    /// The disks of the definition that goes along, with the network images that only it names.
    pub defined: Vec<Disk>,
}

impl NetworkPlan {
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

/// Neither host can tell who else uses an image on the network, so no disk is copied to one.
pub(crate) fn copy_refused(target: &str) -> String {
    format!(
        "its disk {target} would be copied to an image on the network, which another guest may \
         use; if both hosts share it, name the other disks in `--migrate-disks`; \
         `virsh blockcopy` moves a disk to other storage"
    )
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
    pub(crate) fn check_same_place(
        &self,
        own: &Disk,
        theirs: &Disk,
        is_same_image: bool,
    ) -> Result<(), String> {
        let is_vouched = |disk| top(disk).map(|it| self.vouches_for(&it.location));
        let change = if own.offset != theirs.offset {
            "another slice"
        } else if (is_vouched(own), is_vouched(theirs)) == (Some(false), Some(true))
            && !is_same_image
        {
            "a server in `vouched_servers`, where its own is not"
        } else {
            return Ok(());
        };
        Err(format!("the XML for the destination gives {} {change}; keep its source", own.target))
    }

    /// Whether the XML for the destination means the very image on the network that the disk has here.
    ///
    /// Neither answer is taken on trust. Such a disk must pass the proof, and any other place is refused.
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
    fn another_name_or_another_server_is_another_image() {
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
    fn another_slice_or_a_vouched_stranger_is_not_the_same_disk() {
        let host = Libvirt { vouched_servers: vec!["192.0.2.2".into()], ..Libvirt::default() };
        let [own, stranger] =
            ["name='192.0.2.1'", "name='192.0.2.2'"].map(|it| disk("nbd", "a", it));
        let mut slice = own.clone();
        slice.offset = 512;
        for theirs in [slice, stranger] {
            assert!(!host.means_same_image(&own, &theirs));
            host.check_same_place(&own, &theirs, false).unwrap_err();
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
