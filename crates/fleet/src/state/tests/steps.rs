//! Hosts that patch themselves: each step begins once, and a host on trial has no VM, under any leader.

use decant_api::VmState::Running;
use decant_api::controller::StartVm;
use decant_api::overview::Condition;
use decant_api::rollout::{Checks, Member, Policy, Stage, StartRollout, State};
use decant_api::steps::Step::{Confirm, Install, Kexec, Reboot as Full};
use decant_api::steps::{HostSteps, Reboot, Step, StepEnd, StepOrder, StepRun};
use decant_api::{Failure, FailureKind, VmOutcome, VmSpec};

use super::script::Script;
use crate::state::*;

const OLD: &str = "6.1";
const NEW: &str = "6.2";
const TICK_MS: u64 = 2000;

/// What comes of a step.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Fate {
    /// With a step that reboots: the host comes back on the new kernel.
    Works,
    Exits(u8),
    /// The host comes back on the old kernel.
    FallsBack,
    Refused,
    Hangs,
    /// The order begins only once it has stood for a while.
    Slow,
}
use Fate::*;

/// A rollout of the empty `b`, whose agent carries out its orders.
struct Site {
    script: Script,
    fates: Vec<(Step, Fate)>,
    boot: u32,
    kernel: &'static str,
    steps: Option<HostSteps>,
    has_vm: bool,
    /// The ticks until `b` is back, while it is down.
    away: Option<u32>,
    /// Each step that has begun, and its order's ID.
    begun: Vec<(Step, u64)>,
    /// The ID of each order that has been taken, and has not begun at once.
    put_off: Vec<u64>,
    check_failure: Option<&'static str>,
    gate_failure: Option<&'static str>,
}

fn policy() -> Policy {
    let checks = Checks { kernel: Some(NEW.into()), ..Checks::default() };
    Policy { host_steps: Some(Reboot::Kexec), max_failures: Some(9), checks, ..Policy::default() }
}

fn failure(kind: FailureKind, why: &str) -> Failure {
    Failure { kind, vm_outcome: VmOutcome::Stayed, message: why.into() }
}

impl Site {
    fn new(fates: &[(Step, Fate)]) -> Self {
        let mut site = Self {
            script: Script::new(),
            fates: fates.into(),
            boot: 1,
            kernel: OLD,
            steps: Some(HostSteps { can_kexec: true, ..HostSteps::default() }),
            has_vm: false,
            away: None,
            begun: Vec::new(),
            put_off: Vec::new(),
            check_failure: None,
            gate_failure: None,
        };
        site.report();
        site
    }

    fn started(fates: &[(Step, Fate)]) -> Self {
        let mut site = Self::new(fates);
        site.start(policy()).unwrap();
        site
    }

    fn start(&mut self, policy: Policy) -> Result<(), Error> {
        let request = StartRollout { hosts: vec!["b".into()], policy };
        self.script.fleet.start_rollout(request, self.script.now_ms)?;
        self.save();
        Ok(())
    }

    fn report(&mut self) {
        if self.away.is_some() {
            return self.script.fleet.handle_unreachable("b", "it is down");
        }
        let mut report = self.script.report("b", self.has_vm.then_some((Running, 1)), None);
        report.vms.iter_mut().for_each(|vm| vm.spec.name = "autostarted".into());
        (report.boot_id, report.kernel) = (self.boot.to_string(), Some(self.kernel.into()));
        (report.steps, report.version) = (self.steps.clone(), Some("0.3.0".into()));
        self.script.fleet.handle_report(report);
    }

    fn save(&mut self) {
        let (changes, count) = self.script.fleet.take_changes();
        changes.into_iter().for_each(|change| self.script.store.apply(change));
        self.script.fleet.handle_saved(count);
    }

    /// What was not saved is lost.
    fn change_leader(&mut self) {
        self.script.fleet.take_changes();
        self.script = std::mem::replace(&mut self.script, Script::new()).with_a_new_controller();
        self.script.says("a", Some((Running, 1)), None);
        self.report();
    }

    fn go_down(&mut self, next_kernel: &'static str) {
        (self.away, self.boot, self.kernel) = (Some(2), self.boot + 1, next_kernel);
    }

