//! The steps by which a host patches itself.
//!
//! The agent's own configuration names the program of each. A controller sends only a step's name, a
//! kernel's release and time limits, so it can run nothing else on a host.

use std::io::{self, Read, Seek, SeekFrom};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// How many of a step's or a hook's last lines are kept.
pub const MAX_LINES: usize = 10;
/// How much of each.
pub const MAX_LINE_CHARS: usize = 200;

/// How a host that patches itself gets into its new kernel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Reboot {
    /// By kexec; and if that fails, once by a full boot.
    Kexec,
    /// Through the firmware.
    Full,
}

/// One of a host's steps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Step {
    /// Installs the patch while the host has its VMs. It fails unless the kernel is then installed.
    Install,
    /// Boots the kernel by kexec, on trial. It fails only if no reboot is to come.
    Kexec,
    /// The same, through the firmware.
    Reboot,
    /// Ends a trial, so that the host does not go back to its old kernel.
    Confirm,
}

impl Step {
    /// Whether the step takes its host down.
    pub fn reboots(self) -> bool {
        matches!(self, Self::Kexec | Self::Reboot)
    }
}

/// Has a host run a step. However often it is sent, the step runs once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StepOrder {
    /// Tells this order from any other.
    pub id: u64,
    /// The step.
    pub step: Step,
    /// The only [boot](crate::agent::boot_of) in which the step may begin.
    pub boot: String,
    /// The kernel to install and boot, as `uname -r` gives it. With `null`, all packages are upgraded.
    pub kernel: Option<String>,
    /// What the rollout was asked for.
    pub reboot: Reboot,
    /// The step is killed after so long.
    pub timeout_ms: u64,
    /// A new kernel that has not been confirmed this long after its start gives way to the old one.
    pub trial_ms: u64,
}

/// What an agent that has steps says of them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HostSteps {
    /// Whether the host has a `kexec` step.
    pub can_kexec: bool,
    /// Whether a step that reboots has been ordered, and no `confirm` has succeeded since. The host
    /// may then reboot at any moment, and takes no VM.
    pub is_on_trial: bool,
    /// The step that began last. It outlasts a reboot.
    pub latest: Option<StepRun>,
}

/// A step that has begun.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StepRun {
    /// Its [`StepOrder::id`].
    pub id: u64,
    /// The step.
    pub step: Step,
    /// How it ended, if it has.
    pub end: Option<StepEnd>,
    /// The end of what it has printed.
    pub last_lines: Vec<String>,
}

/// How a step ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum StepEnd {
    /// With this status.
    Exited(u8),
    /// By a signal, as at its time limit or in a shutdown.
    Killed,
    /// The host went down first.
    Interrupted,
}

/// Whether text is a kernel's release that no shell, package manager or path could take for more.
pub fn is_plain_release(text: &str) -> bool {
    text.len() <= 64
        && text.starts_with(|first: char| first.is_ascii_digit())
        && text.chars().all(|letter| letter.is_ascii_alphanumeric() || "._+~-".contains(letter))
}

/// The last lines of a program's output that are not blank, fit to be shown and stored.
pub fn last_lines(mut output: impl Read + Seek) -> io::Result<Vec<String>> {
    const TAIL_BYTES: u64 = 16 << 10;
    let (length, mut tail) = (output.seek(SeekFrom::End(0))?, Vec::new());
    output.seek(SeekFrom::Start(length.saturating_sub(TAIL_BYTES)))?;
    output.take(TAIL_BYTES).read_to_end(&mut tail)?;
    let text = String::from_utf8_lossy(&tail);
    // A progress bar overwrites its line.
    let shown = text.lines().filter_map(|line| line.trim_end().rsplit('\r').next());
    let mut lines = Vec::from_iter(shown.filter(|line| !line.is_empty()).map(String::from));
    bound_lines(&mut lines);
    Ok(lines)
}

/// Keeps the last lines, cuts them short, and blanks what a terminal would obey.
pub fn bound_lines(lines: &mut Vec<String>) {
    lines.drain(..lines.len().saturating_sub(MAX_LINES));
    let blank = |letter: char| if letter.is_control() { ' ' } else { letter };
    for line in lines {
        *line = line.chars().take(MAX_LINE_CHARS).map(blank).collect();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_release_is_only_what_distributions_call_their_kernels() {
        for release in ["6.12.48+deb13-amd64", "5.14.0-570.el9_6.x86_64", "6.17.0~rc1"] {
            assert!(is_plain_release(release), "{release}");
        }
        for text in ["", "-rf", "6.1/../x", "6.1 x", "6.1;x", "6.$(x)", "6.*", &"6".repeat(65)] {
            assert!(!is_plain_release(text), "{text}");
        }
    }

    #[test]
    fn last_lines_are_few_short_and_printable() {
        let mut output = "early\n".repeat(9000).into_bytes();
        output.extend(b"10%\r100%\r\n\n\x1b[2J\xff\n".iter().chain(&[b'x'; 300]));
        let lines = last_lines(io::Cursor::new(output)).unwrap();
        assert_eq!(lines[6..], ["early", "100%", " [2J\u{fffd}", &"x".repeat(MAX_LINE_CHARS)]);
    }
}
