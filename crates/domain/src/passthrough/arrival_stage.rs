//! The destination's word that a guest never ran there.
//!
//! A guest that ran and was deleted leaves no more trace than one whose Finish never came. libvirt's
//! events tell them apart, and come in order, so they are followed from before the guest is sent.

use decant_libvirt::Lifecycle;

/// How far a domain that libvirt brings has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ArrivalStage {
    /// It has no QEMU yet.
    Expecting,
    /// Its QEMU waits for Finish.
    Receiving,
    /// That QEMU has ended without running the guest, and no other has started.
    NeverRan,
    /// The guest is whole here, or events were missed. No stage follows.
    MayHaveRun,
}

impl ArrivalStage {
    /// The stage after one of the domain's events.
    pub fn after(self, event: Lifecycle) -> Self {
        match (self, event) {
            (Self::Expecting, Lifecycle::Started) => Self::Receiving,
            (Self::Receiving, Lifecycle::Ended) => Self::NeverRan,
            (_, Lifecycle::Ended | Lifecycle::Other | Lifecycle::PoweredOff) => self,
            (_, Lifecycle::Started | Lifecycle::Resumed | Lifecycle::Left | Lifecycle::Used) => {
                Self::MayHaveRun
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Lifecycle::*;
    use super::*;

    #[test]
    fn only_one_qemu_that_was_seen_to_start_and_end_unused_is_vouched_for() {
        let mut histories = vec![Vec::new()];
        for _ in 0..5 {
            let longer = |it: &Vec<_>| {
                [Started, Resumed, Left, Used, Ended, Other]
                    .map(|event| [&it[..], &[event]].concat())
            };
            histories = histories.iter().flat_map(longer).collect();
        }
        for history in histories {
            let stage = history.iter().fold(ArrivalStage::Expecting, |it, event| it.after(*event));
            let mut telling = Vec::from_iter(history.iter().copied().filter(|it| *it != Other));
            telling.dedup_by(|a, b| (*a, *b) == (Ended, Ended));
            let is_unused = matches!(telling[..], [Started, Ended] | [Ended, Started, Ended]);
            assert_eq!(stage == ArrivalStage::NeverRan, is_unused, "{history:?}");
        }
    }
}
