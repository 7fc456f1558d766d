//! A rack's name, which is stored with its host and printed in lists.

use serde::de::Error;
use serde::{Deserialize, Deserializer};

const MAX_BYTES: usize = 255;

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Option<String>, D::Error> {
    match Option::<String>::deserialize(from)? {
        Some(name) if name.len() > MAX_BYTES || name.contains(char::is_control) => {
            Err(Error::custom(format!(
                "a rack's name may have {MAX_BYTES} bytes, and no control character"
            )))
        }
        name => Ok(name),
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{from_value, json};

    use crate::controller::AddHost;

    #[test]
    fn a_rack_has_a_short_printable_name() {
        let is_taken = |rack: &str| {
            from_value::<AddHost>(json!({ "address": "[::1]:1", "rack": rack })).is_ok()
        };
        assert!(is_taken("Zürich, row 3") && is_taken("") && is_taken(&"x".repeat(255)));
        assert!(!is_taken(&"x".repeat(256)) && !is_taken("r\u{1b}[2J"));
    }
}
