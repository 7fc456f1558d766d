//! A QEMU VM as its owner describes it, and what a host lets such descriptions ask for.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use super::hazards;
use crate::sandbox::PID_LIMIT;

/// A host's `[vmm.NAME]` table for QEMU.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Installation {
    /// QEMU itself, not a wrapper.
    pub binary: String,
    /// Further arguments for every VM, each an option and perhaps a value: `"-no-reboot"`.
    pub args: Vec<String>,
    /// The further arguments that a VM may ask for. A final `*` stands for any ending.
    // Lets a VM ask for what its settings cannot say; the gain was not measured. Empty because an
    // argument can change what QEMU opens or emulates. List each one that a VM needs and that you
    // have checked. No journal entry discusses it.
    pub allowed_args: Vec<String>,
    /// Where a VM's kernel, initrd and disks may be.
    // Lets VMs have a kernel or disks; the gain was not measured. Empty because whoever boots a VM
    // may name any file there. List the VMs' shared storage. See journal/qemu-sandbox.md.
    pub directories: Vec<PathBuf>,
    /// Those of them that the operator knows to be shared, where nothing can prove it.
    // Off by default, as for domains: see `Libvirt` in crates/domain/src/lib.rs.
    pub vouched_directories: Vec<PathBuf>,
    /// The bridges that a VM may join.
    // Gives VMs a network; the gain was not measured. Empty because any VM may join what is listed.
    // List the guests' bridges that every host has. No journal entry discusses it.
    pub bridges: Vec<String>,
    /// Directories besides `/usr` that every QEMU may read, for a QEMU that is installed elsewhere.
    // Lets a QEMU outside `/usr` run; the gain was not measured. Empty because a guest that takes
    // QEMU over can read it all. List only that QEMU's own files, if you have one. No journal entry
    // is about it; journal/qemu-sandbox.md has the sandbox.
    pub readable: Vec<PathBuf>,
    /// Each QEMU's user and group id is this plus its pid, so the next 4,194,304 must be unused.
    pub first_uid: u32,
    /// Gives disks to a version that is not tested yet. Only the tests of new versions set this.
    // Lets the tests judge a new QEMU; there is no gain to measure. Off because a version that
    // breaks the wait for disk reads would corrupt pages silently. See journal/newer-qemu.md.
    #[serde(skip)]
    pub is_on_trial: bool,
}

impl Default for Installation {
    fn default() -> Self {
        let (args, allowed_args, directories, bridges, readable, is_on_trial) = Default::default();
        // Above the ranges that Debian and systemd hand out.
        let (binary, first_uid) = ("qemu-system-x86_64".into(), 0x7000_0000);
        Self {
            binary,
            args,
            allowed_args,
            directories,
            vouched_directories: Vec::new(),
            bridges,
            readable,
            first_uid,
            is_on_trial,
        }
    }
}

/// The `settings` of a QEMU VM. They alone decide its hardware, so every host builds the same.
#[derive(Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Description {
    pub vcpus: u16,
    pub accel: Accel,
    pub machine: String,
    pub cpu: String,
    pub kernel: Option<PathBuf>,
    pub initrd: Option<PathBuf>,
    pub cmdline: Option<String>,
    pub disks: Vec<Disk>,
    pub nics: Vec<Nic>,
    pub args: Vec<String>,
}

