//! The files other than disks that libvirt's own migration overwrites on its destination, such as UEFI
//! variables. libvirt does not ask whose they are.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use decant_libvirt::{Domain, DomainXml, Error};
use parking_lot::Mutex;

use super::real_paths::follow;
use crate::Libvirt;
use crate::inventory::Inventory;
use decant_vmm::disks::is_within;
use decant_vmm::storage::{Stat, Storage};

/// A helper keeps a descriptor for each path that it has followed.
const PATHS_PER_HELPER: usize = 256;

static RESERVED: Mutex<Vec<Weak<Inventory>>> = Mutex::new(Vec::new());

/// Keeps an arriving domain's files for it until this is dropped: libvirt lists the domain only from
/// Prepare on, and its definition only from Finish on.
pub struct Reservation {
    _owner: Arc<Inventory>,
}

impl Reservation {
    /// For an arrival that an earlier agent has accepted.
    pub fn renew(domain: &Domain, files: &[PathBuf]) -> Self {
        Self::new(domain, files).0
    }

    /// Also gives the other domains that came first.
    fn new(domain: &Domain, files: &[PathBuf]) -> (Self, Vec<Inventory>) {
        let owner = Arc::new(Inventory::of_files(domain.clone(), files.into()));
        let mut all = RESERVED.lock();
        all.retain(|it| it.strong_count() > 0);
        let others =
            all.iter().filter_map(Weak::upgrade).filter(|it| it.domain.uuid != domain.uuid);
        let others = others.map(Arc::unwrap_or_clone).collect();
        all.push(Arc::downgrade(&owner));
        (Self { _owner: owner }, others)
    }
}

/// Where a path leads, and the file there if there is one.
type Target = (PathBuf, Option<Stat>);

/// A path that leads nowhere stands for itself. One that hangs may lead anywhere.
fn targets(paths: &[&PathBuf]) -> Result<Vec<Target>, String> {
    let mut targets = Vec::new();
    for paths in paths.chunks(PATHS_PER_HELPER) {
        let storage = Storage::spawn().map_err(|error| error.to_string())?;
        for &path in paths {
            let target = follow(&storage, path).and_then(|(real, file)| {
                Ok((real, file.map(|it| storage.cached_stat(it)).transpose()?))
            });
            targets.push(match target {
                Err(error) if error.kind() == ErrorKind::TimedOut => {
                    let path = path.display();
                    return Err(format!("cannot tell whether it would overwrite {path}: {error}"));
                }
                target => target.unwrap_or_else(|_| (path.clone(), None)),
            });
        }
    }
    Ok(targets)
}

fn belongs(path: &Path, owner: &Inventory) -> String {
    let (path, name) = (path.display(), &owner.domain.name);
    format!("{path} belongs to `{name}` on this host; give one of them another path")
}

