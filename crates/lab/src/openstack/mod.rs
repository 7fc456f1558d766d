//! Debian's own OpenStack on the hosts of a [`libvirt::Rig`](crate::libvirt::Rig), with Nova's
//! `connection_uri` pointed at `decant proxy`.
//!
//! Every verdict comes from the guest, from Nova's API or from libvirt. decant is asked only which
//! moves it made, and for its figures.

mod cloud;
pub mod drains;
pub mod faults;
pub mod losses;
mod moves;
mod node;
mod server;
mod services;

pub use moves::{Report, to_and_fro};
