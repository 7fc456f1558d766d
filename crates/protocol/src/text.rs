//! Sanitises a peer's text before it reaches logs, terminals and replies.

use serde::{Deserialize, Deserializer};

const MAX_CHARS: usize = 500;

/// `text` without control characters, and short enough to fit in any frame.
pub fn printable(text: &str) -> String {
    text.chars().filter(|it| !it.is_control()).take(MAX_CHARS).collect()
}

/// Reads a field as [`printable`].
pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<String, D::Error> {
    Ok(printable(&String::deserialize(from)?))
}
