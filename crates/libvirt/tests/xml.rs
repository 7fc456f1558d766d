//! Reading, changing and vetting the XML that libvirt 11.3 gave for a running domain.

use decant_libvirt::vetting::{Policy, Verdict};
use decant_libvirt::{DomainXml, rewrite_cookie};

const WEB: &str = include_str!("web.xml");
const QEMU: &str = "http://libvirt.org/schemas/domain/qemu/1.0";
const LIBRARY: &str = "/lib/align.so";

/// For the engine, from a source that is not trusted.
fn vet(xml: &str) -> Result<(), String> {
    verdict(xml)?.for_engine(false)
}

fn verdict(xml: &str) -> Result<Verdict, String> {
    let (directories, emulators) = (["/srv/vms".into()], ["/usr/bin/qemu-system-x86_64".into()]);
    let interfaces = &["br0".into(), "tap*".into()];
    let policy = Policy {
        directories: &directories,
        emulators: &emulators,
        devices: &["/dev/vg0/*".into()],
        storage_servers: &[
            "mon1".into(),
            "mon2".into(),
            "san:3260".into(),
            "/etc/ceph/ceph.conf".into(),
        ],
        vouched_servers: &["/run/vhost/*".into()],
        interfaces,
        libraries: &[LIBRARY],
    };
    Ok(policy.vet(&DomainXml::parse(xml).map_err(|error| error.to_string())?))
}

fn edited(old: &str, new: &str) -> String {
    assert!(WEB.contains(old), "{old}");
    WEB.replacen(old, new, 1)
}

#[test]
fn free_page_reporting_is_missed_only_where_it_would_free_pages() {
    let lacks = |xml: &str| DomainXml::parse(xml).unwrap().lacks_free_page_reporting();
    let without = edited(" freePageReporting='on'", "");
    let off = edited("freePageReporting='on'", "freePageReporting='off'");
    let locked = without.replacen("<os", "<memoryBacking><locked/></memoryBacking><os", 1);
    assert_eq!([WEB, &without, &off, &locked].map(lacks), [false, true, true, false]);
}

#[test]
fn facts_are_read() {
    let xml = DomainXml::parse(WEB).unwrap();
    let domain = xml.domain().unwrap();
    assert_eq!(domain.uuid.to_string(), "11111111-2222-3333-4444-555555555555");
    assert_eq!((&*domain.name, xml.memory_mib().unwrap()), ("web", 1024));
    assert!(!xml.reads_disks_by_threads());
    assert!(DomainXml::parse(&edited(" io='native'", "")).unwrap().reads_disks_by_threads());
    assert_eq!(xml.machine().unwrap(), "pc-q35-10.0");
}

#[test]
fn only_decants_own_mark_pins_a_domain_to_libvirts_migration() {
    for (namespace, word, is_pinned) in [
        ("urn:decant:engine", "libvirt", true),
        ("urn:decant:engine", "decant", false),
        ("urn:other", "libvirt", false),
    ] {
        let mark =
            format!("<metadata><x:engine xmlns:x='{namespace}'>{word}</x:engine></metadata>");
        let xml = edited("<vcpu ", &format!("{mark}<vcpu "));
        assert_eq!(DomainXml::parse(&xml).unwrap().is_pinned_to_libvirt(), is_pinned);
    }
}

#[test]
fn a_destination_adds_only_the_library_to_a_domain_without_huge_pages() {
    let given = DomainXml::parse(WEB).unwrap().with_preload(LIBRARY);
    assert!(given.contains(LIBRARY));
    let given = DomainXml::parse(&given).unwrap();
    assert_eq!(given.without_preload(&[LIBRARY]), DomainXml::parse(WEB).unwrap().rewritten());
}

#[test]
fn huge_pages_are_made_shared_and_nothing_piles_up() {
    let share = |xml: &str| DomainXml::parse(xml).unwrap().with_preload(LIBRARY);
    let memfd = "<source type='memfd'/><access mode='private'/>";
    for backing in ["", memfd] {
        let backing = format!("<memoryBacking><hugepages/>{backing}</memoryBacking>");
        let before = edited("<vcpu ", &format!("{backing}<vcpu "))
            .replace("<cell ", "<cell memAccess='private' ");
        let after = share(&share(&before));
        assert_eq!(vet(&after), Ok(()));
        for (text, count) in [
            ("<memoryBacking", 1),
            ("<access mode='shared'/>", 1),
            ("LD_PRELOAD", 1),
            ("private", 0),
            ("memfd", 0),
        ] {
            assert_eq!(after.matches(text).count(), count, "{text} in {after}");
        }
    }
}

