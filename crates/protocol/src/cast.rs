//! Conversions that say what becomes of a value that does not fit.
//!
//! The crates on the page path have Clippy refuse any `as` that can truncate, wrap or lose a sign,
//! since a wrong page index corrupts a guest without any error.

use std::fmt::Debug;
use std::time::Duration;

/// Converts an integer that our own invariants keep in range, and panics if it is not. For a value
/// from a peer or a VMM, use `try_from` and return an error.
#[track_caller]
pub fn narrow<T: TryFrom<U, Error: Debug>, U>(value: U) -> T {
    T::try_from(value).expect("the value is in range")
}

/// A duration in whole microseconds, saturating.
pub fn micros(duration: Duration) -> u64 {
    duration.as_micros().try_into().unwrap_or(u64::MAX)
}

/// Rounds a rate or an estimate down, saturating. NaN gives 0.
#[expect(clippy::cast_possible_truncation, clippy::cast_sign_loss, reason = "`as` saturates")]
pub fn floor(value: f64) -> u64 {
    value as u64
}
