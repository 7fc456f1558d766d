//! Serves a Perform call with a move that the agent makes.

use std::sync::Arc;
use std::time::Duration;

use decant_api::proxy::{Order, Outcome, Progress, Steer};
use decant_libvirt::Uuid;
use decant_libvirt::message::{Message, Procedure};
use decant_libvirt::xdr::Encoder;

use super::{BUSY, Session};
use crate::call::Handle;
use crate::job::Job;
use crate::replies::{Event, Refusal};

/// Nova polls twice a second.
const NEXT_POLL: Duration = Duration::from_secs(2);

impl Session {
    pub(super) fn perform(self: &Arc<Self>, handle: &Handle, order: Order, call: &Message) {
        let (uuid, vm) = (handle.domain.uuid, &handle.domain.name);
        let job = self.jobs.open(uuid, order.allows_postcopy);
        self.note_call(handle, job.clone());
        let Some(job) = job else {
            return self.refuse(call, Refusal::Invalid, BUSY);
        };
        if self.own_jobs.lock().as_mut().map(|own| own.insert(uuid, job.clone())).is_none() {
            return self.jobs.close(uuid);
        }
        // libvirtd may have gone since the probe, and this job was then not among those abandoned.
        if self.awaited.lock().is_none() {
            job.abandon();
        }
        self.insure(uuid, job.id, call);
        let mut told = Progress::default();
        let outcome = job.run(order, |progress| self.announce(handle, &mut told, progress));
        self.jobs.close(uuid);
        let mut spare = None;
        if outcome == Outcome::Completed && !job.is_polled() {
            // It may have fitted between two polls.
            spare = self.await_last_poll(uuid, job.id);
            if spare.is_none() {
                self.forget(uuid, &job);
            }
        } else if !job.status().has_begun {
            self.forget(uuid, &job);
        }
        // Afterwards libvirtd answers for a guest that has stayed, and Nova would record a failure.
        if outcome == Outcome::Cancelled {
            self.await_poll(uuid, &job, NEXT_POLL);
        }
        job.retire();
        self.answer(&outcome, call);
        tracing::info!(vm, id = %job.id, ?outcome, "a migration ended");
        spare.iter().chain([&job]).for_each(|it| it.on_answered());
        if outcome == Outcome::Completed {
            self.let_success_lapse(uuid, spare.as_ref().unwrap_or(&job));
        }
    }

    pub(super) fn answer(&self, outcome: &Outcome, call: &Message) {
        match outcome {
            // The reply is a cookie, which a caller that migrates peer to peer ignores.
            Outcome::Completed => self.reply(call, 0, Encoder::default().bytes([])),
            Outcome::Cancelled => {
                self.refuse(call, Refusal::Aborted, "migration out: canceled by client")
            }
            Outcome::Failed(why) => self.refuse(call, Refusal::Failed, why),
        }
    }

    pub(super) fn steer(&self, job: &Job, steer: Steer, call: &Message) {
        match (job.steer(steer), steer) {
            (Err(why), Steer::Cancel | Steer::StartPostcopy) => {
                self.refuse(call, Refusal::Invalid, &why)
            }
            (Err(why), _) => self.refuse(call, Refusal::Failed, &why),
            (Ok(()), _) => {
                let is_own = self.own_jobs.lock().iter().flatten().any(|it| it.1.id == job.id);
                if is_own && steer == Steer::StartPostcopy {
                    job.on_switched();
                }
                self.reply(call, 0, Encoder::default())
            }
        }
    }

    /// QEMU's stream has no postcopy, so it ends its precopy with as long a pause as it takes.
    pub(super) fn start_postcopy(self: &Arc<Self>, handle: &Handle, job: Arc<Job>, call: Message) {
        const SET_MAX_DOWNTIME: Procedure = Procedure::remote(166);
        const QEMUS_MOST_MS: u64 = 2_000_000;
        if !job.status().progress.is_streamed {
            return self.steer(&job, Steer::StartPostcopy, &call);
        }
        let (procedure, body) = (call.procedure, handle.domain.encode().u64(QEMUS_MOST_MS).u32(0));
        let was_forced = job.is_forced();
        job.set_forced(true);
        self.ask(
            Message { procedure: SET_MAX_DOWNTIME, body: body.finish(), ..call },
            move |this, reply| {
                job.set_forced(was_forced || reply.status == 0);
                this.caller.send(&Message { procedure, ..reply }, &[])
            },
        );
    }

    /// The move that this caller follows by its polls, unless it knows that it is too late to abort.
    pub(super) fn monitored_job(&self, domain: Uuid) -> Option<Arc<Job>> {
        let own = self.own_job(domain).filter(|it| self.jobs.is_latest(domain, it));
        own.filter(|it| {
            it.is_polled() && !it.was_switched() && (!it.is_past() || it.has_completed())
        })
    }

    /// Takes an abort as a request, as libvirt does during Finish: the polls say whether it came in
    /// time. At an error Nova would stop polling, and record the source though the move goes on.
    pub(super) fn abort_own(self: &Arc<Self>, job: Arc<Job>, call: Message) {
        // libvirtd has let this caller begin the move, and a hang-up would cancel it too.
        self.ask(call, move |this, reply| {
            this.serve(reply, move |this, reply| {
                job.cancel();
                this.reply(&reply, 0, Encoder::default());
            })
        })
    }

    /// Sends the events for what has happened since the caller was `told`.
    fn announce(&self, handle: &Handle, told: &mut Progress, now: &Progress) {
        if now.is_streamed {
            return;
        }
        let rounds = (told.round + 1..=now.round).map(Event::Iteration);
        let postcopy = (now.is_postcopy && !told.is_postcopy).then_some(Event::Postcopy);
        told.round = told.round.max(now.round);
        told.is_postcopy |= now.is_postcopy;
        for event in rounds.chain(postcopy) {
            let callbacks = self.callbacks.lock().clone();
            for (callback, (id, domain)) in callbacks {
                if id == event.id() && domain.is_none_or(|it| it == handle.domain.uuid) {
                    self.caller.send(&event.encode(callback, handle), &[]);
                }
            }
        }
    }
}
