//! The one plan of a domain's disks, whoever orders its move. Nothing here does I/O.

use std::fmt::Display;
use std::iter::repeat;
use std::path::PathBuf;

use decant_api::proxy::Copies;
use decant_libvirt::disks::{Disk, Source};
use decant_libvirt::files::Role;
use decant_libvirt::{DomainXml, Error};
use decant_vmm::disks::is_within;

use super::facts::Facts;
use super::{Chooser, Defined, DiskPlan, Handling, Located, Wishes};
use crate::Libvirt;
use crate::storage::network::destination::renamed;
use crate::storage::network::plan::{copy_refused, is_empty_drive, top};

/// How much of a disk a move copies.
#[derive(Clone, Copy, PartialEq)]
enum Extent {
    Nothing,
    /// Its own image, without its backing files.
    Top,
    /// All that the guest sees.
    Whole,
}

impl Libvirt {
    /// What a move does with a domain's disks. It fails only on XML that cannot be read.
    pub(crate) fn plan(&self, facts: &Facts, wishes: Wishes<'_>) -> Result<DiskPlan, Error> {
        let mut plan = DiskPlan::new(wishes.copies.map_or(Chooser::Decant, |_| Chooser::Caller));
        let xml = DomainXml::parse(&facts.xml)?;
        let definition = facts.definition.as_deref().map(DomainXml::parse).transpose()?;
        if let Some((sent, definition)) = wishes.destination_xml.zip(definition.as_ref()) {
            plan.require(check_state_kept(&xml, &DomainXml::parse(sent)?, definition));
            plan.require(check_paths_kept(facts));
        }
        for disk in &facts.live {
            self.plan_disk(&mut plan, facts, disk, self.extent(facts, disk, wishes.copies));
        }
        plan.require(check_modes(&plan, &facts.live));
        plan.require(self.check_exports(&xml));
        if let Some(definition) = definition {
            let checked = self.plan_definition(&mut plan, facts, &definition);
            plan.require(checked.map_err(|why| format!("in its definition, {why}")));
        }
        Ok(plan)
    }

    fn extent(&self, facts: &Facts, disk: &Disk, copies: Option<&Copies>) -> Extent {
        let path = disk.image.as_ref().and_then(|image| facts.path_of(image));
        let is_local = path.is_some_and(|path| is_within(&path, &self.local_directories));
        match copies {
            None if is_local && disk.is_writable => Extent::Whole,
            Some(copies) if Facts::is_asked_for(disk, copies) && !facts.is_same_image(disk) => {
                if matches!(copies, Copies::Top(_)) { Extent::Top } else { Extent::Whole }
            }
            _ => Extent::Nothing,
        }
    }

    fn plan_disk(&self, plan: &mut DiskPlan, facts: &Facts, disk: &Disk, extent: Extent) {
        let (target, sent) = (&disk.target, facts.sent_for(disk));
        let theirs = sent.unwrap_or(disk);
        let mut uncopied = Vec::new();
        if extent == Extent::Nothing {
            plan.require(self.check_same_place(disk, theirs, facts.is_same_image(disk)));
            plan.require(check_same_source(disk, theirs));
            uncopied.extend(disk.image.iter().zip(&theirs.image));
        } else if let Some(there) = theirs.image.clone() {
            plan.require(check_copy_is_confined(theirs));
            let path = disk.image.as_ref().and_then(|image| facts.path_of(image));
            let (format, is_top_only) = (theirs.format.clone(), extent == Extent::Top);
            let handling = Handling::Copied { disk: disk.clone().into(), format, is_top_only };
            let (target, path) = (target.clone(), path.unwrap_or_default());
            plan.images.push(Located { target, path, there, handling });
        } else if !is_empty_drive(theirs) {
            plan.require(Err(copy_refused(target)));
        }

        // A whole copy needs no backing file, but the destination opens those that its XML lists.
        let needs_chain =
            extent != Extent::Whole || sent.is_some_and(|sent| shares_chain(sent, disk));
        if needs_chain {
            // That XML may leave out backing files, which then have the same paths.
            let below = disk.below.iter().zip(theirs.below.iter().map(Some).chain(repeat(None)));
            let below =
                below.filter(|(here, _)| extent == Extent::Nothing || !disk.writes_to(here));
            uncopied.extend(below.map(|(here, there)| (here, there.unwrap_or(here))));
        }
        for (here, there) in uncopied {
            let Some(path) = facts.path_of(here) else { continue };
            let (handling, allowed) =
                self.handle(plan.chooser, (here, &path), disk.writes_to(here));
            plan.require(allowed);
            plan.images.push(Located {
                target: target.clone(),
                path,
                there: there.clone(),
                handling,
            });
        }

        // Either host's own daemon would have to serve the same disk as the other's.
        let own_servers = disk.local_servers.iter().filter(|_| needs_chain);
        let sent = sent.filter(|sent| extent != Extent::Whole || sent.image.is_some());
        for server in own_servers.chain(sent.into_iter().flat_map(|sent| &sent.local_servers)) {
            plan.require(self.check_server(server));
        }
    }

