//! What the threads of one incoming migration share, and the two kinds that need no connection.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;
use std::time::Duration;

use crossbeam_channel::{Receiver, Sender};
use decant_protocol::frame::Header;
use decant_protocol::message::Fetch;
use decant_protocol::pages::Pages;
use decant_protocol::{CHUNK_PAGES, Span};
use parking_lot::Mutex;

use super::driver::{Inbox, Input};
use super::memory::GuestMemory;
use super::session::Session;
use super::stage::{self, Memory, Stage};
use crate::silence::{Ear, TICK};
use crate::{Move, net};

/// Threads that allocate ahead of the streams, and publish ahead of the guest.
const CHORE_THREADS: usize = 4;

/// Work that nobody waits for.
enum Chore {
    Allocate(Span),
    /// Pages that are final.
    Publish(Vec<Span>),
}

pub struct Arrival {
    pub this: Move,
    pub stage: Stage<GuestMemory>,
    pub ear: Ear,
    pub session: Mutex<Option<Arc<Session>>>,
    inbox: Inbox,
    chores: Sender<Chore>,
    closed: AtomicBool,
}

impl Arrival {
    /// Also gives its threads, which end soon after it is closed.
    pub fn start(
        this: Move,
        stage: Stage<GuestMemory>,
        inbox: Inbox,
        ear: Ear,
    ) -> (Arc<Self>, Vec<JoinHandle<()>>) {
        let (chores, queue) = crossbeam_channel::unbounded();
        let arrival = Arc::new(Self {
            this,
            stage,
            ear,
            session: None.into(),
            inbox,
            chores,
            closed: false.into(),
        });
        let work = |name, work: fn(&Self, &Receiver<Chore>) -> Result<(), decant_memory::Error>| {
            let (arrival, queue) = (arrival.clone(), queue.clone());
            crate::spawn(name, move || {
                if let Err(error) = work(&arrival, &queue) {
                    arrival.report(Input::Failed(error.into()));
                }
            })
        };
        let mut threads: Vec<_> =
            (0..CHORE_THREADS).map(|_| work("chores", Self::do_chores)).collect();
        threads.push(work("faults", |arrival, _| arrival.serve_faults()));
        (arrival, threads)
    }

    pub fn report(&self, input: Input) {
        // The driver may have finished.
        _ = self.inbox.send(input);
    }

    pub fn close(&self) {
        self.closed.store(true, Ordering::Relaxed);
    }

    pub fn is_closed(&self) -> bool {
        self.closed.load(Ordering::Relaxed)
    }

    /// Checks and places a frame of pages.
    pub fn place<'a>(&self, header: Header, body: &'a [u8]) -> Result<Pages<'a>, net::Error> {
        let pages = Pages::parse(body, header.round, self.stage.all().end)?;
        let placed = match self.stage.place(&pages) {
            Ok(placed) => placed,
            Err(stage::Error::Frame(malformed)) => return Err(malformed.into()),
            Err(stage::Error::Memory(error)) => return Err(self.fail(error)),
        };
        if self.stage.is_whole() {
            self.report(Input::Whole);
        } else if !placed.kept.is_empty() {
            _ = self.chores.send(Chore::Publish(placed.kept));
        }
        if placed.stale > 0 {
            self.this.figures(|figures| figures.stale_pages += u64::from(placed.stale));
        }
        Ok(pages)
    }

    /// Ends the attempt, and gives the error with which to end a connection.
    pub fn fail(&self, error: decant_memory::Error) -> net::Error {
        let echo = std::io::Error::other(error.to_string());
        self.report(Input::Failed(error.into()));
        echo.into()
    }

    /// The source says that these stretches hold data.
    pub fn allocate_ahead(&self, stretches: &[Span]) {
        let stretches = stretches.iter().map(|stretch| stretch.within(self.stage.all()));
        let chunks = stretches.flat_map(|stretch| stretch.split(CHUNK_PAGES));
        // An honest source names each chunk about once. The streams allocate whatever is left out.
        let room = (self.stage.all().len().div_ceil(CHUNK_PAGES) as usize)
            .saturating_sub(self.chores.len());
        chunks.take(room).for_each(|chunk| _ = self.chores.send(Chore::Allocate(chunk)));
    }

    fn do_chores(&self, queue: &Receiver<Chore>) -> Result<(), decant_memory::Error> {
        let wanted = || !self.is_closed() && !self.stage.is_whole();
        while wanted() {
            match queue.recv_timeout(TICK) {
                Ok(Chore::Allocate(chunk)) => self.stage.allocate(chunk.start)?,
                Ok(Chore::Publish(spans)) => {
                    let mut spans = spans.into_iter().take_while(|_| wanted());
                    spans.try_for_each(|span| self.stage.memory().publish(span))?;
                }
                Err(_) => {}
            }
        }
        Ok(())
    }

    fn serve_faults(&self) -> Result<(), decant_memory::Error> {
        let view = &self.stage.memory().view;
        // An earlier agent may have died with faults in hand.
        view.repeat_faults()?;
        while !self.is_closed() {
            for page in view.faults(Duration::from_millis(20))? {
                if self.stage.answer(page)? {
                    continue;
                }
                // Without a connection the thread waits, and faults again when there is one.
                let session = self.session.lock().clone();
                if let Some(urgent) = session.and_then(|session| session.urgent()) {
                    urgent.tell(&Fetch(page));
                    self.this.figures(|figures| figures.remote_faults += 1);
                }
            }
        }
        Ok(())
    }
}
