//! The source's end of a copy ahead: a thread that makes a pass whenever [one is due](super::rules::is_due).
//!
//! It holds no job of libvirt's. A pass waits for a tenant's job to end, and fails if the disks change under it.
//! The next then goes on from what the destination has.
//!
//! A seed is fresh only once a pass has compared it with its disk, and while a [recording](recordings) vouches
//! for all that has changed since.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use decant_api::disks::{Expected, Image};
use decant_api::seeds::{OutgoingSeed, SeedState, SentSeed};
use decant_api::{MigrationEngine, MigrationId, Parameters};
use decant_libvirt::disks::Disk;
use decant_libvirt::{Connection, Domain};
use decant_vmm::Process;
use decant_vmm::blocks::{BlockFlows, FlowError, Outflow, Route, Ticket};
use parking_lot::{Condvar, Mutex};

use super::messages::{Answer, Holding, OfferedDisk, Question};
use super::recordings::Need;
use super::register::Version;
use super::rules::Doubt;
use super::{now_ms, recordings, rules};
use crate::set_up::{Orderer, Request};
use crate::storage::copies::copy_targets::can_be_made;
use crate::storage::mirror::can_have_seed;
use crate::storage::seed::error::SeedError;
use crate::storage::seed::layout::outlines;
use crate::storage::seed::source::{End, Holds, Seeding, check_readable};
use crate::{Libvirt, find_qemu, read_status};

/// How often a fresh copy's bitmaps are looked at.
const LOOK_INTERVAL: Duration = Duration::from_secs(2);

/// The first and the longest wait after a failure.
const BACKOFF: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(30));

/// The destination may have to hash a base.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(150);

/// A copy ahead is in no hurry, and each stream takes a thread on the destination.
const STREAMS: u8 = 8;

static SENDERS: Mutex<Senders> = Mutex::new(Senders { all: Vec::new(), bandwidth: None });

/// The senders of this process.
struct Senders {
    all: Vec<Weak<Shared>>,
    /// The latest order's limit, which they share.
    bandwidth: Option<u64>,
}

/// Sends one domain's seeds and keeps them fresh, until it is dropped.
pub struct SeedSender(Arc<Shared>);

struct Shared {
    libvirt: Libvirt,
    flows: Arc<dyn BlockFlows>,
    domain: Domain,
    on_change: Box<dyn Fn() + Send + Sync>,
    state: Mutex<State>,
    changed: Condvar,
}

struct State {
    order: OutgoingSeed,
    expires_ms: u64,
    /// Its counts leave out the pass under way.
    status: SentSeed,
    flow: Option<Arc<dyn Outflow>>,
    /// Counts the times that the order was repeated, or that a move has come first.
    nudges: u64,
    is_ended: bool,
}

/// The last pass that has come through, with a comparison behind it.
struct Sealed {
    version: Version,
    need: Need,
    targets: Vec<String>,
    took: Duration,
    ended: Instant,
}

/// Why there is no pass now.
enum Setback {
    Waiting(String),
    Refused(String),
}

impl<E: std::error::Error> From<E> for Setback {
    fn from(error: E) -> Self {
        Self::Waiting(error.to_string())
    }
}

impl SeedSender {
    /// `on_change` is called whenever the [status](Self::status) gets another state.
    pub fn start(
        libvirt: &Libvirt,
        flows: Arc<dyn BlockFlows>,
        (domain, order): (Domain, &OutgoingSeed),
        on_change: impl Fn() + Send + Sync + 'static,
    ) -> std::io::Result<Self> {
        let status = SentSeed {
            id: order.order.id,
            vm: domain.name.clone(),
            destination: order.order.destination.clone(),
            state: SeedState::Copying,
            total_bytes: 0,
            stale_bytes: 0,
            sent_bytes: 0,
            why: None,
        };
        let (bandwidth, order) = (order.order.bandwidth, order.clone());
        let state = State {
            expires_ms: expiry(&order),
            order,
            status,
            flow: None,
            nudges: 0,
            is_ended: false,
        };
        let (libvirt, on_change, changed) = (libvirt.clone(), Box::new(on_change), Condvar::new());
        let shared =
            Arc::new(Shared { libvirt, flows, domain, on_change, state: state.into(), changed });
        let mut senders = SENDERS.lock();
        senders.all.retain(|sender| sender.strong_count() > 0);
        senders.all.push(Arc::downgrade(&shared));
        senders.bandwidth = bandwidth;
        drop(senders);
        share_bandwidth();
        let own = shared.clone();
        decant_threads::spawn("copy-ahead", move || own.run()).map_err(std::io::Error::other)?;
        Ok(Self(shared))
    }

