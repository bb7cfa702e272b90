//! Just enough HTTP/1.1 for a client of the Open Inference Protocol with binary tensors.
//!
//! A general client would allocate for every request and decide by itself when to connect.

use std::io::Write;
use std::net::{SocketAddr, TcpStream};
use std::num::NonZeroU32;
use std::time::Duration;

use serde::Deserialize;
use serde_json::{Value, json};
use tailcut_bundle::Manifest;

use super::Load;
use crate::record::{LinkTraffic, QueryId, Response};
use crate::stamp::Stamp;
use crate::tenants::token_of;

pub const PROBE: &[u8] = b"GET /v2/health/ready HTTP/1.1\r\nhost: tailcut\r\n\r\n";
/// The path that [`PROBE`] asks for.
pub const READY: &str = "/v2/health/ready";

/// A W3C `traceparent`, around a query's id and before the last digit, which asks for a trace if it is 1.
const TRACEPARENT: [&str; 2] = ["traceparent: 00-0000000000000001", "-0000000000000001-0"];

/// The whole response, if it comes within a second.
fn get(address: SocketAddr, path: &str) -> Option<String> {
    let patience = Duration::from_secs(1);
    let mut stream = TcpStream::connect_timeout(&address, patience).ok()?;
    stream.set_read_timeout(Some(patience)).ok()?;
    let request = format!("GET {path} HTTP/1.1\r\nhost: tailcut\r\nconnection: close\r\n\r\n");
    stream.write_all(request.as_bytes()).ok()?;
    std::io::read_to_string(stream).ok()
}

pub fn is_ready(address: SocketAddr, path: &str) -> bool {
    get(address, path).is_some_and(|response| response.starts_with("HTTP/1.1 200"))
}

/// Reads two of a frontend's metrics, if it answers within a second.
pub fn link_traffic(address: SocketAddr) -> Option<LinkTraffic> {
    let text = get(address, "/metrics")?;
    let total = |name: &str| {
        let series = text.lines().filter(|line| line.starts_with(name));
        series.filter_map(|line| line.rsplit(' ').next()?.parse().ok()).reduce(|a: u64, b| a + b)
    };
    let name = if text.contains("tailcut_proxy_sent_total") { "proxy" } else { "jobs" };
    Some(LinkTraffic {
        queries: total("tailcut_queries_total").unwrap_or(0),
        bytes: total("tailcut_link_bytes_total").unwrap_or(0),
        rows: total(&format!("tailcut_{name}_sent_total"))?,
        cross_zone_rows: total(&format!("tailcut_{name}_sent_total{{zone=\"other\"}}"))?,
    })
}

/// The part of an inference request that differs between queries of one image: all that comes before
/// the image, and its stamp.
pub struct Template {
    bytes: Vec<u8>,
    id_at: usize,
    /// Where the id goes in its `traceparent`, and how often that asks for a trace.
    trace: Option<(usize, NonZeroU32)>,
    stamp: Option<Stamp>,
}

impl Template {
    /// By stream.
    pub fn all(load: &Load) -> Vec<Vec<Self>> {
        let streams = load.workload.traffic.streams.len().max(1) as u16;
        let traced = |template: Self| template.traced(load.trace_every);
        let of_stream = |stream| Self::of_stream(load, stream).into_iter().map(traced).collect();
        (0..streams).map(of_stream).collect()
    }

    fn traced(mut self, every: Option<NonZeroU32>) -> Self {
        let Some(every) = every else { return self };
        let line_end = self.bytes.iter().position(|&byte| byte == b'\n');
        let at = line_end.expect("a request has a first line") + 1;
        let header = TRACEPARENT.join(&"0".repeat(QueryId::LENGTH)) + "0\r\n";
        self.bytes.splice(at..at, header.bytes());
        let trace = Some((at + TRACEPARENT[0].len(), every));
        Self { id_at: self.id_at + header.len(), trace, ..self }
    }

    fn of_stream(load: &Load, stream: u16) -> Vec<Self> {
        let Load { workload, manifest, images, .. } = load;
        let named = workload.traffic.streams.get(usize::from(stream));
        let token = named.and_then(|it| it.tenant.as_deref()).map(token_of);
        let headers = token.map(|it| format!("authorization: Bearer {it}\r\n")).unwrap_or_default();
        // Without a `timeout`, the time spent on decoding would be added to the deadline.
        let parameters = match images.are_photos || named.is_some() {
            true => json!({"timeout": workload.deadline_of(stream).as_micros() as u64}),
            false => json!({}),
        };
        let mut stamps = images.stamps(manifest);
        if !images.are_photos {
            let ([a, b, c], bytes) = (manifest.input.shape, manifest.input.row_bytes());
            let tensor = json!({"datatype": manifest.input.datatype.name(), "shape": [1, a, b, c]});
            let template = Self::new(manifest, &headers, tensor, parameters, &[], bytes);
            return vec![template.stamped(stamps.remove(0), &vec![0; bytes])];
        }
        let template = |bytes: usize| {
            let (tensor, length) = (json!({"datatype": "BYTES", "shape": [1]}), bytes as u32);
            Self::new(manifest, &headers, tensor, parameters.clone(), &length.to_le_bytes(), bytes)
        };
        let photos = images.each.iter().zip(stamps);
        photos.map(|(photo, stamp)| template(photo.len()).stamped(stamp, photo)).collect()
    }

