//! The lab's domains, as libvirt's XML. All are like a cloud's, and each kind differs in one way.

mod backend;
mod devices;
mod served;

use std::fs;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};

use decant_api::MigrationEngine;

pub use self::backend::DEVICE_DIRECTORY;
pub use self::devices::Devices;
pub use self::served::Server;
use crate::progress::progress;
use crate::qemu::{BRIDGE, linux};
use crate::testbed::Libvirtd;

/// What is added to a running [`Kind::HotAdded`] domain.
pub const DIMM_MIB: u64 = 128;

/// Storage that each host has for itself.
pub const LOCAL_DIRECTORY: &str = "/var/lib/libvirt/images";

/// Enough for a few copies of a [`Kind::Hugetlb`] domain.
const HUGE_PAGES: u64 = 2048;

const SHARED_RAM: &str =
    "<memoryBacking><source type='memfd'/><access mode='shared'/></memoryBacking>";

const ASKS_FOR_STREAM: &str =
    "<metadata><d:engine xmlns:d='urn:decant:engine'>libvirt</d:engine></metadata>";

/// How a domain differs from the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Kind {
    /// Anonymous RAM, a balloon with free page reporting, VGA, and qcow2 with direct I/O
    Plain,
    /// Two NUMA cells
    Numa,
    /// A DIMM and a second disk, both added while it runs
    HotAdded,
    /// RAM in a shared memfd
    Memfd,
    /// UEFI, with its variables in a flash chip
    Uefi,
    /// Its balloon is inflated, and its kernel zeroes the free pages that it reports
    Ballooned,
    /// RAM in 2 MiB pages of hugetlbfs
    Hugetlb,
    /// The older machine type, i440FX, with a disk that is read by threads
    I440fx,
    /// A disk that is read by io_uring
    IoUring,
    /// A second disk that another process serves by vhost-user, and a mark that asks for QEMU's stream
    Streamed,
    /// Under KVM, with the kernel writing its packets into RAM
    VhostNet,
    /// The same, with two queues
    VhostQueues,
    /// Every other device and setting that decant's engine accepts, and autostart
    Assorted,
    /// A second disk on the host's own storage, and a mark that asks for QEMU's stream
    Unshared,
    /// Its disks, of qcow2 and raw, are on the host's own storage
    LocalDisk,
    /// Its disk is an overlay on the host's own storage, over a base of which each host has a copy
    LocalOverlay,
    /// As Nova makes them: its metadata, virtio video, and a tap that libvirt does not plug
    Nova,
    /// Its guest uses little of its RAM
    Sparse,
    /// SPICE, QXL, sound, USB redirection, SATA, and e1000e on one of libvirt's networks
    Desktop,
    /// i440FX with IDE, rtl8139, AC97 and an ISA watchdog
    Legacy,
    /// A USB disk, e1000, Bochs video, sound and a PCI watchdog
    Usb,
    /// An emulated TPM
    Tpm,
    /// Limits, a NUMA binding, a channel's own socket, and a link and a vCPU that were changed while it ran
    Tuned,
    /// Two I/O threads, each with a queue of a disk that is a block device
    Iothreads,
    /// Ceph's RBD, with cephx and a write-back cache
    Rbd,
    /// An iSCSI disk, with CHAP
    Iscsi,
    /// An iSCSI LUN that takes the guest's own SCSI commands
    IscsiLun,
    /// An NBD export
    Nbd,
    /// A block device, behind the host's page cache
    Block,
    /// qcow2 on a block device, over another
    BlockChain,
    /// LUKS on a block device
    Luks,
    /// A volume in one of libvirt's pools
    Volume,
    /// A port of Open vSwitch
    OpenVswitch,
    /// A network filter
    Filtered,
    /// A macvtap
    Macvtap,
    /// A card with two queues
    Multiqueue,
    /// As virt-install makes one for Debian
    VirtInstallLinux,
    /// As virt-install makes one for a system that it does not know
    VirtInstallGeneric,
    /// As virt-install makes one for Windows 11, with UEFI and a TPM
    VirtInstallWindows,
    /// Intel's IOMMU, which translates a disk's addresses
    IommuIntel,
    /// The same with virtio's
    IommuVirtio,
    /// virtio-mem, which grows and shrinks while it moves
    VirtioMem,
    /// RAM in a file that QEMU preallocates, and empties as it exits
    Discard,
    /// A second card with user networking
    UserNetwork,
    /// A second disk that qemu-storage-daemon serves
    VhostUserDisk,
    /// A port of Open vSwitch with DPDK
    VhostUserNet,
    /// A directory that libvirt has virtiofsd serve
    Virtiofs,
    /// The same by a virtiofsd that the operator runs
    VirtiofsSocket,
    /// RAM in a page of 1 GiB
    #[value(name = "1g")]
    Gigantic,
    /// Its guest runs a guest of its own
    Nested,
}