    /// Adds what the definition names and the running domain lacks. No migration copies that.
    fn plan_definition(
        &self,
        plan: &mut DiskPlan,
        facts: &Facts,
        xml: &DomainXml<'_>,
    ) -> Result<(), String> {
        let file = |path: PathBuf, handling| Defined {
            source: Source::File(path.clone()),
            path,
            handling,
            is_open_ended: false,
        };
        // The move proves each network disk where the XML for the destination has it.
        plan.network.add_defined(&[&*facts.live, &facts.sent].concat(), &facts.defined);
        let mut checks = vec![self.check_exports(xml)];
        for path in &facts.uncarried_state {
            plan.defined.push(file(path.clone(), Handling::Shared));
            checks.push(is_within(path, &self.directories).then_some(()).ok_or_else(|| {
                format!(
                    "the TPM state or UEFI variables in {} would be left behind, since the running \
                     domain does not have them; restart it as it is defined",
                    path.display()
                )
            }));
        }
        for disk in &facts.defined {
            let is_live =
                |server| facts.live.iter().any(|live| live.local_servers.contains(server));
            let servers = disk.local_servers.iter().filter(|server| !is_live(server));
            checks.extend(servers.map(|server| self.check_server(server)));
            for source in disk.sources() {
                let is_new = |path: &PathBuf| plan.images.iter().all(|image| image.path != *path);
                let Some(path) = facts.path_of(source).filter(is_new) else { continue };
                let (handling, allowed) =
                    self.handle(plan.chooser, (source, &path), disk.writes_to(source));
                checks.push(allowed.map_err(|why| match is_within(&path, &self.local_directories) {
                    true => format!(
                        "{} is in `local_directories`, and would be left behind, since the running \
                         domain does not have it; attach it with `--live`, or detach it with `--config`",
                        path.display()
                    ),
                    false => why,
                }));
                let is_open_ended = disk.format == "qcow2" && disk.below.is_empty();
                plan.defined.push(Defined {
                    source: source.clone(),
                    path,
                    handling,
                    is_open_ended,
                });
            }
        }
        if plan.chooser == Chooser::Decant {
            // A kernel, an initrd or firmware.
            let read =
                xml.files().into_iter().filter(|file| file.role == Role::Plain && !file.is_written);
            let local = read.filter(|file| is_within(&file.path, &self.local_directories));
            plan.defined.extend(local.map(|local| file(local.path, Handling::Compared)));
        }
        checks.into_iter().collect()
    }
}

/// Whether the disk that is `sent` lists any of the images below this host's `own`.
fn shares_chain(sent: &Disk, own: &Disk) -> bool {
    let is_served = |server| sent.image.is_some() && own.local_servers.contains(server);
    sent.below.iter().any(|image| own.below.contains(image))
        || sent.local_servers.iter().any(is_served)
}

/// For a disk that is not copied: fails unless a proof can show that `theirs` is the same.
fn check_same_source(own: &Disk, theirs: &Disk) -> Result<(), String> {
    if own.is_writable && own.image.is_some() != theirs.image.is_some() {
        return Err(format!(
            "only one host would reach {} by a network protocol, so nothing shows that both \
             have the same disk; give both the same kind of source, or have it copied",
            own.target
        ));
    }
    match top(own).zip(top(theirs)).map(|(here, there)| (&here.location, &there.location)) {
        Some((here, there)) if !here.is_same_name(there) => Err(renamed(here, there)),
        _ => Ok(()),
    }
}

