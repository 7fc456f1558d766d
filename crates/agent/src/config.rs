//! The agent's configuration file.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::Duration;

use decant_api::{Bandwidth, LIBVIRT};
use decant_domain::Libvirt;
use decant_engine::{Retention, ZeroPages};
use decant_trust::{Identity, Principal};
use decant_vmm::Launcher;
use decant_vmm::cgroup::Cgroups;
use serde::Deserialize;

use crate::Error;
use crate::steps::StepCommands;

/// A socket's path has at most 107 bytes, and the rest is needed for the part under `state_dir`.
const MAX_STATE_DIR_BYTES: usize = 75;

/// What `decant agent --config` reads.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The host's name, as in its certificate.
    pub name: String,
    /// The address of the agent's API.
    pub listen: SocketAddr,
    /// The port for incoming migration streams.
    pub stream_port: u16,
    /// The IP address on which that port is open. By default it is the API's.
    pub stream_ip: Option<IpAddr>,
    /// The limit on the sum of this host's VMs' memory.
    pub capacity_mib: u64,
    /// The directory for guests' RAM, on a huge-page tmpfs.
    pub memory_dir: PathBuf,
    /// The directory for records and sockets, on an ordinary tmpfs.
    pub state_dir: PathBuf,
    /// The host's certificate directory.
    pub certs: Option<PathBuf>,
    // Saves CPU but hardly any time: at 9462d87 a hot guest at 25 Gbit/s took 2.39 CPU-s a GiB
    // against 2.78, and 3.08 s against 3.10 (journal/past-results.md). Off because whoever reaches the
    // ports could read guests' memory and give any order. Turn it on only in a lab. See
    // journal/cpu.md for what TLS costs.
    #[serde(default)]
    plaintext: bool,
    /// A cap on the total rate of outgoing migrations.
    // Leaves the rest of the link to other traffic; what that traffic gains was not measured. Off
    // because a cap lengthens every drain. Set it where migrations share a link with guests or
    // storage. No journal entry is about it; journal/compression.md has runs under a cap.
    pub bandwidth: Option<Bandwidth>,
    /// How zero pages are sent.
    // `literal` is off by default: see `ZeroPages` in crates/protocol/src/handshake.rs.
    #[serde(default)]
    pub zero_pages: ZeroPages,
    /// `false` forbids compression, to and from this host.
    // `false` keeps frames' lengths from telling what pages hold (docs/security.md); no such attack
    // was measured. Not the default because real memory at 10 Gbit/s then took 1.019 of the wire
    // limit (one run) against 0.598 (journal/past-results.md). Set it if someone can both feed a guest data
    // and watch its moves. See journal/compression.md for what is given up.
    pub compression: Option<bool>,
    /// For how many seconds the pages of a failed incoming move are kept for its retry. 0 keeps none.
    pub remnant_s: Option<u32>,
    /// A failed move that had brought less RAM than this leaves none.
    pub remnant_min_mib: Option<u32>,
    /// The CPUs that migrations may use. An empty list allows all.
    // Keeps migrations off the vCPUs' cores; what guests gain was not measured. Off because the
    // layout is each host's own, and fewer cores compress less. Set it where vCPUs are pinned. See
    // journal/compression.md.
    #[serde(default)]
    pub cpus: Vec<usize>,
    /// The cgroup limits on each VMM's memory, tasks and CPU.
    // Keeps one VMM from using up the host; the gain was not measured. Off here because the agent
    // writes to no cgroup that it was not given. Turn it on wherever the agent launches VMMs, as
    // the package's example does. See journal/neighbours.md.
    pub cgroup: Option<Cgroups>,
    /// Guests that the agent does not list, and that a reboot may stop: the names of domains or processes.
    // Lets a host be drained while these still run; the gain was not measured. Empty because the
    // reboot would then stop them. List only guests that may die. See
    // journal/bug-n1-drained-with-unlisted-guests.md.
    #[serde(default)]
    pub ignored_guests: Vec<String>,
    /// The programs by which this host patches itself.
    // Lets one command patch a fleet, with no key to this host on any controller. Off here because it
    // lets a controller install a kernel and reboot the host. Turn it on unless hosts are patched
    // another way, as the package's example does. See journal/host-steps.md.
    pub steps: Option<StepCommands>,
    /// The VMMs that the agent may use.
    #[serde(default)]
    pub vmm: Vmms,
    /// Where the controller's term outlasts a reboot. It is no key of the file, since older agents
    /// would refuse that after a rollback.
    #[serde(skip)]
    pub term_file: PathBuf,
}

