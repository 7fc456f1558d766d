//! The [`Destination`] state machine under its lock, with the sockets that its connection ids stand for.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, bounded};
use decant_api::agent::SourceLoss;
use decant_core::TooLate;
use decant_core::destination::{ConnectionId, Destination, Input};
use decant_protocol::Page;
use decant_protocol::handshake::{Hello, Refusal};
use decant_protocol::message::ToSource;
use parking_lot::Mutex;

use crate::moves::Cancel;
use crate::net::Sender;

/// Any thread may pass it events. Only the runner carries out its actions.
pub struct Machine {
    state: Mutex<State>,
    wake: crossbeam_channel::Sender<()>,
    woken: Receiver<()>,
}

struct State {
    destination: Destination,
    senders: BTreeMap<ConnectionId, Sender>,
    reads_large_message: Option<ConnectionId>,
}

impl Machine {
    pub fn new(destination: Destination) -> Self {
        let (wake, woken) = bounded(1);
        let state = State { destination, senders: BTreeMap::new(), reads_large_message: None };
        Self { state: state.into(), wake, woken }
    }

    /// For the runner: waits until there may be something to do, or until `deadline`.
    pub fn wait(&self, deadline: Instant) {
        _ = self.woken.recv_deadline(deadline);
    }

    /// Passes the machine an event, or asks it a question.
    pub fn with<T>(&self, event: impl FnOnce(&mut Destination) -> T) -> T {
        self.update(|state| event(&mut state.destination))
    }

    pub fn handle(&self, input: Input) {
        self.with(|destination| destination.handle(input, Instant::now()));
        // Some inputs change only the status.
        _ = self.wake.try_send(());
    }

    pub fn join(&self, hello: &Hello, sender: &Sender) -> Result<ConnectionId, Refusal> {
        self.update(|state| {
            let id = state.destination.on_hello(hello.session, hello.lane)?;
            state.senders.insert(id, sender.clone());
            Ok(id)
        })
    }

    /// Says whether the session was still using the connection.
    pub fn leave(&self, id: ConnectionId) -> bool {
        self.update(|state| (state.senders.remove(&id), state.destination.on_broken(id))).1
    }

    pub fn is_open(&self, id: ConnectionId) -> bool {
        let sender = self.state.lock().senders.get(&id).cloned();
        sender.is_some_and(|sender| !sender.is_closed())
    }

    /// Lets connection `id` read one large message, unless another is doing so. Only the control
    /// connection can take over, since the device state may be stuck on the one before it.
    pub fn begin_large_message(&self, id: ConnectionId) -> bool {
        let mut state = self.state.lock();
        let other = state.reads_large_message.and_then(|it| state.senders.get(&it).cloned());
        if other.is_some() && state.destination.route_ack(id) != Some(id) {
            return false;
        }
        state.reads_large_message = Some(id);
        drop(state);
        other.iter().for_each(Sender::close);
        true
    }

    pub fn end_large_message(&self, id: ConnectionId) {
        self.state.lock().reads_large_message.take_if(|it| *it == id);
    }

    /// Tells the machine of frames that are only partly here, for which no thread wakes, and of the source's kernel.
    pub fn read_traffic(&self) {
        let State { destination, senders, .. } = &mut *self.state.lock();
        if destination.probes_source() {
            let silence = senders.values().filter_map(Sender::probe_peer).min();
            destination.on_kernel_silence(silence.unwrap_or(Duration::MAX), Instant::now());
        }
        if destination.is_waiting() {
            for (&id, sender) in senders {
                destination.on_bytes(id, sender.traffic().received, Instant::now());
            }
        }
    }

    pub fn send(&self, id: ConnectionId, message: &ToSource) {
        let sender = self.state.lock().senders.get(&id).cloned();
        if let Some(sender) = sender {
            sender.tell(message);
        }
    }

    /// Acknowledges a batch that came on connection `id`.
    pub fn acknowledge(&self, id: ConnectionId, ack: &ToSource) {
        let control = self.state.lock().destination.route_ack(id);
        if let Some(control) = control {
            self.send(control, ack);
        }
    }

    /// Asks for a page, and says whether there was a connection to ask on.
    pub fn fetch(&self, page: Page) -> bool {
        let mut state = self.state.lock();
        let Some(id) = state.destination.route_fetch(Instant::now()) else { return false };
        let Some(sender) = state.senders.get(&id).cloned() else { return false };
        drop(state);
        sender.tell(&ToSource::Fetch(page));
        true
    }

    fn update<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock();
        let result = change(&mut state);
        let closed = state.destination.take_closed();
        let closed = Vec::from_iter(closed.iter().filter_map(|id| state.senders.remove(id)));
        let has_action = state.destination.has_action();
        drop(state);
        closed.iter().for_each(Sender::close);
        if has_action {
            _ = self.wake.try_send(());
        }
        result
    }
}

impl Cancel for Machine {
    fn cancel(&self) -> Result<(), TooLate> {
        self.with(Destination::cancel)
    }

    fn on_source_lost(&self, evidence: SourceLoss) {
        self.with(|destination| destination.on_source_lost(evidence, Instant::now()));
    }

    fn on_source_agent_down(&self) {
        self.with(|destination| destination.on_source_agent_down(Instant::now()));
    }

    fn abandon(&self, cause: decant_core::Cause) {
        self.with(|destination| {
            if !destination.status().is_committed {
                destination.handle(Input::Failed(cause), Instant::now());
            }
        });
    }
}
