//! QEMU's command line, and the sandbox that holds what the command line names.

use std::fs::{self, File};
use std::io;
use std::os::fd::{AsFd, OwnedFd, RawFd};
use std::os::unix::net::UnixListener;
use std::path::Path;

use serde_json::{Value, json};

use super::description::{Accel, Cache, Description, Disk, Format, Installation, Nic};
use super::files::{Checked, Files};
use super::{MONITOR, STATE};
use crate::cgroup::Demands;
use crate::sandbox::Sandbox;
use crate::{Plan, Process, console};

const PRELOAD: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/preload.so"));
const PRELOAD_PATH: &str = "/preload.so";

const FIXED: [&str; 7] = [
    "-nodefaults",
    "-no-user-config",
    "-display none",
    "-only-migratable",
    "-S",
    "-sandbox on,obsolete=deny,elevateprivileges=deny,spawn=deny,resourcecontrol=deny",
    // Turn off the VAPIC option ROM: only 32-bit Windows gains from it, and loading its state
    // lengthens the downtime.
    "-global apic-common.vapic=off",
];

/// A QEMU that is ready to be started.
pub struct Command {
    binary: String,
    /// Each is an option and perhaps a value.
    arguments: Vec<String>,
    sandbox: Sandbox,
    /// What QEMU calls each disk image, and its real path.
    images: Vec<(String, String)>,
    writes_back_to_network: bool,
}

