//! A stock QEMU in the testbed, driven through the controller like any other VM.
//!
//! Its two guests are built from `guests/`: [`linux`] checks memory, disk and network under
//! emulation, and [`metal`] rewrites and checks pages at full speed under KVM.

pub mod linux;
pub mod metal;
mod moves;
pub mod stalls;

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use decant_api::controller::{MigrateVm, StartVm};
use decant_api::{Migration, MigrationId, Parameters, Postcopy, VmSpec, VmState};

pub use moves::{Guest, Report, reached, to_and_fro};

use crate::clock::{self, Seconds};
use crate::sandbox::DIRECTORY;
use crate::testbed::{Options, Testbed, ip};
use crate::workload::Fleet;

/// The name of a rig's VM.
const VM: &str = "qemu";

/// The guests' network is a bridge on every host, each joined to one in the lab's namespace.
pub(crate) const BRIDGE: &str = "guests";
const LAB_ADDRESS: &str = "10.232.0.1/24";

/// Emulation on a busy machine is slow.
pub(crate) const PATIENCE: Seconds = 300.0;

/// Hosts that can run QEMU, and one VM.
pub struct Rig {
    /// The hosts.
    pub testbed: Arc<Testbed>,
    /// Where the guests are.
    pub images: PathBuf,
}

impl Rig {
    /// Starts a host for each name, with links of `gbit` and its QEMU given those arguments.
    pub fn start(hosts: &[(&str, &[&str])], gbit: f64, options: Options) -> Result<Self> {
        Self::start_pinned(hosts, gbit, 0, options)
    }

    /// The same, with a workload's `cores` for each host.
    pub fn start_pinned(
        hosts: &[(&str, &[&str])],
        gbit: f64,
        cores: usize,
        mut options: Options,
    ) -> Result<Self> {
        let images = build_images()?;
        let mut fleet = String::from("drain = []\n");
        for &(name, args) in hosts {
            fleet +=
                &format!("[[host]]\nname = '{name}'\ncapacity_mib = 1048576\nlink_gbit = {gbit}\n");
            fleet += &format!("cores = {cores}\n");
            options.qemu.insert(name.into(), table(&images, args));
        }
        let testbed = Testbed::start(Fleet::parse(&fleet, Path::new(""))?, options)?;
        lay_network(&testbed)?;
        Ok(Self { testbed, images })
    }

    /// Boots the VM on the first host.
    pub fn boot(&self, memory_mib: u64, settings: serde_json::Value) -> Result<()> {
        let (name, vmm, parameters) = (VM.into(), "qemu".into(), Parameters::default());
        let spec =
            VmSpec { name, memory_mib, vmm, anti_affinity_group: None, settings, parameters };
        let start = StartVm { spec, host: Some(self.testbed.hosts[0].name.clone()) };
        self.testbed.insist(async |api| api.start_vm(&start).await).map(drop)
    }

    /// The RAM file of the copy on `host`, once any earlier one has been cleared away.
    pub fn ram(&self, host: &str) -> Result<PathBuf> {
        poll("a host to have one RAM file", || {
            let files = std::fs::read_dir(&self.testbed.host(host).memory_dir)?.flatten();
            let mut rams =
                files.map(|it| it.path()).filter(|it| it.extension() == Some("ram".as_ref()));
            Ok(rams.next().filter(|_| rams.next().is_none()))
        })
    }

    /// Starts to move the VM. With postcopy forbidden, it pauses for whatever one round leaves.
    pub fn send(&self, to: &str, postcopy: Postcopy) -> Result<MigrationId> {
        self.send_with(to, parameters(postcopy))
    }

    /// Starts to move the VM, with these goals.
    pub fn send_with(&self, to: &str, parameters: Parameters) -> Result<MigrationId> {
        let request = MigrateVm { destination: Some(to.into()), parameters: Some(parameters) };
        self.testbed.order_move(VM, &request)
    }

