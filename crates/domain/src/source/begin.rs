//! How a domain's move begins at its source: libvirt's job, then [the description](crate::set_up) under
//! that job, and only then what is done to QEMU. A departure has no other way to get a job.

use std::path::Path;
use std::sync::Arc;

use decant_api::MigrationId;
use decant_api::stream::Stream;
use decant_libvirt::disks::Disk;
use decant_libvirt::{Begun, DomainXml, XmlView};
use decant_vmm::disks::Hashed;
use decant_vmm::qemu::vcpu_threads;
use decant_vmm::{Error, Process};
use serde_json::json;

use super::runner::{Caller, Trouble};
use super::stream::Sending;
use super::{Departure, Disks};
use crate::carrier::backends::{self, Backends};
use crate::carrier::confinement::Confinement;
use crate::carrier::qemu_log::Tracking;
use crate::carrier::saver::Saver;
use crate::carrier::{postcopy, qemu};
use crate::copy::DomainCopy;
use crate::definition::Stamp;
use crate::guest_state::state_copies;
use crate::job::{self, JOB, Job};
use crate::ledger::{Asked, Leaving, LeftDisk};
use crate::machine::source::{
    self as machine, Answer, Call, Facts, Goal, Ledger, Question, Refusal,
};
use crate::plan::Purpose;
use crate::record::{Pause, Record};
use crate::recovery::notes::enter_departure;
use crate::set_up::{Description, Findings, Request, failed};
use crate::storage::error::DiskError;
use crate::storage::files::owners::DiskOwner;
use crate::storage::images::activation;
use crate::storage::images::bitmap_storage::spares;
use crate::storage::kept::parting::Parting;
use crate::storage::kept::recordings;
use crate::storage::mirror::Mirror;
use crate::storage::network::samples::Sampler;
use crate::storage::network::source::ServerWatch;
use crate::{Libvirt, suspension, veto};

impl Departure {
    /// Opens the domain's job, and says what its destination is to hear. A failure leaves the domain as it was.
    pub fn open(
        libvirt: &Libvirt,
        request: Request<'_>,
        file: &Path,
    ) -> Result<(Arc<Self>, Description), Error> {
        let (mut connection, domain) = (libvirt.connect().map_err(failed)?, request.domain);
        let qemu = request.find_idle_qemu(&mut connection)?;
        let live = connection.xml(domain, XmlView::Live).map_err(failed)?;
        let xml = DomainXml::parse(&live).map_err(failed)?;
        let mut stream = request.stream(libvirt, &mut connection, request.destination_xml())?;
        stream
            .as_ref()
            .map(|_| recordings::remove_all(libvirt, domain))
            .transpose()
            .map_err(failed)?;
        // The job needs the stream's options, and only the examination under that job settles them, as when
        // an overlay must be copied whole. So it may take a second job.
        let mut is_first = true;
        loop {
            suspension::begin(domain, &xml).map_err(failed)?;
            let (job, begun, found, departure) = Default::default();
            let mut opening = Opening {
                libvirt,
                request,
                stream: &stream,
                qemu: &qemu,
                file,
                job,
                begun,
                found,
                departure,
            };
            let outcome = opening.run(&domain.name, Goal::Begin);
            let Opening { found, departure, .. } = opening;
            let Err(trouble) = outcome else {
                let (found, departure) = found.zip(departure).expect("the machine tracks it last");
                return Ok((departure.guarded()?, found.description));
            };
            drop(departure);
            suspension::end(domain);
            if spares::may_exist(domain) {
                _ = spares::use_up(&mut connection, domain);
            }
            match (found.map(|found| found.own.stream), trouble) {
                (Some(settled), _) if settled != stream && std::mem::take(&mut is_first) => {
                    stream = settled
                }
                (_, Trouble::Worded(error)) => return Err(error),
                // A veto says what to do about it, which libvirt's refusal does not.
                (_, trouble) => {
                    let veto = veto::of_domain(&mut connection, domain, &live).ok().flatten();
                    return Err(veto.map_or_else(|| failed(trouble), failed));
                }
            }
        }
    }

    /// Enters the move in the domain's ledger. Call it before the destination gets any of the guest.
    pub fn enter(&self, id: MigrationId, asked: Option<Asked>) -> Result<(), Error> {
        let leaving = Leaving { id: Some(id), asked, ..self.leaving.clone() };
        enter_departure(&self.copy.domain, leaving)
            .map_err(|error| Error::failed("be recorded", error))
    }

    /// Once the destination has prepared: fails if something has happened that the job cannot prevent.
    /// A reason to give way is left to the engine, which tells the destination.
    pub fn check_set_up(&self) -> Result<(), Error> {
        let is_lost = job::as_seen(self.job.lock().as_ref()) != machine::Job::Open;
        if !self.copy.is_alive() {
            return Err(failed(Refusal::Restarted));
        } else if is_lost && self.reason_to_give_way().is_none() {
            return Err(failed(Refusal::JobLost));
        }
        let confirmed = self.hashed.lock().iter().flatten().try_for_each(Hashed::confirm);
        confirmed.map_err(|why| failed(DiskError::from(why)))
    }
}

/// Makes the calls of [`Goal::Begin`], before there is a [`Departure`].
struct Opening<'a> {
    libvirt: &'a Libvirt,
    request: Request<'a>,
    stream: &'a Option<Stream>,
    qemu: &'a Process,
    file: &'a Path,
    job: Option<Job>,
    begun: Option<Begun>,
    found: Option<Findings>,
    departure: Option<Departure>,
}

