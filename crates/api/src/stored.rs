//! The on-disk format of the values that daemons store, declared apart from the HTTP API's.
//!
//! A record's field takes this format with `#[serde(with = "decant_api::stored")]`. Each definition
//! is a serde [remote derive](https://serde.rs/remote-derive.html), so no serde attribute of the API
//! reaches the disk, and a field that the API gains or renames does not compile until it is given
//! its place here.
//!
//! **Never change a key or a word.** Older releases read these records too: after a rollback, and
//! when an old controller takes the lead. Give a new field `#[serde(default)]`. Older releases refuse
//! unknown keys in `VmSpec`, `Parameters` and `Policy`, so what those gain is stored beside them: see
//! [`spec`].

use std::net::SocketAddr;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::agent::Attempt;
use crate::controller::{Blocker, Unmovable, is_default};
use crate::migration::{is_default_brownout, is_default_throttle};
use crate::rebalance::Stranded;
use crate::rollout::{Checks, DailyWindow, Policy, Schedule, State, Turn};
use crate::rules::{Labels, VmRules};
use crate::{
    BrownoutMiss, Channels, Failure, FailureKind, Latency, Mark, Migration, MigrationEngine,
    MigrationId, Milestone, Parameters, Phase, Postcopy, Round, StallCause, Stats, Vm, VmOutcome,
    VmSpec, VmState, Warning, WarningKind,
};

/// A value that has an on-disk format.
pub trait Storable: Sized {
    /// Writes the on-disk format.
    fn store<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error>;
    /// Reads the on-disk format.
    fn load<'de, D: Deserializer<'de>>(from: D) -> Result<Self, D::Error>;
}

/// For `#[serde(with)]`.
pub fn serialize<T: Storable, S: Serializer>(value: &T, to: S) -> Result<S::Ok, S::Error> {
    value.store(to)
}

/// For `#[serde(with)]`.
pub fn deserialize<'de, T: Storable, D: Deserializer<'de>>(from: D) -> Result<T, D::Error> {
    T::load(from)
}

/// Gives a value that is not a record's field its on-disk format.
#[derive(Serialize, Deserialize)]
#[serde(transparent, bound = "T: Storable")]
pub struct Stored<T>(#[serde(with = "self")] pub T);

impl<T: Storable + Clone> Storable for Option<T> {
    fn store<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        self.clone().map(Stored).serialize(to)
    }

    fn load<'de, D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Ok(Option::deserialize(from)?.map(|Stored(value)| value))
    }
}

impl<T: Storable + Clone> Storable for Vec<T> {
    fn store<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_seq(self.iter().cloned().map(Stored))
    }

    fn load<'de, D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Ok(Vec::deserialize(from)?.into_iter().map(|Stored(value)| value).collect())
    }
}

macro_rules! storable {
    ($($type:ty => $format:ty,)*) => {$(
        impl Storable for $type {
            fn store<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
                <$format>::serialize(self, to)
            }

            fn load<'de, D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
                <$format>::deserialize(from)
            }
        }
    )*};
}

