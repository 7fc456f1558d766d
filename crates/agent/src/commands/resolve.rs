//! Resumes or discards a held copy.
//!
//! Whoever orders a resume has just checked that no other copy can run, and this agent cannot repeat
//! that check. So an order counts for one request. After a failure or a restart the agent only finds
//! out whether the guest runs, and a guest that does not waits for the next order.

use std::sync::{Arc, Weak};
use std::time::Duration;

use decant_api::Problem;
use decant_api::agent::Resolve;
use decant_domain::outcomes::Kind as Verdict;
use decant_domain::{Departure, Mover};
use decant_libvirt::State;
use decant_threads::BACKGROUND;
use decant_vmm::Kind;
use tokio::sync::oneshot;

use super::Agent;
use crate::domains::handle_of;
use crate::inventory::{CopyState, Entry, RequestError, Resolution};
use crate::moving::internal;

/// How long a starting agent waits for the guests that it resumes, before it serves its API anyway.
const RESUME_TIMEOUT: Duration = Duration::from_secs(1);

/// How often a VMM whose resume is not confirmed is asked whether its guest runs.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

impl Agent {
    pub fn resolve(&self, name: &str, resolve: Resolve) -> Result<(), Problem> {
        let _vm_lock = self.vm_locks.lock(name);
        let host = self.fresh_host();
        let action = host.inventory.resolution_of(name, resolve)?;
        if action == Resolution::DoneAlready {
            return Ok(());
        }
        let entry = host.inventory.entries[name].clone();
        drop(host);
        if action == Resolution::Resume {
            return self.resume(&entry, resolve);
        }
        if action == Resolution::DiscardIfPaused && self.settle(&entry)? {
            return Err(RequestError::NotHeld(name.into()).into());
        }
        if entry.kind == Kind::Libvirt && !entry.has_failed() {
            let mover = self.mover_of_held(&entry)?.ok_or(RequestError::NotHeld(name.into()))?;
            mover.resolve(false).map_err(internal)?;
            let kind = if resolve.is_elsewhere { Verdict::Left } else { Verdict::Discarded };
            entry.attempt.inspect(|&id| self.keep_verdict(id, kind));
        }
        // A held copy is paused, so it does no harm until it is killed in the background.
        self.fresh_host().discard(name);
        Ok(())
    }

    /// Settles the copies that recovery left [`CopyState::Resuming`], each on its own thread, since a VMM
    /// may not answer.
    pub async fn settle_resumes(self: &Arc<Self>) {
        let settled = self.resuming().into_iter().map(|vm| {
            let (agent, (done, is_done)) = (self.clone(), oneshot::channel());
            BACKGROUND.run("resume", move || {
                agent.try_to_settle(&vm);
                _ = done.send(());
            });
            is_done
        });
        _ = tokio::time::timeout(RESUME_TIMEOUT, futures_util::future::join_all(settled)).await;
    }

    /// Settles the resumes that have failed, for as long as the agent exists.
    pub fn keep_settling(this: &Weak<Self>) {
        loop {
            std::thread::sleep(RETRY_INTERVAL);
            let Some(agent) = this.upgrade() else { return };
            agent.resuming().iter().for_each(|vm| agent.try_to_settle(vm));
        }
    }

    fn resume(&self, entry: &Entry, resolve: Resolve) -> Result<(), Problem> {
        let (name, is_domain) = (&entry.spec.name, entry.kind == Kind::Libvirt);
        let guest = self.fresh_host().guest(name);
        match &guest {
            _ if is_domain => {}
            // A request that waited in a frozen VMM's queue would take effect at any later time.
            Some(guest) => guest.vmm.await_turn().map_err(internal)?,
            None => return Err(RequestError::NotHeld(name.clone()).into()),
        }
        let mut host = self.fresh_host();
        // The copy may have died meanwhile.
        if host.inventory.resolution_of(name, resolve)? == Resolution::DoneAlready {
            return Ok(());
        }
        if let Some(held) = self.engine.moves().iter().find(|it| Some(it.id()) == entry.attempt) {
            held.release();
        }
        host.save(Entry { state: CopyState::Resuming, ..entry.clone() }).map_err(internal)?;
        drop(host);
        match guest {
            Some(guest) if !is_domain => guest.vmm.resume().map_err(internal)?,
            _ => self.resume_domain(entry)?,
        }
        entry
            .attempt
            .into_iter()
            .filter(|_| is_domain)
            .for_each(|id| self.keep_verdict(id, Verdict::Resumed));
        self.fresh_host().resumed(name);
        Ok(())
    }

    fn resume_domain(&self, entry: &Entry) -> Result<(), Problem> {
        self.mover_of_held(entry)?.map_or(Ok(()), |mover| mover.resolve(true)).map_err(internal)?;
        let Some(former) = entry.attempt.and_then(|id| self.former_moves.unfinished(id)) else {
            return Ok(());
        };
        former.keep(&mut self.libvirt()?.connect().map_err(internal)?).map_err(internal)
    }

    /// `None` if the move's record is lost, and the domain is not paused.
    fn mover_of_held(&self, entry: &Entry) -> Result<Option<Arc<dyn Mover>>, Problem> {
        let name = &entry.spec.name;
        if let Some(mover) = self.host.lock().mover(name) {
            return Ok(Some(mover));
        }
        let (libvirt, domain) = (self.libvirt()?, handle_of(&entry.spec)?);
        let state = libvirt.connect().and_then(|mut connection| connection.state(&domain));
        if !matches!(state.map_err(internal)?, State::Paused(_)) {
            return Ok(None);
        }
        let file = self.host.lock().vm_dir(name).expect("an entry has a directory").ram.clone();
        Ok(Some(Departure::adopt(libvirt, &domain, &file).map_err(internal)?))
    }

    fn resuming(&self) -> Vec<String> {
        let host = self.host.lock();
        let resuming = host.inventory.entries.values().filter(|it| it.state == CopyState::Resuming);
        resuming.map(|entry| entry.spec.name.clone()).collect()
    }

    fn try_to_settle(&self, vm: &str) {
        let _vm_lock = self.vm_locks.lock(vm);
        let entry = self.fresh_host().inventory.entries.get(vm).cloned();
        if let Some(entry) = entry.filter(|entry| entry.state == CopyState::Resuming)
            && let Err(error) = self.settle(&entry)
        {
            tracing::warn!(vm, %error, "cannot tell whether a resolved VM runs");
        }
    }

    /// Says whether a [`CopyState::Resuming`] guest runs, and lists it so if it does. Only a guest that
    /// was never handed over is resumed without an order.
    fn settle(&self, entry: &Entry) -> Result<bool, Problem> {
        let guest = self.fresh_host().guest(&entry.spec.name);
        let runs = match guest {
            Some(guest) if guest.is_only_copy(entry.epoch) => true,
            _ if entry.kind == Kind::Libvirt => {
                let mover = self.mover_of_held(entry)?;
                mover.map_or(Ok(true), |mover| mover.settle_resume()).map_err(internal)?
            }
            Some(guest) => guest.vmm.settle_resume().map_err(internal)?,
            None => false,
        };
        if runs {
            self.resume(entry, Resolve { epoch: entry.epoch, resume: true, is_elsewhere: false })?;
        }
        Ok(runs)
    }
}
