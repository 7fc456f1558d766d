//! How a domain's move begins at its source: the offer, libvirt's job, and the examination of its disks.
//!
//! A departure hands its guest over only on [premises](crate::plan::premises) that were found under its
//! own job, for its own QEMU. The functions here are the only way to give it any.

use std::path::Path;
use std::sync::Arc;

use decant_api::MigrationEngine;
use decant_api::agent::Offer;
use decant_api::disks::{Finding, Image};
use decant_api::proxy::Copies;
use decant_api::stream::Stream;
use decant_libvirt::PauseReason::User;
use decant_libvirt::disks::Disk;
use decant_libvirt::{Domain, DomainXml, Parameter, State, XmlView, flags};
use decant_vmm::disks::{Hashed, Marks};
use decant_vmm::qemu::vcpu_threads;
use decant_vmm::{Error, Process};
use serde_json::json;

use super::{Departure, Disks, is_migrating_out};
use crate::carrier::layout::Layout;
use crate::carrier::qemu;
use crate::carrier::saver::Saver;
use crate::copy::DomainCopy;
use crate::guest_state::state_copies;
use crate::job::Job;
use crate::plan::examination::Examined;
use crate::plan::premises::Premises;
use crate::plan::{DiskPlan, Order};
use crate::record::{Pause, Record, Side};
use crate::recovery::left_behind::note_departure;
use crate::storage::error::DiskError;
use crate::storage::files::owners::DiskOwner;
use crate::storage::images::activation;
use crate::storage::marking::Purpose;
use crate::storage::mirror::Mirror;
use crate::storage::network::samples::Sampler;
use crate::storage::text;
use crate::survey::has_long_job;
use crate::{End, Libvirt, Mover, check_no_mapped_file, find_qemu, read_status, suspension, veto};

impl Departure {
    /// What a destination needs in order to prepare for the domain. Nothing here changes.
    pub fn offer(libvirt: &Libvirt, domain: &Domain) -> Result<Offer, Error> {
        Self::offer_by(libvirt, domain, None)
    }

    /// The same, for a move by QEMU's own stream.
    pub fn offer_stream(
        libvirt: &Libvirt,
        domain: &Domain,
        stream: Stream,
    ) -> Result<Offer, Error> {
        let failed = |error: &dyn ToString| Error::failed("begin its migration", error.to_string());
        let offer = Self::offer_by(libvirt, domain, Some(stream))?;
        // One that only the definition has would be left behind.
        for xml in offer.definition.iter().chain([&offer.xml]) {
            let xml = DomainXml::parse(xml).map_err(|it| failed(&it))?;
            check_no_mapped_file(&xml).map_err(cannot_carry)?;
        }
        Ok(offer)
    }

    fn offer_by(
        libvirt: &Libvirt,
        domain: &Domain,
        stream: Option<Stream>,
    ) -> Result<Offer, Error> {
        let failed = |error: &dyn ToString| Error::failed("begin its migration", error.to_string());
        let mut connection = libvirt.connect().map_err(|it| failed(&it))?;
        // This Begin would wait for that job, and hold up every other call on the domain meanwhile.
        if read_status(domain).is_ok_and(|it| has_long_job(&it) && !is_migrating_out(&it)) {
            return Err(failed(&"libvirt has another job on it; see `virsh domjobinfo`"));
        }
        let unguarded = libvirt.check_no_lazy_refcounts(&mut connection, domain);
        unguarded.map_err(|it| failed(&it))?.map_err(|it| failed(&it))?;
        let mut ask = || {
            let (parameters, flags) = arguments_of(stream.as_ref());
            let begun = connection.begin_with(domain, &parameters, flags)?;
            let definition = connection.definition(domain)?;
            let layout = stream.is_none().then(|| Layout::query(&mut connection, domain));
            let (regions, sizes) = layout.transpose()?.map(|it| (it.regions, it.sizes)).unzip();
            let mut regions = Vec::from_iter(regions.into_iter().flatten().map(|it| it.name));
            let is_paused = connection.state(domain)? == State::Paused(User);
            Ok::<_, decant_libvirt::Error>(Offer {
                xml: begun.xml,
                cookie: begun.cookie,
                autostart: definition.is_some() && connection.autostart(domain)?,
                definition,
                checkpoints: connection.checkpoints(domain)?,
                paused_regions: is_paused.then(|| std::mem::take(&mut regions)),
                regions,
                small_blocks: sizes.unwrap_or_default(),
                stream: stream.clone(),
            })
        };
        ask().map_err(|error| match error {
            // Only the engine's search for the guest's RAM asks QEMU.
            decant_libvirt::Error::Monitor(_) => cannot_carry(error),
            _ => failed(&error),
        })
    }

