//! Each move, from its order to its stored end, and the repairs after a failure.

pub(super) mod backoff;
pub(super) mod downtime;
pub(super) mod ends;
pub(super) mod history;
pub(super) mod outcomes;
pub(super) mod paused_postcopy;
pub(super) mod record;
pub(super) mod records;
pub(super) mod repairs;
pub(super) mod retired;
pub(super) mod transfers;
pub(super) mod verdicts;
mod witness;