/// A server with huge pages, a TPM and an overlay, whose cell has that attribute.
fn server(backing: &str, access: &str) -> String {
    format!(
        "<domain><memoryBacking><hugepages/>{backing}</memoryBacking><cpu><numa><cell{access}/></numa></cpu>\
         <devices><tpm><backend type='emulator'/></tpm><disk><driver type='qcow2'/><source file='/top'/>\
         <target dev='vda'/></disk></devices></domain>"
    )
}

fn parsed(xml: &str) -> DomainXml<'_> {
    DomainXml::parse(xml).unwrap()
}

#[test]
fn a_cell_stays_shared_by_its_own_attribute() {
    let defined = server("", " memAccess='shared'");
    assert!(parsed(&defined).with_preload(LIBRARY).contains("<cell memAccess='shared'/>"));

    let (live, sent) = (server("<access mode='shared'/>", ""), server("", ""));
    let origin = (&parsed(&live), &parsed(&defined));
    assert_eq!(parsed(&sent).with_cells_as_defined(origin), defined);
}

#[test]
fn a_definition_that_is_made_of_a_moved_domain_is_the_one_that_it_had() {
    let memfd = "<access mode='private'/><source type='memfd'/>";
    for defined in [server("", " memAccess='shared'"), server(memfd, " memAccess='private'")] {
        let live = parsed(&defined).with_closed_chains(|_| Some(&[]));
        let live = parsed(&parsed(&live).with_preload(LIBRARY)).with_persistent_tpm();
        let origin = (&parsed(&live), &parsed(&defined));
        let sent = parsed(&live).without_preload(&[LIBRARY]);
        assert_eq!(parsed(&sent).without_edits_of_moves(origin, |_| false), defined);
    }
}

#[test]
fn only_a_copied_disk_keeps_the_backing_file_that_its_running_domain_lists() {
    let defined = server("", "");
    let base = "<backingStore><source file='/base'/><backingStore/></backingStore><target";
    let live = defined.replace("<target", base);
    let origin = (&parsed(&live), &parsed(&defined));
    assert_eq!(parsed(&live).without_edits_of_moves(origin, |_| false), defined);
    assert_eq!(parsed(&live).without_edits_of_moves(origin, |_| true), live);
}

#[test]
fn the_hooks_ticket_does_not_reach_a_definition() {
    let with = |notes| {
        server("", "").replace("<devices", &format!("<metadata>{notes}</metadata><devices"))
    };
    let live = with("<d:ticket xmlns:d='urn:decant:ticket:1'/><n:ticket xmlns:n='urn:own'/>");
    let (live, defined) = (parsed(&live), with("<n:ticket xmlns:n='urn:own'/>"));
    assert_eq!(
        live.without_edits_of_moves((&live, &live), |_| false),
        parsed(&defined).rewritten()
    );
}

#[test]
fn a_definition_keeps_what_its_caller_or_its_owner_has_asked_for() {
    let plain = server("", "");
    let asked =
        parsed(&server("<access mode='shared'/>", " memAccess='shared'")).with_persistent_tpm();
    let asked = parsed(&asked).with_closed_chains(|_| Some(&[]));
    for own in [&plain, &asked] {
        let origin = (&parsed(own), &parsed(own));
        assert_eq!(parsed(&asked).without_edits_of_moves(origin, |_| false), asked);
    }
}