/// Refuses `files` if one of the `owners` has one by that very path.
fn check_paths(files: &[PathBuf], owners: &[Inventory]) -> Result<(), String> {
    owners.iter().try_for_each(|owner| {
        let taken = owner.files.iter().map(|it| &it.path).find(|it| files.contains(it));
        taken.map_or(Ok(()), |path| Err(belongs(path, owner)))
    })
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
    /// On the destination: refuses `files` if a domain that `is_other` than theirs names one.
    pub fn check_unowned(
        &self,
        files: &[PathBuf],
        is_other: impl Fn(&Domain) -> bool,
    ) -> Result<Result<(), String>, Error> {
        Ok(self.check_targets(files, &self.owners(files, is_other)?))
    }

    /// As [`Self::check_unowned`], for a domain that is about to arrive, perhaps beside others.
    pub fn reserve_files(
        &self,
        domain: &Domain,
        files: &[PathBuf],
        is_other: impl Fn(&Domain) -> bool,
    ) -> Result<Result<Reservation, String>, Error> {
        // In this order, or a domain could pass from its reservation to libvirt's list unseen.
        let (reservation, mut owners) = Reservation::new(domain, files);
        owners.extend(self.owners(files, is_other)?);
        Ok(self.check_targets(files, &owners).map(|()| reservation))
    }

    fn owners(
        &self,
        files: &[PathBuf],
        is_other: impl Fn(&Domain) -> bool,
    ) -> Result<Vec<Inventory>, Error> {
        if files.is_empty() {
            return Ok(Vec::new());
        }
        let others = Inventory::of_host(&mut self.connect()?, is_other)?;
        Ok(others.into_iter().map(|it| self.exclusive(it)).collect())
    }

    /// Definitions may share a log or variables in the shared storage, as one for rescue does. Anything
    /// else of one that is shut off, such as a disk, stays its own.
    fn exclusive(&self, mut owner: Inventory) -> Inventory {
        let is_lent = |path: &PathBuf| !owner.is_active && is_within(path, &self.directories);
        let lent = Vec::from_iter(owner.overwritten.extract_if(.., |path| is_lent(path)));
        owner.files.retain(|file| !lent.contains(&file.path));
        owner
    }

    /// Refuses `files` if one of the `owners` has one, by any path.
    fn check_targets(&self, files: &[PathBuf], owners: &[Inventory]) -> Result<(), String> {
        check_paths(files, owners)?;
        if owners.is_empty() {
            return Ok(());
        }
        let ours = targets(&Vec::from_iter(files))?;
        check_paths(&Vec::from_iter(ours.iter().map(|it| it.0.clone())), owners)?;
        // Shared storage that hangs must hold up only the domains that have such a file there.
        let is_shared = |it: &PathBuf| is_within(it, &self.directories);
        let has_shared = files.iter().chain(ours.iter().map(|it| &it.0)).any(is_shared);
        let (paths, owners): (Vec<_>, Vec<_>) = (owners.iter())
            .flat_map(|owner| {
                let named = owner.files.iter().map(|file| &file.path).filter(|_| has_shared);
                owner.overwritten.iter().chain(named).map(move |path| (path, owner))
            })
            .filter(|it| has_shared || !is_shared(it.0))
            .unzip();
        for ((real, file), owner) in targets(&paths)?.iter().zip(owners) {
            let is_it = |it: &&Target| {
                it.0 == *real || it.1.zip(*file).is_some_and(|(one, other)| one.is_same(&other))
            };
            if let Some((path, _)) = ours.iter().find(is_it) {
                return Err(belongs(path, owner));
            }
        }
        Ok(())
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
        let owner =
            host().exclusive(Inventory::read(domain(1), is_active, &parse(theirs), |_| None));
        host().check_targets(&parse(ours).overwritten_files(), &[owner]).is_err()
    }

    fn domain(id: u8) -> Domain {
        Domain { name: format!("vm{id}"), uuid: decant_libvirt::Uuid([id; 16]) }
    }

    #[test]
    fn a_link_does_not_hide_whose_a_file_is() {
        let directory = tempfile::tempdir().unwrap();
        let at = |name| directory.path().join(name);
        std::os::unix::fs::symlink(directory.path(), at("link")).unwrap();
        for name in ["vars", "other"] {
            std::fs::write(at(name), "").unwrap();
        }
        std::fs::hard_link(at("vars"), at("hard")).unwrap();
        let nvram = |name| os(&format!("<nvram>{}</nvram>", at(name).display()));
        for (one, other) in [("vars", "link/vars"), ("vars", "hard"), ("unmade", "link/unmade")] {
            assert!(takes(&nvram(one), &nvram(other), false), "{other}");
            assert!(takes(&nvram(other), &nvram(one), false), "{other}");
            assert!(!takes(&nvram(other), &nvram("other"), false), "{other}");
        }
    }

    #[test]
    fn a_log_empties_no_shared_disk() {
        let shared = tempfile::tempdir().unwrap();
        let at = |name| shared.path().join(name).display().to_string();
        std::fs::write(at("disk"), "data").unwrap();
        std::os::unix::fs::symlink(at("disk"), at("link")).unwrap();
        let host = Libvirt { directories: vec![shared.path().into()], ..Libvirt::default() };
        let log = devices(&format!("<serial type='file'><source path='{}'/></serial>", at("disk")));
        for (name, is_active) in [("disk", false), ("link", false), ("link", true)] {
            let theirs = devices(&format!("<disk><source file='{}'/></disk>", at(name)));
            let owner = Inventory::read(domain(1), is_active, &parse(&theirs), |_| None);
            let checked =
                host.check_targets(&parse(&log).overwritten_files(), &[host.exclusive(owner)]);
            assert!(checked.is_err(), "{name}, {is_active}");
        }
    }

    #[test]
    fn an_arriving_domains_files_are_kept_for_it_until_it_is_done() {
        let files = [PathBuf::from("/reserved")];
        let is_free_for =
            |id| check_paths(&files, &Reservation::new(&domain(id), &files).1).is_ok();
        let first = Reservation::renew(&domain(1), &files);
        assert!(!is_free_for(2) && is_free_for(1));
        drop(first);
        assert!(is_free_for(2));
    }

    #[test]
    fn no_file_of_another_domain_is_overwritten() {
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
    fn ordinary_domains_take_nothing_from_each_other() {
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
    fn a_file_that_is_mapped_as_memory_bars_a_move() {
        for xml in [
            nvdimm("/local/a"),
            devices("<pstore backend='acpi-erst'><path>/a</path></pstore>"),
            devices("<shmem name='a' role='master'/>"),
        ] {
            assert!(check_no_mapped_file(&parse(&xml)).is_err(), "{xml}");
        }
    }
}
