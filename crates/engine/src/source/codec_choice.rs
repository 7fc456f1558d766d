//! Chooses a level of compression for each frame, so that it takes only time in which the link is busy anyway.
//! No I/O: queues and CPU times go in.
//!
//! A frame gets the strongest level that will be done before the link's recent backlog would drain.
//! Nothing counts the cores. If this host has too few, the backlog shrinks and frames get a faster
//! level. If the destination has too few, frames queue there. That counts against Zstandard alone:
//! WideLZ's stronger levels leave the destination fewer bytes to read, and take no longer to decode.
//!
//! With no backlog, this host's CPUs are the limit. A frame then gets the fast level that saves
//! the most CPU time, if one costs less than encrypting and writing the bytes that it saves.

use std::collections::BTreeSet;
use std::time::Duration;

use decant_protocol::compression::Level;
use decant_protocol::compression::widelz::Effort;

/// A byte on the wire costs about this many times its share of the write call, with the qdisc's
/// timers, TCP's acknowledgements and the destination's read.
const TCP_OVERHEAD: f64 = 2.0;

/// This many of the fastest levels may save more CPU time than they cost.
const FAST_LEVELS: usize = 2;

/// A fast level that is not in use is tried on one frame in so many.
const PROBE_INTERVAL: u32 = 64;

/// The weight that a moving average keeps at each new sample.
const DECAY: f64 = 31.0 / 32.0;

/// The queues ahead of a frame, each as the time that the link takes for it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Queues {
    /// How long the link stays busy if no worker writes.
    pub link: Duration,
    /// What has crossed the link, and waits for the destination's cores.
    pub destination: Duration,
}

pub struct CodecChoice {
    /// The levels that both hosts have, fastest first.
    ladder: Vec<Level>,
    /// A moving average. The queues are read only every 20 frames or so on a fast link, and levels that
    /// followed each reading would swing between the strongest and none.
    queues: Queues,
    fast_levels: Vec<FastLevel>,
    /// Of a byte that is encrypted and written.
    writing: Cost,
}

struct FastLevel {
    level: Level,
    /// Of a byte that the level saves.
    saving: Cost,
    frames_since_use: u32,
}

/// CPU time for each byte, as two moving sums.
#[derive(Default)]
struct Cost {
    seconds: f64,
    bytes: f64,
}

impl CodecChoice {
    pub fn new(features: &BTreeSet<String>) -> Self {
        let ladder = Vec::from_iter(Level::all().filter(|it| it.is_agreed(features)));
        let unused =
            |&level| FastLevel { level, saving: Cost::default(), frames_since_use: PROBE_INTERVAL };
        let fast_levels = ladder.iter().take(FAST_LEVELS).map(unused).collect();
        Self { ladder, queues: Queues::default(), fast_levels, writing: Cost::default() }
    }

    pub fn choose(&mut self, body_bytes: usize, queues: Queues) -> Option<Level> {
        let average = |old: Duration, new: Duration| old.mul_f64(DECAY) + new.mul_f64(1.0 - DECAY);
        self.queues.link = average(self.queues.link, queues.link);
        self.queues.destination = average(self.queues.destination, queues.destination);
        let by_backlog =
            self.ladder.iter().copied().rfind(|&it| has_time(it, body_bytes, self.queues));
        let cheapest = self.cheapest();
        let mut candidates = self.fast_levels.iter().filter(|it| Some(it.level) >= by_backlog);
        let probe = candidates.rfind(|it| it.frames_since_use >= PROBE_INTERVAL);
        let chosen = probe.map(|it| it.level).or(by_backlog.max(cheapest));
        for fast in &mut self.fast_levels {
            let frames = if chosen == Some(fast.level) { 0 } else { fast.frames_since_use };
            fast.frames_since_use = frames.saturating_add(1);
        }
        chosen
    }

    /// Whether a longer backlog would bring a stronger level than `chosen`.
    pub fn has_stronger_than(&self, chosen: Option<Level>) -> bool {
        self.ladder.last().copied() != chosen
    }

    pub fn on_compressed(&mut self, level: Level, saved_bytes: usize, cpu_time: Duration) {
        if let Some(fast) = self.fast_levels.iter_mut().find(|it| it.level == level) {
            fast.saving.add(saved_bytes, cpu_time);
        }
    }

