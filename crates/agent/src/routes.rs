//! The handlers of the HTTP API. [`decant_http::routes::agent`] says who may call each.

use std::convert::Infallible;
use std::sync::Arc;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use axum::response::Response;
use axum::{Extension, Router};
use decant_api::agent::{
    Accepted, Arrival, Attempt, Consent, FailedCheck, GrantedDisks, IncomingDisks, IncomingDomain,
    Needs, Offered, Outgoing, Pace, RefuseStarts, Rehearsal, Report, Resolve, SourceLost,
    StreamPort, Tidy, Watermark,
};
use decant_api::cleaning::{DiskLineage, RemoveOldDisk};
use decant_api::disks::{ComparedFiles, Finding, Image};
use decant_api::seeds::{OutgoingSeed, SeedOrder};
use decant_api::steps::StepOrder;
use decant_api::{Console, Migration, MigrationId, Problem, Vm, VmSpec};
use decant_http::routes::{METRICS, agent as route};
use decant_http::{
    Caller, CallerAddress, CallerConnection, ErrorResponse, Json, Path, Query, Reply, RouterExt,
    Scrape, audited, certificate_expiry, lines, probe_port, renewal_routes, revocation_routes,
};
use decant_trust::{Identity, Principal};

use crate::commands::Agent;
use crate::doctor::Doctor;
use crate::metrics;

pub fn router(agent: Arc<Agent>, identity: Option<Identity>, doctor: Arc<Doctor>) -> Router {
    let gate = agent.gate.clone();
    let of_certificates =
        revocation_routes(identity.clone()).merge(renewal_routes(identity.clone()));
    let routes = Router::new()
        .on(route::REPORT, report)
        .on(route::WATCH, watch)
        .on(route::DELTAS, deltas)
        .on(route::WATERMARK, watermark)
        .on(route::DOCTOR, move || examine(doctor.clone()))
        .on(route::START_VM, start)
        .on(route::DESTROY_VM, destroy)
        .on(route::RESOLVE_VM, resolve)
        .on(route::CONSOLE, console)
        .on(route::REFUSE_STARTS, refuse_starts)
        .on(route::ALLOW_STARTS, allow_starts)
        .on(route::SHUT_DOWN_DOMAIN, shut_down_domain)
        .on(route::FORGET_SHUTDOWN, forget_shutdown)
        .on(route::START_DOMAIN, start_domain)
        .on(route::RUN_STEP, run_step)
        .on(route::HASH_OUTGOING, hash_outgoing)
        .on(route::HASH_INCOMING, hash_incoming)
        .on(route::MARK_DISKS, mark_disks)
        .on(route::UNMARK_DISKS, unmark_disks)
        .on(route::VERIFY_DISKS, verify_disks)
        .on(route::REHEARSE_OUTGOING, rehearse_outgoing)
        .on(route::REHEARSE_INCOMING, rehearse_incoming)
        .on(route::REHEARSE_PATH, {
            let identity = identity.clone();
            move |port| rehearse_path(port, identity.clone())
        })
        .on(route::INCOMING, incoming)
        .on(route::OFFER, offer)
        .on(route::INCOMING_DOMAIN, incoming_domain)
        .on(route::INCOMING_GRANTED, incoming_granted)
        .on(route::GRANTED_DISKS, granted_disks)
        .on(route::ARRIVAL, arrival)
        .on(route::OUTGOING, outgoing)
        .on(route::TIDY, tidy)
        .on(route::CANCEL, cancel)
        .on(route::POSTCOPY, postcopy)
        .on(route::STOP_WAITING, stop_waiting)
        .on(route::SOURCE_LOST, source_lost)
        .on(route::INCOMING_SEED, incoming_seed)
        .on(route::OUTGOING_SEED, outgoing_seed)
        .on(route::DROP_SEED, drop_seed)
        .on(route::SET_ASIDE, async |access: Access| access.run(Agent::list_set_aside).await)
        .on(route::REMOVE_OLD_DISK, remove_old_disk)
        .on(route::LINEAGE, lineage)
        .on(route::OPENAPI, async || Json(route::openapi()))
        .on(METRICS, move |agent| scrape(agent, identity.clone()))
        .with_state(agent);
    audited(gate.guard(routes).merge(of_certificates), route::all(), drop)
}

type Audit = axum::Extension<Arc<decant_http::AuditEntry>>;

/// The agent, as a handler takes it.
struct Access(Arc<Agent>);

impl FromRequestParts<Arc<Agent>> for Access {
    type Rejection = Infallible;

    async fn from_request_parts(_: &mut Parts, agent: &Arc<Agent>) -> Result<Self, Infallible> {
        Ok(Self(agent.clone()))
    }
}