/// The `[vmm.NAME]` tables.
#[derive(Debug, Default, Deserialize)]
pub struct Vmms {
    /// With this, the agent finds and moves libvirt's domains.
    // Lets running domains be drained with no restart; `inject` has the figures. Off because it
    // needs libvirtd, and a choice of `inject` or `trust_peers`. Turn it on wherever libvirt runs
    // guests, or they block the drain. See journal/libvirt.md.
    pub libvirt: Option<Libvirt>,
    /// The VMMs that the agent may launch itself.
    // Lets `vm start` boot VMs here; the gain was not measured. Empty because each table lets the
    // API start a program, and one of `kind = "process"` runs as root. Add one if decant is to boot
    // this host's VMs. See journal/qemu-sandbox.md for QEMU; no entry is about `process`.
    #[serde(flatten)]
    pub launchers: BTreeMap<String, Launcher>,
}

impl Vmms {
    /// The name of each table.
    pub fn names(&self) -> Vec<String> {
        let libvirt = self.libvirt.as_ref().map(|_| LIBVIRT.into());
        self.launchers.keys().cloned().chain(libvirt).collect()
    }
}

impl Config {
    pub(crate) fn retention(&self) -> Retention {
        Retention {
            lifetime: Duration::from_secs(self.remnant_s.unwrap_or(300).into()),
            min_bytes: u64::from(self.remnant_min_mib.unwrap_or(512)) << 20,
        }
    }

    /// Reads a TOML file.
    pub fn load(path: &Path) -> Result<Self, Error> {
        let text = std::fs::read_to_string(path).map_err(|error| match error.kind() {
            std::io::ErrorKind::InvalidData => "it is not UTF-8; save it in that encoding".into(),
            _ => format!("{error}; give `--config` a file that this user may read"),
        });
        text.and_then(|text| Self::parse(&text))
            .map(|config| Self { term_file: path.with_extension("term"), ..config })
            .map_err(|cause| Error::Config { path: path.into(), cause })
    }

    /// The host's certificate, or `None` without TLS.
    pub fn identity(&self) -> Result<Option<Identity>, Error> {
        let load = |dir| Identity::load(dir)?.require(&Principal::Host(self.name.clone()));
        Ok(self.certs.as_ref().map(load).transpose()?)
    }

    /// Where the agent listens for migration streams.
    pub fn stream_address(&self) -> SocketAddr {
        SocketAddr::new(self.stream_ip.unwrap_or(self.listen.ip()), self.stream_port)
    }

    /// Where the agent listens for this host's proxy, if it has one.
    pub fn socket_for_proxy(&self) -> Option<PathBuf> {
        self.vmm.libvirt.as_ref()?.proxy_socket.as_ref()?;
        Some(self.state_dir.join("proxy.sock"))
    }

    /// Says which of a VMM's resources are not bounded on this host, and what to do about it.
    /// Gives `None` if the agent launches no VMM, since libvirt's domains stay in libvirt's cgroups.
    pub fn check_cgroups(&self) -> Result<Option<&Cgroups>, String> {
        const RISK: &str = "one VMM can use up this host's resources";
        if self.vmm.launchers.is_empty() {
            return Ok(None);
        }
        let Some(cgroups) = &self.cgroup else {
            return Err(format!("{RISK}; add a `[cgroup]` table with `parent = \"/decant\"`"));
        };
        cgroups.check().map(|()| Some(cgroups)).map_err(|causes| {
            format!("{RISK} ({causes}); set `cgroup.parent` to a cgroup that the agent may manage")
        })
    }

