//! Carries out the fleet's orders.

use std::sync::Arc;
use std::time::Duration;

use decant_api::agent::{Attempt, IncomingDisks, IncomingDomain, Offered, Outgoing};
use decant_api::disks::ComparedFiles;
use decant_api::seeds::{OutgoingSeed, SeedOrder};
use decant_api::{Failure, FailureKind, ProblemKind, Vm, VmOutcome, VmSpec};
use decant_http::{AgentClient, Error};
use tokio::time::sleep;

use super::leader::Leader;
use crate::state::{self, Boot, Order, Repair, make_printable};
use crate::store::LEASE;

/// A repair that did not help is repeated no sooner than this.
const REPAIR_INTERVAL: Duration = Duration::from_millis(500);
/// How long a destination may take to prove a domain's disks, for which it may hash a base image.
const PROOF_TIMEOUT: Duration = Duration::from_secs(120);

impl Leader {
    /// Forgets a VM that is `failed`, and has its hosts discard what is left of it.
    pub(super) async fn destroy_failed_vm(&self, name: &str) -> Result<(), crate::state::Error> {
        let (target, discards) = self.update(|fleet| fleet.destroy_failed_vm(name))?;
        for (host, discard) in discards {
            // The outcome is judged by what is left.
            _ = self.command(&host, async |it| it.resolve_vm(target.name(), &discard).await).await;
        }
        self.update(|fleet| fleet.confirm_destroyed(&target))
    }

    pub async fn carry_out(self: &Arc<Self>, order: Order) {
        match order {
            Order::Move(outgoing) => drop(self.start_move(*outgoing).await),
            Order::Seed(ref outgoing) => {
                let refusal = self.start_seed(outgoing).await.err().map(|it| refusal_of_seed(&it));
                self.update(|fleet| fleet.finished(&order, refusal));
            }
            Order::DropSeed { ref host, ref vm } => {
                let dropped = self.command(host, async |agent| agent.drop_seed(vm).await).await;
                let refusal = dropped.err().map(|error| refusal_of_seed(&error));
                self.update(|fleet| fleet.finished(&order, refusal));
            }
            Order::Patch { host } => self.patch(host),
            Order::Install { host, run } => self.install(&host, run),
            Order::Step { ref host, order: ref step } => {
                let refusal = self.send_step(host, step).await;
                self.update(|fleet| fleet.finished(&order, refusal));
            }
            Order::Gate => {
                let failure = self.ask_gate().await;
                self.update(|fleet| fleet.finished(&order, failure));
            }
            Order::Check { ref host, doctor, hook, .. } => {
                let failure = Box::pin(self.check(host, doctor, hook)).await.err().map(|error| {
                    let message = error.to_string();
                    tracing::warn!(host, cause = ?message, "a patched host failed a check");
                    Failure { kind: error.kind(), vm_outcome: VmOutcome::Stayed, message }
                });
                self.refresh(host).await;
                self.update(|fleet| fleet.finished(&order, failure));
            }
            Order::Refresh { ref host, .. } => {
                self.refresh(host).await;
                self.update(|fleet| fleet.finished(&order, None));
            }
            Order::Repair { ref host, ref repair } => {
                let outcome = self.command(host, async |agent| match repair {
                    Repair::Tidy(id, tidy) => agent.tidy(*id, tidy).await,
                    Repair::RefuseStarts(true) => {
                        agent.refuse_starts(&self.read(|fleet| fleet.refuse_starts_on(host))).await
                    }
                    Repair::RefuseStarts(false) => agent.allow_starts().await,
                    Repair::ShutDown(uuid) => agent.shut_down_domain(uuid).await,
                    Repair::Start(uuid) => agent.start_domain(uuid).await,
                    Repair::ForgetShutdown(uuid) => agent.forget_shutdown(uuid).await,
                    Repair::Cancel(id) => agent.cancel(*id).await.map(drop),
                    Repair::StopWaiting(id) => agent.stop_waiting(*id).await.map(drop),
                    Repair::SourceLost(id, evidence) => agent
                        .source_lost(*id, &decant_api::agent::SourceLost { evidence: *evidence })
                        .await
                        .map(drop),
                    Repair::Resolve(vm, release) => agent.resolve_vm(vm, release).await,
                });
                let error = outcome.await.err();
                let refusal = error.as_ref().and_then(why_repeat);
                let error = error.map(tracing::field::display);
                tracing::info!(host, ?repair, error, "clearing up after a move");
                sleep(REPAIR_INTERVAL).await;
                self.update(|fleet| fleet.finished(&order, refusal));
            }
        }
    }

