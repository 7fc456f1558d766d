//! Every decision about a seed. Nothing here does I/O.

use std::time::Duration;

use decant_api::MigrationId;
use decant_api::seeds::SeedOrigin;
use decant_sabotage::Sabotage;
use serde::{Deserialize, Serialize};

use super::register::{Seed, State, Version};
use super::seal::Seal;

/// A copy ahead is refreshed once it lacks this share of its data.
const STALE_DIVISOR: u64 = 100;

/// It is also refreshed after this long, unless it lacks less than [`TRIVIAL_BYTES`].
const LONGEST_REST: Duration = Duration::from_secs(600);
const TRIVIAL_BYTES: u64 = 4 << 20;

/// Between two passes the source rests for as long as the last one took, within these bounds.
const REST: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(60));

/// What has become of a sealed file or device.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Condition {
    Same,
    /// A device that nobody was seen to write to, but whose count has started again.
    Alike,
    Changed,
}

/// How a move or a copy ahead may use a seed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Use {
    /// It may hold data that somebody wants.
    Forbidden,
    /// It may be overwritten, and only digests tell what it lacks.
    Compare,
    /// The same, unless the source has recorded every write since this version.
    Since(Version),
}

/// What the host shows of a seed that nothing is using.
#[derive(Clone, Debug)]
pub(super) struct Seen {
    /// `None` unless it is where its register says.
    pub seal: Option<Seal>,
    pub stored_bytes: u64,
    /// Whether its file system has less free than its margin.
    pub is_space_short: bool,
    /// Whether its file system may have yet to be mounted.
    pub has_just_started: bool,
    pub now_ms: u64,
}

/// A host's settings.
#[derive(Clone, Copy, Debug)]
pub(super) struct Limits {
    pub min_bytes: u64,
    pub keep_ms: u64,
}

/// What to do about a seed that nothing is using.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Chore {
    None,
    /// Take it from under the disk's real name.
    TakeBack,
    /// Keep what a failed move has left, until then.
    KeepUntil(u64),
    /// A partial copy is removed. Anything else stays as it is, and is no seed any more.
    Forget,
}

/// A disk in a source's QEMU. A bitmap tells all that has changed in it only while it keeps its shape.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Shape {
    pub target: String,
    /// The node through which the guest reaches it.
    pub node: String,
    pub bytes: u64,
    /// libvirt's numbers for its images. A snapshot, or a block job that ends, changes them.
    pub images: Vec<u32>,
}

/// What a source's QEMU shows of a disk whose writes were being recorded.
#[derive(Clone, Debug)]
pub(super) struct Recorded {
    pub shape: Shape,
    pub is_same_qemu: bool,
    pub has_block_job: bool,
    /// Whether the bitmap is on that node, and is enabled.
    pub is_recording: bool,
    /// Whether the disk has never been smaller. No bitmap records what a shrink takes away.
    pub has_its_end: bool,
}

pub(super) fn compare(then: &Seal, now: &Seal) -> Condition {
    match (then, now) {
        (Seal::Device { count: before, sample, .. }, Seal::Device { count, sample: same, .. })
            if before.since != count.since && count.sectors == 0 && sample == same =>
        {
            Condition::Alike
        }
        _ if then == now => Condition::Same,
        _ => Condition::Changed,
    }
}

/// `now` is the seed's present seal, and `moves` are those that have brought the source's disk where it is.
pub(super) fn allow(seed: &Seed, now: &Seal, moves: &[MigrationId]) -> Use {
    let (condition, version) = match &seed.state {
        State::Sealed { seal, version } => (compare(seal, now), *version),
        State::Open => (Condition::Changed, None),
        State::Lent { .. } => return Use::Forbidden,
    };
    // After a move that lost its VM, or for a guest that was restored from a backup, it may be the newest copy.
    let is_outgrown = seed.left_by.is_none_or(|id| moves.contains(&id))
        || Sabotage::UnrelatedOldDiskReused.is_on();
    let is_untouched = condition != Condition::Changed || Sabotage::ChangedOldDiskReused.is_on();
    if !(seed.is_partial_copy() || is_outgrown && is_untouched) {
        return Use::Forbidden;
    }
    let holds = condition == Condition::Same || Sabotage::ChangedSeedTrusted.is_on();
    version.filter(|_| holds).map_or(Use::Compare, Use::Since)
}

