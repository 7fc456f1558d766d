//! The API of [`decant_api::controller`].

mod lists;
mod metrics;
mod placement;
mod preparation;
mod report;
mod rollout;
mod status;

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{FromRequestParts, Request, State};
use axum::http::request::Parts;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::Response;
use axum::{Extension, Router};
use decant_api::agent::{Arrival, FailedCheck, Tidy};
use decant_api::cleaning::{CleanHost, Cleaned};
use decant_api::controller::{
    AddHost, DrainPlan, Host, MigrateVm, ProposedMove, ResolveVm, StartDrain, StartVm,
};
use decant_api::events::EventKind;
use decant_api::{Console, Migration, MigrationId, Problem, ProblemKind, Vm};
use decant_http::routes::controller as route;
use decant_http::{
    AgentClient, Caller, ErrorResponse, Json, Path, Reply, RouterExt, audited, lines,
    renewal_routes, revocation_routes,
};
use decant_trust::Identity;
use futures_util::stream;
use serde::Serialize;
use tokio::sync::watch;

use super::leader::Leader;
use super::{Setup, revocations};
use crate::state::{self, Fleet};
use crate::store::Store;

/// How long a request to move a VM waits for its hosts to tidy up, or to look at it again.
const SETTLE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a watch waits for the second host's statistics. A source that is cut off from its
/// destination may not learn of the end for much longer.
const STATS_TIMEOUT: Duration = Duration::from_secs(3);
const SHARE_TIMEOUT: Duration = Duration::from_secs(2);

type CurrentLeader = watch::Receiver<Option<Arc<Leader>>>;

pub(super) fn router(current_leader: CurrentLeader, setup: Setup, store: Store) -> Router {
    let routes = Router::new()
        .on(route::HOST, host)
        .on(route::ADD_HOST, add_host)
        .on(route::REMOVE_HOST, remove_host)
        .on(route::CONFIRM_HOSTS, confirm_hosts)
        .on(route::WATCH_HOST, watch_host)
        .on(route::HOST_MIGRATIONS, host_migrations)
        .on(route::CORDON, |at, name| amend(at, name, Fleet::cordon))
        .on(route::UNCORDON, uncordon)
        .on(route::CHECK_MIGRATION_ADDRESS, check_migration_address)
        .on(route::CLEAN_HOST, |at, name, request| clean_host(at, name, request, false))
        .on(route::PLAN_CLEANING, |at, name, request| clean_host(at, name, request, true))
        .on(route::DRAIN_PLAN, drain_plan)
        .on(route::DRAIN, drain)
        .on(route::START_VM, start_vm)
        .on(route::DESTROY_VM, destroy_vm)
        .on(route::DESTROY_VM_IF_FAILED, destroy_failed_vm)
        .on(route::CONSOLE, console)
        .on(route::MIGRATE_VM, migrate_vm)
        .on(route::PLAN_MOVE, plan_move)
        .on(route::RESOLVE_VM, resolve_vm)
        .on(route::MIGRATION, migration)
        .on(route::WATCH_MIGRATION, watch_migration)
        .on(route::CANCEL, cancel)
        .on(route::POSTCOPY, postcopy)
        .merge(lists::router())
        .merge(placement::router())
        .merge(preparation::router())
        .merge(report::router())
        .merge(rollout::router())
        .merge(status::router(setup.clone()))
        .with_state(current_leader)
        .layer(Extension(store.clone()))
        .merge(renewal_routes(setup.identity.clone()))
        .merge(
            revocation_routes(setup.identity.clone())
                .layer(from_fn_with_state((store, setup.identity.clone()), share_revocations)),
        );
    let known = route::all().into_iter().chain(status::page_routes()).collect();
    audited(routes, known, move |command| setup.events.publish(EventKind::Command(command)))
}

/// Has a list that was offered stored before the answer, so that the next leader enforces it.
async fn share_revocations(
    State((store, identity)): State<(Store, Option<Identity>)>,
    request: Request,
    next: Next,
) -> Response {
    let is_offer = !request.method().is_safe();
    let response = next.run(request).await;
    if is_offer {
        // While etcd does not answer nobody leads, and the list is stored later.
        _ = tokio::time::timeout(SHARE_TIMEOUT, revocations::share(&store, identity.as_ref()))
            .await;
    }
    response
}

/// The way for a handler to reach the fleet: this controller leads, and has caught up.
struct Leading(Arc<Leader>);

impl FromRequestParts<CurrentLeader> for Leading {
    type Rejection = ErrorResponse;

