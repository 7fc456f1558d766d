//! Hosts that run libvirt, and what the lab does to them as an operator would.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use decant_api::controller::MigrateVm;
use decant_api::{Migration, MigrationEngine, MigrationId, Parameters, Postcopy, VmState};

use super::domain::{DEVICE_DIRECTORY, Devices, Domain, LOCAL_DIRECTORY, Server};
use super::storage_server::StorageServer;
use crate::clock::{self, Seconds};
use crate::qemu::{build_images, lay_network};
use crate::testbed::{Libvirtd, Options, Testbed};
use crate::workload::Fleet;

/// The release of Debian whose libvirt and QEMU the hosts run, unless they are told otherwise.
const STABLE: &str = "trixie";

/// The hosts' names, as far as there are hosts.
pub const HOSTS: [&str; 4] = ["a", "b", "c", "d"];

/// How long the fleet may take to come to rest, on a busy machine.
const PATIENCE: Seconds = 180.0;

/// Hosts that run libvirt.
pub struct Rig {
    /// The hosts. Their agents start with [`Testbed::start_agents`].
    pub testbed: Arc<Testbed>,
    /// Where the guests are.
    pub images: PathBuf,
    /// It has one if its hosts have the packages for that.
    storage: Option<StorageServer>,
    /// How long [`Self::retry`] waits.
    pub(super) patience: Seconds,
}

impl Rig {
    /// Starts that many hosts, with links of `gbit`, and no agent yet.
    pub fn start(hosts: usize, gbit: f64, options: Options) -> Result<Self> {
        Self::start_with(hosts, gbit, options, |_| {})
    }

    /// The same, with the packages and guests that these domains need. libvirt's own migration
    /// is allowed only if one of them needs it.
    pub fn start_for(
        hosts: usize,
        gbit: f64,
        domains: &[Domain],
        mut options: Options,
    ) -> Result<Self> {
        let has_devices = domains.iter().any(|it| Devices::of(it.kind).is_some());
        let backends = Vec::from_iter(domains.iter().filter_map(|it| Devices::backend_of(it.kind)));
        if has_devices {
            let sources = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../guests");
            let mut make = Command::new("flock");
            make.arg(&sources).arg("flock").arg(sources.join("nested"));
            make.args(["make", "devices", "-sC"]).arg(&sources).stdout(std::io::stderr());
            ensure!(make.status()?.success(), "cannot build the guests in {}", sources.display());
            if options.debian.is_empty() {
                options.debian.push(STABLE.into());
            }
            let set = if backends.is_empty() { "+devices" } else { "+storage" };
            options.debian.iter_mut().for_each(|suite| suite.push_str(set));
        }
        let servers = Vec::from_iter(domains.iter().filter_map(|it| Devices::server_of(it.kind)));
        if !servers.is_empty() {
            let under = format!("{STABLE}+backends:");
            options.debian.iter_mut().for_each(|suite| suite.insert_str(0, &under));
        }
        let needs_fallback = domains.iter().any(|it| it.kind.engine() == MigrationEngine::Libvirt);
        Self::start_with(hosts, gbit, options, |table| {
            table.extend(toml::toml! {
                interfaces = ["*", "card", "user"]
                devices = [(format!("{DEVICE_DIRECTORY}/*"))]
                storage_servers = (StorageServer::ADDRESSES.to_vec())
            });
            let needs_trust =
                backends.iter().any(|it| it.needs_trust()) || servers.contains(&Server::Virtiofsd);
            if !needs_fallback && !needs_trust {
                table.remove("trust_peers");
                table.remove("local_directories");
            }
        })
    }

    /// The same, with `decant proxy` on each host.
    pub fn start_proxied(hosts: usize, gbit: f64, options: Options) -> Result<Self> {
        let more = toml::toml!(proxy_socket = (Libvirtd::PROXY_SOCKET));
        Self::start_with(hosts, gbit, options, |table| table.extend(more))
    }

    /// `edit` may change each agent's `[vmm.libvirt]`.
    pub fn start_with(
        hosts: usize,
        gbit: f64,
        options: Options,
        edit: impl FnOnce(&mut toml::Table),
    ) -> Result<Self> {
        Self::start_sized(hosts, 131_072, gbit, options, edit)
    }

    /// The same, with this much memory for each host's VMs.
    pub fn start_sized(
        hosts: usize,
        capacity_mib: u64,
        gbit: f64,
        options: Options,
        edit: impl FnOnce(&mut toml::Table),
    ) -> Result<Self> {
        let mut fleet = String::from("drain = []\n");
        for name in &HOSTS[..hosts] {
            fleet += &format!(
                "[[host]]\nname = '{name}'\ncapacity_mib = {capacity_mib}\nlink_gbit = {gbit}\n"
            );
        }
        Self::start_fleet(Fleet::parse(&fleet, Path::new(""))?, options, edit)
    }

