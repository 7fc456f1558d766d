//! A stand-in for one host and its agent. It has the agent's records, and no guests.

use std::collections::VecDeque;
use std::mem::take;
use std::net::{Ipv4Addr, SocketAddr};

use decant_api::agent::{Attempt, Delta, MemoryStats, Report, Watermark};
use decant_api::{
    DomainSettings, Failure, LIBVIRT, Mark, Migration, MigrationEngine, MigrationId, Milestone,
    Parameters, Phase, Problem, ProblemKind, Stats, Vm, VmState,
};
use parking_lot::Mutex;
use rand::RngExt;
use rand::seq::IndexedRandom;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use crate::clock::{self, Seconds};
use crate::draw::Generator;

pub const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 1, 0, 0);
pub const PORT: u16 = 7400;
pub const HOSTS_A_RACK: usize = 40;

/// Sizes in GiB, with their weights. Forty such VMs fill about nine tenths of 1 TiB.
const SIZES: [(u64, u32); 7] =
    [(4, 200), (8, 250), (16, 270), (32, 180), (64, 70), (128, 25), (256, 5)];
const CAPACITY_GIB_A_VM: u64 = 25;
/// How many ended migrations an agent remembers.
const HISTORY: usize = 64;
/// How many moves the controller keeps leaving a draining host. Twice as many may reach a host.
const SLOTS: usize = 4;

pub struct StandIn {
    pub name: String,
    pub address: SocketAddr,
    pub changes: watch::Sender<()>,
    pub state: Mutex<State>,
}

#[derive(Default)]
pub struct State {
    pub report: Report,
    /// Cancelled while the host is switched off.
    pub power: CancellationToken,
    pub is_cut_off: bool,
    pub booted: Seconds,
    /// When the host last came back, from a reboot or a cut.
    pub returned: Seconds,
    /// Whether the rollout's status last called the host draining.
    pub is_draining: bool,
    /// When each of the slots was freed that the host's drain has yet to use again.
    pub free_slots: VecDeque<Seconds>,
    /// When the host last regained a slot for an arrival.
    arrival_slot_freed: Seconds,
    /// When VMs have left, and the MiB of each.
    departures: Vec<(Seconds, u64)>,
}

impl StandIn {
    /// A host with `vms` domains, which leave 5 to 15% of its memory spare.
    pub fn draw(index: u32, vms: usize, random: &mut Generator) -> Self {
        let (name, capacity_gib) = (format!("h{index:05}"), vms as u64 * CAPACITY_GIB_A_VM);
        let sizes = loop {
            let size = |_| SIZES.choose_weighted(random, |it| it.1).expect("there are sizes").0;
            let sizes = Vec::from_iter((0..vms).map(size));
            if (85..95).contains(&(100 * sizes.iter().sum::<u64>() / capacity_gib)) {
                break sizes;
            }
        };
        let domain = |gib: u64| {
            let uuid =
                format!("{:08x}-0000-4000-8000-{:012x}", index, random.random::<u64>() >> 16);
            let settings =
                DomainSettings { uuid, engine: Some(MigrationEngine::Decant), why: None };
            let spec =
                settings.into_spec(&format!("vm-{:016x}", random.random::<u64>()), gib << 10);
            Vm { spec, host: name.clone(), epoch: 1, state: VmState::Running, reason: None }
        };
        let report = Report {
            host: name.clone(),
            version: Some(env!("CARGO_PKG_VERSION").into()),
            boot_id: "0".into(),
            capacity_mib: capacity_gib << 10,
            features: vec![decant_api::stream::STREAM_FEATURE.into()],
            parameters_version: Parameters::VERSION,
            verifies_disks: true,
            can_fall_back: true,
            refuses_starts: Some(false),
            vmms: vec![LIBVIRT.into()],
            vms: sizes.into_iter().map(domain).collect(),
            ..Report::default()
        };
        Self {
            name,
            address: (Ipv4Addr::from_bits(FIRST_ADDRESS.to_bits() + index), PORT).into(),
            changes: watch::Sender::new(()),
            state: State { report, ..State::default() }.into(),
        }
    }

