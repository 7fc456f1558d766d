//! Keeps a caller connected until it has heard how its moves ended, though libvirtd or the proxy dies.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::time::Duration;

use decant_api::MigrationId;
use decant_api::proxy::Outcome;
use decant_libvirt::Uuid;
use decant_libvirt::message::{Message, Procedure};
use decant_threads::Reserved;

use super::polls::POLL_TIMEOUT;
use super::{Session, gone};
use crate::caller::{Caller, Notes, OpenMove};
use crate::job::{Job, Jobs};
use crate::limits::Slots;

/// libvirt's client drops the replies that it has not read when its connection closes.
const LINGER: Duration = Duration::from_secs(1);

impl Session {
    /// Serves a dead proxy's caller as if libvirtd had gone, until it has heard the end of its moves.
    pub fn take_over(caller: UnixStream, file: File, jobs: Arc<Jobs>) -> std::io::Result<()> {
        let notes = Notes::read(&file)?;
        let caller = Caller::inherit(caller, notes.clone(), file);
        let this = Self::new(caller, UnixStream::pair()?.0, jobs);
        this.awaited.lock().take();
        let (moves, calls) = notes.split();
        moves.into_iter().for_each(|it| this.adopt(it));
        calls.into_iter().for_each(|call| this.on_message(call, &[], None));
        this.relay(&Slots::new(1));
        Ok(())
    }

    /// Sees to it that the caller hears how the move ends, even if the proxy dies.
    pub(super) fn insure(self: &Arc<Self>, domain: Uuid, id: MigrationId, call: &Message) {
        let insured = Reserved::new("stand-by").map_err(std::io::Error::other).and_then(|thread| {
            let Some(descriptors) = self.caller.on_move(domain, id, call.serial)? else {
                return Ok(());
            };
            self.run_on(thread, move |this| {
                this.jobs.agent.keep_standing_by(&descriptors, || this.own_jobs.lock().is_some())
            });
            Ok(())
        });
        if let Err(error) = insured {
            tracing::warn!(%error, "this caller would not outlive the proxy");
        }
    }

    /// Cancels the caller's moves. If it is too late for one, the caller keeps its connection until
    /// it has heard the end of them all, or it would record the guest on the wrong host.
    pub(super) fn outlive_libvirtd(self: &Arc<Self>) {
        let awaited = self.awaited.lock().take();
        let own = Vec::from_iter(self.own_jobs.lock().iter().flat_map(BTreeMap::values).cloned());
        if own.iter().filter(|job| !job.abandon()).count() == 0 {
            return;
        }
        for ((number, _), on_reply) in awaited.into_iter().flatten() {
            on_reply(self, gone(Procedure::remote(number)));
        }
        // The thread that waits for one of these may be the one that polls.
        let unanswered = std::mem::take(&mut *self.unanswered.lock());
        for (serial, procedure) in unanswered {
            self.caller.send(&Message { serial, ..gone(procedure) }, &[]);
        }
        own.iter().for_each(|job| job.await_answer());
        let is_awaited = |own: &mut Option<BTreeMap<_, Arc<Job>>>| {
            own.iter().flatten().any(|(_, job)| job.is_polled())
        };
        self.own_job_removed.wait_while_for(&mut self.own_jobs.lock(), is_awaited, POLL_TIMEOUT);
        std::thread::sleep(LINGER);
    }

    /// Has the agent say how a move ends, since whoever was to answer its call has died.
    fn adopt(self: &Arc<Self>, (domain, id, call): OpenMove) {
        if self.caller.has_completed(id) {
            let spare = self.keep_spare(domain, id);
            call.iter().for_each(|call| self.answer(&Outcome::Completed, call));
            return spare.on_answered();
        }
        let Ok(thread) = Reserved::new("adopted") else { return self.caller.close() };
        let Some(job) = self.jobs.reopen(domain, id) else { return self.caller.close() };
        self.own_jobs.lock().iter_mut().for_each(|own| _ = own.insert(domain, job.clone()));
        self.run_on(thread, move |this| {
            let outcome = job.follow(None, |_| {});
            this.jobs.close(domain);
            job.retire();
            call.iter().for_each(|call| this.answer(&outcome, call));
            job.on_answered();
            tracing::info!(%id, ?outcome, "a migration ended that had outlived its call's server");
        });
    }
}
