//! The local files and devices into which libvirt's own migration may copy a disk.
//!
//! libvirt overwrites whatever is at the disk's path, and nobody has chosen the destination. So a
//! place must be unused, and either blank or *claimed*: known to hold an earlier copy of the same
//! domain's disk. A claim is a file that outlives a reboot, since a rollout brings domains back.
//! Nothing tells whether a device has been written, so its claim only keeps other domains out.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use decant_api::disks::Expected;
use decant_libvirt::files::LOG_DIRECTORY;
use decant_libvirt::{Connection, Domain};
use parking_lot::Mutex;
use rustix::fs::OFlags;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::disks::real_paths::read_header;
use crate::{Libvirt, Purpose, STATUS_DIR};
use decant_vmm::disks::{READ_TIMEOUT, find_image, place_id};
use decant_vmm::storage::{Handle, Stat, Storage};

const CLAIMS: &str = "/var/lib/libvirt/decant/claims.json";

/// libvirt follows no longer chain of backing files.
const MAX_CHAIN: usize = 200;

/// The pid file of each arriving domain, by name. libvirt unlinks it once QEMU has ended, and the
/// kernel then notes that time in the open file.
static PID_FILES: Mutex<BTreeMap<String, File>> = Mutex::new(BTreeMap::new());

/// Held from reading the claims until they are saved.
static LOCK: Mutex<()> = Mutex::new(());

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Claim {
    path: PathBuf,
    /// See [`place_id`].
    place: String,
    uuid: String,
    /// Its [`fingerprint`] once the domain had gone. Any later write is someone else's.
    sealed: Option<u64>,
    /// The domain's name, and the fingerprint as it was claimed. Older claims lack them.
    origin: Option<(String, u64)>,
}

impl Claim {
    /// Whether the place, whose fingerprint is `now`, holds only what the domain has left there.
    ///
    /// Nobody may have looked since the domain went, as while the agent was down. Then libvirt's log
    /// tells until when a write can have been the domain's.
    fn is_current(&self, place: &Stat, now: u64) -> bool {
        !place.is_device() && self.covers(now, last_write_by)
    }

    fn covers(&self, now: u64, last_write_by: impl Fn(&str) -> io::Result<SystemTime>) -> bool {
        let name = match (self.sealed, &self.origin) {
            (Some(then), _) => return then == now,
            // QEMU never sets the time back, but `cp -p` does.
            (None, Some((_, then))) if now < *then => return false,
            (None, Some((name, then))) if *then != now => name,
            (None, _) => return true,
        };
        last_write_by(name).is_ok_and(|last| UNIX_EPOCH + Duration::from_nanos(now) <= last)
    }
}

pub struct Places<'a>(&'a Storage);

impl<'a> Places<'a> {
    pub fn new(storage: &'a Storage) -> Self {
        Self(storage)
    }

    /// Records that a place holds this domain's disk.
    pub fn claim(&self, path: &Path, domain: &Domain) -> io::Result<()> {
        let (_lock, stat) = (LOCK.lock(), find_image(self.0, path)?.1);
        record(load()?, (path, &stat, fingerprint(self.0, path)?), domain)
    }

    /// Forgets the places that have held this domain's disks.
    pub fn release_all(domain: &Domain) -> io::Result<()> {
        let (_lock, claims, uuid) = (LOCK.lock(), load()?, domain.uuid.to_string());
        let (own, others): (Vec<_>, _) = claims.into_iter().partition(|it| it.uuid == uuid);
        if own.is_empty() { Ok(()) } else { save(&others) }
    }

