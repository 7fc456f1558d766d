//! Keeps operators' intent, and decides which controller leads.
//!
//! Records are JSON under plain keys: `term`, `saves`, `gaps`, `last-words-term`, `witnesses`,
//! `history-gap`, `rollout`, `rebalance`, `preparation`, `terms/TERM`, `hosts/NAME`, `silences/HOST`, `vms/NAME`,
//! `boots/NAME`, `rules/UUID-OR-NAME`, `orders/ID`, `outcomes/ID`, `told-ends/CURSOR`,
//! `past-rollouts/ID` and `past-turns/ID/HOST`.

mod embedded;
mod etcd;
mod gateway;
mod lineage;
mod login;
mod replica;
mod scan;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use decant_api::RevocationList;
use decant_api::agent::Watermark;
use decant_api::stored::Stored;
use decant_http::SideRuntime;
use serde::{Deserialize, Serialize};

use crate::state::{Change, HookEnd, HookRun, HostIntent, Intent};
use embedded::Embedded;
use etcd::Lease;
pub use gateway::EtcdConfig;
use gateway::Gateway;
pub(crate) use gateway::Resolver;
use lineage::{Lineage, Position};
use replica::Replica;

/// Holds a [`Term`].
const TERM: &str = "term";
const STORE_REVISION: &str = "saves";
const GAPS: &str = "gaps";
const TERMS: &str = "terms/";
/// The last term whose leader kept hosts' last words up to date. One of f0f1ece6 does not.
const LAST_WORDS_TERM: &str = "last-words-term";
const HISTORY_GAP: &str = "history-gap";
const SILENCES: &str = "silences/";
const WITNESSES: &str = "witnesses";
const ROLLOUT: &str = "rollout";
const PAST_ROLLOUTS: &str = "past-rollouts/";
const PAST_TURNS: &str = "past-turns/";
const REBALANCE: &str = "rebalance";
const PREPARATION: &str = "preparation";
const HOSTS: &str = "hosts/";
const VMS: &str = "vms/";
const BOOTS: &str = "boots/";
const RULES: &str = "rules/";
const ORDERS: &str = "orders/";
const OUTCOMES: &str = "outcomes/";
const TOLD_ENDS: &str = "told-ends/";
/// In etcd, and not among the records, which only the leader writes.
const HOOK_ENDS: &str = "decant/hook-ends/";
/// Revocation lists by their numbers, which any controller writes too. The authority has signed each.
const REVOCATIONS: &str = "decant/revocations/";

/// How long a silent leader keeps the lead, and so the longest that a command stays valid after it
/// is sent.
pub const LEASE: Duration = Duration::from_secs(4);

/// Raise it when a controller of the last release would drop or misread anything that is stored.
const FORMAT: u32 = 5;

/// The latest leader's term, and the format in which it writes. A controller leads only if it knows that.
#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Term {
    /// Up to 0.3.0, whose controllers refuse any other shape.
    Bare(u64),
    Versioned {
        term: u64,
        format: u32,
    },
}

impl Term {
    fn parse(json: &[u8]) -> serde_json::Result<u64> {
        match serde_json::from_slice(json)? {
            Self::Bare(term) | Self::Versioned { term, format: ..=FORMAT } => Ok(term),
            Self::Versioned { format, .. } => Err(serde::de::Error::custom(format_args!(
                "it has format {format}, and this controller knows none after {FORMAT}"
            ))),
        }
    }
}

/// What is read: a key with its value.
type Entry = (String, Vec<u8>);
/// What is written: a key with its value, or with none to remove it.
type Record = (String, Option<Vec<u8>>);

/// Why the store could not be used.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The embedded store's file failed.
    #[error(
        "cannot use the store's file ({0}); `store` must be in a directory that this user may \
         write to, and only one controller may use it"
    )]
    File(#[from] redb::Error),
    /// etcd is not configured rightly, does not answer, or has no quorum.
    #[error("cannot use etcd: {0}")]
    Etcd(String),
    /// The lease ran out.
    #[error("another controller may have taken the lead")]
    Deposed,
    /// A record is not what this release writes.
    #[error(
        "the store's record `{key}` makes no sense ({cause}); was it written by a later release?"
    )]
    Corrupt {
        /// The record's key.
        key: String,
        /// What is wrong with the record.
        cause: serde_json::Error,
    },
}

