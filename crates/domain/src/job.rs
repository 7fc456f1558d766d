//! A source's migration job in libvirt.
//!
//! From the pause on libvirtd itself keeps the job open, whatever becomes of the agent. A job that is lost with
//! libvirtd is opened again, unless [Begin would take the disks back](begin_activates) from the host that runs
//! the guest. Only the [resume blocker](crate::resume_blocker) then holds the copy.

use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::time::{Duration, Instant};

use decant_libvirt::{Begun, Connection, Domain, DomainXml, Error, Parameter, XmlView, flags};
use decant_vmm::{Process, job_label};
use rustix::net::{SocketAddrUnix, bind};
use serde_json::json;

use crate::carrier::qemu_tls;
use crate::guest_events::watch::Watch;
use crate::machine::source as machine;
use crate::storage::images::activation;
use crate::workarounds::{begin_activates, tpm_placeholder};
use crate::{DiskOwner, Libvirt, read_status};

/// The flags with which a job is opened and ended.
pub const JOB: u32 = flags::LIVE | flags::CHANGE_PROTECTION;

/// How long libvirt is given to notice that a QEMU has ended.
const CLEANUP_TIMEOUT: Duration = Duration::from_secs(10);

/// How long a job that could not be opened again is left alone.
const REOPEN_INTERVAL: Duration = Duration::from_millis(200);

/// The connection that has a domain's job. Dropping it ends the job once libvirtd notices, and resumes nothing.
pub struct Job {
    connection: Connection,
    /// What this connection is, while it is open.
    kind: machine::Job,
    /// When [`Self::may_reopen`] last looked at libvirtd.
    looked_at: Option<Instant>,
    /// Hangs the job up if libvirt needs it for [an event of the guest's](crate::guest_events).
    watch: Option<Arc<Watch>>,
}

impl Job {
    /// Opens the job with which a move starts.
    pub fn begin(
        libvirt: &Libvirt,
        domain: &Domain,
        parameters: &[(&str, Parameter)],
        flags: u32,
    ) -> Result<(Self, Begun), Error> {
        let mut connection = connect(libvirt, domain)?;
        let begun = connection.begin_with(domain, parameters, JOB | flags)?;
        Ok((Self { connection, kind: machine::Job::Open, looked_at: None, watch: None }, begun))
    }

    pub fn start_watch(&mut self, libvirt: &Libvirt, domain: &Domain) -> Result<(), Error> {
        Watch::of_source(libvirt, domain, self).map(|watch| self.watch = Some(watch))
    }

    /// Opens a job on a running domain that is not leaving, only to keep changes out. As an offline
    /// migration's, it is spared the checks of a live one.
    pub fn hold(libvirt: &Libvirt, domain: &Domain) -> Result<Self, Error> {
        let mut connection = connect(libvirt, domain)?;
        begin_offline(&mut connection, domain)?;
        let watch = Some(Watch::of_destination(libvirt, domain, &connection)?);
        Ok(Self { connection, kind: machine::Job::Open, looked_at: None, watch })
    }

    /// Takes the place of a connection that was lost. It opens no job, but can end the one that
    /// libvirtd has kept for an earlier agent.
    ///
    /// It waits for any earlier call on the domain, so one that timed out cannot take effect later.
    pub fn rejoin(libvirt: &Libvirt, domain: &Domain) -> Result<Self, Error> {
        let mut connection = connect(libvirt, domain)?;
        connection.qmp(domain, "query-status", json!({}))?;
        Ok(Self { connection, kind: machine::Job::Rejoined, looked_at: None, watch: None })
    }

    /// Whether the domain has no job, and may be given one though its disks are handed over.
    pub fn may_reopen(&mut self, domain: &Domain) -> Result<bool, Error> {
        if self.looked_at.is_some_and(|then| then.elapsed() < REOPEN_INTERVAL)
            || read_status(domain).is_ok_and(|status| status.job.is_some())
        {
            return Ok(false);
        }
        self.looked_at = Some(Instant::now());
        // A QEMU that may abort is also too old for libvirt's command.
        let is_harmless = activation::may_abort(self, domain)? || begin_activates::is_ruled_out();
        // The connection is still to the libvirtd that was looked at, if this answers.
        Ok(is_harmless && self.connection.job(domain, false)?.is_none())
    }

    /// Makes a [rejoined](Self::rejoin) connection keep changes out, also once the agent has died.
    pub fn reopen(&mut self, domain: &Domain) -> Result<(), Error> {
        begin_offline(&mut self.connection, domain)?;
        self.kind = machine::Job::Reopened;
        self.keep(domain);
        Ok(())
    }

    /// What watches the guest under this job. Its verdict outlives the job.
    pub fn watch(&self) -> Option<&Arc<Watch>> {
        self.watch.as_ref()
    }

    /// From now on the job outlives the agent.
    pub fn keep(&mut self, domain: &Domain) {
        self.watch.iter().for_each(|watch| watch.spare_job());
        if let Err(error) = self.connection.keep_open(domain, &[]) {
            tracing::warn!(vm = domain.name, %error, "its job would end with this agent");
        }
    }
}

pub(crate) fn as_seen(job: Option<&Job>) -> machine::Job {
    job.filter(|job| !job.is_closed()).map_or(machine::Job::Lost, |job| job.kind)
}

/// Ends the job that libvirtd keeps for an earlier agent, if there is one, by having it let go of that
/// agent's connection. Unlike a cancelled Confirm, that cannot end someone else's job.
pub fn release_kept(connection: &mut Connection, domain: &Domain) -> Result<(), Error> {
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
pub fn kill_copy(
    connection: &mut Connection,
    domain: &Domain,
    qemu: &Process,
) -> Result<(), Error> {
    let xml = connection.xml(domain, XmlView::Live)?;
    // Storage that does not answer must not keep a stale copy alive.
    let owners = DiskOwner::of_all(connection, &DomainXml::parse(&xml)?).unwrap_or_default();
    tpm_placeholder::prepare(connection, domain, owners)
        .map_err(|why| Error::Monitor(why.to_string()))?;
    let deadline = Instant::now() + CLEANUP_TIMEOUT + qemu.time_to_exit();
    qemu.kill();
    while connection.is_active(domain)? && Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(1));
    }
    tpm_placeholder::finish(connection, domain);
    Ok(())
}

fn begin_offline(connection: &mut Connection, domain: &Domain) -> Result<(), Error> {
    let offline = flags::OFFLINE | flags::PERSIST_DEST | flags::UNSAFE;
    connection.begin(domain, flags::CHANGE_PROTECTION | offline | qemu_tls::forced_flag()).map(drop)
}

fn connect(libvirt: &Libvirt, domain: &Domain) -> Result<Connection, Error> {
    let connection = libvirt.connect()?;
    let name = format!("{}{:x}", job_label(&domain.uuid.to_string()), rand::random::<u64>());
    SocketAddrUnix::new_abstract_name(name.as_bytes())
        .and_then(|address| bind(&connection, &address))
        .map_err(|errno| Error::Disconnected(errno.into()))?;
    Ok(connection)
}

impl Drop for Job {
    fn drop(&mut self) {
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
