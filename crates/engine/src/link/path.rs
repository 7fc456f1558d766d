//! The network path to one destination: its measured rate and bottleneck, and its pacing in
//! postcopy. It reads no clock.

use std::time::{Duration, Instant};

use decant_api::Parameters;
use decant_protocol::cast::{floor, narrow};
use decant_protocol::message::Advice;

use super::controller::Controller;
use super::estimator::Estimator;
use super::pacer::Pacer;
use super::share::{self, Share};
use super::trial::{Bottleneck, Trial, Verdict};

/// Frames are sized to take this long at the path's rate. Longer frames cost less CPU, but a page
/// fault may wait behind one, and a switchover waits for the two or three in each socket.
const FRAME_TIME: Duration = Duration::from_micros(200);
const PACED_FRAME_TIME: Duration = Duration::from_micros(100);

/// On a path with jitter a frame may take half the jitter, up to this, since a page fault hardly
/// notices that.
const NOISY_FRAME_TIME: Duration = Duration::from_micros(600);

/// A frame whose pages do not shrink as was expected may take this long. One on each of 64 streams then
/// still arrives before it times out.
const BEARABLE_FRAME_TIME: Duration = Duration::from_millis(4);

/// The host's own link is saturated when this much data, at a path's rate, waits in the qdisc. TCP Small
/// Queues lets a millisecond or more wait there. A burst of ACKs puts a few frames there on any link.
const QDISC_QUEUE: Duration = Duration::from_micros(400);
const MIN_QDISC_BYTES: f64 = 163_840.0;

/// A path gets a new trial when its rate leaves this range, as shares of what the last trial
/// measured.
const STEADY_RANGE: std::ops::Range<f64> = 0.6..4.0 / 3.0;

/// The least time between two trials of a path. It doubles each time that two trials agree.
const MIN_RETRIAL: Duration = Duration::from_millis(250);

/// The longest that the time between two trials grows to.
const MAX_RETRIAL: Duration = Duration::from_secs(60);

/// Trials that do not fill the link may keep it for this long, and a tenth of the time that passes. The
/// path is then far or slow, and for `TRIAL_REST` its trials run beside the other paths.
const MAX_IDLE_TRIALS: Duration = Duration::from_millis(400);
const TRIAL_REST: Duration = Duration::from_secs(8);

/// A fast path also gets a new trial when it has left the link partly idle for this long: with an
/// empty qdisc, or at under this share of its trial's rate.
const MAX_UNDERUSE: Duration = Duration::from_millis(300);
const FULL_RATE: f64 = 0.88;

/// A path that was found slow reports no rate once its sender has limited this many more samples than it.
const UNFILLED_SAMPLES: u8 = 8;

/// Two fast paths count as equal if one's rate is at least this share of the other's. A busy host
/// can lower a reading that far.
const SAME_LINK: f64 = 0.6;

/// The most time that one reading of the sockets stands for.
const MAX_READING_GAP: Duration = Duration::from_millis(10);

/// A path that gets less than this share of its trial's rate is being crowded out by other paths.
const CROWDED: f64 = 0.8;

/// A path that has acknowledged nothing for this long plus two RTTs may be down.
const SILENCE: Duration = Duration::from_millis(50);

/// A source that gets under half its share of a destination asks for short queues for this long.
const STARVED: Duration = Duration::from_secs(3);

/// A source yields to other hosts' switchovers for at most this long at a time, and for at most
/// half of all its time.
const MAX_YIELD: Duration = Duration::from_millis(300);

/// The longest that pacing delays a frame. An outage or a stalled host makes rates and RTTs absurd,
/// and nothing corrects them until frames flow again.
const MAX_WAIT: Duration = Duration::from_millis(100);

/// What a migration's sockets hold, as `SO_MEMINFO` counts it.
#[derive(Clone, Copy, Debug, Default)]
pub struct SocketQueues {
    /// Bytes that TCP has sent, and that wait in this host's qdisc or NIC.
    pub qdisc: usize,
    /// All bytes that were written and that TCP has had no acknowledgement for.
    pub unacknowledged: usize,
}

impl std::ops::Add for SocketQueues {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        let unacknowledged = self.unacknowledged + other.unacknowledged;
        Self { qdisc: self.qdisc + other.qdisc, unacknowledged }
    }
}

#[derive(Debug)]
enum Pacing {
    /// Plain TCP.
    Off,
    /// Paced, with this host as the destination's only source.
    Alone(Controller),
    Shared(Share),
}

