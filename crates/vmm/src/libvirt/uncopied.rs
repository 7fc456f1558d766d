//! The proof of a domain's disks, for a migration that libvirt's caller has set up in its own way.
//!
//! That caller says which disks are copied and where the others are, so no list of directories counts.

use std::path::PathBuf;

use decant_api::disks::{Expected, Finding, Image, Volume};
use decant_api::proxy::Copies;
use decant_libvirt::Domain;
use decant_libvirt::disks::{Disk, Source};

use super::{Libvirt, find_qemu};
use crate::disks::{Marks, can_grow_on_fuse, find_image, is_unlocked, verify};
use crate::storage::Storage;

/// An image that the destination must have already.
#[derive(Debug, PartialEq)]
struct Uncopied {
    here: Source,
    there: Source,
    is_written: bool,
}

impl Libvirt {
    /// On the source: has the destination [examine](Self::examine_disks) each image that libvirt will
    /// not copy. Says whether the destination could miss the growth of one, and lists the qcow2 files
    /// whose locks do not reach it.
    pub fn prove_uncopied(
        &self,
        domain: &Domain,
        (copies, destination_xml): (&Copies, Option<&str>),
        mut examine: impl FnMut(Vec<Image>) -> Result<Vec<Finding>, String>,
    ) -> Result<(bool, Vec<PathBuf>), String> {
        let mut libvirt = self.connect().map_err(text)?;
        let theirs = destination_xml.map(Disk::all_in).transpose().map_err(text)?;
        let own = libvirt.disks(domain, false).map_err(text)?;
        let qemu = find_qemu(domain).map_err(text)?.ok_or("it has no QEMU")?;
        let (marks, mut all) = (Marks::new(qemu.pid()).map_err(text)?, Vec::new());
        for Uncopied { here, there, is_written } in uncopied(&own, theirs.as_deref(), copies)? {
            let Some(own_path) = libvirt.path_of(&here).map_err(text)? else { continue };
            let (path, volume) = match there {
                Source::File(path) | Source::Device(path) => (path, None),
                Source::Volume(pool, name) => (own_path.clone(), Some(Volume { pool, name })),
            };
            let image = Image { path, volume, unlisted: None, expected: marks.add(&own_path)? };
            all.push((image, own_path, is_written));
        }
        let mut examine = |images: Vec<Image>| match images.len() {
            0 => Ok(Vec::new()),
            count => Some(examine(images)?)
                .filter(|it| it.len() == count)
                .ok_or("the destination did not answer for every image".to_owned()),
        };
        let findings = examine(all.iter().map(|it| it.0.clone()).collect())?;
        let (mut may_miss_growth, mut unlocked, mut compared) = (false, Vec::new(), Vec::new());
        for ((image, own_path, is_written), finding) in all.into_iter().zip(findings) {
            match finding.difference {
                None => {
                    may_miss_growth |= is_written && finding.may_miss_growth;
                    unlocked.extend(finding.is_unlocked.then_some(own_path));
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
        let compared = compared.into_iter().map(hash).collect::<Result<_, String>>()?;
        examine(compared)?
            .into_iter()
            .find_map(|it| it.difference)
            .map_or(Ok((may_miss_growth, unlocked)), Err)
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
        let allowed = Vec::from_iter(sources.filter_map(|it| libvirt.path_of(it).ok().flatten()));
        let mut examine = |Image { path, volume, expected, .. }: &Image| {
            let source = match volume.clone() {
                Some(Volume { pool, name }) => Source::Volume(pool, name),
                None => Source::File(path.clone()),
            };
            let found = libvirt.path_of(&source).map_err(text)?;
            let path = found.ok_or_else(|| format!("{} is on the network here", path.display()))?;
            if arriving.is_some() && !allowed.contains(&path) {
                return Err(format!("{} is no image of the domain here", path.display()));
            }
            verify(&storage, &path, expected, &self.vouched_directories)?;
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

/// `theirs` are the disks in the caller's XML for the destination, if it has one.
fn uncopied(
    own: &[Disk],
    theirs: Option<&[Disk]>,
    copies: &Copies,
) -> Result<Vec<Uncopied>, String> {
    let mut images = Vec::new();
    for disk in own {
        let is_copied = match copies {
            Copies::None => false,
            Copies::Whole(named) | Copies::Top(named) if named.is_empty() => {
                disk.is_writable && !disk.is_shareable
            }
            Copies::Whole(named) | Copies::Top(named) => named.contains(&disk.target),
        };
        if is_copied && matches!(copies, Copies::Whole(_)) {
            continue;
        }
        let other =
            theirs.into_iter().flatten().find(|it| it.target == disk.target).unwrap_or(disk);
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

fn text(error: impl ToString) -> String {
    error.to_string()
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
    fn l6_all_that_libvirt_does_not_copy_is_proven() {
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
    fn l6_an_image_is_looked_for_where_the_callers_xml_has_it() {
        let own = disks(&["<source file='/a'/><backingStore><source file='/b'/></backingStore>"]);
        assert_eq!(paths(&own, Some(&disks(&["<source file='/c'/>"])), &Copies::None), "/c!/b");
        let network = disks(&["<source protocol='rbd' name='a'/>"]);
        uncopied(&own, Some(&network), &Copies::None).unwrap_err();
        uncopied(&network, Some(&own), &Copies::None).unwrap_err();
        uncopied(&own, Some(&network), &Copies::Whole(vec![])).unwrap();
    }
}
