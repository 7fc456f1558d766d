//! Runs a hook that changes nothing of a rollout's, so that it needs no record and any leader may repeat it.

use std::fs::File;
use std::io::{self, Seek, Write};
use std::process::ExitStatus;
use std::time::Duration;

use decant_api::steps::last_lines;
use rustix::fs::{MemfdFlags, memfd_create};
use tokio::process::Command;

/// timeout(1) kills a hook after so long, even if this controller has died.
const LIMIT: Duration = Duration::from_secs(120);
/// How many of a hook's lines its error has.
const QUOTED_LINES: usize = 3;

#[derive(Debug, thiserror::Error)]
pub(super) enum HookError {
    #[error("the rollout began with a `{0}_hook`, and the controller that leads has none")]
    Missing(&'static str),
    #[error("the {0} hook cannot be run: {1}")]
    CannotRun(&'static str, io::Error),
    #[error("the {0} hook did not end within {LIMIT:?}")]
    TimedOut(&'static str),
    #[error("the {0} hook ended with {1}{2}")]
    Failed(&'static str, ExitStatus, String),
}

/// Runs the `NAME_hook` of the configuration, which is `words`.
pub(super) async fn run(
    name: &'static str,
    words: &[String],
    variables: &[(&str, &str)],
    input: &[u8],
) -> Result<(), HookError> {
    if words.is_empty() {
        return Err(HookError::Missing(name));
    }
    let run = async {
        // Unlike a pipe, a file keeps nobody waiting for what the hook has left running.
        let file = || io::Result::Ok(File::from(memfd_create("hook", MemfdFlags::CLOEXEC)?));
        let (mut stdin, stdout, stderr) = (file()?, file()?, file()?);
        stdin.write_all(input).and_then(|()| stdin.rewind())?;
        let mut command = Command::new("timeout");
        command.args(["-s", "KILL", &(LIMIT.as_secs() + 1).to_string()]).args(words);
        command.envs(variables.iter().copied()).stdin(stdin);
        let status =
            command.stdout(stdout.try_clone()?).stderr(stderr.try_clone()?).status().await?;
        let complaints = last_lines(stderr)?;
        Ok((status, if complaints.is_empty() { last_lines(stdout)? } else { complaints }))
    };
    let outcome = tokio::time::timeout(LIMIT, run).await.map_err(|_| HookError::TimedOut(name))?;
    let (status, lines) = outcome.map_err(|error| HookError::CannotRun(name, error))?;
    let quote = match &lines[lines.len().saturating_sub(QUOTED_LINES)..] {
        [] => String::new(),
        lines => format!(" ({})", lines.join(" | ")),
    };
    status.success().then_some(()).ok_or(HookError::Failed(name, status, quote))
}

#[cfg(test)]
mod tests {
    #[tokio::test]
    async fn only_a_hook_that_runs_and_exits_with_0_passes() {
        let run = async |words: &[&str]| {
            let words = Vec::from_iter(words.iter().map(|word| word.to_string()));
            let outcome = super::run("check", &words, &[("DECANT_HOST", "a")], b"input").await;
            outcome.map_err(|error| error.to_string())
        };
        assert_eq!(run(&["true"]).await, Ok(()));
        assert!(run(&[]).await.unwrap_err().contains("has none"));
        assert!(run(&["/dev/null/hook"]).await.unwrap_err().contains("/dev/null/hook"));
        for (script, quote) in
            [("seq 3 >&2; echo $DECANT_HOST >&2; echo noise", "2 | 3 | a"), ("cat", "input")]
        {
            let expected = format!("the check hook ended with exit status: 3 ({quote})");
            assert_eq!(run(&["sh", "-c", &format!("{script}; exit 3")]).await, Err(expected));
        }
    }
}
