//! Serves [`decant_api::proxy`], on a socket in `state_dir`, which only root can reach.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::sync::Arc;
use std::time::Duration;

use decant_api::proxy::{
    DiskProgress, Outcome, Progress, Request, STAYED, Steer, Update, Whereabouts,
};
use decant_api::{
    Failure, Migration, MigrationEngine, MigrationId, Milestone, Phase, Postcopy, VmOutcome,
};
use decant_threads::BACKGROUND;
use decant_trust::Identity;
use serde::Serialize;

use crate::Error;
use crate::commands::{Agent, Answer};
use crate::config::Config;
use crate::files::unusable;
use crate::peers::Peers;

/// A proxy outlives an upgrade, and may then ask to leave a migration to libvirt.
const UNKNOWN_REQUEST: &str = "decant's agent does not serve what its proxy asks for; use --live --p2p, \
                               and restart decant-proxy, which is of another release";

/// How often the destination of a move in doubt is asked.
const DOUBT_INTERVAL: Duration = Duration::from_millis(500);

const UPDATE_INTERVAL: Duration = Duration::from_millis(10);

/// Call it only with `state_dir` locked, since it replaces the last agent's socket.
pub fn bind(config: &Config) -> Result<Option<UnixListener>, Error> {
    let Some(path) = config.socket_for_proxy() else { return Ok(None) };
    let bind = || {
        _ = std::fs::remove_file(&path);
        let listener = UnixListener::bind(&path)?;
        std::fs::set_permissions(&path, PermissionsExt::from_mode(0o600)).map(|()| Some(listener))
    };
    bind().map_err(unusable(&path))
}

/// Serves each connection on a thread of its own, for as long as the agent exists.
pub fn serve(listener: UnixListener, agent: &Arc<Agent>, identity: Option<Identity>) {
    let peers = agent.peers(identity).expect("only a host with a proxy has this socket");
    let agent = Arc::downgrade(agent);
    let tidied = (agent.clone(), peers.clone());
    BACKGROUND.run("tidy", move || Agent::keep_tidying(&tidied.0, &tidied.1));
    peers.runtime.spawn(Agent::keep_probing(agent.clone(), peers.clone()));
    BACKGROUND.run("proxy", move || {
        for socket in listener.incoming() {
            let Some(agent) = agent.upgrade() else { return };
            let Ok(socket) = socket else {
                std::thread::sleep(UPDATE_INTERVAL);
                continue;
            };
            let peers = peers.clone();
            // The proxy takes a dropped connection for a dead agent, and this may follow a committed move.
            BACKGROUND.run("proxy", move || {
                let _in_runtime = peers.runtime.enter();
                if let Err(error) = answer(&agent, &peers, &socket) {
                    tracing::warn!(%error, "the connection from the proxy failed");
                }
            });
        }
    });
}

fn answer(agent: &Agent, peers: &Peers, socket: &UnixStream) -> io::Result<()> {
    let mut line = String::new();
    BufReader::new(socket).read_line(&mut line)?;
    let request = match serde_json::from_str(&line) {
        Ok(request) => request,
        Err(error) => {
            send(socket, &Err::<(), _>(format!("{UNKNOWN_REQUEST}; {STAYED}")))?;
            return Err(error.into());
        }
    };
    let id = match request {
        Request::Steer(id, steer) => {
            return send(socket, &agent.steer_proxied(id, steer).map_err(|it| it.message));
        }
        Request::Abort(uuid) => {
            return send(socket, &agent.abort_proxied(&uuid).map_err(|it| it.message));
        }
        Request::Resolve { vm, resume } => {
            let outcome = agent.resolve_proxied(&vm, resume, peers);
            let refusal = outcome.as_ref().err().map(tracing::field::display);
            tracing::info!(target: decant_http::AUDIT, vm, resume, refusal, "root asked to resolve");
            return send(socket, &outcome);
        }
        Request::StandBy => {
            let own = socket.local_addr()?.as_pathname().ok_or(io::ErrorKind::NotFound)?.into();
            return decant_proxy::stand_by(socket, own);
        }
        Request::Follow(id) => id,
        Request::Start(id, order) => match agent.start_proxied(id, &order, peers) {
            Ok(()) => id,
            Err(error) => {
                let why = error.into_problem();
                return send(socket, &Update::Ended(Outcome::Failed(format!("{why}; {STAYED}"))));
            }
        },
    };
    // Nobody is left to record where the guest went. After the commit it goes all the same.
    follow(agent, peers, socket, id).inspect_err(|_| _ = agent.steer_proxied(id, Steer::Cancel))
}

