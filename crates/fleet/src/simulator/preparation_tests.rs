//! Local disks that are copied ahead of drains and rollouts.

use decant_api::controller::Drain;
use decant_api::preparation::{PreparationGoal, PreparationState, SeedStage, Terms};
use decant_api::rollout::{Checks, DryRun, Policy, Stage, StartRollout, State};
use decant_api::traits::{FreeDisk, NeededDisk};
use proptest::prelude::*;

use super::tests::{TICK_MS, at_rest, fleet};
use super::*;
use crate::state::Error;

/// Each VM has so many times its memory on a local disk.
const DISK_FACTOR: u64 = 3;
const DIRECTORY: &str = "/images";
/// Half of the link.
const TERMS: Terms = Terms { bandwidth: 1 << 19, keep_ms: 3_600_000 };

/// A tenth of the memory is spare, in gaps that fit only small VMs. So the first hosts' VMs move twice.
fn tight_fleet() -> (Intent, Vec<Report>) {
    with_disks(fleet(&[(20, &[8, 4, 2, 2, 1, 1][..]); 24]), 1000)
}

fn with_disks(
    (intent, mut reports): (Intent, Vec<Report>),
    free_mib: u64,
) -> (Intent, Vec<Report>) {
    for report in &mut reports {
        let disk = |vm: &Vm| NeededDisk {
            vm: vm.spec.name.clone(),
            directory: DIRECTORY.into(),
            mib: DISK_FACTOR * vm.spec.memory_mib,
        };
        report.needs.get_or_insert_default().disks = report.vms.iter().map(disk).collect();
        report.free_disk = vec![FreeDisk { directories: vec![DIRECTORY.into()], free_mib }];
        (report.traits, report.seeds) = (Some(Default::default()), Some(Default::default()));
    }
    (intent, reports)
}

/// `a` has three VMs, and the others have room for two each.
fn small_fleet() -> (Intent, Vec<Report>) {
    with_disks(fleet(&[(9, &[3, 3, 2]), (6, &[]), (6, &[]), (6, &[])]), 100)
}

fn drain_of(host: &str) -> StartPreparation {
    StartPreparation { goal: PreparationGoal::Drain(host.into()), terms: TERMS }
}

fn rollout_of(policy: &Policy) -> StartPreparation {
    let rollout = StartRollout { hosts: Vec::new(), policy: policy.clone() };
    StartPreparation { goal: PreparationGoal::Rollout(rollout.into()), terms: TERMS }
}