    fn patch(&self, host: String) {
        tracing::info!(host, "handed over to be patched");
        let Some(hook) = &self.setup.hook else { return };
        let Some((address, id, timeout_ms)) = self.read(|fleet| {
            Some((
                fleet.host(&host).ok()?.address,
                fleet.hook_run(&host)?,
                fleet.policy().patch_timeout_ms,
            ))
        }) else {
            return;
        };
        if self.term.leadership.certain_for().is_zero() {
            return hook.withdraw(id);
        }
        hook.start(id, &host, address.ip(), Duration::from_millis(timeout_ms));
    }

    fn install(&self, host: &str, id: u64) {
        let Some(hook) = self.setup.hook.as_ref().filter(|it| !it.install_command.is_empty())
        else {
            let reason =
                "the rollout began with an `install_hook`, and the controller that leads has none";
            return self.update(|fleet| fleet.install_failed(host, reason.into()));
        };
        let (known, timeout_ms) =
            self.read(|fleet| (fleet.host(host), fleet.policy().patch_timeout_ms));
        match known {
            Ok(known) if !self.term.leadership.certain_for().is_zero() => {
                tracing::info!(host, "installing the patch");
                hook.start_install(id, host, known.address.ip(), Duration::from_millis(timeout_ms));
            }
            _ => hook.withdraw(id),
        }
    }

    pub async fn start_move(&self, outgoing: Outgoing) -> Result<(), Error> {
        let Attempt { id, vm, source, destination, .. } = &outgoing.attempt;
        let span = tracing::error_span!("migration", %id, vm = vm.name);
        span.in_scope(|| tracing::info!(source, destination, "starting a move"));
        let outcome = self.send_attempt(&outgoing).await;
        let refusal = outcome.as_ref().err().map(|(error, vm_outcome)| {
            span.in_scope(|| tracing::warn!(%error, "the move did not start"));
            let kind = match error {
                Error::Refused(_) => FailureKind::Host,
                Error::Unanswered { .. } => FailureKind::PeerLost,
            };
            Failure { kind, vm_outcome: *vm_outcome, message: error.to_string() }
        });
        tokio::join!(self.refresh(source), self.refresh(destination));
        self.update_in_turn(|fleet| fleet.finished(&Order::Move(outgoing.into()), refusal)).await;
        outcome.map_err(|(error, _)| error)
    }

    /// Sends an attempt to its destination, then to its source. If the destination gets it only after
    /// we have given up, that is harmless: no source will come, and the fleet cancels it.
    async fn send_attempt(&self, outgoing: &Outgoing) -> Result<(), (Error, VmOutcome)> {
        let attempt = &outgoing.attempt;
        // The next leader must know of every host that may have the VM.
        let saved = self.saved_up_to(self.term.glance().changes_made).await;
        saved.map_err(|refusal| (Error::Refused(refusal.0), VmOutcome::Stayed))?;
        let telling = Box::pin(self.tell_hosts(outgoing));
        let Some(source) = self.connection(&attempt.source) else { return telling.await };
        let telling = source.lane.in_turn(&source.lane.starts, telling);
        match attempt.vm.domain() {
            Some(_) => source.lane.in_turn(&source.domain_starts, telling).await,
            None => telling.await,
        }
    }