impl Command {
    /// Opens all that QEMU needs, and makes its taps. The files' helper sends to `images`.
    pub fn new(
        host: &Installation,
        vm: &Description,
        (files, images): (&Files<'_>, OwnedFd),
        plan: Plan<'_>,
    ) -> io::Result<Self> {
        let mut sandbox = Sandbox::new(host.first_uid, plan.directory, plan.ram, &host.readable);
        // Pass these first, since the preloaded library expects them as descriptors 3 and 4.
        sandbox.pass(open_device("/dev/userfaultfd")?);
        sandbox.pass(images);
        sandbox.copy(PRELOAD_PATH, PRELOAD, PRELOAD.len() as u64);
        sandbox.add_scratch_file(plan.directory.join(STATE));
        let (binary, arguments) = (host.binary.clone(), FIXED.map(String::from).into());
        let mut command =
            Self { binary, arguments, sandbox, images: Vec::new(), writes_back_to_network: false };

        let ram_bytes = fs::metadata(plan.ram)?.len();
        command.add_machine(vm, plan, ram_bytes)?;
        command.add_monitor_and_console(plan.directory)?;
        for (option, file) in [("kernel", &files.kernel), ("initrd", &files.initrd)] {
            file.iter().try_for_each(|file| command.add_boot_file(option, file, ram_bytes))?;
        }
        command.arguments.extend(vm.cmdline.iter().map(|text| format!("-append {text}")));
        for (index, (disk, chain)) in vm.disks.iter().zip(&files.disks).enumerate() {
            command.add_disk(index, disk, chain, plan.migration.is_none())?;
            command.writes_back_to_network |=
                disk.cache == Cache::Writeback && !disk.read_only && chain[0].0.is_on_network()?;
        }
        vm.nics.iter().try_for_each(|nic| command.add_nic(nic))?;
        command.arguments.extend(vm.args.iter().chain(&host.args).cloned());
        Ok(command)
    }

    /// Puts the real paths of disk images into QEMU's messages.
    pub fn path_restorer(&self) -> impl Fn(String) -> String + use<> {
        let images = self.images.clone();
        // In reverse, since `/dev/fdset/1` is a prefix of `/dev/fdset/10`.
        move |text| images.iter().rev().fold(text, |text, (name, path)| text.replace(name, path))
    }

    pub fn spawn(self, plan: Plan<'_>, vcpus: u16) -> io::Result<Process> {
        let words = self.arguments.iter().flat_map(|argument| argument.splitn(2, ' '));
        let words: Vec<_> = [self.binary.as_str()].into_iter().chain(words).collect();
        let preload = format!("LD_PRELOAD={PRELOAD_PATH}");
        let demands =
            Demands { vcpus: Some(vcpus), writes_back_to_network: self.writes_back_to_network };
        Process::spawn(&words, &preload, plan, demands, Some(self.sandbox))
    }

    fn add_machine(&mut self, vm: &Description, plan: Plan<'_>, bytes: u64) -> io::Result<()> {
        let accel = match vm.accel {
            Accel::Kvm => format!("kvm,device={}", self.pass_file(open_device("/dev/kvm")?)),
            Accel::Tcg => "tcg".into(),
        };
        let ram = plan.ram.to_string_lossy().replace(',', ",,");
        self.arguments.extend([
            format!("-name {}", plan.name),
            format!("-machine {},memory-backend=ram,smm=off", vm.machine),
            format!("-accel {accel}"),
            // A host that lacks one of the model's features must refuse, not drop it. KVM pins
            // pages for a guest's own guests, so there are none.
            format!("-cpu {},enforce,vmx=off,svm=off", vm.cpu),
            format!("-smp {}", vm.vcpus),
            format!("-m {bytes}B"),
            format!(
                "-object memory-backend-file,id=ram,mem-path={ram},size={bytes},share=on,align=2M"
            ),
        ]);
        self.arguments.extend(plan.migration.map(|_| "-incoming defer".into()));
        Ok(())
    }

    fn add_monitor_and_console(&mut self, directory: &Path) -> io::Result<()> {
        let monitor = self.sandbox.pass(UnixListener::bind(directory.join(MONITOR))?);
        let console = self.pass_file(File::options().append(true).open(console::path(directory))?);
        self.arguments.extend([
            format!("-chardev socket,id=qmp,fd={monitor},server=on,wait=off"),
            "-mon chardev=qmp,mode=control".into(),
            format!("-chardev file,id=console,path={console},append=on"),
            "-serial chardev:console".into(),
        ]);
        Ok(())
    }

    /// QEMU takes no descriptor for a kernel or an initrd, so it gets a copy.
    fn add_boot_file(
        &mut self,
        option: &str,
        file: &Checked<'_>,
        ram_bytes: u64,
    ) -> io::Result<()> {
        let contents = file.copy(ram_bytes)?;
        let bytes = contents.metadata()?.len();
        if bytes > ram_bytes {
            let shown = file.path.display();
            return Err(io::Error::other(format!("`{shown}` is larger than the VM's memory")));
        }
        self.sandbox.copy(&format!("/{option}"), contents, bytes);
        self.arguments.push(format!("-{option} /{option}"));
        Ok(())
    }

    fn add_disk(
        &mut self,
        index: usize,
        disk: &Disk,
        chain: &[(Checked<'_>, Format)],
        boots: bool,
    ) -> io::Result<()> {
        let (name, direct) = (format!("disk{index}"), disk.cache == Cache::None);
        // From the base image up. A `backing` of null keeps QEMU from following the image's header.
        let mut node = Value::Null;
        for (depth, (image, format)) in chain.iter().enumerate().rev() {
            let read_only = disk.read_only || depth > 0;
            // The preloaded library puts the image in this placeholder's stead.
            let number = self.sandbox.pass(File::open("/dev/null")?);
            image.send(number, !read_only, direct, boots)?;
            let filename = self.add_fd(number);
            self.images.push((filename.clone(), image.path.display().to_string()));
            let mut layer = json!({
                "driver": format,
                "read-only": read_only,
                "cache": { "direct": direct },
                "file": {
                    "driver": if image.is_device { "host_device" } else { "file" },
                    "filename": filename,
                    "aio": disk.aio,
                    "locking": if read_only { "off" } else { "on" },
                },
            });
            if *format == Format::Qcow2 {
                layer["backing"] = node;
            }
            node = layer;
        }
        node["node-name"] = name.as_str().into();
        self.arguments.push(format!("-blockdev {node}"));
        self.arguments.push(format!("-device virtio-blk-pci,drive={name},bootindex={}", index + 1));
        Ok(())
    }

    /// Adds a virtio-net card, with a tap device that lasts as long as QEMU's descriptor.
    fn add_nic(&mut self, nic: &Nic) -> io::Result<()> {
        let name = format!("vm{:012x}", rand::random::<u64>() >> 16);
        let builder = tun_rs::DeviceBuilder::new().name(&name).layer(tun_rs::Layer::L2);
        let tap = builder.offload(true).enable(false).build_sync();
        let tap = tap.map_err(|error| io::Error::other(format!("cannot make a tap: {error}")))?;
        join_bridge(&name, &nic.bridge)?;
        let fd = self.sandbox.pass(tap.as_fd().try_clone_to_owned()?);
        let card =
            json!({ "driver": "virtio-net-pci", "netdev": name, "mac": nic.mac, "romfile": "" });
        self.arguments
            .extend([format!("-netdev tap,id={name},fd={fd}"), format!("-device {card}")]);
        Ok(())
    }

    /// Gives QEMU an open file, and returns the path by which QEMU takes it.
    fn pass_file(&mut self, file: impl Into<OwnedFd>) -> String {
        let fd = self.sandbox.pass(file);
        self.add_fd(fd)
    }

    fn add_fd(&mut self, fd: RawFd) -> String {
        self.arguments.push(format!("-add-fd fd={fd},set={fd}"));
        format!("/dev/fdset/{fd}")
    }
}

/// The `fdset` of each disk's image and then of its backing files, by a QEMU's `/proc/PID/cmdline`.
/// The first release passed none.
pub fn image_sets(arguments: &str) -> Vec<u64> {
    let values = arguments.split("\0-blockdev\0").skip(1).filter_map(|it| it.split('\0').next());
    let mut sets = Vec::new();
    for disk in values.filter_map(|it| serde_json::from_str::<Value>(it).ok()) {
        let set = |layer: &Value| {
            layer["file"]["filename"].as_str()?.strip_prefix("/dev/fdset/")?.parse::<u64>().ok()
        };
        sets.extend(std::iter::successors(Some(&disk), |it| it.get("backing")).map_while(set));
    }
    sets
}

fn open_device(path: &str) -> io::Result<File> {
    let opened = File::options().read(true).write(true).open(path);
    opened.map_err(|error| io::Error::other(format!("cannot open {path}: {error}")))
}

fn join_bridge(tap: &str, bridge: &str) -> io::Result<()> {
    let mut ip = std::process::Command::new("ip");
    let output = ip.args(["link", "set", "dev", tap, "master", bridge, "up"]).output()?;
    if output.status.success() {
        return Ok(());
    }
    let reason = String::from_utf8_lossy(&output.stderr);
    Err(io::Error::other(format!("cannot join bridge `{bridge}`: {}", reason.trim())))
}