    fn parse(text: &str) -> Result<Self, String> {
        let explain = |error: toml::de::Error| match table_without_kind(text) {
            Some(name) => format!(
                "[vmm.{name}] has no `kind`; for libvirt's domains the table is [vmm.{LIBVIRT}], and \
                 any other needs `kind = \"qemu\"` or `kind = \"process\"`"
            ),
            None => error.to_string(),
        };
        check_no_removed_key(text)?;
        let mut config: Self = toml::from_str(text).map_err(explain)?;
        if config.certs.is_some() == config.plaintext {
            return Err("give exactly one of `certs = \"DIR\"` and `plaintext = true`".into());
        }
        if config.memory_dir.is_relative() || config.state_dir.is_relative() {
            return Err("`memory_dir` and `state_dir` must be absolute paths".into());
        }
        if config.state_dir.as_os_str().len() > MAX_STATE_DIR_BYTES {
            return Err(format!("`state_dir` holds sockets: {MAX_STATE_DIR_BYTES} bytes at most"));
        }
        let ips = [config.listen, config.stream_address()].map(|it| it.ip());
        let are_apart = ips[0] != ips[1] && !ips.iter().any(IpAddr::is_unspecified);
        if are_apart && config.socket_for_proxy().is_some() {
            return Err("a caller of the proxy names one address for both ports, so with `proxy_socket`, `listen` must cover `stream_ip`".into());
        }
        if let Some(cgroups) = &config.cgroup {
            cgroups.validate().map_err(|cause| format!("[cgroup]: {cause}"))?;
        }
        if let Some(libvirt) = &mut config.vmm.libvirt {
            if !lists_local_directories(text) {
                libvirt.local_directories = libvirt.default_local_directories();
            }
            libvirt.validate().map_err(|cause| format!("[vmm.libvirt]: {cause}"))?;
        }
        for (name, launcher) in &config.vmm.launchers {
            launcher.validate().map_err(|cause| format!("[vmm.{name}]: {cause}"))?;
        }
        Ok(config)
    }
}

/// Any name but `libvirt` makes a launcher's table, so a slip in that one looks like a missing key.
fn table_without_kind(text: &str) -> Option<String> {
    let file: toml::Table = toml::from_str(text).ok()?;
    let lacks_kind = |it: &toml::Value| it.as_table().is_some_and(|it| !it.contains_key("kind"));
    let mut tables = file.get("vmm")?.as_table()?.iter();
    tables.find(|(name, it)| *name != LIBVIRT && lacks_kind(it)).map(|(name, _)| name.clone())
}

/// An empty list is the operator's choice too.
fn lists_local_directories(text: &str) -> bool {
    has_libvirt_key(text, "local_directories")
}

/// The package's `upgrade-config` takes these steps.
fn check_no_removed_key(text: &str) -> Result<(), String> {
    const RELAYED: &str = "delete it, since the agents relay QEMU's stream through `stream_port`";
    let steps = [
        ("fallback_uri", "write `trust_peers = true` in its place"),
        ("fallback_migrate_uri", RELAYED),
        ("fallback_plaintext", RELAYED),
    ];
    match steps.into_iter().find(|(key, _)| has_libvirt_key(text, key)) {
        Some((key, step)) => Err(format!("[vmm.libvirt]: `{key}` is no longer a setting; {step}")),
        None => Ok(()),
    }
}

