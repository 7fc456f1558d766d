//! `decant vm`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use decant_api::controller::{MigrateVm, ResolveVm, StartVm};
use decant_api::{MigrationEngine, Parameters, Postcopy, Vm, VmSpec, VmState};
use decant_domain::Libvirt;

use super::lists::Vms;
use super::migration::watch_to_end;
use super::parameters::ParameterArgs;
use crate::session::{Session, SessionArgs, Wait};
use crate::show::{planned, table, word};
use crate::{Error, units};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Boot a VM
    #[command(
        after_help = "Example:\n  decant vm start web --memory 4GiB --vmm qemu --settings @web.toml"
    )]
    Start(Start),
    /// List the VMs
    #[command(after_help = "Examples:\n  decant vm list --host a\n  decant vm list --state failed")]
    List(Vms),
    /// Say how each libvirt domain would move, from its XML alone; it needs no agent or controller
    #[command(after_help = "Example:\n  virsh dumpxml web >web.xml\n  decant vm check web.xml")]
    Check {
        /// A domain's XML. Its storage is taken for shared, and its QEMU for supported
        #[arg(required = true, value_name = "FILE")]
        files: Vec<PathBuf>,
    },
    /// Print the latest output of a VM's serial console
    #[command(after_help = "Example:\n  decant vm console web --follow")]
    Console {
        /// The VM; NAME@HOST if several have its name
        name: String,
        /// Go on printing, wherever the VM moves
        // Shows output as it comes; the gain was not measured. Off because the command then does
        // not end. Use it to watch a guest through a move. No journal entry discusses it.
        #[arg(long, short, conflicts_with = "json")]
        follow: bool,
    },
    /// Move a running VM to another host; exit code 0 means that it runs there
    #[command(after_help = "Examples:
  decant vm migrate web --dry-run
  decant vm migrate web --bandwidth 10gbit
  decant vm migrate web --to b --postcopy never --max-downtime 50ms")]
    #[command(override_usage = "decant vm migrate [OPTIONS] <NAME> [--to <HOST>]")]
    Migrate {
        /// The VM; NAME@HOST if several have its name
        name: String,
        /// The destination; by default the controller chooses
        #[arg(long, value_name = "HOST")]
        to: Option<String>,
        /// Show where it would go, and change nothing; exit code 3 if it has nowhere to
        // Off by default, as for `host drain`: see host.rs.
        #[arg(long, conflicts_with_all = ["wait", "no_wait", "timeout"])]
        dry_run: bool,
        #[command(flatten)]
        parameters: ParameterArgs,
        #[command(flatten)]
        wait: Wait,
    },
    /// Kill a VM at once, with no shutdown of its guest; or clear away a failed one
    #[command(
        after_help = "Examples:\n  decant vm destroy web\n  decant vm destroy web --if-failed"
    )]
    Destroy {
        /// The VM; NAME@HOST if several have its name
        name: String,
        /// Act only if it is dead, as a script should; exit code 3 if it lives, 4 if that is unknown
        // Never kills a guest that runs; a script that acted on a false `failed` once did. The gain
        // was not measured. Off because it then cannot destroy a live VM. Use it in every script
        // that clears dead VMs away. See journal/final-answers.md.
        #[arg(long)]
        if_failed: bool,
    },
    /// Resolve a held copy, which may or may not have run on its last destination
    ///
    /// A destination in doubt refuses to start the domain until it hears this verdict. If the source's copy
    /// is gone, --discard lets the destination start the domain. --resume makes that set its definition aside,
    /// and lets the source start it.
    ///
    /// A host refuses to start a guest that has left it. There, --resume --local gives the guest back to that
    /// host, with the files that it had left: you vouch that it runs nowhere else.
    #[command(group = clap::ArgGroup::new("resolution").required(true))]
    #[command(
        after_help = "Examples:\n  decant vm resolve web --discard\n  sudo decant vm resolve web --resume --local"
    )]
    Resolve {
        /// The VM; NAME@HOST if several have its name
        name: String,
        /// Run it again: you vouch that it never ran elsewhere, and never will
        #[arg(long, group = "resolution")]
        resume: bool,
        /// Throw it away
        #[arg(long, group = "resolution")]
        discard: bool,
        /// Ask this host's agent and no controller; a held copy needs `proxy_socket` for that. FILE is that agent's configuration
        // Resolves a held copy with no controller; the gain was not measured. Off because it needs
        // root, on a host that has `proxy_socket`. Use it on such a host. See
        // journal/bug-x2-held-copy-needs-controller.md.
        #[arg(long, value_name = "FILE", num_args = 0..=1, require_equals = true, default_missing_value = crate::doctor::AGENT_CONFIG)]
        local: Option<PathBuf>,
    },
    #[command(flatten)]
    Rules(super::vm_rules::Command),
}

