//! Every change that a ledger can have. Nothing here does I/O.

use std::path::PathBuf;

use decant_api::MigrationId;

use super::contents::{
    Arriving, Blank, Fingerprint, HalfCopy, Leaving, Ledger, Place, Placeholder, ProofSnapshot,
    Stage, Standing,
};
use super::outcomes::{Kind, Outcome};
use super::store::Durability;
use crate::definition::Stamp;

/// One change. It changes nothing where it makes no sense, so any may be repeated.
#[derive(Clone, Debug)]
pub(crate) enum Entry {
    // A source's, in their order.
    /// Comes before the definition is touched, and takes the place of any earlier departure.
    Departing(Box<Leaving>),
    /// libvirt writes the same definition again when it copies a disk.
    Stamped(Stamp),
    /// Comes before the pause. It hands over a domain that has no files of its own, whose pause then needs
    /// no sync.
    Pausing,
    /// Comes before the guest may run elsewhere.
    HandedOver,
    /// Comes before the guest runs here again.
    TakenBack,
    /// The move has completed in this boot, and its QEMU is about to be ended.
    Completing(String),
    /// The move of this `qemu` has ended, and has seen to the definition.
    Concluded {
        qemu: String,
        has_left: bool,
        keeps_definition: bool,
    },

    // A destination's, in their order.
    /// Comes before these files are made.
    Making(Vec<Blank>),
    /// They are made, or have other names, or are removed, but for these.
    Blanks(Vec<Blank>),
    /// Comes before Prepare.
    Arriving(Arriving),
    /// Comes before the copies hold anything.
    Copying(Vec<Place>),
    /// Comes before the copies that keep their names hold anything, and with none once they do not matter.
    HalfCopied(Vec<HalfCopy>),
    /// Comes before Finish. It has the files that still lack the guest's UEFI variables.
    Finishing(Vec<(PathBuf, Fingerprint)>),
    /// Comes before the resume, and again if QEMU has refused that.
    MayRun(bool),
    /// The guest is this host's.
    Kept,
    /// The move has removed its copies, or `keeps` them.
    CopiesConcluded {
        keeps: bool,
    },
    /// The guest never ran here, and the host has its own definition back.
    Unused,

    /// The other host, a controller or an operator has said where a move's guest is.
    Word {
        id: MigrationId,
        is_elsewhere: bool,
    },
    /// An operator vouches that a guest which has left runs nowhere else, and is this host's again.
    Reclaimed,

    // What [recovery](crate::machine::recovery) has done.
    DefinitionSettled {
        is_gone: bool,
    },
    LeftToCaller,
    /// Has the fate of each disk.
    DisksSetAside(Vec<Fate>),
    DefinitionSaved(Option<(PathBuf, Vec<PathBuf>)>),
    ClearedOut,
    /// Has the name that each file of the guest's state is set aside under from now on.
    Sheltered(Vec<PathBuf>),
    /// A guest that had left runs here again, and no move of decant's has brought it.
    Returned,
    /// The arrival is in doubt, and has left files but no definition.
    Stranded,
    /// The arrival needs no verdict, and tells nothing of whose the guest is.
    DoubtEnded,
    /// The move has completed, and has left nothing that could start its guest.
    Released,
    /// Says of each disk whether it is back.
    PutBack(Vec<bool>),
    /// The arrival has left nothing but the guest's state.
    Withdrawn,
    VariablesSettled,
    RunKept,
    Discarded,

    Spares(bool),
    Ending(Option<Placeholder>),
    SnapshotMade(Box<ProofSnapshot>),
    SnapshotRemoved(String),
}

/// What has become of a disk that was to be set aside.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fate {
    /// It has been renamed, or the domain does not name it.
    Harmless,
    /// Its file system may not be mounted yet.
    Missing,
    /// The domain names it, and it cannot be renamed or another domain needs it.
    Stays,
}

impl Entry {
    pub(crate) fn durability(&self) -> Durability {
        use Entry::*;
        match self {
            Stamped(_) | Pausing | HandedOver | TakenBack | Finishing(_) | MayRun(_) => {
                Durability::InPause
            }
            // Without these, a boot finds more in doubt than was.
            Completing(_) | Kept | DoubtEnded | CopiesConcluded { .. } => Durability::Unsynced,
            Blanks(_) | RunKept => Durability::Unsynced,
            _ => Durability::Synced,
        }
    }
}

