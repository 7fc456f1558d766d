//! Nova's calls.

use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

use decant_api::agent::LOCK_REASON;
use reqwest::Method;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use super::session::{Session, items, text};
use super::{Config, Error};
use crate::state::{DISABLED_REASON, LiveMigration, NotMoved, NovaServer, NovaService, Switch};

const COMPUTE: (&str, &str) = ("binary", "nova-compute");
/// The first that shows why a server is locked. It came with Nova 20.
const WITH_LOCK_REASON: &str = "compute 2.73";
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// How long one server is polled, before its move is left to the surveys of its host.
const FOLLOW_TIMEOUT: Duration = Duration::from_secs(600);
/// A crash leaves a migration `running` for ever. One that is under way is updated every few seconds.
const ABANDONED_AFTER: Duration = Duration::from_secs(1800);
/// A crash leaves a server in `BUILD` for ever too. Placing one takes seconds.
const PLACEMENT_TIMEOUT: Duration = Duration::from_secs(300);
/// The statuses of a migration that will start no domain. One that is `finished` may yet be reverted.
const ENDED: [&str; 7] =
    ["completed", "done", "confirmed", "reverted", "cancelled", "failed", "error"];

/// One region's Nova.
pub struct Nova(Session);

impl fmt::Debug for Nova {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Nova")
    }
}

impl Nova {
    /// Checks the files, and calls nobody.
    pub fn new(config: Config) -> Result<Self, Error> {
        Session::new(config).map(Self)
    }

    /// Every compute service, but for those of a cell that is down.
    pub async fn services(&self) -> Result<Vec<NovaService>, Error> {
        self.services_where(&[COMPUTE]).await
    }

    /// Whether nobody has disabled or enabled a service since it was `listed`.
    pub async fn is_unchanged(&self, listed: &NovaService) -> Result<bool, Error> {
        let now = self.services_where(&[COMPUTE, ("host", &listed.host)]).await?;
        Ok(now.iter().any(|it| (&it.id, &it.disabled) == (&listed.id, &listed.disabled)))
    }

    async fn services_where(&self, query: &[(&str, &str)]) -> Result<Vec<NovaService>, Error> {
        let answer = self.get(&["os-services"], query).await?;
        let service = |it: &Value| {
            let reason = || text(&it["disabled_reason"]).unwrap_or_default();
            Some(NovaService {
                id: text(&it["id"])?,
                host: text(&it["host"])?,
                zone: text(&it["zone"]).unwrap_or_default(),
                is_up: it["state"] == "up",
                disabled: (it["status"] == "disabled").then(reason),
                heartbeat: text(&it["updated_at"]),
            })
        };
        Ok(list(&answer, "services")?.iter().filter_map(service).collect())
    }

    /// Disables or enables a service.
    pub async fn switch(&self, switch: &Switch) -> Result<(), Error> {
        let body = match switch.disables {
            true => json!({ "status": "disabled", "disabled_reason": DISABLED_REASON }),
            false => json!({ "status": "enabled" }),
        };
        self.0
            .call(Method::PUT, &["os-services", &switch.service.id], &[], Some(body))
            .await
            .map(drop)
    }

    /// The servers that are on a host, or on their way to or from it. `expected` has the IDs of some
    /// that were there.
    ///
    /// Nova's lists leave out a cell that is down, and do not say so. So an answer that would let the
    /// host be drained must come twice, and each server that has left the list is asked for by its ID.
    pub async fn servers_at(
        &self,
        host: &str,
        expected: &[String],
    ) -> Result<Vec<NovaServer>, Error> {
        let mut servers = self.list_servers_at(host).await?;
        let mut latecomers = Vec::new();
        for id in expected.iter().filter(|&id| servers.iter().all(|it| it.id != *id)) {
            let Some(record) = self.record(id).await? else { continue };
            let server = server(&record)?;
            if server.host == host
                || server.is_unconfirmed()
                || server.is_being_placed() && self.is_recent(&record)
                || server.task.is_some() && self.servers_with_no_destination().await?.contains(id)
            {
                latecomers.push(server);
            }
        }
        servers.extend(latecomers);
        // This list comes last, since one of those servers may have been given to the host meanwhile.
        if servers.iter().all(NovaServer::is_idle) {
            servers = self.list_servers_at(host).await?;
        }
        Ok(servers)
    }