    async fn from_request_parts(
        parts: &mut Parts,
        current_leader: &CurrentLeader,
    ) -> Result<Self, ErrorResponse> {
        let leader = current_leader.borrow().clone();
        if let Some(leader) = leader
            && leader.caught_up().await.is_ok()
            && !leader.term.leadership.certain_for().is_zero()
        {
            // A new leader may have learnt from the agents meanwhile that the caller is revoked.
            return Caller::from_request_parts(parts, current_leader).await.map(|_| Self(leader));
        }
        let advice = match parts.extensions.get().and_then(Store::other_leader) {
            Some(leader) => format!("the leader is {leader}"),
            None => "ask the others too, and check that etcd has a quorum".into(),
        };
        let advice = format!("this controller does not lead; {advice}");
        Err(ErrorResponse::new(ProblemKind::NotLeader, advice))
    }
}

async fn host(Leading(leader): Leading, Path(name): Path<String>) -> Reply<Host> {
    Ok(Json(leader.read(|fleet| fleet.host(&name))?))
}

async fn watch_host(
    Leading(leader): Leading,
    Path(name): Path<String>,
) -> Result<Response, ErrorResponse> {
    watch(leader, Duration::ZERO, move |fleet| fleet.host(&name))
}

async fn host_migrations(
    Leading(leader): Leading,
    Path(name): Path<String>,
) -> Reply<Vec<Migration>> {
    leader.once_durable(Json(leader.read(|fleet| fleet.host_migrations(&name))?)).await
}

async fn drain_plan(Leading(leader): Leading, Path(name): Path<String>) -> Reply<DrainPlan> {
    Ok(Json(leader.rehearse_drain(&name).await?))
}

async fn clean_host(
    Leading(leader): Leading,
    Path(name): Path<String>,
    Json(request): Json<CleanHost>,
    is_dry_run: bool,
) -> Reply<Vec<Cleaned>> {
    Ok(Json(leader.clean(&name, request, is_dry_run).await?))
}

async fn check_migration_address(
    Leading(leader): Leading,
    Path(name): Path<String>,
) -> Reply<Vec<FailedCheck>> {
    leader.read(|fleet| fleet.host(&name))?;
    let cause = leader.check_migration_address(&name).await.err();
    let failed =
        cause.map(|it| FailedCheck { check: "migration address".into(), detail: it.to_string() });
    Ok(Json(Vec::from_iter(failed)))
}

async fn add_host(
    Leading(leader): Leading,
    Path(name): Path<String>,
    Json(request): Json<AddHost>,
) -> Reply<Host> {
    let address = request.address;
    let connection = leader
        .update(|fleet| fleet.add_host(&name, request).map(|()| leader.connect(&name, address)))?;
    leader.saved().await?;
    leader
        .term_ended
        .run_until_cancelled(connection.closed.run_until_cancelled(connection.tried.wait()))
        .await
        // As when this very host has shown the store to be lost. Clients then ask the next leader.
        .ok_or_else(|| {
            ErrorResponse::new(ProblemKind::NotLeader, "the lead was lost; ask again")
        })?;
    host(Leading(leader), Path(name)).await
}

async fn confirm_hosts(Leading(leader): Leading) -> Result<(), ErrorResponse> {
    leader.update(Fleet::confirm_hosts);
    leader.saved().await
}

async fn remove_host(
    Leading(leader): Leading,
    Path(name): Path<String>,
) -> Result<(), ErrorResponse> {
    let locked = leader.agent(&name).ok().filter(|_| leader.read(|it| it.refuses_starts(&name)));
    leader.update(|fleet| fleet.remove_host(&name).map(|()| leader.disconnect(&name)))?;
    // Nobody would tell it later. If this fails, the hook's refusal says what to do.
    if let Some(agent) = locked {
        _ = agent.allow_starts().await;
    }
    leader.saved().await
}

/// The caller may start a domain next.
async fn uncordon(Leading(leader): Leading, Path(name): Path<String>) -> Reply<Host> {
    leader.update(|fleet| fleet.uncordon(&name))?;
    leader.saved().await?;
    let is_open = leader.until(Duration::ZERO, |it| (!it.refuses_starts(&name)).then_some(()));
    let _ = tokio::time::timeout(SETTLE_TIMEOUT, is_open).await;
    host(Leading(leader), Path(name)).await
}

async fn drain(at: Leading, name: Path<String>, request: Option<Json<StartDrain>>) -> Reply<Host> {
    let request = request.map(|Json(request)| request).unwrap_or_default();
    amend(at, name, |fleet, name| fleet.drain_with(name, request)).await
}

