//! Dry runs. A plan rests on reports, which cannot say whether two hosts share a disk. So the hosts of
//! each planned move are asked, and the plan is made again without the moves that they refuse.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use decant_api::agent::Rehearsal;
use decant_api::controller::{DrainPlan, ProposedMove, Refusal};
use decant_api::disks::{Expected, Image};
use decant_api::rebalance::{RebalancePlan, StartRebalance};
use decant_api::rollout::{DryRun, DryRunProgress, Forecast};
use decant_api::{MigrationId, ProblemKind, VmSpec};
use decant_http::{Error, ErrorResponse};
use futures_util::{StreamExt, stream};
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use super::leader::Leader;
use crate::planner::{Refusals, fall_back};
use crate::simulator::forecast_with;
use crate::state::{self, Fleet};

/// How long hosts are asked for. It is half of what a caller waits.
const TIMEOUT: Duration = Duration::from_secs(60);
/// A rollout's dry run stops asking this long after its start, however long it has simulated.
const ROLLOUT_TIMEOUT: Duration = Duration::from_secs(105);
/// How long a rebalance's dry run waits for a new leader to hear from Nova.
const NOVA_TIMEOUT: Duration = Duration::from_secs(20);
/// How long a drain's dry run waits for the copies that its VMs have left behind to go.
const CLEARING_TIMEOUT: Duration = Duration::from_secs(10);
const LOOK_PACE: Duration = Duration::from_millis(100);
/// So many moves are asked about at once. In a big plan, it is one for each `SOURCES_PER_QUESTION`.
const MOVES_AT_ONCE: usize = 16;
const SOURCES_PER_QUESTION: usize = 16;

/// Where a rollout's dry run notes how far it has come. It ends if the receiver is dropped.
#[derive(Clone)]
pub(super) struct Progress(watch::Sender<DryRunProgress>);

impl Progress {
    pub fn channel() -> (Self, watch::Receiver<DryRunProgress>) {
        let (sender, receiver) = watch::channel(DryRunProgress::Simulating { done: 0, total: 0 });
        (Self(sender), receiver)
    }

    /// Says whether anyone still waits.
    fn note(&self, progress: DryRunProgress) -> bool {
        self.0.send(progress).is_ok()
    }
}

/// A VM, the host that it is on now, and a destination.
type Question = (String, String, String);

enum Answer {
    Consent,
    Refusal(Refusal),
    Doubt(String),
}

/// What one dry run has learnt.
struct Inquiry<'a> {
    leader: &'a Arc<Leader>,
    deadline: Instant,
    progress: Option<Progress>,
    /// Each question that has been put, and the doubt that is left.
    doubts: BTreeMap<Question, Option<String>>,
    refusals: Refusals,
    /// By destination. Each is locked while its host is asked about one more VM's.
    copies: parking_lot::Mutex<BTreeMap<String, Arc<Copies>>>,
}

/// The disks that a host has consented to have copied to it, by their VM's name. They share its space.
type Copies = tokio::sync::Mutex<BTreeMap<String, Vec<Image>>>;

impl Leader {
    pub async fn rehearse_drain(self: &Arc<Self>, host: &str) -> Result<DrainPlan, state::Error> {
        let cleared =
            self.until(LOOK_PACE, |fleet| (!fleet.has_copies_leaving(host)).then_some(()));
        _ = tokio::time::timeout(CLEARING_TIMEOUT, cleared).await;
        let mut inquiry = Inquiry::new(self);
        loop {
            let now_ms = self.term.steady_ms();
            let mut plan = self.read(|it| it.drain_plan_with(host, now_ms, &inquiry.refusals))?;
            if inquiry.finds_refusals_of(&mut plan.moves).await {
                continue;
            }
            self.add_parked(host, &mut plan.blockers).await;
            return Ok(DrainPlan { refusals: inquiry.into_refusals(), ..plan });
        }
    }

