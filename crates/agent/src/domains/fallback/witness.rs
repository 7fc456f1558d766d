//! On the destination of an [escorted](super::escort) migration: vouches that the guest never ran.
//!
//! A guest that ran and was deleted leaves no more trace than one whose Finish never came. Only
//! libvirt's events tell them apart, so they are followed from before the guest is sent.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use decant_api::MigrationId;
use decant_libvirt::{Connection, Error, Lifecycle, Uuid};
use decant_threads::Reserved;
use decant_vmm::libvirt::Libvirt;
use parking_lot::{Condvar, Mutex};

use super::watcher::Trouble;

/// How long a watch lasts while the domain has no QEMU.
const PATIENCE: Duration = Duration::from_secs(600);
/// How long an event may come after the state that it announces.
const EVENT_DELAY: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// The latest watch of each domain. With no entry, the guest may have run.
static WATCHES: Mutex<BTreeMap<Uuid, (MigrationId, Stage)>> = Mutex::new(BTreeMap::new());
static CHANGED: Condvar = Condvar::new();

#[derive(Clone, Copy, Debug, PartialEq)]
enum Stage {
    Expecting,
    Receiving,
    NeverRan,
}

/// `None` if the guest may have run. Events come in order, so an end vouches for all before it.
fn next(stage: Stage, event: Lifecycle) -> Option<Stage> {
    match (stage, event) {
        (Stage::Expecting, Lifecycle::Started) => Some(Stage::Receiving),
        (Stage::Receiving, Lifecycle::Ended) => Some(Stage::NeverRan),
        (_, Lifecycle::Ended | Lifecycle::Other) => Some(stage),
        (_, Lifecycle::Started | Lifecycle::Used) => None,
    }
}

/// Begins a watch. `is_prepared`: libvirt has started the QEMU already, and the asker had no grant.
pub fn watch(
    libvirt: &Libvirt,
    (id, uuid): (MigrationId, Uuid),
    is_prepared: bool,
) -> Result<(), Trouble> {
    let (thread, mut events) = (Reserved::new("witness")?, libvirt.connect()?);
    events.subscribe_to_lifecycle()?;
    let mut calls = libvirt.connect()?;
    if is_active(&mut calls, uuid)? != is_prepared {
        return Err("the domain has started or ended here meanwhile".into());
    }
    let mut watches = WATCHES.lock();
    if is_prepared && matches!(watches.get(&uuid), Some((_, Stage::Receiving))) {
        return Err("the domain's arrival is watched already".into());
    }
    watches.insert(uuid, (id, if is_prepared { Stage::Receiving } else { Stage::Expecting }));
    thread.run(move || follow(events, calls, id, uuid));
    Ok(())
}

fn is_active(connection: &mut Connection, uuid: Uuid) -> Result<bool, Error> {
    Ok(connection.active_domains()?.iter().any(|it| it.uuid == uuid))
}

/// libvirt may send no event for a QEMU that dies as Finish begins. So this makes one up.
fn next_event(
    (events, calls): (&mut Connection, &mut Connection),
    uuid: Uuid,
) -> Result<Option<(Uuid, Lifecycle)>, Error> {
    let event = events.next_lifecycle(POLL_INTERVAL)?;
    let is_expected = matches!(WATCHES.lock().get(&uuid), Some((_, Stage::Receiving)));
    if event.is_some() || !is_expected || is_active(calls, uuid)? {
        return Ok(event);
    }
    // Its own may be on the way, and a call would drop it.
    if let Some(event) = events.next_lifecycle(POLL_INTERVAL)? {
        return Ok(Some(event));
    }
    // libvirtd's loop sends what it had queued before it gets round to a second call.
    events.active_domains().and_then(|_| events.active_domains())?;
    let has_missed_one = events.wait_for_event(Duration::ZERO)?;
    Ok(Some((uuid, if has_missed_one { Lifecycle::Used } else { Lifecycle::Ended })))
}

fn follow(mut events: Connection, mut calls: Connection, id: MigrationId, uuid: Uuid) {
    let mut since = Instant::now();
    loop {
        let event = next_event((&mut events, &mut calls), uuid);
        let mut watches = WATCHES.lock();
        let Some((_, stage)) = watches.get_mut(&uuid).filter(|it| it.0 == id) else { return };
        if *stage == Stage::Receiving {
            since = Instant::now();
        }
        let then = match event {
            Ok(Some((domain, event))) if domain == uuid => next(*stage, event),
            Ok(_) => (since.elapsed() < PATIENCE).then_some(*stage),
            Err(_) => None,
        };
        CHANGED.notify_all();
        let Some(then) = then else {
            watches.remove(&uuid);
            return;
        };
        *stage = then;
    }
}

/// The migration whose QEMU has ended here without running. Ask once libvirt shows no QEMU.
pub fn never_ran(uuid: Uuid) -> Option<MigrationId> {
    let mut watches = WATCHES.lock();
    let is_open = |all: &mut BTreeMap<_, _>| matches!(all.get(&uuid), Some((_, Stage::Receiving)));
    CHANGED.wait_while_for(&mut watches, is_open, EVENT_DELAY);
    watches.get(&uuid).filter(|it| it.1 == Stage::NeverRan).map(|it| it.0)
}

#[cfg(test)]
mod tests {
    use super::Lifecycle::*;
    use super::*;

    #[test]
    fn l1_only_a_qemu_that_was_seen_to_start_and_end_unused_is_vouched_for() {
        let after = |events: &[_]| events.iter().copied().try_fold(Stage::Expecting, next);
        assert_eq!(after(&[Started, Other, Ended, Other]), Some(Stage::NeverRan));
        assert_eq!(after(&[Ended]), Some(Stage::Expecting));
        assert_eq!(after(&[Started, Used, Ended]), None);
        assert_eq!(after(&[Started, Ended, Started, Ended]), None);
    }
}
