//! What the source's QEMU shows of each shared network image in the pause, and the destination's must too.
//!
//! A name and an address say only where a QEMU has asked. An image may have taken the name since, and a
//! router may send each host's connection elsewhere. So the guest's state brings each image's
//! [proof](super::identity): the name of a snapshot, or a hash of all its blocks.
//!
//! Of a larger image it brings a hash of some blocks, above all those that the guest has written during the
//! move. That proves nothing, but catches most mistakes in the operator's word, and a cache that is stale.

use std::collections::BTreeSet;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use decant_libvirt::disks::Disk;
use decant_libvirt::network_disks::NetworkImage;
use decant_libvirt::{Connection, Domain, Error};
use decant_vmm::Process;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use xxhash_rust::xxh3::xxh3_64;

use super::destination::ProvenNode;
use super::identity::{Compared, WHOLE_BYTES, takes_snapshot};
use super::servers::provable;
use super::snapshots::{self, Snapshot};
use crate::Libvirt;
use crate::carrier::sockets::{connect_to, private_directory};
use crate::storage::error::DiskError;
use crate::storage::nbd::{Client, Context};
use crate::storage::nbd_server;

/// Has what the guest writes during the move.
const BITMAP: &str = "decant-written";

/// In QEMU's own directory. It is there for as long as QEMU's NBD server is decant's.
const SOCKET: &str = decant_vmm::SAMPLE_SOCKET;

/// The samples are an XML comment, since they may stand in libvirt's cookie.
const NOTE: [&str; 2] = ["<!--decant:samples ", "-->"];

/// The bitmap's granularity, and how many of its dirty extents are compared.
const WRITTEN_BYTES: u32 = 64 << 10;
const WRITTEN_COUNT: usize = 8;

/// The same for the blocks that are spread evenly over an image.
const SPREAD_BYTES: u32 = 4 << 10;
const SPREAD_COUNT: u64 = 16;

/// The most blocks that a source takes of one image.
const MAX_COUNT: usize = 64;

/// The guest is paused meanwhile.
const READ_TIMEOUT: Duration = Duration::from_secs(10);

/// What the source's QEMU has read of one image.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Sample {
    /// See [`Image::key`].
    image: u64,
    /// Each block's offset and length.
    blocks: Vec<(u64, u32)>,
    /// Of those blocks and the snapshot's name, so that a destination which does not look for it refuses.
    hash: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    snapshot: Option<String>,
}

/// A network image that a QEMU of this host has open.
#[derive(Clone)]
struct Image {
    /// Stands for its disk and its name, which both hosts have alike.
    key: u64,
    name: String,
    node: String,
    is_written: bool,
    is_compared: bool,
    snapshot: Option<Arc<Snapshot>>,
}

impl Image {
    fn new(disk: &Disk, image: &NetworkImage) -> Option<Self> {
        let (name, is_written) = (image.location.to_string(), disk.is_writable && image.is_top);
        let key = xxh3_64(format!("{} {} {name}", disk.target, image.is_top).as_bytes());
        let node = image.node_name()?;
        Some(Self { key, name, node, is_written, is_compared: true, snapshot: None })
    }

    fn bitmap(&self) -> Value {
        json!({ "node": self.node, "name": BITMAP })
    }

    fn unreadable(&self, error: impl std::fmt::Display) -> DiskError {
        format!("QEMU cannot read {} ({error}); check the storage", self.name).into()
    }
}

/// The source's part.
#[derive(Clone, Default)]
pub(crate) struct Sampler(Vec<Image>);

