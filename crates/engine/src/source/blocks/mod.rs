//! The source's end of [the flow of disk blocks](decant_protocol::blocks).
//!
//! ```text
//! pass ─> session ─> session ─> …        one more for each broken connection, with what is left
//!           │ the caller's thread: answers, pings, requests for digests, timeouts
//!           └ the pool's workers:  read ─> compare ─> compress ─> seal ─> write
//! ```

mod flow;
mod request_size;
mod session;
mod worker;

use std::sync::Arc;
use std::time::{Duration, Instant};

use decant_protocol::blocks::BLOCK_BYTES;
use decant_protocol::blocks::backlog::{self, Piece, Work};
use decant_protocol::cast::narrow;
use decant_protocol::frame::Kind;
use decant_vmm::blocks::{DiskReader, Extent, FlowError, Manner, Outflow, Progress, Route};
use parking_lot::Mutex;

use self::flow::BlockFlow;
use self::session::{Ended, Timers};
use super::dialer::Dialer;
use crate::host::Host;
use crate::net::SMALL_FRAME_BYTES;

const REDIAL_INTERVAL: Duration = Duration::from_millis(100);

pub struct Outgoing {
    flow: Arc<BlockFlow>,
    /// Held for a pass.
    latest: Mutex<Latest>,
}

struct Latest {
    session: u64,
    has_flushed: bool,
}

impl Outgoing {
    pub fn open(
        host: &Arc<Host>,
        route: Route,
        disks: Vec<Arc<dyn DiskReader>>,
        owner: Option<&Arc<Dialer>>,
    ) -> Result<Self, FlowError> {
        // It need only be above the sessions of an earlier flow that had this ticket.
        let first =
            decant_protocol::cast::micros(std::time::UNIX_EPOCH.elapsed().unwrap_or_default());
        let latest = Latest { session: first, has_flushed: false }.into();
        Ok(Self { flow: BlockFlow::new(host, route, disks, owner)?.into(), latest })
    }

    fn pieces(&self, extents: &[Extent], manner: Manner) -> Result<Vec<Piece>, FlowError> {
        let sizes = Vec::from_iter(self.flow.disks.iter().map(|disk| disk.bytes()));
        let mut ranges = vec![[Vec::new(), Vec::new()]; sizes.len()];
        for Extent { disk, range, is_zero } in extents {
            if sizes.get(*disk).is_none_or(|&bytes| range.end > bytes) {
                return Err(FlowError::Host(format!("disk {disk} has no bytes {range:?}")));
            }
            ranges[*disk][usize::from(*is_zero)].push(range.clone());
        }
        let work = match manner {
            Manner::OntoZeros => Work::SendData,
            Manner::Overwrite => Work::SendAll,
            Manner::ByDigests => Work::Compare,
        };
        let of_disk = |(disk, [data, zeros]): (usize, [_; 2])| {
            backlog::pieces(narrow(disk), sizes[disk], data, zeros, work)
        };
        Ok(ranges.into_iter().enumerate().flat_map(of_disk).collect())
    }

    fn send(&self, mut pieces: Vec<Piece>, session: &mut u64) -> Result<(), FlowError> {
        let mut timers = Timers::new();
        loop {
            *session += 1;
            match session::run(&self.flow, *session, &mut pieces, &mut timers) {
                Ok(()) => return Ok(()),
                Err(Ended::ForGood(error)) => return Err(error),
                Err(Ended::Broken(why)) if timers.has_given_up() => {
                    return Err(FlowError::Connection(why));
                }
                Err(Ended::Broken(why)) => {
                    tracing::info!(why, "dialling again for a disk's blocks")
                }
            }
            self.flow.progress.lock().reconnections += 1;
            std::thread::sleep(REDIAL_INTERVAL);
        }
    }
}

impl Outflow for Outgoing {
    fn pass(&self, extents: &[Extent], manner: Manner) -> Result<(), FlowError> {
        let (pieces, mut latest) = (self.pieces(extents, manner)?, self.latest.lock());
        if pieces.is_empty() && latest.has_flushed && !self.flow.is_cancelled() {
            return Ok(());
        }
        let to_read = pieces.iter().filter(|piece| piece.work != Work::Mark);
        let blocks: u64 = to_read.map(|piece| piece.blocks.end - piece.blocks.start).sum();
        {
            // What a pass that failed has left undone is no longer to be read.
            let progress = &mut *self.flow.progress.lock();
            progress.total_bytes = progress.done_bytes + blocks * BLOCK_BYTES;
        }
        let outcome = self.flow.host.cpus.confine(|| self.send(pieces, &mut latest.session));
        latest.has_flushed = outcome.is_ok();
        self.flow.link.on_idle();
        outcome
    }

    fn progress(&self) -> Progress {
        *self.flow.progress.lock()
    }

    fn set_bandwidth(&self, bandwidth: Option<u64>) {
        self.flow.link.set_cap(bandwidth);
    }

    fn cancel(&self) {
        self.flow.cancel();
    }
}

/// See [`BlockFlows::ask`](decant_vmm::blocks::BlockFlows::ask).
pub fn ask(
    host: &Host,
    route: &Route,
    question: &[u8],
    timeout: Duration,
) -> Result<Vec<u8>, FlowError> {
    if question.len() > SMALL_FRAME_BYTES {
        return Err(FlowError::Host(format!("a question has at most {SMALL_FRAME_BYTES} bytes")));
    }
    let ask = || {
        let deadline = Instant::now() + timeout;
        let mut connection = flow::dial(host, route, |hello| hello)?.0.with_deadline(deadline);
        connection.sender.send(Kind::Message, question.into())?;
        Ok(connection.receiver.frame(&[Kind::Message])?.1.into())
    };
    ask().map_err(|ended| match ended {
        Ended::Broken(why) => FlowError::Connection(why),
        Ended::ForGood(error) => error,
    })
}
