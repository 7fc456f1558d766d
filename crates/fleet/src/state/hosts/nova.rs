//! Drains of OpenStack's hosts: what to ask of Nova, and what its answers mean.
//!
//! A compute service follows its host's cordon, and the planner's moves of Nova's servers become
//! requests to Nova. Nothing of this is stored: Nova's records tell a new leader all that it needs.
//!
//! The driver goes round in one task: it lists the services, makes the switches that
//! [`Fleet::handle_services`] gives, and lists the servers of [`Fleet::due_surveys`].

use std::collections::HashMap;

use decant_api::agent::{Attempt, RefuseStarts, Report};
use decant_api::controller::Blocker;
use decant_api::rules::POOL_LABEL;
use decant_api::{
    DomainSettings, Failure, FailureKind, Migration, MigrationEngine, MigrationId, Stats,
    VmOutcome, VmSpec,
};

use super::compute_host::{
    ComputeHost, Failures, NovaServer, NovaService, UNANSWERED, is_novas, left_among,
};
use crate::planner::{Patch, Service};
use crate::state::{Fleet, HostRecord, Intent};

/// How long Nova may have a task on a draining host, with no move and no other change, before the
/// drain is blocked for it.
const STUCK_TIMEOUT_MS: u64 = 10 * 60_000;

/// What a controller that has `[openstack]` keeps for the whole fleet.
#[derive(Debug, Default)]
pub(in crate::state) struct Nova {
    due: Vec<LiveMigration>,
    /// The VM, source and destination of each move from when it is due until its end. Agents report one
    /// only once Nova has got to it.
    asked: Vec<[String; 3]>,
    /// See [`Fleet::note_earlier_live_migrations`].
    has_earlier_moves: bool,
    /// When something last happened on each host that is surveyed.
    progress_ms: HashMap<String, u64>,
    /// Of the list of services.
    listing: Failures,
}

/// A compute service to disable or enable.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Switch {
    /// decant's name for the host.
    pub host: String,
    /// The service, as it was listed.
    pub service: NovaService,
    /// Whether to disable it.
    pub disables: bool,
}

/// A host whose servers are to be listed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Survey {
    host: String,
    /// Nova's name for the host.
    pub nova_host: String,
    /// The IDs of the servers that must not pass for gone, only because a list lacks them.
    pub expected: Vec<String>,
    /// The same goes for each server that is being placed, which may have been sent to the host just
    /// before its service was disabled. Later surveys do not ask, or a busy cloud would always have one.
    pub expects_latecomers: bool,
    /// See [`HostRecord::live_migrations_ended`].
    ended: u64,
    was_empty: bool,
    /// The host was closed in Nova, so no further server could be sent there.
    was_closed: bool,
}

/// A move to ask of Nova. Answer with [`Fleet::finish_live_migration`].
#[derive(Clone, Debug, PartialEq)]
pub struct LiveMigration {
    /// The server's domain.
    pub vm: VmSpec,
    /// The server's ID.
    pub server: String,
    /// The source and the destination.
    pub hosts: [String; 2],
    /// Nova's names for them.
    pub nova_hosts: [String; 2],
    /// The IDs of the other servers of its anti-affinity group, but for those that this leader is
    /// moving. Nova may have accepted a move of one, to a host that the plan does not know.
    pub peers: Vec<String>,
}

/// Why Nova has not moved a server.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NotMoved {
    /// Nova did not answer, or was busy with the server.
    #[error("{0}")]
    Transient(String),
    /// Another destination may do better.
    #[error("{0}")]
    Destination(String),
    /// No destination would.
    #[error("{0}")]
    Server(String),
    /// Nova is still at it. Surveys follow the move from here on.
    #[error("Nova has not ended the migration yet")]
    Unfinished,
    /// The server's tenant has deleted it meanwhile.
    #[error("the server has been deleted")]
    Deleted,
}

impl HostRecord {
    /// Whether the host may be called drained, or be locked, and Nova's view of it therefore counts.
    fn needs_survey(&self) -> bool {
        self.has_drain()
            || self.is_handover_untold()
            || self.may_reboot().is_some() && self.has_lock_part(false) && self.is_empty()
    }

