//! The routes of the two APIs. Each is declared once, in the table in [`agent`] or [`controller`].
//!
//! A row of a table becomes a [`Route`] for the server's router, a method of the client, and an
//! operation in the OpenAPI document. `make openapi` renews the copies in `docs/openapi/`.

use axum::Router;
use axum::handler::Handler;
use axum::routing::on;
use decant_api::ProblemKind;
use hyper::{Method, Uri};

use crate::ErrorResponse;

/// Declares an API's routes. A row reads:
///
/// ```text
/// /// The summary for OpenAPI
/// /// Any further lines are for rustdoc only.
/// CONSTANT = METHOD "/path/{parameter}" as LIMITS,
///     fn method(parameter: Type; takes Body) gives Answer;
/// ```
///
/// `LIMITS` is a constant of [`limits`]. `takes` and `gives` stand for any of the methods of
/// [`openapi::Operation`].
macro_rules! routes {
    (
        $client:ty, $title:literal, $description:literal;
        $(
            #[doc = $summary:literal] $(#[doc = $more:literal])*
            $route:ident = $method:ident $path:literal as $limits:ident,
            fn $call:ident($($parameter:ident: $type:ty),* $(; $takes:ident $body:ty)?)
                $gives:ident $($answer:ty)?;
        )*
    ) => {
        $(
            #[doc = $summary]
            pub const $route: super::Route = super::Route {
                method: hyper::Method::$method, path: $path, limits: super::limits::$limits,
            };
        )*

        /// Every route of this API.
        pub fn all() -> Vec<super::Route> {
            vec![$($route,)* super::METRICS, OPENAPI]
        }

        impl $client {$(
            #[doc = concat!($summary, ".")] $(#[doc = $more])*
            pub async fn $call(
                &self, $($parameter: $type,)* $(body: &$body)?
            ) -> Result<routes!(@$gives $($answer)?), crate::Error> {
                let path = format!($path, $($parameter = crate::client::escape($parameter)),*);
                self.0.call($route.method, &path, routes!(@body $(body as $body)?)).await
            }
        )*}

        /// This API's OpenAPI document.
        pub fn openapi() -> serde_json::Value {
            let mut document = super::openapi::Document::new($title, $description);
            $(
                document.operation($route, $summary.trim())
                    $(.$takes::<$body>())?.$gives$(::<$answer>)?();
            )*
            document.finish(OPENAPI)
        }
    };
    (@body) => { &() };
    (@body $body:ident as $type:ty) => { $body };
    (@gives $answer:ty) => { $answer };
    (@lists $answer:ty) => { Vec<$answer> };
    (@pages $answer:ty) => { crate::Page<$answer> };
    (@streams $answer:ty) => { crate::Watch<$answer> };
    (@gives_csv) => { crate::RawBody };
    (@gives_nothing) => { () };
}

pub mod agent;
pub mod controller;
pub(crate) mod limits;
mod openapi;

/// Metrics for Prometheus, which both servers have.
pub const METRICS: Route = Route::get("/metrics", limits::SCRAPE);

/// An HTTP method, a path in which `{name}` stands for a parameter, and who may ask for how much.
#[derive(Clone, Debug)]
pub struct Route {
    method: Method,
    path: &'static str,
    limits: limits::Limits,
}

impl Route {
    const fn get(path: &'static str, limits: limits::Limits) -> Self {
        Self { method: Method::GET, path, limits }
    }

    /// A file of the controller's web page.
    pub const fn of_page(path: &'static str) -> Self {
        Self::get(path, limits::VIEW)
    }
}

/// Lets a router take a [`Route`].
pub trait RouterExt<S> {
    /// Has `handler` answer `route`.
    fn on<T: 'static>(self, route: Route, handler: impl Handler<T, S>) -> Self;
}

impl<S: Clone + Send + Sync + 'static> RouterExt<S> for Router<S> {
    fn on<T: 'static>(self, route: Route, handler: impl Handler<T, S>) -> Self {
        let method = route.method.try_into().expect("routes use standard methods");
        self.route(route.path, on(method, handler))
    }
}

/// The answer to a request that fits no route.
pub(crate) fn not_found(method: &Method, uri: &Uri) -> ErrorResponse {
    // A client would take `not-found` for the absence of what it has asked about.
    if uri.path().starts_with("/v1/") {
        let advice = "version 1 of the API is not served; upgrade this client, or ask for `/v2`";
        return ErrorResponse::new(ProblemKind::Invalid, advice);
    }
    ErrorResponse::new(ProblemKind::NotFound, format!("the API has no `{method} {}`", uri.path()))
}
