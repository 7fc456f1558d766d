//! The agent's API. Operators may read; only controllers may command. Every command is safe to
//! repeat.
//!
//! Its routes are listed in `decant_http::routes`.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::disks::Image;
use crate::memory::HugePages;
use crate::seeds::HostSeeds;
use crate::steps::HostSteps;
use crate::traits::{DomainNeeds, FreeDisk, Traits};
pub use crate::verdict::{Doubt, Verdict};
use crate::{Migration, MigrationId, Parameters, Phase, Stats, Vm, VmSpec};

/// No clock is this far ahead of another: 557 years, while Linux's clock ends in 2262.
pub const MAX_CLOCK_SKEW_MS: u64 = 1 << 44;

/// The highest epoch or term that is accepted from a host's report, at the time of day `now_ms`. It
/// keeps a lying host from exhausting those counters.
///
/// The limit rises by one each millisecond, faster than migrations raise epochs. So a host whose
/// epoch was pushed right up to it is still believed after the next migration, which a fixed limit
/// would not allow.
pub fn counter_limit(now_ms: u64) -> u64 {
    now_ms.saturating_add(MAX_CLOCK_SKEW_MS)
}

/// The part of a [`Report::boot_id`] that stays if a host loses its records without a reboot.
pub fn boot_of(boot_id: &str) -> &str {
    boot_id.split_once('.').map_or(boot_id, |(boot, _)| boot)
}

/// An agent's full report of its host.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Report {
    /// The host's name.
    pub host: String,
    /// The agent's release.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub version: Option<String>,
    /// The host's kernel, as `uname -r` gives it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kernel: Option<String>,
    /// Changes when the host loses its records, as in a reboot, but not when its agent restarts.
    /// If it is known not to have rebooted, the part before any `.` stays.
    pub boot_id: String,
    /// How often systemd has soft-rebooted the host in this boot of its kernel. Before version 256 it
    /// keeps no count, which gives 0. Absent if systemd does not run the host, or did not answer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub soft_reboots: Option<u32>,
    /// Taken before anything else in the report was read.
    pub watermark: Watermark,
    /// The limit on the sum of its VMs' memory.
    pub capacity_mib: u64,
    /// The limits on each kind of that memory. Without them, domains are not marked with their kind.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub memory_pools: Option<MemoryPools>,
    /// The huge pages that guests may have, used or free, by size and NUMA node.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub huge_pools: Vec<HugePages>,
    /// The port on which the agent accepts migration connections.
    pub stream_port: u16,
    /// The stream features that the agent supports.
    pub features: Vec<String>,
    /// Which migration parameters the agent knows, and what they mean to it.
    #[serde(default)]
    pub parameters_version: u8,
    /// Always true.
    #[serde(default)]
    pub verifies_disks: bool,
    /// Always true. A controller of 0.3.0 orders QEMU's stream in place of the engine only if it is.
    #[serde(default)]
    pub can_fall_back: bool,
    /// The domains that the engine cannot bring to this host.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub engine_refusals: Vec<EngineRefusal>,
    /// Whether libvirt refuses to start domains here. Absent if the agent cannot make it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub refuses_starts: Option<bool>,
    /// Whether a controller has drained the host, and none has opened it since. It outlasts a reboot.
    /// Absent if the agent has no libvirt or cannot keep the record.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub was_drained: Option<bool>,
    /// The names, by UUID, of the domains that a controller has had shut down, and has neither started
    /// nor given up since. It outlasts a reboot. Absent if the agent cannot tell.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shut_down: Option<BTreeMap<String, String>>,
    /// Whether `shutdown` has been told to reboot the host, or to switch it off, at some later time.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_shutdown_scheduled: bool,
    /// The steps by which the host patches itself, if it has any. Absent from a delta if they have not changed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub steps: Option<HostSteps>,
    /// The cloud that places VMs on this host, and how that is known. A controller puts none here.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cloud: Option<String>,
    /// What the host has for domains. Absent from a delta if it has not changed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub traits: Option<Traits>,
    /// What the host's domains need. Absent in the same cases, and until the agent has scanned them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub needs: Option<DomainNeeds>,
    /// Which of libvirt's domains are shut off or transient. Absent in the same cases.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub definitions: Option<Definitions>,
    /// The major, minor and micro version of the QEMU that libvirt would start.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub qemu_version: Option<[u16; 3]>,
    /// The space for copied disks, where the agent can tell.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub free_disk: Vec<FreeDisk>,
    /// The seeds that it keeps and sends. Absent if the agent takes no orders for seeds.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub seeds: Option<HostSeeds>,
    /// The VMMs that the agent can launch.
    pub vmms: Vec<String>,
    /// The highest epoch that the agent remembers, of any VM. An attempt above that is never stale
    /// here.
    #[serde(default)]
    pub highest_epoch: u64,
    /// The host's copies of VMs.
    pub vms: Vec<Vm>,
    /// Why the host may have guests that `vms` does not list, and what to do. It cannot be drained.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unlisted: Option<String>,
    /// The [`Watermark::clock_us`] at which the latest good scan of libvirt's domains began. `vms` may
    /// lack what others have done to them since.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub scanned_us: Option<u64>,
    /// Whether domains run here that `vms` lacks, since the agent has yet to make its first scan.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_unscanned_domains: bool,
    /// The host's migrations in and out: all that are under way, and the latest that ended.
    pub migrations: Vec<Migration>,
    /// The moves that left a domain's definition here, and do not know what became of the VM.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub untidy: Vec<MigrationId>,
    /// Moves to this host that it no longer lists, and whose guests it knows never to have run here.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub never_ran: Vec<MigrationId>,
    /// Moves to this host whose domains it refuses to start, until it is [told](Tidy) their verdicts.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub doubts: Vec<Doubt>,
    /// What became of the copies that the latest moves from this host left held.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub verdicts: Vec<Verdict>,
    /// Sampled memory statistics of the running guests, by VM name.
    #[serde(default)]
    pub memory_stats: BTreeMap<String, MemoryStats>,
}

