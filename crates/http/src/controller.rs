//! A client for [`decant_api::controller`] and [`decant_api::rollout`].

use std::net::SocketAddr;

use decant_api::controller::{
    AddHost, DrainPlan, Host, MigrateVm, ProposedMove, ReleaseVm, StartDrain, StartVm,
};
use decant_api::events::Event;
use decant_api::rollout::{DryRun, Forecast, Rollout, StartRollout};
use decant_api::{Console, Migration, MigrationId, RevocationList, Vm};
use decant_trust::{Identity, Principal};
use hyper::Method;

use crate::client::{Client, Error, Watch};
use crate::failover::Failover;

/// Calls the controller. Clones share a connection.
#[derive(Clone, Debug)]
pub struct ControllerClient(Failover);

impl ControllerClient {
    /// Connects when first used. With TLS, the server must prove that it is
    /// [`Principal::controller`].
    pub fn new(address: SocketAddr, identity: Option<&Identity>) -> Self {
        Self::any_of(&[address], identity)
    }

    /// Calls whichever of these leads, and waits out an election. Panics if there are none.
    pub fn any_of(addresses: &[SocketAddr], identity: Option<&Identity>) -> Self {
        let client = |&address| Client::new(address, Principal::controller(), identity);
        Self(Failover::new(addresses.iter().map(client).collect()))
    }

    /// The index of the address that it will ask first: after a call that worked, the leader's.
    pub fn leader(&self) -> usize {
        self.0.current()
    }

    /// The revocation list that it enforces.
    pub async fn revocations(&self) -> Result<RevocationList, Error> {
        self.0.get(&["revocations"]).await
    }

    /// Offers a revocation list, and gives the one that it then enforces.
    pub async fn offer_revocations(&self, list: &RevocationList) -> Result<RevocationList, Error> {
        self.0.call(Method::PUT, &["revocations"], list).await
    }

    /// Every host.
    pub async fn hosts(&self) -> Result<Vec<Host>, Error> {
        self.0.get(&["hosts"]).await
    }

    /// One host.
    pub async fn host(&self, name: &str) -> Result<Host, Error> {
        self.0.get(&["hosts", name]).await
    }

    /// One host, now and as it changes.
    pub async fn watch_host(&self, name: &str) -> Result<Watch<Host>, Error> {
        self.0.watch(&["hosts", name, "watch"]).await
    }

    /// Makes a host known. If its agent is up, the host is `reachable` when this returns.
    pub async fn add_host(&self, name: &str, host: &AddHost) -> Result<Host, Error> {
        self.0.call(Method::PUT, &["hosts", name], host).await
    }

    /// Forgets a host that is empty, or gone for good.
    pub async fn remove_host(&self, name: &str) -> Result<(), Error> {
        self.0.call(Method::DELETE, &["hosts", name], &()).await
    }

    /// Closes a host to further VMs.
    pub async fn cordon(&self, name: &str) -> Result<Host, Error> {
        self.0.post(&["hosts", name, "cordon"], &()).await
    }

    /// Opens a host to VMs, and ends its drain.
    pub async fn uncordon(&self, name: &str) -> Result<Host, Error> {
        self.0.post(&["hosts", name, "uncordon"], &()).await
    }

    /// Cordons a host and starts to empty it.
    pub async fn drain(&self, name: &str) -> Result<Host, Error> {
        self.drain_with(name, StartDrain::default()).await
    }

    /// The same, with goals of its own.
    pub async fn drain_with(&self, name: &str, request: StartDrain) -> Result<Host, Error> {
        self.0.post(&["hosts", name, "drain"], &request).await
    }

    /// What a drain would do.
    pub async fn drain_plan(&self, name: &str) -> Result<DrainPlan, Error> {
        self.0.get(&["hosts", name, "drain"]).await
    }

    /// The copy that counts of every VM.
    pub async fn vms(&self) -> Result<Vec<Vm>, Error> {
        self.0.get(&["vms"]).await
    }

    /// Boots a VM.
    pub async fn start_vm(&self, start: &StartVm) -> Result<Vm, Error> {
        self.0.post(&["vms"], start).await
    }

    /// Kills every copy of a VM.
    pub async fn stop_vm(&self, name: &str) -> Result<(), Error> {
        self.0.call(Method::DELETE, &["vms", name], &()).await
    }

