//! Promises 3, 4 and 7: a VM ends only by request, or with a host that it depended on.

use std::ops::Range;

use decant_api::{MigrationId, Phase};

use super::{Evidence, Incarnation, overlap};
use crate::clock::Seconds;
use crate::operator::record::Fact;
use crate::soak::trace::{Event, Trace};

/// A time in which a VM needed both of two hosts.
type Handover<'a> = ([&'a String; 2], Range<Seconds>);

impl Evidence<'_> {
    pub(super) fn loss(&self, incarnation: &Incarnation) -> Option<String> {
        let last = incarnation.last();
        let ended = last.events.last()?.0;
        (!last.ran_after(self.idle_at) && self.excuse_for_loss(incarnation).is_none()).then(|| {
            format!("promises 3, 4 or 7: {last} was lost at {ended:.3} for no good reason")
        })
    }

    /// The fault or request that excuses the end of a VM, if any does.
    pub fn excuse_for_loss(&self, incarnation: &Incarnation) -> Option<&Fact> {
        let (last, slack) = (incarnation.last(), self.slack());
        let ended = last.events.last()?.0;
        let handovers = self.last_handovers(incarnation);
        let hits_handover = |when: &Range<Seconds>, host: &String| {
            handovers.iter().any(|(hosts, span)| hosts.contains(&host) && overlap(when, span))
        };
        let excuse = self.facts.iter().find(|(when, fact)| match fact {
            Fact::Unwanted(name) => {
                name == incarnation.vm() && (ended - slack..ended + slack).contains(&when.start)
            }
            Fact::Crashed(host)
                if *host == last.header.host
                    && overlap(when, &(ended - last.clock_error..ended + slack)) =>
            {
                true
            }
            Fact::Crashed(host) | Fact::Absent(host) => hits_handover(when, host),
            // The boot was never confirmed, and the next agent may clear it away.
            Fact::Fault(_) => {
                incarnation.copies.len() == 1
                    && overlap(when, &(last.born..ended))
                    && !self.was_confirmed(last)
            }
            _ => false,
        });
        excuse.map(|(_, fact)| fact)
    }

    /// The handover that brought the VM's last copy, and any for which that copy was paused.
    fn last_handovers<'a>(&'a self, incarnation: &Incarnation<'a>) -> Vec<Handover<'a>> {
        let last = incarnation.last();
        let &(ended, event) = last.events.last().expect("it ran");
        let (here, end) = (&last.header.host, ended - last.clock_error..ended + self.slack());
        let mut handovers = Vec::new();
        if let ([.., source, _], Some(attempt)) = (&incarnation.copies[..], last.attempt()) {
            let paused = source.events.last().expect("it ran").0 - source.clock_error;
            let completed = self.completion(attempt).unwrap_or(f64::INFINITY);
            handovers.push(([&source.header.host, here], paused..completed.min(end.end)));
        }
        if event == Event::Paused {
            let receivers = self.traces.iter().filter(|receiver| {
                receiver.header.vm == *incarnation.vm()
                    && receiver.attempt().is_some()
                    && end.contains(&(receiver.events[0].0 + receiver.clock_error))
            });
            let unheard = self.facts.iter().filter_map(|(when, fact)| match fact {
                Fact::Attempt { vm, hosts: [from, to], .. }
                    if vm == incarnation.vm() && from == here =>
                {
                    (overlap(when, &(ended - self.slack()..end.end)) && self.was_erased(to, &end))
                        .then_some(to)
                }
                _ => None,
            });
            let destinations = receivers.map(|receiver| &receiver.header.host).chain(unheard);
            handovers.extend(destinations.map(|there| ([here, there], end.clone())));
        }
        handovers
    }

    fn was_confirmed(&self, booted: &Trace) -> bool {
        let confirmation = Fact::Call(format!("start {}: ok", booted.header.vm));
        let born = booted.born - booted.clock_error..booted.born + booted.clock_error;
        self.facts.iter().any(|(when, fact)| overlap(when, &born) && *fact == confirmation)
    }

    fn completion(&self, attempt: MigrationId) -> Option<Seconds> {
        self.facts.iter().find_map(|(when, fact)| {
            matches!(fact, Fact::Attempt { id, phase: Phase::Completed, .. } if *id == attempt)
                .then_some(when.end)
        })
    }
}
