//! The controller's API for rollouts, which take hosts through drain, patch and return. One runs
//! at a time, and the earlier ones are kept.
//!
//! Its routes are listed in `decant_http::routes`.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub use crate::controller::Unmovable;
use crate::controller::{Blocker, is_default};
use crate::exposure::Exposure;
use crate::rules::Labels;
use crate::steps::Reboot;

/// Starts a rollout.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct StartRollout {
    /// The hosts to patch; all that the policy's `selector` matches, if this is empty.
    pub hosts: Vec<String>,
    /// The rollout's limits.
    pub policy: Policy,
}

/// Starts a rollout of the hosts that an earlier one has left unpatched, with that one's policy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct RetryRollout {
    /// The earlier rollout. With `null`, the latest.
    pub id: Option<u64>,
}

/// An operator's limits on a rollout. A host is *out* from its cordon until it is back or has
/// failed.
// The switches that are off by default are explained in `default`, below.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Policy {
    /// The most hosts out at once. With `null`, as many as spare capacity allows.
    pub max_unavailable: Option<usize>,
    /// The most hosts of one rack out at once.
    pub max_unavailable_per_rack: Option<usize>,
    /// Moves that leave one host at once; twice as many may reach one. With `null`, as in any
    /// drain.
    pub moves_per_host: Option<usize>,
    /// The rollout pauses at more failed hosts and lost VMs than this. With `null`, that is 10 and
    /// one for every 50 patched hosts, but at most one for every 20 hosts.
    pub max_failures: Option<usize>,
    /// A host has failed if it is not back this long after it was handed over. The default, 30 minutes,
    /// is shortened for a silent host once the returns of others have been timed.
    pub patch_timeout_ms: u64,
    /// Whether a host counts as back only once it has rebooted.
    pub reboot: bool,
    /// How long the rollout is meant to take, for the web page and the alerts. Nothing stops then;
    /// that is what `schedule` is for.
    pub window_ms: Option<u64>,
    /// Replaces each moving VM's own goal for its brownout; 0 is no limit.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_brownout_ms: Option<u64>,
    /// How many hosts' links the part of a rack's uplink that is for moves can carry. No more hosts
    /// send out of a rack at once, and about as many into one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub links_per_uplink: Option<usize>,
    /// Memory to leave free for the VMs that are created meanwhile, in pieces that fit the biggest.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub headroom_mib: Option<u64>,
    /// What a patched host must pass before it returns to service.
    #[serde(skip_serializing_if = "is_default")]
    pub checks: Checks,
    /// When hosts may be out. With `null`, at any time.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub schedule: Option<Schedule>,
    /// The most hosts that install the patch at once. With `null`, a tenth.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_installing: Option<usize>,
    /// What to do about VMs that cannot move.
    #[serde(skip_serializing_if = "is_default")]
    pub unmovable: Unmovable,
    /// Has each host patch itself by its own steps, and reboot in this way. The controller's
    /// `install_hook` and `patch_hook` are then not run.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub host_steps: Option<Reboot>,
    /// Only hosts that have all these labels are patched. The key `rack` also matches a host's rack.
    #[serde(skip_serializing_if = "Labels::is_empty")]
    pub selector: Labels,
    /// The planner fills no host's memory beyond so many percent.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_fill_percent: Option<u8>,
    /// The planner gives no host more vCPUs than this for every hundred of its processors.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_vcpu_percent: Option<u32>,
}

/// What a patched host must pass before it returns to service, besides the controller's `check_hook`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Checks {
    /// Whether the host's agent runs the doctor's checks of its machine.
    pub doctor: bool,
    /// The kernel that the host must run, as `uname -r` gives it.
    pub kernel: Option<String>,
    /// Whether to skip the hosts that run that kernel when the rollout starts.
    pub skip_patched: bool,
    /// Checks that fail are repeated for so long. Then the host has failed.
    pub timeout_ms: u64,
    /// So many hosts must have stayed up under a few guests before any other is taken out. Until then,
    /// any failure pauses the rollout. After that, patched hosts get their first guests in growing waves.
    pub canaries: usize,
    /// How long a canary must carry those guests, and keep passing its checks.
    pub min_ready_ms: u64,
}

impl Default for Checks {
    fn default() -> Self {
        Self {
            doctor: true,
            // Catches a host that boots its old kernel. Off because only the operator knows the
            // new one. Set it for every kernel patch. See journal/unattended-rollouts.md.
            kernel: None,
            // Spares a host a second turn. Off because a patch may be more than a kernel. Set it
            // when an earlier rollout has done some hosts. See the same entry.
            skip_patched: false,
            timeout_ms: 5 * 60_000,
            // Keeps a bad patch to so many hosts. Off because it lengthens the night by one turn
            // and `min_ready_ms`. Set it unless the patch has been tried. See the same entry.
            canaries: 0,
            min_ready_ms: 10 * 60_000,
        }
    }
}

