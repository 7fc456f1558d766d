//! Local disks that the engine mirrors: what is copied, and the faults that only a copy can meet.

use std::fs;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use decant_api::{Migration, MigrationEngine, Phase, Postcopy, VmOutcome};
use decant_lab::history::Harm;
use decant_lab::libvirt::Rig;
use decant_lab::libvirt::strikes::Side::{Destination, Source};
use decant_lab::testbed::{Libvirtd, Options};
use rustix::process::{Pid, Signal, kill_process};

use super::relay::Call::Qmp;
use super::relay::Moment::{self, After, Before};
use super::relay::{Relay, Release};
use super::{FINISH, Guest, RESUME, SUSPEND, Stage, Step, Table, Victim};
use crate::qemu::in_sandbox;

pub const LOCAL: &str = "/var/lib/libvirt/images";

/// The engine's steps, with the start and the end of the mirror for two that it does not change.
pub fn steps() -> [Step; 10] {
    let mut steps = super::steps(MigrationEngine::Decant);
    steps[0] = (Source, After(Qmp("blockdev-mirror")), Stage::Uncommitted);
    steps[4] = (Source, After(Qmp("block-job-cancel")), Stage::Uncommitted);
    steps
}

impl Guest {
    /// `options` are for `qemu-img create`.
    pub fn boot_local(rig: &Rig, name: &str, options: &str, devices: &str) -> Result<Self> {
        rig.hosts()
            .iter()
            .try_for_each(|it| rig.run(it, &format!("mkdir -p {LOCAL}")).map(drop))?;
        let disk = format!("{LOCAL}/{name}");
        rig.run("a", &format!("qemu-img create -f qcow2 {options} {disk} 16M"))?;
        let xml = format!("<driver type='qcow2' cache='none'/><source file='{disk}'/>");
        let guest =
            Self::boot_with(rig, name.into(), MigrationEngine::Decant, ("file", &xml), devices)?;
        Ok(Self { local_disk: Some(disk), ..guest })
    }

    /// Neither its QEMU nor either host's storage has anything left of a mirror.
    pub fn check_no_mirror(&self, rig: &Rig) -> Result<()> {
        self.check_no_jobs(rig)?;
        let files = rig.hosts().iter().map(|host| rig.run(host, &format!("ls {LOCAL}")));
        let files = files.collect::<Result<String>>()?;
        ensure!(!files.contains(".decant-partial-"), "a partial copy is left: {files}");
        Ok(())
    }

    fn check_no_jobs(&self, rig: &Rig) -> Result<()> {
        let ask = |command| {
            rig.virsh(
                self.home,
                &format!("qemu-monitor-command {} --return-value {command}", self.name),
            )
        };
        let left = ask("query-jobs")? + &ask("query-block-exports")?;
        ensure!(left == "[][]", "a job or an export is left: {left}");
        let nodes = ask("query-named-block-nodes")?;
        ensure!(!nodes.contains("\"nbd\""), "a node is left");
        ensure!(!nodes.contains("decant-seed"), "a bitmap is left");
        let files =
            rig.script(self.home, &format!("ls /var/lib/libvirt/qemu/domain-*-{}", self.name))?;
        ensure!(!files.contains("decant-seed"), "a server or its marker is left: {files}");
        Ok(())
    }

    /// The image has the block of each of that many ticks but the last, whose write may be under way.
    pub fn check_image(&self, rig: &Rig, host: &str, image: &str, ticks: usize) -> Result<()> {
        let contents = read_image(rig, host, image)?;
        for tick in ticks.saturating_sub(250)..ticks - 1 {
            let expected = (0..1024).flat_map(|word| ((tick * 1024 + word) as u32).to_le_bytes());
            let found = contents[(tick % 256) << 16..][..4096].iter().copied();
            ensure!(found.eq(expected), "{} has lost the write of tick {tick}", self.name);
        }
        Ok(())
    }
}

/// What a guest would read from a qcow2 image.
fn read_image(rig: &Rig, host: &str, image: &str) -> Result<Vec<u8>> {
    let raw = Libvirtd::shared_directory().join("converted");
    rig.run(host, &format!("qemu-img convert -U -f qcow2 {image} {}", raw.display()))?;
    Ok(fs::read(raw)?)
}