impl FleetSimulator<'_> {
    /// Each seed's VM, and the host that keeps it.
    fn kept_seeds(&self) -> BTreeSet<(String, String)> {
        let of = |Agent { report, .. }: &Agent| {
            let kept = report.seeds.iter().flat_map(|seeds| &seeds.kept);
            Vec::from_iter(kept.map(|seed| (seed.vm.clone(), report.host.clone())))
        };
        self.hosts.agents.iter().flat_map(of).collect()
    }

    fn has_no_seeds(&self) -> bool {
        let seeds = self.hosts.agents.iter().flat_map(|agent| &agent.report.seeds);
        seeds.into_iter().all(|seeds| seeds.kept.is_empty() && seeds.sending.is_empty())
    }

    fn whereabouts(&self) -> BTreeSet<(String, String)> {
        self.copies().map(|copy| (copy.spec.name.clone(), copy.host.clone())).collect()
    }

    fn preparation_state(&self) -> PreparationState {
        self.fleet.preparation().unwrap().state
    }

    fn orders_in(&mut self, ticks: usize) -> Vec<Order> {
        (0..ticks).flat_map(|_| self.tick(TICK_MS)).collect()
    }

    fn empty(&mut self, host: &str) {
        self.fleet.drain(host).unwrap();
        self.orders_in(60);
        assert_eq!(self.fleet.host(host).unwrap().drain, Some(Drain::Drained));
    }

    fn roll(&mut self, policy: Policy) {
        self.fleet
            .start_rollout(StartRollout { hosts: Vec::new(), policy }, self.now_ms())
            .unwrap();
    }

    /// Plays a rollout in which each host is away for 20 s, and the `dead` one for good. `meddle` sees
    /// every tick. Returns the seconds until the last host was back.
    fn play_night(&mut self, dead: Option<usize>, mut meddle: impl FnMut(&mut Self)) -> u64 {
        let (start_ms, mut end_ms, mut away, mut count) = (self.now_ms(), 0, Vec::new(), 0);
        while !matches!(self.state(), State::Finished | State::Paused { .. }) {
            assert!(
                self.now_ms() < start_ms + 5000 * TICK_MS,
                "it never ends: {:?}",
                self.fleet.rollout()
            );
            for host in self.handovers(1) {
                assert_eq!(self.copies_on(&host), []);
                self.power_off(&host);
                away.extend((dead != Some(count)).then_some((self.now_ms() + 20 * TICK_MS, host)));
                count += 1;
            }
            meddle(self);
            let now_ms = self.now_ms();
            for (_, host) in away.extract_if(.., |(back_ms, _)| *back_ms <= now_ms) {
                self.set_reachable(&host, true);
                self.fleet.patch_done(&host).unwrap();
                end_ms = now_ms;
            }
        }
        (end_ms - start_ms) / 1000
    }

    /// A modelled agent tells of a move's end only once, so the leader first saves what it has heard.
    fn replace_leader(&mut self) {
        let store = self.store.as_mut().unwrap();
        self.fleet.take_changes().0.into_iter().for_each(|change| store.apply(change));
        self.kill_leader();
        self.elect_leader();
    }

    fn patched(&self) -> usize {
        self.fleet.rollout().unwrap().hosts.iter().filter(|it| it.stage == Stage::Patched).count()
    }
}

#[test]
fn a_prepared_drain_moves_nothing_and_then_sends_each_vm_to_its_seed() {
    let mut simulator = at_rest(small_fleet());
    let before = simulator.whereabouts();
    assert_eq!(simulator.fleet.drain_plan("a", 0).unwrap().disk_bytes, 24 << 20);
    simulator.prepare(drain_of("a"), TICK_MS).unwrap();
    assert!((48..56).contains(&(simulator.now_ms() / 1000)), "the limit is for the whole host");
    assert_eq!((simulator.whereabouts(), simulator.cordoned()), (before, vec![]));
    assert_eq!(simulator.fleet.drain_plan("a", 0).unwrap().disk_bytes, 0);

    let seeds = simulator.kept_seeds();
    simulator.empty("a");
    assert_eq!((simulator.whereabouts(), simulator.moved_disk_bytes()), (seeds, 0));
    assert_eq!(simulator.preparation_state(), PreparationState::Used);
    assert!(simulator.has_no_seeds());
}

#[test]
fn a_seed_has_its_space_booked_and_its_move_needs_no_more() {
    let mut simulator = at_rest(with_disks(fleet(&[(9, &[3, 3]), (9, &[]), (9, &[])]), 9));
    simulator.prepare(drain_of("a"), TICK_MS).unwrap();
    assert_eq!(simulator.fleet.preparation().unwrap().counts.fresh, 2);
    simulator.empty("a");
    assert_eq!((simulator.moved_disk_bytes(), simulator.refused_moves()), (0, 0));

    let mut simulator = at_rest(with_disks(fleet(&[(9, &[3, 3]), (9, &[])]), 9));
    simulator.prepare(drain_of("a"), TICK_MS).unwrap();
    assert_eq!(simulator.fleet.preparation().unwrap().unplanned, ["a"]);
}

#[test]
fn a_single_move_goes_to_its_seed_too() {
    let mut simulator = at_rest(small_fleet());
    simulator.prepare(drain_of("a"), TICK_MS).unwrap();
    for (vm, keeper) in simulator.kept_seeds() {
        let planned = simulator.fleet.plan_move(&vm, None);
        assert_eq!(planned.unwrap().destination, keeper);
    }
}

