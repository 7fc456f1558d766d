//! Holds the guests' diaries and the operators' record against the promises.

use std::fs;
use std::ops::Range;

use decant_api::{Fate, MigrationId, Phase, Vm, VmState};

use super::diary::{Deed, Diary, PAGES};
use super::record::Fact;
use crate::clock::Seconds;

/// The copies of a VM that ran, from one boot on, in the order in which they began to.
type Life<'a> = Vec<&'a Diary>;

pub struct Evidence<'a> {
    pub diaries: &'a [Diary],
    pub facts: &'a [(Range<Seconds>, Fact)],
    /// What the controller listed once every fault had healed and it said that nothing moved.
    pub listed: &'a [Vm],
    /// When that was.
    pub rested: Seconds,
}

impl Evidence<'_> {
    /// Every breach of a promise.
    pub fn breaches(&self) -> Vec<String> {
        let lives = self.lives();
        let of_lives =
            lives.iter().flat_map(|life| wrong_page(life).into_iter().chain(self.loss(life)));
        let of_copies = self
            .diaries
            .iter()
            .flat_map(|copy| self.rival(copy).into_iter().chain(self.leftover(copy)));
        let of_facts = self.facts.iter().filter(|(when, fact)| self.is_false(when, fact, &lives));
        let of_facts =
            of_facts.map(|(when, fact)| format!("at {:.3} this was false: {fact:?}", when.end));
        let phantoms = self.listed.iter().filter(|vm| {
            let runs = |copy: &Diary| is_copy(copy, vm) && copy.ran_after(self.rested);
            vm.state == VmState::Running && !self.diaries.iter().any(runs)
        });
        let phantoms =
            phantoms.map(|vm| format!("{} is listed as running, and is not", vm.spec.name));
        of_lives.chain(of_copies).chain(of_facts).chain(phantoms).collect()
    }

    pub fn lives(&self) -> Vec<Life<'_>> {
        let mut lives: Vec<Life> = Vec::new();
        for copy in self.diaries.iter().filter(|copy| copy.moments().next().is_some()) {
            match lives.iter_mut().rfind(|life| life[0].cover.vm == copy.cover.vm) {
                Some(life) if copy.attempt().is_some() => life.push(copy),
                _ => lives.push(vec![copy]),
            }
        }
        lives
    }

    /// Promise 6: once a copy has run, no earlier one of that name ever does.
    fn rival(&self, copy: &Diary) -> Option<String> {
        let began = copy.moments().next()?;
        let mut earlier =
            self.diaries.iter().take_while(|other| other.cover.born < copy.cover.born);
        let rival =
            earlier.find(|other| other.cover.vm == copy.cover.vm && other.ran_after(began))?;
        Some(format!("promise 6: {} ran after {} began to, at {began:.3}", name(rival), name(copy)))
    }

    /// Promises 3, 4 and 7: a life ends only by request, or with a host that it depended on.
    fn loss(&self, life: &Life) -> Option<String> {
        let (last, vm) =
            (life.last().filter(|last| !last.ran_after(self.rested))?, &life[0].cover.vm);
        let (ended, deed) = *last.deeds.last()?;
        let mut handovers = Vec::new();
        if let [.., source, _] = life[..] {
            let completed = self.completion(last.attempt()?).unwrap_or(f64::INFINITY);
            handovers.push((source, *last, source.deeds.last()?.0..completed.min(ended + SLACK)));
        }
        let heirs = self.diaries.iter().filter(|heir| {
            heir.cover.vm == *vm
                && heir.attempt().is_some()
                && (ended..ended + SLACK).contains(&heir.deeds[0].0)
        });
        handovers.extend(
            heirs.filter(|_| deed == Deed::Paused).map(|heir| (*last, heir, ended..ended + SLACK)),
        );
        let strikes_handover = |when: &Range<Seconds>, host: &String| {
            handovers.iter().any(|(from, to, span)| {
                [&from.cover.host, &to.cover.host].contains(&host) && overlap(when, span)
            })
        };
        let excused = self.facts.iter().any(|(when, fact)| match fact {
            Fact::Unwanted(name) => {
                name == vm && (ended - SLACK..ended + SLACK).contains(&when.start)
            }
            Fact::Crashed(host)
                if *host == last.cover.host && overlap(when, &(ended..ended + SLACK)) =>
            {
                true
            }
            Fact::Crashed(host) | Fact::Absent(host) => strikes_handover(when, host),
            // The boot was never confirmed, and the next agent may clear it away.
            Fact::Fault(_) => {
                life.len() == 1
                    && !self.was_confirmed(last)
                    && overlap(when, &(last.cover.born..ended))
            }
            _ => false,
        });
        (!excused).then(|| {
            format!("promises 3, 4 or 7: {} was lost at {ended:.3} for no good reason", name(last))
        })
    }

    fn was_confirmed(&self, booted: &Diary) -> bool {
        let confirmation = Fact::Call(format!("start {}: ok", booted.cover.vm));
        self.facts
            .iter()
            .any(|(when, fact)| *fact == confirmation && when.contains(&booted.cover.born))
    }

    fn completion(&self, attempt: MigrationId) -> Option<Seconds> {
        self.facts.iter().find_map(|(when, fact)| {
            matches!(fact, Fact::Attempt { id, phase: Phase::Completed, .. } if *id == attempt)
                .then_some(when.end)
        })
    }

    /// Whether the diaries contradict what an operator was told.
    fn is_false(&self, when: &Range<Seconds>, fact: &Fact, lives: &[Life]) -> bool {
        let heir = |id: &MigrationId| self.diaries.iter().find(|copy| copy.attempt() == Some(*id));
        let began = |id| heir(id).and_then(|heir| heir.moments().next());
        let outlives = |vm: &String, born_before: Seconds| {
            let life = lives
                .iter()
                .rfind(|life| life[0].cover.vm == *vm && life[0].cover.born < born_before);
            life.is_some_and(|life| life.iter().any(|copy| copy.ran_after(when.end)))
        };
        match fact {
            Fact::Attempt { id, phase: Phase::Completed, .. } => {
                began(id).is_none_or(|at| at > when.end)
            }
            Fact::Attempt { id, fate: Some(Fate::Stayed), .. } | Fact::Cancelled(id) => {
                began(id).is_some()
            }
            Fact::Attempt { id, vm, fate: Some(Fate::Lost), .. } => {
                heir(id).is_some_and(|heir| outlives(vm, heir.cover.born))
            }
            Fact::Listed { vm, state: VmState::Failed, sure: true, .. } | Fact::Stopped(vm) => {
                outlives(vm, when.start)
            }
            Fact::Drained(host) => self.diaries.iter().any(|copy| {
                copy.cover.host == *host && copy.moments().any(|at| when.contains(&at))
            }),
            _ => false,
        }
    }

    /// At rest, every process is listed, and one that runs is at full speed and has read every page.
    fn leftover(&self, copy: &Diary) -> Option<String> {
        let maps = fs::read_to_string(format!("/proc/{}/smaps", copy.cover.pid)).ok()?;
        let ram = maps.split_once(copy.cover.ram.to_str()?)?.1;
        let field = |key| ram.lines().find_map(|line| line.strip_prefix(key)).unwrap_or("").trim();
        let is_watched =
            field("VmFlags:").split(' ').any(|flag| ["uw", "um", "ui"].contains(&flag));
        let mut unread = vec![true; PAGES as usize];
        for (_, deed) in copy.deeds.iter().filter(|(at, _)| *at > self.rested) {
            if let Deed::Used(page, ..) = deed {
                unread[*page as usize] = false;
            }
        }
        let flaw = match self.listed.iter().find(|vm| is_copy(copy, vm)).map(|vm| vm.state) {
            Some(VmState::Held) if !copy.ran_after(self.rested) => return None,
            Some(VmState::Running) if unread.contains(&true) => "has not read every page",
            Some(VmState::Running) if is_watched => "is still registered with its userfaultfd",
            Some(VmState::Running) if field("ShmemPmdMapped:") != field("Rss:") => {
                "lacks huge mappings"
            }
            Some(VmState::Running) => return None,
            _ => "is not listed as it is",
        };
        Some(format!("at rest, {} {flaw}", name(copy)))
    }
}

/// How long a guest may have been frozen, or waiting for a page, before its end.
const SLACK: Seconds = super::GRACE + 3.0;

/// Promises 1 and 2: every read gives the last write, on whichever host that was.
fn wrong_page(life: &Life) -> Option<String> {
    let mut memory = vec![0; PAGES as usize];
    for copy in life {
        for &(at, deed) in &copy.deeds {
            let Deed::Used(page, read, now) = deed else { continue };
            let due = std::mem::replace(&mut memory[page as usize], now);
            if read != Some(due) {
                return Some(format!(
                    "promises 1 or 2: at {at:.3} {} read {read:?} in page {page}, not {due}",
                    name(copy)
                ));
            }
        }
    }
    None
}

fn is_copy(copy: &Diary, vm: &Vm) -> bool {
    (&copy.cover.vm, &copy.cover.host) == (&vm.spec.name, &vm.host)
}

fn overlap(a: &Range<Seconds>, b: &Range<Seconds>) -> bool {
    a.start <= b.end && b.start <= a.end
}

fn name(copy: &Diary) -> String {
    format!("{} on {} (process {})", copy.cover.vm, copy.cover.host, copy.cover.pid)
}
