//! How a source reaches the destination that libvirt's caller has named.

use std::net::ToSocketAddrs;

use decant_api::agent::{Arrival, GrantedDisks};
use decant_api::disks::{Finding, Image};
use decant_api::{MigrationId, Problem};
use decant_http::{AgentClient, Error};
use decant_trust::{Identity, Principal};

use crate::grant::{self, Virsh, VirshError};

#[derive(Clone)]
pub struct Peers {
    pub identity: Option<Identity>,
    /// Every agent's API has this one.
    pub port: u16,
    pub virsh: Virsh,
    pub runtime: tokio::runtime::Handle,
}

/// The host that a caller has named.
#[derive(Clone, Copy)]
pub struct Destination<'a> {
    /// Its agent's name.
    pub name: &'a str,
    /// Its address, or a name for that.
    pub host: &'a str,
    /// Its libvirtd.
    pub uri: &'a str,
}

/// Why another host's agent has not done as asked.
#[derive(Debug, thiserror::Error)]
pub enum PeerError {
    #[error(transparent)]
    Grant(#[from] VirshError),
    #[error("{0} refuses: {1}")]
    Refused(String, Problem),
    #[error("{1}; `{0}` needs a running agent")]
    Unanswered(String, Error),
}

impl PeerError {
    pub fn of(destination: &str, error: Error) -> Self {
        match error {
            Error::Refused(problem) => Self::Refused(destination.into(), problem),
            error => Self::Unanswered(destination.into(), error),
        }
    }
}

impl Peers {
    /// Leaves a [grant], and asks what the destination has at the paths of a domain's images.
    pub fn examine(
        &self,
        Destination { name, host, uri }: Destination,
        uuid: &str,
        images: Vec<Image>,
    ) -> Result<Vec<Finding>, PeerError> {
        let ticket = grant::new_ticket();
        let grant = grant::of_ticket(&ticket);
        self.virsh.leave(uri, &grant)?;
        let request = GrantedDisks { ticket: Some(ticket), uuid: uuid.into(), images, watch: None };
        self.call(name, host, async |peer| peer.granted_disks(&request).await).map_err(|error| {
            self.virsh.withdraw(uri, &grant);
            PeerError::of(name, error)
        })
    }

    /// What became of the move `id` on its destination.
    pub fn arrival(
        &self,
        destination: &str,
        host: &str,
        id: MigrationId,
    ) -> Result<Arrival, Error> {
        self.call(destination, host, async |peer| peer.arrival(id).await)
    }

    fn call<T>(
        &self,
        destination: &str,
        host: &str,
        request: impl AsyncFn(AgentClient) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let unsent = |cause| Error::Unanswered { server: host.into(), cause, sent: false };
        Principal::Host(destination.into()).check().map_err(|it| unsent(it.to_string()))?;
        let mut last = Err(unsent("it has no address".into()));
        for address in (host, self.port).to_socket_addrs().map_err(|it| unsent(it.to_string()))? {
            let _in_runtime = self.runtime.enter();
            let peer = AgentClient::new(destination, address, self.identity.as_ref());
            last = self.runtime.block_on(request(peer));
            if !matches!(last, Err(Error::Unanswered { sent: false, .. })) {
                break;
            }
        }
        last
    }
}
