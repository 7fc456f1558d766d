//! Keeps the controller's latest term on an agent's disk.
//!
//! A child does each write. A thread that waits for a hung disk cannot be killed, so its process would keep
//! its locks and ports, and its service manager would not see it end.

use std::io;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::mpsc::Receiver;
use std::thread;
use std::time::Duration;

/// The least time between two writes to the disk, which guests may share.
const WRITE_INTERVAL: Duration = Duration::from_millis(100);

/// Its arguments are the directory, the file and the text. The lock keeps an earlier agent's write, which may
/// still be waiting, from landing after this one.
const REPLACE: &str = r#"
    [ -d "$1" ] || mkdir -p -- "$1"
    exec 9<"$1"
    flock 9
    printf %s "$3" >"$2.new"
    sync -- "$2.new"
    mv -fT -- "$2.new" "$2"
    exec sync -- "$1"
"#;

/// Writes the `latest` term and store revision after each of the `wakes`.
pub fn keep(file: &Path, latest: impl Fn() -> (u64, u64), wakes: Receiver<()>) {
    let mut has_warned = false;
    for () in wakes {
        let (term, store_revision) = latest();
        if let Err(error) = replace(file, &format!("[{term},{store_revision}]"))
            && !std::mem::replace(&mut has_warned, true)
        {
            tracing::warn!(
                %error,
                ?file,
                "cannot keep the controller's term, so after a reboot this host could not tell that \
                 the store was lost; give `--term-file` a place on a disk"
            );
        }
        thread::sleep(WRITE_INTERVAL);
    }
}

fn replace(file: &Path, text: &str) -> io::Result<()> {
    let directory = file.parent().filter(|it| *it != Path::new("")).unwrap_or(Path::new("."));
    let mut shell = Command::new("/bin/sh");
    shell.args(["-ec", REPLACE, "decant-term"]).args([directory, file]).arg(text);
    let output = shell.stdin(Stdio::null()).output()?;
    let said = String::from_utf8_lossy(&output.stderr);
    let failure = || io::Error::other(format!("{}: {}", output.status, said.trim()));
    output.status.success().then_some(()).ok_or_else(failure)
}