    /// Takes the time and the bandwidth of a repeated order. What was refused is tried again.
    pub fn renew(&self, order: &OutgoingSeed) {
        let expires_ms = expiry(order);
        let mut state = self.0.state.lock();
        (state.order, state.expires_ms) = (order.clone(), expires_ms);
        state.nudges += 1;
        drop(state);
        self.0.changed.notify_all();
        SENDERS.lock().bandwidth = order.order.bandwidth;
        share_bandwidth();
        recordings::expire(self.0.domain.uuid, expires_ms);
    }

    /// It never waits for libvirt or for storage.
    pub fn status(&self) -> SentSeed {
        let state = self.0.state.lock();
        let mut status = state.status.clone();
        if let Some(progress) = state.flow.as_ref().map(|flow| flow.progress()) {
            status.sent_bytes += progress.wire_bytes;
            if status.state == SeedState::Copying && progress.total_bytes > 0 {
                status.stale_bytes = progress.total_bytes.saturating_sub(progress.done_bytes);
            }
        }
        SentSeed { total_bytes: status.total_bytes.max(status.stale_bytes), ..status }
    }

    /// Whether the order's time is up.
    pub fn is_over(&self) -> bool {
        now_ms() >= self.0.state.lock().expires_ms
    }

    /// Ends any pass, for a move that has just opened its job. No other begins while that is open.
    pub fn give_way(&self) {
        let mut state = self.0.state.lock();
        state.nudges += 1;
        state.flow.iter().for_each(|flow| flow.cancel());
    }
}

impl Drop for SeedSender {
    fn drop(&mut self) {
        self.0.state.lock().is_ended = true;
        self.give_way();
        self.0.changed.notify_all();
    }
}

fn expiry(OutgoingSeed { order, .. }: &OutgoingSeed) -> u64 {
    now_ms().saturating_add(order.keep_s.saturating_mul(1000))
}

/// Gives each pass that is under way an equal part of the limit.
fn share_bandwidth() {
    let Senders { all, bandwidth } = &*SENDERS.lock();
    let senders = all.iter().filter_map(Weak::upgrade);
    let flows = Vec::from_iter(senders.filter_map(|sender| sender.state.lock().flow.clone()));
    for flow in &flows {
        flow.set_bandwidth(bandwidth.map(|limit| limit.div_ceil(flows.len() as u64)));
    }
}

impl Shared {
    fn run(&self) {
        let (mut sealed, mut backoff) = (None, BACKOFF.0);
        loop {
            let nudges = self.state.lock().nudges;
            let (status, why, wait) = match self.step(&mut sealed) {
                Ok(()) => {
                    backoff = BACKOFF.0;
                    (SeedState::Fresh, None, LOOK_INTERVAL)
                }
                Err(Setback::Waiting(why)) => {
                    let wait = std::mem::replace(&mut backoff, Duration::ZERO);
                    backoff = BACKOFF.1.min(wait * 2);
                    (SeedState::Waiting, Some(why), wait)
                }
                Err(Setback::Refused(why)) => (SeedState::Refused, Some(why), Duration::MAX),
            };
            self.show(status, why);
            let mut state = self.state.lock();
            self.changed.wait_while_for(
                &mut state,
                |now| now.nudges == nudges && !now.is_ended,
                wait,
            );
            if state.is_ended {
                return;
            }
        }
    }

    fn show(&self, now: SeedState, why: Option<String>) {
        let status = &mut self.state.lock().status;
        if (status.state, &status.why) != (now, &why) {
            tracing::info!(vm = self.domain.name, state = ?now, why, "a copy ahead");
            (status.state, status.why) = (now, why);
            (self.on_change)();
        }
    }

    /// Makes a pass if one is due.
    fn step(&self, sealed: &mut Option<Sealed>) -> Result<(), Setback> {
        let qemu = find_qemu(&self.domain)?.ok_or(Setback::Waiting("it does not run".into()))?;
        self.check_idle()?;
        let mut connection = self.libvirt.connect()?;
        let stale =
            sealed.as_ref().map(|last| self.stale_bytes(&mut connection, last)).transpose()?;
        let stale = stale.and_then(Result::ok);
        let total_bytes = self.state.lock().status.total_bytes;
        self.state.lock().status.stale_bytes = stale.unwrap_or(total_bytes);
        match (&sealed, stale) {
            (Some(last), Some(stale)) => {
                if !rules::is_due((stale, total_bytes), last.took, last.ended.elapsed()) {
                    return Ok(());
                }
            }
            _ => *sealed = None,
        }
        let last = match self.pass(&mut connection, &qemu, sealed.is_some())? {
            None => self.pass(&mut connection, &qemu, true)?,
            last => last,
        };
        let last = sealed.insert(last.ok_or(Doubt::Uncompared)?);
        let stale = self.stale_bytes(&mut connection, last)?;
        let status = &mut self.state.lock().status;
        status.stale_bytes = stale.unwrap_or(status.total_bytes);
        Ok(stale.map(drop)?)
    }

