//! The results as a Markdown table.

use std::fmt;

use comfy_table::{Table, presets::ASCII_MARKDOWN};

use super::{Results, Row, Sample};

const HEAD: [&str; 12] = [
    "case",
    "mover",
    "time s",
    "start s",
    "over wire limit",
    "pause ms",
    "stall ms",
    "lost work s",
    "writes GB/s",
    "wire GB",
    "CPU-s a GiB",
    "wrong pages",
];

impl fmt::Display for Results {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut table = Table::new();
        table.load_preset(ASCII_MARKDOWN).set_header(HEAD).add_rows(self.rows.iter().map(cells));
        write!(f, "{table}\n\nMedians, with the worst run in brackets.")
    }
}

fn cells(row: &Row) -> [String; 12] {
    let show = |figure: &dyn Fn(&Sample) -> f64, digits: usize, with_worst: bool| match row
        .summary(figure)
    {
        Some((median, worst)) if with_worst => format!("{median:.digits$} ({worst:.digits$})"),
        Some((median, _)) => format!("{median:.digits$}"),
        None => String::new(),
    };
    let bytes = (row.trial.work.pages() * 4096) as f64;
    let over_limit = |gbit: f64| show(&|it| it.total_s * gbit * 1e9 / 8.0 / bytes, 2, false);
    let unfinished = match row.unfinished {
        0 => String::new(),
        runs => format!(" [{runs} did not converge]"),
    };
    [
        row.trial.case.clone(),
        row.trial.label(),
        show(&|it| it.total_s, 2, true) + &unfinished,
        show(&|it| it.start_s, 2, false),
        row.trial.gbit.map(over_limit).unwrap_or_default(),
        show(&|it| it.pause_ms, 1, true),
        show(&|it| it.stall_ms, 1, true),
        show(&|it| it.lost_work_s, 2, true),
        show(&|it| it.dirty_gb_s, 2, false),
        show(&|it| it.wire_gb, 2, false),
        show(&|it| it.cpu_s_per_gib, 2, true),
        row.samples.iter().map(|sample| sample.wrong_pages).sum::<u64>().to_string(),
    ]
}
