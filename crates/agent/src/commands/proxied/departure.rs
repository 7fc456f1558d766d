//! A caller's move on its source: [the set-up](crate::commands::set_up), by the first carrier that both
//! hosts accept. The source carries the offer itself, on a [grant].

use std::cell::OnceCell;
use std::net::{SocketAddr, ToSocketAddrs};
use std::time::{Duration, Instant};

use decant_api::agent::{Accepted, Attempt, IncomingDomain, Outgoing};
use decant_api::proxy::{Copies, Order};
use decant_api::{Migration, MigrationEngine, MigrationId, Parameters, Postcopy, Problem};
use decant_domain::{Description, Libvirt, Orderer, Request};
use decant_http::AgentClient;
use decant_libvirt::{Domain, DomainXml, PauseReason, State, XmlView};
use decant_trust::Principal;

use super::{RETRY_INTERVAL, invalid};
use crate::commands::Agent;
use crate::commands::obstacle::{CannotCarry, StartError};
use crate::domains::handle_of;
use crate::epochs::now_ms;
use crate::grant;
use crate::inventory::{CopyState, Entry, RequestError};
use crate::moving::internal;
use crate::peers::{Destination, PeerError, Peers};

/// How long a destination that may be preparing is asked for its answer.
const PREPARE_TIMEOUT: Duration = Duration::from_secs(60);

/// How long a busy host may take to list a domain that libvirt runs.
const SCAN_TIMEOUT: Duration = Duration::from_secs(60);

/// How much longer than the destination the source waits in postcopy, before an operator may resolve
/// its copy.
const SOURCE_GRACE_MS: u64 = 10_000;

/// One caller's move, until a carrier has it. The VM's lock is held.
struct Call<'a> {
    agent: &'a Agent,
    libvirt: &'a Libvirt,
    peers: &'a Peers,
    order: &'a Order,
    /// It names no destination yet.
    attempt: Attempt,
}

impl Agent {
    /// Has the destination prepare, and starts the move.
    pub fn start_proxied(
        &self,
        id: MigrationId,
        order: &Order,
        peers: &Peers,
    ) -> Result<(), StartError> {
        if order.needs_tls && peers.identity.is_none() {
            let why = "the call asks for TLS, and this host's agent has `plaintext = true`; give \
                       the agents certificates, or leave out --tls and --tunnelled";
            return Err(invalid(why).into());
        }
        let Entry { spec, epoch, .. } = self.await_departing(&order.uuid)?;
        let (libvirt, domain) = (self.libvirt()?, handle_of(&spec)?);
        let name = spec.name.clone();
        if order.destination_name.as_ref().is_some_and(|wanted| *wanted != name) {
            let why = "decant renames no domain; leave out --dname, and use `virsh domrename` \
                       while the domain is shut off";
            return Err(invalid(why).into());
        }
        let _vm_lock = self.vm_locks.lock(&name);
        let max_downtime_ms = libvirt.connect().and_then(|mut it| it.max_downtime(&domain));
        let attempt = Attempt {
            id,
            ticket: grant::new_ticket(),
            vm: spec,
            epoch: now_ms().max(epoch + 1),
            source: self.config.name.clone(),
            destination: String::new(),
            parameters: parameters(order, max_downtime_ms.map_err(internal)?, timeout_ms(libvirt)),
            timed_by_controller: false,
        };
        let order = &without_edits_of_moves(libvirt, &domain, order).map_err(invalid)?;
        let mut call = Call { agent: self, libvirt, peers, order, attempt };
        match (call.start(MigrationEngine::Decant), &order.stream) {
            (Err(StartError::CannotCarry(CannotCarry(why))), Some(_)) => {
                tracing::info!(vm = name, %why, "trying QEMU's own stream");
                // The destination may have noted the first try.
                call.attempt.epoch += 1;
                call.start(MigrationEngine::Libvirt)
            }
            (outcome, _) => outcome,
        }
    }

