//! One host: a network namespace, a tmpfs, an agent and its guests.

use std::ffi::CString;
use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use nix::sched::{CloneFlags, unshare};
use parking_lot::{Mutex, MutexGuard};
use rustix::io::Errno;
use rustix::mount::{MountFlags, UnmountFlags, mount, mount_bind, mount_remount, unmount};
use rustix::process::{Pid, Signal, kill_process};

use super::cores::Pinning;
use super::debian::Debian;
use super::detour::Impairment;
use super::libvirtd::Libvirtd;
use super::link::{Heal, Link, STREAM_PORT};
use super::{Daemon, Options, Trust};
use crate::clock;
use crate::history::{Harm, Log, Outage};
use crate::sandbox::{DIRECTORY, HOLDS};
use crate::workload;

const API_PORT: u16 = 7400;

/// One host.
pub struct Host {
    /// The host's name.
    pub name: String,
    /// The agent's process.
    pub agent: Daemon,
    /// The agent's `memory_dir`, a tmpfs for guest RAM.
    pub memory_dir: PathBuf,
    /// The agent's `state_dir`.
    pub state_dir: PathBuf,
    /// The address of the agent's API.
    pub address: SocketAddr,
    /// The host's own Debian tree, unless it uses this machine's programs.
    pub debian: Option<Debian>,
    /// The host's libvirt daemon, if it has one.
    pub libvirtd: Option<Libvirtd>,
    pub(super) link: Link,
    pinning: Pinning,
    tmpfs_bytes: u64,
    log: Arc<Log>,
    /// The lab's tools run in the host's namespace too, and must not be frozen or killed with it.
    busy: Mutex<()>,
}

/// A fault that has been injected.
pub struct Injected<'a> {
    /// Whether the fault found something to act on.
    pub acted: bool,
    /// Ends the fault.
    pub heal: Heal<'a>,
}

impl<'a> Injected<'a> {
    /// A fault that lasts until `heal` is called.
    pub fn until(heal: Heal<'a>) -> Self {
        Self { acted: true, heal }
    }

    /// A fault that leaves nothing to heal.
    pub fn once(acted: bool) -> Self {
        Self { acted, heal: Box::new(|| Ok(())) }
    }
}

/// What was in a host's `state_dir`.
#[derive(Clone, Default)]
pub struct Records {
    directories: Vec<PathBuf>,
    files: Vec<(PathBuf, Vec<u8>)>,
}

