//! `soak host`: an agent, a trace server, and a simulated reboot.
//!
//! The agent and its guests run in a sandbox, and ending it destroys their memory and their
//! records. So killing this process is a power loss. An agent that dies is not restarted: its
//! guests are lost, and the checker reports that.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::{env, fs, thread};

use anyhow::Result;
use decant_api::rollout::Stage;
use decant_http::{ControllerClient, Error};
use rustix::process::{Signal, kill_process};

use super::access::Access;
use super::trace_server::TraceServer;
use crate::clock::{Seconds, sleep};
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
    /// This host's name, as in its certificate
    #[arg(long)]
    name: String,
    /// The address of the agent (TCP) and of the trace server (UDP). Migrations use the next port
    #[arg(long, value_name = "ADDRESS")]
    listen: SocketAddr,
    /// The most memory that its VMs may have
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

impl Machine {
    /// Runs until it is killed or, with `--never-return`, until its first reboot.
    pub fn run(self) -> Result<()> {
        fs::create_dir_all(&self.disk)?;
        let disk = self.disk.canonicalize()?;
        let (server, config) = (TraceServer::new(self.listen, &disk)?, disk.join("agent.toml"));
        fs::write(&config, self.agent_config(&server.path)?.to_string())?;
        thread::spawn(move || server.serve().expect("the trace server's socket works"));

        let api = self.access.connect()?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let mut machine = boot(&config)?;
        loop {
            while !runtime.block_on(self.is_handed_over(&api)).unwrap_or(false) {
                sleep(INTERVAL);
            }
            _ = kill_process(machine.init(), Signal::KILL);
            machine.wait()?;
            if self.never_return {
                return Ok(());
            }
            sleep(self.reboot_s.into());
            machine = boot(&config)?;
            while runtime.block_on(api.patch_done(&self.name)).is_err_and(|it| is_transient(&it)) {
                sleep(INTERVAL);
            }
        }
    }

    /// Whether a rollout wants this host rebooted. The rollout's status is large, so it is fetched
    /// only by a host that is cordoned and not draining.
    async fn is_handed_over(&self, api: &ControllerClient) -> Result<bool, Error> {
        let host = api.host(&self.name).await?;
        if !host.cordoned || host.drain.is_some() {
            return Ok(false);
        }
        let members = api.rollout().await?.hosts;
        Ok(members.iter().any(|it| it.name == self.name && it.stage == Stage::Patching))
    }

    fn agent_config(&self, trace_file: &Path) -> Result<toml::Table> {
        let text = |path: &Path| std::path::absolute(path).map(|it| it.display().to_string());
        let (lab, trace_file) = (text(&env::current_exe()?)?, text(trace_file)?);
        let command = [&lab, "trace-guest", "--host", &self.name, "--trace", &trace_file].to_vec();
        let mut config = toml::toml! {
            name = (self.name.clone())
            listen = (self.listen.to_string())
            stream_port = (i64::from(self.listen.port()) + 1)
            capacity_mib = (self.capacity_mib)
            memory_dir = (text(&memory_dir())?)
            state_dir = (format!("{DIRECTORY}/state"))
            certs = (text(&self.access.certs.join("hosts").join(&self.name))?)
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
