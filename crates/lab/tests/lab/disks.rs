//! Local disks that a move copies: their space, their partial copies, and the files that they leave.

mod bases;
mod fleet;
mod kept;
mod seeds;

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, ensure};
use decant_api::controller::MigrateVm;
use decant_api::disks::{Expected, Image};
use decant_api::{Migration, MigrationEngine, MigrationId, Parameters, Phase};
use decant_domain::{Libvirt, set_aside_files};
use decant_lab::history::Harm;
use decant_lab::libvirt::Rig;
use decant_lab::testbed::{Libvirtd, Options, Testbed};
use decant_libvirt::{Domain, Uuid};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use crate::qemu::in_sandbox;

const LOCAL: &str = "/var/lib/libvirt/images";
const MIB: u64 = 1 << 20;
const BY_STREAM: &str = "<d:engine xmlns:d='urn:decant:engine'>libvirt</d:engine>";

/// Two hosts with local storage. Their domains have no OS, and so write nothing.
struct Hosts(Rig);

impl Hosts {
    fn start(options: Options) -> Result<Self> {
        let rig = Rig::start(2, 10.0, options)?;
        rig.hosts()
            .iter()
            .try_for_each(|it| rig.run(it, &format!("mkdir -p {LOCAL}")).map(drop))?;
        Ok(Self(rig))
    }

    /// Gives `b` only that much local storage, until it reboots.
    fn with_room(self, size: &str) -> Result<Self> {
        self.0.run("b", &format!("mount -n -t tmpfs -o size={size},mode=777 local {LOCAL}"))?;
        Ok(self)
    }

    /// Makes a qcow2 image of 1 GiB on `a`, as `virt-install` does, with that much data.
    fn make_disk(&self, name: &str, data_mib: u64) -> Result<()> {
        let (path, data) = (format!("{LOCAL}/{name}"), "/run/data");
        self.0.run("a", &format!("dd if=/dev/urandom of={data} bs=1M count={data_mib}"))?;
        self.0
            .run("a", &format!("qemu-img create -f qcow2 -o preallocation=metadata {path} 1G"))?;
        self.0.run("a", &format!("qemu-img convert -n -f raw -O qcow2 {data} {path}")).map(drop)
    }

    /// Starts a domain on `a`. `metadata` and `os` are added to those elements.
    fn boot_with(&self, name: &str, disk: &str, metadata: &str, os: &str) -> Result<()> {
        let disk = format!("<driver type='qcow2'/><source file='{disk}'/>");
        self.boot_from(name, ("file", &disk), metadata, os)
    }

    /// The same, with a disk's type, and the XML of its driver and source.
    fn boot_from(
        &self,
        name: &str,
        (kind, disk): (&str, &str),
        metadata: &str,
        os: &str,
    ) -> Result<()> {
        let machine = if self.0.has_debian_12() { "7.2" } else { "10.0" };
        let xml = format!(
            "<domain type='qemu'><name>{name}</name><memory unit='MiB'>64</memory>
               <metadata>{metadata}</metadata>
               <os><type machine='pc-q35-{machine}'>hvm</type>{os}</os><features><acpi/></features>
               <devices>
                 <disk type='{kind}'>{disk}<target dev='vda' bus='virtio'/></disk>
               </devices>
             </domain>"
        );
        let file = Libvirtd::shared_directory().join(name).with_extension("xml");
        fs::write(&file, xml)?;
        self.0.virsh("a", &format!("define {}", file.display()))?;
        self.0.virsh("a", &format!("start {name}")).map(drop)
    }

    fn boot(&self, name: &str, data_mib: u64) -> Result<()> {
        self.make_disk(name, data_mib)?;
        self.boot_with(name, &format!("{LOCAL}/{name}"), "", "")
    }

    fn define_on_b_too(&self, name: &str) -> Result<()> {
        let file = Libvirtd::shared_directory().join(name).with_extension("xml");
        fs::write(&file, self.0.virsh("a", &format!("dumpxml --inactive {name}"))?)?;
        self.0.virsh("b", &format!("define {}", file.display())).map(drop)
    }

    fn start_agents(&self, names: &[&str]) -> Result<()> {
        self.0.testbed.start_agents()?;
        names.iter().try_for_each(|name| self.expect_on(name, "a"))
    }

