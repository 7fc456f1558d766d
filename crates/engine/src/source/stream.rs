//! Precopy by the VMM's own stream. The engine only starts it, shows its figures and sets it limits.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use crossbeam_channel::RecvTimeoutError;
use decant_api::{Milestone, Stats};
use decant_hold::Point;
use decant_vmm::{Invitation, StreamFigures, StreamSender};
use parking_lot::Mutex;

use super::dialer::Dialer;
use crate::{Error, Guest};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// A stream that has sent the guest's memory and disks this many times over does not converge.
const MAX_PASSES: u64 = 20;

/// What a stream last did, and when, while one runs.
#[derive(Default)]
pub struct Progress {
    latest: Mutex<Option<(Stage, Instant)>>,
    relayed_bytes: AtomicU64,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Setup,
    Sending,
}

impl Progress {
    /// Takes what the relay has delivered so far. QEMU gives no figures in its pause, however long.
    pub fn on_relayed(&self, bytes: u64) {
        if self.relayed_bytes.swap(bytes, Ordering::Relaxed) < bytes
            && let Some((_, since)) = &mut *self.latest.lock()
        {
            *since = Instant::now();
        }
    }

    /// For how long a stream that has yet to send has been set up.
    pub fn setup(&self) -> Duration {
        self.time_in(Stage::Setup)
    }

    /// For how long a stream that has sent something has sent no more.
    pub fn idle(&self) -> Duration {
        self.time_in(Stage::Sending)
    }

    fn time_in(&self, stage: Stage) -> Duration {
        self.latest.lock().filter(|it| it.0 == stage).map_or(Duration::ZERO, |it| it.1.elapsed())
    }
}

/// Returns once the VMM has sent everything, with how long the guest has been paused by then.
/// After an error the stream may go on, until the guest is resumed.
pub fn run(
    dialer: &Arc<Dialer>,
    guest: &Guest,
    invitation: Invitation,
    progress: &Arc<Progress>,
) -> Result<Duration, Error> {
    let Dialer { this, flow, .. } = &**dialer;
    Point::SetUp.wait(&this.attempt().vm.name, || dialer.relayed.is_closed());
    if dialer.relayed.is_closed() {
        return Err(Error::Ended);
    }
    // The VMM itself keeps to the move's bandwidth, which libvirt's callers may change.
    flow.set_cap(None);
    let (done, outcome) = crossbeam_channel::bounded::<()>(0);
    let (watched, guest_there, shared) = (dialer.clone(), guest.clone(), progress.clone());
    *progress.latest.lock() = Some((Stage::Setup, Instant::now()));
    // A query can wait for the VMM, and must not lengthen the pause.
    decant_threads::spawn("watch-stream", move || {
        while outcome.recv_timeout(POLL_INTERVAL) == Err(RecvTimeoutError::Timeout) {
            if let Err(error) = watch(&watched, sender(&guest_there), &shared) {
                return watched.this.abandon_for(guest_there.cause_of(error));
            }
        }
    })?;
    let sent = sender(guest).send(&invitation);
    progress.latest.lock().take();
    drop(done);
    let sent = sent?;
    // A controller works the downtime out from this, until it has the source's own figure.
    this.mark_earlier(Milestone::Paused, sent.paused_for);
    this.stats(|stats| {
        show(StreamFigures { remaining: 0, ..sent.figures }, stats);
        stats.switchover_reason = Some("QEMU could send the rest within the downtime limit".into());
    });
    Ok(sent.paused_for)
}

fn watch(dialer: &Dialer, sender: &dyn StreamSender, progress: &Progress) -> Result<(), Error> {
    let Dialer { this, flow, .. } = dialer;
    let Some(figures) = sender.poll()?.filter(|it| it.sent > 0) else { return Ok(()) };
    flow.set_remaining(figures.remaining);
    let mut latest = progress.latest.lock();
    let Some(latest) = latest.as_mut() else { return Ok(()) };
    if this.stats(|stats| show(figures, stats)) {
        *latest = (Stage::Sending, Instant::now());
    }
    match is_endless(figures) && !this.is_supervised() {
        true => Err(Error::EndlessStream(MAX_PASSES)),
        false => Ok(()),
    }
}

fn sender(guest: &Guest) -> &dyn StreamSender {
    guest.vmm.stream_sender().expect("a source whose RAM is streamed has a sender")
}

/// Says whether anything more has been sent.
fn show(figures: StreamFigures, stats: &mut Stats) -> bool {
    let has_sent = figures.sent > stats.sent_bytes;
    stats.sent_bytes = figures.sent.max(stats.sent_bytes);
    (stats.remaining_bytes, stats.zero_pages) = (figures.remaining, figures.zero_pages);
    (stats.transfer_rate, stats.dirty_rate) = (figures.transfer_rate, figures.dirty_rate);
    stats.throttle_percent = figures.throttle_percent;
    stats.peak_throttle_percent = stats.peak_throttle_percent.max(figures.throttle_percent);
    has_sent
}

fn is_endless(figures: StreamFigures) -> bool {
    figures.sent / MAX_PASSES > figures.total
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sending_the_guest_20_times_over_ends_a_stream() {
        let is_over = |sent| is_endless(StreamFigures { sent, total: 128, ..Default::default() });
        assert_eq!([20 * 128, 20 * 129].map(is_over), [false, true]);
    }

    #[test]
    fn a_stream_that_gives_no_figures_is_idle_only_while_its_relay_delivers_nothing() {
        let (progress, began) = (Progress::default(), Instant::now() - POLL_INTERVAL);
        let is_progress = |bytes| {
            *progress.latest.lock() = Some((Stage::Sending, began));
            progress.on_relayed(bytes);
            *progress.latest.lock() != Some((Stage::Sending, began))
        };
        assert_eq!([5, 5, 6].map(is_progress), [true, false, true]);
    }

    #[test]
    fn only_more_bytes_are_progress_and_the_highest_throttle_is_kept() {
        let mut stats = Stats::default();
        let mut note = |sent, throttle_percent| {
            show(StreamFigures { sent, throttle_percent, ..Default::default() }, &mut stats)
        };
        assert_eq!([note(5, 40), note(5, 60), note(6, 0)], [true, false, true]);
        assert_eq!((stats.sent_bytes, stats.peak_throttle_percent), (6, 60));
    }
}
