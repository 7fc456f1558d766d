//! What a destination makes of an offer. It comes from a host that may have been taken over, and
//! goes to libvirt, which is root.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::thread::JoinHandle;
use std::time::Duration;

use decant_api::MigrationEngine;
use decant_api::agent::Offer;
use decant_libvirt::files::{LOG_DIRECTORY, NamedFile, Role};
use decant_libvirt::{Connection, Domain, DomainXml, Uuid, XmlView, rewrite_cookie};
use parking_lot::Mutex;

use crate::Libvirt;
use crate::carrier::abilities::check_disk_reads;
use crate::carrier::confinement::Confinement;
use crate::carrier::emulator::{major_version, probe};
use crate::inventory::real_paths::Resolved;
use crate::inventory::{Inventory, own_log};
use decant_vmm::{Error, Process};

/// Storage that hangs must not hide the host's other domains for long.
const STORAGE_TIMEOUT: Duration = Duration::from_secs(5);

/// An offer that has passed every check.
pub struct Accepted {
    /// What libvirt gets. All its XML is written here, and was vetted as it now stands.
    pub offer: Offer,
    /// It matters only to the engine.
    pub confinement: Confinement,
    files: Resolved,
    defined: Resolved,
}

/// Why an offer is not accepted.
#[derive(Debug, thiserror::Error)]
pub enum Objection {
    /// Only the engine is unfit for it.
    #[error("{0}")]
    CannotCarry(String),
    /// It must not come here in any way.
    #[error("{0}")]
    Unsafe(String),
}

impl From<String> for Objection {
    fn from(why: String) -> Self {
        Self::Unsafe(why)
    }
}

impl Accepted {
    /// Vets an offer, which must be of `domain`, and makes it fit for this host. QEMU's stream takes any
    /// XML from a source that is trusted, and then no file is looked at, and the cookie stays whole.
    pub fn new(
        libvirt: &Libvirt,
        (domain, memory_mib): (&Domain, u64),
        offer: &Offer,
        carrier: MigrationEngine,
    ) -> Result<Self, Objection> {
        let (is_engine, is_trusted) =
            (carrier == MigrationEngine::Decant, libvirt.trusts_sources());
        let is_unchecked = is_trusted && !is_engine;
        let mut confinement = Confinement::None;
        if is_engine {
            libvirt.check_destination().map_err(Objection::CannotCarry)?;
            confinement = libvirt.confinement().map_err(|error| error.to_string())?;
        }
        // For a source that is trusted, this host's lists only say what the engine carries.
        let unlisted = if is_trusted { Objection::CannotCarry } else { Objection::Unsafe };
        let vet = |text: &str| {
            let xml = parse(text)?;
            match carrier {
                MigrationEngine::Decant => {
                    libvirt.vet(&xml).for_engine(is_trusted).map_err(unlisted)?
                }
                MigrationEngine::Libvirt => libvirt.vet(&xml).may_start(is_trusted)?,
            }
            match xml.domain().is_ok_and(|it| it == *domain) {
                true if is_unchecked => Ok(Vec::new()),
                true => Ok(xml.files()),
                false => Err(Objection::Unsafe("the XML describes another domain".into())),
            }
        };
        let definition = offer.definition.as_deref().map(|it| parse(it).map(|it| it.rewritten()));
        let definition = definition.transpose()?;
        let defined = definition.as_deref().map(vet).transpose()?.unwrap_or_default();
        let defined = Resolved::definition(defined, libvirt).map_err(unlisted)?;

        let files = Resolved::live(vet(&offer.xml)?, libvirt).map_err(unlisted)?;
        let offered = parse(&offer.xml)?;
        let mut xml = if is_unchecked { offered.rewritten() } else { files.close_chains(&offered) };
        if is_engine {
            xml = parse(&xml)?.with_preload(confinement.library());
        }
        vet(&xml)?;
        let parsed = parse(&xml)?;
        if parsed.memory_mib().ok() != Some(memory_mib) {
            return Err(Objection::Unsafe("its memory has changed in size".into()));
        }
        let list = |mut it: Connection| Inventory::of_host(&mut it, |it| it.name != domain.name);
        let wanted = Wanted { domain, taps: parsed.taps().collect(), files: [&files, &defined] };
        let others = libvirt.connect().and_then(list).map_err(|error| error.to_string())?;
        for text in definition.iter().chain([&xml]) {
            libvirt.check_default_interfaces(&parse(text)?, &others)?;
        }
        for other in others {
            if let Some(taken) = wanted.taken_from(&other, &libvirt.directories) {
                let name = other.domain.name;
                return Err(format!("{taken} belongs to `{name}` on this host").into());
            }
        }
        // The cookie has a lease's version, by which sanlock finds out that another host has held it since.
        let cookie = match is_unchecked || is_trusted && parsed.has_lease() {
            true => offer.cookie.clone(),
            false => rewrite_cookie(&offer.cookie).map_err(|error| error.to_string())?,
        };
        let offer = Offer { xml, cookie, definition, ..offer.clone() };
        let this = Self { offer, confinement, files, defined };
        libvirt.check_safe_from_source(this.files())?;
        Ok(this)
    }

