//! Hosts that patch themselves, by their [own steps](decant_api::steps).
//!
//! ```text
//! install -> drain -> kexec ---- the new kernel ---> checks -> confirm -> Patched
//!                       | the old one        ^
//!                       v                    |
//!                     reboot -- the new one -'
//!                       | the old one
//!                       '--------------------------> checks -> confirm -> Failed, and in service
//! ```
//!
//! An order to install or to reboot is stored, and then sent until the host's report shows its run. The
//! host begins each order once, and only in the boot that it names. So any leader may send it again, and
//! no step outlives the reboot that ends it.
//!
//! From an order to reboot until a `confirm` the host is *on trial*. It may go back to its old kernel
//! at any moment. Both the store and the host say so, since either may lose its record, and the host stays
//! closed while either does. A `confirm` is safe to repeat, so no order of one is stored.

use decant_api::agent::boot_of;
use decant_api::rollout::{Policy, State, Turn};
use decant_api::steps::{HostSteps, Reboot, Step, StepEnd, StepOrder, StepRun, is_plain_release};
use decant_api::{Failure, FailureKind, word};
use serde::{Deserialize, Serialize};

use crate::state::hosts::reboots::RebootCause;
use crate::state::hosts::record::{Probation, Sendings};
use crate::state::{BootMark, Error, Fleet, HostRecord, Order, RolloutStep};

/// The time between two sendings to a host.
const RESEND_MS: u64 = 2000;
/// How many hosts a refusal names.
const NAMED: usize = 10;

/// The order to reboot a host that has been handed over. Its boot is that of [`RolloutStep::Patching`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RebootOrder {
    id: u64,
    is_kexec: bool,
}

/// A trial that a leader has ordered, and has not seen confirmed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OrderedTrial {
    /// The host's latest step before the order. If that was a `confirm`, it was of an earlier trial.
    after_step: Option<u64>,
}

impl RebootOrder {
    fn step(self) -> Step {
        if self.is_kexec { Step::Kexec } else { Step::Reboot }
    }
}

impl Fleet {
    /// Fails if a rollout by the hosts' own steps could not be carried out. A host that has not answered
    /// yet is found out by its install, which also comes before its drain.
    pub(crate) fn check_host_steps(&self, policy: &Policy, hosts: &[String]) -> Result<(), Error> {
        let Some(reboot) = policy.host_steps else { return Ok(()) };
        let complaint = match policy.checks.kernel.as_deref() {
            _ if !policy.reboot => "a host's own steps always reboot it",
            None if reboot == Reboot::Kexec => "give the kernel that kexec is to boot",
            Some(kernel) if !is_plain_release(kernel) => "give the kernel as `uname -r` prints it",
            _ => return self.check_have_steps(policy, hosts),
        };
        Err(Error::Invalid(complaint.into()))
    }

    fn check_have_steps(&self, policy: &Policy, names: &[String]) -> Result<(), Error> {
        let hosts = self.hosts.iter().filter(|(name, _)| names.is_empty() || names.contains(name));
        let due = hosts.filter(|(_, host)| !host.has_patch(&policy.checks));
        let lacking = Vec::from_iter(due.filter_map(|(name, host)| {
            let report = host.report.as_ref().filter(|report| report.steps.is_none())?;
            Some(format!("`{name}` (decant {})", report.version.as_deref().unwrap_or("0.1")))
        }));
        let named = match lacking.split_at_checked(NAMED) {
            _ if lacking.is_empty() => return Ok(()),
            Some((first, rest @ [_, ..])) => {
                format!("{} and {} more", first.join(", "), rest.len())
            }
            _ => lacking.join(", "),
        };
        Err(Error::Invalid(format!("these hosts cannot patch themselves: {named}; {HOW_TO_ADD}")))
    }

    /// For a handover. A host that has no `kexec` step gets a full boot.
    pub(super) fn first_reboot_order(&mut self, name: &str) -> Option<RebootOrder> {
        let can_kexec = self.hosts[name].steps().is_some_and(|steps| steps.can_kexec);
        let is_kexec = self.policy().host_steps? == Reboot::Kexec && can_kexec;
        Some(RebootOrder { id: self.draw_id(), is_kexec })
    }