    fn nova_service(&self) -> Option<&NovaService> {
        self.compute.as_ref()?.service.as_ref()
    }

    fn may_be_novas(&self) -> bool {
        self.intent.has_compute_service == Some(true)
            || self.report.as_ref().is_some_and(|it| it.cloud.is_some())
    }
}

impl Fleet {
    /// Has Nova move its servers. Call it before the first report.
    pub fn use_nova(&mut self) {
        self.nova = Some(Nova::default());
    }

    /// Takes in Nova's list of compute services, and says which to switch.
    pub fn handle_services(&mut self, listed: Result<Vec<NovaService>, String>) -> Vec<Switch> {
        let mut by_name: HashMap<String, Vec<&NovaService>> = HashMap::new();
        for service in listed.iter().flatten() {
            by_name.entry(short_name(&service.host)).or_default().push(service);
        }
        let services_of =
            |name: &str| by_name.get(&short_name(name)).map_or(&[][..], Vec::as_slice);
        self.nova.iter_mut().for_each(|it| it.listing.note(listed.as_ref().err()));
        for name in
            self.hosts_where(|it| listed.is_ok() && it.intent.has_compute_service != Some(true))
        {
            // Nothing need wait for this to be saved: a leader that lacks it asks Nova again.
            let last_change = self.hosts[&name].last_change;
            self.amend(&name, |it| it.has_compute_service = Some(!services_of(&name).is_empty()));
            self.host_mut(&name).last_change = last_change;
        }
        let mut switches = Vec::new();
        for name in self.hosts_where(|host| host.compute.is_some() || host.may_be_novas()) {
            let (host, mut alike) = (&self.hosts[&name], services_of(&name).to_vec());
            // A service with the very name of another host is that host's.
            alike.retain(|it| it.host == name || !self.hosts.contains_key(&it.host));
            if alike.is_empty() && !host.may_be_novas() {
                self.host_mut(&name).compute = None;
                continue;
            }
            let (needs_survey, awaits_turn) =
                (host.needs_survey(), self.patch_status(&name, host) == Patch::Due);
            let checked_boot = host.checked_boot().map(String::from);
            let minds_locks = (needs_survey || awaits_turn) && !host.suspended_servers().is_empty();
            self.amend_compute(&name, |it| {
                it.listing.note(listed.as_ref().err());
                if listed.is_ok() {
                    let service = identify(&name, &alike);
                    it.service = service.map_err(|why| it.listing = Failures::lasting(why)).ok();
                    it.note_heartbeat(checked_boot);
                }
                let is_disabled = it.service.as_ref().is_some_and(NovaService::stays_disabled);
                if !(listed.is_ok() && is_disabled && needs_survey) {
                    (it.servers, it.surveying, it.knows_latecomers) = Default::default();
                }
                if !(needs_survey || awaits_turn && it.parked.is_some()) {
                    (it.expected, it.parked) = Default::default();
                }
                it.left = minds_locks.then(|| it.left.take().unwrap_or_default());
            });
            match self.due_switch(&name, &self.hosts[&name]) {
                Some(switch) => switches.extend(listed.is_ok().then_some(switch)),
                None => self.amend_compute(&name, |it| it.switching.note(None)),
            }
        }
        switches
    }

    fn due_switch(&self, name: &str, host: &HostRecord) -> Option<Switch> {
        let (service, disables) = (host.nova_service()?, host.service() != Service::Open);
        // A store that is old may have lost the cordon of a host that is about to reboot. And a new
        // server would fail on a host whose libvirt still refuses starts.
        let may_enable =
            host.reachable && !host.intent.outdated && host.refuses_starts() != Some(true);
        let is_due = match disables {
            true => !service.stays_disabled(),
            false => service.is_disabled_by_decant() && may_enable,
        };
        // Were an uncordon lost in a crash, the next leader would find new servers on a drained host.
        (is_due && host.last_change <= self.changes.saved).then(|| Switch {
            host: name.into(),
            service: service.clone(),
            disables,
        })
    }