    /// Opens the job for a domain whose destination has prepared for the `offer`, on the `premises` of
    /// [`Libvirt::mark_disks`]. Fails if either has changed since.
    pub fn begin(
        libvirt: &Libvirt,
        offer: &Offer,
        premises: Premises,
        file: &Path,
    ) -> Result<Arc<Self>, Error> {
        let (departure, premises) = Self::open(libvirt, offer, None, file, |domain, qemu| {
            premises.check_qemu(qemu)?;
            premises.confirm(libvirt, domain)
        })?;
        let relied = departure.rely_on(premises).map_err(unproven);
        // Another thread may drop the departure last, and the job must be over before the caller hears.
        relied.inspect_err(|_| _ = departure.conclude(End::Runs)).map(|()| departure)
    }

    /// Opens the job for the proxy's caller, who wants these `copies`. Its disks are examined next, by
    /// [`Self::mark_disks`] or [`Self::mark_for_caller`], and only then does the destination prepare.
    pub fn begin_for_caller(
        libvirt: &Libvirt,
        offer: &Offer,
        copies: &Copies,
        file: &Path,
    ) -> Result<Arc<Self>, Error> {
        Self::open(libvirt, offer, Some(copies), file, |_, _| Ok(()))
            .map(|(departure, ())| departure)
    }

    /// [`Libvirt::mark_disks`] under the job, for a call that copies no disk.
    pub fn mark_disks(&self) -> Result<(DiskPlan, Marks, Vec<Image>), String> {
        let (libvirt, domain) = (&self.copy.libvirt, &self.copy.domain);
        let (premises, marks, images) = libvirt.mark_disks(domain, None, Purpose::Move)?;
        let plan = premises.plan.clone();
        self.rely_on(premises).map(|()| (plan, marks, images))
    }

    /// Proves the disks where the caller has put them. `examine` asks the destination about some.
    pub fn mark_for_caller(
        &self,
        order: Order<'_>,
        examine: impl FnMut(Vec<Image>) -> Result<Vec<Finding>, String>,
    ) -> Result<Examined, String> {
        let (libvirt, domain) = (&self.copy.libvirt, &self.copy.domain);
        let carrier = match self.copy.is_streamed() {
            true => MigrationEngine::Libvirt,
            false => MigrationEngine::Decant,
        };
        let (premises, examined) = libvirt.mark_for_caller(domain, carrier, order, examine)?;
        self.rely_on(premises).map(|()| examined)
    }

    fn rely_on(&self, premises: Premises) -> Result<(), String> {
        premises.check_qemu(self.copy.process().map_err(text)?)?;
        note_departure(&self.copy.domain, &premises.originals).map_err(text)?;
        let brings_definition = self.offered_definition.is_some();
        state_copies::note_departure(&self.copy.libvirt, &self.copy.domain, brings_definition)
            .map_err(text)?;
        *self.hashed.lock() = Some(premises.hashed);
        Ok(())
    }

    /// In the pause: fails if a file of which the destination has a copy has been written to, which the
    /// job cannot prevent.
    pub(super) fn check_hashed(&self) -> Result<(), Error> {
        let failed = |why| Error::failed("hand its disks over", why);
        let hashed = self.hashed.lock();
        let hashed = hashed.as_ref().ok_or_else(|| failed(text(DiskError::Unproven)))?;
        hashed.iter().try_for_each(Hashed::check).map_err(failed)
    }

