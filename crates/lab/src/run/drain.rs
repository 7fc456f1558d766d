//! Drains a fleet's hosts through the controller's API, as an operator's script would.

use std::collections::BTreeMap;

use anyhow::Result;
use decant_api::controller::Drain;

use super::progress;
use crate::clock::{self, Seconds};
use crate::history::{Harm, History};
use crate::testbed::{Heal, Testbed};
use crate::verdict::{self, Ending};
use crate::workload::Fleet;

const TICK: Seconds = 0.01;
/// A blocked drain goes on by itself. It counts as stuck after this long, if there is a reason...
const STUCK: Seconds = 2.0;
/// ...and the controller has had this long to notice that a fault has healed...
const STUCK_AFTER_HEALING: Seconds = 8.0;
/// ...or after this long in any case.
const STUCK_WITHOUT_REASON: Seconds = 20.0;

enum Stage<'a> {
    Waiting,
    Draining,
    Patching { until: Seconds, boot: Heal<'a> },
    Returning,
    Done,
}

/// The drain of all of a fleet's `drain` hosts.
pub struct Drainer<'a> {
    testbed: &'a Testbed,
    stages: BTreeMap<&'a str, Stage<'a>>,
    /// When the first request was made.
    started: Seconds,
}

impl<'a> Drainer<'a> {
    /// Closes the hosts that may never receive a VM, and starts the clock.
    pub fn new(testbed: &'a Testbed) -> Result<Self> {
        let fleet = &testbed.fleet;
        for name in fleet.drain.iter().filter(|_| fleet.patch_s == 0.0) {
            testbed.insist(async |api| api.cordon(name).await)?;
        }
        let stages = fleet.drain.iter().map(|name| (name.as_str(), Stage::Waiting)).collect();
        let started = clock::now();
        testbed.log.write(|history| history.drain_started = Some(started));
        Ok(Self { testbed, stages, started })
    }

    /// Returns once the drain is done, stuck or late. `unblock` may say that it is stuck no more.
    pub fn drive(&mut self, mut unblock: impl FnMut() -> Result<bool>) -> Result<Ending> {
        let (Testbed { fleet, log, .. }, mut blocked_since) = (self.testbed, None);
        loop {
            self.advance()?;
            let now = clock::now();
            if self.stages.values().all(|stage| matches!(stage, Stage::Done)) {
                return Ok(Ending::Drained);
            } else if now > self.started + fleet.deadline_s || !log.read().mishaps.is_empty() {
                return Ok(Ending::Unfinished);
            }
            let blocked = self.is_blocked(&log.read());
            blocked_since = blocked.then(|| blocked_since.unwrap_or(now));
            if let Some(since) = blocked_since.filter(|since| now > since + STUCK) {
                if unblock()? {
                    blocked_since = None;
                } else if let Some(ending) = stuck(fleet, &log.read(), now - since) {
                    return Ok(ending);
                }
            }
            let drained = log.read().drained.len();
            log.wait_until(now + TICK, |history| history.drained.len() > drained);
        }
    }

    fn advance(&mut self) -> Result<()> {
        let (testbed, names) = (self.testbed, self.stages.keys().copied().collect::<Vec<_>>());
        for name in names {
            let stage = match self.stages.remove(name).expect("it was listed") {
                Stage::Waiting if self.may_drain(name) => {
                    testbed.insist(async |api| api.drain(name).await)?;
                    Stage::Draining
                }
                Stage::Draining if testbed.log.read().drained.contains_key(name) => {
                    self.emptied(name)?
                }
                Stage::Patching { until, boot } if clock::now() >= until => {
                    boot()?;
                    testbed.insist(async |api| api.uncordon(name).await)?;
                    Stage::Returning
                }
                Stage::Returning if self.is_back(name)? => Stage::Done,
                unchanged => unchanged,
            };
            self.stages.insert(name, stage);
        }
        Ok(())
    }