    /// Sends a step once the store has all that is known of its host, and not too often.
    pub(super) fn send_step(&mut self, name: &str, id: u64, step: Step) -> Option<Order> {
        let (policy, host) = (self.policy(), &self.hosts[name]);
        let is_due = host.reachable
            && host.last_change <= self.changes.saved
            && !host.intent.outdated
            && !host.sendings.is_under_way
            && self.now_ms >= host.sendings.next_ms;
        let order = StepOrder {
            id,
            step,
            boot: boot_of(host.boot_id().filter(|_| is_due)?).into(),
            kernel: policy.checks.kernel.clone().filter(|_| step != Step::Confirm),
            reboot: policy.host_steps.unwrap_or(Reboot::Full),
            timeout_ms: policy.patch_timeout_ms,
            trial_ms: policy.checks.timeout_ms,
        };
        self.host_mut(name).sendings.is_under_way = true;
        Some(Order::Step { host: name.into(), order: order.into() })
    }

    pub(in crate::state) fn note_step_sent(
        &mut self,
        name: &str,
        order: &StepOrder,
        refusal: Option<Failure>,
    ) {
        let Some(host) = self.hosts.get_mut(name) else { return };
        // The next step of a turn need not wait.
        let has_begun = host.run_of(order.id).is_some() && order.step != Step::Confirm;
        let next_ms = if has_begun { 0 } else { self.now_ms + RESEND_MS };
        let refusal = refusal.map(|failure| (order.id, failure));
        let confirm_id = (order.step == Step::Confirm).then_some(order.id);
        host.sendings = Sendings { is_under_way: false, next_ms, confirm_id, refusal };
    }

    /// For a host that has been handed over: sends its order to reboot, or acts on what came of that.
    pub(super) fn advance_reboot(&mut self, name: &str) -> Option<Order> {
        let host = &self.hosts[name];
        let (order, report) =
            (host.intent.reboot_order?, host.report.as_ref().filter(|_| host.reachable)?);
        let Some(RolloutStep::Patching { done, .. }) = host.intent.rollout_step else {
            return None;
        };
        let (run, step) = (host.run_of(order.id), word(order.step()));
        let wanted = self.policy().checks.kernel.as_deref();
        if !host.has_rebooted_since_handover() {
            let why = match (run.map(|run| run.end), host.final_refusal(order.id)) {
                (None, None) if !done => return self.send_step(name, order.id, order.step()),
                (None, Some(why)) => format!("its `{step}` step was refused: {why}"),
                // A step that was killed may have been so by the shutdown that it asked for.
                (Some(Some(end @ StepEnd::Exited(1..))), _) => describe_end(order.step(), end),
                _ => return None,
            };
            self.fall_back(name, order, why);
        } else if wanted.is_none_or(|kernel| host.kernel() == Some(kernel)) {
            // Once the kernel is confirmed, a crash is no cause for another try.
            let next = Some(order).filter(|_| host.is_on_trial());
            self.keep_last_lines(name, order.id);
            self.await_return(name);
            self.amend(name, |intent| intent.reboot_order = next);
        } else if run.is_none() && !done && host.has_overtaken(order) {
            let why = format!("it came back on {}", host.kernel().unwrap_or("an unknown kernel"));
            self.fall_back(name, RebootOrder { is_kexec: false, ..order }, why);
        } else if run.is_none() && !done {
            // Something else has rebooted the host before its step began.
            self.reorder(name, order.is_kexec);
        } else if report.watermark.busy == 0 {
            let kernel = host.kernel().unwrap_or("unknown");
            self.fall_back(
                name,
                order,
                format!("after its `{step}` step it came back on {kernel}"),
            );
        }
        None
    }

    /// After kexec, tries a full boot. Otherwise the host goes through its checks on its old kernel.
    fn fall_back(&mut self, name: &str, order: RebootOrder, why: String) {
        self.keep_last_lines(name, order.id);
        let may_try_again = order.is_kexec
            && self.rollout_state() != Some(&State::Aborted)
            && self.hosts[name].live_copies().next().is_none();
        let host = self.host_mut(name);
        (host.patching_ms, host.probation) = (None, Probation::default());
        self.amend(name, |intent| {
            intent.turn.fallbacks.push(why);
            (intent.turn.patched_ms, intent.turn.stays_in_service) = (None, !may_try_again);
            intent.reboot_order = None;
            if let Some(RolloutStep::Patching { done, .. }) = &mut intent.rollout_step {
                *done = !may_try_again;
            }
        });
        if may_try_again {
            self.reorder(name, false);
        }
    }