impl Table {
    pub fn for_mirrors(options: Options) -> Result<Self> {
        let table = Self::start(MigrationEngine::Decant, Victim::Guard, options)?;
        for host in table.rig.hosts() {
            table.rig.run(host, &format!("mkdir -p {LOCAL}"))?;
        }
        Ok(table)
    }

    /// Puts `b`'s local storage on a disk of its own, whose contents are in `/var/disk`.
    fn give_b_a_disk(&self) -> Result<()> {
        let script = format!("mkfs.ext4 -q /var/disk 64M; mount -n -o loop /var/disk {LOCAL}");
        self.rig.script("b", &script).map(drop)
    }

    pub fn migrate(&self, guest: &mut Guest, to: &'static str) -> Result<Migration> {
        let ended = self.rig.await_end(self.rig.send(&guest.name, to, Postcopy::Never)?)?;
        ensure!(ended.phase == Phase::Completed, "{ended:?}");
        guest.home = to;
        guest.check_at_rest(&self.rig).map(|()| ended)
    }

    /// Starts a move to `b`, and has `act` once `host` has come to that moment.
    pub fn at(
        &self,
        guest: &Guest,
        (host, moment): (&str, Moment),
        act: impl FnOnce(Release) -> Result<()>,
    ) -> Result<()> {
        let held = self.relays[usize::from(host == "b")].hold(moment);
        std::thread::scope(|scope| {
            scope.spawn(|| self.order(&guest.name, "b"));
            act(self.await_held(&held, &guest.name)?)
        })
    }

    /// Gives the reason for which the last move has left the guest on `a`.
    fn expect_stayed(&self, guest: &Guest) -> Result<String> {
        ensure!(self.rig.settle(&guest.name)? == Some("a"), "it has not stayed");
        guest.check_at_rest(&self.rig)?;
        let moves = self.rig.testbed.insist(async |api| api.migrations().await)?;
        let failure = moves.into_iter().max_by_key(|it| it.epoch).and_then(|it| it.failure);
        let failure = failure.filter(|it| it.vm_outcome == VmOutcome::Stayed);
        Ok(failure.context("the move is not said to have left it there")?.message)
    }
}

#[test]
fn an_overlay_leaves_out_only_a_base_that_the_destination_has_too() {
    in_sandbox(|options| {
        let table = Table::for_mirrors(options)?;
        let (rig, shared) = (&table.rig, Libvirtd::shared_directory().join("base"));
        let shared = shared.display().to_string();
        rig.run("a", &format!("dd if=/dev/urandom of={shared} bs=1M count=16"))?;
        for (name, on_b, keeps_base) in [
            ("shared", "true", true),
            ("identical", "cp $original $base", true),
            ("different", "cp $original $base; echo x | dd of=$base seek=9 conv=notrunc", false),
            ("missing", "true", false),
        ] {
            let base =
                if name == "shared" { shared.clone() } else { format!("{LOCAL}/{name}.base") };
            let variables = format!("original={shared} base={base}");
            rig.script("a", &format!("{variables}; [ -e $base ] || cp $original $base"))?;
            rig.script("b", &format!("{variables}; {on_b}"))?;
            let mut guest = Guest::boot_local(rig, name, &format!("-F raw -b {base}"), "")?;
            for to in ["b", "a"] {
                // A domain that has once found its base is not tied to the hosts that have that.
                let has_lost_base = (name, to) == ("identical", "a");
                if has_lost_base {
                    rig.run("a", &format!("rm {base}"))?;
                }
                assert_eq!(table.migrate(&mut guest, to)?.engine, MigrationEngine::Decant);
                let info = rig.run(to, &format!("qemu-img info -U {LOCAL}/{name}"))?;
                assert_eq!(info.contains(&base), keeps_base && !has_lost_base, "{name}: {info}");
                let (now, first) =
                    (read_image(rig, to, &format!("{LOCAL}/{name}"))?, fs::read(&shared)?);
                let mut clusters = now.chunks(1 << 16).zip(first.chunks(1 << 16));
                assert!(
                    clusters.all(|(now, first)| now[4096..] == first[4096..]),
                    "{name} on {to}"
                );
            }
            rig.virsh("a", &format!("destroy {name}"))?;
        }
        Ok(())
    });
}

