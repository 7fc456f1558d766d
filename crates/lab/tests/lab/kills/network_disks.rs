//! A domain whose disk is on a real Ceph, `tgt` or `qemu-nbd` moves only onto that very disk, and only
//! while its server answers.

use std::fs;

use anyhow::{Context, Result, ensure};
use decant_api::MigrationEngine::{self, Decant, Libvirt};
use decant_api::controller::MigrateVm;
use decant_api::{Migration, Milestone, Parameters, VmOutcome, VmState};
use decant_lab::libvirt::Protocol::{self, Iscsi, Nbd, Rbd};
use decant_lab::libvirt::{Rig, StorageServer};
use decant_lab::testbed::{Libvirtd, Options};
use rustix::process::Signal;

use super::{Before, CONFIRM, Destination, Guest, Moment, PREPARE, SUSPEND, Source, Table, Victim};

const MIB: u64 = 16;
const FIRST: &str = StorageServer::ADDRESSES[0];
const SECOND: &str = StorageServer::ADDRESSES[1];

fn in_sandbox(test: impl FnOnce(Options) -> Result<()>) {
    super::in_sandbox(|it| test(Options { debian: vec!["trixie+storage".into()], ..it }));
}

fn connect(rig: &Rig) -> Result<()> {
    rig.hosts().iter().try_for_each(|host| {
        rig.connect_to_storage(host).and_then(|()| resolve_to(rig, host, FIRST))
    })
}

fn table(victim: Victim, options: Options) -> Result<Table> {
    let table = Table::start(Decant, victim, options)?;
    connect(&table.rig).map(|()| table)
}

fn resolve_to(rig: &Rig, host: &str, address: &str) -> Result<()> {
    let script = format!("sed -i '/ san$/d' /etc/hosts; echo {address} san >>/etc/hosts");
    rig.script(host, &script).map(drop)
}

/// Its XML knows the server as `san`.
fn boot(rig: &Rig, name: &str, protocol: Protocol, carrier: MigrationEngine) -> Result<Guest> {
    let source = rig.storage()?.serve(protocol, name, MIB)?;
    boot_on(rig, name, &source.replace(FIRST, "san"), carrier)
}

fn boot_on(rig: &Rig, name: &str, source: &str, carrier: MigrationEngine) -> Result<Guest> {
    let disk = format!("<driver type='raw' cache='writeback'/>{source}");
    Guest::boot_on(rig, name.into(), carrier, ("network", &disk))
}

/// Whether `decant` succeeds, and all that it says.
fn decant(rig: &Rig, arguments: &str) -> Result<(bool, String)> {
    let output = rig.testbed.cli()?.args(arguments.split(' ')).output()?;
    Ok((output.status.success(), String::from_utf8([output.stdout, output.stderr].concat())?))
}

/// The guest is on `a`.
fn expect_refusal(rig: &Rig, guest: &Guest, words: &str) -> Result<()> {
    for options in [" --dry-run", ""] {
        let (has_moved, said) = decant(rig, &format!("vm migrate {} --to b{options}", guest.name))?;
        ensure!(!has_moved && said.contains(words), "{}{options}: {said}", guest.name);
    }
    guest.check_at_rest(rig)
}

fn expect_move(rig: &Rig, guest: &mut Guest, carrier: MigrationEngine) -> Result<()> {
    let (has_moved, said) = decant(rig, &format!("vm migrate {} --to b", guest.name))?;
    ensure!(has_moved && last_move(rig, guest)?.engine == carrier, "{said}");
    guest.home = "b";
    guest.check_at_rest(rig)
}

fn last_move(rig: &Rig, guest: &Guest) -> Result<Migration> {
    rig.settle(&guest.name)?;
    let moves = rig.testbed.insist(async |api| api.migrations().await)?;
    moves.into_iter().filter(|it| it.vm == guest.name).max_by_key(|it| it.epoch).context("no move")
}

/// Orders a move to `b`, and does `meanwhile` while the `host`'s libvirtd is at that moment.
fn move_until<T>(
    table: &Table,
    guest: &Guest,
    (host, moment): (&str, Moment),
    meanwhile: impl FnOnce() -> Result<T>,
) -> Result<T> {
    let held = table.relays[usize::from(host == "b")].hold(moment);
    std::thread::scope(|scope| {
        scope.spawn(|| table.order(&guest.name, "b"));
        let release = table.await_held(&held, &guest.name)?;
        let outcome = meanwhile();
        release.send(true).context("the relay has gone").and(outcome)
    })
}

