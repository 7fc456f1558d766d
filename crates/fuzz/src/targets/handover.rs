//! Each side of the handover against a peer that tells any step at any time, among any other events.
//!
//! A liar can lose the guest, but cannot make an honest host go back on its word.

use decant_protocol::handover::{destination, source};

/// Each byte of an input is an event for both sides. These are a clean handover for each.
pub fn seeds() -> Vec<Vec<u8>> {
    vec![vec![7, 8, 3], vec![7, 2, 8]]
}

pub fn feed(input: &[u8]) -> Option<()> {
    (source_completes(input) | destination_completes(input)).then_some(())
}

fn source_completes(input: &[u8]) -> bool {
    use source::{Action, Event::*, Step};
    let local = [Switchover, Ready, Disconnected, Abort, TimedOut, GuestExited];
    let restarts = [true, false].map(|guest| Restarted { guest });
    let events = [&destination::Step::ALL.map(Heard)[..], &local, &restarts].concat();
    let (mut step, mut may_run, mut may_die) = (Step::Precopy, true, false);
    for event in input.iter().map(|&byte| events[usize::from(byte) % events.len()]) {
        let (next, action) = step.on(event);
        if step == Step::Committed {
            may_run = event == Heard(destination::Step::Renounced);
            may_die =
                matches!(event, Heard(destination::Step::Completed | destination::Step::Lost));
        }
        may_die |= event == GuestExited;
        assert!(action != Some(Action::Resume) || may_run && next != Step::Committed);
        assert!(action != Some(Action::Kill) || may_die);
        assert!(!step.is_over() || next == step || event == GuestExited);
        step = next;
    }
    step == Step::Completed
}

fn destination_completes(input: &[u8]) -> bool {
    use destination::{Action, Event::*, Found, Step};
    let restarts = [Found::Nothing, Found::Waiting, Found::Started].map(Restarted);
    let events = [&source::Step::ALL.map(Heard)[..], &[Loaded, Whole, Failed], &restarts].concat();
    let (mut step, mut loaded, mut committed) = (Step::Receiving, false, false);
    let (mut ran, mut killed) = (false, false);
    for event in input.iter().map(|&byte| events[usize::from(byte) % events.len()]) {
        let (next, action) = step.on(event);
        loaded |= event == Loaded;
        committed |= loaded && event == Heard(source::Step::Committed);
        assert!(action != Some(Action::Resume) || committed && !killed);
        ran |= action == Some(Action::Resume);
        killed |= action == Some(Action::Kill);
        assert!(next != Step::Renounced || killed && !ran);
        assert!(next != Step::Completed || ran && !killed);
        assert!(!step.is_over() || next == step);
        step = next;
    }
    step == Step::Completed
}