#[test]
fn a_paused_guest_takes_all_its_disks_along_on_any_bus() {
    in_sandbox(|options| {
        let table = Table::for_mirrors(options)?;
        let (rig, buses) = (&table.rig, ["scsi", "sata", "usb"]);
        let mut devices = String::from("<controller type='scsi' model='virtio-scsi'/>");
        for (bus, letter) in buses.iter().zip('a'..) {
            rig.run("a", &format!("dd if=/dev/urandom of={LOCAL}/{bus} bs=1M count=3 seek=1"))?;
            devices += &format!(
                "<disk type='file'><driver type='raw'/><source file='{LOCAL}/{bus}'/>\
                 <target dev='sd{letter}' bus='{bus}'/></disk>"
            );
        }
        let sums = |host| rig.script(host, &format!("cd {LOCAL}; md5sum {}", buses.join(" ")));
        let (mut guest, before) = (Guest::boot_local(rig, "web", "", &devices)?, sums("a")?);
        guest.suspend(rig)?;
        for to in ["b", "a", "b"] {
            let ended =
                rig.retry("the order to be taken", || rig.send("web", to, Postcopy::Never))?;
            let ended = rig.await_end(ended)?;
            assert_eq!(
                (ended.phase, ended.engine),
                (Phase::Completed, MigrationEngine::Decant),
                "{ended:?}"
            );
            assert_eq!(
                (sums(to)?, rig.virsh(to, "domstate web")?),
                (before.clone(), "paused".into())
            );
        }
        rig.virsh("b", "resume web")?;
        guest.home = "b";
        guest.check_at_rest(rig)
    });
}

/// After a move that fails in its pause, and two that complete, each incremental backup has exactly the
/// clusters that were written since its checkpoint. The disk's last cluster is a short one.
pub fn takes_checkpoints_along(options: Options) -> Result<()> {
    const CLUSTER: u64 = 1 << 16;
    const LAST: u64 = (100 << 30) / CLUSTER + 3;
    let table = Table { victim: Victim::Qemu(Destination), ..Table::for_mirrors(options)? };
    let (rig, shared) = (&table.rig, Libvirtd::shared_directory().display().to_string());
    rig.run("a", &format!("qemu-img create -f qcow2 {LOCAL}/data {}", LAST * CLUSTER + 4096))?;
    let data = format!(
        "<disk type='file'><driver type='qcow2'/><source file='{LOCAL}/data'/>\
         <target dev='vdb' bus='virtio'/></disk>"
    );
    let write = |host, clusters: &[u64]| {
        clusters.iter().try_for_each(|cluster| {
            let io = "qemu-io -d /machine/peripheral/virtio-disk1/virtio-backend";
            let at = cluster * CLUSTER;
            rig.virsh(host, &format!("qemu-monitor-command --hmp web -- {io} \"write {at} 4k\""))
                .map(drop)
        })
    };
    let guest = Guest::boot_local(rig, "web", "", &data)?;
    write("a", &[7])?;
    rig.virsh("a", "checkpoint-create-as web monday")?;
    write("a", &[0, 600_000, LAST])?;
    let saved = (Source, After(Qmp("xen-save-devices-state")), Stage::Uncommitted);
    let survivor = table.trial(guest, saved, &mut 0)?;
    let mut guest = survivor.filter(|it| it.home == "a").context("it did not stay")?;
    rig.virsh("a", "checkpoint-create-as web tuesday")?;
    write("a", &[8191])?;
    for (to, cluster) in [("b", 8193), ("a", 900_001)] {
        assert_eq!(table.migrate(&mut guest, to)?.engine, MigrationEngine::Decant);
        write(to, &[cluster])?;
    }
    // The bitmaps must be in the image too.
    rig.virsh("a", "destroy web").and(rig.virsh("a", "start web --paused"))?;
    for (checkpoint, expected) in [
        ("monday", &[0, 8191, 8193, 600_000, 900_001, LAST][..]),
        ("tuesday", &[8191, 8193, 900_001]),
    ] {
        let backup = format!(
            "<domainbackup><incremental>{checkpoint}</incremental><disks><disk name='vdb' type='file'>\
             <target file='{shared}/{checkpoint}'/></disk></disks></domainbackup>"
        );
        fs::write(format!("{shared}/backup.xml"), backup)?;
        rig.virsh("a", &format!("backup-begin web {shared}/backup.xml"))?;
        let map = rig.retry("the backup to end", || {
            ensure!(rig.virsh("a", "domjobinfo web")?.contains("None"));
            rig.script("a", &format!("qemu-img rebase -u -b '' {shared}/{checkpoint}"))?;
            rig.run("a", &format!("qemu-img map --output=json {shared}/{checkpoint}"))
        })?;
        let map: Vec<serde_json::Value> = serde_json::from_str(&map)?;
        let clusters = map.iter().filter(|it| it["data"] == true).flat_map(|extent| {
            let [start, length] = ["start", "length"].map(|it| extent[it].as_u64().unwrap());
            start / CLUSTER..(start + length).div_ceil(CLUSTER)
        });
        assert_eq!(Vec::from_iter(clusters), expected, "since {checkpoint}");
    }
    Ok(())
}

