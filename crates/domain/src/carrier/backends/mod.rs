//! What a handover needs of a domain's vhost-user backends. See `journal/big-vm-kinds.md`.
//!
//! # Late requests
//!
//! As QEMU pauses a guest it stops each queue, notes how many requests the backend has taken, and frees
//! the backend's dirty log. One would expect a backend to finish those requests first. qemu-storage-daemon
//! does not, nor does a virtiofsd with a pool of threads. Such a *late* request is written to RAM after the
//! pause, and no log has that. The destination would never see it complete, or see it complete with stale data.
//!
//! The library in QEMU has a pause [wait for the queues to empty](super::qemu_log::Drain). Requests are late all the
//! same if they stall, if the guest was suspended before its move, or if that library cannot be used.
//! So the source waits for late requests, and follows their descriptors to the pages that they wrote. QEMU's
//! own stream has sent its last page by then, so a disk's [go with the state](late_writes). It has also sent
//! virtiofsd's own state, which a late request may change, and so must fail if that had one.
//!
//! Only split rings at physical addresses can be followed, so a disk or a file system with any other is refused.
//! So is one whose [server](servers) may keep a write from the destination.
//!
//! # A backend that is gone, or hangs
//!
//! Only a backend knows which of its requests are done, and a card whose backend is gone would arrive with
//! its link down for good. So each must be connected at the pause, and on the destination at the resume.
//! QEMU waits for a backend under its big lock, so the queues must be moving before anything is asked of one.

pub mod late_writes;
mod physical;
mod ring;
pub mod servers;
mod storage_daemon;

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use decant_libvirt::{Connection, Domain, DomainXml, ServedDevice};
use serde_json::{Value, json};

use self::physical::Physical;
use self::ring::Ring;
use self::servers::{Servers, Unfit, mounts_of, with_mounts_below};
use crate::Libvirt;

/// For a running guest's requests, and for its directories to be written out. The engine waits longer
/// for any disk, and then cannot name the backend.
const RUNNING_TIMEOUT: Duration = Duration::from_secs(8);

/// For the same while it is paused.
const PAUSED_TIMEOUT: Duration = Duration::from_secs(2);

const POLL: Duration = Duration::from_micros(500);

/// Open vSwitch dials once a second.
const REDIAL_POLL: Duration = Duration::from_millis(10);

/// As in virtio's transports.
const MAX_QUEUES: u16 = 1024;

/// A card's queue 0 always holds buffers for packets to come. This one has those that its guest sends.
const TRANSMIT_QUEUE: u16 = 1;

/// Runs a command of QEMU's monitor. QEMU's own refusal is [`io::ErrorKind::InvalidInput`].
pub type Qmp<'a> = dyn FnMut(&str, Value) -> io::Result<Value> + 'a;

/// A running domain's backends, of which it may have none.
#[derive(Clone, Default)]
pub struct Backends {
    devices: Vec<Device>,
    directories: Vec<PathBuf>,
}

#[derive(Clone)]
struct Device {
    alias: String,
    is_card: bool,
    is_disk: bool,
    /// Whether its queues are split rings, at addresses that no IOMMU translates.
    has_plain_rings: bool,
    /// Where its backend listens, unless libvirt has started that.
    socket: Option<PathBuf>,
}

/// A queue that QEMU has stopped with requests in flight.
struct Late<'a> {
    device: &'a Device,
    ring: Ring,
    /// How many requests had completed then, and how many the backend had taken.
    completed: u16,
    taken: u16,
}

/// The monitor of a domain, as [`Backends`] takes it.
pub fn monitor<'a>(
    connection: &'a mut Connection,
    domain: &'a Domain,
) -> impl FnMut(&str, Value) -> io::Result<Value> + 'a {
    move |command, arguments| {
        connection.qmp(domain, command, arguments).map_err(|error| match error {
            decant_libvirt::Error::Monitor(_) => io::Error::new(io::ErrorKind::InvalidInput, error),
            _ => io::Error::other(error),
        })
    }
}

