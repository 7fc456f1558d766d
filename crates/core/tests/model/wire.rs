//! What is on its way between the hosts. It keeps no order at all, which is worse than TCP.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use decant_protocol::handover::{destination, source};
use decant_protocol::pages::{Fill, Run};
use decant_protocol::{BatchId, Page, Round, StreamId};

use crate::deltas::Delta;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Packet {
    Pages(Frame),
    State,
    SourceStep(source::Step),
    /// `Pausing` with a reason, which a held source says, or one that wants its guest back.
    GaveUp,
    DestinationStep(destination::Step),
    /// `Loaded` or `Running` with a reason: the guest cannot resume.
    Offer(destination::Step),
    /// With the pages whose deltas were refused.
    Placed(StreamId, BatchId, Vec<Page>),
    Fetch(Page),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Frame {
    pub round: Round,
    /// Each run, with a byte for each page if it is `Data`.
    pub runs: Vec<(Run, Vec<u8>)>,
    pub deltas: Vec<Delta>,
    /// What to acknowledge. Nothing, if it is urgent or its session has ended.
    pub batch: Option<(StreamId, BatchId)>,
}

impl Packet {
    pub fn is_for_source(&self) -> bool {
        matches!(
            self,
            Self::DestinationStep(_) | Self::Offer(_) | Self::Placed(..) | Self::Fetch(_)
        )
    }

    pub fn is_handover(&self) -> bool {
        matches!(
            self,
            Self::State
                | Self::GaveUp
                | Self::SourceStep(_)
                | Self::DestinationStep(_)
                | Self::Offer(_)
        )
    }

    /// Whether it carries pages, as opposed to a verdict on them.
    pub fn is_copy(&self) -> bool {
        matches!(self, Self::Pages(frame) if frame.runs.iter().all(|it| it.0.fill != Fill::Keep))
    }

    /// Whether it carries final pages that nobody will acknowledge, as the answer to a fetch does.
    pub fn is_answer(&self) -> bool {
        matches!(self, Self::Pages(Frame { round: Round::FINAL, batch: None, .. }))
    }

    /// The bulk stream that carries it, or that it answers.
    pub fn stream(&self) -> Option<StreamId> {
        match *self {
            Self::Pages(Frame { batch: Some((stream, _)), .. }) | Self::Placed(stream, ..) => {
                Some(stream)
            }
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Session {
    #[default]
    Down,
    Up,
    /// It has ended, but the source has yet to notice.
    Broken,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Wire {
    pub session: Session,
    /// By hash, so that the order of sending does not tell two worlds apart.
    packets: BTreeMap<u64, Packet>,
}

impl Wire {
    pub fn packets(&self) -> impl Iterator<Item = &Packet> {
        self.packets.values()
    }

    /// Sends on the session, if there is one.
    pub fn send(&mut self, packet: Packet) {
        if self.session == Session::Up {
            self.inject(packet);
        }
    }

    pub fn inject(&mut self, packet: Packet) {
        self.packets.insert(key(&packet), packet);
    }

    pub fn remove(&mut self, packet: &Packet) {
        self.packets.remove(&key(packet));
    }

    pub fn lose(&mut self, lost: impl Fn(&Packet) -> bool) {
        self.packets.retain(|_, packet| !lost(packet));
    }

    pub fn cut(&mut self) {
        if self.session == Session::Up {
            self.session = Session::Broken;
        }
    }

    /// The source stops listening to this session. What it sent may still land, at any time.
    pub fn hang_up(&mut self) {
        self.session = Session::Down;
        for packet in std::mem::take(&mut self.packets).into_values() {
            match packet {
                Packet::Pages(frame) => self.inject(Packet::Pages(Frame { batch: None, ..frame })),
                _ if packet.is_for_source() => {}
                _ => self.inject(packet),
            }
        }
    }
}

fn key(packet: &Packet) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(packet)
}
