//! The latest events. They are kept in memory, through every term, and each is logged too.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use decant_api::events::{Event, News};
use decant_api::overview::MigrationSummary;
use decant_api::word;
use futures_util::{Stream, StreamExt, stream};
use prometheus::{IntCounterVec, opts};
use tokio::sync::watch;

use super::leader::{Leader, now_ms};

const KEPT: usize = 4096;
/// The time between looks at the fleet, which is how often an agent reports on a migration.
const PACE: Duration = Duration::from_millis(100);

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

    pub fn publish(&self, news: News) {
        log(&news);
        if let News::Migration(migration) = &news
            && let Some(outcome) = migration.outcome()
        {
            self.migrations_ended.with_label_values(&[outcome]).inc();
        }
        self.latest.send_modify(|latest| {
            let number = latest.back().map_or(1, |last| last.number + 1);
            if latest.len() == KEPT {
                latest.pop_front();
            }
            latest.push_back(Event { number, at_ms: now_ms(), news });
        });
    }

    pub fn list(&self) -> Vec<Event> {
        self.latest.borrow().iter().cloned().collect()
    }

    /// Those that are kept, then each as it comes. A slow reader misses some, and holds up nobody.
    pub fn watch(&self) -> impl Stream<Item = Event> + use<> {
        let batches =
            stream::unfold((self.latest.subscribe(), 0), |(mut latest, told)| async move {
                let is_new = |event: &&Event| event.number > told;
                let all = latest.wait_for(|all| all.back().filter(is_new).is_some()).await.ok()?;
                let batch: Vec<_> = all.iter().filter(is_new).cloned().collect();
                drop(all);
                let told = batch.last()?.number;
                Some((stream::iter(batch), (latest, told)))
            });
        batches.flatten()
    }
}

impl Leader {
    pub async fn keep_publishing(self: Arc<Self>) {
        let events = &self.setup.events;
        events.publish(News::Leading { term: self.tenure.term() });
        let look = |fleet: &_| Some(self.chronicle.lock().look(fleet)).filter(|it| !it.is_empty());
        while let Ok(news) = self.until(PACE, look).await
            && let Ok(news) = self.once_durable(news).await
        {
            news.into_iter().for_each(|news| events.publish(news));
            tokio::time::sleep(PACE).await;
        }
    }
}

fn log(news: &News) {
    match news {
        // These are logged where they happen.
        News::Leading { .. } | News::Command(_) => {}
        News::Host(it) => {
            let reason = it.obstacles.first().map(|obstacle| &obstacle.reason);
            tracing::info!(host = it.host, reason, "the host is {}", word(it.condition));
        }
        News::Vm(it) => {
            let reason = it.reason.as_ref();
            tracing::info!(vm = it.vm, host = it.host, reason, "the VM is {}", word(it.state));
        }
        News::Migration(it) => {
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
        News::Rollout(state) => tracing::info!("the rollout is {}", word(state)),
    }
}
