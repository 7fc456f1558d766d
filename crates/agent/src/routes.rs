//! The HTTP API: operators may read, and only controllers may command, but for a host's few routes.

use std::sync::Arc;

use axum::Router;
use axum::extract::{FromRequest, FromRequestParts, Request, State};
use axum::http::HeaderMap;
use axum::http::request::Parts;
use axum::response::Response;
use decant_api::agent::{
    Accepted, Arrival, Attempt, Consent, DomainState, FailedCheck, GrantedArrival, GrantedDisks,
    IncomingDisks, IncomingDomain, Needs, Offer, Outgoing, Pace, Rehearsal, Report, Resolve,
    SourceLost, StreamPort, Tidy, Watermark,
};
use decant_api::disks::{Finding, Image};
use decant_api::{Console, Migration, MigrationId, Problem, Vm, VmSpec};
use decant_http::routes::{METRICS, OPENAPI, agent as route};
use decant_http::{
    Caller, ErrorResponse, Json, Path, Query, Reply, RouterExt, Scrape, audited,
    certificate_expiry, lines, probe_port, revocation_routes,
};
use decant_trust::{Identity, Principal};
use tokio::sync::Semaphore;

use crate::commands::Agent;
use crate::doctor::Doctor;
use crate::metrics;

pub fn router(agent: Arc<Agent>, identity: Option<Identity>, doctor: Arc<Doctor>) -> Router {
    let gate = agent.gate.clone();
    let revocations = revocation_routes(identity.clone());
    let routes = Router::new()
        .on(route::REPORT, report)
        .on(route::WATCH, watch)
        .on(route::DELTAS, deltas)
        .on(route::WATERMARK, watermark)
        .on(route::DOCTOR, move |_: ReadAccess| examine(doctor.clone()))
        .on(route::START_VM, start)
        .on(route::DESTROY_VM, destroy)
        .on(route::RESOLVE_VM, resolve)
        .on(route::CONSOLE, console)
        .on(route::REFUSE_STARTS, refuse_starts)
        .on(route::ALLOW_STARTS, allow_starts)
        .on(route::SHUT_DOWN_DOMAIN, shut_down_domain)
        .on(route::FORGET_SHUTDOWN, forget_shutdown)
        .on(route::START_DOMAIN, start_domain)
        .on(route::MARK_DISKS, mark_disks)
        .on(route::UNMARK_DISKS, unmark_disks)
        .on(route::VERIFY_DISKS, verify_disks)
        .on(route::REHEARSE_OUTGOING, rehearse_outgoing)
        .on(route::REHEARSE_INCOMING, rehearse_incoming)
        .on(route::REHEARSE_PATH, {
            let identity = identity.clone();
            move |access, port| rehearse_path(access, port, identity.clone())
        })
        .on(route::INCOMING, incoming)
        .on(route::OFFER, offer)
        .on(route::INCOMING_DOMAIN, incoming_domain)
        .on(route::INCOMING_GRANTED, incoming_granted)
        .on(route::GRANTED_DISKS, granted_disks)
        .on(route::GRANTED_ARRIVAL, granted_arrival)
        .on(route::DOMAIN_STATE, domain_state)
        .on(route::ARRIVAL, arrival)
        .on(route::OUTGOING, outgoing)
        .on(route::TIDY, tidy)
        .on(route::CANCEL, cancel)
        .on(route::POSTCOPY, postcopy)
        .on(route::STOP_WAITING, stop_waiting)
        .on(route::SOURCE_LOST, source_lost)
        .on(OPENAPI, async |_: ReadAccess| Json(route::openapi()))
        .on(METRICS, move |caller, agent| scrape(caller, agent, identity.clone()))
        .with_state(agent);
    audited(gate.guard(routes).merge(revocations), drop)
}

/// The agent, for a caller who may read.
struct ReadAccess(Arc<Agent>);

/// The agent, for a caller who may command.
struct CommandAccess(Arc<Agent>);

impl FromRequestParts<Arc<Agent>> for ReadAccess {
    type Rejection = ErrorResponse;

    async fn from_request_parts(
        parts: &mut Parts,
        agent: &Arc<Agent>,
    ) -> Result<Self, ErrorResponse> {
        let caller = Caller::from_request_parts(parts, agent).await?;
        caller.require(|who| matches!(who, Principal::Operator(_) | Principal::Controller(_)))?;
        Ok(Self(agent.clone()))
    }
}

impl FromRequestParts<Arc<Agent>> for CommandAccess {
    type Rejection = ErrorResponse;

    async fn from_request_parts(
        parts: &mut Parts,
        agent: &Arc<Agent>,
    ) -> Result<Self, ErrorResponse> {
        let caller = Caller::from_request_parts(parts, agent).await?;
        caller.require(|who| matches!(who, Principal::Controller(_)))?;
        Ok(Self(agent.clone()))
    }
}