    pub(super) async fn rehearse_rebalance(
        self: &Arc<Self>,
        request: &StartRebalance,
    ) -> Result<RebalancePlan, ErrorResponse> {
        let knows_nova = self.until(LOOK_PACE, |fleet| (!fleet.is_new_to_nova()).then_some(()));
        _ = tokio::time::timeout(NOVA_TIMEOUT, knows_nova).await;
        let mut inquiry = Inquiry::new(self);
        loop {
            let mut plan =
                self.once_told(|it| it.rebalance_plan(request, &inquiry.refusals)).await??;
            if inquiry.finds_refusals_of(&mut plan.moves).await {
                continue;
            }
            return Ok(RebalancePlan { refusals: inquiry.into_refusals(), ..plan });
        }
    }

    /// Unlike a drain, a single move tries no second destination.
    pub async fn rehearse_move(
        self: &Arc<Self>,
        planned: ProposedMove,
    ) -> Result<ProposedMove, state::Error> {
        let ProposedMove { vm, source, destination, .. } = &planned;
        let sent = self.read(|fleet| fleet.for_rehearsal(vm, source, destination));
        match (Inquiry::new(self).ask(question(&planned)).await, sent) {
            (Answer::Consent, _) => Ok(planned),
            (Answer::Doubt(doubt), _) => Ok(ProposedMove { doubt: Some(doubt), ..planned }),
            (Answer::Refusal(it), Some(vm)) if it.is_of_engine => {
                Ok(ProposedMove::new(&fall_back(&vm, destination, &it.reason), source, destination))
            }
            (Answer::Refusal(Refusal { vm, reason, .. }), _) => {
                Err(state::Error::Refused { vm, reason })
            }
        }
    }

    pub(super) async fn rehearse_rollout(
        self: &Arc<Self>,
        request: DryRun,
        progress: Progress,
    ) -> Result<Forecast, ErrorResponse> {
        let mut inquiry = Inquiry { progress: Some(progress.clone()), ..Inquiry::new(self) };
        let end = Instant::now() + ROLLOUT_TIMEOUT;
        loop {
            let (began, progress) = (Instant::now(), progress.clone());
            let (intent, reports) = self.read(Fleet::at_rest);
            let (request, refusals) = (request.clone(), inquiry.refusals.clone());
            let note = move |done, total| progress.note(DryRunProgress::Simulating { done, total });
            let simulate = || forecast_with(intent, reports, request, refusals, note);
            let mut forecast = (decant_http::blocking("dry-run", simulate).await)
                .map_err(|error| ErrorResponse::new(ProblemKind::Unavailable, error))??;
            inquiry.deadline = (inquiry.deadline + began.elapsed()).min(end);
            let moves = forecast.moves.iter();
            let questions = from_present_hosts(
                moves.map(|it| (it.vm.clone(), it.source.clone(), it.destination.clone())),
            );
            if inquiry.finds_refusals(questions.iter().cloned().collect()).await {
                continue;
            }
            for (planned, question) in forecast.moves.iter_mut().zip(&questions) {
                planned.doubt = inquiry.doubt(question);
            }
            return Ok(Forecast { refusals: inquiry.into_refusals(), ..forecast });
        }
    }

    async fn rehearse(&self, question: &Question, copies: &Copies) -> Answer {
        let (name, source, destination) = question;
        if self.read(|fleet| fleet.is_moved_by_nova(name, source)) {
            return self.rehearse_with_nova(question).await;
        }
        let sent = self.read(|fleet| fleet.for_rehearsal(name, source, destination));
        let Some(vm) = sent else {
            return Answer::Doubt(format!("it is not at rest on host `{source}`"));
        };
        match self.rehearse_as(vm.clone(), question, copies).await {
            // The plan will have libvirt carry it instead, so that must work.
            Answer::Refusal(it) if it.is_of_engine => {
                let vm = fall_back(&vm, destination, &it.reason);
                match self.rehearse_as(vm, question, copies).await {
                    Answer::Consent => Answer::Refusal(it),
                    answer => answer,
                }
            }
            answer => answer,
        }
    }

