//! Fencing tokens: an agent refuses the commands of a controller that may no longer lead.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread;
use std::time::UNIX_EPOCH;

use axum::Router;
use axum::extract::{Request, State};
use axum::http::HeaderMap;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::Response;
use decant_api::ProblemKind;
use decant_api::agent::{FencingToken, Watermark, counter_limit};
use decant_trust::Principal;
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

use crate::{Caller, ErrorResponse, term_file};

pub(crate) const TOKEN_HEADER: &str = "decant-fence";

/// Checks the [`FencingToken`] of each request to an agent, and counts the controllers' commands that it
/// let in.
///
/// A command is counted before its token is checked, and a [`Watermark`] reads the count last. So
/// once a watermark shows a later term or time and nothing busy, an earlier command has either had
/// its effect or never will.
#[derive(Debug)]
pub struct FenceGate {
    boot: String,
    latest: Arc<Mutex<Position>>,
    /// Keeps `latest` for the agent's successor, which may be the only witness of an old store.
    file: PathBuf,
    /// Wakes the thread that keeps `latest` on a disk too, so that a reboot loses no witness.
    wake_writer: SyncSender<()>,
    busy: AtomicUsize,
}

/// The highest term seen, and the highest store revision in it.
type Position = (u64, u64);

impl FenceGate {
    /// `boot` is the boot ID in the agent's reports. `file` is on a tmpfs and `lasting_file` on a
    /// disk, which no request waits for. Neither need exist.
    pub fn new(boot: String, file: PathBuf, lasting_file: PathBuf) -> Arc<Self> {
        let load = |file| serde_json::from_slice::<Position>(&fs::read(file).ok()?).ok();
        // A restart is the cure for a term that no controller can have had.
        let limit = counter_limit(UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64);
        let saved = [&file, &lasting_file].into_iter().filter_map(load);
        let latest = saved.filter(|&(term, _)| term <= limit).max().unwrap_or_default();
        let (latest, (wake_writer, wakes)) = (Arc::new(Mutex::new(latest)), sync_channel(1));
        let position = latest.clone();
        let write = move || term_file::keep(&lasting_file, || *position.lock(), wakes);
        if let Err(error) = thread::Builder::new().name("term".into()).spawn(write) {
            tracing::warn!(%error, "cannot keep the controller's term on a disk");
        }
        Arc::new(Self { boot, latest, file, wake_writer, busy: AtomicUsize::new(0) })
    }

    fn note(&self, FencingToken { term, store_revision, .. }: &FencingToken) {
        let mut latest = self.latest.lock();
        if (*term, *store_revision) > *latest {
            *latest = (*term, *store_revision);
            let draft = self.file.with_added_extension("new");
            let saved = fs::write(&draft, format!("[{term},{store_revision}]"));
            // A full directory must not keep a controller from draining this host.
            if let Err(error) = saved.and_then(|()| fs::rename(draft, &self.file)) {
                tracing::warn!(%error, "cannot save the controller's term");
            }
            _ = self.wake_writer.try_send(());
        }
    }

    /// Applies the check to all of a router's routes.
    pub fn guard(self: &Arc<Self>, router: Router) -> Router {
        router.layer(from_fn_with_state(self.clone(), admit))
    }

    /// The watermark for a report. Take it before reading anything else for that report.
    pub fn watermark(&self) -> Watermark {
        let (clock_us, (term, store_revision)) = (clock_us(), *self.latest.lock());
        Watermark { clock_us, term, store_revision, busy: self.busy.load(SeqCst) }
    }
}

/// Refuses a token, unless a host in this `boot` may obey it `now`.
pub fn check_token(token: &FencingToken, boot: &str, now: Watermark) -> Result<(), ErrorResponse> {
    let latest = now.term;
    let cause = if token.term < latest {
        format!("it is from term {}, and a controller of term {latest} has taken over", token.term)
    } else if token.boot_id != boot {
        "it was meant for this host before its reboot".into()
    } else if now.clock_us > token.until_us {
        "it came too late to be sure that its controller still leads".into()
    } else {
        return Ok(());
    };
    Err(ErrorResponse::new(ProblemKind::Unavailable, format!("the command was refused: {cause}")))
}

async fn admit(
    State(gate): State<Arc<FenceGate>>,
    caller: Caller,
    request: Request,
    next: Next,
) -> Result<Response, ErrorResponse> {
    let token = token_of(request.headers())?;
    if let Some(token) = &token {
        caller.require(|principal| matches!(principal, Principal::Controller(_)))?;
        gate.note(token);
    }
    // Anybody else could keep a request open, and so this host from being drained. The commands
    // that a host may give are not fenced, so counting them would prove nothing.
    let is_controller = caller.require(|who| matches!(who, Principal::Controller(_))).is_ok();
    if request.method().is_safe() || !is_controller {
        return Ok(next.run(request).await);
    }
    gate.busy.fetch_add(1, SeqCst);
    let response =
        match token.map_or(Ok(()), |token| check_token(&token, &gate.boot, gate.watermark())) {
            Ok(()) => Ok(next.run(request).await),
            Err(refusal) => Err(refusal),
        };
    gate.busy.fetch_sub(1, SeqCst);
    response
}

/// A request's fencing token, if it has one.
pub fn token_of(headers: &HeaderMap) -> Result<Option<FencingToken>, ErrorResponse> {
    let header = headers.get(TOKEN_HEADER);
    header.map(|value| serde_json::from_slice(value.as_bytes())).transpose().map_err(|error| {
        ErrorResponse::new(ProblemKind::Invalid, format!("bad `{TOKEN_HEADER}` header: {error}"))
    })
}

/// `CLOCK_BOOTTIME`, which unlike `Instant` can be compared across the agent's restarts.
fn clock_us() -> u64 {
    let now = clock_gettime(ClockId::Boottime);
    now.tv_sec as u64 * 1_000_000 + now.tv_nsec as u64 / 1_000
}
