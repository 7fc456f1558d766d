use super::*;

const CONTROL: StreamId = StreamId(0);
const URGENT: StreamId = StreamId(1);
const STREAM: StreamId = StreamId(2);

/// A session on a fake clock. Every dial succeeds, and only `answering` answer pings.
struct Rig {
    pool: Pool,
    now: Instant,
    answering: Vec<StreamId>,
    actions: Vec<Action>,
    last_batch: BatchId,
}

impl Rig {
    fn new() -> Self {
        Self::with_streams(1)
    }

    fn with_streams(streams: u8) -> Self {
        let now = Instant::now();
        let pool = Pool::new(CONTROL, streams, Duration::ZERO, now);
        let answering = vec![CONTROL, URGENT];
        let mut rig = Self { pool, now, answering, actions: Vec::new(), last_batch: BatchId(0) };
        rig.run(10);
        rig
    }

    fn run(&mut self, ms: u64) {
        for _ in 0..ms / 10 {
            self.now += Duration::from_millis(10);
            self.pool.on_tick(Duration::ZERO, self.now);
            while let Some(action) = self.pool.poll_action() {
                match action {
                    Action::Dial(id, _) => self.pool.on_dialed(id, self.now),
                    Action::Ping(id) if self.answering.contains(&id) => {
                        _ = self.pool.on_pong(id, self.now)
                    }
                    _ => self.actions.push(action),
                }
            }
        }
    }

    fn send(&mut self, stream: StreamId) -> BatchId {
        self.last_batch.0 += 1;
        assert!(self.pool.on_sent(stream, self.last_batch, 1, self.now));
        self.last_batch
    }

    /// Sends a batch that is acknowledged after `ms`.
    fn deliver(&mut self, stream: StreamId, ms: u64) {
        let batch = self.send(stream);
        self.run(ms);
        self.pool.on_ack(batch, self.now);
    }

    fn carriers(&self, is_retransmission: bool) -> Vec<StreamId> {
        self.pool.carriers(is_retransmission, self.now)
    }

    fn closed(&self) -> Vec<StreamId> {
        let closed =
            |action: &Action| if let Action::Close(id) = *action { Some(id) } else { None };
        self.actions.iter().filter_map(closed).collect()
    }
}

#[test]
fn a_stream_that_met_a_queue_yields_to_one_that_did_not_and_is_tried_again_later() {
    let (mut rig, other) = (Rig::with_streams(2), StreamId(3));
    let next = |rig: &Rig| rig.pool.least_queued([STREAM, other].into_iter(), rig.now).unwrap();
    rig.deliver(STREAM, 10);
    rig.deliver(other, 0);
    assert_eq!(next(&rig), other);
    let batch = rig.send(other);
    assert_eq!(next(&rig), STREAM, "a full link needs every stream");
    rig.pool.on_ack(batch, rig.now);
    rig.run(200);
    assert_eq!(next(&rig), STREAM);
}

#[test]
fn a_stream_is_stalled_only_once_for_turning_slow_in_the_pause() {
    let mut rig = Rig::new();
    rig.answering.push(STREAM);
    rig.pool.set_guest(Guest::Waiting);
    rig.deliver(URGENT, 290);
    rig.pool.set_overdue(true);
    for _ in 0..3 {
        rig.deliver(STREAM, 400);
    }
    assert_eq!(rig.actions.iter().filter(|&&it| it == Action::Retransmit(STREAM)).count(), 1);
}

/// The socket takes ten batches, and takes 250 ms longer for each than for the last.
/// Gives how often it stalls.
fn stalls_of_a_full_socket_that_turns_slow(rig: &mut Rig, stream: StreamId) -> usize {
    rig.answering.push(stream);
    rig.actions.clear();
    for (batch, nth) in [(); 10].map(|()| rig.send(stream)).into_iter().zip(1..) {
        rig.run(250 * nth);
        rig.pool.on_ack(batch, rig.now);
    }
    rig.actions.iter().filter(|&&it| it == Action::Retransmit(stream)).count()
}

