//! What a source does only if [QEMU's own stream](crate::carrier::qemu) carries the domain.

use std::time::{Duration, Instant, SystemTime};

use decant_libvirt::{
    Connection, Domain, DomainXml, Flash, JobStats, XmlView, cookie_statistics, with_bitmaps_of,
};
use decant_vmm::{Error, Invitation, Sent, StreamFigures};
use parking_lot::Mutex;
use serde_json::json;

use super::Departure;
use crate::carrier::confinement::Confinement;
use crate::carrier::flash::FlashWatch;
use crate::carrier::qemu_log::Drain;
use crate::carrier::sockets::Sockets;
use crate::carrier::{qemu, qemu_tls};
use crate::copy::DomainCopy;
use crate::inventory::open_images::ImageWatch;
use crate::read_status;
use crate::storage::images::bitmap_storage::NodesWithBitmaps;
use crate::storage::mirror::other_writers::OtherWriters;
use crate::storage::network::stream_watch::StreamWatch;

const ACTION: &str = "be sent";
const COPY_ACTION: &str = "copy its disks";

/// How long a QEMU that has sent its guest is given to say so.
const FINISH_TIMEOUT: Duration = Duration::from_secs(5);
/// How often a stream that is to end is looked at.
const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// How long it is given to end by itself, and after each abort.
const ABORT_INTERVAL: Duration = Duration::from_secs(2);
/// After this long the attempt to resume the guest fails, which shows, and is repeated.
const ABORT_TIMEOUT: Duration = Duration::from_secs(10);

/// What the agent that began a stream knows of it.
pub(super) struct Sending {
    pub options: decant_api::stream::Stream,
    pub flash: Vec<Flash>,
    /// While Perform runs.
    pub watches: Mutex<Option<(ImageWatch, StreamWatch)>>,
    /// Of the disks that it copies.
    pub other_writers: Mutex<Option<OtherWriters>>,
    /// Stands for the device state: Perform's answer, and then the flash if that has changed.
    pub state: Mutex<Option<Vec<u8>>>,
}

impl Sending {
    pub fn check_other_writers(&self, copy: &DomainCopy) -> Result<(), Error> {
        let checked = self.other_writers.lock().iter_mut().try_for_each(OtherWriters::check);
        checked.map_err(|why| copy.blame(COPY_ACTION, why))
    }
}

/// One run of the stream.
pub(super) struct Stream {
    sockets: Sockets,
    /// The targets of the disks that it copies.
    copied: Vec<String>,
    with_bitmaps: NodesWithBitmaps,
    flash: Option<FlashWatch>,
    servers: Option<StreamWatch>,
    _drain: Option<Drain>,
    began: Instant,
    cookie: String,
}

/// QEMU reports that its stream has completed, and only then leaves the state `finish-migrate`. Any failure
/// here shows in the next call.
fn await_finish(job: &mut Connection, domain: &Domain) {
    let deadline = Instant::now() + FINISH_TIMEOUT;
    while job
        .qmp(domain, "query-status", json!({}))
        .is_ok_and(|reply| reply["status"] == "finish-migrate")
        && Instant::now() < deadline
    {
        std::thread::sleep(Duration::from_millis(1));
    }
}

impl Stream {
    pub fn ready(departure: &Departure, job: &mut Connection) -> Result<Self, Error> {
        let (sending, copy) = (departure.sending()?, &departure.copy);
        let (domain, process) = (&copy.domain, copy.process()?);
        let failed = |why: &dyn ToString| copy.blame(ACTION, why.to_string());
        let confinement = Confinement::of_host(job).map_err(|why| failed(&why))?;
        let services = qemu::services(&sending.options);
        let sockets = Sockets::listen(services, (process, confinement), &**departure.relay()?);
        let sockets = sockets.map_err(|why| failed(&why))?;
        let mut sent = job.disks(domain, false).map_err(|why| failed(&why))?;
        sent.retain(|disk| qemu::copies(&sending.options, disk));
        if !sent.is_empty() {
            let watch = OtherWriters::watch(job, process, &sent, &departure.hashed_files());
            *sending.other_writers.lock() = watch;
            sending.check_other_writers(copy)?;
        }
        let with_bitmaps =
            NodesWithBitmaps::query(job, domain, &sent).map_err(|why| failed(&why))?;
        let flash = FlashWatch::start(&sending.flash).map_err(|why| failed(&why))?;
        let servers =
            StreamWatch::start(&copy.libvirt, (domain, process.pid()), &departure.servers);
        let servers = Some(servers.map_err(|why| failed(&why))?);
        let mut drain = None;
        if departure.backends.has_storage() {
            let xml = job.xml(domain, XmlView::Live).map_err(|why| failed(&why))?;
            let xml = DomainXml::parse(&xml).map_err(|why| failed(&why))?;
            let warn = |why: &String| {
                tracing::warn!(vm = domain.name, why, "the pause cannot wait for its backends")
            };
            drain =
                Drain::start(&copy.libvirt, (process, confinement), &xml).inspect_err(warn).ok();
        }
        Ok(Self {
            _drain: drain,
            sockets,
            copied: sent.into_iter().map(|disk| disk.target).collect(),
            with_bitmaps,
            flash,
            servers,
            began: Instant::now(),
            cookie: String::new(),
        })
    }

