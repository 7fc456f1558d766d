//! The source's description of a domain for its destination: the offer, and what must be found of its disks.
//!
//! There is one, for a controller's order, the proxy's caller and a dry run alike. For a move it is made
//! under libvirt's job, before anything is done to QEMU and before the destination hears of it. So nothing
//! that it says can change until the handover. See `journal/one-set-up.md`.

use decant_api::agent::Offer;
use decant_api::disks::{Expected, Image};
use decant_api::proxy::{Copies, Order};
use decant_api::stream::Stream;
use decant_api::{MigrationEngine, Parameters};
use decant_libvirt::disks::Disk;
use decant_libvirt::{
    Begun, Connection, Domain, DomainXml, Parameter, PauseReason, State, XmlView, flags,
};
use decant_vmm::disks::Marks;
use decant_vmm::{Error, Process};

use crate::carrier::layout::Layout;
use crate::carrier::{backends, qemu, qemu_tls};
use crate::inventory::open_images::has_hung_image;
use crate::ledger::Place;
use crate::offer::HANGS;
use crate::plan::examination::{Examined, Examiner};
use crate::plan::{Definition, Purpose, Wishes};
use crate::storage::error::DiskError;
use crate::storage::seed::layout::outlines;
use crate::{LIBRARIES, Libvirt, check_no_mapped_file, find_qemu, read_status, veto};

const ACTION: &str = "begin its migration";

/// A call of libvirt's takes 64 parameters. Prepare has one for each disk that is copied, and three more.
const MAX_COPIED_DISKS: usize = 61;

/// What a source is asked to set up.
#[derive(Clone, Copy)]
pub struct Request<'a> {
    /// The domain.
    pub domain: &'a Domain,
    /// What is to carry its RAM.
    pub carrier: MigrationEngine,
    /// Who asks.
    pub orderer: Orderer<'a>,
}

/// Who has ordered a move, with what they want.
#[derive(Clone, Copy)]
pub enum Orderer<'a> {
    /// The host's lists say what is copied.
    Controller(&'a Parameters),
    /// The proxy's caller, with a way to ask its destination about images.
    Caller(&'a Order, Examiner<'a>),
}

/// What the destination is to hear.
pub struct Description {
    /// The domain, as the destination is to have it.
    pub offer: Offer,
    /// What it must find of the domain's disks.
    pub images: Vec<Image>,
    /// Keep them until its QEMU has opened those.
    pub marks: Marks,
}

/// A description, and what the source itself needs of the same look.
pub(crate) struct Findings {
    pub description: Description,
    /// The offer, with this host's own XML and definition.
    pub own: Offer,
    /// The disks that the engine copies.
    pub mirrored: Vec<Disk>,
    /// Set for the engine.
    pub layout: Option<Layout>,
    /// The files that the move would leave behind.
    pub originals: Vec<Place>,
    /// Whether the proxy's caller has chosen the copies, and so sees to those files.
    pub is_callers: bool,
}

