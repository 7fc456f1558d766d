//! Promises 3, 4 and 7: a life ends only by request, or with a host that it depended on.

use std::ops::Range;

use decant_api::{MigrationId, Phase};

use super::{Evidence, Life, overlap};
use crate::clock::Seconds;
use crate::inquest::diary::{Deed, Diary};
use crate::inquest::record::Fact;

/// A time in which a VM needed both of two hosts.
type Handover<'a> = ([&'a String; 2], Range<Seconds>);

impl Evidence<'_> {
    pub(super) fn loss(&self, life: &Life) -> Option<String> {
        let last = life.last();
        let ended = last.deeds.last()?.0;
        (!last.ran_after(self.rested) && self.cause_of_death(life).is_none()).then(|| {
            format!("promises 3, 4 or 7: {last} was lost at {ended:.3} for no good reason")
        })
    }

    /// What excuses the end of a life that did end.
    pub fn cause_of_death(&self, life: &Life) -> Option<&Fact> {
        let (last, slack) = (life.last(), self.slack());
        let ended = last.deeds.last()?.0;
        let handovers = self.last_handovers(life);
        let strikes_handover = |when: &Range<Seconds>, host: &String| {
            handovers.iter().any(|(hosts, span)| hosts.contains(&host) && overlap(when, span))
        };
        let excuse = self.facts.iter().find(|(when, fact)| match fact {
            Fact::Unwanted(name) => {
                name == life.vm() && (ended - slack..ended + slack).contains(&when.start)
            }
            Fact::Crashed(host)
                if *host == last.cover.host
                    && overlap(when, &(ended - last.doubt..ended + slack)) =>
            {
                true
            }
            Fact::Crashed(host) | Fact::Absent(host) => strikes_handover(when, host),
            // The boot was never confirmed, and the next agent may clear it away.
            Fact::Fault(_) => {
                life.copies.len() == 1
                    && overlap(when, &(last.born..ended))
                    && !self.was_confirmed(last)
            }
            _ => false,
        });
        excuse.map(|(_, fact)| fact)
    }

    /// The one that brought its last copy, and any that this was paused for.
    fn last_handovers<'a>(&'a self, life: &Life<'a>) -> Vec<Handover<'a>> {
        let last = life.last();
        let &(ended, deed) = last.deeds.last().expect("it ran");
        let (here, end) = (&last.cover.host, ended - last.doubt..ended + self.slack());
        let mut handovers = Vec::new();
        if let ([.., source, _], Some(attempt)) = (&life.copies[..], last.attempt()) {
            let paused = source.deeds.last().expect("it ran").0 - source.doubt;
            let completed = self.completion(attempt).unwrap_or(f64::INFINITY);
            handovers.push(([&source.cover.host, here], paused..completed.min(end.end)));
        }
        if deed == Deed::Paused {
            let heirs = self.diaries.iter().filter(|heir| {
                heir.cover.vm == *life.vm()
                    && heir.attempt().is_some()
                    && end.contains(&(heir.deeds[0].0 + heir.doubt))
            });
            let unheard = self.facts.iter().filter_map(|(when, fact)| match fact {
                Fact::Attempt { vm, hosts: [from, to], .. } if vm == life.vm() && from == here => {
                    (overlap(when, &(ended - self.slack()..end.end)) && self.was_erased(to, &end))
                        .then_some(to)
                }
                _ => None,
            });
            let destinations = heirs.map(|heir| &heir.cover.host).chain(unheard);
            handovers.extend(destinations.map(|there| ([here, there], end.clone())));
        }
        handovers
    }

    /// Whether diaries that a host kept at some point of that time are missing.
    pub(super) fn was_erased(&self, host: &String, span: &Range<Seconds>) -> bool {
        let erases = |fact: &Fact| matches!(fact, Fact::Erased(name) if name == host);
        self.facts.iter().any(|(when, fact)| erases(fact) && overlap(when, span))
    }

    fn was_confirmed(&self, booted: &Diary) -> bool {
        let confirmation = Fact::Call(format!("start {}: ok", booted.cover.vm));
        let born = booted.born - booted.doubt..booted.born + booted.doubt;
        self.facts.iter().any(|(when, fact)| overlap(when, &born) && *fact == confirmation)
    }

    fn completion(&self, attempt: MigrationId) -> Option<Seconds> {
        self.facts.iter().find_map(|(when, fact)| {
            matches!(fact, Fact::Attempt { id, phase: Phase::Completed, .. } if *id == attempt)
                .then_some(when.end)
        })
    }

    /// How long a guest may have been frozen, or waiting for a page, before its end.
    pub fn slack(&self) -> Seconds {
        self.grace + 3.0
    }
}
