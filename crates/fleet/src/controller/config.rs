//! The controller's configuration file.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use decant_http::SideRuntime;
use decant_trust::{Identity, Principal};
use serde::Deserialize;

use super::Error;
use crate::store::{EtcdConfig, Store};

/// What `decant controller --config` reads.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The address of the controller's API.
    pub listen: SocketAddr,
    /// The embedded store's file.
    pub store: Option<PathBuf>,
    /// Instead of `store`, the etcd that this controller shares with others.
    // Lets another controller take over: in 4.3 to 4.6 s, in five takeovers. Off because it needs
    // an etcd cluster, and migrations outlive a controller anyway. Turn it on if a rollout must go
    // on when the controller's machine is lost. See journal/fencing.md.
    pub etcd: Option<EtcdConfig>,
    /// The OpenStack whose compute hosts this controller drains.
    // Lets drains and rollouts empty compute hosts, through Nova. Off because it needs an
    // administrator's credentials. Set it on every controller of a fleet that has such hosts. See
    // journal/nova-drains.md.
    pub openstack: Option<crate::openstack::Config>,
    /// The program, with its arguments, that patches and reboots the host named in `DECANT_HOST`.
    // Lets a rollout run with nobody saying `rollout done`; the time saved was not measured. Off
    // because each site patches in its own way. Set it once a script can patch a host and end with
    // its reboot. See journal/fencing.md.
    #[serde(default)]
    pub patch_hook: Vec<String>,
    /// The same, to install the patch before the host is drained. `patch_hook` then only reboots it.
    // Shortens the time for which a host holds spare memory, and so the night. Off because it changes
    // a host under its VMs. Set it for patches that take effect at the reboot. See
    // journal/unattended-rollouts.md, which has its gain.
    #[serde(default)]
    pub install_hook: Vec<String>,
    /// The same, to check a patched host. It returns to service only if this exits with 0.
    // Catches what the doctor cannot, such as a bridge with no uplink. Off because each site has its
    // own. Set it for any rollout that nobody watches. See journal/unattended-rollouts.md.
    #[serde(default)]
    pub check_hook: Vec<String>,
    /// A program that holds a rollout for as long as it fails, such as a check of Ceph's health.
    // Keeps hosts in service while something else depends on them. Off because each site has its own
    // dependencies. Set it if hosts also serve storage. See journal/host-steps.md.
    #[serde(default)]
    pub gate_hook: Vec<String>,
    /// A program that gets each event on its standard input, as a line of JSON.
    // Lets a site page someone, or power-cycle a host that has failed. Off because each site has its
    // own tools. Set it for any rollout that nobody watches. See journal/host-steps.md.
    #[serde(default)]
    pub event_hook: Vec<String>,
    /// Where the hook's runs are recorded. It comes from the command line.
    #[serde(skip)]
    pub hook_dir: PathBuf,
    /// The `decant` program and this file. With them, a hook whose controller has died tells the next
    /// leader of its end, by [`post_hook_ends`](super::post_hook_ends).
    #[serde(skip)]
    pub courier: Option<[PathBuf; 2]>,
    /// A certificate directory for the controller.
    pub certs: Option<PathBuf>,
    /// Does without TLS, so that whoever reaches the API may do anything.
    // Spares making certificates; no gain was measured for the API. Off because anyone who reaches
    // it could destroy any VM. Turn it on only in a lab whose agents have it too. No journal entry
    // discusses it.
    #[serde(default)]
    pub plaintext: bool,
}

impl Config {
    /// Reads a TOML file.
    pub fn load(path: &Path) -> Result<Self, Error> {
        let bad = |cause: String| Error::Config(format!("{}: {cause}", path.display()));
        let text = std::fs::read_to_string(path).map_err(|error| bad(error.to_string()))?;
        let config = toml::from_str(&text).map_err(|error| bad(error.to_string()))?;
        let courier = std::env::current_exe().ok().map(|program| [program, path.into()]);
        Ok(Self { hook_dir: path.with_extension("hooks"), courier, ..config })
    }

    pub(super) fn store(&self) -> Result<Store, Error> {
        match (&self.store, &self.etcd) {
            (Some(file), None) => Ok(Store::embedded(file)?),
            (None, Some(etcd)) => Ok(Store::etcd_on(etcd, SideRuntime::start("etcd"))?),
            _ => Err(Error::Config("give either `store` or an `[etcd]` table".into())),
        }
    }

    /// The controller's certificate, or `None` without TLS.
    pub fn identity(&self) -> Result<Option<Identity>, Error> {
        match (&self.certs, self.plaintext) {
            (Some(dir), false) => Ok(Some(Identity::load(dir)?.require(&Principal::controller())?)),
            (None, true) => Ok(None),
            _ => Err(Error::Config("give either `certs` or `plaintext = true`".into())),
        }
    }
}