async fn amend(
    Leading(leader): Leading,
    Path(name): Path<String>,
    change: impl FnOnce(&mut Fleet, &str) -> Result<(), state::Error>,
) -> Reply<Host> {
    leader.update(|fleet| change(fleet, &name))?;
    leader.saved().await?;
    host(Leading(leader), Path(name)).await
}

async fn start_vm(Leading(leader): Leading, Json(request): Json<StartVm>) -> Reply<Vm> {
    let boot = leader.update(|fleet| fleet.start_vm(request))?;
    let vm = leader.boot(boot).await?;
    // If the lead is lost first, the VM runs all the same, and the next leader registers it.
    let _ = leader.saved().await;
    Ok(Json(vm))
}

async fn destroy_vm(
    Leading(leader): Leading,
    Path(name): Path<String>,
) -> Result<(), ErrorResponse> {
    let target = leader.update(|fleet| fleet.destroy_vm(&name))?;
    // Twice, since a move that no controller ordered may have made another copy meanwhile.
    for _ in 0..2 {
        for host in leader.read(|fleet| fleet.holders(&target)) {
            // Killing one copy of a moving VM may end the other, so the outcome is judged by what is
            // left.
            let _ =
                leader.command(&host, async |agent| agent.destroy_vm(target.name()).await).await;
        }
        if leader.read(|fleet| {
            fleet.holders(&target).iter().any(|it| fleet.unreachable_reason(it).is_some())
        }) {
            break;
        }
    }
    leader.update(|fleet| fleet.confirm_destroyed(&target))?;
    leader.saved().await
}

async fn destroy_failed_vm(
    Leading(leader): Leading,
    Path(name): Path<String>,
) -> Result<(), ErrorResponse> {
    leader.destroy_failed_vm(&name).await?;
    leader.saved().await
}

async fn console(
    Leading(leader): Leading,
    Path((name, from)): Path<(String, u64)>,
) -> Reply<Console> {
    loop {
        let (vm, host) = leader.read(|fleet| fleet.host_of(&name))?;
        let answer = leader.command(&host, async |agent| agent.console(&vm, from).await).await;
        // Otherwise the VM has moved meanwhile, and its new host is asked.
        if answer.is_ok() || leader.read(|fleet| fleet.host_of(&name))?.1 == host {
            return Ok(Json(answer?));
        }
    }
}

async fn migrate_vm(
    Leading(leader): Leading,
    Path(name): Path<String>,
    Json(request): Json<MigrateVm>,
) -> Reply<Migration> {
    let start = async || {
        wait_until_settled(&leader, &name).await;
        let outgoing = leader.update(|fleet| fleet.migrate_vm(&name, request.clone()))?;
        Ok::<_, ErrorResponse>((outgoing.attempt.clone(), leader.start_move(outgoing).await))
    };
    let (mut attempt, mut started) = start().await?;
    // A destination may learn only from Prepare that the engine will not do.
    if started.is_err() && leader.read(|fleet| fleet.would_fall_back(&attempt)) {
        (attempt, started) = start().await?;
    }
    started?;
    migration(Leading(leader), Path(attempt.id)).await
}

async fn plan_move(
    Leading(leader): Leading,
    Path(name): Path<String>,
    Json(request): Json<MigrateVm>,
) -> Reply<ProposedMove> {
    wait_until_settled(&leader, &name).await;
    let planned = leader.read(|fleet| fleet.plan_move(&name, request.destination.as_deref()))?;
    Ok(Json(leader.rehearse_move(planned).await?))
}

/// A move ends at one host's report, so the next may be asked for before the other host's has come.
/// Likewise a backup may have ended since its host last looked. After the timeout the request is judged
/// as things stand.
async fn wait_until_settled(leader: &Leader, vm: &str) {
    let is_settled = |fleet: &Fleet| !(fleet.is_settling(vm) || fleet.may_move_soon(vm));
    let settled = leader.until(Duration::ZERO, |fleet| is_settled(fleet).then_some(()));
    let _ = tokio::time::timeout(SETTLE_TIMEOUT, settled).await;
}

/// Fails unless the destination of that move lets its source have `vm` back.
async fn ask_witness(
    leader: &Leader,
    vm: &str,
    (host, id): (String, MigrationId),
) -> Result<(), ErrorResponse> {
    let word = match leader.ask(&host, async |agent| agent.arrival(id).await).await {
        // An agent of 0.4.0 tells only the move's source, and keeps no such word across a boot.
        Err(decant_http::Error::Refused(problem)) if problem.kind == ProblemKind::Forbidden => {
            Some(Arrival::Unknown)
        }
        word => word.ok(),
    };
    Ok(Fleet::check_word(vm, host, word)?)
}

