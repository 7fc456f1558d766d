//! The destination's runner, VMM and `stage`, around the real handover and page versions.
//!
//! A frame lands at once, and a final page counts as seen by the guest. The engine's
//! `interleavings` test looks at what happens in between.

use decant_core::destination::{Action, Handover, Input, Output};
use decant_core::recovery::{self, Ram, Step as Recorded};
use decant_core::{Cause, LocalState};
use decant_protocol::handover::destination::{Found, Step};
use decant_protocol::handover::source;
use decant_protocol::handshake::Refusal;
use decant_protocol::message::ToSource;
use decant_protocol::page_versions::{Base, Claim, PageVersions};
use decant_protocol::pages::{Fill, Run};
use decant_protocol::{CHUNK_PAGES, Page, PageSet, Round, Span};

use crate::deltas::Delta;
use crate::host::{Agent, Host, Process};
use crate::promises::Rare;
use crate::scenario::{Bug, Scenario};
use crate::wire::{Frame, Packet};
use crate::world::World;

/// The cause of every timeout and failure. A handover only repeats such a cause, so one will do.
pub const SOME_CAUSE: Cause = Cause::Abandoned;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Destination {
    pub host: Host,
    pub finals: PageSet,
    pub has_run: bool,
    is_defined: bool,
    pub refusal: Refused,
    /// The page that the guest or its VMM has faulted on.
    pub waiting: Option<Page>,
    pub agent: Agent<Runner>,
}

/// Whether the VMM has refused to resume the guest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Refused {
    Never,
    WithSourceAlive,
    AsLastCopy,
    /// And for that the last copy is to be ended.
    Fatally,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Runner {
    pub handover: Handover,
    /// The output that has been polled, and has yet to be carried out.
    pub output: Option<Output>,
    /// The calls that the VMM has yet to act on. Each has a thread, so one may overtake another.
    calls: Vec<Action>,
    /// The answers that those threads have yet to report.
    reports: Vec<Input>,
    /// For each chunk. There are none if it takes no pages.
    claims: Vec<PageVersions>,
}

/// What one of the destination's threads, or its VMM, does next.
#[derive(Clone, Debug, PartialEq)]
pub enum Work {
    Restart,
    /// A restart that is handed a VMM that has exited, as libvirt's are.
    RestartWithDeadVmm,
    CarryOut(Output),
    Vmm(Action),
    /// The same as `Vmm(KillGuest)`, by a VMM that can prove that it never ran the guest.
    KillWithProof,
    /// The same, by one that cannot tell whether anyone else has resumed it.
    KillUntraced,
    Report(Input),
    /// A reading or a timer gives the handover an input.
    Give(Input),
}

impl Destination {
    pub fn new(scenario: &Scenario) -> Self {
        let pages = scenario.pages();
        let claims = vec![PageVersions::fresh(); pages.div_ceil(CHUNK_PAGES) as usize];
        let mut host = Host::new(Process::Paused, vec![0; pages as usize]);
        // The first step goes to the record alone.
        host.records.push(Recorded::Destination(Step::Receiving));
        Self {
            host,
            finals: PageSet::empty(pages),
            has_run: false,
            is_defined: false,
            refusal: Refused::Never,
            waiting: None,
            agent: Agent::Busy(Runner::new(
                Handover::default().carried_by(scenario.carrier),
                claims,
            )),
        }
    }

    pub fn handover(&self) -> Option<&Handover> {
        self.agent.runner().map(|runner| &runner.handover)
    }

    /// What a source that dials is told, unless it has to try again.
    pub fn greeting(&self) -> Option<Result<Step, Refusal>> {
        match &self.agent {
            Agent::Dead => None,
            Agent::Busy(Runner { handover, claims, .. }) => {
                let answers =
                    handover.told().is_over() || !(handover.is_concluded() || claims.is_empty());
                answers.then_some(Ok(handover.told()))
            }
            Agent::Idle => Some(self.latest_step().ok_or(Refusal::Unknown)),
        }
    }

    pub fn is_whole(&self) -> bool {
        self.finals.len() == self.finals.bounds().len()
    }

    pub fn is_final(&self, page: Page) -> bool {
        self.finals.count(Span::page(page)) == 1
    }

    /// Whether the VMM is loading the device state, and so may read memory.
    pub fn is_loading(&self) -> bool {
        let loads = |runner: &Runner| runner.calls.contains(&Action::LoadGuest(Vec::new()));
        self.host.is_alive() && self.agent.runner().is_some_and(loads)
    }

    /// Whether the VMM could refuse a resume.
    pub fn can_refuse(&self) -> bool {
        let resumes = |runner: &Runner| runner.calls.contains(&Action::ResumeGuest);
        self.host.is_alive() && !self.has_run && self.agent.runner().is_some_and(resumes)
    }