#[test]
fn incremental_backups_go_on_from_checkpoints_that_were_made_on_another_host() {
    in_sandbox(takes_checkpoints_along);
}

/// The top image's bitmap alone would pass for the checkpoint's, and a backup would miss writes.
#[test]
fn a_checkpoint_that_began_in_a_backing_file_is_left_to_qemus_stream() {
    in_sandbox(|options| {
        let table = Table::for_mirrors(options)?;
        let rig = &table.rig;
        Guest::boot_local(rig, "web", "", "")?;
        rig.virsh("a", "checkpoint-create-as web monday")?;
        rig.virsh("a", "snapshot-create-as web top --disk-only --no-metadata")?;
        rig.retry("the agent to notice", || {
            let vms = rig.testbed.insist(async |api| api.vms().await)?;
            let why = vms[0].spec.why_not_decant().unwrap_or_default();
            ensure!(why.contains("persistent bitmaps"), "it says {why:?}");
            Ok(())
        })
    });
}

/// Each of its ticks dirties 64 KiB, which takes this move a second.
#[test]
fn a_guest_that_outpaces_the_copy_waits_for_it_and_loses_no_write() {
    in_sandbox(|options| {
        let table = Table::for_mirrors(options)?;
        let (rig, mut guest) = (&table.rig, Guest::boot_local(&table.rig, "web", "", "")?);
        let seeded = table.relays[0].hold(Before(Qmp("job-resume")));
        let id = rig.send_in_postcopy_at("web", "b", 64 << 10)?;
        // A mirror that starts with a backlog of up to 1 MiB would be in step at once.
        let seeded = seeded.recv_timeout(Duration::from_secs(120)).context("it is not seeded")?;
        // The guest uses only the first 4 KiB of each 64.
        let write = |chunk: u64| {
            let (disk, kib) = ("/machine/peripheral/virtio-disk0/virtio-backend", chunk * 64 + 4);
            format!(
                "qemu-monitor-command web --hmp 'qemu-io -d {disk} \"write -P 1 {kib}k 60k\"'\n"
            )
        };
        let make = |writes: String| rig.script("a", &format!("virsh -q <<'END'\n{writes}END"));
        make((232..256).map(write).collect())?;
        let slowed = table.relays[0].hold(Before(Qmp("block-job-change")));
        seeded.send(true)?;
        // The guest's own writes outpace the link only if the mirror has chosen large chunks.
        let mut chunks = 0..232;
        let slowed = loop {
            make(write(chunks.next().context("it is not slowed")?))?;
            if let Ok(slowed) = slowed.recv_timeout(Duration::from_millis(300)) {
                break slowed;
            }
        };
        slowed.send(true)?;
        let ended = rig.await_end(id)?;
        ensure!(ended.phase == Phase::Completed, "{ended:?}");
        guest.home = "b";
        guest.check_at_rest(rig)
    });
}