/// Whether a disk's bitmap has every write since the disk had the shape `then`.
pub(super) fn is_trusted(then: &Shape, now: &Recorded) -> bool {
    now.is_same_qemu
        && now.shape == *then
        && !now.has_block_job
        && now.is_recording
        && (now.has_its_end || Sabotage::ShrunkDiskTrusted.is_on())
}

pub(super) fn chore(seed: &Seed, seen: &Seen, limits: Limits) -> Chore {
    let now = match (&seed.state, &seen.seal) {
        (State::Lent { .. }, _) if Sabotage::LentSeedForgotten.is_on() => return Chore::Forget,
        (State::Lent { .. }, _) => return Chore::TakeBack,
        // A logical volume may be inactive for any time.
        (State::Sealed { .. }, None) if seed.is_device() => return Chore::None,
        (_, None) if seen.has_just_started && !seed.is_device() => return Chore::None,
        (_, None) => return Chore::Forget,
        (_, Some(now)) => now,
    };
    if !seed.is_partial_copy() {
        // A device's count may start again, so a write must be remembered as soon as it is seen.
        let holds = matches!(&seed.state, State::Sealed { seal, .. } if compare(seal, now) != Condition::Changed);
        let holds = holds || Sabotage::ChangedOldDiskReused.is_on();
        return if holds { Chore::None } else { Chore::Forget };
    }
    let is_worth_it = seen.stored_bytes >= limits.min_bytes && limits.keep_ms > 0;
    match seed.expires_ms {
        _ if seen.is_space_short => Chore::Forget,
        None if is_worth_it => Chore::KeepUntil(seen.now_ms.saturating_add(limits.keep_ms)),
        Some(expires_ms) if seen.now_ms < expires_ms => Chore::None,
        _ => Chore::Forget,
    }
}

/// Orders the partial copies that can make room for a move. The least goes first.
pub(super) fn worth(seed: &Seed) -> impl Ord + use<> {
    (seed.origin == SeedOrigin::Ahead, seed.expires_ms)
}

