//! An agent's streams of reports.

use std::time::Duration;

use decant_api::agent::{Delta, Pace, Report};
use futures_util::{Stream, StreamExt, stream};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout};

/// The time between reports during a migration, unless the reader asks for more.
const BUSY_INTERVAL: Duration = Duration::from_millis(100);
/// The longest time between reports. A controller takes silence for a failure.
const IDLE_INTERVAL: Duration = Duration::from_millis(900);

/// Each move makes a dozen changes, and a report's cost grows with the host's VMs. So after a report
/// changes gather for this many times as long as it took to make, up to `MAX_GATHERING`.
const GATHERING_FACTOR: u32 = 40;
const MAX_GATHERING: Duration = Duration::from_millis(10);

/// Makes a `report` at once, at each of the `changes`, and whenever one is due.
pub fn reports(
    changes: watch::Receiver<()>,
    pace: Pace,
    report: impl Fn() -> Report,
) -> impl Stream<Item = Report> {
    let busy_interval = Duration::from_millis(pace.progress_ms).clamp(BUSY_INTERVAL, IDLE_INTERVAL);
    stream::unfold((changes, report, None), move |(mut changes, make_report, next)| async move {
        if let Some((earliest, interval)) = next {
            let _ = timeout(interval, changes.changed()).await;
            if Instant::now() < earliest {
                sleep_until(earliest).await;
                changes.mark_unchanged();
            }
        }
        let (began, report) = (Instant::now(), make_report());
        let earliest = began + MAX_GATHERING.min(GATHERING_FACTOR * began.elapsed());
        let is_idle = report.migrations.iter().all(|migration| migration.phase.is_over());
        let interval = if is_idle { IDLE_INTERVAL } else { busy_interval };
        Some((report, (changes, make_report, Some((earliest, interval)))))
    })
}

/// The same [`reports`] as deltas, the first from an empty report.
pub fn deltas(
    changes: watch::Receiver<()>,
    pace: Pace,
    report: impl Fn() -> Report,
) -> impl Stream<Item = Delta> {
    let (mut last, mut stats_sent) = (Report::default(), None::<Instant>);
    reports(changes, pace, report).map(move |report| {
        let mut delta = Delta::between(&last, &report);
        delta.keeps_memory_stats = report.memory_stats.keys().eq(last.memory_stats.keys())
            && stats_sent.is_some_and(|at| at.elapsed() < Duration::from_millis(pace.stats_ms));
        match delta.keeps_memory_stats {
            true => delta.report.memory_stats.clear(),
            false => stats_sent = Some(Instant::now()),
        }
        last = report;
        delta
    })
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;
    use std::pin::pin;

    use super::*;

    #[tokio::test]
    async fn memory_stats_are_left_out_only_for_a_reader_that_asks_and_while_of_the_same_vms() {
        for (stats_ms, expected) in
            [(0, [Some(1), Some(1), Some(2)]), (1 << 30, [Some(1), None, Some(2)])]
        {
            let (changes, report) = (watch::Sender::new(()), RefCell::new(Report::default()));
            let pace = Pace { stats_ms, ..Pace::default() };
            let mut deltas = pin!(deltas(changes.subscribe(), pace, || report.borrow().clone()));
            for (vm, expected) in ["a", "a", "b"].into_iter().zip(expected) {
                report.borrow_mut().memory_stats.entry(vm.into()).or_default().dirty_rate += 1;
                changes.send_replace(());
                let Delta { report, keeps_memory_stats, .. } = deltas.next().await.unwrap();
                assert_eq!(keeps_memory_stats, expected.is_none());
                assert_eq!(report.memory_stats.len(), expected.unwrap_or(0));
            }
        }
    }
}
