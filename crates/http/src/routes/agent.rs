//! An agent's routes and their client. The types are in [`decant_api::agent`].

use std::net::SocketAddr;

use decant_api::agent::{
    Accepted, Arrival, Attempt, Consent, Delta, FailedCheck, FencingToken, GrantedDisks,
    IncomingDisks, IncomingDomain, Needs, Offered, Outgoing, Pace, RefuseStarts, Rehearsal, Report,
    Resolve, SourceLost, StreamPort, Tidy, Watermark,
};
use decant_api::cleaning::{DiskLineage, RemoveOldDisk, SetAsideFile};
use decant_api::disks::{ComparedFiles, Finding, Image};
use decant_api::renewal::{NextCertificate, NextKey};
use decant_api::seeds::{OutgoingSeed, SeedOrder};
use decant_api::steps::StepOrder;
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

    /// The same client, with its connection on `runtime`.
    pub fn on(self, runtime: crate::SideRuntime) -> Self {
        Self(self.0.on(runtime))
    }

    /// A clone that waits so much longer for each answer.
    pub fn allowing(&self, more: std::time::Duration) -> Self {
        Self(self.0.clone().allowing(more))
    }

    /// A clone whose requests carry `token`.
    pub fn fenced(&self, token: &FencingToken) -> Self {
        Self(self.0.clone().fenced(token))
    }
}

/// The server's own OpenAPI document.
pub const OPENAPI: super::Route = super::Route::get("/openapi.json", super::limits::READ);

