//! Bounds a VMM's memory, tasks and CPU with a cgroup of its own, under cgroup v2 or v1.
//!
//! The limits are the kernel's, so they hold while no agent runs. A VMM joins its cgroup before its
//! first instruction. The cgroup is recorded in the VMM's directory, for whichever agent removes it.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Component, Path, PathBuf};
use std::time::{Duration, Instant};

use rustix::fs::{Access, access};
use serde::Deserialize;

use crate::Plan;

/// Lists a VMM's cgroups, one directory a line.
const RECORD: &str = "cgroups";

const CPU_PERIOD_US: u64 = 100_000;

/// The `[cgroup]` table of an agent's configuration.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cgroups {
    /// The cgroup below which each VMM gets its own, as `/proc/PID/cgroup` would show it. A relative
    /// path starts at the agent's cgroup. It is made when it is first needed, and never removed.
    pub parent: PathBuf,
    /// The memory that a VMM may use besides its guest's RAM and the page tables for that.
    #[serde(default = "default_overhead_mib")]
    pub overhead_mib: u32,
    /// The threads and processes that a VMM may have besides one for each vCPU.
    #[serde(default = "default_max_tasks")]
    pub max_tasks: u16,
}

/// The default is this high because an emulated guest alone has up to 1 GiB of translated code.
fn default_overhead_mib() -> u32 {
    2048
}

/// The default is this high because QEMU starts up to 64 threads for each of its event loops, and
/// aborts if one is refused.
fn default_max_tasks() -> u16 {
    1024
}

/// What a VMM's limits must allow for.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Demands {
    pub vcpus: Option<u16>,
    /// Whether it may fill the page cache with writes to a [network file system](is_network).
    pub writes_back_to_network: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Controller {
    Memory,
    Pids,
    Cpu,
}

/// Where [`Cgroups::parent`] is, in the hierarchy that has some controller.
struct Parent {
    mount_point: PathBuf,
    directory: PathBuf,
    is_v2: bool,
}

impl Cgroups {
    /// Whether the table makes sense.
    pub fn validate(&self) -> Result<(), String> {
        let is_plain = |part| matches!(part, Component::RootDir | Component::Normal(_));
        if self.parent.file_name().is_none() || !self.parent.components().all(is_plain) {
            return Err("`parent` must name a cgroup, such as \"/decant\", without `..`".into());
        }
        if self.overhead_mib < 64 || self.max_tasks < 16 {
            return Err(
                "a VMM needs an `overhead_mib` of 64 and a `max_tasks` of 16 at least".into()
            );
        }
        Ok(())
    }

    /// Says which limits this host does not allow, and why. It changes nothing.
    pub fn check(&self) -> Result<(), String> {
        let refusals = Controller::ALL.into_iter().filter_map(|controller| {
            let error = Parent::find(&self.parent, controller).err()?;
            Some(format!("no `{}` limit: {error}", controller.name()))
        });
        let refusals: Vec<_> = refusals.collect();
        if refusals.is_empty() { Ok(()) } else { Err(refusals.join("; ")) }
    }

    /// Bounds the process `pid` as far as the host allows. A refusal only goes to the log: a host
    /// that turned VMs away for it would block a drain.
    pub(crate) fn confine(&self, pid: u32, plan: Plan<'_>, demands: Demands) {
        let Demands { vcpus, writes_back_to_network } = demands;
        for controller in Controller::ALL {
            let confine = || {
                let parent = Parent::find(&self.parent, controller)?;
                parent.create(controller)?;
                let id = plan.directory.file_name().unwrap_or_default().display();
                let cgroup = parent.directory.join(format!("{}.{id}", plan.name));
                let mut record = File::options();
                let mut record =
                    record.create(true).append(true).open(plan.directory.join(RECORD))?;
                record.write_all(format!("{}\n", cgroup.display()).as_bytes())?;
                fs::create_dir_all(&cgroup)?;
                // Join the cgroup first, so that the other limits hold even if the kernel refuses
                // one.
                set(&cgroup, "cgroup.procs", pid)?;
                match controller {
                    // Under v2, reaching the limit would start no flush of those pages, and the
                    // kernel would kill an honest guest.
                    Controller::Memory if writes_back_to_network && parent.is_v2 => Ok(()),
                    Controller::Memory => self.limit_memory(&cgroup, parent.is_v2, plan.ram),
                    Controller::Pids => {
                        let vcpus = u32::from(vcpus.unwrap_or(0));
                        set(&cgroup, "pids.max", u32::from(self.max_tasks) + vcpus)
                    }
                    Controller::Cpu => limit_cpu(&cgroup, parent.is_v2, vcpus),
                }
            };
            if let Err(error) = confine() {
                let (vm, controller) = (plan.name, controller.name());
                tracing::warn!(vm, controller, %error, "a VMM runs without one of its limits");
            }
        }
    }

