//! Gives libvirt the definition of a domain that arrives.
//!
//! Finish writes it, within the job that keeps every other call out. So whatever anyone then does to the
//! domain, libvirt itself keeps the definition up to date, with or without an agent. Until the move's end
//! it is only [fleeting], unless it has replaced one that this host had.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use decant_libvirt::{Connection, DomainXml};
use decant_vmm::Error;
use parking_lot::Mutex;

use super::fleeting;
use crate::copy::DomainCopy;
use crate::definition::{self, Stamp, draft_of};
use crate::metadata::Belongings;
use crate::record::{Record, Side};
use crate::recovery::away;
use crate::recovery::claim::Claim;
use crate::storage::files::own_files::OwnFiles;
use crate::workarounds::definition_probe;

pub(super) struct Definer {
    copy: Arc<DomainCopy>,
    pub belongings: Belongings,
    /// `None` once the move is concluded.
    claim: Mutex<Option<Claim>>,
}

impl Definer {
    pub fn new(copy: Arc<DomainCopy>, belongings: Belongings) -> Self {
        Self { claim: Some(Claim::new(copy.domain.uuid)).into(), copy, belongings }
    }

    /// Makes way for the definition that Finish is to write, and gives that, if the domain has one.
    pub fn before_finish(&self, connection: &mut Connection) -> Result<Option<&str>, Error> {
        let Some(offered) = &self.belongings.definition else { return Ok(None) };
        let mut replaced_definition = None;
        if Stamp::of(&self.copy.domain)? == Stamp::Absent {
            fleeting::expect(&self.copy.domain, offered).map_err(|why| {
                failed(format!("cannot write {}: {why}", draft_of(&self.copy.domain).display()))
            })?;
        } else {
            replaced_definition = self.set_aside_any_other(connection)?;
        }
        self.copy.change(|record| Record { is_defined: true, replaced_definition, ..record })?;
        Ok(Some(offered))
    }

    /// Puts the definition on the disk, as libvirt has it by now. Says why, if that cannot be done.
    /// It may be repeated. Only to take the definition back does it need a job, so it then calls `end_job`.
    pub fn keep(
        &self,
        connection: &mut Connection,
        end_job: impl FnOnce() -> Result<(), Error>,
    ) -> Result<Option<String>, Error> {
        let (domain, record) = (&self.copy.domain, self.copy.record());
        let Some(offered) = &self.belongings.definition else { return Ok(None) };
        // A guest that has ended here unresumed must not start on other variables than its own.
        let state = record.proven.map(|it| it.state).unwrap_or_default();
        let lacks_variables = !self.copy.is_alive()
            && crate::guest_state::lacks_variables(&state.variables).map_err(failed)?;
        if lacks_variables && record.side == (Side::Destination { may_have_run: false }) {
            // The start blocker goes with the definition.
            away::mark(domain.uuid).map_err(failed)?;
            return self.withdraw(connection).map(|()| None);
        }
        // Without that state the source must keep its definition, and so its TPM's.
        let refusal = match state.sync() {
            _ if lacks_variables => Some(
                "the guest was stopped before its UEFI variables were written there; copy them from \
                 the source"
                    .into(),
            ),
            Err(why) => Some(why),
            Ok(()) if record.is_defined => {
                fleeting::make_lasting(domain).err().map(|it| it.to_string())
            }
            Ok(()) => self.define_late(connection, offered)?,
        };
        if let Some(refusal) = refusal {
            let path = definition::keep_refused(domain, offered).map_err(failed)?;
            if fleeting::is_fleeting(domain) {
                end_job()?;
                fleeting::withdraw(connection, domain).map_err(failed)?;
            }
            // A copy that has failed has no record any more.
            _ = self.copy.change(|record| Record { is_defined: false, ..record });
            return Ok(Some(format!(
                "the destination could not define it ({refusal}); mend that, and run \
                 `virsh define {}` there",
                path.display()
            )));
        }
        // Someone has undefined it, and the source is about to remove its own.
        if Stamp::of(domain)? == Stamp::Absent {
            self.set_aside(offered)?;
        }
        definition::sync()?;
        definition::forget_refused(domain);
        Ok(None)
    }

