//! Where VMs go: by what hosts have, by operators' rules, by generation and by rack.

use std::collections::BTreeSet;

use decant_api::controller::{Consolidate, Drain, MigrateVm};
use decant_api::memory::{HugePages, MemoryLayout};
use decant_api::rollout::{DryRun, Policy, Stage, StartRollout, State};
use decant_api::rules::{LabelHost, SetVmRules};
use decant_api::traits::{FreeDisk, Names, NeededDisk};
use decant_api::{Parameters, Postcopy};

use super::tests::{TICK_MS, at_rest, fleet, start};
use super::*;

/// `a` has one VM. With no rule in the way it goes to `c`, the roomiest.
const ONE_VM: [(u64, &[u64]); 3] = [(4, &[2]), (4, &[]), (9, &[])];

fn names(words: &str) -> Names {
    Names::new(words.split_whitespace().map(String::from).collect())
}

/// Gives a host these traits, and has each of its VMs need them all.
fn equip(report: &mut Report, kind: TraitKind, words: &str) {
    report.traits.get_or_insert_default().0.insert(kind, names(words));
    let needs = report.needs.get_or_insert_default();
    report.vms.iter().for_each(|vm| needs.add(&vm.spec.name, kind, &names(words)));
}

impl FleetSimulator<'_> {
    /// Drains `a`. Returns the hosts that its VMs are then on, or why one is blocked.
    fn drain_a(&mut self) -> Result<String, String> {
        self.fleet.drain("a").unwrap();
        self.handovers(30);
        assert_eq!(self.refused_moves(), 0);
        match self.fleet.host("a").unwrap().drain.unwrap() {
            Drain::Blocked { blockers } => Err(blockers[0].reason.clone()),
            _ => Ok(self.hosts_of_vms("a")),
        }
    }

    fn hosts_of_vms(&self, prefix: &str) -> String {
        self.copies().filter(|it| it.spec.name.starts_with(prefix)).map(|it| &*it.host).collect()
    }

    pub(super) fn label(&mut self, host: &str, key: &str, value: Option<&str>) {
        let labels = [(key.into(), value.map(String::from))].into();
        self.fleet.label_host(host, LabelHost { labels }).unwrap();
    }

    fn change_leader(&mut self) {
        self.tick(TICK_MS);
        self.kill_leader();
        self.elect_leader();
    }
}

#[test]
fn a_vm_goes_to_the_host_that_has_each_trait_or_is_blocked_by_its_name() {
    for kind in TraitKind::ALL {
        let drain = |of_b| {
            let (intent, mut reports) = fleet(&ONE_VM);
            reports.iter_mut().zip(["x y", of_b, "x"]).for_each(|it| equip(it.0, kind, it.1));
            at_rest((intent, reports)).drain_a()
        };
        assert_eq!(drain("x y z"), Ok("b".into()), "{kind}");
        let reason = drain("x").unwrap_err();
        assert!(reason.contains(&format!("host `b` has no {kind} `y`")), "{reason}");
    }
}

#[test]
fn disks_that_are_on_their_way_take_up_a_hosts_space() {
    let (intent, mut reports) = fleet(&[(4, &[1, 1, 1]), (4, &[]), (9, &[])]);
    let disk = |vm: &str| NeededDisk { vm: vm.into(), directory: "/images".into(), mib: 60 };
    reports[0].needs.get_or_insert_default().disks = ["a0", "a1", "a2"].map(disk).into();
    for report in &mut reports {
        report.traits.get_or_insert_default();
        report.free_disk = vec![FreeDisk { directories: vec!["/images".into()], free_mib: 100 }];
    }
    let mut simulator = at_rest((intent, reports));
    simulator.set_disk_costs(DiskCosts { ratio: 0.01, ..DiskCosts::default() });
    let reason = simulator.drain_a().unwrap_err();
    assert!(reason.contains("40 MiB of disk to spare in `/images`, not 60 MiB"), "{reason}");
    assert_eq!(simulator.hosts_of_vms("a"), "abc");
}

