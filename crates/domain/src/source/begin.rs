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
use decant_vmm::disks::Marks;
use decant_vmm::qemu::vcpu_threads;
use decant_vmm::{Error, Process};
use serde_json::json;

use super::runner::{Caller, Trouble};
use super::stream::Sending;
use super::{Departure, Disks, is_migrating_out};
use crate::carrier::layout::Layout;
use crate::carrier::qemu;
use crate::carrier::saver::Saver;
use crate::copy::DomainCopy;
use crate::guest_state::state_copies;
use crate::job::{self, JOB, Job};
use crate::machine::source::{Answer, Call, Facts, Goal, Ledger, Question, Refusal};
use crate::plan::examination::Examined;
use crate::plan::premises::Premises;
use crate::plan::{DiskPlan, Order};
use crate::record::{Pause, Record};
use crate::recovery::left_behind::note_departure;
use crate::storage::error::DiskError;
use crate::storage::files::owners::DiskOwner;
use crate::storage::images::activation;
use crate::storage::marking::Purpose;
use crate::storage::mirror::Mirror;
use crate::storage::network::samples::Sampler;
use crate::storage::network::source::ServerWatch;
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
        let offer = Self::offer_by(libvirt, domain, Some(stream))?;
        // One that only the definition has would be left behind.
        for xml in offer.definition.iter().chain([&offer.xml]) {
            let xml = DomainXml::parse(xml).map_err(failed)?;
            check_no_mapped_file(&xml).map_err(cannot_carry)?;
        }
        Ok(offer)
    }

    fn offer_by(
        libvirt: &Libvirt,
        domain: &Domain,
        stream: Option<Stream>,
    ) -> Result<Offer, Error> {
        let mut connection = libvirt.connect().map_err(failed)?;
        // This Begin would wait for that job, and hold up every other call on the domain meanwhile.
        if read_status(domain).is_ok_and(|it| has_long_job(&it) && !is_migrating_out(&it)) {
            return Err(failed("libvirt has another job on it; see `virsh domjobinfo`"));
        }
        let unguarded = libvirt.check_no_lazy_refcounts(&mut connection, domain);
        unguarded.map_err(failed)?.map_err(failed)?;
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
            _ => failed(error),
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
        let (departure, premises) = Opening::open(libvirt, offer, None, Some(premises), file)?;
        let relied =
            departure.rely_on(premises.expect("they were examined again")).map_err(unproven);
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
        Opening::open(libvirt, offer, Some(copies), None, file).map(|(departure, _)| departure)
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
}

/// Makes the calls of [`Goal::Begin`], before there is a [`Departure`].
struct Opening<'a> {
    libvirt: &'a Libvirt,
    offer: &'a Offer,
    xml: DomainXml<'a>,
    copies: Option<&'a Copies>,
    file: &'a Path,
    domain: Domain,
    qemu: Process,
    premises: Option<Premises>,
    job: Option<Job>,
    /// The domain's XML as Begin has given it.
    begun: String,
    mirrored: Vec<Disk>,
    departure: Option<Departure>,
}

impl<'a> Opening<'a> {
    /// Opens the job for the domain that was offered, unless it or its `premises` have changed since.
    fn open(
        libvirt: &'a Libvirt,
        offer: &'a Offer,
        copies: Option<&'a Copies>,
        premises: Option<Premises>,
        file: &'a Path,
    ) -> Result<(Arc<Departure>, Option<Premises>), Error> {
        let xml = DomainXml::parse(&offer.xml).map_err(failed)?;
        let domain = xml.domain().map_err(failed)?;
        let qemu = find_qemu(&domain).map_err(failed)?.ok_or(Error::Exited)?;
        suspension::begin(&domain, &xml).map_err(failed)?;
        let (name, goal) = (domain.name.clone(), Goal::Begin { was_examined: premises.is_some() });
        let (job, begun, mirrored, departure) = Default::default();
        let mut this = Self {
            libvirt,
            offer,
            xml,
            copies,
            file,
            domain,
            qemu,
            premises,
            job,
            begun,
            mirrored,
            departure,
        };
        this.run(&name, goal).map_err(|trouble| match trouble {
            Trouble::Worded(error) => error,
            Trouble::Refused(Refusal::Restarted) => unproven(trouble.to_string()),
            _ => failed(trouble),
        })?;
        Ok((this.departure.expect("the machine tracks it last").guarded()?, this.premises))
    }

    fn is_as_offered(&self, job: &mut Job) -> Result<bool, decant_libvirt::Error> {
        let Self { offer, domain, .. } = self;
        Ok(self.xml.is_same_machine(&DomainXml::parse(&self.begun)?)
            && job.definition(domain)? == offer.definition
            && (offer.definition.is_some() && job.autostart(domain)?) == offer.autostart
            && (job.state(domain)? == State::Paused(User)) == offer.is_paused()
            && job.checkpoints(domain)? == offer.checkpoints)
    }

    /// Refuses what the survey and the offer would have, had they seen this QEMU as it is now.
    fn vet(&mut self, job: &mut Job) -> Result<(), Trouble> {
        let Self { libvirt, domain, qemu, copies, .. } = &*self;
        let mirrored = match self.offer.stream {
            None => libvirt.disks_to_mirror(job, (domain, qemu), *copies)?.map_err(cannot_carry)?,
            Some(_) => Vec::new(),
        };
        let xml = job.xml(domain, XmlView::Live)?;
        let refusal = veto::of_domain(job, domain, &xml)?;
        let refusal = refusal.or(libvirt.check_no_lazy_refcounts(job, domain)?.err());
        self.mirrored = mirrored;
        refusal.map_or(Ok(()), |why| Err(failed(why).into()))
    }

