//! One session's [choice of codec](super::codec_choice), which its workers share, and the queues that it
//! goes by.

use std::collections::BTreeSet;
use std::time::Duration;

use decant_protocol::compression::{Level, looks_compressible};
use parking_lot::Mutex;

use super::codec_choice::{CodecChoice, Queues};
use super::connections::Backpressure;
use crate::link::Flow;
use crate::worker_pool::Seat;

pub struct Compression {
    choice: Mutex<CodecChoice>,
    /// Of the frames that wait for the destination's cores, as last read.
    destination_queue: Mutex<Duration>,
}

impl Compression {
    pub fn new(features: &BTreeSet<String>) -> Self {
        Self { choice: CodecChoice::new(features).into(), destination_queue: Mutex::default() }
    }

    pub fn is_compressing(&self) -> bool {
        self.choice.lock().is_compressing()
    }

    /// The destination has told how many of its cores are idle.
    pub fn on_idle_cores_there(&self, cores: f64) {
        self.choice.lock().on_idle_cores_there(cores);
    }

    pub fn set_destination_queue(&self, queue: Duration) {
        *self.destination_queue.lock() = queue;
    }

    /// The level for the body `plain`, and whether another worker should be woken, for a stronger one.
    pub fn choose(
        &self,
        plain: &[u8],
        sockets: Backpressure,
        frame_bytes: usize,
        flow: &Flow,
        seat: &Seat,
    ) -> (Option<Level>, bool) {
        if !looks_compressible(plain) {
            self.choice.lock().on_raw_frame();
            return (None, false);
        }
        let bytes = plain.len();
        let link = flow.slack(sockets.full * frame_bytes);
        let destination = *self.destination_queue.lock();
        let cores = seat.supply();
        let mut choice = self.choice.lock();
        let codec = choice.choose(bytes, Queues { link, destination }, cores);
        let could_use_cores = choice.has_stronger_than(codec);
        drop(choice);
        tracing::trace!(
            ?codec,
            ?link,
            ?destination,
            bytes,
            ?cores,
            full = sockets.full,
            "chose a codec"
        );
        // If the sockets are starving, another worker has been woken already.
        (codec, could_use_cores && sockets.has_more && !sockets.is_starving())
    }
}
