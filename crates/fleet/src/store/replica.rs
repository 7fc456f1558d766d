//! A follower's copy of the records in etcd, so that it need not read them all when it takes over.
//!
//! Each write of records also gives the key `leader` a *mark* that no other write has had. A watch of
//! etcd always starts at a mark that the replica has seen, and must find it at the same revision. So
//! an etcd that was lost, or put back to an old copy, is never taken for the one that was followed.
//! The replica counts only once the watch has brought the mark of this controller's own lease.

use std::time::Duration;

use tokio::time::{sleep, timeout};

use super::etcd::{RECORDS, load};
use super::gateway::{Event, Gateway, LEADER, Watch};
use super::{Contents, Error};

/// A watch that is quiet for this long is started again, since its member may have gone.
const QUIET: Duration = Duration::from_secs(2);
const MIN_BACKOFF: Duration = Duration::from_millis(250);
const MAX_BACKOFF: Duration = Duration::from_secs(16);

/// A value of the key `leader`, after the revision at which it was written.
type Mark = (i64, Vec<u8>);

pub(super) struct Replica {
    contents: Contents,
    /// The latest mark up to which every write has been taken in.
    mark: Mark,
    /// The marks that the watch has yet to bring again, since the contents rest on them.
    unconfirmed: Vec<Mark>,
    watch: Option<Watch>,
}

impl Replica {
    /// Keeps a replica in `place` up to date, whenever etcd allows.
    pub async fn keep(gateway: &Gateway, place: &mut Option<Self>) -> ! {
        let mut backoff = MIN_BACKOFF;
        loop {
            sleep(backoff).await;
            backoff = MAX_BACKOFF.min(2 * backoff);
            if let Ok(replica) = Self::open(gateway).await {
                let replica = place.insert(replica);
                tracing::info!(hosts = replica.contents.intent.hosts.len(), "following the store");
                while replica.advance(gateway).await.is_ok() {}
                *place = None;
            }
        }
    }

    /// The records as they were when the key `leader` got this value, unless that takes too long.
    pub async fn catch_up(mut self, gateway: &Gateway, value: &str) -> Option<Contents> {
        let following = async {
            while self.mark.1 != value.as_bytes() || !self.unconfirmed.is_empty() {
                self.advance(gateway).await.ok()?;
            }
            Some(self.contents)
        };
        timeout(QUIET + QUIET / 2, following).await.ok()?
    }

    /// Writes go on during the load. The watch brings them all, and so puts right what it has missed.
    async fn open(gateway: &Gateway) -> Result<Self, Error> {
        let current = async || gateway.get(LEADER).await?.ok_or(Error::Etcd("nobody leads".into()));
        let (contents, mark) = (Contents::default(), current().await?);
        let mut this = Self { contents, mark, unconfirmed: Vec::new(), watch: None };
        // If etcd has compacted the mark's revision, this fails before the load has cost anything.
        while this.watch.is_none() || !this.unconfirmed.is_empty() {
            this.advance(gateway).await?;
        }
        this.contents = load(|range| gateway.range(range)).await?;
        this.unconfirmed.extend(Some(current().await?).filter(|latest| *latest != this.mark));
        Ok(this)
    }

    /// Takes in the next writes, if any come. It may be dropped at any point. After an error, the
    /// replica is of no use.
    async fn advance(&mut self, gateway: &Gateway) -> Result<(), Error> {
        let Some(watch) = &mut self.watch else { return self.resume(gateway).await };
        match timeout(QUIET, watch.next()).await {
            Ok(Ok(Some(events))) => events.into_iter().try_for_each(|event| self.apply(event)),
            Ok(Err(error)) => Err(error),
            Ok(Ok(None)) | Err(_) => {
                self.watch = None;
                sleep(MIN_BACKOFF).await;
                Ok(())
            }
        }
    }

    async fn resume(&mut self, gateway: &Gateway) -> Result<(), Error> {
        // A watch from a revision that etcd has not reached would wait for it in silence.
        if gateway.get(LEADER).await.is_ok_and(|it| it.is_some_and(|it| it.0 < self.mark.0)) {
            return Err(diverged());
        } else if !self.unconfirmed.contains(&self.mark) {
            self.unconfirmed.push(self.mark.clone());
        }
        self.watch = gateway.watch("decant/", self.mark.0).await;
        if self.watch.is_none() {
            sleep(MIN_BACKOFF).await;
        }
        Ok(())
    }

    fn apply(&mut self, Event { revision, key, value }: Event) -> Result<(), Error> {
        if self.unconfirmed.iter().any(|mark| mark.0 < revision) {
            return Err(diverged());
        } else if let Some(key) = key.strip_prefix(RECORDS) {
            return self.contents.apply((key.into(), value));
        } else if let Some(value) = value.filter(|_| key == LEADER) {
            self.mark = (revision, value);
            self.unconfirmed.retain(|mark| *mark != self.mark);
        }
        Ok(())
    }
}

fn diverged() -> Error {
    Error::Etcd("its history is not the one that was followed".into())
}
