//! Every order in which a guest, its disk, the scans, the workers and the network can treat one page of a
//! compared chunk. The accounts are the real ones, and the scans' steps are those of the engine's dirty log.

use std::collections::HashSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use decant_protocol::backlog::Backlog;
use decant_protocol::delta::{Digest, Hasher};
use decant_protocol::digests::{ChunkDigests, ZEROS};
use decant_protocol::page_versions::PageVersions;
use decant_protocol::pages::{Fill, Run};
use decant_protocol::{BatchId, PAGE_BYTES, PageSet, Round, Span, StreamId};
use rand::SeedableRng;
use rand::seq::IteratorRandom;
use rand_xoshiro::Xoshiro256PlusPlus;

const PAGE: Span = Span::page(0);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Bug {
    ComparedBeforeProtected,
    ComparedBeforeDisks,
    DigestFromLivePage,
    RetransmissionKeepsDigest,
    ForgottenAfterTheRead,
    UnmappedChunkTrusted,
}

/// A step of a scan.
#[derive(Clone, Copy, PartialEq, Hash)]
enum Step {
    Protect,
    RequestDrain,
    AwaitDrain,
    FindData,
    Compare,
    EndComparing,
    Queue,
}

/// A batch on its way.
#[derive(Clone, Copy, PartialEq, Hash)]
struct Flight {
    id: BatchId,
    round: Round,
    is_retransmission: bool,
    stage: Stage,
}

#[derive(Clone, Copy, PartialEq, Hash)]
enum Stage {
    Taken,
    Begun,
    Read(bool),
    Sent(bool),
    Placed,
}

/// The page holds zeros (`false`) or something else.
#[derive(Clone, Hash)]
struct World {
    live: bool,
    is_protected: bool,
    is_mapped: bool,
    /// A disk read has pinned the page; `is_awaited` if a drain waits for it.
    is_pinned: bool,
    is_awaited: bool,
    /// `None` once the chunk is tracked by page.
    digests: Option<ChunkDigests>,
    scan: &'static [Step],
    is_found_dirty: bool,
    backlog: Backlog,
    flights: Vec<Flight>,
    has_retransmitted: bool,
    versions: PageVersions,
    staged: bool,
    is_listed_clean: bool,
}

fn digest(contents: bool) -> Digest {
    [contents.into(); _]
}

impl World {
    /// With a chunk that is protected whole, and with one that is not protected.
    fn starts() -> Vec<Self> {
        use Step::*;
        vec![
            Self::new(&[Protect, FindData, RequestDrain, AwaitDrain, Queue]),
            Self::new(&[FindData, Queue]),
        ]
    }

    fn is_stale(&self) -> bool {
        self.is_listed_clean && self.staged != self.live
    }

    fn is_clean_by_digest(&self) -> bool {
        self.is_listed_clean && !self.is_protected
    }

    fn new(scan: &'static [Step]) -> Self {
        Self {
            live: true,
            is_protected: false,
            is_mapped: true,
            is_pinned: false,
            is_awaited: false,
            digests: Some(ChunkDigests::new(PAGE)),
            scan,
            is_found_dirty: false,
            backlog: Backlog::new(PageSet::empty(PAGE.end)),
            flights: Vec::new(),
            has_retransmitted: false,
            versions: PageVersions::fresh(),
            staged: false,
            is_listed_clean: false,
        }
    }

