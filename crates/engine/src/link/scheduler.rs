//! Who may put a frame on the link, and when. Time is an argument.
//!
//! - **Each destination has a window**, found from its measured rate, which keeps the link full and
//!   its queue at a few milliseconds.
//! - **Flows go in order**: urgent ones, then the oldest. Sharing the link evenly would give every
//!   guest longer to dirty what was sent, and two hot ones might both never converge. A flow passes
//!   those ahead only if they are stuck on other paths and its own shows no queue.
//! - **While any guest waits on the link, frames are paced** to just under its rate, so that a fault
//!   finds no queue. That guest may be leaving, arriving here, or arriving at a destination of ours.
//!   If its path is far slower than the link, a narrow window keeps that path's own queue short.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use super::crew::Crew;
use super::meter::Meter;
use super::pacer::{Clock, Pace};
use super::path::{Path, Ping};
use super::turns::Quota;

/// The queue at which pacing retreats, if round trips are short.
const TOLERATED: Duration = Duration::from_micros(150);

/// Busy hosts alone can delay every ping by up to this, so only a longer queue lowers the capacity.
const OVERLOADED: Duration = Duration::from_micros(1500);

/// How long a frame takes the link. Long frames cost less, but a fault may have to wait for one.
const FRAME_TIME: Duration = Duration::from_micros(400);
const PACED_FRAME_TIME: Duration = Duration::from_micros(100);

/// The furthest that answers to faults may put off the next frame. They can outrun the pace for as long as
/// a guest faults, and the link has long carried them by the time that it stops.
const MOST_DEBT: Duration = Duration::from_millis(20);

