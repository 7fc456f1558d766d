//! Moves that libvirt's callers order through the proxy. The source does what a controller would.

use std::collections::BTreeSet;
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use decant_api::agent::{
    Accepted, Arrival, Attempt, DomainState, GrantedArrival, GrantedDisks, IncomingDomain, Offer,
    Outgoing, Resolve,
};
use decant_api::disks::{Finding, REFUSAL};
use decant_api::proxy::{Order, Steer};
use decant_api::{
    Migration, MigrationId, Parameters, Phase, Postcopy, Problem, ProblemKind, VmOutcome,
};
use decant_domain::definition::{self, Stamp};
use decant_domain::{
    ALIGN_LIBRARY, Departure, DomainQemu, End, Libvirt, Mover, Purpose, overwritten_files,
};
use decant_engine::{DestinationStep, Guest};
use decant_http::AgentClient;
use decant_libvirt::{Connection, Domain, DomainXml, PauseReason, State};
use decant_trust::{Identity, Principal};

use super::Agent;
use super::disks::refusal;
use crate::domains::passthrough::arrivals::{self, Announced};
use crate::domains::{handle_of, leftover};
use crate::epochs::now_ms;
use crate::grant::{self, Virsh, VirshError};
use crate::inventory::{CopyState, Entry, RequestError};
use crate::moving::{from_engine, internal};
use crate::peers::Peers;

/// How long the inventory may lag behind a domain that has just started, or whose move has just ended.
const INVENTORY_TIMEOUT: Duration = Duration::from_secs(5);

/// How long a destination that may be preparing is asked for its answer.
const PREPARE_TIMEOUT: Duration = Duration::from_secs(60);

/// How much longer than the destination the source waits in postcopy. The source's timeout fails the
/// call, after which a cloud takes the guest for the source's. It must not still be saved there.
const SOURCE_GRACE_MS: u64 = 10_000;

const RETRY_INTERVAL: Duration = Duration::from_millis(20);

/// How often a destination is asked about a move that has left a definition here.
const TIDY_INTERVAL: Duration = Duration::from_secs(1);

/// Why a move did not start. Either way the domain is as it was.
pub enum StartError {
    /// libvirt may make the move instead.
    Declined(Problem),
    /// The destination may have started a QEMU, which would be in libvirt's way for a while.
    Failed(Problem),
}

impl<E: Into<Problem>> From<E> for StartError {
    fn from(error: E) -> Self {
        Self::Declined(error.into())
    }
}

