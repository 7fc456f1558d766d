//! A Linux guest, and the files that an agent would keep for it.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use decant_vmm::{Error, Installation, Launcher, Plan, Process, Vmm, console, output};
use nix::sched::{CloneFlags, unshare};
use rustix::mount::{MountPropagationFlags, UnmountFlags, mount_change, unmount};
use serde_json::{Value, json};
use tempfile::TempDir;

pub const RAM_BYTES: u64 = 256 << 20;

/// A VM's description, and a directory for its disks.
pub struct Guest {
    pub settings: Value,
    storage: TempDir,
    images: PathBuf,
}

impl Guest {
    /// `work` is as in `guests/linux/init`. The calling thread's mounts are private from now on.
    pub fn new(work: &str) -> Self {
        unshare(CloneFlags::CLONE_NEWNS).unwrap();
        mount_change("/", MountPropagationFlags::PRIVATE | MountPropagationFlags::REC).unwrap();
        let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
        let (sources, images) = (root.join("guests"), root.join("target/guests"));
        let make = Command::new("flock").arg(&sources).args(["make", "-sC"]).arg(&sources).status();
        assert!(make.unwrap().success());
        let settings = json!({
            "accel": "tcg",
            "kernel": images.join("linux.kernel"),
            "initrd": images.join("linux.initrd"),
            "cmdline": format!("console=ttyS0 quiet work={work}"),
        });
        Self { settings, storage: TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap(), images }
    }

    /// One that reads its disk over and over, with direct I/O.
    pub fn reader() -> Self {
        let mut guest = Self::new("read");
        let words: Vec<_> = (1..=8_u64 << 20).flat_map(u64::to_le_bytes).collect();
        fs::write(guest.disk(), words).unwrap();
        guest.settings["disks"] = json!([{ "path": guest.disk() }]);
        guest
    }

    pub fn storage(&self) -> &Path {
        self.storage.path()
    }

    pub fn disk(&self) -> PathBuf {
        self.storage().join("disk")
    }

    pub fn launch(
        &self,
        home: &Home,
        incoming: bool,
        args: &[&str],
    ) -> Result<Arc<dyn Vmm>, Error> {
        let args = args.iter().map(|it| it.to_string()).collect();
        let directories = vec![self.storage().into(), self.images.clone()];
        let host = Installation { args, directories, is_on_trial: true, ..Installation::default() };
        let (ram, directory, settings) = (&home.ram(), home.path(), &self.settings);
        let plan = Plan {
            name: "vm",
            settings,
            ram,
            directory,
            migration: incoming.then_some("1"),
            epoch: 1,
            cgroups: None,
        };
        Launcher::Qemu(host).launch(plan)
    }

    pub fn boot(&self, home: &Home, args: &[&str]) -> Arc<dyn Vmm> {
        let vmm = self.launch(home, false, args).unwrap();
        vmm.resume().unwrap();
        wait_until("the guest has booted", || home.console().contains("lab: ready"));
        vmm
    }

    /// Why it cannot be launched.
    pub fn refusal(&self) -> String {
        self.launch(&Home::new(), false, &[]).err().expect("it was launched").to_string()
    }

    /// Whether another QEMU would be kept from writing to the disk.
    pub fn is_locked(&self) -> bool {
        let error = self.launch(&Home::new(), false, &[]).err();
        let disk = self.disk().display().to_string();
        error.inspect(|error| assert!(error.to_string().contains(&disk), "{error}")).is_some()
    }
}

impl Drop for Guest {
    fn drop(&mut self) {
        // Only some tests mount their storage.
        let _ = unmount(self.storage(), UnmountFlags::DETACH);
    }
}

pub struct Home(TempDir);

impl Home {
    pub fn new() -> Self {
        Self::under("/dev/shm")
    }

    pub fn under(tmpfs: &str) -> Self {
        let home = Self(tempfile::tempdir_in(tmpfs).unwrap());
        File::create(home.ram()).unwrap().set_len(RAM_BYTES).unwrap();
        home
    }

    pub fn path(&self) -> &Path {
        self.0.path()
    }

    pub fn ram(&self) -> PathBuf {
        self.path().join("ram")
    }

    pub fn console(&self) -> String {
        String::from_utf8_lossy(&console::read(self.path(), 0).unwrap().bytes).into()
    }

    /// Stands in for the engine.
    pub fn copy_ram_from(&self, other: &Home) {
        let mut ram = File::options().write(true).open(self.ram()).unwrap();
        std::io::copy(&mut File::open(other.ram()).unwrap(), &mut ram).unwrap();
    }

    pub fn passes(&self) -> usize {
        self.console().matches("lab: pass").count()
    }

    pub fn await_progress(&self) {
        let before = self.passes();
        wait_until("the guest has used its disk again", || self.passes() > before + 1);
    }
}

impl Drop for Home {
    fn drop(&mut self) {
        if let Some(process) = Process::find(self.path()).unwrap() {
            process.kill();
            process.reap();
        }
        output::release(self.path());
    }
}

pub fn wait_until(what: &str, condition: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(180);
    while !condition() {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}
