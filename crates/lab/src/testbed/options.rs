//! What a testbed is built from, apart from its fleet.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::path::{Path, PathBuf};

use crate::guest;
use crate::sandbox::DIRECTORY;

/// Where the controllers keep their intent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Store {
    /// One controller, with a file.
    #[default]
    Embedded,
    /// Three controllers, on three members of etcd.
    // Tests takeovers. Gain not measured. Off because it needs etcd, and six daemons for one. Use
    // it in tests of the store or the lead. No journal entry on it; see journal/fencing.md.
    Etcd,
}

/// How to build a testbed.
// The switches that have a flag are explained in ../args.rs.
#[derive(Clone, Debug)]
pub struct Options {
    /// The `decant` under test.
    pub decant: PathBuf,
    /// `decant-lab`, which is the guest too.
    pub lab: PathBuf,
    /// Where daemons log.
    pub logs: PathBuf,
    /// Plain TCP in place of mutual TLS.
    pub plaintext: bool,
    /// Links with no limit on their rate.
    pub unthrottled: bool,
    /// Whether agents may compress.
    pub compression: bool,
    /// Whether agents keep a failed attempt's pages however few they are.
    pub keeps_small_remnants: bool,
    /// Receive packet steering on the links, which keeps each flow's packets in order.
    pub rps: bool,
    /// How often each guest's heartbeat reads a page, if it has one.
    pub heartbeat_us: Option<NonZeroU64>,
    /// Where the controllers keep their intent.
    pub store: Store,
    /// Their `patch_hook`.
    pub patch_hook: Vec<String>,
    /// Their `install_hook`.
    pub install_hook: Vec<String>,
    /// Their `check_hook`.
    pub check_hook: Vec<String>,
    /// The `[vmm.qemu]` table of each host that has one.
    pub qemu: BTreeMap<String, toml::Table>,
    /// The suite of Debian on each host in turn; the last serves for all the rest. With none, hosts
    /// use this machine's own programs.
    pub debian: Vec<String>,
    /// If set, the hosts run libvirt, and this is added to their agents' `[vmm]` tables.
    pub libvirt: Option<toml::Table>,
}

impl Options {
    /// The defaults, with the `decant` that is beside `lab`.
    pub fn new(lab: &Path) -> Self {
        Self {
            decant: lab.with_file_name("decant"),
            lab: lab.into(),
            logs: Path::new(DIRECTORY).join("logs"),
            plaintext: false,
            unthrottled: false,
            compression: true,
            keeps_small_remnants: false,
            rps: true,
            heartbeat_us: guest::Settings::default().heartbeat_us,
            store: Store::default(),
            patch_hook: Vec::new(),
            install_hook: Vec::new(),
            check_hook: Vec::new(),
            qemu: BTreeMap::new(),
            debian: Vec::new(),
            libvirt: None,
        }
    }

    pub(crate) fn log_file(&self, daemon: &str) -> PathBuf {
        self.logs.join(format!("{daemon}.log"))
    }
}
