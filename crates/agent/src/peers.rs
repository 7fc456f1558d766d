//! How a source reaches the destination that libvirt's caller has named.

use std::net::ToSocketAddrs;

use decant_api::agent::Arrival;
use decant_api::{MigrationId, ProblemKind};
use decant_http::{AgentClient, Error};
use decant_trust::{Identity, Principal};

use crate::grant::{self, Virsh};

#[derive(Clone)]
pub struct Peers {
    pub identity: Option<Identity>,
    /// Every agent's API has this one.
    pub port: u16,
    pub virsh: Virsh,
    pub runtime: tokio::runtime::Handle,
}

impl Peers {
    /// Asks the agent `destination` at `host`. With a URI and a ticket, it leaves a [grant] first.
    pub fn ask<T>(
        &self,
        destination: &str,
        host: &str,
        grant: Option<(&str, &str)>,
        request: impl AsyncFn(AgentClient) -> Result<T, Error>,
    ) -> Result<T, String> {
        let grant = grant.map(|(uri, ticket)| (uri, grant::of_ticket(ticket)));
        if let Some((uri, grant)) = &grant {
            self.virsh.leave(uri, grant)?;
        }
        self.call(destination, host, request).map_err(|error| {
            grant.iter().for_each(|(uri, grant)| self.virsh.withdraw(uri, grant));
            explain(destination, &error)
        })
    }

    /// What became of the engine's move `id` on its destination.
    pub fn arrival(
        &self,
        destination: &str,
        host: &str,
        id: MigrationId,
    ) -> Result<Arrival, Error> {
        self.call(destination, host, async |peer| peer.arrival(id).await)
    }

    /// Fails unless the destination has an agent that proves disks and keeps checkpoints.
    pub fn check_release(
        &self,
        destination: &str,
        host: &str,
        id: MigrationId,
    ) -> Result<(), String> {
        self.arrival(destination, host, id).map(drop).map_err(|it| explain(destination, &it))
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

/// Whether an agent is of a release that lacks the route.
pub fn is_too_old(error: &Error) -> bool {
    matches!(error, Error::Refused(problem) if problem.kind == ProblemKind::NotFound)
}

pub fn explain(destination: &str, error: &Error) -> String {
    match error {
        _ if is_too_old(error) => {
            format!("`{destination}` has an earlier release of decant; upgrade it")
        }
        Error::Refused(problem) => format!("{destination} refuses: {}", problem.message),
        Error::Unanswered { .. } => format!("{error}; `{destination}` needs a running agent"),
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn l12_a_destination_that_lacks_the_later_routes_is_found_out() {
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
        let port = listener.local_addr().unwrap().port();
        runtime.spawn(decant_http::serve(listener, None, axum::Router::new()));
        let virsh = Virsh::new(Duration::MAX);
        let peers = Peers { identity: None, port, virsh, runtime: runtime.handle().clone() };
        let refusal = peers.check_release("b", "127.0.0.1", MigrationId(1)).unwrap_err();
        assert!(refusal.contains("an earlier release"), "{refusal}");
    }
}
