//! The answer to a call whose move has failed on its source.
//!
//! A cloud takes that answer for an order to delete: the destination's guest and files at a failure, the
//! source's files at a success. A source's timeout proves neither safe, since the destination may have every
//! page. So the call stays open until the destination's word, or an operator's. [`judge`] decides, with no I/O.
//! See `journal/what-the-proxy-tells-nova.md`.

use std::cell::LazyCell;
use std::time::{Duration, Instant};

use decant_api::agent::{Arrival, Resolve};
use decant_api::proxy::Whereabouts;
use decant_api::{Migration, MigrationId, VmOutcome};
use decant_domain::Unsettled;
use decant_domain::outcomes::{self, Kind};

use super::RETRY_INTERVAL;
use crate::commands::Agent;
use crate::inventory::CopyState;
use crate::peers::Peers;

/// How long an answer waits for the source's definition to go, or its disks to be set aside. The agent sees to that later too.
const TIDY_TIMEOUT: Duration = Duration::from_secs(10);

/// What the caller is to hear.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer {
    /// Nothing yet.
    NotYet,
    /// Success: the destination has the whole guest.
    Moved,
    /// A failure.
    Failed(Whereabouts),
}

/// What the source knows by itself of a move that has failed.
#[derive(Clone, Copy, Debug)]
struct Facts {
    outcome: VmOutcome,
    /// Whether the move got as far as its pause.
    has_paused: bool,
    /// Whether the destination has said that the guest runs there.
    has_resumed: bool,
    /// What an operator or a controller has done with the source's copy.
    verdict: Option<Kind>,
    /// Whether the source's copy is being resumed, and the verdict is yet to be kept.
    is_resuming: bool,
    /// Whether an operator has started the domain on the source anew.
    is_restarted: bool,
}

/// `ask` gives the destination's word, if that host answers. It is called only if the facts do not decide.
fn judge(facts: Facts, ask: impl FnOnce() -> Option<Arrival>) -> Answer {
    use Answer::{Failed, Moved, NotYet};
    use Whereabouts::{Destination, Source, Unknown};
    match (facts.outcome, facts.verdict) {
        (VmOutcome::Stayed, _) | (_, Some(Kind::Resumed)) => return Failed(Source),
        (VmOutcome::Lost, _) if !facts.has_paused => return Failed(Source),
        // Each host may now have writes that the other lacks.
        _ if facts.is_restarted => return Failed(Unknown),
        // After the commit, a source learns of a loss only from the destination.
        (VmOutcome::Lost, _) if facts.has_resumed => return Failed(Destination),
        _ if facts.is_resuming => return NotYet,
        (_, Some(Kind::Left)) => return Moved,
        _ => {}
    }
    match ask() {
        Some(Arrival::Completed) => Moved,
        Some(Arrival::NeverRan) => Failed(Source),
        Some(Arrival::Lost) => Failed(Destination),
        None | Some(Arrival::Pending) if facts.verdict.is_none() => NotYet,
        None | Some(Arrival::Pending | Arrival::Unknown | Arrival::Ceded) => Failed(Unknown),
    }
}

