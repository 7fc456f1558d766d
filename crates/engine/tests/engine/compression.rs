//! Compressed frames: with each codec, with deltas in them, and when connections fail.

use std::net::SocketAddr;

use decant_api::Postcopy;
use decant_protocol::Round;
use decant_protocol::compression::Codec;
use decant_protocol::delta::BLOCK_BYTES;
use decant_protocol::pages::MAX_DATA_PAGES;

use crate::deltas::Rewriter;
use crate::pair::{FILLED, Flag, Moves, Pair, loopback};
use crate::wiretap::{self, DELTA, Fate, Frame};

/// An address at which the destination seems to have no codec but `codec`.
fn with_only(codec: Codec, pair: &Pair) -> SocketAddr {
    let others = Codec::ALL.into_iter().filter(|&other| other != codec);
    others.fold(loopback(pair.destination.port()), |to, it| wiretap::without(it.feature(), to))
}

/// A session's first frame that can be compressed always is, so the fault always strikes.
fn every_codec_survives(harm: fn(&mut Frame) -> Fate) {
    for codec in Codec::ALL {
        let (pair, harmed) = (Pair::new(Postcopy::Never), Flag::default());
        let (into, was_harmed) = (pair.receive(), harmed.clone());
        let tap = move |frame: &mut Frame| {
            assert!(frame.codec().is_none_or(|used| used == codec), "{codec:?} alone was agreed");
            if frame.codec().is_some() && harmed.raise() { harm(frame) } else { Fate::Pass }
        };
        let out = pair.send(wiretap::start(with_only(codec, &pair), tap, wiretap::pass));
        let (out, _) = pair.moved(&Moves { out, into });
        assert!(was_harmed.is_raised() && out.stats.compression_saved_bytes > 0, "{codec:?}");
        pair.assert_differs_in(&[]);
    }
}

#[test]
fn a_compressed_frame_that_is_damaged_goes_again() {
    every_codec_survives(|frame| {
        *frame.body.last_mut().unwrap() ^= 1;
        Fate::Pass
    });
}

#[test]
fn a_compressed_frame_that_is_lost_with_its_stream_goes_again() {
    every_codec_survives(|_| Fate::Reset);
}

#[test]
fn a_compressed_frame_that_is_stuck_goes_again() {
    every_codec_survives(|_| Fate::Stall);
}

/// Whatever the link does, a session's first frames that can be compressed are, and only the last deltas can be.
#[test]
fn deltas_are_compressed_after_the_pause_and_noise_never_is() {
    const PAGES: u32 = 96 * MAX_DATA_PAGES;
    let mut pair = Pair::with_pages(Postcopy::Never, PAGES);
    pair.attempt.parameters.max_downtime_ms = 0;
    (0..PAGES).for_each(|page| pair.old.write_noise(page));
    let rewriter = Rewriter::new(&pair, 3, |guest, version| {
        (0..PAGES).for_each(|page| guest.poke(page, 0, version));
    });
    *pair.old.on_pause.lock() = Some(Box::new(|guest| {
        for page in 0..PAGES {
            (0..BLOCK_BYTES).for_each(|offset| guest.poke(page, offset, 7));
        }
        Ok(())
    }));
    let [with_deltas, of_noise] = <[Flag; 2]>::default();
    let seen = [with_deltas.clone(), of_noise.clone()];
    pair.moved(&pair.start(move |frame| {
        rewriter.note(frame);
        if frame.codec().is_some() && frame.header.round == Round::FIRST {
            of_noise.raise();
        } else if frame.codec().is_some()
            && frame.header.round == Round::FINAL
            && frame.copies().iter().any(|it| it.1 == DELTA)
        {
            with_deltas.raise();
        }
        Fate::Pass
    }));
    assert_eq!(seen.map(|flag| flag.is_raised()), [true, false]);
    pair.assert_differs_in(&[]);
}

#[test]
fn either_host_can_forbid_compression() {
    for is_source in [true, false] {
        let pair = Pair::with_settings(
            Postcopy::Never,
            |source| source.compression = !is_source,
            |destination| destination.compression = is_source,
        );
        let (out, _) = pair.moved(&pair.start(wiretap::pass));
        assert!(out.stats.sent_bytes > u64::from(FILLED) << 12, "{:?}", out.stats);
    }
}
