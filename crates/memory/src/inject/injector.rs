//! Makes an injection from a process of its own. Only a tracer's death frees the thread that it has
//! stopped, so an agent that traced could not be frozen without keeping that thread stopped.

use std::ffi::OsString;
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::{CommandExt, parent_id};
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::OnceLock;

use rustix::process::{PidfdFlags, PidfdGetfdFlags, Signal};
use rustix::process::{getppid, pidfd_getfd, pidfd_open, set_parent_process_death_signal};

use super::library::load_library;
use super::{await_turn, find_userfaultfd, inject_userfaultfd, refused};
use crate::Error;

/// The environment variable of an injector: its agent's pid, and the number there of the VMM's pidfd.
const ORDERS: &str = "DECANT_INJECT";

/// Set for an injector that is to load this library, and not to inject a userfaultfd.
const LIBRARY: &str = "DECANT_INJECT_LIBRARY";

/// The kernel kills an injector after so many seconds, even if it is frozen too. That is longer than
/// its search for a sleeping thread may take.
const LIFETIME_S: i64 = 12;

static ARGUMENTS: OnceLock<Vec<OsString>> = OnceLock::new();

/// Says with which `arguments` this program calls [`run_if_asked`].
pub fn start_with(arguments: &[&str]) {
    ARGUMENTS.get_or_init(|| arguments.iter().map(Into::into).collect());
}

/// Like [`inject_userfaultfd`], but by an injector, if this program [has one](start_with). `detach` gets
/// the injector's pid first, to move it out of this process's cgroup.
pub fn inject(
    process: BorrowedFd,
    detach: impl FnOnce(u32) -> io::Result<()>,
) -> Result<OwnedFd, Error> {
    let Some(arguments) = ARGUMENTS.get() else { return inject_userfaultfd(process) };
    let _turn = await_turn(process)?;
    if let Some(found) = find_userfaultfd(process)? {
        return Ok(found);
    }
    let said =
        run_injector(arguments, (process, None), detach).map_err(refused("start an injector"))?;
    find_userfaultfd(process)?
        .ok_or(Error::Injector(said.unwrap_or("the injector has done nothing".into())))
}

/// Has a QEMU begin to load `library`, in the same way. Only the library can tell that it has.
pub fn load(
    process: BorrowedFd,
    library: &Path,
    detach: impl FnOnce(u32) -> io::Result<()>,
) -> Result<(), Error> {
    let _turn = await_turn(process)?;
    let Some(arguments) = ARGUMENTS.get() else { return load_library(process, library) };
    let said = run_injector(arguments, (process, Some(library)), detach);
    let said = said.map_err(|cause| Error::Loading { step: "start an injector", cause })?;
    said.map_or(Ok(()), |why| Err(Error::Injector(why)))
}

/// Gives the reason for a failure, should the injector have failed.
fn run_injector(
    arguments: &[OsString],
    (process, library): (BorrowedFd, Option<&Path>),
    detach: impl FnOnce(u32) -> io::Result<()>,
) -> io::Result<Option<String>> {
    let (mut socket, theirs) = UnixStream::pair()?;
    let mut child = Command::new("/proc/self/exe")
        .arg0("decant")
        .args(arguments)
        .process_group(0)
        .env(ORDERS, format!("{} {}", std::process::id(), process.as_raw_fd()))
        .envs(library.map(|path| (LIBRARY, path)))
        .stdin(OwnedFd::from(theirs))
        .stdout(Stdio::null())
        .spawn()?;
    let mut said = String::new();
    let heard = detach(child.id())
        .and_then(|()| socket.write_all(&[0]))
        .and_then(|()| socket.read_to_string(&mut said));
    drop(socket);
    let status = child.wait()?;
    let ended = (!status.success()).then(|| format!("the injector has ended ({status})"));
    Ok(if heard? == 0 { ended } else { Some(said) })
}

/// An injector's whole life. `None` if this process is no injector.
pub fn run_if_asked() -> Option<io::Result<()>> {
    let orders = std::env::var(ORDERS).ok()?;
    let (agent, pidfd) = orders.split_once(' ')?;
    Some(run(agent.parse().ok()?, pidfd.parse().ok()?))
}

fn run(agent: u32, pidfd: i32) -> io::Result<()> {
    _ = std::fs::write("/proc/self/comm", "decant-inject");
    limit_lifetime()?;
    // An injector that outlived its agent could race with the next agent's, and two would be injected.
    set_parent_process_death_signal(Some(Signal::KILL))?;
    let Some(parent) = getppid().filter(|_| parent_id() == agent) else { return Ok(()) };
    let parent = pidfd_open(parent, PidfdFlags::empty())?;
    let process = pidfd_getfd(parent, pidfd, PidfdGetfdFlags::empty())?;
    let mut socket = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    let work = || match std::env::var_os(LIBRARY) {
        Some(library) => load_library(process.as_fd(), library.as_ref()),
        None => inject_userfaultfd(process.as_fd()).map(drop),
    };
    if socket.read(&mut [0])? == 1
        && let Err(error) = work()
    {
        write!(socket, "{error}")?;
    }
    Ok(())
}

fn limit_lifetime() -> io::Result<()> {
    // SAFETY: all zeros are valid values of these structures, and each pointer is to a live one.
    let has_failed = unsafe {
        let (mut event, mut timer, mut times): (libc::sigevent, libc::timer_t, libc::itimerspec) =
            std::mem::zeroed();
        (event.sigev_notify, event.sigev_signo) = (libc::SIGEV_SIGNAL, libc::SIGKILL);
        times.it_value.tv_sec = LIFETIME_S;
        libc::timer_create(libc::CLOCK_MONOTONIC, &raw mut event, &raw mut timer) != 0
            || libc::timer_settime(timer, 0, &raw const times, std::ptr::null_mut()) != 0
    };
    if has_failed { Err(io::Error::last_os_error()) } else { Ok(()) }
}