    async fn rehearse_with_nova(&self, (vm, source, destination): &Question) -> Answer {
        let order = self.read(|fleet| fleet.live_migration(vm, [source, destination]));
        let Some((nova, order)) = self.setup.nova.as_ref().zip(order) else {
            return Answer::Doubt("Nova has not listed its hosts".into());
        };
        match nova.check(&order).await {
            Ok(()) => Answer::Doubt(
                "Nova's record allows it, but Nova has no dry run. Its scheduler may refuse the \
                 destination, and the proxy chooses the engine only when Nova calls"
                    .into(),
            ),
            Err(state::NotMoved::Server(reason)) => {
                let vm = vm.clone();
                Answer::Refusal(Refusal { vm, destination: None, reason, is_of_engine: false })
            }
            Err(doubt) => Answer::Doubt(doubt.to_string()),
        }
    }

    async fn rehearse_as(&self, vm: VmSpec, question: &Question, copies: &Copies) -> Answer {
        let (name, source, destination) = question;
        let refusal = |destination: Option<&String>, reason, is_of_engine| {
            let (vm, destination) = (name.clone(), destination.cloned());
            Answer::Refusal(Refusal { vm, destination, reason, is_of_engine })
        };
        let judge = |host: &String, error: Error| match &error {
            Error::Refused(it) if it.kind == ProblemKind::NotFound => {
                Answer::Doubt(format!("host `{host}` cannot tell: {it}"))
            }
            Error::Refused(it) if it.kind != ProblemKind::Unavailable => {
                refusal(Some(host).filter(|it| *it == destination), error.to_string(), false)
            }
            _ => Answer::Doubt(error.to_string()),
        };
        // No report says anything of a network that the controller is not on.
        if let Some(port) = self.read(|fleet| fleet.migration_port(destination))
            && let Err(error) = self.ask(source, async |it| it.rehearse_path(&port).await).await
        {
            return match judge(source, error) {
                Answer::Refusal(it) => refusal(Some(destination), it.reason, false),
                doubt => doubt,
            };
        }
        if vm.domain().is_some() {
            // The next two calls say which host does not answer.
            _ = self.hash_on_both(&vm, source, destination).await;
        }
        let rehearsal = Rehearsal { id: MigrationId(rand::random()), vm };
        let mut needs =
            match self.ask(source, async |it| it.rehearse_outgoing(&rehearsal).await).await {
                Ok(needs) => needs,
                Err(error) => return judge(source, error),
            };
        let mut own = needs.images.clone();
        own.retain(|it| matches!(it.expected, Expected::Vacant { .. }));
        let copies = if own.is_empty() { None } else { Some(copies.lock().await) };
        let others = copies.iter().flat_map(|it| it.iter()).filter(|it| it.0 != name);
        needs.other_copies = others.flat_map(|it| it.1.clone()).collect();
        let consent = self.ask(destination, async |it| it.rehearse_incoming(&needs).await).await;
        if let Some(mut copies) = copies.filter(|_| consent.is_ok()) {
            copies.insert(name.clone(), own);
        }
        if rehearsal.vm.may_have_disks() {
            // They also go by themselves, after a while.
            _ = self.ask(source, async |agent| agent.unmark_disks(rehearsal.id).await).await;
        }
        match consent.map(|consent| consent.engine_refusal) {
            Ok(None) => Answer::Consent,
            Ok(Some(mut why)) => {
                why = why.chars().take(1000).collect();
                state::make_printable(&mut why);
                refusal(Some(destination), why, true)
            }
            Err(error) => judge(destination, error),
        }
    }
}

impl<'a> Inquiry<'a> {
    fn new(leader: &'a Arc<Leader>) -> Self {
        let (doubts, refusals, copies) = Default::default();
        Self {
            leader,
            deadline: Instant::now() + TIMEOUT,
            progress: None,
            doubts,
            refusals,
            copies,
        }
    }

