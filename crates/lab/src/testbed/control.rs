//! A testbed's controllers and their store. They run beside the router.

use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;
use decant_trust::Principal;

use super::link::{Heal, ROUTER, become_router, drop_packets};
use super::{Daemon, Options, Store, Trust};
use crate::sandbox::DIRECTORY;

pub(super) const REPLICAS: u16 = 3;
const FIRST_PORT: u16 = 7300;
/// Controllers share an address, so each runs in a group of its own, by which its packets are
/// known.
const FIRST_GROUP: u32 = 7300;

/// The control plane.
pub struct Control {
    /// The controllers.
    pub controllers: Vec<Daemon>,
    /// The members of etcd, if that is the store.
    pub etcd: Vec<Daemon>,
}

impl Control {
    pub(super) fn start(options: &Options, trust: &Trust) -> Result<Self> {
        let (controllers, members) = match options.store {
            Store::Embedded => (1, 0),
            Store::Etcd => (REPLICAS, REPLICAS),
        };
        std::fs::create_dir_all(Self::disks())?;
        let control = Self {
            etcd: (0..members).map(|index| member(index, options)).collect::<Result<_>>()?,
            controllers: (0..controllers)
                .map(|index| controller(index, options, trust))
                .collect::<Result<_>>()?,
        };
        control.daemons().try_for_each(|(_, daemon)| daemon.start())?;
        Ok(control)
    }

    /// Starts a control plane with no testbed round it. The calling thread joins its network.
    pub(crate) fn start_alone(options: &Options) -> Result<(Self, Trust)> {
        become_router()?;
        std::fs::create_dir_all(&options.logs)?;
        let trust = Trust::new(options.plaintext)?;
        Ok((Self::start(options, &trust)?, trust))
    }

    /// A controller's API, for threads that the testbed's starter starts.
    pub const fn address(index: u16) -> SocketAddr {
        SocketAddr::new(IpAddr::V4(ROUTER), FIRST_PORT + index)
    }

    /// Every controller's API.
    pub fn addresses(&self) -> Vec<SocketAddr> {
        (0..).zip(&self.controllers).map(|(index, _)| Self::address(index)).collect()
    }

    /// Holds all that the store keeps: the file `embedded`, or a directory `mN` for each member.
    pub fn disks() -> PathBuf {
        Path::new(DIRECTORY).join("store")
    }

    /// The file of the embedded store.
    pub fn embedded_store() -> PathBuf {
        Self::disks().join("embedded")
    }

    /// Where a member of etcd takes clients.
    pub(super) fn client_url(index: u16) -> String {
        format!("http://127.0.0.1:{}", 2379 + 10 * index)
    }

    /// Where it takes its peers.
    pub fn peer_url(index: u16) -> String {
        format!("http://127.0.0.1:{}", 2380 + 10 * index)
    }

    /// Every process, with what to call it.
    pub fn daemons(&self) -> impl Iterator<Item = (String, &Daemon)> {
        let named = |kind: &'static str| move |(index, daemon)| (format!("{kind} {index}"), daemon);
        let etcd = self.etcd.iter().enumerate().map(named("etcd member"));
        etcd.chain(self.controllers.iter().enumerate().map(named("controller")))
    }

    /// Kills every controller, and returns whether any ran.
    pub fn kill_controllers(&self) -> Result<bool> {
        self.controllers.iter().try_fold(false, |any, daemon| Ok(daemon.kill()? || any))
    }

    /// Drops all that one controller sends to etcd.
    pub fn cut_from_etcd(&self, index: usize) -> Result<Heal<'static>> {
        cut(index, "ip daddr 127.0.0.1")
    }

    /// Drops all that one controller sends to agents.
    pub fn cut_from_agents(&self, index: usize) -> Result<Heal<'static>> {
        cut(index, "oifname != lo")
    }

    /// Starts the controllers that do not run.
    pub fn start_controllers(&self) -> Result<()> {
        self.controllers.iter().try_for_each(Daemon::start)
    }
}

fn controller(index: u16, options: &Options, trust: &Trust) -> Result<Daemon> {
    let endpoints: Vec<_> = (0..REPLICAS).map(Control::client_url).collect();
    let mut config = match options.store {
        Store::Embedded => {
            toml::toml! { store = (Control::embedded_store().display().to_string()) }
        }
        Store::Etcd => toml::toml! { etcd.endpoints = endpoints },
    };
    config.insert("listen".into(), Control::address(index).to_string().into());
    config.insert("patch_hook".into(), options.patch_hook.clone().into());
    // The last release refuses these keys.
    let hooks = [("install_hook", &options.install_hook), ("check_hook", &options.check_hook)];
    for (key, hook) in hooks.into_iter().filter(|(_, hook)| !hook.is_empty()) {
        config.insert(key.into(), hook.clone().into());
    }
    trust.configure(&mut config, &Principal::controller())?;
    let config = (Path::new(DIRECTORY).join(format!("controller{index}.toml")), config);
    let log = options.log_file(&format!("_controller{index}"));
    let daemon = Daemon::new(&options.decant, "controller", config, log)?;
    daemon.set_group(FIRST_GROUP + u32::from(index));
    Ok(daemon)
}

/// A socket that has been closed has no group, yet the kernel goes on sending what was written to
/// it. So its port is remembered.
fn cut(controller: usize, packets: &str) -> Result<Heal<'static>> {
    let group = FIRST_GROUP as usize + controller;
    drop_packets(&format!(
        "set ports {{ type inet_service; flags dynamic; }}
         chain sent {{
             type filter hook output priority 0
             meta skgid != {group} accept
             meta skgid {group} {packets} add @ports {{ tcp sport }}
             {packets} tcp sport @ports drop
         }}"
    ))
}

fn member(index: u16, options: &Options) -> Result<Daemon> {
    let cluster: Vec<_> =
        (0..REPLICAS).map(|it| format!("m{it}={}", Control::peer_url(it))).collect();
    let (clients, peers) = (Control::client_url(index), Control::peer_url(index));
    let mut command = Command::new("etcd");
    command.args(["--name", &format!("m{index}"), "--initial-cluster", &cluster.join(",")]);
    command.arg("--data-dir").arg(Control::disks().join(format!("m{index}")));
    command.args(["--listen-client-urls", &clients, "--advertise-client-urls", &clients]);
    command.args(["--listen-peer-urls", &peers, "--initial-advertise-peer-urls", &peers]);
    command.env("GOMAXPROCS", "2");
    Daemon::of(command, "install etcd-server", options.log_file(&format!("_etcd{index}")))
}
