//! Shows a source's status, with the statistics that no single event changes.

use std::sync::Arc;
use std::time::{Duration, Instant};

use decant_api::{BrownoutMiss, Postcopy};
use decant_core::{Carrier, Status};
use decant_protocol::cast::{floor, micros};

use super::comparer::Comparer;
use super::dialer::Dialer;
use super::disk_barrier::Waits;
use super::outbox::Outbox;
use super::transfer_rate::TransferRate;

pub struct Publisher {
    dialer: Arc<Dialer>,
    transfer_rate: TransferRate,
    published: Option<Status>,
}

impl Publisher {
    pub fn new(dialer: Arc<Dialer>) -> Self {
        Self { dialer, transfer_rate: TransferRate::new(Instant::now()), published: None }
    }

    /// Leaves the time in the queue out of the transfer rate.
    pub fn restart_transfer_rate(&mut self) {
        self.transfer_rate.restart(self.dialer.acknowledged_bytes(), Instant::now());
    }

    pub fn publish(&mut self, status: Status, outbox: Option<&Outbox>) {
        if self.published.as_ref() == Some(&status) {
            return;
        }
        if status.phase.is_over() {
            self.update(outbox);
        }
        if let Some(brownout) = status.postcopy {
            self.check_brownout_goal(brownout);
        }
        self.dialer.this.publish(&status);
        self.published = Some(status);
    }

    /// Reads the statistics again, unless the move is over.
    pub fn update(&mut self, outbox: Option<&Outbox>) {
        let Some(status) = self.published.as_ref().filter(|it| !it.phase.is_over()) else { return };
        if self.dialer.this.carrier() == Carrier::Qemu {
            return;
        }
        let Dialer { this, flow, .. } = &*self.dialer;
        let rate = self.transfer_rate.update(self.dialer.acknowledged_bytes(), Instant::now());
        let path_rate = floor(flow.rate().unwrap_or(0.0));
        // Until the commit, precopy's scans know better what remains.
        let pending = outbox.filter(|_| status.is_committed).map(Outbox::pending_bytes);
        let disks = outbox.and_then(Outbox::disk_waits);
        let compared = outbox.and_then(Outbox::comparer).map(Comparer::compared_bytes);
        flow.set_remaining(this.stats(|stats| {
            stats.transfer_rate = rate.unwrap_or(stats.transfer_rate);
            stats.path_rate = path_rate;
            stats.remaining_bytes = pending.unwrap_or(stats.remaining_bytes);
            stats.compared_bytes = compared.unwrap_or(stats.compared_bytes);
            if let Some(Waits { longest, total, .. }) = disks {
                stats.disk_wait_us = micros(total);
                stats.longest_disk_wait_us = micros(longest);
            }
            // The link counts bytes on the wire, and the rest will shrink about as much as what has gone.
            let uncompressed = stats.sent_bytes + stats.compression_saved_bytes;
            let share = (stats.sent_bytes + 1) as f64 / (uncompressed + 1) as f64;
            floor(stats.remaining_bytes as f64 * share)
        }));
    }

    /// Keeps a cause for missing the brownout goal only if the goal was missed.
    fn check_brownout_goal(&self, brownout: Duration) {
        let this = &self.dialer.this;
        let parameters = this.parameters();
        let has_goal = parameters.max_brownout_ms > 0
            && (parameters.postcopy != Postcopy::Never || this.is_postcopy_requested());
        let is_missed = has_goal && brownout.as_millis() > parameters.max_brownout_ms.into();
        this.stats(|stats| {
            let cause = stats.brownout_miss.unwrap_or(BrownoutMiss::SlowPostcopy);
            stats.brownout_miss = is_missed.then_some(cause);
        });
    }
}
