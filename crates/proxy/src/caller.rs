//! A caller's socket, and the notes with which the agent can take it over if the proxy dies.
//!
//! A caller that loses its connection takes its move for failed, though the guest may have left. So
//! the agent and a child process *stand by*: each has a duplicate of the socket, and the file in which the notes are kept.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufReader};
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::sync::Arc;

use decant_api::MigrationId;
use decant_libvirt::Uuid;
use decant_libvirt::message::{Message, Procedure};
use parking_lot::Mutex;
use rustix::fs::{MemfdFlags, memfd_create};
use serde::{Deserialize, Serialize};

use crate::call::{self, Call};
use crate::channel::Channel;
use crate::limits::{Slot, Slots};

pub struct Caller {
    channel: Channel,
    /// The file exists from the caller's first move on.
    notes: Mutex<(Notes, Option<File>)>,
}

/// An agent of a later release reads these, so they may only gain fields that have defaults.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Notes {
    /// The calls that have no reply yet, by serial: the program, the procedure, and a poll's body.
    calls: BTreeMap<u32, (u32, u32, Vec<u8>)>,
    /// The moves whose end the caller has yet to hear, each with its call's serial, by the domain's UUID.
    moves: BTreeMap<String, (MigrationId, u32)>,
    /// Those of the moves that are known to have completed, by the domain's UUID.
    #[serde(default)]
    completed: BTreeMap<String, MigrationId>,
}

/// A domain, its move, and the move's call unless that has had its reply.
pub type OpenMove = (Uuid, MigrationId, Option<Message>);

impl Caller {
    pub fn new(socket: UnixStream) -> Self {
        Self { channel: Channel::new(socket), notes: Mutex::default() }
    }

    /// Goes on with a dead proxy's notes, for whoever has to serve this caller next.
    pub fn inherit(socket: UnixStream, notes: Notes, file: File) -> Self {
        Self { channel: Channel::new(socket), notes: (notes, Some(file)).into() }
    }

    /// See [`Channel::receive_within`].
    pub fn receive(&self, slots: &Arc<Slots>) -> io::Result<(Message, Vec<OwnedFd>, Option<Slot>)> {
        let (message, descriptors, slot) = self.channel.receive_within(slots)?;
        if matches!(message.kind, Message::CALL | call::CALL_WITH_FDS) {
            let Procedure { program, number } = message.procedure;
            let is_poll = message.body.len() < 1024
                && matches!(Call::parse(&message), Some(Call::JobStats(_) | Call::JobInfo(_)));
            let body = if is_poll { message.body.clone() } else { Vec::new() };
            self.note(|notes| _ = notes.calls.insert(message.serial, (program, number, body)));
        }
        Ok((message, descriptors, slot))
    }

    pub fn send(&self, message: &Message, descriptors: &[OwnedFd]) {
        // First, since a second reply would make libvirt's client close the connection.
        if matches!(message.kind, Message::REPLY | call::REPLY_WITH_FDS) {
            self.note(|notes| _ = notes.calls.remove(&message.serial));
        }
        self.channel.send(message, descriptors);
    }

    pub fn close(&self) {
        self.channel.close();
    }

    /// Notes a move. The first gives what the agent needs: the socket, and the notes' file.
    pub fn on_move(
        &self,
        domain: Uuid,
        id: MigrationId,
        serial: u32,
    ) -> io::Result<Option<[OwnedFd; 2]>> {
        let mut notes = self.notes.lock();
        let mut shared = None;
        if notes.1.is_none() {
            let file = memfd_create("decant-caller", MemfdFlags::CLOEXEC)?;
            shared = Some([self.channel.duplicate()?, file.try_clone()?]);
            notes.1 = Some(file.into());
        }
        drop(notes);
        self.note(|notes| _ = notes.moves.insert(domain.to_string(), (id, serial)));
        Ok(shared)
    }

    /// Whether the caller has ordered a move of the domain, and has yet to hear its end.
    pub fn is_moving(&self, domain: Uuid) -> bool {
        self.notes.lock().0.moves.contains_key(&domain.to_string())
    }

    pub fn on_completed(&self, domain: Uuid, id: MigrationId) {
        self.note(|notes| _ = notes.completed.insert(domain.to_string(), id));
    }

    pub fn has_completed(&self, id: MigrationId) -> bool {
        self.notes.lock().0.completed.values().any(|it| *it == id)
    }

    pub fn forget_move(&self, id: MigrationId) {
        self.note(|notes| {
            notes.moves.retain(|_, it| it.0 != id);
            notes.completed.retain(|_, it| *it != id);
        });
    }

    fn note(&self, change: impl FnOnce(&mut Notes)) {
        let (notes, file) = &mut *self.notes.lock();
        change(notes);
        // One write, which no signal splits if it is within a page. Its reader ignores what follows.
        if let Some(file) = file {
            _ = file.write_all_at(&serde_json::to_vec(notes).expect("it is plain data"), 0);
        }
    }
}

impl Notes {
    pub fn read(file: &File) -> io::Result<Self> {
        let mut json = serde_json::Deserializer::from_reader(BufReader::new(file));
        Ok(Self::deserialize(&mut json)?)
    }

    /// The moves, and the other calls that have no reply yet.
    pub fn split(mut self) -> (Vec<OpenMove>, Vec<Message>) {
        let call = |(serial, (program, number, body))| {
            let procedure = Procedure { program, number };
            Message { procedure, kind: Message::CALL, serial, status: 0, body }
        };
        let moves = self.moves.into_iter().filter_map(|(domain, (id, serial))| {
            Some((domain.parse().ok()?, id, self.calls.remove_entry(&serial).map(call)))
        });
        (moves.collect(), self.calls.into_iter().map(call).collect())
    }
}
