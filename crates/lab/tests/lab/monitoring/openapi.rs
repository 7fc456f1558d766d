//! The checked-in OpenAPI documents, against running servers.

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader};
use std::process::Stdio;

use decant_api::Phase;
use decant_trust::Principal;
use serde_json::{Value, json};

use super::{Answer, Curl, DOCS, PARTLY_BUSY, await_phase, crawling, operator};
use crate::support::{BUSY, boot, eventually, fleet, sandboxed, two_hosts};

const NONE: Value = Value::Null;
const JSON: &str = "application/json";
const LINES: &str = "application/x-ndjson";

/// Checks every exchange against one document.
struct Checker {
    server: Curl,
    file: String,
    document: Value,
    /// Operations that have been tried, as `METHOD /template`.
    tried: BTreeSet<String>,
}

impl Checker {
    fn new(name: &str, server: Curl) -> Self {
        let file = format!("{DOCS}/openapi/{name}.json");
        let document = serde_json::from_str(&fs::read_to_string(&file).unwrap()).unwrap();
        let mut this = Self { server, file, document, tried: BTreeSet::new() };
        assert_eq!(this.call("GET /openapi.json", NONE), this.document);
        this.call("GET /metrics", NONE);
        this.call("GET /v2/revocations", NONE);
        this.exchange("PUT /v2/revocations", json!({ "pem": "nonsense" }), 400);
        this
    }

    /// Only an operator may renew a certificate.
    fn try_renewal(&mut self, operator: Curl) {
        let usual = std::mem::replace(&mut self.server, operator);
        self.call("POST /v2/certificate/key", NONE);
        self.exchange("PUT /v2/certificate", json!({ "pem": "nonsense" }), 400);
        self.server = usual;
    }

    fn call(&mut self, request: &str, body: Value) -> Value {
        self.exchange(request, body, 200)
    }

    fn exchange(&mut self, request: &str, body: Value, expected: u16) -> Value {
        let (method, path) = request.split_once(' ').unwrap();
        let template = self.paths().find(|it| fits(it, path)).expect(request).to_owned();
        self.tried.insert(format!("{method} {template}"));
        let operation = format!("/paths/{}/{}", escape(&template), method.to_lowercase());
        if !body.is_null() {
            self.validate(&format!("{operation}/requestBody"), JSON, &body);
        }
        let response = match expected {
            200 => format!("{operation}/responses/200"),
            _ => "/components/responses/Problem".into(),
        };
        let content = &self.document.pointer(&response).expect(request)["content"];
        let body = body.to_string();
        let options: &[&str] = if body == "null" { &[] } else { &["--data", &body] };
        if content[LINES].is_object() {
            return self.validate(&response, LINES, &self.first_line(request, options));
        }
        let Answer { status, media_type, body } = self.server.ask(request, options);
        assert_eq!(status, expected, "{request}: {body}");
        match &*media_type {
            "" => assert!(body.is_empty() && *content == json!({}), "{request}"),
            JSON => return self.validate(&response, JSON, &serde_json::from_str(&body).unwrap()),
            other => assert!(content[other].is_object(), "{request} gave {other}"),
        }
        NONE
    }

    fn first_line(&self, request: &str, options: &[&str]) -> Value {
        let mut curl =
            self.server.command(request).args(options).stdout(Stdio::piped()).spawn().unwrap();
        let line = BufReader::new(curl.stdout.as_mut().unwrap()).lines().next();
        curl.kill().and_then(|()| curl.wait()).unwrap();
        serde_json::from_str(&line.unwrap().unwrap()).unwrap()
    }

    /// `place` points at a request body or a response in the document.
    fn validate(&self, place: &str, media_type: &str, value: &Value) -> Value {
        let place = place.replace('{', "%7B").replace('}', "%7D");
        let schema = format!("{}#{place}/content/{}/schema", self.file, escape(media_type));
        let mut schemas = boon::Schemas::new();
        let schema = boon::Compiler::new().compile(&schema, &mut schemas).unwrap();
        schemas.validate(value, schema).unwrap_or_else(|error| panic!("{value}: {error:#}"));
        value.clone()
    }

