//! A session between a caller, a libvirtd and an agent that are all played by the test.

use std::io::{BufRead, BufReader, Write};
use std::os::unix::net::{UnixListener, UnixStream};
use std::sync::Arc;
use std::time::Duration;

use decant_api::MigrationId;
use decant_api::proxy::{DiskProgress, Outcome, Progress, Request, Steer, Update};
use decant_libvirt::message::{Message, Procedure};
use decant_libvirt::xdr::{Decoder, Encoder};
use decant_libvirt::{Domain, JobStats, Parameter, Uuid, flags};

use crate::agent::Agent;
use crate::caller::{Caller, Notes};
use crate::channel::Channel;
use crate::job::Jobs;
use crate::limits::{Callers, Slots};
use crate::session::Session;

#[path = "../../threads/tests/refusal/mod.rs"]
mod refusal;

const PATIENCE: Duration = Duration::from_secs(20);
const PERFORM: u32 = 305;
const JOB_STATS: u32 = 298;
const PROBE: u32 = 242;
const ABORT: u32 = 164;
const NO_DOMAIN: u32 = 42;

struct Rig {
    caller: UnixStream,
    libvirtd: UnixStream,
    agent: UnixListener,
    _directory: tempfile::TempDir,
}

fn domain(number: u8) -> Encoder {
    Domain { name: "web".into(), uuid: Uuid([number; 16]) }.encode()
}

/// The first domain, as it was looked up with that QEMU.
fn handle(qemu: u32) -> Encoder {
    Encoder::default().bytes("web").fixed(&[1; 16]).u32(qemu)
}

fn call(number: u32, body: Encoder) -> Message {
    let procedure = Procedure::remote(number);
    Message { procedure, kind: Message::CALL, serial: number, status: 0, body: body.finish() }
}

fn perform(number: u8, cookie: &[u8]) -> Message {
    let body = domain(number).u32(1).bytes("qemu://b/system").u32(0).bytes(cookie);
    call(PERFORM, body.u32(flags::LIVE | flags::PEER2PEER))
}

fn tell(mut socket: &UnixStream, answer: &impl serde::Serialize) {
    writeln!(socket, "{}", serde_json::to_string(answer).unwrap()).unwrap();
}

impl Rig {
    fn new() -> Self {
        let [(caller, near), (libvirtd, far)] = [(); 2].map(|()| UnixStream::pair().unwrap());
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("agent");
        let agent = UnixListener::bind(&path).unwrap();
        rustix::net::sockopt::set_socket_timeout(
            &agent,
            rustix::net::sockopt::Timeout::Recv,
            Some(PATIENCE),
        )
        .unwrap();
        [&caller, &libvirtd].iter().for_each(|it| it.set_read_timeout(Some(PATIENCE)).unwrap());
        let (jobs, admission) = (Arc::new(Jobs::new(Agent::new(path))), Callers::new().admit(7));
        std::thread::spawn(move || Session::run(near, far, jobs, admission.unwrap()));
        Self { caller, libvirtd, agent, _directory: directory }
    }

    /// Plays libvirtd for one call.
    fn answer(&self, number: u32, status: u32, body: Encoder) {
        let call = Message::read(&self.libvirtd).unwrap();
        assert_eq!(call.procedure.number, number);
        let reply = Message { kind: Message::REPLY, status, body: body.finish(), ..call };
        reply.write(&self.libvirtd).unwrap();
    }

    fn request(&self) -> (Request, UnixStream) {
        let (socket, mut line) =
            (self.agent.accept().expect("the agent is asked").0, String::new());
        BufReader::new(&socket).read_line(&mut line).unwrap();
        match serde_json::from_str(&line).unwrap() {
            Request::StandBy => self.request(),
            request => (request, socket),
        }
    }

    /// Gives the agent's end of a move that is being set up.
    fn order(&self, number: u8) -> UnixStream {
        perform(number, &[]).write(&self.caller).unwrap();
        self.answer(PROBE, 0, Encoder::default().u64(0));
        self.request().1
    }

    /// The same, of a move that the caller has seen running.
    fn begin(&self, number: u8) -> UnixStream {
        let agent = self.order(number);
        tell(&agent, &Update::Progress(Progress::default()));
        while self.poll(number, Some(0)) != Ok(2) {}
        agent
    }

