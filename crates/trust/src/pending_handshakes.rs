//! Bounds the connections that have not authenticated yet, without letting them crowd out real
//! peers.

use std::collections::{HashMap, VecDeque};
use std::net::IpAddr;
use std::time::{Duration, Instant};

use crate::Principal;

/// How many addresses are remembered for one peer. Controllers share a name, and a host may have
/// several interfaces.
const ADDRESSES_PER_PEER: usize = 8;
/// The counts of attempts start afresh at this many addresses, or after this long.
const MAX_COUNTED: usize = 1 << 16;
const COUNTING_PERIOD: Duration = Duration::from_secs(600);

/// An address that has made more attempts than this, and has never authenticated, is *rationed*.
const FREE_ATTEMPTS: u64 = 64;
/// All such addresses together get one handshake in this time, and can save up so many.
const RATION_INTERVAL: Duration = Duration::from_millis(10);
const RATION_BURST: u32 = 2048;

/// A bounded set of unauthenticated connections, each known by a handle `T`.
///
/// When it is full, a connection from an address that has never authenticated is evicted: the
/// oldest from the address that has made the most attempts. A flood must keep reconnecting to
/// evict anyone, so it soon evicts only itself. Addresses that have authenticated before are spared,
/// unless they hold three quarters of the places. Then the peer with the most loses its oldest.
#[derive(Debug)]
pub struct PendingHandshakes<T> {
    capacity: usize,
    waiting: VecDeque<(IpAddr, T)>,
    /// Who last authenticated from each address.
    known: HashMap<IpAddr, Principal>,
    /// Connections made by each address since `counting_since`.
    attempts: HashMap<IpAddr, u64>,
    counting_since: Instant,
    /// When the rationed handshakes so far will have been paid for.
    rationed_until: Instant,
}

impl<T> PendingHandshakes<T> {
    /// Holds at most `capacity` connections.
    pub fn new(capacity: usize) -> Self {
        let (waiting, known, attempts) = Default::default();
        let now = Instant::now();
        Self { capacity, waiting, known, attempts, counting_since: now, rationed_until: now }
    }

    /// Whether a new connection is worth a handshake. A listener that spent one on each of a flood's
    /// would fall behind, and the kernel's full queue would then drop its peers' connections too.
    pub fn admits(&mut self, from: IpAddr, now: Instant) -> bool {
        let is_frequent = self.attempts.get(&from).is_some_and(|it| *it >= FREE_ATTEMPTS);
        if !is_frequent || self.known.contains_key(&from) {
            return true;
        }
        let has_ration = self.rationed_until < now + RATION_INTERVAL * RATION_BURST;
        if has_ration {
            self.rationed_until = self.rationed_until.max(now) + RATION_INTERVAL;
        }
        has_ration
    }

    /// Forgets the connections that have authenticated, or gone.
    pub fn retain(&mut self, is_waiting: impl Fn(&T) -> bool) {
        self.waiting.retain(|(_, handle)| is_waiting(handle));
    }

    /// Notes that `peer` has authenticated from an address, whose connections are spared from now on.
    pub fn authenticated(&mut self, from: IpAddr, peer: &Principal) {
        if self.known.insert(from, peer.clone()).as_ref() == Some(peer) {
            return;
        }
        let others = self.known.iter().filter(|&(&address, it)| it == peer && address != from);
        if let Some(surplus) = others.map(|(&address, _)| address).nth(ADDRESSES_PER_PEER - 1) {
            self.known.remove(&surplus);
        }
    }

    /// Adds a connection, and gives the one to close if there are now too many. That may be the
    /// new one.
    pub fn enter(&mut self, from: IpAddr, handle: T) -> Option<T> {
        if self.attempts.len() >= MAX_COUNTED || self.counting_since.elapsed() > COUNTING_PERIOD {
            (self.attempts, self.counting_since) = (HashMap::new(), Instant::now());
        }
        *self.attempts.entry(from).or_default() += 1;
        self.waiting.push_back((from, handle));
        if self.waiting.len() <= self.capacity {
            return None;
        }
        self.waiting.remove(self.choose_victim()?).map(|(_, handle)| handle)
    }

    fn choose_victim(&self) -> Option<usize> {
        let mut held = HashMap::<&Principal, u64>::new();
        for peer in self.waiting.iter().filter_map(|(from, _)| self.known.get(from)) {
            *held.entry(peer).or_default() += 1;
        }
        let spare_known = held.values().sum::<u64>() <= self.capacity as u64 * 3 / 4;
        let score = |from: &IpAddr| match (self.known.get(from), spare_known) {
            (None, true) => Some(self.attempts.get(from).copied().unwrap_or_default()),
            (Some(peer), false) => Some(held[peer]),
            _ => None,
        };
        // Of equal scores `max_by_key` takes the last, which in reverse is the oldest.
        let newest_first = self.waiting.iter().enumerate().rev();
        newest_first.max_by_key(|(_, (from, _))| score(from)).map(|(index, _)| index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn address(number: u32) -> IpAddr {
        std::net::Ipv4Addr::from_bits(0x7f00_0000 + number).into()
    }

    #[test]
    fn a_crowd_pushes_out_only_its_own() {
        let (host, crowd) = (IpAddr::from([127, 0, 0, 1]), IpAddr::from([127, 0, 0, 2]));
        let mut pending = PendingHandshakes::new(5);
        assert_eq!(pending.enter(host, 100), None);
        let pushed_out: Vec<_> = (0..8).filter_map(|number| pending.enter(crowd, number)).collect();
        assert_eq!(pushed_out, [0, 1, 2, 3]);
        assert_eq!(pending.enter(host, 101), Some(4));
        pending.retain(|&number| number != 100);
        assert_eq!(pending.enter(crowd, 8), None);
    }

    #[test]
    fn a_known_peer_outlasts_a_flood_that_never_uses_an_address_twice() {
        let mut pending = PendingHandshakes::new(64);
        pending.authenticated(address(0), &Principal::Host("a".into()));
        (0..16).for_each(|_| assert_eq!(pending.enter(address(0), "honest"), None));
        assert!((1..70_000).all(|it| pending.enter(address(it), "flood") != Some("honest")));
    }

    #[test]
    fn y1_a_flood_shares_one_ration_which_binds_no_peer_and_no_newcomer() {
        let (mut pending, now) = (PendingHandshakes::new(4), Instant::now());
        pending.authenticated(address(0), &Principal::Host("a".into()));
        let mut admitted = |from, count, now| {
            let mut enter = |from| pending.admits(from, now).then(|| pending.enter(from, ()));
            (0..count).filter_map(|_| enter(address(from))).count()
        };
        assert_eq!([1, 2, 0].map(|from| admitted(from, 5000, now)), [64 + 2048, 64, 5000]);
        assert_eq!(admitted(1, 5000, now + Duration::from_secs(1)), 100);
    }

    #[test]
    fn a_hostile_peer_with_many_addresses_evicts_no_other_peer() {
        let mut pending = PendingHandshakes::new(64);
        pending.authenticated(address(0), &Principal::Host("a".into()));
        (0..16).for_each(|_| assert_eq!(pending.enter(address(0), "honest"), None));
        for from in (1..1000).map(address) {
            pending.authenticated(from, &Principal::Host("hostile".into()));
            assert!((0..20).all(|_| pending.enter(from, "flood") != Some("honest")));
        }
        assert_eq!(pending.known.len(), 1 + ADDRESSES_PER_PEER);
    }
}
