//! Runs the rounds (QEMU's iterations) of precopy, until the [policy](super::policy) decides on the
//! switchover.
//!
//! At intervals it *peeks* at the dirty log: a scan that clears no dirty bit, and so costs the
//! guest no fault. A peek gives the policy its statistics, and moves the hottest chunks to the end
//! of the round. The dirty log knows only the chunks that have been sent, so the sampler estimates
//! the heat of the others.

use std::time::{Duration, Instant};

use decant_api::{BrownoutMiss, Postcopy};
use decant_hold::Point;
use decant_memory::Usage;
use decant_protocol::cast::{floor, micros, narrow};
use decant_protocol::delta::BLOCK_BYTES;
use decant_protocol::message::ToDestination;
use decant_protocol::{CHUNK_PAGES, PAGE_BYTES, Round, Span};
use decant_vmm::Vmm;

use super::connections::{Machine, StuckSockets};
use super::deltas::Encoder;
use super::dialer::Dialer;
use super::dirty_log::Advice;
use super::mirror::Mirror;
use super::outbox::{DirtySnapshot, Outbox, Progress, Totals};
use super::policy::{Costs, Decision, Policy, PrecopyStats, Ration};
use super::rounds::Planned;
use super::sampler::Sampler;
use super::throttle::Throttle;
use crate::link::Flow;
use crate::net::WeakSender;
use crate::worker_pool::Rank;
use crate::{Error, Move};
use decant_core::timeout::TICK;

/// On a link that takes longer than this to drain, the disks are checked again before the pause.
const DISK_CHECK_LIFE: Duration = Duration::from_millis(500);

/// Pages sent before the first peek. Each later gap is twice as long, up to a limit.
const FIRST_GAP: u64 = 4096;

/// About how many peeks are made while all memory is sent once, which bounds their cost.
const PEEKS_PER_PASS: u64 = 32;

/// On a slow link there is a peek at least this often, to keep the reported statistics fresh.
const LONGEST_WAIT: Duration = Duration::from_millis(500);

/// An acknowledgement that comes within the downtime goal is no straggler, up to this. A batch that
/// takes longer is retransmitted.
const MAX_ACK_WAIT: Duration = Duration::from_secs(3);

/// While the link is being cleared a round goes at least this often, so that the guest stays converged.
const MAX_LINK_WAIT: Duration = Duration::from_millis(250);
const LINK_POLL: Duration = Duration::from_micros(500);

/// If under one page in this many that are sent is partly changed, deltas would save less than 2%.
const SENT_PER_SMALL_WRITE: u64 = 50;

/// Hashing this many pages takes about the CPU time of sending one. See journal/a-drain-of-real-memory.md.
const HASHED_PER_SENT: u64 = 8;

/// Comparing a chunk takes about as long as sending this many pages.
const COMPARISON_COST_PAGES: u32 = 384;

/// So many neighbouring chunks are planned alike, unless they are hot. It is as many as one scan takes.
const STRETCH_CHUNKS: usize = 64;

/// Sparse chunks are worth their scans once they have one in this many of the missing pages.
const MISSING_PER_SPARSE: u64 = 16;

/// At ten bytes each, so many fit in a small frame.
const MAX_ALLOCATE_SPANS: usize = 100_000;

/// How often the VMM is asked whether its guest is suspended.
const SUSPENSION_POLL: Duration = Duration::from_millis(100);

/// Notices that someone has paused the guest to force its move through, and tells the link.
pub struct Suspension<'a> {
    vmm: &'a dyn Vmm,
    flow: &'a Flow,
    /// When to ask next. `None` once the guest is suspended.
    due: Option<Instant>,
}

impl<'a> Suspension<'a> {
    pub fn new(vmm: &'a dyn Vmm, flow: &'a Flow) -> Self {
        Self { vmm, flow, due: Some(Instant::now()) }
    }

    pub fn has_come(&mut self) -> bool {
        if self.due.is_some_and(|due| Instant::now() >= due) {
            self.due = (!self.vmm.is_suspended()).then(|| Instant::now() + SUSPENSION_POLL);
            if self.due.is_none() {
                self.flow.set_suspended();
            }
        }
        self.due.is_none()
    }
}