    /// The job's type, or an error. libvirtd answers with `status`, and knows of no job.
    fn poll(&self, number: u8, status: Option<u32>) -> Result<u32, u32> {
        call(JOB_STATS, domain(number).u32(0)).write(&self.caller).unwrap();
        let body = |status| Encoder::default().u32(status * NO_DOMAIN).u32(0);
        status.iter().for_each(|it| self.answer(JOB_STATS, *it, body(it)));
        self.reply(JOB_STATS)
    }

    /// A poll of the first domain, which is shut off.
    fn poll_shut_off(&self, qemu: u32) -> Result<u32, u32> {
        call(JOB_STATS, handle(qemu).u32(0)).write(&self.caller).unwrap();
        self.answer(JOB_STATS, 1, Encoder::default().u32(55));
        self.reply(JOB_STATS)
    }

    /// Asks whether the first domain is active, which libvirtd denies.
    fn ask_inactive(&self, qemu: u32) -> Result<u32, u32> {
        const IS_ACTIVE: u32 = 150;
        call(IS_ACTIVE, handle(qemu)).write(&self.caller).unwrap();
        self.answer(IS_ACTIVE, 0, Encoder::default().u32(0));
        self.reply(IS_ACTIVE)
    }

    /// The first word of the next reply.
    fn reply(&self, number: u32) -> Result<u32, u32> {
        let reply = Message::read(&self.caller).expect("the caller has its connection");
        assert_eq!(reply.serial, number);
        let word = Decoder::new(&reply.body).u32().unwrap();
        if reply.status == 0 { Ok(word) } else { Err(word) }
    }

    /// Completes a move, before which libvirtd answers polls with each of `statuses`.
    fn complete_after(&self, statuses: &[u32]) {
        for status in statuses {
            assert_eq!(self.poll(1, Some(*status)).is_ok(), *status == 0);
        }
        let agent = self.order(1);
        tell(&agent, &Update::Progress(Progress::default()));
        tell(&agent, &Update::Ended(Outcome::Completed));
        self.reply(PERFORM).unwrap();
    }

    fn expect_hang_up(&self) {
        let end = Message::read(&self.caller).unwrap_err();
        assert_eq!(end.kind(), std::io::ErrorKind::UnexpectedEof);
    }

    fn expect_cancel(&self, answer: Result<(), &str>) {
        let (request, socket) = self.request();
        assert!(matches!(request, Request::Steer(_, Steer::Cancel)), "{request:?}");
        tell(&socket, &answer);
    }
}

#[test_fork::test]
fn y5_a_call_that_finds_no_thread_fails_alone() {
    let rig = Rig::new();
    let agent = rig.begin(1);
    refusal::refuse_threads();
    call(ABORT, domain(1)).write(&rig.caller).unwrap();
    rig.answer(ABORT, 0, Encoder::default());
    assert_eq!(rig.reply(ABORT), Err(9));
    tell(&agent, &Update::Ended(Outcome::Completed));
    rig.reply(PERFORM).unwrap();
}

#[test]
fn x13_a_late_poll_still_sees_how_the_move_failed() {
    let rig = Rig::new();
    tell(&rig.begin(1), &Update::Ended(Outcome::Failed("the guest is lost".into())));
    rig.reply(PERFORM).unwrap_err();
    assert_eq!(rig.poll(1, Some(1)), Ok(4));
    assert_eq!(rig.poll(1, Some(0)), Ok(0));
}

/// Nova's first poll of a move comes before its call.
#[test]
fn an_end_that_was_never_polled_does_not_answer_for_a_guest_that_runs_here() {
    for end in [Outcome::Cancelled, Outcome::Completed, Outcome::Failed("it has stayed".into())] {
        let rig = Rig::new();
        tell(&rig.begin(1), &Update::Ended(end.clone()));
        assert_eq!(rig.reply(PERFORM).is_ok(), end == Outcome::Completed);
        assert_eq!(rig.poll(1, Some(0)), Ok(0), "{end:?}");
        assert_eq!(rig.poll(1, Some(0)), Ok(0), "{end:?}");
    }
}

