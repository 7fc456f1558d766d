//! Answers polls of a job, as [`crate::verdict`] decides. Nova goes by them alone, so it must get one that
//! says how its move ended.
//!
//! A poll names no move, and Nova's first comes before its Perform call. But it names the QEMU for which the
//! caller looked the domain up. So a call that has returned answers for that QEMU alone.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use decant_api::MigrationId;
use decant_api::proxy::Outcome;
use decant_libvirt::message::Message;
use decant_libvirt::xdr::{Decoder, Encoder};
use decant_libvirt::{JobStats, Parameter, Uuid};

use super::Session;
use crate::call::Handle;
use crate::job::{Job, Status};
use crate::replies::{Refusal, job_stats};
use crate::verdict::{JobType, Known, Libvirtd, Verdict, decide, of_end};

/// Nova polls twice a second, unless it waits for its database.
pub(super) const POLL_TIMEOUT: Duration = Duration::from_secs(30);

/// `VIR_ERR_NO_DOMAIN`.
const NO_DOMAIN: u32 = 42;

const NOT_MOVED: &str =
    "the domain is not running here, and no call on this connection has moved it";

/// A caller's call to migrate a domain.
#[derive(Clone)]
pub(super) struct Called {
    /// See [`Handle::id`].
    qemu: u32,
    /// `None` if the proxy has refused the call.
    job: Option<Arc<Job>>,
}

impl Session {
    /// A refusal does not take the place of a call that is still open.
    pub(super) fn note_call(&self, handle: &Handle, job: Option<Arc<Job>>) {
        let mut calls = self.calls.lock();
        if job.is_some() || !calls.contains_key(&handle.domain.uuid) {
            calls.insert(handle.domain.uuid, Called { qemu: handle.id, job });
        }
    }

    fn call_of(&self, domain: Uuid, qemu: u32) -> Option<Called> {
        self.calls.lock().get(&domain).cloned().filter(|call| call.qemu == qemu)
    }

    /// Keeps an earlier move's end from answering the polls of the next.
    pub(super) fn forget_past_call(&self, domain: Uuid) {
        let mut calls = self.calls.lock();
        if calls.get(&domain).is_some_and(|call| call.job.as_ref().is_none_or(|job| job.is_past()))
        {
            calls.remove(&domain);
        }
        drop(calls);
        if let Some(past) = self.own_job(domain).filter(|job| job.is_past()) {
            self.forget(domain, &past);
        }
    }

    /// libvirtd gets the poll too, and so judges whether the caller may ask.
    pub(super) fn poll(
        self: &Arc<Self>,
        handle: &Handle,
        call: Message,
        encode: fn(JobType, &Status) -> Encoder,
    ) {
        let (domain, qemu) = (handle.domain.uuid, handle.id);
        let before = self.own_job(domain);
        let follows_end = before.as_ref().is_some_and(|job| job.is_past());
        let followed = before.filter(|_| !follows_end);
        if let Some(job) = &followed {
            job.set_polled(true);
            self.polled.lock().insert(domain);
        }
        self.ask(call, move |this, reply| {
            let libvirtd = read_poll(&reply);
            let (known, own) = this.known((domain, qemu), followed);
            let verdict = decide(libvirtd, &known);

            let is_active = matches!(libvirtd, Libvirtd::Idle | Libvirtd::Busy);
            let is_last = verdict.is_final()
                || follows_end && is_active
                || libvirtd == Libvirtd::ShutOff && own.is_none();
            this.note_answer(domain, (libvirtd, verdict), is_last);
            if let Some(job) = own.filter(|_| is_last) {
                job.on_told();
                // The guest has come back, and this caller has not looked it up again.
                if job.has_completed() && !verdict.is_final() {
                    this.forget_past_call(domain);
                }
            }
            let forget = || {
                let over = this.own_job(domain).filter(|job| job.status().outcome.is_some());
                over.filter(|_| is_last).inspect(|job| this.forget(domain, job));
            };
            // A cancelled call is answered as soon as its job is forgotten, which must follow this reply.
            let is_cancelled = verdict == Verdict::Job(JobType::Cancelled);
            (!is_cancelled).then(forget);
            let status = known.into_status();
            match (verdict, &status.outcome) {
                (Verdict::Libvirtds, _) => this.caller.send(&reply, &[]),
                (Verdict::Job(JobType::None), _) => {
                    this.reply(&reply, 0, encode(JobType::None, &Status::default()))
                }
                (Verdict::Job(kind), _) => this.reply(&reply, 0, encode(kind, &status)),
                (Verdict::Undecided, Some(Outcome::Failed(why))) => {
                    this.refuse(&reply, Refusal::Failed, why)
                }
                (Verdict::Undecided, _) => this.refuse(&reply, Refusal::Failed, NOT_MOVED),
            }
            is_cancelled.then(forget);
        });
    }

