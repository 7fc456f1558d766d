//! The few calls to etcd that are needed, through its JSON gateway. See
//! `journal/etcd-without-protoc.md`.

use std::net::ToSocketAddrs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use decant_http::{SideRuntime, innermost};
use reqwest::header::{AUTHORIZATION, HeaderValue};
use reqwest::{
    Certificate, ClientBuilder, Identity, RequestBuilder, Response, StatusCode, Url, dns,
};
use serde::Deserialize;
use serde_json::{Value, json};

use super::login::{Login, wants_token};
use super::scan::{PAGE, keys_under};
use super::{Entry, Error, Record};

/// The key that the leader holds. Every controller may read it.
pub(super) const LEADER: &str = "decant/leader";

/// After this the next member is tried. Several tries must fit into one lease.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
/// etcd hashes a password slowly, on purpose.
const LOGIN_TIMEOUT: Duration = Duration::from_secs(5);
const AUTHENTICATE: &str = "auth/authenticate";

/// Where etcd is.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EtcdConfig {
    /// The members' client URLs.
    pub endpoints: Vec<String>,
    /// For `https`: a directory with etcd's `ca.pem`, and a client's `cert.pem` and `key.pem`.
    pub certs: Option<PathBuf>,
    /// If etcd has authentication on: a user who may read and write the keys under `decant/`.
    pub user: Option<String>,
    /// A file that holds that user's password.
    pub password_file: Option<PathBuf>,
}

impl EtcdConfig {
    /// Fails unless some member lets a controller read its keys.
    pub async fn check(&self) -> Result<(), Error> {
        let (gateway, mut causes) = (Gateway::new(self, SideRuntime::default())?, Vec::new());
        for _ in &self.endpoints {
            match gateway.get(LEADER).await {
                Err(Error::Etcd(cause)) => causes.push(cause),
                outcome => return outcome.map(drop),
            }
        }
        Err(Error::Etcd(causes.join("; ")))
    }
}

#[derive(Debug)]
pub(super) struct Gateway {
    /// With the contents of the files that it was made from.
    http: parking_lot::Mutex<(Option<Pems>, reqwest::Client)>,
    certs: Option<PathBuf>,
    /// Runs the calls and times them, so that a busy controller does not take etcd for silent.
    pub runtime: SideRuntime,
    endpoints: Vec<Url>,
    /// The index of the member to call. It advances whenever a call fails.
    current: AtomicUsize,
    login: Option<Login>,
    /// Locked while a new one is fetched, so that calls which fail together fetch only one.
    token: tokio::sync::Mutex<Option<HeaderValue>>,
    pub addresses: parking_lot::Mutex<Addresses>,
}

/// Where operators reach controllers, as `HOST:PORT`.
#[derive(Debug, Default)]
pub(super) struct Addresses {
    pub own: String,
    /// As of this controller's latest try for the lead.
    pub leader: Option<String>,
}

/// reqwest's own resolver panics if it cannot start a thread.
pub(crate) struct Resolver;

impl dns::Resolve for Resolver {
    fn resolve(&self, name: dns::Name) -> dns::Resolving {
        let look_up = move || (name.as_str(), 0).to_socket_addrs();
        Box::pin(async { Ok(Box::new(decant_http::blocking("resolve", look_up).await??) as _) })
    }
}

/// What a transaction demands of one key.
pub(super) enum Condition<'a> {
    Absent,
    Holds(&'a str),
}

impl Gateway {
    pub fn new(config: &EtcdConfig, runtime: SideRuntime) -> Result<Self, Error> {
        let scheme = if config.certs.is_some() { "https" } else { "http" };
        let parse = |text: &String| Url::parse(text).ok().filter(|url| url.scheme() == scheme);
        let endpoints: Option<Vec<_>> = config.endpoints.iter().map(parse).collect();
        let endpoints = endpoints.filter(|endpoints| !endpoints.is_empty()).ok_or_else(|| {
            Error::Etcd(
                "give `endpoints` like `http://IP:2379`; or `https://...`, with `certs`".into(),
            )
        })?;
        let pems = config.certs.as_deref().map(read_pems).transpose()?;
        Ok(Self {
            http: client(pems.as_ref()).map(|client| (pems, client))?.into(),
            certs: config.certs.clone(),
            runtime,
            endpoints,
            current: AtomicUsize::new(0),
            login: Login::of(config)?,
            token: Default::default(),
            addresses: Default::default(),
        })
    }

