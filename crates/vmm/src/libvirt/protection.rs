//! Keeps others from changing an arrived domain until it has all its pages.
//!
//! Until then its RAM's files hold pages that are not final, which only QEMU's own mapping hides. A
//! vhost-user device that is plugged in would map the files itself, and read those. libvirt's own
//! postcopy keeps its job to the end, but Finish has ended ours. So this opens another, as if the
//! domain were about to leave.

use std::sync::{Arc, Weak};
use std::time::Duration;

use decant_libvirt::{Error, PauseReason, State};
use parking_lot::{Mutex, MutexGuard};

use super::copy::DomainCopy;
use super::job::{JOB, Job};
use super::record::Side;

/// How often the job is looked at, since it is lost with libvirtd.
const INTERVAL: Duration = Duration::from_millis(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// A job on a domain in postcopy.
#[derive(Default)]
pub struct Protection {
    job: Option<Job>,
    is_over: bool,
}

impl Protection {
    /// Opens the job once the guest runs. That is on a thread, since Begin asks QEMU, which may be
    /// waiting for a page.
    pub fn start(copy: &Arc<DomainCopy>) -> std::io::Result<Arc<Mutex<Self>>> {
        let this = Arc::new(Mutex::default());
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
        this
    }

    /// Ends the job for good.
    pub fn end(this: &Mutex<Self>, copy: &DomainCopy) {
        Self::lift(this, copy).is_over = true;
    }

    /// Says when to look again, if ever.
    fn keep(this: &Weak<Mutex<Self>>, copy: &Weak<DomainCopy>) -> Option<Duration> {
        let (this, copy) = (this.upgrade()?, copy.upgrade().filter(|copy| copy.is_alive())?);
        let mut this = Some(this.lock()).filter(|this| !this.is_over)?;
        let may_have_run = matches!(copy.side(), Side::Destination { may_have_run: true, .. });
        if !may_have_run || this.job.as_ref().is_some_and(|job| !job.is_closed()) {
            return Some(INTERVAL);
        }
        let state = copy.libvirt.connect().and_then(|mut it| it.state(&copy.domain));
        let begin = || Job::begin_again(&copy.libvirt, &copy.domain).ok();
        this.job = matches!(state, Ok(State::Running)).then(begin).flatten();
        Some(if this.job.is_some() { INTERVAL } else { RETRY_INTERVAL })
    }

    /// A cancel resumes a guest that someone has suspended under the job.
    fn cancel(job: &mut Job, copy: &DomainCopy) -> Result<(), Error> {
        let was_suspended = job.state(&copy.domain)? == State::Paused(PauseReason::Migration);
        job.confirm(&copy.domain, JOB, true)?;
        if was_suspended { job.suspend(&copy.domain) } else { Ok(()) }
    }
}
