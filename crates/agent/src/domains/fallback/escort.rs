//! Watches over a migration that the proxy has left to libvirt, and that its caller steers.
//!
//! libvirt resumes the source if Finish seems to have failed, though only the reply may be lost. So
//! the source raises the bar first. If the guest was sent whole and the migration failed, the
//! destination's libvirtd is asked whether it has the guest, and [`next`] says what follows.

use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use decant_api::MigrationId;
use decant_api::agent::{GrantedArrival, GrantedDisks};
use decant_api::disks::REFUSAL;
use decant_api::proxy::{Ending, Outcome, Unserved};
use decant_domain::definition::{self, Stamp};
use decant_domain::{Definition, DomainQemu, Libvirt, resume_blocker};
use decant_http::AgentClient;
use decant_libvirt::PauseReason::{ApiError, Migration, Other};
use decant_libvirt::{Domain, DomainXml, JobStats, State, XmlView, perform_cookie};
use parking_lot::{Condvar, Mutex};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::domain_log;
use super::watcher::{Local, Trouble};
use crate::domains::leftover;
use crate::peers::Peers;
use crate::{files, grant};

/// Has a record for each domain. They outlive a reboot, as the definitions do.
const DIRECTORY: &str = "/var/lib/libvirt/decant-escorted";

/// How many completed migrations are remembered, for callers that have yet to hear of them.
const HISTORY: usize = 1024;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The interval while a copy is held, or its destination is away.
const IDLE_INTERVAL: Duration = Duration::from_secs(2);
/// How long libvirtd gets to take up a call that was sent as the proxy or the agent died.
const QUEUED_CALL: Duration = Duration::from_secs(1);
/// libvirt lets such a call wait 30 s for the domain's job.
const JOB_WAIT: Duration = Duration::from_secs(32);
/// How long a caller waits for a destination that is still arriving. libvirt's keepalive takes 30 s.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(40);

/// What `virsh domstate --reason` says of a guest that has arrived paused.
const WAITING: &str = "paused (user)";

const NO_HOST: &str = "the call names no host that decant could ask; use TCP, TLS or ssh";
const EXITED: &str = "libvirtd or the proxy has exited, and the migration did not complete";
const HELD: &str = "the guest may have run on the destination, so it is kept paused here until \
                    that host shows the guest, or until `decant vm resolve --local`";
const STALE: &str = "the destination's copy stays paused, since the guest may have run on here after \
                     it was sent; `virsh destroy` it there, or `virsh resume` it if you know better";
const NO_AUTOSTART: &str = "the domain has ended here, and may run elsewhere, so its autostart stays \
                            off; if it does not, `virsh autostart --disable` it, and then enable that";

/// This host's escorted migrations: the latest of each domain, by its name.
pub struct Escorts {
    libvirt: Libvirt,
    peers: Peers,
    all: Mutex<BTreeMap<String, Arc<Escort>>>,
    /// The latest that were peer to peer and moved their guest. A record goes before the caller is answered.
    completed: Mutex<VecDeque<MigrationId>>,
    /// It needs no sync, since no caller outlives a reboot.
    completed_file: PathBuf,
}

pub struct Escort {
    record: Record,
    status: Mutex<Status>,
    changed: Condvar,
}

#[derive(Clone, Serialize, Deserialize)]
struct Record {
    id: MigrationId,
    name: String,
    uuid: String,
    qemu: String,
    /// `None` if the migration is not peer to peer.
    uri: Option<String>,
    host: String,
    destination: String,
    is_barred: bool,
    /// Only an earlier agent reads it.
    persists: bool,
    undefines: bool,
    stamp: Stamp,
    autostart: bool,
    checkpoints: Vec<String>,
    unlocked_files: Vec<PathBuf>,
    arrives_paused: bool,
    was_running: bool,
    stays_paused: bool,
    /// How long libvirt's log of the domain was at the start.
    log_bytes: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    log_birth: Option<SystemTime>,
}

#[derive(Clone, Default)]
struct Status {
    /// Whether the proxy has yet to send the call, or to get its reply.
    is_call_open: bool,
    /// Whether libvirt's reply was a success, if that is known.
    has_succeeded: Option<bool>,
    /// What an operator has said of a held copy: whether to resume it.
    order: Option<bool>,
    is_held: bool,
    /// Since when every step has failed, as without libvirtd.
    stuck_since: Option<Instant>,
    /// For a caller that loses Perform's reply. It may hold passwords, so it is in no record.
    definition: Option<String>,
    ending: Option<Ending>,
    is_done: bool,
}

/// What this agent has seen for itself. A later one must do without it.
#[derive(Default)]
struct Seen {
    /// See [`next`].
    is_prompt: bool,
    /// Whether this copy ended without having run again.
    has_left: bool,
    /// Whether more shows that than a line which QEMU could have put into the domain's log.
    has_surely_left: bool,
    has_warned: bool,
    /// Whether libvirt was seen at work on the migration.
    has_begun: bool,
    /// When the domain was first found with no migration.
    idle_since: Option<Instant>,
}

