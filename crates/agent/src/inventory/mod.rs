//! Which copies of VMs this host has, and which requests fit them. No I/O.
//!
//! ```text
//! Booting ------------------.
//! Incoming -> Postcopy -> Running <-> Leaving -> (gone)
//!                            ^           |
//!                         Resuming <--- Held          any -> Failed, when its VMM dies
//! ```

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use decant_api::agent::{Attempt, Resolve};
use decant_api::memory::{HugePages, Shortage};
use decant_api::{DomainSettings, MigrationId, Problem, ProblemKind, Vm, VmSpec, VmState};
use decant_vmm::Kind;
use serde::{Deserialize, Serialize};

use crate::epochs::Epochs;

const MAX_NAME_BYTES: usize = 63;

/// This host's copy of a VM.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    #[serde(flatten, with = "decant_api::stored::spec")]
    pub spec: VmSpec,
    pub kind: Kind,
    pub epoch: u64,
    /// The latest attempt to move this copy, in or out.
    pub attempt: Option<MigrationId>,
    #[serde(rename = "stage")]
    pub state: CopyState,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum CopyState {
    Booting,
    Running,
    Leaving,
    Incoming,
    #[serde(rename = "arriving")]
    Postcopy,
    Held(String),
    /// A held copy that was told to resume. It may have run, so it serves no pages, and is discarded
    /// only once its VMM is known to be paused.
    Resuming,
    Failed(String),
}

/// What to do about a request to resolve a held copy.
#[derive(Debug, PartialEq, Eq)]
pub enum Resolution {
    Resume,
    Discard,
    DiscardIfPaused,
    DoneAlready,
}

/// Why a request is refused.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum RequestError {
    #[error("`{0}` cannot name a VM: use 1 to {MAX_NAME_BYTES} letters, digits, `-` and `_`")]
    BadName(String),
    #[error("a VM needs at least 1 MiB of memory")]
    NoMemory,
    #[error("this host has no VM `{0}`")]
    Unknown(String),
    #[error("this host already has a VM `{0}`; destroy it, or choose another name")]
    Taken(String),
    #[error("this host's VM `{0}` has changed since its move was ordered; try again")]
    Different(String),
    #[error(
        "the request for `{vm}` at epoch {asked} is stale or replayed: this host knows {known}"
    )]
    Stale { vm: String, asked: u64, known: u64 },
    #[error(
        "`{vm}` has the epoch {epoch}, which only a false report can give; it can move again once \
         it has been destroyed and started"
    )]
    ImpossibleEpoch { vm: String, epoch: u64 },
    #[error("`{0}` is busy with another migration on this host; try again when that has ended")]
    Busy(String),
    #[error("`{0}` is not running on this host; `decant vm list` shows why")]
    NotRunning(String),
    #[error("`{vm}` cannot move while it is paused: {reason}")]
    Paused { vm: String, reason: String },
    #[error(
        "`{vm}` cannot be moved, because {cause}; unless `state_dir` was changed, its guest may \
         have taken the VMM over, so end it with `decant vm destroy {vm}`"
    )]
    Unmovable { vm: String, cause: String },
    #[error("`{0}` is not held on this host")]
    NotHeld(String),
    #[error("the VM needs {needed} MiB, and {free} MiB of this host's capacity are free")]
    NoCapacity { needed: u64, free: u64 },
    #[error(
        "the VM needs {needed} MiB in this host's tmpfs for guests' RAM, which can spare {free} MiB"
    )]
    NoSpace { needed: u64, free: u64 },
    #[error("this host {0}")]
    NoHugePages(Shortage),
}

impl From<RequestError> for Problem {
    fn from(error: RequestError) -> Self {
        let kind = match error {
            RequestError::BadName(_) | RequestError::NoMemory => ProblemKind::Invalid,
            RequestError::Unknown(_) => ProblemKind::NotFound,
            RequestError::Busy(_) => ProblemKind::Unavailable,
            RequestError::NoCapacity { .. }
            | RequestError::NoSpace { .. }
            | RequestError::NoHugePages(_) => ProblemKind::NoRoom,
            _ => ProblemKind::Conflict,
        };
        Self::new(kind, error)
    }
}

#[derive(Debug)]
pub struct Inventory {
    pub capacity_mib: u64,
    pub entries: BTreeMap<String, Entry>,
    pub epochs: Epochs,
}

