//! The source's account of one session of a pass: which blocks are owed, and where each batch is.
//!
//! ```text
//! owed ────────────────────────────────────┬─> being read ─> sent ─> settled
//!   └─> asked for its digests ─> answered ─┘        └── nothing to send ──^
//! ```
//!
//! No block is in two batches, and a session sends no batch twice. So frames may land in any order. If
//! a connection breaks, the [`Backlog::rest`] goes to a new session, which fences this one off.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use decant_sabotage::Sabotage;

use super::{BLOCK_BYTES, Origin};
use crate::cast::narrow;
use crate::delta::Digest;
use crate::malformed::Malformed;
use crate::pages::{MAX_DATA_PAGES, MAX_PAGES};
use crate::{BatchId, Span};

/// One thread reads a batch's spans in turn, and one writes them, and each may wait for a disk.
const MAX_SPANS: usize = 32;

/// So many batches may wait for their digests, or have them. The requests queue behind frames, so this
/// has to cover all that the sockets and the path hold.
const MAX_COMPARED: usize = 256;

/// What is to be done for some blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Work {
    /// They are known to be zeros: send markers.
    Mark,
    /// Read them, and leave out those of zeros.
    SendData,
    /// Read them, and send those of zeros as markers.
    SendAll,
    /// Read them, and send those whose digests differ from the copy's.
    Compare,
}

/// Consecutive blocks of one disk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Piece {
    /// The disk's place in the flow's list.
    pub disk: u16,
    /// The blocks' indices.
    pub blocks: Range<u64>,
    /// What is to be done for them.
    pub work: Work,
}

/// The blocks of one frame.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Batch {
    /// What the spans count from.
    pub origin: Origin,
    /// In order.
    pub spans: Vec<Span>,
    /// What is to be done for them.
    pub work: Work,
}

/// A batch to read and send.
#[derive(Debug)]
pub struct Task {
    /// What the destination acknowledges.
    pub id: BatchId,
    /// Its blocks.
    pub batch: Batch,
    /// For [`Work::Compare`], the copy's digest of each block.
    pub digests: Vec<Digest>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Asked,
    /// It is among the answered, or a worker has it.
    Here,
    Sent(Sent),
}

/// A frame that is on its way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sent {
    /// Its stream's index.
    pub stream: usize,
    /// Its length.
    pub bytes: usize,
    /// How many blocks of its batch the copy had already.
    pub matched: u32,
}

/// See the [module](self).
#[derive(Debug, Default)]
pub struct Backlog {
    owed: VecDeque<Piece>,
    open: BTreeMap<BatchId, (Batch, Stage)>,
    answered: VecDeque<Task>,
    /// How many batches are [`Stage::Asked`], and how many [`Stage::Sent`].
    asked: usize,
    sent: usize,
    last_id: u32,
}

/// Turns one disk's ranges of bytes into pieces that do not overlap. Every block that `data` touches gets
/// `work`, and so does one that `zeros` covers only in part.
pub fn pieces(
    disk: u16,
    disk_bytes: u64,
    data: Vec<Range<u64>>,
    zeros: Vec<Range<u64>>,
    work: Work,
) -> Vec<Piece> {
    let touched = |bytes: &Range<u64>| bytes.start / BLOCK_BYTES..bytes.end.div_ceil(BLOCK_BYTES);
    let mut read = Vec::from_iter(merged(data).iter().map(touched));
    // A copy that reads as zeros needs no markers.
    let zeros = if work == Work::SendData { Vec::new() } else { merged(zeros) };
    for bytes in &zeros {
        let edges = [bytes.start, bytes.end].into_iter().filter(|&edge| edge != disk_bytes);
        read.extend(edges.map(|edge| touched(&(edge..edge))));
    }
    let read = merged(read);

    let mut pieces = Vec::new();
    let mut others = read.iter().peekable();
    for mut blocks in zeros.iter().map(touched) {
        while let Some(other) = others.peek().filter(|other| other.start < blocks.end) {
            pieces.push(Piece { disk, blocks: blocks.start..other.start, work: Work::Mark });
            blocks.start = blocks.start.max(other.end);
            if other.end >= blocks.end {
                break;
            }
            others.next();
        }
        pieces.push(Piece { disk, blocks, work: Work::Mark });
    }
    pieces.retain(|piece| !piece.blocks.is_empty());
    pieces.extend(read.into_iter().map(|blocks| Piece { disk, blocks, work }));
    pieces
}

fn merged(mut ranges: Vec<Range<u64>>) -> Vec<Range<u64>> {
    ranges.retain(|range| !range.is_empty());
    ranges.sort_unstable_by_key(|range| range.start);
    ranges.dedup_by(|next, last| {
        let joins = next.start <= last.end;
        last.end = if joins { last.end.max(next.end) } else { last.end };
        joins
    });
    ranges
}

