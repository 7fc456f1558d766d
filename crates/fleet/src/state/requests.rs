//! What operators may ask for, and why they may be refused.

use std::net::IpAddr;

use decant_api::agent::{Outgoing, Resolve};
use decant_api::controller::{AddHost, MigrateVm, ProposedMove, ResolveVm, StartVm};
use decant_api::{MigrationId, Problem, ProblemKind, Vm, VmSpec, VmState, word};
use decant_trust::Principal;

use super::hosts::validation::{check_new_spec, check_parameters};
use super::jobs::shutdowns::WAS_ASKED;
use super::vms::names::{Target, either, is_alive, is_same_vm};
use super::{Boot, Change, Fleet, HostIntent, HostRecord};
use crate::planner::{self, Mobility};

/// Why a request was refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum Error {
    #[error("{0}")]
    Invalid(String),
    #[error("there is no host `{0}`; see `decant host list`")]
    NoSuchHost(String),
    #[error("there is no VM `{0}`; see `decant vm list`")]
    NoSuchVm(String),
    #[error("there is no migration {0}; see `decant migration list`")]
    NoSuchMigration(MigrationId),
    #[error("there is a VM `{0}` already; choose another name, or stop that one first")]
    NameTaken(String),
    #[error(
        "`{vm}` may mean the VM on {}; say which, as in `{vm}@{}`. See `decant vm list`",
        either(hosts), hosts[0]
    )]
    Ambiguous { vm: String, hosts: Vec<String> },
    #[error("several domains that are shut off are called `{vm}`; give a UUID, such as {}", uuids.join(" or "))]
    AmbiguousRules { vm: String, uuids: Vec<String> },
    #[error("VM `{0}` is being destroyed")]
    Destroying(String),
    #[error(
        "VM `{vm}` may be dead or alive: the agent of {} has not removed its copy; \
         see that agent's log, and destroy it again",
        either(hosts)
    )]
    NotDestroyed { vm: String, hosts: Vec<String> },
    #[error("the copy on host `{host}` was killed, but {rest}")]
    PartlyDestroyed { host: String, rest: Box<Error> },
    #[error(
        "VM `{vm}` is moving to host `{host}`, and would die without its held copy's pages; \
         wait for the move to end, or kill the VM with `decant vm destroy {vm}`"
    )]
    Serving { vm: String, host: String },
    #[error("host `{0}` still has VMs; drain it first")]
    NotEmpty(String),
    #[error("VM `{0}` is on its way somewhere; try again when it has settled")]
    Moving(String),
    #[error("VM `{0}` is not running; see `decant vm list`")]
    NotRunning(String),
    #[error("VM `{vm}` cannot be moved: {reason}")]
    Refused { vm: String, reason: String },
    #[error("VM `{0}` has no held copy, so there is nothing to release")]
    NotHeld(String),
    #[error(
        "VM `{vm}` also has a copy on host `{host}`, and two must never run; stop or discard one"
    )]
    SecondCopy { vm: String, host: String },
    #[error(
        "VM `{vm}` may have run on host `{host}` since, so its held copy may be stale, and corrupt \
         its disks; say `decant vm resolve {vm} --discard`, and boot it afresh"
    )]
    Stale { vm: String, host: String },
    #[error("no rollout is under way; see `decant rollout start`")]
    NoRollout,
    /// No rollout of that ID is kept.
    #[error("there is no rollout {0}; `decant rollout list` shows those that are kept")]
    NoSuchRollout(u64),
    #[error("no rebalance is under way; see `decant rebalance --help`")]
    NoRebalance,
    #[error(
        "no disks are being copied ahead; `--prepare` on `decant host drain` or `decant rollout start` begins that"
    )]
    NoPreparation,
    #[error(
        "disks are being copied ahead of {0}, and there is one preparation at a time; see `decant preparation status`, \
         or give those copies up with `decant preparation cancel`"
    )]
    OtherPreparation(&'static str),
    #[error(
        "the last rollout is still at work; see `decant rollout status`. Abort it or wait; \
         even after an abort, the hosts that are being patched must return or time out"
    )]
    RolloutAtWork,
    #[error(
        "host `{0}` is out for the rollout, which will uncordon it; see `decant rollout status`"
    )]
    InRollout(String),
    #[error(
        "host `{0}` is being patched, and may reboot at any moment; wait until it is back or has \
         failed, as `decant rollout status` shows"
    )]
    Patching(String),
    #[error(
        "the patch hook of host `{0}` was not seen to end, and may still reboot it; reboot it, or \
         make sure that nothing of the hook is left and say `decant rollout done {0}`"
    )]
    UnfinishedHook(String),
    #[error("host `{0}` may reboot: {1}")]
    MayReboot(String, String),
    #[error(
        "the agent of host `{0}` says that the store was lost or put back, so a host that is not \
         listed may have this VM; add every host, then say `decant host confirm`"
    )]
    Unconfirmed(String),
    #[error("Nova has yet to tell this leader which of its servers can move; try again soon")]
    NewToNova,
    #[error("host `{0}` is not waiting to be patched; see `decant rollout status`")]
    NotPatching(String),
    #[error("cannot place VM `{vm}`: {reason}")]
    NoRoom { vm: String, reason: String },
    #[error("host `{0}` does not answer; `decant host list` says why")]
    Unreachable(String),
    #[error(
        "VM `{vm}` may be on {}, which does not answer; bring the agent back, \
         or `decant host remove` the host if it is off for good",
        either(hosts)
    )]
    Silent { hosts: Vec<String>, vm: String },
    #[error("VM `{vm}` is {state} on host `{host}`, not failed, so it was left alone")]
    NotFailed { vm: String, state: String, host: String },
    #[error("VM `{vm}` is not known to be dead, so it was left alone: {reason}")]
    Unknown { vm: String, reason: String },
    #[error("migration {0} has not begun yet: its hosts are being prepared; try again in a moment")]
    NotBegun(MigrationId),
    #[error("migration {0} has ended; see `decant migration show {0}`")]
    Ended(MigrationId),
    #[error("host `{0}` does not answer; see `decant host list`")]
    Unheard(String),
}

