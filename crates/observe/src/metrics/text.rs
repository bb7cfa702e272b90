//! Hands counts that were kept elsewhere to Prometheus's library, which writes them as text.

use std::fmt;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{
    DescriptorEncoder, EncodeGaugeValue, MetricEncoder, NoLabelSet, prometheus_text,
};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;

use super::histogram::Histogram;

pub const CONTENT_TYPE: &str = "text/plain; version=0.0.4; charset=utf-8";
const CANNOT_FAIL: &str = "it writes to a string";

type Labels<'a> = &'a [(&'a str, &'a str)];

pub fn render(write: impl Fn(&mut Text) + Send + Sync + 'static) -> String {
    let (mut registry, mut text) = (Registry::default(), String::new());
    registry.register_collector(Box::new(Writer(write)));
    prometheus_text::encode(&mut text, &registry).expect(CANNOT_FAIL);
    text
}

struct Writer<F>(F);

impl<F: Fn(&mut Text) + Send + Sync + 'static> Collector for Writer<F> {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        self.0(&mut Text(encoder));
        Ok(())
    }
}

impl<F> fmt::Debug for Writer<F> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("Writer")
    }
}

pub struct Text<'a>(DescriptorEncoder<'a>);

impl Text<'_> {
    pub fn counter(&mut self, name: &'static str, help: &str) -> Family<'_> {
        self.family(MetricType::Counter, name.trim_end_matches("_total"), help)
    }

    pub fn gauge(&mut self, name: &'static str, help: &str) -> Family<'_> {
        self.family(MetricType::Gauge, name, help)
    }

    pub fn histogram(&mut self, name: &'static str, help: &str) -> Family<'_> {
        self.family(MetricType::Histogram, name, help)
    }

    fn family(&mut self, kind: MetricType, name: &'static str, help: &str) -> Family<'_> {
        Family(self.0.encode_descriptor(name, help, None, kind).expect(CANNOT_FAIL))
    }
}

/// One metric, ready for its series.
pub struct Family<'a>(MetricEncoder<'a>);

impl Family<'_> {
    pub fn value(&mut self, value: impl EncodeGaugeValue) {
        self.with(&[], value);
    }

    /// In this format a counter's sample is written as a gauge's is.
    pub fn with(&mut self, labels: Labels, value: impl EncodeGaugeValue) -> &mut Self {
        let written = self.0.encode_family(&labels).and_then(|mut it| it.encode_gauge(&value));
        written.expect(CANNOT_FAIL);
        self
    }

    pub fn buckets(&mut self, labels: Labels, Histogram { counts, sum_us }: &Histogram) {
        let bounds = Histogram::BOUNDS_US.map(|micros| micros as f64 / 1e6);
        let buckets = Vec::from_iter(bounds.into_iter().zip(*counts));
        let (sum, count) = (*sum_us as f64 / 1e6, counts.iter().sum());
        let mut series = self.0.encode_family(&labels).expect(CANNOT_FAIL);
        series.encode_histogram::<NoLabelSet>(sum, count, &buckets, None).expect(CANNOT_FAIL);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_label_can_break_out_of_its_quotes() {
        let labels = [("rack", "a\"} 2\n\\"), ("server", "b")];
        let text = render(move |text| _ = text.gauge("up", "Help.").with(&labels, 1));
        assert_eq!(text.lines().last(), Some(r#"up{rack="a\"} 2\n\\",server="b"} 1"#));
    }
}
