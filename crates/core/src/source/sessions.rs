//! Keeps the source connected to the destination, one session after another.
//!
//! A session is a control connection, an urgent one for page faults, and the bulk streams. Its
//! [`Pool`] repairs it for as long as the destination knows it. No two connections of one migration
//! have the same id, so whatever an old session still reports matches nothing in the new one.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use decant_protocol::handover::source::Step;
use decant_protocol::handshake::Refusal;
use decant_protocol::message::ToDestination;
use decant_protocol::{PageSet, StreamId};
use decant_sabotage::Sabotage;

use super::action::Action;
use super::pool::{self, Pool};
use crate::{Cause, timeout};

/// The wait between two tries to open a session.
const REDIAL: Duration = Duration::from_millis(100);

/// Pages start to flow when all connections have been tried once, or after this.
const FIRST_DIALS: Duration = Duration::from_secs(1);

/// Without the destination's bitmap of final pages after this long, the workers start as if it were empty.
const FINALS_TIMEOUT: Duration = Duration::from_secs(1);

/// That timeout is as long again for so many pages: 128 GiB, whose bitmap takes a second at 40 Mbit/s.
const FINALS_TIMEOUT_PAGES: u32 = 32 << 20;

/// What the sessions need done or known, in this order.
pub enum Output {
    Act(Action),
    /// A control connection works.
    Connected,
    /// None works, or a dial failed while none did.
    Disconnected(Cause),
}

/// What a new session's workers start from.
pub enum Restart {
    /// The guest still runs, and the backlog knows what was lost.
    Backlog,
    /// The guest is paused, and the destination will say which pages are final.
    AwaitFinals,
    /// The guest is paused, and these pages are final.
    Finals(PageSet),
}

pub struct Sessions {
    streams: u8,
    pages: u32,
    current: Option<Session>,
    opening: Opening,
    /// The destination has every page, so the session's streams may serve other moves.
    has_completed: bool,
    next_id: StreamId,
    outputs: VecDeque<Output>,
}

/// How the next session stands.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Opening {
    /// If one is needed, it may be dialled from this time on.
    Allowed(Instant),
    Dialing,
    /// There will be no other, and the destination has until this time to hang up.
    Finished(Instant),
}

struct Session {
    pool: Pool,
    /// When the first dials began, until they have all been tried.
    dialing_since: Option<Instant>,
    /// Until the workers have been started: from what, and the latest time to do so.
    restart: Option<(Restart, Instant)>,
    /// Why the control connection broke.
    control_error: Option<Cause>,
}

impl Sessions {
    pub fn new(streams: u8, pages: u32, now: Instant) -> Self {
        let (opening, outputs) = (Opening::Allowed(now), VecDeque::new());
        let (current, next_id) = (None, StreamId(0));
        Self { streams, pages, current, opening, has_completed: false, next_id, outputs }
    }

    pub fn pool(&self) -> Option<&Pool> {
        self.current.as_ref().map(|session| &session.pool)
    }

    pub fn pool_mut(&mut self) -> Option<&mut Pool> {
        self.current.as_mut().map(|session| &mut session.pool)
    }

    /// Whether the session is being set up, and so has timers that are due soon.
    pub fn is_starting(&self) -> bool {
        self.current.as_ref().is_some_and(|session| session.restart.is_some())
    }

    pub fn is_idle(&self) -> bool {
        self.current.is_none() && self.outputs.is_empty()
    }

    /// Runs the timers, and opens a session if one `is_wanted` and the present one cannot recover.
    pub fn on_tick(&mut self, is_wanted: bool, ping_interval: Duration, now: Instant) {
        if let Opening::Finished(deadline) = self.opening {
            let has_hung_up = self.pool().is_some_and(|pool| !pool.is_control_up());
            if has_hung_up && self.has_completed {
                let streams = self.current.iter().flat_map(|session| session.pool.sound_streams());
                self.outputs.extend(streams.map(|id| Output::Act(Action::Release(id))));
            }
            if has_hung_up || now >= deadline {
                self.close();
            }
            return;
        }
        // The session that is being dialled would close whatever an empty pool opened meanwhile.
        let is_dialing = self.opening == Opening::Dialing;
        if let Some(session) =
            self.current.as_mut().filter(|it| !(is_dialing && it.pool.is_empty()))
        {
            session.pool.on_tick(ping_interval, now);
            session.start_if_ready(self.pages, &mut self.outputs, now);
        }
        let is_needed = is_wanted && self.pool().is_none_or(Pool::needs_new_session);
        if is_needed && matches!(self.opening, Opening::Allowed(from) if now >= from) {
            self.opening = Opening::Dialing;
            self.outputs.push_back(Output::Act(Action::OpenSession));
        }
    }

    /// [`Action::OpenSession`] has ended, well or not. Says whether a session is still wanted.
    pub fn on_open_ended(&mut self, now: Instant) -> bool {
        let is_wanted = self.opening == Opening::Dialing;
        if is_wanted {
            self.opening = Opening::Allowed(now + REDIAL);
        }
        is_wanted
    }

