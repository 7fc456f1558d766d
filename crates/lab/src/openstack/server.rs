//! One of Nova's servers, from its creation until its guest's verdict.

use std::io::{ErrorKind, Read};
use std::net::TcpStream;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use decant_api::Migration;
use serde_json::Value;

use super::cloud::{self, Cloud, INITRD_IMAGE, KERNEL_IMAGE, MEMORY_MIB, Mover};
use super::node::{COMPUTES, CONTROLLER};
use crate::libvirt::side_by_side;
use crate::qemu::linux::{self, Linux, Tally};

/// Where the guest serves its report. Nova has each new QEMU truncate the console's log.
const REPORT_PORT: u16 = 23;

/// A running server, whose guest checks its memory, its disk and a TCP connection.
pub struct Server<'a> {
    cloud: &'a Cloud,
    pub id: String,
    port: String,
    /// Its name in libvirt.
    pub domain: String,
    /// Where it was last found.
    pub host: &'static str,
    linux: Linux<'static>,
}

/// A live migration that Nova has accepted.
pub struct Move<'a> {
    cloud: &'a Cloud,
    server: String,
    domain: String,
    id: u64,
    /// The epoch of the server's last move by decant before this one.
    after_epoch: u64,
    pub from: &'static str,
    pub to: &'static str,
}

/// What Nova says of a server.
#[derive(Debug, serde::Serialize)]
pub struct Record {
    /// Such as `ACTIVE` or `ERROR`.
    pub status: String,
    pub host: String,
    pub task: Option<String>,
}

impl<'a> Server<'a> {
    /// Creates a cloud's `number`th server, and returns once all its checks are running.
    pub fn create(cloud: &'a Cloud, number: u8, host: &'static str) -> Result<Self> {
        let (number, name) = (10 + number, format!("server{number}"));
        let address = cloud::address(number);
        // Open vSwitch in user space does not fill in checksums for a guest.
        let cmdline = linux::cmdline(address, MEMORY_MIB * 3 / 4 - 160);
        let image = format!(
            "image create --file /run/blank-disk --property kernel_id={KERNEL_IMAGE} \
             --property ramdisk_id={INITRD_IMAGE} --property hw_machine_type=q35 \
             --property os_command_line='{cmdline} offload=no report_port={REPORT_PORT}' {name}"
        );
        let port = side_by_side([true, false], |is_port| match is_port {
            true => cloud.add_port(number, ""),
            false => cloud.openstack(&image),
        })?
        .swap_remove(0);
        let id = cloud.openstack(&format!(
            "server create -f value -c id --flavor small --image {name} --port {port} --host {host} {name}"
        ))?;
        let domain = await_built(cloud, &id)?;
        // Open vSwitch can take a new tap down (K43). decant has no part in a boot, and mends no such tap.
        cloud.node(host).sh(&format!("ip link set tap{} up", &port[..11]))?;
        let linux = cloud.node(CONTROLLER).host.enter(|| {
            let (place, timeout) = ((address, REPORT_PORT).into(), Duration::from_secs(1));
            let connect = || Ok(TcpStream::connect_timeout(&place, timeout)?);
            Linux::watch(address, follow(cloud.retry(&format!("{name} to boot"), connect)?)?)
        })?;
        Ok(Self { cloud, id, port, domain, host, linux })
    }

    /// Has the client order a live migration to the other host.
    pub fn migrate(&self) -> Result<Move<'a>> {
        Move::start(self.cloud, &self.id, &self.domain, self.host)
    }

    pub fn record(&self) -> Result<Record> {
        record_of(self.cloud, &self.id)
    }

    /// Each host that has a QEMU for it, and the state that its libvirt gives.
    pub fn copies(&self) -> Result<Vec<(&'static str, String)>> {
        self.cloud.rig.copies(&self.domain)
    }

    /// Waits until Nova and libvirt agree that it runs on `host` alone, and the guest is heard from.
    pub fn expect_on(&mut self, host: &'static str) -> Result<()> {
        self.cloud.retry(&format!("{} to settle on {host}", self.domain), || {
            let (record, copies) = (self.record()?, self.copies()?);
            let is_recorded = record.status == "ACTIVE" && record.host == host;
            ensure!(is_recorded && record.task.is_none(), "Nova has {record:?}");
            ensure!(copies == [(host, "running".into())], "libvirt has {copies:?}");
            Ok(())
        })?;
        self.host = host;
        self.linux.await_progress()
    }

    /// Gives it back its network on a host where Nova does not know that it runs.
    pub fn bind_port(&self, host: &str) -> Result<()> {
        self.cloud.activate_binding(&self.port, host)
    }

    /// Has the guest check all its memory once more, and give its verdict.
    pub fn finish(self) -> Result<Tally> {
        let Self { domain, linux, .. } = self;
        linux.finish().with_context(|| format!("asking {domain} for its verdict"))
    }
}

impl<'a> Move<'a> {
    /// Has the client order a live migration of a server to the other host.
    pub fn start(cloud: &'a Cloud, server: &str, domain: &str, from: &'static str) -> Result<Self> {
        let to = COMPUTES[usize::from(from == COMPUTES[0])];
        let after_epoch = by_decant(cloud, from, domain).map_or(0, |last| last.epoch);
        cloud.node(to).remove_stale_ports()?;
        cloud.openstack(&format!("server migrate --live-migration --host {to} {server}"))?;
        let id = migrations(cloud, server)?.iter().filter_map(|known| known["id"].as_u64()).max();
        let (server, domain, id) = (server.into(), domain.into(), id.context("no migration")?);
        Ok(Self { cloud, server, domain, id, after_epoch, from, to })
    }

