//! Why a domain's move did not start. Either way the domain is as it was.

use decant_api::{Problem, ProblemKind};

/// One way to move cannot carry the domain, and nothing is known against the move itself.
///
/// No error converts to this. Each place that lets another way be tried says so.
#[derive(Debug)]
pub struct CannotCarry(pub Problem);

#[derive(Debug)]
pub enum StartError {
    /// The next way may be tried: QEMU's stream, after the engine.
    CannotCarry(CannotCarry),
    /// No other way may be. So it is with every refusal, and every error of an unknown cause.
    Unsafe(Problem),
}

impl<E: Into<Problem>> From<E> for StartError {
    fn from(error: E) -> Self {
        Self::Unsafe(error.into())
    }
}

impl StartError {
    pub fn cannot_carry(why: impl ToString) -> Self {
        Self::CannotCarry(CannotCarry(Problem::new(ProblemKind::Invalid, why)))
    }

    pub fn of_carrier(error: decant_vmm::Error) -> Self {
        use decant_vmm::Error::{CannotCarry, Untested};
        match error {
            CannotCarry { .. } | Untested(_) => Self::cannot_carry(error),
            _ => Self::Unsafe(Problem::new(ProblemKind::Internal, error)),
        }
    }

    /// What a controller is told. It chooses the way itself.
    pub fn into_problem(self) -> Problem {
        let (Self::CannotCarry(CannotCarry(problem)) | Self::Unsafe(problem)) = self;
        problem
    }

    /// What a destination tells its source.
    pub fn into_answer(self) -> Problem {
        match self {
            Self::CannotCarry(CannotCarry(why)) => Problem::new(ProblemKind::NoRoom, why),
            Self::Unsafe(problem) => Problem { kind: ProblemKind::Conflict, ..problem },
        }
    }

    /// Reads [`Self::into_answer`].
    pub fn of_answer(destination: &str, Problem { kind, message }: Problem) -> Self {
        let message = format!("{destination} refuses: {message}");
        match kind {
            ProblemKind::NoRoom => Self::cannot_carry(message),
            _ => Self::Unsafe(Problem { kind, message }),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::ProblemKind::*;
    use super::*;

    fn may_fall_back(answer: Problem) -> bool {
        matches!(StartError::of_answer("b", answer), StartError::CannotCarry(_))
    }

    #[test]
    fn only_a_destination_that_says_it_cannot_carry_lets_another_way_be_tried() {
        assert!(may_fall_back(StartError::cannot_carry("no tmpfs").into_answer()));
        for kind in [Invalid, Forbidden, NotFound, Conflict, Unavailable, NotLeader, Internal] {
            let refusal = || Problem::new(kind, "it has an old managed save image");
            assert!(!may_fall_back(refusal()), "{kind:?}");
            assert_eq!(StartError::from(refusal()).into_answer().kind, Conflict);
        }
    }
}