/// An open store. [`Self::lead`] gives the right to write to it.
#[derive(Clone, Debug)]
pub struct Store(Backend<Arc<Gateway>>);

#[derive(Clone, Debug)]
enum Backend<T> {
    Embedded(Embedded),
    Etcd(T),
}

impl Store {
    /// Opens or creates a file, which one controller can use at a time.
    pub fn embedded(path: &Path) -> Result<Self, Error> {
        Ok(Self(Backend::Embedded(Embedded::open(path)?)))
    }

    /// What a file holds, without taking the lead. No controller may be using it.
    pub fn read_file(path: &Path) -> Result<Intent, Error> {
        Ok(decode(Embedded::open_existing(path)?.load()?)?.intent)
    }

    /// Connects when first used.
    pub fn etcd(config: &EtcdConfig) -> Result<Self, Error> {
        Self::etcd_on(config, SideRuntime::default())
    }

    /// The same, with the lease renewed on `runtime`, and every call made there.
    pub fn etcd_on(config: &EtcdConfig, runtime: SideRuntime) -> Result<Self, Error> {
        Ok(Self(Backend::Etcd(Arc::new(Gateway::new(config, runtime)?))))
    }

    /// Sets the address that other controllers name while this one leads. Call it before [`Self::lead`].
    pub fn advertise(&self, address: String) {
        if let Backend::Etcd(gateway) = &self.0 {
            gateway.addresses.lock().own = address;
        }
    }

    /// The address of another controller that leads, if one is known to. It asks etcd nothing.
    pub fn other_leader(&self) -> Option<String> {
        let Backend::Etcd(gateway) = &self.0 else { return None };
        let addresses = gateway.addresses.lock();
        // The lease of this controller's last term may not have run out yet.
        addresses.leader.clone().filter(|leader| *leader != addresses.own)
    }

    /// Waits for the lead, and takes it in a term above every earlier one that is known of.
    pub async fn lead(&self) -> Result<(Leadership, Intent), Error> {
        let (contents, backend) = match &self.0 {
            Backend::Embedded(file) => (decode(file.load()?)?, Backend::Embedded(file.clone())),
            Backend::Etcd(gateway) => {
                let (lease, contents) = win(gateway).await?;
                (contents, Backend::Etcd(lease))
            }
        };
        let Contents { position: last, mut lineage, last_words_term, mut intent } = contents;
        let floor = intent.witnesses.values().copied().max();
        let term = last.0.max(floor.unwrap_or(0)).saturating_add(1);
        let revision = lineage::first_revision();
        let ended = lineage.skip(last, (term, revision)).into_iter();
        let mut of_the_past =
            Vec::from_iter(ended.map(|(term, it)| (format!("{TERMS}{term}"), Some(encode(&it)))));
        if last_words_term != last.0 {
            of_the_past.extend(intent.forget_last_words().into_iter().map(record));
        }
        floor.into_iter().for_each(|floor| lineage.forgive(floor));
        let gaps = (GAPS.into(), Some(encode(&lineage.gaps)));
        let of_this_term = vec![
            (TERM.into(), Some(encode(&Term::Versioned { term, format: FORMAT }))),
            number(STORE_REVISION, revision),
            number(LAST_WORDS_TERM, term),
            gaps,
        ];
        let leadership = Leadership { term, store_revision: revision.into(), lineage, backend };
        // Apart, since only a short write is atomic.
        leadership.write(of_the_past).await?;
        leadership.write(of_this_term).await?;
        Ok((leadership, intent))
    }

    /// Leaves the end of a hook for the leader. `false` if no other controller can lead.
    pub async fn post_hook_end(&self, run: &HookRun, end: HookEnd) -> Result<bool, Error> {
        let Backend::Etcd(gateway) = &self.0 else { return Ok(false) };
        gateway.put(&format!("{HOOK_ENDS}{}", run.id), &encode(&(run, end))).await.map(|()| true)
    }