    /// Makes sure that there is a place for the domain's disk at `path`, and claims it.
    pub fn reserve(
        &self,
        libvirt: &mut Connection,
        domain: &Domain,
        path: &Path,
        (format, bytes): (&str, u64),
        purpose: Purpose,
    ) -> io::Result<()> {
        let refuse = |reason: String| Err(io::Error::other(reason));
        let found = match find_image(self.0, path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            found => Some(found?),
        };
        let users = self.users(libvirt, path, found.as_ref().map(|it| &it.1), false)?;
        if let Some(Domain { name, .. }) = users.iter().find(|it| *it != domain) {
            return refuse(format!("the domain `{name}` uses it; give one of them another path"));
        }
        let Some((file, stat)) = found else {
            check_creatable(path, format, bytes)?;
            if purpose == Purpose::DryRun {
                return self.0.find(path.parent().unwrap_or(path)).map(drop);
            }
            create(path, format, bytes)?;
            return self.claim(path, domain);
        };
        let (place, uuid) = (place_id(&stat)?, domain.uuid.to_string());
        let now = fingerprint(self.0, path)?;
        let owner = |claims: &[Claim]| {
            let is_current = |it: &&Claim| {
                // Another domain's may be about to be written.
                it.sealed.is_none() && it.uuid != uuid || it.is_current(&stat, now)
            };
            claims.iter().filter(|it| it.place == place).find(is_current).map(|it| it.uuid.clone())
        };
        // A definition of this very domain that names the place is an operator's word for it.
        let is_own = |claims: &[Claim]| !users.is_empty() || owner(claims).as_ref() == Some(&uuid);
        if !is_own(&load()?) {
            self.check_blank(file, path, format)?;
        }
        let (lock, claims) = (LOCK.lock(), load()?);
        match owner(&claims) {
            Some(other) if !is_own(&claims) => {
                return refuse(format!(
                    "it is kept for the domain {other}; if that is gone, remove it"
                ));
            }
            _ if purpose == Purpose::DryRun => return Ok(()),
            _ => record(claims, (path, &stat, now), domain)?,
        }
        drop(lock);
        if format == "qcow2" && has_removable_bitmaps(&read_header(self.0, file)?) {
            let removed = remove_bitmaps(&alone(path, format, &stat));
            // That write must not pass for someone else's.
            self.claim(path, domain).and(removed)?;
        }
        Ok(())
    }

    /// Fails if an image that only has the same contents is another domain's disk. Either domain could
    /// then write to the other's, as by `virsh blockcommit`.
    pub fn check_no_writer(
        &self,
        libvirt: &mut Connection,
        domain: Option<&Domain>,
        path: &Path,
        expected: &Expected,
    ) -> Result<(), String> {
        if !matches!(expected, Expected::Identical { .. }) {
            return Ok(());
        }
        let writers =
            find_image(self.0, path).and_then(|it| self.users(libvirt, path, Some(&it.1), true));
        let writers = writers.map_err(|error| error.to_string())?;
        writers.iter().find(|it| Some(*it) != domain).map_or(Ok(()), |Domain { name, .. }| {
            let path = path.display();
            Err(format!(
                "`{path}` is a disk of the domain `{name}` here; give one of them another path"
            ))
        })
    }

    /// The domains that name the place, as they run or as they are defined.
    fn users(
        &self,
        libvirt: &mut Connection,
        path: &Path,
        place: Option<&Stat>,
        only_writers: bool,
    ) -> io::Result<Vec<Domain>> {
        let mut users = Vec::new();
        for domain in libvirt.all_domains().map_err(io::Error::other)? {
            // One helper would run out of descriptors on a host with many domains.
            let storage = Storage::spawn()?;
            let is_it = |other: &Path| match (other == path, place) {
                (false, Some(place)) => {
                    let other = storage.find(other).and_then(|it| storage.cached_stat(it));
                    Ok(unless_hung(other)?.is_some_and(|it| it.is_same(place)))
                }
                (is_it, _) => io::Result::Ok(is_it),
            };
            for of_definition in [false, true] {
                let disks = match libvirt.disks(&domain, of_definition) {
                    Err(error) if error.is_no_domain() => continue,
                    disks => disks.map_err(io::Error::other)?,
                };
                for disk in &disks {
                    let sources = disk.sources().filter(|it| !only_writers || disk.writes_to(it));
                    // A volume of a pool that is not active has no path. Its data still protects it.
                    let paths = sources.filter_map(|it| libvirt.path_of(it).ok().flatten());
                    let mut paths = Vec::from_iter(paths);
                    // A definition leaves its backing files to the images' headers.
                    while of_definition
                        && !only_writers
                        && disk.format == "qcow2"
                        && let Some(last) = paths.last().filter(|_| paths.len() < MAX_CHAIN)
                        && let Some(Some(backing)) = unless_hung(backing_of(&storage, last))?
                    {
                        paths.push(backing);
                    }
                    for other in &paths {
                        users.extend(is_it(other)?.then(|| domain.clone()));
                    }
                }
            }
        }
        Ok(users)
    }

