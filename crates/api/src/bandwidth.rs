//! Rates, as operators write them.

use serde::Deserialize;

/// A rate, written as `tc` has it: `10gbit`, `500mbit`.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(try_from = "String")]
pub struct Bandwidth {
    /// At least 125,000.
    pub bytes_per_second: u64,
}

impl TryFrom<String> for Bandwidth {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        [("gbit", 1e9), ("mbit", 1e6)]
            .into_iter()
            .find_map(|(unit, bits)| Some(text.strip_suffix(unit)?.parse::<f64>().ok()? * bits))
            .filter(|bits| bits.is_finite() && *bits >= 1e6)
            .map(|bits| Self { bytes_per_second: (bits / 8.0) as u64 })
            .ok_or_else(|| format!("`{text}` is no rate of 1mbit or more; write it like `10gbit`"))
    }
}
