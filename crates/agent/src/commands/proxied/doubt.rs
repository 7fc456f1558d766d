//! The answer to a call whose move has ended in doubt on its source.
//!
//! A cloud takes a failed call for a guest that has stayed. The source's timeout proves no such thing: the
//! destination may have every page, or may still be waiting for the last. So the call stays open until the
//! destination's word, or an operator's. See `journal/bug-up3-cut-that-refuses.md`.

use std::time::{Duration, Instant};

use decant_api::agent::{Arrival, Resolve};
use decant_api::{Migration, MigrationId};

use super::RETRY_INTERVAL;
use crate::commands::Agent;
use crate::peers::Peers;

/// How long a success waits for the source's definition to go. The agent sees to that later too.
const TIDY_TIMEOUT: Duration = Duration::from_secs(10);

/// What the caller is to hear.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer {
    /// Nothing yet.
    NotYet,
    /// Success: the destination has the whole guest.
    Moved,
    /// A failure.
    Failed,
}

/// `word` is the destination's, if that answers. A copy that is no longer held has had an operator's.
fn judge(word: Option<Arrival>, is_held: bool) -> Answer {
    match word {
        Some(Arrival::Completed) => Answer::Moved,
        None | Some(Arrival::Pending) if is_held => Answer::NotYet,
        _ => Answer::Failed,
    }
}

impl Agent {
    /// Asks the destination of a move that has ended in doubt. If that has the guest, it ends this host's copy.
    pub fn look_into(&self, migration: &Migration, peers: &Peers) -> Answer {
        let Migration { id, vm, destination, .. } = migration;
        let moving = self.engine.moves().into_iter().find(|moving| moving.id() == *id);
        let Some(address) = moving.and_then(|moving| moving.address()) else {
            return Answer::Failed;
        };
        let word = peers.arrival(destination, &address.ip().to_string(), *id).ok();
        let entry = self.fresh_host().inventory.entries.get(vm).cloned();
        let entry = entry.filter(|entry| entry.attempt == Some(*id));
        let is_held = self.holds_copy_of(*id);
        match (judge(word, is_held), entry) {
            (Answer::Moved, Some(entry)) if is_held => {
                let discard = Resolve { epoch: entry.epoch, resume: false, is_elsewhere: true };
                match self.resolve(vm, discard) {
                    Ok(()) => await_tidied(*id),
                    Err(error) => {
                        tracing::warn!(vm, %error, "cannot end the copy of a guest that has moved");
                        return Answer::NotYet;
                    }
                }
                Answer::Moved
            }
            // An operator has resumed the copy, so a success would hide that two may run.
            (Answer::Moved, Some(entry)) if !entry.has_failed() => Answer::Failed,
            (answer, _) => answer,
        }
    }
}

fn await_tidied(id: MigrationId) {
    let deadline = Instant::now() + TIDY_TIMEOUT;
    while decant_domain::unsettled().iter().any(|open| open.id == id) && Instant::now() < deadline {
        std::thread::sleep(RETRY_INTERVAL);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_word_ends_a_doubt() {
        assert_eq!(judge(None, true), Answer::NotYet);
        assert_eq!(judge(Some(Arrival::Pending), true), Answer::NotYet);
        assert_eq!(judge(Some(Arrival::Completed), true), Answer::Moved);
        assert_eq!(judge(Some(Arrival::Unknown), true), Answer::Failed);
        assert_eq!(judge(None, false), Answer::Failed);
    }
}