    /// A page of the tmpfs is charged to whoever touches it first. That is the agent for pages that
    /// arrive by migration, but the limit has to allow for a guest that touches all of them itself.
    fn limit_memory(&self, cgroup: &Path, is_v2: bool, ram: &Path) -> io::Result<()> {
        let ram_bytes = ram.metadata()?.len();
        // Allow for page tables. Dirty tracking splits huge mappings, in the VMM's page tables and
        // in KVM's. Those and KVM's reverse map then take 8 bytes a page each, which is 0.6%.
        let bytes = ram_bytes + ram_bytes / 32 + (u64::from(self.overhead_mib) << 20);
        let (memory, swap) = match is_v2 {
            true => ("memory.max", "memory.swap.max"),
            false => ("memory.limit_in_bytes", "memory.memsw.limit_in_bytes"),
        };
        set(cgroup, memory, bytes)?;
        if cgroup.join(swap).exists() { set(cgroup, swap, bytes) } else { Ok(()) }
    }
}

/// On a busy host a VMM gets a share that follows its vCPUs, however many threads it starts. The cap
/// leaves a core for each vCPU's I/O and two for the rest, so an honest guest never meets it. A VMM
/// whose vCPUs are unknown gets the share of one, and no cap.
fn limit_cpu(cgroup: &Path, is_v2: bool, vcpus: Option<u16>) -> io::Result<()> {
    let Some(vcpus) = vcpus.map(u64::from) else { return Ok(()) };
    let (share, quota_us) = (vcpus.clamp(1, 100), (2 * vcpus + 2) * CPU_PERIOD_US);
    if is_v2 {
        set(cgroup, "cpu.weight", 100 * share)?;
        set(cgroup, "cpu.max", format!("{quota_us} {CPU_PERIOD_US}"))
    } else {
        set(cgroup, "cpu.shares", 1024 * share)?;
        set(cgroup, "cpu.cfs_period_us", CPU_PERIOD_US)?;
        set(cgroup, "cpu.cfs_quota_us", quota_us)
    }
}

/// Whether a type of file system is served by another machine or process. Those have no cgroup writeback.
pub(crate) fn is_network(file_system: &str) -> bool {
    let family = file_system.split('.').next().unwrap_or_default();
    ["nfs", "nfs4", "fuse", "fuseblk", "cifs", "smb3", "ceph", "9p", "virtiofs"].contains(&family)
}

impl Demands {
    /// Of a VMM whose vCPUs and disks are its own business. It may write to any mount.
    pub fn unknown() -> Self {
        let mounts = fs::read("/proc/self/mounts").unwrap_or_default();
        let mounts = String::from_utf8_lossy(&mounts);
        let writes_back_to_network =
            mounts.lines().any(|line| match line.split(' ').collect::<Vec<_>>()[..] {
                [_, _, kind, options, ..] => is_network(kind) && options.starts_with("rw"),
                _ => false,
            });
        Self { vcpus: None, writes_back_to_network }
    }
}

impl Controller {
    const ALL: [Self; 3] = [Self::Memory, Self::Pids, Self::Cpu];

    fn name(self) -> &'static str {
        match self {
            Self::Memory => "memory",
            Self::Pids => "pids",
            Self::Cpu => "cpu",
        }
    }
}

impl Parent {
    /// Fails unless cgroups with `controller` could be made below `path`.
    fn find(path: &Path, controller: Controller) -> io::Result<Self> {
        let name = controller.name();
        // Each line is `id:controllers:path`. That of v2 names no controllers.
        let memberships = fs::read_to_string("/proc/self/cgroup")?;
        let own = |wanted: &str| {
            let mut lines =
                memberships.lines().filter_map(|it| it.split_once(':')?.1.split_once(':'));
            lines.find_map(|(list, own)| list.split(',').any(|it| it == wanted).then_some(own))
        };
        let is_v2 = own(name).is_none();
        let path = Path::new(own(name).or(own("")).unwrap_or("/")).join(path);

        let mounts = fs::read("/proc/self/mountinfo")?;
        let parent = String::from_utf8_lossy(&mounts).lines().rev().find_map(|line| {
            // See proc_pid_mountinfo(5).
            let fields: Vec<_> = line.split(' ').collect();
            let [_, _, _, root, mount_point, .., kind, _, options] = fields[..] else {
                return None;
            };
            let has_controller = match is_v2 {
                true => kind == "cgroup2",
                false => kind == "cgroup" && options.split(',').any(|it| it == name),
            };
            let directory = Path::new(mount_point).join(path.strip_prefix(root).ok()?);
            has_controller.then(|| Self { mount_point: mount_point.into(), directory, is_v2 })
        });
        let parent = parent.ok_or_else(|| io::Error::other("its hierarchy is not mounted"))?;
        parent.check(name).map(|()| parent)
    }

