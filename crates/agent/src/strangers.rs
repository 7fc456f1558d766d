//! Guests that the inventory does not list. A reboot would stop them, so a host that has one is not empty.

mod served_storage;

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use decant_domain::{Libvirt, STATUS_DIR};
use parking_lot::Mutex;

use self::served_storage::Offer;
use crate::config::Config;
use crate::owner::Owner;
use crate::processes::{Image, descriptors};

/// How often libvirtd is asked whether it is there.
pub const INTERVAL: Duration = Duration::from_secs(1);

/// For how long libvirtd's answer counts.
const ANSWER_LIFETIME: Duration = Duration::from_secs(3);

/// A libvirtd that is silent for longer than this is not merely being restarted.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);

/// libvirt may leave out a domain whose QEMU is ending, but not for this long.
const FORGOTTEN_TIMEOUT: Duration = Duration::from_secs(10);

/// Looking at every process takes too long to be done for each report.
const PROCESS_INTERVAL: Duration = Duration::from_secs(5);

/// The kernel's own PID namespace, whose inode number is fixed (`PROC_PID_INIT_INO`).
const INITIAL_PID_NAMESPACE: &str = "pid:[4026531836]";

/// In `ignored_guests`, this stands for whatever runs outside the agent's container.
const OUTSIDE: &str = "outside-the-container";

/// There, this stands for the guests of other hosts whose storage this one serves.
const STORAGE_CLIENTS: &str = "storage-clients";

/// How the names of programs begin that run a guest with no hypervisor.
const EMULATORS: [&str; 4] = ["qemu-system-", "qemu-kvm", "bochs", "linux.uml"];

/// What a VMM has open under KVM, Microsoft's hypervisor, VirtualBox and VMware.
const HYPERVISORS: [&str; 4] =
    ["anon_inode:kvm-vm", "anon_inode:mshv_partition", "/dev/vboxdrv", "/dev/vmmon"];

/// Why the inventory may not list every guest.
#[derive(Debug, PartialEq, Eq)]
pub enum Doubt {
    /// It should pass by itself.
    Brief,
    /// The cause and the remedy.
    Lasting(String),
}

/// Looks for guests without asking any VMM.
pub struct Strangers {
    libvirt: Option<Libvirt>,
    ignored: Vec<String>,
    status_dir: PathBuf,
    proc: PathBuf,
    owner: Owner,
    /// Whether the host has processes that this agent cannot see.
    is_confined: bool,
    /// Has a directory for each copy of a VM.
    vms_dir: PathBuf,
    /// When the last question was put that libvirtd has answered.
    answered: Mutex<Instant>,
    /// Since when libvirtd's answers have left out each domain that has a QEMU.
    forgotten: Mutex<BTreeMap<String, Instant>>,
    processes: Mutex<Processes>,
    served_storage: Mutex<Option<Offer>>,
}

/// The last look at the processes that run a guest.
struct Processes {
    at: Instant,
    found: Vec<(OsString, String)>,
    /// Whether `found` has changed, so that the next look is due at once.
    has_new: bool,
    /// Of those that the look before found too.
    names: Vec<String>,
}

impl Config {
    /// Says which guests of this machine an agent would not list, and what to do about it.
    pub fn check_guests(&self) -> Result<(), String> {
        let strangers = Strangers::new(self);
        match strangers.doubt(|_| false, Instant::now()) {
            Some(Doubt::Lasting(why)) => Err(why),
            _ => Ok(()),
        }
    }
}

impl Strangers {
    pub fn new(config: &Config) -> Self {
        let (libvirt, ignored) = (config.vmm.libvirt.clone(), config.ignored_guests.clone());
        Self::of(Path::new("/"), libvirt, ignored, Owner::new(config), config.state_dir.join("vms"))
    }

    fn of(
        root: &Path,
        libvirt: Option<Libvirt>,
        ignored: Vec<String>,
        owner: Owner,
        vms_dir: PathBuf,
    ) -> Self {
        let (status_dir, proc) = (root.join(STATUS_DIR.trim_start_matches('/')), root.join("proc"));
        let (at, (found, names)) = (Instant::now(), Default::default());
        let (answered, processes) =
            (at.into(), Processes { at, found, has_new: false, names }.into());
        let is_confined = owner.has_kernel_alone() && is_in_container(&proc);
        let this = Self {
            libvirt,
            ignored,
            status_dir,
            proc,
            owner,
            is_confined,
            vms_dir,
            answered,
            forgotten: Mutex::default(),
            processes,
            served_storage: None.into(),
        };
        // The first report must not miss a guest.
        this.look_at_processes();
        this.look_at_processes();
        this
    }

