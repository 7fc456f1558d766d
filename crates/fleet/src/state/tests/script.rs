//! For tests: a fleet whose agents say what they are told to.

use decant_api::agent::{Attempt, Watermark};
use decant_api::controller::{AddHost, Drain};
use decant_api::{Failure, FailureKind, Phase, VmSpec, VmState};
use rand::SeedableRng;

use crate::state::*;
use VmState::{Incoming, Leaving, Running};

/// One VM, `vm`, which runs on `a` at epoch 1; and an empty `b`.
pub struct Script {
    pub fleet: Fleet,
    /// Each host's last report.
    reports: BTreeMap<String, Report>,
    /// What earlier controllers saved.
    pub store: Intent,
    /// Seeds each controller, so that no two draw the same IDs.
    term: u64,
    pub now_ms: u64,
}

impl Script {
    pub fn new() -> Self {
        let fleet = Fleet::new(Intent::default(), StdRng::seed_from_u64(1));
        let (reports, store) = Default::default();
        let mut script = Self { fleet, reports, store, term: 1, now_ms: 0 };
        script.add("a");
        script.add("b");
        script.says("a", Some((Running, 1)), None);
        script
    }

    pub fn without_the_vm() -> Self {
        let mut script = Self::new();
        let target = script.fleet.destroy_vm("vm").unwrap();
        script.says("a", None, None);
        script.fleet.confirm_destroyed(&target).unwrap();
        script
    }

    /// With the VM's move under way.
    pub fn draining() -> (Self, Attempt) {
        let mut script = Self::new();
        script.drain("a");
        let attempt = script.expect_move();
        script.says("b", Some((Incoming, 2)), Some(going(&attempt, Phase::Active)));
        script.says("a", Some((Leaving, 2)), Some(going(&attempt, Phase::Active)));
        (script, attempt)
    }

    pub fn with_a_new_controller(mut self) -> Self {
        self.fleet.take_changes().0.into_iter().for_each(|change| self.store.apply(change));
        self.term += 1;
        self.fleet = Fleet::new(self.store.clone(), StdRng::seed_from_u64(self.term));
        self.fleet.note_time(self.now_ms);
        self
    }

    pub fn add(&mut self, host: &str) {
        let address = "127.0.0.1:1".parse().unwrap();
        self.fleet.add_host(host, AddHost::at(address)).unwrap();
        self.says(host, None, None);
    }

    pub fn drain(&mut self, host: &str) {
        self.fleet.drain(host).unwrap();
        self.fleet.handle_saved(self.fleet.changes_made());
    }

    pub fn report(
        &self,
        host: &str,
        copy: Option<(VmState, u64)>,
        view: Option<Migration>,
    ) -> Report {
        let vm =
            |(state, epoch)| Vm { spec: spec(), host: host.into(), epoch, state, reason: None };
        Report {
            version: None,
            kernel: None,
            soft_reboots: None,
            unlisted: None,
            can_fall_back: true,
            refuses_starts: None,
            was_drained: None,
            shut_down: None,
            is_shutdown_scheduled: false,
            steps: None,
            cloud: None,
            traits: None,
            needs: None,
            definitions: None,
            qemu_version: None,
            free_disk: Vec::new(),
            seeds: None,
            engine_refusals: Vec::new(),
            scanned_us: None,
            has_unscanned_domains: false,
            untidy: Vec::new(),
            never_ran: Vec::new(),
            doubts: Vec::new(),
            verdicts: Vec::new(),
            host: host.into(),
            boot_id: "first".into(),
            watermark: Watermark::default(),
            capacity_mib: 10,
            memory_pools: None,
            huge_pools: Vec::new(),
            stream_port: 1,
            highest_epoch: 0,
            features: vec![decant_api::stream::STREAM_FEATURE.into()],
            verifies_disks: true,
            parameters_version: decant_api::Parameters::VERSION,
            vmms: vec!["vmm".into()],
            vms: copy.map(vm).into_iter().collect(),
            migrations: view.into_iter().collect(),
            memory_stats: BTreeMap::new(),
        }
    }

    pub fn says(&mut self, host: &str, copy: Option<(VmState, u64)>, view: Option<Migration>) {
        let report = self.report(host, copy, view);
        match self.reports.insert(host.into(), report.clone()) {
            Some(last) if self.fleet.is_reachable(host) => {
                self.fleet.handle_delta(Delta::between(&last, &report))
            }
            _ => self.fleet.handle_report(report),
        }
    }

    pub fn reboots(&mut self, host: &str) {
        let report = Report { boot_id: "second".into(), ..self.report(host, None, None) };
        self.reports.remove(host);
        self.fleet.handle_report(report);
    }

    /// A host that is asked for a fresh report says what it last said, and passes its checks.
    pub fn step(&mut self) -> Vec<Order> {
        let mut orders = self.fleet.step(self.now_ms);
        let refreshes: Vec<_> = orders
            .extract_if(.., |it| matches!(it, Order::Refresh { .. } | Order::Check { .. }))
            .collect();
        refreshes.iter().for_each(|it| self.fleet.finished(it, None));
        if !refreshes.is_empty() {
            orders.extend(self.fleet.step(self.now_ms));
        }
        orders
    }

    pub fn expect_move(&mut self) -> Attempt {
        let orders = self.step();
        let [order @ Order::Move(outgoing)] = &orders[..] else { panic!("{orders:?}") };
        self.fleet.finished(order, None);
        outgoing.attempt.clone()
    }

    pub fn progress(&mut self, host: &str) -> Drain {
        self.step();
        self.fleet.host(host).unwrap().drain.unwrap()
    }

    pub fn blocker(&mut self) -> String {
        let Drain::Blocked { mut blockers } = self.progress("a") else { panic!("not blocked") };
        blockers.remove(0).reason
    }
}

impl Fleet {
    /// The states that the metrics count.
    pub fn vm_states(&self) -> Vec<VmState> {
        self.vm_snapshot().iter().map(|vm| vm.state).collect()
    }
}

pub fn spec() -> VmSpec {
    VmSpec::new("vm", 4, "vmm")
}

pub fn going(attempt: &Attempt, phase: Phase) -> Migration {
    Migration { phase, ..ordered(attempt) }
}

pub fn failed(attempt: &Attempt, vm_outcome: VmOutcome) -> Option<Migration> {
    let failure =
        Failure { kind: FailureKind::PeerLost, vm_outcome, message: "the line broke".into() };
    Some(Migration { failure: Some(failure), ..going(attempt, Phase::Failed) })
}
