//! Chooses a codec for each frame, so that compression takes only time in which the link is busy anyway.
//! No I/O: queues and CPU times go in.
//!
//! A frame gets the strongest codec that will be done well before the link's backlog has drained.
//! Nothing counts the cores. If this host has too few, the backlog shrinks and frames get a faster
//! codec. If the destination has too few, frames queue there, and that counts against the backlog.
//!
//! With no backlog, this host's CPUs are the limit. The fastest codec is still used if it costs less
//! than encrypting and writing the bytes that it saves.

use std::collections::BTreeSet;
use std::time::Duration;

use decant_protocol::compression::Codec;

/// A byte on the wire costs about this many times its share of the write call, with the qdisc's
/// timers, TCP's acknowledgements and the destination's read.
const TCP_OVERHEAD: f64 = 2.5;

/// While the fastest codec does not pay, it is tried on one frame in so many.
const PROBE_INTERVAL: u32 = 64;

/// The weight that a cost's history keeps at each new sample.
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
    /// The codecs that both hosts have, fastest first.
    ladder: Vec<Codec>,
    /// Of a byte that is encrypted and written, and of one that the fastest codec saves.
    writing: Cost,
    saving: Cost,
    frames_since_probe: u32,
}

/// CPU time for each byte, as two moving sums.
#[derive(Default)]
struct Cost {
    seconds: f64,
    bytes: f64,
}

impl CodecChoice {
    pub fn new(features: &BTreeSet<String>) -> Self {
        let has = |codec: Codec| features.contains(codec.feature());
        // That codec saves as much as LZ4, in about half the time.
        let is_outdone = |codec| codec == Codec::Lz4 && has(Codec::WordLzZstd);
        let ladder = Codec::ALL.into_iter().filter(|&it| has(it) && !is_outdone(it)).collect();
        Self { ladder, writing: Cost::default(), saving: Cost::default(), frames_since_probe: 0 }
    }

    pub fn choose(&mut self, body_bytes: usize, queues: Queues) -> Option<Codec> {
        let slack = queues.link.saturating_sub(queues.destination);
        let fits = |&codec: &Codec| slack >= slack_needed(codec, body_bytes);
        self.frames_since_probe += 1;
        let is_fastest_due = self.frames_since_probe >= PROBE_INTERVAL || self.does_fastest_pay();
        let chosen = self.ladder.iter().copied().rfind(fits);
        let chosen = chosen.or(self.ladder.first().copied().filter(|_| is_fastest_due));
        if chosen.is_some() || self.ladder.is_empty() {
            self.frames_since_probe = 0;
        }
        chosen
    }

    /// Whether a longer backlog would bring a stronger codec than `chosen`.
    pub fn has_stronger_than(&self, chosen: Option<Codec>) -> bool {
        self.ladder.last().copied() != chosen
    }

    pub fn on_compressed(&mut self, codec: Codec, saved_bytes: usize, cpu_time: Duration) {
        if self.ladder.first() == Some(&codec) {
            self.saving.add(saved_bytes, cpu_time);
        }
    }

    pub fn on_written(&mut self, bytes: usize, cpu_time: Duration) {
        self.writing.add(bytes, cpu_time);
    }

    /// True until both costs have a sample.
    fn does_fastest_pay(&self) -> bool {
        let Self { saving, writing, .. } = self;
        saving.seconds * writing.bytes <= TCP_OVERHEAD * writing.seconds * saving.bytes
    }
}

impl Cost {
    fn add(&mut self, bytes: usize, cpu_time: Duration) {
        self.seconds = DECAY * self.seconds + cpu_time.as_secs_f64();
        self.bytes = DECAY * self.bytes + bytes as f64;
    }
}

/// Two to three times what a core takes, since the backlog is a rough figure and the core may be slow.
fn slack_needed(codec: Codec, body_bytes: usize) -> Duration {
    let nanos_per_kib = match codec {
        Codec::WordLz => 600,
        Codec::WordLzZstd => 1800,
        Codec::Lz4 => 3000,
        Codec::Zstd => 6000,
    };
    Duration::from_nanos(nanos_per_kib * body_bytes.div_ceil(1024) as u64)
}

#[cfg(test)]
mod tests {
    use decant_protocol::handshake::{Format, ZeroPages};

    use super::Codec::*;
    use super::*;

    const FRAME: usize = 512 << 10;

    fn ours() -> CodecChoice {
        CodecChoice::new(&Format::ours(ZeroPages::Markers).features())
    }

    /// One that has found a written byte to cost 1 ns, and a saved one `saving_ns`.
    fn with_costs(saving_ns: u64) -> CodecChoice {
        let mut choice = ours();
        choice.on_written(1000, Duration::from_micros(1));
        choice.on_compressed(WordLz, 1000, Duration::from_micros(saving_ns));
        choice.on_compressed(Zstd, 1, Duration::from_secs(1));
        choice
    }

    fn queues(link_us: u64, destination_us: u64) -> Queues {
        let [link, destination] = [link_us, destination_us].map(Duration::from_micros);
        Queues { link, destination }
    }

    #[test]
    fn a_longer_backlog_or_a_shorter_frame_brings_a_stronger_codec() {
        let chosen = [0, 500, 2000, 5000].map(|us| with_costs(3).choose(FRAME, queues(us, 0)));
        assert_eq!(chosen, [None, Some(WordLz), Some(WordLzZstd), Some(Zstd)]);
        assert_eq!(ours().choose(FRAME / 16, queues(500, 0)), Some(Zstd));
    }

    #[test]
    fn sockets_that_are_full_because_the_destination_is_behind_are_no_backlog() {
        assert_eq!(with_costs(3).choose(FRAME, queues(5000, 20_000)), None);
    }

    #[test]
    fn with_no_backlog_the_fastest_codec_is_used_if_it_saves_cpu_and_otherwise_only_probed() {
        let compressed = |mut choice: CodecChoice| {
            let frames = 0..2 * PROBE_INTERVAL;
            frames.filter(|_| choice.choose(FRAME, queues(0, 0)) == Some(WordLz)).count()
        };
        assert_eq!([ours(), with_costs(2), with_costs(3)].map(compressed), [128, 128, 2]);
    }

    #[test]
    fn only_codecs_that_both_hosts_have_are_chosen() {
        let choose = |features: &[&str]| {
            let mut choice = CodecChoice::new(&features.iter().map(|&it| it.into()).collect());
            let chosen = choice.choose(FRAME, queues(50_000, 0));
            assert!(!choice.has_stronger_than(chosen));
            chosen
        };
        assert_eq!([choose(&["lz4", "deltas"]), choose(&["deltas"])], [Some(Lz4), None]);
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
                Some(WordLz) => (0.62, 0.22),
                Some(WordLzZstd) => (0.46, 0.71),
                Some(Lz4 | Zstd) => (0.33, 1.9),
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
