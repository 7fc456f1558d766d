//! Runs the real [`next`] and the real [`Ledger::apply`] through every state of one host.
//!
//! A move can stop after any of its writes. The power can go at any moment, which may undo any entry that was
//! not synced, and the disk's file system can come back late. A pass can die between a step and its entry.
//! A source may keep its definition, anyone may define the domain again on either host, and an operator may reclaim a lost guest.
//! From every state, a host that is left alone and told the truth must come to rest with nothing left over.

use std::collections::HashSet;

use decant_api::MigrationId;

use super::{Definition, Seen, Step, is_idle, next};
use crate::ledger::{
    Arriving, Blank, Durability, Entry, Fate, Leaving, Ledger, Place, Standing, StateFile,
    StateKind,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Broken {
    /// The domain can start here while its guest may run elsewhere, or on files that lack its writes.
    Startable,
    /// The guest's only variables and keys are removed.
    LostState,
    /// The source is told that a guest never ran here, which has.
    FalseWord,
    /// A destination cannot tell its source that the guest has run.
    ForgottenRun,
    /// A step is due where [`is_idle`] sees none.
    Overlooked,
    /// The host does not come to rest as the move's outcome wants it.
    Unsettled,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum File {
    Absent,
    Named,
    Aside,
}

#[derive(Clone, Copy, Debug)]
struct Case {
    is_source: bool,
    has_disk: bool,
    has_state: bool,
    /// On a source: whether the disk cannot be renamed. On a destination: whether it had a definition.
    is_awkward: bool,
    /// On a source: whether its caller wants the definition to stay.
    keeps_definition: bool,
    /// Whether libvirtd runs decant's hook.
    has_hook: bool,
    /// An entry that is written with no sync, to show that it needs one.
    unsynced: fn(&Entry) -> bool,
    /// Whether an undefine has a stand-in for its blocker, to show that it needs one.
    has_stand_in: bool,
}

#[derive(Clone, Debug)]
struct Host {
    case: Case,
    /// The last is the ledger. A power cut leaves any of them.
    ledgers: Vec<Ledger>,
    /// How many steps the move has taken. `None` once no move has the domain in hand.
    progress: Option<u8>,
    /// `None` at the start of a pass.
    last_step: Option<Step>,
    /// Whether the QEMU runs, if there is one.
    qemu: Option<bool>,
    definition: Definition,
    /// Whether that definition is the one that the move has brought.
    is_moves_definition: bool,
    is_expected: bool,
    has_autostart: bool,
    /// Now, and on the disk.
    is_blocked: [bool; 2],
    is_marked: bool,
    is_reclaimed: bool,
    disk: File,
    /// Whether a file that an arrival has made has the disk's name, and not its data.
    has_blank: bool,
    is_mounted: bool,
    state: File,
    has_variables: bool,
    /// Whether the guest has run on the destination.
    has_crossed: bool,
    /// Whether the source has resumed the guest, once that is settled.
    is_at_source: Option<bool>,
    has_word_for_source: bool,
    has_kept_run: bool,
    power_cuts: u8,
}

fn id() -> MigrationId {
    "00000000000000a1".to_owned().try_into().unwrap()
}

impl Host {
    fn new(case: Case) -> Self {
        let own = |has: bool| if has && case.is_source { File::Named } else { File::Absent };
        let is_defined = case.is_source || case.is_awkward;
        Self {
            case,
            ledgers: vec![Ledger::default()],
            progress: Some(0),
            last_step: None,
            qemu: case.is_source.then_some(true),
            definition: if is_defined { Definition::Lasting } else { Definition::None },
            is_moves_definition: false,
            is_expected: false,
            has_autostart: case.is_source,
            is_blocked: [false; 2],
            is_marked: false,
            is_reclaimed: false,
            disk: own(case.has_disk),
            has_blank: false,
            is_mounted: true,
            state: own(case.has_state),
            has_variables: case.is_source,
            has_crossed: false,
            is_at_source: None,
            has_word_for_source: false,
            has_kept_run: false,
            power_cuts: 0,
        }
    }

    fn ledger(&self) -> &Ledger {
        self.ledgers.last().unwrap()
    }

    fn append(&mut self, entry: Entry) {
        let syncs = entry.durability() != Durability::Unsynced && !(self.case.unsynced)(&entry);
        let mut ledger = self.ledger().clone();
        ledger.apply(entry);
        if format!("{ledger:?}") != format!("{:?}", self.ledger()) {
            self.ledgers.retain(|_| !syncs);
            self.ledgers.push(ledger);
        }
    }

    fn has_files(&self) -> bool {
        self.case.has_disk || self.case.has_state
    }

    fn state_files(&self) -> Vec<StateFile> {
        let (path, aside, kind) = ("vars".into(), "old".into(), StateKind::Flash);
        let file = StateFile {
            path,
            kind,
            aside,
            stamp: None,
            is_superseded: false,
            is_spare: false,
            is_delivered: false,
        };
        Vec::from_iter(self.case.has_state.then_some(file))
    }

    /// The move's next step, or else its way back.
    fn depart(&mut self, progress: u8, goes_on: bool) {
        let keeps_definition = self.case.keeps_definition;
        let concluded =
            |has_left| Entry::Concluded { qemu: "qemu".into(), has_left, keeps_definition };
        match (progress, goes_on) {
            (0, _) => {
                let disk = Place { path: "disk".into(), place: String::new() };
                let disk = crate::ledger::LeftDisk {
                    at: disk,
                    aside: "old".into(),
                    is_missing: false,
                    left_by: None,
                };
                self.append(Entry::Departing(Box::new(Leaving {
                    id: Some(id()),
                    autostart: true,
                    keeps_definition,
                    disks: Vec::from_iter(self.case.has_disk.then_some(disk)),
                    has_own_state: self.case.has_state,
                    state: self.state_files(),
                    ..Leaving::default()
                })));
            }
            (1, true) => {
                (self.has_autostart, self.is_blocked, self.qemu) = (false, [true; 2], Some(false));
                self.append(Entry::Pausing);
            }
            (2, true) => self.append(Entry::HandedOver),
            (3, true) => (self.has_crossed, self.is_at_source) = (true, Some(false)),
            (4, _) if keeps_definition => self.qemu = None,
            (4, _) => (self.qemu, self.definition) = (None, Definition::None),
            (5, _) => self.append(concluded(true)),
            (1..=3, false) => {
                self.append(Entry::TakenBack);
                (self.is_at_source, self.is_blocked[0], self.progress) =
                    (Some(true), false, Some(10));
            }
            (10, _) => (self.qemu, self.has_autostart) = (Some(true), true),
            (11, _) => self.append(concluded(false)),
            _ => self.progress = None,
        }
    }

    fn arrive(&mut self, progress: u8, goes_on: bool) {
        let Case { has_state, is_awkward: was_defined, .. } = self.case;
        match (progress, goes_on) {
            (0, _) if self.case.has_disk && self.ledger().blanks.is_empty() => {
                let (path, format, place, directory, boot) = Default::default();
                self.append(Entry::Making(vec![Blank { path, format, place, directory, boot }]));
                (self.is_marked, self.has_blank, self.progress) = (was_defined, true, Some(0));
            }
            (0, _) => self.append(Entry::Arriving(Arriving {
                id: id(),
                source: "a".into(),
                address: None,
                stage: if self.has_files() { Standing::Prepared } else { Standing::InDoubt },
                brings_files: self.has_files(),
                is_hosts_own: was_defined && !self.has_files(),
                state: self.state_files(),
                may_have_run: false,
                is_stranded: false,
            })),
            (1, true) => {
                (self.qemu, self.state) =
                    (Some(false), if has_state { File::Named } else { File::Absent })
            }
            (2, true) => {
                (self.has_blank, self.is_blocked) =
                    (false, [true, was_defined || self.has_files()]);
                self.append(Entry::Blanks(Vec::new()));
            }
            (3, true) => {
                let variables = has_state.then(|| ("vars".into(), (0, 0)));
                self.append(Entry::Finishing(Vec::from_iter(variables)));
                self.disk = if self.case.has_disk { File::Named } else { File::Absent };
            }
            (4, true) => self.is_expected = !was_defined,
            (5, true) => {
                self.is_moves_definition = true;
                self.definition =
                    if was_defined { Definition::Lasting } else { Definition::Fleeting };
            }
            (6, true) if self.ledger().run.is_none() => {
                self.append(Entry::MayRun(true));
                self.progress = Some(6);
            }
            (6, true) => {
                (self.has_variables, self.has_crossed, self.qemu) = (true, true, Some(true))
            }
            (7, _) => {
                self.append(Entry::Kept);
                (self.is_at_source, self.is_blocked[0]) = (Some(false), false);
            }
            (8, _) => self.make_lasting(),
            (1..=6, false) => {
                self.definition = if was_defined { Definition::Lasting } else { Definition::None };
                (self.qemu, self.is_moves_definition, self.is_expected) = (None, false, false);
                (self.is_at_source, self.progress) = (Some(true), Some(10));
                self.disk = File::Absent;
            }
            (10, _) => self.append(Entry::Unused),
            _ => self.progress = None,
        }
    }

    fn make_lasting(&mut self) {
        (self.is_blocked[1], self.is_expected) = (self.is_blocked[0], false);
        if self.definition == Definition::Fleeting {
            self.definition = Definition::Lasting;
        }
    }

    fn undefine(&mut self) {
        (self.definition, self.is_blocked[0], self.has_autostart) =
            (Definition::None, false, false);
    }

    fn seen(&self) -> Seen {
        Seen {
            is_known: self.qemu.is_some() || self.definition != Definition::None,
            is_active: self.qemu.is_some(),
            is_running: self.qemu == Some(true),
            is_held: self.qemu == Some(false),
            definition: self.definition,
            is_expected: self.is_expected,
            is_blocked: self.is_blocked[0],
            is_marked: self.is_marked,
            has_hook: self.case.has_hook,
            is_reclaimed: self.is_reclaimed,
            lacks_variables: !self.ledger().unwritten.is_empty() && !self.has_variables,
            ..Seen::default()
        }
    }

    fn set_disk_aside(&mut self, is_own: bool) -> Entry {
        let is_named = self.definition != Definition::None;
        Entry::DisksSetAside(vec![match self.disk {
            File::Named | File::Aside if !self.is_mounted => Fate::Missing,
            File::Named if self.case.is_awkward && is_named && is_own => Fate::Stays,
            File::Named if !self.case.is_awkward && (is_own || !is_named) => {
                self.disk = File::Aside;
                Fate::Harmless
            }
            _ => Fate::Harmless,
        }])
    }

    fn set_state_aside(&mut self) {
        if self.state == File::Named && !self.seen().is_known {
            self.state = File::Aside;
        }
    }

    fn take(&mut self, step: Step) -> Option<Entry> {
        let leaving = self.ledger().departure.clone().unwrap_or_default();
        let named = |file| if file == File::Aside { File::Named } else { file };
        match step {
            Step::KeepFleeting => self.make_lasting(),
            Step::Undefine | Step::WithdrawFleeting if self.qemu.is_none() => {
                self.undefine();
                self.is_expected = false;
            }
            Step::ClearOut => {
                leaving.saved.iter().for_each(|_| self.undefine());
                self.set_state_aside();
            }
            Step::PutBack => {
                self.state = named(self.state);
                self.disk = if self.is_mounted { named(self.disk) } else { self.disk };
                leaving.saved.iter().for_each(|_| self.definition = Definition::Lasting);
            }
            Step::Mark => {
                self.is_marked = true;
                if self.seen().is_known && !self.case.has_hook {
                    self.is_blocked = [true; 2];
                }
            }
            Step::Unmark => {
                self.ledgers = vec![self.ledger().clone()];
                (self.is_marked, self.is_reclaimed) = (false, false);
            }
            Step::RemoveBlanks => self.has_blank &= !self.is_mounted,
            Step::KeepRun => self.has_kept_run = true,
            Step::KeepWord => self.has_word_for_source = true,
            Step::Retire if !self.ledger().arrival.as_ref().unwrap().is_hosts_own => {
                self.undefine();
                self.disk = if self.disk == File::Named { File::Aside } else { self.disk };
            }
            Step::AllowStarts => self.is_blocked = [false; 2],
            Step::RestoreAutostart => self.has_autostart = true,
            Step::Discard => {
                self.set_state_aside();
                self.state = if self.state == File::Aside { File::Absent } else { self.state };
            }
            _ => {}
        }
        Some(match step {
            Step::KeepFleeting | Step::WithdrawFleeting | Step::AllowStarts => return None,
            Step::Mark | Step::Unmark => return None,
            Step::Release => Entry::Released,
            Step::Reclaim => Entry::Reclaimed,
            Step::Undefine => Entry::DefinitionSettled { is_gone: self.qemu.is_none() },
            Step::RestoreAutostart | Step::KeepDefinition => {
                Entry::DefinitionSettled { is_gone: false }
            }
            Step::SetAsideDisks | Step::FindMissing => {
                self.set_disk_aside(step == Step::SetAsideDisks)
            }
            Step::SaveDefinition => Entry::DefinitionSaved(Some(Default::default())),
            Step::ClearOut => Entry::ClearedOut,
            Step::PutBack => Entry::PutBack(vec![self.is_mounted]),
            Step::NoteUnused => Entry::Unused,
            Step::Strand => Entry::Stranded,
            Step::KeepWord | Step::Retire => Entry::Withdrawn,
            Step::EndDoubt if self.qemu == Some(true) => Entry::Kept,
            Step::EndDoubt => Entry::DoubtEnded,
            Step::NoteWritten => Entry::VariablesSettled,
            Step::ForgetHalfCopy => Entry::HalfCopied(Vec::new()),
            Step::RemoveBlanks if self.is_mounted => Entry::Blanks(Vec::new()),
            Step::RemoveBlanks => Entry::Blanks(self.ledger().blanks.clone()),
            Step::KeepRun => Entry::RunKept,
            Step::Discard => Entry::Discarded,
            Step::NoteReturn | Step::LeaveToCaller | Step::Shelter => {
                unreachable!(
                    "the model has no caller, no old ledger, and nobody who removes a blocker"
                )
            }
        })
    }

    /// One step of a pass, which ends there unless it `survives`.
    fn recover(&mut self, survives: bool) {
        self.last_step = next(self.last_step, self.ledger(), self.seen());
        let entry = self.last_step.and_then(|step| self.take(step));
        entry.filter(|_| survives).into_iter().for_each(|entry| self.append(entry));
        self.last_step.take_if(|_| !survives);
    }

    /// A word waits for the pass. An operator may resume the source though the guest has run, or discard it
    /// though the guest has not.
    fn hear(&mut self, is_at_source: bool) {
        let is_at_source = *self.is_at_source.get_or_insert(is_at_source);
        self.last_step = None;
        self.append(Entry::Word { id: id(), is_elsewhere: is_at_source != self.case.is_source });
    }

    /// Whether a source's QEMU has ended short of Confirm, and no word has come.
    fn is_lost(&self) -> bool {
        let is_open = |leaving: &Leaving| {
            leaving.has_left.is_none()
                && (self.definition != Definition::None || leaving.saved.is_some())
        };
        self.qemu.is_none()
            && self.ledger().is_away()
            && self.ledger().departure.iter().any(is_open)
    }

    /// Whether a destination has a disk's copy and no definition, and was never about to resume the guest.
    fn has_untried_copy(&self) -> bool {
        let is_tried = self.ledger().run.is_some() || self.has_kept_run;
        (!self.case.is_source && !is_tried)
            && (self.disk == File::Named && self.definition == Definition::None)
    }

    fn is_undefine_next(&self) -> bool {
        let next = next(self.last_step, self.ledger(), self.seen());
        let is_saved = self.ledger().departure.iter().any(|leaving| leaving.saved.is_some());
        self.definition != Definition::None
            && self.qemu.is_none()
            && (next == Some(Step::Undefine) || next == Some(Step::ClearOut) && is_saved)
    }

    /// Only libvirtd's memory has the definition, and only the stand-in blocks it.
    fn die_in_undefine(&mut self) {
        if self.is_blocked[0] {
            self.is_blocked = [self.case.has_stand_in, false];
            self.definition = Definition::Fleeting;
        }
        self.last_step = None;
    }

    fn successors(&self) -> Vec<Self> {
        let mut all = Vec::new();
        let mut add = |change: &dyn Fn(&mut Self)| {
            all.push(self.clone());
            change(all.last_mut().unwrap());
        };
        for choice in [true, false] {
            if let Some(progress) = self.progress {
                add(&|host| {
                    host.progress = Some(progress + 1);
                    let step = if host.case.is_source { Self::depart } else { Self::arrive };
                    step(host, progress, choice);
                });
            } else {
                add(&|host| host.recover(choice));
                if self.is_undefine_next() {
                    add(&Self::die_in_undefine);
                }
                if self.is_lost() {
                    add(&|host| (host.is_at_source, host.is_reclaimed) = (Some(true), true));
                }
                // Only the hook can refuse a definition that comes while the agent is away.
                if self.case.has_hook
                    && self.is_marked
                    && self.disk != File::Named
                    && self.is_lost()
                {
                    add(&|host| host.definition = Definition::Lasting);
                }
                if self.has_untried_copy() {
                    add(&|host| {
                        (host.definition, host.is_moves_definition) = (Definition::Lasting, true)
                    });
                }
                add(&|host| host.hear(choice || !(host.has_crossed || host.is_moves_definition)));
            }
            for ledger in self.ledgers.iter().filter(|_| self.power_cuts < 2) {
                add(&|host| {
                    (host.ledgers, host.is_blocked) =
                        (vec![ledger.clone()], [host.is_blocked[usize::from(choice)]; 2]);
                    (host.progress, host.last_step, host.qemu, host.is_expected) =
                        (None, None, None, false);
                    (host.power_cuts, host.is_mounted) = (host.power_cuts + 1, false);
                    if host.definition == Definition::Fleeting {
                        host.definition = Definition::None;
                    }
                });
            }
        }
        add(&|host| host.is_mounted = true);
        // QEMU ends, and with it the move. A destination that cannot tell keeps the definition.
        if self.qemu.is_some() {
            add(&|host| (host.progress, host.qemu) = (None, None));
        }
        all
    }

    fn check(&self) -> Result<(), Broken> {
        let (is_source, seen) = (self.case.is_source, self.seen());
        let is_ours = self.is_at_source == Some(is_source);
        let is_barred = seen.is_blocked || seen.is_marked && seen.has_hook;
        let can_start = self.definition != Definition::None && !is_barred && !seen.is_active;
        let has_own_state = !self.case.has_state || self.state == File::Named && self.has_variables;
        let is_safe = match is_source {
            true => has_own_state && (!self.has_crossed || is_ours),
            false if !self.is_moves_definition || self.case.is_awkward && !self.has_files() => true,
            false => {
                has_own_state
                    && (is_ours
                        || self.has_crossed
                            && self.is_at_source.is_none()
                            && self.ledger().arrival.is_none())
            }
        };
        let has_only_state = match is_source {
            true => self.is_at_source != Some(false),
            false => self.has_crossed && self.is_at_source != Some(true),
        };
        let is_idle = is_idle(
            self.ledger(),
            Seen { is_known: false, is_active: false, is_running: false, is_held: false, ..seen },
        );
        match () {
            () if can_start && (!is_safe || self.has_blank) => Err(Broken::Startable),
            () if self.case.has_state && self.state == File::Absent && has_only_state => {
                Err(Broken::LostState)
            }
            () if self.has_word_for_source && self.has_crossed => Err(Broken::FalseWord),
            () if !is_source
                && self.has_crossed
                && !self.has_kept_run
                && self.ledger().run.is_none() =>
            {
                Err(Broken::ForgottenRun)
            }
            () if is_idle && next(None, self.ledger(), seen).is_some() => Err(Broken::Overlooked),
            () if self.progress.is_none() && !self.clone().comes_to_rest() => {
                Err(Broken::Unsettled)
            }
            () => Ok(()),
        }
    }

    fn comes_to_rest(mut self) -> bool {
        self.is_mounted = true;
        self.hear(!self.has_crossed);
        (0..3 * Step::ALL.len()).for_each(|_| self.recover(true));
        let (
            Case { is_source, has_disk, has_state, is_awkward, keeps_definition, .. },
            Ledger { departure, arrival, spent, unwritten, .. },
        ) = (self.case, self.ledger());
        let is_defined = self.definition != Definition::None;
        let is_ours = self.is_at_source == Some(is_source);
        // A definition that stays is barred for as long as it does, and so is one that is saved with its keys.
        if is_source
            && !is_ours
            && (is_defined || departure.iter().any(|left| left.saved.is_some()))
        {
            return self.is_marked && self.ledger().is_away();
        }
        // Whoever defines a guest that lacks its variables cannot start it.
        if !is_source && is_ours && has_state && !self.has_variables {
            return self.is_marked;
        }
        let is_as_wanted = !self.has_blank
            && match (is_source, is_ours) {
                (true, true) => {
                    is_defined
                        && self.has_autostart
                        && (self.disk == File::Named) == has_disk
                        && (self.state == File::Named) == has_state
                }
                (true, false) => {
                    !is_defined
                        && (self.state == File::Absent || keeps_definition)
                        && (self.disk != File::Named || is_awkward)
                }
                (false, true) => !has_state || self.state == File::Named,
                // A definition of the host's own keeps the files that it names.
                (false, false) => {
                    (is_defined && is_awkward || !is_defined && self.state == File::Absent)
                        && self.disk != File::Named
                }
            };
        is_as_wanted
            && !(self.is_blocked[0] || self.is_marked || self.is_reclaimed)
            && departure.is_none()
            && arrival.is_none()
            && spent.is_empty()
            && unwritten.is_empty()
    }
}

/// How many states there are, or the first that breaks a promise.
fn explore(unsynced: fn(&Entry) -> bool, has_stand_in: bool) -> Result<usize, (Broken, Box<Host>)> {
    let case = |bits: u8| {
        let [is_source, has_disk, has_state, is_awkward, keeps_definition, lacks_hook] =
            [1, 2, 4, 8, 16, 32].map(|bit| bits & bit != 0);
        let (keeps_definition, has_hook) =
            (is_source && keeps_definition, !is_source || !lacks_hook);
        Case {
            is_source,
            has_disk,
            has_state,
            is_awkward,
            keeps_definition,
            has_hook,
            unsynced,
            has_stand_in,
        }
    };
    let (mut open, mut known) = (Vec::from_iter((0..64).map(case).map(Host::new)), HashSet::new());
    while let Some(host) = open.pop() {
        if known.insert(format!("{host:?}")) {
            host.check().map_err(|broken| (broken, Box::new(host.clone())))?;
            open.extend(host.successors());
        }
    }
    Ok(known.len())
}

#[test]
fn promises_hold() {
    println!("{} states", explore(|_| false, true).unwrap());
}

#[test]
fn each_sync_in_the_pause_is_needed() {
    let entries: [fn(&Entry) -> bool; 4] = [
        |entry| matches!(entry, Entry::Pausing),
        |entry| matches!(entry, Entry::HandedOver),
        |entry| matches!(entry, Entry::Finishing(_)),
        |entry| matches!(entry, Entry::MayRun(_)),
    ];
    for (index, unsynced) in entries.into_iter().enumerate() {
        assert!(explore(unsynced, true).is_err(), "entry {index} needs none");
    }
}

#[test]
fn an_undefine_needs_its_stand_in() {
    assert!(matches!(explore(|_| false, false), Err((Broken::Startable, _))));
}
