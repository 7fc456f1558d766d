//! The promises, with a stock QEMU. `scripts/install-qemu` installs it.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::Result;
use decant_api::controller::{Drain, StartVm};
use decant_api::{Migration, MigrationId, Milestone, Phase, Postcopy, VmOutcome, VmState};
use decant_lab::history::Harm;
use decant_lab::qemu::linux::{self, Linux};
use decant_lab::qemu::metal::{self, Work};
use decant_lab::qemu::{Guest, Rig, poll, to_and_fro};
use decant_lab::sandbox::DIRECTORY;
use decant_lab::testbed::{Host, Options};
use decant_lab::workload::Contents;
use decant_lab::{clock, corpus};

use crate::support::{
    BUSY, LAB, PATIENCE, eventually, fleet, lab, options, sandboxed, text, two_hosts,
};

pub const TWO_HOSTS: &[(&str, &[&str])] = &[("a", &[]), ("b", &[])];

/// Slow enough for each phase to last over a second, though the guest's pages compress well.
const SLOW_GBIT: f64 = 0.4;

pub fn in_sandbox(test: impl FnOnce(Options) -> Result<()>) {
    sandboxed(|| test(options()).unwrap());
}

fn in_precopy(migration: &Migration) -> bool {
    migration.phase == Phase::Active && migration.stats.sent_bytes > 0
}

fn in_the_pause(migration: &Migration) -> bool {
    migration.phase == Phase::Handover
}

fn in_postcopy(migration: &Migration) -> bool {
    migration.timeline.iter().any(|mark| mark.milestone == Milestone::Postcopy)
}

fn outcome(rig: &Rig, id: MigrationId) -> Result<(Phase, Option<VmOutcome>)> {
    let migration = rig.until(id, |migration| migration.phase.is_over())?;
    Ok((migration.phase, migration.failure.map(|failure| failure.vm_outcome)))
}

fn assert_runs_on(rig: &Rig, linux: &mut Linux<'_>, host: &str) -> Result<()> {
    assert_eq!(rig.settle()?, (VmState::Running, host.into()));
    poll("the other copy to end", || {
        let copies = rig.testbed.hosts.iter().map(qemus).sum::<Result<usize>>()?;
        Ok((copies == 1).then_some(()))
    })?;
    linux.await_progress()
}

fn qemus(host: &Host) -> Result<usize> {
    let name = |pid| fs::read_to_string(format!("/proc/{pid}/comm")).unwrap_or_default();
    Ok(host.processes()?.into_iter().filter(|&pid| name(pid).starts_with("qemu")).count())
}

fn assert_unharmed(rig: &Rig, linux: Linux<'_>) -> Result<()> {
    assert_eq!(linux.finish()?.failures, [""; 0]);
    assert_eq!(rig.testbed.log.read().mishaps, [""; 0]);
    Ok(())
}

/// Where there is no KVM, `make test` says so, and only the refusal is tested.
pub fn has_kvm(rig: &Rig) -> bool {
    let has_kvm = Path::new("/dev/kvm").exists();
    assert_eq!(metal::image(rig).is_ok(), has_kvm);
    has_kvm
}

#[test]
fn linux_moves_to_and_fro() {
    in_sandbox(|options| {
        let report = to_and_fro(
            &Rig::start(TWO_HOSTS, Guest::Linux.gbit(), options)?,
            Guest::Linux,
            1024,
            4,
        );
        assert!(report.ok && report.remote_faults > 0, "{report}");
        Ok(())
    });
}

#[test]
fn linux_moves_to_and_fro_under_the_qemu_of_backports() {
    in_sandbox(|options| {
        let options = Options { debian: vec!["trixie-backports".into()], ..options };
        let rig = Rig::start(TWO_HOSTS, Guest::Linux.gbit(), options)?;
        let report = to_and_fro(&rig, Guest::Linux, 512, 2);
        assert!(report.ok && report.remote_faults > 0, "{report}");
        Ok(())
    });
}

