//! The VMM's end of the attach protocol.

use std::convert::Infallible;
use std::io::{self, Write};
use std::os::fd::BorrowedFd;
use std::os::unix::net::UnixListener;

use super::Launch;
use super::message::{MAX_STATE_BYTES, Message, VERSION};
use crate::socket::Socket;

/// A guest that starts paused. [`serve`] makes only the calls that fit the state it is in.
pub trait Machine {
    /// Stops the running guest. On return nothing writes to its RAM.
    fn pause(&mut self);

    /// The paused guest's state apart from RAM.
    fn save(&mut self) -> Result<Vec<u8>, String>;

    /// Loads the device state that `save` returned on another host. It may touch RAM.
    fn load(&mut self, state: &[u8]) -> Result<(), String>;

    /// Lets the paused guest run.
    fn resume(&mut self);
}

/// Serves one agent after another, for ever. RAM is mapped at `address`.
///
/// Connections are served strictly in turn, so a request that an agent gave up on still takes
/// effect before any that it made later.
pub fn serve(
    launch: &Launch,
    address: u64,
    userfaultfd: BorrowedFd<'_>,
    machine: impl Machine,
) -> io::Result<Infallible> {
    let listener = UnixListener::bind(&launch.socket)?;
    let mut server = Server::new(machine, address, launch.incoming);
    loop {
        let mut socket = Socket::new(listener.accept()?.0);
        // Whatever ends a connection, the guest stays as it is until the next.
        while server.exchange(&mut socket, userfaultfd).is_ok() {}
    }
}

/// What [`serve`] does with each request, apart from its socket.
pub struct Server<M> {
    machine: M,
    address: u64,
    awaits_state: bool,
    running: bool,
    has_run: bool,
}

impl<M: Machine> Server<M> {
    /// The server of a `machine` that maps its RAM at `address`, and boots or is `incoming`.
    pub fn new(machine: M, address: u64, incoming: bool) -> Self {
        Self { machine, address, awaits_state: incoming, running: false, has_run: false }
    }

    /// Carries out a request, or refuses it.
    pub fn answer(&mut self, request: Message) -> Message {
        self.handle(request).unwrap_or_else(Message::Refused)
    }

    fn exchange(&mut self, socket: &mut Socket, userfaultfd: BorrowedFd<'_>) -> io::Result<()> {
        match self.answer(Message::read(socket)?) {
            reply @ Message::Attached(_) => socket.write_with(&reply.encode(), userfaultfd),
            reply => socket.write_all(&reply.encode()),
        }
    }

    fn handle(&mut self, request: Message) -> Result<Message, String> {
        match request {
            Message::Attach(VERSION) => Ok(Message::Attached(self.address)),
            Message::Attach(other) => Err(format!("it speaks version {VERSION}, not {other}")),
            Message::HasRun => Ok(Message::Answer(self.has_run)),
            Message::Load(state) if self.awaits_state => {
                self.machine.load(&state)?;
                self.awaits_state = false;
                Ok(Message::Done)
            }
            Message::Load(_) => Err("it is not waiting for state".into()),
            Message::Save | Message::Resume if self.awaits_state => {
                Err("it is still waiting for state".into())
            }
            Message::Save if self.running => Err("the guest is running".into()),
            Message::Save => match self.machine.save()? {
                state if state.len() <= MAX_STATE_BYTES => Ok(Message::State(state)),
                state => Err(format!("{} bytes of state are too many", state.len())),
            },
            Message::Pause => Ok(self.set_running(false)),
            Message::Resume => Ok(self.set_running(true)),
            _ => Err("that is not a request".into()),
        }
    }

    fn set_running(&mut self, running: bool) -> Message {
        match (self.running, running) {
            (false, true) => self.machine.resume(),
            (true, false) => self.machine.pause(),
            _ => {}
        }
        self.running = running;
        self.has_run |= running;
        Message::Done
    }
}
