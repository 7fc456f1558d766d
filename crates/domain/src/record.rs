//! What the next agent needs to know of a domain's move.
//!
//! The record is an extended attribute of the file that stands in for the copy's RAM file. So it
//! changes atomically, and cannot be put back to an older one with `state_dir`.
//!
//! An attribute is small, and no save after the commit may fail for its size. So the [lists](LISTS), which
//! grow with the domain, go into a file beside it once they are long. They never change after the commit.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use rustix::fs::{XattrFlags, getxattr, setxattr};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use crate::definition::Stamp;
use crate::destination::autostart::Origin;
use crate::machine::Ledger;
use crate::storage::files::owners::DiskOwner;
use crate::storage::proven_files::ProvenFiles;
use decant_libvirt::Domain;
use decant_vmm::{Error, Process, Region};

const ATTRIBUTE: &str = "trusted.decant.domain";
/// The kernel's limit.
const MAX_BYTES: usize = 64 << 10;

/// The fields that have no bound. The others take a few KiB at most.
const LISTS: [&str; 3] = ["regions", "disk_owners", "proven"];
/// Shorter lists stay in the attribute, so that an ordinary domain can leave a full `memory_dir`.
const MAX_INLINE_BYTES: usize = MAX_BYTES / 2;

/// Added to the stand-in's name, for the file of a record's long lists and for its draft. The agent
/// removes both with the stand-in.
const LIST_EXTENSIONS: [&str; 2] = ["lists", "lists-draft"];

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    pub name: String,
    pub uuid: String,
    /// See [`decant_vmm::Process::identity`].
    pub process: String,
    /// Kept here since QEMU does not answer while it waits for a page.
    pub regions: Vec<Region>,
    /// Whether the domain starts when its host boots.
    pub autostart: bool,
    /// Set once a destination has seen to that, before the resume.
    #[serde(default)]
    pub autostart_origin: Option<Origin>,
    #[serde(default)]
    pub disk_owners: Vec<DiskOwner>,
    /// How many disks a source mirrors. Each may have a job and a node in its QEMU.
    #[serde(default)]
    pub mirrored_disks: usize,
    /// Whether a source keeps its definition when the domain has left.
    #[serde(default)]
    pub keeps_definition: bool,
    /// Of a source's definition at its pause, which the move may remove.
    #[serde(default)]
    pub stamp: Option<Stamp>,
    /// Of a destination's own definition as the guest was resumed. The move replaces no later one.
    #[serde(default)]
    pub stamp_to_replace: Option<Stamp>,
    /// Whether a destination has given libvirt the definition, its autostart and its checkpoints.
    #[serde(default)]
    pub is_settled: bool,
    /// Whether a destination has given libvirt the definition, which it does with Finish.
    #[serde(default)]
    pub is_defined: bool,
    /// Whether a destination has seen the guest run. Any pause since is someone else's.
    #[serde(default)]
    pub has_resumed: bool,
    /// Where the domain's log ended as a destination called Finish, after which anyone can resume the
    /// guest. It is taken back if the guest is.
    #[serde(default)]
    pub log_at_finish: Option<u64>,
    /// The domain's own downtime limit, which a source's stream replaces.
    #[serde(default)]
    pub max_downtime_ms: Option<u64>,
    /// Whether a destination's QEMU has a seal that only someone else's resume can have broken.
    #[serde(default)]
    pub is_sealed: bool,
    /// Where a destination has set aside its own definition, which Finish replaces.
    #[serde(default)]
    pub replaced_definition: Option<PathBuf>,
    /// What a destination's QEMU may have open. decant 0.1 recorded none.
    #[serde(default)]
    pub proven: Option<ProvenFiles>,
    /// Whether the guest was paused before the move, which then resumes it on neither host.
    #[serde(default)]
    pub stays_paused: bool,
    /// Whether a source has seen someone [suspend](crate::suspension) the guest during the move.
    #[serde(default)]
    pub is_suspended: bool,
    pub side: Side,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Side {
    Source(Pause),
    Destination {
        /// Set before libvirt is asked to resume the guest.
        may_have_run: bool,
    },
}

/// How far the source's pause has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Pause {
    /// If the guest is paused, that is someone else's doing.
    None,
    /// decant may have barred and paused it, and no other host can run it.
    Asked,
    /// Its devices are saved, so it may be running elsewhere.
    Saved,
    /// And then it ran here, so its pages no longer go with that state.
    Broken,
}

impl Record {
    /// A source's, for a domain that is not tracked and has nothing to put back.
    pub(crate) fn of_source(domain: &Domain, qemu: &Process, pause: Pause) -> Result<Self, Error> {
        Ok(Self {
            name: domain.name.clone(),
            uuid: domain.uuid.to_string(),
            process: qemu.identity().map_err(|_| Error::Exited)?,
            regions: Vec::new(),
            autostart: false,
            autostart_origin: None,
            disk_owners: Vec::new(),
            mirrored_disks: 0,
            keeps_definition: false,
            stamp: None,
            stamp_to_replace: None,
            is_settled: false,
            is_defined: false,
            has_resumed: false,
            log_at_finish: None,
            max_downtime_ms: None,
            is_sealed: false,
            replaced_definition: None,
            proven: None,
            stays_paused: false,
            is_suspended: false,
            side: Side::Source(pause),
        })
    }

    /// A destination's, as its machine sees it.
    pub(crate) fn ledger(&self) -> Ledger {
        Ledger {
            has_finish_begun: self.log_at_finish.is_some(),
            may_have_run: self.side == Side::Destination { may_have_run: true },
            has_resumed: self.has_resumed,
            stays_paused: self.stays_paused,
            is_sealed: self.is_sealed,
            is_settled: self.is_settled,
        }
    }

    pub fn load(file: &Path) -> io::Result<Option<Self>> {
        let mut json = vec![0; MAX_BYTES];
        let mut fields: Map<String, Value> = match getxattr(file, ATTRIBUTE, &mut json) {
            Ok(length) => serde_json::from_slice(&json[..length])?,
            Err(Errno::NODATA | Errno::NOENT) => return Ok(None),
            Err(errno) => return Err(errno.into()),
        };
        if !LISTS.iter().any(|&list| fields.contains_key(list)) {
            let lists = fs::read(file.with_added_extension(LIST_EXTENSIONS[0]))?;
            fields.append(&mut serde_json::from_slice(&lists)?);
        }
        Ok(Some(serde_json::from_value(fields.into())?))
    }

    pub fn save(&self, file: &Path) -> io::Result<()> {
        let mut fields: Map<String, Value> = serde_json::from_value(serde_json::to_value(self)?)?;
        let mut lists = Map::from_iter(LISTS.iter().filter_map(|&list| fields.remove_entry(list)));
        match serde_json::to_vec(&lists)? {
            json if json.len() > MAX_INLINE_BYTES => save_lists(file, &json)?,
            _ => fields.append(&mut lists),
        }
        Ok(setxattr(file, ATTRIBUTE, &serde_json::to_vec(&fields)?, XattrFlags::empty())?)
    }
}

/// It writes nothing, and so needs no room, if the lists are as before.
fn save_lists(file: &Path, json: &[u8]) -> io::Result<()> {
    let [path, draft] = LIST_EXTENSIONS.map(|extension| file.with_added_extension(extension));
    if fs::read(&path).is_ok_and(|saved| saved == json) {
        return Ok(());
    }
    // A stand-in that has gone must not get a file that nobody would remove.
    fs::metadata(file)?;
    let mut options = File::options();
    options.write(true).create(true).truncate(true).mode(0o600).open(&draft)?.write_all(json)?;
    fs::rename(draft, path)
}
