//! `decant vm check`, which needs no fleet.

use std::fs;
use std::process::{Command, Output};

use serde_json::Value;

const WEB: &str = include_str!("../../../libvirt/tests/web.xml");

fn check(files: &[Vec<u8>], more: &[&str]) -> Output {
    let directory = tempfile::tempdir().unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_decant"));
    command.current_dir(&directory).args(["vm", "check", "--json"]);
    for (name, contents) in files.iter().enumerate() {
        fs::write(directory.path().join(name.to_string()), contents).unwrap();
        command.arg(name.to_string());
    }
    command.args(more).output().unwrap()
}

#[test]
fn each_file_gets_its_carrier_and_the_reasons() {
    let device = |xml: &str| WEB.replace("</devices>", &format!("{xml}</devices>")).into_bytes();
    let own_socket = "<serial type='unix'><source mode='bind' path='/tmp/console'/></serial>";
    let script = "<interface type='ethernet'><script path='/srv/x'/></interface>";
    let cases: [(Vec<u8>, _, _); 11] = [
        (WEB.into(), "decant", ""),
        (format!("\u{feff}{}", WEB.replace('\n', "\r\n")).into(), "decant", ""),
        (device("<interface type='network'><source network='default'/></interface>"), "decant", ""),
        (device(own_socket), "decant", "trust_peers"),
        (device(&own_socket.replace("/tmp/console", "/etc/shadow")), "libvirt", "/etc/shadow"),
        (device(script), "libvirt", "script"),
        (WEB.replace("/srv/vms/web.qcow2", "/etc/shadow").into(), "libvirt", "/etc/shadow"),
        (WEB.replace("/usr/bin/qemu-system-x86_64", "/bin/sh").into(), "libvirt", "`emulators`"),
        (device("<hostdev mode='subsystem' type='pci'/>"), "none", "device of its host's"),
        ("<network/>".into(), "none", "no <domain>"),
        (WEB.encode_utf16().flat_map(u16::to_le_bytes).chain([0xff]).collect(), "none", "UTF-8"),
    ];
    let output = check(&cases.clone().map(|it| it.0), &[]);
    assert!(output.status.success(), "{output:?}");
    let list: Vec<Value> = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(list.len(), cases.len());
    for (index, (found, (_, carrier, words))) in list.iter().zip(cases).enumerate() {
        assert_eq!(
            (&found["file"], &found["carrier"]),
            (&index.to_string().into(), &carrier.into())
        );
        let reasons = found["reasons"].to_string();
        assert!(reasons.contains(words) && words.is_empty() == (reasons == "[]"), "{found}");
    }
}

#[test]
fn a_file_that_cannot_be_read_is_bad_input() {
    let output = check(&[WEB.into()], &["missing.xml"]);
    assert_eq!((output.status.code(), output.stdout.len()), (Some(2), 0));
    assert!(String::from_utf8_lossy(&output.stderr).contains("missing.xml"));
}
