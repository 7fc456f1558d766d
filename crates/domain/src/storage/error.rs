//! Why a domain's disks cannot go to a host.

use std::io;
use std::path::{Path, PathBuf};

use decant_api::disks::REFUSAL;

/// A refusal of a domain's disks. Its guest can stay on its source.
#[derive(Debug, thiserror::Error)]
pub enum DiskError {
    /// An image is not the source's, or a file that the move would write belongs to someone else.
    #[error("{REFUSAL}: {0}")]
    Refused(String),
    /// The step that proves them was left out, or its outcome is lost.
    #[error(
        "{REFUSAL}: nothing has proven that both hosts have the same ones; try again if an agent \
         has just restarted, or upgrade decant on both hosts and the controllers"
    )]
    Unproven,
    /// A network disk's server has hung up, or does not answer.
    #[error("{0}")]
    Unserved(String),
    /// A disk cannot be copied to its path.
    #[error("{REFUSAL}: cannot copy a disk to `{}`: {cause}", path.display())]
    Target {
        /// Where the copy would go.
        path: PathBuf,
        /// What is in the way, such as other data or a lack of space.
        cause: io::Error,
    },
    /// A check could not be made, which refuses the move too.
    #[error("{REFUSAL}: they cannot be checked: {0}")]
    Storage(#[from] io::Error),
    /// libvirt did not say what a check needs.
    #[error("{REFUSAL}: they cannot be checked: {0}")]
    Libvirt(#[from] decant_libvirt::Error),
}

impl DiskError {
    pub(crate) fn of_target(path: &Path) -> impl Fn(io::Error) -> Self {
        move |cause| Self::Target { path: path.into(), cause }
    }
}

impl From<String> for DiskError {
    fn from(reason: String) -> Self {
        Self::Refused(reason)
    }
}
