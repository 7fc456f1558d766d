//! Lets only a few threads at a time hand bulk frames to the kernel.
//!
//! Writers that overlap fight for the lock of the link's queue, and their packets overtake each
//! other, which TCP takes for loss. So the [`Crew`] is as small as will fill the link. A stream that
//! finds it all at work leaves its frame to a porter, who goes from one frame to the next without
//! the gap that waking each stream in turn would leave.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};

use super::crew::{self, Crew};
use super::parcel::Parcel;
use super::socket::{Socket, Wait};

pub struct Porters {
    state: Mutex<State>,
    call: Condvar,
}

struct State {
    crew: Crew,
    writing: usize,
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
        let state = State { crew: Crew::new(Instant::now()), writing: 0, errands: VecDeque::new() };
        let this = Arc::new(Self { state: state.into(), call: Condvar::new() });
        for porter in std::iter::repeat_n(this.clone(), crew::LARGEST) {
            crate::spawn("porter", move || porter.run_errands());
        }
        this
    }

    /// How long the first frame in line has waited.
    pub fn backlog(&self) -> Duration {
        self.state.lock().errands.front().map_or(Duration::ZERO, |errand| errand.since.elapsed())
    }

    /// Writes as much of `parcel` as the socket takes at once. Waiting for a slow stream, and
    /// hearing of a broken one, are left to its own thread.
    pub(super) fn carry(&self, socket: &Arc<Socket>, mut parcel: Parcel) -> Parcel {
        let mut state = self.state.lock();
        if state.errands.is_empty() && state.has_room() {
            self.write(&mut state, socket, &mut parcel);
            self.call_if_needed(&state);
            return parcel;
        }
        let (receipt, returned) = crossbeam_channel::bounded(1);
        let (socket, since) = (socket.clone(), Instant::now());
        state.errands.push_back(Errand { socket, parcel, since, receipt });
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
        state.writing += 1;
        self.call_if_needed(state);
        MutexGuard::unlocked(state, || _ = parcel.write(socket, Wait::Never));
        state.writing -= 1;
        let is_behind = !state.errands.is_empty();
        state.crew.wrote(parcel.body.len(), is_behind, Instant::now());
    }

    fn call_if_needed(&self, state: &State) {
        if state.needs_porter() {
            self.call.notify_one();
        }
    }
}

impl State {
    fn has_room(&self) -> bool {
        self.writing < self.crew.size()
    }

    fn needs_porter(&self) -> bool {
        self.has_room() && !self.errands.is_empty()
    }
}
