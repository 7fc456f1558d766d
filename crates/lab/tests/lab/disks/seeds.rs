//! Seeds that outlive a move: after a failure, and copied ahead. An old disk is none.
//!
//! Each test also makes its guest's writes to a reference image, and compares the disk with that.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use decant_api::{Migration, MigrationId, Phase};
use decant_hold::Point;
use decant_lab::history::Harm;
use decant_lab::libvirt::Rig;
use decant_lab::testbed::{Libvirtd, Options, Testbed};

use super::{Hosts, LOCAL, MIB};
use crate::qemu::in_sandbox;

/// Of the domain `web`, whose disk has twice that size.
const DATA_MIB: u64 = 128;

/// All that a move sends which has found a fresh seed.
const LITTLE: u64 = DATA_MIB * MIB / 20;

const PATIENCE: Duration = Duration::from_secs(60);

const DEVICE: &str = "/machine/peripheral/virtio-disk0/virtio-backend";

/// What the disk of `web` is in.
#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Raw,
    Qcow2,
    Overlay,
    /// A qcow2 image whose first MiB is compressed.
    Compressed,
    /// A qcow2 image under the filter of `copy_on_read`.
    Filtered,
    /// A raw device, as a logical volume is.
    Volume,
}

struct Site {
    hosts: Hosts,
    format: &'static str,
}

impl Site {
    /// Starts `web` on `a`. `bug` is planted in both agents.
    fn start(kind: Kind, (mut options, bug): (Options, Option<&str>), room: &str) -> Result<Self> {
        options.decant = bug.map_or(options.decant, |_| crate::sabotage::armed("decant"));
        let settings = toml::toml!(seed_min_mib = 16);
        let hosts = Hosts(Rig::start_with(2, 10.0, options, |table| table.extend(settings))?);
        for host in &hosts.0.testbed.hosts {
            bug.inspect(|bug| host.agent.set_variable(decant_sabotage::VARIABLE, bug));
            hosts.0.run(&host.name, &format!("mkdir -p {LOCAL}"))?;
        }
        let hosts = if room.is_empty() { hosts } else { hosts.with_room(room)? };
        let (all, size) = (reference(), format!("{}M", 2 * DATA_MIB));
        hosts.locally(
            "a",
            &format!("head -c {DATA_MIB}M /dev/urandom >{all}; truncate -s {size} {all}"),
        )?;
        let make = match kind {
            Kind::Raw => format!("cp {all} web"),
            Kind::Qcow2 | Kind::Filtered => format!("qemu-img convert -O qcow2 {all} web"),
            Kind::Compressed => format!(
                "qemu-img convert -O qcow2 {all} web; qemu-io -f raw -c 'write -P 9 0 1M' {all}
                 qemu-io -c 'discard 0 1M' -c 'write -c -P 9 0 1M' web"
            ),
            Kind::Overlay => {
                for host in hosts.0.hosts() {
                    hosts.locally(host, &format!("yes base | head -c {size} >base"))?;
                }
                format!(
                    "qemu-img create -f qcow2 -F raw -b {LOCAL}/base web
                     qemu-io -c 'write -s {all} 0 {DATA_MIB}M' web; qemu-img convert web {all}"
                )
            }
            Kind::Volume => {
                for host in hosts.0.hosts() {
                    // The device goes with its last user.
                    let attach = format!(
                        "truncate -s {size} {all}.{host}; device=$(losetup --find --show {all}.{host})
                         exec 8<$device; losetup -d $device; mknod web b $(stat -c '0x%t 0x%T' $device)
                         sleep infinity >/dev/null 2>&1 &"
                    );
                    hosts.locally(host, &attach)?;
                }
                format!("dd if={all} of=web bs=1M conv=fsync")
            }
        };
        hosts.locally("a", &make)?;
        let format = if matches!(kind, Kind::Raw | Kind::Volume) { "raw" } else { "qcow2" };
        let (source, key) = if kind == Kind::Volume { ("block", "dev") } else { ("file", "file") };
        let filter = if kind == Kind::Filtered { "copy_on_read='on'" } else { "" };
        let disk = format!(
            "<driver type='{format}' discard='unmap' {filter}/><source {key}='{LOCAL}/web'/>"
        );
        hosts.boot_from("web", (source, &disk), "", "")?;
        hosts.start_agents(&["web"]).map(|()| Self { hosts, format })
    }

