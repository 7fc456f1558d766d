//! A fleet on one machine: hosts, links, agents, a controller and guests.
//!
//! A testbed lives in a [`sandbox`], one in each, and is taken down with it.

mod control;
mod cores;
mod daemon;
mod debian;
mod detour;
mod host;
mod leaders;
mod libvirtd;
mod link;
mod machine;
mod netns;
mod observers;
mod options;
mod rps;
mod shaper;
mod tenants;
mod trust;

use std::cell::OnceCell;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result, bail, ensure};
use decant_api::controller::{AddHost, MigrateVm, StartVm};
use decant_api::{MigrationId, Parameters, Problem, ProblemKind, VmSpec};
use decant_hold::Holds;
use decant_http::Error::{Refused, Unanswered};
use decant_http::{AgentClient, ControllerClient};
use tokio::runtime::Runtime;

pub use control::Control;
pub(crate) use daemon::cpu;
pub use daemon::{Daemon, kib};
pub use debian::Debian;
pub(crate) use debian::unpacked;
pub use host::{Host, Injected, Records};
pub use libvirtd::{Libvirtd, QEMU_UID};
pub(crate) use link::drop_packets;
pub use link::{Flows, Heal, Link};
pub use machine::Machine;
pub(crate) use netns::{ip, tool};
pub use options::{Options, Store};
pub use tenants::{Losses, Tenants};
pub use trust::Trust;

use crate::clock::{self, Seconds};
use crate::corpus;
use crate::guest;
use crate::guest::wire::{Command, Event};
use crate::history::{History, Log};
use crate::sandbox;
use crate::workload::{self, Fault, Fleet};
use observers::Switchboard;

/// How long daemons may take to start, and guests to fill or check their memory.
const PATIENCE: Seconds = 60.0;
const PATIENCE_PER_GIB: Seconds = 5.0;

/// A running fleet.
pub struct Testbed {
    /// The fleet that the testbed was built from.
    pub fleet: Fleet,
    /// The options that it was built with.
    pub options: Options,
    /// Its hosts, in the fleet's order.
    pub hosts: Vec<Host>,
    /// Its controllers, and their store.
    pub control: Control,
    /// The leading controller, for an operator.
    pub api: ControllerClient,
    /// Its certificates.
    pub trust: Trust,
    /// The history of all that has been observed.
    pub log: Arc<Log>,
    /// Runs calls to the API.
    pub runtime: Runtime,
    switchboard: Arc<Switchboard>,
}

impl Testbed {
    /// The first controller's API, for threads that the testbed's starter starts.
    pub const CONTROLLER: SocketAddr = Control::address(0);

    /// Starts the hosts and the controller, with no VM yet. The calling thread joins their network.
    pub fn start(fleet: Fleet, options: Options) -> Result<Arc<Self>> {
        let testbed = Self::without_agents(fleet, options)?;
        testbed.start_agents()?;
        Ok(testbed)
    }

    /// The same, for hosts that have a life before decant. [`Self::start_agents`] does the rest.
    pub fn without_agents(fleet: Fleet, options: Options) -> Result<Arc<Self>> {
        ensure!(sandbox::is_inside(), "a testbed needs a sandbox");
        corpus::load(sandbox::DIRECTORY.as_ref(), fleet.contents())?;
        let pinnings = cores::set_aside(&fleet.hosts)?;
        link::become_router()?;
        fs::create_dir_all(&options.logs)?;
        let (trust, log) = (Trust::new(options.plaintext)?, Arc::<Log>::default());
        log.write(|history| history.is_rto_uncapped = !can_cap_rto());
        let switchboard = Switchboard::start(log.clone())?;
        let operator = trust.identity(&Trust::operator())?;
        let mut hosts = Vec::new();
        for ((spec, pinning), index) in fleet.hosts.iter().zip(pinnings).zip(0..) {
            let host = Host::start(index, spec, pinning, &options, &trust, log.clone())?;
            let agent = AgentClient::new(&host.name, host.address, operator.as_ref());
            observers::watch_agent(&host, agent, log.clone())?;
            hosts.push(host);
        }
        let control = Control::start(&options, &trust)?;
        let testbed = Arc::new(Self {
            api: ControllerClient::any_of(&control.addresses(), operator.as_ref()),
            control,
            runtime: tokio::runtime::Builder::new_multi_thread()
                .worker_threads(2)
                .enable_all()
                .build()?,
            fleet,
            options,
            hosts,
            trust,
            log,
            switchboard,
        });
        let supervised = testbed.clone();
        thread::spawn(move || supervised.supervise());
        Ok(testbed)
    }

