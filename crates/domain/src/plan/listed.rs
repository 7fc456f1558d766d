//! The plan for a move that decant orders, by the host's `directories` and `local_directories`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use decant_libvirt::disks::{Disk, Source};
use decant_libvirt::files::Role;
use decant_libvirt::{Connection, Domain, DomainXml, Error, XmlView};
use decant_vmm::disks::is_within;

use super::{Chooser, Defined, DiskPlan, Handling, Located, check_copy_is_confined, is_device};
use crate::Libvirt;
use crate::inventory::descriptors::is_named_in;
use crate::inventory::open_images::recorded_files;
use crate::storage::network::plan::NetworkPlan;

impl DiskPlan {
    /// Fails if the domain would get its own copy of a local image, by which it sees another
    /// domain's writes, or that one its.
    pub(crate) fn check_no_sharer(
        &self,
        libvirt: &mut Connection,
        domain: &Domain,
    ) -> Result<Result<(), String>, Error> {
        if self.images.iter().all(|it| it.handling == Handling::Shared) {
            return Ok(Ok(()));
        }
        let own = recorded_files(libvirt, domain);
        for other in libvirt.active_domains()?.iter().filter(|it| it.uuid != domain.uuid) {
            let disks = match libvirt.disks(other, false) {
                Err(error) if error.is_no_domain() => continue,
                disks => disks?,
            };
            // The other domain may have one of these files by another path.
            let theirs = recorded_files(libvirt, other);
            let path_of = |source: &Source| {
                let path = libvirt.path_of(source).ok()??;
                let same = own.iter().find(|(_, file)| theirs.get(&path) == Some(file));
                Some(same.map_or(path, |it| it.0.clone()))
            };
            if let Some(path) = self.shared_with(&disks, path_of) {
                return Ok(Err(format!(
                    "`{}` has {} open too, and one of the two writes to it, so a copy would part \
                     them; use one in `directories`",
                    other.name,
                    path.display()
                )));
            }
        }
        Ok(Ok(()))
    }

    fn shared_with(
        &self,
        others: &[Disk],
        mut path_of: impl FnMut(&Source) -> Option<PathBuf>,
    ) -> Option<PathBuf> {
        let mut sources = others.iter().flat_map(|disk| disk.sources().map(move |it| (disk, it)));
        sources.find_map(|(disk, source)| {
            let is_split = |it: &Located| {
                it.is_copied() || it.handling == Handling::Compared && disk.writes_to(source)
            };
            path_of(source)
                .filter(|path| self.images.iter().any(|it| it.path == *path && is_split(it)))
        })
    }
}

impl Libvirt {
    /// Works out what a move would do with a domain's disks. It touches no storage.
    pub fn plan_disks(&self, libvirt: &mut Connection, domain: &Domain) -> Result<DiskPlan, Error> {
        let disks = libvirt.disks(domain, false)?;
        let (xml, definition) = (libvirt.xml(domain, XmlView::Live)?, libvirt.definition(domain)?);
        let mut plan = self.plan(&disks, &Disk::all_in(&xml)?, |source| libvirt.path_of(source))?;
        plan.refusal = plan.refusal.or(self.check_exports(&DomainXml::parse(&xml)?).err());
        let Some(definition) = definition else { return Ok(plan) };
        match self.plan_defined_state(&DomainXml::parse(&xml)?, &DomainXml::parse(&definition)?) {
            Ok(shared) => plan.defined.extend(shared),
            Err(why) => plan.refusal = plan.refusal.or(Some(why)),
        }
        self.plan_definition(plan, &disks, &definition, |source| libvirt.path_of(source))
    }

    /// Adds what the definition names and the `live` disks lack. No migration copies that.
    fn plan_definition(
        &self,
        mut plan: DiskPlan,
        live: &[Disk],
        definition: &str,
        mut path_of: impl FnMut(&Source) -> Result<Option<PathBuf>, Error>,
    ) -> Result<DiskPlan, Error> {
        let (disks, xml) = (Disk::all_in(definition)?, DomainXml::parse(definition)?);
        plan.network.add_defined(live, &disks);
        let mut checks = vec![self.check_exports(&xml)];
        for disk in &disks {
            let mut servers = disk.local_servers.iter();
            let is_live = |server| live.iter().any(|it| it.local_servers.contains(server));
            checks.push(servers.try_for_each(|it| match is_live(it) {
                true => Ok(()),
                false => self.check_server(it),
            }));
            for source in disk.sources() {
                let Some(path) = path_of(source)? else { continue };
                if plan.images.iter().any(|it| it.path == path) {
                    continue;
                }
                let is_local = is_within(&path, &self.local_directories);
                let handling = self.handling(source, &path, disk.writes_to(source));
                checks.push(match is_local {
                    _ if handling == Handling::Compared => Ok(()),
                    true => Err(format!(
                        "{} is in `local_directories`, and would be left behind, since the running \
                         domain does not have it; attach it with `--live`, or detach it with `--config`",
                        path.display()
                    )),
                    false => self.check_shared(&path, is_device(source, &path)),
                });
                let is_open_ended = disk.format == "qcow2" && disk.below.is_empty();
                plan.defined.push(Defined {
                    source: source.clone(),
                    path,
                    handling,
                    is_open_ended,
                });
            }
        }
        // A kernel, an initrd or firmware.
        let read = xml.files().into_iter().filter(|it| it.role == Role::Plain && !it.is_written);
        for path in read.map(|it| it.path).filter(|it| is_within(it, &self.local_directories)) {
            let (source, handling) = (Source::File(path.clone()), Handling::Compared);
            plan.defined.push(Defined { source, path, handling, is_open_ended: false });
        }
        let refusal = checks.into_iter().find_map(Result::err);
        plan.refusal = plan.refusal.or(refusal.map(|why| format!("in its definition, {why}")));
        Ok(plan)
    }