    fn expect_on(&self, name: &str, host: &str) -> Result<()> {
        let found = self.0.settle(name)?;
        ensure!(found == Some(host), "{name} is on {found:?}, not on {host}");
        Ok(())
    }

    fn send(&self, name: &str, to: &str, bandwidth: Option<u64>) -> Result<MigrationId> {
        let parameters = Some(Parameters { bandwidth, ..Parameters::default() });
        let request = MigrateVm { destination: Some(to.into()), parameters };
        Ok(self.0.testbed.insist(async |api| api.migrate_vm(name, &request).await)?.id)
    }

    fn migrate(&self, name: &str, to: &str) -> Result<()> {
        let ended = self.0.await_end(self.send(name, to, None)?)?;
        ensure!(ended.phase == Phase::Completed, "{ended:?}");
        self.expect_on(name, to)
    }

    /// Starts a copy to `b` that would take minutes, and waits until some of it is there.
    fn send_slowly(&self, name: &str) -> Result<MigrationId> {
        self.send_at(name, MIB)
    }

    fn send_at(&self, name: &str, bandwidth: u64) -> Result<MigrationId> {
        let id = self.send(name, "b", Some(bandwidth))?;
        self.0.retry("the copy to begin", || {
            let partial = self.files("b")?.into_iter().find(|it| it.contains(".decant-partial-"));
            ensure!(self.space_of("b", &partial.context("there is no partial copy")?)? > MIB);
            Ok(id)
        })
    }

    /// Waits until a move has failed, and has left `b` only with those files.
    fn expect_failure(&self, id: MigrationId, files: &[&str]) -> Result<Migration> {
        let ended = self.0.await_end(id)?;
        ensure!(ended.phase != Phase::Completed, "{ended:?}");
        self.0.retry("the partial copy to go", || {
            let left = self.files("b")?;
            ensure!(left == files, "b has {left:?}");
            Ok(())
        })?;
        self.expect_on(&ended.vm, "a").map(|()| ended)
    }

    /// The names of a host's local files.
    fn files(&self, host: &str) -> Result<Vec<String>> {
        Ok(self.0.run(host, &format!("ls -A {LOCAL}"))?.lines().map(String::from).collect())
    }

    fn space_of(&self, host: &str, name: &str) -> Result<u64> {
        let path = format!("{LOCAL}/{name}");
        self.0.testbed.host(host).enter(|| Ok(fs::metadata(path)?.blocks() * 512))
    }

    /// Waits until a host lists that many files as set aside, and gives their paths.
    fn set_aside(&self, host: &str, count: usize) -> Result<Vec<String>> {
        self.0.retry("files to be set aside", || {
            let files = self.0.testbed.host(host).enter(|| Ok(set_aside_files()?))?;
            ensure!(files.len() == count, "{host} has {files:?}");
            Ok(files.iter().map(|it| it.path.display().to_string()).collect())
        })
    }

    fn assert_same_image(&self, (host, path): (&str, &str), expected: &str) -> Result<()> {
        self.0.run(host, &format!("qemu-img compare -U {path} {expected}")).map(drop)
    }
}

#[test]
fn a_disk_with_no_room_is_refused_by_the_dry_run_and_the_move_and_takes_none() {
    in_sandbox(|options| {
        let hosts = Hosts::start(options)?.with_room("100M")?;
        hosts.boot("big", 120)?;
        hosts.start_agents(&["big"])?;
        let plan = hosts.0.testbed.insist(async |api| api.drain_plan("a").await)?;
        assert!(plan.moves.is_empty(), "{plan:?}");
        let refusal = hosts.send("big", "b", None).unwrap_err().to_string();
        assert!(plan.blockers[0].reason.contains("has 95 MiB of disk to spare"), "{plan:?}");
        let to_b = MigrateVm { destination: Some("b".into()), parameters: None };
        let rehearsed = hosts.0.testbed.insist(async |api| api.plan_move("big", &to_b).await);
        for words in [&rehearsed.unwrap_err().to_string(), &refusal] {
            assert!(
                words.contains("not enough space") && words.contains("100 MiB free"),
                "{words}"
            );
        }
        assert_eq!(hosts.files("b")?, [""; 0]);
        hosts.expect_on("big", "a")
    });
}