storable! {
    VmSpec => StoredVmSpec,
    Vm => StoredVm,
    VmState => StoredVmState,
    Parameters => StoredParameters,
    Postcopy => StoredPostcopy,
    Attempt => StoredAttempt,
    Migration => StoredMigration,
    MigrationEngine => StoredEngine,
    Phase => StoredPhase,
    Failure => StoredFailure,
    Warning => StoredWarning,
    WarningKind => StoredWarningKind,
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
    Policy => StoredPolicy,
    Checks => StoredChecks,
    Schedule => StoredSchedule,
    DailyWindow => StoredDailyWindow,
    Unmovable => StoredUnmovable,
    Turn => StoredTurn,
    State => StoredState,
    VmRules => StoredVmRules,
    Stranded => StoredStranded,
    Blocker => StoredBlocker,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Stranded")]
struct StoredStranded {
    count: usize,
    #[serde(with = "self")]
    blockers: Vec<Blocker>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Blocker")]
struct StoredBlocker {
    vm: Option<String>,
    reason: String,
}

/// The goals that the first release does not know.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct LaterGoals {
    max_throttle_percent: Option<u8>,
    max_brownout_ms: Option<u64>,
    /// A VM's postcopy timeout of 30 s was chosen, and is not the default of 39a7c91.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_timeout_chosen: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    links_per_uplink: Option<usize>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    headroom_mib: Option<u64>,
    #[serde(default, skip_serializing_if = "is_default", with = "self")]
    checks: Checks,
    #[serde(default, skip_serializing_if = "Option::is_none", with = "self")]
    schedule: Option<Schedule>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    max_installing: Option<usize>,
    #[serde(default, skip_serializing_if = "is_default", with = "self")]
    unmovable: Unmovable,
}

trait HasGoals {
    /// Leaves the defaults in their place, which are not written.
    fn take_later_goals(&mut self) -> LaterGoals;
    fn put_later_goals(&mut self, later: LaterGoals);
}

impl HasGoals for Parameters {
    fn take_later_goals(&mut self) -> LaterGoals {
        let (all, default) = (*self, Self::default());
        self.max_throttle_percent = default.max_throttle_percent;
        self.max_brownout_ms = default.max_brownout_ms;
        LaterGoals {
            max_throttle_percent: Some(all.max_throttle_percent)
                .filter(|it| !is_default_throttle(it)),
            max_brownout_ms: Some(all.max_brownout_ms).filter(|it| !is_default_brownout(it)),
            ..LaterGoals::default()
        }
    }

    fn put_later_goals(&mut self, later: LaterGoals) {
        self.max_throttle_percent = later.max_throttle_percent.unwrap_or(self.max_throttle_percent);
        self.max_brownout_ms = later.max_brownout_ms.unwrap_or(self.max_brownout_ms);
    }
}

impl HasGoals for VmSpec {
    fn take_later_goals(&mut self) -> LaterGoals {
        let is_timeout_chosen =
            self.parameters.postcopy_timeout_ms == Parameters::OLD_POSTCOPY_TIMEOUT_MS;
        LaterGoals { is_timeout_chosen, ..self.parameters.take_later_goals() }
    }

    fn put_later_goals(&mut self, later: LaterGoals) {
        if !later.is_timeout_chosen {
            self.parameters.renew_default_timeout();
        }
        self.parameters.put_later_goals(later);
    }
}

impl HasGoals for Policy {
    fn take_later_goals(&mut self) -> LaterGoals {
        LaterGoals {
            max_brownout_ms: self.max_brownout_ms.take(),
            links_per_uplink: self.links_per_uplink.take(),
            headroom_mib: self.headroom_mib.take(),
            checks: std::mem::take(&mut self.checks),
            schedule: self.schedule.take(),
            max_installing: self.max_installing.take(),
            unmovable: std::mem::take(&mut self.unmovable),
            ..LaterGoals::default()
        }
    }

    fn put_later_goals(&mut self, later: LaterGoals) {
        self.max_brownout_ms = later.max_brownout_ms.or(self.max_brownout_ms);
        (self.links_per_uplink, self.headroom_mib) = (later.links_per_uplink, later.headroom_mib);
        (self.checks, self.schedule) = (later.checks, later.schedule);
        (self.max_installing, self.unmovable) = (later.max_installing, later.unmovable);
    }
}

macro_rules! with_later_goals {
    ($($key:ident and $later:ident: $type:ident,)*) => {$(
        #[doc = concat!("For `#[serde(flatten, with)]`: the key `", stringify!($key), "` as the first ")]
        #[doc = concat!("release reads it, and beside it `", stringify!($later), "`, which that ignores.")]
        pub mod $key {
            use super::*;

            #[derive(Serialize, Deserialize)]
            struct Keys {
                $key: Stored<$type>,
                #[serde(default, skip_serializing_if = "is_default")]
                $later: LaterGoals,
            }

            /// Writes both keys.
            pub fn serialize<S: Serializer>(value: &$type, to: S) -> Result<S::Ok, S::Error> {
                let mut value = value.to_owned();
                let $later = value.take_later_goals();
                Keys { $key: Stored(value), $later }.serialize(to)
            }

            /// Reads both keys. The releases in between kept all goals in the first.
            pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<$type, D::Error> {
                let Keys { $key: Stored(mut value), $later } = Keys::deserialize(from)?;
                value.put_later_goals($later);
                Ok(value)
            }
        }
    )*};
}

with_later_goals! {
    spec and later_goals: VmSpec,
    vm and later_vm_goals: VmSpec,
    goals and later_goals: Parameters,
    policy and later_goals: Policy,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "VmSpec")]
