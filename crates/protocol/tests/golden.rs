//! The examples in `docs/wire-format.md` are the bytes that the code writes and reads.
//!
//! If one of these fails, peers of two releases would no longer understand each other.

use std::fmt::Debug;

use decant_protocol::blocks::{self, Change, Failure, Origin, Pong, ToReader, ToWriter};
use decant_protocol::compression::widelz::Portable;
use decant_protocol::compression::{Codec, Decompressor};
use decant_protocol::delta::{BLOCK_BYTES, Hasher};
use decant_protocol::frame::{Header, Kind, Label};
use decant_protocol::handover::{destination, source};
use decant_protocol::handshake::{self, Format, Hello, Lane, Refusal, Reply, ZeroPages};
use decant_protocol::message::{self, Advice, Demand, FairShare, Reason, ToDestination, ToSource};
use decant_protocol::pages::{Builder, Fill, MAX_DATA_PAGES, Pages, Run};
use decant_protocol::{BatchId, PAGE_BYTES, PageSet, Round, Span, StreamId};
use serde::Serialize;
use serde::de::DeserializeOwned;

const DOCUMENT: &str = include_str!("../../../docs/wire-format.md");
const LABEL: Label = Label { migration: 0x1122_3344_5566_7788, epoch: 7 };

/// The lines of the block that opens with `title`.
fn block(title: &str) -> impl Iterator<Item = &'static str> + use<> {
    let (_, rest) = DOCUMENT.split_once(&format!("```{title}\n")).expect(title);
    rest.lines().take_while(|&line| line != "```")
}

fn hex(line: &str) -> Vec<u8> {
    let words = line.split('#').next().unwrap().split_whitespace();
    let bytes = words.flat_map(|word| {
        let (byte, times) = word.split_once('*').unwrap_or((word, "1"));
        vec![u8::from_str_radix(byte, 16).unwrap(); times.parse().unwrap()]
    });
    bytes.collect()
}

fn bytes(name: &str) -> Vec<u8> {
    block(&format!("hex {name}")).flat_map(hex).collect()
}

fn open(frame: &[u8]) -> (Header, &[u8]) {
    let (header, body) = frame.split_first_chunk().unwrap();
    let expected = Header::open(*header, &Kind::ALL).unwrap();
    expected.verify(body, false).unwrap();
    (expected.header, body)
}

fn assert_frame(golden: &[u8], header: Header, body: &[u8]) {
    assert_eq!([&header.seal(body), body].concat(), golden);
    assert_eq!(open(golden), (header, body));
}

fn assert_messages<T: Serialize + DeserializeOwned + PartialEq + Debug>(name: &str, all: &[T]) {
    let golden: Vec<_> = block(&format!("hex {name}")).map(hex).collect();
    assert_eq!(all.iter().map(message::encode).collect::<Vec<_>>(), golden);
    assert_eq!(golden.iter().map(|it| message::decode(it).unwrap()).collect::<Vec<T>>(), all);
}

fn assert_greetings<T: Serialize + DeserializeOwned + PartialEq + Debug>(name: &str, all: &[T]) {
    let golden: Vec<_> = block(&format!("json {name}")).collect();
    let encode = |greeting| String::from_utf8(handshake::encode(greeting)).unwrap();
    let decode = |line: &&str| handshake::decode(line.as_bytes()).unwrap();
    assert_eq!(all.iter().map(encode).collect::<Vec<_>>(), golden);
    assert_eq!(golden.iter().map(decode).collect::<Vec<T>>(), all);
}

fn assert_says(words: &str) {
    assert!(DOCUMENT.contains(words), "docs/wire-format.md should say: {words}");
}

#[test]
fn a_frame() {
    let body = message::encode(&ToDestination::Ping);
    assert_frame(&bytes("ping"), Header::plain(Kind::Message, LABEL), &body);
}

