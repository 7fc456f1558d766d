//! The VMMs that a host's configuration can name, and how each is launched and found again.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use decant_api::disks::Image;
use serde::{Deserialize, Serialize};

use crate::attach::Client;
use crate::cgroup::Cgroups;
use crate::disks::Proven;
use crate::qemu::Qemu;
use crate::storage::Storage;
use crate::{Error, Installation, Process, Vmm};

/// One `[vmm.NAME]` table of an agent's configuration.
#[derive(Clone, Debug, Deserialize)]
#[serde(tag = "kind", rename_all = "kebab-case", deny_unknown_fields)]
pub enum Launcher {
    /// A program that speaks the attach protocol.
    Process {
        /// The program and its arguments.
        command: Vec<String>,
    },
    /// A stock QEMU.
    Qemu(Installation),
}

/// Which adapter drives a VMM. Kept with the VM, since the configuration may change under it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Kind {
    /// The attach protocol.
    Process,
    /// QEMU's monitor.
    Qemu,
    /// None: it is a domain, which libvirt launched.
    Libvirt,
}

/// What to launch, and where.
#[derive(Clone, Copy, Debug)]
pub struct Plan<'a> {
    /// The VM's name.
    pub name: &'a str,
    /// The VM's settings for this VMM.
    pub settings: &'a serde_json::Value,
    /// The RAM file, at its full size.
    pub ram: &'a Path,
    /// An empty, private directory for this process's sockets, log and identity.
    pub directory: &'a Path,
    /// The ID of the migration that the VMM waits for. Without one it boots the guest.
    pub migration: Option<&'a str>,
    /// This copy's epoch.
    pub epoch: u64,
    /// How to limit the VMM's resources, if at all.
    pub cgroups: Option<&'a Cgroups>,
}

impl Launcher {
    /// The adapter that drives this VMM.
    pub fn kind(&self) -> Kind {
        match self {
            Self::Process { .. } => Kind::Process,
            Self::Qemu(_) => Kind::Qemu,
        }
    }

    /// Whether the table makes sense.
    pub fn validate(&self) -> Result<(), String> {
        match self {
            Self::Process { command } if command.is_empty() => Err("`command` is empty".into()),
            Self::Process { .. } => Ok(()),
            Self::Qemu(installation) => installation.validate(),
        }
    }

    /// Whether a VM with these settings can run here and be moved safely, as far as can be told.
    pub fn check(&self, settings: &serde_json::Value) -> Result<(), String> {
        match self {
            Self::Process { .. } => Ok(()),
            Self::Qemu(installation) => installation.check(settings),
        }
    }

    /// On a destination: fails unless the VM's disks here are those that its source has marked.
    pub fn verify_disks(
        &self,
        settings: &serde_json::Value,
        images: &[Image],
    ) -> Result<Proven, String> {
        let storage = Storage::spawn().map_err(|error| error.to_string())?;
        let prove = |path: PathBuf| {
            let image = images.iter().find(|it| it.path == path);
            let image = image.ok_or_else(|| format!("`{}` was not marked", path.display()))?;
            crate::disks::verify(&storage, &path, &image.expected, self.vouched_directories())
                .map(|stat| (path, stat))
        };
        let images =
            self.kind().images(settings)?.into_iter().map(prove).collect::<Result<_, _>>()?;
        Ok(Proven { storage, images })
    }

    fn vouched_directories(&self) -> &[PathBuf] {
        match self {
            Self::Process { .. } => &[],
            Self::Qemu(installation) => &installation.vouched_directories,
        }
    }

    /// Starts a VMM, paused. After a failure, [`Process::find`] finds whatever is left of it.
    pub fn launch(&self, plan: Plan<'_>) -> Result<Arc<dyn Vmm>, Error> {
        match self {
            Self::Process { command } => Ok(Arc::new(Client::launch(command, plan)?)),
            Self::Qemu(installation) => Ok(Arc::new(Qemu::launch(installation, plan)?)),
        }
    }
}

impl Kind {
    /// The disks and backing files that a VM's settings name.
    pub fn images(self, settings: &serde_json::Value) -> Result<Vec<PathBuf>, String> {
        match self {
            Self::Qemu => crate::qemu::images(settings),
            Self::Process | Self::Libvirt => Ok(Vec::new()),
        }
    }

    /// Attaches to a VMM that an earlier agent launched, whatever state it is in: see
    /// [`Vmm::why_unmovable`].
    pub fn reattach(self, directory: &Path, ram: &Path) -> Result<Arc<dyn Vmm>, Error> {
        let found = Process::find(directory).map_err(|e| Error::failed("be found", e))?;
        let process = found.filter(Process::is_alive).ok_or(Error::Exited)?;
        match self {
            Self::Process => Ok(Arc::new(Client::reattach(process, directory, ram)?)),
            Self::Qemu => Ok(Arc::new(Qemu::reattach(process, directory, ram)?)),
            Self::Libvirt => Err(Error::failed("be found", "decant does not launch domains")),
        }
    }
}