/// Fails unless the QEMU of a domain with this XML is connected to each backend that it has.
pub fn check_connected(connection: &mut Connection, domain: &Domain, xml: &str) -> io::Result<()> {
    let backends =
        Backends::list(connection, domain, &DomainXml::parse(xml).map_err(io::Error::other)?)?;
    backends.check_connected(&mut monitor(connection, domain))
}

/// The same for a destination's paused guest, whose backend may be about to connect again.
pub fn await_connected(connection: &mut Connection, domain: &Domain, xml: &str) -> io::Result<()> {
    let backends =
        Backends::list(connection, domain, &DomainXml::parse(xml).map_err(io::Error::other)?)?;
    backends.await_connected(&mut monitor(connection, domain), Instant::now() + PAUSED_TIMEOUT)
}

/// For a destination's dry run: fails unless each socket is there to which QEMU would connect.
pub fn check_listening(xml: &DomainXml<'_>) -> Result<(), String> {
    let is_there = |path: &str| fs::metadata(path).is_ok_and(|file| file.file_type().is_socket());
    let missing = xml.backend_sockets().find(|socket| !socket.is_qemus && !is_there(socket.path));
    missing
        .map_or(Ok(()), |socket| Err(format!("no vhost-user backend listens at {}", socket.path)))
}

/// For a destination: fails if the backend of a disk could give the guest what it had cached before the move.
/// One that has yet to start is left to Prepare.
pub fn check_uncached(xml: &DomainXml<'_>) -> Result<(), String> {
    let disks = xml.served_devices().filter(|device| device.is_disk);
    disks.filter_map(|disk| disk.socket).try_for_each(|socket| {
        let servers = Servers::at(socket.as_ref()).map_err(Unfit::from);
        match servers.and_then(|servers| servers.check_uncached()) {
            Ok(()) | Err(Unfit::Unseen) => Ok(()),
            Err(unfit) => Err(format!("the vhost-user backend at {socket} {unfit}")),
        }
    })
}

impl Backends {
    /// Those of a running domain that has this XML. Fails unless a move can account for each one's last requests,
    /// and for its cache.
    pub fn query(
        connection: &mut Connection,
        domain: &Domain,
        xml: &DomainXml<'_>,
    ) -> io::Result<Self> {
        let mut this = Self::list(connection, domain, xml)?;
        this.check_connected(&mut monitor(connection, domain))?;
        let mut storage = this.devices.iter().filter(|device| !device.is_card);
        if let Some(device) = storage.find(|device| !device.has_plain_rings) {
            return Err(device.error(
                "has packed queues or is behind an IOMMU, so a move could lose its last requests; \
                 restart the domain without `packed` and `iommu` in that device's `<driver>`",
            ));
        }
        this.check_uncached()?;
        for share in std::mem::take(&mut this.directories) {
            this.directories.extend(with_mounts_below(&share, &mounts_of("self")?));
        }
        for device in this.devices.iter().filter(|device| !device.is_card && !device.is_disk) {
            let directories = device.ask_servers(Servers::directories)?;
            this.directories.extend(directories.into_iter().flatten());
        }
        Ok(this)
    }

    fn check_uncached(&self) -> io::Result<()> {
        let mut disks = self.devices.iter().filter(|device| device.is_disk);
        disks.try_for_each(|disk| disk.ask_servers(Servers::check_uncached).map(drop))
    }

    /// Asks libvirt only if the domain has a backend.
    fn list(connection: &mut Connection, domain: &Domain, xml: &DomainXml<'_>) -> io::Result<Self> {
        if !xml.has_backend() {
            return Ok(Self::default());
        }
        let live = connection.xml_with_aliases(domain).map_err(io::Error::other)?;
        let live = DomainXml::parse(&live).map_err(io::Error::other)?;
        let device =
            |served| Device::new(served, live.has_iommu(), &mut monitor(connection, domain));
        let devices = live.served_devices().map(device).collect::<io::Result<_>>()?;
        Ok(Self { devices, directories: live.served_directories().map(PathBuf::from).collect() })
    }

    pub fn is_empty(&self) -> bool {
        self.devices.is_empty()
    }

    /// Whether any serves a disk or a file system.
    pub fn has_storage(&self) -> bool {
        self.devices.iter().any(|device| !device.is_card)
    }

