//! A source's migration job in libvirt.

use std::ops::{Deref, DerefMut};

use decant_vmm::job_label;
use std::sync::Arc;

use decant_libvirt::{Begun, Connection, Domain, Error, flags};
use rustix::net::{SocketAddrUnix, bind};

use crate::Libvirt;
use decant_vmm::Process;

/// The flags with which a job is opened and ended.
pub const JOB: u32 = flags::LIVE | flags::CHANGE_PROTECTION;

/// The flags with which a job is opened in place of one that was lost. The disks were checked at the
/// start, and only for an offline migration does libvirt pass over [the bar](crate::resume_blocker).
pub const JOB_AGAIN: u32 =
    flags::CHANGE_PROTECTION | flags::UNSAFE | flags::OFFLINE | flags::PERSIST_DEST;

/// The connection that has a domain's job. Dropping it before the pause cancels the job.
///
/// Closing the connection would end the job too, but only when libvirtd notices. Until then libvirt
/// refuses any other migration of the domain, such as its own after decant has declined.
pub struct Job {
    connection: Connection,
    /// Whose job a drop cancels. `None` from the pause on, since a cancel resumes the guest.
    cancels: Option<(Domain, Arc<Process>)>,
}

impl Job {
    /// Opens the job with which a move starts.
    pub fn begin(
        libvirt: &Libvirt,
        domain: &Domain,
        qemu: Arc<Process>,
    ) -> Result<(Self, Begun), Error> {
        let mut connection = connect(libvirt, domain)?;
        let begun = connection.begin(domain, JOB)?;
        Ok((Self { connection, cancels: Some((domain.clone(), qemu)) }, begun))
    }

    /// Opens a job in place of one that was lost. Dropping it never resumes the guest.
    pub fn begin_again(libvirt: &Libvirt, domain: &Domain) -> Result<Self, Error> {
        let mut connection = connect(libvirt, domain)?;
        connection.begin(domain, JOB_AGAIN)?;
        Ok(Self { connection, cancels: None })
    }

    /// From now on, dropping the job leaves a paused guest paused.
    pub fn keep_paused(&mut self) {
        self.cancels = None;
    }

    /// Ends the job, as [`Connection::confirm`] does.
    pub fn confirm(&mut self, domain: &Domain, flags: u32, cancelled: bool) -> Result<(), Error> {
        self.cancels = None;
        self.connection.confirm(domain, flags, cancelled)
    }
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
        // Once QEMU has ended, the domain's job may be another client's, for a later QEMU.
        if let Some((domain, qemu)) = self.cancels.take()
            && qemu.is_alive()
            && !self.connection.is_closed()
            && let Err(error) = self.connection.confirm(&domain, JOB, true)
        {
            tracing::warn!(vm = domain.name, %error, "cannot cancel a migration's job");
        }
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