#[test]
fn what_is_untested_or_reaches_into_the_host_is_refused_by_name() {
    let device = |xml| edited("</devices>", &format!("{xml}</devices>"));
    let setting = |xml| edited("</domain>", &format!("{xml}</domain>"));
    let command = |xml| setting(format!("<q:commandline xmlns:q='{QEMU}'>{xml}</q:commandline>"));
    let backing = "<backingStore type='file'><backingStore type='nvme'><source type='pci'/>\
                   </backingStore></backingStore><target dev='vda'";
    assert_eq!(vet(WEB), Ok(()));
    for (xml, named) in [
        (device("<hostdev mode='subsystem' type='pci'/>"), "devices/hostdev"),
        (device("<interface type='vdpa'/>"), "type='vdpa'"),
        (device("<interface type='bridge'><script path='/srv/vms/x'/></interface>"), "script"),
        (device("<interface xmlns:x='urn:x' x:type='bridge'/>"), "namespace"),
        (device("<serial type='dev'><source path='/srv/vms/x'/></serial>"), "type='dev'"),
        (
            device("<serial type='unix'><source mode='connect' path='/srv/vms/x'/></serial>"),
            "connect",
        ),
        (
            device("<interface type='direct'><source dev='tap0' mode='passthrough'/></interface>"),
            "passthrough",
        ),
        (
            device("<interface type='network'><source network='management'/></interface>"),
            "`interfaces`",
        ),
        (device("<redirdev bus='usb' type='tcp'/>"), "type='tcp'"),
        (
            edited(
                "web.qcow2'/>",
                "web.qcow2'><seclabel model='dac'><label>0:0</label></seclabel></source>",
            ),
            "label",
        ),
        (
            setting(
                "<seclabel type='dynamic' model='dac'><baselabel>0:0</baselabel></seclabel>".into(),
            ),
            "baselabel",
        ),
        (
            setting(
                "<sysinfo type='fwcfg'><entry type='pty' file='/etc/shadow'/></sysinfo>".into(),
            ),
            "shadow",
        ),
        (setting("<seclabel type='static' model='dac'/>".into()), "type='static'"),
        (setting("<sysinfo type='fwcfg'><entry file='/etc/shadow'/></sysinfo>".into()), "shadow"),
        (command("<q:arg value='-monitor'/>"), "commandline/arg"),
        (command("<q:env name='LD_PRELOAD' value='/srv/vms/x.so'/>"), "qemu:env"),
        (edited("/srv/vms/web.qcow2", "/srv/vms/../../etc/shadow"), "`directories`"),
        (edited("/srv/vms/web.qcow2", "/srv/vms-local/web.qcow2"), "`directories`"),
        (edited("linux.kernel", "<!-- -->../../boot/vmlinuz"), "`directories`"),
        (edited("/srv/vms/console.log", "/etc/cron.d/x"), "`directories`"),
        (edited("<target dev='vda'", backing), "type='nvme'"),
        (edited(" type='qcow2'", ""), "format"),
        (edited("x86_64</emulator>", "x86_64<!-- -->.sh</emulator>"), "`emulators`"),
        (format!("<!DOCTYPE d [<!ENTITY e 'x'>]>{WEB}"), "malformed"),
    ] {
        let reason = verdict(&xml).and_then(|it| it.for_engine(true)).expect_err(named);
        assert!(reason.contains(named), "{reason}");
        verdict(&xml).and_then(|it| it.may_start(false)).expect_err(named);
    }
}

#[test]
fn safety_and_the_engine_are_separate_questions() {
    let device = |xml: &str| edited("</devices>", &format!("{xml}</devices>"));
    let setting = |xml: &str| edited("</domain>", &format!("{xml}</domain>"));
    let channel = |path| {
        let source = format!("<source mode='bind' path='{path}'/>");
        device(&format!("<channel type='unix'>{source}<target type='virtio' name='a'/></channel>"))
    };
    let monitor = "<q:arg value='-qmp'/><q:arg value='unix:/run/qmp,server,nowait'/>";
    let macvtap = |card| format!("<interface type='direct'><source dev='{card}'/></interface>");
    for (xml, is_safe, is_carried) in [
        (channel("/var/lib/libvirt/qemu/web.agent"), true, true),
        (channel("/run/libvirt/qemu/channel/1-web/a"), true, true),
        (device(&macvtap("br0")), true, true),
        (setting("<memoryBacking><locked/></memoryBacking>"), true, true),
        (setting("<numatune><memory mode='restrictive' nodeset='0'/></numatune>"), true, true),
        (device("<video><model type='vmvga'/></video>"), true, false),
        (channel("/var/lib/libvirt/qemu/domain-1-db/monitor.sock"), false, true),
        (channel("/run/libvirt/qemu/channel/../../libvirt-sock"), false, true),
        (device(&macvtap("eth0")), false, true),
        (setting("<seclabel type='none'/>"), false, true),
        (
            setting(&format!("<q:commandline xmlns:q='{QEMU}'>{monitor}</q:commandline>")),
            false,
            true,
        ),
        (device("<filesystem/>"), false, false),
    ] {
        let verdict = verdict(&xml).unwrap();
        let answers = (verdict.may_start(false).is_ok(), verdict.for_engine(true).is_ok());
        assert_eq!(answers, (is_safe, is_carried), "{verdict:?}");
        assert_eq!(verdict.for_engine(false).is_ok(), is_safe && is_carried);
        assert_eq!(verdict.may_start(true), Ok(()));
    }
}

