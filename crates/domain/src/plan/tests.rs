use decant_libvirt::DomainXml;

use super::examination::parted_image;
use super::facts::Facts;
use super::*;
use crate::Libvirt;

fn host() -> Libvirt {
    Libvirt {
        directories: vec!["/shared".into()],
        local_directories: vec!["/local".into(), "/dev/vg0".into()],
        vouched_servers: vec!["/run/vouched/*".into(), "127.0.0.1:1".into()],
        ..Libvirt::default()
    }
}

fn xml(disk: &str) -> String {
    format!("<domain><devices><disk><target dev='vda'/>{disk}</disk></devices></domain>")
}

/// Of a domain with these XMLs. The volume `b` of the pool `a` is at `/a/b`.
fn facts(live: &str, sent: &str, definition: Option<&str>) -> Facts {
    let [live_disks, sent, defined] =
        [live, sent, definition.unwrap_or("<domain/>")].map(|xml| Disk::all_in(xml).unwrap());
    let volume = |source: &Source| match source {
        Source::Volume(pool, name) => Some((source.clone(), format!("/{pool}/{name}").into())),
        _ => None,
    };
    let volumes = live_disks.iter().chain(&defined).flat_map(Disk::sources).filter_map(volume);
    let (volumes, definition) = (volumes.collect(), definition.map(String::from));
    Facts {
        xml: live.into(),
        live: live_disks,
        sent,
        definition,
        defined,
        volumes,
        ..Facts::default()
    }
}

fn by_lists(facts: &Facts) -> DiskPlan {
    host().plan(facts, Wishes::default()).unwrap()
}

/// Only libvirt knows of the disk's backing files.
fn plan(disk: &str) -> DiskPlan {
    by_lists(&facts(&xml(disk), "<domain/>", None))
}

/// The XML for a migration lists them.
fn listed(disk: &str) -> DiskPlan {
    by_lists(&facts(&xml(disk), &xml(disk), None))
}

#[test]
fn a_chain_that_the_xml_lists_below_a_copied_disk_counts() {
    for (base, is_compared) in [("/local/base", true), ("/shared/base", false)] {
        let DiskPlan { images, refusal, .. } = listed(&over("/local/a", base));
        let below = Vec::from_iter(images[1..].iter().map(|it| it.handling == Handling::Compared));
        assert_eq!((below, refusal), (vec![is_compared], None));
    }
    let chain = over("/local/a", "/elsewhere/base");
    assert!(listed(&chain).refusal.is_some());
    assert!(plan_both(&chain, &xml(&chain)).refusal.is_some());
    let served = "<backingStore><source protocol='nbd'><host socket='/a'/></source></backingStore>";
    assert!(listed(&format!("<source file='/local/a'/>{served}")).refusal.is_some());
}

#[test]
fn a_disk_is_not_copied_if_the_copy_would_land_outside_its_image() {
    let data = "<dataStore><source file='/shared/data'/></dataStore>";
    let slice = "<slices><slice type='storage' offset='512' size='512'/></slices>";
    for (file, format, within, moves) in [
        ("/local/a", "qcow2", data, false),
        ("/local/a", "qcow2", "<dataStore><source dev='/dev/lun'/></dataStore>", false),
        ("/local/a", "qcow2", "<dataStore><source protocol='rbd'/></dataStore>", false),
        ("/local/a", "qcow2", slice, false),
        ("/local/a", "raw", slice, true),
        ("/shared/a", "qcow2", data, true),
    ] {
        let disk = format!("<driver type='{format}'/><source file='{file}'>{within}</source>");
        assert_eq!(listed(&disk).refusal.is_none(), moves, "{disk}");
    }
}

#[test]
fn an_encrypted_base_is_not_copied_into_a_plain_image() {
    let base = "<backingStore><source file='/shared/b'><encryption/></source></backingStore>";
    for (own, moves) in [("", false), ("<encryption/>", true)] {
        let disk = format!("<source file='/local/a'>{own}</source>{base}");
        assert_eq!(plan(&disk).refusal.is_none(), moves);
    }
}

