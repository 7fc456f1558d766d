//! The order of protecting, waiting and reading, with each test in the place of the workers. The
//! tests of whole moves reach these orders only by chance.

use std::io::Write;
use std::net::{SocketAddr, TcpListener};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use crossbeam_channel::unbounded;
use decant_protocol::frame::{Header, Kind};
use decant_protocol::handshake::{Reply, ZeroPages};
use decant_protocol::message::{ToDestination, ToSource};
use decant_protocol::{CHUNK_PAGES, Round, Span, StreamId};

use super::outbox::Task;
use super::rounds::Planned;
use super::{Dialer, DirtyLog, DiskBarrier, Host, Marker, Move, Outbox, Peer, Reader};
use super::{Record, Step, marker, recovery};
use crate::net::Connection;
use crate::puppet::{Backing, Puppet};
use crate::worker_pool::WorkerPool;

const CHUNKS: u32 = 64;
const BATCH_PAGES: u32 = 128;

fn chunk(index: u32) -> Span {
    Span::around(index * CHUNK_PAGES, CHUNK_PAGES)
}

fn plan(chunks: &[Span]) -> Vec<Planned> {
    chunks.iter().map(|&chunk| Planned { chunk, pages: 1 }).collect()
}

/// Every other page is a hole, which makes a first scan slow, and so is all of the last chunk.
fn start(chunks: &[Span]) -> (Arc<Puppet>, Arc<Outbox>, tempfile::TempDir) {
    let home = tempfile::tempdir_in("/dev/shm").unwrap();
    let puppet = Puppet::with_pages(&home.path().join("ram"), CHUNKS * CHUNK_PAGES);
    (0..chunk(CHUNKS - 1).start).step_by(2).for_each(|page| puppet.write(page, 1));
    let (guest, disks) = (puppet.guest(), DiskBarrier::new(puppet.clone()));
    let reader = Reader::new(&guest, ZeroPages::Markers).unwrap();
    let outbox =
        Outbox::new(reader, DirtyLog::new(&guest, disks).unwrap(), WorkerPool::new().seat());
    outbox.start(outbox.reader.holes().unwrap(), plan(chunks));
    (puppet, outbox.into(), home)
}

/// It is still owed as data, so whatever the guest puts there next may be sent, and then discarded.
#[test]
fn a_chunk_that_the_balloon_empties_before_its_turn_is_armed_all_the_same() {
    let (puppet, outbox, _home) = start(&[]);
    let (emptied, hole) = (chunk(0), chunk(CHUNKS - 1));
    puppet.discard(emptied);
    outbox.dirty_log().take_dirty(&[emptied, hole], Round::FIRST).unwrap();
    assert_eq!([emptied, hole].map(|chunk| outbox.dirty_log().is_armed(chunk)), [true, false]);
}

fn next_scan(outbox: &Outbox) -> Option<Vec<Span>> {
    match outbox.next_task(BATCH_PAGES)? {
        Task::Scan(chunks) => Some(chunks),
        _ => None,
    }
}

#[test]
fn no_batch_is_launched_before_a_drain_that_began_after_its_whole_scan() {
    // No two are neighbours, so each takes a call of its own. The last finds nothing.
    let chunks: Vec<_> = (1..CHUNKS).step_by(2).map(chunk).collect();
    let (puppet, outbox, _home) = start(&chunks);
    let ((began, has_begun), (end, may_end)) = (unbounded(), unbounded());
    let scanning = Arc::downgrade(&outbox);
    *puppet.on_protect.lock() = Some(Box::new(move |_| {
        began.send(scanning.upgrade().unwrap().dirty_log().is_armed(chunk(CHUNKS - 3))).unwrap();
        may_end.recv().unwrap()
    }));
    assert_eq!(next_scan(&outbox).as_ref(), Some(&chunks));
    outbox.scan(&chunks);

    let Some(Task::AwaitDisks(ticket)) = outbox.next_task(BATCH_PAGES) else {
        panic!("the scan did not call for a drain");
    };
    assert!(has_begun.recv().unwrap(), "the drain began before the last chunk was armed");
    // As for a worker that was told to send a batch which another has taken since.
    assert!(outbox.take_batch(StreamId(0), false).is_none());
    end.send(Ok(())).unwrap();
    assert!(outbox.dirty_log().disks.wait(ticket, Duration::from_secs(60)).unwrap());
    assert!(outbox.take_batch(StreamId(0), false).is_some());
}