    /// The revocation lists that controllers have left for each other.
    pub async fn revocation_lists(&self) -> Result<Vec<RevocationList>, Error> {
        let Backend::Etcd(gateway) = &self.0 else { return Ok(Vec::new()) };
        let posts = gateway.range(scan::keys_under(REVOCATIONS)).await?;
        Ok(posts.iter().filter_map(|(_, json)| serde_json::from_slice(json).ok()).collect())
    }

    /// Adds a list to the `stored` ones, and removes those that are older.
    pub async fn post_revocation_list(
        &self,
        list: &RevocationList,
        stored: &[RevocationList],
    ) -> Result<(), Error> {
        let Backend::Etcd(gateway) = &self.0 else { return Ok(()) };
        let key = |it: &RevocationList| format!("{REVOCATIONS}{}", it.number);
        if !stored.contains(list) {
            gateway.put(&key(list), &encode(list)).await?;
        }
        for older in stored.iter().filter(|it| it.number < list.number) {
            gateway.delete(&key(older)).await?;
        }
        Ok(())
    }

    /// Some of the hosts, for a controller that does not lead. A lone controller has no such time.
    pub async fn some_hosts(&self) -> Result<BTreeMap<String, HostIntent>, Error> {
        match &self.0 {
            Backend::Embedded(_) => Ok(BTreeMap::new()),
            Backend::Etcd(gateway) => {
                Ok(decode(etcd::first_page(gateway, HOSTS).await?)?.intent.hosts)
            }
        }
    }
}

/// Follows the records until this controller has the lease, and returns them as they are then.
async fn win(gateway: &Arc<Gateway>) -> Result<(Lease, Contents), Error> {
    let mut replica = None;
    let lease = tokio::select! {
        lease = Lease::win(gateway) => lease,
        never = Replica::keep(gateway, &mut replica) => never,
    };
    let caught_up = async { replica?.catch_up(gateway, &lease.mark(0)).await };
    let contents = match caught_up.await {
        Some(contents) => contents,
        None => {
            tracing::info!("reading the whole store");
            lease.load().await?
        }
    };
    Ok((lease, contents))
}

/// The right to write to the store and to command agents.
#[derive(Debug)]
pub struct Leadership {
    term: u64,
    store_revision: AtomicU64,
    lineage: Lineage,
    backend: Backend<Lease>,
}

impl Leadership {
    /// This leader's term, which is higher than any earlier leader's.
    pub fn term(&self) -> u64 {
        self.term
    }

    /// The store's revision, which each save raises by one.
    pub fn store_revision(&self) -> u64 {
        self.store_revision.load(Relaxed)
    }

    /// Whether the store lacks a save that some leader told an agent of.
    pub fn is_behind(&self, watermark: &Watermark) -> bool {
        let told = (watermark.term, watermark.store_revision);
        told > (self.term, self.store_revision()) || self.lineage.lacks(told)
    }

    /// Whether other controllers may be waiting to take over.
    pub fn is_contested(&self) -> bool {
        matches!(self.backend, Backend::Etcd(_))
    }

    /// For how long from now no other controller can lead. At most [`LEASE`].
    pub fn certain_for(&self) -> Duration {
        match &self.backend {
            Backend::Embedded(_) => LEASE,
            Backend::Etcd(lease) => lease.certain_for(),
        }
    }

    /// Lets the lease run out, whoever still holds this. It is not revoked, since fencing tokens that
    /// were given out are good until then.
    pub fn resign(&self) {
        if let Backend::Etcd(lease) = &self.backend {
            lease.stop_renewing();
        }
    }

    /// Returns when the lead can no longer be counted on.
    pub async fn lost(&self) {
        match &self.backend {
            Backend::Embedded(_) => std::future::pending().await,
            Backend::Etcd(lease) => lease.lost().await,
        }
    }

    /// Returns once the changes would survive a power cut. Make one call at a time.
    pub async fn save(&self, changes: Vec<Change>) -> Result<(), Error> {
        let records = changes.into_iter().map(record);
        let store_revision = self.store_revision() + 1;
        self.write(records.chain([number(STORE_REVISION, store_revision)]).collect()).await?;
        self.store_revision.store(store_revision, Relaxed);
        Ok(())
    }