    fn paths(&self) -> impl Iterator<Item = &str> {
        self.document["paths"].as_object().unwrap().keys().map(|path| &**path)
    }

    /// Every operation has been tried, and the server has no other. `routes` is its routers' source.
    fn finish(self, routes: &[&str]) {
        for template in self.paths() {
            for method in ["GET", "PUT", "POST", "DELETE"] {
                let request = format!("{method} {template}");
                if self.document["paths"][template][method.to_lowercase()].is_object() {
                    assert!(self.tried.contains(&request), "{request} was never tried");
                } else {
                    let answer = self.server.ask(&request.replace(['{', '}'], ""), &[]).body;
                    assert!(answer.contains("the API has no"), "{request} is not documented");
                }
            }
        }
        let strings = routes.iter().flat_map(|source| source.split('"'));
        for route in strings.filter(|string| string.starts_with("/v2/")) {
            assert!(self.paths().any(|path| path == route), "{route} is not documented");
        }
    }
}

fn fits(template: &str, path: &str) -> bool {
    let (wanted, parts) = (template.split('/'), path.split('/'));
    wanted.clone().count() == parts.clone().count()
        && wanted.zip(parts).all(|(wanted, part)| wanted == part || wanted.starts_with('{'))
}

fn escape(key: &str) -> String {
    key.replace('/', "~1")
}

