//! The promises, with domains that `virsh` started. `make libvirt-soak` has the long runs.

use std::path::Path;

use anyhow::{Result, ensure};
use decant_api::Milestone::{self, Committed, Copying, Ended, Paused, Resumed};
use decant_api::controller::MigrateVm;
use decant_api::{MigrationEngine, Parameters, Phase, Postcopy, VmOutcome};
use decant_lab::libvirt::strikes::Side::{self, Destination, Source};
use decant_lab::libvirt::strikes::{Action, Strike, Trial};
use decant_lab::libvirt::{Domain, Guest, Kind, Rig, drain_and_patch, faults, to_and_fro};
use decant_lab::testbed::{Options, Testbed};
use decant_lab::workload::Kind::{AgentCrash, Cut, LibvirtdCrash};

use crate::qemu::in_sandbox;
use crate::support::{LAB, options, sandboxed};

const MEMORY_MIB: u64 = 384;

fn assert_moves(domain: Domain, moves: u64, options: Options) -> Result<()> {
    let domains = vec![domain];
    let report = to_and_fro(&Rig::start(2, Domain::gbit(&domains), options)?, domains, moves);
    assert!(report.ok && report.remote_faults > 0, "{report}");
    Ok(())
}

pub fn strike(action: Action, side: Side, step: Milestone) -> Trial {
    let strike = Strike { action, side, step: Some(step), delay: 0.0, length: 0.2 };
    Trial { postcopy: Postcopy::Force, strikes: vec![strike] }
}

fn assert_promises_hold(trials: &[Trial]) {
    assert_promises_hold_for(Kind::Plain, trials);
}

fn assert_promises_hold_for(kind: Kind, trials: &[Trial]) {
    in_sandbox(|options| {
        let domains: Vec<_> = Domain::series(&[kind], MEMORY_MIB, 2).collect();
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

/// QEMU 11.1.4 cannot load what 10.0.13 saves of this domain; a later pair may. Either way the guest must
/// be unharmed, and the engine must fare as `virsh migrate` does, which is tried first as the control.
#[test]
fn a_domain_moves_to_a_newer_qemu_if_virsh_can_move_it() {
    const REFUSAL: &str = "Failed to load element of type virtio";
    /// QEMU writes this line first, and a move may end before the next.
    const CAUSE: &str = "vring.num 1024 exceeds allocated max";
    in_sandbox(|options| {
        let debian = ["trixie", "trixie-backports"].map(String::from).into();
        let mut domains = Domain::series(&[Kind::Plain], MEMORY_MIB, 2);
        let (control, domains) = (domains.next().unwrap(), vec![domains.next().unwrap()]);
        let rig = Rig::start(3, Domain::gbit(&domains), Options { debian, ..options })?;
        let control = Guest::boot(&rig, "a", control)?;
        let by_virsh = rig.migrate_natively(&control.domain.name, "a", "b");
        let refusal = by_virsh.as_ref().err().map(ToString::to_string);
        assert!(refusal.as_ref().is_none_or(|it| it.contains(REFUSAL)), "{refusal:?}");
        control.bury()?;

        let undisturbed = Trial { postcopy: Postcopy::Force, strikes: Vec::new() };
        let summary = faults::run(&rig, &[undisturbed], domains);
        assert!(summary.ok, "{summary}");
        match (by_virsh, summary.completed, &summary.failures[..]) {
            (Ok(()), 1, []) => {}
            (Err(_), 0, [why]) if why.contains(REFUSAL) || why.contains(CAUSE) => {}
            (by_virsh, ..) => panic!("{by_virsh:?}, but {summary:?}"),
        }
        Ok(())
    });
}

/// On Debian's kernel, since huge pages are a setting of the whole machine. Its guest is no Linux,
/// which would not boot in time under two emulators.
#[test]
#[ignore = "it takes minutes; `make libvirt-soak` runs it"]
fn a_domain_on_hugetlbfs_moves_to_and_fro() {
    let decant = Path::new(LAB).with_file_name("decant");
    let script = format!(
        "modprobe -a bridge veth && cd ../.. &&
         DECANT='{}' LIMIT=1100 checks/findings/known/hugetlbfs-domain.sh",
        decant.display()
    );
    print!("{}", decant_nested::run("hugepages=128", &script).unwrap());
}

#[test]
fn a_domain_with_every_other_device_that_the_engine_accepts_moves_to_and_fro() {
    in_sandbox(|options| assert_moves(Domain::new(0, Kind::Assorted, MEMORY_MIB, 2), 2, options));
}

#[test]
fn libvirts_own_migration_can_be_cancelled_ends_with_the_agents_and_copies_a_local_disk() {
    in_sandbox(|options| {
        let rig = Rig::start(2, 10.0, options)?;
        let domain = Domain::new(0, Kind::Unshared, MEMORY_MIB, 2);
        let mut guest = Guest::boot(&rig, "a", domain.clone())?;
        rig.run(
            "a",
            &format!("dd if=/dev/urandom of={} count=8 conv=notrunc", domain.local_disk()),
        )?;
        let checksum = |host| rig.run(host, &format!("md5sum {}", domain.local_disk()));
        let before = checksum("a")?;
        rig.testbed.start_agents()?;
        guest.expect_on("a")?;
        let Testbed { api, runtime, .. } = &*rig.testbed;

        // At this rate it cannot end by itself.
        let send_slowly = || {
            let parameters = Parameters {
                bandwidth: Some(2 << 20),
                max_downtime_ms: 8000,
                ..Parameters::default()
            };
            let request = MigrateVm { destination: Some("b".into()), parameters: Some(parameters) };
            let id = rig.testbed.order_move(&domain.name, &request)?;
            rig.retry("progress to show", || {
                ensure!(runtime.block_on(api.migration(id))?.stats.sent_bytes > 0);
                Ok(id)
            })
        };
        let id = send_slowly()?;
        runtime.block_on(api.cancel(id))?;
        let ended = rig.await_end(id)?;
        assert_eq!(ended.phase, Phase::Cancelled);
        assert_eq!(ended.failure.unwrap().vm_outcome, VmOutcome::Stayed);
        guest.expect_on("a")?;

        let id = send_slowly()?;
        for host in &rig.testbed.hosts {
            (host.kill_agent()?.heal)()?;
        }
        assert_eq!(rig.await_end(id)?.failure.unwrap().vm_outcome, VmOutcome::Stayed);
        guest.expect_on("a")?;

        let id = send_slowly()?;
        rig.virsh("a", &format!("migrate-setspeed {} 10000", domain.name))?;
        let ended = rig.await_end(id)?;
        assert_eq!((ended.phase, ended.engine), (Phase::Completed, MigrationEngine::Libvirt));
        guest.expect_on("b")?;
        assert_eq!(checksum("b")?, before);
        assert_eq!(guest.finish()?.failures, [""; 0]);
        Ok(())
    });
}

#[test]
fn unlike_domains_are_drained_and_their_hosts_patched() {
    sandboxed(|| {
        use Kind::*;
        let kinds = [HotAdded, Memfd, Uefi, Ballooned, I440fx, IoUring, Streamed];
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

/// Its autostart is off from the pause on.
#[test]
fn a_domain_that_stays_after_its_pause_keeps_its_autostart() {
    let kills = [(AgentCrash, Destination), (LibvirtdCrash, Destination), (AgentCrash, Source)];
    let mut trials = Vec::from(kills.map(|(kind, side)| strike(Action::Fault(kind), side, Paused)));
    trials.push(strike(Action::Fault(LibvirtdCrash), Source, Ended));
    assert_promises_hold_for(Kind::Assorted, &trials);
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
