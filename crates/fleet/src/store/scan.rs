//! Reads a prefix from etcd page by page, in time that grows about as the number of keys does.
//!
//! etcd walks every key of a range to count them, however few are asked for. So a range that is left
//! open to the prefix's end makes a scan quadratic. This one keeps each range to the keys that share
//! a stem with the last page, and shortens the stem when those run out.

use std::ops::Range;

/// The most entries in one answer, which has to come within a request's timeout.
pub(super) const PAGE: usize = 500;

#[derive(Debug)]
pub(super) struct Scan {
    prefix_bytes: usize,
    /// No key before this is left to read.
    start: Vec<u8>,
    /// The next range ends with the keys that start with this.
    stem: Vec<u8>,
}

impl Scan {
    pub fn of(prefix: &str) -> Self {
        Self { prefix_bytes: prefix.len(), start: prefix.into(), stem: prefix.into() }
    }

    /// The range to read a page of, unless the scan is over.
    pub fn next_range(&self) -> Option<Range<Vec<u8>>> {
        (self.stem.len() >= self.prefix_bytes)
            .then(|| self.start.clone()..keys_under(&self.stem).end)
    }

    /// Takes in the keys of that page.
    pub fn advance(&mut self, keys: &[&[u8]]) {
        match keys {
            [first, .., last] if keys.len() >= PAGE => {
                let common = first.iter().zip(*last).take_while(|(a, b)| a == b).count();
                (self.start, self.stem) = ([last, &[0][..]].concat(), last[..common].into());
            }
            _ => {
                self.start = keys_under(&self.stem).end;
                self.stem.pop();
            }
        }
    }
}

/// The keys that start with `stem`. They are UTF-8, so none has the byte 255.
pub(super) fn keys_under(stem: impl AsRef<[u8]>) -> Range<Vec<u8>> {
    stem.as_ref().into()..[stem.as_ref(), &[u8::MAX]].concat()
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// Scans `p/`. Returns the keys, the number of requests, and how many keys etcd would have walked.
    fn scan(sorted: &[String]) -> (Vec<String>, usize, usize) {
        let (mut scan, mut found, mut requests, mut walked) = (Scan::of("p/"), Vec::new(), 0, 0);
        while let Some(range) = scan.next_range() {
            let [start, end] = [range.start, range.end]
                .map(|it| sorted.partition_point(|key| *key.as_bytes() < *it));
            let page = &sorted[start..end.min(start + PAGE)];
            scan.advance(&Vec::from_iter(page.iter().map(String::as_bytes)));
            found.extend_from_slice(page);
            (requests, walked) = (requests + 1, walked + end - start);
        }
        (found, requests, walked)
    }

    #[test]
    fn a_scan_finds_each_key_of_its_prefix_once_and_walks_each_only_a_few_times() {
        let mut random = StdRng::seed_from_u64(1);
        let styles: [fn(u64) -> String; 4] = [
            |number| format!("p/vms/vm-{number:016x}"),
            |number| format!("p/instance-{:08}", number % 400_000),
            |number| format!("p/{}", number % 300_000),
            |number| format!("p/{:b}", number >> 40).replace('0', "é").replace('1', "è"),
        ];
        for name in styles {
            for count in [0, 1, PAGE, PAGE + 1, random.random_range(0..9000), 150_000] {
                let mut keys = Vec::from_iter((0..count).map(|_| name(random.random())));
                keys.extend(["p", "p.", "p0", "q/"].map(String::from));
                keys.sort();
                keys.dedup();
                let (found, requests, walked) = scan(&keys);
                assert!(found == keys[2..keys.len() - 2]);
                assert!(requests <= 40 + 5 * count / PAGE, "{requests} requests for {count}");
                assert!(walked <= 25 * count, "{walked} walked for {count}");
            }
        }
    }
}
