//! The stream port: who may come in, and for which attempt.

use std::net::{Shutdown, TcpStream};
use std::sync::{Arc, Weak};

use decant_api::MigrationId;
use decant_protocol::handshake::{Hello, Lane, Refusal, Reply};
use decant_protocol::message::ToDestination;
use decant_trust::{Lobby, Principal};

use super::session::{Session, standing};
use crate::net::{Connection, Error};
use crate::silence::{self, TICK};
use crate::{Host, Move, record};

/// Callers that may be in their handshake at once.
const MAX_STRANGERS: usize = 512;

pub fn listen(host: &Arc<Host>) {
    let mut strangers = Lobby::<Weak<TcpStream>>::new(MAX_STRANGERS);
    loop {
        let accepted = host
            .listener
            .accept()
            .and_then(|(socket, from)| Ok((socket.try_clone()?, socket, from)));
        let Ok((handle, socket, from)) = accepted else {
            // Out of descriptors, most likely. Handshakes that time out will give some back.
            std::thread::sleep(TICK);
            continue;
        };
        strangers.retain(|stranger| stranger.strong_count() > 0);
        let (host, stranger) = (host.clone(), Arc::new(handle));
        let crowded_out = strangers.enter(from.ip(), Arc::downgrade(&stranger));
        if let Some(socket) = crowded_out.and_then(|it| it.upgrade()) {
            _ = socket.shutdown(Shutdown::Both);
        }
        // A stranger who finds the host out of threads is hung up on.
        _ = std::thread::Builder::new().name("receive".into()).spawn(move || {
            let greeted = Connection::answer(socket, host.settings.identity.as_ref());
            drop(stranger);
            if let Err(error) =
                greeted.and_then(|(connection, hello)| welcome(&host, connection, &hello))
            {
                tracing::debug!(%from, %error, "turned a caller away");
            }
        });
    }
}

fn welcome(host: &Host, connection: Connection, hello: &Hello) -> Result<(), Error> {
    let connection = connection.with_patience(Some(silence::CONNECTION));
    let refuse = |refusal| connection.sender.greet(&Reply::Err(refusal));
    let this = match identify(host, &connection, hello) {
        Ok(this) => this,
        Err(refusal) => return refuse(refusal),
    };
    let _span = this.span().entered();
    let arrival = host.arrivals.lock().get(&this.id()).cloned();
    let accept = Reply::Ok(host.format.clone());
    match arrival {
        Some(arrival) => match Session::join(&arrival, hello, &connection.sender) {
            Ok(session) => {
                // A failure closes the connection, and serving it then frees its place.
                _ = connection.sender.greet(&accept);
                session.serve(&arrival, hello.lane, connection);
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

/// The attempt that a caller is the source of.
fn identify(host: &Host, connection: &Connection, hello: &Hello) -> Result<Move, Refusal> {
    let label = connection.sender.label();
    let this =
        host.moves.lock().get(&MigrationId(label.migration)).cloned().ok_or(Refusal::Unknown)?;
    let attempt = this.attempt();
    let is_incoming = matches!(this.standing().0, record::Step::Destination(_));
    let is_source = host.settings.identity.is_none()
        || connection.peer == Some(Principal::Host(attempt.source.clone()));
    if !(is_incoming && is_source && label == this.label()) {
        return Err(Refusal::Unknown);
    }
    hello.check(&attempt.ticket, this.pages(), &host.format)?;
    Ok(this)
}

fn tell_outcome(this: &Move, mut connection: Connection) -> Result<(), Error> {
    connection.sender.tell(&standing(this).1);
    if matches!(connection.receiver.message()?, ToDestination::Step(peer, _) if peer.is_over()) {
        this.acknowledge();
    }
    Ok(())
}