impl Sampler {
    /// Has QEMU make the snapshots, and note the guest's writes from now on, but not for a disk that
    /// `is_copied`.
    pub fn start(
        host: &Libvirt,
        job: &mut Connection,
        domain: &Domain,
        is_copied: impl Fn(&Disk) -> bool,
    ) -> Result<Self, DiskError> {
        let (disks, mut images) = (job.disks(domain, false)?, Vec::new());
        let compared = Compared::ask(job, domain, &disks)?;
        for disk in disks.iter().filter(|disk| !is_copied(disk)) {
            for own in provable(disk) {
                let Some(mut image) = Image::new(disk, own) else { continue };
                image.is_compared = compared.has(disk, own);
                image.is_written &= image.is_compared;
                if takes_snapshot(disk, own) && !host.vouches_for_names(&own.location) {
                    image.snapshot = Some(Arc::new(Snapshot::make(job, domain, (disk, own))?));
                }
                images.extend((image.is_compared || image.snapshot.is_some()).then_some(image));
            }
        }
        let this = Self(images);
        this.stop(job, domain);
        for mut bitmap in this.0.iter().filter(|it| it.is_written).map(Image::bitmap) {
            bitmap["granularity"] = WRITTEN_BYTES.into();
            job.qmp(domain, "block-dirty-bitmap-add", bitmap)?;
        }
        Ok(this)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Call it once the paused guest's disks are flushed. Gives the note that is to go with its state.
    pub fn take(
        &self,
        job: &mut Connection,
        (domain, qemu): (&Domain, &Process),
    ) -> Result<String, DiskError> {
        let counters = counters(job, domain)?;
        let (mut server, mut samples) = (Server::start(job, (domain, qemu))?, Vec::new());
        for image in &self.0 {
            let snapshot = image.snapshot.as_ref().map(|snapshot| snapshot.name.clone());
            if !image.is_compared {
                let hash = hash(Vec::new(), snapshot.as_deref());
                samples.push(Sample { image: image.key, blocks: Vec::new(), hash, snapshot });
                continue;
            }
            if image.is_written {
                server.libvirt.qmp(domain, "block-dirty-bitmap-disable", image.bitmap())?;
            }
            let mut client = server.open(image, image.is_written.then_some(BITMAP))?;
            let enough = if image.is_written { WRITTEN_COUNT } else { 0 };
            let dirty = client.extents(Context::Dirty(BITMAP), 0..client.bytes, enough);
            let dirty = dirty.map_err(|error| image.unreadable(error))?;
            let dirty = Vec::from_iter(dirty.iter().map(|extent| extent.start));
            let blocks = match whole(client.bytes).filter(|_| snapshot.is_none()) {
                Some(all) => all,
                None => choose_blocks(client.bytes, &dirty, written_end(&counters, image)),
            };
            let data = client.read(&blocks).map_err(|error| image.unreadable(error))?;
            let hash = hash(data, snapshot.as_deref());
            samples.push(Sample { image: image.key, blocks, hash, snapshot });
        }
        Ok(format!("{}{}{}", NOTE[0], json!(samples), NOTE[1]))
    }

    /// Removes the bitmaps, if QEMU has them.
    pub fn stop(&self, libvirt: &mut Connection, domain: &Domain) {
        for image in self.0.iter().filter(|it| it.is_written) {
            _ = libvirt.qmp(domain, "block-dirty-bitmap-remove", image.bitmap());
        }
    }
}

fn counters(libvirt: &mut Connection, domain: &Domain) -> Result<Value, Error> {
    libvirt.qmp(domain, "query-blockstats", json!({ "query-nodes": true }))
}

/// Where the guest's highest write to the image has ended.
fn written_end(counters: &Value, image: &Image) -> u64 {
    let own = counters.as_array().into_iter().flatten().find(|it| it["node-name"] == image.node);
    own.and_then(|it| it["stats"]["wr_highest_offset"].as_u64()).unwrap_or(0)
}

/// The image's start, the `dirty` blocks, the last one before `written_end`, and some all over it.
fn choose_blocks(bytes: u64, dirty: &[u64], written_end: u64) -> Vec<(u64, u32)> {
    let spread = (1..SPREAD_COUNT).map(|it| bytes / SPREAD_COUNT * it);
    let small = spread.chain(written_end.checked_sub(1)).map(|offset| (offset, SPREAD_BYTES));
    let all = dirty.iter().chain(&[0]).map(|offset| (*offset, WRITTEN_BYTES)).chain(small);
    let within = all.filter(|it| it.0 < bytes).map(|(offset, length)| {
        let start = offset - offset % u64::from(length);
        (start, (bytes - start).min(length.into()) as u32)
    });
    BTreeSet::from_iter(within).into_iter().collect()
}

/// All the blocks of an image that is small enough for that.
fn whole(bytes: u64) -> Option<Vec<(u64, u32)>> {
    const STEP: u64 = WHOLE_BYTES / MAX_COUNT as u64;
    let block = |index: u64| (index * STEP, (bytes - index * STEP).min(STEP) as u32);
    (bytes <= WHOLE_BYTES).then(|| (0..bytes.div_ceil(STEP)).map(block).collect())
}

fn hash(mut blocks: Vec<Vec<u8>>, snapshot: Option<&str>) -> u64 {
    blocks.extend(snapshot.map(Vec::from));
    xxh3_64(&blocks.concat())
}

/// Adds a note to a guest's state, where neither QEMU nor libvirt heeds it, nor the last release: at the end
/// of libvirt's cookie, or at the start of the description that ends the engine's state.
pub(crate) fn with_note(state: &[u8], note: &str, is_streamed: bool) -> Vec<u8> {
    let (before, after) = state.split_at(end_of_note(state, is_streamed));
    let length = ((note.len() + after.len()) as u32).to_be_bytes();
    [before, if is_streamed { &[] } else { &length }, note.as_bytes(), after].concat()
}

/// Where the cookie's final zero is, or the length of that description, which is short.
fn end_of_note(state: &[u8], is_streamed: bool) -> usize {
    let at = match is_streamed {
        true => state.iter().position(|it| *it == 0),
        false => state.windows(3).rposition(|it| it == [0; 3]),
    };
    at.unwrap_or(state.len())
}

/// The state up to its samples, or to where they would be. Any other note ends there.
pub(crate) fn before_samples(state: &[u8], is_streamed: bool) -> &[u8] {
    let (text, [start, end]) = (&state[..end_of_note(state, is_streamed)], NOTE.map(str::as_bytes));
    let find_start = || text.windows(start.len()).rposition(|window| window == start);
    &text[..text.ends_with(end).then(find_start).flatten().unwrap_or(text.len())]
}

/// The samples that have come with a guest's state. The last release sends none.
pub(crate) fn samples_in(state: &[u8], is_streamed: bool) -> io::Result<Vec<Sample>> {
    let [start, end] = NOTE.map(str::as_bytes);
    let text = state[..end_of_note(state, is_streamed)].strip_suffix(end).unwrap_or_default();
    match text.windows(start.len()).rposition(|it| it == start) {
        Some(at) => Ok(serde_json::from_slice(&text[at + start.len()..])?),
        None => Ok(Vec::new()),
    }
}

/// On the destination, between Finish and Resume: fails unless its QEMU shows what the source's has, and
/// that is a proof for each of the `nodes` that needs one.
pub(crate) fn compare(
    (samples, nodes): (&[Sample], &[ProvenNode]),
    libvirt: &mut Connection,
    (domain, pid): (&Domain, i32),
) -> Result<(), DiskError> {
    if samples.is_empty() && nodes.iter().all(|node| !node.needs_proof) {
        return Ok(());
    }
    let qemu = &Process::adopt(pid.cast_unsigned())?.ok_or(io::Error::other("QEMU has exited"))?;
    let disks = libvirt.disks(domain, false)?;
    let has_snapshots = samples.iter().any(|sample| sample.snapshot.is_some());
    let listed = has_snapshots.then(|| snapshots::listed(libvirt, domain)).transpose()?;
    let mut server = Server::start(libvirt, (domain, qemu))?;
    let images =
        disks.iter().flat_map(|disk| provable(disk).filter_map(|own| Image::new(disk, own)));
    for image in images {
        let mut is_proven = false;
        if let Some(sample) = samples.iter().find(|sample| sample.image == image.key) {
            let blocks = sample.blocks.get(..MAX_COUNT).unwrap_or(&sample.blocks);
            let has_snapshot = |name: &&str| listed.iter().any(|all| all.has(&image.node, name));
            let snapshot = sample.snapshot.as_deref().filter(has_snapshot);
            let (mut data, mut is_whole) = (Vec::new(), false);
            // An image that is not compared may be one that QEMU must not be asked for.
            if sample.snapshot.is_none() || !blocks.is_empty() {
                let mut client = server.open(&image, None)?;
                data = client.read(blocks).map_err(|error| image.unreadable(error))?;
                is_whole = whole(client.bytes).is_some_and(|all| all == blocks);
            }
            if hash(data, snapshot) != sample.hash {
                return Err(DiskError::Refused(format!(
                    "{} holds other data here than the guest has on the source; see whether another \
                     image has taken that name, or the destination's connection leads to another server",
                    image.name
                )));
            }
            is_proven = snapshot.is_some() || is_whole;
        }
        let is_owed = |own: &ProvenNode| own.needs_proof && own.node.as_ref() == Some(&image.node);
        if !is_proven && nodes.iter().any(is_owed) {
            return Err(format!("the source has sent no proof of {}", image.name).into());
        }
    }
    Ok(())
}

/// Stops an NBD server that a dead agent has left in a QEMU. libvirt's backups need their own.
pub(crate) fn stop_leftover_server(libvirt: &mut Connection, (domain, qemu): (&Domain, &Process)) {
    if let Ok(socket) = socket_of(qemu)
        && nbd_server::is_at(&socket)
    {
        drop(Server { libvirt, domain, qemu, socket, nodes: Vec::new() });
    }
}

pub(crate) fn has_server(qemu: &Process) -> bool {
    socket_of(qemu).is_ok_and(|it| nbd_server::is_at(&it))
}

fn socket_of(qemu: &Process) -> io::Result<PathBuf> {
    Ok(private_directory(qemu)?.join(SOCKET))
}

/// A QEMU's NBD server. It stops, with its exports, when this is dropped.
struct Server<'a> {
    libvirt: &'a mut Connection,
    domain: &'a Domain,
    qemu: &'a Process,
    socket: PathBuf,
    /// The block nodes that it has added.
    nodes: Vec<String>,
}

