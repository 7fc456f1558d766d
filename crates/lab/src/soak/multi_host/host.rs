//! `soak host`: a machine's hosts, each with an agent, a trace server, and a simulated reboot.
//!
//! An agent and its guests run in a sandbox, and ending it destroys their memory and their
//! records. So killing this process is a power loss. An agent that dies is not restarted: its
//! guests are lost, and the checker reports that.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::{env, fs, thread};

use anyhow::{Context, Result, ensure};
use decant_api::rollout::Stage;
use decant_http::{ControllerClient, Error};
use parking_lot::Mutex;
use rustix::process::{Signal, kill_process};
use tokio::runtime::Runtime;

use super::access::Access;
use super::trace_server::TraceServer;
use crate::clock::{self, Seconds, sleep};
use crate::sandbox::{DIRECTORY, Sandbox};
use crate::testbed::is_transient;

/// How often the controller is polled.
const INTERVAL: Seconds = 1.0;
const BOOT: &str = r#"mkdir "$1" && mount -t tmpfs -o huge=always memory "$1" &&
    export DECANT_LAB_REAL_BOOT_ID=$(cat /proc/sys/kernel/random/boot_id) &&
    cat /proc/sys/kernel/random/uuid >"$1.boot" && mount --bind "$1.boot" /proc/sys/kernel/random/boot_id &&
    exec "$2" agent --config "$3""#;

/// The flags of `soak host`.
#[derive(clap::Args)]
pub struct Machine {
    /// The host's name, as in its certificate. For several hosts, put commas between
    #[arg(long = "name", required = true, value_delimiter = ',', value_name = "NAME")]
    names: Vec<String>,
    /// The address of the agent (TCP) and of the trace server (UDP). Migrations use the next port,
    /// and each further host the next two
    #[arg(long, value_name = "ADDRESS")]
    listen: SocketAddr,
    /// The most memory that a host's VMs may have
    #[arg(long)]
    capacity_mib: u32,
    /// Where to keep the guests' traces: somewhere that survives a power loss
    #[arg(long, value_name = "DIRECTORY")]
    disk: PathBuf,
    /// How long a rollout's reboot takes
    #[arg(long, default_value_t = 3)]
    reboot_s: u32,
    /// End at the first reboot, as a machine does that never comes back
    // Tests a host that a patch kills. Gain not measured. Off because the fleet loses that host.
    // Use it on one host of a patch night. No journal entry is about it.
    #[arg(long, alias = "doomed")]
    never_return: bool,
    /// Allow QEMU, with the guests that `make -C guests` built in this directory
    // Off by default: see `images` in run.rs.
    #[arg(long, value_name = "DIRECTORY")]
    images: Option<PathBuf>,
    #[command(flatten)]
    access: Access,
}

/// One of a machine's hosts.
struct Host {
    name: String,
    listen: SocketAddr,
    disk: PathBuf,
}

/// Asks the controller which hosts a rollout wants rebooted, once for all of a machine's.
struct Handovers {
    api: ControllerClient,
    runtime: Runtime,
    /// When the latest answer was asked for, and the hosts that it named.
    latest: Mutex<(Seconds, BTreeSet<String>)>,
}

impl Machine {
    /// Runs until it is killed or, with `--never-return`, until each host's first reboot.
    pub fn run(self) -> Result<()> {
        let (hosts, api) = (self.hosts()?, self.access.connect()?);
        let handovers = Handovers { api, runtime: Runtime::new()?, latest: Mutex::default() };
        let (machine, handovers) = (Arc::new(self), Arc::new(handovers));
        let (ended, ends) = mpsc::channel();
        for host in hosts {
            let (machine, handovers, ended) = (machine.clone(), handovers.clone(), ended.clone());
            thread::spawn(move || ended.send(machine.serve(&host, &handovers).context(host.name)));
        }
        drop(ended);
        thread::spawn(move || handovers.poll(&machine.names));
        ends.into_iter().collect()
    }

