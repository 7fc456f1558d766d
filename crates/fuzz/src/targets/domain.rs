//! The XML of a domain, as its source offers it.

use decant_libvirt::DomainXml;
use decant_libvirt::vetting::Policy;

const LIBRARY: &str = "/lib/align.so";

pub fn seeds() -> Vec<Vec<u8>> {
    let odd = "<?xml version='1.0'?><domain type='kvm'><name>w<!-- - -->e<![CDATA[<b>]]></name>\
               <metadata><x:a xmlns:x='urn:x' xmlns='urn:y' x:b=\"'&#10;\">é<c xmlns=''/></x:a></metadata>\
               <memoryBacking><source type='memfd'/></memoryBacking><!--<devices/>--><?pi?>\
               <cpu><numa><cell memAccess='private'/></numa></cpu></domain>";
    [include_str!("../../../libvirt/tests/web.xml"), odd].map(Vec::from).into()
}

pub fn feed(input: &[u8]) -> Option<()> {
    let parse = |text| DomainXml::parse(text).expect("what is written can be parsed");
    let offered = DomainXml::parse(str::from_utf8(input).ok()?).ok()?;
    let plain = offered.rewritten();
    assert!(!plain.contains("<!") && !plain.contains("<?"), "{plain}");
    assert_eq!(parse(&plain).rewritten(), plain);

    let (directories, emulators) = (&["/srv/vms".into()], &["/usr/bin/qemu-system-x86_64".into()]);
    let policy = Policy {
        directories,
        emulators,
        devices: &["/dev/vg0/*".into()],
        storage_servers: &["san".into()],
        vouched_servers: &["/run/vhost/*".into()],
        interfaces: &["br*".into()],
        libraries: &[LIBRARY],
    };
    let verdict = policy.vet(&offered);
    assert_eq!(verdict, policy.vet(&parse(&plain)));
    verdict.for_engine(false).ok()?;

    // Whatever passes, its edited form passes too, and is the same domain with the same files.
    let closed = offered.with_closed_chains(|_| Some(&[]));
    let given = DomainXml::parse(&closed).ok()?.with_preload(LIBRARY);
    let given = DomainXml::parse(&given).ok()?;
    let paths = |xml: &DomainXml<'_>| Vec::from_iter(xml.files().into_iter().map(|it| it.path));
    assert_eq!(policy.vet(&given).for_engine(false), Ok(()));
    assert_eq!((given.domain().ok(), paths(&given)), (offered.domain().ok(), paths(&offered)));
    Some(())
}
