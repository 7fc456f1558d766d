//! The whole system, in the lab. These tests need root, and `decant` built beside `decant-lab`.

mod apart;
mod chaos;
mod checker;
mod cli;
mod contents;
mod inquest;
mod leaks;
mod links;
mod monitoring;
mod paging;
mod promises;
mod qemu;
mod resources;
mod rewind;
mod rollout;
mod sabotage;
mod stores;
mod support;
mod swap;
mod throttle;
mod workloads;