#[test]
fn c19_postcopy_does_not_wait_for_all_that_the_socket_of_a_slow_stream_holds() {
    let mut rig = Rig::new();
    assert_eq!(stalls_of_a_full_socket_that_turns_slow(&mut rig, STREAM), 0, "precopy can wait");
    rig.pool.set_guest(Guest::Waiting);
    rig.deliver(CONTROL, 400);
    assert_eq!(stalls_of_a_full_socket_that_turns_slow(&mut rig, STREAM), 0, "all is slow");
    rig.deliver(CONTROL, 10);
    assert_eq!(stalls_of_a_full_socket_that_turns_slow(&mut rig, STREAM), 1);
    // The whole link may be slow.
    assert_eq!(stalls_of_a_full_socket_that_turns_slow(&mut rig, STREAM), 0);
    rig.pool.close(STREAM, rig.now);
    assert_eq!(stalls_of_a_full_socket_that_turns_slow(&mut rig, StreamId(3)), 0);
}

/// The `sockets`' streams share a path that delivers one batch in 100 ms, from each in turn. Any other
/// connection takes 10 ms. Every socket has room, as after a quick precopy. Gives how long the pages take.
fn postcopy_on_a_shared_slow_path(rig: &mut Rig, sockets: [(StreamId, usize); 3]) -> Duration {
    let start = rig.now;
    // Each batch has one page, which is named by the batch that first had it.
    let mut queues = BTreeMap::<StreamId, VecDeque<(BatchId, BatchId)>>::new();
    for (stream, batches) in sockets {
        queues.insert(stream, (0..batches).map(|_| rig.send(stream)).map(|it| (it, it)).collect());
    }
    let mut missing = Vec::from_iter(queues.values().flatten().map(|&(_, page)| page));
    let slow = sockets.map(|(stream, _)| stream);
    let (mut turns, mut pinged) = (slow.into_iter().cycle(), Vec::new());
    let mut unsent = VecDeque::new();
    for tick in 1..6000 {
        rig.run(10);
        let is_busy = |id: &StreamId| !queues[id].is_empty();
        let turn = (tick % 10 == 0).then(|| turns.by_ref().take(3).find(is_busy)).flatten();
        for (&id, queue) in &mut queues {
            if (turn == Some(id) || !slow.contains(&id))
                && let Some((batch, page)) = queue.pop_front()
            {
                rig.pool.on_ack(batch, rig.now);
                missing.retain(|&it| it != page);
            }
        }
        for action in std::mem::take(&mut rig.actions) {
            match action {
                Action::Ping(id) => pinged.push(id),
                Action::Retransmit(id) => {
                    let held = queues.get(&id).into_iter().flatten().map(|&(_, page)| page);
                    unsent.extend(held.filter(|it| missing.contains(it)));
                }
                _ => {}
            }
        }
        // A worker takes the carrier with the fewest batches in flight.
        while let Some(to) =
            rig.carriers(true).into_iter().min_by_key(|&it| rig.pool.batches_in_flight(it))
            && let Some(page) = unsent.pop_front()
        {
            queues.entry(to).or_default().push_back((rig.send(to), page));
        }
        // A ping waits behind what its socket holds.
        for id in pinged.extract_if(.., |id| queues.get(id).is_none_or(VecDeque::is_empty)) {
            rig.pool.on_pong(id, rig.now);
        }
        if missing.is_empty() {
            return rig.now - start;
        }
    }
    panic!("pages were still missing after a minute");
}

/// Two streams stall after 3 s. Their batches go to the idle third, since no replacement is trusted with
/// a retransmission. When that one stalls too, the second has answered its ping. It must not get them back.
#[test]
fn retransmissions_do_not_go_from_one_slow_stream_to_another_while_other_connections_idle() {
    let mut rig = Rig::with_streams(3);
    rig.pool.set_guest(Guest::Waiting);
    let sockets = [(STREAM, 80), (StreamId(3), 20), (StreamId(4), 0)];
    let took = postcopy_on_a_shared_slow_path(&mut rig, sockets);
    // Two timeouts, and time to spare.
    assert!(took < 3 * MAX_BATCH_TIMEOUT, "postcopy waited for the slow streams: {took:?}");
}

#[test]
fn a_replacement_that_was_quick_and_turns_slow_is_not_waited_for() {
    let (mut rig, replacement) = (Rig::new(), StreamId(3));
    rig.pool.set_guest(Guest::Waiting);
    rig.pool.close(STREAM, rig.now);
    rig.run(10);
    rig.deliver(replacement, 10);
    let stalls = stalls_of_a_full_socket_that_turns_slow(&mut rig, replacement);
    assert!(stalls > 0, "its socket was waited for");
}