#[test]
fn the_controller_is_as_its_document_says() {
    sandboxed(|| {
        let testbed = &*boot(fleet(&two_hosts(5.0, PARTLY_BUSY)));
        let mut api = Checker::new("controller", Curl::controller(testbed, &operator()));
        api.call("PUT /v2/hosts/c", json!({ "address": "127.0.0.1:1", "rack": "r" }));
        for verb in ["cordon", "drain", "uncordon"] {
            api.call(&format!("POST /v2/hosts/c/{verb}"), NONE);
        }
        api.call("GET /v2/overview", NONE);
        api.call("DELETE /v2/hosts/c", NONE);
        api.call("POST /v2/confirm-hosts", NONE);
        api.call("POST /v2/hosts/a/labels", json!({ "labels": { "pool": "web" } }));
        api.call("POST /v2/vms/vm/rules", json!({ "anti_affinity_group": "web" }));
        api.call("GET /v2/hosts/a/migration-address", NONE);
        let rules = json!({ "vm": "later", "pinned": true, "host_selector": {} });
        api.call("POST /v2/rules", rules);
        api.call("GET /v2/rules", NONE);
        for path in ["consolidate/dry-run", "consolidate"] {
            api.call(&format!("POST /v2/{path}"), json!({ "max_hosts": 1 }));
        }
        api.exchange("GET /v2/preparation", NONE, 404);
        api.call("POST /v2/preparation", json!({ "goal": { "drain": "a" } }));
        api.call("GET /v2/preparation", NONE);
        api.call("POST /v2/preparation/cancel", NONE);
        for path in ["clean/dry-run", "clean"] {
            api.call(&format!("POST /v2/hosts/a/{path}"), json!({ "older_than_ms": 1 }));
        }
        api.exchange("POST /v2/rebalance/abort", NONE, 404);
        for path in ["rebalance/dry-run", "rebalance"] {
            api.call(&format!("POST /v2/{path}"), json!({ "goal": "back", "ago_ms": 1 }));
        }
        eventually("its end", || api.call("GET /v2/rebalance", NONE)["state"] == "finished");
        api.exchange("GET /v2/hosts/c", NONE, 404);
        api.exchange("GET /v2/vms/vm/console/0", NONE, 400);
        api.exchange("POST /v2/vms/vm/resolve", json!({ "resume": true }), 409);
        api.exchange("POST /v2/vms/vm/destroy-if-failed", NONE, 409);

        let mut id = String::new();
        for (verb, end) in [("cancel", Phase::Cancelled), ("postcopy", Phase::Completed)] {
            let runs = |vms: Value| vms[0]["state"] == "running";
            eventually("the VM to run", || runs(api.call("GET /v2/vms", NONE)));
            eventually("room", || api.call("GET /v2/hosts/b", NONE)["vms"] == 0);
            let order = json!({ "destination": "b", "parameters": crawling() });
            api.call("POST /v2/vms/vm/migrate/dry-run", order.clone());
            id = api.call("POST /v2/vms/vm/migrate", order)["id"].as_str().unwrap().into();
            api.call(&format!("POST /v2/migrations/{id}/{verb}"), NONE);
            await_phase(testbed, id.clone().try_into().unwrap(), end);
        }
        for path in ["", "/watch", "/samples"] {
            api.call(&format!("GET /v2/migrations/{id}{path}"), NONE);
        }

        let rollout = json!({ "hosts": ["a"], "policy": { "window_ms": 1000 } });
        let dry_run = json!({ "rollout": {}, "link_rate": 1_000_000_000, "patch_ms": 1000 });
        api.call("POST /v2/rollout/dry-run", dry_run.clone());
        api.call("POST /v2/rollout/dry-run/watch", dry_run);
        api.call("POST /v2/rollout", rollout);
        let stage = |rollout: Value| rollout["hosts"][0]["stage"].clone();
        eventually("the handover", || stage(api.call("GET /v2/rollout", NONE)) == "patching");
        for verb in ["done/a", "pause", "resume", "abort"] {
            api.call(&format!("POST /v2/rollout/{verb}"), NONE);
        }
        api.exchange("POST /v2/rollout/retry", json!({ "id": 2 }), 404);
        assert_eq!(api.call("GET /v2/rollouts", NONE)[0]["id"], 1);
        api.call("GET /v2/rollouts/1", NONE);
        let hosts = ["hosts", "hosts/b/watch", "hosts/b/drain", "hosts/b/migrations"];
        let others = ["migrations", "rollout/watch", "overview", "events", "events/watch"];
        let report = ["report", "report/moves", "report/hosts.csv", "report/moves.csv"];
        for path in hosts.into_iter().chain(others).chain(report) {
            api.call(&format!("GET /v2/{path}"), NONE);
        }
        api.try_renewal(Curl::controller(testbed, &operator()));
        api.call("DELETE /v2/vms/vm", NONE);
        api.call("POST /v2/vms", json!({ "spec": testbed.spec(&testbed.fleet.vms[0]) }));
        api.finish(&[
            include_str!("../../../../fleet/src/controller/routes/mod.rs"),
            include_str!("../../../../fleet/src/controller/routes/status.rs"),
            include_str!("../../../../fleet/src/controller/routes/rollout.rs"),
        ]);
    });
}

