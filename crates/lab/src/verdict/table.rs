//! A report, for people.

use std::fmt::{self, Display, Formatter};

use super::{Report, VmReport};

const HEADINGS: [&str; 13] = [
    "VM",
    "OUTCOME",
    "HOST",
    "PAGES",
    "WRONG",
    "PAUSE",
    "STALL",
    "POSTCOPY",
    "FAULT P99",
    "LOST WORK",
    "WORST SECOND",
    "WRITES",
    "ROUNDS",
];
/// The columns after these hold figures.
const TEXT_COLUMNS: usize = 3;

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f)?;
        self.write_table(f)?;
        writeln!(f)?;
        match (self.drain_s, self.wire_ratio.zip(self.wire_limit_s)) {
            (Some(drain_s), Some((ratio, limit_s))) => writeln!(
                f,
                "drain    {drain_s:.3} s, {ratio:.2} times the wire limit of {limit_s:.3} s"
            ),
            (Some(drain_s), None) => writeln!(f, "drain    {drain_s:.3} s"),
            (None, _) => writeln!(f, "drain    not done"),
        }?;
        writeln!(
            f,
            "cost     {:.2} GB sent, link use {}, {}, agents of up to {:.0} MiB",
            self.wire_bytes as f64 / 1e9,
            figure(self.link_use, 2, ""),
            figure(self.cpu_s_per_gib, 2, " CPU-s a GiB"),
            self.agent_peak_mib,
        )?;
        self.tenants_lost
            .describe()
            .iter()
            .try_for_each(|losses| writeln!(f, "tenants  {losses}"))?;
        for fault in &self.faults {
            let fate = match (fault.fired_s, fault.acted) {
                (None, _) => "NEVER FIRED".into(),
                (Some(_), false) => "FOUND NOTHING TO ACT ON".into(),
                (Some(at), true) => format!("fired at {at:.3} s"),
            };
            writeln!(f, "fault    {}: {fate}", fault.fault)?;
        }
        for VmReport { name, error, .. } in &self.vms {
            let mut untold = error
                .iter()
                .filter(|error| !self.blocked.iter().any(|reason| reason.contains(*error)));
            untold.try_for_each(|error| writeln!(f, "error    {name}: {error}"))?;
        }
        self.blocked.iter().try_for_each(|reason| writeln!(f, "blocked  {reason}"))?;
        self.problems.iter().try_for_each(|problem| writeln!(f, "PROBLEM  {problem}"))?;
        self.violations.iter().try_for_each(|violation| writeln!(f, "BROKEN   {violation}"))?;
        let checked: u64 = self.vms.iter().map(|vm| vm.pages_checked).sum();
        let wrong: u64 = self.vms.iter().map(|vm| vm.wrong_pages).sum();
        write!(
            f,
            "\n{}: {checked} pages checked, {wrong} wrong",
            if self.ok { "ok" } else { "NOT OK" }
        )
    }
}

impl Report {
    fn write_table(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let rows: Vec<_> =
            [HEADINGS.map(String::from)].into_iter().chain(self.vms.iter().map(row)).collect();
        for row in &rows {
            for (column, cell) in row.iter().enumerate() {
                let width = rows.iter().map(|row| row[column].len()).max().unwrap_or(0);
                match column {
                    ..TEXT_COLUMNS => write!(f, "{cell:<width$}  "),
                    _ => write!(f, "  {cell:>width$}"),
                }?;
            }
            writeln!(f)?;
        }
        Ok(())
    }
}

fn row(vm: &VmReport) -> [String; HEADINGS.len()] {
    [
        vm.name.clone(),
        vm.outcome.to_string(),
        vm.host.clone().unwrap_or("-".into()),
        vm.pages_checked.to_string(),
        vm.wrong_pages.to_string(),
        figure(vm.pause_ms, 1, " ms"),
        figure(vm.stall_ms, 1, " ms"),
        figure(vm.postcopy_s, 3, " s"),
        figure(vm.fault_p99_us, 0, " us"),
        figure(vm.lost_work_s, 2, " s"),
        figure(vm.worst_second, 2, ""),
        figure(vm.dirty_gb_s, 2, " GB/s"),
        figure(vm.rounds, 0, ""),
    ]
}

fn figure(value: Option<impl Display>, decimals: usize, unit: &str) -> String {
    value.map_or("-".into(), |value| format!("{value:.decimals$}{unit}"))
}
