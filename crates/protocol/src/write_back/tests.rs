//! A client that behaves as QEMU does, and a server that keeps no order, on either side of the cache.

use std::cell::Cell;
use std::ops::Range;

use proptest::prelude::*;
use proptest::test_runner::{Config, TestRng, TestRunner};

use super::*;

thread_local! {
    pub static PLANTED: Cell<Option<usize>> = const { Cell::new(None) };
}

const BLOCKS: usize = 12;
const BLOCK: u64 = 64 << 10;
const CLUSTER_BLOCKS: usize = 4;

const READ: u16 = 0;
const WRITE: u16 = 1;
const FLUSH: u16 = 3;
const ZERO: u16 = 6;
const FUA: u16 = 1;

#[derive(Clone, Debug)]
enum Step {
    Ask {
        kind: u16,
        flags: u16,
        blocks: Range<usize>,
    },
    /// The server carries out the request at this place among its own, and answers.
    Serve {
        place: usize,
        fails: bool,
    },
}

#[derive(Clone)]
struct Asked {
    kind: u16,
    flags: u16,
    blocks: Range<usize>,
    /// Rises with each request. A change writes it into its blocks.
    version: u64,
    /// What the client had been told was written when it asked.
    known: [u64; BLOCKS],
}

impl Default for WriteBack {
    fn default() -> Self {
        Self::new(CLUSTER_BLOCKS as u64 * BLOCK)
    }
}

#[derive(Default)]
struct World {
    cache: WriteBack,
    is_extended: bool,
    now: Duration,
    version: u64,
    /// The client's requests by its cookies, which it uses again at once.
    slots: [Option<Asked>; 4],
    known: [u64; BLOCKS],
    /// Between the client and the cache.
    socket: VecDeque<(Vec<u8>, Asked)>,
    parked: BTreeMap<u64, Asked>,
    server: Vec<(u64, Asked)>,
    disk: [u64; BLOCKS],
    durable: [u64; BLOCKS],
}

fn header(is_extended: bool, kind: u16, flags: u16, cookie: u64, range: Range<u64>) -> Vec<u8> {
    let (magic, skipped) = if is_extended { (0x21e4_1c71_u32, 0) } else { (0x2560_9513, 4) };
    let length = (range.end - range.start).to_be_bytes();
    let [flags, kind] = [flags, kind].map(u16::to_be_bytes);
    let [cookie, start] = [cookie, range.start].map(u64::to_be_bytes);
    [&magic.to_be_bytes()[..], &flags, &kind, &cookie, &start, &length[skipped..]].concat()
}

fn simple_reply(cookie: u64, error: u32) -> Vec<u8> {
    [&[0x67, 0x44, 0x66, 0x98][..], &error.to_be_bytes(), &cookie.to_be_bytes()].concat()
}

fn negotiated(flags: u8) -> WriteBack {
    let mut info = [0; 32];
    info[..8].copy_from_slice(&0x0003_e889_0455_65a9_u64.to_be_bytes());
    (info[11], info[15], info[19], info[31]) = (7, 3, 12, flags);
    let mut cache = WriteBack::default();
    assert_eq!(nbd::length_from_server(&info), Ok(Some(32)));
    cache.on_message(&mut info, Duration::ZERO).unwrap();
    assert_eq!(cache.take_replies(), info);
    cache
}

/// Gives our cookie, and whether it was answered at once.
fn write(cache: &mut WriteBack, flags: u16, block: u64, now: Duration) -> (u64, bool) {
    let header = header(false, WRITE, flags, 0, block * 8192..block * 8192 + 8192);
    let cookie = cache.admit(&nbd::from_client(&header).unwrap().0.unwrap(), now).unwrap();
    cache.on_whole(cookie);
    (cookie, !cache.take_replies().is_empty())
}

impl Asked {
    fn changes(&self) -> bool {
        matches!(self.kind, WRITE | ZERO)
    }

    /// Whether one of the two clears a part of a cluster that the other changes.
    fn races_with(&self, other: &Self) -> bool {
        let [own, others] = [self, other].map(|Self { blocks, .. }| {
            blocks.start / CLUSTER_BLOCKS..blocks.end.div_ceil(CLUSTER_BLOCKS)
        });
        let share_cluster = own.start < others.end && others.start < own.end;
        self.changes()
            && other.changes()
            && [self.kind, other.kind].contains(&ZERO)
            && share_cluster
    }
}

