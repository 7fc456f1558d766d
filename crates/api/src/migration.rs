//! Migrations: one attempt each to move a VM.

use std::net::SocketAddr;

use serde::{Deserialize, Deserializer, Serialize, de};
use utoipa::ToSchema;

use crate::MigrationEngine;

/// Names one attempt, on both hosts and in the controller. Written as 16 hexadecimal digits.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
#[serde(into = "String", try_from = "String")]
#[schema(value_type = String)]
pub struct MigrationId(pub u64);

impl std::fmt::Display for MigrationId {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl From<MigrationId> for String {
    fn from(id: MigrationId) -> String {
        id.to_string()
    }
}

impl TryFrom<String> for MigrationId {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        u64::from_str_radix(&text, 16).map(Self).map_err(|_| format!("`{text}` is no migration id"))
    }
}

/// Whether a guest may resume before all its pages have arrived.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Postcopy {
    /// Switch over once the forecast brownout meets its goal, or rounds of precopy no longer
    /// shorten it.
    #[default]
    Auto,
    /// Switch over after one round of precopy, whatever is left.
    // Bounds precopy to one round; the gain was not measured. Off because the guest then waits on
    // all that is left, whatever its brownout goal. Choose it to test postcopy. No journal entry is
    // about it; journal/switchover.md weighs an early switchover.
    Force,
    /// Send every page before the guest resumes. A guest that writes too fast for that is
    /// throttled, and stays if that is not enough.
    // A guest that has resumed no longer needs its source or the link; how many VMs that saves was
    // not measured. Off because a fast writer is slowed: `overrun-never` did 0.47 of its work in
    // its worst second (docs/results.md). Choose it for a VM that had better be slowed, or stay,
    // than be lost. See journal/throttling.md.
    Never,
}

/// A migration's parameters.
// The switches that are off by default are explained at `Postcopy`, and in `default` below.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Parameters {
    /// Whether postcopy is allowed.
    pub postcopy: Postcopy,
    /// The downtime limit. With postcopy forbidden, the guest is paused only once the forecast
    /// downtime is within it. In any mode, a paused guest waits this long for a silent destination,
    /// but from 1 to 10 s.
    pub max_downtime_ms: u64,
    /// The limit on auto-converge, which applies with postcopy forbidden: the most of its time for
    /// which a guest may be stopped, in slices of a few milliseconds. From 0, which is never, to
    /// the default of 99. The default is left out, since the first release refuses parameters that
    /// it does not know.
    #[serde(skip_serializing_if = "is_default_throttle", deserialize_with = "throttle_percent")]
    #[schema(maximum = 99)]
    pub max_throttle_percent: u8,
    /// With postcopy `auto`, the longest brownout to aim for: the time for which the guest waits on
    /// pages after the pause. With 0 there is no limit, which gives the shortest move. The default
    /// is left out, since the first release refuses parameters that it does not know.
    #[serde(skip_serializing_if = "is_default_brownout")]
    pub max_brownout_ms: u64,
    /// For how long a guest in postcopy waits for a source that neither its destination nor the
    /// controller hears. A source that does not hear its destination holds its copy after as long.
    /// `null` is for ever.
    pub postcopy_timeout_ms: Option<u64>,
    /// The number of parallel connections for pages, like QEMU's multifd channels: from 1 to 64.
    pub streams: u8,
    /// A limit on the bytes a second that the migration sends. It is lifted at the pause.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub bandwidth: Option<u64>,
}

impl Default for Parameters {
    fn default() -> Self {
        Self {
            postcopy: Postcopy::Auto,
            max_downtime_ms: 50,
            max_throttle_percent: Self::MAX_THROTTLE_PERCENT,
            // No limit (0) shortens a move: at 2c42afb `hot` took 1.097 and 1.118 of the wire
            // limit, against a median of 1.187 (docs/results.md). Off because a busy guest loses
            // more work: in an earlier test 0.33 to 0.35 s, against 0.04 to 0.06 with a late
            // switchover. Choose it when the drain's time matters more. See journal/switchover.md
            // and journal/brownout-goal.md.
            max_brownout_ms: 100,
            // Ten minutes outlast a switch's reboot. For ever (`None`) outlasts a cut of the source
            // of any length; the gain was not measured. Off because a guest whose source has lost
            // its power then hangs until that host is back or removed. Choose it only for a move
            // that someone watches. See journal/silence-pauses-a-postcopy.md.
            postcopy_timeout_ms: Some(600_000),
            streams: 16,
            // Leaves the rest of the link to other traffic; what that gains was not measured. Off
            // because the move is then longer, and a busy guest converges less. Set it for a move
            // that is in no hurry, on a shared link. No journal entry is about it.
            bandwidth: None,
        }
    }
}