impl Host {
    /// Boots it, but starts no agent.
    pub(super) fn start(
        index: u32,
        spec: &workload::Host,
        pinning: Pinning,
        options: &Options,
        trust: &Trust,
        log: Arc<Log>,
    ) -> Result<Self> {
        let gbit = (!options.unthrottled).then_some(spec.link_gbit);
        let (delay, jitter) = (spec.delay_ms / 1e3, spec.jitter_ms / 1e3);
        let link =
            Link::new(index, gbit, spec.ports, Impairment { delay, jitter, loss: spec.loss })?;
        if options.rps {
            link.steer(&pinning)?;
        }
        let directory = Path::new(DIRECTORY).join(format!("h{index}"));
        let (memory_dir, state_dir) = (directory.join("memory"), directory.join("state"));
        fs::create_dir_all(&memory_dir)?;
        fs::create_dir_all(&state_dir)?;

        let (name, address) = (spec.name.clone(), SocketAddr::from((link.address, API_PORT)));
        let text = |path: &Path| path.display().to_string();
        let lab = text(&options.lab);
        let mut config = toml::toml! {
            name = (name.clone())
            listen = (address.to_string())
            stream_port = (i64::from(STREAM_PORT))
            capacity_mib = (spec.capacity_mib as i64)
            memory_dir = (text(&memory_dir))
            state_dir = (text(&state_dir))
            zero_pages = (if spec.mismatched { "literal" } else { "markers" })
            [vmm.lab]
            kind = "process"
            command = (pinning.guest(&[&lab, "guest", "--host", &name]))
            [vmm.trace]
            kind = "process"
            command = (pinning.guest(&[&lab, "trace-guest", "--host", &name]))
        };
        if let (Some(vmms), Some(qemu)) = (config["vmm"].as_table_mut(), options.qemu.get(&name)) {
            vmms.insert("qemu".into(), qemu.clone().into());
        }
        let debian = options.debian.get(index as usize).or(options.debian.last());
        let debian = debian.map(|it| Debian::new(&name, it, &directory, options)).transpose()?;
        let mut libvirtd = None;
        if let (Some(vmms), Some(libvirt)) = (config["vmm"].as_table_mut(), &options.libvirt) {
            vmms.extend(libvirt.clone());
            let etc = directory.join("etc");
            libvirtd = Some(Libvirtd::install(&name, index, &etc, options)?);
        }
        if !options.compression {
            config.insert("compression".into(), false.into());
        }
        if options.keeps_small_remnants {
            config.insert("remnant_min_mib".into(), 0.into());
        }
        if let Some(cap) = spec.cap_gbit {
            config.insert("bandwidth".into(), format!("{cap}gbit").into());
        }
        trust.configure(&mut config, &decant_trust::Principal::Host(name.clone()))?;
        let (config, log_file) = ((directory.join("agent.toml"), config), options.log_file(&name));
        let agent = Daemon::new(&options.decant, "agent", config, log_file)?;
        agent.set_variable(decant_hold::VARIABLE, HOLDS);
        let phantoms = crate::guest::phantoms_directory(Path::new(DIRECTORY));
        agent.set_variable(decant_memory::phantom::VARIABLE, &text(&phantoms));
        // A limit, not an allocation. It is generous, so that only `capacity_mib` turns VMs away.
        let tmpfs_bytes = (spec.capacity_mib.min(1 << 40) * 8 + 64) << 20;
        let busy = Mutex::default();
        let host = Self {
            name,
            agent,
            memory_dir,
            state_dir,
            address,
            debian,
            libvirtd,
            link,
            pinning,
            tmpfs_bytes,
            log,
            busy,
        };
        host.mount()?;
        host.boot()?;
        host.start_libvirtd()?;
        Ok(host)
    }

    /// Acts on the host's link, while no freeze or crash can catch the tools that do so.
    pub fn with_link<'a, T>(&'a self, act: impl FnOnce(&'a Link) -> T) -> T {
        let _busy = self.busy.lock();
        act(&self.link)
    }

    /// A name for its network namespace that `ip` understands.
    pub fn namespace(&self) -> String {
        self.link.netns.path()
    }

    /// Runs `work` in its namespaces.
    pub fn enter<T: Send>(&self, work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        self.link.netns.enter(|| {
            self.debian.iter().try_for_each(Debian::join)?;
            work()
        })
    }

    /// The same, on its agent's cores.
    pub fn enter_pinned<T: Send>(&self, work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        self.enter(|| self.pinning.enter().and_then(|()| work()))
    }

    /// Moves a thread to its agent's cores.
    pub fn pin(&self, thread: Pid) -> Result<()> {
        self.pinning.admit(thread)
    }

    /// For how long its agent's cores have been idle, on average.
    pub fn idle_time(&self) -> Option<Duration> {
        self.pinning.idle_time()
    }

    /// Moves a guest's thread off the cores that it inherited from the agent.
    pub fn unpin(&self, thread: Pid) -> Result<()> {
        self.pinning.release(thread)
    }