    pub fn on_written(&mut self, bytes: usize, cpu_time: Duration) {
        self.writing.add(bytes, cpu_time);
    }

    /// The level that takes the least CPU time, with that for writing what it leaves.
    fn cheapest(&self) -> Option<Level> {
        let wire_byte = TCP_OVERHEAD * self.writing.of_byte()?;
        let gain = |it: &FastLevel| {
            Some((usual_saving(it.level) * (wire_byte - it.saving.of_byte()?), it.level))
        };
        let paying = self.fast_levels.iter().filter_map(gain).filter(|&(gain, _)| gain > 0.0);
        paying.max_by(|one, other| one.0.total_cmp(&other.0)).map(|(_, level)| level)
    }
}

impl Cost {
    fn of_byte(&self) -> Option<f64> {
        (self.bytes > 0.0).then(|| self.seconds / self.bytes)
    }

    fn add(&mut self, bytes: usize, cpu_time: Duration) {
        self.seconds = DECAY * self.seconds + cpu_time.as_secs_f64();
        self.bytes = DECAY * self.bytes + bytes as f64;
    }
}

/// The share of real memory that a level saves. Measured shares would not compare, since each level
/// meets other frames.
fn usual_saving(level: Level) -> f64 {
    match level {
        Level::WideLz(Effort::Least) => 0.28,
        Level::WideLz(Effort::Low) => 0.41,
        Level::WideLz(Effort::Medium) => 0.51,
        Level::WideLz(Effort::High) => 0.57,
        Level::Zstd => 0.70,
    }
}

/// A fast level is given twice what a core takes. A strong one is given more, since it saves less for its time.
fn has_time(level: Level, body_bytes: usize, Queues { link, destination }: Queues) -> bool {
    let (nanos_per_kib, slack) = match level {
        Level::WideLz(Effort::Least) => (300, link),
        Level::WideLz(Effort::Low) => (500, link),
        Level::WideLz(Effort::Medium) => (1300, link),
        Level::WideLz(Effort::High) => (3000, link),
        Level::Zstd => (7000, link.saturating_sub(destination)),
    };
    slack >= Duration::from_nanos(nanos_per_kib * body_bytes.div_ceil(1024) as u64)
}

#[cfg(test)]
mod tests {
    use decant_protocol::handshake::{Format, ZeroPages};

    use super::Effort::*;
    use super::Level::*;
    use super::*;

    const FRAME: usize = 512 << 10;

    fn ours() -> CodecChoice {
        CodecChoice::new(&Format::ours(ZeroPages::Markers).features())
    }

    /// One that has found a written byte to cost 1 ns, and one that each fast level saves `saving_ns`.
    fn with_costs(saving_ns: [u64; 2]) -> CodecChoice {
        let mut choice = ours();
        choice.on_written(1000, Duration::from_micros(1));
        for (level, nanos) in Level::all().zip(saving_ns) {
            choice.on_compressed(level, 1000, Duration::from_micros(nanos));
            assert!(choice.choose(FRAME, Queues::default()).is_some(), "each is probed at first");
        }
        choice
    }

    fn queues(link_us: u64, destination_us: u64) -> Queues {
        let [link, destination] = [link_us, destination_us].map(Duration::from_micros);
        Queues { link, destination }
    }

    /// The level that most frames get once the queues have lasted.
    fn settled(choice: &mut CodecChoice, body_bytes: usize, queues: Queues) -> Option<Level> {
        let mut chosen = Vec::from_iter((0..400).map(|_| choice.choose(body_bytes, queues)));
        *chosen.select_nth_unstable(300).1
    }

    #[test]
    fn a_longer_backlog_or_a_shorter_frame_brings_a_stronger_level() {
        let chosen = [0, 200, 500, 1000, 2000, 5000]
            .map(|us| settled(&mut with_costs([3, 3]), FRAME, queues(us, 0)));
        let all = [None].into_iter().chain(Level::all().map(Some));
        assert_eq!(chosen.to_vec(), Vec::from_iter(all));
        assert_eq!(settled(&mut ours(), FRAME / 16, queues(500, 0)), Some(Zstd));
    }