impl Access {
    async fn run<T: Send + 'static>(
        self,
        command: impl FnOnce(&Agent) -> Result<T, Problem> + Send + 'static,
    ) -> Reply<T> {
        let run = move || command(&self.0).map_err(|problem| self.0.diagnose(problem));
        let outcome = (decant_http::blocking("command", run).await)
            .unwrap_or_else(|error| Err(Problem::new(decant_api::ProblemKind::Unavailable, error)));
        Ok(Json(outcome.inspect_err(|problem| tracing::warn!(%problem, "a command was refused"))?))
    }
}

async fn report(Access(agent): Access) -> Json<Report> {
    Json(agent.report())
}

async fn scrape(Access(agent): Access, identity: Option<Identity>) -> Scrape {
    let scrape = Scrape::begin(identity.as_ref());
    metrics::show_report(&agent.report(), &scrape);
    agent.totals.lock().show(&scrape);
    scrape
}

async fn watch(Access(agent): Access) -> Response {
    lines(decant_http::reports(agent.changes.subscribe(), Pace::default(), move || agent.report()))
}

async fn deltas(Access(agent): Access, Query(pace): Query<Pace>) -> Response {
    lines(decant_http::deltas(agent.changes.subscribe(), pace, move || agent.report()))
}

async fn watermark(Access(agent): Access) -> Json<Watermark> {
    let watermark = agent.gate.watermark();
    agent.changes.send_replace(());
    Json(watermark)
}

async fn examine(doctor: Arc<Doctor>) -> Reply<Vec<FailedCheck>> {
    Ok(Json(doctor.failed_checks().await?))
}

async fn console(Access(agent): Access, Path((name, from)): Path<(String, u64)>) -> Reply<Console> {
    Ok(Json(agent.console(&name, from)?))
}

async fn start(access: Access, Json(spec): Json<VmSpec>) -> Reply<Vm> {
    access.run(move |agent| agent.start(&spec)).await
}

async fn destroy(access: Access, Path(name): Path<String>) -> Result<(), ErrorResponse> {
    access.run(move |agent| agent.destroy(&name)).await.map(drop)
}

async fn resolve(
    access: Access,
    Path(name): Path<String>,
    Json(resolve): Json<Resolve>,
) -> Result<(), ErrorResponse> {
    access.run(move |agent| agent.resolve(&name, resolve)).await.map(drop)
}

async fn refuse_starts(
    access: Access,
    known: Option<Json<RefuseStarts>>,
) -> Result<(), ErrorResponse> {
    let known = known.map(|Json(known)| known).unwrap_or_default();
    access
        .run(move |agent| agent.refuse_starts(|id| known.locked_servers.contains(id)))
        .await
        .map(drop)
}

async fn allow_starts(Access(agent): Access) {
    agent.start_lock.release();
}

async fn shut_down_domain(access: Access, Path(uuid): Path<String>) -> Result<(), ErrorResponse> {
    access.run(move |agent| agent.shut_down_domain(&uuid)).await.map(drop)
}

async fn forget_shutdown(access: Access, Path(uuid): Path<String>) -> Result<(), ErrorResponse> {
    access.run(move |agent| agent.forget_shutdown(&uuid)).await.map(drop)
}

async fn start_domain(access: Access, Path(uuid): Path<String>) -> Result<(), ErrorResponse> {
    access.run(move |agent| agent.start_domain(&uuid)).await.map(drop)
}

async fn run_step(access: Access, Json(order): Json<StepOrder>) -> Result<(), ErrorResponse> {
    access.run(move |agent| agent.run_step(&order)).await.map(drop)
}

async fn hash_outgoing(access: Access, Json(vm): Json<VmSpec>) -> Reply<Vec<String>> {
    access.run(move |agent| agent.hash_outgoing(&vm)).await
}

async fn hash_incoming(access: Access, Json(it): Json<ComparedFiles>) -> Result<(), ErrorResponse> {
    access.run(move |agent| agent.hash_incoming(&it)).await.map(drop)
}

async fn mark_disks(
    access: Access,
    Extension(controller): Extension<CallerConnection>,
    Json(attempt): Json<Attempt>,
) -> Reply<Vec<Image>> {
    access.run(move |agent| agent.mark_disks(&attempt, controller)).await
}

async fn unmark_disks(access: Access, Path(id): Path<MigrationId>) -> Result<(), ErrorResponse> {
    let unmark = move |agent: &Agent| {
        agent.unmark_disks(id);
        Ok(())
    };
    access.run(unmark).await.map(drop)
}

async fn verify_disks(access: Access, Json(it): Json<IncomingDisks>) -> Result<(), ErrorResponse> {
    access.run(move |agent| agent.verify_disks(&it)).await.map(drop)
}

