//! Many runs side by side, and what came of them.

use std::fmt;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use serde::Serialize;

use crate::checker::Violation;
use crate::world::World;

/// What came of a range of seeds.
#[derive(Debug, Default, Serialize)]
pub struct Summary {
    /// Whether no promise was broken.
    pub ok: bool,
    /// How many seeds were run.
    pub runs: u64,
    /// How many faults struck.
    pub faults_fired: u64,
    /// In how many runs the VM ended up running on the destination.
    pub moved: u64,
    /// In how many it ended up running on the source.
    pub stayed: u64,
    /// The seconds that passed in all runs together.
    pub simulated_s: u64,
    /// At most one for each run, by seed.
    pub violations: Vec<Violation>,
}

/// Runs these seeds on so many threads, or until about `max_violations` have been found.
pub fn simulate(seeds: Range<u64>, threads: usize, max_violations: u64) -> Summary {
    let (next, found) = (AtomicU64::new(seeds.start), AtomicU64::new(0));
    let work = || {
        let mut summary = Summary::default();
        while found.load(Relaxed) < max_violations
            && let seed = next.fetch_add(1, Relaxed)
            && seeds.contains(&seed)
        {
            let run = run(&mut World::new(seed, false), seed);
            found.fetch_add(run.violations.len() as u64, Relaxed);
            summary = summary.and(run);
        }
        summary
    };
    std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..threads).map(|_| scope.spawn(work)));
        let summaries =
            threads.into_iter().map(|thread| thread.join().expect("a run catches its panic"));
        summaries.fold(Summary::default(), Summary::and)
    })
}

/// Runs one seed, and gives a line for each thing that happened.
pub fn trace(seed: u64) -> Vec<String> {
    let mut world = World::new(seed, true);
    run(&mut world, seed);
    world.env.trace.unwrap_or_default()
}

fn run(world: &mut World, seed: u64) -> Summary {
    if catch_unwind(AssertUnwindSafe(|| world.run())).is_err() {
        world.env.checker.violate(0, "the run panicked");
    }
    let broken = world.env.checker.broken.take();
    Summary {
        ok: broken.is_none(),
        runs: 1,
        faults_fired: world.faults_fired.into(),
        moved: world.has_moved().into(),
        stayed: world.has_stayed().into(),
        simulated_s: world.env.now.as_secs(),
        violations: Vec::from_iter(broken.map(|(promise, detail)| Violation {
            promise,
            seed,
            detail,
        })),
    }
}

impl Summary {
    fn and(mut self, other: Self) -> Self {
        self.runs += other.runs;
        self.faults_fired += other.faults_fired;
        self.moved += other.moved;
        self.stayed += other.stayed;
        self.simulated_s += other.simulated_s;
        self.violations.extend(other.violations);
        self.violations.sort_by_key(|violation| violation.seed);
        Self { ok: self.violations.is_empty(), ..self }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for Violation { promise, seed, detail } in &self.violations {
            writeln!(f, "seed {seed}: promise {promise} is broken: {detail}")?;
        }
        let Self { runs, faults_fired, moved, stayed, simulated_s, violations, .. } = self;
        write!(f, "{runs} runs, {faults_fired} faults, {simulated_s} simulated seconds; ")?;
        write!(f, "{moved} VMs moved, {stayed} stayed; {} violations", violations.len())
    }
}