    /// The first [`PAGE`] of the entries in a range. The read goes through the quorum, so a member that
    /// lags cannot mislead.
    pub async fn range(&self, keys: Range<Vec<u8>>) -> Result<Vec<Entry>, Error> {
        let range =
            json!({ "key": encode(keys.start), "range_end": encode(keys.end), "limit": PAGE });
        let answer = self.call("kv/range", range).await?;
        answer["kvs"].as_array().into_iter().flatten().map(entry).collect()
    }

    /// The revision at which a key was last written, and its value; also through the quorum.
    pub async fn get(&self, key: &str) -> Result<Option<(i64, Vec<u8>)>, Error> {
        let answer = self.call("kv/range", json!({ "key": encode(key) })).await?;
        answer["kvs"].get(0).map(|kv| Ok((revision(kv)?, entry(kv)?.1))).transpose()
    }

    /// Watches the keys that start with `prefix`, from a revision on. `None` if the member refuses, or
    /// does not answer.
    pub async fn watch(&self, prefix: &str, revision: i64) -> Option<Watch> {
        let (key, end) = (encode(prefix), encode(keys_under(prefix).end));
        let watch = json!({ "key": key, "range_end": end, "start_revision": revision.to_string() });
        let member = &self.endpoints[self.current.load(Relaxed) % self.endpoints.len()];
        let token = self.token.lock().await.clone();
        let request = self.request(member, "watch", &json!({ "create_request": watch }), token);
        let sent =
            self.runtime.run(async { tokio::time::timeout(REQUEST_TIMEOUT, request.send()).await });
        let response = sent.await.ok()?.and_then(Response::error_for_status).ok()?;
        Some(Watch { response, unread: Vec::new(), lines: 0 })
    }