impl Opening<'_> {
    fn examine(&mut self, job: &mut Job) -> Result<(), Trouble> {
        let begun = self.begun.take().expect("Begin comes first");
        let found = self.request.describe(self.libvirt, (job, self.qemu), begun, Purpose::Move)?;
        match self.found.insert(found).own.stream == *self.stream {
            true => Ok(()),
            false => Err(Refusal::Changed.into()),
        }
    }

    fn track(&mut self, job: &mut Job) -> Result<Departure, Trouble> {
        let (libvirt, domain, order) = (self.libvirt, self.request.domain, self.request.order());
        let found = self.found.as_mut().expect("it is examined first");
        let (mirrored, layout) = (std::mem::take(&mut found.mirrored), found.layout.take());
        let (offer, xml) = (&found.own, &DomainXml::parse(&found.own.xml)?);
        let why_no_postcopy = layout.as_ref().and_then(|layout| postcopy::why_barred(xml, layout));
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
            keeps_definition: order.is_some_and(|order| !order.undefines_source),
            ..Record::of_source(domain, self.qemu, Pause::None)?
        };
        let state =
            state_copies::to_be_left(libvirt, xml, offer.definition.is_some()).map_err(failed)?;
        let leaving = Leaving {
            qemu: Some(record.process.clone()),
            stamp: Some(Stamp::of(domain)?),
            autostart: record.autostart,
            keeps_definition: record.keeps_definition,
            disks: found.originals.iter().cloned().map(LeftDisk::from).collect(),
            has_own_state: !state.is_empty(),
            state,
            is_callers: found.is_callers,
            ..Leaving::default()
        };
        let mut this = Departure::new(DomainCopy::create(libvirt, self.file, record)?);
        (this.leaving, this.why_no_postcopy) = (leaving, why_no_postcopy);
        this.backends = Backends::query(job, domain, xml).map_err(failed)?;
        this.backends
            .check_working(&mut backends::monitor(job, domain), self.qemu.pid())
            .map_err(failed)?;
        if offer.stream.is_none() {
            let qemu = (self.qemu, &*this.copy.record().regions);
            let libraries = Confinement::of_host(job)?.libraries();
            let tracking = Tracking::of(libvirt.qemu_log, (job, domain), qemu, xml)?;
            let log = tracking.and_then(|how| how.open(self.qemu, libraries, xml.uses_kvm()));
            this.log = log.map_err(|why| Error::cannot_carry("be tracked", why))?;
        }
        if let Some(log) = this.log.as_ref().filter(|_| !this.backends.is_empty()) {
            let (backends, pid) = (this.backends.clone(), self.qemu.pid());
            let (libvirt, domain) = (libvirt.clone(), domain.clone());
            log.stop_only_after(move || backends.outlast_hang(&libvirt, &domain, pid));
        }
        let saver = small_blocks
            .map(|blocks| Saver::track(&this.copy, job, blocks, (offer, this.log.clone())));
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
        this.mirror = Mirror::new(mirrored, offer.outlines.clone());
        this.sending = offer.stream.clone().map(|options| Sending {
            options,
            flash: xml.writable_flash(),
            watches: None.into(),
            other_writers: None.into(),
            state: None.into(),
        });
        (this.watch, this.offered_definition) = (job.watch().cloned(), offer.definition.clone());
        if order.is_none() {
            this.parting = Parting::new(&found.description.images);
        }
        this.arrives_paused = order.is_some_and(|order| order.arrives_paused);
        this.hashed = Some(found.description.marks.take_hashed()).into();
        Ok(this)
    }

    fn make_under(&mut self, job: &mut Job, call: Call) -> Result<Answer, Trouble> {
        let (libvirt, domain) = (self.libvirt, self.request.domain);
        match call {
            Call::Ask(question) => {
                return Ok(Answer::Is(match question {
                    Question::IsExaminedQemu => self.qemu.is_alive(),
                    Question::HasStoppedItself => {
                        job.watch().is_some_and(|watch| watch.has_stopped_itself())
                    }
                    Question::IsPausedUnderJob => suspension::is_paused_under_job(domain),
                    Question::IsForced => suspension::is_forced(domain),
                    _ => unreachable!("Begin does not ask {question:?}"),
                }));
            }
            Call::Watch => job.start_watch(libvirt, domain)?,
            Call::Examine => self.examine(job)?,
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
        let offer = self.found.as_ref().map(|found| &found.own);
        let ledger = Ledger {
            pause: Pause::None,
            is_streamed: self.stream.is_some(),
            stays_paused: offer.is_some_and(|offer| offer.is_paused()),
            is_suspended: false,
            autostart: offer.is_some_and(|offer| offer.autostart),
            is_stamped: false,
            keeps_definition: false,
        };
        let (job, is_alive) = (job::as_seen(self.job.as_ref()), self.qemu.is_alive());
        Facts { ledger, job, is_alive, is_left_to_libvirt: false }
    }

    fn make(&mut self, call: Call) -> Result<Answer, Trouble> {
        let Some(mut job) = self.job.take() else {
            let (parameters, flags) = self.request.begin_arguments(self.stream.as_ref());
            let (job, begun) = Job::begin(self.libvirt, self.request.domain, &parameters, flags)?;
            (self.job, self.begun) = (Some(job), Some(begun));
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
