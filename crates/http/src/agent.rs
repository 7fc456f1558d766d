//! A client for [`decant_api::agent`].

use std::net::SocketAddr;

use decant_api::agent::{Attempt, Delta, Fence, Outgoing, Release, Report, Stamp};
use decant_api::{Console, Migration, MigrationId, RevocationList, Vm, VmSpec};
use decant_trust::{Identity, Principal};
use hyper::Method;

use crate::client::{Client, Error, Watch};

/// Calls one host's agent. Clones share a connection.
#[derive(Clone, Debug)]
pub struct AgentClient(Client);

impl AgentClient {
    /// Connects when first used. With TLS, the server must prove that it is `host`.
    pub fn new(host: &str, address: SocketAddr, identity: Option<&Identity>) -> Self {
        Self(Client::new(address, Principal::Host(host.into()), identity))
    }

    /// A clone whose requests carry `fence`.
    pub fn fenced(&self, fence: &Fence) -> Self {
        Self(self.0.clone().fenced(fence))
    }

    /// The host's state now.
    pub async fn report(&self) -> Result<Report, Error> {
        self.0.get(&["report"]).await
    }

    /// The host's state, now and as it changes.
    pub async fn watch(&self) -> Result<Watch<Report>, Error> {
        self.0.watch(&["watch"]).await
    }

    /// The same, for less: first the whole state, and then only what changes.
    pub async fn deltas(&self) -> Result<Watch<Delta>, Error> {
        self.0.watch(&["deltas"]).await
    }

    /// The host's stamp now. Every watch then gets a later one.
    pub async fn stamp(&self) -> Result<Stamp, Error> {
        self.0.get(&["stamp"]).await
    }

    /// The revocation list that it enforces.
    pub async fn revocations(&self) -> Result<RevocationList, Error> {
        self.0.get(&["revocations"]).await
    }

    /// Offers a revocation list, and gives the one that it then enforces.
    pub async fn offer_revocations(&self, list: &RevocationList) -> Result<RevocationList, Error> {
        self.0.call(Method::PUT, &["revocations"], list).await
    }

    /// Boots a VM.
    pub async fn start_vm(&self, spec: &VmSpec) -> Result<Vm, Error> {
        self.0.post(&["vms"], spec).await
    }

    /// Kills the host's copy of a VM.
    pub async fn stop_vm(&self, name: &str) -> Result<(), Error> {
        self.0.call(Method::DELETE, &["vms", name], &()).await
    }

    /// A VM's serial console, from the offset `from` on.
    pub async fn console(&self, name: &str, from: u64) -> Result<Console, Error> {
        self.0.get(&["vms", name, "console", &from.to_string()]).await
    }

    /// Settles a `held` copy.
    pub async fn release_vm(&self, name: &str, release: &Release) -> Result<(), Error> {
        self.0.post(&["vms", name, "release"], release).await
    }

    /// Tells a destination to expect an attempt.
    pub async fn incoming(&self, attempt: &Attempt) -> Result<Migration, Error> {
        self.0.post(&["incoming"], attempt).await
    }

    /// Tells a source to start it.
    pub async fn outgoing(&self, outgoing: &Outgoing) -> Result<Migration, Error> {
        self.0.post(&["outgoing"], outgoing).await
    }

    /// Ends a migration that is not yet committed.
    pub async fn cancel(&self, id: MigrationId) -> Result<Migration, Error> {
        self.0.post(&["migrations", &id.to_string(), "cancel"], &()).await
    }

    /// Ends a migration's precopy now.
    pub async fn postcopy(&self, id: MigrationId) -> Result<Migration, Error> {
        self.0.post(&["migrations", &id.to_string(), "postcopy"], &()).await
    }
}
