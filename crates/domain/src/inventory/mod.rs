//! What each of a host's domains has there. Every check that a move takes nothing of another domain's
//! reads this one list.

pub(crate) mod descriptors;
pub(crate) mod file_conflicts;
pub(crate) mod local_files;
pub(crate) mod open_images;
pub(crate) mod real_paths;
pub(crate) mod users;

use std::path::{Path, PathBuf};

use decant_libvirt::disks::Source;
use decant_libvirt::files::{LOG_DIRECTORY, NamedFile, Role};
use decant_libvirt::{Connection, Domain, DomainXml, Error};

/// A domain as it runs, or as it is defined.
#[derive(Clone)]
pub(crate) struct Inventory {
    pub domain: Domain,
    pub is_active: bool,
    /// All its files and devices, but for the backing files that only a header names.
    pub files: Vec<NamedFile>,
    /// Those of them that its arrival or start overwrites, such as UEFI variables.
    pub overwritten: Vec<PathBuf>,
    pub taps: Vec<String>,
    pub bridges: Vec<String>,
}

impl Inventory {
    /// Of each domain that `is_wanted`. It fails if one cannot be read, since any file may be that one's.
    pub fn of_host(
        libvirt: &mut Connection,
        is_wanted: impl Fn(&Domain) -> bool,
    ) -> Result<Vec<Self>, Error> {
        let (active, mut all) = (libvirt.active_domains()?, Vec::new());
        for domain in libvirt.all_domains()?.into_iter().filter(is_wanted) {
            for is_active in active.contains(&domain).then_some(true).into_iter().chain([false]) {
                let text = match libvirt.machine_xml(&domain, !is_active) {
                    Err(error) if error.is_no_domain() => continue,
                    text => text?,
                };
                let xml = DomainXml::parse(&text).map_err(|error| {
                    Error::Xml(format!("the files of `{}` are not known: {error}", domain.name))
                })?;
                // A volume of a pool that is not active has no path. Its data still protects it.
                let path_of = |source: &Source| libvirt.path_of(source).ok().flatten();
                all.push(Self::read(domain.clone(), is_active, &xml, path_of));
            }
        }
        Ok(all)
    }

    pub fn read(
        domain: Domain,
        is_active: bool,
        xml: &DomainXml<'_>,
        mut path_of: impl FnMut(&Source) -> Option<PathBuf>,
    ) -> Self {
        let mut this = Self::of_files(domain, xml.overwritten_files());
        this.files.extend(xml.files().into_iter().chain([own_log(&this.domain)]));
        let disks = xml.disks();
        for disk in &disks {
            for source in disk.sources() {
                let is_last = disk.sources().last() == Some(source);
                this.files.extend(path_of(source).map(|path| NamedFile {
                    role: Role::Image { is_open_ended: is_last },
                    is_written: disk.writes_to(source),
                    is_shareable: disk.is_shareable,
                    is_device: matches!(source, Source::Device(_)) || path.starts_with("/dev"),
                    ..NamedFile::backing(path, disk.format == "qcow2")
                }));
            }
        }
        let taps = xml.taps().map(String::from).collect();
        Self { is_active, taps, bridges: xml.bridges().map(String::from).collect(), ..this }
    }

    /// Of a domain that libvirt does not list yet, and whose arrival will overwrite these files.
    pub fn of_files(domain: Domain, overwritten: Vec<PathBuf>) -> Self {
        let files = overwritten.iter().cloned().map(written).collect();
        let (taps, bridges) = Default::default();
        Self { domain, is_active: true, files, overwritten, taps, bridges }
    }
}

/// The log that libvirt keeps of a domain, which no XML names.
pub(crate) fn own_log(domain: &Domain) -> NamedFile {
    written(Path::new(LOG_DIRECTORY).join(format!("{}.log", domain.name)))
}

fn written(path: PathBuf) -> NamedFile {
    NamedFile { role: Role::Plain, is_written: true, ..NamedFile::backing(path, false) }
}
