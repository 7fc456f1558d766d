//! Moves that libvirt's callers order through the proxy. The source carries its own offer, and does the rest that a controller would.

mod arrival;
mod departure;
mod doubt;
mod source_probe;

use std::collections::BTreeSet;
use std::sync::Weak;
use std::time::{Duration, Instant};

use decant_api::agent::{Arrival, Resolve};
use decant_api::proxy::{DiskProgress, Steer};
use decant_api::{Migration, MigrationId, Phase, Problem, ProblemKind, VmOutcome};
use decant_domain::Libvirt;
use decant_domain::outcomes::{self, Kind};
use decant_engine::{DestinationStep, Move};
use decant_http::Caller;
use decant_trust::Identity;

pub use self::doubt::Answer;
use super::Agent;
use crate::grant::Virsh;
use crate::inventory::{CopyState, Entry, RequestError};
use crate::moving::from_engine;
use crate::peers::Peers;

/// How long the inventory may lag behind a domain that has just started, or whose move has just ended.
const INVENTORY_TIMEOUT: Duration = Duration::from_secs(5);

const RETRY_INTERVAL: Duration = Duration::from_millis(20);

/// How often a destination is asked about a move that has left a definition here.
const TIDY_INTERVAL: Duration = Duration::from_secs(1);

impl Agent {
    /// What became of a move on this host. Only its other host, or a controller, is told.
    pub fn arrival(&self, id: MigrationId, caller: &Caller) -> Arrival {
        let is_caller = |host: &str| caller.is_host(host) || caller.is_controller();
        if let Some(verdict) = self.verdict_for(id, is_caller) {
            return verdict;
        }
        let migration = self.find(id).map(|it| it.migration());
        let is_known = |it: &Migration| it.destination == self.config.name && is_caller(&it.source);
        let by_ledger = || self.arrival_by_ledger(id, is_caller);
        let Some(migration) = migration.filter(is_known) else { return by_ledger() };
        match migration.failure.as_ref().map(|failure| failure.vm_outcome) {
            None if migration.phase == Phase::Completed => Arrival::Completed,
            None => Arrival::Pending,
            Some(VmOutcome::Stayed) => Arrival::NeverRan,
            Some(VmOutcome::Lost) if migration.has_resumed() => Arrival::Lost,
            Some(_) => by_ledger(),
        }
    }

    /// The ledger outlasts a boot, which a move's record does not.
    fn arrival_by_ledger(&self, id: MigrationId, is_caller: impl Fn(&str) -> bool) -> Arrival {
        let run = outcomes::run_of(id).filter(|run| run.peer.as_deref().is_some_and(is_caller));
        let Some(vm) = run.and_then(|run| run.vm) else { return Arrival::Unknown };
        let host = self.fresh_host();
        match host.inventory.entries.get(&vm).filter(|entry| !entry.has_failed()) {
            // It has outlived its record, or someone has started it again.
            Some(entry) if entry.state == CopyState::Running => Arrival::Completed,
            None if host.knows_domains() => Arrival::Lost,
            _ => Arrival::Pending,
        }
    }

    /// Asks about unsettled moves as a controller would, for as long as the agent exists.
    pub fn keep_tidying(this: &Weak<Self>, peers: &Peers) {
        let mut unknown = BTreeSet::new();
        while let Some(agent) = this.upgrade().filter(|agent| agent.libvirt().is_ok()) {
            agent.ask_other_hosts(peers, &mut unknown);
            drop(agent);
            std::thread::sleep(TIDY_INTERVAL);
        }
    }

    /// How this host reaches the destinations of its proxy's callers.
    pub fn peers(&self, identity: Option<Identity>) -> Result<Peers, Problem> {
        let libvirt = self.proxied_libvirt()?;
        let virsh = Virsh::new(Duration::from_secs(libvirt.proxy_timeout_s.get().into()));
        let (port, runtime) = (self.config.listen.port(), tokio::runtime::Handle::current());
        Ok(Peers { identity, port, virsh, runtime })
    }

    fn proxied_libvirt(&self) -> Result<&Libvirt, Problem> {
        let why = "this host has no `proxy_socket`, so it obeys only a controller";
        let libvirt = Some(self.libvirt()?).filter(|it| it.proxy_socket.is_some());
        libvirt.ok_or_else(|| Problem::new(ProblemKind::Forbidden, why))
    }

    /// A migration's status, and whether libvirt has its domain back.
    pub fn proxied_status(&self, id: MigrationId) -> Option<(Migration, bool)> {
        let is_handed_back = self.fresh_host().vm_migrated_by(id).is_none();
        Some((self.find(id)?.migration(), is_handed_back))
    }

    /// See [`decant_engine::Move::disk_progress`].
    pub fn disk_progress(&self, id: MigrationId) -> DiskProgress {
        let moving = self.engine.moves().into_iter().find(|it| it.id() == id);
        moving.map(|it| it.disk_progress()).unwrap_or_default()
    }