impl Ledger {
    pub fn apply(&mut self, entry: Entry) {
        let stage = self.arrival.as_ref().map(|arrival| arrival.stage);
        match entry {
            Entry::Departing(leaving) => {
                self.supersede_state();
                let leaving = Leaving { notes_every_handover: true, ..*leaving };
                (self.departure, self.arrival) = (Some(leaving), None);
            }
            Entry::Arriving(arriving) => {
                self.supersede_state();
                self.arrival = Some(arriving);
            }
            Entry::Copying(copies) => self.copies = copies,
            Entry::Making(blanks) | Entry::Blanks(blanks) => self.blanks = blanks,
            Entry::HalfCopied(copies) => self.note_half_copies(copies),
            Entry::Finishing(variables) if stage == Some(Standing::Prepared) => {
                self.stand(Standing::InDoubt);
                self.unwritten = variables;
            }
            Entry::MayRun(may_run) => self.note_run(may_run),
            Entry::RunKept => self.run = None,
            Entry::Stranded => self.arrival.iter_mut().for_each(|it| it.is_stranded = true),
            Entry::Reclaimed => {
                (self.blanks, self.unwritten) = Default::default();
                self.note_half_copies(Vec::new());
                self.departure.iter_mut().for_each(|leaving| leaving.apply(Entry::Reclaimed));
            }
            Entry::Kept if stage.is_some() => {
                self.arrival = None;
                self.note_half_copies(Vec::new());
                self.take_in(true);
            }
            // Those copies are whole, and may be all that a lost guest has.
            Entry::DoubtEnded => {
                self.arrival = None;
                self.note_half_copies(Vec::new());
            }
            // The copies of a move in doubt may turn out stale, and are then set aside.
            Entry::CopiesConcluded { keeps } if !keeps || stage.is_none() => self.copies.clear(),
            Entry::Unused => {
                self.stand(Standing::Unused);
                self.note_run(false);
                self.unwritten.clear();
            }
            Entry::Word { id, is_elsewhere }
                if self.doubt().is_some_and(|doubt| doubt.id == id) =>
            {
                match is_elsewhere {
                    true => self.stand(Standing::Stale),
                    // An operator may yet start the guest on its source. Its next move here then sets the copies aside.
                    false => {
                        self.arrival = None;
                        self.note_half_copies(Vec::new());
                        self.take_in(true);
                    }
                }
            }
            Entry::Returned => self.take_in(false),
            Entry::Released => _ = self.departure.take_if(|leaving| leaving.is_complete()),
            Entry::Withdrawn => {
                self.unwritten.clear();
                self.spent.extend(self.arrival.take().into_iter().flat_map(|gone| gone.state))
            }
            Entry::VariablesSettled => self.unwritten.clear(),
            Entry::Discarded => {
                self.spent.retain(|file| file.is_spare);
                self.spent.iter_mut().for_each(|file| file.is_superseded = true);
            }
            Entry::Spares(has_spares) => self.has_spares = has_spares,
            Entry::Ending(ending) => self.ending = ending,
            Entry::SnapshotMade(snapshot) => self.snapshots.push(*snapshot),
            Entry::SnapshotRemoved(name) => self.snapshots.retain(|made| made.name != name),
            entry => {
                if let Some(leaving) = &mut self.departure {
                    leaving.apply(entry);
                }
            }
        }
        self.close_departure();
    }

    /// The arrival, if its guest may be here or elsewhere.
    pub fn doubt(&self) -> Option<&Arriving> {
        let is_open = |stage| matches!(stage, Standing::InDoubt | Standing::Stale);
        self.arrival.as_ref().filter(|arrival| is_open(arrival.stage))
    }

    /// Whether the guest is another host's, or may be. Nothing but a migration may then start it here.
    pub fn is_away(&self) -> bool {
        self.departure.as_ref().is_some_and(|leaving| leaving.stage != Stage::Here)
    }

    /// Reads a departure that an earlier release has entered as this one would have written it.
    pub(super) fn upgrade(&mut self) {
        for leaving in self.departure.iter_mut().filter(|leaving| !leaving.notes_every_handover) {
            leaving.notes_every_handover = true;
            if leaving.has_left != Some(false) {
                leaving.apply(Entry::Pausing);
            } else if leaving.id.is_none() {
                leaving.autostart = false;
            }
        }
    }

    /// Whether the start blocker must stay up: a move has yet to see to the domain's files.
    pub fn blocks_starts(&self) -> bool {
        self.has_stale_files()
            || self.arrival.as_ref().is_some_and(|arrival| arrival.stage != Standing::Unused)
    }