impl<'a> Server<'a> {
    fn start(
        libvirt: &'a mut Connection,
        (domain, qemu): (&'a Domain, &'a Process),
    ) -> Result<Self, DiskError> {
        let socket = socket_of(qemu)?;
        let address = json!({ "addr": { "type": "unix", "data": { "path": socket } } });
        libvirt.qmp(domain, "nbd-server-start", address)?;
        Ok(Self { libvirt, domain, qemu, socket, nodes: Vec::new() })
    }

    /// An export activates its node. That writes nothing, since this node is below any format's.
    fn open(&mut self, image: &Image, bitmap: Option<&str>) -> Result<Client, DiskError> {
        let (node, bitmaps) = (&image.node, bitmap.as_slice());
        let export = json!({ "type": "nbd", "id": node, "name": node, "node-name": node, "bitmaps": bitmaps });
        match self.libvirt.qmp(self.domain, "block-export-add", export.clone()) {
            Err(refusal @ Error::Monitor(_)) => self.export_inactive(export).or(Err(refusal))?,
            added => added.map(drop)?,
        }
        let socket =
            connect_to(&self.socket, self.qemu.pid()).map_err(|error| image.unreadable(error))?;
        socket.set_read_timeout(Some(READ_TIMEOUT))?;
        Client::open(socket, node, bitmap.map(Context::Dirty))
            .map_err(|error| image.unreadable(error))
    }

