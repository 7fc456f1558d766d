//! `decant certs renew --online`: each daemon makes a key, and gets a certificate for it.

use std::path::Path;

use decant_api::ProblemKind;
use decant_api::renewal::NextCertificate;
use decant_trust::{Authority, Crl, Principal};
use futures_util::{StreamExt, future::join_all, stream};
use serde::Serialize;

use super::daemons::{DAEMONS_AT_ONCE, Daemon, find_daemons};
use crate::Error;
use crate::session::SessionArgs;

/// Which certificates have been renewed.
#[derive(Default, Serialize)]
pub struct Renewal {
    /// The daemons that use a new one.
    renewed: Vec<String>,
    /// The others, each with its cause.
    missed: Vec<String>,
    /// The directories that have new files, to be copied to their holders.
    pub made: Vec<String>,
}

/// Renews each daemon that answers. A host's directory under `hosts` gets its new certificate.
pub async fn renew_daemons(
    authority: &Authority,
    hosts: &Path,
    session: &SessionArgs,
) -> Result<Renewal, Error> {
    session.open()?;
    let identity =
        session.identity()?.ok_or(Error::Usage("--online needs --certs, not --plaintext"))?;
    // Otherwise whoever has stolen a daemon's certificate could trade it for a fresh one. The
    // operator's directory may lack the list, and the authority's may be from a backup.
    let enforce = |crl: Crl| match identity.accept_crl(crl) {
        Err(decant_trust::Error::Write { .. }) => Ok(()),
        outcome => outcome,
    };
    authority.crl()?.map_or(Ok(()), enforce)?;
    let (daemons, _) = find_daemons(session, Ok(Some(identity.clone()))).await;
    let controllers = daemons.iter().filter(|(_, daemon)| matches!(daemon, Daemon::Controller(_)));
    let lists = join_all(controllers.map(|(_, daemon)| daemon.revocations())).await;
    lists.iter().flatten().filter_map(|list| Crl::parse(&list.pem).ok()).try_for_each(enforce)?;

    // New connections, which those lists have judged.
    let (daemons, missed) = find_daemons(session, Ok(Some(identity.clone()))).await;
    let mut renewal = Renewal { missed, ..Renewal::default() };
    let renewing = stream::iter(&daemons)
        .map(async |(name, daemon)| (name, renew(authority, hosts, daemon).await));
    let mut outcomes = renewing.buffer_unordered(DAEMONS_AT_ONCE);
    while let Some((name, outcome)) = outcomes.next().await {
        match outcome {
            Ok(()) => renewal.renewed.push(name.clone()),
            Err(Error::Call(decant_http::Error::Refused(problem)))
                if problem.kind == ProblemKind::NotFound =>
            {
                renewal.missed.push(format!("{name}: it is of an earlier release; upgrade it"));
            }
            Err(Error::Call(cause)) => renewal.missed.push(format!("{name}: {cause}")),
            Err(error) => return Err(error),
        }
        let done = renewal.renewed.len() + renewal.missed.len();
        if done.is_multiple_of(100) {
            eprintln!("{done} of {} daemons", daemons.len());
        }
    }
    Ok(renewal)
}

async fn renew(authority: &Authority, hosts: &Path, daemon: &Daemon) -> Result<(), Error> {
    let (principal, key) = (daemon.principal(), daemon.begin_renewal().await?);
    let certificate = NextCertificate { pem: authority.certify(&principal, &key.public_key)? };
    daemon.complete_renewal(&certificate).await?;
    if let Principal::Host(name) = &principal {
        authority.note_renewal(&hosts.join(name), &certificate.pem)?;
    }
    Ok(())
}

impl Renewal {
    pub fn summary(&self) -> String {
        let made = self.made.iter().map(|dir| format!("\nmade {dir}"));
        format!("daemons renewed: {}{}", self.renewed.len(), String::from_iter(made))
    }

    /// Fails unless every daemon is renewed.
    pub fn check(&self) -> Result<(), Error> {
        if self.missed.is_empty() {
            return Ok(());
        }
        Err(Error::Unreachable(format!(
            "these may still have their old certificates\n  {}\nIt is safe to run this again.",
            self.missed.join("\n  ")
        )))
    }
}