    /// Cancels the engine's move of a domain, if it has one. That fails after the commit.
    pub fn abort_proxied(&self, uuid: &str) -> Result<(), Problem> {
        let leaving = self.await_entry(uuid, |_| true).filter(|it| it.state == CopyState::Leaving);
        let id = leaving.and_then(|it| it.attempt);
        let moving = self.engine.moves().into_iter().find(|it| Some(it.id()) == id);
        moving.map_or(Ok(()), |moving| moving.cancel().map_err(from_engine))
    }

    pub fn steer_proxied(&self, id: MigrationId, steer: Steer) -> Result<(), Problem> {
        let moving = self.engine.moves().into_iter().find(|it| it.id() == id);
        let moving = moving.ok_or_else(|| invalid("the agent has no such migration"))?;
        match steer {
            Steer::Cancel => moving.cancel().map_err(from_engine)?,
            Steer::StartPostcopy => moving.start_postcopy().map_err(from_engine)?,
            Steer::MaxDowntime(ms) => moving.set_max_downtime(ms),
            Steer::Bandwidth(bandwidth) => moving.set_bandwidth(bandwidth),
        }
        Ok(())
    }

    /// Resolves a held copy with no controller, unless its last destination says that this is wrong.
    pub fn resolve_proxied(&self, name: &str, resume: bool, peers: &Peers) -> Result<(), Problem> {
        let entry = self.fresh_host().inventory.entries.get(name).cloned();
        // On the move's destination, the operator says what was done with the source's copy.
        if entry.as_ref().is_none_or(Entry::has_failed)
            && self.settle_doubt(|doubt| doubt.domain.name == name, resume)?
        {
            return Ok(());
        }
        // The copy has ended by itself, and the call still waits.
        if !resume
            && entry.as_ref().is_none_or(Entry::has_failed)
            && let Some(id) = self.move_in_doubt(name)
        {
            self.keep_verdict(id, Kind::Discarded);
            return Ok(());
        }
        let entry = entry.ok_or_else(|| RequestError::Unknown(name.into()))?;
        if !matches!(entry.state, CopyState::Held(_) | CopyState::Resuming) {
            return Err(RequestError::NotHeld(name.into()).into());
        }
        let moving = self.engine.moves().into_iter().find(|it| Some(it.id()) == entry.attempt);
        let has_run = |moving: &Move| {
            let migration = moving.migration();
            let address = moving.address().map(|address| address.ip().to_string());
            let ask =
                |host: String| peers.arrival(&migration.destination, &host, migration.id).ok();
            migration.has_resumed()
                || matches!(
                    address.and_then(ask),
                    Some(Arrival::Completed | Arrival::Lost | Arrival::Pending)
                )
        };
        if let Some(moving) = moving
            && let Some(objection) = (self.engine.ask_destination(&moving))
                .and_then(|step| objection(step, resume))
                .or_else(|| (resume && has_run(&moving)).then_some(HAS_RUN))
        {
            let message = format!("`{}` {objection}", moving.migration().destination);
            return Err(Problem::new(ProblemKind::Conflict, message));
        }
        self.resolve(name, Resolve { epoch: entry.epoch, resume, is_elsewhere: false })
    }

    /// Whether this host keeps a copy that the migration `id` has left paused.
    pub fn holds_copy_of(&self, id: MigrationId) -> bool {
        let is_it = |it: &Entry| it.attempt == Some(id) && matches!(it.state, CopyState::Held(_));
        self.fresh_host().inventory.entries.values().any(is_it)
    }

    /// Gives a domain's entry once that `is_ready`, or after a while.
    fn await_entry(&self, uuid: &str, is_ready: impl Fn(Option<&Entry>) -> bool) -> Option<Entry> {
        let deadline = Instant::now() + INVENTORY_TIMEOUT;
        let is_it = |entry: &&Entry| entry.spec.domain().is_some_and(|it| it.uuid == uuid);
        loop {
            let entry = self.fresh_host().inventory.entries.values().find(is_it).cloned();
            if is_ready(entry.as_ref()) || Instant::now() > deadline {
                return entry;
            }
            std::thread::sleep(RETRY_INTERVAL);
        }
    }
}

const HAS_RUN: &str = "has run the guest, so this copy is stale; discard it";

/// What a destination at `step` has against resuming its source's held copy, or discarding it.
fn objection(step: DestinationStep, resume: bool) -> Option<&'static str> {
    use DestinationStep::*;
    match (step, resume) {
        (Receiving | Loaded | Running, _) => {
            Some("may still need this copy's pages; try again when its side of the move has ended")
        }
        (Completed, true) => Some("has taken the guest over, so this copy is stale; discard it"),
        (Lost, true) => Some("ran the guest before losing it, so this copy is stale; discard it"),
        (Renounced | Unknown, true) | (_, false) => None,
    }
}

fn invalid(cause: impl ToString) -> Problem {
    Problem::new(ProblemKind::Invalid, cause)
}
