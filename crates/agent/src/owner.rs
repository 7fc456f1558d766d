//! Tells this agent's VMMs from those of other agents on its kernel, as a lab has.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::getxattr;

use crate::config::Config;

/// An extended attribute of each RAM file whose copy has an entry. It holds [`Owner::mark`].
pub const LISTED_BY: &str = "trusted.decant.listed";

/// An agent, as the owner of RAM files.
#[derive(Clone, Debug, Default)]
pub struct Owner {
    name: String,
    /// The network namespace, and the address if that is on loopback. No two agents have the same.
    place: String,
    /// Whether this is a real host, on which every VMM of decant's is this agent's.
    has_kernel_alone: bool,
    memory_dir: PathBuf,
}

impl Owner {
    pub fn new(config: &Config) -> Self {
        let network =
            |process| fs::read_link(format!("/proc/{process}/ns/net")).unwrap_or_default();
        let address = config.listen.ip().is_loopback().then(|| config.listen.to_string());
        Self {
            name: config.name.clone(),
            has_kernel_alone: address.is_none() && network("self") == network("1"),
            place: format!("{} {}", network("self").display(), address.unwrap_or_default()),
            memory_dir: config.memory_dir.clone(),
        }
    }

    pub fn has_kernel_alone(&self) -> bool {
        self.has_kernel_alone
    }

    /// What this agent writes on its RAM files. The name is only for people, since it can be changed.
    pub fn mark(&self) -> String {
        format!("{} {}", self.name, self.place)
    }

    /// Whether a RAM file is this agent's, wherever it is.
    pub fn owns(&self, ram: &Path) -> bool {
        let Ok(file) = ram.metadata() else { return false };
        let is_deleted_from_here = || {
            file.nlink() == 0 && self.memory_dir.metadata().is_ok_and(|it| it.dev() == file.dev())
        };
        let is_marked_here = |mark: Vec<u8>| mark.ends_with(format!(" {}", self.place).as_bytes());
        self.has_kernel_alone
            || attribute(ram, LISTED_BY).map_or_else(is_deleted_from_here, is_marked_here)
    }
}

pub fn attribute(file: &Path, name: &str) -> Option<Vec<u8>> {
    // The most that Linux allows.
    let mut value = vec![0; 64 << 10];
    let length = getxattr(file, name, &mut value[..]).ok()?;
    Some(value[..length].into())
}

#[cfg(test)]
impl Owner {
    pub fn of_real_host() -> Self {
        Self { has_kernel_alone: true, ..Self::default() }
    }
}
