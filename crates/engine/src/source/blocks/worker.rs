//! What the [pool](crate::worker_pool)'s workers do for one session of a flow of blocks. They are woken
//! and put to sleep as [a move's](crate::source::worker) are.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use decant_core::source::SHORT_FRAME_BYTES;
use decant_protocol::blocks::backlog::{Backlog, Sent, Task, Work};
use decant_protocol::cast::narrow;
use decant_protocol::frame::{HEADER_BYTES, Header, Kind};
use decant_protocol::pages::{Builder, Fill, Run, is_zero};
use decant_protocol::{PAGE_BYTES, Round};
use decant_sabotage::Sabotage;
use parking_lot::Mutex;

use super::flow::BlockFlow;
use super::request_size::RequestSize;
use crate::intake::read_spans;
use crate::net::{Poller, Sender};
use crate::source::buffer_pool::{BufferPool, Buffers};
use crate::source::codec_choice::MAX_FRAME_BYTES;
use crate::source::compression::Compression;
use crate::source::connections::{Backpressure, MAX_LEASES};
use crate::source::worker::MAX_WAITING_FRAMES;
use crate::worker_pool::{Core, Job, Rank, Seat};

pub struct Workers {
    pub flow: Arc<BlockFlow>,
    pub seat: Seat,
    /// What the session's own thread waits on.
    pub poller: Poller,
    pub senders: Vec<Sender>,
    pub compression: Compression,
    pub request_size: RequestSize,
    pub state: Mutex<State>,
    span: tracing::Span,
    buffer_pool: Arc<BufferPool>,
    waiting_frames: AtomicUsize,
    readers: AtomicUsize,
    /// A moving average over recent blocks, after some are left out and the rest are encoded.
    wire_bytes_per_block: AtomicUsize,
}

pub struct State {
    pub backlog: Backlog,
    /// One for each of the senders.
    pub streams: Vec<Stream>,
    pub is_stopped: bool,
    /// A copy ahead sends nothing while its destination takes moves.
    pub is_yielding: bool,
    pub read_error: Option<io::Error>,
}

#[derive(Clone, Copy)]
pub struct Stream {
    /// Whether the socket would take a whole frame. A write clears this, and `epoll` or the worker sets it.
    pub has_room: bool,
    /// Of its frames that are not acknowledged.
    pub bytes_in_flight: usize,
    leases: usize,
}

impl State {
    pub fn backpressure(&self, most_leases: usize) -> Backpressure {
        let count = |is: &dyn Fn(&Stream) -> bool| self.streams.iter().filter(|it| is(it)).count();
        Backpressure {
            streams: self.streams.len(),
            full: count(&|it| !it.has_room && it.leases == 0),
            free: count(&|it| it.has_room && it.leases == 0),
            has_more: count(&|it| it.has_room && it.leases < most_leases) > 0,
        }
    }

    pub fn has_task(&self) -> bool {
        self.backlog.has_task() && !self.is_stopped && !self.is_yielding
    }

    /// Leases the stream that has least in flight, among those with room and the fewest workers.
    fn lease(&mut self, most_leases: usize) -> Option<usize> {
        let usable = (self.streams.iter_mut().enumerate())
            .filter(|(_, stream)| stream.has_room && stream.leases < most_leases);
        let (index, stream) = usable.min_by_key(|(_, it)| (it.leases, it.bytes_in_flight))?;
        stream.leases += 1;
        Some(index)
    }
}

impl Workers {
    pub fn new(
        flow: Arc<BlockFlow>,
        backlog: Backlog,
        poller: Poller,
        senders: Vec<Sender>,
        features: &BTreeSet<String>,
    ) -> Self {
        let streams = vec![Stream { has_room: true, bytes_in_flight: 0, leases: 0 }; senders.len()];
        let state =
            State { backlog, streams, is_stopped: false, is_yielding: false, read_error: None };
        Self {
            seat: flow.host.workers.seat_of(if flow.route.is_background {
                Rank::Ahead
            } else {
                Rank::Copying
            }),
            flow,
            poller,
            senders,
            compression: Compression::new(features),
            request_size: RequestSize::new(),
            state: state.into(),
            span: tracing::Span::current(),
            buffer_pool: BufferPool::shared(),
            waiting_frames: 0.into(),
            readers: 0.into(),
            wire_bytes_per_block: PAGE_BYTES.into(),
        }
    }

    pub fn frame_bytes(&self) -> usize {
        self.flow.link.frame_bytes().clamp(self.request_size.bytes(), MAX_FRAME_BYTES)
    }

    /// How many blocks are likely to fill a frame.
    pub fn batch_blocks(&self) -> u32 {
        narrow(self.frame_bytes() / self.wire_bytes_per_block.load(Relaxed))
    }

    /// Whether a worker waits for a disk.
    pub fn is_reading(&self) -> bool {
        self.readers.load(Relaxed) > 0
    }

    /// Another worker is of no use while a frame waits for the link's scheduler.
    pub fn wake_another(&self) {
        if self.waiting_frames.load(Relaxed) == 0 {
            self.seat.wake_one();
        }
    }

