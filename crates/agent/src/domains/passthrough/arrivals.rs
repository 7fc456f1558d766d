//! Follows each domain that libvirt brings here for a passage, to tell its source if the guest never ran.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use decant_api::MigrationId;
use decant_domain::passthrough::ArrivalStage::{self, Expecting, MayHaveRun, NeverRan, Receiving};
use decant_domain::passthrough::{self, Reception};
use decant_domain::{Libvirt, Reservation};
use decant_libvirt::{Connection, Lifecycle, Uuid};
use decant_threads::Reserved;
use parking_lot::{Condvar, Mutex};

use super::history::History;

/// How long a domain is followed while it has no QEMU.
const PATIENCE: Duration = Duration::from_secs(600);
/// Time for a source to finish an arrival, as by having the guest resumed. It may have died.
const HAND_OVER_TIMEOUT: Duration = Duration::from_secs(30);
/// How long an event may come after the state that it announces.
const EVENT_DELAY: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// The latest arrival of each domain. With no entry, the guest may have run.
static ARRIVALS: Mutex<BTreeMap<Uuid, Arrival>> = Mutex::new(BTreeMap::new());
static CHANGED: Condvar = Condvar::new();

struct Arrival {
    id: MigrationId,
    source: String,
    stage: ArrivalStage,
    /// When the stage began.
    since: Instant,
    /// Whether the source has yet to have the guest resumed, or its checkpoints restored.
    awaits_hand_over: bool,
}

/// What a source has announced.
pub struct Announced {
    pub id: MigrationId,
    /// No other host is told that the guest never ran.
    pub source: String,
    pub uuid: Uuid,
    /// Whether libvirt has started the QEMU already, so that the source needed no grant.
    pub is_prepared: bool,
    /// See [`Arrival::awaits_hand_over`].
    pub awaits_hand_over: bool,
    pub claim: Claim,
}

