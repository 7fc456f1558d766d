//! Runs the checks of a patched host: its agent's doctor, its migration address, and the operator's hook.
//!
//! A check changes nothing, so unlike the other hooks it has no record, and any leader may repeat it.

use std::io;
use std::net::IpAddr;
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use decant_api::ProblemKind;
use decant_api::agent::FailedCheck;
use tokio::process::Command;

use super::leader::Leader;
use crate::state;

/// timeout(1) kills a hook after so long, even if this controller has died.
const HOOK_LIMIT: Duration = Duration::from_secs(120);

#[derive(Debug, thiserror::Error)]
pub(super) enum CheckError {
    #[error("the doctor's check of {} fails: {}", .0.check, .0.detail)]
    Doctor(FailedCheck),
    #[error("its doctor gave no answer: {0}")]
    Agent(#[from] decant_http::Error),
    #[error("{0}")]
    Path(decant_http::Error),
    #[error("the rollout began with a `check_hook`, and the controller that leads has none")]
    NoHook,
    #[error("the check hook cannot be run: {0}")]
    CannotRun(#[from] io::Error),
    #[error("the check hook, or something that it started, did not end within {HOOK_LIMIT:?}")]
    TimedOut,
    #[error("the check hook ended with {0}{1}")]
    Hook(ExitStatus, String),
    #[error(transparent)]
    Fleet(#[from] state::Error),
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
            let ip = self.read(|fleet| fleet.host(host))?.address.ip();
            run_hook(&self.setup.check_hook, host, ip).await?;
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

async fn run_hook(words: &[String], host: &str, ip: IpAddr) -> Result<(), CheckError> {
    if words.is_empty() {
        return Err(CheckError::NoHook);
    }
    let mut command = Command::new("timeout");
    command.args(["-s", "KILL", &(HOOK_LIMIT.as_secs() + 1).to_string()]).args(words);
    command.env("DECANT_HOST", host).env("DECANT_HOST_IP", ip.to_string());
    let child = command.stdin(Stdio::null()).stderr(Stdio::piped()).spawn()?;
    let output = tokio::time::timeout(HOOK_LIMIT, child.wait_with_output()).await;
    let output = output.map_err(|_| CheckError::TimedOut)??;
    if output.status.success() {
        return Ok(());
    }
    let complaints = String::from_utf8_lossy(&output.stderr);
    let last = complaints.trim().lines().last().map(|line| format!(" ({line})"));
    Err(CheckError::Hook(output.status, last.unwrap_or_default()))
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

    #[tokio::test]
    async fn only_a_hook_that_runs_and_exits_with_0_passes() {
        let run = async |words: &[&str]| {
            let words = Vec::from_iter(words.iter().map(|it| it.to_string()));
            run_hook(&words, "a", [127, 0, 0, 1].into()).await.map_err(|it| it.to_string())
        };
        assert_eq!(run(&["true"]).await, Ok(()));
        assert!(run(&[]).await.unwrap_err().contains("has none"));
        assert!(run(&["/dev/null/hook"]).await.unwrap_err().contains("/dev/null/hook"));
        let script = "echo first >&2; echo $DECANT_HOST $DECANT_HOST_IP >&2; exit 3";
        let expected = "the check hook ended with exit status: 3 (a 127.0.0.1)";
        assert_eq!(run(&["sh", "-c", script]).await, Err(expected.into()));
    }
}