    fn obey(&mut self, order: &StepOrder) -> Option<Failure> {
        let StepOrder { id, step, .. } = *order;
        let fate = self.fates.iter().find(|fate| fate.0 == step).map_or(Works, |fate| fate.1);
        if self.begun.contains(&(step, id)) {
            return None;
        } else if self.away.is_some() || order.boot != self.boot.to_string() {
            return Some(failure(FailureKind::PeerLost, "it is in another boot"));
        } else if fate == Refused {
            return Some(failure(FailureKind::Host, "no such program"));
        }
        if fate == Slow && self.put_off.last() != Some(&id) {
            self.put_off.push(id);
            return None;
        }
        let fate = if fate == Slow { Works } else { fate };
        self.begun.push((step, id));
        let end = match fate {
            Exits(status) => Some(StepEnd::Exited(status)),
            Hangs => None,
            _ => Some(StepEnd::Exited(0)),
        };
        let last_lines = if fate == Works { vec![] } else { vec![format!("{step:?} says")] };
        let steps = self.steps.as_mut().unwrap();
        steps.latest = Some(StepRun { id, step, end, last_lines });
        steps.is_on_trial = step.reboots() || steps.is_on_trial && (step, fate) != (Confirm, Works);
        match fate {
            Works if step.reboots() => self.go_down(NEW),
            FallsBack => self.go_down(OLD),
            _ => {}
        }
        None
    }

    /// Plans once, and carries the orders out. Nothing that the plan has changed is saved yet.
    fn tick(&mut self) {
        self.save();
        self.script.now_ms += TICK_MS;
        self.away = self.away.and_then(|ticks| ticks.checked_sub(1));
        self.report();
        for order in self.script.fleet.step(self.script.now_ms) {
            let answer = match &order {
                Order::Step { order, .. } => self.obey(order),
                Order::Check { .. } => {
                    self.check_failure.map(|why| failure(FailureKind::Host, why))
                }
                Order::Gate => self.gate_failure.map(|why| failure(FailureKind::Host, why)),
                _ => None,
            };
            self.report();
            self.script.fleet.finished(&order, answer);
        }
        let is_on_trial = self.steps.as_ref().is_some_and(|steps| steps.is_on_trial);
        assert!(
            !is_on_trial || self.away.is_some() || self.is_closed(),
            "a host on trial takes VMs"
        );
    }

    fn run_for(&mut self, seconds: u64) {
        (0..seconds * 1000 / TICK_MS).for_each(|_| self.tick());
    }

    fn run_until_begun(&mut self, step: Step) {
        let has_begun = |_| {
            self.tick();
            self.steps_begun().contains(&step)
        };
        assert!((0..50).any(has_begun));
    }

    fn steps_begun(&self) -> Vec<Step> {
        self.begun.iter().map(|(step, _)| *step).collect()
    }

    fn b(&self) -> Member {
        self.script.fleet.rollout().unwrap().hosts.remove(0)
    }

    fn is_closed(&self) -> bool {
        self.script.fleet.host("b").unwrap().cordoned
    }

    #[track_caller]
    fn assert_failed(&self, cause: &str, is_closed: bool) {
        let Member { stage, turn, is_uncordoned, .. } = self.b();
        assert!(matches!(&stage, Stage::Failed { reason } if reason.contains(cause)), "{stage:?}");
        assert_eq!(
            (self.is_closed(), turn.stays_in_service, is_uncordoned),
            (is_closed, !is_closed, false)
        );
        assert_eq!(self.script.fleet.rollout().unwrap().failures, 1);
    }
}

#[test]
fn each_step_begins_once_wherever_the_leader_is_lost() {
    let cases: [(&[_], &[_], _); 6] = [
        (&[(Install, Slow), (Kexec, Slow), (Confirm, Slow)], &[Install, Kexec, Confirm], true),
        (&[], &[Install, Kexec, Confirm], true),
        (&[(Kexec, FallsBack)], &[Install, Kexec, Full, Confirm], true),
        (&[(Kexec, Exits(1))], &[Install, Kexec, Full, Confirm], true),
        (&[(Kexec, FallsBack), (Full, FallsBack)], &[Install, Kexec, Full, Confirm], false),
        (&[(Kexec, Exits(1)), (Full, Exits(1))], &[Install, Kexec, Full, Confirm], false),
    ];
    for (fates, steps, is_patched) in cases {
        for ticks in 0..30 {
            let mut site = Site::started(fates);
            (0..ticks).for_each(|_| site.tick());
            site.change_leader();
            site.run_for(100);
            let rollout = site.script.fleet.rollout().unwrap();
            let outcome =
                (&site.steps_begun()[..], site.b().stage == Stage::Patched, rollout.failures);
            assert_eq!(outcome, (steps, is_patched, (!is_patched).into()), "{fates:?} {ticks}");
            assert_eq!((rollout.state, site.is_closed()), (State::Finished, false));
        }
    }
}

#[test]
fn no_step_reboots_a_host_again_for_a_store_that_was_put_back() {
    for (copy_at, restore_at) in
        (0..30).flat_map(|copy| (copy..30).map(move |restore| (copy, restore)))
    {
        let mut site = Site::started(&[(Kexec, FallsBack), (Full, FallsBack)]);
        (0..copy_at).for_each(|_| site.tick());
        let copy = site.script.store.clone();
        (copy_at..restore_at).for_each(|_| site.tick());
        site.script.store = copy;
        site.change_leader();
        site.script.fleet.handle_old_store("a", 1);
        site.run_for(100);
        let reboots = Vec::from_iter(site.steps_begun().into_iter().filter(|step| step.reboots()));
        assert!([Kexec, Full].starts_with(&reboots), "{copy_at} {restore_at}: {reboots:?}");
    }
}

