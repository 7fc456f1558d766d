//! The thread that serves the guest's page faults from its userfaultfd, the background jobs, and the
//! state that an incoming migration's threads share.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender};
use decant_core::destination::{ConnectionId, Input};
use decant_core::timeout::TICK;
use decant_protocol::compression::Decompressor;
use decant_protocol::delta::Hasher;
use decant_protocol::message::MAX_SAMPLE_PAGES;
use decant_protocol::pages::{Fill, Pages};
use decant_protocol::{CHUNK_PAGES, Page, Round, Span};
use decant_threads::{NoThread, Reserved};
use parking_lot::Mutex;

use super::fetches::Fetches;
use super::latency::Waits;
use super::load::Load;
use super::machine::Machine;
use super::memory::GuestMemory;
use super::prealloc::Prealloc;
use super::stage::{self, Publish, Stage};
use crate::cpus::IdleMeter;
use crate::{Guest, Move, priority, sample};

/// Threads that allocate memory before pages arrive, and map final pages before the guest faults on
/// them.
const JOB_THREADS: usize = 4;

/// For this long after the pause, only pages that the guest faults on are published. Most postcopies
/// end sooner, and one `UFFDIO_CONTINUE` for each scattered page would make them up to three times as long.
const PUBLISH_AHEAD_AFTER: Duration = Duration::from_millis(60);

/// Background work. If a job is dropped, a frame or a fault does it on demand.
enum Job {
    /// Allocate the chunk that holds this page.
    Allocate(Page),
    /// Map into the guest the final pages of the chunk that holds this page.
    Publish(Page),
}

/// A queue of jobs, with both its ends.
type Queue = (Sender<Job>, Receiver<Job>);

/// The fault and job threads, before they have work.
pub struct Threads {
    jobs: Vec<Reserved>,
    faults: Reserved,
}

impl Threads {
    pub fn reserve() -> Result<Self, NoThread> {
        let jobs = (0..JOB_THREADS).map(|_| Reserved::new("jobs")).collect::<Result<_, _>>()?;
        Ok(Self { jobs, faults: Reserved::new("faults")? })
    }
}

pub struct Arrival {
    pub this: Move,
    pub machine: Arc<Machine>,
    pub stage: Stage<GuestMemory>,
    pub waits: Mutex<Waits>,
    /// Those that are idle. Streams share them, so that few are needed and those stay in cache.
    pub decompressors: Mutex<Vec<Decompressor>>,
    /// Made with the first frame of Zstandard, which alone takes more time to decode than it saves.
    pub idle_meter: OnceLock<Mutex<IdleMeter>>,
    pub load: Arc<Mutex<Load>>,
    fetches: Mutex<Fetches>,
    guest: Guest,
    /// Jobs for chunks that the guest is likely to touch soon. They run before those in `later`.
    soon: Queue,
    later: Queue,
    prealloc: Mutex<Prealloc>,
    /// When the device state arrived, which is just after the source paused the guest.
    paused_at: OnceLock<Instant>,
    closed: AtomicBool,
}

impl Arrival {
    /// Starts the fault and job threads, which end soon after [`Self::close`].
    pub fn start(
        Threads { jobs, faults }: Threads,
        this: Move,
        machine: Arc<Machine>,
        guest: Guest,
        stage: Stage<GuestMemory>,
    ) -> (Arc<Self>, Vec<JoinHandle<()>>) {
        let (soon, later) = (crossbeam_channel::unbounded(), crossbeam_channel::unbounded());
        let arrival = Arc::new(Self {
            this,
            machine,
            stage,
            waits: Waits::new().into(),
            load: Arc::default(),
            fetches: Mutex::default(),
            guest,
            decompressors: Mutex::default(),
            idle_meter: OnceLock::new(),
            soon,
            later,
            prealloc: Mutex::default(),
            paused_at: OnceLock::new(),
            closed: false.into(),
        });
        let work = |thread: Reserved, work: fn(&Self) -> Result<(), decant_memory::Error>| {
            let arrival = arrival.clone();
            thread.run(move || {
                if let Err(error) = work(&arrival) {
                    arrival.fail(error);
                }
            })
        };
        let mut threads: Vec<_> = jobs.into_iter().map(|it| work(it, Self::run_jobs)).collect();
        threads.push(work(faults, Self::serve_faults));
        (arrival, threads)
    }

    pub fn fail(&self, error: decant_memory::Error) {
        if matches!(error, decant_memory::Error::Exited) && self.load.lock().takes_exit() {
            return;
        }
        self.machine.handle(Input::Failed(self.guest.cause_of(error.into())));
    }