#[test]
fn a_new_leader_goes_on_and_repeats_no_order() {
    let mut simulator = at_rest(small_fleet());
    simulator.fleet.prepare(drain_of("a")).unwrap();
    let mut orders = simulator.orders_in(25);
    simulator.replace_leader();
    orders.extend(simulator.orders_in(200));
    assert_eq!(simulator.preparation_state(), PreparationState::Ready);
    assert!(matches!(orders[..], [Order::Seed(_), Order::Seed(_), Order::Seed(_)]), "{orders:?}");
}

#[test]
fn seeds_are_removed_when_they_are_cancelled_or_expire() {
    for end in [PreparationState::Cancelled, PreparationState::Expired] {
        let mut simulator = at_rest(small_fleet());
        simulator.prepare(drain_of("a"), TICK_MS).unwrap();
        let (_, silent) = simulator.kept_seeds().pop_first().unwrap();
        simulator.set_reachable(&silent, false);
        match end {
            PreparationState::Cancelled => simulator.fleet.cancel_preparation().unwrap(),
            _ => _ = simulator.tick(TERMS.keep_ms),
        }
        simulator.orders_in(9);
        assert_eq!(simulator.preparation_state(), end);
        simulator.replace_leader();
        simulator.set_reachable(&silent, true);
        simulator.orders_in(9);
        assert!(simulator.has_no_seeds());
        assert!(simulator.hosts.agents.iter().all(|it| it.report.free_disk[0].free_mib == 100));
        assert_eq!(simulator.fleet.cancel_preparation(), Err(Error::NoPreparation));
    }
}

#[test]
fn a_seed_outlasts_a_reboot_of_its_host_and_is_made_again_if_it_is_lost() {
    let mut simulator = at_rest(small_fleet());
    simulator.prepare(drain_of("a"), TICK_MS).unwrap();
    let seeds = simulator.kept_seeds();
    let (vm, keeper) = seeds.first().unwrap();
    simulator.power_off(keeper);
    simulator.orders_in(300);
    assert_eq!(simulator.fleet.preparation().unwrap().seeds[0].stage, SeedStage::Waiting);
    simulator.set_reachable(keeper, true);
    simulator.orders_in(3);
    assert_eq!(simulator.preparation_state(), PreparationState::Ready);

    simulator.hosts.drop_seed(keeper, vm);
    simulator.orders_in(3);
    assert_eq!(simulator.preparation_state(), PreparationState::Copying);
    simulator.orders_in(30);
    assert_eq!(
        (simulator.preparation_state(), simulator.kept_seeds()),
        (PreparationState::Ready, seeds)
    );
}

#[test]
fn a_seed_whose_host_is_closed_is_made_elsewhere_and_dropped() {
    let mut simulator = at_rest(small_fleet());
    simulator.prepare(drain_of("a"), TICK_MS).unwrap();
    let mut seeds = simulator.kept_seeds();
    let (_, closed) = seeds.first().cloned().unwrap();
    simulator.fleet.cordon(&closed).unwrap();
    simulator.orders_in(120);
    seeds.retain(|(_, host)| *host != closed);
    let now = simulator.kept_seeds();
    assert!(
        now.len() == 3 && now.is_superset(&seeds) && now.iter().all(|it| it.1 != closed),
        "{now:?}"
    );
}

#[test]
fn a_drain_waits_neither_for_its_seeds_nor_for_a_silent_host_that_has_one() {
    let mut simulator = at_rest(small_fleet());
    simulator.fleet.prepare(drain_of("a")).unwrap();
    simulator.orders_in(25);
    let (_, keeper) = simulator.kept_seeds().pop_first().unwrap();
    simulator.power_off(&keeper);
    simulator.empty("a");
}

