//! Runs `decant doctor`'s checks of this host, for a rollout.
//!
//! They get a process of their own, since they may hang on the storage that they look at.

use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use decant_api::agent::FailedCheck;
use decant_api::{Problem, ProblemKind};
use tokio::process::Command;
use tokio::sync::Mutex;

/// Less than a client waits for an answer.
const TIMEOUT: Duration = Duration::from_secs(100);

pub struct Doctor {
    config: PathBuf,
    one_at_a_time: Mutex<()>,
}

impl Doctor {
    pub fn new(config: &Path) -> Self {
        Self { config: config.into(), one_at_a_time: Mutex::default() }
    }

    pub async fn failed_checks(&self) -> Result<Vec<FailedCheck>, Problem> {
        let fail = |why: String| Problem::new(ProblemKind::Internal, format!("the doctor {why}"));
        let _turn = self.one_at_a_time.lock().await;
        let mut command = Command::new("/proc/self/exe");
        command.arg0("decant").args(["check-host", "--config"]).arg(&self.config);
        let run = command.stdin(Stdio::null()).kill_on_drop(true).output();
        let output = (tokio::time::timeout(TIMEOUT, run).await)
            .map_err(|_| fail("hangs; run `decant doctor` there".into()))?
            .map_err(|error| fail(format!("cannot be run: {error}")))?;
        serde_json::from_slice(&output.stdout).map_err(|_| {
            let complaint = String::from_utf8_lossy(&output.stderr);
            fail(format!("ended with {}: {}", output.status, complaint.trim()))
        })
    }
}
