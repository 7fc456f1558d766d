//! libvirt's domains: finding them, and moving them.
//!
//! A domain at rest has an entry and no VMM, and belongs to libvirt: nothing that the agent forgets
//! or deletes touches its QEMU. [`discovery`](crate::discovery) keeps such entries true. During a move the entry follows
//! a [`DomainMove`] instead.

mod domain_move;
mod engines;
pub mod former_moves;
pub mod passed_on;
mod shut_down;
mod start_lock;

use decant_api::{Problem, ProblemKind, VmSpec};
use decant_libvirt::Domain;

pub use self::domain_move::DomainMove;
pub use self::engines::Engines;
pub use self::former_moves::FormerMoves;
pub use self::shut_down::ShutDown;
pub use self::start_lock::StartLock;

/// libvirt's handle on a VM that is a domain.
pub fn handle_of(spec: &VmSpec) -> Result<Domain, Problem> {
    let uuid = spec.domain().and_then(|settings| settings.uuid.parse().ok());
    let invalid = || Problem::new(ProblemKind::Invalid, format!("`{}` is no domain", spec.name));
    Ok(Domain { name: spec.name.clone(), uuid: uuid.ok_or_else(invalid)? })
}
