//! `/v2/certificate`, by which every daemon has its certificate renewed.

use axum::Router;
use axum::extract::State;
use decant_api::ProblemKind;
use decant_api::renewal::{NextCertificate, NextKey};
use decant_trust::{Error, Identity};

use crate::routes::agent::{BEGIN_RENEWAL, COMPLETE_RENEWAL};
use crate::{ErrorResponse, Json, Reply, RouterExt};

/// The routes, which are the same in both APIs. A controller need not lead to answer them.
pub fn renewal_routes(identity: Option<Identity>) -> Router {
    Router::new().on(BEGIN_RENEWAL, begin).on(COMPLETE_RENEWAL, complete).with_state(identity)
}

async fn begin(State(identity): State<Option<Identity>>) -> Reply<NextKey> {
    Ok(Json(NextKey { public_key: run(identity, Identity::begin_renewal).await? }))
}

async fn complete(
    State(identity): State<Option<Identity>>,
    Json(offered): Json<NextCertificate>,
) -> Result<(), ErrorResponse> {
    run(identity, move |identity| identity.complete_renewal(&offered.pem)).await
}

async fn run<T: Send + 'static>(
    identity: Option<Identity>,
    step: impl FnOnce(&Identity) -> Result<T, Error> + Send + 'static,
) -> Result<T, ErrorResponse> {
    let cause = "this daemon has `plaintext = true`, and so no certificate to renew";
    let identity = identity.ok_or_else(|| ErrorResponse::new(ProblemKind::Invalid, cause))?;
    let outcome = crate::blocking("renewal", move || step(&identity)).await;
    outcome.map_err(|error| ErrorResponse::new(ProblemKind::Unavailable, error))?.map_err(|error| {
        match error {
            Error::Write { .. } | Error::Unusable { .. } | Error::Signing(_) => {
                ErrorResponse::new(ProblemKind::Internal, error)
            }
            _ => ErrorResponse::new(ProblemKind::Invalid, error),
        }
    })
}
