//! What a domain's ledger holds. `docs/ledger.md` has the format.

use std::net::IpAddr;
use std::path::PathBuf;

use decant_api::MigrationId;
use decant_api::disks::{Location, Login};
use serde::{Deserialize, Serialize};

use super::outcomes::Outcome;
use crate::DiskOwner;
use crate::definition::Stamp;

/// When a file that is written in place was modified, and a hash of its contents.
pub(crate) type Fingerprint = (u64, u64);

/// All that a host must remember of one domain's moves across a power cut.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Ledger {
    /// Empty if only an earlier release's files have told of the domain.
    pub name: String,
    /// The latest move from this host, until its guest is this host's again, or has left nothing to start.
    pub departure: Option<Leaving>,
    /// The latest move to this host, until its guest is known to be here or elsewhere.
    pub arrival: Option<Arriving>,
    /// The new files that an arrival has copied disks into. One that a power cut strands may have the
    /// guest's newest writes, so it keeps its name until the same domain needs the place again.
    pub copies: Vec<Place>,
    /// The files that an arrival makes, for as long as they have a disk's own name and not its data.
    pub blanks: Vec<Blank>,
    /// Whether an arrival has begun to copy a disk into a place that keeps its name, such as a device.
    pub is_half_copied: bool,
    /// Those places, on which a definition that comes later could start the guest.
    pub half_copies: Vec<HalfCopy>,
    /// An arrival whose guest may have run here, until that is among the [outcomes](super::outcomes).
    pub run: Option<Outcome>,
    /// The files of the UEFI variables as Prepare has left them, from Finish until they have the guest's.
    pub unwritten: Vec<(PathBuf, Fingerprint)>,
    /// Copies of the guest's variables and TPM state that it no longer needs.
    pub spent: Vec<StateFile>,
    /// Whether its images may have [spare bitmaps](crate::storage::images::bitmap_storage::spares).
    pub has_spares: bool,
    /// See [`tpm_placeholder`](crate::workarounds::tpm_placeholder).
    pub ending: Option<Placeholder>,
    /// See [`snapshots`](crate::storage::network::snapshots).
    pub snapshots: Vec<ProofSnapshot>,
}

/// A move from this host.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Leaving {
    /// `None` once the definition and its autostart are as the move's outcome wants them.
    pub id: Option<MigrationId>,
    pub asked: Option<Asked>,
    pub stage: Stage,
    /// `None` until the move has been concluded here, or the destination's word has come.
    pub has_left: Option<bool>,
    /// The identity of the QEMU that is moved.
    pub qemu: Option<String>,
    /// Of the definition that the move may remove.
    pub stamp: Option<Stamp>,
    pub autostart: bool,
    /// Whether the definition and the guest's state stay: the caller wants that, or the destination could
    /// not take them.
    pub keeps_definition: bool,
    /// Where the definition is set aside, and its checkpoints, parents first.
    pub saved: Option<(PathBuf, Vec<PathBuf>)>,
    /// The files and devices from which disks are copied.
    pub disks: Vec<LeftDisk>,
    /// Whether the guest has variables or a TPM that the destination does not share. libvirt would make
    /// such a file anew, so only the definition's removal keeps it from starting on a blank one.
    pub has_own_state: bool,
    /// Those files. An earlier release listed none.
    pub state: Vec<StateFile>,
    /// Whether the proxy's caller sees to the disks after a move that has completed.
    pub is_callers: bool,
    /// The boot in which such a move has completed. After a power cut the caller has heard of no success.
    pub completed_in: Option<String>,
    /// Whether `stage` tells of a domain that has no files of its own. 0.4.0 left such a one at
    /// [`Stage::Here`] whatever became of its guest.
    pub notes_every_handover: bool,
}

/// Whom to ask about a move that no controller has ordered.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Asked {
    /// The destination's name.
    pub destination: String,
    /// Its address, as the caller gave it.
    pub host: String,
}