    /// Hands the host over again, in the boot that it is in now.
    fn reorder(&mut self, name: &str, is_kexec: bool) {
        let order = RebootOrder { id: self.draw_id(), is_kexec };
        let report = self.hosts[name].report.as_ref().expect("it has answered");
        let (boot, mark) = (report.boot_id.clone(), BootMark::of(report));
        let trial = self.hosts[name].next_trial();
        self.amend(name, |intent| {
            intent.ordered_trial = Some(trial);
            intent.rollout_step = Some(RolloutStep::Patching { boot, done: false });
            (intent.reboot_order, intent.boot_mark) = (Some(order), Some(mark));
        });
        // A host can bring this about again and again.
        self.charge(name, 1, &[name]);
    }

    /// Stores what the run of an order has printed, since the host reports only its latest.
    pub(super) fn keep_last_lines(&mut self, name: &str, id: u64) {
        if let Some(lines) = self.hosts[name].lines_of(id).filter(|lines| !lines.is_empty()) {
            self.charge_for_lines(name, &lines);
            self.amend(name, |intent| intent.turn.last_lines = lines);
        }
    }

    /// The same, for a host that is given up in mid-reboot.
    pub(super) fn keep_lines_of_reboot(&mut self, name: &str) {
        if let Some(order) = self.hosts[name].intent.reboot_order {
            self.keep_last_lines(name, order.id);
        }
    }

    fn charge_for_lines(&mut self, name: &str, lines: &[String]) {
        if self.hosts[name].intent.turn.last_lines != lines {
            self.charge(name, 1, &Vec::from_iter(lines.iter().map(String::as_str)));
        }
    }

    /// For a host that has passed its checks while on trial.
    pub(super) fn confirm_trial(&mut self, name: &str) -> Option<Order> {
        let host = &self.hosts[name];
        let timeout_ms = self.policy().checks.timeout_ms;
        let since_ms = host.probation.since_ms.unwrap_or(self.now_ms);
        let latest = host.latest_step().filter(|run| run.step == Step::Confirm);
        if self.now_ms.saturating_sub(since_ms) < timeout_ms {
            return self.send_confirm(name);
        }
        let why = match latest.and_then(|run| run.end) {
            Some(end) => describe_end(Step::Confirm, end),
            None if host.steps().is_none() => {
                "it has come back with no [steps] in its agent.toml, so its kernel cannot be \
                 confirmed; put that table back, restart its agent, and uncordon it"
                    .into()
            }
            None => "its `confirm` step was not seen to end in time".into(),
        };
        if let Some(id) = latest.map(|run| run.id).or(host.sendings.refusal.as_ref().map(|it| it.0))
        {
            self.keep_last_lines(name, id);
        }
        self.patch_failed(name, why);
        None
    }

    /// Forgets the trials that their hosts have confirmed.
    pub(super) fn note_confirmed_trials(&mut self) {
        let is_over = |host: &HostRecord| {
            host.intent.ordered_trial.is_some_and(|trial| host.has_confirmed(trial))
        };
        for name in self.hosts_where(is_over) {
            self.amend(&name, |intent| intent.ordered_trial = None);
        }
    }

    /// Ends the trials that alone keep their hosts closed, as once an operator has uncordoned one that failed.
    pub(super) fn confirm_leftover_trials(&mut self) -> Vec<Order> {
        let is_left = |host: &HostRecord| {
            host.is_on_trial()
                && !host.is_patching()
                && host.may_reboot() == Some(RebootCause::Trial)
        };
        self.hosts_where(is_left).iter().filter_map(|name| self.send_confirm(name)).collect()
    }

