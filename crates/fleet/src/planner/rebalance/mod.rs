//! Plans a rebalance whole, as a sequence of moves in which each may count on the room that earlier
//! ones leave. A [`MoveQueue`] then starts them, and checks every rule again as it does.

mod back;
mod queue;
mod spread;

use decant_api::rebalance::{RebalancePlan, Stranded};

use super::capacity::CapacityTable;
use super::{Reservation, Snapshot};
pub use back::Origins;
pub use queue::MoveQueue;

/// How many moves a dry run lists.
const MOVES_LISTED: usize = 1000;

/// Where VMs are to go.
#[derive(Debug)]
pub enum Goal {
    /// To the hosts that they were on.
    Back(Origins),
    /// From the fullest hosts to the emptiest.
    Spread,
}

/// Plans a rebalance beside the drains that have these `reservations`. If an operator has just asked
/// for it, the backoff from earlier failures does not apply.
pub fn rebalance(
    snapshot: &Snapshot,
    reservations: &[Reservation],
    goal: &Goal,
    is_requested: bool,
) -> (RebalancePlan, MoveQueue) {
    let mut table = CapacityTable::new(snapshot);
    table.keep(reservations);
    table.is_sequence = true;
    let of_drains = table.reservations().len();
    let stranded = match goal {
        Goal::Back(origins) => table.send_back(origins, is_requested),
        Goal::Spread => {
            table.spread(is_requested);
            Stranded::default()
        }
    };
    let moves = &table.reservations()[of_drains..];
    // A VM's second move is from a host that has yet to report it, and only this one has its spec.
    let mut present_hosts = rustc_hash::FxHashMap::default();
    let listed = moves.iter().take(MOVES_LISTED).map(|&planned| {
        let source = *present_hosts.entry(std::ptr::from_ref(planned.vm)).or_insert(planned.source);
        let mut proposed = table.propose(&super::Assignment { source, ..planned });
        proposed.source = snapshot.hosts[planned.source].name.into();
        proposed
    });
    let plan = RebalancePlan {
        move_count: moves.len(),
        moved_mib: moves.iter().map(|it| it.vm.mib() as u64).sum(),
        moves: listed.collect(),
        stranded,
        refusals: Vec::new(),
    };
    (plan, moves.iter().map(|it| table.reservation(it)).collect())
}
