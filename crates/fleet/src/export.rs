//! The report's two tables as CSV, for the API and the command alike.

use decant_api::report::{PastMove, ReportedHost};
use decant_api::word;
use jiff::Timestamp;

/// A spreadsheet takes a cell that starts with one of these for a formula.
const FORMULA_STARTS: [char; 8] = ['=', '+', '-', '@', '＝', '＋', '－', '＠'];

/// A row for each host.
pub fn hosts_csv(hosts: &[ReportedHost]) -> String {
    let head = "host,rack,stage,canary,installed,out,drained,handed_over,patched,back,\
                kernel_before,kernel_after,kernel,shut_off,reason,last_lines";
    let row = |host: &ReportedHost| {
        let ReportedHost { name, rack, stage, reason, turn: it, kernel, shut_off, .. } =
            host.clone();
        let times = [
            it.installed_ms,
            it.out_ms,
            it.drained_ms,
            it.handed_over_ms,
            it.patched_ms,
            it.back_ms,
        ];
        [Some(name), rack, Some(stage), Some(it.is_canary.to_string())]
            .into_iter()
            .chain(times.map(|ms| ms.map(time)))
            .chain([it.kernel_before, it.kernel_after, kernel, Some(shut_off.join(" ")), reason])
            .chain([Some(it.last_lines.join(" | "))])
            .map(Option::unwrap_or_default)
    };
    csv(head, hosts.iter().map(row))
}

/// A row for each move.
pub fn moves_csv(moves: impl IntoIterator<Item = PastMove>) -> String {
    let head = "vm,source,destination,started,ended,outcome,engine,downtime_us,memory_mib,migration,cause,\
         is_downtime_bound";
    let row = |PastMove { summary: it, started_ms, ended_ms, downtime_us, is_downtime_bound }| {
        let outcome = it.outcome().unwrap_or_default();
        [
            it.vm,
            it.source,
            it.destination,
            time(started_ms),
            time(ended_ms),
            outcome.into(),
            word(it.engine),
            downtime_us.map(|us| us.to_string()).unwrap_or_default(),
            (it.total_bytes >> 20).to_string(),
            it.migration.to_string(),
            it.failure.map(|failure| failure.message).unwrap_or_default(),
            is_downtime_bound.to_string(),
        ]
    };
    csv(head, moves.into_iter().map(row))
}

/// Spells out the characters that would steer a terminal, break a line or reorder its text.
pub fn printable(text: &str) -> String {
    let mut shown = String::with_capacity(text.len());
    for it in text.chars() {
        let sets_layout = matches!(it,
            '\u{61c}' | '\u{200e}' | '\u{200f}' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
        match it.is_control() || sets_layout {
            true => shown.extend(it.escape_default()),
            false => shown.push(it),
        }
    }
    shown
}

fn time(ms: u64) -> String {
    format!("{:.3}", Timestamp::from_millisecond(ms as i64).unwrap_or(Timestamp::MAX))
}

fn csv(head: &str, rows: impl Iterator<Item = impl IntoIterator<Item = String>>) -> String {
    let mut writer = csv::Writer::from_writer(Vec::new());
    writer.write_record(head.split(',')).expect("memory takes any write");
    for row in rows {
        let cells = row.into_iter().map(|cell| as_text(&cell));
        writer.write_record(cells).expect("a row has the head's columns");
    }
    String::from_utf8(writer.into_inner().expect("memory takes any write")).expect("cells are text")
}

/// Puts an apostrophe before what a spreadsheet would evaluate. In many locales a cell ends at a
/// semicolon, so what follows one is guarded too.
fn as_text(cell: &str) -> String {
    let guard = |part: &str| {
        let start = part.trim_start_matches(|it: char| it.is_whitespace() || it == '"');
        if start.starts_with(FORMULA_STARTS) { "'" } else { "" }
    };
    printable(cell).split_inclusive(';').flat_map(|part| [guard(part), part]).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hostile_name_stays_one_cell_of_text() {
        for (name, cell) in [
            ("web-1", "web-1"),
            ("a,\"b\" é", "a,\"b\" é"),
            ("=1+1", "'=1+1"),
            (" @SUM(A1)", "' @SUM(A1)"),
            ("-2;+3;\"=4", "'-2;'+3;'\"=4"),
            ("\t=1\r\n=2", "\\t=1\\r\\n=2"),
            ("\x1b[2J\u{9b}\u{202e}", "\\u{1b}[2J\\u{9b}\\u{202e}"),
        ] {
            let text = csv("name,next", [[name.into(), "x".into()]].into_iter());
            let rows = Vec::from_iter(csv::Reader::from_reader(text.as_bytes()).into_records());
            assert_eq!((rows.len(), rows[0].as_ref().unwrap()), (1, &vec![cell, "x"].into()));
        }
    }
}