#[test]
fn a_guest_that_stops_in_the_set_up_is_never_told_as_moved() {
    let rig = Rig::new();
    assert_eq!(rig.poll_shut_off(0), Ok(0));
    let agent = rig.order(1);
    assert_eq!(rig.poll_shut_off(0), Ok(2));
    tell(&agent, &Update::Ended(Outcome::Failed("it has stopped".into())));
    rig.reply(PERFORM).unwrap_err();
    // Nova's handler of events polls too.
    assert_eq!([rig.poll_shut_off(0), rig.poll(1, Some(1))], [Ok(4); 2]);
}

#[test]
fn a_success_answers_only_for_the_qemu_that_has_moved() {
    let rig = Rig::new();
    rig.complete_after(&[0]);
    assert_eq!([rig.poll_shut_off(0), rig.poll_shut_off(0)], [Ok(3); 2]);
    assert_eq!(rig.poll_shut_off(7), Ok(0));
    assert_eq!(rig.ask_inactive(7), Err(9));
}

#[test]
fn a_guest_that_stops_just_after_its_call_has_failed_is_not_told_as_gone() {
    for end in [Outcome::Failed("it has stayed".into()), Outcome::Completed] {
        let rig = Rig::new();
        assert_eq!(rig.poll(1, Some(0)), Ok(0));
        tell(&rig.order(1), &Update::Ended(end.clone()));
        assert_eq!(rig.reply(PERFORM).is_ok(), end == Outcome::Completed);
        assert_eq!(rig.ask_inactive(0), if end == Outcome::Completed { Ok(0) } else { Err(9) });
        assert_eq!(rig.ask_inactive(0), Ok(0));
    }
}

#[test]
fn a_move_that_the_next_agent_has_no_record_of_orders_nothing() {
    let rig = Rig::new();
    drop(rig.begin(1));
    tell(&rig.request().1, &Update::Ended(Outcome::Failed("no record".into())));
    rig.reply(PERFORM).unwrap_err();
    assert_eq!(rig.poll(1, Some(0)), Err(9));
}

#[test]
fn a_failure_hides_libvirts_job_only_if_that_holds_the_copy() {
    for (is_held, job) in [(true, 4), (false, 2)] {
        let rig = Rig::new();
        let agent = rig.begin(1);
        tell(&agent, &Update::Progress(Progress { is_held, ..Progress::default() }));
        tell(&agent, &Update::Ended(Outcome::Failed("the destination is lost".into())));
        rig.reply(PERFORM).unwrap_err();
        call(JOB_STATS, domain(1).u32(0)).write(&rig.caller).unwrap();
        rig.answer(JOB_STATS, 0, Encoder::default().u32(2).u32(0));
        assert_eq!(rig.reply(JOB_STATS), Ok(job));
    }
}

#[test]
fn a_caller_that_polls_hears_of_a_cancel_before_its_call_returns() {
    let rig = Rig::new();
    tell(&rig.begin(1), &Update::Ended(Outcome::Cancelled));
    let end = std::iter::repeat_with(|| rig.poll(1, Some(0))).find(|it| *it != Ok(2));
    assert_eq!((end, rig.reply(PERFORM)), (Some(Ok(5)), Err(78)));
}

#[test]
fn copied_disks_count_as_data_and_not_as_memory() {
    let disks = DiskProgress { sent_bytes: 8, remaining_bytes: 192 };
    let progress = Progress { total_bytes: 32, remaining_bytes: 32, disks, ..Progress::default() };
    let status = crate::job::Status { progress, ..Default::default() };
    let reply = crate::replies::job_info(crate::verdict::JobType::Unbounded, &status).finish();
    let mut sizes = Decoder::new(&reply[20..]);
    assert_eq!([(); 9].map(|()| sizes.u64().unwrap()), [232, 8, 224, 32, 0, 32, 200, 8, 192]);
}

