//! `/v2/revocations`, by which every daemon shows its revocation list and takes a newer one.

use axum::Router;
use axum::extract::State;
use decant_api::{ProblemKind, RevocationList};
use decant_trust::{Crl, Identity};

use crate::routes::agent::{OFFER_REVOCATIONS, REVOCATIONS};
use crate::{ErrorResponse, Json, Reply, RouterExt};

/// The routes, which are the same in both APIs. A list carries the authority's signature, so a
/// controller need not lead to take one.
pub fn revocation_routes(identity: Option<Identity>) -> Router {
    Router::new().on(REVOCATIONS, show).on(OFFER_REVOCATIONS, accept).with_state(identity)
}

/// The list that `identity` enforces, as the API gives it.
pub fn revocation_list(identity: &Identity) -> RevocationList {
    identity.crl().map_or_else(RevocationList::default, |crl| RevocationList {
        number: crl.number(),
        pem: crl.pem().into(),
    })
}

async fn show(State(identity): State<Option<Identity>>) -> Reply<RevocationList> {
    Ok(Json(revocation_list(&require_tls(identity)?)))
}

async fn accept(
    State(identity): State<Option<Identity>>,
    Json(offered): Json<RevocationList>,
) -> Reply<RevocationList> {
    let identity = require_tls(identity)?;
    let accepting = crate::blocking("revocations", move || {
        identity.accept_crl(Crl::parse(&offered.pem)?).map(|()| revocation_list(&identity))
    });
    let accepted =
        accepting.await.map_err(|it| ErrorResponse::new(ProblemKind::Unavailable, it))?;
    accepted.map(Json).map_err(|error| match error {
        decant_trust::Error::Crl(_) => ErrorResponse::new(ProblemKind::Invalid, error),
        _ => ErrorResponse::new(
            ProblemKind::Internal,
            format!("the list is enforced, but a restart would lose it: {error}"),
        ),
    })
}

fn require_tls(identity: Option<Identity>) -> Result<Identity, ErrorResponse> {
    let cause = "this daemon has `plaintext = true`, and so no certificates to revoke";
    identity.ok_or_else(|| ErrorResponse::new(ProblemKind::Invalid, cause))
}
