//! Runs the operator's patch-and-reboot step.

use std::process::Stdio;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process_group};
use tokio::process::Command;

use super::leader::Leader;

impl Leader {
    /// Runs the patch hook for a host. If this term ends first, the hook runs on: killing it could
    /// leave the host half patched.
    pub async fn patch(&self, host: &str) {
        tracing::info!(host, "handed over to be patched");
        let Some((program, arguments)) = self.setup.patch_hook.split_first() else { return };
        if self.term.leadership.certain_for().is_zero() {
            return;
        }
        let Ok(address) = self.read(|fleet| fleet.host(host)).map(|host| host.address) else {
            return;
        };
        let mut command = Command::new(program);
        command.args(arguments).stdin(Stdio::null()).process_group(0);
        command.env("DECANT_HOST", host).env("DECANT_HOST_IP", address.ip().to_string());
        let limit = Duration::from_millis(self.read(|fleet| fleet.policy().patch_timeout_ms));
        match run(command, limit).await {
            Ok(()) => drop(self.update(|fleet| fleet.patch_done(host))),
            Err(cause) => {
                tracing::warn!(host, cause, "the patch hook failed");
                self.update(|fleet| fleet.patch_failed(host, format!("the patch hook {cause}")));
            }
        }
    }
}

async fn run(mut command: Command, limit: Duration) -> Result<(), String> {
    let mut child = command.spawn().map_err(|error| format!("could not be started: {error}"))?;
    match tokio::time::timeout(limit, child.wait()).await {
        Ok(Ok(status)) if status.success() => Ok(()),
        Ok(Ok(status)) => Err(format!("ended with {status}")),
        Ok(Err(error)) => Err(format!("could not be waited for: {error}")),
        Err(_) => {
            // Kill the hook's process group. Left alive, it might reboot the host after an operator
            // has put that back in service.
            if let Some(group) = child.id().and_then(|id| Pid::from_raw(id as i32)) {
                let _ = kill_process_group(group, Signal::KILL);
            }
            Err("took too long, and was killed".into())
        }
    }
}
