//! Runs the [passages](decant_domain::passthrough) that leave this host, and follows those that arrive.

mod admission;
pub mod arrivals;
pub mod ended;
mod history;
mod runner;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use decant_api::MigrationId;
use decant_api::proxy::{Consent, Ending, Outcome, Unserved};
use decant_domain::Libvirt;
use decant_domain::passthrough::{Answer, Error, Here, Passage, Record, SourceCopy, Verdict};
use decant_libvirt::perform_cookie;
use parking_lot::{Condvar, Mutex};

use self::admission::Admitted;
pub use self::admission::Refusal;
use self::history::History;
use super::leftover;
use crate::config::Config;
use crate::peers::Peers;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How long libvirtd gets to take up a call, and the proxy to pass on its reply.
const CALL_DELAY: Duration = Duration::from_secs(1);

const EXITED: &str = "libvirtd or the proxy has exited, and the migration did not complete";
const HELD: &str = "the guest may have run on the destination, so it is kept paused here until \
                    that host shows the guest, or until `decant vm resolve --local`";
const SUSPENDED: &str = "someone has suspended the guest, and libvirt would resume it on the \
                         destination; it has stayed, paused, and another call can move it as it is";

/// This host's passages: the latest of each domain, by its name.
pub struct Passages {
    /// This host's name.
    host: String,
    libvirt: Libvirt,
    peers: Peers,
    all: Mutex<BTreeMap<String, Arc<OpenPassage>>>,
    /// Those that were peer to peer and moved their guest. A record goes before its caller is answered.
    completed: History,
}

/// A passage, as its runner and the proxy's connections share it.
pub struct OpenPassage {
    record: Record,
    /// For a caller that loses Perform's reply. It may hold passwords, so it is in no record.
    definition: Option<String>,
    status: Mutex<Status>,
    changed: Condvar,
}

struct Status {
    passage: Passage,
    /// Whether the proxy has yet to send the call, or to get its reply.
    is_call_open: bool,
    /// Since when every step has failed, as without libvirtd.
    stuck_since: Option<Instant>,
}

/// Why a held copy was not resolved as the operator asked.
#[derive(Debug, thiserror::Error)]
pub enum ResolveError {
    #[error("it has not been done yet; see the agent's log")]
    Pending,
    #[error("`{0}` has taken the guest over, so this copy was stale, and is gone")]
    Stale(String),
}

impl Passages {
    /// Goes on with what an earlier agent recorded.
    pub fn recover(libvirt: Libvirt, peers: Peers, config: &Config) -> Arc<Self> {
        let (host, completed) =
            (config.name.clone(), History::at(config.state_dir.join("escorted")));
        let this = Arc::new(Self { host, libvirt, peers, all: Mutex::default(), completed });
        for record in Record::load_all() {
            let passage = Passage::recovered(record.terms(), !record.was_never_held);
            let open = OpenPassage::new(record, None, passage, false);
            this.all.lock().insert(open.record.name.clone(), open.clone());
            runner::spawn(&this, open, None);
        }
        this
    }

    /// Fails unless libvirt can make the migration safely. [`OpenPassage::on_hang_up`] must follow.
    pub fn begin(
        self: &Arc<Self>,
        id: MigrationId,
        call: &Unserved,
    ) -> Result<(Arc<OpenPassage>, Consent), Refusal> {
        let Admitted { record, definition, drops_multifd } = self.admit(id, call)?;
        let mut copy = SourceCopy::open(&self.libvirt, &record)?;
        let (domain, passage) = (record.domain()?, Passage::new(record.terms()));
        let mut all = self.all.lock();
        if all.get(&record.name).is_some_and(|it| it.has(&record.qemu)) {
            return Err(Refusal::Busy);
        }
        record.save()?;
        let open = OpenPassage::new(record, definition, passage, true);
        all.insert(domain.name.clone(), open.clone());
        drop(all);
        leftover::forget(&domain);
        let guarded = copy.guard();
        runner::spawn(self, open.clone(), Some(copy));
        guarded.inspect_err(|_| drop(open.conclude(false)))?;
        let consent = Consent { arrives_paused: open.record.arrives_paused, drops_multifd };
        Ok((open, consent))
    }

    /// Takes libvirt's reply, and waits until it is clear what the caller is to be told.
    pub fn conclude(&self, id: MigrationId, has_succeeded: bool) -> Ending {
        // In this order, since the runner notes a success before another passage can replace it.
        let open = self.find(id);
        if self.has_completed(id) {
            open.iter().for_each(|it| it.on_hang_up());
            return Ending::Moved;
        }
        open.map_or(Ending::AsReplied, |it| it.conclude(has_succeeded))
    }

    /// Whether this agent or an earlier one has seen the migration through, and the guest has moved.
    pub fn has_completed(&self, id: MigrationId) -> bool {
        self.completed.contains(id)
    }

    pub fn find(&self, id: MigrationId) -> Option<Arc<OpenPassage>> {
        self.all.lock().values().find(|it| it.record.id == id).cloned()
    }

    /// Whether the domain has a passage with no answer yet, which would take another move for its own.
    pub fn is_undecided(&self, uuid: &str) -> bool {
        // The domain may have had another under an earlier name.
        let mut own = self.list().into_iter().filter(|it| it.record.uuid == uuid);
        own.any(|it| it.wait_for(2 * CALL_DELAY, |it| it.answer().is_some()).answer().is_none())
    }