#[test]
fn storage_on_qemus_command_line_needs_the_operators_word() {
    let moves = |arguments: &str| {
        let line = String::from_iter(arguments.split(' ').map(|it| format!("<arg value='{it}'/>")));
        let namespace = "http://libvirt.org/schemas/domain/qemu/1.0";
        let xml = format!("<domain><commandline xmlns='{namespace}'>{line}</commandline></domain>");
        plan_both("", &xml).refusal.is_none()
    };
    for arguments in [
        "-drive if=none,file=/local/a",
        "-no-hpet --blockdev file,filename=/shared/a",
        "-hdb /run/vouched/a -hdc /local/a",
        "-device vhost-user-blk-pci,chardev=a",
        "-object memory-backend-file,mem-path=/local/a,share=on",
    ] {
        assert!(!moves(arguments), "{arguments}");
    }
    assert!(moves("-hdb /run/vouched/a") && moves("-device edu -fw_cfg name=a,file=/local/a"));
}

#[test]
fn another_file_that_qemu_has_open_needs_the_operators_word_too() {
    let xml = DomainXml::parse("<domain/>").unwrap();
    let is_vouched = |path: &str| host().is_vouched_file(&xml, path.as_ref());
    assert!(is_vouched("/run/vouched/cache") && !is_vouched("/run/cache"));
}

fn plan_both(live: &str, definition: &str) -> DiskPlan {
    by_lists(&facts(&xml(live), "<domain/>", Some(definition)))
}

#[test]
fn a_local_disk_that_domains_share_is_not_copied() {
    for source in ["file='/local/a'", "dev='/dev/vg0/a'", "pool='local' volume='a'"] {
        let refusal = plan(&format!("<source {source}/><shareable/>")).refusal;
        assert!(refusal.is_some_and(|it| it.contains("shareable")), "{source}");
    }
    for disk in ["<source file='/shared/a'/>", "<source file='/local/a'/><readonly/>"] {
        assert_eq!(plan(&format!("{disk}<shareable/>")).refusal, None);
    }
}

#[test]
fn a_local_image_is_not_parted_from_its_reader_or_its_writer() {
    let (writer, reader) = ("<source file='/local/a'/>", "<source file='/local/a'/><readonly/>");
    let is_parted = |own, other| {
        let others = facts(&xml(other), "<domain/>", None);
        parted_image(&plan(own), &others.live, |source| others.path_of(source)).is_some()
    };
    assert!(is_parted(writer, reader) && is_parted(reader, writer));
    assert!(!is_parted(reader, reader) && !is_parted(writer, "<source file='/local/b'/>"));
}

#[test]
fn a_disk_that_only_the_definition_has_is_not_left_behind() {
    for (live, defined) in [
        ("", "<source file='/local/a'/>"),
        ("", "<source dev='/dev/vg0/a'/>"),
        ("", "<source file='/elsewhere/a'/>"),
        ("", "<source protocol='nbd'><host socket='/run/a'/></source>"),
        (&over("/local/top", "/local/a"), "<source file='/local/a'/>"),
    ] {
        let refusal = plan_both(live, &xml(defined)).refusal;
        assert!(refusal.is_some_and(|it| it.starts_with("in its definition")), "{defined}");
    }
}

#[test]
fn what_else_only_the_definition_has_is_proven_or_compared() {
    let chain = over("/local/a", "/elsewhere/base");
    for (live, definition, compared) in [
        ("", xml("<source file='/shared/a'/>"), &[false][..]),
        ("", xml("<source dev='/dev/mapper/lun'/>"), &[false]),
        ("<readonly/>", xml("<source file='/local/a.iso'/><readonly/>"), &[true]),
        ("", "<domain><os><kernel>/local/linux</kernel></os></domain>".into(), &[true]),
        ("", xml("<source protocol='rbd' name='a'/>"), &[]),
        ("<source file='/local/a'/>", xml("<source pool='local' volume='a'/>"), &[]),
        (&chain, xml("<source file='/local/a'/>"), &[]),
    ] {
        let plan = plan_both(live, &definition);
        let found = Vec::from_iter(plan.defined.iter().map(|it| it.handling == Handling::Compared));
        assert_eq!((&*found, plan.refusal), (compared, None), "{definition}");
    }
}

