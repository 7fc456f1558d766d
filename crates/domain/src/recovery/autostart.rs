//! Acts on a controller's word about [an autostart that waits](crate::held_autostarts).

use std::fs;

use decant_libvirt::{Connection, Domain};

use super::notes::append_between_passes;
use crate::durable::unless_missing;
use crate::held_autostarts::note_of;
use crate::ledger::{Entry, Leaving, Stage};
use crate::{Libvirt, definition};

impl Libvirt {
    /// Makes the start that was held back, unless the guest `is_elsewhere`: this host then bars it, as any
    /// guest that has left. Like libvirt, it tries a start only once.
    pub fn settle_autostart(
        &self,
        connection: &mut Connection,
        domain: &Domain,
        is_elsewhere: bool,
    ) -> Result<(), Box<dyn std::error::Error>> {
        let note = note_of(domain.uuid);
        if !note.exists() {
            return Ok(());
        }
        if !is_elsewhere {
            let started = connection.start(domain);
            // A libvirtd that has died may never have heard the call.
            if !connection.is_closed() {
                unless_missing(fs::remove_file(note))?;
            }
            return Ok(started?);
        }
        tracing::warn!(
            vm = domain.name,
            "it has last run on another host, so it does not start here"
        );
        let leaving = Leaving {
            stage: Stage::HandedOver,
            has_left: Some(true),
            keeps_definition: true,
            autostart: connection.autostart(domain)?,
            ..Leaving::default()
        };
        append_between_passes(domain, Entry::Departing(leaving.into()))?;
        self.tidy(domain);
        definition::set_autostart(connection, domain, false)?;
        Ok(unless_missing(fs::remove_file(note))?)
    }
}
