//! Measures page-fault latency: how long guest threads wait for pages that must be fetched. It
//! reads no clock.

use std::collections::HashMap;
use std::time::Instant;

use decant_api::Latency;
use decant_protocol::Page;
use decant_protocol::cast::micros;
use hdrhistogram::Histogram;

pub struct Waits {
    open: HashMap<Page, Instant>,
    ended_us: Histogram<u64>,
}

impl Waits {
    pub fn new() -> Self {
        Self { open: HashMap::new(), ended_us: Histogram::new(2).expect("two digits are allowed") }
    }

    /// Starts to time a fault on `page`. A repeated fault, as after a reconnection, counts from the
    /// first.
    pub fn begin(&mut self, page: Page, now: Instant) {
        self.open.entry(page).or_insert(now);
    }

    pub fn end(&mut self, page: Page, now: Instant) {
        if let Some(since) = self.open.remove(&page) {
            self.ended_us += micros(now.duration_since(since));
        }
    }

    /// Percentiles of the waits that have ended.
    pub fn latency(&self) -> Option<Latency> {
        let at = |quantile| self.ended_us.value_at_quantile(quantile);
        (!self.ended_us.is_empty()).then(|| Latency {
            p50_us: at(0.5),
            p99_us: at(0.99),
            max_us: at(1.0),
        })
    }

    /// Ends the wait for each page that `has_come`.
    pub fn end_where(&mut self, has_come: impl Fn(Page) -> bool, now: Instant) {
        for (_, since) in self.open.extract_if(|&page, _| has_come(page)) {
            self.ended_us += micros(now.duration_since(since));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_wait_counts_once_and_from_its_first_fault() {
        let (start, mut waits) = (Instant::now(), Waits::new());
        let at = |us| start + Duration::from_micros(us);
        (1..=3).for_each(|page| waits.begin(page, start));
        assert_eq!(waits.latency(), None);
        waits.end(1, at(10));
        waits.begin(2, at(15));
        waits.end(2, at(20));
        waits.end(2, at(30));
        waits.end_where(|_| true, at(90));
        assert_eq!(waits.latency(), Some(Latency { p50_us: 20, p99_us: 90, max_us: 90 }));
    }
}