    /// Starts postcopy for an operator. A cloud that has not allowed it would leave the guest without its network.
    pub fn force_postcopy(&self, id: MigrationId) -> Result<Migration, Problem> {
        self.steer(id, |moving| {
            let Migration { source, parameters, .. } = moving.migration();
            let is_callers = source == self.config.name && self.proxied_libvirt().is_ok();
            if is_callers && parameters.postcopy == Postcopy::Never {
                return Err(invalid(
                    "the proxy's caller has not allowed postcopy in this move, or the domain cannot have \
                     it; force the move through that caller, as by `openstack server migration force complete`",
                ));
            }
            moving.start_postcopy()
        })
    }

    /// The domain's entry, once that has caught up with a start, a suspend or a resume that its caller has
    /// just made. The move would fail if the entry changed while it is set up.
    fn await_departing(&self, uuid: &str) -> Result<Entry, Problem> {
        let unknown = || RequestError::Unknown(uuid.into());
        let is_here =
            |entry: Option<&Entry>| entry.is_some_and(|entry| entry.state == CopyState::Running);
        let (libvirt, deadline) = (self.libvirt()?, Instant::now() + SCAN_TIMEOUT);
        let is_active = || {
            let domain = uuid.parse().map(|uuid| Domain { name: String::new(), uuid });
            domain.is_ok_and(|domain| {
                libvirt.connect().and_then(|mut to| to.is_active(&domain)).unwrap_or(false)
            })
        };
        let entry = loop {
            match self.await_entry(uuid, is_here) {
                Some(entry) => break entry,
                None if Instant::now() < deadline && is_active() => {}
                None => return Err(unknown().into()),
            }
        };
        let domain = handle_of(&entry.spec)?;
        let state = libvirt.connect().and_then(|mut connection| connection.state(&domain));
        let is_paused = state.map_err(internal)? == State::Paused(PauseReason::User);
        let is_current =
            |entry: Option<&Entry>| entry.is_none_or(|entry| entry.spec.is_paused() == is_paused);
        Ok(self.await_entry(uuid, is_current).ok_or_else(unknown)?)
    }
}

