//! Processes to inject into, and an agent that dies in the attempt.

use std::io::{BufRead, BufReader, Write};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::ExitStatusExt;
use std::path::PathBuf;
use std::process::{Child, ChildStdout, Command, Stdio};
use std::{env, fs, thread};

use decant_memory::injector;
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};
use tempfile::TempDir;

/// A process that answers each line of input with one of output.
pub struct Victim {
    child: Child,
    output: BufReader<ChildStdout>,
    pidfd: OwnedFd,
    home: TempDir,
}

impl Victim {
    /// See `victim.c`.
    pub fn start() -> Self {
        let mut this = Self::build("victim", include_str!("victim.c"));
        this.ask("check");
        this
    }

    /// Compiles a C program, and starts it.
    pub fn build(name: &str, source: &str) -> Self {
        let home = tempfile::tempdir().unwrap();
        Self::spawn(Command::new(compile(&home, name, source, &["-pthread"])), home)
    }

    /// QEMU as libvirt runs it: unprivileged, and with the strictest sandbox. It speaks QMP.
    pub fn qemu() -> Self {
        Self::qemu_under("")
    }

    /// The same, with more options for `setpriv`.
    pub fn qemu_under(options: &str) -> Self {
        let mut command = Command::new("setpriv");
        command.args(options.split_whitespace());
        command.args(
            "--reuid 64055 --regid 64055 --clear-groups qemu-system-x86_64 -accel tcg -m 64 -smp 2
             -nodefaults -display none -qmp stdio
             -sandbox on,obsolete=deny,elevateprivileges=deny,spawn=deny,resourcecontrol=deny"
                .split_whitespace(),
        );
        let mut this = Self::spawn(command, tempfile::tempdir().unwrap());
        this.read_line();
        this.ask(r#"{"execute": "qmp_capabilities"}"#);
        this
    }

    fn spawn(mut command: Command, home: TempDir) -> Self {
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let pidfd = pidfd_open(Pid::from_child(&child), PidfdFlags::empty()).unwrap();
        Self { output: BufReader::new(child.stdout.take().unwrap()), child, pidfd, home }
    }

    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    pub fn pidfd(&self) -> BorrowedFd<'_> {
        self.pidfd.as_fd()
    }

    pub fn signal(&self, signal: Signal) {
        pidfd_send_signal(&self.pidfd, signal).unwrap();
    }

    #[track_caller]
    pub fn ask(&mut self, line: &str) -> String {
        writeln!(self.child.stdin.as_ref().unwrap(), "{line}").expect("it has died");
        self.read_line()
    }

    #[track_caller]
    pub fn read_line(&mut self) -> String {
        let mut line = String::new();
        self.output.read_line(&mut line).unwrap();
        assert!(!line.is_empty(), "it has died: {:?}", self.child.wait());
        line.trim().to_owned()
    }

    /// Runs the calling test again as [the agent](is_agent), which is killed at `step`. Says whether
    /// it was, or had finished by then.
    pub fn kill_an_agent_at(&self, step: u32) -> bool {
        was_killed(&mut self.agent(step))
    }

    /// The same, but the agent has an injector, and is only stopped, perhaps with that.
    pub fn freeze_an_agent_at(&self, step: u32, with_injector: bool) -> Child {
        self.agent(step)
            .env("ONLY_FREEZE", if with_injector { "2" } else { "1" })
            .stdout(Stdio::null())
            .spawn()
            .unwrap()
    }

    /// Like [`Self::kill_an_agent_at`], for an agent that loads a new library. Gives that too. Its
    /// constructor makes a file of the same name, with the extension `loaded`.
    pub fn kill_a_loader_at(&self, step: u32) -> (bool, PathBuf) {
        fs::set_permissions(&self.home, fs::Permissions::from_mode(0o777)).unwrap();
        let built = compile(&self.home, "marker", include_str!("marker.c"), &["-shared", "-fPIC"]);
        let library = built.with_file_name(step.to_string());
        fs::copy(built, &library).unwrap();
        (was_killed(self.agent(step).env("LIBRARY", &library)), library)
    }

    fn agent(&self, step: u32) -> Command {
        let killer = compile(&self.home, "killer", include_str!("killer.c"), &["-shared", "-fPIC"]);
        let mut agent = Command::new(env::current_exe().unwrap());
        agent.args(["--exact", thread::current().name().unwrap()]).env("LD_PRELOAD", killer);
        agent.env("KILL_AT", step.to_string()).env("VICTIM", self.pid().to_string());
        agent
    }
}

fn was_killed(agent: &mut Command) -> bool {
    let output = agent.output().unwrap();
    assert!(output.status.success() || output.status.signal() == Some(9), "{output:?}");
    !output.status.success()
}

/// In the agent's process, it injects and returns true.
pub fn is_agent() -> bool {
    let Ok(victim) = env::var("VICTIM") else { return false };
    let victim = pidfd_open(Pid::from_raw(victim.parse().unwrap()).unwrap(), PidfdFlags::empty());
    if env::var_os("ONLY_FREEZE").is_some() {
        injector::start_with(&["--exact", thread::current().name().unwrap()]);
    }
    match (injector::run_if_asked(), env::var_os("LIBRARY")) {
        (Some(outcome), _) => outcome.unwrap(),
        (None, Some(library)) => {
            injector::load(victim.unwrap().as_fd(), library.as_ref(), |_| Ok(())).unwrap()
        }
        (None, None) => drop(injector::inject(victim.unwrap().as_fd(), |_| Ok(())).unwrap()),
    }
    true
}

impl Drop for Victim {
    fn drop(&mut self) {
        _ = self.child.kill();
        _ = self.child.wait();
    }
}

fn compile(home: &TempDir, name: &str, source: &str, flags: &[&str]) -> PathBuf {
    let output = home.path().join(name);
    if !output.exists() {
        fs::write(output.with_extension("c"), source).unwrap();
        let mut cc = Command::new("cc");
        cc.args(["-O2", "-std=gnu2x"]).args(flags).arg(output.with_extension("c"));
        assert!(cc.arg("-o").arg(&output).status().unwrap().success());
    }
    output
}