pub struct Precopy<'a> {
    this: &'a Move,
    outbox: &'a Outbox,
    machine: &'a Machine,
    stuck_sockets: StuckSockets,
    flow: &'a Flow,
    throttle: &'a Throttle,
    deltas: Option<&'a Encoder>,
    suspension: Suspension<'a>,
    mirror: Option<&'a Mirror>,
    policy: Policy,
    ration: Ration,
    sampler: Sampler,
    /// How long a dirty scan of all memory takes.
    scan: Duration,
    /// How long all the workers would take to compare the suspects.
    comparison: Duration,
    /// Later by any time that precopy has rested, which would falsify the policy's rates.
    began: Instant,
    round: Round,
    /// When the round began, and how many pages had been sent.
    round_began: (Instant, u64),
    /// Pages that can be sent before another peek is likely to change the policy's decision.
    pages_until_peek: u64,
    /// The VMM's page faults as precopy began. `None` if no chunk may be compared.
    earlier_faults: Option<u64>,
}

/// What a peek shows of one chunk.
struct ChunkEstimate {
    planned: Planned,
    is_armed: bool,
    /// How many of the chunk's pages the guest has dirtied: since it was sent, or else since
    /// precopy began.
    dirty: u32,
    /// The sort key: log2 of `dirty`, so that chunks that are about as hot stay in address order.
    /// Chunks that are [rewritten whole](Sampler::is_nursery) sort last.
    heat: u32,
}

impl ChunkEstimate {
    fn is_hot(&self) -> bool {
        is_hot(self.dirty.into(), self.planned.chunk.len().into())
    }

    /// A nursery still sorts last.
    fn set_heat(&mut self, heat: u32) {
        self.heat = self.heat / CHUNK_PAGES * CHUNK_PAGES + heat;
    }

    /// A peek samples too few pages to tell suspects apart, so each is taken to have their `mean` of
    /// dirty pages. That also keeps them in one order, round after round. In the finish they go first,
    /// since the switchover waits for the last of them, while the guest faults on the others.
    fn suspect(&mut self, mean: u32, is_finishing: bool) {
        self.set_heat(if is_finishing { 0 } else { heat_of(mean) });
        self.planned.pages = mean.max(COMPARISON_COST_PAGES);
    }
}

/// Memory is cold while under a quarter of its `pages` are `dirty`.
fn is_hot(dirty: u64, pages: u64) -> bool {
    dirty >= pages / 4
}

/// It is at least 1.
fn heat_of(dirty: u32) -> u32 {
    (dirty + 1).ilog2() + 1
}