#[test]
fn l3_no_edit_turns_a_comment_into_markup() {
    let script =
        "<devices><interface type='ethernet'><script path='/srv/vms/x'/></interface></devices>";
    for hidden in [format!("     {script}"), "ééé".into()] {
        let backing = "<memoryBacking/><memoryBacking><source/></memoryBacking>";
        let offered = edited("</domain>", &format!("{backing}<!--{hidden}--></domain>"));
        let given = DomainXml::parse(&offered).unwrap().with_preload(LIBRARY);
        assert!(!given.contains(hidden.trim()), "{given}");
        assert_eq!(vet(&offered).unwrap_err(), "it has a second <memoryBacking>");
    }
}

#[test]
fn xml_is_written_afresh_in_its_plainest_form() {
    let offered = "<?xml version='1.0' encoding='UTF-7'?><?pi?><domain><name>w<!-- -->e<![CDATA[<b>]]>\
                   </name><metadata><x:a xmlns:x='urn:x' xmlns='urn:y' x:b=\"'&#10;\" xml:lang='é'>\
                   <c xmlns=''>&#13;&amp;</c></x:a></metadata></domain><!-- -->";
    let plain = "<domain><name>we&lt;b&gt;</name><metadata>\
                 <x:a xmlns:x='urn:x' xmlns='urn:y' x:b='&apos;&#10;' xml:lang='é'>\
                 <c xmlns=''>&#13;&amp;</c></x:a></metadata></domain>";
    assert_eq!(DomainXml::parse(offered).unwrap().rewritten(), plain);
    let deep = format!("<domain>{}{}</domain>", "<a>".repeat(300), "</a>".repeat(300));
    DomainXml::parse(&deep).unwrap_err();
}

#[test]
fn a_cookie_keeps_only_the_notes_that_prepare_needs() {
    let offered = "<qemu-migration><name>web</name><!-- --><domain/><lockstate driver='sanlock'>\
                   <leases>a:b:/etc/shadow:0</leases></lockstate></qemu-migration>\n\0";
    let plain = "<qemu-migration><name>web</name><lockstate driver='sanlock'/></qemu-migration>\0";
    assert_eq!(rewrite_cookie(offered).unwrap(), plain);
}

#[test]
fn l4_what_libvirt_would_read_otherwise_is_refused() {
    let device = |xml| edited("</devices>", &format!("{xml}</devices>"));
    let backed = |xml| edited("<target dev='vda'", &format!("{xml}<target dev='vda'"));
    let base = "<backingStore type='file'><format type='raw'/><source file='/srv/vms/base'/>";
    let volume = "<backingStore type='volume'><format type='raw'/><source pool='a' volume='b'/></backingStore>";
    for (xml, named) in [
        (edited("<name>", "<x:name xmlns:x='urn:x'>db</x:name><name>"), "namespace"),
        (edited("<name>", "<name>db</name><name>"), "second <name>"),
        (device("<interface><model type='virtio'/></interface>"), "no `type`"),
        (device("<interface type='bridge'><source bridge='br1'/></interface>"), "`interfaces`"),
        (device("<interface type='ethernet'><target dev='vnet1'/></interface>"), "`interfaces`"),
        (device("<channel type='unix'><target type='virtio' name='../../x'/></channel>"), "`/`"),
        (device("<channel type='unix'><target type='guestfwd'/></channel>"), "guestfwd"),
        (backed(format!("{base}{volume}</backingStore>")), "volume"),
        (backed(base.replace("<format type='raw'/>", "") + "</backingStore>"), "format"),
        (backed(base.replace(" type='file'", "") + "</backingStore>"), "lacks its type"),
        (edited("web.qcow2'", "web.qcow2' fdgroup='x'"), "fdgroup"),
    ] {
        let reason = vet(&xml).expect_err(named);
        assert!(reason.contains(named), "{reason}");
    }
    assert_eq!(vet(&device("<interface type='ethernet'><target dev='tap1'/></interface>")), Ok(()));
    let split = edited("<name>web", "<name>web<!-- -->2");
    assert_eq!(DomainXml::parse(&split).unwrap().domain().unwrap().name, "web2");
}