    fn run(&self, host: &str, script: &str) -> Result<String> {
        self.hosts.locally(host, script)
    }

    /// Has the guest fill 8 KiB with `byte`, at that many MiB.
    fn write(&self, host: &str, byte: u8, mib: u64) -> Result<()> {
        self.request(host, &format!("write -P {byte} {mib}M 8k"))
    }

    fn request(&self, host: &str, request: &str) -> Result<()> {
        let script = format!(
            "virsh qemu-monitor-command web --hmp 'qemu-io -d {DEVICE} \"{request}\"'
             qemu-io -f raw -c '{request}' {}",
            reference()
        );
        self.run(host, &script).map(drop)
    }

    /// Moves `web`, checks its disk, and says how much of that has gone over the link.
    fn migrate(&self, to: &str) -> Result<u64> {
        let ended = self.hosts.0.await_end(self.hosts.send("web", to, None)?)?;
        ensure!(ended.phase == Phase::Completed, "{ended:?}");
        self.hosts.expect_on("web", to)?;
        self.check(to).map(|()| ended.stats.sent_bytes)
    }

    fn check(&self, host: &str) -> Result<()> {
        let script = format!(
            "virsh qemu-monitor-command web --hmp 'qemu-io -d {DEVICE} flush'
             qemu-img compare -U -f {} -F raw web {} >&2",
            self.format,
            reference()
        );
        self.run(host, &script).map(drop).context("the copy is wrong")
    }

    /// Starts a slow move to `b`, and interrupts it once it has sent so many MiB.
    fn fail_at(&self, mib: u64, fault: impl FnOnce(&Migration) -> Result<()>) -> Result<()> {
        let (rig, id) = (&self.hosts.0, self.hosts.send("web", "b", Some(32 * MIB))?);
        rig.testbed.holds()?.hold("web", Point::BeforePause)?;
        let moving = rig.retry("the copy to get that far", || {
            let moving = rig.testbed.runtime.block_on(rig.testbed.api.migration(id))?;
            ensure!(moving.stats.sent_bytes >= mib * MIB, "{moving:?}");
            Ok(moving)
        })?;
        fault(&moving)?;
        ensure!(rig.await_end(id)?.phase != Phase::Completed);
        rig.testbed.holds()?.release("web", Point::BeforePause)?;
        self.hosts.expect_on("web", "a")
    }

    fn expect_other_writer(&self, id: MigrationId) -> Result<()> {
        let ended = format!("{:?}", self.hosts.0.await_end(id)?);
        ensure!(ended.contains("has had one of them open for writing"), "{ended}");
        self.hosts.expect_on("web", "a")
    }

    fn cancel_at(&self, mib: u64) -> Result<()> {
        let Testbed { api, runtime, .. } = &*self.hosts.0.testbed;
        self.fail_at(mib, |moving| Ok(runtime.block_on(api.cancel(moving.id)).map(drop)?))
    }

    /// Waits until the host's files other than the base have just those endings.
    fn expect_files(&self, host: &str, endings: &[&str]) -> Result<()> {
        self.hosts.0.retry("the files to be tidied", || {
            let mut files = self.hosts.files(host)?;
            files.retain(|file| file != "base");
            let is_it =
                |(file, ending): (&String, &&str)| file.starts_with(&format!("web{ending}"));
            let are_they = files.len() == endings.len() && files.iter().zip(endings).all(is_it);
            ensure!(are_they, "{host} has {files:?}");
            Ok(())
        })
    }

    /// Zeroes the host's volume, once a move to that host has been refused for the data on it.
    fn refuse_and_zero(&self, host: &str) -> Result<()> {
        self.hosts.0.retry("the volume's data to refuse the move", || {
            let refusal = self.hosts.send("web", host, None).err().map(|why| why.to_string());
            let refusal = refusal.expect("a volume that holds data is being overwritten");
            ensure!(refusal.contains("it holds other data"), "{refusal}");
            Ok(())
        })?;
        self.run(host, "blkdiscard -fz web").map(drop)
    }

