//! Brings one host of a domain's move what only the other knows.
//!
//! A destination in doubt needs the verdict on its source's held copy. A source whose QEMU has ended needs
//! the word whether the guest has left. Each host keeps its [`outcomes`] across reboots, and reports them.
//! A controller passes them on. With none, the host asks.

use std::collections::BTreeSet;

use decant_api::agent::{Arrival, Doubt, Verdict};
use decant_api::{Migration, MigrationId, Problem};
use decant_domain::outcomes::{self, Kind, Outcome};
use decant_domain::{Role, Unsettled, unsettled};

use super::Agent;
use super::domains::is_in_hand;
use crate::inventory::{CopyState, Inventory};
use crate::moving::internal;
use crate::peers::Peers;

/// What the agent reports, as of its last look at the ledgers.
#[derive(Clone, Default)]
pub(super) struct Listed {
    pub doubts: Vec<Doubt>,
    pub verdicts: Vec<Verdict>,
    pub never_ran: Vec<MigrationId>,
    departures: Vec<Unsettled>,
}

impl Listed {
    /// The departures that wait for their destinations' word.
    pub fn untidy(&self, inventory: &Inventory) -> impl Iterator<Item = &Unsettled> {
        self.departures.iter().filter(|open| !is_in_hand(inventory, &open.domain.name))
    }
}

impl Agent {
    /// Call it once the held copy runs or has ended. A failure only leaves the destination in doubt.
    pub(super) fn keep_verdict(&self, id: MigrationId, kind: Kind) {
        let peer = self.find(id).map(|moving| moving.migration().destination);
        if let Err(error) = outcomes::keep(Outcome { id, peer, kind, vm: None }) {
            tracing::warn!(%id, %error, "cannot keep a verdict for the move's destination");
        }
        self.list_verdicts();
    }

    /// Acts on the word about a move, if this host waits for one.
    pub fn tidy(&self, id: MigrationId, is_elsewhere: bool) -> Result<(), Problem> {
        if self.settle_doubt(|doubt| doubt.id == id, is_elsewhere)? {
            return Ok(());
        }
        // A call that waits for the destination ends on this word too.
        let sent = self.find(id).map(|moving| moving.migration());
        if is_elsewhere && sent.is_some_and(|sent| self.move_in_doubt(&sent.vm) == Some(id)) {
            self.keep_verdict(id, Kind::Left);
        }
        let libvirt = self.libvirt()?.clone();
        // Its storage may hang.
        decant_threads::BACKGROUND.run("tidy", move || {
            let open = unsettled().into_iter().find(|open| open.id == id);
            if let Some(Err(error)) = open.map(|open| libvirt.hear(&open, is_elsewhere)) {
                tracing::warn!(%id, %error, "cannot tidy a definition; trying again");
            }
        });
        Ok(())
    }

    /// Acts on a verdict, and says whether this host had an arrival in doubt that `is_meant`.
    pub(super) fn settle_doubt(
        &self,
        is_meant: impl Fn(&Unsettled) -> bool,
        is_elsewhere: bool,
    ) -> Result<bool, Problem> {
        let is_it =
            |open: &Unsettled| matches!(open.role, Role::Destination { .. }) && is_meant(open);
        let Some(doubt) = unsettled().into_iter().find(is_it) else { return Ok(false) };
        let settled = self.libvirt()?.hear(&doubt, is_elsewhere);
        self.list_verdicts();
        settled.map(|()| true).map_err(internal)
    }

