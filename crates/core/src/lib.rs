//! Each side of a migration as one state machine, with no sockets, threads or clock.
//!
//! ```text
//!   requests, messages, the VMM's answers, readings, the time
//!                            |
//!           Source / Destination ── status()
//!                            |  poll_action()
//!      record, call the VMM, dial, send, close, start or stop the pages
//! ```
//!
//! A [`Source`](source::Source) or a [`Destination`](destination::Destination) decides everything but
//! which page goes next: the handover, timeouts, cancellation, sessions, which connections to trust,
//! the held copy and the throttle's life. Its runner carries out the actions **in order**, which is
//! what makes each step recorded, then acted on, then told.
//!
//! The engine and the simulator run the whole of both machines. The model check runs their `Handover`s,
//! which know no time, and so can take any timeout at any moment.

mod carrier;
mod cause;
pub mod destination;
pub mod recovery;
pub mod source;
mod status;
pub mod timeout;

pub use carrier::Carrier;
pub use cause::Cause;
pub use status::{LocalState, Stall, Status, TooLate};

/// The most connections that either side keeps in a session: the control and urgent ones, and twice the
/// most streams, since a stalled connection stays open beside its replacement.
pub const MAX_CONNECTIONS: usize = 2 + 2 * decant_api::Parameters::MAX_STREAMS as usize;

/// A frame of this size fills more than one packet at any usual MTU, and so proves that its connection
/// carries pages. A batch of zero pages is 52 bytes, and passes a path that drops every large packet.
pub const LARGE_FRAME_BYTES: usize = 16 << 10;
