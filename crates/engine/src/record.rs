//! The on-disk record of a migration, from which a restarted agent recovers it.
//!
//! `ID.step` is the handover's step, in its first byte. It is overwritten in place, which is atomic,
//! takes microseconds and needs no room. `ID.json` has the attempt, and its status as last saved. Both
//! are on a tmpfs: they outlive the agent, and vanish with the guests at a reboot. The
//! [`marker`](crate::marker) guards against their being rolled back.

use std::fs::{self, File};
use std::io::{self, Write};
use std::net::SocketAddr;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use decant_api::agent::Attempt;
use decant_api::{Migration, MigrationEngine, Parameters, Stats};
use decant_core::recovery::Step;
use decant_protocol::PAGE_BYTES;
use decant_protocol::handshake::RegionSize;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    #[serde(with = "decant_api::stored")]
    pub attempt: Attempt,
    /// Where the destination takes streams, if this host is the source.
    pub address: Option<SocketAddr>,
    /// Where this host took streams when the attempt began, if it is the destination.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub port: Option<u16>,
    /// Where the source's latest connection came from, if this host is the destination.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub source_address: Option<std::net::IpAddr>,
    /// The RAM file of this host's copy of the guest. It exists for as long as the attempt goes on.
    pub ram: Option<PathBuf>,
    /// The names and sizes of the guest's RAM regions (QEMU's RAM blocks). Empty if its RAM is one
    /// shared file.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub regions: Vec<RegionSize>,
    #[serde(with = "decant_api::stored")]
    pub migration: Migration,
    /// Whether the source has said that it knows the outcome.
    pub acknowledged: bool,
    /// Higher than in any record that this host had when the attempt began. A clock can be set back.
    #[serde(default)]
    pub sequence: u64,
}

impl Record {
    pub fn new(attempt: Attempt, address: Option<SocketAddr>, total_bytes: u64) -> Self {
        let stats = Stats { total_bytes, remaining_bytes: total_bytes, ..Stats::default() };
        let migration = Migration { engine: MigrationEngine::Decant, ..attempt.unstarted(stats) };
        Self {
            attempt,
            address,
            port: None,
            source_address: None,
            ram: None,
            regions: Vec::new(),
            migration,
            acknowledged: false,
            sequence: 0,
        }
    }

    /// The record of an attempt that QEMU's own stream carries, on so many connections.
    pub fn of_stream(attempt: Attempt, address: Option<SocketAddr>, streams: u8) -> Self {
        let (total_bytes, parameters) = (attempt.vm.memory_mib << 20, attempt.parameters);
        let mut this = Self::new(attempt, address, total_bytes);
        this.migration.engine = MigrationEngine::Libvirt;
        this.migration.parameters = decant_api::Parameters { streams, ..parameters.for_stream() };
        this
    }

    /// Notes that what an earlier agent counted after its last save is gone.
    fn note_restart(&mut self, step: Step) {
        let Migration { phase, stats, .. } = &mut self.migration;
        match step {
            _ if phase.is_over() => {}
            Step::Source(_) => stats.lacks_source_counts = true,
            Step::Destination(_) => stats.lacks_destination_counts = true,
        }
    }

    /// Whether the engine could have written this, and can go on from it.
    fn is_possible(&self, step: Step) -> bool {
        let pages = self.migration.stats.total_bytes / PAGE_BYTES as u64;
        self.attempt.id == self.migration.id
            && self.address.is_some() == matches!(step, Step::Source(_))
            && (1..=Parameters::MAX_STREAMS).contains(&self.attempt.parameters.streams)
            && u32::try_from(pages).is_ok()
    }
}

/// The two files of one attempt.
#[derive(Debug)]
pub struct Files {
    json: PathBuf,
    /// The step file stays open until the migration ends, so that recording a step needs no new
    /// descriptor.
    step: Mutex<Option<File>>,
}

impl Files {
    fn open(path: &Path) -> io::Result<Self> {
        let step = private(&path.with_extension("step"), false)?;
        Ok(Self { json: path.with_extension("json"), step: Some(step).into() })
    }

    pub fn write_step(&self, step: Step) -> io::Result<()> {
        self.step.lock().as_ref().expect("no step follows the end").write_all_at(&[step.byte()], 0)
    }

    /// Closes the step file, once the migration has taken its last step.
    pub fn seal(&self) {
        self.step.lock().take();
    }

    pub fn write_status(&self, record: &Record) -> io::Result<()> {
        let draft = self.json.with_extension("draft");
        private(&draft, true)?.write_all(&serde_json::to_vec(record)?)?;
        fs::rename(&draft, &self.json)
    }

    pub fn remove(&self) {
        for extension in ["json", "draft", "step"] {
            _ = fs::remove_file(self.json.with_extension(extension));
        }
    }

    fn load(&self) -> io::Result<(Record, Step)> {
        let record: Record = serde_json::from_slice(&fs::read(&self.json)?)?;
        let step = fs::read(self.json.with_extension("step"))?;
        let step = step.first().and_then(|&byte| Step::from_byte(byte));
        let step = step.filter(|&step| record.is_possible(step));
        Ok((record, step.ok_or(io::ErrorKind::InvalidData)?))
    }
}

pub fn create(directory: &Path, record: &Record, step: Step) -> io::Result<Files> {
    let files = Files::open(&directory.join(record.attempt.id.to_string()))?;
    let written = files.write_step(step).and_then(|()| files.write_status(record));
    written.inspect_err(|_| files.remove()).map(|()| files)
}