#[test]
fn huge_pages_are_counted_apart() {
    for (has_huge_pages, hosts, kind) in [(false, "aab", "outside"), (true, "abb", "in")] {
        let (intent, mut reports) = fleet(&[(9, &[2, 2, 2]), (9, &[1])]);
        for vm in &mut reports[0].vms {
            let (uuid, engine) = (vm.spec.name.clone(), Some(decant_api::MigrationEngine::Decant));
            let settings = decant_api::DomainSettings { uuid, engine, why: None };
            vm.spec = settings.into_spec(&vm.spec.name, 2).with_huge_pages(has_huge_pages);
        }
        for report in &mut reports {
            report.vmms.push(decant_api::LIBVIRT.into());
            report.memory_pools =
                Some(decant_api::agent::MemoryPools { ordinary_mib: 4, huge_mib: 5 });
        }
        let mut simulator = at_rest((intent, reports));
        let reason = simulator.drain_a().unwrap_err();
        assert!(
            reason.contains(&format!("1 MiB {kind} its pool of huge pages, not 2 MiB")),
            "{reason}"
        );
        assert_eq!(simulator.hosts_of_vms("a"), hosts);
    }
}

/// Makes domains of `a`'s VMs, with this layout.
fn lay_out(reports: &mut [Report], layout: &MemoryLayout) {
    for vm in &mut reports[0].vms {
        let (uuid, engine) = (vm.spec.name.clone(), Some(decant_api::MigrationEngine::Decant));
        let settings = decant_api::DomainSettings { uuid, engine, why: None };
        vm.spec = settings.into_spec(&vm.spec.name, vm.spec.memory_mib).with_memory_layout(layout);
    }
    reports.iter_mut().for_each(|report| report.vmms.push(decant_api::LIBVIRT.into()));
}

#[test]
fn each_size_of_huge_page_is_counted_apart_on_each_node() {
    let pages = |page_kib, node, mib| HugePages { page_kib, nodes: [node].into(), mib };
    let (intent, mut reports) = fleet(&[(99, &[8, 8]), (99, &[]), (99, &[]), (99, &[])]);
    lay_out(&mut reports, &MemoryLayout { huge: vec![pages(4096, 1, 8)], unplugged_mib: 0 });
    let pools =
        [vec![], vec![pages(2048, 1, 90)], vec![pages(4096, 0, 90)], vec![pages(4096, 1, 12)]];
    for (report, pools) in reports.iter_mut().zip(pools) {
        report.memory_pools =
            Some(decant_api::agent::MemoryPools { ordinary_mib: 9, huge_mib: 90 });
        report.huge_pools = pools;
    }
    let mut simulator = at_rest((intent, reports));
    let reason = simulator.drain_a().unwrap_err();
    assert!(
        reason.contains("`d` has room for 4 MiB in huge pages of 4 MiB on NUMA node 1, not 8"),
        "{reason}"
    );
    assert_eq!(simulator.hosts_of_vms("a"), "ad");
}

#[test]
fn memory_that_is_unplugged_takes_no_room() {
    let (intent, mut reports) = fleet(&[(9, &[8, 8]), (4, &[])]);
    lay_out(&mut reports, &MemoryLayout { huge: Vec::new(), unplugged_mib: 6 });
    let mut simulator = at_rest((intent, reports));
    assert_eq!(simulator.fleet.host("a").unwrap().used_mib, 4);
    assert_eq!(simulator.drain_a(), Ok("bb".into()));
}

#[test]
fn a_vm_leaves_its_pool_only_for_a_host_that_an_operator_names() {
    let pooled = |hosts: &[&str]| {
        let mut simulator = at_rest(fleet(&ONE_VM));
        hosts.iter().for_each(|host| simulator.label(host, "pool", Some("licensed")));
        simulator.change_leader();
        simulator
    };
    assert_eq!(pooled(&["a", "b"]).drain_a(), Ok("b".into()));
    assert_eq!(pooled(&["c"]).drain_a(), Ok("b".into()));
    let mut alone = pooled(&["a"]);
    let reason = alone.drain_a().unwrap_err();
    assert!(reason.contains("is in no pool, and the VM in pool `licensed`"), "{reason}");
    let to =
        |host: Option<&str>| MigrateVm { destination: host.map(String::from), parameters: None };
    assert!(alone.fleet.migrate_vm("a0", to(None)).is_err());
    assert!(alone.fleet.migrate_vm("a0", to(Some("b"))).is_ok());
}

