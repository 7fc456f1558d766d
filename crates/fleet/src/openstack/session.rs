//! Logs in to Keystone, finds Nova in its catalogue, and logs in again when the token has expired.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use decant_http::innermost;
use reqwest::header::{DATE, HeaderMap, HeaderValue};
use reqwest::{Certificate, Client, Identity, Method, RequestBuilder, Url, redirect};
use serde_json::Value;

use super::clouds::Cloud;
use super::{Config, Error};
use crate::state::make_printable;
use crate::store::Resolver;

/// The first that lists migrations newest first. Nova 17 (Queens) has it.
const MICROVERSION: &str = "compute 2.59";
/// For each call, unless the file has `api_timeout`.
const TIMEOUT: Duration = Duration::from_secs(30);
/// Keystone can lock an account after a few failures, so credentials that it has refused are not sent
/// again for this long, unless the file changes.
const REFUSAL_INTERVAL: Duration = Duration::from_secs(600);
/// Moves that are asked for within this time share a token.
const FRESH_FOR: Duration = Duration::from_secs(2);
const MAX_ANSWER_BYTES: usize = 64 << 20;

pub(super) struct Session {
    config: Config,
    state: tokio::sync::Mutex<State>,
    /// The `Date` of Nova's latest answer.
    date: parking_lot::Mutex<Option<SystemTime>>,
}

#[derive(Default)]
struct State {
    login: Option<Arc<Login>>,
    refusal: Option<(Cloud, Instant, Error)>,
}

struct Login {
    http: Client,
    token: HeaderValue,
    nova: Url,
    issued: Instant,
}

impl Session {
    /// Checks the files, and calls nobody.
    pub fn new(config: Config) -> Result<Self, Error> {
        let cloud = Cloud::load(&config)?;
        cloud.credentials().and(tokens_url(&cloud)).and(client(&cloud))?;
        Ok(Self { config, state: Default::default(), date: Default::default() })
    }

    /// Calls Nova. A call whose token is refused has had no effect, so it is repeated with a new one.
    pub async fn call(
        &self,
        method: Method,
        path: &[&str],
        query: &[(&str, &str)],
        body: Option<Value>,
    ) -> Result<Value, Error> {
        self.call_as(MICROVERSION, method, (path, query), body).await
    }

    /// The same, with another `microversion`. A Nova that lacks it refuses with 406.
    pub async fn call_as(
        &self,
        microversion: &str,
        method: Method,
        (path, query): (&[&str], &[(&str, &str)]),
        body: Option<Value>,
    ) -> Result<Value, Error> {
        let request = |login: &Login| {
            let mut url = below(&login.nova, path);
            if !query.is_empty() {
                url.query_pairs_mut().extend_pairs(query);
            }
            let request = (login.http.request(method.clone(), url))
                .header("X-Auth-Token", login.token.clone())
                .header("OpenStack-API-Version", microversion);
            body.iter().fold(request, RequestBuilder::json)
        };
        let mut login = self.login().await?;
        let mut answer = send("Nova", &login.nova, request(&login)).await;
        if answer.as_ref().is_err_and(|it| it.status() == Some(401)) {
            self.forget(&login).await;
            login = self.login().await?;
            answer = send("Nova", &login.nova, request(&login)).await;
        }
        // A new role, address or certificate takes effect only at a login.
        if let Err(Error::Unanswered { .. } | Error::Refused { status: 403, .. }) = answer {
            self.forget(&login).await;
        }
        let (headers, body) = answer?;
        *self.date.lock() = date_of(&headers);
        Ok(body)
    }

    /// The time of the latest answer by Nova's clock, which its records go by. Ours may differ.
    pub fn novas_time(&self) -> SystemTime {
        self.date.lock().unwrap_or_else(SystemTime::now)
    }

    /// Gets a token with its whole life ahead. Nova uses its caller's until a migration has ended.
    pub async fn renew_token(&self) -> Result<(), Error> {
        self.state.lock().await.login.take_if(|it| it.issued.elapsed() > FRESH_FOR);
        self.login().await.map(drop)
    }

