//! A domain that the engine has moved is no worse off, whatever is done with it next.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{fs, thread};

use anyhow::{Result, ensure};
use decant_api::{MigrationEngine, Phase, Postcopy};
use decant_lab::clock;
use decant_lab::libvirt::{Domain, Guest, Kind, Rig};
use decant_lab::testbed::{Libvirtd, kib};

use crate::qemu::in_sandbox;

/// An eighth of the guest's RAM, of which it uses about as much.
const SLACK_MIB: u64 = 256;

/// What a domain takes of a host's memory. Its files may have no names, so this asks the file systems.
fn used_mib(rig: &Rig, host: &str, name: &str) -> Result<u64> {
    let status = fs::read_to_string(format!("/proc/{}/status", rig.pid(host, name)?))?;
    let tmpfs = || Ok(rustix::fs::statvfs(Libvirtd::MEMORY_BACKING)?);
    let tmpfs = rig.testbed.host(host).enter(tmpfs)?;
    let in_files = (tmpfs.f_blocks - tmpfs.f_bfree) * tmpfs.f_frsize
        + Libvirtd::own_tmpfs_bytes(rig.pid(host, name)?).unwrap_or(0);
    Ok((in_files + (kib(&status, "RssAnon").unwrap_or(0) << 10)) >> 20)
}

/// The most that it takes while QEMU reads all its RAM for `work`.
fn peak_mib(rig: &Rig, host: &str, name: &str, work: impl FnOnce() -> Result<()>) -> Result<u64> {
    let is_over = AtomicBool::new(false);
    thread::scope(|scope| {
        let watcher = scope.spawn(|| {
            let mut peak = 0;
            while !is_over.load(Relaxed) {
                peak = peak.max(used_mib(rig, host, name).unwrap_or(0));
                clock::sleep_until(clock::now() + 0.01);
            }
            peak
        });
        let outcome = work();
        is_over.store(true, Relaxed);
        outcome.map(|()| watcher.join().unwrap())
    })
}

fn has_files_for_ram(rig: &Rig, host: &str, name: &str) -> Result<bool> {
    let maps = fs::read_to_string(format!("/proc/{}/maps", rig.pid(host, name)?))?;
    Ok(maps.contains(Libvirtd::MEMORY_BACKING) || maps.contains("/qemu_back_mem."))
}

/// Boots a guest that uses little of its RAM on `a`, and has the engine move it to `b`.
fn move_to_b(rig: &Rig) -> Result<Guest<'_>> {
    let mut guest = Guest::boot(rig, "a", Domain::typical(0, Kind::Sparse))?;
    let name = guest.domain.name.clone();
    let live_xml = |host| {
        let xml = rig.virsh(host, &format!("dumpxml --migratable {name}"))?;
        let is_kept = |it: &&str| !it.contains("qemu:") && !it.contains("backingStore");
        anyhow::Ok(Vec::from_iter(xml.lines().skip(1).filter(is_kept).map(String::from)))
    };
    let before = live_xml("a")?;
    rig.testbed.start_agents()?;
    guest.expect_on("a")?;
    let migration = rig.await_end(rig.send(&name, "b", Postcopy::Auto)?)?;
    assert_eq!((migration.engine, migration.phase), (MigrationEngine::Decant, Phase::Completed));
    guest.expect_on("b")?;
    assert!(has_files_for_ram(rig, "b", &name)?);
    assert_eq!(live_xml("b")?, before);
    Ok(guest)
}

