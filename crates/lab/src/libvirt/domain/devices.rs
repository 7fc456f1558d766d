//! The kinds of domain whose guest has drivers for its devices, and uses them while it moves.

use std::fs;
use std::io::{Read, Write};
use std::os::unix::net::UnixStream;
use std::time::Duration;

use anyhow::{Result, ensure};

use super::backend::Backend;
use super::served::START_SWITCH;
use super::{Domain, Kind, SHARED_RAM, Server};
use crate::libvirt::rig::Rig;
use crate::libvirt::storage_server::Protocol;
use crate::qemu::BRIDGE;

/// The bridge of libvirt's network `default`.
const NETWORK_BRIDGE: &str = "virbr0";

/// The words of `uses` for which the guest reports each time that the device has worked.
const REPORTING: [&str; 12] = [
    "hda",
    "ac97",
    "qxl",
    "bochs",
    "tpm",
    "i6300esb",
    "ib700",
    "ring",
    "virtiofs",
    "iommu",
    "virtiomem",
    "user",
];

/// The sizes between which a virtio-mem swings, in MiB. Its guest checks the first block of 128.
const PLUGGED_MIB: [u64; 2] = [384, 128];

const TRANSLATED_DISK: &str = "<disk type='file'>
      <driver type='raw' cache='none' iommu='on'/><source file='@RAW@'/><target dev='vdb' bus='virtio'/>
    </disk>";

/// What a domain of such a kind has.
#[derive(Clone, Debug)]
pub struct Devices {
    /// The drivers that its guest loads, and the devices that it uses: see `guests/devices`.
    pub uses: &'static [&'static str],
    /// The bus of the disk that the guest checks.
    pub bus: &'static str,
    /// Where the card that carries the checked connection is plugged.
    pub port: Port,
    /// The system that `virt-install` is told of, if that chooses the devices.
    pub osinfo: Option<&'static str>,
    /// What holds that disk, unless a qcow2 file does.
    pub backend: Option<Backend>,
    /// What serves one of its devices by vhost-user.
    pub server: Option<Server>,
    cache: &'static str,
    machine: &'static str,
    settings: &'static str,
    /// The attributes of its disk's `<driver>`, and the disk's other children.
    disk: [&'static str; 2],
    card: &'static str,
    others: &'static str,
}

/// What a network card is plugged into.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Port {
    Bridge,
    Network,
    OpenVswitch,
    Dpdk,
    Macvtap,
}