/// The source's copy.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Here {
    /// libvirt is at work on it, or may go on with its postcopy.
    Migrating,
    /// It was never sent whole.
    Intact,
    Sent,
    Ended,
    /// It has ended without leaving, and the domain has been booted here since.
    Restarted,
    /// The domain has another QEMU for any other reason, or a later escort.
    Replaced,
}

/// The destination's copy.
#[derive(Clone, Copy, Debug, PartialEq)]
enum There {
    Whole,
    Absent,
    Unclear,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Wait,
    Keep,
    End,
    HandOver,
    Forget,
}

/// An absent guest may have run and ended. So absence counts only if `is_prompt`: nothing has kept this
/// host from asking since the migration failed, and for a sent copy, the [witness](super::witness) vouches.
fn next(here: Here, there: There, is_prompt: bool, order: Option<bool>) -> Action {
    match (here, there, order) {
        (Here::Migrating, ..) => Action::Wait,
        (Here::Intact | Here::Restarted, ..) => Action::Keep,
        (Here::Replaced, ..) => Action::Forget,
        (Here::Sent, There::Whole, _) | (Here::Sent, _, Some(false)) => Action::End,
        (Here::Sent, _, Some(true)) => Action::Keep,
        (Here::Sent | Here::Ended, There::Absent, _) if is_prompt => Action::Keep,
        (Here::Ended, There::Whole, _) => Action::HandOver,
        (Here::Ended, There::Absent, _) | (Here::Ended, _, Some(_)) => Action::Forget,
        (Here::Sent | Here::Ended, ..) => Action::Wait,
    }
}

/// A destination that cannot be asked, or that no longer has the guest, does not undo a success. If
/// libvirt's reply is lost, the way in which this copy ended shows one, unless an operator ended it.
fn has_moved(
    record: &Record,
    status: &Status,
    seen: &Seen,
    (here, action): (Here, Action),
) -> bool {
    let has_left = here == Here::Ended && seen.has_surely_left && status.order.is_none();
    action == Action::HandOver || record.uri.is_some() && status.has_succeeded.unwrap_or(has_left)
}

/// A caller that is not peer to peer gets Perform's reply before the end. If its Finish then fails,
/// only this agent can resume the guest. But that caller may never go on.
fn needs_agent(status: &Status, is_peer_to_peer: bool, waited: Duration) -> bool {
    let is_performed = !is_peer_to_peer && status.has_succeeded == Some(true);
    let awaits_finish = is_performed && !status.is_done && !status.is_held;
    (status.ending.is_none() || awaits_finish && waited < ANSWER_TIMEOUT)
        && status.stuck_since.is_none_or(|it| it.elapsed() < ANSWER_TIMEOUT)
}

/// What a caller that migrates peer to peer is told in place of libvirt's reply.
fn outcome(ending: Ending, has_succeeded: Option<bool>) -> Outcome {
    match ending {
        Ending::Moved => Outcome::Completed,
        Ending::Failed(why) => Outcome::Failed(why),
        Ending::AsReplied if has_succeeded == Some(true) => Outcome::Completed,
        Ending::AsReplied => Outcome::Failed(EXITED.into()),
    }
}

/// Reads `virsh domstate --reason`.
fn there(state: Option<&str>) -> There {
    match state {
        None | Some("shut off (failed)") => There::Absent,
        Some(state) if state.contains("post-copy") => There::Unclear,
        Some(WAITING | "paused (I/O error)") => There::Whole,
        Some(state) if state.starts_with("running") => There::Whole,
        Some(_) => There::Unclear,
    }
}

impl Escorts {
    /// Goes on with what an earlier agent recorded.
    pub fn recover(libvirt: Libvirt, peers: Peers, state_dir: &Path) -> Arc<Self> {
        let completed_file = state_dir.join("escorted");
        let completed = files::read_unless_damaged(&completed_file).ok().flatten();
        let (all, completed) = (Mutex::default(), Mutex::new(completed.unwrap_or_default()));
        let this = Arc::new(Self { libvirt, peers, all, completed, completed_file });
        let files = fs::read_dir(DIRECTORY).into_iter().flatten().flatten().map(|it| it.path());
        for path in files.filter(|it| it.extension().is_some_and(|it| it == "json")) {
            match fs::read(&path).and_then(|it| Ok(serde_json::from_slice(&it)?)) {
                Ok(record) => drop(this.watch(&mut this.all.lock(), record, false)),
                Err(error) => tracing::error!(%error, ?path, "cannot read a migration's record"),
            }
        }
        this
    }

