//! Local disks whose copies are seeded: every kind of image, the faults at a seeding's steps, and the moves
//! that cannot be seeded.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use decant_lab::libvirt::Rig;
use decant_lab::libvirt::strikes::Side::{Destination, Source};
use decant_lab::testbed::{Libvirtd, Options};

use super::mirror::LOCAL;
use super::relay::Call::Qmp;
use super::relay::Moment::{After, Before};
use super::{Guest, SUSPEND, Stage, Table, Victim};
use crate::qemu::in_sandbox;

const SECRET: &str = "6f1d3f0a-5c1b-4a52-9d0e-3b7c8a9e1f20";
const KEY: &str = "--object secret,id=key,data=word";

/// A disk beside the guest's own, which the test writes through QEMU's monitor.
struct Disk {
    name: &'static str,
    /// Makes the image `$disk` of the file `noise`, or makes `$disk.expected` what it reads as.
    make: &'static str,
    /// The attributes of its `<driver>`.
    driver: &'static str,
    /// For `--image-opts`.
    opening: &'static str,
}

const fn qcow2(name: &'static str, make: &'static str) -> Disk {
    Disk { name, make, driver: "type='qcow2' cache='none'", opening: "driver=qcow2" }
}

const DISKS: [Disk; 14] = [
    Disk {
        name: "thick",
        make: "dd if=noise of=$disk",
        driver: "type='raw'",
        opening: "driver=raw",
    },
    Disk {
        name: "odd",
        make: "cp noise $disk; truncate -s +33555968 $disk $disk.expected",
        driver: "type='raw'",
        opening: "driver=raw",
    },
    Disk {
        name: "device",
        make: "dd if=noise of=$disk",
        driver: "type='raw' cache='none' io='native'",
        opening: "driver=raw",
    },
    qcow2("plain", "qemu-img convert -O qcow2 noise $disk"),
    qcow2("preallocated", "qemu-img convert -O qcow2 -o preallocation=metadata noise $disk"),
    qcow2(
        "compressed",
        "yes | head -c 8M >$disk.expected; qemu-img convert -cO qcow2 $disk.expected $disk",
    ),
    qcow2("overlay", "qemu-img create -f qcow2 -F raw -b $PWD/base $disk"),
    qcow2("subclusters", "qemu-img create -f qcow2 -o extended_l2=on -F raw -b $PWD/base $disk"),
    qcow2("version-2", "qemu-img create -f qcow2 -o compat=0.10 -F raw -b $PWD/base $disk"),
    qcow2("flattened", "cp noise own-base; qemu-img create -f qcow2 -F raw -b $PWD/own-base $disk"),
    Disk {
        driver: "type='qcow2' copy_on_read='on'",
        ..qcow2("filtered", "qemu-img create -f qcow2 -F raw -b $PWD/base $disk")
    },
    Disk {
        driver: "type='qcow2' cache='unsafe'",
        ..qcow2("unsafe", "qemu-img convert -O qcow2 -o cluster_size=4k noise $disk")
    },
    Disk {
        name: "luks",
        make: "qemu-img convert $key -n noise --target-image-opts $opening",
        driver: "type='raw'",
        opening: "driver=luks,key-secret=key",
    },
    Disk {
        opening: "driver=qcow2,encrypt.key-secret=key",
        ..qcow2("luks-qcow2", "qemu-img convert $key -n noise --target-image-opts $opening")
    },
];

impl Disk {
    fn script(&self, rig: &Rig, host: &str, text: &str) -> Result<String> {
        let Self { name, opening, .. } = self;
        let file = if *name == "device" { "file.driver=host_device,file" } else { "file" };
        let variables = format!("disk={name} key='{KEY}' opening={opening},{file}.filename={name}");
        rig.script(host, &format!("cd {LOCAL}; {variables}; {text}")).context(*name)
    }

    /// Makes the blank place that no agent can make.
    fn make_place(&self, rig: &Rig, host: &str) -> Result<()> {
        let make = match self.name {
            "device" => {
                "truncate -s 8M $PWD/$(uname -n).loop; device=$(losetup --find --show $PWD/$(uname -n).loop)
                 exec 8<$device; losetup -d $device; mknod $disk b $(stat -c '0x%t 0x%T' $device)
                 sleep infinity >/dev/null 2>&1 &"
            }
            "luks" => "qemu-img create $key -f luks -o key-secret=key,iter-time=1 $disk 8M",
            "luks-qcow2" => {
                "qemu-img create $key -f qcow2 \
                 -o encrypt.format=luks,encrypt.key-secret=key,encrypt.iter-time=1 $disk 8M"
            }
            _ => return Ok(()),
        };
        // QEMU may find that its hashes take no time that it can measure.
        rig.retry("a place", || self.script(rig, host, make).map(drop))
    }