    /// What this host tells the other host of a move that it has sent, or whose guest never ran here.
    pub(super) fn verdict_for(
        &self,
        id: MigrationId,
        is_caller: impl Fn(&str) -> bool,
    ) -> Option<Arrival> {
        let is_meant =
            |kept: &Outcome| kept.id == id && kept.peer.as_deref().is_some_and(&is_caller);
        let kept = outcomes::all().into_iter().find(is_meant);
        if kept
            .as_ref()
            .is_some_and(|kept| matches!(kept.kind, Kind::NeverRan | Kind::NeverRanOnFiles))
        {
            return Some(Arrival::NeverRan);
        }
        let is_sent =
            |sent: &Migration| sent.source == self.config.name && is_caller(&sent.destination);
        let sent = self.find(id).map(|moving| moving.migration()).filter(is_sent);
        let runs_here = sent.as_ref().is_some_and(|sent| {
            let host = self.fresh_host();
            host.inventory.entries.get(&sent.vm).is_some_and(|it| it.state == CopyState::Running)
        });
        match Verdict::is_elsewhere(sent.as_ref(), kept.as_ref().and_then(verdict_in), runs_here) {
            Some(true) => Some(Arrival::Completed),
            Some(false) => Some(Arrival::Ceded),
            None => sent.map(|_| Arrival::Pending),
        }
    }

    /// Does what a controller would. The destinations of the moves that are `unknown` are not asked again.
    pub(super) fn ask_other_hosts(&self, peers: &Peers, unknown: &mut BTreeSet<MigrationId>) {
        let listed = self.verdicts.lock().clone();
        let untidy = Vec::from_iter(listed.untidy(&self.host.lock().inventory).map(|open| open.id));
        unknown.retain(|id| untidy.contains(id));
        for open in unsettled() {
            let Unsettled { id, role, .. } = open.clone();
            // No word lifts the bar on a lost guest, and a cloud may later bring it back by a cold move.
            if untidy.contains(&id) && open.is_cleared_by_caller() {
                if let Ok(Err(error)) = self.libvirt().map(|libvirt| libvirt.hear(&open, true)) {
                    tracing::warn!(%id, %error, "cannot release a guest that has left; trying again");
                }
                continue;
            }
            let word = match &role {
                Role::Source(Some(asked)) if untidy.contains(&id) && !unknown.contains(&id) => {
                    peers.arrival(&asked.destination, &asked.host, id)
                }
                Role::Destination { source, address: Some(address) } => {
                    peers.arrival(source, &address.to_string(), id)
                }
                _ => continue,
            };
            let is_elsewhere = match (word, role) {
                (Ok(Arrival::Completed), _) => true,
                (Ok(Arrival::NeverRan), Role::Source(_))
                | (Ok(Arrival::Ceded), Role::Destination { .. }) => false,
                (Ok(Arrival::Lost | Arrival::Unknown | Arrival::Ceded), Role::Source(_)) => {
                    unknown.insert(id);
                    continue;
                }
                _ => continue,
            };
            if let Err(error) = self.tidy(id, is_elsewhere) {
                tracing::warn!(%id, %error, "cannot act on a verdict; trying again");
            }
        }
    }

    pub(super) fn list_verdicts(&self) {
        // Keeps an older listing from replacing a newer one. A report must not wait for the disk.
        static LISTING: parking_lot::Mutex<()> = parking_lot::Mutex::new(());
        let _listing = LISTING.lock();
        let (mut listed, outcomes) = (Listed::default(), outcomes::all());
        for open in unsettled() {
            match open.role {
                Role::Source(_) => {
                    // While libvirtd is away, nothing could be done about it.
                    let host = self.host.lock();
                    let is_due =
                        host.knows_domains() && !is_in_hand(&host.inventory, &open.domain.name);
                    listed.departures.extend(is_due.then_some(open));
                }
                Role::Destination { source, .. } => {
                    listed.doubts.push(Doubt { id: open.id, vm: open.domain.name, source });
                }
            }
        }
        listed.verdicts = outcomes.iter().filter_map(verdict_in).collect();
        let unused = outcomes.iter().filter(|outcome| outcome.kind == Kind::NeverRanOnFiles);
        listed.never_ran = unused.map(|outcome| outcome.id).collect();
        *self.verdicts.lock() = listed;
    }
}

fn verdict_in(&Outcome { id, kind, .. }: &Outcome) -> Option<Verdict> {
    matches!(kind, Kind::Resumed | Kind::Discarded)
        .then_some(Verdict { id, has_resumed: kind == Kind::Resumed })
}