impl Inventory {
    /// The entry for a VM that is to boot, or `None` if it runs already.
    ///
    /// `space_mib` is what the tmpfs can spare once every RAM file on it is fully grown.
    pub fn admit_boot(
        &self,
        spec: &VmSpec,
        kind: Kind,
        space_mib: u64,
        now_ms: u64,
    ) -> Result<Option<Entry>, RequestError> {
        match self.entries.get(&spec.name) {
            Some(entry) if entry.spec == *spec && entry.state == CopyState::Running => {
                return Ok(None);
            }
            Some(_) => return Err(RequestError::Taken(spec.name.clone())),
            None => self.check_fit(spec, kind, space_mib)?,
        }
        // Other hosts may remember an earlier VM of this name, and would find low epochs stale.
        let epoch = now_ms.max(self.epochs.of(&spec.name));
        Ok(Some(Entry {
            spec: spec.clone(),
            kind,
            epoch,
            attempt: None,
            state: CopyState::Booting,
        }))
    }

    /// The entry for a VM that is to move here. It may replace that of an older copy that died.
    pub fn admit_incoming(
        &self,
        attempt: &Attempt,
        kind: Kind,
        space_mib: u64,
    ) -> Result<Entry, RequestError> {
        let entry = self.admit_placed(attempt, kind)?;
        self.check_fit(&attempt.vm, kind, space_mib).map(|()| entry)
    }

    /// The same, whatever room there is.
    pub fn admit_placed(&self, attempt: &Attempt, kind: Kind) -> Result<Entry, RequestError> {
        let name = &attempt.vm.name;
        self.check_fresh(attempt)?;
        match self.entries.get(name).map(|entry| &entry.state) {
            None | Some(CopyState::Failed(_)) => {}
            Some(state) if state.is_migrating() => return Err(RequestError::Busy(name.clone())),
            Some(_) => return Err(RequestError::Taken(name.clone())),
        }
        let (spec, epoch) = (attempt.vm.clone(), attempt.epoch);
        Ok(Entry { spec, kind, epoch, attempt: Some(attempt.id), state: CopyState::Incoming })
    }

    /// The new entry of a VM that is to move away.
    pub fn admit_outgoing(&self, attempt: &Attempt) -> Result<Entry, RequestError> {
        let name = &attempt.vm.name;
        self.check_fresh(attempt)?;
        let entry = self.entries.get(name).ok_or_else(|| RequestError::Unknown(name.clone()))?;
        // The attempt lacks the parameters that an older destination does not know.
        let wanted = VmSpec { parameters: entry.spec.parameters, ..attempt.vm.clone() };
        // A controller of 0.3.0 drops these when it chooses the carrier, and memory may be plugged at any time.
        let wanted = wanted.with_memory_layout(&entry.spec.memory_layout());
        let wanted = wanted.with_huge_pages(entry.spec.has_huge_pages());
        // The destination may be what keeps the engine from moving a domain.
        let by_libvirt = wanted.domain().and_then(|it| entry.spec.by_libvirt(it.why?));
        // A move of the proxy's chooses its carrier itself, whatever the survey has found since.
        // And a move's own calls can make its domain seem busy.
        let is_as_ordered = (!attempt.timed_by_controller || entry.spec.may_move_soon())
            && without_verdict(&entry.spec) == without_verdict(&wanted);
        match &entry.state {
            _ if entry.spec != wanted && by_libvirt != Some(wanted) && !is_as_ordered => {
                Err(RequestError::Different(name.clone()))
            }
            _ if attempt.epoch <= entry.epoch => Err(entry.stale(attempt.epoch)),
            CopyState::Running => Ok(Entry {
                epoch: attempt.epoch,
                attempt: Some(attempt.id),
                state: CopyState::Leaving,
                ..entry.clone()
            }),
            state if state.is_migrating() => Err(RequestError::Busy(name.clone())),
            _ => Err(RequestError::NotRunning(name.clone())),
        }
    }

    pub fn resolution_of(&self, name: &str, resolve: Resolve) -> Result<Resolution, RequestError> {
        let Some(entry) = self.entries.get(name) else {
            let unknown = RequestError::Unknown(name.into());
            return if resolve.resume { Err(unknown) } else { Ok(Resolution::DoneAlready) };
        };
        match (&entry.state, resolve.resume) {
            _ if resolve.epoch != entry.epoch => Err(entry.stale(resolve.epoch)),
            (CopyState::Held(_) | CopyState::Resuming, true) => Ok(Resolution::Resume),
            (CopyState::Running, true) => Ok(Resolution::DoneAlready),
            (CopyState::Held(_) | CopyState::Failed(_), false) => Ok(Resolution::Discard),
            (CopyState::Resuming, false) => Ok(Resolution::DiscardIfPaused),
            _ => Err(RequestError::NotHeld(name.into())),
        }
    }