    fn check_idle(&self) -> Result<(), Setback> {
        let status = read_status(&self.domain)?;
        match status.job.is_some() || status.has_block_job {
            true => Err(Setback::Waiting("it has a move, a backup or a block job".into())),
            false => Ok(()),
        }
    }

    fn stale_bytes(
        &self,
        connection: &mut Connection,
        last: &Sealed,
    ) -> Result<Result<u64, Doubt>, SeedError> {
        let disks = connection.disks(&self.domain, false)?;
        let copied =
            Vec::from_iter(disks.iter().filter(|disk| last.targets.contains(&disk.target)));
        if copied.len() != last.targets.len() {
            return Ok(Err(Doubt::Graph));
        }
        recordings::stale_bytes((connection, &self.domain), &copied, last.version, last.need)
    }

    /// `None` if it has filled a new seed, which the next pass will compare.
    fn pass(
        &self,
        connection: &mut Connection,
        qemu: &Process,
        is_refresh: bool,
    ) -> Result<Option<Sealed>, Setback> {
        let (began, parameters) = (Instant::now(), Parameters::default());
        let (carrier, orderer) = (MigrationEngine::Decant, Orderer::Controller(&parameters));
        let request = Request { domain: &self.domain, carrier, orderer };
        let description = request.rehearse(&self.libvirt).map_err(|error| match error {
            decant_vmm::Error::CannotCarry { .. } => Setback::Refused(error.to_string()),
            _ => error.into(),
        })?;
        let mut disks = self.seedable(connection, &description.images)?;
        if disks.is_empty() {
            let why = "it has no disk that is copied ahead: a plain raw or qcow2 file, on no base but files";
            return Err(Setback::Refused(why.into()));
        }
        let all = Vec::from_iter(disks.values().map(|(disk, _)| disk.clone()));
        check_readable(connection, &self.domain, &all, false).map_err(|error| match error {
            SeedError::IoThread(..) => Setback::Refused(error.to_string()),
            _ => error.into(),
        })?;
        let outlines = if is_refresh { BTreeMap::new() } else { outlines(connection, &all)? };
        let outline_of = |disk: &Disk| outlines.get(&disk.target).cloned().unwrap_or_default();
        let offered = disks.values().map(|(disk, image)| OfferedDisk {
            image: image.clone(),
            backing_formats: disk.backing_formats.clone(),
            outline: outline_of(disk),
        });
        let Answer::Opened { ticket, disks: holdings, watches_bases } =
            self.ask(&Question::Open(offered.collect()))?
        else {
            return Err(Setback::Refused("the destination's answer makes no sense".into()));
        };
        drop(description);
        disks.retain(|path, _| holdings.contains_key(path));
        let stored =
            disks.keys().filter_map(|path| path.metadata().ok()).map(|file| file.blocks() * 512);
        let total_bytes = stored.sum();
        let seeds =
            Vec::from_iter(disks.into_iter().map(|(path, (disk, _))| (disk, holdings[&path])));

        let (flow, version) = (ticket.id, MigrationId(rand::random()));
        let earlier = seeds.iter().filter_map(|(_, holding)| match holding {
            Holding::Older(version) => *version,
            _ => None,
        });
        let earlier = Vec::from_iter(earlier);
        let disks = Vec::from_iter(seeds.iter().map(|(disk, _)| disk.clone()));
        // A pass onto an older seed compares it, or builds on a version that was compared.
        let is_compared = seeds.iter().all(|(_, holding)| matches!(holding, Holding::Older(_)));
        let is_seed_watched = watches_bases || disks.iter().all(|disk| disk.below.is_empty());
        let send = || {
            // First, so that the new recording shows whatever the earlier one has yet to.
            let (expires_ms, versions) = (self.state.lock().expires_ms, (version, &earlier[..]));
            let watched = (&disks[..], is_seed_watched);
            let need =
                recordings::begin((connection, &self.domain), versions, watched, expires_ms)?;
            let holds = self.holds(connection, (&seeds, need), outline_of)?;
            self.state.lock().status.total_bytes = total_bytes;
            if !holds.iter().all(|holds| matches!(holds, Holds::Recorded(_))) {
                self.state.lock().status.stale_bytes = total_bytes;
                self.show(SeedState::Copying, None);
            }
            self.send((qemu, ticket), &disks, &holds, version).map(|()| need)
        };
        let sent = send();
        let sealed = (sent.is_ok() && is_compared).then_some(version);
        let closed = self.ask(&Question::Close { flow, version: sealed, is_compared });
        let need = sent.and_then(|need| closed.map(|_| need))?;
        if !is_compared {
            return Ok(None);
        }
        recordings::supersede((connection, &self.domain), &earlier)?;
        let targets = seeds.into_iter().map(|(disk, _)| disk.target).collect();
        Ok(Some(Sealed { version, need, targets, took: began.elapsed(), ended: Instant::now() }))
    }

