//! libvirt's own migration, for the domains that decant's engine will not move.
//!
//! The source's libvirtd copies the domain, peer to peer, and goes on if an agent dies. Each agent
//! watches its own libvirtd, and [`handover`] decides which copy may run.

mod domain_log;
mod handover;
mod perform;
mod progress;
mod receiver;
mod sender;
mod status;
mod watcher;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;
use std::sync::{Arc, mpsc};
use std::{fs, io};

use decant_api::agent::{Attempt, FallbackOffer, Outgoing, Resolve};
use decant_api::{FailureKind, MigrationId, Problem, ProblemKind};
use decant_domain::{Libvirt, Reservation, check_for_bitmaps};
use decant_libvirt::Domain;
use decant_libvirt::disks::Disk;
use decant_threads::Reserved;
use parking_lot::Mutex;
use tokio::sync::watch;

use self::handover::{Handover, Verdict, destination, source};
use self::status::{Fallback, Notes, Stage};
use super::{handle_of, leftover};
use crate::moving::{Moving, internal};

/// Ended migrations that are kept for people to look at.
const HISTORY: usize = 64;

/// A host's migrations by libvirt, each with a record in one directory.
pub struct Fallbacks {
    libvirt: Libvirt,
    directory: PathBuf,
    changes: watch::Sender<()>,
    all: Mutex<BTreeMap<MigrationId, Arc<Fallback>>>,
}

impl Fallbacks {
    /// Goes on with the migrations that an earlier agent recorded.
    pub fn recover(
        libvirt: Libvirt,
        directory: &Path,
        changes: watch::Sender<()>,
    ) -> io::Result<Self> {
        fs::create_dir_all(directory)?;
        let this = Self { libvirt, directory: directory.into(), changes, all: Mutex::default() };
        for file in fs::read_dir(directory)? {
            let path = file?.path();
            if path.extension().is_some_and(|it| it == "json") {
                let fallback = match Fallback::load(path.clone(), this.changes.clone()) {
                    Ok(fallback) => this.add(fallback),
                    // Recovery stops if an entry needs it. A shortage says nothing of the record.
                    Err(error) if error.raw_os_error().is_none() => {
                        tracing::error!(?path, %error, "ignoring a damaged record");
                        continue;
                    }
                    Err(error) => return Err(error),
                };
                let watcher = Reserved::new("watch-domain")?;
                match fallback.stage() {
                    Stage::Source(_) => sender::spawn(watcher, &this.libvirt, fallback, None),
                    Stage::Destination(_) => {
                        let files = fallback.notes().overwritten_files;
                        let reservation = Reservation::renew(&fallback.domain, &files);
                        receiver::spawn(watcher, &this.libvirt, fallback, reservation, None, None)
                    }
                }
            }
        }
        Ok(this)
    }

    pub fn all(&self) -> Vec<Arc<Fallback>> {
        self.all.lock().values().cloned().collect()
    }

    /// Has libvirt abort what this host is sending. A destination cannot do so safely: Finish may
    /// succeed just before it kills its QEMU, and libvirt then ends the source's too.
    pub fn abandon_outgoing(&self, why: &str) {
        let is_sending = |it: &&Arc<Fallback>| it.stage() == Stage::Source(source::Stage::Sending);
        self.all().iter().filter(is_sending).for_each(|it| it.ask_to_abort(FailureKind::Host, why));
    }

    /// Whether that migration has yet to hand its guest over, and cannot go on, as without libvirtd.
    pub fn is_stuck_in_precopy(&self, id: MigrationId) -> bool {
        use destination::Stage::{Expecting, Receiving};
        let fallback = self.all.lock().get(&id).cloned();
        fallback.filter(|it| it.is_stuck.load(Ordering::Relaxed)).is_some_and(|it| {
            matches!(it.stage(), Stage::Source(_) | Stage::Destination(Expecting | Receiving))
        })
    }

    /// The record of that migration, if it has one that could not be loaded.
    pub fn damaged(&self, id: MigrationId) -> Option<PathBuf> {
        Some(self.path_of(id)).filter(|path| path.exists() && !self.all.lock().contains_key(&id))
    }

