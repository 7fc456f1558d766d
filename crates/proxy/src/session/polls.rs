//! Answers polls of a job. Nova goes by them alone, so it must get one that says how its move ended.

use std::sync::Arc;

use decant_api::MigrationId;
use decant_libvirt::Uuid;
use decant_libvirt::message::Message;
use decant_libvirt::xdr::{Decoder, Encoder};

use super::Session;
use crate::job::{Job, Status};
use crate::replies::UNBOUNDED;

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
            job.on_polled();
            self.polled.lock().insert(domain);
        }
        self.ask(call, move |this, reply| {
            let Some(status) = job.status().filter(|_| reply.status == 0 || is_own) else {
                return this.caller.send(&reply, &[]);
            };
            // libvirt's own figures cover the disks too.
            let has_job = reply.status == 0 && Decoder::new(&reply.body).u32() == Ok(UNBOUNDED);
            if status.progress.is_streamed && status.outcome.is_none() && has_job {
                return this.caller.send(&reply, &[]);
            }
            if status.outcome.is_some() {
                this.polled.lock().remove(&domain);
                this.forget(domain, &job);
            }
            this.reply(&reply, 0, encode(&status));
        });
    }

    /// Passes on a poll of libvirt's own move. If libvirtd dies first, the adopted job answers it, since
    /// at an error Nova would record the source.
    pub(super) fn poll(
        self: &Arc<Self>,
        domain: Uuid,
        call: Message,
        encode: fn(&Status) -> Encoder,
    ) {
        let was_over = self.own_job(domain).is_some_and(|it| it.is_spare());
        self.ask(call, move |this, reply| {
            let has_died = this.awaited.lock().is_none();
            if let Some(job) = this.own_job(domain).filter(|_| has_died) {
                return this.report(domain, job, reply, encode);
            }
            // Once the guest has left, libvirtd answers with an error.
            let is_last = was_over || reply.status != 0;
            match is_last {
                true => this.polled.lock().remove(&domain),
                false => this.polled.lock().insert(domain),
            };
            this.caller.send(&reply, &[]);
            if let Some(spare) = this.own_job(domain).filter(|it| is_last && it.is_spare()) {
                this.forget(domain, &spare);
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
        let spare = self.jobs.spare(id);
        self.caller.on_completed(domain, id);
        self.own_jobs.lock().iter_mut().for_each(|own| _ = own.insert(domain, spare.clone()));
        spare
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