    fn check(&self, controller: &str) -> io::Result<()> {
        let mut existing = self.lineage().filter(|it| it.exists()).peekable();
        let nearest = existing.peek().copied().unwrap_or(&self.mount_point);
        access(nearest, Access::WRITE_OK).map_err(|error| at(nearest, error.into()))?;
        if !self.is_v2 {
            return Ok(());
        }
        if !lists(&self.mount_point.join("cgroup.controllers"), controller) {
            return Err(io::Error::other("the controller is not available"));
        }
        // Only the true root, which has no type, may have both processes and limited children.
        let has_processes = |cgroup: &&Path| {
            cgroup.join("cgroup.type").exists()
                && fs::read(cgroup.join("cgroup.procs")).is_ok_and(|pids| !pids.is_empty())
        };
        match existing.find(has_processes) {
            Some(cgroup) => Err(at(cgroup, io::Error::other("it has processes of its own"))),
            None => Ok(()),
        }
    }

    /// Under v2 a cgroup has a controller only if all above it pass that on.
    fn create(&self, controller: Controller) -> io::Result<()> {
        const PASSED_ON: &str = "cgroup.subtree_control";
        fs::create_dir_all(&self.directory).map_err(|error| at(&self.directory, error))?;
        let name = controller.name();
        let lacks = |cgroup: &&Path| self.is_v2 && !lists(&cgroup.join(PASSED_ON), name);
        let lacking: Vec<_> = self.lineage().filter(lacks).collect();
        lacking.iter().rev().try_for_each(|cgroup| set(cgroup, PASSED_ON, format!("+{name}")))
    }

    /// This cgroup, and then those above it.
    fn lineage(&self) -> impl Iterator<Item = &Path> {
        self.directory.ancestors().take_while(|it| it.starts_with(&self.mount_point))
    }
}

/// Moves a child out of reach of cgroup v1's freezer, which holds back even a `SIGKILL`: to the top of
/// that hierarchy, where nothing is frozen without the VMMs.
pub(crate) fn leave_v1_freezer(pid: u32) -> io::Result<()> {
    let is_freezer = |list: &str| list.split(',').any(|it| it == "freezer");
    let memberships = fs::read_to_string("/proc/self/cgroup")?;
    let mut lines = memberships.lines().filter_map(|it| it.split_once(':')?.1.split_once(':'));
    if !lines.any(|(list, own)| is_freezer(list) && own != "/") {
        return Ok(());
    }
    let mounts = fs::read("/proc/self/mounts")?;
    let mounts = String::from_utf8_lossy(&mounts);
    let top = mounts.lines().find_map(|line| match line.split(' ').collect::<Vec<_>>()[..] {
        [_, mount_point, "cgroup", options, ..] if is_freezer(options) => Some(mount_point),
        _ => None,
    });
    let top = top.ok_or_else(|| io::Error::other("its hierarchy is not mounted"));
    top.and_then(|top| set(top.as_ref(), "cgroup.procs", pid)).map_err(|error| {
        io::Error::other(format!(
            "cannot leave the agent's cgroup of v1's freezer: {error}; mount that hierarchy writable"
        ))
    })
}

/// The cgroup, beside the agent's, of the children that must go on while it is frozen.
pub const GUARDS: &str = "decant-guards";

/// Keeps a child that stops a VMM's thread from being frozen with this process. If that fails under
/// cgroup v2, the child's own watchdog still ends it.
pub fn detach_tracer(pid: u32) -> io::Result<()> {
    leave_service(pid, GUARDS).or_else(|_| leave_v1_freezer(pid))
}

/// Moves a child from this process's cgroup to the one called `name` beside that. A service manager kills
/// or freezes a service by its cgroup, and then spares the child.
pub fn leave_service(pid: u32, name: &str) -> io::Result<()> {
    let memberships = fs::read_to_string("/proc/self/cgroup")?;
    let mounts = fs::read("/proc/self/mounts")?;
    let mounts = String::from_utf8_lossy(&mounts);
    for (list, own) in memberships.lines().filter_map(|it| it.split_once(':')?.1.split_once(':')) {
        // systemd tracks services in v2's hierarchy, or in a named one of v1.
        let is_tracking = |kind, options: &str| match list {
            "" => kind == "cgroup2",
            "name=systemd" => kind == "cgroup" && options.split(',').any(|it| it == list),
            _ => false,
        };
        let top = mounts.lines().find_map(|line| match line.split(' ').collect::<Vec<_>>()[..] {
            [_, mount_point, kind, options, ..] if is_tracking(kind, options) => Some(mount_point),
            _ => None,
        });
        if let Some((top, parent)) = top.zip(Path::new(own.trim_start_matches('/')).parent()) {
            let cgroup = Path::new(top).join(parent).join(name);
            fs::create_dir_all(&cgroup).map_err(|error| at(&cgroup, error))?;
            set(&cgroup, "cgroup.procs", pid)?;
        }
    }
    leave_v1_freezer(pid)
}