impl Agent {
    /// Has the destination prepare, and starts the engine.
    pub fn start_proxied(
        &self,
        id: MigrationId,
        order: &Order,
        peers: &Peers,
    ) -> Result<(), StartError> {
        let identity = peers.identity.as_ref();
        self.check_not_stopping()?;
        if order.needs_tls && identity.is_none() {
            return Err(
                invalid("the caller asks for TLS, and the agent has `plaintext = true`").into()
            );
        }
        let entry =
            self.await_entry(&order.uuid, |it| it.is_some_and(|it| it.state == CopyState::Running));
        let Entry { spec, epoch, .. } = entry.ok_or(RequestError::Unknown(order.uuid.clone()))?;
        let (libvirt, domain) = (self.libvirt()?, handle_of(&spec)?);
        let _vm_lock = self.vm_locks.lock(&domain.name);
        let mut connection = libvirt.connect().map_err(internal)?;
        let max_downtime_ms = connection.max_downtime(&domain).map_err(internal)?;
        let timeout_ms = u64::from(libvirt.proxy_timeout_s.get()) * 1000;
        let mut attempt = Attempt {
            id,
            ticket: grant::new_ticket(),
            vm: spec,
            epoch: now_ms().max(epoch + 1),
            source: self.config.name.clone(),
            destination: String::new(),
            parameters: parameters(order, max_downtime_ms, timeout_ms),
            timed_by_controller: false,
        };
        let file = {
            let host = self.fresh_host();
            Self::admit_outgoing(&host, &attempt)?;
            host.vm_dir(&domain.name).expect("an entry has a directory").ram.clone()
        };

        // Whatever this host can refuse comes first, so that libvirt finds no QEMU of ours waiting
        // at the destination if it has to make the move instead.
        let own = Departure::offer(libvirt, &domain).map_err(internal)?;
        let offer = amend(own.clone(), order, &mut connection, &domain).map_err(internal)?;
        if let (Some(xml), None) = (&order.destination_xml, &order.persistent_xml)
            && order.persists
            && own.definition.is_some()
        {
            let fits = libvirt.check_definition_fits(&domain, xml);
            fits.map_err(refusal).map_err(StartError::Failed)?;
        }
        // Before Begin compares the definition with the one that was offered.
        let stamp = Stamp::of(&domain).map_err(internal)?;
        let departure = Departure::begin(libvirt, &own, &file).map_err(internal)?;
        let start = || {
            if !order.undefines_source {
                decant_vmm::Vmm::keep_definition(&*departure).map_err(internal)?;
            }
            // libvirt's own migration would take the guest to the wrong disk all the same.
            let marked = libvirt
                .mark_disks(&domain, Purpose::Move)
                .map_err(refusal)
                .map_err(StartError::Failed)?;
            let (disks, _marks, mut images) = marked;
            if !order.persists || order.persistent_xml.is_some() {
                images.retain(|it| !it.only_defined);
            }
            disks.redirect(&mut images, &offer.xml).map_err(internal)?;
            let addresses = (order.host.as_str(), self.config.listen.port()).to_socket_addrs();
            let addresses = addresses.map_err(|it| invalid(format!("{}: {it}", order.host)))?;
            let grant = grant::of(&attempt);
            attempt.destination = peers.virsh.leave(&order.uri, &grant).map_err(|it| match it {
                // libvirt would only wait for it once more.
                VirshError::Silent(..) => StartError::Failed(invalid(it)),
                VirshError::Failed(why) => invalid(why).into(),
            })?;
            // This agent would wait for its own lock on the VM.
            if attempt.destination == attempt.source {
                peers.virsh.withdraw(&order.uri, &grant);
                let why = format!("`{}` is the domain's own host; name another", attempt.source);
                return Err(StartError::Failed(invalid(why)));
            }
            let incoming = IncomingDomain { attempt: attempt.clone(), offer, images };
            let patience = PREPARE_TIMEOUT.min(Duration::from_millis(timeout_ms));
            let address = prepare_destination(addresses, &incoming, identity, patience)
                .inspect_err(|_| peers.virsh.withdraw(&order.uri, &grant))?;
            let asked = leftover::Asked {
                destination: attempt.destination.clone(),
                host: order.host.clone(),
                keeps_definition: !order.undefines_source,
            };
            leftover::save_asking(id, &domain, (stamp, own.autostart), Some(asked))
                .map_err(|it| StartError::Failed(internal(it)))?;
            attempt.parameters.postcopy_timeout_ms = Some(timeout_ms + SOURCE_GRACE_MS);
            self.send_proxied(Outgoing { attempt, address }, departure.clone(), file)
                .map_err(StartError::Failed)
        };
        // The job must be over before the caller hears, and another thread may drop `departure` last.
        start().inspect_err(|_| _ = departure.conclude(End::Runs))
    }

    fn send_proxied(
        &self,
        outgoing: Outgoing,
        departure: Arc<Departure>,
        file: PathBuf,
    ) -> Result<(), Problem> {
        let (attempt, name) = (&outgoing.attempt, &outgoing.attempt.vm.name);
        let mut host = self.fresh_host();
        let entry = Self::admit_outgoing(&host, attempt)?;
        host.note(attempt).and_then(|()| host.save(entry)).map_err(internal)?;
        host.attach_mover(name, departure.clone());
        drop(host);
        let guest = Guest { vmm: departure.clone(), ram: file };
        let moving = self.engine.send_supervised(outgoing.clone(), guest).map_err(|error| {
            self.host.lock().observe(name, CopyState::Running);
            from_engine(error)
        })?;
        self.follow_domain(name, moving, departure, true);
        Ok(())
    }