    /// `sent` are the disks in the XML for a migration, which lacks what libvirt found in headers.
    fn plan(
        &self,
        disks: &[Disk],
        sent: &[Disk],
        mut path_of: impl FnMut(&Source) -> Result<Option<PathBuf>, Error>,
    ) -> Result<DiskPlan, Error> {
        // A copy is of all that the guest sees, but the destination opens any chain that the XML lists.
        let lists_chain = |disk: &Disk| {
            let mut same = sent.iter().filter(|it| it.target == disk.target);
            same.any(|it| !it.below.is_empty() || !it.local_servers.is_empty())
        };
        let mut images = Vec::new();
        for disk in disks {
            for source in disk.sources() {
                let Some(path) = path_of(source)? else { continue };
                let is_local = is_within(&path, &self.local_directories);
                let is_copied = is_local && disk.is_writable && disk.image.as_ref() == Some(source);
                let handling = match is_copied {
                    true => Handling::Copied {
                        disk: disk.clone().into(),
                        format: disk.format.clone(),
                        is_top_only: false,
                    },
                    false => self.handling(source, &path, disk.writes_to(source)),
                };
                let (target, there) = (disk.target.clone(), source.clone());
                images.push(Located { target, path, there, handling });
                if is_copied && !lists_chain(disk) {
                    break;
                }
            }
        }
        let mut shared = images.iter().filter(|it| it.handling == Handling::Shared);
        let refusal =
            shared.find_map(|it| self.check_shared(&it.path, is_device(&it.there, &it.path)).err());
        let is_copied =
            |disk: &Disk| images.iter().any(|it| it.target == disk.target && it.is_copied());
        let mut copied = sent.iter().filter(|it| is_copied(it));
        let refusal = refusal.or(copied.find_map(|it| check_copy_is_confined(it).err()));
        let served = disks.iter().filter(|it| !is_copied(it) || lists_chain(it));
        let mut servers = served.flat_map(|it| &it.local_servers);
        let refusal = refusal.or(servers.find_map(|it| self.check_server(it).err()));
        let (chooser, defined, sizes) = (Chooser::Decant, Vec::new(), BTreeMap::new());
        let network = NetworkPlan::default();
        let plan = DiskPlan { chooser, images, defined, network, sizes, refusal: None };
        Ok(DiskPlan { refusal: refusal.or(plan.check_modes(disks).err()), ..plan })
    }

    /// What the XML does not show: where a volume is.
    pub(crate) fn engine_refusal_of(&self, plan: &DiskPlan) -> Option<String> {
        let mut volumes = plan
            .images
            .iter()
            .filter(|it| matches!(it.there, Source::Volume(..)) && it.handling == Handling::Shared);
        volumes.find_map(|it| self.check_shared(&it.path, is_device(&it.there, &it.path)).err())
    }

    /// For an image that is not copied. One that is to be shared must pass [`Self::check_shared`].
    pub(crate) fn handling(&self, source: &Source, path: &Path, is_written: bool) -> Handling {
        match is_within(path, &self.local_directories) && !is_written && !is_device(source, path) {
            true => Handling::Compared,
            false => Handling::Shared,
        }
    }

    /// Nothing can prove which disk a host's own daemon serves, so only the operator's word will do.
    pub(crate) fn check_server(&self, address: &str) -> Result<(), String> {
        match self.is_vouched(address) {
            true => Ok(()),
            false => Err(format!(
                "its storage at `{address}` is served by its own host, so another host could serve \
                 other data there; if all serve the same, list that in `vouched_servers`"
            )),
        }
    }

    fn is_vouched(&self, address: &str) -> bool {
        let fits =
            |it: &String| it.strip_suffix('*').map_or(it == address, |it| address.starts_with(it));
        self.vouched_servers.iter().any(fits)
    }