impl CommandAccess {
    async fn run<T: Send + 'static>(
        self,
        command: impl FnOnce(&Agent) -> Result<T, Problem> + Send + 'static,
    ) -> Reply<T> {
        let run = move || command(&self.0).map_err(|problem| self.0.diagnose(problem));
        let outcome = (decant_http::blocking("command", run).await)
            .unwrap_or_else(|error| Err(Problem::new(decant_api::ProblemKind::Unavailable, error)));
        Ok(Json(outcome.inspect_err(|problem| tracing::warn!(%problem, "a command was refused"))?))
    }

    /// For slow work that any host may ask for. It waits without a thread, since the controller's
    /// commands need those too, and leaves the queue if its caller hangs up.
    async fn run_in_turn<T: Send + 'static>(
        self,
        turns: &'static Semaphore,
        command: impl FnOnce(&Agent) -> Result<T, Problem> + Send + 'static,
    ) -> Reply<T> {
        let turn = turns.acquire().await.expect("it is never closed");
        self.run(move |agent| {
            let _turn = turn;
            command(agent)
        })
        .await
    }
}

async fn report(ReadAccess(agent): ReadAccess) -> Json<Report> {
    Json(agent.report())
}

async fn scrape(
    caller: Caller,
    State(agent): State<Arc<Agent>>,
    identity: Option<Identity>,
) -> Result<Scrape, ErrorResponse> {
    let scrape = Scrape::begin(&caller, identity.as_ref())?;
    metrics::show_report(&agent.report(), &scrape);
    agent.totals.lock().show(&scrape);
    Ok(scrape)
}

async fn watch(ReadAccess(agent): ReadAccess) -> Response {
    lines(decant_http::reports(agent.changes.subscribe(), Pace::default(), move || agent.report()))
}

async fn deltas(
    ReadAccess(agent): ReadAccess,
    headers: HeaderMap,
    Query(pace): Query<Pace>,
) -> Result<Response, ErrorResponse> {
    decant_http::check_controller_release(&headers)?;
    Ok(lines(decant_http::deltas(agent.changes.subscribe(), pace, move || agent.report())))
}

async fn watermark(ReadAccess(agent): ReadAccess) -> Json<Watermark> {
    let watermark = agent.gate.watermark();
    agent.changes.send_replace(());
    Json(watermark)
}

async fn examine(doctor: Arc<Doctor>) -> Reply<Vec<FailedCheck>> {
    Ok(Json(doctor.failed_checks().await?))
}

async fn console(
    ReadAccess(agent): ReadAccess,
    Path((name, from)): Path<(String, u64)>,
) -> Reply<Console> {
    Ok(Json(agent.console(&name, from)?))
}

async fn start(access: CommandAccess, Json(spec): Json<VmSpec>) -> Reply<Vm> {
    access.run(move |agent| agent.start(&spec)).await
}

async fn destroy(access: CommandAccess, Path(name): Path<String>) -> Result<(), ErrorResponse> {
    access.run(move |agent| agent.destroy(&name)).await.map(drop)
}

async fn resolve(
    access: CommandAccess,
    Path(name): Path<String>,
    Json(resolve): Json<Resolve>,
) -> Result<(), ErrorResponse> {
    access.run(move |agent| agent.resolve(&name, resolve)).await.map(drop)
}

async fn refuse_starts(access: CommandAccess) -> Result<(), ErrorResponse> {
    access.run(Agent::refuse_starts).await.map(drop)
}

async fn allow_starts(CommandAccess(agent): CommandAccess) {
    agent.start_lock.release();
}

async fn shut_down_domain(
    access: CommandAccess,
    Path(uuid): Path<String>,
) -> Result<(), ErrorResponse> {
    access.run(move |agent| agent.shut_down_domain(&uuid)).await.map(drop)
}

async fn forget_shutdown(
    access: CommandAccess,
    Path(uuid): Path<String>,
) -> Result<(), ErrorResponse> {
    access.run(move |agent| agent.forget_shutdown(&uuid)).await.map(drop)
}

async fn start_domain(
    access: CommandAccess,
    Path(uuid): Path<String>,
) -> Result<(), ErrorResponse> {
    access.run(move |agent| agent.start_domain(&uuid)).await.map(drop)
}

async fn mark_disks(access: CommandAccess, Json(attempt): Json<Attempt>) -> Reply<Vec<Image>> {
    access.run(move |agent| agent.mark_disks(&attempt)).await
}

async fn unmark_disks(CommandAccess(agent): CommandAccess, Path(id): Path<MigrationId>) {
    agent.unmark_disks(id);
}

async fn verify_disks(
    access: CommandAccess,
    Json(it): Json<IncomingDisks>,
) -> Result<(), ErrorResponse> {
    access.run(move |agent| agent.verify_disks(&it)).await.map(drop)
}