    fn decant(&self, arguments: &str) -> Result<String> {
        let output = self.hosts.0.testbed.cli()?.args(arguments.split(' ')).output()?;
        let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        if output.status.success() { Ok(said) } else { bail!("`decant {arguments}`: {said}") }
    }

    /// Copies the disk ahead to `b`.
    fn prepare(&self) -> Result<()> {
        self.decant("host drain a --prepare")?;
        self.expect_files("b", &[PARTIAL])
    }

    /// Begins a pull backup on `a`.
    fn back_up(&self) -> Result<()> {
        let backup = "<domainbackup mode='pull'><server transport='unix' socket='/tmp/backup'/></domainbackup>";
        self.run(
            "a",
            &format!("echo \"{backup}\" >/run/backup.xml; virsh backup-begin web /run/backup.xml"),
        )?;
        Ok(())
    }

    /// How many times a host has had to compare a seed.
    fn comparisons(&self, host: &str) -> Result<usize> {
        let log = std::fs::read_to_string(self.hosts.0.testbed.host(host).agent.log())?;
        Ok(log.matches("a seed is compared by digests").count())
    }

    fn bitmaps(&self, host: &str) -> Result<usize> {
        let nodes = r#"virsh qemu-monitor-command web '{"execute":"query-named-block-nodes"}'"#;
        Ok(self.run(host, nodes)?.matches("decant-kept").count())
    }
}

impl Drop for Site {
    /// A test that fails shows this.
    fn drop(&mut self) {
        for host in &self.hosts.0.testbed.hosts {
            let log = std::fs::read_to_string(host.agent.log()).unwrap_or_default();
            let lines = log.lines().filter(|line| {
                line.contains("seed") && !line.contains("audit") || line.contains("WARN")
            });
            lines.for_each(|line| println!("{}: {line}", host.name));
        }
    }
}

const PARTIAL: &str = ".decant-partial-";
const OLD: &str = ".decant-old-";

fn reference() -> String {
    Libvirtd::shared_directory().join("reference").display().to_string()
}

type Setting<'a> = (Options, Option<&'a str>);

