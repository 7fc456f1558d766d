//! The orders for copies ahead. They are kept only in memory: a controller repeats one that a report lacks.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use decant_api::seeds::{HostSeeds, KeptSeed, OutgoingSeed, SeedOrder, SeedOrigin};
use decant_api::{MigrationId, Problem, ProblemKind};
use decant_domain::{SeedKeeper, SeedSender, Stock, drop_recordings};
use parking_lot::Mutex;

use super::Agent;
use crate::domains::handle_of;
use crate::inventory::{CopyState, RequestError};
use crate::moving::internal;

/// How long an agent that stops waits for storage, to seal its seeds.
const SEAL_TIMEOUT: Duration = Duration::from_secs(10);

/// By the domains' names. Take no other lock under these.
#[derive(Default)]
pub(super) struct Orders {
    keepers: Mutex<BTreeMap<String, (MigrationId, Arc<SeedKeeper>)>>,
    senders: Mutex<BTreeMap<String, Arc<SeedSender>>>,
}

impl Agent {
    pub fn incoming_seed(&self, order: &SeedOrder) -> Result<(), Problem> {
        let name = &order.vm.name;
        self.check_seed_order(order, &order.destination)?;
        let _vm_lock = self.vm_locks.lock(name);
        if self.runs(name) {
            return Err(Problem::new(ProblemKind::Conflict, format!("`{name}` runs on this host")));
        }
        let known = self.seeds.keepers.lock().get(name).cloned();
        if let Some((_, keeper)) = known.filter(|(id, _)| *id == order.id) {
            return keeper.renew(order).map_err(internal);
        }
        let domain = handle_of(&order.vm)?;
        let keeper = SeedKeeper::start(self.libvirt()?, self.engine.clone(), (domain, order));
        let keeper = (order.id, keeper.map_err(internal)?.into());
        let _earlier = self.seeds.keepers.lock().insert(name.clone(), keeper);
        self.changes.send_replace(());
        Ok(())
    }

    pub fn outgoing_seed(&self, outgoing: &OutgoingSeed) -> Result<(), Problem> {
        let (order, name) = (&outgoing.order, &outgoing.order.vm.name);
        self.check_seed_order(order, &order.source)?;
        let _vm_lock = self.vm_locks.lock(name);
        self.runs(name).then_some(()).ok_or_else(|| RequestError::NotRunning(name.clone()))?;
        let known = self.seeds.senders.lock().get(name).cloned();
        if let Some(sender) = known.filter(|sender| sender.status().id == order.id) {
            sender.renew(outgoing);
            return Ok(());
        }
        // Its pass would be in the new one's way.
        self.seeds.senders.lock().remove(name);
        let (domain, changes) = (handle_of(&order.vm)?, self.changes.clone());
        let on_change = move || changes.send_replace(());
        let sender =
            SeedSender::start(self.libvirt()?, self.engine.clone(), (domain, outgoing), on_change);
        self.seeds.senders.lock().insert(name.clone(), sender.map_err(internal)?.into());
        self.changes.send_replace(());
        Ok(())
    }

    pub fn drop_seed(&self, name: &str) -> Result<(), Problem> {
        self.libvirt()?;
        self.seeds.keepers.lock().remove(name);
        self.seeds.senders.lock().remove(name);
        drop_recordings(name);
        let dropped = decant_domain::drop_seed(name).map_err(internal);
        self.changes.send_replace(());
        dropped
    }

    fn check_seed_order(&self, order: &SeedOrder, own_name: &str) -> Result<(), Problem> {
        self.check_host_name(own_name).and(self.check_not_stopping())?;
        let is_secret =
            order.ticket.len() == 32 && order.ticket.bytes().all(|digit| digit.is_ascii_hexdigit());
        let why = match order {
            _ if !is_secret => "a ticket has 32 hexadecimal digits",
            SeedOrder { keep_s: 0, .. } => "`keep_s` must be at least 1",
            SeedOrder { bandwidth: Some(0), .. } => "`bandwidth` must be at least 1",
            _ if order.source == order.destination => "a seed must be on another host",
            _ => return Ok(()),
        };
        Err(Problem::new(ProblemKind::Invalid, why))
    }

    fn runs(&self, name: &str) -> bool {
        self.host
            .lock()
            .inventory
            .entries
            .get(name)
            .is_some_and(|entry| entry.state == CopyState::Running)
    }

    /// Call it once a move of the domain has opened libvirt's job.
    pub(super) fn pause_seeding(&self, name: &str) {
        self.seeds.senders.lock().get(name).inspect(|sender| sender.give_way());
    }

    /// Drops the orders whose time is up, or whose domains have come or gone.
    pub(super) fn end_seed_orders(&self) {
        let host = self.host.lock();
        let entries = host.inventory.entries.iter().filter(|(_, entry)| !entry.has_failed());
        let is_running = BTreeMap::from_iter(
            entries.map(|(name, entry)| (name.clone(), entry.state == CopyState::Running)),
        );
        drop(host);
        let is_awaited = |name: &String| is_running.get(name) != Some(&true);
        self.seeds.keepers.lock().retain(|name, (_, keeper)| is_awaited(name) && !keeper.is_over());
        self.seeds
            .senders
            .lock()
            .retain(|name, sender| is_running.contains_key(name) && !sender.is_over());
    }

    /// Ends every pass, so that the next agent can go on from it.
    pub(super) async fn stop_seeding(&self) {
        self.seeds.senders.lock().clear();
        self.seeds.keepers.lock().clear();
        let sealed = decant_http::blocking("seal-seeds", decant_domain::seal_seeds);
        _ = tokio::time::timeout(SEAL_TIMEOUT, sealed).await;
    }

    pub(super) fn report_seeds(&self) -> Option<HostSeeds> {
        self.config.vmm.libvirt.as_ref()?;
        let (Stock { seeds, set_aside_bytes }, mut kept) = (Stock::latest(), BTreeMap::new());
        let empty = |vm: &String, origin| KeptSeed {
            vm: vm.clone(),
            origin,
            order: None,
            bytes: 0,
            expires_ms: None,
        };
        for seed in seeds {
            let own = kept
                .entry(seed.domain.name.clone())
                .or_insert_with_key(|vm| empty(vm, seed.origin));
            own.bytes += seed.bytes + seed.booked_bytes;
            own.expires_ms = own.expires_ms.max(seed.expires_ms);
            if seed.origin == SeedOrigin::Ahead {
                own.origin = seed.origin;
            }
        }
        for (name, (id, keeper)) in self.seeds.keepers.lock().iter() {
            let own =
                kept.entry(name.clone()).or_insert_with_key(|vm| empty(vm, SeedOrigin::Ahead));
            (own.origin, own.order, own.expires_ms) =
                (SeedOrigin::Ahead, Some(*id), Some(keeper.expires_ms()));
        }
        let sending = self.seeds.senders.lock().values().map(|sender| sender.status()).collect();
        Some(HostSeeds { kept: kept.into_values().collect(), sending, set_aside_bytes })
    }
}
