//! Live progress: a bar for each migration on a terminal, and a line for each change of phase elsewhere.

use std::collections::BTreeMap;
use std::time::Duration;

use decant_api::{Migration, MigrationId, Phase};
use indicatif::{MultiProgress, ProgressBar, ProgressFinish, ProgressStyle};

use super::{migration::headline, word};
use crate::units;

const TEMPLATE: &str = "{prefix:24} {bar:30.cyan/blue} {wide_msg}";

#[derive(Default)]
pub struct Progress {
    screen: MultiProgress,
    shown: BTreeMap<MigrationId, (Phase, ProgressBar)>,
}

impl Progress {
    /// Prints a line above the bars.
    pub fn say(&self, line: &str) {
        self.screen.suspend(|| eprintln!("{line}"));
    }

    pub fn update(&mut self, migration: &Migration) {
        let earlier = self.shown.remove(&migration.id);
        let is_news = earlier.as_ref().is_none_or(|(phase, _)| *phase != migration.phase);
        let bar = earlier.map_or_else(|| self.add_bar(migration), |(_, bar)| bar);
        if migration.phase.is_over() {
            bar.finish_and_clear();
        } else {
            draw(&bar, migration);
        }
        if is_news && (migration.phase.is_over() || self.screen.is_hidden()) {
            self.say(&headline(migration));
        }
        self.shown.insert(migration.id, (migration.phase, bar));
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

fn draw(bar: &ProgressBar, Migration { phase, figures, .. }: &Migration) {
    let mut message = word(phase);
    if figures.sent_bytes > 0 {
        bar.set_length(figures.total_bytes);
        bar.set_position(figures.total_bytes.saturating_sub(figures.remaining_bytes));
        let (left, rate) = (figures.remaining_bytes, figures.transfer_rate);
        message += &format!(", {} left at {}", units::bytes(left), units::rate(rate));
        if let Some(seconds) = left.checked_div(rate).filter(|&seconds| seconds > 0) {
            message += &format!(", about {}", units::time(Duration::from_secs(seconds)));
        }
    }
    bar.set_message(message);
}
