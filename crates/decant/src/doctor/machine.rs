//! The checks of this machine, for the daemons that it is configured to run.

use std::fmt::Display;
use std::fs;
use std::io::{self, Read};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::os::fd::AsRawFd;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::Duration;

use decant_trust::Identity;
use decant_vmm::{Installation, Launcher};
use rustix::process::{PidfdFlags, PidfdGetfdFlags, geteuid, getpid, pidfd_getfd, pidfd_open};

use super::{CONNECT_TIMEOUT, Finding, Outcome, check_expiry, failed, ok, warning};
use crate::units::{bytes, mib};

const SHMEM_HUGE_PAGES: &str = "/sys/kernel/mm/transparent_hugepage/shmem_enabled";
const NETWORK_DEVICES: &str = "/sys/class/net";
const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);
const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;

pub fn agent(path: &Path) -> Vec<Finding> {
    let config = match decant_agent::Config::load(path) {
        Ok(config) => config,
        Err(error) => return vec![failed(error).of("agent's file")],
    };
    let mut findings = vec![
        ok(path.display()).of("agent's file"),
        privileges().of("privileges"),
        kernel().of("kernel"),
        memory_dir(&config.memory_dir, config.capacity_mib).of("memory_dir"),
        state_dir(&config.state_dir).of("state_dir"),
        certificate(config.identity(), config.certs.as_deref()).of("agent's certs"),
    ];
    findings.extend(huge_pool(config.capacity_mib).map(|pool| pool.of("huge pages")));
    findings.extend(cgroups(&config).map(|it| it.of("cgroup")));
    findings.extend(config.steps.as_ref().map(|commands| steps(commands).of("steps")));
    findings.extend(super::bonds::check(Path::new(NETWORK_DEVICES)));
    findings
        .extend(config.vmm.launchers.iter().map(|(name, it)| vmm(it).of(format!("vmm.{name}"))));
    findings.extend(config.vmm.libvirt.iter().flat_map(super::libvirt::check));
    findings.extend(config.check_guests().err().map(|why| failed(why).of("guests")));
    if config.vmm.names().is_empty() {
        findings.push(failed("no VM can run here; add a `[vmm.NAME]` table").of("vmm"));
    }
    findings.push(service("decant-agent", config.listen));
    findings
}

pub async fn controller(path: &Path) -> Vec<Finding> {
    let config = match decant_fleet::controller::Config::load(path) {
        Ok(config) => config,
        Err(error) => return vec![failed(error).of("controller's file")],
    };
    let mut findings = vec![
        ok(path.display()).of("controller's file"),
        certificate(config.identity(), config.certs.as_deref()).of("controller's certs"),
    ];
    findings.extend(config.patch_hook.first().map(|hook| program(hook).of("patch_hook")));
    findings.extend(config.install_hook.first().map(|hook| program(hook).of("install_hook")));
    findings.extend(config.check_hook.first().map(|hook| program(hook).of("check_hook")));
    findings.extend(config.gate_hook.first().map(|hook| program(hook).of("gate_hook")));
    findings.extend(config.event_hook.first().map(|hook| program(hook).of("event_hook")));
    if let Some(etcd) = &config.etcd {
        findings.push(etcd.check().await.map_or_else(failed, |()| ok("it answers")).of("etcd"));
    }
    findings.push(service("decant-controller", config.listen));
    findings
}

fn privileges() -> Outcome {
    if !geteuid().is_root() {
        return failed("the agent runs as root, and so must these checks; use sudo");
    }
    // Test `pidfd_getfd`: it is how the agent gets a VMM's userfaultfd, and containers often forbid
    // it.
    let own = pidfd_open(getpid(), PidfdFlags::empty());
    match own.and_then(|own| pidfd_getfd(&own, own.as_raw_fd(), PidfdGetfdFlags::empty())) {
        Ok(_) => ok("root"),
        Err(error) => failed(format!("pidfd_getfd: {error}; allow it in the system call filter")),
    }
}

fn kernel() -> Outcome {
    let kernel = match decant_memory::check_kernel() {
        Ok(kernel) => kernel,
        Err(error) => return failed(error),
    };
    if fs::read_to_string(SHMEM_HUGE_PAGES).is_ok_and(|modes| modes.contains("[deny]")) {
        return failed(format!(
            "no tmpfs may have huge pages; write `never` to {SHMEM_HUGE_PAGES}"
        ));
    }
    let protection = match kernel.wp_async {
        true => "asynchronous write protection",
        false => "synchronous write protection, which slows a busy guest more while it leaves",
    };
    let scan =
        if kernel.pagemap_scan { "PAGEMAP_SCAN" } else { "dirty pages from /proc/PID/pagemap" };
    let holes = if kernel.cachestat { "cachestat" } else { "no cachestat, so holes are read" };
    ok(format!("userfaultfd, with {protection}; {scan}; {holes}"))
}

fn memory_dir(dir: &Path, capacity_mib: u64) -> Outcome {
    if let Err(error) = decant_memory::check_memory_dir(dir) {
        return failed(error);
    }
    let system = rustix::system::sysinfo();
    let ram = system.totalram * u64::from(system.mem_unit);
    let size = rustix::fs::statvfs(dir).map_or(0, |tmpfs| tmpfs.f_blocks * tmpfs.f_frsize);
    // A tmpfs of size zero has no limit.
    let room = if size == 0 { ram } else { size.min(ram) };
    let (dir, capacity) = (dir.display(), mib(capacity_mib));
    if capacity_mib >= room >> 20 {
        return warning(format!(
            "`capacity_mib` promises {capacity}, but {dir} and the RAM hold {}; \
             lower it, or enlarge the mount by `mount -o remount,size=SIZE {dir}`",
            bytes(room)
        ));
    }
    ok(format!("{dir} is a huge-page tmpfs with {} for a capacity of {capacity}", bytes(room)))
}

