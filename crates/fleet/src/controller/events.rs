//! The latest events. They are kept in memory, through every term, and each is logged too.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use decant_api::events::{Event, EventKind};
use decant_api::overview::MigrationSummary;
use decant_api::word;
use futures_util::{Stream, StreamExt, stream};
use prometheus::{IntCounterVec, opts};
use tokio::sync::watch;

use super::leader::{LOOK_FACTOR, Leader, MAX_LOOK_PACE};
use super::term::now_ms;

const MAX_EVENTS: usize = 4096;
/// The time between polls of the fleet, which is how often an agent reports on a migration.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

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
        if let EventKind::Migration(migration) = &kind
            && let Some(outcome) = migration.outcome()
        {
            self.migrations_ended.with_label_values(&[outcome]).inc();
        }
        self.latest.send_modify(|latest| {
            let number = latest.back().map_or(1, |last| last.number + 1);
            if latest.len() == MAX_EVENTS {
                latest.pop_front();
            }
            latest.push_back(Event { number, at_ms: now_ms(), kind });
        });
    }

    pub fn list(&self) -> Vec<Event> {
        self.latest.borrow().iter().cloned().collect()
    }

    /// Streams the kept events, then each new one. A slow reader misses some, and blocks nobody.
    pub fn watch(&self) -> impl Stream<Item = Event> + use<> {
        let batches =
            stream::unfold((self.latest.subscribe(), 0), |(mut latest, last_sent)| async move {
                let is_new = |event: &&Event| event.number > last_sent;
                let all = latest.wait_for(|all| all.back().filter(is_new).is_some()).await.ok()?;
                let batch: Vec<_> = all.iter().filter(is_new).cloned().collect();
                drop(all);
                let last_sent = batch.last()?.number;
                Some((stream::iter(batch), (latest, last_sent)))
            });
        batches.flatten()
    }
}

impl Leader {
    pub async fn keep_publishing(self: Arc<Self>) {
        let events = &self.setup.events;
        events.publish(EventKind::Leading { term: self.term.leadership.term() });
        let poll = |fleet: &_| {
            let (started, batch) = (Instant::now(), self.event_recorder.lock().poll(fleet));
            (!batch.is_empty()).then(|| (batch, started.elapsed()))
        };
        while let Ok((batch, took)) = self.until(POLL_INTERVAL, poll).await
            && let Ok(batch) = self.once_durable(batch).await
        {
            batch.iter().for_each(|kind| events.publish(kind.clone()));
            self.update(|fleet| {
                for kind in &batch {
                    if let EventKind::Migration(migration) = kind {
                        fleet.handle_told(migration);
                    }
                }
            });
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