impl Batch {
    /// How many blocks it has.
    pub fn blocks(&self) -> u32 {
        self.spans.iter().map(|span| span.len()).sum()
    }
}

impl Backlog {
    /// The pieces must not overlap.
    pub fn new(mut pieces: Vec<Piece>) -> Self {
        // Markers go last: the destination may be slow over them, and the link idle meanwhile.
        pieces.sort_by_key(|it| (std::cmp::Reverse(it.work), it.disk, it.blocks.start));
        Self { owed: pieces.into(), ..Self::default() }
    }

    /// The next batch whose digests should be asked for, of up to `blocks`.
    pub fn ask(&mut self, blocks: u32) -> Option<(BatchId, Batch)> {
        let is_due = self.owed.front()?.work == Work::Compare
            && self.asked + self.answered.len() < MAX_COMPARED;
        self.asked += usize::from(is_due);
        is_due.then(|| self.cut(blocks, Stage::Asked))
    }

    /// Takes the answer to that.
    pub fn on_digests(&mut self, id: BatchId, digests: &[u8]) -> Result<(), Malformed> {
        match (self.open.get_mut(&id), digests.as_chunks()) {
            (Some((batch, stage @ Stage::Asked)), (digests, []))
                if digests.len() == batch.blocks() as usize =>
            {
                (*stage, self.asked) = (Stage::Here, self.asked - 1);
                self.answered.push_back(Task { id, batch: batch.clone(), digests: digests.into() });
                Ok(())
            }
            _ => Err(Malformed::Invalid("its digests were not asked for")),
        }
    }

    /// Whether [`Self::take`] would give one.
    pub fn has_task(&self) -> bool {
        !self.answered.is_empty() || self.owed.front().is_some_and(|it| it.work != Work::Compare)
    }

    /// The next batch to read and send, of up to `blocks`.
    pub fn take(&mut self, blocks: u32) -> Option<Task> {
        self.has_task().then(|| {
            self.answered.pop_front().unwrap_or_else(|| {
                let (id, batch) = self.cut(blocks, Stage::Here);
                Task { id, batch, digests: Vec::new() }
            })
        })
    }

    /// Settles a task that had nothing to send.
    pub fn on_needless(&mut self, id: BatchId) {
        self.open.remove(&id);
    }

    /// Call this before a task's frame is written.
    pub fn on_sent(&mut self, id: BatchId, sent: Sent) {
        self.open.get_mut(&id).expect("it was taken").1 = Stage::Sent(sent);
        self.sent += 1;
    }

    /// Settles a batch that the destination has written.
    pub fn on_written(&mut self, id: BatchId) -> Result<(Batch, Sent), Malformed> {
        let Some(&(_, Stage::Sent(sent))) = self.open.get(&id) else {
            return Err(Malformed::Invalid("it acknowledges a batch that was not sent"));
        };
        self.sent -= 1;
        Ok((self.open.remove(&id).expect("it was found").0, sent))
    }

    /// Whether the destination owes an answer.
    pub fn awaits_answer(&self) -> bool {
        self.asked + self.sent > 0
    }

    /// Whether every block is settled.
    pub fn is_empty(&self) -> bool {
        self.owed.is_empty() && self.open.is_empty()
    }

    /// What is not settled. A frame that was not acknowledged may have landed, so the copy no longer reads
    /// as zeros there.
    pub fn rest(&self) -> Vec<Piece> {
        let open = self.open.values().flat_map(|(Batch { origin, spans, work }, _)| {
            let has_landed = *work == Work::SendData && !Sabotage::ResentZerosLeftOut.is_on();
            spans.iter().map(move |span| Piece {
                disk: origin.disk,
                blocks: origin.block + u64::from(span.start)..origin.block + u64::from(span.end),
                work: if has_landed { Work::SendAll } else { *work },
            })
        });
        open.chain(self.owed.iter().cloned()).collect()
    }

