//! Drains a fleet's hosts through the controller's API, as an operator's script would.

use anyhow::Result;
use decant_api::controller::Drain;

use super::patch::Patcher;
use crate::clock::{self, Seconds};
use crate::history::{Harm, History};
use crate::progress::progress;
use crate::testbed::Testbed;
use crate::verdict::{self, Ending};
use crate::workload::Fleet;

const TICK: Seconds = 0.01;
/// A blocked drain goes on by itself. It counts as stuck after this long, if there is a reason...
const STUCK: Seconds = 2.0;
/// ...and the controller has had this long to notice that a fault has healed...
const STUCK_AFTER_HEALING: Seconds = 8.0;
/// ...or after this long in any case.
const STUCK_WITHOUT_REASON: Seconds = 20.0;

/// The drain of all of a fleet's `drain` hosts.
pub struct Drainer<'a> {
    testbed: &'a Testbed,
    /// With `patch_s`, a rollout does the work.
    patcher: Option<Patcher<'a>>,
    /// Without `patch_s`, the hosts that are still draining.
    draining: Vec<&'a str>,
    /// When the first request was made.
    started: Seconds,
}

impl<'a> Drainer<'a> {
    /// Cordons the hosts that may never receive a VM, starts the clock, and asks for the drain.
    pub fn new(testbed: &'a Testbed) -> Result<Self> {
        let fleet = &testbed.fleet;
        let patching = fleet.is_rollout() && !fleet.drain.is_empty();
        let draining: Vec<_> =
            if patching { Vec::new() } else { fleet.drain.iter().map(String::as_str).collect() };
        for name in &draining {
            testbed.insist(async |api| api.cordon(name).await)?;
        }
        let started = clock::now();
        testbed.log.write(|history| history.drain_started = Some(started));
        for name in &draining {
            testbed.insist(async |api| api.drain(name).await)?;
        }
        let patcher = patching.then(|| Patcher::start(testbed)).transpose()?;
        Ok(Self { testbed, patcher, draining, started })
    }

    /// Returns once the drain is done, stuck or late. `unblock` returns whether it cleared a
    /// blocker.
    pub fn drive(&mut self, mut unblock: impl FnMut() -> Result<bool>) -> Result<Ending> {
        let (Testbed { fleet, log, .. }, mut blocked_since) = (self.testbed, None);
        loop {
            let done = self.advance()?;
            let now = clock::now();
            if done {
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

    /// Does what is due, and returns whether the drain is done.
    fn advance(&mut self) -> Result<bool> {
        if let Some(patcher) = &mut self.patcher {
            return patcher.advance();
        }
        let log = &self.testbed.log;
        for name in self.draining.extract_if(.., |name| log.read().drained.contains_key(*name)) {
            progress(format_args!("host {name} is drained"));
            // Switches it off at once to test that claim, unless a fault may still need the host.
            if log.read().faults.iter().all(|fault| fault.finished.is_some()) {
                self.testbed.host(name).power_off(Harm::SwitchedOff, None).map(drop)?;
            }
        }
        Ok(self.draining.is_empty())
    }

    fn is_blocked(&self, history: &History) -> bool {
        let blocked =
            |&name: &&str| matches!(history.drains.get(name), Some(Drain::Blocked { .. }));
        let at_a_stand = match self.patcher {
            Some(_) => Patcher::is_blocked(history),
            None => self.draining.iter().all(blocked),
        };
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