    /// Tries to cancel a migration whose caller can no longer steer it.
    pub fn abort(&self, open: &OpenPassage) {
        if !open.passage().is_over()
            && let Ok(domain) = open.record.domain()
        {
            _ = self.libvirt.connect().and_then(|mut it| match it.job(&domain, false) {
                // Such as a backup, behind which the call waits.
                Ok(Some(job)) if !job.is_outgoing_migration() => Ok(()),
                _ => it.abort_job(&domain),
            });
        }
    }

    /// For an agent that is stopping: cancels every migration that libvirt still can, from now on.
    pub fn keep_aborting(self: &Arc<Self>) {
        let this = self.clone();
        decant_threads::BACKGROUND.run("passage", move || {
            loop {
                for open in this.list() {
                    let passage = open.passage();
                    if passage.reply().is_none() && passage.answer().is_none() {
                        this.abort(&open);
                    }
                }
                std::thread::sleep(CALL_DELAY);
            }
        });
    }

    /// Whether a guest may wait for this agent, and the agent can help it.
    pub fn needs_agent(&self) -> bool {
        self.list().iter().any(|it| {
            let status = it.status.lock();
            status.passage.needs_agent()
                && status.stuck_since.is_none_or(|it| it.elapsed() < Passage::PATIENCE)
        })
    }

    /// For a caller whose proxy or libvirtd has died with libvirt's reply to come.
    pub fn await_outcome(&self, open: &OpenPassage) -> Outcome {
        if open.record.uri.is_none() {
            return self.await_commit(open);
        }
        match (open.await_ending(), open.passage().reply()) {
            (Ending::Moved, _) | (Ending::AsReplied, Some(true)) => Outcome::Completed,
            (Ending::AsReplied, _) => Outcome::Failed(EXITED.into()),
            (Ending::Failed(why), _) => Outcome::Failed(why),
        }
    }

    /// A caller that is not peer to peer has yet to call Finish. After a failure it has Finish end the
    /// destination's copy, without which a source in postcopy cannot go on.
    fn await_commit(&self, open: &OpenPassage) -> Outcome {
        let record = &open.record;
        let mut deadline = Instant::now() + Passage::PATIENCE;
        loop {
            match SourceCopy::open(&self.libvirt, record).and_then(|mut it| it.look()) {
                Ok(Here::Postcopy | Here::PostcopyPaused | Here::Ended | Here::Migrated) => {
                    let definition = open.definition.as_deref();
                    return Outcome::Performed(perform_cookie(
                        &record.name,
                        &record.uuid,
                        definition,
                    ));
                }
                // Only libvirtd can tell, and a guess of failure could end the guest.
                Err(Error::Libvirt(_)) if self.libvirt.connect().is_err() => {
                    deadline = Instant::now() + Passage::PATIENCE
                }
                Ok(Here::Migrating) | Err(_) if Instant::now() < deadline => {}
                _ => return Outcome::Failed(EXITED.into()),
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    /// Resumes or ends a held copy, on an operator's word. `None` if it is none of these.
    pub fn resolve(&self, name: &str, resume: bool) -> Option<Result<(), ResolveError>> {
        let open = self.all.lock().get(name).cloned()?;
        // An agent that has just started has yet to look at the copy.
        open.wait_for(5 * CALL_DELAY, |it| it.answer().is_some());
        let verdict = if resume { Verdict::Resume } else { Verdict::Discard };
        open.status.lock().passage.on_verdict(verdict).then_some(())?;
        open.changed.notify_all();
        let passage = open.wait_for(2 * Passage::PATIENCE, Passage::is_over);
        Some(match passage.answer() {
            _ if !passage.is_over() => Err(ResolveError::Pending),
            Some(Answer::Moved) if resume => {
                Err(ResolveError::Stale(open.record.destination.clone()))
            }
            _ => Ok(()),
        })
    }

    fn list(&self) -> Vec<Arc<OpenPassage>> {
        self.all.lock().values().cloned().collect()
    }
}

impl OpenPassage {
    fn new(
        record: Record,
        definition: Option<String>,
        passage: Passage,
        is_call_open: bool,
    ) -> Arc<Self> {
        let status = Status { passage, is_call_open, stuck_since: None }.into();
        Arc::new(Self { record, definition, status, changed: Condvar::new() })
    }

    /// The proxy has passed on libvirt's reply, or never will.
    pub fn on_hang_up(&self) {
        self.status.lock().is_call_open = false;
        self.changed.notify_all();
    }

    /// See [`Passage::on_ended_unsent`].
    pub fn on_ended_unsent(&self) {
        self.status.lock().passage.on_ended_unsent();
        self.changed.notify_all();
    }

    /// Whether that QEMU is still this passage's to decide on.
    fn has(&self, qemu: &str) -> bool {
        self.record.qemu == qemu && !self.passage().is_over()
    }

    fn passage(&self) -> Passage {
        self.status.lock().passage
    }

    fn wait_for(&self, timeout: Duration, is_ready: impl Fn(&Passage) -> bool) -> Passage {
        let mut status = self.status.lock();
        self.changed.wait_while_for(&mut status, |it| !is_ready(&it.passage), timeout);
        status.passage
    }

    fn conclude(&self, has_succeeded: bool) -> Ending {
        self.status.lock().passage.on_reply(has_succeeded);
        self.on_hang_up();
        self.await_ending()
    }

    fn await_ending(&self) -> Ending {
        let mut status = self.status.lock();
        loop {
            match status.passage.answer() {
                Some(Answer::AsReplied) => return Ending::AsReplied,
                Some(Answer::Moved) => return Ending::Moved,
                Some(Answer::Held) => return Ending::Failed(HELD.into()),
                Some(Answer::Suspended) => return Ending::Failed(SUSPENDED.into()),
                None => self.changed.wait(&mut status),
            }
        }
    }
}
