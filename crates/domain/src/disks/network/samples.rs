//! Compares blocks of each shared network image, as the two QEMUs read them in the pause.
//!
//! A name and an address say only where a QEMU has asked. An image may have taken the name since, and a
//! router may send each host's connection elsewhere. So the source reads blocks through its own QEMU, above
//! all those that the guest has written during the move, which no clone has. Their hashes go with the
//! guest's state, and the destination must read the same before the guest runs.

use std::collections::BTreeSet;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::time::Duration;
use std::{fs, io};

use decant_libvirt::disks::Disk;
use decant_libvirt::network_disks::NetworkImage;
use decant_libvirt::{Connection, Domain, Error};
use decant_vmm::Process;
use decant_vmm::socket::Socket;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use xxhash_rust::xxh3::xxh3_64;

use super::nbd::Client;
use super::servers::provable;
use crate::carrier::sockets::private_directory;
use crate::disks::bitmap_storage::all_bitmaps;
use crate::disks::error::DiskError;
use crate::disks::flush::flush_node;

/// Has what the guest writes during the move.
const BITMAP: &str = "decant-written";

/// In QEMU's own directory. It is there for as long as QEMU's NBD server is decant's.
const SOCKET: &str = "decant-disks";

/// The samples are an XML comment, since they may stand in libvirt's cookie.
const NOTE: [&str; 2] = ["<!--decant:samples ", "-->"];

/// The bitmap's granularity, and how many of its dirty extents are compared.
pub(super) const WRITTEN_BYTES: u32 = 64 << 10;
const WRITTEN_COUNT: usize = 8;

/// The same for the blocks that are spread evenly over an image.
const SPREAD_BYTES: u32 = 4 << 10;
const SPREAD_COUNT: u64 = 16;

/// More than a source takes of one image.
pub(super) const MAX_COUNT: usize = 64;

/// The guest is paused meanwhile.
const READ_TIMEOUT: Duration = Duration::from_secs(10);

/// What the source's QEMU has read of one image.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Sample {
    /// See [`Image::key`].
    image: u64,
    /// Each block's offset and length.
    blocks: Vec<(u64, u32)>,
    hash: u64,
}

/// A network image that a QEMU of this host has open.
#[derive(Clone)]
struct Image {
    /// Stands for its disk and its name, which both hosts have alike.
    key: u64,
    name: String,
    node: String,
    is_written: bool,
}

impl Image {
    fn all_of(disk: &Disk) -> impl Iterator<Item = Self> {
        provable(disk).filter_map(|it| {
            let (name, is_written) = (it.location.to_string(), disk.is_writable && it.is_top);
            let key = xxh3_64(format!("{} {} {name}", disk.target, it.is_top).as_bytes());
            Some(Self { key, name, node: it.node_name()?, is_written })
        })
    }

    fn bitmap(&self) -> Value {
        json!({ "node": self.node, "name": BITMAP })
    }

    fn unreadable(&self, error: impl std::fmt::Display) -> DiskError {
        format!("QEMU cannot read {} ({error}); check the storage", self.name).into()
    }
}

/// Whether blocks of a disk that is not copied are compared. Other guests write to a shareable one, in the
/// pause too.
pub(crate) fn is_compared(disk: &Disk) -> bool {
    !disk.is_shareable && provable(disk).next().is_some()
}

/// The source's part.
#[derive(Clone, Default)]
pub(crate) struct Sampler(Vec<Image>);