/// Fails if one of the domain's `disks` is used in a way that rules out its handling, whoever chose that.
fn check_modes(plan: &DiskPlan, disks: &[Disk]) -> Result<(), String> {
    let remedy = match plan.chooser {
        Chooser::Decant => "use one in `directories`, and not in `local_directories`",
        Chooser::Caller => "put it on shared storage, and leave it out of `--migrate-disks`",
    };
    for disk @ Disk { target, .. } in disks {
        let is_copied = plan.copied().any(|it| it == target);
        if disk.is_writable && disk.ignores_flushes && !is_copied {
            return Err(format!(
                "its disk {target} has `cache='unsafe'`, so nothing can make sure that the \
                 guest's writes have left this host; restart it with another cache mode"
            ));
        } else if !disk.is_emulated && is_copied {
            return Err(format!(
                "its disk {target} is passed through to the guest, as `device='lun'` is, so QEMU \
                 does not see its writes and a copy would miss them; restart it with \
                 `device='disk'`, or {remedy}"
            ));
        } else if disk.is_shareable && is_copied {
            return Err(format!(
                "its disk {target} is `<shareable/>`, so a copy would part it from the other \
                 domains that have it; {remedy}"
            ));
        } else if disk.has_encrypted_base
            && !disk.is_encrypted
            && is_copied
            && plan.chooser == Chooser::Decant
        {
            return Err(format!(
                "its disk {target} is not encrypted, so a copy would have the data of its \
                 encrypted backing file in the clear; {remedy}"
            ));
        }
    }
    // A disk on the network has no path.
    let files = plan.images.iter().filter(|it| it.path.is_absolute());
    let has_twin =
        |one: &&Located| files.clone().any(|it| it.path == one.path && it.target != one.target);
    files.clone().filter(|it| it.is_copied()).find(has_twin).map_or(Ok(()), |it| {
        let path = it.path.display();
        Err(format!("two of its disks are in {path}, and a copy makes a file for each; {remedy}"))
    })
}

/// Fails unless a copy of the disk, as the XML for the destination has it, would land in its image alone,
/// with any header at the start of that. Only that image is proven not to hold anyone's data.
fn check_copy_is_confined(
    Disk { target, format, has_data_file, offset, .. }: &Disk,
) -> Result<(), String> {
    let obstacle = match (has_data_file, offset) {
        (true, _) => "has a `<dataStore>`, which a copy would overwrite",
        (_, 1..) if format != "raw" => "is a slice that holds an image which is not raw",
        _ => return Ok(()),
    };
    Err(format!(
        "its disk {target} cannot be copied, since it {obstacle}; put all its files on shared storage, \
         or make one plain image of it with `virsh blockcopy`"
    ))
}

/// A disk is proven, or copied, only where the caller's XML has it. The next start would look for it
/// where the definition does.
fn check_paths_kept(facts: &Facts) -> Result<(), String> {
    let (defined, path_of) = (&facts.defined, |source| facts.path_of(source));
    let named = Vec::from_iter(defined.iter().flat_map(Disk::sources).filter_map(path_of));
    for disk in &facts.live {
        let Some(other) = facts.sent_for(disk) else { continue };
        let still_names = |image: &dyn Display| {
            format!(
                "the XML for the destination gives {} other images, but the definition that would \
                 go along still names {image}; pass `--persistent-xml` too",
                disk.target
            )
        };
        if let Some(here) = top(disk).map(|it| &it.location)
            && top(other).is_none_or(|it| it.location != *here)
            && defined.iter().flat_map(|it| &it.on_network).any(|it| it.location == *here)
        {
            return Err(still_names(here));
        }
        let layout = |it: &Disk| (it.format.clone(), it.is_encrypted, it.offset);
        let is_here = |it: &&Disk| {
            it.image.is_some() && it.image == other.image
                || top(it).zip(top(other)).is_some_and(|(a, b)| a.location == b.location)
        };
        if layout(other) != layout(disk)
            && defined.iter().filter(is_here).any(|it| layout(it) != layout(other))
        {
            return Err(format!(
                "the XML for the destination gives {}'s image another format, encryption or slice \
                 than the definition that would go along; pass `--persistent-xml` too",
                disk.target
            ));
        }
        // The caller's XML may leave out backing files, which then have the same paths.
        if other.image == disk.image && other.below.iter().all(|it| disk.below.contains(it)) {
            continue;
        }
        if let Some(path) = disk.sources().filter_map(path_of).find(|it| named.contains(it)) {
            return Err(still_names(&path.display()));
        }
    }
    Ok(())
}

/// As [`check_paths_kept`], for UEFI variables and the like.
fn check_state_kept(
    own: &DomainXml<'_>,
    sent: &DomainXml<'_>,
    definition: &DomainXml<'_>,
) -> Result<(), String> {
    let (sent, defined) = (sent.state_files(), definition.state_files());
    let left =
        own.state_files().into_iter().find(|path| defined.contains(path) && !sent.contains(path));
    left.map_or(Ok(()), |path| {
        Err(format!(
            "the XML for the destination has another path for {}, but the definition that would go \
             along still names that; pass `--persistent-xml` too",
            path.display()
        ))
    })
}
