//! One module for each bug of libvirt, QEMU or a switch that a move must work round.

pub(crate) mod absent_switch;
pub(crate) mod begin_activates;
pub(crate) mod definition_probe;
pub mod interrupts;
pub mod stuck_child;
pub(crate) mod stuck_prepare;
pub(crate) mod taps;
pub mod tpm_placeholder;
