//! The on-disk format of migrations.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use super::{goals, vm};
use crate::agent::Attempt;
use crate::controller::is_default;
use crate::migration::{is_default_brownout, is_default_throttle};
use crate::{
    BrownoutMiss, Channels, Failure, FailureKind, Latency, Mark, Migration, MigrationEngine,
    MigrationId, Milestone, Parameters, Phase, Postcopy, Round, StallCause, Stats, VmOutcome,
    VmSpec, Warning, WarningKind,
};

storable! {
    Parameters => StoredParameters,
    Postcopy => StoredPostcopy,
    Attempt => StoredAttempt,
    Migration => StoredMigration,
    Warning => StoredWarning,
    WarningKind => StoredWarningKind,
    MigrationEngine => StoredEngine,
    Phase => StoredPhase,
    Failure => StoredFailure,
    FailureKind => StoredFailureKind,
    VmOutcome => StoredVmOutcome,
    StallCause => StoredStallCause,
    Channels => StoredChannels,
    Mark => StoredMark,
    Milestone => StoredMilestone,
    Stats => StoredStats,
    Round => StoredRound,
    Latency => StoredLatency,
    BrownoutMiss => StoredBrownoutMiss,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Parameters")]
struct StoredParameters {
    #[serde(with = "super")]
    postcopy: Postcopy,
    #[serde(rename = "max_pause_ms")]
    max_downtime_ms: u64,
    #[serde(default = "default_throttle", skip_serializing_if = "is_default_throttle")]
    max_throttle_percent: u8,
    #[serde(default = "default_brownout", skip_serializing_if = "is_default_brownout")]
    max_brownout_ms: u64,
    #[serde(rename = "grace_ms")]
    postcopy_timeout_ms: Option<u64>,
    streams: u8,
    #[serde(skip_serializing_if = "Option::is_none")]
    bandwidth: Option<u64>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Postcopy", rename_all = "kebab-case")]
enum StoredPostcopy {
    Auto,
    Force,
    Never,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Attempt")]
struct StoredAttempt {
    id: MigrationId,
    ticket: String,
    #[serde(flatten, with = "vm")]
    vm: VmSpec,
    epoch: u64,
    source: String,
    destination: String,
    #[serde(flatten, with = "goals")]
    parameters: Parameters,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    timed_by_controller: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Migration")]
struct StoredMigration {
    id: MigrationId,
    vm: String,
    epoch: u64,
    source: String,
    destination: String,
    #[serde(flatten, with = "goals")]
    parameters: Parameters,
    #[serde(default, with = "super", skip_serializing_if = "is_decant")]
    engine: MigrationEngine,
    #[serde(with = "super")]
    phase: Phase,
    #[serde(default, with = "super")]
    failure: Option<Failure>,
    #[serde(default, rename = "hindrance")]
    resume_error: Option<String>,
    #[serde(default, with = "super", skip_serializing_if = "Option::is_none")]
    warning: Option<Warning>,
    #[serde(default)]
    stalled_s: Option<u64>,
    #[serde(default, with = "super")]
    stall_cause: Option<StallCause>,
    #[serde(with = "super")]
    timeline: Vec<Mark>,
    #[serde(rename = "figures", with = "super")]
    stats: Stats,
    #[serde(rename = "streams")]
    stream_addresses: Vec<SocketAddr>,
    #[serde(default, with = "super")]
    channels: Channels,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Warning")]
struct StoredWarning {
    #[serde(with = "super")]
    kind: WarningKind,
    message: String,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "WarningKind", rename_all = "kebab-case")]
enum StoredWarningKind {
    GuestShutDown,
    NotDefined,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "MigrationEngine", rename_all = "kebab-case")]
enum StoredEngine {
    Decant,
    Libvirt,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Phase", rename_all = "kebab-case")]
enum StoredPhase {
    Setup,
    Queued,
    Active,
    Handover,
    PostcopyActive,
    PostcopyPaused,
    Completed,
    Failed,
    Cancelled,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Failure")]
struct StoredFailure {
    #[serde(with = "super")]
    kind: FailureKind,
    #[serde(rename = "fate", with = "super")]
    vm_outcome: VmOutcome,
    message: String,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "FailureKind", rename_all = "kebab-case")]
enum StoredFailureKind {
    Cancelled,
    Incompatible,
    NotConverging,
    PeerLost,
    GuestExited,
    Host,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "VmOutcome", rename_all = "kebab-case")]
enum StoredVmOutcome {
    Stayed,
    InDoubt,
    Lost,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "StallCause", rename_all = "kebab-case")]
enum StoredStallCause {
    Disks,
    Vmm,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Channels")]
struct StoredChannels {
    control: Option<SocketAddr>,
    urgent: Option<SocketAddr>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Mark")]
struct StoredMark {
    #[serde(with = "super")]
    milestone: Milestone,
    at_us: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Milestone", rename_all = "kebab-case")]
enum StoredMilestone {
    Started,
    Copying,
    Paused,
    Committed,
    Resumed,
    Postcopy,
    Ended,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Stats")]
struct StoredStats {
    total_bytes: u64,
    sent_bytes: u64,
    remaining_bytes: u64,
    zero_pages: u64,
    #[serde(default)]
    delta_pages: u64,
    #[serde(default)]
    delta_saved_bytes: u64,
    #[serde(default)]
    compression_saved_bytes: u64,
    transfer_rate: u64,
    #[serde(default)]
    path_rate: u64,
    dirty_rate: u64,
    #[serde(default)]
    throttle_percent: u8,
    #[serde(default)]
    peak_throttle_percent: u8,
    #[serde(default)]
    throttle_refusal: Option<String>,
    #[serde(default)]
    disk_wait_us: u64,
    #[serde(default)]
    longest_disk_wait_us: u64,
    #[serde(default, skip_serializing_if = "is_default")]
    compared_bytes: u64,
    #[serde(with = "super")]
    rounds: Vec<Round>,
    streams_replaced: u64,
    #[serde(default, skip_serializing_if = "is_default")]
    kept_streams: u64,
    #[serde(default, skip_serializing_if = "is_default")]
    resumed_bytes: u64,
    #[serde(default)]
    stalls: u64,
    #[serde(rename = "switchover")]
    switchover_reason: Option<String>,
    #[serde(rename = "pause_us")]
    downtime_us: Option<u64>,
    #[serde(default, skip_serializing_if = "is_default")]
    is_downtime_bound: bool,
    #[serde(default)]
    brownout_forecast_us: Option<u64>,
    #[serde(default, with = "super")]
    brownout_miss: Option<BrownoutMiss>,
    postcopy_us: Option<u64>,
    remote_faults: u64,
    #[serde(default, with = "super")]
    fault_latency: Option<Latency>,
    stale_pages: u64,
    #[serde(default, skip_serializing_if = "is_default")]
    retainable_bytes: u64,
    #[serde(default)]
    refused_deltas: u64,
    #[serde(default, skip_serializing_if = "is_default")]
    lacks_source_counts: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    lacks_destination_counts: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Round")]
struct StoredRound {
    pages: u64,
    duration_us: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Latency")]
struct StoredLatency {
    p50_us: u64,
    p99_us: u64,
    max_us: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "BrownoutMiss", rename_all = "kebab-case")]
enum StoredBrownoutMiss {
    DirtyRate,
    NoProgress,
    Forced,
    SlowPostcopy,
}

fn is_decant(engine: &MigrationEngine) -> bool {
    *engine == MigrationEngine::Decant
}

fn default_throttle() -> u8 {
    Parameters::default().max_throttle_percent
}

fn default_brownout() -> u64 {
    Parameters::default().max_brownout_ms
}
