//! The attach protocol, by which an agent drives a VMM that was written for decant.
//!
//! A VMM reads its [`Launch`], maps the RAM file, creates a userfaultfd and calls [`serve`].
//! `docs/attach-protocol.md` has the bytes, for VMMs in other languages.

mod client;
pub mod message;
mod server;

use std::io;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

pub(crate) use client::Client;
pub use server::{Machine, Server, serve};

const VARIABLE: &str = "DECANT_LAUNCH";

/// The threads whose names begin with this are the ones that the throttle stops.
pub const VCPU_THREAD: &str = "vcpu";

/// What an agent tells a VMM that it starts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Launch {
    /// The VM's name.
    pub name: String,
    /// The RAM file, at its full size.
    pub ram: PathBuf,
    /// Whether the guest comes from another host instead of booting.
    pub incoming: bool,
    /// The id of the migration that brings an incoming guest.
    #[serde(default)]
    pub migration: Option<String>,
    /// This copy's epoch. Of two copies of a VM, the one launched with the higher is the newer.
    #[serde(default)]
    pub epoch: u64,
    /// The VM's settings, which only the VMM understands.
    pub settings: serde_json::Value,
    /// The Unix socket on which the VMM must listen.
    pub socket: PathBuf,
}

impl Launch {
    /// Reads the launch parameters from the environment.
    pub fn from_env() -> io::Result<Self> {
        let text = std::env::var(VARIABLE).map_err(|_| {
            io::Error::other(format!("{VARIABLE} is not set: this program is started by an agent"))
        })?;
        Ok(serde_json::from_str(&text)?)
    }
}