/// Its queue has the one size on which Debian's two QEMUs agree: see `journal/newer-qemu.md`.
#[test]
fn a_guest_with_a_disk_moves_to_a_newer_qemu() {
    in_sandbox(|options| {
        let queues: &[&str] = &["-global virtio-blk-device.queue-size=1024"];
        let debian = ["trixie", "trixie-backports"].map(String::from).into();
        let rig = Rig::start(&[("a", queues), ("b", queues)], 10.0, Options { debian, ..options })?;
        let version = |host| {
            let ask = || Ok(Command::new("qemu-system-x86_64").arg("--version").output()?.stdout);
            rig.testbed.host(host).enter(ask)
        };
        assert_ne!(version("a")?, version("b")?);
        let disk = Path::new(DIRECTORY).join("disk");
        linux::make_disk(&disk)?;
        let settings = serde_json::json!({
            "accel": "tcg",
            "kernel": rig.images.join("linux.kernel"),
            "initrd": rig.images.join("linux.initrd"),
            "cmdline": "console=ttyS0 quiet work=write",
            "disks": [{ "path": disk }],
        });
        rig.boot(256, settings)?;
        let console = || rig.testbed.insist(async |api| api.console("qemu", 0).await);
        let await_a_write = || {
            let passes = || console().map(|it| it.text.matches("lab: pass").count());
            let before = passes()?;
            poll("a write", || Ok((passes()? > before + 1).then_some(())))
        };
        await_a_write()?;
        assert_eq!(outcome(&rig, rig.send("b", Postcopy::Force)?)?, (Phase::Completed, None));
        await_a_write()?;
        assert!(!console()?.text.contains("FAIL"));
        Ok(())
    });
}

#[test]
fn linux_is_drained_beside_a_process_guest() {
    in_sandbox(|options| {
        let rig = Rig::start(TWO_HOSTS, 10.0, options)?;
        let (testbed, mut linux) = (&rig.testbed, Linux::boot(&rig, 512)?);
        let spec = testbed.spec(&fleet(&two_hosts(10.0, BUSY)).vms[0]);
        let start = StartVm { spec, host: Some("a".into()) };
        testbed.insist(async |api| api.start_vm(&start).await)?;
        testbed.insist(async |api| api.drain("a").await)?;
        poll("the drain", || {
            let host = testbed.insist(async |api| api.host("a").await)?;
            Ok((host.drain == Some(Drain::Drained)).then_some(()))
        })?;
        let _for_good = testbed.host("a").power_off(Harm::SwitchedOff, None)?;
        assert_runs_on(&rig, &mut linux, "b")?;
        assert_eq!(testbed.log.read().running("vm").unwrap().hello.host, "b");
        assert_unharmed(&rig, linux)
    });
}

#[test]
fn a_kvm_guest_moves_to_and_fro() {
    in_sandbox(|options| {
        let rig = Rig::start(TWO_HOSTS, 10.0, options)?;
        if has_kvm(&rig) {
            // Enough for some of its RAM to lie above 4 GiB.
            let report = to_and_fro(&rig, Guest::Metal, 2816, 2);
            assert!(report.ok && report.remote_faults > 0, "{report}");
        }
        Ok(())
    });
}

#[test]
fn any_failure_before_the_commit_leaves_linux_running_on_the_source() {
    in_sandbox(|options| {
        // This host builds other hardware, so the device state will not load there.
        let odd: &[&str] = &["-global virtio-blk-pci.vectors=9"];
        let rig = Rig::start(&[("a", &[]), ("b", &[]), ("odd", odd)], SLOW_GBIT, options)?;
        let mut linux = Linux::boot(&rig, 512)?;
        let [source, destination] = ["a", "b"].map(|name| rig.testbed.host(name));
        let faults: [&dyn Fn() -> _; 3] =
            [&|| destination.power_off(Harm::Crashed, None), &|| destination.kill_agent(), &|| {
                source.kill_agent()
            }];
        for moment in [in_precopy, in_the_pause] {
            for fault in faults {
                let id = rig.send("b", Postcopy::Never)?;
                rig.until(id, moment)?;
                (fault()?.heal)()?;
                assert_eq!(outcome(&rig, id)?, (Phase::Failed, Some(VmOutcome::Stayed)));
                assert_runs_on(&rig, &mut linux, "a")?;
            }
        }

        let id = rig.send("odd", Postcopy::Force)?;
        let failure = rig.until(id, |migration| migration.phase.is_over())?.failure.unwrap();
        assert!(failure.message.contains("could not load the state"), "{failure:?}");
        assert_runs_on(&rig, &mut linux, "a")?;

        assert_eq!(outcome(&rig, rig.send("b", Postcopy::Force)?)?, (Phase::Completed, None));
        assert_runs_on(&rig, &mut linux, "b")?;
        assert_unharmed(&rig, linux)
    });
}