    /// Fails unless a guest would read only zeros from the image itself, and it has no snapshot.
    fn check_blank(&self, file: Handle, path: &Path, format: &str) -> io::Result<()> {
        const REMEDY: &str =
            "if nobody needs it, remove the file or zero the device, or define this domain here";
        let header = self.0.head(self.0.open(file, OFlags::RDONLY)?)?;
        // `nb_snapshots`, in QEMU's `docs/interop/qcow2.rst`.
        let has_snapshots = format == "qcow2" && header.get(60..64) != Some(&[0; 4]);
        // `qemu-img` would follow its name as root, and the copy would land there.
        if format == "qcow2" && header.get(79).is_some_and(|features| features & 1 << 2 != 0) {
            return Err(io::Error::other(format!("it has an external data file; {REMEDY}")));
        }
        let image = alone(path, format, &self.0.stat(file)?);
        // The longer of two images is compared with zeros.
        let nothing = format!("json:{}", json!({ "driver": "null-co", "size": 0 }));
        match qemu_img(&["compare", "-q", &image, &nothing])? {
            (Some(0), _) if !has_snapshots => Ok(()),
            (Some(0 | 1), _) => Err(io::Error::other(format!("it holds other data; {REMEDY}"))),
            (Some(124), _) => Err(io::Error::other(format!("it is too big to check; {REMEDY}"))),
            (_, words) => Err(io::Error::other(format!("{words}; {REMEDY}"))),
        }
    }
}

impl Libvirt {
    /// Notes the state in which domains have left their local files, unless they are still here.
    pub fn seal_places(&self, is_here: impl Fn(&str) -> bool) -> io::Result<()> {
        let (_lock, mut claims) = (LOCK.lock(), load()?);
        let is_open = |it: &&Claim| it.sealed.is_none();
        let names = Vec::from_iter(claims.iter().filter(is_open).flat_map(|it| &it.origin));
        PID_FILES.lock().retain(|name, _| names.iter().any(|it| it.0 == *name));
        let is_due = |it: &Claim| it.sealed.is_none() && !is_here(&it.uuid);
        if !claims.iter().any(is_due) {
            return Ok(());
        }
        let storage = Storage::spawn()?;
        for claim in claims.iter_mut().filter(|it| is_due(it)) {
            let found = find_image(&storage, &claim.path).ok();
            let found = found.zip(fingerprint(&storage, &claim.path).ok());
            let own = found.filter(|((_, place), now)| claim.is_current(place, *now));
            claim.sealed = Some(own.map_or(0, |(_, now)| now));
        }
        save(&claims)
    }
}

/// Call it while a domain's QEMU is arriving. Otherwise, what that QEMU writes as a failed move ends it
/// passes for someone else's, and a retry is refused.
pub fn watch_for_end(domain: &Domain) {
    if let Ok(file) = File::open(Path::new(STATUS_DIR).join(format!("{}.pid", domain.name))) {
        PID_FILES.lock().insert(domain.name.clone(), file);
    }
}

/// When libvirt was done with the QEMU that [`watch_for_end`] saw.
fn end_of(name: &str) -> Option<SystemTime> {
    let file = PID_FILES.lock().get(name)?.metadata().ok().filter(|it| it.nlink() == 0)?;
    Some(
        UNIX_EPOCH
            + Duration::new(file.ctime().try_into().ok()?, file.ctime_nsec().try_into().ok()?),
    )
}

/// The last moment at which a domain can have written to a disk here.
fn last_write_by(name: &str) -> io::Result<SystemTime> {
    let mut log = File::open(Path::new(LOG_DIRECTORY).join(format!("{name}.log")))?;
    let (file, mut tail) = (log.metadata()?, Vec::new());
    log.seek(SeekFrom::Start(file.len().saturating_sub(64 << 10)))?;
    log.take(64 << 10).read_to_end(&mut tail)?;
    match writes_after_log(&String::from_utf8_lossy(&tail)) {
        Some(false) => file.modified(),
        Some(true) => Ok(file.modified()?.max(end_of(name).unwrap_or(UNIX_EPOCH))),
        // As after a power cut. Each boot makes `/run` anew.
        None => fs::metadata("/run")?.created(),
    }
}

/// Whether a domain may write after its log's last line. `None` if its last QEMU's end is not there.
/// libvirt logs a failed QEMU's end before it signals it, and QEMU writes as it closes its images.
fn writes_after_log(log: &str) -> Option<bool> {
    let (_, rest) = log.rsplit_once(": shutting down, reason=")?;
    // Then QEMU had given up its disks, or had ended.
    let is_done =
        ["migrated", "destroyed", "shutdown", "crashed"].iter().any(|it| rest.starts_with(it));
    (!rest.contains(": starting up ")).then_some(!is_done)
}

/// A file that is missing or unreadable is not the place, but one that hangs may be.
fn unless_hung<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == io::ErrorKind::TimedOut => Err(error),
        outcome => Ok(outcome.ok()),
    }
}

/// The files below a qcow2 image, as the headers have them.
pub(crate) fn chain_below(storage: &Storage, image: &Path) -> io::Result<Vec<PathBuf>> {
    let mut chain = Vec::<PathBuf>::new();
    while chain.len() < MAX_CHAIN
        && let Some(Some(backing)) =
            unless_hung(backing_of(storage, chain.last().map_or(image, |it| it)))?
    {
        chain.push(backing);
    }
    Ok(chain)
}