    /// The IDs of the servers, in the whole cloud, for which the scheduler may have just chosen a host.
    pub async fn servers_being_placed(&self) -> Result<Vec<String>, Error> {
        let mut ids = self.servers_with_no_destination().await?;
        // Given several statuses at once, Nova lists every server that is `ACTIVE` too.
        for filter in [("status", "BUILD"), ("status", "RESIZE"), ("status", "SHELVED_OFFLOADED")] {
            let servers = self.recent_servers(&[("all_tenants", "1"), filter]).await?.into_iter();
            ids.extend(servers.filter(NovaServer::is_being_placed).map(|it| it.id));
        }
        Ok(ids.into_iter().collect())
    }

    /// Those whose live migration or evacuation Nova has accepted. It records the destination only later.
    async fn servers_with_no_destination(&self) -> Result<BTreeSet<String>, Error> {
        let query = [("status", "accepted")];
        let listed = self.pages(&["os-migrations"], &query, ["migrations", "uuid"]).await?;
        let open =
            listed.iter().filter(|it| it["dest_compute"].is_null() && !self.is_abandoned(it));
        Ok(open.filter_map(|it| text(&it["instance_uuid"])).collect())
    }

    /// The IDs of the servers, in the whole cloud, whose live migrations have lately been asked for.
    pub async fn servers_setting_out(&self) -> Result<Vec<String>, Error> {
        let servers = self.recent_servers(&[("all_tenants", "1"), ("status", "MIGRATING")]).await?;
        Ok(servers.into_iter().filter(|it| it.task.is_some()).map(|it| it.id).collect())
    }

    async fn recent_servers(&self, query: &[(&str, &str)]) -> Result<Vec<NovaServer>, Error> {
        let since = humantime::format_rfc3339_seconds(self.0.novas_time() - PLACEMENT_TIMEOUT);
        let since = since.to_string();
        let query = [query, &[("changes-since", &since)]].concat();
        let listed = self.pages(&["servers", "detail"], &query, ["servers", "id"]).await?;
        listed.iter().filter(|record| self.is_recent(record)).map(server).collect()
    }

    /// Whether a server's record has changed within the time that its placement may take.
    fn is_recent(&self, record: &Value) -> bool {
        !self.is_older(&record["updated"], PLACEMENT_TIMEOUT)
    }

    async fn list_servers_at(&self, host: &str) -> Result<Vec<NovaServer>, Error> {
        // Migrations come first, so that a server that arrives meanwhile is in one list or the other.
        let query = [("host", host)];
        let migrations = self.pages(&["os-migrations"], &query, ["migrations", "uuid"]).await?;
        let open = migrations.iter().filter(|it| ENDED.iter().all(|ended| it["status"] != *ended));
        let mut servers: Vec<NovaServer> = Vec::new();
        for migration in open {
            let id = text(&migration["instance_uuid"]).unwrap_or_default();
            let Some(mut server) = self.server(&id).await? else { continue };
            let awaits_tenant = migration["status"] == "finished";
            // The destination ends the server's task, and the source then has more to do.
            if migration["source_compute"] == host
                && server.host != host
                && !(awaits_tenant || self.is_abandoned(migration))
            {
                server.task.get_or_insert("post-migrating".into());
            }
            if server.task.is_some() || awaits_tenant && server.is_unconfirmed() {
                servers.push(server);
            }
        }
        let query = [("all_tenants", "1"), ("host", host)];
        for listed in self.pages(&["servers", "detail"], &query, ["servers", "id"]).await? {
            let mut server = server(&listed)?;
            if server.host == host && servers.iter().all(|known| known.id != server.id) {
                server.is_left = server.status == "SUSPENDED"
                    && listed["locked"] == true
                    && self.is_locked_for_drain(&server.id).await?;
                servers.push(server);
            }
        }
        if self.services_where(&[COMPUTE, ("host", host)]).await?.iter().all(|it| it.host != host) {
            let cause = format!("it leaves out the host `{host}`, as when its cell is down");
            return Err(Error::Unusable { service: "Nova", cause });
        }
        Ok(servers)
    }

