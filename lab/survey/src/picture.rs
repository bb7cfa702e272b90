//! Misses against servers for each policy, with today's fleet and the target.

use anyhow::Result;
use plotters::prelude::*;

use crate::report::{Report, percent};

/// A log scale has no zero, so anything less is drawn here.
const FLOOR: f64 = 1e-6;
const COLOURS: [RGBColor; 5] = [
    RGBColor(0x7f, 0xa6, 0xcf),
    RGBColor(0xd9, 0x9a, 0x2b),
    RGBColor(0x2a, 0x6f, 0xb0),
    RGBColor(0xd1, 0x49, 0x5b),
    RGBColor(0x2f, 0x94, 0x77),
];
const FONT: (&str, u32) = ("sans-serif", 16);

pub fn svg(report: &Report) -> Result<String> {
    let mut text = String::new();
    let area = SVGBackend::with_string(&mut text, (720, 340)).into_drawing_area();
    let curve = &report.forecasts[0].curve;
    let (fewest, most) = (curve[0].0, curve[curve.len() - 1].0);
    let mut chart = ChartBuilder::on(&area)
        .margin(12)
        .x_label_area_size(44)
        .y_label_area_size(84)
        .build_cartesian_2d(fewest..most, (FLOOR..1.0).log_scale())?;
    chart
        .configure_mesh()
        .light_line_style(TRANSPARENT)
        .bold_line_style(RGBColor(0xe6, 0xe8, 0xeb))
        .label_style(FONT)
        .y_label_formatter(&|&share| percent(share))
        .x_desc("servers")
        .y_desc("missed")
        .draw()?;

    for (forecast, colour) in report.forecasts.iter().zip(COLOURS) {
        let points = forecast.curve.iter().map(|&(servers, missed)| (servers, missed.max(FLOOR)));
        let style = colour.stroke_width(3);
        chart
            .draw_series(LineSeries::new(points, style))?
            .label(forecast.policy.name())
            .legend(move |(x, y)| PathElement::new([(x, y), (x + 20, y)], style));
    }
    let target = [fewest, most].map(|servers| (servers, report.target_missed.max(FLOOR)));
    chart.draw_series(DashedLineSeries::new(target, 5, 5, BLACK.into()))?;
    let label = |at, text| EmptyElement::at(at) + Text::new(text, (8, -16), FONT);
    let today = (report.servers, report.missed_today.max(FLOOR));
    chart.draw_series([label(target[0], "target"), label(today, "today")])?;
    chart.draw_series([Circle::new(today, 5, BLACK.filled())])?;
    chart
        .configure_series_labels()
        .position(SeriesLabelPosition::LowerLeft)
        .background_style(WHITE.mix(0.8))
        .label_font(FONT)
        .draw()?;
    area.present()?;
    drop((chart, area));
    Ok(text)
}