/// Pacing never goes below this, 10 Mbit/s. A starved agent can measure a few bytes a second, and one frame
/// charged at that would close the link for minutes.
const SLOWEST_PACE: f64 = 1.25e6;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FlowId(u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Turn {
    Now,
    At(Instant),
    /// Until something is acknowledged, or another flow rests.
    Blocked,
}

#[derive(Debug)]
struct Flow {
    to: IpAddr,
    busy: bool,
    urgent: bool,
    /// A guest is arriving at its destination.
    asked_to_hurry: bool,
    /// It has made way since that was last asked, and at its latest frame.
    yielded: bool,
    behind: bool,
    /// Its own limit, in bytes a second, and the clock that keeps it.
    cap: Option<u64>,
    clock: Clock,
}

impl Flow {
    /// A guest that waits for its pages is not held to a limit.
    fn cap(&self) -> Option<f64> {
        self.cap.filter(|_| !self.urgent).map(|cap| cap.max(1) as f64)
    }
}

#[derive(Debug)]
pub struct Scheduler {
    /// Guests in postcopy on this host, whose requests leave by this link.
    pub arrivals: usize,
    flows: BTreeMap<FlowId, Flow>,
    last_flow: FlowId,
    paths: BTreeMap<IpAddr, Path>,
    cap: f64,
    /// What the link delivers when it has a queue.
    capacity: Meter,
    /// What it has lately delivered.
    throughput: Meter,
    pace: Option<Pace>,
    crew: Crew,
    clock: Clock,
}

impl Scheduler {
    pub fn new(cap: Option<u64>, now: Instant) -> Self {
        Self {
            arrivals: 0,
            flows: BTreeMap::new(),
            last_flow: FlowId(0),
            paths: BTreeMap::new(),
            cap: cap.map_or(f64::INFINITY, |cap| cap.max(1) as f64),
            capacity: Meter::new(now),
            throughput: Meter::new(now),
            pace: None,
            crew: Crew::new(now),
            clock: Clock::new(now),
        }
    }

    pub fn open(&mut self, to: IpAddr, cap: Option<u64>, now: Instant) -> FlowId {
        if self.flows.is_empty() && self.paths.values().all(Path::is_idle) {
            // What was learnt in an earlier drain may no longer hold.
            self.paths.clear();
            self.crew = Crew::new(now);
            (self.capacity, self.throughput) = (Meter::new(now), Meter::new(now));
        }
        self.paths.entry(to).or_insert_with(|| Path::new(now));
        self.last_flow.0 += 1;
        let flow = Flow {
            to,
            busy: false,
            urgent: false,
            asked_to_hurry: false,
            yielded: false,
            behind: false,
            cap,
            clock: Clock::new(now),
        };
        self.flows.insert(self.last_flow, flow);
        self.last_flow
    }

    pub fn close(&mut self, id: FlowId) {
        self.flows.remove(&id);
    }

    pub fn rest(&mut self, id: FlowId) {
        self.flow(id).busy = false;
    }

    pub fn set_urgent(&mut self, id: FlowId, urgent: bool) {
        self.flow(id).urgent = urgent;
    }

    /// What its destination last asked for no longer holds.
    pub fn hang_up(&mut self, id: FlowId) {
        self.flow(id).asked_to_hurry = false;
    }

    pub fn take_yielded(&mut self, id: FlowId) -> bool {
        std::mem::take(&mut self.flow(id).yielded)
    }

    /// `id` has a frame to send.
    pub fn ask(&mut self, id: FlowId, now: Instant) -> Turn {
        let is_behind = self.ahead_of(id).next().is_some();
        let flow = self.flow(id);
        flow.busy = true;
        flow.yielded |= is_behind;
        let (to, promoted) =
            (flow.to, std::mem::replace(&mut flow.behind, is_behind) && !is_behind);
        // Its path has carried only scraps, and the link would idle while its window opened.
        if let Some(rate) = self.throughput.best().filter(|_| promoted) {
            self.path(to).inherit(rate);
        }
        self.turn(id, now)
    }

    pub fn turn(&self, id: FlowId, now: Instant) -> Turn {
        let path = self.path_of(id);
        let may_pass = |ahead: &Flow| self.paths[&ahead.to].is_full() && path.is_clear();
        let flow = &self.flows[&id];
        let next = self.clock.next().max(flow.cap().map_or(now, |_| flow.clock.next()));
        if path.is_full() || !self.ahead_of(id).all(may_pass) {
            Turn::Blocked
        } else if next > now {
            Turn::At(next)
        } else {
            Turn::Now
        }
    }

    /// Gives the destination.
    pub fn sent(&mut self, id: FlowId, bytes: usize, now: Instant) -> IpAddr {
        self.clock.charge(bytes, self.pace(now), now);
        if self.is_idle() {
            self.capacity.spoil();
            self.throughput.spoil();
        }
        let flow = self.flow(id);
        if let Some(cap) = flow.cap() {
            flow.clock.charge(bytes, cap, now);
        }
        let to = flow.to;
        self.path(to).sent(bytes);
        to
    }

    /// Answers to faults have taken this much of the link, without asking.
    pub fn displaced(&mut self, bytes: usize, now: Instant) {
        self.clock.charge_after(bytes, self.pace(now), MOST_DEBT, now);
    }

    /// Bytes that were charged will not be sent.
    pub fn refund(&mut self, to: IpAddr, bytes: usize) {
        self.clock.refund(bytes);
        self.path(to).release(bytes);
    }

    /// A frame is no longer in flight. If it was delivered, `sent_at` is when it left.
    pub fn landed(&mut self, to: IpAddr, bytes: usize, sent_at: Option<Instant>, now: Instant) {
        let Some(path) = self.paths.get_mut(&to) else { return };
        path.release(bytes);
        if let Some(sent_at) = sent_at {
            path.delivered(bytes, now - sent_at, now);
            let (interval, saturated) = (4 * path.interval(), path.is_saturated());
            if !saturated {
                self.capacity.spoil();
            }
            self.capacity.count(bytes, interval, now);
            self.throughput.count(bytes, interval, now);
            self.crew.delivered(bytes, now);
        }
    }

    pub fn pinged(&mut self, id: FlowId, ping: Ping, now: Instant) {
        self.flow(id).asked_to_hurry = ping.has_arrivals;
        let (to, steers) = (self.flows[&id].to, self.steers_pace(id));
        self.path(to).narrow = self.is_hurried(&self.flows[&id]) && !steers;
        let unloaded = self.is_idle() || self.pace.is_some();
        self.path(to).pinged(ping, unloaded);
        if steers {
            // A link that is shared with a byway may never have been full for long enough to measure.
            if self.pace.is_none() && self.paths[&to].has_queue() {
                self.throughput.best().into_iter().for_each(|rate| self.capacity.suggest(rate));
            }
            self.steer_pace(to, now);
        }
    }

    fn steer_pace(&mut self, to: IpAddr, now: Instant) {
        let (Some(pace), Some(path)) = (&mut self.pace, self.paths.get_mut(&to)) else { return };
        let (queue, jitter) = (path.queue(), path.idle_trip() / 2);
        if queue > TOLERATED.max(jitter) {
            if queue > OVERLOADED.max(jitter) {
                pace.retreat(self.throughput.best(), now);
            } else {
                pace.hesitate(self.throughput.best(), now);
            }
            self.clock.drain(queue, now);
            path.forget_queue();
        }
    }

    /// Starts or stops pacing. Call it after every change.
    pub fn review(&mut self, now: Instant) {
        let hurried = self.flows.values().find(|flow| self.is_hurried(flow));
        let Some(to) = hurried.map(|flow| flow.to) else {
            if self.pace.take().is_some() {
                self.paths.values_mut().for_each(Path::unpace);
            }
            return;
        };
        // A link that has never had a queue needs no pacing.
        if let Some(capacity) = self.capacity.median().filter(|_| self.pace.is_none()) {
            // The last few samples may have caught a hiccup. If they are far off, the link has changed.
            let capacity = self.crew.ceiling().clamp(capacity, 1.5 * capacity);
            self.pace = Some(Pace::new(capacity, self.paths[&to].idle_trip(), now));
            let queued: f64 = self.paths.values().map(Path::queued_bytes).sum();
            let queue = Duration::from_secs_f64(queued / capacity.max(SLOWEST_PACE));
            // After a cut, much is in flight that is in no queue.
            self.clock.drain(queue.min(4 * self.paths[&to].interval()), now);
            self.paths.values_mut().for_each(Path::forget_queue);
        }
    }

    /// While frames are paced, one writer will mostly do, and gives faults the shortest queue.
    pub fn quota(&self, now: Instant) -> Quota {
        Quota { most: self.crew.size(), floor: self.pace(now) }
    }

    /// When the queue that was there as pacing began will have gone.
    pub fn calm_at(&self) -> Instant {
        self.clock.next()
    }

    pub fn ping_interval(&self, id: FlowId) -> Duration {
        let is_watched = self.is_hurried(&self.flows[&id]) || self.steers_pace(id);
        Duration::from_micros(if is_watched { 300 } else { 4000 })
    }

    pub fn frame_bytes(&self, id: FlowId) -> usize {
        let time = if self.pace.is_some() { PACED_FRAME_TIME } else { FRAME_TIME };
        (self.path_of(id).rate() * time.as_secs_f64()) as usize
    }

    pub fn is_link_bound(&self, id: FlowId) -> bool {
        self.pace.is_some() || self.cap.is_finite() || self.path_of(id).is_saturated()
    }

    /// The most bytes a second that may be sent.
    fn pace(&self, now: Instant) -> f64 {
        self.pace.as_ref().map_or(self.cap, |pace| pace.rate(now).max(SLOWEST_PACE).min(self.cap))
    }

    fn is_hurried(&self, flow: &Flow) -> bool {
        flow.urgent || flow.asked_to_hurry || self.arrivals > 0
    }

    /// Whether the path is so much slower than another in use that its queue is not the link's.
    fn is_byway(&self, to: IpAddr) -> bool {
        let mut in_use = self.flows.values().filter(|flow| flow.busy);
        in_use.any(|flow| self.paths[&flow.to].rate() > 2.0 * self.paths[&to].rate())
    }

    /// Whether its pings are the best sign of the queue that a waiting guest meets on the link.
    fn steers_pace(&self, id: FlowId) -> bool {
        let is_on_byway = |flow: &Flow| self.is_byway(flow.to);
        let mut hurried = self.flows.iter().filter(|(_, flow)| self.is_hurried(flow));
        !is_on_byway(&self.flows[&id])
            && hurried.any(|(&other, flow)| other == id || is_on_byway(flow))
    }

    fn is_idle(&self) -> bool {
        self.paths.values().all(Path::is_idle)
    }

    /// The flows that have something to send, and the better claim to send it.
    fn ahead_of(&self, id: FlowId) -> impl Iterator<Item = &Flow> {
        let rank = |id: FlowId, flow: &Flow| (!flow.urgent, id);
        let own = rank(id, &self.flows[&id]);
        // Guests in postcopy share the link, since one that got no page would be given up for lost.
        let waits = !self.flows[&id].urgent;
        let ahead = self
            .flows
            .iter()
            .filter(move |&(&id, flow)| waits && flow.busy && rank(id, flow) < own);
        // A capped flow cannot fill the link, so nobody waits for it.
        ahead.map(|(_, flow)| flow).filter(|flow| flow.cap().is_none())
    }

    fn flow(&mut self, id: FlowId) -> &mut Flow {
        self.flows.get_mut(&id).expect("the flow is open")
    }

    fn path(&mut self, to: IpAddr) -> &mut Path {
        self.paths.get_mut(&to).expect("a path stays while anything is on it")
    }

    fn path_of(&self, id: FlowId) -> &Path {
        &self.paths[&self.flows[&id].to]
    }
}

#[cfg(test)]
mod network;
#[cfg(test)]
mod tests;