    /// An owner may lock a server too, and unlock it at any time. Nova shows only why it is locked, not by whom.
    async fn is_locked_for_drain(&self, id: &str) -> Result<bool, Error> {
        match self.0.call_as(WITH_LOCK_REASON, Method::GET, (&["servers", id], &[]), None).await {
            Err(error) if matches!(error.status(), Some(404 | 406)) => Ok(false),
            answer => Ok(answer?["server"]["locked_reason"] == LOCK_REASON),
        }
    }

    /// Every page of the list `key`, whose items are known by their `id_key`.
    async fn pages(
        &self,
        path: &[&str],
        query: &[(&str, &str)],
        [key, id_key]: [&str; 2],
    ) -> Result<Vec<Value>, Error> {
        let (mut all, mut marker) = (Vec::new(), None::<String>);
        loop {
            let mut query = query.to_vec();
            query.extend(marker.as_deref().map(|it| ("marker", it)));
            let answer = self.get(path, &query).await?;
            let page = list(&answer, key)?;
            let last = page.last().and_then(|it| text(&it[id_key]));
            all.extend_from_slice(page);
            if answer[format!("{key}_links")].is_null() || last.is_none() || last == marker {
                return Ok(all);
            }
            marker = last;
        }
    }

    /// `None` if Nova has no such server.
    pub async fn server(&self, id: &str) -> Result<Option<NovaServer>, Error> {
        self.record(id).await?.as_ref().map(server).transpose()
    }

    async fn record(&self, id: &str) -> Result<Option<Value>, Error> {
        match self.get(&["servers", id], &[]).await {
            Err(error) if error.status() == Some(404) => Ok(None),
            answer => Ok(Some(answer?["server"].take())),
        }
    }

    /// Checks what can be known of a move without asking for it.
    pub async fn check(&self, order: &LiveMigration) -> Result<(), NotMoved> {
        let LiveMigration { server: id, nova_hosts: [source, destination], peers, .. } = order;
        for peer in peers {
            let may_meet = |it: NovaServer| {
                it.host == *destination && !it.is_idle()
                    || matches!(&*it.status, "MIGRATING" | "RESIZE")
            };
            if self.server(peer).await.map_err(not_moved)?.is_some_and(may_meet) {
                return Err(NotMoved::Transient(format!(
                    "server {peer}, of its anti-affinity group, may be on its way to `{destination}`"
                )));
            }
        }
        match self.server(id).await.map_err(not_moved)? {
            None => Err(NotMoved::Server(format!(
                "Nova has no server {id}; if that was deleted, end its domain with `virsh destroy`"
            ))),
            Some(NovaServer { task: Some(task), .. }) => {
                Err(NotMoved::Transient(format!("Nova is busy with server {id}: {task}")))
            }
            Some(NovaServer { host, .. }) if host != *source => Err(NotMoved::Server(format!(
                "Nova has server {id} on `{host}`, and it runs on `{source}`; correct Nova's record"
            ))),
            Some(server) => server.refusal().map_or(Ok(()), |why| Err(NotMoved::Server(why))),
        }
    }