impl Call<'_> {
    /// Whatever this host can refuse comes first, so that no QEMU is left waiting on the destination if the
    /// move has to be made in another way.
    fn start(&self, carrier: MigrationEngine) -> Result<(), StartError> {
        let Self { agent, libvirt, peers, order, attempt } = self;
        let (domain, name) = (&handle_of(&attempt.vm)?, OnceCell::new());
        let ask = |images| {
            let name = name.get_or_init(|| peers.virsh.hostname(&order.uri));
            let name = name.as_ref().map_err(ToString::to_string)?;
            let destination = Destination { name, host: &order.host, uri: &order.uri };
            peers.examine(destination, &order.uuid, images).map_err(|error| error.to_string())
        };
        let request = Request { domain, carrier, orderer: Orderer::Caller(order, &ask) };
        let set_up = agent.set_up(attempt, request)?;
        let mut outgoing = self.carry(&set_up.description)?;
        outgoing.attempt.parameters.postcopy_timeout_ms =
            Some(timeout_ms(libvirt) + SOURCE_GRACE_MS);
        let asked = decant_domain::Asked {
            destination: outgoing.attempt.destination.clone(),
            host: order.host.clone(),
        };
        Ok(agent.send_domain(set_up, outgoing, Some(asked)).map(drop)?)
    }

    /// Leaves the move's grant, and has the destination take it and prepare.
    fn carry(
        &self,
        Description { offer, images, .. }: &Description,
    ) -> Result<Outgoing, StartError> {
        let Self { order, peers, .. } = self;
        let addresses = (order.host.as_str(), peers.port).to_socket_addrs();
        let addresses = addresses.map_err(|it| invalid(format!("{}: {it}", order.host)))?;
        let grant = grant::of(&self.attempt);
        let destination = peers.virsh.leave(&order.uri, &grant).map_err(invalid)?;
        let attempt = Attempt { destination, ..self.attempt.clone() };
        let incoming = IncomingDomain { attempt, offer: offer.clone(), images: images.clone() };
        let address = self.announce(addresses, &incoming);
        let address = address.inspect_err(|_| peers.virsh.withdraw(&order.uri, &grant))?;
        Ok(Outgoing { attempt: incoming.attempt, address })
    }

    /// Asks the agent at each address in turn until one answers. Gives the address for the streams.
    fn announce(
        &self,
        addresses: impl Iterator<Item = SocketAddr>,
        incoming: &IncomingDomain,
    ) -> Result<SocketAddr, StartError> {
        let Attempt { source, destination, vm, .. } = &incoming.attempt;
        // This agent would wait for its own lock on the VM.
        if destination == source {
            let why = format!("`{source}` is the domain's own host; name another");
            return Err(invalid(why).into());
        }
        let principal = Principal::Host(destination.clone());
        principal.check().map_err(invalid)?;
        let patience = PREPARE_TIMEOUT.min(Duration::from_millis(timeout_ms(self.libvirt)));
        let deadline = Instant::now() + patience;
        let mut last = invalid("the destination has no address");
        for address in addresses {
            let peer = AgentClient::new(destination, address, self.peers.identity.as_ref())
                .allowing(decant_api::prepare_timeout(vm.memory_mib));
            let mut was_sent = false;
            last = loop {
                match self.peers.runtime.block_on(peer.incoming_granted(incoming)) {
                    Ok(Accepted { stream_port }) => return Ok((address.ip(), stream_port).into()),
                    // The request that went unanswered may have left a QEMU in the way of any other.
                    Err(decant_http::Error::Refused(problem)) if was_sent => {
                        return Err(invalid(format!("{destination} refuses: {problem}")).into());
                    }
                    Err(decant_http::Error::Refused(problem)) => {
                        return Err(StartError::of_answer(destination, problem));
                    }
                    Err(decant_http::Error::Unanswered { sent: true, cause, .. })
                        if !was_sent || Instant::now() < deadline =>
                    {
                        tracing::warn!(destination, cause, "asking again");
                        was_sent = true;
                        std::thread::sleep(10 * RETRY_INTERVAL);
                    }
                    Err(error) if was_sent => return Err(error.into()),
                    Err(error) => break invalid(PeerError::of(destination, error)),
                }
            };
        }
        Err(last.into())
    }
}

/// The order, less what its caller has copied from the running domain that an earlier move has put there.
fn without_edits_of_moves(
    libvirt: &Libvirt,
    domain: &Domain,
    order: &Order,
) -> Result<Order, decant_libvirt::Error> {
    let mut connection = libvirt.connect()?;
    let Some(defined) = connection.definition(domain)? else { return Ok(order.clone()) };
    let live = connection.xml(domain, XmlView::Live)?;
    let (live, defined) = (&DomainXml::parse(&live)?, &DomainXml::parse(&defined)?);
    let is_copied = |target: &str| match &order.copies {
        Copies::None => false,
        Copies::Whole(disks) | Copies::Top(disks) => {
            disks.is_empty() || disks.iter().any(|disk| disk == target)
        }
    };
    let (origin, mut order) = ((live, defined), order.clone());
    // XML that does not parse is refused later, in libvirt's words.
    if let Some(Ok(xml)) = order.destination_xml.as_deref().map(DomainXml::parse) {
        order.destination_xml = Some(xml.with_cells_as_defined(origin));
    }
    if let Some(Ok(xml)) = order.persistent_xml.as_deref().map(DomainXml::parse) {
        order.persistent_xml = Some(xml.without_edits_of_moves(origin, is_copied));
    }
    Ok(order)
}

fn timeout_ms(libvirt: &Libvirt) -> u64 {
    u64::from(libvirt.proxy_timeout_s.get()) * 1000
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
