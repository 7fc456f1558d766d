//! Draws a small fleet and its faults from a seed.

mod mixed;
mod network;

use mixed::mixed_fleet;
pub use mixed::throttled_fleet;
pub use network::network_fleet;

use crate::draw;
use crate::workload::Fleet;

/// The fleet of one run. Every fault on a host heals, and the drain can always finish.
pub fn fleet(seed: u64, run: u64) -> Fleet {
    match draw::hash([seed, run]) % 5 {
        0 => throttled_fleet(seed, run),
        1 => network_fleet(seed, run),
        _ => mixed_fleet(seed, run),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::Kind::*;
    use crate::workload::{Channel, Connection, Direction, Fault, Target};

    #[test]
    fn five_hundred_runs_draw_every_length_of_silence_and_every_partial_fault() {
        let fleets: Vec<_> = (0..500).map(|run| fleet(1, run)).collect();
        let draws = |wanted: &dyn Fn(&Fleet, &Fault) -> bool| {
            fleets.iter().any(|fleet| fleet.faults.iter().any(|fault| wanted(fleet, fault)))
        };
        let is_blocked = |fleet: &Fleet| fleet.faults.iter().any(|it| it.kind == NoConnect);
        for (eighth, blocked) in (0..8).flat_map(|eighth| [(eighth, false), (eighth, true)]) {
            let is_silence = |fleet: &Fleet, fault: &Fault| {
                let length =
                    fault.for_s.map(|for_s| (8.0 * for_s / fleet.postcopy_timeout()) as u8);
                matches!(fault.kind, Cut | Freeze)
                    && fault.target.is_host()
                    && (length, is_blocked(fleet)) == (Some(eighth), blocked)
            };
            assert!(
                draws(&is_silence),
                "{eighth} eighths of the postcopy timeout, blocked: {blocked}"
            );
        }
        for direction in [None, Some(Direction::ToDestination), Some(Direction::ToSource)] {
            for kind in [Cut, DropLarge] {
                let is_it = |fault: &Fault| (fault.kind, fault.direction) == (kind, direction);
                assert!(draws(&|_, it| is_it(it) && matches!(it.target, Target::Connection(_))));
                assert!(draws(&|_, it| is_it(it) && matches!(it.target, Target::AllBut(_))));
            }
        }
        let guests = || fleets.iter().flat_map(|fleet| &fleet.vms).map(|vm| &vm.guest);
        assert!(guests().all(|guest| guest.validate().is_ok()));
        let groups = || guests().flat_map(|guest| &guest.groups);
        assert!(groups().any(|it| it.toggle > 0.0) && groups().any(|it| it.rewrite > 0.0));
    }

    /// A shorter timeout would excuse the loss of the VM, which these runs are there to forbid.
    #[test]
    fn no_silence_of_a_network_run_outlasts_its_postcopy_timeout() {
        for fleet in (0..500).map(|run| network_fleet(1, run)) {
            let is_silence = |it: &&Fault| matches!(it.kind, Cut | Freeze) && it.target.is_host();
            for silence in fleet.faults.iter().filter(is_silence) {
                assert!(
                    silence.for_s.is_some_and(|it| it <= fleet.postcopy_timeout()),
                    "{silence}"
                );
            }
        }
    }

    #[test]
    fn five_hundred_runs_draw_each_network_fault_alone_and_with_new_connections_blocked() {
        let runs: Vec<_> = (0..500).map(|run| mixed_fleet(1, run).faults).collect();
        let alone = |wanted: &dyn Fn(&Fault) -> bool| {
            runs.iter().any(|faults| matches!(&faults[..], [only] if wanted(only)))
        };
        for kind in [NoConnect, DropLarge, Cancel] {
            assert!(alone(&|fault| fault.kind == kind), "{kind:?}");
        }
        let channels = [Channel::Urgent, Channel::Control].map(Connection::Channel);
        for target in channels.into_iter().chain([Connection::Stream(0)]).map(Target::Connection) {
            assert!(alone(&|fault| fault.target == target), "{target:?}");
            for kind in [Reset, Cut] {
                let mut pairs = runs.iter().flat_map(|faults| faults.windows(2));
                let is_pair = |pair: &[Fault]| {
                    (pair[0].kind, pair[1].kind, &pair[1].target) == (NoConnect, kind, &target)
                };
                assert!(pairs.any(is_pair), "{kind:?} of {target:?}");
            }
        }
    }
}