    fn lease_and_send(&self, core: &Core) -> Option<()> {
        // Workers that compress spend little of their time on writing, so they may share a stream.
        let most_leases = if self.compression.is_compressing() { MAX_LEASES } else { 1 };
        let mut state = self.state.lock();
        let stream = state.has_task().then(|| state.lease(most_leases))??;
        let task = state.backlog.take(self.batch_blocks()).expect("it has one");
        let (sockets, has_more) = (state.backpressure(most_leases), state.has_task());
        drop(state);
        // Each worker is one request to the disk.
        if has_more && (sockets.is_starving() || sockets.free > 0 && self.request_size.is_largest())
        {
            self.wake_another();
        }
        let mut buffers = self.buffer_pool.take();
        let sent = self.send(core, stream, sockets, &task, &mut buffers);
        self.buffer_pool.give_back(buffers);

        let has_room = self.senders[stream].has_room();
        let mut state = self.state.lock();
        state.streams[stream].leases -= 1;
        state.streams[stream].has_room |= has_room;
        state.read_error = state.read_error.take().or(sent.err());
        if state.read_error.is_some() || state.backlog.is_empty() {
            self.poller.wake();
        }
        Some(())
    }

    fn send(
        &self,
        core: &Core,
        stream: usize,
        sockets: Backpressure,
        task: &Task,
        Buffers { builder, compressor }: &mut Buffers,
    ) -> io::Result<()> {
        let (flow, sender, frame_bytes) = (&self.flow, &self.senders[stream], self.frame_bytes());
        // A slow disk must not keep cores from the moves.
        self.readers.fetch_add(1, Relaxed);
        let matched = core.idle(|| self.read(task, builder));
        self.readers.fetch_sub(1, Relaxed);
        let matched = matched?;
        if builder.is_empty() {
            self.on_encoded(task, 0);
            let mut state = self.state.lock();
            if !state.is_stopped {
                state.backlog.on_needless(task.id);
                flow.count_settled(&task.batch, matched);
            }
            return Ok(());
        }
        let plain = builder.finish();
        task.batch.origin.append_to(plain);
        let (level, wants_worker) =
            self.compression.choose(plain, sockets, frame_bytes, &flow.link, &self.seat);
        if wants_worker {
            self.wake_another();
        }
        let compressed =
            level.and_then(|it| Some((it.codec().kind(), compressor.compress(it, plain)?)));
        let (kind, body) = compressed.unwrap_or((Kind::Pages, plain));
        let bytes = HEADER_BYTES + body.len();
        self.on_encoded(task, bytes);
        flow.link.await_turn(bytes, |wait| {
            self.waiting_frames.fetch_add(1, Relaxed);
            core.idle(wait);
            self.waiting_frames.fetch_sub(1, Relaxed);
        });
        {
            let State { backlog, streams, .. } = &mut *self.state.lock();
            backlog.on_sent(task.id, Sent { stream, bytes, matched });
            streams[stream].has_room = false;
            streams[stream].bytes_in_flight += bytes;
        }
        sender.limit_unsent((frame_bytes + 1).next_multiple_of(SHORT_FRAME_BYTES));
        let header = Header { kind, label: sender.label(), round: Round::FIRST, batch: task.id };
        // A failed write closes the connection, which the session's poller then sees.
        flow.count_wire_bytes(sender.frame(header, body).unwrap_or(0));
        Ok(())
    }

    /// Builds a task's body. Gives the number of blocks that the copy has already.
    fn read(&self, Task { batch, digests, .. }: &Task, body: &mut Builder) -> io::Result<u32> {
        let disk = &*self.flow.disks[usize::from(batch.origin.disk)];
        let (mut digests, mut matched) = (digests.iter(), 0);
        body.clear();
        if batch.work == Work::Mark {
            batch.spans.iter().for_each(|&span| body.mark(Run { span, fill: Fill::Zero }));
            return Ok(0);
        }
        read_spans(disk, batch.origin, &batch.spans, body.load(batch.blocks()))?;
        let omits_zeros = batch.work == Work::SendData || Sabotage::StaleBlocksKept.is_on();
        for page in batch.spans.iter().flat_map(|span| span.pages()) {
            let block = body.next_loaded();
            let is_there = digests
                .next()
                .is_some_and(|&digest| digest == self.flow.hasher.hash(block).digest());
            matched += u32::from(is_there);
            match is_there || omits_zeros && is_zero(block) {
                true => body.skip_loaded(),
                false => body.add_loaded(page, true, |_| None),
            }
        }
        Ok(matched)
    }

    fn on_encoded(&self, task: &Task, bytes: usize) {
        // A race between two workers only loses a sample.
        let per_block = bytes / task.batch.blocks() as usize;
        let smoothed = (7 * self.wire_bytes_per_block.load(Relaxed) + per_block) / 8;
        self.wire_bytes_per_block.store(smoothed.clamp(1, PAGE_BYTES), Relaxed);
    }
}

impl Job for Workers {
    fn work(&self, core: &Core) -> bool {
        let _span = self.span.enter();
        self.waiting_frames.load(Relaxed) < MAX_WAITING_FRAMES
            && self.lease_and_send(core).is_some()
    }

    fn is_stopped(&self) -> bool {
        self.state.lock().is_stopped
    }
}