#[test]
fn an_iommu_virtio_mem_and_ram_that_is_discarded_pass() {
    let with = |backing: &str, device: &str| {
        let xml = edited("</devices>", &format!("{device}</devices>"));
        vet(&xml.replacen("<os", &format!("<memoryBacking>{backing}</memoryBacking><os"), 1))
    };
    let virtio_mem = "<memory model='virtio-mem'><target dynamicMemslots='yes'>\
                      <size unit='KiB'>8192</size><node>0</node><block unit='KiB'>2048</block>\
                      <requested unit='KiB'>0</requested><current unit='KiB'>0</current>\
                      <address base='0x100000000'/></target></memory>";
    let dimm = "<memory model='dimm' discard='yes' access='private'/>";
    let shared_file = "<source type='file'/><access mode='shared'/><discard/>";
    for (backing, device) in [
        ("", "<iommu model='intel'><driver intremap='on' eim='on'/></iommu>"),
        ("", "<iommu model='virtio'/>"),
        ("", virtio_mem),
        ("", dimm),
        (shared_file, ""),
        ("<source type='file'/><hugepages/>", ""),
    ] {
        assert_eq!(with(backing, device), Ok(()), "{backing} {device}");
    }
    for (backing, device, cause) in [
        ("", "<iommu model='amd'/>", "model='amd'"),
        ("<allocation mode='immediate'/>", virtio_mem, "preallocated"),
        ("<hugepages/>", virtio_mem, "preallocated"),
        ("<source type='file'/>", "", "private mapping"),
        (shared_file, dimm, "private mapping"),
    ] {
        assert!(with(backing, device).unwrap_err().contains(cause), "{backing} {device}");
    }
}

#[test]
fn a_backends_socket_needs_the_operators_word() {
    let with =
        |device: &str| verdict(&edited("</devices>", &format!("{device}</devices>"))).unwrap();
    let card =
        "<interface type='vhostuser'><source type='unix' path='@' mode='server'/></interface>";
    let disk = "<disk type='vhostuser'><driver type='raw'/><source type='unix' path='@'/></disk>";
    let files = "<filesystem><driver type='virtiofs'/><source socket='@'/><target dir='/a,b'/></filesystem>";
    for device in [card, disk, files] {
        assert_eq!(with(&device.replace('@', "/run/vhost/web")).for_engine(false), Ok(()));
        for socket in
            ["/run/vhost/../libvirt/libvirt-sock", "/srv/vms/web", "/var/lib/libvirt/qemu/web"]
        {
            let verdict = with(&device.replace('@', socket));
            assert!(verdict.may_start(false).unwrap_err().contains("`vouched_servers`"));
            assert_eq!(verdict.for_engine(true), Ok(()));
        }
    }
    let own = "<filesystem><driver type='virtiofs'/><binary path='/usr/libexec/virtiofsd'/>\
               <source dir='/srv/vms/web'/></filesystem>";
    assert_eq!((with(own).risks.len(), with(own).for_engine(true)), (2, Ok(())));
    for (device, cause) in [
        (disk.replace("type='raw'", "type='raw' packed='on'"), "packed"),
        (disk.replace("type='raw'", "type='raw' iommu='on'"), "IOMMU"),
        (card.replace("<source", "<backend type='passt'/><source"), "interface/backend"),
        (files.replace("<driver type='virtiofs'/>", ""), "9p"),
    ] {
        let refusal = with(&device.replace('@', "/run/vhost/web")).for_engine(true).unwrap_err();
        assert!(refusal.contains(cause), "{refusal}");
    }
}

#[test]
fn user_networking_needs_the_operators_word() {
    let card = |kind| {
        let card =
            format!("<interface type='{kind}'><ip family='ipv4' address='10.0.3.0' prefix='24'/>");
        edited("</devices>", &format!("{card}</interface></devices>"))
    };
    assert!(vet(&card("user")).unwrap_err().contains("does not name `user`"));
    assert_eq!(verdict(&card("user")).unwrap().for_engine(true), Ok(()));
    assert!(vet(&card("ethernet")).unwrap_err().contains("interface/ip"));
}

