//! One attempt to move a VM, whichever engine makes it.

use decant_api::{Migration, MigrationId, Problem, ProblemKind};
use decant_engine::{LocalState, Move};

/// See the [module](self).
pub trait Moving: Send + Sync {
    fn id(&self) -> MigrationId;

    /// The migration's status so far.
    fn migration(&self) -> Migration;

    /// What has become of this host's copy.
    fn local_state(&self) -> LocalState;

    /// If this succeeds at the source, the VM will not be handed over.
    fn cancel(&self) -> Result<(), Problem>;

    /// Ends precopy now.
    fn start_postcopy(&self) -> Result<(), Problem>;
}

impl Moving for Move {
    fn id(&self) -> MigrationId {
        self.id()
    }

    fn migration(&self) -> Migration {
        self.migration()
    }

    fn local_state(&self) -> LocalState {
        self.local_state()
    }

    fn cancel(&self) -> Result<(), Problem> {
        self.cancel().map_err(from_engine)
    }

    fn start_postcopy(&self) -> Result<(), Problem> {
        self.start_postcopy().map_err(from_engine)
    }
}

pub fn from_engine(error: decant_engine::Error) -> Problem {
    use decant_engine::Error::{
        Duplicate, Ended, NoPostcopy, NotSource, PostcopyBarred, Streams, TooLate,
    };
    match error {
        Streams(_) | NotSource | NoPostcopy | PostcopyBarred(_) => {
            Problem::new(ProblemKind::Invalid, error)
        }
        Duplicate(_) | TooLate(_) | Ended => Problem::new(ProblemKind::Conflict, error),
        _ => internal(error),
    }
}

pub fn internal(cause: impl ToString) -> Problem {
    Problem::new(ProblemKind::Internal, cause)
}