/// The backing file that an image names if it is qcow2, however odd it is otherwise.
fn backing_of(storage: &Storage, image: &Path) -> io::Result<Option<PathBuf>> {
    let header = read_header(storage, find_image(storage, image)?.0)?;
    let name = || {
        let fields = header.strip_prefix(b"QFI\xfb")?.get(4..)?;
        let (at, rest) = fields.split_first_chunk()?;
        let (at, length) = (u64::from_be_bytes(*at), u32::from_be_bytes(*rest.first_chunk()?));
        let name = header.get(at as usize..)?.get(..length as usize)?;
        (at != 0 && length != 0).then(|| image.with_file_name(OsStr::from_bytes(name)))
    };
    Ok(name())
}

/// The place's modification time. Its change time also moves when libvirt gives it back to its owner.
fn fingerprint(storage: &Storage, path: &Path) -> io::Result<u64> {
    Ok(storage.cached_stat(find_image(storage, path)?.0)?.modified)
}

fn check_creatable(path: &Path, format: &str, bytes: u64) -> io::Result<()> {
    if path.starts_with("/dev") || !["raw", "qcow2"].contains(&format) {
        return Err(io::Error::other(format!("it does not exist; make it, with {bytes} bytes")));
    }
    Ok(())
}

fn create(path: &Path, format: &str, bytes: u64) -> io::Result<()> {
    File::options().write(true).create_new(true).mode(0o600).open(path)?;
    let (name, size) = (path.to_string_lossy(), bytes.to_string());
    match qemu_img(&["create", "-q", "-f", format, &name, &size]) {
        Ok((Some(0), _)) => Ok(()),
        failed => fs::remove_file(path).and(failed).and_then(|it| Err(io::Error::other(it.1))),
    }
}

/// Names an image to `qemu-img`, without its backing files.
fn alone(path: &Path, format: &str, stat: &Stat) -> String {
    let driver = if stat.is_device() { "host_device" } else { "file" };
    let mut image = json!({ "driver": format, "file": { "driver": driver, "filename": path } });
    if format == "qcow2" {
        image["backing"] = json!(null);
    }
    format!("json:{image}")
}

/// Whether a qcow2 header has the feature bit for bitmaps, and not that for a data file, whose name
/// `qemu-img` would follow as root. Nor may it have a `crypt_method`: `qemu-img bitmap` needs the key.
fn has_removable_bitmaps(header: &[u8]) -> bool {
    let has = |byte: usize, bit: u8| header.get(byte).is_some_and(|it| it & 1 << bit != 0);
    header.starts_with(b"QFI\xfb\0\0\0\x03")
        && has(95, 0)
        && !has(79, 2)
        && header.get(32..36) == Some(&[0; 4])
}

/// The copy brings the disk's bitmaps, and QEMU fails the migration at its end if it has one of them already.
fn remove_bitmaps(image: &str) -> io::Result<()> {
    let run = |arguments: &[&str]| {
        let Output { status, stdout, stderr } = run_qemu_img(arguments)?;
        let words = String::from_utf8_lossy(&stderr);
        let failed = format!("its old bitmaps cannot be removed: {}", words.trim());
        status.success().then_some(stdout).ok_or(io::Error::other(failed))
    };
    let info: Value = serde_json::from_slice(&run(&["info", "--output=json", image])?)?;
    let bitmaps = info["format-specific"]["data"]["bitmaps"].as_array().into_iter().flatten();
    let mut names = bitmaps.filter_map(|it| it["name"].as_str());
    names.try_for_each(|name| run(&["bitmap", "--remove", "--", image, name]).map(drop))
}

fn run_qemu_img(arguments: &[&str]) -> io::Result<Output> {
    let mut command = Command::new("timeout");
    command.args([READ_TIMEOUT, "qemu-img"]).args(arguments).stdin(Stdio::null()).output()
}

/// Gives its exit code, and its complaints.
fn qemu_img(arguments: &[&str]) -> io::Result<(Option<i32>, String)> {
    let output = run_qemu_img(arguments)?;
    Ok((output.status.code(), String::from_utf8_lossy(&output.stderr).trim().into()))
}

fn record(
    mut claims: Vec<Claim>,
    (path, stat, fingerprint): (&Path, &Stat, u64),
    domain: &Domain,
) -> io::Result<()> {
    let (place, uuid) = (place_id(stat)?, domain.uuid.to_string());
    claims.retain(|it| it.path != path && it.place != place);
    let origin = Some((domain.name.clone(), fingerprint));
    claims.push(Claim { path: path.into(), place, uuid, sealed: None, origin });
    save(&claims)
}