    /// Takes the definition back, once the move's QEMU has ended. Any change to it is set aside.
    /// It stays only if someone has started the domain from it.
    pub fn withdraw(&self, connection: &mut Connection) -> Result<(), Error> {
        let (domain, record) = (&self.copy.domain, self.copy.record());
        if record.is_defined && connection.is_active(domain).map_err(failed)? {
            return match crate::find_qemu(domain).map_err(failed)? {
                Some(_) => fleeting::make_lasting(domain).map_err(failed),
                None => Err(failed("libvirt has yet to clear up after its QEMU")),
            };
        }
        let old = record.replaced_definition.filter(|it| it.exists());
        if fleeting::is_expected(domain) {
            self.set_aside_any_other(connection)?;
            fleeting::withdraw(connection, domain).map_err(failed)?;
        } else if let Some(offered) =
            self.belongings.definition.clone().filter(|_| record.is_defined)
        {
            let xml = old.as_ref().map_or(Ok(offered), fs::read_to_string).map_err(failed)?;
            if connection.definition(domain).map_err(failed)?.is_some_and(|now| now != xml) {
                self.set_aside_any_other(connection)?;
                connection.define(&xml).map_err(failed)?;
                definition::sync()?;
            }
            old.iter().try_for_each(fs::remove_file).map_err(failed)?;
        }
        _ = self.copy.change(|record| Record { is_defined: false, ..record });
        Ok(())
    }

    /// The move has seen to the definition.
    pub fn release(&self) {
        self.claim.lock().take();
    }

    /// For a domain that Finish has not defined, as in a move that an earlier release began. A definition
    /// that someone has written since the resume stays.
    fn define_late(&self, connection: &mut Connection, xml: &str) -> Result<Option<String>, Error> {
        let (domain, was_alive) = (&self.copy.domain, self.copy.is_alive());
        // libvirt refuses to define a transient domain that it is removing.
        if !was_alive {
            self.copy.await_cleanup()?;
        }
        let stamp = Stamp::of(domain)?;
        if stamp != Stamp::Absent && Some(stamp) != self.copy.record().stamp_to_replace {
            return self.set_aside(xml).map(|_| None);
        }
        let unwritable = definition_probe::why_unwritable(connection, domain, xml);
        if let Some(why) = unwritable.map_err(failed)? {
            return Ok(Some(why));
        }
        self.set_aside_any_other(connection)?;
        match connection.define(xml) {
            Err(refusal @ decant_libvirt::Error::Refused { .. })
                if was_alive == self.copy.is_alive() =>
            {
                return Ok(Some(refusal.to_string()));
            }
            defined => defined.map_err(failed)?,
        }
        _ = self.copy.change(|record| Record { is_defined: true, ..record });
        Ok(None)
    }

    fn is_offered(&self, xml: &str) -> bool {
        let rewritten = |xml: &str| DomainXml::parse(xml).map(|it| it.rewritten()).ok();
        self.belongings.definition.as_deref().is_some_and(|it| rewritten(it) == rewritten(xml))
    }

    /// Keeps the definition that libvirt has, unless that is the offered one. Says where.
    fn set_aside_any_other(&self, connection: &mut Connection) -> Result<Option<PathBuf>, Error> {
        let present = connection.definition(&self.copy.domain).map_err(failed)?;
        present.filter(|it| !self.is_offered(it)).map(|it| self.set_aside(&it)).transpose()
    }

    /// Keeps a definition that is to be on no host.
    fn set_aside(&self, xml: &str) -> Result<PathBuf, Error> {
        let name = format!("{}.xml", self.copy.domain.name);
        let saved = OwnFiles::of_host().save_contents(name.as_ref(), xml.as_bytes());
        let path =
            saved.map_err(|why| failed(format!("its other definition cannot be saved: {why}")))?;
        tracing::warn!(?path, "the domain had two definitions; the one that it loses is set aside");
        Ok(path)
    }
}

fn failed(error: impl ToString) -> Error {
    Error::failed("be defined", error)
}
