//! The client of [`decant_api::proxy`].

use std::io::{self, BufRead, BufReader, Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use decant_api::proxy::{Request, Steer};
use decant_api::{MigrationId, Problem};
use decant_libvirt::Uuid;
use serde::de::DeserializeOwned;

use crate::channel::Channel;

/// As long as libvirt waits for a domain's job.
const STEER_TIMEOUT: Duration = Duration::from_secs(30);

pub const RECONNECT_INTERVAL: Duration = Duration::from_millis(50);

/// This host's agent, which may come and go.
#[derive(Clone)]
pub struct Agent {
    socket: PathBuf,
    /// See [`crate::Settings::stand_by_command`].
    stand_by_command: Option<&'static str>,
}

/// The answers to one request.
pub struct Answers(BufReader<UnixStream>);

impl Agent {
    pub fn new(socket: PathBuf) -> Self {
        Self { socket, stand_by_command: None }
    }

    pub fn with_stand_by(self, command: &'static str) -> Self {
        Self { stand_by_command: Some(command), ..self }
    }

    /// After an error the agent has not acted on the request, since it needs the whole line.
    pub fn ask(&self, request: &Request) -> io::Result<Answers> {
        let mut socket = UnixStream::connect(&self.socket)?;
        socket.write_all((serde_json::to_string(request)? + "\n").as_bytes())?;
        Ok(Answers(BufReader::new(socket)))
    }

    pub fn steer(&self, id: MigrationId, steer: Steer) -> Result<(), String> {
        let answer = self.ask_briefly(&Request::Steer(id, steer));
        answer.unwrap_or_else(|error| Err(format!("decant's agent does not answer: {error}")))
    }

    /// As [`Self::steer`], but it waits for a frozen agent, which could still commit the move.
    pub fn cancel_patiently(&self, id: MigrationId) -> bool {
        let answer =
            self.ask(&Request::Steer(id, Steer::Cancel)).and_then(|mut answers| answers.read());
        matches!(answer, Ok(Ok::<(), String>(())))
    }

    /// Cancels a move that the proxy does not know of. Without an agent there is libvirt's word alone.
    pub fn abort(&self, domain: Uuid) -> Result<(), String> {
        self.ask_briefly(&Request::Abort(domain.to_string())).unwrap_or(Ok(()))
    }

    /// Keeps an agent and a child process standing by for a [caller](crate::caller), for as long as that `is_connected`.
    pub fn keep_standing_by(&self, descriptors: &[OwnedFd; 2], is_connected: impl Fn() -> bool) {
        const INTERVAL: Duration = Duration::from_millis(500);
        let child = self.stand_by_command.and_then(|command| {
            let warn =
                |error: &_| tracing::warn!(%error, "only the agent stands by for this caller");
            self.spawn_stand_by(command, descriptors).inspect_err(warn).ok()
        });
        let stand_by = || {
            let (mut socket, mut byte) = (self.ask(&Request::StandBy)?.0.into_inner(), [0]);
            socket.read_exact(&mut byte)?;
            let channel = Channel::new(socket.try_clone()?);
            descriptors.iter().try_for_each(|it| channel.send_descriptor(it))?;
            socket.set_read_timeout(Some(INTERVAL))?;
            // The agent says no more, so only its death ends a read.
            let is_alive = |it: io::Error| it.kind() != io::ErrorKind::ConnectionReset;
            while is_connected() && socket.read(&mut [0]).is_err_and(is_alive) {}
            io::Result::Ok(())
        };
        while is_connected() {
            if stand_by().is_err() {
                std::thread::sleep(INTERVAL);
            }
        }
        if let Some((mut child, _connection)) = child {
            _ = child.kill().and_then(|()| child.wait());
        }
    }

    /// The child takes the caller over when the connection closes. It waits for nothing.
    fn spawn_stand_by(
        &self,
        command: &str,
        descriptors: &[OwnedFd; 2],
    ) -> io::Result<(Child, Channel)> {
        let (ours, theirs) = UnixStream::pair()?;
        let channel = Channel::new(ours);
        descriptors.iter().try_for_each(|it| channel.send_descriptor(it))?;
        let mut program = Command::new("/proc/self/exe");
        program.arg0("decant").arg(command).arg(&self.socket).process_group(0);
        Ok((program.stdin(OwnedFd::from(theirs)).stdout(Stdio::null()).spawn()?, channel))
    }

    fn ask_briefly(&self, request: &Request) -> io::Result<Result<(), String>> {
        let mut answers = self.ask(request)?;
        answers.0.get_ref().set_read_timeout(Some(STEER_TIMEOUT))?;
        answers.read()
    }
}

/// Has the agent at `socket` resume or discard a held copy, and gives its answer.
pub fn resolve(socket: PathBuf, vm: String, resume: bool) -> io::Result<Result<(), Problem>> {
    Agent::new(socket).ask(&Request::Resolve { vm, resume })?.read()
}

impl Answers {
    /// Waits for the next.
    pub fn read<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        let mut line = String::new();
        match self.0.read_line(&mut line)? {
            0 => Err(io::ErrorKind::UnexpectedEof.into()),
            _ => Ok(serde_json::from_str(&line)?),
        }
    }
}