    /// Whether the idle timeout could expire.
    pub fn can_time_out(&self) -> bool {
        self.handover().is_some_and(|it| !it.step().is_over() && !it.is_independent())
    }

    pub fn runner(&mut self) -> &mut Runner {
        self.agent.runner_mut().expect("only a runner does anything")
    }

    pub fn handle(&mut self, input: Input) {
        self.runner().handover.handle(input);
    }

    /// Takes the next output that means anything here, or ends a runner that is finished.
    pub fn poll(&mut self) {
        let Some(runner) = self.agent.runner_mut().filter(|it| it.output.is_none()) else { return };
        runner.output = std::iter::from_fn(|| runner.handover.poll_output()).find(|output| {
            !matches!(output, Output::Act(Action::Mark(_) | Action::Publish | Action::Save))
        });
        // A call that the kill has overtaken can only fail, and nobody hears of that.
        let is_quiet = runner.calls.is_empty() || !self.host.is_alive();
        if runner.output.is_none() && is_quiet && runner.handover.is_finished() {
            self.agent = Agent::Idle;
        }
    }

    fn latest_step(&self) -> Option<Step> {
        match self.host.latest_step()? {
            Recorded::Destination(step) => Some(step),
            Recorded::Source(_) => unreachable!("this host is the destination"),
        }
    }

    fn report_if_whole(&mut self) {
        if self.is_whole() {
            self.handle(Input::Whole);
        }
    }
}

impl Runner {
    fn new(handover: Handover, claims: Vec<PageVersions>) -> Self {
        Self { handover, output: None, calls: Vec::new(), reports: Vec::new(), claims }
    }

    /// The engine repeats such inputs at every tick. To repeat one that does nothing is not progress.
    fn heeds(&self, input: &Input) -> bool {
        let mut handover = self.handover.clone();
        handover.handle(input.clone());
        handover != self.handover
    }

    /// Whether the handover has asked for a resume, and has yet to hear that it succeeded.
    fn is_resuming(&self) -> bool {
        asks_for(&self.handover, Action::ResumeGuest)
            || self.output == Some(Output::Act(Action::ResumeGuest))
            || self.calls.contains(&Action::ResumeGuest)
            || self.reports.contains(&Input::Resumed)
    }
}

fn asks_for(handover: &Handover, action: Action) -> bool {
    let (mut handover, wanted) = (handover.clone(), Output::Act(action));
    std::iter::from_fn(|| handover.poll_output()).any(|it| it == wanted)
}

fn kills(handover: &Handover) -> bool {
    asks_for(handover, Action::KillGuest)
}

impl World {
    pub fn destination_work(&self) -> Vec<Work> {
        let this = &self.destination;
        let runner = match &this.agent {
            Agent::Dead if !this.host.is_alive() && this.host.file != Ram::Gone => {
                return vec![Work::Restart, Work::RestartWithDeadVmm];
            }
            Agent::Dead => return vec![Work::Restart],
            Agent::Busy(runner) => runner,
            Agent::Idle => return Vec::new(),
        };
        let mut work = Vec::from_iter(runner.output.clone().map(Work::CarryOut));
        for call in &runner.calls {
            match call {
                Action::LoadGuest(_) if this.host.is_alive() && this.waiting.is_some() => continue,
                // Before the commit the proof is not needed.
                Action::KillGuest if !this.has_run && runner.handover.step() == Step::Running => {
                    work.extend([Work::KillWithProof, Work::KillUntraced])
                }
                _ => {}
            }
            work.push(Work::Vmm(call.clone()));
        }
        work.extend(runner.reports.iter().cloned().map(Work::Report));
        let inputs = [
            (!this.host.is_alive()).then_some(Input::Failed(Cause::GuestExited)),
            Some(Input::Retry),
            (this.can_time_out() && self.is_forsaken()).then_some(Input::Failed(SOME_CAUSE)),
        ];
        work.extend(inputs.into_iter().flatten().filter(|it| runner.heeds(it)).map(Work::Give));
        work
    }

    /// Whether the source will never send what the destination waits for. Any other timeout is a fault,
    /// so that none can hide a hang.
    fn is_forsaken(&self) -> bool {
        let awaits_commit = self.destination.handover().is_some_and(|it| it.step() == Step::Loaded);
        // A held copy sends pages, but no commit.
        let is_held = self.source.handover().is_some_and(|it| it.is_serving_held());
        (self.source.agent.is_idle() || (is_held && awaits_commit))
            && self.wire.packets().next().is_none()
    }

