//! When a group works.

use crate::clock::Seconds;
use crate::workload::Group;

/// A group's timetable, on the lab's clock.
#[derive(Clone, Copy, Debug)]
pub struct Schedule {
    start: Seconds,
    stop: Seconds,
    on: Seconds,
    period: Seconds,
}

impl Schedule {
    /// The timetable of a group whose times count from `origin`.
    pub fn new(group: &Group, origin: Seconds) -> Self {
        let (on, period) = match (group.on_s, group.off_s) {
            (Some(on), Some(off)) if off > 0.0 => (on, on + off),
            _ => (f64::MAX, f64::MAX),
        };
        let stop = if group.stop_s > 0.0 { origin + group.stop_s } else { f64::INFINITY };
        Self { start: origin + group.start_s, stop, on, period }
    }

    /// How long it is since the group started, rests included.
    pub(crate) fn age(&self, moment: Seconds) -> Seconds {
        (moment - self.start).max(0.0)
    }

    /// How long the group has been on by `moment`.
    pub fn worked_by(&self, moment: Seconds) -> Seconds {
        let age = self.age(moment.min(self.stop));
        let periods = (age / self.period).floor();
        periods * self.on + (age - periods * self.period).min(self.on)
    }

    /// The moment at which it has been on for `worked`, or infinity if it stops before.
    pub(super) fn moment_of(&self, worked: Seconds) -> Seconds {
        let rests = (worked / self.on).floor();
        self.unless_stopped(self.start + worked + rests * (self.period - self.on))
    }

    /// The first moment from `moment` at which it is on, or infinity.
    pub(crate) fn next_on(&self, moment: Seconds) -> Seconds {
        let moment = moment.max(self.start);
        let phase = self.age(moment) % self.period;
        self.unless_stopped(if phase < self.on { moment } else { moment - phase + self.period })
    }

    fn unless_stopped(&self, moment: Seconds) -> Seconds {
        if moment < self.stop { moment } else { f64::INFINITY }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NEVER: Seconds = f64::INFINITY;

    #[test]
    fn a_group_starts_rests_and_stops() {
        let (on_s, off_s) = (Some(2.0), Some(1.0));
        let group = Group { start_s: 1.0, stop_s: 8.0, on_s, off_s, ..Group::at_rate(1.0) };
        let schedule = Schedule::new(&group, 100.0);
        let moments = [100.0, 102.0, 103.5, 105.0, 107.5, 200.0];
        assert_eq!(moments.map(|at| schedule.worked_by(at)), [0.0, 1.0, 2.0, 3.0, 4.5, 5.0]);
        assert_eq!(moments.map(|at| schedule.next_on(at)), [101., 102., 104., 105., 107.5, NEVER]);
        let worked = [0.0, 1.5, 2.0, 4.5, 5.0];
        assert_eq!(worked.map(|s| schedule.moment_of(s)), [101.0, 102.5, 104.0, 107.5, NEVER]);
    }

    #[test]
    fn by_default_it_is_always_on() {
        let schedule = Schedule::new(&Group::at_rate(1.0), 100.0);
        assert_eq!(schedule.worked_by(1100.0), 1000.0);
        assert_eq!(schedule.moment_of(1000.0), 1100.0);
        assert_eq!(schedule.next_on(1100.0), 1100.0);
    }
}
