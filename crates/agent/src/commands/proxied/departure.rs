//! Sets up a caller's move on its source, by the first carrier that both hosts accept.

use std::net::{SocketAddr, ToSocketAddrs};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use decant_api::agent::{Accepted, Attempt, IncomingDomain, Offer, Outgoing};
use decant_api::disks::{Expected, Finding, Image};
use decant_api::proxy::{Copies, Order};
use decant_api::stream::{Stream, StreamValue};
use decant_api::{MigrationId, Parameters, Postcopy, Problem};
use decant_domain::definition::Stamp;
use decant_domain::workarounds::interrupts;
use decant_domain::{Definition, Departure, End, Examined, LIBRARIES, Libvirt, Mover};
use decant_engine::Guest;
use decant_http::AgentClient;
use decant_libvirt::{Domain, DomainXml, PauseReason, State, XmlView, flags};
use decant_trust::Principal;
use decant_vmm::Vmm;
use decant_vmm::disks::Marks;

use super::{CannotCarry, RETRY_INTERVAL, StartError, invalid};
use crate::commands::Agent;
use crate::commands::disks::refusal;
use crate::domains::{handle_of, leftover};
use crate::epochs::now_ms;
use crate::grant;
use crate::inventory::{CopyState, Entry, RequestError};
use crate::moving::internal;
use crate::peers::{Destination, PeerError, Peers};

/// How long a destination that may be preparing is asked for its answer.
const PREPARE_TIMEOUT: Duration = Duration::from_secs(60);

/// How much longer than the destination the source waits in postcopy, before an operator may resolve
/// its copy.
const SOURCE_GRACE_MS: u64 = 10_000;

/// One caller's move, until a carrier has it. The VM's lock is held.
struct SetUp<'a> {
    agent: &'a Agent,
    libvirt: &'a Libvirt,
    peers: &'a Peers,
    order: &'a Order,
    domain: Domain,
    /// It names no destination yet.
    attempt: Attempt,
    /// The stand-in for the copy's RAM file.
    file: PathBuf,
}

impl Agent {
    /// Has the destination prepare, and starts the move.
    pub fn start_proxied(
        &self,
        id: MigrationId,
        order: &Order,
        peers: &Peers,
    ) -> Result<(), StartError> {
        self.check_not_stopping()?;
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
        let mut connection = libvirt.connect().map_err(internal)?;
        let xml = connection.xml(&domain, XmlView::Live).map_err(internal)?;
        interrupts::why_not(&domain, &xml).map_or(Ok(()), |why| Err(invalid(why)))?;
        let max_downtime_ms = connection.max_downtime(&domain);
        drop(connection);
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
        let file = {
            let host = self.fresh_host();
            Self::admit_outgoing(&host, &attempt)?;
            host.vm_dir(&name).expect("an entry has a directory").ram.clone()
        };
        let mut set_up = SetUp { agent: self, libvirt, peers, order, domain, attempt, file };
        match (set_up.by_engine(), &order.stream) {
            (Err(StartError::CannotCarry(CannotCarry(why))), Some(stream)) => {
                tracing::info!(vm = name, %why, "trying QEMU's own stream");
                // The destination may have noted the first try.
                set_up.attempt.epoch += 1;
                set_up.by_stream(stream)
            }
            (outcome, _) => outcome,
        }
    }

    /// The domain's entry, once that has caught up with a start, a suspend or a resume that its caller has
    /// just made. The move would fail if the entry changed while it is set up.
    fn await_departing(&self, uuid: &str) -> Result<Entry, Problem> {
        let unknown = || RequestError::Unknown(uuid.into());
        let is_here =
            |entry: Option<&Entry>| entry.is_some_and(|entry| entry.state == CopyState::Running);
        let entry = self.await_entry(uuid, is_here).ok_or_else(unknown)?;
        let domain = handle_of(&entry.spec)?;
        let state = self.libvirt()?.connect().and_then(|mut connection| connection.state(&domain));
        let is_paused = state.map_err(internal)? == State::Paused(PauseReason::User);
        let is_current =
            |entry: Option<&Entry>| entry.is_none_or(|entry| entry.spec.is_paused() == is_paused);
        Ok(self.await_entry(uuid, is_current).ok_or_else(unknown)?)
    }
}

