//! Every decision about a seed. Nothing here does I/O.

use std::time::Duration;

use decant_api::seeds::SeedOrigin;
use decant_sabotage::Sabotage;

use super::register::{Seed, State, Version};
use super::seal::Seal;

/// A copy ahead is refreshed once it lacks this share of its data.
const STALE_DIVISOR: u64 = 100;

/// It is also refreshed after this long, unless it lacks less than [`TRIVIAL_BYTES`].
const LONGEST_REST: Duration = Duration::from_secs(600);
const TRIVIAL_BYTES: u64 = 4 << 20;

/// Between two passes the source rests for as long as the last one took, within these bounds.
const REST: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(60));

/// Why a seed must be compared with its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum Doubt {
    #[error("no comparison vouches for the seed")]
    Uncompared,
    #[error("its guest's writes have not been recorded throughout")]
    Unrecorded,
    #[error("it has had a snapshot, a backup, a block job, a resize or a change of its disks")]
    Graph,
    #[error("another process has had one of its disks' files open for writing")]
    OtherWriter,
    #[error("not every change of its disks or their seeds can be watched")]
    Unwatched,
}

/// What the host shows of a seed that nothing is using.
#[derive(Clone, Debug)]
pub(super) struct Seen {
    /// Whether it is where its register says.
    pub is_there: bool,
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
    /// A partial copy is removed. What else 0.4.0 has listed stays as it is.
    Forget,
}

/// A disk in a source's QEMU. A bitmap tells all that has changed in it only while it keeps its shape.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Shape {
    pub target: String,
    /// The node through which the guest reaches it.
    pub node: String,
    pub bytes: u64,
    /// The size below any filter.
    pub image_bytes: u64,
    /// libvirt's numbers for its images. A snapshot, or a block job that ends, changes them.
    pub images: Vec<u32>,
    /// See [`decant_libvirt::Status::nodes_made`]. A snapshot that has been committed shows only here.
    pub nodes_made: Option<u64>,
    /// Whether that node is a filter, as for `copy_on_read`. A resize passes it by.
    pub is_filter: bool,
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
    /// Whether anyone but QEMU may have written to its files. `None` if nothing has watched for that.
    pub has_other_writer: Option<bool>,
}

/// The version that a seed provably has, if its seal is `now` that.
pub(super) fn version_of(seed: &Seed, now: &Seal) -> Option<Version> {
    match &seed.state {
        State::Sealed { seal, version } if seal == now || Sabotage::ChangedSeedTrusted.is_on() => {
            *version
        }
        _ => None,
    }
}

/// Fails unless a disk's bitmap has every change since the disk had the shape `then`.
pub(super) fn check_recording(then: &Shape, now: &Recorded) -> Result<(), Doubt> {
    let has_its_end = now.has_its_end || Sabotage::ShrunkDiskTrusted.is_on();
    if !(now.is_same_qemu && now.is_recording) {
        Err(Doubt::Unrecorded)
    } else if now.shape != *then || now.has_block_job || !has_its_end {
        Err(Doubt::Graph)
    } else {
        match now.has_other_writer {
            Some(false) => Ok(()),
            Some(true) => Err(Doubt::OtherWriter),
            None => Err(Doubt::Unwatched),
        }
    }
}

