//! Keeps the reply to a dead libvirtd's last command from its successor.
//!
//! QEMU gives that reply to whoever has its monitor by then. A libvirtd that is starting takes it for
//! the answer to its own first command, and kills the guest. While disks are copied over a slow or
//! broken link, a command such as `stop` takes long enough for that.

use std::time::Duration;

use decant_vmm::qemu::Monitor;

use super::{Error, Record};
use crate::carrier::sockets::private_directory;
use crate::{DomainQemu, Libvirt};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// How long the next libvirtd is kept waiting for a QEMU that does not answer.
const REPLY_TIMEOUT: Duration = Duration::from_secs(300);

/// Waits for libvirtd to exit, until the passage `is_over`. Then takes QEMU's monitor, which serves
/// one client at a time, until that has answered a later command.
pub fn take_late_reply(
    libvirt: &Libvirt,
    record: &Record,
    is_over: impl Fn() -> bool,
) -> Result<(), Error> {
    let mut connection = libvirt.connect()?;
    while connection.wait_for_event(POLL_INTERVAL).is_ok() {
        if is_over() {
            return Ok(());
        }
    }
    if let Some(qemu) = DomainQemu::find(&record.domain()?)?.filter(|it| it.identity == record.qemu)
    {
        Monitor::connect(&private_directory(&qemu.process)?.join("monitor.sock"), REPLY_TIMEOUT)?;
    }
    Ok(())
}