    /// All that was vetted, for the running domain and for its definition.
    pub fn files(&self) -> impl Iterator<Item = &NamedFile> {
        self.files.files.iter().chain(&self.defined.files).map(|it| &it.0)
    }

    /// Checks the QEMU that libvirt has started, before it gets a byte from the source. This
    /// host's libvirt may have added to the domain, and a link may have been swapped meanwhile.
    pub fn check_started(
        &self,
        libvirt: &Libvirt,
        job: &mut Connection,
        (domain, qemu): (&Domain, &Process),
    ) -> Result<(), Error> {
        let failed = |reason| Error::failed("be prepared", reason);
        let xml = job.xml(domain, XmlView::Live).map_err(|error| failed(error.to_string()))?;
        let major = major_version(qemu).map_err(|why| Error::cannot_carry("be prepared", why))?;
        // The loader only warns of a library that it may not map.
        let maps = std::fs::read(format!("/proc/{}/maps", qemu.pid())).unwrap_or_default();
        if !String::from_utf8_lossy(&maps).contains("/align.so") {
            let library = self.confinement.library();
            let why = format!("its QEMU has not loaded {library}; see the domain's log");
            return Err(Error::cannot_carry("be prepared", why));
        }
        let xml = parse(&xml).map_err(failed)?;
        let tested = libvirt
            .vet(&xml)
            .for_engine(libvirt.trusts_sources())
            .and_then(|()| self.confinement.check_engine())
            .and_then(|()| check_disk_reads(major, &xml));
        self.check_images(libvirt, qemu).map_err(failed).and(tested.map_err(Error::Untested))
    }

    /// What [`Self::check_started`] would find untested, by what libvirt makes of a domain here.
    pub fn foresee(&self) -> Result<Option<String>, String> {
        let xml = parse(&self.offer.xml)?;
        if let Err(refusal) = self.confinement.socket(&xml.domain().map_err(|it| it.to_string())?) {
            return Ok(Some(refusal));
        }
        // Vetting has found it among `emulators`.
        let emulator = xml.emulator().map_err(|error| error.to_string())?;
        probe(&emulator, |qemu| Ok(check_disk_reads(major_version(qemu)?, &xml).err()))
    }

    /// Fails unless QEMU has opened the very files that were vetted.
    pub fn check_images(&self, libvirt: &Libvirt, qemu: &Process) -> Result<(), String> {
        let files = self.files.files.iter().map(|it| it.0.clone()).collect();
        Resolved::live(files, libvirt)?;
        match self.files.is_open_in(qemu.pid()).map_err(|error| error.to_string())? {
            true => Ok(()),
            false => Err("one of its images was replaced while libvirt was opening it".into()),
        }
    }
}

/// What an arriving domain would use of this host's.
struct Wanted<'a> {
    domain: &'a Domain,
    taps: Vec<&'a str>,
    files: [&'a Resolved; 2],
}

impl Wanted<'_> {
    /// A tap or a file that `other` has, unless both only read it or both share it. Definitions may share a disk in
    /// the shared storage, as one for rescue does.
    fn taken_from(&self, other: &Inventory, directories: &[PathBuf]) -> Option<String> {
        let is_shared = |file: &NamedFile| {
            file.is_device || directories.iter().any(|it| file.path.starts_with(it))
        };
        let log = [(own_log(self.domain), own_log(self.domain).path)];
        let is_image = |file: &NamedFile| matches!(file.role, Role::Image { .. });
        let file = other.files.iter().find(|theirs| {
            self.files.iter().flat_map(|it| &it.files).chain(&log).any(|(ours, real)| {
                (other.is_active || !is_shared(theirs) || is_image(ours) != is_image(theirs))
                    && (ours.is_written || theirs.is_written)
                    && !(ours.is_shareable && theirs.is_shareable)
                    && [&ours.path, real].iter().any(|it| is_same_or_rotated(it, &theirs.path))
            })
        });
        let tap = other.taps.iter().find(|it| other.is_active && self.taps.contains(&it.as_str()));
        file.map(|it| it.path.display().to_string()).or(tap.cloned())
    }
}