#[test]
fn a_round_starts_with_a_higher_number_and_only_when_the_last_has_no_scan_under_way() {
    let chunks = [chunk(0)];
    let (_puppet, outbox, _home) = start(&chunks);
    outbox.plan_next(plan(&chunks));
    assert_eq!(next_scan(&outbox), Some(chunks.into()));
    assert_eq!((next_scan(&outbox), outbox.round()), (None, Round::FIRST));
    outbox.scan(&chunks);
    assert_eq!((next_scan(&outbox), outbox.round()), (Some(chunks.into()), Round(2)));
}

#[test]
fn precopy_does_not_end_with_a_scan_under_way() {
    let (_puppet, outbox, _home) = start(&[chunk(0)]);
    let chunks = next_scan(&outbox).unwrap();
    std::thread::scope(|scope| {
        let held = scope.spawn(|| outbox.hold());
        std::thread::sleep(Duration::from_millis(100));
        assert!(!held.is_finished());
        outbox.scan(&chunks);
        held.join().unwrap().unwrap();
    });
}

/// Precopy plans by the round in which its peek began, and the workers may be a round ahead by then.
#[test]
fn c7_no_round_follows_the_last() {
    let (_puppet, outbox, _home) = start(&[]);
    for _ in 0..u8::MAX {
        outbox.plan_next(Vec::new());
        assert_eq!(next_scan(&outbox), None);
    }
    assert_eq!(outbox.round(), Round::LAST);
    assert!(outbox.await_progress(u64::MAX, Round::LAST, Duration::ZERO).unwrap().is_drained);
}

#[test]
fn w2_a_new_agent_knows_what_the_paused_guest_had_but_only_in_that_attempt() {
    let (puppet, outbox, _home) = start(&[]);
    let successor = |epoch| Reader::of_paused(&puppet.guest(), ZeroPages::Markers, epoch).unwrap();
    outbox.reader.freeze(7, || Ok(())).unwrap();
    successor(7).check().unwrap();
    puppet.discard(chunk(3));
    assert!(outbox.reader.check().is_err() && successor(7).check().is_err());
    successor(8).check().unwrap();
}

#[test]
fn w2_a_guest_that_is_emptied_while_its_state_is_saved_is_not_handed_over() {
    let (puppet, outbox, _home) = start(&[]);
    let save = || {
        puppet.discard(chunk(3));
        Ok(())
    };
    assert!(outbox.reader.freeze(7, save).is_err());
}

#[test]
fn w7_the_search_for_a_balloons_holes_ends_at_its_deadline() {
    let home = tempfile::tempdir_in("/dev/shm").unwrap();
    let layout = [("pc.ram", Backing::Memfd, 1025 * CHUNK_PAGES)];
    let puppet = Puppet::with_regions(&home.path().join("ram"), &layout);
    [7, chunk(1024).start].into_iter().for_each(|page| puppet.write(page, 1));
    let reader = Reader::new(&puppet.guest(), ZeroPages::Markers).unwrap();
    let holes_after = |time| reader.holes_by(std::time::Instant::now() + time).unwrap();
    assert!(holes_after(Duration::from_secs(3600)) == reader.holes().unwrap());
    assert!(holes_after(Duration::ZERO).is_empty());
}

