//! Chooses a level of compression for each frame, so that it takes only time in which the link is busy anyway.
//! No I/O: the lengths of queues go in. journal/compression-level.md has the figures.
//!
//! The longer the link's recent backlog, the stronger the level. Nothing counts the cores or times them.
//! If this host has too few, the backlog shrinks and frames get a faster level, or none. If the
//! destination has too few, frames queue there, and that is taken off the backlog.

use std::collections::BTreeSet;
use std::time::Duration;

use decant_protocol::PAGE_BYTES;
use decant_protocol::compression::Level;
use decant_protocol::compression::widelz::Effort;
use decant_protocol::pages::MAX_DATA_PAGES;

use crate::worker_pool::Supply;

/// Of a frame that can be compressed.
pub const MAX_FRAME_BYTES: usize = MAX_DATA_PAGES as usize * PAGE_BYTES;

/// About how many frames the choice remembers. The queues are read only every 20 or so on a fast link,
/// and levels that followed each reading would swing between the strongest and none.
const MEMORY: u32 = 64;

/// Up to this level a codec takes less CPU time than the bytes that it saves would, on either host.
const CHEAPEST: Level = Level::WideLz(Effort::Low);

/// A level above this one takes so long that the link would idle, once the backlog has gone. So it also needs
/// the latest reading to be no more than `FADED` times too short. Each handover makes such a passing backlog.
/// The fastest level that both hosts have goes by the average alone.
const STEADY: Level = Level::WideLz(Effort::Medium);
const FADED: u32 = 4;

/// Sockets hold only a few milliseconds, however many cores are idle. So a backlog counts up to this many
/// times over while the workers use only that part of their cores.
const MAX_GAIN: f64 = 4.0;

/// While the destination has this many idle cores, the share of Zstandard grows by a step at each count.
const SPARE_CORES_THERE: f64 = 0.5;
const ZSTD_STEP: f64 = 0.125;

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
    /// What the two hosts' cores allowed the latest frame.
    strongest: Level,
    /// A moving average.
    backlog: Duration,
    frames_since_level: u32,
    /// The share of the frames that the destination has cores to decode with Zstandard, and how far the
    /// next one has been earned.
    zstd_share: f64,
    zstd_credit: f64,
}

impl CodecChoice {
    /// The first frame gets the fastest level.
    pub fn new(features: &BTreeSet<String>) -> Self {
        let ladder = Vec::from_iter(Level::all().filter(|it| it.is_agreed(features)));
        let backlog = ladder.first().map(|&it| backlog_for(it, MAX_FRAME_BYTES));
        Self {
            ladder,
            strongest: CHEAPEST,
            backlog: backlog.unwrap_or_default(),
            frames_since_level: MEMORY,
            zstd_share: 1.0,
            zstd_credit: 0.0,
        }
    }

    /// The level for a frame that looks compressible.
    pub fn choose(&mut self, body_bytes: usize, queues: Queues, cores: Supply) -> Option<Level> {
        self.zstd_credit = self.zstd_credit.fract() + self.zstd_share;
        self.strongest = match () {
            () if cores.is_crowded => CHEAPEST,
            () if self.zstd_credit < 1.0 => Level::WideLz(Effort::High),
            () => Level::Zstd(u8::MAX),
        };
        let spare = (cores.budget as f64 / cores.running.max(1) as f64).clamp(1.0, MAX_GAIN);
        let reading = queues.link.saturating_sub(queues.destination).mul_f64(spare);
        let has_time = |&level: &Level| {
            let needed = backlog_for(level, body_bytes);
            let is_steady = level <= STEADY.max(self.ladder[0]);
            self.backlog >= needed && (is_steady || reading * FADED >= needed)
        };
        let floor = (crate::cpus::x("floor", 0.0) as usize).checked_sub(1).map(|it| self.ladder[it]);
        let chosen = self.allowed().rfind(has_time).max(floor);
        self.backlog = self.backlog - self.backlog / MEMORY + reading / MEMORY;
        match chosen {
            Some(_) => self.frames_since_level = 0,
            None => self.on_raw_frame(),
        }
        chosen
    }

    /// Takes the destination's latest count of its idle cores.
    pub fn on_idle_cores_there(&mut self, cores: f64) {
        self.zstd_share = match cores >= SPARE_CORES_THERE {
            true => (self.zstd_share + ZSTD_STEP).min(1.0),
            false => self.zstd_share / 2.0,
        };
    }

