//! The latency plot: the share of queries still without an answer as their time runs, on a log
//! scale. Where a curve meets the deadline is that run's `missed`.

use std::time::Duration;

use plotters::prelude::*;
use tailcut_workload::Histogram;

const TITLE: &str = "Queries still without an answer";
/// The y axis, from the top. Each is a tenth of the one before.
const LEVELS: [&str; 5] = ["100%", "10%", "1%", "0.1%", "0.01%"];
const DECADES: f64 = (LEVELS.len() - 1) as f64;
const X_TICKS: u32 = 6;
const MARKS: [char; 3] = ['o', '+', '#'];
const COLOURS: [RGBColor; 3] =
    [RGBColor(209, 96, 42), RGBColor(107, 107, 107), RGBColor(31, 111, 181)];

pub struct Curve<'a> {
    pub title: &'a str,
    pub answers: &'a Histogram,
    pub offered: u64,
}

impl Curve<'_> {
    fn waiting_at(&self, time: Duration) -> f64 {
        (self.offered - self.answers.count_up_to(time)) as f64 / self.offered.max(1) as f64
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

pub fn svg(curves: &[Curve], deadline: Duration) -> anyhow::Result<String> {
    const STEPS: u32 = 300;
    const FONT: (&str, u32) = ("sans-serif", 18);
    let mut text = String::new();
    let area = SVGBackend::with_string(&mut text, (720, 420)).into_drawing_area();
    area.fill(&WHITE)?;
    let deadline_ms = deadline.as_secs_f64() * 1e3;
    let mut chart = ChartBuilder::on(&area)
        .caption(TITLE, ("sans-serif", 24))
        .margin(28)
        .x_label_area_size(48)
        .y_label_area_size(56)
        .build_cartesian_2d(0.0..deadline_ms, -DECADES..0.0)?;
    (chart.configure_mesh().max_light_lines(0).label_style(FONT))
        .x_labels(X_TICKS as usize + 1)
        .x_label_formatter(&|ms| format!("{ms:.0} ms"))
        .x_desc("time since the query was due, up to its deadline")
        .y_labels(LEVELS.len())
        .y_label_formatter(&|depth| LEVELS[depth.abs().round() as usize].into())
        .draw()?;
    for (curve, colour) in curves.iter().zip(COLOURS) {
        let times = (0..).map(|step| deadline_ms * f64::from(step) / f64::from(STEPS));
        let points = times.zip(curve.depths(deadline, STEPS).map(|depth| -depth * DECADES));
        let style = colour.stroke_width(3);
        (chart.draw_series(LineSeries::new(points, style))?.label(curve.legend(deadline)))
            .legend(move |(x, y)| PathElement::new([(x, y), (x + 20, y)], style));
    }
    let corner = SeriesLabelPosition::LowerLeft;
    chart.configure_series_labels().position(corner).label_font(FONT).draw()?;
    area.present()?;
    drop((chart, area));
    Ok(text)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_curve_that_misses_nothing_falls_to_the_axis() {
        let mut answers = Histogram::default();
        answers.record(Duration::from_millis(30));
        let curve = Curve { title: "all", answers: &answers, offered: 1 };
        let svg = svg(&[curve], Duration::from_millis(60)).unwrap();
        let lines = svg.split("points=\"").skip(1).filter_map(|rest| rest.split(" \"").next());
        let line = lines.max_by_key(|points| points.len()).unwrap();
        let (_, last_y) = line.rsplit_once(',').unwrap();
        assert!(last_y.parse::<u32>().unwrap() > 330, "{last_y} of 420");
    }
}