#[test]
fn a_drain_that_a_selector_blocks_goes_on_once_a_host_has_the_label() {
    let mut simulator = at_rest(fleet(&ONE_VM));
    let host_selector = Some([("disk".into(), "ssd".into())].into());
    simulator.fleet.set_vm_rules("a0", SetVmRules { host_selector, ..Default::default() }).unwrap();
    simulator.label("c", "disk", Some("hdd"));
    simulator.change_leader();
    assert!(simulator.drain_a().unwrap_err().contains("has no label `disk=ssd`"));
    simulator.label("b", "disk", Some("ssd"));
    simulator.handovers(9);
    assert_eq!(simulator.hosts_of_vms("a"), "b");
}

#[test]
fn a_pinned_vm_blocks_only_its_own_hosts_turn_until_it_is_unpinned() {
    let mut simulator = at_rest(fleet(&[(9, &[2, 2]), (9, &[2]), (9, &[])]));
    let pin = |pinned| SetVmRules { pinned: Some(pinned), ..Default::default() };
    simulator.fleet.set_vm_rules("a0", pin(true)).unwrap();
    simulator.change_leader();
    simulator.fleet.start_rollout(StartRollout::default(), 0).unwrap();
    simulator.play(|_| ());
    let Stage::Waiting { blockers } = simulator.stage("a") else { panic!() };
    assert!(blockers[0].reason.contains("`decant vm unpin a0`"), "{blockers:?}");
    assert_eq!((simulator.stage("b"), &*simulator.hosts_of_vms("a")), (Stage::Patched, "aa"));

    simulator.fleet.set_vm_rules("a0", pin(false)).unwrap();
    simulator.tick(TICK_MS);
    simulator.play(|_| ());
    assert_eq!(simulator.state(), State::Finished);
}

#[test]
fn a_group_and_parameters_given_to_running_vms_bind_the_next_leaders_moves() {
    let mut simulator = at_rest(fleet(&[(4, &[2]), (4, &[]), (99, &[1])]));
    let parameters = Parameters { postcopy: Postcopy::Never, ..Parameters::default() };
    let (anti_affinity_group, none) = (Some("db".into()), SetVmRules::default());
    let rules = SetVmRules { anti_affinity_group, parameters: Some(parameters), ..none };
    for vm in ["a0", "c0"] {
        simulator.fleet.set_vm_rules(vm, rules.clone()).unwrap();
    }
    simulator.change_leader();
    simulator.fleet.drain("a").unwrap();
    let [Order::Move(outgoing)] = &simulator.tick(TICK_MS)[..] else { panic!() };
    assert_eq!((&*outgoing.attempt.destination, outgoing.attempt.parameters), ("b", parameters));
}

/// If the VM of old `a` took new `c`, that of `b` would have nowhere to go.
#[test]
fn an_old_vm_leaves_a_new_hosts_room_to_the_vm_that_needs_it() {
    let (intent, mut reports) = fleet(&[(8, &[8]), (8, &[7]), (8, &[])]);
    let cpus = reports.iter_mut().zip(["sse", "sse avx", "sse avx"]);
    cpus.for_each(|(report, cpu)| equip(report, TraitKind::CpuFeature, cpu));
    let mut simulator = start((intent, reports), Policy::default());
    simulator.play(|_| ());
    assert_eq!((simulator.state(), simulator.refused_moves()), (State::Finished, 0));
}

#[test]
fn racks_take_turns() {
    // By their VMs alone, `a` and `c` would go first. They share a rack.
    let hosts = fleet(&[(4, &[4]), (4, &[3]), (4, &[4]), (4, &[3]), (99, &[])]);
    let mut simulator = at_rest(hosts);
    let policy = Policy { max_unavailable: Some(2), ..Policy::default() };
    let hosts = ["a", "b", "c", "d"].map(String::from).into();
    simulator.fleet.start_rollout(StartRollout { hosts, policy }, 0).unwrap();
    simulator.tick(TICK_MS);
    assert_eq!(simulator.cordoned(), ["a", "b"]);
}

#[test]
fn no_more_hosts_send_out_of_a_rack_than_its_uplink_carries() {
    let full_and_empty: [(u64, &[u64]); 2] = [(4, &[4]), (4, &[])];
    let most_at_once = |links_per_uplink| {
        let mut simulator = at_rest(fleet(&full_and_empty.repeat(3)));
        let policy = Policy { links_per_uplink, ..Policy::default() };
        let (hosts, mut most) = (["a", "c", "e"].map(String::from).into(), 0);
        simulator.fleet.start_rollout(StartRollout { hosts, policy }, 0).unwrap();
        simulator.play(|simulator| most = simulator.moves().len().max(most));
        (most, simulator.state())
    };
    assert_eq!([None, Some(2)].map(most_at_once), [(3, State::Finished), (2, State::Finished)]);
}