    async fn forget(&self, login: &Arc<Login>) {
        self.state.lock().await.login.take_if(|it| Arc::ptr_eq(it, login));
    }

    /// Each login reads the files again, so a secret can be changed with no restart.
    async fn login(&self) -> Result<Arc<Login>, Error> {
        let mut state = self.state.lock().await;
        if let Some(login) = &state.login {
            return Ok(login.clone());
        }
        let cloud = Cloud::load(&self.config)?;
        if let Some((refused, at, error)) = &state.refusal
            && *refused == cloud
            && at.elapsed() < REFUSAL_INTERVAL
        {
            return Err(error.clone());
        }
        let (http, url) = (client(&cloud)?, tokens_url(&cloud)?);
        let request = http.post(url.clone()).json(&cloud.credentials()?);
        let (mut headers, answer) = match send("Keystone", &url, request).await {
            Err(Error::Refused { status: 401, message, .. }) => {
                let error = Error::Credentials { file: self.config.clouds_file.clone(), message };
                state.refusal = Some((cloud, Instant::now(), error.clone()));
                return Err(error);
            }
            answer => answer?,
        };
        let no_token = || unusable("it has no token; check `auth_url`".into());
        let mut token = headers.remove("X-Subject-Token").ok_or_else(no_token)?;
        token.set_sensitive(true);
        let nova = find_nova(&cloud, &answer["token"]["catalog"])?;
        Ok(state.login.insert(Login { http, token, nova, issued: Instant::now() }.into()).clone())
    }
}

fn client(cloud: &Cloud) -> Result<Client, Error> {
    let bad = |key: &str, error| cloud.invalid(format!("`{key}`: {}", innermost(&error)));
    let seconds = cloud.value("api_timeout").map(|it| it.to_string().trim_matches('"').parse());
    let timeout = seconds.map_or(Some(TIMEOUT), |it| Duration::try_from_secs_f64(it.ok()?).ok());
    let timeout = timeout.ok_or_else(|| cloud.invalid("give `api_timeout` in seconds"))?;
    let is = |key, words: [&str; 2]| {
        cloud
            .value(key)
            .is_some_and(|it| words.contains(&it.to_string().to_lowercase().trim_matches('"')))
    };
    // A redirect would take the token, or the password, to another server.
    let mut builder = (Client::builder().no_proxy().dns_resolver(Resolver))
        .redirect(redirect::Policy::none())
        .pool_max_idle_per_host(0)
        .timeout(timeout);
    if is("verify", ["false", "no"]) || is("insecure", ["true", "yes"]) {
        builder = builder.tls_danger_accept_invalid_certs(true);
    } else if let Some(pem) = cloud.file("cacert")? {
        let authorities = Certificate::from_pem_bundle(&pem).map_err(|it| bad("cacert", it))?;
        if authorities.is_empty() {
            return Err(cloud.invalid("`cacert` has no certificate in PEM"));
        }
        builder = builder.tls_certs_only(authorities);
    }
    if let Some(certificate) = cloud.file("cert")? {
        let pem = [certificate, cloud.file("key")?.unwrap_or_default()].join(&b'\n');
        builder = builder.identity(Identity::from_pem(&pem).map_err(|it| bad("cert", it))?);
    }
    builder.build().map_err(|it| bad("cacert", it))
}

fn date_of(headers: &HeaderMap) -> Option<SystemTime> {
    let date = jiff::fmt::rfc2822::parse(headers.get(DATE)?.to_str().ok()?).ok()?;
    Some(
        SystemTime::UNIX_EPOCH + Duration::from_secs(date.timestamp().as_second().try_into().ok()?),
    )
}

fn parse_url(text: &str) -> Option<Url> {
    Url::parse(text).ok().filter(|url| matches!(url.scheme(), "http" | "https"))
}

