//! A host's link to the lab's router, and all that can go wrong with it.
//!
//! ```text
//! host's namespace                 the lab's namespace: router and controller
//!     eth0 ── tbf ──────────────────▶ hN ── (detour) ── (cuts) ── routing
//!          ◀────────────────── tbf ──
//! ```
//!
//! Faults act on packets, so TCP meets them as it would on a real path. Without delay, jitter,
//! loss or a flipped bit, no packet leaves the kernel.

use std::fmt::Display;
use std::fs;
use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use anyhow::{Context, Result};
use parking_lot::Mutex;

use super::cores::Pinning;
use super::detour::{Detour, Flip, Impairment};
use super::netns::{Netns, ip, nft, tc, tool};
use super::rps;
use super::shaper::{self, End};
use crate::workload::Direction;

/// The router's address, which is the controller's too.
pub const ROUTER: Ipv4Addr = Ipv4Addr::new(10, 231, 0, 1);
/// Where agents accept migrations.
pub(super) const STREAM_PORT: u16 = 7401;
const ROUTER_MAC: &str = "02:00:00:00:00:01";
const HOST_MAC: &str = "02:00:00:00:00:02";

const LARGE: &str = "meta length > 4000";
/// Packets with data: TCP pushes the last of each write, and a bare ACK has at most 80 bytes.
const DATA: [&str; 2] = ["tcp flags & psh == psh", "meta length > 80"];

/// Some of the connections that a host has dialled, by their ports on that host.
pub enum Flows {
    /// This one.
    One(u16),
    /// All that go to that host's port for migrations, now or later, but these.
    AllBut(IpAddr, Vec<u16>),
}

impl Flows {
    /// The ports that are named.
    pub fn ports(&self) -> &[u16] {
        match self {
            Self::One(port) => std::slice::from_ref(port),
            Self::AllBut(_, ports) => ports,
        }
    }

    /// A filter of `ss` for them, where the dialling host's port is `near` and the other `far`.
    fn filter(&self, near: &str, far: &str) -> String {
        match self {
            Self::One(port) => format!("{near} = :{port}"),
            Self::AllBut(_, ports) => {
                let spared = ports.iter().map(|port| format!(" and {near} != :{port}"));
                format!("{far} = :{STREAM_PORT}{}", String::from_iter(spared))
            }
        }
    }

    /// An expression of `nft` for their packets in one direction.
    fn matcher(&self, direction: Direction) -> String {
        let (near, far) =
            if direction == Direction::ToDestination { ('s', 'd') } else { ('d', 's') };
        match self {
            Self::One(port) => format!("tcp {near}port {port}"),
            Self::AllBut(peer, ports) => {
                let spared = ports.iter().map(|port| format!(" tcp {near}port != {port}"));
                format!(
                    "ip {far}addr {peer} tcp {far}port {STREAM_PORT}{}",
                    String::from_iter(spared)
                )
            }
        }
    }
}

/// Undoes a fault.
pub type Heal<'a> = Box<dyn FnOnce() -> Result<()> + 'a>;

/// Makes the calling thread's namespace a router. Links are made and harmed from there.
pub fn become_router() -> Result<()> {
    Netns::unshare()?;
    fs::write("/proc/sys/net/ipv4/ip_forward", "1")?;
    // Packets that took a detour come back through another device.
    for devices in ["all", "default"] {
        fs::write(format!("/proc/sys/net/ipv4/conf/{devices}/rp_filter"), "0")?;
    }
    ip(&format!("link set lo up\naddress add {ROUTER}/32 dev lo"))
}

/// One host's link. In its methods, `stream` is the port of one of the host's connections.
pub struct Link {
    pub(super) netns: Netns,
    /// The host's address.
    pub address: Ipv4Addr,
    /// The router's end.
    port: String,
    /// More than one make it a bond.
    ports: u16,
    /// Its own rate in Gbit/s, if it has one, and those of `slow` faults. The least counts.
    limits: Mutex<Vec<f64>>,
    /// The rates and numbers of the devices that are ready to limit a connection.
    slow_devices: Mutex<Vec<(f64, u32)>>,
    detour: Mutex<Option<Arc<Detour>>>,
}

