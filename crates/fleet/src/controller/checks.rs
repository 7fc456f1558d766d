//! Runs the checks of a patched host: its agent's doctor, its migration address, and the operator's hook.
//!
//! A check changes nothing, so unlike the other hooks it has no record, and any leader may repeat it.

use decant_api::agent::FailedCheck;
use decant_api::{FailureKind, ProblemKind};

use super::brief_hook::{self, HookError};
use super::leader::Leader;
use crate::state;

#[derive(Debug, thiserror::Error)]
pub(super) enum CheckError {
    #[error("the doctor's check of {} fails: {}", .0.check, .0.detail)]
    Doctor(FailedCheck),
    #[error("its doctor gave no answer: {0}")]
    Agent(#[from] decant_http::Error),
    #[error("{0}")]
    Path(decant_http::Error),
    #[error(transparent)]
    Hook(#[from] HookError),
    #[error(transparent)]
    Fleet(#[from] state::Error),
}

impl CheckError {
    pub(super) fn kind(&self) -> FailureKind {
        match self {
            Self::Agent(decant_http::Error::Unanswered { .. }) => FailureKind::PeerLost,
            _ => FailureKind::Host,
        }
    }
}

impl Leader {
    pub(super) async fn check(
        &self,
        host: &str,
        doctor: bool,
        hook: bool,
    ) -> Result<(), CheckError> {
        if doctor
            && let Some(failed) =
                self.ask(host, async |it| it.doctor().await).await?.into_iter().next()
        {
            return Err(CheckError::Doctor(failed));
        }
        self.check_migration_address(host).await?;
        if hook {
            let ip = self.read(|fleet| fleet.host(host))?.address.ip().to_string();
            let variables = [("DECANT_HOST", host), ("DECANT_HOST_IP", &ip)];
            brief_hook::run("check", &self.setup.check_hook, &variables, &[]).await?;
        }
        Ok(())
    }

    /// Has other hosts try a host's migration address, if it has one.
    pub(super) async fn check_migration_address(&self, host: &str) -> Result<(), CheckError> {
        let Some(port) = self.read(|fleet| fleet.migration_port(host)) else { return Ok(()) };
        let mut answers = Vec::new();
        for tester in self.read(|fleet| fleet.path_testers(host)) {
            if !answers.iter().any(Result::is_ok) {
                answers.push(self.ask(&tester, async |it| it.rehearse_path(&port).await).await);
            }
        }
        judge_path(answers)
    }
}

/// A migration address fails if a host has tried it, and none has reached it. A host that is silent
/// says nothing of it.
fn judge_path(answers: Vec<Result<(), decant_http::Error>>) -> Result<(), CheckError> {
    let has_tried =
        |it: &_| matches!(it, decant_http::Error::Refused(it) if it.kind == ProblemKind::Conflict);
    let errors: Option<Vec<_>> = answers.into_iter().map(Result::err).collect();
    errors.into_iter().flatten().find(has_tried).map_or(Ok(()), |it| Err(CheckError::Path(it)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_migration_address_fails_only_if_it_was_tried_and_never_reached() {
        let refused =
            |kind, why| Err(decant_http::Error::Refused(decant_api::Problem::new(kind, why)));
        let unreached = || refused(ProblemKind::Conflict, "no route");
        let silent = || refused(ProblemKind::Unavailable, "no answer");
        assert_eq!(judge_path(vec![silent(), unreached()]).unwrap_err().to_string(), "no route");
        for answers in [vec![], vec![silent()], vec![unreached(), Ok(())]] {
            judge_path(answers).unwrap();
        }
    }
}