impl Devices {
    /// `None` for a kind that has only virtio devices, and the guest for those.
    pub fn of(kind: Kind) -> Option<Self> {
        let plain = Self {
            uses: &[],
            bus: "virtio",
            port: Port::Bridge,
            osinfo: None,
            backend: None,
            server: None,
            cache: "none",
            machine: "pc-q35-10.0",
            settings: "",
            disk: ["", ""],
            card: "<model type='virtio'/>",
            others: "",
        };
        let installed = |osinfo, bus, uses| Self {
            osinfo: Some(osinfo),
            port: Port::Network,
            bus,
            uses,
            ..plain.clone()
        };
        let on = |backend| Self { backend: Some(backend), ..plain.clone() };
        let served = |server| Self { server: Some(server), settings: SHARED_RAM, ..plain.clone() };
        Some(match kind {
            Kind::Desktop => Self {
                uses: &["sata", "e1000e", "qxl", "hda"],
                bus: "sata",
                port: Port::Network,
                settings: "<genid/>",
                card: "<model type='e1000e'/>",
                others: "<graphics type='spice' listen='127.0.0.1'><image compression='off'/></graphics>
                    <video><model type='qxl'/></video><sound model='ich9'/><audio id='1' type='spice'/>
                    <channel type='spicevmc'><target type='virtio' name='com.redhat.spice.0'/></channel>
                    <channel type='spiceport'>
                      <source channel='org.spice-space.webdav.0'/>
                      <target type='virtio' name='org.spice-space.webdav.0'/>
                    </channel>
                    <hub type='usb'/><redirdev bus='usb' type='spicevmc'/>
                    <redirfilter><usbdev allow='yes'/></redirfilter>
                    <smartcard mode='passthrough' type='spicevmc'/><panic model='isa'/>",
                ..plain
            },
            Kind::Legacy => Self {
                uses: &["ide", "rtl8139", "ac97", "ib700"],
                bus: "ide",
                machine: "pc-i440fx-10.0",
                card: "<model type='rtl8139'/>",
                others: "<sound model='ac97'/><watchdog model='ib700' action='none'/>
                    <parallel type='pty'/><serial type='null'/>",
                ..plain
            },
            Kind::Usb => Self {
                uses: &["usb", "e1000", "bochs", "hda", "i6300esb"],
                bus: "usb",
                card: "<model type='e1000'/>",
                others: "<controller type='usb' model='qemu-xhci'/><sound model='ich6'/>
                    <graphics type='vnc'><listen type='socket'/></graphics>
                    <video><model type='bochs'/></video><watchdog model='i6300esb' action='none'/>
                    <watchdog model='itco' action='none'/><rng model='virtio'><backend model='builtin'/></rng>",
                ..plain
            },
            Kind::Tpm => Self {
                uses: &["tpm"],
                others: "<tpm model='tpm-crb'><backend type='emulator' version='2.0'/></tpm>",
                ..plain
            },
            Kind::Tuned => Self {
                uses: &["scsi", "channel"],
                bus: "scsi",
                settings: "<memoryBacking><nosharepages/></memoryBacking>
                    <numatune><memory mode='strict' nodeset='0'/></numatune>",
                disk: ["", "<iotune><total_iops_sec>5000</total_iops_sec></iotune><wwn>5000c50015ea71ac</wwn>"],
                card: "<model type='virtio-non-transitional'/><link state='up'/>",
                others: "<controller type='scsi' model='virtio-scsi'/>
                    <channel type='unix'>
                      <source mode='bind' path='@SOCKET@'/><target type='virtio' name='echo'/>
                    </channel>",
                ..plain
            },
            Kind::Iothreads => Self {
                uses: &["scsi"],
                bus: "scsi",
                settings: "<iothreads>2</iothreads>",
                disk: ["io='native'", ""],
                others: "<controller type='scsi' model='virtio-scsi'>
                      <driver queues='2'><iothreads><iothread id='1'/><iothread id='2'/></iothreads></driver>
                    </controller>",
                ..on(Backend::Device)
            },
            Kind::Rbd => Self {
                cache: "writeback",
                disk: ["discard='unmap'", "<serial>7</serial>"],
                ..on(Backend::Network(Protocol::Rbd))
            },
            Kind::Iscsi => on(Backend::Network(Protocol::Iscsi)),
            Kind::IscsiLun => Self { uses: &["scsi"], bus: "scsi", others: "<controller type='scsi' model='virtio-scsi'/>", ..on(Backend::Network(Protocol::Iscsi)) },
            Kind::Nbd => on(Backend::Network(Protocol::Nbd)),
            Kind::Block => Self {
                cache: "writeback",
                disk: ["", "<blockio logical_block_size='512' physical_block_size='4096'/>"],
                ..on(Backend::Device)
            },
            Kind::BlockChain => Self { disk: ["io='native'", ""], ..on(Backend::DeviceChain) },
            Kind::Luks => on(Backend::Luks),
            Kind::Volume => on(Backend::Volume),
            Kind::OpenVswitch => Self {
                port: Port::OpenVswitch,
                card: "<model type='virtio'/><virtualport type='openvswitch'/>",
                ..plain
            },
            Kind::Filtered => {
                Self { card: "<model type='virtio'/><filterref filter='no-ipv6'/>", ..plain }
            }
            Kind::Macvtap => Self { port: Port::Macvtap, ..plain },
            Kind::Multiqueue => Self { card: "<model type='virtio'/><driver queues='2'/>", ..plain },
            Kind::VirtInstallLinux => installed("debian12", "virtio", &["hda"]),
            Kind::VirtInstallGeneric => installed("generic", "ide", &["ide", "e1000", "qxl", "hda"]),
            Kind::VirtInstallWindows => installed("win11", "sata", &["sata", "e1000e", "hda", "tpm"]),
            // Only the ring's disk is translated. An emulated QEMU 10.0 breaks the other by itself, now and
            // then, behind either IOMMU: see journal/big-vm-kinds.md.
            Kind::IommuIntel => Self {
                uses: &["iommu", "ring"],
                others: "@TRANSLATED_DISK@<iommu model='intel'>
                      <driver intremap='on' caching_mode='on' eim='off' iotlb='on' aw_bits='48'/>
                    </iommu>",
                ..plain
            },
            Kind::IommuVirtio => Self {
                uses: &["iommu", "ring"],
                others: "@TRANSLATED_DISK@<iommu model='virtio'/>",
                ..plain
            },
            Kind::VirtioMem => Self {
                uses: &["virtiomem"],
                settings: "<maxMemory unit='GiB'>4</maxMemory>
                    <cpu><numa><cell cpus='0-@LAST_VCPU@' memory='@MIB@' unit='MiB'/></numa></cpu>",
                others: "<memory model='virtio-mem'><target dynamicMemslots='yes'>
                      <size unit='GiB'>1</size><node>0</node><block unit='MiB'>2</block><requested unit='MiB'>128</requested>
                    </target></memory>",
                ..plain
            },
            Kind::Discard => Self {
                settings: "<memoryBacking>
                      <source type='file'/><access mode='shared'/><allocation mode='immediate'/><discard/>
                    </memoryBacking>",
                ..plain
            },
            Kind::UserNetwork => Self {
                uses: &["user"],
                others: "<interface type='user'>
                      <ip family='ipv4' address='10.0.2.0' prefix='24'/><model type='virtio'/>
                    </interface>",
                ..plain
            },
            Kind::VhostUserDisk => Self {
                uses: &["ring"],
                others: "<disk type='vhostuser'>
                      <driver type='raw' queues='1'/><target dev='vdb' bus='virtio'/>
                      <source type='unix' path='@BACKEND@'><reconnect enabled='yes' timeout='1'/></source>
                    </disk>",
                ..served(Server::StorageDaemon)
            },
            // Open vSwitch withdraws TSO from a port at which a move has failed.
            Kind::VhostUserNet => Self { port: Port::Dpdk, card: "<model type='virtio'/><driver><host tso4='off' tso6='off'/></driver>", ..served(Server::Dpdk) },
            Kind::Virtiofs => Self {
                uses: &["virtiofs"],
                others: "<filesystem type='mount'>
                      <driver type='virtiofs'/><source dir='@FS@'/><target dir='shared'/>
                    </filesystem>",
                ..served(Server::Virtiofsd)
            },
            Kind::VirtiofsSocket => Self {
                uses: &["virtiofs"],
                others: "<filesystem type='mount'>
                      <driver type='virtiofs' queue='1024'/><source socket='@BACKEND@'/><target dir='shared'/>
                    </filesystem>",
                ..served(Server::OwnVirtiofsd)
            },
            _ => return None,
        })
    }

