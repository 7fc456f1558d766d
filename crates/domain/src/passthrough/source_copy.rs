//! The calls that a passage makes on its source's libvirtd.

use std::time::{Duration, Instant};

use decant_libvirt::PauseReason::{ApiError, Migration, Other};
use decant_libvirt::{Connection, Domain, DomainXml, JobStats, Lifecycle, State, XmlView};
use serde_json::json;

use super::{Autostart, Error, Here, Record};
use crate::definition::{self, Stamp};
use crate::disks::activation::activate;
use crate::disks::bitmap_storage::{NodesWithBitmaps, spares, store_again};
use crate::disks::left_behind::{note_completion, note_handover};
use crate::disks::owners::KeptOwners;
use crate::job::{JOB, Job};
use crate::workarounds::stuck_migration;
use crate::{DiskOwner, DomainQemu, Libvirt, resume_blocker, suspension};

/// How long an event may come after the state that it announces.
const EVENT_DELAY: Duration = Duration::from_secs(5);

/// A postcopy that libvirt calls failed, and that sends nothing for this long, needs its caller.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);

/// Of the jobs by which libvirt's migration copies disks.
const COPY_PREFIX: &str = "drive-";

/// Two of `virDomainPausedReason`.
const IN_POSTCOPY: i32 = 12;
const POSTCOPY_FAILED: i32 = 13;

/// A connection that follows the events of one passage's domain.
pub struct SourceCopy {
    libvirt: Libvirt,
    connection: Connection,
    domain: Domain,
    record: Record,
    /// What QEMU had sent in postcopy at the last look, and since when.
    progress: Option<(u64, Instant)>,
    /// See [`Self::has_missed_copy`].
    ended_copies: Vec<String>,
}

impl SourceCopy {
    /// Changes nothing.
    pub fn open(libvirt: &Libvirt, record: &Record) -> Result<Self, Error> {
        let (mut connection, domain) = (libvirt.connect()?, record.domain()?);
        connection.follow(domain.uuid);
        connection.subscribe()?;
        let (libvirt, record) = (libvirt.clone(), record.clone());
        Ok(Self { libvirt, connection, domain, record, progress: None, ended_copies: Vec::new() })
    }

    /// Whether events are lost from here on.
    pub fn is_closed(&self) -> bool {
        self.connection.is_closed()
    }

    /// The events that have come since the last call.
    pub fn take_events(&mut self) -> Vec<Lifecycle> {
        self.connection.take_history()
    }

    /// Waits a little for the event that says how QEMU has ended.
    pub fn await_exit(&mut self) -> Result<(), Error> {
        let deadline = Instant::now() + EVENT_DELAY;
        let is_exit = |it: &Lifecycle| matches!(it, Lifecycle::Ended | Lifecycle::Left);
        while !self.connection.history().iter().any(is_exit) && Instant::now() < deadline {
            self.connection.wait_for_event(EVENT_DELAY / 50)?;
        }
        Ok(())
    }

    /// Keeps a reboot of this host, and libvirt itself, from running a second copy.
    pub fn guard(&mut self) -> Result<(), Error> {
        let xml = self.connection.xml(&self.domain, XmlView::Live)?;
        suspension::begin(&self.domain, &DomainXml::parse(&xml)?)?;
        definition::put_aside_autostart_once(&self.domain)?;
        if self.record.autostart {
            definition::remove_autostart_link(&self.domain)?;
        }
        self.guard_disks(Here::Migrating)?;
        KeptOwners::keep(&self.record.qemu, &self.record.disk_owners)?;
        NodesWithBitmaps::query(&mut self.connection, &self.domain, &[])?;
        Ok(resume_blocker::raise(&mut self.connection, &self.domain)?)
    }

    /// What the domain's job has sent, if that is an outgoing migration. It waits for no job.
    pub fn sent_bytes(&mut self) -> Result<Option<u64>, Error> {
        let job = self.connection.job(&self.domain, false)?;
        Ok(job.filter(JobStats::is_outgoing_migration).map(|it| it.get("data_processed")))
    }

    /// libvirt can miss the end of one disk's copy while it sees to another's that was cancelled or has
    /// failed, and then waits until an abort wakes it. Call this every few seconds.
    pub fn wake_failed_migration(&mut self) -> Result<(), Error> {
        if self.connection.is_migration_aborted(&self.domain)? || self.has_missed_copy()? {
            self.connection.abort_job(&self.domain)?;
        }
        Ok(())
    }