async fn rehearse_outgoing(access: CommandAccess, Json(it): Json<Rehearsal>) -> Reply<Needs> {
    access.run(move |agent| agent.rehearse_outgoing(&it)).await
}

async fn rehearse_incoming(access: CommandAccess, Json(it): Json<Needs>) -> Reply<Consent> {
    access.run(move |agent| agent.rehearse_incoming(&it)).await
}

async fn rehearse_path(
    _: CommandAccess,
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

async fn incoming(access: CommandAccess, Json(attempt): Json<Attempt>) -> Reply<Migration> {
    access.run(move |agent| agent.incoming(&attempt)).await
}

async fn offer(access: CommandAccess, Json(attempt): Json<Attempt>) -> Reply<Offer> {
    access.run(move |agent| agent.offer(&attempt)).await
}

async fn incoming_domain(
    access: CommandAccess,
    Json(it): Json<IncomingDomain>,
) -> Reply<Migration> {
    access.run(move |agent| agent.incoming_domain(&it)).await
}

/// This and the next two are a host's commands. Their authority is the [grant](crate::grant).
async fn incoming_granted(
    caller: Caller,
    State(agent): State<Arc<Agent>>,
    request: Request,
) -> Reply<Accepted> {
    // The body is read only for a host.
    caller.require(|who| matches!(who, Principal::Host(_)))?;
    let Json::<IncomingDomain>(it) = Json::from_request(request, &()).await?;
    caller.require(|who| matches!(who, Principal::Host(name) if *name == it.attempt.source))?;
    CommandAccess(agent).run(move |agent| agent.incoming_granted(&it)).await
}

async fn granted_disks(
    caller: Caller,
    State(agent): State<Arc<Agent>>,
    request: Request,
) -> Reply<Vec<Finding>> {
    caller.require(|who| matches!(who, Principal::Host(_)))?;
    static TURNS: Semaphore = Semaphore::const_new(16);
    let Json::<GrantedDisks>(it) = Json::from_request(request, &()).await?;
    let (access, has_ticket) = (CommandAccess(agent), it.ticket.is_some());
    let examine = move |agent: &Agent| agent.granted_disks(&it);
    if has_ticket { access.run(examine).await } else { access.run_in_turn(&TURNS, examine).await }
}

async fn granted_arrival(
    caller: Caller,
    State(agent): State<Arc<Agent>>,
    request: Request,
) -> Result<(), ErrorResponse> {
    caller.require(|who| matches!(who, Principal::Host(_)))?;
    let Json::<GrantedArrival>(it) = Json::from_request(request, &()).await?;
    CommandAccess(agent).run(move |agent| agent.granted_arrival(&it)).await.map(drop)
}

async fn domain_state(
    caller: Caller,
    State(agent): State<Arc<Agent>>,
    Path(uuid): Path<String>,
) -> Reply<DomainState> {
    static TURNS: Semaphore = Semaphore::const_new(4);
    caller.require(|who| matches!(who, Principal::Host(_)))?;
    CommandAccess(agent).run_in_turn(&TURNS, move |agent| agent.domain_state(&uuid)).await
}

async fn arrival(
    caller: Caller,
    State(agent): State<Arc<Agent>>,
    Path(id): Path<MigrationId>,
) -> Reply<Arrival> {
    caller.require(|who| matches!(who, Principal::Host(_)))?;
    let is_caller = |host: &str| {
        caller.require(|who| matches!(who, Principal::Host(name) if name == host)).is_ok()
    };
    Ok(Json(agent.arrival(id, is_caller)))
}

async fn outgoing(access: CommandAccess, Json(outgoing): Json<Outgoing>) -> Reply<Migration> {
    access.run(move |agent| agent.outgoing(&outgoing)).await
}

async fn tidy(
    access: CommandAccess,
    Path(id): Path<MigrationId>,
    Json(it): Json<Tidy>,
) -> Result<(), ErrorResponse> {
    access.run(move |agent| agent.tidy(id, it.is_elsewhere)).await.map(drop)
}

async fn cancel(access: CommandAccess, Path(id): Path<MigrationId>) -> Reply<Migration> {
    access.run(move |agent| agent.steer(id, |it| it.cancel())).await
}

async fn source_lost(
    access: CommandAccess,
    Path(id): Path<MigrationId>,
    Json(it): Json<SourceLost>,
) -> Reply<Migration> {
    access.run(move |agent| agent.source_lost(id, it.evidence)).await
}

async fn stop_waiting(access: CommandAccess, Path(id): Path<MigrationId>) -> Reply<Migration> {
    access.run(move |agent| agent.stop_waiting(id)).await
}

async fn postcopy(access: CommandAccess, Path(id): Path<MigrationId>) -> Reply<Migration> {
    access.run(move |agent| agent.steer(id, |it| it.start_postcopy())).await
}
