//! The controller's routes and their client. The types are in [`decant_api::controller`] and
//! [`decant_api::rollout`].

use std::net::SocketAddr;
use std::num::NonZeroUsize;

use decant_api::agent::FailedCheck;
use decant_api::cleaning::{CleanHost, Cleaned};
use decant_api::controller::{
    AddHost, Consolidate, Consolidation, DrainPlan, Host, MigrateVm, ProposedMove, ResolveVm,
    StartDrain, StartVm,
};
use decant_api::events::{Event, Resume};
use decant_api::lists::{HostQuery, ListQuery, MigrationQuery, PastMoveQuery, VmQuery};
use decant_api::overview::{Overview, Sample};
use decant_api::preparation::{Preparation, StartPreparation};
use decant_api::rebalance::{Rebalance, RebalancePlan, StartRebalance};
use decant_api::renewal::{NextCertificate, NextKey};
use decant_api::report::{NightReport, PastMove, ReportQuery};
use decant_api::rollout::{
    DryRun, DryRunProgress, Forecast, RetryRollout, Rollout, RolloutSummary, StartRollout,
};
use decant_api::rules::{LabelHost, SetVmRules, VmRules};
use decant_api::{Console, Migration, MigrationId, ProblemKind, RevocationList, Vm};
use decant_trust::{Identity, Principal};
use serde::de::DeserializeOwned;

use super::Route;
use crate::client::{Client, Error, Page};
use crate::failover::Failover;

/// How many entries of a list are asked for at once.
const PAGE: usize = 5000;
/// How often a list is begun again because its snapshot has gone, as it does with its leader.
const MAX_RESTARTS: usize = 3;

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

    /// Lists all hosts.
    pub async fn hosts(&self) -> Result<Vec<Host>, Error> {
        self.hosts_where(HostQuery::default()).await
    }

    /// Lists all VMs.
    pub async fn vms(&self) -> Result<Vec<Vm>, Error> {
        self.vms_where(VmQuery::default()).await
    }

    /// Lists all migrations that are under way or have lately ended, oldest first.
    pub async fn migrations(&self) -> Result<Vec<Migration>, Error> {
        self.migrations_where(MigrationQuery::default()).await
    }

    /// Lists hosts, page after page, up to the query's `limit`.
    pub async fn hosts_where(&self, query: HostQuery) -> Result<Vec<Host>, Error> {
        self.list(HOSTS, query).await
    }

    /// Lists VMs, page after page, up to the query's `limit`.
    pub async fn vms_where(&self, query: VmQuery) -> Result<Vec<Vm>, Error> {
        self.list(VMS, query).await
    }

    /// Lists migrations, page after page, up to the query's `limit`.
    pub async fn migrations_where(&self, query: MigrationQuery) -> Result<Vec<Migration>, Error> {
        self.list(MIGRATIONS, query).await
    }

    /// Lists a report's moves, page after page, up to the query's `limit`.
    pub async fn past_moves(&self, query: PastMoveQuery) -> Result<Vec<PastMove>, Error> {
        self.list(PAST_MOVES, query).await
    }

    async fn list<T: DeserializeOwned>(
        &self,
        route: Route,
        mut query: impl ListQuery,
    ) -> Result<Vec<T>, Error> {
        let wanted = query.paging().0.map_or(usize::MAX, NonZeroUsize::get);
        let (mut entries, mut restarts) = (Vec::new(), 0);
        loop {
            *query.paging().0 = NonZeroUsize::new(PAGE.min(wanted - entries.len()));
            let answer = self.0.call(route.method.clone(), route.path, &query).await;
            *query.paging().1 = match answer {
                Ok(Page { entries: page, cursor }) => {
                    entries.extend::<Vec<T>>(page);
                    if cursor.is_none() || entries.len() >= wanted {
                        return Ok(entries);
                    }
                    cursor
                }
                Err(Error::Refused(it))
                    if it.kind == ProblemKind::Conflict && restarts < MAX_RESTARTS =>
                {
                    (entries, restarts) = (Vec::new(), restarts + 1);
                    None
                }
                Err(error) => return Err(error),
            };
        }
    }

    /// Cordons a host and starts to empty it, with each VM's own parameters.
    pub async fn drain(&self, name: &str) -> Result<Host, Error> {
        self.drain_with(name, &StartDrain::default()).await
    }
}