    async fn tell_hosts(&self, outgoing: &Outgoing) -> Result<(), (Error, VmOutcome)> {
        let Attempt { id, vm, source, destination, .. } = &outgoing.attempt;
        let prepared = match vm.domain() {
            Some(_) => self.carry_offer(&outgoing.attempt).await,
            None => self.prepare_launch(&outgoing.attempt).await,
        };
        let failure = match prepared {
            Ok(()) => {
                let start = self.ask(source, async |agent| agent.outgoing(outgoing).await);
                let Err(error) = start.await else { return Ok(()) };
                let may_have_begun = matches!(error, Error::Unanswered { sent: true, .. });
                let cancel = self.ask(destination, async |agent| agent.cancel(*id).await);
                let certain = cancel.await.is_ok() || !may_have_begun;
                (error, if certain { VmOutcome::Stayed } else { VmOutcome::InDoubt })
            }
            Err(error) => (error, VmOutcome::Stayed),
        };
        if vm.domain().is_some() {
            // The set-up also ends by itself, after a while.
            _ = self.ask(source, async |agent| agent.unmark_disks(*id).await).await;
        }
        Err(failure)
    }

    /// The source sets a domain's move up. Its destination takes that only from a controller, which
    /// so grants it.
    async fn carry_offer(&self, attempt: &Attempt) -> Result<(), Error> {
        let Attempt { vm, source, destination, .. } = attempt;
        self.hash_on_both(vm, source, destination).await?;
        let Offered { offer, images } =
            self.ask(source, async |agent| agent.offer(attempt).await).await?;
        let images = match images {
            Some(images) => images,
            None => self.ask(source, async |agent| agent.mark_disks(attempt).await).await?,
        };
        let incoming = IncomingDomain { attempt: attempt.clone(), offer, images };
        let more = PROOF_TIMEOUT + decant_api::prepare_timeout(vm.memory_mib);
        self.ask(destination, async |agent| agent.allowing(more).incoming_domain(&incoming).await)
            .await
            .map(drop)
    }

    /// Has both hosts read a domain's bases at once, and not one after the other. That only saves time,
    /// so a refusal, as from an agent of 0.3.0, is no failure.
    pub(super) async fn hash_on_both(
        &self,
        vm: &VmSpec,
        source: &str,
        destination: &str,
    ) -> Result<(), Error> {
        let begun = async {
            let paths = self.ask(source, async |agent| agent.hash_outgoing(vm).await).await?;
            if paths.is_empty() {
                return Ok(());
            }
            let files = ComparedFiles { paths };
            self.ask(destination, async |agent| agent.hash_incoming(&files).await).await
        };
        match begun.await {
            Err(Error::Refused(_)) => Ok(()),
            outcome => outcome,
        }
    }

    /// Has the destination prove the disks of a VM that decant launches, and start a VMM that waits for it.
    async fn prepare_launch(&self, attempt: &Attempt) -> Result<(), Error> {
        let Attempt { id, vm, source, destination, .. } = attempt;
        let launch =
            async || self.ask(destination, async |agent| agent.incoming(attempt).await).await;
        if !vm.may_have_disks() {
            return launch().await.map(drop);
        }
        let prepared = async {
            let images = self.ask(source, async |agent| agent.mark_disks(attempt).await).await?;
            let incoming = IncomingDisks { attempt: attempt.clone(), images };
            self.ask(destination, async |agent| agent.verify_disks(&incoming).await).await?;
            launch().await
        };
        let prepared = prepared.await;
        // Only now, since the destination looks for them beside the files that its VMM has opened.
        // They also go by themselves, after a while.
        _ = self.ask(source, async |agent| agent.unmark_disks(*id).await).await;
        prepared.map(drop)
    }

    async fn start_seed(&self, outgoing: &OutgoingSeed) -> Result<(), Error> {
        let SeedOrder { vm, source, destination, .. } = &outgoing.order;
        tracing::info!(vm = vm.name, source, destination, "ordering a seed");
        self.command(destination, async |agent| agent.incoming_seed(&outgoing.order).await).await?;
        self.command(source, async |agent| agent.outgoing_seed(outgoing).await).await
    }

