//! The lab: real agents, a controller and stamping guests on one machine, judged from outside.
//!
//! A [`workload`] says what to do. A [`testbed`] sets it up in a [`sandbox`], with a [`guest`] for
//! each VM, and writes what it sees in a [`history`]. A [`run`] drains it while faults fire, and
//! the [`verdict`] holds the history against the promises. [`chaos`] does that for random workloads.
//! A [`soak`] test has a guest and a checker of its own. All share the [`faults`] and the [`operator`].

pub mod bench;
pub mod cgroups;
pub mod chaos;
pub mod clock;
pub mod corpus;
mod draw;
pub mod faults;
pub mod guest;
pub mod history;
pub mod libvirt;
pub mod night;
pub mod openstack;
pub mod operator;
pub mod progress;
pub mod qemu;
pub mod rollout;
pub mod run;
pub mod sandbox;
pub mod scale;
pub mod soak;
pub mod testbed;
mod threads;
pub mod up;
pub mod verdict;
pub mod workload;