    /// Puts the questions that are new, and says whether the plan must be made again.
    async fn finds_refusals(&mut self, mut questions: BTreeSet<Question>) -> bool {
        let planned = BTreeSet::from_iter(questions.iter().map(|it| (&it.0, &it.2)));
        for (host, copies) in self.copies.get_mut() {
            // A question that has timed out may still hold it.
            if let Ok(mut copies) = copies.try_lock() {
                copies.retain(|vm, _| planned.contains(&(vm, host)));
            }
        }
        questions.retain(|it| !self.doubts.contains_key(it));
        let this = &*self;
        let ask = async |it: Question| (it.clone(), this.ask(it).await);
        let (questions, sources) = by_turns(questions);
        let (total, mut done) = (questions.len(), 0);
        let at_once = MOVES_AT_ONCE.max(sources / SOURCES_PER_QUESTION);
        let answers = stream::iter(questions).map(ask).buffer_unordered(at_once).inspect(|_| {
            done += 1;
            this.progress.iter().for_each(|it| _ = it.note(DryRunProgress::Asking { done, total }));
        });
        let mut has_found = false;
        for (question, answer) in answers.collect::<Vec<_>>().await {
            let doubt = match answer {
                Answer::Consent => None,
                Answer::Doubt(doubt) => Some(doubt),
                Answer::Refusal(refusal) => {
                    self.refusals.entry(refusal.vm.clone()).or_default().push(refusal);
                    has_found = true;
                    None
                }
            };
            self.doubts.insert(question, doubt);
        }
        has_found
    }

    async fn ask(&self, question: Question) -> Answer {
        let late =
            || Answer::Doubt("the dry run's time ran out before its hosts had answered".into());
        if question.1 == question.2 {
            return Answer::Consent;
        } else if Instant::now() >= self.deadline {
            return late();
        }
        // A task of its own removes the marks, also if the caller has gone.
        let leader = self.leader.clone();
        let copies = self.copies.lock().entry(question.2.clone()).or_default().clone();
        let task = tokio::spawn(async move { leader.rehearse(&question, &copies).await });
        timeout_at(self.deadline, task).await.ok().and_then(Result::ok).unwrap_or_else(late)
    }

    /// [`Self::finds_refusals`] for a plan's moves. If it finds none, it gives each move its doubt.
    async fn finds_refusals_of(&mut self, moves: &mut [ProposedMove]) -> bool {
        let questions = from_present_hosts(moves.iter().map(question));
        if self.finds_refusals(questions.iter().cloned().collect()).await {
            return true;
        }
        for (planned, question) in moves.iter_mut().zip(&questions) {
            planned.doubt = self.doubt(question);
        }
        false
    }

    fn doubt(&self, question: &Question) -> Option<String> {
        self.doubts[question].clone()
    }

    fn into_refusals(self) -> Vec<Refusal> {
        self.refusals.into_values().flatten().collect()
    }
}

/// Orders the questions so that the sources take turns: no host gets many at once, and each is asked
/// something before time runs out. Also counts the sources.
fn by_turns(questions: BTreeSet<Question>) -> (Vec<Question>, usize) {
    let (mut questions, mut turns) = (Vec::from_iter(questions), BTreeMap::<_, usize>::new());
    questions
        .sort_by_cached_key(|it| *turns.entry(it.1.clone()).and_modify(|it| *it += 1).or_default());
    (questions, turns.len())
}

/// For a VM's second move, only the host that it is on now can be asked.
fn from_present_hosts(moves: impl Iterator<Item = Question>) -> Vec<Question> {
    let mut origins = BTreeMap::new();
    Vec::from_iter(moves.map(|(vm, source, destination)| {
        let origin = origins.remove(&(vm.clone(), source.clone())).unwrap_or(source);
        origins.insert((vm.clone(), destination.clone()), origin.clone());
        (vm, origin, destination)
    }))
}

fn question(planned: &ProposedMove) -> Question {
    (planned.vm.clone(), planned.source.clone(), planned.destination.clone())
}