async fn resolve_vm(
    Leading(leader): Leading,
    Path(name): Path<String>,
    Json(request): Json<ResolveVm>,
) -> Result<(), ErrorResponse> {
    if let Some((host, id, tidy)) =
        leader.read(|fleet| fleet.resolve_doubt(&name, request.resume))?
    {
        let source = leader.read(|fleet| fleet.source_to_take_back(id)).filter(|_| request.resume);
        if source.is_some() {
            ask_witness(&leader, &name, (host.clone(), id)).await?;
        }
        leader.command(&host, async |agent| agent.tidy(id, &tidy).await).await?;
        if let Some(source) = source {
            let stayed = Tidy { is_elsewhere: false };
            leader.command(&source, async |agent| agent.tidy(id, &stayed).await).await?;
        }
        return Ok(());
    }
    let (held, release) = leader.read(|fleet| fleet.resolve_vm(&name, request))?;
    if let Some(witness) = leader.read(|fleet| fleet.witness_of(&held)).filter(|_| release.resume) {
        ask_witness(&leader, &held.spec.name, witness).await?;
    }
    let Vm { spec, host, .. } = held;
    leader.command(&host, async |agent| agent.resolve_vm(&spec.name, &release).await).await?;
    // A destination that does not hear the verdict now is told again.
    for (host, id, tidy) in leader.read(|fleet| fleet.verdicts_on(&spec.name)) {
        _ = leader.command(&host, async |agent| agent.tidy(id, &tidy).await).await;
    }
    Ok(())
}

async fn migration(Leading(leader): Leading, Path(id): Path<MigrationId>) -> Reply<Migration> {
    leader.once_durable(Json(leader.read(|fleet| fleet.migration(id))?)).await
}

/// Like [`watch()`], but watchers stop at the end of a migration, so that is held back until it has
/// its statistics and is durable.
async fn watch_migration(
    Leading(leader): Leading,
    Path(id): Path<MigrationId>,
) -> Result<Response, ErrorResponse> {
    leader.read(|fleet| fleet.migration(id))?;
    Ok(lines(stream::unfold((leader, None), move |(leader, last)| async move {
        let changed = |fleet: &Fleet| {
            Some(fleet.migration(id).ok()).filter(|now| now.is_none() || *now != last)
        };
        let mut next = leader.until(Duration::ZERO, changed).await.ok()??;
        if next.phase.is_over() {
            let stats =
                leader.until(Duration::ZERO, |fleet| (!fleet.awaits_stats(id)).then_some(()));
            let _ = tokio::time::timeout(STATS_TIMEOUT, stats).await;
            next = leader.read(|fleet| fleet.migration(id)).unwrap_or(next);
            next = leader.once_durable(next).await.ok()?;
        }
        Some((next.clone(), (leader, Some(next))))
    })))
}

async fn cancel(leading: Leading, Path(id): Path<MigrationId>) -> Reply<Migration> {
    leading.0.update(|fleet| fleet.note_cancel(id));
    steer(leading, id, async |agent| agent.cancel(id).await).await
}

async fn postcopy(leading: Leading, Path(id): Path<MigrationId>) -> Reply<Migration> {
    steer(leading, id, async |agent| agent.postcopy(id).await).await
}

/// Passes an operator's command to a migration's source.
async fn steer(
    Leading(leader): Leading,
    id: MigrationId,
    command: impl AsyncFnOnce(AgentClient) -> Result<Migration, decant_http::Error>,
) -> Reply<Migration> {
    let source = leader.read(|fleet| fleet.migration(id))?.source;
    let why_unknown = leader.read(|fleet| fleet.why_unknown_to_source(id));
    match (leader.command(&source, command).await.map_err(Problem::from), why_unknown) {
        (Ok(_), _) => migration(Leading(leader), Path(id)).await,
        (Err(Problem { kind: ProblemKind::NotFound, .. }), Some(why)) => Err(why.into()),
        (Err(problem), _) => Err(problem.into()),
    }
}

/// Sends a view at once and whenever it changes, until its subject or this term is gone.
fn watch<T: Clone + PartialEq + Serialize + Send + Sync + 'static>(
    leader: Arc<Leader>,
    pace: Duration,
    view: impl Fn(&Fleet) -> Result<T, state::Error> + Send + Sync + 'static,
) -> Result<Response, ErrorResponse> {
    leader.read(&view)?;
    Ok(lines(stream::unfold((leader, view, None), move |(leader, view, last)| async move {
        let changed =
            |fleet: &Fleet| Some(view(fleet).ok()).filter(|now| now.is_none() || *now != last);
        let next = leader.until(pace, changed).await.ok()??;
        Some((next.clone(), (leader, view, Some(next))))
    })))
}