    /// Takes the controller at its word, unless a fault still needs the host to strike at.
    fn emptied(&self, name: &str) -> Result<Stage<'a>> {
        let Testbed { fleet, log, .. } = self.testbed;
        progress(format_args!("host {name} is drained"));
        if fleet.patch_s == 0.0 && log.read().has_pending_fault() {
            return Ok(Stage::Done);
        }
        let until = clock::now() + fleet.patch_s;
        let boot = self.testbed.host(name).power_off(Harm::SwitchedOff, None)?.heal;
        Ok(if fleet.patch_s > 0.0 { Stage::Patching { until, boot } } else { Stage::Done })
    }

    fn is_back(&self, name: &str) -> Result<bool> {
        let answers = self.testbed.log.read().reports.contains_key(name);
        Ok(answers && self.testbed.insist(async |api| api.host(name).await)?.reachable)
    }

    /// Whether the hosts that stay up have room for this one's VMs too, or waiting would not help.
    fn may_drain(&self, name: &str) -> bool {
        let (fleet, history) = (&self.testbed.fleet, self.testbed.log.read());
        let is_out = |host: &str| {
            matches!(
                self.stages.get(host),
                Some(Stage::Draining | Stage::Patching { .. } | Stage::Returning)
            )
        };
        let fits =
            |leaving: &str| has_room(fleet, &history, |host| host == leaving || is_out(host));
        let waiting = self.stages.iter().filter(|(_, stage)| matches!(stage, Stage::Waiting));
        let hopeless = || {
            !self.stages.keys().any(|host| is_out(host))
                && !waiting.clone().any(|(host, _)| fits(host))
        };
        fleet.patch_s == 0.0 || fits(name) || hopeless()
    }

    fn is_blocked(&self, history: &History) -> bool {
        let at_a_stand = self.stages.iter().all(|(&name, stage)| match stage {
            Stage::Draining => matches!(history.drains.get(name), Some(Drain::Blocked { .. })),
            Stage::Patching { .. } | Stage::Returning => false,
            Stage::Waiting | Stage::Done => true,
        });
        at_a_stand && !history.has_pending_fault() && history.is_settled(&self.testbed.fleet)
    }
}

fn stuck(fleet: &Fleet, history: &History, blocked_for: Seconds) -> Option<Ending> {
    let healed =
        history.outages.iter().map(|outage| outage.until).filter(|until| until.is_finite());
    let noticed = clock::now() > healed.fold(0.0, f64::max) + STUCK_AFTER_HEALING;
    let ending = verdict::blocked(fleet, history);
    let explained = matches!(ending, Ending::Blocked { explained: true, .. });
    ((explained && noticed) || blocked_for > STUCK_WITHOUT_REASON).then_some(ending)
}

/// Whether the VMs on the hosts that are out fit on the others, largest first.
fn has_room(fleet: &Fleet, history: &History, is_out: impl Fn(&str) -> bool) -> bool {
    let staying =
        fleet.hosts.iter().filter(|host| !is_out(&host.name) && history.is_reachable(&host.name));
    let mut room: BTreeMap<_, _> = staying.map(|host| (&host.name, host.capacity_mib)).collect();
    let mut leaving = Vec::new();
    for vm in &fleet.vms {
        let Some(copy) = history.vms.get(&vm.name).and_then(|vm| vm.lineage().next_back()) else {
            continue;
        };
        match room.get_mut(&copy.hello.host) {
            _ if copy.exited.is_some() => {}
            Some(room) => *room = room.saturating_sub(vm.guest.memory_mib),
            None if is_out(&copy.hello.host) => leaving.push(vm.guest.memory_mib),
            None => {}
        }
    }
    leaving.sort_unstable();
    leaving.iter().rev().all(|&mib| {
        let tightest = room.values_mut().filter(|room| **room >= mib).min();
        tightest.map(|room| *room -= mib).is_some()
    })
}
