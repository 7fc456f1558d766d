//! The destination's end of one session's connections.
//!
//! Any connection may carry any frame, and losing one ends no other, unless the source lacks the
//! `failover` feature. Acknowledgements and steps go on the connection that the source names as the
//! control connection. Fetches go on the urgent connection, or on the control connection while there
//! is no urgent one that answers.

use std::convert::Infallible;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use decant_protocol::compression::Codec;
use decant_protocol::delta::Hasher;
use decant_protocol::frame::{Header, Kind, Malformed};
use decant_protocol::handover::destination::Step;
use decant_protocol::handshake::{Hello, Lane, Refusal};
use decant_protocol::message::{self, Demand, FAILOVER, Fetch, ToDestination, ToSource};
use decant_protocol::pages::Pages;
use decant_protocol::{BatchId, Page, Round};
use parking_lot::{Condvar, Mutex};

use super::arrival::Arrival;
use super::driver::Input;
use super::fetch_timer::FetchTimer;
use super::stage;
use crate::link::Link;
use crate::net::{Connection, Error, Receiver, Sender};
use crate::{MAX_STREAMS, Move, priority, record, silence};

/// Above TCP's shortest retransmission timeout, so that one lost packet replaces nothing.
const URGENT_TIMEOUT: Duration = Duration::from_millis(500);

pub struct Session {
    id: u64,
    this: Move,
    link: Link,
    /// What the source wants of the link, if it has said.
    demand: Mutex<Option<Demand>>,
    /// Gone once the attempt is over. The session stays to tell the outcome, without the guest's RAM.
    arrival: Weak<Arrival>,
    pub can_fail_over: bool,
    /// For deltas, if the source may send them.
    hasher: Option<Hasher>,
    /// Held while telling a step, so that steps cannot overtake each other or a session's opening.
    telling: Mutex<bool>,
    lanes: Mutex<Lanes>,
    emptied: Condvar,
}

#[derive(Default)]
struct Lanes {
    closed: bool,
    /// A new urgent connection closes no older one, which may be the only one that carries pages.
    open: Vec<(Lane, Sender)>,
    control: Option<Sender>,
    urgent: Urgent,
}

#[derive(Default)]
enum Urgent {
    #[default]
    Missing,
    Open(Sender, FetchTimer),
    /// The source has been told. It is used again if a ping comes on it, or until it is replaced.
    Stalled(Sender),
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
    pub fn join(
        arrival: &Arc<Arrival>,
        hello: &Hello,
        sender: &Sender,
    ) -> Result<Arc<Self>, Refusal> {
        let mut current = arrival.session.lock();
        if arrival.is_closed() {
            return Err(Refusal::Session);
        }
        if hello.lane == Lane::Control {
            let session = Self {
                id: hello.session,
                this: arrival.this.clone(),
                link: arrival.link.clone(),
                arrival: Arc::downgrade(arrival),
                can_fail_over: hello.format.features().contains(FAILOVER),
                hasher: hello.delta_key.as_ref().map(decant_memory::fastest_hasher),
                demand: Mutex::default(),
                telling: false.into(),
                lanes: Mutex::default(),
                emptied: Condvar::new(),
            };
            if let Some(old) = current.replace(session.into()) {
                old.close();
            }
        }
        let session =
            current.clone().filter(|it| it.id == hello.session).ok_or(Refusal::Session)?;
        let mut lanes = session.lanes.lock();
        // A replacement may come before the connection that it replaces has gone.
        if lanes.closed || lanes.open.len() >= 2 + 2 * usize::from(MAX_STREAMS) {
            return Err(Refusal::Session);
        }
        lanes.open.push((hello.lane, sender.clone()));
        drop(lanes);
        arrival.activity.touch();
        Ok(session)
    }

    /// Serves a connection that has joined, until it ends.
    pub fn serve(&self, lane: Lane, connection: Connection) {
        let connection = connection.with_timeout(Some(silence::CONNECTION));
        let Connection { sender, mut receiver, .. } = match lane {
            Lane::Urgent => connection.eager(),
            Lane::Control | Lane::Bulk(_) => connection.without_read_timeout(),
        };
        match lane {
            Lane::Control => self.open(&sender, &mut receiver),
            Lane::Urgent => {
                priority::raise();
                self.reroute(|lanes| {
                    lanes.urgent = Urgent::Open(sender.clone(), FetchTimer::default())
                });
            }
            Lane::Bulk(_) => {}
        }
        let Err(error) = self.receive(&sender, &mut receiver);
        sender.close();
        self.reroute(|lanes| lanes.remove(&sender));
        self.emptied.notify_all();
        if self.arrival().is_some() && !self.lanes.lock().closed {
            tracing::info!(?lane, %error, "a connection ended");
            match lane {
                Lane::Bulk(stream) => self.tell(&ToSource::StreamLost(stream)),
                // Only a new session makes such a source resend the answers that were lost.
                Lane::Control | Lane::Urgent if !self.can_fail_over => self.close(),
                Lane::Control | Lane::Urgent => {}
            }
        }
    }

