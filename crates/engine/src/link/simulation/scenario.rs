//! What one run is given: a host, its paths and its moves. Times are in seconds, sizes in bytes.

use std::ops::Range;

use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

pub const GBIT: f64 = 1.25e8;
const RATES: Range<f64> = 0.1 * GBIT..100.0 * GBIT;

/// A value that changes at given times.
#[derive(Clone, Debug)]
pub struct Steps<T>(Vec<(f64, T)>);

impl<T: Copy> Steps<T> {
    pub fn new(first: T) -> Self {
        Self(vec![(0.0, first)])
    }

    pub fn then(mut self, time: f64, value: T) -> Self {
        self.0.push((time, value));
        self
    }

    pub fn at(&self, time: f64) -> T {
        self.0[self.0[1..].partition_point(|&(from, _)| from <= time)].1
    }
}

#[derive(Clone, Debug)]
pub struct Scenario {
    pub seed: u64,
    pub duration: f64,
    pub host: Host,
    pub routes: Vec<Route>,
    /// The oldest first.
    pub moves: Vec<Move>,
}

#[derive(Clone, Debug)]
pub struct Host {
    pub link: Hop,
    /// Its qdisc gives every socket equal bytes, and lets pings and answers to faults go first.
    pub has_fair_queueing: bool,
    pub cap: Option<u64>,
    /// Bytes of guest memory a second that one writer reads and encrypts.
    pub build_rate: f64,
    /// Bytes a second that one writer copies into its socket.
    pub write_rate: f64,
    /// How long a thread usually takes to wake.
    pub wake_up: f64,
    /// The share of wake-ups that are late, and by how much at most.
    pub late_wake_ups: (f64, f64),
}

/// A queue, and the link that drains it.
#[derive(Clone, Debug)]
pub struct Hop {
    pub rate: Steps<f64>,
    pub buffer: f64,
    /// What a shaper lets through at once, after a lull.
    pub burst: f64,
    pub other_traffic: Vec<(Traffic, Steps<bool>)>,
}

#[derive(Clone, Copy, Debug)]
pub enum Traffic {
    Tcp {
        streams: usize,
    },
    /// Takes this share of the link, whatever happens to its packets.
    Unresponsive {
        share: f64,
    },
}

/// The way from the host's link to one destination.
#[derive(Clone, Debug)]
pub struct Route {
    pub bottleneck: Hop,
    pub rtt: f64,
    pub jitter: Jitter,
    /// The share of packets that are lost at random. All of them are while the path is cut.
    pub loss: Steps<f64>,
    /// A queue on the way back, which nothing that the host does can shorten.
    pub reverse_queue: Steps<f64>,
    /// A guest from some other host is in postcopy on the destination.
    pub has_arrivals: Steps<bool>,
}

#[derive(Clone, Copy, Debug)]
pub enum Jitter {
    None,
    /// Each packet is delayed by up to this much.
    PerPacket(f64),
    /// In this `share` of all slots of time, packets are delayed by up to `most`, and bunch.
    Slots {
        slot: f64,
        share: f64,
        most: f64,
    },
}

#[derive(Clone, Debug)]
pub struct Move {
    pub route: usize,
    /// It has pages for all of this time, so that runs can be compared moment by moment.
    pub life: Range<f64>,
    pub cap: Option<u64>,
    pub in_postcopy: Steps<bool>,
    /// What is left of a page on the wire. `None` is a gap between rounds.
    pub wire_share: Steps<Option<f64>>,
    pub faults: Faults,
}

/// In postcopy each vCPU faults, waits for its answer, runs for a while, and faults again.
#[derive(Clone, Copy, Debug)]
pub struct Faults {
    pub vcpus: usize,
    pub run_time: f64,
    pub answer_bytes: usize,
}

impl Hop {
    pub fn clean(rate: f64, buffer_time: f64) -> Self {
        let buffer = (rate * buffer_time).max(4.0 * largest_segment(rate));
        Self { rate: Steps::new(rate), buffer, burst: 0.0, other_traffic: Vec::new() }
    }
}