/// Each part of `path` is escaped, so that no name can reach another of the service's calls.
fn below(base: &Url, path: &[&str]) -> Url {
    let mut url = base.clone();
    url.path_segments_mut().expect("it is of HTTP").pop_if_empty().extend(path);
    url
}

fn tokens_url(cloud: &Cloud) -> Result<Url, Error> {
    let text = cloud.required("auth_url")?;
    let root = parse_url(text.trim_end_matches('/').trim_end_matches("/v3"));
    let root = root.ok_or_else(|| cloud.invalid("give `auth_url` like `https://HOST:5000/v3`"))?;
    Ok(below(&root, &["v3", "auth", "tokens"]))
}

fn find_nova(cloud: &Cloud, catalogue: &Value) -> Result<Url, Error> {
    if let Some(text) = cloud.text("compute_endpoint_override")? {
        return parse_url(&text)
            .ok_or_else(|| cloud.invalid("`compute_endpoint_override` is no URL"));
    }
    let keys = ["compute_interface", "interface", "endpoint_type"];
    let interface = keys.into_iter().find_map(|it| cloud.value(it)?.as_str());
    let interface = interface.map_or("public", |it| it.trim_end_matches("URL"));
    let urls = (items(catalogue).filter(|it| it["type"] == "compute"))
        .flat_map(|it| items(&it["endpoints"]))
        .filter(|it| it["interface"] == interface)
        .filter(|it| cloud.region.as_ref().is_none_or(|region| it["region_id"] == **region))
        .filter_map(|it| parse_url(it["url"].as_str()?));
    match (&Vec::from_iter(urls)[..], &cloud.region) {
        ([url], _) | ([url, ..], Some(_)) => Ok(url.clone()),
        ([], region) => Err(unusable(format!(
            "its catalogue has no {interface} endpoint of Nova in {}; check `region_name` and `interface`",
            region.as_ref().map_or("any region".into(), |it| format!("region `{it}`"))
        ))),
        _ => Err(unusable("it has Nova in several regions; set `region` in [openstack]".into())),
    }
}

fn unusable(cause: String) -> Error {
    Error::Unusable { service: "Keystone", cause }
}

pub(super) fn items(list: &Value) -> impl Iterator<Item = &Value> {
    list.as_array().into_iter().flatten()
}

/// A string of an answer, fit to be shown and logged.
pub(super) fn text(value: &Value) -> Option<String> {
    let mut text = value.as_str()?.to_owned();
    make_printable(&mut text);
    Some(text)
}

async fn send(
    service: &'static str,
    url: &Url,
    request: RequestBuilder,
) -> Result<(HeaderMap, Value), Error> {
    let unanswered = |error: reqwest::Error| Error::Unanswered {
        service,
        address: url.origin().ascii_serialization(),
        cause: if error.is_timeout() {
            "it timed out".into()
        } else {
            innermost(&error).to_string()
        },
    };
    let mut response =
        request.header("Accept", "application/json").send().await.map_err(unanswered)?;
    let mut bytes = Vec::new();
    while let Some(chunk) = response.chunk().await.map_err(unanswered)? {
        bytes.extend_from_slice(&chunk);
        if bytes.len() > MAX_ANSWER_BYTES {
            return Err(Error::Unusable { service, cause: "it is too long".into() });
        }
    }
    let (status, body) = (response.status(), serde_json::from_slice::<Value>(&bytes));
    if !status.is_success() {
        // Each service wraps the message in a key of its own, such as `badRequest` or `error`.
        let message =
            body.ok().and_then(|it| it.as_object()?.values().find_map(|it| text(&it["message"])));
        let message =
            message.unwrap_or_else(|| status.canonical_reason().unwrap_or_default().into());
        return Err(Error::Refused { service, status: status.as_u16(), message });
    }
    match body {
        Err(_) if !bytes.is_empty() => {
            Err(Error::Unusable { service, cause: "it is not JSON".into() })
        }
        body => Ok((std::mem::take(response.headers_mut()), body.unwrap_or_default())),
    }
}
