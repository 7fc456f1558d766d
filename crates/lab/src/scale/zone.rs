//! All the stand-ins, the moves between them and their reboots: the truth that the controller is
//! held against.

use std::collections::{BTreeMap, HashMap};
use std::net::{IpAddr, Ipv4Addr};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use decant_api::agent::Attempt;
use decant_api::{
    Failure, FailureKind, Migration, MigrationId, Phase, Problem, ProblemKind, VmOutcome, VmState,
};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::stand_in::{FIRST_ADDRESS, StandIn};
use crate::clock::{self, Seconds};
use crate::draw::generator;

const TICK: Duration = Duration::from_millis(50);
/// 25 Gbit/s.
const LINK_BYTES_A_SECOND: f64 = 25e9 / 8.0;
/// A precopy whose peer is silent for this long fails.
const PEER_TIMEOUT: Seconds = 10.0;
/// A host goes down this long after its hook has run, as it does after `shutdown -r`.
const REBOOT_DELAY: Duration = Duration::from_secs(5);
/// A real patch takes minutes, in which the controller has less to do.
const DOWNTIME: Duration = Duration::from_secs(10);

pub struct Zone {
    pub hosts: Vec<StandIn>,
    /// How many times faster than its link a move goes.
    speed: f64,
    /// The moves under way, oldest first. This is locked before any host.
    transfers: Mutex<Vec<Transfer>>,
    pub record: Mutex<Record>,
}

struct Transfer {
    id: MigrationId,
    hosts: [usize; 2],
    phase: Phase,
    bytes_left: u64,
    last_heard: Seconds,
}

/// What the stand-ins have seen.
#[derive(Default)]
pub struct Record {
    pub completed_moves: usize,
    pub failed_moves: usize,
    /// Commands that came with a fencing token that had expired.
    pub late_commands: usize,
    pub reboots: usize,
    /// From when both hosts of a drain's move were ready for it, until its source was told to send.
    pub slot_waits: Vec<Range<Seconds>>,
    /// When a source was first told to send, in each term.
    pub first_orders: BTreeMap<u64, Seconds>,
    /// The most that the stand-ins' own timer was late. It is part of every figure.
    pub worst_lag: Seconds,
    pub violations: Vec<String>,
}

impl Zone {
    pub fn draw(hosts: u32, vms: usize, speed: f64, seed: u64) -> Arc<Self> {
        let mut random = generator([seed]);
        let hosts = (0..hosts).map(|index| StandIn::draw(index, vms, &mut random)).collect();
        Arc::new(Self { hosts, speed, transfers: Mutex::default(), record: Mutex::default() })
    }

    pub fn index_at(&self, address: IpAddr) -> Option<usize> {
        let IpAddr::V4(address) = address else { return None };
        let index = Ipv4Addr::to_bits(address).checked_sub(FIRST_ADDRESS.to_bits())? as usize;
        Some(index).filter(|&index| index < self.hosts.len())
    }

    pub fn index_of(&self, name: &str) -> Option<usize> {
        self.hosts.binary_search_by(|host| host.name.as_str().cmp(name)).ok()
    }

    /// Starts a move at its source.
    pub fn start(&self, source: usize, attempt: &Attempt) -> Result<Migration, Problem> {
        let destination = self.index_of(&attempt.destination);
        let destination = destination.ok_or(Problem::new(ProblemKind::Invalid, "no such host"))?;
        let (now, mut transfers) = (clock::now(), self.transfers.lock());
        let (view, freed, returned, term) = self.hosts[source].change(|it| {
            (it.send(attempt), it.free_slots.pop_front(), it.returned, it.report.watermark.term)
        });
        let view = view?;
        transfers.push(Transfer {
            id: attempt.id,
            hosts: [source, destination],
            phase: view.phase,
            bytes_left: view.stats.total_bytes,
            last_heard: now,
        });
        let ready = self.hosts[destination].state.lock().ready_since().max(returned);
        let mut record = self.record.lock();
        record.slot_waits.extend(freed.map(|freed| freed.max(ready).min(now)..now));
        record.first_orders.entry(term).or_insert(now);
        Ok(view)
    }

    /// Ends a move at one host. The other finds out at the next tick.
    pub fn cancel(&self, host: usize, id: MigrationId) -> Result<Migration, Problem> {
        let _no_tick = self.transfers.lock();
        self.hosts[host].change(|state| {
            let unknown = || Problem::new(ProblemKind::NotFound, "this host has no such migration");
            let view = state.migration(id).ok_or_else(unknown)?.clone();
            if view.phase == Phase::PostcopyActive {
                return Err(Problem::new(ProblemKind::Conflict, "it has been committed"));
            }
            let copy = (view.source == self.hosts[host].name).then_some(VmState::Running);
            state.advance(id, stayed(Phase::Cancelled, FailureKind::Cancelled), copy);
            state.migration(id).cloned().ok_or_else(unknown)
        })
    }

    pub fn is_moving(&self) -> bool {
        !self.transfers.lock().is_empty()
    }