/// The maintenance windows. No host is taken out that is not expected back by its window's end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Schedule {
    /// The windows of each day.
    pub windows: Vec<DailyWindow>,
    /// The IANA name of their time zone, such as `Europe/Berlin`.
    pub time_zone: String,
    /// The days on which a window may start, such as `mo` or `monday`; all, if this is empty.
    #[serde(default)]
    pub days: Vec<String>,
    /// How long a host is expected to take from its handover until it is back, as long as none has
    /// been. With `null`, the patch timeout.
    pub patch_ms: Option<u64>,
}

/// A window by the clock. Times are `HH:MM` or `HH:MM:SS`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DailyWindow {
    /// When the window opens.
    pub start_time: String,
    /// When it closes: on the next day, if this is before its start.
    pub end_time: String,
}

/// One opening of a window, in milliseconds since 1970.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Window {
    /// When it opens.
    pub start_ms: u64,
    /// When it closes.
    pub end_ms: u64,
}

/// A host's turn in a rollout, as far as it has come. Times are in milliseconds since 1970.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct Turn {
    /// When its install step or the `install_hook` succeeded.
    pub installed_ms: Option<u64>,
    /// When the host was last taken out.
    pub out_ms: Option<u64>,
    /// When it was found empty.
    pub drained_ms: Option<u64>,
    /// When it was handed over to be patched.
    pub handed_over_ms: Option<u64>,
    /// When its hook succeeded, the operator said `done`, or its own steps brought it back.
    pub patched_ms: Option<u64>,
    /// When it returned to service.
    pub back_ms: Option<u64>,
    /// When it had stayed up under guests for long enough, in a rollout that has canaries.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub proven_ms: Option<u64>,
    /// Its kernel when it was taken out, if its agent said.
    pub kernel_before: Option<String>,
    /// Its kernel when it returned, or failed its checks.
    pub kernel_after: Option<String>,
    /// Whether it was taken out as a canary.
    pub is_canary: bool,
    /// The VMs that were on it, if it was patched and then crashed, rebooted or fell silent.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub vms_at_failure: Vec<String>,
    /// What came of each try to boot the new kernel that failed.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub fallbacks: Vec<String>,
    /// The patch has failed, and the host is healthy on its old kernel. So the failure does not cordon it.
    #[serde(skip_serializing_if = "is_default")]
    pub stays_in_service: bool,
    /// The last lines of the step that runs; or else of the step or hook that failed, or that rebooted the host.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub last_lines: Vec<String>,
}

impl Turn {
    /// See [`Member::is_kernel_unchanged`]. The host must be patched.
    pub fn has_kept_its_kernel(&self, policy: &Policy) -> bool {
        policy.reboot
            && policy.checks.kernel.is_none()
            && self.kernel_before.is_some()
            && self.kernel_before == self.kernel_after
    }
}

impl Default for Policy {
    fn default() -> Self {
        Self {
            // Bounds how many hosts a bad patch takes out at once; the gain was not measured. Off
            // because hosts out at once set the night's pace. Set it if more capacity must stay in
            // service. No journal entry is about it; journal/planning-the-night.md has that pace.
            max_unavailable: None,
            // Keeps most of each rack in service; the gain was not measured. Off because it needs
            // each host's `--rack`, and can lengthen the night. Set it if a rack must not go out at
            // once. No journal entry discusses it.
            max_unavailable_per_rack: None,
            moves_per_host: None,
            max_failures: None,
            patch_timeout_ms: 30 * 60_000,
            // `false` (`--no-reboot`) takes a host back with no reboot; the time saved was not
            // measured. Off because the reboot is the evidence of a patch whose hook nobody saw
            // end. Use it for a patch that needs none. See journal/bug-m2-orphaned-hook.md.
            reboot: true,
            // Lets the web page and the alerts say that a rollout is late; the gain was not
            // measured. Off because only the operator knows the window. Set it whenever there is
            // one. No journal entry discusses it.
            window_ms: None,
            // For 0, which is off by default, see `Parameters` in crates/api/src/migration.rs.
            max_brownout_ms: None,
            // Keeps moves from filling an uplink, where hot guests stop converging. Off because
            // only the operator knows the uplinks. Set it if racks are oversubscribed. See
            // journal/a-zone-in-a-night.md, which has its gain.
            links_per_uplink: None,
            // Keeps new VMs from being refused. Off because it lengthens the night, and only the
            // operator knows how many come. Set it to a few minutes' worth of them. See
            // journal/a-zone-in-a-night.md, which has its gain and its cost.
            headroom_mib: None,
            checks: Checks::default(),
            // Has every host in service outside the windows. Off because only the operator knows
            // them. Set it whenever there is one. See journal/unattended-rollouts.md.
            schedule: None,
            max_installing: None,
            unmovable: Unmovable::Block,
            // Patches a fleet with no hook, no key to any host, and a way back from a bad kernel. Off
            // because it installs packages and reboots, which only the operator can ask for. Set it
            // unless hosts are patched another way. See journal/host-steps.md.
            host_steps: None,
            selector: Labels::new(),
            // Both keep guests from being crowded, where the default only spreads them as it can. Off
            // because they may block a rollout. Set them if a crowded guest is worse than an unpatched
            // host. See journal/spreading-a-rollout.md.
            max_fill_percent: None,
            max_vcpu_percent: None,
        }
    }
}

