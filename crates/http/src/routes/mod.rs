//! The routes of the two APIs. Each is declared once, in the table in [`agent`] or [`controller`].
//!
//! A row of a table becomes a [`Route`] for the server's router, a method of the client, and an
//! operation in the OpenAPI document. `make openapi` renews the copies in `docs/openapi/`.

use axum::Router;
use axum::handler::Handler;
use axum::routing::on;
use hyper::Method;

/// Declares an API's routes. A row reads:
///
/// ```text
/// /// The summary for OpenAPI
/// /// Any further lines are for rustdoc only.
/// CONSTANT = METHOD "/path/{parameter}", fn method(parameter: Type; takes Body) gives Answer;
/// ```
///
/// `takes` and `gives` stand for any of the methods of [`openapi::Operation`].
macro_rules! routes {
    (
        $client:ty, $title:literal, $description:literal;
        $(
            #[doc = $summary:literal] $(#[doc = $more:literal])*
            $route:ident = $method:ident $path:literal,
            fn $call:ident($($parameter:ident: $type:ty),* $(; $takes:ident $body:ty)?)
                $gives:ident $($answer:ty)?;
        )*
    ) => {
        $(
            #[doc = $summary]
            pub const $route: super::Route =
                super::Route { method: hyper::Method::$method, path: $path };
        )*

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
            document.finish()
        }
    };
    (@body) => { &() };
    (@body $body:ident as $type:ty) => { $body };
    (@gives $answer:ty) => { $answer };
    (@lists $answer:ty) => { Vec<$answer> };
    (@streams $answer:ty) => { crate::Watch<$answer> };
    (@gives_nothing) => { () };
}

pub mod agent;
pub mod controller;
mod openapi;

/// Metrics for Prometheus, which both servers have.
pub const METRICS: Route = Route { method: Method::GET, path: "/metrics" };
/// The server's own OpenAPI document.
pub const OPENAPI: Route = Route { method: Method::GET, path: "/v1/openapi.json" };

/// An HTTP method, and a path in which `{name}` stands for a parameter.
#[derive(Debug)]
pub struct Route {
    method: Method,
    path: &'static str,
}

/// Lets a router take a [`Route`].
pub trait RouterExt<S> {
    /// Has `handler` answer `route`.
    fn on<T: 'static>(self, route: Route, handler: impl Handler<T, S>) -> Self;
}

impl<S: Clone + Send + Sync + 'static> RouterExt<S> for Router<S> {
    fn on<T: 'static>(self, Route { method, path }: Route, handler: impl Handler<T, S>) -> Self {
        self.route(path, on(method.try_into().expect("routes use standard methods"), handler))
    }
}
