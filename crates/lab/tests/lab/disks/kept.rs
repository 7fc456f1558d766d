//! What no move may destroy or leave to be started on: other files, checkpoints, and the guest itself.

use anyhow::{Result, ensure};
use decant_api::Phase;
use decant_domain::Libvirt;
use decant_hold::Point;
use decant_lab::testbed::Testbed;
use decant_libvirt::{Domain, Uuid};
use serde_json::json;

use super::{BY_STREAM, Hosts, LOCAL, MIB};
use crate::qemu::in_sandbox;

impl Hosts {
    /// Runs a script among a host's local files.
    pub(super) fn locally(&self, host: &str, script: &str) -> Result<String> {
        self.0.script(host, &format!("cd {LOCAL}; {script}"))
    }

    /// Asks `b` for the place of a disk whose file is named for its format.
    fn rehearse_copy(&self, format: &str, is_encrypted: bool) -> Result<()> {
        let expected = json!({
            "kind": "vacant", "format": format, "bytes": 4 * MIB, "is_encrypted": is_encrypted,
            "original": { "kind": "unmarked" },
        });
        let image = json!({ "path": format!("{LOCAL}/{format}"), "expected": expected });
        self.0.testbed.host("b").enter(|| {
            let host = Libvirt { local_directories: vec![LOCAL.into()], ..Libvirt::default() };
            let web = Domain { name: "web".into(), uuid: Uuid([1; 16]) };
            Ok(host.rehearse_disks(&web, &[serde_json::from_value(image)?], &[]).map(drop)?)
        })
    }

    /// Stops the domain, and fails unless its image then has a sound bitmap for the checkpoint.
    fn expect_stored_bitmap(&self, (host, name): (&str, &str), image: &str) -> Result<()> {
        self.0.virsh(host, &format!("destroy --graceful {name}"))?;
        let info = self.0.run(host, &format!("qemu-img info {image}"))?;
        ensure!(info.contains("monday") && !info.contains("in-use"), "{info}");
        Ok(())
    }
}

/// Runs of data of uneven lengths make QEMU's requests queue for a buffer that is too small.
#[test]
fn a_guest_outlives_cancels_of_its_disks_copy() {
    in_sandbox(|options| {
        let hosts = Hosts::start(options)?;
        hosts.locally(
            "a",
            "qemu-img create -f qcow2 web 256M
             for n in $(seq 0 127); do echo write -P 9 $((n * 2))M $((n * 7 % 30 * 64 + 64))k; done |
                 qemu-io web",
        )?;
        hosts.boot_with("web", &format!("{LOCAL}/web"), "", "")?;
        hosts.start_agents(&["web"])?;
        let Testbed { api, runtime, .. } = &*hosts.0.testbed;
        (0..20).try_for_each(|_| {
            let id = hosts.send_at("web", 16 * MIB)?;
            runtime.block_on(api.cancel(id))?;
            hosts.expect_failure(id, &[]).map(drop)
        })
    });
}

#[test]
fn a_place_that_holds_anything_is_kept_or_refuses_the_move() {
    in_sandbox(|options| {
        let hosts = Hosts::start(options)?;
        let overlay = "qemu-img create -f qcow2 -F raw -b data $it; qemu-io -c 'write -z 0 1M' $it";
        let data_file = "qemu-img create -f qcow2 -o data_file=$PWD/$it.raw $it 1G
                         qemu-io -c 'write -P 7 0 1M' $it";
        let mounted = "qemu-img convert -O qcow2 data $it; mount -n --bind $it $it";
        let places = [
            ("zeroed", overlay, false, Some("holds other data")),
            ("zeroed-vouched", overlay, true, None),
            ("split", data_file, false, Some("in other files")),
            ("split-vouched", data_file, true, None),
            ("mounted", mounted, true, Some("holds other data")),
        ];
        hosts.locally("b", "head -c 2M /dev/urandom >data; truncate -s 1G data")?;
        for (name, script, is_vouched, _) in places {
            hosts.boot(name, 1)?;
            hosts.locally("b", &format!("it={name}; {script}"))?;
            if is_vouched {
                hosts.define_on_b_too(name)?;
            }
        }
        let sums = || hosts.locally("b", "for it in *; do head -c 4M $it | md5sum; done");
        let before = sums()?;
        hosts.start_agents(&places.map(|it| it.0))?;
        for (name, _, _, reason) in places {
            match reason {
                None => hosts.migrate(name, "b")?,
                Some(reason) => {
                    let refusal = hosts.send(name, "b", None).unwrap_err().to_string();
                    assert!(refusal.contains(reason), "{name}: {refusal}");
                }
            }
        }
        let after = sums()?;
        for sum in before.lines() {
            assert!(after.matches(sum).count() >= before.matches(sum).count(), "a file is lost");
        }
        Ok(())
    });
}