#[test]
fn postcopy_outlives_a_restart_of_either_agent() {
    in_sandbox(|options| {
        let rig = Rig::start(TWO_HOSTS, SLOW_GBIT, options)?;
        let mut linux = Linux::boot(&rig, 512)?;
        // Host a is the source first, and then the destination.
        for to in ["b", "a"] {
            let id = rig.send(to, Postcopy::Force)?;
            rig.until(id, in_postcopy)?;
            let blow = rig.testbed.host("a").kill_agent()?;
            rig.until(id, |migration| migration.phase == Phase::PostcopyPaused)?;
            (blow.heal)()?;
            assert_eq!(outcome(&rig, id)?, (Phase::Completed, None));
            assert_runs_on(&rig, &mut linux, to)?;
        }
        assert_unharmed(&rig, linux)
    });
}

/// The handover takes about 20 ms, in which QEMU saves, gives up its locks, loads and resumes.
#[test]
fn linux_outlives_an_agent_killed_at_any_moment_of_the_handover() {
    in_sandbox(|options| {
        let rig = Rig::start(TWO_HOSTS, 10.0, options)?;
        let (mut linux, mut here) = (Linux::boot(&rig, 512)?, String::from("a"));
        for delay_ms in 0..24 {
            let there = if here == "a" { "b" } else { "a" };
            let id = rig.send(there, Postcopy::Force)?;
            assert!(rig.testbed.log.wait_until(clock::now() + PATIENCE, |history| {
                let mut attempts = history.vms.values().flat_map(|vm| &vm.attempts);
                attempts.any(|it| it.id() == id && it.at(Milestone::Paused).is_some())
            }));
            std::thread::sleep(Duration::from_millis(delay_ms));
            let victim = [here.as_str(), there][delay_ms as usize % 2];
            (rig.testbed.host(victim).kill_agent()?.heal)()?;
            match outcome(&rig, id)? {
                (Phase::Completed, None) => here = there.into(),
                other => assert_eq!(other, (Phase::Failed, Some(VmOutcome::Stayed))),
            }
            assert_runs_on(&rig, &mut linux, &here)?;
        }
        assert_unharmed(&rig, linux)
    });
}

#[test]
fn losing_the_source_in_postcopy_ends_the_vm() {
    in_sandbox(|options| {
        let rig = Rig::start(TWO_HOSTS, SLOW_GBIT, options)?;
        let _linux = Linux::boot(&rig, 512)?;
        let (postcopy, postcopy_timeout_ms) = (Postcopy::Force, Some(30_000));
        let id = rig.send_with(
            "b",
            decant_api::Parameters { postcopy, postcopy_timeout_ms, ..Default::default() },
        )?;
        rig.until(id, in_postcopy)?;
        let _for_good = rig.testbed.host("a").power_off(Harm::Crashed, None)?;
        assert_eq!(outcome(&rig, id)?, (Phase::Failed, Some(VmOutcome::Lost)));
        assert_eq!(rig.settle()?, (VmState::Failed, "b".into()));
        poll("QEMU to end", || Ok((qemus(rig.testbed.host("b"))? == 0).then_some(())))
    });
}

