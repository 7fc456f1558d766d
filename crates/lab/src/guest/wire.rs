//! What a guest and the lab say to each other: one JSON value a line, on a Unix socket.

use std::io::{self, BufReader, Write};
use std::os::unix::net::UnixStream;

use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::clock::{self, Seconds};

/// The steps of a handover at which a guest can be made to wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    /// The source's copy has stopped, and has yet to say so.
    Pause,
    /// The source's copy has saved its state, and has yet to hand it out.
    Save,
    /// The destination's copy has loaded the state, and has yet to say so.
    Load,
    /// The destination's copy has been told to run for the first time, and has yet to.
    Resume,
}

/// What a copy of a guest says first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hello {
    /// The VM that this is a copy of.
    pub vm: String,
    /// The host that runs the copy.
    pub host: String,
    /// The copy's process id.
    pub pid: i32,
    /// When the copy was launched.
    pub at: Seconds,
}

impl Hello {
    /// Signals the guest's process, and returns whether it was still there.
    pub fn signal(&self, signal: Signal) -> bool {
        Pid::from_raw(self.pid).is_some_and(|pid| kill_process(pid, signal).is_ok())
    }
}

/// What the copy says from then on, each with the time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Event {
    /// The copy is about to run. Each resume of a VM, on any host, takes the next turn. So two
    /// copies that resume from one pause have the same turn.
    Running {
        /// From 1.
        turn: u64,
    },
    /// The guest has filled its memory.
    Booted,
    /// A load has completed, for the first time in this turn.
    Accessed,
    /// Every thread has stopped.
    Paused {
        /// When the last operation finished.
        last_access: Seconds,
    },
    /// The copy has loaded its state and is about to say so. No commit can come before this.
    Loaded,
    /// The copy is at one of the steps in its `holds`, and waits for [`Command::Proceed`].
    Reached(Step),
    /// An operation found a page wrong. Only a VM's first few are told.
    SawWrongPage(String),
    /// [`Command::Check`] found a page wrong.
    HoldsWrongPage(String),
    /// [`Command::Check`] has finished.
    Checked {
        /// How many pages the check read.
        pages: u64,
    },
}

/// What the lab says.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Command {
    /// Go on from a step.
    Proceed,
    /// Check every page.
    Check,
}

/// Sends one message, in one write.
pub fn send(mut socket: &UnixStream, message: &impl Serialize) -> io::Result<()> {
    let mut line = serde_json::to_vec(message)?;
    line.push(b'\n');
    socket.write_all(&line)
}

/// The messages that come, until the other end is gone.
pub fn receive<T: DeserializeOwned>(reader: &mut BufReader<UnixStream>) -> impl Iterator<Item = T> {
    io::BufRead::lines(reader).map_while(|line| serde_json::from_str(&line.ok()?).ok())
}

/// The guest's socket to the lab.
pub(super) struct Uplink(pub Mutex<UnixStream>);

impl Uplink {
    pub fn tell(&self, event: Event) {
        let message = (clock::now(), event);
        send(&self.0.lock(), &message).expect("the lab outlives its guests");
    }
}
