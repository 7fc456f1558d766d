//! The files other than disks that libvirt's own migration overwrites on its destination, such as UEFI
//! variables. libvirt does not ask whose they are.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use decant_libvirt::{Connection, Domain, DomainXml, Error, XmlView};

use super::Libvirt;
use crate::disks::is_within;

/// On the source: those files, and the ones that the domain's next start would write.
pub fn overwritten_files(
    connection: &mut Connection,
    domain: &Domain,
) -> Result<Vec<PathBuf>, Error> {
    let mut files = BTreeSet::new();
    for xml in
        connection.definition(domain)?.iter().chain([&connection.xml(domain, XmlView::Live)?])
    {
        files.extend(DomainXml::parse(xml)?.overwritten_files());
    }
    Ok(files.into_iter().collect())
}

/// Refuses a domain with a device whose memory is a file. Nobody has chosen its destination, where that
/// file is either the one that the guest is using, or another with unknown contents.
pub fn check_no_mapped_file(xml: &DomainXml<'_>) -> Result<(), String> {
    xml.mapped_files().first().map_or(Ok(()), |path| {
        Err(format!(
            "it maps {} as memory, and a migration would write over whatever is at that path on \
             the destination; shut it down, or see to that file and use `virsh migrate`",
            path.display()
        ))
    })
}

impl Libvirt {
    /// For a caller of the proxy, who has chosen the destination and its XML: refuses a mapped file that
    /// both hosts may share. Precopy would write old pages to it under the running guest.
    pub fn check_mapped_files_differ(
        &self,
        here: &DomainXml<'_>,
        there: &DomainXml<'_>,
    ) -> Result<(), String> {
        let is_hosts_own =
            |it: &Path| it.starts_with("/dev") || is_within(it, &self.local_directories);
        let own = here.mapped_files();
        let shared =
            there.mapped_files().into_iter().find(|it| own.contains(it) && !is_hosts_own(it));
        shared.map_or(Ok(()), |path| {
            Err(format!(
                "it maps {} as memory, which a migration corrupts if both hosts have that very \
                 file; give the destination another path, or list it in `local_directories`",
                path.display()
            ))
        })
    }

    /// On the destination: refuses `files` if a domain that `is_other` than theirs names one.
    pub fn check_unowned(
        &self,
        files: &[PathBuf],
        is_other: impl Fn(&Domain) -> bool,
    ) -> Result<Result<(), String>, Error> {
        if files.is_empty() {
            return Ok(Ok(()));
        }
        for (other, is_active, xml) in self.connect()?.other_domains(is_other)? {
            // One that cannot be read must not keep every other domain away.
            let Ok(xml) = DomainXml::parse(&xml) else { continue };
            if let Some(path) = self.taken_from(files, is_active, &xml) {
                return Ok(Err(format!(
                    "{} belongs to `{}` on this host; give one of them another path",
                    path.display(),
                    other.name
                )));
            }
        }
        Ok(Ok(()))
    }

    /// Definitions may share a file in the shared storage, as one for rescue does.
    fn taken_from(
        &self,
        files: &[PathBuf],
        is_active: bool,
        xml: &DomainXml<'_>,
    ) -> Option<PathBuf> {
        let mut theirs = xml.files().into_iter().map(|it| it.path).chain(xml.overwritten_files());
        theirs.find(|it| files.contains(it) && (is_active || !is_within(it, &self.directories)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn host() -> Libvirt {
        let (directories, local_directories) = (vec!["/shared".into()], vec!["/local".into()]);
        Libvirt { directories, local_directories, ..Libvirt::default() }
    }

    fn os(element: &str) -> String {
        format!("<domain><os>{element}</os></domain>")
    }

    fn devices(element: &str) -> String {
        format!("<domain><devices>{element}</devices></domain>")
    }

    fn nvdimm(path: &str) -> String {
        devices(&format!("<memory model='nvdimm'><source><path>{path}</path></source></memory>"))
    }

    fn parse(xml: &str) -> DomainXml<'_> {
        DomainXml::parse(xml).unwrap()
    }

    fn takes(ours: &str, theirs: &str, is_active: bool) -> bool {
        host().taken_from(&parse(ours).overwritten_files(), is_active, &parse(theirs)).is_some()
    }

    #[test]
    fn l27_no_file_of_another_domain_is_overwritten() {
        let all = [
            os("<nvram>/a</nvram>"),
            os("<nvram type='file'> <source file='/a'/> </nvram>"),
            os("<loader type='pflash'>/a</loader>"),
            nvdimm("/a"),
            devices("<tpm><backend><source type='dir' path='/a'/></backend></tpm>"),
            devices("<serial type='file'><source path='/a'/></serial>"),
            devices("<console type='pty'><log file='/a'/></console>"),
        ];
        for ours in &all {
            assert!(all.iter().all(|theirs| takes(ours, theirs, false)), "{ours}");
            assert!(takes(ours, &devices("<disk><source file='/a'/></disk>"), false), "{ours}");
            assert!(!takes(ours, &os("<nvram>/b</nvram>"), true), "{ours}");
        }
        let shared = os("<nvram>/shared/a</nvram>");
        assert!(takes(&shared, &shared, true) && !takes(&shared, &shared, false));
    }

    #[test]
    fn l27_ordinary_domains_take_nothing_from_each_other() {
        for xml in [
            os("<loader readonly='yes' type='pflash'>/code</loader><nvram template='/vars'/>"),
            os("<loader type='rom'>/bios</loader><kernel>/linux</kernel>"),
            devices("<tpm><backend type='emulator' version='2.0'/></tpm>"),
            devices("<serial type='pty'><source path='/dev/pts/1'/></serial>"),
            devices("<serial type='file'><source path='/dev/null'/></serial>"),
            devices("<disk type='file'><source file='/a.iso'/><readonly/></disk>"),
            devices("<memory model='dimm'><source><nodemask>0</nodemask></source></memory>"),
        ] {
            assert!(!takes(&xml, &xml, true), "{xml}");
            assert_eq!(check_no_mapped_file(&parse(&xml)), Ok(()));
        }
    }

    #[test]
    fn l28_a_file_that_is_mapped_as_memory_bars_a_move() {
        for xml in [
            nvdimm("/local/a"),
            devices("<pstore backend='acpi-erst'><path>/a</path></pstore>"),
            devices("<shmem name='a' role='master'/>"),
        ] {
            assert!(check_no_mapped_file(&parse(&xml)).is_err(), "{xml}");
        }
    }

    #[test]
    fn l28_the_proxys_caller_may_move_only_a_mapped_file_that_is_not_shared() {
        let may_move = |here, there| {
            host().check_mapped_files_differ(&parse(&nvdimm(here)), &parse(&nvdimm(there))).is_ok()
        };
        assert!(!may_move("/shared/a", "/shared/a") && !may_move("/elsewhere/a", "/elsewhere/a"));
        assert!(may_move("/shared/a", "/shared/b") && may_move("/local/a", "/local/a"));
        assert!(may_move("/dev/dax0.0", "/dev/dax0.0"));
    }
}