    fn stamped(mut self, stamp: Option<Stamp>, image: &[u8]) -> Self {
        self.stamp = stamp;
        self.bytes.extend(&image[..self.stamped_bytes()]);
        self
    }

    /// The tensor's data is `prefix`, and then an image of this many `bytes`.
    fn new(
        manifest: &Manifest,
        headers: &str,
        mut tensor: Value,
        mut parameters: Value,
        prefix: &[u8],
        bytes: usize,
    ) -> Self {
        let (bytes, placeholder) = (prefix.len() + bytes, "#".repeat(QueryId::LENGTH));
        tensor["name"] = json!(manifest.input.name);
        tensor["parameters"] = json!({"binary_data_size": bytes});
        parameters["binary_data_output"] = json!(true);
        let header = json!({"id": placeholder, "inputs": [tensor], "parameters": parameters});
        let header = header.to_string();
        let text = format!(
            "POST /v2/models/{}/infer HTTP/1.1\r\nhost: tailcut\r\n{headers}content-length: {}\r\n\
             inference-header-content-length: {}\r\n\r\n{header}",
            manifest.model,
            header.len() + bytes,
            header.len(),
        );
        let id_at = text.find(&placeholder).expect("just written");
        Self { id_at, bytes: [text.as_bytes(), prefix].concat(), trace: None, stamp: None }
    }

    fn stamped_bytes(&self) -> usize {
        self.stamp.as_ref().map_or(0, Stamp::bytes)
    }

    /// The whole request, in two parts. Its image is stamped with `stamp_id`.
    pub fn for_query<'a>(
        &'a mut self,
        query: QueryId,
        stamp_id: QueryId,
        image: &'a [u8],
    ) -> (&'a [u8], &'a [u8]) {
        write!(&mut self.bytes[self.id_at..], "{query}").expect("ids have one length");
        if let Some((at, every)) = self.trace {
            let is_sampled = u8::from(query.number % every == 0);
            write!(&mut self.bytes[at..], "{query}{}{is_sampled}", TRACEPARENT[1])
                .expect("ids have one length");
        }
        if let Some(stamp) = &self.stamp {
            let stamp_at = self.bytes.len() - stamp.bytes();
            stamp.apply(stamp_id, &mut self.bytes[stamp_at..]);
        }
        (&self.bytes, &image[self.stamped_bytes()..])
    }
}

pub enum Parsed<'a> {
    Whole { response: Response<'a>, length: usize, closes: bool },
    Partial,
    Garbage,
}

#[derive(Default, Deserialize)]
struct Body<'a> {
    id: Option<&'a str>,
    model_version: Option<&'a str>,
    reason: Option<&'a str>,
    cause: Option<&'a str>,
    #[serde(default, borrow)]
    parameters: Marks<'a>,
}

#[derive(Default, Deserialize)]
struct Marks<'a> {
    digest: Option<&'a str>,
    kind: Option<&'a str>,
    group: Option<&'a str>,
    confidence: Option<f32>,
}

/// Reads the response at the start of `bytes`.
pub fn parse(bytes: &[u8]) -> Parsed<'_> {
    let mut headers = [httparse::EMPTY_HEADER; 24];
    let mut head = httparse::Response::new(&mut headers);
    let body_at = match head.parse(bytes) {
        Ok(httparse::Status::Complete(length)) => length,
        Ok(httparse::Status::Partial) => return Parsed::Partial,
        Err(_) => return Parsed::Garbage,
    };
    let header = |name| head.headers.iter().find(|header| header.name.eq_ignore_ascii_case(name));
    let number = |name| str::from_utf8(header(name)?.value).ok()?.parse::<usize>().ok();
    let Some(body_length) = number("content-length") else { return Parsed::Garbage };
    let Some(body) = bytes[body_at..].get(..body_length) else { return Parsed::Partial };
    let json_length = number("inference-header-content-length").unwrap_or(body_length);
    let Some((json, scores)) = body.split_at_checked(json_length) else { return Parsed::Garbage };

    let Body { id, model_version, reason, cause, parameters } =
        serde_json::from_slice(json).unwrap_or_default();
    let Marks { digest, kind, group, confidence } = parameters;
    let status = head.code.unwrap_or_default();
    Parsed::Whole {
        response: Response {
            status,
            id,
            version: model_version,
            digest,
            kind,
            group,
            confidence,
            reason,
            cause,
            scores,
        },
        length: body_at + body_length,
        closes: header("connection")
            .is_some_and(|header| header.value.eq_ignore_ascii_case(b"close")),
    }
}