/// A host's two kinds of memory. The kernel sets huge pages aside, and no other guest can use them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MemoryPools {
    /// The limit on the VMs that have no huge pages.
    pub ordinary_mib: u64,
    /// The size of the pool of huge pages, used or free.
    pub huge_mib: u64,
}

/// The names, sorted, of a host's domains that either run or are defined, but not both.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Definitions {
    /// Those that are defined, and do not run.
    pub shut_off: Vec<String>,
    /// Those of them that have crashed.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub crashed: Vec<String>,
    /// Those that run, and would be gone after a shutdown.
    pub transient: Vec<String>,
    /// Why one that does not run, or storage that it serves, keeps the host from being drained, and what to do.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub drain_blocker: Option<String>,
    /// The IDs of Nova's suspended servers, if they are all that `drain_blocker` is about.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub suspended: Vec<String>,
}

/// What a controller knows as it has a host refuse starts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RefuseStarts {
    /// The IDs of the suspended servers that Nova will not resume, since they are locked for the drain.
    pub locked_servers: Vec<String>,
}

/// The reason with which an operator locks a suspended server in Nova, to leave it on a drained host.
pub const LOCK_REASON: &str = "decant";

/// Why Nova's suspended `servers` keep their host from being drained.
pub fn why_suspended(servers: &str) -> String {
    format!(
        "a server is suspended there, and Nova would delete its saved RAM if a drained host refused \
         its resume; say `openstack server resume {servers}`, and the drain moves it, or with \
         [openstack], `openstack server lock --reason {LOCK_REASON} {servers}`, and it stays suspended"
    )
}

/// One of the doctor's checks that a host has failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FailedCheck {
    /// What was checked.
    pub check: String,
    /// The cause and the remedy.
    pub detail: String,
}

/// Why decant's engine cannot bring a domain to a host.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EngineRefusal {
    /// The domain's name. Without one, it holds for every domain.
    pub vm: Option<String>,
    /// The cause.
    pub why: String,
}