#[test]
fn the_handshake() {
    let offers =
        ["failover", "give-back", "joint-answers", "sharing", "zstd"].map(String::from).into();
    let format = Format { offers, ..Format::ours(ZeroPages::Markers) };
    let is_still_offered = format.offers.is_subset(&Format::ours(ZeroPages::Markers).offers);
    assert!(is_still_offered, "0.3.0 knows its features by these names");
    let ticket = "000102030405060708090a0b0c0d0e0f".into();
    let hello = Hello {
        format: format.clone(),
        ticket,
        pages: 1024,
        session: 1,
        lane: Lane::Control,
        delta_key: None,
        regions: Vec::new(),
    };
    let header = Header::plain(Kind::Handshake, LABEL).seal(&handshake::encode(&hello));
    assert_greetings("hello", &[hello]);
    assert_eq!(header[..], bytes("hello-header"));
    assert_greetings("lanes", &[[Lane::Control, Lane::Urgent, Lane::Bulk(StreamId(3))]]);
    assert_greetings("accepted", &[Reply::Ok(format)]);
    let refusals = [
        Refusal::Unknown,
        Refusal::Format { ours: "in words".into(), theirs: "in words".into() },
        Refusal::Size { ours: 512, theirs: 1024 },
        Refusal::Layout { ours: "in words".into(), theirs: "in words".into() },
        Refusal::Session,
    ];
    assert_greetings("refusals", &refusals.map(Reply::Err));
}

#[test]
fn messages() {
    let reason = |cancelled| Some(Reason { cancelled, text: "no".into() });
    let to_destination = [
        ToDestination::Ping,
        ToDestination::Step(source::Step::Committed, None),
        ToDestination::Step(source::Step::Stayed, reason(true)),
        ToDestination::Allocate(vec![Span::new(0, 5), Span::new(512, 812)]),
        ToDestination::Retire(StreamId(17)),
        ToDestination::State(vec![1, 2, 3]),
        ToDestination::MoveControl,
        ToDestination::Demand(Demand::Handover),
        ToDestination::Claim(message::Claim::Wanted),
        ToDestination::Release,
        ToDestination::Sample(vec![4, 1000]),
    ];
    assert_messages("to-destination", &to_destination);

    let finals = vec![0xff, 2];
    let set = PageSet::of(66, [Span::new(0, 8), Span::page(65)]);
    assert_eq!(PageSet::from_words(66, finals.clone()), Some(set));
    let to_source = [
        ToSource::Pong { has_arrivals: true },
        ToSource::Step(destination::Step::Loaded, None),
        ToSource::Step(destination::Step::Renounced, reason(false)),
        ToSource::Ack(BatchId(300)),
        ToSource::StreamLost(StreamId(17)),
        ToSource::Finals(finals),
        ToSource::Fetch(1000),
        ToSource::UrgentStalled,
        ToSource::PartialAck(BatchId(300), vec![4, 1000]),
        ToSource::PongWith(Advice {
            share: Some(FairShare { rate: 1000, is_full: true }),
            ..Advice::of_pong(true)
        }),
        ToSource::PongWithGrant(Advice::default(), message::Grant::Offered),
        ToSource::IdleCores(250),
        ToSource::Holds(vec![Span::new(0, 512)]),
        ToSource::Checksums(vec![300]),
    ];
    assert_messages("to-source", &to_source);
}

#[test]
fn pages_plain_and_compressed() {
    let mut builder = Builder::default();
    for (page, byte) in [(4, 0xab), (5, 0), (6, 0)] {
        builder.page(Span::page(page), true, |contents| contents.fill(byte));
    }
    builder.mark(Run { span: Span::new(512, 812), fill: Fill::Keep });
    let body: &[u8] = builder.finish();
    let header = Header { kind: Kind::Pages, label: LABEL, round: Round::FINAL, batch: BatchId(9) };
    assert_frame(&bytes("pages"), header, body);
    let pages = Pages::parse(body, header.round, 1024).unwrap();
    let fills: Vec<_> = pages.runs().map(|(run, _)| run.fill).collect();
    assert_eq!(fills, [Fill::Data, Fill::Zero, Fill::Keep]);

    // Compressors are free to differ, so only reading is fixed.
    let golden = bytes("zstd");
    let (compressed_header, compressed) = open(&golden);
    assert_eq!(compressed_header, Header { kind: Kind::ZstdPages, ..header });
    assert_eq!(Decompressor::new(&Portable).decompress(Codec::Zstd, compressed), Ok(body));
}