    pub async fn boot(self: &Arc<Self>, boot: Boot) -> Result<Vm, Error> {
        // The next leader must know of the boot, and that its host is in service.
        self.saved().await.map_err(|refusal| Error::Refused(refusal.0))?;
        let outcome =
            self.command(&boot.host, async |agent| agent.start_vm(&boot.spec).await).await;
        if let Err(Error::Unanswered { sent: true, .. }) = outcome {
            // The command may yet arrive. Until its fencing token has expired, the host cannot be
            // called drained.
            let leader = self.clone();
            self.spawn(async move {
                sleep(LEASE * 2).await;
                leader.refresh(&boot.host).await;
                leader.update(|fleet| fleet.booted(&boot));
            });
        } else if let Ok(vm) = &outcome {
            self.update(|fleet| fleet.booted_as(&boot, vm.epoch));
        } else {
            self.update(|fleet| fleet.boot_refused(&boot));
        }
        outcome
    }

    /// Gives an agent a command, and lets the fleet see its effect before returning.
    pub async fn command<T>(
        &self,
        host: &str,
        command: impl AsyncFnOnce(AgentClient) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let outcome = self.ask(host, command).await;
        self.refresh(host).await;
        outcome
    }

    /// Calls an agent. Its errors name its host, and are fit to be shown and stored.
    pub(super) async fn ask<T>(
        &self,
        host: &str,
        call: impl AsyncFnOnce(AgentClient) -> Result<T, Error>,
    ) -> Result<T, Error> {
        call(self.agent(host)?).await.map_err(|mut error| {
            match &mut error {
                Error::Refused(problem) => {
                    make_printable(&mut problem.message);
                    problem.message.insert_str(0, &format!("host `{host}`: "));
                    // Do not pass on an agent's `not-leader`: the operator's client would try the
                    // other controllers.
                    if problem.kind == ProblemKind::NotLeader {
                        problem.kind = ProblemKind::Internal;
                    }
                }
                Error::Unanswered { cause, .. } => make_printable(cause),
            }
            error
        })
    }

    pub(super) fn agent(&self, host: &str) -> Result<AgentClient, Error> {
        let refuse = |error: state::Error| Error::Refused(error.into());
        let connection =
            self.connection(host).ok_or_else(|| refuse(state::Error::NoSuchHost(host.into())))?;
        connection
            .command_client(&self.term)
            .ok_or_else(|| refuse(state::Error::Unheard(host.into())))
    }

    pub(super) async fn refresh(&self, host: &str) {
        if let Some(connection) = self.connection(host) {
            // Once the term has ended no report comes, and the lane's clock stands still.
            self.term_ended.run_until_cancelled(Box::pin(connection.refresh(&self.term))).await;
        }
    }
}

fn refusal_of_seed(error: &Error) -> Failure {
    let kind = match error {
        Error::Refused(problem) if problem.kind != ProblemKind::Unavailable => FailureKind::Host,
        _ => FailureKind::PeerLost,
    };
    Failure { kind, vm_outcome: VmOutcome::Stayed, message: error.to_string() }
}

/// `None` if the agent will never take the repair: it does not know it, or has no libvirt.
fn why_repeat(error: &Error) -> Option<Failure> {
    use ProblemKind::{Invalid, NotFound};
    let is_final = matches!(error, Error::Refused(it) if matches!(it.kind, NotFound | Invalid));
    let (kind, vm_outcome) = (FailureKind::PeerLost, VmOutcome::InDoubt);
    (!is_final).then(|| Failure { kind, vm_outcome, message: error.to_string() })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A first wave starts thousands at once, before any is saved. Each async wrapper doubles the size of
    /// the future that it is given, and big ones took a millisecond each to start.
    #[test]
    fn an_order_that_waits_takes_little_memory() {
        fn size<'a, F>(_: impl FnOnce(&'a Arc<Leader>, Order) -> F) -> usize {
            size_of::<F>()
        }
        let bytes = size(Leader::carry_out);
        assert!(bytes <= 16 << 10, "{bytes}");
    }
}
