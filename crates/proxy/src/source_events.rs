//! Follows the domain of a call that is passed on, in case the agent is down when its QEMU ends.

use std::path::Path;
use std::time::Duration;

use decant_libvirt::{Connection, Domain, Error, Lifecycle, State};

pub struct SourceEvents(Connection);

impl SourceEvents {
    /// `None` for a guest that is paused, and so could be sent with no event.
    pub fn follow(libvirtd: &Path, domain: &Domain) -> Result<Option<Self>, Error> {
        let mut connection = Connection::open(libvirtd)?;
        connection.follow(domain.uuid);
        connection.subscribe()?;
        Ok((connection.state(domain)? == State::Running).then_some(Self(connection)))
    }

    /// Whether QEMU has ended with no pause before that. It sends no guest whole without one.
    pub fn has_ended_unsent(&mut self) -> bool {
        while self.0.wait_for_event(Duration::ZERO).unwrap_or(false) {}
        let is_telling = |it: &&Lifecycle| !matches!(it, Lifecycle::Other | Lifecycle::PoweredOff);
        self.0.history().iter().find(is_telling) == Some(&Lifecycle::Ended)
    }
}
