//! The leaving guest's auto-converge throttle. Precopy and the copies of disks set it, the state machine lifts and ends it,
//! and the statistics show it.

use std::sync::Arc;

use decant_vmm::Vmm;
use parking_lot::Mutex;

use crate::{Error, Move};

pub struct Throttle {
    this: Move,
    /// Never held over a call to the VMM, so that nothing can delay [`end`](Self::end).
    state: Mutex<State>,
    /// Held over each request, so that the VMM gets only one throttle.
    turn: Mutex<()>,
}

#[derive(Default)]
struct State {
    /// `None` once the throttle has been ended.
    vmm: Option<Arc<dyn Vmm>>,
    active: Option<decant_vmm::Throttle>,
    /// What precopy asks for, and what the copies of disks do. The higher holds.
    for_pages: u8,
    for_disks: u8,
    is_lifted: bool,
}

impl Throttle {
    pub fn new(this: Move, vmm: Option<Arc<dyn Vmm>>) -> Self {
        Self { this, state: Mutex::new(State { vmm, ..State::default() }), turn: Mutex::default() }
    }

    /// Keeps the guest stopped for `percent` of the time. After [`end`](Self::end) it does nothing.
    pub fn set(&self, percent: u8) -> Result<(), Error> {
        self.request(percent, |state| &mut state.for_pages)
    }

    /// The same for a guest that outpaces the copies of its disks.
    pub fn set_for_disks(&self, percent: u8) -> Result<(), Error> {
        self.request(percent, |state| &mut state.for_disks)
    }

    fn request(&self, percent: u8, field: fn(&mut State) -> &mut u8) -> Result<(), Error> {
        let _turn = self.turn.lock();
        let unstarted = {
            let state = self.state.lock();
            state.vmm.clone().filter(|_| percent > 0 && state.active.is_none())
        };
        let started = unstarted.map(|vmm| vmm.throttle(0)).transpose().inspect_err(|error| {
            self.this.stats(|stats| stats.throttle_refusal = Some(error.to_string()));
        })?;
        self.change(|state| {
            if state.vmm.is_some() {
                state.active = started.or(state.active.take());
                *field(state) = percent;
            }
        });
        Ok(())
    }

    /// While it is lifted the guest runs at full speed, whatever precopy asks for.
    pub fn set_lifted(&self, is_lifted: bool) {
        self.change(|state| state.is_lifted = is_lifted);
    }

    /// Lets the guest run at full speed for the rest of this move.
    pub fn end(&self) {
        self.change(|state| *state = State::default());
    }

    fn change(&self, change: impl FnOnce(&mut State)) {
        let mut state = self.state.lock();
        change(&mut state);
        let percent = if state.is_lifted { 0 } else { state.for_pages.max(state.for_disks) };
        state.active.iter().for_each(|active| active.set(percent));
        self.this.stats(|stats| {
            stats.throttle_percent = percent;
            stats.peak_throttle_percent = stats.peak_throttle_percent.max(percent);
        });
    }
}