impl From<Error> for Problem {
    fn from(error: Error) -> Self {
        use Error::*;
        let kind = match error {
            Invalid(_) => ProblemKind::Invalid,
            NoSuchHost(_) | NoSuchVm(_) | NoSuchMigration(_) | NoSuchRollout(_) | NoRollout
            | NoRebalance | NoPreparation => ProblemKind::NotFound,
            NoRoom { .. } => ProblemKind::NoRoom,
            Silent { .. }
            | Unknown { .. }
            | NotDestroyed { .. }
            | PartlyDestroyed { .. }
            | NewToNova
            | Unheard(_)
            | Unreachable(_) => ProblemKind::Unavailable,
            _ => ProblemKind::Conflict,
        };
        Self::new(kind, error)
    }
}

impl Fleet {
    /// Makes a host known, or changes its address or rack. An empty rack is none. The capacity that it
    /// reports next is believed.
    pub fn add_host(
        &mut self,
        name: &str,
        AddHost { address, rack, migration_address, labels, cordon }: AddHost,
    ) -> Result<(), Error> {
        Principal::Host(name.into()).check().map_err(|error| Error::Invalid(error.to_string()))?;
        labels.iter().try_for_each(super::vms::rules::check_labels)?;
        let rack = rack.or_else(|| self.hosts.get(name)?.intent.rack.clone());
        let rack = rack.filter(|rack| !rack.is_empty());
        let migration_address = match migration_address.as_deref() {
            None => self.hosts.get(name).and_then(|it| it.intent.migration_address),
            Some("") => None,
            Some(text) => Some(parse_unicast(text)?),
        };
        let restrict = |intent: &mut HostIntent| {
            if let Some(labels) = labels {
                intent.labels = labels;
            }
            if cordon {
                intent.set_cordon(true);
            }
        };
        if self.hosts.contains_key(name) {
            self.amend(name, |it| {
                restrict(it);
                (it.address, it.migration_address) = (address, migration_address);
                (it.rack, it.capacity_mib, it.has_compute_service) = (rack, None, None);
            });
        } else {
            let outdated = !self.witnesses.is_empty();
            let mut intent = HostIntent {
                outdated,
                has_outdated_vms: outdated,
                migration_address,
                ..HostIntent::new(address, rack)
            };
            restrict(&mut intent);
            let last_change = self.changes.record(Change::Host(name.into(), Some(intent.clone())));
            let (index, _) = self.hosts.insert_sorted(name.into(), HostRecord::new(intent));
            self.hosts[index].last_change = last_change;
        }
        Ok(())
    }