impl Kind {
    /// Every kind that this machine's own kernel can run.
    pub fn available() -> Vec<Self> {
        let mut kinds = Self::available_with_nesting();
        // Only `libvirt kinds` moves them.
        kinds.retain(|kind| !kind.is_bare());
        if kinds.iter().any(|kind| kind.needs_nested_machine()) {
            progress("NOT TESTED: vhost-net, which this machine lacks; `libvirt kinds` has it");
        }
        kinds.retain(|kind| !kind.needs_nested_machine());
        kinds
    }

    /// With those that need the nested machine. This one has huge pages only if its owner has allowed some.
    pub fn available_with_nesting() -> Vec<Self> {
        let allows = |setting| {
            let pages = fs::read_to_string(format!("/proc/sys/vm/{setting}")).unwrap_or_default();
            pages.trim().parse().is_ok_and(|pages: u64| pages >= HUGE_PAGES)
        };
        let mut kinds = <Self as clap::ValueEnum>::value_variants().to_vec();
        // Only the proxy moves it.
        kinds.retain(|kind| *kind != Self::Nova);
        if !allows("nr_hugepages") && !allows("nr_overcommit_hugepages") {
            progress(format_args!(
                "NOT TESTED: hugetlbfs, which needs `sysctl vm.nr_overcommit_hugepages={HUGE_PAGES}`"
            ));
            kinds.retain(|kind| *kind != Self::Hugetlb);
        }
        kinds
    }

    /// libvirt gives vhost-net to every domain under KVM, and to no other.
    pub fn has_vhost_net(self) -> bool {
        matches!(self, Self::VhostNet | Self::VhostQueues)
    }

    /// Whether its guest has no operating system.
    pub fn is_bare(self) -> bool {
        matches!(self, Self::Gigantic | Self::Nested)
    }

    /// Whether it needs what this machine's kernel lacks, and Debian's has.
    pub fn needs_nested_machine(self) -> bool {
        self.is_bare() && !decant_nested::is_inside()
            || self.has_vhost_net()
                && ["/dev/vhost-net", "/dev/kvm"].iter().any(|it| !Path::new(it).exists())
    }

    /// How many queues of its card each carry a stream that waits in its RAM.
    pub(super) fn checked_queues(self) -> u16 {
        match self {
            Self::VhostNet | Self::VhostUserNet => 1,
            Self::VhostQueues | Self::Multiqueue => 2,
            _ => 0,
        }
    }

    /// As the command line has it.
    pub fn name(self) -> String {
        clap::ValueEnum::to_possible_value(&self).expect("none is hidden").get_name().into()
    }

    /// The links that suit it. Under decant's engine an emulated guest, whose pages compress well,
    /// meets missing pages only on a slow one. libvirt's precopy converges only on a fast one.
    fn gbit(self) -> f64 {
        if self.engine() == MigrationEngine::Decant { 0.4 } else { 10.0 }
    }

    /// Whether the engine must copy the disk that its guest checks.
    pub fn has_local_disk(self) -> bool {
        matches!(self, Self::LocalDisk | Self::LocalOverlay)
    }

    /// Whether the engine must finish its move in precopy.
    pub fn has_no_postcopy(self) -> bool {
        Devices::server_of(self).is_some() || self == Self::Gigantic
    }

    /// Whether `libvirt kinds` also moves it paused, and compares all its RAM.
    pub fn is_compared(self) -> bool {
        matches!(self, Self::IommuIntel | Self::IommuVirtio | Self::VirtioMem | Self::UserNetwork)
            || self.has_no_postcopy()
    }

    /// Who should move it.
    pub fn engine(self) -> MigrationEngine {
        match self {
            Self::Streamed | Self::Unshared => MigrationEngine::Libvirt,
            _ => MigrationEngine::Decant,
        }
    }
}

