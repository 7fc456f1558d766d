//! The proof of a domain's disks, for a migration that libvirt's caller has set up in its own way.
//!
//! That caller says which disks are copied and where the others are, so no list of directories counts.

use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use decant_api::disks::{Expected, Finding, Image};
use decant_api::proxy::Copies;
use decant_libvirt::disks::{Disk, Source};
use decant_libvirt::{Domain, DomainXml, XmlView};
use decant_vmm::disks::{Marks, can_grow_on_fuse, find_image, is_unlocked, verify};
use decant_vmm::storage::Storage;

use crate::disks::arriving::locate;
use crate::disks::descriptors::readable_files;
use crate::disks::left_behind::note_departure;
use crate::disks::marking::{Purpose, check_fit_to_leave, image, text, vacant};
use crate::disks::open_images::check_not_swapped;
use crate::disks::qemu_img;
use crate::disks::users::{chain_below, check_no_writer};
use crate::{Libvirt, find_qemu};

/// What the caller has asked for: the disks to copy, its XML for the destination, and the definition's fate.
type Order<'a> = (&'a Copies, Option<&'a str>, Definition);

/// The images that the destination has found to be the source's.
struct Examined {
    marks: Marks,
    /// Those that QEMU will open.
    images: Vec<Image>,
    may_miss_growth: bool,
    unlocked: Vec<PathBuf>,
}

/// An image that the destination must have already.
#[derive(Debug, PartialEq)]
struct Uncopied {
    here: Source,
    there: Source,
    is_written: bool,
}

/// What becomes of the source's definition.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Definition {
    /// The destination gets none, or one that the caller has written.
    Stays,
    /// The destination gets it.
    Goes,
    /// The destination gets it, but answers only for the images of the domain that it has prepared.
    GoesUnproven,
}

impl Libvirt {
    /// On the source: has the destination [examine](Self::examine_disks) each image that libvirt will
    /// not copy. Says whether the destination could miss the growth of one, and lists the qcow2 files
    /// whose locks do not reach it.
    pub fn prove_uncopied(
        &self,
        domain: &Domain,
        order: Order<'_>,
        examine: impl FnMut(Vec<Image>) -> Result<Vec<Finding>, String>,
    ) -> Result<(bool, Vec<PathBuf>), String> {
        self.examine_uncopied(domain, order, examine).map(|it| (it.may_miss_growth, it.unlocked))
    }

    /// As [`Self::mark_disks`], for a caller's migration that decant makes itself. `examine` settles
    /// which of the images that are only read are shared, and which are each host's own.
    pub fn mark_for_caller(
        &self,
        domain: &Domain,
        order @ (copies, destination_xml, _): Order<'_>,
        examine: impl FnMut(Vec<Image>) -> Result<Vec<Finding>, String>,
    ) -> Result<(Marks, Vec<Image>), String> {
        let Examined { marks, mut images, .. } = self.examine_uncopied(domain, order, examine)?;
        let qemu = find_qemu(domain).map_err(text)?.ok_or("it has no QEMU")?;
        check_fit_to_leave(qemu.pid(), Purpose::Move).map_err(text)?;
        let mut libvirt = self.connect().map_err(text)?;
        let theirs = destination_xml.map(Disk::all_in).transpose().map_err(text)?;
        let own = libvirt.disks(domain, false).map_err(text)?;
        for disk in own.iter().filter(|it| is_copied(it, copies)) {
            let other = theirs.iter().flatten().find(|it| it.target == disk.target).unwrap_or(disk);
            let Some(there) = other.image.clone() else { continue };
            let here = disk.image.as_ref().and_then(|it| libvirt.path_of(it).ok()?);
            let thin_bytes = match (&here, copies) {
                _ if other.format != "qcow2" => None,
                (Some(path), Copies::Top(_)) => path.metadata().ok().map(|it| it.blocks() * 512),
                (Some(path), _) => qemu_img::measure(path, &disk.format).ok(),
                (None, _) => None,
            };
            let expected = vacant((&mut libvirt, domain), other, thin_bytes).map_err(text)?;
            images.push(image_at(there, here.unwrap_or_default(), expected));
        }
        Ok((marks, images))
    }

