//! The progress of libvirt's migration, and the limits at which it is cancelled. No I/O.

use std::time::{Duration, Instant};

use decant_api::{FailureKind, Migration, Milestone, Phase, prepare_timeout};
use decant_libvirt::JobStats;

use super::status::mark;

/// A source that has begun to send, and then sends nothing for this long, gives up.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);
/// So does one that has sent the guest's memory and disks this many times over.
const MAX_PASSES: u64 = 20;

/// What libvirt says of its job, in bytes and bytes a second.
#[derive(Clone, Copy, Default)]
pub struct Figures {
    sent: u64,
    remaining: u64,
    total: u64,
    zero_pages: u64,
    transfer_rate: u64,
    dirty_rate: u64,
    throttle_percent: u8,
}

impl Figures {
    pub fn of(job: &JobStats) -> Self {
        Self {
            sent: job.get("data_processed"),
            remaining: job.get("data_remaining"),
            total: job.get("data_total"),
            zero_pages: job.get("memory_constant"),
            transfer_rate: job.get("memory_bps") + job.get("disk_bps"),
            dirty_rate: job.get("memory_dirty_rate").saturating_mul(job.get("memory_page_size")),
            throttle_percent: job.get("auto_converge_throttle").min(99) as u8,
        }
    }
}

pub struct Progress {
    /// When the migration last sent anything, or began.
    since: Instant,
}

impl Progress {
    pub fn new(now: Instant) -> Self {
        Self { since: now }
    }

    /// Puts the figures into the migration's status, and says why to give up, if it is time.
    pub fn note(
        &mut self,
        migration: &mut Migration,
        job: Figures,
        now: Instant,
    ) -> Option<(FailureKind, &'static str)> {
        if job.sent > migration.stats.sent_bytes {
            self.since = now;
        }
        if job.sent > 0 {
            migration.phase = Phase::Active;
            mark(migration, Milestone::Copying);
            migration.stats.remaining_bytes = job.remaining;
        }
        let (stats, stalled) = (&mut migration.stats, now - self.since);
        let stalled_s = Some(stalled.as_secs()).filter(|&seconds| seconds >= 2);
        stats.stalls += u64::from(stalled_s.is_some() && migration.stalled_s.is_none());
        migration.stalled_s = stalled_s;
        stats.sent_bytes = job.sent.max(stats.sent_bytes);
        (stats.zero_pages, stats.transfer_rate) = (job.zero_pages, job.transfer_rate);
        (stats.dirty_rate, stats.throttle_percent) = (job.dirty_rate, job.throttle_percent);
        stats.peak_throttle_percent = stats.peak_throttle_percent.max(job.throttle_percent);
        if stats.sent_bytes == 0 {
            let is_late = stalled > prepare_timeout(stats.total_bytes >> 20);
            is_late.then_some((FailureKind::PeerLost, "the destination did not start QEMU in time"))
        } else if stalled > STALL_TIMEOUT {
            Some((FailureKind::PeerLost, "libvirt's migration made no progress"))
        } else {
            let is_endless = job.sent / MAX_PASSES > job.total;
            is_endless
                .then_some((FailureKind::NotConverging, "libvirt's migration does not converge"))
        }
    }
}

#[cfg(test)]
mod tests {
    use decant_api::agent::Attempt;
    use decant_api::{MigrationId, Stats, VmSpec};

    use super::*;

    const MIB: u64 = 1 << 20;

    /// Plays the seconds at which so many MiB had been sent. Gives each verdict, and the stalls.
    fn play(memory_mib: u64, samples: &[(u64, u64)]) -> (Vec<Option<FailureKind>>, u64) {
        let attempt = Attempt {
            id: MigrationId(1),
            ticket: String::new(),
            vm: VmSpec::new("web", memory_mib, "libvirt"),
            epoch: 1,
            source: "a".into(),
            destination: "b".into(),
            parameters: Default::default(),
            timed_by_controller: false,
        };
        let (start, total) = (Instant::now(), memory_mib * MIB);
        let mut migration = attempt.unstarted(Stats { total_bytes: total, ..Stats::default() });
        let mut progress = Progress::new(start);
        let note = |&(seconds, sent_mib): &(u64, u64)| {
            let job = Figures { sent: sent_mib * MIB, total, ..Figures::default() };
            let now = start + Duration::from_secs(seconds);
            progress.note(&mut migration, job, now).map(|(kind, _)| kind)
        };
        (samples.iter().map(note).collect(), migration.stats.stalls)
    }

    #[test]
    fn a_stall_of_30_s_ends_it() {
        let (verdicts, _) = play(128, &[(1, 1), (31, 1), (32, 1)]);
        assert_eq!(verdicts, [None, None, Some(FailureKind::PeerLost)]);
    }

    #[test]
    fn sending_the_guest_20_times_over_ends_it() {
        let (verdicts, _) = play(128, &[(1, 20 * 128), (2, 20 * 128 + 1)]);
        assert_eq!(verdicts, [None, Some(FailureKind::NotConverging)]);
    }

    #[test]
    fn a_slow_prepare_is_given_a_time_that_grows_with_the_ram() {
        assert_eq!(play(128, &[(45, 0), (200, 0)]).0, [None, Some(FailureKind::PeerLost)]);
        assert_eq!(play(256 << 10, &[(200, 0)]).0, [None]);
    }

    #[test]
    fn each_stall_is_counted_once() {
        assert_eq!(play(128, &[(1, 1), (3, 1), (4, 1), (5, 2), (6, 2), (8, 2)]).1, 2);
    }
}
