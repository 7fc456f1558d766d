//! Workload files, as `docs/workloads.md` describes them.

mod contents;
mod fault;
mod fleet;
mod guest;

pub use contents::{CORPUS, Contents};
pub use fault::{Channel, Connection, Direction, Fault, Kind, Target, Trigger};
pub use fleet::{Fleet, Host, Outcome, Vm};
pub use guest::{Group, Guest, Pattern, Since};

/// What is wrong with a workload.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Invalid(String);

impl Invalid {
    pub(crate) fn new(cause: impl ToString) -> Self {
        Self(cause.to_string().trim_end().into())
    }

    pub(crate) fn within(self, place: impl std::fmt::Display) -> Self {
        Self(format!("{place}: {}", self.0))
    }
}

fn require(holds: bool, otherwise: impl ToString) -> Result<(), Invalid> {
    if holds { Ok(()) } else { Err(Invalid::new(otherwise)) }
}

fn share(key: &str, value: f64) -> Result<(), Invalid> {
    require((0.0..=1.0).contains(&value), format_args!("`{key}` must be from 0 to 1, not {value}"))
}

fn at_least_zero(key: &str, value: f64) -> Result<(), Invalid> {
    let holds = value.is_finite() && value >= 0.0;
    require(holds, format_args!("`{key}` must be 0 or more, not {value}"))
}

fn above_zero(key: &str, value: f64) -> Result<(), Invalid> {
    let holds = value.is_finite() && value > 0.0;
    require(holds, format_args!("`{key}` must be above 0, not {value}"))
}

/// For serde, which takes a default only from a function.
fn number<T: From<u16>, const N: u16>() -> T {
    N.into()
}

#[cfg(test)]
mod tests;
