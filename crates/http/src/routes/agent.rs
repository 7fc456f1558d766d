//! An agent's routes and their client. The types are in [`decant_api::agent`].

use std::net::SocketAddr;

use decant_api::agent::{Attempt, Delta, Fence, Outgoing, Release, Report, Stamp};
use decant_api::{Console, Migration, MigrationId, RevocationList, Vm, VmSpec};
use decant_trust::{Identity, Principal};

use crate::client::Client;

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
}

routes! {
    AgentClient,
    "decant agent",
    "Operators may read; only controllers may command. Every command is safe to repeat.";

    /// Show the whole host
    REPORT = GET "/v1/report", fn report() gives Report;
    /// Watch it, with a line at least once a second
    WATCH = GET "/v1/watch", fn watch() streams Report;
    /// Watch it in deltas, the first from an empty report; `paused` VMs show as `running` unless the header `decant-features` lists `paused`
    DELTAS = GET "/v1/deltas", fn deltas() streams Delta;
    /// Take a stamp; each watch then gets a later one
    STAMP = GET "/v1/stamp", fn stamp() gives Stamp;

    /// Boot a VM
    START_VM = POST "/v1/vms", fn start_vm(; takes VmSpec) gives Vm;
    /// Kill the copy of a VM
    STOP_VM = DELETE "/v1/vms/{name}", fn stop_vm(name: &str) gives_nothing;
    /// Settle a held copy
    RELEASE_VM = POST "/v1/vms/{name}/release",
        fn release_vm(name: &str; takes Release) gives_nothing;
    /// Read a console from an offset
    CONSOLE = GET "/v1/vms/{name}/console/{from}", fn console(name: &str, from: u64) gives Console;

    /// Expect a VM
    INCOMING = POST "/v1/incoming", fn incoming(; takes Attempt) gives Migration;
    /// Send a VM
    OUTGOING = POST "/v1/outgoing", fn outgoing(; takes Outgoing) gives Migration;
    /// Cancel before the commit
    CANCEL = POST "/v1/migrations/{id}/cancel", fn cancel(id: MigrationId) gives Migration;
    /// End precopy now
    POSTCOPY = POST "/v1/migrations/{id}/postcopy", fn postcopy(id: MigrationId) gives Migration;

    /// Show the revocation list in force
    REVOCATIONS = GET "/v1/revocations", fn revocations() gives RevocationList;
    /// Offer a newer revocation list
    /// The answer is the list that is then in force.
    OFFER_REVOCATIONS = PUT "/v1/revocations",
        fn offer_revocations(; takes RevocationList) gives RevocationList;
}