    /// Starts every agent, and adds its host to the fleet.
    pub fn start_agents(&self) -> Result<()> {
        self.hosts.iter().try_for_each(Host::start_agent)?;
        self.expect(clock::now() + PATIENCE, "the agents to start", |history| {
            (history.reports.len() == self.hosts.len()).then_some(())
        })?;
        self.add_hosts()?;
        self.watch_controller();
        Ok(())
    }

    /// Boots the fleet's VMs, and returns when the last one had filled its memory.
    pub fn boot(&self) -> Result<Seconds> {
        for vm in &self.fleet.vms {
            let start = StartVm { spec: self.spec(vm), host: Some(vm.host.clone()) };
            let started = self.runtime.block_on(self.api.start_vm(&start));
            started.with_context(|| format!("starting VM `{}`", vm.name))?;
        }
        let (deadline, mut last) = (self.guests_deadline(), 0.0f64);
        for vm in &self.fleet.vms {
            let booted =
                self.expect(deadline, &format!("VM `{}` to boot", vm.name), |history| {
                    let copy = history.vms.get(&vm.name)?.copies.first()?;
                    copy.told(&Event::Booted).map(Some).or(copy.exited.map(|_| None))
                })?;
            last = last.max(booted.with_context(|| format!("VM `{}` died as it booted", vm.name))?);
        }
        Ok(if self.fleet.vms.is_empty() { clock::now() } else { last })
    }

    /// What an agent needs to launch one of the fleet's VMs.
    pub fn spec(&self, vm: &workload::Vm) -> VmSpec {
        let steps = self.fleet.faults.iter().filter_map(Fault::step);
        let settings = guest::Settings {
            guest: Some(vm.guest.clone()),
            heartbeat_us: self.options.heartbeat_us,
            holds: steps.filter(|(of, _)| *of == vm.name).map(|(_, step)| step).collect(),
        };
        let (streams, postcopy_timeout_ms) =
            (self.fleet.streams, Some(self.fleet.postcopy_timeout_ms));
        VmSpec {
            name: vm.name.clone(),
            memory_mib: vm.guest.vm_mib(),
            vmm: "lab".into(),
            settings: serde_json::to_value(settings).expect("settings are plain data"),
            parameters: Parameters {
                postcopy: vm.postcopy,
                max_brownout_ms: vm.max_brownout_ms,
                streams,
                postcopy_timeout_ms,
                ..Parameters::default()
            },
            anti_affinity_group: None,
        }
    }

    /// Has every running guest check all its pages. What they find goes in the history.
    pub fn check_pages(&self) {
        let (asked, deadline) = (clock::now(), self.guests_deadline());
        let running = |history: &History| {
            let copies = history.vms.values().filter_map(|vm| vm.running());
            copies.map(|copy| copy.hello.clone()).collect::<Vec<_>>()
        };
        let guests = running(&self.log.read());
        guests.iter().for_each(|guest| self.switchboard.command(guest.pid, Command::Check));
        for guest in guests {
            self.log.wait_until(deadline, |history| {
                let checked = |(at, event): &(Seconds, Event)| {
                    *at > asked && matches!(event, Event::Checked { .. })
                };
                history.running(&guest.vm).is_none_or(|copy| copy.events.iter().any(checked))
            });
        }
    }

    /// The points at which this fleet's moves wait for the test. Only a debug build of `decant` obeys.
    pub fn holds(&self) -> Result<Holds> {
        Ok(Holds::new(sandbox::HOLDS.as_ref())?)
    }

    /// The host of that name.
    pub fn host(&self, name: &str) -> &Host {
        self.hosts.iter().find(|host| host.name == name).expect("the host is in the fleet")
    }

    /// The `decant` command, pointed at this testbed's controller.
    pub fn cli(&self) -> Result<std::process::Command> {
        let mut command = std::process::Command::new(&self.options.decant);
        let addresses: Vec<_> =
            self.control.addresses().iter().map(SocketAddr::to_string).collect();
        command.env("DECANT_CONTROLLER", addresses.join(","));
        match self.trust.directory(&Trust::operator())? {
            Some(certs) => command.env("DECANT_CERTS", certs).env_remove("DECANT_PLAINTEXT"),
            None => command.env("DECANT_PLAINTEXT", "true").env_remove("DECANT_CERTS"),
        };
        Ok(command)
    }

    /// Waits for what should come without fail. A daemon's death ends the wait.
    pub fn expect<T>(
        &self,
        deadline: Seconds,
        what: &str,
        find: impl Fn(&History) -> Option<T>,
    ) -> Result<T> {
        let found = self.log.wait_for(deadline, |history| match history.mishaps.first() {
            Some(mishap) => Some(Err(mishap.clone())),
            None => find(history).map(Ok),
        });
        match found {
            Some(Ok(found)) => Ok(found),
            Some(Err(mishap)) => bail!(mishap),
            None => bail!("timed out waiting for {what}"),
        }
    }

