//! The latency plot: the share of queries still without an answer as their time runs, on a log
//! scale. Where a curve meets the deadline is that run's `missed`.

use std::time::Duration;

use tailcut_workload::Histogram;

const TITLE: &str = "Queries still without an answer";
/// The y axis, from the top. Each is a tenth of the one before.
const LEVELS: [&str; 5] = ["100%", "10%", "1%", "0.1%", "0.01%"];
const DECADES: f64 = (LEVELS.len() - 1) as f64;
const X_TICKS: u32 = 6;
const MARKS: [char; 3] = ['o', '+', '#'];
const COLOURS: [&str; 3] = ["#d1602a", "#6b6b6b", "#1f6fb5"];

pub struct Curve<'a> {
    pub title: &'a str,
    pub answers: &'a Histogram,
    pub offered: u64,
}

impl Curve<'_> {
    fn waiting_at(&self, time: Duration) -> f64 {
        let answered = self.answers.cumulative().take_while(|&(latency, _)| latency <= time).last();
        (self.offered - answered.map_or(0, |(_, count)| count)) as f64 / self.offered.max(1) as f64
    }

    /// How far down the plot the curve is at each of `steps + 1` even times, from 0 to 1.
    fn depths(&self, deadline: Duration, steps: u32) -> impl Iterator<Item = f64> {
        (0..=steps)
            .map(move |step| (-self.waiting_at(deadline * step / steps).log10() / DECADES).min(1.0))
    }

    fn legend(&self, deadline: Duration) -> String {
        format!("{}: {:.3}% missed", self.title, self.waiting_at(deadline) * 100.0)
    }
}

fn tick_label(deadline: Duration, tick: u32) -> String {
    format!("{:.0} ms", (deadline * tick / X_TICKS).as_secs_f64() * 1e3)
}

pub fn text(curves: &[Curve], deadline: Duration) -> String {
    const COLUMNS_PER_TICK: usize = 10;
    const ROWS_PER_LEVEL: usize = 4;
    let (width, height) =
        (COLUMNS_PER_TICK * X_TICKS as usize, ROWS_PER_LEVEL * (LEVELS.len() - 1));
    let mut grid = vec![vec![' '; width + 1]; height + 1];
    for (curve, mark) in curves.iter().zip(MARKS) {
        for (column, depth) in curve.depths(deadline, width as u32).enumerate() {
            grid[(depth * height as f64).round() as usize][column] = mark;
        }
    }

    let mut text = format!("{TITLE}\n");
    for (row, cells) in grid.iter().enumerate() {
        let level = if row % ROWS_PER_LEVEL == 0 { LEVELS[row / ROWS_PER_LEVEL] } else { "" };
        text += &format!("{level:>6} |{}|\n", String::from_iter(cells));
    }
    let ticks: String = (0..=X_TICKS)
        .map(|tick| format!("{:>COLUMNS_PER_TICK$}", tick_label(deadline, tick)))
        .collect();
    text += &format!("{:>6} +{}+\n {ticks} (deadline)\n", "", "-".repeat(width + 1));
    for (curve, mark) in curves.iter().zip(MARKS) {
        text += &format!("{mark:>9} {}\n", curve.legend(deadline));
    }
    text
}

pub fn svg(curves: &[Curve], deadline: Duration) -> String {
    const STEPS: u32 = 300;
    let (left, right, top, bottom) = (70.0, 680.0, 60.0, 360.0);
    let x = |share: f64| left + share * (right - left);
    let y = |depth: f64| top + depth * (bottom - top);
    let label = |x: f64, y: f64, style: &str, text: &str| {
        format!(r#"<text x="{x}" y="{y}" {style}>{text}</text>"#)
    };

    let mut parts = vec![
        r##"<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 720 420" font-family="sans-serif" font-size="13" fill="#333">"##.into(),
        r#"<rect width="720" height="420" fill="white"/>"#.into(),
        label(left, 32.0, r#"font-size="17" font-weight="bold""#, TITLE),
        label(x(0.5), 406.0, r#"text-anchor="middle""#, "time since the query was due"),
        label(right, top - 8.0, r#"text-anchor="middle""#, "deadline"),
    ];
    for (index, level) in LEVELS.iter().enumerate() {
        let y = y(index as f64 / DECADES);
        parts.push(format!(r##"<path d="M{left} {y}H{right}" stroke="#ddd"/>"##));
        parts.push(label(left - 8.0, y + 4.0, r#"text-anchor="end""#, level));
    }
    for tick in 0..=X_TICKS {
        let x = x(f64::from(tick) / f64::from(X_TICKS));
        parts.push(label(x, bottom + 20.0, r#"text-anchor="middle""#, &tick_label(deadline, tick)));
    }
    parts.push(format!(
        r##"<path d="M{right} {top}V{bottom}" stroke="#333" stroke-dasharray="4 4"/>"##
    ));
    for (index, (curve, colour)) in curves.iter().zip(COLOURS).enumerate() {
        let point =
            |(step, depth)| format!("{:.1},{:.1} ", x(step as f64 / f64::from(STEPS)), y(depth));
        let points: String = curve.depths(deadline, STEPS).enumerate().map(point).collect();
        parts.push(format!(
            r#"<polyline points="{points}" fill="none" stroke="{colour}" stroke-width="2.5"/>"#
        ));
        let style = format!(r#"fill="{colour}" font-size="15" font-weight="bold""#);
        parts.push(label(
            left + 16.0,
            bottom - 64.0 + 22.0 * index as f64,
            &style,
            &curve.legend(deadline),
        ));
    }
    parts.join("\n") + "\n</svg>\n"
}