#[derive(Debug)]
pub struct Path {
    pub estimator: Estimator,
    /// The total queued in the sockets of the path's migrations.
    pub queues: SocketQueues,
    pub last_used: Instant,
    acked_at: Option<Instant>,
    acked_bytes: usize,
    verdict: Option<Verdict>,
    /// The path has had no trial, or its rate has changed much since the last.
    needs_trial: bool,
    /// The latest sample was far below the trial's rate.
    is_lagging: bool,
    /// By how many the recent samples that the sender limited outnumber the others.
    unfilled_samples: u8,
    /// The time for which it has left the link partly idle, less the time for which it has filled it.
    underuse: Duration,
    read_at: Instant,
    trial: Option<Trial>,
    /// What counts towards [`MAX_IDLE_TRIALS`], and when that was last raised.
    idle_trials: (Duration, Instant),
    trials_rest_until: Instant,
    /// When the last trial ended, and the least time until the next.
    judged: (Instant, Duration),
    pacing: Pacing,
    pacer: Pacer,
    /// The destination's latest advice, and when that came.
    advice: (Advice, Instant),
    /// Bounds yielding to other hosts: time spent yielding moves this forward twice as fast as the
    /// clock.
    yield_debt: Instant,
    starved_until: Instant,
}

/// Methods that update the path.
impl Path {
    pub fn new(now: Instant) -> Self {
        Self {
            estimator: Estimator::new(now),
            queues: SocketQueues::default(),
            last_used: now,
            acked_bytes: 0,
            acked_at: None,
            verdict: None,
            needs_trial: true,
            is_lagging: false,
            unfilled_samples: 0,
            underuse: Duration::ZERO,
            read_at: now,
            trial: None,
            idle_trials: (Duration::ZERO, now),
            trials_rest_until: now,
            judged: (now, MIN_RETRIAL),
            pacing: Pacing::Off,
            pacer: Pacer::new(Duration::ZERO, now),
            advice: (Advice::default(), now),
            yield_debt: now,
            starved_until: now,
        }
    }

    pub fn on_sent(&mut self, bytes: usize, now: Instant) {
        self.estimator.on_sent(bytes);
        let Some(rate) = self.pacing_rate() else { return };
        self.pacer.burst = match &self.pacing {
            Pacing::Alone(controller) => controller.tolerance(),
            _ => share::TOLERANCE / 2,
        };
        self.pacer.on_sent(bytes, rate, now);
        self.pacer.open_by(now + MAX_WAIT);
    }

    pub fn on_sent_urgently(&mut self, bytes: usize, now: Instant) {
        self.estimator.on_sent_urgently(bytes);
        if let Some(rate) = self.pacing_rate() {
            self.pacer.on_sent_urgently(bytes, rate, now);
        }
    }

    /// Counts an acknowledgement. Returns whether it completed a rate sample that was not
    /// app-limited.
    pub fn on_ack(&mut self, bytes: usize, now: Instant) -> bool {
        self.acked_at = Some(now);
        self.acked_bytes += bytes;
        let Some(sample) = self.estimator.on_ack(bytes, now) else { return false };
        self.is_lagging &= !sample.is_app_limited;
        self.unfilled_samples = match sample.is_app_limited {
            true => (self.unfilled_samples + 1).min(2 * UNFILLED_SAMPLES),
            false => self.unfilled_samples.saturating_sub(1),
        };
        if let Some(trial) = &mut self.trial {
            trial.on_sample(sample, now);
        }
        let was_paced = self.pacing_rate().is_some();
        match &mut self.pacing {
            Pacing::Alone(controller) => controller.on_sample(sample, &mut self.estimator, now),
            _ if sample.is_app_limited => {}
            _ => self.estimator.record(sample),
        }
        self.drain(was_paced, now);
        !sample.is_app_limited
    }

    /// Asks for a new trial if the rate has changed much. `paths` is how many paths are sending,
    /// this one included, since each may get only its share of the link.
    pub fn review_verdict(&mut self, paths: usize, now: Instant) {
        let Some(verdict) = self.verdict else { return };
        let (least, latest) = (STEADY_RANGE.start / paths as f64, self.estimator.latest_rate());
        let is_changed = |new: f64| {
            verdict.rate.is_none_or(|rate| !(least..STEADY_RANGE.end).contains(&(new / rate)))
        };
        self.is_lagging = verdict.rate.is_some_and(|rate| latest < least * rate);
        self.needs_trial |= is_changed(latest)
            && self.estimator.measured().is_some_and(is_changed)
            && now - self.judged.0 > self.judged.1;
    }

