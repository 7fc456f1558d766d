//! Keeps others from changing an arrived domain until it has all its pages.
//!
//! Until then its RAM's files hold pages that are not final, which only QEMU's own mapping hides. A
//! vhost-user device that is plugged in would map the files itself, and read those. libvirt's own
//! postcopy keeps its job to the end, but Finish has ended ours. So this opens another, as if the
//! domain were about to leave. libvirtd itself keeps that job's connection open, so it outlives the agent.
//!
//! The job [gives way](crate::guest_events) to the guest's panic or reboot, and the guest's watchdog is
//! held for as long as the job is wanted.
//!
//! No job can be open round the resume, or outlive libvirtd. A device that gets in then waits
//! in `preload/devices.c`, and holds up QEMU's other devices meanwhile.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use decant_libvirt::{Connection, Error, PauseReason, State};
use parking_lot::{Mutex, MutexGuard};

use crate::copy::DomainCopy;
use crate::guest_events::{self, watchdog::Watchdog};
use crate::job::{JOB, Job};
use crate::record::Side;

/// How often the job is looked at, since it is lost with libvirtd.
const INTERVAL: Duration = Duration::from_millis(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// For calls that libvirt answers without QEMU, and for it to notice a closed connection.
const TIMEOUT: Duration = Duration::from_secs(5);

/// Dropping it ends the job that it kept, unless this agent still has that job's connection.
struct Keeper(Connection);

impl Keeper {
    /// It takes the place of any earlier one.
    fn of(copy: &DomainCopy, jobs: &[&Connection]) -> Result<Self, Error> {
        let mut this = Self(copy.libvirt.connect()?);
        this.0.set_timeout(Some(TIMEOUT))?;
        this.0.keep_open(&copy.domain, jobs).map(|()| this)
    }
}

impl Drop for Keeper {
    fn drop(&mut self) {
        self.0.hang_up();
    }
}

/// A job on a domain in postcopy.
#[derive(Default)]
pub struct Protection {
    job: Option<Job>,
    keeper: Option<Keeper>,
    /// Whether the domain may have the job of an earlier agent.
    is_inherited: bool,
    is_over: bool,
    watchdog: Option<Arc<Mutex<Watchdog>>>,
}

impl Protection {
    /// Opens the job once the guest runs. That is on a thread, since Begin asks QEMU, which may be
    /// waiting for a page.
    pub fn start(copy: &Arc<DomainCopy>) -> std::io::Result<Arc<Mutex<Self>>> {
        let is_inherited = may_have_run(copy);
        let watchdog = Some(Watchdog::start(copy, is_inherited)?);
        let this = Self { is_inherited, watchdog, ..Self::default() };
        let this = Arc::new(Mutex::new(this));
        let (kept, copy) = (Arc::downgrade(&this), Arc::downgrade(copy));
        let thread = std::thread::Builder::new().name("protect-domain".into());
        thread.spawn(move || {
            while let Some(interval) = Self::keep(&kept, &copy) {
                std::thread::sleep(interval);
            }
        })?;
        Ok(this)
    }

    /// Ends the job, which would bar a resume. No other is opened while the result is kept.
    pub fn lift<'a>(this: &'a Mutex<Self>, copy: &DomainCopy) -> MutexGuard<'a, Self> {
        let mut this = this.lock();
        if let Some(mut job) = this.job.take().filter(|job| !job.is_closed() && copy.is_alive())
            && let Err(error) = Self::cancel(&mut job, copy)
        {
            tracing::warn!(vm = copy.domain.name, %error, "cannot cancel a migration's job");
        }
        this.keeper = None;
        this.is_inherited = this.is_inherited
            && copy.is_alive()
            && matches!(Self::end_inherited(copy), Err(Error::Disconnected(_)));
        this
    }

    /// Ends the job for good, and gives the watchdog its action back. It fails while libvirtd hangs, since a job must not be left behind.
    pub fn end(this: &Mutex<Self>, copy: &DomainCopy) -> Result<(), decant_vmm::Error> {
        let mut this = Self::lift(this, copy);
        this.is_over = true;
        if let Some(Err(error)) = this.watchdog.as_ref().map(|dog| dog.lock().release(copy))
            && copy.is_alive()
        {
            return Err(decant_vmm::Error::failed("have its watchdog back", error));
        }
        match this.is_inherited {
            true => {
                Err(decant_vmm::Error::failed("have its job ended", "libvirtd does not answer"))
            }
            false => Ok(()),
        }
    }

    /// Says when to look again, if ever.
    fn keep(this: &Weak<Mutex<Self>>, copy: &Weak<DomainCopy>) -> Option<Duration> {
        let (this, copy) = (this.upgrade()?, copy.upgrade().filter(|copy| copy.is_alive())?);
        let mut this = Some(this.lock()).filter(|this| !this.is_over)?;
        if !may_have_run(&copy) || this.job.as_ref().is_some_and(|job| !job.is_closed()) {
            return Some(INTERVAL);
        }
        // The thread of libvirt's that it has given way to must get the next turn.
        if this
            .job
            .take()
            .is_some_and(|job| job.watch().is_some_and(|watch| watch.reason().is_some()))
        {
            return Some(RETRY_INTERVAL);
        }
        let is_inherited = this.is_inherited;
        let is_wanted = copy.libvirt.connect().and_then(|mut it| {
            // Begin would only wait for the job that is there.
            let has_job = is_inherited && it.job(&copy.domain, false)?.is_some();
            let has_arrived = |state| state == State::Running || copy.is_paused_as_before(state);
            Ok(!has_job && has_arrived(it.state(&copy.domain)?))
        });
        // Its events were lost with the agent or libvirtd that had the job.
        if matches!(is_wanted, Ok(true)) || is_inherited {
            copy.follow_events();
        }
        let begin = || Job::hold(&copy.libvirt, &copy.domain).ok();
        this.job = matches!(is_wanted, Ok(true)).then(begin).flatten();
        // With no agent to give way, a job that libvirtd keeps would turn the guest's reboot into its end.
        if this.job.is_some() && guest_events::restarts_at_power_off(&copy.domain) {
            (this.keeper, this.is_inherited) = (None, false);
        } else if let Some(job) = &this.job {
            let keeper = Keeper::of(&copy, &[job]).inspect_err(|error| {
                tracing::warn!(vm = copy.domain.name, %error, "its job would end with this agent");
            });
            (this.keeper, this.is_inherited) = (keeper.ok(), false);
        }
        Some(if this.job.is_some() { INTERVAL } else { RETRY_INTERVAL })
    }

    /// Closes the earlier agent's connection. Unlike a cancel, that cannot end someone else's job.
    fn end_inherited(copy: &DomainCopy) -> Result<(), Error> {
        let (mut connection, deadline) = (copy.libvirt.connect()?, Instant::now() + TIMEOUT);
        if connection.job(&copy.domain, false)?.is_some() {
            drop(Keeper::of(copy, &[])?);
        }
        while connection.job(&copy.domain, false)?.is_some() && Instant::now() < deadline {
            std::thread::sleep(INTERVAL);
        }
        keep_suspended(&mut connection, copy)
    }

    /// A cancelled Confirm would resume a guest that someone has suspended under the job. The end of the
    /// job's connection does not.
    fn cancel(job: &mut Job, copy: &DomainCopy) -> Result<(), Error> {
        if job.watch().is_some_and(|watch| watch.has_stopped_itself()) {
            return Ok(());
        }
        if job.state(&copy.domain)? != State::Paused(PauseReason::Migration) {
            return job.confirm(&copy.domain, JOB, true);
        }
        job.hang_up();
        Self::end_inherited(copy)
    }
}

/// libvirt blames a suspend under the job on a migration, and no drain moves such a domain. Only a resume
/// and a new suspend change that. The calls that were waiting for the job come first.
fn keep_suspended(connection: &mut Connection, copy: &DomainCopy) -> Result<(), Error> {
    let domain = &copy.domain;
    let is_suspended = |connection: &mut Connection| {
        let is_paused = connection.state(domain)? == State::Paused(PauseReason::Migration);
        Ok::<_, Error>(is_paused && connection.job(domain, false)?.is_none())
    };
    if !is_suspended(connection)? {
        return Ok(());
    }
    // A guest that has panicked is not `paused` to QEMU.
    let status = connection.qmp(domain, "query-status", serde_json::json!({}))?;
    if status["status"] == "paused" && is_suspended(connection)? {
        connection.resume(domain).and_then(|()| connection.suspend(domain))?;
    }
    Ok(())
}

fn may_have_run(copy: &DomainCopy) -> bool {
    matches!(copy.side(), Side::Destination { may_have_run: true, .. })
}
