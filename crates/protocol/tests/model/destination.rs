//! The engine's destination (`driver`, `stage` and `session`), around the real claims and handover.
//!
//! A frame lands at once, and a final page counts as seen by the guest. The engine's
//! `interleavings` test looks at what happens in between.

use decant_protocol::handover::destination::{Action, Event, Found, Step};
use decant_protocol::page_versions::{Base, Claim, PageVersions};
use decant_protocol::pages::{Fill, Run};
use decant_protocol::{CHUNK_PAGES, Page, PageSet, Round, Span};

use crate::deltas::Delta;
use crate::host::{Duty, Host, Process};
use crate::promises::Rare;
use crate::scenario::{Bug, Scenario};
use crate::wire::{Frame, Packet};
use crate::world::World;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Destination {
    pub host: Host<Step>,
    pub finals: PageSet,
    pub has_run: bool,
    /// The page that the guest or its VMM has faulted on.
    pub waiting: Option<Page>,
    pub agent: Option<Agent>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Agent {
    step: Step,
    /// The step that a new session is told.
    standing: Step,
    duties: Vec<Duty<Action>>,
    call: Call,
    /// For each chunk. There are none if it takes no pages.
    claims: Vec<PageVersions>,
}

/// The VMM is called on another thread, while the driver goes on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Call {
    None,
    Loading,
    Resuming,
    Resumed,
}

/// What one of the destination's threads does next.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Work {
    Restart,
    Duty,
    Apply(Event),
    Resume,
}

impl Destination {
    pub fn new(scenario: &Scenario) -> Self {
        let (pages, step) = (scenario.pages(), Step::Receiving);
        let claims = vec![PageVersions::fresh(); pages.div_ceil(CHUNK_PAGES) as usize];
        Self {
            host: Host {
                guest: Process::Paused,
                ram: vec![0; pages as usize],
                records: vec![step],
            },
            finals: PageSet::empty(pages),
            has_run: false,
            waiting: None,
            agent: Some(Agent::new(step, claims)),
        }
    }

    /// The step of a driver that can take an event.
    pub fn idle_at(&self) -> Option<Step> {
        self.agent.as_ref().filter(|agent| agent.duties.is_empty()).map(|agent| agent.step)
    }

    pub fn duty(&self) -> Option<Duty<Action>> {
        self.agent.as_ref()?.duties.first().copied()
    }

    pub fn is_done(&self) -> bool {
        self.idle_at().is_some_and(Step::is_over)
    }

    /// What a source that dials is told, unless it has to try again.
    pub fn answer(&self) -> Option<Step> {
        let agent = self.agent.as_ref()?;
        (agent.standing.is_over() || !agent.claims.is_empty()).then_some(agent.standing)
    }

    pub fn is_whole(&self) -> bool {
        self.finals.len() == self.finals.bounds().len()
    }

    pub fn is_final(&self, page: Page) -> bool {
        self.finals.count(Span::page(page)) == 1
    }

    /// Whether the VMM is loading the device state, and so may read memory.
    pub fn is_loading(&self) -> bool {
        let loading = |agent: &Agent| agent.step == Step::Receiving && agent.call == Call::Loading;
        self.host.is_alive() && self.agent.as_ref().is_some_and(loading)
    }

    /// Whether the guest no longer needs the source, whatever becomes of it.
    pub fn is_independent(&self) -> bool {
        self.idle_at() == Some(Step::Running) && self.is_whole()
    }

    fn agent(&mut self) -> &mut Agent {
        self.agent.as_mut().expect("only an agent does anything")
    }
}

impl Agent {
    fn new(step: Step, claims: Vec<PageVersions>) -> Self {
        Self { step, standing: step, duties: Vec::new(), call: Call::None, claims }
    }
}

