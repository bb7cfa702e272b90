//! Sends spans to an OpenTelemetry collector: OTLP over HTTP, in its JSON encoding.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use hyper::HeaderMap;
use hyper::header::{CONTENT_TYPE, HeaderName};
use reqwest::Url;
use serde_json::{Value, json};
use tokio::sync::mpsc;

/// With more than this many traces waiting, the collector is down or slow, and new ones are dropped.
const MOST_WAITING: usize = 512;
const SEND_EVERY: Duration = Duration::from_millis(250);
const TIMEOUT: Duration = Duration::from_secs(5);

static TRACEPARENT: HeaderName = HeaderName::from_static("traceparent");

#[derive(Clone, Debug, clap::Args)]
pub struct TraceArgs {
    /// Send traces to this OpenTelemetry collector's OTLP/HTTP port, as in http://localhost:4318.
    #[arg(long, env = "OTEL_EXPORTER_OTLP_ENDPOINT", value_name = "URL")]
    otlp_endpoint: Option<Url>,
    /// The share of exact answers to trace. Reconstructions, refusals and requests with a sampled
    /// `traceparent` are traced too, up to 50 queries a second in all.
    #[arg(long, env = "TAILCUT_TRACE_SHARE", value_name = "SHARE", default_value_t = 0.001)]
    trace_share: f64,
}

/// The caller's span, from a W3C `traceparent` header.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Parent {
    trace: [u8; 16],
    span: [u8; 8],
    pub sampled: bool,
}

impl Parent {
    /// As the standard asks, a malformed header counts as none.
    pub fn of(headers: &HeaderMap) -> Option<Self> {
        let mut fields = headers.get(&TRACEPARENT)?.to_str().ok()?.split('-');
        let mut next = |digits: usize| {
            let is_hex = |text: &&str| text.bytes().all(|digit| digit.is_ascii_hexdigit());
            let field = fields.next().filter(|field| field.len() == digits).filter(is_hex)?;
            u128::from_str_radix(field, 16).ok()
        };
        let (version, trace, span, flags) = (next(2)?, next(32)?, next(16)? as u64, next(2)?);
        let (sampled, is_valid) = (flags & 1 == 1, version != 0xff && trace != 0 && span != 0);
        is_valid.then(|| Self { trace: trace.to_be_bytes(), span: span.to_be_bytes(), sampled })
    }
}

pub struct Trace {
    pub parent: Option<Parent>,
    pub query: Span,
    pub jobs: Vec<Span>,
}

pub struct Span {
    pub name: &'static str,
    pub start: SystemTime,
    pub end: SystemTime,
    /// Strings, numbers and booleans. A null is left out.
    pub attributes: Vec<(&'static str, Value)>,
    pub error: Option<&'static str>,
}

/// The way to a thread that does the formatting and sending.
pub struct Exporter {
    traces: mpsc::Sender<Trace>,
    pub share: f64,
}

impl Exporter {
    /// `None` unless traces were asked for.
    pub fn start(args: &TraceArgs, node: &str) -> Result<Option<Self>> {
        let TraceArgs { otlp_endpoint: Some(base), trace_share: share } = args else {
            return Ok(None);
        };
        ensure!((0.0..=1.0).contains(share), "`--trace-share` is {share}; pass 0 to 1");
        let client = match base.scheme() {
            "http" => crate::web::client(TIMEOUT),
            "https" => (reqwest::Client::builder().timeout(TIMEOUT).build())
                .context("cannot load the system's certificates, which `--otlp-endpoint` needs")?,
            _ => anyhow::bail!("`--otlp-endpoint` is `{base}`; write it as http://HOST:4318"),
        };
        let url = format!("{}/v1/traces", base.as_str().trim_end_matches('/'));
        let (traces, waiting) = mpsc::channel(MOST_WAITING);
        let sending = send(client, url, node.to_owned(), waiting);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        std::thread::Builder::new()
            .name("traces".into())
            .spawn(move || runtime.block_on(sending))?;
        Ok(Some(Self { traces, share: *share }))
    }