#[test]
fn a_disk_that_its_own_host_serves_needs_the_operators_word() {
    let at = |protocol, hosts| format!("<source protocol='{protocol}'>{hosts}</source>");
    let below = |top| {
        let base = at("nbd", "<host name='::1'/>");
        format!("<source file='{top}'/><backingStore type='network'>{base}</backingStore>")
    };
    for disk in [
        at("nbd", "<host transport='unix' socket='/run/a'/>"),
        at("nbd", "<host name='127.0.0.1' port='10809'/>"),
        at("iscsi", "<host name='localhost.localdomain'/>"),
        below("/shared/a"),
    ] {
        assert!(plan(&disk).refusal.is_some_and(|it| it.contains("vouched_servers")), "{disk}");
    }
    let helper = "<reservations managed='no'><source type='unix' path='/run/pr'/></reservations>";
    for disk in [
        at("nbd", "<host transport='unix' socket='/run/vouched/a'/>"),
        at("nbd", "<host name='127.0.0.1' port='1'/>"),
        at("rbd", "<host name='127.0.0.1'/><host name='10.0.0.2'/>"),
        at("gluster", "<host name='localhost'/>"),
        at("iscsi", &format!("<host name='san'/>{helper}")),
        below("/local/a"),
    ] {
        assert_eq!(plan(&disk).refusal, None, "{disk}");
    }
    let served = xml("<source type='unix' path='/run/a'/>");
    let served = served.replace("<disk>", "<disk type='vhostuser'>");
    assert!(by_lists(&facts(&served, "<domain/>", None)).refusal.is_some());
}

#[test]
fn a_directory_that_the_guest_mounts_must_be_shared() {
    for (directory, moves) in [("/local/a", false), ("/shared/a", true)] {
        let device = format!("<filesystem><source dir='{directory}'/></filesystem>");
        let xml = format!("<domain><devices>{device}</devices></domain>");
        assert_eq!(host().check_exports(&DomainXml::parse(&xml).unwrap()).is_ok(), moves);
    }
}

fn over(top: &str, base: &str) -> String {
    format!("<source file='{top}'/><backingStore><source file='{base}'/></backingStore>")
}

#[test]
fn a_local_disk_is_copied_whatever_kind_it_is() {
    for disk in [
        "<source file='/local/a'/>",
        "<source dev='/dev/vg0/a'/>",
        "<source pool='local' volume='a'/>",
        &over("/local/a", "/elsewhere/base"),
    ] {
        let plan = plan(disk);
        assert_eq!((Vec::from_iter(plan.copied()), &plan.refusal), (vec!["vda"], &None));
    }
}

#[test]
fn a_local_file_that_is_only_read_is_compared() {
    for disk in [
        &over("/shared/a", "/local/base"),
        "<source file='/local/a.iso'/><readonly/>",
        "<source protocol='rbd'/><backingStore><source file='/local/base'/></backingStore>",
    ] {
        let plan = plan(disk);
        assert!(
            plan.refusal.is_none() && plan.images.last().unwrap().handling == Handling::Compared,
            "{disk}"
        );
    }
}

#[test]
fn a_disk_that_ignores_flushes_moves_only_if_it_is_copied_or_read_only() {
    let refusal = |disk| plan(&format!("<driver cache='unsafe'/>{disk}")).refusal;
    assert!(refusal("<source file='/shared/a'/>").unwrap().contains("unsafe"));
    assert!(refusal("<source protocol='rbd'/>").is_some());
    assert_eq!(refusal("<source file='/shared/a'/><readonly/>"), None);
    assert_eq!(refusal("<source file='/local/a'/>"), None);
}