fn sound(scenario: impl FnOnce(Setting<'_>) -> Result<()>) {
    in_sandbox(|options| scenario((options, None)));
}

/// The scenario must fail with those `words` if that `bug` is planted.
fn caught(bug: &str, words: &str, scenario: impl FnOnce(Setting<'_>) -> Result<()>) {
    in_sandbox(|options| {
        let failure =
            format!("{:#}", scenario((options, Some(bug))).err().context("it has passed")?);
        ensure!(failure.contains(words), "{failure}");
        Ok(())
    });
}

fn retries(kind: Kind, setting: Setting<'_>) -> Result<()> {
    let site = Site::start(kind, setting, "")?;
    site.cancel_at(DATA_MIB * 9 / 10)?;
    site.expect_files("b", &[PARTIAL])?;
    site.write("a", 1, 0)?;
    site.request("a", "write -z -u 4M 2M")?;
    let sent = site.migrate("b")?;
    ensure!(sent <= DATA_MIB * MIB / 5, "it sent {sent} bytes");
    site.expect_files("b", &[""])
}

#[test]
fn a_retry_of_a_raw_disk_sends_only_the_rest() {
    sound(|setting| retries(Kind::Raw, setting));
}

#[test]
fn a_retry_of_an_overlay_sends_only_the_rest() {
    sound(|setting| retries(Kind::Overlay, setting));
}

#[test]
fn a_volume_that_a_failed_move_has_written_to_is_overwritten_only_once_it_is_zeroed() {
    sound(|setting| {
        let site = Site::start(Kind::Volume, setting, "")?;
        site.cancel_at(DATA_MIB / 4)?;
        site.refuse_and_zero("b").and_then(|()| site.migrate("b")).map(drop)
    });
}

#[test]
fn a_partial_copy_outlives_a_power_cut_and_is_still_no_disk() {
    sound(|setting| {
        let site = Site::start(Kind::Qcow2, setting, "")?;
        let destination = site.hosts.0.testbed.host("b");
        site.fail_at(DATA_MIB * 9 / 10, |_| (destination.power_off(Harm::Crashed, None)?.heal)())?;
        let is_disowned = || site.run("b", "test $(stat -c %u%a web.decant-partial-*) = 0600");
        site.hosts.0.retry("the copy to be kept", is_disowned)?;
        site.expect_files("b", &[PARTIAL])?;
        ensure!(site.migrate("b")? <= DATA_MIB * MIB / 5);
        Ok(())
    });
}

#[test]
fn a_partial_copy_gives_way_to_a_move_and_to_tenants() {
    sound(|setting| {
        let site = Site::start(Kind::Qcow2, setting, "200M")?;
        site.cancel_at(100)?;
        site.expect_files("b", &[PARTIAL])?;
        site.run("b", "fallocate -l $(($(stat -f -c %a .) * 4096 - 5000000)) /var/lib/libvirt/images/web.tenant")?;
        site.expect_files("b", &[".tenant"])?;
        site.run("b", "rm web.tenant")?;

        site.cancel_at(100)?;
        site.expect_files("b", &[PARTIAL])?;
        site.hosts.boot("other", 120)?;
        site.hosts.expect_on("other", "a")?;
        // The copy belongs to the failed move until its destination has cleared up, and no order is taken before.
        let rig = &site.hosts.0;
        let id = rig.retry("the copy to give way", || site.hosts.send("other", "b", None))?;
        let ended = rig.await_end(id)?;
        ensure!(ended.phase == Phase::Completed, "{ended:?}");
        site.hosts.expect_on("other", "b")?;
        ensure!(site.hosts.files("b")? == ["other"]);
        Ok(())
    });
}

/// The guest leaves `a` and comes back, and a copy ahead comes and goes before that.
fn comes_back(kind: Kind, setting: Setting<'_>) -> Result<()> {
    let site = Site::start(kind, setting, "")?;
    site.migrate("b").and_then(|_| site.expect_files("a", &[OLD]))?;
    let sum = || site.run("a", "cksum web.decant-old-*").context("the old disk has gone");
    let before = sum()?;
    site.write("b", 1, 0)?;
    site.decant("host drain b --prepare")?;
    site.expect_files("a", &[OLD, PARTIAL])?;
    site.decant("preparation cancel")?;
    site.expect_files("a", &[OLD])?;
    site.migrate("a").and_then(|_| site.expect_files("a", &["", OLD]))?;
    ensure!(sum()? == before);
    site.hosts.0.virsh("a", "destroy web")?;
    site.hosts.0.virsh("a", "start web").and_then(|_| site.check("a"))
}

#[test]
fn neither_a_copy_ahead_nor_the_way_back_takes_an_old_raw_disk() {
    sound(|setting| comes_back(Kind::Raw, setting));
}

#[test]
fn neither_a_copy_ahead_nor_the_way_back_takes_an_old_overlay_under_debian_12() {
    sound(|setting| comes_back(Kind::Overlay, under("bookworm", setting)));
}

#[test]
fn an_old_volume_is_overwritten_only_once_it_is_zeroed() {
    sound(|setting| {
        let site = Site::start(Kind::Volume, setting, "")?;
        site.migrate("b").and_then(|_| site.write("b", 1, 0))?;
        site.refuse_and_zero("a").and_then(|()| site.migrate("a")).map(drop)
    });
}

#[test]
fn an_overlay_is_copied_ahead_under_debian_12() {
    sound(|setting| is_copied_ahead(Kind::Overlay, under("bookworm", setting)));
}

#[test]
fn a_raw_disk_is_copied_ahead_under_debian_testing() {
    sound(|setting| is_copied_ahead(Kind::Raw, under("forky", setting)));
}

fn under<'a>(suite: &str, (options, bug): Setting<'a>) -> Setting<'a> {
    (Options { debian: vec![suite.into()], ..options }, bug)
}

