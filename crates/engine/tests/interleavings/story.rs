//! One postcopy: late rounds, a verdict, pushes and fetches race with the guest and with a kill.

use std::sync::Arc;

use decant_protocol::delta::Hasher;
use decant_protocol::pages::{Builder, Fill, Pages, Run};
use decant_protocol::{CHUNK_PAGES, PAGE_BYTES, Page, PageSet, Round, Span};
use shuttle::rand::{Rng, thread_rng};
use shuttle::sync::mpsc;
use shuttle::thread;

use crate::machine::{ALL, Handle, Machine};
use crate::stage::{Placement, Publish, Stage};
use crate::{Bug, Rare};

/// Sent in round 2 and not written since, so the verdict keeps it.
const CLEAN: Page = 0;
/// Written again before the pause.
const DIRTY: Page = 1;
/// Held data in precopy, and zeros at the pause.
const CLEARED: Page = 2;
/// The same, but only a late frame has the data.
const CLEARED_UNSEEN: Page = 3;
/// Alone in a chunk that has no memory.
const HOLE: Page = CHUNK_PAGES;

/// The pages that the guest uses, and what they held at the pause. All others are clean zeros.
const AT_PAUSE: [(Page, u8); 5] =
    [(CLEAN, 2), (DIRTY, ONLY_FINAL), (CLEARED, 0), (CLEARED_UNSEEN, 0), (HOLE, 0)];
const REST: Span = Span::new(4, CHUNK_PAGES);

/// No copy from precopy holds this.
pub const ONLY_FINAL: u8 = 4;

/// What the guest writes once it runs.
const NEW: u8 = 9;

/// What else is in a story.
#[derive(Clone, Copy, Default)]
pub struct Variant {
    pub has_deltas: bool,
    /// Whether about half the frames are placed with [`Publish::Later`], as just after the pause.
    pub publishes_late: bool,
}

pub fn run(bug: Option<Bug>, variant: Variant) {
    let machine = Arc::new(Machine::default());
    let handle = || Handle { machine: machine.clone(), bug };
    let mut agent = Agent { stage: Stage::fresh(handle()), variant };
    agent.place(Round(2), &[(CLEAN, 2), (DIRTY, 2), (CLEARED, 2)], &[]);
    agent.place(Round(2), &[], &[Run { span: REST, fill: Fill::Zero }]);

    let shares = [[CLEAN, CLEARED, HOLE].as_slice(), &[DIRTY, CLEARED_UNSEEN]];
    machine.change(|state| {
        state.guest_threads = shares.len();
        state.fuse = thread_rng().gen_bool(0.6).then(|| thread_rng().gen_range(1..30));
    });
    let guests = shares.map(|pages| {
        let machine = machine.clone();
        thread::spawn(move || guest(&machine, pages))
    });

    agent.serve(true);
    if machine.lock().is_agent_dead() {
        agent = succeed(handle(), variant);
        agent.serve(false);
    }
    guests.into_iter().for_each(|guest| guest.join().unwrap());

    // The guest got by on faults and chance, so no wake-up was lost. Now for the rest.
    machine.lock().fuse = None;
    agent.place(Round::FINAL, &AT_PAUSE, &[Run { span: REST, fill: Fill::Zero }]);
    for (page, _) in AT_PAUSE {
        assert_eq!(*machine.lock().page(page), [NEW; 2], "wrong contents in page {page}");
    }
    assert!(agent.stage.is_whole(), "a page was miscounted");
}

/// A thread that reads and writes pages of its own, which the kernel may unmap in between.
fn guest(machine: &Machine, pages: &[Page]) {
    let first = thread_rng().gen_range(0..pages.len());
    for &page in pages[first..].iter().chain(&pages[..first]) {
        machine.access(page, |contents| {
            assert_eq!(*contents, [at_pause(page); 2], "wrong contents in page {page}");
            *contents = [NEW; 2];
        });
        if thread_rng().gen_bool(0.3) {
            machine.lock().mapped.remove(Span::page(page));
        }
        machine.access(page, |it| assert_eq!(*it, [NEW; 2], "wrong contents in page {page}"));
    }
    machine.change(|state| state.guest_threads -= 1);
}

/// Starts the next agent.
fn succeed(memory: Handle, variant: Variant) -> Agent {
    memory.machine.change(|state| {
        Rare::KilledInMidCopy.if_so(state.has_torn_page());
        Rare::KilledBeforePublishing
            .if_so(state.waiting.iter().any(|&page| state.finals.count(Span::page(page)) == 1));
        Rare::KilledWithFaultInHand.if_so(!state.waiting.is_subset(&state.unread));
        state.fuse = None;
        if memory.bug != Some(Bug::FaultsNotRepeated) {
            state.unread = state.waiting.clone();
        }
        if memory.bug == Some(Bug::FinalBitsLost) {
            state.finals = PageSet::empty(ALL.end);
        }
    });
    Agent { stage: Stage::recovered(memory), variant }
}

fn at_pause(page: Page) -> u8 {
    AT_PAUSE.iter().find(|it| it.0 == page).expect("the guest uses no other").1
}

/// The threads of `arrival` and `connection`, without their sockets.
struct Agent {
    stage: Stage<Handle>,
    variant: Variant,
}

