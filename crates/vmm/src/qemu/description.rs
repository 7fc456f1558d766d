//! A QEMU VM as its owner describes it, and what a host lets such descriptions ask for.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use super::hazards;

/// A host's `[vmm.NAME]` table for QEMU.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Installation {
    /// QEMU itself, not a wrapper.
    pub binary: String,
    /// Further arguments for every VM, each an option and perhaps a value: `"-sandbox on"`.
    pub args: Vec<String>,
    /// The further arguments that a VM may ask for. A final `*` stands for any ending.
    pub allowed_args: Vec<String>,
    /// Where a VM's kernel, initrd and disks may be.
    pub directories: Vec<PathBuf>,
    /// The bridges that a VM may join.
    pub bridges: Vec<String>,
}

impl Default for Installation {
    fn default() -> Self {
        let (args, allowed_args, directories, bridges) = Default::default();
        Self { binary: "qemu-system-x86_64".into(), args, allowed_args, directories, bridges }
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
    pub read_only: bool,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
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
    Writeback,
}

/// A virtio-net card.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Nic {
    pub bridge: String,
    pub mac: String,
}

impl Description {
    pub fn uses_direct_io(&self) -> bool {
        self.disks.iter().any(|disk| disk.cache == Cache::None)
    }
}

impl Installation {
    pub(crate) fn validate(&self) -> Result<(), String> {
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
        let disks = vm.disks.iter().map(|disk| &disk.path);
        vm.kernel.iter().chain(&vm.initrd).chain(disks).try_for_each(|it| self.check_file(it))?;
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

    fn check_file(&self, path: &Path) -> Result<(), String> {
        let shown = path.display();
        // QEMU takes a comma for the start of another initrd.
        if path.is_relative() || path.to_string_lossy().contains(',') {
            return Err(format!("`{shown}` must be an absolute path, without a comma"));
        }
        let real = path.canonicalize().map_err(|error| format!("cannot use `{shown}`: {error}"))?;
        let mut allowed = self.directories.iter().filter_map(|it| it.canonicalize().ok());
        if allowed.any(|directory| real.starts_with(directory)) {
            return Ok(());
        }
        Err(format!("`{shown}` is outside this host's `directories`"))
    }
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
            host.accept(&settings)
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
