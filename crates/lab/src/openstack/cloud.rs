//! A running OpenStack. Orders go through the `openstack` client, and the lab watches by the API.

use std::net::Ipv4Addr;

use anyhow::{Context, Result, ensure};
use serde_json::Value;

use super::node::{COMPUTES, CONTROLLER, CONTROLLER_ADDRESS, Node, SUITE};
use super::node::{proxy_uri, python_program};
use super::services::{self, NEUTRON_CONFIG};
use crate::clock;
use crate::libvirt::{Rig, side_by_side};
use crate::progress::progress;
use crate::testbed::{Daemon, Options, unpacked};

/// The Glance images that every server boots.
pub const KERNEL_IMAGE: &str = "dec00000-0000-4000-8000-000000000001";
pub const INITRD_IMAGE: &str = "dec00000-0000-4000-8000-000000000002";

/// Each server's RAM.
pub const MEMORY_MIB: u64 = 512;

/// Lets a migration end in postcopy, and several run at once.
pub const POSTCOPY: &str =
    "live_migration_permit_post_copy = true\n[DEFAULT]\nmax_concurrent_live_migrations = 0";

/// Nova copies the disks of servers that it keeps here. Its check of images fails on a kernel.
pub const LOCAL_DISKS: &str = "[DEFAULT]\ninstances_path = /var/lib/nova/instances\n\
                               [workarounds]\ndisable_deep_image_inspection = true";

/// Whom a host's Nova asks to migrate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Mover {
    /// `decant proxy`.
    Decant,
    /// libvirtd itself.
    Libvirt,
}

/// A controller and two compute hosts, with a network on which the controller has a port.
pub struct Cloud {
    /// The hosts.
    pub rig: Rig,
    /// The nova-compute of each of [`COMPUTES`].
    computes: Vec<Daemon>,
    token: String,
    http: reqwest::Client,
}

impl Cloud {
    /// Starts it, with links of `gbit`. The computes start with [`Self::configure`].
    pub fn start(gbit: f64, mut options: Options) -> Result<Self> {
        unpacked(SUITE).ok().context("OpenStack is not there: run `scripts/install-openstack`")?;
        options.debian = vec![SUITE.into()];
        let rig = Rig::start_proxied(3, gbit, options)?;
        progress("starting OpenStack, which takes a few minutes");
        side_by_side(rig.hosts(), |name| {
            let node = Node::new(&rig, name);
            node.install().and_then(|()| node.start_switch())
        })?;
        rig.testbed.start_agents()?;
        services::start(Node::new(&rig, CONTROLLER))?;
        for name in rig.hosts() {
            let agent = format!("neutron-openvswitch-agent {NEUTRON_CONFIG}");
            Node::new(&rig, name).start("neutron-agent", &agent)?;
        }

        let compute = format!(
            "setpriv --reuid nova --regid nova --init-groups {} --debug \
             --config-file /etc/nova/nova.conf --config-file /etc/nova/migration.conf",
            python_program("nova-compute", "nova.cmd.compute")
        );
        let computes = COMPUTES.map(|it| Node::new(&rig, it).daemon("nova-compute", &compute));
        let cloud = Self {
            computes: computes.into_iter().collect::<Result<_>>()?,
            token: Node::new(&rig, CONTROLLER).sh("openstack token issue -f value -c id")?,
            http: reqwest::Client::builder().no_proxy().pool_max_idle_per_host(0).build()?,
            rig,
        };
        let steps: [fn(&Self) -> Result<()>; 2] = [Self::add_images, Self::add_network];
        side_by_side(steps, |step| step(&cloud))?;
        Ok(cloud)
    }

