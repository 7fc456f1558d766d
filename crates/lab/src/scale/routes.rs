//! The agent's API, for every stand-in. Each has its own address, certificate and connection. The
//! server, the check of fencing tokens and the pacing of reports are the real agent's.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;

use anyhow::Result;
use axum::Router;
use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use decant_api::agent::{
    Attempt, Consent, IncomingDomain, Needs, Offer, Outgoing, Pace, Rehearsal, Report, Watermark,
};
use decant_api::disks::Image;
use decant_api::{Migration, MigrationId, ProblemKind, RevocationList};
use decant_http::routes::agent as route;
use decant_http::{
    ErrorResponse, Json, Path, Query, Reply, RouterExt, Server, check_token, deltas, lines,
    token_of,
};
use decant_trust::Principal;
use futures_util::StreamExt;
use serde_json::{Value, from_value, json};
use tokio::net::{TcpSocket, TcpStream};

use super::stand_in::{PORT, StandIn};
use super::zone::Zone;
use crate::testbed::Trust;

/// About the length of a cloud's domain XML.
const XML_BYTES: usize = 6000;

/// Serves for ever.
///
/// One listener serves all, so that a host costs this process one descriptor.
pub fn serve(zone: Arc<Zone>, trust: &Trust) -> Result<impl Future<Output = ()> + use<>> {
    let router = router().with_state(zone.clone());
    let server = |host: &StandIn| {
        Ok(Server::new(trust.identity(&Principal::Host(host.name.clone()))?, router.clone()))
    };
    let servers: Vec<_> = zone.hosts.iter().map(server).collect::<Result<_>>()?;
    let socket = TcpSocket::new_v4()?;
    socket.bind((Ipv4Addr::UNSPECIFIED, PORT).into())?;
    let listener = socket.listen(u16::MAX.into())?;
    Ok(async move {
        loop {
            if let Ok((socket, from)) = listener.accept().await
                && let Some(index) = socket.local_addr().ok().and_then(|it| zone.index_at(it.ip()))
            {
                let power = zone.hosts[index].state.lock().power.clone();
                match power.is_cancelled() {
                    true => drop(tokio::spawn(ignore(socket))),
                    false => {
                        let serving = servers[index].admit(socket, from.ip());
                        drop(tokio::spawn(power.run_until_cancelled_owned(serving)))
                    }
                }
            }
        }
    })
}

/// A host that is switched off says nothing, so its caller has to wait for a timeout.
async fn ignore(mut socket: TcpStream) {
    _ = tokio::io::copy(&mut socket, &mut tokio::io::sink()).await;
}

fn router() -> Router<Arc<Zone>> {
    let follow = async move |at: Addressee, Query(pace): Query<Pace>| {
        let (reporter, mut sent) = (at.clone(), Report::default());
        let bare =
            deltas(at.host().changes.subscribe(), pace, move || reporter.host().bare_report());
        lines(bare.map(move |delta| at.host().add_lists(delta, &mut sent)))
    };
    let lock = |at: Addressee, it| at.host().change(|state| state.report.refuses_starts = Some(it));
    Router::new()
        .on(route::DELTAS, follow)
        .on(route::WATERMARK, watermark)
        .on(route::DOCTOR, async |_: Addressee| Json(json!([])))
        .on(route::REVOCATIONS, async || Json(RevocationList::default()))
        .on(route::REFUSE_STARTS, async move |at| lock(at, true))
        .on(route::ALLOW_STARTS, async move |at| lock(at, false))
        .on(route::MARK_DISKS, async |_: Addressee, _: Json<Attempt>| Json([image()]))
        .on(route::VERIFY_DISKS, async |_: Addressee, _: Json<Value>| ())
        .on(route::UNMARK_DISKS, async |_: Addressee| ())
        .on(route::REHEARSE_OUTGOING, rehearse)
        .on(route::REHEARSE_INCOMING, async |_: Addressee, _: Json<Needs>| Json(Consent::default()))
        .on(route::HASH_OUTGOING, async |_: Addressee, _: Json<Value>| Json(json!([])))
        .on(route::OFFER, async |_: Addressee, _: Json<Attempt>| Json(offer()))
        .on(route::INCOMING_DOMAIN, incoming)
        .on(route::OUTGOING, outgoing)
        .on(route::CANCEL, cancel)
}

/// The host that a request was sent to, once the request's fencing token has passed.
#[derive(Clone)]
struct Addressee(Arc<Zone>, usize);

impl Addressee {
    fn host(&self) -> &StandIn {
        &self.0.hosts[self.1]
    }
}

impl FromRequestParts<Arc<Zone>> for Addressee {
    type Rejection = ErrorResponse;

    async fn from_request_parts(
        parts: &mut Parts,
        zone: &Arc<Zone>,
    ) -> Result<Self, ErrorResponse> {
        let address = parts.uri.authority().and_then(|it| it.as_str().parse::<SocketAddr>().ok());
        let index = address.and_then(|it| zone.index_at(it.ip()));
        let index =
            index.ok_or(ErrorResponse::new(ProblemKind::Invalid, "no host has that address"))?;
        if let Some(token) = token_of(&parts.headers)? {
            let mut state = zone.hosts[index].state.lock();
            let Watermark { term, store_revision, .. } = &mut state.report.watermark;
            (*term, *store_revision) =
                (token.term, token.store_revision).max((*term, *store_revision));
            let checked = check_token(&token, &state.report.boot_id, state.watermark());
            drop(state);
            if !parts.method.is_safe() {
                checked.inspect_err(|_| zone.record.lock().late_commands += 1)?;
            }
        }
        Ok(Self(zone.clone(), index))
    }
}

async fn watermark(at: Addressee) -> Json<Watermark> {
    Json(at.host().change(|state| state.watermark()))
}

async fn incoming(at: Addressee, Json(it): Json<IncomingDomain>) -> Reply<Migration> {
    Ok(Json(at.host().change(|state| state.expect(&it.attempt))?))
}

async fn outgoing(Addressee(zone, index): Addressee, Json(it): Json<Outgoing>) -> Reply<Migration> {
    Ok(Json(zone.start(index, &it.attempt)?))
}

async fn cancel(
    Addressee(zone, index): Addressee,
    Path(id): Path<MigrationId>,
) -> Reply<Migration> {
    Ok(Json(zone.cancel(index, id)?))
}

async fn rehearse(_: Addressee, Json(it): Json<Rehearsal>) -> Json<Value> {
    Json(json!({ "vm": it.vm, "images": [image()], "offer": offer(), "images_with_bitmaps": [] }))
}

fn image() -> Image {
    let expected = json!({ "kind": "marked", "name": "disk", "marker": 1 });
    from_value(json!({ "path": "/var/lib/instances/disk", "expected": expected }))
        .expect("it is one")
}

fn offer() -> Offer {
    let xml = " ".repeat(XML_BYTES);
    let offer = json!({ "xml": xml, "cookie": "", "autostart": false, "small_blocks": {} });
    from_value(offer).expect("it is one")
}