/// What has changed since a host's last report. Most of a report is the same as in the last, and a
/// controller hears hundreds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Delta {
    /// The new report, with only those VMs and migrations that are new or differ.
    pub report: Report,
    /// The VMs that the report no longer lists.
    pub vms_gone: Vec<String>,
    /// The migrations that the report no longer lists.
    pub migrations_gone: Vec<MigrationId>,
    /// The report leaves out its `memory_stats`, and the last ones stand. See [`Pace::stats_ms`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub keeps_memory_stats: bool,
}

/// How seldom a reader of deltas wants the figures that change all the time. Any other change is
/// sent at once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(default)]
pub struct Pace {
    /// The time between reports of a migration's progress. It is kept within 100 to 900.
    pub progress_ms: u64,
    /// The time between reports of `memory_stats`, while those are of the same VMs.
    pub stats_ms: u64,
}

impl Delta {
    /// The delta that turns `old` into `new`.
    pub fn between(old: &Report, new: &Report) -> Self {
        let (vms, vms_gone) = compare(&old.vms, &new.vms, |vm| &vm.spec.name);
        let (migrations, migrations_gone) = compare(&old.migrations, &new.migrations, |it| &it.id);
        let report = Report {
            host: new.host.clone(),
            version: new.version.clone(),
            kernel: new.kernel.clone(),
            boot_id: new.boot_id.clone(),
            features: new.features.clone(),
            engine_refusals: new.engine_refusals.clone(),
            cloud: new.cloud.clone(),
            shut_down: new.shut_down.clone(),
            steps: new.steps.as_ref().filter(|_| new.steps != old.steps).cloned(),
            traits: new.traits.as_ref().filter(|_| new.traits != old.traits).cloned(),
            needs: new.needs.as_ref().filter(|_| new.needs != old.needs).cloned(),
            definitions: new
                .definitions
                .as_ref()
                .filter(|_| new.definitions != old.definitions)
                .cloned(),
            huge_pools: new.huge_pools.clone(),
            free_disk: new.free_disk.clone(),
            seeds: new.seeds.clone(),
            vmms: new.vmms.clone(),
            vms,
            unlisted: new.unlisted.clone(),
            migrations,
            untidy: new.untidy.clone(),
            never_ran: new.never_ran.clone(),
            doubts: new.doubts.clone(),
            verdicts: new.verdicts.clone(),
            memory_stats: new.memory_stats.clone(),
            ..*new
        };
        Self { report, vms_gone, migrations_gone, keeps_memory_stats: false }
    }
}

/// The items that are new or differ, and the keys of those that are gone.
fn compare<T, K>(old: &[T], new: &[T], key: fn(&T) -> &K) -> (Vec<T>, Vec<K>)
where
    T: Clone + PartialEq,
    K: Clone + PartialEq,
{
    let changed = new.iter().filter(|item| !old.contains(item));
    let gone = old.iter().map(key).filter(|&known| !new.iter().any(|item| key(item) == known));
    (changed.cloned().collect(), gone.cloned().collect())
}

/// Estimates from a sample of a guest's pages, by which a drain is planned.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MemoryStats {
    /// Bytes of the guest's pages that are not zero.
    pub nonzero_bytes: u64,
    /// The dirty rate in bytes a second, measured over half a second.
    pub dirty_rate: u64,
}

/// Orders a report against the host's other reports and the commands that it was given.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Watermark {
    /// The host's monotonic clock. The report shows all that happened before.
    pub clock_us: u64,
    /// The highest [`FencingToken::term`] that the agent has seen.
    pub term: u64,
    /// The highest [`FencingToken::store_revision`] that it has seen in that term.
    #[serde(default)]
    pub store_revision: u64,
    /// Commands being carried out, whose effects the report may not show yet.
    pub busy: usize,
}