/// A definition on the destination vouches for the place, so only the marker tells.
#[test]
fn a_disk_is_not_copied_onto_itself() {
    in_sandbox(|options| {
        let table = Table::for_mirrors(options)?;
        let (rig, shared) = (&table.rig, Libvirtd::shared_directory().display().to_string());
        for host in rig.hosts() {
            rig.script(
                host,
                &format!("mkdir -p {shared}/pool; mount -n --bind {shared}/pool {LOCAL}"),
            )?;
        }
        let guest = Guest::boot_local(rig, "web", "", "")?;
        rig.script("a", &format!("virsh dumpxml --inactive web >{shared}/web.xml"))?;
        rig.virsh("b", &format!("define {shared}/web.xml"))?;
        let refusal = rig.send("web", "b", Postcopy::Never).unwrap_err().to_string();
        assert!(refusal.contains("the source's own file"), "{refusal}");
        rig.virsh("b", "undefine web")?;
        guest.check_at_rest(rig)
    });
}

/// Its QEMU waits for the export's greeting, with the guest frozen.
#[test]
fn a_destinations_qemu_that_stands_still_holds_the_guest_only_for_the_mirrors_timeout() {
    in_sandbox(|options| {
        let table = Table::for_mirrors(options)?;
        let (rig, guest) = (&table.rig, Guest::boot_local(&table.rig, "web", "", "")?);
        table.at(&guest, ("a", Before(Qmp("blockdev-add"))), |release| {
            let qemu = Pid::from_raw(rig.pid("b", "web")?.try_into()?).context("it has no QEMU")?;
            kill_process(qemu, Signal::STOP)?;
            Ok(release.send(true)?)
        })?;
        let reason = table.expect_stayed(&guest)?;
        assert!(reason.contains("did not answer for 10s"), "{reason}");
        Ok(())
    });
}

#[test]
fn a_link_that_is_cut_or_reset_with_writes_on_their_way_leaves_the_guest_running() {
    in_sandbox(|options| {
        let table = Table::for_mirrors(options)?;
        let (rig, mut guest) = (&table.rig, Guest::boot_local(&table.rig, "web", "", "")?);
        let (b, tick) = (rig.testbed.host("b"), || guest.await_tick(rig));
        table.at(&guest, ("a", Before(SUSPEND)), |release| {
            let heal = b.with_link(|link| link.cut())?;
            (0..3).try_for_each(|_| tick())?;
            release.send(true)?;
            rig.retry("the source to give up", || guest.check_no_jobs(rig))?;
            tick().and(heal())
        })?;
        table.expect_stayed(&guest)?;

        table.at(&guest, ("a", After(Qmp("blockdev-mirror"))), |release| {
            rig.run("b", "ss -K state established")?;
            (0..2).try_for_each(|_| tick())?;
            Ok(release.send(true)?)
        })?;
        assert!(table.expect_stayed(&guest)?.contains("a copy failed"));
        table.migrate(&mut guest, "b").map(drop)
    });
}

#[test]
fn the_guard_ends_the_mirror_of_an_agent_that_stands_still() {
    in_sandbox(|options| {
        let table = Table::for_mirrors(options)?;
        let (rig, mut guest) = (&table.rig, Guest::boot_local(&table.rig, "web", "", "")?);
        let agent = rig.testbed.host("a").agent.pid().and_then(|it| Pid::from_raw(it as i32));
        let agent = agent.context("it has no agent")?;
        for moment in [After(Qmp("blockdev-mirror")), Before(SUSPEND)] {
            table.at(&guest, ("a", moment), |release| {
                kill_process(agent, Signal::STOP)?;
                // The suspend then waits for a write that nobody relays.
                let outcome = (0..2).try_for_each(|_| guest.await_tick(rig)).and_then(|()| {
                    _ = release.send(true);
                    rig.retry("the guard to step in", || guest.check_no_jobs(rig))?;
                    guest.await_tick(rig)
                });
                kill_process(agent, Signal::CONT)?;
                outcome
            })?;
            table.expect_stayed(&guest)?;
        }
        table.migrate(&mut guest, "b").map(drop)
    });
}

