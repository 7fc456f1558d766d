//! Live progress: a bar for each migration on a terminal, and plain lines elsewhere.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use decant_api::{Migration, MigrationId, Parameters, Phase, Postcopy, Stats};
use indicatif::{MultiProgress, ProgressBar, ProgressFinish, ProgressStyle};

use super::{migration::headline, word};
use crate::units;

const TEMPLATE: &str = "{prefix:24} {bar:30.cyan/blue} {wide_msg}";
/// Without a terminal, a migration gets a line at each change of phase, and this often in between.
pub const LINE_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Progress {
    screen: MultiProgress,
    shown: BTreeMap<MigrationId, Shown>,
}

struct Shown {
    bar: ProgressBar,
    /// The phase when its last line was due, and when that was.
    told: Option<(Phase, Instant)>,
}

impl Progress {
    /// Prints a line above the bars.
    pub fn say(&self, line: &str) {
        self.screen.suspend(|| super::note(line));
    }

    pub fn update(&mut self, migration: &Migration) {
        let Migration { id, vm, source, destination, phase, stats, parameters, .. } = migration;
        let Shown { bar, mut told } = self.shown.remove(id).unwrap_or_else(|| Shown {
            bar: add_bar(&self.screen, format!("{vm} -> {destination}")),
            told: None,
        });
        let is_news = told.is_none_or(|(earlier, at)| {
            earlier != *phase || (!phase.is_over() && at.elapsed() >= LINE_INTERVAL)
        });
        if is_news {
            told = Some((*phase, Instant::now()));
        }
        if phase.is_over() {
            bar.finish_and_clear();
            if is_news {
                self.say(&headline(migration));
            }
        } else if (migration.resume_error.is_some() || migration.stalled_s.is_some()) && is_news {
            self.say(&headline(migration));
        } else if self.screen.is_hidden() && is_news {
            self.say(&format!(
                "{vm}: {source} -> {destination} {}",
                status_line(*phase, stats, parameters)
            ));
        } else {
            bar.set_length(stats.total_bytes.max(1));
            let done = stats.total_bytes.saturating_sub(stats.remaining_bytes);
            bar.set_position(if stats.sent_bytes > 0 { done } else { 0 });
            bar.set_message(status_line(*phase, stats, parameters));
        }
        self.shown.insert(*id, Shown { bar, told });
    }
}

pub fn add_bar(screen: &MultiProgress, prefix: String) -> ProgressBar {
    let style = ProgressStyle::with_template(TEMPLATE).expect("the template is valid");
    let bar = ProgressBar::new(1)
        .with_style(style.progress_chars("=> "))
        .with_prefix(prefix)
        .with_finish(ProgressFinish::AndClear);
    screen.add(bar)
}

/// The phase and what is left; and the rate and the time that implies, once the source has measured it.
fn status_line(phase: Phase, stats: &Stats, parameters: &Parameters) -> String {
    let (left, rate) = (stats.remaining_bytes, stats.transfer_rate);
    let mut text = format!("{}, {} left", word(phase), units::bytes(left));
    // The rate is that of precopy, which says nothing of later phases if it was capped.
    let holds = match phase {
        Phase::Active => true,
        Phase::PostcopyActive => parameters.bandwidth.is_none(),
        _ => false,
    };
    if let Some(ms) = left.saturating_mul(1000).checked_div(rate).filter(|_| holds) {
        // Without postcopy, a guest that dirties this fast needs longer than its remaining bytes
        // suggest.
        let is_outrun = parameters.postcopy == Postcopy::Never && stats.dirty_rate > rate / 2;
        let time = match ms {
            _ if is_outrun && phase == Phase::Active => {
                format!("but the guest writes {}", units::rate(stats.dirty_rate))
            }
            ..1000 => "under a second".into(),
            _ => format!("about {}", units::time(Duration::from_millis(ms))),
        };
        text += &format!(" at {}, {time}", units::rate(rate));
    }
    if stats.throttle_percent > 0 {
        text += &format!(", throttled by {}%", stats.throttle_percent);
    }
    text
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_left_is_told_only_while_the_rate_holds() {
        let stats = Stats { remaining_bytes: 3 << 30, transfer_rate: 1 << 30, ..Stats::default() };
        let capped = Parameters { bandwidth: Some(1 << 30), ..Parameters::default() };
        let told = |phase| status_line(phase, &stats, &capped);
        assert_eq!(told(Phase::Active), "active, 3.0 GiB left at 8.6 Gbit/s, about 3.0 s");
        assert_eq!(told(Phase::PostcopyActive), "postcopy-active, 3.0 GiB left");
    }

    #[test]
    fn no_time_is_promised_for_a_precopy_that_may_never_end() {
        let stats = Stats { transfer_rate: 1 << 30, dirty_rate: 1 << 30, ..Stats::default() };
        let never = Parameters { postcopy: Postcopy::Never, ..Parameters::default() };
        assert!(status_line(Phase::Active, &stats, &never).ends_with("guest writes 8.6 Gbit/s"));
    }
}