/// Whether a source still owns its guest, and where its own files stand. A domain that has none goes no
/// further than [`Self::HandedOver`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Stage {
    /// The guest is this host's, and its files have all that it has written.
    #[default]
    Here,
    /// The guest may run elsewhere, and write to other files.
    HandedOver,
    /// The disks are set aside as far as they can be, and the definition would still start the guest.
    Startable,
    /// The guest cannot start on them.
    SetAside,
}

/// One file or device, whatever is put at its path later.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Place {
    pub path: PathBuf,
    /// See [`decant_vmm::disks::place_id`].
    pub place: String,
}

/// A file or device that keeps its name while a disk is copied into it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct HalfCopy {
    #[serde(flatten)]
    pub at: Place,
    /// Whether the proxy's caller has chosen it. A cloud deletes such a one after a failed move.
    pub is_callers: bool,
}

/// A file that a move makes for the copy of a disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Blank {
    pub path: PathBuf,
    pub format: String,
    /// As a [`Place`]'s, once it is made.
    pub place: Option<String>,
    /// The same of its directory, which tells after a `boot` whether that is mounted.
    pub directory: String,
    pub boot: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LeftDisk {
    #[serde(flatten)]
    pub at: Place,
    /// Its name once it is set aside. The ledger has that first, so no crash loses the file.
    pub aside: PathBuf,
    /// Whether it has yet to be set aside, since its file system may not be mounted.
    pub is_missing: bool,
    /// The move that leaves it behind. An earlier release did not note that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub left_by: Option<MigrationId>,
}

/// One file of a guest's [state](crate::guest_state::state_copies).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct StateFile {
    pub path: PathBuf,
    pub kind: StateKind,
    /// As a [`LeftDisk`]'s.
    pub aside: PathBuf,
    /// In seconds since 1970. `None` if the file is known to be this host's own.
    pub stamp: Option<u64>,
    /// Whether `path` may mean a later stay's file by now, which must not be touched.
    pub is_superseded: bool,
    /// Whether the destination may not have synced its own. It then stays until the domain next leaves.
    pub is_spare: bool,
    /// Whether a move that completed has left it. 0.4.0 also made spares of a lost guest's only copy.
    #[serde(default)]
    pub is_delivered: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum StateKind {
    /// The destination writes it after the commit.
    Flash,
    /// A `<varstore>`, which the destination writes as it loads the devices' state.
    Store,
    Tpm,
}

/// A move to this host.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Arriving {
    pub id: MigrationId,
    /// The host that has the verdict.
    pub source: String,
    /// Where to ask that host, if no controller has ordered the move.
    pub address: Option<IpAddr>,
    pub stage: Standing,
    /// Whether the source sets files aside if it loses power in the pause.
    pub brings_files: bool,
    /// Whether the host had a definition before, and the move brings no file for it. Such a definition
    /// stays whatever the verdict is.
    pub is_hosts_own: bool,
    /// The files that Prepare makes. Any other may be shared, or somebody else's.
    pub state: Vec<StateFile>,
    /// Whether this host was about to resume the guest, after which its source does not.
    #[serde(default)]
    pub may_have_run: bool,
    /// Whether it was not, and has the guest's files but no definition, so that no blocker guards them.
    #[serde(default)]
    pub is_stranded: bool,
}

/// What a destination knows of a guest that it has not seen run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Standing {
    /// Finish has not been called. To leave this takes a sync in the pause, so only a move that brings
    /// files begins here.
    Prepared,
    /// The guest may be here, or on its source.
    InDoubt,
    /// The guest has gone on elsewhere, perhaps after it ran here.
    Stale,
    /// The guest never ran here.
    Unused,
}

/// What is left to undo once a copy has been ended by other means than a migration's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Placeholder {
    pub disk_owners: Vec<DiskOwner>,
    /// Of release 0.1: the QEMU whose own XML it may have defined in the placeholder's place.
    #[serde(default)]
    pub replaced_by: Option<String>,
}

/// A snapshot that proves an RBD image.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ProofSnapshot {
    pub name: String,
    /// The block node by which the domain's QEMU takes commands for it.
    pub root: String,
    pub location: Location,
    pub login: Login,
    pub made: std::time::SystemTime,
}
