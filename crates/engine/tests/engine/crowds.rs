//! Many callers at the stream port at once, and the true source among them.

use std::cell::OnceCell;
use std::fs;
use std::io::{ErrorKind, Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use decant_api::Postcopy;
use decant_engine::LocalState;
use decant_protocol::StreamId;
use decant_protocol::handshake::Lane;
use decant_protocol::message::ToDestination;
use decant_trust::{Authority, Identity, Principal};
use rustix::fs::Mode;
use rustix::net::{AddressFamily, SocketType};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tempfile::TempDir;

use crate::pair::{Pair, in_time, loopback, until};
use crate::peer::{Peer, hello, label};

/// How many callers the stream port keeps before it hangs up on one.
const LOBBY: usize = 512;

/// How many more it may have hung up on, whose threads have yet to end.
const EVICTED: usize = 64;

/// How long the port waits for a caller's greeting.
const GREETING_TIMEOUT: Duration = Duration::from_secs(3);

fn allow_many_sockets() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
}

/// A silent connection from the `nth` of some addresses that no source has.
pub fn stranger(port: u16, nth: u32) -> TcpStream {
    let from = Ipv4Addr::from_bits(0x7f_42_00_01 + nth);
    let socket = rustix::net::socket(AddressFamily::INET, SocketType::STREAM, None).unwrap();
    rustix::net::bind(&socket, &SocketAddr::from((from, 0))).unwrap();
    rustix::net::connect(&socket, &loopback(port)).unwrap();
    socket.into()
}

/// Opens 1,000 silent connections from `addresses` addresses, and returns once the port has
/// closed those that it has no room for.
fn flood(port: u16, addresses: u32) -> Vec<TcpStream> {
    let connect = |number: u32| {
        let socket = stranger(port, number % addresses);
        socket.set_nonblocking(true).map(|()| socket).unwrap()
    };
    let crowd: Vec<_> = (0..1000).map(connect).collect();
    until("the port has accepted the flood", || count_open(&crowd) <= LOBBY);
    crowd
}

fn count_open(sockets: &[TcpStream]) -> usize {
    let is_open = |mut socket: &TcpStream| loop {
        match socket.read(&mut [0; 4096]) {
            Ok(1..) => {}
            outcome => return outcome.is_err_and(|it| it.kind() == ErrorKind::WouldBlock),
        }
    };
    sockets.iter().filter(|socket| is_open(socket)).count()
}

/// The source is as far away as can be: a whole flood arrives between its connecting and its
/// greeting.
fn the_source_gets_in_despite(addresses: u32) {
    allow_many_sockets();
    let pair = Pair::new(Postcopy::Auto);
    let (arrival, port) = (OnceCell::new(), pair.destination.port());
    let dial = |lanes: Vec<Lane>| {
        let (mut peers, _floods) = in_time(GREETING_TIMEOUT, || {
            let before = flood(port, addresses);
            let connect = |&lane| (lane, Peer::connect(port, None, label(&pair.attempt)));
            let began = Instant::now();
            let peers: Vec<_> = lanes.iter().map(connect).collect();
            (began, (peers, [before, flood(port, addresses)]))
        });
        // No sooner, since an attempt waits only so long for its source.
        arrival.get_or_init(|| pair.receive());
        peers.iter_mut().for_each(|(lane, peer)| peer.greet(&hello(&pair.attempt, *lane)));
        for (lane, peer) in &mut peers {
            assert!(matches!(peer.reply(), Some(Ok(_))), "{lane:?} was kept out");
        }
        peers
    };
    let (_, mut control) = dial(vec![Lane::Control]).remove(0);
    // As a source does, or the destination would give the attempt up.
    thread::spawn(move || {
        while control.listen().is_some() {
            control.tell(&ToDestination::Ping);
            thread::sleep(Duration::from_millis(100));
        }
    });
    dial((0..16).map(|number| Lane::Bulk(StreamId(number))).collect());
}

#[test]
fn strangers_from_64_addresses_keep_no_stream_out() {
    the_source_gets_in_despite(64);
}