impl Parameters {
    /// Rises with each release that adds a parameter, or changes one. See
    /// [`crate::agent::Report::parameters_version`].
    pub const VERSION: u8 = 2;

    /// The default postcopy timeout of 39a7c91, which it wrote into every VM's parameters.
    pub(crate) const OLD_POSTCOPY_TIMEOUT_MS: Option<u64> = Some(30_000);

    /// The most bulk streams that a migration may have.
    pub const MAX_STREAMS: u8 = 64;

    /// QEMU's default downtime limit. Without postcopy, decant's own is out of reach for most guests.
    const STREAM_DOWNTIME_MS: u64 = 300;

    /// The least `bandwidth` for each of QEMU's multifd connections. Each sends up to 512 KiB more than
    /// QEMU's limit allows in every 100 ms, which is an eighth of this.
    const MULTIFD_BANDWIDTH: u64 = 40 << 20;

    /// What holds of these parameters if QEMU's own stream carries the guest, which has no postcopy.
    pub fn for_stream(self) -> Self {
        let affordable = self.bandwidth.map_or(u64::MAX, |it| it / Self::MULTIFD_BANDWIDTH);
        Self {
            streams: self.streams.min(affordable.max(1).try_into().unwrap_or(u8::MAX)),
            // libvirt counts in MiB a second.
            bandwidth: self.bandwidth.map(|it| it.max(1 << 20)),
            ..self.without_postcopy(0)
        }
    }

    /// What holds of these parameters for a guest that can have no postcopy. A limit on the downtime that
    /// was chosen with postcopy in mind is raised to QEMU's default, and by `scan_ms` for the last scan.
    pub fn without_postcopy(self, scan_ms: u64) -> Self {
        let floor_ms =
            if self.postcopy == Postcopy::Never { 1 } else { Self::STREAM_DOWNTIME_MS + scan_ms };
        Self {
            postcopy: Postcopy::Never,
            max_downtime_ms: self.max_downtime_ms.max(floor_ms),
            ..self
        }
    }

    /// A guest always gets some time to run.
    pub const MAX_THROTTLE_PERCENT: u8 = 99;

    /// For a VM's own parameters as 39a7c91 had them: replaces that release's default postcopy
    /// timeout with today's. It cannot be told from 30 s that an operator chose, and the longer
    /// timeout is the one that loses no VM.
    pub(crate) fn renew_default_timeout(&mut self) {
        if self.postcopy_timeout_ms == Self::OLD_POSTCOPY_TIMEOUT_MS {
            self.postcopy_timeout_ms = Self::default().postcopy_timeout_ms;
        }
    }
}

fn throttle_percent<'de, D: Deserializer<'de>>(from: D) -> Result<u8, D::Error> {
    match u8::deserialize(from)? {
        percent @ ..=Parameters::MAX_THROTTLE_PERCENT => Ok(percent),
        _ => Err(de::Error::custom("`max_throttle_percent` is from 0 to 99")),
    }
}

pub(crate) fn is_default_throttle(max_throttle_percent: &u8) -> bool {
    *max_throttle_percent == Parameters::default().max_throttle_percent
}

pub(crate) fn is_default_brownout(max_brownout_ms: &u64) -> bool {
    *max_brownout_ms == Parameters::default().max_brownout_ms
}