    /// Fails unless libvirt can make the migration safely. [`Escort::on_hang_up`] must follow.
    pub fn begin(
        self: &Arc<Self>,
        id: MigrationId,
        call: &Unserved,
    ) -> Result<Arc<Escort>, Trouble> {
        let mut connection = self.libvirt.connect()?;
        let mut active = connection.active_domains()?.into_iter();
        let domain = active.find(|it| it.uuid.to_string() == call.uuid);
        let domain = domain.ok_or("the domain is not running")?;
        let qemu = DomainQemu::find(&domain)?.ok_or("its QEMU cannot be found")?.identity;
        let is_busy = |all: &BTreeMap<String, Arc<Escort>>| {
            let last = all.get(&domain.name).filter(|it| !it.status.lock().is_done);
            last.is_some_and(|it| it.record.qemu == qemu)
        };
        let last = self.all.lock().get(&domain.name).cloned();
        if let Some(last) = last {
            // It ends a moment after its caller's Confirm.
            last.changed.wait_while_for(&mut last.status.lock(), |it| !it.is_done, QUEUED_CALL);
        }
        let busy = "another migration of the domain has not ended";
        if is_busy(&self.all.lock())
            || call.uri.is_some() && connection.job(&domain, false)?.is_some()
        {
            return Err(busy.into());
        }
        let checkpoints = connection.checkpoints(&domain)?;
        let destination = match &call.uri {
            Some(uri) => Some(self.peers.virsh.hostname(uri)?),
            None => call.destination.clone(),
        };
        let is_cut_short = Cell::new(false);
        let examine = |images, watch, overwritten_files| {
            let (Some(host), Some(destination)) = (&call.host, &destination) else {
                return Err(NO_HOST.into());
            };
            let ticket = call.uri.as_ref().map(|_| grant::new_ticket());
            let request =
                GrantedDisks { ticket, uuid: call.uuid.clone(), images, watch, overwritten_files };
            let grant = call.uri.as_deref().zip(request.ticket.as_deref());
            let ask = async |peer: AgentClient| {
                let answer = peer.granted_disks(&request).await;
                is_cut_short
                    .set(matches!(answer, Err(decant_http::Error::Unanswered { sent: true, .. })));
                answer
            };
            self.peers.ask(destination, host, grant, ask)
        };
        let definition = match call.uri {
            _ if !call.persists || call.persistent_xml.is_some() => Definition::Stays,
            Some(_) => Definition::Goes,
            None => Definition::GoesUnproven,
        };
        let disks = (&call.copies, call.destination_xml.as_deref(), definition);
        let proof = self.libvirt.prove_uncopied(&domain, disks, |it| examine(it, None, Vec::new()));
        let (may_miss_growth, unlocked_files) = proof.map_err(|why| format!("{REFUSAL}: {why}"))?;
        let (Some(host), Some(destination)) = (&call.host, &destination) else {
            return Err(NO_HOST.into());
        };
        let is_barred = resume_blocker::why_not(&mut connection, &domain)?.is_none();
        // Without the bar, only a destination that waits for this copy's end is safe.
        let arrives_paused = may_miss_growth || !is_barred;
        let needs_agent = [
            (may_miss_growth, "the destination could miss the growth of a qcow2 image on FUSE"),
            (!is_barred, "under a QEMU before 10.0, it could end up running twice"),
            (!checkpoints.is_empty(), "its checkpoints would be lost"),
        ];
        if let Some((_, risk)) = needs_agent.iter().find(|it| it.0) {
            // Any other caller calls Finish itself, and gives no URI for a grant.
            if call.uri.is_none() {
                return Err(format!("{risk}; migrate it with `--p2p`, by TCP, TLS or ssh").into());
            }
            self.peers
                .check_release(destination, host, id)
                .map_err(|it| format!("{risk}: {it}"))?;
        }
        // So a copy that is found there later is this migration's, and not, say, this very one.
        // Any other caller has had libvirt prepare, which makes the same check.
        if let Some(uri) = &call.uri
            && self
                .peers
                .virsh
                .state(uri, &call.uuid)?
                .is_some_and(|it| !it.starts_with("shut off"))
        {
            return Err(format!("the domain is active on `{destination}` already").into());
        }
        if may_miss_growth {
            let plan = self.libvirt.plan_disks(&mut connection, &domain)?;
            // Finish reads them before anyone can refresh a size.
            if !plan.with_bitmaps(&mut connection, &domain)?.is_empty() {
                let why = "it has checkpoints or their bitmaps, and a qcow2 image on FUSE, where libvirt's \
                           own migration can then leave the guest without its disk; delete them";
                return Err(why.into());
            }
        }
        self.libvirt.check_no_lazy_refcounts(&mut connection, &domain)??;
        let xml = connection.xml(&domain, XmlView::Live)?;
        let arriving = DomainXml::parse(call.destination_xml.as_deref().unwrap_or(&xml))?;
        self.libvirt.check_mapped_files_differ(&DomainXml::parse(&xml)?, &arriving)?;
        let mut files = arriving.overwritten_files();
        let defined = match &call.persistent_xml {
            None if call.persists => connection.definition(&domain)?,
            xml => xml.clone(),
        };
        if let Some(xml) = &defined {
            files.extend(DomainXml::parse(xml)?.overwritten_files());
        }
        match examine(Vec::new(), Some(id), files.clone()) {
            Ok(findings) => {
                if let Some(why) = findings.into_iter().find_map(|it| it.difference) {
                    return Err(format!("`{destination}` refuses it: {why}").into());
                }
            }
            // An agent closes a host's connection after 10 s, sooner than it gives up on its storage.
            Err(error) if is_cut_short.get() && !files.is_empty() => {
                return Err(format!(
                    "`{destination}` did not say whose files the move would overwrite; see whether \
                     its storage hangs, and try again: {error}"
                )
                .into());
            }
            Err(error) => {
                if let Some(uri) = call.uri.as_ref().filter(|_| !files.is_empty()) {
                    let domains = self.peers.virsh.domains(uri)?;
                    self.libvirt
                        .check_unowned_among(&files, |it| it.uuid != domain.uuid, &domains)
                        .map_err(|why| format!("`{destination}` cannot take it: {why}"))?;
                }
                tracing::warn!(vm = domain.name, error, "if Finish fails, the guest will be held")
            }
        }
        let record = Record {
            id,
            name: domain.name.clone(),
            uuid: call.uuid.clone(),
            qemu: qemu.clone(),
            uri: call.uri.clone(),
            host: host.clone(),
            destination: destination.clone(),
            is_barred,
            persists: call.persists,
            undefines: call.undefines_source,
            stamp: Stamp::of(&domain)?,
            autostart: connection.is_persistent(&domain)? && connection.autostart(&domain)?,
            checkpoints,
            unlocked_files,
            arrives_paused,
            was_running: connection.state(&domain)? == State::Running,
            stays_paused: call.stays_paused,
            log_bytes: domain_log::length(&domain),
            log_birth: domain_log::birth(&domain),
        };
        let definition = match &call.persistent_xml {
            _ if call.uri.is_some() || !call.persists => None,
            Some(xml) => Some(xml.clone()),
            None => Some(connection.xml(&domain, XmlView::Definition)?),
        };
        let mut all = self.all.lock();
        if is_busy(&all) {
            return Err(busy.into());
        }
        record.save()?;
        let escort = self.watch(&mut all, record, true);
        drop(all);
        escort.status.lock().definition = definition;
        leftover::forget(&domain);
        let mut guard = || {
            // Or a reboot of this host could start a second copy.
            definition::put_aside_autostart_once(&domain)?;
            if escort.record.autostart {
                definition::remove_autostart_link(&domain)?;
            }
            if escort.record.is_barred {
                resume_blocker::raise(&mut connection, &domain)?;
            }
            Ok(escort.clone())
        };
        guard().inspect_err(|_| drop(escort.conclude(false)))
    }