/// Runs precopy to its end, and returns the reason for the switchover.
pub fn run(
    Dialer { this, flow, deltas: Encoder { key, .. }, .. }: &Dialer,
    outbox: &Outbox,
    machine: &Machine,
    control: Option<&WeakSender>,
    throttle: &Throttle,
    deltas: Option<&Encoder>,
    (suspension, mirror): (Suspension<'_>, Option<&Mirror>),
) -> Result<String, Error> {
    Point::SetUp.wait(&this.attempt().vm.name, || outbox.is_closed());
    mirror.iter().try_for_each(|it| it.catch_up(outbox, outbox.all().bytes().len() as u64))?;
    let holes = outbox.reader.holes()?;
    let data: Vec<_> = holes.gaps(outbox.all()).collect();
    if let Some(control) = control {
        control.tell(&ToDestination::Allocate(chunks_with(&data, outbox.all())));
    }
    let data_pages = u64::from(outbox.all().len() - holes.len());
    let chunks = outbox.all().split(CHUNK_PAGES);
    let plan =
        chunks.map(|chunk| Planned { chunk, pages: chunk.len() - holes.count(chunk) }).collect();
    // With postcopy forced, no round follows in which to go over to pages. With it forbidden, one write
    // to a chunk that is protected whole would put its comparison in the pause, beyond the forecast.
    let may_compare =
        this.attempt().parameters.postcopy == Postcopy::Auto && !outbox.dirty_log().uses_vmms_log();
    if may_compare {
        outbox.dirty_log().allow_comparing(key);
    }
    outbox.withhold(|pages| pages.precopy = Point::Precopy.is_set(&this.attempt().vm.name));
    outbox.start(holes, plan);

    let began = Instant::now();
    let block_bytes = if deltas.is_some() { BLOCK_BYTES } else { PAGE_BYTES };
    let mut precopy = Precopy {
        this,
        outbox,
        machine,
        stuck_sockets: StuckSockets::new(),
        flow,
        throttle,
        deltas,
        suspension,
        mirror,
        ration: Ration::new(this.attempt().parameters),
        policy: Policy::new(this.attempt().parameters, data_pages),
        sampler: Sampler::new(&data, block_bytes, began, |pages, into| {
            outbox.reader.copy(pages, into)
        }),
        round: Round::FIRST,
        scan: Duration::MAX,
        comparison: Duration::ZERO,
        began,
        round_began: (began, 0),
        pages_until_peek: 0,
        earlier_faults: may_compare
            .then(|| outbox.dirty_log().usage())
            .flatten()
            .map(|it| it.faults),
    };
    let look_for_poison = || outbox.reader.look_for_poison(|| outbox.is_closed());
    let reason = precopy.converge().and_then(|reason| look_for_poison().map(|()| reason));
    precopy.end_round();
    if reason.is_ok() {
        Point::BeforePause.wait(&this.attempt().vm.name, || outbox.is_closed());
    }
    let reason = reason.and_then(|it| outbox.dirty_log().disks.check_before_pause().map(|()| it));
    let checked_at = Instant::now();
    // Wait for running scans even after a failure: one could clear a dirty bit that the next
    // attempt needs.
    let held = outbox.hold();
    let reason = reason.and_then(|reason| held.map(|()| reason))?;
    // Pacing would lengthen a pause that was forecast on the cleared link.
    flow.begin_handover(precopy.policy.is_brief() || flow.is_cleared());
    // Do not pause the guest until the batches in flight are acknowledged, which shows that the
    // link works.
    while !outbox.await_acks(Duration::ZERO) {}
    if outbox.dirty_log().uses_vmms_log() {
        outbox.audit.ask(outbox.dirty_log(), &outbox.unsent(), machine);
    }
    // With postcopy forbidden that came before the forecast, which a wait would now falsify.
    let may_postcopy =
        this.parameters().postcopy != Postcopy::Never || this.is_postcopy_requested();
    // Once every copy of every batch has arrived, a socket waits only for TCP's delayed acknowledgement.
    if may_postcopy && machine.lock().source.pool().is_some_and(|pool| pool.bytes_in_flight() > 0) {
        machine.await_empty_sockets(flow.min_rtt(), &mut StuckSockets::new());
    }
    flow.await_drained_link();
    outbox.audit.await_answer(machine, || outbox.is_closed())?;
    if checked_at.elapsed() > DISK_CHECK_LIFE {
        outbox.dirty_log().disks.check_before_pause()?;
    }
    Ok(reason)
}

impl Precopy<'_> {
    /// Runs rounds until the policy decides on the switchover at a moment when the disks are ready too.
    fn converge(&mut self) -> Result<String, Error> {
        loop {
            let (reason, began) = (self.rounds()?, Instant::now());
            match self.mirror {
                Some(mirror) if !mirror.is_in_step()? => mirror.catch_up(self.outbox, 0)?,
                _ => return Ok(reason),
            }
            self.began += began.elapsed();
        }
    }

    fn rounds(&mut self) -> Result<String, Error> {
        let longest_gap = FIRST_GAP.max(u64::from(self.outbox.all().len()) / PEEKS_PER_PASS);
        let (mut due, mut due_at) = (FIRST_GAP, Instant::now() + LONGEST_WAIT);
        loop {
            let turn_began = Instant::now();
            self.flow.set_cap(self.this.parameters().bandwidth);
            self.suspension.has_come();
            self.mirror.map(Mirror::is_in_step).transpose()?;
            let progress = self.outbox.await_progress(due, self.round, TICK)?;
            let has_rolled_over = progress.round > self.round;
            if has_rolled_over {
                self.end_round();
                self.round = progress.round;
            }
            if self.this.is_postcopy_requested() {
                self.this.stats(|stats| stats.brownout_miss = Some(BrownoutMiss::Forced));
                return Ok("an operator asked for postcopy".into());
            }
            if self.is_held(&progress) {
                self.began += turn_began.elapsed();
                continue;
            }
            self.count_costs(progress.sent);
            let is_due = progress.is_drained || has_rolled_over || progress.sent >= due;
            if is_due {
                due = progress.sent
                    + progress.sent.clamp(FIRST_GAP, longest_gap.max(self.pages_until_peek));
            }
            if is_due || Instant::now() >= due_at {
                let began = Instant::now();
                self.sampler.update(began, |pages, into| self.outbox.reader.copy(pages, into));
                if let Some(reason) = self.check_convergence(progress.is_drained, None)? {
                    return Ok(reason);
                }
                if let Some(deltas) = self.deltas.filter(|_| progress.sent > FIRST_GAP) {
                    let pages = self.sampler.partly_changed_pages();
                    deltas.budget_for_small_writes(pages);
                    deltas.expect_small_writes(pages > progress.sent / self.sent_per_delta());
                }
                let wait = match self.policy.tracking.is_finishing() {
                    // The finish sends few pages, and each moment by which it overruns costs the guest work.
                    // It cannot end before its comparison.
                    true => TICK.max(3 * began.elapsed()).max(self.comparison.mul_f64(crate::cpus::x("fin", 0.5))),
                    // Peeks made only to report progress may take at most 2% of the time.
                    false => LONGEST_WAIT.max(50 * began.elapsed()),
                };
                due_at = Instant::now() + wait;
            }
        }
    }

    /// Peeks at the dirty log and asks the policy. Returns the reason to switch over, or else plans
    /// what to send next. `link_wait` is how long it has just waited for the link, if it has.
    fn check_convergence(
        &mut self,
        round_over: bool,
        link_wait: Option<Duration>,
    ) -> Result<Option<String>, Error> {
        // With postcopy forbidden the downtime must be forecast exactly, so first wait for the
        // acknowledgements, though the link idles.
        let parameters = self.this.parameters();
        let postcopy = parameters.postcopy;
        let is_promised = postcopy == Postcopy::Never;
        let goal = Duration::from_millis(parameters.max_downtime_ms);
        let patience = 2 * self.flow.min_rtt() + goal.min(MAX_ACK_WAIT);
        let straggling = round_over && is_promised && !self.outbox.await_acks(patience);
        if round_over && is_promised && !straggling {
            self.machine.await_empty_sockets(self.flow.min_rtt(), &mut self.stuck_sockets);
        }
        let (is_link_cleared, queue) = (self.flow.is_cleared(), self.flow.queue());
        let (elapsed, round) = (self.began.elapsed(), self.round);
        let DirtySnapshot { stale, suspects, clean_scan, unsent_holes, unsent, queued, totals } =
            self.outbox.peek_dirty()?;
        let Totals { sent, delivered, first, resent } = totals;
        // Later rounds keep the shortest scan time. The first keeps the latest, since it grows as
        // chunks are armed.
        let scan = self.began.elapsed() - elapsed;
        self.scan = if round == Round::FIRST { scan } else { self.scan.min(scan) };
        let missing = stale.iter().copied().map(u64::from).sum::<u64>() + suspects.dirty + queued;
        let mut chunks: Vec<_> =
            self.outbox.all().split(CHUNK_PAGES).map(|it| self.estimate(it, &stale)).collect();
        let dirty = chunks.iter().map(|it| u64::from(it.dirty)).sum::<u64>() + suspects.dirty;
        let hot = chunks.iter().filter(|it| it.is_hot()).map(|it| u64::from(it.dirty)).sum::<u64>()
            + if is_hot(suspects.dirty, suspects.pages) { suspects.dirty } else { 0 };
        if crate::cpus::x("smooth", 1.0) == 1.0 { chunks.chunks_mut(STRETCH_CHUNKS).for_each(level_cold_chunks); }
        for suspect in &suspects.chunks {
            let mean = narrow(suspects.dirty / suspects.chunks.len() as u64);
            chunks[suspect.chunk()].suspect(mean, self.policy.tracking.is_finishing());
        }
        let comparer = self.outbox.comparer();
        let comparing = comparer.map(|it| it.time_for(suspects.pages)).unwrap_or_default();
        // Peeks take CPU time. The first round cannot end before it comes to hot memory, and rounds of
        // deltas are CPU-bound.
        self.pages_until_peek = if round == Round::FIRST {
            if crate::cpus::x("peeks", 1.0) == 1.0 { missing.saturating_sub(16 * hot) / 4 } else { missing.saturating_sub(16 * dirty) / 4 }
        } else {
            missing / 3
        };
        let coldest = self
            .outbox
            .reorder(|chunk| (chunks[chunk.chunk()].heat, chunks[chunk.chunk()].planned));
        let cold_left = round == Round::FIRST
            && coldest.is_some_and(|it| !chunks[it.chunk()].is_hot());
        let workers = self.outbox.seat.supply().budget;
        // The other workers send.
        self.outbox.limit_comparisons(narrow(workers * crate::cpus::x("cmpq", 3.0) as usize / 4));
        self.comparison = comparing / narrow::<u32, _>(workers);
        let stats = PrecopyStats {
            elapsed,
            sent,
            delivered,
            first,
            resent,
            missing,
            unsent,
            round: round.0,
            writes: self.sampler.writes(),
            scan: self.scan,
            clean_scan,
            comparison: self.comparison,
            rtt: self.flow.min_rtt(),
            path_rate: self
                .flow
                .rate_alone()
                .filter(|_| parameters.bandwidth.is_none())
                .unwrap_or(0.0),
            round_over,
            cold_left,
            link_bound: self.flow.is_link_bound(),
            yielded: self.flow.has_yielded() | self.outbox.seat.has_yielded(),
            held: self.flow.time_held(),
            straggling,
            queue,
            is_link_cleared,
            link_wait,
            guest: self.outbox.dirty_log().usage().unwrap_or_default(),
        };
        let decision = match self.this.is_supervised() {
            true => self.policy.decide_within(parameters, stats),
            false => self.policy.decide(stats),
        };
        self.advise((round == Round::FIRST).then_some(missing));
        if !cold_left && self.policy.is_hot() {
            self.flow.set_converging(true);
            self.outbox.seat.promote(Rank::Converging);
        }
        self.this.stats(|stats| {
            stats.remaining_bytes = missing * PAGE_BYTES as u64;
            stats.dirty_rate = floor(self.policy.dirty_rate()).saturating_mul(PAGE_BYTES as u64);
            stats.brownout_forecast_us = self.policy.forecast().map(micros);
            stats.brownout_miss = self.policy.miss();
        });
        match decision {
            // It is paused already, so no limit on the pause has a say.
            _ if round_over && missing == 0 && !straggling && self.suspension.has_come() => {
                return Ok(Some("the guest was suspended".into()));
            }
            Decision::SwitchOver(reason) => return Ok(Some(reason)),
            Decision::AwaitLink(max_queue) => {
                let link_wait = self.await_link(max_queue);
                return self.check_convergence(round_over, Some(link_wait));
            }
            Decision::GiveUp { downtime, .. } if is_promised && downtime <= goal => {
                let error = if straggling { Error::Straggling } else { Error::LinkBusy };
                return Err(error(round.0));
            }
            Decision::TooBig(least) => return Err(Error::TooBig { least, limit: goal }),
            Decision::GiveUp { downtime, fixed } => {
                return Err(Error::NotConverging { rounds: round.0, downtime, fixed });
            }
            Decision::Continue if round_over => {
                self.rest();
                if self.policy.wants_link() {
                    self.flow.reserve();
                }
                self.outbox.plan_next(coldest_first(chunks, &unsent_holes));
                self.end_round();
                self.round = round.next();
                if let Err(error) = self.throttle.set(self.policy.throttle_percent()) {
                    tracing::warn!(%error, "the guest runs on at full speed, and may not converge");
                    self.policy.forbid_throttling();
                }
            }
            // Plan the next round early for a busy guest, so that the link does not idle between
            // rounds.
            Decision::Continue
                if postcopy == Postcopy::Auto
                    && dirty > queued.max(FIRST_GAP)
                    && self.may_go_on(Duration::ZERO) =>
            {
                // Beside the scans that go over to pages, sparse ones make the guest's faults start again.
                let goes_over = self.policy.tracking.is_finishing() && !suspects.chunks.is_empty();
                put_off_sparse(&mut chunks, if goes_over { u64::MAX } else { missing });
                self.outbox.plan_next(coldest_first(chunks, &unsent_holes));
                // Send chunks that are rewritten whole last of all, after the second round's other
                // pages.
                self.outbox.postpone(|chunk| self.sampler.is_nursery(chunk));
            }
            Decision::Continue => {}
        }
        Ok(None)
    }

    /// How many pages of the first round are worth hashing for one later delta.
    fn sent_per_delta(&self) -> u64 {
        if self.outbox.seat.supply().is_used_up { HASHED_PER_SENT } else { SENT_PER_SMALL_WRITE }
    }

    /// Reserves the link, and waits for it to be cleared down to `max_queue`. Gives the time that it waited.
    fn await_link(&mut self, max_queue: Duration) -> Duration {
        let began = Instant::now();
        // A reservation takes two pings, after the one that is under way.
        let patience = MAX_LINK_WAIT + 3 * self.flow.min_rtt();
        self.flow.reserve();
        while !(self.flow.is_cleared() && self.flow.queue() <= max_queue
            || began.elapsed() >= patience && !self.flow.is_held()
            || self.outbox.is_closed()
            || self.this.is_postcopy_requested())
        {
            std::thread::sleep(LINK_POLL);
        }
        began.elapsed()
    }

    /// Tells the policy what the first round has cost the guest.
    fn count_costs(&mut self, sent: u64) {
        let (log, tracking) = (self.outbox.dirty_log(), &mut self.policy.tracking);
        if let Some(earlier) = self.earlier_faults.filter(|_| self.round == Round::FIRST)
            && let Some(Usage { faults, .. }) = log.usage()
        {
            tracking.on_costs(Costs {
                sent,
                faults: faults.saturating_sub(earlier),
                held: self.flow.time_held(),
            });
            log.advise(|advice| advice.spares_reads = tracking.spares_reads());
        }
    }

    /// Tells the dirty log which chunks to compare. In the first round that goes by the `missing` pages.
    fn advise(&self, missing: Option<u64>) {
        let (tracking, chunks) = (&self.policy.tracking, self.outbox.all().split(CHUNK_PAGES));
        let is_hot = tracking.hot_spacing(missing).map_or(Vec::new(), |spacing| {
            chunks.map(|chunk| self.sampler.is_amid_changes(chunk, narrow(spacing))).collect()
        });
        let spares_reads = tracking.spares_reads();
        self.outbox.dirty_log().advise(|advice| *advice = Advice { is_hot, spares_reads });
    }

    /// Whether another round may follow this one. See [`Ration`].
    fn may_go_on(&mut self, rested: Duration) -> bool {
        !self.this.is_supervised()
            || self.suspension.has_come()
            || self.ration.allows_next(self.round, self.this.parameters(), rested)
    }

    /// Lets a tick pass if a test holds precopy. The policy is not asked meanwhile.
    fn is_held(&mut self, progress: &Progress) -> bool {
        let vm = &self.this.attempt().vm.name;
        let has_sent = progress.sent > 0 || progress.is_drained;
        let is_held = Point::Precopy.is_set(vm)
            && !self.suspension.has_come()
            && (!has_sent || Point::Precopy.stops(vm));
        self.outbox.withhold(|pages| pages.precopy = is_held);
        if is_held {
            std::thread::sleep(TICK);
        }
        is_held
    }

    fn rest(&mut self) {
        let (began, mut rested) = (Instant::now(), Duration::ZERO);
        while !(self.may_go_on(rested)
            || self.outbox.is_closed()
            || self.this.is_postcopy_requested())
        {
            std::thread::sleep(TICK);
            rested = began.elapsed();
        }
        self.began += rested;
    }

    fn estimate(&self, chunk: Span, stale: &[u32]) -> ChunkEstimate {
        let (pages, is_armed) = (stale[chunk.chunk()], self.outbox.dirty_log().is_armed(chunk));
        let dirty = match is_armed {
            true => pages,
            false => narrow(floor((f64::from(pages) * self.sampler.dirty_share(chunk)).ceil())),
        };
        let heat = heat_of(dirty) + if self.sampler.is_nursery(chunk) { CHUNK_PAGES } else { 0 };
        ChunkEstimate { planned: Planned { chunk, pages }, is_armed, dirty, heat }
    }

    fn end_round(&mut self) {
        let sent = self.outbox.sent_pages();
        let (began, before) = std::mem::replace(&mut self.round_began, (Instant::now(), sent));
        let round =
            decant_api::Round { pages: sent - before, duration_us: micros(began.elapsed()) };
        self.this.stats(|stats| stats.rounds.push(round));
    }
}

