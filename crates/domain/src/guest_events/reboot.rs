//! Carries a pending `virsh reboot` to the destination.
//!
//! Without a guest agent, libvirt reboots by pressing the power button, and notes that it must reset the
//! guest at its next power-off. No migration carries that note, and only a Reboot call makes one. So the
//! destination calls Reboot while the guest is still paused, and takes the second press back.

use decant_libvirt::{Connection, Domain, Error};

use super::ports::Ports;
use crate::storage::network::samples::before_samples;

/// Goes in the guest's state, before any samples. To libvirt it is part of a cookie, and says nothing.
pub const NOTE: &str = "<?decant reboot?>";

/// In ACPI's PM1 status register. Writing the bit clears it.
const POWER_BUTTON: u16 = 1 << 8;

pub fn is_noted(state: &[u8], is_streamed: bool) -> bool {
    before_samples(state, is_streamed).ends_with(NOTE.as_bytes())
}

/// A machine with no PM1 register sees the button twice.
pub fn make_pending(connection: &mut Connection, domain: &Domain) -> Result<(), Error> {
    let mut ports = Ports(connection, domain);
    let unpressed = match ports.find("acpi-evt")? {
        Some(status) => (ports.read_word(status)? & POWER_BUTTON == 0).then_some(status),
        None => None,
    };
    ports.0.reboot_by_button(domain)?;
    // QEMU presses the button before it takes another command.
    unpressed.map_or(Ok(()), |status| ports.write_word(status, POWER_BUTTON))
}