    /// Takes libvirt's reply, and waits until it is clear what the caller is to be told.
    pub fn conclude(&self, id: MigrationId, has_succeeded: bool) -> Ending {
        if self.has_completed(id) {
            return Ending::Moved;
        }
        self.find(id).map_or(Ending::AsReplied, |it| it.conclude(has_succeeded))
    }

    /// Whether this agent or an earlier one has seen the migration through, and the guest has moved.
    pub fn has_completed(&self, id: MigrationId) -> bool {
        self.completed.lock().contains(&id)
    }

    fn note_completed(&self, record: &Record) {
        let mut completed = self.completed.lock();
        completed.push_front(record.id);
        completed.truncate(HISTORY);
        if let Err(error) = files::write(&self.completed_file, &*completed) {
            tracing::warn!(vm = record.name, %error, "cannot note that a migration has completed");
        }
    }

    pub fn find(&self, id: MigrationId) -> Option<Arc<Escort>> {
        self.all.lock().values().find(|it| it.record.id == id).cloned()
    }

    /// Whether the domain has a migration with no answer yet, whose escort would take another for its own.
    pub fn is_undecided(&self, uuid: &str) -> bool {
        // The domain may have had another under an earlier name.
        let is_open = |it: &&Arc<Escort>| it.record.uuid == uuid && !it.status.lock().is_done;
        let escort = self.all.lock().values().find(is_open).cloned();
        escort.is_some_and(|it| {
            let mut status = it.status.lock();
            it.changed.wait_while_for(&mut status, |it| it.ending.is_none(), 2 * QUEUED_CALL);
            status.ending.is_none()
        })
    }