    fn xml(&self, index: usize) -> String {
        let Self { name, driver, .. } = self;
        let (kind, attribute) = if *name == "device" { ("block", "dev") } else { ("file", "file") };
        let discard = if *name == "thick" { "ignore" } else { "unmap" };
        let secret = format!("<secret type='passphrase' uuid='{SECRET}'/>");
        let encryption = name
            .starts_with("luks")
            .then(|| format!("<encryption format='luks'>{secret}</encryption>"));
        format!(
            "<disk type='{kind}'><driver {driver} discard='{discard}'/>
               <source {attribute}='{LOCAL}/{name}'>{}</source>
               <target dev='vd{}' bus='virtio'/><alias name='ua-{name}'/>
               <address type='pci' slot='{}'/></disk>",
            encryption.unwrap_or_default(),
            char::from(b'b' + index as u8),
            index + 2,
        )
    }

    /// Writes as the guest would, and flushes nothing. Each round leaves some of the earlier ones' data.
    fn write(&self, rig: &Rig, round: u64) -> Result<()> {
        let (pattern, kib) = (round + 1, round * 1088);
        let requests = [
            format!("write -P {pattern} {}k 4k", kib + 8),
            format!("write -P {pattern} {} 512", ((kib + 64) << 10) + 512),
            format!("write -P {pattern} {}k 200k", kib + 896),
            format!("write -z -u {}k 128k", kib + 256),
            format!("write -P {pattern} 8000k 8k"),
            format!("write -z {}k 64k", kib.saturating_sub(128)),
        ];
        let (mut live, mut model) = (String::new(), String::from("qemu-io -f raw $disk.expected"));
        for request in requests {
            let device = format!("/machine/peripheral/ua-{}/virtio-backend", self.name);
            live +=
                &format!("qemu-monitor-command --hmp web -- qemu-io -d {device} '\"{request}\"'\n");
            model += &format!(" -c '{request}'");
        }
        self.script(rig, "a", &format!("{model}; virsh -q <<'END'\n{live}END")).map(drop)
    }
}

/// Each disk is written before the move, and at three moments of its seeding.
pub fn every_kind_of_image_arrives_whole(options: Options) -> Result<()> {
    // Of Debian's testing, the lab has no libvirt that keeps secrets.
    let has_secrets = options.debian != ["forky"];
    let disks =
        Vec::from_iter(DISKS.iter().filter(|disk| has_secrets || !disk.name.starts_with("luks")));
    let table = Table::for_mirrors(options)?;
    let (rig, shared) = (&table.rig, Libvirtd::shared_directory().display().to_string());
    rig.script("a", &format!("cd {shared}; head -c 5M /dev/urandom >noise; truncate -s 8M noise"))?;
    for host in rig.hosts() {
        rig.script(
            host,
            &format!("cp {shared}/noise {LOCAL}/noise; cp {shared}/noise {LOCAL}/base"),
        )?;
        let secret = format!(
            "echo '<secret><uuid>{SECRET}</uuid></secret>' | virsh secret-define /dev/stdin
             printf word | virsh secret-set-value {SECRET} --plain --file /dev/stdin"
        );
        has_secrets.then(|| rig.script(host, &secret)).transpose()?;
        disks.iter().try_for_each(|disk| disk.make_place(rig, host))?;
    }
    for disk in &disks {
        disk.script(rig, "a", &format!("cp noise $disk.expected; {}", disk.make))?;
    }
    let devices = String::from_iter(disks.iter().enumerate().map(|(index, disk)| disk.xml(index)));
    let mut guest = Guest::boot_local(rig, "web", "", &devices)?;
    let write = |round| disks.iter().try_for_each(|disk| disk.write(rig, round));
    write(0)?;

    // Only a bitmap that is about to be listed has the first, only the last one the second, and only the mirror the third.
    let moments = [
        ("block-dirty-bitmap-add", "decant-seed-b"),
        ("block-dirty-bitmap-remove", "decant-seed-a"),
        ("nbd-server-stop", ""),
    ];
    table.at(&guest, ("a", Before(Qmp("nbd-server-start"))), |mut release| {
        // A device that was found blank is not known to stay so, and nor is a volume that libvirt makes.
        let stray = "dd if=noise of=b.loop bs=1M count=1 seek=6 conv=notrunc";
        rig.script("b", &format!("cd {LOCAL}; {stray}"))?;
        for (round, (command, word)) in (1..).zip(moments) {
            let held = table.relays[0].hold_for(Before(Qmp(command)), word);
            release.send(true)?;
            release = table.await_held(&held, "web")?;
            write(round)?;
        }
        Ok(release.send(true)?)
    })?;
    ensure!(rig.settle("web")? == Some("b"), "{:?}", table.last_move("web"));
    guest.home = "b";
    guest.check_at_rest(rig)?;
    rig.virsh("b", "destroy web")?;
    let mib = |name| {
        anyhow::Ok(rig.script("b", &format!("du -m {LOCAL}/{name} | cut -f1"))?.parse::<u64>()?)
    };
    ensure!(mib("thick")? >= 8 && mib("odd")? < 16, "a raw file has gained or lost its holes");
    for disk in &disks {
        let expected = disk.script(rig, "a", "md5sum <$disk.expected")?;
        let read = "qemu-img convert $key --image-opts $opening found; md5sum <found";
        ensure!(disk.script(rig, "b", read)? == expected, "{} differs", disk.name);
        if disk.opening == "driver=qcow2" {
            let info = disk.script(rig, "b", "qemu-img check $disk; qemu-img info $disk")?;
            ensure!(info.contains("backing file") == disk.make.contains("$PWD/base"), "{info}");
        }
    }
    Ok(())
}