    /// Some of the ends that were [posted](Store::post_hook_end), and not removed since.
    pub async fn posted_hook_ends(&self) -> Result<Vec<(HookRun, HookEnd)>, Error> {
        let Backend::Etcd(lease) = &self.backend else { return Ok(Vec::new()) };
        let posts = lease.gateway.range(scan::keys_under(HOOK_ENDS)).await?;
        Ok(posts.iter().filter_map(|(_, json)| serde_json::from_slice(json).ok()).collect())
    }

    /// Removes a posted end, once its effect is saved.
    pub async fn remove_hook_end(&self, run: &HookRun) -> Result<(), Error> {
        let Backend::Etcd(lease) = &self.backend else { return Ok(()) };
        lease.gateway.delete(&format!("{HOOK_ENDS}{}", run.id)).await
    }

    async fn write(&self, records: Vec<Record>) -> Result<(), Error> {
        match &self.backend {
            Backend::Embedded(file) => Ok(file.write(records).await?),
            Backend::Etcd(lease) => lease.write(records).await,
        }
    }
}

fn record(change: Change) -> Record {
    match change {
        Change::Host(name, intent) => (format!("{HOSTS}{name}"), intent.as_ref().map(encode)),
        Change::Vm(name, vm) => (format!("{VMS}{name}"), vm.map(|vm| encode(&Stored(*vm)))),
        Change::Boot(name, vm) => (format!("{BOOTS}{name}"), vm.map(|vm| encode(&Stored(*vm)))),
        Change::Rules(key, it) => (format!("{RULES}{key}"), it.map(|it| encode(&Stored(*it)))),
        Change::Outcome(id, it) => (format!("{OUTCOMES}{id}"), it.as_ref().map(encode)),
        Change::Order(id, it) => (format!("{ORDERS}{id}"), it.as_ref().map(encode)),
        Change::ToldEnd(cursor, it) => (format!("{TOLD_ENDS}{cursor}"), it.as_ref().map(encode)),
        Change::Rollout(rollout) => (ROLLOUT.into(), Some(encode(&rollout))),
        Change::PastRollout(id, it) => (format!("{PAST_ROLLOUTS}{id}"), it.as_ref().map(encode)),
        Change::PastTurn(id, host, it) => {
            (format!("{PAST_TURNS}{id}/{host}"), it.as_ref().map(encode))
        }
        Change::Rebalance(it) => (REBALANCE.into(), Some(encode(&it))),
        Change::Preparation(it) => (PREPARATION.into(), Some(encode(&it))),
        Change::Silence(name, it) => (format!("{SILENCES}{name}"), it.as_ref().map(encode)),
        Change::HistoryGap(cursor) => number(HISTORY_GAP, cursor),
        Change::Witnesses(it) => (WITNESSES.into(), Some(encode(&it))),
    }
}

fn number(key: &str, value: u64) -> Record {
    (key.into(), Some(encode(&value)))
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("intent can be written as JSON")
}

/// The store's records, parsed.
#[derive(Debug, Default)]
struct Contents {
    position: Position,
    lineage: Lineage,
    last_words_term: u64,
    intent: Intent,
}

impl Contents {
    /// Takes in a record that was written or removed.
    fn apply(&mut self, (key, value): Record) -> Result<(), Error> {
        self.parse(&key, value.as_deref()).map_err(|cause| Error::Corrupt { key, cause })
    }

