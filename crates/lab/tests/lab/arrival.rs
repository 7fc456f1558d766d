//! What a domain brings to its destination, and where its definition ends up.

use std::collections::BTreeSet;
use std::fs;
use std::process::Command;
use std::time::Duration;

use anyhow::{Result, ensure};
use decant_api::controller::MigrateVm;
use decant_api::{FailureKind, Migration, MigrationEngine, MigrationId, Milestone};
use decant_api::{Parameters, Phase, Postcopy, VmOutcome, WarningKind};
use decant_domain::{Departure, Libvirt, Mover, definition, resume_blocker};
use decant_lab::libvirt::strikes::{Action, Side};
use decant_lab::libvirt::{Domain, Guest, Kind, Rig, faults};
use decant_lab::testbed::{Libvirtd, Options, Testbed};
use decant_lab::workload::Kind::{AgentCrash, LibvirtdCrash};
use decant_libvirt::flags;

use crate::libvirt::strike;
use crate::qemu::in_sandbox;

const PREPARE_TIMEOUT: Duration = Duration::from_secs(120);
pub const CARRIERS: [MigrationEngine; 2] = [MigrationEngine::Decant, MigrationEngine::Libvirt];

/// Runs `virsh`, whose words may have spaces.
fn virsh(rig: &Rig, host: &str, words: &[&str]) -> Result<String> {
    let mut command = Command::new("virsh");
    let output =
        rig.testbed.host(host).enter(|| Ok(command.arg("--quiet").args(words).output()?))?;
    ensure!(output.status.success(), "{words:?}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}

/// The hosts that list the domain under `virsh list`'s option.
fn hosts_with(rig: &Rig, option: &str, name: &str) -> Result<Vec<&'static str>> {
    let mut hosts = Vec::new();
    for &host in rig.hosts() {
        let names = virsh(rig, host, &["list", "--all", "--name", option])?;
        hosts.extend(names.lines().any(|it| it == name).then_some(host));
    }
    Ok(hosts)
}

/// Waits until that host alone has the domain's definition, and starts it at boot.
fn expect_defined_on(rig: &Rig, host: &str, name: &str) -> Result<()> {
    rig.retry(&format!("{name} to be defined on {host} alone"), || {
        let found = [hosts_with(rig, "--persistent", name)?, hosts_with(rig, "--autostart", name)?];
        ensure!(found == [[host], [host]], "it is defined, and starts, on {found:?}");
        Ok(())
    })
}

/// Has a domain on `a` go by that carrier.
fn pin(rig: &Rig, name: &str, carrier: MigrationEngine) -> Result<()> {
    let mark = ["urn:decant:engine", "--key", "decant", "--set", "<engine>libvirt</engine>"];
    if carrier == MigrationEngine::Libvirt {
        virsh(
            rig,
            "a",
            &[&["metadata", "--live", "--config", "--domain", name], &mark[..]].concat(),
        )?;
    }
    Ok(())
}

/// Starts a domain on `a` that has only its BIOS to run, with autostart.
pub fn start_bare(rig: &Rig, name: &str, carrier: MigrationEngine, devices: &str) -> Result<()> {
    let (file, escaped) = (shared("bare.xml"), name.replace('&', "&amp;").replace('<', "&lt;"));
    let mark = match carrier {
        MigrationEngine::Decant => "",
        MigrationEngine::Libvirt => "<d:engine xmlns:d='urn:decant:engine'>libvirt</d:engine>",
    };
    let bios = if devices.contains("<serial") { "<bios useserial='yes'/>" } else { "" };
    let xml = format!(
        "<domain type='qemu'><name>{escaped}</name><metadata>{mark}</metadata><memory unit='MiB'>32</memory>\
         <os><type arch='x86_64' machine='pc'>hvm</type>{bios}</os><devices>{devices}</devices></domain>"
    );
    fs::write(&file, xml)?;
    virsh(rig, "a", &["define", &file])?;
    virsh(rig, "a", &["start", "--domain", name])?;
    virsh(rig, "a", &["autostart", "--domain", name]).map(drop)
}

pub fn shared(file: &str) -> String {
    Libvirtd::shared_directory().join(file).display().to_string()
}

/// Orders a move to `b`, once the controller knows which carrier the domain needs.
pub fn send(
    rig: &Rig,
    name: &str,
    carrier: MigrationEngine,
    parameters: Parameters,
) -> Result<MigrationId> {
    let Testbed { api, runtime, .. } = &*rig.testbed;
    let request = MigrateVm { destination: Some("b".into()), parameters: Some(parameters) };
    rig.retry(&format!("{name} to be sent"), || {
        let listed = runtime.block_on(api.vms())?.into_iter().find(|it| it.spec.name == name);
        ensure!(listed.as_ref().and_then(|it| it.spec.engine()) == Some(carrier), "{listed:?}");
        Ok(runtime.block_on(api.migrate_vm(name, &request))?.id)
    })
}

pub fn move_to_b(rig: &Rig, name: &str, carrier: MigrationEngine) -> Result<Migration> {
    let ended = rig.await_end(send(rig, name, carrier, Parameters::default())?)?;
    ensure!(ended.phase == Phase::Completed && ended.engine == carrier, "{ended:?}");
    Ok(ended)
}

pub fn await_status(rig: &Rig, id: MigrationId, holds: impl Fn(&Migration) -> bool) -> Result<()> {
    rig.retry("the move to get on", || {
        let migration = rig.testbed.runtime.block_on(rig.testbed.api.migration(id))?;
        assert!(!migration.phase.is_over(), "{migration:?}");
        ensure!(holds(&migration), "it is at {migration:?}");
        Ok(())
    })
}

fn has_reached(migration: &Migration, milestone: Milestone) -> bool {
    migration.timeline.iter().any(|it| it.milestone == milestone)
}

#[test]
fn any_name_that_libvirt_takes_moves() {
    in_sandbox(|options| {
        let rig = Rig::start(2, 10.0, options)?;
        rig.testbed.start_agents()?;
        // The longest whose definition libvirt can write.
        let longest = "n".repeat(246);
        for carrier in CARRIERS {
            for name in ["büro 服务器 😀", "-it's \"a\", b & <c>", "a%2Fb?c#d\\$(e)", &longest]
            {
                let name = &format!("{name}{}", carrier as u8);
                start_bare(&rig, name, carrier, "")?;
                move_to_b(&rig, name, carrier)?;
                expect_defined_on(&rig, "b", name)?;
                virsh(&rig, "b", &["destroy", "--domain", name])?;
            }
        }
        Ok(())
    });
}

#[test]
fn drives_move_with_the_media_that_they_have_now() {
    in_sandbox(|options| {
        let rig = Rig::start(2, 10.0, options)?;
        rig.testbed.start_agents()?;
        let [iso, other, floppy] = ["one.iso", "zwei, 'ü'.iso", "floppy.img"].map(shared);
        for file in [&iso, &other, &floppy] {
            fs::File::create(file)?.set_len(1440 << 10)?;
        }
        let drive = |device, target, file: Option<&str>| {
            let source = file.map_or(String::new(), |it| format!("<source file='{it}'/>"));
            format!(
                "<disk type='file' device='{device}'><driver type='raw'/>{source}\
                 <target dev='{target}'/><readonly/></disk>"
            )
        };
        let drives = [
            drive("cdrom", "hda", None),
            drive("cdrom", "hdb", Some(&iso)),
            drive("cdrom", "hdc", Some(&iso)),
            drive("cdrom", "hdd", None),
        ];
        let floppies = [drive("floppy", "fda", Some(&floppy)), drive("floppy", "fdb", None)];
        for carrier in CARRIERS {
            let name = &format!("media{}", carrier as u8);
            let log = shared(&format!("{name}.console"));
            let serial = format!("<serial type='pty'><log file='{log}' append='on'/></serial>");
            start_bare(&rig, name, carrier, &(drives.concat() + &floppies.concat() + &serial))?;
            // The BIOS resets each drive, which shuts a tray that libvirt has just opened.
            rig.retry("the BIOS to finish", || {
                ensure!(String::from_utf8_lossy(&fs::read(&log)?).contains("bootable"));
                Ok(())
            })?;
            virsh(&rig, "a", &["change-media", name, "hdb", "--eject", "--live"])?;
            virsh(&rig, "a", &["change-media", name, "hdc", &other, "--update", "--live"])?;
            virsh(&rig, "a", &["change-media", name, "hdd", &iso, "--insert", "--live"])?;
            // libvirt sorts the drives afresh as it reads the XML.
            let media = |host| -> Result<BTreeSet<String>> {
                Ok(virsh(&rig, host, &["domblklist", name])?.lines().map(Into::into).collect())
            };
            let before = media("a")?;
            move_to_b(&rig, name, carrier)?;
            assert_eq!(media("b")?, before);
            virsh(&rig, "b", &["destroy", name])?;
        }
        Ok(())
    });
}

/// Once `spoil` has been done to `b`, a move there must fail with `cause`, and cost the guest nothing.
fn assert_refused_before_precopy(suite: &str, spoil: impl FnOnce(&Rig) -> Result<()>, cause: &str) {
    in_sandbox(|options| {
        let rig = Rig::start(2, 10.0, Options { debian: vec![suite.into()], ..options })?;
        spoil(&rig)?;
        start_bare(&rig, "web", MigrationEngine::Decant, "")?;
        rig.testbed.start_agents()?;
        let Testbed { api, runtime, .. } = &*rig.testbed;
        let request = MigrateVm { destination: Some("b".into()), parameters: None };
        rig.retry("the refusal", || {
            let refusal =
                runtime.block_on(api.migrate_vm("web", &request)).unwrap_err().to_string();
            ensure!(refusal.contains(cause), "{refusal}");
            Ok(())
        })?;
        let moves = runtime.block_on(api.migrations())?;
        assert!(
            moves.iter().all(|it| it.stats.sent_bytes == 0 && !has_reached(it, Milestone::Paused))
        );
        assert_eq!(rig.settle("web")?, Some("a"));
        expect_defined_on(&rig, "a", "web")
    });
}

#[test]
fn libvirt_expands_a_cpu_to_the_features_that_its_destination_needs() {
    in_sandbox(|options| {
        let rig = Rig::start(2, 10.0, options)?;
        let mut libvirt = rig.testbed.host("a").enter(|| Ok(Libvirt::default().connect()?))?;
        let cpu = "<cpu><model>Haswell</model><feature policy='disable' name='rtm'/></cpu>";
        let features = libvirt.cpu_features(cpu)?;
        assert!(features.contains("avx2") && !features.contains("rtm"), "{features:?}");
        Ok(())
    });
}

fn replace_bios(rig: &Rig) -> Result<()> {
    let bios = rig.run("b", "readlink -e /usr/share/seabios/bios-256k.bin")?;
    rig.run("b", "truncate -s 512K /var/bios")?;
    rig.run("b", &format!("mount -n --bind /var/bios {bios}")).map(drop)
}

#[test]
fn a_rom_of_another_size_fails_the_move_before_its_precopy() {
    assert_refused_before_precopy("trixie", replace_bios, "Size mismatch: pc.bios");
}

#[test]
fn a_rom_of_another_size_is_named_under_a_newer_qemu_too() {
    assert_refused_before_precopy("forky", replace_bios, "Size mismatch: pc.bios");
}

#[test]
fn a_full_disk_for_definitions_fails_the_move_before_its_precopy() {
    let fill = |rig: &Rig| {
        rig.run("b", "mount -n --mkdir -t tmpfs -o size=4k full /etc/libvirt/qemu")?;
        rig.run("b", "fallocate -l 4k /etc/libvirt/qemu/filler").map(drop)
    };
    assert_refused_before_precopy("trixie", fill, "No space left on device");
}

#[test]
fn a_guest_stays_if_its_definition_is_refused_in_the_handover() {
    in_sandbox(|options| {
        let rig = Rig::start(2, 10.0, options)?;
        // Once a move has begun, libvirt can no longer write the draft of the domain's definition.
        let hook = "#!/bin/sh\n[ $2 != started ] || mkdir -p /etc/libvirt/qemu/$1.xml.new/full\n";
        fs::write(shared("hook"), hook)?;
        rig.run("b", &format!("install -D {} /etc/libvirt/hooks/qemu", shared("hook")))?;
        (rig.testbed.host("b").kill_libvirtd()?.heal)().and_then(|()| rig.await_libvirtd("b"))?;
        rig.testbed.start_agents()?;
        for carrier in CARRIERS {
            let name = &format!("web{}", carrier as u8);
            start_bare(&rig, name, carrier, "")?;
            let draft = format!("/etc/libvirt/qemu/{name}.xml.new");
            let parameters = Parameters { postcopy: Postcopy::Never, ..Parameters::default() };
            let ended = rig.await_end(send(&rig, name, carrier, parameters)?)?;
            let failure = ended.failure.expect("it has moved without its definition");
            assert!(failure.message.contains(&draft), "{failure:?}");
            assert_eq!(rig.settle(name)?, Some("a"));
            expect_defined_on(&rig, "a", name)?;
        }
        Ok(())
    });
}

#[test]
fn a_source_keeps_a_definition_that_the_destination_cannot_sync() {
    in_sandbox(|options| {
        let rig = Rig::start(2, 10.0, options)?;
        let domains = CARRIERS.map(|carrier| (format!("web{}", carrier as u8), carrier));
        for (name, carrier) in &domains {
            start_bare(&rig, name, *carrier, "")?;
            // The file for the lasting definition takes every write, and then cannot be made to last.
            let uuid = virsh(&rig, "a", &["domuuid", name])?;
            let room = format!("/etc/libvirt/qemu/{}.decant-room", uuid.trim());
            let spoil = format!("install -D /dev/null {room}; mount -n --bind /dev/null {room}");
            rig.script("b", &spoil)?;
        }
        rig.testbed.start_agents()?;
        for (name, carrier) in &domains {
            let warning = move_to_b(&rig, name, *carrier)?.warning.expect("it has a warning");
            assert_eq!((warning.kind, rig.settle(name)?), (WarningKind::NotDefined, Some("b")));
            assert_eq!(hosts_with(&rig, "--persistent", name)?, ["a"]);
            assert_eq!(hosts_with(&rig, "--autostart", name)?, [""; 0]);

            let kept = format!("/var/lib/libvirt/decant/refused/{name}.xml");
            assert!(warning.message.contains(&kept), "{}", warning.message);
            let count = || rig.testbed.host("b").enter(|| Ok(definition::count_refused()));
            assert_eq!(count()?, 1);
            virsh(&rig, "b", &["define", &kept])?;
            assert_eq!(count()?, 0);
        }
        Ok(())
    });
}

/// Powers a guest off once its move has reached `milestone`. Its link is so slow that the move stays there.
fn assert_shutdown_is_told(carrier: MigrationEngine, milestone: Milestone) {
    in_sandbox(|options| {
        let rig = Rig::start(2, 0.05, options)?;
        let guest = Guest::boot(&rig, "a", Domain::new(0, Kind::Plain, 384, 1))?;
        let name = &guest.domain.name;
        rig.virsh("a", &format!("autostart {name}"))?;
        pin(&rig, name, carrier)?;
        rig.testbed.start_agents()?;
        let id = send(
            &rig,
            name,
            carrier,
            Parameters { postcopy: Postcopy::Never, ..Parameters::default() },
        )?;
        await_status(&rig, id, |it| it.stats.sent_bytes > 0)?;
        if milestone == Milestone::Paused {
            // The pause lasts while this QEMU loads nothing.
            rig.run("b", &format!("kill -STOP {}", rig.pid("b", name)?))?;
        }
        if matches!(milestone, Milestone::Paused | Milestone::Postcopy) {
            rig.testbed.insist(async |api| api.postcopy(id).await)?;
        }
        await_status(&rig, id, |it| has_reached(it, milestone))?;
        let host = if milestone == Milestone::Postcopy { "b" } else { "a" };
        // The write by which a guest enters ACPI's S5. QEMU may end before it has answered.
        _ = rig.virsh(host, &format!("qemu-monitor-command --hmp {name} o /h 0x604 0x2000"));

        let ended = rig.await_end(id)?;
        assert_eq!(
            ended.warning.as_ref().map(|it| it.kind),
            Some(WarningKind::GuestShutDown),
            "{ended:?}"
        );
        let failure = ended.failure.map(|it| (it.kind, it.vm_outcome));
        assert_eq!(failure, (host == "a").then_some((FailureKind::GuestExited, VmOutcome::Stayed)));
        expect_defined_on(&rig, host, name)?;
        rig.retry("it to leave the list", || {
            let vms = rig.testbed.runtime.block_on(rig.testbed.api.vms())?;
            ensure!(vms.is_empty() && rig.copies(name)?.is_empty(), "{vms:?}");
            Ok(())
        })
    });
}

#[test]
fn a_guest_that_shuts_down_in_precopy_stays_defined_on_its_source() {
    assert_shutdown_is_told(MigrationEngine::Decant, Milestone::Copying);
}

#[test]
fn a_guest_that_shuts_down_in_qemus_stream_stays_defined_on_its_source() {
    assert_shutdown_is_told(MigrationEngine::Libvirt, Milestone::Started);
}

#[test]
fn a_guest_that_shuts_down_in_the_pause_stays_defined_on_its_source() {
    assert_shutdown_is_told(MigrationEngine::Decant, Milestone::Paused);
}

#[test]
fn a_guest_that_shuts_down_in_postcopy_is_defined_on_its_destination() {
    assert_shutdown_is_told(MigrationEngine::Decant, Milestone::Postcopy);
}

/// A source that restarts has no job of its own, and must still resume or end its copy.
#[test]
fn a_source_outlives_its_daemons_under_the_libvirt_of_testing() {
    in_sandbox(|options| {
        let options = Options { debian: vec!["forky".into()], ..options };
        let at_both = |kind| {
            [Milestone::Paused, Milestone::Resumed]
                .map(|it| strike(Action::Fault(kind), Side::Source, it))
        };
        let trials = [AgentCrash, LibvirtdCrash].map(at_both);
        let domains = vec![Domain::new(0, Kind::Plain, 384, 1)];
        let rig = Rig::start(3, Domain::gbit(&domains), options)?;
        let summary = faults::run(&rig, trials.as_flattened(), domains);
        assert!(summary.ok && summary.faults_fired == 4, "{summary}");
        Ok(())
    });
}

/// The blocker hinders neither Begin nor a pause. Once QEMU has sent the guest it holds, though libvirtd
/// restarts. The domain has no disk whose lock could stand in for it.
fn assert_blocker_holds(suite: &str) {
    in_sandbox(|options| {
        let rig = Rig::start(2, 10.0, Options { debian: vec![suite.into()], ..options })?;
        start_bare(&rig, "web", MigrationEngine::Decant, "")?;
        let (libvirt, [a, b]) = (Libvirt::default(), ["a", "b"].map(|it| rig.testbed.host(it)));
        let mut source = a.enter(|| Ok(libvirt.connect()?))?;
        let mut destination = b.enter(|| Ok(libvirt.connect()?))?;
        let domain = source.active_domains()?.remove(0);
        resume_blocker::raise(&mut source, &domain)?;
        source.suspend(&domain).and_then(|()| source.resume(&domain))?;

        let job = flags::LIVE | flags::CHANGE_PROTECTION;
        let (begun, uri) = (source.begin(&domain, job)?, ("migrate_uri", "tcp://b:49200".into()));
        let named = [("destination_xml", begun.xml.as_str().into()), uri];
        let prepared =
            destination.prepare_with(&named, &begun.cookie, flags::LIVE, PREPARE_TIMEOUT)?;
        source.perform_phase(&domain, &named[1..], &prepared.cookie, job)?;
        drop(destination);
        (a.kill_libvirtd()?.heal)().and_then(|()| rig.await_libvirtd("a"))?;

        for _ in 0..2 {
            let refusal = rig.virsh("a", "resume web").unwrap_err().to_string();
            assert!(refusal.contains("page cache still in use"), "{refusal}");
        }
        assert!(rig.virsh("a", "managedsave web").is_err());
        a.enter(|| {
            let file = tempfile::NamedTempFile::new_in("/dev/shm")?;
            Ok(Departure::adopt(&libvirt, &domain, file.path())?.resolve(true)?)
        })?;
        assert_eq!(rig.virsh("a", "domstate web")?, "running");
        Ok(())
    });
}

#[test]
fn the_resume_blocker_holds_under_debian_12() {
    assert_blocker_holds("bookworm");
}

#[test]
fn the_resume_blocker_holds_under_debian_13() {
    assert_blocker_holds("trixie");
}

#[test]
fn the_resume_blocker_holds_under_debian_testing() {
    assert_blocker_holds("forky");
}

/// Starts a domain on `a`, and gives the file that holds the state of its TPM.
pub fn start_with_tpm(
    rig: &Rig,
    name: &str,
    carrier: MigrationEngine,
    is_defined: bool,
) -> Result<String> {
    let tpm = "<tpm model='tpm-tis'><backend type='emulator' version='2.0'/></tpm>";
    rig.hosts().iter().try_for_each(|host| rig.run(host, "mkdir -pm 777 /var/tpm").map(drop))?;
    start_bare(rig, name, carrier, tpm)?;
    if !is_defined {
        rig.virsh("a", &format!("undefine {name}"))?;
    }
    let uuid = rig.virsh("a", &format!("domuuid {name}"))?;
    Ok(format!("/var/lib/libvirt/swtpm/{uuid}/tpm2/tpm2-00.permall"))
}

pub fn with_swtpm(options: Options) -> Options {
    Options { debian: vec!["trixie+devices".into()], ..options }
}

/// Debian's swtpm cannot share a state. But libvirt would delete a shared one just as it would this.
#[test]
fn a_destination_whose_daemons_die_in_precopy_deletes_no_tpm_state() {
    in_sandbox(|options| {
        let rig = Rig::start(2, 10.0, with_swtpm(options))?;
        rig.run("b", "nft add table hold")?;
        rig.run("b", "nft add chain hold input { type filter hook input priority 0 ; }")?;
        rig.testbed.start_agents()?;
        for (carrier, is_defined) in CARRIERS.into_iter().flat_map(|it| [(it, true), (it, false)]) {
            let name = &format!("web{}-{is_defined}", carrier as u8);
            let state = start_with_tpm(&rig, name, carrier, is_defined)?;
            // A shared state is there before the move. One that Prepare makes is decant's to remove.
            let own = state.rsplitn(3, '/').last().unwrap_or_default();
            let archive = Libvirtd::shared_directory().join("tpm.tar").display().to_string();
            rig.run("a", &format!("tar -cPf {archive} {own}"))?;
            rig.run("b", &format!("tar -xPf {archive}"))?;
            let crawl = Parameters {
                bandwidth: Some(1 << 10),
                postcopy: Postcopy::Never,
                ..Parameters::default()
            };
            if carrier == MigrationEngine::Libvirt {
                // QEMU's stream cannot crawl as the engine can, so only its start gets through.
                let rest = "meta length gt 1000 quota over 60 kbytes drop";
                rig.run("b", &format!("nft add rule hold input ip saddr a {rest}"))?;
            }
            let id = send(&rig, name, carrier, crawl)?;
            await_status(&rig, id, |it| it.phase == Phase::Active)?;
            ensure!(rig.virsh("b", &format!("domstate {name}"))? == "paused", "no QEMU waits");
            let b = rig.testbed.host("b");
            let (libvirtd, agent) = (b.kill_libvirtd()?, b.kill_agent()?);
            (libvirtd.heal)().and_then(|()| rig.await_libvirtd("b"))?;
            rig.retry("its QEMU to end", || {
                ensure!(rig.virsh("b", "list --name")?.is_empty());
                Ok(())
            })?;
            rig.run("b", "nft flush chain hold input")?;
            assert!(rig.virsh("b", &format!("start {name}")).is_err(), "a placeholder has started");
            (agent.heal)()?;
            assert_eq!(rig.settle(name)?, Some("a"));
            rig.retry("b to forget it", || {
                ensure!(rig.virsh("b", "list --all --name")?.is_empty());
                Ok(())
            })?;
            rig.run("b", &format!("test -s {state}"))?;
        }
        Ok(())
    });
}

#[test]
fn a_transient_domain_with_a_tpm_arrives_as_it_was() {
    in_sandbox(|options| {
        let rig = Rig::start(2, 10.0, with_swtpm(options))?;
        rig.testbed.start_agents()?;
        for carrier in CARRIERS {
            let name = &format!("web{}", carrier as u8);
            let state = start_with_tpm(&rig, name, carrier, false)?;
            move_to_b(&rig, name, carrier)?;
            assert_eq!(rig.settle(name)?, Some("b"));
            assert_eq!(hosts_with(&rig, "--persistent", name)?, [""; 0]);
            assert!(rig.virsh("b", &format!("dumpxml --inactive {name}"))?.contains("<tpm "));
            rig.run("b", &format!("test -s {state} -a ! -e /etc/libvirt/qemu/{name}.xml"))?;
            rig.virsh("b", &format!("destroy {name}"))?;
            rig.run("b", &format!("test ! -e {state}"))?;
        }
        Ok(())
    });
}

fn assert_qemus_stream_moves_under(suite: &str) {
    in_sandbox(|options| {
        let rig = Rig::start(2, 10.0, Options { debian: vec![suite.into()], ..options })?;
        start_bare(&rig, "it's", MigrationEngine::Libvirt, "")?;
        rig.testbed.start_agents()?;
        move_to_b(&rig, "it's", MigrationEngine::Libvirt)?;
        assert_eq!(rig.settle("it's")?, Some("b"));
        expect_defined_on(&rig, "b", "it's")
    });
}

#[test]
fn qemus_stream_moves_a_domain_under_debian_12() {
    assert_qemus_stream_moves_under("bookworm");
}

#[test]
fn qemus_stream_moves_a_domain_under_debian_testing() {
    assert_qemus_stream_moves_under("forky");
}

/// swtpm runs on from memory if it cannot write, and the source deletes its state once the move completes.
#[test]
fn a_guest_stays_if_its_tpm_state_cannot_be_written() {
    in_sandbox(|options| {
        let rig = Rig::start(2, 10.0, with_swtpm(options))?;
        rig.testbed.start_agents()?;
        for (carrier, has_old_state) in CARRIERS.into_iter().zip([true, false]) {
            let name = &format!("web{}", carrier as u8);
            let state = start_with_tpm(&rig, name, carrier, true)?;
            let filler = if has_old_state { &state } else { "filler" };
            let fill = format!(
                "mount -n --mkdir -t tmpfs -o size=4k full $(dirname {state}); cd $(dirname {state})
                 fallocate -l 4k {filler}"
            );
            rig.script("b", &fill)?;
            let ended = rig.await_end(send(&rig, name, carrier, Parameters::default())?)?;
            let failure = ended.failure.expect("it has moved without its TPM's state");
            assert!(failure.message.contains("swtpm has not written"), "{failure:?}");
            assert_eq!(rig.settle(name)?, Some("a"));
            expect_defined_on(&rig, "a", name)?;
            rig.run("a", &format!("test -s {state}"))?;
        }
        Ok(())
    });
}

/// A copy of a loop device's file is what a power cut would leave of its file system.
#[test]
fn a_power_cut_just_after_a_move_loses_no_tpm_state_and_no_uefi_variables() {
    in_sandbox(|options| {
        let rig = Rig::start(2, 10.0, with_swtpm(options))?;
        rig.testbed.start_agents()?;
        let disks = "tpm=/var/lib/libvirt/swtpm vars=/var/lib/libvirt/qemu/nvram; cd /var";
        let mount = "for it in $tpm $vars; do image=${it##*/}.img; truncate -s 16M $image
            mkfs.ext4 -q $image; mount -n --mkdir -o loop,commit=600 $image $it; done";
        rig.script("b", &format!("{disks}; {mount}"))?;
        for carrier in CARRIERS {
            let name = &format!("web{}", carrier as u8);
            let state = start_with_tpm(&rig, name, carrier, true)?;
            let uefi = format!(
                "<loader readonly='yes' type='pflash'>/usr/share/OVMF/OVMF_CODE_4M.fd</loader>\
                 <nvram template='/usr/share/OVMF/OVMF_VARS_4M.fd'>$vars/{name}.fd</nvram></os>\
                 <features><acpi/></features>"
            );
            let restart_with_keys = format!(
                r#"{disks}; virsh destroy {name}; cp /usr/share/OVMF/OVMF_VARS_4M.ms.fd $vars/{name}.fd
                   virsh dumpxml {name} | sed "s|</os>|{uefi}|" >uefi.xml
                   virsh define uefi.xml; virsh start {name}"#
            );
            rig.script("a", &restart_with_keys)?;
            move_to_b(&rig, name, carrier)?;
            let look = format!(
                "{disks}; state={state}; for it in swtpm nvram; do cp $it.img $it-{name}.img
                 mount -n --mkdir -o loop $it-{name}.img {name}/$it; done
                 test -s {name}/swtpm/${{state#$tpm/}} || echo the TPM is blank
                 grep -qs Microsoft {name}/nvram/{name}.fd || echo the variables are lost"
            );
            assert_eq!(rig.script("b", &look)?, "", "{carrier:?}");
        }
        Ok(())
    });
}