struct StoredVmSpec {
    name: String,
    memory_mib: u64,
    vmm: String,
    #[serde(default, rename = "group")]
    anti_affinity_group: Option<String>,
    #[serde(default)]
    settings: serde_json::Value,
    #[serde(default, rename = "goals", with = "self")]
    parameters: Parameters,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Vm")]
struct StoredVm {
    #[serde(flatten, with = "spec")]
    spec: VmSpec,
    host: String,
    epoch: u64,
    #[serde(with = "self")]
    state: VmState,
    reason: Option<String>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "VmState", rename_all = "kebab-case")]
enum StoredVmState {
    Starting,
    Running,
    Paused,
    Leaving,
    Incoming,
    #[serde(rename = "arriving")]
    Postcopy,
    Held,
    Failed,
    Unknown,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Parameters")]
struct StoredParameters {
    #[serde(with = "self")]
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
    #[serde(default, with = "self", skip_serializing_if = "is_decant")]
    engine: MigrationEngine,
    #[serde(with = "self")]
    phase: Phase,
    #[serde(default, with = "self")]
    failure: Option<Failure>,
    #[serde(default, rename = "hindrance")]
    resume_error: Option<String>,
    #[serde(default, with = "self", skip_serializing_if = "Option::is_none")]
    warning: Option<Warning>,
    #[serde(default)]
    stalled_s: Option<u64>,
    #[serde(default, with = "self")]
    stall_cause: Option<StallCause>,
    #[serde(with = "self")]
    timeline: Vec<Mark>,
    #[serde(rename = "figures", serialize_with = "store_stats", deserialize_with = "deserialize")]
    stats: Stats,
    #[serde(rename = "streams")]
    stream_addresses: Vec<SocketAddr>,
    #[serde(default, with = "self")]
    channels: Channels,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Warning")]
struct StoredWarning {
    #[serde(with = "self")]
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
    #[serde(with = "self")]
    kind: FailureKind,
    #[serde(rename = "fate", with = "self")]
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
    #[serde(with = "self")]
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
    #[serde(with = "self")]
    rounds: Vec<Round>,
    streams_replaced: u64,
    #[serde(default)]
    stalls: u64,
    #[serde(rename = "switchover")]
    switchover_reason: Option<String>,
    #[serde(rename = "pause_us")]
    downtime_us: Option<u64>,
    #[serde(default)]
    brownout_forecast_us: Option<u64>,
    #[serde(default, with = "self")]
    brownout_miss: Option<BrownoutMiss>,
    postcopy_us: Option<u64>,
    remote_faults: u64,
    #[serde(default, with = "self")]
    fault_latency: Option<Latency>,
    stale_pages: u64,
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
    #[serde(with = "self")]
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
#[serde(remote = "Turn")]
struct StoredTurn {
    installed_ms: Option<u64>,
    out_ms: Option<u64>,
    drained_ms: Option<u64>,
    handed_over_ms: Option<u64>,
    patched_ms: Option<u64>,
    back_ms: Option<u64>,
    kernel_before: Option<String>,
    kernel_after: Option<String>,
    is_canary: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "VmRules")]
struct StoredVmRules {
    vm: String,
    uuid: Option<String>,
    pinned: bool,
    anti_affinity_group: Option<String>,
    host_selector: Labels,
    #[serde(with = "self")]
    parameters: Option<Parameters>,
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

/// Adds `fences`, which is no longer counted, but without which c4d8218 cannot load the record.
fn store_stats<S: Serializer>(stats: &Stats, to: S) -> Result<S::Ok, S::Error> {
    #[derive(Serialize)]
    struct WithFences<'a> {
        #[serde(flatten, with = "StoredStats")]
        stats: &'a Stats,
        fences: u64,
    }
    WithFences { stats, fences: 0 }.serialize(to)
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

#[cfg(test)]
mod tests {
    use serde_json::{Value, from_value, to_value};

