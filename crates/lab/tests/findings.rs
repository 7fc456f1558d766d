//! The cases that the lists in `checks/findings` name, each as a test. See `checks/README.md`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode, ExitStatus, Stdio};
use std::{env, fs};

use libtest_mimic::{Arguments, Failed, Trial};

fn main() -> ExitCode {
    // A case is `ID script arguments`. The later list wins, so that none runs twice.
    let mut cases = BTreeMap::<String, Case>::new();
    for line in lines("cases") {
        let (group, case) = line.split_once(' ').expect("a line of `cases` begins with its group");
        cases.entry(case.into()).or_default().group = Some(group.into());
    }
    for case in lines("regressions") {
        cases.entry(case).or_default().is_regression = true;
    }
    for line in lines("open") {
        let (case, bug) = line.split_once(": ").expect("a line of `open` ends with `: reason`");
        let entry = cases.entry(case.trim_start_matches("slow ").into()).or_default();
        (entry.open_bug, entry.is_slow) = (Some(bug.into()), case.starts_with("slow "));
    }
    let trials = cases.into_iter().map(|(line, case)| case.trial(line)).collect();
    // Only the queue of `scripts/test` knows how many fit side by side.
    let arguments = Arguments { test_threads: Some(1), ..Arguments::from_args() };
    libtest_mimic::run(&arguments, trials).exit_code()
}

/// What the lists say of a case.
#[derive(Default)]
struct Case {
    group: Option<String>,
    is_regression: bool,
    /// What the script's line `BUG` must say.
    open_bug: Option<String>,
    /// Whether an open case takes minutes, or needs a quiet machine or OpenStack.
    is_slow: bool,
}

impl Case {
    fn trial(self, line: String) -> Trial {
        let list = match (&self.open_bug, self.is_regression) {
            (Some(_), _) => "open",
            (None, true) => "regressions",
            (None, false) => "cases",
        };
        let group = self.group.map(|group| format!("{group}::")).unwrap_or_default();
        let name = format!("{list}::{group}{line}");
        let run = move || match self.open_bug {
            Some(bug) => shows(script(&line)?, &bug),
            None => passes(script(&line)?),
        };
        Trial::test(name, run).with_ignored_flag(list == "cases" || self.is_slow)
    }
}

fn passes(mut script: Command) -> Result<(), Failed> {
    if has_bug(script.status()?)? { Err("BUG: the script shows its bug".into()) } else { Ok(()) }
}

fn shows(mut script: Command, bug: &str) -> Result<(), Failed> {
    // A pipe would stay open for as long as anything that the script has left running.
    let log = tempfile::NamedTempFile::new()?;
    let status = script.stdout(log.as_file().try_clone()?).status()?;
    let output = String::from_utf8_lossy(&fs::read(log.path())?).into_owned();
    print!("{output}");
    if !has_bug(status)? {
        return Err("NOT SHOWN: if it is fixed, move it from `open` to `regressions`".into());
    }
    if !output.lines().any(|line| line.starts_with("BUG") && line.contains(bug)) {
        return Err(format!("OTHER BUG: `open` expects `{bug}`").into());
    }
    Ok(())
}

fn has_bug(status: ExitStatus) -> Result<bool, Failed> {
    match status.code() {
        Some(0) => Ok(false),
        Some(1) => Ok(true),
        _ => Err(format!("SET-UP FAILED, which proves nothing: {status}").into()),
    }
}

/// The case's command, with the programs that were built for the other tests.
fn script(line: &str) -> Result<Command, Failed> {
    let mut words = line.split(' ').skip(1);
    let path = root().join("checks/findings").join(words.next().ok_or("the line has no script")?);
    let programs = Path::new(env!("CARGO_BIN_EXE_decant-lab")).parent().unwrap();
    let mut command = Command::new(&path);
    command.args(words).current_dir(root()).stdin(Stdio::null());
    command.env("DECANT_BIN", programs).env("BIN", programs).env("DECANT", programs.join("decant"));
    if fs::read_to_string(&path)?.contains("KERNEL_DEB") && env::var_os("KERNEL_DEB").is_none() {
        let mut download = Command::new(root().join("scripts/download-kernel"));
        let package = download.stderr(Stdio::inherit()).output()?.stdout;
        command.env("KERNEL_DEB", String::from_utf8(package)?.trim());
    }
    Ok(command)
}

/// A list's lines, with single spaces and no comments.
fn lines(list: &str) -> Vec<String> {
    let text = fs::read_to_string(root().join("checks/findings").join(list)).unwrap();
    let lines = text.lines().map(|line| line.split_whitespace().collect::<Vec<_>>().join(" "));
    lines.filter(|line| !line.is_empty() && !line.starts_with('#')).collect()
}

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").canonicalize().unwrap()
}