    /// Tries to cancel a migration whose caller can no longer steer it.
    pub fn abort(&self, escort: &Escort) {
        let Record { name, uuid, .. } = escort.record.clone();
        let is_done = escort.status.lock().is_done;
        if !is_done && let Ok(uuid) = uuid.parse() {
            let domain = Domain { name, uuid };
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
        decant_threads::BACKGROUND.run("escort", move || {
            loop {
                let all = Vec::from_iter(this.all.lock().values().cloned());
                let is_open = |it: &&Arc<Escort>| {
                    let status = it.status.lock();
                    status.has_succeeded.is_none() && status.ending.is_none()
                };
                all.iter().filter(is_open).for_each(|it| this.abort(it));
                std::thread::sleep(QUEUED_CALL);
            }
        });
    }

    /// Whether a migration has no outcome yet, and may get one. The stop began `waited` ago.
    pub fn needs_agent(&self, waited: Duration) -> bool {
        let all = Vec::from_iter(self.all.lock().values().cloned());
        all.iter().any(|it| needs_agent(&it.status.lock(), it.record.uri.is_some(), waited))
    }

    /// For a caller whose proxy or libvirtd has died with libvirt's reply to come.
    pub fn await_outcome(&self, escort: &Escort) -> Outcome {
        if escort.record.uri.is_some() {
            return escort.await_outcome();
        }
        // This caller has yet to call Finish. After a failure it has that end the destination's copy,
        // without which a source in postcopy cannot go on.
        let has_committed = || {
            let mut local = self.open(&escort.record)?;
            let is_in_postcopy = local.state()?.is_some_and(is_in_postcopy);
            Ok::<_, Trouble>(match look(&mut local, &escort.record)? {
                Here::Migrating => is_in_postcopy.then_some(true),
                here => Some(here == Here::Ended),
            })
        };
        let mut deadline = Instant::now() + ANSWER_TIMEOUT;
        loop {
            match has_committed() {
                Ok(Some(true)) => {
                    let (Record { name, uuid, .. }, status) =
                        (&escort.record, escort.status.lock());
                    let cookie = perform_cookie(name, uuid, status.definition.as_deref());
                    return Outcome::Performed(cookie);
                }
                // Only libvirtd can tell, and a guess of failure could end the guest.
                Err(_) if self.libvirt.connect().is_err() => {
                    deadline = Instant::now() + ANSWER_TIMEOUT;
                    std::thread::sleep(POLL_INTERVAL)
                }
                Ok(None) | Err(_) if Instant::now() < deadline => std::thread::sleep(POLL_INTERVAL),
                _ => return Outcome::Failed(EXITED.into()),
            }
        }
    }

    /// Resumes or ends a held copy, on an operator's word. `None` if it is none of these.
    pub fn resolve(&self, name: &str, resume: bool) -> Option<Result<(), String>> {
        let escort = self.all.lock().get(name).cloned()?;
        let mut status = escort.status.lock();
        if !status.is_held || status.is_done {
            return None;
        }
        status.order = Some(resume);
        escort.changed.notify_all();
        escort.changed.wait_while_for(&mut status, |it| !it.is_done, 2 * ANSWER_TIMEOUT);
        Some(match &status.ending {
            _ if !status.is_done => Err("it has not been done yet; see the agent's log".into()),
            Some(Ending::Moved) if resume => Err(format!(
                "`{}` has taken the guest over, so this copy was stale, and is gone",
                escort.record.destination
            )),
            _ => Ok(()),
        })
    }

    fn watch(
        self: &Arc<Self>,
        all: &mut BTreeMap<String, Arc<Escort>>,
        record: Record,
        is_call_open: bool,
    ) -> Arc<Escort> {
        let status = Status { is_call_open, ..Status::default() }.into();
        let escort = Arc::new(Escort { record, status, changed: Condvar::new() });
        all.insert(escort.record.name.clone(), escort.clone());
        let (this, watched) = (self.clone(), escort.clone());
        decant_threads::BACKGROUND.run("escort", move || this.see_to_end(&watched, is_call_open));
        escort
    }

    fn see_to_end(&self, escort: &Arc<Escort>, is_new: bool) {
        let mut seen = Seen { is_prompt: is_new, ..Seen::default() };
        let mut status = escort.status.lock();
        escort.changed.wait_while(&mut status, |it| it.is_call_open);
        escort.changed.wait_while_for(&mut status, |it| it.has_succeeded.is_none(), QUEUED_CALL);
        drop(status);
        let (mut since, mut logged) = (Instant::now(), None);
        loop {
            let outcome = self.step(escort, &mut seen);
            let mut status = escort.status.lock();
            status.stuck_since =
                outcome.is_err().then(|| status.stuck_since.unwrap_or_else(Instant::now));
            let is_late = since.elapsed() > ANSWER_TIMEOUT;
            seen.is_prompt &= !is_late;
            match &outcome {
                Ok((Here::Migrating, _)) => {
                    (since, seen.is_prompt) = (Instant::now(), true);
                    // The caller has yet to call Finish, or to recover a postcopy that has failed.
                    status.ending = status.has_succeeded.map(|_| Ending::AsReplied);
                }
                Ok((_, Action::End)) => continue,
                Ok((Here::Sent, Action::Wait)) if !seen.is_prompt => {
                    if !status.is_held {
                        tracing::warn!(vm = escort.record.name, "{HELD}");
                    }
                    (status.is_held, status.ending) = (true, Some(Ending::Failed(HELD.into())));
                }
                Ok((_, Action::Wait)) if seen.is_prompt => {}
                &Ok((here, action)) => {
                    let has_moved = has_moved(&escort.record, &status, &seen, (here, action));
                    status.ending = Some(if has_moved { Ending::Moved } else { Ending::AsReplied });
                    status.is_done = action != Action::Wait;
                }
                Err(trouble) => {
                    if logged.replace(trouble.to_string()) != logged {
                        tracing::warn!(vm = escort.record.name, %trouble, "libvirt's migration waits");
                    }
                    // A failure may yet turn out to be a success.
                    if is_late && status.has_succeeded == Some(true) {
                        status.ending.get_or_insert(Ending::AsReplied);
                    }
                }
            }
            escort.changed.notify_all();
            if status.is_done {
                return;
            }
            let interval = if status.ending.is_some() && !seen.is_prompt {
                IDLE_INTERVAL
            } else {
                POLL_INTERVAL
            };
            escort.changed.wait_for(&mut status, interval);
        }
    }

    fn open(&self, record: &Record) -> Result<Local, Trouble> {
        let domain = Domain { name: record.name.clone(), uuid: record.uuid.parse()? };
        Ok(Local::open(&self.libvirt, domain, record.unlocked_files.clone())?)
    }

    fn step(&self, escort: &Arc<Escort>, seen: &mut Seen) -> Result<(Here, Action), Trouble> {
        let (record, status) = (&escort.record, escort.status.lock().clone());
        let is_latest = |all: &BTreeMap<_, _>| Arc::ptr_eq(&all[&record.name], escort);
        if !is_latest(&self.all.lock()) {
            return Ok((Here::Replaced, Action::Forget));
        }
        let mut local = self.open(record)?;
        let domain = local.domain.clone();
        // A call whose reply is lost may still wait for the domain's job, and will need the bar.
        let may_begin = record.uri.is_some()
            && status.has_succeeded.is_none()
            && !seen.has_begun
            && seen.idle_since.is_none_or(|it| it.elapsed() < JOB_WAIT)
            && !record.log_bytes.is_some_and(|it| domain_log::says_begun(&domain, it));
        let mut here = look(&mut local, record)?;
        seen.has_begun |= here == Here::Migrating;
        if here == Here::Intact && may_begin {
            seen.idle_since.get_or_insert_with(Instant::now);
            return Ok((Here::Migrating, Action::Wait));
        }
        let ask = async |peer: AgentClient| peer.domain_state(&record.uuid).await;
        let ask = || self.peers.ask(&record.destination, &record.host, None, ask);
        let there = match here {
            Here::Ended if status.has_succeeded == Some(true) && record.uri.is_some() => {
                There::Whole
            }
            Here::Sent | Here::Ended => {
                let state = match &record.uri {
                    Some(uri) => self.peers.virsh.state(uri, &record.uuid).map_err(String::from),
                    None => ask().map(|it| it.state),
                };
                seen.is_prompt &= state.is_ok();
                // That may have taken long.
                here = look(&mut local, record)?;
                seen.has_left |= match record.log_bytes {
                    // The state does not say which migration ended it.
                    Some(from) => domain_log::says_migrated(&domain, from),
                    None => local.state()? == Some(State::ShutOff { has_migrated: true }),
                };
                let is_proven = |from| domain_log::proves_migrated(&domain, from, record.log_birth);
                seen.has_surely_left |=
                    here == Here::Ended && seen.has_left && record.log_bytes.is_none_or(is_proven);
                // With no bar, libvirt may have resumed this copy, which then ran on until it ended, or until
                // a dump or a snapshot left it looking sent.
                let may_be_stale = !record.is_barred && !seen.has_left;
                match state.as_ref().map(Option::as_deref) {
                    Ok(Some(WAITING)) if may_be_stale => {
                        if !std::mem::replace(&mut seen.has_warned, true) {
                            let Record { name: vm, destination, .. } = record;
                            tracing::warn!(vm, destination, "{STALE}");
                        }
                        seen.is_prompt = false;
                        There::Unclear
                    }
                    // The witness will say whether it ran.
                    Ok(Some(state)) if here == Here::Sent && state.starts_with("shut off") => {
                        There::Absent
                    }
                    state => state.map_or(There::Unclear, there),
                }
            }
            _ => There::Unclear,
        };
        let never_ran = || ask().is_ok_and(|it| it.never_ran == Some(record.id));
        if seen.is_prompt && (here, there) == (Here::Sent, There::Absent) {
            // It may have run, and been deleted or moved on, while libvirt waited for Finish's reply.
            seen.is_prompt = never_ran();
        }
        if !seen.is_prompt && (here, there) == (Here::Ended, There::Absent) && !seen.has_left {
            let has_stayed = |from| domain_log::says_never_migrated(&domain, from);
            seen.is_prompt = record.log_bytes.is_some_and(has_stayed) && never_ran();
            if !seen.is_prompt && record.autostart {
                tracing::warn!(vm = record.name, "{NO_AUTOSTART}");
            }
        }
        let action = match next(here, there, seen.is_prompt, status.order) {
            // It may have moved on, or be leaving again. Autostart would then boot a second copy.
            Action::Keep if here == Here::Ended && seen.has_left => Action::Forget,
            Action::Keep if !is_latest(&self.all.lock()) => Action::Forget,
            action => action,
        };
        let undefines = record.undefines && there == There::Whole;
        match action {
            Action::Wait | Action::Forget => {}
            Action::Keep => {
                keep(&mut local, record, here)?;
                if !record.is_barred
                    && matches!(here, Here::Intact | Here::Sent)
                    && let Err(error) = self.hand_over(record, true)
                {
                    tracing::warn!(
                        vm = record.name,
                        error,
                        "a paused copy may be left on the destination; destroy it"
                    );
                }
            }
            Action::End => {
                (seen.has_left, seen.has_surely_left) = (true, true);
                let undefines =
                    undefines && definition::lock_unchanged(&domain, Some(record.stamp))?;
                let ended = local.end_copy(undefines);
                definition::unlock(&domain)?;
                ended?
            }
            Action::HandOver => {
                self.hand_over(record, false)?;
                if record.autostart && definition::is_unchanged(&domain, Some(record.stamp))? {
                    definition::set_autostart(&mut local.connection, &domain, false)?;
                }
                if undefines {
                    definition::undefine_inactive(
                        &mut local.connection,
                        &domain,
                        Some(record.stamp),
                    )?;
                }
            }
        }
        let is_over = !matches!(action, Action::Wait | Action::End);
        if is_over && record.uri.is_some() && has_moved(record, &status, seen, (here, action)) {
            self.note_completed(record);
        }
        let all = self.all.lock();
        if is_over && is_latest(&all) {
            _ = fs::remove_file(record.path());
        }
        Ok((here, action))
    }

    /// Gives the destination what libvirt does not, or has it discard a copy that has lost.
    fn hand_over(&self, record: &Record, discards: bool) -> Result<(), String> {
        let Record { uuid, checkpoints, unlocked_files, arrives_paused, .. } = record.clone();
        if checkpoints.is_empty() && !arrives_paused {
            return Ok(());
        }
        let resumes = arrives_paused && record.was_running && !record.stays_paused;
        let ticket = grant::new_ticket();
        let request = GrantedArrival {
            ticket,
            uuid,
            checkpoints,
            arrives_paused,
            resumes,
            discards,
            unlocked_files,
        };
        let ask = async |peer: AgentClient| peer.granted_arrival(&request).await;
        let grant = record.uri.as_deref().zip(Some(request.ticket.as_str()));
        self.peers.ask(&record.destination, &record.host, grant, ask)
    }
}

impl Escort {
    /// Whether the caller's call is to gain `VIR_MIGRATE_PAUSED`.
    pub fn arrives_paused(&self) -> bool {
        self.record.arrives_paused
    }

