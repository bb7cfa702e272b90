//! Sends spans to an OpenTelemetry collector, as OTLP over HTTP.
//!
//! A query is chosen for tracing only once it has ended, so we use the exporter without a tracer.

use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use hyper::HeaderMap;
use hyper::header::HeaderName;
use opentelemetry::trace::{
    SpanContext, SpanId, SpanKind, Status, TraceFlags, TraceId, TraceState,
};
use opentelemetry::{InstrumentationScope, KeyValue};
use opentelemetry_otlp::{Protocol, SpanExporter, WithExportConfig, WithHttpConfig};
use opentelemetry_sdk::Resource;
use opentelemetry_sdk::trace::{SpanData, SpanExporter as _};
use reqwest::Url;
use serde_json::Value;
use tokio::sync::mpsc;

/// With more than this many traces waiting, the collector is down or slow, and new ones are dropped.
const MOST_WAITING: usize = 512;
const SEND_EVERY: Duration = Duration::from_millis(250);
const TIMEOUT: Duration = Duration::from_secs(5);

const ENDPOINT: &str = "OTEL_EXPORTER_OTLP_ENDPOINT";
const SAMPLER: &str = "OTEL_TRACES_SAMPLER";
const USUAL_SHARE: f64 = 0.001;

static TRACEPARENT: HeaderName = HeaderName::from_static("traceparent");

#[derive(Clone, Debug, clap::Args)]
pub struct TraceArgs {
    /// Send traces to this OpenTelemetry collector's OTLP/HTTP port, as in http://localhost:4318.
    // Shows what became of a query's whole group. Off, as it needs a collector, and takes about 2%
    // of a frontend's CPU. Turn it on to learn why queries miss (journal 051).
    #[arg(long, env = ENDPOINT, value_name = "URL")]
    otlp_endpoint: Option<String>,
    /// The share of exact answers to trace. Reconstructions, refusals and requests with a sampled
    /// `traceparent` are traced too, up to 50 queries a second in all [default: 0.001, or what
    /// OTEL_TRACES_SAMPLER and its argument say].
    #[arg(long, env = "TAILCUT_TRACE_SHARE", value_name = "SHARE")]
    trace_share: Option<f64>,
}

/// As OpenTelemetry's specification asks, an empty variable is not set.
fn variable(name: &str) -> Option<String> {
    std::env::var(name).ok().filter(|value| !value.is_empty())
}

impl TraceArgs {
    /// Where spans are posted. A platform may set the variables for every pod, so those that we cannot
    /// follow turn traces off, and only our own flag is an error.
    fn url(&self) -> Result<Option<Url>> {
        let is = |name, value| variable(name).is_some_and(|it| it.eq_ignore_ascii_case(value));
        let has_other_exporter =
            variable("OTEL_TRACES_EXPORTER").is_some_and(|it| !it.contains("otlp"));
        if is("OTEL_SDK_DISABLED", "true")
            || has_other_exporter
            || variable(SAMPLER).is_some_and(|it| it == "always_off")
        {
            return Ok(None);
        }
        let base = self.otlp_endpoint.as_ref().filter(|it| !it.is_empty());
        let of_base = |base: &String| format!("{}/v1/traces", base.trim_end_matches('/'));
        let parse =
            |url: &str| Url::parse(url).ok().filter(|it| ["http", "https"].contains(&it.scheme()));
        if let Some(flag) = base.filter(|it| variable(ENDPOINT).as_ref() != Some(it)) {
            let advice = || format!("`--otlp-endpoint` is `{flag}`; write it as http://HOST:4318");
            return parse(&of_base(flag)).with_context(advice).map(Some);
        }
        let Some(url) = variable("OTEL_EXPORTER_OTLP_TRACES_ENDPOINT").or(base.map(of_base)) else {
            return Ok(None);
        };
        let protocol = variable("OTEL_EXPORTER_OTLP_TRACES_PROTOCOL")
            .or(variable("OTEL_EXPORTER_OTLP_PROTOCOL"));
        let url = parse(&url).filter(|_| protocol.is_none_or(|it| it != "grpc"));
        if url.is_none() {
            tracing::warn!(
                "sending no traces, as the OTEL_EXPORTER_OTLP_* variables name no collector for OTLP over \
                 HTTP; pass `--otlp-endpoint http://HOST:4318`"
            );
        }
        Ok(url)
    }

