//! The client of [`decant_api::proxy`].

use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::time::Duration;

use decant_api::proxy::{Request, Steer};
use decant_api::{MigrationId, Problem};
use decant_libvirt::Uuid;
use serde::de::DeserializeOwned;

/// As long as libvirt waits for a domain's job.
const STEER_TIMEOUT: Duration = Duration::from_secs(30);

/// This host's agent, which may come and go.
#[derive(Clone)]
pub struct Agent(PathBuf);

/// The answers to one request.
pub struct Answers(BufReader<UnixStream>);

impl Agent {
    pub fn new(socket: PathBuf) -> Self {
        Self(socket)
    }

    /// After an error the agent has not acted on the request, since it needs the whole line.
    pub fn ask(&self, request: &Request) -> io::Result<Answers> {
        let mut socket = UnixStream::connect(&self.0)?;
        socket.write_all((serde_json::to_string(request)? + "\n").as_bytes())?;
        Ok(Answers(BufReader::new(socket)))
    }

    pub fn steer(&self, id: MigrationId, steer: Steer) -> Result<(), String> {
        let answer = self.ask_briefly(&Request::Steer(id, steer));
        answer.unwrap_or_else(|error| Err(format!("decant's agent does not answer: {error}")))
    }

    /// Cancels a move that the proxy does not know of. Without an agent there is libvirt's word alone.
    pub fn abort(&self, domain: Uuid) -> Result<(), String> {
        self.ask_briefly(&Request::Abort(domain.to_string())).unwrap_or(Ok(()))
    }

    fn ask_briefly(&self, request: &Request) -> io::Result<Result<(), String>> {
        let mut answers = self.ask(request)?;
        answers.0.get_ref().set_read_timeout(Some(STEER_TIMEOUT))?;
        answers.read()
    }
}

/// Has the agent at `socket` resume or discard a held copy, and gives its answer.
pub fn resolve(socket: PathBuf, vm: String, resume: bool) -> io::Result<Result<(), Problem>> {
    Agent(socket).ask(&Request::Resolve { vm, resume })?.read()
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
