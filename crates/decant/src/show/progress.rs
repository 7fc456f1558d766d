//! Live progress: a bar for each migration on a terminal, and plain lines elsewhere.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use decant_api::{Figures, Goals, Migration, MigrationId, Phase, Postcopy};
use indicatif::{MultiProgress, ProgressBar, ProgressFinish, ProgressStyle};

use super::{migration::headline, word};
use crate::units;

const TEMPLATE: &str = "{prefix:24} {bar:30.cyan/blue} {wide_msg}";
/// Without a terminal, a migration gets a line at each change of phase, and this often in between.
const LINE_INTERVAL: Duration = Duration::from_secs(5);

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
        self.screen.suspend(|| eprintln!("{line}"));
    }

    pub fn update(&mut self, migration: &Migration) {
        let Migration { id, vm, source, destination, phase, figures, goals, .. } = migration;
        let Shown { bar, mut told } = self
            .shown
            .remove(id)
            .unwrap_or_else(|| Shown { bar: self.add_bar(migration), told: None });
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
        } else if (migration.hindrance.is_some() || migration.stalled_s.is_some()) && is_news {
            self.say(&headline(migration));
        } else if self.screen.is_hidden() && is_news {
            self.say(&format!(
                "{vm}: {source} -> {destination} {}",
                status_line(*phase, figures, goals)
            ));
        } else {
            bar.set_length(figures.total_bytes.max(1));
            let done = figures.total_bytes.saturating_sub(figures.remaining_bytes);
            bar.set_position(if figures.sent_bytes > 0 { done } else { 0 });
            bar.set_message(status_line(*phase, figures, goals));
        }
        self.shown.insert(*id, Shown { bar, told });
    }

    fn add_bar(&self, Migration { vm, destination, .. }: &Migration) -> ProgressBar {
        let style = ProgressStyle::with_template(TEMPLATE).expect("the template is valid");
        let bar = ProgressBar::new(1)
            .with_style(style.progress_chars("=> "))
            .with_prefix(format!("{vm} -> {destination}"))
            .with_finish(ProgressFinish::AndClear);
        self.screen.add(bar)
    }
}

/// The phase and what is left; and the rate and the time that implies, once the source has measured it.
fn status_line(phase: Phase, figures: &Figures, goals: &Goals) -> String {
    let (left, rate) = (figures.remaining_bytes, figures.transfer_rate);
    let mut text = format!("{}, {} left", word(phase), units::bytes(left));
    // The rate is that of precopy, which says nothing of later phases if it was capped.
    let holds = match phase {
        Phase::Active => true,
        Phase::PostcopyActive => goals.bandwidth.is_none(),
        _ => false,
    };
    if let Some(ms) = left.saturating_mul(1000).checked_div(rate).filter(|_| holds) {
        // Without postcopy, what such a guest rewrites takes longer to send than what is left now.
        let is_outrun = goals.postcopy == Postcopy::Never && figures.dirty_rate > rate / 2;
        let time = match ms {
            _ if is_outrun && phase == Phase::Active => {
                format!("but the guest writes {}", units::rate(figures.dirty_rate))
            }
            ..1000 => "under a second".into(),
            _ => format!("about {}", units::time(Duration::from_millis(ms))),
        };
        text += &format!(" at {}, {time}", units::rate(rate));
    }
    if figures.throttle_percent > 0 {
        text += &format!(", throttled by {}%", figures.throttle_percent);
    }
    text
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_left_is_told_only_while_the_rate_holds() {
        let figures =
            Figures { remaining_bytes: 3 << 30, transfer_rate: 1 << 30, ..Figures::default() };
        let capped = Goals { bandwidth: Some(1 << 30), ..Goals::default() };
        let told = |phase| status_line(phase, &figures, &capped);
        assert_eq!(told(Phase::Active), "active, 3.0 GiB left at 8.6 Gbit/s, about 3.0 s");
        assert_eq!(told(Phase::PostcopyActive), "postcopy-active, 3.0 GiB left");
    }

    #[test]
    fn no_time_is_promised_for_a_precopy_that_may_never_end() {
        let figures = Figures { transfer_rate: 1 << 30, dirty_rate: 1 << 30, ..Figures::default() };
        let never = Goals { postcopy: Postcopy::Never, ..Goals::default() };
        assert!(status_line(Phase::Active, &figures, &never).ends_with("guest writes 8.6 Gbit/s"));
    }
}