/// Whether a copy ahead needs another pass. The last one `took` so long, and ended so long `ago`.
pub(super) fn is_due(
    (stale_bytes, total_bytes): (u64, u64),
    took: Duration,
    ago: Duration,
) -> bool {
    let is_stale = stale_bytes > total_bytes / STALE_DIVISOR || ago >= LONGEST_REST;
    is_stale && stale_bytes >= TRIVIAL_BYTES && ago >= took.clamp(REST.0, REST.1)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::storage::kept::seal::Count;

    const MOVE: MigrationId = MigrationId(7);
    const LIMITS: Limits = Limits { min_bytes: 100, keep_ms: 50 };

    fn file(changed: i64) -> Seal {
        Seal::File { bytes: 1, changed: (changed, 0) }
    }

    fn device(since: &str, sectors: u64, sample: &str) -> Seal {
        Seal::Device {
            count: Count { since: since.into(), sectors },
            bytes: 1,
            sample: sample.into(),
        }
    }

    fn seed(seal: Seal, left_by: Option<MigrationId>) -> Seed {
        Seed {
            path: "disk".into(),
            file: if matches!(seal, Seal::Device { .. }) { "disk" } else { "other" }.into(),
            place: String::new(),
            format: "raw".into(),
            origin: SeedOrigin::FailedMove,
            left_by,
            state: State::Sealed { seal, version: Some(MOVE) },
            booked_bytes: 0,
            expires_ms: None,
        }
    }

    fn seen(seal: Option<Seal>) -> Seen {
        Seen { seal, stored_bytes: 100, is_space_short: false, has_just_started: false, now_ms: 10 }
    }

    #[test]
    fn an_old_disk_is_overwritten_only_if_it_is_unchanged_and_its_guest_has_outgrown_it() {
        let old = seed(file(1), Some(MOVE));
        assert_eq!(allow(&old, &file(1), &[MigrationId(9), MOVE]), Use::Since(MOVE));
        assert_eq!(allow(&old, &file(2), &[MOVE]), Use::Forbidden);
        assert_eq!(allow(&old, &file(1), &[MigrationId(9)]), Use::Forbidden);
    }

    #[test]
    fn a_partial_copy_whose_seal_is_broken_is_compared() {
        let partial = seed(file(1), None);
        assert_eq!(allow(&partial, &file(1), &[]), Use::Since(MOVE));
        assert_eq!(allow(&partial, &file(2), &[]), Use::Compare);
        assert_eq!(allow(&Seed { state: State::Open, ..partial }, &file(1), &[]), Use::Compare);
    }

    #[test]
    fn after_a_reboot_a_device_needs_no_write_and_its_sample_and_is_then_compared() {
        for volume in [None, Some(MOVE)].map(|left_by| seed(device("1", 8, "a"), left_by)) {
            let allow = |now| allow(&volume, &now, &[MOVE]);
            assert_eq!(allow(device("1", 8, "a")), Use::Since(MOVE));
            assert_eq!(allow(device("2", 0, "a")), Use::Compare);
            for changed in [("1", 9, "a"), ("1", 8, "b"), ("2", 8, "a"), ("2", 0, "b")] {
                assert_eq!(allow(device(changed.0, changed.1, changed.2)), Use::Forbidden);
            }
        }
        let unsealed = Seed { state: State::Open, ..seed(device("1", 8, "a"), None) };
        assert_eq!(allow(&unsealed, &device("1", 8, "a"), &[]), Use::Forbidden);
    }

    #[test]
    fn a_bitmap_counts_only_if_nothing_about_its_disk_has_changed() {
        let then = Shape { target: "vda".into(), node: "one".into(), bytes: 1, images: vec![1] };
        let changes: [fn(&mut Recorded); 7] = [
            |now| now.is_same_qemu = false,
            |now| now.has_block_job = true,
            |now| now.is_recording = false,
            |now| now.has_its_end = false,
            |now| now.shape.node = "two".into(),
            |now| now.shape.bytes = 2,
            |now| now.shape.images.push(2),
        ];
        let same = Recorded {
            shape: then.clone(),
            is_same_qemu: true,
            has_block_job: false,
            is_recording: true,
            has_its_end: true,
        };
        assert!(is_trusted(&then, &same));
        for change in changes {
            let mut now = same.clone();
            change(&mut now);
            assert!(!is_trusted(&then, &now), "{now:?}");
        }
    }

    #[test]
    fn a_partial_copy_goes_if_it_is_small_has_expired_or_takes_space_that_is_short() {
        let (left, there) = (seed(file(1), None), seen(Some(file(1))));
        assert_eq!(chore(&left, &there, LIMITS), Chore::KeepUntil(60));
        assert_eq!(chore(&left, &there, Limits { min_bytes: 101, ..LIMITS }), Chore::Forget);
        assert_eq!(chore(&left, &there, Limits { keep_ms: 0, ..LIMITS }), Chore::Forget);
        let kept = Seed { expires_ms: Some(60), ..left };
        assert_eq!(chore(&kept, &there, LIMITS), Chore::None);
        assert_eq!(chore(&kept, &Seen { now_ms: 60, ..there.clone() }, LIMITS), Chore::Forget);
        assert_eq!(chore(&kept, &Seen { is_space_short: true, ..there }, LIMITS), Chore::Forget);
        assert_eq!(chore(&kept, &seen(None), LIMITS), Chore::Forget);
        assert_eq!(
            chore(&kept, &Seen { has_just_started: true, ..seen(None) }, LIMITS),
            Chore::None
        );
    }

    #[test]
    fn an_old_disk_stays_a_seed_until_someone_changes_it() {
        let volume = seed(device("1", 8, "a"), Some(MOVE));
        let short = |seal| Seen { is_space_short: true, now_ms: u64::MAX, ..seen(seal) };
        assert_eq!(chore(&volume, &short(Some(device("1", 8, "a"))), LIMITS), Chore::None);
        assert_eq!(chore(&volume, &short(None), LIMITS), Chore::None);
        assert_eq!(chore(&volume, &short(Some(device("1", 9, "a"))), LIMITS), Chore::Forget);
    }

    #[test]
    fn a_lent_seed_is_taken_back_before_any_other_use() {
        let state = State::Lent { real: "disk".into(), write_stamp: String::new(), version: None };
        let lent = Seed { state, ..seed(file(1), None) };
        assert_eq!(chore(&lent, &seen(None), LIMITS), Chore::TakeBack);
        assert_eq!(allow(&lent, &file(1), &[]), Use::Forbidden);
    }

    #[test]
    fn a_copy_ahead_is_refreshed_once_it_is_stale_and_the_source_has_rested() {
        let due = |mib: u64, took, ago| {
            is_due((mib << 20, 10_000 << 20), Duration::from_secs(took), Duration::from_secs(ago))
        };
        assert!(due(101, 0, 2) && due(101, 3600, 60) && due(4, 0, 600));
        assert!(!due(100, 0, 599) && !due(101, 30, 29) && !due(3, 0, 3600));
    }
}