    /// Nova's word for it, such as `running` or `completed`.
    pub fn status(&self) -> Result<String> {
        let all = migrations(self.cloud, &self.server)?;
        Ok(text(&all.iter().find(|it| it["id"] == self.id).context("Nova forgot it")?["status"]))
    }

    pub fn is_over(&self) -> Result<bool> {
        Ok(matches!(&*self.status()?, "completed" | "cancelled" | "failed" | "error"))
    }

    /// Waits for its end, and returns its status.
    pub fn await_end(&self) -> Result<String> {
        self.cloud.retry("Nova to end the migration", || {
            ensure!(self.is_over()?, "it is {}", self.status()?);
            self.status()
        })
    }

    pub fn expect_end(&self, expected: &str) -> Result<()> {
        let status = self.await_end()?;
        ensure!(
            status == expected,
            "a migration is {status}, not {expected}: {}",
            self.last_words()
        );
        Ok(())
    }

    /// Waits until Nova's API shows memory being sent, or the local disks that go before it.
    pub fn await_progress(&self) -> Result<()> {
        let path = format!("servers/{}/migrations/{}", self.server, self.id);
        let is_running = self.cloud.retry("Nova to show progress", || {
            if self.is_over()? {
                return Ok(false);
            }
            let migration = self.cloud.nova(&path)?["migration"].take();
            let has_sent = |it| migration[format!("{it}_processed_bytes")].as_u64() > Some(0);
            ensure!(has_sent("memory") || has_sent("disk"), "{migration}");
            Ok(true)
        })?;
        ensure!(is_running, "a migration ended early: {}", self.last_words());
        Ok(())
    }

    /// Waits until the guest runs at the destination, with the source's QEMU still there.
    pub fn await_postcopy(&self) -> Result<()> {
        self.cloud.retry("postcopy", || match &self.cloud.rig.copies(&self.domain)?[..] {
            copies @ [_, _] if copies.contains(&(self.to, "running".into())) => Ok(()),
            copies => bail!("libvirt has {copies:?}"),
        })
    }

    /// Has the client `abort` it, or `force complete` it.
    pub fn order(&self, verb: &str) -> Result<()> {
        let Self { cloud, server, id, .. } = self;
        cloud.openstack(&format!("server migration {verb} {server} {id}")).map(drop)
    }

    /// What the source's agent says of it, if decant has had it.
    pub fn by_decant(&self) -> Option<Migration> {
        by_decant(self.cloud, self.from, &self.domain).filter(|it| it.epoch > self.after_epoch)
    }

    /// For a move that is under way or over, while the source's agent lives.
    pub fn expect_mover(&self, mover: Mover) -> Result<()> {
        let is_so = self.by_decant().is_some() == (mover == Mover::Decant);
        ensure!(is_so, "the move is not by {mover:?}: {}", self.last_words());
        Ok(())
    }

    /// The end of the source's proxy's log.
    pub fn last_words(&self) -> String {
        let log = self.cloud.node(self.from).log("proxy").unwrap_or_default();
        log.lines().last().unwrap_or("the proxy has logged nothing").into()
    }
}

/// Waits until a new server runs, and gives its name in libvirt.
pub fn await_built(cloud: &Cloud, id: &str) -> Result<String> {
    let server = cloud.retry(&format!("{id} to be built"), || {
        let server = cloud.nova(&format!("servers/{id}"))?["server"].take();
        ensure!(server["status"] != "BUILD", "{server}");
        Ok(server)
    })?;
    ensure!(server["status"] == "ACTIVE", "{id} did not start: {}", server["fault"]);
    Ok(text(&server["OS-EXT-SRV-ATTR:instance_name"]))
}

pub fn record_of(cloud: &Cloud, id: &str) -> Result<Record> {
    let server = cloud.nova(&format!("servers/{id}"))?["server"].take();
    Ok(Record {
        status: text(&server["status"]),
        host: text(&server["OS-EXT-SRV-ATTR:host"]),
        task: server["OS-EXT-STS:task_state"].as_str().map(String::from),
    })
}

/// The latest move of a domain that a host's agent has reported.
fn by_decant(cloud: &Cloud, host: &str, domain: &str) -> Option<Migration> {
    let history = cloud.rig.testbed.log.read();
    let moves = history.reports.get(host)?.migrations.iter().filter(|it| it.vm == domain);
    moves.max_by_key(|it| it.epoch).cloned()
}

fn migrations(cloud: &Cloud, server: &str) -> Result<Vec<Value>> {
    let mut answer = cloud.nova(&format!("os-migrations?instance_uuid={server}"))?;
    Ok(serde_json::from_value(answer["migrations"].take())?)
}

/// Reads the guest's report, for [`Linux::watch`].
fn follow(mut report: TcpStream) -> Result<impl FnMut() -> Result<String> + use<>> {
    report.set_nonblocking(true)?;
    Ok(move || {
        let mut more = Vec::new();
        match report.read_to_end(&mut more) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            ended => bail!("the connection for the guest's report broke: {ended:?}"),
        }
        Ok(String::from_utf8_lossy(&more).into())
    })
}

fn text(value: &Value) -> String {
    value.as_str().unwrap_or_default().into()
}
