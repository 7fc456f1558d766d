//! The engine's `dirty_log`, and what the source's kernel knows of the guest's RAM.

use decant_protocol::{Page, PageSet, Span};

use crate::promises::Rare;
use crate::scenario::{Bug, Scenario};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct DirtyLog {
    /// The pages that have never been written. Writing zeros fills a hole too.
    holes: PageSet,
    armed: PageSet,
    /// What the page tables show: the armed pages that were written since they were last protected.
    written: PageSet,
}

impl DirtyLog {
    pub fn new(holes: PageSet) -> Self {
        let none = PageSet::empty(holes.bounds().end);
        Self { holes, armed: none.clone(), written: none }
    }

    /// Ends the tracking. A last scan then calls every page dirty, and states that differed only here
    /// are one.
    pub fn forget(&mut self) {
        *self = Self::new(PageSet::empty(self.holes.bounds().end));
    }

    pub fn on_write(&mut self, page: Page) -> Option<Rare> {
        let page = Span::page(page);
        let (was_hole, is_armed) = (self.holes.count(page) > 0, self.is_armed(page));
        self.holes.remove(page);
        if is_armed {
            self.written.insert(page);
        }
        (was_hole && is_armed).then_some(Rare::ArmedHoleFilled)
    }

    pub fn is_armed(&self, chunk: Span) -> bool {
        self.armed.count(chunk) > 0
    }

    /// The dirty pages of `span`, for the last scan.
    pub fn dirty(&self, scenario: &Scenario, span: Span) -> Vec<Span> {
        let mut dirty: Vec<_> = self.written.runs(span).collect();
        if !scenario.has(Bug::UnarmedChunkTrusted) {
            dirty.extend(self.armed.gaps(span).flat_map(|unarmed| self.holes.gaps(unarmed)));
        }
        dirty
    }

    /// The dirty pages of `chunk`, which it protects unless it is a hole.
    ///
    /// Arming and then listing the data are one action here. A write between the two is found by
    /// both, which only sends its page once more.
    pub fn take_dirty(&mut self, scenario: &Scenario, chunk: Span) -> Vec<Span> {
        if self.is_armed(chunk) {
            let written = self.written.runs(chunk).collect();
            self.written.remove(chunk);
            return written;
        }
        let data: Vec<_> = self.holes.gaps(chunk).collect();
        if !data.is_empty() {
            self.armed.insert(chunk);
        }
        // The backlog then goes by the holes that it was given at the start.
        if scenario.has(Bug::HolesFoundBeforeArming) { Vec::new() } else { data }
    }
}