    fn hosts(&self) -> Result<Vec<Host>> {
        let ports = (self.listen.port()..u16::MAX).step_by(2);
        ensure!(ports.len() >= self.names.len(), "too few ports follow {}", self.listen);
        let host = |(name, port): (&String, _)| Host {
            name: name.clone(),
            listen: SocketAddr::new(self.listen.ip(), port),
            disk: if self.names.len() > 1 { self.disk.join(name) } else { self.disk.clone() },
        };
        Ok(self.names.iter().zip(ports).map(host).collect())
    }

    fn serve(&self, host: &Host, handovers: &Handovers) -> Result<()> {
        fs::create_dir_all(&host.disk)?;
        let disk = host.disk.canonicalize()?;
        let (server, config) = (TraceServer::new(host.listen, &disk)?, disk.join("agent.toml"));
        fs::write(&config, self.agent_config(host, &server.path)?.to_string())?;
        thread::spawn(move || server.serve().expect("the trace server's socket works"));

        let mut sandbox = boot(&config)?;
        loop {
            handovers.wait_for(&host.name);
            _ = kill_process(sandbox.init(), Signal::KILL);
            sandbox.wait()?;
            if self.never_return {
                return Ok(());
            }
            sleep(self.reboot_s.into());
            sandbox = boot(&config)?;
            handovers.report_done(&host.name);
        }
    }

    fn agent_config(&self, host: &Host, trace_file: &Path) -> Result<toml::Table> {
        let text = |path: &Path| std::path::absolute(path).map(|it| it.display().to_string());
        let (lab, trace_file) = (text(&env::current_exe()?)?, text(trace_file)?);
        let command = [&lab, "trace-guest", "--host", &host.name, "--trace", &trace_file].to_vec();
        let mut config = toml::toml! {
            name = (host.name.clone())
            listen = (host.listen.to_string())
            stream_port = (i64::from(host.listen.port()) + 1)
            capacity_mib = (self.capacity_mib)
            memory_dir = (text(&memory_dir())?)
            state_dir = (format!("{DIRECTORY}/state"))
            certs = (text(&self.access.certs.join("hosts").join(&host.name))?)
            [vmm.trace]
            kind = "process"
            command = command
        };
        if let (Some(vmms), Some(images)) = (config["vmm"].as_table_mut(), &self.images) {
            let directories = vec![text(images)?];
            let qemu = toml::toml! {
                kind = "qemu"
                directories = directories
            };
            vmms.insert("qemu".into(), qemu.into());
        }
        Ok(config)
    }
}

impl Handovers {
    fn poll(&self, names: &[String]) {
        loop {
            let asked = clock::now();
            if let Ok(hosts) = self.runtime.block_on(self.ask(names)) {
                *self.latest.lock() = (asked, hosts);
            }
            sleep(INTERVAL);
        }
    }

    /// The rollout's status is large, so a lone host fetches it only when it is cordoned and not
    /// draining.
    async fn ask(&self, names: &[String]) -> Result<BTreeSet<String>, Error> {
        if let [name] = names {
            let host = self.api.host(name).await?;
            if !host.cordoned || host.drain.is_some() {
                return Ok(BTreeSet::new());
            }
        }
        let members = self.api.rollout().await?.hosts.into_iter();
        Ok(members.filter(|it| it.stage == Stage::Patching).map(|it| it.name).collect())
    }

    /// An answer that was asked for before this call does not count: the host may have VMs again.
    fn wait_for(&self, host: &str) {
        let since = clock::now();
        while !matches!(&*self.latest.lock(), (asked, hosts) if *asked > since && hosts.contains(host))
        {
            sleep(INTERVAL / 4.0);
        }
    }

    fn report_done(&self, host: &str) {
        while self.runtime.block_on(self.api.patch_done(host)).is_err_and(|it| is_transient(&it)) {
            sleep(INTERVAL);
        }
    }
}

fn boot(config: &Path) -> Result<Sandbox> {
    let lab = env::current_exe()?;
    let mut command = Sandbox::command(&lab);
    command.args(["sh", "-c", BOOT, "sh"]);
    command.args([&memory_dir(), &lab.with_file_name("decant"), config]);
    Sandbox::start(command)
}

fn memory_dir() -> PathBuf {
    Path::new(DIRECTORY).join("memory")
}