#[test]
fn a_slow_stream_is_not_waited_for_if_only_the_urgent_connection_is_quick() {
    let mut rig = Rig::new();
    rig.pool.set_guest(Guest::Waiting);
    rig.deliver(CONTROL, 400);
    rig.deliver(URGENT, 10);
    let stalls = stalls_of_a_full_socket_that_turns_slow(&mut rig, STREAM);
    assert!(stalls > 0, "its socket was waited for");
}

#[test]
fn a_stalled_stream_stays_open_beside_its_replacements() {
    let (mut rig, [useless, good]) = (Rig::new(), [StreamId(3), StreamId(4)]);
    rig.send(STREAM);
    rig.run(400);
    assert!(rig.actions.contains(&Action::Retransmit(STREAM)));
    assert_eq!((rig.carriers(false), rig.carriers(true)), (vec![useless, URGENT], vec![URGENT]));
    rig.send(useless);
    assert_eq!(rig.carriers(false), [URGENT]);
    rig.run(600);
    let batch = rig.send(good);
    rig.pool.on_ack(batch, rig.now);
    rig.run(10);
    assert_eq!((rig.closed(), rig.carriers(true)), (vec![], vec![good]));
}

#[test]
fn a_stream_that_recovers_beside_its_replacement_adds_to_the_choice_but_not_to_the_streams_at_work()
{
    let (mut rig, replacement) = (Rig::new(), StreamId(3));
    rig.send(STREAM);
    rig.run(400);
    rig.deliver(replacement, 10);
    rig.pool.on_pong(STREAM, rig.now);
    assert_eq!(rig.carriers(false), [STREAM, replacement]);
    rig.send(replacement);
    assert_eq!(rig.carriers(false), [replacement]);
}

/// The path drops large packets on new connections. A batch of zero pages is small, and passes.
#[test]
fn replacements_that_deliver_only_small_batches_never_cost_a_connection_that_has_carried_pages() {
    let (mut rig, proven) = (Rig::new(), StreamId(3));
    rig.send(STREAM);
    rig.run(400);
    rig.pool.on_sent(proven, BatchId(u32::MAX), LARGE_FRAME_BYTES, rig.now);
    rig.pool.on_ack(BatchId(u32::MAX), rig.now);
    for replacement in (proven.0..).take(3 * MAX_CONNECTIONS).map(StreamId) {
        rig.deliver(replacement, 10);
        rig.send(replacement);
        rig.run(400);
        assert!(rig.closed().is_empty() || rig.pool.open.len() == MAX_CONNECTIONS);
    }
    assert!(rig.closed().len() > MAX_CONNECTIONS);
    assert!(rig.closed().iter().all(|&id| id > proven), "{:?}", rig.closed());
}

#[test]
fn a_stream_recovers_by_a_ping_that_went_after_its_stuck_batch_and_by_no_earlier_one() {
    let mut rig = Rig::new();
    rig.pool.ping(STREAM, Duration::ZERO, rig.now);
    rig.send(STREAM);
    rig.run(400);
    rig.pool.on_pong(STREAM, rig.now);
    assert_eq!(rig.carriers(true), [URGENT]);
    rig.pool.on_pong(STREAM, rig.now);
    assert_eq!(rig.carriers(true), [STREAM]);
}

#[test]
fn a_stream_that_is_slower_than_the_rest_is_rested_but_none_is_on_a_slow_path() {
    let (mut rig, streams) = (Rig::with_streams(3), [STREAM, StreamId(3), StreamId(4)]);
    rig.deliver(STREAM, 10);
    assert_eq!(rig.carriers(false), streams);
    rig.deliver(STREAM, 100);
    rig.run(110);
    assert_eq!(rig.carriers(false), streams[1..]);
    (0..60).for_each(|_| rig.deliver(STREAM, 100));
    assert_eq!(rig.carriers(false), streams);
}

#[test]
fn the_batch_timeout_follows_the_latest_acknowledgement() {
    let mut rig = Rig::new();
    rig.deliver(STREAM, 200);
    rig.send(STREAM);
    let stalls = [700, 200].map(|ms| {
        rig.run(ms);
        rig.actions.contains(&Action::Retransmit(STREAM))
    });
    assert_eq!(stalls, [false, true]);
}

#[test]
fn a_silent_control_connection_is_replaced_but_not_closed() {
    let mut rig = Rig::new();
    rig.answering = vec![STREAM];
    rig.run(1200);
    assert_eq!((rig.pool.control(), rig.pool.is_control_up()), (STREAM, true));
    assert!(rig.actions.contains(&Action::MoveControl(STREAM)) && rig.closed().is_empty());
}

