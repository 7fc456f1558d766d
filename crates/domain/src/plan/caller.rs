//! The plan for a migration that libvirt's caller has set up in its own way.
//!
//! That caller says which disks are copied and where the others are, so no list of directories counts.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::path::PathBuf;

use decant_api::proxy::Copies;
use decant_libvirt::disks::{Disk, Source};
use decant_libvirt::{Connection, Domain, DomainXml, XmlView};

use super::{Chooser, Defined, DiskPlan, Handling, Located, check_copy_is_confined};
use crate::Libvirt;
use crate::storage::network::destination::renamed;
use crate::storage::network::plan::{NetworkPlan, copy_refused, is_empty_drive, top};
use crate::storage::text;

/// What the caller has asked for: the disks to copy, its XML for the destination, and the definition's fate.
pub type Order<'a> = (&'a Copies, Option<&'a str>, Definition<'a>);

/// An image that the destination must have already.
#[derive(Debug, PartialEq)]
struct Uncopied {
    target: String,
    here: Source,
    there: Source,
    is_written: bool,
}

/// What becomes of the source's definition.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Definition<'a> {
    /// The destination gets none.
    Stays,
    /// The destination gets this one, which the caller has written.
    Replaced(&'a str),
    /// The destination gets it.
    Goes,
}

impl<'a> Definition<'a> {
    /// By the caller's `--persistent` and `--persistent-xml`.
    pub fn of_call(persists: bool, written: Option<&'a str>) -> Self {
        if persists { written.map_or(Self::Goes, Self::Replaced) } else { Self::Stays }
    }

    fn goes(self) -> bool {
        self == Self::Goes
    }

    /// The disks in the definition that the destination gets.
    pub(crate) fn disks(
        self,
        libvirt: &mut Connection,
        domain: &Domain,
    ) -> Result<Vec<Disk>, decant_libvirt::Error> {
        match self {
            Self::Stays => Ok(Vec::new()),
            Self::Replaced(xml) => Disk::all_in(xml),
            Self::Goes => libvirt.disks(domain, true),
        }
    }
}

impl Libvirt {
    /// Works out what the caller's migration does with a domain's disks, or refuses it.
    pub(crate) fn plan_for_caller(
        &self,
        libvirt: &mut Connection,
        domain: &Domain,
        (copies, destination_xml, definition): Order<'_>,
    ) -> Result<DiskPlan, String> {
        let own = libvirt.disks(domain, false).map_err(text)?;
        let defined = match definition.goes() {
            true => libvirt.disks(domain, true).map_err(text)?,
            false => Vec::new(),
        };
        if let Some(xml) = destination_xml.filter(|_| definition.goes()) {
            self.check_definition_fits(domain, xml)?;
        }
        let xml = libvirt.xml(domain, XmlView::Live).map_err(text)?;
        self.check_exports(&DomainXml::parse(&xml).map_err(text)?)?;
        let mut sent = Disk::all_in(destination_xml.unwrap_or(&xml)).map_err(text)?;
        let copies = &without(copies, &own, &self.shared_among(&own, &sent, copies));
        let mut kept = own.iter().filter(|it| !is_copied(it, copies));
        kept.try_for_each(|it| self.check_same_place(it, &sent))?;
        sent.retain(|it| destination_xml.is_some() || is_copied(it, copies));
        local_servers(&own, Some(&sent), &defined, copies)
            .try_for_each(|it| self.check_server(it))?;

        let (mut images, mut network) = (Vec::new(), NetworkPlan::default());
        network.add_defined(&own, &defined);
        for Uncopied { target, here, there, is_written } in uncopied(&own, Some(&sent), copies)? {
            let Some(path) = libvirt.path_of(&here).map_err(text)? else { continue };
            let handling = Handling::for_caller(is_written);
            images.push(Located { target, path, there, handling });
        }
        for disk in own.iter().filter(|it| is_copied(it, copies)) {
            let theirs = sent.iter().find(|it| it.target == disk.target).unwrap_or(disk);
            check_copy_is_confined(theirs)?;
            let Some(there) = theirs.image.clone() else {
                if is_empty_drive(theirs) {
                    continue;
                }
                return Err(copy_refused(&disk.target));
            };
            // A disk on the network has no path here.
            let path = disk.image.as_ref().and_then(|it| libvirt.path_of(it).ok()?);
            let (format, is_top_only) = (theirs.format.clone(), matches!(copies, Copies::Top(_)));
            let handling = Handling::Copied { disk: disk.clone().into(), format, is_top_only };
            let (target, path) = (disk.target.clone(), path.unwrap_or_default());
            images.push(Located { target, path, there, handling });
        }
        let mut defined = only_defined(libvirt, &images, &defined).map_err(text)?;
        if definition.goes()
            && let Some(going) = libvirt.definition(domain).map_err(text)?
        {
            let [live, going] = [&xml, &going].map(|it| DomainXml::parse(it).map_err(text));
            defined.extend(self.plan_defined_state(&live?, &going?)?);
        }
        let (chooser, sizes) = (Chooser::Caller, BTreeMap::new());
        let plan = DiskPlan { chooser, images, defined, network, sizes, refusal: None };
        plan.check_modes(&own)?;
        plan.check_no_sharer(libvirt, domain).map_err(text)??;
        Ok(plan)
    }