#[test]
fn a_move_that_fails_once_is_tried_again_on_its_seed() {
    let mut simulator = at_rest(small_fleet());
    simulator.prepare(drain_of("a"), TICK_MS).unwrap();
    let seeds = simulator.kept_seeds();
    simulator.fleet.drain("a").unwrap();
    simulator.tick(TICK_MS / 2);
    assert!(simulator.is_moving());
    simulator.break_precopies("a");
    simulator.orders_in(30);
    assert_eq!((simulator.whereabouts(), simulator.moved_disk_bytes()), (seeds, 0));
}

#[test]
fn a_move_that_is_cancelled_leaves_no_vm_without_a_seed() {
    let mut simulator = at_rest(with_disks(fleet(&[(9, &[3]), (9, &[])]), 100));
    simulator.fleet.drain("a").unwrap();
    simulator.tick(TICK_MS);
    simulator.fleet.uncordon("a").unwrap();
    simulator.fleet.prepare(drain_of("a")).unwrap();
    assert_eq!(simulator.preparation_state(), PreparationState::Copying);
    let id = simulator.moves().next().unwrap().id;
    simulator.hosts.cancel(id);
    simulator.orders_in(30);
    assert_eq!(simulator.fleet.preparation().unwrap().counts.fresh, 1);
}

#[test]
fn an_agent_that_cannot_seed_costs_only_time() {
    let (intent, mut reports) = small_fleet();
    reports[0].seeds = None;
    let mut simulator = at_rest((intent, reports));
    simulator.prepare(drain_of("a"), TICK_MS).unwrap();
    assert_eq!(simulator.orders_in(9), []);
    assert_eq!(simulator.fleet.preparation().unwrap().counts.refused, 3);
    simulator.empty("a");
}

#[test]
fn hours_of_copying_are_not_given_up_for_another_preparation() {
    let mut simulator = at_rest(small_fleet());
    simulator.prepare(drain_of("a"), TICK_MS).unwrap();
    let refusal = simulator.fleet.prepare(rollout_of(&Policy::default()));
    assert_eq!(refusal, Err(Error::OtherPreparation("a drain")));

    // New terms reach every order, and copy nothing again.
    let terms = Terms { bandwidth: 1 << 18, ..TERMS };
    simulator.fleet.prepare(StartPreparation { terms, ..drain_of("a") }).unwrap();
    let orders = simulator.orders_in(3);
    let is_renewal =
        |order: &Order| matches!(order, Order::Seed(it) if it.order.bandwidth == Some(1 << 18));
    assert!(orders.len() == 3 && orders.iter().all(is_renewal), "{orders:?}");
    assert_eq!(simulator.preparation_state(), PreparationState::Ready);
}

#[test]
fn a_prepared_rollout_of_a_tight_fleet_copies_hardly_any_disk_in_its_moves() {
    let checks = Checks { canaries: 1, min_ready_ms: 9000, ..Checks::default() };
    let policy = Policy { checks, ..Policy::default() };
    let mut plain = at_rest(tight_fleet());
    plain.roll(policy.clone());
    let unprepared_s = plain.play_night(None, |_| ());

    let mut simulator = at_rest(tight_fleet());
    simulator.prepare(rollout_of(&policy), TICK_MS).unwrap();
    assert!(simulator.fleet.preparation().unwrap().later_moves > 0);
    assert_eq!(simulator.orders_in(60), [], "the itinerary of a fleet at rest stands");
    simulator.roll(policy);
    let mut leaders = 0;
    let prepared_s = simulator.play_night(None, |simulator| {
        if simulator.patched() > 3 * leaders && simulator.is_moving() {
            simulator.replace_leader();
            leaders += 1;
        }
    });
    assert!(simulator.moved_disk_bytes() * 10 < plain.moved_disk_bytes());
    assert!(prepared_s * 3 < unprepared_s * 2, "{prepared_s} s and {unprepared_s} s");
    simulator.orders_in(9);
    assert_eq!((simulator.patched(), simulator.preparation_state()), (24, PreparationState::Used));
    assert!(simulator.has_no_seeds());
}

