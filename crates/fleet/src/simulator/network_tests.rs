//! A domain is sent only to a host that has its networks.

use decant_api::agent::Report;
use decant_api::rollout::{DryRun, Forecast, Stage, StartRollout};
use decant_api::traits::{DomainNeeds, Names, TraitKind, Traits};
use decant_api::{DomainSettings, LIBVIRT, MigrationEngine, Vm, VmState};

use super::forecast;
use crate::state::{HostIntent, Intent};

fn br77() -> Names {
    Names::new(["br77".into()].into())
}

fn traits(devices: Names, networks: Names) -> Option<Traits> {
    Some(Traits([(TraitKind::NetworkDevice, devices), (TraitKind::Network, networks)].into()))
}

/// A rollout of `a`, whose two domains need the bridge. `b` has these networks, and twenty roomier
/// hosts have none.
fn rollout(of_b: Option<Traits>) -> Forecast {
    let report = |host: String, capacity_mib, traits| Report {
        host,
        capacity_mib,
        traits,
        vmms: vec![LIBVIRT.into()],
        ..Report::default()
    };
    let domain = |name: &str| {
        let (uuid, engine) = (name.into(), Some(MigrationEngine::Decant));
        let spec = DomainSettings { uuid, engine, why: None }.into_spec(name, 4);
        Vm { spec, host: "a".into(), epoch: 1, state: VmState::Running, reason: None }
    };
    let mut needs = DomainNeeds::default();
    ["x", "y"].iter().for_each(|vm| needs.add(vm, TraitKind::NetworkDevice, &br77()));
    let a = Report {
        needs: Some(needs),
        vms: vec![domain("x"), domain("y")],
        ..report("a".into(), 8, None)
    };
    let others = (0..20)
        .map(|number| report(format!("h{number}"), 99, traits(Names::default(), Names::default())));
    let reports = Vec::from_iter([a, report("b".into(), 8, of_b)].into_iter().chain(others));
    let host = |it: &Report| (it.host.clone(), HostIntent::new(([0; 4], 0).into(), None));
    let intent = Intent { hosts: reports.iter().map(host).collect(), ..Intent::default() };
    let rollout = StartRollout { hosts: vec!["a".into()], ..StartRollout::default() };
    forecast(
        intent,
        reports,
        DryRun { rollout, link_rate: 1 << 30, patch_ms: 9, preparation: None },
    )
    .unwrap()
}

#[test]
fn a_domain_goes_to_the_host_that_has_its_bridge_or_cannot_tell() {
    for of_b in [traits(br77(), Names::default()), None] {
        let moves = rollout(of_b).moves;
        assert_eq!(Vec::from_iter(moves.iter().map(|it| &*it.destination)), ["b", "b"]);
    }
}

#[test]
fn a_domain_whose_bridge_no_host_has_is_blocked_with_that_reason() {
    let Forecast { moves, blocked, .. } = rollout(traits(Names::default(), br77()));
    let Stage::Waiting { blockers } = &blocked[0].stage else { panic!("{blocked:?}") };
    assert!(moves.is_empty(), "{moves:?}");
    assert!(blockers[0].reason.contains("has no bridge or network device `br77`"), "{blockers:?}");
}