/// As Nova 31 and `virt-install` write them, on a host with KVM.
#[test]
fn the_usual_settings_of_real_domains_pass() {
    let cpu = "<cpu mode='host-passthrough' check='none' migratable='on'>\
               <topology sockets='2' dies='1' clusters='1' cores='1' threads='1'/>\
               <feature policy='require' name='vmx'/><cache mode='passthrough'/>";
    let features = "<hyperv mode='custom'><relaxed state='on'/><spinlocks state='on' retries='8191'/>\
                    </hyperv><vmport state='off'/><vmcoreinfo state='on'/><smm state='on'/></features>";
    let clock = "<clock offset='utc'><timer name='pit' tickpolicy='delay'/>\
                 <timer name='hpet' present='no'/></clock><cputune><shares>2048</shares></cputune>\
                 <sysinfo type='smbios'><system><entry name='product'>Nova</entry></system></sysinfo>";
    let xml = edited("<cpu mode='custom' match='exact' check='none'>", cpu)
        .replace("</features>", features)
        .replace("<clock offset='utc'/>", clock)
        .replace("io='native'", "discard='unmap' error_policy='stop'")
        .replace("autoport='yes'", "autoport='yes' passwd='a/b' keymap='en-us'");
    assert_eq!(vet(&xml), Ok(()));
}

fn with_disk(attributes: &str, children: &str) -> String {
    let driver = if children.contains("<driver") { "" } else { "<driver type='raw'/>" };
    let disk =
        format!("<disk {attributes}>{driver}{children}<target dev='sda' bus='scsi'/></disk>");
    edited("</devices>", &format!("{disk}</devices>"))
}

const BLOCK: &str = "type='block'";
const NETWORK: &str = "type='network'";
const AUTH: &str = "<auth username='cinder'><secret type='ceph' usage='client.cinder/key'/></auth>";

#[test]
fn a_disk_is_safe_only_on_the_hosts_listed_devices_and_servers() {
    let rbd = |more: &str| format!("<source protocol='rbd' name='vms/web'>{more}</source>");
    let iscsi =
        |host: &str| format!("<source protocol='iscsi' name='iqn.a:b/1'><host {host}/></source>");
    let monitors = "<host name='mon1' port='6789'/><host name='mon2'/>";
    let below = |kind: &str, source: &str| {
        format!(
            "<driver type='qcow2'/><source dev='/dev/vg0/top'/>\
             <backingStore {kind}><format type='raw'/>{source}<backingStore/></backingStore>"
        )
    };
    let luks = "<encryption format='luks'><secret type='passphrase' uuid='1'/></encryption>";
    for (attributes, children, risk) in [
        (NETWORK, rbd(monitors) + AUTH, ""),
        (NETWORK, rbd(&format!("{monitors}{AUTH}<config file='/etc/ceph/ceph.conf'/>")), ""),
        (NETWORK, rbd("<snapshot name='gold'/>") + "<readonly/>", ""),
        ("type='network' device='lun'", iscsi("name='san' port='3260'"), ""),
        (
            "type='block' device='lun' sgio='filtered'",
            "<source dev='/dev/vg0/a' name='pvc'/>".into(),
            "",
        ),
        (BLOCK, below(BLOCK, "<source dev='/dev/vg0/base'/>"), ""),
        (BLOCK, below(NETWORK, &rbd(monitors)), ""),
        (NETWORK, rbd("<host name='mon1'/><host name='mon1.evil'/>") + AUTH, "`mon1.evil`"),
        (NETWORK, rbd("<host name='mon1'/><config file='/srv/vms/x'/>"), "`/srv/vms/x`"),
        (NETWORK, iscsi("name='san' port='22'"), "`san:22`"),
        (NETWORK, iscsi("transport='unix' socket='/run/x'"), "`/run/x`"),
        (BLOCK, below(NETWORK, &iscsi("name='evil'")), "`evil`"),
        (NETWORK, "<driver type='qcow2'/>".to_owned() + &rbd(monitors), "header"),
        (BLOCK, "<source dev='/dev/sda'/>".into(), "`devices`"),
        (BLOCK, "<source dev='/dev/vg0/../sda'/>".into(), "`devices`"),
        (BLOCK, "<source dev='/srv/vms/node'/>".into(), "`devices`"),
        (BLOCK, below(BLOCK, "<source dev='/dev/sda'/>"), "`devices`"),
        (BLOCK, format!("<source dev='/dev/vg0/a'>{luks}</source>"), "encryption"),
        (NETWORK, rbd(monitors) + luks, "encryption"),
        ("type='volume'", "<source pool='default' volume='web'/>".into(), "volume"),
    ] {
        let Verdict { risks, blockers, .. } = verdict(&with_disk(attributes, &children)).unwrap();
        assert_eq!(blockers, [""; 0], "{children}");
        assert!(risks.is_empty() == risk.is_empty() && risks.concat().contains(risk), "{risks:?}");
    }
}

