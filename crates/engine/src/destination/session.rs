//! The destination's end of one session's connections.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;

use decant_protocol::fence::{Fence, Verdict};
use decant_protocol::frame::{Kind, Malformed};
use decant_protocol::handover::destination::Step;
use decant_protocol::handshake::{Hello, Lane, Refusal};
use decant_protocol::message::{ToDestination, ToSource};
use decant_protocol::{Round, StreamId};
use parking_lot::{Condvar, Mutex};

use super::arrival::Arrival;
use super::driver::Input;
use crate::net::{Connection, Error, Receiver, Sender};
use crate::{MAX_STREAMS, Move, record, silence};

pub struct Session {
    id: u64,
    control: Sender,
    /// Held while telling a step, so that steps cannot overtake each other or a session's opening.
    telling: Mutex<bool>,
    lanes: Mutex<Lanes>,
    fence_moved: Condvar,
}

#[derive(Default)]
struct Lanes {
    closed: bool,
    urgent: Option<Sender>,
    bulk: BTreeMap<StreamId, Sender>,
    fence: Fence,
}

/// The message that tells a source where `this` stands.
pub fn standing(this: &Move) -> (Step, ToSource) {
    let (record::Step::Destination(step), reason) = this.standing() else {
        unreachable!("it is incoming")
    };
    (step, ToSource::Step(step, reason))
}

impl Session {
    /// Finds a connection its place: a new session for a control connection, or else the current one.
    pub fn join(arrival: &Arrival, hello: &Hello, sender: &Sender) -> Result<Arc<Self>, Refusal> {
        let mut current = arrival.session.lock();
        if hello.lane == Lane::Control {
            let session = Arc::new(Self {
                id: hello.session,
                control: sender.clone(),
                telling: false.into(),
                lanes: Mutex::default(),
                fence_moved: Condvar::new(),
            });
            current.replace(session.clone()).inspect(|old| old.close());
            return Ok(session);
        }
        let session =
            current.clone().filter(|it| it.id == hello.session).ok_or(Refusal::Session)?;
        let mut lanes = session.lanes.lock();
        // A replacement may come before the stream that it replaces has gone.
        let has_room = lanes.bulk.len() < 2 * usize::from(MAX_STREAMS);
        match hello.lane {
            _ if lanes.closed => return Err(Refusal::Session),
            Lane::Urgent if lanes.urgent.is_none() => {}
            Lane::Bulk { stream, round } if has_room && !lanes.bulk.contains_key(&stream) => {
                lanes.bulk.insert(stream, sender.clone());
                lanes.fence.join(stream, round);
            }
            _ => return Err(Refusal::Session),
        }
        drop(lanes);
        Ok(session)
    }

    /// Serves a connection that has joined, until it ends.
    pub fn serve(&self, arrival: &Arrival, lane: Lane, connection: Connection) {
        let patience = (lane == Lane::Control).then_some(silence::CONNECTION);
        let Connection { sender, mut receiver } = connection.with_patience(patience);
        let Err(error) = match lane {
            Lane::Control => self.serve_control(arrival, &mut receiver),
            Lane::Urgent => self.serve_urgent(arrival, &sender, &mut receiver),
            Lane::Bulk { stream, .. } => self.serve_bulk(arrival, stream, &mut receiver),
        };
        sender.close();
        if !arrival.is_closed() && !self.is_closed() {
            tracing::info!(?lane, %error, "a connection ended");
        }
        match lane {
            Lane::Bulk { stream, .. } => {
                // Only now, when it can place nothing more, may the others pass it.
                self.change(|lanes| {
                    lanes.bulk.remove(&stream);
                    lanes.fence.leave(stream);
                });
                self.control.tell(&ToSource::StreamLost(stream));
            }
            // Once the attempt is over, the control connection stays to hear the source's farewell.
            Lane::Urgent if arrival.is_closed() => {}
            Lane::Urgent | Lane::Control => self.close(),
        }
    }

    pub fn urgent(&self) -> Option<Sender> {
        self.lanes.lock().urgent.clone()
    }

    pub fn is_closed(&self) -> bool {
        self.lanes.lock().closed
    }

