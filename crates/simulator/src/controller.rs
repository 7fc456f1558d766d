//! The controller's part in a paused postcopy. It runs the real [`SourceWatch`].

use decant_api::agent::SourceLoss;
use decant_api::{Parameters, Phase};
use decant_core::Status;
use decant_core::timeout::{SourceState, SourceWatch};

use crate::event::Time;

/// For how many seconds a source stalls before it is told that its destination has ended the move.
const SETTLED_S: u64 = 10;

#[derive(Default)]
pub struct Controller {
    /// Until when there is no leader.
    pub down_until: Time,
    /// Until when nothing answers the controller at each side's address.
    pub unheard_until: [Time; 2],
    pub has_source_rebooted: bool,
    watch: SourceWatch,
}

impl Controller {
    /// The next leader knows nothing of how long the source has been unheard.
    pub fn fail(&mut self, until: Time) {
        (self.down_until, self.watch) = (self.down_until.max(until), SourceWatch::default());
    }

    /// The source is heard, though the destination may not be.
    pub fn on_source_heard(&mut self) {
        self.watch = SourceWatch::default();
    }

    /// Takes the status of a destination that answers, `gap` after the last. Gives what to tell it.
    pub fn watch_source(
        &mut self,
        destination: &Status,
        source: SourceState,
        gap: Time,
        parameters: &Parameters,
    ) -> Option<SourceLoss> {
        if destination.phase != Phase::PostcopyPaused {
            self.watch = SourceWatch::default();
            return None;
        }
        self.watch.on_reading(source, gap, parameters).filter(|_| destination.stall.is_some())
    }
}

/// Whether a source waits for a destination that has ended the move, and cannot say so.
pub fn waits_in_vain(source: &Status, destination: &Status) -> bool {
    source.phase == Phase::PostcopyPaused
        && source.stall.is_some_and(|stall| stall.seconds >= SETTLED_S)
        && destination.phase.is_over()
}