/// Says how the capacity is split, if the host has a pool of huge pages.
fn huge_pool(capacity_mib: u64) -> Option<Outcome> {
    let pools =
        decant_agent::memory_pools::read(capacity_mib).filter(|pools| pools.huge_mib > 0)?;
    let (huge, ordinary) = (mib(pools.huge_mib), mib(pools.ordinary_mib));
    Some(ok(format!("{huge} are for guests with huge pages alone; all others may have {ordinary}")))
}

fn state_dir(dir: &Path) -> Outcome {
    // The agent makes the directory, on whatever its parent is on.
    let existing = dir.ancestors().find(|dir| dir.exists()).unwrap_or(dir);
    let dir = dir.display();
    if !rustix::fs::statfs(existing).is_ok_and(|it| it.f_type == TMPFS_MAGIC) {
        return failed(format!(
            "{dir} is not on a tmpfs, and a handover's record that is restored or rolled back \
             can run a VM twice; use /run/decant/state"
        ));
    }
    if decant_memory::check_memory_dir(existing).is_ok() {
        return warning(format!(
            "{dir} has huge pages, so a record may take 2 MiB; use /run/decant/state"
        ));
    }
    ok(format!("{dir} is on a tmpfs"))
}

fn steps(commands: &decant_agent::StepCommands) -> Outcome {
    commands.check().map_or_else(warning, |()| ok("this host can patch itself"))
}

fn cgroups(config: &decant_agent::Config) -> Option<Outcome> {
    Some(config.check_cgroups().transpose()?.map_or_else(warning, |cgroups| {
        ok(format!(
            "each VMM's memory, tasks and CPU are bounded below {}",
            cgroups.parent.display()
        ))
    }))
}

fn certificate(loaded: Result<Option<Identity>, impl Display>, dir: Option<&Path>) -> Outcome {
    let (identity, key) = match (loaded, dir) {
        (Ok(Some(identity)), Some(dir)) => (identity, dir.join("key.pem")),
        (Ok(_), _) => {
            return warning("without TLS, whoever reaches it may do anything; set `certs`");
        }
        (Err(error), _) => return failed(error),
    };
    match identity.check_crl_files().and(identity.expiry()) {
        Err(error) => failed(error),
        Ok(_) if mode(&key) & 0o007 != 0 => {
            warning(format!("anyone may read its key; run `chmod o= {}`", key.display()))
        }
        Ok(expiry) => check_expiry(expiry),
    }
}

fn vmm(launcher: &Launcher) -> Outcome {
    match launcher {
        Launcher::Process { command } => program(&command[0]),
        Launcher::Qemu(installation) => qemu(installation),
    }
}

fn qemu(Installation { binary, directories, bridges, .. }: &Installation) -> Outcome {
    let is_bridge = |name: &str| Path::new(NETWORK_DEVICES).join(name).join("bridge").exists();
    if let Some(dir) = directories.iter().find(|dir| !dir.is_dir()) {
        return failed(format!("{} does not exist; mount the VMs' storage there", dir.display()));
    }
    if let Some(name) = bridges.iter().find(|name| !is_bridge(name)) {
        return failed(format!(
            "there is no bridge `{name}`; make it, or take it out of `bridges`"
        ));
    }
    if !Path::new("/dev/userfaultfd").exists() {
        return failed("QEMU's sandbox needs /dev/userfaultfd; in a container, pass it through");
    }
    let Ok(answer) = std::process::Command::new(binary).arg("--version").output() else {
        return failed(format!("cannot run `{binary}`; install QEMU, or mend `binary`"));
    };
    let answer = String::from_utf8_lossy(&answer.stdout);
    let version = answer.lines().next().unwrap_or(binary);
    let mut numbers = version.split([' ', '.']).filter_map(|word| word.parse().ok());
    if !numbers.next().zip(numbers.next()).is_some_and(decant_vmm::is_tested_qemu) {
        warning(format!("{version} is untested, and is refused disks; install 10.0 or 11.1"))
    } else if !Path::new("/dev/kvm").exists() {
        warning("without /dev/kvm only emulated VMs can run; load the `kvm` module")
    } else {
        ok(version)
    }
}

fn program(name: &str) -> Outcome {
    let path = std::env::var_os("PATH").unwrap_or_default();
    let mut candidates = std::env::split_paths(&path).map(|dir| dir.join(name));
    match candidates.find(|file| file.is_file() && mode(file) & 0o111 != 0) {
        Some(file) => ok(file.display()),
        None => failed(format!("cannot run `{name}`; install it, or give its whole path")),
    }
}

fn mode(file: &Path) -> u32 {
    file.metadata().map_or(0, |it| it.permissions().mode())
}

fn service(unit: &str, address: SocketAddr) -> Finding {
    // The kernel accepts connections for a daemon that is frozen. Only one that runs hangs up in turn.
    let greet = || {
        let mut connection = TcpStream::connect_timeout(&address, CONNECT_TIMEOUT)?;
        connection.set_read_timeout(Some(ANSWER_TIMEOUT))?;
        connection.shutdown(Shutdown::Write)?;
        io::Result::Ok(connection.read(&mut [0]))
    };
    let outcome = match greet() {
        Ok(Err(error)) if error.kind() == io::ErrorKind::WouldBlock => failed(format!(
            "{address} takes connections, and does not answer; run `systemctl restart {unit}`"
        )),
        Ok(_) => ok(format!("{address} answers")),
        Err(error) => failed(format!(
            "{address}: {error}; run `systemctl start {unit}`, and see `journalctl -u {unit}`"
        )),
    };
    outcome.of(unit)
}
