//! A source's migration job in libvirt.
//!
//! Begin is never called once the guest's disks have been handed over. Newer libvirts activate every
//! block node there, which would take the disks back from the host that runs the guest. So from the
//! pause on libvirtd itself keeps the job open, whatever becomes of the agent. A job that is lost with
//! libvirtd stays lost, and only the [resume blocker](crate::resume_blocker) then holds the copy.

use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::time::{Duration, Instant};

use decant_libvirt::{Begun, Connection, Domain, DomainXml, Error, Parameter, XmlView, flags};
use decant_vmm::{Process, job_label};
use rustix::net::{SocketAddrUnix, bind};
use serde_json::json;

use crate::guest_events::watch::Watch;
use crate::workarounds::tpm_placeholder;
use crate::{DiskOwner, Libvirt, definition, find_qemu, resume_blocker, start_blocker, suspension};

/// The flags with which a job is opened and ended.
pub const JOB: u32 = flags::LIVE | flags::CHANGE_PROTECTION;

/// How long libvirt is given to notice that a QEMU has ended.
const CLEANUP_TIMEOUT: Duration = Duration::from_secs(10);

/// The connection that has a domain's job. Dropping it before the pause cancels the job.
///
/// Closing the connection would end the job too, but only when libvirtd notices. Until then libvirt
/// refuses any other migration of the domain, such as its own after decant has declined.
pub struct Job {
    connection: Connection,
    /// Whose job a drop cancels. `None` from the pause on, since a cancel resumes the guest.
    cancels: Option<(Domain, Arc<Process>)>,
    /// Whether Begin was called on this connection.
    has_begun: bool,
    /// Hangs the job up if libvirt needs it for [an event of the guest's](crate::guest_events).
    watch: Option<Arc<Watch>>,
}

impl Job {
    /// Opens the job with which a move starts.
    pub fn begin(
        libvirt: &Libvirt,
        domain: &Domain,
        qemu: Arc<Process>,
        parameters: &[(&str, Parameter)],
        flags: u32,
    ) -> Result<(Self, Begun), Error> {
        let mut connection = connect(libvirt, domain)?;
        let begun = connection.begin_with(domain, parameters, JOB | flags)?;
        let cancels = Some((domain.clone(), qemu));
        let mut this = Self { connection, cancels, has_begun: true, watch: None };
        this.watch = Some(Watch::of_source(libvirt, domain, &this)?);
        Ok((this, begun))
    }

    /// Opens a job on a running domain that is not leaving, only to keep changes out. As an offline
    /// migration's, it is spared the checks of a live one.
    pub fn hold(libvirt: &Libvirt, domain: &Domain) -> Result<Self, Error> {
        let offline = flags::OFFLINE | flags::PERSIST_DEST | flags::UNSAFE;
        let mut connection = connect(libvirt, domain)?;
        connection.begin(domain, flags::CHANGE_PROTECTION | offline)?;
        let watch = Some(Watch::of_destination(libvirt, domain, &connection)?);
        Ok(Self { connection, cancels: None, has_begun: true, watch })
    }

    /// Takes the place of a connection that was lost. It opens no job, but can end the one that
    /// libvirtd has kept for an earlier agent. Dropping it never resumes the guest.
    ///
    /// It waits for any earlier call on the domain, so one that timed out cannot take effect later.
    pub fn begin_again(libvirt: &Libvirt, domain: &Domain) -> Result<Self, Error> {
        let mut connection = connect(libvirt, domain)?;
        connection.qmp(domain, "query-status", json!({}))?;
        Ok(Self { connection, cancels: None, has_begun: false, watch: None })
    }

    /// Whether libvirt is sure to keep others from resuming the domain.
    pub fn is_open(&self) -> bool {
        self.has_begun && !self.connection.is_closed()
    }

    /// What watches the guest under this job. Its verdict outlives the job.
    pub fn watch(&self) -> Option<&Arc<Watch>> {
        self.watch.as_ref()
    }

    /// Hangs up with no cancel, since libvirt has ended the job by itself.
    pub fn forget(mut self) {
        self.cancels = None;
    }

    /// From now on the job outlives the agent, and dropping it leaves a paused guest paused.
    pub fn keep_paused(&mut self) {
        self.watch.iter().for_each(|watch| watch.spare_job());
        if let Some((domain, _)) = self.cancels.take()
            && let Err(error) = self.connection.keep_open(&domain, &[])
        {
            tracing::warn!(vm = domain.name, %error, "its job would end with this agent");
        }
    }

