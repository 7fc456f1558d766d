//! The flow of disk blocks, in both directions: whatever a destination accepts lies inside a disk, and no
//! answer settles a block that was not sent.

use decant_protocol::blocks::backlog::{Backlog, Piece, Sent, Work};
use decant_protocol::blocks::{self, BLOCK_BYTES, Change, Origin, ToReader, ToWriter};
use decant_protocol::pages::{Builder, Fill, MAX_DATA_PAGES, Run};
use decant_protocol::{BatchId, Span, message};

const DISKS: [u64; 3] = [0, 1000 * BLOCK_BYTES + 512, u64::MAX];

/// An input is the body of a frame of blocks, or of a message.
pub fn seeds() -> Vec<Vec<u8>> {
    let (origin, mut builder) = (Origin { disk: 1, block: 100 }, Builder::default());
    builder.mark(Run { span: Span::new(10, 800), fill: Fill::Zero });
    builder.page(Span::page(900), true, |contents| contents.fill(7));
    let body = builder.finish();
    origin.append_to(body);
    vec![
        body.to_vec(),
        message::encode(&ToWriter::Hash(BatchId(1), origin, vec![Span::new(3, 90)])),
        message::encode(&ToReader::Digests(BatchId(1), vec![9; 32])),
        message::encode(&ToReader::Written(BatchId(2))),
    ]
}

pub fn feed(input: &[u8]) -> Option<()> {
    [write(input), hash(input), answer(input)].into_iter().flatten().next()
}

fn write(body: &[u8]) -> Option<()> {
    let (disk, changes) = blocks::parse(body, &DISKS).ok()?;
    for change in changes {
        let range = match change {
            Change::Write(offset, data) => offset..offset + data.len() as u64,
            Change::Zero(range) => range,
        };
        assert!(range.start < range.end && range.end <= DISKS[disk]);
        assert!(range.start.is_multiple_of(BLOCK_BYTES));
        assert!(range.end.is_multiple_of(BLOCK_BYTES) || range.end == DISKS[disk]);
    }
    Some(())
}

fn hash(body: &[u8]) -> Option<()> {
    let ToWriter::Hash(_, origin, spans) = message::decode(body).ok()? else { return Some(()) };
    origin.check(&spans, &DISKS).ok()?;
    assert!(spans.iter().map(|span| span.len()).sum::<u32>() <= MAX_DATA_PAGES);
    for span in spans {
        let range = origin.bytes(span, DISKS[usize::from(origin.disk)]);
        assert!(range.start < range.end && blocks::length(&range) <= span.bytes().len());
    }
    Some(())
}

fn answer(body: &[u8]) -> Option<()> {
    let piece = |blocks, work| Piece { disk: 0, blocks, work };
    let mut backlog = Backlog::new(vec![piece(0..2, Work::Compare), piece(2..6, Work::SendAll)]);
    let (asked, sent) = (backlog.ask(2)?.0, backlog.take(2)?.id);
    backlog.on_sent(sent, Sent { stream: 0, bytes: 1, matched: 0 });
    backlog.take(2)?;
    match message::decode(body).ok()? {
        ToReader::Digests(id, digests) => {
            backlog.on_digests(id, &digests).ok()?;
            assert_eq!((id, backlog.take(2).map(|task| task.digests.len())), (asked, Some(2)));
        }
        ToReader::Written(id) => {
            backlog.on_written(id).ok()?;
            assert_eq!(id, sent);
        }
        _ => {}
    }
    Some(())
}