    /// Whether an arrival has left files under the guest's names that are not the guest's.
    pub fn lacks_files(&self) -> bool {
        !self.blanks.is_empty() || self.has_stale_copy() || !self.unwritten.is_empty()
    }

    /// Whether a place that keeps its name has a copy that is not the guest's. One in doubt is whole, and may be.
    pub fn has_stale_copy(&self) -> bool {
        self.is_half_copied && self.doubt().is_none_or(|doubt| doubt.stage == Standing::Stale)
    }

    /// Whether nothing but a migration may start the guest here.
    pub fn needs_mark(&self) -> bool {
        self.is_away() || self.lacks_files() || self.is_stranded()
    }

    /// Whether a definition that someone gives this host would start the guest on files that may be stale.
    pub fn is_stranded(&self) -> bool {
        self.doubt().is_some_and(|doubt| doubt.is_stranded)
    }

    /// Whether a departure has left files under their names that the guest may have outgrown.
    pub fn has_stale_files(&self) -> bool {
        let is_stale = |stage| matches!(stage, Stage::HandedOver | Stage::Startable);
        self.departure
            .as_ref()
            .is_some_and(|leaving| leaving.has_files() && is_stale(leaving.stage))
    }

    /// The arrival whose guest may have run here, as the outcomes are to keep it.
    pub fn named_run(&self) -> Option<Outcome> {
        self.run.clone().map(|run| Outcome { vm: Some(self.name.clone()), ..run })
    }

    fn note_half_copies(&mut self, copies: Vec<HalfCopy>) {
        (self.is_half_copied, self.half_copies) = (!copies.is_empty(), copies);
    }

    fn note_run(&mut self, may_run: bool) {
        let Some(Arriving { id, source, may_have_run, .. }) = &mut self.arrival else { return };
        *may_have_run = may_run;
        match may_run {
            true => {
                self.run = Some(Outcome {
                    id: *id,
                    peer: Some(source.clone()),
                    kind: Kind::MayHaveRun,
                    vm: None,
                })
            }
            false => _ = self.run.take_if(|run| run.id == *id),
        }
    }

    fn stand(&mut self, stage: Standing) {
        self.arrival.iter_mut().for_each(|arrival| arrival.stage = stage);
    }

    /// No word on an earlier move may touch the files of a later stay.
    fn supersede_state(&mut self) {
        let left = self.departure.iter_mut().flat_map(|leaving| &mut leaving.state);
        left.chain(&mut self.spent).for_each(|file| file.is_superseded = true);
    }

    /// The guest is this host's again. What its departure has set aside may be the only copy of something,
    /// so it is left to an operator. Only the autostart is still to come back, unless that went with the guest.
    fn take_in(&mut self, by_move: bool) {
        let Some(left) = self.departure.take_if(|leaving| leaving.stage != Stage::Here) else {
            return;
        };
        let has_stayed = left.asked.is_some() && left.keeps_definition
            || !by_move && left.has_left != Some(true);
        self.departure = Some(Leaving {
            has_left: Some(false),
            autostart: left.autostart && has_stayed,
            notes_every_handover: true,
            ..Leaving::default()
        });
    }

    /// Drops a departure that has nothing left to do.
    fn close_departure(&mut self) {
        let Some(leaving) = self.departure.as_mut().filter(|leaving| leaving.id.is_none()) else {
            return;
        };
        let is_done = match (leaving.has_left, leaving.stage) {
            (Some(true), Stage::Here | Stage::SetAside) => {
                // What is set aside of a definition that was to stay may be the guest's only copy.
                leaving.saved.take_if(|_| !leaving.keeps_definition);
                if leaving.saved.is_none() && !leaving.state.is_empty() {
                    self.spent.retain(|file| !file.is_spare || file.is_delivered);
                    self.spent.iter_mut().for_each(|file| file.is_spare = false);
                    for file in &mut leaving.state {
                        file.is_spare |= leaving.keeps_definition;
                        file.is_delivered = true;
                    }
                    self.spent.append(&mut leaving.state);
                }
                leaving.disks.retain(|disk| disk.is_missing);
                leaving.stage == Stage::Here && leaving.is_complete()
            }
            (Some(false), Stage::Here) => leaving.disks.is_empty() && !leaving.autostart,
            _ => false,
        };
        self.departure.take_if(|_| is_done);
    }
}

impl Leaving {
    pub fn has_files(&self) -> bool {
        self.has_own_state || !self.disks.is_empty()
    }

