//! Which pages to fetch for a fault.
//!
//! That is the faulting page alone, unless it is part of a hugetlbfs page. The thread then waits for
//! 512 pages, more than a source answers at once, so those go through a sliding window.

use std::collections::HashMap;

use decant_protocol::{Page, Span};

/// How many pages of one hugetlbfs page are being fetched at a time.
const WINDOW: usize = 32;

/// For each hugetlbfs page, by its first page: the fetches that have not been answered.
#[derive(Default)]
pub struct Fetches(HashMap<Page, Vec<Page>>);

impl Fetches {
    /// What to fetch for a thread that waits for `granule`, of which `missing` is not final.
    pub fn on_fault(&mut self, granule: Span, missing: &[Span]) -> Vec<Page> {
        let missing = missing.iter().flat_map(|span| span.pages());
        if granule.len() == 1 {
            return missing.collect();
        }
        let in_flight = self.0.entry(granule.start).or_default();
        let room = WINDOW - in_flight.len();
        let next: Vec<_> = missing.filter(|page| !in_flight.contains(page)).take(room).collect();
        in_flight.extend(&next);
        if in_flight.is_empty() {
            self.0.remove(&granule.start);
        }
        next
    }

    /// What to fetch now that `page` has been answered. That may be the page itself, if it came as a
    /// delta that was refused.
    pub fn on_answer(&mut self, page: Page, granule: Span, missing: &[Span]) -> Vec<Page> {
        if let Some(in_flight) = self.0.get_mut(&granule.start) {
            in_flight.retain(|&other| other != page);
        }
        self.on_fault(granule, missing)
    }

    /// Fetches may have been lost, and every thread will fault again.
    pub fn reset(&mut self) {
        self.0.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HUGE: Span = Span::new(512, 1024);

    #[test]
    fn a_small_page_is_fetched_for_each_fault_until_it_is_final() {
        let (mut fetches, page) = (Fetches::default(), Span::page(7));
        assert_eq!([(); 2].map(|()| fetches.on_fault(page, &[page])), [[7], [7]]);
        assert_eq!(fetches.on_answer(7, page, &[page]), [7]);
        assert!(fetches.on_answer(7, page, &[]).is_empty());
    }

    #[test]
    fn more_faults_and_repeated_answers_do_not_widen_the_window() {
        let mut fetches = Fetches::default();
        assert_eq!(fetches.on_fault(HUGE, &[HUGE]), Vec::from_iter(512..544));
        assert!(fetches.on_fault(HUGE, &[HUGE]).is_empty());
        fetches.reset();
        assert_eq!(fetches.on_fault(HUGE, &[HUGE]).len(), WINDOW);
        let missing = [Span::new(513, 544), Span::new(600, 1024)];
        assert_eq!(fetches.on_answer(512, HUGE, &missing), [600]);
        assert!(fetches.on_answer(512, HUGE, &missing).is_empty());
    }
}