    fn parse(&mut self, key: &str, value: Option<&[u8]>) -> serde_json::Result<()> {
        use serde_json::from_slice;
        let (json, intent) = (value.unwrap_or(b"null"), &mut self.intent);
        let (kind, name) = key.split_at(key.find('/').map_or(key.len(), |at| at + 1));
        match kind {
            TERM => self.position.0 = Term::parse(json)?,
            STORE_REVISION => self.position.1 = from_slice(json)?,
            GAPS => self.lineage.gaps = from_slice(json)?,
            TERMS => _ = self.lineage.terms.insert(from_slice(name.as_bytes())?, from_slice(json)?),
            LAST_WORDS_TERM => self.last_words_term = from_slice(json)?,
            HISTORY_GAP => intent.apply(Change::HistoryGap(from_slice(json)?)),
            SILENCES => intent.apply(Change::Silence(name.into(), from_slice(json)?)),
            WITNESSES => intent.apply(Change::Witnesses(from_slice(json)?)),
            ROLLOUT => intent.apply(Change::Rollout(from_slice(json)?)),
            PAST_ROLLOUTS => {
                intent.apply(Change::PastRollout(from_slice(name.as_bytes())?, from_slice(json)?))
            }
            PAST_TURNS => {
                let (id, host) = name.split_once('/').unwrap_or_default();
                intent.apply(Change::PastTurn(
                    from_slice(id.as_bytes())?,
                    host.into(),
                    from_slice(json)?,
                ))
            }
            REBALANCE => intent.apply(Change::Rebalance(from_slice(json)?)),
            PREPARATION => intent.apply(Change::Preparation(from_slice(json)?)),
            HOSTS => intent.apply(Change::Host(name.into(), from_slice(json)?)),
            VMS => intent.apply(Change::Vm(name.into(), boxed(from_slice(json)?))),
            BOOTS => intent.apply(Change::Boot(name.into(), boxed(from_slice(json)?))),
            RULES => intent.apply(Change::Rules(name.into(), boxed(from_slice(json)?))),
            ORDERS => intent.apply(Change::Order(from_slice(&encode(&name))?, from_slice(json)?)),
            TOLD_ENDS => {
                intent.apply(Change::ToldEnd(from_slice(name.as_bytes())?, from_slice(json)?))
            }
            OUTCOMES => {
                intent.apply(Change::Outcome(from_slice(&encode(&name))?, from_slice(json)?))
            }
            _ => {}
        }
        Ok(())
    }
}

fn boxed<T>(stored: Option<Stored<T>>) -> Option<Box<T>> {
    stored.map(|Stored(it)| it.into())
}

fn decode(entries: Vec<Entry>) -> Result<Contents, Error> {
    let mut contents = Contents::default();
    entries.into_iter().try_for_each(|(key, value)| contents.apply((key, Some(value))))?;
    Ok(contents)
}

#[cfg(test)]
mod tests {
    use axum::routing::get;
    use decant_api::agent::FencingToken;
    use decant_http::{AgentClient, FenceGate, serve};
    use serde_json::{Value, json};

    use super::*;

    /// Leads for a term with this many saves, and gives what an agent then remembers.
    async fn term(path: &Path, saves: usize) -> Watermark {
        let (leadership, _) = Store::embedded(path).unwrap().lead().await.unwrap();
        for _ in 0..saves {
            leadership.save(Vec::new()).await.unwrap();
        }
        let (term, store_revision) = (leadership.term(), leadership.store_revision());
        Watermark { term, store_revision, ..Watermark::default() }
    }

    #[tokio::test]
    async fn an_old_or_lost_store_is_found_out_however_many_terms_have_passed() {
        let directory = tempfile::tempdir_in("/dev/shm").unwrap();
        let [first, restored, lost] = ["a", "b", "c"].map(|name| directory.path().join(name));
        let before = term(&first, 1).await;
        std::fs::copy(&first, &restored).unwrap();
        let after = term(&first, 1).await;
        for _ in 0..3 {
            for (path, lacks) in
                [(&first, [false; 2]), (&restored, [false, true]), (&lost, [true; 2])]
            {
                let (leadership, _) = Store::embedded(path).unwrap().lead().await.unwrap();
                leadership.save(Vec::new()).await.unwrap();
                assert_eq!([before, after].map(|it| leadership.is_behind(&it)), lacks, "{path:?}");
                assert!(!leadership.is_behind(&Watermark::default()));
            }
        }

        // Once the loss has been allowed for, it is not found again.
        let (leadership, _) = Store::embedded(&lost).unwrap().lead().await.unwrap();
        let witnesses = [("a".into(), after.term)].into();
        leadership.save(vec![Change::Witnesses(witnesses)]).await.unwrap();
        drop(leadership);
        let (leadership, _) = Store::embedded(&lost).unwrap().lead().await.unwrap();
        assert!(!leadership.is_behind(&before) && !leadership.is_behind(&after));
    }

