//! Deliberate bugs, each of which the lab's checker must catch.
//!
//! Without the feature `armed`, every [`Sabotage`] is the constant `false` and compiles to nothing.
//! `make test` builds with it in `target/sabotage`, where [`VARIABLE`] chooses one by name.

#[cfg(all(feature = "armed", not(debug_assertions)))]
compile_error!("sabotage corrupts guests, so a release build cannot have it");

use std::sync::OnceLock;
use std::time::Duration;

/// The environment variable that an armed build reads.
// Unset by default: see the feature `armed` in this crate's Cargo.toml.
pub const VARIABLE: &str = "DECANT_SABOTAGE";

/// Whether this is such a build.
pub const IS_ARMED: bool = cfg!(feature = "armed");

/// One safeguard taken away.
#[derive(Clone, Copy, Debug)]
pub enum Sabotage {
    /// A straggler's copy of a page replaces that of a later round.
    FenceRemoved,
    /// The guest sees a page before its contents are in place.
    PublishedEarly,
    /// A second final copy overwrites a page that the guest may have written.
    BulkOverFinal,
    /// Every page passes for clean at the pause.
    LastScanSkipped,
    /// A chunk that was never write-protected passes for clean, as the kernel may say of one.
    UnarmedChunkTrusted,
    /// A page that became zero keeps its old contents.
    ZeroMarkerDropped,
    /// The source runs its guest again after the commit.
    SourceResumed,
    /// An incoming guest closes its userfaultfd, so that its agent's is the last.
    UserfaultfdClosed,
    /// The source takes a copy that was lost for a base, and the destination [goes along](Self::accepts_any_base).
    DeltaOnWrongBase,
    /// The source remembers the tags of the guest's live page, not of the copy that it sent. The
    /// destination goes along with that too.
    TagFromLivePage,
    /// The copies of a domain's local disks end as soon as they have caught up, ten seconds before the pause.
    MirrorEndsEarly,
    /// A seeding adds its first bitmap only after its first pass.
    SeedBitmapLate,
    /// A seeding drops each bitmap a second before the next one, or the mirror, starts.
    SeedBitmapGap,
    /// A seeding reads a bitmap's blocks before the next bitmap, or the mirror, starts.
    SeedReadBeforeFreeze,
    /// The mirror runs beside a seeding's last pass.
    MirrorNotHeld,
    /// A seeding reads a qcow2 image by tables that QEMU has not written out.
    SeedTablesUnflushed,
    /// A seeding reads through the page cache.
    SeedReadsCache,
    /// What the guest wrote between a seeding's passes and the mirror's start is not sent.
    SeedLastPassSkipped,
    /// A seeding writes into a qcow2 copy's file while the mirror may free its clusters.
    SeedWritesUnderMirror,
    /// Without `PAGEMAP_SCAN`: a whole range is protected after its scan, and not only what that found.
    ProtectedBeyondScan,
    /// Without `WP_ASYNC`: a page is protected again after its first write by vhost's worker.
    VhostWritesIgnored,
    /// A compared chunk that goes over to pages is protected after its last comparison, and not before.
    ComparedBeforeProtected,
    /// That comparison does not wait for the disk reads that began before the protection.
    ComparedBeforeDisks,
    /// The source remembers the digest of the guest's live page, not of the copy that it sent.
    DigestFromLivePage,
    /// A page that is read again, to be retransmitted, keeps the digest of its earlier copy.
    DigestOutlivesItsCopy,
    /// A compared chunk whose huge mapping is gone passes for clean, as the kernel may say of one.
    UnmappedChunkTrusted,
    /// A frame that an earlier move left on a kept stream is taken for this move's.
    ForeignFrameTaken,
    /// A page that a failed attempt left is taken for the source's, whatever its digest.
    RemnantTrusted,
    /// A page that a failed attempt left passes for one of zeros, so a zero marker leaves it there.
    RemnantPassesForZeros,
    /// Page tables track a domain that needs QEMU's own dirty log, and no sample of pages is compared.
    QemuLogUnused,
    /// QEMU's own dirty log never has a page with an even number.
    LogMissesPages,
    /// What a vhost-user backend writes after the pause is not sent.
    LateRequestsIgnored,
    /// A disk's block of a broken session is written after a later session's.
    LateBlocksLand,
    /// A pass of disk blocks ends with no flush.
    SeedNotFlushed,
    /// A pass leaves out blocks of zeros, though the copy holds something else there.
    StaleBlocksKept,
    /// It does so only for blocks that a broken session may have written.
    ResentZerosLeftOut,
    /// The relay lets a mirror's flush overtake the writes that it has answered early.
    FlushPassesWrites,
    /// It answers the flush itself.
    FlushAnsweredEarly,
    /// It lets a request overtake such a write to the same blocks.
    OverlapsUnordered,
    /// It takes no notice when such a write fails.
    FailedWriteForgotten,
    /// A seed that someone has written to is taken to lack only what its source has recorded.
    ChangedSeedTrusted,
    /// A bitmap that a restart or a block job has ended passes for one that has recorded nothing.
    LostBitmapTrusted,
    /// A bitmap is trusted though its disk has shrunk, and grown again.
    ShrunkDiskTrusted,
    /// A seed keeps the disk's real name if its move ends before Prepare has.
    LentSeedForgotten,