#[test]
fn the_last_job_has_the_engines_figures_unless_libvirt_has_its_own() {
    let rig = Rig::new();
    let agent = rig.order(1);
    tell(&agent, &Update::Progress(Progress { total_bytes: 32, ..Progress::default() }));
    tell(&agent, &Update::Ended(Outcome::Completed));
    rig.reply(PERFORM).unwrap();
    for (libvirts, shown) in [(0, 32), (64, 64)] {
        call(JOB_STATS, domain(1).u32(1)).write(&rig.caller).unwrap();
        let stats =
            [("operation", Parameter::Int(5)), ("memory_total", Parameter::Number(libvirts))];
        rig.answer(JOB_STATS, 0, Parameter::encode_all(Encoder::default().u32(3), &stats));
        let reply = Message::read(&rig.caller).unwrap();
        let stats = Parameter::decode_all(&mut Decoder::new(&reply.body[4..])).unwrap();
        assert_eq!(JobStats(stats.into_iter().collect()).get("memory_total"), shown);
    }
}

#[test]
fn an_offline_move_does_not_undefine_a_domain_with_a_tpm() {
    const BEGIN: u32 = 302;
    const GET_XML: u32 = 14;
    let tpm = "<devices><tpm><backend type='emulator'/></tpm></devices>";
    for (number, devices) in [(BEGIN, tpm), (PERFORM, tpm), (BEGIN, ""), (PERFORM, "")] {
        let rig = Rig::new();
        let head =
            if number == BEGIN { domain(1).u32(0) } else { domain(1).u32(0).u32(0).bytes([]) };
        let sent = call(number, head.u32(flags::OFFLINE | flags::UNDEFINE_SOURCE));
        sent.write(&rig.caller).unwrap();
        rig.answer(PROBE, 0, Encoder::default().u64(0));
        rig.answer(GET_XML, 0, Encoder::default().bytes(format!("<domain>{devices}</domain>")));
        match devices {
            "" => assert_eq!(Message::read(&rig.libvirtd).unwrap(), sent),
            _ => assert_eq!(rig.reply(number), Err(9)),
        }
    }
}

#[test]
fn libvirtd_gets_no_call_that_would_start_a_guest_elsewhere() {
    let begin = |flags| call(302, domain(1).u32(0).u32(flags));
    let perform = |flags| {
        call(PERFORM, domain(1).u32(1).bytes("qemu://b/system").u32(0).bytes([]).u32(flags))
    };
    for (sent, remedy) in [
        (begin(flags::LIVE), "add --p2p"),
        (begin(0), "add --p2p"),
        (call(213, domain(1).u32(0).u64(1).u32(0).u64(0)), "add --p2p"),
        (perform(flags::LIVE), "add --p2p"),
        (perform(flags::PEER2PEER), "add --live"),
        (perform(flags::LIVE | flags::PEER2PEER | 1 << 14), "--rdma-pin-all"),
        (call(216, domain(1).u32(0).bytes([]).u32(0).u32(0).u64(1).u32(0).u64(0)), "--live --p2p"),
        (call(62, domain(1).bytes([]).bytes("tcp://b").u64(1).u32(0).u64(0)), "--live --p2p"),
    ] {
        let rig = Rig::new();
        sent.write(&rig.caller).unwrap();
        rig.answer(PROBE, 0, Encoder::default().u64(0));
        let reply = Message::read(&rig.caller).unwrap();
        let text = String::from_utf8_lossy(&reply.body);
        assert!(reply.status == 1 && text.contains(remedy), "{text}");
        assert_eq!(rig.poll(1, Some(0)), Ok(0));
    }
}

#[test]
fn an_offline_move_goes_to_libvirtd() {
    let flags = flags::OFFLINE | flags::PERSIST_DEST;
    let perform = domain(1).u32(1).bytes("qemu://b/system").u32(0).bytes([]);
    for sent in [
        call(302, domain(1).u32(0).u32(flags)),
        call(PERFORM, perform.u32(flags | flags::PEER2PEER)),
    ] {
        let rig = Rig::new();
        sent.write(&rig.caller).unwrap();
        assert_eq!(Message::read(&rig.libvirtd).unwrap(), sent);
    }
}

/// At an error Nova stops following the move.
#[test]
fn an_abort_that_comes_too_late_is_no_error_for_the_caller_that_polls() {
    let rig = Rig::new();
    let agent = rig.begin(1);
    call(ABORT, domain(1)).write(&rig.caller).unwrap();
    rig.answer(ABORT, 0, Encoder::default());
    rig.expect_cancel(Err("it has committed"));
    assert_eq!(Message::read(&rig.caller).unwrap().status, 0);
    tell(&agent, &Update::Ended(Outcome::Completed));
    rig.reply(PERFORM).unwrap();
    assert_eq!(rig.poll(1, Some(1)), Ok(3));
}

