//! One machine's part: an agent, a witness, and a stand-in for the reboot.
//!
//! The agent and its guests live in a sandbox, which is their machine: ending it takes their memory and
//! their records too. Killing this process is thus a loss of power. An agent that dies is not restarted,
//! so its guests are lost for no good reason, and the judge says so.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::{env, fs, thread};

use anyhow::Result;
use decant_api::rollout::Stage;
use decant_api::{Problem, ProblemKind};
use decant_http::{ControllerClient, Error};
use rustix::process::{Signal, kill_process};

use super::Access;
use super::witness::Witness;
use crate::clock::Seconds;
use crate::inquest::rest;
use crate::sandbox::{DIRECTORY, Sandbox};

/// Between questions to the controller.
const INTERVAL: Seconds = 1.0;
const BOOT: &str =
    r#"mkdir "$1" && mount -t tmpfs -o huge=always memory "$1" && exec "$2" agent --config "$3""#;

/// What `apart host` is told.
#[derive(clap::Args)]
pub struct Machine {
    /// Its name, as in its certificate
    #[arg(long)]
    name: String,
    /// For its agent, by TCP, and its witness, by UDP. Streams come to the next port
    #[arg(long, value_name = "ADDRESS")]
    listen: SocketAddr,
    /// The most memory that its VMs may have
    #[arg(long)]
    capacity_mib: u32,
    /// Where to keep its guests' diaries: somewhere that outlasts a loss of power
    #[arg(long, value_name = "DIRECTORY")]
    disk: PathBuf,
    /// How long a rollout's reboot takes
    #[arg(long, default_value_t = 3)]
    reboot_s: u32,
    /// End at the first reboot, as a machine does that never comes back
    #[arg(long)]
    doomed: bool,
    /// Allow QEMU, with the guests that `make -C guests` built in this directory
    #[arg(long, value_name = "DIRECTORY")]
    images: Option<PathBuf>,
    #[command(flatten)]
    access: Access,
}

impl Machine {
    /// Runs until it is killed, or meets its doom.
    pub fn run(self) -> Result<()> {
        fs::create_dir_all(&self.disk)?;
        let disk = self.disk.canonicalize()?;
        let (witness, config) = (Witness::new(self.listen, &disk)?, disk.join("agent.toml"));
        fs::write(&config, self.agent_config(&witness.path)?.to_string())?;
        thread::spawn(move || witness.serve().expect("the witness's socket works"));

        let api = self.access.connect()?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let mut machine = boot(&config)?;
        loop {
            while !runtime.block_on(self.is_handed_over(&api)).unwrap_or(false) {
                rest(INTERVAL);
            }
            _ = kill_process(machine.init(), Signal::KILL);
            machine.wait()?;
            if self.doomed {
                return Ok(());
            }
            rest(self.reboot_s.into());
            machine = boot(&config)?;
            while let Err(
                Error::Unanswered { .. }
                | Error::Refused(Problem {
                    kind: ProblemKind::Unavailable | ProblemKind::NotLeader,
                    ..
                }),
            ) = runtime.block_on(api.patch_done(&self.name))
            {
                rest(INTERVAL);
            }
        }
    }

    /// A rollout's account is long, so only a host that is closed and not draining asks for it.
    async fn is_handed_over(&self, api: &ControllerClient) -> Result<bool, Error> {
        let host = api.host(&self.name).await?;
        if !host.cordoned || host.drain.is_some() {
            return Ok(false);
        }
        let members = api.rollout().await?.hosts;
        Ok(members.iter().any(|it| it.name == self.name && it.stage == Stage::Patching))
    }

    fn agent_config(&self, book: &Path) -> Result<toml::Table> {
        let text = |path: &Path| std::path::absolute(path).map(|it| it.display().to_string());
        let (lab, book) = (text(&env::current_exe()?)?, text(book)?);
        let command = [&lab, "diary", "--host", &self.name, "--book", &book].to_vec();
        let mut config = toml::toml! {
            name = (self.name.clone())
            listen = (self.listen.to_string())
            stream_port = (i64::from(self.listen.port()) + 1)
            capacity_mib = (self.capacity_mib)
            memory_dir = (text(&memory_dir())?)
            state_dir = (format!("{DIRECTORY}/state"))
            certs = (text(&self.access.certs.join("hosts").join(&self.name))?)
            [vmm.diary]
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