impl Agent {
    /// Judges a move that has ended. If the destination has the guest or its newest disks, it ends this
    /// host's copy.
    pub fn look_into(&self, migration: &Migration, peers: &Peers) -> Answer {
        let Migration { id, vm, destination, failure, .. } = migration;
        let Some(failure) = failure else { return Answer::Moved };
        let ask = || {
            let moving = self.engine.moves().into_iter().find(|moving| moving.id() == *id);
            let Some(address) = moving.and_then(|moving| moving.address()) else {
                return Some(Arrival::Unknown);
            };
            peers.arrival(destination, &address.ip().to_string(), *id).ok()
        };
        let entry = || self.fresh_host().inventory.entries.get(vm).cloned();
        let copy = || entry().filter(|entry| entry.attempt == Some(*id));
        let facts = || {
            // The copy is read first, since a verdict is kept before the copy's entry changes.
            let state = copy().map(|entry| entry.state);
            let kept = outcomes::all().into_iter().find(|kept| kept.id == *id);
            Facts {
                outcome: failure.vm_outcome,
                has_paused: migration.has_paused(),
                has_resumed: migration.has_resumed(),
                // On a full disk a resume may have left no verdict.
                verdict: (state == Some(CopyState::Running))
                    .then_some(Kind::Resumed)
                    .or(kept.map(|kept| kept.kind)),
                is_resuming: state == Some(CopyState::Resuming),
                is_restarted: entry()
                    .is_some_and(|entry| entry.attempt != Some(*id) && !entry.has_failed()),
            }
        };
        // An operator may act while the destination is asked, so its word is judged by the facts after that.
        let word = LazyCell::new(ask);
        judge(facts(), || *word);
        let answer = judge(facts(), || *word);
        if !matches!(answer, Answer::Moved | Answer::Failed(Whereabouts::Destination)) {
            return answer;
        }
        let is_elsewhere = answer == Answer::Moved;
        if let Some(entry) = copy().filter(|entry| !entry.has_failed()) {
            let discard = Resolve { epoch: entry.epoch, resume: false, is_elsewhere };
            if let Err(error) = self.resolve(vm, discard) {
                tracing::warn!(vm, %error, "cannot end the copy of a guest that has left");
                return Answer::NotYet;
            }
        }
        // A disk that the caller deleted before its renaming would pass for one that is not mounted.
        await_tidied(|open| open.id == *id && (is_elsewhere || open.has_stale_files()));
        answer
    }

    /// The latest move of that domain from this host, if its call may still wait for the destination's word.
    pub fn move_in_doubt(&self, vm: &str) -> Option<MigrationId> {
        let all = self.engine.moves().into_iter().map(|moving| moving.migration());
        let last = all.filter(|known| known.vm == vm).max_by_key(|known| known.epoch)?;
        let has_stayed = last.failure.as_ref()?.vm_outcome == VmOutcome::Stayed;
        let has_verdict = outcomes::all().iter().any(|kept| kept.id == last.id);
        (last.source == self.config.name && !has_stayed && !has_verdict).then_some(last.id)
    }
}

fn await_tidied(is_untidy: impl Fn(&Unsettled) -> bool) {
    let deadline = Instant::now() + TIDY_TIMEOUT;
    while decant_domain::unsettled().iter().any(&is_untidy) && Instant::now() < deadline {
        std::thread::sleep(RETRY_INTERVAL);
    }
}

#[cfg(test)]
mod tests {
    use Answer::{Failed, Moved, NotYet};
    use Whereabouts::{Destination, Source, Unknown};

    use super::*;

    const IN_DOUBT: Facts = Facts {
        outcome: VmOutcome::InDoubt,
        has_paused: true,
        has_resumed: false,
        verdict: None,
        is_resuming: false,
        is_restarted: false,
    };

    #[test]
    fn only_a_word_ends_a_doubt() {
        for (word, answer) in [
            (None, NotYet),
            (Some(Arrival::Pending), NotYet),
            (Some(Arrival::Completed), Moved),
            (Some(Arrival::NeverRan), Failed(Source)),
            (Some(Arrival::Lost), Failed(Destination)),
            (Some(Arrival::Unknown), Failed(Unknown)),
        ] {
            assert_eq!(judge(IN_DOUBT, || word), answer);
            assert_eq!(judge(Facts { outcome: VmOutcome::Lost, ..IN_DOUBT }, || word), answer);
        }
    }

    #[test]
    fn a_verdict_stands_in_for_a_silent_destination() {
        for (verdict, answer) in [
            (Kind::Left, Moved),
            (Kind::Resumed, Failed(Source)),
            (Kind::Discarded, Failed(Unknown)),
        ] {
            assert_eq!(judge(Facts { verdict: Some(verdict), ..IN_DOUBT }, || None), answer);
        }
        let discarded = Facts { verdict: Some(Kind::Discarded), ..IN_DOUBT };
        assert_eq!(judge(discarded, || Some(Arrival::Completed)), Moved);
    }

    #[test]
    fn a_guest_is_lost_where_it_last_ran() {
        let lost = Facts { outcome: VmOutcome::Lost, ..IN_DOUBT };
        assert_eq!(judge(Facts { has_paused: false, ..lost }, || None), Failed(Source));
        assert_eq!(judge(Facts { has_resumed: true, ..lost }, || None), Failed(Destination));
    }
}