    /// What holds the disk of a domain of that kind, unless a qcow2 file does.
    pub fn backend_of(kind: Kind) -> Option<Backend> {
        Self::of(kind)?.backend
    }

    /// What serves a device of a domain of that kind by vhost-user.
    pub fn server_of(kind: Kind) -> Option<Server> {
        Self::of(kind)?.server
    }

    /// The bridge that the kernel shows its tap on.
    pub fn bridge(&self) -> Option<&'static str> {
        match self.port {
            Port::Bridge => Some(BRIDGE),
            Port::Network => Some(NETWORK_BRIDGE),
            Port::OpenVswitch | Port::Dpdk | Port::Macvtap => None,
        }
    }

    fn cmdline(&self, domain: &Domain) -> String {
        let disk = if self.bus == "virtio" { "vda" } else { "sda" };
        let uses = String::from_iter(self.uses.iter().flat_map(|it| [".", it]));
        // That driver reports an error for a PCI bridge whose slots ACPI has taken.
        let kernel = "iomem=relaxed initcall_blacklist=shpcd_init";
        let own = match domain.kind {
            Kind::IommuIntel => " intel_iommu=on iommu.strict=1",
            // Otherwise it zeroes what it unplugs, which would hide a move that misses that.
            Kind::VirtioMem => " memhp_default_state=online_movable init_on_alloc=0",
            // A vCPU that has just zeroed a page hides a backend's write to it from the test.
            _ if self.server.is_some() => " init_on_alloc=0",
            _ => "",
        };
        format!("{} {kernel}{own} disk={disk} uses=base{uses}", domain.cmdline())
    }

    /// The definition of `domain`, which is of this kind.
    pub fn xml(&self, domain: &Domain) -> String {
        let Self { machine, settings, bus, card, disk: [driver, disk], .. } = self;
        let Domain { name, memory_mib, vcpus, .. } = domain;
        let [kernel, initrd, image, console] = ["kernel", "initrd", "qcow2", "console"]
            .map(|it| domain.file(it).display().to_string());
        let (uuid, mac, cmdline) = (domain.uuid(), domain.mac(), self.cmdline(domain));
        let [settings, others] = [settings, self.others].map(|text| fill_in(text, domain));
        let ioapic = if domain.kind == Kind::IommuIntel { "<ioapic driver='qemu'/>" } else { "" };
        // `alter` adds the last vCPU of such a domain while it runs.
        let current = if domain.kind == Kind::Tuned { 1 } else { *vcpus };
        let target = match *bus {
            "virtio" => "vda",
            "ide" => "hda",
            _ => "sda",
        };
        let file = ("file", "qcow2", format!("<source file='{image}'/>"));
        let (storage, format, image) = self.backend.map_or(file, |it| it.disk(domain));
        let (cache, device) =
            (self.cache, if domain.kind == Kind::IscsiLun { "lun" } else { "disk" });
        let (interface, source) = match self.port {
            Port::Bridge => ("bridge", format!("bridge='{BRIDGE}'")),
            Port::Network => ("network", "network='default'".into()),
            Port::OpenVswitch => ("bridge", "bridge='br-int'".into()),
            Port::Dpdk => (
                "vhostuser",
                format!("type='unix' path='{}' mode='server'", domain.backend_socket()),
            ),
            Port::Macvtap => ("direct", "dev='card' mode='bridge'".into()),
        };
        format!(
            "<domain type='qemu'>
               <name>{name}</name><uuid>{uuid}</uuid>
               <memory unit='MiB'>{memory_mib}</memory><vcpu current='{current}'>{vcpus}</vcpu>
               {settings}
               <os>
                 <type arch='x86_64' machine='{machine}'>hvm</type>
                 <kernel>{kernel}</kernel><initrd>{initrd}</initrd><cmdline>{cmdline}</cmdline>
               </os>
               <features><acpi/><apic/>{ioapic}</features>
               <on_reboot>destroy</on_reboot>
               <devices>
                 <disk type='{storage}' device='{device}'>
                   <driver type='{format}' cache='{cache}' {driver}/>{image}
                   <target dev='{target}' bus='{bus}'/>{disk}
                 </disk>
                 <interface type='{interface}'><source {source}/><mac address='{mac}'/>{card}</interface>
                 <serial type='pty'><log file='{console}' append='on'/></serial>
                 {others}
               </devices>
             </domain>"
        )
    }

    /// A script that has `virt-install` make and start `domain`. It chooses every device: this names
    /// only the guest's files, an emulated CPU, and a log for the console.
    pub fn virt_install(&self, domain: &Domain) -> Option<String> {
        let (osinfo, Domain { name, memory_mib, vcpus, .. }) = (self.osinfo?, domain);
        let [kernel, initrd, image, console] = ["kernel", "initrd", "qcow2", "console"]
            .map(|it| domain.file(it).display().to_string());
        let cmdline = self.cmdline(domain);
        // It chooses that for Windows 11, and with it a TPM, unless it is given a kernel.
        let uefi = if self.uses.contains(&"tpm") { "uefi," } else { "" };
        Some(format!(
            "mkdir -p /etc/ssl/certs # Python's `requests` wants these, though nothing is fetched.
             cat /usr/share/ca-certificates/*/*.crt >/etc/ssl/{name}.crt
             mv /etc/ssl/{name}.crt /etc/ssl/certs/ca-certificates.crt
             HOME=/run exec virt-install --name {name} --osinfo {osinfo} --memory {memory_mib} \
             --vcpus {vcpus} --virt-type qemu --import --disk {image} --noautoconsole \
             --boot '{uefi}kernel={kernel},initrd={initrd},kernel_args={cmdline}' \
             --serial pty,log.file={console},log.append=on"
        ))
    }

    /// Gives a host what the domain needs, unless it has that since its boot.
    pub fn prepare_host(&self, rig: &Rig, host: &str, domain: &Domain) -> Result<()> {
        self.backend.iter().try_for_each(|it| it.prepare_host(rig, host, domain))?;
        // A cable from the guests' network to `$1`.
        let cable = format!(
            "cable() {{ ip link add $1 type veth peer $1-up; ip link set $1-up master {BRIDGE} up; ip link set $1 up; }}"
        );
        // The hosts have one `/dev`, in which a macvtap is named after its index.
        let spare = 20 * rig.hosts().iter().take_while(|it| **it != host).count();
        let port = match self.port {
            Port::Bridge => String::new(),
            Port::Network => format!(
                "echo \"<network><name>default</name><bridge name='{NETWORK_BRIDGE}' stp='off'/></network>\" |
                   virsh net-create /dev/stdin
                 cable lan; ip link set lan master {NETWORK_BRIDGE}"
            ),
            // In user space, since this kernel may lack the module.
            Port::OpenVswitch | Port::Dpdk => format!("mkdir -p /run/openvswitch; ovsdb-tool create /run/openvswitch/db
                 ovsdb-server /run/openvswitch/db --remote=punix:/run/openvswitch/db.sock --detach
                 ovs-vsctl --no-wait init -- set Open_vSwitch . other_config:userspace-tso-enable=true
                 {START_SWITCH}; cable switch
                 ovs-vsctl add-br br-int -- set bridge br-int datapath_type=netdev -- add-port br-int switch"),
            Port::Macvtap => format!(
                "cable card; for _ in $(seq {spare}); do ip link add spare type veth peer other; ip link del spare; done"
            ),
        };
        let filter = "echo \"<filter name='no-ipv6' chain='root'><rule action='drop' direction='inout'>\
                      <mac protocolid='ipv6'/></rule></filter>\" | virsh nwfilter-define /dev/stdin";
        let switch = if self.port == Port::Dpdk { Port::OpenVswitch } else { self.port };
        let mut steps = vec![(format!("{switch:?}"), port.as_str())];
        steps.extend((domain.kind == Kind::Filtered).then(|| ("filter".into(), filter)));
        steps.extend(self.uses.contains(&"tpm").then(|| ("tpm".into(), "mkdir -pm 777 /var/tpm")));
        for (name, step) in steps {
            let script = format!(
                "exec 9>/run/{name}.lock; flock 9; [ ! -e /run/{name}.done ] || exit 0
                 {cable}
                 (:; {step}
                 ) 9>&- >/dev/null; touch /run/{name}.done"
            );
            rig.script(host, &script)?;
        }
        self.server.map_or(Ok(()), |server| server.prepare_host(rig, host, domain))
    }

    /// Asks a virtio-mem on any host for its other size. It goes past libvirt, whose job would make it wait
    /// for the move's end, and so stands for a change that the guest has yet to finish.
    pub fn resize(rig: &Rig, domain: &Domain, turn: usize) {
        let (name, bytes) = (&domain.name, PLUGGED_MIB[turn % 2] << 20);
        for host in rig.hosts() {
            let set = format!("qom-set /machine/peripheral/virtiomem0 requested-size {bytes}");
            // Only one of them runs it.
            if rig.virsh(host, &format!("domstate {name}")).is_ok_and(|state| state == "running") {
                _ = rig.virsh(host, &format!("qemu-monitor-command {name} --hmp {set}"));
            }
        }
    }

    /// Waits until the guest has used each device once more.
    pub fn await_use(&self, rig: &Rig, host: &str, domain: &Domain) -> Result<()> {
        for word in self.uses.iter().filter(|it| REPORTING.contains(it)) {
            let count = || {
                let console = fs::read(domain.file("console"))?;
                let console = String::from_utf8_lossy(&console);
                let said = |what| console.matches(&format!("{what} {word}")).count();
                anyhow::Ok(said("device:") + said("lab: FAIL"))
            };
            // The first may have been under way during the move.
            let wanted = count()? + 2;
            rig.retry(&format!("its guest to use its {word}"), || {
                ensure!(count()? >= wanted, "the device stands still");
                Ok(())
            })?;
        }
        if self.uses.contains(&"channel") {
            let connect = || Ok(UnixStream::connect(channel_socket(domain))?);
            let mut channel = rig.testbed.host(host).enter(connect)?;
            channel.set_read_timeout(Some(Duration::from_secs(180)))?;
            let (sent, mut echo) = (rand::random::<[u8; 32]>(), [0; 32]);
            channel.write_all(&sent).and_then(|()| channel.read_exact(&mut echo))?;
            ensure!(sent == echo, "its channel's echo came back changed");
        }
        if domain.kind == Kind::Filtered {
            ensure!(rig.run(host, "ebtables -t nat -L")?.contains("DROP"), "it has no filter");
        }
        Ok(())
    }

    /// How often the guest has found a device working.
    pub fn count_checks(domain: &Domain) -> Result<u64> {
        let console = fs::read(domain.file("console"))?;
        Ok(String::from_utf8_lossy(&console).matches("device: ").count() as u64)
    }
}

/// Replaces each `@WORD@` of a kind's XML.
fn fill_in(text: &str, domain: &Domain) -> String {
    let file = |extension| domain.file(extension).display().to_string();
    let words = [
        ("@TRANSLATED_DISK@", TRANSLATED_DISK.into()),
        ("@SOCKET@", channel_socket(domain)),
        ("@BACKEND@", domain.backend_socket()),
        ("@RAW@", file("raw")),
        ("@FS@", file("fs")),
        ("@MIB@", domain.memory_mib.to_string()),
        ("@LAST_VCPU@", (domain.vcpus - 1).to_string()),
    ];
    words.iter().fold(text.into(), |text, (word, value)| text.replace(word, value))
}

/// Where CloudStack puts its own.
fn channel_socket(domain: &Domain) -> String {
    format!("/var/lib/libvirt/qemu/{}.echo", domain.name)
}