    fn cut(&mut self, blocks: u32, stage: Stage) -> (BatchId, Batch) {
        let &Piece { disk, blocks: ref first, work } = &self.owed[0];
        let origin = Origin { disk, block: first.start };
        let most = if work == Work::Mark { MAX_PAGES } else { blocks.clamp(1, MAX_DATA_PAGES) };
        let (mut room, mut spans) = (u64::from(most), Vec::new());
        while let Some(piece) =
            self.owed.front_mut().filter(|it| (it.disk, it.work) == (disk, work))
            && room > 0
            && spans.len() < MAX_SPANS
        {
            let end = piece.blocks.end.min(piece.blocks.start + room);
            let Ok(last) = u32::try_from(end - origin.block) else { break };
            spans.push(Span::new(narrow(piece.blocks.start - origin.block), last));
            (room, piece.blocks.start) = (room - (end - piece.blocks.start), end);
            self.owed.pop_front_if(|piece| piece.blocks.is_empty());
        }
        // A batch stays open for far less than the time in which the IDs come round.
        self.last_id = self.last_id.wrapping_add(1);
        let (id, batch) = (BatchId(self.last_id), Batch { origin, spans, work });
        self.open.insert(id, (batch.clone(), stage));
        (id, batch)
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_xoshiro::Xoshiro256PlusPlus;

    use super::*;

    const BYTES: u64 = 40 * BLOCK_BYTES + 512;
    const SENT: Sent = Sent { stream: 0, bytes: 1, matched: 0 };

    fn each_block(pieces: impl IntoIterator<Item = Piece>) -> Vec<(u64, Work)> {
        let blocks = pieces.into_iter().flat_map(|it| it.blocks.map(move |block| (block, it.work)));
        let mut blocks = Vec::from_iter(blocks);
        blocks.sort();
        blocks
    }

    #[test]
    fn each_block_is_owed_once_and_marked_only_if_all_of_it_is_zeros() {
        let rng = &mut Xoshiro256PlusPlus::seed_from_u64(1);
        for _ in 0..20_000 {
            let [data, zeros] = [(); 2].map(|()| {
                Vec::from_iter((0..rng.random_range(0..6)).map(|_| {
                    let start = 512 * rng.random_range(0..BYTES / 512);
                    start..BYTES.min(start + 512 * rng.random_range(0..90))
                }))
            });
            let expected = (0..41).filter_map(|block| {
                let sectors = || (block * 4096..BYTES.min(block * 4096 + 4096)).step_by(512);
                let has = |ranges: &[Range<u64>], at| ranges.iter().any(|it| it.contains(&at));
                match () {
                    () if sectors().any(|at| has(&data, at)) => Some((block, Work::Compare)),
                    () if sectors().all(|at| has(&zeros, at)) => Some((block, Work::Mark)),
                    () => sectors().any(|at| has(&zeros, at)).then_some((block, Work::Compare)),
                }
            });
            let expected = Vec::from_iter(expected);
            assert_eq!(each_block(pieces(0, BYTES, data, zeros, Work::Compare)), expected);
        }
    }

    #[test]
    fn batches_cover_far_blocks_of_several_disks_once() {
        let piece = |disk, blocks| Piece { disk, blocks, work: Work::SendAll };
        let all = vec![piece(0, 5..300), piece(0, 1 << 40..(1 << 40) + 3), piece(1, 400..402)];
        let mut backlog = Backlog::new(all.clone());
        let tasks = Vec::from_iter(std::iter::from_fn(|| backlog.take(100)));
        assert_eq!(Vec::from_iter(tasks.iter().map(|it| it.batch.blocks())), [100, 100, 95, 3, 2]);
        assert_eq!(each_block(backlog.rest()), each_block(all));
        for task in tasks {
            assert!(!backlog.is_empty() && backlog.on_written(task.id).is_err());
            backlog.on_sent(task.id, SENT);
            assert!(backlog.on_written(task.id).is_ok() && backlog.on_written(task.id).is_err());
        }
        assert!(backlog.is_empty() && !backlog.awaits_answer());
    }

    #[test]
    fn what_may_have_landed_goes_again_with_its_zeros() {
        let mut backlog = Backlog::new(vec![Piece { disk: 0, blocks: 0..2, work: Work::SendData }]);
        let task = backlog.take(1).unwrap();
        backlog.on_sent(task.id, SENT);
        assert_eq!(each_block(backlog.rest()), [(0, Work::SendAll), (1, Work::SendData)]);
    }

    #[test]
    fn a_compared_batch_waits_for_exactly_its_digests() {
        let mut backlog =
            Backlog::new(vec![Piece { disk: 0, blocks: 0..999, work: Work::Compare }]);
        let asked = Vec::from_iter(std::iter::from_fn(|| backlog.ask(2)));
        assert!(asked.len() == MAX_COMPARED && backlog.take(2).is_none());
        let id = asked[7].0;
        let answers = [16, 33, 32, 32].map(|bytes| backlog.on_digests(id, &vec![1; bytes]).is_ok());
        assert_eq!(answers, [false, false, true, false]);
        assert!(backlog.ask(2).is_none());
        assert_eq!(backlog.take(2).unwrap().digests, [[1; 16]; 2]);
        assert!(backlog.ask(2).is_some());
    }
}
