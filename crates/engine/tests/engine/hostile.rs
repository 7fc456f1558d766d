//! The other host of one migration has the ticket, and tries to harm the whole agent.

use std::net::TcpListener;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, thread};

use decant_api::Postcopy;
use decant_api::agent::Outgoing;
use decant_core::timeout::BEFORE_COMMIT;
use decant_protocol::frame::Kind;
use decant_protocol::handover::destination;
use decant_protocol::handshake::{Format, Lane, RegionSize, Reply, ZeroPages};
use decant_protocol::message::{self, ToDestination, ToSource};
use decant_protocol::{Round, StreamId};

use crate::guest::{Backing, PAGES};
use crate::nonsense::{false_destination, join};
use crate::pair::{Pair, in_time, loopback, until};
use crate::peer::{Peer, label};
use crate::wiretap::Fate;

const MIB: usize = 1 << 20;

fn status(field: &str) -> u64 {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix(field)).unwrap();
    line.trim_end_matches("kB").trim().parse().unwrap()
}

fn mib(field: &str) -> u64 {
    status(field) >> 10
}

pub fn threads_named(name: &str) -> usize {
    let comm = |task: fs::DirEntry| fs::read_to_string(task.path().join("comm")).ok();
    let tasks = fs::read_dir("/proc/self/task").unwrap().flatten();
    tasks.filter_map(comm).filter(|it| it.trim() == name).count()
}

fn setting(name: &str, default: usize) -> usize {
    std::env::var(name).map_or(default, |it| it.parse().unwrap())
}

/// A message whose one field is a list of `count` items, each of `item_bytes` zeros.
fn list_of_zeros(empty: Vec<u8>, count: usize, item_bytes: usize) -> Vec<u8> {
    let mut body = [&empty[..1], &message::encode(&count)].concat();
    body.resize(body.len() + count * item_bytes, 0);
    body
}

/// Says whether it came. `has_arrivals` turns true once a handover has lasted a moment.
fn await_pong(peer: &mut Peer) -> bool {
    let pongs = [false, true].map(|has_arrivals| message::encode(&ToSource::Pong { has_arrivals }));
    peer.tell(&ToDestination::Ping);
    std::iter::from_fn(|| peer.listen()).any(|(_, body)| pongs.contains(&body))
}

/// Y3. `MoveControl` lifts the limit of 1 MiB on any connection, which must not keep its buffer.
#[test]
fn a_source_cannot_fill_memory_by_moving_its_control_connection() {
    let (streams, bytes) = (setting("STREAMS", 16), setting("MESSAGE_MIB", 64) * MIB - 16);
    let pair = Pair::with_pages(Postcopy::Auto, PAGES);
    let _into = pair.receive();
    let mut control = join(&pair, Lane::Control);
    let body = list_of_zeros(message::encode(&ToDestination::Allocate(Vec::new())), bytes / 2, 2);
    let frame = control.seal(Kind::Message, Round(0), &body);
    let before = mib("RssAnon:");
    let mut peers = Vec::new();
    for stream in 0..streams as u32 {
        let mut peer = join(&pair, Lane::Bulk(StreamId(stream)));
        peer.tell(&ToDestination::MoveControl);
        peer.write(&frame);
        await_pong(&mut peer);
        control.tell(&ToDestination::MoveControl);
        await_pong(&mut control);
        peers.push(peer);
    }
    let growth = mib("RssAnon:").saturating_sub(before);
    assert!(growth < 300, "{streams} streams, none the control connection, hold {growth} MiB");
}

/// Y3. Decoded, an item of one byte would take eight.
#[test]
fn one_message_of_a_destination_cannot_take_gigabytes() {
    let pair = Pair::with_pages(Postcopy::Auto, PAGES);
    let body = list_of_zeros(message::encode(&ToSource::Finals(Vec::new())), 256 * MIB - 16, 1);
    let header = decant_protocol::frame::Header::plain(Kind::Message, label(&pair.attempt));
    let (header, before) = (header.seal(&body), mib("VmHWM:"));
    let (_out, connections) = false_destination(&pair, Ok(Format::ours(ZeroPages::Markers)));
    let (_, mut control) = connections.recv().unwrap();
    control.write(&header);
    control.write(&body);
    control.hear_out();
    let growth = mib("VmHWM:") - before;
    assert!(growth < 300, "one message for a guest of 17 MiB took {growth} MiB");
}

