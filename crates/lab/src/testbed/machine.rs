//! A machine that is no host of the fleet, such as a storage server.

use std::path::Path;

use anyhow::Result;
use rustix::process::{Signal, kill_process};

use super::netns::Netns;
use super::{Debian, Options};
use crate::sandbox::DIRECTORY;

/// A network namespace with a Debian of its own, and no link yet.
pub struct Machine {
    netns: Netns,
    debian: Debian,
}

impl Machine {
    /// Boots it with that suite.
    pub fn start(name: &str, suite: &str, options: &Options) -> Result<Self> {
        let debian = Debian::new(name, suite, &Path::new(DIRECTORY).join(name), options)?;
        let netns = Netns::new()?;
        netns.enter(|| debian.boot())?;
        Ok(Self { netns, debian })
    }

    /// Runs `work` on it. Threads and processes that `work` starts stay there.
    pub fn enter<T: Send>(&self, work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        self.netns.enter(|| self.debian.join().and_then(|()| work()))
    }

    /// A name for its network namespace that `ip` understands.
    pub fn namespace(&self) -> String {
        self.netns.path()
    }

    /// Signals all its processes. Its kernel goes on taking connections.
    pub fn signal_all(&self, signal: Signal) -> Result<()> {
        self.netns.processes(|_| false)?.into_iter().for_each(|pid| _ = kill_process(pid, signal));
        Ok(())
    }
}
