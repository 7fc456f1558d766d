//! When a rollout's windows are open.
//!
//! The time zones' rules are compiled in, so this reads no file, and all controllers agree.

use decant_api::rollout::{DailyWindow, Schedule, Window};
use jiff::civil::{Date, Time};
use jiff::tz::{AmbiguousOffset, TimeZone};
use jiff::{Timestamp, ToSpan};

const DAYS: [&str; 7] =
    ["monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday"];
/// Two of each weekday, since a change of the clocks may shorten one's window.
const DAYS_AHEAD: usize = 16;

/// What is wrong with a schedule.
#[derive(Debug, PartialEq, thiserror::Error)]
pub(in crate::state) enum ScheduleError {
    #[error("there is no time zone {0:?}; give one such as `Europe/Berlin` or `UTC`")]
    TimeZone(String),
    #[error("{0:?} is not a time of day; give one such as `22:00`, or `00:00` for midnight")]
    Time(String),
    #[error("{0:?} is not a day; give one such as `mo` or `monday`")]
    Day(String),
    #[error("give 1 to 24 windows a day")]
    Count,
    #[error("each window must end at another time than it starts, and before the next one starts")]
    Overlap,
}

/// A [`Schedule`] that makes sense.
#[derive(Debug)]
pub(in crate::state) struct Calendar {
    zone: TimeZone,
    /// Starts and ends, sorted.
    windows: Vec<(Time, Time)>,
    /// Indexes into `DAYS`. Empty for every day.
    days: Vec<usize>,
}

impl Calendar {
    pub fn new(
        Schedule { windows, time_zone, days, .. }: &Schedule,
    ) -> Result<Self, ScheduleError> {
        let zone = TimeZone::get(time_zone).ok().filter(|it| !it.is_unknown());
        let zone = zone.ok_or_else(|| ScheduleError::TimeZone(time_zone.clone()))?;
        let parse = |it: &DailyWindow| Ok((parse_time(&it.start_time)?, parse_time(&it.end_time)?));
        let mut windows: Vec<_> = windows.iter().map(parse).collect::<Result<_, _>>()?;
        windows.sort();
        if !(1..=24).contains(&windows.len()) {
            return Err(ScheduleError::Count);
        }
        // Round the clock, the starts and ends must take turns, and pass midnight once.
        let times = Vec::from_iter(windows.iter().flat_map(|&(start, end)| [start, end]));
        let steps = times.iter().zip(times.iter().cycle().skip(1));
        if steps.filter(|(time, next)| time >= next).count() != 1 {
            return Err(ScheduleError::Overlap);
        }
        let days = days.iter().map(|it| parse_day(it)).collect::<Result<_, _>>()?;
        Ok(Self { zone, windows, days })
    }

    /// The first window that is open for `length_ms` on end, from `now_ms` on. `None` if none is so long.
    pub fn next_with_room(&self, now_ms: u64, length_ms: u64) -> Option<Window> {
        let now = Timestamp::from_millisecond(now_ms.try_into().ok()?).ok()?;
        let dates = self.zone.to_datetime(now).date().yesterday().ok()?.series(1.day());
        let is_listed = |date: &Date| {
            let day = date.weekday().to_monday_zero_offset() as usize;
            self.days.is_empty() || self.days.contains(&day)
        };
        (dates.take(DAYS_AHEAD).filter(is_listed))
            .flat_map(|date| self.windows.iter().filter_map(move |&it| self.opening(date, it)))
            .find(|it| it.start_ms.max(now_ms).saturating_add(length_ms.max(1)) <= it.end_ms)
    }

    fn opening(&self, date: Date, (start, end): (Time, Time)) -> Option<Window> {
        let end_date = if end < start { date.tomorrow().ok()? } else { date };
        Some(Window { start_ms: self.instant(date, start)?, end_ms: self.instant(end_date, end)? })
    }

    /// When the clocks first show this time, or jump past it.
    fn instant(&self, date: Date, time: Time) -> Option<u64> {
        let candidates = self.zone.to_ambiguous_timestamp(date.to_datetime(time));
        let earlier = candidates.earlier().ok()?;
        let instant = match candidates.offset() {
            AmbiguousOffset::Gap { .. } => self.zone.following(earlier).next()?.timestamp(),
            _ => earlier,
        };
        Some(instant.as_millisecond().try_into().unwrap_or(0))
    }
}