#[derive(clap::Args)]
pub struct Start {
    /// A name that no other VM has
    name: String,
    /// The size of its RAM, such as 4GiB
    #[arg(long, value_name = "SIZE", value_parser = units::parse_mib)]
    memory: u64,
    /// One of the VMMs in the agents' configuration
    #[arg(long, value_name = "NAME")]
    vmm: String,
    /// Settings for that VMM: JSON, or @FILE for a file of JSON or TOML
    #[arg(long, value_name = "JSON", value_parser = parse_settings)]
    settings: Option<serde_json::Value>,
    /// Where; by default the controller chooses
    #[arg(long)]
    host: Option<String>,
    /// Keep it on another host than any other VM of this anti-affinity group
    // Off by default: see `VmSpec` in crates/api/src/vm.rs.
    #[arg(long, value_name = "NAME")]
    anti_affinity_group: Option<String>,
    #[command(flatten)]
    parameters: ParameterArgs,
}

impl Command {
    pub async fn run(self, session: &SessionArgs) -> Result<(), Error> {
        if let Self::Resolve { name, resume, local: Some(config), .. } = self {
            let reclaim = || Libvirt::reclaim(&name).map_err(|why| Error::Failed(why.to_string()));
            if resume && reclaim()? {
                session.output().done(format!("{name} is this host's again; start it with virsh"));
                return Ok(());
            }
            resolve_locally(&config, &name, resume)?;
            session.output().done(resolved(&name, resume));
            return Ok(());
        }
        if let Self::Check { files } = &self {
            return super::vm_check::run(files, session.output());
        }
        let session @ Session { controller, output } = &session.open()?;
        match self {
            Self::Check { .. } => unreachable!("it needs no session"),
            Self::Rules(command) => command.run(session).await?,
            Self::Start(start) => {
                let vm = controller.start_vm(&start.into()).await?;
                output.result(&vm, |vm| format!("{} runs on {}", vm.spec.name, vm.host));
            }
            Self::List(vms) => output.result(&vms.list(controller).await?, |vms| list(vms)),
            Self::Console { name, follow: false } => {
                let console = controller.console(&name, 0).await?;
                output.result(&console, |console| console.text.trim_end().into());
            }
            Self::Console { name, follow: true } => follow_console(session, &name).await?,
            Self::Migrate { name, to, dry_run: true, .. } => {
                let request = MigrateVm { destination: to, parameters: None };
                let plan = controller.plan_move(&name, &request).await?;
                output.result(&plan, |plan| planned(std::slice::from_ref(plan)));
                crate::show::check_undoubted([&plan.doubt].into_iter())?;
            }
            Self::Migrate { name, to, parameters, wait, .. } => {
                let is_meant = |vm: &Vm| {
                    vm.state != VmState::Failed
                        && (vm.spec.name == name || format!("{}@{}", vm.spec.name, vm.host) == name)
                };
                // If it is not listed alive, the controller says why it cannot be moved.
                let own = Vms::meant_by(&name, controller).await?.into_iter().find(is_meant);
                let parameters = own.map(|vm| parameters.over(vm.spec.parameters));
                let migration = controller
                    .migrate_vm(&name, &MigrateVm { destination: to, parameters })
                    .await?;
                let is_forced = parameters.is_some_and(|it| it.postcopy == Postcopy::Force);
                if is_forced && migration.engine == MigrationEngine::Libvirt {
                    crate::show::note("libvirt's own migration carries it, and has no postcopy");
                }
                watch_to_end(session, migration, wait).await?;
            }
            Self::Destroy { name, if_failed } => {
                match if_failed {
                    true => controller.destroy_vm_if_failed(&name).await?,
                    false => controller.destroy_vm(&name).await?,
                }
                output.done(format!("{name} destroyed"));
            }
            Self::Resolve { name, resume, .. } => {
                let bare = name.split('@').next().unwrap_or_default();
                let is_alive = |vm: &Vm| vm.spec.name == bare && vm.state != VmState::Failed;
                let has_ended = resume && !controller.vms().await?.iter().any(is_alive);
                controller.resolve_vm(&name, &ResolveVm { resume }).await?;
                output.done(match has_ended {
                    true => format!(
                        "{name} is its source's again, but its copy there has ended; start it there"
                    ),
                    false => resolved(&name, resume),
                });
            }
        }
        Ok(())
    }
}