    /// Feeds the trial the current bottleneck. `None` means that the path is idle or held back, and
    /// aborts the trial.
    pub fn on_reading(&mut self, bottleneck: Option<Bottleneck>, now: Instant) {
        let Some(bottleneck) = bottleneck.filter(|_| self.is_on_trial()) else {
            return self.trial = None;
        };
        if bottleneck != Bottleneck::Link && self.claims_link_for_trial(now) {
            self.on_idle_trial(now);
        }
        let trial = self.trial.get_or_insert_with(|| {
            self.estimator.restart_sample(now);
            Trial::new(self.estimator.min_rtt(), now)
        });
        let Some(verdict) = trial.on_reading(bottleneck, now) else { return };
        let agrees =
            self.verdict.replace(verdict).is_some_and(|old| match (old.rate, verdict.rate) {
                (Some(old), Some(new)) => STEADY_RANGE.contains(&(new / old)),
                (old, new) => old == new,
            });
        self.judged = (now, if agrees { MAX_RETRIAL.min(2 * self.judged.1) } else { MIN_RETRIAL });
        (self.needs_trial, self.is_lagging, self.trial) = (false, false, None);
        (self.underuse, self.unfilled_samples) = (Duration::ZERO, 0);
        tracing::debug!(?verdict, "judged a path");
    }

    fn on_idle_trial(&mut self, now: Instant) {
        let gap = now - self.idle_trials.1;
        self.idle_trials =
            (self.idle_trials.0.saturating_sub(gap / 10) + gap.min(MAX_READING_GAP), now);
        if self.idle_trials.0 > MAX_IDLE_TRIALS {
            self.trials_rest_until = now + TRIAL_REST;
        }
    }

    /// Takes a reading while the path has the link to itself. A fast path that keeps leaving the link
    /// partly idle is tried again, since others wait for it.
    pub fn on_reading_alone(&mut self, bottleneck: Bottleneck, now: Instant) {
        let elapsed = (now - std::mem::replace(&mut self.read_at, now)).min(MAX_READING_GAP);
        let is_short = |rate| self.estimator.latest_rate() < FULL_RATE * rate;
        let is_underusing = match bottleneck {
            Bottleneck::Sender => return,
            Bottleneck::Remote if self.pacing_rate().is_none() => true,
            Bottleneck::Remote | Bottleneck::Link => self.rate_alone().is_some_and(is_short),
        };
        self.underuse = match is_underusing && self.is_fast() {
            true => self.underuse + elapsed,
            false => self.underuse.saturating_sub(elapsed),
        };
        self.needs_trial |= self.underuse > MAX_UNDERUSE;
    }

    pub fn on_advice(&mut self, advice: Advice, now: Instant) {
        let (earlier, told_at) = std::mem::replace(&mut self.advice, (advice, now));
        if earlier.must_yield && self.yield_debt < told_at + MAX_YIELD {
            self.yield_debt = self.yield_debt.max(told_at) + 2 * MAX_YIELD.min(now - told_at);
        }
    }

    pub fn on_rtt(&mut self, rtt: Duration, now: Instant) {
        self.estimator.on_rtt(rtt, now);
        let (min_rtt, fair) = (self.estimator.min_rtt(), self.fair_rate().unwrap_or(0.0));
        let has_queue = rtt - min_rtt > share::TOLERANCE.max(min_rtt / 2);
        let is_low = self.estimator.measured().is_some_and(|rate| rate < fair / 2.0);
        // TCP shares a link by connections, and new connections can starve behind a standing queue.
        let is_starved = has_queue && is_low && self.is_delivering(now) && !self.is_fast();
        match &mut self.pacing {
            Pacing::Off if is_starved => self.starved_until = now + STARVED,
            Pacing::Off => {}
            Pacing::Alone(controller) => {
                if let Some(queue) = controller.on_rtt(rtt, now) {
                    self.pacer.pause(queue.min(MAX_WAIT), now);
                }
            }
            Pacing::Shared(share) => {
                let advised = self.advice.0.share.expect("pacing follows the advice");
                share.on_rtt(&self.estimator, advised, self.pacer.next() > now);
            }
        }
    }