#[test]
fn a_freeze_of_this_host_times_nothing_out() {
    let mut rig = Rig::new();
    rig.answering.clear();
    rig.send(STREAM);
    rig.run(10);
    rig.now += Duration::from_secs(5);
    rig.run(200);
    assert!(rig.pool.is_control_up() && !rig.actions.contains(&Action::Retransmit(STREAM)));
}

/// Each retransmission goes to an idle connection, as a worker would send it, and none answers.
#[test]
fn sixteen_dead_streams_are_all_tried_within_a_second() {
    let (mut rig, mut tried) = (Rig::with_streams(16), vec![STREAM]);
    rig.send(STREAM);
    for _ in 0..100 {
        rig.run(10);
        if std::mem::take(&mut rig.actions).contains(&Action::Retransmit(*tried.last().unwrap())) {
            let is_idle = |id: &StreamId| rig.pool.batches_in_flight(*id) == 0;
            if let Some(next) = rig.carriers(true).into_iter().find(is_idle) {
                rig.send(next);
                tried.push(next);
            }
        }
    }
    assert!((2..18).all(|id| tried.contains(&StreamId(id))), "{tried:?}");
}

#[test]
fn a_replacement_is_not_closed_while_tcp_is_still_delivering_its_first_batch() {
    let (mut rig, slow) = (Rig::new(), StreamId(3));
    rig.send(STREAM);
    rig.run(400);
    rig.send(slow);
    for _ in 0..100 {
        rig.pool.on_draining(slow, rig.now);
        rig.run(100);
    }
    assert_eq!(rig.closed(), []);
}

/// Stuck answers to fetches may have filled its socket, so that it would never take one.
#[test]
fn a_former_urgent_connection_that_has_gone_silent_is_not_waited_for_by_retransmissions() {
    let mut rig = Rig::new();
    rig.pool.on_urgent_stalled();
    rig.run(20);
    assert!(rig.pool.urgent != Some(URGENT) && !rig.pool.is_stalled(URGENT));
    rig.answering = vec![CONTROL];
    rig.send(STREAM);
    rig.run(2200);
    assert_eq!(rig.carriers(true), [CONTROL]);
}

#[test]
fn a_destination_that_keeps_asking_for_urgent_connections_cannot_pile_them_up() {
    let mut rig = Rig::new();
    rig.answering = vec![CONTROL];
    for _ in 0..3 * MAX_CONNECTIONS {
        rig.deliver(rig.pool.urgent.unwrap(), 0);
        rig.pool.on_urgent_stalled();
        rig.run(10);
        assert!(rig.pool.open.len() <= MAX_CONNECTIONS);
    }
    assert!(rig.closed().len() > MAX_CONNECTIONS);
    assert!(!rig.closed().iter().any(|id| [CONTROL, STREAM].contains(id)));
}

#[test]
fn after_the_pause_the_control_connection_helps_streams_that_crawl_while_it_is_much_quicker() {
    let mut rig = Rig::new();
    rig.deliver(STREAM, 250);
    assert_eq!(rig.carriers(false), [STREAM]);
    rig.pool.set_guest(Guest::Waiting);
    assert_eq!(rig.carriers(false), [STREAM, CONTROL]);
    rig.deliver(CONTROL, 10);
    assert_eq!(rig.carriers(false), [STREAM, CONTROL]);
    (0..30).for_each(|_| rig.deliver(STREAM, 250));
    rig.deliver(CONTROL, 70);
    assert!(!rig.carriers(false).contains(&CONTROL));
}

#[test]
fn while_replacements_fail_and_a_stream_delivers_they_are_tried_one_at_a_time() {
    let mut rig = Rig::with_streams(4);
    let untried = |rig: &Rig| {
        Vec::from_iter(rig.carriers(false).into_iter().filter(|&id| rig.pool.is_replacement(id)))
    };
    let deliver_for_a_while = |rig: &mut Rig| (0..60).for_each(|_| rig.deliver(STREAM, 10));
    (3..6).for_each(|stream| _ = rig.send(StreamId(stream)));
    deliver_for_a_while(&mut rig);
    assert_eq!(untried(&rig).len(), 3);
    untried(&rig).into_iter().for_each(|id| _ = rig.send(id));
    deliver_for_a_while(&mut rig);

    let batch = rig.send(untried(&rig)[0]);
    assert_eq!(rig.carriers(false), [STREAM]);
    rig.pool.on_ack(batch, rig.now);
    assert_eq!(untried(&rig).len(), 3, "one has worked");
}