impl From<Start> for StartVm {
    fn from(
        Start { name, memory, vmm, settings, host, anti_affinity_group, parameters }: Start,
    ) -> Self {
        let (settings, parameters) =
            (settings.unwrap_or_default(), parameters.over(Parameters::default()));
        Self {
            spec: VmSpec {
                name,
                memory_mib: memory,
                vmm,
                anti_affinity_group,
                settings,
                parameters,
            },
            host,
        }
    }
}

fn resolve_locally(config: &Path, name: &str, resume: bool) -> Result<(), Error> {
    let socket = decant_agent::Config::load(config)?.socket_for_proxy();
    let socket = socket.ok_or(Error::Usage("this host has no ended copy to take back, and --local reaches a held one only with `proxy_socket`"))?;
    let answer = decant_proxy::resolve(socket, name.into(), resume).map_err(|error| {
        Error::Unreachable(format!("the agent does not answer: {error}; start it, and use sudo"))
    })?;
    Ok(answer.map_err(decant_http::Error::Refused)?)
}

fn resolved(name: &str, resume: bool) -> String {
    format!("{name} {}", if resume { "resumed" } else { "discarded" })
}

/// Ends when the reader has seen enough, or with an error when the VM is gone.
async fn follow_console(session: &Session, name: &str) -> Result<(), Error> {
    let mut from = 0;
    loop {
        let console = session.controller.console(name, from).await?;
        if !crate::show::print(console.text.as_bytes())? {
            return Ok(());
        }
        from = console.next;
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}

fn list(vms: &[Vm]) -> String {
    let row = |vm: &Vm| {
        [
            vm.spec.name.clone(),
            vm.host.clone(),
            word(vm.state),
            units::mib(vm.spec.memory_mib),
            vm.spec.vmm.clone(),
            vm.reason.clone().unwrap_or_default(),
        ]
    };
    table(["NAME", "HOST", "STATE", "MEMORY", "VMM", "NOTE"], vms.iter().map(row))
}

fn parse_settings(text: &str) -> Result<serde_json::Value, String> {
    let contents = match text.strip_prefix('@') {
        Some(path) => std::fs::read_to_string(path)
            .map_err(|error| format!("{error}; `@` must be followed by a file on this machine"))?,
        None => text.into(),
    };
    if text.starts_with('@') && text.ends_with(".toml") {
        return toml::from_str(&contents).map_err(|error| format!("this is not TOML: {error}"));
    }
    serde_json::from_str(&contents).map_err(|error| format!("this is not JSON: {error}"))
}