    /// Forgets a host. Of one that does not answer, the operator thus vouches that no VM runs on
    /// it.
    pub fn remove_host(&mut self, name: &str) -> Result<(), Error> {
        let host = self.known(name)?;
        if host.is_patching() {
            return Err(Error::Patching(name.into()));
        } else if host.reachable && !host.is_empty() {
            return Err(Error::NotEmpty(name.into()));
        }
        // The cut that ends a hook's `ssh` makes its host silent too. Added again, it would be open.
        self.check_no_hook(name)?;
        self.fail_if_removed_in_doubt(name);
        self.drop_from_rollout(name);
        self.unheard.remove(name);
        self.needs_step = true;
        self.end_silence(name);
        self.register_removal(name);
        let host = self.hosts.shift_remove(name).expect("the host is known");
        host.copies().iter().for_each(|copy| self.reindex_copy(&copy.spec.name, name));
        for id in host.listed {
            self.moves.forgotten(name, id, |_| false);
            self.retire_if_unlisted(id, true);
        }
        self.moves.host_removed(name);
        self.retire_awaited(name);
        self.close_boots_on(name);
        self.settle_outcomes(name);
        self.register_losses();
        self.changes.record(Change::Host(name.into(), None));
        Ok(())
    }

    /// Finds a host for a new VM. Tell the host once every change so far is saved, and answer with
    /// [`Self::booted_as`], [`Self::boot_refused`] or [`Self::booted`].
    pub fn start_vm(&mut self, StartVm { spec, host }: StartVm) -> Result<Boot, Error> {
        check_new_spec(&spec).map_err(|error| Error::Invalid(error.to_string()))?;
        self.check_not_destroying(&spec.name)?;
        self.check_no_silent_boot(&spec.name)?;
        if self.copies_of(&spec.name).next().is_some() || self.is_expected(&spec.name) {
            return Err(Error::NameTaken(spec.name));
        }
        self.check_absent(&spec.name)?;
        if self.is_listed(&spec.name) {
            return Err(Error::NameTaken(spec.name));
        }
        let vm = planner::Vm::new(&spec, Mobility::Arriving, self.rules_of(&spec));
        let host = match self.choose(&vm, None, host.as_deref()) {
            Err(error @ Error::NoRoom { .. }) => {
                self.take_room_from_rollout(&vm, host.as_deref()).ok_or(error)?
            }
            chosen => chosen?,
        };
        Ok(self.open_boot(host, spec))
    }

    /// Reserves a destination for a VM's move. Carry the result out as an
    /// [`Order::Move`](super::Order::Move).
    pub fn migrate_vm(&mut self, vm: &str, request: MigrateVm) -> Result<Outgoing, Error> {
        let checked = request.parameters.as_ref().map_or(Ok(()), check_parameters);
        checked.map_err(|error| Error::Invalid(error.to_string()))?;
        let planned = self.plan_move(vm, request.destination.as_deref())?;
        Ok(self.order_move(&planned.vm, &planned.source, &planned.destination, request.parameters))
    }

    /// Whether a VM has no move under way, yet a host still reports it as leaving or arriving. That
    /// passes as soon as the hosts of its last move have tidied up and said so.
    pub fn is_settling(&self, vm: &str) -> bool {
        let answering = self.hosts_of(vm).map(|(_, host)| host).filter(|host| host.reachable);
        let in_motion = answering.flat_map(HostRecord::occupants).any(|(spec, mobility)| {
            spec.name == vm && matches!(mobility, Mobility::Leaving | Mobility::Arriving)
        });
        let mut moves = self.moves.open().filter(|record| record.attempt.vm == vm);
        in_motion && moves.all(|record| record.outcome(|host| self.is_reachable(host)).0.is_over())
    }

