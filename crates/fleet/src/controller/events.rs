//! The latest events. They are kept in memory, through every term, and each is logged too.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use decant_api::events::{Event, EventKind};
use decant_api::overview::MigrationSummary;
use decant_api::word;
use decant_http::ErrorResponse;
use futures_util::{Stream, StreamExt, stream};
use prometheus::{IntCounterVec, opts};
use tokio::sync::watch;

use super::brief_hook;
use super::leader::{LOOK_FACTOR, Leader, MAX_LOOK_PACE};
use super::term::now_ms;
use crate::state::Fleet;

const MAX_EVENTS: usize = 4096;
/// The time between polls of the fleet, which is how often an agent reports on a migration.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How often the event hook is given the same events, and the first wait in between, which then doubles.
const HOOK_TRIES: u32 = 5;
const HOOK_BACKOFF: Duration = Duration::from_secs(1);
/// How long a report waits for the records of the moves that have just ended.
const TELL_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Debug)]
pub(super) struct Events {
    latest: watch::Sender<VecDeque<Event>>,
    pub migrations_ended: IntCounterVec,
}

impl Events {
    pub fn new() -> Self {
        let name =
            opts!("decant_migrations_ended_total", "Migrations that this controller saw end.");
        let migrations_ended = IntCounterVec::new(name, &["outcome"]).expect("the name is valid");
        for outcome in MigrationSummary::OUTCOMES {
            migrations_ended.with_label_values(&[outcome]);
        }
        Self { latest: watch::Sender::default(), migrations_ended }
    }

    pub fn publish(&self, kind: EventKind) {
        log(&kind);
        self.keep(0, kind);
    }

    /// An event has at least the cursor of the one before.
    fn keep(&self, cursor: u64, kind: EventKind) {
        if let EventKind::Migration(migration) = &kind
            && let Some(outcome) = migration.outcome()
        {
            self.migrations_ended.with_label_values(&[outcome]).inc();
        }
        self.latest.send_modify(|latest| {
            let number = latest.back().map_or(1, |last| last.number + 1);
            let cursor = latest.back().map_or(cursor, |last| last.cursor.max(cursor));
            if latest.len() == MAX_EVENTS {
                latest.pop_front();
            }
            latest.push_back(Event { number, cursor, at_ms: now_ms(), kind });
        });
    }

    pub fn list(&self) -> Vec<Event> {
        self.latest.borrow().iter().cloned().collect()
    }

    /// Gives `hook` each event in order: in each run, all that have come since the last.
    pub async fn keep_telling(&self, hook: &[String]) -> ! {
        let mut batches = std::pin::pin!(self.watch());
        while !hook.is_empty()
            && let Some(batch) = batches.next().await
        {
            let line = |event| serde_json::to_string(event).expect("an event is JSON") + "\n";
            let input = String::from_iter(batch.iter().map(line));
            for tries in 0..HOOK_TRIES {
                let Err(error) = brief_hook::run("event", hook, &[], input.as_bytes()).await else {
                    break;
                };
                let tries_left = HOOK_TRIES - tries - 1;
                tracing::warn!(%error, events = batch.len(), tries_left, "events were not delivered");
                tokio::time::sleep(HOOK_BACKOFF * (1 << tries)).await;
            }
        }
        std::future::pending().await
    }

    /// Streams the kept events, then each new one. A slow reader misses some, and blocks nobody.
    fn watch(&self) -> impl Stream<Item = Vec<Event>> + use<> {
        stream::unfold((self.latest.subscribe(), 0), |(mut latest, last_sent)| async move {
            let is_new = |event: &&Event| event.number > last_sent;
            let all = latest.wait_for(|all| all.back().filter(is_new).is_some()).await.ok()?;
            let batch: Vec<_> = all.iter().filter(is_new).cloned().collect();
            drop(all);
            let last_sent = batch.last()?.number;
            Some((batch, (latest, last_sent)))
        })
    }
}

impl Leader {
    /// Streams events until the term ends, with each end of a move after the `cursor` once.
    pub fn watch_events(self: Arc<Self>, mut cursor: Option<u64>) -> impl Stream<Item = Event> {
        let term_ended = self.term_ended.clone().cancelled_owned();
        let events = self.setup.events.watch().flat_map(move |batch| {
            let first = &batch[0];
            let start = first.cursor.saturating_sub(first.kind.as_end().is_some().into());
            stream::iter(self.read(|fleet| fleet.events_after(cursor.get_or_insert(start), batch)))
        });
        events.take_until(term_ended)
    }

    /// Reads the fleet once each move that has ended by now is in its history, and holds the view back
    /// until the store has those.
    pub async fn once_told<T>(&self, read: impl FnOnce(&Fleet) -> T) -> Result<T, ErrorResponse> {
        let ended = self.read(Fleet::untold_moves);
        let are_told = |fleet: &Fleet| fleet.untold_moves().is_disjoint(&ended).then_some(());
        _ = tokio::time::timeout(TELL_TIMEOUT, self.until(POLL_INTERVAL, are_told)).await;
        self.once_durable(self.read(read)).await
    }

    pub async fn keep_publishing(self: Arc<Self>) {
        let events = &self.setup.events;
        let leading = EventKind::Leading { term: self.term.leadership.term() };
        log(&leading);
        events.keep(self.read(Fleet::event_cursor), leading);
        let poll = |fleet: &_| {
            let (started, batch) = (Instant::now(), self.event_recorder.lock().poll(fleet));
            (!batch.is_empty()).then(|| (batch, started.elapsed()))
        };
        while let Ok((batch, took)) = self.until(POLL_INTERVAL, poll).await
            && let Ok(batch) = self.once_durable(batch).await
        {
            let batch = self.update(|fleet| fleet.tell(batch, now_ms()));
            // The log has no cursor, and had better repeat a line than lack one.
            batch.iter().for_each(|(_, kind)| log(kind));
            let Ok(batch) = self.once_durable(batch).await else { return };
            batch.into_iter().for_each(|(cursor, kind)| events.keep(cursor, kind));
            tokio::time::sleep((took * LOOK_FACTOR).clamp(POLL_INTERVAL, MAX_LOOK_PACE)).await;
        }
    }
}

fn log(kind: &EventKind) {
    match kind {
        // These are logged where they happen.
        EventKind::Leading { .. } | EventKind::Command(_) => {}
        EventKind::Host(it) => {
            let reason = it.blockers.first().map(|blocker| &blocker.reason);
            tracing::info!(host = it.host, reason, "the host is {}", word(it.condition));
        }
        EventKind::Vm(it) => {
            let reason = it.reason.as_ref();
            tracing::info!(vm = it.vm, host = it.host, reason, "the VM is {}", word(it.state));
        }
        EventKind::Migration(it) => {
            let _span = tracing::error_span!("migration", id = %it.migration, vm = it.vm).entered();
            let (outcome, reason) = (it.outcome(), it.failure.as_ref().map(|it| &it.message));
            tracing::info!(
                source = it.source,
                outcome,
                reason,
                "the migration is {}",
                word(it.phase)
            );
        }
        EventKind::Rollout(state) => tracing::info!("the rollout is {}", word(state)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_latest_4096_events_are_kept() {
        let events = Events::new();
        (1..=5000).for_each(|term| events.publish(EventKind::Leading { term }));
        assert!(events.list().iter().map(|event| event.number).eq(5000 - 4095..=5000));
    }
}
