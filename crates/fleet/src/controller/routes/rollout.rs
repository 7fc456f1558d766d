//! The API of [`decant_api::rollout`].

use std::time::Duration;

use axum::Router;
use axum::response::Response;
use decant_api::rollout::{
    DryRun, DryRunProgress, Forecast, RetryRollout, Rollout, RolloutSummary, StartRollout,
};
use decant_http::routes::controller as route;
use decant_http::{ErrorResponse, Json, Path, Reply, RouterExt, lines};
use futures_util::stream;
use tokio::time::timeout;

use super::{CurrentLeader, Leading, watch};
use crate::controller::rehearsal::Progress;
use crate::controller::term::now_ms;
use crate::state::{Error, Fleet};

/// A rollout's view covers every host, and every host reports. So the more hosts, the less often it
/// is rebuilt.
const WATCH_PACE_PER_HOST: Duration = Duration::from_micros(100);
/// A dry run that takes longer tells its progress this often.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(3);

pub(super) fn router() -> Router<CurrentLeader> {
    let pause = |fleet: &mut Fleet| fleet.pause_rollout("an operator paused it");
    Router::new()
        .on(route::ROLLOUT, status)
        .on(route::START_ROLLOUT, start)
        .on(route::RETRY_ROLLOUT, retry)
        .on(route::ROLLOUTS, list)
        .on(route::ONE_ROLLOUT, one)
        .on(route::WATCH_ROLLOUT, watch_rollout)
        .on(route::DRY_RUN, dry_run)
        .on(route::WATCH_DRY_RUN, watch_dry_run)
        .on(route::PAUSE_ROLLOUT, move |at| amend(at, pause))
        .on(route::RESUME_ROLLOUT, |at| amend(at, Fleet::resume_rollout))
        .on(route::ABORT_ROLLOUT, |at| amend(at, |fleet| fleet.abort_rollout(now_ms())))
        .on(route::PATCH_DONE, done)
}

async fn status(Leading(leader): Leading) -> Reply<Rollout> {
    Ok(Json(leader.view(|it| it.read(Fleet::rollout)).await?))
}

async fn watch_rollout(Leading(leader): Leading) -> Result<Response, ErrorResponse> {
    let hosts = leader.read(Fleet::rollout)?.hosts.len();
    watch(leader, WATCH_PACE_PER_HOST * hosts as u32, Fleet::rollout)
}

async fn start(at: Leading, Json(request): Json<StartRollout>) -> Reply<Rollout> {
    amend(at, |fleet| fleet.start_rollout(request, now_ms())).await
}

async fn retry(at: Leading, Json(request): Json<RetryRollout>) -> Reply<Rollout> {
    amend(at, |fleet| fleet.retry_rollout(request, now_ms())).await
}

async fn list(Leading(leader): Leading) -> Reply<Vec<RolloutSummary>> {
    Ok(Json(leader.read(Fleet::rollouts)))
}

async fn one(Leading(leader): Leading, Path(id): Path<u64>) -> Reply<Rollout> {
    Ok(Json(leader.read(|fleet| fleet.one_rollout(id))?))
}

async fn amend(
    Leading(leader): Leading,
    change: impl FnOnce(&mut Fleet) -> Result<(), Error>,
) -> Reply<Rollout> {
    leader.update(change)?;
    leader.saved().await?;
    status(Leading(leader)).await
}

async fn done(Leading(leader): Leading, Path(host): Path<String>) -> Result<(), ErrorResponse> {
    leader.update(|fleet| fleet.patch_done(&host))?;
    leader.saved().await
}

async fn dry_run(Leading(leader): Leading, Json(request): Json<DryRun>) -> Reply<Forecast> {
    let (progress, _awaited) = Progress::channel();
    Ok(Json(leader.rehearse_rollout(request, progress).await?))
}

async fn watch_dry_run(Leading(leader): Leading, Json(request): Json<DryRun>) -> Response {
    let (progress, latest) = Progress::channel();
    let run = Box::pin(async move { leader.rehearse_rollout(request, progress).await });
    lines(stream::unfold(Some((run, latest)), async |state| {
        let (mut run, latest) = state?;
        Some(match timeout(PROGRESS_INTERVAL, &mut run).await {
            Ok(Ok(forecast)) => (DryRunProgress::Done(forecast.into()), None),
            Ok(Err(ErrorResponse(problem))) => (DryRunProgress::Failed(problem), None),
            Err(_) => {
                let progress = latest.borrow().clone();
                (progress, Some((run, latest)))
            }
        })
    }))
}