/// What keeps other arrivals off the domain's files.
pub enum Claim {
    Admitted(Box<Reception>),
    /// A source of the last release names only the files other than disks.
    Files {
        _reservation: Reservation,
    },
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the domain has started or ended here meanwhile")]
    Changed,
    #[error("the domain's arrival is followed already")]
    Followed,
    #[error(transparent)]
    Libvirt(#[from] decant_libvirt::Error),
    #[error(transparent)]
    Thread(#[from] decant_threads::NoThread),
}

/// Follows the domain's events from now on.
pub fn follow(libvirt: &Libvirt, announced: Announced) -> Result<(), Error> {
    let Announced { id, source, uuid, is_prepared, awaits_hand_over, claim } = announced;
    let (thread, mut connection) = (Reserved::new("arrival")?, libvirt.connect()?);
    connection.follow(uuid);
    connection.subscribe()?;
    if is_active(&mut connection, uuid)? != is_prepared {
        return Err(Error::Changed);
    }
    let mut arrivals = ARRIVALS.lock();
    if is_prepared && is_receiving(&arrivals, uuid) {
        return Err(Error::Followed);
    }
    let stage = if is_prepared { Receiving } else { Expecting };
    arrivals.insert(uuid, Arrival { id, source, stage, since: Instant::now(), awaits_hand_over });
    thread.run(move || run(connection, (id, uuid), claim));
    Ok(())
}

/// The source has finished the arrival, or has kept the guest.
pub fn on_hand_over(uuid: Uuid) {
    ARRIVALS.lock().entry(uuid).and_modify(|it| it.awaits_hand_over = false);
}

/// Stops waiting for a call that has started no QEMU here, so that its proof judges no other move's.
pub fn withdraw(uuid: Uuid) {
    ARRIVALS.lock().retain(|domain, it| (*domain, it.stage) != (uuid, Expecting));
}

/// Whether a source or a guest may wait for this agent.
pub fn needs_agent() -> bool {
    ARRIVALS.lock().values().any(|it| match it.stage {
        Receiving => true,
        Expecting | MayHaveRun => it.awaits_hand_over,
        // The source is about to ask.
        NeverRan => it.since.elapsed() < EVENT_DELAY,
    })
}

/// The binding word: the migration whose QEMU has ended here unused, and was the domain's last; and its source.
/// Ask once libvirt shows no QEMU.
pub fn never_ran(uuid: Uuid) -> Option<(MigrationId, String)> {
    let mut arrivals = ARRIVALS.lock();
    CHANGED.wait_while_for(&mut arrivals, |all| is_receiving(all, uuid), EVENT_DELAY);
    arrivals.get(&uuid).filter(|it| it.stage == NeverRan).map(|it| (it.id, it.source.clone()))
}

/// The migrations whose QEMUs this agent or an earlier one saw end unused, and saw no other start; and
/// their sources.
pub fn ended_unused() -> Vec<(MigrationId, String)> {
    unused().read()
}

/// Notes the same of one of decant's own moves.
pub fn note_unused(arrival: (MigrationId, String)) {
    unused().set(arrival, true);
}

/// It outlasts a reboot, since a source that has lost power puts its disks back only on this word.
fn unused() -> History<(MigrationId, String)> {
    History::at("/var/lib/libvirt/decant-unused-arrivals".into())
}

fn is_receiving(arrivals: &BTreeMap<Uuid, Arrival>, uuid: Uuid) -> bool {
    arrivals.get(&uuid).is_some_and(|it| it.stage == Receiving)
}

fn is_active(connection: &mut Connection, uuid: Uuid) -> Result<bool, decant_libvirt::Error> {
    Ok(connection.active_domains()?.iter().any(|it| it.uuid == uuid))
}

fn run(mut connection: Connection, (id, uuid): (MigrationId, Uuid), claim: Claim) {
    let mut claim = Some(claim);
    loop {
        let events = next_events(&mut connection, uuid).map_err(passthrough::Error::from);
        let mut arrivals = ARRIVALS.lock();
        let Some(arrival) = arrivals.get_mut(&uuid).filter(|it| it.id == id) else { return };
        if let (Receiving, Some(Claim::Admitted(reception))) = (arrival.stage, &claim)
            && events.as_ref().is_err_and(passthrough::Error::has_libvirtd_exited)
        {
            reception.abandon();
        }
        let stage = match &events {
            Ok(events) => events.iter().fold(arrival.stage, |stage, event| stage.after(*event)),
            Err(_) => MayHaveRun,
        };
        if stage != arrival.stage {
            if events.is_ok() && [stage, arrival.stage].contains(&NeverRan) {
                unused().set((id, arrival.source.clone()), stage == NeverRan);
            }
            (arrival.stage, arrival.since) = (stage, Instant::now());
            claim.take_if(|_| matches!(stage, NeverRan | MayHaveRun));
            CHANGED.notify_all();
        }
        let is_over = match stage {
            Receiving => false,
            Expecting | NeverRan => arrival.since.elapsed() > PATIENCE,
            MayHaveRun => !arrival.awaits_hand_over || arrival.since.elapsed() > HAND_OVER_TIMEOUT,
        };
        if is_over || events.is_err() {
            arrivals.remove(&uuid);
            return;
        }
        drop(arrivals);
        if let (Receiving, Some(Claim::Admitted(reception))) = (stage, &mut claim) {
            reception.guard(&mut connection);
        }
    }
}

/// libvirt may send no event for a QEMU that dies as Finish begins, so this makes one up.
fn next_events(
    connection: &mut Connection,
    uuid: Uuid,
) -> Result<Vec<Lifecycle>, decant_libvirt::Error> {
    connection.wait_for_event(POLL_INTERVAL)?;
    let is_expected = is_receiving(&ARRIVALS.lock(), uuid);
    let is_gone = is_expected && connection.history().is_empty() && !is_active(connection, uuid)?;
    if is_gone {
        std::thread::sleep(POLL_INTERVAL);
        // libvirtd's loop sends what it had queued before it gets round to a second call.
        connection.active_domains().and_then(|_| connection.active_domains())?;
    }
    Ok(connection.take_history().into_iter().chain(is_gone.then_some(Lifecycle::Ended)).collect())
}
