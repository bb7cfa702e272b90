//! Just enough HTTP/1.1 for a client of the Open Inference Protocol with binary tensors.
//!
//! A general client would allocate for every request and decide by itself when to connect.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use serde::Deserialize;
use serde_json::{Value, json};
use tailcut_bundle::Manifest;

use super::Load;
use crate::record::{LinkTraffic, QueryId, Response};
use crate::stamp::Stamp;

pub const PROBE: &[u8] = b"GET /v2/health/ready HTTP/1.1\r\nhost: tailcut\r\n\r\n";

/// Asks a frontend whether it is ready, and waits up to a second to hear.
pub fn is_ready(address: SocketAddr) -> bool {
    let ask = || {
        let mut stream = TcpStream::connect(address)?;
        stream.set_read_timeout(Some(Duration::from_secs(1)))?;
        stream.write_all(PROBE)?;
        let mut start = [0; 12];
        stream.read_exact(&mut start).map(|()| &start == b"HTTP/1.1 200")
    };
    ask().unwrap_or(false)
}

/// Reads two of a frontend's metrics, if it answers within a second.
pub fn link_traffic(address: SocketAddr) -> Option<LinkTraffic> {
    let (mut stream, mut text) = (TcpStream::connect(address).ok()?, String::new());
    stream.set_read_timeout(Some(Duration::from_secs(1))).ok()?;
    stream
        .write_all(b"GET /metrics HTTP/1.1\r\nhost: tailcut\r\nconnection: close\r\n\r\n")
        .ok()?;
    stream.read_to_string(&mut text).ok()?;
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
    stamp: Option<Stamp>,
}

impl Template {
    pub fn all(load: &Load) -> Vec<Self> {
        let Load { manifest, images, .. } = load;
        let mut stamps = images.stamps(manifest);
        if !images.are_photos {
            let ([a, b, c], bytes) = (manifest.input.shape, manifest.input.row_bytes());
            let tensor = json!({"datatype": manifest.input.datatype.name(), "shape": [1, a, b, c]});
            let template = Self::new(manifest, tensor, json!({}), &[], bytes);
            return vec![template.stamped(stamps.remove(0), &vec![0; bytes])];
        }
        // Without a `timeout`, the time spent on decoding would be added to the deadline.
        let timeout = json!({"timeout": load.workload.deadline().as_micros() as u64});
        let template = |bytes: usize| {
            let (tensor, length) = (json!({"datatype": "BYTES", "shape": [1]}), bytes as u32);
            Self::new(manifest, tensor, timeout.clone(), &length.to_le_bytes(), bytes)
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
            "POST /v2/models/{}/infer HTTP/1.1\r\nhost: tailcut\r\ncontent-length: {}\r\n\
             inference-header-content-length: {}\r\n\r\n{header}",
            manifest.model,
            header.len() + bytes,
            header.len(),
        );
        let id_at = text.find(&placeholder).expect("just written");
        Self { id_at, bytes: [text.as_bytes(), prefix].concat(), stamp: None }
    }

    fn stamped_bytes(&self) -> usize {
        self.stamp.as_ref().map_or(0, Stamp::bytes)
    }

    /// The whole request, in two parts.
    pub fn for_query<'a>(&'a mut self, query: QueryId, image: &'a [u8]) -> (&'a [u8], &'a [u8]) {
        write!(&mut self.bytes[self.id_at..], "{query}").expect("ids have one length");
        if let Some(stamp) = &self.stamp {
            let stamp_at = self.bytes.len() - stamp.bytes();
            stamp.apply(query, &mut self.bytes[stamp_at..]);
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