/// One domain.
#[derive(Clone, Debug)]
pub struct Domain {
    /// Its name.
    pub name: String,
    /// How it differs.
    pub kind: Kind,
    /// Its RAM at boot.
    pub memory_mib: u64,
    /// Its vCPUs.
    pub vcpus: u64,
    /// Tells its addresses and UUID from the others'.
    number: u8,
    /// Its guest checks little, and so answers its clients at once.
    is_idle: bool,
}

impl Domain {
    /// The `number`th domain of a rig.
    pub fn new(number: u8, kind: Kind, memory_mib: u64, vcpus: u64) -> Self {
        let name = format!("{kind:?}{number}").to_lowercase();
        // Each queue is used from a vCPU of its own.
        let vcpus = vcpus.max(kind.checked_queues().into());
        Self { name, kind, memory_mib, vcpus, number, is_idle: false }
    }

    /// A plain one, whose guest mostly waits for its clients.
    pub fn idle(number: u8) -> Self {
        Self { is_idle: true, ..Self::typical(number, Kind::Plain) }
    }

    /// With the least RAM and vCPUs that show what its kind is for.
    pub fn typical(number: u8, kind: Kind) -> Self {
        let memory_mib = match kind {
            Kind::Sparse => 2048,
            Kind::VhostNet | Kind::VhostQueues => 192,
            _ if Devices::of(kind).is_some() => 512,
            _ => 384,
        };
        let vcpus = if kind == Kind::Tuned { 2 } else { 1 };
        Self::new(number, kind, memory_mib, vcpus)
    }

    /// Domains of these kinds in turn, for as long as the guests' network has addresses.
    pub fn series(kinds: &[Kind], memory_mib: u64, vcpus: u64) -> impl Iterator<Item = Self> {
        let kinds = (0..=u8::MAX - 3).zip(kinds.iter().cycle());
        kinds.map(move |(number, &kind)| Self::new(number, kind, memory_mib, vcpus))
    }

    /// The fastest links that any of them needs.
    pub fn gbit(domains: &[Self]) -> f64 {
        domains.iter().map(|domain| domain.kind.gbit()).fold(0.0, f64::max)
    }

    /// Its address on the guests' network.
    pub fn address(&self) -> Ipv4Addr {
        linux::address(self.number)
    }

    /// One of its files on the shared storage.
    pub fn file(&self, extension: &str) -> PathBuf {
        Libvirtd::shared_directory().join(&self.name).with_extension(extension)
    }

    /// The image of the disk that its guest checks.
    pub fn checked_disk(&self) -> PathBuf {
        match self.kind {
            kind if kind.has_local_disk() => {
                format!("{LOCAL_DIRECTORY}/{}.qcow2", self.name).into()
            }
            _ => self.file("qcow2"),
        }
    }

    pub(super) fn uuid(&self) -> String {
        format!("{:08x}-d0a1-4000-8000-000000000000", self.number)
    }

    pub(super) fn mac(&self) -> String {
        format!("52:54:00:00:00:{:02x}", self.number)
    }

    pub(super) fn cmdline(&self) -> String {
        let cmdline = linux::cmdline(self.address(), self.checked_mib());
        match self.kind.checked_queues() {
            0 if self.is_idle => format!("{cmdline} work=serve"),
            0 => cmdline,
            queues => format!("{cmdline} queues={queues}"),
        }
    }

