//! The orders that the fleet's state machine gives the controller's I/O, and their answers.

use std::net::SocketAddr;

use decant_api::agent::{Attempt, Outgoing, StreamPort, counter_limit};
use decant_api::seeds::OutgoingSeed;
use decant_api::steps::StepOrder;
use decant_api::{Failure, Migration, MigrationId, Parameters, Stats, VmOutcome, VmSpec};
use rand::RngExt;

use super::{Fleet, HostRecord, MoveOrder, Repair, Summary};

/// Work for the driver.
///
/// The driver must answer each order with [`Fleet::finished`], and only after feeding in a report that is later
/// than the order's effects from each host involved, or saying that the host is unreachable. Until
/// then the fleet assumes that the order may take effect at any moment.
#[derive(Clone, Debug, PartialEq)]
pub enum Order {
    /// Tell the destination, then the source. If the source does not accept, cancel at the
    /// destination.
    Move(Box<Outgoing>),
    /// Tell the destination of a seed, then its source. A refusal of the kind `Host` is a host's own.
    Seed(Box<OutgoingSeed>),
    /// Have a host end its order for a VM's seed, and remove the seed.
    DropSeed {
        /// The host.
        host: String,
        /// The VM.
        vm: String,
    },
    /// Clear up after a move that went wrong.
    Repair {
        /// The host to command.
        host: String,
        /// The command.
        repair: Repair,
    },
    /// Get a report that is later than this order, and do nothing else.
    Refresh {
        /// The host to ask.
        host: String,
        /// The number of the last change to that host's record.
        change: u64,
    },
    /// Run the operator's hook, if there is one, and tell [`Fleet::handle_hook_end`].
    Patch {
        /// The host to patch.
        host: String,
    },
    /// Run the operator's install hook, and tell [`Fleet::handle_hook_end`].
    Install {
        /// The host to install the patch on.
        host: String,
        /// The [`HookRun::id`](super::HookRun::id).
        run: u64,
    },
    /// Have a host begin one of its own steps. A refusal of the kind `Host` says that it never will.
    Step {
        /// The host.
        host: String,
        /// What it is told.
        order: Box<StepOrder>,
    },
    /// Run the operator's gate hook.
    Gate,
    /// Check a host that is back from its patch.
    Check {
        /// The host.
        host: String,
        /// The boot that it is in.
        boot: String,
        /// Whether to ask its agent's doctor.
        doctor: bool,
        /// Whether the operator's check hook must pass.
        hook: bool,
    },
}

impl Fleet {
    /// Marks an order as done. `refusal` says why a move did not start, why a repair must be
    /// repeated, or why a check failed.
    pub fn finished(&mut self, order: &Order, refusal: Option<Failure>) {
        self.needs_step = true;
        match order {
            Order::Move(outgoing) => {
                let Attempt { id, vm, source, destination, .. } = &outgoing.attempt;
                let may_move = refusal.as_ref().is_none_or(|it| it.vm_outcome != VmOutcome::Stayed);
                self.unexpect(destination, vm, may_move);
                if let Some(host) = self.hosts.get_mut(source) {
                    host.departing.retain(|name| *name != vm.name);
                    // The store will keep the refusal. Either host may be to blame, so neither's
                    // reports are rejected for it: the source's moves are only slowed.
                    if let Some(refusal) = &refusal {
                        let texts = [&vm.name, source, destination, &refusal.message];
                        host.refusal_quota.charge(self.now_ms, 3, &texts.map(String::as_str));
                    }
                }
                self.refresh_occupants(source, &[&vm.name]);
                if let Some(record) = self.moves.get_mut(*id) {
                    (record.ordering, record.refusal) = (false, refusal);
                }
                self.settle_outcomes(source);
                self.retire_if_unlisted(*id, true);
            }
            Order::Seed(_) | Order::DropSeed { .. } => self.note_seed_answer(order, refusal),
            Order::Repair { host, repair } => {
                self.repairing.retain(|other| other != order);
                self.note_power_answer(host, repair, refusal.map(|it| it.message));
            }
            Order::Refresh { host, change } => {
                if let Some(host) = self.hosts.get_mut(host) {
                    (host.is_refreshing, host.refreshed) = (false, Some(*change));
                }
            }
            Order::Check { host, boot, .. } => self.note_check(host, boot, refusal),
            Order::Step { host, order } => self.note_step_sent(host, order, refusal),
            Order::Gate => self.note_gate(refusal.map(|failure| failure.message)),
            Order::Patch { .. } | Order::Install { .. } => {}
        }
    }

    /// Ends an order's hold on a host. If the VM `may_run` there, a silent host has yet to tell.
    pub(super) fn unexpect(&mut self, name: &str, vm: &VmSpec, may_run: bool) {
        let Some(host) = self.hosts.get_mut(name) else { return };
        host.expected.retain(|spec| spec.name != vm.name);
        if !may_run && host.unconfirmed.contains(&vm.name) {
            host.unconfirmed.retain(|it| *it != vm.name);
            self.store_silence(name);
        }
        self.refresh_occupants(name, &[&vm.name]);
    }