    fn examine_uncopied(
        &self,
        domain: &Domain,
        (copies, destination_xml, definition): Order<'_>,
        mut examine: impl FnMut(Vec<Image>) -> Result<Vec<Finding>, String>,
    ) -> Result<Examined, String> {
        // What the caller's migration leaves on this host is the caller's to clear up.
        note_departure(domain, &[]);
        let mut libvirt = self.connect().map_err(text)?;
        let theirs = destination_xml.map(Disk::all_in).transpose().map_err(text)?;
        let own = libvirt.disks(domain, false).map_err(text)?;
        let defined = match definition {
            Definition::Stays => Vec::new(),
            _ => libvirt.disks(domain, true).map_err(text)?,
        };
        if let Some(theirs) = &theirs {
            check_paths_kept(&own, theirs, &defined, |it| libvirt.path_of(it).ok()?)?;
        }
        let xml = libvirt.xml(domain, XmlView::Live).map_err(text)?;
        if let Some(theirs) = destination_xml.filter(|_| definition != Definition::Stays) {
            check_state_kept(domain, &xml, theirs, libvirt.definition(domain).map_err(text)?)?;
        }
        self.check_exports(&DomainXml::parse(&xml).map_err(text)?)?;
        let mut copied = Disk::all_in(&xml).map_err(text)?;
        copied.retain(|it| is_copied(it, copies));
        let sent = theirs.unwrap_or(copied);
        local_servers(&own, Some(&sent), &defined, copies)
            .try_for_each(|it| self.check_server(it))?;
        check_not_swapped(&mut libvirt, domain)?;
        let qemu = find_qemu(domain).map_err(text)?.ok_or("it has no QEMU")?;
        let (marks, mut all) = (Marks::new(qemu.pid()).map_err(text)?, Vec::new());
        for Uncopied { here, there, is_written } in uncopied(&own, Some(&sent), copies)? {
            let Some(own_path) = libvirt.path_of(&here).map_err(text)? else { continue };
            all.push((
                image_at(there, own_path.clone(), marks.add(&own_path)?),
                own_path,
                is_written,
            ));
        }
        for file in self.unlisted_storage(&marks.storage, &mut libvirt, (domain, qemu.pid()))? {
            let (path, source) = (file.path.clone(), Source::File(file.path.clone()));
            all.push((image(path, source, marks.add(&file.path)?), file.path, file.is_writable));
        }
        let live = own.iter().flat_map(Disk::sources).filter_map(|it| libvirt.path_of(it).ok()?);
        let (live, mut unopened) = (Vec::from_iter(live), Vec::new());
        for disk in &defined {
            let mut sources = Vec::from_iter(disk.sources().cloned());
            if let ([top], "qcow2") = (&*sources, &*disk.format)
                && let Some(top) = libvirt.path_of(top).map_err(text)?
                && !live.contains(&top)
            {
                let chain = chain_below(&marks.storage, &top).map_err(text)?;
                sources.extend(chain.into_iter().map(Source::File));
            }
            for source in &sources {
                let path = libvirt.path_of(source).map_err(text)?;
                let Some(path) = path.filter(|it| !live.contains(it)) else { continue };
                let Some(expected) = marks.add_unopened(&path, false)? else { continue };
                let is_written = disk.writes_to(source);
                if definition == Definition::Goes {
                    let image = image(path, source.clone(), expected);
                    unopened.push((Image { only_defined: true, ..image }, is_written));
                } else if is_written {
                    return Err(format!(
                        "only its definition has {}; migrate it with `--p2p`, by TCP, TLS or ssh",
                        path.display()
                    ));
                }
            }
        }
        let mut examine = |images: Vec<Image>| match images.len() {
            0 => Ok(Vec::new()),
            count => Some(examine(images)?)
                .filter(|it| it.len() == count)
                .ok_or("the destination did not answer for every image".to_owned()),
        };
        let findings = examine(unopened.iter().map(|it| it.0.clone()).collect())?;
        for ((image, is_written), finding) in unopened.into_iter().zip(findings) {
            let mut difference = finding.difference;
            if difference.is_some()
                && !is_written
                && !matches!(image.expected, Expected::Device { .. })
                && let Some(expected) = marks.add_unopened(&image.path, true)?
            {
                difference = examine(vec![Image { expected, ..image }])?.remove(0).difference;
            }
            difference.map_or(Ok(()), |why| Err(format!("in its definition, {why}")))?;
        }
        let findings = examine(all.iter().map(|it| it.0.clone()).collect())?;
        let (mut may_miss_growth, mut unlocked) = (false, Vec::new());
        let (mut images, mut compared) = (Vec::new(), Vec::new());
        for ((image, own_path, is_written), finding) in all.into_iter().zip(findings) {
            match finding.difference {
                None => {
                    may_miss_growth |= is_written && finding.may_miss_growth;
                    unlocked.extend(finding.is_unlocked.then_some(own_path));
                    images.push(image);
                }
                Some(why) if is_written || matches!(image.expected, Expected::Device { .. }) => {
                    return Err(why);
                }
                // Each host may have its own base image, or configuration drive.
                Some(_) => compared.push((image, own_path)),
            }
        }
        let hash =
            |(image, path): (Image, PathBuf)| Ok(Image { expected: marks.hash(&path)?, ..image });
        let compared: Vec<_> = compared.into_iter().map(hash).collect::<Result<_, String>>()?;
        if let Some(why) = examine(compared.clone())?.into_iter().find_map(|it| it.difference) {
            return Err(why);
        }
        images.extend(compared);
        Ok(Examined { marks, images, may_miss_growth, unlocked })
    }

