//! A model of one migration, built on the real backlog, claims, handshake and handover.
//!
//! [`source`], [`outbox`], [`dirty_log`] and [`destination`] drive them as the engine does, one
//! indivisible action at a time, so **a change to the engine's drivers belongs here too**. Between any
//! two actions the guest may write and one of the [`faults`] may strike; after each, the [`promises`]
//! are checked.
//! [`exhaustive`] visits every state of small worlds, and [`simulation`] walks through large ones.

mod deltas;
mod destination;
mod dirty_log;
mod exhaustive;
mod faults;
mod host;
mod outbox;
mod promises;
mod scenario;
mod search;
mod simulation;
mod source;
mod wire;
mod world;