    pub fn destination_does(&mut self, scenario: &Scenario, work: Work) {
        let this = &mut self.destination;
        match work {
            Work::Restart => {
                let has_vmm = this.host.is_alive() || scenario.has(Bug::RestartRenounces);
                self.restart_destination(scenario, has_vmm)
            }
            Work::RestartWithDeadVmm => self.restart_destination(scenario, true),
            Work::CarryOut(output) => {
                this.runner().output = None;
                self.destination_carries_out(output);
            }
            Work::Vmm(call) => self.destination_vmm_does(scenario, call, false),
            Work::KillWithProof => self.destination_vmm_does(scenario, Action::KillGuest, true),
            Work::KillUntraced => {
                this.runner().calls.retain(|it| *it != Action::KillGuest);
                this.host.set(Process::Killed);
                this.runner().reports.push(Input::Untraced);
            }
            Work::Report(input) => {
                this.runner().reports.retain(|it| *it != input);
                if input == Input::Resumed && scenario.has(Bug::CompletedBeforeWhole) {
                    this.handle(Input::Whole);
                }
                this.handle(input);
            }
            Work::Give(input) => this.handle(input),
        }
    }

    /// The VMM refuses the resume that it has been asked for.
    pub fn refuse_resume(&mut self, scenario: &Scenario) {
        let this = &mut self.destination;
        if this.refusal == Refused::Never {
            let is_last = !self.source.host.is_alive();
            this.refusal = if is_last { Refused::AsLastCopy } else { Refused::WithSourceAlive };
        }
        this.runner().calls.retain(|it| *it != Action::ResumeGuest);
        let was_killing = kills(&this.runner().handover);
        this.handle(Input::Refused(SOME_CAUSE));
        if !was_killing && kills(&this.runner().handover) {
            self.rare = Some(Rare::GivenBackOnRequest);
            if this.refusal == Refused::AsLastCopy {
                this.refusal = Refused::Fatally;
            }
        }
        if scenario.has(Bug::GivenBackUnasked) {
            this.handle(Input::Heard(source::Step::Pausing, Some(SOME_CAUSE.reason())));
        }
    }

    pub fn destination_receives(&mut self, scenario: &Scenario, packet: Packet) {
        let this = &mut self.destination;
        match packet {
            Packet::Pages(frame) => self.place(scenario, &frame),
            _ if this.agent.is_idle() => {}
            Packet::SourceStep(peer) => {
                let is_whole = this.is_whole() && !this.runner().claims.is_empty();
                let before = this.runner().handover.clone();
                this.handle(Input::Heard(peer, None));
                if is_whole && before.step() == Step::Running {
                    assert_eq!(this.runner().handover, before, "a whole guest needs no source");
                    self.rare = peer.is_over().then_some(Rare::OutlivedItsSource);
                }
            }
            Packet::GaveUp => {
                let has_run = this.has_run;
                let is_resuming = this.runner().is_resuming();
                let stands_refused = this.refusal != Refused::Never && (!has_run || is_resuming);
                let before = this.runner().handover.clone();
                this.handle(Input::Heard(source::Step::Pausing, Some(Cause::Restarted.reason())));
                let after = &this.runner().handover;
                let may_end = before.step() != Step::Running || stands_refused;
                assert!(may_end || *after == before, "it has the commit");
                assert!(!has_run || kills(after) == kills(&before), "its guest has run");
            }
            Packet::State => this.handle(Input::State(Vec::new())),
            _ => unreachable!("{packet:?} is not for the destination"),
        }
    }

    /// Asks for the page that the guest waits for, if it does.
    pub fn repeat_faults(&mut self) {
        if let Some(page) = self.destination.waiting {
            self.wire.send(Packet::Fetch(page));
        }
    }

    fn destination_carries_out(&mut self, output: Output) {
        let this = &mut self.destination;
        match output {
            Output::Act(Action::Record(step)) => {
                let is_held = self.source.handover().is_some_and(|it| it.is_serving_held());
                self.rare = match (this.latest_step(), step) {
                    (Some(Step::Running), Step::Renounced) => Some(Rare::RenouncedAfterCommit),
                    _ => (is_held && step == Step::Completed).then_some(Rare::CompletedByHeldCopy),
                };
                assert!(step != Step::Completed || this.is_defined, "the source would undefine it");
                this.host.write(Recorded::Destination(step));
                self.called_off |= step == Step::Renounced;
            }
            Output::Act(Action::RevealPages) => this.handle(Input::Revealed),
            Output::Act(Action::RepeatFaults) => self.repeat_faults(),
            Output::Act(Action::ClosePages) => this.runner().claims.clear(),
            Output::Act(call) => this.runner().calls.push(call),
            Output::Tell(step) => self.wire.send(match this.runner().handover.step_message() {
                ToSource::Step(_, Some(_)) if !step.is_over() => Packet::Offer(step),
                _ => Packet::DestinationStep(step),
            }),
        }
    }

