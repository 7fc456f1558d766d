//! Remembers that a QEMU's dirty log has let a move down, so that the next move goes another way.
//!
//! The note is a symbolic link in QEMU's own directory, and its target is the text. So it outlasts the
//! agent and goes with its QEMU, and no link that QEMU has put there is followed.

use std::fs;
use std::os::unix::fs::symlink;
use std::time::Duration;

use decant_vmm::Process;

use crate::carrier::sockets::private_directory;

/// Long enough for the move's retries. The destination after those may be another, or upgraded.
const PASSING_LIFETIME: Duration = Duration::from_secs(600);

/// For how long a doubt holds.
#[derive(Clone, Copy)]
pub enum Term {
    /// As long as its QEMU lives.
    Lasting,
    /// It is the destination that is at fault.
    Passing,
}

impl Term {
    fn file_name(self) -> &'static str {
        match self {
            Self::Lasting => "decant-doubt",
            Self::Passing => "decant-doubt-for-now",
        }
    }
}

pub fn note(qemu: &Process, term: Term, why: &str) {
    let write = || {
        let path = private_directory(qemu)?.join(term.file_name());
        _ = fs::remove_file(&path);
        symlink(why, path)
    };
    if let Err(error) = write() {
        tracing::warn!(%error, "cannot note that QEMU's dirty log is in doubt");
    }
}

/// Why the log is not to be used, if it is not.
pub fn find(qemu: &Process) -> Option<String> {
    let directory = private_directory(qemu).ok()?;
    [Term::Lasting, Term::Passing].into_iter().find_map(|term| {
        let path = directory.join(term.file_name());
        let age = fs::symlink_metadata(&path).ok()?.modified().ok()?.elapsed().unwrap_or_default();
        let holds = matches!(term, Term::Lasting) || age < PASSING_LIFETIME;
        let why = fs::read_link(path).ok().filter(|_| holds)?;
        Some(why.to_string_lossy().replace(char::is_control, ""))
    })
}