    /// Never waits.
    pub fn export(&self, trace: Trace) {
        let _ = self.traces.try_send(trace);
    }
}

async fn send(
    client: reqwest::Client,
    url: String,
    node: String,
    mut waiting: mpsc::Receiver<Trace>,
) {
    let resource = [("service.name", json!("tailcut")), ("service.instance.id", json!(node))];
    let (mut traces, mut failing) = (Vec::new(), false);
    while waiting.recv_many(&mut traces, MOST_WAITING).await > 0 {
        let spans: Vec<_> = traces.drain(..).flat_map(encode).collect();
        let body = json!({ "resourceSpans": [{
            "resource": { "attributes": encode_attributes(&resource) },
            "scopeSpans": [{ "scope": { "name": "tailcut" }, "spans": spans }],
        }]});
        let request = client.post(&url).header(CONTENT_TYPE, "application/json");
        let sent = request.body(body.to_string()).send().await.and_then(|it| it.error_for_status());
        match (&sent, failing) {
            (Err(error), false) => {
                tracing::warn!("dropping traces: {error}; check `--otlp-endpoint`")
            }
            (Ok(_), true) => tracing::info!("the collector takes traces again"),
            _ => {}
        }
        failing = sent.is_err();
        tokio::time::sleep(SEND_EVERY).await;
    }
}

fn encode(Trace { parent, query, jobs }: Trace) -> Vec<Value> {
    // The numbers of OTLP's `SpanKind` and `StatusCode`.
    const SERVER: u8 = 2;
    const CLIENT: u8 = 3;
    const ERROR: u8 = 2;

    let hex = |bytes: &[u8]| bytes.iter().map(|byte| format!("{byte:02x}")).collect::<String>();
    let nanos = |at: SystemTime| at.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos();
    let new_id = || hex(&rand::random::<[u8; 8]>());
    let trace = hex(&parent.map_or_else(rand::random, |parent| parent.trace));
    let span = |span: Span, kind: u8, id: &str, parent: &str| {
        json!({
            "traceId": trace,
            "spanId": id,
            "parentSpanId": parent,
            "name": span.name,
            "kind": kind,
            "startTimeUnixNano": nanos(span.start).to_string(),
            "endTimeUnixNano": nanos(span.end).to_string(),
            "attributes": encode_attributes(&span.attributes),
            "status": span.error.map_or(json!({}), |why| json!({ "code": ERROR, "message": why })),
        })
    };
    let (root, caller) = (new_id(), parent.map(|parent| hex(&parent.span)).unwrap_or_default());
    let jobs = jobs.into_iter().map(|job| span(job, CLIENT, &new_id(), &root));
    [span(query, SERVER, &root, &caller)].into_iter().chain(jobs).collect()
}

fn encode_attributes(attributes: &[(&str, Value)]) -> Vec<Value> {
    let encode = |(key, value): &(&str, Value)| {
        let value = match value {
            Value::String(_) => json!({ "stringValue": value }),
            Value::Bool(_) => json!({ "boolValue": value }),
            Value::Number(number) if number.is_f64() => json!({ "doubleValue": value }),
            Value::Number(number) => json!({ "intValue": number.to_string() }),
            _ => return None,
        };
        Some(json!({ "key": key, "value": value }))
    };
    attributes.iter().filter_map(encode).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_well_formed_traceparent_counts() {
        let parse = |text: &str| {
            Parent::of(&HeaderMap::from_iter([(TRACEPARENT.clone(), text.parse().unwrap())]))
        };
        let (trace, span) = ("01".repeat(16), "02".repeat(8));
        let expected = Parent { trace: [1; 16], span: [2; 8], sampled: true };
        assert_eq!(parse(&format!("00-{trace}-{span}-01")), Some(expected));
        assert!(!parse(&format!("00-{trace}-{span}-00")).unwrap().sampled);
        for bad in [
            format!("ff-{trace}-{span}-01"),
            format!("00-{:032}-{span}-01", 0),
            format!("00-{trace}-{span}-+1"),
            format!("00-{span}-{trace}-01"),
            format!("00-{trace}"),
        ] {
            assert_eq!(parse(&bad), None, "{bad}");
        }
    }
}