/// Has the proxy move a domain from `a` to `b`, where it gets that `xml`.
fn call_proxy(rig: &Rig, name: &str, option: &str, xml: String) -> Result<String> {
    let file = Libvirtd::shared_directory().join("destination.xml");
    fs::write(&file, xml)?;
    let (socket, file) = (Libvirtd::PROXY_SOCKET, file.display());
    let manner = format!("--live --p2p --persistent --undefinesource {option}");
    let what = format!("--xml {file} --persistent-xml {file} {name} qemu+tcp://b/system");
    rig.virsh("a", &format!("-c qemu+unix:///system?socket={socket} migrate {manner} {what}"))
}

/// Each server has a disk of the same name and size, and each `tgt` gives it the same identifier.
fn only_its_own_server_will_do(protocol: Protocol, options: Options) -> Result<()> {
    let Table { rig, .. } = &table(Victim::Controller, options)?;
    let mut guests = Vec::new();
    let other = StorageServer::start(&rig.testbed, ("other", SECOND), None)?;
    for (name, carrier) in [("web", Decant), ("db", Libvirt)] {
        guests.push((boot(rig, name, protocol, carrier)?, carrier));
        other.serve(protocol, name, MIB)?;
    }
    let refuses = |words| guests.iter().try_for_each(|it| expect_refusal(rig, &it.0, words));
    resolve_to(rig, "b", SECOND)?;
    refuses(if protocol == Rbd { "has other monitors" } else { "here, and from" })?;

    resolve_to(rig, "b", FIRST)?;
    let double = StorageServer::start(&rig.testbed, ("double", FIRST), Some("b"))?;
    guests.iter().try_for_each(|it| double.serve(protocol, &it.0.name, MIB).map(drop))?;
    refuses("MAC address")?;
    double.machine.signal_all(Signal::KILL)?;
    refuses("cannot be reached")?;

    rig.script("b", "ip link delete double")?;
    guests.iter_mut().try_for_each(|(guest, carrier)| expect_move(rig, guest, *carrier))
}

#[test]
fn a_second_iscsi_target_does_not_pass_for_the_first() {
    in_sandbox(|options| only_its_own_server_will_do(Iscsi, options));
}

#[test]
fn a_second_nbd_server_does_not_pass_for_the_first() {
    in_sandbox(|options| only_its_own_server_will_do(Nbd, options));
}

#[test]
fn a_second_ceph_cluster_does_not_pass_for_the_first() {
    in_sandbox(|options| only_its_own_server_will_do(Rbd, options));
}

#[test]
fn the_proxys_caller_cannot_move_a_guest_onto_another_target() {
    in_sandbox(|options| {
        let rig = &Rig::start_proxied(2, 10.0, options)?;
        connect(rig).and(rig.testbed.start_agents()).and(Guest::build())?;
        let other = StorageServer::start(&rig.testbed, ("other", SECOND), None)?;
        rig.storage()?.serve(Iscsi, "spare", MIB)?;
        for (name, carrier) in [("web", Decant), ("db", Libvirt)] {
            let mut guest = boot(rig, name, Iscsi, carrier)?;
            other.serve(Iscsi, name, MIB)?;
            let own = rig.virsh("a", &format!("dumpxml --migratable {name}"))?;
            let migrate = |xml| call_proxy(rig, name, "", xml);
            for (xml, words) in [
                (own.replace("'san'", &format!("'{SECOND}'")), "here, and from"),
                (own.replace(&format!(":{name}/1"), ":spare/1"), "on the source would be"),
            ] {
                let said = format!("{:?}", migrate(xml));
                ensure!(said.contains(words), "{name}: {said}");
                guest.check_at_rest(rig)?;
            }
            migrate(own.replace("'san'", &format!("'{FIRST}'")))?;
            rig.virsh("b", &format!("autostart {name}"))?;
            guest.home = "b";
            guest.check_at_rest(rig)?;
        }
        Ok(())
    });
}

#[test]
fn no_disk_is_copied_to_a_lun_or_an_rbd_image() {
    in_sandbox(|options| {
        let rig = &Rig::start_proxied(2, 10.0, options)?;
        connect(rig).and(rig.testbed.start_agents()).and(Guest::build())?;
        for (name, protocol) in [("lun", Iscsi), ("image", Rbd)] {
            let guest = boot(rig, &format!("own-{name}"), protocol, Decant)?;
            let other = boot(rig, &format!("used-{name}"), protocol, Decant)?;
            other.check_at_rest(rig)?;
            rig.storage()?.serve(protocol, &format!("blank-{name}"), MIB)?;
            let own = rig.virsh("a", &format!("dumpxml --migratable {}", guest.name))?;
            let copy_to = |place: &str| {
                let xml = own.replace("vms/own-image'", &format!("vms/{place}-image'"));
                let xml = xml.replace(":own-lun/", &format!(":{place}-lun/"));
                call_proxy(rig, &guest.name, "--copy-storage-all", xml)
            };
            for place in ["used", "blank"] {
                let said = format!("{:?}", copy_to(place));
                ensure!(said.contains("an image on the network"), "{name}: {said}");
            }
            guest.check_at_rest(rig).and(other.check_at_rest(rig))?;
        }
        Ok(())
    });
}

