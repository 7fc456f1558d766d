//! Gives the host's link, in both directions, to one migration at a time. It reads no clock.
//!
//! Every migration that leaves or arrives is a member, and hears its [`Grant`] with each ping. A
//! [reservation](super::reservation) needs the arbiters of both its hosts. All arbiters make their
//! offers in the order of the migrations' IDs, so that no two migrations wait for each other.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use decant_api::MigrationId;
use decant_protocol::message::{Claim, Grant};

use super::reservation::MAX_STOP;

/// A claim counts for this long after its migration's last ping.
const LEASE: Duration = Duration::from_secs(1);

/// A migration may still be sending this long after its last ping, since a full queue drops pings.
const MAX_PING_GAP: Duration = Duration::from_secs(3);

/// No migration keeps the link for longer than this and its downtime goal, whatever it claims.
const MAX_RESERVATION: Duration = Duration::from_secs(10);

/// A migration waits this long for one that is ahead of it to take a free link.
const MAX_DEFERRAL: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub struct Arbiter {
    members: BTreeMap<MigrationId, Member>,
    /// Which migration has the link, and since when.
    holder: Option<(MigrationId, Instant)>,
}

#[derive(Debug, Default)]
struct Member {
    claim: Claim,
    downtime_goal: Duration,
    /// Every answer since this time has told it to stop.
    stopped_since: Option<Instant>,
    pinged_at: Option<Instant>,
    /// The answer to its last ping.
    grant: Option<Grant>,
    /// It was told to stop before that ping and again after it, so its claim says whether it has.
    knows_to_stop: bool,
    /// It has been waiting for another migration to take the free link since this time.
    defers_since: Option<Instant>,
    /// It leaves the link to the others for as long as it had it.
    rests_until: Option<Instant>,
}

impl Member {
    fn has_pinged(&self, within: Duration, now: Instant) -> bool {
        self.pinged_at.is_some_and(|at| now < at + within)
    }

    fn is_claimant(&self, now: Instant) -> bool {
        matches!(self.claim, Claim::Wanted | Claim::Reserved)
            && self.has_pinged(LEASE, now)
            && self.rests_until.is_none_or(|until| now >= until)
    }

    fn may_be_sending(&self, now: Instant) -> bool {
        self.has_pinged(MAX_PING_GAP, now) && (self.claim == Claim::Sending || !self.knows_to_stop)
    }
}

impl Arbiter {
    pub fn join(&mut self, id: MigrationId) {
        self.members.entry(id).or_default();
    }

    pub fn set_downtime_goal(&mut self, id: MigrationId, goal: Duration) {
        self.members.entry(id).and_modify(|member| member.downtime_goal = goal);
    }

    pub fn leave(&mut self, id: MigrationId) {
        self.members.remove(&id);
        self.holder.take_if(|(holder, _)| *holder == id);
    }

    pub fn on_claim(&mut self, id: MigrationId, claim: Claim) {
        self.members.entry(id).and_modify(|member| member.claim = claim);
    }

    /// Renews a member's claim, and answers it. `None` means that the link is shared as usual.
    pub fn on_ping(&mut self, id: MigrationId, now: Instant) -> Option<Grant> {
        self.end_reservation_if_due(now);
        self.members.get_mut(&id)?.pinged_at = Some(now);
        let grant = self.decide(id, now);
        let member = self.members.get_mut(&id)?;
        // A source takes an order that has stood for `MAX_STOP` for a stuck one. One gap renews it.
        let is_stale = member.stopped_since.is_some_and(|since| now + LEASE >= since + MAX_STOP);
        let grant = grant.filter(|_| !is_stale);
        member.stopped_since =
            (grant == Some(Grant::Stop)).then(|| member.stopped_since.unwrap_or(now));
        let earlier = std::mem::replace(&mut member.grant, grant);
        member.knows_to_stop = [earlier, grant] == [Some(Grant::Stop); 2];
        let defers = grant.is_none() && member.is_claimant(now) || grant == Some(Grant::Offered);
        member.defers_since = defers.then(|| member.defers_since.unwrap_or(now));
        grant
    }

    fn end_reservation_if_due(&mut self, now: Instant) {
        let Some((id, since)) = self.holder else { return };
        let is_shared = self.members.len() > 1;
        let member = self.members.get_mut(&id).expect("the holder is a member");
        let is_renewed = member.claim == Claim::Reserved && member.has_pinged(LEASE, now);
        let limit = MAX_RESERVATION + member.downtime_goal;
        if !is_renewed || now - since >= limit {
            member.rests_until = is_shared.then(|| now + limit.min(now - since));
            self.holder = None;
        }
    }

    fn decide(&mut self, id: MigrationId, now: Instant) -> Option<Grant> {
        let member = &self.members[&id];
        if member.claim == Claim::Reserved && member.is_claimant(now) {
            self.holder.get_or_insert((id, now));
        }
        let mut others = self.members.iter().filter(|(other, _)| **other != id);
        match self.holder {
            Some((holder, _)) if holder != id => Some(Grant::Stop),
            Some(_) if others.any(|(_, it)| it.may_be_sending(now)) => Some(Grant::Clearing),
            Some(_) => Some(Grant::Clear),
            None if member.is_claimant(now) => {
                let is_next = !self.members.range(..id).any(|(_, it)| it.is_claimant(now));
                let is_overdue = member.defers_since.is_some_and(|it| now >= it + MAX_DEFERRAL);
                (is_next || is_overdue).then_some(Grant::Offered)
            }
            None => None,
        }
    }
}