#[test]
fn headroom_keeps_room_for_a_new_vm_throughout_a_rollout() {
    let always_has_room = |headroom_mib| {
        let mut simulator = at_rest(fleet(&[(4, &[4]), (4, &[4]), (4, &[]), (4, &[])]));
        let policy = Policy { headroom_mib, ..Policy::default() };
        let (hosts, mut always) = (["a", "b"].map(String::from).into(), true);
        simulator.fleet.start_rollout(StartRollout { hosts, policy }, 0).unwrap();
        simulator
            .play(|it| always &= it.fleet.hosts().iter().any(|it| !it.cordoned && it.vms == 0));
        always
    };
    assert_eq!([None, Some(4)].map(always_has_room), [false, true]);
}

#[test]
fn a_rollout_gives_up_a_reservation_and_then_a_turn_rather_than_refuse_a_new_vm() {
    for (memory_mib, host) in [(2, "b"), (6, "a")] {
        let mut simulator = at_rest(fleet(&[(10, &[1, 3]), (5, &[])]));
        let policy = Policy { headroom_mib: Some(1), moves_per_host: Some(1), ..Policy::default() };
        simulator.fleet.start_rollout(StartRollout { hosts: vec!["a".into()], policy }, 0).unwrap();
        simulator.tick(1);
        simulator.start_vm(VmSpec::new("new", memory_mib, ""), MemoryStats::default()).unwrap();
        assert_eq!(simulator.hosts_of_vms("new"), host);
        assert_eq!(simulator.cordoned().is_empty(), host == "a");
    }
}

#[test]
fn a_host_that_dies_before_its_turn_fails_and_the_rollout_finishes() {
    let policy = Policy { patch_timeout_ms: 60_000, max_failures: Some(1), ..Policy::default() };
    let mut simulator = start(fleet(&[(9, &[3]), (9, &[2]), (9, &[1])]), policy);
    simulator.power_off("a");
    simulator.play(|_| ());
    assert_eq!(simulator.state(), State::Blocked, "it may yet return");
    simulator.handovers(70);
    assert!(matches!(simulator.stage("a"), Stage::Failed { .. }));
    assert_eq!((simulator.state(), simulator.cordoned()), (State::Finished, vec!["a".into()]));
}

#[test]
fn consolidation_empties_hosts_into_the_gaps_under_two_leaders_and_opens_them_again() {
    let mut simulator = at_rest(fleet(&[(9, &[3, 3][..]); 6]));
    let plan = simulator.fleet.plan_consolidation(Consolidate::default()).unwrap();
    assert_eq!((plan.hosts.len(), plan.moves, simulator.tick(TICK_MS)), (2, 4, vec![]));
    let mut started = simulator.fleet.consolidate(Consolidate::default()).unwrap();
    assert_eq!((started.id.take().is_some(), &started), (true, &plan));
    simulator.change_leader();
    assert!(simulator.fleet.hosts().iter().all(|it| it.drain.is_none()), "none may be rebooted");
    simulator.handovers(30);

    let hosts = simulator.fleet.hosts();
    let empty = BTreeSet::from_iter(hosts.iter().filter(|it| it.vms == 0).map(|it| &it.name));
    assert_eq!(empty, plan.hosts.iter().collect());
    assert!(hosts.iter().all(|it| !it.consolidating && !it.cordoned), "{hosts:?}");
    assert_eq!(simulator.fleet.consolidate(Consolidate::default()).unwrap().moves, 0);
}

#[test]
fn a_dry_run_plans_again_once_a_vm_has_made_room_as_the_drain_does() {
    let (intent, mut reports) =
        fleet(&[(32, &[20, 4]), (32, &[16, 4]), (32, &[8, 8]), (32, &[4, 12])]);
    let vms = reports.iter_mut().flat_map(|it| &mut it.vms).map(|it| &mut it.spec);
    for spec in vms.filter(|it| ["a1", "c0", "d0"].contains(&&*it.name)) {
        spec.anti_affinity_group = Some("g".into());
    }
    let mut simulator = at_rest((intent, reports));
    simulator.tick(TICK_MS);
    let plan = simulator.fleet.drain_plan("a", 0).unwrap();
    assert!(simulator.drain_a().and(simulator.drain_a()).is_ok_and(|hosts| !hosts.contains('a')));
    assert_eq!(plan.blockers, []);
    assert_eq!(plan.moves.iter().filter(|it| it.source == "a").count(), 2);
}

