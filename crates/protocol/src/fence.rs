//! The destination's fence between rounds.
//!
//! Streams overtake each other, so round 6's copy of a page can arrive while round 5's is still on
//! its way. Each stream ends a round with a fence frame, and nothing of a round is placed until
//! every stream has fenced the one before, or is gone.

use std::collections::BTreeMap;

use crate::frame::Malformed;
use crate::{Round, StreamId};

/// What to do with a frame of pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Place it.
    Place,
    /// Ask again when the fence has changed.
    Wait,
    /// Precopy is over, and the source no longer counts on it.
    Drop,
}

/// The earliest round that each stream may still deliver.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Fence {
    open: BTreeMap<StreamId, Round>,
    precopy_over: bool,
}

impl Fence {
    /// A stream has connected, and will carry nothing before `round`.
    pub fn join(&mut self, stream: StreamId, round: Round) {
        self.open.insert(stream, round);
    }

    /// A stream can place nothing more.
    pub fn leave(&mut self, stream: StreamId) {
        self.open.remove(&stream);
    }

    /// A stream has placed all that it carried of `round` and before.
    pub fn pass(&mut self, stream: StreamId, round: Round) {
        self.open.entry(stream).and_modify(|open| *open = round.next().max(*open));
    }

    /// The guest is paused.
    pub fn end_precopy(&mut self) {
        self.precopy_over = true;
    }

    /// Judges a frame of `round` that came on `stream`.
    pub fn admit(&self, stream: StreamId, round: Round) -> Result<Verdict, Malformed> {
        if round == Round::FINAL {
            Ok(Verdict::Place)
        } else if self.precopy_over {
            Ok(Verdict::Drop)
        } else if self.open.get(&stream) != Some(&round) {
            Err(Malformed::Invalid("it is on the wrong side of its stream's fence"))
        } else if self.open.values().any(|&open| open < round) {
            Ok(Verdict::Wait)
        } else {
            Ok(Verdict::Place)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FAST: StreamId = StreamId(0);
    const SLOW: StreamId = StreamId(1);

    fn fast_stream_ahead() -> Fence {
        let mut fence = Fence::default();
        fence.join(FAST, Round(5));
        fence.join(SLOW, Round(5));
        fence.pass(FAST, Round(5));
        assert_eq!(fence.admit(FAST, Round(6)), Ok(Verdict::Wait));
        fence
    }

    #[test]
    fn a_round_waits_until_every_stream_has_fenced_the_last() {
        let mut fence = fast_stream_ahead();
        assert_eq!(fence.admit(SLOW, Round(5)), Ok(Verdict::Place));
        fence.pass(SLOW, Round(5));
        assert_eq!(fence.admit(FAST, Round(6)), Ok(Verdict::Place));
        assert!(fence.admit(SLOW, Round(5)).is_err());
    }

    #[test]
    fn a_stream_that_left_holds_nobody_up_and_places_nothing() {
        let mut fence = fast_stream_ahead();
        fence.leave(SLOW);
        assert_eq!(fence.admit(FAST, Round(6)), Ok(Verdict::Place));
        assert!(fence.admit(SLOW, Round(5)).is_err());
    }

    #[test]
    fn the_pause_ends_the_wait() {
        let mut fence = fast_stream_ahead();
        fence.end_precopy();
        assert_eq!(fence.admit(FAST, Round(6)), Ok(Verdict::Drop));
        assert_eq!(fence.admit(FAST, Round::FINAL), Ok(Verdict::Place));
    }
}