    /// Whether a host last found a VM unable to move, for a cause that passes by itself.
    pub fn may_move_soon(&self, vm: &str) -> bool {
        let answering = self.hosts_of(vm).map(|(_, host)| host).filter(|host| host.reachable);
        let mut occupants = answering.flat_map(HostRecord::occupants);
        occupants.any(|(spec, _)| spec.name == vm && spec.may_move_soon())
    }

    /// Finds a destination for a VM, or checks the `wanted` one.
    pub fn plan_move(&self, vm: &str, wanted: Option<&str>) -> Result<ProposedMove, Error> {
        let (target, _) = self.select(vm, is_alive)?;
        let vm = target.name();
        self.check_not_destroying(vm)?;
        let occupants = self.hosts_of(vm).flat_map(|(name, host)| {
            host.occupants()
                .filter(|(spec, _)| target.includes(spec, name))
                .map(move |it| (name, it))
        });
        let (source, (spec, mobility)) = occupants
            .max_by_key(|(host, (_, mobility))| {
                (*mobility == Mobility::Movable, self.is_reachable(host))
            })
            .ok_or_else(|| {
                self.check_not_hidden(vm).err().unwrap_or(Error::NotRunning(vm.into()))
            })?;
        match mobility {
            _ if !self.is_reachable(source) => {
                Err(Error::Silent { hosts: vec![source.clone()], vm: vm.into() })
            }
            Mobility::Leaving | Mobility::Arriving => Err(Error::Moving(vm.into())),
            Mobility::Held | Mobility::Paused => Err(Error::NotRunning(vm.into())),
            Mobility::Refused => Err(Error::Refused {
                vm: vm.into(),
                reason: spec.why_not_decant().unwrap_or_default(),
            }),
            _ if spec.engine().is_none() => {
                let reason = spec.why_not_decant().unwrap_or_default();
                Err(Error::Refused { vm: vm.into(), reason })
            }
            Mobility::Movable | Mobility::Pinned | Mobility::Stopping => {
                let mut vms = self.hosts[source].occupancy.vms().iter();
                let found = vms.find(|it| it.name == vm).expect("it is an occupant");
                if found.mobility == Mobility::Pinned {
                    return Err(Error::Refused { vm: vm.into(), reason: planner::why_pinned(vm) });
                }
                if self.hosts[source].is_to_restart(spec) {
                    return Err(Error::Refused { vm: vm.into(), reason: WAS_ASKED.into() });
                }
                let destination = self.choose(found, Some(source), wanted)?;
                let vm = self.as_sent(spec, &destination);
                Ok(ProposedMove::new(&vm, source, &destination))
            }
        }
    }

    /// Begins to destroy a VM, which then neither moves nor boots. Tell its [holders](Self::holders)
    /// to kill their copies, and answer with [`Self::confirm_destroyed`].
    pub fn destroy_vm(&mut self, vm: &str) -> Result<Target, Error> {
        let target = match self.select(vm, |_| true) {
            Err(Error::NoSuchVm(_)) if self.is_expected(vm) => Err(Error::Moving(vm.into())),
            Err(error @ Error::NoSuchVm(_)) => self.check_absent(vm).and(Err(error)),
            selected => selected.map(|(target, _)| target),
        };
        self.begin_destroying(target?)
    }

    /// Fails if a host that is silent, or that the store has forgotten, may have a VM of this name.
    fn check_absent(&self, vm: &str) -> Result<(), Error> {
        self.check_hosts_confirmed().and_then(|()| self.check_not_hidden(vm))
    }