pub(super) fn chore(seed: &Seed, seen: &Seen, limits: Limits) -> Chore {
    match &seed.state {
        State::Lent { .. } if Sabotage::LentSeedForgotten.is_on() => return Chore::Forget,
        State::Lent { .. } => return Chore::TakeBack,
        _ if !seed.is_partial_copy() => return Chore::Forget,
        _ if seen.is_there => {}
        _ if seen.has_just_started => return Chore::None,
        _ => return Chore::Forget,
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
    use decant_api::MigrationId;

    use super::*;

    const MOVE: MigrationId = MigrationId(7);
    const LIMITS: Limits = Limits { min_bytes: 100, keep_ms: 50 };

    fn file(changed: i64) -> Seal {
        Seal::File { bytes: 1, changed: (changed, 0) }
    }

    fn seed(seal: Seal, left_by: Option<MigrationId>) -> Seed {
        Seed {
            path: "disk".into(),
            file: "other".into(),
            place: String::new(),
            format: "raw".into(),
            origin: SeedOrigin::FailedMove,
            left_by,
            state: State::Sealed { seal, version: Some(MOVE) },
            booked_bytes: 0,
            expires_ms: None,
        }
    }

    fn seen(is_there: bool) -> Seen {
        Seen {
            is_there,
            stored_bytes: 100,
            is_space_short: false,
            has_just_started: false,
            now_ms: 10,
        }
    }

    #[test]
    fn a_partial_copy_whose_seal_is_broken_is_compared() {
        let partial = seed(file(1), None);
        assert_eq!(version_of(&partial, &file(1)), Some(MOVE));
        assert_eq!(version_of(&partial, &file(2)), None);
        assert_eq!(version_of(&Seed { state: State::Open, ..partial }, &file(1)), None);
    }

    #[test]
    fn a_bitmap_counts_only_if_nothing_about_its_disk_has_changed() {
        let (target, node) = ("vda".into(), "one".into());
        let then = Shape {
            target,
            node,
            bytes: 1,
            image_bytes: 1,
            images: vec![1],
            nodes_made: Some(1),
            is_filter: false,
        };
        let changes: [fn(&mut Recorded); 11] = [
            |now| now.is_same_qemu = false,
            |now| now.has_block_job = true,
            |now| now.is_recording = false,
            |now| now.has_its_end = false,
            |now| now.has_other_writer = Some(true),
            |now| now.has_other_writer = None,
            |now| now.shape.node = "two".into(),
            |now| now.shape.bytes = 2,
            |now| now.shape.image_bytes = 2,
            |now| now.shape.images.push(2),
            |now| now.shape.nodes_made = Some(2),
        ];
        let same = Recorded {
            shape: then.clone(),
            is_same_qemu: true,
            has_block_job: false,
            is_recording: true,
            has_its_end: true,
            has_other_writer: Some(false),
        };
        assert_eq!(check_recording(&then, &same), Ok(()));
        for change in changes {
            let mut now = same.clone();
            change(&mut now);
            assert!(check_recording(&then, &now).is_err(), "{now:?}");
        }
    }

    #[test]
    fn a_partial_copy_goes_if_it_is_small_has_expired_or_takes_space_that_is_short() {
        let (left, there) = (seed(file(1), None), seen(true));
        assert_eq!(chore(&left, &there, LIMITS), Chore::KeepUntil(60));
        assert_eq!(chore(&left, &there, Limits { min_bytes: 101, ..LIMITS }), Chore::Forget);
        assert_eq!(chore(&left, &there, Limits { keep_ms: 0, ..LIMITS }), Chore::Forget);
        let kept = Seed { expires_ms: Some(60), ..left };
        assert_eq!(chore(&kept, &there, LIMITS), Chore::None);
        assert_eq!(chore(&kept, &Seen { now_ms: 60, ..there.clone() }, LIMITS), Chore::Forget);
        assert_eq!(chore(&kept, &Seen { is_space_short: true, ..there }, LIMITS), Chore::Forget);
        assert_eq!(chore(&kept, &seen(false), LIMITS), Chore::Forget);
        assert_eq!(
            chore(&kept, &Seen { has_just_started: true, ..seen(false) }, LIMITS),
            Chore::None
        );
    }

    #[test]
    fn an_old_disk_or_a_device_that_0_4_0_has_listed_is_no_seed() {
        let device = Seed { file: "disk".into(), ..seed(Seal::Device {}, None) };
        for listed in [seed(file(1), Some(MOVE)), device] {
            assert!(!listed.is_partial_copy());
            assert_eq!(chore(&listed, &seen(true), LIMITS), Chore::Forget);
        }
    }

    #[test]
    fn a_lent_seed_is_taken_back_before_any_other_use() {
        let state = State::Lent { real: "disk".into(), write_stamp: String::new(), version: None };
        let lent = Seed { state, ..seed(file(1), None) };
        assert_eq!(chore(&lent, &seen(false), LIMITS), Chore::TakeBack);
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