/// Y3. A first message that trickles in must not keep the thread that opens a session.
#[test]
fn a_destination_holds_nothing_of_a_source_after_the_move_has_ended() {
    let pair = Pair::with_pages(Postcopy::Auto, PAGES);
    let listener = TcpListener::bind(loopback(0)).unwrap();
    let (address, label) = (listener.local_addr().unwrap(), label(&pair.attempt));
    let body = Arc::new(vec![1; 256 * MIB]);
    let header = decant_protocol::frame::Header::plain(Kind::Message, label).seal(&body);
    let before = mib("RssAnon:");
    thread::spawn(move || {
        for socket in listener.incoming() {
            let (mut peer, body) = (Peer::on(socket.unwrap(), None, label), body.clone());
            thread::spawn(move || {
                peer.listen();
                peer.greet(&Reply::Ok(Format::ours(ZeroPages::Markers)));
                peer.write(&header);
                peer.write(&body[..255 * MIB]);
                while peer.write_unless_full(&[1]) {
                    thread::sleep(Duration::from_secs(1));
                }
            });
        }
    });
    let out = pair.send(address);
    until("the move has failed", || out.migration().phase.is_over());
    thread::sleep(Duration::from_secs(15));
    let threads = threads_named("dial") + threads_named("outcome");
    let growth = mib("RssAnon:").saturating_sub(before);
    assert_eq!(threads, 0, "15 s after the end, these threads hold {growth} MiB");
}

/// Y4. The greeting lists the regions, and is at most 16 KiB.
#[test]
fn a_guest_with_many_regions_does_not_abort_the_source() {
    let names: Vec<_> = (0..setting("REGIONS", 64)).map(|it| format!("{it:0>255}")).collect();
    let layout: Vec<_> = names.iter().map(|name| (&name[..], Backing::Memfd, 512)).collect();
    let pair = Pair::with_regions(Postcopy::Auto, &layout, &layout);
    let _into = pair.receive();
    let outgoing =
        Outgoing { attempt: pair.attempt.clone(), address: loopback(pair.destination.port()) };
    // To refuse the guest is as good as to move it.
    if let Ok(out) = pair.source.send(outgoing, pair.old.guest()) {
        until("the move ends", || out.migration().phase.is_over());
    }
}

/// Y4. The rest of a greeting must fit beside the longest list that is let through.
#[test]
fn a_guest_moves_with_as_many_regions_as_are_allowed_and_is_refused_with_more() {
    let region = |it| RegionSize { name: format!("{it:0>255}"), bytes: 2 << 20 };
    let regions = Vec::from_iter((0..64).map(region));
    let most = (1..64).rfind(|&count| RegionSize::fit_a_greeting(&regions[..count])).unwrap();
    let layout = Vec::from_iter(regions.iter().map(|it| (&it.name[..], Backing::Memfd, 512)));

    let pair = Pair::with_regions(Postcopy::Auto, &layout[..=most], &layout[..=most]);
    let outgoing =
        Outgoing { attempt: pair.attempt.clone(), address: loopback(pair.destination.port()) };
    let refusal = pair.source.send(outgoing, pair.old.guest()).err().expect("it was let through");
    assert_eq!(refusal.to_string(), decant_memory::Error::TooManyRegions.to_string());

    let pair = Pair::with_regions(Postcopy::Auto, &layout[..most], &layout[..most]);
    pair.moved(&pair.start(|_| Fate::Pass));
}