#[test]
fn what_tools_and_newer_libvirts_write_is_carried_and_needs_trust_if_it_names_the_hosts_files() {
    let device = |xml: &str| edited("</devices>", &format!("{xml}</devices>"));
    let setting = |xml: &str| edited("</domain>", &format!("{xml}</domain>"));
    let ignition = "<q:arg value='-fw_cfg'/><q:arg value='name=opt/com.coreos/config,file=/x'/>";
    for (xml, is_safe) in [
        (
            device(
                "<video><driver name='qemu'/><model type='virtio' device='virtio-vga'/></video>",
            ),
            true,
        ),
        (
            setting(
                "<blkiotune><device><path>/dev/sda</path><weight>200</weight></device></blkiotune>",
            ),
            true,
        ),
        (edited("<target dev='vda'", "<shareable/><target dev='vda'"), true),
        (
            device("<graphics type='spice'><gl enable='no' rendernode='/dev/dri/x'/></graphics>"),
            false,
        ),
        (
            device(
                "<lease><lockspace>a</lockspace><key>b</key><target path='/dev/x' offset='0'/></lease>",
            ),
            false,
        ),
        (setting(&format!("<q:commandline xmlns:q='{QEMU}'>{ignition}</q:commandline>")), false),
    ] {
        let Verdict { risks, blockers, .. } = verdict(&xml).unwrap();
        assert_eq!((risks.is_empty(), blockers), (is_safe, vec![]), "{risks:?}");
    }
    for video in ["<driver name='vhostuser'/>", "<model type='virtio' device='virtio-vga-gl'/>"] {
        verdict(&device(&format!("<video>{video}</video>"))).unwrap().for_engine(true).unwrap_err();
    }
}

#[test]
fn a_disk_that_the_engine_cannot_carry_is_named() {
    let lun = "type='block' device='lun'";
    let shared =
        "<source protocol='iscsi' name='a/1'><host name='san' port='3260'/></source><shareable/>";
    for (attributes, children, named) in [
        (
            lun,
            "<source dev='/dev/vg0/a'><reservations managed='yes'/></source>",
            "SCSI reservations",
        ),
        (&format!("{lun} sgio='unfiltered'"), "<source dev='/dev/vg0/a'/>", "SCSI reservations"),
        ("type='network' device='lun'", shared, "SCSI reservations"),
        (NETWORK, "<source protocol='gluster' name='a/b'><host name='mon1'/></source>", "gluster"),
        (NETWORK, "<source protocol='nbd'/>", "names no server"),
        ("type='volume'", "<source pool='san' volume='unit:0:0:1' mode='direct'/>", "direct"),
        (BLOCK, "<source file='/srv/vms/a' dev='/dev/vg0/a'/>", "does not fit"),
        ("", "<source dev='/dev/vg0/a'/>", "does not fit"),
        (BLOCK, "<driver/><source dev='/dev/vg0/a'/>", "format"),
    ] {
        let blockers = verdict(&with_disk(attributes, children)).unwrap().blockers;
        assert!(blockers.concat().contains(named), "{named}: {blockers:?}");
    }
}

/// `SG_IO` pins the guest's pages as `O_DIRECT` does, and `/proc` shows it as no read.
#[test]
fn a_device_that_the_guest_has_as_a_lun_is_not_read_by_threads() {
    let is_by_threads = |attributes| {
        let xml = with_disk(attributes, "").replace(" io='native'", "");
        DomainXml::parse(&xml).unwrap().reads_disks_by_threads()
    };
    assert!(is_by_threads(BLOCK) && !is_by_threads("type='block' device='lun'"));
}

#[test]
fn a_name_that_is_a_path_is_refused_from_any_source() {
    let named = |name| verdict(&edited("<name>web<", &format!("<name>{name}<"))).unwrap();
    for name in ["..", ".", "../db", ".<!-- -->."] {
        let verdict = named(name);
        for refusal in [verdict.may_start(true), verdict.for_engine(true)] {
            assert!(refusal.unwrap_err().contains("for a path"), "{name}");
        }
    }
    for name in ["...", "web..old", "web, the second"] {
        assert_eq!(named(name).for_engine(false), Ok(()));
    }
}