    pub fn report_if_whole(&self) {
        if self.stage.is_whole() {
            self.machine.with(|destination| destination.handle(Input::Whole, Instant::now()));
        }
    }

    /// The checksums of staged pages, or none if the question makes no sense.
    pub fn checksums(&self, pages: &[Page]) -> Result<Vec<u32>, decant_memory::Error> {
        let is_sound = pages.len() <= MAX_SAMPLE_PAGES
            && pages.iter().all(|&page| page < self.stage.all().end)
            && self.paused_at.get().is_none();
        sample::checksums(&self.stage.memory().ram, if is_sound { pages } else { &[] })
    }

    /// The source has paused the guest.
    pub fn on_paused(&self) {
        self.paused_at.get_or_init(Instant::now);
    }

    /// Every page is right, so the guest may see them all, without their being published one by one.
    pub fn reveal_all(&self) {
        let GuestMemory { ram, view, .. } = self.stage.memory();
        if let Err(error) = ram.check().and_then(|()| view.reveal_all()) {
            return self.fail(error);
        }
        self.waits.lock().end_where(|_| true, Instant::now());
        self.machine.handle(Input::Revealed);
    }

    pub fn close(&self) {
        self.closed.store(true, Ordering::Relaxed);
    }

    pub fn is_closed(&self) -> bool {
        self.closed.load(Ordering::Relaxed)
    }

    /// Stores a frame of pages that came on connection `id`. Returns the pages whose deltas were refused.
    pub fn place(
        &self,
        id: ConnectionId,
        pages: &Pages,
        hasher: Option<&Hasher>,
    ) -> Result<Vec<Page>, stage::Error> {
        let is_full = |error: &_| matches!(error, stage::Error::Memory(error) if is_full(error));
        let publish = if self.publishes_ahead() { Publish::Now } else { Publish::Later };
        let placed =
            self.with_room(Some(id), is_full, || self.stage.place(pages, hasher, publish))?;
        self.stage.memory().ram.check()?;
        if pages.round() == Round::FINAL && placed.kept.is_empty() {
            self.end_waits();
        }
        if let Some((first, _)) = pages.runs().next() {
            let missing = self.stage.missing();
            self.machine.with(|it| it.on_pages(first.span.start, missing, Instant::now()));
        }
        let data = pages.runs().filter(|(run, _)| matches!(run.fill, Fill::Data | Fill::Delta));
        self.keep_ahead(data.map(|(run, _)| run.span.len()).sum());
        for spans in placed.kept.chunk_by(|a, b| a.chunk() == b.chunk()) {
            // A chunk that is only partly clean is one that the guest has been writing, and will
            // touch soon.
            let queue = if spans[0].len() < CHUNK_PAGES { &self.soon } else { &self.later };
            self.enqueue(queue, Job::Publish(spans[0].start));
        }
        if placed.stale > 0 || !placed.refused.is_empty() {
            self.this.stats(|stats| {
                stats.stale_pages += u64::from(placed.stale);
                stats.refused_deltas += placed.refused.len() as u64;
            });
        }
        Ok(placed.refused)
    }

    fn publishes_ahead(&self) -> bool {
        self.paused_at.get().is_none_or(|at| at.elapsed() > PUBLISH_AHEAD_AFTER)
    }

    /// Wakes every thread that waits for a page (`UFFDIO_WAKE`), so that it faults again.
    pub fn repeat_faults(&self) {
        self.fetches.lock().reset();
        if let Err(error) = self.stage.memory().view.repeat_faults() {
            self.fail(error);
        }
    }

    /// Starts to preallocate `ranges`, which the source says are not holes.
    pub fn allocate_ahead(&self, ranges: &[Span]) {
        *self.prealloc.lock() = Prealloc::new(ranges, self.stage.all());
        self.keep_ahead(0);
    }

    fn keep_ahead(&self, arrived: u32) {
        self.prealloc
            .lock()
            .advance(arrived)
            .for_each(|page| self.enqueue(&self.later, Job::Allocate(page)));
    }

    /// Queues a job, or drops it if the queue has two for every chunk already. The page is then
    /// allocated or published on demand.
    fn enqueue(&self, (queue, _): &Queue, job: Job) {
        if queue.len() < 2 * self.stage.all().len().div_ceil(CHUNK_PAGES) as usize {
            _ = queue.send(job);
        }
    }

    /// A fetch of `page` has been answered. Returns what else its thread needs fetched.
    pub fn on_fetched(
        &self,
        id: ConnectionId,
        page: Page,
    ) -> Result<Vec<Page>, decant_memory::Error> {
        let (granule, missing) = self.stage.memory().awaited(page);
        let next = self.fetches.lock().on_answer(page, granule, &missing);
        if missing.is_empty() {
            self.answer(Some(id), page)?;
        }
        Ok(next)
    }