/// A controller's proof that it still leads, sent as JSON in the header `decant-fence`.
///
/// An agent refuses a command from an earlier term than the latest it has seen. A host that has
/// just booted has seen none, so a token also expires, by the agent's own clock, before the
/// leader's lease does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FencingToken {
    /// Raised by each new leader.
    pub term: u64,
    /// Starts each term at random, and is raised by each save to the store. A store that never had
    /// this term and revision was lost, or restored from an old copy.
    #[serde(default)]
    pub store_revision: u64,
    /// The host's [`Report::boot_id`].
    pub boot_id: String,
    /// The last [`Watermark::clock_us`] at which the command may be accepted.
    pub until_us: u64,
}

/// One attempt to move a VM. The destination is told first, then the source.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Attempt {
    /// The migration's ID.
    pub id: MigrationId,
    /// A secret, 32 hexadecimal digits, that every connection of this attempt must show.
    pub ticket: String,
    /// The VM.
    pub vm: VmSpec,
    /// The VM's new epoch, which is above that of the source's copy.
    pub epoch: u64,
    /// The host that the VM leaves.
    pub source: String,
    /// The host that the VM goes to.
    pub destination: String,
    /// The migration's parameters.
    pub parameters: Parameters,
    /// Whether the controller says when the source is lost. The destination then ends no guest for
    /// silence by itself.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub timed_by_controller: bool,
}

/// Why a controller holds the source of a postcopy to be lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum SourceLoss {
    /// Nothing has answered at its address for the postcopy timeout.
    Silent,
    /// It has a new boot ID.
    Rebooted,
    /// It no longer has the copy, or the migration's record.
    PagesGone,
    /// An operator has removed it, and so vouched that it is off.
    Removed,
}

/// Tells a destination that no more pages will come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SourceLost {
    /// What the controller has seen.
    pub evidence: SourceLoss,
}

impl Attempt {
    /// The migration's status before anything has happened.
    pub fn unstarted(&self, stats: Stats) -> Migration {
        Migration {
            id: self.id,
            vm: self.vm.name.clone(),
            epoch: self.epoch,
            source: self.source.clone(),
            destination: self.destination.clone(),
            parameters: self.parameters,
            engine: self.vm.engine().unwrap_or_default(),
            phase: Phase::Setup,
            failure: None,
            resume_error: None,
            warning: None,
            stalled_s: None,
            stall_cause: None,
            timeline: Vec::new(),
            stats,
            stream_addresses: Vec::new(),
            channels: Default::default(),
        }
    }
}

/// A libvirt domain, as its source describes it for one attempt. It may hold passwords.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Offer {
    /// The running domain, as libvirt's Begin gave it.
    pub xml: String,
    /// Begin's notes to the destination's libvirt.
    pub cookie: String,
    /// The domain's definition, unless it is transient.
    pub definition: Option<String>,
    /// Whether it starts when its host boots.
    pub autostart: bool,
    /// The XML of each of its checkpoints, parents first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub checkpoints: Vec<String>,
    /// QEMU's names for the blocks of guest RAM, sorted.
    // Left out for a stream, so that an agent which knows no `stream` cannot read the offer.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub regions: Vec<String>,
    /// Set if someone has paused the guest, which must stay so. It then takes the place of `regions`,
    /// so that an agent which would resume the guest cannot read the offer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub paused_regions: Option<Vec<String>>,
    /// The bytes in each of its other blocks, by name: ROMs, flash, video memory and ACPI tables.
    pub small_blocks: BTreeMap<String, u64>,
    /// Set if QEMU's own stream is to carry the domain, which then needs no regions and no blocks.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stream: Option<crate::stream::Stream>,
    /// Where each copied qcow2 disk has data, by its name in the guest, so that its copy can be laid out.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[schema(value_type = BTreeMap<String, Vec<Vec<u64>>>)]
    pub outlines: BTreeMap<String, crate::disks::Outline>,
}

impl Offer {
    /// Whether the guest is paused, and must stay so.
    pub fn is_paused(&self) -> bool {
        self.paused_regions.is_some()
    }

    /// QEMU's names for the blocks of guest RAM, sorted.
    pub fn region_names(&self) -> &[String] {
        self.paused_regions.as_ref().unwrap_or(&self.regions)
    }
}

