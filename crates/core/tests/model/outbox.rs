//! The engine's `outbox` and `worker`, around the real backlog.

use decant_core::source::Input;
use decant_protocol::backlog::{Backlog, Batch};
use decant_protocol::handover::source::Step;
use decant_protocol::pages::{Fill, MAX_DATA_PAGES, Run};
use decant_protocol::{BatchId, Page, PageSet, Round, Span, StreamId};

use crate::deltas::Bases;
use crate::promises::Rare;
use crate::scenario::{Bug, Scenario};
use crate::wire::{Frame, Packet, Session};
use crate::world::World;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Outbox {
    pub backlog: Backlog,
    pub bases: Bases,
    /// What this round, or the last scan, has yet to cover, last first.
    unscanned: Vec<Span>,
    /// Where the push of missing pages goes on.
    cursor: Page,
    /// Whether its agent ran precopy, and so knows which pages are clean.
    pub has_precopied: bool,
}

/// What the workers or precopy do next.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Work {
    Scan,
    NextRound,
    Judge,
    Push,
    Send,
}

impl Outbox {
    pub fn new(scenario: &Scenario) -> Self {
        Self {
            backlog: Backlog::new(holes(&scenario.ram)),
            bases: Bases::default(),
            unscanned: plan(scenario),
            cursor: 0,
            has_precopied: true,
        }
    }

    /// As a session starts it after the pause.
    pub fn resumed(finals: &PageSet, ram: &[u8]) -> Self {
        Self {
            backlog: Backlog::missing(finals, holes(ram)),
            bases: Bases::default(),
            unscanned: Vec::new(),
            cursor: 0,
            has_precopied: false,
        }
    }

    pub fn pause(&mut self) {
        self.unscanned = self.backlog.pause();
    }
}

impl World {
    pub fn outbox_work(&self, scenario: &Scenario) -> Option<Work> {
        let runner = self.source.agent.runner().filter(|_| self.wire.session == Session::Up)?;
        let Outbox { backlog, unscanned, .. } = runner.outbox.as_ref()?;
        let precopy = backlog.round().is_precopy();
        if backlog.peek().is_some() {
            Some(Work::Send)
        } else if !unscanned.is_empty() {
            Some(if precopy { Work::Scan } else { Work::Judge })
        } else if precopy {
            (backlog.round().0 < scenario.rounds).then_some(Work::NextRound)
        } else {
            let may_push = runner.handover.step() != Step::Pausing || !scenario.postcopy;
            (may_push && !backlog.pending().is_empty()).then_some(Work::Push)
        }
    }

    pub fn outbox_does(&mut self, scenario: &Scenario, work: Work) {
        let (source, alive) = (self.source.agent.runner_mut(), self.source.host.is_alive());
        let outbox = source.and_then(|runner| runner.outbox.as_mut()).expect("it has work");
        let (Outbox { backlog, unscanned, cursor, .. }, dirty_log) =
            (outbox, &mut self.source.dirty_log);
        match work {
            Work::Scan => {
                let chunk = unscanned.pop().unwrap();
                let was_hole = backlog.round() > Round::FIRST && !dirty_log.is_armed(chunk);
                let dirty = dirty_log.take_dirty(scenario, chunk);
                self.rare = (was_hole && !dirty.is_empty()).then_some(Rare::ArmedAfterZeroMarkers);
                dirty.into_iter().for_each(|span| backlog.mark_dirty(span));
                backlog.cut(chunk);
            }
            Work::NextRound => {
                backlog.next_round();
                *unscanned = plan(scenario);
            }
            Work::Judge => {
                let range = unscanned.pop().unwrap();
                let written = match alive {
                    _ if scenario.has(Bug::LastScanSkipped) => Vec::new(),
                    true => dirty_log.dirty(scenario, range),
                    false => vec![range],
                };
                let was_sent_as_hole =
                    |&span: &Span| !dirty_log.is_armed(span) && backlog.pending().count(span) == 0;
                self.rare = (alive && written.iter().any(was_sent_as_hole))
                    .then_some(Rare::UnarmedFilledHoleAtPause);
                backlog.finalize_range(range, &written);
                if unscanned.is_empty() {
                    dirty_log.forget();
                }
            }
            Work::Push => {
                backlog.limit_batches(scenario.stride.min(MAX_DATA_PAGES));
                backlog.cut_from(cursor);
            }
            Work::Send => {
                let batch = backlog.take().unwrap();
                self.launch(scenario, batch);
            }
        }
    }