fn parse_time(text: &str) -> Result<Time, ScheduleError> {
    let time = Time::strptime("%H:%M", text).or_else(|_| Time::strptime("%H:%M:%S", text));
    time.map_err(|_| ScheduleError::Time(text.into()))
}

fn parse_day(text: &str) -> Result<usize, ScheduleError> {
    let is_meant = |day: &&str| text.len() >= 2 && day.starts_with(&text.to_lowercase());
    DAYS.iter().position(is_meant).ok_or_else(|| ScheduleError::Day(text.into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR_MS: u64 = 3_600_000;

    fn calendar(windows: &str, days: &str, zone: &str) -> Result<Calendar, ScheduleError> {
        let window = |text: &str| {
            let (start, end) = text.split_once('-').unwrap();
            DailyWindow { start_time: start.into(), end_time: end.into() }
        };
        Calendar::new(&Schedule {
            windows: windows.split_whitespace().map(window).collect(),
            time_zone: zone.into(),
            days: days.split_whitespace().map(String::from).collect(),
            patch_ms: None,
        })
    }

    /// Berlin's next window with room for so many hours. All instants are in UTC.
    fn next(windows: &str, days: &str, now: &str, hours: u64) -> Option<String> {
        let now_ms = format!("{now}Z").parse::<Timestamp>().unwrap().as_millisecond() as u64;
        let calendar = calendar(windows, days, "Europe/Berlin").unwrap();
        let window = calendar.next_with_room(now_ms, hours * HOUR_MS)?;
        let show = |ms| Timestamp::from_millisecond(ms as i64).unwrap().strftime("%d %H:%M");
        Some(format!("{} to {}", show(window.start_ms), show(window.end_ms)))
    }

    #[test]
    fn a_window_over_midnight_belongs_to_the_day_of_its_start() {
        // The 8th is a Friday.
        let at = |now, hours| next("22:00-6:00", "Fri", now, hours);
        assert_eq!(at("2027-01-09T02:00", 3).unwrap(), "08 21:00 to 09 05:00");
        assert_eq!(at("2027-01-09T02:01", 3).unwrap(), "15 21:00 to 16 05:00");
        assert_eq!(at("2027-01-09T05:00", 0).unwrap(), "15 21:00 to 16 05:00");
        assert_eq!(at("2027-01-09T05:00", 9), None);
    }

    #[test]
    fn a_window_follows_the_clocks_when_they_change() {
        let (spring, autumn) = ("2027-03-27T12:00", "2027-10-30T12:00");
        for (window, now, expected) in [
            ("22:00-06:00", spring, "27 21:00 to 28 04:00"),
            ("22:00-06:00", autumn, "30 20:00 to 31 05:00"),
            // 02:30 never comes in spring, and comes twice in autumn.
            ("22:00-02:30", spring, "27 21:00 to 28 01:00"),
            ("02:30-04:00", spring, "28 01:00 to 28 02:00"),
            ("02:10-02:50", spring, "29 00:10 to 29 00:50"),
            ("22:00-02:30", autumn, "30 20:00 to 31 00:30"),
        ] {
            assert_eq!(next(window, "", now, 0).unwrap(), expected, "{window}");
        }
        assert_eq!(next("22:00-06:00", "sa", spring, 8).unwrap(), "03 20:00 to 04 04:00");
    }

    #[test]
    fn a_schedule_that_makes_no_sense_is_refused_with_its_cause() {
        use ScheduleError::*;
        let error = |windows, days, zone| calendar(windows, days, zone).err();
        assert_eq!(error("12:00-13:00 22:00:30-00:00", "mo tuesday", "UTC"), None);
        assert_eq!(error("1:00-2:00", "", "Berlin"), Some(TimeZone("Berlin".into())));
        assert_eq!(error("1:00-24:00", "", "UTC"), Some(Time("24:00".into())));
        assert_eq!(error("10:00pm-2:00", "", "UTC"), Some(Time("10:00pm".into())));
        assert_eq!(error("1:00-2:00", "s", "UTC"), Some(Day("s".into())));
        assert_eq!(error("", "", "UTC"), Some(Count));
        for windows in ["1:00-1:00", "1:00-3:00 2:00-4:00", "22:00-6:00 5:00-7:00"] {
            assert_eq!(error(windows, "", "UTC"), Some(Overlap), "{windows}");
        }
    }
}