/// A log is rotated to `NAME.0`, `NAME.1.gz` and so on, over whatever has those names.
fn is_same_or_rotated(one: &Path, other: &Path) -> bool {
    let is_rotated = |old: &Path, log: &Path| {
        let name = |it: &Path| Some(it.strip_prefix(LOG_DIRECTORY).ok()?.to_str()?.to_owned());
        let Some((old, log)) = name(old).zip(name(log)) else { return false };
        let suffix = old.strip_prefix(&log).and_then(|it| it.strip_prefix('.'));
        suffix.is_some_and(|it| it.trim_end_matches(".gz").parse::<u32>().is_ok())
    };
    one == other || is_rotated(one, other) || is_rotated(other, one)
}

pub const HANGS: &str = "its storage does not answer";

/// On a source: why any destination would refuse the domain's files, if it would.
pub fn check_files(
    host: &Libvirt,
    domain: &Domain,
    [live, defined]: [Vec<NamedFile>; 2],
) -> Result<(), String> {
    static HUNG: Mutex<BTreeMap<Uuid, JoinHandle<()>>> = Mutex::new(BTreeMap::new());
    HUNG.lock().retain(|_, thread| !thread.is_finished());
    if HUNG.lock().contains_key(&domain.uuid) {
        return Err(HANGS.into());
    }
    let (host, (sender, outcome)) = (host.clone(), mpsc::channel());
    let thread = std::thread::Builder::new().name("check-files".into()).spawn(move || {
        let live = Resolved::live(live, &host);
        _ = sender.send(live.and_then(|_| Resolved::definition(defined, &host)).map(drop));
    });
    let thread = thread.map_err(|error| error.to_string())?;
    outcome.recv_timeout(STORAGE_TIMEOUT).unwrap_or_else(|_| {
        HUNG.lock().insert(domain.uuid, thread);
        Err(HANGS.into())
    })
}

fn parse(text: &str) -> Result<DomainXml<'_>, String> {
    DomainXml::parse(text).map_err(|error| error.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_arriving_domain_takes_no_tap_and_no_written_file_of_another() {
        let shared = tempfile::tempdir().unwrap();
        let directories = [shared.path().canonicalize().unwrap()];
        std::fs::write(directories[0].join("disk"), "").unwrap();
        let xml = |devices: &str| {
            let devices = devices.replace('@', directories[0].to_str().unwrap());
            format!("<domain><devices>{devices}</devices></domain>")
        };
        let takes = |ours: &str, theirs: &str, is_active| {
            let (ours, theirs) = (xml(ours), xml(theirs));
            let (ours, theirs) = (parse(&ours).unwrap(), parse(&theirs).unwrap());
            let host = Libvirt { directories: directories.to_vec(), ..Libvirt::default() };
            let files = Resolved::live(ours.files(), &host).unwrap();
            let [web, db] = ["web", "db"].map(|it| Domain { name: it.into(), uuid: Uuid([0; 16]) });
            let wanted = Wanted { domain: &web, taps: ours.taps().collect(), files: [&files; 2] };
            let other =
                Inventory::read(db, is_active, &theirs, |_| Some(directories[0].join("disk")));
            wanted.taken_from(&other, &directories).is_some()
        };
        let written = "<disk><source file='@/disk'/></disk>";
        let read = "<disk><source file='@/disk'/><readonly/></disk>";
        let tap = "<interface><target dev='tap7'/></interface>";
        let nvram = "<nvram>/var/lib/libvirt/qemu/nvram/decant-test.fd</nvram>";
        let log = "<log file='/var/log/libvirt/qemu/db.log'/>";
        assert!(takes(written, read, true) && takes(read, written, true) && takes(tap, tap, true));
        assert!(takes(nvram, nvram, false) && takes(log, "", false));
        let [serial, rotated, zipped, another] = ["tty", "tty.0", "db.log.1.gz", "tty.1"]
            .map(|name| format!("<log file='/var/log/libvirt/qemu/{name}'/>"));
        assert!(takes(&rotated, &serial, true) && takes(&serial, &rotated, true));
        assert!(takes(&zipped, "", false) && !takes(&another, &rotated, true));
        assert!(takes("", "<log file='/var/log/libvirt/qemu/web.log'/>", false));
        assert!(takes(read, "<disk><source pool='vms' volume='disk'/></disk>", true));
        let shared = "<disk><source file='@/disk'/><shareable/></disk>";
        assert!(!takes(shared, shared, true) && takes(shared, written, true));
        let socket = "<channel type='unix'><source mode='bind' path='@/socket'/></channel>";
        assert!(takes(socket, "<disk><source file='@/socket'/></disk>", false));
        assert!(!takes(read, read, true) && !takes(written, written, false));
    }
}