    fn path_of(&self, id: MigrationId) -> PathBuf {
        self.directory.join(format!("{id}.json"))
    }

    /// What the destination must be told of a domain.
    pub fn offer(&self, attempt: &Attempt) -> Result<FallbackOffer, Problem> {
        let mut connection = self.libvirt.connect().map_err(internal)?;
        perform::offer(&self.libvirt, &mut connection, &handle_of(&attempt.vm)?).map_err(internal)
    }

    /// Waits for a domain that another host's libvirtd is about to send.
    pub fn receive(
        &self,
        attempt: &Attempt,
        offer: &FallbackOffer,
        disks: decant_domain::ArrivingDisks,
    ) -> Result<Arc<Fallback>, Problem> {
        let is_other = |it: &Domain| it.name != attempt.vm.name;
        let domain = handle_of(&attempt.vm)?;
        let reservation = self.libvirt.reserve_files(&domain, &offer.overwritten_files, is_other);
        let reservation = reservation.map_err(internal)?.map_err(internal)?;
        let mut connection = self.libvirt.connect().map_err(internal)?;
        let before = receiver::Before::check(&mut connection, &domain, offer.has_tpm);
        let before = before.map_err(internal)?;
        check_for_bitmaps(&offer.images_with_bitmaps).map_err(internal)?;
        let FallbackOffer { autostart, checkpoints, unlocked_files, overwritten_files, .. } =
            offer.clone();
        let notes = Notes {
            handover: Handover::of(offer),
            autostart,
            checkpoints,
            unlocked_files,
            overwritten_files,
            ..Notes::default()
        };
        let stage = Stage::Destination(destination::Stage::Expecting);
        let watcher = Reserved::new("watch-domain").map_err(internal)?;
        let fallback = self.create(attempt, stage, notes)?;
        receiver::spawn(
            watcher,
            &self.libvirt,
            fallback.clone(),
            reservation,
            Some(before),
            Some(disks),
        );
        Ok(fallback)
    }

    /// Has libvirt send a domain away. It waits for no libvirtd: until the migration is in this host's
    /// report, a controller may take the destination for an orphan.
    pub fn send(
        &self,
        Outgoing { attempt, address }: &Outgoing,
        offer: &FallbackOffer,
        proven: Vec<Disk>,
    ) -> Result<Arc<Fallback>, Problem> {
        let forbidden = || Problem::new(ProblemKind::Invalid, "`fallback_uri` is not set");
        let uris = self.libvirt.fallback_uris(&attempt.destination, address.ip());
        let uris = uris.ok_or_else(forbidden)?;
        let notes = Notes {
            handover: Handover::of(offer),
            unlocked_files: offer.unlocked_files.clone(),
            is_untouched: true,
            ..Notes::default()
        };
        let watcher = Reserved::new("watch-domain").map_err(internal)?;
        let caller = Reserved::new("perform").map_err(internal)?;
        let fallback = self.create(attempt, Stage::Source(source::Stage::Sending), notes)?;
        let (libvirt, sent) = (self.libvirt.clone(), fallback.clone());
        let (attempt, offer) = (attempt.clone(), offer.clone());
        let (answer, call) = mpsc::channel();
        caller.run(move || {
            _ = answer.send(perform::perform(&libvirt, &sent, (&attempt, &offer), uris));
        });
        sender::spawn(watcher, &self.libvirt, fallback.clone(), Some((call, proven)));
        Ok(fallback)
    }

    /// Resumes or ends the copy that a migration left held. `None` if it was none of these.
    pub fn resolve(&self, id: MigrationId, resolve: Resolve) -> Option<Result<(), Problem>> {
        let fallback = self.all.lock().get(&id).cloned()?;
        let discard = Verdict::Discard { is_elsewhere: resolve.is_elsewhere };
        Some(fallback.resolve(if resolve.resume { Verdict::Resume } else { discard }))
    }

