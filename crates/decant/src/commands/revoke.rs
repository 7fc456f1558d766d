//! `decant certs revoke` and `publish-revocations`: brings the revocation list to every daemon.

use decant_api::RevocationList;
use decant_http::server_certificate;
use decant_trust::{Authority, Crl, Principal};
use futures_util::{StreamExt, future::join_all, stream};
use serde::Serialize;

use super::daemons::{DAEMONS_AT_ONCE, Daemon, find_daemons};
use crate::Error;
use crate::session::SessionArgs;

/// Which daemons a revocation list has reached.
#[derive(Serialize)]
pub struct CrlDelivery {
    number: u64,
    revoked_certificates: usize,
    /// The daemons that have saved the list, and enforce it.
    reached: Vec<String>,
    /// The others, each with its cause.
    missed: Vec<String>,
}

/// Revokes every certificate that `holders` have had, and gives the list to each daemon that answers.
pub async fn revoke_and_publish(
    authority: &Authority,
    holders: &[Principal],
    session: &SessionArgs,
) -> Result<CrlDelivery, Error> {
    record_certificates_in_use(authority, holders, session).await?;
    let (daemons, mut missed) = find_daemons(session, session.identity()).await;
    let fetching = stream::iter(&daemons).map(|(_, daemon)| daemon.revocations());
    let lists: Vec<_> = fetching.buffered(DAEMONS_AT_ONCE).collect().await;
    let known: Vec<_> = lists.iter().flatten().filter_map(|it| Crl::parse(&it.pem).ok()).collect();
    let crl = authority.revoke(holders, &known)?;

    let list = RevocationList { number: crl.number(), pem: crl.pem().into() };
    let offer = async |(daemon, answer): (&Daemon, Result<_, _>)| match answer {
        Ok(_) => daemon.offer(&list).await,
        Err(error) => Err(error),
    };
    // All at once: the leader passes the list on, and it may revoke the certificate in use here.
    let outcomes = join_all(daemons.iter().map(|(_, daemon)| daemon).zip(lists).map(offer)).await;
    let mut reached = Vec::new();
    for ((name, _), outcome) in daemons.into_iter().zip(outcomes) {
        match outcome {
            Ok(theirs) if theirs.number == list.number => reached.push(name),
            Ok(theirs) => missed.push(format!("{name}: it keeps list {}", theirs.number)),
            Err(error) => missed.push(format!("{name}: {error}")),
        }
    }
    Ok(CrlDelivery { number: crl.number(), revoked_certificates: crl.count(), reached, missed })
}

/// Asks each daemon among `holders` for its certificate. The authority's directory lacks that if it
/// was put back to before a renewal. A daemon that does not answer is later named as not reached.
async fn record_certificates_in_use(
    authority: &Authority,
    holders: &[Principal],
    session: &SessionArgs,
) -> Result<(), Error> {
    let (Ok(open), Ok(Some(identity))) = (session.open(), session.identity()) else {
        return Ok(());
    };
    for holder in holders {
        let addresses = match holder {
            Principal::Host(name) => {
                Vec::from_iter(open.controller.host(name).await.map(|it| it.address))
            }
            _ if *holder == Principal::controller() => session.controllers().0,
            _ => continue,
        };
        for address in addresses {
            if let Ok(certificate) = server_certificate(address, holder, &identity).await {
                authority.record_certificate(&certificate)?;
            }
        }
    }
    Ok(())
}

impl CrlDelivery {
    pub fn summary(&self) -> String {
        let Self { number, revoked_certificates: count, reached, .. } = self;
        let reached = reached.len();
        format!(
            "revocation list {number}: certificates revoked: {count}; daemons reached: {reached}"
        )
    }

    /// Fails unless every daemon has the list.
    pub fn check(&self) -> Result<(), Error> {
        if self.missed.is_empty() {
            return Ok(());
        }
        Err(Error::Unreachable(format!(
            "the list has not reached\n  {}\n\
             A leader that has it passes it to each host that comes back. \
             `decant certs publish-revocations --dir DIR` tries again, and `decant doctor` checks.",
            self.missed.join("\n  ")
        )))
    }
}