#[test]
fn text_gives_qemu_no_options_and_libvirt_no_paths() {
    let device = |xml: &str| edited("</devices>", &format!("{xml}</devices>"));
    let setting = |xml: &str| edited("</domain>", &format!("{xml}</domain>"));
    let entry = |xml| setting(&format!("<sysinfo type='fwcfg'>{xml}</sysinfo>"));
    let alone = |xml| format!("<domain type='kvm'>{xml}</domain>");
    for xml in [
        entry("<entry name='opt/x'>v,string=,file=/etc/shadow</entry>"),
        entry("<entry name='opt/x'>v,,<b>,</b>file=secret</entry>"),
        entry("<entry name='x,file=secret'/>"),
        entry("<entry name='x' file='/srv/vms/a,file=/etc/shadow'/>"),
        device("<graphics type='vnc'><listen type='address' address='a,reverse=on'/></graphics>"),
        device("<graphics type='vnc' listen='a,reverse=on'/>"),
        alone("<clock offset='timezone' timezone=':/etc/shadow'/>"),
        alone("<cpu><model>qemu64,pmu=on</model></cpu>"),
        alone("<os><initrd>/srv/vms/a,/etc/shadow</initrd></os>"),
        alone("<os><initrd>/srv/vms/link a</initrd></os>"),
        alone("<resource><partition>/../system.slice</partition></resource>"),
    ] {
        let reason = verdict(&xml).unwrap().may_start(false).expect_err(&xml);
        assert!(reason.contains("> has a `"), "{reason}");
    }
    for xml in [
        entry("<entry name='opt/com.coreos/config'>{\"a\": 1,, \"b\": \"/\"}</entry>"),
        setting(
            "<sysinfo type='smbios'><bios><entry name='vendor'>A/S, Inc.</entry></bios></sysinfo>",
        ),
        device("<graphics type='vnc' passwd='a,b/c'/>"),
        alone("<title>a, b/c</title><cputune><vcpupin vcpu='0' cpuset='1,3'/></cputune>"),
        alone("<clock offset='timezone' timezone='Europe/Paris'/>"),
        alone("<resource><partition>/machine/web</partition></resource>"),
    ] {
        assert_eq!(vet(&xml), Ok(()));
    }
}

#[test]
fn a_socket_with_no_mode_is_taken_for_one_that_connects() {
    for (kind, target) in [("serial", ""), ("console", ""), ("channel", "<target type='virtio'/>")]
    {
        let with = |source: &str| {
            let device = format!("<{kind} type='unix'>{source}{target}</{kind}></devices>");
            vet(&edited("</devices>", &device))
        };
        let path = "path='/var/lib/libvirt/qemu/service.sock'";
        assert!(with(&format!("<source {path}/>")).unwrap_err().contains("connect"), "{kind}");
        assert_eq!((with(&format!("<source mode='bind' {path}/>")), with("")), (Ok(()), Ok(())));
    }
}

#[test]
fn a_display_listens_only_on_a_network_that_is_allowed() {
    let display = "<graphics type='vnc'><listen type='network' network='management'/></graphics>";
    let refusal = vet(&edited("</devices>", &format!("{display}</devices>"))).unwrap_err();
    assert_eq!(refusal, "management is not among `interfaces`");
}

#[test]
fn uefi_variables_count_as_a_file_though_their_path_is_left_to_libvirt() {
    let counts = |os: &str| {
        let xml = format!("<domain><name>db</name>{os}</domain>");
        let xml = DomainXml::parse(&xml).unwrap();
        let written = xml.files().into_iter().filter(|it| it.is_written).map(|it| it.path);
        [written.collect(), xml.overwritten_files(), xml.replaced_files()]
            .map(|it| it.contains(&"/var/lib/libvirt/qemu/nvram/db_VARS.fd".into()))
    };
    for (os, expected) in [
        ("<os><nvram template='/usr/share/vars'/></os>", true),
        ("<os firmware='efi'/>", true),
        ("<os><loader readonly='yes' type='pflash'>/usr/share/code</loader></os>", true),
        ("<os firmware='efi'><nvram>/srv/vms/vars</nvram></os>", false),
        ("<os firmware='efi'><loader stateless='yes'/></os>", false),
        ("<os/>", false),
    ] {
        assert_eq!(counts(os), [expected; 3], "{os}");
    }
}
