//! The leaving guest's throttle. Precopy sets it, the driver ends it, and the figures show it.

use std::sync::Arc;

use decant_vmm::Vmm;
use parking_lot::Mutex;

use crate::{Error, Move};

pub struct Throttle {
    this: Move,
    state: Mutex<State>,
}

struct State {
    /// `None` once the throttle has been ended.
    vmm: Option<Arc<dyn Vmm>>,
    active: Option<decant_vmm::Throttle>,
}

impl Throttle {
    pub fn new(this: Move, vmm: Option<Arc<dyn Vmm>>) -> Self {
        Self { this, state: Mutex::new(State { vmm, active: None }) }
    }

    /// Keeps the guest stopped for `percent` of the time. After [`end`](Self::end) it does nothing.
    pub fn set(&self, percent: u8) -> Result<(), Error> {
        let State { vmm: Some(vmm), active } = &mut *self.state.lock() else { return Ok(()) };
        match (&active, percent) {
            (_, 0) => *active = None,
            (Some(active), _) => active.set(percent),
            (None, _) => *active = Some(vmm.throttle(percent)?),
        }
        self.this.figures(|figures| {
            figures.throttle_percent = percent;
            figures.peak_throttle_percent = figures.peak_throttle_percent.max(percent);
        });
        Ok(())
    }

    /// Lets the guest run at full speed for the rest of this move.
    pub fn end(&self) {
        *self.state.lock() = State { vmm: None, active: None };
        self.this.figures(|figures| figures.throttle_percent = 0);
    }
}