    /// An export forbids resizing, which an active qcow2 node insists on. libvirt's Finish has activated
    /// that from QEMU 10 on. So the export goes by way of an inactive node, which forbids nothing.
    fn export_inactive(&mut self, mut export: Value) -> Result<(), Error> {
        let name = format!("decant-sample-{:08x}", rand::random::<u32>());
        let file = std::mem::replace(&mut export["node-name"], name.clone().into());
        let node = json!({ "driver": "raw", "node-name": name, "file": file, "read-only": true, "active": false });
        self.libvirt.qmp(self.domain, "blockdev-add", node)?;
        self.nodes.push(name);
        export["allow-inactive"] = true.into();
        self.libvirt.qmp(self.domain, "block-export-add", export).map(drop)
    }
}

impl Drop for Server<'_> {
    fn drop(&mut self) {
        _ = nbd_server::stop(
            self.libvirt,
            (self.domain, &self.socket),
            nbd_server::Beside::Nothing,
        );
        for node in &self.nodes {
            _ = self.libvirt.qmp(self.domain, "blockdev-del", json!({ "node-name": node }));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_blocks_lie_within_the_image_and_have_what_was_written() {
        for bytes in [0, 512, 100 << 10, 1 << 40] {
            let blocks = choose_blocks(bytes, &[64 << 10], bytes);
            assert!(blocks.iter().all(|&(offset, length)| offset + u64::from(length) <= bytes));
            let has = |at| blocks.iter().any(|it| (it.0..it.0 + u64::from(it.1)).contains(&at));
            assert_eq!([has(64 << 10), has(bytes.wrapping_sub(1))], [bytes > 512, bytes > 0]);
        }
    }

    #[test]
    fn a_small_image_is_read_whole() {
        for bytes in [0, 512, (1 << 20) + 512, WHOLE_BYTES] {
            let blocks = whole(bytes).unwrap();
            let follow =
                |end, &(at, length): &(u64, u32)| (at == end).then(|| at + u64::from(length));
            assert_eq!(blocks.iter().try_fold(0, follow), Some(bytes));
            assert!(blocks.len() <= MAX_COUNT);
        }
        assert_eq!(whole(WHOLE_BYTES + 1), None);
    }

    #[test]
    fn a_note_travels_in_either_state_and_no_guest_can_forge_one() {
        let samples = [Sample { image: 1, blocks: vec![(0, 512)], hash: 2, snapshot: None }];
        let note = format!("{}{}{}", NOTE[0], json!(samples), NOTE[1]);
        for (state, is_streamed) in
            [(format!("<cookie/>\0{note}\0"), true), (format!("{note}\x06\0\0\0\x02{{}}"), false)]
        {
            assert_eq!(samples_in(state.as_bytes(), is_streamed).unwrap(), []);
            let noted = with_note(state.as_bytes(), &note, is_streamed);
            assert_eq!(samples_in(&noted, is_streamed).unwrap(), samples);
        }
    }
}
