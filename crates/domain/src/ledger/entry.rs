//! Every change that a ledger can have. Nothing here does I/O.

use std::mem::take;
use std::path::PathBuf;

use decant_api::MigrationId;

use super::contents::{
    Arriving, Fingerprint, Leaving, Ledger, Place, Placeholder, ProofSnapshot, Stage, Standing,
    StateFile,
};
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
    /// Comes before Prepare.
    Arriving(Arriving),
    /// Comes before the copies hold anything.
    Copying(Vec<Place>),
    /// Comes before Finish.
    Finishing,
    /// Comes before a Finish that replaces the host's own definition.
    Unwritten(Vec<(PathBuf, Fingerprint)>),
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

    // What [recovery](crate::machine::recovery) has done.
    DefinitionSettled {
        is_gone: bool,
    },
    LeftToCaller,
    /// Has the fate of each disk.
    DisksSetAside(Vec<Fate>),
    DefinitionSaved(Option<(PathBuf, Vec<PathBuf>)>),
    ClearedOut,
    /// Says of each disk whether it is back.
    PutBack(Vec<bool>),
    /// The arrival has left nothing but the guest's state.
    Withdrawn,
    VariablesSettled,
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
            Stamped(_) | HandedOver | TakenBack | Finishing | Unwritten(_) => Durability::InPause,
            // Without these, a boot finds more in doubt than was.
            Completing(_) | Kept | CopiesConcluded { .. } => Durability::Unsynced,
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
                (self.departure, self.arrival) = (Some(*leaving), None);
            }
            Entry::Arriving(arriving) => {
                self.supersede_state();
                self.arrival = Some(arriving);
            }
            Entry::Copying(copies) => self.copies = copies,
            Entry::Finishing if stage == Some(Standing::Prepared) => self.stand(Standing::InDoubt),
            Entry::Unwritten(variables) => self.unwritten = variables,
            Entry::Kept => self.arrival = None,
            // The copies of a move in doubt may turn out stale, and must then make way for the next.
            Entry::CopiesConcluded { keeps } if !keeps || stage.is_none() => self.copies.clear(),
            Entry::Unused => {
                self.stand(Standing::Unused);
                self.unwritten.clear();
            }
            Entry::Word { id, is_elsewhere }
                if self.doubt().is_some_and(|doubt| doubt.id == id) =>
            {
                match is_elsewhere {
                    true => self.stand(Standing::Stale),
                    false => (self.arrival, self.copies) = (None, Vec::new()),
                }
            }
            Entry::Withdrawn => {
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

    /// Whether a start here could run a second copy, or run on files that lack what the guest has written.
    pub fn blocks_starts(&self) -> bool {
        self.has_stale_files()
            || self.arrival.as_ref().is_some_and(|arrival| arrival.stage != Standing::Unused)
            || !self.unwritten.is_empty()
    }

    /// Whether a departure has left files under their names that the guest may have outgrown.
    pub fn has_stale_files(&self) -> bool {
        let is_stale = |stage| matches!(stage, Stage::HandedOver | Stage::Startable);
        self.departure.as_ref().is_some_and(|leaving| is_stale(leaving.stage))
    }

    fn stand(&mut self, stage: Standing) {
        self.arrival.iter_mut().for_each(|arrival| arrival.stage = stage);
    }

    /// No word on an earlier move may touch the files of a later stay. What that move has set aside goes
    /// once the domain has next left.
    fn supersede_state(&mut self) {
        let left = self.departure.iter_mut().filter(|leaving| leaving.stage == Stage::SetAside);
        let left = left.flat_map(|leaving| take(&mut leaving.state));
        self.spent.extend(left.map(|file| StateFile { is_spare: true, ..file }));
        self.departure.iter_mut().for_each(|leaving| leaving.state.clear());
        self.spent.iter_mut().for_each(|file| file.is_superseded = true);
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
                    self.spent.iter_mut().for_each(|file| file.is_spare = false);
                    leaving
                        .state
                        .iter_mut()
                        .for_each(|file| file.is_spare |= leaving.keeps_definition);
                    self.spent.append(&mut leaving.state);
                }
                leaving.disks.retain(|disk| disk.is_missing);
                leaving.disks.is_empty() && leaving.saved.is_none()
            }
            (Some(false), Stage::Here) => leaving.disks.is_empty(),
            _ => false,
        };
        self.departure.take_if(|_| is_done);
    }
}

impl Leaving {
    fn apply(&mut self, entry: Entry) {
        match (entry, self.stage) {
            (Entry::Stamped(stamp), _) => self.stamp = Some(stamp),
            (Entry::HandedOver, Stage::Here) => self.hand_over(),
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
            }
            (Entry::Word { id, is_elsewhere }, _) if self.id == Some(id) => self.hear(is_elsewhere),
            (Entry::DefinitionSettled { is_gone }, stage) => {
                self.id = None;
                if is_gone && stage == Stage::Here {
                    self.hand_over();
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
            (Entry::PutBack(are_back), _) => {
                let mut are_back = are_back.into_iter();
                self.disks.retain(|_| are_back.next() == Some(false));
                (self.stage, self.saved, self.state) = (Stage::Here, None, Vec::new());
            }
            _ => {}
        }
    }

    fn hand_over(&mut self) {
        if self.has_own_state || !self.disks.is_empty() {
            self.stage = Stage::HandedOver;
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