    #[tokio::test]
    async fn a_lost_store_is_found_out_by_a_host_that_has_rebooted() {
        let directory = tempfile::tempdir_in("/dev/shm").unwrap();
        let [store, tmpfs, disk] =
            ["store", "tmpfs", "disk/term"].map(|it| directory.path().join(it));
        let boot = || FenceGate::new("boot".into(), tmpfs.clone(), disk.clone());
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let agent = AgentClient::new("a", listener.local_addr().unwrap(), None);
        let router = boot().guard(axum::Router::new().route("/v2/watermark", get(async || ())));
        tokio::spawn(async { serve(listener, None, router).await });
        let Watermark { term, store_revision, .. } = term(&store, 1).await;
        let token = FencingToken { term, store_revision, boot_id: "boot".into(), until_us: 0 };
        _ = agent.fenced(&token).watermark().await;

        [&store, &tmpfs].into_iter().for_each(|file| std::fs::remove_file(file).unwrap());
        let (leadership, _) = Store::embedded(&store).unwrap().lead().await.unwrap();
        let found_out = async {
            while !leadership.is_behind(&boot().watermark()) {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        let found_out = tokio::time::timeout(Duration::from_secs(30), found_out).await;
        found_out.expect("it is taken for a new store");
    }

    /// Opens all that a controller had stored. Gives those records, and the ones that are written back.
    async fn reopen(json: &str) -> [BTreeMap<String, Value>; 2] {
        let old: BTreeMap<String, Value> = serde_json::from_str(json).unwrap();
        let directory = tempfile::tempdir_in("/dev/shm").unwrap();
        let file = Embedded::open(&directory.path().join("store")).unwrap();
        let records = old.iter().map(|(key, value)| (key.clone(), Some(encode(value))));
        file.write(records.collect()).await.unwrap();

        let (leadership, intent) = Store(Backend::Embedded(file)).lead().await.unwrap();
        let store_revision = old[STORE_REVISION].as_u64().unwrap();
        assert_eq!(leadership.term(), 2);
        assert!(!leadership.is_behind(&Watermark {
            term: 1,
            store_revision,
            ..Default::default()
        }));
        let fleet = crate::state::Fleet::new(intent.clone(), rand::make_rng());
        let place = |vm: &decant_api::Vm| (vm.spec.name.clone(), vm.epoch);
        assert!(fleet.vms().iter().map(place).eq(intent.vms.values().map(place)));
        assert_eq!(fleet.migrations().len(), intent.outcomes.len() + intent.orders.len());

        let Intent {
            hosts,
            vms,
            rollout,
            rebalance,
            outcomes,
            orders,
            rules,
            told_ends,
            silences,
            ..
        } = intent;
        let changes = (hosts.into_iter().map(|(name, it)| Change::Host(name, Some(it))))
            .chain(vms.into_iter().map(|(name, it)| Change::Vm(name, Some(it.into()))))
            .chain(rules.into_iter().map(|(key, it)| Change::Rules(key, Some(it.into()))))
            .chain(outcomes.into_iter().map(|(id, it)| Change::Outcome(id, Some(it))))
            .chain(orders.into_iter().map(|(id, it)| Change::Order(id, Some(it))))
            .chain(told_ends.into_iter().map(|(cursor, it)| Change::ToldEnd(cursor, Some(it))))
            .chain(silences.into_iter().map(|(name, it)| Change::Silence(name, Some(it.into()))))
            .chain(rollout.map(Change::Rollout))
            .chain(rebalance.map(Change::Rebalance));
        let parse = |(key, value): Record| (key, serde_json::from_slice(&value.unwrap()).unwrap());
        let mut written: BTreeMap<_, Value> = changes.map(record).map(parse).collect();
        let counters = [TERM, STORE_REVISION, GAPS, LAST_WORDS_TERM].into_iter();
        written.extend(counters.filter_map(|key| Some((key.into(), old.get(key)?.clone()))));
        [old, written]
    }

    /// It was in the middle of a drain and a rollout.
    #[tokio::test]
    async fn a_store_of_39a7c91_opens_whole() {
        let [mut expected, written] =
            reopen(include_str!("../../tests/data/store-39a7c91.json")).await;
        // The one migration: a VM that has the old default for its postcopy timeout gets the new.
        for vm in ["vms/slow", "vms/web"] {
            expected.get_mut(vm).unwrap()["spec"]["goals"]["grace_ms"] = 600_000.into();
        }
        assert_eq!(written, expected);
    }

    /// It had rules and a rebalance, and was in the middle of a drain, a rollout and a move.
    #[tokio::test]
    async fn a_store_of_f0f1ece6_opens_whole() {
        let [old, written] = reopen(include_str!("../../tests/data/store-f0f1ece6.json")).await;
        assert_eq!(written, old);
    }

    /// It had rules, a failed patch, a drained host that was silent, and a move under way.
    #[tokio::test]
    async fn a_store_of_4f8810de_opens_whole() {
        let [old, written] = reopen(include_str!("../../tests/data/store-4f8810de.json")).await;
        assert_eq!(written, old);
    }

    #[tokio::test]
    async fn last_words_are_dropped_once_a_leader_has_not_kept_them_up_to_date() {
        let directory = tempfile::tempdir_in("/dev/shm").unwrap();
        let file = Embedded::open(&directory.path().join("store")).unwrap();
        let store = Store(Backend::Embedded(file.clone()));
        let silences = async || store.lead().await.unwrap().1.silences.len();
        let silence = json!({ "since_ms": 1, "is_long": false, "last_word": null });
        file.write(vec![(format!("{SILENCES}a"), Some(encode(&silence)))]).await.unwrap();
        assert_eq!([silences().await, silences().await], [1, 1]);
        // A controller of f0f1ece6 leads.
        file.write(vec![number(TERM, 3)]).await.unwrap();
        assert_eq!([silences().await, silences().await], [0, 0]);
    }

    #[tokio::test]
    async fn a_later_format_is_refused() {
        let directory = tempfile::tempdir_in("/dev/shm").unwrap();
        let file = Embedded::open(&directory.path().join("store")).unwrap();
        let later = encode(&Term::Versioned { term: 7, format: FORMAT + 1 });
        file.write(vec![(TERM.into(), Some(later.clone()))]).await.unwrap();
        let refusal = Store(Backend::Embedded(file.clone())).lead().await.unwrap_err().to_string();
        assert!(refusal.contains("a later release"), "{refusal}");
        assert_eq!(file.load().unwrap(), [(TERM.into(), later)]);
    }

    #[test]
    fn records_of_earlier_releases_load_and_are_written_back_unchanged() {
        let goals =
            json!({ "postcopy": "force", "max_pause_ms": 70, "grace_ms": 9000, "streams": 8 });
        let old = json!({
            "vms/web": {
                "spec": {
                    "name": "web", "memory_mib": 128, "vmm": "lab", "group": "front",
                    "settings": null, "goals": goals,
                },
                "host": "b", "epoch": 7, "state": "arriving", "reason": null,
            },
            "outcomes/961b9ada98194efe": {
                "hosts": ["a", "b"], "pause_us": 3200,
                "failure": { "kind": "peer-lost", "fate": "lost", "message": "silent" },
            },
            "rollout": {
                "hosts": ["a"], "state": { "state": "paused", "reason": "asked" },
                "started_ms": 1, "ended_ms": null, "failures": 0,
                "policy": {
                    "max_out": 40, "max_out_per_rack": 4, "moves_per_host": null, "max_failures": null,
                    "patch_timeout_ms": 60000, "reboot": true, "window_ms": null,
                },
            },
        });
        let entries = old.as_object().unwrap().iter().map(|(key, it)| (key.clone(), encode(it)));
        let Contents { position: counters, intent, .. } =
            decode(entries.chain([("saves".into(), encode(&5))]).collect()).unwrap();
        assert_eq!(counters, (0, 5));

        let vms = intent.vms.into_iter().map(|(name, vm)| Change::Vm(name, Some(vm.into())));
        let outcomes = intent.outcomes.into_iter().map(|(id, it)| Change::Outcome(id, Some(it)));
        let records = vms.chain(outcomes).chain(intent.rollout.map(Change::Rollout)).map(record);
        let parse =
            |(key, value): Record| (key, serde_json::from_slice::<Value>(&value.unwrap()).unwrap());
        assert_eq!(records.map(parse).collect::<Value>(), old);
    }
}