impl Agent {
    /// Returns when the guest has finished or the agent is dead. Only the `first` agent can get
    /// frames of precopy and a verdict.
    fn serve(&self, first: bool) {
        let (fetch, fetches) = mpsc::channel();
        thread::scope(|scope| {
            if first {
                scope.spawn(|| self.straggle(Round(1), &[(CLEAN, 1), (DIRTY, 1)]));
                scope.spawn(|| self.straggle(Round(3), &[(DIRTY, 3), (CLEARED_UNSEEN, 3)]));
                scope.spawn(|| self.judge());
            }
            if self.variant.has_deltas {
                scope.spawn(|| self.push_deltas(first));
            }
            scope.spawn(|| self.push());
            scope.spawn(|| self.serve_faults(fetch));
            scope.spawn(|| self.serve_urgent(fetches));
        });
    }

    fn straggle(&self, round: Round, pages: &[(Page, u8)]) {
        let stale = self.place(round, pages, &[]);
        Rare::LateRoundRefused.if_so(round == Round(3) && stale > 0);
        Rare::LateRoundPlaced.if_so(round == Round(3) && stale == 0);
    }

    fn judge(&self) {
        let keep = [Span::page(CLEAN), REST].map(|span| Run { span, fill: Fill::Keep });
        Rare::VerdictAfterFetch.if_so(self.place(Round::FINAL, &[], &keep) > 0);
    }

    fn push(&self) {
        let some: Vec<_> = AT_PAUSE.into_iter().filter(|_| thread_rng().gen_bool(0.7)).collect();
        let is_written = |page| *self.stage.memory().machine.lock().page(page) == [NEW; 2];
        Rare::PushAfterGuestWrote.if_so(some.iter().any(|&(page, _)| is_written(page)));
        self.place(Round::FINAL, &some, &[]);
    }

    /// Final deltas on round 2's copies: of no blocks for the clean page, and of all for the dirty one.
    fn push_deltas(&self, is_first_agent: bool) {
        let hasher = Hasher::new(&std::array::from_fn(|index| index as u8 + 1));
        let (base, mut body) = (hasher.hash(&[2; PAGE_BYTES]).signature(), Builder::default());
        for page in [CLEAN, DIRTY] {
            let copy = |contents: &mut [u8]| contents.fill(at_pause(page));
            body.page_or_delta(Span::page(page), true, copy, |it| {
                Some(hasher.hash(it?).delta_on(&base))
            });
        }
        let placed = self.place_body(Round::FINAL, body, Some(&hasher));
        let taken = 2 - placed.stale - placed.refused.len() as u32;
        assert!(is_first_agent || taken == 0, "what an earlier agent left was taken for a base");
        Rare::DeltaPlaced.if_so(taken > 0);
        Rare::DeltaRefused.if_so(is_first_agent && !placed.refused.is_empty());
        Rare::DeltaSuperseded.if_so(placed.stale > 0);
        Rare::DeltaAfterKill.if_so(!is_first_agent && !placed.refused.is_empty());
    }

    fn serve_faults(&self, fetch: mpsc::Sender<Page>) {
        while let Some(page) = self.stage.memory().machine.fault() {
            if !self.answer(page) {
                fetch.send(page).unwrap();
            }
        }
    }

    fn serve_urgent(&self, fetches: mpsc::Receiver<Page>) {
        for page in fetches {
            let stale = self.place(Round::FINAL, &[(page, at_pause(page))], &[]);
            Rare::FetchOvertaken.if_so(stale > 0);
            if self.stage.memory().bug != Some(Bug::FetchNotAnswered) {
                self.answer(page);
            }
        }
    }

    fn answer(&self, page: Page) -> bool {
        let answered = self.stage.answer(page).unwrap();
        if answered {
            self.maybe_publish_rest(page);
        }
        answered
    }

    /// A job, which may be put off for any time.
    fn maybe_publish_rest(&self, page: Page) {
        if thread_rng().gen_bool(0.5) {
            self.stage.publish_rest(page).unwrap();
        }
    }

    /// Places a frame as `Arrival::place` and the runner do, and says how many pages were stale.
    fn place(&self, round: Round, pages: &[(Page, u8)], marks: &[Run]) -> u32 {
        let mut body = Builder::default();
        for &(page, byte) in pages {
            body.page(Span::page(page), true, |contents| contents.fill(byte));
        }
        marks.iter().for_each(|&run| body.mark(run));
        self.place_body(round, body, None).stale
    }

    fn place_body(&self, round: Round, mut body: Builder, hasher: Option<&Hasher>) -> Placement {
        let is_late = self.variant.publishes_late && thread_rng().gen_bool(0.5);
        let publish = if is_late { Publish::Later } else { Publish::Now };
        let pages = Pages::parse(body.finish(), round, ALL.end).unwrap();
        let placed = self.stage.place(&pages, hasher, publish).unwrap();
        if is_late {
            let state = self.stage.memory().machine.lock();
            let is_awaited = |span: &Span| span.pages().any(|page| state.waiting.contains(&page));
            // A verdict's pages are never published at once.
            let has_data = pages.runs().any(|(run, _)| run.fill == Fill::Data);
            Rare::AwaitedPageLeftHidden.if_so(has_data && placed.kept.iter().any(is_awaited));
        }
        if self.stage.is_whole() {
            self.stage.memory().change(|state| {
                Rare::ReleasedUnderTheGuest.if_so(state.guest_threads > 0);
                state.released = true;
            });
        }
        placed.kept.iter().for_each(|span| self.maybe_publish_rest(span.start));
        placed
    }
}