    pub fn perform(
        &mut self,
        departure: &Departure,
        job: &mut Connection,
        invitation: &Invitation,
    ) -> Result<(), Error> {
        let (sending, copy) = (departure.sending()?, &departure.copy);
        let tls_name = qemu_tls::server_name_in(&invitation.cookie);
        if tls_name.is_some() {
            let allowed = self.sockets.allow_tls(copy.process()?.pid());
            allowed.map_err(|why| copy.blame(ACTION, why))?;
        }
        // QEMU would not store the bitmaps that it has begun to send, if the domain shut down meanwhile.
        let cookie =
            with_bitmaps_of(&invitation.cookie, |target| self.copied.iter().any(|it| it == target));
        let invitation = &Invitation { cookie: cookie.map_err(|why| copy.blame(ACTION, why))? };
        let images = ImageWatch::start(&copy.libvirt, &copy.domain);
        *sending.watches.lock() = Some(images).zip(self.servers.take());
        departure.watch.iter().for_each(|watch| watch.ignore_aborts(true));
        self.began = Instant::now();
        let performed = qemu::perform(
            job,
            &copy.domain,
            (&sending.options, &self.sockets),
            (invitation, tls_name.as_deref()),
        );
        sending.watches.lock().take();
        self.cookie = copy.watch(performed).map_err(|why| copy.blame(ACTION, why))?;
        departure.watch.iter().for_each(|watch| watch.ignore_aborts(false));
        await_finish(job, &copy.domain);
        Ok(())
    }

    pub fn collect(self, departure: &Departure, job: &mut Connection) -> Result<Sent, Error> {
        let copy = &departure.copy;
        let other_writers = departure.sending()?.other_writers.lock().take();
        let checked = other_writers.iter().try_for_each(OtherWriters::check_last);
        checked.map_err(|why| copy.blame(COPY_ACTION, why))?;
        self.with_bitmaps.check_stored(job, &copy.domain).map_err(|why| copy.blame(ACTION, why))?;
        let flash = self.flash.map(|flash| flash.finish(job, copy)).transpose();
        let flash = flash.map_err(|why| copy.blame(ACTION, why))?.unwrap_or_default();
        let statistics = cookie_statistics(&self.cookie);
        let paused_at = SystemTime::UNIX_EPOCH + Duration::from_millis(statistics.get("stopped"));
        let paused_for = paused_at.elapsed().ok().filter(|time| *time <= self.began.elapsed());
        *departure.sending()?.state.lock() = Some([self.cookie.into(), flash].concat());
        Ok(Sent {
            figures: figures(&statistics),
            // QEMU's own figure will do if the clock has been set, or someone else paused the guest.
            paused_for: paused_for.unwrap_or(Duration::from_millis(statistics.get("downtime"))),
        })
    }
}

/// When libvirt is next asked to abort a stream, and when that is given up.
pub(super) struct Abort {
    due: Instant,
    deadline: Instant,
}

impl Abort {
    pub fn plan() -> Self {
        let now = Instant::now();
        Self { due: now + ABORT_INTERVAL, deadline: now + ABORT_TIMEOUT }
    }

    /// libvirt's abort ends whatever job the domain has by then, which may be a call that was waiting.
    /// So the relay is cut instead, and only a migration that goes on regardless is aborted.
    pub fn go_on(&mut self, Departure { copy, relay, .. }: &Departure) -> Result<(), Error> {
        relay.get().inspect(|relay| relay.close());
        let now = Instant::now();
        if now > self.deadline {
            return Err(Error::failed("resume", "libvirt has yet to abort its migration"));
        }
        if now < self.due || !read_status(&copy.domain).is_ok_and(|status| status.is_outgoing()) {
            std::thread::sleep(POLL_INTERVAL);
            return Ok(());
        }
        self.due = now + ABORT_INTERVAL;
        copy.ask("resume", |connection, domain| match connection.abort_job(domain) {
            // The job has just ended.
            Err(decant_libvirt::Error::Refused { .. }) => Ok(()),
            outcome => outcome,
        })
    }
}

pub(super) fn figures(job: &JobStats) -> StreamFigures {
    let of_both =
        |name: &str| job.get(&format!("memory_{name}")) + job.get(&format!("disk_{name}"));
    StreamFigures {
        sent: of_both("processed"),
        remaining: of_both("remaining"),
        total: of_both("total"),
        zero_pages: job.get("memory_constant"),
        transfer_rate: of_both("bps"),
        dirty_rate: job.get("memory_dirty_rate").saturating_mul(job.get("memory_page_size")),
        throttle_percent: job.get("auto_converge_throttle").min(99) as u8,
    }
}
