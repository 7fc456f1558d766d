//! Every state that the seeding of one qcow2 disk reaches under the real [`Machine`].
//!
//! At any moment the guest writes or discards, QEMU writes its tables out, the mirror does its work, someone
//! removes a bitmap, and the agent fails or dies. A read of the agent's has three steps, and so can be torn.

use std::collections::HashSet;
use std::time::Duration;

use super::machine::{Answer, Bug, Machine, MirrorSigns, SMALL_PASS_BYTES, Slot, Step};

const BLOCKS: usize = 2;

/// How often the guest writes or discards.
const GUEST_REQUESTS: u8 = 2;

/// What a block holds. 0 is zeros, and each write of the guest's has a number of its own.
type Value = u8;

/// A flag for each block.
type Bits = [bool; BLOCKS];

/// Each block's cluster in the image's file.
type Table = [Option<usize>; BLOCKS];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Job {
    None,
    /// It has yet to record any write.
    Starting,
    Running,
    Pausing,
    Held,
}

/// How far the agent is with a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Transfer {
    Listed,
    LookedUp(Option<usize>),
    Read(Value),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    clusters: [Value; BLOCKS],
    /// As QEMU has it, and as the file has it.
    table: Table,
    stored_table: Table,
    requests: u8,
    /// A request that has changed this block, and has yet to be recorded.
    unrecorded: Option<usize>,
    bitmaps: [Option<Bits>; 2],
    kept: Option<Bits>,
    job: Job,
    job_dirty: Bits,
    is_serving: bool,
    /// Whether an export was removed beside a job that ran.
    has_hung: bool,
    /// What the mirror has read, and not yet written.
    mirrored: Option<(usize, Value)>,
    transfers: [Option<Transfer>; BLOCKS],
    copy: [Value; BLOCKS],
    /// `None` once the seeding has failed.
    machine: Option<Machine>,
}

impl World {
    fn new(ends_in_mirror: bool, bug: Option<Bug>) -> Self {
        Self {
            clusters: [9, 0],
            // The guest's latest write before the seeding has not reached the file's table.
            table: [Some(0), None],
            stored_table: [None; BLOCKS],
            requests: 0,
            unrecorded: None,
            bitmaps: [None; 2],
            kept: None,
            job: Job::None,
            job_dirty: Bits::default(),
            is_serving: true,
            has_hung: false,
            mirrored: None,
            transfers: [None; BLOCKS],
            copy: [0; BLOCKS],
            machine: Some(Machine::new(ends_in_mirror, bug)),
        }
    }

    fn value(&self, block: usize) -> Value {
        self.table[block].map_or(0, |cluster| self.clusters[cluster])
    }

    fn with(&self, change: impl FnOnce(&mut Self)) -> Self {
        let mut next = self.clone();
        change(&mut next);
        next
    }

    fn guests_steps(&self) -> Vec<Self> {
        if let Some(block) = self.unrecorded {
            return vec![self.with(|world| {
                world
                    .bitmaps
                    .iter_mut()
                    .chain([&mut world.kept])
                    .flatten()
                    .for_each(|bits| bits[block] = true);
                world.job_dirty[block] |= !matches!(world.job, Job::None | Job::Starting);
                world.unrecorded = None;
            })];
        }
        let request = |block: usize, is_discard: bool| {
            self.with(|world| {
                (world.requests, world.unrecorded) = (world.requests + 1, Some(block));
                // A cluster that a discard has freed is the first to be used again.
                let free = (0..BLOCKS).find(|&cluster| !world.table.contains(&Some(cluster)));
                world.table[block] = world.table[block].or(free).filter(|_| !is_discard);
                world.table[block].inspect(|&cluster| world.clusters[cluster] = world.requests);
            })
        };
        let blocks = (0..BLOCKS).filter(|_| self.requests < GUEST_REQUESTS);
        blocks.flat_map(|block| [request(block, false), request(block, true)]).collect()
    }

    fn qemus_steps(&self) -> Vec<Self> {
        let mut all = vec![self.with(|world| world.stored_table = world.table)];
        match (self.job, self.mirrored) {
            (_, Some((block, value))) => {
                all.push(self.with(|world| (world.copy[block], world.mirrored) = (value, None)));
            }
            (Job::Starting, _) => all.push(self.with(|world| world.job = Job::Running)),
            (Job::Pausing, _) => all.push(self.with(|world| world.job = Job::Held)),
            (Job::Running, _) => {
                all.extend((0..BLOCKS).filter(|&block| self.job_dirty[block]).map(|block| {
                    let mirrored = Some((block, self.value(block)));
                    self.with(|world| (world.job_dirty[block], world.mirrored) = (false, mirrored))
                }));
            }
            (Job::None | Job::Held, _) => {}
        }
        all
    }

    /// The guard of an agent that stands still sweeps, and that agent may then go on.
    fn faults(&self) -> Vec<Self> {
        let sweep = |slot: usize| self.with(|world| world.bitmaps[slot] = None);
        match self.machine.as_ref().and_then(Machine::step) {
            Some(_) => vec![self.with(|world| world.machine = None), sweep(0), sweep(1)],
            None => Vec::new(),
        }
    }