impl Sampler {
    /// Has QEMU note the guest's writes from now on, but for those to a disk that `is_copied`.
    pub fn start(
        job: &mut Connection,
        domain: &Domain,
        is_copied: impl Fn(&Disk) -> bool,
    ) -> Result<Self, Error> {
        let mut disks = job.disks(domain, false)?;
        disks.retain(|it| is_compared(it) && !is_copied(it));
        if disks.iter().any(|it| it.format == "qcow2" && it.image.is_none()) {
            // The destination writes to such an image as it opens it. Its bitmaps prove it instead.
            let with_bitmaps =
                all_bitmaps(job, domain)?.into_iter().filter(|it| !it.sound.is_empty());
            for marked in with_bitmaps.map(|it| it.disk.target) {
                let own = disks.iter_mut().filter(|it| it.target == marked);
                own.for_each(|disk| disk.on_network.retain(|it| !it.is_top));
            }
        }
        let this = Self(disks.iter().flat_map(Image::all_of).collect());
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
            if image.is_written {
                server.libvirt.qmp(domain, "block-dirty-bitmap-disable", image.bitmap())?;
            }
            let mut client = server.open(image, image.is_written.then_some(BITMAP))?;
            let dirty = client.dirty_offsets(if image.is_written { WRITTEN_COUNT } else { 0 });
            let dirty = dirty.map_err(|error| image.unreadable(error))?;
            let blocks = choose_blocks(client.bytes, &dirty, written_end(&counters, image));
            let hash = hash(&mut client, &blocks).map_err(|error| image.unreadable(error))?;
            samples.push(Sample { image: image.key, blocks, hash });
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

/// The hash of each of the `blocks` of a running guest's image, which it chooses if there are none. Once it
/// returns, the storage has what it has read, or newer data.
#[expect(dead_code, reason = "no proof reads an image ahead of the pause yet")]
pub(super) fn hash_running(
    libvirt: &mut Connection,
    (domain, qemu): (&Domain, &Process),
    image: &NetworkImage,
    blocks: &mut Vec<(u64, u32)>,
) -> Result<Vec<u64>, DiskError> {
    let (name, node) = (image.location.to_string(), image.node_name().unwrap_or_default());
    let image = &Image { key: 0, name, node, is_written: image.is_top };
    let written_end = written_end(&counters(libvirt, domain)?, image);
    stop_leftover_server(libvirt, (domain, qemu));
    let mut server = Server::start(libvirt, (domain, qemu))?;
    let mut client = server.open(image, None)?;
    if blocks.is_empty() {
        // A new cluster of qcow2 may end in zeros.
        *blocks = choose_blocks(client.bytes, written_end.checked_sub(1).as_slice(), written_end);
    }
    let read = client.read(blocks).map_err(|error| image.unreadable(error))?;
    drop(server);
    if image.is_written {
        flush_node(libvirt, domain, &image.node, &image.name)?;
    }
    Ok(read.iter().map(|it| xxh3_64(it)).collect())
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

fn hash(client: &mut Client, blocks: &[(u64, u32)]) -> io::Result<u64> {
    Ok(xxh3_64(&client.read(blocks)?.concat()))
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

/// On the destination, between Finish and Resume: fails unless its QEMU reads what the source's has.
pub(crate) fn compare(
    samples: &[Sample],
    libvirt: &mut Connection,
    (domain, pid): (&Domain, i32),
) -> Result<(), DiskError> {
    if samples.is_empty() {
        return Ok(());
    }
    let qemu = &Process::adopt(pid.cast_unsigned())?.ok_or(io::Error::other("QEMU has exited"))?;
    let disks = libvirt.disks(domain, false)?;
    let mut server = Server::start(libvirt, (domain, qemu))?;
    for image in disks.iter().flat_map(Image::all_of) {
        let Some(sample) = samples.iter().find(|it| it.image == image.key) else { continue };
        let blocks = sample.blocks.get(..MAX_COUNT).unwrap_or(&sample.blocks);
        let own = hash(&mut server.open(&image, None)?, blocks);
        if own.map_err(|error| image.unreadable(error))? != sample.hash {
            return Err(DiskError::Refused(other_data(&image.name, "here")));
        }
    }
    Ok(())
}

pub(super) fn other_data(image: &str, place: &str) -> String {
    format!(
        "{image} holds other data {place} than the guest has on the source; see whether another image \
         has taken that name, or the destination's connection leads to another server"
    )
}

/// Stops an NBD server that a dead agent has left in a QEMU. libvirt's backups need their own.
pub(crate) fn stop_leftover_server(libvirt: &mut Connection, (domain, qemu): (&Domain, &Process)) {
    if let Ok(socket) = socket_of(qemu)
        && socket.exists()
    {
        drop(Server { libvirt, domain, qemu, socket, nodes: Vec::new() });
    }
}

pub(crate) fn has_server(qemu: &Process) -> bool {
    socket_of(qemu).is_ok_and(|it| it.exists())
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
        let socket = Socket::connect(&self.socket)?;
        // Every domain's QEMU has the same user, and could have replaced the socket.
        if socket.peer()? != self.qemu.pid() {
            return Err(image.unreadable("another process listens on its socket"));
        }
        let socket = UnixStream::from(socket);
        socket.set_read_timeout(Some(READ_TIMEOUT))?;
        Client::open(socket, node, bitmap).map_err(|error| image.unreadable(error))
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
        let stopped = self.libvirt.qmp(self.domain, "nbd-server-stop", json!({}));
        if matches!(stopped, Ok(_) | Err(Error::Monitor(_))) {
            _ = fs::remove_file(&self.socket);
        }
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
    fn a_note_travels_in_either_state_and_no_guest_can_forge_one() {
        let samples = [Sample { image: 1, blocks: vec![(0, 512)], hash: 2 }];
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