    /// Prepares for a domain whose source has left a [grant] in this host's libvirtd.
    pub fn incoming_granted(&self, incoming: &IncomingDomain) -> Result<Accepted, Problem> {
        let (attempt, libvirt) = (&incoming.attempt, self.proxied_libvirt()?);
        let take = |mut connection: Connection| grant::take(&mut connection, &grant::of(attempt));
        if libvirt.connect().and_then(take).map_err(internal)? {
            let uuid = handle_of(&attempt.vm)?.uuid.to_string();
            self.await_entry(&uuid, |it| it.is_none_or(Entry::has_failed));
            self.incoming_domain(incoming)?;
        } else {
            // A retry waits here for the request that took the grant.
            let _vm_lock = self.vm_locks.lock(&attempt.vm.name);
            let known = self.repeated(attempt).ok().flatten();
            known.ok_or_else(no_grant)?;
        }
        Ok(Accepted { stream_port: self.engine.port() })
    }

    /// Says what this host has at the paths of a domain that libvirt itself will bring.
    pub fn granted_disks(&self, request: &GrantedDisks) -> Result<Vec<Finding>, Problem> {
        let libvirt = self.proxied_libvirt()?;
        let mut connection = libvirt.connect().map_err(internal)?;
        let arriving = match &request.ticket {
            Some(ticket) => take_grant(&mut connection, ticket).map(|()| None)?,
            // A caller that is not peer to peer gives no URI, but has had libvirt prepare.
            None => {
                let domain = find_active(&mut connection, &request.uuid)?.ok_or_else(no_grant)?;
                match connection.state(&domain).map_err(internal)? {
                    State::Paused(PauseReason::Migration | PauseReason::StartingUp) => Some(domain),
                    _ => return Err(no_grant()),
                }
            }
        };
        let is_other = |it: &decant_libvirt::Domain| it.uuid.to_string() != request.uuid;
        let mut files = request.overwritten_files.clone();
        // A host with no grant learns nothing of other paths.
        if let Some(domain) = arriving.as_ref().filter(|_| !files.is_empty()) {
            files = overwritten_files(&mut connection, domain).map_err(internal)?;
        }
        // Only the request for a watch has files.
        if let Some(id) = request.watch {
            let uuid = request.uuid.parse().map_err(invalid)?;
            let domain = arriving.clone().unwrap_or(Domain { name: request.uuid.clone(), uuid });
            let reservation =
                match libvirt.reserve_files(&domain, &files, is_other).map_err(internal)? {
                    Ok(reservation) => reservation,
                    Err(why) => {
                        let difference = Some(why);
                        return Ok(vec![Finding {
                            difference,
                            may_miss_growth: false,
                            is_unlocked: false,
                        }]);
                    }
                };
            let is_prepared = arriving.is_some();
            let awaits_hand_over = !is_prepared && !request.needs_no_hand_over;
            let announced = Announced { id, uuid, is_prepared, awaits_hand_over, reservation };
            arrivals::follow(libvirt, &self.config.state_dir, announced).map_err(internal)?;
            // Afterwards, so that a stop either waits for the arrival or is seen here.
            if awaits_hand_over {
                self.check_not_stopping().inspect_err(|_| arrivals::on_hand_over(uuid))?;
            }
        }
        libvirt.examine_disks(&request.images, arriving.as_ref()).map_err(internal)
    }

    /// Finishes the arrival of that domain. It may be repeated.
    pub fn granted_arrival(&self, request: &GrantedArrival) -> Result<(), Problem> {
        let uuid = request.uuid.parse().map_err(invalid)?;
        let mut connection = self.proxied_libvirt()?.connect().map_err(internal)?;
        take_grant(&mut connection, &request.ticket)?;
        if let Some(domain) = find_active(&mut connection, &request.uuid)? {
            self.finish_arrival(connection, domain, request)?;
        }
        arrivals::on_hand_over(uuid);
        Ok(())
    }