    /// The same for a fleet's hosts, which must be named `a`, `b` and so on.
    pub fn start_fleet(
        fleet: Fleet,
        mut options: Options,
        edit: impl FnOnce(&mut toml::Table),
    ) -> Result<Self> {
        let images = build_images()?;
        if options.debian.is_empty() {
            options.debian.push(STABLE.into());
        }
        let unique = |port: &str| format!("unique:{}:{port}", super::StorageServer::ADDRESSES[0]);
        let mut table = toml::toml! {
            inject = true
            directories = [(Libvirtd::shared_directory().display().to_string())]
            local_directories = [LOCAL_DIRECTORY]
            // Each host's daemon serves the same file of the shared storage.
            // A test of clones knows the storage server by a name, for which this does not vouch.
            vouched_servers = ["/run/*", (unique("3260")), (unique("108*"))]
            interfaces = ["*"]
            trust_peers = true
        };
        edit(&mut table);
        options.libvirt = Some(toml::Table::from_iter([("libvirt".into(), table.into())]));
        let testbed = Testbed::without_agents(fleet, options)?;
        lay_network(&testbed)?;
        let names = testbed.hosts.iter().map(|it| format!("{} {}\n", it.address.ip(), it.name));
        let names = format!("127.0.0.1 localhost\n{}", String::from_iter(names));
        let has_storage = testbed.options.debian.iter().any(|it| it.ends_with("+storage"));
        let start =
            || StorageServer::start(&testbed, ("storage", StorageServer::ADDRESSES[0]), None);
        let storage = has_storage.then(start).transpose()?;
        let rig = Self { testbed, images, storage, patience: PATIENCE };
        for host in &rig.testbed.hosts {
            host.enter(|| Ok(fs::write("/etc/hosts", &names)?))?;
            rig.await_libvirtd(&host.name)?;
        }
        Ok(rig)
    }

