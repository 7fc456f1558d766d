//! A mock of Keystone, Nova and the agents of three compute hosts, all on loopback.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use axum::extract::{Query, State};
use axum::http::{HeaderMap, Method, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use decant_api::agent::{Delta, Report};
use decant_api::{DomainSettings, Vm, VmState};
use futures_util::stream::unfold;
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::net::TcpListener;

pub const HOSTS: [&str; 3] = ["a", "b", "c"];
pub const PASSWORD: &str = "s3cret";

pub struct Server {
    pub host: String,
    pub status: &'static str,
    /// The destination of its migration.
    pub moving_to: Option<String>,
}

#[derive(Default)]
pub struct Cloud {
    pub url: String,
    pub servers: BTreeMap<String, Server>,
    /// The reasons, by host.
    pub disabled: BTreeMap<String, String>,
    /// The server and the destination of each request that was accepted.
    pub migrations: Vec<(String, String)>,
    /// The destinations that the scheduler refuses.
    pub invalid_hosts: Vec<&'static str>,
    /// While this is set, no migration ends.
    pub is_slow: bool,
    /// A request for a migration takes effect, and is never answered.
    pub loses_replies: bool,
    pub down: Option<&'static str>,
    /// Host `a` has yet to finish its part of server `2`'s migration.
    pub is_tidying: bool,
    /// Server `1` has left `a` in a resize, long ago.
    pub has_resize: bool,
    /// The cell is down for so many more calls.
    pub cell_outage: usize,
    /// A migration that fails has no failed step, as when libvirt has refused it.
    pub fails_in_libvirt: bool,
    /// The records of the migrations under way name no destination yet.
    pub is_scheduling: bool,
    pub forbids_switches: bool,
    /// Someone disables the service of `c`, just after the next list of all has been made.
    pub is_c_about_to_be_disabled: bool,
    /// Someone disables a service just before the next write to it arrives.
    pub is_next_write_overtaken: bool,
    /// How many such lists have been made.
    pub listings: usize,
    /// While this is set, such lists fail.
    pub refuses_listings: bool,
    /// Whether no server's record has changed for years.
    pub are_records_old: bool,
    /// How many servers the lists have had.
    pub listed_servers: usize,
    /// Why every server is locked, if they are.
    pub locked_reason: Option<&'static str>,
    pub logins: usize,
    /// Raising this expires every token.
    pub token: usize,
    clock_us: u64,
}

pub type Shared = Arc<Mutex<Cloud>>;

impl Cloud {
    /// With servers `1` and `2` on host `a`.
    pub async fn start() -> Shared {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let server =
            |id: &str| (id.into(), Server { host: "a".into(), status: "ACTIVE", moving_to: None });
        let servers = ["1", "2"].map(server).into();
        let cloud =
            Arc::new(Mutex::new(Self { url, servers, clock_us: 1_000_000, ..Self::default() }));
        let router = Router::new().fallback(answer).with_state(cloud.clone());
        tokio::spawn(async { axum::serve(listener, router).await });
        cloud
    }

    pub fn hosts(&self) -> Vec<String> {
        self.servers.values().map(|it| it.host.clone()).collect()
    }

    fn report(&mut self, host: &str) -> Report {
        let domain = |id: &String| {
            let why = Some(DomainSettings::why_of_cloud("OpenStack"));
            let spec = DomainSettings { uuid: id.clone(), engine: None, why }
                .into_spec(&format!("instance-{id}"), 1);
            Vm { spec, host: host.into(), epoch: 1, state: VmState::Running, reason: None }
        };
        let mut report = Report {
            host: host.into(),
            capacity_mib: 10,
            parameters_version: decant_api::Parameters::VERSION,
            vmms: vec!["libvirt".into()],
            cloud: Some("it has `proxy_socket` set".into()),
            vms: self
                .servers
                .iter()
                .filter(|it| it.1.host == host)
                .map(|it| domain(it.0))
                .collect(),
            ..Report::default()
        };
        self.clock_us += 1;
        report.watermark.clock_us = self.clock_us;
        report
    }

    fn end_migrations(&mut self) {
        for server in self.servers.values_mut().filter(|_| !self.is_slow) {
            let is_valid = |to: &String| {
                !self.invalid_hosts.contains(&&**to) && !self.disabled.contains_key(to)
            };
            if let Some(to) = server.moving_to.take().filter(is_valid) {
                server.host = to;
            }
        }
    }

    fn server(&self, id: &str) -> Value {
        let Server { host, status, moving_to } = &self.servers[id];
        json!({
            "id": id,
            "status": if moving_to.is_some() { "MIGRATING" } else { status },
            "locked": self.locked_reason.is_some(),
            "updated": self.are_records_old.then_some("2020-01-01T00:00:00Z"),
            "OS-EXT-SRV-ATTR:host": (!host.is_empty()).then(|| format!("{host}.example")),
            "OS-EXT-STS:task_state": moving_to.as_ref().map(|_| "migrating"),
        })
    }

    fn log_in(&mut self, body: &Value) -> Response {
        self.logins += 1;
        if body["auth"]["identity"]["password"]["user"]["password"] != PASSWORD {
            return refusal(401, "The request you have made requires authentication.");
        }
        let endpoint = |region, interface, path| json!({ "region_id": region, "interface": interface, "url": format!("{}/{path}", self.url) });
        let endpoints = [
            endpoint("west", "public", "no"),
            endpoint("east", "admin", "no"),
            endpoint("east", "public", "v2.1/"),
        ];
        let token =
            json!({ "token": { "catalog": [{ "type": "compute", "endpoints": endpoints }] } });
        ([("X-Subject-Token", self.token.to_string())], Json(token)).into_response()
    }

    fn nova(
        &mut self,
        method: &str,
        path: &[&str],
        query: &BTreeMap<String, String>,
        body: &Value,
    ) -> Response {
        let is_listing = path == ["os-services"] && !query.contains_key("host");
        let is_cell_down = self.cell_outage > 0;
        self.cell_outage -= usize::from(is_cell_down);
        let answer = match (method, path) {
            (_, ["os-services" | "os-migrations"] | ["servers", "detail"]) if is_cell_down => {
                json!({ "services": [], "migrations": [], "servers": [] })
            }
            _ if is_cell_down => return refusal(500, "Cell one is not responding."),
            _ if is_listing && self.refuses_listings => return refusal(503, "Try again."),
            ("GET", ["os-services"]) => json!({ "services": HOSTS.map(|host| json!({
                "id": host, "host": format!("{host}.example"), "zone": "nova",
                "state": if self.down == Some(host) { "down" } else { "up" },
                "status": if self.disabled.contains_key(host) { "disabled" } else { "enabled" },
                "disabled_reason": self.disabled.get(host),
                "updated_at": self.listings.to_string(),
            })) }),
            ("PUT", _) if self.forbids_switches => return refusal(403, "Policy doesn't allow it."),
            ("PUT", ["os-services", host]) => {
                if std::mem::take(&mut self.is_next_write_overtaken) {
                    self.disabled.insert(host.to_string(), "bad DIMM".into());
                }
                self.disabled.remove(*host);
                self.disabled.extend(
                    body["disabled_reason"].as_str().map(|it| (host.to_string(), it.into())),
                );
                json!({})
            }
            ("GET", ["os-migrations"]) => {
                let running = |id: &str, at: SystemTime| {
                    let at = humantime::format_rfc3339_micros(at).to_string().replace('Z', "");
                    json!({ "status": "running", "instance_uuid": id, "source_compute": "a.example", "updated_at": at })
                };
                // As crashes leave them.
                let mut all =
                    Vec::from(["deleted", "1"].map(|id| running(id, SystemTime::UNIX_EPOCH)));
                all.extend(self.is_tidying.then(|| running("2", SystemTime::now())));
                let mut resize = running("1", SystemTime::UNIX_EPOCH);
                resize["status"] = "finished".into();
                all.extend(self.has_resize.then_some(resize));
                if query.get("status").is_some_and(|it| it == "accepted") {
                    let moving = self.servers.iter().filter(|it| it.1.moving_to.is_some());
                    all = Vec::from_iter(moving.filter(|_| self.is_scheduling).map(|(id, _)| {
                        let mut it = running(id, SystemTime::now());
                        it["status"] = "accepted".into();
                        it
                    }));
                }
                // Two migrations a page.
                all.iter_mut().enumerate().for_each(|(at, it)| it["uuid"] = at.to_string().into());
                let first = query.get("marker").map_or(0, |it| it.parse::<usize>().unwrap() + 1);
                let links = (all.len() > first + 2).then(|| json!([{ "rel": "next" }]));
                let page = Vec::from_iter(all.into_iter().skip(first).take(2));
                json!({ "migrations": page, "migrations_links": links })
            }
            // One server a page.
            ("GET", ["servers", "detail"]) => {
                let mut ids = self
                    .servers
                    .keys()
                    .filter(|id| Some(*id) > query.get("marker"))
                    .map(|id| self.server(id));
                let host = query.get("host");
                match ids.find(|it| host.is_none_or(|host| it["OS-EXT-SRV-ATTR:host"] == *host)) {
                    Some(_) if self.are_records_old && query.contains_key("changes-since") => {
                        json!({ "servers": [] })
                    }
                    Some(server) => {
                        self.listed_servers += 1;
                        json!({ "servers": [server], "servers_links": [{ "rel": "next" }] })
                    }
                    None => json!({ "servers": [] }),
                }
            }
            ("GET", ["servers", id]) if self.servers.contains_key(*id) => {
                json!({ "server": self.server(id) })
            }
            ("GET", ["servers", _, "os-instance-actions"]) => {
                json!({ "instanceActions": [{ "action": "live-migration", "request_id": "req-7" }] })
            }
            ("GET", ["servers", _, "os-instance-actions", "req-7"]) => {
                let result = if self.fails_in_libvirt { "Success" } else { "Error" };
                let event = json!({ "event": "conductor_live_migrate_instance", "result": result });
                json!({ "instanceAction": { "events": [event] } })
            }
            ("POST", ["servers", id, "action"]) => {
                let to = body["os-migrateLive"]["host"]
                    .as_str()
                    .unwrap()
                    .strip_suffix(".example")
                    .unwrap();
                let server = self.servers.get_mut(*id).unwrap();
                if server.moving_to.is_some() {
                    return refusal(
                        409,
                        "Cannot 'os-migrateLive' while it is in task_state migrating",
                    );
                }
                server.moving_to = Some(to.into());
                self.migrations.push((id.to_string(), to.into()));
                return StatusCode::ACCEPTED.into_response();
            }
            _ => return refusal(404, "It could not be found."),
        };
        self.listings += usize::from(is_listing);
        if is_listing && std::mem::take(&mut self.is_c_about_to_be_disabled) {
            self.disabled.insert("c".into(), "bad DIMM".into());
        }
        Json(answer).into_response()
    }
}

fn refusal(status: u16, message: &str) -> Response {
    (StatusCode::from_u16(status).unwrap(), Json(json!({ "error": { "message": message } })))
        .into_response()
}

async fn answer(
    State(cloud): State<Shared>,
    (method, uri, headers): (Method, Uri, HeaderMap),
    Query(query): Query<BTreeMap<String, String>>,
    body: String,
) -> Response {
    let body = serde_json::from_str(&body).unwrap_or_default();
    let (response, is_lost) = {
        let mut cloud = cloud.lock();
        cloud.end_migrations();
        let response = match Vec::from_iter(uri.path().split('/'))[1..] {
            ["v3", "auth", "tokens"] => cloud.log_in(&body),
            _ if headers["X-Auth-Token"] != cloud.token.to_string() => {
                refusal(401, "It has expired.")
            }
            ["v2.1", "servers", _] if headers["OpenStack-API-Version"] == "compute 2.73" => {
                Json(json!({ "server": { "locked_reason": cloud.locked_reason } })).into_response()
            }
            ["v2.1", ref path @ ..] => cloud.nova(method.as_str(), path, &query, &body),
            _ => refusal(404, "It is another endpoint."),
        };
        (response, cloud.loses_replies && uri.path().ends_with("/action"))
    };
    if is_lost {
        std::future::pending().await
    }
    response
}

pub async fn serve_agent(cloud: &Shared, host: &'static str) -> SocketAddr {
    let deltas = move |State(cloud): State<Shared>| async move {
        decant_http::lines(unfold((cloud, Report::default()), move |(cloud, last)| async move {
            tokio::time::sleep(Duration::from_millis(20)).await;
            let report = cloud.lock().report(host);
            Some((Delta::between(&last, &report), (cloud, report)))
        }))
    };
    let watermark =
        move |State(cloud): State<Shared>| async move { Json(cloud.lock().report(host).watermark) };
    let router =
        Router::new().route("/v2/deltas", get(deltas)).route("/v2/watermark", get(watermark));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, router) = (listener.local_addr().unwrap(), router.with_state(cloud.clone()));
    tokio::spawn(async { decant_http::serve(listener, None, router).await });
    address
}
