//! QEMU's command line.

use std::os::unix::fs::FileTypeExt;
use std::path::Path;

use serde_json::json;

use super::MONITOR;
use super::description::{Accel, Cache, Description, Disk, Installation};
use crate::{Plan, console};

/// The program and its arguments. `taps` names a new interface for each of the VM's cards.
pub fn command(
    host: &Installation,
    vm: &Description,
    plan: Plan<'_>,
    ram_bytes: u64,
    taps: &[String],
) -> Vec<String> {
    let mut arguments = machine(vm, plan, ram_bytes);
    if plan.incoming {
        arguments.push("-incoming defer".into());
    }
    arguments.extend(vm.kernel.iter().map(|path| format!("-kernel {}", path.display())));
    arguments.extend(vm.initrd.iter().map(|path| format!("-initrd {}", path.display())));
    arguments.extend(vm.cmdline.iter().map(|text| format!("-append {text}")));
    arguments.extend(vm.disks.iter().enumerate().flat_map(|(index, it)| disk(index, it)));
    for (nic, tap) in vm.nics.iter().zip(taps) {
        let card =
            json!({ "driver": "virtio-net-pci", "netdev": tap, "mac": nic.mac, "romfile": "" });
        arguments.push(format!("-netdev tap,id={tap},ifname={tap},script=no,downscript=no"));
        arguments.push(format!("-device {card}"));
    }
    let words = arguments.iter().chain(&vm.args).chain(&host.args).flat_map(|it| it.splitn(2, ' '));
    [host.binary.as_str()].into_iter().chain(words).map(String::from).collect()
}

fn machine(vm: &Description, plan: Plan<'_>, ram_bytes: u64) -> Vec<String> {
    let fixed = ["-nodefaults", "-no-user-config", "-display none", "-only-migratable", "-S"];
    let (ram, console) = (quote(plan.ram), quote(&console::path(plan.directory)));
    let described = [
        format!("-name {}", plan.name),
        format!("-machine {},memory-backend=ram,smm=off", vm.machine),
        format!("-accel {}", if vm.accel == Accel::Kvm { "kvm" } else { "tcg" }),
        // A host that lacks one of the model's features must refuse, not drop it. KVM pins pages
        // for a guest's own guests, so there are none.
        format!("-cpu {},enforce,vmx=off,svm=off", vm.cpu),
        // Only 32-bit Windows gains from this option ROM, and loading its state lengthens the
        // pause.
        "-global apic-common.vapic=off".into(),
        format!("-smp {}", vm.vcpus),
        format!("-m {ram_bytes}B"),
        format!(
            "-object memory-backend-file,id=ram,mem-path={ram},size={ram_bytes},share=on,align=2M"
        ),
        format!("-qmp unix:{},server=on,wait=off", quote(&plan.directory.join(MONITOR))),
        format!("-chardev file,id=console,path={console},append=on"),
        "-serial chardev:console".into(),
    ];
    fixed.map(String::from).into_iter().chain(described).collect()
}

fn disk(index: usize, disk: &Disk) -> [String; 2] {
    let (name, direct) = (format!("disk{index}"), disk.cache == Cache::None);
    let is_device = disk.path.metadata().is_ok_and(|it| it.file_type().is_block_device());
    let node = json!({
        "node-name": name,
        "driver": disk.format,
        "read-only": disk.read_only,
        "cache": { "direct": direct },
        "file": {
            "driver": if is_device { "host_device" } else { "file" },
            "filename": disk.path,
            "aio": if direct { "native" } else { "threads" },
            "locking": "on",
        },
    });
    let device = format!("-device virtio-blk-pci,drive={name},bootindex={}", index + 1);
    [format!("-blockdev {node}"), device]
}

fn quote(path: &Path) -> String {
    path.to_string_lossy().replace(',', ",,")
}