    /// Resolves a page fault locally, if the page is final. The rest of its chunk is then published
    /// in the background.
    fn answer(&self, id: Option<ConnectionId>, page: Page) -> Result<(), decant_memory::Error> {
        if self.with_room(id, is_full, || self.stage.answer(page))? {
            self.waits.lock().end(page, Instant::now());
            if self.stage.has_hidden(page) {
                self.enqueue(&self.soon, Job::Publish(page));
            }
        }
        Ok(())
    }

    /// Ends the latency measurement of each fault whose page is now final, whichever connection
    /// brought the page.
    fn end_waits(&self) {
        let is_final = |page| !self.stage.memory().finals.runs(Span::page(page)).is_empty();
        self.waits.lock().end_where(is_final, Instant::now());
    }

    /// Repeats `work` while the tmpfs is full. The state machine decides for how long. A connection's
    /// thread also gives up once that is closed: what it had in hand comes again on another.
    fn with_room<T, E>(
        &self,
        id: Option<ConnectionId>,
        is_full: impl Fn(&E) -> bool,
        work: impl Fn() -> Result<T, E>,
    ) -> Result<T, E> {
        let is_wanted = || !self.is_closed() && id.is_none_or(|id| self.machine.is_open(id));
        let mut result = work();
        while result.as_ref().is_err_and(&is_full) && is_wanted() {
            let cause = crate::Error::from(decant_memory::Error::Full).into();
            self.machine.with(|it| it.on_out_of_memory(cause, Instant::now()));
            std::thread::sleep(TICK);
            result = work();
        }
        result
    }

    /// Whether the fault and job threads still have work. They have none once every page is final.
    fn is_needed(&self) -> bool {
        !self.is_closed() && !self.stage.is_whole()
    }

    fn run_jobs(&self) -> Result<(), decant_memory::Error> {
        while self.is_needed() {
            let job = crossbeam_channel::select_biased! {
                recv(self.soon.1) -> job => job,
                recv(self.later.1) -> job => job,
                default(TICK) => continue,
            };
            match job.expect("the arrival holds both ends") {
                Job::Allocate(page) => {
                    self.with_room(None, is_full, || self.stage.allocate(page))?
                }
                Job::Publish(page) => {
                    while !self.publishes_ahead() {
                        std::thread::sleep(PUBLISH_AHEAD_AFTER / 20);
                        if !self.is_needed() {
                            return Ok(());
                        }
                    }
                    self.stage.publish_rest(page)?;
                    self.end_waits();
                }
            }
        }
        Ok(())
    }

    /// Serves the guest's page faults in postcopy: reads them from the userfaultfd, and sends the
    /// source a page request (a *fetch*) for what has not arrived.
    fn serve_faults(&self) -> Result<(), decant_memory::Error> {
        let view = &self.stage.memory().view;
        priority::raise();
        // An earlier agent may have read faults from the userfaultfd, and died before it resolved
        // them.
        view.repeat_faults()?;
        let (busy_poll, mut last_fault) = (priority::BusyPoll::default(), Instant::now());
        while self.is_needed() {
            let faults = view.faults(if last_fault.elapsed() < busy_poll.limit() {
                Duration::ZERO
            } else {
                TICK
            })?;
            if faults.is_empty() {
                std::thread::yield_now();
            } else {
                busy_poll.on_waited(std::mem::replace(&mut last_fault, Instant::now()).elapsed());
            }
            for page in faults {
                let (granule, missing) = self.stage.memory().awaited(page);
                let Some(last) = missing.last().map(|span| span.end - 1) else {
                    self.answer(None, page)?;
                    continue;
                };
                self.waits.lock().begin(last, Instant::now());
                // A guest with pages of 1 GiB finishes in precopy, so the push is bringing what is missing.
                // Fetches would ask for the clean pages too, which their list has yet to make final.
                if granule.len() > CHUNK_PAGES {
                    continue;
                }
                let fetches = self.fetches.lock().on_fault(granule, &missing);
                // With no session the faulting thread waits. A new session wakes it, and it faults
                // again.
                if !fetches.is_empty() && fetches.iter().all(|&page| self.machine.fetch(page)) {
                    self.this.stats(|stats| stats.remote_faults += 1);
                }
            }
        }
        Ok(())
    }
}

fn is_full(error: &decant_memory::Error) -> bool {
    matches!(error, decant_memory::Error::Full)
}