impl Route {
    pub fn clean(rate: f64, rtt: f64) -> Self {
        Self {
            bottleneck: Hop::clean(rate, rtt.max(0.005)),
            rtt,
            jitter: Jitter::None,
            loss: Steps::new(0.0),
            reverse_queue: Steps::new(0.0),
            has_arrivals: Steps::new(false),
        }
    }
}

impl Move {
    pub fn precopy(route: usize) -> Self {
        Self {
            route,
            life: 0.0..f64::INFINITY,
            cap: None,
            in_postcopy: Steps::new(false),
            wire_share: Steps::new(Some(1.0)),
            faults: Faults { vcpus: 2, run_time: 0.002, answer_bytes: 4096 },
        }
    }

    pub fn postcopy_from(self, time: f64) -> Self {
        Self { in_postcopy: self.in_postcopy.clone().then(time, true), ..self }
    }
}

/// TSO's 64 KiB, and more on the fastest links, as with BIG TCP.
pub fn largest_segment(rate: f64) -> f64 {
    (rate * 40e-6).max(65_536.0)
}

/// How long a move on a path with this RTT may stay under half of its fair share.
pub fn time_allowed(rtt: f64) -> f64 {
    (50.0 * rtt).max(1.0)
}

impl Scenario {
    /// A quiet host with cores to spare.
    pub fn clean(rate: f64, duration: f64, routes: Vec<Route>, moves: Vec<Move>) -> Self {
        let host = Host {
            link: Hop::clean(rate, 0.1),
            has_fair_queueing: false,
            cap: None,
            build_rate: 2e9,
            write_rate: 10e9,
            wake_up: 5e-6,
            late_wake_ups: (0.0, 0.0),
        };
        Self { seed: 0, duration, host, routes, moves }
    }

    pub fn draw(seed: u64) -> Self {
        let mut draw = Draw { random: Xoshiro256PlusPlus::seed_from_u64(seed), duration: 0.0 };
        let rtts: Vec<_> =
            (0..draw.pick(&[1, 1, 1, 2, 2, 3])).map(|_| draw.log(50e-6..0.05)).collect();
        draw.duration = 5.0 * time_allowed(rtts.iter().copied().fold(0.0, f64::max));
        let rate = draw.log(RATES);
        let host = draw.host(rate);
        let routes: Vec<_> = rtts.iter().map(|&rtt| draw.route(rate, rtt)).collect();
        let count = routes.len() + draw.pick(&[0, 0, 1, 2]);
        let mut moves: Vec<_> = (0..count).map(|it| draw.one_move(it % routes.len())).collect();
        moves[0].life.start = 0.0;
        moves.sort_by(|a, b| a.life.start.total_cmp(&b.life.start));
        Self { seed, duration: draw.duration, host, routes, moves }
    }

    /// The least rate on the way to a destination.
    pub fn rate(&self, route: usize, time: f64) -> f64 {
        self.routes[route].bottleneck.rate.at(time).min(self.host.link.rate.at(time))
    }
}

struct Draw {
    random: Xoshiro256PlusPlus,
    duration: f64,
}

impl Draw {
    fn host(&mut self, rate: f64) -> Host {
        let mut link = Hop::clean(rate, 0.1);
        self.disturb(&mut link, 0.15);
        Host {
            link,
            has_fair_queueing: self.chance(0.5),
            cap: None,
            build_rate: self.log(0.2e9..3e9),
            write_rate: self.log(2e9..10e9),
            wake_up: self.log(5e-6..100e-6),
            late_wake_ups: (self.sometimes(0.5, 0.001..0.05), self.log(0.2e-3..5e-3)),
        }
    }

