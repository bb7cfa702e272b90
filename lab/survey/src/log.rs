//! A log of requests, one JSON object a line, as the tap writes it and as Envoy or nginx can.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde_json::Value;

/// Times are in seconds since the log's first request.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Request {
    pub start: f64,
    pub end: f64,
    pub answered: bool,
}

pub struct Log {
    /// Each server's requests, in the order that they started.
    pub servers: Vec<Vec<Request>>,
    /// From the first start to the last.
    pub span_s: f64,
    /// Requests that went to several servers or to none. They say nothing of any server's times.
    pub unattributed: Vec<Request>,
    /// Lines that are the client's own mistake.
    pub skipped: usize,
}

#[derive(Debug, PartialEq)]
enum Line {
    At(String, Request),
    /// Its start is not kept.
    Unattributed(Request),
    ClientsMistake,
}

impl Log {
    pub fn read(paths: &[PathBuf]) -> Result<Self> {
        let (mut servers, mut skipped) = (BTreeMap::<_, Vec<_>>::new(), 0);
        let mut unattributed = Vec::new();
        for path in paths {
            let cannot_read = || {
                format!(
                    "cannot read the log `{}`\nhint: pass a file of UTF-8 text, or `<(gunzip -c FILE)` for a compressed one",
                    path.display()
                )
            };
            let mut file = BufReader::new(File::open(path).with_context(cannot_read)?);
            let mut line = String::new();
            for number in 1.. {
                line.clear();
                if file.read_line(&mut line).with_context(cannot_read)? == 0 {
                    break;
                }
                match parse(line.trim_start_matches('\u{FEFF}')) {
                    Ok(Line::At(server, request)) => {
                        servers.entry(server).or_default().push(request)
                    }
                    Ok(Line::Unattributed(request)) => unattributed.push(request),
                    Ok(Line::ClientsMistake) => skipped += 1,
                    // The last line may be half written.
                    Err(_) if line.trim().is_empty() || (number > 1 && !line.ends_with('\n')) => {}
                    Err(error) => anyhow::bail!(
                        "line {number} of `{}`: {error:#}\nhint: docs/survey.md has the format",
                        path.display()
                    ),
                }
            }
        }
        Ok(Self { unattributed, skipped, ..Self::new(servers.into_values().collect()) })
    }

    pub fn new(mut servers: Vec<Vec<Request>>) -> Self {
        let starts = || servers.iter().flatten().map(|request| request.start);
        let first = starts().fold(f64::INFINITY, f64::min);
        let span_s = starts().fold(first, f64::max) - first;
        for requests in &mut servers {
            requests.sort_by(|a, b| a.start.total_cmp(&b.start));
            for request in requests {
                (request.start, request.end) = (request.start - first, request.end - first);
            }
        }
        Self { servers, span_s, unattributed: Vec::new(), skipped: 0 }
    }

    pub fn requests(&self) -> impl Iterator<Item = &Request> {
        self.servers.iter().flatten()
    }

    pub fn count(&self) -> usize {
        self.servers.iter().map(Vec::len).sum()
    }

    pub fn total(&self) -> usize {
        self.count() + self.unattributed.len()
    }

    /// Of all requests, as their clients saw them.
    pub fn share(&self, counts: impl Fn(&Request) -> bool) -> f64 {
        let counted = self.requests().chain(&self.unattributed).filter(|request| counts(request));
        counted.count() as f64 / self.total() as f64
    }
}

fn parse(line: &str) -> Result<Line> {
    let entry: Value = serde_json::from_str(line).context("it is not JSON")?;
    // nginx writes every value as a string.
    let number = |key: &str| {
        let value = entry.get(key)?;
        let number = value.as_f64().or_else(|| value.as_str()?.parse().ok());
        number.filter(|number: &f64| (0.0..1e11).contains(number))
    };
    let server = match entry.get("server").context("it has no `server`")? {
        Value::Null => String::new(),
        Value::String(name) => name.clone(),
        other => other.to_string(),
    };
    let status = number("status").context("it has no `status`")? as u16;
    if (400..500).contains(&status) && ![408, 429, 499].contains(&status) {
        return Ok(Line::ClientsMistake);
    }
    let answered = (200..300).contains(&status);
    // With several, the balancer tried again, and the time is no one server's.
    let is_one_server =
        !["", "-"].contains(&&*server) && !server.contains(',') && !server.contains(" : ");

    let units = [("duration_s", 1.0), ("duration_ms", 1e3), ("duration_us", 1e6)];
    let duration = units.into_iter().find_map(|(key, per_second)| Some(number(key)? / per_second));
    // Envoy has no duration for a request that no server responded to.
    if !answered && duration.is_none() {
        return Ok(Line::Unattributed(Request { start: 0.0, end: 0.0, answered }));
    }
    let duration = duration.context("it has no `duration_s`, `duration_ms` or `duration_us`")?;
    if !is_one_server {
        return Ok(Line::Unattributed(Request { start: 0.0, end: duration, answered }));
    }
    let start = number("start_s").or_else(|| Some(number("end_s")? - duration));
    let start = start.context("it has no `start_s` or `end_s`, in seconds since 1970")?;
    ensure!(start >= 0.0, "it lasts longer than its `end_s`");
    Ok(Line::At(server, Request { start, end: start + duration, answered }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_reads_what_balancers_write() {
        let request =
            |answered| Line::At("a:1".to_owned(), Request { start: 9.5, end: 10.0, answered });
        let unattributed =
            |end, answered| Line::Unattributed(Request { start: 0.0, end, answered });
        for (line, expected) in [
            (r#"{"start_s":9.5,"duration_ms":500,"server":"a:1","status":200}"#, request(true)),
            (
                r#"{"end_s":"10.0","duration_s":"0.5","server":"a:1","status":"499"}"#,
                request(false),
            ),
            (r#"{"start_s":"9.5","duration_us":500000,"server":"a:1","status":0}"#, request(false)),
            (
                r#"{"start_s":9.5,"duration_ms":null,"server":null,"status":503}"#,
                unattributed(0.0, false),
            ),
            (
                r#"{"start_s":9.5,"duration_ms":1,"server":"a:1, b:1","status":200}"#,
                unattributed(0.001, true),
            ),
            (
                r#"{"start_s":9.5,"duration_ms":1,"server":"a:1","status":400}"#,
                Line::ClientsMistake,
            ),
        ] {
            assert_eq!(parse(line).unwrap(), expected, "{line}");
        }
        let in_milliseconds = r#"{"start_s":1.7e12,"duration_ms":1,"server":"a:1","status":200}"#;
        assert!(parse(in_milliseconds).unwrap_err().to_string().contains("seconds since 1970"));
    }
}
