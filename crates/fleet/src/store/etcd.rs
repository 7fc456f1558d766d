//! The store for several controllers.
//!
//! Whoever creates the key `leader` leads, until the lease on that key runs out. The key holds the
//! lease's id, a count of the leader's writes and its address, and each write swaps it for the next. So a
//! deposed leader can write nothing, and a write that timed out cannot land after a later one.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::{Mutex, watch};
use tokio::time::{sleep, timeout_at};
use tokio_util::task::AbortOnDropHandle;

use super::gateway::{Condition, Gateway, LEADER};
use super::scan::{Scan, keys_under};
use super::{Contents, Entry, Error, LEASE, Record};

pub(super) const RECORDS: &str = "decant/records/";
/// How often a follower checks for a leader, and a leader renews its lease.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);
/// The wait before trying the next member.
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// By default etcd takes 128 operations in one transaction.
const BATCH: usize = 100;
/// By default etcd takes 1.5 MiB in a request.
const BATCH_BYTES: usize = 512 << 10;
/// Subtracted from each lease's time, to allow for clock drift.
const DRIFT_MARGIN: Duration = Duration::from_millis(100);

/// The etcd lease that makes this controller the leader.
#[derive(Debug)]
pub(super) struct Lease {
    pub gateway: Arc<Gateway>,
    id: i64,
    writes: Mutex<u64>,
    /// The lease cannot expire before this. Closed once it is given up.
    expiry: watch::Receiver<Instant>,
    renewer: AbortOnDropHandle<()>,
}

impl Lease {
    /// Waits, for as long as it takes, until this controller leads.
    pub async fn win(gateway: &Arc<Gateway>) -> Self {
        // Each member may fail in its own way, and the cause may change.
        let mut told = BTreeSet::new();
        loop {
            match Self::campaign(gateway).await {
                Ok(Some(lease)) => return lease,
                Ok(None) => told.clear(),
                Err(error) if told.len() < 16 && told.insert(error.to_string()) => {
                    tracing::warn!(%error)
                }
                Err(_) => {}
            }
            sleep(HEARTBEAT_INTERVAL).await;
        }
    }

    async fn campaign(gateway: &Arc<Gateway>) -> Result<Option<Self>, Error> {
        let found = gateway.get(LEADER).await;
        let mark = found.as_ref().ok().and_then(Option::as_ref);
        gateway.addresses.lock().leader = mark.and_then(|(_, mark)| address_in(mark));
        if found?.is_some() {
            return Ok(None);
        }
        let (renewed, expiry) = watch::channel(expiry_from_now());
        let id = gateway.grant(LEASE).await?;
        let renewer = gateway.runtime.spawn(keep_renewing(gateway.clone(), id, renewed));
        let lease = Self { gateway: gateway.clone(), id, writes: Mutex::new(0), expiry, renewer };
        let mark = lease.mark(0);
        let won =
            lease.retry(|| gateway.swap((LEADER, Condition::Absent), (&mark, id), &[])).await?;
        Ok(won.then_some(lease))
    }

    pub fn certain_for(&self) -> Duration {
        self.expiry.borrow().saturating_duration_since(Instant::now())
    }

    pub fn stop_renewing(&self) {
        self.renewer.abort();
    }

    pub async fn lost(&self) {
        let mut expiry = self.expiry.clone();
        while expiry.changed().await.is_ok() {}
    }

    /// Reads every record, in several requests. Only the leader writes, so they are consistent.
    pub async fn load(&self) -> Result<Contents, Error> {
        load(|range| self.retry(move || self.gateway.range(range.clone()))).await
    }

    pub async fn write(&self, records: Vec<Record>) -> Result<(), Error> {
        let mut writes = self.writes.lock().await;
        for batch in batches(&records) {
            // etcd refuses a transaction that names a key twice. The last value wins.
            let latest: BTreeMap<_, _> = batch
                .iter()
                .map(|(key, value)| (format!("{RECORDS}{key}"), value.clone()))
                .collect();
            let batch: Vec<_> = latest.into_iter().collect();
            let (old, new) = (self.mark(*writes), self.mark(*writes + 1));
            let swap =
                || self.gateway.swap((LEADER, Condition::Holds(&old)), (&new, self.id), &batch);
            if !self.retry(swap).await? {
                return Err(Error::Deposed);
            }
            *writes += 1;
        }
        Ok(())
    }

    pub fn mark(&self, writes: u64) -> String {
        format!("{:x}/{writes}/{}", self.id, self.gateway.addresses.lock().own)
    }

    /// Repeats a call until it works, the lead is lost, or a lease's time has passed: it may be
    /// etcd that is full.
    async fn retry<T, F>(&self, call: impl Fn() -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let started = Instant::now();
        loop {
            match call().await {
                Err(_) if self.certain_for() > RETRY_INTERVAL && started.elapsed() < LEASE => {
                    sleep(RETRY_INTERVAL).await
                }
                outcome => return outcome,
            }
        }
    }
}

/// The leader's address. A controller of 0.3.0 gives none.
fn address_in(mark: &[u8]) -> Option<String> {
    let address = str::from_utf8(mark).ok()?.splitn(3, '/').nth(2)?;
    (!address.is_empty()).then(|| address.into())
}

/// Parts records into as few transactions as etcd takes.
fn batches(mut records: &[Record]) -> impl Iterator<Item = &[Record]> {
    std::iter::from_fn(move || {
        let mut bytes = 0;
        let has_room = |(_, value): &&Record| {
            let earlier = bytes;
            bytes += value.as_ref().map_or(0, Vec::len);
            earlier < BATCH_BYTES
        };
        let count = records.iter().take(BATCH).take_while(has_room).count();
        records.split_off(..count).filter(|batch| !batch.is_empty())
    })
}

/// Reads every record, page by page.
pub(super) async fn load<F>(read_page: impl Fn(Range<Vec<u8>>) -> F) -> Result<Contents, Error>
where
    F: Future<Output = Result<Vec<Entry>, Error>>,
{
    let (mut contents, mut scan) = (Contents::default(), Scan::of(RECORDS));
    while let Some(range) = scan.next_range() {
        let page = read_page(range).await?;
        scan.advance(&Vec::from_iter(page.iter().map(|(key, _)| key.as_bytes())));
        for (key, value) in page.into_iter().map(without_prefix) {
            contents.apply((key, Some(value)))?;
        }
    }
    Ok(contents)
}

/// The first records whose keys start with `prefix`. It needs no lease.
pub(super) async fn first_page(gateway: &Gateway, prefix: &str) -> Result<Vec<Entry>, Error> {
    let page = gateway.range(keys_under([RECORDS, prefix].concat())).await?;
    Ok(page.into_iter().map(without_prefix).collect())
}

fn without_prefix((key, value): Entry) -> Entry {
    (key[RECORDS.len()..].into(), value)
}

/// Call this before sending a renewal, since etcd counts the TTL from when it gets the request.
fn expiry_from_now() -> Instant {
    Instant::now() + LEASE - DRIFT_MARGIN
}

async fn keep_renewing(gateway: Arc<Gateway>, id: i64, expiry: watch::Sender<Instant>) {
    loop {
        let (current, next) = (*expiry.borrow(), expiry_from_now());
        match timeout_at(current.into(), gateway.renew(id)).await {
            Ok(Ok(true)) => {
                expiry.send_replace(next);
                sleep(HEARTBEAT_INTERVAL).await;
            }
            Ok(Err(_)) if Instant::now() < current => sleep(RETRY_INTERVAL).await,
            _ => break,
        }
    }
    expiry.send_replace(Instant::now());
}