    /// Tells the source where `this` stands, unless the session's opening is about to.
    pub fn tell_step(&self, this: &Move) {
        let opened = self.telling.lock();
        if *opened {
            self.control.tell(&standing(this).1);
        }
    }

    fn close(&self) {
        self.control.close();
        self.change(|lanes| {
            lanes.closed = true;
            lanes.urgent.take().iter().chain(lanes.bulk.values()).for_each(Sender::close);
            lanes.bulk.clear();
        });
    }

    fn change(&self, change: impl FnOnce(&mut Lanes)) {
        change(&mut self.lanes.lock());
        self.fence_moved.notify_all();
    }

    fn serve_control(
        &self,
        arrival: &Arrival,
        control: &mut Receiver,
    ) -> Result<Infallible, Error> {
        self.open(arrival);
        loop {
            let message = control.message()?;
            arrival.ear.hear();
            match message {
                ToDestination::Ping => self.control.tell(&ToSource::Pong),
                ToDestination::Allocate(stretches) => arrival.allocate_ahead(&stretches),
                ToDestination::Retire(stream) => {
                    self.change(|lanes| lanes.bulk.remove(&stream).iter().for_each(Sender::close));
                }
                ToDestination::State(state) => {
                    arrival.report(Input::State(state));
                    self.change(|lanes| lanes.fence.end_precopy());
                }
                ToDestination::Step(peer, reason) => {
                    arrival.report(Input::Heard(peer, reason));
                    if peer.is_over() {
                        arrival.this.acknowledge();
                        return Err(std::io::Error::other("the source has finished").into());
                    }
                }
            }
        }
    }

    fn open(&self, arrival: &Arrival) {
        let mut opened = self.telling.lock();
        let (step, message) = standing(&arrival.this);
        self.control.tell(&message);
        if matches!(step, Step::Loaded | Step::Running) {
            self.control.tell(&ToSource::Finals(arrival.stage.memory().finals.words()));
        }
        *opened = true;
    }

    fn serve_urgent(
        &self,
        arrival: &Arrival,
        sender: &Sender,
        urgent: &mut Receiver,
    ) -> Result<Infallible, Error> {
        match &mut *self.lanes.lock() {
            Lanes { closed: false, urgent: urgent @ None, .. } => *urgent = Some(sender.clone()),
            _ => return Err(Malformed::Invalid("its session has no place for it").into()),
        }
        // Fetches that were asked of an earlier session will never be answered.
        arrival.stage.memory().view.repeat_faults().map_err(|error| arrival.fail(error))?;
        loop {
            let (header, body) = urgent.frame(&[Kind::Pages])?;
            if header.round != Round::FINAL {
                return Err(Malformed::Invalid("an urgent page is not final").into());
            }
            let pages = arrival.place(header, body)?;
            // The page may have been final already, by a verdict, or be a hole. Its thread still waits.
            if let Some((run, _)) = pages.runs().next() {
                arrival.stage.answer(run.span.start).map_err(|error| arrival.fail(error))?;
            }
        }
    }

    fn serve_bulk(
        &self,
        arrival: &Arrival,
        stream: StreamId,
        bulk: &mut Receiver,
    ) -> Result<Infallible, Error> {
        loop {
            let (header, body) = bulk.frame(&[Kind::Pages, Kind::Fence])?;
            if header.kind == Kind::Fence {
                self.change(|lanes| lanes.fence.pass(stream, header.round));
            } else if self.await_fence(stream, header.round)? {
                arrival.place(header, body)?;
            } else {
                continue;
            }
            self.control.tell(&ToSource::Placed(header.batch));
        }
    }

    /// Waits until a frame of `round` may be placed, or never will, and says which.
    fn await_fence(&self, stream: StreamId, round: Round) -> Result<bool, Error> {
        let mut lanes = self.lanes.lock();
        loop {
            if !lanes.bulk.contains_key(&stream) {
                return Err(std::io::Error::other("it was retired").into());
            }
            match lanes.fence.admit(stream, round)? {
                Verdict::Wait => self.fence_moved.wait(&mut lanes),
                verdict => return Ok(verdict == Verdict::Place),
            }
        }
    }
}
