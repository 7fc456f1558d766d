//! Hosts with a libvirt of their own, and domains that `virsh` started before any agent ran.
//!
//! A [`Rig`] has the hosts, and a [`Guest`] is one [`Domain`] on them. Every verdict comes from
//! the guest, from `virsh` or from the kernel, and decant's claims are held against those.

mod backlog;
mod domain;
mod drain;
pub mod faults;
mod guest;
mod inspection;
pub mod kinds;
mod metal;
mod moves;
pub mod outage;
mod rig;
mod storage_server;
pub mod strikes;
mod up;

pub use domain::{Domain, Kind, LOCAL_DIRECTORY};
pub use drain::drain_and_patch;
pub use guest::{Guest, prepare_host};
pub use metal::MetalDomain;
pub use moves::to_and_fro;
pub use rig::{HOSTS, Rig};
pub use storage_server::{Protocol, StorageServer};
pub use up::up;

pub use crate::threads::side_by_side;