    pub fn on_raw_frame(&mut self) {
        self.frames_since_level = self.frames_since_level.saturating_add(1);
    }

    /// Whether any recent frame had a level. No frame should be large then, since a large one goes raw.
    pub fn is_compressing(&self) -> bool {
        self.frames_since_level < MEMORY
    }

    /// Whether a longer backlog would bring a stronger level than `chosen`.
    pub fn has_stronger_than(&self, chosen: Option<Level>) -> bool {
        self.allowed().next_back() != chosen
    }

    /// The fastest level that both hosts have always is.
    fn allowed(&self) -> impl DoubleEndedIterator<Item = Level> {
        self.ladder.iter().copied().filter(|&level| level <= self.strongest.max(self.ladder[0]))
    }
}

/// The two strongest levels need about three times what a core takes for them. The others need far less:
/// busy cores can keep a link full, and yet build no queue of even one frame.
fn backlog_for(level: Level, body_bytes: usize) -> Duration {
    let nanos_per_kib = match level {
        Level::WideLz(Effort::Least) => 20,
        Level::WideLz(Effort::Low) => 100,
        Level::WideLz(Effort::Medium) => 500,
        Level::WideLz(Effort::High) => 3000,
        Level::Zstd(..=1) => 7000,
        Level::Zstd(_) => 20_000,
    };
    // A large frame that needed more backlog than an ordinary one would keep the next ones large.
    Duration::from_nanos(nanos_per_kib * body_bytes.min(MAX_FRAME_BYTES).div_ceil(1024) as u64)
}

#[cfg(test)]
mod tests {
    use decant_protocol::handshake::{Format, ZeroPages};

    use super::Effort::*;
    use super::Level::*;
    use super::*;

    const FRAME: usize = MAX_FRAME_BYTES;
    const BUSY: Supply = Supply { budget: 8, running: 8, is_crowded: false, is_used_up: false };

    fn ours() -> CodecChoice {
        CodecChoice::new(&Format::ours(ZeroPages::Markers).features())
    }

    fn queues(link_us: u64, destination_us: u64) -> Queues {
        let [link, destination] = [link_us, destination_us].map(Duration::from_micros);
        Queues { link, destination }
    }

    /// The level that frames get once the queues have lasted.
    fn settled(choice: &mut CodecChoice, body_bytes: usize, queues: Queues) -> Option<Level> {
        (0..1000).fold(None, |_, _| choice.choose(body_bytes, queues, BUSY))
    }

    #[test]
    fn a_longer_backlog_brings_a_stronger_level_whatever_came_before() {
        let all = Vec::from_iter([None].into_iter().chain(Level::all().map(Some)));
        for (body_bytes, earlier_us) in [(FRAME, 0), (2 * FRAME, 0), (FRAME, 10_000_000)] {
            let chosen = [5, 20, 60, 1000, 2000, 5000, 20_000].map(|link_us| {
                let choice = &mut ours();
                settled(choice, body_bytes, queues(earlier_us, 0));
                let level = settled(choice, body_bytes, queues(link_us, 0));
                assert_eq!(choice.is_compressing(), level.is_some());
                level
            });
            assert_eq!(chosen[..], all);
        }
    }

    #[test]
    fn a_shorter_frame_gets_a_stronger_level() {
        assert_eq!(settled(&mut ours(), FRAME / 16, queues(500, 0)), Some(Zstd(1)));
    }

    #[test]
    fn the_level_holds_through_a_brief_gap_or_surge_in_the_backlog() {
        for (link_us, choice) in [0, 2000].into_iter().zip(&mut [ours(), ours()]) {
            let before = settled(choice, FRAME, queues(1200, 0));
            assert!((0..15).all(|_| choice.choose(FRAME, queues(link_us, 0), BUSY) == before));
        }
    }

    #[test]
    fn a_backlog_that_has_gone_brings_no_slow_level() {
        let choice = &mut ours();
        assert_eq!(settled(choice, FRAME, queues(20_000, 0)), Some(Zstd(3)));
        let levels = [3000, 1000, 500, 0].map(|us| choice.choose(FRAME, queues(us, 0), BUSY));
        assert_eq!(levels, [Zstd(3), Zstd(1), WideLz(High), WideLz(Medium)].map(Some));
        let only_zstd = &mut CodecChoice::new(&["zstd".into()].into());
        assert_eq!(only_zstd.choose(FRAME, queues(0, 0), BUSY), Some(Zstd(1)));
    }

    #[test]
    fn a_destination_that_is_behind_is_given_nothing_to_decode() {
        assert_eq!(settled(&mut ours(), FRAME, queues(5000, 20_000)), None);
    }

