//! The results as an SVG picture: a row of bars for each trial, a panel for each figure.

use super::{Mover, Results, Row, Sample};

type Figure = fn(&Sample) -> f64;

const PANELS: [(&str, Figure, usize); 5] = [
    ("time, s", |sample| sample.total_s, 2),
    ("pause, ms", |sample| sample.pause_ms, 1),
    ("stall, ms", |sample| sample.stall_ms, 1),
    ("lost work, s", |sample| sample.lost_work_s, 2),
    ("CPU-s a GiB", |sample| sample.cpu_s_per_gib, 2),
];

const LABELS_WIDTH: f64 = 330.0;
const PANEL_WIDTH: f64 = 170.0;
const LONGEST_BAR: f64 = 120.0;
const ROW_HEIGHT: f64 = 20.0;

/// Bars are medians, and the line from each runs to its worst run.
pub fn plot(results: &Results) -> String {
    let (mut svg, mut y) = (String::new(), 22.0);
    for ((title, ..), panel) in PANELS.into_iter().zip(0..) {
        svg += &text(left(panel), y, "bold", title);
    }
    for case in results.rows.chunk_by(|a, b| a.trial.case == b.trial.case) {
        y += ROW_HEIGHT / 2.0;
        svg += &text(10.0, y + ROW_HEIGHT, "bold", &case[0].trial.case);
        for row in case {
            y += ROW_HEIGHT;
            svg += &text(155.0, y, "normal", &row.trial.label());
            svg.extend((0..PANELS.len()).map(|panel| bar(results, row, panel, y)));
        }
    }
    y += 1.5 * ROW_HEIGHT;
    svg += &text(
        10.0,
        y,
        "normal",
        "Shorter is better. Bars are medians; lines run to the worst run.",
    );
    let (width, height) = (left(PANELS.len()), y + 12.0);
    format!(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 {width} {height}' width='{width}' \
         font-family='sans-serif' font-size='12'>\n\
         <rect width='100%' height='100%' fill='white'/>\n{svg}</svg>\n"
    )
}

fn bar(results: &Results, row: &Row, panel: usize, y: f64) -> String {
    let ((_, figure, digits), x) = (PANELS[panel], left(panel));
    let Some((median, worst)) = row.summary(figure) else {
        return text(x, y, "normal", "did not converge");
    };
    let samples = results.rows.iter().flat_map(|row| &row.samples);
    let scale = LONGEST_BAR / samples.map(figure).fold(f64::EPSILON, f64::max);
    let (width, end, top, middle) = (median * scale, x + worst * scale, y - 11.0, y - 4.0);
    let colour = match (row.trial.mover, row.trial.tls) {
        (Mover::Decant, true) => "#8c1d40",
        (Mover::Decant, false) => "#c9708c",
        (_, true) => "#5c666f",
        (_, false) => "#9aa3ab",
    };
    format!(
        "<rect x='{x}' y='{top}' width='{width:.1}' height='14' fill='{colour}'/>\n\
         <path d='M{x} {middle}H{end:.1}' stroke='{colour}'/>\n{}",
        text(end + 4.0, y, "normal", &format!("{median:.digits$}"))
    )
}

fn left(panel: usize) -> f64 {
    LABELS_WIDTH + panel as f64 * PANEL_WIDTH
}

fn text(x: f64, y: f64, weight: &str, words: &str) -> String {
    format!("<text x='{x:.1}' y='{y}' font-weight='{weight}'>{words}</text>\n")
}
