//! QEMU's own events, which libvirt passes on. They tell why a guest has stopped, where libvirt's state
//! blames any stop on the migration whose job is open.

use serde_json::Value;

use crate::message::{Message, Procedure};
use crate::xdr::{Decoder, Encoder, Malformed};
use crate::{Connection, Domain, Error};

const REGISTER: Procedure = Procedure::qemu(4);
pub(crate) const QEMU_EVENT: Procedure = Procedure::qemu(6);

/// One of QMP's events.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct QemuEvent {
    /// Such as `GUEST_PANICKED`.
    pub name: String,
    /// `null` if the event has none.
    pub data: Value,
}

impl QemuEvent {
    pub(crate) fn decode(message: &Message) -> Result<Self, Malformed> {
        let mut body = Decoder::new(&message.body);
        let (_callback, _domain, name) = (body.u32()?, Domain::decode(&mut body)?, body.string()?);
        let (_seconds, _micros, has_data) = (body.u64()?, body.u32()?, body.u32()? != 0);
        let data = if has_data { body.bytes()? } else { b"null" };
        Ok(Self { name, data: serde_json::from_slice(data).unwrap_or_default() })
    }
}

impl Connection {
    /// Asks for the domain's events of those names. See [`Self::take_qemu_events`].
    pub fn subscribe_to_qemu(&mut self, domain: &Domain, names: &[&str]) -> Result<(), Error> {
        const REGEX: u32 = 1;
        let of_domain = Encoder::default().u32(1).fixed(&domain.encode().finish());
        let pattern = format!("^({})$", names.join("|"));
        self.call(REGISTER, of_domain.u32(1).bytes(pattern).u32(REGEX)).map(drop)
    }

    /// Reads every event that libvirtd has queued for this connection.
    pub fn catch_up(&mut self, domain: &Domain) -> Result<(), Error> {
        // libvirtd's main loop sends the events that it has before it reads the second call.
        (0..2).try_for_each(|_| self.is_active(domain).map(drop))
    }

    /// Presses the power button, and has libvirt reset the guest once that has powered off.
    pub fn reboot_by_button(&mut self, domain: &Domain) -> Result<(), Error> {
        const REBOOT: Procedure = Procedure::remote(27);
        const ACPI_POWER_BUTTON: u32 = 1;
        self.call(REBOOT, domain.encode().u32(ACPI_POWER_BUTTON)).map(drop)
    }
}
