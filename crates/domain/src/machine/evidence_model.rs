//! Every state that an arriving QEMU reaches while its agent and libvirtd die at any point, and anyone
//! resumes, suspends, saves, migrates, destroys or starts the domain whenever no job forbids it.

use std::collections::HashSet;

use super::Ledger;
use super::evidence::{Ending, Evidence, Use};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Qemu {
    Incoming,
    Paused,
    Running,
    /// With what libvirt's log says of that.
    Ended(Ending),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Host {
    qemu: Qemu,
    is_used: bool,
    is_restarted: bool,
    has_finish_begun: bool,
    has_libvirtd: bool,
    /// As in [`Evidence`]. It is lost with the agent or libvirtd.
    events: Option<bool>,
    /// What libvirtd's status file has. `None` under sanlock.
    seal: Option<bool>,
}

impl Host {
    fn evidence(self) -> Evidence {
        let Self { qemu, events, seal, is_restarted, .. } = self;
        Evidence {
            is_incoming: qemu == Qemu::Incoming,
            is_being_taken: false,
            events,
            has_all_events: true,
            has_seal: seal,
            ending: if let Qemu::Ended(ending) = qemu { Some(ending) } else { None },
            is_restarted: Some(is_restarted),
            are_starts_blocked: false,
            is_startable: false,
        }
    }

    fn ledger(self) -> Ledger {
        Ledger { has_finish_begun: self.has_finish_begun, is_sealed: true, ..Ledger::default() }
    }

    fn end(self, ending: Ending) -> Self {
        let is_used = self.is_used || matches!(ending, Ending::Saved | Ending::Migrated);
        let seal = self.seal.filter(|_| !self.has_libvirtd);
        Self { qemu: Qemu::Ended(ending), is_used, seal, ..self }
    }

    fn successors(self) -> Vec<Self> {
        let (seen, broken) = (self.events.map(|_| true), self.seal.map(|_| false));
        let deaf = Self { events: None, ..self };
        let mut all = vec![deaf, Self { has_libvirtd: !self.has_libvirtd, ..deaf }];
        if !matches!(self.qemu, Qemu::Ended(_)) {
            all.push(self.end(Ending::Other));
        }
        match self.qemu {
            _ if !self.has_libvirtd => {}
            Qemu::Incoming => {
                all.extend([Self { has_finish_begun: true, ..self }, self.end(Ending::Aborted)]);
                all.extend(self.has_finish_begun.then_some(Self { qemu: Qemu::Paused, ..self }));
            }
            Qemu::Paused => {
                let running = Self { qemu: Qemu::Running, is_used: true, ..self };
                all.push(Self { events: seen, seal: broken, ..running });
                // libvirtd dies before it has saved that.
                all.push(Self { events: None, has_libvirtd: false, ..running });
                all.extend([Ending::Saved, Ending::Migrated].map(|it| self.end(it)));
                // An agent follows the events again.
                let events = self.events.or((self.seal == Some(true)).then_some(false));
                all.push(Self { events, ..self });
            }
            Qemu::Running => all.push(Self { qemu: Qemu::Paused, seal: broken, ..self }),
            // Someone starts it from the definition that Finish has written.
            Qemu::Ended(ending) if self.has_finish_begun => {
                // Neither an event nor the log tells of that at first.
                all.push(Self { is_used: true, is_restarted: true, ..self });
                let ending = if ending == Ending::Aborted { Ending::Other } else { ending };
                all.push(Self {
                    is_used: true,
                    is_restarted: false,
                    events: seen,
                    ..self.end(ending)
                });
            }
            Qemu::Ended(_) => {}
        }
        all
    }

    fn broken_promise(self, verdict: Use) -> Option<&'static str> {
        let is_watched = self.events.is_some();
        let is_kept = matches!(verdict, Use::Seen | Use::Tried);
        let is_suspended = self.qemu == Qemu::Paused && self.is_used && self.seal.is_some();
        [
            (self.is_used && verdict == Use::Never, "an older copy runs"),
            (!self.is_used && is_kept, "a guest that could stay is lost"),
            (is_suspended && !is_kept, "a suspend is undone"),
            (is_watched && verdict == Use::Unknown, "a move is in doubt for nothing"),
        ]
        .into_iter()
        .find_map(|(is_broken, promise)| is_broken.then_some(promise))
    }
}

/// `tamper` changes the evidence before it is judged.
fn check(tamper: fn(Evidence) -> Evidence) -> HashSet<&'static str> {
    let prepared = |seal| Host {
        qemu: Qemu::Incoming,
        is_used: false,
        is_restarted: false,
        has_finish_begun: false,
        has_libvirtd: true,
        events: Some(false),
        seal,
    };
    let (mut open, mut seen) = (Vec::from([Some(true), None].map(prepared)), HashSet::new());
    while let Some(host) = open.pop() {
        if seen.insert(host) {
            open.extend(host.successors());
        }
    }
    seen.into_iter()
        .filter_map(|it| it.broken_promise(tamper(it.evidence()).verdict(it.ledger())))
        .collect()
}

#[test]
fn no_guest_that_anyone_has_used_is_given_back() {
    assert_eq!(check(|it| it), HashSet::new());
}

#[test]
fn the_model_catches_a_witness_that_is_ignored_or_trusted_too_far() {
    let catches = |tamper, promise| assert!(check(tamper).contains(promise), "{promise}");
    catches(|it| Evidence { events: it.events.or(Some(false)), ..it }, "an older copy runs");
    catches(|it| Evidence { events: it.has_seal.map(|it| !it), ..it }, "an older copy runs");
    catches(|it| Evidence { ending: it.ending.map(|_| Ending::Other), ..it }, "an older copy runs");
    catches(|it| Evidence { is_restarted: Some(false), ..it }, "an older copy runs");
    catches(|it| Evidence { has_seal: None, ..it }, "a suspend is undone");
    catches(|it| Evidence { has_seal: Some(false), ..it }, "a guest that could stay is lost");
    catches(|it| Evidence { events: None, ..it }, "a move is in doubt for nothing");
}
