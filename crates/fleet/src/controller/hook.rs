//! Runs the operator's patch-and-reboot step. A hook belongs to no term: killing it when one ends
//! could leave its host half patched.

use std::net::IpAddr;
use std::os::unix::process::ExitStatusExt;
use std::process::Stdio;
use std::time::Duration;

use rustix::process::Signal;
use tokio::process::Command;
use tokio::sync::watch;

use crate::state::HookEnd;

/// The hook's command, and the ends of its runs that no leader has saved yet.
#[derive(Clone, Debug)]
pub(super) struct Hook {
    command: Vec<String>,
    ends: watch::Sender<Vec<HookEnd>>,
}

impl Hook {
    /// `None` if the command is empty.
    pub fn new(command: Vec<String>) -> Option<Self> {
        (!command.is_empty()).then(|| Self { command, ends: watch::Sender::default() })
    }

    /// Starts a run for a host, in the rollout that started at `rollout_ms`.
    pub fn start(&self, host: String, ip: IpAddr, rollout_ms: u64, limit: Duration) {
        // timeout(1) kills the hook's process group at the limit, even if this controller has died.
        // Left alive, the hook might reboot the host at any later time. A limit of 0 would be none.
        let limit = format!("{:.3}", limit.as_secs_f64().max(0.001));
        let mut command = Command::new("timeout");
        command.args(["-s", "KILL", &limit]).args(&self.command);
        command.stdin(Stdio::null()).process_group(0);
        command.env("DECANT_HOST", &host).env("DECANT_HOST_IP", ip.to_string());
        let (child, this) = (command.spawn(), self.clone());
        tokio::spawn(async move {
            let status = async { child?.wait().await }.await;
            let signal = status.as_ref().ok().and_then(ExitStatusExt::signal);
            let failure = match status {
                Ok(status) if status.success() => None,
                Ok(_) if signal == Some(Signal::KILL.as_raw()) => {
                    Some("was killed, as it is when it takes too long".into())
                }
                Ok(status) => Some(format!("ended with {status}")),
                Err(error) => Some(format!("could not be run by `timeout`: {error}")),
            };
            this.note_end(HookEnd { host, rollout_ms, failure, was_killed: signal.is_some() });
        });
    }

    pub fn note_end(&self, end: HookEnd) {
        if let Some(cause) = &end.failure {
            tracing::warn!(host = end.host, cause, "the patch hook failed");
        }
        self.ends.send_modify(|ends| ends.push(end));
    }

    /// Waits for an end that is not saved. It is given again, until it is [forgotten](Self::forget).
    pub async fn next_end(&self) -> HookEnd {
        let mut ends = self.ends.subscribe();
        ends.wait_for(|ends| !ends.is_empty()).await.expect("this holds the sender")[0].clone()
    }

    pub fn forget(&self, saved: &HookEnd) {
        self.ends.send_modify(|ends| ends.retain(|end| end != saved));
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;

    #[test]
    fn a_hook_is_killed_at_its_limit_though_its_controller_has_gone() {
        let directory = tempfile::tempdir().unwrap();
        let file = directory.path().join("pid");
        let script = format!("echo $$ >{0}.new; mv {0}.new {0}; exec sleep 100", file.display());
        let hook = Hook::new(["sh", "-c", &script].map(String::from).into()).unwrap();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime
            .block_on(async { hook.start("a".into(), [0; 4].into(), 0, Duration::from_secs(5)) });
        drop(runtime);

        let started = Instant::now();
        // A zombie has no descriptors.
        let lives =
            |pid: String| std::fs::exists(format!("/proc/{}/fd/0", pid.trim())).unwrap_or(false);
        while std::fs::read_to_string(&file).map_or(true, lives) {
            assert!(started.elapsed() < Duration::from_secs(60), "the hook lives on");
            std::thread::sleep(Duration::from_millis(50));
        }
    }
}