/// The stretches of whole chunks that hold `data`, which is in order. The destination allocates a chunk
/// at a time, and those that are left out on demand.
fn chunks_with(data: &[Span], all: Span) -> Vec<Span> {
    let mut merged: Vec<Span> = Vec::new();
    for span in data {
        let start = Span::around(span.start, CHUNK_PAGES).start;
        let end = Span::around(span.end - 1, CHUNK_PAGES).end.min(all.end);
        match merged.last_mut() {
            Some(last) if start <= last.end => last.end = end,
            _ => merged.push(Span::new(start, end)),
        }
    }
    merged.truncate(MAX_ALLOCATE_SPANS);
    merged
}

/// Gives the tracked chunks of a `stretch` that are not hot their mean of dirty pages, so that they stay
/// neighbours in the plan, and one call scans them. Each call makes KVM start all its faults again.
fn level_cold_chunks(stretch: &mut [ChunkEstimate]) {
    let is_levelled = |it: &ChunkEstimate| it.is_armed && it.dirty > 0 && !it.is_hot();
    let levelled = stretch.iter().filter(|it| is_levelled(it));
    let (sum, count) = levelled.fold((0, 0), |(sum, count), it| (sum + it.dirty, count + 1));
    for chunk in stretch.iter_mut().filter(|it| is_levelled(it)) {
        chunk.planned.pages = sum / count;
        chunk.set_heat(heat_of(sum / count));
    }
}