#[test]
fn disks_that_fit_only_one_at_a_time_are_not_both_promised_or_taken() {
    in_sandbox(|options| {
        let hosts = Hosts::start(options)?.with_room("100M")?;
        ["one", "two"].iter().try_for_each(|name| hosts.boot(name, 60))?;
        hosts.start_agents(&["one", "two"])?;
        let plan = hosts.0.testbed.insist(async |api| api.drain_plan("a").await)?;
        assert_eq!((plan.moves.len(), plan.blockers.len()), (1, 1), "{plan:?}");

        // At this rate it takes a minute, and has written next to nothing when the other asks.
        hosts.send("one", "b", Some(MIB))?;
        let refusal = hosts.send("two", "b", None).unwrap_err().to_string();
        assert!(refusal.contains("booked for other disks"), "{refusal}");
        Ok(())
    });
}

#[test]
fn a_disk_stays_thin_and_comes_back_with_nothing_overwritten() {
    goes_and_comes_back("");
}

#[test]
fn by_qemus_stream_a_disk_stays_thin_and_comes_back_with_nothing_overwritten() {
    goes_and_comes_back(BY_STREAM);
}

fn goes_and_comes_back(metadata: &str) {
    in_sandbox(|options| {
        let hosts = Hosts::start(options)?.with_room("100M")?;
        let rig = &hosts.0;
        hosts.make_disk("web", 8)?;
        let (disk, vars) = (format!("{LOCAL}/web"), "/var/lib/libvirt/qemu/nvram/web.fd");
        let original = Libvirtd::shared_directory().join("original").display().to_string();
        rig.run("a", &format!("qemu-img convert -O qcow2 {disk} {original}"))?;
        let uefi = format!(
            "<loader readonly='yes' type='pflash'>/usr/share/OVMF/OVMF_CODE_4M.fd</loader>
             <nvram template='/usr/share/OVMF/OVMF_VARS_4M.fd'>{vars}</nvram>"
        );
        hosts.boot_with("web", &disk, metadata, &uefi)?;
        // As `virsh undefine --keep-nvram` leaves them.
        rig.run("b", &format!("cp /usr/share/OVMF/OVMF_VARS_4M.ms.fd {vars}"))?;
        hosts.start_agents(&["web"])?;

        hosts.migrate("web", "b")?;
        assert!(hosts.space_of("b", "web")? < 16 * MIB);
        let saved = &hosts.set_aside("b", 1)?[0];
        rig.run("b", &format!("cmp {saved} /usr/share/OVMF/OVMF_VARS_4M.ms.fd"))?;
        let left = hosts.set_aside("a", 1)?.remove(0);
        assert_eq!(hosts.files("a")?.len(), 1);
        // The image's name says whose it was.
        assert!(left.starts_with(&format!("{disk}.decant-old-")), "{left}");
        let log = std::fs::read_to_string(rig.testbed.host("a").agent.log())?;
        assert!(!log.contains("giving a disk back"), "no QEMU needs what is left");

        hosts.migrate("web", "a")?;
        hosts.assert_same_image(("a", &left), &original)?;
        hosts.assert_same_image(("a", &disk), &original)?;
        rig.virsh("a", "destroy web")?;
        rig.virsh("a", "start web").map(drop)
    });
}

/// So it is once a VM has been lost after it ran on `b`, and is then started on `a`.
#[test]
fn a_file_that_the_destinations_definition_names_is_set_aside_with_its_data() {
    in_sandbox(|options| {
        let hosts = Hosts::start(options)?;
        let (rig, disk) = (&hosts.0, format!("{LOCAL}/web"));
        hosts.boot("web", 1)?;
        hosts.define_on_b_too("web")?;
        let original = Libvirtd::shared_directory().join("original").display().to_string();
        rig.run("a", &format!("qemu-img convert -U -O qcow2 {disk} {original}"))?;
        rig.run("b", &format!("qemu-img create -f qcow2 {disk} 1G"))?;
        rig.script("b", &format!("qemu-io -c 'write -P 7 0 2M' {disk}"))?;
        hosts.start_agents(&["web"])?;
        hosts.migrate("web", "b")?;
        hosts.assert_same_image(("b", &disk), &original)?;
        rig.script("b", &format!("qemu-io -c 'read -P 7 0 2M' {disk}.decant-old-*")).map(drop)
    });
}