/// A rollout, under way or ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Rollout {
    /// The rollout's number. A controller of 0.3.0 gives none.
    #[serde(default)]
    pub id: u64,
    /// The rollout whose unpatched hosts it retries.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retry_of: Option<u64>,
    /// The rollout's state.
    #[serde(flatten)]
    pub state: State,
    /// The rollout's limits.
    pub policy: Policy,
    /// When the rollout started, in milliseconds since 1970.
    pub started_ms: u64,
    /// When the rollout finished or was aborted.
    pub ended_ms: Option<u64>,
    /// Failed hosts and lost VMs, since it started or was last resumed.
    pub failures: usize,
    /// The rollout's hosts, by name.
    pub hosts: Vec<Member>,
    /// The hosts that the rollout has left out, by name. They are not among `hosts`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub skipped: Vec<Skipped>,
    /// Why no further host is taken out, if that is for the canaries, the schedule or the `gate_hook`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub waits_for: Option<String>,
    /// The first window that has time left for another host's turn.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub window: Option<Window>,
    /// When the rollout should finish, at its pace so far.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expected_end_ms: Option<u64>,
    /// Who is not on the rollout's kernel now, if it names one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub exposure: Option<Exposure>,
}

/// A rollout in brief.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RolloutSummary {
    /// The rollout's number.
    pub id: u64,
    /// The rollout whose unpatched hosts it retries.
    pub retry_of: Option<u64>,
    /// The rollout's state.
    #[serde(flatten)]
    pub state: State,
    /// When it started, in milliseconds since 1970.
    pub started_ms: u64,
    /// When it finished or was aborted.
    pub ended_ms: Option<u64>,
    /// The kernel that it named.
    pub kernel: Option<String>,
    /// The labels by which it chose its hosts.
    pub selector: Labels,
    /// The hosts that it has patched.
    pub patched: usize,
    /// The hosts that have failed.
    pub failed: usize,
    /// The others, but for those that had the patch already.
    pub left: usize,
}

impl From<Rollout> for RolloutSummary {
    fn from(rollout: Rollout) -> Self {
        let Rollout { id, retry_of, state, started_ms, ended_ms, policy, hosts, skipped, .. } =
            rollout;
        let count =
            |wanted: fn(&Stage) -> bool| hosts.iter().filter(|host| wanted(&host.stage)).count();
        let patched = count(|stage| *stage == Stage::Patched);
        let failed = count(|stage| matches!(stage, Stage::Failed { .. }));
        let blocked = skipped.iter().filter(|host| host.blocked_by.is_some()).count();
        let left = hosts.len() - patched - failed + blocked;
        let (kernel, selector) = (policy.checks.kernel, policy.selector);
        Self { id, retry_of, state, started_ms, ended_ms, kernel, selector, patched, failed, left }
    }
}

/// A host that a rollout has left out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Skipped {
    /// The host's name.
    pub name: String,
    /// What kept it from being emptied. With `null`, it had the patch already.
    pub blocked_by: Option<String>,
}

/// A rollout's state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "state", rename_all = "kebab-case")]
pub enum State {
    /// Hosts are taken out as spare capacity allows.
    Running,
    /// No host is out, and none that waits can be emptied. The rollout goes on by itself when that
    /// changes.
    Blocked,
    /// No further host is taken out or handed over. Drains under way finish, and patched hosts
    /// return.
    Paused {
        /// Why the rollout was paused.
        reason: String,
    },
    /// An operator ended the rollout. Hosts that had been handed over still return.
    Aborted,
    /// Every host is patched or has failed.
    Finished,
}