#[test]
fn a_disk_that_changes_after_its_proof_is_not_resumed_on() {
    in_sandbox(|options| {
        let table @ Table { rig, .. } = &table(Victim::Controller, options)?;
        let other = StorageServer::start(&rig.testbed, ("other", SECOND), None)?;
        for (name, carrier) in [("web", Decant), ("db", Libvirt)] {
            let expect_failure = |guest: &Guest, words| {
                let failure = last_move(rig, guest)?.failure.context("it has moved")?;
                ensure!(failure.message.contains(words), "{failure:?}");
                guest.check_at_rest(rig)
            };
            let guest = boot(rig, name, Iscsi, carrier)?;
            other.serve(Iscsi, name, MIB)?;
            move_until(table, &guest, ("b", Before(PREPARE)), || resolve_to(rig, "b", SECOND))?;
            expect_failure(&guest, "not connected to the server")?;
            resolve_to(rig, "b", FIRST)?;

            let guest = boot(rig, &format!("{name}-rbd"), Rbd, carrier)?;
            let image = format!("vms/{}", guest.name);
            let replace = format!("rbd rename {image} {image}-old; rbd create {image} --size 32");
            rig.storage()?.script(&replace)?;
            table.order(&guest.name, "b");
            expect_failure(&guest, "bytes here")?;
        }
        Ok(())
    });
}

#[test]
fn a_server_that_hangs_fails_the_move_before_its_pause() {
    in_sandbox(|options| {
        let Table { rig, .. } = &table(Victim::Controller, options)?;
        let server = &rig.storage()?.machine;
        for (name, protocol, is_idle) in
            [("rbd", Rbd, false), ("iscsi", Iscsi, true), ("nbd", Nbd, false)]
        {
            let mut guest = boot(rig, name, protocol, Decant)?;
            let set_state =
                |word| is_idle.then(|| rig.virsh("a", &format!("{word} {name}"))).transpose();
            // No request is then in flight for the virtqueues' counters to show.
            if set_state("suspend")?.is_some() {
                rig.settle_as(name, VmState::Paused)?;
            }
            // No precopy ends by itself at this rate.
            let parameters = Some(Parameters { bandwidth: Some(1 << 17), ..Parameters::default() });
            let request = MigrateVm { destination: Some("b".into()), parameters };
            let id = rig.testbed.insist(async |api| api.migrate_vm(name, &request).await)?.id;
            rig.retry("its precopy", || {
                let now = rig.testbed.runtime.block_on(rig.testbed.api.migration(id))?;
                ensure!(now.stats.sent_bytes > 0, "{now:?}");
                Ok(())
            })?;
            server.signal_all(Signal::STOP)?;
            rig.testbed.insist(async |api| api.postcopy(id).await)?;
            let Migration { failure, timeline, .. } = rig.await_end(id)?;
            let failure = failure.context("it has moved")?;
            ensure!(failure.vm_outcome == VmOutcome::Stayed, "{failure:?}");
            ensure!(timeline.iter().all(|it| it.milestone != Milestone::Paused), "{failure:?}");
            // It hangs if QEMU waits for the server with its big lock held.
            rig.virsh("a", &format!("qemu-monitor-command {name} query-status"))?;
            println!("{name}: {}", failure.message);
            if protocol == Nbd {
                let (has_moved, said) = decant(rig, "vm migrate nbd --to b")?;
                ensure!(!has_moved && said.contains("does not answer"), "{said}");
                let (program, host) = (rig.testbed.options.decant.display(), rig.testbed.host("a"));
                let config = host.state_dir.with_file_name("agent.toml");
                let said = rig.script(
                    "a",
                    &format!("! {program} doctor --agent-config {}", config.display()),
                )?;
                ensure!(said.contains("which serves nbd:nbd, does not answer"), "{said}");
            }
            server.signal_all(Signal::CONT).and_then(|()| set_state("resume"))?;
            guest.check_at_rest(rig).and_then(|()| expect_move(rig, &mut guest, Decant))?;
        }
        Ok(())
    });
}