#[test]
fn sixty_four_dead_streams_are_tried_as_quickly_as_sixteen() {
    let mut rig = Rig::with_streams(64);
    rig.send(STREAM);
    rig.run(310);
    for stream in 3..66 {
        rig.send(StreamId(stream));
        rig.now += Duration::from_millis(5);
        rig.pool.on_tick(Duration::ZERO, rig.now);
        let mut actions = std::iter::from_fn(|| rig.pool.poll_action());
        assert!(stream == 65 || actions.any(|it| it == Action::Retransmit(StreamId(stream))));
    }
}

#[test]
fn a_new_urgent_connection_that_has_delivered_late_outranks_the_control_connection() {
    let mut rig = Rig::new();
    rig.pool.close(URGENT, rig.now);
    rig.run(10);
    let urgent = rig.pool.urgent.unwrap();
    rig.pool.close(STREAM, rig.now);
    rig.deliver(urgent, 400);
    rig.pool.on_pong(urgent, rig.now);
    assert_eq!(rig.carriers(true), [urgent]);
}

#[test]
fn a_control_connection_on_probation_does_not_keep_retransmissions_from_other_new_connections() {
    let mut rig = Rig::new();
    [URGENT, STREAM].into_iter().for_each(|id| rig.pool.close(id, rig.now));
    rig.run(10);
    let urgent = rig.pool.urgent.unwrap();
    rig.answering = Vec::from_iter(rig.pool.bulk_streams().map(|(id, _)| id));
    rig.pool.close(CONTROL, rig.now);
    rig.run(10);
    assert_eq!(rig.pool.control(), rig.answering[0]);
    assert!(rig.carriers(true).contains(&urgent));
}

#[test]
fn an_urgent_connection_that_is_full_of_stuck_answers_is_not_waited_for_by_retransmissions() {
    let mut rig = Rig::new();
    rig.pool.set_guest(Guest::Waiting);
    rig.answering = vec![CONTROL];
    rig.send(STREAM);
    rig.run(1500);
    assert_eq!(rig.carriers(true), [CONTROL]);
}

#[test]
fn a_late_acknowledgement_lengthens_a_waiting_guests_timeout_only_while_tcp_delivers() {
    for is_delivering in [false, true] {
        let mut rig = Rig::new();
        rig.answering.push(STREAM);
        rig.deliver(STREAM, 2000);
        rig.actions.clear();
        rig.pool.set_guest(Guest::Waiting);
        rig.send(STREAM);
        rig.pool.on_urgent_stalled();
        for _ in 0..25 {
            rig.run(20);
            if is_delivering && rig.pool.is_watched(STREAM) {
                rig.pool.on_draining(STREAM, rig.now);
            }
        }
        assert_eq!(rig.actions.contains(&Action::Retransmit(STREAM)), !is_delivering);
    }
}

/// Sixteen streams share a link of so many bytes in 10 ms, for a minute. Each socket takes three frames.
/// Gives the share of the link that was used, and how many connections were replaced.
fn on_a_slow_link(bytes_per_tick: usize) -> (f64, usize) {
    const TICKS: usize = 6000;
    let mut rig = Rig::with_streams(16);
    let mut sockets = BTreeMap::<StreamId, VecDeque<(BatchId, usize)>>::new();
    let mut busy_ticks = 0;
    for _ in 0..TICKS {
        loop {
            let carriers = rig.pool.within_window(rig.carriers(false), false, 0).into_iter();
            let free = carriers.filter(|id| sockets.get(id).is_none_or(|it| it.len() < 3));
            let Some(id) = rig.pool.least_queued(free, rig.now) else { break };
            rig.last_batch.0 += 1;
            // An earlier move has left a rate that calls for the largest frames.
            let bytes = rig.pool.window().frame_bytes(1 << 20);
            rig.pool.on_sent(id, rig.last_batch, bytes, rig.now);
            sockets.entry(id).or_default().push_back((rig.last_batch, bytes));
        }
        busy_ticks += usize::from(!sockets.is_empty());
        let share = bytes_per_tick / sockets.len().max(1);
        for (&id, frames) in &mut sockets {
            frames[0].1 = frames[0].1.saturating_sub(share);
            if rig.pool.is_watched(id) {
                rig.pool.on_draining(id, rig.now);
            }
            if frames[0].1 == 0 {
                rig.pool.on_ack(frames.pop_front().unwrap().0, rig.now);
            }
            rig.pool.on_undelivered(id, frames.iter().map(|it| it.1).sum());
        }
        sockets.retain(|_, frames| !frames.is_empty());
        for id in Vec::from_iter(rig.pool.open.keys().copied()) {
            if !sockets.contains_key(&id) {
                rig.pool.on_pong(id, rig.now);
            }
        }
        rig.run(10);
    }
    (busy_ticks as f64 / TICKS as f64, (rig.pool.next_id.0 - rig.pool.first_replacement.0) as usize)
}

