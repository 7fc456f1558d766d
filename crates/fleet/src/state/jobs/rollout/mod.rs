//! A rollout patches host after host. [`turns`] has the steps of one host.

pub(in crate::state) mod archive;
pub(in crate::state) mod calendar;
pub(in crate::state) mod casualties;
pub(in crate::state) mod checks;
pub(in crate::state) mod gate;
pub(in crate::state) mod hooks;
pub(in crate::state) mod installs;
pub(in crate::state) mod new_vms;
pub(in crate::state) mod pace;
pub(in crate::state) mod relapses;
pub(in crate::state) mod returns;
pub(in crate::state) mod start;
pub(in crate::state) mod steps;
pub(in crate::state) mod trials;
pub(in crate::state) mod turns;
pub(in crate::state) mod untried;
pub(in crate::state) mod view;