#[test]
fn reading_all_its_ram_does_not_swell_it_and_needs_no_agent() {
    in_sandbox(|options| {
        let rig = Rig::start(2, 10.0, options)?;
        let mut guest = move_to_b(&rig)?;
        let (name, core) = (guest.domain.name.clone(), guest.domain.file("core"));
        let before = used_mib(&rig, "b", &name)?;
        let agent = rig.testbed.host("b").kill_agent()?;
        let core = core.display();
        for command in [
            format!("dump --memory-only --format kdump-zlib {name} {core}"),
            format!("dump {name} {core}"),
        ] {
            let peak = peak_mib(&rig, "b", &name, || rig.virsh("b", &command).map(drop))?;
            println!("it took {before} MiB, and at most {peak} in `{command}`");
            assert!(peak < before + 3 * SLACK_MIB);
            rig.retry("its memory to be given back", || {
                let used = used_mib(&rig, "b", &name)?;
                ensure!(used < before + SLACK_MIB, "it took {before} MiB, and takes {used}");
                Ok(())
            })?;
        }
        (agent.heal)()?;
        guest.expect_on("b")?;
        assert_eq!(guest.finish()?.failures, [""; 0]);
        Ok(())
    });
}

#[test]
fn libvirt_gives_it_ordinary_ram_on_a_host_without_decant_and_after_a_save() {
    in_sandbox(|options| {
        let rig = Rig::start(3, 10.0, options)?;
        let mut guest = move_to_b(&rig)?;
        let name = guest.domain.name.clone();
        let before = used_mib(&rig, "b", &name)?;
        let is_ordinary = |host| {
            let used = used_mib(&rig, host, &name)?;
            ensure!(used < before + SLACK_MIB, "it took {before} MiB, and takes {used} on {host}");
            ensure!(!has_files_for_ram(&rig, host, &name)?, "its RAM is in files on {host}");
            Ok(())
        };
        // No domain has come to `c` by the engine, so it lacks the library.
        rig.run("c", &format!("test ! -e {}", decant_domain::ALIGN_LIBRARY))?;
        let peak = peak_mib(&rig, "b", &name, || rig.migrate_natively(&name, "b", "c"))?;
        println!("it took {before} MiB, and at most {peak} as it left");
        assert!(peak < before + 3 * SLACK_MIB);
        guest.expect_on("c")?;
        is_ordinary("c")?;

        rig.migrate_natively(&name, "c", "b")?;
        guest.expect_on("b")?;
        is_ordinary("b")?;
        let migration = rig.await_end(rig.send(&name, "a", Postcopy::Force)?)?;
        assert_eq!(
            (migration.engine, migration.phase),
            (MigrationEngine::Decant, Phase::Completed)
        );
        guest.expect_on("a")?;
        rig.virsh("a", &format!("managedsave {name}"))?;
        rig.virsh("a", &format!("start {name}"))?;
        guest.expect_on("a")?;
        is_ordinary("a")?;
        assert_eq!(guest.finish()?.failures, [""; 0]);
        Ok(())
    });
}

#[test]
fn qemus_stream_gives_it_ordinary_ram() {
    in_sandbox(|options| {
        let rig = Rig::start(2, 10.0, options)?;
        let mut guest = move_to_b(&rig)?;
        let name = guest.domain.name.clone();
        let before = used_mib(&rig, "b", &name)?;
        let mark = "urn:decant:engine --key decant --set <engine>libvirt</engine>";
        rig.virsh("b", &format!("metadata {name} --live {mark}"))?;
        rig.retry("the mark to be seen", || {
            let vms = rig.testbed.runtime.block_on(rig.testbed.api.vms())?;
            ensure!(vms[0].spec.engine() == Some(MigrationEngine::Libvirt), "{vms:?}");
            Ok(())
        })?;
        let moved = rig.await_end(rig.send(&name, "a", Postcopy::Auto)?)?;
        assert_eq!((moved.engine, moved.phase), (MigrationEngine::Libvirt, Phase::Completed));
        guest.expect_on("a")?;
        let used = used_mib(&rig, "a", &name)?;
        assert!(used < before + SLACK_MIB, "it took {before} MiB, and takes {used}");
        assert!(!has_files_for_ram(&rig, "a", &name)?);
        assert_eq!(guest.finish()?.failures, [""; 0]);
        Ok(())
    });
}