    /// The brownout goal of the drain of `source`, or of a running rollout.
    pub(super) fn brownout_goal(&self, source: &HostRecord) -> Option<u64> {
        let rollout = self.rollout.as_ref().filter(|rollout| rollout.ended_ms.is_none());
        source.intent.max_brownout_ms.or(rollout.and_then(|it| it.policy.max_brownout_ms))
    }

    /// The parameters that an operator has set for a VM, or else its own, with that goal in place of
    /// theirs.
    fn parameters_for(&self, vm: &VmSpec, source: &HostRecord) -> Parameters {
        let own = self.rules_of(vm).and_then(|it| it.parameters).unwrap_or(vm.parameters);
        let max_brownout_ms = self.brownout_goal(source).unwrap_or(own.max_brownout_ms);
        Parameters { max_brownout_ms, ..own }
    }

    /// A VM as it would go to a host: a domain goes by libvirt if the engine is refused.
    pub(super) fn as_sent(&self, vm: &VmSpec, destination: &str) -> VmSpec {
        self.hosts[destination].engines().as_sent(vm, destination)
    }

    /// A VM as it would be sent now. `None` unless it runs there.
    pub fn for_rehearsal(&self, vm: &str, source: &str, destination: &str) -> Option<VmSpec> {
        let host = self.hosts.get(source).filter(|_| self.hosts.contains_key(destination))?;
        let copy = host.live_copy(vm).filter(|copy| copy.can_leave())?;
        Some(self.as_sent(&copy.spec, destination))
    }

    /// Whether an attempt that did not start would now be made by libvirt's own migration instead.
    pub fn would_fall_back(&self, Attempt { vm, source, destination, .. }: &Attempt) -> bool {
        [source, destination].iter().all(|host| self.hosts.contains_key(*host))
            && self.as_sent(vm, destination) != *vm
    }

    /// Builds the order for a move. The planner must have found that the VM runs on `source` and
    /// suits `destination`.
    pub(super) fn order_move(
        &mut self,
        vm: &str,
        source: &str,
        destination: &str,
        parameters: Option<Parameters>,
    ) -> Outgoing {
        let copy = self.hosts[source].live_copy(vm).expect("the planner saw this copy");
        let report = self.hosts[destination].report.as_ref().expect("a destination has reported");
        // The destination may remember an earlier VM of this name, whose first epoch came from a
        // faster clock.
        let remembered = [self.moves.last_epoch(vm), report.highest_epoch].into_iter();
        let plausible = remembered.filter(|&epoch| epoch <= counter_limit(self.now_ms));
        let parameters =
            parameters.unwrap_or_else(|| self.parameters_for(&copy.spec, &self.hosts[source]));
        let attempt = Attempt {
            id: MigrationId(self.random.random()),
            ticket: format!("{:032x}", self.random.random::<u128>()),
            vm: self.as_sent(&copy.spec, destination),
            epoch: plausible.fold(copy.epoch, u64::max).saturating_add(1),
            source: source.into(),
            destination: destination.into(),
            parameters,
            timed_by_controller: true,
        };
        let (view, hosts) = (ordered(&attempt), [source, destination]);
        let mut summary = Summary::of(&view);
        summary.started_us = Some(self.now_ms.saturating_mul(1000));
        let boots = hosts.map(|it| self.hosts[it].boot_id().unwrap_or_default().into());
        let order = MoveOrder::new(hosts.map(String::from), boots, copy.epoch, summary);
        self.moves.order(&view, order, self.steady_ms(), &mut self.changes);
        // The order may have overtaken an earlier controller's.
        self.settle_outcomes(source);
        self.host_mut(source).departing.push(vm.into());
        self.host_mut(destination).expected.push(attempt.vm.clone());
        hosts.iter().for_each(|host| self.refresh_occupants(host, &[vm]));
        Outgoing { attempt, address: self.stream_address(destination) }
    }

    /// Where a host that has reported takes migration connections.
    pub(super) fn stream_address(&self, name: &str) -> SocketAddr {
        let HostRecord { intent, report, .. } = &self.hosts[name];
        let port = report.as_ref().expect("a destination has reported").stream_port;
        SocketAddr::new(intent.migration_address.unwrap_or(intent.address.ip()), port)
    }

    /// A host's stream port, if that is on a migration network.
    pub fn migration_port(&self, name: &str) -> Option<StreamPort> {
        let host = self.hosts.get(name)?;
        let address = (host.intent.migration_address?, host.report.as_ref()?.stream_port).into();
        Some(StreamPort { host: name.into(), address })
    }
}

/// An attempt that no host has heard of yet.
pub(crate) fn ordered(attempt: &Attempt) -> Migration {
    attempt.unstarted(Stats { total_bytes: attempt.vm.memory_mib << 20, ..Stats::default() })
}
