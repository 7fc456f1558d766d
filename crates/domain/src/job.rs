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

use crate::carrier::qemu_tls;
use crate::guest_events::watch::Watch;
use crate::machine::source as machine;
use crate::workarounds::tpm_placeholder;
use crate::{DiskOwner, Libvirt};

/// The flags with which a job is opened and ended.
pub const JOB: u32 = flags::LIVE | flags::CHANGE_PROTECTION;

/// How long libvirt is given to notice that a QEMU has ended.
const CLEANUP_TIMEOUT: Duration = Duration::from_secs(10);

/// The connection that has a domain's job. Dropping it ends the job once libvirtd notices, and resumes nothing.
pub struct Job {
    connection: Connection,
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
        parameters: &[(&str, Parameter)],
        flags: u32,
    ) -> Result<(Self, Begun), Error> {
        let mut connection = connect(libvirt, domain)?;
        let begun = connection.begin_with(domain, parameters, JOB | flags)?;
        Ok((Self { connection, has_begun: true, watch: None }, begun))
    }

    pub fn start_watch(&mut self, libvirt: &Libvirt, domain: &Domain) -> Result<(), Error> {
        Watch::of_source(libvirt, domain, self).map(|watch| self.watch = Some(watch))
    }

    /// Opens a job on a running domain that is not leaving, only to keep changes out. As an offline
    /// migration's, it is spared the checks of a live one.
    pub fn hold(libvirt: &Libvirt, domain: &Domain) -> Result<Self, Error> {
        let offline = flags::OFFLINE | flags::PERSIST_DEST | flags::UNSAFE;
        let mut connection = connect(libvirt, domain)?;
        connection.begin(domain, flags::CHANGE_PROTECTION | offline | qemu_tls::forced_flag())?;
        let watch = Some(Watch::of_destination(libvirt, domain, &connection)?);
        Ok(Self { connection, has_begun: true, watch })
    }

    /// Takes the place of a connection that was lost. It opens no job, but can end the one that
    /// libvirtd has kept for an earlier agent.
    ///
    /// It waits for any earlier call on the domain, so one that timed out cannot take effect later.
    pub fn rejoin(libvirt: &Libvirt, domain: &Domain) -> Result<Self, Error> {
        let mut connection = connect(libvirt, domain)?;
        connection.qmp(domain, "query-status", json!({}))?;
        Ok(Self { connection, has_begun: false, watch: None })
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
    match job.filter(|job| !job.is_closed()) {
        Some(Job { has_begun: true, .. }) => machine::Job::Open,
        Some(_) => machine::Job::Rejoined,
        None => machine::Job::Lost,
    }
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