/// RBD gives its exclusive lock to whoever writes, so only the resume blocker is in the old copy's way.
#[test]
fn the_copy_that_has_left_an_rbd_image_cannot_be_resumed() {
    in_sandbox(|options| {
        let table @ Table { rig, .. } = &table(Victim::Controller, options)?;
        let source = rig.testbed.host("a");
        for (name, carrier) in [("web", Decant), ("db", Libvirt)] {
            let mut guest = boot(rig, name, Rbd, carrier)?;
            let kill = || Ok([source.kill_agent()?, source.kill_libvirtd()?]);
            let [agent, libvirtd] = move_until(table, &guest, ("a", Before(CONFIRM)), kill)?;
            (libvirtd.heal)().and_then(|()| rig.await_libvirtd("a"))?;
            let said = format!("{:?}", rig.virsh("a", &format!("resume {name}")));
            ensure!(said.contains("page cache still in use"), "{said}");
            guest.await_tick(rig).and_then(|()| (agent.heal)())?;
            guest.home = "b";
            guest.check_at_rest(rig)?;
        }
        Ok(())
    });
}

#[test]
fn a_domain_on_rbd_outlives_its_sources_agent() {
    in_sandbox(|options| {
        let table = table(Victim::Agent(Source), options)?;
        table.run_with(|name| boot(&table.rig, &name, Rbd, Decant), |_| Ok(()))
    });
}

#[test]
fn a_domain_on_rbd_outlives_its_destinations_qemu_until_the_resume() {
    in_sandbox(|options| {
        let table = table(Victim::Qemu(Destination), options)?;
        table.run_with(|name| boot(&table.rig, &name, Rbd, Decant), |_| Ok(()))
    });
}

#[test]
fn hosts_that_do_not_trust_each_other_take_only_listed_servers() {
    in_sandbox(|options| {
        let rig = &Rig::start_for(2, 10.0, &[], options)?;
        connect(rig).and(rig.testbed.start_agents()).and(Guest::build())?;
        expect_refusal(
            rig,
            &boot(rig, "web", Iscsi, Decant)?,
            "`san:3260` is not among `storage_servers`",
        )?;
        let source = rig.storage()?.serve(Iscsi, "mail", MIB)?;
        rig.script(
            "b",
            "virsh secret-undefine $(virsh -q secret-list | grep iscsi | cut -d' ' -f2)",
        )?;
        expect_refusal(rig, &boot_on(rig, "mail", &source, Decant)?, "Secret not found")?;
        // Its server has room for the two QEMUs, and for nobody else.
        let serve = format!(
            "truncate -s {MIB}M /var/db; qemu-nbd --fork -te 2 -f raw -b {FIRST} /var/db >/dev/null"
        );
        rig.storage()?.script(&serve)?;
        let source = format!("<source protocol='nbd'><host name='{FIRST}'/></source>");
        expect_move(rig, &mut boot_on(rig, "db", &source, Decant)?, Decant)
    });
}

#[test]
fn a_shareable_disk_moves_to_the_host_of_its_other_user() {
    in_sandbox(|options| {
        let Table { rig, .. } = &table(Victim::Controller, options)?;
        let file = Libvirtd::shared_directory().join("quorum").display().to_string();
        rig.run("a", &format!("truncate -s 1M {file}"))?;
        let mut guests = Vec::new();
        for name in ["web", "db"] {
            let source = rig.storage()?.serve(Nbd, name, MIB)?;
            guests.push(boot_on(rig, name, &(source + "<shareable/>"), Decant)?);
            rig.virsh(
                "a",
                &format!("attach-disk {name} {file} vdb --mode shareable --persistent"),
            )?;
        }
        guests.iter_mut().try_for_each(|guest| expect_move(rig, guest, Decant))
    });
}

/// Gives each of two guests a disk that no look from a host tells from its own: `web`'s RBD image loses
/// its name to a clone, and `b` translates the address of `db`'s target.
fn boot_with_doubles(rig: &Rig, carrier: MigrationEngine) -> Result<[Guest; 2]> {
    let guests = [boot(rig, "web", Rbd, Decant)?, boot(rig, "db", Iscsi, carrier)?];
    rig.storage()?.script("rbd rename vms/web vms/old; rbd cp --no-progress vms/old vms/web")?;
    let chain = format!("type nat hook output priority 0; tcp dport 3260 dnat to {SECOND};");
    rig.script("b", &format!("nft 'table ip lab {{ chain out {{ {chain} }}; }}'"))?;
    guests.iter().try_for_each(|it| it.await_tick(rig).and_then(|()| it.await_tick(rig)))?;
    Ok(guests)
}