#[test]
fn x7_a_move_that_is_being_set_up_does_not_hold_up_the_cancelling_of_the_next() {
    let rig = Rig::new();
    let (first, _second) = (rig.order(1), rig.begin(2));
    rig.caller.shutdown(std::net::Shutdown::Both).unwrap();
    rig.expect_cancel(Ok(()));
    tell(&first, &Update::Progress(Progress::default()));
    rig.expect_cancel(Ok(()));
}

#[test]
fn x6_a_caller_hears_the_end_of_a_committed_move_though_libvirtd_has_gone() {
    let rig = Rig::new();
    let agent = rig.begin(1);
    rig.libvirtd.shutdown(std::net::Shutdown::Both).unwrap();
    rig.expect_cancel(Err("it has committed"));
    assert_eq!(rig.poll(1, None), Ok(2));
    call(212, domain(1).u32(0)).write(&rig.caller).unwrap();
    assert_eq!(rig.reply(212), Err(9));
    let keepalive = |number| Message {
        procedure: Procedure { program: 0x6b65_6570, number },
        kind: Message::EVENT,
        ..call(0, Encoder::default())
    };
    keepalive(1).write(&rig.caller).unwrap();
    assert_eq!(Message::read(&rig.caller).unwrap(), keepalive(2));

    tell(&agent, &Update::Ended(Outcome::Completed));
    rig.reply(PERFORM).unwrap();
    assert_eq!(rig.poll(1, None), Ok(3));
    assert_eq!(Message::read(&rig.caller).unwrap_err().kind(), std::io::ErrorKind::UnexpectedEof);
}

/// Nova suspends a guest on the thread that polls its move.
#[test]
fn x6_a_call_that_libvirtd_left_unanswered_fails_at_once() {
    const SUSPEND: u32 = 34;
    let rig = Rig::new();
    let _agent = rig.begin(1);
    call(212, domain(1).u32(0)).write(&rig.caller).unwrap();
    rig.answer(212, 0, Encoder::default().u32(1));
    assert_eq!(rig.reply(212), Ok(1));
    call(SUSPEND, domain(1)).write(&rig.caller).unwrap();
    Message::read(&rig.libvirtd).unwrap();
    rig.libvirtd.shutdown(std::net::Shutdown::Both).unwrap();
    rig.expect_cancel(Err("it has committed"));
    assert_eq!(rig.reply(SUSPEND), Err(9));
    assert_eq!(rig.poll(1, None), Ok(2));
}

/// QEMU's stream outlives the agent, and its caller can no longer abort it.
#[test]
fn x6_a_cancel_that_no_agent_heard_is_sent_to_the_next() {
    let rig = Rig::new();
    let agent = rig.begin(1);
    rig.libvirtd.shutdown(std::net::Shutdown::Both).unwrap();
    drop((rig.request(), agent));
    let (request, _followed) = rig.request();
    assert!(matches!(request, Request::Follow(_)), "{request:?}");
    rig.expect_cancel(Ok(()));
}

/// Or the next to serve the caller would answer that call again, at which libvirt's client hangs up.
#[test]
fn x6_one_who_stands_by_notes_the_calls_that_it_has_answered() {
    let [(client, near), (proxy, far)] = [(); 2].map(|()| UnixStream::pair().unwrap());
    let (caller, id) = (Caller::new(near), MigrationId(1));
    let descriptors = caller.on_move(Uuid([1; 16]), id, PERFORM).unwrap().unwrap();
    caller.forget_move(id);
    call(212, domain(1).u32(0)).write(&client).unwrap();
    caller.receive(&Slots::new(1)).unwrap();
    let proxy = Channel::new(proxy);
    descriptors.iter().for_each(|it| proxy.send_descriptor(it).unwrap());
    drop(proxy);

    crate::stand_by(&far, "no agent".into()).unwrap();
    assert_eq!(Message::read(&client).unwrap().serial, 212);
    let [_, notes] = descriptors;
    assert_eq!(Notes::read(&notes.into()).unwrap().split().1, []);
}