    pub fn is_connected(&self) -> bool {
        self.lanes.lock().control.is_some()
    }

    /// Tells the source where the attempt stands, unless the session's opening is about to.
    pub fn tell_step(&self) {
        let opened = self.telling.lock();
        if *opened {
            self.tell(&standing(&self.this).1);
        }
    }

    /// Asks for a page, and says whether there was a connection to ask on.
    pub fn fetch(&self, page: Page) -> bool {
        let sender = match &mut *self.lanes.lock() {
            Lanes { urgent: Urgent::Open(sender, timer), .. } => {
                timer.on_fetch(Instant::now());
                sender.clone()
            }
            Lanes { control: Some(control), .. } if self.can_fail_over => control.clone(),
            _ => return false,
        };
        match self.can_fail_over {
            true => sender.tell(&ToSource::Fetch(page)),
            false => sender.tell(&Fetch(page)),
        }
        true
    }

    /// Stops using an urgent connection that does not answer.
    pub fn check_urgent(&self) {
        // Without failover the whole session goes with it, which is worth a longer wait.
        let timeout = if self.can_fail_over { URGENT_TIMEOUT } else { silence::CONNECTION };
        let has_expired = |timer: &FetchTimer| timer.waited(Instant::now()) > timeout;
        if !matches!(&self.lanes.lock().urgent, Urgent::Open(_, timer) if has_expired(timer)) {
            return;
        }
        tracing::warn!("the urgent connection has stalled");
        if self.can_fail_over {
            self.reroute(|lanes| {
                if let Urgent::Open(sender, _) = &lanes.urgent {
                    lanes.urgent = Urgent::Stalled(sender.clone());
                }
            });
            self.tell(&ToSource::UrgentStalled);
        } else {
            self.close();
        }
    }

    /// Gives the source up to `timeout` to hear the outcome and hang up.
    pub fn linger(&self, timeout: Duration) {
        self.emptied.wait_while_for(&mut self.lanes.lock(), |it| !it.open.is_empty(), timeout);
        self.close();
    }

    fn close(&self) {
        let lanes =
            std::mem::replace(&mut *self.lanes.lock(), Lanes { closed: true, ..Lanes::default() });
        lanes.open.iter().for_each(|(_, sender)| sender.close());
    }

    fn arrival(&self) -> Option<Arc<Arrival>> {
        self.arrival.upgrade().filter(|arrival| !arrival.is_closed())
    }

    fn tell(&self, message: &ToSource) {
        let control = self.lanes.lock().control.clone();
        if let Some(control) = control {
            control.tell(message);
        }
    }

    /// Changes where fetches go. Those that went the old way may never be answered, so every thread
    /// that waits is made to fault again.
    fn reroute(&self, change: impl FnOnce(&mut Lanes)) {
        if let lanes @ Lanes { closed: false, .. } = &mut *self.lanes.lock() {
            change(lanes);
        }
        if let Some(arrival) = self.arrival() {
            arrival.repeat_faults();
        }
    }

    fn open(&self, sender: &Sender, receiver: &mut Receiver) {
        receiver.allow_large_messages();
        let mut opened = self.telling.lock();
        let arrival = self.arrival.upgrade();
        let (step, message) = standing(&self.this);
        sender.tell(&message);
        if let (Step::Loaded | Step::Running, Some(arrival)) = (step, arrival) {
            sender.tell(&ToSource::Finals(arrival.stage.memory().finals.words()));
        }
        // If the list got stuck, the source has named another control connection by now.
        self.reroute(|lanes| _ = lanes.control.get_or_insert_with(|| sender.clone()));
        *opened = true;
    }

    fn move_control(&self, sender: &Sender) {
        // The source repeats itself at each stall.
        if self.lanes.lock().control.as_ref().is_some_and(|control| control.is_same(sender)) {
            return;
        }
        self.reroute(|lanes| lanes.control = Some(sender.clone()));
        // The old connection may have lost these.
        self.tell_step();
        if matches!(self.lanes.lock().urgent, Urgent::Stalled(_)) {
            self.tell(&ToSource::UrgentStalled);
        }
    }

    /// A ping that arrives on the urgent connection was queued behind its answers, so they passed.
    fn recover_urgent(&self, sender: &Sender) {
        let urgent = &mut self.lanes.lock().urgent;
        if matches!(urgent, Urgent::Stalled(stalled) if stalled.is_same(sender)) {
            *urgent = Urgent::Open(sender.clone(), FetchTimer::default());
        }
    }

