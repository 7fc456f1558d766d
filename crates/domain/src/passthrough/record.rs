//! What the next agent needs to know of a passed-on migration.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use decant_api::MigrationId;
use decant_libvirt::Domain;
use serde::{Deserialize, Serialize};

use super::Terms;
use crate::DiskOwner;
use crate::definition::Stamp;

/// Has a record for each domain. They outlive a reboot, as the definitions do.
const DIRECTORY: &str = "/var/lib/libvirt/decant-escorted";

/// A domain's latest passage. It is synced before libvirt gets the call.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    /// Chosen by the proxy.
    pub id: MigrationId,
    /// When the call was admitted, by this host's clock. Release 0.2 did not record that.
    #[serde(default)]
    pub began_ms: Option<u64>,
    /// The domain's name.
    pub name: String,
    /// The domain's UUID.
    pub uuid: String,
    /// See [`crate::DomainQemu::identity`].
    pub qemu: String,
    /// The destination's libvirtd. `None` if the migration is not peer to peer.
    pub uri: Option<String>,
    /// The address at which the destination's agent is asked.
    pub host: String,
    /// The destination's name.
    pub destination: String,
    /// See [`Terms::is_blocked`].
    #[serde(rename = "is_barred")]
    pub is_blocked: bool,
    /// Whether the source is to lose its definition.
    pub undefines: bool,
    /// Of that definition.
    pub stamp: Stamp,
    /// Its [`digest`](crate::definition::digest), if the call copies disks. libvirt then writes the same
    /// text again, so the stamp would pass for an operator's edit.
    #[serde(default)]
    pub digest: Option<u64>,
    /// Whether libvirt copies any of its disks.
    #[serde(default)]
    pub copies_disks: bool,
    /// Whether the destination is to get a definition.
    #[serde(default)]
    pub persists: bool,
    /// Whether the domain started with this host.
    pub autostart: bool,
    /// The XML of each of its checkpoints, which libvirt does not send.
    pub checkpoints: Vec<String>,
    /// Its qcow2 files whose locks do not reach the destination.
    pub unlocked_files: Vec<PathBuf>,
    /// Of the files that the destination shares.
    #[serde(default)]
    pub disk_owners: Vec<DiskOwner>,
    /// What its QEMU was connected to before the call, such as storage servers, if that is known.
    #[serde(default)]
    pub earlier_peers: Option<BTreeSet<SocketAddr>>,
    /// The domain's own downtime limit, which the proxy lifts if the caller asks for postcopy.
    #[serde(default)]
    pub max_downtime_ms: Option<u64>,
    /// Whether the call gains `VIR_MIGRATE_PAUSED`, and the destination's agent resumes the guest.
    pub arrives_paused: bool,
    /// Whether the guest ran when the call came.
    pub was_running: bool,
    /// Whether libvirt lets it run on until the migration's own pause.
    #[serde(default)]
    pub is_live: bool,
    /// Whether the caller itself wants it paused on the destination.
    pub stays_paused: bool,
    /// Whether nobody has been told yet that the copy is held. Release 0.1 did not record that.
    #[serde(default)]
    pub was_never_held: bool,
}

impl Record {
    /// Every record that can be read.
    pub fn load_all() -> Vec<Self> {
        let files = fs::read_dir(DIRECTORY).into_iter().flatten().flatten().map(|it| it.path());
        let load = |path: PathBuf| {
            let loaded = fs::read(&path).and_then(|it| Ok(serde_json::from_slice::<Self>(&it)?));
            loaded
                .and_then(|it| it.domain().map(|_| it))
                .inspect_err(
                    |error| tracing::error!(%error, ?path, "cannot read a migration's record"),
                )
                .ok()
        };
        files.filter(|it| it.extension().is_some_and(|it| it == "json")).filter_map(load).collect()
    }

    /// Replaces the domain's record, and syncs it.
    pub fn save(&self) -> io::Result<()> {
        let (path, directory) = (self.path(), Path::new(DIRECTORY));
        let draft = path.with_extension("new");
        crate::with_room(|| {
            fs::create_dir_all(directory)?;
            let mut file = File::create(&draft)?;
            file.write_all(&serde_json::to_vec(self)?).and_then(|()| file.sync_all())?;
            fs::rename(&draft, &path)
        })?;
        directory.ancestors().take(2).try_for_each(|it| File::open(it)?.sync_all())
    }

    /// Whether a call that was passed on may yet move the domain's QEMU.
    pub(crate) fn is_open(domain: &Domain) -> bool {
        let Ok(Some(qemu)) = crate::DomainQemu::find(domain) else { return false };
        Self::load_all().iter().any(|it| it.qemu == qemu.identity)
    }

    /// Removes the domain's record.
    pub fn remove(&self) {
        self.domain().iter().for_each(crate::suspension::end);
        _ = fs::remove_file(self.path());
    }

    /// libvirt's handle on the domain.
    pub fn domain(&self) -> io::Result<Domain> {
        Ok(Domain { name: self.name.clone(), uuid: self.uuid.parse().map_err(io::Error::other)? })
    }

    /// What the decisions depend on.
    pub fn terms(&self) -> Terms {
        Terms {
            is_peer_to_peer: self.uri.is_some(),
            is_blocked: self.is_blocked,
            has_autostart: self.autostart,
        }
    }

    /// Whether the destination's agent has work left once libvirt has brought the domain.
    pub fn needs_hand_over(&self) -> bool {
        self.arrives_paused || !self.checkpoints.is_empty()
    }

    fn path(&self) -> PathBuf {
        Path::new(DIRECTORY).join(format!("{}.json", self.name))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::passthrough::{Action, Here, Passage, There};

    #[test]
    fn a_sent_copy_in_a_record_of_the_last_release_is_in_doubt() {
        let stored = r#"{"id":"00000000000000a1","name":"web","uuid":"00000000-0000-0000-0000-000000776562",
            "qemu":"7:9","uri":"qemu+tcp://b/system","host":"b","destination":"b","is_barred":true,
            "persists":true,"undefines":true,"stamp":"absent","autostart":true,"checkpoints":[],
            "unlocked_files":[],"arrives_paused":false,"was_running":true,"stays_paused":false,
            "log_bytes":4312,"log_birth":{"secs_since_epoch":1799400000,"nanos_since_epoch":5}}"#;
        let record: Record = serde_json::from_str(stored).unwrap();
        assert!(record.is_blocked && record.domain().is_ok());
        let mut passage = Passage::recovered(record.terms(), !record.was_never_held);
        assert_eq!(passage.decide(Here::Sent, There::NeverRan, Duration::ZERO).0, Action::Hold);
    }
}
