//! Rate-limits the log, so that no peer can fill a disk by making a daemon repeat itself.
//!
//! Each log statement has a token bucket, counted in bytes, for each host that it names. So a
//! flood hides only its own lines. The audit trail, and the levels below `info`, are not limited.

use std::collections::HashMap;
use std::fmt::Debug;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tracing::callsite::Identifier;
use tracing::field::Field;
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::layer::{Context, Layer};

const BURST_BYTES: f64 = (1 << 20) as f64;
const BYTES_PER_SECOND: f64 = 100.0;
/// About what a line has besides its fields: the time, the level and the span.
const LINE_BYTES: usize = 100;
/// A peer may invent hosts. Beyond this many for one statement, they share a bucket.
const MAX_HOSTS: usize = 1024;
const NOTICE_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Clone, Default)]
pub struct RateLimit(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    /// By statement, and then by a hash of the host's name.
    buckets: HashMap<Identifier, HashMap<Option<u64>, Bucket>>,
    dropped: u64,
}

struct Bucket {
    bytes: f64,
    filled_at: Instant,
}

impl RateLimit {
    /// Logs how many lines were dropped, for ever.
    pub async fn report_drops(self) {
        loop {
            tokio::time::sleep(NOTICE_INTERVAL).await;
            let lines = std::mem::take(&mut self.0.lock().dropped);
            if lines > 0 {
                tracing::warn!(lines, "dropped log lines that were repeated too often");
            }
        }
    }
}

impl<S: Subscriber> Layer<S> for RateLimit {
    fn event_enabled(&self, event: &Event<'_>, _: Context<'_, S>) -> bool {
        let metadata = event.metadata();
        if *metadata.level() > Level::INFO || metadata.target() == decant_http::AUDIT {
            return true;
        }
        let (mut bytes, mut host) = (LINE_BYTES, None);
        event.record(&mut |field: &Field, value: &dyn Debug| {
            let text = format!("{value:?}");
            bytes += field.name().len() + text.len();
            if matches!(field.name(), "host" | "source") {
                host = Some(xxhash_rust::xxh3::xxh3_64(text.as_bytes()));
            }
        });
        let mut state = self.0.lock();
        let buckets = state.buckets.entry(metadata.callsite()).or_default();
        let key =
            if buckets.len() < MAX_HOSTS || buckets.contains_key(&host) { host } else { None };
        let full = || Bucket { bytes: BURST_BYTES, filled_at: Instant::now() };
        let fits = buckets.entry(key).or_insert_with(full).take(bytes as f64);
        state.dropped += u64::from(!fits);
        fits
    }
}

impl Bucket {
    fn take(&mut self, bytes: f64) -> bool {
        let waited = std::mem::replace(&mut self.filled_at, Instant::now()).elapsed();
        self.bytes = BURST_BYTES.min(self.bytes + waited.as_secs_f64() * BYTES_PER_SECOND);
        let fits = bytes <= self.bytes;
        if fits {
            self.bytes -= bytes;
        }
        fits
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Seek};

    use tracing_subscriber::layer::SubscriberExt;

    use super::*;

    #[test]
    fn after_its_burst_a_statement_gets_100_bytes_a_second() {
        let filled_at = Instant::now() - Duration::from_secs(50);
        let mut bucket = Bucket { bytes: 0.0, filled_at };
        assert!(bucket.take(5000.0));
        // What is left is for the time that this test has taken.
        assert!(bucket.bytes <= 100.0 * filled_at.elapsed().as_secs_f64() - 5000.0);
    }

    #[test]
    fn a_flood_is_cut_off_and_hides_neither_other_hosts_nor_the_audit_trail() {
        let (mut file, limit) = (Arc::new(tempfile::tempfile().unwrap()), RateLimit::default());
        let logs = tracing_subscriber::fmt().with_writer(file.clone()).finish().with(limit.clone());
        tracing::subscriber::with_default(logs, || {
            let cause = "x".repeat(1000);
            for host in std::iter::repeat_n("hostile", 10_000).chain(["honest"]) {
                tracing::warn!(host, cause, "unreachable");
            }
            (0..2000).for_each(|_| tracing::info!(target: decant_http::AUDIT, cause, "asked"));
        });
        let mut log = String::new();
        file.rewind().and_then(|()| file.read_to_string(&mut log)).unwrap();
        let [hostile, honest, asked] =
            ["hostile", "honest", "asked"].map(|word| log.matches(word).count());
        assert!((900..1000).contains(&hostile), "{hostile}");
        assert_eq!((honest, asked, limit.0.lock().dropped), (1, 2000, 10_000 - hostile as u64));
    }
}