    fn successors(&self, last_round: Round, bug: Option<Bug>) -> Vec<Self> {
        let mut all = Vec::new();
        let mut allow = |is_possible: bool, act: &dyn Fn(&mut Self)| {
            if is_possible {
                all.push(self.clone());
                act(all.last_mut().unwrap());
            }
        };
        let (runs, is_idle) = (self.backlog.round().is_precopy(), self.scan.is_empty());
        let touch = |it: &mut Self| (it.is_protected, it.is_mapped) = (false, true);
        allow(runs, &|it| {
            touch(it);
            it.live = !it.live;
        });
        allow(runs && !self.is_pinned, &|it| {
            touch(it);
            it.is_pinned = true;
        });
        allow(self.is_pinned, &|it| {
            (it.live, it.is_pinned, it.is_awaited) = (!it.live, false, false)
        });
        allow(self.digests.is_some() && is_idle, &|it| {
            (it.is_protected, it.is_mapped) = (false, false)
        });

        for goes_over in [false, true] {
            allow(is_idle && self.backlog.round() < last_round, &|it| {
                it.begin_scan(goes_over, bug)
            });
        }
        let may_step =
            self.scan.first().is_some_and(|&it| it != Step::AwaitDrain || !self.is_awaited);
        allow(may_step, &Self::step);
        allow(runs && self.backlog.peek().is_some(), &Self::take_batch);
        (0..self.flights.len()).for_each(|index| allow(true, &|it| it.fly(index, bug)));
        allow(runs && !self.has_retransmitted && self.backlog.has_unacknowledged(), &|it| {
            it.has_retransmitted = true;
            it.backlog.retransmit(|_| true);
        });
        allow(runs && is_idle && !self.is_pinned, &|it| drop(it.backlog.pause()));
        allow(!runs && !self.backlog.is_last_scan_done(), &|it| it.last_scan(bug));
        all
    }

    fn may_be_written(&self, bug: Option<Bug>) -> bool {
        !self.is_protected && (self.is_mapped || bug != Some(Bug::UnmappedChunkTrusted))
    }

    /// Once the chunk is tracked by page, whatever may have been written is dirty.
    fn differs(&self) -> bool {
        self.digests.as_ref().is_none_or(|it| !it.is_clean(PAGE.start, digest(self.live)))
    }

    fn begin_scan(&mut self, goes_over: bool, bug: Option<Bug>) {
        use Step::*;
        self.backlog.next_round();
        self.scan = match bug {
            _ if !self.may_be_written(bug) => &[],
            _ if self.digests.is_none() => &[Protect, FindData, RequestDrain, AwaitDrain, Queue],
            _ if !goes_over => &[Compare, Queue],
            Some(Bug::ComparedBeforeProtected) => {
                &[Compare, Protect, RequestDrain, AwaitDrain, EndComparing, Queue]
            }
            Some(Bug::ComparedBeforeDisks) => {
                &[Protect, Compare, RequestDrain, AwaitDrain, EndComparing, Queue]
            }
            _ => &[Protect, RequestDrain, AwaitDrain, Compare, EndComparing, Queue],
        };
    }

    fn step(&mut self) {
        let step = *self.scan.split_off_first().unwrap();
        match step {
            Step::Protect => (self.is_protected, self.is_mapped) = (true, true),
            Step::RequestDrain => self.is_awaited = self.is_pinned,
            Step::AwaitDrain => {}
            Step::Compare if !self.differs() => {}
            Step::Compare | Step::FindData => self.is_found_dirty = true,
            Step::EndComparing => self.digests = None,
            Step::Queue => {
                if std::mem::take(&mut self.is_found_dirty) {
                    self.digests.iter_mut().for_each(|it| it.on_queued(PAGE, self.backlog.round()));
                    self.backlog.mark_dirty(PAGE);
                }
                self.backlog.cut(PAGE);
            }
        }
    }

    fn last_scan(&mut self, bug: Option<Bug>) {
        let dirty = (self.may_be_written(bug) && self.differs()).then_some(PAGE);
        self.backlog.finalize_range(PAGE, dirty.as_slice());
        self.is_listed_clean = self.backlog.take().is_some();
    }

    fn take_batch(&mut self) {
        let batch = self.backlog.take().unwrap();
        let (round, is_retransmission) = (batch.round, batch.is_retransmission);
        let id = self.backlog.on_sent(StreamId(0), batch);
        self.flights.push(Flight { id, round, is_retransmission, stage: Stage::Taken });
    }