impl World {
    fn ask(&mut self, kind: u16, flags: u16, blocks: Range<usize>) {
        let blocks = if kind == FLUSH { 0..0 } else { blocks };
        let overlaps = |it: &Asked| it.blocks.start < blocks.end && blocks.start < it.blocks.end;
        let Some(slot) = self.slots.iter().position(Option::is_none) else { return };
        if !self.slots.iter().flatten().any(overlaps) {
            self.version += 1;
            let range = blocks.start as u64 * BLOCK..blocks.end as u64 * BLOCK;
            let asked = Asked { kind, flags, blocks, version: self.version, known: self.known };
            self.slots[slot] = Some(asked.clone());
            self.socket
                .push_back((header(self.is_extended, kind, flags, slot as u64, range), asked));
        }
    }

    fn serve(&mut self, place: usize, fails: bool) -> Result<(), Failure> {
        let Some(place) = place.checked_rem(self.server.len()) else { return Ok(()) };
        let (cookie, asked) = self.server.remove(place);
        let (fails, blocks) = (fails && asked.changes(), asked.blocks.clone());
        if asked.kind == READ {
            assert_eq!(self.disk[blocks.clone()], asked.known[blocks], "a read is stale");
        } else if !fails {
            self.disk[blocks].fill(asked.version);
        }
        if !fails && (asked.kind == FLUSH || asked.flags == FUA) {
            self.durable = self.disk;
        }
        self.cache.on_message(&mut simple_reply(cookie, if fails { 28 } else { 0 }), self.now)
    }

    /// What the cache passes on next. A parked request's payload is its version.
    fn next_request(&mut self) -> Option<(u64, Asked)> {
        if let Some(message) = self.cache.unpark(self.now) {
            let (header, version) = message.split_last_chunk().unwrap();
            let cookie = nbd::from_client(header).unwrap().0.unwrap().cookie;
            return Some((cookie, self.parked.remove(&u64::from_be_bytes(*version)).unwrap()));
        }
        let request = nbd::from_client(&self.socket.front()?.0).unwrap().0.unwrap();
        if let Some(cookie) = self.cache.admit(&request, self.now) {
            self.cache.on_whole(cookie);
            return Some((cookie, self.socket.pop_front()?.1));
        }
        let (header, asked) = self.socket.pop_front_if(|_| self.cache.can_park(&request, 8))?;
        self.cache.park(request, [header, asked.version.to_be_bytes().into()].concat());
        self.parked.insert(asked.version, asked);
        self.next_request()
    }

    /// Moves all that can move between the three.
    fn pump(&mut self) {
        while let Some((cookie, asked)) = self.next_request() {
            assert!(
                !self.server.iter().any(|(_, open)| open.races_with(&asked)),
                "a cluster is split"
            );
            self.server.push((cookie, asked));
        }
        let replies = self.cache.take_replies();
        let mut rest = &replies[..];
        while let Some(length) = nbd::length_from_server(rest).unwrap() {
            let reply = nbd::from_server(rest.split_off(..length).unwrap());
            let FromServer::Reply(Reply { cookie, is_last: true, error: None }) = reply else {
                panic!("{reply:?}")
            };
            let asked = self.slots[cookie as usize].take().expect("it is answered once");
            if asked.changes() {
                self.known[asked.blocks.clone()].fill(asked.version);
            }
            if asked.kind == FLUSH || asked.flags == FUA {
                let is_kept = |block: usize| self.durable[block] >= asked.known[block];
                assert!((0..BLOCKS).all(is_kept), "a flush has left a write out");
                assert!(asked.blocks.clone().all(|block| self.durable[block] == asked.version));
            }
        }
        assert!(self.cache.promised_bytes <= MAX_WINDOW);
        assert!(self.cache.is_broken() || self.disk.iter().zip(self.known).all(|it| *it.0 >= it.1));
    }

    fn drain(&mut self) {
        while !self.server.is_empty() {
            self.serve(usize::MAX, false).unwrap();
            self.pump();
        }
    }
}

fn step() -> impl Strategy<Value = Step> {
    let kind = prop::sample::select(&[WRITE, WRITE, WRITE, ZERO, READ, FLUSH]);
    let ask = (kind, 0..8, 0..BLOCKS, 1..3_usize).prop_map(|(kind, dice, start, length)| {
        let flags = if dice == 0 && matches!(kind, WRITE | ZERO) { FUA } else { 0 };
        Step::Ask { kind, flags, blocks: start..BLOCKS.min(start + length) }
    });
    let serve =
        (0..8_usize, 0..200).prop_map(|(place, dice)| Step::Serve { place, fails: dice == 0 });
    prop_oneof![ask, serve]
}