/// One attempt, as one of its two agents sees it, or as the controller does from both.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Migration {
    /// The migration's ID.
    pub id: MigrationId,
    /// The VM that is being moved.
    pub vm: String,
    /// The VM's epoch for this attempt.
    pub epoch: u64,
    /// The host that the VM leaves.
    pub source: String,
    /// The host that the VM goes to.
    pub destination: String,
    /// The migration's parameters.
    pub parameters: Parameters,
    /// What carries the memory.
    #[serde(default)]
    pub engine: MigrationEngine,
    /// How far the migration has come.
    pub phase: Phase,
    /// Why the migration is `failed` or `cancelled`.
    pub failure: Option<Failure>,
    /// Why the guest cannot be resumed, while that is being retried: a disk that another program
    /// has locked, say.
    #[serde(default)]
    pub resume_error: Option<String>,
    /// What an operator should know of how the migration ended, which its phase does not say.
    #[serde(default)]
    pub warning: Option<Warning>,
    /// For how many seconds the migration has made no progress, once that is 2 or more.
    #[serde(default)]
    pub stalled_s: Option<u64>,
    /// What the migration is stalled on. With `null`, the peer is silent or pages are not getting
    /// through.
    #[serde(default)]
    pub stall_cause: Option<StallCause>,
    /// What happened when, in order, by the reporting host's clock.
    pub timeline: Vec<Mark>,
    /// The migration's statistics.
    pub stats: Stats,
    /// The source's end of every bulk stream that it opened, in order of connection.
    #[schema(value_type = Vec<String>)]
    pub stream_addresses: Vec<SocketAddr>,
    /// The source's end of its latest control and urgent connections.
    #[serde(default)]
    pub channels: Channels,
}

impl Migration {
    /// Whether the guest is known to have run on the destination. A source's downtime ends as it hears that.
    pub fn has_resumed(&self) -> bool {
        self.stats.downtime_us.is_some()
            || self.timeline.iter().any(|it| it.milestone == Milestone::Resumed)
    }

    /// In a source's view: whether it failed so late that the destination may have defined the domain.
    pub fn has_failed_in_handover(&self) -> bool {
        let failure = self.failure.as_ref();
        failure.is_some_and(|failure| self.has_paused() || failure.vm_outcome != VmOutcome::Stayed)
    }

    /// In a source's view: whether it has paused the guest for the handover.
    pub fn has_paused(&self) -> bool {
        self.timeline.iter().any(|mark| mark.milestone == Milestone::Paused)
    }
}

/// A remark on a migration's end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Warning {
    /// What happened, for programs.
    pub kind: WarningKind,
    /// What happened, for people.
    pub message: String,
}

/// What a [`Warning`] is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum WarningKind {
    /// The guest shut itself down. It is shut off on the destination if the migration completed, and
    /// otherwise on the source.
    GuestShutDown,
    /// The destination's libvirt refused the domain's definition. The guest runs there as a transient
    /// domain, and the source keeps its definition, without autostart.
    NotDefined,
}

/// What a stalled migration waits for on its source.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum StallCause {
    /// The guest's disk I/O does not finish.
    Disks,
    /// The VMM does not answer.
    Vmm,
}

/// The source's end of the connections that are not bulk streams. `null`: none was opened yet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Channels {
    /// The connection that carries control messages.
    #[schema(value_type = Option<String>)]
    pub control: Option<SocketAddr>,
    /// The connection that carries postcopy's page requests.
    #[schema(value_type = Option<String>)]
    pub urgent: Option<SocketAddr>,
}

/// How far a migration has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Phase {
    /// Connecting.
    Setup,
    /// Waiting for other migrations to leave the link. Dirty tracking has not begun.
    Queued,
    /// Precopy: copying memory while the guest runs on the source.
    Active,
    /// The switchover: the guest is paused, and the source has not yet committed. With QEMU's stream,
    /// a controller shows this until the migration ends.
    Handover,
    /// Committed, with pages still to come.
    PostcopyActive,
    /// Committed, and the peer is silent or no page gets through.
    PostcopyPaused,
    /// The destination holds every page. The source may be switched off.
    Completed,
    /// The migration ended without completing. The failure says what became of the VM.
    Failed,
    /// An operator or the controller ended the migration. The failure says which.
    Cancelled,
}

impl Phase {
    /// The phases of a migration that has not ended.
    pub const UNDER_WAY: [Self; 6] = [
        Self::Setup,
        Self::Queued,
        Self::Active,
        Self::Handover,
        Self::PostcopyActive,
        Self::PostcopyPaused,
    ];