#[test]
fn linux_notices_wrong_pages() {
    in_sandbox(|options| {
        let rig = Rig::start(TWO_HOSTS, SLOW_GBIT, options)?;
        let linux = Linux::boot(&rig, 1024)?;
        let ram = File::options().read(true).write(true).open(rig.ram("a")?)?;
        // Only pages with stressapptest's repeating patterns, so that the guest lives to tell.
        let holds_a_pattern = |&offset: &u64| {
            let mut page = [0; 4096];
            ram.read_exact_at(&mut page, offset).unwrap();
            page[..2048] == page[2048..] && page.iter().any(|&byte| byte != page[0])
        };
        // Several, since a page that is about to be overwritten is never checked.
        let offsets = (400..720).step_by(4).map(|mib| mib << 20).filter(holds_a_pattern);
        for offset in offsets.take(20) {
            ram.write_all_at(&[0x5b; 4096], offset)?;
        }
        let failures = linux.finish()?.failures;
        let has = |words| failures.iter().any(|failure| failure.contains(words));
        assert!(has("lab: FAIL memory") && has("read:0x5b5b5b5b5b5b5b5b"), "{failures:#?}");
        Ok(())
    });
}

#[test]
fn the_kvm_guest_notices_one_stale_page() {
    in_sandbox(|options| {
        let rig = Rig::start(TWO_HOSTS, SLOW_GBIT, options)?;
        if !has_kvm(&rig) {
            return Ok(());
        }
        let mailbox = metal::boot(&rig, Work::new(512, 2, 0.01))?;
        let ram = File::options().read(true).write(true).open(rig.ram("a")?)?;
        let read = || {
            let mut page = [0; 4096];
            ram.read_exact_at(&mut page, 8 << 20).map(|()| page)
        };
        let old = read()?;
        poll("the page to be rewritten", || Ok((read()?[..8] != old[..8]).then_some(())))?;
        assert_eq!(mailbox.sweep()?, 0);
        ram.write_all_at(&old, 8 << 20)?;
        assert!(mailbox.sweep()? > 0);
        Ok(())
    });
}

#[test]
fn the_reading_guest_checks_pages_that_it_never_writes() {
    in_sandbox(|options| {
        let rig = Rig::start(TWO_HOSTS, 10.0, options)?;
        if !has_kvm(&rig) {
            return Ok(());
        }
        let mailbox = metal::boot(&rig, Work { reads: 10, ..Work::new(64, 2, 0.1) })?;
        let ram = File::options().read(true).write(true).open(rig.ram("a")?)?;
        let mut cold = vec![0; 8 << 20];
        ram.read_exact_at(&mut cold, 32 << 20)?;
        ram.write_all_at(&vec![0; cold.len()], 32 << 20)?;
        let enough_gb = mailbox.written_gb()? + 0.001;
        poll("the guest to work", || Ok((mailbox.written_gb()? > enough_gb).then_some(())))?;
        // The sweep itself finds nothing wrong.
        ram.write_all_at(&cold, 32 << 20)?;
        assert!(mailbox.sweep()? > 0);
        Ok(())
    });
}

#[test]
fn the_benchmark_moves_its_guest_with_decant_and_with_qemu_under_tls() {
    let rows = ["--only", "reading", "--mover", "decant, TLS", "--mover", "postcopy, TLS"];
    let mut bench = lab(&["bench", "--json", "--repeats", "1", "--memory-mib", "512"]);
    let output = bench.args(rows).output().unwrap();
    if !Path::new("/dev/kvm").exists() {
        return assert!(text(&output).contains("no KVM"), "{}", text(&output));
    }
    assert!(output.status.success(), "{}", text(&output));
    let results: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    for row in [&results["rows"][0], &results["rows"][1]] {
        let figure = |key| row["samples"][0][key].as_f64().unwrap();
        assert!(0.0 < figure("start_s") && figure("start_s") < figure("total_s"), "{row}");
        assert!(figure("stall_ms") > 0.0 && figure("cpu_s_per_gib") > 0.0, "{row}");
    }
}