/// What a source has set up, for a controller to carry to the destination.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Offered {
    /// The domain.
    #[serde(flatten)]
    pub offer: Offer,
    /// Its marked disks. A source of 0.3.0 marks them only in a call of its own.
    #[serde(default)]
    pub images: Option<Vec<Image>>,
}

/// Asks a destination to prove that it has a VM's [disks](crate::disks).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct IncomingDisks {
    /// The attempt.
    pub attempt: Attempt,
    /// What its source has marked.
    pub images: Vec<Image>,
}

/// Where a host takes migration connections.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StreamPort {
    /// The host's name, as in its certificate.
    pub host: String,
    /// The address and port.
    #[schema(value_type = String)]
    pub address: SocketAddr,
}

/// Asks a source what a destination would need for one of its VMs. Nothing is started or claimed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Rehearsal {
    /// Names the marks, as an attempt's ID does.
    pub id: MigrationId,
    /// The VM.
    pub vm: VmSpec,
}

/// What a destination would need for a VM.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Needs {
    /// The VM.
    pub vm: VmSpec,
    /// What its source has marked.
    pub images: Vec<Image>,
    /// The disks of other VMs that the same dry run would copy to the destination. The controller adds them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub other_copies: Vec<Image>,
    /// For a domain.
    pub offer: Option<Offer>,
    /// As in the offer's stream. A destination of 0.3.0 reads them only here.
    #[schema(value_type = Vec<String>)]
    pub images_with_bitmaps: Vec<std::path::PathBuf>,
}

/// The answer of a destination that would take a VM.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Consent {
    /// Why the domain could come only by libvirt's own migration.
    pub engine_refusal: Option<String>,
    /// Always true. A controller of 0.3.0 refuses some domains to a destination that does not say so.
    #[serde(default)]
    pub is_current: bool,
}

/// Tells the destination to prepare for a domain.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct IncomingDomain {
    /// The attempt.
    pub attempt: Attempt,
    /// What its source offered.
    pub offer: Offer,
    /// The disks to verify first. A controller of 0.3.0 sends them in a call of its own.
    #[serde(default)]
    pub images: Vec<Image>,
}

/// Tells a host on which a domain's QEMU ended in mid-move how the other host fared.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Tidy {
    /// True removes its definition. False gives it its autostart back, or lets a destination start it.
    pub is_elsewhere: bool,
}

/// A destination's answer to another host, which has no report to read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Accepted {
    /// See [`Report::stream_port`].
    pub stream_port: u16,
}

/// Asks a destination what it has at the paths of a domain's images, for a caller of the proxy.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct GrantedDisks {
    /// The secret behind the grant. A request without one is refused.
    pub ticket: Option<String>,
    /// The domain's UUID.
    pub uuid: String,
    /// What its source has marked.
    pub images: Vec<Image>,
    /// A migration that the source means to leave to libvirt. A request with one is refused.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub watch: Option<MigrationId>,
}

/// What one host of a move tells the other, which may have lost its own record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Arrival {
    /// The move has not ended here.
    Pending,
    /// This host got the whole VM. A source says so once it runs the VM again after a failed handover.
    Completed,
    /// The guest never ran here, and never will.
    NeverRan,
    /// A source says so if its copy will never run again, or the move has ended before its handover.
    Ceded,
    /// The guest ran on this host, and has ended there. Its copied disks are the newest, and are kept.
    Lost,
    /// This host cannot tell whether the guest ran there, or has no record of the move.
    Unknown,
}

/// Tells the source to start.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Outgoing {
    /// What the destination was told to expect.
    pub attempt: Attempt,
    /// The address at which the destination accepts migration connections.
    #[schema(value_type = String)]
    pub address: SocketAddr,
}

/// Resolves a `held` copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Resolve {
    /// The epoch of the copy meant, so that a late request cannot touch another.
    pub epoch: u64,
    /// True resumes the copy: the caller vouches that the VM never ran elsewhere. False discards
    /// it.
    pub resume: bool,
    /// With a discard: another host has the whole VM, so a domain's definition goes too.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_elsewhere: bool,
}
