//! The source's part: where its QEMU is connected, and whether those servers answer.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::net::SocketAddr;
use std::time::Duration;

use decant_api::disks::{Expected, Image, Location, Peer, ServedImage};
use decant_libvirt::disks::Disk;
use decant_libvirt::network_disks::NetworkImage;
use decant_libvirt::{Connection, Domain};
use decant_vmm::disks::peers::{
    Link, await_answer, connections, describe, has_room_for_two, links,
};
use decant_vmm::qemu::await_completions;

use super::identity::{Compared, is_provable};
use super::servers::{
    VOUCH, carrying, has_proof, is_ceph, node_sizes, provable, reach_first, resolve,
};
use crate::storage::error::DiskError;
use crate::storage::text;
use crate::{Found, Libvirt, find_qemu};

/// Less than the engine waits for a disk, so that the failure names the server.
pub(super) const ANSWER_TIMEOUT: Duration = Duration::from_secs(8);

/// What it costs to find that an NBD server is full.
const ROOM_TIMEOUT: Duration = Duration::from_secs(2);

/// A network disk that a QEMU of this host has open.
#[derive(Clone)]
struct Attached {
    location: Location,
    resolved: Vec<SocketAddr>,
    is_vouched: bool,
    /// Whether its server would leave a further client waiting.
    is_full: bool,
}

impl Attached {
    fn new(libvirt: &Libvirt, image: &NetworkImage) -> Self {
        let location = image.location.clone();
        let (resolved, is_vouched) = (resolve(&location), libvirt.vouches_for(&location));
        Self { location, resolved, is_vouched, is_full: false }
    }

    /// Where the QEMU with that `pid` is connected for it. Fails unless each of those servers answers.
    fn answering(&self, pid: i32) -> Result<Vec<SocketAddr>, String> {
        let Self { location, resolved, .. } = self;
        let mut addresses = carrying(location, resolved, &connections(pid).map_err(text)?);
        if addresses.is_empty() && !self.is_vouched && self.has_lapsed(pid).map_err(text)? {
            addresses.push(reach_first(location, resolved)?.address);
        }
        if addresses.is_empty() && !self.is_vouched {
            return Err(format!(
                "its QEMU is connected to no server of {location}; check that server, and that its \
                 name has kept its address, or if it redirects its clients, {VOUCH}"
            ));
        }
        for address in addresses.iter().filter(|_| !self.is_full) {
            await_answer(*address, ANSWER_TIMEOUT).map_err(|error| {
                format!("{address}, which serves {location}, does not answer ({error}); check the storage")
            })?;
        }
        Ok(addresses)
    }

    /// Whether that QEMU has lost its connection, and has none to an address that the server's name once
    /// had. For NBD it connects again only at the guest's next request.
    fn has_lapsed(&self, pid: i32) -> std::io::Result<bool> {
        let links = links(pid)?;
        let has_port =
            |link: &Link| self.resolved.iter().any(|it| it.port() == link.address.port());
        let was_hung_up = links.iter().any(|it| self.resolved.contains(&it.address));
        Ok(self.location.protocol == "nbd" && (was_hung_up || !links.iter().any(has_port)))
    }

    /// Fails if the disk would go down with this host, which has it from these `peers`.
    fn check_outlives_host(&self, peers: &[Peer]) -> Result<(), String> {
        let monitors =
            || self.resolved.iter().map(|it| describe(*it)).collect::<Result<Vec<_>, _>>();
        match is_ceph(&self.location) {
            _ if self.is_vouched => Ok(()),
            // A cluster outlives any one of its OSDs.
            true => check_not_own(&self.location, &monitors().map_err(text)?),
            false => check_not_own(&self.location, peers),
        }
    }
}

/// Fails if all the `servers` of an image are this very host, which is drained in order to be rebooted.
pub(crate) fn check_not_own(image: &dyn Display, servers: &[Peer]) -> Result<(), String> {
    match servers.first().filter(|_| servers.iter().all(|it| it.local_to.is_some())) {
        Some(Peer { address, .. }) => Err(format!(
            "{image} is served by its own host, at {address}, so the guest would lose it when that \
             host goes down; move it to other storage, or if the address then fails over, {VOUCH}"
        )),
        None => Ok(()),
    }
}

/// The servers of a leaving domain's disks. QEMU's pause would wait for one that hangs, with the guest
/// frozen, and neither `/proc` nor QEMU shows that of a disk which is idle.
#[derive(Clone, Default)]
pub(crate) struct ServerWatch(Vec<Attached>);