/// Whether the kernel's OOM killer has struck in the cgroup of the VMM in `directory`.
pub fn was_oom_killed(directory: &Path) -> bool {
    let files = recorded(directory).into_iter();
    let files =
        files.flat_map(|it| ["memory.events", "memory.oom_control"].map(|name| it.join(name)));
    files.filter_map(|file| fs::read_to_string(file).ok()).any(|counters| {
        counters.lines().filter_map(|it| it.strip_prefix("oom_kill ")).any(|count| count != "0")
    })
}

/// Removes the cgroups of the VMM in `directory`, which has exited.
pub fn remove(directory: &Path) {
    // The kernel may count a task for a moment after its exit.
    let deadline = Instant::now() + Duration::from_secs(1);
    for cgroup in recorded(directory) {
        while let Err(error) = fs::remove_dir(&cgroup)
            && error.kind() != io::ErrorKind::NotFound
        {
            if Instant::now() > deadline {
                tracing::warn!(?cgroup, %error, "cannot remove a VMM's cgroup");
                break;
            }
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}

fn recorded(directory: &Path) -> Vec<PathBuf> {
    let record = fs::read_to_string(directory.join(RECORD)).unwrap_or_default();
    record.lines().map(PathBuf::from).collect()
}

fn lists(file: &Path, word: &str) -> bool {
    fs::read_to_string(file).is_ok_and(|words| words.split_whitespace().any(|it| it == word))
}

fn set(cgroup: &Path, name: &str, value: impl ToString) -> io::Result<()> {
    let path = cgroup.join(name);
    let file = File::options().write(true).open(&path);
    file.and_then(|mut file| file.write_all(value.to_string().as_bytes()))
        .map_err(|it| at(&path, it))
}

fn at(path: &Path, error: io::Error) -> io::Error {
    io::Error::other(format!("{}: {error}", path.display()))
}

#[cfg(test)]
mod tests {
    use std::process::{Command, Stdio};

    use super::*;

    /// What the cgroup has not been charged, an escaped guest can take besides its RAM.
    #[test]
    #[should_panic(expected = "the guest can take its RAM's size again")]
    fn known_issue_k41_ram_that_has_arrived_counts_towards_its_vmms_limit() {
        let program = std::env::current_exe().unwrap();
        let script = format!("{program:?} --ignored --nocapture print_room_after_an_arrival");
        let output = decant_nested::run("", &script).unwrap();
        let room = output.split_once("room in MiB: ").unwrap().1.lines().next().unwrap();
        assert!(room.parse::<u64>().unwrap() < 64 + 8, "the guest can take its RAM's size again");
    }

    /// It stores the pages as a destination does. A whole move would time out there on a busy machine.
    #[test]
    #[ignore = "what the test above runs in its nested machine"]
    fn print_room_after_an_arrival() {
        decant_nested::test("", || {
            let home = tempfile::tempdir_in("/dev/shm").unwrap();
            let (directory, ram) = (home.path(), &home.path().join("ram"));
            File::create(ram).unwrap().set_len(16 << 20).unwrap();
            let mut vmm = Command::new("cat").stdin(Stdio::piped()).spawn().unwrap();
            let cgroups = Cgroups { parent: "/decant".into(), overhead_mib: 64, max_tasks: 16 };
            let (name, settings, migration) = ("vm", &serde_json::Value::Null, Some("1"));
            let plan = Plan { name, settings, ram, directory, migration, epoch: 1, cgroups: None };
            cgroups.confine(vmm.id(), plan, Demands::default());

            let ram = decant_memory::Ram::open(ram).unwrap();
            ram.allocate(ram.all())
                .and_then(|()| ram.write(ram.all(), &vec![1; 16 << 20]))
                .unwrap();
            let read = |name| fs::read_to_string(recorded(directory)[0].join(name)).unwrap();
            let (limit, usage) = (read("memory.max"), read("memory.stat"));
            let charged = usage.lines().find_map(|line| line.strip_prefix("shmem ")).unwrap();
            let [limit, charged] = [&*limit, charged].map(|it| it.trim().parse::<u64>().unwrap());
            println!("room in MiB: {}", (limit - charged) >> 20);
            vmm.wait().unwrap();
        });
    }
}