fn held_move(home: &Path, destination: SocketAddr) -> (Arc<Host>, Move) {
    let settings = crate::Settings {
        listen: ([127, 0, 0, 1], 0).into(),
        identity: None,
        bandwidth: None,
        zero_pages: ZeroPages::Markers,
        compression: true,
        cpus: Vec::new(),
        records: home.into(),
        on_change: Arc::new(|| {}),
    };
    let host = Arc::new(Host::new(settings).unwrap());
    let vm = serde_json::json!({ "name": "vm", "memory_mib": 2, "vmm": "puppet" });
    let attempt = decant_api::agent::Attempt {
        id: decant_api::MigrationId(1),
        ticket: String::new(),
        vm: serde_json::from_value(vm).unwrap(),
        epoch: 7,
        source: "a".into(),
        destination: "b".into(),
        parameters: decant_api::Parameters::default(),
        timed_by_controller: false,
    };
    let step = recovery::Step::Source(Step::InDoubt);
    let record = Record::new(attempt, Some(destination), chunk(0).bytes().len() as u64);
    let files = crate::record::create(home, &record, step).unwrap();
    (host, Move::new(record, step, files, Arc::new(|| {})))
}

/// The runner has the guest for as long as it tries to open a session, which it never can.
#[test]
fn k28_a_held_copy_whose_ram_cannot_be_opened_gives_up() {
    let home = tempfile::tempdir_in("/dev/shm").unwrap();
    let puppet = Puppet::with_pages(&home.path().join("ram"), CHUNK_PAGES);
    let (host, this) = held_move(home.path(), ([127, 0, 0, 1], 0).into());
    let step = recovery::Step::Source(Step::InDoubt);
    marker::write(&puppet.path, Marker { epoch: this.attempt().epoch, step });
    std::fs::File::options().write(true).open(&puppet.path).unwrap().set_len(1).unwrap();
    assert!(puppet.guest().open_ram().is_err());

    _ = super::serve_held(&host, &this, puppet.guest());
    let deadline = std::time::Instant::now() + Duration::from_secs(30);
    while Arc::strong_count(&puppet) > 1 && std::time::Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(10));
    }
    let has_given_up = Arc::strong_count(&puppet) == 1;
    this.release();
    assert!(has_given_up, "it still tries to serve pages that it cannot read");
    assert_eq!(this.local_state(), crate::LocalState::Held);
}

/// Tells an outcome to a destination that says `first` whole, and then a byte at a time for ever.
fn tell_a_destination_that_trickles(first: Option<ToSource>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let home = tempfile::tempdir_in("/dev/shm").unwrap();
    let (host, this) = held_move(home.path(), listener.local_addr().unwrap());
    let format = host.format.clone();
    std::thread::spawn(move || {
        let mut socket = listener.accept().unwrap().0;
        let (connection, _) = Connection::answer(socket.try_clone().ok()?, None, || false).ok()?;
        connection.sender.greet(&Reply::Ok(format)).ok()?;
        first.iter().for_each(|message| connection.sender.tell(message));
        let header = Header::plain(Kind::Message, connection.sender.label());
        socket.write_all(&header.seal(&[0; 100_000])).ok()?;
        while socket.write_all(&[0]).is_ok() {
            std::thread::sleep(Duration::from_millis(50));
        }
        Some(())
    });
    let (done, is_done) = unbounded();
    let outcome = ToDestination::Step(Step::Lost, None);
    std::thread::spawn(move || done.send(Dialer::new(host, this).send_outcome(&outcome).is_ok()));
    is_done.recv_timeout(Duration::from_secs(60)).expect("the destination holds that thread");
}

#[test]
fn y3_a_first_step_that_trickles_holds_no_thread() {
    tell_a_destination_that_trickles(None);
}

#[test]
fn y3_an_answer_to_an_outcome_that_trickles_holds_no_thread() {
    tell_a_destination_that_trickles(Some(ToSource::Step(Peer::Receiving, None)));
}