    /// Sees to the definition that a move left behind when its QEMU ended here, if it left one.
    pub fn tidy(&self, id: MigrationId, is_elsewhere: bool) {
        leftover::tidy(self.libvirt.clone(), id, is_elsewhere);
    }

    fn create(
        &self,
        attempt: &Attempt,
        stage: Stage,
        notes: Notes,
    ) -> Result<Arc<Fallback>, Problem> {
        let (domain, path) = (handle_of(&attempt.vm)?, self.path_of(attempt.id));
        if self.all().iter().any(|it| it.domain.uuid == domain.uuid && !it.is_done()) {
            let why = "this host is still clearing up after the domain's last move; try again";
            return Err(Problem::new(ProblemKind::Unavailable, why));
        }
        self.forget_old();
        let latest = self.all().iter().map(|it| it.notes().sequence).max();
        let notes = Notes { sequence: latest.unwrap_or(0).saturating_add(1), ..notes };
        let fallback =
            Fallback::create(attempt, domain, (stage, notes), path, self.changes.clone());
        Ok(self.add(fallback.map_err(internal)?))
    }

    fn add(&self, fallback: Fallback) -> Arc<Fallback> {
        self.all.lock().entry(fallback.id()).or_insert(fallback.into()).clone()
    }

    fn forget_old(&self) {
        let mut ended = self.all();
        ended.retain(|it| it.is_done());
        ended.sort_by_cached_key(|it| {
            (it.notes().sequence, it.migration().timeline.first().map(|mark| mark.at_us))
        });
        for old in ended.iter().rev().skip(HISTORY) {
            self.all.lock().remove(&old.id());
            _ = fs::remove_file(&old.path);
        }
    }
}

#[cfg(test)]
mod tests {
    use decant_api::VmSpec;

    use super::*;

    fn recover(directory: &Path) -> Fallbacks {
        let libvirt = toml::from_str("socket = '/nowhere'").unwrap();
        Fallbacks::recover(libvirt, directory, watch::Sender::new(())).unwrap()
    }

    /// Records a move that has ended.
    fn create(fallbacks: &Fallbacks, id: u64) -> Arc<Fallback> {
        let uuid = decant_libvirt::Uuid([1; 16]).to_string();
        let vm: VmSpec =
            decant_api::DomainSettings { uuid, engine: None, why: None }.into_spec("web", 1);
        let (ticket, source, destination, parameters) = Default::default();
        let attempt = Attempt {
            id: MigrationId(id),
            ticket,
            vm,
            epoch: id,
            source,
            destination,
            parameters,
            timed_by_controller: false,
        };
        let fallback = fallbacks
            .create(&attempt, Stage::Source(source::Stage::Sending), Notes::default())
            .unwrap();
        let cause = (decant_api::FailureKind::Cancelled, String::new());
        fallback.enter(Stage::Source(source::Stage::Kept), cause).unwrap();
        fallback
    }

    #[test]
    fn a_damaged_record_does_not_keep_the_others_from_loading() {
        let directory = tempfile::tempdir().unwrap();
        let [first, _] = [1, 2].map(|id| create(&recover(directory.path()), id));
        fs::write(&first.path, "{").unwrap();
        assert_eq!(recover(directory.path()).all().len(), 1);
    }

    #[test]
    fn k35_the_oldest_moves_are_forgotten_though_the_clock_was_set_back() {
        let directory = tempfile::tempdir().unwrap();
        let fallbacks = recover(directory.path());
        for id in 1..=HISTORY as u64 {
            let path = create(&fallbacks, id).path.clone();
            let mut record: serde_json::Value =
                serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
            record["migration"]["timeline"][0]["at_us"] = (1_u64 << 52).into();
            fs::write(path, record.to_string()).unwrap();
        }
        let fallbacks = recover(directory.path());
        let [newer, _] = [100, 101].map(|id| create(&fallbacks, id));
        assert_eq!(fallbacks.all().len(), HISTORY + 1);
        assert!(newer.path.exists(), "the newest move was forgotten");
    }
}