/// zstd sends less than the guest holds, which random pages would not allow.
#[test]
fn the_benchmark_moves_real_memory_with_decant_and_with_zstd() {
    let cores = ((std::thread::available_parallelism().unwrap().get() - 1) / 2).min(4).to_string();
    let rows = ["--only", "real, 10", "--mover", "decant, TLS", "--mover", "4 channels, TLS"];
    let mut bench = lab(&["bench", "--json", "--repeats", "1", "--memory-mib", "512"]);
    let output =
        bench.args(rows).args(["--contents", "nginx", "--cores", &cores]).output().unwrap();
    if !Path::new("/dev/kvm").exists() {
        return assert!(text(&output).contains("no KVM"), "{}", text(&output));
    }
    assert!(output.status.success(), "{}", text(&output));
    let results: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    let [decant, zstd] = [0, 1].map(|row| &results["rows"][row]["samples"][0]);
    assert!(decant["wrong_pages"] == 0 && zstd["wrong_pages"] == 0, "{results}");
    let figure = |key| zstd[key].as_f64().unwrap();
    assert!(figure("wire_gb") < 0.5 + figure("dirty_gb_s") * figure("total_s"), "{zstd}");
}

#[test]
fn a_preloaded_kvm_guest_keeps_its_data_and_notices_a_flipped_bit_or_a_stale_page() {
    sandboxed(|| {
        let rig = Rig::start(TWO_HOSTS, 10.0, options()).unwrap();
        if !has_kvm(&rig) {
            return;
        }
        let (lab, contents) = (Path::new(DIRECTORY), Contents::File(LAB.into()));
        corpus::load(lab, [&contents]).unwrap();
        let (mailbox, work) = (metal::launch(&rig, 64).unwrap(), Work::new(64, 1, 0.01));
        mailbox.preload(work, &corpus::open(lab, &contents).unwrap().unwrap()).unwrap();
        mailbox.set_to(work).unwrap();

        let ram = File::options().read(true).write(true).open(rig.ram("a").unwrap()).unwrap();
        let page = |offset| {
            let mut page = [0; 4096];
            ram.read_exact_at(&mut page, offset).map(|()| page).unwrap()
        };
        let (cold, program) = (page(32 << 20), fs::read(LAB).unwrap());
        assert!(program.chunks(4096).any(|it| it.ends_with(&cold[16..])));
        ram.write_all_at(&[cold[2000] ^ 1], (32 << 20) + 2000).unwrap();
        assert_eq!(mailbox.sweep().unwrap(), 1);
        ram.write_all_at(&cold, 32 << 20).unwrap();

        let hot = page(8 << 20);
        eventually("two writes", || page(8 << 20)[0].wrapping_sub(hot[0]) >= 2);
        assert_eq!(mailbox.sweep().unwrap(), 1);
        ram.write_all_at(&hot, 8 << 20).unwrap();
        assert!(mailbox.sweep().unwrap() > 1);
    });
}

/// As if write tracking had missed KVM's own writes since the guest booted.
#[test]
fn the_kvm_guest_notices_a_stale_kvmclock_or_steal_time() {
    in_sandbox(|options| {
        let rig = Rig::start(TWO_HOSTS, 10.0, options)?;
        if !has_kvm(&rig) {
            return Ok(());
        }
        metal::boot(&rig, Work::new(64, 2, 0.01))?;
        // KVM writes to a kvmclock at a move, and seldom otherwise.
        assert_eq!(outcome(&rig, rig.send("b", Postcopy::Never)?)?, (Phase::Completed, None));
        let mailbox = metal::Mailbox::on(&rig, "b")?;
        let ram = File::options().write(true).open(rig.ram("b")?)?;
        let mut wrong_pages = mailbox.sweep()?;
        assert_eq!(wrong_pages, 0);
        for record in [metal::KVM_PAGES, metal::KVM_PAGES + 4096] {
            ram.write_all_at(&[0; 4096], record)?;
            let before = std::mem::replace(&mut wrong_pages, mailbox.sweep()?);
            assert!(wrong_pages > before);
        }
        Ok(())
    });
}
