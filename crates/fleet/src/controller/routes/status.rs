//! The read-only routes: overview, events, metrics, the API's own description and the web
//! page.

use axum::Router;
use axum::extract::State;
use axum::http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::response::Response;
use decant_api::MigrationId;
use decant_api::events::{Event, Resume};
use decant_api::overview::{Overview, Sample};
use decant_http::routes::{METRICS, Route, controller as route};
use decant_http::{Json, Path, Query, Reply, RouterExt, Scrape, lines};

use super::{CurrentLeader, Leading, metrics};
use crate::controller::Setup;
use crate::controller::term::now_ms;
use crate::state::Fleet;

macro_rules! asset {
    ($name:literal, $kind:literal) => {
        (concat!("/", $name), $kind, include_str!(concat!("../../../page/", $name)))
    };
}

const PAGE: [(&str, &str, &str); 11] = [
    ("/", "text/html", include_str!("../../../page/index.html")),
    asset!("style.css", "text/css"),
    asset!("main.js", "text/javascript"),
    asset!("fleet.js", "text/javascript"),
    asset!("rollout.js", "text/javascript"),
    asset!("migration.js", "text/javascript"),
    asset!("drain.js", "text/javascript"),
    asset!("preparation.js", "text/javascript"),
    asset!("report.js", "text/javascript"),
    asset!("vms.js", "text/javascript"),
    asset!("show.js", "text/javascript"),
];

/// The Content-Security-Policy: the browser refuses outside assets, and any script that a host's
/// name might inject.
const POLICY: &str = "default-src 'self'; img-src data:; frame-ancestors 'none'";

pub(super) fn page_routes() -> impl Iterator<Item = Route> {
    PAGE.into_iter().map(|(path, ..)| Route::of_page(path))
}

pub(super) fn router(setup: Setup) -> Router<CurrentLeader> {
    let api = Router::new()
        .on(METRICS, move |current_leader| scrape(current_leader, setup.clone()))
        .on(route::OPENAPI, async || Json(route::openapi()))
        .on(route::OVERVIEW, overview)
        .on(route::EVENTS, list_events)
        .on(route::WATCH_EVENTS, watch_events)
        .on(route::SAMPLES, samples);
    PAGE.into_iter().fold(api, |router, (path, kind, text)| {
        let headers =
            [(CONTENT_TYPE, kind), (CONTENT_SECURITY_POLICY, POLICY), (CACHE_CONTROL, "no-cache")];
        router.on(Route::of_page(path), async move || (headers, text))
    })
}

/// A controller that does not lead answers too, so that `up` means that it is alive.
async fn scrape(State(current_leader): State<CurrentLeader>, setup: Setup) -> Scrape {
    let scrape = Scrape::begin(setup.identity.as_ref());
    scrape.add(&setup.events.migrations_ended);
    let leader =
        current_leader.borrow().clone().filter(|it| !it.term.leadership.certain_for().is_zero());
    let view = match leader.filter(|it| it.term.glance().has_caught_up) {
        Some(leader) => {
            let both = |fleet: &Fleet| (fleet.overview(now_ms()), fleet.vm_snapshot());
            Some(leader.view(move |it| it.read(both)).await)
        }
        None => None,
    };
    let help = "Whether this controller leads. Only the leader has the fleet's gauges.";
    scrape.gauge("decant_controller_leading", help, view.is_some().into());
    if let Some((overview, vms)) = view {
        metrics::show(&overview, &vms, &scrape);
    }
    scrape
}

async fn overview(Leading(leader): Leading) -> Reply<Overview> {
    let overview = leader.view(|it| it.read(|fleet| fleet.overview(now_ms()))).await;
    leader.once_durable(Json(overview)).await
}

async fn list_events(Leading(leader): Leading) -> Json<Vec<Event>> {
    Json(leader.setup.events.list())
}

async fn watch_events(Leading(leader): Leading, Query(resume): Query<Resume>) -> Response {
    lines(leader.watch_events(resume.after))
}

async fn samples(Leading(leader): Leading, Path(id): Path<MigrationId>) -> Reply<Vec<Sample>> {
    leader.read(|fleet| fleet.migration(id))?;
    Ok(Json(leader.event_recorder.lock().samples(id).to_vec()))
}