/// No marker fits beside a device, or beside a file that is mounted by itself.
#[test]
fn a_shared_disk_that_takes_no_marker_is_not_copied_onto_itself() {
    in_sandbox(|options| {
        let hosts = Hosts::start(options)?;
        let (rig, shared) = (&hosts.0, Libvirtd::shared_directory().display().to_string());
        let script = |host, text: &str| rig.script(host, &format!("cd {shared}; {text}"));
        // The device goes with its last user.
        script(
            "a",
            "head -c 4M /dev/urandom >data; cp data file; cp data block
             device=$(losetup --find --show block); exec 8<$device; losetup -d $device
             stat -c '0x%t 0x%T' $device >numbers; sleep infinity >/dev/null 2>&1 &",
        )?;
        for host in rig.hosts() {
            script(host, &format!("mknod {LOCAL}/block b $(cat numbers)"))?;
            script(host, &format!("touch {LOCAL}/file; mount -n --bind file {LOCAL}/file"))?;
        }
        for (kind, key) in [("block", "dev"), ("file", "file")] {
            let disk = format!("<driver type='raw'/><source {key}='{LOCAL}/{kind}'/>");
            hosts.boot_from(kind, (kind, &disk), "", "")?;
            hosts.define_on_b_too(kind)?;
        }
        hosts.start_agents(&["block", "file"])?;
        ["block", "file"].into_iter().try_for_each(|name| {
            let refusal = hosts.send(name, "b", None).unwrap_err().to_string();
            assert!(refusal.contains("the source's own file or device"), "{refusal}");
            script("a", &format!("cmp data {name}")).map(drop)
        })
    });
}

/// Each host has its own loop device on one file, which it knows by its own name. So DRBD looks.
#[test]
fn a_shared_device_with_no_name_is_not_copied_onto_itself() {
    in_sandbox(|options| {
        let hosts = Hosts::start(options)?;
        let (rig, shared) = (&hosts.0, Libvirtd::shared_directory().display().to_string());
        let script = |host, text: &str| rig.script(host, &format!("cd {shared}; {text}"));
        let disks = [("full", "urandom"), ("blank", "zero")];
        for (name, contents) in disks {
            script("a", &format!("head -c 4M /dev/{contents} | tee {name}.before >{name}"))?;
            for host in rig.hosts() {
                // The device goes with its last user.
                let attach = format!(
                    "ln {name} {name}.{host}; device=$(losetup --find --show {name}.{host})
                     exec 8<$device; losetup -d $device
                     mknod {LOCAL}/{name} b $(stat -c '0x%t 0x%T' $device)
                     sleep infinity >/dev/null 2>&1 &"
                );
                script(host, &attach)?;
            }
            let disk = format!("<driver type='raw'/><source dev='{LOCAL}/{name}'/>");
            hosts.boot_from(name, ("block", &disk), "", "")?;
            hosts.define_on_b_too(name)?;
        }
        hosts.start_agents(&disks.map(|it| it.0))?;
        disks.into_iter().try_for_each(|(name, _)| {
            let refusal = hosts.send(name, "b", None).unwrap_err().to_string();
            assert!(refusal.contains("may be the source's own device"), "{refusal}");
            script("a", &format!("cmp {name}.before {name}")).map(drop)
        })
    });
}

#[test]
fn an_order_as_the_last_releases_controller_passes_it_on_takes_no_place_that_exists() {
    in_sandbox(|options| {
        let (hosts, path) = (Hosts::start(options)?, format!("{LOCAL}/web"));
        let expected = Expected::Vacant {
            format: "raw".into(),
            bytes: MIB,
            thin_bytes: None,
            allocation: None,
            is_encrypted: false,
            original: None,
            original_holds_data: false,
            base: None,
            is_flat: false,
            below: None,
            meets_own_definition: false,
            can_seed: false,
            lineage: Vec::new(),
        };
        let images = [Image::new((&path).into(), expected)];
        hosts.0.testbed.host("b").enter(|| {
            let host = Libvirt { local_directories: vec![LOCAL.into()], ..Libvirt::default() };
            let web = Domain { name: "web".into(), uuid: Uuid([1; 16]) };
            host.rehearse_disks(&web, &images, &[])?;
            fs::File::create(&path)?.set_len(MIB)?;
            let refusal = host.rehearse_disks(&web, &images, &[]).unwrap_err().to_string();
            assert!(refusal.contains("upgrade the controller"), "{refusal}");
            Ok(())
        })
    });
}