    fn receive(&self, sender: &Sender, receiver: &mut Receiver) -> Result<Infallible, Error> {
        let mut codec = Codec::default();
        loop {
            let (header, body) =
                receiver.frame(&[Kind::Message, Kind::Pages, Kind::PackedPages])?;
            self.link.on_received(body.len());
            match header.kind {
                Kind::Pages => self.place(header, body, sender)?,
                Kind::PackedPages => self.place(header, codec.unpack(body)?, sender)?,
                _ => {
                    let message = message::decode(body)?;
                    if message == ToDestination::MoveControl {
                        receiver.allow_large_messages();
                    }
                    self.handle(message, sender)?;
                }
            }
        }
    }

    fn handle(&self, message: ToDestination, sender: &Sender) -> Result<(), Malformed> {
        let arrival = self.arrival();
        if let Some(arrival) = &arrival {
            arrival.activity.touch();
        }
        match (message, arrival) {
            (ToDestination::Ping, _) => {
                self.recover_urgent(sender);
                let demand = *self.demand.lock();
                sender.tell(&match demand {
                    Some(it) => {
                        ToSource::PongWith(self.link.advise(&self.this.attempt().source, it))
                    }
                    None => ToSource::Pong { has_arrivals: self.link.has_arrivals() },
                })
            }
            (ToDestination::Demand(demand), _) => *self.demand.lock() = Some(demand),
            (ToDestination::MoveControl, _) => self.move_control(sender),
            (ToDestination::Retire(stream), _) => {
                let lanes = self.lanes.lock();
                let retired = lanes.open.iter().filter(|(lane, _)| *lane == Lane::Bulk(stream));
                retired.for_each(|(_, sender)| sender.close());
            }
            (ToDestination::Step(..), Some(arrival)) if arrival.is_inbox_full() => {
                return Err(Malformed::Invalid("it repeats its step without end"));
            }
            (ToDestination::Step(peer, reason), arrival) => {
                if let Some(arrival) = arrival {
                    arrival.report(Input::Heard(peer, reason));
                }
                if peer.is_over() {
                    self.this.acknowledge();
                    self.close();
                }
            }
            (ToDestination::Allocate(ranges), Some(arrival)) => arrival.allocate_ahead(&ranges),
            (ToDestination::State(state), Some(arrival)) => arrival.load(state),
            (ToDestination::Allocate(_) | ToDestination::State(_), None) => {}
        }
        Ok(())
    }

    /// A failure of this host's memory ends the attempt, but not the connection, which may be the
    /// one that has to tell the source why.
    fn place(&self, header: Header, body: &[u8], sender: &Sender) -> Result<(), Malformed> {
        let Some(arrival) = self.arrival() else { return Ok(()) };
        arrival.activity.touch();
        match self.place_in(&arrival, header, body, sender) {
            Ok(()) => {}
            Err(stage::Error::Frame(malformed)) => return Err(malformed),
            Err(stage::Error::Memory(error)) => arrival.report(Input::Failed(error.into())),
        }
        Ok(())
    }

    fn place_in(
        &self,
        arrival: &Arrival,
        header: Header,
        body: &[u8],
        sender: &Sender,
    ) -> Result<(), stage::Error> {
        let pages = Pages::parse(body, header.round, arrival.stage.all().end)?;
        if header.batch != BatchId::default() {
            self.tell(&match arrival.place(&pages, self.hasher.as_ref())? {
                refused if refused.is_empty() => ToSource::Ack(header.batch),
                refused => ToSource::PartialAck(header.batch, refused),
            });
            return Ok(());
        }
        if header.round != Round::FINAL {
            return Err(Malformed::Invalid("the answer to a fetch is not final").into());
        }
        let (mut to_fetch, mut answered) = (Vec::new(), 0);
        arrival.place(&pages, self.hasher.as_ref())?;
        // A page may have been final already, by a verdict, or be a hole. Its thread still waits.
        for page in pages.runs().flat_map(|(run, _)| run.span.pages()) {
            // The page itself, if its delta was refused: the source sends a final delta only once.
            to_fetch.extend(arrival.stage.memory().next_fetch(page));
            arrival.answer(page)?;
            answered += 1;
        }
        if let Urgent::Open(urgent, timer) = &mut self.lanes.lock().urgent
            && urgent.is_same(sender)
        {
            timer.on_answer(answered);
        }
        to_fetch.into_iter().for_each(|page| _ = self.fetch(page));
        Ok(())
    }
}

impl Lanes {
    fn remove(&mut self, sender: &Sender) {
        self.open.retain(|(_, other)| !other.is_same(sender));
        self.control.take_if(|control| control.is_same(sender));
        if matches!(&self.urgent, Urgent::Open(urgent, _) | Urgent::Stalled(urgent) if urgent.is_same(sender))
        {
            self.urgent = Urgent::Missing;
        }
    }
}
