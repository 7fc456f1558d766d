//! A network between the hosts that carries their moves, and that the controller is not on.

use anyhow::{Result, ensure};
use decant_api::MigrationEngine::{Decant, Libvirt};
use decant_lab::libvirt::Rig;
use decant_lab::testbed::Options;

use crate::arrival::start_bare;
use crate::qemu::in_sandbox;
use crate::support::eventually;

const ADDRESSES: [(&str, &str); 2] = [("a", "198.51.100.1"), ("b", "198.51.100.2")];

/// The stream ports are open on that network alone.
fn start_hosts(options: Options) -> Result<Rig> {
    let rig = Rig::start(2, 10.0, options)?;
    rig.script("b", "sleep infinity >/dev/null 2>&1 & echo $! >/run/holder")?;
    let holder = rig.read("b", "/run/holder")?;
    rig.run("a", &format!("ip link add fast type veth peer fast netns {}", holder.trim()))?;
    for (host, ip) in ADDRESSES {
        let config =
            rig.testbed.host(host).state_dir.with_file_name("agent.toml").display().to_string();
        rig.script(host, &format!("ip address add {ip}/24 dev fast; ip link set fast up"))?;
        rig.script(host, &format!("sed -i \"1i stream_ip = '{ip}'\" {config}"))?;
    }
    rig.testbed.start_agents()?;
    Ok(rig)
}

/// The command's exit code, and all that it printed.
fn decant(rig: &Rig, words: &str) -> Result<(Option<i32>, String)> {
    let output = rig.testbed.cli()?.args(words.split(' ')).output()?;
    Ok((output.status.code(), String::from_utf8([output.stdout, output.stderr].concat())?))
}

fn set_address(rig: &Rig, host: &str, ip: &str) -> Result<(Option<i32>, String)> {
    let api = rig.testbed.host(host).address;
    decant(rig, &format!("host add {host} {api} --migration-address={ip}"))
}

#[test]
fn both_carriers_use_the_migration_network_also_under_a_new_leader() {
    in_sandbox(|options| {
        let rig = &start_hosts(options)?;
        for (host, ip) in ADDRESSES {
            assert_eq!(set_address(rig, host, ip)?.0, Some(0));
        }
        rig.testbed.control.kill_controllers()?;
        rig.testbed.control.start_controllers()?;
        // Adding a host again keeps its migration address.
        rig.testbed.add_hosts()?;
        let domains = [("web", Decant), ("db", Libvirt)];
        for (name, carrier) in domains {
            start_bare(rig, name, carrier, "")?;
            rig.settle(name)?;
        }
        for command in ["doctor", "host drain a --dry-run", "host drain a"] {
            let (code, said) = decant(rig, command)?;
            ensure!(code == Some(0), "{command}: {said}");
        }
        for (name, _) in domains {
            assert_eq!(rig.settle(name)?, Some("b"));
        }
        assert!(decant(rig, "host list")?.1.contains("VMs arrive at 198.51.100.2"));
        set_address(rig, "b", "")?;
        assert!(!decant(rig, "host list")?.1.contains("198.51.100.2"));
        Ok(())
    });
}

#[test]
fn a_dry_run_finds_a_migration_address_that_is_nobodys_or_another_hosts() {
    in_sandbox(|options| {
        let rig = &start_hosts(options)?;
        start_bare(rig, "web", Decant, "")?;
        rig.settle("web")?;
        for wrong in ["198.51.100.9", "198.51.100.1"] {
            set_address(rig, "b", wrong)?;
            rig.settle("web")?;
            let (code, said) = decant(rig, "host drain a --dry-run")?;
            let cause = format!("cannot reach host `b` at its migration address, {wrong}");
            ensure!(code == Some(3) && said.contains(&cause), "{code:?}: {said}");
        }
        for bad in ["0.0.0.0", "198.51.100.2:7402", "b-fast"] {
            let (code, said) = set_address(rig, "b", bad)?;
            ensure!(code != Some(0) && said.contains("one IP address"), "{said}");
        }
        Ok(())
    });
}

#[test]
fn a_host_fails_the_doctor_and_a_rollouts_checks_while_it_lacks_its_migration_address() {
    in_sandbox(|options| {
        let rig = &start_hosts(Options { patch_hook: vec!["true".into()], ..options })?;
        for (host, ip) in ADDRESSES {
            assert_eq!(set_address(rig, host, ip)?.0, Some(0));
        }
        eventually("both hosts to answer", || {
            let hosts = rig.testbed.insist(async |api| api.hosts().await).unwrap();
            hosts.iter().all(|it| it.reachable)
        });
        let rollout = "rollout start b --no-reboot --no-doctor";
        rig.run("b", "ip address flush dev fast")?;
        let (code, said) = decant(rig, "doctor")?;
        let cause = "cannot reach host `b` at its migration address";
        ensure!(code == Some(1) && said.contains(cause), "{code:?}: {said}");
        let (code, said) = decant(rig, &format!("{rollout} --check-timeout 1s"))?;
        let cause = "left cordoned: it failed its checks: host `a`: it cannot reach host `b`";
        ensure!(code == Some(1) && said.contains(cause), "{code:?}: {said}");
        decant(rig, "host uncordon b")?;
        let said = decant(rig, "rollout status")?.1;
        ensure!(said.contains("b: failed, and has since been uncordoned"), "{said}");
        rig.run("b", "ip address add 198.51.100.2/24 dev fast")?;
        let (code, said) = decant(rig, rollout)?;
        ensure!(code == Some(0), "{said}");
        Ok(())
    });
}