impl ServerWatch {
    pub fn new(libvirt: &Libvirt, disks: &[Disk], pid: i32) -> Self {
        let watch = |image| {
            let it = Attached::new(libvirt, image);
            // With `qemu-nbd --shared 2` the destination's QEMU takes the last place.
            let is_full = it.location.protocol == "nbd"
                && carrying(&it.location, &it.resolved, &connections(pid).unwrap_or_default())
                    .iter()
                    .any(|address| !has_room_for_two(*address, ROOM_TIMEOUT));
            Attached { is_full, ..it }
        };
        Self(disks.iter().flat_map(provable).map(watch).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Those of a QEMU's `connections` that lead to a server which can be asked.
    pub(super) fn among(&self, connections: &BTreeSet<SocketAddr>) -> BTreeSet<SocketAddr> {
        let roomy = self.0.iter().filter(|it| !it.is_full);
        roomy.flat_map(|it| carrying(&it.location, &it.resolved, connections)).collect()
    }

    /// Fails unless the QEMU with that `pid` is connected to each, and each answers.
    pub fn check(&self, pid: i32) -> Result<(), String> {
        self.0.iter().try_for_each(|it| it.answering(pid).map(drop))
    }
}

impl Libvirt {
    /// Fails unless a running domain is connected to the server of each network disk, and that answers.
    pub fn check_storage_servers(&self, found: &Found) -> Result<(), DiskError> {
        // Any other has its verdict already, and libvirt may not answer for it.
        let uuid = found.settings.engine.and(found.settings.uuid.parse().ok());
        let Some(domain) = uuid.map(|uuid| Domain { name: found.name.clone(), uuid }) else {
            return Ok(());
        };
        let Some(qemu) = find_qemu(&domain)? else { return Ok(()) };
        let disks = self.connect()?.disks(&domain, false)?;
        let mut images = disks.iter().flat_map(provable);
        let answers =
            images.try_for_each(|it| Attached::new(self, it).answering(qemu.pid()).map(drop));
        answers.map_err(DiskError::Unserved)
    }

    /// Says what the destination must find for each network disk of the QEMU with that `pid`, other than
    /// the disks that are `copied`.
    pub(crate) fn describe_network_disks(
        &self,
        libvirt: &mut Connection,
        (domain, pid): (&Domain, i32),
        copied: &[&str],
    ) -> Result<Vec<Image>, String> {
        let (disks, mut found) = (libvirt.disks(domain, false).map_err(text)?, Vec::new());
        for disk in &disks {
            let is_copied = copied.contains(&disk.target.as_str());
            // A whole copy does without the base that only this host serves.
            let is_left =
                |it: &NetworkImage| is_copied && (it.is_top || !disk.local_servers.is_empty());
            self.check_unprovable(disk, is_copied, is_left)?;
            for image in provable(disk).filter(|it| !is_left(it)) {
                let attached = Attached::new(self, image);
                found.push((disk, image, attached.answering(pid)?, attached));
            }
        }
        if found.is_empty() {
            return Ok(Vec::new());
        }
        let qmp = |command: &str, with| {
            let reply = libvirt.qmp(domain, command, with);
            reply.map_err(|error| decant_vmm::Error::failed("wait for its disks", error))
        };
        await_completions(qmp, ANSWER_TIMEOUT).map_err(text)?;
        let sizes = node_sizes(libvirt, domain).map_err(text)?;
        let (compared, mut images) =
            (Compared::ask(libvirt, domain, &disks).map_err(text)?, Vec::new());
        for (disk, image, addresses, attached) in found {
            let can_grow = disk.is_writable && image.is_top && !image.is_raw;
            let bytes = image.node_name().and_then(|node| sizes.get(&node).copied());
            // Of the three protocols, only RBD lets QEMU make an image larger.
            let final_bytes = bytes.filter(|_| !(can_grow && is_ceph(&image.location)));
            let is_proven = !copied.contains(&disk.target.as_str())
                && !self.vouches_for_names(&image.location)
                && is_provable(disk, image, final_bytes, compared.has(disk, image));
            let served = ServedImage {
                is_proven,
                resolved: attached.resolved.iter().map(SocketAddr::ip).collect(),
                peers: addresses
                    .into_iter()
                    .map(describe)
                    .collect::<Result<_, _>>()
                    .map_err(text)?,
                bytes: bytes.filter(|_| !can_grow),
                ..by_name(disk, image)
            };
            attached.check_outlives_host(&served.peers)?;
            self.check_identity(&image.location, is_proven)?;
            images.push(image_of(served));
        }
        Ok(images)
    }

    /// As [`Self::describe_network_disks`], for a disk that only the definition has. No QEMU is connected
    /// for it, so this host says where its next start would have got to.
    pub(crate) fn describe_defined(&self, disk: &Disk, pid: i32) -> Result<Vec<Image>, String> {
        self.check_unprovable(disk, false, |_| false)?;
        let describe_one = |image: &NetworkImage| {
            let attached @ Attached { location, resolved, .. } = &Attached::new(self, image);
            // Only Ceph's configuration knows such monitors, but the domain's other disks show the cluster.
            let is_configured = location.servers.iter().all(|it| it.is_path());
            let osd = carrying(location, &[], &connections(pid).map_err(text)?).pop();
            let peers = match osd.filter(|_| is_configured) {
                _ if attached.is_vouched => Vec::new(),
                Some(osd) => vec![describe(osd).map_err(text)?],
                None => {
                    let remedy = |why| format!("{why}; detach it with `--config`, or {VOUCH}");
                    vec![reach_first(location, resolved).map_err(remedy)?]
                }
            };
            attached.check_outlives_host(&peers)?;
            self.check_identity(location, false)?;
            let resolved = resolved.iter().map(SocketAddr::ip).collect();
            let served = ServedImage { resolved, peers, ..by_name(disk, image) };
            Ok(Image { only_defined: true, ..image_of(served) })
        };
        provable(disk).map(describe_one).collect()
    }

    /// Where nothing shows that another host reaches the same image, only the operator's word will do.
    fn check_unprovable(
        &self,
        disk: &Disk,
        is_copied: bool,
        is_left: impl Fn(&NetworkImage) -> bool,
    ) -> Result<(), String> {
        let images = disk.on_network.iter().filter(|it| !has_proof(it) && !is_left(it));
        let servers = (images.filter(|it| !self.vouches_for(&it.location)))
            .map(|it| it.location.servers.first().map(ToString::to_string).unwrap_or_default());
        let pools = disk.direct_pools.iter().filter(|_| !is_copied).map(|it| format!("pool:{it}"));
        servers.chain(pools).find(|it| self.check_server(it).is_err()).map_or(Ok(()), |it| {
            Err(format!(
                "nothing can prove that another host reaches the same image as its disk {}; if all \
                 do, list `{it}` in `vouched_servers`",
                disk.target
            ))
        })
    }
}

/// What the XML alone says of an image.
fn by_name(disk: &Disk, image: &NetworkImage) -> ServedImage {
    ServedImage {
        target: disk.target.clone(),
        is_top: image.is_top,
        name: image.location.to_string(),
        there: image.location.clone(),
        resolved: Vec::new(),
        peers: Vec::new(),
        bytes: None,
        is_proven: false,
        copy: None,
    }
}

fn image_of(served: ServedImage) -> Image {
    Image::new(served.name.clone().into(), Expected::Served(served))
}

/// Gives the network disks among `images` the places that they have in a caller's XML for the
/// destination, which has these `disks`.
pub(crate) fn redirect<'a>(images: impl Iterator<Item = &'a mut Image>, disks: &[Disk]) {
    let theirs = disks.iter().flat_map(|disk| disk.on_network.iter().map(|it| (&disk.target, it)));
    let mut theirs = Vec::from_iter(theirs);
    for image in images.filter(|it| !it.only_defined) {
        let Expected::Served(served) = &mut image.expected else { continue };
        let is_it =
            |it: &(&String, &NetworkImage)| *it.0 == served.target && it.1.is_top == served.is_top;
        if let Some(at) = theirs.iter().position(is_it) {
            let there = theirs.remove(at).1.location.clone();
            // That is how a guest gets Ceph's present monitors. The destination's QEMU must still be
            // connected to one of this QEMU's OSDs, and pass the proof in the pause.
            if served.is_proven && is_ceph(&there) && there.servers != served.there.servers {
                served.resolved.extend(resolve(&there).iter().map(SocketAddr::ip));
            }
            served.there = there;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_caller_may_replace_the_monitors_only_of_an_image_that_is_proven() {
        let disk = |monitor| {
            let source =
                format!("<source protocol='rbd' name='a/b'><host name='{monitor}'/></source>");
            Disk::all_in(&format!("<domain><devices><disk>{source}</disk></devices></domain>"))
                .unwrap()
        };
        let old = disk("192.0.2.1").remove(0);
        for is_proven in [true, false] {
            let mut image =
                image_of(ServedImage { is_proven, ..by_name(&old, &old.on_network[0]) });
            redirect([&mut image].into_iter(), &disk("192.0.2.2"));
            let Expected::Served(served) = image.expected else { unreachable!() };
            assert_eq!(served.resolved.contains(&[192, 0, 2, 2].into()), is_proven);
        }
    }

    #[test]
    fn a_network_disk_that_has_no_proof_needs_the_operators_word() {
        let vouched_servers = vec!["san:*".into(), "pool:luns".into()];
        let hosts = [Libvirt::default(), Libvirt { vouched_servers, ..Libvirt::default() }];
        for (source, has_proof) in [
            ("protocol='gluster'", false),
            ("protocol='ssh'", false),
            ("pool='luns' volume='1' mode='direct'", false),
            ("protocol='nbd'", true),
        ] {
            let disk =
                format!("<disk><source {source}><host name='san' port='1'/></source></disk>");
            let disks =
                Disk::all_in(&format!("<domain><devices>{disk}</devices></domain>")).unwrap();
            let moves = |host: &Libvirt| host.check_unprovable(&disks[0], false, |_| false).is_ok();
            assert_eq!(hosts.each_ref().map(moves), [has_proof, true], "{source}");
        }
    }
}
