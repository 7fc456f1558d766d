//! What a source does only if [QEMU's own stream](crate::carrier::qemu) carries the domain.

use std::time::{Duration, Instant, SystemTime};

use decant_api::stream::Stream;
use decant_libvirt::{Flash, JobStats, State, cookie_statistics};
use decant_vmm::{Error, Invitation, Sent, StreamFigures, StreamSender, Vmm};
use parking_lot::{Mutex, MutexGuard};
use serde_json::json;

use super::{Departure, is_migrating_out};
use crate::carrier::confinement::Confinement;
use crate::carrier::flash::FlashWatch;
use crate::carrier::qemu;
use crate::carrier::sockets::Sockets;
use crate::inventory::open_images::ImageWatch;
use crate::job::{JOB, Job};
use crate::record::Pause;
use crate::steps::{SEND, SEND_WITH_LATE_BAR};
use crate::storage::images::bitmap_storage::NodesWithBitmaps;
use crate::storage::network::stream_watch::StreamWatch;
use crate::{read_status, resume_blocker};

/// How often a stream that is to end is looked at.
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// How long it is given to end by itself, and after each abort.
const ABORT_INTERVAL: Duration = Duration::from_secs(2);
/// After this long the attempt to resume the guest fails, which shows, and is repeated.
const ABORT_TIMEOUT: Duration = Duration::from_secs(10);

/// When libvirt is next asked to abort a stream, and when that is given up.
struct Abort {
    due: Instant,
    deadline: Instant,
}

/// What the agent that began a stream knows of it.
pub(super) struct Sending {
    options: Stream,
    /// While Perform runs.
    watches: Mutex<Option<(ImageWatch, StreamWatch)>>,
    flash: Vec<Flash>,
    /// Stands for the device state: Perform's answer, and then the flash if that has changed.
    state: Mutex<Option<Vec<u8>>>,
}

impl Sending {
    pub fn new(options: Stream, flash: Vec<Flash>) -> Self {
        Self { options, watches: None.into(), flash, state: None.into() }
    }

    pub fn connections(&self) -> u8 {
        qemu::connections(&self.options)
    }

    /// It never blocks.
    pub fn is_performing(&self) -> bool {
        self.watches.try_lock().is_none_or(|watches| watches.is_some())
    }

    pub fn take_state(&self) -> Option<Vec<u8>> {
        self.state.lock().take()
    }
}

impl Departure {
    /// Takes the job from a Perform that this agent is waiting for, by having libvirt abort that.
    pub(super) fn interrupt_perform(&self) -> Result<MutexGuard<'_, Option<Job>>, Error> {
        let mut abort = self.plan_abort();
        loop {
            if let Some(job) = self.job.try_lock_for(POLL_INTERVAL) {
                return Ok(job);
            }
            if self.copy.is_streamed() && self.pause_reached() == Pause::Asked {
                self.abort(&mut abort)?;
            }
        }
    }

    /// Perform outlives its caller, and would pause the guest at any later time.
    pub(super) fn abort_stream(&self, job: &mut Job) -> Result<(), Error> {
        // Whoever has the connection that began the job has had Perform's answer.
        if !self.copy.is_streamed() || job.is_open() {
            return Ok(());
        }
        let (domain, failed) = (&self.copy.domain, |error| self.copy.blame("resume", error));
        self.take_disks_back(job)?;
        job.confirm(domain, JOB, true).map_err(failed)?;
        let mut abort = self.plan_abort();
        while job.job(domain, false).map_err(failed)?.is_some_and(|it| it.is_outgoing_migration()) {
            self.abort(&mut abort)?;
            std::thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }

    fn plan_abort(&self) -> Abort {
        let now = Instant::now();
        Abort { due: now + ABORT_INTERVAL, deadline: now + ABORT_TIMEOUT }
    }

    /// libvirt's abort ends whatever job the domain has by then, which may be a call that was waiting.
    /// So the relay is cut instead, and only a migration that goes on regardless is aborted.
    fn abort(&self, abort: &mut Abort) -> Result<(), Error> {
        self.relay.get().inspect(|relay| relay.close());
        let now = Instant::now();
        if now > abort.deadline {
            return Err(Error::failed("resume", "libvirt has yet to abort its migration"));
        }
        if now < abort.due || !read_status(&self.copy.domain).is_ok_and(|it| is_migrating_out(&it))
        {
            return Ok(());
        }
        abort.due = now + ABORT_INTERVAL;
        self.copy.ask("resume", |connection, domain| match connection.abort_job(domain) {
            // The job has just ended.
            Err(decant_libvirt::Error::Refused { .. }) => Ok(()),
            outcome => outcome,
        })
    }

    /// A QEMU whose stream fails in the pause resumes by itself, and libvirt does not take back the
    /// leases that it gave up. Nor does it after a resume without libvirtd.
    /// Only a resume does, so this pauses the guest for one.
    pub(super) fn prepare_to_renew_leases(
        &self,
        job: &mut Job,
    ) -> Result<(), decant_libvirt::Error> {
        let may_lack_them = self.copy.is_streamed() || !job.is_open();
        let has_leases = may_lack_them && self.copy.libvirt.has_lock_manager();
        match has_leases && job.state(&self.copy.domain)? == State::Running {
            true => self.copy.watch(job.suspend(&self.copy.domain)),
            false => Ok(()),
        }
    }

    fn sending(&self) -> Result<&Sending, Error> {
        self.sending.as_ref().ok_or_else(|| Error::failed("be sent", "its move has ended"))
    }
}