/// The disk is copied ahead, someone runs that `script` on the source, and the guest moves.
fn is_compared_after(kind: Kind, script: &str, setting: Setting<'_>) -> Result<()> {
    let site = Site::start(kind, setting, "")?;
    site.prepare()?;
    let before = site.comparisons("a")?;
    site.write("a", 1, 0)?;
    site.run("a", script)?;
    site.hosts.expect_on("web", "a")?;
    site.write("a", 2, 1)?;
    let sent = site.migrate("b")?;
    ensure!(sent <= LITTLE && site.comparisons("a")? > before, "it sent {sent} bytes");
    Ok(())
}

fn loses_its_bitmap(setting: Setting<'_>) -> Result<()> {
    let remove = r#"first() { virsh qemu-monitor-command web query-block | grep -o "$1" | head -1; }
        node=$(first '"node-name":"[^"]*"') name=$(first '"name":"decant-kept-[0-9a-f]*"')
        virsh qemu-monitor-command web block-dirty-bitmap-remove "\"node\":${node#*:}" "$name" | grep return"#;
    is_compared_after(Kind::Qcow2, remove, setting)
}

#[test]
fn without_its_bitmap_a_seed_is_compared() {
    sound(loses_its_bitmap);
}

fn shrinks(kind: Kind, setting: Setting<'_>) -> Result<()> {
    let tenant = format!(
        "for size in 100M 256M; do virsh blockresize web vda $size; truncate -s $size {}; done",
        reference()
    );
    is_compared_after(kind, &tenant, setting)
}

#[test]
fn after_a_shrink_and_a_growth_a_seed_is_compared() {
    sound(|setting| shrinks(Kind::Qcow2, setting));
}

#[test]
fn after_a_shrink_and_a_growth_under_a_filter_a_seed_is_compared() {
    sound(|setting| shrinks(Kind::Filtered, setting));
}

/// A script that writes 1 MiB into the raw disk through descriptor 7, past QEMU, and then runs `last`.
fn upload(last: &str) -> String {
    let write = "yes upload | dd bs=1M count=1 iflag=fullblock seek=9 conv=notrunc";
    format!("exec 7<>web; {write} >&7; {write} of={}; {last}", reference())
}

#[test]
fn after_another_process_has_written_to_a_disk_its_seed_is_compared() {
    sound(|setting| is_compared_after(Kind::Raw, &upload("true"), setting));
}

#[test]
fn a_disk_is_not_copied_while_another_process_has_it_open_for_writing() {
    sound(|setting| {
        let site = Site::start(Kind::Raw, setting, "")?;
        site.prepare()?;
        site.run("a", &upload("sleep infinity >/dev/null 2>&1 & echo $! >/run/writer"))?;
        site.expect_other_writer(site.hosts.send("web", "b", None)?)?;
        site.run("a", "kill $(cat /run/writer); while grep -qs sleep /proc/$(cat /run/writer)/cmdline; do :; done")?;
        site.migrate("b").map(drop)
    });
}

#[test]
fn a_move_fails_if_another_process_writes_to_its_disk_just_before_the_pause() {
    sound(|setting| {
        let site = Site::start(Kind::Raw, setting, "")?;
        let holds = site.hosts.0.testbed.holds()?;
        holds.hold("web", Point::BeforePause)?;
        let id = site.hosts.send("web", "b", None)?;
        holds.await_held("web", Point::BeforePause, PATIENCE)?;
        site.run("a", &upload("true"))?;
        holds.release("web", Point::BeforePause)?;
        site.expect_other_writer(id).and_then(|()| site.migrate("b")).map(drop)
    });
}

#[test]
fn after_a_snapshot_and_its_commit_a_seed_is_compared() {
    let backup = "virsh snapshot-create-as web top --disk-only --no-metadata
                  virsh blockcommit web vda --active --pivot --wait; rm web.top";
    sound(|setting| is_compared_after(Kind::Qcow2, backup, setting));
}

