//! What Nova has said of one compute host.

use decant_api::agent::why_suspended;
use decant_api::controller::{Blocker, ComputeService, ComputeStatus};
use decant_api::rules::VmRules;
use decant_api::{Veto, VmSpec};

use crate::planner::{Mobility, NovaHost};

/// The `disabled_reason` by which any leader knows a service that decant has disabled.
pub const DISABLED_REASON: &str = "decant: the host is cordoned";
/// How the reason begins when Nova disables a service whose libvirt is away. It enables that by itself.
const AUTOMATIC: &str = "AUTO: ";
/// So many calls in a row must fail before a drain is blocked for it.
const FAILURES_TO_BLOCK: u32 = 3;
const DOWN: &str = "its compute service is down";
const SILENT: &str = "its compute service has not reported to Nova since its patch";
pub(super) const UNANSWERED: &str = "Nova has not answered yet";
/// Nova's request has no place for them, and its own settings rule the move.
pub(in crate::state) const KEEPS_NO_PARAMETERS: &str = "Nova makes its moves, and would not keep to lasting \
    parameters; set Nova's own, and remove any that it has with `decant vm unset --parameters`";

/// A `nova-compute` service.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NovaService {
    /// Nova's ID for it.
    pub id: String,
    /// Nova's name for its host.
    pub host: String,
    /// Its availability zone.
    pub zone: String,
    /// Whether Nova hears from it.
    pub is_up: bool,
    /// The reason, which may be empty, if it is disabled.
    pub disabled: Option<String>,
    /// When Nova last heard from it, by Nova's clock. It is only compared with itself.
    pub heartbeat: Option<String>,
}

impl NovaService {
    pub(super) fn is_disabled_by_decant(&self) -> bool {
        self.disabled.as_deref() == Some(DISABLED_REASON)
    }

    /// Whether it stays disabled until someone enables it.
    pub(super) fn stays_disabled(&self) -> bool {
        self.disabled.as_ref().is_some_and(|reason| !reason.starts_with(AUTOMATIC))
    }
}

/// One of Nova's servers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NovaServer {
    /// Its ID, which is its domain's UUID.
    pub id: String,
    /// Nova's name for its host.
    pub host: String,
    /// Such as `ACTIVE`.
    pub status: String,
    /// What Nova is doing to it.
    pub task: Option<String>,
    /// Whether it is suspended, and locked with the reason by which an operator leaves it on a drained host.
    pub is_left: bool,
}

impl NovaServer {
    /// Why Nova would not live-migrate it, even once it has no task.
    pub fn refusal(&self) -> Option<String> {
        let Self { id, status, .. } = self;
        (self.task.is_none() && !matches!(&**status, "ACTIVE" | "PAUSED")).then(|| {
            format!(
                "Nova live-migrates no server that is {status}; see `openstack server show {id}`"
            )
        })
    }

    /// Whether a host's reboot, and its refusal to start the server, would cost the server nothing.
    pub fn is_idle(&self) -> bool {
        !(self.should_run() || self.is_busy() || self.may_be_resumed())
    }

    fn may_be_resumed(&self) -> bool {
        self.status == "SUSPENDED" && !self.is_left
    }

    /// Whether its tenant may yet revert its resize or cold migration, which starts it on its old host.
    pub fn is_unconfirmed(&self) -> bool {
        self.status == "VERIFY_RESIZE"
    }

    /// Whether it may be on its way to a host that no record names yet, since that has not claimed it.
    pub fn is_being_placed(&self) -> bool {
        self.is_busy() && self.host.is_empty() || self.task.as_deref() == Some("resize_prep")
    }

    /// Why it keeps Nova's `host` from being drained, though it does not run there: its tenant may have
    /// it started there at any time, and it would not outlive a refusal.
    pub fn why_parked(&self, host: &str) -> Option<String> {
        let id = &self.id;
        match self.host == host {
            _ if self.is_busy() => None,
            true => self.may_be_resumed().then(|| why_suspended(id)),
            false => self.is_unconfirmed().then(|| {
                format!(
                    "server {id} has left in a resize that is not confirmed, and a revert would \
                     start it here again; say `openstack server resize confirm {id}`"
                )
            }),
        }
    }