/// Y3. Each connection takes over as the control connection, and stops one byte short of its message.
#[test]
fn a_source_cannot_fill_memory_with_messages_that_it_never_finishes() {
    let pair = Pair::with_pages(Postcopy::Auto, PAGES);
    let into = pair.receive();
    let control = join(&pair, Lane::Control);
    let state = message::encode(&ToDestination::State(vec![1; 2 * MIB]));
    let frame = control.seal(Kind::Message, Round(0), &state);
    let begin = |stream| {
        let mut peer = join(&pair, Lane::Bulk(StreamId(stream)));
        peer.tell(&ToDestination::MoveControl);
        assert!(await_pong(&mut peer));
        peer.write(&frame[..frame.len() - 1]);
        peer
    };
    let mut earlier = begin(0);
    for stream in 1..4 {
        std::mem::replace(&mut earlier, begin(stream)).hear_out();
        assert!(!into.migration().phase.is_over(), "two messages were held until the move ended");
    }
}

/// Y3. The first message is small, so that only the one after it is judged by the guest's size.
#[test]
fn a_bitmap_that_is_too_long_for_the_guest_is_not_read() {
    let pair = Pair::with_pages(Postcopy::Auto, PAGES);
    let listener = TcpListener::bind(loopback(0)).unwrap();
    let _out = pair.send(listener.local_addr().unwrap());
    let mut control = Peer::on(listener.accept().unwrap().0, None, label(&pair.attempt));
    control.listen();
    control.greet(&Reply::Ok(Format::ours(ZeroPages::Markers)));
    control.tell(&ToSource::Step(destination::Step::Receiving, None));
    let body = list_of_zeros(message::encode(&ToSource::Finals(Vec::new())), 64 * MIB, 1);
    let (frame, before) = (control.seal(Kind::Message, Round(0), &body), mib("RssAnon:"));
    control.write(&frame);
    control.hear_out();
    let growth = mib("VmHWM:").saturating_sub(before);
    assert!(growth < 200, "one message for a guest of 17 MiB took {growth} MiB");
}

/// Y3. Decoded, an extent of two bytes would take eight.
#[test]
fn a_large_message_that_is_no_device_state_is_not_decoded() {
    let pair = Pair::with_pages(Postcopy::Auto, PAGES);
    let body = list_of_zeros(message::encode(&ToDestination::Allocate(Vec::new())), 32 * MIB, 2);
    let header = decant_protocol::frame::Header::plain(Kind::Message, label(&pair.attempt));
    let (header, before) = (header.seal(&body), mib("VmHWM:"));
    let _into = pair.receive();
    let mut control = join(&pair, Lane::Control);
    control.write(&header);
    control.write(&body);
    await_pong(&mut control);
    let growth = mib("VmHWM:").saturating_sub(before);
    assert!(growth < 200, "a message of 64 MiB took {growth} MiB");
}

/// Y3. Each is held twice for a moment: as its frame, and decoded.
#[test]
fn device_states_take_twice_the_size_of_one() {
    let body = message::encode(&ToDestination::State(vec![1; 64 * MIB]));
    // With no commit, the move times out, and the destination hangs up as long again after that.
    let has_read_all = in_time(2 * BEFORE_COMMIT, || {
        let pair = Pair::with_pages(Postcopy::Auto, PAGES);
        let header = decant_protocol::frame::Header::plain(Kind::Message, label(&pair.attempt));
        // This resets the peak.
        fs::write("/proc/self/clear_refs", "5").unwrap();
        let (header, before) = (header.seal(&body), mib("VmHWM:"));
        let (began, _into) = (Instant::now(), pair.receive());
        let mut control = join(&pair, Lane::Control);
        control.tell(&ToDestination::State(b"registers".to_vec()));
        for _ in 0..4 {
            control.write(&header);
            control.write(&body);
        }
        let has_read_all = await_pong(&mut control);
        let growth = mib("VmHWM:").saturating_sub(before);
        assert!(growth < 180, "states of 64 MiB took {growth} MiB");
        (began, has_read_all)
    });
    assert!(has_read_all, "the destination hung up");
}