    /// Changes the host, and has it report at once.
    pub fn change<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let result = change(&mut self.state.lock());
        self.changes.send_replace(());
        result
    }

    /// A report without its VMs and migrations, since copying those for every host each second would
    /// take several cores. As in a real report, each guest's dirty rate differs a little from the last.
    pub fn bare_report(&self) -> Report {
        let mut state = self.state.lock();
        let watermark = state.watermark();
        let stats = |vm: &Vm| {
            let nonzero_bytes = vm.spec.memory_mib << 20;
            let dirty_rate = nonzero_bytes / 1000 + watermark.clock_us % 100_000;
            (vm.spec.name.clone(), MemoryStats { nonzero_bytes, dirty_rate })
        };
        let memory_stats = state.copies_in(VmState::Running).map(stats).collect();
        let scanned_us = Some(watermark.clock_us);
        let lists = (take(&mut state.report.vms), take(&mut state.report.migrations));
        let report = Report { watermark, memory_stats, scanned_us, ..state.report.clone() };
        (state.report.vms, state.report.migrations) = lists;
        report
    }

    /// Gives a bare report's delta the VMs and migrations that differ from those that were `sent`.
    pub fn add_lists(&self, bare: Delta, sent: &mut Report) -> Delta {
        let now = &self.state.lock().report;
        let Delta { report: Report { vms, migrations, .. }, vms_gone, migrations_gone, .. } =
            Delta::between(sent, now);
        if !(vms.is_empty() && vms_gone.is_empty()) {
            sent.vms.clone_from(&now.vms);
        }
        if !(migrations.is_empty() && migrations_gone.is_empty()) {
            sent.migrations.clone_from(&now.migrations);
        }
        Delta {
            report: Report { vms, migrations, ..bare.report },
            vms_gone,
            migrations_gone,
            ..bare
        }
    }
}

impl State {
    pub fn watermark(&self) -> Watermark {
        Watermark { clock_us: ((clock::now() - self.booted) * 1e6) as u64, ..self.report.watermark }
    }

    pub fn is_healthy(&self) -> bool {
        !(self.is_cut_off || self.power.is_cancelled())
    }

    pub fn migration(&mut self, id: MigrationId) -> Option<&mut Migration> {
        self.report.migrations.iter_mut().rfind(|it| it.id == id)
    }

    /// Admits a VM that is to come.
    pub fn expect(&mut self, attempt: &Attempt) -> Result<Migration, Problem> {
        let Attempt { vm: spec, epoch, destination: host, .. } = attempt.clone();
        if self.report.vms.iter().any(|it| it.spec.name == spec.name) {
            return Err(Problem::new(ProblemKind::Conflict, "this host has a copy already"));
        } else if self.free_mib() < spec.memory_mib {
            return Err(Problem::new(ProblemKind::NoRoom, "this host is full"));
        }
        self.report.vms.push(Vm { spec, host, epoch, state: VmState::Incoming, reason: None });
        Ok(self.record(attempt, Phase::Setup))
    }

    /// Begins to send a VM.
    pub fn send(&mut self, attempt: &Attempt) -> Result<Migration, Problem> {
        let is_meant = |it: &&mut Vm| {
            it.spec.name == attempt.vm.name
                && it.state == VmState::Running
                && it.epoch < attempt.epoch
        };
        let copy = self.report.vms.iter_mut().find(is_meant);
        let copy = copy.ok_or(Problem::new(ProblemKind::Conflict, "it is not at rest here"))?;
        (copy.state, copy.epoch) = (VmState::Leaving, attempt.epoch);
        Ok(self.record(attempt, Phase::Queued))
    }

