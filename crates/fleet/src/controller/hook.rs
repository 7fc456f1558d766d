//! Runs the operator's install step and patch-and-reboot step.
//!
//! A hook belongs to no term and no controller process:
//! killing it when one ends could leave its host half patched.
//!
//! Each run has a file, which is made before the store hears of the run. Its extension is its state:
//!
//! ```text
//! ID.due -> ID.started -> ID.0, or another status
//!    '----> ID.withdrawn
//! ```
//!
//! The hook's shell and the controller both rename `ID.due`, and only one of them can. So a run is
//! either started once, or known never to be. The file goes when the store has its end.
//! The hook's output is in a file beside it, and goes to the controller's log once the hook has ended.

use std::fs::{self, DirBuilder, File};
use std::io;
use std::net::IpAddr;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use decant_api::steps::last_lines;
use serde::{Deserialize, Serialize};
use tokio::process::Command;

use crate::state::{HookEnd, HookRun};

/// How often ends are looked for.
pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// timeout(1) kills the hook's process group at the limit, even if this controller has died. Left
/// alive, the hook might reboot the host at any later time.
///
/// A controller takes an end within moments. One that is left has lost its controller.
const SCRIPT: &str = r#"run=$1 program=$2 config=$3; shift 3
mv "$run.due" "$run.started" || exit
output=${run%/*}/output-${run##*-}
true >"$output" || output=/dev/null
exec 3<"$output"
timeout -s KILL "$@" >"$output" 2>&1 3<&-
end=$run.$?
mv "$run.started" "$end"
awk '{ print ENVIRON["DECANT_HOST"] ": " $0 }' <&3 >&2 &
[ -n "$program" ] && sleep 2 && [ -e "$end" ] &&
    exec "$program" post-hook-ends --config "$config" --hook-dir "${run%/*}""#;

/// The status that a shell gives a command which it cannot run.
const CANNOT_RUN: &str = "126";

/// The hooks' commands, and the records of their runs.
#[derive(Clone, Debug)]
pub(super) struct Hook {
    pub command: Vec<String>,
    pub install_command: Vec<String>,
    directory: PathBuf,
    kernel_boot: String,
    /// See [`Config::courier`](super::Config::courier).
    pub courier: Option<[PathBuf; 2]>,
}

#[derive(Serialize, Deserialize)]
struct Record {
    run: HookRun,
    kernel_boot: String,
}

impl Hook {
    /// The default directory is beside the configuration, where this user may be unable to write.
    /// Then the records are kept where no later controller will find them.
    pub fn new(command: Vec<String>, directory: PathBuf) -> io::Result<Self> {
        Self::open(command.clone(), directory.clone()).or_else(|error| {
            let scratch = format!("/dev/shm/decant-hooks-{:016x}", rand::random::<u64>());
            if DirBuilder::new().mode(0o700).create(&scratch).is_err() {
                return Err(error);
            }
            tracing::warn!(
                %error,
                ?directory,
                "cannot keep the patch hook's records, so if this controller dies round a hook, that \
                 host may time out; give `--hook-dir` a directory that this user may write to"
            );
            Self::open(command, scratch.into())
        })
    }

    fn open(command: Vec<String>, directory: PathBuf) -> io::Result<Self> {
        DirBuilder::new().recursive(true).mode(0o700).create(&directory)?;
        rustix::fs::access(&directory, rustix::fs::Access::WRITE_OK)?;
        let kernel_boot = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
        let directory = std::path::absolute(directory)?;
        let hook =
            Self { command, install_command: Vec::new(), directory, kernel_boot, courier: None };
        // Nothing is synced, so after a loss of power a run that has started may look due.
        for (file, record) in hook.records() {
            if record.as_ref().is_none_or(|it| it.kernel_boot != hook.kernel_boot) {
                record.inspect(|record| _ = fs::remove_file(hook.output(record.run.id)));
                fs::remove_file(file)?;
            }
        }
        Ok(hook)
    }

    /// Also withdraws what an undone handover of that host has left, so that records do not pile up.
    pub fn note_due(&self, run: &HookRun) -> io::Result<()> {
        let earlier = self.records().filter_map(|(_, record)| record);
        earlier.filter(|it| it.run.host == run.host).for_each(|it| self.withdraw(it.run.id));
        let record = Record { run: run.clone(), kernel_boot: self.kernel_boot.clone() };
        fs::write(self.file(run.id, "due"), serde_json::to_vec(&record)?)
    }

    /// Starts a run of the patch hook that is due.
    pub fn start(&self, id: u64, host: &str, ip: IpAddr, limit: Duration) {
        self.launch(&self.command, id, host, ip, limit);
    }

    /// The same for the install hook.
    pub fn start_install(&self, id: u64, host: &str, ip: IpAddr, limit: Duration) {
        self.launch(&self.install_command, id, host, ip, limit);
    }

    fn launch(&self, words: &[String], id: u64, host: &str, ip: IpAddr, limit: Duration) {
        // A limit of 0 would be none.
        let limit = format!("{:.3}", limit.as_secs_f64().max(0.001));
        let mut command = Command::new("sh");
        command.args(["-c", SCRIPT, "patch-hook"]).arg(self.file(id, ""));
        command.args(self.courier.clone().unwrap_or_default()).arg(limit);
        command.args(words).stdin(Stdio::null()).process_group(0);
        command.env("DECANT_HOST", host).env("DECANT_HOST_IP", ip.to_string());
        let (child, this) = (command.spawn(), self.clone());
        tokio::spawn(async move {
            if let Err(error) = async { child?.wait().await }.await {
                tracing::warn!(%error, "cannot run the patch hook under `sh`");
            }
            // Unless the shell has done its part.
            _ = fs::rename(this.file(id, "due"), this.file(id, CANNOT_RUN));
            _ = fs::rename(this.file(id, "started"), this.file(id, "killed"));
        });
    }

    /// Keeps a run from ever starting, unless it has.
    pub fn withdraw(&self, id: u64) {
        _ = fs::rename(self.file(id, "due"), self.file(id, "withdrawn"));
    }

    /// Call this between terms, when nothing is left to start the runs that are due.
    pub fn withdraw_all(&self) {
        self.records().filter_map(|(_, record)| record).for_each(|it| self.withdraw(it.run.id));
    }

    /// The runs that have ended. Each is given again until it is [forgotten](Self::forget).
    pub fn ends(&self) -> Vec<(PathBuf, HookRun, HookEnd)> {
        let ended = |(file, record): (PathBuf, Option<Record>)| {
            let end = match file.extension()?.to_str()? {
                "withdrawn" => HookEnd::Withdrawn,
                "killed" => HookEnd::Killed,
                status => match status.parse().ok()? {
                    // How a shell tells of a signal.
                    129..=192 => HookEnd::Killed,
                    status => HookEnd::Exited(status),
                },
            };
            let mut run = record?.run;
            run.last_lines =
                File::open(self.output(run.id)).and_then(last_lines).unwrap_or_default();
            Some((file, run, end))
        };
        self.records().filter_map(ended).collect()
    }

    /// Removes the `file` of a run that has ended, and its output.
    pub fn forget(&self, file: &Path, run: &HookRun) {
        _ = fs::remove_file(self.output(run.id));
        _ = fs::remove_file(file);
    }

    fn output(&self, id: u64) -> PathBuf {
        self.directory.join(format!("output-{id}"))
    }

    fn records(&self) -> impl Iterator<Item = (PathBuf, Option<Record>)> {
        let files = fs::read_dir(&self.directory).into_iter().flatten().flatten();
        let files = files.filter(|file| file.file_name().to_string_lossy().starts_with("run-"));
        files.filter_map(|file| {
            let json = fs::read(file.path()).ok()?;
            Some((file.path(), serde_json::from_slice(&json).ok()))
        })
    }

    fn file(&self, id: u64, state: &str) -> PathBuf {
        self.directory.join(format!("run-{id}")).with_extension(state)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;

    /// A controller's hook, which runs `script` in `directory`.
    fn hook(directory: &Path, script: &str) -> Hook {
        let script = format!("cd {directory:?}; {script}");
        Hook::new(["sh", "-c", &script].map(String::from).into(), directory.into()).unwrap()
    }

    fn run(id: u64) -> HookRun {
        HookRun { id, host: "a".into(), rollout_ms: 0, is_install: false, last_lines: Vec::new() }
    }

    /// Starts a run, of which this process then takes no more notice.
    fn start_and_die(hook: &Hook, id: u64, limit_s: u64) {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime
            .block_on(async { hook.start(id, "a", [0; 4].into(), Duration::from_secs(limit_s)) });
    }

    fn until(what: &str, is_so: impl Fn() -> bool) {
        let started = Instant::now();
        while !is_so() {
            assert!(started.elapsed() < Duration::from_secs(60), "{what}");
            std::thread::sleep(Duration::from_millis(50));
        }
    }

    fn ends(hook: &Hook) -> Vec<(u64, HookEnd)> {
        hook.ends().into_iter().map(|(_, run, end)| (run.id, end)).collect()
    }

    #[test]
    fn a_hook_is_killed_at_its_limit_though_its_controller_has_gone() {
        let directory = tempfile::tempdir().unwrap();
        let hook = hook(directory.path(), "echo $$ >pid.new; mv pid.new pid; exec sleep 100");
        hook.note_due(&run(1)).unwrap();
        start_and_die(&hook, 1, 5);
        // A zombie has no descriptors.
        let lives =
            |pid: String| std::fs::exists(format!("/proc/{}/fd/0", pid.trim())).unwrap_or(false);
        let pid = || fs::read_to_string(directory.path().join("pid"));
        until("the hook lives on", || !pid().map_or(true, lives));
        until("nobody hears of it", || ends(&hook) == [(1, HookEnd::Killed)]);
    }

    #[test]
    fn the_next_controller_learns_how_a_hook_ended_and_cannot_withdraw_it() {
        let directory = tempfile::tempdir().unwrap();
        let script = "touch began; until [ -e go ]; do sleep 0.05; done; echo no room >&2; exit 7";
        let first = hook(directory.path(), script);
        first.note_due(&run(1)).unwrap();
        start_and_die(&first, 1, 100);
        until("it does not begin", || directory.path().join("began").exists());
        let next = hook(directory.path(), script);
        next.withdraw_all();
        assert_eq!(ends(&next), []);
        fs::write(directory.path().join("go"), "").unwrap();
        until("nobody hears of it", || ends(&next) == [(1, HookEnd::Exited(7))]);
        assert_eq!(next.ends()[0].1.last_lines, ["no room"]);
    }

    #[test]
    fn a_run_that_was_withdrawn_never_starts() {
        let directory = tempfile::tempdir().unwrap();
        let first = hook(directory.path(), "touch began");
        first.note_due(&run(1)).unwrap();
        hook(directory.path(), "").withdraw_all();
        // The shell that the first controller had already forked.
        let mut late = std::process::Command::new("sh");
        late.args(["-c", SCRIPT, "late"])
            .arg(first.file(1, ""))
            .args(["", "", "9"])
            .args(&first.command);
        assert!(!late.output().unwrap().status.success());
        assert!(!directory.path().join("began").exists());
        assert_eq!(ends(&first), [(1, HookEnd::Withdrawn)]);
    }

    #[test]
    fn a_run_withdraws_the_unstarted_ones_of_its_own_host() {
        let directory = tempfile::tempdir().unwrap();
        let hook = hook(directory.path(), "");
        for run in [run(1), HookRun { host: "b".into(), ..run(2) }, run(3)] {
            hook.note_due(&run).unwrap();
        }
        assert_eq!(ends(&hook), [(1, HookEnd::Withdrawn)]);
    }

    #[test]
    fn a_run_that_was_due_before_a_loss_of_power_is_not_vouched_for() {
        let directory = tempfile::tempdir().unwrap();
        let first = Hook { kernel_boot: "earlier".into(), ..hook(directory.path(), "") };
        first.note_due(&run(1)).unwrap();
        let next = hook(directory.path(), "");
        next.withdraw_all();
        assert_eq!(ends(&next), []);
    }

    #[test]
    fn a_controller_that_was_given_no_directory_still_runs_its_hook() {
        // One cannot be made. The other is there, but not even root may write to it.
        for directory in ["/dev/null/hooks", "/proc/sys"] {
            let hook = Hook::new(vec!["true".into()], directory.into()).unwrap();
            hook.note_due(&run(1)).unwrap();
            start_and_die(&hook, 1, 60);
            until("it never ends", || ends(&hook) == [(1, HookEnd::Exited(0))]);
            fs::remove_dir_all(&hook.directory).unwrap();
        }
    }
}