    /// Fails unless QEMU is connected to each.
    fn check_connected(&self, qmp: &mut Qmp<'_>) -> io::Result<()> {
        if self.is_empty() {
            return Ok(());
        }
        let sockets = qmp("query-chardev", json!({}))?;
        self.devices.iter().try_for_each(|device| {
            let label = if device.is_card { "char" } else { "chr-vu-" }.to_owned() + &device.alias;
            let socket = sockets.as_array().into_iter().flatten().find(|it| it["label"] == *label);
            match socket.and_then(|socket| socket["filename"].as_str()) {
                Some(peer) if !peer.starts_with("disconnected:") => Ok(()),
                _ => Err(io::Error::new(
                    io::ErrorKind::NotConnected,
                    device.error("is not connected; start it"),
                )),
            }
        })
    }

    fn await_connected(&self, qmp: &mut Qmp<'_>, deadline: Instant) -> io::Result<()> {
        loop {
            match self.check_connected(qmp) {
                Err(error)
                    if error.kind() == io::ErrorKind::NotConnected && Instant::now() < deadline =>
                {
                    std::thread::sleep(REDIAL_POLL);
                }
                outcome => return outcome,
            }
        }
    }

    /// Before a move, and before its pause: fails unless each is connected, and completes the requests that it now has.
    pub fn check_working(&self, qmp: &mut Qmp<'_>, pid: i32) -> io::Result<()> {
        if self.is_empty() {
            return Ok(());
        }
        self.check_connected(qmp)?;
        let deadline = Instant::now() + RUNNING_TIMEOUT;
        self.await_queues(qmp, pid, deadline)?;
        // One may have been restarted with other options.
        self.check_uncached()?;
        // libvirt's job keeps a suspended guest so, and what is late now must end before QEMU's stream reads its RAM.
        let is_stopped = qmp("query-status", json!({}))?["running"] == false;
        let late = if is_stopped { self.find_late(qmp)? } else { Vec::new() };
        self.await_late(qmp, pid, late, RUNNING_TIMEOUT).map(drop)
    }

    /// Returns once none is seen to hang. QEMU tells each that the dirty log has stopped, and its guest
    /// would stand still until the last had answered.
    pub fn outlast_hang(&self, libvirt: &Libvirt, domain: &Domain, pid: i32) {
        while let Ok(mut connection) = libvirt.connect()
            && let Err(error) = self.await_queues(
                &mut monitor(&mut connection, domain),
                pid,
                Instant::now() + RUNNING_TIMEOUT,
            )
            && error.kind() == io::ErrorKind::TimedOut
        {
            tracing::warn!(vm = domain.name, %error, "its dirty log stays on for now");
        }
    }

    /// Waits for the requests that each running queue now has.
    fn await_queues(&self, qmp: &mut Qmp<'_>, pid: i32, deadline: Instant) -> io::Result<()> {
        let mut memory = Physical::query(qmp, pid)?;
        for device in self.devices.iter().filter(|device| device.has_plain_rings) {
            let queues =
                if device.is_card { TRANSMIT_QUEUE..TRANSMIT_QUEUE + 1 } else { 0..MAX_QUEUES };
            // Unlike the other command, this does not stop a queue. It fails for one that is stopped.
            for status in device.ask_queues(qmp, "x-query-virtio-vhost-queue-status", queues)? {
                let ring = ring_of(&status, ["num", "desc-phys", "avail-phys", "used-phys"])?;
                if ring.descriptors != 0 {
                    let made = ring.made(&mut memory)?;
                    device.await_completions((&ring, &mut memory), made, deadline)?;
                }
            }
        }
        Ok(())
    }

    /// For a guest that is paused: waits until each has finished, and gives QEMU's addresses of all that
    /// the late requests have written.
    pub fn settle(&self, qmp: &mut Qmp<'_>, pid: i32) -> io::Result<Vec<Range<u64>>> {
        self.find_late(qmp).and_then(|late| self.await_late(qmp, pid, late, PAUSED_TIMEOUT))
    }

