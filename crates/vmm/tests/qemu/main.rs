//! The QEMU adapter, with a real QEMU running Linux. `scripts/install-qemu` installs it.

mod disks;
mod fuse;
mod handover;
mod luns;
mod sandbox;
mod stopped;
mod storage;
mod support;
mod throttle;
mod tracking;