#[test]
fn every_kind_of_image_arrives_whole_and_an_overlay_keeps_its_base() {
    in_sandbox(|options| {
        every_kind_of_image_arrives_whole(Options {
            debian: vec!["trixie+storage".into()],
            ..options
        })
    });
}

fn outlives_at_each_step(victim: Victim) {
    in_sandbox(|options| {
        let table = Table { victim, ..Table::for_mirrors(options)? };
        let (mut guest, mut kills) = (Guest::boot_local(&table.rig, "web", "", "")?, 0);
        let moments = ["block-dirty-bitmap-add", "job-pause", "block-dirty-bitmap-merge"];
        for moment in moments.map(|command| After(Qmp(command))) {
            let survivor = table.trial(guest, (Source, moment, Stage::Uncommitted), &mut kills);
            guest = survivor.with_context(|| format!("{moment:?}"))?.context("it is dead")?;
            ensure!(guest.home == "a", "it has moved, after {moment:?}");
        }
        ensure!(kills == 3, "only {kills} kills found their process");
        table.migrate(&mut guest, "b").map(drop)
    });
}

#[test]
fn a_seeding_leaves_nothing_if_its_sources_agent_dies() {
    outlives_at_each_step(Victim::Agent(Source));
}

#[test]
fn a_seeding_leaves_nothing_if_its_sources_libvirtd_dies() {
    outlives_at_each_step(Victim::Libvirtd(Source));
}

#[test]
fn a_seeding_leaves_nothing_if_its_destinations_qemu_dies() {
    outlives_at_each_step(Victim::Qemu(Destination));
}

/// As a backup that is pulled from the domain has it.
#[test]
fn the_mirror_copies_everything_if_qemus_nbd_server_is_taken() {
    in_sandbox(|options| {
        let table = Table::for_mirrors(options)?;
        let (rig, mut guest) = (&table.rig, Guest::boot_local(&table.rig, "web", "", "")?);
        let server = r#"{"addr": {"type": "unix", "data": {"path": "'$home'/other"}}}"#;
        rig.script(
            "a",
            &format!(
                "home=$(echo /var/lib/libvirt/qemu/domain-*-web)
                 virsh qemu-monitor-command web --return-value nbd-server-start '{server}'"
            ),
        )?;
        table.at(&guest, ("a", Before(SUSPEND)), |release| {
            rig.script("a", "test -S /var/lib/libvirt/qemu/domain-*-web/other")?;
            Ok(release.send(true)?)
        })?;
        ensure!(rig.settle("web")? == Some("b"), "{:?}", table.last_move("web"));
        guest.home = "b";
        guest.check_at_rest(rig)
    });
}

#[test]
fn a_local_disk_goes_to_a_host_of_the_last_release_and_comes_back() {
    in_sandbox(|options| {
        let released = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../target/released/decant");
        let released = released.canonicalize().context("run `make released`")?;
        let decant = Path::new(decant_lab::sandbox::DIRECTORY).join("decant");
        let script = format!(
            r#"#!/bin/sh
               [ "$1 $(uname -n)" = 'agent b' ] || exec {} "$@"
               exec {} "$@""#,
            options.decant.display(),
            released.display()
        );
        fs::write(&decant, script)?;
        fs::set_permissions(&decant, fs::Permissions::from_mode(0o755))?;
        let table = Table::for_mirrors(Options { decant, ..options })?;
        let agent = table.rig.testbed.host("b").agent.pid().context("it has no agent")?;
        ensure!(fs::read_link(format!("/proc/{agent}/exe"))? == released);
        let mut guest = Guest::boot_local(&table.rig, "web", "", "")?;
        ["b", "a"].into_iter().try_for_each(|to| table.migrate(&mut guest, to).map(drop))
    });
}