fn has_libvirt_key(text: &str, key: &str) -> bool {
    let find = |file: toml::Table| file.get("vmm")?.get(LIBVIRT)?.get(key).map(drop);
    text.parse().ok().and_then(find).is_some()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(more: &str) -> Result<Config, String> {
        Config::parse(&format!(
            "name = 'a'\nlisten = '127.0.0.1:1'\nstream_port = 2\ncapacity_mib = 64\n\
             memory_dir = '/m'\nstate_dir = '/s'\n{more}"
        ))
    }

    #[test]
    fn only_a_host_that_launches_vmms_is_asked_for_cgroups() {
        let check = |table| {
            parse(&format!("plaintext = true\n[vmm.libvirt]\n{table}"))
                .unwrap()
                .check_cgroups()
                .err()
        };
        assert_eq!(check(""), None);
        assert!(
            check("[vmm.own]\nkind = 'process'\ncommand = ['x']").unwrap().contains("[cgroup]")
        );
    }

    #[test]
    fn streams_may_have_their_own_address_unless_a_proxy_needs_one_for_both() {
        let streams = |more| {
            parse(&format!("plaintext = true\n{more}")).map(|it| it.stream_address().to_string())
        };
        assert_eq!(streams("").unwrap(), "127.0.0.1:2");
        assert_eq!(streams("stream_ip = '127.0.0.2'").unwrap(), "127.0.0.2:2");
        assert!(streams("stream_ip = '0.0.0.0'\n[vmm.libvirt]\nproxy_socket = '/p'").is_ok());
        let refusal = streams("stream_ip = '127.0.0.2'\n[vmm.libvirt]\nproxy_socket = '/p'");
        assert!(refusal.unwrap_err().contains("`listen` must cover"));
    }

    #[test]
    fn rates_are_in_bits() {
        let config = parse("plaintext = true\nbandwidth = '2.5gbit'").unwrap();
        assert_eq!(config.bandwidth.unwrap().bytes_per_second, 312_500_000);
    }

    #[test]
    fn the_package_mends_removed_keys() {
        let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging/upgrade-config");
        for (old, is_trusting) in [
            ("fallback_uri = 'qemu+ssh://{host}/system' # ours", true),
            ("  \"fallback_uri\"='{host}'\r\nfallback_plaintext = true\r", true),
            ("fallback_migrate_uri = 'tcp://{host}'\n#fallback_uri = '{host}'", false),
        ] {
            let text = format!("plaintext = true\n[vmm.libvirt]\n{old}\ninject = true\n");
            assert!(parse(&text).unwrap_err().contains("no longer a setting"), "{old}");
            let directory = tempfile::tempdir().unwrap();
            let file = directory.path().join("agent.toml");
            std::fs::write(&file, &text).unwrap();
            for _ in 0..2 {
                assert!(std::process::Command::new(script).arg(&file).status().unwrap().success());
            }
            let read = |path: &Path| std::fs::read_to_string(path).unwrap();
            let libvirt = parse(&read(&file)).unwrap().vmm.libvirt.unwrap();
            assert_eq!((libvirt.trust_peers, libvirt.inject), (is_trusting, true), "{old}");
            assert_eq!(read(&file.with_extension("toml.old")), text);
        }
    }

    #[test]
    fn libvirts_default_pool_is_local_unless_the_operator_says_otherwise() {
        let local = |text| {
            let config = parse(&format!("plaintext = true\n[vmm.libvirt]\n{text}")).unwrap();
            config.vmm.libvirt.unwrap().local_directories
        };
        assert_eq!(local("directories = ['/srv']"), [PathBuf::from("/var/lib/libvirt/images")]);
        for text in ["local_directories = []", "directories = ['/var/lib']", "proxy_socket = '/p'"]
        {
            assert!(local(text).is_empty(), "{text}");
        }
    }

    #[test]
    fn a_file_in_utf_16_is_said_not_to_be_utf_8() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let text = "\u{feff}name = 'a'".encode_utf16().flat_map(u16::to_le_bytes);
        std::fs::write(&file, Vec::from_iter(text)).unwrap();
        let error = Config::load(file.path()).unwrap_err().to_string();
        assert!(error.ends_with("it is not UTF-8; save it in that encoding"), "{error}");
    }

    #[test]
    fn mistakes_are_named() {
        for (mistake, hint) in [
            ("", "exactly one"),
            ("plaintext = true\n[vmm.libvrit]\ninject = true", "the table is [vmm.libvirt]"),
            ("plaintext = true\ncerts = '/c'", "exactly one"),
            ("plaintext = true\nbandwidth = '10GB'", "`10gbit`"),
            ("plaintext = true\ncapacity = 1", "unknown field `capacity`"),
            ("plaintext = true\ncgroup.parent = '../decant'", "without `..`"),
            ("plaintext = true\ncgroup = { parent = '/d', overhead_mib = 0 }", "at least"),
            ("plaintext = true\n[vmm.x]\nkind = 'process'\ncommand = []", "[vmm.x]"),
            ("plaintext = true\n[vmm.libvirt]\ninjct = true", "unknown field `injct`"),
            ("plaintext = true\n[vmm.libvirt]\nfallback_uri = '{host}'", "`trust_peers = true`"),
            (
                "plaintext = true\n[vmm.libvirt]\ndirectories = ['/a/b']\nlocal_directories = ['/a']",
                "overlap",
            ),
        ] {
            let error = parse(mistake).unwrap_err();
            assert!(error.contains(hint), "{error}");
        }
    }
}