fn load() -> io::Result<Vec<Claim>> {
    match fs::read(CLAIMS) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        json => Ok(serde_json::from_slice(&json?)?),
    }
}

fn save(claims: &[Claim]) -> io::Result<()> {
    let (path, draft) = (Path::new(CLAIMS), Path::new(CLAIMS).with_extension("new"));
    let directory = path.parent().expect("it has a directory");
    fs::create_dir_all(directory)?;
    let mut file = File::create(&draft)?;
    file.write_all(&serde_json::to_vec_pretty(claims)?)?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    File::open(directory)?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(reason: &str) -> Option<bool> {
        writes_after_log(&format!("1: starting up libvirt\n2: shutting down, reason={reason}\n"))
    }

    fn header_with_bitmaps(is_encrypted: bool) -> Vec<u8> {
        let mut header = [&b"QFI\xfb\0\0\0\x03"[..], &[0; 87], &[1]].concat();
        header[35] = if is_encrypted { 2 } else { 0 };
        header
    }

    #[test]
    fn l29_an_encrypted_image_is_not_refused_for_its_bitmaps() {
        assert!(has_removable_bitmaps(&header_with_bitmaps(false)));
        assert!(!has_removable_bitmaps(&header_with_bitmaps(true)));
    }

    #[test]
    #[should_panic(expected = "its old bitmaps stay")]
    fn known_issue_l29_an_encrypted_image_keeps_its_old_bitmaps() {
        assert!(has_removable_bitmaps(&header_with_bitmaps(true)), "its old bitmaps stay");
    }

    #[test]
    fn a_qemu_that_has_ended_writes_no_more() {
        for reason in ["migrated", "destroyed", "shutdown", "crashed"] {
            assert_eq!(after(reason), Some(false), "{reason}");
        }
        assert_eq!(after("failed"), Some(true));
        assert_eq!(after("migrated\n3: starting up libvirt"), None);
    }

    /// A file that was last written long ago, and a domain's claim to it.
    struct Place(tempfile::NamedTempFile, Claim);

    impl Place {
        fn claimed() -> Self {
            let file = tempfile::NamedTempFile::new().unwrap();
            let (path, place, uuid) = (file.path().into(), String::new(), String::new());
            let mut it = Self(file, Claim { path, place, uuid, sealed: None, origin: None });
            it.write(Some(1000));
            it.1.origin = Some(("web".into(), it.fingerprint()));
            it
        }

        fn sealed() -> Self {
            let mut it = Self::claimed();
            it.1.sealed = Some(it.fingerprint());
            it
        }

        fn fingerprint(&self) -> u64 {
            fingerprint(&Storage::spawn().unwrap(), self.0.path()).unwrap()
        }

        /// Perhaps sets the modification time afterwards, in seconds.
        fn write(&self, time: Option<u64>) {
            self.0.as_file().write_all(b"data").unwrap();
            if let Some(time) = time {
                self.0.as_file().set_modified(UNIX_EPOCH + Duration::from_secs(time)).unwrap();
            }
        }

        /// If libvirt has had the domain until now.
        fn may_be_overwritten(&self) -> bool {
            self.1.covers(self.fingerprint(), |_| Ok(SystemTime::now()))
        }
    }

    #[test]
    fn l7_a_claim_outlasts_a_change_of_owner_but_no_write() {
        let place = Place::sealed();
        std::os::unix::fs::chown(&place.0, Some(place.0.path().metadata().unwrap().uid()), None)
            .unwrap();
        assert!(place.may_be_overwritten());
        place.write(None);
        assert!(!place.may_be_overwritten());
    }

    #[test]
    fn l7_an_older_file_that_is_copied_in_with_its_time_is_not_the_domains() {
        let place = Place::claimed();
        place.write(Some(1001));
        assert!(place.may_be_overwritten());
        place.write(Some(999));
        assert!(!place.may_be_overwritten());
    }

    #[test]
    #[should_panic(expected = "another's write passes for the domain's")]
    fn known_issue_l7_a_write_while_libvirt_has_the_domain_is_overwritten() {
        let place = Place::claimed();
        place.write(None);
        assert!(!place.may_be_overwritten(), "another's write passes for the domain's");
    }

    #[test]
    #[should_panic(expected = "the write is not noticed")]
    fn known_issue_l7_a_write_that_puts_the_old_time_back_is_overwritten() {
        let place = Place::sealed();
        place.write(Some(1000));
        assert!(!place.may_be_overwritten(), "the write is not noticed");
    }
}