    fn should_run(&self) -> bool {
        matches!(&*self.status, "ACTIVE" | "PAUSED" | "RESCUE" | "VERIFY_RESIZE")
    }

    fn is_busy(&self) -> bool {
        self.task.is_some() || self.status == "BUILD"
    }
}

/// The IDs of the `servers` that an operator [has left](NovaServer::is_left) on their host.
pub(in crate::state) fn left_among(servers: &[NovaServer]) -> Vec<String> {
    let left = servers.iter().filter(|server| server.is_left && !server.is_busy());
    left.map(|server| server.id.clone()).collect()
}

/// Whether only Nova may order a VM's moves.
pub fn is_novas(spec: &VmSpec) -> bool {
    matches!(spec.veto(), Some(Veto::Cloud(cloud)) if cloud == "OpenStack")
}

/// The failures of one kind of call, since the last that worked.
#[derive(Clone, Debug, Default, PartialEq)]
pub(in crate::state) struct Failures {
    count: u32,
    last: String,
}

impl Failures {
    /// For a cause that no retry removes.
    pub fn lasting(last: String) -> Self {
        Self { count: FAILURES_TO_BLOCK, last }
    }

    pub fn note(&mut self, error: Option<&String>) {
        *self = error.map_or_else(Self::default, |last| Self {
            count: FAILURES_TO_BLOCK.min(self.count + 1),
            last: last.clone(),
        });
    }

    pub fn cause(&self) -> Option<&str> {
        (self.count >= FAILURES_TO_BLOCK).then_some(&self.last)
    }
}

/// Whether a patched host's compute service lives. Nova calls a dead one `up` for a minute more.
#[derive(Clone, Debug, PartialEq)]
enum Pulse {
    /// The list that was under way may be from before the patch.
    Unread,
    /// Its heartbeat and its reason for being disabled. Nova dates a change of that like a heartbeat.
    Last(Option<String>, Option<String>),
    Beats,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(in crate::state) struct ComputeHost {
    /// Without its heartbeat, so that none calls for a plan.
    pub service: Option<NovaService>,
    /// The boot in which the host is being checked, and what its service has shown since.
    pulse: Option<(String, Pulse)>,
    /// The servers that are on the host, or on their way to or from it. They were listed while the
    /// service was disabled, and after the host's last move had ended.
    pub servers: Option<Vec<NovaServer>>,
    /// The host had no domain when they were listed. Only then can they show a wrong record.
    pub was_empty: bool,
    /// The IDs of those that were not idle, in the last list that Nova gave.
    pub expected: Vec<String>,
    /// That list had the servers that were being placed when the service was disabled.
    pub knows_latecomers: bool,
    /// Why a server that does not run here [keeps the host](NovaServer::why_parked) from being drained.
    pub parked: Option<String>,
    /// Set while the host's suspended servers matter: those that [are left](NovaServer::is_left) there.
    pub left: Option<Vec<String>>,
    /// Nova has long had a task under way, and nothing has moved.
    pub is_stuck: bool,
    pub listing: Failures,
    pub switching: Failures,
    pub surveying: Failures,
}

impl ComputeHost {
    /// Why decant cannot work with Nova on this host.
    pub fn trouble(&self) -> Option<&str> {
        self.listing.cause().or(self.switching.cause()).or(self.surveying.cause())
    }

    /// Why the host is not fit to return from its patch.
    pub fn why_unhealthy(&self, boot: &str) -> Option<&str> {
        self.trouble().or(match &self.service {
            None => Some(UNANSWERED),
            Some(service) if !service.is_up => Some(DOWN),
            Some(_) => (!self.beats_in(boot)).then_some(SILENT),
        })
    }

    pub fn beats_in(&self, boot: &str) -> bool {
        matches!(&self.pulse, Some((checked, Pulse::Beats)) if checked == boot)
    }

    /// Takes the heartbeat out of a service that was just listed. `boot` is the host's, if its checks are due.
    pub fn note_heartbeat(&mut self, boot: Option<String>) {
        let Some(service) = &mut self.service else { return };
        let (heartbeat, disabled) = (service.heartbeat.take(), &service.disabled);
        let pulse = match self.pulse.take().filter(|(last, _)| Some(last) == boot.as_ref()) {
            None => Pulse::Unread,
            Some((_, Pulse::Beats)) => Pulse::Beats,
            Some((_, Pulse::Last(at, reason))) if at != heartbeat && reason == *disabled => {
                Pulse::Beats
            }
            Some(_) => Pulse::Last(heartbeat, disabled.clone()),
        };
        self.pulse = boot.map(|boot| (boot, pulse));
    }