#[test]
fn an_agent_is_as_its_document_says() {
    sandboxed(|| {
        let testbed = &*boot(fleet(&two_hosts(5.0, BUSY)));
        testbed.control.kill_controllers().unwrap();
        let agent = |host| Curl::agent(testbed, host, &Principal::controller());
        let mut api = Checker::new("agent", agent("a"));
        api.try_renewal(Curl::agent(testbed, "a", &operator()));
        let vm = api.call("GET /v2/watch", NONE)["vms"][0].clone();
        api.exchange("GET /v2/vms/vm/console/0", NONE, 400);
        api.exchange("POST /v2/vms/vm/resolve", json!({ "epoch": 1, "resume": true }), 409);

        let attempt = |id, spec: &Value, (source, destination)| {
            let (ticket, epoch) = ("0".repeat(32), vm["epoch"].as_u64().unwrap() + 1);
            json!({ "id": id, "ticket": ticket, "vm": spec, "epoch": epoch, "parameters": crawling(),
                    "source": source, "destination": destination })
        };
        let mut other = vm["spec"].clone();
        other["name"] = "other".into();
        api.call("POST /v2/incoming", attempt("1", &other, ("b", "a")));
        api.call("POST /v2/migrations/1/cancel", NONE);
        // This host has no libvirt, so it refuses these.
        api.exchange("POST /v2/offer", attempt("3", &vm["spec"], ("a", "b")), 400);
        let offer = json!({ "xml": "", "cookie": "", "autostart": false, "regions": [], "small_blocks": {} });
        let domain = json!({ "attempt": attempt("4", &other, ("b", "a")), "offer": offer });
        api.exchange("POST /v2/incoming-domain", domain.clone(), 400);
        api.exchange("POST /v2/incoming-granted", domain, 403);
        let (leaving, coming) =
            (attempt("5", &vm["spec"], ("a", "b")), attempt("6", &other, ("b", "a")));
        api.exchange("POST /v2/migrations/5/tidy", json!({ "is_elsewhere": false }), 400);
        let needs = api.call("POST /v2/dry-run/outgoing", json!({ "id": "7", "vm": vm["spec"] }));
        api.call("POST /v2/dry-run/incoming", needs);
        api.exchange(
            "POST /v2/dry-run/path",
            json!({ "host": "b", "address": "127.0.0.1:1" }),
            409,
        );
        api.exchange("POST /v2/drained", NONE, 400);
        api.call("DELETE /v2/drained", NONE);
        api.call("GET /v2/doctor", NONE);
        api.exchange("POST /v2/domains/1/shutdown", NONE, 400);
        api.call("DELETE /v2/domains/1/shutdown", NONE);
        api.exchange("POST /v2/domains/1/start", NONE, 400);
        let step = json!({
            "id": 1, "step": "install", "boot": "", "kernel": null, "reboot": "full",
            "timeout_ms": 1, "trial_ms": 1,
        });
        api.exchange("POST /v2/steps", step, 400);
        let seed = json!({ "id": "8", "ticket": "", "vm": other, "source": "a", "destination": "a", "keep_s": 1 });
        api.exchange("POST /v2/incoming-seed", seed.clone(), 400);
        api.exchange(
            "POST /v2/outgoing-seed",
            json!({ "order": seed, "address": "127.0.0.1:1" }),
            400,
        );
        api.exchange("DELETE /v2/seeds/other", NONE, 400);
        api.exchange("POST /v2/hashes/outgoing", other.clone(), 400);
        api.exchange("POST /v2/hashes/incoming", json!({ "paths": [] }), 400);
        api.call("GET /v2/set-aside", NONE);
        api.exchange("POST /v2/set-aside/remove", json!({ "path": "/old", "left_by": "8" }), 400);
        api.exchange("GET /v2/domains/1/lineage", NONE, 409);
        let images = api.call("POST /v2/disks", leaving);
        let disks = json!({ "attempt": coming, "images": images });
        api.call("POST /v2/incoming-disks", disks);
        api.call("GET /v2/migrations/5/arrival", NONE);
        // Only another host may ask this.
        api.exchange("POST /v2/granted-disks", json!({ "uuid": "1", "images": [] }), 403);
        api.call("DELETE /v2/disks/5", NONE);
        // Nobody listens there, so it is still trying to connect.
        let attempt = attempt("2", &vm["spec"], ("a", "b"));
        api.call("POST /v2/outgoing", json!({ "attempt": attempt, "address": "127.0.0.1:1" }));
        api.call("POST /v2/migrations/2/stop-waiting", NONE);
        api.call("POST /v2/migrations/2/source-lost", json!({ "evidence": "rebooted" }));
        api.call("POST /v2/migrations/2/postcopy", NONE);
        api.call("DELETE /v2/vms/vm", NONE);
        other["name"] = "third".into();
        api.call("POST /v2/vms", other);
        for path in ["report", "deltas", "watermark"] {
            api.call(&format!("GET /v2/{path}"), NONE);
        }
        api.finish(&[include_str!("../../../../agent/src/routes.rs")]);
    });
}
