//! The `[steps]` table.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use decant_api::steps::Step;
use decant_api::word;
use serde::Deserialize;

/// The program of each [`Step`], with its arguments.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StepCommands {
    install: Vec<String>,
    /// A host that has none gets a full boot.
    kexec: Option<Vec<String>>,
    reboot: Vec<String>,
    confirm: Vec<String>,
    /// Where the record of the latest step, and each step's output, outlast a reboot.
    #[serde(default = "default_records")]
    pub(super) records: PathBuf,
}

/// Why a step's program is not run.
#[derive(Debug, thiserror::Error)]
pub enum UnfitProgram {
    /// The table does not name it by an absolute path.
    #[error("`{0}` in [steps] must begin with a program's absolute path")]
    Unnamed(String),
    /// It is not there.
    #[error("cannot use the step {0}: {1}")]
    Missing(PathBuf, std::io::Error),
    /// It cannot be run.
    #[error("the step {0} is not an executable file")]
    NotExecutable(PathBuf),
    /// Another user could have the agent run anything.
    #[error("a step runs as root, and another user could change {0}; make it root's alone")]
    Writable(PathBuf),
}

fn default_records() -> PathBuf {
    "/var/lib/decant-agent/steps".into()
}

impl StepCommands {
    pub(super) fn of(&self, step: Step) -> Option<&[String]> {
        match step {
            Step::Install => Some(&self.install),
            Step::Kexec => self.kexec.as_deref(),
            Step::Reboot => Some(&self.reboot),
            Step::Confirm => Some(&self.confirm),
        }
    }

    /// Looks at each step's program, as the agent does before it runs one.
    pub fn check(&self) -> Result<(), UnfitProgram> {
        for step in [Step::Install, Step::Kexec, Step::Reboot, Step::Confirm] {
            let Some(command) = self.of(step) else { continue };
            let program = command.first().map(Path::new).filter(|path| path.is_absolute());
            check_program(program.ok_or_else(|| UnfitProgram::Unnamed(word(step)))?)?;
        }
        Ok(())
    }
}

fn check_program(program: &Path) -> Result<(), UnfitProgram> {
    const STICKY: u32 = 0o1000;
    let missing = |error| UnfitProgram::Missing(program.into(), error);
    let (target, user) = (program.canonicalize().map_err(missing)?, rustix::process::geteuid());
    let file = fs::metadata(&target).map_err(missing)?;
    if !file.is_file() || file.mode() & 0o111 == 0 {
        return Err(UnfitProgram::NotExecutable(program.into()));
    }
    for path in program.ancestors().chain(target.ancestors()) {
        let found = fs::metadata(path).map_err(missing)?;
        let is_shared =
            found.mode() & 0o022 != 0 && !(found.is_dir() && found.mode() & STICKY != 0);
        if is_shared || ![0, user.as_raw()].contains(&found.uid()) {
            return Err(UnfitProgram::Writable(path.into()));
        }
    }
    Ok(())
}
