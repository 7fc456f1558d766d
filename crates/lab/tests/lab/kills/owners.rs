//! libvirt 9.0 cannot be told that storage is shared, and gives a disk to root as it ends any QEMU.

use std::os::unix::fs::{MetadataExt, PermissionsExt};

use super::*;

#[test]
fn a_disk_keeps_its_owner_if_the_destinations_libvirtd_dies_in_prepare() {
    in_sandbox(|options| {
        let options = Options { debian: vec!["bookworm".into()], ..options };
        let table = Table::start(MigrationEngine::Libvirt, Victim::Libvirtd(Destination), options)?;
        let (rig, disk) = (&table.rig, Libvirtd::shared_directory().join("web.qcow2"));
        let guest = Guest::boot(rig, "web".into(), table.carrier)?;
        let owner = fs::metadata(&disk)?.uid();
        ensure!(owner != 0, "QEMU runs as root");
        let held = table.relays[1].hold(After(PREPARE));
        std::thread::scope(|scope| {
            scope.spawn(|| table.order("web", "b"));
            let release = table.await_held(&held, "web")?;
            let killed = table.kill("web", |_| "b")?;
            release.send(false)?;
            (killed.heal)()
        })?;
        rig.await_libvirtd("b")?;
        guest.check_at_rest(rig)?;
        rig.retry("the disk to have its owner", || {
            ensure!(fs::metadata(&disk)?.uid() == owner, "root owns it");
            Ok(())
        })
    });
}

/// The test stands in for a source that loses power as its libvirt has ended the old QEMU.
#[test]
fn the_host_that_runs_a_moved_guest_takes_its_disk_back_from_root() {
    in_sandbox(|options| {
        let table = Table::start(MigrationEngine::Decant, Victim::Controller, options)?;
        let (rig, disk) = (&table.rig, Libvirtd::shared_directory().join("web.qcow2"));
        let _guest = Guest::boot(rig, "web".into(), table.carrier)?;
        let owner = fs::metadata(&disk)?.uid();
        table.order("web", "b");
        ensure!(owner != 0 && rig.settle("web")? == Some("b"));
        let _dead = rig.testbed.host("a").kill_agent()?;
        std::os::unix::fs::chown(&disk, Some(0), Some(0))?;
        rig.retry("the disk to have its owner", || {
            ensure!(fs::metadata(&disk)?.uid() == owner, "root owns it");
            Ok(())
        })
    });
}

/// Moves a guest under QEMU 11, which opens its disk anew to resume, and has `strike` come just before
/// that. `check` gets the disk too.
fn strike_before_the_resume(
    strike: fn(&Table, &Path) -> Result<()>,
    check: fn(&Rig, &Path) -> Result<()>,
) {
    in_sandbox(|options| {
        let options = Options { debian: vec!["forky".into()], ..options };
        let table = Table::start(MigrationEngine::Decant, Victim::Qemu(Source), options)?;
        let disk = Libvirtd::shared_directory().join("web.qcow2");
        let _guest = Guest::boot(&table.rig, "web".into(), table.carrier)?;
        ensure!(fs::metadata(&disk)?.uid() != 0, "QEMU runs as root");
        let held = table.relays[1].hold(Before(RESUME));
        std::thread::scope(|scope| {
            scope.spawn(|| table.order("web", "b"));
            let release = table.await_held(&held, "web")?;
            strike(&table, &disk)?;
            anyhow::Ok(release.send(true)?)
        })?;
        check(&table.rig, &disk)
    });
}

/// The test stands in for a source whose QEMU has just died.
#[test]
fn a_guest_resumes_though_root_got_its_disk_after_the_commit() {
    strike_before_the_resume(
        |table, disk| {
            // A survey may come too late to mend it, so none does here.
            for host in ["a", "b"] {
                table.rig.script(host, "rm -r /run/libvirt/decant-kept-owners")?;
            }
            Ok(std::os::unix::fs::chown(disk, Some(0), Some(0))?)
        },
        |rig, _| {
            ensure!(rig.settle("web")? == Some("b"), "it was given back");
            Ok(())
        },
    );
}

#[test]
fn a_guest_that_cannot_resume_is_kept_if_its_source_is_dead() {
    strike_before_the_resume(
        |table, disk| {
            fs::set_permissions(disk, fs::Permissions::from_mode(0o000))?;
            table.kill("web", |_| "a").map(drop)
        },
        |rig, disk| {
            rig.retry("the guest to be offered back", || {
                let log = fs::read_to_string(rig.testbed.options.logs.join("b.log"))?;
                ensure!(log.matches("offering the VM back").count() >= 2, "it has not been twice");
                Ok(())
            })?;
            fs::set_permissions(disk, fs::Permissions::from_mode(0o644))?;
            ensure!(rig.settle("web")? == Some("b"), "it is lost");
            Ok(())
        },
    );
}