#[test]
fn a_widelz_body() {
    let (text, mut decompressor) = (b"a page, a page, a page.", Decompressor::new(&Portable));
    assert_eq!(decompressor.decompress(Codec::WideLz, &bytes("widelz")), Ok(&text[..]));
}

#[test]
fn a_delta() {
    let hasher = Hasher::new(&std::array::from_fn(|index| index as u8 + 1));
    let (old, mut new) = ([0xab; PAGE_BYTES], [0xab; PAGE_BYTES]);
    new[2 * BLOCK_BYTES..3 * BLOCK_BYTES].fill(0xcd);
    let (base, mut builder) = (hasher.hash(&old).signature(), Builder::default());
    let copy = |into: &mut [u8]| into.copy_from_slice(&new);
    builder.page_or_delta(Span::page(4), true, copy, |it| Some(hasher.hash(it?).delta_on(&base)));
    let golden = bytes("delta");
    assert_eq!(builder.finish()[..], golden);

    let (pages, mut held) = (Pages::parse(&golden, Round(2), 1024).unwrap(), old);
    let [(4, delta, blocks)] = pages.deltas().collect::<Vec<_>>()[..] else { panic!("{pages:?}") };
    assert_eq!((hasher.patch(&mut held, delta, blocks), held), (Ok(()), new));
}

#[test]
fn disk_blocks() {
    let (origin, span, batch) = (Origin { disk: 1, block: 256 }, Span::new(2, 5), BatchId(9));
    let mut builder = Builder::default();
    builder.mark(Run { span, fill: Fill::Zero });
    let body = builder.finish();
    origin.append_to(body);
    assert_eq!(body[..], bytes("blocks"));
    let zeros = Change::Zero(258 * 4096..261 * 4096);
    assert_eq!(blocks::parse(body, &[0, 2 << 20]), Ok((1, vec![zeros])));

    let ping = ToWriter::Ping { demand: Some(Demand::Bulk), claim: None, is_background: true };
    assert_messages(
        "to-writer",
        &[ping, ToWriter::Hash(batch, origin, vec![span]), ToWriter::Flush],
    );
    let advice = Advice::default();
    let to_reader = [
        ToReader::Pong(Pong {
            advice,
            grant: None,
            idle_cores: None,
            is_busy: true,
            has_moves: false,
        }),
        ToReader::Written(batch),
        ToReader::Digests(batch, Vec::new()),
        ToReader::Flushed,
        ToReader::Failed(Failure { is_full: true, text: "no".into() }),
    ];
    assert_messages("to-reader", &to_reader);
}

#[test]
fn the_numbers_in_its_tables() {
    for (ours, theirs) in source::Step::ALL.into_iter().zip(destination::Step::ALL) {
        assert_eq!(message::encode(&ours), message::encode(&theirs));
        assert_says(&format!("| {} | `{ours:?}` | `{theirs:?}` |", message::encode(&ours)[0]));
    }
    for kind in Kind::ALL {
        let row = DOCUMENT.lines().find(|row| row.starts_with(&format!("| {} | [", kind as u8)));
        assert!(row.unwrap().ends_with(&format!("| {} |", kind.max_bytes())), "{kind:?}");
    }
    for feature in Format::ours(ZeroPages::Literal).features() {
        assert_says(&format!("| `{feature}` |"));
    }
    assert_says(&format!("At most {MAX_DATA_PAGES} pages are data"));
    assert_says(&format!("Rounds {} to {} are precopy", Round::FIRST.0, Round::LAST.0));
}
