//! Every agent and controller of a fleet, for what `decant certs` tells each of them directly.

use decant_api::RevocationList;
use decant_api::renewal::{NextCertificate, NextKey};
use decant_http::{AgentClient, ControllerClient};
use decant_trust::{Identity, Principal};

use crate::Error;
use crate::session::SessionArgs;

pub const DAEMONS_AT_ONCE: usize = 64;

type Answer<T> = Result<T, decant_http::Error>;

pub enum Daemon {
    Agent(String, Box<AgentClient>),
    Controller(ControllerClient),
}

/// Agents are told directly, since the certificate that is revoked may be the controller's. Gives
/// each daemon with what to call it, and why some cannot be found.
pub async fn find_daemons(
    session: &SessionArgs,
    identity: Result<Option<Identity>, Error>,
) -> (Vec<(String, Daemon)>, Vec<String>) {
    let (addresses, unfound) = session.controllers();
    let identity = match session.open().and(identity) {
        Ok(identity) => identity,
        Err(error) => return (Vec::new(), vec![format!("any daemon: {error}")]),
    };
    let (hosts, missed) =
        match ControllerClient::any_of(&addresses, identity.as_ref()).hosts().await {
            Ok(hosts) => (hosts, Vec::new()),
            Err(error) => (Vec::new(), vec![format!("any host: {error}")]),
        };
    let agents = hosts.into_iter().map(|host| {
        let client = AgentClient::new(&host.name, host.address, identity.as_ref());
        (format!("host `{}`", host.name), Daemon::Agent(host.name, client.into()))
    });
    let controllers = addresses.iter().map(|&address| {
        let client = ControllerClient::new(address, identity.as_ref());
        (format!("controller {address}"), Daemon::Controller(client))
    });
    (agents.chain(controllers).collect(), [missed, unfound].concat())
}

impl Daemon {
    /// Who it must prove to be before it is sent anything.
    pub fn principal(&self) -> Principal {
        match self {
            Self::Agent(name, _) => Principal::Host(name.clone()),
            Self::Controller(_) => Principal::controller(),
        }
    }

    pub async fn revocations(&self) -> Answer<RevocationList> {
        match self {
            Self::Agent(_, client) => client.revocations().await,
            Self::Controller(client) => client.revocations().await,
        }
    }

    pub async fn offer(&self, list: &RevocationList) -> Answer<RevocationList> {
        match self {
            Self::Agent(_, client) => client.offer_revocations(list).await,
            Self::Controller(client) => client.offer_revocations(list).await,
        }
    }

    pub async fn begin_renewal(&self) -> Answer<NextKey> {
        match self {
            Self::Agent(_, client) => client.begin_renewal().await,
            Self::Controller(client) => client.begin_renewal().await,
        }
    }

    pub async fn complete_renewal(&self, certificate: &NextCertificate) -> Answer<()> {
        match self {
            Self::Agent(_, client) => client.complete_renewal(certificate).await,
            Self::Controller(client) => client.complete_renewal(certificate).await,
        }
    }
}