#[test]
fn an_image_that_no_agent_can_make_takes_a_copy_only_while_it_is_blank() {
    in_sandbox(|options| {
        let hosts = Hosts::start(options)?;
        let key = "--object secret,id=key,data=word";
        let qcow2 = "-f qcow2 -o encrypt.format=luks,encrypt.key-secret=key,encrypt.iter-time=1";
        let luks = "-f luks -o key-secret=key,iter-time=1";
        for (format, making, opening) in [
            ("qcow2", qcow2, "driver=qcow2,encrypt.key-secret=key"),
            ("raw", luks, "driver=luks,key-secret=key"),
            ("vmdk", "-f vmdk", "driver=vmdk"),
        ] {
            hosts.0.retry("an image", || {
                hosts.locally("b", &format!("qemu-img create {key} {making} {format} 4M"))
            })?;
            hosts.rehearse_copy(format, format != "vmdk")?;
            let image = format!("--image-opts {opening},file.filename={format}");
            hosts.locally("b", &format!("qemu-io {key} -c 'write 3M 4k' {image}"))?;
            let refusal = hosts.rehearse_copy(format, format != "vmdk").unwrap_err().to_string();
            assert!(refusal.contains("holds other data"), "{refusal}");
        }
        for (making, reason) in
            [("qcow2 2M", "has 2097152 bytes"), ("-F raw -b raw qcow2 4M", "lies on")]
        {
            hosts.0.retry("an image", || {
                hosts.locally("b", &format!("qemu-img create {key} {qcow2} {making}"))
            })?;
            let refusal = hosts.rehearse_copy("qcow2", true).unwrap_err().to_string();
            assert!(refusal.contains(reason), "{refusal}");
        }
        hosts.locally("b", "qemu-img create -f vmdk -o subformat=monolithicFlat vmdk 4M")?;
        let refusal = hosts.rehearse_copy("vmdk", false).unwrap_err().to_string();
        assert!(refusal.contains("in other files"), "{refusal}");
        Ok(())
    });
}

#[test]
fn a_slice_that_begins_within_its_file_is_copied() {
    in_sandbox(|options| {
        let hosts = Hosts::start(options)?;
        let domains = [("one", ""), ("two", BY_STREAM)];
        for (name, metadata) in domains {
            hosts.locally("a", &format!("head -c 4M /dev/urandom >{name}"))?;
            let disk = format!(
                "<driver type='raw'/><source file='{LOCAL}/{name}'>
                   <slices><slice type='storage' offset='{MIB}' size='{MIB}'/></slices>
                 </source>"
            );
            hosts.boot_from(name, ("file", &disk), metadata, "")?;
        }
        hosts.start_agents(&domains.map(|it| it.0))?;
        for (name, _) in domains {
            let sum = format!("dd status=none if={name} bs=1M skip=1 count=1 | md5sum");
            let before = hosts.locally("a", &sum)?;
            hosts.migrate(name, "b")?;
            assert_eq!(hosts.locally("b", &sum)?, before);
        }
        Ok(())
    });
}

