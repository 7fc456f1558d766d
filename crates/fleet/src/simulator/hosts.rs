//! Modelled hosts, and the migrations between them.

use std::collections::HashMap;

use decant_api::agent::{Attempt, Report};
use decant_api::{
    Failure, FailureKind, Migration, MigrationId, Phase, Vm, VmOutcome, VmSpec, VmState,
};

use super::agent::Agent;
use super::links::{DiskCosts, Flow, Links, Seeding, Work};
use crate::state::{Intent, ordered};

/// A source reports its moves' progress this often.
const REPORT_INTERVAL_MS: u64 = 100;

/// What a VM's move takes, on a path of so many bytes a second.
pub(super) type Model<'a> = dyn Fn(&VmSpec, u64) -> Work + 'a;

struct Transfer {
    migration: Migration,
    vm: VmSpec,
    flow: Flow,
    precopy_bytes: u64,
    /// The part of that which is of its local disks.
    disk_bytes: u64,
}

pub(super) struct Hosts<'a> {
    pub agents: Vec<Agent>,
    pub links: Links,
    by_name: HashMap<String, usize>,
    /// The moves under way, oldest first.
    transfers: Vec<Transfer>,
    pub seedings: Vec<Seeding>,
    pub disk_costs: DiskCosts,
    /// The data of local disks that moves have had to send.
    pub moved_disk_bytes: u64,
    model: Box<Model<'a>>,
    unreported_ms: u64,
}

impl<'a> Hosts<'a> {
    pub fn new(
        intent: &Intent,
        reports: Vec<Report>,
        link_rate: u64,
        model: Box<Model<'a>>,
    ) -> Self {
        let mut numbers = HashMap::new();
        let rack = |report: &Report| {
            let (rack, next) = (intent.hosts.get(&report.host)?.rack.as_ref()?, numbers.len());
            Some(*numbers.entry(rack).or_insert(next))
        };
        let links = Links {
            rates: vec![link_rate; reports.len()],
            racks: reports.iter().map(rack).collect(),
            uplink_rate: None,
            judged: Default::default(),
        };
        let by_name = reports.iter().map(|it| it.host.clone()).zip(0..).collect();
        let agents = reports.into_iter().map(Agent::new).collect();
        let (transfers, seedings, disk_costs, moved_disk_bytes, unreported_ms) = Default::default();
        Self {
            agents,
            links,
            by_name,
            transfers,
            seedings,
            disk_costs,
            moved_disk_bytes,
            model,
            unreported_ms,
        }
    }

    pub fn index(&self, host: &str) -> usize {
        *self.by_name.get(host).expect("the host is modelled")
    }

    pub fn agent(&mut self, host: &str) -> &mut Agent {
        let index = self.index(host);
        &mut self.agents[index]
    }

    pub fn moves(&self) -> impl ExactSizeIterator<Item = &Migration> {
        self.transfers.iter().map(|transfer| &transfer.migration)
    }

    /// Starts a move, unless its destination refuses it.
    pub fn start(&mut self, attempt: &Attempt) -> Result<(), Failure> {
        let Attempt { vm, epoch, destination: host, .. } = attempt.clone();
        let (source, destination) = (self.index(&attempt.source), self.index(&host));
        let needs = self.agents[source].needs_of(&vm.name);
        let stale_bytes = self.stale_bytes(&vm.name, source, destination);
        let receiver = &mut self.agents[destination];
        let refusal =
            receiver.refusal(&needs).or_else(|| receiver.book_space(&vm.name, &needs).err());
        if let Some(message) = refusal {
            return Err(Failure {
                kind: FailureKind::Host,
                vm_outcome: VmOutcome::Stayed,
                message,
            });
        }
        let stats = self.agents[source].report.memory_stats.get(&vm.name).copied();
        let copy = Vm { spec: vm.clone(), host, epoch, state: VmState::Incoming, reason: None };
        self.agents[destination].add(copy, stats, &needs);

        let migration = Migration { phase: Phase::Active, ..ordered(attempt) };
        self.publish(&migration, Some(VmState::Leaving), Some(VmState::Incoming));
        let Work { setup_ms, precopy_bytes, postcopy_bytes } =
            (self.model)(&vm, self.links.path_rate(source, destination));
        self.end_seeding(&vm.name, source);
        self.moved_disk_bytes += stale_bytes;
        let disk_bytes = (stale_bytes as f64 * self.disk_costs.ratio) as u64;
        let precopy_bytes = precopy_bytes + disk_bytes;
        let total_bytes = precopy_bytes + postcopy_bytes;
        let flow = Flow { source, destination, setup_ms, total_bytes, ..Flow::default() };
        self.transfers.push(Transfer { migration, vm, flow, precopy_bytes, disk_bytes });
        Ok(())
    }