    fn agents_steps(&self) -> Vec<Self> {
        let Some(step) = self.machine.as_ref().and_then(Machine::step) else { return Vec::new() };
        let answered = |answer: Answer, change: &dyn Fn(&mut Self)| {
            self.with(|world| {
                world.has_hung |= matches!(step, Step::List(_) | Step::Rest)
                    && !matches!(world.job, Job::None | Job::Held);
                change(world);
                world.machine.take_if(|machine| machine.answer(answer).is_err());
            })
        };
        let done = |change: &dyn Fn(&mut Self)| vec![answered(Answer::Done, change)];
        let bitmap = |slot: Slot| self.bitmaps[slot as usize];
        // A block may stand for little, or for so much that another pass follows.
        let list = |bits: Bits| {
            let count = bits.iter().filter(|&&bit| bit).count() as u64;
            let transfers = bits.map(|bit| bit.then_some(Transfer::Listed));
            let listed =
                |bytes| answered(Answer::Listed(bytes), &|world| world.transfers = transfers);
            [1, 2 * SMALL_PASS_BYTES, 4 * SMALL_PASS_BYTES].map(|unit| listed(count * unit)).into()
        };
        let failed = || vec![self.with(|world| world.machine = None)];
        match step {
            Step::Record(slot) => {
                done(&|world| world.bitmaps[slot as usize] = Some(Bits::default()))
            }
            Step::Map => list(self.table.map(|cluster| cluster.is_some())),
            Step::List(slot) => bitmap(slot).map_or_else(failed, list),
            Step::Drop(slot) => done(&|world| world.bitmaps[slot as usize] = None),
            Step::Flush => done(&|world| world.stored_table = world.table),
            Step::Send if self.transfers == [None; BLOCKS] => done(&|_| {}),
            Step::Send => {
                (0..BLOCKS).map(|block| self.with(|world| world.transfer(block))).collect()
            }
            Step::StartMirror => done(&|world| world.job = Job::Starting),
            Step::Look(_) => {
                let (is_recording, is_held) = (self.job != Job::Starting, self.job == Job::Held);
                let signs = MirrorSigns { is_recording, is_held, copied_bytes: 0 };
                vec![answered(Answer::Mirror(signs, Duration::ZERO), &|_| {})]
            }
            Step::Hold => done(&|world| world.job = Job::Pausing),
            Step::Rest => done(&|world| world.is_serving = false),
            Step::Release => done(&|world| world.job = Job::Running),
            Step::Keep(slot) if bitmap(slot).is_none() => failed(),
            Step::Keep(slot) => done(&|world| world.kept = bitmap(slot)),
        }
    }

    fn transfer(&mut self, block: usize) {
        self.transfers[block] = match self.transfers[block] {
            None => None,
            Some(Transfer::Listed) => Some(Transfer::LookedUp(self.stored_table[block])),
            Some(Transfer::LookedUp(cluster)) => {
                Some(Transfer::Read(cluster.map_or(0, |cluster| self.clusters[cluster])))
            }
            Some(Transfer::Read(value)) => {
                self.copy[block] = value;
                None
            }
        };
    }

    fn is_complete(&self) -> bool {
        self.machine.as_ref().is_some_and(|machine| machine.step().is_none())
    }

    fn broken_promise(&self) -> Option<&'static str> {
        let is_accounted_for = |block: usize| {
            let on_its_way = self.mirrored.filter(|mirrored| mirrored.0 == block);
            on_its_way.map_or(self.copy[block], |(_, value)| value) == self.value(block)
                || self.unrecorded == Some(block)
                || self.job_dirty[block]
                || self.kept.is_some_and(|bits| bits[block])
        };
        if !self.is_complete() {
            None
        } else if !(0..BLOCKS).all(is_accounted_for) {
            Some("a write is lost")
        } else if self.has_hung || self.is_serving && self.job != Job::None {
            Some("an export is removed beside a job")
        } else if self.bitmaps != [None; 2] {
            Some("a bitmap is left")
        } else {
            (self.job != Job::Running && self.kept.is_none()).then_some("nothing records")
        }
    }
}

fn check(ends_in_mirror: bool, bug: Option<Bug>) -> HashSet<&'static str> {
    let (mut open, mut seen) = (vec![World::new(ends_in_mirror, bug)], HashSet::new());
    while let Some(world) = open.pop() {
        if world.machine.is_some() && seen.insert(world.clone()) {
            let next =
                [World::guests_steps, World::qemus_steps, World::agents_steps, World::faults];
            open.extend(next.iter().flat_map(|steps| steps(&world)));
        }
    }
    let mut broken = HashSet::from_iter(seen.iter().filter_map(World::broken_promise));
    broken.extend((!seen.iter().any(World::is_complete)).then_some("no seeding completes"));
    broken
}

#[test]
fn a_seeding_that_completes_has_lost_no_write() {
    assert_eq!([check(true, None), check(false, None)], [HashSet::new(), HashSet::new()]);
}

#[test]
fn the_model_catches_each_broken_rule() {
    use Bug::*;
    for bug in
        [BitmapLate, BitmapGap, ReadBeforeFreeze, MirrorNotHeld, TablesUnflushed, LastPassSkipped]
    {
        assert!(check(true, Some(bug)).contains("a write is lost"), "{bug:?}");
    }
}