async fn rehearse_outgoing(access: Access, Json(it): Json<Rehearsal>) -> Reply<Needs> {
    access.run(move |agent| agent.rehearse_outgoing(&it)).await
}

async fn rehearse_incoming(access: Access, Json(it): Json<Needs>) -> Reply<Consent> {
    access.run(move |agent| agent.rehearse_incoming(&it)).await
}

async fn rehearse_path(
    Json(StreamPort { host, address }): Json<StreamPort>,
    identity: Option<Identity>,
) -> Reply<()> {
    let reached = match identity {
        Some(own) => {
            certificate_expiry(address, &Principal::Host(host.clone()), &own).await.map(drop)
        }
        None => probe_port(address).await,
    };
    let unreached = |error| {
        let why =
            format!("it cannot reach host `{host}` at its migration address, {address}: {error}");
        Problem::new(decant_api::ProblemKind::Conflict, why)
    };
    Ok(Json(reached.map_err(unreached)?))
}

async fn incoming(access: Access, Json(attempt): Json<Attempt>) -> Reply<Migration> {
    access.run(move |agent| agent.incoming(&attempt)).await
}

async fn offer(
    access: Access,
    Extension(controller): Extension<CallerConnection>,
    Json(attempt): Json<Attempt>,
) -> Reply<Offered> {
    access.run(move |agent| agent.offer(&attempt, controller, false)).await
}

async fn incoming_domain(access: Access, Json(it): Json<IncomingDomain>) -> Reply<Migration> {
    access.run(move |agent| agent.incoming_domain(&it)).await
}

/// This and the next two are a host's commands. Their authority is the [grant](crate::grant).
async fn incoming_granted(
    caller: Caller,
    Extension(CallerAddress(address)): Extension<CallerAddress>,
    access: Access,
    audit: Audit,
    Json(it): Json<IncomingDomain>,
) -> Reply<Accepted> {
    caller.require(|who| matches!(who, Principal::Host(name) if *name == it.attempt.source))?;
    access.run(move |agent| agent.incoming_granted(&it, address, &audit)).await
}

async fn granted_disks(
    access: Access,
    audit: Audit,
    Json(request): Json<GrantedDisks>,
) -> Reply<Vec<Finding>> {
    access.run(move |agent| agent.granted_disks(&request, &audit)).await
}

async fn arrival(
    caller: Caller,
    Access(agent): Access,
    Path(id): Path<MigrationId>,
) -> Reply<Arrival> {
    Ok(Json(agent.arrival(id, &caller)))
}

async fn outgoing(access: Access, Json(outgoing): Json<Outgoing>) -> Reply<Migration> {
    access.run(move |agent| agent.outgoing(&outgoing)).await
}

async fn incoming_seed(access: Access, Json(order): Json<SeedOrder>) -> Result<(), ErrorResponse> {
    access.run(move |agent| agent.incoming_seed(&order)).await.map(drop)
}

async fn outgoing_seed(
    access: Access,
    Json(order): Json<OutgoingSeed>,
) -> Result<(), ErrorResponse> {
    access.run(move |agent| agent.outgoing_seed(&order)).await.map(drop)
}

async fn remove_old_disk(
    access: Access,
    Json(order): Json<RemoveOldDisk>,
) -> Result<(), ErrorResponse> {
    access.run(move |agent| agent.remove_old_disk(&order)).await.map(drop)
}

async fn lineage(access: Access, Path(uuid): Path<String>) -> Reply<Vec<DiskLineage>> {
    access.run(move |agent| agent.lineage(&uuid)).await
}

async fn drop_seed(access: Access, Path(name): Path<String>) -> Result<(), ErrorResponse> {
    access.run(move |agent| agent.drop_seed(&name)).await.map(drop)
}

async fn tidy(
    access: Access,
    Path(id): Path<MigrationId>,
    Json(it): Json<Tidy>,
) -> Result<(), ErrorResponse> {
    access.run(move |agent| agent.tidy(id, it.is_elsewhere)).await.map(drop)
}

async fn cancel(access: Access, Path(id): Path<MigrationId>) -> Reply<Migration> {
    access.run(move |agent| agent.steer(id, |it| it.cancel())).await
}

async fn source_lost(
    access: Access,
    Path(id): Path<MigrationId>,
    Json(it): Json<SourceLost>,
) -> Reply<Migration> {
    access.run(move |agent| agent.source_lost(id, it.evidence)).await
}

async fn stop_waiting(access: Access, Path(id): Path<MigrationId>) -> Reply<Migration> {
    access.run(move |agent| agent.stop_waiting(id)).await
}

async fn postcopy(access: Access, Path(id): Path<MigrationId>) -> Reply<Migration> {
    access.run(move |agent| agent.force_postcopy(id)).await
}
