//! The kernel and the guest's file, as far as the stage can tell. Threads may change places between
//! any two calls, and in the middle of copying a page.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use decant_memory::Error;
use decant_protocol::{CHUNK_PAGES, PAGE_BYTES, Page, PageSet, Span};
use shuttle::sync::{Condvar, Mutex, MutexGuard};

use crate::Bug;
use crate::stage::Memory;
use crate::story::ONLY_FINAL;

/// One whole chunk, and one page of another.
pub const ALL: Span = Span::new(0, CHUNK_PAGES + 1);

/// A byte for each half of a page.
pub type Contents = [u8; 2];

#[derive(Default)]
pub struct Machine {
    state: Mutex<State>,
    changed: Condvar,
}

pub struct State {
    /// Pages that are not in it hold zeros.
    contents: BTreeMap<Page, Contents>,
    allocated: BTreeSet<usize>,
    pub finals: PageSet,
    pub mapped: PageSet,
    /// The guest sees whatever the file holds.
    pub released: bool,
    /// The pages that threads wait for.
    pub waiting: BTreeSet<Page>,
    /// The faults that no agent has read.
    pub unread: BTreeSet<Page>,
    pub guest_threads: usize,
    /// How many more changes the agent makes before it is killed.
    pub fuse: Option<u32>,
}

impl Default for State {
    fn default() -> Self {
        Self {
            contents: BTreeMap::new(),
            allocated: BTreeSet::new(),
            finals: PageSet::empty(ALL.end),
            mapped: PageSet::empty(ALL.end),
            released: false,
            waiting: BTreeSet::new(),
            unread: BTreeSet::new(),
            guest_threads: 0,
            fuse: None,
        }
    }
}

impl State {
    pub fn page(&mut self, page: Page) -> &mut Contents {
        self.contents.entry(page).or_default()
    }

    pub fn is_agent_dead(&self) -> bool {
        self.fuse == Some(0)
    }

    pub fn has_torn_page(&self) -> bool {
        self.contents.values().any(|halves| halves[0] != halves[1])
    }

    fn is_visible(&self, page: Page) -> bool {
        self.released || self.mapped.count(Span::page(page)) == 1
    }
}

impl Machine {
    pub fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    pub fn change(&self, change: impl FnOnce(&mut State)) {
        change(&mut self.lock());
        self.changed.notify_all();
    }

    /// The guest uses a page, once it can. As in the kernel, a fault is reported only once.
    pub fn access(&self, page: Page, access: impl FnOnce(&mut Contents)) {
        let mut state = self.lock();
        while !state.is_visible(page) {
            if state.waiting.insert(page) {
                state.unread.insert(page);
                self.changed.notify_all();
            }
            state = self.changed.wait(state).unwrap();
        }
        state.waiting.remove(&page);
        access(state.page(page));
    }

    /// The next fault, for as long as there are a guest and an agent.
    pub fn fault(&self) -> Option<Page> {
        let is_over = |state: &State| state.guest_threads == 0 || state.is_agent_dead();
        let idle = |state: &mut State| state.unread.is_empty() && !is_over(state);
        let mut state = self.changed.wait_while(self.lock(), idle).unwrap();
        if is_over(&state) { None } else { state.unread.pop_first() }
    }
}

/// One agent's way into the machine. Once it has been killed, nothing that it does has any effect.
pub struct Handle {
    pub machine: Arc<Machine>,
    pub bug: Option<Bug>,
}

impl Handle {
    pub fn change(&self, change: impl FnOnce(&mut State)) {
        self.machine.change(|state| {
            if !state.is_agent_dead() {
                change(state);
                state.fuse = state.fuse.map(|fuse| fuse - 1);
            }
        });
    }

    fn store(&self, span: Span, byte: impl Fn(usize) -> u8) {
        if self.bug == Some(Bug::FinalBeforeWhole) && byte(0) == ONLY_FINAL {
            self.set_final(span);
        }
        for (index, page) in span.pages().enumerate() {
            for half in 0..2 {
                self.change(|state| {
                    let allocated = state.allocated.contains(&Span::page(page).chunk());
                    assert!(allocated, "a store into a hole raises SIGBUS if the tmpfs is full");
                    state.page(page)[half] = byte(index);
                });
            }
        }
    }
}

impl Memory for Handle {
    fn all(&self) -> Span {
        ALL
    }

    fn allocate(&self, chunk: Span) -> Result<(), Error> {
        self.change(|state| _ = state.allocated.insert(chunk.chunk()));
        Ok(())
    }

    fn is_hole(&self, span: Span) -> Result<bool, Error> {
        Ok(!self.machine.lock().allocated.contains(&span.chunk()))
    }

    fn read(&self, span: Span, into: &mut [u8]) -> Result<(), Error> {
        for (half, into) in into.chunks_mut(PAGE_BYTES / 2).enumerate() {
            into.fill(self.machine.lock().page(span.start + half as Page / 2)[half % 2]);
        }
        Ok(())
    }

    fn write(&self, span: Span, contents: &[u8]) -> Result<(), Error> {
        self.store(span, |index| contents[index * PAGE_BYTES]);
        Ok(())
    }

    fn zero(&self, span: Span) -> Result<(), Error> {
        // The pages that hold zeros already would only make the run longer.
        let used: Vec<_> =
            self.machine.lock().contents.range(span.pages()).map(|it| *it.0).collect();
        used.into_iter().for_each(|page| self.store(Span::page(page), |_| 0));
        Ok(())
    }

    fn set_final(&self, span: Span) {
        self.change(|state| state.finals.insert(span));
    }

    fn finals(&self, span: Span) -> Vec<Span> {
        self.machine.lock().finals.runs(span).collect()
    }

    /// Like the kernel, it checks nothing, and skips holes.
    fn publish(&self, span: Span) -> Result<(), Error> {
        let span = match self.bug {
            Some(Bug::NeighbourPublished) => Span::new(span.start, span.end + 1).within(ALL),
            _ => span,
        };
        for piece in span.split(CHUNK_PAGES) {
            self.change(|state| {
                if state.allocated.contains(&piece.chunk()) {
                    state.mapped.insert(piece);
                    state.waiting.retain(|page| !piece.pages().contains(page));
                }
            });
        }
        Ok(())
    }
}
