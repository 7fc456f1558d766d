//! A domain that has a `<lease>`, as oVirt gives one, runs only where it holds that. The lock manager is virtlockd.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use decant_api::MigrationEngine::Decant;
use decant_lab::libvirt::Rig;
use decant_lab::testbed::{Libvirtd, Options};
use rustix::fs::{FlockOperation, fcntl_lock};

use super::{Before, Destination, FINISH, Guest, Source, Table, Victim, in_sandbox};

fn lockspace() -> PathBuf {
    Libvirtd::shared_directory().join("leases")
}

fn table(victim: Victim, options: Options) -> Result<Table> {
    let table = Table::start(Decant, victim, options)?;
    let (rig, setting) =
        (&table.rig, format!("file_lockspace_dir = '{}'\n", lockspace().display()));
    fs::create_dir(lockspace())?;
    for host in &rig.testbed.hosts {
        host.enter(|| Ok(fs::write("/etc/libvirt/qemu-lockd.conf", &setting)?))?;
        (host.kill_libvirtd()?.heal)().and_then(|()| rig.await_libvirtd(&host.name))?;
    }
    Ok(table)
}

fn boot(rig: &Rig, name: String) -> Result<Guest> {
    let guest = Guest::boot(rig, name.clone(), Decant)?;
    attach_lease(rig, &name, &name)?;
    check_holder(rig, &guest).map(|()| guest)
}

fn attach_lease(rig: &Rig, name: &str, key: &str) -> Result<()> {
    let shared = Libvirtd::shared_directory();
    File::create(lockspace().join(key))?;
    let names = format!("<lockspace>leases</lockspace><key>{key}</key>");
    let device = shared.join("lease.xml");
    fs::write(&device, format!("<lease>{names}<target path='{}'/></lease>", shared.display()))?;
    rig.virsh("a", &format!("attach-device {name} {} --persistent", device.display())).map(drop)
}

fn check_holder(rig: &Rig, guest: &Guest) -> Result<()> {
    let libvirtd = rig.testbed.host(guest.home).libvirtd.as_ref().context("it has no libvirtd")?;
    let inode = fs::metadata(lockspace().join(&guest.name))?.ino();
    ensure!(libvirtd.holds_lease(inode)?, "{} does not hold the lease", guest.home);
    Ok(())
}

fn outlives(victim: Victim) {
    in_sandbox(|options| {
        let table @ Table { rig, .. } = &table(victim, options)?;
        table.run_with(|name| boot(rig, name), |guest| check_holder(rig, guest))
    });
}

#[test]
#[ignore = "it takes a minute or two; `make libvirt-soak` runs it"]
fn a_lease_follows_its_guest_when_the_sources_libvirtd_dies() {
    outlives(Victim::Libvirtd(Source));
}

#[test]
#[ignore = "it takes a minute or two; `make libvirt-soak` runs it"]
fn a_lease_follows_its_guest_when_the_destinations_libvirtd_dies() {
    outlives(Victim::Libvirtd(Destination));
}

/// Nobody holds the lease in the pause, so a cloud may take the guest for dead and start it elsewhere.
#[test]
fn known_issue_a23_a_guest_whose_lease_is_taken_in_the_pause_runs_on_neither_host_until_that_is_free()
 {
    waits_for_lease("web", false);
}

#[test]
fn a_restarted_agent_resumes_no_guest_whose_lease_another_has() {
    waits_for_lease("web", true);
}

/// Each resume that is refused the second lease leaves QEMU with the first.
#[test]
fn a_guest_that_holds_its_first_lease_runs_once_its_second_is_free() {
    waits_for_lease("second", false);
}

fn waits_for_lease(key: &str, restarts_agent: bool) {
    in_sandbox(|options| {
        let table @ Table { rig, .. } = &table(Victim::Controller, options)?;
        let mut guest = boot(rig, "web".into())?;
        attach_lease(rig, "web", "second")?;
        let lease = File::create(lockspace().join(key))?;
        let held = table.relays[1].hold(Before(FINISH));
        let ticks = std::thread::scope(|scope| {
            scope.spawn(|| table.order("web", "b"));
            let release = table.await_held(&held, "web")?;
            fcntl_lock(&lease, FlockOperation::NonBlockingLockExclusive)?;
            let ticks = guest.ticks();
            release.send(true).context("the relay has gone").and(ticks)
        })?;
        let await_refusals = |after: usize| {
            rig.retry("the source to be refused the lease", || {
                let log = fs::read_to_string(rig.testbed.options.logs.join("a-libvirtd.log"))?;
                let refusals = log.matches(&format!("'{key}' is locked")).count();
                ensure!(refusals > after + 2, "{log}");
                Ok(refusals)
            })
        };
        let refusals = await_refusals(0)?;
        if restarts_agent {
            (rig.testbed.host("a").kill_agent()?.heal)()?;
            await_refusals(refusals + 2)?;
        }
        ensure!(rig.copies("web")? == [("a", "paused".into())] && guest.ticks()? == ticks);

        drop(lease);
        guest.await_tick(rig).and_then(|()| check_holder(rig, &guest))?;
        guest.check_at_rest(rig)?;
        table.order("web", "b");
        guest.home = rig.settle("web")?.filter(|it| *it == "b").context("it has not moved")?;
        check_holder(rig, &guest).and_then(|()| guest.check_at_rest(rig))
    });
}
