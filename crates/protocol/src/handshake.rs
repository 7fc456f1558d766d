//! The first exchange on every connection: a [`Hello`] from the source and a [`Reply`].
//!
//! Both are JSON and ignore unknown fields, so that any two releases can at least tell each other
//! why they disagree.

use std::collections::BTreeSet;
use std::fmt;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;

use crate::cast::narrow;
use crate::compression::{Codec, WIDELZ_CLASSES};
use crate::frame::Malformed;
use crate::relay::Service;
use crate::{PAGE_BYTES, StreamId, delta, frame, message};

/// The protocol versions that this release speaks.
pub const VERSIONS: [u32; 1] = [1];

/// The features that every session uses. They are listed as offers, as 0.3.0 lists them.
const ALWAYS_USED: [&str; 4] =
    [message::JOINT_ANSWERS, message::FAILOVER, message::SHARING, message::GIVE_BACK];

/// How a host sends pages that hold only zeros.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ZeroPages {
    /// As zero markers, which carry no contents.
    #[default]
    Markers,
    /// Like any other page.
    // No gain was measured. Off because it sends every zero page, and hosts that differ refuse each
    // other. Turn it on to test that refusal, as the lab does. No journal entry is about it;
    // journal/truncated-ram.md has a bug that it had.
    Literal,
}

impl ZeroPages {
    fn feature(self) -> &'static str {
        match self {
            Self::Markers => "zero-markers",
            Self::Literal => "zero-literal",
        }
    }
}

/// The protocol versions and features that one host supports.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Format {
    /// The protocol versions that the host speaks.
    pub versions: BTreeSet<u32>,
    /// Bytes in a page.
    pub page_bytes: u32,
    /// Features that the host cannot do without.
    pub requires: BTreeSet<String>,
    /// Optional features that the host can use.
    pub offers: BTreeSet<String>,
    /// Whether the host, as a destination, takes no VM without some proof of its disks. Every supported
    /// release says so, and a host that does not is refused.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub checks_disks: bool,
}

impl Format {
    /// This release's format.
    pub fn ours(zero_pages: ZeroPages) -> Self {
        Self {
            versions: VERSIONS.into(),
            page_bytes: narrow(PAGE_BYTES),
            requires: ["crc32c", zero_pages.feature()].map(String::from).into(),
            offers: (ALWAYS_USED.into_iter())
                .chain([
                    delta::FEATURE,
                    frame::TLS_INTEGRITY,
                    crate::pages::LARGE_FRAMES,
                    message::RESERVATIONS,
                    message::IDLE_CORES,
                    message::KEPT_STREAMS,
                    message::REMNANTS,
                    message::PAGE_SAMPLE,
                    message::LATE_CLEAN_LISTS,
                    WIDELZ_CLASSES,
                    crate::blocks::FEATURE,
                ])
                .chain(Codec::ALL.map(Codec::feature))
                .map(String::from)
                .collect(),
            checks_disks: true,
        }
    }

    /// The same, but it offers no codec, so neither host compresses.
    pub fn without_compression(mut self) -> Self {
        self.offers.retain(|offer| Codec::ALL.iter().all(|codec| codec.feature() != offer));
        self
    }

    /// The same, but it agrees with either [`ZeroPages`]. Every release can receive both.
    pub fn with_any_zero_pages(mut self) -> Self {
        for feature in [ZeroPages::Markers, ZeroPages::Literal].map(ZeroPages::feature) {
            self.requires.remove(feature);
            self.offers.insert(feature.into());
        }
        self
    }

    /// Every feature that is required or offered.
    pub fn features(&self) -> BTreeSet<String> {
        &self.requires | &self.offers
    }