    /// Starts or stops pacing. `is_waiting`: a guest from this host is in a long postcopy on the
    /// path. `is_brief`: one is in a brief postcopy.
    pub fn update_pacing(&mut self, is_waiting: bool, is_brief: bool, now: Instant) {
        let was_paced = self.pacing_rate().is_some();
        // An older destination asks for short queues in a brief postcopy too; ignore that.
        let is_asked = self.advice.0.needs_short_queues && !(is_brief && self.is_only_source());
        let is_wanted = is_waiting || is_asked;
        match (self.fair_rate(), &self.pacing) {
            (Some(fair), pacing) if is_wanted || self.is_starved(now) => {
                if !matches!(pacing, Pacing::Shared(_)) {
                    self.pacing = Pacing::Shared(Share::new(fair, &self.estimator, now));
                }
            }
            (None, Pacing::Alone(_)) if is_wanted => {}
            (None, pacing) if is_wanted => {
                if matches!(pacing, Pacing::Shared(_)) {
                    self.estimator.forget_samples();
                }
                self.pacing = Pacing::Alone(Controller::new(&self.estimator, now));
            }
            _ => self.pacing = Pacing::Off,
        }
        self.drain(was_paced, now);
    }

    /// Resets the pacer if pacing has just started or stopped. On a start, it pauses until TCP's
    /// queue has drained.
    fn drain(&mut self, was_paced: bool, now: Instant) {
        if was_paced == self.pacing_rate().is_some() {
            return;
        }
        self.pacer = Pacer::new(Duration::ZERO, now);
        if let Some(rate) = self.pacing_rate() {
            let backlog = Duration::from_secs_f64(self.queues.unacknowledged as f64 / rate);
            self.pacer.pause(backlog.saturating_sub(self.estimator.min_rtt()).min(MAX_WAIT), now);
        }
        self.estimator.restart_sample(now);
    }
}

/// Methods that only read the path.
impl Path {
    /// Whether the path needs a trial. A paced path cannot have one, since
    /// pacing would limit its rate.
    pub fn is_on_trial(&self) -> bool {
        self.needs_trial && !self.needs_short_queues()
    }

    /// Whether its trial may keep other paths off the link.
    pub fn claims_link_for_trial(&self, now: Instant) -> bool {
        self.is_on_trial() && now >= self.trials_rest_until
    }

    /// Whether the path carries all that this host can send.
    pub fn is_fast(&self) -> bool {
        !(self.needs_trial || self.is_lagging)
            && self.verdict.is_some_and(|it| it.bottleneck != Bottleneck::Remote)
    }

    /// Whether both paths are fast. Not if this one's rate is so far under `other`'s that its verdict
    /// must be wrong.
    pub fn is_as_fast_as(&self, other: &Self) -> bool {
        let is_far_under = self.rate().zip(other.rate()).is_some_and(|(a, b)| a < SAME_LINK * b);
        self.is_fast() && other.is_fast() && !is_far_under
    }

    /// Whether the path gets clearly less than it did alone. `None` until it has had a trial.
    pub fn is_crowded(&self) -> Option<bool> {
        let rates = self.verdict.filter(|_| !self.needs_trial)?.rate.zip(self.estimator.measured());
        Some(rates.is_some_and(|(alone, now)| now < CROWDED * alone))
    }

    /// Bytes a second that the path carries, unless that is unknown, or the sender could not fill
    /// it.
    pub fn rate(&self) -> Option<f64> {
        match self.verdict {
            // No trial can run, so this is the best that is known.
            _ if self.needs_trial && self.needs_short_queues() => self.estimator.measured(),
            None | Some(Verdict { bottleneck: Bottleneck::Sender, .. }) => None,
            Some(verdict) => verdict.rate.or(self.estimator.measured()),
        }
    }

    /// Whether the path was found slow, and its sender has not filled it lately. A stall of either host
    /// looks like a slow path, and only a sender that fills the path gets it another trial.
    pub fn is_doubted(&self) -> bool {
        self.verdict.is_some_and(|verdict| verdict.bottleneck == Bottleneck::Remote)
            && self.unfilled_samples >= UNFILLED_SAMPLES
    }

    /// Bytes a second that the path carried in its trial, whatever the bottleneck was.
    pub fn rate_alone(&self) -> Option<f64> {
        self.verdict?.rate
    }

    /// Bytes a second that the path is known to carry. Small moves end before a trial does, or cannot fill the
    /// path in it, and then what it has lately delivered counts too.
    pub fn proven_rate(&self) -> Option<f64> {
        let delivered = self.estimator.rate().max(self.rate_alone().unwrap_or(0.0));
        self.rate().filter(|_| !self.needs_trial).or((delivered > 0.0).then_some(delivered))
    }