#[test]
fn strangers_from_100_addresses_keep_no_stream_out() {
    the_source_gets_in_despite(100);
}

#[test]
fn strangers_from_1000_addresses_keep_no_stream_out() {
    the_source_gets_in_despite(1000);
}

/// The ticket of an ended attempt still opens a connection, on which the outcome is told.
#[test]
fn a_past_source_cannot_hold_more_connections_than_the_lobby_has_room_for() {
    allow_many_sockets();
    let pair = Pair::new(Postcopy::Auto);
    let ended = pair.receive();
    ended.cancel().unwrap();
    until("the attempt has ended", || ended.local_state() == LocalState::Gone);
    let connect = |_| {
        let socket = TcpStream::connect(loopback(pair.destination.port())).unwrap();
        let mut peer = Peer::on(socket.try_clone().unwrap(), None, label(&pair.attempt));
        peer.greet(&hello(&pair.attempt, Lane::Control));
        peer.reply();
        socket.set_nonblocking(true).map(|()| socket).unwrap()
    };
    let held: Vec<_> = (0..LOBBY + 100).map(connect).collect();
    assert!(count_open(&held) <= LOBBY);
}

/// A destination whose certificate directory hangs: opening a FIFO waits for a writer.
fn pair_with_hung_certificates() -> (Pair, TempDir) {
    let dir = tempfile::tempdir().unwrap();
    let home = dir.path().join("b");
    Authority::open_or_create(&dir).unwrap().issue(&Principal::Host("b".into()), &home).unwrap();
    let identity = Identity::load(&home).unwrap();
    let pair =
        Pair::with_settings(Postcopy::Auto, |_| {}, |it| it.identity = Some(identity.clone()));
    rustix::fs::mkfifoat(rustix::fs::CWD, home.join("crl.pem"), Mode::RUSR).unwrap();
    (pair, dir)
}

fn count_receiving_threads() -> usize {
    let tasks = fs::read_dir("/proc/self/task").unwrap().flatten();
    let names = tasks.filter_map(|task| fs::read_to_string(task.path().join("comm")).ok());
    names.filter(|name| name == "receive\n").count()
}

#[test]
fn strangers_whose_threads_cannot_end_do_not_pile_them_up() {
    allow_many_sockets();
    let (pair, _dir) = pair_with_hung_certificates();
    for _ in 0..2 * LOBBY {
        let mut stranger = TcpStream::connect(loopback(pair.destination.port())).unwrap();
        stranger.write_all(b"x").unwrap();
    }
    until("the port is full", || count_receiving_threads() >= LOBBY + EVICTED);
    thread::sleep(Duration::from_secs(1));
    assert_eq!(count_receiving_threads(), LOBBY + EVICTED);
}

/// Each handshake costs a thread, and a busy host cannot start those as fast as a stranger connects.
#[test]
fn y1_a_stranger_that_keeps_connecting_gets_a_hundred_handshakes_a_second() {
    let (began, pair) = (Instant::now(), Pair::new(Postcopy::Auto));
    let is_answered = |_: &u32| {
        let mut peer = Peer::connect(pair.destination.port(), None, label(&pair.attempt));
        peer.greet(&hello(&pair.attempt, Lane::Control));
        peer.reply().is_some()
    };
    let answered = (0..5000).filter(is_answered).count();
    let allowed = 64 + 2048 + 1 + began.elapsed().as_millis() / 10;
    assert!(answered as u128 <= allowed, "{answered} were answered in {:?}", began.elapsed());
}

#[test]
fn a_stranger_that_sends_nothing_makes_the_port_read_no_file() {
    let (pair, _dir) = pair_with_hung_certificates();
    let stranger = TcpStream::connect(loopback(pair.destination.port())).unwrap();
    stranger.set_nonblocking(true).unwrap();
    let strangers = [stranger];
    until("the port has hung up on it", || count_open(&strangers) == 0);
    until("its thread has ended", || count_receiving_threads() == 0);
}
