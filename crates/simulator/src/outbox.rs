//! The source's page path, without its threads: rounds of scans around the real [`Backlog`].

use decant_protocol::backlog::{Backlog, Batch};
use decant_protocol::pages::{Fill, Run};
use decant_protocol::{BatchId, Page, PageSet, Round, Span};

use crate::event::Frame;

pub struct Outbox {
    pub backlog: Backlog,
    mode: Mode,
    batch_pages: u32,
    /// Whether its agent ran precopy, and so knows which pages are clean.
    has_precopied: bool,
}

enum Mode {
    /// Precopy has not had its turn.
    Queued,
    /// What this round has yet to scan, last first, and how many rounds follow.
    Precopy(Vec<Span>, u8),
    /// What the last scan has yet to cover, and where the push goes on once it has begun.
    Frozen(Vec<Span>, Option<Page>),
    Closed,
}

impl Outbox {
    pub fn new(pages: u32, batch_pages: u32) -> Self {
        let mut backlog = Backlog::new(PageSet::empty(pages));
        backlog.limit_batches(batch_pages);
        Self { backlog, mode: Mode::Queued, batch_pages, has_precopied: true }
    }

    /// The outbox of a guest that an earlier agent paused.
    pub fn frozen(pages: u32, batch_pages: u32) -> Self {
        let mut this = Self { has_precopied: false, ..Self::new(pages, batch_pages) };
        this.freeze();
        this.push_missing();
        this
    }

    pub fn start(&mut self, rounds: u8) {
        if matches!(self.mode, Mode::Queued) {
            self.mode = Mode::Precopy(self.plan(), rounds - 1);
        }
    }

    fn plan(&self) -> Vec<Span> {
        self.backlog.pending().bounds().split(2 * self.batch_pages).collect()
    }

    /// Scans and sends nothing more than is queued already.
    pub fn cut_short(&mut self) {
        if let Mode::Precopy(..) = self.mode {
            self.mode = Mode::Precopy(Vec::new(), 0);
        }
    }

    pub fn is_converged(&self) -> bool {
        matches!(&self.mode, Mode::Precopy(plan, 0) if plan.is_empty())
            && self.backlog.peek().is_none()
            && !self.backlog.has_unacknowledged()
    }

    pub fn is_scanning(&self) -> bool {
        matches!(&self.mode, Mode::Precopy(plan, rounds) if !plan.is_empty() || *rounds > 0)
    }

    pub fn freeze(&mut self) {
        if !self.is_closed() {
            self.mode = Mode::Frozen(self.backlog.pause(), None);
        }
    }

    pub fn push_missing(&mut self) {
        if let Mode::Frozen(_, cursor) = &mut self.mode {
            cursor.get_or_insert(0);
        }
    }

    pub fn resume_from(&mut self, finals: &PageSet, takes_clean_lists: bool) {
        if takes_clean_lists && self.has_precopied {
            return;
        }
        if let Mode::Frozen(unscanned, _) = &mut self.mode {
            unscanned.clear();
            self.backlog = Backlog::missing(finals, PageSet::empty(finals.bounds().end));
            self.backlog.limit_batches(self.batch_pages);
        }
    }

    pub fn close(&mut self) {
        self.mode = Mode::Closed;
    }

    pub fn is_closed(&self) -> bool {
        matches!(self.mode, Mode::Closed)
    }

    /// Scans until a batch is ready, if one can be. `dirty` is the kernel's log, while there is one.
    pub fn prepare(&mut self, dirty: &mut Option<PageSet>, may_scan: bool) -> Option<&Batch> {
        while self.backlog.peek().is_none() {
            let next_plan = self.is_scanning().then(|| self.plan());
            match &mut self.mode {
                Mode::Precopy(plan, rounds) if may_scan && next_plan.is_some() => {
                    let Some(chunk) = plan.pop() else {
                        (*plan, *rounds) = (next_plan?, *rounds - 1);
                        self.backlog.next_round();
                        continue;
                    };
                    let dirty = dirty.as_mut().expect("precopy has its dirty log");
                    dirty.runs(chunk).for_each(|span| self.backlog.mark_dirty(span));
                    dirty.remove(chunk);
                    self.backlog.cut(chunk);
                }
                Mode::Frozen(unscanned, Some(cursor)) => match (unscanned.pop(), &dirty) {
                    (Some(range), Some(dirty)) => {
                        self.backlog.finalize_range(range, &Vec::from_iter(dirty.runs(range)))
                    }
                    (Some(range), None) => self.backlog.finalize_range(range, &[range]),
                    (None, _) if self.backlog.pending().is_empty() => return None,
                    (None, _) => self.backlog.cut_from(cursor),
                },
                _ => return None,
            }
        }
        let is_due = !matches!(self.mode, Mode::Closed | Mode::Frozen(_, None));
        self.backlog.peek().filter(|_| is_due)
    }

    /// The answer to a fetch. There is none before the pause.
    pub fn fetch(&mut self, page: Page, is_in_doubt: bool, ram: &[u32]) -> Option<Frame> {
        let Mode::Frozen(_, cursor) = &mut self.mode else { return None };
        *cursor = cursor.and(Some(page));
        match is_in_doubt {
            true => self.backlog.fetched_in_doubt(Span::page(page)),
            false => self.backlog.fetched(Span::page(page)),
        }
        let mut batch = Batch::empty(Round::FINAL);
        batch.runs.push(Run { span: Span::page(page), fill: Fill::Data });
        Some(read(&batch, BatchId::default(), ram))
    }
}

/// As a worker does, it sends a marker in place of each zero page.
pub fn read(batch: &Batch, id: BatchId, ram: &[u32]) -> Frame {
    let mut runs = Vec::new();
    for &run in &batch.runs {
        if run.fill != Fill::Data {
            runs.push((run, Vec::new()));
            continue;
        }
        let mut start = run.span.start;
        let pages = &ram[start as usize..run.span.end as usize];
        for alike in pages.chunk_by(|a, b| (*a == 0) == (*b == 0)) {
            let span = Span { start, end: start + alike.len() as Page };
            start = span.end;
            runs.push(match alike[0] {
                0 => (Run { span, fill: Fill::Zero }, Vec::new()),
                _ => (Run { span, fill: Fill::Data }, alike.to_vec()),
            });
        }
    }
    Frame { round: batch.round, batch: id, runs }
}

/// The same frame, with each page of data as its digest alone.
pub fn as_digests(frame: Frame) -> Frame {
    let split = |(run, contents): (Run, Vec<u32>)| match run.fill {
        Fill::Data => (run.span.split(1).zip(contents))
            .map(|(span, digest)| (Run { span, fill: Fill::Delta }, vec![digest]))
            .collect(),
        _ => vec![(run, contents)],
    };
    Frame { runs: frame.runs.into_iter().flat_map(split).collect(), ..frame }
}