    /// The network disks among a caller's `copies` that both hosts share, and the copies that remain.
    /// libvirt would copy each of the former onto itself, over the guest's newer writes.
    pub fn split_copies(
        &self,
        domain: &Domain,
        copies: &Copies,
        destination_xml: Option<&str>,
    ) -> Result<(Vec<String>, Copies), decant_libvirt::Error> {
        let own = self.connect()?.disks(domain, false)?;
        let theirs = destination_xml.map(Disk::all_in).transpose()?.unwrap_or_default();
        let shared = self.shared_among(&own, &theirs, copies);
        let rest = without(copies, &own, &shared);
        Ok((shared, rest))
    }

    /// For a call that copies no disk: fails if its `xml` gives a disk another place.
    pub fn check_same_places(&self, domain: &Domain, xml: &str) -> Result<(), String> {
        let own = self.connect().and_then(|mut it| it.disks(domain, false)).map_err(text)?;
        let sent = Disk::all_in(xml).map_err(text)?;
        own.iter().try_for_each(|it| self.check_same_place(it, &sent))
    }

    fn shared_among(&self, own: &[Disk], theirs: &[Disk], copies: &Copies) -> Vec<String> {
        let is_shared = |disk: &&Disk| {
            let other = theirs.iter().find(|it| it.target == disk.target).unwrap_or(disk);
            is_copied(disk, copies) && self.means_same_image(disk, other)
        };
        own.iter().filter(is_shared).map(|it| it.target.clone()).collect()
    }

    /// On the source, if its definition goes along: fails if that names a disk which the caller's XML
    /// for the destination has elsewhere.
    pub fn check_definition_fits(&self, domain: &Domain, xml: &str) -> Result<(), String> {
        let mut libvirt = self.connect().map_err(text)?;
        let own = libvirt.disks(domain, false).map_err(text)?;
        let defined = libvirt.disks(domain, true).map_err(text)?;
        let theirs = Disk::all_in(xml).map_err(text)?;
        let live = libvirt.xml(domain, XmlView::Live).map_err(text)?;
        check_state_kept(&mut libvirt, domain, &live, xml)?;
        check_paths_kept(&own, &theirs, &defined, |it| libvirt.path_of(it).ok()?)
    }
}

impl Handling {
    /// Each host may have its own base image, or configuration drive.
    pub(crate) fn for_caller(is_written: bool) -> Self {
        if is_written { Self::Shared } else { Self::SharedOrCompared }
    }
}

/// The images of the `defined` disks that the running domain's plan lacks.
fn only_defined(
    libvirt: &mut Connection,
    planned: &[Located],
    defined: &[Disk],
) -> Result<Vec<Defined>, decant_libvirt::Error> {
    let (live, mut images) = (Vec::from_iter(planned.iter().map(|it| &it.path)), Vec::new());
    for disk in defined {
        for source in disk.sources() {
            let Some(path) = libvirt.path_of(source)?.filter(|it| !live.contains(&it)) else {
                continue;
            };
            let handling = Handling::for_caller(disk.writes_to(source));
            let is_open_ended = disk.format == "qcow2" && disk.below.is_empty();
            images.push(Defined { source: source.clone(), path, handling, is_open_ended });
        }
    }
    Ok(images)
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
        if let Some((here, there)) = top(disk).zip(top(other))
            && !is_copied
            && !here.location.is_same_name(&there.location)
        {
            return Err(renamed(&here.location, &there.location));
        }
        // The caller's XML may leave out backing files, which then have the same paths.
        let below = other.below.iter().map(Some).chain(std::iter::repeat(None));
        let top = disk.image.iter().zip(&other.image).filter(|_| !is_copied);
        let below = disk.below.iter().zip(below).map(|(here, there)| (here, there.unwrap_or(here)));
        for (here, there) in top.chain(below.filter(|it| !is_copied || !disk.writes_to(it.0))) {
            let is_written = disk.writes_to(here);
            let (target, here, there) = (disk.target.clone(), here.clone(), there.clone());
            images.push(Uncopied { target, here, there, is_written });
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
        if let Some(path) = disk.sources().filter_map(&mut path_of).find(|it| named.contains(it)) {
            return Err(still_names(&path.display()));
        }
    }
    Ok(())
}

