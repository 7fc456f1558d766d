//! Two real engines, real memory and real sockets in one process, with a tap on the wire between
//! them that can hold any frame. Creating a userfaultfd needs root.

mod crowds;
mod deltas;
mod disks;
mod floods;
mod guest;
mod handover;
mod holes;
mod impostors;
mod nonsense;
mod old_peers;
mod ordering;
mod pair;
mod peer;
mod progress;
mod ram_file;
mod revocation;
mod seats;
mod wiretap;
