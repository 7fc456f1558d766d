//! What the [pool](crate::worker_pool)'s workers do for one move: they copy pages from guest RAM to
//! sockets. That is the work of QEMU's migration thread and its multifd threads.
//!
//! ```text
//! arm or scan chunks ─> wait for the disks ─> lease a stream ─> read once, hash, encode ─> compress ─> seal ─> write
//! ```
//!
//! One worker does all of that for a frame, so the frame stays in one core's cache, and it never
//! blocks in a write. Only as many run as it takes to keep the sockets full: a worker that finds no
//! stream with room sleeps, and one wakes another if most of them are empty, or if more cores would
//! bring a stronger [codec](super::codec_choice).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use decant_protocol::backlog::Batch;
use decant_protocol::cast::narrow;
use decant_protocol::compression::{Compressor, Level};
use decant_protocol::frame::{HEADER_BYTES, Header, Kind};
use decant_protocol::pages::{Builder, LARGE_FRAMES, MAX_DATA_PAGES, MAX_LARGE_DATA_PAGES};
use decant_protocol::{BatchId, Buffer, PAGE_BYTES, Round, delta};
use parking_lot::Mutex;

use super::buffer_pool::{BufferPool, Buffers};
use super::codec_choice::MAX_FRAME_BYTES;
use super::compression::Compression;
use super::connections::{self, Backpressure, Connections, Lease, Machine};
use super::dialer::Dialer;
use super::outbox::{Outbox, Task};
use crate::Error;
use crate::link::SocketQueues;
use crate::worker_pool::{Core, Job};
use decant_core::source::{SHORT_FRAME_BYTES, Window};
use decant_core::timeout::TICK;

const LARGE_FRAME_BYTES: usize = MAX_LARGE_DATA_PAGES as usize * PAGE_BYTES;

/// Below this many bytes a second, hashing every page takes under a tenth of a core.
const SLOW_LINK: f64 = 1.5e9;

/// This many frames that wait for the link's scheduler are enough to keep a paced link busy.
pub const MAX_WAITING_FRAMES: usize = 2;

/// This many of a move's workers may send at once even if the host is short of buffers.
const MIN_SENDERS: usize = 2;

/// What one session's workers share.
pub struct Workers {
    pub machine: Arc<Machine>,
    pub dialer: Arc<Dialer>,
    /// `None` if QEMU's own stream carries the pages. No worker then runs.
    pub outbox: Option<Arc<Outbox>>,
    pub features: BTreeSet<String>,
    span: tracing::Span,
    compression: Compression,
    is_stopped: AtomicBool,
    are_sockets_full: AtomicBool,
    buffer_pool: Arc<BufferPool>,
    /// How many workers have a frame in hand. Each looks for another task afterwards.
    senders: AtomicUsize,
    waiting_frames: AtomicUsize,
    /// The congestion window, as last read.
    window: Mutex<Window>,
    /// A moving average over recent pages, after zero pages are left out and the rest are encoded.
    wire_bytes_per_page: AtomicUsize,
}

impl Workers {
    pub fn new(
        machine: Arc<Machine>,
        dialer: Arc<Dialer>,
        outbox: Option<Arc<Outbox>>,
        features: BTreeSet<String>,
    ) -> Self {
        Self {
            span: tracing::Span::current(),
            dialer,
            outbox,
            machine,
            compression: Compression::new(&features),
            features,
            is_stopped: false.into(),
            are_sockets_full: false.into(),
            buffer_pool: BufferPool::shared(),
            senders: 0.into(),
            waiting_frames: 0.into(),
            window: Mutex::default(),
            wire_bytes_per_page: PAGE_BYTES.into(),
        }
    }

    pub fn outbox(&self) -> &Outbox {
        self.outbox.as_ref().expect("no worker runs without an outbox")
    }

    pub fn stop(&self) {
        self.is_stopped.store(true, Relaxed);
        self.outbox.iter().for_each(|outbox| outbox.seat.rouse());
    }

    /// A stream has room again. A worker that is running will find it without being told.
    pub fn wake_if_asleep(&self) {
        self.outbox.iter().for_each(|outbox| outbox.seat.wake_if_asleep());
    }