    /// Call it every [`INTERVAL`]. It waits while libvirtd hangs.
    pub fn look(&self, connection: &mut Option<decant_libvirt::Connection>) {
        let is_due = |last: &Processes| last.has_new || last.at.elapsed() > PROCESS_INTERVAL;
        if is_due(&self.processes.lock()) {
            self.look_at_processes();
        }
        let (Some(libvirt), asked) = (&self.libvirt, Instant::now()) else { return };
        // Unlike a survey, this call waits for no QEMU.
        let open = connection.take().filter(|it| !it.is_closed());
        if let Ok(mut open) = open.map_or_else(|| libvirt.connect(), Ok)
            && let Ok(active) = open.active_domains()
        {
            self.on_answer(|name| active.iter().any(|it| it.name == name), asked);
            *connection = Some(open);
        }
    }

    fn on_answer(&self, is_active: impl Fn(&str) -> bool, asked: Instant) {
        let names = self.domains().into_iter().map(|(name, _)| name);
        let left_out: Vec<_> = names.filter(|name| !is_active(name)).collect();
        *self.answered.lock() = asked;
        let mut forgotten = self.forgotten.lock();
        forgotten.retain(|name, _| left_out.contains(name));
        for name in left_out {
            forgotten.entry(name).or_insert(asked);
        }
    }

    fn is_forgotten(&self, name: &str) -> bool {
        let answered = *self.answered.lock();
        self.forgotten.lock().get(name).is_some_and(|since| answered - *since > FORGOTTEN_TIMEOUT)
    }

    /// `is_listed` says whether the inventory has a live domain of some name.
    pub fn unlisted_domains(&self, is_listed: impl Fn(&str) -> bool) -> Vec<String> {
        let domains = self.domains().into_iter().map(|(name, _)| name);
        domains.filter(|name| !is_listed(name) && !self.ignored.contains(name)).collect()
    }

    pub fn doubt(&self, is_listed: impl Fn(&str) -> bool, now: Instant) -> Option<Doubt> {
        let domains = self.unlisted_domains(is_listed);
        let forgotten: Vec<_> =
            domains.iter().filter(|it| self.is_forgotten(it)).cloned().collect();
        let processes = self.processes.lock().names.clone();
        let silence = self.libvirt.as_ref().map(|_| now - *self.answered.lock());
        match silence {
            Some(silence) if silence > SILENCE_TIMEOUT => Some(Doubt::Lasting(
                "its libvirtd does not answer, so its domains are unknown; start or restart it"
                    .into(),
            )),
            None if !domains.is_empty() => Some(Doubt::Lasting(format!(
                "libvirt runs {} there, which its agent does not see; add a `[vmm.libvirt]` table, \
                 or name under `ignored_guests` what a reboot may stop",
                quoted(&domains)
            ))),
            _ if !forgotten.is_empty() => Some(Doubt::Lasting(format!(
                "libvirt has forgotten {}, whose QEMU still runs; restart libvirtd, which then finds it",
                quoted(&forgotten)
            ))),
            _ if !processes.is_empty() => Some(Doubt::Lasting(format!(
                "decant cannot move the guest of the process {}; stop it, or name it under \
                 `ignored_guests` if a reboot may",
                quoted(&processes)
            ))),
            _ if self.is_confined && !self.ignored.iter().any(|it| it == OUTSIDE) => {
                Some(Doubt::Lasting(format!(
                    "its agent cannot see a guest outside its container; give it the host's PID \
                     namespace, or put `{OUTSIDE}` under `ignored_guests` if a reboot may stop any"
                )))
            }
            Some(silence) if silence > ANSWER_LIFETIME || !domains.is_empty() => Some(Doubt::Brief),
            _ => None,
        }
    }

    /// The name and the pid of each domain that has a QEMU. libvirt writes the file before QEMU runs.
    fn domains(&self) -> Vec<(String, String)> {
        let files = fs::read_dir(&self.status_dir).into_iter().flatten().flatten();
        let domain = |file: fs::DirEntry| {
            let name = decant_domain::name_of_pid_file(file.file_name().to_str()?)?;
            let pid = fs::read_to_string(file.path()).ok()?.trim().parse::<u32>().ok()?.to_string();
            let stat = fs::read(self.proc.join(&pid).join("stat")).ok()?;
            let is_zombie = String::from_utf8_lossy(&stat).rsplit_once(") ")?.1.starts_with('Z');
            // `driver.pid` is libvirtd's own.
            (name != "driver" && !is_zombie).then_some((name, pid))
        };
        let mut domains: Vec<_> = files.filter_map(domain).collect();
        domains.sort();
        domains
    }