impl SetUp<'_> {
    fn by_engine(&self) -> Result<(), StartError> {
        let Self { libvirt, order, domain, .. } = self;
        let own = Departure::offer(libvirt, domain).map_err(StartError::of_carrier)?;
        let mut sent = own.clone();
        if let Some(xml) = &order.destination_xml {
            let checked =
                libvirt.connect().and_then(|mut it| it.check_destination_xml(domain, xml));
            sent.xml = checked.map_err(internal)?;
            if self.definition() == Definition::Goes && own.definition.is_some() {
                let fits = libvirt.check_definition_fits(domain, xml);
                fits.map_err(refusal)?;
            }
        }
        self.start(&own, sent, |departure, sent| {
            if order.copies != Copies::None {
                let Examined { marks, images, .. } = self.mark_callers_disks(departure)?;
                return Ok((marks, images));
            }
            libvirt.check_same_places(domain, &sent.xml).map_err(refusal)?;
            let (disks, marks, mut images) = departure.mark_disks().map_err(refusal)?;
            images.retain(|it| !it.only_defined || self.definition() == Definition::Goes);
            disks.redirect(&mut images, &sent.xml).map_err(internal)?;
            for image in disks.small_disks(&marks.storage, &images).map_err(internal)? {
                // The destination fills a blank file. As it prepares, it refuses one that still differs.
                if let Err(error) = self.examiner()?(vec![image]) {
                    tracing::warn!(vm = domain.name, error, "cannot send a small disk");
                }
            }
            Ok((marks, images))
        })
    }

    /// The job needs the stream's options, and only the examination under that job settles them. If it
    /// finds that an overlay must be copied whole, the set-up starts once more.
    fn by_stream(&self, wanted: &Stream) -> Result<(), StartError> {
        let mut settled = None;
        let outcome = self.try_stream(wanted, self.complete(wanted.clone())?, &mut settled);
        settled.map_or(outcome, |stream| self.try_stream(wanted, stream, &mut None))
    }

    /// Fails, and leaves in `settled` what the caller's `wanted` stream comes to, unless that is `stream`.
    fn try_stream(
        &self,
        wanted: &Stream,
        stream: Stream,
        settled: &mut Option<Stream>,
    ) -> Result<(), StartError> {
        let own = Departure::offer_stream(self.libvirt, &self.domain, stream.clone());
        let own = own.map_err(StartError::of_carrier)?;
        self.start(&own, own.clone(), |departure, _| {
            let Examined { marks, images, is_flattened } = self.mark_callers_disks(departure)?;
            let mut now = self.complete(wanted.clone())?;
            if is_flattened {
                now.flags = now.flags & !flags::NON_SHARED_INC | flags::NON_SHARED_DISK;
            }
            if now == stream {
                return Ok((marks, images));
            }
            *settled = Some(now);
            Err(refusal("they were changed while the move was being set up".into()).into())
        })
    }

    /// Proves the disks where the caller has put them, whatever this host's lists say.
    fn mark_callers_disks(&self, departure: &Departure) -> Result<Examined, StartError> {
        let Order { copies, destination_xml, .. } = self.order;
        let disks = (copies, destination_xml.as_deref(), self.definition());
        Ok(departure.mark_for_caller(disks, self.examiner()?).map_err(refusal)?)
    }

    /// What has the destination examine images.
    fn examiner(&self) -> Result<impl Fn(Vec<Image>) -> Result<Vec<Finding>, String>, Problem> {
        let Self { order, peers, .. } = *self;
        let name = peers.virsh.hostname(&order.uri).map_err(invalid)?;
        Ok(move |images| {
            let destination = Destination { name: &name, host: &order.host, uri: &order.uri };
            peers.examine(destination, &order.uuid, images).map_err(|it| it.to_string())
        })
    }

    /// Adds to the caller's stream what only this host knows.
    fn complete(&self, mut stream: Stream) -> Result<Stream, Problem> {
        let Self { libvirt, order, domain, .. } = self;
        let xml = order.destination_xml.clone().map(StreamValue::Text);
        stream.parameters.extend(xml.map(|it| ("destination_xml".into(), it)));
        let disks = (&order.copies, order.destination_xml.as_deref());
        let mut stream = libvirt.stream_for_caller(domain, stream, disks).map_err(internal)?;
        let mut connection = libvirt.connect().map_err(internal)?;
        let disks = libvirt.plan_disks(&mut connection, domain).map_err(internal)?;
        stream.images_with_bitmaps =
            disks.with_bitmaps(&mut connection, domain).map_err(internal)?;
        Ok(stream)
    }

    fn definition(&self) -> Definition<'_> {
        let Order { persists, persistent_xml, .. } = self.order;
        Definition::of_call(*persists, persistent_xml.as_deref())
    }

    /// Opens the job for the domain's `own` offer, has the destination prepare for what is `sent`, and
    /// starts the carrier. Whatever this host can refuse comes first, so that no QEMU is left waiting
    /// there if the move has to be made in another way.
    fn start(
        &self,
        own: &Offer,
        sent: Offer,
        mark_disks: impl FnOnce(&Departure, &Offer) -> Result<(Marks, Vec<Image>), StartError>,
    ) -> Result<(), StartError> {
        let Self { agent, libvirt, order, domain, file, .. } = self;
        let offer = self.with_callers_definition(sent).map_err(internal)?;
        // Before Begin compares the definition with the one that was offered.
        let stamp = Stamp::of(domain).map_err(internal)?;
        let departure = Departure::begin_for_caller(libvirt, own, &order.copies, file)
            .map_err(StartError::of_carrier)?;
        let start = || {
            if order.arrives_paused {
                departure.arrive_paused();
            }
            if !order.undefines_source {
                departure.keep_definition().map_err(internal)?;
            }
            let (_marks, images) = mark_disks(&departure, &offer)?;
            if offer.stream.is_none() && copies_in(&images) != departure.mirrored_disks() {
                return Err(StartError::cannot_carry("it copies a disk from the network"));
            }
            let mut outgoing = self.prepare_destination(offer, images)?;
            let asked = leftover::Asked {
                destination: outgoing.attempt.destination.clone(),
                host: order.host.clone(),
                keeps_definition: !order.undefines_source,
            };
            leftover::save_asking(self.attempt.id, domain, (stamp, own.autostart), Some(asked))
                .map_err(internal)?;
            leftover::follow_stamp(self.attempt.id, &departure, stamp);
            outgoing.attempt.parameters.postcopy_timeout_ms =
                Some(timeout_ms(libvirt) + SOURCE_GRACE_MS);
            let guest = Guest { vmm: departure.clone(), ram: file.clone() };
            let send = || agent.engine.send_supervised(outgoing.clone(), guest);
            let sent = agent.send_domain(&outgoing.attempt, departure.clone(), send);
            sent.map(drop).map_err(StartError::Unsafe)
        };
        // The job must be over before the caller hears, and another thread may drop `departure` last.
        start().inspect_err(|_| _ = departure.conclude(End::Runs))
    }

    /// Gives the offer the definition that libvirt's own migration would give the destination.
    fn with_callers_definition(&self, offer: Offer) -> Result<Offer, decant_libvirt::Error> {
        let Order { persistent_xml, persists, .. } = self.order;
        let definition =
            persistent_xml.as_ref().or(offer.definition.as_ref()).unwrap_or(&offer.xml);
        let definition = DomainXml::parse(definition)?.without_preload(&LIBRARIES);
        Ok(Offer { definition: persists.then_some(definition), autostart: false, ..offer })
    }

    /// Leaves the move's grant, and has the destination take it and prepare.
    fn prepare_destination(
        &self,
        offer: Offer,
        images: Vec<Image>,
    ) -> Result<Outgoing, StartError> {
        let Self { order, peers, .. } = self;
        let addresses = (order.host.as_str(), peers.port).to_socket_addrs();
        let addresses = addresses.map_err(|it| invalid(format!("{}: {it}", order.host)))?;
        let grant = grant::of(&self.attempt);
        let destination = peers.virsh.leave(&order.uri, &grant).map_err(invalid)?;
        let attempt = Attempt { destination, ..self.attempt.clone() };
        let incoming = IncomingDomain { attempt, offer, images };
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

pub(super) fn copies_in(images: &[Image]) -> usize {
    images.iter().filter(|it| matches!(it.expected, Expected::Vacant { .. })).count()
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