    /// The disks whose seeds a destination can make with no key and no device of the guest's, by their paths.
    fn seedable(
        &self,
        connection: &mut Connection,
        images: &[Image],
    ) -> Result<BTreeMap<PathBuf, (Disk, Image)>, decant_libvirt::Error> {
        let mut all = BTreeMap::new();
        for disk in connection.disks(&self.domain, false)? {
            let path =
                disk.image.as_ref().map(|image| connection.path_of(image)).transpose()?.flatten();
            if let Some(image) = images.iter().find(|image| Some(&image.path) == path.as_ref())
                && let Expected::Vacant { format, is_encrypted, original, .. } = &image.expected
                && can_be_made(&image.path, format, *is_encrypted)
                && !matches!(original.as_deref(), Some(Expected::Device { .. }))
                && disk.offset == 0
                && can_have_seed(&disk)
            {
                all.insert(image.path.clone(), (disk, image.clone()));
            }
        }
        Ok(all)
    }

    fn holds(
        &self,
        connection: &mut Connection,
        (seeds, need): (&[(Disk, Holding)], Need),
        outline_of: impl Fn(&Disk) -> decant_api::disks::Outline,
    ) -> Result<Vec<Holds>, Setback> {
        let mut holds = |(disk, holding): &(Disk, Holding)| {
            Ok(match *holding {
                Holding::Zeros => Holds::Zeros,
                Holding::Base => {
                    Holds::Base(outline_of(disk).iter().map(|&[from, to]| from..to).collect())
                }
                Holding::Older(version) => {
                    recordings::holds_for((connection, &self.domain), disk, version, need)?
                }
            })
        };
        seeds.iter().map(&mut holds).collect()
    }

    fn send(
        &self,
        (qemu, ticket): (&Process, Ticket),
        disks: &[Disk],
        holds: &[Holds],
        version: Version,
    ) -> Result<(), Setback> {
        let seeding = Seeding::new(&self.libvirt, (&self.domain, qemu), disks, false)?;
        let flow = self.flows.open(self.route(ticket), seeding.readers())?;
        let mut state = self.state.lock();
        if state.is_ended {
            return Err(SeedError::Ended.into());
        }
        state.flow = Some(flow.clone());
        drop(state);
        share_bandwidth();
        // Only now would a move's job cancel the flow. A snapshot since the description would have moved the
        // disks' paths to other nodes.
        let sent = self.check_idle().and_then(|()| {
            let now = self.libvirt.connect()?.disks(&self.domain, false)?;
            if !disks.iter().all(|disk| now.contains(disk)) {
                return Err(Setback::Waiting("its disks have changed".into()));
            }
            match seeding.run(&*flow, holds, End::Bitmap(&recordings::bitmap_name(version))) {
                Err(SeedError::Flow(full @ FlowError::Full(_))) => {
                    Err(Setback::Refused(full.to_string()))
                }
                sent => Ok(sent?),
            }
        });
        let mut state = self.state.lock();
        state.status.sent_bytes += flow.progress().wire_bytes;
        state.flow = None;
        drop(state);
        share_bandwidth();
        sent
    }

    fn ask(&self, question: &Question) -> Result<Answer, Setback> {
        let OutgoingSeed { order, address } = self.state.lock().order.clone();
        let route =
            self.route(Ticket { id: order.id.0, secret: order.ticket, port: address.port() });
        let answer = self.flows.ask(&route, &serde_json::to_vec(question)?, ANSWER_TIMEOUT)?;
        let of_host = |why| format!("host `{}`: {why}", order.destination);
        match serde_json::from_slice(&answer)? {
            Answer::Busy(why) => Err(Setback::Waiting(of_host(why))),
            Answer::Refused(why) => Err(Setback::Refused(of_host(why))),
            answer => Ok(answer),
        }
    }

    fn route(&self, ticket: Ticket) -> Route {
        let OutgoingSeed { order, address } = &self.state.lock().order;
        let (host, bandwidth) = (order.destination.clone(), order.bandwidth);
        Route {
            host,
            address: address.ip(),
            ticket,
            streams: STREAMS,
            bandwidth,
            is_background: true,
        }
    }
}