    /// The capacity that no VM has booked.
    pub fn free_mib(&self) -> u64 {
        let living = self.entries.values().filter(|entry| !entry.has_failed());
        self.capacity_mib.saturating_sub(living.map(|entry| entry.spec.booked_mib()).sum())
    }

    /// The RAM of libvirt's domains.
    pub fn domains_mib(&self) -> u64 {
        let living =
            self.entries.values().filter(|it| it.kind == Kind::Libvirt && !it.has_failed());
        living.map(|entry| entry.spec.booked_mib()).sum()
    }

    /// The huge pages that VMs have booked.
    pub fn huge_pages(&self) -> Vec<HugePages> {
        let living = self.entries.values().filter(|entry| !entry.has_failed());
        living.flat_map(|entry| entry.spec.memory_layout().huge).collect()
    }

    /// Checks that a VM's huge pages fit in the host's `pools`, beside those that are booked.
    pub fn check_huge_pages(&self, spec: &VmSpec, pools: &[HugePages]) -> Result<(), RequestError> {
        let shortage = Shortage::find(pools, self.huge_pages().iter(), &spec.memory_layout().huge);
        shortage.map_or(Ok(()), |shortage| Err(RequestError::NoHugePages(shortage)))
    }

    pub fn check_fresh(&self, attempt: &Attempt) -> Result<(), RequestError> {
        let vm = attempt.vm.name.clone();
        let here = self.entries.get(&vm).map_or(0, |entry| entry.epoch);
        if self.epochs.is_stale(attempt) || attempt.epoch < here {
            let known = here.max(self.epochs.of(&vm));
            return Err(RequestError::Stale { vm, asked: attempt.epoch, known });
        }
        Ok(())
    }

    fn check_fit(&self, spec: &VmSpec, kind: Kind, space_mib: u64) -> Result<(), RequestError> {
        let allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
        let is_plain =
            (1..=MAX_NAME_BYTES).contains(&spec.name.len()) && spec.name.bytes().all(allowed);
        // A domain's name is libvirt's business.
        if !is_plain && kind != Kind::Libvirt {
            return Err(RequestError::BadName(spec.name.clone()));
        }
        let free = self.free_mib();
        match spec.booked_mib() {
            0 => Err(RequestError::NoMemory),
            needed if needed > free => Err(RequestError::NoCapacity { needed, free }),
            mib if footprint_mib(mib) > space_mib => {
                Err(RequestError::NoSpace { needed: footprint_mib(mib), free: space_mib })
            }
            _ => Ok(()),
        }
    }
}

/// The most that a VM can take of the tmpfs: its RAM, and the engine's bit for each page of that,
/// both in whole huge pages.
pub fn footprint_mib(memory_mib: u64) -> u64 {
    const BYTES_PER_BITMAP_BYTE: u64 = 8 * decant_memory::PAGE_BYTES as u64;
    memory_mib.next_multiple_of(2) + memory_mib.div_ceil(BYTES_PER_BITMAP_BYTE).next_multiple_of(2)
}

impl CopyState {
    /// Whether the engine is migrating the copy, so that nobody else may pause, resume or move it.
    pub fn is_migrating(&self) -> bool {
        matches!(self, Self::Leaving | Self::Incoming | Self::Postcopy)
    }
}

impl Entry {
    pub fn has_failed(&self) -> bool {
        matches!(self.state, CopyState::Failed(_))
    }

    /// The entry as the API shows it.
    pub fn show(&self, host: &str) -> Vm {
        let (state, reason) = match &self.state {
            CopyState::Booting => (VmState::Starting, None),
            CopyState::Running => (VmState::Running, None),
            CopyState::Leaving => (VmState::Leaving, None),
            CopyState::Incoming => (VmState::Incoming, None),
            CopyState::Postcopy => (VmState::Postcopy, None),
            CopyState::Held(reason) => (VmState::Held, Some(reason.clone())),
            CopyState::Resuming => (
                VmState::Held,
                Some("its resume is not confirmed; if that has failed, resolve it again".into()),
            ),
            CopyState::Failed(reason) => (VmState::Failed, Some(reason.clone())),
        };
        Vm { spec: self.spec.clone(), host: host.into(), epoch: self.epoch, state, reason }
    }

    fn stale(&self, asked: u64) -> RequestError {
        RequestError::Stale { vm: self.spec.name.clone(), asked, known: self.epoch }
    }
}

/// The spec, less what the survey says of how a domain can move.
fn without_verdict(spec: &VmSpec) -> VmSpec {
    let Some(DomainSettings { uuid, .. }) = spec.domain() else { return spec.clone() };
    let settings = DomainSettings { uuid, engine: None, why: None };
    settings.into_spec(&spec.name, spec.memory_mib).with_pause(spec.is_paused())
}