    fn fly(&mut self, index: usize, bug: Option<Bug>) {
        let Flight { id, round, is_retransmission, stage } = self.flights[index];
        let is_unseen = is_retransmission && bug == Some(Bug::RetransmissionKeepsDigest);
        let is_late = bug == Some(Bug::ForgottenAfterTheRead);
        let digests = self.digests.as_mut().filter(|_| !is_unseen);
        self.flights[index].stage = match stage {
            Stage::Taken => {
                if let Some(digests) = digests.filter(|_| !is_late) {
                    digests.begin_read(PAGE.start, round);
                }
                Stage::Begun
            }
            Stage::Begun => Stage::Read(self.live),
            Stage::Read(copy) => {
                if let Some(digests) = digests {
                    if is_late {
                        digests.begin_read(PAGE.start, round);
                    }
                    let hashed =
                        if bug == Some(Bug::DigestFromLivePage) { self.live } else { copy };
                    digests.end_read(PAGE.start, round, digest(hashed));
                }
                Stage::Sent(copy)
            }
            Stage::Sent(copy) => {
                let claims = self.versions.claim(Run { span: PAGE, fill: Fill::Data }, round);
                claims.unwrap().iter().for_each(|_| self.staged = copy);
                Stage::Placed
            }
            Stage::Placed => {
                self.flights.remove(index);
                return drop(self.backlog.on_ack(id));
            }
        };
    }
}

/// Counts the states of two rounds in which a digest has the page listed as clean. `None` if it is stale
/// in any.
fn explore(bug: Option<Bug>) -> Option<usize> {
    let (mut open, mut seen, mut vouched) = (World::starts(), HashSet::new(), 0);
    while let Some(world) = open.pop() {
        if world.is_stale() {
            return None;
        }
        vouched += usize::from(world.is_clean_by_digest());
        let is_new =
            |it: &World| seen.insert(BuildHasherDefault::<DefaultHasher>::new().hash_one(it));
        open.extend(world.successors(Round(2), bug).into_iter().filter(is_new));
    }
    println!("{} states", seen.len());
    Some(vouched)
}

#[test]
fn a_page_that_is_listed_as_clean_is_never_stale_in_two_rounds() {
    assert!(explore(None) > Some(0));
}

/// Three rounds have too many states to visit them all.
#[test]
fn a_page_that_is_listed_as_clean_is_never_stale_on_random_walks_through_more_rounds() {
    let (mut random, mut vouched) = (Xoshiro256PlusPlus::seed_from_u64(1), 0);
    for last_round in [3, 4].map(Round).repeat(10_000) {
        let mut choices = World::starts();
        while let Some(world) = choices.into_iter().choose(&mut random) {
            assert!(!world.is_stale());
            vouched += usize::from(world.is_clean_by_digest());
            let is_over = world.backlog.is_last_scan_done() && world.flights.is_empty();
            // Most walks would otherwise pause at once, with the page still owed.
            let may_pause =
                world.backlog.round() >= last_round && !world.backlog.has_unacknowledged();
            choices = world.successors(last_round, None);
            choices.retain(|it| !is_over && (may_pause || it.backlog.round().is_precopy()));
        }
    }
    assert!(vouched > 100, "{vouched}");
}

#[test]
fn without_any_one_rule_a_page_is_stale() {
    for bug in [
        Bug::ComparedBeforeProtected,
        Bug::ComparedBeforeDisks,
        Bug::DigestFromLivePage,
        Bug::RetransmissionKeepsDigest,
        Bug::ForgottenAfterTheRead,
        Bug::UnmappedChunkTrusted,
    ] {
        assert_eq!(explore(Some(bug)), None, "{bug:?}");
    }
}

#[test]
fn zeros_have_one_digest_under_any_key() {
    for _ in 0..8 {
        assert_eq!(Hasher::new(&rand::random()).hash(&[0; PAGE_BYTES]).digest(), ZEROS);
    }
}
