//! Starts a rebalance's moves as their turn comes.
//!
//! The moves to one host keep the plan's order, so that none takes the room of an earlier one. The
//! earliest move of all can thus always start. A host has one move in, and one out, at a time.

use std::collections::VecDeque;

use rustc_hash::{FxHashMap, FxHashSet};

use crate::planner::capacity::{Assignment, CapacityTable, VmToPlace};
use crate::planner::occupancy::{Key, Mobility};
use crate::planner::suitability::{Strictness, Unsuitable};
use crate::planner::{Reservation, Snapshot, Start};

/// The moves that have not started, by their destinations.
#[derive(Debug, Default)]
pub struct MoveQueue(FxHashMap<Key, VecDeque<Queued>>);

#[derive(Debug)]
struct Queued {
    planned: Reservation,
    /// An earlier move of the plan brings the VM to this one's source.
    is_second_move: bool,
}

enum Readiness<'a> {
    Now(Assignment<'a>),
    Later,
    Never,
}

impl FromIterator<Reservation> for MoveQueue {
    fn from_iter<I: IntoIterator<Item = Reservation>>(moves: I) -> Self {
        let (mut this, mut arrivals) = (Self::default(), FxHashSet::default());
        for planned in moves {
            let is_second_move = arrivals.contains(&(planned.vm, planned.source));
            arrivals.insert((planned.vm, planned.destination));
            this.0
                .entry(planned.destination)
                .or_default()
                .push_back(Queued { planned, is_second_move });
        }
        this
    }
}

impl MoveQueue {
    /// How many moves it has.
    pub fn count(&self) -> usize {
        self.0.values().map(VecDeque::len).sum()
    }

    /// Takes up to `limit` moves that can start beside the drains that have these `reservations`, and
    /// drops those that a rule has come to forbid.
    pub fn take_starts(
        &mut self,
        snapshot: &Snapshot,
        reservations: &[Reservation],
        limit: usize,
    ) -> Vec<Start> {
        let mut table = CapacityTable::new(snapshot);
        table.keep(reservations);
        let (mut starts, mut sources, mut uplinks) =
            (Vec::new(), FxHashSet::default(), table.uplinks());
        // The longest queues first, or the last of them would end alone.
        let mut queues = Vec::from_iter(self.0.values_mut());
        queues.sort_by_key(|queue| std::cmp::Reverse(queue.len()));
        for queue in queues {
            while starts.len() < limit
                && let Some(next) = queue.front()
            {
                match table.readiness(next) {
                    Readiness::Never => _ = queue.pop_front(),
                    Readiness::Later => break,
                    Readiness::Now(it) => {
                        let crossing = table.crossing(&it);
                        if uplinks.as_ref().is_none_or(|it| it.have_room_for(crossing))
                            && sources.insert(it.source)
                        {
                            uplinks.iter_mut().for_each(|it| it.add(crossing));
                            starts.push(table.start(&it));
                            queue.pop_front();
                        }
                        break;
                    }
                }
            }
        }
        starts
    }

    /// Returns a move that has to wait after all.
    pub fn put_back(&mut self, Start { reservation: planned, .. }: Start) {
        self.0
            .entry(planned.destination)
            .or_default()
            .push_front(Queued { planned, is_second_move: false });
    }
}

impl<'a> CapacityTable<'a> {
    fn readiness(&self, &Queued { planned, is_second_move }: &Queued) -> Readiness<'a> {
        let hosts = self.find(planned.source).zip(self.find(planned.destination));
        let Some((source, destination)) = hosts else { return Readiness::Never };
        let [from, to] = [source, destination].map(|it| &self.snapshot.hosts[it]);
        if !from.reachable || !to.is_open() {
            return Readiness::Never;
        } else if from.occupancy.leaving.count + to.occupancy.arriving.count > 0 {
            return Readiness::Later;
        }
        let vm = match from.occupancy.find(planned.vm) {
            Some(vm) if vm.mobility != Mobility::Arriving => vm,
            None if !is_second_move => return Readiness::Never,
            _ => return Readiness::Later,
        };
        let subject = VmToPlace { is_requested: true, ..VmToPlace::on(source, vm) };
        match self.check_host(subject, destination, Strictness::Any) {
            _ if vm.mobility != Mobility::Movable || self.is_reserved(vm) => Readiness::Never,
            Ok(()) if self.capacity(destination).free_mib >= vm.mib() => {
                Readiness::Now(Assignment::of(subject, destination))
            }
            Ok(()) | Err(Unsuitable::SameGroup(..) | Unsuitable::HasCopy) => Readiness::Later,
            Err(_) => Readiness::Never,
        }
    }
}