    fn begin_destroying(&mut self, mut target: Target) -> Result<Target, Error> {
        self.check_no_silent_boot(target.name())?;
        if self.is_expected(target.name()) {
            return Err(Error::Moving(target.name().into()));
        } else if self.holders(&target).is_empty() {
            self.check_absent(target.name())?;
        } else if self.copies_in(&target).any(|copy| !copy.can_leave()) {
            // The other end of a move may be a host that the store has forgotten.
            self.check_hosts_confirmed()?;
        }
        let live =
            self.copies_in(&target).filter(|it| is_alive(it) && it.state != VmState::Incoming);
        target.lived_on = live.map(|copy| copy.host.clone()).collect();
        self.backoff.reset(target.name());
        self.forget_destroyed(&target);
        self.destroying.push(target.clone());
        Ok(target)
    }

    /// The hosts that report a copy of a VM.
    pub fn holders(&self, target: &Target) -> Vec<String> {
        self.copies_in(target).map(|copy| copy.host.clone()).collect()
    }

    /// Like [`Self::destroy_vm`], but only if the VM is `failed`. Each host is told to discard one dead
    /// or held copy, so that not even a late command can touch a guest that runs.
    pub fn destroy_failed_vm(
        &mut self,
        vm: &str,
    ) -> Result<(Target, Vec<(String, Resolve)>), Error> {
        let (target, Vm { state, host, reason, .. }) = match self.select(vm, |vm| !is_alive(vm)) {
            Err(error @ Error::NoSuchVm(_)) => self.check_hosts_confirmed().and(Err(error)),
            selected => selected,
        }?;
        let vm = target.name().to_owned();
        match state {
            VmState::Failed => {}
            VmState::Unknown => {
                return Err(Error::Unknown { vm, reason: reason.unwrap_or_default() });
            }
            _ => return Err(Error::NotFailed { vm, state: word(state), host }),
        }
        let discard = |copy: &Vm| {
            (copy.host.clone(), Resolve { epoch: copy.epoch, resume: false, is_elsewhere: false })
        };
        let discards = self.copies_in(&target).map(discard).collect();
        Ok((self.begin_destroying(target)?, discards))
    }

    pub(super) fn is_being_destroyed(&self, spec: &VmSpec, host: &str) -> bool {
        self.destroying.iter().any(|target| target.includes(spec, host))
    }

    fn check_not_destroying(&self, vm: &str) -> Result<(), Error> {
        let is_destroying = self.destroying.iter().any(|target| target.name() == vm);
        if is_destroying { Err(Error::Destroying(vm.into())) } else { Ok(()) }
    }

    /// Notes an operator's cancel. Call this before the source is told, since the move's end may be
    /// reported before the source's answer comes.
    pub fn note_cancel(&mut self, id: MigrationId) {
        if let Some(record) = self.moves.get_mut(id) {
            (record.is_cancelled, record.is_drain_repeated) = (true, false);
        }
    }

    /// Why a migration's source may not know of it just now.
    pub fn why_unknown_to_source(&self, id: MigrationId) -> Option<Error> {
        let record = self.moves.get(id)?;
        if record.ordering {
            return Some(Error::NotBegun(id));
        }
        self.merged(record).phase.is_over().then_some(Error::Ended(id))
    }

    /// Ends a destroy. It fails unless the VM is gone from every host, and then the VM stays listed.
    pub fn confirm_destroyed(&mut self, target: &Target) -> Result<(), Error> {
        if let Some(index) = self.destroying.iter().position(|it| it == target) {
            self.destroying.swap_remove(index);
        }
        self.needs_step = true;
        if let Err(rest) = self.check_gone(target) {
            let holders = self.holders(target);
            return Err(match target.lived_on.iter().find(|host| !holders.contains(host)) {
                Some(host) => Error::PartlyDestroyed { host: host.clone(), rest: rest.into() },
                None => rest,
            });
        }
        self.deregister(target);
        self.forget_rules(&target.spec);
        Ok(())
    }

    fn check_gone(&self, target: &Target) -> Result<(), Error> {
        let (vm, mut hosts) = (target.name().to_owned(), self.holders(target));
        if hosts.iter().any(|host| !self.is_reachable(host)) {
            hosts.retain(|host| !self.is_reachable(host));
            return Err(Error::Silent { hosts, vm });
        } else if !hosts.is_empty() {
            return Err(Error::NotDestroyed { hosts, vm });
        } else if target.lived_on.is_empty() {
            self.check_hosts_confirmed()?;
        }
        self.check_not_hidden(&vm)
    }