    /// The same for one that QEMU's own stream has paused and sent. It fails for a late request that cannot
    /// follow: any, unless its destination `takes_writes`.
    pub fn settle_streamed(
        &self,
        qmp: &mut Qmp<'_>,
        pid: i32,
        takes_writes: bool,
    ) -> io::Result<Vec<Range<u64>>> {
        let late = self.find_late(qmp)?;
        match late.iter().find(|late| !(takes_writes && late.device.is_disk)) {
            None => self.await_late(qmp, pid, late, PAUSED_TIMEOUT),
            Some(Late { device, .. }) => Err(device.error(
                "had requests in flight at the pause, which QEMU's stream would lose; move the \
                 domain by decant's engine, or while that device is idle",
            )),
        }
    }

    fn await_late(
        &self,
        qmp: &mut Qmp<'_>,
        pid: i32,
        late: Vec<Late<'_>>,
        timeout: Duration,
    ) -> io::Result<Vec<Range<u64>>> {
        let (mut written, deadline) = (Vec::new(), Instant::now() + timeout);
        if !late.is_empty() {
            let mut memory = Physical::query(qmp, pid)?;
            for Late { device, ring, completed, taken } in late {
                device.await_completions((&ring, &mut memory), taken, deadline)?;
                let buffers =
                    ring.written_by(&mut memory, completed, taken.wrapping_sub(completed))?;
                tracing::debug!(device.alias, buffers = buffers.len(), "waited for late requests");
                written.extend(buffers.into_iter().flat_map(|buffer| memory.in_qemu(buffer)));
            }
        }
        // One that died as its queues stopped has left QEMU to guess their state.
        self.check_connected(qmp)?;
        self.write_out(deadline).map(|()| written)
    }

    /// A card's backend handles each packet whole, before it answers QEMU.
    fn find_late(&self, qmp: &mut Qmp<'_>) -> io::Result<Vec<Late<'_>>> {
        let mut late = Vec::new();
        for device in self.devices.iter().filter(|device| !device.is_card) {
            let queues = device.ask_queues(qmp, "x-query-virtio-queue-status", 0..MAX_QUEUES)?;
            if queues.is_empty() {
                return Err(device.error("has queues of which QEMU does not tell"));
            }
            for status in queues {
                let ring =
                    ring_of(&status, ["vring-num", "vring-desc", "vring-avail", "vring-used"])?;
                let (completed, taken) =
                    (number(&status, "used-idx")?, number(&status, "last-avail-idx")?);
                late.extend((completed != taken).then_some(Late {
                    device,
                    ring,
                    completed,
                    taken,
                }));
            }
        }
        Ok(late)
    }

    /// virtiofsd writes through this host's page cache, which another host's NFS client cannot see.
    fn write_out(&self, deadline: Instant) -> io::Result<()> {
        for directory in &self.directories {
            let (path, (done, outcome)) = (directory.clone(), mpsc::channel());
            let sync =
                move || _ = done.send(File::open(path).and_then(|it| Ok(rustix::fs::syncfs(it)?)));
            std::thread::Builder::new().name("sync-directory".into()).spawn(sync)?;
            let outcome = outcome.recv_timeout(deadline.saturating_duration_since(Instant::now()));
            outcome.unwrap_or(Err(io::ErrorKind::TimedOut.into())).map_err(|error| {
                io::Error::other(format!("cannot write {} out: {error}", directory.display()))
            })?;
        }
        Ok(())
    }
}

impl Device {
    fn new(served: ServedDevice, has_iommu: bool, qmp: &mut Qmp<'_>) -> io::Result<Self> {
        let ServedDevice { alias, is_card, is_disk, asks_for_packed_rings, asks_for_iommu, socket } =
            served;
        let alias = alias.ok_or_else(|| io::Error::other("a vhost-user device has no alias"))?;
        // QEMU clears this property if the backend lacks the feature. A card's may be yet to connect.
        let property = json!({ "path": path_of(&alias), "property": "packed" });
        let is_packed = asks_for_packed_rings && (is_card || qmp("qom-get", property)? != false);
        let has_plain_rings = !(is_packed || asks_for_iommu && has_iommu);
        Ok(Self { alias, is_card, is_disk, has_plain_rings, socket: socket.map(PathBuf::from) })
    }

