//! Why a command failed, and its exit code.

use std::process::ExitCode;

use decant_api::ProblemKind;
use decant_fleet::controller;

pub const EXIT_CODES: &str = "\
Exit codes:
    0  done
    1  it was tried, and failed
    2  bad input: a wrong flag, file, name or certificate
    3  not now: no room, a conflict, or a blocked drain
    4  the controller or a host does not answer
  124  --timeout ran out; the work goes on
  130  interrupted; the work goes on";

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{0}")]
    Usage(&'static str),
    #[error("cannot read {0}: {1}")]
    Unreadable(String, std::io::Error),
    #[error(transparent)]
    Certificates(#[from] decant_trust::Error),
    #[error(transparent)]
    Agent(#[from] decant_agent::Error),
    #[error(transparent)]
    NoThread(#[from] decant_threads::NoThread),
    #[error(transparent)]
    Proxy(#[from] decant_proxy::Error),
    #[error(transparent)]
    Controller(#[from] controller::Error),
    #[error("{0}{hint}", hint = hint(.0))]
    Call(#[from] decant_http::Error),
    #[error("{0}\nBring the controller back: {1}")]
    ControllerLost(decant_http::Error, String),
    #[error("{0}")]
    Unreachable(String),
    #[error("{0}")]
    Failed(String),
    #[error("{0}")]
    Blocked(String),
    #[error("timed out; {0}")]
    TimedOut(String),
    #[error("interrupted; {0}")]
    Interrupted(String),
}

impl Error {
    pub fn exit_code(&self) -> ExitCode {
        use decant_http::Error::{Refused, Unanswered};
        ExitCode::from(match self {
            Self::Failed(_) | Self::Controller(controller::Error::Store(_)) => 1,
            Self::Usage(_) | Self::Certificates(_) | Self::Agent(_) | Self::Controller(_) => 2,
            Self::Proxy(_) | Self::Unreadable(..) => 2,
            Self::Blocked(_) | Self::NoThread(_) => 3,
            Self::Call(Unanswered { .. }) | Self::ControllerLost(..) | Self::Unreachable(_) => 4,
            Self::Call(Refused(problem)) => match problem.kind {
                ProblemKind::Internal => 1,
                ProblemKind::Invalid | ProblemKind::Forbidden | ProblemKind::NotFound => 2,
                ProblemKind::Conflict | ProblemKind::NoRoom => 3,
                ProblemKind::Unavailable | ProblemKind::NotLeader => 4,
            },
            Self::TimedOut(_) => 124,
            Self::Interrupted(_) => 130,
        })
    }
}

fn hint(error: &decant_http::Error) -> &'static str {
    match error {
        decant_http::Error::Refused(it) if it.message.starts_with("bad request: unknown field") => {
            "\nThe controller that leads is of an earlier release; upgrade every controller first."
        }
        decant_http::Error::Refused(_) => "",
        decant_http::Error::Unanswered { .. } => {
            "\nCheck that it runs (`systemctl status decant-controller`), and that --controller and --certs or --plaintext match its configuration. `decant doctor` may tell more."
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_field_that_the_controller_does_not_know_calls_for_its_upgrade() {
        let cause = "bad request: unknown field `change_parameters`, expected `pinned`";
        let problem = decant_api::Problem::new(ProblemKind::Invalid, cause);
        let said = Error::from(decant_http::Error::Refused(problem)).to_string();
        assert!(said.contains("upgrade every controller"), "{said}");
    }
}
