//! Random calls with extreme advice, RTTs and gaps. Nothing may panic, or pace a frame for long.

use std::net::IpAddr;
use std::time::{Duration, Instant};

use decant_protocol::message::{Advice, FairShare};
use rand::prelude::*;
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::link::SocketQueues;
use crate::link::scheduler::Scheduler;

fn run(seed: u64) {
    let rng = &mut Xoshiro256PlusPlus::seed_from_u64(seed);
    let wide = |rng: &mut Xoshiro256PlusPlus, bits: u32| {
        rng.random::<u64>() >> (64 - rng.random_range(1..=bits))
    };
    let mut now = Instant::now();
    let cap = rng.random_bool(0.2).then(|| wide(rng, 64));
    let mut link = Scheduler::new(cap, now);
    let open = |link: &mut Scheduler, rng: &mut Xoshiro256PlusPlus, now| {
        let to = IpAddr::from([10, 0, 0, rng.random_range(1..3)]);
        (link.open(to, rng.random_bool(0.1).then(|| wide(rng, 64)), now), 0)
    };
    let mut flows: Vec<_> =
        (0..rng.random_range(1..4)).map(|_| open(&mut link, rng, now)).collect();
    let (gap_bits, rtt_bits) = (rng.random_range(1..40), rng.random_range(1..40));
    let (change, mut advice) = (*[0.5, 0.01, 0.0005].choose(rng).unwrap(), Advice::default());
    for _ in 0..20_000 {
        now += Duration::from_nanos(wide(rng, gap_bits));
        let index = rng.random_range(0..flows.len());
        let (id, waiting) = &mut flows[index];
        let (id, bytes) = (*id, 40 + wide(rng, 19) as usize);
        if rng.random_bool(change) {
            let share = FairShare { rate: wide(rng, 64), is_full: rng.random() };
            let share = rng.random_bool(0.5).then_some(share);
            advice = Advice { needs_short_queues: rng.random(), must_yield: rng.random(), share };
            match rng.random_range(0..12) {
                0 => link.set_urgent(id, rng.random(), now),
                1 => link.begin_handover(id, rng.random(), now),
                2 => _ = link.clear_link(id, now, now),
                3 => link.end_handover(id, now),
                4 => link.on_disconnected(id, now),
                5 => link.set_converging(id, rng.random()),
                6 => _ = link.try_start(id, now),
                7 => link.dequeue(id),
                8 => link.set_remaining(id, wide(rng, 64)),
                9 => link.set_sockets_full(id, rng.random(), now),
                10 => {
                    link.close(id, now);
                    flows[index] = open(&mut link, rng, now);
                }
                _ => {}
            }
            continue;
        }
        match rng.random_range(0..8) {
            0 if *waiting < 2 => *waiting += usize::from(!link.on_ready(id, bytes, now)),
            0 | 1 if *waiting > 0 && link.next_turn(id, now) <= now => {
                link.on_turn(id, bytes, now);
                *waiting -= 1;
            }
            2 => link.on_sent_urgently(id, wide(rng, 36) as usize, now),
            3 | 4 => link.on_ack(id, bytes, now),
            5 => link.on_pong(id, Duration::from_nanos(wide(rng, rtt_bits)), advice, now),
            6 => {
                let [qdisc, unacknowledged] = [(); 2].map(|()| wide(rng, 32) as usize);
                link.on_socket_queues(id, SocketQueues { qdisc, unacknowledged }, now);
            }
            _ => {
                _ = (link.slack(id, bytes, now), link.ping_interval(id, now), link.demand(id, now));
                _ = (link.rate(id), link.is_held(id, now), link.path_of(id).frame_bytes());
            }
        }
        let next = link.path_of(id).next_frame().unwrap_or(now);
        assert!(next <= now + Duration::from_secs(1), "paced for {:?}", next - now);
    }
}

#[test]
fn no_advice_or_timing_makes_the_scheduler_panic() {
    let seeds = std::env::var("SEEDS").map_or(200, |it| it.parse().unwrap());
    let failed: Vec<_> =
        (0..seeds).filter(|&seed| std::panic::catch_unwind(|| run(seed)).is_err()).collect();
    assert!(failed.is_empty(), "{} seeds: {:?}", failed.len(), &failed[..failed.len().min(20)]);
}