    /// A socket has drained. The workers that are compressing would find it too late to keep the link busy.
    pub fn wake_if_compressing(&self) {
        if self.is_compressing() {
            self.wake_another();
        }
    }

    /// The destination has told how many of its cores are idle.
    pub fn on_idle_cores_there(&self, cores: f64) {
        self.compression.on_idle_cores_there(cores);
    }

    /// Tells the link what the sockets hold, and works out what the destination holds.
    pub fn read_socket_queues(&self) {
        let connections = self.machine.lock();
        let (senders, in_flight) = (
            connections.senders(),
            connections.source.pool().map_or(0, |pool| pool.bytes_in_flight()),
        );
        let is_slow = connections.source.pool().is_some_and(|pool| pool.has_slow_batch());
        self.read_window(&connections);
        drop(connections);
        let readings = Vec::from_iter(
            senders
                .iter()
                .map(|(id, sender)| (*id, sender.queues(), is_slow && sender.is_peer_full())),
        );
        let (flow, mut queues) = (&self.dialer.flow, SocketQueues::default());
        let mut connections = self.machine.lock();
        for (id, reading, is_peer_full) in readings {
            let undelivered = if is_peer_full { 0 } else { reading.unacknowledged };
            connections.source.on_undelivered(id, undelivered);
            queues = queues + reading;
        }
        drop(connections);
        let relayed = connections::socket_queues(&self.dialer.relayed.senders());
        flow.on_socket_queues(queues + relayed);
        // TCP has delivered these bytes, and the destination has yet to place them. Even one that
        // keeps up holds part of a frame for each stream.
        let delivered = in_flight.saturating_sub(queues.unacknowledged);
        let queued = delivered.saturating_sub(senders.len() * self.frame_bytes() / 2);
        self.compression.set_destination_queue(flow.time_for(queued));
    }

    fn read_window(&self, connections: &Connections) {
        *self.window.lock() =
            connections.source.pool().map(|pool| pool.window()).unwrap_or_default();
    }

    /// Has the pool work for this session, until that has ended and no worker is left in it.
    pub fn run(self: &Arc<Self>) {
        self.outbox().seat.run(self.clone());
        self.set_sockets_full(false);
    }

    /// Does the next task, and says whether there was one that could be done.
    fn do_task(&self, core: &Core) -> bool {
        let frame_bytes = self.frame_bytes();
        // Batches are cut well before they are read. Where zeros give way to data, every stream takes
        // one whose pages do not shrink. On a slow link all would time out, and their copies flood it.
        // What the path bears may be an earlier move's finding, and the window is this one's.
        let bearable = self.window.lock().frame_bytes(self.dialer.flow.bearable_frame_bytes());
        let most_pages = bearable.max(frame_bytes) / PAGE_BYTES;
        let batch_pages = most_pages.min(frame_bytes / self.wire_bytes_per_page.load(Relaxed));
        match self.outbox().next_task(narrow(batch_pages.min(MAX_DATA_PAGES as usize))) {
            Some(Task::Scan(chunks)) => self.outbox().scan(&chunks),
            Some(Task::LastScan(range)) => self.outbox().last_scan(range),
            Some(Task::AwaitDisks(ticket)) => {
                self.set_sockets_full(false);
                // The runner ends a move whose disks fail.
                return core.idle(|| self.outbox().dirty_log().disks.wait(ticket, TICK)).is_ok();
            }
            Some(Task::Send { .. }) if self.has_its_share_of_buffers() => return false,
            Some(Task::Send { is_retransmission }) => {
                return self.lease_and_send(core, is_retransmission, frame_bytes);
            }
            None => {
                self.set_sockets_full(false);
                return false;
            }
        }
        true
    }

    /// A guest that waits for its pages gets as many as its workers can use.
    fn has_its_share_of_buffers(&self) -> bool {
        self.senders.load(Relaxed) >= MIN_SENDERS
            && self.buffer_pool.is_short(self.outbox().seat.supply().running)
            && self.outbox().round() != Round::FINAL
    }