    /// On the source, if its definition goes along: fails if that names a disk which the caller's XML
    /// for the destination has elsewhere.
    pub fn check_definition_fits(&self, domain: &Domain, xml: &str) -> Result<(), String> {
        let mut libvirt = self.connect().map_err(text)?;
        let own = libvirt.disks(domain, false).map_err(text)?;
        let defined = libvirt.disks(domain, true).map_err(text)?;
        let theirs = Disk::all_in(xml).map_err(text)?;
        let live = libvirt.xml(domain, XmlView::Live).map_err(text)?;
        check_state_kept(domain, &live, xml, libvirt.definition(domain).map_err(text)?)?;
        check_paths_kept(&own, &theirs, &defined, |it| libvirt.path_of(it).ok()?)
    }

    /// On the destination: compares each image with its source's. If `arriving` is set, it looks only
    /// at those of that domain.
    pub fn examine_disks(
        &self,
        images: &[Image],
        arriving: Option<&Domain>,
    ) -> Result<Vec<Finding>, String> {
        let (storage, mut libvirt) =
            (Storage::spawn().map_err(text)?, self.connect().map_err(text)?);
        let disks = arriving.map(|it| libvirt.disks(it, false)).transpose().map_err(text)?;
        let sources = disks.iter().flatten().flat_map(Disk::sources);
        let mut allowed = Vec::from_iter(sources.filter_map(|it| libvirt.path_of(it).ok()?));
        if let Some(qemu) = arriving.map(find_qemu).transpose().map_err(text)?.flatten() {
            let open = readable_files(&storage, qemu.pid()).map_err(text)?;
            allowed.extend(open.into_iter().map(|it| it.path));
        }
        let mut examine = |image @ Image { expected, .. }: &Image| {
            let path = locate(&mut libvirt, image)?;
            if arriving.is_some() && !allowed.contains(&path) {
                return Err(format!("{} is no image of the domain here", path.display()));
            }
            verify(&storage, &path, expected, &self.vouched_directories)?;
            check_no_writer(&storage, &mut libvirt, arriving, &path, expected)?;
            let (file, stat) = find_image(&storage, &path).map_err(text)?;
            Ok(Finding {
                difference: None,
                may_miss_growth: can_grow_on_fuse(&storage, file, &stat).map_err(text)?,
                is_unlocked: is_unlocked(&storage, &path, expected)?,
            })
        };
        let refusal =
            |why| Finding { difference: Some(why), may_miss_growth: false, is_unlocked: false };
        Ok(images.iter().map(|it| examine(it).unwrap_or_else(refusal)).collect())
    }
}

/// An image that the destination has at `there`. A volume's path is for messages only.
fn image_at(there: Source, here: PathBuf, expected: Expected) -> Image {
    match &there {
        Source::File(path) | Source::Device(path) => image(path.clone(), there, expected),
        Source::Volume(..) => image(here, there, expected),
    }
}