#[test]
fn an_old_disk_is_not_overwritten_after_a_lost_vm() {
    sound(|setting| {
        let site = Site::start(Kind::Raw, setting, "")?;
        let (rig, holds) = (&site.hosts.0, site.hosts.0.testbed.holds()?);
        let definition = format!("{}.xml", reference());
        site.run("a", &format!("virsh dumpxml --inactive web >{definition}"))?;
        holds.hold("web", Point::Precopy).and_then(|()| holds.hold("web", Point::Postcopy))?;
        let id = site.hosts.send("web", "b", None)?;
        holds.await_held("web", Point::Precopy, PATIENCE)?;
        rig.testbed.insist(async |api| api.postcopy(id).await)?;
        holds.await_held("web", Point::Postcopy, PATIENCE)?;
        rig.retry("the guest to run", || site.run("b", "virsh domstate web | grep running"))?;
        site.run("b", "kill -9 $(cat /run/libvirt/qemu/web.pid)")?;
        ensure!(rig.await_end(id)?.phase != Phase::Completed);
        holds
            .release("web", Point::Precopy)
            .and_then(|()| holds.release("web", Point::Postcopy))?;
        rig.retry("the VM to be cleared away", || site.decant("vm destroy web --if-failed"))?;
        site.expect_files("a", &[OLD])?;

        let start = format!("virsh define {definition}; virsh start web");
        rig.retry("a start on the newest disk", || site.run("b", &start))?;
        site.hosts.expect_on("web", "b")?;
        site.migrate("a").and_then(|_| site.expect_files("a", &["", OLD]))
    });
}

fn is_refused_late(setting: Setting<'_>) -> Result<()> {
    let site = Site::start(Kind::Qcow2, setting, "")?;
    site.prepare()?;
    let (rig, destination) = (&site.hosts.0, site.hosts.0.testbed.host("b"));
    let has_real_name = || anyhow::Ok(site.hosts.files("b")?.contains(&"web".into()));
    site.run("b", "touch /var/lib/libvirt/qemu/save/web.save")?;
    ensure!(site.hosts.send("web", "b", None).is_err());
    ensure!(!has_real_name()?, "a seed has the real name");
    site.run("b", "rm /var/lib/libvirt/qemu/save/web.save")?;

    let hook = "/etc/libvirt/hooks/qemu.d/wait";
    let waits = r#"#!/bin/sh\n[ "$2" != prepare ] || { touch /run/waiting; sleep 600; }\n"#;
    site.run(
        "b",
        &format!("mkdir -p $(dirname {hook}); printf '{waits}' >{hook}; chmod +x {hook}"),
    )?;
    (destination.kill_libvirtd()?.heal)().and_then(|()| rig.await_libvirtd("b"))?;
    std::thread::scope(|scope| {
        let to_b =
            decant_api::controller::MigrateVm { destination: Some("b".into()), parameters: None };
        let Testbed { api, runtime, .. } = &*rig.testbed;
        let waits = || site.run("b", "test -e /run/waiting");
        rig.retry("the host to be heard", || Ok(runtime.block_on(api.plan_move("web", &to_b))?))?;
        scope.spawn(move || runtime.block_on(api.migrate_vm("web", &to_b)));
        rig.retry("Prepare", waits)?;
        ensure!(has_real_name()?);
        site.run("b", &format!("rm {hook}"))?;
        (destination.power_off(Harm::Crashed, None)?.heal)()
    })?;
    site.expect_files("b", &[PARTIAL])?;
    site.hosts.expect_on("web", "a")?;
    site.write("a", 1, 0)?;
    ensure!(site.migrate("b")? <= LITTLE && site.comparisons("a")? == 1);
    Ok(())
}

#[test]
fn a_seed_gets_its_name_back_if_its_move_ends_in_prepare() {
    sound(is_refused_late);
}

/// A rollout reboots the destination of nearly every seed.
fn is_copied_ahead(kind: Kind, setting: Setting<'_>) -> Result<()> {
    let site = Site::start(kind, setting, "")?;
    let (rig, destination) = (&site.hosts.0, site.hosts.0.testbed.host("b"));
    site.prepare()?;
    ensure!(rig.virsh("b", "list --all --name")?.is_empty());
    (destination.power_off(Harm::Crashed, None)?.heal)()?;
    site.request("a", "write -P 5 210M 20M")?;
    site.request("a", "write -z -u 10M 1M")?;
    let compare =
        format!("qemu-img compare -f {} -F raw web{PARTIAL}* {} >&2", site.format, reference());
    // Without a lock, it keeps no pass from opening the seed.
    rig.retry("the seed to be refreshed", || {
        site.run("b", &compare.replace("compare", "compare -U"))
    })?;
    site.write("a", 1, 0)?;
    let sent = site.migrate("b")?;
    // The one comparison is that with which the first copy has ended.
    ensure!(sent <= LITTLE && site.comparisons("a")? == 1, "it sent {sent} bytes");
    site.expect_files("b", &[""])
}