impl World {
    pub fn destination_work(&self, scenario: &Scenario) -> Vec<Work> {
        let this = &self.destination;
        let Some(agent) = &this.agent else { return vec![Work::Restart] };
        let mut work = Vec::new();
        if agent.call == Call::Resuming && this.host.is_alive() {
            work.push(Work::Resume);
        }
        if !agent.duties.is_empty() {
            work.push(Work::Duty);
        } else if !agent.step.is_over() {
            if this.is_loading() && this.waiting.is_none() {
                work.push(Work::Apply(Event::Loaded));
            }
            let whole = this.is_whole() || scenario.has(Bug::CompletedBeforeWhole);
            if agent.call == Call::Resumed && whole {
                work.push(Work::Apply(Event::Whole));
            }
            // Any other timeout is a fault, so that none can hide a hang.
            let forsaken = self.source.is_done() && self.wire.packets().next().is_none();
            if !this.host.is_alive() || (forsaken && !this.is_independent()) {
                work.push(Work::Apply(Event::Failed));
            }
        }
        work
    }

    pub fn destination_does(&mut self, scenario: &Scenario, work: Work) {
        let this = &mut self.destination;
        match work {
            Work::Restart => self.restart_destination(scenario),
            Work::Apply(event) => self.destination_applies(event),
            Work::Resume => {
                this.host.set(Process::Running);
                this.has_run = true;
                let agent = this.agent();
                agent.call = Call::Resumed;
                if agent.step == Step::Running {
                    agent.duties.push(Duty::Tell);
                }
            }
            Work::Duty => match this.agent().duties.remove(0) {
                Duty::Act(Action::Resume) => this.agent().call = Call::Resuming,
                Duty::Act(Action::Kill) if this.has_run && scenario.has(Bug::LostGuestSpared) => {}
                Duty::Act(Action::Kill) => this.host.set(Process::Killed),
                Duty::Tell => {
                    let agent = this.agent();
                    agent.standing = agent.step;
                    self.wire.send(Packet::DestinationStep(agent.step));
                }
            },
        }
    }

    pub fn destination_receives(&mut self, scenario: &Scenario, packet: Packet) {
        let this = &mut self.destination;
        match packet {
            Packet::SourceStep(peer) if this.is_independent() => {
                self.rare = peer.is_over().then_some(Rare::OutlivedItsSource);
            }
            Packet::SourceStep(peer) => self.destination_applies(Event::Heard(peer)),
            Packet::State if this.idle_at() == Some(Step::Receiving) => {
                this.agent().call = Call::Loading;
            }
            Packet::State => {}
            Packet::Pages(frame) => self.place(scenario, &frame),
            _ => unreachable!("{packet:?} is not for the destination"),
        }
    }

    pub fn destination_applies(&mut self, event: Event) {
        let this = &mut self.destination;
        let before = this.agent().step;
        let (step, action) = before.on(event);
        if step == before && !matches!(event, Event::Restarted(_)) {
            return;
        }
        this.host.write(step);
        let agent = this.agent();
        agent.step = step;
        if step.is_over() {
            agent.claims.clear();
        }
        agent.duties = match action {
            Some(Action::Resume) => vec![Duty::Act(Action::Resume)],
            Some(action) => vec![Duty::Act(action), Duty::Tell],
            None => vec![Duty::Tell],
        };
    }

    /// Asks for the page that the guest waits for, if it does.
    pub fn repeat_faults(&mut self) {
        if let Some(page) = self.destination.waiting {
            self.wire.send(Packet::Fetch(page));
        }
    }

    fn restart_destination(&mut self, scenario: &Scenario) {
        let this = &mut self.destination;
        // The agent kills a VMM that no attempt accounts for, and answers that it knows of none.
        let step = this.host.record().unwrap_or(Step::Unknown);
        let found = match (this.host.is_alive(), this.has_run) {
            _ if scenario.has(Bug::RestartRenounces) => Found::Waiting,
            (false, _) => Found::Nothing,
            (true, false) => Found::Waiting,
            (true, true) => Found::Started,
        };
        if scenario.has(Bug::FinalBitsForgotten) {
            this.finals = PageSet::empty(scenario.pages());
        }
        let mut claims = Vec::new();
        if step == Step::Running && this.host.is_alive() {
            let chunks = this.finals.bounds().split(CHUNK_PAGES);
            claims.extend(chunks.map(|chunk| PageVersions::recovered(this.finals.runs(chunk))));
        }
        self.rare = match (step, found) {
            (Step::Running, Found::Waiting) => Some(Rare::DestinationRestartedBeforeResuming),
            (Step::Running, Found::Started) if !this.is_whole() => {
                Some(Rare::DestinationRestartedInPostcopy)
            }
            (Step::Receiving | Step::Loaded, _) if this.has_run => Some(Rare::OldRecordDeniesRun),
            _ => None,
        };
        this.agent = Some(Agent::new(step, claims));
        self.destination_applies(Event::Restarted(found));
    }