    /// Repeats a call while the controller, or a host that it needs, does not answer.
    pub fn insist<T>(
        &self,
        call: impl AsyncFn(&ControllerClient) -> Result<T, decant_http::Error>,
    ) -> Result<T> {
        let deadline = clock::now() + PATIENCE;
        loop {
            match self.runtime.block_on(call(&self.api)) {
                Err(error) if is_transient(&error) && clock::now() < deadline => {
                    if let Some(mishap) = self.log.read().mishaps.first() {
                        bail!(mishap.clone());
                    }
                    thread::sleep(Duration::from_millis(10));
                }
                answer => return Ok(answer?),
            }
        }
    }

    /// Insists on one move. An order whose answer was lost is not repeated if it has made that move.
    pub fn order_move(&self, vm: &str, order: &MigrateVm) -> Result<MigrationId> {
        let before_lost_answer = OnceCell::<Vec<_>>::new();
        let new_among = |moves: &[MigrationId]| {
            let before = before_lost_answer.get()?;
            moves.iter().copied().find(|id| !before.contains(id))
        };
        self.insist(async |api| {
            let moves = async || {
                let all = api.migrations().await?.into_iter();
                Ok(Vec::from_iter(all.filter(|it| it.vm == vm).map(|it| it.id)))
            };
            let before = moves().await?;
            if let Some(id) = new_among(&before) {
                return Ok(id);
            }
            match api.migrate_vm(vm, order).await {
                Err(lost @ Unanswered { sent: true, .. }) => {
                    before_lost_answer.get_or_init(|| before);
                    Err(lost)
                }
                // The first order may have been carried out just ahead of this one.
                Err(refusal) if before_lost_answer.get().is_some() => {
                    new_among(&moves().await?).ok_or(refusal)
                }
                answer => Ok(answer?.id),
            }
        })
    }

    /// Tells the controller of every host.
    pub fn add_hosts(&self) -> Result<()> {
        for host in &self.hosts {
            let add = AddHost::at(host.address);
            self.insist(async |api| api.add_host(&host.name, &add).await)?;
        }
        Ok(())
    }

    /// Does what the runbook says after the store was lost or put back, with no host about to reboot.
    pub fn mend_store(&self) -> Result<()> {
        self.add_hosts()?;
        self.insist(async |api| api.confirm_hosts().await)?;
        for host in &self.hosts {
            self.insist(async |api| api.uncordon(&host.name).await)?;
        }
        Ok(())
    }

    fn watch_controller(&self) {
        let (api, log) = (&self.api, &self.log);
        if self.fleet.is_rollout() {
            self.runtime.spawn(observers::watch_rollout(api.clone(), log.clone()));
            return;
        }
        for name in &self.fleet.drain {
            self.runtime.spawn(observers::watch_drain(name.clone(), api.clone(), log.clone()));
        }
    }

    fn supervise(&self) {
        let agents =
            self.hosts.iter().map(|host| (format!("the agent of {}", host.name), &host.agent));
        let libvirtds = self.hosts.iter().filter_map(|host| {
            Some((format!("libvirtd on {}", host.name), &host.libvirtd.as_ref()?.daemon))
        });
        let daemons: Vec<_> = agents.chain(libvirtds).chain(self.control.daemons()).collect();
        loop {
            for (name, daemon) in &daemons {
                if let Some(how) = daemon.supervise() {
                    self.log.write(|history| history.mishaps.push(format!("{name} died: {how}")));
                }
            }
            thread::sleep(Duration::from_millis(daemons.len().max(20) as u64));
        }
    }

    fn guests_deadline(&self) -> Seconds {
        let mib: u64 = self.fleet.vms.iter().map(|vm| vm.guest.vm_mib()).sum();
        clock::now() + PATIENCE + PATIENCE_PER_GIB * mib as f64 / 1024.0
    }
}

/// Whether a call may succeed if it is repeated: the controller, or a host that it needs, did not answer.
pub fn is_transient(error: &decant_http::Error) -> bool {
    use ProblemKind::{NotLeader, Unavailable};
    matches!(error, Unanswered { .. } | Refused(Problem { kind: Unavailable | NotLeader, .. }))
}

/// Whether this kernel has `TCP_RTO_MAX_MS`, as Linux does from 6.15 on.
fn can_cap_rto() -> bool {
    std::path::Path::new("/proc/sys/net/ipv4/tcp_rto_max_ms").exists()
}