    /// The features that a source of this format and `destination` will use. Both sides work this
    /// out, so neither relies on the other to notice a difference.
    pub fn agree(&self, destination: &Format) -> Result<BTreeSet<String>, Refusal> {
        let common = &self.features() & &destination.features();
        let compatible = self.is_supported()
            && destination.is_supported()
            && !self.versions.is_disjoint(&destination.versions)
            && self.page_bytes == destination.page_bytes
            && self.requires.is_subset(&common)
            && destination.requires.is_subset(&common);
        if compatible {
            return Ok(common);
        }
        let [ours, theirs] = [destination, self].map(|it| crate::text::printable(&it.to_string()));
        Err(Refusal::Format { ours, theirs })
    }

    /// Whether it has what 0.3.0, the oldest supported release, always offers.
    fn is_supported(&self) -> bool {
        let features = self.features();
        self.checks_disks && ALWAYS_USED.iter().all(|&it| features.contains(it))
    }
}

impl fmt::Display for Format {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if !self.is_supported() {
            return write!(f, "a release before 0.3.0, so upgrade decant there");
        }
        let Self { versions, page_bytes, requires, offers, .. } = self;
        write!(f, "versions {versions:?} with {page_bytes}-byte pages, ")?;
        write!(f, "requiring {requires:?} and offering {offers:?}")
    }
}

/// What a connection is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Lane {
    /// Handover messages and acknowledgements. A new control connection opens a new session, which
    /// ends the one before.
    Control,
    /// Pages that the guest has faulted on, like QEMU's postcopy-preempt channel.
    Urgent,
    /// All other pages, like one of QEMU's multifd channels.
    Bulk(StreamId),
    /// One of the VMM's own [streams](crate::relay). It belongs to no session.
    Relay(Service),
}

/// The source's first message on a connection. Its frame's header names the migration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    /// The source's versions and features.
    pub format: Format,
    /// The attempt's secret.
    pub ticket: String,
    /// The size of the guest's RAM.
    pub pages: u32,
    /// The session that this connection belongs to.
    pub session: u64,
    /// What this connection is for.
    pub lane: Lane,
    /// The key for [deltas](delta), from a source that offers them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub delta_key: Option<delta::Key>,
    /// The regions that the guest's pages are made of, in order. None for one plain RAM file.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub regions: Vec<RegionSize>,
}

/// What both hosts must agree on about one region of a guest's RAM.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegionSize {
    /// What the VMM calls it.
    pub name: String,
    /// Its length.
    pub bytes: u64,
}

impl RegionSize {
    /// Whether a [`Hello`] can list these, and have room for its other fields.
    pub fn fit_a_greeting(regions: &[Self]) -> bool {
        encode(&regions).len() + (2 << 10) <= crate::frame::Kind::Handshake.max_bytes()
    }

    fn describe(regions: &[Self]) -> String {
        let each: Vec<_> =
            regions.iter().map(|it| format!("{} ({} KiB)", it.name, it.bytes >> 10)).collect();
        if each.is_empty() { "one file".into() } else { crate::text::printable(&each.join(", ")) }
    }
}

/// The destination's answer: its own format, or why not.
pub type Reply = Result<Format, Refusal>;

/// Why a destination turns a connection away.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "kebab-case")]
pub enum Refusal {
    /// One answer for a wrong id, epoch, ticket or host, so that a stranger learns nothing.
    #[error("the destination does not know this attempt; it may have been rebooted")]
    Unknown,
    /// The two hosts have no version or set of features in common.
    #[error(
        "the hosts' stream formats differ: the source has {theirs}; the destination has {ours}"
    )]
    Format {
        /// The destination's format.
        #[serde(deserialize_with = "crate::text::deserialize")]
        ours: String,
        /// The source's format.
        #[serde(deserialize_with = "crate::text::deserialize")]
        theirs: String,
    },
    /// The hosts disagree about the size of the guest's RAM.
    #[error("the guest has {theirs} pages on the source but {ours} on the destination")]
    Size {
        /// Pages on the destination.
        ours: u32,
        /// Pages on the source.
        theirs: u32,
    },
    /// The hosts disagree about the regions of the guest's RAM.
    #[error("the guest's RAM is {theirs} on the source but {ours} on the destination")]
    Layout {
        /// On the destination.
        #[serde(deserialize_with = "crate::text::deserialize")]
        ours: String,
        /// On the source.
        #[serde(deserialize_with = "crate::text::deserialize")]
        theirs: String,
    },
    /// The connection's session has ended.
    #[error("the destination has no place for this connection in its session")]
    Session,
    /// The destination's VMM does not take the stream that was to be relayed.
    #[error("the destination does not take the relayed stream: {0}")]
    Relay(#[serde(deserialize_with = "crate::text::deserialize")] String),
}

