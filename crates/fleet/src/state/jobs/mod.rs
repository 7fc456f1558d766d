//! Work that an operator orders, and that takes many moves: drains, rollouts and rebalances.

pub(super) mod cleaning;
pub(super) mod consolidation;
pub(super) mod drain;
pub(super) mod nights;
pub(super) mod preparation;
pub(super) mod rebalance;
pub(super) mod rollout;
pub(super) mod shutdowns;
pub(super) mod stranded;