    pub fn is_delivering(&self, now: Instant) -> bool {
        self.acked_at.is_some_and(|at| now - at < SILENCE + 2 * self.estimator.min_rtt())
    }

    /// Whether so many `bytes` in the qdisc show that this host's link is saturated.
    pub fn is_queue(&self, bytes: usize) -> bool {
        let least = MIN_QDISC_BYTES.max(self.estimator.rate() * QDISC_QUEUE.as_secs_f64());
        bytes as f64 >= least
    }

    pub fn is_only_source(&self) -> bool {
        self.advice.0.share.is_none()
    }

    pub fn is_starved(&self, now: Instant) -> bool {
        now < self.starved_until
    }

    /// Whether another host's handover needs the destination's link.
    pub fn must_yield(&self, now: Instant) -> bool {
        let (advice, told_at) = self.advice;
        advice.must_yield && self.yield_debt < told_at + MAX_YIELD && now < told_at + MAX_YIELD
    }

    pub fn needs_short_queues(&self) -> bool {
        !matches!(self.pacing, Pacing::Off)
    }

    /// The pacing rate in bytes a second. `None` is plain TCP.
    pub fn pacing_rate(&self) -> Option<f64> {
        match &self.pacing {
            Pacing::Off => None,
            Pacing::Alone(controller) => Some(controller.gain()? * self.estimator.capacity()?),
            Pacing::Shared(share) => Some(share.rate()),
        }
    }

    /// When the next frame may go, if frames are paced.
    pub fn next_frame(&self) -> Option<Instant> {
        self.pacing_rate().map(|_| self.pacer.next())
    }

    /// How long the qdisc, or the pacer, keeps the path as busy as it may be without another frame.
    pub fn slack(&self, now: Instant) -> Duration {
        let paced = self.pacing_rate().map_or(Duration::ZERO, |_| self.pacer.slack(now));
        paced.max(self.time_for(self.queues.qdisc))
    }

    /// How long `bytes` take, or nothing until there is a rate.
    pub fn time_for(&self, bytes: usize) -> Duration {
        Duration::try_from_secs_f64(bytes as f64 / self.expected_rate()).unwrap_or_default()
    }

    pub fn frame_bytes(&self) -> usize {
        let (rate, time) = match self.pacing_rate() {
            Some(rate) => (rate, PACED_FRAME_TIME),
            None => (self.expected_rate(), FRAME_TIME),
        };
        let time = time.max((self.estimator.jitter() / 2).min(NOISY_FRAME_TIME));
        narrow(floor(rate * time.as_secs_f64()))
    }

    /// The first rates may be those of a burst, and a path that is never filled has no capacity. So all
    /// streams together are also given no more at once than the path has carried so far.
    pub fn bearable_frame_bytes(&self) -> usize {
        let earned = self.acked_bytes / usize::from(Parameters::MAX_STREAMS);
        let bearable = |rate| narrow(floor(rate * BEARABLE_FRAME_TIME.as_secs_f64()));
        self.estimator.capacity().map_or(earned, |rate| earned.min(bearable(rate)))
    }

    /// A new migration starts at the rate of the last, and needs no samples of its own.
    fn expected_rate(&self) -> f64 {
        self.estimator.rate().max(self.rate().unwrap_or(0.0))
    }

    fn fair_rate(&self) -> Option<f64> {
        self.advice.0.share.map(|share| share.rate as f64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::link::estimator::Sample;

    const MIB: usize = 1 << 20;

    /// A path that has carried so much, all in one burst.
    fn having_carried(bytes: usize) -> Path {
        let now = Instant::now();
        let mut path = Path::new(now);
        (1..=64).for_each(|us| _ = path.on_ack(bytes / 64, now + Duration::from_micros(us)));
        path
    }

    #[test]
    fn a_shapers_burst_earns_no_long_frames() {
        assert!(having_carried(MIB / 4).bearable_frame_bytes() <= 32 << 10);
    }

    #[test]
    fn a_path_that_carries_much_bears_long_frames_unless_it_is_found_slow() {
        let mut path = having_carried(32 * MIB);
        assert_eq!(path.bearable_frame_bytes(), MIB / 2);
        let rate = 1.25e6;
        let sample = Sample { rate, send_rate: rate, rtt: Duration::ZERO, is_app_limited: false };
        path.estimator.record(sample);
        assert_eq!(path.bearable_frame_bytes(), 5000);
    }
}