    fn finish_arrival(
        &self,
        mut connection: Connection,
        domain: Domain,
        request: &GrantedArrival,
    ) -> Result<(), Problem> {
        let _vm_lock = self.vm_locks.lock(&domain.name);
        let is_waiting = request.arrives_paused
            && connection.state(&domain).map_err(internal)? == State::Paused(PauseReason::User);
        if request.discards {
            return if is_waiting {
                decant_domain::end_old_copy(self.libvirt()?, &domain).map_err(internal)
            } else {
                Ok(())
            };
        }
        if is_waiting && let Some(qemu) = DomainQemu::find(&domain).map_err(internal)? {
            qemu.refresh_disk_sizes(&mut connection, &domain).map_err(internal)?;
            if request.resumes {
                connection.resume(&domain).map_err(internal)?;
            }
        }
        definition::restore_checkpoints(&mut connection, &domain, &request.checkpoints)
            .map_err(internal)
    }

    /// For a source that has no URI by which to ask this host's libvirtd, or needs its agent's word.
    pub fn domain_state(&self, uuid: &str) -> Result<DomainState, Problem> {
        let uuid = uuid.parse::<decant_libvirt::Uuid>().map_err(invalid)?;
        let (libvirt, peers) = self.peers(None)?;
        let uri = format!("qemu+unix:///system?socket={}", libvirt.socket.display());
        let state = peers.virsh.state(&uri, &uuid.to_string()).map_err(internal)?;
        let has_no_qemu = state.as_ref().is_none_or(|it| it.starts_with("shut off"));
        Ok(DomainState {
            state,
            never_ran: has_no_qemu.then(|| arrivals::never_ran(uuid)).flatten(),
        })
    }

    /// What became of a move on this host. Only its other host is told.
    pub fn arrival(&self, id: MigrationId, is_caller: impl Fn(&str) -> bool) -> Arrival {
        if arrivals::has_ended_unused(&self.config.state_dir, id) {
            return Arrival::NeverRan;
        }
        let migration = self.find(id).map(|it| it.migration());
        let is_sent = |it: &&Migration| it.source == self.config.name && is_caller(&it.destination);
        if let Some(sent) = migration.as_ref().filter(is_sent) {
            let state =
                self.fresh_host().inventory.entries.get(&sent.vm).map(|it| it.state.clone());
            return match state {
                _ if sent.phase.is_over() && !sent.has_failed_in_handover() => Arrival::Unknown,
                Some(CopyState::Running) if sent.phase.is_over() => Arrival::Completed,
                _ => Arrival::Pending,
            };
        }
        let is_known = |it: &Migration| it.destination == self.config.name && is_caller(&it.source);
        let Some(Migration { phase, failure, .. }) = migration.filter(is_known) else {
            return Arrival::Unknown;
        };
        match failure.map(|it| it.vm_outcome) {
            None if phase == Phase::Completed => Arrival::Completed,
            None => Arrival::Pending,
            Some(VmOutcome::Stayed) => Arrival::NeverRan,
            Some(_) => Arrival::Unknown,
        }
    }

    /// Does for [leftovers](leftover) what a controller would, for as long as the agent exists.
    pub fn keep_tidying(this: &Weak<Self>, peers: &Peers) {
        let mut unknown = BTreeSet::new();
        while let Some(agent) = this.upgrade() {
            let Ok(libvirt) = agent.libvirt().cloned() else { return };
            let untidy = agent.untidy(&agent.host.lock().inventory);
            drop(agent);
            unknown.retain(|id| untidy.contains(id));
            for id in untidy {
                let Some(it) = leftover::asked(id).filter(|_| !unknown.contains(&id)) else {
                    continue;
                };
                match peers.arrival(&it.destination, &it.host, id) {
                    Ok(Arrival::Completed) => leftover::tidy(libvirt.clone(), id, true),
                    Ok(Arrival::NeverRan) => leftover::tidy(libvirt.clone(), id, false),
                    Ok(Arrival::Unknown) => _ = unknown.insert(id),
                    Ok(Arrival::Pending) | Err(_) => {}
                }
            }
            std::thread::sleep(TIDY_INTERVAL);
        }
    }

    /// How this host reaches the destinations of its proxy's callers.
    pub fn peers(&self, identity: Option<Identity>) -> Result<(Libvirt, Peers), Problem> {
        let libvirt = self.proxied_libvirt()?;
        let virsh = Virsh::new(Duration::from_secs(libvirt.proxy_timeout_s.get().into()));
        let (port, runtime) = (self.config.listen.port(), tokio::runtime::Handle::current());
        Ok((libvirt.clone(), Peers { identity, port, virsh, runtime }))
    }