    /// Ends the job, as [`Connection::confirm`] does. If the job is lost, a cancel resumes nothing,
    /// and the copy is [killed](kill_copy) in place of any other Confirm.
    pub fn confirm(&mut self, domain: &Domain, flags: u32, cancelled: bool) -> Result<(), Error> {
        self.cancels = None;
        if self.has_begun {
            return self.connection.confirm(domain, flags, cancelled);
        }
        if cancelled {
            return release_kept(&mut self.connection, domain);
        }
        match self.connection.confirm(domain, flags, false) {
            Err(error) if error.is_invalid() => {
                // Before the kill, or a `virsh start` could boot the domain again.
                if flags & flags::UNDEFINE_SOURCE != 0 && self.connection.is_persistent(domain)? {
                    start_blocker::undefine(&mut self.connection, domain)?;
                    definition::unlock(domain).map_err(failed)?;
                }
                kill_copy(&mut self.connection, domain)
            }
            confirmed => confirmed,
        }
    }
}

/// Ends a paused copy whose guest may run elsewhere, and leaves its definition.
pub fn end_old_copy(libvirt: &Libvirt, domain: &Domain) -> Result<(), Error> {
    Job::begin_again(libvirt, domain)?.confirm(domain, JOB, false)
}

/// Lets a paused copy run again, for which no move has a record.
pub fn resume_old_copy(libvirt: &Libvirt, domain: &Domain) -> Result<(), Error> {
    let mut job = Job::begin_again(libvirt, domain)?;
    resume_blocker::lower(&mut job, domain)?;
    job.confirm(domain, JOB, true)?;
    job.resume(domain)
}

/// Ends the job that libvirtd keeps for an earlier agent, if there is one, by having it let go of that
/// agent's connection. Unlike a cancelled Confirm, that cannot end someone else's job.
fn release_kept(connection: &mut Connection, domain: &Domain) -> Result<(), Error> {
    match connection.keep_open(domain, &[]) {
        // A libvirt before 9.0 has kept nothing.
        Err(Error::Refused { .. }) => Ok(()),
        outcome => outcome,
    }
}

/// Kills the domain's QEMU, which so writes nothing more to its disks.
///
/// libvirt cannot know that another host has the guest. It would delete a transient domain's TPM
/// state, and it gives the shared disks to root. The first is prevented, and the second undone.
pub fn kill_copy(connection: &mut Connection, domain: &Domain) -> Result<(), Error> {
    let Some(qemu) = find_qemu(domain).map_err(failed)? else { return Ok(()) };
    let xml = connection.xml(domain, XmlView::Live)?;
    // Storage that does not answer must not keep a stale copy alive.
    let owners = DiskOwner::of_all(connection, &DomainXml::parse(&xml)?).unwrap_or_default();
    tpm_placeholder::prepare(connection, domain, owners).map_err(failed)?;
    qemu.kill();
    let deadline = Instant::now() + CLEANUP_TIMEOUT;
    while connection.is_active(domain)? && Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(1));
    }
    tpm_placeholder::finish(connection, domain);
    Ok(())
}

fn failed(error: impl ToString) -> Error {
    Error::Monitor(error.to_string())
}

fn connect(libvirt: &Libvirt, domain: &Domain) -> Result<Connection, Error> {
    let connection = libvirt.connect()?;
    let name = format!("{}{:x}", job_label(&domain.uuid.to_string()), rand::random::<u64>());
    SocketAddrUnix::new_abstract_name(name.as_bytes())
        .and_then(|address| bind(&connection, &address))
        .map_err(|errno| Error::Disconnected(errno.into()))?;
    Ok(connection)
}

/// libvirt resumes a guest that was suspended under the job, so that one is paused again.
fn cancel(connection: &mut Connection, domain: &Domain) -> Result<(), Error> {
    let is_suspended = suspension::is_paused_under_job(domain) && !suspension::is_forced(domain);
    connection.confirm(domain, JOB, true)?;
    if is_suspended { connection.suspend(domain) } else { Ok(()) }
}

impl Drop for Job {
    fn drop(&mut self) {
        // Once QEMU has ended, the domain's job may be another client's, for a later QEMU.
        if let Some((domain, qemu)) = self.cancels.take()
            && qemu.is_alive()
            && !self.connection.is_closed()
            && !self.watch.as_ref().is_some_and(|watch| watch.has_stopped_itself())
            && let Err(error) = cancel(&mut self.connection, &domain)
        {
            tracing::warn!(vm = domain.name, %error, "cannot cancel a migration's job");
        }
        self.watch.iter().for_each(|watch| watch.stop());
        // libvirtd may hold this end of the connection too, so closing it is not enough.
        self.connection.hang_up();
    }
}

impl Deref for Job {
    type Target = Connection;

    fn deref(&self) -> &Connection {
        &self.connection
    }
}

impl DerefMut for Job {
    fn deref_mut(&mut self) -> &mut Connection {
        &mut self.connection
    }
}
