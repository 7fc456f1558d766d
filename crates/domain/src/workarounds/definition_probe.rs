//! Learns whether libvirtd can write a definition, by having it define and undefine a probe.
//!
//! If libvirt cannot write a running domain's first definition, it forgets the domain, though the guest
//! runs on. The agent's own writes prove nothing, since libvirtd may have another label or other mounts.

use std::io;

use decant_libvirt::{Connection, Domain, DomainXml, Error};
use parking_lot::Mutex;

use crate::definition::{self, DEFINITION_DIR, Stamp};

/// The probe's name.
pub(crate) const NAME: &str = "decant-definition-probe";

/// libvirt's code for a failed system call.
const SYSTEM_ERROR: i32 = 38;

/// libvirt takes no string of over 4 MiB.
const MAX_PADDING: usize = 3 << 20;

/// A host has one probe, so that a killed agent leaves at most one, under a known name.
static LOCK: Mutex<()> = Mutex::new(());

fn probe() -> Domain {
    let uuid = "deca0000-7e57-4def-8000-5d1c93b2a6f4".parse().expect("it is a UUID");
    Domain { name: NAME.into(), uuid }
}

/// Says why libvirtd could not write `xml` as the domain's definition, if it could not.
pub(crate) fn why_unwritable(
    connection: &mut Connection,
    domain: &Domain,
    xml: &str,
) -> Result<Option<String>, Error> {
    let because = |why| Some(format!("no definition can be written in {DEFINITION_DIR}: {why}"));
    let draft = definition::draft_of(domain);
    if draft.is_dir() {
        return Ok(because(format!("{} is in the way", draft.display())));
    }
    // libvirt fills in its defaults, so the real one needs more room than its text.
    let padding = ".".repeat((2 * xml.len() + (64 << 10)).min(MAX_PADDING));
    let notes = format!(
        "<title>A probe, which decant will remove</title><description>{padding}</description>"
    );
    let _lock = LOCK.lock();
    match connection.define(&definition::unstartable(&probe(), &notes)) {
        Ok(()) => connection.undefine(&probe()).map(|()| None),
        Err(error @ Error::Refused { code: SYSTEM_ERROR, .. }) => Ok(because(error.to_string())),
        // As on a host with no default emulator, where the domain's own definition may do.
        Err(error @ Error::Refused { .. }) => {
            tracing::warn!(%error, "cannot tell whether libvirtd can write a definition");
            Ok(None)
        }
        Err(error) => Err(error),
    }
}

/// As [`why_unwritable`], for a caller that fails in either case.
pub(crate) fn check(connection: &mut Connection, domain: &Domain, xml: &str) -> io::Result<()> {
    let why = why_unwritable(connection, domain, xml).map_err(io::Error::other)?;
    why.map_or(Ok(()), |why| Err(io::Error::other(why)))
}

/// Fails if libvirt would refuse `xml` as a definition, as it does one whose emulator this host lacks.
/// After the resume it would be too late to leave the guest on its source.
pub(crate) fn check_accepted(connection: &mut Connection, xml: &str) -> Result<(), String> {
    let _lock = LOCK.lock();
    let defined = DomainXml::parse(xml).and_then(|it| connection.define(&it.as_probe(&probe())));
    let removed = defined.and_then(|()| connection.undefine(&probe()));
    removed.map_err(|error| format!("this host would not take its definition: {error}"))
}

/// Removes a probe that was left by the death of the agent, of libvirtd or of the host.
pub(crate) fn remove_leftover(connection: &mut Connection) {
    if let Some(_lock) = LOCK.try_lock()
        && Stamp::of(&probe()).is_ok_and(|it| it != Stamp::Absent)
        && let Err(error) = connection.undefine(&probe())
    {
        tracing::warn!(vm = probe().name, %error, "cannot remove a probe");
    }
}