    /// Asks for a move, and waits until Nova has recorded its end. Nova's scheduler checks the destination.
    pub async fn live_migrate(&self, order: &LiveMigration) -> Result<(), NotMoved> {
        let LiveMigration { server: id, nova_hosts: [source, destination], .. } = order;
        let body = json!({ "os-migrateLive": { "host": destination, "block_migration": "auto" } });
        self.0.renew_token().await.map_err(not_moved)?;
        let asked = self.0.call(Method::POST, &["servers", id, "action"], &[], Some(body)).await;
        let doubt = match asked {
            // Nova may have taken the request, so the server's record must tell.
            Err(error) if error.status().is_none_or(|it| it >= 500) => Some(error),
            Err(error) => return Err(not_moved(error)),
            Ok(_) => None,
        };
        let deadline = Instant::now() + FOLLOW_TIMEOUT;
        while Instant::now() < deadline {
            sleep(POLL_INTERVAL).await;
            match self.server(id).await {
                Ok(Some(it)) if it.task.is_some() => {}
                Ok(None) => return Err(NotMoved::Deleted),
                Ok(Some(it)) if it.status.ends_with("DELETED") => return Err(NotMoved::Deleted),
                Ok(Some(it)) if it.host == *source => {
                    return Err(match doubt {
                        Some(error) => not_moved(error),
                        None => NotMoved::Destination(self.why_stayed(order).await),
                    });
                }
                Ok(_) => return Ok(()),
                Err(_) => break,
            }
        }
        Err(NotMoved::Unfinished)
    }

    /// Nova accepts a request before it checks it, and gives the cause only in the server's events.
    async fn why_stayed(&self, order: &LiveMigration) -> String {
        let LiveMigration { server: id, nova_hosts: [source, destination], .. } = order;
        let cause = async {
            let actions = self.get(&["servers", id, "os-instance-actions"], &[]).await.ok()?;
            let action =
                items(&actions["instanceActions"]).find(|it| it["action"] == "live-migration");
            let request = text(&action?["request_id"])?;
            let action = self.get(&["servers", id, "os-instance-actions", &request], &[]).await;
            let action = action.unwrap_or_default();
            // The latest event comes first, and the earliest failure is the cause.
            let failed =
                items(&action["instanceAction"]["events"]).filter(|it| it["result"] == "Error");
            // The call to libvirt is in no event.
            let Some(step) = failed.last().and_then(|it| text(&it["event"])) else {
                return Some(format!(
                    ": no step of Nova's failed, so the migration itself was refused, failed or \
                     aborted; search the log of nova-compute on `{source}` for {request}"
                ));
            };
            let meaning = match &*step {
                "conductor_live_migrate_instance" => ", as when its scheduler refuses the host",
                "compute_check_can_live_migrate_destination" => ", as when the CPUs differ",
                _ => "",
            };
            Some(format!(": it failed in `{step}`{meaning}; search Nova's logs for {request}"))
        };
        let cause =
            cause.await.unwrap_or(format!("; see `openstack server migration list --server {id}`"));
        format!("Nova did not move server {id} to `{destination}`{cause}")
    }

    async fn get(&self, path: &[&str], query: &[(&str, &str)]) -> Result<Value, Error> {
        self.0.call(Method::GET, path, query, None).await
    }

    fn is_abandoned(&self, migration: &Value) -> bool {
        let key = if migration["updated_at"].is_null() { "created_at" } else { "updated_at" };
        self.is_older(&migration[key], ABANDONED_AFTER)
    }

    fn is_older(&self, time: &Value, limit: Duration) -> bool {
        let time = time.as_str().and_then(|it| humantime::parse_rfc3339_weak(it).ok());
        time.is_some_and(|time| time + limit < self.0.novas_time())
    }
}

fn not_moved(error: Error) -> NotMoved {
    match error.status() {
        Some(400) => NotMoved::Destination(error.to_string()),
        Some(403 | 404) => NotMoved::Server(error.to_string()),
        _ => NotMoved::Transient(error.to_string()),
    }
}

fn list<'a>(answer: &'a Value, key: &str) -> Result<&'a Vec<Value>, Error> {
    let missing = || Error::Unusable { service: "Nova", cause: format!("it has no `{key}`") };
    answer[key].as_array().ok_or_else(missing)
}

fn server(it: &Value) -> Result<NovaServer, Error> {
    let whole = || {
        Some(NovaServer {
            id: text(&it["id"])?,
            host: text(it.get("OS-EXT-SRV-ATTR:host")?).unwrap_or_default(),
            status: text(&it["status"])?,
            task: text(it.get("OS-EXT-STS:task_state")?),
            is_left: false,
        })
    };
    let cause = "it does not show where servers are; give decant's user the `admin` role";
    whole().ok_or_else(|| Error::Unusable { service: "Nova", cause: cause.into() })
}