    /// Whether the move has completed, and has left nothing that is still to be done or put back.
    pub fn is_complete(&self) -> bool {
        let is_cleared = matches!(self.stage, Stage::Here | Stage::SetAside) || !self.has_files();
        (self.has_left == Some(true) && self.id.is_none() && is_cleared)
            && (self.disks.is_empty() && self.saved.is_none())
    }

    fn apply(&mut self, entry: Entry) {
        match (entry, self.stage) {
            (Entry::Stamped(stamp), _) => self.stamp = Some(stamp),
            (Entry::Pausing, Stage::Here) if !self.has_files() => self.stage = Stage::HandedOver,
            (Entry::HandedOver, Stage::Here) => self.stage = Stage::HandedOver,
            (Entry::TakenBack, Stage::HandedOver) => self.stage = Stage::Here,
            (Entry::Completing(boot), Stage::HandedOver) if self.is_callers => {
                self.completed_in = Some(boot);
            }
            // A move that has failed in its set-up may have no departure of its own.
            (Entry::Concluded { qemu, has_left, keeps_definition }, stage)
                if self.qemu.as_ref().is_none_or(|own| *own == qemu) =>
            {
                self.hear(has_left);
                // The caller has not asked for that definition, which would start the guest on its old disks.
                if keeps_definition && !self.keeps_definition {
                    (self.is_callers, self.completed_in) = (false, None);
                }
                self.keeps_definition = keeps_definition;
                // A guest that was to stay, and whose QEMU has ended, must have all put back.
                self.id.take_if(|_| has_left || stage == Stage::Here);
                self.autostart &= has_left || stage != Stage::Here;
            }
            (Entry::Word { id, is_elsewhere }, _) if self.id == Some(id) => self.hear(is_elsewhere),
            (Entry::Reclaimed, _) => self.hear(false),
            (Entry::DefinitionSettled { is_gone }, stage) => {
                self.id = None;
                self.autostart &= self.has_left != Some(false);
                if is_gone && stage == Stage::Here {
                    self.stage = Stage::HandedOver;
                }
            }
            (Entry::LeftToCaller, _) => (self.stage, self.disks) = (Stage::SetAside, Vec::new()),
            (Entry::DisksSetAside(fates), stage) => {
                for (disk, fate) in self.disks.iter_mut().zip(&fates) {
                    disk.is_missing = *fate == Fate::Missing;
                }
                // libvirt cannot tell which volume a missing path is, so the definition goes whatever it names.
                let is_startable =
                    self.has_own_state || fates.iter().any(|&fate| fate != Fate::Harmless);
                // A move whose QEMU has just died may have taken the guest back meanwhile.
                if matches!(stage, Stage::HandedOver | Stage::Here) {
                    self.stage = if is_startable { Stage::Startable } else { Stage::SetAside };
                }
            }
            (Entry::DefinitionSaved(Some(saved)), _) => self.saved = Some(saved),
            (Entry::ClearedOut, _) => self.stage = Stage::SetAside,
            (Entry::Sheltered(names), _) => {
                self.state.iter_mut().zip(names).for_each(|(file, aside)| file.aside = aside);
            }
            (Entry::PutBack(are_back), _) => {
                let mut are_back = are_back.into_iter();
                self.disks.retain(|_| are_back.next() == Some(false));
                (self.stage, self.saved, self.state) = (Stage::Here, None, Vec::new());
            }
            _ => {}
        }
    }

