//! A domain's UEFI variables and TPM state outlast its move.

use std::fs;

use anyhow::{Result, ensure};
use decant_api::{MigrationEngine, Parameters, Postcopy, VmState};
use decant_lab::libvirt::Rig;
use decant_lab::testbed::Options;

use crate::arrival::{CARRIERS, move_to_b, send, shared, start_bare, start_with_tpm, with_swtpm};
use crate::qemu::in_sandbox;

const NVRAM: &str = "/var/lib/libvirt/qemu/nvram";

/// Firmware that counts in the first word of its flash, and halts if that is not what it last wrote.
/// With 60 KiB of flash below it, that word is the first of the code segment.
fn counting_firmware() -> Vec<u8> {
    let code: [&[u8]; 9] = [
        b"\x2e\xa1\0\0",         // mov ax, [cs:0]
        b"\x2e\x3b\x06\0\0",     // again: cmp ax, [cs:0]
        b"\x75\x13",             // jne halt
        b"\x40",                 // inc ax
        b"\x2e\xc6\x06\0\0\x40", // the chip's command to program
        b"\x2e\xa3\0\0",         // mov [cs:0], ax
        b"\x2e\xc6\x06\0\0\xff", // its command to read
        b"\xeb\xe6",             // jmp again
        b"\xf4",                 // halt: hlt
    ];
    let mut image = code.concat();
    image.resize(4096, 0);
    // The reset vector jumps to the start.
    image[0xff0..0xff3].copy_from_slice(b"\xe9\x0d\xf0");
    image
}

/// Starts that firmware on `a`, and gives the file of its flash.
pub fn start_counting(
    rig: &Rig,
    name: &str,
    carrier: MigrationEngine,
    format: &str,
) -> Result<String> {
    let ([raw, code, template], file) = (
        ["raw", "code", "template"].map(|it| shared(&format!("{name}.{it}"))),
        format!("{NVRAM}/{name}"),
    );
    fs::write(&raw, counting_firmware())?;
    start_bare(rig, name, carrier, "")?;
    let os = format!(
        "<loader readonly='yes' type='pflash' format='{format}'>{code}</loader>\
         <nvram template='{template}' format='{format}'>{file}</nvram></os><features><acpi/></features>"
    );
    let restart = format!(
        r#"qemu-img convert -f raw -O {format} {raw} {code}; qemu-img create -f {format} {template} 60k
           virsh destroy {name}; virsh dumpxml {name} | sed "s|</os>|{os}|" >/var/flash.xml
           virsh define /var/flash.xml; virsh start {name}"#
    );
    rig.script("a", &restart)?;
    expect_counting(rig, "a", &file).map(|()| file)
}

/// The count that the domain's next start on that host would find.
fn stored_count(rig: &Rig, host: &str, file: &str) -> Result<String> {
    rig.script(
        host,
        &format!("qemu-img convert -U -O raw {file} /var/flat; od -An -N2 -d /var/flat"),
    )
}

pub fn expect_counting(rig: &Rig, host: &str, file: &str) -> Result<()> {
    let digest = || rig.run(host, &format!("md5sum {file}"));
    // A guest that is moved in the middle of a write makes that one before it looks.
    (0..3).try_for_each(|_| {
        let before = digest()?;
        rig.retry("the guest to count on", || {
            ensure!(digest()? != before, "it has halted");
            Ok(())
        })
    })
}

fn assert_flash_arrives_under(suite: &str, formats: &[&str]) {
    in_sandbox(|options| {
        let rig = Rig::start(2, 10.0, Options { debian: vec![suite.into()], ..options })?;
        rig.testbed.start_agents()?;
        for (carrier, format) in formats.iter().flat_map(|format| CARRIERS.map(|it| (it, format))) {
            let name = &format!("paused{}{format}", carrier as u8);
            let file = start_counting(&rig, name, carrier, format)?;
            rig.virsh("a", &format!("suspend {name}"))?;
            let count = stored_count(&rig, "a", &file)?;
            move_to_b(&rig, name, carrier)?;
            assert_eq!(rig.settle_as(name, VmState::Paused)?, Some("b"));
            assert_eq!(stored_count(&rig, "b", &file)?, count, "{name}");
            rig.virsh("b", &format!("resume {name}"))?;
            expect_counting(&rig, "b", &file)?;
            rig.virsh("b", &format!("destroy {name}"))?;
        }
        Ok(())
    });
}

#[test]
fn a_paused_domain_has_its_uefi_variables_stored_under_debian_12() {
    assert_flash_arrives_under("bookworm", &["raw"]);
}

#[test]
fn a_paused_domain_has_its_uefi_variables_stored_under_debian_13() {
    assert_flash_arrives_under("trixie", &["raw", "qcow2"]);
}

#[test]
fn a_paused_domain_has_its_uefi_variables_stored_under_debian_testing() {
    assert_flash_arrives_under("forky", &["qcow2"]);
}

/// The guest notices a loss only if it was paused between two writes, so it is moved several times.
#[test]
fn uefi_variables_that_are_written_under_qemus_stream_arrive() {
    in_sandbox(|options| {
        let rig = Rig::start(2, 10.0, options)?;
        let file = start_counting(&rig, "web", MigrationEngine::Libvirt, "raw")?;
        rig.testbed.start_agents()?;
        rig.settle("web")?;
        for to in ["b", "a"].repeat(3) {
            let ended = rig.await_end(rig.send("web", to, Postcopy::Never)?)?;
            assert_eq!(rig.settle("web")?, Some(to), "{ended:?}");
            expect_counting(&rig, to, &file)?;
        }
        Ok(())
    });
}