    fn proxied_libvirt(&self) -> Result<&Libvirt, Problem> {
        let why = "this host has no `proxy_socket`, so it obeys only a controller";
        let libvirt = Some(self.libvirt()?).filter(|it| it.proxy_socket.is_some());
        libvirt.ok_or_else(|| Problem::new(ProblemKind::Forbidden, why))
    }

    /// A migration's status, and whether libvirt has its domain back.
    pub fn proxied_status(&self, id: MigrationId) -> Option<(Migration, bool)> {
        let is_handed_back = self.fresh_host().vm_migrated_by(id).is_none();
        Some((self.find(id)?.migration(), is_handed_back))
    }

    /// Cancels the engine's move of a domain, if it has one. That fails after the commit.
    pub fn abort_proxied(&self, uuid: &str) -> Result<(), Problem> {
        let leaving = self.await_entry(uuid, |_| true).filter(|it| it.state == CopyState::Leaving);
        let id = leaving.and_then(|it| it.attempt);
        let moving = self.engine.moves().into_iter().find(|it| Some(it.id()) == id);
        moving.map_or(Ok(()), |moving| moving.cancel().map_err(from_engine))
    }

    pub fn steer_proxied(&self, id: MigrationId, steer: Steer) -> Result<(), Problem> {
        let moving = self.engine.moves().into_iter().find(|it| it.id() == id);
        let moving = moving.ok_or_else(|| invalid("the agent has no such migration"))?;
        match steer {
            Steer::Cancel => moving.cancel().map_err(from_engine)?,
            Steer::StartPostcopy => moving.start_postcopy().map_err(from_engine)?,
            Steer::MaxDowntime(ms) => moving.set_max_downtime(ms),
            Steer::Bandwidth(bandwidth) => moving.set_bandwidth(bandwidth),
        }
        Ok(())
    }

    /// Resolves a held copy with no controller, unless its last destination says that this is wrong.
    pub fn resolve_proxied(&self, name: &str, resume: bool) -> Result<(), Problem> {
        let entry = self.fresh_host().inventory.entries.get(name).cloned();
        let entry = entry.ok_or_else(|| RequestError::Unknown(name.into()))?;
        if !matches!(entry.state, CopyState::Held(_) | CopyState::Resuming) {
            return Err(RequestError::NotHeld(name.into()).into());
        }
        let moving = self.engine.moves().into_iter().find(|it| Some(it.id()) == entry.attempt);
        if let Some(moving) = moving
            && let Some(step) = self.engine.ask_destination(&moving)
            && let Some(objection) = objection(step, resume)
        {
            let message = format!("`{}` {objection}", moving.migration().destination);
            return Err(Problem::new(ProblemKind::Conflict, message));
        }
        self.resolve(name, Resolve { epoch: entry.epoch, resume, is_elsewhere: false })
    }

    /// Whether this host keeps a copy that the migration `id` has left paused.
    pub fn holds_copy_of(&self, id: MigrationId) -> bool {
        let is_it = |it: &Entry| it.attempt == Some(id) && matches!(it.state, CopyState::Held(_));
        self.fresh_host().inventory.entries.values().any(is_it)
    }

    /// Gives a domain's entry once that `is_ready`, or after a while.
    fn await_entry(&self, uuid: &str, is_ready: fn(Option<&Entry>) -> bool) -> Option<Entry> {
        let deadline = Instant::now() + INVENTORY_TIMEOUT;
        let is_it = |entry: &&Entry| entry.spec.domain().is_some_and(|it| it.uuid == uuid);
        loop {
            let entry = self.fresh_host().inventory.entries.values().find(is_it).cloned();
            if is_ready(entry.as_ref()) || Instant::now() > deadline {
                return entry;
            }
            std::thread::sleep(RETRY_INTERVAL);
        }
    }
}