    fn track(&mut self, job: &mut Job) -> Result<Departure, Trouble> {
        let mirrored = std::mem::take(&mut self.mirrored);
        let Self { libvirt, offer, xml, domain, .. } = &*self;
        let layout = offer.stream.is_none().then(|| Layout::query(job, domain)).transpose()?;
        let (regions, small_blocks) =
            layout.map(|layout| (layout.regions, layout.small_blocks)).unzip();
        let streamed = offer.stream.iter().flat_map(qemu::copied_disks);
        let copied = Vec::from_iter(mirrored.iter().map(|disk| &*disk.target).chain(streamed));
        let record = Record {
            regions: regions.unwrap_or_default(),
            autostart: offer.autostart,
            max_downtime_ms: offer.stream.as_ref().map(|_| job.max_downtime(domain)).transpose()?,
            disk_owners: DiskOwner::of_all_but(job, xml, &copied).map_err(failed)?,
            mirrored_disks: mirrored.len(),
            stays_paused: offer.is_paused(),
            ..Record::of_source(domain, &self.qemu, Pause::None)?
        };
        let mut this = Departure::new(DomainCopy::create(libvirt, self.file, record)?);
        let saver = small_blocks.map(|blocks| Saver::track(&this.copy, job, blocks, offer));
        let saver = saver.transpose().map_err(|error| match this.copy.blame("be tracked", error) {
            Error::Failed { action, reason } => Error::CannotCarry { action, reason },
            error => error,
        });
        this.saver = saver?.into();
        // QEMU's own dirty log sees what its disks write to RAM.
        if !xml.has_disks() || offer.stream.is_some() {
            this.disks = Disks::None;
        } else if xml.reads_disks_by_threads() {
            let vcpus = job.qmp(domain, "query-cpus-fast", json!({}))?;
            this.disks = Disks::Threads { vcpus: vcpu_threads(&vcpus) };
        }
        let is_copied = |disk: &Disk| {
            copied.contains(&&*disk.target)
                || offer.stream.iter().any(|stream| qemu::copies(stream, disk))
        };
        let watched = Disk::all_in(&offer.xml)?;
        this.sampler = Sampler::start(libvirt, job, domain, is_copied).map_err(failed)?;
        this.servers = ServerWatch::new(libvirt, &watched, self.qemu.pid());
        this.mirror = Mirror::new(mirrored);
        this.sending = offer.stream.clone().map(|options| Sending {
            options,
            flash: xml.writable_flash(),
            watches: None.into(),
            state: None.into(),
        });
        (this.watch, this.offered_definition) = (job.watch().cloned(), offer.definition.clone());
        Ok(this)
    }

    fn make_under(&mut self, job: &mut Job, call: Call) -> Result<Answer, Trouble> {
        let (libvirt, domain) = (self.libvirt, &self.domain);
        match call {
            Call::Ask(question) => {
                return Ok(Answer::Is(match question {
                    Question::IsAsOffered => self.is_as_offered(job)?,
                    Question::IsExaminedQemu => {
                        self.premises.iter().all(|premises| premises.check_qemu(&self.qemu).is_ok())
                    }
                    Question::HasStoppedItself => {
                        job.watch().is_some_and(|watch| watch.has_stopped_itself())
                    }
                    Question::IsPausedUnderJob => suspension::is_paused_under_job(domain),
                    Question::IsForced => suspension::is_forced(domain),
                    _ => unreachable!("Begin does not ask {question:?}"),
                }));
            }
            Call::Watch => job.start_watch(libvirt, domain)?,
            Call::Vet => self.vet(job)?,
            Call::Reexamine => {
                let confirmed =
                    self.premises.take().map(|premises| premises.confirm(libvirt, domain));
                self.premises = confirmed.transpose().map_err(unproven)?;
            }
            Call::Activate => activation::activate(job, domain)?,
            Call::Track => self.departure = Some(self.track(job)?),
            Call::Cancel => job.confirm(domain, JOB, true)?,
            Call::Suspend => job.suspend(domain)?,
            Call::HangUp => job.hang_up(),
            _ => unreachable!("Begin does not call {call:?}"),
        }
        Ok(Answer::Done)
    }
}

impl Caller for Opening<'_> {
    fn facts(&self) -> Facts {
        let Offer { stream, autostart, .. } = self.offer;
        let ledger = Ledger {
            pause: Pause::None,
            is_streamed: stream.is_some(),
            stays_paused: self.offer.is_paused(),
            is_suspended: false,
            autostart: *autostart,
            is_stamped: false,
            keeps_definition: false,
        };
        let (job, is_alive) = (job::as_seen(self.job.as_ref()), self.qemu.is_alive());
        Facts { ledger, job, is_alive, is_left_to_libvirt: false }
    }

    fn make(&mut self, call: Call) -> Result<Answer, Trouble> {
        let Some(mut job) = self.job.take() else {
            let (parameters, flags) = arguments_of(self.offer.stream.as_ref());
            let (job, begun) = Job::begin(self.libvirt, &self.domain, &parameters, flags)?;
            (self.job, self.begun) = (Some(job), begun.xml);
            return Ok(Answer::Done);
        };
        let answer = self.make_under(&mut job, call);
        match &mut self.departure {
            Some(departure) => departure.job = Some(job).into(),
            None => self.job = Some(job),
        }
        answer
    }
}

fn failed(why: impl ToString) -> Error {
    Error::failed("begin its migration", why)
}

fn unproven(why: String) -> Error {
    failed(DiskError::from(why))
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
