//! A peer with the ticket says random, well-formed and extreme things on every kind of connection.
//! The engine must not panic, which aborts the test.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use decant_api::Postcopy;
use decant_protocol::frame::{Header, Kind, Label};
use decant_protocol::handover::{destination, source};
use decant_protocol::handshake::{self, Format, Hello, Lane, RegionSize, Reply, ZeroPages};
use decant_protocol::message::{self, Advice, Demand, FairShare, ToDestination, ToSource};
use decant_protocol::pages::{Builder, Fill, Run};
use decant_protocol::{BatchId, Round, Span, StreamId};
use decant_vmm::Region;
use rand::prelude::*;
use rand_xoshiro::Xoshiro256PlusPlus as Random;

use crate::guest::Backing::{Anonymous, Memfd};
use crate::guest::PAGES;
use crate::pair::{Pair, loopback};
use crate::peer::{Peer, hello, label};

fn seeds() -> std::ops::Range<u64> {
    let get = |name, default| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    get("FIRST", 0)..get("FIRST", 0) + get("SEEDS", 10)
}

fn number(random: &mut Random) -> u32 {
    match random.random_range(0..10) {
        0 => *[0, PAGES - 1, PAGES, u32::MAX - 1, u32::MAX].choose(random).unwrap(),
        1..5 => random.random_range(0..20),
        _ => random.random_range(0..PAGES),
    }
}

fn format(random: &mut Random) -> Format {
    let mut format = Format::ours(ZeroPages::Markers);
    format.offers.retain(|_| random.random_bool(0.8));
    format
}

fn pair(random: &mut Random) -> Pair {
    let postcopy = *[Postcopy::Auto, Postcopy::Force, Postcopy::Never].choose(random).unwrap();
    if random.random() {
        return Pair::new(postcopy);
    }
    let layout = |backing| [("a", backing, 2560), ("b", Memfd, 1100), ("c", backing, PAGES - 3660)];
    let pair = Pair::with_regions(postcopy, &layout(Anonymous), &layout(Memfd));
    (0..3000).for_each(|page| pair.old.write(page, 1));
    pair
}

/// Mostly plays along, so that every step is reached.
fn play_destination(socket: TcpStream, label: Label, seed: u64, lies: f64) -> Option<()> {
    use destination::Step;
    let (random, mut peer) = (&mut Random::seed_from_u64(seed), Peer::on(socket, None, label));
    let Hello { lane, .. } = handshake::decode(&peer.listen()?.1).unwrap();
    peer.greet(&Reply::Ok(format(random)));
    if lane == Lane::Control {
        let steps =
            [Step::Receiving, Step::Receiving, Step::Receiving, Step::Loaded, Step::Running];
        peer.tell(&ToSource::Step(*steps.choose(random).unwrap(), None));
    }
    loop {
        let (header, body) = peer.next_frame()?;
        let share = FairShare {
            rate: random.random::<u64>() >> random.random_range(0..64),
            is_full: random.random(),
        };
        let share = random.random_bool(0.5).then_some(share);
        let advice = Advice {
            needs_short_queues: random.random(),
            must_yield: random.random_bool(0.05),
            share,
        };
        let answer = match (header.kind, message::decode(&body)) {
            (Kind::Message, Ok(ToDestination::Ping)) => Some(ToSource::PongWith(advice)),
            (Kind::Message, Ok(ToDestination::State(_))) => {
                Some(ToSource::Step(Step::Loaded, None))
            }
            (Kind::Message, Ok(ToDestination::Step(source::Step::Committed, _))) => {
                Some(ToSource::Step(Step::Running, None))
            }
            (Kind::Message, _) => None,
            _ => Some(ToSource::Ack(header.batch)),
        };
        if !random.random_bool(lies / 4.0) {
            answer.iter().for_each(|it| peer.tell(it));
        }
        while random.random_bool(lies) {
            let batch = BatchId(header.batch.0.wrapping_add(random.random_range(0..4)));
            let lie = match random.random_range(0..100) {
                0 if random.random_bool(0.1) => {
                    ToSource::Step(*Step::ALL.choose(random).unwrap(), None)
                }
                0..3 => return None,
                3..8 => ToSource::StreamLost(StreamId(number(random))),
                8..15 => ToSource::UrgentStalled,
                15..25 => ToSource::Finals(
                    (0..PAGES.div_ceil(64)).map(|_| random.random::<u64>() >> 24).collect(),
                ),
                25..35 => ToSource::Ack(BatchId(number(random))),
                35..45 => ToSource::Ack(batch),
                45..60 => ToSource::PartialAck(
                    batch,
                    (0..number(random) % 999).map(|_| number(random)).collect(),
                ),
                60..70 => ToSource::PongWith(advice),
                _ => ToSource::Fetch(number(random)),
            };
            peer.tell(&lie);
        }
    }
}

