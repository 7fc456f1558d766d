//! The order to run one of the host's [steps](crate::steps).

use std::sync::Weak;
use std::time::Duration;

use decant_api::steps::StepOrder;
use decant_api::{Problem, ProblemKind, VmState};

use super::Agent;
use crate::reboot_hold;

const POLL_INTERVAL: Duration = Duration::from_millis(200);

impl Agent {
    pub fn run_step(&self, order: &StepOrder) -> Result<(), Problem> {
        let none = || Problem::new(ProblemKind::Invalid, "its agent.toml has no [steps]");
        let (steps, commands) =
            self.steps.as_ref().zip(self.config.steps.as_ref()).ok_or_else(none)?;
        steps.order(commands, order, || self.check_may_reboot())
    }

    /// Follows the steps that run, for as long as the agent exists.
    pub fn keep_following_steps(this: &Weak<Self>) {
        while let Some(agent) = this.upgrade() {
            let Some(steps) = &agent.steps else { return };
            if steps.refresh() {
                agent.changes.send_replace(());
            }
            drop(agent);
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    /// Holds plain reboots while the host has guests, for as long as the agent exists.
    pub fn keep_holding_reboots(this: &Weak<Self>) {
        let mut was_held = None;
        while let Some(agent) = this.upgrade() {
            let Some(unit) = &agent.reboot_hold.unit else { return };
            let has_guests = || agent.host.lock().has_guests();
            let switch = |verb: &str| reboot_hold::systemctl(verb, unit);
            let is_held = agent.reboot_hold.follow(was_held, has_guests, switch);
            if std::mem::replace(&mut was_held, is_held) != is_held {
                agent.changes.send_replace(());
            }
            drop(agent);
            std::thread::sleep(reboot_hold::POLL_INTERVAL);
        }
    }

    /// Fails if a step may reboot the host at any moment.
    pub(super) fn check_not_on_trial(&self) -> Result<(), Problem> {
        self.steps.as_ref().map_or(Ok(()), |steps| steps.check_open())
    }

    /// The controller's word is not enough: it may be of another boot, or from an old store.
    fn check_may_reboot(&self) -> Result<(), Problem> {
        if self.config.vmm.libvirt.is_some() {
            // The controller has answered for the suspended servers, as it had this host drained.
            let was_drained = self.start_lock.was_drained() == Some(true);
            self.refuse_starts(|_| was_drained)?;
        }
        let report = self.report();
        let why = match report.vms.iter().find(|vm| vm.state != VmState::Failed) {
            Some(vm) => format!("it has the VM `{}`", vm.spec.name),
            // One is this command. Another may have been let in before the host closed.
            None if report.watermark.busy > 1 => report
                .unlisted
                .unwrap_or_else(|| "its agent cannot vouch for what runs there".into()),
            None => return Ok(()),
        };
        Err(Problem::new(ProblemKind::Conflict, format!("it does not reboot, since {why}")))
    }
}
