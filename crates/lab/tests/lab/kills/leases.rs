//! A domain that has a `<lease>` of sanlock's, as oVirt gives one, runs only where it holds that.

use std::fs;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use decant_api::MigrationEngine::Decant;
use decant_lab::libvirt::{Rig, side_by_side};
use decant_lab::testbed::{Libvirtd, Options};

use super::{Before, Destination, FINISH, Guest, Source, Table, Victim};

/// sanlock starts only if it may lock any amount of memory, which a container's root may not.
fn in_sandbox(test: impl FnOnce(Options) -> Result<()>) {
    decant_nested::test("", || {
        let loaded = Command::new("modprobe").args(["-a", "veth", "bridge", "sch_tbf"]).status();
        assert!(loaded.unwrap().success());
        super::in_sandbox(test);
    });
}

fn shared(name: &str) -> String {
    Libvirtd::shared_directory().join(name).display().to_string()
}

/// Hosts whose libvirt locks by sanlock, each with a daemon that has joined the lockspace `lab`.
fn table(victim: Victim, options: Options) -> Result<Table> {
    let table =
        Table::start(Decant, victim, Options { debian: vec!["trixie+sanlock".into()], ..options })?;
    let (rig, ids) = (&table.rig, shared("ids"));
    rig.script("a", &format!("truncate -s 8M {ids}; sanlock direct init -s lab:0:{ids}:0 -o 5"))?;
    side_by_side((1..).zip(rig.hosts()), |(id, host)| {
        let script = format!(
            "sed -i s/lockd/sanlock/ /etc/libvirt/qemu.conf
             echo require_lease_for_disks = 0 >/etc/libvirt/qemu-sanlock.conf
             sanlock daemon -w 0 -h 0 -l 0 -U root -G root -e {host} >/dev/null 2>&1
             until sanlock client status; do sleep 0.1; done
             sanlock client add_lockspace -s lab:{id}:{ids}:0 -o 5"
        );
        rig.script(host, &script)?;
        (rig.testbed.host(host).kill_libvirtd()?.heal)().and_then(|()| rig.await_libvirtd(host))
    })?;
    Ok(table)
}

fn lease_of(name: &str) -> String {
    format!("lab:{name}:{}.lease:0", shared(name))
}

fn boot(rig: &Rig, name: String) -> Result<Guest> {
    let (guest, file) = (Guest::boot(rig, name.clone(), Decant)?, shared(&name));
    let names = format!("<lockspace>lab</lockspace><key>{name}</key>");
    fs::write(
        format!("{file}.device"),
        format!("<lease>{names}<target path='{file}.lease'/></lease>"),
    )?;
    let script = format!(
        "truncate -s 8M {file}.lease; sanlock direct init -r {}
         virsh attach-device {name} {file}.device --persistent",
        lease_of(&name)
    );
    rig.script("a", &script).map(|_| guest)
}

fn check_holder(rig: &Rig, guest: &Guest) -> Result<()> {
    rig.hosts().iter().try_for_each(|&host| {
        let status = rig.script(host, "sanlock client status")?;
        ensure!(
            status.contains(&lease_of(&guest.name)) == (host == guest.home),
            "{host}: {status}"
        );
        Ok(())
    })
}

fn outlives(victim: Victim) {
    in_sandbox(|options| {
        let table @ Table { rig, .. } = &table(victim, options)?;
        table.run_with(|name| boot(rig, name), |guest| check_holder(rig, guest))
    });
}

#[test]
#[ignore = "it takes minutes; `make libvirt-soak` runs it"]
fn a_lease_follows_its_guest_when_the_sources_libvirtd_dies() {
    outlives(Victim::Libvirtd(Source));
}

#[test]
#[ignore = "it takes minutes; `make libvirt-soak` runs it"]
fn a_lease_follows_its_guest_when_the_destinations_libvirtd_dies() {
    outlives(Victim::Libvirtd(Destination));
}

/// Nobody holds the lease in the pause, so a cloud may take the guest for dead and start it elsewhere.
#[test]
#[ignore = "it takes minutes; `make libvirt-soak` runs it"]
fn a_guest_whose_lease_is_taken_in_the_pause_runs_on_neither_host() {
    in_sandbox(|options| {
        let table @ Table { rig, .. } = &table(Victim::Controller, options)?;
        let guest = boot(rig, "web".into())?;
        let held = table.relays[1].hold(Before(FINISH));
        let ticks = std::thread::scope(|scope| {
            scope.spawn(|| table.order("web", "b"));
            let release = held.recv_timeout(Duration::from_secs(120)).context("it never came")?;
            // That copy has come and gone, and may have written to the disk.
            rig.script(
                "a",
                &format!("sanlock client command -r {} -c /bin/true", lease_of("web")),
            )?;
            // A new agent cannot know how far its libvirtd has got.
            (rig.testbed.host("a").kill_agent()?.heal)()?;
            release.send(true)?;
            guest.ticks()
        })?;
        rig.retry("the source to be refused the lease", || {
            assert_eq!(guest.ticks()?, ticks, "the guest has run");
            let log = fs::read_to_string(rig.testbed.options.logs.join("a-libvirtd.log"))?;
            ensure!(log.matches("Failed to acquire lock").count() > 4, "{log}");
            Ok(())
        })?;
        ensure!(rig.copies("web")? == [("a", "paused".into())] && guest.ticks()? == ticks);
        Ok(())
    });
}