#[test]
fn no_destination_makes_its_source_panic() {
    for seed in seeds() {
        let random = &mut Random::seed_from_u64(seed);
        let (pair, lies) = (pair(random), *[0.01, 0.1, 0.5].choose(random).unwrap());
        let listener = TcpListener::bind(loopback(0)).unwrap();
        let (out, label) = (pair.send(listener.local_addr().unwrap()), label(&pair.attempt));
        listener.set_nonblocking(true).unwrap();
        let began = Instant::now();
        while began.elapsed() < Duration::from_millis(700) && !out.migration().phase.is_over() {
            if let Ok((socket, _)) = listener.accept() {
                let seed = random.random();
                thread::spawn(move || play_destination(socket, label, seed, lies));
            } else if out
                .migration()
                .timeline
                .iter()
                .all(|it| it.milestone != decant_api::Milestone::Paused)
            {
                pair.old.write(random.random_range(0..PAGES), random.random());
                thread::sleep(Duration::from_micros(100));
            } else {
                thread::sleep(Duration::from_millis(1));
            }
        }
        eprintln!("reached {:?}", out.migration().phase);
        _ = out.cancel();
        decant_vmm::Vmm::kill(&*pair.old);
    }
}

#[test]
fn no_source_makes_its_destination_panic() {
    for seed in seeds() {
        let random = &mut Random::seed_from_u64(seed);
        let pair = pair(random);
        let (into, label, mut session) = (pair.receive(), label(&pair.attempt), 1);
        let mut sockets: Vec<TcpStream> = Vec::new();
        let (_stop, stopped) = mpsc::channel::<()>();
        let guest = pair.new.clone();
        thread::spawn(move || {
            for page in (0..PAGES).step_by(97) {
                while !guest.is_running() && stopped.try_recv() == Err(mpsc::TryRecvError::Empty) {
                    thread::sleep(Duration::from_millis(1));
                }
                if guest.is_running() {
                    guest.read(page);
                }
            }
        });
        for _ in 0..2000 {
            if sockets.is_empty() || random.random_bool(0.03) {
                let lane = match random.random_range(0..8) {
                    _ if sockets.is_empty() => Lane::Control,
                    0 => Lane::Control,
                    1..4 => Lane::Urgent,
                    _ => Lane::Bulk(StreamId(number(random))),
                };
                if lane == Lane::Control {
                    session = *[0, 1, 2, 1001, u64::MAX].choose(random).unwrap();
                }
                let mut peer = Peer::connect(pair.destination.port(), None, label);
                let (format, delta_key) =
                    (format(random), random.random_bool(0.5).then_some([0; _]));
                let size = |it: &Region| RegionSize { name: it.name.clone(), bytes: it.bytes };
                let regions = pair.new.regions.iter().map(size).collect();
                peer.greet(&Hello {
                    format,
                    session,
                    delta_key,
                    regions,
                    ..hello(&pair.attempt, lane)
                });
                peer.reply();
                sockets.push(peer.into_socket());
            }
            let span = |random: &mut Random| Span::new(number(random), number(random));
            let message = match random.random_range(0..1000) {
                0 if random.random_bool(0.3) => {
                    Some(ToDestination::Step(*source::Step::ALL.choose(random).unwrap(), None))
                }
                0..5 => Some(ToDestination::State(b"registers".to_vec())),
                5..30 if into.migration().phase == decant_api::Phase::Handover => {
                    Some(ToDestination::Step(source::Step::Committed, None))
                }
                5..80 => Some(ToDestination::Allocate((0..9).map(|_| span(random)).collect())),
                80..100 => Some(ToDestination::Retire(StreamId(number(random)))),
                100..150 => Some(ToDestination::MoveControl),
                150..200 => Some(ToDestination::Demand(
                    *[Demand::Idle, Demand::Handover, Demand::ShortQueues].choose(random).unwrap(),
                )),
                200..300 => Some(ToDestination::Ping),
                _ => None,
            };
            let (header, body) = match message {
                Some(message) => (Header::plain(Kind::Message, label), message::encode(&message)),
                None => {
                    let round = Round(*[1, 2, 200, 255, 255].choose(random).unwrap());
                    let mut body = Builder::default();
                    for _ in 0..random.random_range(0..5) {
                        let start = number(random) % PAGES;
                        let span = Span::new(start, PAGES.min(start + 1 + number(random) % 30));
                        match random.random_range(0..30) {
                            0 => body.mark(Run { span, fill: Fill::Keep }),
                            1..15 => body.mark(Run { span, fill: Fill::Zero }),
                            _ => span
                                .split(1)
                                .for_each(|page| body.page(page, true, |it| it.fill(1))),
                        }
                    }
                    let batch =
                        BatchId(if round == Round::FINAL { number(random) % 2 } else { u32::MAX });
                    (Header { kind: Kind::Pages, label, round, batch }, body.finish().to_vec())
                }
            };
            let index = random.random_range(0..sockets.len());
            let socket = &mut sockets[index];
            socket.set_write_timeout(Some(Duration::from_millis(200))).unwrap();
            let is_written = socket.write_all(&[&header.seal(&body), &body[..]].concat()).is_ok();
            socket.set_nonblocking(true).unwrap();
            _ = socket.read(&mut [0; 4096]);
            socket.set_nonblocking(false).unwrap();
            if !is_written || random.random_bool(0.005) {
                sockets.swap_remove(index);
            }
            if into.migration().phase.is_over() && random.random_bool(0.05) {
                break;
            }
        }
        eprintln!("reached {:?}", into.migration().phase);
        decant_vmm::Vmm::kill(&*pair.new);
    }
}