    /// Takes in Nova's answer to a switch. Only the next list of services shows that it has held.
    pub fn handle_switch(&mut self, switch: &Switch, error: Option<String>) {
        self.amend_compute(&switch.host, |it| it.switching.note(error.as_ref()));
    }

    /// The draining hosts whose services are disabled, and the hosts that a server keeps from their
    /// turn in a rollout.
    pub fn due_surveys(&self) -> Vec<Survey> {
        let survey = |(name, host): (&String, &HostRecord)| {
            let (compute, service) = (host.compute.as_ref()?, host.nova_service()?);
            let was_closed = host.needs_survey() && service.stays_disabled();
            (was_closed || compute.parked.is_some() || compute.left.is_some()).then(|| Survey {
                host: name.clone(),
                nova_host: service.host.clone(),
                expected: compute.expected.clone(),
                expects_latecomers: was_closed && !compute.knows_latecomers,
                ended: host.live_migrations_ended,
                was_empty: host.is_empty(),
                was_closed,
            })
        };
        self.hosts.iter().filter_map(survey).collect()
    }

    /// Takes in the servers that Nova has on a host, or is moving to or from it.
    pub fn handle_survey(&mut self, survey: &Survey, servers: Result<Vec<NovaServer>, String>) {
        if self.hosts.get(&survey.host).is_some_and(|it| it.live_migrations_ended == survey.ended) {
            self.amend_compute(&survey.host, |it| {
                if let Ok(servers) = &servers {
                    let active = servers.iter().filter(|it| !it.is_idle());
                    it.expected = active.map(|it| it.id.clone()).collect();
                    it.knows_latecomers |= survey.expects_latecomers;
                    it.parked = servers.iter().find_map(|it| it.why_parked(&survey.nova_host));
                    it.left.iter_mut().for_each(|left| *left = left_among(servers));
                }
                if survey.was_closed {
                    it.surveying.note(servers.as_ref().err());
                    (it.servers, it.was_empty) = (servers.ok(), survey.was_empty);
                }
            });
        }
    }

    /// What a host's agent must be told to refuse starts beside its suspended servers.
    pub fn refuse_starts_on(&self, name: &str) -> RefuseStarts {
        let left = self.hosts.get(name).map(HostRecord::left_servers);
        RefuseStarts { locked_servers: left.unwrap_or_default().into() }
    }

    /// For a dry run: puts what Nova's list of a host's `servers` shows in the place of its agent's word on them.
    pub fn add_parked(&self, name: &str, servers: &[NovaServer], blockers: &mut Vec<Blocker>) {
        let Some((host, nova_host)) = self.hosts.get(name).zip(self.nova_host(name)) else {
            return;
        };
        // The last survey may be older than this list.
        blockers.retain(|blocker| Some(&*blocker.reason) != host.why_no_start_lock());
        let is_explained =
            |server: &&NovaServer| server.is_left || server.why_parked(&nova_host).is_some();
        let explained =
            Vec::from_iter(servers.iter().filter(is_explained).map(|server| server.id.clone()));
        let of_agent = host.agents_blocker(&explained).map(String::from);
        let of_nova = servers.iter().filter_map(|server| server.why_parked(&nova_host));
        for reason in of_agent.into_iter().chain(of_nova) {
            let blocker = Some(Blocker { vm: None, reason });
            blockers.extend(blocker.filter(|blocker| !blockers.contains(blocker)));
        }
    }

    /// Nova's name for a host, if it has listed one.
    pub fn nova_host(&self, name: &str) -> Option<String> {
        Some(self.hosts.get(name)?.nova_service()?.host.clone())
    }

