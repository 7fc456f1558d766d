//! The on-disk format of rollouts and rebalances.

use serde::{Deserialize, Serialize};

use crate::controller::{Blocker, Unmovable};
use crate::rebalance::Stranded;
use crate::rollout::{Checks, DailyWindow, Policy, Schedule, State, Turn};
use crate::rules::Labels;
use crate::steps::Reboot;

storable! {
    Policy => StoredPolicy,
    Checks => StoredChecks,
    Schedule => StoredSchedule,
    DailyWindow => StoredDailyWindow,
    Unmovable => StoredUnmovable,
    Reboot => StoredReboot,
    Turn => StoredTurn,
    State => StoredState,
    Stranded => StoredStranded,
    Blocker => StoredBlocker,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Policy")]
struct StoredPolicy {
    #[serde(rename = "max_out")]
    max_unavailable: Option<usize>,
    #[serde(rename = "max_out_per_rack")]
    max_unavailable_per_rack: Option<usize>,
    moves_per_host: Option<usize>,
    max_failures: Option<usize>,
    patch_timeout_ms: u64,
    reboot: bool,
    window_ms: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    max_brownout_ms: Option<u64>,
    // These are only in `LaterGoals`.
    #[serde(skip)]
    links_per_uplink: Option<usize>,
    #[serde(skip)]
    headroom_mib: Option<u64>,
    #[serde(skip)]
    checks: Checks,
    #[serde(skip)]
    schedule: Option<Schedule>,
    #[serde(skip)]
    max_installing: Option<usize>,
    #[serde(skip)]
    unmovable: Unmovable,
    #[serde(skip)]
    host_steps: Option<Reboot>,
    #[serde(skip)]
    selector: Labels,
    #[serde(skip)]
    max_fill_percent: Option<u8>,
    #[serde(skip)]
    max_vcpu_percent: Option<u32>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Checks")]
struct StoredChecks {
    doctor: bool,
    kernel: Option<String>,
    skip_patched: bool,
    timeout_ms: u64,
    canaries: usize,
    min_ready_ms: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Schedule")]
struct StoredSchedule {
    #[serde(with = "super")]
    windows: Vec<DailyWindow>,
    time_zone: String,
    days: Vec<String>,
    patch_ms: Option<u64>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "DailyWindow")]
struct StoredDailyWindow {
    start_time: String,
    end_time: String,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Unmovable", rename_all = "kebab-case")]
enum StoredUnmovable {
    Block,
    Skip,
    ShutDown,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Reboot", rename_all = "kebab-case")]
enum StoredReboot {
    Kexec,
    Full,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Turn")]
struct StoredTurn {
    installed_ms: Option<u64>,
    out_ms: Option<u64>,
    drained_ms: Option<u64>,
    handed_over_ms: Option<u64>,
    patched_ms: Option<u64>,
    back_ms: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    proven_ms: Option<u64>,
    kernel_before: Option<String>,
    kernel_after: Option<String>,
    is_canary: bool,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    vms_at_failure: Vec<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    fallbacks: Vec<String>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    stays_in_service: bool,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    last_lines: Vec<String>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "State", tag = "state", rename_all = "kebab-case")]
enum StoredState {
    Running,
    Blocked,
    Paused { reason: String },
    Aborted,
    Finished,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Stranded")]
struct StoredStranded {
    count: usize,
    #[serde(with = "super")]
    blockers: Vec<Blocker>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Blocker")]
struct StoredBlocker {
    vm: Option<String>,
    reason: String,
}