impl Link {
    pub(super) fn new(
        index: u32,
        gbit: Option<f64>,
        ports: u16,
        impairment: Impairment,
    ) -> Result<Self> {
        let (netns, port) = (Netns::new()?, format!("h{index}"));
        let address = Ipv4Addr::from_bits(ROUTER.to_bits() + 1 + index);
        // Fixed neighbours, since all namespaces share one small table for those that are not.
        ip(&format!(
            "link add {port} address {ROUTER_MAC} mtu 9000 type veth \
                 peer name eth0 address {HOST_MAC} mtu 9000 netns {}
             link set {port} up
             route add {address}/32 dev {port} src {ROUTER}
             neighbour add {address} lladdr {HOST_MAC} dev {port} nud permanent",
            netns.path()
        ))?;
        netns.enter(|| {
            ip(&format!(
                "link set lo up
                 address add {address} peer {ROUTER} dev eth0
                 link set eth0 up
                 route add default via {ROUTER}
                 neighbour add {ROUTER} lladdr {ROUTER_MAC} dev eth0 nud permanent"
            ))
        })?;
        let link = Self {
            netns,
            address,
            port,
            ports,
            limits: Mutex::default(),
            slow_devices: Mutex::default(),
            detour: None.into(),
        };
        if ports > 1 {
            tc(&shaper::bond(&link.port, ports, End::Switch))?;
            link.netns.enter(|| tc(&shaper::bond("eth0", ports, End::Host)))?;
        }
        if let Some(gbit) = gbit {
            link.change_limits(|limits| limits.push(gbit))?;
        }
        if impairment != Impairment::default() {
            link.detour(impairment)?;
            link.divert(None).map(drop)?;
        }
        Ok(link)
    }

    /// Turns on RPS at both ends. The host receives on its agent's cores, as on a full host.
    pub(super) fn steer(&self, pinning: &Pinning) -> Result<()> {
        rps::enable(&self.port, &pinning.shared)?;
        self.netns.enter(|| rps::enable("eth0", pinning.agent()))
    }

    /// The bytes that the host has sent, as the link counted them.
    pub fn sent_bytes(&self) -> Result<u64> {
        let (devices, name) = (fs::read_to_string("/proc/thread-self/net/dev")?, &self.port);
        let counters =
            devices.lines().find_map(|line| line.trim().strip_prefix(&format!("{name}:")));
        let received = counters.and_then(|counters| counters.split_whitespace().next());
        Ok(received.context("the link has no counters")?.parse()?)
    }

    /// Whether that connection is open.
    pub fn is_open(&self, stream: u16) -> Result<bool> {
        self.connections("-Htn", Some(stream))
    }

    /// The bytes in the send queues of connections that this host dialled.
    pub fn unacknowledged_bytes(&self, flows: &Flows) -> Result<usize> {
        self.queued_bytes(&flows.filter("sport", "dport"), 1)
    }

    /// The bytes in the receive queues of connections that this host accepted.
    pub fn unread_bytes(&self, flows: &Flows) -> Result<usize> {
        self.queued_bytes(&flows.filter("dport", "sport"), 0)
    }

    /// Closes connections with a reset, and returns whether there were any.
    pub fn reset(&self, stream: Option<u16>) -> Result<bool> {
        self.connections("-HtnK", stream)
    }