impl<'a> Request<'a> {
    pub(crate) fn order(&self) -> Option<&'a Order> {
        match self.orderer {
            Orderer::Caller(order, _) => Some(order),
            Orderer::Controller(_) => None,
        }
    }

    /// For a dry run: the description that a move would begin with. It takes no job, and changes nothing.
    pub fn rehearse(&self, libvirt: &Libvirt) -> Result<Description, Error> {
        let mut connection = libvirt.connect().map_err(failed)?;
        let qemu = self.find_idle_qemu(&mut connection)?;
        let stream = self.stream(libvirt, &mut connection, self.destination_xml())?;
        let (parameters, flags) = self.begin_arguments(stream.as_ref());
        let begun = connection.begin_with(self.domain, &parameters, flags).map_err(failed)?;
        let found = self.describe(libvirt, (&mut connection, &qemu), begun, Purpose::DryRun)?;
        Ok(found.description)
    }

    /// Fails if a Begin would wait, and hold up every other call on the domain meanwhile.
    pub(crate) fn find_idle_qemu(&self, connection: &mut Connection) -> Result<Process, Error> {
        // Beside another migration, Begin fails at once, and says so.
        if read_status(self.domain)
            .is_ok_and(|status| status.job.is_some() && !status.is_outgoing())
        {
            return Err(failed("libvirt has another job on it; see `virsh domjobinfo`"));
        } else if has_hung_image(connection, self.domain) {
            return Err(failed(DiskError::from(HANGS.to_owned())));
        }
        find_qemu(self.domain).map_err(failed)?.ok_or(Error::Exited)
    }

    pub(crate) fn destination_xml(&self) -> Option<&'a str> {
        self.order()?.destination_xml.as_deref()
    }

    /// The options of QEMU's stream, if that is the carrier, for a destination that gets that XML.
    pub(crate) fn stream(
        &self,
        libvirt: &Libvirt,
        connection: &mut Connection,
        destination_xml: Option<&str>,
    ) -> Result<Option<Stream>, Error> {
        let domain = (connection, self.domain);
        let stream = match (self.carrier, self.orderer) {
            (MigrationEngine::Decant, _) => return Ok(None),
            (_, Orderer::Controller(parameters)) => libvirt.stream_for(domain, parameters),
            (_, Orderer::Caller(order, _)) => {
                libvirt.stream_for_caller(domain, order, destination_xml)
            }
        };
        stream.map(Some).map_err(|error| Error::failed("be sent", error))
    }

    /// Begin's parameters and flags. libvirt checks a caller's XML against the running domain.
    pub(crate) fn begin_arguments<'s>(
        &self,
        stream: Option<&'s Stream>,
    ) -> (Vec<(&'s str, Parameter)>, u32) {
        let tls = qemu_tls::forced_flag();
        let Some(stream) = stream else {
            let xml = self.destination_xml().map(|xml| ("destination_xml", xml.into()));
            // The proof of the disks takes the place of libvirt's guess at which are shared.
            return (Vec::from_iter(xml), flags::LIVE | flags::UNSAFE | tls);
        };
        (qemu::parameters(stream), qemu::flags(stream) | tls)
    }

    /// Looks at the domain for which Begin has just been called. A stream's options are worked out anew,
    /// and may differ from those that Begin had.
    pub(crate) fn describe(
        &self,
        libvirt: &Libvirt,
        (connection, qemu): (&mut Connection, &Process),
        Begun { xml: sent, cookie }: Begun,
        purpose: Purpose,
    ) -> Result<Findings, Error> {
        let (domain, is_engine) = (self.domain, self.carrier == MigrationEngine::Decant);
        Libvirt::check_hook().map_err(failed)?;
        let xml = connection.xml(domain, XmlView::Live).map_err(failed)?;
        let definition = connection.definition(domain).map_err(failed)?;
        veto::of_domain(connection, domain, &xml)
            .map_err(failed)?
            .map_or(Ok(()), Err)
            .map_err(failed)?;
        backends::check_connected(connection, domain, &xml).map_err(failed)?;
        libvirt.check_no_lazy_refcounts(connection, domain).map_err(failed)?.map_err(failed)?;
        let mirrored = if is_engine {
            let copies = self.order().map(|order| &order.copies);
            let mirrored = libvirt.disks_to_mirror(connection, (domain, qemu), copies);
            mirrored.map_err(failed)?.map_err(cannot_carry)?
        } else {
            // One that only the definition has would be left behind.
            for xml in definition.iter().chain([&sent]) {
                check_no_mapped_file(&DomainXml::parse(xml).map_err(failed)?)
                    .map_err(cannot_carry)?;
            }
            Vec::new()
        };
        if mirrored.len() > MAX_COPIED_DISKS {
            let why = format!(
                "it has {} local disks, and libvirt lets a move name at most {MAX_COPIED_DISKS}; put \
                 some on shared storage",
                mirrored.len()
            );
            // A caller may leave the list to libvirt, which QEMU's stream can do too.
            return Err(if self.order().is_some() { cannot_carry(why) } else { failed(why) });
        }

        let (wishes, ask) = self.wishes(&sent);
        let is_callers = wishes.copies.is_some();
        let examined = libvirt.examine((connection, domain), (wishes, self.carrier), purpose, ask);
        let Examined { marks, images, is_flattened, originals } =
            examined.map_err(|why| failed(DiskError::from(why)))?;
        if is_engine && copies_in(&images) != mirrored.len() {
            return Err(cannot_carry("it copies a disk from the network"));
        }
        let mut stream = self.stream(libvirt, connection, wishes.destination_xml)?;
        if let Some(stream) = stream.as_mut().filter(|_| is_flattened) {
            stream.flags = stream.flags & !flags::NON_SHARED_INC | flags::NON_SHARED_DISK;
        }

        let layout = is_engine.then(|| Layout::query(connection, domain)).transpose();
        let layout = layout.map_err(|error| match error {
            decant_libvirt::Error::Monitor(_) => cannot_carry(error),
            _ => failed(error),
        })?;
        let regions = layout.iter().flat_map(|layout| &layout.regions);
        let mut regions = Vec::from_iter(regions.map(|region| region.name.clone()));
        let is_paused =
            connection.state(domain).map_err(failed)? == State::Paused(PauseReason::User);
        let own = Offer {
            xml: if wishes.destination_xml.is_some() { xml } else { sent.clone() },
            cookie,
            autostart: definition.is_some() && connection.autostart(domain).map_err(failed)?,
            definition,
            checkpoints: connection.checkpoints(domain).map_err(failed)?,
            paused_regions: is_paused.then(|| std::mem::take(&mut regions)),
            regions,
            small_blocks: layout.as_ref().map(|layout| layout.sizes.clone()).unwrap_or_default(),
            stream,
            outlines: match purpose {
                Purpose::Move => outlines(connection, &mirrored).map_err(failed)?,
                Purpose::DryRun => Default::default(),
            },
        };
        let offer = self.as_ordered(Offer { xml: sent, ..own.clone() }).map_err(failed)?;
        let description = Description { offer, images, marks };
        Ok(Findings { description, own, mirrored, layout, originals, is_callers })
    }

    /// `sent` is what Begin has made of a caller's XML.
    fn wishes<'s>(&'s self, sent: &'s str) -> (Wishes<'s>, Option<Examiner<'s>>) {
        let Orderer::Caller(order, ask) = self.orderer else { return (Wishes::default(), None) };
        // The engine takes only what the host's lists allow, unless it is to copy something.
        let chooses = self.carrier == MigrationEngine::Libvirt || order.copies != Copies::None;
        let definition = match (order.persists, order.persistent_xml.as_deref()) {
            (false, _) => Definition::Stays,
            (true, Some(xml)) => Definition::Replaced(xml),
            (true, None) => Definition::Goes,
        };
        let destination_xml = order.destination_xml.as_ref().map(|_| sent);
        (
            Wishes { copies: chooses.then_some(&order.copies), destination_xml, definition },
            Some(ask),
        )
    }

    /// Gives a caller's offer the definition that libvirt's own migration would give the destination.
    fn as_ordered(&self, offer: Offer) -> Result<Offer, decant_libvirt::Error> {
        let Some(Order { persistent_xml, persists, .. }) = self.order() else { return Ok(offer) };
        let definition =
            persistent_xml.as_ref().or(offer.definition.as_ref()).unwrap_or(&offer.xml);
        let definition = DomainXml::parse(definition)?.without_preload(&LIBRARIES);
        Ok(Offer { definition: persists.then_some(definition), autostart: false, ..offer })
    }
}

/// How many of those images are places for copies.
pub fn copies_in(images: &[Image]) -> usize {
    images.iter().filter(|image| matches!(image.expected, Expected::Vacant { .. })).count()
}

pub(crate) fn failed(reason: impl ToString) -> Error {
    Error::failed(ACTION, reason)
}

fn cannot_carry(reason: impl ToString) -> Error {
    Error::cannot_carry(ACTION, reason)
}