    /// Its definition.
    pub fn xml(&self) -> String {
        if let Some(devices) = Devices::of(self.kind) {
            return devices.xml(self);
        }
        let Self { name, kind, memory_mib, vcpus, .. } = self;
        let [kernel, initrd, console] =
            ["kernel", "initrd", "console"].map(|it| self.file(it).display().to_string());
        let disk = self.checked_disk().display().to_string();
        let (general, firmware, cells, devices) =
            (self.general(), self.firmware(), self.cells(), self.devices());
        let machine = if *kind == Kind::I440fx { "pc" } else { "q35" };
        let accelerator = if kind.has_vhost_net() { "kvm" } else { "qemu" };
        let io = match kind {
            Kind::I440fx => "io='threads'",
            Kind::IoUring => "io='io_uring'",
            _ => "io='native'",
        };
        let video = match kind {
            Kind::I440fx => "type='cirrus' vram='16384'",
            Kind::Nova => "type='virtio'",
            _ => "type='vga' vram='16384'",
        };
        let (interface, port) = match kind {
            Kind::Nova => ("ethernet", format!("<target dev='{name}' managed='no'/>")),
            // A limit needs modules that only the nested machine is sure to have.
            Kind::VhostNet | Kind::VhostQueues => {
                let limit = "<inbound average='100000'/><outbound average='100000'/>";
                let driver = if *kind == Kind::VhostQueues { "<driver queues='2'/>" } else { "" };
                let source = format!("<source bridge='{BRIDGE}'/>");
                ("bridge", format!("{source}{driver}<bandwidth>{limit}</bandwidth>"))
            }
            _ => ("bridge", format!("<source bridge='{BRIDGE}'/>")),
        };
        let features = if *kind == Kind::Nova { "<vmcoreinfo/>" } else { "" };
        let (uuid, mac, cmdline) = (self.uuid(), self.mac(), self.cmdline());
        let options = match kind {
            Kind::Ballooned => "init_on_free=1",
            Kind::VhostNet | Kind::VhostQueues => "no_timer_check mitigations=off",
            _ => "",
        };
        format!(
            "<domain type='{accelerator}'>
               <name>{name}</name>
               <uuid>{uuid}</uuid>
               <memory unit='MiB'>{memory_mib}</memory>
               <vcpu>{vcpus}</vcpu>
               {general}
               <os>
                 <type arch='x86_64' machine='{machine}'>hvm</type>
                 <kernel>{kernel}</kernel>
                 <initrd>{initrd}</initrd>
                 <cmdline>{cmdline} memhp_default_state=online {options}</cmdline>
                 {firmware}
               </os>
               <features><acpi/><apic/>{features}</features>
               <cpu mode='custom' check='none'><model>qemu64</model>{cells}</cpu>
               <on_reboot>destroy</on_reboot>
               <devices>
                 <disk type='file' device='disk'>
                   <driver name='qemu' type='qcow2' cache='none' {io}/>
                   <source file='{disk}'/>
                   <target dev='vda' bus='virtio'/>
                 </disk>
                 <interface type='{interface}'>
                   {port}
                   <mac address='{mac}'/>
                   <model type='virtio'/>
                 </interface>
                 <serial type='pty'><log file='{console}' append='on'/></serial>
                 <graphics type='vnc' listen='127.0.0.1'/>
                 <video><model {video}/></video>
                 {devices}
                 <input type='tablet' bus='usb'/>
                 <memballoon model='virtio' freePageReporting='on'><stats period='10'/></memballoon>
                 <rng model='virtio'><backend model='random'>/dev/urandom</backend></rng>
               </devices>
             </domain>"
        )
    }

    /// How much memory stressapptest takes.
    fn checked_mib(&self) -> u64 {
        match self.kind {
            Kind::Sparse => 32,
            // Under two emulators. With any less, stressapptest does not start.
            Kind::VhostNet | Kind::VhostQueues => 16,
            _ if Devices::of(self.kind).is_some() => self.memory_mib / 8,
            _ => self.memory_mib * 3 / 4 - 160,
        }
    }

    fn general(&self) -> String {
        match self.kind {
            Kind::HotAdded => {
                format!("<maxMemory slots='2' unit='MiB'>{}</maxMemory>", self.memory_mib * 2)
            }
            Kind::Memfd => SHARED_RAM.into(),
            Kind::Streamed => format!("{SHARED_RAM}{ASKS_FOR_STREAM}"),
            // In the nested machine, QEMU's emulator corrupts a vCPU that runs on CPU 0.
            Kind::VhostNet | Kind::VhostQueues => {
                let pin = |it| format!("<vcpupin vcpu='{it}' cpuset='1-3'/>");
                format!("<cputune>{}</cputune>", String::from_iter((0..self.vcpus).map(pin)))
            }
            Kind::Hugetlb => "<memoryBacking><hugepages/></memoryBacking>".into(),
            Kind::Unshared => ASKS_FOR_STREAM.into(),
            Kind::Nova => "<metadata>
                <nova:instance xmlns:nova='http://openstack.org/xmlns/libvirt/nova/1.1'/>
                </metadata>"
                .into(),
            Kind::Assorted => "<title>t</title><description>d</description>
                <metadata><x:note xmlns:x='urn:x'>/etc</x:note></metadata>
                <memoryBacking><source type='anonymous'/></memoryBacking>
                <cputune><vcpusched vcpus='0' scheduler='batch'/></cputune>
                <sysinfo type='smbios'><system><entry name='serial'>7</entry></system></sysinfo>
                <clock offset='utc'><timer name='rtc' tickpolicy='catchup'/></clock>
                <pm><suspend-to-mem enabled='no'/></pm>
                <seclabel type='dynamic' model='dac'/>"
                .into(),
            _ => String::new(),
        }
    }