    /// Drops every packet, both ways.
    pub fn cut(&self) -> Result<Heal<'_>> {
        self.drop_matching([""], [""])
    }

    /// Drops what the host sends to the controller. Other hosts still hear it.
    pub fn cut_to_controller(&self) -> Result<Heal<'_>> {
        let rule = format!("ip saddr {} drop", self.address);
        drop_packets(&format!("chain heard {{ type filter hook input priority 0; {rule}; }}"))
    }

    /// Leaves the controller no way to the host. A machine with no power refuses no connection, as the
    /// kernel that all of the lab's hosts share would.
    pub(super) fn hide_from_controller(&self) -> Result<Heal<'static>> {
        let rule = format!("priority {} iif lo to {} unreachable", 1000 + serial(), self.address);
        ip(&format!("rule add {rule}"))?;
        Ok(Box::new(move || ip(&format!("rule delete {rule}"))))
    }

    /// Drops every packet of those connections, or else their data in one direction. TCP's bare
    /// ACKs then pass, so that the other direction goes on working.
    pub fn cut_flows(&self, flows: &Flows, direction: Option<Direction>) -> Result<Heal<'_>> {
        self.drop_on_flows(flows, direction, if direction.is_some() { &DATA } else { &[""] })
    }

    /// Drops the first packet of every new connection, both ways.
    pub fn block_new_connections(&self) -> Result<Heal<'_>> {
        let syn = "tcp flags & (syn | ack) == syn";
        self.drop_matching([syn], [syn])
    }

    /// Drops the packets to the host that have over 4,000 bytes, and tells nobody.
    pub fn drop_large(&self) -> Result<Heal<'_>> {
        self.drop_matching([], [LARGE])
    }

    /// Drops such packets of those connections, in one direction or both.
    pub fn drop_large_on(&self, flows: &Flows, direction: Option<Direction>) -> Result<Heal<'_>> {
        self.drop_on_flows(flows, direction, &[LARGE])
    }

    /// Limits the rate of the whole link, or of what one connection sends.
    pub fn slow(&self, stream: Option<u16>, gbit: f64) -> Result<Heal<'_>> {
        if let Some(stream) = stream {
            return self.slow_stream(stream, gbit);
        }
        self.change_limits(|limits| limits.push(gbit))?;
        Ok(Box::new(move || {
            self.change_limits(|limits| {
                let own = limits.iter().position(|&limit| limit == gbit);
                limits.swap_remove(own.expect("it was added"));
            })
        }))
    }

    /// Flips a bit in the middle of the next 64 KiB that are sent. Healing ends the detour.
    pub fn corrupt(&self, stream: Option<u16>) -> Result<(Arc<Flip>, Heal<'_>)> {
        let flip = self.detour(Impairment::default())?.flip(stream);
        Ok((flip, self.divert(stream)?))
    }

    fn drop_on_flows(
        &self,
        flows: &Flows,
        only: Option<Direction>,
        packets: &[&str],
    ) -> Result<Heal<'_>> {
        let matchers = |direction| {
            let struck = packets.iter().filter(move |_| only.is_none_or(|only| only == direction));
            struck.map(move |packets| format!("{} {packets}", flows.matcher(direction)))
        };
        self.drop_matching(matchers(Direction::ToDestination), matchers(Direction::ToSource))
    }

    /// Drops what matches any of these expressions of `nft`.
    fn drop_matching<T: Display>(
        &self,
        from_host: impl IntoIterator<Item = T>,
        to_host: impl IntoIterator<Item = T>,
    ) -> Result<Heal<'_>> {
        let rule = |side, packets| format!("ip {side} {} {packets} drop;", self.address);
        let entering: String = from_host.into_iter().map(|it| rule("saddr", it)).collect();
        let leaving: String = to_host.into_iter().map(|it| rule("daddr", it)).collect();
        drop_packets(&format!(
            "chain entering {{ type filter hook prerouting priority 0; {entering} }}
             chain leaving {{ type filter hook postrouting priority 0; {leaving} }}"
        ))
    }

    /// Does the slow part of limiting a connection to that rate ahead of time. It limits nothing yet.
    pub fn prepare_slow_stream(&self, gbit: f64) -> Result<()> {
        self.slow_device(gbit).map(|number| self.slow_devices.lock().push((gbit, number)))
    }

    fn slow_device(&self, gbit: f64) -> Result<u32> {
        let number = serial();
        self.netns.enter(|| {
            ip(&format!("link add slow{number} mtu 9000 up type ifb"))?;
            tc(&format!("{}\nqdisc replace dev eth0 clsact", shape_slow_device(number, gbit)))
        })?;
        Ok(number)
    }

    /// The connection's packets queue on a device of their own, then rejoin the link's queue.
    fn slow_stream(&self, stream: u16, gbit: f64) -> Result<Heal<'_>> {
        let prepared = self.slow_devices.lock().extract_if(.., |it| it.0 == gbit).next();
        let number = prepared.map_or_else(|| self.slow_device(gbit), |it| Ok(it.1))?;
        self.netns.enter(|| {
            tc(&format!(
                "filter add dev eth0 egress prio {number} protocol ip u32 \
                     match ip sport {stream} 0xffff action mirred egress redirect dev slow{number}"
            ))
        })?;
        let open = shape_slow_device(number, 1000.0);
        let heal = format!("{open}\nfilter delete dev eth0 egress prio {number}");
        Ok(Box::new(move || self.netns.enter(|| tc(&heal))))
    }

    fn change_limits(&self, change: impl FnOnce(&mut Vec<f64>)) -> Result<()> {
        let mut limits = self.limits.lock();
        change(&mut limits);
        let rate = limits.iter().copied().reduce(f64::min).map(bits);
        let shape = |device: &str| tc(&shaper::limit(device, self.ports, rate));
        shape(&self.port)?;
        self.netns.enter(|| shape("eth0"))
    }

    /// The link's detour, which is made with that impairment if there is none.
    fn detour(&self, impairment: Impairment) -> Result<Arc<Detour>> {
        let mut detour = self.detour.lock();
        if detour.is_none() {
            *detour = Some(Detour::start(&format!("{}detour", self.port), impairment)?);
        }
        Ok(detour.clone().expect("it was just made"))
    }

    /// Sends what comes from the host through the detour.
    fn divert(&self, stream: Option<u16>) -> Result<Heal<'_>> {
        let (port, number) = (&self.port, serial());
        let packets = stream.map_or("u32 0 0".into(), |stream| format!("ip sport {stream} 0xffff"));
        tc(&format!(
            "qdisc replace dev {port} clsact
             filter add dev {port} ingress prio {number} protocol ip u32 \
                 match {packets} action mirred egress redirect dev {port}detour"
        ))?;
        Ok(Box::new(move || tc(&format!("filter delete dev {port} ingress prio {number}"))))
    }

    /// Adds up a column of `ss`: 0 is Recv-Q, and 1 is Send-Q.
    fn queued_bytes(&self, filter: &str, column: usize) -> Result<usize> {
        let arguments = format!("-Htn state established {filter}");
        let sockets = self.netns.enter(|| tool("ss", &arguments, ""))?;
        let bytes = |line: &str| line.split_whitespace().nth(column)?.parse::<usize>().ok();
        sockets.lines().map(bytes).sum::<Option<_>>().context("`ss` printed no queue lengths")
    }

    /// Runs `ss` on connections that cross the link, and returns whether there were any.
    fn connections(&self, flags: &str, stream: Option<u16>) -> Result<bool> {
        let which = match stream {
            Some(port) => format!("sport = :{port}"),
            None => format!("not dst {}", self.address),
        };
        let arguments = format!("{flags} state connected exclude time-wait {which}");
        Ok(!self.netns.enter(|| tool("ss", &arguments, ""))?.trim().is_empty())
    }
}

/// Gives the router a table with these chains of `nft`.
pub(crate) fn drop_packets(chains: &str) -> Result<Heal<'static>> {
    let table = format!("ip cut{}", serial());
    nft(&format!("table {table} {{\n{chains}\n}}\n"))?;
    Ok(Box::new(move || nft(&format!("delete table {table}\n"))))
}

fn shape_slow_device(number: u32, gbit: f64) -> String {
    let (rate, burst) = (bits(gbit), (bits(gbit) / 8000).clamp(10_000, 1 << 20));
    format!("qdisc replace dev slow{number} root tbf rate {rate} burst {burst} limit 64mb")
}

fn bits(gbit: f64) -> u64 {
    ((gbit * 1e9) as u64).max(8)
}

/// A number for a filter, table or device that no other has.
fn serial() -> u32 {
    static NEXT: AtomicU32 = AtomicU32::new(1);
    NEXT.fetch_add(1, Relaxed)
}