    /// Opens the job for the domain that was offered, unless it has changed since. `examine` runs under
    /// that job, before anything is done to QEMU.
    fn open<T>(
        libvirt: &Libvirt,
        offer: &Offer,
        copies: Option<&Copies>,
        file: &Path,
        examine: impl FnOnce(&Domain, &Process) -> Result<T, String>,
    ) -> Result<(Arc<Self>, T), Error> {
        let failed = |error: &dyn ToString| Error::failed("begin its migration", error.to_string());
        let xml = DomainXml::parse(&offer.xml).map_err(|error| failed(&error))?;
        let domain = xml.domain().map_err(|error| failed(&error))?;
        let process = find_qemu(&domain).map_err(|error| failed(&error))?.ok_or(Error::Exited)?;
        let process = Arc::new(process);
        suspension::begin(&domain, &xml).map_err(|error| failed(&error))?;
        let open = || {
            let (parameters, flags) = arguments_of(offer.stream.as_ref());
            let (mut job, now) = Job::begin(libvirt, &domain, process.clone(), &parameters, flags)?;
            let is_same = xml.is_same_machine(&DomainXml::parse(&now.xml)?)
                && job.definition(&domain)? == offer.definition
                && (offer.definition.is_some() && job.autostart(&domain)?) == offer.autostart
                && (job.state(&domain)? == State::Paused(User)) == offer.is_paused()
                && job.checkpoints(&domain)? == offer.checkpoints;
            let mirrored = match (is_same, &offer.stream) {
                (true, None) => libvirt
                    .disks_to_mirror(&mut job, (&domain, &process), copies)?
                    .map_err(cannot_carry),
                (true, Some(_)) => Ok(Vec::new()),
                (false, _) => {
                    Err(failed(&"it was changed while its destination was being prepared"))
                }
            };
            let layout = offer.stream.is_none().then(|| Layout::query(&mut job, &domain));
            Ok::<_, decant_libvirt::Error>((job, mirrored, layout.transpose()?))
        };
        let (mut job, mirrored, layout) = open().map_err(|error| failed(&error))?;
        let mirrored = mirrored?;
        let refusal = why_not(libvirt, &mut job, &domain).map_err(|error| failed(&error))?;
        refusal.map_or(Ok(()), |why| Err(failed(&why)))?;
        let examined = examine(&domain, &process).map_err(unproven)?;
        // libvirt's own migration may have left them inactive. To hand them over then aborts a QEMU before 10.0.
        if offer.is_paused() {
            activation::activate(&mut job, &domain).map_err(|error| failed(&error))?;
        }
        let (regions, small_blocks) = layout.map(|it| (it.regions, it.small_blocks)).unzip();
        let streamed = offer.stream.iter().flat_map(qemu::copied_disks);
        let copied = Vec::from_iter(mirrored.iter().map(|it| &*it.target).chain(streamed));
        let max_downtime_ms = offer.stream.as_ref().map(|_| job.max_downtime(&domain));
        let record = Record {
            name: domain.name,
            uuid: domain.uuid.to_string(),
            process: process.identity().map_err(|_| Error::Exited)?,
            regions: regions.unwrap_or_default(),
            autostart: offer.autostart,
            disk_owners: DiskOwner::of_all_but(&mut job, &xml, &copied)
                .map_err(|error| failed(&error))?,
            mirrored_disks: mirrored.len(),
            keeps_definition: false,
            stamp: None,
            stamp_to_replace: None,
            is_settled: false,
            is_defined: false,
            has_resumed: false,
            log_at_finish: None,
            max_downtime_ms: max_downtime_ms.transpose().map_err(|it| failed(&it))?,
            is_sealed: false,
            replaced_definition: None,
            proven: None,
            stays_paused: offer.is_paused(),
            is_suspended: false,
            side: Side::Source(Pause::None),
        };
        let copy = DomainCopy::create(libvirt, file, record)?;
        let saver = small_blocks.map(|blocks| Saver::track(&copy, &mut job, blocks, offer));
        let saver = saver.transpose().map_err(|error| match copy.blame("be tracked", error) {
            Error::Failed { action, reason } => Error::CannotCarry { action, reason },
            error => error,
        })?;
        // QEMU's own dirty log sees what its disks write to RAM.
        let disks = if !xml.has_disks() || copy.is_streamed() {
            Disks::None
        } else if xml.reads_disks_by_threads() {
            let vcpus =
                job.qmp(&copy.domain, "query-cpus-fast", json!({})).map_err(|it| failed(&it))?;
            Disks::Threads { vcpus: vcpu_threads(&vcpus) }
        } else {
            Disks::Drain
        };
        let is_copied = |disk: &Disk| {
            copied.contains(&&*disk.target) || offer.stream.iter().any(|it| qemu::copies(it, disk))
        };
        let sampler = Sampler::start(&copy.libvirt, &mut job, &copy.domain, is_copied)
            .map_err(|it| failed(&it))?;
        let parts = (disks, Mirror::new(mirrored), sampler);
        Ok((Self::start(copy, Some(job), saver, parts, Some(offer))?, examined))
    }
}

/// What the survey and the offer would have refused, had they seen this QEMU as it is now.
fn why_not(
    libvirt: &Libvirt,
    job: &mut Job,
    domain: &Domain,
) -> Result<Option<String>, decant_libvirt::Error> {
    let xml = job.xml(domain, XmlView::Live)?;
    Ok(veto::of_domain(job, domain, &xml)?.or(libvirt.check_no_lazy_refcounts(job, domain)?.err()))
}

fn unproven(why: String) -> Error {
    Error::failed("begin its migration", DiskError::from(why))
}

fn cannot_carry(reason: impl ToString) -> Error {
    Error::cannot_carry("begin its migration", reason)
}

/// Begin's parameters and flags for either carrier.
fn arguments_of(stream: Option<&Stream>) -> (Vec<(&str, Parameter)>, u32) {
    // The proof of the disks takes the place of libvirt's guess at which are shared.
    let engine = (Vec::new(), flags::LIVE | flags::UNSAFE);
    stream.map_or(engine, |it| (qemu::parameters(it), qemu::flags(it)))
}