    fn send_confirm(&mut self, name: &str) -> Option<Order> {
        if self.hosts[name].latest_step().is_some_and(|run| run.end.is_none()) {
            return None;
        }
        // A new order would take the place of one that has yet to begin, again and again on a slow host.
        let host = &self.hosts[name];
        let unbegun = host.sendings.confirm_id.filter(|id| host.run_of(*id).is_none());
        let id = unbegun.unwrap_or_else(|| self.draw_id());
        self.send_step(name, id, Step::Confirm)
    }
}

pub(super) const HOW_TO_ADD: &str = "each needs decant 0.4.0 or later and a [steps] table in its agent.toml, \
                                     which `enroll --steps` sees to";

pub(super) fn describe_end(step: Step, end: StepEnd) -> String {
    let step = word(step);
    match end {
        StepEnd::Exited(status) => format!("its `{step}` step ended with exit status {status}"),
        StepEnd::Killed => format!("its `{step}` step was killed, as it is when it takes too long"),
        StepEnd::Interrupted => format!("it went down in its `{step}` step"),
    }
}

impl HostRecord {
    pub(super) fn steps(&self) -> Option<&HostSteps> {
        self.report.as_ref()?.steps.as_ref()
    }

    /// See [`HostSteps::is_on_trial`].
    pub(in crate::state) fn is_on_trial(&self) -> bool {
        self.steps().is_some_and(|steps| steps.is_on_trial)
            || self.intent.ordered_trial.is_some_and(|trial| !self.has_confirmed(trial))
    }

    /// The trial that an order to reboot begins now.
    pub(super) fn next_trial(&self) -> OrderedTrial {
        OrderedTrial { after_step: self.latest_step().map(|run| run.id) }
    }

    fn has_confirmed(&self, OrderedTrial { after_step }: OrderedTrial) -> bool {
        self.latest_step().is_some_and(|run| {
            (run.step, run.end) == (Step::Confirm, Some(StepEnd::Exited(0)))
                && Some(run.id) != after_step
        })
    }

    fn latest_step(&self) -> Option<&StepRun> {
        self.steps()?.latest.as_ref()
    }

    pub(super) fn run_of(&self, id: u64) -> Option<&StepRun> {
        self.latest_step().filter(|run| run.id == id)
    }

    /// Whether the host has gone on to a later step than `order`, which is then from an old copy of the store.
    fn has_overtaken(&self, order: RebootOrder) -> bool {
        self.latest_step().is_some_and(|run| match run.step {
            Step::Install => false,
            Step::Kexec => order.is_kexec,
            Step::Reboot | Step::Confirm => true,
        })
    }

    fn refusal_of(&self, id: u64) -> Option<&Failure> {
        self.sendings.refusal.as_ref().filter(|(refused, _)| *refused == id).map(|(_, why)| why)
    }

    /// Why the agent will never carry out an order.
    pub(super) fn final_refusal(&self, id: u64) -> Option<&str> {
        self.refusal_of(id).filter(|why| why.kind == FailureKind::Host).map(|why| &*why.message)
    }

    /// What an order's run has printed, or else why it has not begun for now.
    fn lines_of(&self, id: u64) -> Option<Vec<String>> {
        let refusal = self.refusal_of(id).filter(|why| why.kind != FailureKind::Host);
        (self.run_of(id).map(|run| run.last_lines.clone()))
            .or_else(|| Some(vec![refusal?.message.clone()]))
    }

    /// Whether the host has yet to carry out its order to reboot.
    pub(super) fn awaits_reboot_step(&self) -> bool {
        let has_ended = |id| self.run_of(id).is_some_and(|run| run.end.is_some());
        self.intent.reboot_order.is_some_and(|order| !has_ended(order.id))
    }

    /// The host's turn, with the lines of the step that the rollout waits for.
    pub(in crate::state) fn shown_turn(&self) -> Turn {
        let confirm =
            self.latest_step().filter(|run| run.step == Step::Confirm && self.is_on_trial());
        let of_turn = self.intent.reboot_order.map(|order| order.id).filter(|_| self.is_patching());
        let ids =
            self.intent.install_run.into_iter().chain(confirm.map(|run| run.id)).chain(of_turn);
        let live = ids.filter_map(|id| self.lines_of(id)).find(|lines| !lines.is_empty());
        let stored = self.intent.turn.clone();
        Turn { last_lines: live.unwrap_or(stored.last_lines), ..stored }
    }
}