    fn share(&self) -> f64 {
        let ratio = || {
            variable("OTEL_TRACES_SAMPLER_ARG")?.parse().ok().filter(|it| (0.0..=1.0).contains(it))
        };
        self.trace_share.unwrap_or_else(|| match variable(SAMPLER) {
            Some(sampler) if sampler.ends_with("always_on") => 1.0,
            Some(sampler) if sampler.ends_with("always_off") => 0.0,
            Some(sampler) if sampler.ends_with("traceidratio") => ratio().unwrap_or(1.0),
            _ => USUAL_SHARE,
        })
    }
}

/// The caller's span, from a W3C `traceparent` header.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Parent {
    trace: TraceId,
    span: SpanId,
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
        is_valid.then(|| Self { trace: trace.into(), span: span.into(), sampled })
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
        let (Some(url), share) = (args.url()?, args.share()) else { return Ok(None) };
        ensure!((0.0..=1.0).contains(&share), "`--trace-share` is {share}; pass 0 to 1");
        let client = match url.scheme() {
            "http" => crate::web::client(TIMEOUT),
            _ => (reqwest::Client::builder().timeout(TIMEOUT).build())
                .context("cannot load the system's certificates, which `--otlp-endpoint` needs")?,
        };
        let mut collector = SpanExporter::builder()
            .with_http()
            .with_http_client(client)
            .with_protocol(Protocol::HttpBinary)
            .with_endpoint(url)
            .build()
            .context("cannot send traces; check the OTEL_EXPORTER_OTLP_* variables")?;
        let instance = KeyValue::new("service.instance.id", node.to_owned());
        let mut resource = Resource::builder().with_attribute(instance);
        let is_named =
            variable("OTEL_RESOURCE_ATTRIBUTES").is_some_and(|it| it.contains("service.name="));
        if let Some(name) = variable("OTEL_SERVICE_NAME").or((!is_named).then(|| "tailcut".into()))
        {
            resource = resource.with_service_name(name);
        }
        collector.set_resource(&resource.build());
        let (traces, waiting) = mpsc::channel(MOST_WAITING);
        let sending = send(collector, waiting);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        std::thread::Builder::new()
            .name("traces".into())
            .spawn(move || runtime.block_on(sending))?;
        Ok(Some(Self { traces, share }))
    }

    /// Never waits.
    pub fn export(&self, trace: Trace) {
        let _ = self.traces.try_send(trace);
    }
}

async fn send(collector: SpanExporter, mut waiting: mpsc::Receiver<Trace>) {
    let (mut traces, mut failing) = (Vec::new(), false);
    while waiting.recv_many(&mut traces, MOST_WAITING).await > 0 {
        let sent = collector.export(traces.drain(..).flat_map(spans).collect()).await;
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

fn spans(Trace { parent, query, jobs }: Trace) -> Vec<SpanData> {
    let new_id = || SpanId::from_bytes(rand::random());
    let trace = parent.map_or_else(|| TraceId::from_bytes(rand::random()), |parent| parent.trace);
    let span = |span: Span, span_kind, id, parent_span_id| SpanData {
        span_context: SpanContext::new(trace, id, TraceFlags::SAMPLED, false, TraceState::NONE),
        parent_span_id,
        parent_span_is_remote: parent.is_some_and(|parent| parent.span == parent_span_id),
        span_kind,
        name: span.name.into(),
        start_time: span.start,
        end_time: span.end,
        attributes: span.attributes.into_iter().filter_map(attribute).collect(),
        dropped_attributes_count: 0,
        events: Default::default(),
        links: Default::default(),
        status: span.error.map_or(Status::Unset, Status::error),
        instrumentation_scope: InstrumentationScope::builder("tailcut").build(),
    };
    let (root, caller) = (new_id(), parent.map_or(SpanId::INVALID, |parent| parent.span));
    let jobs = jobs.into_iter().map(|job| span(job, SpanKind::Client, new_id(), root));
    [span(query, SpanKind::Server, root, caller)].into_iter().chain(jobs).collect()
}

fn attribute((key, value): (&'static str, Value)) -> Option<KeyValue> {
    Some(match value {
        Value::String(text) => KeyValue::new(key, text),
        Value::Bool(flag) => KeyValue::new(key, flag),
        Value::Number(number) if number.is_i64() => KeyValue::new(key, number.as_i64()?),
        other => KeyValue::new(key, other.as_f64()?),
    })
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
        let expected = Parent {
            trace: TraceId::from_bytes([1; 16]),
            span: SpanId::from_bytes([2; 8]),
            sampled: true,
        };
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