    // These were real bugs once, and are for the simulator. The journal has them under the ids given.
    /// F3: a few failed dials end a session whose connections work.
    RedialsEndSession,
    /// F4: the answer to a fetch is taken as delivered, and the urgent connection has no timeout.
    FetchesTrusted,
    /// F5: pings count as progress, even while no page gets through.
    PingsAreProgress,
    /// A1: any message from the destination answers the control connection's ping.
    AnyMessageIsPong,
    /// A2: a new session sends no page until the bitmap of final pages has come.
    SessionWaitsForFinals,
    /// A3: a connection that times out is closed before its replacement works.
    TimeoutCloses,
    /// S1: a held copy gives up on hearing that the destination has loaded the guest.
    HoldEndsAtLoaded,
    /// S2: retransmissions go to the urgent connection, which no timeout of a batch judges.
    RetransmitsOnUrgent,
    /// Two copies: a new agent believes a record that was rolled back under a live guest.
    OldRecordTrusted,
    /// DS1: a destination takes a QEMU that libvirt is ending for one whose guest has run.
    StateProvesRun,
    /// SS1: a source examines a domain before it opens the job, and does not ask whether the QEMU is the same.
    LooksBeforeLock,
    /// SO7: a destination in doubt lets anyone start the domain.
    DoubtAllowsStarts,
    /// The guest of `make page-soak` has its pages read while its disk may still be writing them.
    DiskReadsIgnored,
}

impl Sabotage {
    /// Whether this is the bug to have.
    #[inline(always)]
    pub fn is_on(self) -> bool {
        static IS_ON: [OnceLock<bool>; 256] = [const { OnceLock::new() }; _];
        let is_chosen = || std::env::var(VARIABLE).is_ok_and(|it| it == format!("{self:?}"));
        IS_ARMED && *IS_ON[self as usize].get_or_init(is_chosen)
    }

    /// Whether a delta on another base is taken unchecked. Either of the destination's checks would
    /// stop the source's bugs with deltas, and leave the checker nothing to catch.
    #[inline(always)]
    pub fn accepts_any_base() -> bool {
        Self::DeltaOnWrongBase.is_on() || Self::TagFromLivePage.is_on()
    }

    /// If it is, does `harm` at a `chance`, then stalls as a preempted thread might, so that it shows.
    #[inline(always)]
    pub fn strike<T>(self, chance: bool, harm: impl FnOnce() -> T) {
        if self.is_on() && chance {
            harm();
            std::thread::sleep(Duration::from_micros(200));
        }
    }
}