/// As [`check_paths_kept`], for UEFI variables and the like.
fn check_state_kept(
    libvirt: &mut decant_libvirt::Connection,
    domain: &Domain,
    own: &str,
    theirs: &str,
) -> Result<(), String> {
    let Some(defined) = libvirt.definition(domain).map_err(text)? else { return Ok(()) };
    let files = |xml: &str| DomainXml::parse(xml).map(|it| it.state_files()).map_err(text);
    let (own, defined) = (files(own)?, files(&defined)?);
    let left_by = |xml: &str| {
        let theirs = files(xml)?;
        Ok::<_, String>(own.iter().find(|it| defined.contains(it) && !theirs.contains(it)))
    };
    if left_by(theirs)?.is_none() {
        return Ok(());
    }
    // Where the caller's XML has no path, libvirt chooses one before it sends that XML. It cannot be
    // asked while a migration's job is open, and then the XML is taken as it is.
    let left = match libvirt.check_destination_xml(domain, theirs) {
        Err(error) if error.is_invalid() => left_by(theirs)?,
        completed => left_by(&completed.map_err(text)?)?,
    };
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

/// The copies of all but the `shared` disks.
fn without(copies: &Copies, own: &[Disk], shared: &[String]) -> Copies {
    let mut rest = match copies {
        Copies::Whole(named) | Copies::Top(named) if !named.is_empty() => named.clone(),
        _ => {
            let copied = own.iter().filter(|it| is_copied(it, copies) && !is_empty_drive(it));
            copied.map(|it| it.target.clone()).collect()
        }
    };
    rest.retain(|it| !shared.contains(it));
    match copies {
        _ if shared.is_empty() => copies.clone(),
        Copies::Whole(_) if !rest.is_empty() => Copies::Whole(rest),
        Copies::Top(_) if !rest.is_empty() => Copies::Top(rest),
        _ => Copies::None,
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
    fn a_definition_does_not_go_along_if_it_would_read_a_copy_in_its_old_format() {
        let of = |format| disks(&[&format!("<driver type='{format}'/><source file='/a'/>")]);
        let (raw, qcow2) = (of("raw"), of("qcow2"));
        check_paths_kept(&raw, &qcow2, &raw, |_| None).unwrap_err();
        check_paths_kept(&raw, &qcow2, &qcow2, |_| None).unwrap();
        check_paths_kept(&raw, &raw, &raw, |_| None).unwrap();
    }

    #[test]
    fn a_network_disk_gets_another_name_only_by_a_copy_and_in_its_definition_too() {
        for protocol in ["nbd", "rbd", "iscsi", "gluster"] {
            let named = |name| disks(&[&format!("<source protocol='{protocol}' name='{name}'/>")]);
            let (old, new) = (named("old"), named("new"));
            uncopied(&old, Some(&new), &Copies::None).unwrap_err();
            uncopied(&old, Some(&new), &Copies::Whole(vec![])).unwrap();
            check_paths_kept(&old, &new, &old, |_| None).unwrap_err();
            check_paths_kept(&old, &new, &new, |_| None).unwrap();
            check_paths_kept(&old, &old, &old, |_| None).unwrap();
        }
    }

    #[test]
    fn a_shared_network_disk_is_left_out_of_the_copies() {
        let own = disks(&["<source protocol='rbd' name='a'/>", "<source file='/b'/>"]);
        for (asked, made) in [
            (Copies::Whole(vec![]), Copies::Whole(vec!["vdb".into()])),
            (Copies::Top(vec![]), Copies::Top(vec!["vdb".into()])),
            (Copies::Whole(vec!["vda".into()]), Copies::None),
        ] {
            let shared = Libvirt::default().shared_among(&own, &[], &asked);
            assert_eq!(without(&asked, &own, &shared), made);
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
