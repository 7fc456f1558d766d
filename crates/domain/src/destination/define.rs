//! Gives libvirt the definition of a domain that has run on its destination.
//!
//! Until then the domain is transient, and calls get in whenever no job keeps them out: round the resume,
//! and after a restart of libvirtd. Those that give a disk other images would have changed the definition
//! too. So it is written with the images that the guest has by then, and as soon as those have changed.
//! An older definition on this host is replaced as soon as the guest runs, since any edit would start from it.

use std::sync::Arc;

use decant_libvirt::{Connection, DomainXml, XmlView};
use decant_vmm::Error;
use parking_lot::Mutex;
use serde_json::json;

use crate::copy::DomainCopy;
use crate::definition::{self, Stamp};
use crate::disks::own_files::OwnFiles;
use crate::metadata::Belongings;
use crate::record::Record;
use crate::workarounds::definition_probe;

pub(super) struct Definer {
    copy: Arc<DomainCopy>,
    pub belongings: Belongings,
    /// Held while the definition is written.
    writing: Mutex<()>,
}

impl Definer {
    pub fn new(copy: Arc<DomainCopy>, belongings: Belongings) -> Self {
        Self { copy, belongings, writing: ().into() }
    }

    /// Defines the domain before its last page if this host has an older definition, or if a disk has
    /// other images by now. What fails here is tried again at the move's end.
    pub fn write_early(&self) {
        let Some(xml) = &self.belongings.definition else { return };
        let write = || {
            let mut connection = self.copy.connect(ACTION)?;
            let is_due = self.belongings.old_definition.is_some()
                || self.after_pivots(&mut connection, xml)?.is_some();
            is_due.then(|| self.write(&mut connection)).transpose()
        };
        if !self.copy.record().is_defined
            && let Err(error) = write()
        {
            tracing::debug!(vm = self.copy.domain.name, %error, "cannot define it yet");
        }
    }

    /// Writes the definition, unless someone else has written one since the resume. Says why, if libvirt
    /// refuses it. It needs no job, and may be repeated.
    pub fn write(&self, connection: &mut Connection) -> Result<Option<String>, Error> {
        let _writing = self.writing.lock();
        let (domain, record) = (&self.copy.domain, self.copy.record());
        let (Some(offered), Some(to_replace)) =
            (&self.belongings.definition, record.stamp_to_replace)
        else {
            return Ok(None);
        };
        let was_alive = self.copy.is_alive();
        // libvirt refuses to define a transient domain that it is removing.
        if !was_alive {
            self.copy.await_cleanup()?;
        }
        let pivoted = self.after_pivots(connection, offered)?;
        let xml = pivoted.as_ref().unwrap_or(offered);
        let is_wanted = [to_replace, Stamp::Absent].contains(&Stamp::of(domain)?)
            || !record.is_defined && self.had_another_than(offered)?;
        // Without that state the source must keep its definition, and so its TPM's.
        let refusal = match record.proven.map_or(Ok(()), |it| it.state.sync()) {
            Err(why) => Some(why),
            Ok(()) if is_wanted => self.define(connection, xml, was_alive)?,
            Ok(()) if record.is_defined => None,
            // The source is about to remove its own.
            Ok(()) => self.set_aside(xml).err(),
        };
        if let Some(refusal) = refusal {
            let path = definition::keep_refused(domain, xml).map_err(failed)?;
            return Ok(Some(format!(
                "the destination could not define it ({refusal}); mend that, and run \
                 `virsh define {}` there",
                path.display()
            )));
        }
        self.copy.change(|record| Record { is_defined: true, ..record })?;
        self.catch_up(connection)?;
        definition::sync()?;
        definition::forget_refused(domain);
        Ok(None)
    }

    /// Whether this host's older definition differs from the guest's. An edit of such a one must not stay,
    /// since it may name images that the guest has left behind.
    fn had_another_than(&self, offered: &str) -> Result<bool, Error> {
        let Some(old) = &self.belongings.old_definition else { return Ok(false) };
        Ok(!parse(old)?.is_same_machine(&parse(offered)?))
    }

    fn define(
        &self,
        connection: &mut Connection,
        xml: &str,
        was_alive: bool,
    ) -> Result<Option<String>, Error> {
        let unwritable = definition_probe::why_unwritable(connection, &self.copy.domain, xml);
        if let Some(why) = unwritable.map_err(failed)? {
            return Ok(Some(why));
        }
        let replaced = connection.definition(&self.copy.domain).map_err(failed)?;
        if let Some(old) = replaced
            && parse(&old)?.rewritten() != xml
            && let Err(why) = self.set_aside(&old)
        {
            return Ok(Some(why));
        }
        match connection.define(xml) {
            Ok(()) => Ok(None),
            Err(refusal @ decant_libvirt::Error::Refused { .. })
                if was_alive == self.copy.is_alive() =>
            {
                Ok(Some(refusal.to_string()))
            }
            Err(error) => Err(failed(error)),
        }
    }

    /// Takes in a call that was under way as the domain was defined, and so has missed the definition.
    /// libvirt itself sees to every later one.
    fn catch_up(&self, connection: &mut Connection) -> Result<(), Error> {
        // A command for the monitor waits for that call's job.
        let waited = || connection.qmp(&self.copy.domain, "query-status", json!({}));
        if self.while_alive(waited)?.is_none() {
            return Ok(());
        }
        let Some(xml) = connection.definition(&self.copy.domain).map_err(failed)? else {
            return Ok(());
        };
        let pivoted = self.after_pivots(connection, &xml)?;
        pivoted.map_or(Ok(()), |xml| connection.define(&xml).map_err(failed))
    }

    /// Keeps a definition that is to be on no host.
    fn set_aside(&self, xml: &str) -> Result<(), String> {
        let name = format!("{}.xml", self.copy.domain.name);
        let saved = OwnFiles::of_host().save_contents(name.as_ref(), xml.as_bytes());
        let path =
            saved.map_err(|error| format!("its other definition cannot be saved: {error}"))?;
        tracing::warn!(?path, "the domain had two definitions; the one that it loses is set aside");
        Ok(())
    }

    fn after_pivots(
        &self,
        connection: &mut Connection,
        xml: &str,
    ) -> Result<Option<String>, Error> {
        let now = self.while_alive(|| connection.xml(&self.copy.domain, XmlView::Live))?;
        let (Some(before), Some(now)) = (&self.belongings.prepared_xml, &now) else {
            return Ok(None);
        };
        Ok(parse(xml)?.after_pivots(&parse(before)?, &parse(now)?))
    }

    /// `None` if the move's QEMU has ended, since the domain's handle may mean a later one.
    fn while_alive<T>(
        &self,
        call: impl FnOnce() -> Result<T, decant_libvirt::Error>,
    ) -> Result<Option<T>, Error> {
        match self.copy.is_alive().then(call).transpose() {
            Err(_) if !self.copy.is_alive() => Ok(None),
            outcome => outcome.map_err(failed),
        }
    }
}

const ACTION: &str = "be defined";

fn parse(xml: &str) -> Result<DomainXml<'_>, Error> {
    DomainXml::parse(xml).map_err(failed)
}

fn failed(error: impl ToString) -> Error {
    Error::failed(ACTION, error)
}