    /// If `key` meets the condition, sets it to `value` under `lease` and writes the records, all
    /// at once.
    ///
    /// Returns whether `key` now holds `value`, so it is safe to repeat after an error.
    pub async fn swap(
        &self,
        (key, condition): (&str, Condition<'_>),
        (value, lease): (&str, i64),
        records: &[Record],
    ) -> Result<bool, Error> {
        let key = encode(key);
        let compare = match condition {
            Condition::Absent => json!({ "key": key, "target": "CREATE", "create_revision": 0 }),
            Condition::Holds(old) => json!({ "key": key, "target": "VALUE", "value": encode(old) }),
        };
        let put = json!({ "key": key, "value": encode(value), "lease": lease.to_string() });
        let writes = records.iter().map(|(key, value)| match value {
            Some(value) => json!({ "request_put": { "key": encode(key), "value": encode(value) } }),
            None => json!({ "request_delete_range": { "key": encode(key) } }),
        });
        let success: Vec<_> = writes.chain([json!({ "request_put": put })]).collect();
        let failure = [json!({ "request_range": { "key": key } })];
        let txn = json!({ "compare": [compare], "success": success, "failure": failure });
        let answer = self.call("kv/txn", txn).await?;
        let found = &answer["responses"][0]["response_range"]["kvs"][0]["value"];
        Ok(answer["succeeded"] == true || *found == encode(value))
    }

    pub async fn put(&self, key: &str, value: &[u8]) -> Result<(), Error> {
        self.call("kv/put", json!({ "key": encode(key), "value": encode(value) })).await.map(drop)
    }

    pub async fn delete(&self, key: &str) -> Result<(), Error> {
        self.call("kv/deleterange", json!({ "key": encode(key) })).await.map(drop)
    }

    pub async fn grant(&self, life: Duration) -> Result<i64, Error> {
        let answer = self.call("lease/grant", json!({ "TTL": life.as_secs() })).await?;
        answer["ID"].as_str().and_then(|id| id.parse().ok()).ok_or_else(|| failure(answer))
    }

    /// Returns false if the lease has expired.
    pub async fn renew(&self, lease: i64) -> Result<bool, Error> {
        let answer = self.call("lease/keepalive", json!({ "ID": lease.to_string() })).await?;
        Ok(answer["result"]["TTL"].is_string())
    }

    async fn call(&self, method: &str, request: Value) -> Result<Value, Error> {
        let index = self.current.load(Relaxed);
        let member = &self.endpoints[index % self.endpoints.len()];
        let answer = self.call_member(member, method, &request).await;
        answer.map_err(|cause| {
            self.reload_certificates();
            let _ = self.current.compare_exchange(index, index + 1, Relaxed, Relaxed);
            Error::Etcd(format!("{}: {cause}", member.origin().ascii_serialization()))
        })
    }

    /// Takes up renewed files. While they are half written, the last good ones stay in use.
    fn reload_certificates(&self) {
        let Some(Ok(pems)) = self.certs.as_deref().map(read_pems) else { return };
        let mut http = self.http.lock();
        if http.0.as_ref() != Some(&pems) {
            match client(Some(&pems)) {
                Ok(client) => *http = (Some(pems), client),
                Err(error) => tracing::warn!(%error, "cannot use the renewed certificates"),
            }
        }
    }

    /// A token is fetched only when etcd asks for one, so its authentication can be turned on under
    /// running controllers. A request that is refused for its token has had no effect.
    async fn call_member(&self, member: &Url, method: &str, body: &Value) -> Result<Value, String> {
        let used = self.token.lock().await.clone();
        match self.post(member, method, body, used.clone()).await {
            Err(refusal) if wants_token(&refusal) => {
                let token = self.replace_token(member, used).await?;
                self.post(member, method, body, token).await
            }
            outcome => outcome,
        }
    }

    async fn replace_token(
        &self,
        member: &Url,
        refused: Option<HeaderValue>,
    ) -> Result<Option<HeaderValue>, String> {
        let advice = "it has authentication on; set `user` and `password_file` in [etcd]";
        let login = self.login.as_ref().ok_or(advice)?;
        let mut token = self.token.lock().await;
        if *token == refused {
            // If its authentication has been turned off, the next call must go without a token.
            *token = None;
            let request = login.request().map_err(|error| error.to_string())?;
            let answer = self.post(member, AUTHENTICATE, &request, None).await?;
            let fresh = answer["token"].as_str().and_then(|it| HeaderValue::try_from(it).ok());
            token.insert(fresh.ok_or("it gave no token")?).set_sensitive(true);
        }
        Ok(token.clone())
    }

    fn request(
        &self,
        member: &Url,
        method: &str,
        body: &Value,
        token: Option<HeaderValue>,
    ) -> RequestBuilder {
        let mut url = member.clone();
        url.set_path(&format!("v3/{method}"));
        let headers = token.map(|token| (AUTHORIZATION, token)).into_iter().collect();
        self.http.lock().1.post(url).headers(headers).json(body)
    }

    async fn post(
        &self,
        member: &Url,
        method: &str,
        body: &Value,
        token: Option<HeaderValue>,
    ) -> Result<Value, String> {
        let timeout = if method == AUTHENTICATE { LOGIN_TIMEOUT } else { REQUEST_TIMEOUT };
        let request = self.request(member, method, body, token).timeout(timeout);
        let exchange = self.runtime.run(async {
            let response = request.send().await?;
            Ok((response.status(), response.bytes().await?))
        });
        let (status, bytes) = exchange.await.map_err(unanswered)?;
        match serde_json::from_slice::<Value>(&bytes) {
            Ok(answer) if answer["header"].is_object() || answer["result"].is_object() => {
                Ok(answer)
            }
            Ok(answer) => Err(explain_refusal(&answer)),
            Err(_) => Err(explain_text(status, &String::from_utf8_lossy(&bytes))),
        }
    }
}

/// A stream of the writes to some keys, in their order.
pub(super) struct Watch {
    response: Response,
    unread: Vec<u8>,
    /// How many whole lines `unread` has.
    lines: usize,
}

/// A write of a key, or with no value its removal.
pub(super) struct Event {
    pub revision: i64,
    pub key: String,
    pub value: Option<Vec<u8>>,
}

impl Watch {
    /// The writes of the next few revisions; `None` if the watch has ended, and an error if no watch
    /// can have those revisions. Dropping the future loses none.
    pub async fn next(&mut self) -> Result<Option<Vec<Event>>, Error> {
        while self.lines == 0 {
            let Ok(Some(chunk)) = self.response.chunk().await else { return Ok(None) };
            self.lines = chunk.iter().filter(|&&byte| byte == b'\n').count();
            self.unread.extend_from_slice(&chunk);
        }
        let end = self.unread.iter().position(|&byte| byte == b'\n').expect("there is a line");
        let line: Value = serde_json::from_slice(&self.unread[..end]).map_err(failure)?;
        self.unread.drain(..=end);
        self.lines -= 1;
        let result = &line["result"];
        if result["compact_revision"].is_string() {
            return Err(failure("the revision has been compacted"));
        } else if !result.is_object() || result["canceled"] == true {
            return Ok(None);
        }
        let event = |it: &Value| {
            let (revision, (key, value)) = (revision(&it["kv"])?, entry(&it["kv"])?);
            Ok(Event { revision, key, value: Some(value).filter(|_| it["type"] != "DELETE") })
        };
        result["events"]
            .as_array()
            .into_iter()
            .flatten()
            .map(event)
            .collect::<Result<_, _>>()
            .map(Some)
    }
}

fn entry(kv: &Value) -> Result<Entry, Error> {
    Ok((String::from_utf8(decode(&kv["key"])?).map_err(failure)?, decode(&kv["value"])?))
}

fn revision(kv: &Value) -> Result<i64, Error> {
    kv["mod_revision"].as_str().unwrap_or_default().parse().map_err(failure)
}

fn unanswered(error: reqwest::Error) -> String {
    innermost(&error).to_string()
}

fn explain_refusal(answer: &Value) -> String {
    // A call that streams, as a lease's renewal does, nests its error.
    match answer["message"].as_str().or(answer["error"]["message"].as_str()) {
        Some(message) if message.ends_with("permission denied") => {
            format!("{message}; give `user` a role that may read and write the prefix `decant/`")
        }
        Some(message) => message.into(),
        None => answer.to_string(),
    }
}

/// For an answer that did not come from the gateway.
fn explain_text(status: StatusCode, text: &str) -> String {
    if status == StatusCode::NOT_FOUND {
        "its JSON gateway is off, or it is not etcd; set `enable-grpc-gateway: true` in etcd's \
         configuration file, which etcd 3.4 does not do by default"
            .into()
    } else if text.contains("CommonName") {
        "with authentication on, its gateway takes no client certificate that has a common name; \
         issue one without"
            .into()
    } else {
        format!("{status}: {}", String::from_iter(text.trim().chars().take(200)))
    }
}

/// `ca.pem`, `cert.pem` and `key.pem`.
#[derive(PartialEq)]
struct Pems([Vec<u8>; 3]);

impl std::fmt::Debug for Pems {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Pems")
    }
}

