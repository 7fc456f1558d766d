//! A guest's I/O ports, by QEMU's human monitor. Some devices have no other handle.

use decant_libvirt::{Connection, Domain, Error};
use serde_json::json;

pub struct Ports<'a>(pub &'a mut Connection, pub &'a Domain);

impl Ports<'_> {
    /// The first port of QEMU's region of that name, if the guest's firmware has mapped it.
    pub fn find(&mut self, region: &str) -> Result<Option<u16>, Error> {
        Ok(first_port(&self.command("info mtree -f")?, region))
    }

    pub fn read_word(&mut self, port: u16) -> Result<u16, Error> {
        let answer = self.command(&format!("i /h {port:#x}"))?;
        let digits = answer.trim_end().rsplit_once("= 0x").map(|(_, digits)| digits);
        let word = digits.and_then(|digits| u16::from_str_radix(digits, 16).ok());
        word.ok_or(Error::Monitor(answer))
    }

    pub fn write_word(&mut self, port: u16, word: u16) -> Result<(), Error> {
        self.command(&format!("o /h {port:#x} {word:#x}")).map(drop)
    }

    pub fn write_byte(&mut self, port: u16, byte: u8) -> Result<(), Error> {
        self.command(&format!("o /b {port:#x} {byte:#x}")).map(drop)
    }

    fn command(&mut self, line: &str) -> Result<String, Error> {
        let answer =
            self.0.qmp(self.1, "human-monitor-command", json!({ "command-line": line }))?;
        Ok(answer.as_str().unwrap_or_default().into())
    }
}

/// A line of the map is like `0000000000000600-0000000000000603 (prio 0, i/o): acpi-evt`.
fn first_port(map: &str, region: &str) -> Option<u16> {
    map.lines().find_map(|line| {
        let (range, name) = line.trim().split_once("i/o): ")?;
        let first = u16::from_str_radix(range.split_once('-')?.0, 16).ok()?;
        (name == region).then_some(first)
    })
}
