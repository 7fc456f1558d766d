//! Who may use a route, and how much. One layer holds each request to that before its body is read.

use std::collections::HashMap;
use std::sync::Arc;

use axum::body::{Bytes, to_bytes};
use axum::extract::{FromRequestParts, MatchedPath, Request};
use decant_api::ProblemKind;
use decant_trust::Principal;
use hyper::Method;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use self::Role::{Controller, Host, Monitor, Operator, Viewer};
use super::Route;
use crate::handler::invalid;
use crate::{Caller, ErrorResponse};

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;
/// What a host's body may take once it is parsed, besides its text.
const MAX_PARSED_BYTES: usize = 4 * MIB;
/// About what a `serde_json::Value` takes for an object that has a key, an array, and a further item.
const OBJECT_BYTES: usize = 640;
const ARRAY_BYTES: usize = 128;
const ITEM_BYTES: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Role {
    Operator,
    Controller,
    Host,
    Monitor,
    Viewer,
}

impl Role {
    fn of(principal: &Principal) -> Self {
        match principal {
            Principal::Operator(_) => Operator,
            Principal::Controller(_) => Controller,
            Principal::Host(_) => Host,
            Principal::Monitor(_) => Monitor,
            Principal::Viewer(_) => Viewer,
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Limits {
    roles: &'static [Role],
    max_body_bytes: usize,
    /// For each caller, on this route. A watch counts until its answer begins.
    max_in_flight: usize,
}

const fn limits(roles: &'static [Role], max_body_bytes: usize, max_in_flight: usize) -> Limits {
    Limits { roles, max_body_bytes, max_in_flight }
}

pub(super) const SCRAPE: Limits = limits(&[Operator, Controller, Monitor], KIB, 64);
pub(super) const READ: Limits = limits(&[Operator, Controller], KIB, 1024);
pub(super) const REVOKE: Limits = limits(&[Operator, Controller], 2 * MIB, 64);
/// A daemon takes only a certificate that its authority has signed, so this gives an operator no power over it.
pub(super) const RENEW: Limits = limits(&[Operator], 16 * KIB, 64);
/// For what the controller answers from its own memory, with no work for any host.
pub(super) const VIEW: Limits = limits(&[Operator, Viewer], KIB, 4096);
pub(super) const OPERATOR_READ: Limits = limits(&[Operator], KIB, 4096);
/// A VM's settings may have 64 KiB.
pub(super) const OPERATOR_COMMAND: Limits = limits(&[Operator], 128 * KIB, 4096);
/// It may name every host of a zone, and must fit one write to etcd, of 1.5 MiB.
pub(super) const FLEET_COMMAND: Limits = limits(&[Operator], MIB, 64);
/// It may have a domain's XML.
pub(super) const CONTROLLER_COMMAND: Limits = limits(&[Controller], 2 * MIB, 1024);
pub(super) const PEER_READ: Limits = limits(&[Host, Controller], KIB, 64);
/// It may have a domain's XML, and an agent's memory is locked.
pub(super) const PEER_COMMAND: Limits = limits(&[Host], 2 * MIB, 32);

/// Holds requests to the limits of their routes.
pub(crate) struct Limiter {
    routes: Vec<Route>,
    /// By the index of a route, and a caller whom it allows.
    in_flight: Mutex<HashMap<(usize, Principal), Arc<Semaphore>>>,
}

/// A request that is within its route's limits. It is in flight until `permit` is dropped.
pub(crate) struct Admitted {
    pub request: Request,
    pub body: Bytes,
    pub permit: Option<OwnedSemaphorePermit>,
}

impl Limiter {
    pub fn new(routes: Vec<Route>) -> Self {
        Self { routes, in_flight: Mutex::default() }
    }

    /// Refuses a request for any route that it was not given, even if that has a handler.
    pub async fn admit(&self, request: Request) -> Result<Admitted, ErrorResponse> {
        let (mut parts, body) = request.into_parts();
        let caller = Caller::from_request_parts(&mut parts, &()).await?;
        let path = parts.extensions.get().map(MatchedPath::as_str);
        let method = if parts.method == Method::HEAD { &Method::GET } else { &parts.method };
        let index = self.routes.iter().position(|it| it.method == method && Some(it.path) == path);
        let index = index.ok_or_else(|| super::not_found(&parts.method, &parts.uri))?;
        let Limits { roles, max_body_bytes, .. } = self.routes[index].limits;
        caller.require(|it| roles.contains(&Role::of(it)))?;
        let is_host = matches!(caller, Caller::Verified(Principal::Host(_)));
        let permit = match caller {
            Caller::Verified(principal) => Some(self.enter(index, principal)?),
            Caller::Anyone => None,
        };
        let body = to_bytes(body, max_body_bytes).await.map_err(|error| {
            invalid(format!("{error}; its body may have {} KiB", max_body_bytes / KIB))
        })?;
        if is_host && parsed_bytes(&body) > MAX_PARSED_BYTES {
            return Err(invalid("its JSON has too many objects and items"));
        }
        Ok(Admitted { request: Request::from_parts(parts, body.clone().into()), body, permit })
    }

    fn enter(
        &self,
        route: usize,
        caller: Principal,
    ) -> Result<OwnedSemaphorePermit, ErrorResponse> {
        let most = self.routes[route].limits.max_in_flight;
        let mut all = self.in_flight.lock();
        let permits = all.entry((route, caller)).or_insert_with(|| Semaphore::new(most).into());
        permits.clone().try_acquire_owned().map_err(|_| {
            let cause =
                format!("this caller has {most} such requests under way already; try again");
            ErrorResponse::new(ProblemKind::Unavailable, cause)
        })
    }
}

/// About how much memory the structure of some JSON takes once parsed: up to a hundred times its text.
fn parsed_bytes(json: &[u8]) -> usize {
    let (mut bytes, mut is_in_string, mut total) = (json.iter(), false, 0);
    while let Some(byte) = bytes.next() {
        match byte {
            b'"' => is_in_string = !is_in_string,
            b'\\' => _ = bytes.next(),
            _ if is_in_string => {}
            b'{' => total += OBJECT_BYTES,
            b'[' => total += ARRAY_BYTES,
            b',' => total += ITEM_BYTES,
            _ => {}
        }
    }
    total
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use axum::Router;
    use axum::body::Body;
    use futures_util::{FutureExt, stream};
    use tower::ServiceExt;

    use super::*;
    use crate::audited;
    use crate::routes::{RouterExt, agent, controller};

    fn every_route() -> impl Iterator<Item = Route> {
        agent::all().into_iter().chain(controller::all())
    }

    fn callers() -> [Principal; 5] {
        [
            Principal::Operator,
            Principal::Controller,
            Principal::Host,
            Principal::Monitor,
            Principal::Viewer,
        ]
        .map(|role| role("a".into()))
    }

    fn allowed_by(route: &Route) -> Principal {
        let allowed = callers().into_iter().find(|it| route.limits.roles.contains(&Role::of(it)));
        allowed.unwrap_or_else(|| panic!("{route:?} names no role"))
    }

    fn serving(route: &Route, known: Vec<Route>) -> Router {
        audited(Router::new().on(route.clone(), async || ()), known, drop)
    }

    fn endless() -> Body {
        Body::from_stream(stream::pending::<Result<Bytes, Infallible>>())
    }

    async fn status(router: &Router, route: &Route, caller: Principal, body: Body) -> u16 {
        let request = Request::builder().method(&route.method).extension(Caller::Verified(caller));
        let request = request.uri(route.path.replace(['{', '}'], "")).body(body).unwrap();
        router.clone().oneshot(request).await.unwrap().status().as_u16()
    }

    #[test]
    fn every_route_refuses_other_roles_before_it_reads_their_bodies() {
        for route in every_route() {
            let router = serving(&route, vec![route.clone()]);
            let answers = callers().map(|it| status(&router, &route, it, endless()).now_or_never());
            let refusal = |it| (!route.limits.roles.contains(&Role::of(&it))).then_some(403);
            assert_eq!(answers, callers().map(refusal), "{route:?}");
            assert!(answers.contains(&None) && answers.contains(&Some(403)), "{route:?}");
        }
    }

    #[test]
    fn a_viewer_gets_no_command_no_console_and_nothing_of_an_agent() {
        use controller::{CHECK_MIGRATION_ADDRESS, CONSOLE, DRAIN_PLAN};
        let commands = controller::all().into_iter().filter(|route| route.method != Method::GET);
        for route in
            commands.chain([CONSOLE, DRAIN_PLAN, CHECK_MIGRATION_ADDRESS]).chain(agent::all())
        {
            let (router, viewer) =
                (serving(&route, vec![route.clone()]), Principal::Viewer("a".into()));
            let answer = status(&router, &route, viewer, Body::empty()).now_or_never();
            assert_eq!(answer, Some(403), "{route:?}");
        }
    }

    #[tokio::test]
    async fn every_route_refuses_a_body_beyond_its_limit() {
        for route in every_route() {
            let (router, most) =
                (serving(&route, vec![route.clone()]), route.limits.max_body_bytes);
            for (bytes, expected) in [(most, 200), (most + 1, 400), (2 * MIB + 1, 400)] {
                let answer = status(&router, &route, allowed_by(&route), vec![0; bytes].into());
                assert_eq!(answer.await, expected, "{route:?}");
            }
        }
    }

    #[tokio::test]
    async fn a_hosts_body_is_refused_if_it_would_be_far_larger_once_parsed() {
        let route = agent::INCOMING_GRANTED;
        let router = serving(&route, agent::all());
        for item in [r#"{"":0}"#, "[0]", "0", r#""\\""#] {
            let json = format!("[{}]", vec![item; 100_000].join(","));
            for (body, expected) in [(serde_json::to_string(&json).unwrap(), 200), (json, 400)] {
                let answer = status(&router, &route, allowed_by(&route), body.into());
                assert_eq!(answer.await, expected, "{item}");
            }
        }
    }

    #[test]
    fn every_route_bounds_each_callers_requests_in_flight() {
        for route in every_route() {
            let router = serving(&route, vec![route.clone()]);
            let ask = |body| Box::pin(status(&router, &route, allowed_by(&route), body));
            let mut open = Vec::from_iter((0..route.limits.max_in_flight).map(|_| ask(endless())));
            assert!(open.iter_mut().all(|it| it.now_or_never().is_none()), "{route:?}");
            assert_eq!(ask(Body::empty()).now_or_never(), Some(503), "{route:?}");
            open.pop();
            assert_eq!(ask(Body::empty()).now_or_never(), Some(200), "{route:?}");
        }
    }

    #[test]
    fn a_host_at_its_limit_keeps_no_other_host_out() {
        let route = agent::ARRIVAL;
        let router = serving(&route, agent::all());
        let ask =
            |it: &str, body| Box::pin(status(&router, &route, Principal::Host(it.into()), body));
        let mut open = Vec::from_iter((0..1000).map(|_| ask("a", endless())));
        assert!(open.iter_mut().filter_map(|it| it.now_or_never()).count() > 900);
        assert_eq!(ask("b", Body::empty()).now_or_never(), Some(200));
    }

    #[tokio::test]
    async fn a_handler_whose_route_names_no_limits_is_never_called() {
        let (route, router) = (agent::REPORT, serving(&agent::REPORT, Vec::new()));
        assert_eq!(status(&router, &route, allowed_by(&route), Body::empty()).await, 404);
    }
}
