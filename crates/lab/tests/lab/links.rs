//! The lab's links do what a workload asks, as plain TCP sees them.

use std::io::{ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::process::Command;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use decant_lab::clock;
use decant_lab::testbed::{Flows, Options, Testbed};
use decant_lab::workload::Direction;
use rustix::net::sockopt::socket_incoming_cpu;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::support::{fleet, options, sandboxed};

fn hosts(a: &str, b: &str) -> Arc<Testbed> {
    hosts_with(a, b, options())
}

fn hosts_with(a: &str, b: &str, options: Options) -> Arc<Testbed> {
    let host = |name, keys| format!("[[host]]\nname = '{name}'\ncapacity_mib = 1\n{keys}\n");
    let fleet = fleet(&format!("drain = []\n{}{}", host("a", a), host("b", b)));
    Testbed::start(fleet, options).unwrap()
}

/// A connection from `a` to `b`: both ends, and its port on `a`.
fn connect(testbed: &Testbed) -> (TcpStream, TcpStream, Option<u16>) {
    let (a, b) = (testbed.host("a"), testbed.host("b"));
    let listener = b.enter(|| Ok(TcpListener::bind((b.address.ip(), 0))?)).unwrap();
    let near = a.enter(|| Ok(TcpStream::connect(listener.local_addr()?)?)).unwrap();
    let port = near.local_addr().unwrap().port();
    (near, listener.accept().unwrap().0, Some(port))
}

/// Sends zeros, and returns what arrived and how long that took.
fn transfer(mut from: &TcpStream, mut to: &TcpStream, bytes: usize) -> (Vec<u8>, f64) {
    let (start, mut arrived) = (clock::now(), vec![0; bytes]);
    thread::scope(|scope| {
        scope.spawn(move || from.write_all(&vec![0; bytes]).unwrap());
        to.read_exact(&mut arrived).unwrap();
    });
    (arrived, clock::now() - start)
}

#[test]
fn a_link_limits_both_what_a_host_sends_and_what_it_receives() {
    sandboxed(|| {
        let testbed = hosts("link_gbit = 0.1", "");
        let (a, b, _) = connect(&testbed);
        // 1 MiB passes as a burst, and the rest at 12.5 MB/s.
        assert!(transfer(&a, &b, 6 << 20).1 > 0.4);
        assert!(transfer(&b, &a, 6 << 20).1 > 0.4);
        let sent = testbed.host("a").with_link(|link| link.sent_bytes()).unwrap();
        assert!((6 << 20..8 << 20).contains(&sent), "{sent}");
    });
}

#[test]
fn a_connection_keeps_to_one_port_of_a_bond_and_many_use_them_all() {
    sandboxed(|| {
        let testbed = hosts("link_gbit = 0.4\nports = 4", "");
        let (a, b, _) = connect(&testbed);
        assert!(transfer(&a, &b, 6 << 20).1 > 0.4);
        assert!(transfer(&b, &a, 6 << 20).1 > 0.4);
        (0..128).for_each(|_| drop(connect(&testbed)));
        let show = || Ok(Command::new("tc").args(["-s", "qdisc", "show"]).output()?.stdout);
        let queues = String::from_utf8(testbed.host("a").enter(show).unwrap()).unwrap();
        let is_used = |queue: &&str| queue.starts_with("tbf") && !queue.contains("Sent 0 bytes");
        assert_eq!(queues.split("qdisc ").filter(is_used).count(), 4, "{queues}");
    });
}

#[test]
fn a_flow_is_received_on_one_cpu_whichever_sends_it() {
    sandboxed(|| {
        let testbed = hosts("", "");
        let (a, b, _) = connect(&testbed);
        let allowed = sched_getaffinity(None).unwrap();
        let receiver = |sender| {
            let mut only = CpuSet::new();
            only.set(sender);
            sched_setaffinity(None, &only).unwrap();
            transfer(&a, &b, 1);
            socket_incoming_cpu(&b).unwrap()
        };
        let senders = (0..CpuSet::MAX_CPU).filter(|&cpu| allowed.is_set(cpu));
        let mut receivers: Vec<_> = senders.map(receiver).collect();
        receivers.dedup();
        // TCP draws a new flow hash at a retransmission timeout, which a busy machine may cause.
        assert!(receivers.len() <= 3, "{receivers:?}");
    });
}

#[test]
fn a_delay_is_added_to_what_a_host_sends() {
    sandboxed(|| {
        let testbed = hosts("delay_ms = 30", "delay_ms = 10");
        let (a, b, _) = connect(&testbed);
        assert!(transfer(&a, &b, 1).1 > 0.03);
        assert!(transfer(&b, &a, 1).1 > 0.01);
        assert!(transfer(&a, &b, 8 << 20).0.iter().all(|&byte| byte == 0));
    });
}

/// `count` sockets on `a`, and the one on `b` that they send to.
fn datagram_sockets(testbed: &Testbed, count: usize) -> (Vec<UdpSocket>, UdpSocket) {
    let bind = |name| {
        let host = testbed.host(name);
        host.enter(|| Ok(UdpSocket::bind((host.address.ip(), 0))?)).unwrap()
    };
    let (senders, receiver): (Vec<_>, _) = ((0..count).map(|_| bind("a")).collect(), bind("b"));
    senders.iter().for_each(|it| it.connect(receiver.local_addr().unwrap()).unwrap());
    (senders, receiver)
}

#[test]
fn jitter_spreads_the_delay_and_keeps_all_packets_in_order() {
    sandboxed(|| {
        // RPS, like a NIC's queues, may let one flow pass another. This is about the detour.
        // So may each CPU's own backlog, if a thread changes CPUs between two packets.
        let mut cpus = rustix::thread::CpuSet::new();
        cpus.set(rustix::thread::sched_getcpu());
        rustix::thread::sched_setaffinity(None, &cpus).unwrap();
        let testbed = hosts_with("jitter_ms = 100", "", Options { rps: false, ..options() });
        let (senders, receiver) = datagram_sockets(&testbed, 8);
        let receive = || {
            let mut byte = [0];
            receiver.recv(&mut byte).map(|_| byte[0]).unwrap()
        };
        let delay = |_| {
            let start = clock::now();
            senders[0].send(&[0]).unwrap();
            receive();
            clock::now() - start
        };
        let delays: Vec<_> = (0..40).map(delay).collect();
        let (short, long) = (|&it: &f64| it < 0.04, |&it: &f64| it > 0.06);
        assert!(delays.iter().any(short) && delays.iter().any(long), "{delays:?}");

        for (number, sender) in (0..100).zip(senders.iter().cycle()) {
            sender.send(&[number]).unwrap();
        }
        assert_eq!(Vec::from_iter((0..100).map(|_| receive())), Vec::from_iter(0..100));
    });
}

#[test]
fn loss_drops_its_share_of_what_a_host_sends() {
    sandboxed(|| {
        let (senders, receiver) = datagram_sockets(&hosts("loss = 0.1", ""), 1);
        let mut arrived = 0;
        for _ in 0..20 {
            (0..100).for_each(|_| _ = senders[0].send(&[0]).unwrap());
            // Packets stay in order, so whichever of these comes first ends the batch.
            (0..10).for_each(|_| _ = senders[0].send(&[0, 0]).unwrap());
            let mut sizes = std::iter::repeat_with(|| receiver.recv(&mut [0; 2]).unwrap());
            sizes.find(|&size| size == 1);
            arrived += 1 + sizes.take_while(|&size| size == 1).count();
        }
        // Six standard deviations either way.
        assert!((1720..1880).contains(&arrived), "{arrived} of 2000 arrived");
    });
}

#[test]
fn one_bit_flips_in_the_middle_of_the_next_64_kib_of_one_stream() {
    sandboxed(|| {
        let testbed = hosts("", "");
        let ((a, b, stream), (other_a, other_b, _)) = (connect(&testbed), connect(&testbed));
        let (flip, _heal) = testbed.host("a").with_link(|link| link.corrupt(stream)).unwrap();
        let flipped = |(bytes, _): (Vec<u8>, f64)| -> Vec<_> {
            bytes
                .iter()
                .enumerate()
                .filter(|it| *it.1 != 0)
                .map(|(at, byte)| (at, byte.count_ones()))
                .collect()
        };
        assert_eq!(flipped(transfer(&other_a, &other_b, 1 << 20)), []);
        assert_eq!(flipped(transfer(&a, &b, 1 << 20)), [(32 << 10, 1)]);
        assert!(flip.is_done());
    });
}

#[test]
fn a_cut_stream_holds_its_data_until_it_heals() {
    sandboxed(|| {
        let testbed = hosts("", "");
        let ((mut a, mut b, stream), (other_a, other_b, _)) =
            (connect(&testbed), connect(&testbed));
        let flows = Flows::One(stream.unwrap());
        let heal = testbed.host("a").with_link(|link| link.cut_flows(&flows, None)).unwrap();
        a.write_all(b"x").and(b.write_all(b"y")).unwrap();
        transfer(&other_a, &other_b, 1);
        for mut end in [&a, &b] {
            end.set_read_timeout(Some(Duration::from_millis(300))).unwrap();
            assert_eq!(end.read(&mut [0]).unwrap_err().kind(), ErrorKind::WouldBlock);
            end.set_read_timeout(None).unwrap();
        }
        heal().unwrap();
        assert_eq!((a.read(&mut [0]).unwrap(), b.read(&mut [0]).unwrap()), (1, 1));
    });
}

/// Whether that many bytes arrive within 300 ms.
fn passes(mut from: &TcpStream, mut to: &TcpStream, bytes: usize) -> bool {
    from.write_all(&vec![0; bytes]).unwrap();
    to.set_read_timeout(Some(Duration::from_millis(300))).unwrap();
    let has_passed = to.read_exact(&mut vec![0; bytes]).is_ok();
    to.set_read_timeout(None).unwrap();
    has_passed
}

#[test]
fn a_cut_of_one_direction_leaves_the_other_at_full_speed() {
    sandboxed(|| {
        let testbed = hosts("", "");
        for direction in [Direction::ToDestination, Direction::ToSource] {
            let (a, b, stream) = connect(&testbed);
            let (from, mut to) = if direction == Direction::ToSource { (b, a) } else { (a, b) };
            let (flows, direction) = (Flows::One(stream.unwrap()), Some(direction));
            let heal = testbed.host("a").with_link(|link| link.cut_flows(&flows, direction));
            assert!(!passes(&from, &to, 1));
            transfer(&to, &from, 16 << 20);
            heal.unwrap()().unwrap();
            to.read_exact(&mut [0]).unwrap();
        }
    });
}

#[test]
fn a_fault_on_all_connections_but_one_strikes_later_ones_too() {
    sandboxed(|| {
        let testbed = hosts("", "");
        let (a, b) = (testbed.host("a"), testbed.host("b"));
        // An agent has the port for migrations, so the test takes its place.
        assert!(b.kill_agent().unwrap().acted);
        let listener = b.enter(|| Ok(TcpListener::bind((b.address.ip(), 7401))?)).unwrap();
        let dial = || {
            let near = a.enter(|| Ok(TcpStream::connect(listener.local_addr()?)?)).unwrap();
            (near, listener.accept().unwrap().0)
        };
        let (spared, old, (other_a, other_b, _)) = (dial(), dial(), connect(&testbed));
        let flows = Flows::AllBut(b.address.ip(), vec![spared.0.local_addr().unwrap().port()]);
        let towards_b = Some(Direction::ToDestination);
        let _heal = a.with_link(|link| link.drop_large_on(&flows, towards_b)).unwrap();
        for (near, far) in [old, dial()] {
            transfer(&near, &far, 3900);
            transfer(&far, &near, 1 << 20);
            assert!(!passes(&near, &far, 4001));
        }
        transfer(&spared.0, &spared.1, 1 << 20);
        transfer(&other_a, &other_b, 1 << 20);
    });
}

#[test]
fn a_slow_stream_crawls_and_a_reset_one_closes() {
    sandboxed(|| {
        let testbed = hosts("", "");
        let ((a, mut b, stream), (other_a, other_b, _)) = (connect(&testbed), connect(&testbed));
        let host = testbed.host("a");
        let heal = host.with_link(|link| link.slow(stream, 0.001)).unwrap();
        assert!(transfer(&a, &b, 64 << 10).1 > 0.4);
        // At the limited rate, each of these would take over an hour.
        transfer(&other_a, &other_b, 512 << 20);
        heal().unwrap();
        transfer(&a, &b, 512 << 20);

        assert!(host.with_link(|link| link.reset(stream)).unwrap());
        assert_eq!(b.read(&mut [0]).unwrap_err().kind(), ErrorKind::ConnectionReset);
        assert!(!host.with_link(|link| link.reset(stream)).unwrap());
        transfer(&other_a, &other_b, 1);
    });
}

#[test]
fn a_block_on_new_connections_spares_those_that_are_open() {
    sandboxed(|| {
        let testbed = hosts("", "");
        let (a, b, _) = connect(&testbed);
        let connects = |from: &str, to: &str| {
            let (to, timeout) = (testbed.host(to).address, Duration::from_millis(500));
            testbed.host(from).enter(|| Ok(TcpStream::connect_timeout(&to, timeout)?)).is_ok()
        };
        let heal = testbed.host("a").with_link(|link| link.block_new_connections()).unwrap();
        assert!(!connects("a", "b") && !connects("b", "a"));
        transfer(&a, &b, 1 << 20);
        transfer(&b, &a, 1 << 20);
        heal().unwrap();
        connect(&testbed);
    });
}

#[test]
fn only_large_packets_to_the_host_are_dropped() {
    sandboxed(|| {
        let testbed = hosts("", "");
        let (mut a, mut b, _) = connect(&testbed);
        let heal = testbed.host("b").with_link(|link| link.drop_large()).unwrap();
        transfer(&a, &b, 3900);
        transfer(&b, &a, 1 << 20);
        a.write_all(&[0; 4001]).unwrap();
        b.set_read_timeout(Some(Duration::from_millis(500))).unwrap();
        assert_eq!(b.read(&mut [0]).unwrap_err().kind(), ErrorKind::WouldBlock);
        b.set_read_timeout(None).unwrap();
        heal().unwrap();
        b.read_exact(&mut [0; 4001]).unwrap();
    });
}
