//! Keeps precopy in step with the copies of the guest's local disks, which its VMM makes.
//!
//! The disks go first, while the guest's RAM is not yet tracked. Their copies then follow the guest's
//! writes beside precopy, and the switchover waits for a moment at which they have caught up.

use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use crossbeam_channel::{RecvTimeoutError, Sender};
use decant_core::timeout::TICK;
use decant_vmm::{DiskMirror, Invitation, MirrorFigures, MirrorLimits, Vmm};
use parking_lot::Mutex;

use super::dialer::Dialer;
use super::outbox::Outbox;
use super::throttle::Throttle;
use crate::Error;

const POLL_INTERVAL: Duration = Duration::from_millis(25);

/// The copies have not caught up while the destination has left writes unanswered for longer.
const MAX_SILENCE_IN_STEP: Duration = Duration::from_secs(1);

/// Polls the VMM on a thread of its own, until it is dropped.
pub struct Mirror {
    dialer: Arc<Dialer>,
    latest: Arc<Mutex<Result<MirrorFigures, decant_vmm::Error>>>,
    _poller: (Sender<()>, JoinHandle<()>),
}

impl Mirror {
    /// Starts the copies, unless the guest has no disk to copy.
    pub fn start(
        dialer: &Arc<Dialer>,
        vmm: &Arc<dyn Vmm>,
        throttle: &Arc<Throttle>,
        invitation: Option<Invitation>,
    ) -> Result<Option<Self>, Error> {
        let Some(mirror) = vmm.disk_mirror() else { return Ok(None) };
        mirror.start(&invitation.unwrap_or_default())?;
        let (wanted, is_wanted) = crossbeam_channel::bounded(0);
        let latest = Arc::new(Mutex::new(Ok(MirrorFigures::default())));
        let (polled, vmm, shown) = (dialer.clone(), vmm.clone(), latest.clone());
        let (throttle, mut throttled_percent) = (throttle.clone(), 0);
        let thread = decant_threads::spawn("mirror", move || {
            while let Some(mirror) = vmm.disk_mirror().filter(|_| shown.lock().is_ok())
                && is_wanted.recv_timeout(POLL_INTERVAL) == Err(RecvTimeoutError::Timeout)
            {
                let figures = poll(&polled, mirror);
                let wanted = figures.as_ref().map_or(0, |figures| figures.throttle_percent);
                let percent = wanted.min(polled.this.parameters().max_throttle_percent);
                // If the VMM refuses, the copies fail as outpaced.
                if std::mem::replace(&mut throttled_percent, percent) != percent
                    && let Err(error) = throttle.set_for_disks(percent)
                {
                    tracing::warn!(%error, "cannot slow a guest that outpaces its disks' copies");
                }
                *shown.lock() = figures;
            }
        })?;
        Ok(Some(Self { dialer: dialer.clone(), latest, _poller: (wanted, thread) }))
    }

    /// Whether the copies have caught up with the guest. It fails if they never will.
    pub fn is_in_step(&self) -> Result<bool, Error> {
        Ok(self.latest.lock().clone()?.is_in_step)
    }

    /// Waits for that, and shows meanwhile what is left. `ram_bytes` will follow it.
    pub fn catch_up(&self, outbox: &Outbox, ram_bytes: u64) -> Result<(), Error> {
        while !outbox.is_closed() {
            let MirrorFigures { remaining, is_in_step, .. } = self.latest.lock().clone()?;
            self.dialer.this.stats(|stats| stats.remaining_bytes = ram_bytes + remaining);
            if is_in_step {
                return Ok(());
            }
            self.dialer.flow.set_cap(self.dialer.this.parameters().bandwidth);
            std::thread::sleep(TICK);
        }
        Err(Error::Ended)
    }
}

fn poll(dialer: &Dialer, mirror: &dyn DiskMirror) -> Result<MirrorFigures, decant_vmm::Error> {
    let Dialer { this, flow, .. } = dialer;
    mirror
        .poll(MirrorLimits {
            // Postcopy is an order to end the move, at the guest's cost.
            may_slow_guest: this.parameters().max_throttle_percent > 0
                || this.is_postcopy_requested(),
            is_supervised: this.is_supervised(),
            is_preempted: flow.is_held(),
        })
        .and_then(|figures| {
            this.set_remaining_disk_bytes(figures.remaining);
            // Such a guest stands still for as long as another move keeps this one off the link.
            if figures.blocks_writes {
                flow.set_suspended();
            }
            // QEMU takes a write that was answered early for copied, and the pause would wait for it.
            let silence = figures.is_in_step.then(|| dialer.unanswered_writes()).transpose();
            let silence =
                silence.map_err(|error| decant_vmm::Error::failed("copy its disks", error))?;
            let is_in_step = silence.is_some_and(|silence| silence <= Some(MAX_SILENCE_IN_STEP));
            Ok(MirrorFigures { is_in_step, ..figures })
        })
}