impl Hello {
    /// Checks the hello against what the destination was told to expect. Returns the agreed
    /// features.
    pub fn check(
        &self,
        ticket: &str,
        pages: u32,
        regions: &[RegionSize],
        ours: &Format,
    ) -> Result<BTreeSet<String>, Refusal> {
        if !bool::from(self.ticket.as_bytes().ct_eq(ticket.as_bytes())) {
            return Err(Refusal::Unknown);
        }
        let features = self.format.agree(ours)?;
        if self.regions != regions {
            let [ours, theirs] = [regions, &self.regions].map(RegionSize::describe);
            return Err(Refusal::Layout { ours, theirs });
        }
        if self.pages != pages {
            return Err(Refusal::Size { ours: pages, theirs: self.pages });
        }
        Ok(features)
    }
}

/// The body of a frame that holds a [`Hello`] or a [`Reply`].
pub fn encode(greeting: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(greeting).expect("greetings are plain data")
}

/// The [`Hello`] or [`Reply`] that `body` holds.
pub fn decode<T: DeserializeOwned>(body: &[u8]) -> Result<T, Malformed> {
    serde_json::from_slice(body).map_err(|_| Malformed::Invalid("it is no handshake"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ours() -> Format {
        Format::ours(ZeroPages::Markers)
    }

    #[test]
    fn another_zero_page_format_is_refused_with_both_lists() {
        let error = ours().agree(&Format::ours(ZeroPages::Literal)).unwrap_err().to_string();
        assert!(error.contains("zero-markers") && error.contains("zero-literal"), "{error}");
    }

    #[test]
    fn a_later_release_may_offer_more_but_not_require_it() {
        let mut later = ours();
        later.versions.insert(2);
        later.offers.insert("telepathy".into());
        assert_eq!(ours().agree(&later), Ok(ours().features()));
        assert_eq!(later.agree(&ours()), Ok(ours().features()));

        later.requires.insert("telepathy".into());
        assert!(ours().agree(&later).is_err() && later.agree(&ours()).is_err());
    }

    #[test]
    fn a_release_before_0_3_is_refused_on_either_side_and_named() {
        let mut of_0_2 = ours();
        of_0_2.offers.remove(message::GIVE_BACK);
        for old in [of_0_2, Format { checks_disks: false, ..ours() }] {
            let advice = "has a release before 0.3.0, so upgrade decant there";
            let as_source = old.agree(&ours()).unwrap_err().to_string();
            assert!(as_source.contains(&format!("the source {advice}")), "{as_source}");
            let as_destination = ours().agree(&old).unwrap_err().to_string();
            assert!(as_destination.contains(&format!("the destination {advice}")));
        }
    }

    #[test]
    fn versions_and_page_sizes_must_meet() {
        assert!(ours().agree(&Format { versions: [2].into(), ..ours() }).is_err());
        assert!(ours().agree(&Format { page_bytes: 16384, ..ours() }).is_err());
    }

    #[test]
    fn a_wrong_ticket_learns_nothing_else() {
        let format = Format::ours(ZeroPages::Literal);
        let hello = Hello {
            format,
            ticket: "guess".into(),
            pages: 1,
            session: 1,
            lane: Lane::Control,
            delta_key: None,
            regions: Vec::new(),
        };
        assert_eq!(hello.check("secret", 2, &[], &ours()), Err(Refusal::Unknown));
    }
}