    /// Leases a stream before it takes a batch, so that pages are read as late as possible, and a
    /// slow stream gets few.
    fn lease_and_send(&self, core: &Core, is_retransmission: bool, frame_bytes: usize) -> bool {
        let is_compressing = self.is_compressing();
        let mut connections = self.machine.lock();
        // The streams may be a later session's by now.
        if self.is_stopped.load(Relaxed) {
            return false;
        }
        let (lease, backpressure) =
            connections.lease(is_retransmission, is_compressing, frame_bytes, Instant::now());
        self.read_window(&connections);
        drop(connections);
        self.set_sockets_full(backpressure.is_full());
        let Some(lease) = lease else { return false };
        let may_be_large = frame_bytes == LARGE_FRAME_BYTES && lease.is_bulk && !is_compressing;
        if let Some((id, batch, has_more)) = self.outbox().take_batch(lease.stream, may_be_large) {
            if has_more && backpressure.is_starving() {
                self.wake_another();
            }
            lease.sender.limit_unsent((frame_bytes + 1).next_multiple_of(SHORT_FRAME_BYTES));
            self.senders.fetch_add(1, Relaxed);
            let mut buffers = self.buffer_pool.take();
            self.send(core, &lease, backpressure, id, &batch, &mut buffers);
            self.buffer_pool.give_back(buffers);
            self.senders.fetch_sub(1, Relaxed);
        }
        let has_room = lease.sender.has_room();
        self.machine.lock().release(&lease, has_room);
        true
    }

    fn send(
        &self,
        core: &Core,
        lease: &Lease,
        backpressure: Backpressure,
        id: BatchId,
        batch: &Batch,
        buffers: &mut Buffers,
    ) {
        let (Dialer { this, flow, .. }, Buffers { builder, compressor }) = (&*self.dialer, buffers);
        if !self.read_patiently(batch, builder) {
            return;
        }
        let plain = builder.finish();
        // On any other connection, the answer to a fault could wait for a frame to be decompressed.
        let codec = lease.is_bulk.then(|| self.choose_codec(backpressure, plain)).flatten();
        let codec = codec.filter(|_| batch.data_pages() <= MAX_DATA_PAGES);
        let compressed =
            codec.and_then(|it| Some((it.codec().kind(), self.compress(it, plain, compressor)?)));
        let (kind, body) = compressed.unwrap_or((Kind::Pages, plain));
        let bytes = HEADER_BYTES + body.len();
        self.on_encoded(batch, body.len());
        {
            static N: [[AtomicUsize; 3]; 8] = [const { [const { AtomicUsize::new(0) }; 3] }; 8];
            static ALL: AtomicUsize = AtomicUsize::new(0);
            let at = Level::all().position(|it| Some(it) == codec).map_or(0, |it| it + 1);
            for (n, v) in N[at].iter().zip([1, batch.data_pages() as usize, body.len() >> 12]) { n.fetch_add(v, Relaxed); }
            if ALL.fetch_add(1, Relaxed) % 500 == 0 { tracing::info!("FRAMES {N:?}"); }
        }
        // Skip the pacer for a clean list, which is small and which the guest waits for.
        if batch.data_pages() > 0 {
            flow.await_turn(bytes, |wait| {
                self.waiting_frames.fetch_add(1, Relaxed);
                core.idle(wait);
                self.waiting_frames.fetch_sub(1, Relaxed);
            });
        }
        if !self.machine.lock().begin_write(lease, id, bytes) {
            return self.outbox().retransmit(|stream| stream == lease.stream);
        }
        let header = Header { kind, label: this.label(), round: batch.round, batch: id };
        // A failed write closes the connection, which the session's poller then sees.
        this.count_sent(lease.sender.frame(header, body).unwrap_or(0));
    }

    fn is_compressing(&self) -> bool {
        self.compression.is_compressing()
    }

    fn choose_codec(&self, sockets: Backpressure, plain: &[u8]) -> Option<Level> {
        let (flow, seat) = (&self.dialer.flow, &self.outbox().seat);
        let (codec, wants_worker) =
            self.compression.choose(plain, sockets, self.frame_bytes(), flow, seat);
        if wants_worker {
            self.wake_another();
        }
        codec
    }

