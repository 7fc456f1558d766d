//! Messages, read as each end would, and the page numbers in them put to use.

use std::fmt::Debug;

use decant_protocol::handover::{destination, source};
use decant_protocol::message::{Reason, ToDestination, ToSource, decode, encode};
use decant_protocol::{BatchId, CHUNK_PAGES, PageSet, Span};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::handshake::assert_printable;

const GUEST: Span = Span::new(0, 150);

pub fn seeds() -> Vec<Vec<u8>> {
    let reason = Some(Reason { cancelled: true, text: "why".into() });
    vec![
        encode(&ToDestination::Step(source::Step::Stayed, reason.clone())),
        encode(&ToDestination::Allocate(vec![GUEST, Span::page(3)])),
        encode(&ToDestination::State(vec![1; 9])),
        encode(&ToSource::Step(destination::Step::Renounced, reason)),
        encode(&ToSource::Finals(vec![u64::MAX, 5, 1])),
        encode(&ToSource::PartialAck(BatchId(9), vec![3, 70_000])),
        encode(&ToSource::Fetch(70_000)),
    ]
}

pub fn feed(input: &[u8]) -> Option<()> {
    let to_destination = read(input).map(|message| match message {
        ToDestination::Step(_, Some(reason)) => assert_printable(&reason.text),
        ToDestination::Allocate(spans) => {
            let chunks = spans.iter().flat_map(|span| span.within(GUEST).split(CHUNK_PAGES));
            chunks.for_each(|chunk| assert!(!chunk.is_empty() && chunk.end <= GUEST.end));
        }
        _ => {}
    });
    let to_source = read(input).map(|message| match message {
        ToSource::Step(_, Some(reason)) => assert_printable(&reason.text),
        ToSource::Finals(words) => {
            if let Some(finals) = PageSet::from_words(GUEST.end, words) {
                let missing: u32 = finals.gaps(GUEST).map(Span::len).sum();
                assert_eq!(finals.len() + missing, GUEST.len());
            }
        }
        _ => {}
    });
    to_destination.or(to_source)
}

fn read<T: DeserializeOwned + Serialize + PartialEq + Debug>(body: &[u8]) -> Option<T> {
    let message = decode(body).ok()?;
    assert_eq!(decode::<T>(&encode(&message)).as_ref(), Ok(&message));
    Some(message)
}
