//! What a run on separate machines came to.

use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;

use anyhow::Result;
use decant_api::Phase;
use serde::Serialize;

use super::{Dossier, linux};
use crate::clock::Seconds;
use crate::inquest::diary::Diary;
use crate::inquest::judge::{Evidence, Life};
use crate::inquest::record::Fact;
use crate::inquest::report::{Report, story};
use crate::rollout::quantile;

/// `docs/apart.md` explains each key.
#[derive(Debug, Serialize)]
#[allow(missing_docs)]
pub struct Summary {
    #[serde(flatten)]
    pub report: Report,
    pub rollouts_s: Vec<Seconds>,
    pub patched: usize,
    pub unpatched: Vec<String>,
    pub running: usize,
    pub pages_swept: u64,
    pub lost: Vec<String>,
    pub struck: BTreeMap<String, usize>,
    pub pause_ms: Spread,
    pub status_ms: Spread,
    pub doubt_ms: Spread,
    pub linux_moves: usize,
    pub linux_passes: usize,
}

/// The least, the median, the 90th and 99th percentiles, and the most.
#[derive(Debug, Serialize)]
pub struct Spread([f64; 5]);

impl Summary {
    pub(super) fn new(dossier: &Dossier, diaries: &[Diary], story_file: &Path) -> Result<Self> {
        let Dossier { seed, grace, rollouts, consoles, rested, .. } = dossier;
        let (about_linux, facts): (Vec<_>, Vec<_>) =
            dossier.facts.iter().cloned().partition(|(_, fact)| linux::is_subject(fact));
        let mut listed = dossier.listed.clone();
        listed.retain(|vm| vm.spec.name != linux::VM);
        let (facts, listed, rested, grace) = (&facts[..], &listed[..], *rested, *grace);
        let evidence = Evidence { diaries, facts, listed, rested, grace };
        std::fs::write(story_file, story(&Evidence { facts: &dossier.facts, ..evidence }))?;

        let mut report = Report::new(*seed, &evidence);
        report.breaches.extend(linux::breaches(dossier, evidence.slack()));
        report.breaches.extend(dossier.problems.iter().cloned());
        let lives = evidence.lives();
        let (running, ended): (Vec<_>, Vec<_>) =
            lives.iter().partition(|life| life.last().ran_after(rested));
        let swept = running.iter().filter(|life| evidence.has_swept(life.last()));
        let fate = |life: &Life| format!("{}: {:?}", life.vm(), evidence.cause_of_death(life));
        let is_move = |fact: &Fact| matches!(fact, Fact::Attempt { phase: Phase::Completed, .. });
        Ok(Self {
            report,
            rollouts_s: rollouts.iter().map(|it| it.took_s).collect(),
            patched: rollouts.iter().map(|it| it.patched).sum(),
            unpatched: rollouts.iter().flat_map(|it| it.unpatched.clone()).collect(),
            running: running.len(),
            pages_swept: swept.map(|life| life.script.pages).sum(),
            lost: ended.into_iter().map(fate).collect(),
            struck: struck(dossier),
            pause_ms: Spread::of(lives.iter().flat_map(Life::pauses).map(|pause| pause * 1e3)),
            status_ms: Spread::of(
                rollouts.iter().flat_map(|it| &it.status_ms).map(|&it| it.into()),
            ),
            doubt_ms: Spread::of(diaries.iter().map(|it| it.doubt * 1e3)),
            linux_moves: about_linux.iter().filter(|(_, fact)| is_move(fact)).count(),
            linux_passes: consoles.iter().map(linux::Boot::passes).sum(),
        })
    }
}

/// How many attempts were in each phase, by the controller's last word, when one of their hosts fell silent.
///
/// An attempt counts once, and only if there is later word of it: a new leader may never hear of one that an old one began.
fn struck(dossier: &Dossier) -> BTreeMap<String, usize> {
    let (mut under_way, mut first_blows) = (BTreeMap::new(), BTreeMap::new());
    let mut counted = BTreeMap::new();
    for (_, fact) in &dossier.facts {
        match fact {
            Fact::Attempt { id, phase, hosts, .. } => {
                counted.extend(first_blows.get(id).cloned().map(|blow| (id, blow)));
                under_way.insert(id, (phase, hosts));
                under_way.retain(|_, (phase, _)| !phase.is_over());
            }
            Fact::Fault(fault) => {
                let (kind, host) = fault.split_once(' ').unwrap_or_default();
                for (&id, (phase, hosts)) in &under_way {
                    if hosts.iter().any(|it| it == host) {
                        first_blows.entry(id).or_insert_with(|| format!("{kind} in {phase:?}"));
                    }
                }
            }
            _ => {}
        }
    }
    let mut counts = BTreeMap::new();
    counted.into_values().for_each(|blow: String| *counts.entry(blow).or_default() += 1);
    counts
}

impl Spread {
    fn of(values: impl Iterator<Item = f64>) -> Self {
        let mut values: Vec<_> = values.collect();
        values.sort_by(f64::total_cmp);
        Self([0.0, 0.5, 0.9, 0.99, 1.0].map(|share| quantile(&values, share)))
    }
}

impl fmt::Display for Spread {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [least, p50, p90, p99, most] = self.0;
        write!(f, "least {least:.1}, p50 {p50:.1}, p90 {p90:.1}, p99 {p99:.1}, most {most:.1} ms")
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { rollouts_s, patched, unpatched, running, pages_swept, .. } = self;
        self.lost.iter().try_for_each(|fate| writeln!(f, "lost      {fate}"))?;
        self.struck.iter().try_for_each(|(how, moves)| writeln!(f, "struck    {how}: {moves}"))?;
        writeln!(
            f,
            "rollouts  {rollouts_s:.0?} s; {patched} hosts patched, and not {unpatched:?}"
        )?;
        writeln!(f, "running   {running} VMs, which read all their {pages_swept} pages at rest")?;
        writeln!(f, "pauses    {}", self.pause_ms)?;
        writeln!(f, "status    {}", self.status_ms)?;
        writeln!(f, "doubt     {}", self.doubt_ms)?;
        writeln!(f, "linux     {} moves, {} passes", self.linux_moves, self.linux_passes)?;
        write!(f, "{}", self.report)
    }
}