    use super::*;

    /// Whether the first release, which refuses unknown keys under these, could read a record.
    fn suits_the_first_release(record: &Value) -> bool {
        let text = ["goals", "vm", "spec"].map(|key| record[key].to_string()).concat();
        !["max_brownout_ms", "max_throttle_percent", "later"].iter().any(|it| text.contains(it))
    }

    #[test]
    fn a_vm_that_39a7c91_stored_with_its_default_timeout_gets_todays_and_a_chosen_one_is_kept() {
        let timeout_of = |record: Value| {
            from_value::<Stored<Vm>>(record).unwrap().0.spec.parameters.postcopy_timeout_ms
        };
        let of_39a7c91 = |grace_ms: Option<u64>| {
            let goals = serde_json::json!({
                "postcopy": "auto", "max_pause_ms": 50, "grace_ms": grace_ms, "streams": 16,
            });
            serde_json::json!({
                "spec": { "name": "web", "memory_mib": 128, "vmm": "qemu", "goals": goals },
                "host": "a", "epoch": 1, "state": "running", "reason": null,
            })
        };
        let loaded = [Some(30_000), Some(9000), None].map(|it| timeout_of(of_39a7c91(it)));
        assert_eq!(loaded, [Some(600_000), Some(9000), None]);

        let Stored::<Vm>(mut vm) = from_value(of_39a7c91(None)).unwrap();
        vm.spec.parameters.postcopy_timeout_ms = Some(30_000);
        assert_eq!(timeout_of(to_value(Stored(vm)).unwrap()), Some(30_000));
    }

    #[test]
    fn later_goals_are_kept_where_the_first_release_does_not_look() {
        let parameters =
            Parameters { max_brownout_ms: 7, max_throttle_percent: 0, ..Default::default() };
        let own = Parameters { max_brownout_ms: 8, ..parameters };
        let vm = VmSpec { parameters: own, ..VmSpec::new("vm", 1, "vmm") };
        let (ticket, source, destination) = Default::default();
        let attempt = Attempt {
            id: MigrationId(1),
            ticket,
            vm,
            epoch: 1,
            source,
            destination,
            parameters,
            timed_by_controller: false,
        };
        let migration = attempt.unstarted(Stats::default());

        let record = to_value(Stored(attempt.clone())).unwrap();
        assert!(suits_the_first_release(&record), "{record}");
        assert_eq!(from_value::<Stored<Attempt>>(record).unwrap().0, attempt);
        let mut record = to_value(Stored(migration.clone())).unwrap();
        assert!(suits_the_first_release(&record), "{record}");
        assert_eq!(from_value::<Stored<Migration>>(record.clone()).unwrap().0, migration);

        // As the releases in between wrote it.
        record.as_object_mut().unwrap().remove("later_goals").unwrap();
        record["goals"] = to_value(Stored(parameters)).unwrap();
        assert_eq!(from_value::<Stored<Migration>>(record).unwrap().0, migration);
    }
}
