//! [The guest with no operating system](crate::qemu::metal), as a KVM domain.

use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};

use super::Rig;
use crate::qemu::metal::{MAILBOX, Mailbox, mailbox_address};
use crate::testbed::Libvirtd;

/// One such domain.
#[derive(Clone, Copy, Debug)]
pub struct MetalDomain<'a> {
    /// The domain's name.
    pub name: &'a str,
    /// How many vCPUs the domain has. Each keeps a core busy.
    pub vcpus: u64,
}

impl MetalDomain<'_> {
    /// Defines and starts the domain with `virsh`. Its guest then waits for its orders.
    pub fn start(self, rig: &Rig, host: &str, memory_mib: u64) -> Result<Mailbox> {
        self.start_image(rig, host, memory_mib, "metal.elf")
    }

    /// The same, with another of the images in `guests/metal`.
    pub fn start_image(
        self,
        rig: &Rig,
        host: &str,
        memory_mib: u64,
        image: &str,
    ) -> Result<Mailbox> {
        self.start_with(rig, host, memory_mib, image, "")
    }

    /// The same, with the XML of more devices.
    pub fn start_with(
        self,
        rig: &Rig,
        host: &str,
        memory_mib: u64,
        image: &str,
        devices: &str,
    ) -> Result<Mailbox> {
        self.define_and_start(rig, host, (memory_mib, ""), image, devices)
    }

    /// Like [`Self::start_image`], with its RAM on hugetlbfs.
    pub fn start_on_huge_pages(
        self,
        rig: &Rig,
        host: &str,
        memory_mib: u64,
        image: &str,
    ) -> Result<Mailbox> {
        let backing = "<memoryBacking><hugepages/></memoryBacking>";
        self.define_and_start(rig, host, (memory_mib, backing), image, "")
    }

    fn define_and_start(
        self,
        rig: &Rig,
        host: &str,
        memory: (u64, &str),
        image: &str,
        devices: &str,
    ) -> Result<Mailbox> {
        ensure!(Path::new("/dev/kvm").exists(), "this machine has no KVM, which the domain needs");
        let [kernel, definition] = ["elf", "xml"]
            .map(|it| Libvirtd::shared_directory().join(self.name).with_extension(it));
        fs::copy(rig.images.join(image), &kernel)?;
        fs::write(&definition, self.xml(&kernel, memory, devices))?;
        rig.virsh(host, &format!("define {}", definition.display()))?;
        rig.virsh(host, &format!("start {}", self.name))?;
        self.mailbox(rig, host)
    }

    /// The mailbox of the copy that runs on `host`.
    pub fn mailbox(self, rig: &Rig, host: &str) -> Result<Mailbox> {
        let Self { name, vcpus } = self;
        let answer =
            rig.virsh(host, &format!("qemu-monitor-command --hmp {name} gpa2hva {MAILBOX}"))?;
        let memory = format!("/proc/{}/mem", rig.pid(host, name)?);
        Ok(Mailbox::at(Path::new(&memory), mailbox_address(&answer)?)?.with_vcpus(vcpus))
    }

    /// The same machine as an agent launches, as far as libvirt can describe it.
    fn xml(self, kernel: &Path, (memory_mib, backing): (u64, &str), devices: &str) -> String {
        let Self { name, vcpus } = self;
        format!(
            "<domain type='kvm'>
               <name>{name}</name>
               <memory unit='MiB'>{memory_mib}</memory>
               {backing}
               <vcpu>{vcpus}</vcpu>
               <os><type arch='x86_64' machine='pc-q35-10.0'>hvm</type><kernel>{}</kernel></os>
               <features><acpi/><apic/><smm state='off'/></features>
               <cpu mode='host-passthrough'>
                 <feature policy='disable' name='vmx'/><feature policy='disable' name='svm'/>
               </cpu>
               <on_reboot>destroy</on_reboot>
               <devices>{devices}<controller type='usb' model='none'/><memballoon model='none'/></devices>
             </domain>",
            kernel.display()
        )
    }
}
