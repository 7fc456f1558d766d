//! How long a host's turn takes; and so whether another fits in the window, and when the rollout ends.
//!
//! It is all worked out from the stored [`Turn`]s, so a new leader expects what the last one did.

use decant_api::rollout::{Policy, Turn, Window};

use super::calendar::Calendar;
use crate::planner::Patch;
use crate::state::Fleet;

/// What 25 Gbit/s carries. No drain is expected to be quicker.
const MIB_PER_MS: u64 = 3;
/// Once so many hosts are back, a silent one has failed after so many times the slowest's absence.
const RETURNS_TO_FIT: usize = 5;
const PATIENCE: u64 = 4;
/// But a host whose new kernel hangs is reset only after the check timeout, and then needs a full boot.
const FULL_BOOT_MS: u64 = 5 * 60_000;
/// A forecast gives up after so many windows.
const MAX_WINDOWS: usize = 400;

/// What the schedule allows just now.
#[derive(Clone, Copy, Debug, Default)]
pub(in crate::state) struct Curfew {
    /// A host that was taken out now is not expected back in time.
    pub bars_drains: bool,
    /// Nor is one that was handed over now.
    pub bars_handovers: bool,
    /// See [`Rollout::window`](decant_api::rollout::Rollout::window).
    pub window: Option<Window>,
    /// The time that a window must have left for a host to be taken out.
    pub turn_ms: u64,
}

impl Curfew {
    /// Whether no window is long enough for a turn.
    pub fn is_endless(&self) -> bool {
        self.bars_drains && self.window.is_none()
    }

    pub fn explanation(&self) -> Option<String> {
        let minutes = self.turn_ms.div_ceil(60_000);
        self.bars_drains.then(|| match self.window {
            Some(_) => "no host is taken out until the next window".into(),
            None => format!(
                "no window is as long as the {minutes} min that a host's turn is expected to take; \
                 start the rollout with a longer one, or a shorter `--patch-time`"
            ),
        })
    }
}

impl Fleet {
    /// Notes how far the time of day is ahead of the steady time that [`Self::step`] is given.
    pub fn set_clock_offset(&mut self, ms: i64) {
        self.clock_offset_ms = ms;
    }

    /// Notes the steady time, to date what happens between two steps. No timeout goes by it.
    pub fn note_time(&mut self, steady_ms: u64) {
        self.noted_ms = steady_ms;
    }

    pub(in crate::state) fn time_of_day_ms(&self) -> u64 {
        self.now_ms.max(self.noted_ms).saturating_add_signed(self.clock_offset_ms)
    }

    fn turns(&self) -> impl Iterator<Item = &Turn> {
        self.hosts.values().map(|host| &host.intent.turn)
    }

    /// The median drain so far; or what the fullest host that is left needs, if that is more.
    fn expected_drain_ms(&self) -> u64 {
        let due = self.patch_statuses().filter(|(.., patch)| *patch == Patch::Due);
        let fullest_mib = due.map(|(_, host, _)| host.live.1).max().unwrap_or(0);
        self.measured_drain_ms().unwrap_or(0).max(quickest_drain_ms(fullest_mib))
    }

    /// The median drain so far.
    pub(in crate::state) fn measured_drain_ms(&self) -> Option<u64> {
        percentile(self.turns().filter_map(|it| it.drained_ms?.checked_sub(it.out_ms?)), 50)
    }

    /// That percentile of the times from a handover to the first passed check.
    pub(in crate::state) fn measured_patch_ms(&self, percent: usize) -> Option<u64> {
        percentile(self.times_away_ms(), percent)
    }

    fn times_away_ms(&self) -> impl Iterator<Item = u64> {
        self.turns().filter_map(|turn| turn.back_ms?.checked_sub(turn.handed_over_ms?))
    }

    /// A shorter patch timeout for silent hosts, if the operator has left it at its default and enough
    /// hosts have shown how long a return takes.
    pub(super) fn fit_timeout_ms(&self) -> Option<u64> {
        let Policy { patch_timeout_ms, ref checks, .. } = *self.policy();
        let (count, slowest_ms) =
            self.times_away_ms().fold((0, 0), |(count, most), ms| (count + 1, ms.max(most)));
        let least_ms = checks.timeout_ms.saturating_add(FULL_BOOT_MS);
        (count >= RETURNS_TO_FIT && patch_timeout_ms == Policy::default().patch_timeout_ms)
            .then(|| slowest_ms.saturating_mul(PATIENCE).max(least_ms).min(patch_timeout_ms))
    }

