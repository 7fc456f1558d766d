//! The routes by which operators say where VMs go.

use axum::Router;
use decant_api::controller::{Consolidate, Consolidation, Host};
use decant_api::rebalance::{Rebalance, RebalancePlan, StartRebalance};
use decant_api::rules::{LabelHost, SetVmRules, VmRules};
use decant_http::routes::controller as route;
use decant_http::{Json, Path, Reply, RouterExt};

use super::{CurrentLeader, Leading, amend};
use crate::state::Fleet;

pub(super) fn router() -> Router<CurrentLeader> {
    Router::new()
        .on(route::LABEL_HOST, label_host)
        .on(route::SET_VM_RULES, set_vm_rules)
        .on(route::VM_RULES, vm_rules)
        .on(route::IMPORT_VM_RULES, import_vm_rules)
        .on(route::CONSOLIDATE, consolidate)
        .on(route::PLAN_CONSOLIDATION, plan_consolidation)
        .on(route::REBALANCE, rebalance)
        .on(route::START_REBALANCE, start_rebalance)
        .on(route::PLAN_REBALANCE, plan_rebalance)
        .on(route::ABORT_REBALANCE, abort_rebalance)
}

async fn label_host(
    at: Leading,
    name: Path<String>,
    Json(request): Json<LabelHost>,
) -> Reply<Host> {
    amend(at, name, |fleet, name| fleet.label_host(name, request)).await
}

async fn set_vm_rules(
    Leading(leader): Leading,
    Path(name): Path<String>,
    Json(request): Json<SetVmRules>,
) -> Reply<VmRules> {
    let rules = leader.update(|fleet| fleet.set_vm_rules(&name, request))?;
    leader.saved().await.map(|()| Json(rules))
}

async fn import_vm_rules(Leading(leader): Leading, Json(rules): Json<VmRules>) -> Reply<VmRules> {
    let rules = leader.update(|fleet| fleet.import_vm_rules(rules))?;
    leader.saved().await.map(|()| Json(rules))
}

async fn vm_rules(Leading(leader): Leading) -> Reply<Vec<VmRules>> {
    let rules = leader.read(Fleet::vm_rules);
    // A rule that is shown must hold under the next leader too.
    leader.saved().await.map(|()| Json(rules))
}

async fn consolidate(
    Leading(leader): Leading,
    Json(request): Json<Consolidate>,
) -> Reply<Consolidation> {
    let plan = leader.update(|fleet| fleet.consolidate(request))?;
    leader.saved().await.map(|()| Json(plan))
}

async fn plan_consolidation(
    Leading(leader): Leading,
    Json(request): Json<Consolidate>,
) -> Reply<Consolidation> {
    Ok(Json(leader.read(|fleet| fleet.plan_consolidation(request))?))
}

async fn rebalance(Leading(leader): Leading) -> Reply<Rebalance> {
    let rebalance = leader.read(Fleet::rebalance)?;
    leader.saved().await.map(|()| Json(rebalance))
}

async fn start_rebalance(at: Leading, Json(request): Json<StartRebalance>) -> Reply<Rebalance> {
    at.0.update(|fleet| fleet.start_rebalance(&request))?;
    rebalance(at).await
}

async fn plan_rebalance(
    Leading(leader): Leading,
    Json(request): Json<StartRebalance>,
) -> Reply<RebalancePlan> {
    Ok(Json(leader.rehearse_rebalance(&request).await?))
}

async fn abort_rebalance(at: Leading) -> Reply<Rebalance> {
    at.0.update(Fleet::abort_rebalance)?;
    rebalance(at).await
}
