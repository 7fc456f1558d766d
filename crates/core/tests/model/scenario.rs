//! The size of a world, and what may go wrong in it.

use decant_core::Carrier;
use decant_protocol::Page;
use decant_protocol::handshake::ZeroPages;

#[derive(Clone, Debug)]
pub struct Scenario {
    pub carrier: Carrier,
    /// The guest's memory at the start, a byte for each page. Zero is a hole.
    pub ram: Vec<u8>,
    /// The pages that the guest uses.
    pub hot: Vec<Page>,
    /// The pages of a chunk, which are armed, scanned and cut together.
    pub stride: u32,
    pub streams: u32,
    pub rounds: u8,
    pub postcopy: bool,
    pub deltas: bool,
    /// Whether the hosts have agreed on clean lists in later sessions.
    pub late_clean_lists: bool,
    /// The destination's format. The source sends markers.
    pub zero_pages: ZeroPages,
    /// How often the guest writes or faults, on both hosts together.
    pub accesses: u32,
    pub faults: u32,
    /// Whether faults strike agents, guests and hosts, or only the network.
    pub hosts_fail: bool,
    pub bug: Option<Bug>,
}

/// A mistake that is made on purpose, to show that the checks would find it. Those of the handover
/// tamper with the real one's inputs or outputs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    LastCopyToArriveWins,
    BulkOverwritesFinalPages,
    LastScanSkipped,
    UnarmedChunkTrusted,
    HolesFoundBeforeArming,
    ZeroMarkersDropped,
    FinalBitsForgotten,
    LostBatchesForgotten,
    RestartDoesNotResume,
    RestartRenounces,
    LostGuestSpared,
    HandshakeSkipped,
    TimeoutResumes,
    CommitNotRecorded,
    CompletedBeforeWhole,
    CommitBeforeSettled,
    DeltaOnWrongBase,
    PatchedPageUnchecked,
    RefusalIgnored,
    MarkerIgnored,
    ProofForged,
    GivenBackUnasked,
    HoldEndsAtLoaded,
    CancelAnsweredLate,
    NoGuard,
    GuardIgnoresMarker,
    CommitIgnoresMarker,
    GuardOutlivesAttempt,
    StreamOutlivesResume,
    StreamRecordedAsPrecopy,
}

impl Scenario {
    /// One page, written once, and no faults.
    pub fn smallest() -> Self {
        Self {
            carrier: Carrier::Engine,
            ram: vec![1],
            hot: vec![0],
            stride: 1,
            streams: 2,
            rounds: 1,
            postcopy: true,
            deltas: false,
            late_clean_lists: false,
            zero_pages: ZeroPages::Markers,
            accesses: 1,
            faults: 0,
            hosts_fail: false,
            bug: None,
        }
    }

    pub fn pages(&self) -> u32 {
        self.ram.len() as u32
    }

    pub fn has(&self, bug: Bug) -> bool {
        self.bug == Some(bug)
    }
}
