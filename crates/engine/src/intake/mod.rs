//! What a host takes at its stream port apart from moves: [flows](flow) of disk blocks, and the questions by
//! which two agents agree on one.

mod flow;
mod gate;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use decant_protocol::frame::Kind;
use decant_protocol::handshake::{Format, Hello, Refusal, RegionSize, Reply};
use decant_trust::{Identity, Principal};
use decant_vmm::blocks::{self, DiskWriter, FlowError, Handler, Ticket};
use parking_lot::Mutex;

use self::flow::Intake;
pub use self::flow::{read_spans, regions};
use crate::link::Link;
use crate::net::{self, Connection, Error};
use crate::secret;

/// The most questions that one handler has at once.
const MAX_QUESTIONS: usize = 8;

/// What a host expects, by the ID that a connection names.
#[derive(Default)]
pub struct Intakes(Mutex<BTreeMap<u64, Expected>>);

/// Who may connect.
#[derive(Clone)]
pub struct Caller {
    pub host: Principal,
    secret: String,
}

#[derive(Clone)]
pub struct Expected {
    pub caller: Caller,
    service: Service,
}

#[derive(Clone)]
enum Service {
    Flow(Weak<Intake>),
    /// With the number of questions that it has now.
    Questions(Weak<Handler>, Arc<AtomicUsize>),
}

impl Caller {
    pub fn new(host: &str, secret: &str) -> Self {
        Self { host: Principal::Host(host.into()), secret: secret.into() }
    }
}

impl Intakes {
    pub fn expect(
        &self,
        link: &Link,
        port: u16,
        source: &str,
        disks: Vec<Arc<dyn DiskWriter>>,
    ) -> Result<Arc<dyn blocks::Intake>, FlowError> {
        let id = u64::from_le_bytes(secret::draw());
        let secret = format!("{:032x}", u128::from_le_bytes(secret::draw()));
        let caller = Caller::new(source, &secret);
        let handle = Intake::open(link, source, Ticket { id, secret, port }, disks)?;
        self.add(id, caller, Service::Flow(Arc::downgrade(&handle.0)));
        Ok(Arc::new(handle))
    }

    /// Takes questions until the result is dropped.
    pub fn answer(&self, caller: Caller, id: u64, handler: Handler) -> Arc<Handler> {
        let handler = Arc::new(handler);
        self.add(id, caller, Service::Questions(Arc::downgrade(&handler), Arc::default()));
        handler
    }

    fn add(&self, id: u64, caller: Caller, service: Service) {
        let mut all = self.0.lock();
        all.retain(|_, expected| expected.is_open());
        all.insert(id, Expected { caller, service });
    }

    /// What a new connection names, unless that is a move.
    pub fn find(&self, connection: &Connection) -> Option<Expected> {
        let label = connection.sender.label();
        let all = self.0.lock();
        all.get(&label.migration).filter(|it| label.epoch == 0 && it.is_open()).cloned()
    }
}

impl Expected {
    fn is_open(&self) -> bool {
        match &self.service {
            Service::Flow(intake) => intake.strong_count() > 0,
            Service::Questions(handler, _) => handler.strong_count() > 0,
        }
    }

    /// Answers a greeting, and serves its connection to the end. `on_joined` is called once the service
    /// bounds that connection.
    pub fn welcome(
        &self,
        mut connection: Connection,
        hello: &Hello,
        identity: Option<&Identity>,
        format: &Format,
        on_joined: impl FnOnce(),
    ) -> Result<(), Error> {
        identity.inspect(|identity| connection.close_if_revoked(identity, || false));
        if connection.is_revoked(identity) {
            return Err(net::revoked());
        }
        let (sender, accept) = (connection.sender.clone(), Reply::Ok(format.clone()));
        let is_caller = identity.is_none() || connection.peer().as_ref() == Some(&self.caller.host);
        let check = |regions: &[RegionSize]| {
            is_caller.then_some(()).ok_or(Refusal::Unknown)?;
            hello.check(&self.caller.secret, 0, regions, format)
        };
        let served = match &self.service {
            Service::Flow(intake) => intake.upgrade().ok_or(Refusal::Unknown).and_then(|intake| {
                check(&intake.regions)?;
                intake.join(hello, &sender)?;
                on_joined();
                Ok(intake.serve(connection, hello, &accept))
            }),
            Service::Questions(handler, questions) => check(&[]).and_then(|_| {
                let handler = Handler::clone(&*handler.upgrade().ok_or(Refusal::Unknown)?);
                let one_more = |count| (count < MAX_QUESTIONS).then_some(count + 1);
                questions.fetch_update(Relaxed, Relaxed, one_more).map_err(|_| Refusal::Session)?;
                on_joined();
                let answered = sender.greet(&accept).and_then(|()| {
                    let question = connection.receiver.frame(&[Kind::Message])?.1;
                    sender.send(Kind::Message, handler(question))
                });
                questions.fetch_sub(1, Relaxed);
                Ok(answered)
            }),
        };
        served.unwrap_or_else(|refusal| sender.greet(&Reply::Err(refusal)))
    }
}