routes! {
    AgentClient,
    "decant agent",
    "Operators may read; only controllers may command. Every command is safe to repeat.";

    /// Show the whole host
    REPORT = GET "/v2/report" as READ, fn report() gives Report;
    /// Watch it, with a line at least once a second
    WATCH = GET "/v2/watch" as READ, fn watch() streams Report;
    /// Watch it in deltas, the first from an empty report
    DELTAS = GET "/v2/deltas" as READ, fn deltas(; asks Pace) streams Delta;
    /// Take a watermark; each watch then gets a later one
    WATERMARK = GET "/v2/watermark" as READ, fn watermark() gives Watermark;
    /// Run the doctor's checks of this host, and list those that fail
    DOCTOR = GET "/v2/doctor" as READ, fn doctor() lists FailedCheck;

    /// Boot a VM
    START_VM = POST "/v2/vms" as CONTROLLER_COMMAND, fn start_vm(; takes VmSpec) gives Vm;
    /// Kill the copy of a VM
    DESTROY_VM = DELETE "/v2/vms/{name}" as CONTROLLER_COMMAND,
        fn destroy_vm(name: &str) gives_nothing;
    /// Resolve a held copy
    RESOLVE_VM = POST "/v2/vms/{name}/resolve" as CONTROLLER_COMMAND,
        fn resolve_vm(name: &str; takes Resolve) gives_nothing;
    /// Read a console from an offset
    CONSOLE = GET "/v2/vms/{name}/console/{from}" as READ,
        fn console(name: &str, from: u64) gives Console;

    /// Have libvirt refuse to start domains on this host, which must be empty
    REFUSE_STARTS = POST "/v2/drained" as CONTROLLER_COMMAND,
        fn refuse_starts(; takes RefuseStarts) gives_nothing;
    /// Let it start them again
    ALLOW_STARTS = DELETE "/v2/drained" as CONTROLLER_COMMAND, fn allow_starts() gives_nothing;
    /// Ask the guest of a persistent domain to shut down, as `virsh shutdown` does
    SHUT_DOWN_DOMAIN = POST "/v2/domains/{uuid}/shutdown" as CONTROLLER_COMMAND,
        fn shut_down_domain(uuid: &str) gives_nothing;
    /// Forget that a domain was shut down, and is to be started again
    FORGET_SHUTDOWN = DELETE "/v2/domains/{uuid}/shutdown" as CONTROLLER_COMMAND,
        fn forget_shutdown(uuid: &str) gives_nothing;
    /// Start a domain, unless it runs
    START_DOMAIN = POST "/v2/domains/{uuid}/start" as CONTROLLER_COMMAND,
        fn start_domain(uuid: &str) gives_nothing;
    /// Begin one of the steps by which this host patches itself, unless it has begun
    RUN_STEP = POST "/v2/steps" as CONTROLLER_COMMAND, fn run_step(; takes StepOrder) gives_nothing;

    /// Begin to hash the local files that a domain's move would compare, and list those that take long
    HASH_OUTGOING = POST "/v2/hashes/outgoing" as CONTROLLER_COMMAND,
        fn hash_outgoing(; takes VmSpec) lists String;
    /// Begin to hash this host's own files at those paths, for a domain that is about to come
    HASH_INCOMING = POST "/v2/hashes/incoming" as CONTROLLER_COMMAND,
        fn hash_incoming(; takes ComparedFiles) gives_nothing;
    /// Mark a VM's disks, for its destination to verify
    MARK_DISKS = POST "/v2/disks" as CONTROLLER_COMMAND, fn mark_disks(; takes Attempt) lists Image;
    /// Remove those marks
    UNMARK_DISKS = DELETE "/v2/disks/{id}" as CONTROLLER_COMMAND,
        fn unmark_disks(id: MigrationId) gives_nothing;
    /// Verify that this host has the marked disks, or places to copy them to
    VERIFY_DISKS = POST "/v2/incoming-disks" as CONTROLLER_COMMAND,
        fn verify_disks(; takes IncomingDisks) gives_nothing;
    /// For a dry run: mark a VM's disks, and say what its destination would need
    REHEARSE_OUTGOING = POST "/v2/dry-run/outgoing" as CONTROLLER_COMMAND,
        fn rehearse_outgoing(; takes Rehearsal) gives Needs;
    /// For a dry run: fail if this host would refuse that VM
    REHEARSE_INCOMING = POST "/v2/dry-run/incoming" as CONTROLLER_COMMAND,
        fn rehearse_incoming(; takes Needs) gives Consent;
    /// For a dry run: fail unless this host reaches that one's stream port
    REHEARSE_PATH = POST "/v2/dry-run/path" as CONTROLLER_COMMAND,
        fn rehearse_path(; takes StreamPort) gives_nothing;
    /// Expect a VM
    INCOMING = POST "/v2/incoming" as CONTROLLER_COMMAND,
        fn incoming(; takes Attempt) gives Migration;
    /// Set a libvirt domain's move up on its source, and describe it for its destination
    /// The source holds libvirt's job until the move is sent or cancelled, or this connection ends.
    OFFER = POST "/v2/offer" as CONTROLLER_COMMAND, fn offer(; takes Attempt) gives Offered;
    /// Expect a libvirt domain
    INCOMING_DOMAIN = POST "/v2/incoming-domain" as CONTROLLER_COMMAND,
        fn incoming_domain(; takes IncomingDomain) gives Migration;
    /// The same, from its source, which must first leave a grant in this host's libvirtd
    INCOMING_GRANTED = POST "/v2/incoming-granted" as PEER_COMMAND,
        fn incoming_granted(; takes IncomingDomain) gives Accepted;
    /// Say what is at the paths of a domain's images, on a grant
    GRANTED_DISKS = POST "/v2/granted-disks" as PEER_COMMAND,
        fn granted_disks(; takes GrantedDisks) lists Finding;
    /// Tell the other host of a move, or a controller, what became of it here
    ARRIVAL = GET "/v2/migrations/{id}/arrival" as PEER_READ,
        fn arrival(id: MigrationId) gives Arrival;
    /// Send a VM
    OUTGOING = POST "/v2/outgoing" as CONTROLLER_COMMAND,
        fn outgoing(; takes Outgoing) gives Migration;
    /// See to the definition that a domain's move left here
    TIDY = POST "/v2/migrations/{id}/tidy" as CONTROLLER_COMMAND,
        fn tidy(id: MigrationId; takes Tidy) gives_nothing;
    /// Cancel before the commit
    CANCEL = POST "/v2/migrations/{id}/cancel" as CONTROLLER_COMMAND,
        fn cancel(id: MigrationId) gives Migration;
    /// End precopy now
    POSTCOPY = POST "/v2/migrations/{id}/postcopy" as CONTROLLER_COMMAND,
        fn postcopy(id: MigrationId) gives Migration;
    /// Stop waiting for a destination that has been removed, or has ended the move
    /// A source that has committed holds its copy, as at the postcopy timeout.
    STOP_WAITING = POST "/v2/migrations/{id}/stop-waiting" as CONTROLLER_COMMAND,
        fn stop_waiting(id: MigrationId) gives Migration;
    /// End a postcopy whose source is lost
    /// The destination kills a guest that waits for its pages, unless it hears the source itself.
    SOURCE_LOST = POST "/v2/migrations/{id}/source-lost" as CONTROLLER_COMMAND,
        fn source_lost(id: MigrationId; takes SourceLost) gives Migration;

    /// Expect a seed of a domain's local disks, and keep it
    INCOMING_SEED = POST "/v2/incoming-seed" as CONTROLLER_COMMAND,
        fn incoming_seed(; takes SeedOrder) gives_nothing;
    /// Send that seed, and keep it fresh
    OUTGOING_SEED = POST "/v2/outgoing-seed" as CONTROLLER_COMMAND,
        fn outgoing_seed(; takes OutgoingSeed) gives_nothing;
    /// End any order for a domain's seed, and remove the seed
    /// A file that was set aside stays.
    DROP_SEED = DELETE "/v2/seeds/{name}" as CONTROLLER_COMMAND,
        fn drop_seed(name: &str) gives_nothing;

    /// List the files that this host has set aside
    SET_ASIDE = GET "/v2/set-aside" as READ, fn set_aside() lists SetAsideFile;
    /// Remove one of them that is an old disk, unless it has changed or is in use
    REMOVE_OLD_DISK = POST "/v2/set-aside/remove" as CONTROLLER_COMMAND,
        fn remove_old_disk(; takes RemoveOldDisk) gives_nothing;
    /// Say which moves have brought the local disks of a domain that runs here
    LINEAGE = GET "/v2/domains/{uuid}/lineage" as READ, fn lineage(uuid: &str) lists DiskLineage;

    /// Make a key for this daemon's next certificate; the one in use stays so
    BEGIN_RENEWAL = POST "/v2/certificate/key" as RENEW, fn begin_renewal() gives NextKey;
    /// Take up a certificate for that key
    COMPLETE_RENEWAL = PUT "/v2/certificate" as RENEW,
        fn complete_renewal(; takes NextCertificate) gives_nothing;
    /// Show the revocation list in force
    REVOCATIONS = GET "/v2/revocations" as READ, fn revocations() gives RevocationList;
    /// Offer a newer revocation list
    /// The answer is the list that is then in force.
    OFFER_REVOCATIONS = PUT "/v2/revocations" as REVOKE,
        fn offer_revocations(; takes RevocationList) gives RevocationList;
}