#[test]
fn a_guest_stays_if_its_uefi_variables_cannot_be_written() {
    in_sandbox(|options| {
        let rig = Rig::start(2, 10.0, options)?;
        let file = start_counting(&rig, "web", MigrationEngine::Decant, "raw")?;
        // A file with holes needs space to be overwritten, as any does on btrfs.
        let fill = format!(
            "mount -n --mkdir -t tmpfs -o size=4k full {NVRAM}
             fallocate -l 4k {NVRAM}/filler; truncate -s 60k {file}"
        );
        rig.script("b", &fill)?;
        rig.testbed.start_agents()?;
        let ended =
            rig.await_end(send(&rig, "web", MigrationEngine::Decant, Parameters::default())?)?;
        let failure = ended.failure.expect("it has moved without its variables");
        assert!(failure.message.contains("No space left"), "{failure:?}");
        assert_eq!(rig.settle("web")?, Some("a"));
        Ok(())
    });
}

#[test]
fn a_tpm_state_that_is_shared_unknown_to_libvirt_bars_the_move() {
    in_sandbox(|options| {
        let rig = Rig::start(2, 10.0, with_swtpm(options))?;
        let server = shared("states");
        for host in ["a", "b"] {
            let mount = format!(
                "mkdir -pm 777 /var/tpm {server}; mount -n --mkdir --bind {server} /var/states"
            );
            rig.script(host, &mount)?;
        }
        let tpm = "<tpm model='tpm-tis'><backend type='emulator' version='2.0'>\
                   <source type='file' path='/var/states/web'/></backend></tpm>";
        start_bare(&rig, "web", MigrationEngine::Libvirt, tpm)?;
        rig.testbed.start_agents()?;
        rig.settle("web")?;
        // The second time the setting is there, but libvirtd has not read it.
        let list = "sed -i \"/^shared_filesystems/s|]|, '/var/states']|\" /etc/libvirt/qemu.conf";
        for step in ["true", list] {
            rig.hosts().iter().try_for_each(|host| rig.script(host, step).map(drop))?;
            let refusal = rig.send("web", "b", Postcopy::Never).unwrap_err().to_string();
            assert!(refusal.contains("shared_filesystems"), "{refusal}");
            rig.settle("web")?;
        }
        rig.run("a", &format!("grep -q {CERTIFIED} /var/states/web"))?;

        rig.script("b", "umount -n /var/states; chmod 777 /var/states")?;
        move_to_b(&rig, "web", MigrationEngine::Libvirt)?;
        rig.run("b", &format!("grep -q {CERTIFIED} /var/states/web")).map(drop)
    });
}

/// Names the issuer of a TPM's certificates. The blank state that Prepare makes has none.
const CERTIFIED: &str = "swtpm-localca";

#[test]
fn a_tpm_state_is_saved_before_libvirt_overwrites_it() {
    in_sandbox(|options| {
        let rig = Rig::start(2, 10.0, with_swtpm(options))?;
        let state = start_with_tpm(&rig, "web", MigrationEngine::Decant, true)?;
        let xml = shared("web.xml");
        rig.script("a", &format!("virsh dumpxml --inactive web >{xml}"))?;
        let own =
            format!("virsh define {xml}; virsh start web; virsh destroy web; cp {state} /var/old");
        rig.script("b", &own)?;
        rig.testbed.start_agents()?;
        move_to_b(&rig, "web", MigrationEngine::Decant)?;
        assert_eq!(rig.settle("web")?, Some("b"));
        let saved = "/var/lib/libvirt/decant/files/*permall.decant-old-*";
        rig.script("b", &format!("cmp /var/old {saved}"))?;
        rig.script("b", &format!("grep -q {CERTIFIED} {state}"))?;
        let keeps_none = r#"test -z "$(find /var/lib/libvirt -name '*permall*')""#;
        rig.retry("the source to keep no keys", || rig.script("a", keeps_none).map(drop))
    });
}

#[test]
fn state_that_only_the_definition_has_bars_the_move() {
    in_sandbox(|options| {
        let rig = Rig::start(2, 10.0, with_swtpm(options))?;
        start_with_tpm(&rig, "tpm", MigrationEngine::Decant, true)?;
        start_counting(&rig, "uefi", MigrationEngine::Decant, "raw")?;
        let rescue = r"for it in tpm uefi; do virsh destroy $it
            virsh dumpxml $it | sed '/<tpm /,/<\/tpm>/d; /<loader/d; /<nvram/d' >/var/rescue.xml
            virsh create /var/rescue.xml; done";
        rig.script("a", rescue)?;
        // This one is to get a TPM at its next start, and has no state to lose.
        start_bare(&rig, "new", MigrationEngine::Decant, "")?;
        let add = r#"virsh dumpxml --inactive new |
            sed "s|</devices>|<tpm><backend type='emulator'/></tpm>&|" >/var/new.xml; virsh define /var/new.xml"#;
        rig.script("a", add)?;
        rig.testbed.start_agents()?;
        move_to_b(&rig, "new", MigrationEngine::Decant)?;
        let vms = rig.testbed.runtime.block_on(rig.testbed.api.vms())?;
        for name in ["tpm", "uefi"] {
            let spec = &vms.iter().find(|it| it.spec.name == name).expect("it is listed").spec;
            assert!(
                spec.engine().is_none() && format!("{spec:?}").contains("left behind"),
                "{spec:?}"
            );
        }
        Ok(())
    });
}