    pub fn placed(&mut self, scenario: &Scenario, batch: BatchId, refused: &[Page]) {
        let refused = if scenario.has(Bug::RefusalIgnored) { &[] } else { refused };
        let Some(Outbox { backlog, .. }) = self.source.outbox() else { return };
        if backlog.on_partial_ack(batch, refused).is_none() {
            self.rare = Some(Rare::AcknowledgedTooLate);
        } else if backlog.is_settled() && !scenario.postcopy {
            // A handover that allows postcopy never looks at this.
            self.source.runner().report(Input::Settled);
        }
    }

    pub fn fetch(&mut self, scenario: &Scenario, page: Page) {
        let (span, Some(outbox)) = (Span::page(page), self.source.outbox()) else { return };
        self.rare = (!outbox.backlog.is_last_scan_done()).then_some(Rare::FetchedBeforeVerdict);
        outbox.backlog.fetched(span);
        outbox.cursor = page;
        let mut batch = Batch::empty(Round::FINAL);
        batch.runs.push(Run { span, fill: Fill::Data });
        let answer = self.encode(scenario, &batch);
        self.wire.send(Packet::Pages(answer));
    }

    fn open_outbox(&mut self) -> &mut Outbox {
        self.source.outbox().expect("a closed outbox sends nothing")
    }

    /// Reads the pages at once, since that gives the oldest copy that a stream could send.
    fn launch(&mut self, scenario: &Scenario, batch: Batch) {
        let first = batch.runs.first().map_or(0, |run| run.span.start / scenario.stride);
        let stream = StreamId((first + u32::from(batch.round.0)) % scenario.streams);
        let frame = self.encode(scenario, &batch);
        let id = self.open_outbox().backlog.on_sent(stream, batch);
        self.wire.send(Packet::Pages(Frame { batch: Some((stream, id)), ..frame }));
    }

    fn encode(&mut self, scenario: &Scenario, batch: &Batch) -> Frame {
        let (mut whole, mut deltas) = (batch.clone(), Vec::new());
        if scenario.deltas {
            let data = |run: &mut Run| run.fill == Fill::Data;
            for Run { span, fill } in whole.runs.extract_if(.., data).collect::<Vec<_>>() {
                let first = deltas.len();
                deltas.extend(span.pages().filter_map(|page| {
                    let copy = self.source.host.ram[page as usize];
                    self.open_outbox().bases.encode(batch, page, copy)
                }));
                let rest = span.without(deltas[first..].iter().map(|delta| Span::page(delta.page)));
                whole.runs.extend(rest.map(|span| Run { span, fill }));
            }
        }
        let runs = read(&self.source.host.ram, &whole);
        Frame { round: batch.round, runs, deltas, batch: None }
    }
}

/// Holes are not read, and pages that read as zeros become markers.
fn read(ram: &[u8], batch: &Batch) -> Vec<(Run, Vec<u8>)> {
    let (data, marks) = batch.runs.iter().partition::<Vec<_>, _>(|run| run.fill == Fill::Data);
    let mut runs: Vec<_> = marks.into_iter().map(|&run: &Run| (run, Vec::new())).collect();
    for &Run { span, .. } in data {
        let mut next = span.start;
        let contents = &ram[span.start as usize..span.end as usize];
        for alike in contents.chunk_by(|&a, &b| (a == 0) == (b == 0)) {
            let span = Span::new(next, next + alike.len() as u32);
            next = span.end;
            runs.push(match alike[0] {
                0 => (Run { span, fill: Fill::Zero }, Vec::new()),
                _ => (Run { span, fill: Fill::Data }, alike.to_vec()),
            });
        }
    }
    runs
}

pub fn holes(ram: &[u8]) -> PageSet {
    let pages = ram.len() as u32;
    PageSet::of(pages, (0..pages).filter(|&page| ram[page as usize] == 0).map(Span::page))
}

fn plan(scenario: &Scenario) -> Vec<Span> {
    Span::new(0, scenario.pages()).split(scenario.stride).collect()
}
