//! Two real engines, real memory and real sockets in one process, with a tap on the wire between
//! them that can hold any frame. Creating a userfaultfd needs root.
//!
//! Each test has a process of its own. In a shared one, every guest and engine would wait for one
//! mmap lock, for longer than the engine's timeouts, and tests would meet faults that they did not ask for.

// This replaces `#[test]` in every module.
#[macro_use(test)]
extern crate test_fork;

mod babble;
mod blocks;
mod causes;
mod compression;
mod connections;
mod crowds;
mod deltas;
mod disks;
mod floods;
mod guest;
mod handover;
mod held;
mod holes;
mod hostile;
mod impostors;
mod kept_streams;
mod large_frames;
mod nonsense;
mod ordering;
mod pair;
mod peer;
mod progress;
mod ram_file;
mod records;
mod regions;
mod relay;
mod remnants;
mod reservations;
mod revocation;
mod threads;
mod tracking;
mod wiretap;
mod write_back;
mod write_log;