    fn hear(&mut self, has_left: bool) {
        // Nothing has been renamed.
        if !has_left && self.has_left.is_none() && self.stage == Stage::Here {
            self.disks.clear();
        }
        self.has_left = Some(has_left);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ledger::LeftDisk;

    #[test]
    fn a_disk_that_is_renamed_as_its_guest_is_taken_back_is_not_forgotten() {
        let at = Place { path: "disk".into(), place: String::new() };
        let disks = vec![LeftDisk { at, aside: "old".into(), is_missing: false, left_by: None }];
        let mut ledger = Ledger::default();
        for entry in [
            Entry::Departing(Leaving { disks, ..Leaving::default() }.into()),
            Entry::HandedOver,
            Entry::TakenBack,
            Entry::DisksSetAside(vec![Fate::Harmless]),
            Entry::Concluded { qemu: String::new(), has_left: false, keeps_definition: false },
        ] {
            ledger.apply(entry);
        }
        assert_eq!(ledger.departure.unwrap().disks.len(), 1);
    }

    fn id(last: char) -> MigrationId {
        format!("00000000000000a{last}").try_into().unwrap()
    }

    #[test]
    fn a_copy_that_keeps_its_name_bars_starts_after_a_doubt_only_if_the_guest_is_elsewhere() {
        let arriving = serde_json::json!({
            "id": id('1'), "source": "a", "address": null, "stage": "prepared", "brings_files": true,
            "is_hosts_own": false, "state": [],
        });
        let at = Place { path: "disk".into(), place: String::new() };
        let mut in_doubt = Ledger::default();
        in_doubt.apply(Entry::Arriving(serde_json::from_value(arriving).unwrap()));
        in_doubt.apply(Entry::HalfCopied(vec![HalfCopy { at, is_callers: false }]));
        in_doubt.apply(Entry::Finishing(Vec::new()));
        assert!(!in_doubt.needs_mark());
        let word = |is_elsewhere| Entry::Word { id: id('1'), is_elsewhere };
        for (end, is_barred) in [
            (Entry::DoubtEnded, false),
            (word(false), false),
            (word(true), true),
            (Entry::Unused, true),
        ] {
            let mut ledger = in_doubt.clone();
            ledger.apply(end);
            assert_eq!(ledger.needs_mark(), is_barred, "{ledger:?}");
        }
    }

    fn departing(id: MigrationId, aside: &str) -> Entry {
        let file = serde_json::json!({
            "path": "vars", "kind": "flash", "aside": aside, "is_superseded": false, "is_spare": false,
        });
        let state = vec![serde_json::from_value(file).unwrap()];
        let leaving = Leaving { id: Some(id), has_own_state: true, state, ..Leaving::default() };
        Entry::Departing(leaving.into())
    }

    /// The files that recovery removes once a later move has completed.
    fn removed_by_next_move(mut ledger: Ledger) -> Vec<PathBuf> {
        for entry in [
            departing(id('2'), "new"),
            Entry::HandedOver,
            Entry::Concluded { qemu: String::new(), has_left: true, keeps_definition: false },
            Entry::DisksSetAside(Vec::new()),
            Entry::ClearedOut,
        ] {
            ledger.apply(entry);
        }
        Vec::from_iter(
            ledger.spent.into_iter().filter(|file| !file.is_spare).map(|file| file.aside),
        )
    }

    #[test]
    fn a_later_move_leaves_a_lost_guests_keys() {
        let mut ledger = Ledger::default();
        let aside = Entry::DisksSetAside(Vec::new());
        for entry in [departing(id('1'), "only"), Entry::HandedOver, aside, Entry::ClearedOut] {
            ledger.apply(entry);
        }
        assert_eq!(removed_by_next_move(ledger), [PathBuf::from("new")]);
    }

    #[test]
    fn a_spare_of_0_4_0_is_never_removed() {
        let old = r#"{"name": "web", "spent": [{"path": "vars", "kind": "flash", "aside": "only",
            "stamp": null, "is_superseded": true, "is_spare": true}]}"#;
        assert_eq!(
            removed_by_next_move(serde_json::from_str(old).unwrap()),
            [PathBuf::from("new")]
        );
    }

    #[test]
    fn a_guest_with_shared_disks_that_0_4_0_has_no_word_of_is_away() {
        for (has_left, is_away) in [("null", true), ("true", true), ("false", false)] {
            let old = format!(
                r#"{{"name": "web", "departure": {{"id": "00000000000000a1", "asked": null, "stage": "here",
                "has_left": {has_left}, "qemu": "42 1", "stamp": {{"file": [1, 2, 3]}}, "autostart": true,
                "keeps_definition": false, "saved": null, "disks": [], "has_own_state": false, "state": [],
                "is_callers": false, "completed_in": null}}}}"#
            );
            let mut ledger: Ledger = serde_json::from_str(&old).unwrap();
            ledger.upgrade();
            assert_eq!(ledger.is_away(), is_away);
            ledger.apply(Entry::TakenBack);
            ledger.upgrade();
            assert!(!ledger.is_away() && ledger.departure.unwrap().autostart);
        }
    }

    #[test]
    fn disks_are_left_to_a_caller_beside_a_definition_only_if_it_has_asked_for_that() {
        for is_wished in [true, false] {
            let (stage, keeps_definition) = (Stage::HandedOver, is_wished);
            let mut leaving =
                Leaving { stage, keeps_definition, is_callers: true, ..Leaving::default() };
            for _repeat in 0..2 {
                leaving.apply(Entry::Completing("boot".into()));
                leaving.apply(Entry::Concluded {
                    qemu: String::new(),
                    has_left: true,
                    keeps_definition: true,
                });
                assert_eq!(leaving.completed_in.is_some(), is_wished);
            }
        }
    }
}