    #[test]
    fn idle_cores_bring_a_stronger_level_and_tenants_that_want_them_the_cheapest() {
        let level = |cores| {
            let choice = &mut ours();
            (0..1000).fold(None, |_, _| choice.choose(FRAME, queues(2000, 0), cores))
        };
        let supplies = [BUSY, Supply { budget: 32, ..BUSY }, Supply { is_crowded: true, ..BUSY }];
        assert_eq!(supplies.map(level), [WideLz(High), Zstd(1), WideLz(Low)].map(Some));
    }

    #[test]
    fn a_destination_gets_as_much_zstandard_as_it_has_idle_cores_for() {
        let choice = &mut ours();
        settled(choice, FRAME, queues(5000, 0));
        let mut percent_after = |counts: &[f64]| {
            counts.iter().for_each(|&idle| choice.on_idle_cores_there(idle));
            (0..100)
                .filter(|_| choice.choose(FRAME, queues(5000, 0), BUSY) == Some(Zstd(1)))
                .count()
        };
        let counts: [&[f64]; 4] = [&[], &[0.1], &[0.0; 20], &[3.0; 8]];
        assert_eq!(counts.map(&mut percent_after), [100, 50, 0, 100]);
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
            [Some(Zstd(3)), Some(WideLz(Least)), Some(WideLz(High)), None]
        );
    }

    /// The seconds that `cores` take to send a database's memory, if a written byte costs `write_ns`, and
    /// the share of it that goes raw. After every 14 frames comes one of a page of noise. The sockets
    /// hold 5 ms, and are read every 2 ms. The path allows large frames.
    fn send(mut choice: CodecChoice, link_gbit: f64, cores: f64, write_ns: f64) -> (f64, f64) {
        let (mut now, mut drained_at, mut read_at) = (0.0, 0.0_f64, 0.0);
        let (mut frames, mut sent, mut raw, mut queues) = (0, 0, 0, Queues::default());
        while sent < 4 << 30 {
            if now >= read_at + 2e-3 {
                (queues.link, read_at) = (Duration::from_secs_f64(drained_at - now), now);
            }
            frames += 1;
            if frames % 14 == 0 {
                choice.on_raw_frame();
            }
            let body_bytes = if choice.is_compressing() { FRAME } else { 2 * FRAME };
            let level = choice.choose(body_bytes, queues, BUSY).filter(|_| body_bytes == FRAME);
            let (share, codec_ns) = match level {
                None => (1.0, 0.0),
                Some(WideLz(Least)) => (0.70, 0.15),
                Some(WideLz(Low)) => (0.58, 0.21),
                Some(WideLz(Medium)) => (0.49, 0.34),
                Some(WideLz(High)) => (0.45, 0.53),
                Some(Zstd(_)) => (0.33, 1.9),
            };
            (sent, raw) = (sent + body_bytes, raw + level.map_or(body_bytes, |_| 0));
            drained_at += share * body_bytes as f64 * 8e-9 / link_gbit;
            now += (codec_ns + share * write_ns) * body_bytes as f64 * 1e-9 / cores;
            (now, drained_at) = (now.max(drained_at - 5e-3), drained_at.max(now));
        }
        (drained_at, raw as f64 / sent as f64)
    }

    #[test]
    fn it_gains_what_the_cores_allow_and_loses_nothing_where_they_are_the_limit() {
        for (link_gbit, cores, write_ns, most) in [
            (100.0, 1.0, 0.2, 1.02),
            (25.0, 1.0, 1.0, 1.02),
            (25.0, 1.0, 0.2, 0.95),
            (25.0, 4.0, 0.7, 0.6),
            (10.0, 4.0, 0.7, 0.45),
            (1.0, 1.0, 0.7, 0.34),
        ] {
            let [(on, _), (off, _)] = [ours(), CodecChoice::new(&BTreeSet::new())]
                .map(|choice| send(choice, link_gbit, cores, write_ns));
            assert!(on / off <= most, "{} at {link_gbit} Gbit/s on {cores} cores", on / off);
        }
    }

    #[test]
    fn hardly_a_frame_goes_raw_into_a_link_that_compressed_ones_can_fill() {
        for cores in [3.0, 3.5, 4.0, 6.0, 8.0] {
            let (_, raw_share) = send(ours(), 25.0, cores, 0.7);
            assert!(raw_share < 0.01, "{raw_share} on {cores} cores");
        }
    }
}
