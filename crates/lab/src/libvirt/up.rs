//! `decant-lab libvirt up`: hosts and domains for use by hand.

use std::convert::Infallible;

use anyhow::{Context, Result};

use super::domain::Domain;
use super::guest::Guest;
use super::rig::Rig;
use crate::progress::progress;
use crate::sandbox::pid_from_outside;
use crate::testbed::{Libvirtd, Options};
use crate::up::Door;

/// Boots the domains on the first host, and runs until the sandbox is ended. Standard output is
/// for a shell to evaluate.
pub fn up(
    hosts: usize,
    domains: Vec<Domain>,
    agents: bool,
    options: Options,
) -> Result<Infallible> {
    let door = Door::open()?;
    let rig = Rig::start_for(hosts, Domain::gbit(&domains), &domains, options)?;
    progress(format_args!("starting {} domains with virsh", domains.len()));
    let _guests = Guest::boot_all(&rig, "a", domains)?;
    if agents {
        rig.testbed.start_agents()?;
    }
    for host in &rig.testbed.hosts {
        let inhabitant =
            host.libvirtd.as_ref().and_then(|it| it.locks.pid()).context("no virtlockd")?;
        let (name, sandbox) = (&host.name, pid_from_outside());
        println!(
            "on_{name}() {{ nsenter -t {sandbox} -m -p nsenter -t {inhabitant} -m -n -u -C \"$@\"; }}"
        );
    }
    progress(format_args!(
        "`on_a virsh list` runs a command on host a. Disks and consoles are in {:?}",
        Libvirtd::shared_directory()
    ));
    door.serve(&rig.testbed)
}
