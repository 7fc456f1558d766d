//! The destination's end of one session's connections.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;

use decant_protocol::compression::Codec;
use decant_protocol::frame::{Kind, Malformed};
use decant_protocol::handover::destination::Step;
use decant_protocol::handshake::{Hello, Lane, Refusal};
use decant_protocol::message::{ToDestination, ToSource};
use decant_protocol::{Round, StreamId};
use parking_lot::Mutex;

use super::arrival::Arrival;
use super::driver::Input;
use crate::net::{Connection, Error, Receiver, Sender};
use crate::{MAX_STREAMS, Move, haste, record, silence};

pub struct Session {
    id: u64,
    control: Sender,
    /// Held while telling a step, so that steps cannot overtake each other or a session's opening.
    telling: Mutex<bool>,
    lanes: Mutex<Lanes>,
}

#[derive(Default)]
struct Lanes {
    closed: bool,
    urgent: Option<Sender>,
    bulk: BTreeMap<StreamId, Sender>,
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
            Lane::Bulk(stream) if has_room && !lanes.bulk.contains_key(&stream) => {
                lanes.bulk.insert(stream, sender.clone());
            }
            _ => return Err(Refusal::Session),
        }
        drop(lanes);
        Ok(session)
    }

    /// Serves a connection that has joined, until it ends.
    pub fn serve(&self, arrival: &Arrival, lane: Lane, connection: Connection) {
        let patience = (lane == Lane::Control).then_some(silence::CONNECTION);
        let connection = connection.with_patience(patience);
        let Connection { sender, mut receiver, .. } =
            if lane == Lane::Urgent { connection.eager() } else { connection };
        let Err(error) = match lane {
            Lane::Control => self.serve_control(arrival, &mut receiver),
            Lane::Urgent => self.serve_urgent(arrival, &sender, &mut receiver),
            Lane::Bulk(_) => self.serve_bulk(arrival, &mut receiver),
        };
        sender.close();
        if !arrival.is_closed() && !self.is_closed() {
            tracing::info!(?lane, %error, "a connection ended");
        }
        match lane {
            Lane::Bulk(stream) => {
                self.retire(stream);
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
        let lanes =
            std::mem::replace(&mut *self.lanes.lock(), Lanes { closed: true, ..Lanes::default() });
        lanes.urgent.iter().chain(lanes.bulk.values()).for_each(Sender::close);
    }

    fn retire(&self, stream: StreamId) {
        self.lanes.lock().bulk.remove(&stream).inspect(Sender::close);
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
                ToDestination::Ping => {
                    self.control.tell(&ToSource::Pong { has_arrivals: arrival.link.has_arrivals() })
                }
                ToDestination::Allocate(stretches) => arrival.allocate_ahead(&stretches),
                ToDestination::Retire(stream) => self.retire(stream),
                ToDestination::State(state) => arrival.report(Input::State(state)),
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
        haste::take_precedence();
        // Fetches that were asked of an earlier session will never be answered.
        arrival.stage.memory().view.repeat_faults().map_err(|error| arrival.fail(error))?;
        loop {
            let (header, body) = urgent.frame(&[Kind::Pages])?;
            if header.round != Round::FINAL {
                return Err(Malformed::Invalid("an urgent page is not final").into());
            }
            let pages = arrival.place(header, body)?;
            // A page may have been final already, by a verdict, or be a hole. Its thread still waits.
            for page in pages.runs().flat_map(|(run, _)| run.span.pages()) {
                arrival.answer(page).map_err(|error| arrival.fail(error))?;
            }
        }
    }

    fn serve_bulk(&self, arrival: &Arrival, bulk: &mut Receiver) -> Result<Infallible, Error> {
        let mut codec = Codec::default();
        loop {
            let (header, body) = bulk.frame(&[Kind::Pages, Kind::PackedPages])?;
            arrival.place(
                header,
                if header.kind == Kind::Pages { body } else { codec.unpack(body)? },
            )?;
            self.control.tell(&ToSource::Placed(header.batch));
        }
    }
}
