//! `decant-lab bench copy`: a bare TLS copy of memory, over the lab's link and on a host's cores.
//!
//! Each stream has one thread at each end, which read, seal, send, open and store frames of 1 MiB on the
//! engine's own connections. There is no guest, tracking, acknowledgement or scheduling, so no move of as many
//! bytes can be expected to be quicker.

use std::fs::File;
use std::net::{SocketAddr, TcpListener};
use std::path::Path;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::{fmt, process};

use anyhow::{Context, Result};
use decant_engine::{Connection, listen};
use decant_memory::{Mapping, Ram};
use decant_protocol::frame::{Header, Kind, Label};
use decant_protocol::handshake::{Format, Hello, Lane, Reply, ZeroPages};
use decant_protocol::{BatchId, Buffer, CHUNK_PAGES, PAGE_BYTES, Round, Span};
use decant_trust::{Identity, Principal};
use serde::Serialize;

use crate::clock::{self, Seconds};
use crate::run::Reserve;
use crate::testbed::{Options, Testbed, cpu};
use crate::threads::side_by_side;
use crate::workload::Fleet;

const FRAME_PAGES: u32 = 256;
const LABEL: Label = Label { migration: 1, epoch: 1 };

/// What to copy, and over what.
#[derive(Debug, clap::Args)]
pub struct Settings {
    /// How much to copy. A run needs twice as much
    #[arg(long, default_value_t = 40, value_parser = clap::value_parser!(u32).range(1..=1024))]
    memory_gib: u32,
    /// The rate of both links
    #[arg(long, value_name = "N", default_value_t = 100.0)]
    link_gbit: f64,
    /// Each host's cores; 0 for no limit
    #[arg(long, default_value_t = 8)]
    cores: u16,
    /// Connections, each with a thread at either end
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u8).range(1..=64))]
    streams: u8,
}

/// One copy.
#[derive(Debug, Serialize)]
pub struct Report {
    /// Every page arrived as it was.
    pub ok: bool,
    /// From the first dial until the last page was stored.
    seconds: Seconds,
    gbit: f64,
    /// Of both ends.
    cpu_s_per_gib: f64,
}

/// Call it once, in a sandbox.
pub fn measure(settings: &Settings, options: Options) -> Result<Report> {
    let Settings { memory_gib, link_gbit, cores, streams } = *settings;
    let (bytes, mib) = (u64::from(memory_gib) << 30, memory_gib << 10);
    let host = |name| {
        format!(
            "{{ name = '{name}', capacity_mib = {mib}, link_gbit = {link_gbit:?}, cores = {cores} }}"
        )
    };
    let fleet = format!("drain = ['a']\nhost = [{}, {}]", host("a"), host("b"));
    let testbed = Testbed::without_agents(Fleet::parse(&fleet, Path::new(""))?, options)?;
    let [source, destination] = ["a", "b"].map(|name| testbed.host(name));
    let identity = |name: &str| testbed.trust.identity(&Principal::Host(name.into()));
    let (sender, receiver) = (identity("a")?, identity("b")?);

    let path = destination.memory_dir.join("copy");
    File::create(&path)?.set_len(bytes)?;
    let (original, copy) = (Mapping::anonymous(bytes as usize)?, Ram::open(&path)?);
    let gibs = || copy.all().split(512 * CHUNK_PAGES);
    side_by_side(gibs(), |gib| {
        gib.split(1).for_each(|page| original.write(page.bytes().start, &contents(page)));
        Ok(())
    })?;
    Reserve::of(bytes, 0)?.into_iter().for_each(|reserve| reserve.release(testbed.clone()));
    let listener = destination.enter(|| Ok(listen((destination.address.ip(), 0).into())?))?;

    let own_cpu = || cpu(process::id()).context("this process has no CPU time");
    let (address, next_chunk) = (listener.local_addr()?, AtomicU32::new(0));
    let (started, cpu_before) = (clock::now(), own_cpu()?);
    side_by_side(0..2 * streams, |thread| match thread % 2 {
        0 => source.enter_pinned(|| send(address, sender.as_ref(), &original, &next_chunk)),
        _ => destination.enter_pinned(|| receive(&listener, receiver.as_ref(), &copy)),
    })?;
    let (seconds, cpu_s) = (clock::now() - started, own_cpu()? - cpu_before);

    let is_right = |page| {
        let mut arrived = [0; PAGE_BYTES];
        copy.read(page, &mut arrived).is_ok() && arrived == contents(page)
    };
    let ok = side_by_side(gibs(), |gib| Ok(gib.split(1).all(is_right)))?.iter().all(|&ok| ok);
    let (gbit, cpu_s_per_gib) = (bytes as f64 / 125e6 / seconds, cpu_s / f64::from(memory_gib));
    Ok(Report { ok, seconds, gbit, cpu_s_per_gib })
}

fn contents(page: Span) -> [u8; PAGE_BYTES] {
    let mut contents = [0xa5; PAGE_BYTES];
    contents[..4].copy_from_slice(&page.start.to_le_bytes());
    contents
}

/// Sends one chunk after another, while any is left. A frame's batch is its first page.
fn send(
    address: SocketAddr,
    identity: Option<&Identity>,
    memory: &Mapping,
    next_chunk: &AtomicU32,
) -> Result<()> {
    let (format, pages) = (Format::ours(ZeroPages::Markers), (memory.size() / PAGE_BYTES) as u32);
    let (ticket, delta_key, regions) = Default::default();
    let hello =
        Hello { format, ticket, pages, session: 0, lane: Lane::Control, delta_key, regions };
    let mut connection = Connection::dial(address, "b", identity, LABEL, &hello, false)?.0;
    connection.rely_on_tls();
    let (sender, mut body) = (connection.with_timeout(None).sender, Buffer::default());
    while let start = next_chunk.fetch_add(CHUNK_PAGES, Relaxed)
        && start < pages
    {
        for frame in Span::new(start, start + CHUNK_PAGES).split(FRAME_PAGES) {
            memory.read(frame.bytes().start, body.refill(0, frame.bytes().len()));
            let (round, batch) = (Round::FIRST, BatchId(frame.start));
            sender.frame(Header { kind: Kind::Pages, label: LABEL, round, batch }, &mut body)?;
        }
    }
    sender.frame(Header::plain(Kind::Pages, LABEL), &mut Buffer::default())?;
    Ok(())
}

/// Stores frames until an empty one comes.
fn receive(listener: &TcpListener, identity: Option<&Identity>, ram: &Ram) -> Result<()> {
    let (connection, hello) = Connection::answer(listener.accept()?.0, identity, || false)?;
    connection.sender.greet(&Reply::Ok(hello.format))?;
    let mut receiver = connection.with_timeout(None).receiver;
    while let (Header { batch: BatchId(start), .. }, body) = receiver.frame(&[Kind::Pages])?
        && !body.is_empty()
    {
        if start % CHUNK_PAGES == 0 {
            ram.allocate(Span::new(start, start + CHUNK_PAGES))?;
        }
        ram.write(Span::new(start, start + FRAME_PAGES), body)?;
    }
    Ok(())
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { ok, seconds, gbit, cpu_s_per_gib } = self;
        writeln!(f, "{seconds:.2} s, {gbit:.1} Gbit/s, {cpu_s_per_gib:.2} CPU-s a GiB")?;
        write!(f, "{}", if *ok { "ok" } else { "SOME PAGES ARE WRONG" })
    }
}