#[test]
fn a_move_fails_if_a_full_disk_has_no_room_for_the_bitmaps_that_it_hands_over() {
    in_sandbox(|options| {
        let hosts = Hosts::start(options)?;
        let (rig, disk) = (&hosts.0, format!("{LOCAL}/web"));
        rig.run("a", &format!("mount -n -t tmpfs -o size=20M,mode=777 local {LOCAL}"))?;
        hosts.make_disk("web", 1)?;
        // So the guest reaches the image through a filter.
        let xml = format!("<driver type='qcow2' copy_on_read='on'/><source file='{disk}'/>");
        hosts.boot_from("web", ("file", &xml), "", "")?;
        rig.virsh("a", "checkpoint-create-as web monday")?;
        hosts.locally("a", "! cat /dev/zero >filler")?;
        hosts.start_agents(&["web"])?;
        let failure = hosts.expect_failure(hosts.send("web", "b", None)?, &[])?.failure.unwrap();
        assert!(failure.message.contains("could not store the bitmap"), "{failure:?}");
        hosts.locally("a", "rm filler")?;
        hosts.migrate("web", "b")?;
        hosts.expect_stored_bitmap(("b", "web"), &disk)
    });
}

#[test]
fn a_checkpoint_outlasts_a_stream_that_is_cancelled() {
    in_sandbox(|options| {
        let hosts = Hosts::start(options)?;
        let (rig, disk) = (&hosts.0, format!("{LOCAL}/web"));
        hosts.locally("a", "qemu-img create -f qcow2 web 1M")?;
        hosts.boot_with("web", &disk, BY_STREAM, "")?;
        rig.virsh("a", "checkpoint-create-as web monday")?;
        hosts.start_agents(&["web"])?;
        let heal = rig.testbed.host("b").with_link(|link| link.slow(None, 0.001))?;
        rig.testbed.holds()?.hold("web", Point::Precopy)?;
        let id = hosts.send("web", "b", Some(MIB))?;
        rig.retry("RAM to be sent", || {
            ensure!(rig.virsh("a", "domjobinfo web")?.contains("Memory processed"));
            Ok(())
        })?;
        rig.testbed.runtime.block_on(rig.testbed.api.cancel(id))?;
        heal()?;
        assert_eq!(hosts.expect_failure(id, &[])?.phase, Phase::Cancelled);
        hosts.expect_stored_bitmap(("a", "web"), &disk)
    });
}

#[test]
fn a_disk_is_not_parted_from_a_reader_that_has_it_by_another_path() {
    in_sandbox(|options| {
        let hosts = Hosts::start(options)?;
        hosts.locally("a", "truncate -s 1M web; ln web alias; chmod 666 web")?;
        for (name, file, more) in
            [("writer", "alias", "<shareable/>"), ("web", "web", "<readonly/><shareable/>")]
        {
            let disk = format!("<driver type='raw'/><source file='{LOCAL}/{file}'/>{more}");
            hosts.boot_from(name, ("file", &disk), "", "")?;
        }
        hosts.locally("b", "truncate -s 1M web")?;
        hosts.start_agents(&["writer", "web"])?;
        let refusal = hosts.send("web", "b", None).unwrap_err().to_string();
        assert!(refusal.contains("a copy would part them"), "{refusal}");
        Ok(())
    });
}

#[test]
fn a_copy_into_a_given_file_is_flushed_though_its_disk_ignores_flushes() {
    in_sandbox(|options| {
        let hosts = Hosts::start(options)?;
        hosts.0.script(
            "b",
            &format!("mkfs.ext4 -q /var/disk 64M; mount -n -o loop /var/disk {LOCAL}"),
        )?;
        hosts.locally("b", "truncate -s 4M web; sync -f web")?;
        let sum = hosts.locally("a", "head -c 4M /dev/urandom | tee web | md5sum")?;
        let disk = format!("<driver type='raw' cache='unsafe'/><source file='{LOCAL}/web'/>");
        hosts.boot_from("web", ("file", &disk), "", "")?;
        hosts.define_on_b_too("web")?;
        hosts.start_agents(&["web"])?;
        hosts.migrate("web", "b")?;
        // Only what has reached the disk would outlast the power.
        let cut = "cp /var/disk /var/cut; mkdir /var/after; mount -n -o loop /var/cut /var/after";
        assert_eq!(hosts.0.script("b", &format!("{cut}; md5sum </var/after/web"))?, sum);
        Ok(())
    });
}