    /// The proxy has passed on libvirt's reply, or never will.
    pub fn on_hang_up(&self) {
        self.status.lock().is_call_open = false;
        self.changed.notify_all();
    }

    fn await_outcome(&self) -> Outcome {
        let mut status = self.status.lock();
        self.changed.wait_while(&mut status, |it| it.ending.is_none());
        outcome(status.ending.clone().expect("it was awaited"), status.has_succeeded)
    }

    fn conclude(&self, has_succeeded: bool) -> Ending {
        let mut status = self.status.lock();
        (status.is_call_open, status.has_succeeded) = (false, Some(has_succeeded));
        self.changed.notify_all();
        self.changed.wait_while(&mut status, |it| it.ending.is_none());
        status.ending.clone().expect("it was awaited")
    }
}

impl Record {
    fn path(&self) -> PathBuf {
        Path::new(DIRECTORY).join(format!("{}.json", self.name))
    }

    fn save(&self) -> io::Result<()> {
        let (path, directory) = (self.path(), Path::new(DIRECTORY));
        let draft = path.with_extension("new");
        fs::create_dir_all(directory)?;
        let mut file = File::create(&draft)?;
        file.write_all(&serde_json::to_vec(self)?).and_then(|()| file.sync_all())?;
        fs::rename(draft, path)?;
        directory.ancestors().take(2).try_for_each(|it| File::open(it)?.sync_all())
    }
}

fn is_in_postcopy(state: State) -> bool {
    const IN_POSTCOPY: i32 = 12;
    const POSTCOPY_FAILED: i32 = 13;
    matches!(state, State::Paused(Other(IN_POSTCOPY | POSTCOPY_FAILED)))
}

fn look(local: &mut Local, record: &Record) -> Result<Here, Trouble> {
    let (state, qemu) = (local.state()?, DomainQemu::find(&local.domain)?);
    match (state, qemu) {
        (_, Some(qemu)) if qemu.identity != record.qemu => {
            let has_stayed = |from| !domain_log::says_migrated(&local.domain, from);
            let is_restart = !qemu.is_incoming && record.log_bytes.is_some_and(has_stayed);
            return Ok(if is_restart { Here::Restarted } else { Here::Replaced });
        }
        (None | Some(State::ShutOff { .. }), _) => return Ok(Here::Ended),
        (Some(state), _) if is_in_postcopy(state) => {
            return Ok(Here::Migrating);
        }
        _ => {}
    }
    if local
        .connection
        .job(&local.domain, false)?
        .as_ref()
        .is_some_and(JobStats::is_outgoing_migration)
    {
        return Ok(Here::Migrating);
    }
    copy_in_qemu(local)?.ok_or("QEMU has yet to find that its migration has ended".into())
}

/// `None` while QEMU sends the last of the guest.
fn copy_in_qemu(local: &mut Local) -> Result<Option<Here>, Trouble> {
    let is_sent = match &*local.run_state()? {
        "finish-migrate" => return Ok(None),
        "postmigrate" => true,
        // A reset turns the last into this, but a domain that was started paused has it too.
        "prelaunch" => {
            local.connection.qmp(&local.domain, "query-migrate", json!({}))?["status"]
                == "completed"
        }
        _ => false,
    };
    Ok(Some(if is_sent { Here::Sent } else { Here::Intact }))
}

/// On the destination: ends a paused copy whose source has resumed.
pub fn discard(
    libvirt: &Libvirt,
    domain: Domain,
    unlocked_files: Vec<PathBuf>,
) -> Result<(), Trouble> {
    Local::open(libvirt, domain, unlocked_files)?.end_copy(false)
}

/// Makes this host's copy the VM again.
fn keep(local: &mut Local, record: &Record, here: Here) -> Result<(), Trouble> {
    let (domain, connection) = (&local.domain, &mut local.connection);
    definition::put_back_autostart_once(domain)?;
    if record.autostart {
        definition::set_autostart(connection, domain, true)?;
    }
    if matches!(here, Here::Ended | Here::Restarted) {
        return Ok(());
    }
    if record.is_barred {
        resume_blocker::lower(connection, domain)?;
    }
    let is_ours = |reason| matches!(reason, Migration | ApiError) || here == Here::Sent;
    if matches!(connection.state(domain)?, State::Paused(reason) if is_ours(reason) && record.was_running)
    {
        connection.resume(domain)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn x6_libvirts_success_stands_though_the_proxy_dies_before_it_is_passed_on() {
        assert_eq!(outcome(Ending::AsReplied, Some(true)), Outcome::Completed);
        for reply in [Some(false), None] {
            assert_eq!(outcome(Ending::AsReplied, reply), Outcome::Failed(EXITED.into()));
        }
    }

    #[test]
    fn h18_a_stop_waits_a_while_for_the_finish_of_a_caller_that_steers() {
        let (has_succeeded, ending) = (Some(true), Some(Ending::AsReplied));
        let performed = Status { has_succeeded, ending, ..Status::default() };
        assert!(needs_agent(&performed, false, Duration::ZERO));
        assert!(!needs_agent(&performed, false, ANSWER_TIMEOUT));
        assert!(!needs_agent(&performed, true, Duration::ZERO));
        for over in [
            Status { is_done: true, ..performed.clone() },
            Status { is_held: true, ..performed.clone() },
        ] {
            assert!(!needs_agent(&over, false, Duration::ZERO));
        }
        assert!(needs_agent(&Status::default(), false, ANSWER_TIMEOUT));
    }

    #[test]
    fn l1_a_sent_guest_runs_here_again_only_if_it_cannot_have_run_there() {
        let after = |state, is_prompt| next(Here::Sent, there(state), is_prompt, None);
        assert_eq!(after(None, true), Action::Keep);
        assert_eq!(after(Some("shut off (failed)"), true), Action::Keep);
        assert_eq!(after(None, false), Action::Wait);
        assert_eq!(after(Some("running (migrated)"), false), Action::End);
        for unclear in ["paused (migrating)", "running (post-copy failed)", "shut off (shutdown)"] {
            assert_eq!(after(Some(unclear), true), Action::Wait, "{unclear}");
        }
        assert_eq!(next(Here::Sent, There::Whole, false, Some(true)), Action::End);
    }
}