    /// Whether something waits for the driver's next round. What is blocked does not, or Nova would
    /// be polled at full pace all night.
    pub fn awaits_nova(&self) -> bool {
        let has_trouble =
            |it: &HostRecord| it.compute.as_ref().is_some_and(|it| it.trouble().is_some());
        self.hosts.iter().filter(|(_, host)| !has_trouble(host)).any(|(name, host)| {
            let is_blocked =
                || self.plan.blocked.contains_key(name) || !self.blockers_of_empty(host).is_empty();
            host.needs_survey() && !self.is_clear_in_nova(host) && !is_blocked()
                || host.compute.as_ref().is_some_and(|it| **it == ComputeHost::default())
                || self.due_switch(name, host).is_some()
                || host
                    .compute
                    .as_ref()
                    .zip(host.checked_boot())
                    .is_some_and(|(it, boot)| !it.beats_in(boot))
        })
    }

    /// Finds new compute hosts, and drains that Nova has long held up.
    pub(in crate::state) fn watch_nova(&mut self, now_ms: u64) {
        let Some(nova) = &mut self.nova else { return };
        let mut amendments = Vec::new();
        for (name, host) in &self.hosts {
            let Some(compute) = &host.compute else {
                amendments.extend(host.may_be_novas().then(|| (name.clone(), false)));
                continue;
            };
            let since_ms = compute.servers.as_ref().and_then(|_| nova.progress_ms.get_mut(name));
            let is_stuck = since_ms.is_some_and(|since_ms| {
                if self.moves.open_at(name).next().is_some() {
                    *since_ms = now_ms;
                }
                now_ms >= *since_ms + STUCK_TIMEOUT_MS
            });
            amendments.extend((is_stuck != compute.is_stuck).then(|| (name.clone(), is_stuck)));
        }
        for (name, is_stuck) in amendments {
            self.amend_compute(&name, |it| it.is_stuck = is_stuck);
        }
    }

    /// Whether a VM's move is for Nova to make.
    pub fn is_moved_by_nova(&self, vm: &str, source: &str) -> bool {
        self.hosts.get(source).and_then(|it| it.live_copy(vm)).is_some_and(|it| is_novas(&it.spec))
    }

    /// What Nova would be asked, to move one of its servers. `None` unless it has listed both hosts.
    pub fn live_migration(&self, vm: &str, hosts: [&str; 2]) -> Option<LiveMigration> {
        let [source, destination] = hosts.map(|it| Some(&self.hosts.get(it)?.nova_service()?.host));
        let vm = self.hosts.get(hosts[0])?.live_copy(vm)?.spec.clone();
        Some(LiveMigration {
            server: vm.domain()?.uuid,
            peers: self.peers_of(&vm),
            vm,
            hosts: hosts.map(String::from),
            nova_hosts: [source?.clone(), destination?.clone()],
        })
    }

    fn peers_of(&self, vm: &VmSpec) -> Vec<String> {
        let Some(group) = self.rules_of(vm).and_then(|it| it.anti_affinity_group.as_ref()) else {
            return Vec::new();
        };
        let is_followed =
            |name: &String| self.hosts_of(name).any(|(_, it)| it.departing.contains(name));
        let members =
            self.rules.values().filter(|it| it.anti_affinity_group.as_ref() == Some(group));
        let peers = members.filter(|it| it.uuid.as_deref() != vm.uuid() && !is_followed(&it.vm));
        peers.filter_map(|it| it.uuid.clone()).collect()
    }

    /// Makes a planned move due, or returns `false` if it must wait for one of the driver's rounds.
    pub(in crate::state) fn order_live_migration(&mut self, vm: &str, hosts: [&str; 2]) -> bool {
        let [source, destination] = hosts.map(|it| &self.hosts[it]);
        // A survey shows the moves that an earlier leader has asked for.
        let is_surveyed = source.compute.as_ref().is_some_and(|it| it.servers.is_some());
        let is_ready = (is_surveyed || !source.needs_survey())
            && destination.nova_service().is_some_and(|it| it.disabled.is_none());
        let Some(order) = self.live_migration(vm, hosts).filter(|_| is_ready) else { return false };
        self.host_mut(hosts[0]).departing.push(vm.into());
        self.host_mut(hosts[1]).expected.push(order.vm.clone());
        hosts.iter().for_each(|host| self.refresh_occupants(host, &[vm]));
        let nova = self.nova.as_mut().expect("Nova has listed the hosts");
        nova.due.push(order);
        nova.asked.push([vm, hosts[0], hosts[1]].map(String::from));
        true
    }