    /// Replaces the session with one whose handshake took `setup`. Gives its control connection's id.
    pub fn open(&mut self, setup: Duration, restart: Restart, now: Instant) -> StreamId {
        self.next_id = self.pool().map_or(self.next_id, Pool::next_id);
        let pool = Pool::new(self.next_id, self.streams, setup, now);
        // They concern the old session.
        self.outputs.clear();
        self.current = Some(Session {
            pool,
            dialing_since: Some(now),
            restart: Some((restart, now + FIRST_DIALS + finals_timeout(self.pages))),
            control_error: None,
        });
        self.next_id
    }

    /// Says whether the connection is wanted.
    pub fn on_dialed(&mut self, id: StreamId, result: Result<(), Cause>, now: Instant) -> bool {
        let Some(pool) = self.pool_mut().filter(|pool| pool.is_dialing(id)) else { return false };
        let Err(cause) = result else {
            pool.on_dialed(id, now);
            return true;
        };
        pool.on_dial_failed(id, cause == Cause::Refused(Refusal::Session), now);
        if !pool.is_control_up() {
            self.outputs.push_back(Output::Disconnected(cause));
        }
        false
    }

    pub fn on_broken(&mut self, id: StreamId, cause: Cause, now: Instant) {
        if let Some(session) = &mut self.current {
            if id == session.pool.control() {
                session.control_error = Some(cause);
            }
            session.pool.close(id, now);
        }
    }

    pub fn on_finals(&mut self, finals: PageSet) {
        let restart = self.current.as_mut().and_then(|session| session.restart.as_mut());
        if let Some((restart @ Restart::AwaitFinals, _)) = restart {
            *restart = Restart::Finals(finals);
        }
    }

    /// Sends the last message. The destination hangs up when it has read that, so that nothing unread
    /// turns the close into a reset.
    pub fn finish(&mut self, outcome: ToDestination, now: Instant) {
        self.opening = Opening::Finished(now + timeout::CONNECTION);
        self.has_completed = matches!(outcome, ToDestination::Step(Step::Completed, _));
        let action = match self.pool().filter(|pool| pool.is_control_up()) {
            Some(pool) => Action::Send(pool.control(), outcome),
            None => Action::SendOutcome(outcome),
        };
        self.outputs.push_back(Output::Act(action));
    }

    fn close(&mut self) {
        if self.current.take().is_some() {
            self.outputs.push_back(Output::Act(Action::CloseSession));
        }
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front().or_else(|| {
            let session = self.current.as_mut()?;
            let send = |id, message| Output::Act(Action::Send(id, message));
            Some(match session.pool.poll_action()? {
                pool::Action::Dial(id, lane) => Output::Act(Action::Dial(id, lane)),
                pool::Action::Ping(id) => send(id, ToDestination::Ping),
                pool::Action::Pad(id) => send(id, ToDestination::padding()),
                pool::Action::MoveControl(id) => send(id, ToDestination::MoveControl),
                pool::Action::Retransmit(id) => Output::Act(Action::Retransmit(id)),
                pool::Action::Close(id) => {
                    self.outputs.push_back(send(session.pool.control(), ToDestination::Retire(id)));
                    Output::Act(Action::Close(id))
                }
                pool::Action::ControlUp => Output::Connected,
                pool::Action::ControlDown => Output::Disconnected(
                    session.control_error.take().unwrap_or(Cause::Connection("timed out".into())),
                ),
            })
        })
    }
}

fn finals_timeout(pages: u32) -> Duration {
    FINALS_TIMEOUT * (1 + pages / FINALS_TIMEOUT_PAGES)
}

impl Session {
    fn start_if_ready(&mut self, pages: u32, outputs: &mut VecDeque<Output>, now: Instant) {
        if let Some(since) = self.dialing_since {
            if self.pool.is_opening() && now - since <= FIRST_DIALS {
                return;
            }
            self.dialing_since = None;
            outputs.extend(self.pool.is_control_up().then_some(Output::Connected));
            if let Some((_, deadline)) = &mut self.restart {
                *deadline = now + finals_timeout(pages);
            }
        }
        let is_due = |(restart, deadline): &mut (Restart, Instant)| {
            !matches!(restart, Restart::AwaitFinals)
                || (now >= *deadline && !Sabotage::SessionWaitsForFinals.is_on())
        };
        if let Some((restart, _)) = self.restart.take_if(is_due) {
            outputs.push_back(Output::Act(Action::StartWorkers(match restart {
                Restart::Backlog => None,
                Restart::AwaitFinals => Some(PageSet::empty(pages)),
                Restart::Finals(finals) => Some(finals),
            })));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_guests_bitmap_of_final_pages_is_awaited_for_longer() {
        let seconds_until_workers_start = |gib: u32| {
            let began = Instant::now();
            let mut sessions = Sessions::new(1, gib << 18, began);
            sessions.open(Duration::ZERO, Restart::AwaitFinals, began);
            (1..100).find(|&seconds| {
                sessions.on_tick(false, timeout::TICK, began + Duration::from_secs(seconds));
                std::iter::from_fn(|| sessions.poll_output())
                    .any(|output| matches!(output, Output::Act(Action::StartWorkers(_))))
            })
        };
        let [small, large] = [1, 1024].map(|gib| seconds_until_workers_start(gib).unwrap());
        assert_eq!(large, small + 8);
    }
}