/// Nova goes by its poll, and at an error it records the source.
#[test]
fn x6_libvirtd_dies_over_the_last_poll() {
    let rig = Rig::new();
    rig.complete_after(&[0]);
    call(JOB_STATS, domain(1).u32(0)).write(&rig.caller).unwrap();
    Message::read(&rig.libvirtd).unwrap();
    rig.libvirtd.shutdown(std::net::Shutdown::Both).unwrap();
    assert_eq!(rig.reply(JOB_STATS), Ok(3));
    rig.expect_hang_up();
}

#[test]
fn x6_libvirtd_dies_after_an_engines_move_that_fitted_between_two_polls() {
    let rig = Rig::new();
    assert_eq!(rig.poll(1, Some(0)), Ok(0));
    let agent = rig.order(1);
    tell(&agent, &Update::Progress(Progress::default()));
    tell(&agent, &Update::Ended(Outcome::Completed));
    rig.reply(PERFORM).unwrap();
    rig.libvirtd.shutdown(std::net::Shutdown::Both).unwrap();
    assert_eq!(rig.poll(1, None), Ok(3));
}

#[test]
fn x6_a_success_that_was_never_polled_does_not_answer_for_the_next_move() {
    let rig = Rig::new();
    rig.complete_after(&[0]);
    perform(1, &[]).write(&rig.caller).unwrap();
    assert_eq!(Message::read(&rig.libvirtd).unwrap().procedure.number, PROBE);
    call(JOB_STATS, domain(1).u32(0)).write(&rig.caller).unwrap();
    Message::read(&rig.libvirtd).unwrap();
    rig.libvirtd.shutdown(std::net::Shutdown::Both).unwrap();
    rig.expect_hang_up();
}

/// A later poll may be of the domain's next move, and a caller that is kept cannot connect again.
#[test]
fn x6_a_move_is_not_kept_for_a_caller_that_will_not_poll_it() {
    for (polls, last_poll) in [(&[][..], None), (&[0, 1], None), (&[0], Some(1)), (&[0], Some(0))] {
        let rig = Rig::new();
        rig.complete_after(polls);
        if let Some(status) = last_poll {
            assert_eq!(rig.poll(1, last_poll), Ok(if status == 0 { 0 } else { 3 }));
        }
        call(JOB_STATS, domain(1).u32(0)).write(&rig.caller).unwrap();
        Message::read(&rig.libvirtd).unwrap();
        rig.libvirtd.shutdown(std::net::Shutdown::Both).unwrap();
        rig.expect_hang_up();
    }
}

#[test]
fn x6_a_new_proxy_refuses_to_abort_a_move_that_has_committed() {
    let rig = Rig::new();
    call(ABORT, domain(1)).write(&rig.caller).unwrap();
    rig.answer(ABORT, 0, Encoder::default());
    let (request, socket) = rig.request();
    assert_eq!(request, Request::Abort(Uuid([1; 16]).to_string()));
    tell(&socket, &Err::<(), _>("it has committed"));
    assert_eq!(rig.reply(ABORT), Err(55));
}

#[test]
fn a_caller_loses_its_connection_with_libvirtd_if_its_move_can_be_cancelled() {
    let rig = Rig::new();
    let _agent = rig.begin(1);
    rig.libvirtd.shutdown(std::net::Shutdown::Both).unwrap();
    rig.expect_cancel(Ok(()));
    assert_eq!(Message::read(&rig.caller).unwrap_err().kind(), std::io::ErrorKind::UnexpectedEof);
}

#[test]
fn x12_a_caller_that_libvirtd_has_not_judged_is_read_no_further() {
    for (bytes, most) in [(400 << 10, 6), (4 << 20, 2)] {
        let (rig, cookie) = (Rig::new(), vec![0; bytes]);
        rig.caller.set_write_timeout(Some(Duration::from_secs(1))).unwrap();
        let sent = (0..40).take_while(|_| perform(1, &cookie).write(&rig.caller).is_ok()).count();
        assert!(sent <= most, "the proxy took {sent} calls of {bytes} bytes");
    }
}
