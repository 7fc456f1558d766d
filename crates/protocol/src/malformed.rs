//! The error of every parser of a peer's bytes.

/// Why a peer's bytes could not be parsed. The connection must be closed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Malformed {
    /// The magic number is wrong: the peer speaks another protocol.
    #[error("the peer does not speak decant's protocol; do both hosts agree on TLS or plain TCP?")]
    Magic,
    /// A CRC does not match.
    #[error("a frame failed its checksum")]
    Checksum,
    /// The frame belongs to another migration, or another epoch.
    #[error("a frame belongs to another attempt")]
    Foreign,
    /// The frame is intact, but breaks the rule named.
    #[error("a frame is invalid: {0}")]
    Invalid(&'static str),
}
