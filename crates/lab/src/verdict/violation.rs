//! What the checker finds.

use serde::{Deserialize, Serialize};

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violation {
    /// Its number, from 1 to 8.
    pub promise: u8,
    /// The VM that it was broken to.
    pub vm: String,
    /// What was seen.
    pub detail: String,
}

impl Violation {
    pub(super) fn new(promise: u8, vm: &str, detail: impl ToString) -> Self {
        Self { promise, vm: vm.into(), detail: detail.to_string() }
    }
}

impl std::fmt::Display for Violation {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "promise {} is broken for {}: {}", self.promise, self.vm, self.detail)
    }
}