    fn compress<'b>(
        &self,
        level: Level,
        plain: &[u8],
        compressor: &'b mut Compressor,
    ) -> Option<&'b mut Buffer> {
        let body = compressor.compress(level, plain);
        let saved_bytes = body.as_ref().map_or(0, |body| plain.len() - body.len());
        self.dialer.this.count_compressed(saved_bytes);
        body
    }

    /// Reads a batch, and returns whether it may be sent. During the read the guest may have been
    /// resumed, or its RAM file truncated or emptied.
    pub fn read_pages(&self, batch: &Batch, body: &mut Builder) -> Result<bool, Error> {
        let Dialer { this, deltas, flow, .. } = &*self.dialer;
        let is_encoded = self.features.contains(delta::FEATURE)
            && deltas.is_wanted(batch, || flow.rate().is_some_and(|rate| rate < SLOW_LINK));
        let read = self.outbox().read(batch, body, is_encoded.then_some(deltas));
        let is_over = this.is_released() || self.outbox().is_closed();
        // This agent may have stood still since the pause, and not know yet what its guard has done.
        let is_taken_back =
            batch.round == Round::FINAL && self.outbox().reader.is_taken_back(this.attempt().epoch);
        if is_over || is_taken_back || self.outbox().reader.check().is_err() {
            Ok(false)
        } else {
            read.inspect(|()| this.count_pages(body)).map(|()| true)
        }
    }

    /// Before the commit the runner ends a move whose read has failed. After it that would cost the
    /// VM, so the read is repeated up to the postcopy timeout, while other workers send other pages.
    fn read_patiently(&self, batch: &Batch, body: &mut Builder) -> bool {
        loop {
            let error = match self.read_pages(batch, body) {
                Ok(may_send) => return may_send,
                Err(error) => error,
            };
            let timeout = self.dialer.this.parameters().postcopy_timeout_ms;
            self.outbox().reader.on_failed_read(&error, timeout.map(Duration::from_millis));
            if self.is_stopped.load(Relaxed) {
                return false;
            }
            std::thread::sleep(TICK);
        }
    }

    fn on_encoded(&self, batch: &Batch, bytes: usize) {
        self.outbox().count_encoded(batch, bytes);
        if let Some(per_page) = bytes.checked_div(batch.data_pages() as usize) {
            // A race between two workers only loses a sample.
            let smoothed = (7 * self.wire_bytes_per_page.load(Relaxed) + per_page) / 8;
            self.wire_bytes_per_page.store(smoothed.clamp(1, PAGE_BYTES), Relaxed);
        }
    }

    fn frame_bytes(&self) -> usize {
        let is_forced = self.dialer.host.forces_large_frames.load(Relaxed);
        let bytes = self.window.lock().frame_bytes(self.dialer.flow.frame_bytes().max(1024 * crate::cpus::x("frame", 0.0) as usize));
        match if is_forced { LARGE_FRAME_BYTES } else { bytes } {
            LARGE_FRAME_BYTES.. if self.features.contains(LARGE_FRAMES) => LARGE_FRAME_BYTES,
            bytes => bytes.min(MAX_FRAME_BYTES),
        }
    }

    /// Another worker is of no use while a frame waits for the link's scheduler.
    fn wake_another(&self) {
        if self.waiting_frames.load(Relaxed) == 0 {
            self.outbox().seat.wake_one();
        }
    }

    fn set_sockets_full(&self, are_full: bool) {
        if self.are_sockets_full.load(Relaxed) != are_full {
            // Take the lock, so that the scheduler sees two workers' changes in order.
            let _order = self.machine.lock();
            self.are_sockets_full.store(are_full, Relaxed);
            self.dialer.flow.set_sockets_full(are_full);
        }
    }
}

impl Job for Workers {
    fn work(&self, core: &Core) -> bool {
        let _span = self.span.enter();
        self.waiting_frames.load(Relaxed) < MAX_WAITING_FRAMES && self.do_task(core)
            || self.outbox().scan_while_link_is_full()
    }

    fn is_stopped(&self) -> bool {
        self.is_stopped.load(Relaxed)
    }
}