/// Nothing has watched the disk's file meanwhile.
#[test]
fn after_a_restart_of_the_sources_agent_a_seed_is_compared_before_the_move() {
    sound(|setting| {
        let site = Site::start(Kind::Raw, setting, "")?;
        site.prepare()?;
        let killed = site.hosts.0.testbed.host("a").kill_agent()?;
        site.run("a", &upload("true"))?;
        (killed.heal)()?;
        let compare =
            format!("qemu-img compare -U -f raw -F raw web{PARTIAL}* {} >&2", reference());
        site.hosts.0.retry("the seed to be compared", || site.run("b", &compare))?;
        ensure!(site.migrate("b")? <= LITTLE);
        Ok(())
    });
}

#[test]
fn a_raw_disk_is_copied_ahead_and_kept_fresh() {
    sound(|setting| is_copied_ahead(Kind::Raw, setting));
}

#[test]
fn a_qcow2_disk_is_copied_ahead_and_kept_fresh() {
    sound(|setting| is_copied_ahead(Kind::Qcow2, setting));
}

#[test]
fn an_overlay_is_copied_ahead_and_kept_fresh() {
    sound(|setting| is_copied_ahead(Kind::Overlay, setting));
}

fn is_damaged(setting: Setting<'_>) -> Result<()> {
    let site = Site::start(Kind::Raw, setting, "")?;
    site.prepare()?;
    site.run("b", "echo stray | dd of=$(ls web.decant-partial-*) seek=9 conv=notrunc")?;
    ensure!(site.migrate("b")? <= LITTLE);
    Ok(())
}

#[test]
fn a_seed_that_someone_has_written_to_is_compared() {
    sound(is_damaged);
}

/// The pass is a refresh, which no comparison follows.
fn is_damaged_in_a_pass(setting: Setting<'_>) -> Result<()> {
    let site = Site::start(Kind::Raw, setting, "")?;
    site.prepare()?;
    site.decant("host drain a --prepare --bandwidth 120mbit")?;
    // The file grows until the pass has ended.
    let blocks = || anyhow::Ok(site.run("b", "stat -c %b web.decant-partial-*")?.parse::<u64>()?);
    let (before, all) = (blocks()?, reference());
    site.request("a", &format!("write -s {all} {DATA_MIB}M 100M"))?;
    let has_begun = || (blocks()? > before).then_some(()).context("it has not grown");
    site.hosts.0.retry("the refresh to begin", has_begun)?;
    site.run("b", "echo stray | dd of=$(ls web.decant-partial-*) bs=1M seek=250 conv=notrunc")?;
    ensure!((blocks()? - before) * 512 < 100 * MIB, "the pass has ended too soon");
    let has_ended = || site.run("b", &format!("cmp -n 228M web.decant-partial-* {all}"));
    site.hosts.0.retry("the refresh to end", has_ended)?;
    ensure!(site.migrate("b")? <= LITTLE);
    Ok(())
}

#[test]
fn a_seed_that_someone_writes_to_in_a_pass_is_compared() {
    sound(is_damaged_in_a_pass);
}

fn is_overtaken(setting: Setting<'_>) -> Result<()> {
    let site = Site::start(Kind::Raw, setting, "")?;
    site.decant("host drain a --prepare --bandwidth 80mbit --no-wait")?;
    let has_begun = || site.run("b", "test $(stat -c %b web.decant-partial-*) -gt 40000");
    site.hosts.0.retry("the copy to begin", has_begun)?;
    site.migrate("b").and_then(|_| site.expect_files("b", &[""]))
}

#[test]
fn a_move_takes_over_from_a_copy_ahead_that_is_under_way() {
    sound(is_overtaken);
}