    fn destination_vmm_does(&mut self, scenario: &Scenario, call: Action, has_proof: bool) {
        let this = &mut self.destination;
        this.runner().calls.retain(|it| *it != call);
        let answer = match call {
            Action::ProbeGuest if this.has_run && !scenario.has(Bug::RestartRenounces) => {
                self.rare = Some(Rare::ProbeFoundThatItRan);
                Input::Probed(Found::Started)
            }
            Action::ProbeGuest => Input::Probed(Found::Waiting),
            Action::KillGuest => {
                if !(this.has_run && scenario.has(Bug::LostGuestSpared)) {
                    this.host.set(Process::Killed);
                }
                Input::Killed { never_ran: has_proof || scenario.has(Bug::ProofForged) }
            }
            Action::RestoreGuest => Input::Restored,
            _ if !this.host.is_alive() => Input::Failed(Cause::GuestExited),
            Action::LoadGuest(_) => Input::Loaded,
            Action::DefineGuest => {
                let is_whole = this.is_whole() || scenario.has(Bug::CompletedBeforeWhole);
                assert!(this.has_run && is_whole, "a reboot would start a second copy");
                this.is_defined = true;
                Input::Defined(None)
            }
            Action::ResumeGuest => {
                this.host.set(Process::Running);
                this.has_run = true;
                Input::Resumed
            }
            _ => unreachable!("a handover does not ask for {call:?}"),
        };
        this.runner().reports.push(answer);
    }

    fn restart_destination(&mut self, scenario: &Scenario, has_vmm: bool) {
        let this = &mut self.destination;
        let Some(step) = this.latest_step() else { return self.salvage_destination() };
        if scenario.has(Bug::FinalBitsForgotten) {
            this.finals = PageSet::empty(scenario.pages());
        }
        let (mut claims, mut failure) = (Vec::new(), None);
        if step == Step::Running && this.host.is_alive() {
            let chunks = this.finals.bounds().split(CHUNK_PAGES);
            claims.extend(chunks.map(|chunk| PageVersions::recovered(this.finals.runs(chunk))));
        } else if step == Step::Running && has_vmm {
            failure = Some(Cause::GuestExited);
        }
        let takes_pages = !claims.is_empty();
        self.rare = match this.host.record() {
            Some(Recorded::Destination(Step::Receiving | Step::Loaded)) if this.has_run => {
                Some(Rare::OldRecordDeniesRun)
            }
            _ if takes_pages && !this.has_run => Some(Rare::DestinationRestartedBeforeResuming),
            _ if takes_pages && !this.is_whole() => Some(Rare::DestinationRestartedInPostcopy),
            _ => None,
        };
        this.agent = Agent::Busy(Runner::new(
            Handover::recover(step, has_vmm, failure).carried_by(scenario.carrier),
            claims,
        ));
        if takes_pages {
            this.report_if_whole();
        }
    }

    fn salvage_destination(&mut self) {
        let this = &mut self.destination;
        this.agent = Agent::Idle;
        // The agent kills a VMM that neither a record nor a marker accounts for.
        match this.host.marker().map(|step| recovery::without_record(Some(step))) {
            Some(LocalState::Running) => {
                self.rare = this.host.is_alive().then_some(Rare::DestinationSalvaged);
                this.has_run |= this.host.is_alive();
                this.host.set(Process::Running);
            }
            Some(LocalState::Held) => {}
            _ => this.host.set(Process::Killed),
        }
    }

    fn place(&mut self, scenario: &Scenario, frame: &Frame) {
        if self.destination.agent.runner().is_none_or(|runner| runner.claims.is_empty()) {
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
        this.report_if_whole();
        if let Some((stream, batch)) = frame.batch {
            self.wire.send(Packet::Placed(stream, batch, refused));
        } else if frame.round == Round::FINAL && !refused.is_empty() {
            self.rare = Some(Rare::FetchedAgainAfterRefusal);
            refused.into_iter().for_each(|page| self.wire.send(Packet::Fetch(page)));
        }
    }

    fn patch(&mut self, scenario: &Scenario, delta: Delta, round: Round) -> Result<u8, Rare> {
        let this = &mut self.destination;
        match this.runner().claims[Span::page(delta.page).chunk()].base(delta.page, round) {
            Base::Staged => delta.patch(scenario, this.host.ram[delta.page as usize]),
            Base::Missing => Err(Rare::DeltaWithoutBase),
            Base::Superseded => Err(Rare::DeltaSuperseded),
        }
    }

    fn claim(&mut self, scenario: &Scenario, run: Run, round: Round) -> Vec<Claim> {
        let this = &mut self.destination;
        let claims = this.runner().claims[run.span.chunk()].claim(run, round);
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