#[test]
fn a_host_that_falls_back_lends_its_room_and_is_counted_as_exposed() {
    let mut site = Site::started(&[(Kexec, FallsBack), (Full, FallsBack)]);
    site.run_for(100);
    site.assert_failed("`kexec` step it came back on 6.1, and after its `reboot` step", false);
    assert_eq!(site.b().turn.last_lines, ["Reboot says"]);
    let exposure = site.script.fleet.rollout().unwrap().exposure.unwrap();
    assert_eq!(exposure.to_string(), "1 VM on 2 hosts is not on 6.2");
    let request = StartVm { spec: VmSpec::new("new", 9, "vmm"), host: None };
    assert_eq!(site.script.fleet.start_vm(request).unwrap().host, "b");
}

#[test]
fn a_vm_that_is_moving_is_exposed_once() {
    let (mut script, _) = Script::draining();
    let policy = Policy { host_steps: None, ..policy() };
    script.fleet.start_rollout(StartRollout { hosts: Vec::new(), policy }, 0).unwrap();
    assert_eq!(script.fleet.rollout().unwrap().exposure.unwrap().vms, 1);
}

#[test]
fn a_host_that_fails_its_checks_on_its_old_kernel_too_stays_closed() {
    let mut site = Site::started(&[(Kexec, FallsBack), (Full, FallsBack)]);
    site.check_failure = Some("no bridge");
    site.run_for(400);
    site.assert_failed("no bridge", true);
}

#[test]
fn a_host_whose_install_fails_is_neither_drained_nor_closed() {
    for (fate, cause) in [(Exits(100), "exit status 100"), (Refused, "no such"), (Hangs, "in time")]
    {
        let mut site = Site::started(&[(Install, fate)]);
        site.run_for(2000);
        site.assert_failed(cause, false);
        assert_eq!(
            (site.b().turn.out_ms, site.b().turn.last_lines.is_empty()),
            (None, fate == Refused)
        );
    }
}

#[test]
fn the_lines_of_a_step_show_while_it_runs() {
    let mut site = Site::started(&[(Install, Hangs)]);
    site.run_until_begun(Install);
    let rollout = site.script.fleet.overview(0).rollout.unwrap();
    assert_eq!(rollout.hosts[0].turn.last_lines, ["Install says"]);
}

#[test]
fn a_host_with_no_steps_is_named_before_anything_is_drained() {
    let mut site = Site::new(&[]);
    site.steps = None;
    site.report();
    let refusal = site.start(policy()).unwrap_err().to_string();
    assert!(refusal.contains("cannot patch themselves: `b` (decant 0.3.0);"), "{refusal}");

    // It may also be silent at the start, or be put back to an old release.
    let mut site = Site::started(&[]);
    site.steps = None;
    site.run_for(20);
    site.assert_failed("cannot patch itself", false);
}

#[test]
fn a_release_that_is_more_than_a_name_is_refused() {
    for kernel in [None, Some("6.2;reboot"), Some("../6.2"), Some("-6")] {
        let checks = Checks { kernel: kernel.map(String::from), ..Checks::default() };
        let refusal = Site::new(&[]).start(Policy { checks, ..policy() });
        assert!(matches!(refusal, Err(Error::Invalid(_))), "{kernel:?}");
    }
}

#[test]
fn a_kernel_is_not_confirmed_until_it_has_passed_or_an_operator_opens_its_host() {
    let mut site = Site::started(&[]);
    site.check_failure = Some("no bridge");
    site.run_for(400);
    site.assert_failed("no bridge", true);
    assert_eq!(site.steps_begun(), [Install, Kexec]);
    site.script.fleet.uncordon("b").unwrap();
    assert!(site.is_closed());
    site.run_for(10);
    assert_eq!((site.steps_begun(), site.is_closed()), (vec![Install, Kexec, Confirm], false));
}

#[test]
fn a_trial_that_runs_out_in_the_checks_is_a_fall_back() {
    let mut site = Site::started(&[]);
    site.check_failure = Some("no bridge");
    site.run_for(280);
    site.go_down(OLD);
    site.run_until_begun(Full);
    site.run_for(60);
    site.check_failure = None;
    site.run_for(60);
    assert_eq!((site.b().stage, site.b().turn.fallbacks.len()), (Stage::Patched, 1));
}

#[test]
fn a_host_whose_confirm_keeps_failing_has_failed() {
    let mut site = Site::started(&[(Confirm, Exits(3))]);
    site.run_for(400);
    site.assert_failed("`confirm` step ended with exit status 3", true);
    assert_eq!(site.b().turn.last_lines, ["Confirm says"]);
}