#[test]
fn a_link_that_is_slow_as_a_whole_is_kept_full_and_is_not_flooded_with_replacements() {
    // From 0.5 to 20 Mbit/s.
    for bytes_per_tick in [625, 1500, 6000, 25_000] {
        let (used, replaced) = on_a_slow_link(bytes_per_tick);
        assert!(used > 0.99 && replaced < 16, "{bytes_per_tick}: {used}, {replaced}");
    }
}

#[test]
fn the_window_opens_within_a_few_round_trips_and_closes_only_while_batches_wait() {
    let mut rig = Rig::new();
    for batch in (1..=8).map(BatchId) {
        rig.pool.on_sent(STREAM, batch, rig.pool.window().bytes(), rig.now);
        rig.pool.on_ack(batch, rig.now);
    }
    rig.run(5000);
    assert!(rig.pool.window().bytes() > 32 << 20);
    rig.send(STREAM);
    rig.pool.on_undelivered(STREAM, usize::MAX);
    for _ in 0..60 {
        rig.pool.on_draining(STREAM, rig.now);
        rig.run(10);
    }
    assert!(rig.pool.window().bytes() < 256 << 10);
}

#[test]
fn a_destination_that_is_slow_to_place_what_tcp_has_delivered_does_not_narrow_the_window() {
    let mut rig = Rig::new();
    let before = rig.pool.window().bytes();
    rig.pool.on_undelivered(STREAM, 0);
    (0..10).for_each(|_| rig.deliver(STREAM, 250));
    assert!(rig.pool.window().bytes() >= before);
}

#[test]
fn nor_does_one_that_keeps_closing_tcps_window() {
    let mut rig = Rig::new();
    let before = rig.pool.window().bytes();
    rig.deliver(STREAM, 250);
    rig.send(STREAM);
    for undelivered in [usize::MAX, usize::MAX, 0].repeat(3) {
        rig.pool.on_undelivered(STREAM, undelivered);
        rig.pool.on_draining(STREAM, rig.now);
        rig.run(100);
    }
    assert!(rig.pool.window().bytes() >= before);
}

#[test]
fn a_queue_that_other_traffic_keeps_on_a_fast_path_does_not_starve_the_session() {
    let mut rig = Rig::new();
    rig.answering.clear();
    rig.pool.slow_until = rig.now + SLOW_PATH_MEMORY;
    rig.pool.on_undelivered(STREAM, usize::MAX);
    for batch in (1..30).map(BatchId) {
        rig.pool.on_sent(STREAM, batch, rig.pool.window().bytes(), rig.now);
        rig.run(200);
        rig.pool.on_pong(CONTROL, rig.now);
        rig.pool.on_ack(batch, rig.now);
    }
    assert!(rig.pool.window().bytes() > 32 << 20);
}

#[test]
fn a_full_session_dials_no_stream_while_a_replacement_has_yet_to_fail() {
    let mut rig = Rig::with_streams(decant_api::Parameters::MAX_STREAMS);
    let first = Vec::from_iter(rig.pool.bulk_streams().map(|(id, _)| id));
    first.iter().for_each(|&id| rig.pool.stall(id, rig.now));
    rig.run(10);
    assert_eq!(rig.pool.open.len(), MAX_CONNECTIONS);
    let replacements = rig.pool.bulk_streams().map(|(id, _)| id).filter(|id| !first.contains(id));
    let replacements = Vec::from_iter(replacements);
    rig.answering.extend(&replacements);
    let next = rig.pool.next_id();
    replacements[1..].iter().for_each(|&id| rig.pool.stall(id, rig.now));
    rig.answering.retain(|id| !replacements[1..].contains(id));
    rig.run(1000);
    assert_eq!(rig.pool.next_id(), next, "a dial has the destination close one");
    rig.answering.retain(|&id| id != replacements[0]);
    rig.pool.stall(replacements[0], rig.now);
    rig.run(1000);
    assert!(rig.pool.next_id() > next);
}