    #[test]
    fn the_level_holds_through_a_brief_gap_or_surge_in_the_backlog() {
        for (link_us, choice) in [0, 2000].into_iter().zip(&mut [ours(), ours()]) {
            let before = settled(choice, FRAME, queues(1200, 0));
            assert!((0..15).all(|_| choice.choose(FRAME, queues(link_us, 0)) == before));
        }
    }

    #[test]
    fn a_destination_that_is_behind_gets_the_fewest_bytes_that_it_can_decode_quickly() {
        assert_eq!(settled(&mut ours(), FRAME, queues(5000, 20_000)), Some(WideLz(High)));
    }

    #[test]
    fn with_no_backlog_the_level_that_saves_the_most_cpu_is_used_and_others_only_probed() {
        let uses = |mut choice: CodecChoice| {
            let frames = (0..2 * PROBE_INTERVAL).filter_map(|_| choice.choose(FRAME, queues(0, 0)));
            let chosen = Vec::from_iter(frames);
            [Least, Low].map(WideLz).map(|level| chosen.iter().filter(|&&it| it == level).count())
        };
        let choices = [[1, 1], [0, 1], [1, 3], [3, 3]].map(with_costs);
        assert_eq!(choices.map(uses), [[2, 126], [126, 2], [126, 2], [2, 2]]);
    }

    #[test]
    fn only_levels_that_both_hosts_have_are_chosen() {
        let choose = |features: &[&str]| {
            let mut choice = CodecChoice::new(&features.iter().map(|&it| it.into()).collect());
            let chosen = settled(&mut choice, FRAME, queues(50_000, 0));
            assert!(!choice.has_stronger_than(chosen));
            chosen
        };
        let features: [&[_]; 4] =
            [&["zstd"], &["widelz"], &["widelz", "widelz-classes"], &["widelz-classes"]];
        assert_eq!(
            features.map(choose),
            [Some(Zstd), Some(WideLz(Least)), Some(WideLz(High)), None]
        );
    }

    /// The seconds that `cores` take to send a GB of a database's memory, if a written byte costs
    /// `write_ns`. The sockets hold 5 ms.
    fn seconds(mut choice: CodecChoice, link_gbit: f64, cores: f64, write_ns: f64) -> f64 {
        let (mut now, mut drained_at) = (0.0, 0.0_f64);
        for _ in 0..(1 << 30) / FRAME {
            let link = Duration::from_secs_f64((drained_at - now).max(0.0));
            let codec = choice.choose(FRAME, Queues { link, ..Queues::default() });
            let (share, codec_ns) = match codec {
                None => (1.0, 0.0),
                Some(WideLz(Least)) => (0.70, 0.15),
                Some(WideLz(Low)) => (0.58, 0.21),
                Some(WideLz(Medium)) => (0.49, 0.34),
                Some(WideLz(High)) => (0.45, 0.53),
                Some(Zstd) => (0.33, 1.9),
            };
            let bytes = share * FRAME as f64;
            let [compressing, writing] = [codec_ns * FRAME as f64, write_ns * bytes]
                .map(|nanos| Duration::from_nanos(nanos as u64));
            codec.inspect(|&it| choice.on_compressed(it, FRAME - bytes as usize, compressing));
            choice.on_written(bytes as usize, writing);
            now += (compressing + writing).as_secs_f64() / cores;
            drained_at = drained_at.max(now) + bytes * 8e-9 / link_gbit;
            now = now.max(drained_at - 5e-3);
        }
        drained_at
    }

    #[test]
    fn it_gains_what_the_cores_allow_and_loses_nothing_where_they_are_the_limit() {
        for (link_gbit, cores, write_ns, most) in [
            (100.0, 1.0, 0.2, 1.02),
            (25.0, 1.0, 1.0, 0.85),
            (25.0, 1.0, 0.2, 0.95),
            (25.0, 4.0, 0.7, 0.6),
            (10.0, 4.0, 0.7, 0.45),
            (1.0, 1.0, 0.7, 0.34),
        ] {
            let [on, off] = [ours(), CodecChoice::new(&BTreeSet::new())]
                .map(|choice| seconds(choice, link_gbit, cores, write_ns));
            assert!(on / off <= most, "{} at {link_gbit} Gbit/s on {cores} cores", on / off);
        }
    }
}