    pub(super) fn curfew_at(&self, now_ms: u64) -> Curfew {
        let policy = self.policy();
        let Some(schedule) = policy.schedule.as_ref().filter(|_| self.is_rolling()) else {
            return Curfew::default();
        };
        let with_slack = self.measured_patch_ms(90).map(|ms| ms + ms / 4);
        let soak_ms = if self.canaries_left() > 0 { policy.checks.min_ready_ms } else { 0 };
        let patch_ms = with_slack.or(schedule.patch_ms).unwrap_or(policy.patch_timeout_ms);
        let calendar = Calendar::new(schedule).ok();
        curfew(calendar, now_ms, self.expected_drain_ms(), patch_ms.saturating_add(soak_ms))
    }

    /// Takes the hosts that are left to go in waves, as wide as the rollout has been. While the
    /// canaries are out, nothing tells how wide that is.
    pub(super) fn expected_end_ms(&self) -> Option<u64> {
        let (now_ms, schedule) = (self.time_of_day_ms(), self.policy().schedule.as_ref());
        let patch_ms = self.measured_patch_ms(50).or(schedule.and_then(|it| it.patch_ms));
        let patch_ms = patch_ms.filter(|_| self.canaries_left() == 0)?;
        let turn_ms = patch_ms.checked_add(self.expected_drain_ms())?.max(1);
        let (mut due, mut backs) = (0_u64, Vec::new());
        for (_, host, patch) in self.patch_statuses() {
            due += u64::from(patch == Patch::Due);
            let out_ms = host.intent.turn.out_ms.filter(|_| patch == Patch::Out);
            backs.extend(out_ms.map(|it| it.saturating_add(turn_ms).max(now_ms)));
        }
        if due == 0 {
            return backs.into_iter().max();
        }
        let width = Some(self.mean_width().max(backs.len() as u64)).filter(|&it| it > 0)?;
        let (mut waves, mut from_ms) =
            (due.div_ceil(width), percentile(backs.into_iter(), 50).unwrap_or(now_ms));
        let Some(schedule) = schedule else {
            return from_ms.checked_add(waves.checked_mul(turn_ms)?);
        };
        let (calendar, room_ms) = (Calendar::new(schedule).ok()?, self.curfew.turn_ms);
        for _ in 0..MAX_WINDOWS {
            let Window { start_ms, end_ms } = calendar.next_with_room(from_ms, room_ms)?;
            let start_ms = start_ms.max(from_ms);
            let fitting = 1 + (end_ms - start_ms - room_ms) / turn_ms;
            if waves <= fitting {
                return Some(start_ms + waves * turn_ms);
            }
            (waves, from_ms) = (waves - fitting, end_ms);
        }
        None
    }

    /// How many of the hosts that are back were out at once, on average, while any of them was.
    fn mean_width(&self) -> u64 {
        let spans = self.turns().filter(|it| !it.is_canary);
        let mut spans = Vec::from_iter(spans.filter_map(|it| it.out_ms.zip(it.back_ms)));
        spans.sort_unstable();
        let (mut total_ms, mut busy_ms, mut covered_ms) = (0, 0, 0);
        for (out_ms, back_ms) in spans {
            total_ms += back_ms.saturating_sub(out_ms);
            busy_ms += back_ms.saturating_sub(out_ms.max(covered_ms));
            covered_ms = covered_ms.max(back_ms);
        }
        (total_ms + busy_ms / 2).checked_div(busy_ms).unwrap_or(0)
    }
}

pub(super) fn quickest_drain_ms(mib: u64) -> u64 {
    mib / MIB_PER_MS
}

/// Without a calendar, as when this release does not know the stored time zone, all is barred.
pub(in crate::state) fn curfew(
    calendar: Option<Calendar>,
    now_ms: u64,
    drain_ms: u64,
    patch_ms: u64,
) -> Curfew {
    let next = |length_ms| calendar.as_ref()?.next_with_room(now_ms, length_ms);
    let is_closed = |window: Option<Window>| window.is_none_or(|it| now_ms < it.start_ms);
    let turn_ms = patch_ms.saturating_add(drain_ms);
    let window = next(turn_ms);
    Curfew {
        bars_drains: is_closed(window),
        bars_handovers: is_closed(next(patch_ms)),
        window,
        turn_ms,
    }
}

fn percentile(values: impl Iterator<Item = u64>, percent: usize) -> Option<u64> {
    let mut values = Vec::from_iter(values);
    let rank = values.len() * percent / 100;
    (rank < values.len()).then(|| *values.select_nth_unstable(rank).1)
}