    /// Whether the operator has vouched for a file that is no `<disk>`, or for an argument that names it.
    pub(crate) fn is_vouched_file(&self, xml: &DomainXml<'_>, path: &Path) -> bool {
        let mut arguments = xml.storage_arguments().map(|it| it.1);
        self.is_vouched(&path.to_string_lossy())
            || arguments.any(|it| self.is_vouched(it) && is_named_in(it, path))
    }

    /// Checks the storage that is no `<disk>`.
    pub(crate) fn check_exports(&self, xml: &DomainXml<'_>) -> Result<(), String> {
        // The value may hold a password, so it is not shown.
        if let Some((option, _)) = xml.storage_arguments().find(|it| !self.is_vouched(it.1)) {
            return Err(format!(
                "its `<qemu:commandline>` gives it storage by `{option}`, which nothing proves or \
                 copies; make that a `<disk>`, or if it is the same on every host, list the \
                 option's value in `vouched_servers`"
            ));
        }
        let mut unlisted = xml.exports().filter(|it| !is_within(it.as_ref(), &self.directories));
        unlisted.try_for_each(|it| self.check_server(it))
    }

    /// A device needs no listing, since its path says nothing of who else sees it.
    pub(crate) fn check_shared(&self, path: &Path, is_device: bool) -> Result<(), String> {
        let shown = path.display();
        if is_within(path, &self.local_directories) {
            Err(format!(
                "{shown} is in `local_directories`, but can be neither copied nor compared; \
                 use one in `directories`, or `virsh blockpull` or eject it"
            ))
        } else if is_device || is_within(path, &self.directories) {
            Ok(())
        } else {
            Err(format!(
                "{shown} is in neither `local_directories` nor `directories`, so another host \
                 could have another file there; if it is on this host's own disk, list its directory \
                 in `local_directories` to have it copied. `directories` is only for what every host \
                 mounts from one server"
            ))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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

    fn path_of(source: &Source) -> Result<Option<PathBuf>, Error> {
        match source {
            Source::File(path) | Source::Device(path) => Ok(Some(path.clone())),
            Source::Volume(pool, name) => Ok(Some(format!("/{pool}/{name}").into())),
        }
    }

    fn plan(disk: &str) -> DiskPlan {
        host().plan(&Disk::all_in(&xml(disk)).unwrap(), &[], path_of).unwrap()
    }

    #[test]
    fn a_chain_that_the_xml_lists_below_a_copied_disk_counts() {
        let listed = |disk: &str| {
            let disks = Disk::all_in(&xml(disk)).unwrap();
            host().plan(&disks, &disks, path_of).unwrap()
        };
        for (base, is_compared) in [("/local/base", true), ("/shared/base", false)] {
            let DiskPlan { images, refusal, .. } = listed(&over("/local/a", base));
            let below =
                Vec::from_iter(images[1..].iter().map(|it| it.handling == Handling::Compared));
            assert_eq!((below, refusal), (vec![is_compared], None));
        }
        let chain = over("/local/a", "/elsewhere/base");
        assert!(listed(&chain).refusal.is_some());
        assert!(plan_both(&chain, &xml(&chain)).refusal.is_some());
        let served =
            "<backingStore><source protocol='nbd'><host socket='/a'/></source></backingStore>";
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
            let disks = Disk::all_in(&xml(&disk)).unwrap();
            let refusal = host().plan(&disks, &disks, path_of).unwrap().refusal;
            assert_eq!(refusal.is_none(), moves, "{disk}");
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
            let line =
                String::from_iter(arguments.split(' ').map(|it| format!("<arg value='{it}'/>")));
            let namespace = "http://libvirt.org/schemas/domain/qemu/1.0";
            let xml =
                format!("<domain><commandline xmlns='{namespace}'>{line}</commandline></domain>");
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
        let disks = Disk::all_in(&xml(live)).unwrap();
        host().plan_definition(plan(live), &disks, definition, path_of).unwrap()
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
        let (writer, reader) =
            ("<source file='/local/a'/>", "<source file='/local/a'/><readonly/>");
        let is_parted = |own, other| {
            let others = Disk::all_in(&xml(other)).unwrap();
            plan(own).shared_with(&others, |it| path_of(it).unwrap()).is_some()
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
            let found =
                Vec::from_iter(plan.defined.iter().map(|it| it.handling == Handling::Compared));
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
        let helper =
            "<reservations managed='no'><source type='unix' path='/run/pr'/></reservations>";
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
        let disks = Disk::all_in(&served.replace("<disk>", "<disk type='vhostuser'>")).unwrap();
        assert!(host().plan(&disks, &[], path_of).unwrap().refusal.is_some());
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
                plan.refusal.is_none()
                    && plan.images.last().unwrap().handling == Handling::Compared,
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
}
