//! What a domain's NICs are plugged into, so that it is sent only to a host that has the same.

use std::fmt;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::VmSpec;

/// The key in a domain's [`VmSpec::settings`].
const SETTING: &str = "networks";

/// Something on a host that a NIC can be plugged into.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Network {
    /// A bridge, or the parent of a macvtap, by the kernel's name for it.
    Device(String),
    /// One of libvirt's networks, which must be active.
    Libvirt(String),
}

impl Network {
    /// The device's or the network's name.
    pub fn name(&self) -> &String {
        let (Self::Device(name) | Self::Libvirt(name)) = self;
        name
    }

    /// Whether it is named like a guest's own end of a NIC. A host has hundreds of those, so none is
    /// reported, and none is asked for.
    pub fn is_guest_port(&self) -> bool {
        const PREFIXES: [&str; 4] = ["vnet", "tap", "macvtap", "veth"];
        matches!(self, Self::Device(name) if PREFIXES.iter().any(|it| name.starts_with(it)))
    }
}

impl fmt::Display for Network {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Device(name) => write!(f, "bridge or network device `{name}`"),
            Self::Libvirt(name) => write!(f, "active libvirt network `{name}`"),
        }
    }
}

impl VmSpec {
    /// What a domain needs on any host that it is to run on. An agent of 39a7c91 does not say.
    pub fn networks(&self) -> Vec<Network> {
        let listed = self.settings.get(SETTING).filter(|_| self.vmm == crate::LIBVIRT);
        listed.and_then(|it| Vec::deserialize(it).ok()).unwrap_or_default()
    }

    /// The same domain, which needs these.
    pub fn with_networks(mut self, networks: &[Network]) -> Self {
        if !networks.is_empty() {
            self.settings[SETTING] = serde_json::json!(networks);
        }
        self
    }
}
