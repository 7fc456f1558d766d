//! Why a request was not carried out.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The body of every response that is not a success.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{message}")]
pub struct Problem {
    /// The cause, for programs.
    pub kind: ProblemKind,
    /// The cause and the remedy, for people.
    pub message: String,
}

impl Problem {
    /// The message should give the cause and the remedy.
    pub fn new(kind: ProblemKind, message: impl ToString) -> Self {
        Self { kind, message: message.to_string() }
    }
}

/// The causes that a caller may want to tell apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum ProblemKind {
    /// The request makes no sense as written.
    Invalid,
    /// The caller's certificate does not allow it.
    Forbidden,
    /// The request names a VM, host or migration that does not exist.
    NotFound,
    /// The request does not fit the present state of what it names.
    Conflict,
    /// The VM does not fit.
    NoRoom,
    /// The request cannot be carried out now, and may be retried.
    Unavailable,
    /// This controller does not lead, and did nothing. Another may.
    NotLeader,
    /// The server failed.
    Internal,
}