    /// Whether a copy had ended at the last call already. libvirt dismisses one as soon as it notices
    /// that, and lets QEMU finish the migration only then.
    fn has_missed_copy(&mut self) -> Result<bool, Error> {
        let earlier = std::mem::take(&mut self.ended_copies);
        if !self.record.copies_disks || self.sent_bytes()?.is_none() {
            return Ok(false);
        }
        let jobs = self.connection.qmp(&self.domain, "query-jobs", json!({}))?;
        let jobs = jobs.as_array().into_iter().flatten();
        let ended = jobs.filter(|it| it["type"] == "mirror" && it["status"] == "concluded");
        let ids = ended.filter_map(|it| it["id"].as_str()).filter(|it| it.starts_with(COPY_PREFIX));
        self.ended_copies = ids.map(String::from).collect();
        Ok(self.ended_copies.iter().any(|it| earlier.contains(it)))
    }

    /// Whether someone other than the migration's caller has suspended the guest, which QEMU still sends.
    pub fn is_suspended(&mut self) -> Result<bool, Error> {
        let Self { record, domain, .. } = self;
        // In this order, since QEMU also calls a guest paused once its migration has failed.
        Ok(record.is_live
            && record.was_running
            && suspension::is_paused_under_job(domain)
            && !suspension::is_forced(domain)
            && self.status("query-status")? == "paused"
            && self.status("query-migrate")? == "active")
    }

    /// Aborts the migration, unless it is too late for that.
    pub fn abort(&mut self) {
        _ = self.connection.abort_job(&self.domain);
    }

    /// Pauses a guest that libvirt has resumed as it aborted its migration.
    pub fn suspend_again(&mut self) -> Result<(), Error> {
        Ok(self.connection.suspend(&self.domain)?)
    }

    /// What libvirt and QEMU say of the copy.
    pub fn look(&mut self) -> Result<Here, Error> {
        let state = match self.connection.state(&self.domain) {
            Err(error) if error.is_no_domain() => None,
            state => Some(state?),
        };
        let later = DomainQemu::find(&self.domain)?.filter(|it| it.identity != self.record.qemu);
        Ok(match (state, later) {
            (_, Some(later)) if later.is_incoming => Here::Replaced,
            (_, Some(_)) => Here::Restarted,
            // Confirm has removed the definition.
            (None, _) if self.record.undefines && self.record.stamp != Stamp::Absent => {
                Here::Migrated
            }
            (Some(State::ShutOff { has_migrated: true }), _) => Here::Migrated,
            (None | Some(State::ShutOff { .. }), _) => Here::Ended,
            (Some(State::Paused(Other(IN_POSTCOPY))), _) => Here::Postcopy,
            (Some(State::Paused(Other(POSTCOPY_FAILED))), _) if self.goes_on()? => Here::Postcopy,
            (Some(State::Paused(Other(POSTCOPY_FAILED))), _) => Here::PostcopyPaused,
            _ if self.sent_bytes()?.is_some() => Here::Migrating,
            _ if self.is_sent()? => Here::Sent,
            (Some(State::Paused(Migration | ApiError)), _) => Here::Interrupted,
            _ => Here::Intact,
        })
    }

    /// What libvirtd tells whoever asks.
    pub fn autostart(&mut self) -> Result<Autostart, Error> {
        let Self { connection, domain, .. } = self;
        let said =
            connection.is_persistent(domain).and_then(|it| Ok((it, connection.autostart(domain)?)));
        match said {
            Ok((true, true)) => Ok(Autostart::On),
            Ok((true, false)) => Ok(Autostart::Off),
            Err(error) if !error.is_no_domain() => Err(error.into()),
            _ => Ok(Autostart::Undefined),
        }
    }

    fn status(&mut self, command: &str) -> Result<String, Error> {
        let reply = self.connection.qmp(&self.domain, command, json!({}))?;
        Ok(reply["status"].as_str().unwrap_or_default().to_owned())
    }

    /// libvirt also calls a postcopy failed that has only lost a libvirtd, and that QEMU sees through.
    fn goes_on(&mut self) -> Result<bool, Error> {
        let migration = self.connection.qmp(&self.domain, "query-migrate", json!({}))?;
        let sent = migration["ram"]["transferred"].as_u64().unwrap_or(0);
        self.progress.take_if(|it| it.0 != sent);
        let (_, since) = self.progress.get_or_insert((sent, Instant::now()));
        Ok(matches!(migration["status"].as_str(), Some("postcopy-active" | "completed"))
            && since.elapsed() < STALL_TIMEOUT)
    }

