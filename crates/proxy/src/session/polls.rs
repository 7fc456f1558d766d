//! Answers polls of a job. Nova goes by them alone, so it must get one that says how its move ended.
//!
//! A poll names no move, and Nova's first comes before its Perform call. So once that call has returned,
//! its end answers only for a domain that cannot be about to move: one that has no QEMU here, or is held.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use decant_api::MigrationId;
use decant_api::proxy::Outcome;
use decant_libvirt::message::Message;
use decant_libvirt::xdr::{Decoder, Encoder};
use decant_libvirt::{JobStats, Parameter, Uuid};

use super::Session;
use crate::job::{Job, Status};
use crate::replies::{COMPLETED, Refusal, UNBOUNDED, job_stats};

/// Nova polls twice a second, unless it waits for its database.
pub(super) const POLL_TIMEOUT: Duration = Duration::from_secs(30);

/// `VIR_ERR_NO_DOMAIN`.
const NO_DOMAIN: u32 = 42;

impl Session {
    /// Puts the engine's figures into libvirtd's reply. The job's own caller gets them even once the
    /// source's QEMU is gone, from which it would conclude that the move had succeeded.
    pub(super) fn report(
        self: &Arc<Self>,
        domain: Uuid,
        job: Arc<Job>,
        call: Message,
        encode: fn(&Status) -> Encoder,
    ) {
        let is_own = self.own_job(domain).is_some_and(|it| it.id == job.id);
        if is_own {
            job.set_polled(true);
            self.polled.lock().insert(domain);
        }
        self.ask(call, move |this, reply| {
            let Some(status) = job.status().filter(|_| reply.status == 0 || is_own) else {
                return this.caller.send(&reply, &[]);
            };
            // libvirt's own figures cover the disks too.
            if status.progress.is_streamed && status.outcome.is_none() && has_job(&reply) {
                return this.caller.send(&reply, &[]);
            }
            // A cancelled call is answered as soon as its job is forgotten, which must follow this reply.
            let is_cancelled = status.outcome == Some(Outcome::Cancelled);
            if is_cancelled {
                this.reply(&reply, 0, encode(&status));
            }
            if status.outcome.is_some() {
                this.polled.lock().remove(&domain);
                this.forget(domain, &job);
            }
            if !is_cancelled {
                this.reply(&reply, 0, encode(&status));
            }
        });
    }

    /// Passes on a poll while decant has no move of the domain open. If libvirtd has died, the
    /// caller's last move answers, since at an error Nova would record the source.
    pub(super) fn poll(
        self: &Arc<Self>,
        domain: Uuid,
        call: Message,
        encode: fn(&Status) -> Encoder,
    ) {
        let past = self.own_job(domain).filter(|it| it.is_past());
        self.ask(call, move |this, reply| {
            let has_died = this.awaited.lock().is_none();
            let own = this.own_job(domain).filter(|it| this.jobs.is_latest(domain, it));
            if let Some(job) = own.clone().filter(|it| has_died && !has_lapsed(it)) {
                return this.report(domain, job, reply, encode);
            }
            let is_last = past.is_some() && reply.status == 0 || has_no_qemu(&reply);
            match is_last {
                true => this.polled.lock().remove(&domain),
                false => this.polled.lock().insert(domain),
            };
            let end = own.filter(|it| it.is_past() && !it.is_spare()).and_then(|it| it.status());
            match end.filter(|it| has_no_qemu(&reply) || it.progress.is_held && has_job(&reply)) {
                Some(end) => this.reply(&reply, 0, encode(&end)),
                None => this.caller.send(&reply, &[]),
            }
            if let Some(past) = this.own_job(domain).filter(|it| is_last && it.is_past()) {
                this.forget(domain, &past);
            }
        });
    }

    /// Fills in libvirt's record of a migration in which it sent no memory.
    pub(super) fn report_last(self: &Arc<Self>, domain: Uuid, call: Message) {
        self.ask(call, move |this, reply| {
            match this.jobs.last_completed(domain).filter(|_| is_empty_migration(&reply)) {
                Some(status) => this.reply(&reply, 0, job_stats(&status)),
                None => this.caller.send(&reply, &[]),
            }
        });
    }

    /// Keeps a completed move for a caller that will poll it once more, and go by that poll alone.
    pub(super) fn await_last_poll(&self, domain: Uuid, id: MigrationId) -> Option<Arc<Job>> {
        // Held, so that an answer to a poll either comes first, or finds the spare.
        let mut polled = self.polled.lock();
        polled.remove(&domain).then(|| self.keep_spare(domain, id))
    }

    pub(super) fn keep_spare(&self, domain: Uuid, id: MigrationId) -> Arc<Job> {
        let spare = self.jobs.spare(domain, id);
        self.caller.on_completed(domain, id);
        self.own_jobs.lock().iter_mut().for_each(|own| _ = own.insert(domain, spare.clone()));
        spare
    }

    /// Waits until a caller that polls the job has heard its end, or has gone.
    pub(super) fn await_poll(&self, domain: Uuid, job: &Job, timeout: Duration) {
        let is_untold = |own: &mut Option<BTreeMap<Uuid, Arc<Job>>>| {
            let kept = own.as_ref().and_then(|it| it.get(&domain));
            kept.is_some_and(|it| it.id == job.id && it.is_polled())
        };
        self.own_job_removed.wait_while_for(&mut self.own_jobs.lock(), is_untold, timeout);
    }

    /// Lets a success stand in for a dead libvirtd only for a while, since the guest may come back.
    pub(super) fn let_success_lapse(&self, domain: Uuid, job: &Job) {
        self.await_poll(domain, job, POLL_TIMEOUT);
        job.set_polled(false);
        self.caller.forget_move(job.id);
    }

    pub(super) fn own_job(&self, domain: Uuid) -> Option<Arc<Job>> {
        self.own_jobs.lock().as_ref()?.get(&domain).cloned()
    }

    pub(super) fn forget(&self, domain: Uuid, job: &Job) {
        self.caller.forget_move(job.id);
        let mut own = self.own_jobs.lock();
        own.iter_mut().for_each(|own| own.retain(|uuid, it| (*uuid, it.id) != (domain, job.id)));
        self.own_job_removed.notify_all();
    }
}

fn has_lapsed(job: &Job) -> bool {
    !job.is_polled() && job.has_completed()
}

fn is_empty_migration(reply: &Message) -> bool {
    let mut body = Decoder::new(&reply.body);
    let is_empty = |it: JobStats| it.is_outgoing_migration() && it.get("memory_total") == 0;
    reply.status == 0
        && body.u32() == Ok(COMPLETED)
        && Parameter::decode_all(&mut body)
            .map(BTreeMap::from_iter)
            .map(JobStats)
            .is_ok_and(is_empty)
}

fn has_job(reply: &Message) -> bool {
    reply.status == 0 && Decoder::new(&reply.body).u32() == Ok(UNBOUNDED)
}

/// Nova takes either of these errors for a move's success.
fn has_no_qemu(reply: &Message) -> bool {
    let code = Decoder::new(&reply.body).u32();
    reply.status != 0 && code.is_ok_and(|it| [NO_DOMAIN, Refusal::Invalid as u32].contains(&it))
}