    pub fn pass(&mut self, ms: u64) {
        self.unreported_ms += ms;
        let is_report_due = self.unreported_ms >= REPORT_INTERVAL_MS;
        self.unreported_ms %= REPORT_INTERVAL_MS;

        let mut transfers = std::mem::take(&mut self.transfers);
        let mut seedings = std::mem::take(&mut self.seedings);
        let is_connected = |flow: &Flow| {
            self.agents[flow.source].is_reachable && self.agents[flow.destination].is_reachable
        };
        let mut connected =
            Vec::from_iter(transfers.iter_mut().filter(|it| is_connected(&it.flow)));
        let seeds = seedings.iter_mut().map(|it| &mut it.flow).filter(|flow| is_connected(flow));
        let flows = connected.iter_mut().map(|it| &mut it.flow).chain(seeds).collect();
        self.links.carry(flows, ms);
        seedings.retain(|seeding| self.advance_seeding(seeding, is_report_due));
        self.seedings = seedings;
        connected.into_iter().for_each(|transfer| self.advance(transfer, is_report_due));
        transfers.retain(|transfer| !transfer.migration.phase.is_over());
        self.transfers = transfers;
    }

    fn advance(&mut self, transfer: &mut Transfer, is_report_due: bool) {
        let Transfer { migration, vm, flow, precopy_bytes, disk_bytes } = transfer;
        // A guest dirties more behind a full uplink, and may cease to converge.
        if flow.sent_bytes < flow.unhindered_bytes && migration.phase == Phase::Active {
            let share = flow.sent_bytes as f64 / flow.unhindered_bytes as f64;
            let rate = self.links.path_rate(flow.source, flow.destination) as f64 * share;
            let work = (self.model)(vm, rate as u64);
            *precopy_bytes = work.precopy_bytes + *disk_bytes;
            flow.total_bytes = *precopy_bytes + work.postcopy_bytes;
        }
        let stats = &mut migration.stats;
        let has_sent = stats.sent_bytes != flow.sent_bytes;
        (stats.sent_bytes, stats.remaining_bytes) = (flow.sent_bytes, flow.remaining_bytes());
        stats.transfer_rate = flow.sent_bytes / flow.sending_ms.max(1) * 1000;
        stats.path_rate = flow.path_rate;

        if flow.setup_ms == 0 && flow.remaining_bytes() == 0 {
            migration.phase = Phase::Completed;
            self.agents[flow.destination].take_up_seed(&vm.name);
            self.publish(migration, None, Some(VmState::Running));
        } else if flow.sent_bytes >= *precopy_bytes && migration.phase == Phase::Active {
            migration.phase = Phase::PostcopyActive;
            self.publish(migration, Some(VmState::Leaving), Some(VmState::Postcopy));
        } else if is_report_due && has_sent {
            self.agents[flow.source].list(migration);
        }
    }

    /// Fails a host's moves that are in this phase.
    pub fn break_moves(&mut self, host: &str, phase: Phase) {
        let cause = (Phase::Failed, FailureKind::PeerLost, format!("host `{host}` fell silent"));
        self.end(|it| it.phase == phase && (it.source == host || it.destination == host), cause);
    }

    pub fn cancel(&mut self, id: MigrationId) {
        let cause = (Phase::Cancelled, FailureKind::Cancelled, "it was cancelled".into());
        self.end(|it| it.phase == Phase::Active && it.id == id, cause);
    }

    /// A VM in precopy stays on its source, and one in postcopy dies.
    fn end(
        &mut self,
        is_meant: impl Fn(&Migration) -> bool,
        (phase, kind, message): (Phase, FailureKind, String),
    ) {
        let ended = Vec::from_iter(self.transfers.extract_if(.., |it| is_meant(&it.migration)));
        for Transfer { migration, .. } in ended {
            let (vm_outcome, source) = match migration.phase {
                Phase::Active => (VmOutcome::Stayed, Some(VmState::Running)),
                _ => (VmOutcome::Lost, None),
            };
            let failure = Some(Failure { kind, vm_outcome, message: message.clone() });
            self.publish(&Migration { phase, failure, ..migration }, source, None);
        }
    }

    /// Shows a migration's phase on both hosts, with what becomes of each one's copy.
    fn publish(
        &mut self,
        migration: &Migration,
        source: Option<VmState>,
        destination: Option<VmState>,
    ) {
        for (host, state) in [(&migration.source, source), (&migration.destination, destination)] {
            let agent = self.agent(host);
            agent.list(migration);
            match state {
                Some(state) => agent.set_state(&migration.vm, state, migration.epoch),
                None => agent.remove(&migration.vm),
            }
        }
    }
}