    pub(in crate::state) fn asked_of_nova(&self) -> impl Iterator<Item = &[String; 3]> {
        self.nova.iter().flat_map(|it| &it.asked)
    }

    /// Notes whether Nova may still be at a move that an earlier leader has asked for.
    pub fn note_earlier_live_migrations(&mut self, may_have_any: bool) {
        self.nova.iter_mut().for_each(|it| it.has_earlier_moves = may_have_any);
    }

    /// Whether Nova has yet to tell this leader which of its servers can move.
    pub fn is_new_to_nova(&self) -> bool {
        let mut hosts = self.hosts.values().filter_map(|it| it.compute.as_ref());
        self.nova.as_ref().is_some_and(|it| it.has_earlier_moves)
            || hosts.any(|it| it.service.is_none() && it.trouble().is_none())
    }

    /// Whether [`Self::take_live_migrations`] would give any.
    pub fn has_due_live_migrations(&self) -> bool {
        self.nova.as_ref().is_some_and(|it| !it.due.is_empty())
    }

    /// The moves to ask of Nova.
    pub fn take_live_migrations(&mut self) -> Vec<LiveMigration> {
        self.nova.as_mut().map(|it| std::mem::take(&mut it.due)).unwrap_or_default()
    }

    /// Ends a move that was asked of Nova. The rules for answering an [`Order`](crate::state::Order) apply.
    pub fn finish_live_migration(&mut self, order: &LiveMigration, outcome: Result<(), NotMoved>) {
        let LiveMigration { vm, hosts: [source, destination], .. } = order;
        let route = [&vm.name, source, destination];
        self.nova.iter_mut().for_each(|nova| nova.asked.retain(|it| it.each_ref() != route));
        for name in &order.hosts {
            let Some(host) = self.hosts.get_mut(name) else { continue };
            host.departing.retain(|it| *it != vm.name);
            host.expected.retain(|it| it.name != vm.name);
            host.live_migrations_ended += 1;
            self.amend_compute(name, |it| it.servers = None);
            self.refresh_occupants(name, &[&vm.name]);
        }
        self.needs_step = true;
        self.judge_ended_server(&vm.name, outcome == Err(NotMoved::Deleted));
        // The kind sets how long the backoff is, and whether it bars other destinations.
        let kind = match &outcome {
            Ok(()) | Err(NotMoved::Deleted) => None,
            Err(NotMoved::Unfinished) => return,
            Err(NotMoved::Transient(_)) => Some(FailureKind::PeerLost),
            Err(NotMoved::Destination(_)) => Some(FailureKind::Incompatible),
            Err(NotMoved::Server(_)) => Some(FailureKind::Cancelled),
        };
        let failure = kind.zip(outcome.err()).map(|(kind, why)| Failure {
            kind,
            vm_outcome: VmOutcome::Stayed,
            message: why.to_string(),
        });
        let attempt = Attempt {
            id: MigrationId(0),
            ticket: String::new(),
            vm: vm.clone(),
            epoch: 0,
            source: source.clone(),
            destination: destination.clone(),
            parameters: vm.parameters,
            timed_by_controller: false,
        };
        let ended = Migration { failure, ..attempt.unstarted(Stats::default()) };
        self.backoff.learn(&ended, &[], &[], self.now_ms);
        self.note_move_of_rollout(&ended, self.now_ms);
    }

    /// Whether Nova, if it has a say, would lose nothing by the host's reboot.
    pub(super) fn is_clear_in_nova(&self, host: &HostRecord) -> bool {
        match &host.compute {
            Some(compute) => compute.is_clear(),
            None if self.nova.is_none() => true,
            None => host.intent.has_compute_service.is_some() && !host.may_be_novas(),
        }
    }

    /// What Nova has against the drain of a host that has no domain.
    pub(in crate::state) fn blockers_of_empty(&self, host: &HostRecord) -> Vec<Blocker> {
        match (&host.compute, &self.nova) {
            (Some(compute), _) if host.is_empty() => compute.blockers(),
            (None, Some(nova)) if host.is_empty() && !self.is_clear_in_nova(host) => {
                Vec::from_iter(
                    nova.listing.cause().map(|it| Blocker { vm: None, reason: it.into() }),
                )
            }
            _ => Vec::new(),
        }
    }

