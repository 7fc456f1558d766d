//! Progress messages, on standard error.

use std::sync::LazyLock;

use crate::clock::{self, Seconds};

/// Prints a line, with the time since the first.
pub fn progress(message: impl std::fmt::Display) {
    static START: LazyLock<Seconds> = LazyLock::new(clock::now);
    let start = *START;
    eprintln!("{:7.2} s  {message}", clock::now() - start);
}