impl StreamSender for Departure {
    fn send(&self, invitation: &Invitation) -> Result<Sent, Error> {
        const ACTION: &str = "be sent";
        let (sending, domain) = (self.sending()?, &self.copy.domain);
        let mut kept = self.job.lock();
        let job = kept.as_mut().filter(|job| job.is_open());
        let job = job.ok_or_else(|| self.copy.blame(ACTION, "its job in libvirt has ended"))?;
        let confinement = Confinement::of_host(job).map_err(|it| self.copy.blame(ACTION, it))?;
        let (services, process) = (qemu::services(&sending.options), self.copy.process()?);
        let sockets = Sockets::listen(services, (process, confinement), self.relay()?);
        let sockets = sockets.map_err(|error| self.copy.blame(ACTION, error))?;
        let is_late = resume_blocker::follows_stream(job, domain);
        let is_late = is_late.map_err(|error| self.copy.blame(ACTION, error))?;
        let steps = if is_late { SEND_WITH_LATE_BAR } else { SEND };
        let with_bitmaps = job.disks(domain, false).and_then(|mut sent| {
            sent.retain(|disk| qemu::copies(&sending.options, disk));
            NodesWithBitmaps::query(job, domain, &sent)
        });
        let with_bitmaps = with_bitmaps.map_err(|error| self.copy.blame(ACTION, error))?;
        let flash = FlashWatch::start(&sending.flash).map_err(|it| self.copy.blame(ACTION, it))?;
        let servers =
            StreamWatch::start(&self.copy.libvirt, (domain, process.pid()), &self.servers);
        let servers = servers.map_err(|error| self.copy.blame(ACTION, error))?;
        self.take_steps(ACTION, job, steps.before)?;
        *sending.watches.lock() = Some((ImageWatch::start(&self.copy.libvirt, domain), servers));
        // QEMU pauses the guest when it likes, and no waiting call may get in then.
        job.keep_paused();
        self.watch.iter().for_each(|watch| watch.ignore_aborts(true));
        let began = Instant::now();
        let performed = qemu::perform(job, domain, (&sending.options, &sockets), invitation);
        sending.watches.lock().take();
        let cookie = match self.copy.watch(performed) {
            Ok(cookie) => cookie,
            Err(error) => {
                // libvirt has ended the job, so a cancel could only end someone else's.
                kept.take().into_iter().for_each(Job::forget);
                return Err(self.copy.blame(ACTION, error));
            }
        };
        self.watch.iter().for_each(|watch| watch.ignore_aborts(false));
        self.take_steps(ACTION, job, steps.after)?;
        with_bitmaps.check_stored(job, domain).map_err(|error| self.copy.blame(ACTION, error))?;
        let flash = flash.map(|it| it.finish(job, &self.copy)).transpose();
        let flash = flash.map_err(|it| self.copy.blame(ACTION, it))?.unwrap_or_default();
        let statistics = cookie_statistics(&cookie);
        let paused_at = SystemTime::UNIX_EPOCH + Duration::from_millis(statistics.get("stopped"));
        let paused_for = paused_at.elapsed().ok().filter(|it| *it <= began.elapsed());
        *sending.state.lock() = Some([cookie.into(), flash].concat());
        Ok(Sent {
            figures: figures(&statistics),
            // QEMU's own figure will do if the clock has been set, or someone else paused the guest.
            paused_for: paused_for.unwrap_or(Duration::from_millis(statistics.get("downtime"))),
        })
    }

    fn poll(&self) -> Result<Option<StreamFigures>, Error> {
        if let Some(reason) = self.reason_to_give_way() {
            // libvirt ends the job with Perform, and kills a QEMU that it then cannot restart. No pause
            // will pass from now on, so nothing is committed without the blocker.
            if reason.is_guests() && self.sending()?.is_performing() {
                _ = self.with_monitor(|monitor| {
                    resume_blocker::allow_resume(monitor, &self.copy.domain)
                });
            }
            return Err(Error::failed("be sent", reason));
        }
        if let Some((images, servers)) = &*self.sending()?.watches.lock()
            && let Some(refusal) = images.refusal().or_else(|| servers.refusal())
        {
            return Err(Error::failed("hand its disks over", refusal));
        }
        // QEMU has another word for the pause of its own stream.
        if self.is_suspended()
            && self.sending()?.watches.lock().is_some()
            && self
                .qmp("be sent", "query-status", json!({}))
                .is_ok_and(|it| it["status"] == "paused")
            && let Some(_performing) = &*self.sending()?.watches.lock()
        {
            self.note_suspend()?;
        }
        // A query can fail while QEMU is busy. Perform's own answer says if the stream has.
        let job = self.with_monitor(|monitor| monitor.job(&self.copy.domain, false));
        Ok(job.ok().flatten().as_ref().map(figures))
    }
}

fn figures(job: &JobStats) -> StreamFigures {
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
