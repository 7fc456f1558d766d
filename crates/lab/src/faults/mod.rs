//! Fault injection.
//!
//! Every fault is a [`Kind`](crate::workload::Kind), and `inject` starts and heals it. Which fault
//! comes when is decided by one of three plans:
//!
//! | plan | used by | fires |
//! | --- | --- | --- |
//! | [`Faults`] | `run`, `up`, `chaos` | a fleet's list of faults, each at an event of a migration |
//! | `Bursts` | `soak local` | random faults without end, most of them during a handover |
//! | `rollout` | `soak rollout` | a fixed list, as a rollout progresses |

mod bursts;
mod inject;
pub(crate) mod rollout;
mod scheduler;

pub(crate) use bursts::Bursts;
pub(crate) use inject::{Snapshot, inject};
pub use scheduler::Faults;