    /// What an operator is shown. An agent reports a committed move as in postcopy, which is how its
    /// controller knows of the commit. But QEMU's stream has sent every page by then.
    pub fn shown_for(self, engine: MigrationEngine) -> Self {
        match (self, engine) {
            (Self::PostcopyActive | Self::PostcopyPaused, MigrationEngine::Libvirt) => {
                Self::Handover
            }
            _ => self,
        }
    }

    /// Whether the migration has ended.
    pub fn is_over(self) -> bool {
        matches!(self, Self::Completed | Self::Failed | Self::Cancelled)
    }
}

/// Why a migration did not complete, and what became of the VM.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Failure {
    /// The cause, for programs.
    pub kind: FailureKind,
    /// What became of the VM, as far as the reporting host can vouch.
    pub vm_outcome: VmOutcome,
    /// The cause, for people.
    pub message: String,
}

impl Failure {
    /// Whether the hosts' stream formats differ, which holds for every VM. Any other incompatibility
    /// is of one VM's RAM. Only the message tells them apart, and every release has these words.
    pub fn is_of_formats(&self) -> bool {
        self.kind == FailureKind::Incompatible && self.message.contains("stream formats differ")
    }
}

/// The causes that call for different remedies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum FailureKind {
    /// An operator asked, or the controller cancelled at a destination whose source never came.
    Cancelled,
    /// The two hosts cannot understand each other. Another destination may do.
    Incompatible,
    /// Postcopy is forbidden and the guest writes too fast.
    NotConverging,
    /// The peer could not be reached, fell silent, or has forgotten the attempt.
    PeerLost,
    /// The guest's process ended.
    GuestExited,
    /// A host's memory, VMM or agent failed.
    Host,
}

/// What became of a VM whose migration did not complete.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum VmOutcome {
    /// The VM never ran on the destination and never will. The source's copy is the VM.
    Stayed,
    /// This host cannot tell whether the VM ran on the destination. It is the only outcome that is
    /// not final.
    InDoubt,
    /// The VM is dead.
    Lost,
}

/// A milestone and its time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Mark {
    /// What happened.
    pub milestone: Milestone,
    /// Microseconds since 1970.
    pub at_us: u64,
}

/// The moments of a migration that others may wait for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Milestone {
    /// Both: the agent accepted the attempt.
    Started,
    /// Source: the streams are up and the first page is being sent.
    Copying,
    /// Source: the guest is being paused.
    Paused,
    /// Both: the commit was recorded.
    Committed,
    /// Destination: the guest resumed.
    Resumed,
    /// Destination: the guest resumed with pages missing.
    Postcopy,
    /// Both: the migration completed, failed or was cancelled.
    Ended,
}