#[test]
fn every_other_image_must_be_shared() {
    for disk in [
        &over("/shared/a", "/shared/../elsewhere/base"),
        "<source file='/elsewhere/a'/>",
        "<source dev='/dev/vg0/a'/><readonly/>",
        "<source file='/shared/a'><dataStore><source file='/local/data'/></dataStore></source>",
    ] {
        assert!(plan(disk).refusal.is_some(), "{disk}");
    }
    for (disk, proofs) in [
        (over("/shared/vm/a", "/shared/vm/../base").as_str(), 2),
        ("<source dev='/dev/mapper/lun'/>", 1),
        ("<source protocol='rbd' name='a'/>", 0),
        ("<readonly/>", 0),
    ] {
        let plan = plan(disk);
        assert_eq!((plan.images.len(), plan.copied().count(), plan.refusal), (proofs, 0, None));
    }
}

fn domain(disks: &[&str]) -> String {
    let disk = |(disk, letter)| format!("<disk><target dev='vd{letter}'/>{disk}</disk>");
    let disks = String::from_iter(disks.iter().zip('a'..).map(disk));
    format!("<domain><devices>{disks}</devices></domain>")
}

/// A caller's plan, on a host that lists nothing.
fn by_caller(own: &[&str], theirs: &[&str], defined: &[&str], copies: &Copies) -> DiskPlan {
    let (sent, definition) = (domain(theirs), domain(defined));
    let facts = facts(&domain(own), &sent, Some(&definition));
    let wishes = Wishes { copies: Some(copies), destination_xml: Some(&sent), ..Wishes::default() };
    Libvirt::default().plan(&facts, wishes).unwrap()
}

/// Where the destination must have images already. Those that are written end in `!`.
fn proven(own: &[&str], theirs: &[&str], copies: &Copies) -> String {
    let show = |image: Located| match (image.there, image.handling) {
        (Source::File(path), Handling::Shared) => format!("{}!", path.display()),
        (Source::File(path), Handling::SharedOrCompared) => path.display().to_string(),
        _ => String::new(),
    };
    by_caller(own, theirs, &[], copies).images.into_iter().map(show).collect()
}

const WHOLE: Copies = Copies::Whole(Vec::new());

#[test]
fn all_that_a_caller_does_not_copy_is_proven() {
    let own = [
        &over("/top", "/base"),
        "<source file='/iso'/><readonly/>",
        "<source file='/both'/><shareable/>",
        "<source protocol='rbd' name='a'/>",
        "<source file='/volume'/>",
    ];
    for (copies, expected) in [
        (Copies::None, "/top!/base/iso/both!/volume!"),
        (WHOLE, "/iso/both!"),
        (Copies::Top(vec![]), "/base/iso/both!"),
        (Copies::Top(vec!["vda".into()]), "/base/iso/both!/volume!"),
    ] {
        assert_eq!(proven(&own, &[], &copies), expected, "{copies:?}");
    }
}

#[test]
fn a_definition_does_not_go_along_if_it_names_a_disk_that_the_caller_puts_elsewhere() {
    let (top, other, chain) = ("<source file='/p/a'/>", "<source file='/c'/>", over("/p/a", "/b"));
    for (theirs, defined, goes) in [
        (other, top, false),
        (other, "<source pool='p' volume='a'/>", false),
        (&over("/p/a", "/c"), top, false),
        ("<source protocol='rbd' name='a'/>", top, false),
        (top, top, true),
        (&chain, top, true),
        (other, other, true),
    ] {
        let refusal = by_caller(&[&chain], &[theirs], &[defined], &Copies::None).refusal;
        assert_eq!(refusal.is_some_and(|why| why.contains("--persistent-xml")), !goes, "{theirs}");
    }
}

#[test]
fn a_definition_does_not_go_along_if_it_would_read_a_copy_in_its_old_format() {
    let [raw, qcow2] =
        ["raw", "qcow2"].map(|format| format!("<driver type='{format}'/><source file='/a'/>"));
    let goes = |theirs: &str, defined: &str| {
        by_caller(&[&raw], &[theirs], &[defined], &WHOLE).refusal.is_none()
    };
    assert!(!goes(&qcow2, &raw) && goes(&qcow2, &qcow2) && goes(&raw, &raw));
}