    /// Waits until the controller's account of a migration meets a condition.
    pub fn until(&self, id: MigrationId, holds: impl Fn(&Migration) -> bool) -> Result<Migration> {
        let watch = async {
            let mut watch = self.testbed.api.watch_migration(id).await?;
            loop {
                let migration = watch.next().await?;
                if holds(&migration) {
                    return Ok(migration);
                }
                ensure!(!migration.phase.is_over(), "the move ended: {migration:?}");
            }
        };
        let limited =
            async { tokio::time::timeout(clock::until(clock::now() + PATIENCE), watch).await };
        self.testbed.runtime.block_on(limited).context("timed out waiting for the move")?
    }

    /// Waits until the VM is running or has failed, and returns which and where.
    pub fn settle(&self) -> Result<(VmState, String)> {
        poll("the VM to settle", || {
            let vms = self.testbed.insist(async |api| api.vms().await)?;
            let vm = vms.into_iter().find(|vm| vm.spec.name == VM);
            let vm = vm.filter(|vm| matches!(vm.state, VmState::Running | VmState::Failed));
            let moves = self.testbed.insist(async |api| api.migrations().await)?;
            let is_calm = moves.iter().all(|migration| migration.phase.is_over());
            Ok(vm.filter(|_| is_calm).map(|vm| (vm.state, vm.host)))
        })
    }
}

/// An agent's `[vmm.qemu]`, for the guests in `images`. Its QEMU is given `args`.
pub fn table(images: &Path, args: &[&str]) -> toml::Table {
    toml::toml! {
        kind = "qemu"
        args = (args.to_vec())
        allowed_args = ["-no-reboot"]
        directories = [DIRECTORY, (images.display().to_string())]
        bridges = [BRIDGE]
    }
}

/// The defaults, but for a move that may not use postcopy. A longer goal would also bear a longer
/// silence in the pause than a user's move does.
pub(crate) fn parameters(postcopy: Postcopy) -> Parameters {
    let default = Parameters::default();
    let max_downtime_ms = if postcopy == Postcopy::Never { 8000 } else { default.max_downtime_ms };
    Parameters { postcopy, max_downtime_ms, ..default }
}

/// Repeats `attempt` until it finds something.
pub fn poll<T>(what: &str, attempt: impl FnMut() -> Result<Option<T>>) -> Result<T> {
    poll_every(0.02, what, attempt)
}

/// The same, at another interval.
pub fn poll_every<T>(
    interval: Seconds,
    what: &str,
    mut attempt: impl FnMut() -> Result<Option<T>>,
) -> Result<T> {
    let deadline = clock::now() + PATIENCE;
    loop {
        if let Some(found) = attempt().with_context(|| format!("waiting for {what}"))? {
            return Ok(found);
        }
        ensure!(clock::now() < deadline, "timed out waiting for {what}");
        clock::sleep_until(clock::now() + interval);
    }
}

/// Returns the directory that holds them.
pub(crate) fn build_images() -> Result<PathBuf> {
    let qemu = Command::new("qemu-system-x86_64").arg("--version").output();
    qemu.context("QEMU is not installed: run scripts/install-qemu")?;
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let (mut make, sources) = (Command::new("flock"), root.join("guests"));
    make.arg(&sources).args(["make", "-sC"]).arg(&sources).stdout(std::io::stderr());
    ensure!(make.status()?.success(), "cannot build the guests in {}", sources.display());
    built_images()
}

/// The same, once [`build_images`] has run.
pub(crate) fn built_images() -> Result<PathBuf> {
    Ok(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../target/guests").canonicalize()?)
}

pub(crate) fn lay_network(testbed: &Testbed) -> Result<()> {
    let bridge = format!("link add {BRIDGE} up type bridge");
    ip(&format!("{bridge}\naddress add {LAB_ADDRESS} dev {BRIDGE}"))?;
    for (index, host) in testbed.hosts.iter().enumerate() {
        let (port, namespace) = (format!("{BRIDGE}{index}"), host.namespace());
        ip(&format!(
            "link add {port} up master {BRIDGE} type veth peer name uplink netns {namespace}"
        ))?;
        host.enter(|| ip(&format!("{bridge}\nlink set uplink up master {BRIDGE}")))?;
    }
    Ok(())
}