    /// The hosts' names.
    pub fn hosts(&self) -> &'static [&'static str] {
        &HOSTS[..self.testbed.hosts.len()]
    }

    /// The server of its network disks.
    pub fn storage(&self) -> Result<&StorageServer> {
        self.storage.as_ref().context("only hosts of a suite with `+storage` have a storage server")
    }

    /// Lets a host reach that server, and gives its libvirt the secrets.
    pub fn connect_to_storage(&self, host: &str) -> Result<()> {
        let number = self.hosts().iter().take_while(|it| **it != host).count();
        self.script(host, &self.storage()?.client_script(number)?).map(drop)
    }

    /// Whether a host runs libvirt 9.0 and QEMU 7.2.
    pub fn has_debian_12(&self) -> bool {
        self.testbed.options.debian.iter().any(|it| it == "bookworm")
    }

    /// Runs `virsh` on a host, and returns what it printed.
    pub fn virsh(&self, host: &str, arguments: &str) -> Result<String> {
        self.run(host, &format!("virsh --quiet {arguments}"))
    }

    /// Runs a command, whose words have no spaces, on a host. Returns what it printed.
    pub fn run(&self, host: &str, command: &str) -> Result<String> {
        self.run_words(host, &Vec::from_iter(command.split_whitespace()))
    }

    /// Runs a shell script on a host, until a command of it fails. Returns what it printed.
    pub fn script(&self, host: &str, script: &str) -> Result<String> {
        self.run_words(host, &["env", "PATH=/usr/sbin:/usr/bin", "sh", "-ec", script])
    }

    fn run_words(&self, host: &str, words: &[&str]) -> Result<String> {
        let (mut limited, command) = (Command::new("timeout"), words.join(" "));
        limited.arg(PATIENCE.to_string()).args(words);
        limited.stdin(Stdio::null()).env("LC_ALL", "C");
        let output = self.testbed.host(host).enter(|| Ok(limited.output()?))?;
        let complaint = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "`{command}` failed on {host}: {}", complaint.trim());
        Ok(String::from_utf8_lossy(&output.stdout).trim().into())
    }

    /// Reads a file as a host sees it.
    pub fn read(&self, host: &str, path: &str) -> Result<String> {
        self.testbed.host(host).enter(|| fs::read_to_string(path).with_context(|| path.to_string()))
    }

    /// The process of a domain's QEMU on a host.
    pub fn pid(&self, host: &str, name: &str) -> Result<u32> {
        Ok(self.read(host, &format!("/run/libvirt/qemu/{name}.pid"))?.trim().parse()?)
    }

    /// Waits until a host's libvirtd answers.
    pub fn await_libvirtd(&self, host: &str) -> Result<()> {
        self.retry("libvirtd to answer", || self.virsh(host, "list").map(drop))
    }

    /// Moves a domain by libvirt's own live migration, and its autostart by hand.
    pub fn migrate_natively(&self, name: &str, from: &str, to: &str) -> Result<()> {
        let manner = "--live --p2p --persistent --undefinesource --timeout 3 --timeout-suspend";
        let autostart = self.virsh(from, "list --autostart --name")?.lines().any(|it| it == name);
        self.virsh(from, &format!("migrate {manner} {name} qemu+tcp://{to}/system"))?;
        if autostart { self.virsh(to, &format!("autostart {name}")).map(drop) } else { Ok(()) }
    }

    /// Has decant start a move. With postcopy forbidden, it pauses for whatever one round leaves.
    pub fn send(&self, name: &str, to: &str, postcopy: Postcopy) -> Result<MigrationId> {
        let parameters = crate::qemu::parameters(postcopy);
        let request = MigrateVm { destination: Some(to.into()), parameters: Some(parameters) };
        self.testbed.order_move(name, &request)
    }

    /// Has decant start a move, and ends its precopy when hardly a page has gone.
    pub fn send_in_postcopy(&self, name: &str, to: &str) -> Result<MigrationId> {
        self.send_in_postcopy_at(name, to, 1 << 20)
    }

    /// The same, at that many bytes a second until then.
    pub fn send_in_postcopy_at(&self, name: &str, to: &str, rate: u64) -> Result<MigrationId> {
        let parameters =
            Parameters { bandwidth: Some(rate), ..crate::qemu::parameters(Postcopy::Force) };
        let request = MigrateVm { destination: Some(to.into()), parameters: Some(parameters) };
        let id = self.testbed.order_move(name, &request)?;
        let has_ended = self.retry("its precopy", || {
            let migration = self.testbed.runtime.block_on(self.testbed.api.migration(id))?;
            ensure!(migration.stats.sent_bytes > 0 || migration.phase.is_over());
            Ok(migration.phase.is_over())
        })?;
        if !has_ended {
            self.testbed.insist(async |api| api.postcopy(id).await)?;
        }
        Ok(id)
    }

    /// Waits until the controller says that a move is over.
    pub fn await_end(&self, id: MigrationId) -> Result<Migration> {
        self.retry("the move to end", || {
            let migration = self.testbed.runtime.block_on(self.testbed.api.migration(id))?;
            ensure!(migration.phase.is_over(), "it is at {migration:?}");
            Ok(migration)
        })
    }

    /// Waits until libvirt, the kernel and the controller agree on where a domain runs, and no other
    /// copy is left. `None` means that it is dead.
    pub fn settle(&self, name: &str) -> Result<Option<&'static str>> {
        self.settle_as(name, VmState::Running)
    }

    /// The same, for a domain that must be running or must be paused.
    pub fn settle_as(&self, name: &str, wanted: VmState) -> Result<Option<&'static str>> {
        let word = if wanted == VmState::Paused { "paused" } else { "running" };
        self.retry(&format!("{name} to settle"), || {
            let Testbed { api, runtime, .. } = &*self.testbed;
            let hosts = runtime.block_on(api.hosts())?;
            ensure!(hosts.iter().all(|host| host.reachable), "a host is unreachable: {hosts:?}");
            let moves = runtime.block_on(api.migrations())?;
            let moving = moves.iter().find(|it| it.vm == name && !it.phase.is_over());
            ensure!(moving.is_none(), "it is still on the move: {moving:?}");
            let listed = runtime.block_on(api.vms())?.into_iter().find(|vm| vm.spec.name == name);
            let claim = listed.as_ref().map(|vm| (&*vm.host, vm.state));
            match (&self.copies(name)?[..], claim) {
                ([], None | Some((_, VmState::Failed))) => Ok(None),
                ([(host, state)], Some(claim)) if state == word && claim == (*host, wanted) => {
                    Ok(Some(*host))
                }
                (copies, _) => bail!("libvirt has {copies:?}, and the controller has {listed:?}"),
            }
        })
    }

    /// Each host that has a QEMU for a domain, and the state that its libvirt gives.
    pub fn copies(&self, name: &str) -> Result<Vec<(&'static str, String)>> {
        let mark = format!("guest={name},");
        let is_its = |pid| {
            fs::read_to_string(format!("/proc/{pid}/cmdline")).is_ok_and(|it| it.contains(&mark))
        };
        let mut copies = Vec::new();
        for &host in self.hosts() {
            for _ in self.testbed.host(host).processes()?.into_iter().filter(|&pid| is_its(pid)) {
                copies.push((host, self.virsh(host, &format!("domstate {name}"))?));
            }
        }
        Ok(copies)
    }

    /// Repeats `attempt` until it succeeds. Its last error says why it never did.
    pub fn retry<T>(&self, what: &str, mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
        let deadline = clock::now() + self.patience;
        loop {
            if let Some(mishap) = self.testbed.log.read().mishaps.first() {
                bail!(mishap.clone());
            }
            match attempt() {
                Err(_) if clock::now() < deadline => clock::sleep_until(clock::now() + 0.05),
                outcome => return outcome.with_context(|| format!("timed out waiting for {what}")),
            }
        }
    }
}
