//! The operator's part in a rollout: a host that is handed over is switched off, and comes back
//! empty.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use decant_api::rollout::{Policy, Stage, StartRollout, State};

use crate::clock::{self, Seconds};
use crate::history::{Harm, History};
use crate::testbed::{Heal, Testbed};

/// A rollout over a fleet's `drain` hosts.
pub struct Patcher<'a> {
    testbed: &'a Testbed,
    handed_over: BTreeSet<String>,
    /// Hosts that are off, each with its boot time and the function that boots it.
    off: BTreeMap<String, (Seconds, Heal<'a>)>,
    /// Hosts that have booted, of which the controller has yet to be told.
    booted: Vec<String>,
}

impl<'a> Patcher<'a> {
    /// Starts the rollout with no limit on failures or time, since the lab's checker judges those.
    pub fn start(testbed: &'a Testbed) -> Result<Self> {
        let policy = Policy {
            max_failures: Some(usize::MAX),
            patch_timeout_ms: u64::MAX,
            ..Policy::default()
        };
        let request = StartRollout { hosts: testbed.fleet.drain.clone(), policy };
        testbed.insist(async |api| api.start_rollout(&request).await)?;
        Ok(Self { testbed, handed_over: BTreeSet::new(), off: BTreeMap::new(), booted: Vec::new() })
    }

    /// Does what is due, and returns whether every host is back.
    pub fn advance(&mut self) -> Result<bool> {
        let Testbed { fleet, log, api, runtime, .. } = self.testbed;
        let drained: Vec<_> = log.read().drained.keys().cloned().collect();
        for name in drained {
            if self.handed_over.insert(name.clone()) {
                let boot = self.testbed.host(&name).power_off(Harm::SwitchedOff, None)?.heal;
                self.off.insert(name, (clock::now() + fleet.patch_s, boot));
            }
        }
        for (name, (_, boot)) in self.off.extract_if(.., |_, (until, _)| clock::now() >= *until) {
            boot()?;
            self.booted.push(name);
        }
        // If a fault has killed the controller, a later call tells it.
        while self.booted.last().is_some_and(|name| runtime.block_on(api.patch_done(name)).is_ok())
        {
            self.booted.pop();
        }
        let history = log.read();
        Ok(history
            .rollout
            .iter()
            .any(|it| it.hosts.iter().all(|host| host.stage == Stage::Patched)))
    }

    pub fn is_blocked(history: &History) -> bool {
        history.rollout.as_ref().is_some_and(|rollout| rollout.state == State::Blocked)
    }
}