fn follow(
    agent: &Agent,
    peers: &Peers,
    mut socket: &UnixStream,
    id: MigrationId,
) -> io::Result<()> {
    socket.set_read_timeout(Some(UPDATE_INTERVAL))?;
    let (mut last, mut has_warned) = (None, false);
    loop {
        let Some((migration, is_handed_back)) = agent.proxied_status(id) else {
            let why = "decant's agent was restarted, and has no record of the migration";
            return send(socket, &Update::Ended(Outcome::Failed(why.into())));
        };
        let is_over = migration.phase.is_over() && is_handed_back;
        let answer = is_over.then(|| agent.look_into(&migration, peers));
        let mut progress =
            progress(&migration, agent.disk_progress(id), is_over && agent.holds_copy_of(id));
        if let Some(Answer::Failed(whereabouts)) = answer {
            progress.whereabouts = whereabouts;
        }
        if last.replace(progress) != Some(progress) {
            send(socket, &Update::Progress(progress))?;
        }
        match answer {
            Some(Answer::Moved) => return send(socket, &Update::Ended(Outcome::Completed)),
            Some(Answer::Failed(_)) => {
                return send(socket, &Update::Ended(failure(migration, &progress)));
            }
            Some(Answer::NotYet) if !std::mem::replace(&mut has_warned, true) => {
                tracing::warn!(
                    vm = migration.vm,
                    "the call waits for the destination's word, or for `decant vm resolve --local`"
                );
                socket.set_read_timeout(Some(DOUBT_INTERVAL))?;
            }
            Some(Answer::NotYet) | None => {}
        }
        // The proxy says no more, so this is a sleep that its death cuts short.
        if socket.read(&mut [0]).is_ok() {
            return Err(io::Error::other("the proxy has exited"));
        }
    }
}

fn progress(migration: &Migration, mut disks: DiskProgress, is_held: bool) -> Progress {
    let Migration { phase, stats, parameters, timeline, .. } = migration;
    let has_reached = |milestone| timeline.iter().any(|mark| mark.milestone == milestone);
    let is_precopy = matches!(phase, Phase::Setup | Phase::Queued | Phase::Active);
    let rounds = stats.rounds.len() + usize::from(is_precopy && has_reached(Milestone::Copying));
    let is_unmeasured = is_precopy && stats.rounds.is_empty() && stats.remaining_bytes == 0;
    if *phase == Phase::Completed {
        disks.remaining_bytes = 0;
    }
    Progress {
        total_bytes: stats.total_bytes,
        // The engine's own figures include the disks, and RAM follows only once those have caught up.
        sent_bytes: stats.sent_bytes.saturating_sub(disks.sent_bytes),
        remaining_bytes: if is_unmeasured {
            stats.total_bytes
        } else {
            stats.remaining_bytes.min(stats.total_bytes)
        },
        zero_pages: stats.zero_pages,
        transfer_rate: stats.transfer_rate,
        dirty_rate: stats.dirty_rate,
        throttle_percent: stats.throttle_percent,
        round: rounds.try_into().unwrap_or(u32::MAX),
        is_postcopy: parameters.postcopy != Postcopy::Never
            && matches!(phase, Phase::PostcopyActive | Phase::PostcopyPaused)
            && stats.downtime_us.is_some(),
        is_streamed: migration.engine == MigrationEngine::Libvirt,
        disks,
        is_held,
        whereabouts: Whereabouts::default(),
        downtime_ms: stats.downtime_us.map(|us| us.div_ceil(1000)),
    }
}

fn failure(migration: Migration, progress: &Progress) -> Outcome {
    let Migration { failure, phase, destination, .. } = migration;
    let Failure { vm_outcome, message, .. } = failure.expect("only such a move is judged to fail");
    let guest = match (vm_outcome, progress.whereabouts) {
        (VmOutcome::Stayed, _) if phase == Phase::Cancelled => return Outcome::Cancelled,
        (VmOutcome::Stayed, _) => STAYED,
        (_, Whereabouts::Destination) => &format!(
            "the guest is lost, and any disks that were copied are newest on `{destination}`"
        ),
        (VmOutcome::InDoubt, _) if progress.is_held => {
            "the guest may have run on the destination, so it is kept paused here until \
             `decant vm resolve --local`"
        }
        (VmOutcome::InDoubt, _) => "the guest may have run on the destination; see both hosts",
        (VmOutcome::Lost, _) => "the guest is lost",
    };
    Outcome::Failed(format!("{message}; {guest}"))
}

fn send(mut socket: &UnixStream, answer: &impl Serialize) -> io::Result<()> {
    socket.write_all((serde_json::to_string(answer)? + "\n").as_bytes())
}