/// Loads every complete record. Incomplete ones are removed: their migrations never began.
pub fn load_all(directory: &Path) -> io::Result<Vec<(Record, Step, Files)>> {
    let mut records = Vec::new();
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        if path.extension().is_some_and(|extension| extension == "step") {
            let files = Files::open(&path)?;
            match files.load() {
                Ok((mut record, step)) => {
                    record.note_restart(step);
                    records.push((record, step, files));
                }
                Err(error) if error.kind() == io::ErrorKind::NotFound => files.remove(),
                Err(error) => tracing::error!(?path, %error, "ignoring a damaged record"),
            }
        }
    }
    Ok(records)
}

/// Opens a file that only the agent's user can read, since a record holds the migration's secret
/// ticket.
fn private(path: &Path, truncate: bool) -> io::Result<File> {
    File::options().write(true).create(true).truncate(truncate).mode(0o600).open(path)
}

#[cfg(test)]
mod tests {
    use decant_api::{Phase, VmOutcome};
    use serde_json::Value;

    use super::*;

    const FROM_C4D8218: &str = r#"{
        "attempt": {
            "id": "961b9ada98194efe", "ticket": "879ccff8aa63afbe5555a9a9607a4903",
            "vm": {"name": "web", "memory_mib": 128, "vmm": "lab", "group": "front", "settings": null,
                   "goals": {"postcopy": "auto", "max_pause_ms": 50, "grace_ms": null, "streams": 16}},
            "epoch": 1799116213220, "source": "a", "destination": "b",
            "goals": {"postcopy": "force", "max_pause_ms": 70, "grace_ms": 9000, "streams": 8}},
        "address": "192.0.2.2:7402", "ram": "/run/decant/memory/5f2c93ac5cc2915f.ram",
        "migration": {
            "id": "961b9ada98194efe", "vm": "web", "epoch": 1799116213220, "source": "a", "destination": "b",
            "goals": {"postcopy": "force", "max_pause_ms": 70, "grace_ms": 9000, "streams": 8},
            "phase": "failed", "failure": {"kind": "peer-lost", "fate": "in-doubt", "message": "silent"},
            "hindrance": "a disk is locked", "timeline": [{"milestone": "started", "at_us": 1799116214500814}],
            "figures": {
                "total_bytes": 134217728, "sent_bytes": 1, "remaining_bytes": 2, "zero_pages": 3,
                "transfer_rate": 4, "dirty_rate": 5, "rounds": [{"pages": 6, "duration_us": 7}],
                "streams_replaced": 8, "switchover": "forced", "pause_us": 3200, "postcopy_us": 454547,
                "remote_faults": 1657, "fault_latency": {"p50_us": 75, "p99_us": 2847, "max_us": 5055},
                "stale_pages": 27},
            "streams": ["192.0.2.1:40000"]},
        "acknowledged": true
    }"#;

    #[test]
    fn a_record_that_39a7c91_wrote_in_a_silence_loads() {
        let directory = tempfile::tempdir().unwrap();
        let mut record: Value = serde_json::from_str(FROM_C4D8218).unwrap();
        record["address"] = Value::Null;
        record["migration"]["figures"]["fences"] = 0.into();
        record["silence"] = serde_json::json!({ "length_ms": 8000, "at_ms": 1 });
        let step = Step::Destination(decant_protocol::handover::destination::Step::Running);
        fs::write(directory.path().join("1.json"), record.to_string()).unwrap();
        // That release added a byte while it could not save the status.
        fs::write(directory.path().join("1.step"), [step.byte(), 0]).unwrap();
        let (record, loaded_step, _) = load_all(directory.path()).unwrap().remove(0);
        assert_eq!((loaded_step, record.attempt.timed_by_controller), (step, false));
    }

    #[test]
    fn a_restart_leaves_the_counts_incomplete_only_of_a_move_under_way() {
        let directory = tempfile::tempdir().unwrap();
        let mut record: Record = serde_json::from_str(FROM_C4D8218).unwrap();
        let step = Step::Destination(decant_protocol::handover::destination::Step::Running);
        let lacks = [Phase::PostcopyActive, Phase::Completed].map(|phase| {
            (record.address, record.migration.phase) = (None, phase);
            create(directory.path(), &record, step).unwrap();
            let stats = load_all(directory.path()).unwrap().remove(0).0.migration.stats;
            (stats.lacks_source_counts, stats.lacks_destination_counts)
        });
        assert_eq!(lacks, [(false, true), (false, false)]);
    }

    #[test]
    fn an_old_record_loads_and_is_written_back_under_the_same_keys() {
        let record: Record = serde_json::from_str(FROM_C4D8218).unwrap();
        let Migration { phase, failure, .. } = record.migration.clone();
        assert_eq!((phase, failure.unwrap().vm_outcome), (Phase::Failed, VmOutcome::InDoubt));
        assert_eq!(record.attempt.parameters.postcopy_timeout_ms, Some(9000));

        let old: Value = serde_json::from_str(FROM_C4D8218).unwrap();
        let written = serde_json::to_value(record).unwrap();
        // That release refuses unknown keys here, and ignores them elsewhere.
        assert_eq!(written["attempt"], old["attempt"]);
        assert_json_diff::assert_json_include!(actual: written, expected: old);
    }
}