/// A cloud plugs the guest's network only when the move ends, so a brownout is an outage like the
/// pause, and has the same limit.
fn parameters(order: &Order, max_downtime_ms: u64, postcopy_timeout_ms: u64) -> Parameters {
    let throttle = if order.allows_throttling { Parameters::MAX_THROTTLE_PERCENT } else { 0 };
    Parameters {
        postcopy: if order.allows_postcopy { Postcopy::Auto } else { Postcopy::Never },
        max_downtime_ms,
        max_brownout_ms: max_downtime_ms,
        max_throttle_percent: throttle,
        postcopy_timeout_ms: Some(postcopy_timeout_ms),
        bandwidth: order.bandwidth,
        ..Parameters::default()
    }
}

/// What a destination at `step` has against resuming its source's held copy, or discarding it.
fn objection(step: DestinationStep, resume: bool) -> Option<&'static str> {
    use DestinationStep::*;
    match (step, resume) {
        (Receiving | Loaded | Running, _) => {
            Some("may still need this copy's pages; try again when its side of the move has ended")
        }
        (Completed, true) => Some("has taken the guest over, so this copy is stale; discard it"),
        (Lost, true) => Some("ran the guest before losing it, so this copy is stale; discard it"),
        (Renounced | Unknown, true) | (_, false) => None,
    }
}

/// Makes the offer what libvirt's own migration would give the destination.
fn amend(
    offer: Offer,
    order: &Order,
    connection: &mut Connection,
    domain: &Domain,
) -> Result<Offer, decant_libvirt::Error> {
    let xml = match &order.destination_xml {
        Some(xml) => connection.check_destination_xml(domain, xml)?,
        None => offer.xml,
    };
    let definition = order.persistent_xml.as_ref().or(offer.definition.as_ref()).unwrap_or(&xml);
    let definition = DomainXml::parse(definition)?.without_preload(ALIGN_LIBRARY);
    Ok(Offer { xml, definition: order.persists.then_some(definition), autostart: false, ..offer })
}

/// Asks the agent at each address in turn until one answers. Gives the address for the streams.
fn prepare_destination(
    addresses: impl Iterator<Item = SocketAddr>,
    incoming: &IncomingDomain,
    identity: Option<&Identity>,
    patience: Duration,
) -> Result<SocketAddr, StartError> {
    let destination = &incoming.attempt.destination;
    Principal::Host(destination.clone()).check().map_err(invalid)?;
    let deadline = Instant::now() + patience;
    let mut last = invalid("the destination has no address");
    for address in addresses {
        let peer = AgentClient::new(destination, address, identity)
            .allowing(decant_api::prepare_timeout(incoming.attempt.vm.memory_mib));
        let mut was_sent = false;
        last = loop {
            match tokio::runtime::Handle::current().block_on(peer.incoming_granted(incoming)) {
                Ok(Accepted { stream_port }) => return Ok((address.ip(), stream_port).into()),
                Err(decant_http::Error::Refused(problem)) => {
                    let is_final = was_sent || problem.message.starts_with(REFUSAL);
                    let message = format!("{destination} refuses: {}", problem.message);
                    let problem = Problem { message, ..problem };
                    return Err(if is_final {
                        StartError::Failed(problem)
                    } else {
                        problem.into()
                    });
                }
                Err(decant_http::Error::Unanswered { sent: true, cause, .. })
                    if !was_sent || Instant::now() < deadline =>
                {
                    tracing::warn!(destination, cause, "asking again");
                    was_sent = true;
                    std::thread::sleep(10 * RETRY_INTERVAL);
                }
                Err(error) if was_sent => return Err(StartError::Failed(error.into())),
                Err(error) => break error.into(),
            }
        };
    }
    Err(last.into())
}

fn take_grant(connection: &mut Connection, ticket: &str) -> Result<(), Problem> {
    let was_there = grant::take(connection, &grant::of_ticket(ticket)).map_err(internal)?;
    was_there.then_some(()).ok_or_else(no_grant)
}

fn find_active(connection: &mut Connection, uuid: &str) -> Result<Option<Domain>, Problem> {
    let mut active = connection.active_domains().map_err(internal)?.into_iter();
    Ok(active.find(|it| it.uuid.to_string() == uuid))
}

fn no_grant() -> Problem {
    Problem::new(ProblemKind::Forbidden, "this host's libvirtd has no grant for the move")
}

fn invalid(cause: impl ToString) -> Problem {
    Problem::new(ProblemKind::Invalid, cause)
}
