//! A model of one migration, built on the real `Handover`s, recovery, handshake, backlog and page
//! versions.
//!
//! [`source`] and [`destination`] stand for the engine's runners: they carry out a handover's outputs,
//! one indivisible action at a time, and decide nothing. [`outbox`] and [`dirty_log`] stand for the page
//! path, and [`stream`] for QEMU's own in their place.
//! Between any two actions the guest may write and one of the [`faults`] may strike; after each,
//! the [`promises`] are checked.
//! [`exhaustive`] visits every state of small worlds, and [`simulation`] walks through large ones.

mod deltas;
mod destination;
mod dirty_log;
mod exhaustive;
mod faults;
mod guard;
mod host;
mod outbox;
mod promises;
mod scenario;
mod search;
mod simulation;
mod source;
mod stream;
mod wire;
mod world;
