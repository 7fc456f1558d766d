//! A domain's move by decant's engine, which is over only when libvirt has the domain back.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use decant_api::{Migration, MigrationId, Phase, Problem, WarningKind};
use decant_domain::{End, Mover};
use decant_engine::{LocalState, Move};
use tokio::sync::watch;

use crate::moving::Moving;

const POLL_INTERVAL: Duration = Duration::from_millis(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Keeps the entry in its migrating state until the mover has concluded. So a host is not drained
/// while it has a paused QEMU or a definition left, and the next agent finishes what this one has not.
pub struct DomainMove {
    engine: Move,
    mover: Arc<dyn Mover>,
    is_source: bool,
    is_concluded: AtomicBool,
}

impl DomainMove {
    pub fn follow(
        engine: Move,
        mover: Arc<dyn Mover>,
        is_source: bool,
        changes: watch::Sender<()>,
    ) -> Arc<Self> {
        let this = Arc::new(Self { engine, mover, is_source, is_concluded: false.into() });
        let followed = this.clone();
        decant_threads::BACKGROUND.run("conclude", move || {
            if let Some(end) = followed.await_end() {
                if is_source && end == End::Gone {
                    decant_hold::Point::BeforeConfirm
                        .wait(&followed.engine.migration().vm, || false);
                }
                Self::conclude(&*followed.mover, end);
            }
            followed.is_concluded.store(true, Ordering::Release);
            changes.send_replace(());
        });
        this
    }

    /// Tries until libvirtd is there to do it.
    pub fn conclude(mover: &dyn Mover, end: End) {
        let mut logged = None;
        while let Err(error) = mover.conclude(end) {
            if logged.replace(error.to_string()) != logged {
                tracing::warn!(%error, ?end, "cannot hand a domain back to libvirt; trying again");
            }
            std::thread::sleep(RETRY_INTERVAL);
        }
    }

    /// Whether a copy that is dead is so through no fault of the move's.
    fn has_ended_cleanly(&self) -> bool {
        let Migration { phase, warning, .. } = self.engine.migration();
        phase == Phase::Completed || warning.is_some_and(|it| it.kind == WarningKind::GuestShutDown)
    }

    /// `None` for a held copy, which keeps its mover until it is resolved.
    fn await_end(&self) -> Option<End> {
        loop {
            match self.engine.local_state() {
                LocalState::Leaving | LocalState::Incoming | LocalState::Postcopy => {}
                LocalState::Running => return Some(End::Runs),
                LocalState::Gone => return Some(End::Gone),
                LocalState::Dead => return Some(End::Dead),
                LocalState::Held => return None,
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }
}

impl Moving for DomainMove {
    fn id(&self) -> MigrationId {
        self.engine.id()
    }

    fn migration(&self) -> Migration {
        self.engine.migration()
    }

    fn local_state(&self) -> LocalState {
        match self.engine.local_state() {
            // It leaves the list, as any domain does that is shut off.
            LocalState::Dead if self.has_ended_cleanly() => {
                match self.is_concluded.load(Ordering::Acquire) {
                    true => LocalState::Gone,
                    false if self.is_source => LocalState::Leaving,
                    false => LocalState::Postcopy,
                }
            }
            local_state if self.is_concluded.load(Ordering::Acquire) => local_state,
            LocalState::Held => LocalState::Held,
            LocalState::Dead if !self.mover.is_alive() => LocalState::Dead,
            _ if self.is_source => LocalState::Leaving,
            LocalState::Incoming | LocalState::Gone => LocalState::Incoming,
            _ => LocalState::Postcopy,
        }
    }

    fn cancel(&self) -> Result<(), Problem> {
        Moving::cancel(&self.engine)
    }

    fn start_postcopy(&self) -> Result<(), Problem> {
        Moving::start_postcopy(&self.engine)
    }
}