    /// A process counts at its second sighting, since a VMM that is starting does not yet show whose it is.
    fn look_at_processes(&self) {
        self.look_at_storage_clients();
        let (found, mut last) = (self.find_processes(), self.processes.lock());
        let lasting = found.iter().filter(|it| last.found.contains(it));
        let mut names: Vec<_> = lasting.map(|(_, name)| name.clone()).collect();
        names.sort();
        names.dedup();
        *last = Processes { at: Instant::now(), has_new: found != last.found, found, names };
    }

    /// Why a reboot would harm the guests of another host. That is no [`Doubt`], which would keep any
    /// VM of the fleet from being started.
    pub fn drain_blocker(&self) -> Option<String> {
        self.served_storage.lock().as_ref().map(|Offer { protocol, server, client }| {
            let to_whom = match client {
                Some(address) => format!("to {address}, whose guests would"),
                None => format!("at {server}, and idle guests of other hosts could"),
            };
            format!(
                "it serves {protocol} {to_whom} lose that storage; move it elsewhere, stop that \
                 server, or put `{STORAGE_CLIENTS}` under `ignored_guests` if a reboot may stop it"
            )
        })
    }

    /// Brings [`Self::drain_blocker`] up to date.
    pub fn look_at_storage_clients(&self) {
        *self.served_storage.lock() = self.find_served_storage();
    }

    /// An address in `vouched_servers` fails over.
    fn find_served_storage(&self) -> Option<Offer> {
        if self.ignored.iter().any(|it| it == STORAGE_CLIENTS) {
            return None;
        }
        let is_vouched = |server| self.libvirt.as_ref().is_some_and(|it| it.fails_over(server));
        served_storage::offers(&self.proc).into_iter().find(|offer| !is_vouched(offer.server))
    }

    /// The pid and the name of each process that runs a guest, but for libvirt's and those with a record.
    ///
    /// An agent that is not in the first process's network namespace is one of several hosts on one
    /// kernel, and looks only in its own. But one with the kernel's PID namespace and a root of its own is in
    /// a container on a real host.
    fn find_processes(&self) -> Vec<(OsString, String)> {
        let network = |process: &Path| fs::read_link(process.join("ns/net")).ok();
        let own = network(&self.proc.join("self"));
        let root = |pid| {
            let root = self.proc.join(pid).join("root").metadata().ok()?;
            Some((root.dev(), root.ino()))
        };
        let has_kernel_alone = own == network(&self.proc.join("1"))
            || !has_own_pids(&self.proc) && root("self") != root("1");
        let stranger = |process: fs::DirEntry| {
            let (pid, process) = (process.file_name(), process.path());
            if !has_kernel_alone && network(&process) != own || !runs_guest(&process) {
                return None;
            }
            if self.domains().iter().any(|(_, its)| pid == **its) {
                return None;
            }
            let name = fs::read_to_string(process.join("comm")).ok()?.trim_end().to_owned();
            let is_stranger = !self.ignored.contains(&name)
                && Image::of(&process).is_none_or(|image| self.is_unlisted(&process, &image));
            is_stranger.then_some((pid, name))
        };
        fs::read_dir(&self.proc).into_iter().flatten().flatten().filter_map(stranger).collect()
    }

    /// Whether a VMM runs a guest that no agent has a record of.
    fn is_unlisted(&self, process: &Path, image: &Image) -> bool {
        // libvirt starts a QEMU with no machine to ask what it can do.
        if image.maps.is_empty() || image.arguments.contains("\0-machine\0none") {
            return false;
        }
        match &image.ram_mappings(process)[..] {
            // A QEMU that is starting has only named its RAM file.
            [] => !image.arguments.split('\0').any(crate::files::names_ram_file),
            mappings => (mappings.iter())
                .any(|it| !self.vms_dir.join(it.copy_id()).exists() && self.owner.owns(&it.link)),
        }
    }
}

