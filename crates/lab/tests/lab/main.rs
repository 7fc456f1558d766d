//! The whole system, in the lab. These tests need root, and `decant` built beside `decant-lab`.

mod answers;
mod chaos;
mod checker;
mod cli;
mod contents;
mod disks;
mod leaks;
mod libvirt;
mod links;
mod monitoring;
mod multi_host;
mod paging;
mod promises;
mod proxy;
mod qemu;
mod resources;
mod rewind;
mod rollout;
mod sabotage;
mod simulator;
mod soak;
mod stores;
mod support;
mod swap;
mod throttle;
mod upgrade;
