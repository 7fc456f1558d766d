//! The flow of disk blocks, between disks that are in memory and check how they are called.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::thread;

use decant_api::Postcopy;
use decant_protocol::blocks::ToReader;
use decant_protocol::frame::Kind;
use decant_protocol::handshake::Lane;
use decant_protocol::message;
use decant_vmm::blocks::*;
use parking_lot::Mutex;
use rand::{Rng, RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::pair::{Flag, Pair, loopback, until};
use crate::relay::Relayed;
use crate::revocation::Hosts;
use crate::wiretap::{self, Fate, Frame, Tap, pass};

const BLOCK: usize = BLOCK_BYTES as usize;
const MIB: usize = 1 << 20;

type Hook = Arc<dyn Fn(&str) -> io::Result<()> + Send + Sync>;

pub struct Disk {
    contents: Mutex<Vec<u8>>,
    /// What a power cut would leave.
    durable: Mutex<Vec<u8>>,
    /// Runs before each call, which it is given the name of.
    hook: Mutex<Hook>,
}

impl Disk {
    pub fn of(contents: Vec<u8>) -> Arc<Self> {
        let hook: Hook = Arc::new(|_| Ok(()));
        let durable = contents.clone().into();
        Arc::new(Self { contents: contents.into(), durable, hook: hook.into() })
    }

    fn before(&self, hook: impl Fn(&str) -> io::Result<()> + Send + Sync + 'static) {
        *self.hook.lock() = Arc::new(hook);
    }

    fn call(&self, name: &str, offset: u64, len: usize) -> io::Result<Range<usize>> {
        let range = offset as usize..offset as usize + len;
        assert!(range.start.is_multiple_of(BLOCK));
        assert!(len.is_multiple_of(BLOCK) || range.end as u64 == self.bytes());
        let hook = self.hook.lock().clone();
        hook(name).map(|()| range)
    }
}

impl DiskReader for Disk {
    fn bytes(&self) -> u64 {
        self.contents.lock().len() as u64
    }

    fn read(&self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        assert_eq!(into.as_ptr().addr() % BLOCK, 0);
        let range = self.call("read", offset, into.len())?;
        into.copy_from_slice(&self.contents.lock()[range]);
        Ok(())
    }
}

impl DiskWriter for Disk {
    fn write(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        assert_eq!(data.as_ptr().addr() % BLOCK, 0);
        let range = self.call("write", offset, data.len())?;
        self.contents.lock()[range].copy_from_slice(data);
        Ok(())
    }

    fn zero(&self, range: Range<u64>) -> io::Result<()> {
        let range = self.call("zero", range.start, (range.end - range.start) as usize)?;
        self.contents.lock()[range].fill(0);
        Ok(())
    }

    fn flush(&self) -> io::Result<()> {
        self.call("flush", 0, 0)?;
        *self.durable.lock() = self.contents.lock().clone();
        Ok(())
    }
}

pub fn noise(seed: u64, bytes: usize) -> Vec<u8> {
    let mut contents = vec![0; bytes];
    Xoshiro256PlusPlus::seed_from_u64(seed).fill_bytes(&mut contents);
    contents
}

/// Stretches of noise, of text and of zeros.
fn mixed(seed: u64, bytes: usize) -> Vec<u8> {
    let (mut contents, mut rng) = (noise(seed, bytes), Xoshiro256PlusPlus::seed_from_u64(!seed));
    for stretch in contents.chunks_mut(23 * BLOCK + 512) {
        match rng.random_range(0..3) {
            0 => stretch.fill(0),
            1 => stretch.iter_mut().for_each(|byte| *byte = b'a' + *byte % 4),
            _ => {}
        }
    }
    contents
}

struct Copying {
    pair: Pair,
    disks: Vec<Arc<Disk>>,
    copies: Vec<Arc<Disk>>,
    intake: Arc<dyn Intake>,
}

impl Copying {
    fn of(disks: &[Vec<u8>], copies: &[Vec<u8>]) -> Self {
        Self::on(Pair::new(Postcopy::Auto), disks, copies)
    }

    fn onto_zeros(disk: Vec<u8>) -> Self {
        let zeros = vec![0; disk.len()];
        Self::of(&[disk], &[zeros])
    }

    fn on(pair: Pair, disks: &[Vec<u8>], copies: &[Vec<u8>]) -> Self {
        let [disks, copies] =
            [disks, copies].map(|all| all.iter().cloned().map(Disk::of).collect());
        let writers = |all: &Vec<Arc<Disk>>| all.iter().map(|disk| disk.clone() as _).collect();
        let intake = pair.destination.expect("a", writers(&copies)).unwrap();
        Self { pair, disks, copies, intake }
    }

    fn open_with(&self, adjust: impl FnOnce(&mut Route)) -> Arc<dyn Outflow> {
        let mut route = route(self.intake.ticket());
        adjust(&mut route);
        let readers = self.disks.iter().map(|disk| disk.clone() as _).collect();
        BlockFlows::open(&self.pair.source, route, readers).unwrap()
    }

    fn open(&self) -> Arc<dyn Outflow> {
        self.open_with(|_| {})
    }

    fn tapped(&self, tap: impl Tap, back: impl Tap) -> Arc<dyn Outflow> {
        let tap = wiretap::start(loopback(self.pair.destination.port()), tap, back);
        self.open_with(|route| route.ticket.port = tap.port())
    }

    fn all(&self) -> Vec<Extent> {
        let whole = |(disk, it): (_, &Arc<Disk>)| data(disk, 0..it.bytes());
        self.disks.iter().enumerate().map(whole).collect()
    }

    #[track_caller]
    fn assert_durable(&self) {
        for (disk, copy) in self.disks.iter().zip(&self.copies) {
            assert!(*disk.contents.lock() == *copy.durable.lock());
            assert!(*disk.contents.lock() == *copy.contents.lock());
        }
    }
}

fn route(ticket: Ticket) -> Route {
    let (host, address) = ("b".into(), loopback(0).ip());
    Route { host, address, ticket, streams: 4, bandwidth: None, is_background: false }
}

fn data(disk: usize, range: Range<u64>) -> Extent {
    Extent { disk, range, is_zero: false }
}

fn is_blocks(frame: &Frame) -> bool {
    !matches!(frame.header.kind, Kind::Handshake | Kind::Message)
}

#[test]
fn several_disks_arrive_over_tls_without_their_zeros() {
    let disks = [mixed(1, 24 * MIB), Vec::new(), mixed(2, 3 * MIB + 512), noise(3, 512)];
    let zeros = disks.each_ref().map(|disk| vec![0; disk.len()]);
    let copying = Copying::on(Hosts::new().pair(Postcopy::Auto, None), &disks, &zeros);
    copying.copies[0].before(|call| {
        assert_ne!(call, "zero");
        Ok(())
    });
    let flow = copying.open();
    flow.pass(&copying.all(), Manner::OntoZeros).unwrap();
    copying.assert_durable();
    let Progress { total_bytes, done_bytes, wire_bytes, .. } = flow.progress();
    assert_eq!([total_bytes, done_bytes], [(27 * MIB + 2 * BLOCK) as u64; 2]);
    assert!(wire_bytes < total_bytes * 3 / 4, "{wire_bytes}");
}

#[test]
fn a_slow_link_gets_compressed_blocks() {
    let text = noise(1, 8 * MIB).iter().map(|byte| b'a' + byte % 4).collect();
    let copying = Copying::onto_zeros(text);
    let flow = copying.open_with(|route| route.bandwidth = Some(4_000_000));
    flow.pass(&copying.all(), Manner::OntoZeros).unwrap();
    copying.assert_durable();
    assert!(flow.progress().wire_bytes < 5 * MIB as u64, "{:?}", flow.progress());
}

#[test]
fn a_disk_that_is_slow_over_each_request_gets_few_and_large_ones() {
    for is_source in [true, false] {
        let (copying, calls) = (Copying::onto_zeros(noise(1, 64 * MIB)), Arc::new(Mutex::new(0)));
        let (slow, counted) =
            (if is_source { &copying.disks } else { &copying.copies }, calls.clone());
        slow[0].before(move |_| {
            let mut one_at_a_time = counted.lock();
            thread::sleep(std::time::Duration::from_millis(20));
            *one_at_a_time += 1;
            Ok(())
        });
        copying.open().pass(&copying.all(), Manner::OntoZeros).unwrap();
        copying.assert_durable();
        // Requests of 64 KiB would be 1,024, and the largest 128.
        assert!(*calls.lock() < 600, "{calls:?}");
    }
}

#[test]
fn later_passes_overwrite_only_their_extents_and_zeros_too() {
    let copying = Copying::onto_zeros(noise(1, 4 * MIB + 512));
    let flow = copying.open();
    flow.pass(&copying.all(), Manner::OntoZeros).unwrap();
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(2);
    for _ in 0..20 {
        let extents = Vec::from_iter((0..rng.random_range(0..60)).map(|_| {
            let start = 512 * rng.random_range(0..=8 * 1024);
            let range = start..(4 * MIB + 512).min(start + 512 * rng.random_range(1..40));
            let byte = rng.random_range(0..3);
            copying.disks[0].contents.lock()[range.clone()].fill(byte);
            let range = range.start as u64..range.end as u64;
            Extent { disk: 0, range, is_zero: byte == 0 && rng.random() }
        }));
        flow.pass(&extents, Manner::Overwrite).unwrap();
        copying.assert_durable();
    }
    let sent = flow.progress().wire_bytes;
    flow.pass(&[], Manner::Overwrite).unwrap();
    assert_eq!(flow.progress().wire_bytes, sent);
}

#[test]
fn by_digests_only_what_differs_goes_and_stale_blocks_are_zeroed() {
    let (mut disk, mut copy) = (noise(1, 32 * MIB + 512), noise(1, 32 * MIB + 512));
    let differing = [0, 77, 4000, 4001, 8192];
    differing.iter().for_each(|block| copy[block * BLOCK + 511] ^= 1);
    disk[5 * MIB..6 * MIB].fill(0);
    disk[20 * MIB..24 * MIB].fill(0);
    let copying = Copying::of(&[disk], &[copy]);
    let [start, end] = [20 << 20, 24 << 20];
    let hole = Extent { disk: 0, range: start..end, is_zero: true };
    let extents = [data(0, 0..start), hole, data(0, end..copying.disks[0].bytes())];
    let flow = copying.open();
    flow.pass(&extents, Manner::ByDigests).unwrap();
    copying.assert_durable();
    let progress = flow.progress();
    assert_eq!(progress.matched_bytes as usize, 27 * MIB + BLOCK - differing.len() * BLOCK);
    assert!(progress.wire_bytes < progress.total_bytes / 100, "{progress:?}");
}

#[test]
fn a_pass_survives_the_loss_of_any_connection_and_sends_little_again() {
    for manner in [Manner::OntoZeros, Manner::ByDigests] {
        let copying = Copying::onto_zeros(noise(1, 64 * MIB));
        let [frames, answers] = [0, 0].map(AtomicUsize::new);
        let fate = |is_lost| if is_lost { Fate::Reset } else { Fate::Pass };
        let flow = copying.tapped(
            move |frame| fate(is_blocks(frame) && frames.fetch_add(1, SeqCst) == 40),
            move |frame| {
                let answer = (!frame.is_greeting()).then(|| message::decode(&frame.body).unwrap());
                fate(answer == Some(ToReader::Flushed) && answers.fetch_add(1, SeqCst) == 0)
            },
        );
        flow.pass(&copying.all(), manner).unwrap();
        copying.assert_durable();
        let Progress { total_bytes, done_bytes, reconnections, .. } = flow.progress();
        assert!(reconnections >= 2 && done_bytes == total_bytes, "{:?}", flow.progress());
    }
}

#[test]
fn a_stream_or_a_control_connection_that_goes_silent_is_replaced() {
    thread::scope(|scope| {
        for is_control in [false, true] {
            scope.spawn(move || {
                let (copying, once) = (Copying::onto_zeros(noise(1, 4 * MIB)), Flag::default());
                let tap = move |frame: &mut Frame| {
                    let is_aimed = (frame.lane == Lane::Control) == is_control;
                    match is_aimed && !frame.is_greeting() && once.raise() {
                        true => Fate::BlackHole,
                        false => Fate::Pass,
                    }
                };
                copying.tapped(tap, pass).pass(&copying.all(), Manner::OntoZeros).unwrap();
                copying.assert_durable();
            });
        }
    });
}

/// The first write hangs, its session breaks, and the guest zeroes the block before it is read again.
#[test]
fn a_late_write_of_a_broken_session_lands_before_the_next_sessions() {
    let copying = Copying::onto_zeros(vec![7; BLOCK]);
    let [is_writing, is_resent, has_broken] = [(); 3].map(|()| Flag::default());
    let (writing, resent, disk) = (is_writing.clone(), is_resent.clone(), copying.disks[0].clone());
    copying.copies[0].before(move |call| {
        if call == "write" && writing.raise() {
            resent.wait("the block is sent again");
            // A write that is let in meanwhile has had its time.
            thread::sleep(std::time::Duration::from_millis(200));
        }
        Ok(())
    });
    let tap = move |frame: &mut Frame| {
        if frame.lane == Lane::Control && is_writing.is_raised() && has_broken.raise() {
            disk.contents.lock().fill(0);
            return Fate::Reset;
        }
        if has_broken.is_raised() && frame.lane != Lane::Control && !frame.is_greeting() {
            is_resent.raise();
        }
        Fate::Pass
    };
    copying.tapped(tap, pass).pass(&copying.all(), Manner::OntoZeros).unwrap();
    copying.intake.close();
    copying.assert_durable();
}

#[test]
fn closing_waits_for_a_write_and_drops_the_disks() {
    let copying = Copying::onto_zeros(noise(1, BLOCK));
    let [is_writing, is_closed] = [(); 2].map(|()| Flag::default());
    let (writing, closed) = (is_writing.clone(), is_closed.clone());
    let flow = copying.open();
    let watched = flow.clone();
    copying.copies[0].before(move |_| {
        writing.raise();
        until("the close has cut the session", || watched.progress().reconnections > 0);
        assert!(!closed.is_raised());
        Ok(())
    });
    thread::scope(|scope| {
        let outcome = scope.spawn(|| flow.pass(&copying.all(), Manner::OntoZeros));
        is_writing.wait("it writes");
        copying.intake.close();
        is_closed.raise();
        assert_eq!(Arc::strong_count(&copying.copies[0]), 1);
        assert!(*copying.copies[0].contents.lock() == *copying.disks[0].contents.lock());
        assert!(matches!(outcome.join().unwrap(), Err(FlowError::Refused(_))));
    });
}

#[test]
fn a_failed_write_or_flush_fails_every_later_pass() {
    for (failing, kind) in [("write", io::ErrorKind::StorageFull), ("flush", io::ErrorKind::Other)]
    {
        let (copying, once) = (Copying::onto_zeros(noise(1, MIB)), Flag::default());
        copying.copies[0].before(move |call| match call == failing && once.raise() {
            true => Err(io::Error::new(kind, "no")),
            false => Ok(()),
        });
        let flow = copying.open();
        let error = if failing == "write" { FlowError::Full } else { FlowError::Write };
        for extents in [copying.all(), Vec::new()] {
            assert_eq!(flow.pass(&extents, Manner::OntoZeros), Err(error("no".into())));
        }
    }
}

#[test]
fn a_failed_read_fails_only_its_pass() {
    let (copying, once) = (Copying::onto_zeros(mixed(1, 8 * MIB)), Flag::default());
    copying.disks[0]
        .before(move |_| if once.raise() { Err(io::Error::other("no")) } else { Ok(()) });
    let flow = copying.open();
    assert_eq!(flow.pass(&copying.all(), Manner::OntoZeros), Err(FlowError::Read("no".into())));
    flow.pass(&copying.all(), Manner::Overwrite).unwrap();
    copying.assert_durable();
}

#[test]
fn a_cancel_ends_a_pass_whose_read_hangs() {
    let (copying, has_ended) = (Copying::onto_zeros(noise(1, MIB)), Flag::default());
    let flow = copying.open();
    let (cancelled, ended) = (flow.clone(), has_ended.clone());
    copying.disks[0].before(move |_| {
        cancelled.cancel();
        ended.wait("the pass has ended");
        Ok(())
    });
    for extents in [copying.all(), Vec::new()] {
        assert_eq!(flow.pass(&extents, Manner::OntoZeros), Err(FlowError::Cancelled));
    }
    has_ended.raise();
}

#[test]
fn pings_are_no_progress() {
    let (copying, pongs) = (Copying::onto_zeros(noise(1, BLOCK)), Arc::new(AtomicUsize::new(0)));
    let counted = pongs.clone();
    let flow = copying.tapped(pass, move |_| {
        counted.fetch_add(1, SeqCst);
        Fate::Pass
    });
    let (watched, has_ended) = (flow.clone(), Flag::default());
    let ended = has_ended.clone();
    copying.disks[0].before(move |_| {
        until("some pings are answered", || pongs.load(SeqCst) > 10);
        watched.cancel();
        ended.wait("the pass has ended");
        Ok(())
    });
    assert_eq!(flow.pass(&copying.all(), Manner::OntoZeros), Err(FlowError::Cancelled));
    assert_eq!(flow.progress(), Progress { total_bytes: BLOCK_BYTES, ..Progress::default() });
    has_ended.raise();
}

#[test]
fn a_wrong_ticket_host_size_or_extent_is_refused_before_any_write() {
    let (hosts, disks) = (Hosts::new(), [noise(1, MIB)]);
    let mut copying = Copying::on(hosts.pair(Postcopy::Auto, None), &disks, &[vec![0; MIB]]);
    copying.copies[0].before(|call| panic!("it was asked to {call}"));
    let refusal = |copying: &Copying, adjust: fn(&mut Route)| {
        copying.open_with(adjust).pass(&copying.all(), Manner::OntoZeros).unwrap_err()
    };
    assert!(matches!(refusal(&copying, |it| it.ticket.secret.push('0')), FlowError::Refused(_)));
    assert!(matches!(refusal(&copying, |it| it.ticket.id ^= 1), FlowError::Refused(_)));
    for extent in [data(1, 0..1), data(0, 0..MIB as u64 + 1)] {
        assert!(matches!(
            copying.open().pass(&[extent], Manner::Overwrite),
            Err(FlowError::Host(_))
        ));
    }
    copying.disks[0].contents.lock().truncate(512);
    assert!(matches!(refusal(&copying, |_| {}), FlowError::Refused(why) if why.contains("disk0")));
    copying.disks[0].contents.lock().resize(MIB, 0);
    let writers = vec![copying.copies[0].clone() as _];
    copying.intake = copying.pair.destination.expect("c", writers).unwrap();
    assert!(matches!(refusal(&copying, |_| {}), FlowError::Refused(_)));
}

#[test]
fn a_copy_ahead_is_told_of_moves_to_its_destination_and_goes_on_after_them() {
    let copying = Copying::onto_zeros(noise(1, 16 * MIB));
    let (saw_moves, others) = (Flag::default(), Disk::of(noise(2, MIB)));
    let (saw, has_read) = (saw_moves.clone(), copying.disks[0].clone());
    let [is_written, is_answered] = [(); 2].map(|()| Flag::default());
    let (written, answered) = (is_written.clone(), is_answered.clone());
    let back = move |frame: &mut Frame| {
        match (!frame.is_greeting()).then(|| message::decode(&frame.body).unwrap()) {
            Some(ToReader::Written(_)) => _ = written.raise(),
            Some(ToReader::Pong(pong)) => {
                if pong.has_moves {
                    saw.raise();
                }
                answered.raise();
            }
            _ => {}
        }
        Fate::Pass
    };
    // Blocks overtake the first ping, which says whose they are.
    let forth = move |frame: &mut Frame| {
        if frame.lane == Lane::Control && !frame.is_greeting() {
            is_written.wait("some blocks are written");
        }
        Fate::Pass
    };
    let tap = wiretap::start(loopback(copying.pair.destination.port()), forth, back);
    let ahead = copying.open_with(|it| (it.is_background, it.ticket.port) = (true, tap.port()));
    ahead.pass(&copying.all(), Manner::OntoZeros).unwrap();
    is_answered.wait("a ping is answered");
    assert!(!saw_moves.is_raised(), "it takes its own frames for a move's");

    let told = saw_moves.clone();
    has_read.before(move |_| {
        told.wait("the destination tells of a move");
        Ok(())
    });
    let another_host = Pair::engine_on(copying.pair.old.path.with_file_name("c"));
    let intake = copying.pair.destination.expect("c", vec![Disk::of(vec![0; MIB])]).unwrap();
    let moving = BlockFlows::open(&another_host, route(intake.ticket()), vec![others]).unwrap();
    thread::scope(|scope| {
        let sent = scope.spawn(|| ahead.pass(&copying.all(), Manner::Overwrite));
        while !saw_moves.is_raised() {
            moving.pass(&[data(0, 0..MIB as u64)], Manner::Overwrite).unwrap();
        }
        sent.join().unwrap().unwrap();
    });
    copying.assert_durable();
}

#[test]
fn a_question_is_answered_only_for_its_host_and_secret_and_until_the_handler_is_dropped() {
    let pair = Hosts::new().pair(Postcopy::Auto, None);
    let echo: Handler = Arc::new(|question| question.iter().rev().copied().collect());
    let ask = |secret: &str, question: &[u8]| {
        let ticket = Ticket { id: 5, secret: secret.into(), port: pair.destination.port() };
        pair.source.ask(&route(ticket), question, std::time::Duration::from_secs(60))
    };
    let of_another_host = pair.destination.answer("c", 5, "secret", echo.clone());
    assert!(matches!(ask("secret", b"ab"), Err(FlowError::Refused(_))));
    let handler = pair.destination.answer("a", 5, "secret", echo);
    drop(of_another_host);
    assert_eq!(ask("secret", b"ab"), Ok(b"ba".into()));
    assert_eq!(ask("secret", &[7; MIB]).map(|answer| answer.len()), Ok(MIB));
    assert!(matches!(ask("secret", &[7; MIB + 1]), Err(FlowError::Host(_))));
    assert!(matches!(ask("guess", b"ab"), Err(FlowError::Refused(_))));
    drop(handler);
    assert!(matches!(ask("secret", b"ab"), Err(FlowError::Refused(_))));
}

#[test]
fn a_moves_flow_counts_as_its_bytes_and_ends_with_it() {
    let Relayed { pair, moves, relay, may_finish, .. } = Relayed::new();
    let copying = Copying::on(pair, &[noise(1, MIB)], &[vec![0; MIB]]);
    let flow = relay.open_blocks(copying.intake.ticket(), vec![copying.disks[0].clone()]).unwrap();
    flow.pass(&copying.all(), Manner::OntoZeros).unwrap();
    copying.assert_durable();
    assert_eq!(moves.out.disk_progress().sent_bytes, flow.progress().wire_bytes);
    let has_ended = Flag::default();
    let ended = has_ended.clone();
    copying.disks[0].before(move |_| {
        moves.out.cancel().unwrap();
        ended.wait("the pass has ended");
        Ok(())
    });
    assert_eq!(flow.pass(&copying.all(), Manner::Overwrite), Err(FlowError::Cancelled));
    has_ended.raise();
    may_finish.raise();
}

#[test]
fn revoking_the_source_ends_its_flow_and_the_pass_gives_up() {
    let hosts = Hosts::new();
    let pair = hosts.pair(Postcopy::Auto, None);
    let copying = Copying::on(pair, &[noise(1, MIB)], &[vec![0; MIB]]);
    let (flow, once) = (copying.open(), Flag::default());
    let watched = flow.clone();
    copying.disks[0].before(move |_| {
        if once.raise() {
            hosts.revoke("a");
        }
        until("the session has ended", || watched.progress().reconnections > 0);
        Ok(())
    });
    copying.copies[0].before(|call| panic!("it was asked to {call}"));
    assert!(matches!(flow.pass(&copying.all(), Manner::OntoZeros), Err(FlowError::Connection(_))));
}