/// Leaves the chunks that have only a few dirty pages to a later round, while those are a small part of
/// the `missing` ones. To scan a chunk takes time, and makes the guest fault again on all that it reads there.
fn put_off_sparse(chunks: &mut [ChunkEstimate], missing: u64) {
    let sparse = || chunks.iter().map(|it| it.planned).filter(Planned::is_sparse);
    if sparse().map(|it| u64::from(it.pages)).sum::<u64>() * MISSING_PER_SPARSE < missing {
        chunks.iter_mut().filter(|it| it.planned.is_sparse()).for_each(|it| it.planned.pages = 0);
    }
}

/// The plan for a round: the chunks that have anything to send, from cold to hot.
fn coldest_first(mut chunks: Vec<ChunkEstimate>, unsent_holes: &[u32]) -> Vec<Planned> {
    chunks.retain(|it| it.planned.pages > 0 || unsent_holes[it.planned.chunk.chunk()] > 0);
    chunks.sort_by_key(|it| it.heat);
    chunks.into_iter().map(|it| it.planned).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sparse_chunks_wait_until_they_have_a_fair_part_of_the_missing_pages() {
        let planned = |dense: u32| {
            let all = Span::new(0, 4 * CHUNK_PAGES);
            let chunks = all.split(CHUNK_PAGES).zip([dense, 10, 10, 10]);
            let mut chunks = Vec::from_iter(chunks.map(|(chunk, pages)| ChunkEstimate {
                planned: Planned { chunk, pages },
                dirty: pages,
                heat: heat_of(pages),
            }));
            put_off_sparse(&mut chunks, (dense + 30).into());
            coldest_first(chunks, &[0; 4]).len()
        };
        assert_eq!([500, 200, 0].map(planned), [1, 4, 3]);
    }

    #[test]
    fn in_the_finish_suspects_go_before_chunks_that_have_gone_over_to_pages() {
        let order = |is_finishing| {
            let all = Span::new(0, 2 * CHUNK_PAGES);
            let cold = |chunk| ChunkEstimate {
                planned: Planned { chunk, pages: 1 },
                dirty: 0,
                heat: heat_of(0),
            };
            let mut chunks = Vec::from_iter(all.split(CHUNK_PAGES).map(cold));
            chunks[1].suspect(100, is_finishing);
            let plan = coldest_first(chunks, &[0; 2]);
            Vec::from_iter(plan.iter().map(|it| it.chunk.chunk()))
        };
        assert_eq!([false, true].map(order), [[0, 1], [1, 0]]);
    }
}
