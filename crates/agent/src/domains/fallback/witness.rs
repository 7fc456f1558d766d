//! On the destination of an [escorted](super::escort) migration: vouches that the guest never ran.
//!
//! A guest that ran and was deleted leaves no more trace than one whose Finish never came. Only
//! libvirt's events tell them apart, so they are followed from before the guest is sent.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use decant_api::MigrationId;
use decant_domain::{Libvirt, Reservation};
use decant_libvirt::{Connection, Error, Lifecycle, Uuid};
use decant_threads::Reserved;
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
        (_, Lifecycle::Started | Lifecycle::Resumed | Lifecycle::Used) => None,
    }
}

/// Begins a watch. `is_prepared`: libvirt has started the QEMU already, and the asker had no grant.
pub fn watch(
    libvirt: &Libvirt,
    (id, uuid): (MigrationId, Uuid),
    is_prepared: bool,
    reservation: Reservation,
) -> Result<(), Trouble> {
    let (thread, mut connection) = (Reserved::new("witness")?, libvirt.connect()?);
    connection.follow(uuid);
    connection.subscribe()?;
    if is_active(&mut connection, uuid)? != is_prepared {
        return Err("the domain has started or ended here meanwhile".into());
    }
    let mut watches = WATCHES.lock();
    if is_prepared && matches!(watches.get(&uuid), Some((_, Stage::Receiving))) {
        return Err("the domain's arrival is watched already".into());
    }
    watches.insert(uuid, (id, if is_prepared { Stage::Receiving } else { Stage::Expecting }));
    thread.run(move || follow(connection, id, uuid, Some(reservation)));
    Ok(())
}

fn is_active(connection: &mut Connection, uuid: Uuid) -> Result<bool, Error> {
    Ok(connection.active_domains()?.iter().any(|it| it.uuid == uuid))
}

/// The events after the first `seen`. libvirt may send none for a QEMU that dies as Finish begins, so
/// this makes one up.
fn next_events(
    connection: &mut Connection,
    uuid: Uuid,
    seen: usize,
) -> Result<Vec<Lifecycle>, Error> {
    connection.wait_for_event(POLL_INTERVAL)?;
    let is_expected = matches!(WATCHES.lock().get(&uuid), Some((_, Stage::Receiving)));
    let is_gone =
        is_expected && connection.history().len() == seen && !is_active(connection, uuid)?;
    if is_gone {
        std::thread::sleep(POLL_INTERVAL);
        // libvirtd's loop sends what it had queued before it gets round to a second call.
        connection.active_domains().and_then(|_| connection.active_domains())?;
    }
    let events = connection.history()[seen..].iter().copied();
    Ok(events.chain(is_gone.then_some(Lifecycle::Ended)).collect())
}

fn follow(
    mut connection: Connection,
    id: MigrationId,
    uuid: Uuid,
    mut reservation: Option<Reservation>,
) {
    let (mut since, mut seen) = (Instant::now(), 0);
    loop {
        let events = next_events(&mut connection, uuid, seen);
        seen = connection.history().len();
        let mut watches = WATCHES.lock();
        let Some((_, stage)) = watches.get_mut(&uuid).filter(|it| it.0 == id) else { return };
        if *stage == Stage::Receiving {
            since = Instant::now();
        }
        let events = events.ok().filter(|_| since.elapsed() < PATIENCE);
        let then = events.and_then(|it| it.into_iter().try_fold(*stage, next));
        CHANGED.notify_all();
        let Some(then) = then else {
            watches.remove(&uuid);
            return;
        };
        *stage = then;
        reservation.take_if(|_| then == Stage::NeverRan);
    }
}

/// Whether the domain has a watched QEMU that is not whole yet.
pub fn is_receiving(uuid: Uuid) -> bool {
    matches!(WATCHES.lock().get(&uuid), Some((_, Stage::Receiving)))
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
        assert_eq!(after(&[Started, Resumed, Ended]), None);
        assert_eq!(after(&[Started, Ended, Started, Ended]), None);
    }
}