    /// Since when the host has had a slot and the memory for the VMs that it expects.
    pub fn ready_since(&self) -> Seconds {
        let mut free_mib = self.free_mib();
        let needed = self
            .departures
            .iter()
            .rev()
            .find(|&&(_, mib)| free_mib.checked_sub(mib).map(|rest| free_mib = rest).is_none());
        needed.map_or(0.0, |&(at, _)| at).max(self.arrival_slot_freed).max(self.returned)
    }

    /// Takes a migration to a phase, and this host's copy to a state. With none, the copy goes.
    pub fn advance(
        &mut self,
        id: MigrationId,
        (phase, failure): (Phase, Option<Failure>),
        state: Option<VmState>,
    ) {
        let Some(view) = self.migration(id).filter(|it| !it.phase.is_over()) else { return };
        (view.phase, view.failure) = (phase, failure);
        view.timeline.push(mark(match phase {
            Phase::Active => Milestone::Copying,
            Phase::Handover => Milestone::Paused,
            Phase::PostcopyActive => Milestone::Committed,
            _ => Milestone::Ended,
        }));
        view.stats.downtime_us = (phase == Phase::Completed).then_some(5000);
        let vm = view.vm.clone();
        let index = self.report.vms.iter().position(|it| it.spec.name == vm);
        let index = index.expect("a migration under way has its copy");
        let was = self.report.vms[index].clone();
        match state {
            Some(state) => self.report.vms[index].state = state,
            None => drop(self.report.vms.remove(index)),
        }
        if phase.is_over() {
            self.note_freed(&was, phase);
        }
    }

    fn note_freed(&mut self, was: &Vm, phase: Phase) {
        let count = |state| self.copies_in(state).count();
        if was.state != VmState::Leaving {
            if count(VmState::Incoming) + count(VmState::Postcopy) == 2 * SLOTS - 1 {
                self.arrival_slot_freed = clock::now();
            }
        } else if phase == Phase::Completed {
            let has_work = count(VmState::Running) > self.free_slots.len();
            if self.is_draining && has_work && count(VmState::Leaving) < SLOTS {
                self.free_slots.push_back(clock::now());
            }
            self.departures.push((clock::now(), was.spec.memory_mib));
        }
    }

    /// Switches the host on, with no VM and no record of any migration.
    pub fn boot(&mut self) {
        let mut report = take(&mut self.report);
        report.boot_id.push('+');
        (report.vms, report.migrations, report.refuses_starts) = (vec![], vec![], Some(false));
        let (now, is_cut_off) = (clock::now(), self.is_cut_off);
        *self = Self { report, booted: now, returned: now, is_cut_off, ..Self::default() };
    }

    fn record(&mut self, attempt: &Attempt, phase: Phase) -> Migration {
        let stats = Stats { total_bytes: attempt.vm.memory_mib << 20, ..Stats::default() };
        let timeline = vec![mark(Milestone::Started)];
        let view = Migration { phase, timeline, ..attempt.unstarted(stats) };
        let all = &mut self.report.migrations;
        if let Some(oldest) = all.iter().position(|it| it.phase.is_over())
            && all.len() >= HISTORY
        {
            all.remove(oldest);
        }
        all.push(view.clone());
        self.report.highest_epoch = self.report.highest_epoch.max(attempt.epoch);
        view
    }

    fn copies_in(&self, state: VmState) -> impl Iterator<Item = &Vm> {
        self.report.vms.iter().filter(move |vm| vm.state == state)
    }

    fn free_mib(&self) -> u64 {
        self.report.capacity_mib - self.report.vms.iter().map(|vm| vm.spec.memory_mib).sum::<u64>()
    }
}

fn mark(milestone: Milestone) -> Mark {
    let since_1970 = std::time::UNIX_EPOCH.elapsed().unwrap_or_default();
    Mark { milestone, at_us: since_1970.as_micros() as u64 }
}