    fn place(&mut self, scenario: &Scenario, frame: &Frame) {
        if self.destination.agent().claims.is_empty() {
            return;
        }
        let (mut patched, mut refused) = (Vec::new(), Vec::new());
        for &delta in &frame.deltas {
            let run = Run { span: Span::page(delta.page), fill: Fill::Data };
            let outcome = self.patch(scenario, delta, frame.round);
            self.rare = Some(match outcome {
                Ok(_) if delta.changed == 0 => Rare::EmptyDeltaPlaced,
                Ok(_) if frame.round == Round::FINAL => Rare::FinalDeltaPlaced,
                Ok(_) => Rare::DeltaPlaced,
                Err(why) => why,
            });
            match outcome {
                Ok(copy) => patched.push((run, vec![copy])),
                Err(Rare::DeltaSuperseded) => {}
                Err(_) => refused.push(delta.page),
            }
        }
        for (run, contents) in frame.runs.iter().chain(&patched) {
            let pieces = run.span.split(CHUNK_PAGES).map(|span| Run { span, ..*run });
            let claims: Vec<_> =
                pieces.flat_map(|piece| self.claim(scenario, piece, frame.round)).collect();
            let this = &mut self.destination;
            for Claim { span, blank } in claims {
                let ram = &mut this.host.ram[span.start as usize..span.end as usize];
                match run.fill {
                    Fill::Data => ram.copy_from_slice(
                        &contents[(span.start - run.span.start) as usize..][..ram.len()],
                    ),
                    Fill::Zero if !blank && !scenario.has(Bug::ZeroMarkersDropped) => {
                        ram.fill(0);
                        self.rare = Some(Rare::MarkerOverwrote);
                    }
                    Fill::Zero | Fill::Keep => {}
                    Fill::Delta => unreachable!("deltas are listed apart"),
                }
                if frame.round == Round::FINAL {
                    this.finals.insert(span);
                }
            }
        }
        let this = &mut self.destination;
        this.waiting = this.waiting.filter(|&page| !this.is_final(page));
        if let Some((stream, batch)) = frame.batch {
            self.wire.send(Packet::Placed(stream, batch, refused));
        } else if frame.round == Round::FINAL && !refused.is_empty() {
            self.rare = Some(Rare::FetchedAgainAfterRefusal);
            refused.into_iter().for_each(|page| self.wire.send(Packet::Fetch(page)));
        }
    }

    fn patch(&mut self, scenario: &Scenario, delta: Delta, round: Round) -> Result<u8, Rare> {
        let this = &mut self.destination;
        match this.agent().claims[Span::page(delta.page).chunk()].base(delta.page, round) {
            Base::Staged => delta.patch(scenario, this.host.ram[delta.page as usize]),
            Base::Missing => Err(Rare::DeltaWithoutBase),
            Base::Superseded => Err(Rare::DeltaSuperseded),
        }
    }

    fn claim(&mut self, scenario: &Scenario, run: Run, round: Round) -> Vec<Claim> {
        let this = &mut self.destination;
        let claims = this.agent().claims[run.span.chunk()].claim(run, round);
        let claims = claims.expect("an honest source calls only staged pages clean");
        if claims.iter().map(|claim| claim.span.len()).sum::<u32>() == run.span.len() {
            return claims;
        }
        let over_final = this.finals.count(run.span) > 0;
        self.rare = Some(match (over_final, round == Round::FINAL) {
            (false, _) => Rare::RoundOvertaken,
            (true, false) => Rare::PrecopyAfterFinal,
            (true, true) => Rare::FinalCopyTwice,
        });
        let bug =
            if over_final { Bug::BulkOverwritesFinalPages } else { Bug::LastCopyToArriveWins };
        if scenario.has(bug) { vec![Claim { span: run.span, blank: false }] } else { claims }
    }
}
