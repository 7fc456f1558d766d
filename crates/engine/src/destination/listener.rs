//! Accepts migration connections, authenticates them, and passes each to its migration.

use std::net::{IpAddr, Shutdown, TcpStream};
use std::sync::{Arc, Weak};

use decant_api::MigrationId;
use decant_protocol::handshake::{Hello, Lane, Refusal, Reply};
use decant_protocol::message::ToDestination;
use decant_trust::{PendingHandshakes, Principal};
use parking_lot::Mutex;

use super::session::{Session, standing};
use crate::net::{Connection, Error};
use crate::silence::{self, TICK};
use crate::{Host, Move, record};

/// Connections that belong to no session: those in their handshake, and those that ask for an outcome.
const MAX_STRANGERS: usize = 512;

/// A connection's place in the lobby, which it leaves when this is dropped.
struct Place {
    lobby: Arc<Mutex<PendingHandshakes<Weak<TcpStream>>>>,
    from: IpAddr,
    socket: Arc<TcpStream>,
}

pub fn listen(host: &Arc<Host>) {
    let lobby = Arc::new(Mutex::new(PendingHandshakes::new(MAX_STRANGERS)));
    loop {
        let accepted = host
            .listener
            .accept()
            .and_then(|(socket, from)| Ok((socket.try_clone()?, socket, from)));
        let Ok((handle, socket, from)) = accepted else {
            // Most likely the process is out of descriptors. Handshakes that time out will free
            // some.
            std::thread::sleep(TICK);
            continue;
        };
        let place = Place { lobby: lobby.clone(), from: from.ip(), socket: Arc::new(handle) };
        if !place.enter() {
            continue;
        }
        let host = host.clone();
        // A stranger who finds the host out of threads is hung up on.
        _ = std::thread::Builder::new().name("receive".into()).spawn(move || {
            let greeted = Connection::answer(socket, host.settings.identity.as_ref());
            if let Err(error) =
                greeted.and_then(|(connection, hello)| welcome(&host, place, connection, &hello))
            {
                tracing::debug!(%from, %error, "turned a caller away");
            }
        });
    }
}

impl Place {
    /// Closes a connection if the lobby is full. Returns false if that is this one.
    fn enter(&self) -> bool {
        let mut lobby = self.lobby.lock();
        lobby.retain(|socket| socket.strong_count() > 0);
        let evicted = lobby.enter(self.from, Arc::downgrade(&self.socket));
        let Some(evicted) = evicted.and_then(|it| it.upgrade()) else { return true };
        _ = evicted.shutdown(Shutdown::Both);
        !Arc::ptr_eq(&evicted, &self.socket)
    }
}

fn welcome(host: &Host, place: Place, connection: Connection, hello: &Hello) -> Result<(), Error> {
    let connection = connection.with_timeout(Some(silence::CONNECTION));
    let refuse = |refusal| connection.sender.greet(&Reply::Err(refusal));
    let this = match identify(host, &connection, hello) {
        Ok(this) => this,
        Err(refusal) => return refuse(refusal),
    };
    let _span = this.span().entered();
    place.lobby.lock().authenticated(place.from, &Principal::Host(this.attempt().source.clone()));
    host.close_if_revoked(&connection, &this);
    let arrival = host.arrivals.lock().get(&this.id()).cloned();
    let accept = Reply::Ok(host.format.clone());
    match arrival {
        Some(arrival) => match Session::join(&arrival, hello, &connection.sender) {
            Ok(session) => {
                // The session bounds its connections from here on.
                drop(place);
                // A failure closes the connection, and serving it then frees its place.
                _ = connection.sender.greet(&accept);
                drop(arrival);
                session.serve(hello.lane, connection);
                Ok(())
            }
            Err(refusal) => refuse(refusal),
        },
        None if hello.lane == Lane::Control && standing(&this).0.is_over() => {
            connection.sender.greet(&accept)?;
            tell_outcome(&this, connection)
        }
        None => refuse(Refusal::Session),
    }
}

/// The migration that a connection's hello names, if the caller is its source.
fn identify(host: &Host, connection: &Connection, hello: &Hello) -> Result<Move, Refusal> {
    let label = connection.sender.label();
    let this =
        host.moves.lock().get(&MigrationId(label.migration)).cloned().ok_or(Refusal::Unknown)?;
    let attempt = this.attempt();
    let is_incoming = matches!(this.standing().0, record::Step::Destination(_));
    let is_source = host.settings.identity.is_none()
        || connection.peer() == Some(Principal::Host(attempt.source.clone()));
    if !(is_incoming && is_source && label == this.label()) {
        return Err(Refusal::Unknown);
    }
    hello.check(&attempt.ticket, this.pages(), &this.regions(), &host.format)?;
    Ok(this)
}

fn tell_outcome(this: &Move, mut connection: Connection) -> Result<(), Error> {
    connection.sender.tell(&standing(this).1);
    if matches!(connection.receiver.message()?, ToDestination::Step(peer, _) if peer.is_over()) {
        this.acknowledge();
    }
    Ok(())
}