/// The server's own OpenAPI document.
pub const OPENAPI: super::Route = super::Route::get("/openapi.json", super::limits::VIEW);

routes! {
    ControllerClient,
    "decant controller",
    "For operators' certificates, and viewers' for most of what only reads. Only the leader answers; the others say `not-leader`.";

    /// List hosts
    HOSTS = GET "/v2/hosts" as VIEW, fn page_of_hosts(; asks HostQuery) pages Host;
    /// Show a host
    HOST = GET "/v2/hosts/{name}" as VIEW, fn host(name: &str) gives Host;
    /// Add or change a host
    /// If its agent is up, the host is `reachable` when this returns.
    ADD_HOST = PUT "/v2/hosts/{name}" as OPERATOR_COMMAND,
        fn add_host(name: &str; takes AddHost) gives Host;
    /// Forget a host
    REMOVE_HOST = DELETE "/v2/hosts/{name}" as OPERATOR_COMMAND,
        fn remove_host(name: &str) gives_nothing;
    /// Say that every host has been added again, after the store was lost or put back
    CONFIRM_HOSTS = POST "/v2/confirm-hosts" as OPERATOR_COMMAND, fn confirm_hosts() gives_nothing;
    /// Set or remove a host's labels
    LABEL_HOST = POST "/v2/hosts/{name}/labels" as OPERATOR_COMMAND,
        fn label_host(name: &str; takes LabelHost) gives Host;
    /// Start to empty some hosts into the gaps on the others
    CONSOLIDATE = POST "/v2/consolidate" as FLEET_COMMAND,
        fn consolidate(; takes Consolidate) gives Consolidation;
    /// Show what a consolidation would do
    PLAN_CONSOLIDATION = POST "/v2/consolidate/dry-run" as FLEET_COMMAND,
        fn plan_consolidation(; takes Consolidate) gives Consolidation;
    /// Close a host to further VMs
    CORDON = POST "/v2/hosts/{name}/cordon" as OPERATOR_COMMAND, fn cordon(name: &str) gives Host;
    /// Open a host and end its drain
    UNCORDON = POST "/v2/hosts/{name}/uncordon" as OPERATOR_COMMAND,
        fn uncordon(name: &str) gives Host;
    /// Cordon a host and start to empty it
    DRAIN = POST "/v2/hosts/{name}/drain" as OPERATOR_COMMAND,
        fn drain_with(name: &str; may_take StartDrain) gives Host;
    /// Show what a drain would do
    DRAIN_PLAN = GET "/v2/hosts/{name}/drain" as OPERATOR_READ,
        fn drain_plan(name: &str) gives DrainPlan;
    /// Remove the old disks that a host has set aside, and that their guests have outgrown
    CLEAN_HOST = POST "/v2/hosts/{name}/clean" as OPERATOR_COMMAND,
        fn clean_host(name: &str; takes CleanHost) lists Cleaned;
    /// Show what that would remove
    PLAN_CLEANING = POST "/v2/hosts/{name}/clean/dry-run" as OPERATOR_COMMAND,
        fn plan_cleaning(name: &str; takes CleanHost) lists Cleaned;
    /// Have other hosts try a host's migration address, and say why if none reaches it
    CHECK_MIGRATION_ADDRESS = GET "/v2/hosts/{name}/migration-address" as OPERATOR_READ,
        fn check_migration_address(name: &str) lists FailedCheck;
    /// Watch a host
    WATCH_HOST = GET "/v2/hosts/{name}/watch" as VIEW,
        fn watch_host(name: &str) streams Host;
    /// List what a host remembers
    HOST_MIGRATIONS = GET "/v2/hosts/{name}/migrations" as VIEW,
        fn host_migrations(name: &str) lists Migration;

    /// List the copy that counts of each VM
    VMS = GET "/v2/vms" as VIEW, fn page_of_vms(; asks VmQuery) pages Vm;
    /// Boot a VM
    START_VM = POST "/v2/vms" as OPERATOR_COMMAND, fn start_vm(; takes StartVm) gives Vm;
    /// Kill every copy of a VM
    DESTROY_VM = DELETE "/v2/vms/{name}" as OPERATOR_COMMAND,
        fn destroy_vm(name: &str) gives_nothing;
    /// Clear away a VM only if it is dead
    DESTROY_VM_IF_FAILED = POST "/v2/vms/{name}/destroy-if-failed" as OPERATOR_COMMAND,
        fn destroy_vm_if_failed(name: &str) gives_nothing;
    /// Read a console from an offset
    CONSOLE = GET "/v2/vms/{name}/console/{from}" as OPERATOR_READ,
        fn console(name: &str, from: u64) gives Console;
    /// Move a VM once
    MIGRATE_VM = POST "/v2/vms/{name}/migrate" as OPERATOR_COMMAND,
        fn migrate_vm(name: &str; takes MigrateVm) gives Migration;
    /// Show where it would go
    PLAN_MOVE = POST "/v2/vms/{name}/migrate/dry-run" as OPERATOR_COMMAND,
        fn plan_move(name: &str; takes MigrateVm) gives ProposedMove;
    /// Change a VM's pin, anti-affinity group, host selector or parameters
    SET_VM_RULES = POST "/v2/vms/{name}/rules" as OPERATOR_COMMAND,
        fn set_vm_rules(name: &str; takes SetVmRules) gives VmRules;
    /// List the rules of every VM that has any
    VM_RULES = GET "/v2/rules" as VIEW, fn vm_rules() lists VmRules;
    /// Replace all the rules of one VM, which need not be listed
    /// It takes an entry of the list of rules, as from another store.
    IMPORT_VM_RULES = POST "/v2/rules" as OPERATOR_COMMAND,
        fn import_vm_rules(; takes VmRules) gives VmRules;
    /// Resolve a held copy
    RESOLVE_VM = POST "/v2/vms/{name}/resolve" as OPERATOR_COMMAND,
        fn resolve_vm(name: &str; takes ResolveVm) gives_nothing;

    /// List migrations under way and lately ended
    /// The oldest comes first.
    MIGRATIONS = GET "/v2/migrations" as VIEW,
        fn page_of_migrations(; asks MigrationQuery) pages Migration;
    /// Show a migration
    MIGRATION = GET "/v2/migrations/{id}" as VIEW,
        fn migration(id: MigrationId) gives Migration;
    /// Watch a migration
    WATCH_MIGRATION = GET "/v2/migrations/{id}/watch" as VIEW,
        fn watch_migration(id: MigrationId) streams Migration;
    /// List the points of its plot
    SAMPLES = GET "/v2/migrations/{id}/samples" as VIEW,
        fn samples(id: MigrationId) lists Sample;
    /// Cancel before the commit
    CANCEL = POST "/v2/migrations/{id}/cancel" as OPERATOR_COMMAND,
        fn cancel(id: MigrationId) gives Migration;
    /// End precopy now
    POSTCOPY = POST "/v2/migrations/{id}/postcopy" as OPERATOR_COMMAND,
        fn postcopy(id: MigrationId) gives Migration;

    /// Show the latest rollout
    ROLLOUT = GET "/v2/rollout" as VIEW, fn rollout() gives Rollout;
    /// Start a rollout
    START_ROLLOUT = POST "/v2/rollout" as FLEET_COMMAND,
        fn start_rollout(; takes StartRollout) gives Rollout;
    /// Retry the hosts that a rollout has left unpatched
    RETRY_ROLLOUT = POST "/v2/rollout/retry" as FLEET_COMMAND,
        fn retry_rollout(; takes RetryRollout) gives Rollout;
    /// List the rollouts that are kept, oldest first
    ROLLOUTS = GET "/v2/rollouts" as VIEW, fn rollouts() gives Vec<RolloutSummary>;
    /// Show one of them
    ONE_ROLLOUT = GET "/v2/rollouts/{id}" as VIEW, fn one_rollout(id: u64) gives Rollout;
    /// Watch the latest rollout
    WATCH_ROLLOUT = GET "/v2/rollout/watch" as VIEW, fn watch_rollout() streams Rollout;
    /// Forecast a rollout
    DRY_RUN = POST "/v2/rollout/dry-run" as FLEET_COMMAND,
        fn dry_run(; takes DryRun) gives Forecast;
    /// Forecast a rollout, and watch that being done
    WATCH_DRY_RUN = POST "/v2/rollout/dry-run/watch" as FLEET_COMMAND,
        fn watch_dry_run(; takes DryRun) streams DryRunProgress;
    /// Pause the rollout
    PAUSE_ROLLOUT = POST "/v2/rollout/pause" as OPERATOR_COMMAND, fn pause_rollout() gives Rollout;
    /// Resume the rollout
    RESUME_ROLLOUT = POST "/v2/rollout/resume" as OPERATOR_COMMAND,
        fn resume_rollout() gives Rollout;
    /// Abort the rollout
    ABORT_ROLLOUT = POST "/v2/rollout/abort" as OPERATOR_COMMAND, fn abort_rollout() gives Rollout;
    /// Say that a host is patched
    PATCH_DONE = POST "/v2/rollout/done/{host}" as OPERATOR_COMMAND,
        fn patch_done(host: &str) gives_nothing;

    /// Show the latest preparation, and its seeds
    PREPARATION = GET "/v2/preparation" as VIEW, fn preparation() gives Preparation;
    /// Start to copy local disks ahead of a drain or a rollout
    PREPARE = POST "/v2/preparation" as FLEET_COMMAND,
        fn prepare(; takes StartPreparation) gives Preparation;
    /// Cancel the preparation, and remove its seeds
    CANCEL_PREPARATION = POST "/v2/preparation/cancel" as OPERATOR_COMMAND,
        fn cancel_preparation() gives Preparation;

    /// Show the latest rebalance
    REBALANCE = GET "/v2/rebalance" as VIEW, fn rebalance() gives Rebalance;
    /// Start to send VMs back to where they were, or to spread them evenly
    START_REBALANCE = POST "/v2/rebalance" as FLEET_COMMAND,
        fn start_rebalance(; takes StartRebalance) gives Rebalance;
    /// Show what a rebalance would do
    PLAN_REBALANCE = POST "/v2/rebalance/dry-run" as FLEET_COMMAND,
        fn plan_rebalance(; takes StartRebalance) gives RebalancePlan;
    /// Abort the rebalance
    ABORT_REBALANCE = POST "/v2/rebalance/abort" as OPERATOR_COMMAND,
        fn abort_rebalance() gives Rebalance;

    /// Report on the latest rollout, or on another period
    REPORT = GET "/v2/report" as VIEW, fn report(; asks ReportQuery) gives NightReport;
    /// List a report's moves, in the order of their ends
    PAST_MOVES = GET "/v2/report/moves" as VIEW,
        fn page_of_past_moves(; asks PastMoveQuery) pages PastMove;
    /// Export a report's hosts
    HOSTS_CSV = GET "/v2/report/hosts.csv" as VIEW,
        fn hosts_csv(; asks ReportQuery) gives_csv;
    /// Export a report's moves
    MOVES_CSV = GET "/v2/report/moves.csv" as VIEW,
        fn moves_csv(; asks ReportQuery) gives_csv;

    /// Show the fleet at a glance
    OVERVIEW = GET "/v2/overview" as VIEW, fn overview() gives Overview;
    /// List the latest events
    EVENTS = GET "/v2/events" as VIEW, fn events() lists Event;
    /// Watch events, from the oldest that is kept
    WATCH_EVENTS = GET "/v2/events/watch" as VIEW,
        fn watch_events(; asks Resume) streams Event;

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
