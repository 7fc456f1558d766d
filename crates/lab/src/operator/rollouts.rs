//! Runs rollouts over machines that reboot by themselves when their turn comes.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Result, ensure};
use decant_api::rollout::{Member, Policy, Rollout, Stage, StartRollout};
use serde::{Deserialize, Serialize};

use super::client::Operator;
use super::record::Fact;
use crate::clock::{self, Seconds, sleep};

const INTERVAL: Seconds = 0.2;
/// Enough time for a host to come back from its reboot.
const PATCH_TIMEOUT: Seconds = 60.0;
/// A rollout is stuck if no host gets any further in this time.
const TIMEOUT: Seconds = 3.0 * PATCH_TIMEOUT;

/// How one rollout went.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outcome {
    pub took_s: Seconds,
    pub patched: usize,
    /// Hosts that did not come back, or whose turn never came.
    pub unpatched: Vec<String>,
    /// Those of them that had been back in service, and then crashed.
    #[serde(default)]
    pub relapsed: Vec<String>,
    /// The latency of each status request, sorted.
    pub status_ms: Vec<f32>,
}

pub struct Rollouts<'a> {
    pub operator: &'a Operator<'a>,
    /// Whether a host has been silent for so long that the rollout need not wait for it.
    pub is_gone: &'a dyn Fn(&str) -> bool,
}

impl Rollouts<'_> {
    /// Takes every host through one rollout, but for those that are gone. Aborts it at the `deadline`.
    pub fn patch_all(&self, deadline: Seconds) -> Result<Outcome> {
        let mut rollout = self.start()?;
        let (began, mut last_change) = (clock::now(), clock::now());
        let (mut handed_over, mut status_ms) = (BTreeMap::new(), Vec::new());
        while rollout.ended_ms.is_none() {
            let awaited: Vec<_> = rollout.hosts.iter().filter(|it| self.is_awaited(it)).collect();
            ensure!(clock::now() < last_change + TIMEOUT, "a rollout is stuck, at {awaited:?}");
            if awaited.is_empty() || clock::now() > deadline {
                self.operator.call("abort".into(), async |api| api.abort_rollout().await);
            }
            sleep(INTERVAL);
            let asked = clock::now();
            let Ok(now) = self.operator.ask(async |api| api.rollout().await) else { continue };
            status_ms.push((clock::now() - asked) as f32 * 1e3);
            self.note_handovers(&now, asked, &mut handed_over);
            if now.hosts.iter().map(is_over).ne(rollout.hosts.iter().map(is_over)) {
                last_change = clock::now();
            }
            rollout = now;
        }
        for (name, span) in handed_over {
            self.operator.record.note_span(span, Fact::Drained(name));
        }
        let (patched, others): (Vec<_>, _) =
            rollout.hosts.into_iter().partition(|it| it.stage == Stage::Patched);
        let relapsed = others.iter().filter(|it| it.turn.back_ms.is_some());
        let relapsed = relapsed.map(|it| it.name.clone()).collect();
        let unpatched = others.into_iter().map(|it| it.name).collect();
        status_ms.sort_by(f32::total_cmp);
        Ok(Outcome {
            took_s: clock::now() - began,
            patched: patched.len(),
            unpatched,
            relapsed,
            status_ms,
        })
    }

    /// Starts a rollout, after uncordoning the hosts that the last one gave up on.
    fn start(&self) -> Result<Rollout> {
        let (operator, deadline) = (self.operator, clock::now() + TIMEOUT);
        let patch_timeout_ms = (PATCH_TIMEOUT * 1e3) as u64;
        // As many hosts go out as there is room for. By default a roomy fleet would have only a few.
        let (max_unavailable, max_failures) = (Some(1 << 30), Some(1 << 30));
        let policy =
            Policy { max_unavailable, max_failures, patch_timeout_ms, ..Policy::default() };
        let start = StartRollout { hosts: Vec::new(), policy };
        loop {
            let hosts = operator.ask(async |api| api.hosts().await).unwrap_or_default();
            for name in hosts.iter().filter(|it| it.cordoned && it.reachable).map(|it| &it.name) {
                operator.call(format!("uncordon {name}"), async |api| api.uncordon(name).await);
            }
            // The rollout may start even if the request gets no answer.
            operator.call("rollout".into(), async |api| api.start_rollout(&start).await);
            match operator.ask(async |api| api.rollout().await) {
                Ok(rollout) if rollout.ended_ms.is_none() => return Ok(rollout),
                other => ensure!(clock::now() < deadline, "no rollout starts: {other:?}"),
            }
            sleep(1.0);
        }
    }

    fn is_awaited(&self, member: &Member) -> bool {
        let is_unstarted = matches!(member.stage, Stage::Waiting { .. } | Stage::Draining);
        !(is_over(member) || is_unstarted && (self.is_gone)(&member.name))
    }

    /// Records when each host was claimed to be empty: from the first answer that shows it as
    /// patching, until the last request that still shows it out of service.
    fn note_handovers(
        &self,
        rollout: &Rollout,
        asked: Seconds,
        spans: &mut BTreeMap<String, Range<Seconds>>,
    ) {
        for Member { name, stage, .. } in &rollout.hosts {
            if matches!(stage, Stage::Patching | Stage::Returning) {
                let now = clock::now();
                spans.entry(name.clone()).and_modify(|it| it.end = asked).or_insert(now..now);
            } else if let Some(span) = spans.remove(name) {
                self.operator.record.note_span(span, Fact::Drained(name.clone()));
            }
        }
    }
}

fn is_over(member: &Member) -> bool {
    matches!(member.stage, Stage::Patched | Stage::Failed { .. })
}