#[test]
fn a_tenants_commands_work_beside_a_copy_ahead() {
    sound(|setting| {
        let site = Site::start(Kind::Qcow2, setting, "")?;
        site.prepare()?;
        site.write("a", 1, 0)?;
        site.back_up()?;
        site.write("a", 2, 1)?;
        site.run("a", "virsh domjobabort web; virsh checkpoint-create-as web monday; virsh checkpoint-delete web monday")?;
        site.run("a", "virsh snapshot-create-as web top --disk-only --no-metadata")?;
        site.write("a", 3, 2)?;
        site.run("a", "virsh blockcommit web vda --active --pivot --wait; rm web.top")?;
        site.write("a", 4, 3)?;
        site.hosts.expect_on("web", "a")?;
        ensure!(site.migrate("b")? <= LITTLE);

        site.hosts.0.retry("the old disk to be set aside", || site.run("a", "test ! -e web"))?;
        site.run("a", "qemu-img create -f qcow2 web 256M")?;
        site.hosts.0.virsh("b", "migrate web qemu+tcp://a/system --live --copy-storage-all")?;
        site.check("a")
    });
}

#[test]
fn a_pull_backup_works_in_a_pass_that_has_read_through_qemu() {
    sound(|setting| {
        let site = Site::start(Kind::Compressed, setting, "")?;
        site.decant("host drain a --prepare --bandwidth 80mbit --no-wait")?;
        let is_past = || site.run("b", "test $(stat -c %b web.decant-partial-*) -gt 40000");
        site.hosts.0.retry("the copy to pass the compressed clusters", is_past)?;
        let rests = || site.run("a", "test ! -e /var/lib/libvirt/qemu/domain-*-web/decant-seed");
        site.hosts.0.retry("QEMU's server to stop", rests)?;
        site.run("b", "test $(stat -c %b web.decant-partial-*) -lt 240000")
            .context("the server has run until the end of the pass")?;
        site.back_up()?;
        site.run("a", "virsh domjobabort web").and_then(|_| site.migrate("b")).map(drop)
    });
}

#[test]
fn a_copy_ahead_is_not_fresh_without_one_of_its_seeds() {
    sound(|setting| {
        let site = Site::start(Kind::Raw, setting, "")?;
        let attach = format!("virsh attach-disk web {LOCAL}/web2 vdb --config");
        site.run(
            "a",
            &format!("head -c 8M /dev/urandom >web2; virsh destroy web; {attach}; virsh start web"),
        )?;
        site.hosts.expect_on("web", "a")?;
        site.decant("host drain a --prepare")?;
        site.expect_files("b", &[PARTIAL, "2.decant-partial-"])?;
        site.run("b", "rm web2.decant-partial-*")?;
        site.expect_files("b", &[PARTIAL, "2.decant-partial-"])
    });
}

#[test]
fn a_copy_ahead_that_is_cancelled_leaves_nothing() {
    sound(|setting| {
        let site = Site::start(Kind::Qcow2, setting, "")?;
        site.prepare()?;
        ensure!(site.bitmaps("a")? > 0);
        site.decant("preparation cancel")?;
        site.expect_files("b", &[])?;
        site.hosts.0.retry("the bitmaps to go", || {
            ensure!(site.bitmaps("a")? == 0);
            site.run("b", "test -z \"$(ls /var/lib/libvirt/decant/seeds)\"").map(drop)
        })
    });
}

macro_rules! planted {
    ($($test:ident: $bug:literal, $words:literal, $scenario:expr;)*) => {$(
        #[test]
        fn $test() {
            caught($bug, $words, $scenario);
        }
    )*};
}

planted! {
    planted_trust_in_a_changed_seed: "ChangedSeedTrusted", "the copy is wrong", is_damaged;
    planted_trust_in_a_seed_that_changed_in_a_pass: "ChangedSeedTrusted", "the copy is wrong", is_damaged_in_a_pass;
    planted_trust_in_a_lost_bitmap: "LostBitmapTrusted", "the copy is wrong", loses_its_bitmap;
    planted_trust_in_a_shrunk_disk: "ShrunkDiskTrusted", "the copy is wrong", |setting| shrinks(Kind::Qcow2, setting);
    planted_forgotten_loan: "LentSeedForgotten", "has the real name", is_refused_late;
}