#[test]
fn a_disk_that_has_taken_the_name_or_the_address_of_the_guests_is_not_resumed_on() {
    in_sandbox(|options| {
        let table @ Table { rig, .. } = &table(Victim::Controller, options)?;
        StorageServer::start(&rig.testbed, ("other", SECOND), None)?.serve(Iscsi, "db", MIB)?;
        boot_with_doubles(rig, Libvirt)?.iter().try_for_each(|guest| {
            rig.settle(&guest.name)?;
            table.order(&guest.name, "b");
            let failure = last_move(rig, guest)?.failure.context("it has moved")?;
            ensure!(failure.message.contains("holds other data here"), "{failure:?}");
            guest.check_at_rest(rig)
        })
    });
}

/// Gives the guest a second RBD image, which it never touches, and which is too large to be compared whole.
fn attach_idle_image(rig: &Rig, guest: &Guest) -> Result<String> {
    let name = format!("{}-idle", guest.name);
    let (source, file) =
        (rig.storage()?.serve(Rbd, &name, 4 * MIB)?, Libvirtd::shared_directory().join("idle.xml"));
    let target = "<target dev='vdz' bus='virtio'/>";
    fs::write(&file, format!("<disk type='network'><driver type='raw'/>{source}{target}</disk>"))?;
    rig.virsh("a", &format!("attach-device {} {} --persistent", guest.name, file.display()))?;
    Ok(format!("vms/{name}"))
}

fn await_no_snapshot(rig: &Rig, image: &str) -> Result<()> {
    rig.retry("its snapshot to go", || {
        let listed = rig.storage()?.script(&format!("rbd snap ls {image}"))?;
        ensure!(listed.trim().is_empty(), "{listed}");
        Ok(())
    })
}

#[test]
fn a_clone_of_an_idle_rbd_image_is_not_resumed_on() {
    in_sandbox(|options| {
        let table @ Table { rig, .. } = &table(Victim::Controller, options)?;
        for (name, carrier) in [("web", Decant), ("db", Libvirt)] {
            let mut guest = boot(rig, name, Rbd, carrier)?;
            let image = attach_idle_image(rig, &guest)?;
            let swap =
                format!("rbd rename {image} {image}-own; rbd cp --no-progress {image}-own {image}");
            rig.storage()?.script(&swap).and_then(|_| rig.settle(name))?;
            table.order(name, "b");
            let failure = last_move(rig, &guest)?.failure.context("it has moved")?;
            ensure!(failure.message.contains("-idle holds other data here"), "{failure:?}");
            guest.check_at_rest(rig)?;
            await_no_snapshot(rig, &format!("{image}-own"))?;

            rig.storage()?.script(&format!(
                "rbd rename {image} {image}-clone; rbd rename {image}-own {image}"
            ))?;
            expect_move(rig, &mut guest, carrier)?;
            await_no_snapshot(rig, &image)?;
        }
        Ok(())
    });
}

#[test]
fn an_rbd_image_keeps_no_snapshot_if_its_guest_dies_in_a_move() {
    in_sandbox(|options| {
        let table @ Table { rig, .. } = &table(Victim::Controller, options)?;
        let guest = boot(rig, "web", Rbd, Decant)?;
        rig.settle("web")?;
        move_until(table, &guest, ("a", Before(SUSPEND)), || {
            let listed = rig.storage()?.script("rbd snap ls vms/web")?;
            ensure!(listed.contains("decant-proof-"), "{listed}");
            rig.script("a", "kill -9 $(cat /run/libvirt/qemu/web.pid)")
        })?;
        await_no_snapshot(rig, "vms/web")
    });
}

#[test]
fn a_call_fails_if_another_disk_has_taken_the_address_of_the_guests() {
    in_sandbox(|options| {
        let rig = &Rig::start_proxied(2, 10.0, options)?;
        connect(rig).and(rig.testbed.start_agents()).and(Guest::build())?;
        StorageServer::start(&rig.testbed, ("other", SECOND), None)?.serve(Iscsi, "db", MIB)?;
        let [_, guest] = boot_with_doubles(rig, Decant)?;
        let xml = rig.virsh("a", "dumpxml --migratable db")?;
        let called = call_proxy(rig, "db", "", xml);
        let refusal = format!("{:#}", called.err().context("it has moved")?);
        ensure!(refusal.contains("holds other data here"), "{refusal}");
        guest.check_at_rest(rig)
    });
}
