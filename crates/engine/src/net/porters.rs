//! Hands a host's bulk frames to the kernel, through as few threads as will fill the link.
//!
//! Writers that overlap fight for the lock of the link's queue, and their packets overtake each
//! other, which TCP takes for loss. So a stream that finds no turn free leaves its frame to a
//! porter, who goes from frame to frame without the gap that waking each stream in turn would leave.
//! The link's [`Quota`] says how many may write at once.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};

use super::parcel::Parcel;
use super::socket::{Socket, Wait};
use crate::link::{Quota, Turns};

pub struct Porters {
    state: Mutex<State>,
    call: Condvar,
}

struct State {
    turns: Turns,
    errands: VecDeque<Errand>,
}

struct Errand {
    socket: Arc<Socket>,
    parcel: Parcel,
    since: Instant,
    receipt: crossbeam_channel::Sender<Parcel>,
}

impl Porters {
    pub fn start() -> Arc<Self> {
        let state = State { turns: Turns::new(Instant::now()), errands: VecDeque::new() };
        let this = Arc::new(Self { state: state.into(), call: Condvar::new() });
        for porter in std::iter::repeat_n(this.clone(), Quota::ALL_HANDS.most) {
            crate::spawn("porter", move || porter.run_errands());
        }
        this
    }

    pub fn follow(&self, quota: Quota) {
        self.state.lock().turns.quota = quota;
    }

    /// How long the first frame in line has waited.
    pub fn backlog(&self) -> Duration {
        self.state.lock().errands.front().map_or(Duration::ZERO, |errand| errand.since.elapsed())
    }

    /// Writes as much of `parcel` as the socket takes at once. Waiting for a slow stream, and
    /// hearing of a broken one, are left to its own thread.
    pub(super) fn carry(&self, socket: &Arc<Socket>, mut parcel: Parcel) -> Parcel {
        let mut state = self.state.lock();
        if state.errands.is_empty() && state.turns.has_room(Instant::now()) {
            self.write(&mut state, socket, &mut parcel);
            self.call_if_needed(&state);
            return parcel;
        }
        let (receipt, returned) = crossbeam_channel::bounded(1);
        let (socket, since) = (socket.clone(), Instant::now());
        state.errands.push_back(Errand { socket, parcel, since, receipt });
        self.call_if_needed(&state);
        drop(state);
        returned.recv().expect("porters work for as long as the process lives")
    }

    fn run_errands(&self) -> ! {
        let mut state = self.state.lock();
        loop {
            self.call.wait_while(&mut state, |state| !state.needs_porter());
            let Errand { socket, mut parcel, receipt, .. } =
                state.errands.pop_front().expect("it was needed");
            self.write(&mut state, &socket, &mut parcel);
            MutexGuard::unlocked(&mut state, || _ = receipt.send(parcel));
        }
    }

    fn write(&self, state: &mut MutexGuard<State>, socket: &Socket, parcel: &mut Parcel) {
        state.turns.begin(parcel.body.len(), Instant::now());
        self.call_if_needed(state);
        MutexGuard::unlocked(state, || _ = parcel.write(socket, Wait::Never));
        state.turns.end();
    }

    fn call_if_needed(&self, state: &State) {
        if state.needs_porter() {
            self.call.notify_one();
        }
    }
}

impl State {
    fn needs_porter(&self) -> bool {
        !self.errands.is_empty() && self.turns.has_room(Instant::now())
    }
}
