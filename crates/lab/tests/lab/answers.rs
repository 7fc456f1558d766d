//! What the controller, the dry runs and the doctor say of hosts that run libvirt.

use std::fs;

use anyhow::{Result, ensure};
use decant_lab::history::Harm;
use decant_lab::libvirt::Rig;
use decant_lab::sandbox::DIRECTORY;

use crate::qemu::in_sandbox;
use crate::support::text;

const CLOUDSTACK: &str = "<sysinfo type='smbios'><system>\
    <entry name='product'>CloudStack KVM Hypervisor</entry></system></sysinfo>";
const NOVA: &str = "<metadata><nova:instance xmlns:nova='http://openstack.org/xmlns/libvirt/nova/1.1'/></metadata>";

/// Defines a domain that has nothing to boot.
fn define(rig: &Rig, host: &str, name: &str, more: &str) -> Result<()> {
    let file = format!("{DIRECTORY}/{name}.xml");
    let xml = format!(
        "<domain type='qemu'><name>{name}</name><memory unit='MiB'>64</memory>\
         <os><type arch='x86_64' machine='q35'>hvm</type></os>{more}</domain>"
    );
    fs::write(&file, xml)?;
    rig.virsh(host, &format!("define {file}")).map(drop)
}

fn start(rig: &Rig, host: &str, name: &str, more: &str) -> Result<()> {
    define(rig, host, name, more)?;
    rig.virsh(host, &format!("start {name}")).map(drop)
}

/// Repeats a command until it ends with `code`, and says `words`.
fn await_answer(rig: &Rig, line: &str, code: i32, words: &str) -> Result<()> {
    rig.retry(&format!("`decant {line}` to say `{words}`"), || {
        let output = rig.testbed.cli()?.args(line.split(' ')).output()?;
        let said = text(&output);
        ensure!(output.status.code() == Some(code) && said.contains(words), "{output:?}");
        Ok(())
    })
}

#[test]
fn no_vm_goes_onto_a_clouds_host_or_off_one_and_every_check_says_so() {
    in_sandbox(|options| {
        let rig = &Rig::start(2, 10.0, options)?;
        start(rig, "a", "plain", "")?;
        start(rig, "b", "i-2-3-VM", CLOUDSTACK)?;
        rig.testbed.start_agents()?;
        let onto =
            "host `b` is a cloud's, which would not know of the VM: CloudStack runs `i-2-3-VM`";
        await_answer(rig, "host drain a --dry-run", 3, onto)?;
        await_answer(rig, "doctor", 1, onto)?;
        await_answer(rig, "rollout start --dry-run", 3, "2 of the hosts would not be patched")?;
        await_answer(rig, "vm migrate plain --to b", 3, onto)?;
        await_answer(rig, "vm migrate i-2-3-VM", 3, "have CloudStack move it")?;
        assert_eq!(rig.testbed.insist(async |api| api.migrations().await)?, []);

        rig.virsh("b", "metadata i-2-3-VM urn:decant:no-cloud --key decant --set <none/>")?;
        await_answer(rig, "doctor", 0, "2 of 2 passed")?;
        await_answer(rig, "rollout start --dry-run", 0, "Hosts: 2.")?;
        await_answer(rig, "host drain a", 0, "drained")
    });
}

#[test]
fn a_host_with_a_proxy_gets_no_vm_and_its_doctor_says_how_each_instance_would_move() {
    in_sandbox(|options| {
        let rig = &Rig::start_proxied(1, 10.0, options)?;
        start(rig, "a", "instance-1", NOVA)?;
        rig.testbed.start_agents()?;
        await_answer(rig, "vm start new --memory 8MiB --vmm lab", 3, "it has `proxy_socket` set")?;

        let config = rig.testbed.host("a").state_dir.with_file_name("agent.toml");
        let mut doctor = rig.testbed.cli()?;
        doctor.env_remove("DECANT_CONTROLLER").args(["doctor", "--agent-config"]).arg(config);
        let said = text(&rig.testbed.host("a").enter(|| Ok(doctor.output()?))?);
        let line = said.lines().find(|line| line.contains("domain instance-1"));
        assert!(line.is_some_and(|it| it.starts_with("ok") && it.ends_with("by decant")), "{said}");
        let advice = said.lines().find(|line| line.contains("freePageReporting"));
        assert!(
            advice.is_some_and(|it| it.starts_with("ok") && it.ends_with("instance-1")),
            "{said}"
        );
        Ok(())
    });
}

#[test]
fn a_host_returns_to_its_rollout_with_a_domain_that_its_boot_has_started() {
    in_sandbox(|options| {
        let rig = &Rig::start(2, 10.0, options)?;
        define(rig, "a", "sleeper", "")?;
        rig.virsh("a", "autostart sleeper")?;
        rig.testbed.start_agents()?;
        await_answer(rig, "rollout start a --no-wait", 0, "running")?;
        await_answer(rig, "rollout status", 0, "patch and reboot it")?;
        await_answer(rig, "rollout done a", 0, "it has not rebooted")?;

        let reboot = rig.testbed.host("a").power_off(Harm::SwitchedOff, None)?;
        (reboot.heal)()?;
        await_answer(rig, "vm list", 0, "sleeper")?;
        await_answer(rig, "rollout status", 0, "finished: 0 of 1 hosts patched, 1 back on the same")
    });
}

#[test]
fn a_domain_goes_only_to_a_host_that_has_its_bridge() {
    in_sandbox(|options| {
        let rig = &Rig::start(3, 10.0, options)?;
        let add_bridge = |host| rig.run(host, "ip link add br77 up type bridge");
        add_bridge("a")?;
        let nic =
            "<interface type='bridge'><source bridge='br77'/><model type='e1000'/></interface>";
        start(rig, "a", "web", &format!("<devices>{nic}</devices>"))?;
        rig.testbed.start_agents()?;
        let lack = "host `b` has no bridge or network device `br77`";
        await_answer(rig, "vm migrate web --to b", 3, lack)?;
        await_answer(rig, "host drain a", 3, lack)?;

        add_bridge("c")?;
        await_answer(rig, "host drain a", 0, "drained")?;
        let moves = rig.testbed.insist(async |api| api.migrations().await)?;
        assert_eq!(Vec::from_iter(moves.iter().map(|it| &*it.destination)), ["c"]);
        Ok(())
    });
}