    fn firmware(&self) -> String {
        if self.kind == Kind::Assorted {
            return "<bootmenu enable='no'/><smbios mode='sysinfo'/>".into();
        }
        if self.kind != Kind::Uefi {
            return String::new();
        }
        format!(
            "<loader readonly='yes' type='pflash'>/usr/share/OVMF/OVMF_CODE_4M.fd</loader>
             <nvram template='/usr/share/OVMF/OVMF_VARS_4M.fd'>/var/lib/libvirt/qemu/nvram/{}.fd</nvram>",
            self.name
        )
    }

    fn cells(&self) -> String {
        let (mib, last) = (self.memory_mib, self.vcpus - 1);
        match self.kind {
            Kind::Numa => format!(
                "<numa><cell cpus='0-{last}' memory='{0}' unit='MiB'/><cell memory='{0}' unit='MiB'/></numa>",
                mib / 2
            ),
            Kind::HotAdded => {
                format!("<numa><cell cpus='0-{last}' memory='{mib}' unit='MiB'/></numa>")
            }
            _ => String::new(),
        }
    }

    fn devices(&self) -> String {
        let [raw, overlay, serial] =
            ["raw", "overlay", "serial"].map(|it| self.file(it).display().to_string());
        let drive = |bus| {
            format!(
                "<disk type='file' device='cdrom'>
                   <driver type='raw'/><source file='{raw}'/><target dev='sdb' bus='{bus}'/>
                 </disk>"
            )
        };
        match self.kind {
            Kind::Streamed => format!(
                "<disk type='vhostuser' device='disk'>
                   <driver name='qemu' type='raw' queues='1'/>
                   <source type='unix' path='{}'/>
                   <target dev='vdb' bus='virtio'/>
                 </disk>",
                self.streamed_disks_socket()
            ),
            Kind::Unshared | Kind::LocalDisk => format!(
                "<disk type='file' device='disk'>
                   <driver type='raw'/><source file='{}'/><target dev='vdb' bus='virtio'/>
                 </disk>",
                self.local_disk()
            ),
            Kind::I440fx => drive("ide") + "<controller type='ide'/>",
            Kind::Assorted => format!(
                "{}
                 <disk type='file' device='disk'>
                   <driver type='qcow2'/><source file='{overlay}'/><target dev='sda' bus='scsi'/>
                   <backingStore type='file'><format type='raw'/><source file='{raw}'/></backingStore>
                   <serial>7</serial><boot order='1'/><alias name='ua-scsi'/>
                 </disk>
                 <controller type='scsi' model='virtio-scsi'><driver queues='2'/></controller>
                 <controller type='usb' model='ich9-ehci1'/>
                 <controller type='usb' model='ich9-uhci1'><master startport='0'/></controller>
                 <interface type='bridge'>
                   <source bridge='{BRIDGE}'/><model type='e1000'/><driver name='qemu'/>
                   <target dev='tap-{}'/><mtu size='1500'/><rom bar='off'/><boot order='2'/>
                 </interface>
                 <serial type='file'><source path='{serial}' append='on'/></serial>
                 <channel type='unix'><target type='virtio' name='org.qemu.guest_agent.0'/></channel>
                 <input type='keyboard' bus='usb'/>
                 <watchdog model='itco' action='none'/>",
                drive("sata"),
                self.number
            ),
            _ => String::new(),
        }
    }

    /// The second disk of a [`Kind::Unshared`] or [`Kind::LocalDisk`] domain, or an overlay's base.
    pub fn local_disk(&self) -> String {
        format!("{LOCAL_DIRECTORY}/{}.raw", self.name)
    }

    /// Where each host serves the disk of a [`Kind::Streamed`] domain.
    pub fn streamed_disks_socket(&self) -> String {
        format!("/run/{}.sock", self.name)
    }
}