    /// What a poll is about, with the job if that is this caller's. `followed` was open when the poll came.
    fn known(
        &self,
        (domain, qemu): (Uuid, u32),
        followed: Option<Arc<Job>>,
    ) -> (Known, Option<Arc<Job>>) {
        // If libvirtd has died, the caller's last move answers: at an error Nova would record the source.
        let has_died = self.awaited.lock().is_none();
        let stands_in =
            |job: &Job| has_died && self.jobs.is_latest(domain, job) && !has_lapsed(job);
        let called = self.call_of(domain, qemu);
        let job = called.as_ref().and_then(|call| call.job.clone());
        let open = (self.own_job(domain).filter(|job| !job.is_past() || stands_in(job)))
            .or(job.clone().filter(|job| !job.is_past()))
            .or(followed);
        match (open, self.jobs.find(domain), job) {
            (Some(job), ..) => (Known::Open(job.status()), Some(job)),
            (None, Some(other), _) => (Known::Watched(other.status()), None),
            (None, None, Some(job)) => {
                (Known::Returned { status: job.status(), is_told: job.is_told() }, Some(job))
            }
            (None, None, None) if called.is_some() => (Known::Refused, None),
            (None, None, None) => (Known::NoCall, None),
        }
    }

    /// Notes what the caller will do after a poll's answer: poll again, or ask whether the domain is active.
    fn note_answer(&self, domain: Uuid, (libvirtd, verdict): (Libvirtd, Verdict), is_last: bool) {
        match is_last {
            true => self.polled.lock().remove(&domain),
            false => self.polled.lock().insert(domain),
        };
        match (verdict, libvirtd) {
            (Verdict::Job(JobType::None), _) | (Verdict::Libvirtds, Libvirtd::Idle) => {
                self.jobless.lock().insert(domain, libvirtd == Libvirtd::ShutOff)
            }
            _ => self.jobless.lock().remove(&domain),
        };
    }

    /// Nova asks this after a poll that has shown no job, and takes "no" for a move's success. At an error
    /// it rolls back.
    pub(super) fn ask_whether_active(self: &Arc<Self>, handle: &Handle, call: Message) {
        let (domain, qemu) = (handle.domain.uuid, handle.id);
        let Some(was_shut_off) = self.jobless.lock().remove(&domain) else {
            return self.forward(&call, &[]);
        };
        self.ask(call, move |this, reply| {
            let has_stayed = this.call_of(domain, qemu).map_or(was_shut_off, |call| {
                let end = call.job.as_ref().map(|job| of_end(&job.status()));
                end != Some(Verdict::Job(JobType::Completed))
            });
            let says_no = match (reply.status, Decoder::new(&reply.body).u32()) {
                (0, word) => word == Ok(0),
                (_, code) => code == Ok(NO_DOMAIN),
            };
            match has_stayed && says_no {
                true => this.refuse(&reply, Refusal::Failed, NOT_MOVED),
                false => this.caller.send(&reply, &[]),
            }
        });
    }

    /// Fills in libvirt's record of a migration in which it sent no memory.
    pub(super) fn report_last(self: &Arc<Self>, domain: Uuid, call: Message) {
        self.ask(call, move |this, reply| {
            match this.jobs.last_completed(domain).filter(|_| is_empty_migration(&reply)) {
                Some(status) => this.reply(&reply, 0, job_stats(JobType::Completed, &status)),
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
        && body.u32() == Ok(JobType::Completed as u32)
        && Parameter::decode_all(&mut body)
            .map(BTreeMap::from_iter)
            .map(JobStats)
            .is_ok_and(is_empty)
}

fn read_poll(reply: &Message) -> Libvirtd {
    const INVALID: u32 = Refusal::Invalid as u32;
    match (reply.status, Decoder::new(&reply.body).u32()) {
        (0, Ok(0)) => Libvirtd::Idle,
        (0, Ok(kind)) if kind < JobType::Completed as u32 => Libvirtd::Busy,
        (0, _) => Libvirtd::Ending,
        (_, Ok(INVALID)) => Libvirtd::ShutOff,
        (_, Ok(NO_DOMAIN)) => Libvirtd::Undefined,
        _ => Libvirtd::Failed,
    }
}
