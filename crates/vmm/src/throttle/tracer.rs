//! The agent's end of `tracer.c`, the process that stops the vCPU threads.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use rustix::fs::{MemfdFlags, memfd_create};
use rustix::process::Signal;

const PROGRAM: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/tracer"));

pub struct Tracer {
    child: Child,
    /// Shutting this down ends the tracer, and any slice with it.
    pub socket: Arc<UnixStream>,
}

pub enum Slice {
    Done,
    /// A thread could not be stopped: a debugger has it, say.
    Refused(io::Error),
    /// The tracer was killed, most likely by its own watchdog. Another can take its place.
    Killed,
}

impl Tracer {
    /// The process inherits the calling thread's scheduling policy.
    pub fn spawn(pid: i32, threads: &[i32]) -> io::Result<Self> {
        let mut program = File::from(memfd_create("decant-throttle", MemfdFlags::CLOEXEC)?);
        program.write_all(PROGRAM)?;
        let (socket, theirs) = UnixStream::pair()?;
        let mut command = Command::new(format!("/proc/self/fd/{}", program.as_raw_fd()));
        command
            .arg0("decant-throttle")
            .arg(pid.to_string())
            .args(threads.iter().map(i32::to_string));
        command
            .env_clear()
            .stdin(OwnedFd::from(theirs))
            .stdout(Stdio::null())
            .stderr(Stdio::null());
        let this = Self { child: command.spawn()?, socket: socket.into() };
        // Otherwise a freeze of the agent could keep the vCPUs stopped.
        crate::cgroup::leave_v1_freezer(this.child.id())?;
        Ok(this)
    }

    /// Keeps the threads stopped for `time`, and returns once they run again.
    pub fn stop_for(&mut self, time: Duration) -> io::Result<Slice> {
        let (mut socket, mut errno) = (&*self.socket, [0]);
        let request = (time.as_micros() as u32).to_ne_bytes();
        if socket.write_all(&request).and_then(|()| socket.read_exact(&mut errno)).is_err() {
            return match self.child.wait()? {
                status if status.signal() == Some(Signal::KILL.as_raw()) => Ok(Slice::Killed),
                status => Err(io::Error::other(format!("the tracer ended ({status})"))),
            };
        }
        Ok(match errno {
            [0] => Slice::Done,
            [errno] => Slice::Refused(io::Error::from_raw_os_error(errno.into())),
        })
    }
}

impl Drop for Tracer {
    fn drop(&mut self) {
        // A tracer that is frozen between two slices would never see the hang-up.
        _ = self.child.kill();
        _ = self.child.wait();
    }
}
