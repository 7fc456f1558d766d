//! libvirt's RPC, spoken on its Unix socket, and the domain XML that travels in it.
//!
//! The phases of a migration (Begin, Prepare, Perform, Finish, Confirm) are private in libvirt's C
//! API, but they are the wire protocol between its versions. So decant links no libvirt library.
//! Numbers and layouts are those of libvirt's `remote_protocol.x` and `virnetprotocol.x`.

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

mod backends;
mod calls;
pub mod capabilities;
mod checkpoint;
mod cloud;
mod connection;
mod control;
mod cookie;
pub mod disks;
pub mod files;
mod guest_state;
mod huge_pages;
mod labels;
mod managed_save;
pub mod message;
pub mod network_disks;
mod networks;
pub mod processors;
mod qemu_events;
mod secrets;
mod status;
mod stream;
mod types;
pub mod vetting;
mod virtlockd;
mod writer;
pub mod xdr;
mod xml;

use std::io;
use std::path::PathBuf;

pub use crate::backends::{BackendSocket, ServedDevice};
pub use crate::calls::{Begun, XmlView};
pub use crate::connection::{CleanEnd, Connection};
pub use crate::cookie::{cookie_statistics, perform_cookie, rewrite_cookie};
pub use crate::cookie::{with_bitmaps_of, with_copied_disks, with_definition, with_lock_state};
pub use crate::guest_state::Flash;
pub use crate::qemu_events::QemuEvent;
pub use crate::status::{LongJob, Status};
pub use crate::stream::Prepared;
pub use crate::types::{Domain, JobStats, Lifecycle, Parameter, PauseReason, State, Uuid, flags};
pub use crate::virtlockd::LeaseOwner;
pub use crate::xml::DomainXml;

/// Why libvirt did not do as asked.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Nothing listens on the socket.
    #[error("cannot reach libvirtd at {0}: {1}")]
    Unreachable(PathBuf, io::Error),
    /// The connection broke or timed out, and is closed. The call may yet take effect.
    #[error("the connection to libvirtd was lost: {0}")]
    Disconnected(io::Error),
    /// libvirt answered with an error.
    #[error("libvirt says: {message}")]
    Refused {
        /// A `virErrorNumber`.
        code: i32,
        /// libvirt's own words.
        message: String,
    },
    /// QEMU answered a monitor command with an error.
    #[error("QEMU says: {0}")]
    Monitor(String),
    /// The answer cannot be decoded.
    #[error("libvirtd's answer is malformed: {0}")]
    Malformed(#[from] xdr::Malformed),
    /// The XML cannot be parsed, or is no domain's.
    #[error("the domain's XML is malformed: {0}")]
    Xml(String),
}

impl Error {
    /// Whether libvirt says that it has no such domain (`VIR_ERR_NO_DOMAIN`).
    pub fn is_no_domain(&self) -> bool {
        matches!(self, Self::Refused { code: 42, .. })
    }

    /// Whether libvirt has given up waiting for the domain's job (`VIR_ERR_OPERATION_TIMEOUT`).
    pub fn is_timeout(&self) -> bool {
        matches!(self, Self::Refused { code: 68, .. })
    }

    /// Whether libvirt says that the domain's state forbids the call (`VIR_ERR_OPERATION_INVALID`).
    pub fn is_invalid(&self) -> bool {
        matches!(self, Self::Refused { code: 55, .. })
    }

    /// The lease that virtlockd has refused (`VIR_ERR_RESOURCE_BUSY`). It does not say who has it.
    pub fn busy_lease(&self) -> Option<&str> {
        let Self::Refused { code: 87, message } = self else { return None };
        // The message is in the daemon's language.
        let is_quote = |it| "'\"«»‘’“”„".contains(it);
        Some(message.split_once(is_quote)?.1.rsplit_once(is_quote)?.0.trim())
    }

    /// Whether sanlock has refused a lease because this host has it already.
    pub fn holds_sanlock_lease(&self) -> bool {
        let Self::Refused { message, .. } = self else { return false };
        message.contains("Failed to acquire lock") && message.contains("File exists")
    }
}
