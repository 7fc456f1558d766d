//! Tells a guest that has powered itself off from a QEMU that has died.

use std::time::Duration;

use decant_libvirt::{Connection, Domain, Lifecycle};
use parking_lot::Mutex;

use crate::Libvirt;

/// For calls that libvirt answers without QEMU.
const TIMEOUT: Duration = Duration::from_secs(5);

/// Follows a moving domain's events, since libvirt forgets a transient domain as soon as it stops.
#[derive(Default)]
pub struct ShutdownWatch(Mutex<Option<Connection>>);

impl ShutdownWatch {
    /// A failure costs only the word for a transient domain's shutdown.
    pub fn start(&self, libvirt: &Libvirt, domain: &Domain) {
        if self.0.lock().as_ref().is_some_and(|it| !it.is_closed()) {
            return;
        }
        let subscribed = libvirt.connect().and_then(|mut connection| {
            connection.follow(domain.uuid);
            connection.set_timeout(Some(TIMEOUT))?;
            connection.subscribe().map(|()| connection)
        });
        *self.0.lock() = subscribed.ok();
    }

    /// `None` if the subscription has ended before the domain did.
    pub fn has_seen_resume(&self, domain: &Domain) -> Option<bool> {
        let mut events = self.0.lock();
        let events = events.as_mut()?;
        // libvirtd's main loop sends the events that it has before it reads the second call.
        (0..2).for_each(|_| _ = events.state(domain));
        let has = |event| events.history().contains(&event);
        let (has_seen, has_ended) =
            (has(Lifecycle::Resumed) || has(Lifecycle::Started), has(Lifecycle::Ended));
        (has_seen || has_ended || !events.is_closed()).then_some(has_seen)
    }

    /// While QEMU `is_alive`, this waits for nothing.
    pub fn has_seen(&self, libvirt: &Libvirt, domain: &Domain, is_alive: bool) -> bool {
        if let Some(events) = &mut *self.0.lock() {
            if !is_alive {
                // libvirt sends the events that it has before this reply.
                _ = events.state(domain);
            }
            while matches!(events.wait_for_event(Duration::ZERO), Ok(true)) {}
            let has_seen = events.history().contains(&Lifecycle::PoweredOff);
            if has_seen || !events.is_closed() {
                return has_seen;
            }
        }
        // The events were lost with an earlier agent or libvirtd. A defined domain keeps the reason.
        !is_alive && libvirt.connect().and_then(|mut it| it.was_shut_down(domain)).unwrap_or(false)
    }
}