#[test]
fn a_step_that_may_yet_reboot_its_host_is_followed_by_no_other() {
    let mut site = Site::started(&[(Kexec, Hangs)]);
    site.run_until_begun(Kexec);
    site.steps.as_mut().unwrap().latest.as_mut().unwrap().end = Some(StepEnd::Killed);
    site.run_for(2000);
    site.assert_failed("did not reboot in time", true);
    assert_eq!(
        (site.steps_begun(), site.b().turn.last_lines),
        (vec![Install, Kexec], vec!["Kexec says".into()])
    );
}

#[test]
fn a_crash_before_the_step_costs_no_try() {
    let mut site = Site::started(&[]);
    while site.b().stage != Stage::Patching {
        site.tick();
    }
    assert_eq!(site.steps_begun(), [Install]);
    site.go_down(OLD);
    site.run_for(60);
    assert_eq!(
        (site.steps_begun(), site.b().stage),
        (vec![Install, Kexec, Confirm], Stage::Patched)
    );
}

#[test]
fn there_is_no_second_try_with_a_vm_or_after_an_abort() {
    let events: [fn(&mut Site); 2] =
        [|site| site.has_vm = true, |site| site.script.fleet.abort_rollout(0).unwrap()];
    for happens in events {
        let mut site = Site::started(&[(Kexec, FallsBack)]);
        site.run_until_begun(Kexec);
        happens(&mut site);
        site.run_for(60);
        assert_eq!((site.steps_begun(), site.is_closed()), (vec![Install, Kexec, Confirm], false));
    }
}

#[test]
fn a_host_with_no_kexec_step_gets_a_full_boot_and_no_hook_is_run() {
    let mut site = Site::new(&[]);
    site.script.fleet.use_hooks(Hooks { installs: true, patches: true, ..Hooks::default() });
    site.steps = Some(HostSteps::default());
    site.start(policy()).unwrap();
    site.run_for(60);
    assert_eq!(
        (site.steps_begun(), site.b().stage),
        (vec![Install, Full, Confirm], Stage::Patched)
    );
    assert_eq!(site.script.fleet.take_due_hooks(), []);
}

#[test]
fn a_host_whose_kernel_has_not_changed_is_not_called_patched() {
    for (fate, condition) in [(FallsBack, Condition::InService), (Works, Condition::Patched)] {
        let mut site = Site::new(&[(Full, fate)]);
        site.start(Policy { host_steps: Some(Reboot::Full), ..Policy::default() }).unwrap();
        site.run_for(60);
        assert_eq!(
            (site.b().stage, site.b().is_kernel_unchanged),
            (Stage::Patched, fate == FallsBack)
        );
        assert_eq!(site.script.fleet.overview(0).hosts[1].condition, condition);
    }
}

#[test]
fn a_gate_that_fails_holds_each_stage_under_any_leader() {
    for ticks in 0..6 {
        let mut site = Site::new(&[]);
        site.script.fleet.use_hooks(Hooks { gates: true, ..Hooks::default() });
        site.start(policy()).unwrap();
        (0..ticks).for_each(|_| site.tick());
        // This leader has no such hook, and its I/O says so.
        site.gate_failure = Some("HEALTH_WARN");
        site.change_leader();
        site.run_for(1200);
        let Member { stage, turn, .. } = site.b();
        assert!(matches!(stage, Stage::Waiting { .. } | Stage::Draining), "{ticks}: {stage:?}");
        assert!(ticks > 1 || turn.installed_ms.is_none());
        let rollout = site.script.fleet.rollout().unwrap();
        assert_eq!(rollout.waits_for.unwrap(), "no host is taken out: HEALTH_WARN");
        site.gate_failure = None;
        site.run_for(60);
        assert_eq!(site.b().stage, Stage::Patched);
    }
}

#[test]
fn a_host_that_has_forgotten_its_trial_takes_no_vm_until_it_is_confirmed() {
    for has_lost_table in [false, true] {
        let mut site = Site::started(&[]);
        site.run_until_begun(Kexec);
        site.steps = (!has_lost_table).then(HostSteps::default);
        site.fates = Vec::from_iter(has_lost_table.then_some((Confirm, Refused)));
        site.save();
        site.change_leader();
        site.run_for(400);
        if has_lost_table {
            site.assert_failed("no [steps] in its agent.toml", true);
            site.script.fleet.uncordon("b").unwrap();
            site.run_for(20);
            assert!(site.is_closed());
            (site.steps, site.fates) = (Some(HostSteps::default()), Vec::new());
            site.run_for(20);
        }
        assert_eq!((site.steps_begun(), site.is_closed()), (vec![Install, Kexec, Confirm], false));
    }
}