#[test]
fn the_hosts_behind_one_that_never_returns_do_not_wait_in_line() {
    let night = |dead| {
        let mut simulator = at_rest(with_disks(fleet(&[(10, &[2, 2, 2, 1, 1][..]); 26]), 1000));
        simulator.prepare(rollout_of(&Policy::default()), TICK_MS).unwrap();
        simulator.roll(Policy::default());
        let seconds = simulator.play_night(dead, |_| ());
        assert_eq!(simulator.patched(), 26 - dead.iter().count());
        seconds
    };
    let (whole_s, maimed_s) = (night(None), night(Some(0)));
    assert!(maimed_s * 2 < whole_s * 3, "{whole_s} s and {maimed_s} s");
}

#[test]
fn a_dry_run_counts_disks_and_forecasts_their_preparation() {
    let dry_run = |preparation| {
        let (intent, reports) = tight_fleet();
        let rollout = StartRollout::default();
        let request = DryRun { rollout, link_rate: 1 << 20, patch_ms: 20_000, preparation };
        forecast(intent, reports, request).unwrap()
    };
    let (plain, prepared) = (dry_run(None), dry_run(Some(TERMS)));
    assert!(plain.disk_bytes >= (24 * 18 * DISK_FACTOR) << 20 && plain.preparing_ms.is_none());
    assert!(prepared.disk_bytes * 10 < plain.disk_bytes && prepared.blocked.is_empty());
    assert!(prepared.duration_ms * 3 < plain.duration_ms * 2);
    assert!((108_000..300_000).contains(&prepared.preparing_ms.unwrap()), "{prepared:?}");
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    /// The modelled hosts panic if they are overfilled.
    #[test]
    fn an_itinerary_that_goes_wrong_stops_no_rollout(
        sizes in prop::collection::vec(prop::collection::vec(1..4_u64, 0..5), 5..12),
        max_unavailable in prop::option::of(1..4_usize),
        max_unavailable_per_rack in prop::option::of(1..3_usize),
        mishaps in prop::collection::vec((0..300_u64, 0..4_u8, 0..12_usize), 0..12),
    ) {
        let hosts = Vec::from_iter(sizes.iter().map(|sizes| (18, &sizes[..])));
        let mut simulator = at_rest(with_disks(fleet(&hosts), 1000));
        let policy = Policy { max_unavailable, max_unavailable_per_rack, ..Policy::default() };
        simulator.prepare(rollout_of(&policy), TICK_MS).unwrap();
        simulator.roll(policy);
        let start_ms = simulator.now_ms();
        simulator.play_night(None, |simulator| {
            assert!(simulator.fleet.hosts_out() <= max_unavailable.unwrap_or(usize::MAX));
            let second = (simulator.now_ms() - start_ms) / 1000;
            for &(_, kind, host) in mishaps.iter().filter(|mishap| mishap.0 == second) {
                let host = simulator.hosts.agents[host % hosts.len()].report.host.clone();
                let mut copies = simulator.copies_on(&host).iter();
                match (kind, copies.find(|copy| copy.state == VmState::Running).cloned()) {
                    (0, _) => simulator.break_precopies(&host),
                    (1, Some(copy)) => simulator.shut_off(&host, &copy.spec.name),
                    (2, _) => {
                        let spec = VmSpec::new(&format!("new{second}"), 2, "");
                        _ = simulator.start_vm(spec, MemoryStats::default());
                    }
                    _ => simulator.replace_leader(),
                }
            }
        });
        simulator.orders_in(9);
        prop_assert_eq!(simulator.patched(), hosts.len(), "{:?}", simulator.fleet.rollout());
        prop_assert!(simulator.has_no_seeds());
    }
}