/// `theirs` are the disks in the XML that the destination gets. One that they lack is as here.
fn uncopied(
    own: &[Disk],
    theirs: Option<&[Disk]>,
    copies: &Copies,
) -> Result<Vec<Uncopied>, String> {
    let mut images = Vec::new();
    for disk in own {
        let is_copied = is_copied(disk, copies);
        let other = theirs.into_iter().flatten().find(|it| it.target == disk.target);
        // A whole copy needs no backing file, but the destination opens those that its XML lists.
        let lists_chain = other.is_some_and(|it| it.below.iter().any(|it| disk.below.contains(it)));
        if is_copied && matches!(copies, Copies::Whole(_)) && !lists_chain {
            continue;
        }
        let other = other.unwrap_or(disk);
        if !is_copied && disk.is_writable && disk.image.is_some() != other.image.is_some() {
            return Err(format!(
                "only one host would reach {} by a network protocol, so nothing shows that both \
                 have the same disk; give both the same kind of source, or have it copied",
                disk.target
            ));
        }
        // The caller's XML may leave out backing files, which then have the same paths.
        let below = other.below.iter().map(Some).chain(std::iter::repeat(None));
        let top = disk.image.iter().zip(&other.image).filter(|_| !is_copied);
        let below = disk.below.iter().zip(below).map(|(here, there)| (here, there.unwrap_or(here)));
        for (here, there) in top.chain(below.filter(|it| !is_copied || !disk.writes_to(it.0))) {
            let is_written = disk.writes_to(here);
            images.push(Uncopied { here: here.clone(), there: there.clone(), is_written });
        }
    }
    Ok(images)
}

/// A disk is proven, or copied, only where the caller's XML has it. The next start would look for it
/// where the definition does.
fn check_paths_kept(
    own: &[Disk],
    theirs: &[Disk],
    defined: &[Disk],
    mut path_of: impl FnMut(&Source) -> Option<PathBuf>,
) -> Result<(), String> {
    let named = Vec::from_iter(defined.iter().flat_map(Disk::sources).filter_map(&mut path_of));
    for disk in own {
        let Some(other) = theirs.iter().find(|it| it.target == disk.target) else { continue };
        // The caller's XML may leave out backing files, which then have the same paths.
        if other.image == disk.image && other.below.iter().all(|it| disk.below.contains(it)) {
            continue;
        }
        if let Some(path) = disk.sources().filter_map(&mut path_of).find(|it| named.contains(it)) {
            return Err(format!(
                "the XML for the destination gives {} other images, but the definition that would \
                 go along still names {}; pass `--persistent-xml` too",
                disk.target,
                path.display()
            ));
        }
    }
    Ok(())
}

/// Likewise for UEFI variables and the like. Where the caller's XML has no path, libvirt chooses its default.
fn check_state_kept(
    domain: &Domain,
    own: &str,
    theirs: &str,
    defined: Option<String>,
) -> Result<(), String> {
    let Some(defined) = defined else { return Ok(()) };
    let files = |xml: &str| DomainXml::parse(xml).map(|it| it.state_files()).map_err(text);
    let (own, theirs, defined) = (files(own)?, files(theirs)?, files(&defined)?);
    let has_new_path = theirs.iter().any(|it| !own.contains(it));
    let default = PathBuf::from(format!("/var/lib/libvirt/qemu/nvram/{}_VARS", domain.name));
    let is_chosen_again = |it: &PathBuf| !has_new_path && it.with_extension("") == default;
    let left =
        own.iter().find(|it| defined.contains(it) && !theirs.contains(it) && !is_chosen_again(it));
    left.map_or(Ok(()), |path| {
        Err(format!(
            "the XML for the destination has another path for {}, but the definition that would go \
             along still names that; pass `--persistent-xml` too",
            path.display()
        ))
    })
}

fn is_copied(disk: &Disk, copies: &Copies) -> bool {
    match copies {
        Copies::None => false,
        Copies::Whole(named) | Copies::Top(named) if named.is_empty() => {
            disk.is_writable && !disk.is_shareable
        }
        Copies::Whole(named) | Copies::Top(named) => named.contains(&disk.target),
    }
}