#[test]
fn a_network_disk_keeps_its_name_in_the_xml_and_in_the_definition() {
    for protocol in ["nbd", "rbd", "iscsi", "gluster"] {
        let [old, new] = ["old", "new"].map(|name| {
            format!("<source protocol='{protocol}' name='{name}'><host name='san'/></source>")
        });
        let refusal = |theirs: &str, defined: &str, copies| {
            by_caller(&[&old], &[theirs], &[defined], copies).refusal
        };
        assert_eq!(refusal(&old, &old, &Copies::None), None);
        assert!(refusal(&new, &new, &Copies::None).is_some());
        assert!(refusal(&new, &old, &Copies::None).unwrap().contains("--persistent-xml"));
        assert!(refusal(&new, &new, &WHOLE).unwrap().contains("copied to an image on the network"));
    }
}

#[test]
fn a_shared_network_disk_is_left_out_of_the_copies() {
    let own = domain(&["<source protocol='rbd' name='a'/>", "<source file='/b'/>"]);
    let facts = Facts { same_images: vec!["vda".into()], ..facts(&own, &own, None) };
    for (asked, made) in [
        (WHOLE, &["vdb"][..]),
        (Copies::Top(vec![]), &["vdb"]),
        (Copies::Whole(vec!["vda".into()]), &[]),
    ] {
        let plan =
            host().plan(&facts, Wishes { copies: Some(&asked), ..Wishes::default() }).unwrap();
        assert_eq!((&*Vec::from_iter(plan.copied()), &plan.refusal), (made, &None));
    }
}

#[test]
fn a_chain_that_the_xml_lists_below_a_whole_copy_is_proven() {
    let own = over("/a", "/b");
    assert_eq!(proven(&[&own], &[&own], &WHOLE), "/b");
    assert_eq!(proven(&[&own], &["<source file='/a'/>"], &WHOLE), "");
}

#[test]
fn a_server_on_either_host_counts_unless_its_disk_is_copied() {
    let [near, far] = ["localhost", "san"]
        .map(|host| format!("<source protocol='nbd'><host name='{host}'/></source>"));
    let counts = |own: &str, theirs: &str, copies| {
        let refusal = by_caller(&[own], &[theirs], &[], copies).refusal;
        refusal.is_some_and(|why| why.contains("served by its own host"))
    };
    assert!(counts(&near, &far, &Copies::None) && counts(&far, &near, &Copies::None));
    assert!(!counts(&far, &far, &Copies::None) && !counts(&near, "<source file='/a'/>", &WHOLE));
}

#[test]
fn an_image_is_looked_for_where_the_callers_xml_has_it() {
    let (own, network) = (over("/a", "/b"), "<source protocol='rbd' name='a'/>");
    assert_eq!(proven(&[&own], &["<source file='/c'/>"], &Copies::None), "/c!/b");
    for (own, theirs) in [(&*own, network), (network, &own)] {
        let refusal = by_caller(&[own], &[theirs], &[], &Copies::None).refusal;
        assert!(refusal.unwrap().contains("only one host"));
    }
}

#[test]
fn a_disk_whose_writes_go_past_qemu_is_not_copied() {
    let named = Copies::Whole(vec!["vda".into()]);
    for (kind, path, moves) in [
        ("type='block' device='disk'", "/dev/vg0/a", true),
        ("type='block' device='lun'", "/dev/vg0/a", false),
        ("type='block' device='unheard-of'", "/dev/vg0/a", false),
        ("type='unheard-of'", "/dev/vg0/a", false),
    ] {
        let xml =
            xml(&format!("<source dev='{path}'/>")).replace("<disk>", &format!("<disk {kind}>"));
        for copies in [None, Some(&named), Some(&Copies::Top(Vec::new()))] {
            let plan =
                host().plan(&facts(&xml, &xml, None), Wishes { copies, ..Wishes::default() });
            assert_eq!(plan.unwrap().refusal.is_none(), moves, "{kind} {copies:?}");
        }
    }
    let shared = xml("<source dev='/dev/san/a'/>").replace("<disk>", "<disk device='lun'>");
    assert_eq!(by_lists(&facts(&shared, &shared, None)).refusal, None);
}