    /// Whether Nova runs nothing here, is doing nothing here, and will put nothing here.
    pub fn is_clear(&self) -> bool {
        // A domain that has ended since the list was made may be in a reboot.
        self.was_empty && self.servers.as_ref().is_some_and(|it| it.iter().all(NovaServer::is_idle))
    }

    fn server(&self, spec: &VmSpec) -> Option<&NovaServer> {
        let (servers, uuid) = (self.servers.as_ref()?, spec.domain()?.uuid);
        servers.iter().find(|it| it.id == uuid)
    }

    /// For one of Nova's domains that runs here, and that this controller is not moving.
    pub fn mobility(&self, spec: &VmSpec) -> Mobility {
        if self.refusal(spec, None).is_some() {
            Mobility::Refused
        } else if self.service.is_none() || self.server(spec).is_some_and(NovaServer::is_busy) {
            Mobility::Leaving
        } else {
            Mobility::Movable
        }
    }

    /// Why one of Nova's domains cannot leave.
    pub fn refusal(&self, spec: &VmSpec, rules: Option<&VmRules>) -> Option<String> {
        if rules.is_some_and(|it| it.parameters.is_some()) {
            return Some(KEEPS_NO_PARAMETERS.into());
        }
        let of_server = |it: &NovaServer| it.refusal().or_else(|| self.why_stuck(it));
        let is_down = self.service.as_ref().is_some_and(|it| !it.is_up);
        let of_host = self.trouble().or(is_down.then_some("its host's compute service is down"));
        of_host.map(String::from).or_else(|| of_server(self.server(spec)?))
    }

    fn why_stuck(&self, server: &NovaServer) -> Option<String> {
        let NovaServer { id, status, task, .. } = server;
        (self.is_stuck && server.is_busy()).then(|| {
            format!(
                "Nova has long had server {id} in `{}`, with no progress; see `openstack server \
                 event list {id}`",
                task.as_ref().unwrap_or(status)
            )
        })
    }

    /// What keeps a host that has no domain from being drained.
    pub fn blockers(&self) -> Vec<Blocker> {
        let wrong_record = |NovaServer { id, status, .. }: &NovaServer| {
            format!(
                "Nova has server {id} as {status} on this host, where it does not run; find it with \
                 `decant vm list`, and correct Nova's record"
            )
        };
        let of_servers = self.servers.iter().flatten().filter_map(|it| match it.is_busy() {
            true => self.why_stuck(it),
            false if self.parked.is_some() && it.is_unconfirmed() => None,
            false => (self.was_empty && it.should_run()).then(|| wrong_record(it)),
        });
        let reasons = self.trouble().map(String::from).into_iter().chain(of_servers);
        reasons.map(|reason| Blocker { vm: None, reason }).collect()
    }

    /// A service that decant has disabled counts as enabled, which it soon is if the host is open.
    pub fn for_planner(&self) -> NovaHost<'_> {
        let refusal = self.trouble().or(match &self.service {
            None => Some(UNANSWERED),
            Some(it) if it.disabled.is_some() && !it.is_disabled_by_decant() => {
                Some("its compute service is disabled, and not by decant")
            }
            Some(it) => (!it.is_up).then_some(DOWN),
        });
        NovaHost { zone: self.service.as_ref().map_or("", |it| &it.zone), refusal }
    }

    pub fn view(&self) -> ComputeService {
        let (status, reason) = match (&self.service, self.trouble()) {
            (_, Some(trouble)) => (ComputeStatus::Unknown, Some(trouble.into())),
            (None, _) => (ComputeStatus::Unknown, Some(UNANSWERED.into())),
            (Some(NovaService { disabled: Some(reason), .. }), _) => {
                (ComputeStatus::Disabled, Some(reason.clone()).filter(|it| !it.is_empty()))
            }
            (Some(it), _) if it.is_up => (ComputeStatus::Enabled, None),
            (Some(_), _) => (ComputeStatus::Down, None),
        };
        ComputeService { status, reason }
    }
}