    /// Clears away a VM if it is `failed`, and is refused otherwise.
    pub async fn stop_vm_if_failed(&self, name: &str) -> Result<(), Error> {
        self.0.call(Method::POST, &["vms", name, "stop-if-failed"], &()).await
    }

    /// A VM's serial console, from the offset `from` on, wherever the VM is.
    pub async fn console(&self, name: &str, from: u64) -> Result<Console, Error> {
        self.0.get(&["vms", name, "console", &from.to_string()]).await
    }

    /// Settles a VM's `held` copy.
    pub async fn release_vm(&self, name: &str, release: &ReleaseVm) -> Result<(), Error> {
        self.0.post(&["vms", name, "release"], release).await
    }

    /// Starts to move a VM, once.
    pub async fn migrate_vm(&self, name: &str, migrate: &MigrateVm) -> Result<Migration, Error> {
        self.0.post(&["vms", name, "migrate"], migrate).await
    }

    /// Where [`Self::migrate_vm`] would send it now.
    pub async fn plan_move(&self, name: &str, migrate: &MigrateVm) -> Result<ProposedMove, Error> {
        self.0.post(&["vms", name, "migrate", "dry-run"], migrate).await
    }

    /// Migrations under way and lately ended, oldest first.
    pub async fn migrations(&self) -> Result<Vec<Migration>, Error> {
        self.0.get(&["migrations"]).await
    }

    /// The migrations, in and out, that one host remembers.
    pub async fn host_migrations(&self, name: &str) -> Result<Vec<Migration>, Error> {
        self.0.get(&["hosts", name, "migrations"]).await
    }

    /// One migration.
    pub async fn migration(&self, id: MigrationId) -> Result<Migration, Error> {
        self.0.get(&["migrations", &id.to_string()]).await
    }

    /// One migration, now and as it changes.
    pub async fn watch_migration(&self, id: MigrationId) -> Result<Watch<Migration>, Error> {
        self.0.watch(&["migrations", &id.to_string(), "watch"]).await
    }

    /// Ends a migration that is not yet committed.
    pub async fn cancel(&self, id: MigrationId) -> Result<Migration, Error> {
        self.0.post(&["migrations", &id.to_string(), "cancel"], &()).await
    }

    /// Ends a migration's precopy now.
    pub async fn postcopy(&self, id: MigrationId) -> Result<Migration, Error> {
        self.0.post(&["migrations", &id.to_string(), "postcopy"], &()).await
    }

    /// The latest events.
    pub async fn events(&self) -> Result<Vec<Event>, Error> {
        self.0.get(&["events"]).await
    }

    /// The latest events, and then each as it comes.
    pub async fn watch_events(&self) -> Result<Watch<Event>, Error> {
        self.0.watch(&["events", "watch"]).await
    }

    /// Starts a rollout.
    pub async fn start_rollout(&self, start: &StartRollout) -> Result<Rollout, Error> {
        self.0.post(&["rollout"], start).await
    }

    /// How a rollout would go.
    pub async fn dry_run(&self, request: &DryRun) -> Result<Forecast, Error> {
        self.0.post(&["rollout", "dry-run"], request).await
    }

    /// The latest rollout.
    pub async fn rollout(&self) -> Result<Rollout, Error> {
        self.0.get(&["rollout"]).await
    }

    /// The latest rollout, now and as it changes.
    pub async fn watch_rollout(&self) -> Result<Watch<Rollout>, Error> {
        self.0.watch(&["rollout", "watch"]).await
    }

    /// Takes no further host out, and hands none over.
    pub async fn pause_rollout(&self) -> Result<Rollout, Error> {
        self.0.post(&["rollout", "pause"], &()).await
    }

    /// Goes on after a pause.
    pub async fn resume_rollout(&self) -> Result<Rollout, Error> {
        self.0.post(&["rollout", "resume"], &()).await
    }

    /// Ends the rollout.
    pub async fn abort_rollout(&self) -> Result<Rollout, Error> {
        self.0.post(&["rollout", "abort"], &()).await
    }

    /// Says that a host has been patched.
    pub async fn patch_done(&self, host: &str) -> Result<(), Error> {
        self.0.post(&["rollout", "done", host], &()).await
    }
}