/// What a migration measured. Each host fills in what it knows and leaves the rest zero. The source
/// makes each count that is not marked as the destination's.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Stats {
    /// The size of the guest's RAM.
    pub total_bytes: u64,
    /// Bytes of frames sent.
    pub sent_bytes: u64,
    /// Bytes of RAM still to send, as last measured.
    pub remaining_bytes: u64,
    /// Pages sent as zero markers.
    pub zero_pages: u64,
    /// Pages sent as deltas: only the blocks that had changed since they were last sent.
    #[serde(default)]
    pub delta_pages: u64,
    /// Bytes by which those deltas were shorter than their pages, before any compression.
    #[serde(default)]
    pub delta_saved_bytes: u64,
    /// Bytes by which compression shortened frames.
    #[serde(default)]
    pub compression_saved_bytes: u64,
    /// Bytes a second that reach the destination, as sent: after compression, and without zero pages.
    pub transfer_rate: u64,
    /// Bytes a second that the path to the destination carries when it is kept full. 0: not measured.
    #[serde(default)]
    pub path_rate: u64,
    /// Bytes a second that the guest dirties, of pages that have been sent.
    pub dirty_rate: u64,
    /// The auto-converge throttle: the percentage of time for which the vCPUs are now being
    /// stopped.
    #[serde(default)]
    pub throttle_percent: u8,
    /// The highest that the throttle has been.
    #[serde(default)]
    pub peak_throttle_percent: u8,
    /// Why the guest could not be throttled, when it should have been.
    #[serde(default)]
    pub throttle_refusal: Option<String>,
    /// How long precopy has waited for the guest's disk I/O in all. QEMU's devices stand still
    /// meanwhile, if any disk has `aio = "native"`.
    #[serde(default)]
    pub disk_wait_us: u64,
    /// The longest of those waits.
    #[serde(default)]
    pub longest_disk_wait_us: u64,
    /// Bytes of RAM that were hashed to find its dirty pages, which spares a busy guest the faults of
    /// write tracking. A page counts in each round.
    #[serde(default)]
    pub compared_bytes: u64,
    /// Each round of precopy.
    pub rounds: Vec<Round>,
    /// Bulk streams that were lost or stalled, and replaced.
    pub streams_replaced: u64,
    /// Bulk streams that were taken over from earlier migrations, and needed no handshake.
    #[serde(default)]
    pub kept_streams: u64,
    /// Bytes of RAM that the destination still had from a failed attempt. Of those, only the pages that
    /// had changed were sent again.
    #[serde(default)]
    pub resumed_bytes: u64,
    /// How many times the migration made no progress for 2 s.
    #[serde(default)]
    pub stalls: u64,
    /// Why precopy ended.
    pub switchover_reason: Option<String>,
    /// The downtime: from the pause until the source heard that the guest runs. If the source did not
    /// measure it, the controller gives the longest that it can have been.
    pub downtime_us: Option<u64>,
    /// `downtime_us` was not measured, and is only an upper bound.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_downtime_bound: bool,
    /// The brownout that a switchover would bring, as last forecast.
    #[serde(default)]
    pub brownout_forecast_us: Option<u64>,
    /// Why the brownout missed its goal. Until the migration completes: why it may.
    #[serde(default)]
    pub brownout_miss: Option<BrownoutMiss>,
    /// The brownout: how long the guest ran with pages missing. The controller gives the destination's figure.
    pub postcopy_us: Option<u64>,
    /// Destination: pages fetched on demand.
    pub remote_faults: u64,
    /// Destination: the page-fault latency, from reading a fault until its page was fetched and
    /// mapped.
    pub fault_latency: Option<Latency>,
    /// Destination: copies of pages dropped because a newer or final one was there.
    pub stale_pages: u64,
    /// Destination: about how many bytes of RAM have arrived, if it would keep them for a retry.
    #[serde(default)]
    pub retainable_bytes: u64,
    /// Destination: deltas that did not fit the copy that it held, and whose pages went again whole.
    #[serde(default)]
    pub refused_deltas: u64,
    /// The source's counts and rounds are not known in full, so each is only a lower bound, and its
    /// rates are not final. Its agent restarted meanwhile, or its report of the end is not at hand.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lacks_source_counts: bool,
    /// The same of the destination's counts.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lacks_destination_counts: bool,
}

/// Why a brownout was longer than its goal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum BrownoutMiss {
    /// The guest writes faster than the link can send, so precopy could not converge.
    DirtyRate,
    /// Further rounds of precopy no longer shortened the forecast.
    NoProgress,
    /// An operator forced postcopy.
    Forced,
    /// Precopy had done its part, but postcopy was slower than the goal allows.
    SlowPostcopy,
}

impl BrownoutMiss {
    /// Every cause.
    pub const ALL: [Self; 4] =
        [Self::DirtyRate, Self::NoProgress, Self::Forced, Self::SlowPostcopy];
}

/// Percentiles of a latency, to within 1%.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Latency {
    /// The median.
    pub p50_us: u64,
    /// The 99th percentile.
    pub p99_us: u64,
    /// The longest.
    pub max_us: u64,
}

/// One round of precopy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Round {
    /// Pages sent in the round.
    pub pages: u64,
    /// How long the round took.
    pub duration_us: u64,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_limit_on_throttling_is_below_100_and_its_default_is_left_out() {
        let read =
            |percent| serde_json::from_str(&format!(r#"{{"max_throttle_percent": {percent}}}"#));
        let parameters: Parameters = read(50).unwrap();
        assert!(read(100).is_err_and(|error| error.to_string().contains("0 to 99")));
        let is_sent = |parameters| serde_json::to_string(&parameters).unwrap().contains("throttle");
        assert!(is_sent(parameters) && !is_sent(Parameters::default()));
    }
}