    /// The same for a dry run, which cannot wait for Nova's first answer.
    pub(in crate::state) fn blockers_of_dry_run(&self, host: &HostRecord) -> Vec<Blocker> {
        match &host.compute {
            Some(it) if it.service.is_none() && it.trouble().is_none() => {
                vec![Blocker { vm: None, reason: UNANSWERED.into() }]
            }
            _ => self.blockers_of_empty(host),
        }
    }

    /// Changes what is known of a compute host, and the planner's view of its VMs with it.
    fn amend_compute(&mut self, name: &str, change: impl FnOnce(&mut ComputeHost)) {
        let (Some(host), Some(nova)) = (self.hosts.get_mut(name), &mut self.nova) else { return };
        let before = host.compute.clone();
        let compute = host.compute.get_or_insert_default();
        change(compute);
        if compute.servers.is_none() {
            nova.progress_ms.remove(name);
        } else if before.as_ref().is_none_or(|it| it.servers != compute.servers) {
            nova.progress_ms.insert(name.into(), self.now_ms);
        }
        if host.compute != before {
            let vms = host.shared_copies();
            self.refresh_occupants(name, &Vec::from_iter(vms.iter().map(|it| &*it.spec.name)));
            self.needs_step = true;
        }
    }

    /// Has a rollout's dry run, which knows no Nova, move Nova's servers as it does other domains.
    pub(in crate::state) fn model_nova(&self, intent: &mut Intent, reports: &mut [Report]) {
        for report in reports {
            let Some(compute) = &self.hosts[&report.host].compute else { continue };
            let (view, host) = (compute.for_planner(), intent.hosts.get_mut(&report.host));
            let pool = host.expect("it has reported").labels.entry(POOL_LABEL.into()).or_default();
            *pool = format!("{pool}/Nova's zone {}", view.zone);
            // The proxy finds another carrier for what the engine refuses.
            report.engine_refusals.clear();
            report.cloud = view.refusal.map(String::from);
            for spec in report.vms.iter_mut().map(|it| &mut it.spec).filter(|it| is_novas(it)) {
                let unanswered = || compute.service.is_none().then(|| UNANSWERED.into());
                let why = compute.refusal(spec, self.rules_of(spec)).or_else(unanswered);
                let engine = why.is_none().then_some(MigrationEngine::Decant);
                let uuid = spec.domain().expect("it is Nova's").uuid;
                let domain = DomainSettings { uuid, engine, why };
                *spec = domain
                    .into_spec(&spec.name, spec.memory_mib)
                    .with_pause(spec.is_paused())
                    .with_memory_layout(&spec.memory_layout());
            }
        }
    }
}

fn short_name(host: &str) -> String {
    host.split('.').next().unwrap_or(host).to_lowercase()
}

/// Picks a host's service among those of its short name.
fn identify(name: &str, alike: &[&NovaService]) -> Result<NovaService, String> {
    // A host that was renamed leaves a service behind, which is down.
    let up = Vec::from_iter(alike.iter().copied().filter(|it| it.is_up));
    // A host is down while it reboots too, so a full name never means another's service.
    if let Some(own) =
        alike.iter().find(|it| name.contains('.') && it.host.eq_ignore_ascii_case(name))
    {
        return Ok((*own).clone());
    }
    match (alike, &up[..]) {
        ([service], _) | (_, [service]) => Ok((*service).clone()),
        ([], _) => Err(format!(
            "Nova has no compute service on a host called `{name}`; the agent's `name` must be that \
             in `openstack compute service list`, up to its first dot, and its cell must be up. If it has \
             left the cloud, `decant host add` it again"
        )),
        ([first, second, ..], _) => Err(format!(
            "`{name}` may be Nova's `{}` or `{}`, so neither is touched",
            first.host, second.host
        )),
    }
}