/// Gives each host these processors, and each of its VMs so many vCPUs.
fn give_cpus(reports: &mut [Report], processors: &str, vcpus: u16) {
    for report in reports {
        report.traits.get_or_insert_default().0.insert(TraitKind::Processor, names(processors));
        let all = report.vms.iter().map(|vm| (vm.spec.name.clone(), vcpus));
        report.needs.get_or_insert_default().vcpus.extend(all);
    }
}

#[test]
fn two_vms_that_are_pinned_to_one_processor_share_no_host() {
    let drain = |pin_of_b: &str, capacity_of_c| {
        let (intent, mut reports) = fleet(&[(4, &[2]), (9, &[2]), (capacity_of_c, &[])]);
        give_cpus(&mut reports, "0 1", 1);
        for (report, (vm, pin)) in reports.iter_mut().zip([("a0", "0"), ("b0", pin_of_b)]) {
            report.needs.get_or_insert_default().add(vm, TraitKind::Processor, &names(pin));
        }
        at_rest((intent, reports)).drain_a()
    };
    assert_eq!([drain("1", 4), drain("0", 4)], [Ok("b".into()), Ok("c".into())]);
    let reason = drain("0", 1).unwrap_err();
    assert!(reason.contains("host `b` has `b0` pinned to processor 0"), "{reason}");
}

#[test]
fn a_drain_avoids_a_host_that_is_crowded_with_vcpus() {
    let drain = |vcpus| {
        let (intent, mut reports) = fleet(&[(4, &[1]), (4, &[]), (9, &[1])]);
        give_cpus(&mut reports, "0", vcpus);
        at_rest((intent, reports)).drain_a()
    };
    assert_eq!([drain(2), drain(3)], [Ok("c".into()), Ok("b".into())]);
}

/// Ten hosts that have four VMs each, with room for eight, and four processors. Gives the most VMs
/// that a host has in a dry run, the most hosts out, and how many are blocked.
fn half_empty_night(policy: Policy) -> (usize, usize, usize) {
    let (intent, mut reports) = fleet(&[(8, &[1, 1, 1, 1][..]); 10]);
    give_cpus(&mut reports, "0 1 2 3", 2);
    let rollout = StartRollout { hosts: Vec::new(), policy };
    let forecast = forecast(
        intent,
        reports,
        DryRun { rollout, link_rate: 1 << 20, patch_ms: 9000, preparation: None },
    )
    .unwrap();
    assert_eq!(forecast.fullest, forecast.busiest);
    (forecast.fullest.map_or(0, |load| load.vms), forecast.peak_unavailable, forecast.blocked.len())
}

#[test]
fn a_half_empty_fleet_is_packed_only_if_many_hosts_are_wanted_out() {
    assert_eq!(half_empty_night(Policy::default()), (5, 2, 0));
    assert_eq!(
        half_empty_night(Policy { max_unavailable: Some(5), ..Policy::default() }),
        (8, 5, 0)
    );
}

#[test]
fn the_limits_on_memory_and_vcpus_hold_though_they_block() {
    let wide = Policy { max_unavailable: Some(5), ..Policy::default() };
    let fill =
        |percent| half_empty_night(Policy { max_fill_percent: Some(percent), ..wide.clone() });
    let vcpus =
        |percent| half_empty_night(Policy { max_vcpu_percent: Some(percent), ..wide.clone() });
    assert_eq!([fill(75), vcpus(300)], [(6, 3, 0); 2]);
    assert_eq!([fill(50), vcpus(200)], [(0, 0, 10); 2]);
}

/// `a0` fits no gap, and nor does any VM that could make way for it.
#[test]
fn gaps_that_are_smaller_than_most_vms_are_gathered_by_chains_of_moves() {
    let hosts: [(u64, &[u64]); 5] = [(8, &[8]), (8, &[6]), (7, &[2, 2]), (2, &[]), (2, &[])];
    let mut simulator = at_rest(fleet(&hosts));
    let rollout = StartRollout { hosts: vec!["a".into()], policy: Policy::default() };
    simulator.fleet.start_rollout(rollout, 0).unwrap();
    simulator.play(|_| ());
    assert_eq!(simulator.stage("a"), Stage::Patched);
}
