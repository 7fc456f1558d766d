//! Tells whoever uses a command or a flag that decant no longer has what to say instead.

use clap::error::{ContextKind, ContextValue};

const RENAMED: [(&str, &str); 8] = [
    ("stop", "vm destroy"),
    ("release", "vm resolve"),
    ("--max-pause", "--max-downtime"),
    ("--grace", "--postcopy-timeout"),
    ("--group", "--anti-affinity-group"),
    ("--patient", "--wait-blocked"),
    ("--max-out", "--max-unavailable"),
    ("--max-out-per-rack", "--max-unavailable-per-rack"),
];

pub fn explain(mut error: clap::Error) -> clap::Error {
    let unknown = error.get(ContextKind::InvalidSubcommand).or(error.get(ContextKind::InvalidArg));
    let unknown = unknown.map(ToString::to_string).unwrap_or_default();
    if let Some((old, new)) = RENAMED.into_iter().find(|(old, _)| *old == unknown) {
        let tip = format!("what was `{old}` is now `{new}`");
        error.insert(ContextKind::Suggested, ContextValue::StyledStrs(vec![tip.into()]));
    }
    error
}
