//! What carries a guest's RAM. The handover is the same for either.

use decant_api::MigrationEngine;
use decant_protocol::handover::source::Step;

/// What carries a guest's RAM.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Carrier {
    /// decant's own page path.
    #[default]
    Engine,
    /// QEMU's own stream. It sends every page before the commit, and pauses the guest by itself at
    /// any moment of precopy. The session then carries only the handover's messages.
    Qemu,
}

impl Carrier {
    /// The step that a source records before the attempt begins.
    ///
    /// A guest may be paused only once `Pausing` is on record, since only then does the guard stand
    /// in for an agent that is frozen. So QEMU's stream begins with that.
    pub fn first_record(self) -> Step {
        match self {
            Self::Engine => Step::Precopy,
            Self::Qemu => Step::Pausing,
        }
    }
}

impl From<MigrationEngine> for Carrier {
    fn from(engine: MigrationEngine) -> Self {
        match engine {
            MigrationEngine::Decant => Self::Engine,
            MigrationEngine::Libvirt => Self::Qemu,
        }
    }
}