#[test]
fn a_destinations_disk_that_fails_just_before_the_pause_leaves_the_guest_on_its_source() {
    in_sandbox(|options| {
        let table = Table::for_mirrors(options)?;
        table.give_b_a_disk()?;
        let (rig, guest) = (&table.rig, Guest::boot_local(&table.rig, "web", "", "")?);
        table.at(&guest, ("a", Before(SUSPEND)), |release| {
            rig.script(
                "b",
                &format!("truncate -s 4K /var/disk; losetup -c $(findmnt -no SOURCE {LOCAL})"),
            )?;
            (0..2).try_for_each(|_| guest.await_tick(rig))?;
            Ok(release.send(true)?)
        })?;
        rig.settle("web")?;
        rig.run("b", &format!("umount -nl {LOCAL}"))?;
        let reason = table.expect_stayed(&guest)?;
        assert!(reason.contains("the destination's storage"), "{reason}");
        Ok(())
    });
}

#[test]
fn a_power_cut_just_after_the_resume_loses_no_write_and_bars_no_later_move() {
    in_sandbox(|options| {
        let table = Table::for_mirrors(options)?;
        table.give_b_a_disk()?;
        let (rig, mut guest) = (&table.rig, Guest::boot_local(&table.rig, "web", "", "")?);
        let (resumed, mut ticks) = (table.relays[1].hold(After(RESUME)), 0);
        table.at(&guest, ("a", Before(SUSPEND)), |release| {
            // These come after the flush with which the job became ready.
            (0..3).try_for_each(|_| guest.await_tick(rig))?;
            ticks = guest.ticks()?;
            release.send(true)?;
            let _held = resumed.recv_timeout(Duration::from_secs(120))?;
            // Only what has reached the disk outlasts the power.
            rig.run("b", "cp /var/disk /var/disk-at-the-cut")?;
            (rig.testbed.host("b").power_off(Harm::Crashed, None)?.heal)()
        })?;
        rig.testbed.host("b").enter(|| Ok(Relay::start()?))?;
        rig.run("b", &format!("mount -n -o loop /var/disk-at-the-cut {LOCAL}"))?;
        guest.check_image(rig, "b", &format!("{LOCAL}/web"), ticks)?;

        rig.retry("the old copy to end", || {
            _ = rig.testbed.cli()?.args(["vm", "resolve", "web", "--discard"]).output()?;
            ensure!(rig.copies("web")?.is_empty());
            Ok(())
        })?;
        rig.settle("web")?;
        fs::write(&guest.console, "")?;
        rig.virsh("a", "start web").expect_err("it starts on the disk that it left");
        let decant = rig.testbed.options.decant.display();
        rig.run("a", &format!("{decant} vm resolve web --resume --local"))?;
        rig.virsh("a", "start web").and(rig.virsh("a", "autostart web"))?;
        guest.await_tick(rig).and(rig.settle("web"))?;
        table.migrate(&mut guest, "b")?;
        let old = rig.script("b", &format!("echo {LOCAL}/web.decant-old-*"))?;
        guest.check_image(rig, "b", &old, ticks)
    });
}

/// The source sets its disk aside, since it cannot know how far the handover came.
#[test]
fn a_guest_that_dies_in_its_handover_and_never_ran_elsewhere_gets_its_disk_back() {
    in_sandbox(|options| {
        let table = Table::for_mirrors(options)?;
        let (rig, guest) = (&table.rig, Guest::boot_local(&table.rig, "web", "", "")?);
        let kill = |host| rig.script(host, &format!("kill -9 {}", rig.pid(host, "web")?));
        table.at(&guest, ("b", Before(FINISH)), |release| {
            kill("a")?;
            rig.retry("its disk to be set aside", || {
                rig.script("a", &format!("ls {LOCAL}/web.decant-old-*"))
            })?;
            kill("b")?;
            Ok(release.send(true)?)
        })?;
        rig.retry("its disk to be put back", || {
            _ = rig.testbed.cli()?.args(["vm", "destroy", "web", "--if-failed"]).output()?;
            rig.virsh("a", "start web").map(drop)
        })
    });
}