#[test]
fn a_sector_that_the_source_cannot_read_fails_the_move_and_is_among_the_causes_given() {
    in_sandbox(|options| {
        let hosts = Hosts::start(options)?;
        let script = |text: String| hosts.0.script("a", &text);
        script(format!("mkfs.ext4 -q /var/disk 64M; mount -n -o loop /var/disk {LOCAL}"))?;
        script(format!("dd if=/dev/urandom of={LOCAL}/web bs=1M count=16 conv=fsync"))?;
        let disk = format!("<driver type='raw' cache='none'/><source file='{LOCAL}/web'/>");
        hosts.boot_from("web", ("file", &disk), "", "")?;
        hosts.start_agents(&["web"])?;
        script(format!("truncate -s 12M /var/disk; losetup -c $(findmnt -no SOURCE {LOCAL})"))?;
        let failure = hosts.expect_failure(hosts.send("web", "b", None)?, &[])?.failure.unwrap();
        assert!(failure.message.contains("the source's disk"), "{failure:?}");
        Ok(())
    });
}

#[test]
fn a_disk_is_not_parted_from_its_internal_snapshots() {
    in_sandbox(|options| {
        let hosts = Hosts::start(options)?;
        hosts.boot("web", 1)?;
        hosts.0.virsh("a", "snapshot-create-as web monday --no-metadata")?;
        hosts.start_agents(&["web"])?;
        let plan = hosts.0.testbed.insist(async |api| api.drain_plan("a").await)?;
        assert!(plan.moves.is_empty(), "{plan:?}");
        let refusal = hosts.send("web", "b", None).unwrap_err().to_string();
        assert!(refusal.contains("internal snapshots"), "{refusal}");
        hosts.0.virsh("a", "qemu-monitor-command web --hmp delvm monday")?;
        hosts.migrate("web", "b")
    });
}

#[test]
fn what_the_last_release_left_is_set_aside_unless_someone_has_written_to_it() {
    in_sandbox(|options| {
        let hosts = Hosts::start(options)?;
        hosts.0.testbed.host("b").enter(|| {
            let claim = |name: &str, is_written_since: bool| {
                let path = format!("{LOCAL}/{name}");
                fs::write(&path, name)?;
                let file = fs::metadata(&path)?;
                let [born, modified] = [file.created()?, file.modified()?]
                    .map(|it| it.duration_since(UNIX_EPOCH).unwrap().as_nanos() as u64);
                let (place, sealed) =
                    (format!("{} {born}", file.ino()), modified - u64::from(is_written_since));
                let origin = json!([name, 1]);
                anyhow::Ok(json!({
                    "path": path, "place": place, "uuid": "1", "sealed": sealed, "origin": origin,
                }))
            };
            let claims = json!([claim("left", false)?, claim("reused", true)?]);
            fs::create_dir_all("/var/lib/libvirt/decant")?;
            Ok(fs::write("/var/lib/libvirt/decant/claims.json", claims.to_string())?)
        })?;
        hosts.boot("left", 1)?;
        hosts.start_agents(&["left"])?;
        hosts.migrate("left", "b")?;
        assert_eq!(hosts.0.read("b", &hosts.set_aside("b", 1)?[0])?, "left");
        assert_eq!(hosts.0.read("b", &format!("{LOCAL}/reused"))?, "reused");
        Ok(())
    });
}

#[test]
fn a_partial_copy_is_removed_after_a_cancel_a_crash_and_a_power_cut() {
    leaves_no_partial_copy("");
}

#[test]
fn by_qemus_stream_a_partial_copy_is_removed_after_a_cancel_a_crash_and_a_power_cut() {
    leaves_no_partial_copy(BY_STREAM);
}

fn leaves_no_partial_copy(metadata: &str) {
    in_sandbox(|options| {
        let hosts = Hosts::start(options)?;
        hosts.make_disk("web", 200)?;
        hosts.boot_with("web", &format!("{LOCAL}/web"), metadata, "")?;
        hosts.start_agents(&["web"])?;
        let Testbed { api, runtime, .. } = &*hosts.0.testbed;
        let destination = hosts.0.testbed.host("b");

        let id = hosts.send_slowly("web")?;
        runtime.block_on(api.cancel(id))?;
        hosts.expect_failure(id, &[])?;

        let id = hosts.send_slowly("web")?;
        (destination.kill_agent()?.heal)()?;
        hosts.expect_failure(id, &[])?;

        let id = hosts.send_slowly("web")?;
        let outage = destination.power_off(Harm::Crashed, None)?;
        assert_eq!(hosts.files("b")?.len(), 1);
        (outage.heal)()?;
        hosts.expect_failure(id, &[])?;
        hosts.migrate("web", "b")
    });
}

