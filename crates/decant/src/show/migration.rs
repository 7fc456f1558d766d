//! Migrations, in words.

use decant_api::{Fate, Migration, Milestone};

use super::{table, word};
use crate::units::{bytes, micros, rate};

const PAGE_BYTES: u64 = 4096;

pub fn list(migrations: &[Migration]) -> String {
    let row = |migration: &Migration| {
        [
            migration.id.to_string(),
            migration.vm.clone(),
            migration.source.clone(),
            migration.destination.clone(),
            word(migration.phase),
            bytes(migration.figures.sent_bytes),
            duration_us(migration).map_or("-".into(), micros),
            migration.figures.pause_us.map_or("-".into(), micros),
        ]
    };
    table(["ID", "VM", "FROM", "TO", "PHASE", "SENT", "TOOK", "PAUSE"], migrations.iter().map(row))
}

/// One line on how it stands or ended.
pub fn headline(migration: &Migration) -> String {
    let Migration { vm, source, destination, phase, figures, .. } = migration;
    let mut line = format!("{vm}: {source} -> {destination} {}", word(phase));
    if let Some(failure) = &migration.failure {
        let fate = match failure.fate {
            Fate::Stayed => format!("the VM stays on {source}"),
            Fate::InDoubt => format!("it may have run on {destination}; see `decant vm list`"),
            Fate::Lost => "the VM is dead; stop it and start it again".into(),
        };
        line += &format!(": {}; {fate}", failure.message);
    } else if let (Some(took_us), Some(pause_us)) = (duration_us(migration), figures.pause_us) {
        line += &format!(" in {}, paused for {}", micros(took_us), micros(pause_us));
    }
    line
}

/// All that is known of it.
pub fn story(migration: &Migration) -> String {
    let figures = &migration.figures;
    let mut facts = vec![
        ("id", format!("{}, epoch {}", migration.id, migration.epoch)),
        ("memory", bytes(figures.total_bytes)),
        ("sent", format!("{}, and {} zero pages", bytes(figures.sent_bytes), figures.zero_pages)),
        ("remaining", bytes(figures.remaining_bytes)),
        ("transfer rate", rate(figures.transfer_rate)),
        ("dirty rate", rate(figures.dirty_rate)),
        ("streams", format!("{}, {} replaced", migration.goals.streams, figures.streams_replaced)),
    ];
    facts.extend(figures.switchover.clone().map(|why| ("switchover", why)));
    facts.extend(figures.postcopy_us.map(|time| {
        ("postcopy", format!("{}, {} pages fetched on demand", micros(time), figures.remote_faults))
    }));
    let facts: String = facts.iter().map(|(name, fact)| format!("\n{name:<15}{fact}")).collect();

    let start_us = migration.timeline.first().map_or(0, |mark| mark.at_us);
    let marks = (migration.timeline.iter())
        .map(|mark| [word(mark.milestone), micros(mark.at_us.saturating_sub(start_us))]);
    let rounds = (1..).zip(&figures.rounds).map(|(number, round): (u32, _)| {
        [number.to_string(), bytes(round.pages * PAGE_BYTES), micros(round.duration_us)]
    });
    format!(
        "{}\n{facts}\n\n{}\n\n{}",
        headline(migration),
        table(["MILESTONE", "AT"], marks),
        table(["ROUND", "MEMORY", "TOOK"], rounds)
    )
}

fn duration_us(migration: &Migration) -> Option<u64> {
    let at = |wanted| migration.timeline.iter().find(|mark| mark.milestone == wanted);
    at(Milestone::Ended)?.at_us.checked_sub(at(Milestone::Started)?.at_us)
}