    /// Records an outage in the history, from now until the returned function is called.
    pub fn suffer(&self, harm: Harm) -> Heal<'_> {
        let outage =
            Outage { host: self.name.clone(), harm, from: clock::now(), until: f64::INFINITY };
        let index = self.log.write(|history| {
            history.outages.push(outage);
            history.outages.len() - 1
        });
        Box::new(move || {
            let busy = self.busy.lock();
            self.log.write(|history| history.outages[index].until = clock::now());
            self.revive(&busy)
        })
    }

    /// Cuts the power: kills all the host's processes at one instant, and empties its RAM and its
    /// `state_dir`. The host comes back with `records`.
    pub fn power_off(&self, harm: Harm, records: Option<Records>) -> Result<Injected<'_>> {
        let busy = self.busy.lock();
        let acted = self.is_on();
        let end_outage = self.suffer(harm);
        self.stop_all(&busy)?;
        self.agent.kill()?;
        self.libvirtd.iter().try_for_each(Libvirtd::kill)?;
        while self.signal_all(Signal::KILL, &busy)? > 0 {
            std::thread::sleep(Duration::from_millis(1));
        }
        // The kernel would go on sending the dead processes' last words once the link heals.
        if self.log.read().harms(&self.name).any(|harm| *harm == Harm::Cut) {
            self.link.reset(None)?;
        }
        let show = self.link.hide_from_controller()?;
        let heal = Box::new(move || show().and_then(|()| end_outage()));
        unmount(&self.memory_dir, UnmountFlags::DETACH)?;
        self.mount()?;
        fs::write(self.boot_id_file(), fs::read("/proc/sys/kernel/random/uuid")?)?;
        self.boot()?;
        for home in fs::read_dir(self.state_dir.join("vms")).into_iter().flatten() {
            decant_vmm::output::release(&home?.path());
        }
        fs::remove_dir_all(&self.state_dir)?;
        fs::create_dir(&self.state_dir)?;
        let Records { directories, files } = records.unwrap_or_default();
        directories.iter().try_for_each(fs::create_dir_all)?;
        files.iter().try_for_each(|(path, contents)| fs::write(path, contents))?;
        Ok(Injected { acted, heal })
    }

    /// Kills the agent, and leaves the guests running.
    pub fn kill_agent(&self) -> Result<Injected<'_>> {
        let _busy = self.busy.lock();
        let heal = self.suffer(Harm::AgentDown);
        Ok(Injected { acted: self.agent.kill()?, heal })
    }

    /// Kills its libvirtd alone.
    pub fn kill_libvirtd(&self) -> Result<Injected<'_>> {
        let acted = self.libvirtd.as_ref().map_or(Ok(false), |it| it.daemon.kill())?;
        Ok(Injected { acted, heal: Box::new(|| self.start_libvirtd()) })
    }

    /// Stops all the host's processes with SIGSTOP.
    pub fn freeze(&self) -> Result<Injected<'_>> {
        let busy = self.busy.lock();
        let heal = self.suffer(Harm::Frozen);
        Ok(Injected { acted: self.stop_all(&busy)? > 0, heal })
    }

    /// Shrinks the tmpfs to what is in use, so that it has no free space.
    pub fn fill_tmpfs(&self) -> Result<Heal<'_>> {
        let resize = |bytes: u64| {
            mount_remount(&self.memory_dir, MountFlags::empty(), format!("size={}", bytes.max(1)))
        };
        let (_busy, end_outage) = (self.busy.lock(), self.suffer(Harm::Full));
        while let Err(error) = resize(self.used_bytes()?) {
            ensure!(error == Errno::INVAL, error); // Otherwise more is in use by now.
        }
        Ok(Box::new(move || {
            let busy = self.busy.lock();
            resize(self.tmpfs_bytes)?;
            drop(busy);
            end_outage()
        }))
    }

    /// How much of its tmpfs is in use.
    pub fn used_bytes(&self) -> Result<u64> {
        let tmpfs = rustix::fs::statvfs(&self.memory_dir)?;
        Ok((tmpfs.f_blocks - tmpfs.f_bfree) * tmpfs.f_frsize)
    }

    /// A copy of the `state_dir` as it is now.
    pub fn records(&self) -> Records {
        let (mut records, mut paths) = (Records::default(), vec![self.state_dir.clone()]);
        while let Some(path) = paths.pop() {
            if let Ok(entries) = fs::read_dir(&path) {
                paths.extend(entries.flatten().map(|entry| entry.path()));
                records.directories.push(path);
            } else if let Ok(contents) = fs::read(&path) {
                records.files.push((path, contents));
            }
        }
        records
    }

    /// Rolls the agent's VM entries and migration records back to `old`, while its guests live on.
    /// Newer VMs keep their entries, without which the agent would refuse to start.
    pub fn rewind(&self, old: &Records) -> Result<()> {
        let _busy = self.busy.lock();
        let engine = self.state_dir.join("engine");
        for (path, _) in self.records().files {
            let is_record = path.starts_with(&engine);
            match old.files.iter().find(|(of, _)| *of == path) {
                Some((_, contents)) if is_record || path.ends_with("entry") => {
                    fs::write(path, contents)?
                }
                None if is_record => fs::remove_file(path)?,
                _ => {}
            }
        }
        Ok(())
    }

    /// Its processes. A QEMU has a network namespace of its own, so it is known by its RAM file.
    pub fn processes(&self) -> Result<Vec<Pid>> {
        let ram = format!("mem-path={}/", self.memory_dir.display());
        self.link.netns.processes(|process| {
            fs::read_to_string(process.join("cmdline")).is_ok_and(|words| words.contains(&ram))
        })
    }

    fn is_on(&self) -> bool {
        let off = |harm: &Harm| matches!(harm, Harm::Crashed | Harm::SwitchedOff);
        !self.log.read().harms(&self.name).any(off)
    }

    /// Harms may overlap, so the host is only as alive as those that are left allow.
    fn revive(&self, busy: &MutexGuard<()>) -> Result<()> {
        let frozen = self.log.read().harms(&self.name).any(|harm| *harm == Harm::Frozen);
        if !frozen {
            self.signal_all(Signal::CONT, busy)?;
        }
        if self.is_on() && !frozen {
            self.start_libvirtd()?;
        }
        let awake = self.log.read().is_awake(&self.name);
        if awake { self.start_agent() } else { Ok(()) }
    }

    /// Gives it a fresh `/run`, if it has a system of its own.
    fn boot(&self) -> Result<()> {
        self.link.netns.enter(|| {
            self.debian.iter().try_for_each(|it| it.boot().and_then(|()| self.show_boot_id()))?;
            self.libvirtd.iter().try_for_each(|_| Libvirtd::mount_memory())
        })
    }

    /// Starts those of libvirt's daemons that do not run.
    fn start_libvirtd(&self) -> Result<()> {
        self.libvirtd.iter().try_for_each(|libvirtd| self.enter_pinned(|| libvirtd.start()))
    }

    pub(super) fn start_agent(&self) -> Result<()> {
        self.enter_pinned(|| {
            if self.debian.is_none() && self.boot_id_file().exists() {
                unshare(CloneFlags::CLONE_NEWNS)?;
                self.show_boot_id()?;
            }
            self.agent.start()
        })
    }

    /// Holds the kernel's boot ID as this host sees it, from its first reboot on.
    fn boot_id_file(&self) -> PathBuf {
        self.state_dir.with_file_name("boot_id")
    }

    /// Gives this thread's mount namespace the host's boot ID.
    fn show_boot_id(&self) -> Result<()> {
        if self.boot_id_file().exists() {
            mount_bind(self.boot_id_file(), "/proc/sys/kernel/random/boot_id")?;
        }
        Ok(())
    }

    /// Twice, for a process that was being started the first time.
    fn stop_all(&self, busy: &MutexGuard<()>) -> Result<usize> {
        self.signal_all(Signal::STOP, busy)?;
        self.signal_all(Signal::STOP, busy)
    }

    fn signal_all(&self, signal: Signal, _busy: &MutexGuard<()>) -> Result<usize> {
        Ok(self.processes()?.into_iter().filter(|&pid| kill_process(pid, signal).is_ok()).count())
    }

    fn mount(&self) -> Result<()> {
        let options = CString::new(format!("huge=always,size={}", self.tmpfs_bytes))?;
        Ok(mount("memory", &self.memory_dir, "tmpfs", MountFlags::empty(), &*options)?)
    }
}