    /// `None` if libvirt has started its backend.
    fn ask_servers<T>(&self, ask: fn(&Servers) -> Result<T, Unfit>) -> io::Result<Option<T>> {
        let answer = self.socket.as_deref().map(|socket: &Path| ask(&Servers::at(socket)?));
        answer.transpose().map_err(|unfit| self.error(&unfit.to_string()))
    }

    /// What `command` says of each of those queues, up to the first that QEMU does not have.
    fn ask_queues(
        &self,
        qmp: &mut Qmp<'_>,
        command: &str,
        queues: Range<u16>,
    ) -> io::Result<Vec<Value>> {
        let path = path_of(&self.alias);
        let answers = queues.map(|queue| qmp(command, json!({ "path": path, "queue": queue })));
        let is_refusal = |error: &io::Error| error.kind() == io::ErrorKind::InvalidInput;
        answers.take_while(|answer| !answer.as_ref().is_err_and(is_refusal)).collect()
    }

    /// Waits until a ring has had `count` completions, modulo 2^16.
    fn await_completions(
        &self,
        (ring, memory): (&Ring, &mut Physical),
        count: u16,
        deadline: Instant,
    ) -> io::Result<()> {
        while (1..=ring.entries).contains(&count.wrapping_sub(ring.completed(memory)?)) {
            if Instant::now() > deadline {
                let error = self.error("does not finish its requests; check it, and its storage");
                return Err(io::Error::new(io::ErrorKind::TimedOut, error));
            }
            std::thread::sleep(POLL);
        }
        Ok(())
    }

    fn error(&self, what: &str) -> io::Error {
        io::Error::other(format!("the vhost-user backend of `{}` {what}", self.alias))
    }
}

/// Where QEMU has the virtio device of that alias.
fn path_of(alias: &str) -> String {
    format!("/machine/peripheral/{alias}/virtio-backend")
}

fn ring_of(status: &Value, [entries, descriptors, available, used]: [&str; 4]) -> io::Result<Ring> {
    Ok(Ring {
        entries: number(status, entries)?,
        descriptors: number(status, descriptors)?,
        available: number(status, available)?,
        used: number(status, used)?,
    })
}

fn number<T: TryFrom<u64>>(status: &Value, key: &str) -> io::Result<T> {
    let number = status[key].as_u64().and_then(|number| number.try_into().ok());
    number.ok_or_else(|| io::Error::other(format!("QEMU does not tell a queue's `{key}`")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disks_rings_are_plain_unless_its_backend_packs_them_or_an_iommu_translates_them() {
        let is_plain = |[asks_for_packed_rings, has_them]: [bool; 2],
                        [asks_for_iommu, has_it]: [bool; 2]| {
            let (alias, socket) = (Some("disk".into()), None);
            let served = ServedDevice {
                alias,
                is_card: false,
                is_disk: true,
                asks_for_packed_rings,
                asks_for_iommu,
                socket,
            };
            Device::new(served, has_it, &mut |_, _| Ok(has_them.into())).unwrap().has_plain_rings
        };
        assert!(is_plain([true, false], [true, false]) && is_plain([false; 2], [false, true]));
        assert!(!is_plain([true; 2], [false; 2]) && !is_plain([false; 2], [true; 2]));
    }

    #[test]
    fn a_destination_waits_for_a_backend_that_connects_again_but_only_until_its_deadline() {
        let (alias, socket) = ("net0".into(), None);
        let card = Device { alias, is_card: true, is_disk: false, has_plain_rings: true, socket };
        let backends = Backends { devices: vec![card], directories: Vec::new() };
        let wait_for = |patience| {
            let mut peers = ["disconnected:unix:/port", "unix:/port"].into_iter();
            let mut qmp =
                |_: &str, _| Ok(json!([{ "label": "charnet0", "filename": peers.next() }]));
            backends.await_connected(&mut qmp, Instant::now() + patience)
        };
        wait_for(Duration::from_secs(3600)).unwrap();
        assert!(wait_for(Duration::ZERO).unwrap_err().to_string().contains("is not connected"));
    }
}