    pub(super) fn node(&self, name: &str) -> Node<'_> {
        Node::new(&self.rig, name)
    }

    /// Runs the `openstack` client, and returns what it printed.
    pub(super) fn openstack(&self, arguments: &str) -> Result<String> {
        self.node(CONTROLLER).sh(&format!("timeout 300 openstack {arguments}"))
    }

    /// Reads from Nova's API.
    pub(super) fn nova(&self, path: &str) -> Result<Value> {
        self.call(self.http.get(format!("http://{CONTROLLER_ADDRESS}:8774/v2.1/{path}")))
    }

    /// Has Neutron send a port's traffic to a host that a migration has prepared for it.
    pub(super) fn activate_binding(&self, port: &str, host: &str) -> Result<()> {
        let path = format!("v2.0/ports/{port}/bindings/{host}/activate");
        self.call(self.http.put(format!("http://{CONTROLLER_ADDRESS}:9696/{path}"))).map(drop)
    }

    /// Restarts each compute host's Nova with its mover, and with `settings` under `[libvirt]`.
    pub(super) fn configure(&self, movers: [Mover; 2], settings: &str) -> Result<()> {
        side_by_side(COMPUTES.into_iter().zip(movers), |(host, mover)| {
            let uri = if mover == Mover::Decant { proxy_uri() } else { "qemu:///system".into() };
            let text = format!("[libvirt]\nconnection_uri = {uri}\n{settings}\n");
            self.node(host).write("nova/migration.conf", &text)?;
            self.restart_compute(host)?;
            self.reconnect_compute(host)
        })?;
        self.await_computes()?;
        if self.nova("os-hypervisors").is_ok_and(|it| it["hypervisors"][1].is_object()) {
            return Ok(());
        }
        self.node(CONTROLLER).sh("nova-manage cell_v2 discover_hosts").map(drop)
    }

    /// Kills a host's nova-compute if it runs, and returns when a new one serves.
    pub(super) fn restart_compute(&self, host: &str) -> Result<()> {
        let (_, compute) = COMPUTES.iter().zip(&self.computes).find(|it| *it.0 == host).unzip();
        let restart = || self.node(host).restart(compute.context("it is no compute host")?);
        self.await_log(host, "Join ServiceGroup membership", restart)
    }

    /// Nova 31.0.0 gets no events from its first connection to libvirt, so this breaks that one.
    pub(super) fn reconnect_compute(&self, host: &str) -> Result<()> {
        self.await_log(host, "Registering for lifecycle", || self.node(host).restart_libvirtd())
    }

    /// Nova disables a host for as long as its libvirt is away.
    pub(super) fn await_computes(&self) -> Result<()> {
        self.retry("the compute hosts to be enabled", || {
            let answer = self.nova("os-services?binary=nova-compute")?;
            let is_ready = |it: &Value| it["status"] == "enabled" && it["state"] == "up";
            ensure!((0..2).all(|index| is_ready(&answer["services"][index])), "{answer}");
            Ok(())
        })
    }

    /// Repeats `attempt` until it succeeds, at a pace that leaves OpenStack time for its work.
    pub(super) fn retry<T>(&self, what: &str, mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
        self.rig.retry(what, || attempt().inspect_err(|_| clock::sleep(0.25)))
    }

    /// Makes a port with the `number`th address of the servers' network, and returns its ID.
    pub(super) fn add_port(&self, number: u8, options: &str) -> Result<String> {
        let (mac, address) = (mac_address(number), address(number));
        self.openstack(&format!(
            "port create -f value -c id --network servers --mac-address {mac} \
             --fixed-ip ip-address={address} {options} port{number}"
        ))
    }

    /// Deletes every server, and any copy that Nova has lost track of.
    pub(super) fn delete_servers(&self) -> Result<()> {
        let list = || -> Result<Vec<Value>> {
            let answer = self.nova("servers")?;
            let servers = answer["servers"].as_array().context("Nova gave no list of servers")?;
            Ok(servers.iter().map(|it| it["id"].clone()).collect())
        };
        side_by_side(&list()?, |id| match self.openstack(&format!("server delete --wait {id}")) {
            // `--wait` returns at the status DELETED, with which Nova lists a server a little longer.
            Err(_) if !list()?.contains(id) => Ok(()),
            outcome => outcome.map(drop),
        })?;
        let destroy = "for name in $(virsh list --name); do virsh destroy $name; done";
        COMPUTES.into_iter().try_for_each(|host| self.node(host).sh(destroy).map(drop))
    }

    /// Does `act`, and waits until a host's nova-compute logs `words` once more.
    fn await_log(&self, host: &str, words: &str, act: impl FnOnce() -> Result<()>) -> Result<()> {
        let count = || self.node(host).log("nova-compute").map(|log| log.matches(words).count());
        let before = count()?;
        act()?;
        self.retry(&format!("nova-compute on {host}"), || {
            ensure!(count()? > before, "it has not logged `{words}`");
            Ok(())
        })
    }

    fn call(&self, request: reqwest::RequestBuilder) -> Result<Value> {
        let request = request.header("X-Auth-Token", &self.token);
        let request = request.header("OpenStack-API-Version", "compute 2.80");
        self.rig.testbed.runtime.block_on(async {
            let request = request.timeout(std::time::Duration::from_secs(60));
            Ok(request.send().await?.error_for_status()?.json().await?)
        })
    }

    fn add_images(&self) -> Result<()> {
        let image = |id, part| {
            let file = self.rig.images.join("linux").with_extension(part);
            format!("image create --id {id} --file {} {part}", file.display())
        };
        let flavor = format!("flavor create --ram {MEMORY_MIB} --vcpus 2 --disk 1 small");
        let orders = [image(KERNEL_IMAGE, "kernel"), image(INITRD_IMAGE, "initrd"), flavor];
        side_by_side(orders, |order| self.openstack(&order))?;
        self.node(CONTROLLER).sh("truncate -s 1M /run/blank-disk").map(drop)
    }

    fn add_network(&self) -> Result<()> {
        self.openstack("network create servers")?;
        let range = format!("{}/24", address(0));
        self.openstack(&format!(
            "subnet create --network servers --subnet-range {range} --no-dhcp servers"
        ))?;
        let controller = self.node(CONTROLLER);
        controller.until("test $(openstack network agent list -f value | wc -l) = 3")?;
        let port = self.add_port(2, &format!("--host {CONTROLLER} --device-owner compute:lab"))?;
        let (mac, address) = (mac_address(2), address(2));
        controller.sh(&format!(
            "ovs-vsctl add-port br-int lab -- set interface lab type=internal 'mac=\"{mac}\"' \
                 external_ids:iface-id={port} external_ids:attached-mac={mac}
             ip address add {address}/24 dev lab
             ip link set lab mtu 1400 up"
        ))?;
        Ok(())
    }
}

/// The `number`th address of the servers' network.
pub fn address(number: u8) -> Ipv4Addr {
    Ipv4Addr::new(10, 234, 0, number)
}

fn mac_address(number: u8) -> String {
    format!("fa:16:3e:00:00:{number:02x}")
}