fn read_pems(dir: &Path) -> Result<Pems, Error> {
    let read = |name| {
        let path = dir.join(name);
        std::fs::read(&path).map_err(|error| failure(format!("{}: {error}", path.display())))
    };
    Ok(Pems([read("ca.pem")?, read("cert.pem")?, read("key.pem")?]))
}

fn client(pems: Option<&Pems>) -> Result<reqwest::Client, Error> {
    let builder = ClientBuilder::new().no_proxy().dns_resolver(Resolver);
    let Some(Pems([authorities, own @ ..])) = pems else {
        return builder.tls_certs_only([]).build().map_err(failure);
    };
    let with_certs = || {
        let builder = builder.tls_certs_only(Certificate::from_pem_bundle(authorities)?);
        builder.identity(Identity::from_pem(&own.join(&b'\n'))?).build()
    };
    with_certs().map_err(|it| failure(format!("ca.pem, cert.pem or key.pem: {}", innermost(&it))))
}

fn encode(bytes: impl AsRef<[u8]>) -> String {
    BASE64_STANDARD.encode(bytes)
}

fn decode(text: &Value) -> Result<Vec<u8>, Error> {
    BASE64_STANDARD.decode(text.as_str().unwrap_or_default()).map_err(failure)
}

fn failure(cause: impl ToString) -> Error {
    Error::Etcd(cause.to_string())
}