fn check(mut runner: TestRunner) -> Result<(), String> {
    let steps = prop::collection::vec((step(), 0..6_u64), 0..120);
    let outcome = runner.run(&(steps, any::<bool>()), |(steps, is_extended)| {
        let mut world = World { cache: negotiated(5), is_extended, ..World::default() };
        for (step, ms) in steps {
            world.now += Duration::from_millis(ms);
            match step {
                Step::Ask { kind, flags, blocks } => world.ask(kind, flags, blocks),
                Step::Serve { place, fails } => {
                    if let Err(failure) = world.serve(place, fails) {
                        prop_assert!(failure == Failure::Refused(28) && world.cache.is_broken());
                        world.ask(FLUSH, 0, 0..0);
                        world.pump();
                        (0..8).for_each(|_| _ = world.serve(0, false));
                        prop_assert!(world.cache.take_replies().is_empty());
                        return Ok(());
                    }
                }
            }
            world.pump();
        }
        world.drain();
        world.ask(FLUSH, 0, 0..0);
        world.pump();
        world.drain();
        prop_assert!(world.slots.iter().all(Option::is_none) && !world.cache.is_broken());
        prop_assert_eq!(world.durable, world.known);
        Ok(())
    });
    outcome.map_err(|error| error.to_string())
}

fn config() -> Config {
    Config { cases: 3000, failure_persistence: None, ..Config::default() }
}

#[test]
fn a_client_cannot_tell_the_cache_from_its_server() {
    check(TestRunner::new(config())).unwrap();
}

#[test]
fn it_can_tell_if_any_rule_is_broken() {
    use Sabotage::*;
    for bug in [FlushPassesWrites, FlushAnsweredEarly, OverlapsUnordered, FailedWriteForgotten] {
        PLANTED.set(Some(bug as usize));
        let config = Config { max_shrink_iters: 0, ..config() };
        let rng = TestRng::deterministic_rng(config.rng_algorithm);
        assert!(check(TestRunner::new_with_rng(config, rng)).is_err(), "{bug:?}");
    }
}

#[test]
fn only_a_plain_change_to_an_export_that_takes_flushes_is_answered_early() {
    let is_early = |export, flags| write(&mut negotiated(export), flags, 0, Duration::ZERO).1;
    assert_eq!([is_early(5, 0), is_early(1, 0), is_early(5, FUA)], [true, false, false]);
    let fast_zero = nbd::from_client(&header(true, ZERO, 1 << 4, 0, 0..512)).unwrap();
    assert_eq!((fast_zero.0.unwrap().command, fast_zero.1), (Command::Other, 0));
}

#[test]
fn sk11_a_change_that_waits_holds_up_only_those_in_its_way() {
    let mut world = World { cache: negotiated(5), ..World::default() };
    for (kind, block) in [(WRITE, 0), (ZERO, 1), (WRITE, 2), (WRITE, 4), (WRITE, 8)] {
        world.ask(kind, 0, block..block + 1);
        world.pump();
    }
    let served =
        |world: &World| Vec::from_iter(world.server.iter().map(|open| open.1.blocks.start));
    assert_eq!(served(&world), [0, 4, 8]);
    world.serve(0, false).unwrap();
    world.pump();
    assert_eq!(served(&world), [4, 8, 1]);
}

/// The writes a second of a client that always has 16 in flight, and the longest that a flush would have
/// waited once the window has settled. The server takes `service` for each, one at a time.
fn run(rtt: Duration, service: Duration) -> (u64, Duration) {
    let (mut cache, mut server) = (negotiated(5), VecDeque::<(Duration, u64)>::new());
    let (mut now, mut count, mut longest) = (Duration::ZERO, 0, Duration::ZERO);
    while now < Duration::from_secs(4) {
        while cache.open.len() - cache.promises < 16 {
            let free_at = server.back().map_or(now + rtt, |last| last.0.max(now + rtt));
            server.push_back((free_at + service, write(&mut cache, 0, count, now).0));
            count += 1;
        }
        let (at, cookie) = server.pop_front().unwrap();
        now = at;
        cache.on_message(&mut simple_reply(cookie, 0), now).unwrap();
        if now > Duration::from_secs(2) {
            longest = longest.max(server.back().unwrap().0 - now);
        }
    }
    (count / 4, longest)
}

#[test]
fn the_window_fills_a_long_path_and_keeps_a_slow_disks_flush_short() {
    let [us, ms] = [Duration::from_micros, Duration::from_millis];
    let (rate, flush) = run(ms(4), us(50));
    assert!(rate > 19_000 && flush < ms(40), "{rate} {flush:?}");
    // The client's own 16 take 80 ms.
    let (rate, flush) = run(us(100), ms(5));
    assert!(rate >= 200 && flush <= ms(85), "{rate} {flush:?}");
}