    /// A VM's held copy, and what to tell its host.
    ///
    /// The operator can vouch that the VM never ran elsewhere, but not that it never will: a silent
    /// destination may have the commit in hand, and resume the VM when it wakes. Nor may a discard
    /// take the pages that a destination still needs.
    pub fn resolve_vm(&self, vm: &str, request: ResolveVm) -> Result<(Vm, Resolve), Error> {
        let held = self.select_held(vm)?;
        self.check_resolvable(held, request.resume)?;
        if let Some(it) = self.handover_of(held).filter(|it| request.resume && it.is_source_stale())
        {
            return Err(Error::Stale { vm: vm.into(), host: it.attempt.destination.clone() });
        }
        Ok((
            held.clone(),
            Resolve { epoch: held.epoch, resume: request.resume, is_elsewhere: false },
        ))
    }

    pub(super) fn check_resolvable(&self, held: &Vm, resume: bool) -> Result<(), Error> {
        let vm = held.spec.name.clone();
        let is_rival =
            |it: &&Vm| it.host != held.host && is_alive(it) && is_same_vm(&it.spec, &held.spec);
        let rival = if resume { self.copies_of(&vm).find(is_rival) } else { self.fetcher_of(held) };
        self.check_hosts_confirmed()?;
        match rival.map(|rival| rival.host.clone()) {
            Some(host) if !self.is_reachable(&host) => Err(Error::Silent { hosts: vec![host], vm }),
            Some(host) if resume => Err(Error::SecondCopy { vm, host }),
            Some(host) => Err(Error::Serving { vm, host }),
            None => self.check_not_hidden(&vm),
        }
    }

    /// The copy that needs the pages of a held copy, or will once the commit reaches it.
    pub(super) fn fetcher_of(&self, held: &Vm) -> Option<&Vm> {
        let mut copies = self
            .copies_of(&held.spec.name)
            .filter(|it| it.epoch == held.epoch && is_same_vm(&it.spec, &held.spec));
        copies.find(|copy| matches!(copy.state, VmState::Incoming | VmState::Postcopy))
    }

    fn is_expected(&self, vm: &str) -> bool {
        self.hosts.values().flat_map(|host| &host.expected).any(|spec| spec.name == vm)
    }

    fn check_no_silent_boot(&self, vm: &str) -> Result<(), Error> {
        let refusal =
            |host: &String| Err(Error::Silent { hosts: vec![host.clone()], vm: vm.into() });
        self.silent_booter(vm).map_or(Ok(()), refusal)
    }

    /// Fails if a host may hold a copy of a VM that no report shows.
    pub(super) fn check_not_hidden(&self, vm: &str) -> Result<(), Error> {
        let hosts = self.hidden_holders(vm);
        if hosts.is_empty() { Ok(()) } else { Err(Error::Silent { hosts, vm: vm.into() }) }
    }

    fn choose(
        &self,
        vm: &planner::Vm,
        source: Option<&str>,
        wanted: Option<&str>,
    ) -> Result<String, Error> {
        if let Some(name) = wanted
            && !self.known(name)?.reachable
        {
            return Err(Error::Unreachable(name.into()));
        }
        planner::choose(&self.snapshot(0), &self.plan.reservations, vm, source, wanted)
            .map(String::from)
            .map_err(|mut reason| {
                reason.extend(self.unbelieved_room().map(|advice| format!("; {advice}")));
                Error::NoRoom { vm: vm.name.clone(), reason }
            })
    }
}

fn parse_unicast(text: &str) -> Result<IpAddr, Error> {
    let ip = text.parse::<IpAddr>().ok().filter(|it| !it.is_unspecified() && !it.is_multicast());
    ip.ok_or_else(|| {
        Error::Invalid(format!(
            "a migration address is one IP address of the host, with no port, and {text:?} is not"
        ))
    })
}
