//! The API of [`decant_api::preparation`].

use axum::Router;
use decant_api::preparation::{Preparation, StartPreparation};
use decant_http::routes::controller as route;
use decant_http::{Json, Reply, RouterExt};

use super::{CurrentLeader, Leading};
use crate::state::Fleet;

pub(super) fn router() -> Router<CurrentLeader> {
    Router::new()
        .on(route::PREPARATION, status)
        .on(route::PREPARE, prepare)
        .on(route::CANCEL_PREPARATION, cancel)
}

async fn status(Leading(leader): Leading) -> Reply<Preparation> {
    let preparation = leader.read(Fleet::preparation)?;
    // What is shown must hold under the next leader too.
    leader.saved().await.map(|()| Json(preparation))
}

async fn prepare(at: Leading, Json(request): Json<StartPreparation>) -> Reply<Preparation> {
    at.0.update(|fleet| fleet.prepare(request))?;
    status(at).await
}

async fn cancel(at: Leading) -> Reply<Preparation> {
    at.0.update(Fleet::cancel_preparation)?;
    status(at).await
}
