//! Reading, changing and vetting the XML that libvirt 11.3 gave for a running domain.

use decant_libvirt::DomainXml;
use decant_libvirt::vetting::Policy;

const WEB: &str = include_str!("web.xml");
const LIBRARY: &str = "/lib/align.so";

fn vet(xml: &str) -> Result<(), String> {
    let (directories, emulators) = (["/srv/vms".into()], ["/usr/bin/qemu-system-x86_64".into()]);
    let policy = Policy { directories: &directories, emulators: &emulators, library: LIBRARY };
    policy.vet(&DomainXml::parse(xml).map_err(|error| error.to_string())?)
}

fn edited(old: &str, new: &str) -> String {
    assert!(WEB.contains(old), "{old}");
    WEB.replacen(old, new, 1)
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
    assert_eq!(Vec::from_iter(xml.writable_files()), [("vda", "/srv/vms/web.qcow2".as_ref())]);
}

#[test]
fn a_clouds_mark_is_told_from_other_metadata() {
    for (namespace, cloud) in [
        ("http://openstack.org/xmlns/libvirt/nova/1.1", Some("OpenStack")),
        ("http://libosinfo.org/xmlns/libvirt/domain/1.0", None),
    ] {
        let xml =
            edited("<vcpu ", &format!("<metadata><x:y xmlns:x='{namespace}'/></metadata><vcpu "));
        assert_eq!(DomainXml::parse(&xml).unwrap().cloud(), cloud);
    }
}

#[test]
fn only_the_balloon_may_differ_in_the_same_machine() {
    let is_same = |other: &str| {
        DomainXml::parse(WEB).unwrap().is_same_machine(&DomainXml::parse(other).unwrap())
    };
    assert!(is_same(&edited("1048576</currentMemory>", "5</currentMemory>")));
    assert!(!is_same(&edited("dev='vda'", "dev='vdb'")));
}

#[test]
fn shared_memory_replaces_any_backing_and_does_not_pile_up() {
    let share = |xml: &str| DomainXml::parse(xml).unwrap().with_shared_memory(LIBRARY);
    let memfd = "<memoryBacking><source type='memfd'/><access mode='private'/></memoryBacking>";
    for backing in ["", "<memoryBacking/>", memfd] {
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

#[test]
fn what_is_untested_or_reaches_into_the_host_is_refused_by_name() {
    let device = |xml| edited("</devices>", &format!("{xml}</devices>"));
    let setting = |xml| edited("</domain>", &format!("{xml}</domain>"));
    let command = |xml| setting(format!("<q:commandline xmlns:q='urn:q'>{xml}</q:commandline>"));
    let backing = "<backingStore type='file'><backingStore type='block'><source dev='/dev/sda'/>\
                   </backingStore></backingStore><target dev='vda'";
    assert_eq!(vet(WEB), Ok(()));
    for (xml, named) in [
        (device("<hostdev mode='subsystem' type='pci'/>"), "devices/hostdev"),
        (device("<interface type='vhostuser'/>"), "type='vhostuser'"),
        (device("<interface type='bridge'><script path='/srv/vms/x'/></interface>"), "script"),
        (device("<interface xmlns:x='urn:x' x:type='bridge'/>"), "namespace"),
        (device("<tpm/>"), "devices/tpm"),
        (setting("<iothreads>1</iothreads>".into()), "iothreads"),
        (setting("<memoryBacking><locked/></memoryBacking>".into()), "locked"),
        (setting("<seclabel type='static' model='dac'/>".into()), "type='static'"),
        (setting("<sysinfo type='fwcfg'><entry file='/etc/shadow'/></sysinfo>".into()), "shadow"),
        (command("<q:arg value='-monitor'/>"), "commandline/arg"),
        (command("<q:env name='LD_PRELOAD' value='/srv/vms/x.so'/>"), "qemu:env"),
        (edited("/srv/vms/web.qcow2", "/srv/vms/../../etc/shadow"), "`directories`"),
        (edited("/srv/vms/web.qcow2", "/srv/vms-local/web.qcow2"), "`directories`"),
        (edited("linux.kernel", "<!-- -->../../boot/vmlinuz"), "`directories`"),
        (edited("/srv/vms/console.log", "/etc/cron.d/x"), "`directories`"),
        (edited("<target dev='vda'", backing), "other than files"),
        (edited(" type='qcow2'", ""), "format"),
        (edited("x86_64</emulator>", "x86_64<!-- -->.sh</emulator>"), "`emulators`"),
        (format!("<!DOCTYPE d [<!ENTITY e 'x'>]>{WEB}"), "malformed"),
    ] {
        let reason = vet(&xml).expect_err(named);
        assert!(reason.contains(named), "{reason}");
    }
}
