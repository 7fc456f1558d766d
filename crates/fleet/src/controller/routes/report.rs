//! The API of [`decant_api::report`].

use axum::Router;
use axum::http::header::{CONTENT_DISPOSITION, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};
use axum::response::{IntoResponse, Response};
use decant_api::lists::PastMoveQuery;
use decant_api::report::{NightReport, ReportQuery};
use decant_http::routes::controller as route;
use decant_http::{Json, Query, Reply, RouterExt};

use super::lists::{Answer, page, work_on};
use super::{CurrentLeader, Leading};
use crate::export;

pub(super) fn router() -> Router<CurrentLeader> {
    Router::new()
        .on(route::REPORT, report)
        .on(route::PAST_MOVES, moves)
        .on(route::HOSTS_CSV, hosts_csv)
        .on(route::MOVES_CSV, moves_csv)
}

async fn report(Leading(leader): Leading, Query(query): Query<ReportQuery>) -> Reply<NightReport> {
    let (report, moves) = leader.once_told(|fleet| fleet.report(&query)).await??;
    let totals = work_on(moves.count_at_most(), || moves.select().totals()).await?;
    Ok(Json(NightReport { totals, ..report }))
}

async fn moves(Leading(leader): Leading, Query(query): Query<PastMoveQuery>) -> Answer {
    let PastMoveQuery { last_ms, rollout, host, vm, .. } = query.clone();
    let wanted = ReportQuery { last_ms, rollout, host, vm };
    let snapshot = async {
        let moves = leader.once_told(|fleet| fleet.move_snapshot(&wanted)).await??;
        work_on(moves.count_at_most(), || moves.select()).await
    };
    page(&leader, "past moves", query, snapshot).await
}

async fn hosts_csv(Leading(leader): Leading, Query(query): Query<ReportQuery>) -> Answer {
    let (report, _) = leader.read(|fleet| fleet.report(&query))?;
    Ok(download(export::hosts_csv(&report.hosts)))
}

async fn moves_csv(Leading(leader): Leading, Query(query): Query<ReportQuery>) -> Answer {
    let moves = leader.once_told(|fleet| fleet.move_snapshot(&query)).await??;
    work_on(moves.count_at_most(), || {
        let list = moves.select();
        download(export::moves_csv(list.page(0..list.count())))
    })
    .await
}

fn download(csv: String) -> Response {
    let headers = [
        (CONTENT_TYPE, "text/csv; charset=utf-8"),
        (CONTENT_DISPOSITION, "attachment"),
        (X_CONTENT_TYPE_OPTIONS, "nosniff"),
    ];
    (headers, csv).into_response()
}