    /// Gives each link to its oldest move, for ever.
    pub async fn keep_moving(self: Arc<Self>) {
        let mut last = clock::now();
        loop {
            sleep(TICK).await;
            let elapsed = clock::now() - std::mem::replace(&mut last, clock::now());
            let (mut used, bytes) = (HashMap::new(), (self.rate() * elapsed) as u64);
            self.transfers.lock().retain_mut(|transfer| {
                let links = [(0, transfer.hosts[0]), (1, transfer.hosts[1])];
                let taken = links.map(|link| used.get(&link).copied().unwrap_or(0));
                let sent = self.pass(transfer, bytes - taken[0].max(taken[1]));
                used.extend(links.into_iter().zip(taken.map(|taken| taken + sent)));
                !transfer.phase.is_over()
            });
            let worst_lag = &mut self.record.lock().worst_lag;
            *worst_lag = worst_lag.max(elapsed - TICK.as_secs_f64());
        }
    }

    /// Lets a move send so many bytes at most, or take its next step. Returns what it has sent.
    fn pass(&self, transfer: &mut Transfer, most_bytes: u64) -> u64 {
        use VmState::*;
        let [source, destination] = transfer.hosts.map(|index| &self.hosts[index]);
        let (id, sent) = (transfer.id, most_bytes.min(transfer.bytes_left));
        let has_dropped_it =
            |host: &StandIn| host.state.lock().migration(id).is_none_or(|it| it.phase.is_over());
        let is_silent = [source, destination].iter().any(|host| !host.state.lock().is_healthy());
        let is_lost = has_dropped_it(source)
            || has_dropped_it(destination)
            || is_silent && clock::now() > transfer.last_heard + PEER_TIMEOUT;
        let (next, copies) = match transfer.phase {
            Phase::PostcopyActive => ((Phase::Completed, None), [None, Some(Running)]),
            _ if is_lost => (stayed(Phase::Failed, FailureKind::PeerLost), [Some(Running), None]),
            _ if is_silent => return 0,
            Phase::Handover => ((Phase::PostcopyActive, None), [Some(Leaving), Some(Postcopy)]),
            _ if transfer.bytes_left == 0 => {
                ((Phase::Handover, None), [Some(Leaving), Some(Incoming)])
            }
            Phase::Queued if sent > 0 => ((Phase::Active, None), [Some(Leaving), Some(Incoming)]),
            phase => ((phase, None), [None, None]),
        };
        (transfer.bytes_left, transfer.last_heard) = (transfer.bytes_left - sent, clock::now());
        if let Some(view) = source.state.lock().migration(id).filter(|_| sent > 0) {
            let (stats, rate) = (&mut view.stats, self.rate() as u64);
            (stats.sent_bytes, stats.remaining_bytes) =
                (stats.sent_bytes + sent, transfer.bytes_left);
            (stats.transfer_rate, stats.path_rate) = (rate, rate);
            view.stream_addresses.resize(view.parameters.streams.into(), source.address);
        }
        if std::mem::replace(&mut transfer.phase, next.0) != next.0 {
            source.change(|it| it.advance(id, next.clone(), copies[0]));
            destination.change(|it| it.advance(id, next.clone(), copies[1]));
            let mut record = self.record.lock();
            record.completed_moves += usize::from(next.0 == Phase::Completed);
            record.failed_moves += usize::from(next.0 == Phase::Failed);
        }
        sent
    }

    fn rate(&self) -> f64 {
        LINK_BYTES_A_SECOND * self.speed
    }

    /// Reboots a host whose hook has run.
    pub async fn reboot(self: Arc<Self>, index: usize) {
        let host = &self.hosts[index];
        let check = |when| {
            let vms = host.state.lock().report.vms.len();
            let violation = (vms > 0).then(|| format!("{} had {vms} VMs when {when}", host.name));
            self.record.lock().violations.extend(violation);
        };
        check("its hook ran");
        sleep(REBOOT_DELAY).await;
        let had_rebooted = host.change(|state| {
            state.power.cancel();
            state.booted > 0.0
        });
        check("it went down");
        sleep(DOWNTIME).await;
        host.change(|state| state.boot());
        let mut record = self.record.lock();
        record.reboots += 1;
        record.violations.extend(had_rebooted.then(|| format!("{} was rebooted twice", host.name)));
    }

    /// The name, host and state of each copy, sorted.
    pub fn copies(&self) -> Vec<(String, String, VmState)> {
        let copies = self.hosts.iter().flat_map(|host| host.state.lock().report.vms.clone());
        let mut copies = Vec::from_iter(copies.map(|vm| (vm.spec.name, vm.host, vm.state)));
        copies.sort_by(|a, b| a.0.cmp(&b.0));
        copies
    }
}

fn stayed(phase: Phase, kind: FailureKind) -> (Phase, Option<Failure>) {
    let message = "it ended before the commit".into();
    (phase, Some(Failure { kind, vm_outcome: VmOutcome::Stayed, message }))
}