    fn is_sent(&mut self) -> Result<bool, Error> {
        match &*self.status("query-status")? {
            // libvirt has missed the start of this postcopy, and so will never recover it.
            "finish-migrate" if self.status("query-migrate")? == "postcopy-paused" => Ok(true),
            "finish-migrate" => {
                let has_failed = stuck_migration::is_stuck(&mut self.connection, &self.domain)?;
                if has_failed { Ok(false) } else { Err(Error::StillSending) }
            }
            "postmigrate" => Ok(true),
            // A reset turns `postmigrate` into this, but a domain that was started paused has it too.
            "prelaunch" => Ok(self.status("query-migrate")? == "completed"),
            _ => Ok(false),
        }
    }

    /// Keeps the domain from starting here on the disks that were copied, or as a second copy.
    /// libvirt may hand the guest over at any moment of its job.
    pub fn guard_disks(&self, here: Here) -> Result<(), Error> {
        if matches!(here, Here::Migrating | Here::Postcopy | Here::PostcopyPaused | Here::Sent) {
            note_handover(&self.domain, true)?;
        }
        Ok(())
    }

    /// Undoes [`Self::guard_disks`].
    pub fn put_back_disks(&self) -> Result<(), Error> {
        Ok(self.libvirt.put_back_disks(&self.domain)?)
    }

    /// Undoes both guards, and resumes a guest that the migration has paused.
    pub fn keep(&mut self, here: Here, owes_autostart: bool) -> Result<(), Error> {
        let Self { libvirt, connection, domain, record, .. } = self;
        libvirt.put_back_disks(domain)?;
        definition::put_back_autostart_once(domain)?;
        if owes_autostart {
            definition::set_autostart(connection, domain, true)?;
        }
        if !here.is_resumable() {
            return Ok(());
        }
        DiskOwner::restore_all(&record.disk_owners);
        if here == Here::Sent {
            spares::mark_all_dirty(libvirt, domain)?;
        }
        resume_blocker::lower(connection, domain)?;
        stuck_migration::release(connection, domain, record.was_running)?;
        let is_ours = |reason| matches!(reason, Migration | ApiError) || here == Here::Sent;
        if matches!(connection.state(domain)?, State::Paused(why) if is_ours(why) && record.was_running)
        {
            connection.resume(domain)?;
        }
        if spares::may_exist(domain) {
            activate(connection, domain)?;
            spares::use_up(connection, domain)?;
        }
        if let Some(limit) = record.max_downtime_ms {
            connection.set_max_downtime(domain, limit)?;
        }
        Ok(store_again(connection, domain)?)
    }

    /// Ends the sent copy, whose guest is known to be elsewhere or not.
    pub fn end(&mut self, is_elsewhere: bool) -> Result<(), Error> {
        let Self { libvirt, domain, .. } = self;
        if is_elsewhere {
            note_completion(domain);
        }
        Ok(Job::begin_again(libvirt, domain)?.confirm(domain, JOB, false)?)
    }

    /// Takes autostart from the definition of a guest that has left, and removes that if it `is_replaced`.
    ///
    /// One with the same text may have come back with the guest, and be its only one by now. So unless it
    /// `is_spare`, only the very file that the call found is removed.
    pub fn retire_definition(&mut self, is_replaced: bool, is_spare: bool) -> Result<(), Error> {
        let latest = self.latest_stamp()?;
        let Self { connection, domain, record, .. } = self;
        DiskOwner::restore_all(&record.disk_owners);
        note_completion(domain);
        if record.autostart && definition::is_unchanged(domain, Some(latest))? {
            definition::set_autostart(connection, domain, false)?;
        }
        if is_replaced {
            let stamp = if is_spare { latest } else { record.stamp };
            definition::undefine_inactive(connection, domain, Some(stamp))?;
        }
        // The start blocker would keep the caller from undefining the domain.
        self.libvirt.tidy_disks();
        Ok(())
    }

    /// Of the last writing of the definition that the call found. See [`Record::digest`].
    fn latest_stamp(&mut self) -> Result<Stamp, Error> {
        let Self { connection, domain, record, .. } = self;
        let now = Stamp::of(domain)?;
        let is_same =
            record.digest.is_some() && definition::digest(connection, domain)? == record.digest;
        Ok(if is_same { now } else { record.stamp })
    }
}
