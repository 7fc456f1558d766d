//! What both ends have in common: a loop that looks at this host's libvirtd and takes the next step.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use decant_domain::{DomainQemu, Libvirt, workarounds::tpm_placeholder};
use decant_libvirt::{Connection, Domain, Error, State, flags};
use decant_threads::Reserved;
use serde_json::json;

use super::status::Fallback;
use crate::moving::Moving;

/// An event ends the wait sooner.
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A step that failed, and will be tried again.
pub type Trouble = Box<dyn std::error::Error + Send + Sync>;

/// This host's libvirtd, for the calls on one domain.
pub struct Local {
    pub connection: Connection,
    pub domain: Domain,
    libvirt: Libvirt,
    unlocked_files: Vec<PathBuf>,
    /// Whether libvirtd may have died in the middle of pausing or resuming the guest.
    was_interrupted: bool,
    /// Whether events may have been missed before this connection. Whoever has caught up clears it.
    pub has_missed_events: bool,
}

/// Repeats `step` on `thread` until the end is done. A step says whether it changed anything.
pub fn spawn(
    thread: Reserved,
    libvirt: &Libvirt,
    fallback: Arc<Fallback>,
    is_recovered: bool,
    mut step: impl FnMut(&mut Local) -> Result<bool, Trouble> + Send + 'static,
) {
    let libvirt = libvirt.clone();
    thread.run(move || {
        let (mut local, mut was_interrupted) = (None, is_recovered);
        let (mut last, mut logged) = (None, None);
        while !fallback.is_done() {
            let mut look = || {
                let local = match &mut local {
                    Some(local) => local,
                    None => {
                        let (mut connection, domain) =
                            (libvirt.connect()?, fallback.domain.clone());
                        connection.follow(domain.uuid);
                        connection.subscribe()?;
                        let (libvirt, unlocked_files) =
                            (libvirt.clone(), fallback.notes().unlocked_files);
                        local.insert(Local {
                            connection,
                            domain,
                            libvirt,
                            unlocked_files,
                            was_interrupted,
                            has_missed_events: was_interrupted,
                        })
                    }
                };
                if !step(local)? {
                    local.connection.wait_for_event(POLL_INTERVAL)?;
                }
                Ok::<_, Trouble>(())
            };
            let trouble = look().err().map(|trouble| trouble.to_string());
            fallback.is_stuck.store(trouble.is_some(), Ordering::Relaxed);
            // A step often fails once, when it meets a QEMU that libvirt is ending.
            if std::mem::replace(&mut last, trouble.clone()) == trouble && logged != trouble {
                logged = trouble.clone();
                let id = fallback.id();
                logged
                    .iter()
                    .for_each(|trouble| tracing::warn!(%id, trouble, "libvirt's migration waits"));
            }
            if trouble.is_none() {
                continue;
            }
            was_interrupted |= local.take_if(|it| it.connection.is_closed()).is_some();
            std::thread::sleep(POLL_INTERVAL);
        }
    });
}

impl Local {
    /// `None` if libvirt knows no such domain.
    pub fn state(&mut self) -> Result<Option<State>, Error> {
        match self.connection.state(&self.domain) {
            Err(error) if error.is_no_domain() => Ok(None),
            state => state.map(Some),
        }
    }

    /// QEMU's own run state. It waits for an incoming migration, and for a restarted libvirtd's recovery.
    pub fn run_state(&mut self) -> Result<String, Error> {
        let reply = self.connection.qmp(&self.domain, "query-status", json!({}))?;
        Ok(reply["status"].as_str().unwrap_or_default().into())
    }

    /// Resumes the guest, or shows in the migration's status why it cannot.
    pub fn resume(&mut self, fallback: &Fallback) -> Result<(), Error> {
        let resumed = match self.connection.resume(&self.domain) {
            // libvirtd died half way, and left QEMU with its leases. QEMU still checks its own locks.
            Err(error) if error.is_busy() && self.was_interrupted => {
                self.connection.qmp(&self.domain, "cont", json!({})).map(drop)
            }
            resumed => resumed,
        };
        fallback.update(|it| it.resume_error = resumed.as_ref().err().map(Error::to_string));
        resumed
    }

    /// Whether this copy would write to the other's disk as it closes it.
    pub fn must_not_close_disks(&mut self) -> Result<bool, Error> {
        match self.libvirt.stores_unlocked_bitmaps(
            &mut self.connection,
            &self.domain,
            &self.unlocked_files,
        ) {
            // It has such a disk, and cannot read it.
            Err(Error::Monitor(_)) => Ok(true),
            answer => answer,
        }
    }

    /// Ends a paused copy as a migration does: the shared disks keep their owner, and a TPM its state.
    /// The definition goes within the job, so that no start that waits for the job finds it.
    pub fn end_copy(&mut self, undefines: bool) -> Result<(), Trouble> {
        if self.must_not_close_disks()? {
            tpm_placeholder::prepare(&mut self.connection, &self.domain, Vec::new())?;
            DomainQemu::find(&self.domain)?.iter().for_each(DomainQemu::kill);
            return Ok(());
        }
        let job = flags::CHANGE_PROTECTION | flags::UNSAFE;
        let ended = match self.connection.begin(&self.domain, job) {
            // It has been made unmigratable since.
            Err(Error::Refused { .. }) => {
                tpm_placeholder::prepare(&mut self.connection, &self.domain, Vec::new())?;
                self.connection
                    .destroy(&self.domain)
                    .map(|()| tpm_placeholder::finish(&mut self.connection, &self.domain))
            }
            Err(error) => Err(error),
            Ok(_) => {
                let undefine = if undefines { flags::UNDEFINE_SOURCE } else { 0 };
                self.connection.confirm(&self.domain, job | undefine, false)
            }
        };
        Ok(ended?)
    }
}