    fn route(&mut self, host_rate: f64, rtt: f64) -> Route {
        let is_slower = self.chance(0.6);
        let rate = host_rate * self.log(if is_slower { 0.03..1.0 } else { 1.0..4.0 });
        let mut bottleneck = Hop::clean(rate.clamp(RATES.start, RATES.end), self.log(100e-6..0.05));
        self.disturb(&mut bottleneck, 0.35);
        let most = self.log(100e-6..8e-3);
        let jitter = match self.pick(&[0, 0, 1, 2, 3]) {
            0 => Jitter::None,
            1 => Jitter::PerPacket(most),
            2 => Jitter::Slots { slot: self.log(100e-6..0.02), share: 1.0, most },
            _ => Jitter::Slots { slot: self.log(1e-3..0.05), share: 0.1, most: 4.0 * most },
        };
        let loss = self.sometimes(0.3, 1e-6..0.01);
        let loss = match self.chance(0.05) {
            true => self.steps(loss, |it| if it.chance(0.3) { 1.0 } else { loss }),
            false => Steps::new(loss),
        };
        let reverse_queue = match self.chance(0.2) {
            true => self.steps(0.0, |it| it.sometimes(0.6, 200e-6..0.02)),
            false => Steps::new(0.0),
        };
        let has_arrivals = if self.chance(0.3) { self.on_and_off() } else { Steps::new(false) };
        Route { bottleneck, rtt, jitter, loss, reverse_queue, has_arrivals }
    }

    /// Adds each kind of trouble with this chance.
    fn disturb(&mut self, hop: &mut Hop, chance: f64) {
        let rate = hop.rate.at(0.0);
        if self.chance(chance) {
            hop.burst = rate * self.log(100e-6..0.1);
        }
        if self.chance(chance) {
            hop.rate =
                self.steps(rate, |it| (rate * it.log(0.1..4.0)).clamp(RATES.start, RATES.end));
        }
        if self.chance(chance) {
            let streams = self.log(1.0..33.0) as usize;
            hop.other_traffic.push((Traffic::Tcp { streams }, self.on_and_off()));
        }
        if self.chance(chance) {
            let share = self.random.random_range(0.1..0.9);
            hop.other_traffic.push((Traffic::Unresponsive { share }, self.on_and_off()));
        }
    }

    fn one_move(&mut self, route: usize) -> Move {
        let start = self.duration * self.sometimes(0.5, 0.001..0.5);
        let end = if self.chance(0.3) {
            self.random.random_range(start..self.duration)
        } else {
            f64::INFINITY
        };
        let in_postcopy = match self.pick(&[0, 1, 1, 2]) {
            0 => Steps::new(false),
            1 => Steps::new(false).then(start + self.log(0.001..2.0), true),
            _ => self.on_and_off(),
        };
        let wire_share = match self.chance(0.3) {
            true => {
                self.steps(Some(1.0), |it| it.chance(0.85).then(|| it.log(0.002..4.0).min(1.0)))
            }
            false => Steps::new(Some(1.0)),
        };
        let faults = Faults {
            vcpus: self.log(1.0..17.0) as usize,
            run_time: self.log(50e-6..0.02),
            answer_bytes: self.pick(&[4096, 4096, 32_768]),
        };
        Move { route, life: start..end, cap: None, in_postcopy, wire_share, faults }
    }

    fn on_and_off(&mut self) -> Steps<bool> {
        let first = self.chance(0.5);
        self.steps(first, |it| it.chance(0.6))
    }

    /// Changes come anything from tens of milliseconds to seconds apart.
    fn steps<T: Copy>(&mut self, first: T, mut next: impl FnMut(&mut Self) -> T) -> Steps<T> {
        let (mut steps, mut time, gap) = (Steps::new(first), 0.0, self.log(0.03..3.0));
        while time < self.duration {
            time += gap * self.random.random_range(0.2..1.8);
            steps = steps.then(time, next(self));
        }
        steps
    }

    /// Every order of magnitude is as likely as any other.
    fn log(&mut self, range: Range<f64>) -> f64 {
        self.random.random_range(range.start.ln()..range.end.ln()).exp()
    }

    fn sometimes(&mut self, chance: f64, range: Range<f64>) -> f64 {
        if self.chance(chance) { self.log(range) } else { 0.0 }
    }

    fn chance(&mut self, chance: f64) -> bool {
        self.random.random_bool(chance)
    }

    fn pick(&mut self, choices: &[usize]) -> usize {
        choices[self.random.random_range(..choices.len())]
    }
}
