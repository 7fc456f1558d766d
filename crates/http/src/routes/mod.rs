//! The routes of the two APIs. Each is declared once, in the table in [`agent`] or [`controller`].
//!
//! A row of a table becomes a [`Route`] for the server's router, a method of the client, and an
//! operation in the OpenAPI document. `make openapi` renews the copies in `docs/openapi/`.
//!
//! The tables are in version 2 of the API. Servers also answer in [version 1](decant_api::v1).

use axum::Router;
use axum::body::{Body, Bytes};
use axum::handler::Handler;
use axum::middleware::map_response;
use axum::response::Response;
use axum::routing::on;
use futures_util::TryStreamExt;
use hyper::Method;
use hyper::header::CONTENT_LENGTH;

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
    (@pages $answer:ty) => { crate::Page<$answer> };
    (@streams $answer:ty) => { crate::Watch<$answer> };
    (@gives_csv) => { crate::RawBody };
    (@gives_nothing) => { () };
}

pub mod agent;
pub mod controller;
mod openapi;

/// Metrics for Prometheus, which both servers have.
pub const METRICS: Route = Route { method: Method::GET, path: "/metrics" };
/// The server's own OpenAPI document.
pub const OPENAPI: Route = Route { method: Method::GET, path: "/openapi.json" };

/// An HTTP method, and a path in which `{name}` stands for a parameter.
#[derive(Debug)]
pub struct Route {
    method: Method,
    path: &'static str,
}

impl Route {
    /// The route's path in [`decant_api::v1`].
    fn in_v1(&self) -> String {
        const RENAMED: [(&str, &str); 3] = [
            ("/watermark", "/stamp"),
            ("/resolve", "/release"),
            ("/destroy-if-failed", "/stop-if-failed"),
        ];
        let (v2, v1) =
            RENAMED.into_iter().find(|(v2, _)| self.path.ends_with(v2)).unwrap_or_default();
        format!("{}{v1}", &self.path[..self.path.len() - v2.len()]).replacen("/v2/", "/v1/", 1)
    }
}

/// Lets a router take a [`Route`].
pub trait RouterExt<S> {
    /// Has `handler` answer `route`, in both versions of the API.
    fn on<T: 'static>(self, route: Route, handler: impl Handler<T, S>) -> Self;
}

impl<S: Clone + Send + Sync + 'static> RouterExt<S> for Router<S> {
    fn on<T: 'static>(self, route: Route, handler: impl Handler<T, S>) -> Self {
        let v1_path = route.in_v1();
        let handler = on(route.method.try_into().expect("routes use standard methods"), handler);
        if v1_path == route.path {
            return self.route(route.path, handler);
        }
        let v1_handler = handler.clone().route_layer(map_response(async |it| response_in_v1(it)));
        self.route(route.path, handler).route(&v1_path, v1_handler)
    }
}

/// Translates a response's body. Handlers write each JSON value, or line of a watch, as one frame.
fn response_in_v1(response: Response) -> Response {
    let translate = |bytes: Bytes| {
        let Ok(mut json) = serde_json::from_slice(&bytes) else { return bytes };
        decant_api::v1::translate(&mut json);
        let newline = if bytes.ends_with(b"\n") { "\n" } else { "" };
        format!("{json}{newline}").into()
    };
    let (mut parts, body) = response.into_parts();
    parts.headers.remove(CONTENT_LENGTH);
    Response::from_parts(parts, Body::from_stream(body.into_data_stream().map_ok(translate)))
}

#[cfg(test)]
mod tests {
    use super::{agent, controller};

    #[test]
    fn version_1_keeps_its_own_paths() {
        for (route, v1) in [
            (agent::WATERMARK, "/v1/stamp"),
            (agent::RESOLVE_VM, "/v1/vms/{name}/release"),
            (agent::DESTROY_VM, "/v1/vms/{name}"),
            (controller::DESTROY_VM_IF_FAILED, "/v1/vms/{name}/stop-if-failed"),
        ] {
            assert_eq!(route.in_v1(), v1);
        }
    }
}
