//! The promises, with domains that `virsh` started. `make libvirt-soak` has the long runs.

use std::process::Command;

use anyhow::Result;
use decant_api::Milestone::{self, Committed, Copying, Ended, Paused, Resumed};
use decant_api::Postcopy;
use decant_lab::libvirt::strikes::Side::{self, Destination, Source};
use decant_lab::libvirt::strikes::{Action, Strike, Trial};
use decant_lab::libvirt::{Domain, Kind, Rig, drain_and_patch, faults, to_and_fro};
use decant_lab::testbed::Options;
use decant_lab::workload::Kind::{AgentCrash, Cut, LibvirtdCrash};

use crate::qemu::in_sandbox;
use crate::support::{Cores, options, sandboxed, sandboxed_on};

const MEMORY_MIB: u64 = 384;

fn assert_moves(domain: Domain, moves: u64, options: Options) -> Result<()> {
    let domains = vec![domain];
    let report = to_and_fro(&Rig::start(2, Domain::gbit(&domains), options)?, domains, moves);
    assert!(report.ok && report.remote_faults > 0, "{report}");
    Ok(())
}

fn strike(action: Action, side: Side, step: Milestone) -> Trial {
    let strike = Strike { action, side, step: Some(step), delay: 0.0, length: 0.2 };
    Trial { postcopy: Postcopy::Force, strikes: vec![strike] }
}

fn assert_promises_hold(trials: &[Trial]) {
    in_sandbox(|options| {
        let domains: Vec<_> = Domain::series(&[Kind::Plain], MEMORY_MIB, 2).collect();
        let summary =
            faults::run(&Rig::start(3, Domain::gbit(&domains), options)?, trials, domains);
        assert!(summary.ok && summary.faults_fired == trials.len() as u64, "{summary}");
        Ok(())
    });
}

fn at_each_step(action: Action, side: Side) -> [Trial; 5] {
    [Copying, Paused, Committed, Resumed, Ended].map(|step| strike(action, side, step))
}

#[test]
fn a_domain_moves_to_and_fro() {
    in_sandbox(|options| assert_moves(Domain::new(0, Kind::Plain, MEMORY_MIB, 2), 4, options));
}

#[test]
fn a_domain_moves_to_and_fro_under_the_qemu_of_backports() {
    in_sandbox(|options| {
        let options = Options { debian: vec!["trixie-backports".into()], ..options };
        assert_moves(Domain::new(0, Kind::Numa, MEMORY_MIB, 2), 2, options)
    });
}

/// On Debian's kernel, whose KVM runs on the emulated processor's own virtualisation.
#[test]
#[ignore = "it takes four minutes; `make libvirt-soak` runs it"]
fn a_domain_with_vhost_net_moves_to_and_fro() {
    let _cores = (!decant_nested::is_inside()).then(|| Cores::take(decant_nested::CPUS));
    decant_nested::test("", || {
        sandboxed(|| {
            let modules = Command::new("modprobe").args(["-a", "kvm_amd", "vhost_net"]).status();
            assert!(modules.unwrap().success());
            assert_moves(Domain::new(0, Kind::VhostNet, MEMORY_MIB, 2), 2, options()).unwrap();
        });
    });
}

#[test]
fn unlike_domains_are_drained_and_their_hosts_patched() {
    sandboxed_on(10, || {
        use Kind::*;
        let kinds = [HotAdded, Memfd, Uefi, Ballooned, I440fx, IoThread, VhostUser];
        let domains: Vec<_> = Domain::series(&kinds, MEMORY_MIB, 1).take(kinds.len()).collect();
        let rig = Rig::start(3, Domain::gbit(&domains), options()).unwrap();
        let report = drain_and_patch(&rig, domains, None);
        assert!(report.ok, "{report}");
    });
}

#[test]
fn a_domain_outlives_either_agent_at_each_step() {
    let trials = [Source, Destination].map(|side| at_each_step(Action::Fault(AgentCrash), side));
    assert_promises_hold(trials.as_flattened());
}

#[test]
fn a_domain_outlives_either_libvirtd_at_each_step() {
    let trials = [Source, Destination].map(|side| at_each_step(Action::Fault(LibvirtdCrash), side));
    assert_promises_hold(trials.as_flattened());
}

#[test]
fn neither_virsh_nor_a_cut_makes_a_second_copy_or_a_false_status() {
    assert_promises_hold(&[
        strike(Action::Destroy, Destination, Copying),
        strike(Action::Fault(Cut), Destination, Paused),
        strike(Action::Resume, Source, Paused),
        strike(Action::Resume, Destination, Copying),
        strike(Action::Resume, Source, Resumed),
        strike(Action::Migrate, Source, Copying),
        strike(Action::Destroy, Source, Copying),
    ]);
}