/// A host in a rollout.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Member {
    /// The host's name.
    pub name: String,
    /// How far the host has come.
    #[serde(flatten)]
    pub stage: Stage,
    /// What a host that is out waits for, unless that is only for its VMs to move.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub waits_for: Option<String>,
    /// The host has failed, and an operator has uncordoned it since.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_uncordoned: bool,
    /// The host is `patched`, and has rebooted into the kernel that it had, which the rollout did not name.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_kernel_unchanged: bool,
    /// The host's times and kernels. An overview has them only if the host has failed, fallen back or printed something.
    #[serde(default, skip_serializing_if = "is_default")]
    pub turn: Turn,
}

/// How far a host has come in a rollout.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "stage", rename_all = "kebab-case")]
pub enum Stage {
    /// The host is in service, unpatched.
    Waiting {
        /// What holds the host back. Mere lack of room is listed only when the whole rollout is
        /// blocked.
        blockers: Vec<Blocker>,
    },
    /// The host is cordoned, and its VMs are leaving.
    Draining,
    /// The host is drained and handed over: patch and reboot it, then say `done`.
    Patching,
    /// The patch is done, and the controller waits for the host's agent and its checks.
    Returning,
    /// The host is back in service.
    Patched,
    /// The host stays cordoned until an operator uncordons it, unless its turn says that it `stays_in_service`.
    Failed {
        /// Why the host failed.
        reason: String,
    },
}

/// Asks how a rollout would go, and changes nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DryRun {
    /// The rollout.
    pub rollout: StartRollout,
    /// Bytes a second that a host's link gives to migrations.
    pub link_rate: u64,
    /// How long a host takes to patch and reboot.
    pub patch_ms: u64,
    /// Local disks are first copied ahead on these terms. With `null`, the seeds count as they are now.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub preparation: Option<crate::seeds::Terms>,
}

/// How a rollout would go if nothing failed, and every VM's memory and local disks crossed the link once.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Forecast {
    /// From the start until the last host that can be patched is back.
    pub duration_ms: u64,
    /// What copying the local disks ahead takes before that, if the dry run asked for it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub preparing_ms: Option<u64>,
    /// The data of local disks that the moves copy, since no seed has it.
    #[serde(default, skip_serializing_if = "is_default")]
    pub disk_bytes: u64,
    /// The most hosts out at once.
    pub peak_unavailable: usize,
    /// The host whose memory a move fills most, at that moment.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fullest: Option<HostLoad>,
    /// The same by vCPUs for each processor, where agents tell those.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub busiest: Option<HostLoad>,
    /// The hosts, in the order in which they are patched.
    pub patches: Vec<PlannedPatch>,
    /// The moves, in the order of their starts.
    pub moves: Vec<PlannedMove>,
    /// Hosts that could not be emptied.
    pub blocked: Vec<Member>,
    /// The moves that their hosts would refuse, and that the forecast avoids.
    #[serde(default)]
    pub refusals: Vec<crate::controller::Refusal>,
}

/// What a host carries.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HostLoad {
    /// The host.
    pub host: String,
    /// The number of its VMs.
    pub vms: usize,
    /// Their memory.
    pub used_mib: u64,
    /// The limit on that.
    pub capacity_mib: u64,
    /// Their vCPUs, as far as those are known.
    pub vcpus: u32,
    /// The host's processors, or 0 if its agent does not say.
    pub processors: u32,
}

/// How far a dry run has come. Its watch ends with `done` or `failed`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum DryRunProgress {
    /// The rollout is being simulated. That begins again if a host refuses a move.
    Simulating {
        /// The hosts that the simulation has patched.
        done: usize,
        /// The hosts of the rollout.
        total: usize,
    },
    /// The hosts of each move are being asked whether they would allow it.
    Asking {
        /// The moves that have been asked about.
        done: usize,
        /// The moves to ask about.
        total: usize,
    },
    /// The result.
    Done(Box<Forecast>),
    /// Why there is no result.
    Failed(crate::Problem),
}

/// When one host would be patched. Times count from the rollout's start.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PlannedPatch {
    /// The host.
    pub host: String,
    /// When the host is handed over for patching.
    pub drained_ms: u64,
    /// When the host is back.
    pub back_ms: u64,
}

/// One move of a forecast.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PlannedMove {
    /// When the move starts, from the rollout's start.
    pub at_ms: u64,
    /// The VM.
    pub vm: String,
    /// The host that the VM leaves.
    pub source: String,
    /// The host that the VM goes to.
    pub destination: String,
    /// See [`ProposedMove::doubt`](crate::controller::ProposedMove::doubt).
    pub doubt: Option<String>,
}