fn has_own_pids(proc: &Path) -> bool {
    fs::read_link(proc.join("self/ns/pid")).is_ok_and(|it| it != Path::new(INITIAL_PID_NAMESPACE))
}

/// Whether this process has a PID namespace of its own, on a host that is the whole machine. A system
/// container, as of LXC or systemd-nspawn, has its own boot ID mounted, and is a host by itself.
fn is_in_container(proc: &Path) -> bool {
    let device = |path: &Path| path.metadata().ok().map(|it| it.dev());
    let random = proc.join("sys/kernel/random");
    has_own_pids(proc) && device(&random.join("boot_id")) == device(&random)
}

/// Whether a process has a VM of a hypervisor's open, or is a known emulator.
fn runs_guest(process: &Path) -> bool {
    let is_emulator = fs::read_link(process.join("exe")).is_ok_and(|program| {
        let name = program.file_name().unwrap_or_default().to_string_lossy();
        EMULATORS.iter().any(|it| name.starts_with(it))
    });
    is_emulator || descriptors(process).any(|(_, to)| HYPERVISORS.iter().any(|it| to == *it))
}

fn quoted(names: &[String]) -> String {
    names.iter().map(|name| format!("`{name}`")).collect::<Vec<_>>().join(", ")
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    impl Strangers {
        fn under(root: &Path, libvirt: Option<Libvirt>, ignored: Vec<String>) -> Self {
            Self::of(root, libvirt, ignored, Owner::of_real_host(), root.join("vms"))
        }
    }

    /// A root whose `/proc` has the process 7, with that memory map and a KVM VM.
    fn root_with_guest(maps: &str) -> tempfile::TempDir {
        let root = tempfile::tempdir().unwrap();
        let process = root.path().join("proc/7");
        fs::create_dir_all(process.join("fd")).unwrap();
        symlink("anon_inode:kvm-vm", process.join("fd/9")).unwrap();
        for (file, text) in [("stat", "7 (vmm) S 1"), ("comm", "vmm\n"), ("maps", maps)] {
            fs::write(process.join(file), text).unwrap();
        }
        root
    }

    fn root_with_domain(name: &str) -> tempfile::TempDir {
        let root = root_with_guest("[heap]");
        let status_dir = root.path().join("run/libvirt/qemu");
        fs::create_dir_all(&status_dir).unwrap();
        fs::write(status_dir.join(format!("{name}.pid")), "7").unwrap();
        fs::write(status_dir.join("driver.pid"), "7").unwrap();
        fs::write(status_dir.join("stale.pid"), "8").unwrap();
        root
    }

    #[track_caller]
    fn assert_lasting(doubt: Option<Doubt>, words: &str) {
        assert!(matches!(&doubt, Some(Doubt::Lasting(why)) if why.contains(words)), "{doubt:?}");
    }

    #[test]
    fn a_guest_that_is_nobodys_counts_until_an_operator_vouches_for_it() {
        let doubt = |root: &tempfile::TempDir, ignored: &str| {
            Strangers::under(root.path(), None, vec![ignored.into()])
                .doubt(|_| false, Instant::now())
        };
        let (process, domain) = (root_with_guest("[heap]"), root_with_domain("web"));
        assert_lasting(doubt(&process, "other"), "`vmm`");
        assert_lasting(doubt(&domain, "other"), "runs `web` there");
        assert_eq!([doubt(&process, "vmm"), doubt(&domain, "web")], [None, None]);
        assert_eq!(doubt(&root_with_guest(""), "other"), None);
    }

    #[test]
    fn a_vmm_of_decants_counts_unless_its_copy_has_a_record() {
        let root = root_with_guest("7f00-7f80 rw-s 0 0:9 5 /memory/0123456789abcdef.ram (deleted)");
        fs::create_dir(root.path().join("proc/7/map_files")).unwrap();
        fs::write(root.path().join("proc/7/map_files/7f00-7f80"), "").unwrap();
        assert!(is_seen(&root));
        fs::create_dir_all(root.path().join("vms/0123456789abcdef")).unwrap();
        assert!(!is_seen(&root));
    }

    fn is_seen(root: &tempfile::TempDir) -> bool {
        Strangers::under(root.path(), None, Vec::new()).doubt(|_| false, Instant::now()).is_some()
    }

    #[test]
    fn a_guest_in_another_network_namespace_is_seen_unless_hosts_share_the_kernel() {
        for (agents, wanted) in [("net:[1]", true), ("net:[2]", false), ("net:[7]", true)] {
            let root = root_with_guest("[heap]");
            for (pid, network) in [("1", "net:[1]"), ("7", "net:[7]"), ("self", agents)] {
                let namespaces = root.path().join("proc").join(pid).join("ns");
                fs::create_dir_all(&namespaces).unwrap();
                symlink(network, namespaces.join("net")).unwrap();
            }
            assert_eq!(is_seen(&root), wanted, "{agents}");
        }
    }

    fn link(root: &tempfile::TempDir, path: &str, to: &str) {
        let path = root.path().join("proc").join(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        symlink(to, path).unwrap();
    }

    #[test]
    fn a_container_hides_guests_unless_it_has_the_hosts_pids_or_is_a_host_by_itself() {
        let doubt = |pids, boot_id, ignored: &str| {
            let root = root_with_guest("");
            link(&root, "self/ns/pid", pids);
            link(&root, "sys/kernel/random/boot_id", boot_id);
            Strangers::under(root.path(), None, vec![ignored.into()])
                .doubt(|_| false, Instant::now())
        };
        let (kernels, mounted) = (".", "/proc/version");
        assert_lasting(doubt("pid:[7]", kernels, "other"), "outside its container");
        assert_eq!(doubt("pid:[7]", kernels, OUTSIDE), None);
        assert_eq!(doubt("pid:[7]", mounted, "other"), None);
        assert_eq!(doubt(INITIAL_PID_NAMESPACE, kernels, "other"), None);
    }

    #[test]
    fn a_container_with_the_hosts_pids_and_its_own_network_sees_the_hosts_guests() {
        let root = root_with_guest("[heap]");
        link(&root, "self/ns/pid", INITIAL_PID_NAMESPACE);
        for (pid, network, top) in [("1", "1", "/"), ("7", "1", "/"), ("self", "2", ".")] {
            link(&root, &format!("{pid}/ns/net"), network);
            link(&root, &format!("{pid}/root"), top);
        }
        assert!(is_seen(&root));
    }

    #[test]
    fn an_emulated_guest_is_seen_and_libvirts_probe_is_not() {
        for (program, arguments, wanted) in [
            ("/usr/bin/qemu-system-aarch64 (deleted)", "qemu\0-machine\0virt\0", true),
            ("/usr/bin/qemu-system-x86_64", "qemu\0-machine\0none,accel=kvm:tcg\0", false),
            ("/usr/bin/bochs-bin", "bochs\0", true),
            ("/usr/bin/qemu-img", "qemu-img\0", false),
        ] {
            let root = root_with_guest("[heap]");
            let process = root.path().join("proc/7");
            fs::remove_file(process.join("fd/9")).unwrap();
            symlink(program, process.join("exe")).unwrap();
            fs::write(process.join("cmdline"), arguments).unwrap();
            assert_eq!(is_seen(&root), wanted, "{program}");
        }
    }

    /// Reading its `cmdline` takes the mmap lock. A pipe that nobody writes to stands in for that.
    #[test]
    fn a_guest_that_holds_its_mmap_lock_counts_and_does_not_hold_up_the_start() {
        use rustix::fs::{CWD, FileType, Mode, mknodat};
        let root = root_with_guest("");
        mknodat(CWD, root.path().join("proc/7/cmdline"), FileType::Fifo, Mode::RWXU, 0).unwrap();
        assert!(is_seen(&root));
    }

    #[test]
    fn a_guest_of_another_hypervisor_is_seen() {
        let root = root_with_guest("[heap]");
        let descriptor = root.path().join("proc/7/fd/9");
        fs::remove_file(&descriptor).unwrap();
        symlink("/dev/vboxdrv", descriptor).unwrap();
        assert!(is_seen(&root));
    }

    #[test]
    fn a_host_is_in_doubt_while_a_domain_is_unlisted_or_libvirtd_is_silent() {
        let root = root_with_domain("web");
        let strangers = Strangers::under(root.path(), Some(Libvirt::default()), Vec::new());
        let after = |seconds| *strangers.answered.lock() + Duration::from_secs(seconds);
        assert_eq!(strangers.doubt(|name| name == "web", after(0)), None);
        assert_eq!(strangers.doubt(|_| false, after(0)), Some(Doubt::Brief));
        assert_eq!(strangers.doubt(|_| true, after(4)), Some(Doubt::Brief));
        assert_lasting(strangers.doubt(|_| true, after(11)), "libvirtd does not answer");
    }
}
