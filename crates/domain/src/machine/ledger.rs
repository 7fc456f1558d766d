//! What a host has recorded of a move, as the machine sees it.

use decant_vmm::PostMortem;

/// A destination's record. It outlives the agent, and not the host's power.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Ledger {
    /// Whether Finish may have been sent, after which anyone can resume the guest.
    pub has_finish_begun: bool,
    /// Whether the guest is this host's. The source then never gets it back.
    pub may_have_run: bool,
    /// Whether the guest has been seen to run. Any pause since is someone else's.
    pub has_resumed: bool,
    /// Whether the guest was paused before the move, which then resumes it on neither host.
    pub stays_paused: bool,
    /// Whether only someone else's resume can have broken the seal.
    pub is_sealed: bool,
    /// Whether libvirt has the definition for good, with its autostart and checkpoints.
    pub is_settled: bool,
}

/// One change to a [`Ledger`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Entry {
    FinishBegun,
    /// The move's QEMU has ended, or is doomed, and nobody has used its guest.
    Unused,
    MayHaveRun,
    /// QEMU has refused decant's first resume.
    HasNotRun,
    SealBroken,
    Resumed,
    Settled,
}

impl Ledger {
    pub fn with(self, entry: Entry) -> Self {
        match entry {
            Entry::FinishBegun => Self { has_finish_begun: true, ..self },
            Entry::Unused => Self { has_finish_begun: false, ..self },
            Entry::MayHaveRun => Self { may_have_run: true, ..self },
            Entry::HasNotRun => Self { may_have_run: false, ..self },
            Entry::SealBroken => Self { is_sealed: false, ..self },
            Entry::Resumed => Self { has_resumed: true, ..self },
            Entry::Settled => Self { is_settled: true, ..self },
        }
    }

    /// Once QEMU has been killed. Nothing is proven if it has yet to die of that.
    pub fn post_mortem(self, is_alive: bool) -> PostMortem {
        match self {
            Self { may_have_run: true, .. } => PostMortem::MayHaveRun,
            Self { has_finish_begun: false, .. } if !is_alive => PostMortem::NeverRan,
            _ => PostMortem::Untraced,
        }
    }
}
