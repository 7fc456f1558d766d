//! What carries a domain's RAM and device state to the other host.

pub(crate) mod abilities;
pub(crate) mod backends;
mod block_search;
pub(crate) mod confinement;
pub(crate) mod device_stream;
pub(crate) mod emulator;
pub(crate) mod flash;
pub mod layout;
pub(crate) mod loader;
mod loopback;
pub(crate) mod nesting;
pub(crate) mod postcopy;
pub(crate) mod preload;
pub(crate) mod protection;
#[allow(dead_code, reason = "the agent is about to use the rest")]
pub(crate) mod qemu;
pub(crate) mod qemu_log;
pub(crate) mod qemu_tls;
pub(crate) mod saver;
pub(crate) mod selinux;
pub(crate) mod sockets;
pub mod stream_rehearsal;