#[test]
fn a_copy_is_ended_when_others_take_its_space() {
    in_sandbox(|options| {
        let hosts = Hosts::start(options)?.with_room("400M")?;
        hosts.boot("web", 200)?;
        hosts.start_agents(&["web"])?;
        let id = hosts.send_slowly("web")?;
        // So that the copy takes no space meanwhile, and cannot be the first to find none.
        let qemu = Pid::from_raw(hosts.0.pid("b", "web")?.try_into()?).context("it has no QEMU")?;
        kill_process(qemu, Signal::STOP)?;
        hosts.0.retry("another to take the space", || {
            let free = hosts.0.run("b", &format!("stat -f -c %a {LOCAL}"))?.parse::<u64>()? * 4096;
            hosts.0.run("b", &format!("fallocate -l {} {LOCAL}/tenant", free - 5 * MIB))
        })?;
        let failure = hosts.expect_failure(id, &["tenant"])?.failure.unwrap();
        assert!(failure.message.contains("of space was left"), "{failure:?}");
        Ok(())
    });
}

#[test]
fn storage_that_libvirt_does_not_know_to_be_shared_moves_as_the_dry_run_promises() {
    in_sandbox(|options| {
        let hosts = Hosts::start(options)?;
        let rig = &hosts.0;
        rig.run("a", "sed -i /shared_filesystems/d /etc/libvirt/qemu.conf")?;
        (rig.testbed.host("a").kill_libvirtd()?.heal)()?;
        rig.await_libvirtd("a")?;
        let domains =
            [("one", "", MigrationEngine::Decant), ("two", BY_STREAM, MigrationEngine::Libvirt)];
        for (name, metadata, _) in domains {
            let disk = Libvirtd::shared_directory().join(name).display().to_string();
            rig.run("a", &format!("qemu-img create -f qcow2 {disk} 16M"))?;
            hosts.boot_with(name, &disk, metadata, "")?;
            let refusal = rig.migrate_natively(name, "a", "b").unwrap_err().to_string();
            assert!(refusal.contains("Unsafe migration"), "{refusal}");
        }

        hosts.start_agents(&["one", "two"])?;
        let plan = rig.testbed.insist(async |api| api.drain_plan("a").await)?;
        assert_eq!(plan.moves.len(), 2, "{plan:?}");
        domains.into_iter().try_for_each(|(name, _, engine)| {
            let ended = rig.await_end(hosts.send(name, "b", None)?)?;
            assert_eq!((ended.phase, ended.engine), (Phase::Completed, engine));
            hosts.expect_on(name, "b")
        })
    });
}

#[test]
fn a_domain_moves_with_61_local_disks_and_is_refused_at_once_with_more() {
    in_sandbox(|options| {
        let hosts = Hosts::start(options)?;
        let more = |index: u8| {
            let [high, low] = [index / 26, index % 26].map(|digit| char::from(b'a' + digit));
            format!(
                "<source file='{LOCAL}/{index}'/><target dev='sd{high}{low}' bus='scsi'/>
                 <address type='drive' unit='{index}'/></disk><disk type='file'>"
            )
        };
        hosts.locally("a", "for name in web $(seq 0 60); do truncate -s 1M $name; done")?;
        let disks = String::from_iter((0..61).map(more)).replacen(
            "</disk>",
            "</disk><controller type='scsi' model='virtio-scsi'/>",
            1,
        );
        hosts.boot_from(
            "web",
            ("file", &format!("{disks}<source file='{LOCAL}/web'/>")),
            "",
            "",
        )?;
        hosts.start_agents(&["web"])?;
        let refusal = hosts.send("web", "b", None).unwrap_err().to_string();
        assert!(refusal.contains("it has 62 local disks"), "{refusal}");
        assert_eq!(hosts.files("b")?, [""; 0]);
        hosts.0.virsh("a", "detach-disk web sdaa --live --config")?;
        hosts.migrate("web", "b")
    });
}
