//! Prometheus's text format.

use std::fmt::{Display, Write};

use super::Histogram;

pub const CONTENT_TYPE: &str = "text/plain; version=0.0.4; charset=utf-8";

type Labels<'a> = &'a [(&'a str, &'a str)];

#[derive(Default)]
pub struct Text(String);

/// One metric, ready for its series.
pub struct Family<'a> {
    text: &'a mut String,
    name: &'static str,
}

impl Text {
    pub fn counter(&mut self, name: &'static str, help: &str) -> Family<'_> {
        self.family("counter", name, help)
    }

    pub fn gauge(&mut self, name: &'static str, help: &str) -> Family<'_> {
        self.family("gauge", name, help)
    }

    pub fn histogram(&mut self, name: &'static str, help: &str) -> Family<'_> {
        self.family("histogram", name, help)
    }

    fn family(&mut self, kind: &str, name: &'static str, help: &str) -> Family<'_> {
        let _ = writeln!(self.0, "# HELP {name} {help}\n# TYPE {name} {kind}");
        Family { text: &mut self.0, name }
    }
}

impl From<Text> for String {
    fn from(text: Text) -> Self {
        text.0
    }
}

impl Family<'_> {
    pub fn value(&mut self, value: impl Display) {
        self.with(&[], value);
    }

    pub fn with(&mut self, labels: Labels, value: impl Display) -> &mut Self {
        self.line("", labels, value);
        self
    }

    pub fn buckets(&mut self, labels: Labels, histogram: &Histogram) {
        let mut total = 0;
        for (bucket, count) in histogram.counts.iter().enumerate() {
            total += count;
            let bound = Histogram::BOUNDS_US.get(bucket);
            let bound = bound.map_or("+Inf".into(), |&us| (us as f64 / 1e6).to_string());
            self.line("_bucket", &[labels, &[("le", &bound)]].concat(), total);
        }
        self.line("_sum", labels, histogram.sum_us as f64 / 1e6);
        self.line("_count", labels, total);
    }

    fn line(&mut self, suffix: &str, labels: Labels, value: impl Display) {
        self.text.extend([self.name, suffix]);
        for (index, (name, label)) in labels.iter().enumerate() {
            self.text.extend([if index == 0 { "{" } else { "," }, name, "=\""]);
            for letter in label.chars() {
                match letter {
                    '\\' | '"' => self.text.extend(['\\', letter]),
                    '\n' => self.text.push_str("\\n"),
                    _ => self.text.push(letter),
                }
            }
            self.text.push('"');
        }
        let _ = writeln!(self.text, "{} {value}", if labels.is_empty() { "" } else { "}" });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_label_can_break_out_of_its_quotes() {
        let mut text = Text::default();
        text.gauge("up", "Help.").with(&[("rack", "a\"} 2\n\\"), ("server", "b")], 1);
        let expected = r#"up{rack="a\"} 2\n\\",server="b"} 1"#;
        assert_eq!(String::from(text).lines().last(), Some(expected));
    }
}
