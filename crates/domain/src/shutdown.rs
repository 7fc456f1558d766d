//! Tells a guest that has powered itself off, or that its owner has destroyed or saved, from a QEMU that has died.

use std::sync::OnceLock;
use std::time::{Duration, Instant};

use decant_libvirt::{CleanEnd, Connection, Domain, Lifecycle};
use parking_lot::Mutex;

use crate::Libvirt;

/// For calls that libvirt answers without QEMU.
const TIMEOUT: Duration = Duration::from_secs(5);

/// Follows a moving domain's events, since libvirt forgets a transient domain as soon as it stops.
#[derive(Default)]
pub struct ShutdownWatch {
    events: Mutex<Option<Connection>>,
    /// Until when libvirt's word on an ended QEMU is waited for.
    deadline: OnceLock<Instant>,
    end: OnceLock<CleanEnd>,
}

impl ShutdownWatch {
    /// A failure costs only the word for a transient domain's shutdown.
    pub fn start(&self, libvirt: &Libvirt, domain: &Domain) {
        if self.events.lock().as_ref().is_some_and(|it| !it.is_closed()) {
            return;
        }
        let subscribed = libvirt.connect().and_then(|mut connection| {
            connection.follow(domain.uuid);
            connection.set_timeout(Some(TIMEOUT))?;
            connection.subscribe().map(|()| connection)
        });
        *self.events.lock() = subscribed.ok();
    }

    /// `None` if the subscription has ended before the domain did.
    pub fn has_seen_resume(&self, domain: &Domain) -> Option<bool> {
        let mut events = self.events.lock();
        let events = events.as_mut()?;
        _ = events.catch_up(domain);
        let has = |event| events.history().contains(&event);
        let (has_seen, has_ended) =
            (has(Lifecycle::Resumed) || has(Lifecycle::Started), has(Lifecycle::Ended));
        (has_seen || has_ended || !events.is_closed()).then_some(has_seen)
    }

    /// While QEMU `is_alive`, this waits for nothing.
    pub fn has_seen(&self, libvirt: &Libvirt, domain: &Domain, is_alive: bool) -> bool {
        let end = self.end().or_else(|| self.look(libvirt, domain, is_alive));
        end.inspect(|&end| _ = self.end.set(end)).is_some()
    }

    /// What [`Self::has_seen`] has found.
    pub fn end(&self) -> Option<CleanEnd> {
        self.end.get().copied()
    }

    fn look(&self, libvirt: &Libvirt, domain: &Domain, is_alive: bool) -> Option<CleanEnd> {
        if let Some(events) = &mut *self.events.lock() {
            while matches!(events.wait_for_event(Duration::ZERO), Ok(true)) {}
            if !is_alive {
                await_end(events, *self.deadline.get_or_init(|| Instant::now() + TIMEOUT));
            }
            if events.seen_end().is_some() || !events.is_closed() {
                return events.seen_end();
            }
        }
        // The events were lost with an earlier agent or libvirtd. A defined domain keeps the reason.
        (!is_alive).then(|| libvirt.connect()?.clean_end(domain))?.ok()?
    }
}

/// libvirt ends QEMU first, and only then queues the event that says why.
fn await_end(events: &mut Connection, deadline: Instant) {
    while events.seen_end().is_none()
        && !events.history().contains(&Lifecycle::Ended)
        && let Some(left) = deadline.checked_duration_since(Instant::now())
        && events.wait_for_event(left).is_ok()
    {}
}