/// The addresses at which either host's own daemon would have to serve the same disk as the other's.
fn local_servers<'a>(
    own: &'a [Disk],
    theirs: Option<&'a [Disk]>,
    defined: &'a [Disk],
    copies: &'a Copies,
) -> impl Iterator<Item = &'a String> {
    let is_copied_whole = move |disk: &Disk| {
        let mut same = own.iter().filter(|it| it.target == disk.target);
        matches!(copies, Copies::Whole(_)) && same.any(|it| is_copied(it, copies))
    };
    let disks = own.iter().chain(theirs.into_iter().flatten()).chain(defined);
    let uncopied = disks.filter(move |it| !is_copied_whole(it)).flat_map(|it| &it.local_servers);
    // The destination opens a chain that its XML lists, even below a whole copy.
    let listed = theirs.into_iter().flatten().filter(|it| it.image.is_some());
    uncopied.chain(listed.flat_map(|it| &it.local_servers))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn disks(disks: &[&str]) -> Vec<Disk> {
        let disk = |(it, dev)| format!("<disk><target dev='vd{dev}'/>{it}</disk>");
        let disks = String::from_iter(disks.iter().zip('a'..).map(disk));
        Disk::all_in(&format!("<domain><devices>{disks}</devices></domain>")).unwrap()
    }

    fn paths(own: &[Disk], theirs: Option<&[Disk]>, copies: &Copies) -> String {
        let show = |it: Uncopied| match it.there {
            Source::File(path) => {
                format!("{}{}", path.display(), if it.is_written { "!" } else { "" })
            }
            other => panic!("{other:?}"),
        };
        uncopied(own, theirs, copies).unwrap().into_iter().map(show).collect()
    }

    #[test]
    fn all_that_libvirt_does_not_copy_is_proven() {
        let own = disks(&[
            "<source file='/top'/><backingStore><source file='/base'/></backingStore>",
            "<source file='/iso'/><readonly/>",
            "<source file='/both'/><shareable/>",
            "<source protocol='rbd' name='a'/>",
            "<source file='/volume'/>",
        ]);
        for (copies, proven) in [
            (Copies::None, "/top!/base/iso/both!/volume!"),
            (Copies::Whole(vec![]), "/iso/both!"),
            (Copies::Top(vec![]), "/base/iso/both!"),
            (Copies::Top(vec!["vda".into()]), "/base/iso/both!/volume!"),
        ] {
            assert_eq!(paths(&own, None, &copies), proven, "{copies:?}");
        }
    }

    #[test]
    fn a_definition_does_not_go_along_if_it_names_a_disk_that_the_caller_puts_elsewhere() {
        let over = |base| {
            format!("<source file='/p/a'/><backingStore><source file='{base}'/></backingStore>")
        };
        let (top, other, chain) = ("<source file='/p/a'/>", "<source file='/c'/>", over("/b"));
        let path_of = |source: &Source| match source {
            Source::File(path) | Source::Device(path) => Some(path.clone()),
            Source::Volume(pool, name) => Some(format!("/{pool}/{name}").into()),
        };
        for (theirs, defined, goes) in [
            (other, top, false),
            (other, "<source pool='p' volume='a'/>", false),
            (&over("/c"), top, false),
            ("<source protocol='rbd' name='a'/>", top, false),
            (top, top, true),
            (&chain, top, true),
            (other, other, true),
        ] {
            let [own, there, next] = [&*chain, theirs, defined].map(|it| disks(&[it]));
            let checked = check_paths_kept(&own, &there, &next, path_of);
            assert_eq!(checked.is_ok(), goes, "{theirs} {defined}");
        }
    }

    #[test]
    fn a_chain_that_the_xml_lists_below_a_whole_copy_is_proven() {
        let own = disks(&["<source file='/a'/><backingStore><source file='/b'/></backingStore>"]);
        let whole = Copies::Whole(vec![]);
        assert_eq!(paths(&own, Some(&own), &whole), "/b");
        assert_eq!(paths(&own, Some(&disks(&["<source file='/a'/>"])), &whole), "");
    }

    #[test]
    fn a_server_on_either_host_counts_unless_its_disk_is_copied() {
        let at = |host| disks(&[&format!("<source protocol='nbd'><host name='{host}'/></source>")]);
        let (near, far) = (at("localhost"), at("san"));
        let count = |own, theirs, copies| local_servers(own, theirs, &[], copies).count();
        let whole = Copies::Whole(vec![]);
        assert_eq!(count(&near, None, &Copies::None), 1);
        assert_eq!(count(&far, Some(&near), &Copies::None), 1);
        assert_eq!(count(&far, None, &Copies::None), 0);
        assert_eq!(count(&near, Some(&near), &whole), 0);
    }

    #[test]
    fn an_image_is_looked_for_where_the_callers_xml_has_it() {
        let own = disks(&["<source file='/a'/><backingStore><source file='/b'/></backingStore>"]);
        assert_eq!(paths(&own, Some(&disks(&["<source file='/c'/>"])), &Copies::None), "/c!/b");
        let network = disks(&["<source protocol='rbd' name='a'/>"]);
        uncopied(&own, Some(&network), &Copies::None).unwrap_err();
        uncopied(&network, Some(&own), &Copies::None).unwrap_err();
        uncopied(&own, Some(&network), &Copies::Whole(vec![])).unwrap();
    }
}