impl Default for Description {
    fn default() -> Self {
        let (kernel, initrd, cmdline, disks, nics, args) = Default::default();
        let (machine, cpu) = ("pc-q35-10.0".into(), "qemu64".into());
        Self {
            vcpus: 1,
            accel: Accel::Kvm,
            machine,
            cpu,
            kernel,
            initrd,
            cmdline,
            disks,
            nics,
            args,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Accel {
    Kvm,
    // Runs a guest with no KVM; no gain was measured. Off because emulation is slow. Choose it for
    // tests on a machine without `/dev/kvm`. No journal entry is about it.
    Tcg,
}

/// A virtio-blk disk, at the same path on every host.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Disk {
    pub path: PathBuf,
    #[serde(default)]
    pub format: Format,
    #[serde(default)]
    pub cache: Cache,
    #[serde(default)]
    pub aio: Aio,
    #[serde(default)]
    pub read_only: bool,
    /// A qcow2 image's backing chain, nearest first. The names in the images are never followed.
    #[serde(default)]
    pub backing: Vec<Backing>,
}

/// A read-only image in a disk's backing chain.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Backing {
    pub path: PathBuf,
    #[serde(default)]
    pub format: Format,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Format {
    #[default]
    Raw,
    Qcow2,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Cache {
    /// Direct I/O.
    #[default]
    None,
    /// Through the host's page cache.
    // Lets the host cache the disk; the gain was not measured. Off because that cache counts
    // towards the VMM's memory limit. Choose it where the storage has no direct I/O. See
    // journal/bug-h1-memory-limit-kills-nfs-writer.md.
    Writeback,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Aio {
    /// QEMU's thread pool, whose reads a move can wait for while the guest runs on.
    #[default]
    Threads,
    /// Linux AIO. QEMU refuses it without direct I/O.
    // With 32 reads at a time it did 84,000 to 96,000 a second, against 32,000 to 65,000. Off
    // because a move must then drain the disks, and a hung request freezes the guest. Choose it if
    // a guest on fast storage needs that speed. See journal/guests-disks.md.
    Native,
}

/// A virtio-net card.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Nic {
    pub bridge: String,
    pub mac: String,
}

impl Installation {
    pub(crate) fn validate(&self) -> Result<(), String> {
        if !(1..=i32::MAX as u32 - PID_LIMIT).contains(&self.first_uid) {
            return Err(format!("`first_uid` must start a range of {PID_LIMIT} ids below 2^31"));
        }
        if let Some(path) = self.readable.iter().find(|path| path.is_relative()) {
            return Err(format!("`{}` in `readable` must be an absolute path", path.display()));
        }
        self.args.iter().try_for_each(|argument| hazards::check(argument))
    }

    /// Reads a VM's settings, if this host can run that VM and move it safely.
    pub(crate) fn accept(&self, settings: &serde_json::Value) -> Result<Description, String> {
        let vm = Option::<Description>::deserialize(settings).map_err(|error| error.to_string())?;
        let vm = vm.unwrap_or_default();
        vm.args.iter().try_for_each(|argument| self.check_argument(argument))?;
        check_models(&vm)?;
        if vm.kernel.is_none() && vm.disks.is_empty() {
            return Err("there is nothing to boot: give a `kernel` or `disks`".into());
        }
        if let Some(Nic { bridge, .. }) = vm.nics.iter().find(|n| !self.bridges.contains(&n.bridge))
        {
            return Err(format!("`{bridge}` is not among this host's `bridges`"));
        }
        if vm.accel == Accel::Kvm && !Path::new("/dev/kvm").exists() {
            return Err("this host has no KVM; `accel = \"tcg\"` emulates the CPU, slowly".into());
        }
        Ok(vm)
    }

    fn check_argument(&self, argument: &str) -> Result<(), String> {
        hazards::check(argument)?;
        let matches = |pattern: &String| match pattern.strip_suffix('*') {
            Some(start) => argument.starts_with(start),
            None => argument == pattern,
        };
        if self.allowed_args.iter().any(matches) {
            return Ok(());
        }
        Err(format!("`{argument}` is not among this host's `allowed_args`"))
    }
}

/// The disks and backing files that a VM's settings name.
pub fn images(settings: &serde_json::Value) -> Result<Vec<PathBuf>, String> {
    let vm = Option::<Description>::deserialize(settings).map_err(|error| error.to_string())?;
    let chain =
        |disk: Disk| [disk.path].into_iter().chain(disk.backing.into_iter().map(|it| it.path));
    Ok(vm.unwrap_or_default().disks.into_iter().flat_map(chain).collect())
}

fn check_models(vm: &Description) -> Result<(), String> {
    let is_version = |text: &str| text.split('.').all(|part| part.parse::<u8>().is_ok());
    let version = ["pc-q35-", "pc-i440fx-"].iter().find_map(|it| vm.machine.strip_prefix(it));
    if !version.is_some_and(is_version) {
        return Err("`machine` must mean the same to every QEMU, as `pc-q35-10.0` does".into());
    }
    if !vm.cpu.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte)) {
        return Err("`cpu` must be the name of one of QEMU's models, such as `EPYC-v4`".into());
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_description_gets_only_what_the_host_allows() {
        let host = Installation {
            allowed_args: vec!["-no-reboot".into(), "-device *".into()],
            directories: vec!["/usr".into()],
            ..Installation::default()
        };
        let accept = |key: &str, value| {
            let mut settings = json!({ "accel": "tcg", "kernel": "/usr/bin/env" });
            settings[key] = value;
            host.check(&settings)
        };
        accept("args", json!(["-no-reboot", "-device virtio-rng-pci"])).unwrap();
        for (key, value, hint) in [
            ("args", json!(["-no-reboot -S"]), "`allowed_args`"),
            ("args", json!(["-device virtio-balloon"]), "balloon"),
            ("kernel", json!(null), "nothing to boot"),
            ("kernel", json!("/usr/../etc/passwd"), "`directories`"),
            ("disks", json!([{ "path": "/usr/none" }]), "No such file"),
            ("nics", json!([{ "bridge": "br9", "mac": "52:54:00:00:00:01" }]), "`bridges`"),
            ("machine", json!("q35"), "`machine`"),
            ("machine", json!("pc-q35-10.0,memory-backend=other"), "`machine`"),
            ("cpu", json!("host,vmx=on"), "`cpu`"),
            ("cpus", json!(2), "unknown field"),
        ] {
            let error = accept(key, value).unwrap_err();
            assert!(error.contains(hint), "{error}");
        }
    }
}
